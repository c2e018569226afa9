//! The follower under node faults and restarts.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shardnote_api::ApiError;
use shardnote_gateway::GatewayError;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Timing;

use crate::harness::*;
use crate::mock_node::Behavior;

#[tokio::test]
async fn starts_before_the_nodes_and_one_dead_chain_blocks_no_other() {
    let mut network = MockNetwork::start();
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, Behavior::Dead);
    }
    let gateway = network.start_gateway().await;
    network.run_epochs(3);
    assert_eq!(
        gateway
            .client
            .get_blocks(SHARD_CHAIN, 1, Duration::from_millis(EPOCH_MS))
            .await,
        Ok(None)
    );
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Correct);
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    for chain in network.genesis.list_chains() {
        network.set_behavior(chain, [9], Behavior::Correct);
    }
    network.assert_follows_all(&gateway).await;
}

#[tokio::test]
async fn moves_on_when_its_source_dies_or_falls_silent() {
    for fault in [Behavior::Dead, Behavior::Silent] {
        let mut network = MockNetwork::start();
        let gateway = network.start_gateway().await;
        // Each round disables the only node that could serve the previous one.
        for node_index in [0, 2, 1, 5] {
            network.set_chain_behavior(SHARD_CHAIN, fault);
            tokio::task::yield_now().await;
            network.set_behavior(SHARD_CHAIN, [node_index], Behavior::Correct);
            network.run_epochs(1);
            network.assert_follows(&gateway, SHARD_CHAIN).await;
        }
    }
}

#[tokio::test]
async fn leaves_a_source_that_delivers_old_blocks_steadily() {
    // The slow node is never silent for an eighth of this epoch.
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(2_000);
        parameters.timestamp_ms -= 3_600_000;
    });
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Dead);
    network.set_behavior(SHARD_CHAIN, [0], Behavior::Slow);
    network.run_epochs(120);
    let gateway = network.start_gateway().await;
    let segment = gateway.client.get_blocks(SHARD_CHAIN, 1, TIMEOUT).await;
    assert!(segment.unwrap().is_some());
    // The slow node's next block always arrives before the first reply of any other node.
    network.set_behavior(SHARD_CHAIN, 1..10, Behavior::Distant);
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let read_count = network.nodes[&SHARD_CHAIN][0]
        .read_count
        .load(Ordering::Relaxed);
    assert!(
        read_count < network.get_height(SHARD_CHAIN),
        "read_count={read_count}"
    );
}

#[tokio::test]
async fn takes_the_last_blocks_of_a_stopped_chain_from_another_gateway() {
    let mut network = MockNetwork::start();
    network.run_epochs(3);
    let peer = network.start_gateway().await;
    network.assert_follows_all(&peer).await;
    for chain in [ChainId::Root, SHARD_CHAIN] {
        network.set_chain_behavior(chain, Behavior::Dead);
    }
    let gateway = network.start_gateway_with_peer(&peer).await;
    network.assert_follows_all(&gateway).await;
    let checkpoint = gateway.client.get_checkpoint(OTHER_SHARD).await.unwrap();
    assert_eq!(checkpoint.verify(&network.genesis, OTHER_SHARD), Ok(()));
}

#[tokio::test]
async fn takes_the_last_blocks_of_a_stopped_chain_from_a_node_that_does_not_vote() {
    let mut network = MockNetwork::start();
    network.run_epochs(3);
    network.set_chain_behavior(ChainId::Root, Behavior::Dead);
    network.set_behavior(ChainId::Root, [4], Behavior::NotVoting);
    (network.assert_follows_all(&network.start_gateway().await)).await;
}

