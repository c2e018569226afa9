//! Commonware's Ed25519 certificate scheme, for the keys after a committee's changes (rule SEAT-3).
//!
//! Commonware knows each seat by its genesis key for good, so a replaced key changes neither the
//! leader order nor the engine's epoch. Only signatures and connections use the seat's current key.

use super::{Finalization, Vote, block::convert_to_certificate};
use crate::{
    log::{Log, VoteId, VoteKind},
    membership::{Membership, convert_key, select_effective_changes},
};
use commonware_codec::Read;
use commonware_consensus::{
    Viewable,
    simplex::{
        scheme::{Namespace, ed25519::Scheme as GenesisScheme},
        types::{Finalize, Notarize, Nullify, Subject},
    },
};
use commonware_cryptography::{
    BatchEntry, BatchVerifier, Digest, Signer as _, Verifier as _,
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
    certificate::Certificate as BlockCertificate,
    digest,
    genesis::{COMMITTEE_SIZE, Genesis, MAX_FAULTY_COUNT, QUORUM_SIZE},
    header::Header,
    key_change::{ChangeId, Seats, count_changes, get_vote_namespace},
    verdict_cache::verify_claims,
};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub(crate) struct Scheme {
    genesis: Arc<Genesis>,
    /// Signs with the node's current key, and assembles certificates.
    signer: Arc<Generic<Namespace>>,
    /// Votes use the first one. A certificate may have formed under any of them.
    key_sets: Arc<[KeySet]>,
    /// The node has stored the certificates up to this view, however many keys were replaced since.
    stored_view: u64,
    /// Rule SEAT-3: the view of the node's last finalize vote, which may name an earlier change.
    min_finalize_view: u64,
    /// Records each signature. A scheme without it only verifies.
    log: Option<Arc<Log>>,
}

/// The keys of a committee after some changes, and the namespace of their votes.
#[derive(Debug)]
struct KeySet {
    /// By signer index.
    keys: Vec<PublicKey>,
    namespace: Namespace,
    /// The change that `namespace` names.
    last_change: Option<ChangeId>,
    /// Rule CERT-5: the seats of these keys, if they are changed ones and `namespace` names no change.
    legacy_seats: Option<Seats>,
}

impl Scheme {
    /// Returns the scheme of the changes that are in effect now, on a chain whose head has `stored_view`.
    pub fn new(membership: &Membership, stored_view: u64) -> Self {
        let (genesis, chain) = (&membership.genesis, membership.local_peer.chain);
        let changes = membership.key_changes.read(Clone::clone);
        let mut seats = Seats::new(genesis, chain, &[]).expect("the chain is listed");
        let mut keys = Vec::from_iter(membership.committee_keys.iter().cloned());
        let create_key_set = |keys: &[PublicKey], last_change, legacy_seats| KeySet {
            keys: keys.to_vec(),
            namespace: Namespace::new(&get_vote_namespace(genesis, chain, last_change)),
            last_change,
            legacy_seats,
        };
        let mut key_sets = vec![create_key_set(&keys, None, None)];
        for change in changes.iter().map(|known| &known.change) {
            seats.replace_key(change);
            keys[usize::from(change.member_index)] = convert_key(&change.public_key);
            if change.is_legacy() {
                key_sets.push(create_key_set(&keys, None, Some(seats.clone())));
            }
            key_sets.push(create_key_set(&keys, seats.last_change(), None));
        }
        let effective_count = select_effective_changes(&changes).len();
        key_sets.reverse();
        key_sets.sort_by_key(|set| {
            set.legacy_seats.is_some() || count_changes(set.last_change) != effective_count
        });
        let signer = Generic {
            participants: (*membership.committee_keys).clone(),
            signer: Some((
                Participant::new(membership.local_peer.index.into()),
                membership.private_key.clone(),
            )),
            namespace: key_sets[0].namespace.clone(),
        };
        Self {
            genesis: genesis.clone(),
            signer: Arc::new(signer),
            key_sets: key_sets.into(),
            stored_view,
            min_finalize_view: 0,
            log: None,
        }
    }

    /// Lets the scheme sign the votes that `log` allows.
    pub(super) fn enable_signing(&mut self, log: Arc<Log>) {
        self.min_finalize_view = log.read_votes(|votes| votes.last_finalize_view());
        self.log = Some(log);
    }

    /// Returns the change that the node's votes name.
    pub(super) fn last_change(&self) -> Option<ChangeId> {
        self.key_sets[0].last_change
    }

