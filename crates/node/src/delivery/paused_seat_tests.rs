//! Production zone and root nodes below scripted shards, while the quorum needs a paused zone seat.

use super::{
    buffer::ReportBuffer,
    message::{Message, Report},
    tests::create_batch,
};
use crate::{
    EntrySource, PeerId, ServiceInputs, start_services,
    testing::{Cluster, NodeContext, Pauses, create_runner, list_peers},
};
use commonware_runtime::{Clock, Runner};
use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    header::Summary,
    testing::TestNetwork,
};
use std::{sync::Arc, time::Duration};

const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// Returns the report of the block of `shard` at `height`. Every block has a batch.
fn create_report(network: &TestNetwork, shard: ChainId, height: u64) -> Report {
    let (contents, outputs) = create_batch();
    let mut header = create_genesis_block(&network.genesis, shard).block.header;
    network.upgrade_header(&mut header);
    header.height = height;
    if let Summary::Shard(summary) = &mut header.summary {
        (summary.batch, summary.batch_count) = (Some(contents), height);
    }
    let proof = network.certify_header(&header);
    Report { proof, outputs }
}

/// A task's wait for another thread takes 2 ms here, so the seat cannot check 133 reports a second in turn.
#[test]
fn a_seat_that_runs_for_30_of_every_210_ms_keeps_up_with_8_shards() {
    let start_node_services = |context: NodeContext, inputs: ServiceInputs| {
        let sender = inputs.delivery.sender.clone();
        if !matches!(inputs.local_peer.chain, ChainId::Shard(_)) {
            return (start_services(context, inputs).unwrap().0, sender);
        }
        let buffer = ReportBuffer::new(&inputs.chain.head().state, &inputs.timing.timeouts());
        (Arc::new(buffer) as Arc<dyn EntrySource>, sender)
    };
    create_runner(1).start(|context| async move {
        let factory = Arc::new(start_node_services);
        let mut cluster = Cluster::new(context, TestNetwork::new(1, 8, 1), factory).await;
        let shards = Vec::from_iter(cluster.network.genesis.list_children(ZONE));
        let zone_peers = Vec::from_iter(list_peers(ZONE).skip(3));
        // Three nodes of a shard serve all zone nodes, and are no quorum.
        let shard_peers = shards
            .iter()
            .flat_map(|shard| list_peers(*shard).step_by(4));
        for peer in (list_peers(ChainId::Root).chain(shard_peers)).chain(zone_peers.clone()) {
            cluster.start_node(peer).await;
        }
        cluster.context.sleep(Duration::from_secs(5)).await;

        let pauses = Pauses {
            pause_ms: 180,
            period_ms: 210,
        };
        (cluster.disks[&zone_peers[2]].latency).set_pauses(Some(pauses));
        for height in 1..=50 {
            for &chain in &shards {
                let message = Message::Reports {
                    head_height: 0,
                    reports: vec![Arc::new(create_report(&cluster.network, chain, height))],
                };
                for &peer in &zone_peers {
                    let index = peer.index / 4 * 4;
                    message.send(&cluster.nodes[&PeerId { chain, index }].services, &[peer]);
                }
            }
            cluster.context.sleep(Duration::from_millis(60)).await;
        }
        cluster.context.sleep(Duration::from_millis(1500)).await;
        for chain in [ZONE, ChainId::Root] {
            let head = cluster.nodes[&PeerId { chain, index: 9 }].chain.head();
            let statuses = head.state.shard_statuses().iter();
            let batch_count: u64 = statuses.map(|status| status.batch_count).sum();
            assert_eq!(batch_count, 400, "chain={chain}");
        }
    });
}
