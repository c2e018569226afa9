//! The kinds of faults, and how their parameters are drawn.

use std::collections::BTreeSet;

use rand::{Rng, RngExt, seq::IndexedRandom};
use shardnote_node::{PeerId, testing::Pauses};
use shardnote_protocol::{chain::ChainId, genesis::Genesis};

use super::network::{LinkFault, collect_peers};

const YEAR_MS: i64 = 365 * 86_400_000;

/// What a crashed node finds when it starts again. Its unsynced writes are always gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOutcome {
    Intact,
    /// The data directory is as it was at the node's previous crash, or else before the first fault.
    RolledBack,
    /// Like `RolledBack`, together with the log.
    RestoredMachine,
    Wiped,
    /// The data directory is intact, and the log is gone.
    LostLog,
    /// A new machine: only the key is left, without its log.
    Replaced,
    /// One sector of the log is overwritten.
    DamagedLog,
    /// The state table has lost or changed an entry.
    DamagedState,
}

/// The part of a node's storage whose next write or sync fails.
#[derive(Clone, Copy, Debug)]
pub enum StoragePart {
    Log,
    Store,
    History,
}

#[derive(Clone, Copy, Debug)]
pub enum FaultKind {
    /// As many consecutive nodes from the current leader lose power as the fault lists.
    LeaderCrash,
    Crash(DiskOutcome),
    /// Copies the machines of the next leaders, and restores them in a power loss of the committee, so that
    /// no peer remembers their last votes. With `stalls_chain`, 4 other nodes are down in between.
    RecentRollback {
        stalls_chain: bool,
    },
    FullDisk,
    /// Cuts the nodes off from all other nodes, in one or both directions.
    Partition {
        cuts_outbound: bool,
        cuts_inbound: bool,
    },
    /// Loses, duplicates and delays what the whole committee sends and receives.
    LossyLinks {
        loss_probability: f64,
        max_extra_delay_ms: u64,
    },
    HighLatency {
        round_trip_ms: u64,
    },
    /// Limits what each node sends.
    CappedLinks {
        bytes_per_second: u64,
    },
    SlowDisk {
        sync_ms: u64,
    },
    /// With `ends_with_power_loss`, the nodes then lose what only their page cache holds.
    FailedSync {
        part: StoragePart,
        ends_with_power_loss: bool,
    },
    /// Flips bits in the history of the whole running committee. The listed nodes also lose a sector.
    HistoryDamage,
    /// Every read of the history fails. With `reboots`, the nodes also start in that state.
    UnreadableHistory {
        reboots: bool,
    },
    /// Steps the system clocks of running nodes, which must ignore it.
    ClockStep {
        error_ms: i64,
        affects_all_chains: bool,
    },
    /// The nodes reboot with a wrong clock, which they trust.
    WrongBootClock {
        error_ms: i64,
    },
    /// Wipes each node of the committee once the previous one is ready.
    RollingWipe,
    /// Replaces the key of the first listed node, as `docs/node.md` describes.
    KeyChange {
        /// The restarts end after this many of the 9 other nodes. The rest learn the change from them.
        restart_count: usize,
        stops_old_node: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub chain: ChainId,
    pub nodes: Vec<PeerId>,
    /// Since the start of the traffic.
    pub start_ms: u64,
    /// A rolling wipe or a key change ends by itself instead.
    pub end_ms: u64,
    pub kind: FaultKind,
    /// Another node that is paused periodically meanwhile. It counts as healthy.
    pub slow_seat: Option<(PeerId, Pauses)>,
}

pub fn choose_value<T: Copy>(values: &[T], rng: &mut impl Rng) -> T {
    *values.choose(rng).expect("the list is not empty")
}

impl FaultKind {
    /// If `is_mild`, the result makes only the listed nodes fail, or one node at a time.
    /// `has_rollbacks` adds restored machines, lost logs and unreadable histories.
    pub fn generate(is_mild: bool, has_rollbacks: bool, rng: &mut impl Rng) -> Self {
        use DiskOutcome::*;
        let errors_ms = [YEAR_MS, -YEAR_MS, 15_000, -15_000, 700, -3000];
        let kind_count = match (is_mild, has_rollbacks) {
            (true, false) => 22,
            (false, false) => 24,
            (true, true) => 25,
            (false, true) => 30,
        };
        match rng.random_range(0..kind_count) {
            0..2 => Self::LeaderCrash,
            2..6 => Self::Crash(choose_value(
                &[Intact, Intact, RolledBack, Wiped, Replaced],
                rng,
            )),
            6 => Self::FullDisk,
            7..10 => {
                let directions = [(true, true), (true, true), (true, false), (false, true)];
                let (cuts_outbound, cuts_inbound) = choose_value(&directions, rng);
                Self::Partition {
                    cuts_outbound,
                    cuts_inbound,
                }
            }
            10 => Self::Crash(DamagedLog),
            11 => Self::Crash(DamagedState),
            12 => Self::HistoryDamage,
            13 => Self::HighLatency {
                round_trip_ms: choose_value(&[100, 280, 500, 2000], rng),
            },
            14 => Self::CappedLinks {
                bytes_per_second: choose_value(&[32_000, 125_000, 500_000], rng),
            },
            15 => Self::SlowDisk {
                sync_ms: choose_value(&[20, 100, 400], rng),
            },
            16 => {
                use StoragePart::*;
                Self::FailedSync {
                    part: choose_value(&[Log, Log, Store, History], rng),
                    ends_with_power_loss: rng.random(),
                }
            }
            17 => Self::ClockStep {
                error_ms: choose_value(&errors_ms, rng),
                affects_all_chains: rng.random(),
            },
            18 => Self::WrongBootClock {
                error_ms: choose_value(&errors_ms, rng),
            },
            19 => Self::RollingWipe,
            20..22 => Self::KeyChange {
                restart_count: choose_value(&[4, 6, 9, 9], rng),
                stops_old_node: rng.random(),
            },
            22..24 if has_rollbacks => Self::Crash(choose_value(
                &[RestoredMachine, RestoredMachine, LostLog],
                rng,
            )),
            24 => Self::UnreadableHistory {
                reboots: rng.random(),
            },
            25..28 => Self::RecentRollback {
                stalls_chain: rng.random_ratio(2, 3),
            },
            _ => Self::LossyLinks {
                loss_probability: choose_value(&[0.02, 0.1, 0.3], rng),
                max_extra_delay_ms: choose_value(&[0, 50, 400], rng),
            },
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::LeaderCrash => "leader_crash",
            Self::Crash(_) => "crash",
            Self::RecentRollback { .. } => "recent_rollback",
            Self::UnreadableHistory { .. } => "unreadable_history",
            Self::FullDisk => "full_disk",
            Self::Partition { .. } => "partition",
            Self::LossyLinks { .. } => "lossy_links",
            Self::HighLatency { .. } => "high_latency",
            Self::CappedLinks { .. } => "capped_links",
            Self::SlowDisk { .. } => "slow_disk",
            Self::FailedSync { .. } => "failing_disk",
            Self::HistoryDamage => "history_damage",
            Self::ClockStep { .. } => "clock_step",
            Self::WrongBootClock { .. } => "wrong_boot_clock",
            Self::RollingWipe => "rolling_wipe",
            Self::KeyChange { .. } => "key_change",
        }
    }
}

impl Fault {
    /// Returns how the fault changes the network.
    pub fn list_link_faults(&self, genesis: &Genesis) -> Vec<LinkFault> {
        let mut outbound = LinkFault {
            senders: BTreeSet::from_iter(self.nodes.iter().copied()),
            recipients: collect_peers(genesis.list_chains()),
            ..LinkFault::default()
        };
        let other_nodes = &outbound.recipients - &outbound.senders;
        let reverse = |fault: &LinkFault| LinkFault {
            senders: fault.recipients.clone(),
            recipients: fault.senders.clone(),
            ..*fault
        };
        match self.kind {
            FaultKind::Partition {
                cuts_outbound,
                cuts_inbound,
            } => {
                (outbound.recipients, outbound.loss_probability) = (other_nodes, 1.0);
                let inbound = cuts_inbound.then(|| reverse(&outbound));
                inbound
                    .into_iter()
                    .chain(cuts_outbound.then_some(outbound))
                    .collect()
            }
            FaultKind::LossyLinks {
                loss_probability,
                max_extra_delay_ms,
            } => {
                let outbound = LinkFault {
                    senders: collect_peers([self.chain]),
                    loss_probability,
                    duplicate_probability: 0.2,
                    max_extra_delay_ms,
                    ..outbound
                };
                vec![reverse(&outbound), outbound]
            }
            FaultKind::HighLatency { round_trip_ms } => {
                outbound.fixed_delay_ms = round_trip_ms / 2;
                let inbound = LinkFault {
                    senders: other_nodes,
                    ..reverse(&outbound)
                };
                vec![inbound, outbound]
            }
            FaultKind::CappedLinks { bytes_per_second } => {
                outbound.bytes_per_second = Some(bytes_per_second);
                vec![outbound]
            }
            _ => Vec::new(),
        }
    }
}
