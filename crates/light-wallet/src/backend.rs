//! The light wallet behind the interface that it shares with the scan wallet.

use std::{
    ops::RangeInclusive,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures::{
    StreamExt,
    channel::mpsc,
    future::{Either, select},
    stream,
};
use shardnote_api::portable::BoxStream;
use shardnote_protocol::{
    note::Nullifier,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
    transaction::Transaction,
};
use shardnote_wallet_core::{
    backend::{Backend, SyncProgress, WatchedRequest},
    context::Context,
    error::Result,
    fence::FenceSchedule,
    gateway_order::list_gateway_urls,
    plan::{DueRequest, Job, PayrollWork, RoundOptions, Step},
    platform::{BoxFuture, Callback},
    setup::UnlockedWallet,
    store::{Store, SyncState, SyncedBlock},
};
use tokio::sync::Mutex;

use crate::{
    follow::{Follower, FollowerRegistry, UNIFORM_WAIT_EPOCH_COUNT},
    head_probe::HeadState,
    issue,
    operators::OperatorPool,
    payroll,
    plan::{self, Holdings},
    recent_spends::SpendMonitor,
    state::has_undecided_head,
    sync::{MAX_FALLBACK_SCAN_BYTE_COUNT, Synchronizer},
    wait::{PollEnd, WaitOrigins, Waiter},
};

/// A wallet that keeps polling has little to scan, so it starts that beside a sync that takes longer.
const SCAN_DELAY_EPOCH_COUNT: u32 = 2;
/// The operators can return during a long scan, so the sync is repeated beside it at this interval.
const SYNC_RETRY_EPOCH_COUNT: u32 = 30;

/// Rule FENCE-5: these fences only show whether a stream of records is current, so they are rare.
pub(crate) const FENCE_INTERVAL_EPOCH_COUNT: u32 = 3;

/// Yields an item for each event of a followed transaction.
type ProgressStream = BoxStream<'static, Result<()>>;

/// The [`Backend`] of a light wallet.
pub struct LightBackend {
    synchronizer: Synchronizer,
    /// Runs the scans that replace a sync.
    scan_synchronizer: Synchronizer,
    /// The start of the last complete sync. Tasks that called before it share its result.
    last_sync_start: Mutex<Option<Duration>>,
    /// The same for the last complete scan that has replaced a sync.
    last_scan_start: Mutex<Option<Duration>>,
    is_polling: AtomicBool,
    registry: FollowerRegistry,
    new_followers: mpsc::UnboundedSender<ProgressStream>,
    progress: Mutex<Progress>,
    origins: WaitOrigins,
    waiter: Mutex<Waiter>,
    fence_schedule: FenceSchedule,
    spend_monitor: SpendMonitor,
    /// `None` until a poll of the whole wallet has started.
    wallet_polls: std::sync::Mutex<Option<WalletPolls>>,
}

#[derive(Clone, Copy, Default)]
struct WalletPolls {
    has_succeeded: bool,
    /// The first poll that fails after this time uses one gateway instead of the operators.
    fallback_at: Duration,
}

/// All followers. They run only while a task polls `events`.
struct Progress {
    events: ProgressStream,
    last_poll_end: Option<Duration>,
}

fn ignore_gateway_failure(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if error.is_gateway_failure() => Ok(()),
        result => result,
    }
}

impl LightBackend {
    /// Unless the user has chosen the gateways of `unlocked`, it puts them in the wallet's own order.
    pub fn new(unlocked: &mut UnlockedWallet, on_progress: Option<Callback<SyncProgress>>) -> Self {
        let UnlockedWallet {
            context,
            network,
            has_chosen_gateways,
            ..
        } = unlocked;
        if !*has_chosen_gateways {
            context
                .gateways
                .sort_by_urls(&list_gateway_urls(network, &context.account.viewing_key));
        }
        let (new_followers, followers) = mpsc::unbounded::<ProgressStream>();
        let create_pool = || OperatorPool::new(context.clone(), network);
        let synchronizer = Synchronizer {
            pool: create_pool(),
            on_progress: on_progress.clone(),
        };
        let origins = WaitOrigins::default();
        Self {
            scan_synchronizer: Synchronizer {
                pool: create_pool().with_affinity(),
                on_progress,
            },
            waiter: Mutex::new(Waiter::new(synchronizer.clone(), origins.clone())),
            origins,
            synchronizer,
            last_sync_start: Mutex::default(),
            last_scan_start: Mutex::default(),
            is_polling: AtomicBool::default(),
            registry: FollowerRegistry::default(),
            spend_monitor: SpendMonitor::default(),
            wallet_polls: Default::default(),
            new_followers,
            progress: Mutex::new(Progress {
                events: Box::pin(followers.flatten_unordered(None)),
                last_poll_end: None,
            }),
            fence_schedule: FenceSchedule::new(
                context.clone(),
                context.get_epoch_duration(FENCE_INTERVAL_EPOCH_COUNT),
            ),
        }
    }

