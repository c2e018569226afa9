//! Rule TIME-3: decides whether to believe a step of the system clock. It reads no clock.
//!
//! A machine's *boot time* is its system time minus its uptime. A time daemon's gradual corrections
//! move both alike, so the boot time changes only when the system clock steps.

use crate::timing::Timeouts;
use std::time::Duration;

/// Both clocks of a machine at one instant.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub uptime: Duration,
    /// Since the Unix epoch.
    pub boot_time_us: i64,
}

pub(super) struct StepFilter {
    /// The boot time that the node trusts.
    pub boot_time_us: i64,
    /// The first reading of the step that is being ignored.
    step: Option<ClockReading>,
}

fn get_distance(first_us: i64, second_us: i64) -> Duration {
    Duration::from_micros(first_us.abs_diff(second_us))
}

impl StepFilter {
    pub fn new(boot_time_us: i64) -> Self {
        Self {
            boot_time_us,
            step: None,
        }
    }

    /// Returns how far the system clock is ahead of the node's, while a step is being ignored.
    pub fn ignored_step_ms(&self) -> Option<i64> {
        (self.step).map(|step| step.boot_time_us.saturating_sub(self.boot_time_us) / 1000)
    }

    /// `head_timestamp_ms` is that of the node's newest finalized block.
    pub fn record_reading(
        &mut self,
        reading: ClockReading,
        head_timestamp_ms: u64,
        timeouts: &Timeouts,
    ) {
        let is_near = |boot_time_us| {
            get_distance(boot_time_us, reading.boot_time_us) <= timeouts.min_clock_step
        };
        if is_near(self.boot_time_us) {
            (self.boot_time_us, self.step) = (reading.boot_time_us, None);
            return;
        }
        let step = self
            .step
            .filter(|step| is_near(step.boot_time_us))
            .unwrap_or(reading);
        let size = get_distance(reading.boot_time_us, self.boot_time_us);
        let hold = (timeouts.min_clock_hold + size).min(timeouts.max_clock_hold);
        let is_believed = reading.uptime >= step.uptime + hold
            || self.is_confirmed_by_head(reading, head_timestamp_ms, timeouts);
        self.step = (!is_believed).then_some(step);
        if is_believed {
            self.boot_time_us = reading.boot_time_us;
        }
    }

    /// Tells whether the head's timestamp contradicts the node's clock, and is nearer to `reading`.
    ///
    /// A head is also old after a power loss or a stall, so it confirms only a large step back.
    fn is_confirmed_by_head(
        &self,
        reading: ClockReading,
        head_timestamp_ms: u64,
        timeouts: &Timeouts,
    ) -> bool {
        let timestamp_us = i64::try_from(head_timestamp_ms)
            .unwrap_or(i64::MAX)
            .saturating_mul(1000);
        let implied_us = timestamp_us.saturating_sub(reading.uptime.as_micros() as i64);
        let error = get_distance(implied_us, self.boot_time_us);
        let tolerance = match implied_us > self.boot_time_us {
            true => timeouts.max_timestamp_lead,
            false => timeouts.max_clock_hold,
        };
        get_distance(implied_us, reading.boot_time_us) + tolerance < error
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR_MS: i64 = 365 * 86_400_000;
    const BOOT_TIME_MS: i64 = 50 * YEAR_MS;

    /// Returns after how many seconds a node believes its system clock. Each argument is an error
    /// in ms. Without `chain_ms` the chain has stopped, at the correct time.
    fn measure_hold(
        node_ms: i64,
        get_system_ms: impl Fn(i64) -> i64,
        chain_ms: Option<i64>,
    ) -> Option<i64> {
        let mut filter = StepFilter::new((BOOT_TIME_MS + node_ms) * 1000);
        let initial_us = filter.boot_time_us;
        (0..3600).find(|&seconds| {
            let reading = ClockReading {
                uptime: Duration::from_secs(seconds as u64),
                boot_time_us: (BOOT_TIME_MS + get_system_ms(seconds)) * 1000,
            };
            let head_ms = BOOT_TIME_MS + chain_ms.map_or(0, |error_ms| seconds * 1000 + error_ms);
            filter.record_reading(reading, head_ms as u64, &Timeouts::new(1000));
            filter.boot_time_us != initial_us
        })
    }

    #[test]
    fn believes_a_step_that_lasts_or_that_the_chain_confirms() {
        // The errors of the node's clock, the system clock and the chain; the expected hold.
        let rows = [
            ("jitter", 0, 80, Some(0), 0),
            ("a small step", 0, 5000, Some(0), 35),
            ("a small step back", 0, -5000, Some(0), 35),
            ("the same on an idle zone", 0, -5000, Some(-4000), 35),
            ("the same after a power loss", 0, -5000, Some(-30_000), 35),
            ("the same with an empty disk", 0, -5000, Some(-YEAR_MS), 35),
            ("a year ahead", 0, YEAR_MS, Some(0), 600),
            ("a year ahead, on a stopped chain", 0, YEAR_MS, None, 600),
            ("a year behind", 0, -YEAR_MS, Some(0), 600),
            ("all nodes were wrong", YEAR_MS, 0, Some(YEAR_MS), 600),
            ("this node was ahead", YEAR_MS, 0, Some(0), 0),
            ("its virtual machine was paused", -150_000, 0, Some(0), 0),
            ("wrong clocks had stopped the chain", YEAR_MS, 0, None, 0),
        ];
        for (name, node_ms, system_ms, chain_ms, expected_seconds) in rows {
            let seconds = measure_hold(node_ms, |_| system_ms, chain_ms);
            assert_eq!(seconds, Some(expected_seconds), "{name}");
        }
    }

    #[test]
    fn never_believes_steps_that_do_not_last() {
        for errors_ms in [[YEAR_MS, 0], [YEAR_MS, 2 * YEAR_MS], [-YEAR_MS, 0]] {
            let get_system_ms = |seconds| errors_ms[seconds as usize / 590 % 2];
            assert_eq!(
                measure_hold(0, get_system_ms, Some(0)),
                None,
                "errors_ms={errors_ms:?}"
            );
        }
    }
}
