//! Rules FENCE-2 and FENCE-3: the fences that a gateway collects, and their verification.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use shardnote_api::{ApiError, GatewayClient};
use shardnote_gateway::GatewayRole;
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encoding::get_encoded_size;
use shardnote_protocol::fence::{Fence, FenceError, FenceRequest};
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::testing::TestNetwork;
use tokio::task::JoinSet;

use crate::harness::{MockNetwork, OTHER_SHARD, SHARD, SHARD_CHAIN, TIMEOUT, wait_until};
use crate::mock_node::Behavior;
use crate::operator_network::OperatorNetwork;

const REQUEST: FenceRequest = FenceRequest {
    shard: SHARD,
    nonce: [1; 32],
};

/// Waits for a fence, and asserts that it covers the shard's newest block.
pub async fn wait_for_fence(network: &MockNetwork, client: &GatewayClient) -> Fence {
    let fence = wait_until(async || client.get_fence(&REQUEST, TIMEOUT).await.ok()).await;
    let height = fence.verify(&network.ledger.committees, &REQUEST);
    assert_eq!(height, Ok(network.get_height(SHARD_CHAIN)));
    fence
}

async fn assert_refused(client: &GatewayClient) {
    let error = client.get_fence(&REQUEST, TIMEOUT).await.unwrap_err();
    assert!(matches!(error, ApiError::NotFound { .. }), "{error}");
}

#[tokio::test]
async fn three_faulty_nodes_do_not_block_a_fence_and_four_do() {
    for behavior in [
        Behavior::Dead,
        Behavior::NotVoting,
        Behavior::ClaimingView(u64::MAX),
    ] {
        let mut network = MockNetwork::start();
        network.set_behavior(SHARD_CHAIN, 0..3, behavior);
        network.run_epochs(2);
        let gateway = network.start_gateway().await;
        wait_for_fence(&network, &gateway.client).await;
        network.set_behavior(SHARD_CHAIN, [3], Behavior::ClaimingView(u64::MAX));
        assert_refused(&gateway.client).await;
    }
}

/// The 3 nodes that deny the newest block and the 3 that lack it are not a quorum.
#[tokio::test]
async fn a_gateway_that_lacks_a_final_block_has_no_fence() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let gateway = network.start_gateway().await;
    wait_for_fence(&network, &gateway.client).await;
    network.save_payments(SHARD, 1);
    let view = network.ledger.chains[&SHARD_CHAIN]
        .state
        .header
        .context
        .view;
    network.set_behavior(SHARD_CHAIN, 6..10, Behavior::ClaimingView(view));
    assert_refused(&gateway.client).await;
    network.publish_blocks();
    wait_for_fence(&network, &gateway.client).await;
}

#[tokio::test]
async fn concurrent_nonces_share_the_votes_of_a_batch() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let gateway = network.start_gateway().await;
    let started_at = Instant::now();
    wait_for_fence(&network, &gateway.client).await;
    let fetch_fence = async |byte| {
        let request = FenceRequest {
            nonce: [byte; 32],
            ..REQUEST
        };
        let fence = wait_until(async || gateway.client.get_fence(&request, TIMEOUT).await.ok());
        let fence = fence.await;
        assert!(fence.verify(&network.ledger.committees, &request).is_ok());
        assert!(get_encoded_size(&fence) < 1900);
    };
    join_all((0..200).map(fetch_fence)).await;
    let fence_count = network.nodes[&SHARD_CHAIN][0]
        .fence_count
        .load(Ordering::Relaxed);
    assert!(Duration::from_millis(50 * fence_count.saturating_sub(1)) <= started_at.elapsed());
}

/// The epoch is so long that no request for the stalled shard times out.
#[tokio::test(flavor = "multi_thread")]
async fn wallets_of_a_stalled_shard_block_no_other_fence_of_a_serving_process() {
    let mut network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(600_000)
    });
    network.run_epochs(2);
    network.set_behavior(
        ChainId::Shard(OTHER_SHARD),
        0..4,
        Behavior::ClaimingView(u64::MAX),
    );
    let operators = OperatorNetwork::create(network).await;
    let (network, key_file) = (&operators.network, Some(operators.write_key_file(0)));
    let ingest = network.start_gateway_with(|config| {
        (config.role, config.key_file) = (GatewayRole::Ingest, key_file.clone());
    });
    let ingest = ingest.await;
    network.assert_follows_all(&ingest).await;
    let serving = network.start_gateway_with(|config| {
        let urls = vec![format!("http://{}", ingest.address)];
        (config.role, config.key_file) = (GatewayRole::Serving, key_file);
        (config.ingest_urls, config.sync_urls) = (urls.clone(), urls);
        config.data_directory = Default::default();
    });
    let (serving, mut stalled_calls) = (serving.await, JoinSet::new());
    network.assert_follows_all(&serving).await;
    let request = FenceRequest {
        shard: OTHER_SHARD,
        ..REQUEST
    };
    for _ in 0..2 {
        let client =
            network.create_client(&format!("http://{}", serving.address), &Default::default());
        // The reply to a later call on the same connection shows that the earlier ones have arrived.
        let (last_client, (sender, receiver)) = (client.clone(), tokio::sync::oneshot::channel());
        stalled_calls.spawn(async move {
            let fences = join_all((0..700).map(|_| client.get_fence(&request, 20 * TIMEOUT)));
            let last_call = async {
                tokio::time::sleep(Duration::from_millis(200)).await;
                sender.send(last_client.get_network_status().await.is_ok())
            };
            drop(tokio::join!(fences, last_call));
        });
        assert!(receiver.await.unwrap());
    }
    let fetch_fence = async |byte| {
        let request = FenceRequest {
            nonce: [byte; 32],
            ..REQUEST
        };
        let fence = serving.client.get_fence(&request, Duration::ZERO).await;
        fence.unwrap().verify(&network.ledger.committees, &request)
    };
    let heights = join_all((0..100).map(fetch_fence)).await;
    assert_eq!(heights, vec![Ok(network.get_height(SHARD_CHAIN)); 100]);
}

