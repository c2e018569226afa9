//! The runtime of the background tasks: Tokio on a gateway, and a Commonware runtime on a node.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// A clock, and threads that may block.
pub trait Environment: Sync {
    fn now(&self) -> SystemTime;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send;

    fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}

pub(crate) fn get_time_ms(environment: &impl Environment) -> u64 {
    let time = environment.now().duration_since(UNIX_EPOCH);
    time.map_or(0, |time| time.as_millis() as u64)
}

/// Returns the time since `start_time`, but at most `limit`, because the clock may have stepped.
pub(crate) fn measure_elapsed(
    environment: &impl Environment,
    start_time: SystemTime,
    limit: Duration,
) -> Duration {
    let elapsed = environment.now().duration_since(start_time);
    elapsed.unwrap_or_default().min(limit)
}
