//! Fixed schedules that together hold every kind of fault and attack, whatever the seed draws.

use shardnote_node::{PeerId, testing::list_peers};
use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
};

use super::{
    adversary::{Strategy, Tampering},
    fault::{
        DiskOutcome::*,
        Fault,
        FaultKind::{self, *},
        StoragePart,
    },
    scenario::Scenario,
};

const CHAINS: [ChainId; 4] = [
    ChainId::Shard(ShardId(0)),
    ChainId::Shard(ShardId(1)),
    ChainId::Zone(ZoneId(0)),
    ChainId::Root,
];

/// The consecutive faults of one committee, each with its number of nodes.
type Schedule = Vec<(FaultKind, usize)>;

/// Returns one of three scenarios, by `seed`. The first nodes of a committee are the Byzantine ones,
/// because a recovering node asks those first. Faults affect the last nodes.
pub fn create_directed_scenario(seed: u64, duration_ms: u64) -> Scenario {
    let (byzantine_count, schedules) = match seed % 3 {
        0 => (MAX_FAULTY_COUNT, list_recoveries()),
        1 => (MAX_FAULTY_COUNT - 1, list_procedures()),
        _ => (0, list_other_faults()),
    };
    let tampering = Tampering {
        strategy: Strategy::Forging,
        attack_probability: 1.0,
        withhold_probability: 0.0,
        corrupt_probability: 0.0,
    };
    let mut faults = Vec::new();
    for (chain, schedule) in CHAINS.into_iter().zip(schedules) {
        let period_ms = duration_ms / schedule.len() as u64;
        faults.extend((0..).zip(schedule).map(|(index, (kind, node_count))| {
            Fault {
                chain,
                nodes: list_peers(chain)
                    .skip(COMMITTEE_SIZE - node_count)
                    .collect(),
                start_ms: index * period_ms + period_ms / 4,
                end_ms: index * period_ms + period_ms * 3 / 4,
                kind,
            }
        }));
    }
    faults.sort_by_key(|fault| fault.start_ms);
    let peers = CHAINS
        .into_iter()
        .flat_map(|chain| list_peers(chain).take(byzantine_count));
    Scenario {
        byzantine_nodes: peers.map(|peer: PeerId| (peer, tampering)).collect(),
        faults,
    }
}

/// Each fault makes a node download a snapshot or blocks.
fn list_recoveries() -> [Schedule; 4] {
    let (snapshots, blocks) = (
        vec![(Crash(DamagedState), 2); 10],
        vec![(Crash(Intact), 1); 8],
    );
    [snapshots.clone(), snapshots, blocks.clone(), blocks]
}

fn list_procedures() -> [Schedule; 4] {
    let change_key = |view_offset, stops_old_node| KeyChange {
        view_offset,
        stops_old_node,
    };
    [
        change_key(-20, false),
        RollingWipe,
        change_key(30, true),
        change_key(1, false),
    ]
    .map(|kind| vec![(kind, 1)])
}

fn list_other_faults() -> [Schedule; 4] {
    let fail_sync = |part, ends_with_power_loss| FailedSync {
        part,
        ends_with_power_loss,
    };
    [
        vec![
            (Crash(RolledBack), 3),
            (Crash(Intact), 10),
            (Crash(DamagedLog), 10),
            (fail_sync(StoragePart::Log, true), 10),
            (fail_sync(StoragePart::Store, false), 3),
            (HistoryDamage, 5),
        ],
        vec![
            (Crash(Wiped), 3),
            (LeaderCrash, 3),
            (FullDisk, 3),
            (
                Partition {
                    cuts_outbound: true,
                    cuts_inbound: true,
                },
                5,
            ),
            (Crash(DamagedState), 10),
        ],
        vec![
            (HighLatency { round_trip_ms: 500 }, 4),
            (
                CappedLinks {
                    bytes_per_second: 125_000,
                },
                10,
            ),
            (
                LossyLinks {
                    loss_probability: 0.1,
                    max_extra_delay_ms: 50,
                },
                10,
            ),
            (SlowDisk { sync_ms: 100 }, 4),
        ],
        vec![
            (Crash(Replaced), 3),
            (
                ClockStep {
                    error_ms: 15_000,
                    affects_all_chains: true,
                },
                10,
            ),
            (WrongBootClock { error_ms: -15_000 }, 3),
        ],
    ]
}
