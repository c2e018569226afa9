//! Checkpoints, backfill and the repair of a damaged archive.

use std::fs;
use std::num::NonZeroU32;
use std::time::Duration;

use shardnote_api::{ApiError, ClientOptions, NodeClient};
use shardnote_gateway::GatewayConfig;

use crate::harness::*;
use crate::mock_node::Behavior;

/// Returns a network whose chains are all too long to follow from height 1.
fn create_long_network() -> MockNetwork {
    let mut network = MockNetwork::start_with(1, 1, |_| {});
    network.run_epochs(7);
    for _ in 0..300 {
        network.ledger.advance_epoch(&[]);
    }
    network.publish_blocks();
    network
}

fn set_all_behaviors(network: &mut MockNetwork, behavior: Behavior) {
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, behavior);
    }
}

async fn wait_for_tips(network: &MockNetwork, gateway: &RunningGateway) {
    wait_until(async || {
        let tips = gateway.client.list_chain_tips().await.unwrap();
        (tips
            .iter()
            .all(|tip| tip.height == network.get_height(tip.chain)))
        .then_some(())
    })
    .await;
}

#[tokio::test]
async fn serves_from_a_checkpoint_before_it_has_any_old_block() {
    let mut network = create_long_network();
    set_all_behaviors(&mut network, Behavior::WithoutHistory);
    let gateway = network.start_gateway().await;
    wait_for_tips(&network, &gateway).await;
    // These leaves complete tree groups that began before the checkpoint.
    network.run_epochs(10);
    wait_for_tips(&network, &gateway).await;
    let checkpoint = gateway.client.get_checkpoint(SHARD).await.unwrap();
    assert_eq!(checkpoint.verify(&network.genesis, SHARD), Ok(()));
    let result = gateway
        .client
        .get_blocks(SHARD_CHAIN, 1, Duration::ZERO)
        .await;
    assert!(matches!(result, Err(ApiError::NotFound { .. })));

    set_all_behaviors(&mut network, Behavior::Correct);
    network.assert_follows_all(&gateway).await;
}

/// Rule HISTORY-1: the first answer to `ListChainTips` covers all that the gateway holds.
#[tokio::test]
async fn claims_and_serves_a_long_history_without_its_store_or_any_node() {
    let mut network = create_long_network();
    (network.assert_follows_all(&network.start_gateway().await)).await;
    corrupt_store(&network).await;
    set_all_behaviors(&mut network, Behavior::Dead);
    let gateway = network.start_gateway().await;
    for tip in gateway.client.list_chain_tips().await.unwrap() {
        assert_eq!(tip.height, network.get_height(tip.chain));
    }
    network.assert_follows_all(&gateway).await;
}

/// Rule HISTORY-1.
#[tokio::test]
async fn reports_an_unknown_height_for_a_damaged_history_without_its_store() {
    let mut network = create_long_network();
    (network.assert_follows_all(&network.start_gateway().await)).await;
    corrupt_store(&network).await;
    let directory = network.build_config().data_directory;
    for entry in fs::read_dir(directory.join(format!("history/{SHARD_CHAIN}"))).unwrap() {
        let path = entry.unwrap().path();
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    set_all_behaviors(&mut network, Behavior::Dead);
    let gateway = network.start_gateway().await;
    for tip in gateway.client.list_chain_tips().await.unwrap() {
        let expected = (tip.chain != SHARD_CHAIN).then(|| network.get_height(tip.chain));
        assert_eq!(tip.claimed_height, expected, "chain={}", tip.chain);
    }
}

/// Damages the store of chain states, once the gateway of `network` has stopped.
pub async fn corrupt_store(network: &MockNetwork) {
    let config = network.build_config();
    drop(open_gateway(config.clone()).await.unwrap());
    fs::write(config.data_directory.join("archive/version"), "garbage").unwrap();
}

#[tokio::test]
async fn installs_no_forged_checkpoint() {
    for fault in [Behavior::ShortCertificate, Behavior::AlteredBody] {
        let mut network = create_long_network();
        network.set_chain_behavior(SHARD_CHAIN, fault);
        let gateway = network.start_gateway().await;
        // Each node's stream is refused once, so the other responses are heads.
        let metric = "invalid_responses_total{chain=\"shard-0\"}";
        wait_until(async || {
            gateway
                .get_metric(metric)
                .await
                .filter(|&count| count >= 14.0)
        })
        .await;
        let tips = gateway.client.list_chain_tips().await.unwrap();
        assert_eq!(
            tips.last().map(|tip| (tip.chain, tip.height)),
            Some((SHARD_CHAIN, 0))
        );
    }
}

#[tokio::test]
async fn serves_intact_ranges_while_it_repairs_damaged_ones() {
    let mut network = create_long_network();
    let set_range = |config: &mut GatewayConfig| config.range_height_count = NonZeroU32::new(64);
    let gateway = network.start_gateway_with(set_range).await;
    let list_files = |network: &MockNetwork| network.list_history_files(SHARD_CHAIN, "whole");
    let paths =
        wait_until(async || Some(list_files(&network)).filter(|paths| paths.len() == 4)).await;
    network.assert_follows_all(&gateway).await;
    drop(gateway);
    drop(open_gateway(network.build_config()).await.unwrap());

    let mut contents = fs::read(&paths[0]).unwrap();
    contents[512..1024].fill(0);
    fs::write(&paths[0], contents).unwrap();
    fs::remove_file(&paths[2]).unwrap();
    set_all_behaviors(&mut network, Behavior::Dead);
    let gateway = network.start_gateway().await;
    for (height, is_served) in [(1, false), (65, true), (129, false), (193, true)] {
        let result = gateway
            .client
            .get_blocks(SHARD_CHAIN, height, Duration::ZERO)
            .await;
        assert_eq!(matches!(result, Ok(Some(_))), is_served, "height={height}");
    }
    assert!(
        paths[0].exists(),
        "a damaged file was deleted before its repair"
    );

    set_all_behaviors(&mut network, Behavior::Correct);
    network.assert_follows_all(&gateway).await;
    wait_until(async || (!paths[0].exists() && list_files(&network).len() == 4).then_some(()))
        .await;
    assert!(paths[1].exists() && paths[3].exists());
}

/// `shardnote status --safe-to-wipe` counts only nodes that pass this check.
#[tokio::test]
async fn a_node_that_only_claims_its_history_fails_a_sample() {
    let mut network = MockNetwork::start();
    network.save_payments(SHARD, 1);
    network.run_epochs(3);
    let url = network.nodes[&SHARD_CHAIN][0].url();
    let client = NodeClient::new(&url, network.genesis.id(), &ClientOptions::default()).unwrap();
    for (behavior, expected) in [
        (Behavior::Correct, true),
        (Behavior::WithoutHistory, false),
        (Behavior::ShortCertificate, false),
    ] {
        network.set_behavior(SHARD_CHAIN, [0], behavior);
        let report = wait_until(async || client.get_health().await.ok()).await;
        assert!(report.health.is_ready());
        let (committees, now_ms) = (&network.ledger.committees, network.ledger.now_ms);
        let result = (client.verify_stored_block(committees, SHARD_CHAIN, 2, now_ms)).await;
        assert_eq!(
            result.is_ok(),
            expected,
            "behavior={behavior:?}: {result:?}"
        );
    }
}