    /// Tells whether the node's key has signed `vote`, under any known change.
    pub(super) fn is_own_vote(&self, vote: &Vote) -> bool {
        let (subject, attestation) = match vote {
            Vote::Notarize(Notarize {
                proposal,
                attestation,
            }) => (Subject::Notarize { proposal }, attestation),
            Vote::Nullify(Nullify { round, attestation }) => {
                (Subject::Nullify { round: *round }, attestation)
            }
            Vote::Finalize(Finalize {
                proposal,
                attestation,
            }) => (Subject::Finalize { proposal }, attestation),
        };
        let (index, private_key) = self.signer.signer.as_ref().expect("the node has a key");
        let public_key = private_key.public_key();
        attestation.signer == *index
            && (self.key_sets.iter())
                .filter(|set| set.keys[usize::from(*index)] == public_key)
                .any(|set| set.verify_vote(subject, *index, attestation.signature.get()))
    }

    /// Converts a verified `finalization` of `header`. Returns `None` if no verifier would accept the
    /// result, or if the journal has it from a run with other changes. The certificate of a descendant
    /// then finalizes the block.
    pub(super) fn convert_finalization(
        &self,
        finalization: &Finalization,
        header: &Header,
    ) -> Option<BlockCertificate> {
        let (proposal, votes) = (&finalization.proposal, &finalization.certificate);
        self.key_sets.iter().find_map(|set| {
            let mut certificate = convert_to_certificate(finalization, set.last_change);
            let Some(seats) = &set.legacy_seats else {
                // One vote identifies the namespace, and only that of genesis has several key sets.
                let is_unique = set.last_change.is_some() || self.key_sets.len() == 1;
                let vote_count = if is_unique { 1 } else { COMMITTEE_SIZE };
                let mut votes = votes.signers.iter().zip(&votes.signatures).take(vote_count);
                let subject = Subject::Finalize { proposal };
                let is_valid = votes
                    .all(|(signer, signature)| set.verify_vote(subject, signer, signature.get()));
                return is_valid.then_some(certificate);
            };
            certificate.last_change = seats
                .legacy()?
                .find_needed_change(certificate.signer_indexes());
            certificate.has_format_2 = certificate.last_change.is_some();
            let digest = header.compute_digest();
            let result = certificate.verify_votes(&self.genesis, seats, &digest, header.version);
            result.is_ok().then_some(certificate)
        })
    }
}

impl KeySet {
    fn verify_vote<D: Digest>(
        &self,
        subject: Subject<'_, D>,
        signer: Participant,
        signature: Option<&Signature>,
    ) -> bool {
        let (namespace, message) = (subject.namespace(&self.namespace), subject.message());
        (self.keys.get(usize::from(signer)).zip(signature)).is_some_and(|(key, signature)| {
            let claim = (namespace, &message[..], &key[..], &signature[..]);
            verify_claims([claim], || key.verify(namespace, &message, signature))
        })
    }

