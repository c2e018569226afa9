//! Rule TIME-3, and the corrections of rule BLOCK-2.

use crate::network::{
    ALL_CHAINS, Network, PRIMARY, SHARD, ZONE, get_shard_peer, run_standard_network,
};
use commonware_runtime::Clock;
use commonware_utils::SystemTimeExt;
use shardnote_api::SubmitErrorCode;
use shardnote_node::{PeerId, testing::list_peers};
use shardnote_protocol::{block::Body, chain::ChainId};

const YEAR_MS: i64 = 365 * 86_400_000;

fn list_nodes(chains: &[ChainId]) -> Vec<PeerId> {
    chains.iter().copied().flat_map(list_peers).collect()
}

fn step_clocks(network: &Network, peers: &[PeerId], error_ms: i64) {
    for peer in peers {
        network.cluster.clocks[peer].set_error_ms(error_ms);
    }
}

async fn restart_nodes(network: &mut Network, peers: &[PeerId]) {
    network.cluster.crash_nodes(peers).await;
    for peer in peers {
        network.cluster.start_node(*peer).await;
    }
}

async fn restart_stepped_nodes(network: &mut Network) {
    let mut peers = Vec::from_iter(network.cluster.nodes.keys().copied());
    peers.retain(|peer| network.cluster.nodes[peer].needs_restart());
    restart_nodes(network, &peers).await;
}

pub async fn reboot_with_error(network: &mut Network, peers: &[PeerId], error_ms: i64) {
    step_clocks(network, peers, error_ms);
    for peer in peers {
        network.cluster.clocks[peer].adopt_system_time();
    }
    restart_nodes(network, peers).await;
}

/// Tells whether the newest block of each of `chains` is recent on a clock with `error_ms`.
fn has_error(network: &Network, chains: &[ChainId], error_ms: i64) -> bool {
    let now_ms = network
        .context
        .current()
        .epoch_millis()
        .strict_add_signed(error_ms);
    let get_timestamp_ms = |chain| network.get_header(chain).context.timestamp_ms;
    (chains.iter()).all(|chain| (now_ms - 4500..=now_ms).contains(&get_timestamp_ms(*chain)))
}

#[test]
fn a_brief_step_of_all_clocks_reaches_no_block_even_if_all_nodes_restart() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let peers = list_nodes(&ALL_CHAINS);
        for (nonce, error_ms) in (0..).zip([YEAR_MS, 0, -YEAR_MS, 15_000, 0]) {
            step_clocks(network, &peers, error_ms);
            network.sleep(1500).await;
            restart_nodes(network, &peers).await;
            network.sleep(2000).await;
            network.settle_batch(nonce, 2000).await;
            for node in network.cluster.nodes.values() {
                assert_eq!(node.timing.clock_step_ms().unwrap_or(0), error_ms);
            }
            assert!(has_error(network, &ALL_CHAINS, 0), "error_ms={error_ms}");
        }
    });
}

#[test]
fn nodes_that_booted_with_wrong_clocks_follow_their_correction_at_once() {
    run_standard_network(&[SHARD], async |network| {
        // Four nodes stop the chain.
        let peers = [0, 1, 2, 3].map(get_shard_peer);
        for error_ms in [YEAR_MS, -YEAR_MS] {
            reboot_with_error(network, &peers, error_ms).await;
            network.sleep(6000).await;
            assert!(!has_error(network, &[SHARD], 0));
            step_clocks(network, &peers, 0);
            network.sleep(300).await;
            restart_stepped_nodes(network).await;
            (network.wait_until(3000, |n| has_error(n, &[SHARD], 0))).await;
        }
    });
}

#[test]
fn chains_follow_a_lasting_step_in_either_direction() {
    run_standard_network(&[SHARD], async |network| {
        for (previous_ms, error_ms) in [(0, 25_000), (25_000, 0)] {
            step_clocks(network, &list_nodes(&[SHARD]), error_ms);
            network.sleep(54_000).await;
            assert!(has_error(network, &[SHARD], previous_ms));
            network.sleep(2000).await;
            restart_stepped_nodes(network).await;
            (network.wait_until(3000, |n| has_error(n, &[SHARD], error_ms))).await;
        }
    });
}

