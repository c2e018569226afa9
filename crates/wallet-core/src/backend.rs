//! The interface that a scan wallet and a light wallet implement.
//!
//! A backend decides how the store learns of the ledger, and which inputs a transaction spends.
//! Everything else is shared: idempotency, proving, waiting, payroll matching and the history.

use std::ops::RangeInclusive;

use shardnote_protocol::{
    address::Address,
    note::Nullifier,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
    transaction::Transaction,
};

use crate::{
    error::Result,
    plan::{DueRequest, Job, PayrollWork, RoundOptions, Step},
    platform::{BoxFuture, MaybeSendSync},
    store::{Store, SyncState},
};

/// The progress of a sync, in blocks of the home shard. A light wallet counts the sealed blocks of
/// all shards, or epochs if it scans.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncProgress {
    pub start_height: u64,
    pub height: u64,
    pub target_height: u64,
}

/// The request that a wait polls.
#[derive(Clone, PartialEq, Eq)]
pub struct WatchedRequest {
    pub address: Address,
    /// Whether the application syncs on a schedule, so that a payment which the polls miss is only late.
    pub has_sync_schedule: bool,
}

/// One kind of wallet. Each future commits its progress as it goes, and may be dropped at any point.
///
/// The two `poll_` methods are called in loops, so they wait also when they fail.
pub trait Backend: MaybeSendSync {
    /// Reads everything that concerns the wallet, and resubmits its pending transactions. The result
    /// is stale unless a fence that is newer than the call has passed.
    fn sync(&self) -> BoxFuture<'_, Result<SyncState>>;

    /// Like [`Self::sync`], for a payment, which should need only one gateway.
    fn sync_before_spend(&self) -> BoxFuture<'_, Result<SyncState>> {
        self.sync()
    }

    /// Like [`Self::sync_before_spend`], but with only one gateway it downloads whatever that takes.
    fn sync_before_payroll(&self) -> BoxFuture<'_, Result<SyncState>> {
        self.sync_before_spend()
    }

    /// Like [`Self::sync_before_spend`], for a request whose id another copy may have used.
    fn sync_before_request(&self) -> BoxFuture<'_, Result<SyncState>> {
        self.sync_before_spend()
    }

    /// Like [`Self::sync`], but searches everything from the ledger time `time_ms` again, for tags that
    /// earlier syncs have not looked up.
    fn sync_again_from(&self, _time_ms: u64) -> BoxFuture<'_, Result<SyncState>> {
        self.sync()
    }

    /// Reads the days that have ended, or more. It is a light wallet's daily background sync.
    fn sync_closed_days(&self) -> BoxFuture<'_, Result<SyncState>> {
        self.sync()
    }

    /// Moves the cursor to the newest block, from which a new request of `kind` takes its time.
    /// Only a light wallet's invoice omits [`Self::look_for_move`], and finds a move by rule HEAD-10.
    fn prepare_request(&self, _kind: RequestKind) -> BoxFuture<'_, Result<()>> {
        self.prepare_spend()
    }

    /// Rule MOVE-3: stores another copy's move of the wallet, if there is one.
    fn look_for_move(&self) -> BoxFuture<'_, Result<()>> {
        self.prepare_request(RequestKind::Standing)
    }

    /// Returns how many syncs of a light wallet have succeeded in this process. A scan that replaces one does not count.
    fn count_syncs(&self) -> u64 {
        0
    }

    /// Like [`Self::poll_chain`], for a caller that waits only for `request`.
    fn poll_request(&self, _request: WatchedRequest) -> BoxFuture<'_, Result<SyncState>> {
        self.poll_chain()
    }

    /// Ends the calls that polls leave open. The next poll continues without a gap. Returns the monotonic
    /// time up to which they have read the home shard, if a poll can succeed without reading it.
    fn stop_polling(&self) -> Option<std::time::Duration> {
        None
    }

    /// Tells whether a payer of the last polled request can have used a tag that the polls do not look up.
    fn has_unwatched_tag(&self) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async { Ok(false) })
    }

    /// Stores the unspent notes of `days` that a sync does not find, and returns them with their values.
    fn find_untagged_notes(
        &self,
        _days: RangeInclusive<u64>,
    ) -> BoxFuture<'_, Result<Vec<(Nullifier, u64)>>> {
        Box::pin(async { Ok(Vec::new()) })
    }

    /// Moves the cursor to the newest anchor, under which every stored note has a path.
    fn prepare_spend(&self) -> BoxFuture<'_, Result<()>>;

    /// Rule MOVE-5: syncs if a payment of a chosen id could miss a move into this wallet without a conflict.
    fn look_for_predecessor(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Stores the outcomes of the wallet's own transactions that [`Self::prepare_spend`] does not find.
    fn refresh_outcomes(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Waits for about one epoch at most for incoming payments, and stores them.
    fn poll_chain(&self) -> BoxFuture<'_, Result<SyncState>>;

    /// Waits for about one epoch at most for progress of the wallet's own transactions, stores it,
    /// and resubmits those that are pending.
    fn poll_transactions(&self) -> BoxFuture<'_, Result<()>>;

    /// Makes the first submission of a stored transaction. A refusal proves nothing, so it is not
    /// an error.
    fn submit_transaction<'a>(&'a self, transaction: &'a Transaction) -> BoxFuture<'a, Result<()>>;

    /// Returns why the last submission was not accepted, as the gateway claims.
    fn last_submit_error(&self) -> Option<String>;

    /// Selects and reserves the inputs of `request`, or tells what it needs first.
    fn plan_transaction(&self, store: &Store, request: DueRequest) -> Result<Step>;

    /// Reserves the transaction that merges `inputs`, which are one group of a [`Step::Sweep`].
    /// Returns [`Step::Skip`] if another transaction has taken one of them.
    fn plan_sweep(&self, store: &Store, inputs: &[Nullifier]) -> Result<Step>;

    /// Returns the values of the notes that the wallet has once its transactions in progress are
    /// saved, in the order in which payments spend them.
    fn list_expected_values(&self, store: &Store) -> Result<Vec<u64>>;

    /// Returns the most notes that a payment with `output_count` outputs besides its change spends.
    fn get_max_input_count(&self, output_count: usize) -> usize;

    /// Returns the number of transactions that `work` needs, or `None` if funds are lacking.
    fn count_payroll_transactions(
        &self,
        store: &Store,
        work: &PayrollWork,
    ) -> Result<Option<usize>>;

    /// Returns the next transactions of a payroll, which can run at once. The payroll plans again
    /// when they are saved or failed. `work` was read in the transaction of `store`.
    fn plan_payroll_round(
        &self,
        store: &Store,
        work: &PayrollWork,
        options: RoundOptions,
    ) -> Result<Vec<Job>>;

    /// Sets the address and the tag key of the new request `id`, and its expiry if it needs one.
    fn issue_request(&self, store: &Store, id: &PaymentId, request: &mut PaymentUri) -> Result<()>;

    /// Returns the standing request that the wallet shows as its address.
    fn read_default_request(&self, store: &Store) -> Result<PaymentUri>;

    /// For how many epochs after a private payment is saved its wait is the same for every destination.
    fn uniform_wait_epoch_count(&self) -> u32 {
        5
    }

    /// Tells whether the wallet may merge its notes unasked. A sweep shows gateways that it was paid.
    fn allows_background_sweeps(&self) -> bool;
}
