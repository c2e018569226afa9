//! Proposals that refer to gossiped transactions, on slow connections and with faulty gossip.

use crate::network::{Network, PRIMARY, SHARD, get_shard_peer, run_standard_network};
use commonware_runtime::{Clock, Supervisor};
use shardnote_api::SubmitErrorCode;
use shardnote_node::{ChannelId, NodeInputs, testing::cap_connections};
use std::{sync::Arc, time::Duration};

async fn start_shard(network: &mut Network, modify: impl Fn(u8, &mut NodeInputs)) {
    for index in 0..10 {
        let modify = |inputs: &mut NodeInputs| modify(index, inputs);
        (network
            .cluster
            .start_modified_node(get_shard_peer(index), modify))
        .await;
    }
    (network.wait_until(5000, |network| network.get_header(SHARD).height > 1)).await;
}

/// A batch of 20 kB is due every 100 ms. Returns how long after the last one's due time it is saved.
async fn submit_batches(network: &Network, node_indexes: impl Iterator<Item = u8>) -> Duration {
    let (mut transfers, mut due_time) = (Vec::new(), network.context.current());
    for (batch_index, node_index) in (0..).zip(node_indexes) {
        due_time += Duration::from_millis(100);
        network.context.sleep_until(due_time).await;
        let (anchor, nonces) = (network.anchor(), 100 * batch_index..100 * (batch_index + 1));
        transfers = Vec::from_iter(nonces.map(|nonce| network.build_transfer(&anchor, nonce, 1)));
        // All transfers debit one account, whose nonces may be only 1,024 ahead.
        let submit = || network.submit_transactions(node_index, PRIMARY, &transfers);
        while submit().await.contains(&Err(SubmitErrorCode::Overloaded)) {
            network.sleep(50).await;
        }
    }
    (network.wait_until(5000, |network| network.count_saved(&transfers[99]) == 1)).await;
    network.context.current().duration_since(due_time).unwrap()
}

#[test]
fn a_shard_saves_more_than_one_connection_carries() {
    run_standard_network(&[], async |network| {
        let context = network.context.child("connections");
        start_shard(network, |_, inputs| {
            cap_connections(context.child("cap"), &mut inputs.transport, 100_000)
        })
        .await;
        let delay = submit_batches(network, (0..10).cycle().take(30)).await;
        assert!(delay < Duration::from_secs(1), "delay={delay:?}");
        let gossiped_count = network.sum_metric("mempool_gossiped_transactions_total");
        assert!(gossiped_count < 6000, "gossiped_count={gossiped_count}");
    });
}

/// Node 0 gossips to five nodes only, so every block needs the vote of one that lacks its transactions.
#[test]
fn selective_gossip_needs_no_whole_block_and_keeps_views_short() {
    run_standard_network(&[], async |network| {
        start_shard(network, |index, inputs| {
            let channel = inputs
                .transport
                .channels
                .get_mut(&ChannelId::Gossip)
                .unwrap();
            let send = channel.send.clone();
            channel.send = Arc::new(move |mut recipients, message, is_priority| {
                recipients.truncate(if index == 0 { 5 } else { 10 });
                send(recipients, message, is_priority);
            });
        })
        .await;
        submit_batches(network, [0; 20].into_iter()).await;
        assert!(network.sum_metric("part_requests_total") > 0);
        assert_eq!(network.sum_metric("block_fetches_total"), 0);
        for node in network.cluster.nodes.values() {
            // The bound on settlement allows an honest view 53 ms.
            let timeout = node.timing.timeouts().view;
            assert!(timeout <= Duration::from_millis(100), "timeout={timeout:?}");
        }
    });
}
