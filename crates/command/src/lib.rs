//! What the command-line programs share: output, logging, files, signals and the runtime.

pub mod configurations;
pub mod files;
mod logging;
pub mod output;
pub mod output_path;
pub mod probe;

use std::{num::NonZeroUsize, time::SystemTime};

use anyhow::{Result, bail};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Runs `future` on a new runtime. Commands are synchronous, because a node owns its runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // A cancelled command must not wait for its blocking tasks, such as a proof.
    runtime.shutdown_background();
    result
}

/// Runs `future` until it ends or SIGINT or SIGTERM arrives, so that its guards are dropped.
pub async fn cancel_on_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        name = wait_for_signal() => bail!("interrupted by {}", name?),
        result = future => result,
    }
}

/// Waits for SIGINT or SIGTERM and returns its name.
pub async fn wait_for_signal() -> Result<&'static str> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok("SIGINT"),
        _ = terminate.recv() => Ok("SIGTERM"),
    }
}

/// Raises the soft limit of open files, often 1,024, as far as the system allows.
pub fn raise_open_file_limit() {
    const MAX_OPEN_FILE_COUNT: u64 = 1 << 20;
    if let Ok((_, hard_limit)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let soft_limit = hard_limit.min(MAX_OPEN_FILE_COUNT);
        let _ = setrlimit(Resource::RLIMIT_NOFILE, soft_limit, hard_limit);
    }
}

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Returns the milliseconds since the Unix epoch.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
