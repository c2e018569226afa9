//! Rules TIME-1 and TIME-2, on all three tiers.

use crate::network::{ALL_CHAINS, Network, SHARD, get_shard_peer, run_standard_network};
use commonware_p2p::simulated::Link;
use shardnote_node::{PeerId, testing::DEFAULT_LINK};
use std::time::Duration;

async fn set_round_trip(network: &Network, round_trip_ms: u64) {
    // Each link has up to 10% of jitter.
    let latency = Duration::from_millis(round_trip_ms / 2);
    let link = Link {
        latency,
        jitter: latency / 10,
        ..DEFAULT_LINK
    };
    for peer in network.cluster.disks.keys() {
        network
            .cluster
            .set_all_links(*peer, Some(link.clone()))
            .await;
    }
}

/// Settles batches while `set_slowness(true)` is in effect, also with 3 dead nodes in each committee
/// and a restarted one in the quorum. Afterwards the timeouts must return.
async fn assert_survives(
    network: &mut Network,
    timeout_ms: u64,
    set_slowness: impl AsyncFn(&Network, bool),
) {
    let normal_ms = network.settle_batch(0, 2000).await;
    set_slowness(network, true).await;
    let onset_ms = network.settle_batch(1, timeout_ms).await;
    let steady_ms = network.settle_batch(2, timeout_ms).await;
    assert!(steady_ms > 2 * normal_ms, "steady_ms={steady_ms}");

    let restarted = get_shard_peer(0);
    network.cluster.crash_node(restarted).await;
    network.sleep(timeout_ms).await;
    network.cluster.start_node(restarted).await;
    let is_voting = |network: &Network| network.cluster.nodes[&restarted].chain.is_caught_up();
    let rejoin_ms = network.wait_until(timeout_ms, is_voting).await;
    for chain in ALL_CHAINS {
        (network.cluster)
            .crash_nodes(&[1, 2, 3].map(|index| PeerId { chain, index }))
            .await;
    }
    let degraded_ms = network.settle_batch(3, 2 * timeout_ms).await;

    set_slowness(network, false).await;
    network.sleep(10_000).await;
    for (peer, node) in &network.cluster.nodes {
        assert_eq!(
            node.timing.timeouts().backoff,
            Duration::ZERO,
            "node={peer}"
        );
    }
    let recovered_ms = network.settle_batch(4, 1200).await;
    let height = network.get_header(SHARD).height;
    println!(
        "normal_ms={normal_ms} onset_ms={onset_ms} steady_ms={steady_ms} rejoin_ms={rejoin_ms} degraded_ms={degraded_ms} recovered_ms={recovered_ms} height={height}"
    );
}

fn assert_survives_round_trip(round_trip_ms: u64) {
    run_standard_network(&ALL_CHAINS, async |network| {
        let set_slowness = async |network: &Network, is_slow| {
            set_round_trip(network, if is_slow { round_trip_ms } else { 10 }).await;
        };
        assert_survives(network, 20 * round_trip_ms, set_slowness).await;
    });
}

/// Rule TIME-1 ignores one slow peer, so rule TIME-2 must adapt to it.
#[test]
fn settles_while_the_quorum_needs_one_slow_node() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let link = Link {
            latency: Duration::from_millis(250),
            ..DEFAULT_LINK
        };
        for chain in ALL_CHAINS {
            let [slow_node, dead_nodes @ ..] = [0, 1, 2, 3].map(|index| PeerId { chain, index });
            network
                .cluster
                .set_all_links(slow_node, Some(link.clone()))
                .await;
            network.cluster.crash_nodes(&dead_nodes).await;
        }
        for nonce in 0..3 {
            println!(
                "settlement_ms={}",
                network.settle_batch(nonce, 20_000).await
            );
        }
    });
}

#[test]
fn settles_and_rejoins_at_a_round_trip_of_500_ms() {
    assert_survives_round_trip(500);
}

#[test]
fn settles_and_rejoins_at_a_round_trip_of_2_s() {
    assert_survives_round_trip(2000);
}
