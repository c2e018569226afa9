//! Passes the wallets' observations to the measurement and to the checker.

use std::{
    sync::{Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use shardnote_checker::{Checker, PayeeView, Property};
use shardnote_command::output::{describe_error, print_progress};
use shardnote_protocol::chain::ShardId;
use tokio::{
    sync::{mpsc::Sender, oneshot},
    task::{JoinError, JoinSet},
    time::timeout,
};

use super::{
    causes::{StepError, get_cause},
    measurement::{Figure, MemberMeasurement, WalletKind},
    schedule::TIMEOUT_MS,
};
use crate::{Clock, Message, workload::Workload};

/// Further failures with the same step and cause are only counted.
const MAX_PRINTED_FAILURE_COUNT: u64 = 3;

/// Collects the observations of all wallets of one generator.
pub(crate) struct Recorder {
    pub(super) clock: Clock,
    sender: Sender<Message>,
    measurement: Mutex<MemberMeasurement>,
    /// The Unix time at which the first window starts.
    start_ms: OnceLock<u64>,
}

impl Recorder {
    pub fn new(clock: Clock, sender: Sender<Message>) -> Self {
        Self {
            clock,
            sender,
            measurement: Mutex::default(),
            start_ms: OnceLock::new(),
        }
    }

    pub(super) fn set_start(&self, start_ms: u64) {
        self.start_ms.get_or_init(|| start_ms);
    }

    pub fn lock_measurement(&self) -> MutexGuard<'_, MemberMeasurement> {
        self.measurement.lock().expect("no holder panics")
    }

    /// Records `value` for a production wallet's operation that was due `offset_ms` after the start. `None` is infinite.
    pub(super) fn record_value(&self, offset_ms: u64, figure: Figure, value: Option<u64>) {
        (self.lock_measurement()).add_value(offset_ms, WalletKind::Production, figure, value);
    }

    /// Runs the operation `step` until [`TIMEOUT_MS`] after `due_ms`, and counts its failure.
    pub(super) fn run_step<T>(
        &self,
        step: &str,
        due_ms: u64,
        operation: impl Future<Output = anyhow::Result<T>>,
    ) -> impl Future<Output = Option<T>> {
        // The argument of an `async fn` would take space in the caller's future until that ends.
        let operation = Box::pin(operation);
        async move {
            let remaining_ms = (due_ms + TIMEOUT_MS).saturating_sub(self.clock.time_ms());
            let result = timeout(Duration::from_millis(remaining_ms), operation).await;
            let result = result.map_err(|_| StepError {
                cause: "step_timeout",
                detail: format!("it has not ended within timeout_ms={TIMEOUT_MS}"),
            });
            self.count_failure(step, due_ms, result.map_err(Into::into).flatten())
        }
    }

    /// Counts an error as a failure of `step`, in the window of `due_ms`.
    pub(super) fn count_failure<T>(
        &self,
        step: &str,
        due_ms: u64,
        result: anyhow::Result<T>,
    ) -> Option<T> {
        let offset_ms =
            (self.start_ms.get()).map_or(0, |&start_ms| due_ms.saturating_sub(start_ms));
        let count_error = |error: &anyhow::Error| {
            let cause = get_cause(error);
            let failure_count = self.lock_measurement().add_failure(offset_ms, step, cause);
            if failure_count <= MAX_PRINTED_FAILURE_COUNT {
                print_progress(&format!(
                    "A light wallet failed at step={step} offset_ms={offset_ms} with cause={cause}: {}",
                    describe_error(error)
                ));
            }
        };
        result.inspect_err(count_error).ok()
    }

    /// The checker runs `update` before it observes any block that arrives after this call.
    pub(super) async fn update_checker(&self, update: impl FnOnce(&mut Checker) + Send + 'static) {
        self.update_workload(|workload| update(workload.checker_mut()))
            .await;
    }

    /// Like [`Self::update_checker`].
    pub(super) async fn update_workload(
        &self,
        update: impl FnOnce(&mut Workload) + Send + 'static,
    ) {
        // The receiver is gone once the run has ended.
        let _ = self.sender.send(Message::Update(Box::new(update))).await;
    }

    /// See [`Workload::is_unminted_since`].
    pub(super) async fn is_unminted_since(&self, shard: ShardId, time_ms: u64) -> bool {
        let ((sender, receiver), clock) = (oneshot::channel(), self.clock);
        self.update_workload(move |workload| {
            _ = sender.send(workload.is_unminted_since(shard, time_ms, clock.time_ms()));
        })
        .await;
        receiver.await.unwrap_or(false)
    }

    pub(super) async fn record_payee_view(&self, kind: WalletKind, view: PayeeView) {
        (self.update_checker(move |checker| checker.record_payee_view(view))).await;
        (self.lock_measurement()).add_count(&kind.qualify_name("checked_payee_views"), 1);
    }

    pub(super) async fn record_violation(&self, property: Property, detail: String) {
        self.update_checker(move |checker| checker.record_violation(property, detail))
            .await;
    }
}

/// Ignores a cancellation, which every task gets when a signal shuts the runtime down.
pub(super) fn propagate_panic(result: Result<(), JoinError>) {
    if let Err(Ok(panic)) = result.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}

/// Waits for all `tasks`. Unlike [`JoinSet::join_all`], it does not panic if one is cancelled.
pub(super) async fn join_tasks(mut tasks: JoinSet<()>) {
    while let Some(result) = tasks.join_next().await {
        propagate_panic(result);
    }
}