    fn pool(&self) -> &OperatorPool {
        &self.synchronizer.pool
    }

    fn context(&self) -> &Context {
        &self.pool().context
    }

    fn monotonic_time(&self) -> Duration {
        self.context().clock.monotonic_time()
    }

    /// Runs a complete sync, unless one has started after `min_start`. The pending transactions wait
    /// for it for only one timeout.
    async fn sync_since(&self, min_start: Duration) -> Result<()> {
        let resubmit = async {
            self.context().clock.sleep(self.pool().timeout()).await;
            self.follow_pending_transactions().await?;
            loop {
                self.run_followers(Duration::MAX).await?;
            }
        };
        match select(pin!(self.share_sync(min_start)), pin!(resubmit)).await {
            Either::Left((result, _)) | Either::Right((result, _)) => result,
        }
    }

    async fn share_sync(&self, min_start: Duration) -> Result<()> {
        let mut last_sync_start = self.last_sync_start.lock().await;
        if last_sync_start.is_none_or(|start| start <= min_start) {
            let start = self.monotonic_time();
            self.origins.run_sync(&self.synchronizer).await?;
            *last_sync_start = Some(start);
        }
        Ok(())
    }

    /// Syncs. If that fails, it scans up to `max_byte_count` of the ledger through one gateway.
    async fn sync_or_scan(&self, max_byte_count: u64) -> Result<SyncState> {
        let (context, called_at) = (self.context(), self.monotonic_time());
        let question = context.begin_question();
        let early_scan = async {
            if !self.is_polling.load(Ordering::Relaxed) {
                return Ok(false);
            }
            let delay = context.get_epoch_duration(SCAN_DELAY_EPOCH_COUNT);
            context.clock.sleep(delay).await;
            (self.scan_since(called_at, MAX_FALLBACK_SCAN_BYTE_COUNT)).await
        };
        let result = match select(self.sync(), pin!(early_scan)).await {
            Either::Left((result, _)) => result,
            Either::Right((Ok(true), _)) => context.read_sync_state_for(question).await,
            Either::Right((_, sync)) => sync.await,
        };
        if !(result.as_ref()).is_err_and(|error| error.is_gateway_failure()) {
            return result;
        }
        let repeat_sync = async {
            loop {
                let delay = context.get_epoch_duration(SYNC_RETRY_EPOCH_COUNT);
                context.clock.sleep(delay).await;
                if let Ok(state) = self.sync().await {
                    return state;
                }
            }
        };
        let scan = self.scan_since(called_at, max_byte_count);
        match select(pin!(scan), pin!(repeat_sync)).await {
            Either::Left((Ok(true), _)) => context.read_sync_state_for(question).await,
            Either::Left((scan_result, _)) => scan_result.and(result),
            Either::Right((state, _)) => Ok(state),
        }
    }

    /// Scans the ledger since the last sync, unless a scan has started after `min_start`. Tells whether
    /// that scan is complete.
    async fn scan_since(&self, min_start: Duration, max_byte_count: u64) -> Result<bool> {
        let mut last_scan_start = self.last_scan_start.lock().await;
        if last_scan_start.is_none_or(|start| start <= min_start) {
            let start = self.monotonic_time();
            let scan = self.scan_synchronizer.scan_since_last_sync(max_byte_count);
            if !self.context().sync_with_fence(scan).await? {
                return Ok(false);
            }
            *last_scan_start = Some(start);
        }
        Ok(true)
    }

    /// Rule TILL-3: returns the state of a till that keeps polling and is not stale. Such a till issues
    /// invoices without a request, which would show the time of each sale.
    async fn read_polling_till_state(&self) -> Result<Option<SyncState>> {
        let context = self.context();
        if context.account.till_key.is_none() || !context.fences().is_polled() {
            return Ok(None);
        }
        Ok(Some(context.read_sync_state().await?).filter(|state| !state.is_stale))
    }

    async fn update_cursor(&self) -> Result<()> {
        if self
            .context()
            .read_store(|store| store.is_restoring())
            .await?
        {
            return self.sync_since(self.monotonic_time()).await;
        }
        self.origins.update_cursor(self.pool()).await
    }

