//! Brings the store up to the newest certified block that any gateway holds.
//!
//! One round asks several gateways for their chain tips and for the status of all shards, then
//! downloads from the one that claims the most. A claim that its gateway cannot back with
//! certified blocks moves the download to the next. No request depends on what the wallet finds
//! (rule PRIV-3).

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{channel::mpsc, future::try_join};
use shardnote_protocol::spend_context::MAX_MINT_LAG_EPOCH_COUNT;
use tokio::sync::Mutex;

use super::{
    ScanBackend,
    download::{Download, Source},
    probe::{PROBE_TIMEOUT, probe_gateways},
    scanner::{ScanInput, run_scanner},
};
use crate::{
    context::Context,
    error::{Result, WalletError},
    fence_tracker::FenceState,
    gateways::{Gateway, fail_over},
    store::{Cursor, SyncState},
};

/// The most gateways that a round asks while their answers are fresh.
const PROBED_GATEWAY_COUNT: usize = 4;
/// How many segments the download may be ahead of the scanner.
const QUEUE_LENGTH: usize = 8;
/// The shortest pause after a download. It doubles until it covers the rest of the scan.
const MIN_PAUSE: Duration = Duration::from_millis(32);
/// After this long without a new block, a load balancer gets the chance to pick other machines.
const RECONNECT_EPOCH_COUNT: u32 = 5;

/// What the syncs of one process share. All times are monotonic.
#[derive(Default)]
pub(super) struct SyncTimes {
    /// When the last successful sync started, and when the last successful poll ended.
    last_start: Option<Duration>,
    last_poll_end: Option<Duration>,
    /// No request starts before this time.
    pause_end: Duration,
    /// The newest stored height, and when it was reached or the gateways were last reconnected.
    last_progress: Option<(u64, Duration)>,
}

/// Returns the pause that hides `scan_duration`, which depends on what the wallet has found.
fn round_up_pause(scan_duration: Duration) -> Duration {
    let step_count = scan_duration
        .as_nanos()
        .div_ceil(MIN_PAUSE.as_nanos())
        .next_power_of_two();
    MIN_PAUSE
        .saturating_mul(step_count.try_into().unwrap_or(u32::MAX))
        .min(scan_duration + PROBE_TIMEOUT)
}

impl ScanBackend {
    /// Like [`Self::scan_to_tip`] after a new fence. It also waits for the pause, because the process
    /// may end next.
    pub(super) async fn scan_past_fence(&self) -> Result<SyncState> {
        self.run_with_fence(async {
            let (state, pause_end) = self.scan_to_tip().await;
            self.context.clock.sleep_until(pause_end).await;
            state
        })
        .await
    }

    /// Like [`Self::scan_next_blocks`], for a caller that runs the fence schedule.
    pub(super) async fn follow_chain(&self) -> Result<SyncState> {
        let fences = self.context.fences();
        // The first poll, or one after a gap, could end before the next scheduled fence.
        let is_stale = self.context.read_sync_state().await?.is_stale;
        let state = match is_stale && !fences.read(|state| state.has_failed) {
            true => self.run_with_fence(self.scan_next_blocks()).await,
            false => self.scan_next_blocks().await,
        };
        state.inspect_err(|_| fences.update(FenceState::record_failure))
    }

    /// Rule WALLET-3: a payer fetches a fence only if its clock calls the newest block old. Tells whether
    /// it has done so, and scanned.
    pub(super) async fn scan_if_outdated(&self) -> Result<bool> {
        let is_outdated = self.context.read_store(|store| store.is_anchor_outdated());
        let needs_fence = is_outdated.await? && !self.context.fences().is_polled();
        if needs_fence {
            self.scan_past_fence().await?;
        }
        Ok(needs_fence)
    }

    async fn run_with_fence(
        &self,
        scan: impl Future<Output = Result<SyncState>>,
    ) -> Result<SyncState> {
        let (context, question) = (&self.context, self.context.begin_question());
        let pause_end = self.sync_times.lock().await.pause_end;
        context.clock.sleep_until(pause_end).await;
        context.sync_with_fence(scan).await?;
        context.read_sync_state_for(question).await
    }

