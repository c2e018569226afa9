//! Throughput and settlement latency over a sliding window of block timestamps.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::settlement::Decision;

use crate::feed::BlockRecord;

/// The length of the window in epochs.
const WINDOW_EPOCHS: u64 = 60;
const MAX_BLOCKS_PER_CHAIN: usize = 4096;
/// The resolution of latencies is an epoch divided by this.
const BUCKETS_PER_EPOCH: u64 = 100;

/// What the window keeps of a block.
#[derive(Clone)]
struct WindowRecord {
    block: BlockRecord,
    /// That of the parent block, if the gateway has seen it.
    previous_minted_epoch: Option<u64>,
}

impl std::ops::Deref for WindowRecord {
    type Target = BlockRecord;

    fn deref(&self) -> &BlockRecord {
        &self.block
    }
}

/// The time from a batch's block to the mint on each other shard that accepts it, by block
/// timestamps. Destinations are hidden, so every such shard counts, weighted by transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SettlementLatency {
    pub p50_ms: u64,
    pub p99_ms: u64,
}

/// The recent blocks of all chains.
#[derive(Clone)]
pub struct RecentActivity {
    epoch_ms: u64,
    blocks: BTreeMap<ChainId, VecDeque<WindowRecord>>,
}

impl RecentActivity {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            blocks: BTreeMap::new(),
        }
    }

    /// Ignores a block that is not above the last one of `chain`.
    pub fn add_block(&mut self, chain: ChainId, block: BlockRecord) {
        let BlockRecord {
            height,
            timestamp_ms,
            ..
        } = block;
        let records = self.blocks.entry(chain).or_default();
        if records.back().is_some_and(|record| record.height >= height) {
            return;
        }
        let parent = records.back().filter(|record| record.height + 1 == height);
        records.push_back(WindowRecord {
            previous_minted_epoch: parent.map(|record| record.minted_epoch),
            block,
        });
        // A decision is needed until its last mint, however late that is.
        let window_start_ms = match chain {
            ChainId::Root => 0,
            _ => timestamp_ms.saturating_sub(WINDOW_EPOCHS * self.epoch_ms),
        };
        while records.len() > MAX_BLOCKS_PER_CHAIN || records[0].timestamp_ms < window_start_ms {
            records.pop_front();
        }
    }

    fn list_shard_records(&self) -> impl Iterator<Item = (ShardId, &VecDeque<WindowRecord>)> {
        self.blocks
            .iter()
            .filter_map(|(chain, records)| match chain {
                ChainId::Shard(shard) => Some((*shard, records)),
                _ => None,
            })
    }

    /// Returns the period before `now_ms` that the window of any shard covers. It is shorter after a start.
    pub fn measure_window_ms(&self, now_ms: u64) -> u64 {
        let measure_chain =
            |records: &VecDeque<WindowRecord>| match records[0].previous_minted_epoch {
                Some(_) => u64::MAX,
                None => now_ms.saturating_sub(records[0].timestamp_ms),
            };
        let window_ms = self
            .list_shard_records()
            .map(|(_, records)| measure_chain(records))
            .max();
        window_ms.unwrap_or(0).min(WINDOW_EPOCHS * self.epoch_ms)
    }

    /// Returns the transactions per second of `chain` from the window's first block until now,
    /// which is `age_ms` after its last block.
    pub fn compute_throughput(&self, chain: ChainId, age_ms: u64) -> f64 {
        let Some(records) = self.blocks.get(&chain) else {
            return 0.0;
        };
        let now_ms = records[records.len() - 1].timestamp_ms + age_ms;
        let start_ms = records[0]
            .timestamp_ms
            .max(now_ms.saturating_sub(WINDOW_EPOCHS * self.epoch_ms));
        let count: u64 = records
            .iter()
            .filter(|record| record.timestamp_ms > start_ms)
            .map(|record| record.transaction_count)
            .sum();
        count as f64 * 1000.0 / now_ms.saturating_sub(start_ms).max(1) as f64
    }

    /// Returns `None` if no batch was minted within the window that ends at `now_ms`.
    pub fn compute_settlement_latency(&self, now_ms: u64) -> Option<SettlementLatency> {
        let bucket_ms = self.epoch_ms.div_ceil(BUCKETS_PER_EPOCH);
        let window_start_ms = now_ms.saturating_sub(WINDOW_EPOCHS * self.epoch_ms);
        let mut weights = BTreeMap::<u64, u64>::new();
        for epoch in self.blocks.get(&ChainId::Root)? {
            for (shard, records) in self.list_shard_records() {
                let mint_index =
                    records.partition_point(|record| record.minted_epoch < epoch.height);
                let Some(mint) = records.get(mint_index).filter(|mint| {
                    mint.timestamp_ms >= window_start_ms
                        && mint
                            .previous_minted_epoch
                            .is_some_and(|height| height < epoch.height)
                }) else {
                    continue;
                };
                for Decision { batch, accept_mask } in &epoch.decisions {
                    if batch.source_shard != shard && accept_mask.accepts(shard) {
                        let latency_ms = mint.timestamp_ms.saturating_sub(batch.timestamp_ms);
                        *weights.entry(latency_ms.div_ceil(bucket_ms)).or_default() +=
                            u64::from(batch.contents.transfer_count);
                    }
                }
            }
        }
        let total_weight: u64 = weights.values().sum();
        let find_percentile = |percent: u64| {
            let mut cumulative_weight = 0;
            let bucket = weights.iter().find(|(_, weight)| {
                cumulative_weight += **weight;
                cumulative_weight > 0 && cumulative_weight * 100 >= total_weight * percent
            });
            bucket.map(|(bucket, _)| bucket * bucket_ms)
        };
        Some(SettlementLatency {
            p50_ms: find_percentile(50)?,
            p99_ms: find_percentile(99)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_added_shard_does_not_shorten_the_period_of_the_figures() {
        let mut activity = RecentActivity::new(1000);
        for (shard, timestamp_ms) in [(0, 10_000), (1, 46_000)] {
            let block = BlockRecord {
                height: 1,
                timestamp_ms,
                transaction_count: 0,
                minted_epoch: 0,
                decisions: Vec::new(),
            };
            activity.add_block(ChainId::Shard(ShardId(shard)), block);
        }
        assert_eq!(activity.measure_window_ms(50_000), 40_000);
    }
}
