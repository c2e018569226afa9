//! What an observer has learned about a network.

use std::collections::{BTreeMap, BTreeSet};

use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::compact::NetworkStatus;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::header::compute_private_pool;
use shardnote_protocol::operator::QUERY_OPERATOR_COUNT;
use shardnote_protocol::tree::TREE_CAPACITY;

use crate::{ChainCondition, CommitteeHealth, Health, ObservationTime, Tip};

/// What the root has certified about one shard.
#[derive(Clone, Copy, Debug)]
pub struct ShardObservation {
    pub id: ShardId,
    pub zone: ChainId,
    pub tip: Tip,
    pub mint_lag_ms: u64,
}

impl ShardObservation {
    pub fn chain(&self) -> ChainId {
        ChainId::Shard(self.id)
    }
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
        // Rule GROW-2: a pending shard has no members and no money.
        let shards = (status.shards.iter()).filter(|shard| !genesis.is_pending(shard));
        let shards = shards.map(|shard| {
            Some(ShardObservation {
                id: shard.shard,
                zone: genesis.get_parent(ChainId::Shard(shard.shard))?,
                tip: Tip {
                    height: shard.height,
                    timestamp_ms: shard.timestamp_ms,
                },
                mint_lag_ms: shard.get_mint_lag_ms(seal.active_time_ms),
            })
        });
        Some(Self {
            root_tip: Tip::from(&status.proof.header),
            shards: shards.collect::<Option<_>>()?,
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

    /// Returns the newest block of `chain` that the root's block proves. A zone's height is not in it,
    /// but the zone has finalized a block after each block that it reported.
    pub fn find_tip(&self, chain: ChainId) -> Option<Tip> {
        let mut shards = self.shards.iter();
        match chain {
            ChainId::Root => Some(self.root_tip),
            ChainId::Shard(id) => Some(shards.find(|shard| shard.id == id)?.tip),
            ChainId::Zone(_) => (shards.filter(|shard| shard.zone == chain))
                .map(|shard| Tip {
                    height: shard.tip.height.min(1),
                    timestamp_ms: shard.tip.timestamp_ms,
                })
                .max(),
        }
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

/// Who makes an observation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Observer {
    /// It reads the ledger from the gateways that it asks.
    Client,
    /// It reads the ledger from its own archive, and asks all operators. `operator` is its own, if
    /// that is public.
    Gateway { operator: Option<String> },
}

/// What an observer has learned about a network.
#[derive(Clone, Debug)]
pub struct NetworkObservation {
    pub observer: Observer,
    /// When `ledger` arrived.
    pub time: ObservationTime,
    /// `None` if no gateway has provided a verified root block.
    pub ledger: Option<LedgerObservation>,
    /// The committees whose nodes the observer has asked.
    pub committees: BTreeMap<ChainId, CommitteeHealth>,
    /// The name and health of each gateway that has answered.
    pub gateways: Vec<(String, Health)>,
    /// By the name of each public operator, the health of its gateways that have answered with a
    /// current root block. `None` unless the observer has asked all of them.
    pub operators: Option<BTreeMap<String, Vec<Health>>>,
    /// For each chain that an asked gateway follows, whether one of them receives its blocks.
    pub gateway_progress: BTreeMap<ChainId, bool>,
    /// `gateway_progress` covers every gateway of the network.
    pub has_asked_all_gateways: bool,
    /// The advancing shards of which no gateway has given the observer a read fence.
    pub shards_without_fences: BTreeSet<ShardId>,
}

impl NetworkObservation {
    /// Returns the number of operators with a gateway that serves current tables.
    pub fn count_serving_operators(&self) -> Option<usize> {
        Some(self.operators.as_ref()?.len() - self.list_failed_operators().count())
    }

    /// Returns the names of the operators without a gateway that serves current tables.
    pub fn list_failed_operators(&self) -> impl Iterator<Item = &String> {
        (self.operators.iter().flatten())
            .filter(|(_, gateways)| !gateways.iter().any(|gateway| self.serves_tables(gateway)))
            .map(|(name, _)| name)
    }

    /// Whether `gateway` can answer its part of a light wallet's query. While the root is stalled,
    /// a gateway without recent blocks is as current as the others.
    pub(crate) fn serves_tables(&self, gateway: &Health) -> bool {
        let mut gateway = gateway.clone();
        (gateway.problems).retain(|problem| problem.code != "stalled" || !self.is_root_old());
        let obstacles = ["no_operator_key", "no_tables", "tables_behind"];
        gateway.is_serving() && !obstacles.iter().any(|code| gateway.has_problem(code))
    }

    /// Whether no gateway has provided a root block that is recent or in the future.
    pub fn is_root_old(&self) -> bool {
        (self.ledger.as_ref()).is_none_or(|ledger| self.time.is_old(ledger.root_tip))
    }

    pub(crate) fn get_condition(&self, chain: ChainId) -> Option<ChainCondition> {
        Some(self.committees.get(&chain)?.condition)
    }

    /// Whether most gateways list `chain` in their problem `code`. Wallets avoid a minority.
    pub(crate) fn is_reported_by_majority(&self, code: &str, chain: ChainId) -> bool {
        let gateways = self.gateways.iter();
        let reporting = gateways.filter(|(_, health)| health.lists_subject(code, chain));
        2 * reporting.count() > self.gateways.len()
    }

    /// Whether the observer is a gateway that still waits for the first answer or failure of an operator.
    pub(crate) fn awaits_operators(&self) -> bool {
        self.observer != Observer::Client && self.operators.is_none()
    }

    /// Whether the observer is a gateway that reaches no other operator of a network that has enough. It
    /// cannot tell their failure from its own.
    pub(crate) fn is_cut_off_from_peers(&self) -> bool {
        let (Observer::Gateway { operator }, Some(operators)) = (&self.observer, &self.operators)
        else {
            return false;
        };
        operators.len() >= QUERY_OPERATOR_COUNT
            && (operators.iter())
                .all(|(name, gateways)| gateways.is_empty() || Some(name) == operator.as_ref())
    }

    /// Whether the observer is a gateway that reaches too few operators, while all that it reaches
    /// serve tables and reach enough.
    pub fn has_failed_peer_links(&self) -> bool {
        let (Observer::Gateway { operator }, Some(operators)) = (&self.observer, &self.operators)
        else {
            return false;
        };
        let reached = (operators.iter()).filter(|(_, gateways)| !gateways.is_empty());
        let peers = Vec::from_iter(
            reached
                .clone()
                .filter(|(name, _)| Some(*name) != operator.as_ref()),
        );
        let is_entry =
            |gateway: &Health| self.serves_tables(gateway) && !gateway.has_problem("too_few_peers");
        operators.len() >= QUERY_OPERATOR_COUNT
            && reached.count() < QUERY_OPERATOR_COUNT
            && !peers.is_empty()
            && peers
                .iter()
                .all(|(_, gateways)| gateways.iter().any(is_entry))
    }

    /// Whether the observer is a gateway whose archive lacks the recent blocks that the root's nodes report.
    pub(crate) fn is_archive_behind(&self) -> bool {
        let condition = self.get_condition(ChainId::Root);
        self.observer != Observer::Client
            && self.ledger.is_some()
            && self.is_root_old()
            && matches!(
                condition,
                Some(ChainCondition::Healthy | ChainCondition::Degraded)
            )
    }

    /// Whether most operators answer that they receive no blocks either.
    fn is_stall_confirmed(&self) -> bool {
        self.operators.as_ref().is_some_and(|operators| {
            let is_stalled = |gateway: &Health| gateway.lists_subject("stalled", ChainId::Root);
            let confirming =
                (operators.values()).filter(|gateways| gateways.iter().any(is_stalled));
            2 * confirming.count() > operators.len().max(2)
        })
    }

    /// Whether the observer has asked nodes and knows nothing recent, from them, from a block or from
    /// the operators.
    pub(crate) fn is_disconnected(&self) -> bool {
        !self.committees.is_empty()
            && self
                .committees
                .values()
                .all(CommitteeHealth::is_unreachable)
            && self.is_root_old()
            && !self.gateway_progress.values().any(|is_recent| *is_recent)
            && !self.is_stall_confirmed()
    }
}
