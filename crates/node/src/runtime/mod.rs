//! The clock, tasks, journal storage and randomness on which node logic runs.

mod layered;

pub(crate) use layered::{ClockLayer, Layer, Layered};

use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use commonware_utils::SystemTimeExt;
use rand::CryptoRng;

/// A Commonware runtime context: tokio in production, the deterministic runtime in simulations.
pub trait Runtime: Spawner + Clock + Metrics + Storage + CryptoRng {}

impl<E: Spawner + Clock + Metrics + Storage + CryptoRng> Runtime for E {}

/// Returns the runtime's time in milliseconds since the Unix epoch.
pub(crate) fn get_time_ms(clock: &impl Clock) -> u64 {
    clock.current().epoch_millis()
}

/// Runs `job` on a thread that may block.
///
/// A task yields no result only if it panicked or if the node is stopping. Both end the caller too,
/// so this function then never returns.
pub(crate) async fn run_blocking<T: Send + 'static>(
    context: &impl Spawner,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let task = context.child("blocking").shared(true);
    match task.spawn(|_| async move { job() }).await {
        Ok(result) => result,
        Err(_) => std::future::pending().await,
    }
}
