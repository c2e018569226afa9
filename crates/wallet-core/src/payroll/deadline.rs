//! The one deadline that a caller's timeout sets for a payroll's plan and run together.

use std::time::Duration;

use crate::{
    error::{Result, WalletError},
    platform::Clock,
    spend::{Payer, PaymentOptions},
};

pub(super) struct Deadline<'a> {
    clock: &'a (dyn Clock + 'static),
    /// `None` sets no deadline, because the duration of a payroll grows with its size. Each of its
    /// waits still has the default timeout.
    timeout: Option<Duration>,
    started_at: Duration,
    earlier_duration: Duration,
}

impl<'a> Deadline<'a> {
    /// Earlier calls have used `earlier_duration` of the timeout. The time between calls, in which a
    /// user confirms the plan, does not count.
    pub fn start(payer: &'a Payer, options: &PaymentOptions, earlier_duration: Duration) -> Self {
        let clock = &*payer.context.clock;
        Self {
            clock,
            timeout: options.timeout,
            started_at: clock.monotonic_time(),
            earlier_duration,
        }
    }

    pub fn measure_elapsed(&self) -> Duration {
        self.earlier_duration + self.clock.measure_since(self.started_at)
    }

    /// Awaits `call`, or drops it at the deadline.
    pub async fn run<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(timeout) = self.timeout else {
            return call.await;
        };
        let remaining_duration = timeout.saturating_sub(self.measure_elapsed());
        let result = self.clock.run_with_timeout(remaining_duration, call).await;
        result.unwrap_or(Err(WalletError::PayrollTimeout { timeout }))
    }
}
