//! What the wallet needs from its host besides storage: connections, time, threads and proofs.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{
    channel::oneshot,
    future::{Either, select},
};
pub use shardnote_api::portable::{BoxFuture, MaybeSend, MaybeSendSync};
use shardnote_api::{ApiError, Transport};
use shardnote_protocol::{
    builder::UnprovenTransaction,
    chain::NetworkId,
    transaction::{Shape, Transaction},
};

use crate::error::Result;

/// A function that receives progress reports. It must return quickly.
#[cfg(not(target_family = "wasm"))]
pub type Callback<T> = Arc<dyn Fn(T) + Send + Sync>;
/// A function that receives progress reports. It must return quickly.
#[cfg(target_family = "wasm")]
pub type Callback<T> = Arc<dyn Fn(T)>;

/// The host's services.
#[derive(Clone)]
pub struct Platform {
    /// The gateway URLs in order of preference. If empty, the network file's in random order.
    pub gateway_urls: Vec<String>,
    pub connector: Arc<dyn Connector>,
    pub clock: Arc<dyn Clock>,
    pub executor: Arc<dyn Executor>,
}

/// Creates the connections to gateways.
pub trait Connector: MaybeSendSync {
    /// Returns a transport to `url` that connects on first use.
    fn create_transport(
        &self,
        url: &str,
        network_id: &NetworkId,
    ) -> Result<Arc<dyn Transport>, ApiError>;

    /// Returns how long a proxy may take to open a connection, or zero without one.
    fn get_proxy_timeout(&self) -> Duration {
        Duration::ZERO
    }
}

/// The device's clocks and timers.
pub trait Clock: MaybeSendSync {
    /// Returns the wall-clock time, which may be wrong and may jump.
    fn unix_time_ms(&self) -> u64;

    /// Returns the time since a fixed origin. It never decreases.
    fn monotonic_time(&self) -> Duration;

    /// Completes after `duration`, which may be `Duration::MAX`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

/// Work that computes or waits for the disk.
pub trait BlockingTask: FnOnce() + MaybeSend {}
impl<T: FnOnce() + MaybeSend> BlockingTask for T {}

/// Runs blocking work.
pub trait Executor: MaybeSendSync {
    /// Runs `task`, on another thread if there is one. The future propagates its panic.
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()>;
}

/// Proves transactions, and keeps the proving keys.
pub trait Prover: MaybeSendSync {
    /// Makes the key of `shape` available. Awaiting `download_key` passes the rest of its file to
    /// [`Prover::write_partial_key`], and checks the whole against the genesis. A prover that has the key
    /// drops the future. Calls for one shape await one download at a time, and delay no other shape.
    fn load_key<'a>(
        &'a self,
        shape: Shape,
        download_key: BoxFuture<'a, Result<()>>,
    ) -> BoxFuture<'a, Result<()>>;

    /// Returns the next bytes from `offset` that [`Prover::write_partial_key`] has stored, or none at
    /// their end. A download first reads them all, from the offset 0. By default nothing is kept.
    fn read_partial_key(&self, _shape: Shape, _offset: u64) -> BoxFuture<'_, Result<Vec<u8>>> {
        Box::pin(async { Ok(Vec::new()) })
    }

    /// Stores an unchecked `chunk` of a download, until the key is complete. The offset 0 discards
    /// all earlier chunks.
    fn write_partial_key(
        &self,
        _shape: Shape,
        _offset: u64,
        _chunk: Vec<u8>,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Proves `unproven`, alone or as one of `batch_size` transactions that share the cores.
    /// The key of its shape is loaded.
    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        batch_size: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>>;

    /// Returns how many proofs can run in parallel.
    fn parallelism(&self) -> usize;
}

impl dyn Clock {
    /// Returns the time since `start`, which is a value of [`Clock::monotonic_time`].
    pub fn measure_since(&self, start: Duration) -> Duration {
        self.monotonic_time().saturating_sub(start)
    }

    /// Completes once [`Clock::monotonic_time`] has reached `deadline`.
    pub fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        self.sleep(deadline.saturating_sub(self.monotonic_time()))
    }

    /// Awaits `future`, or returns `None` once [`Clock::monotonic_time`] has reached `deadline`.
    pub async fn run_until<T>(
        &self,
        deadline: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        self.run_with_timeout(deadline.saturating_sub(self.monotonic_time()), future)
            .await
    }

    /// Awaits `future`, or returns `None` after `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        match select(pin!(future), self.sleep(timeout)).await {
            Either::Left((value, _)) => Some(value),
            Either::Right(_) => None,
        }
    }
}

impl dyn Executor {
    /// Runs `work` as a [`BlockingTask`] and returns its result.
    pub async fn run_blocking<T: MaybeSend + 'static>(
        &self,
        work: impl FnOnce() -> T + MaybeSend + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.run_task(Box::new(move || drop(sender.send(work()))))
            .await;
        receiver
            .await
            .expect("a task that did not panic has sent its result")
    }
}
