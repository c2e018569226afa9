//! Refuses new syncs while the jobs of the running ones are late, so that an overload wastes no pass.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// Fewer jobs can be late because their spans are large or on disk.
const MIN_JOB_COUNT: usize = 128;
/// A sync's queries follow its admission by a second, during which all waiting wallets would be admitted. So
/// for this many epochs after a delay, the rate of new syncs stays near its mean of as many epochs.
const RECOVERY_EPOCHS: u32 = 4;
/// That rate is at most the mean times this, plus [`MIN_SYNCS_PER_EPOCH`].
const MAX_RATE_FACTOR: f64 = 1.5;
const MIN_SYNCS_PER_EPOCH: f64 = 32.0;
/// The current rate is the mean of an epoch divided by this.
const CURRENT_RATE_DIVISOR: u32 = 4;

/// The jobs that wait or run.
pub struct Backlog {
    epoch: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with a sequence number.
    due_times: BTreeSet<(Instant, u64)>,
    next_sequence: u64,
    last_delay_time: Option<Instant>,
    last_sync_time: Option<Instant>,
    /// The current and the mean rate of admitted syncs, per epoch. Both are exponential averages.
    sync_rates: [f64; 2],
}

/// Counts one job until it is dropped.
pub struct BacklogEntry(Arc<Backlog>, (Instant, u64));

impl Backlog {
    pub fn new(epoch: Duration) -> Arc<Self> {
        Arc::new(Self {
            epoch,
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

    /// Tells whether to serve a manifest at `now`. `random_fraction` is between 0 and 1.
    pub fn admit_manifest(&self, is_first_call: bool, now: Instant, random_fraction: f64) -> bool {
        let probability = self.get_refusal_probability(is_first_call, now);
        if !is_first_call {
            return random_fraction >= probability;
        }
        let state = &mut *self.lock_state();
        let periods = [
            self.epoch / CURRENT_RATE_DIVISOR,
            self.epoch * RECOVERY_EPOCHS,
        ];
        let elapsed = now - state.last_sync_time.replace(now).unwrap_or(now);
        for (rate, period) in state.sync_rates.iter_mut().zip(periods) {
            *rate *= (-elapsed.div_duration_f64(period)).exp();
        }
        if probability > 0.0 {
            state.last_delay_time = Some(now);
        }
        let [current_rate, mean_rate] = state.sync_rates;
        let is_recovering = (state.last_delay_time).is_some_and(|time| now - time < periods[1]);
        if random_fraction < probability
            || is_recovering
                && !shardnote_pir::operator::is_disabled("recovery")
                && current_rate > mean_rate * MAX_RATE_FACTOR + MIN_SYNCS_PER_EPOCH
        {
            return false;
        }
        for (rate, period) in state.sync_rates.iter_mut().zip(periods) {
            *rate += self.epoch.div_duration_f64(period);
        }
        true
    }

    /// Returns the probability of refusing a manifest at `now`. For the first call of a sync it rises
    /// gradually with the median job's delay.
    fn get_refusal_probability(&self, is_first_call: bool, now: Instant) -> f64 {
        let due_times = &self.lock_state().due_times;
        let median = due_times.iter().nth(due_times.len() / 2);
        let Some(&(due_time, _)) = median.filter(|_| due_times.len() >= MIN_JOB_COUNT) else {
            return 0.0;
        };
        let fraction = (now - due_time).div_duration_f64(self.epoch);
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
    fn the_rate_of_new_syncs_rises_gradually_only_after_a_delay() {
        let (backlog, start_time) = (Backlog::new(Duration::from_secs(1)), Instant::now());
        let offer_syncs = |second: u64, rate: u32| {
            let get_time = |index| {
                start_time + Duration::from_secs(second) + Duration::from_secs(1) * index / rate
            };
            ((0..rate).filter(|&index| backlog.admit_manifest(true, get_time(index), 0.5))).count()
        };
        assert!((0..20).all(|second| offer_syncs(second, 200) == 200));
        let jobs = Vec::from_iter((0..MIN_JOB_COUNT).map(|_| backlog.add_job(start_time)));
        assert_eq!(offer_syncs(20, 2000), 0);
        drop(jobs);
        let counts = [21, 22, 23, 24, 25].map(|second| offer_syncs(second, 2000));
        assert!(
            counts[..3].iter().all(|count| (250..500).contains(count)),
            "{counts:?}"
        );
        assert_eq!(counts[4], 2000);
    }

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
