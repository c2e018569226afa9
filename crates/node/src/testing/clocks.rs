//! The clocks of a simulated machine.

use crate::{ClockReading, MachineClocks};
use commonware_runtime::{Clock, deterministic::Context};
use commonware_utils::{SystemTimeExt, sync::Mutex};
use std::{
    sync::atomic::{AtomicI64, Ordering},
    time::Duration,
};

/// The machine has booted at the Unix epoch, so its boot time is the error of its system clock.
pub struct SimulatedClocks {
    context: Context,
    error_ms: AtomicI64,
    saved_boot_time_us: Mutex<Option<i64>>,
}

impl SimulatedClocks {
    pub(super) fn new(context: Context) -> Self {
        Self {
            context,
            error_ms: AtomicI64::default(),
            saved_boot_time_us: Mutex::default(),
        }
    }

    /// Steps the system clock to `error_ms` after the correct time.
    pub fn set_error_ms(&self, error_ms: i64) {
        self.error_ms.store(error_ms, Ordering::Relaxed);
    }

    /// Makes the stopped node trust the current system time, as a reboot does.
    pub fn adopt_system_time(&self) {
        self.save_boot_time_us(self.read_clocks().boot_time_us);
    }
}

impl MachineClocks for SimulatedClocks {
    fn read_uptime(&self) -> Duration {
        self.context.current().epoch()
    }

    fn read_clocks(&self) -> ClockReading {
        ClockReading {
            uptime: self.read_uptime(),
            boot_time_us: self.error_ms.load(Ordering::Relaxed) * 1000,
        }
    }

    fn load_boot_time_us(&self) -> Option<i64> {
        *self.saved_boot_time_us.lock()
    }

    fn save_boot_time_us(&self, boot_time_us: i64) {
        *self.saved_boot_time_us.lock() = Some(boot_time_us);
    }
}
