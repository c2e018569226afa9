//! Runs the backfill, the scrub and the rewrites of each followed chain, and syncs the archive.

use std::convert::Infallible;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use shardnote_history::{Environment, FrameSources, run_backfill, run_maintenance};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use tokio::sync::Semaphore;

use crate::GatewayError;
use crate::archive::Archive;
use crate::committee::Committee;
use crate::monitoring::Monitor;
use crate::trees::Trees;

/// For all chains together.
const MIN_SCRUB_BYTES_PER_EPOCH: u64 = 4 << 20;
const FRAME_TIMEOUT_EPOCH_COUNT: u32 = 3;
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;
/// A power loss undoes about this many epochs. Every process behind an ingest process must read them again.
const SYNC_INTERVAL_EPOCH_COUNT: u32 = 2;

/// What the background tasks of all chains share.
pub struct HistoryTasks {
    archive: Arc<Archive>,
    monitor: Arc<Monitor>,
    /// Leaves half of the cores to clients and followers.
    threads: Semaphore,
}

struct ChainSources<'a> {
    tasks: &'a HistoryTasks,
    committee: &'a Committee,
}

impl HistoryTasks {
    pub fn new(archive: Arc<Archive>, monitor: Arc<Monitor>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            archive,
            monitor,
            threads: Semaphore::new(core_count.div_ceil(2)),
        }
    }

    /// Makes the trees, the blocks and then the states of all chains durable, until a sync fails.
    pub async fn sync_periodically(
        self: Arc<Self>,
        trees: Arc<Trees>,
    ) -> Result<Infallible, GatewayError> {
        let epoch = Duration::from_millis(self.archive.genesis.timing.epoch_ms);
        loop {
            tokio::time::sleep(epoch * SYNC_INTERVAL_EPOCH_COUNT).await;
            let (archive, trees) = (self.archive.clone(), trees.clone());
            // It takes no permit, because a backfill can hold all of them.
            let sync_files = move || {
                trees.sync_files();
                archive.sync_files()
            };
            tokio::task::spawn_blocking(sync_files).await??;
        }
    }

    /// Keeps the history of the chain of `committee` complete and compact, until a write fails.
    pub async fn maintain_chain(
        self: Arc<Self>,
        committee: Arc<Committee>,
    ) -> Result<Infallible, GatewayError> {
        let (tasks, committee) = (&*self, &*committee);
        let history = self.archive.get_history(committee.chain);
        let committees = &self.archive.committees;
        let sources = ChainSources { tasks, committee };
        let scrub_byte_count =
            MIN_SCRUB_BYTES_PER_EPOCH / self.archive.list_chains().count() as u64;
        tokio::select! {
            result = run_backfill(tasks, &sources, history, committees, 0) => Ok(result?),
            never = run_maintenance(tasks, history, committees, scrub_byte_count, 0) => Ok(never),
        }
    }
}

impl Environment for HistoryTasks {
    fn now(&self) -> SystemTime {
        SystemTime::now()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let _permit = self.threads.acquire().await;
        // The archive keeps the data directory locked until the job has ended.
        let archive = self.archive.clone();
        match tokio::task::spawn_blocking(move || (job(), archive).0).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}

impl FrameSources for ChainSources<'_> {
    fn node_count(&self) -> usize {
        self.committee.clients.len()
    }

    fn gateway_count(&self) -> usize {
        self.committee.gateways.len()
    }

    async fn fetch_frame(
        &self,
        source: usize,
        heights: Range<u64>,
        failure_count: u32,
    ) -> Vec<Segment<Block>> {
        let chain = self.committee.chain;
        let doubling_count = failure_count.min(MAX_TIMEOUT_DOUBLING_COUNT);
        let timeout = self.committee.epoch * (FRAME_TIMEOUT_EPOCH_COUNT << doubling_count);
        let result = match source.checked_sub(self.node_count()) {
            None => {
                self.committee.clients[source]
                    .get_frame(chain, heights, timeout)
                    .await
            }
            Some(index) => {
                self.committee.gateways[index]
                    .get_frame(chain, heights)
                    .await
            }
        };
        result.unwrap_or_default()
    }

    fn report_invalid_frame(&self) {
        self.tasks
            .monitor
            .record_invalid_response(self.committee.chain);
    }
}
