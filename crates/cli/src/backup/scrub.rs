//! Repairs the damaged increments of a backup, and remembers those that it cannot repair.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use shardnote_backup::{Backup, FrameSource};

/// A repair waits for its sources, which is no work.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// What the passes over one backup share.
#[derive(Default)]
pub struct Scrubber {
    /// By the sequence number of a damaged increment, the restore time of the intact one before it.
    damage: Mutex<BTreeMap<u64, u64>>,
    /// Two passes must not repair the same increment.
    step_lock: Mutex<()>,
}

impl Scrubber {
    /// Checks the increments back to the restore time `min_time_ms`, and fails if one stays damaged. After
    /// each, it pauses for `pause_factor` times as long as it has worked.
    pub fn run_pass(
        &self,
        backup: &Backup,
        sources: &[Arc<dyn FrameSource>],
        min_time_ms: u64,
        pause_factor: u32,
    ) -> Result<()> {
        let (mut scrub, mut first_error) = (backup.scrub_increments(sources), None);
        // The sequence numbers from the last checked one, and those damaged ones that wait for an intact predecessor.
        let (mut end_sequence, mut damaged_sequences) =
            (backup.manifest().sequence + 1, Vec::new());
        loop {
            let (guard, start_time) = (lock(&self.step_lock), Instant::now());
            let Some(increment) = scrub.next() else {
                lock(&self.damage).retain(|&sequence, _| sequence >= end_sequence);
                break;
            };
            drop(guard);
            let mut damage = lock(&self.damage);
            // No restore needs an increment that the pass has skipped.
            let mut checked_sequences = increment.sequence..end_sequence;
            end_sequence = increment.sequence;
            match increment.result {
                Ok(time_ms) => {
                    damage.retain(|sequence, _| !checked_sequences.contains(sequence));
                    damage.extend(
                        damaged_sequences
                            .drain(..)
                            .map(|sequence| (sequence, time_ms)),
                    );
                    if time_ms < min_time_ms {
                        break;
                    }
                }
                Err(error) => {
                    checked_sequences.start += 1;
                    damage.retain(|sequence, _| !checked_sequences.contains(sequence));
                    damage.entry(increment.sequence).or_insert(0);
                    damaged_sequences.push(increment.sequence);
                    first_error.get_or_insert(error);
                }
            }
            drop(damage);
            thread::sleep((start_time.elapsed() * pause_factor).min(MAX_PAUSE));
        }
        Ok(first_error.map_or(Ok(()), Err)?)
    }

    /// Returns the Unix time up to which the backup is intact, if it has known damage.
    pub fn get_intact_time_ms(&self) -> Option<u64> {
        lock(&self.damage).values().copied().min()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
