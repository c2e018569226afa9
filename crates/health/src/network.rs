//! The health of the whole network, as its members experience it.

use std::collections::{BTreeMap, BTreeSet};

use shardnote_protocol::chain::ChainId;
use shardnote_protocol::compact::NetworkStatus;
use shardnote_protocol::genesis::{Genesis, QUORUM_SIZE};
use shardnote_protocol::header::compute_private_pool;
use shardnote_protocol::operator::QUERY_OPERATOR_COUNT;
use shardnote_protocol::tree::TREE_CAPACITY;

use crate::Severity::{Critical, Warning};
use crate::{ChainCondition, CommitteeHealth, Health, ObservationTime, Tip};

/// A full tree stops private payments until a new release replaces it, which takes months.
const TREE_WARNING_FILL: f64 = 0.5;
const TREE_CRITICAL_FILL: f64 = 0.95;

/// What the root has certified about one shard.
#[derive(Clone, Copy, Debug)]
pub struct ShardObservation {
    pub chain: ChainId,
    pub tip: Tip,
    pub mint_lag_ms: u64,
}

/// The contents of the newest verified root block.
#[derive(Clone, Debug)]
pub struct LedgerObservation {
    pub root_tip: Tip,
    pub shards: Vec<ShardObservation>,
    pub genesis_supply: u64,
    pub clear_total: i128,
    /// Negative only if a shard has released more than was ever shielded.
    pub private_pool: i128,
    /// The leaves of the receipt tree. It has one for each batch of every shard, so it fills first.
    pub receipt_leaf_count: u64,
}

impl LedgerObservation {
    /// Summarizes `status`, which must be verified. Returns `None` if its header is not the root's.
    pub fn new(genesis: &Genesis, status: &NetworkStatus) -> Option<Self> {
        let seal = status.proof.header.seal()?;
        let shards = status.shards.iter().map(|shard| ShardObservation {
            chain: ChainId::Shard(shard.shard),
            tip: Tip {
                height: shard.height,
                timestamp_ms: shard.timestamp_ms,
            },
            mint_lag_ms: shard.get_mint_lag_ms(seal.active_time_ms),
        });
        Some(Self {
            root_tip: Tip::from(&status.proof.header),
            shards: shards.collect(),
            genesis_supply: genesis.supply(),
            clear_total: status
                .shards
                .iter()
                .map(|shard| i128::from(shard.clear_total))
                .sum(),
            private_pool: compute_private_pool(&status.shards),
            receipt_leaf_count: seal.leaf_count,
        })
    }

    /// Whether the shards account for exactly the genesis supply.
    pub fn is_supply_conserved(&self) -> bool {
        self.private_pool >= 0 && self.clear_total + self.private_pool == self.genesis_supply.into()
    }

    /// Returns the used part of the receipt tree, from 0 to 1.
    pub fn tree_fill(&self) -> f64 {
        self.receipt_leaf_count as f64 / TREE_CAPACITY as f64
    }
}

/// What an observer has learned about a network.
#[derive(Clone, Debug)]
pub struct NetworkObservation {
    /// When `ledger` arrived.
    pub time: ObservationTime,
    /// `None` if no gateway has provided a verified root block.
    pub ledger: Option<LedgerObservation>,
    /// The committees whose nodes the observer has asked.
    pub committees: BTreeMap<ChainId, CommitteeHealth>,
    /// The name and health of each gateway that has answered.
    pub gateways: Vec<(String, Health)>,
    /// For each public operator, the health of its gateways that have answered. `None` unless the
    /// observer has asked all of them.
    pub operators: Option<Vec<Vec<Health>>>,
    /// The chains of which some gateway has a recent block. `None` unless the observer has asked all.
    pub served_chains: Option<BTreeSet<ChainId>>,
}

impl NetworkObservation {
    /// Returns the number of operators with a gateway that serves current tables.
    pub fn count_serving_operators(&self) -> Option<usize> {
        let operators = self.operators.as_ref()?.iter();
        Some(
            operators
                .filter(|gateways| gateways.iter().any(Health::serves_tables))
                .count(),
        )
    }

    /// Whether the observer has asked nodes and knows nothing recent, from them or from a block.
    fn is_disconnected(&self) -> bool {
        !self.committees.is_empty()
            && self
                .committees
                .values()
                .all(CommitteeHealth::is_unreachable)
            && (self.ledger.as_ref()).is_none_or(|ledger| self.time.is_old(ledger.root_tip))
    }
}

