//! What tables are built from.

use rayon::prelude::*;
use shardnote_protocol::{
    chain::ShardId,
    compact::CompactEpoch,
    encryption::CompactOutput,
    field::FieldElement,
    settlement::Decision,
    tag::LookupKey,
    tree::{ARITY, BATCH_TREE_DEPTH, BatchTree},
};

use super::{Result, TailSource};
use crate::{note_row::BatchInfo, table::PayerCiphertext};

/// A finalized root block with the outputs that it decided.
#[derive(Clone, Debug)]
pub struct SealedEpoch {
    /// The height of the root block.
    pub epoch: u64,
    /// The ledger time of the root block, or its timestamp below block version 4.
    pub time_ms: u64,
    /// The number of leaves of the receipt tree, `batches` included.
    pub leaf_count: u64,
    pub batches: Vec<(Decision, Vec<CompactOutput>)>,
    /// For each batch, the lookup key of each output. With `None`, the tables recover them.
    pub lookup_keys: Option<Vec<Vec<Option<LookupKey>>>>,
    /// By batch, the tree that the caller has hashed from its outputs. The tables hash the missing ones.
    pub batch_trees: Vec<Option<BatchTree>>,
}

/// The archive of a gateway. Both methods may block, but do not wait for missing blocks.
pub trait EpochSource: TailSource {
    /// Returns one or more epochs from `first_epoch`, without omitting one that has batches.
    fn read_epochs(&self, first_epoch: u64) -> Result<Vec<SealedEpoch>>;

    /// Returns the payer ciphertext of each output of the block at each of `heights` of `shard`.
    fn read_payer_ciphertexts(
        &self,
        shard: ShardId,
        heights: &[u64],
    ) -> Result<Vec<Vec<PayerCiphertext>>>;
}

/// A leaf of the receipt tree after the work that does not depend on its page.
pub(super) struct PreparedLeaf {
    pub hash: FieldElement,
    pub epoch: u64,
    pub seal_time_ms: u64,
    /// `None` if the tables omit the batch.
    pub batch: Option<PreparedBatch>,
}

pub(super) struct PreparedBatch {
    pub info: BatchInfo,
    pub outputs: Vec<CompactOutput>,
    pub lookup_keys: Vec<Option<LookupKey>>,
    pub tree: BatchTree,
}

impl From<CompactEpoch> for SealedEpoch {
    fn from(epoch: CompactEpoch) -> Self {
        Self {
            epoch: epoch.header.height,
            time_ms: (epoch.header.ledger_time_ms()).unwrap_or(epoch.header.context.timestamp_ms),
            leaf_count: epoch.header.seal().map_or(0, |seal| seal.leaf_count),
            batches: epoch.decisions.into_iter().zip(epoch.outputs).collect(),
            lookup_keys: None,
            batch_trees: Vec::new(),
        }
    }
}

impl SealedEpoch {
    pub(super) fn first_position(&self) -> u64 {
        self.leaf_count.saturating_sub(self.batches.len() as u64)
    }

    /// Hashes the batches and recovers their lookup keys.
    pub(super) fn prepare_leaves(mut self) -> Vec<PreparedLeaf> {
        self.batch_trees.resize(self.batches.len(), None);
        let batches = self.batches.into_par_iter().zip(self.batch_trees);
        let leaves = batches
            .enumerate()
            .map(|(index, ((decision, outputs), tree))| {
                let lookup_keys = self.lookup_keys.as_ref().map(|keys| &keys[index][..]);
                PreparedLeaf {
                    hash: decision.leaf().compute_hash(),
                    epoch: self.epoch,
                    seal_time_ms: self.time_ms,
                    batch: PreparedBatch::new(&decision, self.epoch, outputs, lookup_keys, tree),
                }
            });
        leaves.collect()
    }
}

impl PreparedBatch {
    /// Returns `None` for a batch with unsigned tags, and for one whose outputs do not hash to its
    /// root. Only a captured shard certifies the latter, and it would invalidate its whole row.
    fn new(
        decision: &Decision,
        epoch: u64,
        outputs: Vec<CompactOutput>,
        lookup_keys: Option<&[Option<LookupKey>]>,
        tree: Option<BatchTree>,
    ) -> Option<Self> {
        if !(1..=ARITY.pow(BATCH_TREE_DEPTH as u32)).contains(&outputs.len())
            || !outputs.iter().all(CompactOutput::has_signed_tag)
        {
            return None;
        }
        let info = BatchInfo::from_decision(decision, epoch, outputs.len().try_into().ok()?);
        let list_commitments = || outputs.iter().map(|output| output.commitment).collect();
        let tree = tree.unwrap_or_else(|| BatchTree::new(list_commitments()));
        (tree.root() == decision.batch.contents.root).then(|| Self {
            info,
            lookup_keys: match lookup_keys {
                Some(keys) => keys.to_vec(),
                None => outputs
                    .par_chunks(64)
                    .flat_map_iter(CompactOutput::recover_lookup_keys)
                    .collect(),
            },
            outputs,
            tree,
        })
    }
}

impl PreparedLeaf {
    /// Returns an upper bound on the leaf's memory.
    pub fn estimate_byte_count(&self) -> usize {
        /// The 8 nodes and allocations of the smallest batch tree.
        const TREE_BYTE_COUNT: usize = 1536;
        let output_size = size_of::<(CompactOutput, Option<LookupKey>, [FieldElement; 2])>();
        let batch_size =
            |batch: &PreparedBatch| TREE_BYTE_COUNT + batch.outputs.len() * output_size;
        size_of::<Self>() + self.batch.as_ref().map_or(0, batch_size)
    }
}
