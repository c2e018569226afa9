//! The state of the network as one gateway sees it. The status page and the metrics render it.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde::Serialize;
use shardnote_api::health::HealthSource;
use shardnote_health::{
    ChainCondition, CommitteeHealth, Health, LedgerObservation, NetworkObservation, NodeState,
    Observer, Problem, Summary, assess_committee, assess_network, summarize_chain,
    summarize_network,
};
use shardnote_protocol::amount::Amount;
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::header::Summary as BlockSummary;

use super::activity::{RecentActivity, SettlementLatency};
use super::node_probe::NodeProbe;
use super::{Monitor, get_age_ms};
use crate::ledger::Ledger;

/// The body of `/status.json`.
#[derive(Serialize)]
pub struct StatusReport {
    /// What members can do now.
    pub summary: Summary,
    pub network_name: String,
    pub network_id: NetworkId,
    pub network_kind: &'static str,
    pub epoch_ms: u64,
    /// The period that throughput and latency cover.
    pub window_ms: u64,
    /// The problems of the network, the most severe first.
    pub problems: Vec<Problem>,
    /// The problems of this gateway.
    pub gateway: Health,
    /// The public operators. `None` until each has answered or failed.
    pub operators: Option<Vec<OperatorReport>>,
    /// The number of chains in the network, of which `chains` has the followed ones.
    pub chain_count: usize,
    pub chains: Vec<ChainReport>,
    pub transactions_per_second: f64,
    pub settlement_latency: Option<SettlementLatency>,
    pub batches: BatchReport,
    /// `None` until the first root block arrives.
    pub supply: Option<SupplyReport>,
}

#[derive(Serialize)]
pub struct OperatorReport {
    pub name: String,
    /// One of its gateways serves light wallets.
    pub is_serving: bool,
}

#[derive(Serialize)]
pub struct ChainReport {
    pub chain: ChainId,
    /// The nearest followed ancestor.
    pub parent: Option<ChainId>,
    pub health: ChainCondition,
    pub summary: Summary,
    /// The chain is a shard whose payments to and from other shards settle.
    pub is_settling: bool,
    pub height: u64,
    pub block_age_ms: u64,
    pub transaction_count: u64,
    pub transactions_per_second: f64,
    /// The number of nodes that say that they vote and have a recent block.
    pub voting_count: usize,
    /// Those of them that hold the whole history.
    pub ready_count: usize,
    /// By signer index.
    pub nodes: Vec<NodeState>,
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
    /// 0 if the private pool is negative.
    pub private_total: Amount,
    /// The used part of the receipt tree, from 0 to 1.
    pub tree_fill: f64,
}

impl StatusReport {
    pub(super) async fn collect(monitor: &Monitor) -> Self {
        let genesis = &monitor.ledger.genesis;
        let activity = monitor.activity.lock().expect("no update panics").clone();
        let (ledger, time) = (monitor.ledger.clone(), monitor.get_time());
        let now_ms = time.now_ms;
        let window_ms = activity.measure_window_ms(now_ms);
        let compute = move || {
            let has_root_block = ledger.get_state(ChainId::Root).height() > 0;
            let status = has_root_block
                .then(|| ledger.read_newest_status().ok())
                .flatten();
            (
                status.and_then(|status| LedgerObservation::new(&ledger.genesis, &status)),
                activity.compute_settlement_latency(now_ms),
                activity,
            )
        };
        let (ledger, settlement_latency, activity) = tokio::task::spawn_blocking(compute)
            .await
            .unwrap_or_else(|_| (None, None, RecentActivity::new(time.epoch_ms)));
        let running_chains = Vec::from_iter(monitor.ledger.list_running_chains());
        let gateway_progress = (running_chains.iter().copied())
            .map(|chain| (chain, time.is_recent(monitor.observe_chain(chain).head)))
            .collect();
        let assessments = (running_chains.iter().copied())
            .map(|chain| assess_chain(monitor, ledger.as_ref(), chain));
        let committees: BTreeMap<_, _> = join_all(assessments).await.into_iter().collect();
        let (supply, gateway) = (
            ledger.as_ref().map(SupplyReport::new),
            monitor.assess_health(),
        );
        let operators = monitor.operators.list_answers(&gateway);
        let mut gateways =
            Vec::from_iter(operators.iter().flatten().flat_map(|(name, answers)| {
                answers.iter().map(|health| (name.clone(), health.clone()))
            }));
        if gateways.is_empty() {
            gateways.push(("this gateway".into(), gateway.clone()));
        }
        let observation = NetworkObservation {
            observer: Observer::Gateway {
                operator: monitor.operators.own_name().cloned(),
            },
            shards_without_fences: Default::default(),
            time,
            ledger,
            committees,
            gateways,
            operators,
            gateway_progress,
            has_asked_all_gateways: false,
        };
        let health = assess_network(&observation);
        let chains: Vec<_> = (running_chains.iter().copied())
            .map(|chain| ChainReport::new(monitor, &activity, chain, &observation, &health))
            .collect();
        let report_operator = |name: &String| OperatorReport {
            name: name.clone(),
            is_serving: observation
                .list_failed_operators()
                .all(|failed| failed != name),
        };
        Self {
            summary: summarize_network(&observation, &health),
            operators: (observation.operators.as_ref())
                .map(|operators| operators.keys().map(report_operator).collect()),
            problems: health.problems,
            gateway,
            network_name: genesis.name.clone(),
            network_id: *genesis.id(),
            network_kind: genesis.kind.name(),
            epoch_ms: genesis.timing.epoch_ms,
            window_ms,
            chain_count: genesis.list_chains().count()
                - (monitor.ledger.list_chains().count()).saturating_sub(running_chains.len()),
            transactions_per_second: chains
                .iter()
                .map(|chain| chain.transactions_per_second)
                .sum(),
            chains,
            settlement_latency,
            batches: BatchReport::new(&monitor.ledger),
            supply,
        }
    }
}

