//! Finds the chains that are behind. It reads only stored headers, so it causes no request (PRIV-3).

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    spend_context::{MAX_MINT_LAG_EPOCH_COUNT, compute_root_lag_ms},
};

use super::Store;
use crate::error::Result;

/// A chain that is more than 3 epochs behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainLag {
    pub chain: ChainId,
    pub lag_ms: u64,
}

impl Store<'_> {
    /// Returns the chains that delay payments between any two shards that are not pending.
    pub fn list_all_lagging_chains(&self) -> Result<Vec<ChainLag>> {
        let (genesis, statuses) = (&self.account.genesis, self.read_shard_statuses()?);
        self.list_lagging_chains(statuses.iter().flat_map(|s| s.list_active_shards(genesis)))
    }

    /// Returns the chains that delay payments between `shards` and other shards. A shard's mints
    /// reach the root through its zone, so a zone all of whose shards lag is named in their place.
    pub fn list_lagging_chains(
        &self,
        shards: impl Iterator<Item = ShardId>,
    ) -> Result<Vec<ChainLag>> {
        let Some(statuses) = self.read_shard_statuses()? else {
            return Ok(Vec::new());
        };
        let genesis = &self.account.genesis;
        let max_lag_ms = MAX_MINT_LAG_EPOCH_COUNT * genesis.timing.epoch_ms;
        let cursor = self.read_cursor()?;
        let lag_ms = (cursor.header.as_ref()).map_or(0, |header| {
            compute_root_lag_ms(header, statuses.timestamp_ms, statuses.active_time_ms)
        });
        if lag_ms > max_lag_ms {
            return Ok(vec![ChainLag {
                chain: ChainId::Root,
                lag_ms,
            }]);
        }
        let get_lag_ms =
            |shard| statuses.get_lag_at_ms(shard, cursor.header.as_ref(), genesis.timing.epoch_ms);
        let is_lagging = |shard: &ShardId| get_lag_ms(*shard) > max_lag_ms;
        let get_zone = |shard| {
            genesis
                .get_shard(shard)
                .map(|shard| ChainId::Zone(shard.zone))
        };
        let mut lags: Vec<ChainLag> = Vec::new();
        for shard in shards.filter(is_lagging) {
            let zone = get_zone(shard);
            let siblings: Vec<_> = genesis
                .list_shards()
                .filter(|other| get_zone(*other) == zone)
                .collect();
            // The wallet reads its own shard's blocks, so it knows whether that shard itself is stalled.
            let is_shard_running = shard == self.account.shard
                && statuses.timestamp_ms <= cursor.timestamp_ms() + max_lag_ms;
            let is_zone_lagging =
                siblings.iter().all(is_lagging) && (siblings.len() > 1 || is_shard_running);
            let chain = zone
                .filter(|_| is_zone_lagging)
                .unwrap_or(ChainId::Shard(shard));
            if lags.iter().all(|lag| lag.chain != chain) {
                lags.push(ChainLag {
                    chain,
                    lag_ms: get_lag_ms(shard),
                });
            }
        }
        Ok(lags)
    }
}
