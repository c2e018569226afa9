//! The payment pipeline: reserve, prove, store, submit, wait.

mod batch;
mod clear;
mod confirm;
mod guard;
mod key_download;
mod options;
mod pay;
mod prove;
mod recover;
mod sweep;
mod transfer;
mod wait;

use std::{sync::Arc, time::Duration};

use shardnote_protocol::keys::SpendingKey;

pub(crate) use self::{
    batch::{finish_pending_after_sync, finish_pending_transactions, run_batch, wait_for_sweeps},
    clear::verify_transfers,
    confirm::{look_up_declined_payment, prove_until_confirmed, review_transfer},
    pay::{ActiveIds, add_payment_state, pay, read_single_state},
    recover::recover_notes,
    sweep::run_sweeps,
    transfer::{prepare_transfer, quote_transfer, select_payment_id},
    wait::{has_conflict, wait_for_payment, wait_until_saved, wait_until_saved_since},
};
pub use self::{
    confirm::{ConfirmedPayment, PaymentReview},
    options::{PaymentEvent, PaymentOptions, SubmissionGuard, WaitTarget},
    pay::{ActivePayment, PaymentOutcome},
    prove::ProvenTransaction,
    recover::Recovery,
    sweep::{Quote, Sweeper},
    transfer::{Transfer, TransferAmount},
};
use crate::{
    backend::Backend,
    context::Context,
    error::{Result, WalletError},
    fence::PassedFence,
    platform::Prover,
    storage::{Lease, LeaseName},
    store::SyncState,
};

/// How often in a row a call plans again after another copy of the wallet has spent its inputs.
const MAX_CONFLICT_COUNT: usize = 16;

/// What the steps of a payment share.
pub(crate) struct Payer {
    pub context: Context,
    pub backend: Arc<dyn Backend>,
    pub prover: Arc<dyn Prover>,
    /// `None` in a view-only wallet.
    pub spending_key: Option<SpendingKey>,
    pub active_ids: ActiveIds,
    /// [`Backend::count_syncs`] at the last head probe that has failed.
    pub failed_probe_sync_count: std::sync::Mutex<Option<u64>>,
    /// Whether the network file lists enough operators for private queries.
    pub has_query_operators: bool,
}

/// Counts the consecutive rounds in which no transaction was saved.
#[derive(Default)]
pub(crate) struct ConflictCounter(usize);

impl ConflictCounter {
    pub fn record_round(&mut self, has_progress: bool) -> Result<()> {
        self.0 = if has_progress { 0 } else { self.0 + 1 };
        if self.0 > MAX_CONFLICT_COUNT {
            return Err(WalletError::ReservationLost);
        }
        Ok(())
    }
}

impl Payer {
    pub fn get_spending_key(&self) -> Result<&SpendingKey> {
        self.spending_key.as_ref().ok_or(WalletError::ViewOnly)
    }

    /// Fails while a payroll plan of any process exists.
    pub fn lock_payroll(&self) -> Result<Lease> {
        let lease = self.context.storage.try_acquire_lease(LeaseName::Payroll)?;
        lease.ok_or(WalletError::PayrollInProgress)
    }

    /// Polls once, for a wait of `timeout` from the monotonic time `started_at`.
    pub async fn poll_transactions(&self, started_at: Duration, timeout: Duration) -> Result<()> {
        let (deadline, poll) = (
            started_at.saturating_add(timeout),
            self.backend.poll_transactions(),
        );
        self.context.await_with_deadline(deadline, poll).await
    }

    /// Awaits `call` of the backend within the timeout of `options`.
    pub async fn await_backend<T>(
        &self,
        call: impl Future<Output = Result<T>>,
        options: &PaymentOptions,
    ) -> Result<T> {
        let context = &self.context;
        let deadline =
            (context.clock.monotonic_time()).saturating_add(options.get_timeout(context));
        context.await_with_deadline(deadline, call).await
    }

    /// Syncs, and fails unless the wallet then has everything that was saved before this call.
    pub async fn sync_past_fence(&self) -> Result<PassedFence> {
        let (context, sync) = (&self.context, self.backend.sync_before_spend());
        let sync = context.await_with_deadline(context.clock.monotonic_time(), sync);
        context.pass_fence(sync).await
    }

    /// Rule FENCE-4: returns `error`, unless it relies on what the store lacks and `sync` is stale.
    pub fn replace_stale_denial(&self, error: WalletError, sync: SyncState) -> WalletError {
        match error.needs_sync() && sync.is_stale {
            true => self.context.account.build_stale_error(),
            false => error,
        }
    }

    async fn list_expected_values(&self) -> Result<Vec<u64>> {
        let backend = Arc::clone(&self.backend);
        self.context
            .write_store(move |store| backend.list_expected_values(store))
            .await
    }
}
