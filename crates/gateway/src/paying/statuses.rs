//! The recent network statuses. Every open stream needs each new one, so it is built once.

use std::sync::Arc;

use quick_cache::sync::Cache;
use shardnote_api::ApiError;
use shardnote_api::server::{Priority, Scheduler};
use shardnote_protocol::compact::NetworkStatus;

use crate::archive::Archive;
use crate::reads::read_network_status;

const CACHED_STATUS_COUNT: usize = 1024;

pub struct StatusCache {
    archive: Arc<Archive>,
    scheduler: Arc<Scheduler>,
    /// By the height of the root block.
    statuses: Cache<u64, Arc<NetworkStatus>>,
}

impl StatusCache {
    pub fn new(archive: Arc<Archive>, scheduler: Arc<Scheduler>) -> Self {
        Self {
            archive,
            scheduler,
            statuses: Cache::new(CACHED_STATUS_COUNT),
        }
    }

    /// Returns the status at `epoch`. It may block, but never waits for [`Self::fetch_status`],
    /// whose task may need the caller's thread of the scheduler.
    pub fn read_status(&self, epoch: u64) -> Result<Arc<NetworkStatus>, ApiError> {
        if let Some(status) = self.statuses.get(&epoch) {
            return Ok(status);
        }
        read_network_status(&self.archive, epoch)
            .map(Arc::new)
            .inspect(|status| self.statuses.insert(epoch, status.clone()))
    }

    /// Returns the status at `epoch`. The read counts against no client, so none may choose `epoch`.
    pub async fn fetch_status(&self, epoch: u64) -> Result<Arc<NetworkStatus>, ApiError> {
        let read = async {
            let archive = self.archive.clone();
            (self.scheduler.run_task(Priority::Payment, move || {
                read_network_status(&archive, epoch).map(Arc::new)
            }))
            .await?
        };
        self.statuses.get_or_insert_async(&epoch, read).await
    }
}
