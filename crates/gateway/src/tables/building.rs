//! Keeps the tables up with the ledger, and their files intact. No failure here stops the gateway.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shardnote_pir::PayerCiphertext;
use shardnote_pir::operator::{EpochSource, SealedEpoch, TableError, Tables};
use shardnote_protocol::chain::{ChainId, ShardId};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{Instant, sleep};

use super::{TableProgress, Task};
use crate::ledger::{Ledger, Seal};
use crate::monitoring::WorkloadMetrics;
use crate::queries::PayerCiphertextsQuery;

/// After each page, the scrub sleeps for this many times as long as the page took.
const SCRUB_IDLE_FACTOR: u32 = 20;
/// The least time between the starts of two passes over all files.
const SCRUB_INTERVAL_EPOCHS: u32 = 600;
/// The time until a page is tried again whose blocks were missing, or whose files were not written.
const REPAIR_RETRY_EPOCHS: u32 = 30;
/// One step appends at most this many epochs, which it reads concurrently.
const MAX_STEP_EPOCH_COUNT: u64 = 16;
/// One step appends at most this many outputs, or one epoch. That is less than a second of the peak.
const MAX_STEP_OUTPUT_COUNT: usize = 1 << 15;

pub struct LedgerSource(pub Arc<Ledger>);

fn convert_seal(
    Seal {
        status,
        first_position,
        batches,
    }: Seal,
) -> SealedEpoch {
    let header = status.proof.header;
    SealedEpoch {
        epoch: header.height,
        time_ms: (header.ledger_time_ms()).unwrap_or(header.context.timestamp_ms),
        leaf_count: first_position + batches.len() as u64,
        lookup_keys: Some(
            batches
                .iter()
                .map(|(_, batch)| batch.lookup_keys.clone())
                .collect(),
        ),
        batch_trees: (batches.iter())
            .map(|(_, batch)| batch.has_tree().then(|| batch.tree().clone()))
            .collect(),
        batches: (batches
            .iter()
            .map(|(decision, batch)| (*decision, batch.outputs.clone())))
        .collect(),
    }
}

impl EpochSource for LedgerSource {
    fn read_epochs(&self, first_epoch: u64) -> Result<Vec<SealedEpoch>, TableError> {
        let seal = self.0.read_seal(first_epoch);
        let seal = seal.map_err(|_| TableError::Source(format!("it lacks epoch={first_epoch}")))?;
        Ok(vec![convert_seal(seal)])
    }

    fn read_payer_ciphertexts(
        &self,
        shard: ShardId,
        heights: &[u64],
    ) -> Result<Vec<Vec<PayerCiphertext>>, TableError> {
        let chain = ChainId::Shard(shard);
        (self
            .0
            .run_query(chain, PayerCiphertextsQuery(heights.into())))
        .map_err(|_| TableError::Source(format!("it lacks a block of chain={chain}")))
    }
}

/// Returns the timestamp of `first_epoch`, and the epochs from it that can be read without waiting.
async fn wait_for_epochs(
    ledger: &Arc<Ledger>,
    first_epoch: u64,
) -> Result<(u64, Vec<SealedEpoch>), JoinError> {
    let first_seal = ledger.wait_for_seal(first_epoch).await;
    let root_height = ledger.get_state(ChainId::Root).height();
    let reads = (first_epoch + 1..=root_height.min(first_epoch + MAX_STEP_EPOCH_COUNT - 1))
        .take_while(|&epoch| ledger.find_awaited_block(epoch).is_none())
        .map(|epoch| {
            let ledger = ledger.clone();
            spawn_blocking(move || ledger.read_seal(epoch))
        });
    let later_seals = try_join_all(reads).await?.into_iter().map_while(Result::ok);
    let timestamp_ms = first_seal.status.proof.header.context.timestamp_ms;
    let seals = [first_seal].into_iter().chain(later_seals);
    Ok((timestamp_ms, seals.map(convert_seal).collect()))
}

/// Divides consecutive `epochs` into steps, after each of which the waiting requests continue.
fn split_steps<T>(epochs: Vec<T>, count_outputs: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut steps, mut output_count) = (Vec::<Vec<T>>::new(), 0);
    for epoch in epochs {
        let new_count = count_outputs(&epoch);
        output_count += new_count;
        match steps.last_mut() {
            Some(step) if output_count <= MAX_STEP_OUTPUT_COUNT => step.push(epoch),
            _ => {
                steps.push(vec![epoch]);
                output_count = new_count;
            }
        }
    }
    steps
}

