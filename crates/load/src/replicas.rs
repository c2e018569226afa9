//! Checks that the nodes themselves hold the blocks that the gateways served.

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use shardnote_api::{ClientOptions, NodeClient};
use shardnote_checker::CheckedSegment;
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    network::{Network, NodeEndpoint},
};
use tokio::time::timeout;

use crate::workload::Workload;

const READ_TIMEOUT_EPOCH_COUNT: u64 = 5;

async fn read_segment(
    network: &Network,
    node: &NodeEndpoint,
    height: u64,
) -> Option<Segment<Block>> {
    let genesis = &network.genesis;
    let client = NodeClient::new(&node.api_url, genesis.id(), &ClientOptions::default()).ok()?;
    let read = async { client.stream_blocks(height).await.ok()?.next().await?.ok() };
    let read_timeout = Duration::from_millis(READ_TIMEOUT_EPOCH_COUNT * genesis.timing.epoch_ms);
    timeout(read_timeout, read).await.ok()?
}

/// Reads the last observed block of the root and of each owned shard from all their nodes. Its
/// digest covers every earlier block.
pub(crate) async fn check_replicas(network: &Network, workload: &mut Workload, now_ms: u64) {
    let checker = workload.checker();
    let shards = checker.list_owned_shards().into_iter().map(ChainId::Shard);
    let reads = shards.chain([ChainId::Root]).map(|chain| {
        let height = (checker.get_next_height(chain) - 1).max(1);
        let nodes = network.list_endpoints(chain).into_iter();
        let reads = join_all(nodes.map(move |node| read_segment(network, node, height)));
        async move { (chain, height, reads.await) }
    });
    for (chain, height, segments) in join_all(reads).await {
        let replica_count = segments.iter().flatten().count();
        (workload.checker_mut()).record_replica_count(chain, height, replica_count);
        for segment in segments.into_iter().flatten() {
            workload.observe_segment(
                now_ms,
                CheckedSegment::from_blocks(
                    &CommitteeTracker::new(network.genesis.clone(), &network.key_changes),
                    segment,
                ),
            );
        }
    }
}
