//! The member path: light wallets that pay invoices, wait for them and sync, beside a load.
//!
//! | Module | Job |
//! |---|---|
//! | `device` | Runs the production wallet core in memory, with simulated proofs |
//! | `payment` | Schedules these wallets' invoices, payments and daily syncs |
//! | `pairs` | The same path with `shardnote wallet` processes and real proofs |
//! | `gateway_cpu` | Samples the CPU time of the gateways |
//! | `measurement` | The mergeable figures and their report |

mod device;
mod gateway_cpu;
mod measurement;
mod pairs;
mod payment;

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::Context;
pub use gateway_cpu::fetch_gateway_metric;
pub(crate) use gateway_cpu::sample_gateway_cpu;
use measurement::Figure;
pub use measurement::MemberMeasurement;
pub(crate) use pairs::WalletPairs;
pub(crate) use payment::MemberPayments;
use shardnote_checker::{Checker, Property};
use shardnote_command::output::{describe_error, print_progress};
use shardnote_protocol::{
    builder::PlannedOutput,
    genesis::Genesis,
    request::{PaymentUri, get_tag_period},
};
use tokio::{
    sync::mpsc::Sender,
    task::{JoinError, JoinSet},
    time::timeout,
};

use crate::{Clock, Message};

/// How long a payee waits for its invoice, paid or not.
const WAIT_MS: u64 = 30_000;
/// A payee creates its invoice this long before the payer starts.
const INVOICE_LEAD_MS: Range<u64> = 4000..5000;
/// The load starts this long before the first payment. Until the first invoice, the gateways
/// only follow the ledger, which gives their cost for each transfer.
pub(crate) const LEAD_IN_MS: u64 = 17_000;
/// The load lasts this long after the last payment, so that every wait reads full tables.
pub(crate) const LEAD_OUT_MS: u64 = WAIT_MS - INVOICE_LEAD_MS.end;
/// An operation fails if it has not ended this long after it was due, so that a run also ends
/// while its gateways are overloaded.
const TIMEOUT_MS: u64 = 2 * WAIT_MS;
const OPENING_BALANCE: u64 = 10_000_000_000;
/// Further failures of one step are only counted.
const MAX_PRINTED_FAILURE_COUNT: u64 = 3;

/// Collects the observations of all wallets of one generator.
pub(crate) struct Recorder {
    clock: Clock,
    sender: Sender<Message>,
    measurement: Mutex<MemberMeasurement>,
}

impl Recorder {
    pub fn new(clock: Clock, sender: Sender<Message>) -> Self {
        Self {
            clock,
            sender,
            measurement: Mutex::default(),
        }
    }

    pub fn lock_measurement(&self) -> MutexGuard<'_, MemberMeasurement> {
        self.measurement.lock().expect("no holder panics")
    }

    /// Records `value` for an operation that was due `offset_ms` after the start. `None` is infinite.
    fn record_value(&self, offset_ms: u64, figure: Figure, value: Option<u64>) {
        self.lock_measurement().add_value(offset_ms, figure, value);
    }

    /// Records the time since `start_ms`.
    fn record_delay(&self, offset_ms: u64, figure: Figure, start_ms: u64) {
        self.record_value(
            offset_ms,
            figure,
            Some(self.clock.time_ms().saturating_sub(start_ms)),
        );
    }

    /// Runs the operation `step` until [`TIMEOUT_MS`] after `due_ms`, and counts its failure.
    async fn run_step<T>(
        &self,
        step: &str,
        due_ms: u64,
        operation: impl Future<Output = anyhow::Result<T>>,
    ) -> Option<T> {
        let remaining_ms = (due_ms + TIMEOUT_MS).saturating_sub(self.clock.time_ms());
        let result = timeout(Duration::from_millis(remaining_ms), Box::pin(operation)).await;
        self.count_failure(
            step,
            result
                .with_context(|| format!("it has not ended within timeout_ms={TIMEOUT_MS}"))
                .flatten(),
        )
    }

    /// Counts an error as a failure of `step`.
    fn count_failure<T>(&self, step: &str, result: anyhow::Result<T>) -> Option<T> {
        let count_error = |error: &anyhow::Error| {
            if self.lock_measurement().add_failure(step) <= MAX_PRINTED_FAILURE_COUNT {
                print_progress(&format!(
                    "A light wallet failed at step={step}: {}",
                    describe_error(error)
                ));
            }
        };
        result.inspect_err(count_error).ok()
    }

    /// The checker runs `update` before it observes any block that arrives after this call.
    async fn update_checker(&self, update: impl FnOnce(&mut Checker) + Send + 'static) {
        // The receiver is gone once the run has ended.
        let _ = self.sender.send(Message::Update(Box::new(update))).await;
    }

    async fn record_violation(&self, property: Property, detail: String) {
        self.update_checker(move |checker| checker.record_violation(property, detail))
            .await;
    }
}

/// Ignores a cancellation, which every task gets when a signal shuts the runtime down.
fn propagate_panic(result: Result<(), JoinError>) {
    if let Err(Ok(panic)) = result.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}

/// Waits for all `tasks`. Unlike [`JoinSet::join_all`], it does not panic if one is cancelled.
pub(crate) async fn join_tasks(mut tasks: JoinSet<()>) {
    while let Some(result) = tasks.join_next().await {
        propagate_panic(result);
    }
}

/// Returns the tagged output that pays the opening balance to the unpaid `request` at `now_ms`.
fn plan_opening_payment(genesis: &Genesis, request: &PaymentUri, now_ms: u64) -> PlannedOutput {
    let day = get_tag_period(now_ms);
    PlannedOutput {
        tag: (request.tag_key).map(|key| key.derive_signing_key(genesis.id(), day, 0)),
        ..request.plan_output(OPENING_BALANCE)
    }
}
