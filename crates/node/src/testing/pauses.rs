//! A slow host: suspends every task of a node periodically, as SIGSTOP and SIGCONT would.

use commonware_runtime::{Clock, deterministic::Context};
use commonware_utils::{SystemTimeExt, sync::Mutex};
use futures::FutureExt;
use std::{future::poll_fn, pin::pin, sync::Arc, task::ready, time::Duration};

/// The node runs no task for the first `pause_ms` of every `period_ms`, which must be greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pauses {
    pub pause_ms: u64,
    pub period_ms: u64,
}

pub(super) struct PauseSchedule {
    clock: Context,
    /// With the start of the first period.
    pauses: Mutex<Option<(Pauses, u64)>>,
}

impl PauseSchedule {
    pub fn new(clock: Context) -> Arc<Self> {
        let pauses = Mutex::default();
        Arc::new(Self { clock, pauses })
    }

    pub fn set_pauses(&self, pauses: Option<Pauses>) {
        *self.pauses.lock() = pauses.map(|pauses| (pauses, self.clock.current().epoch_millis()));
    }

    fn get_remaining_pause(&self) -> Option<Duration> {
        let (pauses, start_ms) = (*self.pauses.lock())?;
        let offset_ms = (self.clock.current().epoch_millis() - start_ms) % pauses.period_ms;
        (offset_ms < pauses.pause_ms).then(|| Duration::from_millis(pauses.pause_ms - offset_ms))
    }

    /// Polls `task` only outside the pauses.
    pub async fn run_task<F: Future>(&self, task: F) -> F::Output {
        let (mut task, mut pause) = (pin!(task), None);
        poll_fn(|context| {
            if pause.is_none() {
                pause = (self.get_remaining_pause()).map(|time| self.clock.sleep(time).boxed());
            }
            if let Some(pause) = &mut pause {
                ready!(pause.poll_unpin(context));
            }
            pause = None;
            task.as_mut().poll(context)
        })
        .await
    }
}
