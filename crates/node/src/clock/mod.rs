//! The node's clock: the machine's uptime plus a boot time that the node trusts.
//!
//! Timestamps and all timers, Commonware's too, read this clock, so a step of the system clock
//! affects nothing until the [`StepFilter`] believes it.

mod filter;
mod system;

pub use filter::ClockReading;
pub(crate) use system::SystemClocks;

use crate::{
    chain::FinalizedChain,
    runtime::{ClockLayer, Layer, Layered},
    timing::Timing,
};
use commonware_runtime::Clock;
use filter::StepFilter;
use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// The clocks of a machine.
pub trait MachineClocks: Send + Sync + 'static {
    /// Returns the time since the boot, suspensions included. It never steps.
    fn read_uptime(&self) -> Duration;

    fn read_clocks(&self) -> ClockReading;

    /// Returns the value that was last saved since the boot.
    fn load_boot_time_us(&self) -> Option<i64>;

    fn save_boot_time_us(&self, boot_time_us: i64);
}

/// A runtime context whose time is a [`SteadyClock`].
pub type SteadyContext<E> = Layered<E, SteadyClock>;

pub struct SteadyClock {
    machine: Arc<dyn MachineClocks>,
    boot_time_us: AtomicI64,
}

impl SteadyClock {
    /// Continues the clock of the node's last run since the boot, or else starts at the system time.
    pub fn new(machine: Arc<dyn MachineClocks>) -> Arc<Self> {
        let boot_time_us =
            (machine.load_boot_time_us()).unwrap_or_else(|| machine.read_clocks().boot_time_us);
        machine.save_boot_time_us(boot_time_us);
        Arc::new(Self {
            machine,
            boot_time_us: boot_time_us.into(),
        })
    }

    fn read_time(&self) -> SystemTime {
        let uptime_us = self.machine.read_uptime().as_micros() as u64;
        let time_us = uptime_us.saturating_add_signed(self.boot_time_us.load(Ordering::Relaxed));
        UNIX_EPOCH + Duration::from_micros(time_us)
    }
}

impl<E: Clock> SteadyContext<E> {
    /// Follows the system clock by rule TIME-3. Returns the size of a step back of more than an
    /// epoch, after which the node must restart because its timers would stall for that long.
    pub(crate) async fn follow_system_clock(
        &self,
        timing: &Timing,
        chain: &FinalizedChain,
    ) -> Duration {
        let SteadyClock {
            machine,
            boot_time_us,
        } = &*self.layer;
        let mut saved_us = boot_time_us.load(Ordering::Relaxed);
        let mut filter = StepFilter::new(saved_us);
        loop {
            let timeouts = timing.timeouts();
            let head_timestamp_ms = chain.head().state.header.context.timestamp_ms;
            filter.record_reading(machine.read_clocks(), head_timestamp_ms, &timeouts);
            if let (None, Some(step_ms)) = (timing.clock_step_ms(), filter.ignored_step_ms()) {
                tracing::warn!(step_ms, "TIME-3: ignoring a step of the system clock");
            }
            timing.set_clock_step_ms(filter.ignored_step_ms());
            let step_us = filter.boot_time_us.saturating_sub(saved_us);
            let step = Duration::from_micros(step_us.unsigned_abs());
            if step > system::MAX_READING_ERROR {
                tracing::warn!(
                    step_ms = step_us / 1000,
                    "TIME-3: following the system clock"
                );
                saved_us = filter.boot_time_us;
                machine.save_boot_time_us(saved_us);
                if step_us < 0 && step > timeouts.epoch {
                    return step;
                }
                boot_time_us.store(saved_us, Ordering::Relaxed);
            }
            self.sleep(timeouts.clock_check_interval).await;
        }
    }
}

impl Layer for SteadyClock {
    fn override_time(&self) -> Option<SystemTime> {
        Some(self.read_time())
    }
}

impl ClockLayer for SteadyClock {}