    /// Rule HEAD-10: stores a move in the blocks up to the cursor. It fails if the head may be spent and the
    /// gateways cannot show by what.
    async fn look_for_recent_move(&self) -> Result<()> {
        let (context, monitor) = (self.context(), &self.spend_monitor);
        let is_chain_polled = self.lock_wallet_polls().is_some();
        match monitor.check_head(self.pool()).await {
            Ok(Some(HeadState::Unspent)) => Ok(()),
            Ok(Some(HeadState::MayBeSpent)) => self.sync_before_spend().await.map(drop),
            // One sale waits for the older blocks, and the later ones continue from here.
            Ok(None) => {
                let block = SyncedBlock::from_cursor(&context.read_cursor().await?);
                if is_chain_polled {
                    ignore_gateway_failure(self.sync_before_spend().await.map(drop))?;
                } else {
                    // An application that has just been opened is running its first sync.
                    let (timeout, sync_end) = (self.pool().timeout(), self.last_sync_start.lock());
                    drop(context.clock.run_with_timeout(timeout, sync_end).await);
                }
                monitor.skip_blocks(block);
                Ok(())
            }
            Err(error) => ignore_gateway_failure(Err(error)),
        }
    }

    /// Like [`Self::poll_payments`] for any payment. While that fails, one gateway replaces the operators
    /// at an interval: for a server's first sync, and afterwards to keep the blocks of rule HEAD-10 few.
    async fn poll_wallet(&self) -> Result<SyncState> {
        self.lock_wallet_polls().get_or_insert_default();
        let result = (self
            .fence_schedule
            .run_beside(Box::pin(self.poll_payments(None))))
        .await;
        let (context, now) = (self.context(), self.monotonic_time());
        let next_polls = |has_succeeded| WalletPolls {
            has_succeeded,
            fallback_at: now + context.get_epoch_duration(SYNC_RETRY_EPOCH_COUNT),
        };
        let polls = self.lock_wallet_polls().unwrap_or_default();
        match result {
            Err(error) if error.is_gateway_failure() && now >= polls.fallback_at => {
                *self.lock_wallet_polls() = Some(next_polls(polls.has_succeeded));
                if polls.has_succeeded || !context.fences().is_polled() {
                    ignore_gateway_failure(Box::pin(self.check_head(now)).await)?;
                    return Err(error);
                }
                // Without a gateway, a second sync would only delay the report of this failure.
                self.pool().fetch_checkpoint(None).await?;
                Box::pin(self.sync_or_scan(u64::MAX)).await
            }
            result => result,
        }
        .inspect(|_| *self.lock_wallet_polls() = Some(next_polls(true)))
    }

    /// Rule HEAD-10: scans if a block up to the newest may have spent the head, unless a scan has started
    /// after `min_start`.
    async fn check_head(&self, min_start: Duration) -> Result<()> {
        let checkpoint = self.pool().fetch_checkpoint(None).await?;
        self.pool().commit_findings(checkpoint, |_| Ok(())).await?;
        if self.spend_monitor.check_head(self.pool()).await? == Some(HeadState::MayBeSpent) {
            (self.scan_since(min_start, MAX_FALLBACK_SCAN_BYTE_COUNT)).await?;
        }
        Ok(())
    }

