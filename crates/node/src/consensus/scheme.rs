//! Commonware's Ed25519 certificate scheme, for the keys after one key change (rule SEAT-3).
//!
//! Commonware knows each seat by its genesis key for good, so a replaced key changes neither the
//! leader order nor the engine's epoch. Only signatures and connections use the seat's current key.

use super::{Finalization, block::convert_to_certificate};
use crate::{
    log::{Log, VoteId, VoteKind},
    membership::{Membership, convert_key, count_legacy_changes},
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
    certificate::Certificate as BlockCertificate,
    digest,
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT, QUORUM_SIZE},
    header::Header,
    key_change::{ChangeId, KeyChange},
    verdict_cache::verify_claims,
};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub(crate) struct Scheme {
    /// Signs with the node's current key, and assembles certificates.
    signer: Arc<Generic<Namespace>>,
    /// Newest first. Votes use the first one. A certificate may have formed under any of them.
    key_sets: Arc<[KeySet]>,
    /// The node has stored the certificates up to this view, however many keys were replaced since.
    stored_view: u64,
    /// Records each signature. A scheme without it only verifies.
    pub(super) log: Option<Arc<Log>>,
}

/// The keys of a committee after some changes, and the namespace of their votes.
#[derive(Debug)]
struct KeySet {
    /// By signer index.
    keys: Vec<PublicKey>,
    namespace: Namespace,
    last_change: Option<ChangeId>,
    /// The changes that a certificate of release 0.1.0 carries, because its votes name none.
    carried_changes: Vec<KeyChange>,
}

impl Scheme {
    /// Returns the scheme that votes with the keys after `changes`, on a chain whose head is `head`.
    pub fn new(membership: &Membership, changes: &[KeyChange], head: &Header) -> Self {
        let (chain, index) = (membership.local_peer.chain, membership.local_peer.index);
        let create_key_set = |keys: &[PublicKey], last_change, carried: &[KeyChange]| KeySet {
            keys: keys.to_vec(),
            namespace: Namespace::new(
                &membership.genesis.get_signing_namespace(chain, last_change),
            ),
            last_change,
            carried_changes: carried.to_vec(),
        };
        let mut keys = Vec::from_iter(membership.committee_keys.iter().cloned());
        let (mut key_sets, mut last_change) = (vec![create_key_set(&keys, None, &[])], None);
        let legacy_count = count_legacy_changes(changes, head);
        for (change_index, change) in changes.iter().enumerate() {
            keys[usize::from(change.member_index)] = convert_key(&change.public_key);
            last_change = Some(change.compute_id(last_change));
            if change_index < legacy_count {
                key_sets.push(create_key_set(&keys, None, &changes[..=change_index]));
            }
            key_sets.push(create_key_set(&keys, last_change, &[]));
        }
        key_sets.reverse();
        let signer = Generic {
            participants: (*membership.committee_keys).clone(),
            signer: Some((
                Participant::new(index.into()),
                membership.private_key.clone(),
            )),
            namespace: key_sets[0].namespace.clone(),
        };
        Self {
            signer: Arc::new(signer),
            key_sets: key_sets.into(),
            stored_view: head.context.view,
            log: None,
        }
    }

    /// Returns the change that the node's votes name.
    pub(super) fn last_change(&self) -> Option<ChangeId> {
        self.key_sets[0].last_change
    }

