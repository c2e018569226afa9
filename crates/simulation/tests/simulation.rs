//! A quick subset of the deterministic simulation.

use std::sync::LazyLock;

use shardnote_simulation::{Setup, SimulationOptions};

static SETUP: LazyLock<Setup> = LazyLock::new(Setup::generate);

const OPTIONS: SimulationOptions = SimulationOptions {
    first_seed: 0,
    seed_count: 16,
    seconds: 30,
    thread_count: 0,
    node_logs: false,
    stalling_leaders: false,
    censoring_leaders: false,
    slow_seats: false,
};

#[test]
fn first_seeds_keep_every_promise_under_every_kind_of_fault() {
    // Few seeds make a node download a snapshot from a Byzantine peer. This one does.
    let snapshot_options = SimulationOptions {
        first_seed: 387,
        seed_count: 1,
        ..OPTIONS
    };
    let results =
        [OPTIONS, snapshot_options].map(|options| SETUP.simulate_seeds(&options).unwrap());
    for result in &results {
        assert_eq!(result.violations, Vec::<String>::new());
    }
    let expected_names = [
        "deadline_checked_cross_shard_transfers",
        "crash",
        "leader_crash",
        "wiped_disk",
        "rolled_back_disk",
        "replaced_machine",
        "restored_machine",
        "recent_rollback",
        "lost_log",
        "unreadable_history",
        "false_testimony",
        "false_statement",
        "false_citation",
        "full_disk",
        "partition",
        "lossy_links",
        "equivocation",
        "withheld_block",
        "false_timestamp",
        "invalid_proof",
        "replayed_transaction",
        "replayed_mint",
        "replayed_batch",
        "rolling_wipe",
        "flipped_history_bit",
        "destroyed_history_sector",
        "damaged_state",
        "damaged_log",
        "committee_state_damage",
        "committee_log_damage",
        "committee_power_loss",
        "state_rebuilt_from_history",
        "failed_log_sync",
        "failed_data_write",
        "clock_step",
        "wrong_boot_clock",
        "high_latency",
        "capped_links",
        "slow_disk",
        "shard_key_change",
        "zone_key_change",
        "root_key_change",
        "partial_key_change",
        "padded_report",
        "reordered_reports",
        "truncated_report",
        "old_key_report",
        "false_announcement",
        "false_cursor",
        "false_key_announcement",
        "false_status",
        "slow_status",
        "slow_blocks",
        "wrong_blocks",
        "padded_block",
        "slow_snapshot",
        "wrong_snapshot",
        "failed_health_probes",
    ];
    let mut missing_names = Vec::from(expected_names);
    missing_names.retain(|name| {
        results
            .iter()
            .all(|result| result.counts.get(*name) <= Some(&0))
    });
    assert!(
        missing_names.is_empty(),
        "no run had names={missing_names:?}"
    );
}

#[test]
fn transfers_settle_within_3_epochs_behind_three_hostile_leaders_in_every_committee() {
    for (stalling_leaders, attack_name) in [(true, "withheld_block"), (false, "late_empty_block")] {
        let options = SimulationOptions {
            seed_count: 2,
            stalling_leaders,
            censoring_leaders: !stalling_leaders,
            ..OPTIONS
        };
        let result = SETUP.simulate_seeds(&options).unwrap();
        assert_eq!(result.violations, Vec::<String>::new());
        assert!(result.counts[attack_name] > 50);
        assert!(result.counts["deadline_checked_cross_shard_transfers"] > 50);
    }
}

#[test]
fn added_chains_become_active_under_faults() {
    let options = SimulationOptions {
        first_seed: 48,
        seed_count: 3,
        seconds: 15,
        ..OPTIONS
    };
    let result = SETUP.simulate_seeds(&options).unwrap();
    assert_eq!(result.violations, Vec::<String>::new());
    assert!(result.counts["added_shard"] >= 3 && result.counts["added_zone"] > 0);
}

/// Rule RESTART-1. Seed 79 also adds chains.
#[test]
fn every_tier_applies_a_recovery_record_under_faults() {
    let results = [42, 45, 79].map(|seed| SETUP.simulate_seed(seed, &OPTIONS));
    for result in &results {
        assert_eq!(result.violations, Vec::<String>::new());
    }
    for name in [
        "shard_recovery",
        "zone_recovery",
        "root_recovery",
        "repeated_recovery",
        "interrupted_recovery",
        "fault_during_recovery",
    ] {
        let has_occurred = results
            .iter()
            .any(|result| result.counts.contains_key(name));
        assert!(has_occurred, "no run had name={name}");
    }
}

