//! Decides when a process must end running streams, because its cores no longer keep up with the tables.
//!
//! The limit on slots only refuses new streams. After a loss of CPU time, the running ones would all
//! fall further behind until their wallets left, and returned with a catch-up.

use std::time::Duration;

/// A table is *late* if its answers take this percentage of an epoch from its root block.
const LATE_EPOCH_PERCENTAGE: u32 = 50;
/// The speed is measured over late tables that last for this percentage of an epoch.
const RUN_EPOCH_PERCENTAGE: u32 = 100;
/// A faster process is catching up, as after a pause.
const MAX_SPEED: f64 = 1.05;
/// One measurement can include a pause, so it ends at most about two thirds of the slots.
const MIN_SPEED: f64 = 0.4;

/// The end of the passes of the live streams over one table.
#[derive(Clone, Copy)]
pub struct AnsweredTable {
    /// The time of the process.
    pub time: Duration,
    /// The timestamp of the table's last seal. Only its differences count.
    pub seal_time: Duration,
    pub delay: Duration,
    pub slot_count: usize,
}

/// The state of a process whose tables have been late for a whole run.
pub enum Lateness {
    CatchingUp,
    /// It has kept up with this many slots.
    Lasting {
        capacity: usize,
    },
}

/// Measures the *speed* of a late process: the seconds of seals that it answers in a second.
pub struct SpeedMeter {
    epoch: Duration,
    /// The first of the consecutive late tables.
    run_start: Option<AnsweredTable>,
}

impl SpeedMeter {
    pub fn new(epoch: Duration) -> Self {
        Self {
            epoch,
            run_start: None,
        }
    }

    /// Forgets the late tables, whose delay had another cause than the slots.
    pub fn reset(&mut self) {
        self.run_start = None;
    }

    /// Returns the result of the run that `table` completes, if any.
    pub fn record_table(&mut self, table: AnsweredTable) -> Option<Lateness> {
        if table.delay < self.epoch * LATE_EPOCH_PERCENTAGE / 100 {
            self.reset();
            return None;
        }
        let start = *self.run_start.get_or_insert(table);
        let duration = table.time - start.time;
        if duration < self.epoch * RUN_EPOCH_PERCENTAGE / 100 {
            return None;
        }
        // The next run starts after the passes that still have the ended streams.
        self.reset();
        let speed = (table.seal_time.saturating_sub(start.seal_time)).div_duration_f64(duration);
        // Other operators may just have ended streams that the passes still had.
        let slot_count = start.slot_count.max(table.slot_count) as f64;
        let capacity = (slot_count * speed.max(MIN_SPEED)) as usize;
        Some(match speed < MAX_SPEED {
            true => Lateness::Lasting { capacity },
            false => Lateness::CatchingUp,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT_COUNT: usize = 10_000;
    const TICK_SECONDS: f64 = 0.4;

    /// Answers 100 tables. `get_capacity` returns the slots that fill the process at a time, and no table
    /// is built during `pause`. Returns the remaining slots, the highest delay and the last one.
    fn simulate_passes(
        get_capacity: fn(f64) -> f64,
        pause: std::ops::Range<f64>,
    ) -> (usize, f64, f64) {
        let (mut meter, mut slot_count) = (SpeedMeter::new(Duration::from_secs(1)), SLOT_COUNT);
        let (mut time, mut max_delay, mut delay) = (0.0f64, 0.0f64, 0.0);
        for seal_time in (0..100).map(|index| f64::from(index) * TICK_SECONDS) {
            let build_time = match pause.contains(&seal_time) {
                true => pause.end,
                false => seal_time,
            };
            time = time.max(build_time) + TICK_SECONDS * slot_count as f64 / get_capacity(time);
            delay = time - build_time;
            max_delay = max_delay.max(delay);
            let lateness = meter.record_table(AnsweredTable {
                time: Duration::from_secs_f64(time),
                seal_time: Duration::from_secs_f64(seal_time),
                delay: Duration::from_secs_f64(delay),
                slot_count,
            });
            if let Some(Lateness::Lasting { capacity }) = lateness {
                slot_count = slot_count.min(capacity * 85 / 100);
            }
        }
        (slot_count, max_delay, delay)
    }

    #[test]
    fn a_process_with_half_the_cores_that_it_needs_keeps_80_percent_of_its_capacity_on_time() {
        let get_capacity = |time| if time < 10.0 { 12_000.0 } else { 5000.0 };
        let (slot_count, max_delay, last_delay) = simulate_passes(get_capacity, 0.0..0.0);
        assert!(
            (4000..5000).contains(&slot_count) && max_delay < 2.0 && last_delay < 0.4,
            "slot_count={slot_count} max_delay={max_delay} last_delay={last_delay}"
        );
    }

    #[test]
    fn a_process_that_catches_up_after_a_pause_ends_no_stream() {
        let (slot_count, max_delay, _) = simulate_passes(|_| 12_000.0, 10.0..15.0);
        assert!(
            slot_count == SLOT_COUNT && max_delay > 3.0,
            "slot_count={slot_count}"
        );
    }
}