#[test]
fn chains_that_are_a_year_ahead_return_and_settle() {
    let rows: [&[ChainId]; 4] = [&ALL_CHAINS, &[SHARD], &[ZONE], &[ChainId::Root]];
    run_standard_network(&ALL_CHAINS, async |network| {
        for (nonce, chains) in (0..).step_by(2).zip(rows) {
            reboot_with_error(network, &list_nodes(chains), YEAR_MS).await;
            network.sleep(3000).await;
            assert!(has_error(network, chains, YEAR_MS), "chains={chains:?}");
            network.settle_batch(nonce, 3000).await;
            let stale = network.build_transfer(&network.anchor(), nonce + 1, 1);

            reboot_with_error(network, &list_nodes(chains), 0).await;
            network.sleep(3000).await;
            assert!(has_error(network, &ALL_CHAINS, 0), "chains={chains:?}");
            if chains.contains(&SHARD) {
                let results = network.submit_transactions(9, PRIMARY, &[stale]).await;
                assert_eq!(results, [Err(SubmitErrorCode::Expired)]);
            }
            network.settle_batch(nonce + 1, 1200).await;

            // Rule MASK-1: the root accepts receipts for the shard.
            let root = &network.cluster.nodes[&list_nodes(&[ChainId::Root])[0]].chain;
            let block = root.read_block(root.head().height()).unwrap();
            let Body::Root(body) = block.body else {
                unreachable!("it is a root block")
            };
            let lag_ms =
                body.shards[0].get_mint_lag_ms(block.header.seal().unwrap().active_time_ms);
            assert!(lag_ms <= 3000, "lag_ms={lag_ms}");
        }
    });
}

/// Three nodes are stopped, so the quorum needs one whose clock is as far behind as the others are ahead.
fn assert_settlement_with_opposite_errors(error_ms: i64) {
    run_standard_network(&ALL_CHAINS, async |network| {
        for chain in ALL_CHAINS {
            let peers = list_nodes(&[chain]);
            network.cluster.crash_nodes(&peers[..3]).await;
            reboot_with_error(network, &peers[3..4], -error_ms).await;
            reboot_with_error(network, &peers[4..], error_ms).await;
        }
        network.sleep(15_000).await;
        for nonce in 0..5 {
            let settlement_ms = network.settle_batch(nonce, 20_000).await;
            assert!(settlement_ms <= 3000, "late: settlement_ms={settlement_ms}");
        }
    });
}

#[test]
fn settles_in_time_with_opposite_clock_errors() {
    for error_ms in [300, 400] {
        assert_settlement_with_opposite_errors(error_ms);
    }
}

/// Rule TIME-8.
#[test]
fn settles_in_time_with_opposite_clock_errors_at_the_limit() {
    assert_settlement_with_opposite_errors(490);
}

/// Rule LOG-9. In the first row, 3 nodes are down beside the one with the wrong clock.
#[test]
fn a_stall_by_wrong_clocks_does_not_fill_the_logs() {
    for (wrong_count, running_count) in [(1, 7), (4, 10)] {
        run_standard_network(&[SHARD], async |network| {
            let peers = list_nodes(&[SHARD]);
            network.cluster.crash_nodes(&peers[running_count..]).await;
            reboot_with_error(network, &peers[..wrong_count], -3_600_000).await;
            let log = network.cluster.disks[&peers[6]].log.clone();
            network.sleep(90_000).await;
            let (height, sync_count) = (network.get_header(SHARD).height, log.sync_count());
            network.sleep(60_000).await;
            assert_eq!(log.sync_count(), sync_count, "wrong_count={wrong_count}");
            reboot_with_error(network, &peers[..wrong_count], 0).await;
            let has_resumed = |network: &Network| network.get_header(SHARD).height > height;
            network.wait_until(20_000, has_resumed).await;
        });
    }
}
