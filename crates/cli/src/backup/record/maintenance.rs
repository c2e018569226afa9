//! The work beside the increments: snapshots, proving keys and repairs.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow};
use shardnote_backup::Backup;
use shardnote_command::{files::read_network, get_unix_time_ms};
use shardnote_protocol::committee_tracker::CommitteeTracker;
use tokio::task::spawn_blocking;

use super::BackupJob;
use crate::backup::gateways::save_proving_keys;

/// The pause between two updates of the snapshots, and between two passes over the increments.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
/// A pass over the increments works for a twentieth of the time.
const SCRUB_PAUSE_FACTOR: u32 = 19;

impl BackupJob {
    /// Repairs the increments back to the restore time `min_time_ms`.
    pub(super) fn scrub_increments(&self, min_time_ms: u64, pause_factor: u32) -> Result<()> {
        let network = read_network(&self.directory.get_network_path())?;
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let backup = Backup::open(
            self.directory.clone(),
            &committees,
            None,
            get_unix_time_ms(),
        )?;
        let sources = self.open_sources(&network, &committees)?;
        (self.scrubber).run_pass(&backup, &sources, min_time_ms, pause_factor)
    }

    pub(super) fn update_snapshots(&self) -> Result<()> {
        let key_result = save_proving_keys(&self.directory.0, &self.network, &self.connection);
        let backup = self.open_backup()?;
        // One failure must not keep the other chains from their snapshots.
        let chains = backup.manifest().chains.keys();
        let results = Vec::from_iter(
            chains.map(|&chain| backup.update_snapshot(chain, self.snapshot_interval_ms)),
        );
        results.into_iter().collect::<Result<(), _>>()?;
        key_result
    }

    /// A snapshot executes a day of blocks, and a pass reads all increments, so neither may delay a new
    /// increment. The increments that the next snapshot needs have a pass of their own.
    pub(super) fn start_maintenance(self: &Arc<Self>) {
        self.repeat_task("update the snapshots", |job| {
            let result = catch_panic(|| job.update_snapshots());
            (job.has_snapshot_failure).store(result.is_err(), Ordering::Relaxed);
            result
        });
        self.repeat_task("check the recent increments", |job| {
            let min_time_ms = get_unix_time_ms().saturating_sub(job.snapshot_interval_ms);
            catch_panic(|| job.scrub_increments(min_time_ms, SCRUB_PAUSE_FACTOR))
        });
        self.repeat_task("check all increments", |job| {
            catch_panic(|| job.scrub_increments(0, SCRUB_PAUSE_FACTOR))
        });
    }

    fn repeat_task(self: &Arc<Self>, action: &'static str, run_task: fn(&Self) -> Result<()>) {
        let job = self.clone();
        spawn_blocking(move || {
            loop {
                if let Err(error) = run_task(&job) {
                    tracing::error!("cannot {action}: {error:#}");
                }
                thread::sleep(MAINTENANCE_INTERVAL);
            }
        });
    }
}

/// A panic must not end a repeated task unnoticed.
fn catch_panic(run_task: impl FnOnce() -> Result<()>) -> Result<()> {
    catch_unwind(AssertUnwindSafe(run_task))
        .unwrap_or_else(|_| Err(anyhow!("the task has panicked")))
}
