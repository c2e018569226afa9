//! Provides the shards' unminted batches to the tables, and stores the pages of long tails as they grow.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use shardnote_api::ApiError;
use shardnote_pir::TailScope;
use shardnote_pir::operator::{LocalBatch, TableError, Tables, TailSource};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::tree::Frontier;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::building::LedgerSource;
use super::{TableService, Task};
use crate::ledger::Ledger;
use crate::paying::ShardTip;
use crate::queries::require_record;

/// A stored page stays for this many epochs after its mint, as long as a window, so that a slow sync can end.
const RETENTION_EPOCHS: u32 = 900;
/// The shards are divided among this many tasks, which also wait for ingest and the disk.
const TASK_COUNT: usize = 4;

impl LedgerSource {
    fn read_shard<T>(
        &self,
        shard: ShardId,
        read: impl FnOnce(ChainId) -> Result<T, ApiError>,
    ) -> Result<T, TableError> {
        let chain = ChainId::Shard(shard);
        let result = self.0.is_followed(chain).then(|| read(chain).ok());
        (result.flatten())
            .ok_or_else(|| TableError::Source(format!("it lacks a block of chain={chain}")))
    }
}

impl TailSource for LedgerSource {
    fn read_tail_positions(&self, shard: ShardId, height: u64) -> Result<Range<u64>, TableError> {
        self.read_shard(shard, |chain| {
            require_record((height <= self.0.get_state(chain).height()).then_some(()))?;
            (self.0.get_blocking_view()).read_tail_positions(chain, height)
        })
    }

    fn read_local_batches(
        &self,
        shard: ShardId,
        positions: Range<u64>,
    ) -> Result<Vec<LocalBatch>, TableError> {
        self.read_shard(shard, |chain| {
            let view = self.0.get_blocking_view();
            let batches = view.read_local_batches(chain, positions, usize::MAX)?;
            let batches = batches.iter().map(|(block, batch)| {
                Ok(LocalBatch {
                    header: require_record(block.proof.header.batch_header())?,
                    outputs: batch.outputs.clone(),
                    lookup_keys: batch.lookup_keys.clone(),
                })
            });
            batches.collect()
        })
    }

    fn read_local_frontier(&self, shard: ShardId, leaf_count: u64) -> Result<Frontier, TableError> {
        self.read_shard(shard, |chain| {
            self.0.get_tree_reader(chain).read_frontier(leaf_count)
        })
    }
}

impl TableService {
    /// Returns once the ledger has the block of `scope` and its minted seal, or after `catch_up_timeout`.
    /// In that case the tables report what they lack.
    pub(super) async fn wait_for_tail(&self, scope: TailScope) {
        let chain = ChainId::Shard(scope.shard);
        if self.ledger.is_followed(chain) {
            let wait = ShardTip::wait_for_height(&self.ledger, scope.shard, scope.height);
            if timeout(self.catch_up_timeout, wait).await.is_err() {
                self.workers.metrics.table_failures.count_event("behind");
            }
        }
    }
}

/// What the stored pages of one shard need.
#[derive(Default)]
struct StoredTail {
    has_pages: bool,
    /// While it has pages, the growing counts of its minted batches, each with the time of its observation.
    minted_counts: VecDeque<(Instant, u64)>,
    failure_count: u64,
}

impl StoredTail {
    /// Removes the expired pages of `shard`, and stores the missing pages of its newest tail.
    fn update_pages(
        &mut self,
        tables: &Tables,
        ledger: &Ledger,
        shard: ShardId,
    ) -> Result<(), TableError> {
        let chain = ChainId::Shard(shard);
        let (view, height) = (ledger.get_blocking_view(), ledger.get_state(chain).height());
        // The root's block can arrive after the shard's. The next update has it.
        let Some(Ok(positions)) = (height > 0).then(|| view.read_tail_positions(chain, height))
        else {
            return Ok(());
        };
        let last_count = self.minted_counts.back().map(|&(_, count)| count);
        if self.has_pages && last_count != Some(positions.start) {
            (self.minted_counts).push_back((Instant::now(), positions.start));
        }
        while let Some(&(time, minted_count)) = self.minted_counts.front()
            && time.elapsed() > ledger.epoch() * RETENTION_EPOCHS
        {
            self.minted_counts.pop_front();
            tables.remove_tail_pages(shard, minted_count);
        }
        for page_index in tables.list_unstored_tail_pages(shard, positions) {
            tables.store_tail_page(shard, page_index)?;
            self.has_pages = true;
        }
        Ok(())
    }
}

/// Stores each page while its blocks are still in memory, so that no request builds a long tail.
pub async fn store_long_tails(tables: Arc<Tables>, ledger: Arc<Ledger>) -> Task {
    let tasks = (0..TASK_COUNT).map(|index| store_tails_of_task(&tables, &ledger, index));
    Ok(try_join_all(tasks).await?[0])
}

async fn store_tails_of_task(
    tables: &Arc<Tables>,
    ledger: &Arc<Ledger>,
    task_index: usize,
) -> Task {
    let mut tails = BTreeMap::<ShardId, StoredTail>::new();
    loop {
        sleep(ledger.epoch() / 2).await;
        let (tables, ledger) = (tables.clone(), ledger.clone());
        let update_tails = move || {
            let shards = (ledger.genesis.list_shards()).filter(|&shard| {
                usize::from(shard.0) % TASK_COUNT == task_index
                    && ledger.is_followed(ChainId::Shard(shard))
            });
            for shard in shards {
                let tail = tails.entry(shard).or_default();
                let Err(error) = tail.update_pages(&tables, &ledger, shard) else {
                    tail.failure_count = 0;
                    continue;
                };
                tail.failure_count += 1;
                let failure_count = tail.failure_count;
                if failure_count.is_power_of_two() {
                    tracing::warn!(%error, %shard, failure_count, "cannot store a page of unminted batches; retrying");
                }
            }
            tails
        };
        tails = spawn_blocking(update_tails).await?;
    }
}
