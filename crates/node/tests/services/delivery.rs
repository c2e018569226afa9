use crate::network::{
    ALL_CHAINS, Network, PRIMARY, SHARD, ZONE, get_shard_peer, run_network, run_standard_network,
};
use futures::future::join;
use shardnote_node::{
    PeerId,
    testing::{DEFAULT_LINK, list_peers},
};
use shardnote_protocol::{block::Block, chain::ChainId};
use std::ops::Range;

/// Returns the number of batches that the zone has certified, and that the shard has minted.
fn count_batches(network: &Network) -> (u64, u64) {
    let (zone, shard) = (network.get_header(ZONE), network.get_header(SHARD));
    (
        zone.zone_summary().unwrap().batch_count,
        shard.shard_summary().unwrap().1.minted_seal.leaf_count,
    )
}

async fn save_batch(network: &Network, nonce: u64) {
    let shield = [network.build_shield(nonce)];
    assert_eq!(
        network.submit_transactions(9, PRIMARY, &shield).await,
        [Ok(())]
    );
    network.wait_until_saved(&shield).await;
}

async fn settle_batches(network: &Network, nonces: Range<u64>) {
    for nonce in nonces {
        save_batch(network, nonce).await;
        network
            .wait_until(500, |n| count_batches(n).0 > nonce)
            .await;
        network
            .wait_until(2000, |n| count_batches(n).1 > nonce)
            .await;
    }
}

#[test]
fn healthy_parent_nodes_receive_each_report_once() {
    run_network(&ALL_CHAINS, async |network| {
        settle_batches(network, 0..3).await;
        let received_count = network.sum_metric("delivery_received_reports_total");
        // Each of 3 batches reaches 10 nodes on each of 2 tiers. The rest are statuses.
        assert!(received_count >= 60, "received_count={received_count}");
        assert_eq!(
            network.sum_metric("delivery_new_reports_total"),
            received_count
        );
        assert_eq!(network.sum_metric("delivery_requests_total"), 0);
    });
}

/// Node 6 of the zone loses three of its four senders, the provider among them.
#[test]
fn settles_with_three_dead_nodes_in_each_committee_and_stops_pulling() {
    run_network(&ALL_CHAINS, async |network| {
        for (chain, indexes) in [(SHARD, 4..7), (ZONE, 1..4), (ChainId::Root, 6..9)] {
            for index in indexes {
                network.cluster.crash_node(PeerId { chain, index }).await;
            }
        }
        network.sleep(3000).await;
        let request_count = network.sum_metric("delivery_requests_total");
        assert!(request_count >= 4, "request_count={request_count}");
        settle_batches(network, 0..3).await;
        assert_eq!(network.sum_metric("delivery_requests_total"), request_count);
    });
}

/// Rule REPORT-2.
#[test]
fn restarted_zone_pulls_the_batches_of_a_partition() {
    run_network(&ALL_CHAINS, async |network| {
        for peer in list_peers(ZONE) {
            network.cluster.set_all_links(peer, None).await;
        }
        for nonce in 0..3 {
            save_batch(network, nonce).await;
            network.sleep(3000).await;
        }
        assert_eq!(count_batches(network), (0, 0));
        for peer in list_peers(ZONE) {
            network.cluster.crash_node(peer).await;
            network.cluster.start_node(peer).await;
        }
        for peer in list_peers(ZONE) {
            network
                .cluster
                .set_all_links(peer, Some(DEFAULT_LINK))
                .await;
        }
        network
            .wait_until(4000, |n| count_batches(n) == (3, 3))
            .await;
    });
}

/// One node of the zone restarts without a quorum, and so keeps catching up.
#[test]
fn a_node_checks_no_report_until_it_has_caught_up() {
    run_network(&ALL_CHAINS, async |network| {
        let peers = Vec::from_iter(list_peers(ZONE));
        network.cluster.crash_nodes(&peers).await;
        network.cluster.start_node(peers[0]).await;
        network.sleep(1000).await;
        let report_count = network.sum_metric("delivery_received_reports_total");
        save_batch(network, 0).await;
        network.sleep(1000).await;
        assert_eq!(
            network.sum_metric("delivery_received_reports_total"),
            report_count
        );
        for &peer in &peers[1..7] {
            network.cluster.start_node(peer).await;
        }
        network.wait_until(8000, |n| count_batches(n).1 == 1).await;
    });
}

