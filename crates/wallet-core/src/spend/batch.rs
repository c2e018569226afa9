//! Proves and submits many independent transactions on all cores.

use std::{convert::Infallible, pin::pin, sync::Mutex, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream,
};
use shardnote_protocol::text::PaymentId;

use super::{
    Payer, PaymentOptions,
    wait::{has_conflict, report_delays, wait_until_saved},
};
use crate::{
    error::{Result, WalletError},
    plan::Job,
    status::PaymentStatus,
    store::SyncState,
};

/// Proves and submits `jobs`, and returns the payment ids of those that were not skipped,
/// and the monotonic time at which the last submission started.
/// A job reserves its notes only when it starts, so no anchor expires in the queue.
pub(crate) async fn run_batch(
    payer: &Payer,
    jobs: Vec<Job>,
    options: &PaymentOptions,
) -> Result<(Vec<PaymentId>, Duration)> {
    let (batch_size, clock) = (jobs.len(), &payer.context.clock);
    let submitted_at = &Mutex::new(clock.monotonic_time());
    let submissions = jobs.into_iter().map(|job| async move {
        match payer.prove_job(&job, options, Some(batch_size)).await? {
            Some(proven) => {
                *submitted_at.lock().expect("no holder panics") = clock.monotonic_time();
                payer.submit_transaction(proven, options).await.map(Some)
            }
            None => Ok(None),
        }
    });
    let ids = run_concurrently(payer, submissions.collect()).await?;
    Ok((ids, *submitted_at.lock().expect("no holder panics")))
}

pub(super) async fn run_concurrently(
    payer: &Payer,
    submissions: Vec<impl Future<Output = Result<Option<PaymentId>>>>,
) -> Result<Vec<PaymentId>> {
    // The surplus keeps the cores busy while other jobs wait for the disk or a gateway.
    let concurrent_count = (payer.prover.parallelism() * 5).div_ceil(4);
    let ids = stream::iter(submissions)
        .buffer_unordered(concurrent_count)
        .map(|id| match id {
            Err(WalletError::ReservationLost) => Ok(None),
            id => id,
        });
    match select(ids.try_collect::<Vec<_>>(), pin!(refresh_anchor(payer))).await {
        Either::Left((ids, _)) => Ok(ids?.into_iter().flatten().collect()),
        Either::Right((Err(error), _)) => Err(error),
    }
}

async fn refresh_anchor(payer: &Payer) -> Result<Infallible> {
    let context = &payer.context;
    loop {
        context.clock.sleep(context.get_epoch_duration(1)).await;
        match payer.backend.prepare_spend().await {
            Err(error) if !error.is_gateway_failure() => return Err(error),
            _ => {}
        }
    }
}

/// Waits for the transactions `ids`, which merge or split the wallet's notes, and returns how many
/// are saved. The others conflict with another copy of the wallet, so the caller plans again.
pub(crate) async fn wait_for_sweeps(
    payer: &Payer,
    ids: &[PaymentId],
    options: &PaymentOptions,
) -> Result<usize> {
    let mut saved_count = 0;
    for id in ids {
        match wait_until_saved(payer, id, options).await {
            Ok(PaymentStatus::Settled) => saved_count += 1,
            Ok(_) if has_conflict(payer, id).await? => {}
            Ok(status) | Err(WalletError::WaitTimeout { status, .. }) => {
                return Err(WalletError::TransactionUnsaved {
                    detail: format!(
                        "the payment was not made, because a sweep that it needs has status={status}"
                    ),
                });
            }
            Err(error) => return Err(error),
        }
    }
    Ok(saved_count)
}

/// Syncs, and waits until the transactions that are pending now, such as those of a killed process,
/// are saved or failed. Then the notes are known exactly. Returns the result of the sync.
pub(crate) async fn finish_pending_transactions(
    payer: &Payer,
    options: &PaymentOptions,
) -> Result<SyncState> {
    finish_pending_after_sync(payer, payer.backend.sync_before_spend(), options).await
}

/// Like [`finish_pending_transactions`], with `sync` of the backend.
pub(crate) async fn finish_pending_after_sync(
    payer: &Payer,
    sync: impl Future<Output = Result<SyncState>>,
    options: &PaymentOptions,
) -> Result<SyncState> {
    let context = &payer.context;
    let state = payer.await_backend(sync, options).await?;
    let list_pending_ids = || context.read_store(|store| store.list_pending_transaction_ids());
    let (started_at, timeout) = (context.clock.monotonic_time(), options.get_timeout(context));
    let mut remaining_ids = list_pending_ids().await?;
    while !remaining_ids.is_empty() {
        if context.clock.measure_since(started_at) > timeout {
            return Err(WalletError::FundsLocked { timeout });
        }
        report_delays(payer, None, true, options).await?;
        payer.poll_transactions(started_at, timeout).await?;
        let pending_ids = list_pending_ids().await?;
        remaining_ids.retain(|id| pending_ids.contains(id));
    }
    Ok(state)
}
