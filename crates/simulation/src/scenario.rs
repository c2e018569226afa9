//! Draws the topology, the Byzantine nodes and the faults of one run from its seed.

use std::collections::BTreeMap;

use rand::{Rng, RngExt, seq::SliceRandom};
use shardnote_node::{
    PeerId,
    testing::{Pauses, list_peers},
};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, Genesis, MAX_FAULTY_COUNT},
};

use super::{
    adversary::{Strategy, Tampering},
    fault::{DiskOutcome, Fault, FaultKind, choose_value},
};

/// The time that a mild scenario leaves for recovery between two faults of one committee.
const MILD_FAULT_GAP_MS: u64 = 4000;
const SLOW_SEAT_PAUSES: [Pauses; 2] = [
    Pauses {
        pause_ms: 100,
        period_ms: 200,
    },
    Pauses {
        pause_ms: 180,
        period_ms: 210,
    },
];

#[derive(Default)]
pub struct Scenario {
    pub byzantine_nodes: BTreeMap<PeerId, Tampering>,
    /// In order of their start.
    pub faults: Vec<Fault>,
    /// Whether a committee may also lose 4 or more logs.
    pub allows_recoveries: bool,
    /// Whether configurations add chains.
    pub has_growth: bool,
}

fn choose_nodes(chain: ChainId, node_count: usize, rng: &mut impl Rng) -> Vec<PeerId> {
    let mut nodes: Vec<_> = list_peers(chain).collect();
    nodes.shuffle(rng);
    nodes.truncate(node_count);
    nodes
}

impl Scenario {
    /// Draws faults that all end within `duration_ms`.
    ///
    /// In half of the scenarios no committee has more than 3 faulty nodes at a time, Byzantine ones
    /// included, so that the settlement time is promised throughout.
    pub fn generate(
        genesis: &Genesis,
        duration_ms: u64,
        has_rollbacks: bool,
        rng: &mut impl Rng,
    ) -> Self {
        let chains: Vec<_> = genesis.list_chains().collect();
        let mut scenario = Self::default();
        if rng.random_bool(0.5) {
            (chains.iter()).for_each(|chain| scenario.add_byzantine_nodes(*chain, rng));
        }
        let is_mild = rng.random_bool(0.5);
        let refund_timeout_ms = genesis.timing.refund_timeout_ms;
        let max_gap_ms = choose_value(&[1500, 4000, 8000], rng) / if is_mild { 3 } else { 1 };
        let mut start_ms = rng.random_range(0..max_gap_ms);
        while start_ms < duration_ms {
            let chain = choose_value(&chains, rng);
            let length_ms = match rng.random_range(0..8) {
                0 => rng.random_range(refund_timeout_ms * 9 / 10..refund_timeout_ms * 3 / 2),
                1..4 => rng.random_range(1000..5000),
                _ => rng.random_range(10..1000),
            };
            let node_count = match is_mild {
                true => choose_value(&[1, 2, 3, 3], rng)
                    .min(scenario.count_spare_nodes(chain, start_ms)),
                false => choose_value(&[1, 2, 3, 3, 4, 5, 7, 10, 10, 10], rng),
            };
            if node_count > 0 {
                let (nodes, kind) = (
                    choose_nodes(chain, node_count, rng),
                    FaultKind::generate(is_mild, has_rollbacks, rng),
                );
                // A certificate reveals an older copy of a running chain's log.
                let length_ms = match kind {
                    FaultKind::RecentRollback {
                        stalls_chain: false,
                    } => length_ms % 200,
                    _ => length_ms,
                };
                scenario.faults.push(Fault {
                    chain,
                    start_ms,
                    end_ms: duration_ms.min(start_ms + length_ms),
                    nodes,
                    kind,
                    slow_seat: None,
                });
            }
            start_ms += rng.random_range(1..max_gap_ms);
        }
        scenario
    }

