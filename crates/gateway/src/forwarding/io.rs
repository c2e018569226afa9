//! What a forwarder needs from its runtime.

use std::sync::Arc;
use std::time::Duration;

use shardnote_api::{SubmitOptions, SubmitResult};
use shardnote_protocol::transaction::Transaction;
use tokio::time::{Instant, sleep_until};

use crate::committee::Committee;

/// The clock, the threads and the connections to the nodes of one shard.
pub trait ForwardingIo: Send + Sync + 'static {
    /// Returns the time on a clock that never steps.
    fn time_ms(&self) -> u64;

    fn sleep_until(&self, time_ms: u64) -> impl Future<Output = ()> + Send;

    /// Runs `job` on a thread that may block. Returns `None` if the runtime is stopping.
    fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send;

    /// Returns the node's answer for each of `transactions`, or none if the request fails.
    fn submit_transactions(
        &self,
        node_index: usize,
        transactions: Vec<Arc<Transaction>>,
        options: SubmitOptions,
    ) -> impl Future<Output = Vec<SubmitResult>> + Send;
}

/// Tokio and gRPC.
pub struct GrpcIo {
    committee: Arc<Committee>,
    start_time: Instant,
}

impl GrpcIo {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            start_time: Instant::now() - Duration::from_millis(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 % 10_000),
        }
    }
}

impl ForwardingIo for GrpcIo {
    fn time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    async fn sleep_until(&self, time_ms: u64) {
        sleep_until(self.start_time + Duration::from_millis(time_ms)).await;
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        tokio::task::spawn_blocking(job).await.ok()
    }

    async fn submit_transactions(
        &self,
        node_index: usize,
        transactions: Vec<Arc<Transaction>>,
        options: SubmitOptions,
    ) -> Vec<SubmitResult> {
        let Committee { chain, clients, .. } = &*self.committee;
        let response = clients[node_index].submit_copy(&transactions, options);
        response.await.unwrap_or_else(|error| {
            tracing::debug!(%chain, node_index, %error, "a submission failed");
            Vec::new()
        })
    }
}

/// Returns the output of `future`, or `None` if `deadline_ms` comes first.
pub(super) async fn await_until<T>(
    io: &impl ForwardingIo,
    deadline_ms: u64,
    future: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = io.sleep_until(deadline_ms) => None,
    }
}
