//! Commonware's Ed25519 certificate scheme, with keys that depend on the view (rule SEAT-3).
//!
//! Commonware knows each seat by its genesis key for good, so a replaced key changes neither the
//! leader order nor the engine's epoch. Only signatures and connections use the seat's current key.

use super::Finalization;
use crate::{
    log::{Log, VoteId, VoteKind},
    membership::{Membership, convert_key},
};
use commonware_codec::Read;
use commonware_consensus::{
    Viewable,
    simplex::{
        scheme::{Namespace, ed25519::Scheme as GenesisScheme},
        types::Subject,
    },
};
use commonware_cryptography::{
    BatchEntry, BatchVerifier, Digest, Verifier as _,
    certificate::{self, AssemblyError, Attestation, Subject as _, Verification, Verifier},
    ed25519::{
        PublicKey, Signature,
        certificate::{Certificate, Generic},
    },
};
use commonware_parallel::{Sequential, Strategy};
use commonware_utils::{N3f1, Participant, iter::NonEmpty, ordered::Set};
use rand::CryptoRng;
use shardnote_protocol::{
    digest,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
    key_change::{ChangeId, KeyChange},
    verdict_cache::verify_claims,
};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

#[derive(Clone, Debug)]
pub(crate) struct Scheme {
    /// Signs with the node's current key, and assembles certificates.
    signer: Arc<Generic<Namespace>>,
    /// The keys by signer index: at genesis, and after each of `changes`.
    key_sets: Arc<[Vec<PublicKey>]>,
    changes: Arc<[KeyChange]>,
    /// The id of each of `changes`.
    change_ids: Arc<[ChangeId]>,
    /// A certificate up to this view may have been stored before the node learned of a change.
    stored_view: u64,
    /// The node's key signs only nullify votes below this view.
    first_view: u64,
    /// Rule SEAT-3: the number of changes whose replaced keys no longer count in a certificate.
    pub(super) completed_change_count: Arc<AtomicUsize>,
    /// Records each signature. A scheme without it only verifies.
    pub(super) log: Option<Arc<Log>>,
}

impl Scheme {
    pub fn new(membership: &Membership, stored_view: u64) -> Self {
        let (chain, index) = (membership.local_peer.chain, membership.local_peer.index);
        let mut key_sets = vec![
            membership
                .committee_keys
                .iter()
                .cloned()
                .collect::<Vec<_>>(),
        ];
        let mut change_ids = Vec::new();
        let changes = membership.key_changes.read(Clone::clone);
        for change in &changes {
            change_ids.push(change.compute_id(change_ids.last().copied()));
            let mut keys = key_sets[key_sets.len() - 1].clone();
            keys[usize::from(change.member_index)] = convert_key(&change.public_key);
            key_sets.push(keys);
        }
        let signer = Generic {
            participants: (*membership.committee_keys).clone(),
            signer: Some((
                Participant::new(index.into()),
                membership.private_key.clone(),
            )),
            namespace: Namespace::new(&membership.genesis.get_signing_namespace(chain)),
        };
        Self {
            signer: Arc::new(signer),
            key_sets: key_sets.into(),
            change_ids: change_ids.into(),
            changes: changes.into(),
            stored_view,
            first_view: membership.first_view().unwrap_or(u64::MAX),
            completed_change_count: Arc::default(),
            log: None,
        }
    }

    fn count_changes(&self, view: u64) -> usize {
        let last_index = self
            .changes
            .iter()
            .rposition(|change| change.first_view <= view);
        last_index.map_or(0, |index| index + 1)
    }

    /// Rule SEAT-3: returns the index in `key_sets` of the keys that sign `subject`. A new key may
    /// nullify before its first view, which a stopped chain could not reach otherwise.
    fn select_key_set<D: Digest>(&self, subject: &Subject<'_, D>) -> usize {
        match subject {
            Subject::Nullify { .. } => self.changes.len(),
            _ => self.count_changes(subject.view().get()),
        }
    }

    /// Returns the last change whose key has signed a verified `finalization`.
    pub(super) fn find_needed_change(&self, finalization: &Finalization) -> Option<ChangeId> {
        let (proposal, certificate) = (&finalization.proposal, &finalization.certificate);
        let subject = Subject::Finalize { proposal };
        let has_signed = |change: &KeyChange| {
            let mut votes = certificate.signers.iter().zip(&certificate.signatures);
            let vote = votes.find(|(signer, _)| signer.get() == u32::from(change.member_index));
            let signature = vote.and_then(|(_, signature)| signature.get());
            let namespace = subject.namespace(&self.signer.namespace);
            signature.is_some_and(|signature| {
                convert_key(&change.public_key).verify(namespace, &subject.message(), signature)
            })
        };
        let changes = &self.changes[..self.count_changes(proposal.view().get())];
        Some(self.change_ids[changes.iter().rposition(has_signed)?])
    }