    fn lock_wallet_polls(&self) -> std::sync::MutexGuard<'_, Option<WalletPolls>> {
        self.wallet_polls.lock().expect("no holder panics")
    }

    /// Submits `transaction`, and keeps following it, unless this process does so already.
    async fn start_follower(&self, transaction: Transaction) -> Result<()> {
        let Some(mut follower) =
            Follower::register(&self.synchronizer, &self.registry, transaction)?
        else {
            return Ok(());
        };
        if follower.process_next_event().await? {
            let events = stream::unfold(Some(follower), |follower| async {
                let mut follower = follower?;
                let result = follower.process_next_event().await;
                let follower = matches!(result, Ok(true)).then_some(follower);
                Some((result.map(drop), follower))
            });
            let sent = self.new_followers.unbounded_send(Box::pin(events));
            sent.expect("the backend owns the receiver");
        }
        Ok(())
    }

    async fn follow_pending_transactions(&self) -> Result<()> {
        for id in self
            .context()
            .read_store(|store| store.list_pending_transaction_ids())
            .await?
        {
            if !self.registry.lock_state().transaction_ids.contains(&id)
                && let Some(transaction) = self
                    .context()
                    .read_store(move |store| store.read_pending_transaction(&id))
                    .await?
            {
                Box::pin(self.start_follower(transaction)).await?;
            }
        }
        Ok(())
    }

    /// Runs the followers until one has an event, another task has seen one, or `deadline`.
    async fn run_followers(&self, deadline: Duration) -> Result<()> {
        let called_at = self.monotonic_time();
        let next_event = async {
            let mut progress = self.progress.lock().await;
            if progress.last_poll_end.is_some_and(|end| end > called_at) {
                return Ok(());
            }
            let result = progress.events.next().await;
            progress.last_poll_end = Some(self.monotonic_time());
            result.unwrap_or(Ok(()))
        };
        let timeout = deadline.saturating_sub(called_at);
        self.context()
            .clock
            .run_with_timeout(timeout, next_event)
            .await
            .unwrap_or(Ok(()))
    }

    async fn wait_for_progress(&self) -> Result<()> {
        let context = self.context();
        self.follow_pending_transactions().await?;
        let has_follower = !self.registry.lock_state().transaction_ids.is_empty();
        self.run_followers(self.monotonic_time() + context.get_epoch_duration(1) / 2)
            .await?;
        if has_follower {
            return Ok(());
        }
        // The transaction is that of an ended process or of another device, so only a sync finds its mask.
        let minted_epoch = context.read_cursor().await?.minted_epoch();
        self.update_cursor().await?;
        let may_find_mask = move |store: &Store| {
            Ok(store.read_cursor()?.minted_epoch() > minted_epoch
                && has_undecided_head(store, None)?)
        };
        if context.read_store(may_find_mask).await? {
            self.sync_since(self.monotonic_time()).await?;
        }
        Ok(())
    }

    /// Stores the next payments to `request`, or to any, and meanwhile follows the
    /// wallet's own transactions.
    async fn poll_payments(&self, request: Option<WatchedRequest>) -> Result<SyncState> {
        let (context, called_at) = (self.context(), self.monotonic_time());
        self.is_polling.store(true, Ordering::Relaxed);
        let mut waiter = self.waiter.lock().await;
        if waiter.has_succeeded_since(called_at) {
            return context.read_sync_state().await;
        }
        let run_followers = async {
            loop {
                self.run_followers(Duration::MAX).await?;
            }
        };
        let result = match select(pin!(waiter.poll_payments(request)), pin!(run_followers)).await {
            Either::Left((result, _)) | Either::Right((result, _)) => result,
        };
        if !matches!(result, Ok(PollEnd::Early)) {
            self.follow_pending_transactions().await?;
        }
        result?;
        context.read_sync_state().await
    }
}

impl Backend for LightBackend {
    fn sync(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(async {
            let question = self.context().begin_question();
            let result = self.sync_since(self.monotonic_time()).await;
            // A submission needs only one gateway, and its anchor expires meanwhile.
            self.follow_pending_transactions().await?;
            result?;
            self.context().read_sync_state_for(question).await
        })
    }

    fn sync_before_spend(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(self.sync_or_scan(MAX_FALLBACK_SCAN_BYTE_COUNT))
    }

    fn sync_before_payroll(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(self.sync_or_scan(u64::MAX))
    }

    fn sync_before_request(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(async {
            match self.read_polling_till_state().await? {
                Some(state) => Ok(state),
                None => self.sync_before_spend().await,
            }
        })
    }

