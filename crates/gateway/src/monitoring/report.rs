//! The state of the network as one gateway sees it. The status page and the metrics render it.

use futures::future::join_all;
use serde::Serialize;
use shardnote_api::{NodeMode, NodeStatus};
use shardnote_protocol::amount::Amount;
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::genesis::{Genesis, QUORUM_SIZE};
use shardnote_protocol::header::{ShardStatus, Summary};

use super::activity::{RecentActivity, SettlementLatency, WINDOW_EPOCHS};
use super::{Monitor, get_age_ms};
use crate::archive::Archive;
use crate::committee::Committee;
use crate::reads::read_network_status;

/// The body of `/status.json`.
#[derive(Serialize)]
pub struct StatusReport {
    pub network_name: String,
    pub network_id: NetworkId,
    pub network_kind: &'static str,
    pub epoch_ms: u64,
    /// The period that throughput and latency cover.
    pub window_ms: u64,
    pub chains: Vec<ChainReport>,
    pub transactions_per_second: f64,
    pub settlement_latency: Option<SettlementLatency>,
    pub batches: BatchReport,
    /// `None` until the first root block arrives.
    pub supply: Option<SupplyReport>,
}

#[derive(Serialize)]
pub struct ChainReport {
    pub chain: ChainId,
    /// The nearest followed ancestor.
    pub parent: Option<ChainId>,
    pub health: Health,
    pub height: u64,
    pub block_age_ms: u64,
    pub transaction_count: u64,
    pub transactions_per_second: f64,
    /// The number of nodes that say that they vote and have a recent block.
    pub voting_count: usize,
    /// By signer index.
    pub nodes: Vec<NodeState>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// The chain advances and every node votes.
    Healthy,
    /// The chain advances, and a quorum but not every node votes.
    Degraded,
    /// The chain has no recent block, or less than a quorum votes.
    Stalled,
}

/// A node by its own account, which nothing authenticates.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Voting,
    /// The node catches up, or its newest block is far behind the gateway's.
    Behind,
    DiskFull,
    Unreachable,
}

/// The batches at each stage of settlement.
#[derive(Serialize)]
pub struct BatchReport {
    pub awaiting_certification: u64,
    pub awaiting_decision: u64,
    /// Decided, and not yet minted by every shard.
    pub awaiting_mint: u64,
    pub decided_total: u64,
    /// Decided with the receipts of at least one shard refunded.
    pub refunded_total: u64,
}

/// The supply check, recomputed from the newest root block.
#[derive(Serialize)]
pub struct SupplyReport {
    pub is_conserved: bool,
    pub genesis_supply: Amount,
    pub clear_total: Amount,
    pub private_total: Amount,
}

impl StatusReport {
    pub(super) async fn collect(monitor: &Monitor) -> Self {
        let genesis = &monitor.archive.genesis;
        let committees: Vec<_> = monitor
            .archive
            .list_chains()
            .map(|chain| monitor.committees.get_committee(chain))
            .collect();
        let node_statuses =
            join_all(committees.iter().map(|committee| query_nodes(committee))).await;
        let activity = monitor.activity.lock().expect("no update panics").clone();
        let chains: Vec<_> = monitor
            .archive
            .list_chains()
            .zip(node_statuses)
            .map(|(chain, statuses)| ChainReport::new(monitor, &activity, chain, &statuses))
            .collect();
        let archive = monitor.archive.clone();
        let compute = move || {
            let has_root_block = archive.get_state(ChainId::Root).height() > 0;
            let status = has_root_block
                .then(|| read_network_status(&archive).ok())
                .flatten();
            (
                status.map(|status| SupplyReport::new(&archive.genesis, &status.shards)),
                activity.compute_settlement_latency(),
            )
        };
        let (supply, settlement_latency) = tokio::task::spawn_blocking(compute)
            .await
            .unwrap_or_default();
        Self {
            network_name: genesis.name.clone(),
            network_id: *genesis.id(),
            network_kind: genesis.kind.name(),
            epoch_ms: genesis.timing.epoch_ms,
            window_ms: genesis.timing.epoch_ms * WINDOW_EPOCHS,
            transactions_per_second: chains
                .iter()
                .map(|chain| chain.transactions_per_second)
                .sum(),
            chains,
            settlement_latency,
            batches: BatchReport::new(&monitor.archive),
            supply,
        }
    }
}

