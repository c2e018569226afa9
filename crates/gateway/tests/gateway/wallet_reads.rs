//! What wallets download, checked with the verification that wallets use.

use std::time::Duration;

use futures::StreamExt;
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::digest::Digest;
use shardnote_protocol::transaction::Shape;

use crate::harness::*;
use crate::mock_node::Behavior;

/// Asserts that the compact epochs verify and hold `expected_output_count` outputs.
async fn assert_serves_epochs(
    network: &MockNetwork,
    gateway: &RunningGateway,
    expected_output_count: usize,
) {
    let (mut height, mut output_count) = (1, 0);
    while height <= network.get_height(ChainId::Root) {
        let segment = gateway
            .client
            .get_compact_epochs(height, TIMEOUT)
            .await
            .unwrap()
            .unwrap();
        for epoch in network.verify_segment(segment, ChainId::Root, height) {
            output_count += epoch.outputs.iter().map(Vec::len).sum::<usize>();
            height += 1;
        }
    }
    assert_eq!(output_count, expected_output_count);
}

#[tokio::test]
async fn streams_the_backlog_and_then_new_blocks() {
    let mut network = MockNetwork::start();
    network.run_epochs(2);
    let gateway = network.start_gateway().await;
    let mut compact_blocks = gateway
        .client
        .stream_compact_blocks(SHARD, 2)
        .await
        .unwrap();
    let mut headers = gateway.client.stream_headers(SHARD_CHAIN, 2).await.unwrap();
    let mut height = 2;
    for expected_transaction_count in [3, 3, 3] {
        let blocks = network.verify_segment(
            compact_blocks.next().await.unwrap().unwrap(),
            SHARD_CHAIN,
            height,
        );
        let headers =
            network.verify_segment(headers.next().await.unwrap().unwrap(), SHARD_CHAIN, height);
        assert!(blocks.iter().map(|block| &block.header).eq(&headers));
        assert_eq!(
            blocks
                .iter()
                .map(|block| block.transactions.len())
                .sum::<usize>(),
            expected_transaction_count
        );
        height += blocks.len() as u64;
        assert_eq!(height, network.get_height(SHARD_CHAIN) + 1);
        network.run_epochs(1);
    }
}

#[tokio::test]
async fn takes_outputs_from_the_zone_or_from_the_shards() {
    for dead_chain in [SHARD_CHAIN, ZONE_CHAIN] {
        let mut network = MockNetwork::start();
        network.set_chain_behavior(dead_chain, Behavior::Dead);
        network.run_epochs(3);
        assert_serves_epochs(&network, &network.start_gateway().await, 3 * 2 * 6).await;
    }
}

#[tokio::test]
async fn withholds_an_epoch_until_it_has_all_outputs() {
    let mut network = MockNetwork::start();
    network.run_epochs(1);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Silent);
    network.set_chain_behavior(ZONE_CHAIN, Behavior::Silent);
    network.run_epochs(1);
    network.assert_follows(&gateway, ChainId::Root).await;
    let segment = gateway
        .client
        .get_compact_epochs(1, TIMEOUT)
        .await
        .unwrap()
        .unwrap();
    assert_eq!(network.verify_segment(segment, ChainId::Root, 1).len(), 1);
    assert_eq!(
        gateway
            .client
            .get_compact_epochs(2, Duration::from_millis(50))
            .await,
        Ok(None)
    );
    let mut epochs = gateway.client.stream_compact_epochs(2).await.unwrap();
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Correct);
    assert_eq!(
        network
            .verify_segment(epochs.next().await.unwrap().unwrap(), ChainId::Root, 2)
            .len(),
        1
    );
}

#[tokio::test]
async fn splits_a_large_backlog_under_one_certificate() {
    let mut network = MockNetwork::start();
    for _ in 0..4 {
        network.save_payments(SHARD, 1000);
        network.ledger.advance_epoch(&[]);
    }
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let segment = gateway
        .client
        .get_compact_epochs(1, TIMEOUT)
        .await
        .unwrap()
        .unwrap();
    assert_eq!((segment.blocks.len(), segment.descendants.len()), (2, 2));
    assert_serves_epochs(&network, &gateway, 8000).await;
}

#[tokio::test]
async fn checkpoint_has_the_receipt_tree_of_the_minted_epoch() {
    let mut network = MockNetwork::start();
    network.run_epochs(3);
    // The root then decides a batch that the shard has not minted.
    network.save_payments(OTHER_SHARD, 1);
    network.ledger.advance_epoch(&[SHARD_CHAIN]);
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    for (shard, expected_leaf_count) in [(SHARD, 6), (OTHER_SHARD, 7)] {
        let checkpoint = gateway.client.get_checkpoint(shard).await.unwrap();
        assert_eq!(checkpoint.verify(&network.genesis, shard), Ok(()));
        assert_eq!(
            checkpoint.receipt_frontier.leaf_count(),
            expected_leaf_count
        );
    }
    let status = gateway.client.get_network_status().await.unwrap();
    assert_eq!(status.verify(&network.genesis), Ok(()));
    assert_eq!((status.proof.header.height, status.shards.len()), (4, 2));
}

#[tokio::test]
async fn serves_the_network_file_and_chunks_of_proving_keys() {
    let contents: Vec<u8> = (0..2_500_000u32).map(|index| (index % 251) as u8).collect();
    let network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.circuits[0].proving_key_digest = Digest::from_file_contents(&contents)
    });
    let key_directory = network.directory.path().join("parameters");
    std::fs::create_dir(&key_directory).unwrap();
    std::fs::write(key_directory.join("pay.key"), &contents).unwrap();
    let gateway = network.start_gateway().await;
    assert_eq!(
        gateway.client.get_network().await.unwrap().genesis,
        network.genesis
    );
    let download = |shape, offset, size| gateway.client.get_proving_key_chunk(shape, offset, size);
    for (offset, size, end) in [
        (0, 1 << 20, 1 << 20),
        (7, 100, 107),
        (2_400_000, 1 << 20, 2_500_000),
    ] {
        let chunk = download(Shape::Pay, offset as u64, size).await.unwrap();
        assert!(chunk.file_size == 2_500_000 && chunk.data == contents[offset..end]);
    }
    assert!(matches!(
        download(Shape::Sweep, 0, 100).await,
        Err(ApiError::NotFound { .. })
    ));
}

#[tokio::test]
async fn names_the_cause_of_a_bad_request() {
    let network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    let url = format!("http://{}", gateway.address);
    let other_client =
        GatewayClient::new(&url, &Digest::default(), &ClientOptions::default()).unwrap();
    let client = &gateway.client;
    let rows = [
        (
            other_client.list_chain_tips().await.err(),
            "names another network",
        ),
        (
            client.get_blocks(SHARD_CHAIN, 0, TIMEOUT).await.err(),
            "start_height=0",
        ),
        (
            client
                .get_compact_blocks(ShardId(2), 1, TIMEOUT)
                .await
                .err(),
            "chain=shard-2 does not exist",
        ),
        (
            client.get_checkpoint(ShardId(200)).await.err(),
            "chain=shard-200 does not exist",
        ),
    ];
    for (error, expected) in rows {
        assert!(
            matches!(&error, Some(ApiError::Rejected { detail }) if detail.contains(expected)),
            "{error:?}"
        );
    }
    assert_eq!(
        client
            .get_blocks(SHARD_CHAIN, u64::MAX, Duration::ZERO)
            .await,
        Ok(None)
    );
    assert!(matches!(
        client.get_checkpoint(SHARD).await,
        Err(ApiError::NotFound { .. })
    ));
}
