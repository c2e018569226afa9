//! The core's clock, executor and connections on Tokio and gRPC.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant, SystemTime},
};

use shardnote_api::{ApiError, ClientOptions, GrpcTransport, Transport};
use shardnote_protocol::chain::NetworkId;
use shardnote_wallet_core::platform::{BlockingTask, BoxFuture, Clock, Connector, Executor};

/// The timers and the blocking threads of the current Tokio runtime.
pub struct TokioRuntime;

pub(crate) const EXECUTOR: &dyn Executor = &TokioRuntime;

pub(crate) struct GrpcConnector(pub ClientOptions);

impl Clock for TokioRuntime {
    fn unix_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_millis() as u64
    }

    fn monotonic_time(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ORIGIN.elapsed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }
}

impl Executor for TokioRuntime {
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        let handle = tokio::task::spawn_blocking(task);
        Box::pin(async {
            match handle.await.map_err(|error| error.try_into_panic()) {
                Ok(()) => {}
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down and is about to drop this future.
                Err(Err(_)) => std::future::pending().await,
            }
        })
    }
}

impl Connector for GrpcConnector {
    fn create_transport(
        &self,
        url: &str,
        network_id: &NetworkId,
    ) -> Result<Arc<dyn Transport>, ApiError> {
        Ok(Arc::new(GrpcTransport::new(url, network_id, &self.0)?))
    }

    fn get_proxy_timeout(&self) -> Duration {
        (self.0.socks5_proxy.as_ref()).map_or(Duration::ZERO, |_| self.0.request_timeout)
    }
}