    /// Scans up to the newest block, updates the status of payments and resubmits pending ones.
    /// Also returns the end of the pause. Tasks that wait for the same earlier sync share the next.
    pub(super) async fn scan_to_tip(&self) -> (Result<SyncState>, Duration) {
        let called_at = self.context.clock.monotonic_time();
        let mut times = self.sync_times.lock().await;
        let state = if times.last_start.is_some_and(|start| start > called_at) {
            self.context.read_sync_state().await
        } else {
            self.run_sync(&mut times, None).await
        };
        (state, times.pause_end)
    }

    /// Like [`Self::scan_to_tip`], but first waits up to half an epoch for a new block. Call it in a
    /// loop to follow the chain; tasks that do so at once share their requests.
    pub(super) async fn scan_next_blocks(&self) -> Result<SyncState> {
        let called_at = self.context.clock.monotonic_time();
        let mut times = self.sync_times.lock().await;
        if times.last_poll_end.is_some_and(|end| end > called_at) {
            return self.context.read_sync_state().await;
        }
        let get_first_gateway = || self.context.gateways.list_by_preference().swap_remove(0);
        let (gateway, height) = (
            get_first_gateway(),
            self.context.read_cursor().await?.height(),
        );
        let wait = self.context.get_epoch_duration(1) / 2;
        let state = self.run_sync(&mut times, Some(wait)).await;
        // A gateway that answers at once without blocks must not cause a busy loop.
        let has_progress = times
            .last_progress
            .is_some_and(|(new_height, _)| new_height != height);
        if !has_progress && Arc::ptr_eq(&gateway, &get_first_gateway()) {
            self.context.clock.sleep_until(called_at + wait).await;
        }
        let state = state?;
        times.last_poll_end = Some(self.context.clock.monotonic_time());
        Ok(state)
    }

    async fn run_sync(&self, times: &mut SyncTimes, wait: Option<Duration>) -> Result<SyncState> {
        let (context, clock) = (&self.context, &self.context.clock);
        clock.sleep_until(times.pause_end).await;
        let started_at = clock.monotonic_time();
        let start = Some(context.read_cursor().await?).filter(|cursor| !cursor.needs_rescan);
        let start: Cursor = start.unwrap_or_default();
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        let download = async {
            let outcome =
                download_newest_blocks(context, Download::new(context, &start, sender), wait).await;
            Ok((outcome, clock.monotonic_time()))
        };
        let scanner = run_scanner(context, &start, receiver, self.on_progress.as_ref());
        let ((outcome, download_end), ()) = try_join(download, scanner).await?;
        let state = context.read_sync_state().await?;
        (context.fences()).record_read_height(state.height);
        times.pause_end = download_end + round_up_pause(clock.measure_since(download_end));

        match times.last_progress {
            Some((height, time)) if height == state.height => {
                if clock.measure_since(time) > context.get_epoch_duration(RECONNECT_EPOCH_COUNT) {
                    context
                        .gateways
                        .list_by_preference()
                        .iter()
                        .for_each(|gateway| gateway.client.transport().reconnect());
                    times.last_progress = Some((height, download_end));
                }
            }
            _ => times.last_progress = Some((state.height, download_end)),
        }
        if let Err(error) = outcome {
            return Err(context.confirm_conflict(error).await);
        }
        self.submitter
            .resubmit_transactions(state.timestamp_ms, times.pause_end)
            .await?;
        times.last_start = Some(started_at);
        Ok(state)
    }
}

fn get_max_lag(context: &Context) -> Duration {
    context.get_epoch_duration(MAX_MINT_LAG_EPOCH_COUNT as u32)
}