    /// Returns a scenario in which three consecutive nodes of every committee follow `strategy` in all
    /// their views, and nothing else fails. `get_first_index` chooses them for each committee.
    pub fn with_hostile_leaders(
        genesis: &Genesis,
        strategy: Strategy,
        mut get_first_index: impl FnMut() -> usize,
    ) -> Self {
        let tampering = Tampering {
            strategy,
            attack_probability: 1.0,
            withhold_probability: 0.0,
            corrupt_probability: 0.0,
        };
        let peers = genesis.list_chains().flat_map(|chain| {
            (list_peers(chain).cycle().skip(get_first_index())).take(MAX_FAULTY_COUNT)
        });
        Self {
            byzantine_nodes: peers.map(|peer| (peer, tampering)).collect(),
            ..Self::default()
        }
    }

    /// Returns a scenario in which 3 nodes of every committee are down and a fourth is slow for `duration_ms`.
    pub fn with_slow_seats(genesis: &Genesis, duration_ms: u64, rng: &mut impl Rng) -> Self {
        let create_fault = |chain| {
            let mut nodes = choose_nodes(chain, MAX_FAULTY_COUNT + 1, rng);
            Fault {
                chain,
                slow_seat: (nodes.pop()).map(|peer| (peer, choose_value(&SLOW_SEAT_PAUSES, rng))),
                nodes,
                start_ms: 0,
                end_ms: duration_ms,
                kind: FaultKind::Crash(DiskOutcome::Intact),
            }
        };
        Self {
            faults: genesis.list_chains().map(create_fault).collect(),
            ..Self::default()
        }
    }

    /// Adds a slow seat to half of the faults that stop or cut off 3 nodes of a committee.
    pub fn add_slow_seats(&mut self, rng: &mut impl Rng) {
        for fault in &mut self.faults {
            let stops_nodes = matches!(
                fault.kind,
                FaultKind::Crash(_) | FaultKind::Partition { .. }
            );
            if stops_nodes && fault.nodes.len() == MAX_FAULTY_COUNT && rng.random() {
                let peers = list_peers(fault.chain).filter(|peer| !fault.nodes.contains(peer));
                let peer = choose_value(&Vec::from_iter(peers), rng);
                fault.slow_seat = Some((peer, choose_value(&SLOW_SEAT_PAUSES, rng)));
            }
        }
    }

    /// Consecutive Byzantine nodes lead consecutive views, which stalls a chain the longest.
    fn add_byzantine_nodes(&mut self, chain: ChainId, rng: &mut impl Rng) {
        let node_count = choose_value(&[0, 1, 2, 3, 3, 3], rng);
        let first_index = rng.random_range(0..COMMITTEE_SIZE);
        let nodes = match rng.random_bool(0.5) {
            true => (list_peers(chain).cycle().skip(first_index).take(node_count)).collect(),
            false => choose_nodes(chain, node_count, rng),
        };
        for peer in nodes {
            let tampering = Tampering {
                strategy: Strategy::Forging,
                attack_probability: choose_value(&[0.3, 1.0], rng),
                withhold_probability: choose_value(&[0.0, 0.1, 0.5], rng),
                corrupt_probability: choose_value(&[0.0, 0.02, 0.2], rng),
            };
            self.byzantine_nodes.insert(peer, tampering);
        }
    }

    /// Returns how many more nodes of `chain` can fail at `time_ms` and leave it healthy.
    fn count_spare_nodes(&self, chain: ChainId, time_ms: u64) -> usize {
        let is_recent =
            |fault: &Fault| fault.chain == chain && fault.end_ms + MILD_FAULT_GAP_MS > time_ms;
        let byzantine_nodes = self
            .byzantine_nodes
            .keys()
            .filter(|peer| peer.chain == chain);
        match self.faults.iter().any(is_recent) {
            true => 0,
            false => MAX_FAULTY_COUNT - byzantine_nodes.count(),
        }
    }
}
