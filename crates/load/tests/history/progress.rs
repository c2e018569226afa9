//! The checks of `durability`, `liveness` and `health` fire on bad histories, and only on those.

use shardnote_checker::{CheckedSegment, HealthReport, HealthSubject, Replica, UnhealthyInterval};
use shardnote_protocol::chain::ChainId;

use crate::{checker::create_outage, scenario::Scenario};

const EPOCH_MS: u64 = 1000;

#[track_caller]
fn assert_violations(violations: &[String], property: &str, expected_text: Option<&str>) {
    let lines: Vec<_> = (violations.iter().filter(|line| line.starts_with(property))).collect();
    match expected_text {
        None => assert!(lines.is_empty(), "{lines:#?}"),
        Some(text) => assert!(lines.iter().any(|line| line.contains(text)), "{lines:#?}"),
    }
}

/// Checks 10 replicas of the root, of which `damaged_count` lack the old block at height 2.
fn check_root_replicas(damaged_count: usize, is_ready: Option<bool>) -> Vec<String> {
    let mut scenario = Scenario::new();
    scenario.run_epochs(4, &[]);
    let (ledger, checker) = (&scenario.ledger, &mut scenario.checker);
    let read_replica = |index| {
        let mut replica = Replica::new(format!("root-{index}"));
        replica.is_ready = is_ready;
        for block in &ledger.chains[&ChainId::Root].blocks[1..] {
            if block.header.height != 2 || index >= damaged_count {
                let segment = ledger.network.certify_blocks(vec![block.clone()]);
                let segment =
                    CheckedSegment::from_blocks(&ledger.network.create_tracker(), segment);
                checker.observe_replica_segment(ledger.now_ms, &mut replica, segment);
            }
        }
        replica
    };
    let replicas: Vec<_> = (0..10).map(read_replica).collect();
    let end_height = checker.get_next_height(ChainId::Root);
    checker.check_replicas(ChainId::Root, end_height, &replicas);
    scenario.finish().list_violations(&[])
}

#[test]
fn requires_four_replicas_of_every_height() {
    assert_eq!(check_root_replicas(6, None), [""; 0]);
    let expected_text = Some("height=2 and replica_count=3");
    assert_violations(&check_root_replicas(7, None), "durability", expected_text);
}

#[test]
fn compares_readiness_with_the_served_history() {
    for (damaged_count, is_ready, expected_text) in [
        (0, true, None),
        (10, false, None),
        (1, true, Some("root-0 is ready, although it lacks")),
        (9, false, Some("root-9 is not ready")),
    ] {
        let violations = check_root_replicas(damaged_count, Some(is_ready));
        assert_violations(&violations, "health", expected_text);
    }
}

#[test]
fn finds_a_chain_that_stalls_with_a_quorum() {
    for (stall_epoch_count, later_epoch_count, expected_text) in [
        (8, 1, None),
        (11, 0, Some("root finalized no block")),
        (11, 1, Some("root finalized no block")),
    ] {
        let mut scenario = Scenario::new();
        scenario.ledger.now_ms += stall_epoch_count * EPOCH_MS;
        scenario.run_epochs(later_epoch_count, &[]);
        let history = scenario.finish();
        assert_violations(&history.list_violations(&[]), "liveness", expected_text);
        // An outage excuses only its own chain.
        let violations = history.list_violations(&create_outage(ChainId::Root));
        assert_violations(&violations, "liveness: root", None);
        assert_violations(&violations, "liveness", expected_text.and(Some("shard-0")));
    }
}

/// Probes `subject_index` for `epoch_count` epochs, in which all chains advance or none does.
fn check_reports(
    subject_index: usize,
    (epoch_count, is_advancing, is_healthy, is_faulty): (u64, bool, bool, bool),
    intervals: &[UnhealthyInterval],
) -> Vec<String> {
    let mut scenario = Scenario::new();
    let mut reports = Vec::new();
    for _ in 0..epoch_count {
        match is_advancing {
            true => scenario.run_epochs(1, &[]),
            false => scenario.ledger.now_ms += EPOCH_MS,
        }
        let chain = ChainId::Root;
        let height = scenario.checker.get_next_height(chain) - 1;
        let heights = [(chain, height)].into();
        let subjects = [
            HealthSubject::Node { chain, height },
            HealthSubject::Gateway { heights },
            HealthSubject::Committee(chain),
            HealthSubject::Network,
        ];
        reports.push(HealthReport {
            time_ms: scenario.ledger.now_ms,
            name: "subject".into(),
            subject: subjects[subject_index].clone(),
            is_healthy,
            is_faulty,
            detail: String::new(),
        });
    }
    let mut history = scenario.finish();
    for report in reports {
        history.add_health_report(report);
    }
    history.list_violations(intervals)
}

#[test]
fn compares_reported_health_with_progress_in_both_directions() {
    let outage = create_outage(ChainId::Root);
    // (epoch_count, is_advancing, is_healthy, is_faulty)
    let rows: [(_, &[_], _); _] = [
        ((13, true, true, false), &[], None),
        ((13, false, false, false), &[], None),
        ((9, false, true, false), &[], None),
        ((13, false, true, false), &[], Some("reported health")),
        ((13, false, true, true), &outage, Some("reported health")),
        ((9, true, false, false), &[], None),
        ((13, true, false, true), &[], None),
        ((13, true, false, false), &outage, None),
        ((13, true, false, false), &[], Some("reported a failure")),
    ];
    for (probes, intervals, expected_text) in rows {
        for subject_index in 0..4 {
            let violations = check_reports(subject_index, probes, intervals);
            assert_violations(&violations, "health", expected_text);
        }
    }
}

#[test]
fn finds_a_stale_node_that_serves_while_its_chain_advances() {
    let mut scenario = Scenario::new();
    scenario.run_epochs(11, &[]);
    let mut history = scenario.finish();
    history.add_health_report(HealthReport {
        time_ms: history.end_ms,
        name: "root-0".into(),
        subject: HealthSubject::Node {
            chain: ChainId::Root,
            height: 1,
        },
        is_healthy: true,
        is_faulty: true,
        detail: String::new(),
    });
    let expected_text = Some("had not advanced for age_ms=11000");
    assert_violations(&history.list_violations(&[]), "health", expected_text);
}