async fn query_nodes(committee: &Committee) -> Vec<Option<NodeStatus>> {
    let queries = committee
        .clients
        .iter()
        .map(|client| tokio::time::timeout(committee.epoch, client.get_status()));
    join_all(queries)
        .await
        .into_iter()
        .map(|status| status.ok()?.ok())
        .collect()
}

impl ChainReport {
    fn new(
        monitor: &Monitor,
        activity: &RecentActivity,
        chain: ChainId,
        statuses: &[Option<NodeStatus>],
    ) -> Self {
        let tip = monitor.archive.get_tip(chain);
        let max_lag_ms = super::STALL_EPOCHS * monitor.archive.genesis.timing.epoch_ms;
        let get_node_state = |status: &Option<NodeStatus>| match status {
            None => NodeState::Unreachable,
            Some(NodeStatus {
                mode: NodeMode::DiskFull,
                ..
            }) => NodeState::DiskFull,
            Some(NodeStatus {
                mode: NodeMode::Voting,
                timestamp_ms,
                ..
            }) if tip.timestamp_ms.saturating_sub(*timestamp_ms) <= max_lag_ms => NodeState::Voting,
            Some(_) => NodeState::Behind,
        };
        let nodes: Vec<_> = statuses.iter().map(get_node_state).collect();
        let voting_count = nodes
            .iter()
            .filter(|&&state| state == NodeState::Voting)
            .count();
        let health = if voting_count < QUORUM_SIZE || monitor.is_stalled(tip.timestamp_ms) {
            Health::Stalled
        } else if voting_count < nodes.len() {
            Health::Degraded
        } else {
            Health::Healthy
        };
        let block_age_ms = get_age_ms(tip.timestamp_ms);
        Self {
            chain,
            parent: monitor.archive.genesis.get_parent(chain).map(|parent| {
                if monitor.archive.is_followed(parent) {
                    parent
                } else {
                    ChainId::Root
                }
            }),
            health,
            height: tip.height,
            block_age_ms,
            transaction_count: monitor.archive.get_state(chain).transaction_count,
            transactions_per_second: activity.compute_throughput(chain, block_age_ms),
            voting_count,
            nodes,
        }
    }
}

impl BatchReport {
    fn new(archive: &Archive) -> Self {
        let (mut burned_count, mut certified_count, mut minted_count) = (0u64, 0u64, u64::MAX);
        let root = archive.get_state(ChainId::Root);
        for chain in archive.list_chains() {
            match (
                chain,
                archive
                    .get_state(chain)
                    .header
                    .as_ref()
                    .map(|header| &header.summary),
            ) {
                (_, Some(Summary::Shard(summary))) => {
                    burned_count += summary.batch_count;
                    minted_count = minted_count.min(summary.minted_seal.leaf_count);
                }
                (ChainId::Shard(_), _) => minted_count = 0,
                (_, Some(Summary::Zone(summary))) => certified_count += summary.batch_count,
                _ => {}
            }
        }
        let decided_count = root.frontier.leaf_count();
        // The followers are independent, so a parent's count can be ahead of its children's.
        Self {
            awaiting_certification: burned_count.saturating_sub(certified_count.max(decided_count)),
            awaiting_decision: certified_count.saturating_sub(decided_count),
            awaiting_mint: decided_count.saturating_sub(minted_count),
            decided_total: decided_count,
            refunded_total: root.refunded_batch_count,
        }
    }
}

impl SupplyReport {
    fn new(genesis: &Genesis, shards: &[ShardStatus]) -> Self {
        let clear_total: i128 = shards
            .iter()
            .map(|status| i128::from(status.clear_total))
            .sum();
        let private_total: i128 = shards
            .iter()
            .map(|status| i128::from(status.net_shielded))
            .sum();
        let convert_amount = |value: i128| Amount(value.clamp(0, u64::MAX.into()) as u64);
        Self {
            is_conserved: private_total >= 0
                && clear_total + private_total == genesis.supply().into(),
            genesis_supply: Amount(genesis.supply()),
            clear_total: convert_amount(clear_total),
            private_total: convert_amount(private_total),
        }
    }
}