    /// Converts a verified `finalization`. Returns `None` if it comes from the journal of a run with
    /// other keys; the certificate of a descendant then finalizes its block.
    pub(super) fn convert_finalization(
        &self,
        finalization: &Finalization,
    ) -> Option<BlockCertificate> {
        let (proposal, certificate) = (&finalization.proposal, &finalization.certificate);
        let genesis_keys = &self.signer.participants;
        // The first vote identifies the namespace. If that names no change, the votes of the changed
        // seats identify the keys.
        let has_signed = |key_set: &&KeySet| {
            let votes = certificate.signers.iter().zip(&certificate.signatures);
            votes.enumerate().all(|(vote_index, (signer, signature))| {
                let index = usize::from(signer);
                let is_unchanged = self.key_sets[0].keys[index] == genesis_keys[index];
                vote_index > 0 && (key_set.last_change.is_some() || is_unchanged)
                    || key_set.verify_vote(Subject::Finalize { proposal }, signer, signature.get())
            })
        };
        let key_set = self.key_sets.iter().find(has_signed)?;
        let (last_change, changes) = (key_set.last_change, key_set.carried_changes.clone());
        Some(convert_to_certificate(finalization, last_change, changes))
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
        let is_accepted = |key_set: &&KeySet| {
            let is_replaced =
                |&index: &usize| key_set.keys.get(index) != self.key_sets[0].keys.get(index);
            let replaced_count = certificate
                .signers
                .iter()
                .map(usize::from)
                .filter(is_replaced)
                .count();
            replaced_count <= MAX_FAULTY_COUNT || subject.view().get() <= self.stored_view
        };
        let mut key_sets = self.key_sets.iter().filter(is_accepted);
        key_sets.any(|key_set| key_set.verify_signatures(rng, subject, certificate))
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
        let is_allowed = self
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
    use crate::consensus::block::{convert_digest, convert_to_finalization};
    use rand::{SeedableRng, rngs::StdRng};
    use shardnote_ledger::create_genesis_block;
    use shardnote_protocol::{
        chain::ChainId, header::BlockVersion, key_change::count_changes, testing::TestNetwork,
    };

    /// Rules CERT-2, CERT-3, SEAT-5 and SEAT-6. Seats 0 to 3 have new keys.
    #[test]
    fn accepts_only_certificates_whose_votes_name_the_same_keys() {
        let mut versions = vec![TestNetwork::new(0, 1, 1)];
        for index in 0..4 {
            let mut network = versions[usize::from(index)].clone();
            network.replace_key(ChainId::Root, index, [index; 32], u64::from(index) + 1);
            versions.push(network);
        }
        let (genesis, changes) = (&versions[0].genesis, &versions[4].key_changes);
        let membership = Membership::new(genesis.clone(), changes, &[0; 32]).unwrap();
        let mut legacy = versions[4].clone();
        legacy.key_changes.clear();
        let [first, _, _, previous, last] = &versions[..] else {
            unreachable!()
        };
        let (v1, v2) = (BlockVersion::V1, BlockVersion::V2);
        // The signers of seats 0 to 3 and of the next seats, their end index, and the version and
        // view of the head. The expected values are the numbers of named and of carried changes.
        let rows = [
            (last, last, 7, v2, 9, Some((4, 0))),
            (last, last, 6, v2, 9, None),
            (previous, previous, 7, v2, 9, Some((3, 0))),
            (previous, last, 7, v2, 9, None),
            (last, previous, 7, v2, 9, None),
            (first, first, 7, v2, 9, None),
            (first, first, 7, v2, 10, Some((0, 0))),
            (first, first, 7, v1, 10, Some((0, 0))),
            (&legacy, &legacy, 7, v1, 9, Some((0, 4))),
            (&legacy, &legacy, 7, v2, 9, None),
        ];
        for (row_index, row) in rows.into_iter().enumerate() {
            let (first_signers, other_signers, end_index, version, view, expected) = row;
            let mut header = create_genesis_block(genesis, ChainId::Root).block.header;
            (header.version, header.context.view) = (version, view);
            let scheme = Scheme::new(&membership, changes, &header);
            header.context.view = 10;
            let mut certificate = first_signers.sign_header(&header, 0..4);
            (certificate.signatures)
                .extend(other_signers.sign_header(&header, 4..end_index).signatures);
            let votes =
                convert_to_finalization(&certificate, convert_digest(header.compute_digest()));
            let is_valid = votes.verify(&mut StdRng::seed_from_u64(0), &scheme, &Sequential);
            let counts = is_valid.then(|| {
                let certificate = scheme.convert_finalization(&votes).unwrap();
                (
                    count_changes(certificate.last_change),
                    certificate.key_changes.len(),
                )
            });
            assert_eq!(counts, expected, "row_index={row_index}");
        }
    }
}
