//! Limits the slots of a process to what its cores can serve on time.
//!
//! A wait lasts long, so one that is admitted in excess delays all others for its whole length. The
//! limit is therefore derived before anything is late, from the *utilization*: the share of the time in
//! which passes or connections have work.
//!
//! A refused wallet returns further behind, and a failover counts its waits twice for a moment. So the
//! limit applies only in an *overload*, which starts once the slots have clearly exceeded it for a while.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shardnote_pir::messages::PEER_COUNT;
use tokio::runtime::{Handle, RuntimeMetrics};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

/// The utilization at the limit.
const MAX_UTILIZATION: f64 = 0.85;
/// A lower utilization tells too little about the capacity.
const MIN_UTILIZATION: f64 = 0.1;
/// The work of a process without any stream counts as this many slots.
const IDLE_SLOT_COUNT: f64 = 512.0;
/// These take a tenth of a core, so refusing them would not relieve a process.
const MIN_SLOT_LIMIT: usize = 1024;
/// A *period* is this percentage of an epoch, which is two ticks.
const PERIOD_EPOCH_PERCENTAGE: u32 = 80;
/// The limit is the highest estimate of this many periods, so the burst of a failover does not lower it.
const PERIOD_COUNT: usize = 4;
/// The same during a root's backlog. Waits that start then add little to its passes, and would return
/// together after a refusal.
const BACKLOG_PERIOD_COUNT: usize = 24;
/// The slots of a wallet's stream reach the passes of all its operators within this many updates of the
/// limit.
const START_UPDATE_COUNT: usize = 5;
/// Each of those slots becomes one at each of 4 operators, and the other processes start as many.
const SLOTS_PER_START: usize = 1 + PEER_COUNT;
/// The slots are *in excess* above the limit plus one part in this many, which is a utilization of 96%.
/// A peer accepts cohorts until then, because their wallets were admitted before it was known to be full.
const MARGIN_DIVISOR: usize = 8;
/// An overload starts once the slots have been in excess at this many updates of the limit in a row.
const EXCESS_UPDATE_COUNT: usize = 10;
/// It ends this many updates after the last refusal, which is longer than a wallet's backoff.
const OVERLOAD_UPDATE_COUNT: usize = 40;
/// A timer of an idle runtime can be this late.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

/// Measures for how long a process is busy. It reads the wall clock, so cores that the host or other
/// processes take count too.
pub struct BusyClock {
    runtime: RuntimeMetrics,
    sampled_at: Instant,
    /// The mean busy time of the runtime's workers at `sampled_at`.
    worker_time: Duration,
    /// The busy time of the passes from `sampled_at` until the time of `pass_share`.
    pass_time: Duration,
    pass_share: (f64, Instant),
}

impl BusyClock {
    pub fn new() -> Self {
        let (runtime, now) = (Handle::current().metrics(), Instant::now());
        Self {
            worker_time: read_worker_time(&runtime),
            runtime,
            sampled_at: now,
            pass_time: Duration::ZERO,
            pass_share: (0.0, now),
        }
    }

    /// Records that passes take `share` of the process from now on.
    pub fn set_pass_share(&mut self, share: f64) {
        let (old_share, since) = std::mem::replace(&mut self.pass_share, (share, Instant::now()));
        self.pass_time += (self.pass_share.1 - since).mul_f64(old_share);
    }

    /// Returns the time since the last sample, and the busy time of passes and connections in it.
    /// `due_time` is that of the caller's timer, whose delay shows threads that wait for a core.
    pub fn take_sample(&mut self, due_time: Instant) -> (Duration, Duration) {
        self.set_pass_share(self.pass_share.0);
        let (now, worker_time) = (self.pass_share.1, read_worker_time(&self.runtime));
        let busy_time = std::mem::take(&mut self.pass_time)
            + worker_time.saturating_sub(std::mem::replace(&mut self.worker_time, worker_time));
        let duration = now - std::mem::replace(&mut self.sampled_at, now);
        (duration, busy_time.max(now - (due_time + TIMER_RESOLUTION)))
    }
}

fn read_worker_time(runtime: &RuntimeMetrics) -> Duration {
    let times = (0..runtime.num_workers()).map(|index| runtime.worker_total_busy_duration(index));
    times.sum::<Duration>() / runtime.num_workers() as u32
}

/// Estimates the slots at which a process reaches [`MAX_UTILIZATION`].
pub struct LoadMeter {
    period: Duration,
    /// Of the current period.
    duration: Duration,
    busy_time: Duration,
    slot_seconds: f64,
    has_backlog: bool,
    /// That of the last period.
    utilization: f64,
    estimates: VecDeque<usize>,
}

