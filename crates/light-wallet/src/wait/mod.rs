//! Rule LIGHT-8: waits for payments with a stream of certified records, and syncs at fixed times.
//!
//! Records only show payments early. They never read a head and never move the position of the next
//! sync, which finds whatever they have missed.

mod lag;
mod listener;
mod pacing;
mod slots;
#[cfg(feature = "storeless")]
mod storeless;
mod stream;
mod tail;
mod updates;

use std::{
    convert::Infallible,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::future::{Either, pending, select};
use shardnote_protocol::{
    address::Address, compact::NetworkStatus, spend_context::MAX_MINT_LAG_EPOCH_COUNT,
};
use shardnote_wallet_core::{
    backend::WatchedRequest,
    backoff::Backoff,
    error::Result,
    platform::BoxFuture,
    store::{Cursor, Store},
};

use self::{
    listener::{Listener, Step},
    slots::WaitTarget,
};
use crate::{
    operators::{OperatorPool, TIMEOUT_EPOCH_COUNT},
    state::{LightState, ReadPosition},
    sync::Synchronizer,
};

/// A waiting wallet runs a complete sync at this interval. It bounds the delay of a payment that the
/// records miss, and is independent of what they find.
const SYNC_INTERVAL_EPOCH_COUNT: u32 = 30;

/// The longest mean delay after a failed sync.
const MAX_SYNC_RETRY_EPOCH_COUNT: u32 = 8;

/// A poll for one request returns at this interval, and whenever the request may have changed.
const REQUEST_POLL_EPOCH_COUNT: u32 = 3;

/// Why a poll has returned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PollEnd {
    /// Its time depends on no payment.
    Scheduled,
    /// A payment may be the cause, so no request may follow.
    Early,
}

/// The checkpoints after which a stream of records needs no sync. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct WaitOrigins(Arc<Mutex<Origins>>);

#[derive(Default)]
struct Origins {
    /// The start and the checkpoint of this process's last complete sync.
    sync: Option<(Duration, Cursor)>,
    sync_count: u64,
    /// The start of its last sync that has passed a fence.
    read_time: Duration,
    /// The last request that this process has issued, until a wait takes it.
    request: Option<(Address, WaitStart)>,
    /// The result of [`find_first_position`] for the last update of the cursor, until a request takes it.
    first_position: u64,
}

/// Where a listener starts.
struct WaitStart {
    cursor: Cursor,
    /// No earlier leaf of the receipt tree pays the target, whether or not `cursor` has minted it.
    first_position: u64,
}

/// Rule RECORD-7: returns the leaf count of the seal in `status` if the shard at `cursor` is stalled
/// behind it, and else 0. No leaf of that seal pays a later request, and their number grows with the stall.
pub(crate) fn find_first_position(
    cursor: &Cursor,
    status: Option<&NetworkStatus>,
    epoch_ms: u64,
) -> u64 {
    let minted_ms = (cursor.header.as_ref()).and_then(|header| header.active_time_ms());
    let max_time_ms = minted_ms.unwrap_or(0) + MAX_MINT_LAG_EPOCH_COUNT * epoch_ms;
    (status.and_then(|status| status.proof.header.seal()))
        .filter(|seal| seal.active_time_ms > max_time_ms)
        .map_or(0, |seal| seal.leaf_count)
}

/// What consecutive polls share.
pub(crate) struct Waiter {
    synchronizer: Synchronizer,
    origins: WaitOrigins,
    listener: Option<Listener>,
    /// The periodic sync. It runs only during polls, so that no record waits for its end.
    sync: Option<BoxFuture<'static, Result<()>>>,
    /// When the next periodic sync starts, unless another sync postpones it.
    sync_due_at: Duration,
    /// Delays the sync after a failed one.
    sync_backoff: Backoff,
    /// When a stream has last skipped unminted blocks. Only a later sync reads them.
    tail_gap_at: Option<Duration>,
    /// A poll that reads no stream starts no earlier.
    next_poll_at: Duration,
    /// The first reply after this time ends a poll.
    poll_due_at: Duration,
    last_poll_end: Duration,
    last_success_at: Duration,
    /// The time up to which streams have read the shard without a gap.
    read_time: Duration,
}

impl WaitOrigins {
    /// Runs a complete sync with its fence.
    pub async fn run_sync(&self, synchronizer: &Synchronizer) -> Result<()> {
        let context = &synchronizer.pool.context;
        let (started_at, question) = (context.clock.monotonic_time(), context.begin_question());
        // Otherwise every poll would allocate and move the state of a sync, which is over 50 KB.
        let sync = Box::pin(synchronizer.sync_completely());
        Box::pin(context.sync_with_fence(sync)).await?;
        let cursor = context.read_cursor().await?;
        let is_stale = context.read_sync_state_for(question).await?.is_stale;
        let mut origins = self.lock_origins();
        origins.sync = Some((started_at, cursor));
        origins.sync_count += 1;
        if !is_stale {
            origins.read_time = origins.read_time.max(started_at);
        }
        Ok(())
    }