    fn sync_again_from(&self, time_ms: u64) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(async move {
            let (context, question) = (self.context(), self.context().begin_question());
            (context.sync_with_fence(self.synchronizer.sync_again_from(time_ms))).await?;
            context.read_sync_state_for(question).await
        })
    }

    fn sync_closed_days(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(async {
            self.synchronizer.sync_closed_days().await?;
            Ok(SyncState {
                is_stale: true,
                ..self.context().read_sync_state().await?
            })
        })
    }

    fn prepare_spend(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.update_cursor())
    }

    fn look_for_predecessor(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            if (self.context().read_store(plan::has_only_unsynced_funds)).await? {
                self.sync_before_spend().await?;
            }
            Ok(())
        })
    }

    /// Rule PRIV-3: a head is undecided for equally long whichever shard its transaction pays.
    fn refresh_outcomes(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            self.follow_pending_transactions().await?;
            let has_unknown_outcome = |store: &Store| {
                Ok(has_undecided_head(store, None)?
                    || !store.list_pending_transaction_ids()?.is_empty())
            };
            if self.context().read_store(has_unknown_outcome).await? {
                self.sync_since(self.monotonic_time()).await?;
            }
            Ok(())
        })
    }

    fn prepare_request(&self, kind: RequestKind) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            // Only a sync shows a till its retirement.
            if self.context().account.till_key.is_some() {
                return self.sync_before_request().await.map(drop);
            }
            self.update_cursor().await?;
            let is_gap_exhausted = move |store: &Store| issue::is_gap_exhausted(store, kind);
            let result = match self.context().read_store(is_gap_exhausted).await? {
                true => self.sync_since(self.monotonic_time()).await,
                // Rule MOVE-3: a standing request is paid for years.
                false if kind == RequestKind::Standing => self.look_for_move().await,
                false => Ok(()),
            };
            ignore_gateway_failure(result)?;
            self.look_for_recent_move().await
        })
    }

    fn look_for_move(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            // A till has no head.
            if self.context().account.till_key.is_some() {
                return self.sync_before_request().await.map(drop);
            }
            match self.pool().probe_before_request().await? {
                None => self.sync_since(self.monotonic_time()).await?,
                Some(block) => self.spend_monitor.skip_blocks(block),
            }
            Ok(())
        })
    }

    fn count_syncs(&self) -> u64 {
        self.origins.count_syncs()
    }

    fn poll_chain(&self) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin(self.poll_wallet())
    }

    fn poll_request(&self, request: WatchedRequest) -> BoxFuture<'_, Result<SyncState>> {
        Box::pin((self.fence_schedule).run_beside(Box::pin(self.poll_payments(Some(request)))))
    }

    fn stop_polling(&self) -> Option<Duration> {
        // Otherwise another task is polling.
        let mut waiter = self.waiter.try_lock().ok()?;
        waiter.pause();
        Some(waiter.get_read_time())
    }

    fn has_unwatched_tag(&self) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async {
            let Some(target) = self.waiter.lock().await.get_target() else {
                return Ok(false);
            };
            let read = move |store: &Store| target.has_unwatched_counter(store);
            self.context().read_store(read).await
        })
    }

    fn poll_transactions(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.wait_for_progress())
    }

    fn submit_transaction<'a>(&'a self, transaction: &'a Transaction) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.start_follower(transaction.clone()))
    }

    fn last_submit_error(&self) -> Option<String> {
        self.registry.lock_state().last_error.clone()
    }

    fn find_untagged_notes(
        &self,
        days: RangeInclusive<u64>,
    ) -> BoxFuture<'_, Result<Vec<(Nullifier, u64)>>> {
        Box::pin(async {
            let report_epoch = |epoch, epochs| self.synchronizer.report_progress(epoch, epochs);
            // Rule LIGHT-7: a note is untagged only if a sync has searched its batch.
            let checkpoint = self.pool().fetch_checkpoint(None).await?;
            self.pool()
                .commit_findings(checkpoint.clone(), |_| Ok(()))
                .await?;
            self.sync_since(self.monotonic_time()).await?;
            self.pool()
                .find_untagged_notes(&checkpoint, days, report_epoch)
                .await?;
            let sql =
                "SELECT nullifier, value FROM light_untagged_notes JOIN notes USING (nullifier)";
            let read = move |store: &Store| {
                store
                    .sql
                    .query_rows(sql, &[], |row| Ok((row.get_blob(0)?, row.get(1)?)))
            };
            self.context().read_store(read).await
        })
    }

    fn plan_transaction(&self, store: &Store, request: DueRequest) -> Result<Step> {
        plan::plan_transaction(store, request, None)
    }

    fn plan_sweep(&self, store: &Store, inputs: &[Nullifier]) -> Result<Step> {
        plan::plan_sweep(store, inputs)
    }

    fn list_expected_values(&self, store: &Store) -> Result<Vec<u64>> {
        let holdings = Holdings::read(store, None)?;
        Ok([vec![holdings.head_value], holdings.values].concat())
    }

    fn get_max_input_count(&self, output_count: usize) -> usize {
        plan::get_max_input_count(output_count)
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
        Ok(vec![payroll::plan_next_payout(store, work, options)?])
    }

    fn issue_request(&self, store: &Store, id: &PaymentId, request: &mut PaymentUri) -> Result<()> {
        issue::issue_request(store, id, request)?;
        self.origins.record_request(store, request.address.clone())
    }

    fn read_default_request(&self, store: &Store) -> Result<PaymentUri> {
        issue::issue_default_request(store)
    }

    fn uniform_wait_epoch_count(&self) -> u32 {
        UNIFORM_WAIT_EPOCH_COUNT
    }

    fn allows_background_sweeps(&self) -> bool {
        false
    }
}
