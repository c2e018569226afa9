//! The shard's blocks at which wallets refuse cross-shard payments (rule WALLET-3).
//!
//! A transaction with such an anchor stays within the shard, or its payer has allowed the delay.

use shardnote_protocol::{
    compact::NetworkStatus,
    header::Header,
    spend_context::{MAX_MINT_LAG_EPOCH_COUNT, compute_root_lag_ms, compute_shard_lag_ms},
};
use std::{collections::VecDeque, ops::Range, sync::Arc};

/// A transaction that is anchored in an older range counts as one that must settle in time.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct LaggingAnchors {
    /// The newest that the zone has relayed.
    pub root_status: Option<Arc<NetworkStatus>>,
    height_ranges: VecDeque<Range<u64>>,
}

impl LaggingAnchors {
    /// Records the next finalized block of the shard. The oldest batch that its zone lacks has
    /// `zone_age_ms`, which shows the lag also while the root sends no status.
    pub fn record_block(&mut self, header: &Header, zone_age_ms: u64, epoch_ms: u64) {
        let lag_ms = self
            .compute_lag_ms(header, epoch_ms)
            .unwrap_or(0)
            .max(zone_age_ms);
        if lag_ms <= MAX_MINT_LAG_EPOCH_COUNT * epoch_ms {
            return;
        }
        match self.height_ranges.back_mut() {
            Some(range) if range.end == header.height => range.end += 1,
            _ => (self.height_ranges).push_back(header.height..header.height + 1),
        }
        if self.height_ranges.len() > MAX_RANGE_COUNT {
            self.height_ranges.pop_front();
        }
    }

    pub fn contains_height(&self, anchor_height: u64) -> bool {
        (self.height_ranges.iter()).any(|range| range.contains(&anchor_height))
    }

    /// Returns the larger of the root's lag and this shard's, as a wallet at `header` sees them.
    fn compute_lag_ms(&self, header: &Header, epoch_ms: u64) -> Option<u64> {
        let (status, (shard, _)) = (self.root_status.as_ref()?, header.shard_summary()?);
        let root = &status.proof.header;
        let (timestamp_ms, active_time_ms) = (root.context.timestamp_ms, root.active_time_ms()?);
        let shard_status = status.shards.get(usize::from(shard.0))?;
        let shard_lag_ms = compute_shard_lag_ms(header, shard_status, active_time_ms, epoch_ms);
        Some(shard_lag_ms.max(compute_root_lag_ms(header, timestamp_ms, active_time_ms)))
    }
}
