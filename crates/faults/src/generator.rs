//! Draws a schedule from a seed.
//!
//! Most faults leave 7 nodes of each committee untouched, so that the settlement promise stays in
//! force. At most one outage, which takes a chain's quorum, slows it or cuts it off, is in progress at a time.

use std::{collections::BTreeMap, num::NonZeroU64};

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
};

use super::schedule::{
    Fault, FaultKind, MAX_SKEW_EPOCH_COUNT, SCHEDULE_VERSION, Schedule, Selector,
};

const MAX_FAULTY_NODE_COUNT: usize = COMMITTEE_SIZE - QUORUM_SIZE;
/// A node is not counted as healthy for this long after its fault.
const RECOVERY_EPOCH_COUNT: f64 = 5.0;
/// No fault is in progress this close to the end of the traffic.
const FINAL_EPOCH_COUNT: f64 = 4.0;
/// The time between the end of an outage and the start of the next.
const OUTAGE_GAP_EPOCH_COUNT: f64 = 20.0;
const OUTAGE_PROBABILITY: f64 = 0.15;
const MEAN_GAP_EPOCH_COUNT: f64 = 1.0;
const SKEW_EPOCH_COUNTS: [f64; 4] = [0.3, 5.0, 300.0, MAX_SKEW_EPOCH_COUNT];
const ROUND_TRIP_EPOCH_COUNTS: [f64; 3] = [0.1, 0.34, 0.5];
const SYNC_DELAY_EPOCH_COUNTS: [f64; 3] = [0.02, 0.1, 0.2];
const LINK_BYTES_PER_EPOCH: [u64; 3] = [100_000, 300_000, 800_000];
/// The pause and the run time of a slow seat.
const THROTTLE_EPOCH_COUNTS: [(f64, f64); 2] = [(0.1, 0.1), (0.18, 0.03)];
/// The expected time for wiping a committee in turn.
const WIPE_IN_TURN_EPOCH_COUNT: f64 = 30.0;
/// Dealt without replacement, like [`DECK`].
const OUTAGE_KINDS: [FaultKind; 10] = [
    FaultKind::FlipBits,
    FaultKind::FailSync,
    FaultKind::SlowDisk,
    FaultKind::DelayLinks,
    FaultKind::CapLinks,
    FaultKind::Kill,
    FaultKind::Pause,
    FaultKind::Partition,
    FaultKind::PartitionInbound,
    FaultKind::PartitionOutbound,
];
/// Dealt without replacement, so that a short run has every kind.
const DECK: [Card; 23] = [
    Card::Leader(FaultKind::Kill),
    Card::Leader(FaultKind::Kill),
    Card::Leader(FaultKind::Pause),
    Card::Node(FaultKind::Kill),
    Card::Node(FaultKind::Pause),
    Card::Node(FaultKind::Partition),
    Card::Node(FaultKind::PartitionInbound),
    Card::Node(FaultKind::PartitionOutbound),
    Card::Node(FaultKind::SkewClock),
    Card::Node(FaultKind::WipeDisk),
    Card::Node(FaultKind::RollBackDisk),
    Card::Node(FaultKind::CorruptFile),
    Card::Node(FaultKind::FillDisk),
    Card::Node(FaultKind::FlipBits),
    Card::Node(FaultKind::FailSync),
    Card::Node(FaultKind::SlowDisk),
    Card::Node(FaultKind::DelayLinks),
    Card::Node(FaultKind::CapLinks),
    Card::Committee(FaultKind::SkewClock),
    Card::Committee(FaultKind::SilenceDns),
    Card::WipeInTurn,
    Card::Gateway,
    Card::Wallet,
];

#[derive(Clone, Copy)]
enum Card {
    Leader(FaultKind),
    Node(FaultKind),
    /// A fault of all nodes of a chain that causes no outage.
    Committee(FaultKind),
    WipeInTurn,
    Gateway,
    Wallet,
}

/// What a random schedule may hit.
pub(crate) struct Topology {
    pub chains: Vec<ChainId>,
    pub gateway_count: usize,
    pub has_shim: bool,
}

struct Generator<'a> {
    topology: &'a Topology,
    rng: ChaCha20Rng,
    deck: Vec<Card>,
    outage_kinds: Vec<FaultKind>,
    last_epoch: f64,
    /// For each chain, when each of its faulty nodes is expected to have recovered.
    recovery_epochs: BTreeMap<ChainId, Vec<f64>>,
    next_outage_epoch: f64,
    next_gateway_epoch: f64,
}