    /// Rules CERT-2 and CERT-3. The bitmap of signers cannot repeat one.
    fn verify_signatures<D: Digest>(
        &self,
        rng: &mut impl CryptoRng,
        subject: Subject<'_, D>,
        certificate: &Certificate,
        keys: &[PublicKey],
    ) -> bool {
        let Certificate {
            signers,
            signatures,
        } = certificate;
        if signers.len() != COMMITTEE_SIZE
            || signers.count() < QUORUM_SIZE
            || signers.count() != signatures.len()
        {
            return false;
        }
        let entries: Option<Vec<_>> = (signers.iter().zip(signatures))
            .map(|(signer, signature)| Some((&keys[usize::from(signer)], signature.get()?)))
            .collect();
        let (namespace, message) = (subject.namespace(&self.signer.namespace), subject.message());
        entries.is_some_and(|entries| {
            let claims = (entries.iter())
                .map(|(key, signature)| (namespace, &message[..], &key[..], &signature[..]));
            verify_claims(claims, || {
                PublicKey::verify_batch(
                    rng,
                    &entries,
                    |_, (public_key, signature)| BatchEntry {
                        namespace,
                        message: &message,
                        public_key,
                        signature,
                    },
                    &Sequential,
                )
            })
        })
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Certificate,
        _: &impl Strategy,
    ) -> bool {
        let view = subject.view().get();
        let last = self.count_changes(view);
        let first = match view <= self.stored_view {
            true => 0,
            false => last.min(self.completed_change_count.load(Ordering::Relaxed)),
        };
        let mut key_sets = self.key_sets[first..=self.select_key_set(&subject)]
            .iter()
            .rev();
        key_sets.any(|keys| self.verify_signatures(rng, subject, certificate, keys))
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participant_count: u32) -> usize {
        GenesisScheme::max_certificate_size(participant_count)
    }

    fn certificate_codec_config(&self) -> <Certificate as Read>::Cfg {
        COMMITTEE_SIZE
    }

    fn certificate_codec_config_unbounded() -> <Certificate as Read>::Cfg {
        GenesisScheme::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn me(&self) -> Option<certificate::Membership> {
        (self.signer.signer_index()).map(certificate::Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.signer.participants
    }

    /// Rules LOG-2 to LOG-4. Simplex treats a missing signature as that of a node without a seat.
    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let (kind, proposal) = match subject {
            Subject::Notarize { proposal } => (VoteKind::Notarize, Some(proposal)),
            Subject::Nullify { .. } => (VoteKind::Nullify, None),
            Subject::Finalize { proposal } => (VoteKind::Finalize, Some(proposal)),
        };
        let payload = proposal.and_then(|proposal| proposal.payload.as_ref().try_into().ok());
        let (view, payload) = (subject.view().get(), payload.map(digest::Digest));
        let is_allowed = (view >= self.first_view || kind == VoteKind::Nullify)
            && self
                .log
                .as_ref()?
                .record_vote(VoteId { view, kind }, payload);
        is_allowed.then(|| self.signer.sign(subject))?
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        let keys = &self.key_sets[self.select_key_set(&subject)];
        let key = keys.get(usize::from(attestation.signer));
        let (namespace, message) = (subject.namespace(&self.signer.namespace), subject.message());
        (key.zip(attestation.signature.get())).is_some_and(|(key, signature)| {
            let claim = (namespace, &message[..], &key[..], &signature[..]);
            verify_claims([claim], || key.verify(namespace, &message, signature))
        })
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::optimistic_assemble(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.signer.assemble(attestations)
    }

    fn is_attributable() -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::block::{convert_digest, convert_to_finalization};
    use rand::{SeedableRng, rngs::StdRng};
    use shardnote_ledger::create_genesis_block;
    use shardnote_protocol::{chain::ChainId, key_change::count_changes, testing::TestNetwork};

    /// Rules CERT-2 and SEAT-3. Seat 0 has a new key from view 10.
    #[test]
    fn accepts_each_key_only_in_its_views() {
        let old = TestNetwork::new(0, 1, 1);
        let mut new = old.clone();
        new.replace_key(ChainId::Root, 0, [1; 32], 10);
        let membership = Membership::new(new.genesis.clone(), &new.key_changes, &[1; 32]).unwrap();
        // The signers, the view, the stored view and the number of completed changes. The expected
        // value is the number of changes that a valid certificate needs.
        let rows = [
            (&old, 0..7, 9, 0, 1, Some(0)),
            (&old, 0..7, 10, 0, 0, Some(0)),
            (&old, 0..7, 10, 0, 1, None),
            (&old, 0..7, 10, 10, 1, Some(0)),
            (&old, 1..8, 10, 0, 1, Some(0)),
            (&new, 0..7, 9, 0, 0, None),
            (&new, 0..7, 10, 0, 0, Some(1)),
            (&new, 0..6, 10, 0, 0, None),
        ];
        for (row_index, row) in rows.into_iter().enumerate() {
            let (signers, indexes, view, stored_view, completed_count, expected) = row;
            let mut header = create_genesis_block(&old.genesis, ChainId::Root)
                .block
                .header;
            header.context.view = view;
            let digest = convert_digest(header.compute_digest());
            let votes = convert_to_finalization(&signers.sign_header(&header, indexes), digest);
            let scheme = Scheme::new(&membership, stored_view);
            (scheme.completed_change_count).store(completed_count, Ordering::Relaxed);
            let is_valid = votes.verify(&mut StdRng::seed_from_u64(0), &scheme, &Sequential);
            let change_count = is_valid.then(|| count_changes(scheme.find_needed_change(&votes)));
            assert_eq!(change_count, expected, "row_index={row_index}");
        }
    }
}
