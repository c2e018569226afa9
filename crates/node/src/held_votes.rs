//! Rule LOG-6: the votes of peers that a node keeps, to show a peer that its log has been rolled back.

use crate::membership::PeerId;
use shardnote_protocol::encoding::encode;
use shardnote_store::{Store, StoreError, Table, WriteBatch, read_metadata};
use std::collections::BTreeMap;

const HELD_VOTES_KEY: &[u8] = b"held_votes";

/// Votes by the committee index of their sender, still encoded and unverified.
#[derive(Default)]
pub(crate) struct HeldVotes {
    /// The last vote since the node's start.
    latest: BTreeMap<u8, Vec<u8>>,
    received_counts: BTreeMap<u8, u64>,
    /// The next vote to be stored, and its view.
    pending: BTreeMap<u8, (u64, Vec<u8>)>,
    stored: BTreeMap<u8, Vec<u8>>,
}

impl HeldVotes {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self {
            stored: read_metadata(store, HELD_VOTES_KEY)?.unwrap_or_default(),
            ..Self::default()
        })
    }

    pub fn record_vote(&mut self, sender: PeerId, view: u64, vote: &[u8]) {
        *self.received_counts.entry(sender.index).or_default() += 1;
        self.latest.insert(sender.index, vote.to_vec());
        (self.pending.entry(sender.index)).or_insert_with(|| (view, vote.to_vec()));
    }

    /// Returns how many votes `peer` has sent since the node's start, with repetitions.
    pub fn count_received_votes(&self, peer: PeerId) -> u64 {
        self.received_counts.get(&peer.index).copied().unwrap_or(0)
    }

    pub fn get_newest_vote(&self, peer: PeerId) -> Option<Vec<u8>> {
        let stored_vote = self.stored.get(&peer.index);
        self.latest.get(&peer.index).or(stored_vote).cloned()
    }

    /// Adds a recent vote of each peer to `batch`. None is above `head_view`, because a resume gives up
    /// such votes, and they would then mark the new log of their signer as lost.
    pub fn write_votes(&mut self, head_view: u64, batch: &mut WriteBatch) {
        let votes = (self.pending).extract_if(.., |_, (view, _)| *view <= head_view);
        (self.stored).extend(votes.map(|(index, (_, vote))| (index, vote)));
        batch.put(Table::Metadata, HELD_VOTES_KEY, encode(&self.stored));
    }
}