    /// Records that no block up to the cursor of `store` has paid the new request with `address`.
    pub fn record_request(&self, store: &Store, address: Address) -> Result<()> {
        let (cursor, mut origins) = (store.read_cursor()?, self.lock_origins());
        let first_position = std::mem::take(&mut origins.first_position);
        origins.request = Some((
            address,
            WaitStart {
                cursor,
                first_position,
            },
        ));
        Ok(())
    }

    /// Moves all notes to the newest checkpoint, and stores the status of all shards. The wait for the
    /// next request starts there.
    pub async fn update_cursor(&self, pool: &OperatorPool) -> Result<()> {
        let checkpoint = pool.fetch_checkpoint(None).await?;
        let (status, timing) = (
            checkpoint.newest_status.as_ref(),
            &pool.context.genesis().timing,
        );
        self.lock_origins().first_position =
            find_first_position(&checkpoint.cursor, status, timing.epoch_ms);
        pool.commit_findings(checkpoint, |_| Ok(())).await
    }

    /// Returns how often [`Self::run_sync`] has succeeded.
    pub fn count_syncs(&self) -> u64 {
        self.lock_origins().sync_count
    }

    fn get_read_time(&self) -> Duration {
        self.lock_origins().read_time
    }

    fn get_sync_start(&self) -> Option<Duration> {
        self.lock_origins().sync.as_ref().map(|&(time, _)| time)
    }

    fn lock_origins(&self) -> MutexGuard<'_, Origins> {
        self.0.lock().expect("no holder panics")
    }
}

impl Waiter {
    pub fn new(synchronizer: Synchronizer, origins: WaitOrigins) -> Self {
        let context = &synchronizer.pool.context;
        Self {
            sync_backoff: context
                .create_backoff(context.get_epoch_duration(1), MAX_SYNC_RETRY_EPOCH_COUNT),
            synchronizer,
            origins,
            listener: None,
            sync: None,
            sync_due_at: Duration::ZERO,
            tail_gap_at: None,
            next_poll_at: Duration::ZERO,
            poll_due_at: Duration::ZERO,
            last_poll_end: Duration::ZERO,
            last_success_at: Duration::ZERO,
            read_time: Duration::ZERO,
        }
    }

    /// Tells whether a poll has succeeded after `time`.
    pub fn has_succeeded_since(&self, time: Duration) -> bool {
        self.last_success_at > time
    }

    /// Returns the monotonic time up to which the polls have read the home shard.
    pub fn get_read_time(&self) -> Duration {
        (self.read_time).max(self.origins.get_read_time())
    }

    /// Returns what the last poll has waited for, unless it has ended in a sync.
    pub fn get_target(&self) -> Option<WaitTarget> {
        (self.listener.as_ref()).map(|listener| listener.target.clone())
    }

    /// Ends the stream and the periodic sync.
    pub fn pause(&mut self) {
        self.sync = None;
        self.listener.iter_mut().for_each(Listener::close_stream);
    }

    /// Stores updates until `request` may have changed. Without `request`, it returns
    /// after each update or about an epoch. Where records would leave a gap, it runs a complete sync.
    pub async fn poll_payments(&mut self, request: Option<WatchedRequest>) -> Result<PollEnd> {
        let context = self.synchronizer.pool.context.clone();
        if context.clock.measure_since(self.last_poll_end)
            > context.get_epoch_duration(TIMEOUT_EPOCH_COUNT)
        {
            self.pause();
        }
        let result = self.receive_or_sync(request).await;
        self.last_poll_end = context.clock.monotonic_time();
        result.inspect(|_| self.last_success_at = self.last_poll_end)
    }

    async fn receive_or_sync(&mut self, request: Option<WatchedRequest>) -> Result<PollEnd> {
        let context = self.synchronizer.pool.context.clone();
        let position = context.read_store(|store| Ok(LightState::read(store)?.position));
        if matches!(position.await?, ReadPosition::Tables(_)) {
            self.select_listener(request);
            if let Some(end) = self.receive_updates().await? {
                return Ok(end);
            }
        }
        (self.listener, self.sync) = (None, None);
        self.origins.lock_origins().sync = None;
        context.clock.sleep_until(self.next_poll_at).await;
        self.next_poll_at = context.clock.monotonic_time() + context.get_epoch_duration(1);
        if let Err(error) = self.origins.run_sync(&self.synchronizer).await {
            self.next_poll_at = context.clock.monotonic_time() + self.sync_backoff.take_delay();
            return Err(error);
        }
        self.sync_backoff.reset();
        Ok(PollEnd::Scheduled)
    }

