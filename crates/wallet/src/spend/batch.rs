//! Proves and submits many independent transactions on all cores.

use std::convert::Infallible;

use futures::{StreamExt, TryStreamExt, stream};
use rayon::{ThreadPool, ThreadPoolBuilder};
use shardnote_protocol::text::PaymentId;
use tokio::time::Instant;

use super::{PaymentOptions, WaitTarget};
use crate::{
    PaymentStatus, Wallet,
    error::{Result, WalletError},
};

/// The number of transactions of a batch.
#[derive(Clone, Copy)]
pub(crate) struct BatchSize(pub usize);

impl BatchSize {
    /// Returns the threads of one proof. In the global pool, scanning would queue behind proofs.
    pub(super) fn create_thread_pool(self) -> Result<ThreadPool> {
        let thread_count = rayon::current_num_threads().div_ceil(self.0);
        Ok(ThreadPoolBuilder::new().num_threads(thread_count).build()?)
    }
}

impl Wallet {
    /// Runs `jobs`, each of which submits at most one transaction and returns its payment id.
    /// A job reserves its notes only when it starts, so no anchor expires in the queue.
    pub(crate) async fn run_batch(
        &self,
        jobs: Vec<impl Future<Output = Result<Option<PaymentId>>>>,
    ) -> Result<Vec<PaymentId>> {
        // The surplus keeps the cores busy while other jobs wait for the disk or a gateway.
        let job_count = (rayon::current_num_threads() * 5).div_ceil(4);
        let ids = stream::iter(jobs).buffer_unordered(job_count);
        tokio::select! {
            ids = ids.try_collect::<Vec<_>>() => Ok(ids?.into_iter().flatten().collect()),
            Err(error) = self.sync_periodically() => Err(error),
        }
    }

    async fn sync_periodically(&self) -> Result<Infallible> {
        loop {
            tokio::time::sleep(self.get_epoch_duration(1)).await;
            match self.sync().await {
                Err(error) if !error.is_gateway_failure() => return Err(error),
                _ => {}
            }
        }
    }

    /// Waits until the transactions `ids`, which merge or split the wallet's notes, are saved.
    pub(crate) async fn wait_for_sweeps(
        &self,
        ids: &[PaymentId],
        options: &PaymentOptions,
    ) -> Result<()> {
        let options = PaymentOptions {
            wait_target: WaitTarget::Saved,
            on_event: None,
            ..options.clone()
        };
        for id in ids {
            match self.wait_for_payment(id, &options).await {
                Ok(PaymentStatus::Settled) => {}
                Ok(status) | Err(WalletError::WaitTimeout { status, .. }) => {
                    return Err(WalletError::SweepIncomplete { status });
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Syncs, and waits until the transactions that are pending now, such as those of a killed
    /// process, are saved or failed. Then the notes are known exactly.
    pub(crate) async fn finish_pending_transactions(&self, options: &PaymentOptions) -> Result<()> {
        self.sync().await?;
        let list_pending_ids = || self.read_store(|store| store.list_pending_transaction_ids());
        let (started_at, timeout) = (Instant::now(), options.get_timeout(self));
        let mut remaining_ids = list_pending_ids().await?;
        while !remaining_ids.is_empty() {
            if started_at.elapsed() > timeout {
                return Err(WalletError::FundsLocked { timeout });
            }
            self.poll_chain().await?;
            let pending_ids = list_pending_ids().await?;
            remaining_ids.retain(|id| pending_ids.contains(id));
        }
        Ok(())
    }
}