async fn download_newest_blocks(
    context: &Context,
    mut download: Download<'_>,
    wait: Option<Duration>,
) -> Result<()> {
    let final_height = context.fences().final_height();
    if let Some(wait) = wait {
        let gateway = &context.gateways.list_by_preference()[0];
        let source = Source {
            gateway,
            has_fallback: true,
        };
        if download.download_next_blocks(source, wait).await.is_err() {
            gateway.mark_failed();
        }
    }
    let (clock, gateways) = (&context.clock, context.gateways.list_by_preference());
    let healthy_count = gateways
        .iter()
        .filter(|gateway| gateway.is_healthy())
        .count();
    let preferred = &gateways[..healthy_count.clamp(1, PROBED_GATEWAY_COUNT)];
    let get_age = |download: &Download| {
        Duration::from_millis(clock.unix_time_ms().saturating_sub(download.timestamp_ms()))
    };
    let grace_period = context.get_epoch_duration(1) / 4;
    match run_round(
        context,
        &mut download,
        preferred,
        grace_period,
        gateways.len() > 1,
    )
    .await
    {
        Ok(())
            if download.height() >= final_height && get_age(&download) <= get_max_lag(context) =>
        {
            return Ok(());
        }
        Err(error) if gateways.len() == 1 => return Err(error),
        // The fastest gateways may be stale, or the download took long: wait for all of them.
        _ => {}
    }
    // After a long download, further rounds follow while each is faster than the one before.
    let mut last_duration = Duration::MAX;
    loop {
        let (started_at, timestamp_ms) = (clock.monotonic_time(), download.timestamp_ms());
        run_round(
            context,
            &mut download,
            &gateways,
            if last_duration == Duration::MAX {
                PROBE_TIMEOUT
            } else {
                grace_period
            },
            false,
        )
        .await?;
        let duration = clock.measure_since(started_at);
        if duration <= get_max_lag(context)
            || duration >= last_duration
            || download.timestamp_ms() == timestamp_ms
        {
            return Ok(());
        }
        last_duration = duration;
    }
}

/// Succeeds if the download reaches the claimed height of one of `gateways`, and no higher claim is
/// true. `grace_period` is how long after the first answer others still count.
async fn run_round(
    context: &Context,
    download: &mut Download<'_>,
    gateways: &[Arc<Gateway>],
    grace_period: Duration,
    has_next_round: bool,
) -> Result<()> {
    let (mut failures, mut claims, mut all_statuses) = (Vec::new(), Vec::new(), Vec::new());
    for (gateway, probe) in gateways
        .iter()
        .zip(probe_gateways(context, gateways, grace_period).await)
    {
        match probe {
            Ok((tip, statuses)) => {
                claims.push((gateway, tip));
                all_statuses.extend(statuses);
            }
            Err(fault) => failures.push(gateway.record_fault(fault)),
        }
    }
    if let Some(statuses) = all_statuses
        .into_iter()
        .max_by_key(|statuses| statuses.view)
    {
        download.queue_input(ScanInput::Statuses(statuses)).await;
    }
    claims.sort_by_key(|(_, tip)| Reverse(tip.height));
    let sources = claims
        .iter()
        .map(|(gateway, _)| Arc::clone(gateway))
        .collect();
    let (download, mut claim_index) = (&Mutex::new(download), 0);
    let outcome = fail_over(sources, |gateway| {
        let tip = claims[claim_index].1;
        claim_index += 1;
        // A gateway that is far behind is no replacement for a slow one.
        let is_next_current = claims.get(claim_index).is_some_and(|(_, next_tip)| {
            Duration::from_millis(
                tip.timestamp_ms
                    .min(context.clock.unix_time_ms())
                    .saturating_sub(next_tip.timestamp_ms),
            ) <= get_max_lag(context)
        });
        async move {
            let source = Source {
                gateway: &gateway,
                has_fallback: is_next_current || has_next_round,
            };
            let mut download = download.lock().await;
            download.download_to_tip(source, tip).await?;
            Ok(download.timestamp_ms())
        }
    });
    let timestamp_ms = outcome.await.map_err(|mut error| {
        if let WalletError::GatewaysFailed {
            failures: download_failures,
        } = &mut error
        {
            download_failures.append(&mut failures);
        }
        error
    })?;
    for (gateway, tip) in &claims {
        if Duration::from_millis(timestamp_ms.saturating_sub(tip.timestamp_ms))
            > get_max_lag(context)
        {
            gateway.mark_failed();
        }
    }
    Ok(())
}
