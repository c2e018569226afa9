//! The messages of the `Records` service.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    certificate::HeaderProof, chain::ShardId, field::FieldElement, spend_context::LeafCounts,
};

use super::format::{MAX_DEPTH, TableHeader};
use crate::messages::{PEER_COUNT, PeerFailure, SealedKey};

/// Operators end a stream after this many epochs. A wallet replaces it earlier.
pub const MAX_STREAM_EPOCH_COUNT: u32 = 35;
/// Operators keep the nodes above this many of the newest leaves of the receipt tree.
pub(crate) const MAX_RECEIPT_LEAF_COUNT: u64 = 1 << 18;
/// A tail table is within this many of the newest leaves of a local tree.
pub(crate) const MAX_TAIL_LEAF_COUNT: u64 = 2048;

/// The request of `StreamRecords`: a standing query.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordRequest {
    pub shard: ShardId,
    /// The checkpoint that the first update extends.
    pub height: u64,
    pub counts: LeafCounts,
    /// The first answer is that of the table with this leaf of the receipt tree.
    pub next_position: u64,
    /// The wallet needs no tail table for the leaves of the local tree before this one.
    pub tail_position: u64,
    /// The entry gateway's selection for each slot, one after another.
    pub explicit_share: Arc<[u8]>,
    pub peers: [SealedKey; PEER_COUNT],
}

/// A message of `StreamRecords`. Only an update has a successor.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordReply {
    /// Nothing is new.
    Heartbeat,
    Update(Box<RecordUpdate>),
    PeerFailed(PeerFailure),
    /// The entry gateway no longer has the tables or the tree nodes after the request's checkpoint.
    Expired,
}

/// A checkpoint of the wallet's shard, and the answers from the next tables that it has minted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordUpdate {
    pub proof: HeaderProof,
    /// The new leaves of each tree since the previous checkpoint.
    pub(crate) local_subtrees: Vec<Subtree>,
    pub(crate) receipt_subtrees: Vec<Subtree>,
    /// The entry gateway's claim that the shard has batches that no seal will list soon.
    pub is_tail_long: bool,
    pub answers: Vec<TableAnswer>,
    /// Rule RECORD-11: the tables of the seals may omit the local leaves before this one.
    pub omitted_end: u64,
    /// The entry gateway's claim that no tail table follows for the local leaves from `omitted_end` to
    /// this one. They are minted, unless `has_tail_gap`.
    pub tail_start: u64,
    /// The stream has skipped unminted leaves whose tail tables are gone, so only a sync reads them.
    pub has_tail_gap: bool,
    /// Rule RECORD-9: the answers from tail tables, which move no position in the receipt tree.
    pub tail_answers: Vec<TableAnswer>,
}

/// The root of `4^level` consecutive leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Subtree {
    pub level: u8,
    pub root: FieldElement,
}

/// What one table gives one query, or each query of a cohort that has reached the table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableAnswer {
    pub(crate) header: TableHeader,
    pub bytes: Vec<u8>,
}

impl TableAnswer {
    /// Tells whether the table has more than 16,384 records, as those of a root's backlog have.
    pub fn is_table_large(&self) -> bool {
        self.header.depth == MAX_DEPTH
    }

    /// Returns the position after the table's last leaf.
    pub fn end_position(&self) -> u64 {
        self.header.end_position
    }
}

/// A message of `FollowProgress`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayProgress {
    /// The gateway has answered the tables before this position, except for streams that catch up.
    pub answered_position: u64,
    /// It refuses new queries.
    pub is_full: bool,
}

/// The request of `StreamCohortAnswers`. Each message of the response is an `Option<TableAnswer>`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CohortRequest {
    pub slot_count: u8,
    /// The `next_position` and the key of each query, in ascending order of the positions.
    pub queries: Vec<(u64, SealedKey)>,
}

/// The leaves of a tail table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TailRange {
    /// The shard of a local tree, or `None` for the receipt tree.
    pub shard: Option<ShardId>,
    pub positions: Range<u64>,
}

/// The request of `AnswerTail`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TailRequest {
    pub slot_count: u8,
    /// Each with the keys of the queries that read it.
    pub tables: Vec<(TailRange, Vec<SealedKey>)>,
}

/// The response of `AnswerTail`: an answer from each table whose batches the gateway has.
pub type TailAnswers = Vec<Option<TableAnswer>>;
