//! The calls of [`crate::follow`], for a transaction that the caller has built.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use shardnote_api::FollowEvent;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    spend_context::{FollowRequest, MAX_MINT_LAG_EPOCH_COUNT, SpendContext},
};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    gateways::Gateway,
    store::ShardStatuses,
};

use super::StorelessWallet;
use crate::{
    background_sync::BackgroundSync,
    follow::{SYNC_DELAY_EPOCH_COUNT, UNIFORM_WAIT_EPOCH_COUNT},
    operators::MAX_RETRY_EPOCH_COUNT,
};

/// The outcome of a saved payment, as the gateways claim it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentEnd {
    Settled,
    Refunded,
}

/// What the streams of one transaction have shown.
struct Progress {
    request: FollowRequest,
    destination: ShardId,
    saved_at: Option<Duration>,
    end: Option<PaymentEnd>,
}

enum StreamEnd {
    Complete,
    /// The gateway claims that the transaction cannot be saved.
    Early(Arc<Gateway>),
    Failed,
    /// No gateway has accepted the call.
    Refused,
}

impl StorelessWallet {
    /// Rule WALLET-3: fails if `spend_context` shows that a payment to `destination` would be delayed.
    pub fn check_lag(&self, spend_context: &SpendContext, destination: ShardId) -> Result<()> {
        let context = &self.pool().context;
        let status =
            (spend_context.newest_status.as_ref()).filter(|_| destination != context.shard());
        let Some(statuses) = status.cloned().map(ShardStatuses::new) else {
            return Ok(());
        };
        let header = &spend_context.update.checkpoint.proof.header;
        let root_lag_ms = (header.context.timestamp_ms).saturating_sub(statuses.timestamp_ms);
        let epoch_ms = context.genesis().timing.epoch_ms;
        let shard_lags = [context.shard(), destination].map(|shard| {
            (
                ChainId::Shard(shard),
                statuses.get_lag_at_ms(shard, Some(header), epoch_ms),
            )
        });
        let max_lag_ms = MAX_MINT_LAG_EPOCH_COUNT * epoch_ms;
        let mut lags = [(ChainId::Root, root_lag_ms)].into_iter().chain(shard_lags);
        match lags.find(|&(_, lag_ms)| lag_ms > max_lag_ms) {
            Some((chain, lag_ms)) => Err(WalletError::ChainBehind { chain, lag_ms }),
            None => Ok(()),
        }
    }

    /// Submits a payment to `destination`, and returns when a light wallet's wait for it would. It
    /// does not learn that a transaction has expired, so the caller needs a timeout.
    pub async fn pay(&self, request: FollowRequest, destination: ShardId) -> PaymentEnd {
        let (context, mut sync) = (&self.pool().context, BackgroundSync::default());
        let (clock, sync_delay) = (
            &context.clock,
            context.get_epoch_duration(SYNC_DELAY_EPOCH_COUNT),
        );
        let mut next_sync_at = clock.monotonic_time() + sync_delay;
        let mut progress = Progress {
            request,
            destination,
            saved_at: None,
            end: None,
        };
        let submission_interval = context.get_epoch_duration(1) / 2;
        let mut backoff = context.create_backoff(submission_interval, MAX_RETRY_EPOCH_COUNT);
        loop {
            let mut next_submission_at = clock.monotonic_time() + submission_interval;
            let stream_end = sync.run_beside(self.follow_stream(&mut progress)).await;
            match stream_end {
                StreamEnd::Refused => {
                    next_submission_at = clock.monotonic_time() + backoff.take_delay()
                }
                _ => backoff.reset(),
            }
            let is_over = matches!(stream_end, StreamEnd::Complete)
                || clock.monotonic_time() >= self.get_wait_deadline(&progress);
            if let Some(end) = progress.end.filter(|_| is_over) {
                return end;
            }
            sync.run_beside(clock.sleep_until(next_submission_at)).await;
            let now = clock.monotonic_time();
            let is_sync_due = matches!(stream_end, StreamEnd::Early(_))
                || now >= next_sync_at && progress.saved_at.is_none();
            if is_sync_due && sync.start_sync(&self.synchronizer) {
                next_sync_at = now + sync_delay;
            }
            if let StreamEnd::Early(gateway) = stream_end {
                sync.wait_for_end(&self.synchronizer).await;
                gateway.mark_failed();
            }
        }
    }

    /// Returns when a payment with a known outcome stops waiting for the other shards (rule PRIV-3).
    fn get_wait_deadline(&self, progress: &Progress) -> Duration {
        let duration = (self.pool().context).get_epoch_duration(UNIFORM_WAIT_EPOCH_COUNT);
        (progress.end.and(progress.saved_at)).map_or(Duration::MAX, |time| time + duration)
    }

    /// Makes one call of `SubmitAndFollow`, and reads its events.
    async fn follow_stream(&self, progress: &mut Progress) -> StreamEnd {
        let (pool, request) = (self.pool(), &progress.request);
        let (clock, timeout) = (&pool.context.clock, pool.timeout());
        let subscription = pool.run_with_hedge(|gateway| async move {
            let call = gateway.retry_while_overloaded(|| gateway.client.submit_and_follow(request));
            let mut events = gateway.await_with_timeout(timeout, call).await?;
            let deadline = clock.monotonic_time() + timeout;
            let event = clock.run_until(deadline, events.next()).await;
            Ok((gateway, events, event, deadline))
        });
        let Ok((gateway, mut events, mut event, mut deadline)) = subscription.await else {
            return StreamEnd::Refused;
        };
        let (mut is_saved, mut is_refused) = (false, false);
        loop {
            let now = clock.monotonic_time();
            match event {
                Some(Some(Ok(FollowEvent::Submitted(verdict)))) => {
                    if !is_saved && verdict.is_err_and(|error| !error.is_retryable()) {
                        (is_refused, deadline) = (true, now + timeout / 16);
                    }
                }
                Some(Some(Ok(FollowEvent::Saved(saved)))) => {
                    progress.request.old_counts = saved.update.checkpoint.leaf_counts();
                    progress.saved_at.get_or_insert(now);
                    if progress.destination == pool.context.shard() {
                        progress.end = Some(PaymentEnd::Settled);
                    }
                    (is_saved, deadline) = (true, now + timeout);
                }
                Some(Some(Ok(FollowEvent::Decided(decided)))) => {
                    progress.request.old_counts = decided.update.checkpoint.leaf_counts();
                    let end = match decided.accept_mask.accepts(progress.destination) {
                        true => PaymentEnd::Settled,
                        false => PaymentEnd::Refunded,
                    };
                    progress.end.get_or_insert(end);
                    deadline = now + timeout;
                }
                Some(Some(Ok(FollowEvent::Minted(_)))) => return StreamEnd::Complete,
                Some(None) => return StreamEnd::Early(gateway),
                None if is_refused && !is_saved => return StreamEnd::Early(gateway),
                Some(Some(Err(_))) | None => {
                    gateway.mark_failed();
                    return StreamEnd::Failed;
                }
            }
            let next_deadline = deadline.min(self.get_wait_deadline(progress));
            event = clock.run_until(next_deadline, events.next()).await;
        }
    }
}