fn estimate_capacity(slot_count: f64, utilization: f64) -> usize {
    let factor = MAX_UTILIZATION / utilization.clamp(MIN_UTILIZATION, 1.0);
    MIN_SLOT_LIMIT.max(((slot_count + IDLE_SLOT_COUNT) * factor - IDLE_SLOT_COUNT) as usize)
}

impl LoadMeter {
    pub fn new(epoch: Duration) -> Self {
        Self {
            period: epoch * PERIOD_EPOCH_PERCENTAGE / 100,
            duration: Duration::ZERO,
            busy_time: Duration::ZERO,
            slot_seconds: 0.0,
            has_backlog: false,
            utilization: 0.0,
            estimates: VecDeque::from([estimate_capacity(0.0, 0.0)]),
        }
    }

    /// Records that the passes are reading the tables of a backlog.
    pub fn record_backlog(&mut self) {
        self.has_backlog = true;
    }

    /// Records that the process has served `slot_count` slots for `duration`.
    pub fn record_sample(&mut self, duration: Duration, busy_time: Duration, slot_count: usize) {
        self.duration += duration;
        self.busy_time += busy_time.min(duration);
        self.slot_seconds += slot_count as f64 * duration.as_secs_f64();
        if self.duration < self.period {
            return;
        }
        let duration = std::mem::take(&mut self.duration);
        self.utilization = std::mem::take(&mut self.busy_time).div_duration_f64(duration);
        let slot_count = std::mem::take(&mut self.slot_seconds) / duration.as_secs_f64();
        let period_count = match std::mem::take(&mut self.has_backlog) {
            true => BACKLOG_PERIOD_COUNT,
            false => PERIOD_COUNT,
        };
        (self.estimates).truncate(period_count - 1);
        (self.estimates).push_front(estimate_capacity(slot_count, self.utilization));
    }

    /// Tells whether the process itself can be the cause of late tables.
    pub fn is_saturated(&self) -> bool {
        self.utilization >= MAX_UTILIZATION
    }

    /// Replaces all estimates, because `slot_count` slots are measured to keep the process fully busy.
    pub fn set_capacity(&mut self, slot_count: usize) {
        self.estimates = VecDeque::from([estimate_capacity(slot_count as f64, 1.0)]);
        (self.duration, self.busy_time, self.slot_seconds) = Default::default();
    }

    pub fn slot_limit(&self) -> usize {
        self.estimates.iter().copied().fold(0, usize::max)
    }
}

/// The slots in the passes of a process, and their limit.
pub struct SlotLoad {
    slot_count: AtomicUsize,
    slot_limit: AtomicUsize,
    /// The slots that wallets may start before the next update of the limit.
    starts: Semaphore,
    /// The updates until the overload ends, or 0 without one.
    overload_update_count: AtomicUsize,
    /// The same since the process was last full or late.
    shortage_update_count: AtomicUsize,
    history: Mutex<UpdateHistory>,
    streams: Mutex<CountedStreams>,
}

#[derive(Default)]
struct CountedStreams {
    /// The slots of each stream by its sequence number, with a sender whose drop ends it.
    entries: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    next_sequence: u64,
}

#[derive(Default)]
struct UpdateHistory {
    /// The permits of `starts` that were taken after each of the last updates, newest first. The first
    /// includes the available ones.
    start_counts: [usize; START_UPDATE_COUNT],
    /// The last updates in a row at which the slots were in excess.
    excess_count: usize,
}

/// Slots that count in a [`SlotLoad`] until they are dropped or shed.
pub struct CountedSlots {
    load: Arc<SlotLoad>,
    sequence: u64,
}

impl Drop for CountedSlots {
    fn drop(&mut self) {
        if let Some((slot_count, _)) = self.load.lock_streams().entries.remove(&self.sequence) {
            (self.load.slot_count).fetch_sub(slot_count, Ordering::Relaxed);
        }
    }
}

impl SlotLoad {
    pub fn new(slot_limit: usize) -> Arc<Self> {
        let load = Arc::new(Self {
            slot_count: AtomicUsize::new(0),
            slot_limit: AtomicUsize::new(0),
            starts: Semaphore::new(0),
            overload_update_count: AtomicUsize::new(0),
            shortage_update_count: AtomicUsize::new(0),
            history: Mutex::default(),
            streams: Mutex::default(),
        });
        load.update_limit(slot_limit);
        load
    }

