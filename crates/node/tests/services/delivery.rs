use crate::network::{Network, PRIMARY, SHARD, ZONE, run_network};
use shardnote_node::{
    PeerId,
    testing::{DEFAULT_LINK, list_peers},
};
use shardnote_protocol::chain::ChainId;

const ALL_CHAINS: [ChainId; 3] = [ChainId::Root, ZONE, SHARD];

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

async fn settle_batches(network: &Network, batch_count: u64) {
    for nonce in 0..batch_count {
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
        settle_batches(network, 3).await;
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
        assert!(request_count >= 5, "request_count={request_count}");
        settle_batches(network, 3).await;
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
