//! A complete sync that runs beside the submissions of a transaction, so that none waits for a query.

use std::{pin::pin, time::Duration};

use futures::future::{Either, select};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    platform::BoxFuture,
};

use crate::sync::Synchronizer;

/// It advances only during its own methods.
#[derive(Default)]
pub(crate) struct BackgroundSync {
    sync: Option<BoxFuture<'static, Result<()>>>,
    started_at: Duration,
    error: Option<WalletError>,
}

impl BackgroundSync {
    /// Starts a sync and returns true, unless one is running.
    pub fn start_sync(&mut self, synchronizer: &Synchronizer) -> bool {
        if self.sync.is_some() {
            return false;
        }
        self.started_at = synchronizer.pool.context.clock.monotonic_time();
        let synchronizer = synchronizer.clone();
        self.sync = Some(Box::pin(
            async move { synchronizer.sync_completely().await },
        ));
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
