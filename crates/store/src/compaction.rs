//! Paced compaction of the state table, on its own thread.
//!
//! fjall's worker runs a compaction at full speed, and flushes nothing meanwhile, so it cannot be
//! slowed down. It therefore gets a strategy whose thresholds this thread never lets it reach.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use fjall::compaction::Leveled;
use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::{AbstractTree, Database, Keyspace};

use crate::StoreError;
use crate::background::{FULL_PAUSE, Pacer, Stopped};
use crate::verified_files::VerifiedFiles;

/// fjall builds the filter of a compaction's last table, and syncs that table, while it blocks all
/// reads. Its default of 64 MiB makes that stall four times as long.
pub(crate) const TABLE_BYTES: u64 = 16 << 20;
/// Level 0 is compacted at this many tables, and the next level holds as many full tables.
pub(crate) const LEVEL_0_TABLE_COUNT: u8 = 4;
/// The size of each further level relative to the one above it.
pub(crate) const LEVEL_RATIO: u8 = 6;
/// Each run of level 0 beyond this count halves the pauses. fjall delays writes from 20 runs.
const MAX_PACED_RUN_COUNT: usize = 6;
/// After this many halvings there are no pauses.
const MAX_HALVING_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// One file of the state table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableFile {
    /// Unique among the files that the open store has had.
    pub id: u64,
    /// Older versions of a key and deletions count too.
    pub entry_count: u64,
}

/// Returns the files of each level of `keyspace`. The last level is the bottom.
pub(crate) fn list_levels(keyspace: &Keyspace) -> Vec<Vec<TableFile>> {
    let version = keyspace.tree.current_version();
    let levels = version.iter_levels().map(|level| {
        let tables = level.iter().flat_map(|run| run.iter());
        tables.map(|table| TableFile {
            id: table.id(),
            entry_count: table.metadata.item_count,
        })
    });
    levels.map(Iterator::collect).collect()
}

/// Returns the strategy for fjall's worker. A store keeps the one with which it was created.
pub(crate) fn build_fallback_strategy() -> Leveled {
    Leveled::default().with_l0_threshold(u8::MAX)
}

/// What the compaction thread shares with the store.
#[derive(Default)]
pub(crate) struct Compactor {
    /// Held during each compaction.
    pub lock: Mutex<()>,
    /// The error that ended the thread.
    pub failure: OnceLock<StoreError>,
}

impl Compactor {
    /// On a busy core the thread gets at least 2%.
    pub const MAX_PAUSE_COUNT: u32 = 2;

    /// Compacts `keyspace` and verifies its new files, until the store closes or either fails.
    pub fn run_compactions(
        &self,
        database: &Database,
        keyspace: &Keyspace,
        mut verified_files: VerifiedFiles,
        mut pacer: Pacer,
    ) {
        let (mut pause, mut verified_version) = (Duration::ZERO, None);
        THREAD_FILTER.with(|filter| {
            filter.get_or_init(|| PacingFilter(Some((pacer.clone(), keyspace.clone()))));
        });
        while pacer.pause_for(pause).is_ok() {
            let _guard = self.lock.lock();
            let compact = AssertUnwindSafe(|| compact_once(database, keyspace));
            let result = catch_unwind(compact).unwrap_or(Err(StoreError::Poisoned));
            let verify_files = |has_changed| {
                let version = Some(keyspace.tree.current_version().id());
                if std::mem::replace(&mut verified_version, version) != version {
                    let get_pause = || compute_pause(keyspace.tree.l0_run_count());
                    verified_files
                        .verify_files(keyspace, || pacer.record_entry(get_pause).is_ok())?;
                }
                Ok(has_changed)
            };
            pause = match result.and_then(verify_files) {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    self.failure.get_or_init(|| error);
                    return;
                }
            };
        }
    }
}

/// Runs the most urgent compaction, and returns whether the files have changed.
fn compact_once(database: &Database, keyspace: &Keyspace) -> Result<bool, StoreError> {
    let strategy = Leveled::default()
        .with_table_target_size(TABLE_BYTES)
        .with_l0_threshold(LEVEL_0_TABLE_COUNT)
        .with_level_ratio_policy(vec![LEVEL_RATIO.into()]);
    let (start_time, previous_levels) = (Instant::now(), list_levels(keyspace));
    let watermark = database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
    keyspace.tree.compact(Arc::new(strategy), watermark)?;
    let levels = list_levels(keyspace);
    if levels == previous_levels {
        return Ok(false);
    }
    let files = levels.concat();
    let count_rewritten =
        |level: &Vec<TableFile>| level.iter().filter(|file| !files.contains(file)).count();
    let rewritten_table_counts: Vec<_> = previous_levels.iter().map(count_rewritten).collect();
    if rewritten_table_counts.iter().any(|&count| count > 0) {
        let duration = start_time.elapsed();
        tracing::info!(?rewritten_table_counts, ?duration, "compacted the state");
    }
    Ok(true)
}

thread_local! {
    /// Set on the compaction thread only.
    static THREAD_FILTER: OnceCell<PacingFilter> = const { OnceCell::new() };
}

/// Keeps every entry. fjall calls it for each one, at a point where it holds no lock that a read or
/// a write needs.
#[derive(Clone)]
struct PacingFilter(Option<(Pacer, Keyspace)>);

impl CompactionFilter for PacingFilter {
    fn filter_item(&mut self, _: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        if let Some((pacer, keyspace)) = &mut self.0
            && let Err(Stopped) = pacer.record_entry(|| compute_pause(keyspace.tree.l0_run_count()))
        {
            // The store closes after this compaction, which continues without pauses.
            self.0 = None;
        }
        Ok(Verdict::Keep)
    }
}

fn compute_pause(run_count: usize) -> Duration {
    match run_count.saturating_sub(MAX_PACED_RUN_COUNT) {
        halving_count @ ..MAX_HALVING_COUNT => FULL_PAUSE / (1 << halving_count),
        _ => Duration::ZERO,
    }
}

/// Paces the compactions of [`Compactor::run_compactions`], and no others.
pub(crate) struct PacingFilterFactory;

impl Factory for PacingFilterFactory {
    fn name(&self) -> &str {
        "pacing"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        let filter = THREAD_FILTER.with(|filter| filter.get().cloned());
        Box::new(filter.unwrap_or(PacingFilter(None)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_end_before_fjall_delays_writes() {
        let pauses = [0, 6, 7, 10, 11, 19].map(|run_count| compute_pause(run_count).as_micros());
        assert_eq!(pauses, [8000, 8000, 4000, 500, 0, 0]);
    }
}