/// Returns about one fault for each of `epoch_count` epochs of traffic.
pub(crate) fn generate_schedule(seed: u64, epoch_count: f64, topology: &Topology) -> Schedule {
    let mut generator = Generator {
        topology,
        rng: ChaCha20Rng::seed_from_u64(seed),
        deck: Vec::new(),
        outage_kinds: Vec::new(),
        last_epoch: epoch_count - FINAL_EPOCH_COUNT,
        recovery_epochs: BTreeMap::new(),
        next_outage_epoch: 0.0,
        next_gateway_epoch: 0.0,
    };
    let mut faults = Vec::new();
    let mut epoch = 1.0;
    while epoch < generator.last_epoch {
        faults.extend(generator.draw_fault(epoch));
        epoch = round_to_tenths(epoch + generator.draw_epoch_count(2.0 * MEAN_GAP_EPOCH_COUNT));
    }
    let slow_seats = Vec::from_iter(
        faults
            .iter()
            .filter_map(|fault| generator.draw_slow_seat(fault)),
    );
    faults.extend(slow_seats);
    faults.sort_by(|first, second| first.start_epoch.total_cmp(&second.start_epoch));
    faults.retain(|fault| topology.has_shim || !fault.kind.needs_shim());
    Schedule {
        format_version: SCHEDULE_VERSION,
        faults,
    }
}

fn round_to_tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

