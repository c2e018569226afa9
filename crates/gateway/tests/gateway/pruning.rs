//! Old blocks (rules PRUNE-1 and PRUNE-2).

use std::num::NonZeroU32;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardnote_protocol::block::Block;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::compact::CompactEpoch;
use shardnote_protocol::header::Summary;
use shardnote_protocol::pruning::PRUNING_AGE_EPOCHS;

use crate::harness::*;
use crate::mock_node::Behavior;

const PRUNING_AGE_MS: u64 = PRUNING_AGE_EPOCHS * EPOCH_MS;

/// Returns a network whose first range of heights has payments among idle blocks and is `age_ms`
/// old by the local clock. The timestamps of its newest blocks are two days after that range.
fn create_network(age_ms: u64) -> MockNetwork {
    create_network_with(age_ms, 0)
}

/// The zone's newest block certifies `added_mint_ms` more of the shard's minting than the ledger has run.
fn create_network_with(age_ms: u64, added_mint_ms: u64) -> MockNetwork {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timestamp_ms -= age_ms + 3 * RANGE_HEIGHT_COUNT * EPOCH_MS;
    });
    for epoch in 0..2 * RANGE_HEIGHT_COUNT {
        match epoch {
            10 | 200 => network.run_epochs(1),
            _ => network.ledger.advance_epoch(&[]),
        }
    }
    network.ledger.now_ms += PRUNING_AGE_MS;
    network.ledger.advance_epoch(&[]);
    let zone = network.ledger.chains.get_mut(&ZONE_CHAIN).unwrap();
    let Summary::Zone(summary) = &mut zone.blocks.last_mut().unwrap().header.summary else {
        panic!("expected a zone block");
    };
    summary.shards[0].minted_active_time_ms += added_mint_ms;
    network.publish_blocks();
    network
}

fn prune_nodes(network: &MockNetwork, chains: &[ChainId]) {
    for chain in chains {
        let history = &network.chains[chain].history;
        history
            .rewrite_ranges(&network.ledger.committees, network.ledger.now_ms)
            .unwrap();
        assert!(history.read_block(1).unwrap().body.is_pruned());
    }
}

const ALL_CHAINS: [ChainId; 3] = [ChainId::Root, ZONE_CHAIN, SHARD_CHAIN];

async fn read_blocks(
    network: &MockNetwork,
    gateway: &RunningGateway,
    chain: ChainId,
) -> Vec<Block> {
    let committees = CommitteeTracker::new(network.genesis.clone(), &[]);
    let mut blocks = Vec::new();
    while (blocks.len() as u64) < network.get_height(chain) {
        let height = blocks.len() as u64 + 1;
        let segment = wait_until(async || {
            gateway
                .client
                .get_blocks(chain, height, TIMEOUT)
                .await
                .ok()?
        });
        let segment =
            (segment.await).verify_history(&committees, chain, height, network.ledger.now_ms);
        blocks.extend(segment.unwrap().into_inner().blocks);
    }
    blocks
}

async fn read_epochs(network: &MockNetwork, gateway: &RunningGateway) -> Vec<CompactEpoch> {
    let mut epochs = Vec::new();
    while (epochs.len() as u64) < network.get_height(ChainId::Root) {
        let height = epochs.len() as u64 + 1;
        let segment = wait_until(async || {
            gateway
                .client
                .get_compact_epochs(height, TIMEOUT)
                .await
                .ok()?
        });
        epochs.extend(network.verify_segment(segment.await, ChainId::Root, height));
    }
    let outputs = epochs
        .iter()
        .flat_map(|epoch| epoch.outputs.iter().flatten());
    assert_eq!(outputs.count(), 12);
    epochs
}

#[tokio::test]
async fn serves_the_same_epochs_from_pruned_blocks() {
    let network = create_network_with(PRUNING_AGE_MS, PRUNING_AGE_MS);
    let expected_epochs = read_epochs(&network, &network.start_gateway().await).await;
    prune_nodes(&network, &ALL_CHAINS);
    let gateway = network.start_gateway_with(|config| config.data_directory.set_file_name("new"));
    let gateway = gateway.await;
    let range_size = RANGE_HEIGHT_COUNT as usize;
    for (&chain, whole) in &network.ledger.chains {
        let pruned = network.ledger.prune_chain(chain);
        let expected = [&pruned[1..=range_size], &whole.blocks[range_size + 1..]].concat();
        assert!(read_blocks(&network, &gateway, chain).await == expected);
    }
    assert!(read_epochs(&network, &gateway).await == expected_epochs);
    let segment = gateway.client.get_compact_blocks(SHARD, 1, TIMEOUT).await;
    let blocks = network.verify_segment(segment.unwrap().unwrap(), SHARD_CHAIN, 1);
    assert_eq!(
        blocks.iter().flat_map(|block| &block.transactions).count(),
        6
    );
}

#[tokio::test]
async fn takes_the_outputs_of_a_pruned_epoch_from_the_zone_while_the_shard_is_cut_off() {
    let mut network = create_network(PRUNING_AGE_MS);
    prune_nodes(&network, &[ChainId::Root]);
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Dead);
    read_epochs(&network, &network.start_gateway().await).await;
}