async fn assess_chain(
    monitor: &Monitor,
    ledger: Option<&LedgerObservation>,
    chain: ChainId,
) -> (ChainId, CommitteeHealth) {
    let (time, followed) = (monitor.get_time(), monitor.observe_chain(chain));
    // The archive can be behind, because it may reach too few nodes of a chain that advances.
    let own_tip = followed.head.max(followed.certified_tip);
    let cited_tip = ledger.and_then(|ledger| ledger.find_tip(chain));
    let tip =
        cited_tip.filter(|tip| time.is_recent(*tip) && tip.timestamp_ms > own_tip.timestamp_ms);
    let probes = monitor.get_chain_monitor(chain).probes.iter().cloned();
    let reports = join_all(probes.map(NodeProbe::fetch_health)).await;
    (
        chain,
        assess_committee(time, tip.or(Some(own_tip)), &reports),
    )
}

impl ChainReport {
    fn new(
        monitor: &Monitor,
        activity: &RecentActivity,
        chain: ChainId,
        observation: &NetworkObservation,
        network_health: &Health,
    ) -> Self {
        let committee = &observation.committees[&chain];
        let (health, summary) = summarize_chain(observation, network_health, chain);
        let tip = monitor.ledger.get_tip(chain);
        let block_age_ms = get_age_ms(tip.timestamp_ms);
        Self {
            chain,
            parent: monitor.ledger.genesis.get_parent(chain).map(|parent| {
                if monitor.ledger.is_followed(parent) {
                    parent
                } else {
                    ChainId::Root
                }
            }),
            health,
            summary,
            is_settling: observation.is_settling(chain),
            height: tip.height,
            block_age_ms,
            transaction_count: monitor.ledger.get_state(chain).transaction_count,
            transactions_per_second: activity.compute_throughput(chain, block_age_ms),
            voting_count: committee.voting_count,
            ready_count: committee.ready_count,
            nodes: committee
                .members
                .iter()
                .map(|member| member.state)
                .collect(),
        }
    }
}

impl BatchReport {
    fn new(ledger: &Ledger) -> Self {
        let (mut burned_count, mut certified_count, mut minted_count) = (0u64, 0u64, u64::MAX);
        let root = ledger.get_state(ChainId::Root);
        for chain in ledger.list_running_chains() {
            match (
                chain,
                ledger
                    .get_state(chain)
                    .header
                    .as_ref()
                    .map(|header| &header.summary),
            ) {
                (_, Some(BlockSummary::Shard(summary))) => {
                    burned_count += summary.batch_count;
                    minted_count = minted_count.min(summary.minted_seal.leaf_count);
                }
                (ChainId::Shard(_), _) => minted_count = 0,
                (_, Some(BlockSummary::Zone(summary))) => certified_count += summary.batch_count,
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
    fn new(ledger: &LedgerObservation) -> Self {
        let convert_amount = |value: i128| Amount(value.clamp(0, u64::MAX.into()) as u64);
        Self {
            is_conserved: ledger.is_supply_conserved(),
            genesis_supply: Amount(ledger.genesis_supply),
            clear_total: convert_amount(ledger.clear_total),
            private_total: convert_amount(ledger.private_pool),
            tree_fill: ledger.tree_fill(),
        }
    }
}
