//! A complete sync that runs beside the submissions of a transaction, so that none waits for a query.

use std::{pin::pin, time::Duration};

use futures::future::{Either, select};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    platform::BoxFuture,
    store::Store,
};

use crate::{
    head_probe::HeadState,
    state::has_undecided_head,
    sync::{MAX_FALLBACK_SCAN_BYTE_COUNT, Synchronizer},
};

/// It advances only during its own methods.
#[derive(Default)]
pub(crate) struct BackgroundSync {
    sync: Option<BoxFuture<'static, Result<()>>>,
    started_at: Duration,
    error: Option<WalletError>,
    /// `None` until a gateway has claimed a conflict.
    may_scan: Option<bool>,
}

/// Rule HEAD-9: omits the sync if the transaction can only stay pending, as on a stalled shard.
async fn sync_unless_pending(synchronizer: &Synchronizer) -> Result<()> {
    let (pool, context) = (&synchronizer.pool, &synchronizer.pool.context);
    let may_have_expired =
        |store: &Store| store.may_have_expired_reservation(store.read_cursor()?.block_time());
    let is_pending = !(context.read_store(|store| has_undecided_head(store, None))).await?
        && pool.probe_head().await? == HeadState::Unspent
        && !context.read_store(may_have_expired).await?;
    match is_pending {
        true => Ok(()),
        false => synchronizer.sync_completely().await,
    }
}

/// Rule HEAD-9: reads the transaction that has spent the head through one gateway, if queries fail.
async fn sync_or_scan(synchronizer: &Synchronizer) -> Result<()> {
    let scanner = Synchronizer {
        pool: synchronizer.pool.clone().with_affinity(),
        on_progress: synchronizer.on_progress.clone(),
    };
    match sync_unless_pending(synchronizer).await {
        Err(error) if error.is_gateway_failure() => match scanner
            .scan_since_last_sync(MAX_FALLBACK_SCAN_BYTE_COUNT)
            .await?
        {
            true => Ok(()),
            false => Err(error),
        },
        result => result,
    }
}

impl BackgroundSync {
    /// Lets the next sync fall back to a scan. That can take 128 MiB, so only the first call counts.
    pub fn record_conflict(&mut self) {
        self.may_scan.get_or_insert(true);
    }

    /// Starts a sync and returns true, unless one is running.
    pub fn start_sync(&mut self, synchronizer: &Synchronizer) -> bool {
        if self.sync.is_some() {
            return false;
        }
        self.started_at = synchronizer.pool.context.clock.monotonic_time();
        let synchronizer = synchronizer.clone();
        let may_scan = self.may_scan.as_mut().is_some_and(std::mem::take);
        self.sync = Some(Box::pin(async move {
            match may_scan {
                true => sync_or_scan(&synchronizer).await,
                false => sync_unless_pending(&synchronizer).await,
            }
        }));
        true
    }

    /// Returns the result of `task`, whether or not the sync ends first.
    pub async fn run_beside<T>(&mut self, task: impl Future<Output = T>) -> T {
        match select(pin!(task), pin!(self.finish_sync())).await {
            Either::Left((value, _)) => value,
            Either::Right(((), task)) => task.await,
        }
    }

    /// Returns once the sync has ended, or has run for the timeout of a small reply.
    pub async fn wait_for_end(&mut self, synchronizer: &Synchronizer) {
        let pool = &synchronizer.pool;
        let deadline = self.started_at + pool.timeout();
        (pool.context.clock.run_until(deadline, self.finish_sync())).await;
    }

    /// Returns why the last sync has failed, once.
    pub fn take_error(&mut self) -> Option<WalletError> {
        self.error.take()
    }

    async fn finish_sync(&mut self) {
        if let Some(sync) = &mut self.sync {
            self.error = sync.await.err();
            self.sync = None;
        }
    }
}
