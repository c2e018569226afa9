//! Refuses new syncs while the jobs of the running ones are late, so that an overload wastes no pass.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// Fewer jobs can be late because their spans are large or on disk.
const MIN_JOB_COUNT: usize = 128;

/// The jobs that wait or run.
pub struct Backlog {
    /// From this delay on no sync starts, and from twice this no manifest is served.
    max_delay: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with a sequence number.
    due_times: BTreeSet<(Instant, u64)>,
    next_sequence: u64,
}

/// Counts one job until it is dropped.
pub struct BacklogEntry(Arc<Backlog>, (Instant, u64));

impl Backlog {
    pub fn new(max_delay: Duration) -> Arc<Self> {
        Arc::new(Self {
            max_delay,
            state: Mutex::default(),
        })
    }

    /// Adds a job whose pass starts by `due_time` if a core is free.
    pub fn add_job(self: &Arc<Self>, due_time: Instant) -> BacklogEntry {
        let mut state = self.lock_state();
        let key = (due_time, state.next_sequence);
        state.next_sequence += 1;
        state.due_times.insert(key);
        BacklogEntry(self.clone(), key)
    }

    /// Returns the probability of refusing a manifest at `now`. For the first call of a sync it rises
    /// gradually with the median job's delay.
    pub fn get_refusal_probability(&self, is_first_call: bool, now: Instant) -> f64 {
        let due_times = &self.lock_state().due_times;
        let median = due_times.iter().nth(due_times.len() / 2);
        let Some(&(due_time, _)) = median.filter(|_| due_times.len() >= MIN_JOB_COUNT) else {
            return 0.0;
        };
        let fraction = (now - due_time).div_duration_f64(self.max_delay);
        match is_first_call {
            true => (2.0 * fraction - 1.0).clamp(0.0, 1.0),
            false => f64::from(fraction >= 2.0),
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        self.0.lock_state().due_times.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_syncs_are_refused_before_running_ones_and_only_while_most_jobs_are_late() {
        let (backlog, start_time) = (Backlog::new(Duration::from_secs(1)), Instant::now());
        let get_time = |time_ms| start_time + Duration::from_millis(time_ms);
        let add_jobs =
            |count, time_ms| Vec::from_iter((0..count).map(|_| backlog.add_job(get_time(time_ms))));
        let get_probabilities = |time_ms| {
            [true, false]
                .map(|is_first| backlog.get_refusal_probability(is_first, get_time(time_ms)))
        };
        let _few_jobs = add_jobs(MIN_JOB_COUNT - 1, 0);
        assert_eq!(get_probabilities(60_000), [0.0, 0.0]);
        let jobs = add_jobs(MIN_JOB_COUNT, 1000);
        for (time_ms, expected) in [
            (900, [0.0, 0.0]),
            (1500, [0.0, 0.0]),
            (1750, [0.5, 0.0]),
            (2000, [1.0, 0.0]),
            (3000, [1.0, 1.0]),
        ] {
            assert_eq!(get_probabilities(time_ms), expected, "time_ms={time_ms}");
        }
        drop(jobs);
        assert_eq!(get_probabilities(3000), [0.0, 0.0]);
    }
}
