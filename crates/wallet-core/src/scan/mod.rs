//! The scan wallet, which trial-decrypts every output of its shard and every sealed output.

mod apply;
mod decrypt;
mod download;
mod funding;
mod locks;
mod payroll;
mod planner;
mod probe;
mod scanner;
mod submit;
mod sync;
mod tills;

use shardnote_protocol::{
    note::Nullifier,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
    transaction::Transaction,
};
use tokio::sync::Mutex;

pub(crate) use self::{
    locks::TillLock,
    planner::plan_till_change,
    tills::{derive_addition_nullifier, derive_name_diversifier},
};

use self::{planner::Planner, submit::Submitter, sync::SyncTimes};
use crate::{
    backend::{Backend, SyncProgress},
    context::Context,
    error::Result,
    fence::FenceSchedule,
    orders::derive_order_diversifier,
    plan::{DueRequest, Job, PayrollWork, RoundOptions, Step, selection::get_max_input_count},
    platform::{BoxFuture, Callback},
    store::{Store, SyncState},
};

/// Rule FENCE-5.
const FENCES_PER_EPOCH: u32 = 5;

/// The [`Backend`] of a scan wallet.
pub struct ScanBackend {
    context: Context,
    on_progress: Option<Callback<SyncProgress>>,
    /// Holding it lets one task of a process download at a time.
    sync_times: Mutex<SyncTimes>,
    submitter: Submitter,
    fence_schedule: FenceSchedule,
}

impl ScanBackend {
    /// `on_progress` is called after each commit of scanned blocks.
    pub fn new(context: Context, on_progress: Option<Callback<SyncProgress>>) -> Self {
        Self {
            submitter: Submitter::new(context.clone()),
            fence_schedule: FenceSchedule::new(
                context.clone(),
                context.get_epoch_duration(1) / FENCES_PER_EPOCH,
            ),
            context,
            on_progress,
            sync_times: Mutex::default(),
        }
    }
}

impl Backend for ScanBackend {
    fn sync(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(async {
            match self.context.fences().is_polled() {
                true => self.context.wait_for_scheduled_fence().await,
                false => self.scan_past_fence().await,
            }
        })
    }

    /// A polling wallet's cursor is recent, and a request would show the time of a sale.
    fn prepare_request(&self, _: RequestKind) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            if self.context.fences().is_polled() && !self.context.read_sync_state().await?.is_stale
            {
                return Ok(());
            }
            self.prepare_spend().await
        })
    }

    fn prepare_spend(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            // Rule WALLET-4: the fence shows a recovery before a gateway can serve its abandoned blocks.
            if !self.scan_if_outdated().await? {
                self.scan_to_tip().await.0?;
            }
            Ok(())
        })
    }

    fn poll_chain(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(self.fence_schedule.run_beside(self.follow_chain()))
    }

    fn poll_transactions(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            self.scan_next_blocks().await?;
            self.scan_if_outdated().await.map(drop)
        })
    }

    fn submit_transaction<'a>(&'a self, transaction: &'a Transaction) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.submitter.submit_transaction(transaction))
    }

    fn last_submit_error(&self) -> Option<String> {
        self.submitter.last_error()
    }

    fn plan_transaction(&self, store: &Store, request: DueRequest) -> Result<Step> {
        Planner::new(store)?.plan_transaction(request)
    }

    fn plan_sweep(&self, store: &Store, inputs: &[Nullifier]) -> Result<Step> {
        Planner::new(store)?.plan_sweep(inputs)
    }

    fn list_expected_values(&self, store: &Store) -> Result<Vec<u64>> {
        store.list_expected_values()
    }

    fn get_max_input_count(&self, output_count: usize) -> usize {
        get_max_input_count(output_count)
    }

    fn count_payroll_transactions(
        &self,
        store: &Store,
        work: &PayrollWork,
    ) -> Result<Option<usize>> {
        payroll::count_transactions(store, work)
    }

    fn plan_payroll_round(
        &self,
        store: &Store,
        work: &PayrollWork,
        options: RoundOptions,
    ) -> Result<Vec<Job>> {
        payroll::plan_round(store, work, options)
    }

    fn issue_request(&self, store: &Store, id: &PaymentId, request: &mut PaymentUri) -> Result<()> {
        let diversifier = derive_order_diversifier(store.account, id, request);
        request.address = store.account.derive_address(diversifier);
        Ok(())
    }

    fn read_default_request(&self, store: &Store) -> Result<PaymentUri> {
        Ok(store.account.derive_default_address().into())
    }

    fn allows_background_sweeps(&self) -> bool {
        true
    }
}
