//! Joins a root block with the batches that it decides.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardnote_api::ApiError;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::compact::NetworkStatus;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::header::Header;
use shardnote_protocol::settlement::{BatchHeader, Decision};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Ledger;
use crate::feed::Batch;
use crate::queries::{BatchesQuery, OutputsQuery, Query, require_record};

/// A seal waits for its shard blocks for an epoch divided by this, before each query.
const RETRIES_PER_EPOCH: u32 = 4;
/// Fewer failures are usual for a seal whose shard block is late.
const MIN_LOGGED_FAILURE_COUNT: u64 = 16;
/// One query returns at most this many outputs, or one batch.
const MAX_QUERY_OUTPUT_COUNT: u32 = 1 << 14;

/// A root block with everything that it decides.
pub struct Seal {
    /// Its proof has the root block's header.
    pub status: NetworkStatus,
    /// The position in the receipt tree of the first of `batches`.
    pub first_position: u64,
    pub batches: Vec<(Decision, Arc<Batch>)>,
}

impl Ledger {
    /// Returns the seal at `epoch` once the root has reached it and all of its batches can be read.
    /// The ledger must follow every shard.
    pub async fn wait_for_seal(self: &Arc<Self>, epoch: u64) -> Seal {
        self.wait_for_partial_seal(epoch, |_, _| true).await
    }

    /// Like [`Self::wait_for_seal`], but a batch is empty unless `is_needed` for its decision and the
    /// root block's header.
    pub async fn wait_for_partial_seal(
        self: &Arc<Self>,
        epoch: u64,
        is_needed: impl Fn(&Decision, &Header) -> bool + Copy + Send + 'static,
    ) -> Seal {
        self.wait_for_height(ChainId::Root, epoch).await;
        // A block that is only late costs less than a query for its zone's copy.
        let arrival_time = self.get_arrival_time(ChainId::Root, epoch);
        let mut deadline = arrival_time.map(|time| time + self.epoch() / RETRIES_PER_EPOCH);
        let mut failure_count = 0u64;
        loop {
            while let Some((deadline, (chain, height))) =
                deadline.zip(self.find_awaited_block(epoch))
                && timeout_at(deadline, self.wait_for_height(chain, height))
                    .await
                    .is_ok()
            {}
            let (ledger, is_awaiting) = (self.clone(), self.find_awaited_block(epoch).is_some());
            match spawn_blocking(move || ledger.read_partial_seal(epoch, is_needed)).await {
                Ok(Ok(seal)) => return seal,
                Ok(Err(error)) => {
                    failure_count += 1;
                    if failure_count >= MIN_LOGGED_FAILURE_COUNT && failure_count.is_power_of_two()
                    {
                        tracing::warn!(%error, epoch, failure_count, "cannot read a seal, so the tables wait; retrying");
                    }
                }
                // Any other error means that the runtime is shutting down.
                Err(error) => {
                    if let Ok(panic) = error.try_into_panic() {
                        std::panic::resume_unwind(panic)
                    }
                }
            }
            let retry_time = Instant::now() + self.epoch() / RETRIES_PER_EPOCH;
            deadline = Some(retry_time);
            if !is_awaiting {
                sleep_until(retry_time).await;
            }
        }
    }

    /// Returns a shard block that a recent seal decides, and that the ledger has not reached.
    pub fn find_awaited_block(&self, epoch: u64) -> Option<(ChainId, u64)> {
        let (block, _) = self.get_entry(ChainId::Root, epoch)?;
        self.find_unreached_block(&block.decisions)
    }

    /// Returns the block of one of `decisions` that the ledger has not reached.
    pub fn find_unreached_block(&self, decisions: &[Decision]) -> Option<(ChainId, u64)> {
        (decisions.iter().map(|decision| get_source(&decision.batch)))
            .find(|&(chain, height)| self.get_state(chain).height() < height)
    }

    /// Returns the seal at `epoch`, unless a block of it is missing. It may block.
    pub fn read_seal(&self, epoch: u64) -> Result<Seal, ApiError> {
        self.read_partial_seal(epoch, |_, _| true)
    }

    fn read_partial_seal(
        &self,
        epoch: u64,
        is_needed: impl Fn(&Decision, &Header) -> bool,
    ) -> Result<Seal, ApiError> {
        let block = self.read_block(ChainId::Root, epoch)?;
        let is_needed = |decision: &&Decision| is_needed(decision, &block.proof.header);
        let headers = Vec::from_iter(
            block
                .decisions
                .iter()
                .filter(is_needed)
                .map(|decision| decision.batch),
        );
        let mut needed_batches = self
            .collect_batches(&headers, |batch| batch, BatchesQuery)?
            .into_iter();
        let batches = Vec::from_iter(block.decisions.iter().map(|decision| {
            (is_needed(&decision)
                .then(|| needed_batches.next())
                .flatten())
            .unwrap_or_default()
        }));
        let leaf_count = require_record(block.proof.header.seal())?.leaf_count;
        Ok(Seal {
            status: require_record(block.status.clone())?,
            first_position: leaf_count.saturating_sub(batches.len() as u64),
            batches: block.decisions.iter().copied().zip(batches).collect(),
        })
    }

    /// Returns the batch of a followed shard. It may block.
    pub fn read_batch(&self, header: BatchHeader) -> Result<Arc<Batch>, ApiError> {
        require_record(
            self.collect_batches(&[header], |batch| batch, BatchesQuery)?
                .pop(),
        )
    }

    /// Returns the outputs of each of `decisions`, without recovering a tag. It may block.
    pub fn read_outputs(
        &self,
        decisions: &[Decision],
    ) -> Result<Vec<Vec<CompactOutput>>, ApiError> {
        let headers = Vec::from_iter(decisions.iter().map(|decision| decision.batch));
        self.collect_batches(&headers, |batch| batch.outputs.clone(), OutputsQuery)
    }

    /// Converts the batches that are in memory, and queries the others shard by shard.
    fn collect_batches<T, Q: Query<Answer = Vec<T>>>(
        &self,
        headers: &[BatchHeader],
        convert_batch: impl Fn(Arc<Batch>) -> T,
        create_query: impl Fn(Vec<BatchHeader>) -> Q,
    ) -> Result<Vec<T>, ApiError> {
        let (mut results, mut missing_indexes) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, header) in headers.iter().enumerate() {
            let (chain, height) = get_source(header);
            let batch = self.get_entry(chain, height).and_then(|(_, batch)| batch);
            if batch.is_none() {
                missing_indexes.entry(chain).or_default().push(index);
            }
            results.push(batch.map(&convert_batch));
        }
        let (mut queries, mut query_indexes) = (Vec::new(), Vec::new());
        for (&chain, indexes) in &missing_indexes {
            let output_counts = indexes
                .iter()
                .map(|&index| headers[index].contents.output_count);
            let batch_count = MAX_QUERY_OUTPUT_COUNT / output_counts.fold(1, u32::max);
            for indexes in indexes.chunks(batch_count.max(1) as usize) {
                let query = create_query(indexes.iter().map(|&index| headers[index]).collect());
                queries.push((chain, query));
                query_indexes.push(indexes);
            }
        }
        for (indexes, answer) in query_indexes.into_iter().zip(self.run_queries(queries)?) {
            for (&index, result) in indexes.iter().zip(answer) {
                results[index] = Some(result);
            }
        }
        require_record(results.into_iter().collect())
    }
}

fn get_source(batch: &BatchHeader) -> (ChainId, u64) {
    (ChainId::Shard(batch.source_shard), batch.height)
}
