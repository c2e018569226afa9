//! Old idle blocks (rules PRUNE-1 and PRUNE-2).

use shardnote_protocol::block::Block;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::pruning::PRUNING_AGE_EPOCHS;
use shardnote_store::archive::{PACK_HEIGHT_COUNT, prune_next_range};

use crate::harness::*;

const PRUNING_AGE_MS: u64 = PRUNING_AGE_EPOCHS * EPOCH_MS;

/// Returns a network whose first range of heights has payments among idle blocks and is `age_ms`
/// old by the local clock. By its newest blocks, that range is old enough to prune.
fn create_network(age_ms: u64) -> MockNetwork {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timestamp_ms -= age_ms + 3 * PACK_HEIGHT_COUNT * EPOCH_MS;
    });
    for epoch in 0..2 * PACK_HEIGHT_COUNT {
        match epoch {
            10 | 200 => network.run_epochs(1),
            _ => network.ledger.advance_epoch(&[]),
        }
    }
    network.ledger.now_ms += PRUNING_AGE_MS;
    network.ledger.advance_epoch(&[]);
    network.publish_blocks();
    network
}

fn prune_nodes(network: &MockNetwork) {
    for chain in network.ledger.chains.values() {
        let result = prune_next_range(&*network.store, &network.genesis, &chain.state.header);
        assert_eq!(result, Ok(true));
    }
}

async fn read_blocks(
    network: &MockNetwork,
    gateway: &RunningGateway,
    chain: ChainId,
) -> Vec<Block> {
    let committees = CommitteeTracker::new(network.genesis.clone(), &[]);
    let mut blocks = Vec::new();
    while (blocks.len() as u64) < network.get_height(chain) {
        let height = blocks.len() as u64 + 1;
        let segment = gateway.client.get_blocks(chain, height, TIMEOUT).await;
        let segment = segment.unwrap().expect("the gateway follows the chain");
        let segment = segment.verify_history(&committees, chain, height, network.ledger.now_ms);
        blocks.extend(segment.unwrap().into_inner().blocks);
    }
    blocks
}

/// Waits until the first range of every chain is pruned, then reads from genesis as a wallet does.
async fn assert_serves_pruned_history(network: &MockNetwork, gateway: &RunningGateway) {
    let range_size = PACK_HEIGHT_COUNT as usize;
    for (&chain, whole) in &network.ledger.chains {
        let pruned = network.ledger.prune_chain(chain);
        let expected = [&pruned[1..=range_size], &whole.blocks[range_size + 1..]].concat();
        wait_until(async || (read_blocks(network, gateway, chain).await == expected).then_some(()))
            .await;
    }
    let (mut height, mut transaction_count) = (1, 0);
    while height <= PACK_HEIGHT_COUNT {
        let segment = gateway
            .client
            .get_compact_blocks(SHARD, height, TIMEOUT)
            .await;
        for block in network.verify_segment(segment.unwrap().unwrap(), SHARD_CHAIN, height) {
            transaction_count += block.transactions.len();
            height += 1;
        }
    }
    let (mut height, mut output_count) = (1, 0);
    while height <= PACK_HEIGHT_COUNT {
        let segment = gateway.client.get_compact_epochs(height, TIMEOUT).await;
        for epoch in network.verify_segment(segment.unwrap().unwrap(), ChainId::Root, height) {
            output_count += epoch.outputs.iter().flatten().count();
            height += 1;
        }
    }
    assert_eq!((transaction_count, output_count), (6, 12));
}

#[tokio::test]
async fn prunes_its_archive_unless_told_to_keep_whole_blocks() {
    let network = create_network(PRUNING_AGE_MS);
    // The second gateway starts on a full archive, so its first pass is the one that would prune.
    for _ in 0..2 {
        let gateway = network.start_gateway_with(|config| config.keep_whole_blocks = true);
        network.assert_follows_all(&gateway.await).await;
    }
    assert_serves_pruned_history(&network, &network.start_gateway().await).await;
}

#[tokio::test]
async fn catches_up_from_nodes_that_have_pruned() {
    let network = create_network(PRUNING_AGE_MS);
    prune_nodes(&network);
    assert_serves_pruned_history(&network, &network.start_gateway().await).await;
}

/// Asserts that a gateway refuses block 1 of the shard from all 10 nodes once they have pruned it.
async fn assert_refuses_pruned_blocks(age_ms: u64, keep_whole_blocks: bool) {
    let network = create_network(age_ms);
    prune_nodes(&network);
    let gateway = network.start_gateway_with(|config| config.keep_whole_blocks = keep_whole_blocks);
    let gateway = gateway.await;
    let metric = "invalid_responses_total{chain=\"shard-0\"}";
    wait_until(async || {
        let refusal_count = gateway.get_metric(metric).await;
        let segment = gateway
            .client
            .get_blocks(SHARD_CHAIN, 1, Default::default());
        assert!(segment.await == Ok(None), "the gateway archived block 1");
        refusal_count.filter(|&count| count >= 10.0)
    })
    .await;
}

#[tokio::test]
async fn archives_no_block_that_is_pruned_early() {
    assert_refuses_pruned_blocks(0, false).await;
}

#[tokio::test]
async fn archives_no_pruned_block_near_the_end_of_the_retention_period() {
    assert_refuses_pruned_blocks(170_000 * EPOCH_MS, false).await;
}

#[tokio::test]
async fn archives_no_pruned_block_of_any_age_with_keep_whole_blocks() {
    assert_refuses_pruned_blocks(PRUNING_AGE_MS, true).await;
}