/// Returns the health of the network. A critical problem means that some members cannot pay or sync.
pub fn assess_network(observation: &NetworkObservation) -> Health {
    let mut health = Health::default();
    if observation.is_disconnected() {
        let detail =
            "no node answers, so either the network is down or this observer is cut off from it";
        health.add_problem(Critical, "nodes_unreachable", detail);
        return health;
    }
    match &observation.ledger {
        Some(ledger) => add_ledger_problems(&mut health, observation.time, ledger),
        None => health.add_problem(
            Critical,
            "no_status",
            "no gateway provides a certified root block",
        ),
    }
    type Condition = fn(&CommitteeHealth) -> bool;
    let rules: [(_, _, _, Condition); _] = [
        (
            Critical,
            "nodes_unreachable",
            "this observer has recent blocks, but reaches no quorum of the nodes, of",
            |committee| {
                committee.voting_count < QUORUM_SIZE
                    && committee.condition != ChainCondition::Stalled
            },
        ),
        (
            Critical,
            "chain_stalled",
            "this observer finds no quorum that advances",
            |committee| committee.condition == ChainCondition::Stalled,
        ),
        (
            Critical,
            "refusing_payments",
            "payments are refused on",
            |committee| committee.is_refusing,
        ),
        (
            Warning,
            "nodes_not_ready",
            "some nodes are not ready in",
            |committee| {
                committee.condition == ChainCondition::Degraded
                    && committee.voting_count >= QUORUM_SIZE
                    && committee.ready_count < committee.members.len()
            },
        ),
    ];
    for (severity, code, description, condition) in rules {
        let affected =
            (observation.committees.iter()).filter(|(_, committee)| condition(committee));
        health.add_listed_problem(
            severity,
            code,
            description,
            affected.map(|(chain, _)| chain),
        );
    }
    if !health.has_problem("refusing_payments") {
        let gateways = observation.gateways.iter();
        let refusing = gateways.filter(|(_, health)| health.has_problem("refusing_payments"));
        // Wallets avoid a minority of gateways, and one faulty gateway must not fail the network.
        let is_majority = 2 * refusing.clone().count() > observation.gateways.len();
        health.add_listed_problem(
            if is_majority { Critical } else { Warning },
            "refusing_payments",
            "payments are refused through",
            refusing.map(|(name, _)| name),
        );
    }
    if let (Some(ledger), Some(served_chains)) = (&observation.ledger, &observation.served_chains) {
        let shards = (ledger.shards.iter()).filter(|shard| {
            observation.time.is_recent(shard.tip) && !served_chains.contains(&shard.chain)
        });
        let description = "members cannot pay, because no gateway has a recent block of";
        health.add_listed_problem(
            Critical,
            "shard_not_served",
            description,
            shards.map(|shard| shard.chain),
        );
    }
    add_operator_problem(&mut health, observation);
    health
}

fn add_operator_problem(health: &mut Health, observation: &NetworkObservation) {
    let (Some(operators), Some(operator_count)) = (
        &observation.operators,
        observation.count_serving_operators(),
    ) else {
        return;
    };
    let has_entry_gateway = (operators.iter().flatten())
        .any(|gateway| gateway.serves_tables() && !gateway.has_problem("too_few_peers"));
    let cause = if operator_count < QUERY_OPERATOR_COUNT {
        format!("this observer finds operator_count={operator_count} serving")
    } else if !has_entry_gateway {
        "no gateway reaches enough others; check their certificates".into()
    } else {
        return;
    };
    // A network that lists too few operators has never had light wallets.
    let is_outage = operators.len() >= QUERY_OPERATOR_COUNT;
    let detail = format!(
        "light wallets cannot sync without {QUERY_OPERATOR_COUNT} gateway operators, and {cause}"
    );
    let severity = if is_outage { Critical } else { Warning };
    health.add_problem(severity, "too_few_operators", detail);
}

fn add_ledger_problems(health: &mut Health, time: ObservationTime, ledger: &LedgerObservation) {
    let LedgerObservation {
        root_tip,
        genesis_supply,
        clear_total,
        private_pool,
        ..
    } = *ledger;
    if private_pool < 0 {
        let detail = format!(
            "private_pool={private_pool} minor units is negative, so a shard has created money"
        );
        health.add_problem(Critical, "negative_pool", detail);
    } else if !ledger.is_supply_conserved() {
        let detail = format!(
            "clear_total={clear_total} and private_pool={private_pool} do not add up to genesis_supply={genesis_supply}"
        );
        health.add_problem(Critical, "supply_mismatch", detail);
    }
    let shard_tips = ledger.shards.iter().map(|shard| (shard.chain, shard.tip));
    let future_chains = ([(ChainId::Root, root_tip)].into_iter().chain(shard_tips))
        .filter_map(|(chain, tip)| time.is_future(tip).then_some(chain));
    let description = "the local clock is far behind the newest block of";
    health.add_listed_problem(Critical, "future_timestamp", description, future_chains);
    if time.is_old(root_tip) {
        let detail = format!(
            "no gateway has a root block from the last age_ms={}, so no payment between shards settles",
            time.compute_age_ms(root_tip)
        );
        health.add_problem(Critical, "settlement_paused", detail);
    } else {
        let paused_shards = (ledger.shards.iter())
            .filter(|shard| time.is_old(shard.tip) || shard.mint_lag_ms > time.max_age_ms())
            .map(|shard| shard.chain);
        health.add_listed_problem(
            Critical,
            "settlement_paused",
            "payments between shards are paused to and from",
            paused_shards,
        );
    }
    let fill = ledger.tree_fill();
    if fill >= TREE_WARNING_FILL {
        let severity = if fill >= TREE_CRITICAL_FILL {
            Critical
        } else {
            Warning
        };
        let detail = format!(
            "the receipt tree is {:.1}% full; a full one stops private payments",
            fill * 100.0
        );
        health.add_problem(severity, "tree_filling", detail);
    }
}
