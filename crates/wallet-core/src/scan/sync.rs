//! Brings the store up to the newest certified block that any gateway holds.
//!
//! One round asks several gateways for their chain tips and for the status of all shards, then
//! downloads from the one that claims the most. A claim that its gateway cannot back with
//! certified blocks moves the download to the next. No request depends on what the wallet finds
//! (rule PRIV-3).

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_api::ChainTip;
use shardnote_protocol::{chain::ChainId, spend_context::MAX_MINT_LAG_EPOCH_COUNT};

use super::{ScanBackend, download::Source};
use crate::{
    error::{GatewayFault, Result, WalletError},
    gateways::{AttemptError, Gateway, fail_over},
    store::{ShardStatuses, SyncState},
};

/// The most gateways that a round asks while their answers are fresh.
const PROBED_GATEWAY_COUNT: usize = 4;
/// How long a gateway may take to report its tips.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// A gateway's claimed tip of the home shard, and its verified statuses.
type Probe = (ChainTip, Option<ShardStatuses>);

impl ScanBackend {
    /// Scans up to the newest block, updates the status of payments and resubmits pending ones.
    /// Progress is committed as it is made, so the future may be dropped at any point.
    pub(super) async fn scan_to_tip(&self) -> Result<SyncState> {
        let _guard = self.last_poll_end.lock().await;
        self.run_sync().await
    }

    /// Like [`Self::scan_to_tip`], but first waits up to half an epoch for a new block. Call it in a
    /// loop to follow the chain; tasks that do so at once share their requests.
    pub(super) async fn scan_next_blocks(&self) -> Result<SyncState> {
        let called_at = self.context.clock.monotonic_time();
        let mut last_poll_end = self.last_poll_end.lock().await;
        if last_poll_end.is_some_and(|end| end > called_at) {
            return self.context.read_sync_state().await;
        }
        let wait = self.context.get_epoch_duration(1) / 2;
        let gateway = &self.context.gateways.list_by_preference()[0];
        let has_new_blocks = match self.download_next_blocks(gateway, wait).await {
            Ok(has_new_blocks) => has_new_blocks,
            Err(AttemptError::Wallet(error)) => return Err(error),
            Err(AttemptError::Gateway(_)) => {
                gateway.mark_failed();
                false
            }
        };
        let state = self.run_sync().await;
        // A gateway that answers at once without blocks must not cause a busy loop.
        if !has_new_blocks && Arc::ptr_eq(gateway, &self.context.gateways.list_by_preference()[0]) {
            self.context.clock.sleep_until(called_at + wait).await;
        }
        let state = state?;
        *last_poll_end = Some(self.context.clock.monotonic_time());
        Ok(state)
    }

    /// Tells whether `gateway` served new blocks within `wait`.
    async fn download_next_blocks(
        &self,
        gateway: &Gateway,
        wait: Duration,
    ) -> Result<bool, AttemptError> {
        let cursor = self.read_start_cursor().await?;
        let request =
            (gateway.client).get_compact_blocks(self.context.shard(), cursor.height() + 1, wait);
        let timeout = wait + self.context.get_epoch_duration(1);
        let Some(segment) = gateway.await_with_timeout(timeout, request).await? else {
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
        let state = self.run_scan().await?;
        self.submitter
            .resubmit_transactions(state.timestamp_ms)
            .await?;
        Ok(state)
    }

    async fn run_scan(&self) -> Result<SyncState> {
        let gateways = self.context.gateways.list_by_preference();
        let healthy_count = gateways
            .iter()
            .filter(|gateway| gateway.is_healthy())
            .count();
        let preferred = &gateways[..healthy_count.clamp(1, PROBED_GATEWAY_COUNT)];
        let state = match self
            .run_round(
                preferred,
                self.context.get_epoch_duration(1) / 4,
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
        let mut failures = Vec::new();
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
                Err(fault) => failures.push(gateway.record_fault(fault)),
            }
        }
        if let Some(statuses) = all_statuses
            .into_iter()
            .max_by_key(|statuses| statuses.epoch)
        {
            self.context
                .write_store(move |store| {
                    store.write_shard_statuses(&statuses)?;
                    store.settle_payments()
                })
                .await?;
        }
        claims.sort_by_key(|(_, tip)| Reverse(tip.height));
        let sources = claims
            .iter()
            .map(|(gateway, _)| Arc::clone(gateway))
            .collect();
        let mut claim_index = 0;
        let download = fail_over(sources, |gateway| {
            let target_height = claims[claim_index].1.height;
            claim_index += 1;
            let has_fallback = claim_index < claims.len() || has_next_round;
            async move {
                let source = Source {
                    gateway: &gateway,
                    has_fallback,
                };
                self.download_blocks(source, target_height).await
            }
        });
        if let Err(mut error) = download.await {
            if let WalletError::GatewaysFailed {
                failures: download_failures,
            } = &mut error
            {
                download_failures.append(&mut failures);
            }
            return Err(error);
        }
        let state = self.context.read_sync_state().await?;
        for (gateway, tip) in &claims {
            if state.timestamp_ms.saturating_sub(tip.timestamp_ms) > self.max_lag_ms() {
                gateway.mark_failed();
            }
        }
        Ok(state)
    }

    /// Returns one result for each of `gateways`.
    async fn probe_gateways(
        &self,
        gateways: &[Arc<Gateway>],
        grace_period: Duration,
    ) -> Vec<Result<Probe, GatewayFault>> {
        let mut results = Vec::new();
        let mut probes = FuturesUnordered::new();
        for (index, gateway) in gateways.iter().enumerate() {
            results.push(Err(GatewayFault::Timeout(PROBE_TIMEOUT)));
            probes.push(async move { (index, self.probe_gateway(gateway).await) });
        }
        let mut deadline = self.context.clock.monotonic_time() + PROBE_TIMEOUT;
        while let Some(Some((index, result))) =
            self.context.clock.run_until(deadline, probes.next()).await
        {
            if result.is_ok() {
                deadline = deadline.min(self.context.clock.monotonic_time() + grace_period);
            }
            results[index] = result;
        }
        results
    }

    async fn probe_gateway(&self, gateway: &Gateway) -> Result<Probe, GatewayFault> {
        let client = &gateway.client;
        let (tips, status) = futures::join!(
            gateway.retry_while_overloaded(|| client.list_chain_tips()),
            gateway.retry_while_overloaded(|| client.get_network_status())
        );
        let home_chain = ChainId::Shard(self.context.shard());
        let home_tip = tips?.into_iter().find(|tip| tip.chain == home_chain);
        // Without the root, a gateway still serves same-shard payments.
        let status = status.ok();
        if let Some(status) = &status {
            status.verify(self.context.committees())?;
        }
        let home_tip = home_tip.ok_or(GatewayFault::Withheld {
            kind: "block",
            height: 1,
        })?;
        Ok((home_tip, status.map(ShardStatuses::new)))
    }

    fn max_lag_ms(&self) -> u64 {
        MAX_MINT_LAG_EPOCH_COUNT * self.context.genesis().timing.epoch_ms
    }
}
