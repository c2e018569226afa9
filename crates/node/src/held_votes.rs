//! The votes that each peer has sent since the node's start.

use crate::membership::PeerId;
use std::collections::BTreeMap;

/// By the committee index of the sender, the number of its votes for current views, and its last vote,
/// encoded and unverified.
#[derive(Default)]
pub(crate) struct HeldVotes(BTreeMap<u8, (u64, Vec<u8>)>);

impl HeldVotes {
    pub fn record_vote(&mut self, sender: PeerId, vote: &[u8], is_current: bool) {
        let entry = self.0.entry(sender.index).or_default();
        *entry = (entry.0 + u64::from(is_current), vote.to_vec());
    }

    /// Repeated votes count.
    pub fn count_current_votes(&self, peer: PeerId) -> u64 {
        self.0.get(&peer.index).map_or(0, |(count, _)| *count)
    }

    /// Rule LOG-6: this vote shows `peer` that its log was restored, or that its key runs twice.
    pub fn get_last_vote(&self, peer: PeerId) -> Option<Vec<u8>> {
        self.0.get(&peer.index).map(|(_, vote)| vote.clone())
    }
}
