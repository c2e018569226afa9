//! The rows of a note table: consecutive outputs, with the siblings that prove them.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ShardId, encryption::CompactOutput, field::FieldElement, poseidon::Domain,
    settlement::AcceptMask, tree::BATCH_TREE_DEPTH,
};

use crate::range_tree::{RangeTree, TreeShape};

/// What a row says about a batch. The certified leaf authenticates the first two fields, and the
/// 4 operators the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchInfo {
    pub source_shard: ShardId,
    pub accept_mask: AcceptMask,
    /// The height of the shard block.
    pub height: u64,
    /// The timestamp of the shard block.
    pub timestamp_ms: u64,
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

pub(crate) fn get_batch_tree_shape(output_count: u16) -> TreeShape {
    TreeShape {
        domain: Domain::BatchNode,
        levels: 0..BATCH_TREE_DEPTH,
        node_count: output_count.into(),
    }
}

/// Hashes `outputs`, which start at `first_output_index`, up to the root of a batch of `output_count`.
pub(crate) fn build_batch_tree(
    output_count: u16,
    first_output_index: u16,
    outputs: &[CompactOutput],
    siblings: &[FieldElement],
) -> Option<RangeTree> {
    RangeTree::from_range(
        get_batch_tree_shape(output_count),
        first_output_index.into(),
        outputs.iter().map(|output| output.commitment).collect(),
        siblings,
    )
}
