//! What every part of an open wallet shares: its account, database, gateways and platform.

use std::{pin::pin, sync::Arc, time::Duration};

use shardnote_protocol::{
    chain::ShardId, committee_tracker::CommitteeTracker, genesis::Genesis, text::PaymentId,
};

use crate::{
    account::Account,
    backoff::Backoff,
    error::{GatewayFault, Result, WalletError},
    gateways::Gateways,
    payment::Payment,
    platform::{Clock, Executor, MaybeSend},
    storage::{Access, Storage},
    store::{Cursor, Store, SyncState},
};

/// How long all gateways must be silent before a call ends at its deadline.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Clones share the connections and the database.
#[derive(Clone)]
pub struct Context {
    pub account: Arc<Account>,
    pub gateways: Gateways,
    pub clock: Arc<dyn Clock>,
    pub executor: Arc<dyn Executor>,
    pub storage: Arc<dyn Storage>,
}

impl Context {
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.account.genesis
    }

    pub fn committees(&self) -> &CommitteeTracker {
        &self.account.committees
    }

    /// Returns the home shard.
    pub fn shard(&self) -> ShardId {
        self.account.shard
    }

    /// Returns the length of `epoch_count` epochs.
    pub fn get_epoch_duration(&self, epoch_count: u32) -> Duration {
        Duration::from_millis(self.genesis().timing.epoch_ms) * epoch_count
    }

    /// Returns a backoff whose mean delay grows from `first_delay` to `max_epoch_count` epochs.
    pub fn create_backoff(&self, first_delay: Duration, max_epoch_count: u32) -> Backoff {
        Backoff::new(first_delay, self.get_epoch_duration(max_epoch_count))
    }

    /// Awaits `call`, whose failovers can take minutes. After the monotonic time `deadline` it fails
    /// as soon as all gateways have been silent for [`SILENCE_TIMEOUT`], so a slow link still finishes.
    pub(crate) async fn await_with_deadline<T>(
        &self,
        deadline: Duration,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (mut call, interval) = (pin!(call), self.get_epoch_duration(1));
        let mut activity = self.gateways.measure_activity();
        let mut received_at = self.clock.monotonic_time();
        loop {
            if let Some(result) = self.clock.run_with_timeout(interval, &mut call).await {
                return result;
            }
            let (now, new_activity) = (
                self.clock.monotonic_time(),
                self.gateways.measure_activity(),
            );
            if new_activity != activity {
                (activity, received_at) = (new_activity, now);
            } else if now > deadline.max(received_at + SILENCE_TIMEOUT) {
                let failures = (self.gateways.list_by_preference().iter())
                    .map(|gateway| gateway.record_fault(GatewayFault::Timeout(SILENCE_TIMEOUT)))
                    .collect();
                return Err(WalletError::GatewaysFailed { failures });
            }
        }
    }

    /// Runs `read` on one snapshot of the store.
    pub async fn read_store<T: MaybeSend + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T> + MaybeSend + 'static,
    ) -> Result<T> {
        self.run_transaction(Access::Read, read).await
    }

    /// Runs `write` in one transaction, which is durable when this returns. The cursor first moves to
    /// the newest valid deferred checkpoint.
    pub async fn write_store<T: MaybeSend + 'static>(
        &self,
        write: impl FnOnce(&Store) -> Result<T> + MaybeSend + 'static,
    ) -> Result<T> {
        self.write_store_deferred(|store| {
            store.save_key_changes()?;
            store.accept_deferred_checkpoints()?;
            write(store)
        })
        .await
    }

    /// Like [`Self::write_store`], but the checkpoints stay deferred. Rule RECORD-6: no request may
    /// depend on the cursor that `write` reads, as with [`Self::read_store`].
    pub async fn write_store_deferred<T: MaybeSend + 'static>(
        &self,
        write: impl FnOnce(&Store) -> Result<T> + MaybeSend + 'static,
    ) -> Result<T> {
        self.run_transaction(Access::Write, write).await
    }

    /// Returns the cursor after the deferred checkpoints, so a request may depend on it.
    pub async fn read_cursor(&self) -> Result<Cursor> {
        let read = |store: &Store| match store.has_deferred_checkpoint()? {
            true => Ok(None),
            false => store.read_cursor().map(Some),
        };
        match self.read_store(read).await? {
            Some(cursor) => Ok(cursor),
            None => self.write_store(|store| store.read_cursor()).await,
        }
    }

    pub async fn read_sync_state(&self) -> Result<SyncState> {
        self.read_store(|store| store.read_sync_state()).await
    }

    /// Returns the latest attempt of each part of the wallet's own payment `id`, by part index.
    pub async fn list_parts(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        let id = id.clone();
        self.read_store(move |store| store.list_parts(&id)).await
    }

    /// Rule WALLET-4: after a history conflict it stores that conflict, and fails without calling `run`.
    async fn run_transaction<T: MaybeSend + 'static>(
        &self,
        access: Access,
        run: impl FnOnce(&Store) -> Result<T> + MaybeSend + 'static,
    ) -> Result<T> {
        let context = self.clone();
        let work = move || {
            let result = context.run_blocking_transaction(access, |store| {
                store.check_history()?;
                run(store)
            });
            if let Err(WalletError::HistoryConflict { height }) = result {
                // If the write fails, this process still refuses, and the next one finds the conflict again.
                let write = |store: &Store| store.write_history_conflict(height);
                context.run_blocking_transaction(Access::Write, write).ok();
            }
            result
        };
        self.executor.run_blocking(work).await
    }

    pub(crate) fn run_blocking_transaction<T>(
        &self,
        access: Access,
        run: impl FnOnce(&Store) -> Result<T>,
    ) -> Result<T> {
        // A fence that passes after the snapshot is taken may be ahead of it.
        let fence_height = self.get_fence_height();
        let transaction = self.storage.begin_transaction(access)?;
        let value = run(&Store {
            sql: &*transaction,
            storage: &*self.storage,
            account: &self.account,
            now_ms: self.clock.unix_time_ms(),
            fence_height,
        })?;
        transaction.commit()?;
        Ok(value)
    }
}