#[tokio::test]
async fn a_wallet_that_lacks_a_key_change_verifies_the_fence() {
    let mut network = MockNetwork::start();
    let committees = network.ledger.network.create_tracker();
    network.run_epochs(2);
    // Seat 9 signs no certificate, so no wallet can learn its key.
    let change = network.ledger.network.replace_key(SHARD_CHAIN, 9, [9; 32]);
    *network.chains[&SHARD_CHAIN].network.lock().unwrap() = network.ledger.network.clone();
    network.edit_network_file(|file| {
        let old_key = file.genesis.get_committee(SHARD_CHAIN).unwrap().members[9];
        let node = file
            .nodes
            .iter_mut()
            .find(|node| node.public_key == old_key);
        node.unwrap().public_key = change.public_key;
        file.key_changes.push(change);
    });
    network.set_behavior(SHARD_CHAIN, 0..2, Behavior::Dead);
    let gateway = network.start_gateway().await;
    for _ in 0..5 {
        let fence = wait_until(async || gateway.client.get_fence(&REQUEST, TIMEOUT).await.ok());
        assert!(fence.await.verify(&committees, &REQUEST).is_ok());
    }
}

/// The wallet's network file has a key change that the nodes and the gateway have not applied.
#[tokio::test]
async fn a_wallet_with_an_abandoned_key_change_verifies_the_fence() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let mut signers = network.ledger.network.clone();
    signers.replace_key(SHARD_CHAIN, 0, [9; 32]);
    let (committees, gateway) = (signers.create_tracker(), network.start_gateway().await);
    for _ in 0..100 {
        let fence = wait_for_fence(&network, &gateway.client).await;
        fence.verify(&committees, &REQUEST).unwrap();
    }
}

/// Whoever has the replaced keys can also withhold the certificates that name their changes.
#[test]
fn a_fence_has_at_most_three_keys_that_the_network_file_replaces() {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 1));
    ledger.advance_epoch(&[]);
    let header = &ledger.chains[&SHARD_CHAIN].state.header;
    let fence = (ledger.network).build_fence(&REQUEST.nonce, header.context.view, header);
    let mut signers = ledger.network.clone();
    for index in 0..4 {
        signers.replace_key(SHARD_CHAIN, index, [index + 1; 32]);
        let expected = match index {
            0..3 => Ok(header.height),
            _ => Err(FenceError::InvalidSignature { signer_index: 0 }),
        };
        assert_eq!(fence.verify(&signers.create_tracker(), &REQUEST), expected);
    }
}

#[tokio::test]
async fn verification_rejects_each_false_fence() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let (header, mut signers): (_, TestNetwork) = (
        network.ledger.chains[&SHARD_CHAIN].state.header.clone(),
        network.ledger.network.clone(),
    );
    let (committees, block_view) = (signers.create_tracker(), header.context.view);
    let fence = signers.build_fence(&REQUEST.nonce, block_view, &header);
    assert_eq!(fence.verify(&committees, &REQUEST), Ok(header.height));

    let view = block_view + 1;
    let lagging = signers.build_fence(&REQUEST.nonce, view, &header);
    let mut lowered = lagging.clone();
    (lowered.block.votes.iter_mut()).for_each(|(_, vote)| vote.view = block_view);
    let mut repeated = fence.clone();
    repeated.block.votes[1] = repeated.block.votes[0];
    let replayed = signers.build_fence(&[2; 32], block_view, &header);
    let other_chain = ChainId::Shard(OTHER_SHARD);
    let other_header = &network.ledger.chains[&other_chain].state.header;
    let mut other_shard = signers.build_fence(&REQUEST.nonce, 0, other_header);
    other_shard.block.proof = fence.block.proof.clone();
    let rows = [
        (lagging, FenceError::OldBlock { view, block_view }),
        (lowered, FenceError::InvalidSignature { signer_index: 0 }),
        (repeated, FenceError::InvalidSigner { signer_index: 0 }),
        (replayed, FenceError::InvalidSignature { signer_index: 0 }),
        (
            other_shard,
            FenceError::InvalidSignature { signer_index: 0 },
        ),
    ];
    for (fence, expected_error) in rows {
        assert_eq!(fence.verify(&committees, &REQUEST), Err(expected_error));
    }
    let mut uncertified = fence.clone();
    uncertified.block.proof.header.context.view += 1;
    let result = uncertified.verify(&committees, &REQUEST);
    assert!(matches!(result, Err(FenceError::Uncertified(_))));

    signers.replace_key(SHARD_CHAIN, 2, [2; 32]);
    let mut replaced = signers.build_fence(&REQUEST.nonce, block_view, &header);
    let committees = signers.create_tracker();
    assert!(replaced.verify(&committees, &REQUEST).is_ok());
    replaced.block.votes[2] = fence.block.votes[2];
    let expected_error = FenceError::InvalidSignature { signer_index: 2 };
    assert_eq!(replaced.verify(&committees, &REQUEST), Err(expected_error));
}
