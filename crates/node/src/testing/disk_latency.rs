//! A slow disk. Blocking tasks take no simulated time, so this layer delays their start.

use super::pauses::{PauseSchedule, Pauses};
use crate::{
    PeerId,
    runtime::{ClockLayer, Layer},
};
use commonware_runtime::{Clock, Handle, Spawner, Supervisor, deterministic::Context};
use commonware_utils::sync::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};
use tracing::{Instrument, Span};

/// Delays each sync of the log by the latency, and every other blocking task by a quarter of it. It
/// also names the node in the log lines of each task, because all nodes share one process.
pub struct DiskLatency {
    clock: Context,
    latency_ms: AtomicU64,
    /// The arguments of [`Self::stall_sync_after`], until that sync.
    stall: Mutex<Option<(u32, u64)>>,
    repeats_stall: AtomicBool,
    pauses: Arc<PauseSchedule>,
    span: Span,
}

impl DiskLatency {
    pub(super) fn new(clock: Context, peer: PeerId) -> Self {
        let latency_ms = AtomicU64::default();
        Self {
            pauses: PauseSchedule::new(clock.child("pauses")),
            clock,
            latency_ms,
            stall: Mutex::default(),
            repeats_stall: AtomicBool::new(false),
            span: tracing::error_span!("node", %peer),
        }
    }

    pub fn set_latency_ms(&self, latency_ms: u64) {
        self.latency_ms.store(latency_ms, Ordering::Relaxed);
    }

    /// Starts the first of `pauses` now. `None` ends them, once the current one is over.
    pub fn set_pauses(&self, pauses: Option<Pauses>) {
        self.pauses.set_pauses(pauses);
    }

    /// Makes the sync after the next `success_count` ones take `stall_ms`.
    pub fn stall_sync_after(&self, success_count: u32, stall_ms: u64) {
        *self.stall.lock() = Some((success_count, stall_ms));
    }

    /// Makes every later sync take `stall_ms`.
    pub fn stall_all_syncs(&self, stall_ms: u64) {
        self.stall_sync_after(0, stall_ms);
        self.repeats_stall.store(true, Ordering::Relaxed);
    }

    /// Counts one sync, and returns its duration if it stalls.
    fn take_stall_ms(&self) -> Option<u64> {
        let mut stall = self.stall.lock();
        let (success_count, stall_ms) = (*stall)?;
        if self.repeats_stall.load(Ordering::Relaxed) {
            return Some(stall_ms);
        }
        *stall = success_count.checked_sub(1).map(|count| (count, stall_ms));
        stall.is_none().then_some(stall_ms)
    }
}

impl Layer for DiskLatency {
    fn spawn_task<E: Spawner, F: Future<Output: Send> + Send + 'static>(
        &self,
        runtime: E,
        task: impl FnOnce(E) -> F + Send + 'static,
    ) -> Handle<F::Output> {
        let delay_ms = match self.latency_ms.load(Ordering::Relaxed) {
            0 if self.stall.lock().is_none() => 0,
            latency_ms => match runtime.name().label {
                label if label.ends_with("_sync_blocking") => {
                    self.take_stall_ms().unwrap_or(latency_ms)
                }
                label if label.ends_with("_blocking") => latency_ms / 4,
                _ => 0,
            },
        };
        let delay = (delay_ms > 0).then(|| self.clock.sleep(Duration::from_millis(delay_ms)));
        let (span, pauses) = (self.span.clone(), self.pauses.clone());
        runtime.spawn(move |runtime| async move {
            if let Some(delay) = delay {
                delay.await;
            }
            let task = async move { task(runtime).await };
            pauses.run_task(task).instrument(span).await
        })
    }
}

impl ClockLayer for DiskLatency {}