/// In these seeds, zone nodes start while their history is unreadable. That halted the zone.
#[test]
fn seeds_that_have_failed_keep_every_promise() {
    for seed in [5398, 5441] {
        let result = SETUP.simulate_seed(seed, &OPTIONS);
        assert_eq!(result.violations, Vec::<String>::new(), "seed={seed}");
        assert!(result.counts["unreadable_history"] > 0, "seed={seed}");
    }
}

/// A signer of a recovery record needs the state of a block that only the logs of other nodes hold.
#[test]
fn a_shard_recovers_after_damage_to_its_logs_histories_and_states() {
    let result = SETUP.simulate_seed(20095, &OPTIONS);
    assert_eq!(result.violations, Vec::<String>::new());
    assert!(result.counts["shard_recovery"] > 0);
}

/// A power loss leaves the record's block on only 2 nodes, which the other signers must fetch it from.
#[test]
fn a_shard_resumes_after_an_interrupted_recovery() {
    let result = SETUP.simulate_seed(6181, &OPTIONS);
    assert_eq!(result.violations, Vec::<String>::new());
}

#[test]
fn seed_replays_the_same_run() {
    let options = SimulationOptions {
        seconds: 4,
        ..OPTIONS
    };
    let [first, replay, other] = [0, 0, 1].map(|seed| SETUP.simulate_seed(seed, &options));
    assert!(first.counts["settled_transfers"] > 0);
    assert_eq!(first, replay);
    assert_ne!(first.fingerprint, other.fingerprint);
}

/// Panics with the first violation of `seed`. A violation outside `known_properties` has another message.
fn assert_seed_has_no_violation(seed: u64, known_properties: &[&str]) {
    let violations = SETUP.simulate_seed(seed, &OPTIONS).violations;
    for violation in &violations {
        let is_known = (known_properties.iter()).any(|name| violation.starts_with(name));
        assert!(is_known, "an unknown violation: {violation}");
    }
    assert!(violations.is_empty(), "seed={seed}: {}", violations[0]);
}

/// Known issue: see `journal/bugs/late-simulation-seeds.md`.
///
/// Trigger: A zone loses 4 or more logs before it has a block.
/// Effect: It stays stopped, because `recovery` finds no base for a record.
/// Severity: Failure.
#[test]
#[should_panic(expected = "seed=40222: liveness: phase=maintenance")]
fn a_zone_without_a_block_recovers_from_lost_logs() {
    assert_seed_has_no_violation(40222, &["liveness"]);
}

/// Known issue: see `journal/bugs/late-simulation-seeds.md`.
///
/// Trigger: Three consecutive leaders of a zone are Byzantine, or 3 nodes of a shard can send but not receive.
/// Effect: Single transfers take up to 4.7 epochs instead of 3.
/// Severity: Failure.
#[test]
#[should_panic(expected = "seed=41005: settlement_time")]
fn three_consecutive_byzantine_leaders_of_a_zone_make_no_transfer_late() {
    assert_seed_has_no_violation(41005, &["settlement_time"]);
}

/// Known issue: see `journal/bugs/late-simulation-seeds.md`.
///
/// Trigger: All states of a shard with 3 Byzantine nodes are damaged, and then it loses power.
/// Effect: It can stay stopped for over 15 epochs after the last fault.
/// Severity: Failure.
#[test]
#[should_panic(expected = "seed=40494: recovery: node=shard-0-0 is in phase=Voting")]
fn a_shard_resumes_in_time_after_damage_to_all_states_and_a_power_loss() {
    assert_seed_has_no_violation(40494, &["recovery"]);
}

/// Known issue: see `journal/bugs/late-simulation-seeds.md`.
///
/// Trigger: Nodes boot with a clock that is a year wrong, and correct it during a brief step of all clocks by 15 s.
/// Effect: They keep that error, and do not vote until they have followed the next correction.
/// Severity: Failure.
#[test]
#[should_panic(expected = "seed=40714: health: shard-0-2 reported a failure")]
fn a_node_that_has_followed_a_brief_step_of_its_clock_votes_again() {
    assert_seed_has_no_violation(40714, &["health", "liveness"]);
}