pub async fn extend_tables(
    tables: Arc<Tables>,
    ledger: Arc<Ledger>,
    progress: watch::Sender<TableProgress>,
    metrics: Arc<WorkloadMetrics>,
    epoch: Duration,
) -> Task {
    let mut next_epoch = 0;
    loop {
        // Rebuilding a missing page can reach later pages that are stored.
        next_epoch = tables.resume_epoch().max(next_epoch);
        let (timestamp_ms, epochs) = wait_for_epochs(&ledger, next_epoch).await?;
        next_epoch += epochs.len() as u64;
        let count_outputs = |epoch: &SealedEpoch| {
            (epoch.batches.iter())
                .map(|(_, outputs)| outputs.len())
                .sum()
        };
        for mut epochs in split_steps(epochs, count_outputs) {
            for attempt_count in 1u64.. {
                let (tables, epochs) = (tables.clone(), std::mem::take(&mut epochs));
                let Err(error) = spawn_blocking(move || tables.append_epochs(epochs)).await? else {
                    break;
                };
                if attempt_count.is_power_of_two() {
                    tracing::warn!(%error, attempt_count, "cannot complete a page of the tables; retrying");
                }
                sleep(epoch).await;
            }
            progress.send_if_modified(|progress| progress.advance_to(tables.leaf_count()));
        }
        metrics.indexed.observe_age(timestamp_ms);
    }
}

/// Builds the next large tag tables in advance, while `has_syncs` is notified.
pub async fn prepare_tag_tables(
    tables: Arc<Tables>,
    has_syncs: Arc<Notify>,
    epoch: Duration,
) -> Task {
    loop {
        has_syncs.notified().await;
        let tables = tables.clone();
        // The first request that needs a table reports why it cannot be built.
        drop(spawn_blocking(move || tables.prepare_tag_tables()).await?);
        sleep(epoch).await;
    }
}

/// Writes the files of new pages, repairs the files that a read found
/// damaged, and otherwise verifies all files in turn.
pub async fn maintain_files(tables: Arc<Tables>, epoch: Duration) -> Task {
    // The previous process may have stopped before it had written all files of the last page.
    let mut first_new_page = tables.page_count().saturating_sub(1);
    let (mut failed_pages, mut retry_time) = (BTreeSet::new(), Instant::now());
    let mut scrub = ScrubSchedule::new(epoch);
    loop {
        let page_count = tables.page_count();
        let mut pages = BTreeSet::from_iter(first_new_page..page_count);
        first_new_page = page_count;
        failed_pages.extend(tables.list_unrepaired_pages());
        if !failed_pages.is_empty() && Instant::now() >= retry_time {
            pages.append(&mut failed_pages);
            retry_time = Instant::now() + epoch * REPAIR_RETRY_EPOCHS;
        }
        let scrubbed_page = scrub.get_due_page(page_count);
        pages.extend(scrubbed_page);
        for page_index in pages {
            let (tables, start_time) = (tables.clone(), Instant::now());
            if let Err(error) = spawn_blocking(move || tables.scrub_page(page_index)).await? {
                tracing::warn!(%error, page_index, "cannot write all files of a page; retrying");
                failed_pages.insert(page_index);
            }
            if scrubbed_page == Some(page_index) {
                scrub.record_page(start_time.elapsed(), page_count);
            }
        }
        sleep(epoch).await;
    }
}

/// Paces the verification of old files.
struct ScrubSchedule {
    pass_interval: Duration,
    pass_start_time: Instant,
    next_page: u64,
    next_time: Instant,
}

impl ScrubSchedule {
    fn new(epoch: Duration) -> Self {
        Self {
            pass_interval: epoch * SCRUB_INTERVAL_EPOCHS,
            pass_start_time: Instant::now(),
            next_page: 0,
            next_time: Instant::now(),
        }
    }

    fn get_due_page(&self, page_count: u64) -> Option<u64> {
        (self.next_page < page_count && Instant::now() >= self.next_time).then_some(self.next_page)
    }

    fn record_page(&mut self, duration: Duration, page_count: u64) {
        self.next_page = (self.next_page + 1) % page_count;
        self.next_time = Instant::now() + duration * SCRUB_IDLE_FACTOR;
        if self.next_page == 0 {
            self.next_time = self
                .next_time
                .max(self.pass_start_time + self.pass_interval);
            self.pass_start_time = self.next_time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_has_a_bounded_number_of_outputs_or_one_epoch() {
        let output_counts = vec![4000, 0, 28_000, 1000, 200_000, 20_000, 10_000];
        assert_eq!(
            split_steps(output_counts, |&count| count),
            [
                vec![4000, 0, 28_000],
                vec![1000],
                vec![200_000],
                vec![20_000, 10_000]
            ]
        );
    }
}
