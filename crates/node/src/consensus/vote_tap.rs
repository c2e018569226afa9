//! Observes the vote channel: keeps each peer's latest vote, and checks that the own ones are durable.

use super::{Scheme, Vote};
use crate::{
    held_votes::HeldVotes,
    log::{Log, VoteId, VoteKind},
    membership::{Membership, PeerId},
    transport::Tap,
};
use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt};
use commonware_consensus::Viewable;
use commonware_utils::sync::Mutex;
use std::sync::Arc;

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
    pub held_votes: Arc<Mutex<HeldVotes>>,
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
        if let Ok(vote) = Vote::decode(message.clone()) {
            // Rule TIME-1: a vote for another view helps no quorum.
            let own_view = self.log.read_votes(|votes| votes.last_view());
            let is_current = own_view.is_none_or(|view| view.abs_diff(vote.view().get()) <= 1);
            self.held_votes
                .lock()
                .record_vote(sender, message, is_current);
        }
    }
}

/// Returns the vote in `bytes` if `log` does not cover it, although the node's key has signed it.
pub(crate) fn find_uncovered_vote(
    membership: &Membership,
    log: &Log,
    bytes: &[u8],
) -> Option<VoteId> {
    let vote = Vote::decode(Copying(bytes)).ok()?;
    let id = VoteId::from(&vote);
    if log.read_votes(|votes| votes.covers_vote(id)) {
        return None;
    }
    Scheme::new(membership, 0).is_own_vote(&vote).then_some(id)
}