/// Rules SEAT-7 and SEAT-8. Only the changed committee restarts with the new network file.
#[test]
fn settles_after_33_key_changes_on_any_tier() {
    for chain in ALL_CHAINS {
        run_network(&ALL_CHAINS, async |network| {
            let peer = PeerId { chain, index: 0 };
            network
                .cluster
                .crash_nodes(&Vec::from_iter(list_peers(chain)))
                .await;
            for number in 1..=32 {
                (network.cluster).install_key_change(peer, [number; 32]);
            }
            network.cluster.replace_key(peer, [33; 32]).await;
            for peer in list_peers(chain) {
                network.cluster.start_node(peer).await;
            }
            let is_ready = |n: &Network| {
                n.cluster
                    .nodes
                    .values()
                    .all(|node| node.chain.is_caught_up())
            };
            network.wait_until(30_000, is_ready).await;
            // Every quorum now includes the new key.
            (network
                .cluster
                .crash_nodes(&[2, 4, 6].map(|index| PeerId { chain, index })))
            .await;
            network.sleep(3000).await;
            save_batch(network, 0).await;
            (network.wait_until(5000, |n| count_batches(n).1 == 1)).await;

            let citing_chain = network
                .cluster
                .network
                .genesis
                .get_parent(chain)
                .unwrap_or(SHARD);
            assert!(network.get_header(citing_chain).cited_committees.is_some());
            assert_eq!(network.sum_metric("delivery_invalid_messages_total"), 0);
        });
    }
}

/// Rule MASK-5. The zone is down while the shard resumes, so no new seal ends the wait.
#[test]
fn a_shard_holds_transactions_back_after_a_stall_for_at_most_3_epochs() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let stopped_peers = Vec::from_iter(list_peers(SHARD).take(4));
        network.cluster.stop_nodes(&stopped_peers).await;
        network
            .cluster
            .stop_nodes(&Vec::from_iter(list_peers(ZONE)))
            .await;
        network.sleep(15_000).await;
        let (shield, height) = ([network.build_shield(0)], network.get_header(SHARD).height);
        assert_eq!(
            network.submit_transactions(9, PRIMARY, &shield).await,
            [Ok(())]
        );
        for peer in stopped_peers {
            network.cluster.start_node(peer).await;
        }
        network
            .wait_until(30_000, |network| network.count_saved(&shield[0]) == 1)
            .await;
        let chain = &network.cluster.nodes[&get_shard_peer(9)].chain;
        let blocks =
            (height..=chain.head().height()).map(|height| chain.read_block(height).unwrap());
        let blocks = Vec::from_iter(blocks);
        let get_time_ms = |block: &Block| block.header.context.timestamp_ms;
        let stall_end_ms = get_time_ms(&blocks[0]) + 10_000;
        let first_ms = (blocks.iter().map(|block| block.header.context.timestamp_ms))
            .find(|time_ms| *time_ms > stall_end_ms);
        let saving = blocks
            .iter()
            .find(|block| !block.body.transactions().is_empty());
        let delay_ms = get_time_ms(saving.unwrap()) - first_ms.unwrap();
        assert!((3000..5000).contains(&delay_ms), "delay_ms={delay_ms}");
    });
}

/// No node of the shard can read the block with the batch, so none can report it.
#[test]
fn a_batch_settles_in_time_after_a_transient_read_error_on_all_nodes() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let set_unreadable = |is_unreadable| {
            for peer in list_peers(SHARD) {
                (network.cluster.disks[&peer].history).set_unreadable(is_unreadable);
            }
        };
        set_unreadable(true);
        let end_fault = async {
            network.sleep(1500).await;
            set_unreadable(false);
        };
        let (settlement_ms, ()) = join(network.settle_batch(0, 40_000), end_fault).await;
        assert!(
            (1500..3000).contains(&settlement_ms),
            "settlement_ms={settlement_ms}"
        );
    });
}
