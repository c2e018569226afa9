//! What the members of one shard can do.

use shardnote_protocol::chain::ChainId;
use shardnote_protocol::spend_context::MAX_MINT_LAG_EPOCH_COUNT;

use crate::ChainCondition::{Stalled, Unreachable};
use crate::{NetworkObservation, ShardObservation};

/// What the members of a shard can do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ShardService {
    /// The shard saves no block, or no gateway can serve its wallets.
    Stopped,
    /// The shard advances, but its payments to and from other shards do not settle in time.
    OwnShardOnly,
    Refusing,
    /// The observer reaches too few of its nodes and gateways.
    Unknown,
    Working,
}

impl NetworkObservation {
    /// Whether `shard` finalizes blocks, if the observer can tell.
    pub(crate) fn check_shard_advances(&self, shard: &ShardObservation) -> Option<bool> {
        match self.get_condition(shard.chain()) {
            Some(condition) => Some(condition != Stalled),
            None => match self.gateway_progress.get(&shard.chain()) {
                // Either the shard has just stopped, or the asked gateways are cut off from it.
                Some(false) if self.time.is_recent(shard.tip) => None,
                None if self.time.is_recent(shard.tip) => Some(true),
                has_progress => has_progress.copied(),
            },
        }
    }

    /// Whether no gateway of the network receives blocks of `shard`, although it may advance.
    pub(crate) fn lacks_gateway(&self, shard: &ShardObservation) -> bool {
        self.has_asked_all_gateways
            && self.check_shard_advances(shard) != Some(false)
            && self.gateway_progress.get(&shard.chain()) != Some(&true)
    }

    /// Rule WALLET-3: whether wallets refuse payments between `shard` and others for its mint lag.
    pub(crate) fn is_minting_late(&self, shard: &ShardObservation) -> bool {
        shard.mint_lag_ms > MAX_MINT_LAG_EPOCH_COUNT * self.time.epoch_ms
    }

    /// Whether `chain` is a shard whose payments to and from other shards are known to settle.
    pub fn is_settling(&self, chain: ChainId) -> bool {
        let shards = self.ledger.iter().flat_map(|ledger| &ledger.shards);
        (shards.filter(|shard| shard.chain() == chain)).any(|shard| {
            matches!(
                self.assess_shard(shard),
                ShardService::Working | ShardService::Refusing
            )
        })
    }

    pub(crate) fn assess_shard(&self, shard: &ShardObservation) -> ShardService {
        let chain = shard.chain();
        let is_parent_stalled = [shard.zone, ChainId::Root]
            .into_iter()
            .any(|parent| self.get_condition(parent) == Some(Stalled));
        let is_refusing = (self.committees.get(&chain)).is_some_and(|entry| entry.is_refusing)
            || self.is_reported_by_majority("refusing_payments", chain);
        let lacks_seal = !self.gateways.is_empty()
            && (self.gateways.iter())
                .all(|(_, health)| health.lists_subject("seal_missing", chain));
        match self.check_shard_advances(shard) {
            Some(false) => ShardService::Stopped,
            _ if self.lacks_gateway(shard) || lacks_seal => ShardService::Stopped,
            None => ShardService::Unknown,
            _ if self.get_condition(chain) == Some(Unreachable) => ShardService::Unknown,
            _ if is_parent_stalled
                || self.is_root_old()
                || self.time.is_old(shard.tip)
                || self.is_minting_late(shard) =>
            {
                ShardService::OwnShardOnly
            }
            _ if is_refusing => ShardService::Refusing,
            _ => ShardService::Working,
        }
    }
}
