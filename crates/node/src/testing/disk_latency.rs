//! A slow disk. Blocking tasks take no simulated time, so this layer delays their start.

use crate::{
    PeerId,
    runtime::{ClockLayer, Layer},
};
use commonware_runtime::{Clock, Handle, Spawner, deterministic::Context};
use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};
use tracing::{Instrument, Span};

/// Delays each sync of the log by the latency, and every other blocking task by a quarter of it. It
/// also names the node in the log lines of each task, because all nodes share one process.
pub struct DiskLatency {
    clock: Context,
    latency_ms: AtomicU64,
    span: Span,
}

impl DiskLatency {
    pub(super) fn new(clock: Context, peer: PeerId) -> Self {
        let latency_ms = AtomicU64::default();
        Self {
            clock,
            latency_ms,
            span: tracing::error_span!("node", %peer),
        }
    }

    pub fn set_latency_ms(&self, latency_ms: u64) {
        self.latency_ms.store(latency_ms, Ordering::Relaxed);
    }
}

impl Layer for DiskLatency {
    fn spawn_task<E: Spawner, F: Future<Output: Send> + Send + 'static>(
        &self,
        runtime: E,
        task: impl FnOnce(E) -> F + Send + 'static,
    ) -> Handle<F::Output> {
        let delay_ms = match self.latency_ms.load(Ordering::Relaxed) {
            0 => 0,
            latency_ms => match runtime.name().label {
                label if label.ends_with("_sync_blocking") => latency_ms,
                label if label.ends_with("_blocking") => latency_ms / 4,
                _ => 0,
            },
        };
        let delay = (delay_ms > 0).then(|| self.clock.sleep(Duration::from_millis(delay_ms)));
        let span = self.span.clone();
        runtime.spawn(move |runtime| async move {
            if let Some(delay) = delay {
                delay.await;
            }
            task(runtime).instrument(span).await
        })
    }
}

impl ClockLayer for DiskLatency {}
