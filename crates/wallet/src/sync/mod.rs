//! Brings the store up to the newest certified block that any gateway holds.
//!
//! One round asks several gateways for their chain tips and for the status of all shards, then
//! downloads from the one that claims the most. A claim that its gateway cannot back with
//! certified blocks moves the download to the next. No request depends on what the wallet finds
//! (rule PRIV-3).

mod apply;
mod download;
mod scan;

use std::{
    cmp::Reverse,
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_api::ChainTip;
use shardnote_protocol::{chain::ChainId, genesis::Genesis};
use tokio::time::{Instant, timeout_at};

use self::download::{DownloadError, Source};
use crate::{
    Wallet,
    error::{Result, WalletError},
    gateways::{FaultLog, Gateway, GatewayFault, await_with_timeout, retry_while_overloaded},
    store::{Cursor, ShardStatuses},
};

/// The most gateways that a round asks while their answers are fresh.
const PROBED_GATEWAY_COUNT: usize = 4;
/// How long a gateway may take to report its tips.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// Rule WALLET-3: a chain that lags by more epochs is behind.
pub(crate) const MAX_LAG_EPOCH_COUNT: u64 = 3;

/// The progress of a download, in blocks of the home shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncProgress {
    pub start_height: u64,
    pub height: u64,
    pub target_height: u64,
}

/// The newest scanned block of the home shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncState {
    pub height: u64,
    pub timestamp_ms: u64,
    /// How old the block is by this machine's clock.
    pub age_ms: u64,
    /// Whether that is more than `refund_timeout`: the shard or all gateways are stalled, and
    /// the balance may lack newer payments.
    pub is_stale: bool,
    /// Set if more payments may be waiting than a light wallet's schedule has retrieved (rule
    /// LIGHT-4). It is the age of the oldest block that [`crate::Schedule`]'s lookback must cover.
    pub backlog_age_ms: Option<u64>,
}

/// Lets one task of a process download at a time. It holds the end of the last poll.
pub(crate) type SyncLock = tokio::sync::Mutex<Option<Instant>>;

/// A gateway's claimed tip of the home shard, and its verified statuses.
type Probe = (ChainTip, Option<ShardStatuses>);

/// Returns the time until the next multiple of `interval` since the process's first call. A pause
/// of fixed length would show gateways how long the previous sync took to apply its payments.
fn get_delay_until_tick(interval: Duration) -> Duration {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let phase_ns = ORIGIN.elapsed().as_nanos() % interval.as_nanos().max(1);
    interval - Duration::from_nanos(phase_ns as u64)
}

impl SyncState {
    pub(crate) fn new(genesis: &Genesis, cursor: &Cursor) -> Self {
        let now = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        let timestamp_ms = cursor.timestamp_ms().max(genesis.timestamp_ms);
        let age_ms = (now.as_millis() as u64).saturating_sub(timestamp_ms);
        Self {
            height: cursor.height(),
            timestamp_ms,
            age_ms,
            is_stale: age_ms > genesis.timing.refund_timeout_ms,
            backlog_age_ms: None,
        }
    }
}

impl Wallet {
    /// Scans up to the newest block, updates the status of payments and resubmits pending ones.
    /// Progress is committed as it is made, so the future may be dropped at any point.
    pub async fn sync(&self) -> Result<SyncState> {
        let _guard = self.0.sync_lock.lock().await;
        self.run_sync().await
    }

    /// Like [`Self::sync`], but first waits up to half an epoch for a new block. Call it in a
    /// loop to follow the chain; tasks that do so at once share their requests.
    pub async fn poll_chain(&self) -> Result<SyncState> {
        let called_at = Instant::now();
        let mut last_poll_end = self.0.sync_lock.lock().await;
        if last_poll_end.is_some_and(|end| end > called_at) {
            return self.read_sync_state().await;
        }
        let wait = self.get_epoch_duration(1) / 2;
        if self.is_light() {
            tokio::time::sleep(get_delay_until_tick(wait)).await;
            let state = self.run_sync().await?;
            *last_poll_end = Some(Instant::now());
            return Ok(state);
        }
        let gateway = &self.0.gateways.list_by_preference()[0];
        let has_new_blocks = match self.download_next_blocks(gateway, wait).await {
            Ok(has_new_blocks) => has_new_blocks,
            Err(DownloadError::Wallet(error)) => return Err(error),
            Err(DownloadError::Gateway(_)) => {
                gateway.mark_failed();
                false
            }
        };
        let state = self.run_sync().await;
        // A gateway that answers at once without blocks must not cause a busy loop.
        if !has_new_blocks && Arc::ptr_eq(gateway, &self.0.gateways.list_by_preference()[0]) {
            tokio::time::sleep_until(called_at + wait).await;
        }
        let state = state?;
        *last_poll_end = Some(Instant::now());
        Ok(state)
    }

    /// Tells whether `gateway` served new blocks within `wait`.
    async fn download_next_blocks(
        &self,
        gateway: &Gateway,
        wait: Duration,
    ) -> std::result::Result<bool, DownloadError> {
        let cursor = self.read_cursor().await?;
        let request = (gateway.client).get_compact_blocks(self.shard(), cursor.height() + 1, wait);
        let timeout = wait + self.get_epoch_duration(1);
        let Some(segment) = await_with_timeout(timeout, request).await? else {
            return Ok(false);
        };
        let source = Source {
            gateway,
            has_fallback: true,
        };
        self.apply_segment(source, &cursor, segment, &|_| {})
            .await?;
        Ok(true)
    }

