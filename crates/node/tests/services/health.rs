//! Which nodes count as voting, and may be stopped.

use crate::{
    clocks::reboot_with_error,
    network::{Network, SHARD, ZONE, get_shard_peer, run_standard_network},
};
use commonware_runtime::Clock;
use commonware_utils::SystemTimeExt;
use shardnote_api::health::HealthSource;
use shardnote_health::{
    Health, NodeHealth, NodePhase, ObservationTime, StopCheck, assess_committee,
};
use shardnote_node::{LogError, NodeError, PeerId, Phase, testing::list_peers};

const FAULTY_INDEXES: [u8; 3] = [1, 4, 7];

fn list_reports(network: &Network) -> Vec<Option<NodeHealth>> {
    let get_report = |peer| Some(network.cluster.nodes[&peer].services.assess_health());
    list_peers(SHARD).map(get_report).collect()
}

/// Returns the number of voting nodes, and whether node 0 is safe to stop.
fn assess_reports(network: &Network, reports: &[Option<NodeHealth>]) -> (usize, bool) {
    let committee = assess_committee(get_time(network), None, reports);
    (committee.voting_count, committee.members[0].is_safe_to_stop)
}

fn get_time(network: &Network) -> ObservationTime {
    ObservationTime {
        now_ms: network.context.current().epoch_millis(),
        epoch_ms: network.cluster.network.genesis.timing.epoch_ms,
    }
}

/// Returns the answer of `status --safe-to-stop` for node 0.
async fn check_stop(network: &Network) -> bool {
    let mut check = StopCheck::new(0);
    loop {
        if let Some(is_safe) = check.observe_reports(get_time(network), &list_reports(network)) {
            return is_safe;
        }
        network.sleep(1000).await;
    }
}

async fn assert_assessment_holds(network: &Network, expected: (usize, bool)) {
    for _ in 0..80 {
        assert_eq!(assess_reports(network, &list_reports(network)), expected);
        network.sleep(250).await;
    }
}

/// Makes every sync of the faulty nodes' logs hang, while their data directories work.
fn stall_logs(network: &Network) {
    for peer in FAULTY_INDEXES.map(get_shard_peer) {
        network.cluster.disks[&peer]
            .latency
            .stall_all_syncs(1_000_000);
    }
}

#[test]
fn nodes_whose_logs_stall_do_not_count_as_voting() {
    run_standard_network(&[SHARD], async |network| {
        network.sleep(3000).await;
        assert_assessment_holds(network, (10, true)).await;
        stall_logs(network);
        network.sleep(7000).await;
        assert_assessment_holds(network, (7, false)).await;
    });
}

#[test]
fn a_stop_is_refused_although_no_report_shows_the_fault_yet() {
    for has_wrong_clock in [false, true] {
        run_standard_network(&[SHARD], async |network| {
            network.sleep(3000).await;
            assert!(check_stop(network).await);
            if has_wrong_clock {
                reboot_with_error(network, &FAULTY_INDEXES.map(get_shard_peer), -3000).await;
                let is_safe = |network: &Network| assess_reports(network, &list_reports(network)).1;
                network.wait_until(10_000, is_safe).await;
            } else {
                stall_logs(network);
            }
            assert!(assess_reports(network, &list_reports(network)).1);
            assert!(!check_stop(network).await);
        });
    }
}

/// No batch arrives, so only the check at the node's start can find the fault.
#[test]
fn a_zone_node_that_cannot_write_its_journal_does_not_vote() {
    run_standard_network(&[ZONE], async |network| {
        let (chain, index) = (ZONE, 0);
        let peer = PeerId { chain, index };
        network.cluster.stop_nodes(&[peer]).await;
        network.cluster.disks[&peer].batches.set_disk_full(true);
        network.cluster.start_node(peer).await;
        network.sleep(10_000).await;
        let node = &network.cluster.nodes[&peer];
        let failure = node.failure();
        let has_failed = matches!(failure, Some(NodeError::Log(LogError::Journal(_))));
        assert!(has_failed, "{failure:?}");
        assert_ne!(node.chain.phase(), Phase::Voting);
    });
}

#[test]
fn nodes_that_only_claim_to_vote_do_not_count() {
    run_standard_network(&[SHARD], async |network| {
        network.sleep(3000).await;
        stall_logs(network);
        network.sleep(30_000).await;
        let mut reports = list_reports(network);
        for index in FAULTY_INDEXES {
            reports[usize::from(index)] = Some(NodeHealth {
                health: Health::default(),
                phase: NodePhase::Voting,
                connected_peers: (0..10).filter(|&other| other != index).collect(),
                ..reports[0].clone().unwrap()
            });
        }
        assert_eq!(assess_reports(network, &reports), (7, false));
    });
}

#[test]
fn nodes_with_tolerated_opposite_clock_errors_count_as_voting() {
    run_standard_network(&[SHARD], async |network| {
        let peers = Vec::from_iter(list_peers(SHARD));
        reboot_with_error(network, &peers[..4], -300).await;
        reboot_with_error(network, &peers[4..], 300).await;
        network.sleep(15_000).await;
        assert_assessment_holds(network, (10, true)).await;
    });
}

#[test]
fn nodes_with_wrong_clocks_do_not_count_as_voting() {
    for error_ms in [-3000, -1020, 3300] {
        run_standard_network(&[SHARD], async |network| {
            let peers = FAULTY_INDEXES.map(get_shard_peer);
            reboot_with_error(network, &peers, error_ms).await;
            network.sleep(10_000).await;
            assert_assessment_holds(network, (7, false)).await;
            reboot_with_error(network, &peers, 0).await;
            network.sleep(15_000).await;
            assert_assessment_holds(network, (10, true)).await;
        });
    }
}

#[test]
fn a_node_whose_clock_is_behind_does_not_serve_on_a_stalled_chain() {
    run_standard_network(&[SHARD], async |network| {
        network.sleep(20_000).await;
        let peers = [0, 1, 2, 3].map(get_shard_peer);
        reboot_with_error(network, &peers, -15_000).await;
        for _ in 0..28 {
            for peer in peers {
                let report = network.cluster.nodes[&peer].services.assess_health();
                assert!(!report.health.is_serving(), "{report:?}");
            }
            network.sleep(250).await;
        }
        let height = network.get_header(SHARD).height;
        for _ in 0..30 {
            for report in list_reports(network).into_iter().flatten() {
                assert!(!report.health.is_serving(), "{report:?}");
            }
            network.sleep(500).await;
        }
        assert_eq!(network.get_header(SHARD).height, height);
    });
}
