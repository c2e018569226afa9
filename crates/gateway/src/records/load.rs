//! Tells whether a process is *full*, so that it refuses new streams and the running ones stay on time.

use std::time::Duration;

use tokio::time::Instant;

/// A process is full once the live passes of two tables in a row have taken this percentage of an
/// epoch each, which is 3/4 of a tick.
const MAX_PASS_EPOCH_PERCENTAGE: u32 = 30;
/// It is also full once every timer of [`BACKLOG_DURATION`] has been this late, because its
/// connections then wait for the runtime. A burst of updates delays only some timers.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(50);
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

pub struct LoadMeter {
    epoch: Duration,
    busy_since: Option<Instant>,
    /// The consecutive busy periods that were too long, and the end of the last one.
    long_periods: Option<(u32, Instant)>,
    /// When the first of the consecutive late timers has run.
    late_since: Option<Instant>,
}

impl LoadMeter {
    pub fn new(epoch: Duration) -> Self {
        Self {
            epoch,
            busy_since: None,
            long_periods: None,
            late_since: None,
        }
    }

    pub fn record_timer(&mut self, due_time: Instant, now: Instant) {
        let is_late = now >= due_time + MAX_TIMER_DELAY;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
    }

    /// `is_busy` tells whether a live stream waits for a built table. Returns whether the process is full.
    pub fn update(&mut self, is_busy: bool, now: Instant) -> bool {
        let max_duration = self.epoch * MAX_PASS_EPOCH_PERCENTAGE / 100;
        if is_busy {
            self.busy_since.get_or_insert(now);
        } else if let Some(start) = self.busy_since.take() {
            let count = self.long_periods.map_or(0, |(count, _)| count) + 1;
            self.long_periods = (now >= start + max_duration).then_some((count, now));
        }
        (self.busy_since).is_some_and(|start| now >= start + 2 * max_duration)
            || (self.long_periods).is_some_and(|(count, end)| count >= 2 && now < end + self.epoch)
            || (self.late_since).is_some_and(|start| now >= start + BACKLOG_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_is_full_while_its_live_passes_or_its_timers_stay_late() {
        let (mut meter, start) = (LoadMeter::new(Duration::from_secs(1)), Instant::now());
        for (time_ms, timer_delay_ms, is_busy, expected) in [
            (0, 0, true, false),
            (350, 0, false, false),
            (400, 0, true, false),
            (750, 0, false, true),
            (800, 0, true, true),
            (900, 0, false, false),
            (1200, 0, true, false),
            (1800, 0, true, true),
            (1850, 0, false, false),
            (5000, 3000, false, false),
            (5100, 1, false, false),
            (5500, 80, false, false),
            (6500, 80, false, true),
            (6600, 1, false, false),
        ] {
            let now = start + Duration::from_millis(time_ms);
            meter.record_timer(now - Duration::from_millis(timer_delay_ms), now);
            assert_eq!(meter.update(is_busy, now), expected, "time_ms={time_ms}");
        }
    }
}
