//! Records every vote that simulated nodes send, and finds the conflicting ones.

use crate::{
    PeerId, SendFunction,
    consensus::{Digest, Vote},
    split_key_prefix,
};
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_utils::sync::Mutex;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
struct ViewVotes {
    /// The payloads of notarize votes and of finalize votes.
    payloads: [Option<Digest>; 2],
    has_nullify: bool,
    /// The number of sent notarize and finalize votes.
    block_vote_count: usize,
    has_conflict: bool,
}

/// The votes of all nodes, by signer and view.
#[derive(Clone, Default)]
pub struct VoteLog(Arc<Mutex<BTreeMap<(PeerId, u64), ViewVotes>>>);

impl VoteLog {
    pub(super) fn wrap_sender(&self, signer: PeerId, send: SendFunction) -> SendFunction {
        let log = self.clone();
        Arc::new(move |recipients, message, is_priority| {
            if let Ok(vote) = Vote::decode(split_key_prefix(&message).1) {
                log.record_vote(signer, &vote);
            }
            send(recipients, message, is_priority);
        })
    }

    fn record_vote(&self, signer: PeerId, vote: &Vote) {
        let mut log = self.0.lock();
        let votes = log.entry((signer, vote.view().get())).or_default();
        votes.block_vote_count += usize::from(!matches!(vote, Vote::Nullify(_)));
        let mut record_payload = |index: usize, payload| {
            votes.has_conflict |= *votes.payloads[index].get_or_insert(payload) != payload;
        };
        match vote {
            Vote::Notarize(vote) => record_payload(0, vote.proposal.payload),
            Vote::Finalize(vote) => record_payload(1, vote.proposal.payload),
            Vote::Nullify(_) => votes.has_nullify = true,
        }
        votes.has_conflict |= votes.has_nullify && votes.payloads[1].is_some();
    }

    /// Returns each signer and view with two payloads, or with a nullify and a finalize vote.
    pub fn list_conflicts(&self) -> Vec<(PeerId, u64)> {
        let log = self.0.lock();
        let conflicts = log.iter().filter(|(_, votes)| votes.has_conflict);
        conflicts.map(|(key, _)| *key).collect()
    }

    /// Forgets the votes above `view`, for a test in which every node has lost them.
    pub fn forget_votes_after(&self, view: u64) {
        self.0.lock().retain(|(_, other), _| *other <= view);
    }

    /// Returns how many notarize and finalize votes `signer` has sent up to `max_view`, with repetitions.
    pub fn count_block_votes(&self, signer: PeerId, max_view: u64) -> usize {
        let log = self.0.lock();
        let entries = log.range((signer, 0)..=(signer, max_view));
        entries.map(|(_, votes)| votes.block_vote_count).sum()
    }

    /// Returns the views in which `signer` has voted, in order.
    pub fn list_views(&self, signer: PeerId) -> Vec<u64> {
        let log = self.0.lock();
        let entries = log.range((signer, 0)..=(signer, u64::MAX));
        entries.map(|((_, view), _)| *view).collect()
    }
}