    pub fn slot_count(&self) -> usize {
        self.slot_count.load(Ordering::Relaxed)
    }

    fn lock_streams(&self) -> MutexGuard<'_, CountedStreams> {
        self.streams.lock().expect("no holder panics")
    }

    /// Counts the slots of one stream. The receiver completes once the stream must end.
    pub fn count_slots(
        self: &Arc<Self>,
        slot_count: usize,
    ) -> (CountedSlots, oneshot::Receiver<()>) {
        let (mut streams, (sender, receiver)) = (self.lock_streams(), oneshot::channel());
        let (load, sequence) = (self.clone(), streams.next_sequence);
        streams.next_sequence += 1;
        streams.entries.insert(sequence, (slot_count, sender));
        self.slot_count.fetch_add(slot_count, Ordering::Relaxed);
        (CountedSlots { load, sequence }, receiver)
    }

    /// Ends streams until at most `slot_limit` slots remain. It ends the newest,
    /// so all operators end the streams of the same wallets.
    pub fn shed_streams(&self, slot_limit: usize) {
        let mut streams = self.lock_streams();
        self.slot_limit.store(slot_limit, Ordering::Relaxed);
        while self.slot_count() > slot_limit
            && let Some((_, (slot_count, _))) = streams.entries.pop_last()
        {
            self.slot_count.fetch_sub(slot_count, Ordering::Relaxed);
            self.starts.forget_permits(usize::MAX);
        }
    }

    /// Sets the limit, and lets further wallets start.
    pub fn update_limit(&self, slot_limit: usize) {
        self.slot_limit.store(slot_limit, Ordering::Relaxed);
        let mut history = self.history.lock().expect("no holder panics");
        history.excess_count = (history.excess_count + 1) * usize::from(self.has_excess());
        let update_count = match history.excess_count >= EXCESS_UPDATE_COUNT {
            true => OVERLOAD_UPDATE_COUNT,
            false => (self.overload_update_count.load(Ordering::Relaxed)).saturating_sub(1),
        };
        (self.overload_update_count).store(update_count, Ordering::Relaxed);
        let update_count = match self.is_full() {
            true => OVERLOAD_UPDATE_COUNT,
            false => (self.shortage_update_count.load(Ordering::Relaxed)).saturating_sub(1),
        };
        (self.shortage_update_count).store(update_count, Ordering::Relaxed);
        let counts = &mut history.start_counts;
        // A cancelled request can return permits of an earlier update.
        counts[0] = counts[0].saturating_sub(self.starts.forget_permits(usize::MAX));
        let expected_count = self.slot_count() + SLOTS_PER_START * counts.iter().sum::<usize>();
        counts.rotate_right(1);
        counts[0] = slot_limit.saturating_sub(expected_count) / SLOTS_PER_START;
        self.starts.add_permits(counts[0]);
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload_update_count.load(Ordering::Relaxed) > 0
    }

    /// Prolongs the overload, because the refused wallet will return.
    pub fn record_refusal(&self) {
        (self.overload_update_count).store(OVERLOAD_UPDATE_COUNT, Ordering::Relaxed);
    }

    /// Starts or prolongs an overload, because the tables are late.
    pub fn record_shortage(&self) {
        self.record_refusal();
        (self.shortage_update_count).store(OVERLOAD_UPDATE_COUNT, Ordering::Relaxed);
    }

    /// Tells whether the process has recently been full or late. A catch-up costs several times as much as a live
    /// stream, so the slots then go to new waits, which are on time.
    pub fn has_shortage(&self) -> bool {
        self.shortage_update_count.load(Ordering::Relaxed) > 0
    }

    pub fn is_full(&self) -> bool {
        self.is_overloaded() && self.slot_count() >= self.slot_limit.load(Ordering::Relaxed)
    }

    /// Tells whether the process takes another cohort of an entry gateway.
    pub fn has_cohort_capacity(&self) -> bool {
        !(self.is_overloaded() && self.has_excess())
    }

    fn has_excess(&self) -> bool {
        let slot_limit = self.slot_limit.load(Ordering::Relaxed);
        self.slot_count() >= slot_limit + slot_limit / MARGIN_DIVISOR
    }

    /// Returns once a wallet's stream with `slot_count` slots may start in an overload.
    pub async fn wait_for_start(&self, slot_count: usize) {
        let permits = self.starts.acquire_many(slot_count as u32).await;
        permits.expect("the semaphore stays open").forget();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const EPOCH: Duration = Duration::from_secs(1);
    const STEP: Duration = Duration::from_millis(100);

    #[test]
    fn limit_follows_the_capacity_but_not_a_burst() {
        let mut meter = LoadMeter::new(EPOCH);
        // For how many steps the process has which slots and utilization, and the limit after them.
        for (step_count, slot_count, utilization, expected) in [
            (32, 0, 0.0, 3800..3900),
            (8, 20_000, 0.425, 40_000..41_000),
            (24, 30_000, 1.0, 40_000..41_000),
            (8, 30_000, 1.0, 25_000..25_500),
            (32, 10, 1.0, 1024..1025),
        ] {
            for _ in 0..step_count {
                meter.record_sample(STEP, STEP.mul_f64(utilization), slot_count);
            }
            let slot_limit = meter.slot_limit();
            assert!(expected.contains(&slot_limit), "slot_limit={slot_limit}");
        }
    }

    #[test]
    fn backlog_lowers_the_limit_only_if_it_lasts() {
        let mut meter = LoadMeter::new(EPOCH);
        meter.record_sample(EPOCH, EPOCH / 2, 20_000);
        for (step_count, expected) in [(150, true), (50, false)] {
            for _ in 0..step_count {
                meter.record_backlog();
                meter.record_sample(STEP, STEP, 20_000);
            }
            assert_eq!(meter.slot_limit() > 20_000, expected);
        }
    }

    #[test]
    fn a_shortage_ends_after_4_epochs_although_refusals_prolong_the_overload() {
        let load = SlotLoad::new(1000);
        load.record_shortage();
        for _ in 0..OVERLOAD_UPDATE_COUNT {
            assert!(load.has_shortage());
            load.record_refusal();
            load.update_limit(1000);
        }
        assert!(load.is_overloaded() && !load.has_shortage());
    }

    const CAPACITY: usize = 20_000;

    /// Returns the slots after each step, and the steps with a refusal. Every process gets the wallets of
    /// `count_arrivals`, so a start becomes 4 slots, 4 steps later, for 30 s. Refused wallets try again
    /// for 10 s.
    fn simulate_load(count_arrivals: impl Fn(usize) -> usize) -> (Vec<usize>, Vec<usize>) {
        let mut meter = LoadMeter::new(EPOCH);
        let load = SlotLoad::new(meter.slot_limit());
        let (mut start_counts, mut cohorts) = (VecDeque::from([0; 4]), VecDeque::new());
        let (mut slot_counts, mut refusal_steps, mut deadlines) =
            (Vec::new(), Vec::new(), VecDeque::new());
        for step in 0..1500 {
            deadlines.retain(|&deadline| deadline > step);
            deadlines.extend(std::iter::repeat_n(step + 100, count_arrivals(step)));
            let starts = std::iter::from_fn(|| match load.is_overloaded() {
                true => load.wait_for_start(1).now_or_never(),
                false => Some(()),
            });
            let start_count = starts.take(deadlines.len()).count();
            deadlines.drain(..start_count);
            if !deadlines.is_empty() {
                load.record_refusal();
                refusal_steps.push(step);
            }
            start_counts.push_back(start_count);
            cohorts.push_front(load.count_slots(4 * start_counts.pop_front().unwrap()));
            cohorts.truncate(300);
            let slot_count = load.slot_count();
            let utilization = 0.05 + 0.95 * slot_count as f64 / CAPACITY as f64;
            meter.record_sample(STEP, STEP.mul_f64(utilization), slot_count);
            load.update_limit(meter.slot_limit());
            slot_counts.push(slot_count);
        }
        (slot_counts, refusal_steps)
    }

    /// 17 wallets in a step fill the capacity.
    #[test]
    fn double_load_fills_most_of_the_capacity_and_refusals_end_after_it() {
        let (slot_counts, refusal_steps) = simulate_load(|step| if step < 1200 { 34 } else { 8 });
        let mean_count = slot_counts[150..1200].iter().sum::<usize>() / 1050;
        let max_count = slot_counts.into_iter().max().unwrap();
        let last_step = *refusal_steps.last().unwrap();
        assert!(
            mean_count >= CAPACITY * 4 / 5 && max_count <= CAPACITY * 6 / 5 && last_step < 1400,
            "mean_count={mean_count} max_count={max_count} last_step={last_step}"
        );
    }

    #[test]
    fn load_within_the_capacity_is_never_refused() {
        let count_herd = |step| if step == 700 { 2000 } else { 8 };
        assert_eq!(
            [simulate_load(|_| 15).1, simulate_load(count_herd).1],
            [[0; 0]; 2]
        );
    }
}