impl Generator<'_> {
    fn draw_fault(&mut self, epoch: f64) -> Option<Fault> {
        if epoch >= self.next_outage_epoch && self.rng.random_bool(OUTAGE_PROBABILITY) {
            return Some(self.draw_outage(epoch));
        }
        if self.deck.is_empty() {
            self.deck = DECK.to_vec();
            self.deck.shuffle(&mut self.rng);
        }
        // A card that finds no free node is dealt again.
        let card = *self.deck.last()?;
        let fault = self.play_card(card, epoch)?;
        self.deck.pop();
        Some(fault)
    }

    /// Throttles a fourth node for as long as `fault` stops or cuts off 3 of a committee.
    fn draw_slow_seat(&mut self, fault: &Fault) -> Option<Fault> {
        let stops_nodes = fault.kind.kills_at_start()
            || fault.kind.is_partition()
            || fault.kind == FaultKind::Pause;
        let [Selector::Process(name), _, _] = &fault.targets[..] else {
            return None;
        };
        let (chain, _) = name.rsplit_once('-').filter(|_| stops_nodes)?;
        let mut others = Vec::from_iter(
            (0..COMMITTEE_SIZE).map(|index| Selector::Process(format!("{chain}-{index}"))),
        );
        others.retain(|node| !fault.targets.contains(node));
        let targets = Vec::from_iter(others.choose(&mut self.rng).cloned());
        let (pause_count, run_count) = self.draw_value(&THROTTLE_EPOCH_COUNTS);
        Some(Fault {
            pause_epoch_count: Some(pause_count),
            run_epoch_count: Some(run_count),
            ..Fault::new(
                FaultKind::Throttle,
                fault.start_epoch,
                fault.epoch_count?,
                targets,
            )
        })
    }

    fn play_card(&mut self, card: Card, epoch: f64) -> Option<Fault> {
        let mut epoch_count = self.draw_duration(epoch, 8.0);
        let (kind, targets) = match card {
            Card::Committee(kind) => {
                let (chain, _) = self.reserve_nodes(epoch, 0.0, 1)?;
                (kind, vec![Selector::Chain(chain)])
            }
            Card::WipeInTurn => {
                let (chain, _) = self.reserve_nodes(epoch, WIPE_IN_TURN_EPOCH_COUNT, 1)?;
                epoch_count = 0.0;
                (FaultKind::WipeInTurn, vec![Selector::Chain(chain)])
            }
            Card::Leader(kind) => {
                let (chain, _) = self.reserve_nodes(epoch, epoch_count, 1)?;
                (kind, vec![Selector::Leader(chain)])
            }
            Card::Node(kind) => {
                let max_count = self.rng.random_range(1..=MAX_FAULTY_NODE_COUNT);
                let (chain, node_count) = self.reserve_nodes(epoch, epoch_count, max_count)?;
                (kind, self.draw_nodes(chain, node_count))
            }
            Card::Gateway if epoch < self.next_gateway_epoch => return None,
            Card::Gateway => {
                self.next_gateway_epoch = epoch + epoch_count + RECOVERY_EPOCH_COUNT;
                let index = self.rng.random_range(0..self.topology.gateway_count);
                (
                    self.draw_value(&[FaultKind::Kill, FaultKind::WipeDisk]),
                    vec![Selector::Process(format!("gateway-{index}"))],
                )
            }
            Card::Wallet => (FaultKind::KillWallet, Vec::new()),
        };
        Some(self.draw_parameters(Fault::new(kind, epoch, epoch_count, targets)))
    }

    fn draw_parameters(&mut self, mut fault: Fault) -> Fault {
        match fault.kind {
            FaultKind::SkewClock => {
                let sign = self.draw_value(&[-1.0, 1.0]);
                fault.skew_epoch_count = Some(sign * self.draw_value(&SKEW_EPOCH_COUNTS));
            }
            FaultKind::DelayLinks => {
                fault.delay_epoch_count = Some(self.draw_value(&ROUND_TRIP_EPOCH_COUNTS))
            }
            FaultKind::SlowDisk => {
                fault.delay_epoch_count = Some(self.draw_value(&SYNC_DELAY_EPOCH_COUNTS))
            }
            FaultKind::CapLinks => {
                fault.bytes_per_epoch = NonZeroU64::new(self.draw_value(&LINK_BYTES_PER_EPOCH))
            }
            _ => {}
        }
        fault
    }

    fn draw_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).expect("there are values")
    }

    /// The outage lasts for less than, about or more than the refund timeout of 10 epochs.
    fn draw_outage(&mut self, epoch: f64) -> Fault {
        let epoch_count = self.draw_duration(epoch, 16.0);
        self.next_outage_epoch = epoch + epoch_count + OUTAGE_GAP_EPOCH_COUNT;
        if self.outage_kinds.is_empty() {
            self.outage_kinds = OUTAGE_KINDS.to_vec();
            self.outage_kinds.shuffle(&mut self.rng);
        }
        let kind = self.outage_kinds.pop().expect("there are kinds");
        let chain = self.draw_value(&self.topology.chains);
        let targets = match kind == FaultKind::FlipBits || self.rng.random_bool(0.5) {
            true => vec![Selector::Chain(chain)],
            false => self.draw_nodes(chain, COMMITTEE_SIZE / 2),
        };
        self.draw_parameters(Fault::new(kind, epoch, epoch_count, targets))
    }

    /// Chooses a chain that can lose more nodes, and how many of at most `max_count`.
    fn reserve_nodes(
        &mut self,
        epoch: f64,
        epoch_count: f64,
        max_count: usize,
    ) -> Option<(ChainId, usize)> {
        let mut chains = self.topology.chains.clone();
        chains.shuffle(&mut self.rng);
        chains.into_iter().find_map(|chain| {
            let recovery_epochs = self.recovery_epochs.entry(chain).or_default();
            recovery_epochs.retain(|recovery_epoch| *recovery_epoch > epoch);
            let node_count = max_count.min(MAX_FAULTY_NODE_COUNT - recovery_epochs.len());
            recovery_epochs.extend(vec![epoch + epoch_count + RECOVERY_EPOCH_COUNT; node_count]);
            (node_count > 0).then_some((chain, node_count))
        })
    }

    fn draw_nodes(&mut self, chain: ChainId, node_count: usize) -> Vec<Selector> {
        let indexes = rand::seq::index::sample(&mut self.rng, COMMITTEE_SIZE, node_count);
        let names = indexes.into_iter().map(|index| format!("{chain}-{index}"));
        names.map(Selector::Process).collect()
    }

    fn draw_duration(&mut self, epoch: f64, max_epoch_count: f64) -> f64 {
        self.draw_epoch_count(max_epoch_count.min(self.last_epoch - epoch))
    }

    fn draw_epoch_count(&mut self, max_epoch_count: f64) -> f64 {
        round_to_tenths(self.rng.random_range(0.0..max_epoch_count))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use shardnote_protocol::testing::TestNetwork;

    use super::*;

    fn generate(seed: u64, has_shim: bool) -> Schedule {
        let topology = Topology {
            chains: TestNetwork::new(0, 4, 2).genesis.list_chains().collect(),
            gateway_count: 2,
            has_shim,
        };
        generate_schedule(seed, 60.0, &topology)
    }

    #[test]
    fn a_seed_gives_one_schedule_with_every_available_kind() {
        let count_kinds = |schedule: &Schedule| {
            BTreeSet::from_iter(schedule.faults.iter().map(|fault| fault.kind)).len()
        };
        let schedule = generate(1, true);
        assert_eq!(schedule, generate(1, true));
        assert_ne!(schedule, generate(2, true));
        assert_eq!(count_kinds(&schedule), 19);
        assert_eq!(count_kinds(&generate(1, false)), 14);
        assert!(schedule.end_epoch() <= 60.1 - FINAL_EPOCH_COUNT);
        let text = toml::to_string(&schedule).unwrap();
        assert_eq!(toml::from_str::<Schedule>(&text).unwrap(), schedule);
    }
}