/// Rules CERT-2 and BLOCK-1.
#[tokio::test]
async fn archives_no_forged_block() {
    for fault in [Behavior::ShortCertificate, Behavior::AlteredBody] {
        let mut network = MockNetwork::start();
        network.set_behavior(SHARD_CHAIN, 0..9, fault);
        network.set_behavior(SHARD_CHAIN, [9], Behavior::Dead);
        network.run_epochs(2);
        let gateway = network.start_gateway().await;
        let metric = "invalid_responses_total{chain=\"shard-0\"}";
        wait_until(async || {
            gateway
                .get_metric(metric)
                .await
                .filter(|&count| count >= 9.0)
        })
        .await;
        assert_eq!(
            gateway
                .client
                .get_blocks(SHARD_CHAIN, 1, Duration::ZERO)
                .await,
            Ok(None)
        );
        network.set_behavior(SHARD_CHAIN, [9], Behavior::Correct);
        network.assert_follows(&gateway, SHARD_CHAIN).await;
    }
}

#[tokio::test]
async fn resumes_from_its_own_disk() {
    let mut network = MockNetwork::start();
    network.run_epochs(3);
    network
        .assert_follows_all(&network.start_gateway().await)
        .await;
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, Behavior::Dead);
    }
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, Behavior::Correct);
    }
    network.run_epochs(2);
    network.assert_follows_all(&gateway).await;
    // The checkpoint verifies only if both frontiers survived the restart.
    let checkpoint = gateway.client.get_checkpoint(SHARD).await.unwrap();
    assert_eq!(checkpoint.verify(&network.genesis, SHARD), Ok(()));
}

#[tokio::test]
async fn keeps_its_blocks_if_its_store_is_corrupt_and_refuses_the_data_of_another_network() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let config = network.build_config();
    network
        .assert_follows_all(&network.start_gateway().await)
        .await;
    drop(open_gateway(config.clone()).await.unwrap());
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, Behavior::Dead);
    }
    std::fs::write(config.data_directory.join("archive/version"), "garbage").unwrap();
    network
        .assert_follows_all(&network.start_gateway().await)
        .await;
    assert!(config.data_directory.join("archive.corrupt").exists());

    let other_network = MockNetwork::start_with(1, 1, |_| {});
    let mut other_config = other_network.build_config();
    other_config.data_directory = config.data_directory;
    assert!(matches!(
        open_gateway(other_config).await,
        Err(GatewayError::WrongNetwork { .. })
    ));
}

#[tokio::test]
async fn follows_only_the_configured_shards() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let gateway = network
        .start_gateway_with(|config| config.followed_shards = Some(vec![SHARD]))
        .await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let client = &gateway.client;
    assert_eq!(
        client
            .get_checkpoint(SHARD)
            .await
            .unwrap()
            .verify(&network.genesis, SHARD),
        Ok(())
    );
    let chains: Vec<_> = client
        .list_chain_tips()
        .await
        .unwrap()
        .iter()
        .map(|tip| tip.chain)
        .collect();
    let zone = network.genesis.get_parent(SHARD_CHAIN).unwrap();
    assert_eq!(chains, [ChainId::Root, zone, SHARD_CHAIN]);
    assert!(matches!(
        client.get_checkpoint(OTHER_SHARD).await,
        Err(ApiError::NotFound { .. })
    ));
    assert!(matches!(
        client.get_compact_epochs(1, TIMEOUT).await,
        Err(ApiError::NotFound { .. })
    ));
    assert_eq!(gateway.get_page("/status.json").await.0, 200);
    assert_eq!(
        client
            .submit_transactions(&network.generate_payments(OTHER_SHARD, 1))
            .await,
        Ok(vec![Ok(())])
    );
}

/// Rule SEAT-5: the gateway remembers a key change across a restart.
#[tokio::test]
async fn refuses_a_replaced_key_after_a_restart() {
    let mut network = MockNetwork::start();
    let old_signers = network.ledger.network.clone();
    network.run_epochs(4);
    network.ledger.replace_keys(SHARD_CHAIN, 4);
    network.run_epochs(1);
    let gateway = network.start_gateway().await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    drop(gateway);

    let height = network.get_height(SHARD_CHAIN) + 1;
    network.ledger.network = old_signers;
    network.save_payments(SHARD, 1);
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    (network.assert_follows(&gateway, ChainId::Shard(OTHER_SHARD))).await;
    let wait = Duration::from_millis(3 * EPOCH_MS);
    let blocks = gateway.client.get_blocks(SHARD_CHAIN, height, wait).await;
    assert_eq!(blocks, Ok(None));
}
