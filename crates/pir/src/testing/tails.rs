//! The shards' local trees in memory.

use std::{collections::BTreeMap, ops::Range};

use shardnote_protocol::{
    chain::ShardId, encryption::CompactOutput, settlement::BatchHeader, tree::Frontier,
};

use super::{MemoryOperators, MemorySource, operators::lock};
use crate::operator::{LocalBatch, TableError, TailSource};

#[derive(Default)]
pub(super) struct LocalChain {
    /// Each batch with the tree before it.
    batches: Vec<(BatchHeader, Vec<CompactOutput>, Frontier)>,
    frontier: Frontier,
    /// By height.
    tail_positions: BTreeMap<u64, Range<u64>>,
}

impl MemorySource {
    fn read_chain<T>(
        &self,
        shard: ShardId,
        read: impl FnOnce(&LocalChain) -> Option<T>,
    ) -> Result<T, TableError> {
        (lock(&self.local_chains).get(&shard).and_then(read))
            .ok_or_else(|| TableError::Source(format!("shard={shard} lacks a block")))
    }
}

impl TailSource for MemorySource {
    fn read_tail_positions(&self, shard: ShardId, height: u64) -> Result<Range<u64>, TableError> {
        self.read_chain(shard, |chain| chain.tail_positions.get(&height).cloned())
    }

    fn read_local_batches(
        &self,
        shard: ShardId,
        positions: Range<u64>,
    ) -> Result<Vec<LocalBatch>, TableError> {
        self.read_chain(shard, |chain| {
            let batches = (chain.batches).get(positions.start as usize..positions.end as usize)?;
            let batches = batches.iter().map(|(header, outputs, _)| LocalBatch {
                header: *header,
                outputs: outputs.clone(),
                lookup_keys: CompactOutput::recover_lookup_keys(outputs),
            });
            Some(batches.collect())
        })
    }

    fn read_local_frontier(&self, shard: ShardId, leaf_count: u64) -> Result<Frontier, TableError> {
        self.read_chain(shard, |chain| {
            Some(chain.batches.get(leaf_count as usize)?.2.clone())
        })
    }
}

impl MemoryOperators {
    /// Adds block `height` of `shard`, which has minted `minted_batch_count` of the shard's batches, to
    /// the tails. [`Self::append_shard_block`] must have added its payer ciphertexts. Returns the local tree.
    pub fn append_tail_block(
        &self,
        shard: ShardId,
        height: u64,
        batch: Option<(BatchHeader, Vec<CompactOutput>)>,
        minted_batch_count: u64,
    ) -> Frontier {
        let mut chains = lock(&self.source.local_chains);
        let chain = chains.entry(shard).or_default();
        if let Some((header, outputs)) = batch {
            (chain.batches).push((header, outputs, chain.frontier.clone()));
            let leaf_hash = header.local_leaf().compute_hash();
            (chain.frontier.append(leaf_hash, |_, _| {})).expect("the tree has room");
        }
        let frontier = chain.frontier.clone();
        let positions = minted_batch_count..frontier.leaf_count();
        chain.tail_positions.insert(height, positions.clone());
        drop(chains);
        for page_index in self.tables.list_unstored_tail_pages(shard, positions) {
            (self.tables.store_tail_page(shard, page_index)).expect("the source has every batch");
        }
        frontier
    }
}