    async fn run_sync(&self) -> Result<SyncState> {
        let state = match self.is_light() {
            true => match self.run_light_sync().await {
                // A submission needs only one gateway, and its anchor expires meanwhile.
                Err(error) if error.is_gateway_failure() => {
                    let state = self.read_sync_state().await?;
                    (self.resubmit_transactions(state.timestamp_ms + state.age_ms)).await?;
                    return Err(error);
                }
                result => result?,
            },
            false => self.run_scan().await?,
        };
        self.resubmit_transactions(state.timestamp_ms).await?;
        Ok(state)
    }

    pub(crate) async fn run_scan(&self) -> Result<SyncState> {
        let gateways = self.0.gateways.list_by_preference();
        let healthy_count = gateways
            .iter()
            .filter(|gateway| gateway.is_healthy())
            .count();
        let preferred = &gateways[..healthy_count.clamp(1, PROBED_GATEWAY_COUNT)];
        let state = match self
            .run_round(
                preferred,
                self.get_epoch_duration(1) / 4,
                gateways.len() > 1,
            )
            .await
        {
            Ok(state) if state.age_ms <= self.max_lag_ms() => state,
            // The fastest gateways may be stale, or the download took long: wait for all of them.
            Ok(_) => self.run_round(&gateways, PROBE_TIMEOUT, false).await?,
            Err(WalletError::GatewaysFailed { .. }) if gateways.len() > 1 => {
                self.run_round(&gateways, PROBE_TIMEOUT, false).await?
            }
            Err(error) => return Err(error),
        };
        Ok(state)
    }

    /// Succeeds if the wallet reaches the claimed height of one of `gateways`, and no higher
    /// claim is true. `grace_period` is how long after the first answer others still count.
    async fn run_round(
        &self,
        gateways: &[Arc<Gateway>],
        grace_period: Duration,
        has_next_round: bool,
    ) -> Result<SyncState> {
        let mut faults = FaultLog::default();
        let mut claims = Vec::new();
        let mut all_statuses = Vec::new();
        for (gateway, probe) in gateways
            .iter()
            .zip(self.probe_gateways(gateways, grace_period).await)
        {
            match probe {
                Ok((tip, statuses)) => {
                    claims.push((gateway, tip));
                    all_statuses.extend(statuses);
                }
                Err(fault) => faults.record_fault(gateway, &fault),
            }
        }
        if let Some(statuses) = all_statuses
            .into_iter()
            .max_by_key(|statuses| statuses.epoch)
        {
            self.write_store(move |store| {
                store.write_shard_statuses(&statuses)?;
                store.settle_payments()
            })
            .await?;
        }
        claims.sort_by_key(|(_, tip)| Reverse(tip.height));
        for (claim_index, (gateway, tip)) in claims.iter().enumerate() {
            let source = Source {
                gateway,
                has_fallback: claim_index + 1 < claims.len() || has_next_round,
            };
            match self.download_blocks(source, tip.height).await {
                Ok(()) => {
                    let state = self.read_sync_state().await?;
                    for (gateway, tip) in &claims {
                        if state.timestamp_ms.saturating_sub(tip.timestamp_ms) > self.max_lag_ms() {
                            gateway.mark_failed();
                        }
                    }
                    return Ok(state);
                }
                Err(DownloadError::Gateway(fault)) => faults.record_fault(gateway, &fault),
                Err(DownloadError::Wallet(error)) => return Err(error),
            }
        }
        Err(faults.into_error())
    }

    /// Returns one result for each of `gateways`.
    async fn probe_gateways(
        &self,
        gateways: &[Arc<Gateway>],
        grace_period: Duration,
    ) -> Vec<std::result::Result<Probe, GatewayFault>> {
        let mut results = Vec::new();
        let mut probes = FuturesUnordered::new();
        for (index, gateway) in gateways.iter().enumerate() {
            results.push(Err(GatewayFault::Timeout(PROBE_TIMEOUT)));
            probes.push(async move { (index, self.probe_gateway(gateway).await) });
        }
        let mut deadline = Instant::now() + PROBE_TIMEOUT;
        while let Ok(Some((index, result))) = timeout_at(deadline, probes.next()).await {
            if result.is_ok() {
                deadline = deadline.min(Instant::now() + grace_period);
            }
            results[index] = result;
        }
        results
    }

    async fn probe_gateway(&self, gateway: &Gateway) -> std::result::Result<Probe, GatewayFault> {
        let client = &gateway.client;
        let (tips, status) = tokio::join!(
            retry_while_overloaded(|| client.list_chain_tips()),
            retry_while_overloaded(|| client.get_network_status())
        );
        let home_chain = ChainId::Shard(self.shard());
        let home_tip = tips?.into_iter().find(|tip| tip.chain == home_chain);
        // Without the root, a gateway still serves same-shard payments.
        let status = status.ok();
        if let Some(status) = &status {
            status.verify(self.committees())?;
        }
        let home_tip = home_tip.ok_or(GatewayFault::Withheld {
            kind: "block",
            height: 1,
        })?;
        Ok((home_tip, status.map(ShardStatuses::new)))
    }

    fn max_lag_ms(&self) -> u64 {
        MAX_LAG_EPOCH_COUNT * self.genesis().timing.epoch_ms
    }

    pub(crate) async fn read_cursor(&self) -> Result<Cursor> {
        self.read_store(|store| store.read_cursor()).await
    }

    /// Returns the state as of the last [`Self::sync`], without a request.
    pub async fn read_sync_state(&self) -> Result<SyncState> {
        self.read_store(|store| {
            let state = SyncState::new(&store.account.genesis, &store.read_cursor()?);
            let backlog_age_ms = (store.read_backlog_timestamp_ms()?)
                .map(|timestamp_ms| state.timestamp_ms.saturating_sub(timestamp_ms));
            Ok(SyncState {
                backlog_age_ms,
                ..state
            })
        })
        .await
    }
}