    /// Keeps the listener if it waits for `request`. A new one starts at the request's issuing, or else
    /// at the last sync.
    fn select_listener(&mut self, request: Option<WatchedRequest>) {
        let address = request.as_ref().map(|request| request.address.clone());
        let (pool, mut origins) = (&self.synchronizer.pool, self.origins.lock_origins());
        if (self.listener.as_ref())
            .is_some_and(|listener| listener.target.address() == address.as_ref())
        {
            return;
        }
        let new_request = (origins.request).take_if(|(other, _)| Some(&*other) == address.as_ref());
        let (target, (started_at, start)) = match (new_request.zip(request), origins.sync.clone()) {
            (Some(((_, start), request)), _) => {
                // A wait of 30 epochs ends before the first sync starts.
                let (clock, delay) = (&pool.context.clock, pool.context.get_epoch_duration(1) / 2);
                (
                    WaitTarget::NewRequest(request),
                    (clock.monotonic_time() + delay, start),
                )
            }
            (None, Some((time, cursor))) => (
                address.map_or(WaitTarget::Wallet, WaitTarget::Request),
                (
                    time,
                    WaitStart {
                        cursor,
                        first_position: 0,
                    },
                ),
            ),
            (None, None) => return self.listener = None,
        };
        self.sync_due_at = started_at + pool.context.get_epoch_duration(SYNC_INTERVAL_EPOCH_COUNT);
        self.listener = Some(Listener::new(pool, target, start));
    }

    /// Returns `None` if there is no listener, or if it has missed a table.
    async fn receive_updates(&mut self) -> Result<Option<PollEnd>> {
        let (pool, Some(listener)) = (&self.synchronizer.pool, &mut self.listener) else {
            return Ok(None);
        };
        let (context, origins) = (&pool.context, &self.origins);
        let interval = context.get_epoch_duration(SYNC_INTERVAL_EPOCH_COUNT);
        let last_sync_start = origins.get_sync_start();
        if let Some(time) = listener.tail_gap_at.take() {
            // Rule RECORD-6: the delay hides how long that update has taken.
            self.sync_due_at = (self.sync_due_at).min(time + context.get_epoch_duration(1) / 2);
            self.tail_gap_at = Some(time);
        }
        let gapless_sync_start = last_sync_start.filter(|&start| Some(start) >= self.tail_gap_at);
        if let Some(start) = gapless_sync_start {
            self.sync_due_at = self.sync_due_at.max(start + interval);
        }
        let (is_whole_wallet, poll_due_at) =
            (listener.target == WaitTarget::Wallet, &mut self.poll_due_at);
        if is_whole_wallet {
            *poll_due_at = context.clock.monotonic_time() + context.get_epoch_duration(1);
        }
        let is_gapless = self.tail_gap_at.is_none() || gapless_sync_start.is_some();
        let read_time = &mut self.read_time;
        let receive = async {
            loop {
                // Rule FENCE-5: without a sync the process is stale anyway, so a fence can only show
                // whether a late stream is the entry gateway's fault.
                (context.fences())
                    .set_suspended(last_sync_start.is_none() && !listener.is_late(context));
                let step = listener.receive_event(pool).await?;
                if is_gapless && listener.tail_gap_at.is_none() {
                    *read_time = listener.read_time().max(*read_time);
                }
                // Before its first sync, the process knows nothing about its other requests.
                if let (Step::Stored { height, .. }, Some(_)) = (step, gapless_sync_start) {
                    (context.fences()).record_check(height);
                }
                let is_due = listener.received_at() >= *poll_due_at
                    || origins.get_sync_start() != last_sync_start;
                match step {
                    Step::Gap => return Ok(None),
                    Step::Stored { .. } if is_whole_wallet => break,
                    _ if is_due => break,
                    Step::Stored {
                        is_applied: true, ..
                    } => return Ok(Some(PollEnd::Early)),
                    Step::Failed if !is_whole_wallet => return Ok(Some(PollEnd::Early)),
                    _ => {}
                }
            }
            *poll_due_at =
                listener.received_at() + context.get_epoch_duration(REQUEST_POLL_EPOCH_COUNT);
            Ok(Some(PollEnd::Scheduled))
        };
        let (synchronizer, backoff) = (&self.synchronizer, &mut self.sync_backoff);
        let (sync, due_at, mut sync_result) = (&mut self.sync, &mut self.sync_due_at, Ok(()));
        let run_sync = async {
            if sync.is_none() {
                context.clock.sleep_until(*due_at).await;
            }
            let (synchronizer, origins) = (synchronizer.clone(), origins.clone());
            let start_sync = || -> BoxFuture<'static, _> {
                Box::pin(async move { origins.run_sync(&synchronizer).await })
            };
            sync_result = sync.get_or_insert_with(start_sync).await;
            // A failed sync is repeated soon, and the records continue meanwhile.
            (*sync, *due_at) = (None, context.clock.monotonic_time() + pool.timeout());
            match sync_result {
                Ok(()) => backoff.reset(),
                Err(_) => *due_at += backoff.take_delay(),
            }
            pending::<Infallible>().await
        };
        let result = match select(pin!(receive), pin!(run_sync)).await {
            Either::Left((result, _)) => result,
        };
        sync_result.and(result)
    }
}
