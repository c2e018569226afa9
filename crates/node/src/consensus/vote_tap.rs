//! Observes the vote channel: keeps each peer's latest vote, and checks that the own ones are durable.

use super::Vote;
use crate::{
    log::{Log, VoteId, VoteKind},
    membership::{Membership, PeerId},
    peers::PeerTable,
    transport::{Tap, split_key_prefix},
};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::{
    Viewable,
    simplex::{scheme::Namespace, types::Subject},
};
use commonware_cryptography::{Signer, Verifier, certificate::Subject as _};
use std::sync::Arc;

/// An encoded vote has at most 132 bytes, and its key prefix 40.
const MAX_VOTE_SIZE: usize = 256;

impl From<&Vote> for VoteId {
    fn from(vote: &Vote) -> Self {
        let kind = match vote {
            Vote::Notarize(_) => VoteKind::Notarize,
            Vote::Nullify(_) => VoteKind::Nullify,
            Vote::Finalize(_) => VoteKind::Finalize,
        };
        let view = vote.view().get();
        Self { view, kind }
    }
}

pub(crate) struct VoteTap {
    pub log: Arc<Log>,
    pub peers: Arc<PeerTable>,
}

impl Tap for VoteTap {
    /// # Panics
    ///
    /// If simplex no longer syncs its journal between signing a vote and sending it.
    fn observe_outbound(&self, message: &Bytes) {
        let vote = Vote::decode(message.clone()).expect("the voter sends only valid votes");
        let vote = VoteId::from(&vote);
        assert!(
            !self.log.is_vote_unsynced(vote),
            "LOG-2: simplex sends vote={vote:?} before it has synced its journal"
        );
    }

    fn observe_inbound(&self, sender: PeerId, message: &Bytes) {
        if message.len() <= MAX_VOTE_SIZE {
            self.peers.set_latest_vote(sender, message.to_vec());
        }
    }
}

/// Returns the vote in `bytes` if `log` does not cover it, although the node's key has signed it.
pub(crate) fn find_uncovered_vote(
    membership: &Membership,
    log: &Log,
    bytes: &[u8],
) -> Option<VoteId> {
    let (last_change, message) = split_key_prefix(&Bytes::copy_from_slice(bytes));
    let vote = Vote::decode(message).ok()?;
    let id = VoteId::from(&vote);
    if log.read_votes(|votes| votes.covers_vote(id)) {
        return None;
    }
    let (subject, attestation) = match &vote {
        Vote::Notarize(v) => (
            Subject::Notarize {
                proposal: &v.proposal,
            },
            &v.attestation,
        ),
        Vote::Nullify(v) => (Subject::Nullify { round: v.round }, &v.attestation),
        Vote::Finalize(v) => (
            Subject::Finalize {
                proposal: &v.proposal,
            },
            &v.attestation,
        ),
    };
    let (chain, key) = (
        membership.local_peer.chain,
        membership.private_key.public_key(),
    );
    let namespace = Namespace::new(&membership.genesis.get_signing_namespace(chain, last_change));
    let signature = attestation.signature.get()?;
    key.verify(subject.namespace(&namespace), &subject.message(), signature)
        .then_some(id)
}
