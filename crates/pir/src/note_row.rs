//! The rows of a note table: consecutive outputs, with the siblings that prove them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ShardId,
    encryption::CompactOutput,
    field::FieldElement,
    poseidon::Domain,
    settlement::{AcceptMask, BatchSource, Decision},
    tree::BATCH_TREE_DEPTH,
};

use crate::range_tree::{RangeTree, TreeShape};

/// What a row says about a batch. The certified leaf authenticates the first two fields, and the
/// 4 operators the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchInfo {
    pub source_shard: ShardId,
    pub accept_mask: AcceptMask,
    /// The height of the shard block.
    pub height: u64,
    /// The timestamp of the shard block.
    pub timestamp_ms: u64,
    /// The ledger time of the shard block. `None` below block version 4.
    pub ledger_time_ms: Option<u64>,
    /// The epoch that decided the batch.
    pub epoch: u64,
    /// The number of outputs of the whole batch.
    pub output_count: u16,
}

/// Consecutive outputs of one batch.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RowSlice {
    pub info: BatchInfo,
    /// The number of outputs of the source shard that precede the batch in the page's table.
    pub preceding_output_count: u32,
    pub first_output_index: u16,
    pub outputs: Vec<CompactOutput>,
    pub siblings: Vec<FieldElement>,
}

/// The payload of a row: one slice for each of the leaves from `first_position`.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct NoteRow {
    pub first_position: u64,
    pub slices: Vec<RowSlice>,
    /// Connect the leaves to the page's root.
    pub siblings: Vec<FieldElement>,
}

impl BorshSerialize for BatchInfo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let source = BatchSource(self.source_shard, self.ledger_time_ms);
        (source, self.accept_mask, self.height, self.timestamp_ms).serialize(writer)?;
        (self.epoch, self.output_count).serialize(writer)
    }
}

impl BorshDeserialize for BatchInfo {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (BatchSource(source_shard, ledger_time_ms), accept_mask, height, timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (epoch, output_count) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            source_shard,
            accept_mask,
            height,
            timestamp_ms,
            ledger_time_ms,
            epoch,
            output_count,
        })
    }
}

impl BatchInfo {
    /// Describes the batch of `output_count` outputs that `epoch` has decided.
    pub fn from_decision(decision: &Decision, epoch: u64, output_count: u16) -> Self {
        Self {
            source_shard: decision.batch.source_shard,
            accept_mask: decision.accept_mask,
            height: decision.batch.height,
            timestamp_ms: decision.batch.timestamp_ms,
            ledger_time_ms: decision.batch.ledger_time_ms,
            epoch,
            output_count,
        }
    }

    /// Returns the ledger time of the shard block, or else its timestamp.
    pub fn save_time_ms(&self) -> u64 {
        self.ledger_time_ms.unwrap_or(self.timestamp_ms)
    }

    pub(crate) fn tree_shape(&self) -> TreeShape {
        TreeShape {
            domain: Domain::BatchNode,
            levels: 0..BATCH_TREE_DEPTH,
            node_count: self.output_count.into(),
        }
    }

    /// Hashes `outputs`, which start at `first_output_index`, up to the batch root.
    pub(crate) fn build_tree(
        &self,
        first_output_index: u16,
        outputs: &[CompactOutput],
        siblings: &[FieldElement],
    ) -> Option<RangeTree> {
        let commitments = outputs.iter().map(|output| output.commitment).collect();
        RangeTree::from_range(
            self.tree_shape(),
            first_output_index.into(),
            commitments,
            siblings,
        )
    }
}
