//! Reads a shard's batches by their positions in its local tree.

use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use shardnote_api::ApiError;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::tail::{
    LocalBatchesRequest, MAX_DOWNLOAD_BATCH_COUNT, MAX_DOWNLOAD_OUTPUT_COUNT,
};

use super::view::NOT_IN_MEMORY;
use super::window::estimate_byte_count;
use super::{Ledger, LedgerView};
use crate::feed::{Batch, FeedBlock};
use crate::queries::{LocalBatchesQuery, require_record};
use crate::recent_cache::create_recent_cache;

/// Holds the short tails of 128 shards.
const MAX_CACHED_BYTE_COUNT: u64 = 48 << 20;

/// A shard block that has a batch.
pub type BatchBlock = (Arc<FeedBlock>, Arc<Batch>);

/// Has the encoding of a `Vec<CertifiedBatch>`, and shares the batches with the ledger.
pub struct ShortTail(Vec<BatchBlock>);

impl BorshSerialize for ShortTail {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let batches = (self.0.iter()).map(|(block, batch)| (&block.proof, &batch.outputs));
        Vec::from_iter(batches).serialize(writer)
    }
}

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<(ChainId, u64), BatchBlock> for ByteWeighter {
    fn weight(&self, _: &(ChainId, u64), (block, batch): &BatchBlock) -> u64 {
        estimate_byte_count(&(block.clone(), Some(batch.clone()))) as u64
    }
}

/// The batches outside the window that were read last, such as the tail of a stopped shard.
pub(super) struct OldBatches(Cache<(ChainId, u64), BatchBlock, ByteWeighter>);

impl Default for OldBatches {
    fn default() -> Self {
        Self(create_recent_cache(
            1 << 12,
            MAX_CACHED_BYTE_COUNT,
            ByteWeighter,
        ))
    }
}

impl OldBatches {
    pub fn byte_count(&self) -> u64 {
        self.0.weight()
    }
}

impl Ledger {
    /// Returns once the local tree of a followed shard has `leaf_count` leaves.
    pub async fn wait_for_batches(&self, chain: ChainId, leaf_count: u64) {
        let mut state = self.states[&chain].subscribe();
        // The wait cannot fail, because `self` owns the sender.
        drop((state.wait_for(|state| state.frontier.leaf_count() >= leaf_count)).await);
    }
}

impl LedgerView<'_> {
    /// Returns the batches of a followed shard at `positions`. It stops after the batch that exceeds
    /// `max_output_count`.
    pub fn read_local_batches(
        self,
        chain: ChainId,
        positions: Range<u64>,
        max_output_count: usize,
    ) -> Result<Vec<BatchBlock>, ApiError> {
        let (ledger, old_batches) = (self.ledger, &self.ledger.old_batches.0);
        let window = ledger.window.read().expect("no update panics");
        let mut found_batches = window.collect_batches(chain, &positions);
        drop(window);
        let (mut batches, mut output_count) = (Vec::new(), 0);
        for position in positions.clone() {
            let mut batch =
                (found_batches.remove(&position)).or_else(|| old_batches.get(&(chain, position)));
            if batch.is_none() {
                if !self.may_block {
                    return Err(NOT_IN_MEMORY);
                }
                let end = found_batches
                    .keys()
                    .next()
                    .map_or(positions.end, |&end| end);
                let query = LocalBatchesQuery {
                    positions: position..end,
                    max_output_count: (max_output_count - output_count) as u64,
                };
                for (position, batch) in (position..end).zip(ledger.run_query(chain, query)?) {
                    old_batches.insert((chain, position), batch.clone());
                    found_batches.insert(position, batch);
                }
                batch = found_batches.remove(&position);
            }
            let batch = require_record(batch)?;
            output_count += batch.1.outputs.len();
            batches.push(batch);
            if output_count > max_output_count {
                break;
            }
        }
        Ok(batches)
    }

    /// Rule LIGHT-10: returns the batches of a followed shard, or `None` if they exceed a download.
    pub fn read_short_tail(
        self,
        request: &LocalBatchesRequest,
    ) -> Result<Option<ShortTail>, ApiError> {
        let (chain, positions) = (ChainId::Shard(request.shard), request.positions.clone());
        if positions.end.saturating_sub(positions.start) > MAX_DOWNLOAD_BATCH_COUNT {
            return Ok(None);
        }
        let batches = self.read_local_batches(chain, positions, MAX_DOWNLOAD_OUTPUT_COUNT)?;
        let output_count: usize = batches.iter().map(|(_, batch)| batch.outputs.len()).sum();
        Ok((output_count <= MAX_DOWNLOAD_OUTPUT_COUNT).then_some(ShortTail(batches)))
    }

    /// Returns the local leaves that block `height` of a followed shard has and has not minted.
    pub fn read_tail_positions(self, chain: ChainId, height: u64) -> Result<Range<u64>, ApiError> {
        let block = self.read_block(chain, height)?;
        let (shard, summary) = require_record(block.proof.header.shard_summary())?;
        let mut minted_count = 0;
        if summary.minted_epoch > 0 {
            let root_height = self.ledger.get_state(ChainId::Root).height();
            require_record((summary.minted_epoch <= root_height).then_some(()))?;
            let seal = self.read_block(ChainId::Root, summary.minted_epoch)?;
            let statuses = &require_record(seal.status.as_ref())?.shards;
            minted_count =
                (statuses.get(usize::from(shard.0))).map_or(0, |status| status.batch_count);
        }
        Ok(minted_count..summary.batch_count)
    }
}
