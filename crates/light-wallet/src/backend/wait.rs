//! Rule LIGHT-8: a wait runs checks on a schedule, and a standing query beside them.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use futures::future::{Either, select};
use shardnote_wallet_core::{error::Result, platform::BoxFuture};
use tokio::sync::Notify;

use super::LightBackend;
use crate::{
    check::{CheckTarget, Checker},
    standing::listen_for_records,
    state::{LightState, ReadPosition},
};

/// A wallet that keeps checking runs a complete sync at this interval.
const SYNC_INTERVAL_EPOCH_COUNT: u32 = 300;
/// After a longer time without a check, outputs may have left the window of 36 epochs unread.
const MAX_CHECK_GAP_EPOCH_COUNT: u32 = 33;
/// A check that is due this shortly before the end of its wait moves to the end.
const MAX_POSTPONEMENT_EPOCH_COUNT: u32 = 2;
/// After a longer pause of its caller, a wait needs a new cursor and a new standing query.
const MAX_PAUSE_EPOCH_COUNT: u32 = 3;

/// What the consecutive checks of one wait share.
pub(super) struct Wait {
    target: CheckTarget,
    /// The time of the last check.
    deadline: Duration,
    pub checker: Checker,
    /// The start of the last successful check, or else of the wait.
    checked_at: Option<Duration>,
    /// When the last check ended, if it succeeded.
    pub succeeded_at: Option<Duration>,
    /// The earliest time of the check after a failed one.
    retry_at: Duration,
    /// It runs only during [`LightBackend::run_next_check`], and holds no lock.
    listener: Option<BoxFuture<'static, Result<Infallible>>>,
    stall_signal: Arc<Notify>,
}

impl Wait {
    /// `issued_at` is when this process issued the target's request. No payment precedes that, so it
    /// replaces the first check.
    pub fn new(target: CheckTarget, issued_at: Option<Duration>, deadline: Duration) -> Self {
        Self {
            target,
            deadline,
            checker: Checker::default(),
            checked_at: issued_at,
            succeeded_at: issued_at,
            retry_at: Duration::ZERO,
            listener: None,
            stall_signal: Arc::default(),
        }
    }
}

impl LightBackend {
    /// Waits until the next check is due, and then runs it or a sync.
    pub(super) async fn run_next_check(&self, wait: &mut Wait) -> Result<()> {
        let context = self.context();
        let max_pause = context.get_epoch_duration(MAX_PAUSE_EPOCH_COUNT);
        let is_current =
            (wait.succeeded_at).is_some_and(|time| context.clock.measure_since(time) < max_pause);
        let position = context.read_store(LightState::read).await?.position;
        let is_scanning = matches!(position, ReadPosition::Scan(_));
        let listener = match wait.listener.take() {
            Some(listener) if is_current || wait.succeeded_at.is_none() => Some(listener),
            _ if is_scanning || !is_current => None,
            _ => Some(Box::pin(listen_for_records(
                self.pool().clone(),
                wait.target.clone(),
                Arc::clone(&wait.stall_signal),
            )) as BoxFuture<'static, _>),
        };
        let check = async {
            if is_current && !is_scanning {
                self.wait_until_due(wait).await?;
            } else {
                self.run_followers_until(wait.retry_at).await?;
            }
            self.check_or_sync(wait, is_scanning).await
        };
        let Some(mut listener) = listener else {
            return check.await;
        };
        let result = match select(pin!(check), &mut listener).await {
            Either::Left((result, _)) => result,
            Either::Right((Err(error), _)) => return Err(error),
        };
        wait.listener = Some(listener);
        result
    }

    async fn run_followers_until(&self, deadline: Duration) -> Result<()> {
        while self.monotonic_time() < deadline {
            self.run_followers(deadline).await?;
        }
        Ok(())
    }

    /// While the root or the zone is down, only checks find same-shard payments, so they come sooner.
    async fn wait_until_due(&self, wait: &mut Wait) -> Result<()> {
        let (context, schedule) = (self.context(), wait.target.schedule());
        let last_time = (wait.deadline)
            .saturating_sub(context.get_epoch_duration(MAX_POSTPONEMENT_EPOCH_COUNT));
        let [due_at, outage_due_at] = [
            schedule.check_epoch_count,
            schedule.outage_check_epoch_count,
        ]
        .map(|epoch_count| {
            let time =
                wait.checked_at.unwrap_or_default() + context.get_epoch_duration(epoch_count);
            if time < last_time {
                time
            } else {
                wait.deadline
            }
        });
        self.run_followers_until(outage_due_at).await?;
        if wait.checker.is_reading_tail() {
            return Ok(());
        }
        let (followers, stall) = (
            self.run_followers_until(due_at),
            wait.stall_signal.notified(),
        );
        match select(pin!(followers), pin!(stall)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Ok(()),
        }
    }

    async fn check_or_sync(&self, wait: &mut Wait, is_scanning: bool) -> Result<()> {
        let (context, started_at) = (self.context(), self.monotonic_time());
        (wait.succeeded_at, wait.retry_at) = (None, started_at + context.get_epoch_duration(1));
        let is_older = |time: Duration, epoch_count| {
            started_at.saturating_sub(time) >= context.get_epoch_duration(epoch_count)
        };
        let is_sync_due = matches!(wait.target, CheckTarget::Wallet)
            && (self.last_sync_start.lock().await)
                .is_none_or(|start| is_older(start, SYNC_INTERVAL_EPOCH_COUNT));
        let has_gap = is_older(
            *wait.checked_at.get_or_insert(started_at),
            MAX_CHECK_GAP_EPOCH_COUNT,
        );
        let result = if is_sync_due || has_gap || is_scanning {
            self.sync_since(started_at).await
        } else {
            wait.checker.run_check(self.pool(), &wait.target).await
        };
        self.follow_pending_transactions().await?;
        result?;
        (wait.checked_at, wait.succeeded_at) = (Some(started_at), Some(self.monotonic_time()));
        Ok(())
    }
}