#[tokio::test]
async fn takes_the_pruned_blocks_of_an_unreachable_shard_from_another_gateway() {
    let mut network = create_network(PRUNING_AGE_MS);
    prune_nodes(&network, &[SHARD_CHAIN]);
    let peer = network.start_gateway().await;
    let expected_blocks = read_blocks(&network, &peer, SHARD_CHAIN).await;
    assert!(expected_blocks[0].body.is_pruned());
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Dead);
    let gateway = network.start_gateway_with_peer(&peer).await;
    assert!(read_blocks(&network, &gateway, SHARD_CHAIN).await == expected_blocks);
}

/// The zone's blocks are old by the clock, but no head shows that the shard has minted since.
#[tokio::test]
async fn archives_no_streamed_zone_block_that_is_pruned_before_its_outputs_may_go() {
    let mut network = create_network(PRUNING_AGE_MS);
    prune_nodes(&network, &[ZONE_CHAIN]);
    network.set_chain_behavior(ZONE_CHAIN, Behavior::WithoutHead);
    let gateway = network.start_gateway().await;
    wait_until(async || {
        let segment = (gateway.client.get_blocks(ZONE_CHAIN, 11, Duration::ZERO)).await;
        assert!(
            !matches!(segment, Ok(Some(_))),
            "the gateway archived the pruned batch"
        );
        let nodes = network.nodes[&ZONE_CHAIN].iter();
        let read_count: u64 = nodes
            .map(|node| node.read_count.load(Ordering::Relaxed))
            .sum();
        (read_count >= 20).then_some(())
    })
    .await;
    let metric = "invalid_responses_total{chain=\"zone-0\"}";
    assert_eq!(gateway.get_metric(metric).await.unwrap_or(0.0), 0.0);
}

/// Only a head justifies a zone's pruned batches, and the restarted nodes of a stopped chain serve none.
#[tokio::test]
async fn takes_the_pruned_blocks_of_a_stopped_zone() {
    let mut network = create_network_with(PRUNING_AGE_MS, PRUNING_AGE_MS);
    prune_nodes(&network, &[ZONE_CHAIN]);
    network.set_chain_behavior(ZONE_CHAIN, Behavior::NotVoting);
    let gateway = network.start_gateway().await;
    wait_until(async || {
        let nodes = network.nodes[&ZONE_CHAIN].iter();
        let frame_count: u64 = nodes
            .map(|node| node.pruned_frame_count.load(Ordering::Relaxed))
            .sum();
        let segment = (gateway.client.get_blocks(ZONE_CHAIN, 11, Duration::ZERO)).await;
        let segment = segment.ok().flatten();
        assert!(
            segment.is_some() || frame_count < 25,
            "the gateway refuses the pruned batch of a stopped zone"
        );
        segment
    })
    .await;
}

/// The clock and the newest timestamp both say two days, but the root has run for 200 s.
#[tokio::test]
async fn a_jump_of_the_time_prunes_nothing() {
    let network = create_network(PRUNING_AGE_MS);
    let range_height_count = NonZeroU32::new(RANGE_HEIGHT_COUNT as u32);
    let gateway =
        network.start_gateway_with(|config| config.range_height_count = range_height_count);
    let gateway = gateway.await;
    for chain in ALL_CHAINS {
        let has_rewritten = || network.list_history_files(chain, "whole").len() == 2;
        wait_until(async || has_rewritten().then_some(())).await;
    }
    network.assert_follows_all(&gateway).await;
}

/// Asserts that a gateway refuses block 1 of the shard from all 10 nodes once they have pruned it.
async fn assert_refuses_pruned_blocks(age_ms: u64) {
    let network = create_network(age_ms);
    prune_nodes(&network, &ALL_CHAINS);
    let gateway = network.start_gateway().await;
    let metric = "invalid_responses_total{chain=\"shard-0\"}";
    wait_until(async || {
        let refusal_count = gateway.get_metric(metric).await;
        let segment = gateway.client.get_blocks(SHARD_CHAIN, 1, Duration::ZERO);
        assert!(
            !matches!(segment.await, Ok(Some(_))),
            "the gateway archived block 1"
        );
        refusal_count.filter(|&count| count >= 20.0)
    })
    .await;
}

#[tokio::test]
async fn archives_no_block_that_is_pruned_early() {
    assert_refuses_pruned_blocks(0).await;
}

#[tokio::test]
async fn archives_no_pruned_block_near_the_end_of_the_retention_period() {
    assert_refuses_pruned_blocks(170_000 * EPOCH_MS).await;
}

#[tokio::test]
async fn archives_no_pruned_block_of_any_age_with_keep_whole_blocks() {
    let network = create_network(PRUNING_AGE_MS);
    prune_nodes(&network, &ALL_CHAINS);
    let gateway = network.start_gateway_with(|config| config.keep_whole_blocks = true);
    let gateway = gateway.await;
    let list_frame_counts = || {
        let nodes = network.nodes[&SHARD_CHAIN].iter();
        nodes.map(|node| node.pruned_frame_count.load(Ordering::Relaxed))
    };
    wait_until(async || list_frame_counts().all(|count| count > 0).then_some(())).await;
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(EPOCH_MS / 2)).await;
        let segment = gateway.client.get_blocks(SHARD_CHAIN, 1, Duration::ZERO);
        assert!(
            !matches!(segment.await, Ok(Some(_))),
            "the gateway archived block 1"
        );
    }
    // The nodes are correct, so they are neither reported nor asked again.
    let metric = "invalid_responses_total{chain=\"shard-0\"}";
    assert_eq!(gateway.get_metric(metric).await.unwrap_or(0.0), 0.0);
    assert_eq!(Vec::from_iter(list_frame_counts()), [1; 10]);
}
