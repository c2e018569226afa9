//! Keeps the process within `memory_bytes`.
//!
//! Connections, buffers and passes each have a fixed share. The table cache yields to everything
//! else, such as a table that is being built, because a smaller cache changes no answer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use shardnote_api::Limits;
use shardnote_api::server::Scheduler;
use shardnote_pir::operator::Tables;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::task::spawn_blocking;

use crate::{GatewayConfig, GatewayError};

/// Building the pages of the peak rate takes about 1.4 GiB.
pub const MIN_MEMORY_BYTES: u64 = 2 << 30;
/// The default of the table cache, and the default memory beside it.
const DEFAULT_PART_BYTES: u64 = 8 << 30;
/// `max_connections` and `max_requests` are at most one for this much memory.
const MEMORY_BYTES_PER_CONNECTION: u64 = 256 << 10;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The division of a gateway's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    pub total_bytes: u64,
    pub max_cache_bytes: u64,
}

impl MemoryBudget {
    pub fn new(config: &GatewayConfig) -> Result<Self, GatewayError> {
        let total_bytes = match config.memory_bytes {
            Some(memory_bytes @ ..MIN_MEMORY_BYTES) => {
                return Err(GatewayError::TooLittleMemory { memory_bytes });
            }
            Some(memory_bytes) => memory_bytes,
            None => (config.table_cache_bytes.unwrap_or(DEFAULT_PART_BYTES))
                .saturating_add(DEFAULT_PART_BYTES)
                .min(read_machine_bytes() / 4 * 3)
                .max(MIN_MEMORY_BYTES),
        };
        let max_cache_bytes = config.table_cache_bytes.unwrap_or(total_bytes / 2);
        Ok(Self {
            total_bytes,
            max_cache_bytes: max_cache_bytes.min(total_bytes / 8 * 5),
        })
    }

    /// Lowers the limits of all clients together to what the memory allows.
    pub fn restrict_limits(self, limits: &Limits) -> Limits {
        let restrict =
            |limit: u32, divisor: u64| u64::from(limit).min(self.total_bytes / divisor) as u32;
        Limits {
            max_connections: restrict(limits.max_connections, MEMORY_BYTES_PER_CONNECTION),
            max_requests: restrict(limits.max_requests, MEMORY_BYTES_PER_CONNECTION),
            max_buffered_bytes: restrict(limits.max_buffered_bytes, 64),
            client_max_buffered_bytes: restrict(limits.client_max_buffered_bytes, 256),
            ..*limits
        }
    }

    /// Allows one catch-up task for each 2 GiB. A pass holds up to 3 pages that the cache may have
    /// evicted, and a page has 110 MB at the peak rate.
    pub fn create_scheduler(self) -> Scheduler {
        Scheduler::default().limit_catch_up((self.total_bytes / MIN_MEMORY_BYTES) as usize)
    }

    /// Returns the working memory of all passes over the tables that run at once.
    pub fn pass_bytes(self) -> usize {
        (self.total_bytes / 16) as usize
    }

    /// Returns the memory of the submissions in progress, of which each shard has an equal share.
    pub fn submission_bytes(self) -> usize {
        (self.total_bytes / 32) as usize
    }

    /// Returns the cache capacity that brings the process to 5/8 of its memory. The rest is for
    /// what it allocates between two checks.
    fn fit_cache(self, resident_bytes: u64, cache_bytes: u64) -> u64 {
        let other_bytes = resident_bytes.saturating_sub(cache_bytes);
        (self.total_bytes / 8 * 5)
            .saturating_sub(other_bytes)
            .max(self.total_bytes / 16)
            .min(self.max_cache_bytes)
    }

    /// Returns the next capacity of the cache after `capacity`. It may block.
    fn resize_cache(self, tables: &Tables, capacity: u64) -> u64 {
        let (resident_bytes, cache_bytes) = (read_resident_bytes(), tables.metrics().cache_bytes);
        let capacity = if resident_bytes > self.total_bytes / 4 * 3 {
            release_free_memory();
            self.fit_cache(read_resident_bytes(), cache_bytes)
        } else {
            // The resident size may include freed memory, which is no reason to evict.
            capacity.max(self.fit_cache(resident_bytes, cache_bytes))
        };
        tables.set_cache_capacity(capacity);
        capacity
    }

    /// Resizes the cache of `tables` while the gateway runs.
    pub async fn govern_cache(self, tables: Arc<Tables>) -> Result<Infallible, GatewayError> {
        let mut capacity = self.max_cache_bytes;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let tables = tables.clone();
            capacity = spawn_blocking(move || self.resize_cache(&tables, capacity)).await?;
        }
    }
}

/// Returns the memory of the machine, or of the container if that is less.
fn read_machine_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    (system.cgroup_limits()).map_or(system.total_memory(), |limits| limits.total_memory)
}

/// Returns the resident size of this process, or 0 if the system does not report it.
pub fn read_resident_bytes() -> u64 {
    let (mut system, pid) = (System::new(), sysinfo::Pid::from_u32(std::process::id()));
    let kind = ProcessRefreshKind::nothing().with_memory().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
    system.process(pid).map_or(0, sysinfo::Process::memory)
}

/// glibc keeps a freed table in the arena of the thread that built it, where no other thread reuses it.
fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: `malloc_trim` is thread-safe and has no precondition.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_budget(memory_bytes: u64) -> Result<MemoryBudget, GatewayError> {
        let address = ([127, 0, 0, 1], 0).into();
        MemoryBudget::new(&GatewayConfig {
            memory_bytes: Some(memory_bytes),
            ..GatewayConfig::new("network.toml".into(), "data".into(), address)
        })
    }

    #[test]
    fn the_cache_yields_to_all_other_memory() {
        let budget = create_budget(2048 << 20).unwrap();
        // The resident size, the size of the cache and its expected capacity, in MiB.
        for [resident, cache, expected] in [[100, 0, 1024], [1600, 1000, 680], [2000, 200, 128]] {
            assert_eq!(
                budget.fit_cache(resident << 20, cache << 20),
                expected << 20
            );
        }
    }

    #[test]
    fn only_a_small_budget_lowers_the_default_limits() {
        let restrict = |memory_bytes| {
            create_budget(memory_bytes)
                .unwrap()
                .restrict_limits(&Limits::default())
        };
        assert_eq!(restrict(2 * DEFAULT_PART_BYTES), Limits::default());
        assert_eq!(restrict(2 << 30).max_connections, 8192);
        assert!(matches!(
            create_budget(1024),
            Err(GatewayError::TooLittleMemory { .. })
        ));
    }
}
