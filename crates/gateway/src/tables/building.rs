//! Keeps the tables up with the archive, and their files intact. No failure here stops the gateway.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shardnote_pir::PayerCiphertext;
use shardnote_pir::operator::{EpochSource, SealedEpoch, TableError, Tables};
use shardnote_protocol::block::Body;
use shardnote_protocol::chain::{ChainId, ShardId};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::Task;
use crate::archive::Archive;
use crate::reads::SegmentReader;

/// The seals of older shard blocks have already arrived.
const MAX_PREPARED_BLOCK_COUNT: u64 = 4;
/// After each page, the scrub sleeps for this many times as long as the page took.
const SCRUB_IDLE_FACTOR: u32 = 20;
/// The least time between the starts of two passes over all files.
const SCRUB_INTERVAL_EPOCHS: u32 = 600;
/// The time until a page is tried again whose blocks were missing, or whose files were not written.
const REPAIR_RETRY_EPOCHS: u32 = 30;

pub struct ArchiveSource(pub Arc<SegmentReader>);

impl EpochSource for ArchiveSource {
    fn read_epochs(&self, first_epoch: u64) -> Result<Vec<SealedEpoch>, TableError> {
        let epoch = self.0.read_epoch(first_epoch);
        let epoch =
            epoch.map_err(|_| TableError::Source(format!("it lacks epoch={first_epoch}")))?;
        Ok(vec![epoch.into()])
    }

    fn read_payer_ciphertexts(
        &self,
        shard: ShardId,
        height: u64,
    ) -> Result<Vec<PayerCiphertext>, TableError> {
        let chain = ChainId::Shard(shard);
        let body = (self.0.read_body(chain, height)).ok_or_else(|| {
            TableError::Source(format!("it lacks height={height} of chain={chain}"))
        })?;
        let outputs = body
            .transactions()
            .iter()
            .flat_map(|transaction| &transaction.effects.outputs);
        Ok(outputs.map(|output| output.payer_ciphertext).collect())
    }
}

/// Recovers the lookup keys of each new block of `shard`, while its zone and the root certify it.
pub async fn prepare_batches(tables: Arc<Tables>, archive: Arc<Archive>, shard: ShardId) -> Task {
    let chain = ChainId::Shard(shard);
    let mut next_height = archive.get_state(chain).height() + 1;
    loop {
        archive.wait_for_height(chain, next_height).await;
        let end_height = archive.get_state(chain).height() + 1;
        let heights =
            next_height.max(end_height.saturating_sub(MAX_PREPARED_BLOCK_COUNT))..end_height;
        next_height = end_height;
        let (tables, history) = (tables.clone(), archive.get_history(chain).clone());
        let prepare_blocks = move || {
            for block in heights.filter_map(|height| history.read_block(height)) {
                if let (Body::Shard(body), Some(_)) = (block.body, block.header.batch_header()) {
                    tables.prepare_batch(&body.collect_outputs());
                }
            }
        };
        spawn_blocking(prepare_blocks).await?;
    }
}

/// Appends each new epoch, and notifies `new_leaves`. It waits for pages only while it catches up.
pub async fn append_leaves(
    tables: Arc<Tables>,
    reader: Arc<SegmentReader>,
    new_leaves: watch::Sender<()>,
    mut leaf_count: watch::Receiver<u64>,
) -> Task {
    let mut next_epoch = 0;
    loop {
        // Rebuilding a missing page can reach later pages that are stored.
        next_epoch = tables.resume_epoch().max(next_epoch);
        let epochs = reader.clone().wait_for_epochs(next_epoch).await;
        next_epoch += epochs.len() as u64;
        let (epochs, writer) = (epochs.into_iter().map(SealedEpoch::from), tables.clone());
        spawn_blocking(move || writer.append_leaves(epochs.collect())).await?;
        new_leaves.send_replace(());
        drop(
            leaf_count
                .wait_for(|_| tables.pending_page_count() <= 1)
                .await,
        );
    }
}

pub async fn complete_pages(
    tables: Arc<Tables>,
    mut new_leaves: watch::Receiver<()>,
    leaf_count: watch::Sender<u64>,
    epoch: Duration,
) -> Task {
    while new_leaves.changed().await.is_ok() {
        for attempt_count in 1u64.. {
            let tables = tables.clone();
            let Err(error) = spawn_blocking(move || tables.complete_pages()).await? else {
                break;
            };
            if attempt_count.is_power_of_two() {
                tracing::warn!(%error, attempt_count, "cannot complete a page of the tables; retrying");
            }
            sleep(epoch).await;
        }
        leaf_count.send_replace(tables.leaf_count());
    }
    std::future::pending().await
}

/// Writes the payer tables and closed tag tables of new pages, repairs the files that a read found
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
