//! The contents of the messages about batches, root blocks and progress.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    block::Block,
    certificate::{HeaderProof, Segment},
    chain::ShardId,
    compact::NetworkStatus,
    digest::Digest,
    encryption::CompactOutput,
    settlement::BatchHeader,
};
use std::{ops::Range, sync::Arc};

/// Identifies everything that the check of a batch's outputs depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchId {
    pub shard: ShardId,
    pub height: u64,
    contents_digest: Digest,
}

/// The outputs of one batch.
pub(crate) type BatchOutputs = (BatchId, Arc<Vec<CompactOutput>>);

/// From one zone node to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutputsRequest {
    /// Of the block that cites the batches.
    pub zone_height: u64,
    pub ids: Vec<BatchId>,
}

impl BatchId {
    pub fn from_header(batch: &BatchHeader) -> Self {
        Self {
            shard: batch.source_shard,
            height: batch.height,
            contents_digest: Digest::from_value("shardnote 4 batch contents", &batch.contents),
        }
    }
}

/// From a zone node to a root node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RootRequest {
    /// Send the newest blocks of these heights that fit one message.
    Blocks(Range<u64>),
    /// Whether to push each proposal.
    Subscription(bool),
}

/// From a root node to a zone node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RootResponse {
    /// A block that may never become final. Only a seal can verify it.
    Proposal(Arc<Block>),
    /// Empty if the sender lacks the last requested height.
    Blocks(Vec<Segment<Block>>),
}

/// The newest blocks of a zone and of the root, with the shard statuses that they hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ParentProgress {
    pub zone: Option<Arc<HeaderProof>>,
    pub root: Option<Arc<NetworkStatus>>,
}

impl ParentProgress {
    /// Returns the parts that are newer than those of `known`, if there is one.
    pub fn select_newer(&self, known: &Self) -> Option<Self> {
        let [zone, root] = self.heights();
        let [known_zone, known_root] = known.heights();
        (zone > known_zone || root > known_root).then(|| Self {
            zone: self.zone.clone().filter(|_| zone > known_zone),
            root: self.root.clone().filter(|_| root > known_root),
        })
    }

    /// Adopts the parts that `newer` has.
    pub fn merge_newer(&mut self, newer: Self) {
        self.zone = newer.zone.or(self.zone.take());
        self.root = newer.root.or(self.root.take());
    }

    pub fn heights(&self) -> [u64; 2] {
        let root = self.root.as_ref().map(|status| &status.proof);
        [self.zone.as_deref(), root].map(|proof| proof.map_or(0, |proof| proof.header.height))
    }
}