    /// Rules CERT-2 and CERT-3. The bitmap of signers cannot repeat one.
    fn verify_signatures<D: Digest>(
        &self,
        rng: &mut impl CryptoRng,
        subject: Subject<'_, D>,
        certificate: &Certificate,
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
            .map(|(signer, signature)| Some((&self.keys[usize::from(signer)], signature.get()?)))
            .collect();
        let (namespace, message) = (subject.namespace(&self.namespace), subject.message());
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
        // Rule SEAT-6: 3 replaced keys and 3 faulty members are no quorum.
        let is_accepted = |set: &&KeySet| {
            let is_replaced =
                |&index: &usize| set.keys.get(index) != self.key_sets[0].keys.get(index);
            let indexes = certificate.signers.iter().map(usize::from);
            indexes.filter(is_replaced).count() <= MAX_FAULTY_COUNT
                || subject.view().get() <= self.stored_view
        };
        let mut key_sets = self.key_sets.iter().filter(is_accepted);
        key_sets.any(|set| set.verify_signatures(rng, subject, certificate))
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
        let is_allowed = (kind != VoteKind::Finalize || view >= self.min_finalize_view)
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
        self.key_sets[0].verify_vote(subject, attestation.signer, attestation.signature.get())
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
    use crate::{
        consensus::block::{convert_digest, convert_to_finalization},
        log::{Bounds, JournalFiles},
        testing::MemoryLogFiles,
    };
    use rand::{SeedableRng, rngs::StdRng};
    use shardnote_ledger::create_genesis_block;
    use shardnote_protocol::{chain::ChainId, header::BlockVersion, testing::TestNetwork};

    /// Rule SEAT-3. The second run may vote under a later change than the first.
    #[test]
    fn signs_no_finalize_vote_below_that_of_an_earlier_run() {
        let network = TestNetwork::new(0, 1, 1);
        let seed = &network.node_seeds[&ChainId::Root][0];
        let membership = Membership::new(network.genesis.clone(), &[], seed).unwrap();
        let files = Arc::new(MemoryLogFiles::default());
        let log = Arc::new(Log::open(files, [0; 32]).unwrap());
        log.replace_votes(Bounds::new(0).into(), JournalFiles::new())
            .unwrap();
        for (view, expected) in [(11, true), (10, false), (12, true)] {
            let mut block = create_genesis_block(&network.genesis, ChainId::Root).block;
            (block.header.height, block.header.context.view) = (view, view);
            let digest = convert_digest(block.header.compute_digest());
            let certificate = network.sign_header(&block.header, 0..7);
            let proposal = &convert_to_finalization(&certificate, digest).proposal;
            log.add_block(&Arc::new(block));
            let mut scheme = Scheme::new(&membership, 0);
            scheme.enable_signing(log.clone());
            let vote = certificate::Scheme::sign(&scheme, Subject::Finalize { proposal });
            assert_eq!(vote.is_some(), expected, "view={view}");
        }
    }

    /// Rules CERT-2, CERT-3, CERT-5 and SEAT-6. Seats 0 to 3 have new keys from legacy changes.
    #[test]
    fn accepts_only_certificates_whose_votes_name_the_same_keys() {
        let mut versions = vec![TestNetwork::new(0, 1, 1)];
        for index in 0..4 {
            let mut network = versions[usize::from(index)].clone();
            network.replace_legacy_key(ChainId::Root, index, [index; 32], u64::from(index) + 1);
            network.has_legacy_votes = false;
            versions.push(network);
        }
        let [first, _, _, previous, last] = &versions[..] else {
            unreachable!("there are 5 versions")
        };
        let membership =
            Membership::new(last.genesis.clone(), &last.key_changes, &[0; 32]).unwrap();
        let mut changes = last.create_tracker().list_changes();
        changes
            .iter_mut()
            .for_each(|known| known.is_in_effect = true);
        membership.publish_key_changes(changes);
        let mut legacy = last.clone();
        legacy.has_legacy_votes = true;
        let (v1, v4) = (BlockVersion::V1, BlockVersion::V4);
        // The signers of seats 0 to 3 and of the next seats, their end index, the block's version and the
        // stored view. The expected values are the verdict, and the stored format and change count.
        let rows = [
            (last, last, 7, v4, 9, Some(Some((3, 4)))),
            (last, last, 6, v4, 9, None),
            (previous, previous, 7, v4, 9, Some(Some((3, 3)))),
            (previous, last, 7, v4, 9, None),
            (last, previous, 7, v4, 9, None),
            (first, first, 7, v4, 9, None),
            (first, first, 7, v4, 10, Some(Some((1, 0)))),
            (&legacy, &legacy, 7, v1, 9, Some(Some((2, 4)))),
            (&legacy, &legacy, 7, v4, 9, Some(None)),
        ];
        for (row_index, row) in rows.into_iter().enumerate() {
            let (first_signers, other_signers, end_index, version, stored_view, expected) = row;
            let mut header = create_genesis_block(&last.genesis, ChainId::Root)
                .block
                .header;
            header.context.view = 10;
            if version == v4 {
                last.upgrade_header(&mut header);
            }
            let mut certificate = first_signers.sign_header(&header, 0..4);
            (certificate.signatures)
                .extend(other_signers.sign_header(&header, 4..end_index).signatures);
            let votes =
                convert_to_finalization(&certificate, convert_digest(header.compute_digest()));
            let scheme = Scheme::new(&membership, stored_view);
            let is_valid = votes.verify(&mut StdRng::seed_from_u64(0), &scheme, &Sequential);
            let result = is_valid.then(|| {
                let stored = scheme.convert_finalization(&votes, &header)?;
                Some((stored.format(), count_changes(stored.last_change)))
            });
            assert_eq!(result, expected, "row_index={row_index}");
        }
    }
}
