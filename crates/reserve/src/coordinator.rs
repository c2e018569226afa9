//! The treasurer's part of signing. It holds no secret, and can start again at any time.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use frost_ed25519::{CheaterDetection, keys::PublicKeyPackage, round2::SignatureShare};
use shardnote_protocol::{
    digest::Digest,
    genesis::{BlockTime, Genesis},
    signature::Signature,
    transaction::{Authorization, Transaction},
};

use crate::{
    error::Result,
    keys::{ReserveKey, to_array, to_identifier},
    messages::{Anchor, Attempt, Order, Reply, Request, Stage, parse_commitment},
};

/// Collects the replies to one order, and starts attempts until one is signed in time.
pub struct Coordinator {
    genesis: Arc<Genesis>,
    order: Order,
    public_key: PublicKeyPackage,
    threshold: usize,
    /// All officers. One who has delayed or spoiled an attempt moves to the end.
    preferred_officers: Vec<u16>,
    /// The newest reply of each officer.
    replies: BTreeMap<u16, Reply>,
    /// An old reply can remain on a second medium, and must not replace a newer one.
    reply_digests: HashSet<Digest>,
    /// The current attempt, and the time of its anchor.
    attempt: Option<(Attempt, BlockTime)>,
}

impl Coordinator {
    pub fn new(genesis: Arc<Genesis>, reserve: &ReserveKey, order: Order) -> Result<Self> {
        order.check(&genesis, reserve)?;
        Ok(Self {
            genesis,
            order,
            public_key: reserve.to_package()?,
            threshold: reserve.threshold.into(),
            preferred_officers: (1..=reserve.officer_count()).collect(),
            replies: BTreeMap::new(),
            reply_digests: HashSet::new(),
            attempt: None,
        })
    }

    /// Returns the officers who have approved the order.
    pub fn list_approvers(&self) -> Vec<u16> {
        self.replies.keys().copied().collect()
    }

    pub fn build_request(&self) -> Request {
        let attempt = self.attempt.as_ref().map(|(attempt, _)| attempt.clone());
        Request {
            order: self.order,
            stage: attempt.map_or(Stage::Approval, Stage::Signing),
        }
    }

    /// Ignores a reply that is repeated, malformed or about another order.
    pub fn add_reply(&mut self, reply: Reply) {
        if reply.order == self.order
            && self.preferred_officers.contains(&reply.officer)
            && parse_commitment(&reply.commitment).is_ok()
            && self
                .reply_digests
                .insert(Digest::from_value("shardnote 4 reserve reply", &reply))
        {
            self.replies.insert(reply.officer, reply);
        }
    }

    /// Returns the transaction while the current attempt is signed and has not expired at `block`, the
    /// shard's newest block. Otherwise it replaces an attempt that cannot succeed by one under `anchor`.
    pub fn advance(&mut self, anchor: Anchor, block: BlockTime) -> Result<Option<Transaction>> {
        if let Some((attempt, anchor_time)) = self.attempt.take() {
            let (shares, pending_officers) = self.list_shares(&attempt);
            if self
                .genesis
                .timing
                .has_anchor_expired_at(anchor_time, block)
            {
                self.demote_officers(&pending_officers);
            } else if shares.len() == self.threshold {
                if let Some(transaction) = self.aggregate_shares(&attempt, &shares)? {
                    self.attempt = Some((attempt, anchor_time));
                    return Ok(Some(transaction));
                }
            } else if shares.len() + pending_officers.len() == self.threshold {
                self.attempt = Some((attempt, anchor_time));
                return Ok(None);
            }
        }
        let commitments: BTreeMap<_, _> = (self.preferred_officers.iter())
            .filter_map(|&officer| Some((officer, self.replies.get(&officer)?.commitment)))
            .take(self.threshold)
            .collect();
        self.attempt = (commitments.len() == self.threshold).then_some((
            Attempt {
                anchor,
                commitments,
            },
            block,
        ));
        Ok(None)
    }

    /// Returns the shares of `attempt`, and its officers who can still sign it. Any other has restarted,
    /// or has used the nonces for an earlier attempt.
    fn list_shares(&self, attempt: &Attempt) -> (BTreeMap<u16, [u8; 32]>, Vec<u16>) {
        let (digest, mut shares, mut pending_officers) =
            (attempt.compute_digest(), BTreeMap::new(), Vec::new());
        for (&officer, commitment) in &attempt.commitments {
            let reply = &self.replies[&officer];
            match reply.share {
                Some((signed_digest, share)) if signed_digest == digest => {
                    shares.insert(officer, share);
                }
                _ if reply.commitment == *commitment => pending_officers.push(officer),
                _ => {}
            }
        }
        (shares, pending_officers)
    }

    fn demote_officers(&mut self, officers: &[u16]) {
        self.preferred_officers
            .sort_by_key(|officer| officers.contains(officer));
    }

    /// Returns `None`, and forgets their replies, if some officers' `shares` are invalid.
    fn aggregate_shares(
        &mut self,
        attempt: &Attempt,
        shares: &BTreeMap<u16, [u8; 32]>,
    ) -> Result<Option<Transaction>> {
        let (mut parsed_shares, mut culprits) = (BTreeMap::new(), Vec::new());
        for (&officer, bytes) in shares {
            match SignatureShare::deserialize(bytes) {
                Ok(share) => drop(parsed_shares.insert(to_identifier(officer)?, share)),
                Err(_) => culprits.push(officer),
            }
        }
        if culprits.is_empty() {
            let package = attempt.build_package(&self.genesis, &self.order)?;
            match frost_ed25519::aggregate_custom(
                &package,
                &parsed_shares,
                &self.public_key,
                CheaterDetection::AllCheaters,
            ) {
                Ok(signature) => {
                    let signature = Some(Signature(to_array(signature.serialize()?)));
                    return Ok(Some(Transaction {
                        effects: self.order.build_effects(&self.genesis, attempt.anchor),
                        authorization: Authorization {
                            proof: None,
                            signature,
                        },
                    }));
                }
                Err(error) if error.culprits().is_empty() => return Err(error.into()),
                Err(error) => culprits.extend(shares.keys().filter(|&&officer| {
                    to_identifier(officer).is_ok_and(|id| error.culprits().contains(&id))
                })),
            }
        }
        self.demote_officers(&culprits);
        self.replies
            .retain(|officer, _| !culprits.contains(officer));
        Ok(None)
    }
}
