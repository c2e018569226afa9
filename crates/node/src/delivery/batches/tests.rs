//! Rule REPORT-5: production zone nodes below two scripted shards, which push a report once and are then
//! cut off.

use crate::{
    Backlog, ChannelId, ChannelSender, EntrySource, LogError, NodeError, NodeInputs, Parent,
    PeerId, Phase, ServiceInputs,
    delivery::{
        buffer::ReportBuffer,
        message::{Message, Report},
    },
    start_services,
    testing::{Cluster, DataImage, NodeContext, create_runner, list_peers},
};
use commonware_runtime::{Clock, Runner};
use futures::future::BoxFuture;
use shardnote_history::HistoryFiles;
use shardnote_ledger::{BlockBuilder, ChainState, create_genesis_block};
use shardnote_protocol::{
    block::Block,
    certificate::Linked,
    chain::{ChainId, ShardId, ZoneId},
    encryption::COMPACT_OUTPUT_SIZE,
    header::Summary,
    settlement::{BatchContents, compute_outputs_digest},
    testing::TestNetwork,
    tree::BatchTree,
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::sync::Notify;

const SHARDS: [ChainId; 2] = [ChainId::Shard(ShardId(0)), ChainId::Shard(ShardId(1))];
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const OUTPUT_COUNT: usize = 400;

/// Adds a report to each proposal, and has none of its outputs.
struct WithholdingSource(Arc<dyn EntrySource>, Arc<Report>);

impl EntrySource for WithholdingSource {
    fn change_signal(&self) -> &Notify {
        self.0.change_signal()
    }

    fn get_backlog(&self, _: &Parent) -> Backlog {
        Backlog::Entries
    }

    fn fill_block(&self, _: &Parent, builder: &mut BlockBuilder<'_>) {
        builder.add_detached_report(&self.1).ok();
    }

    fn verify_block(&self, block: Arc<Block>) -> BoxFuture<'_, bool> {
        self.0.verify_block(block)
    }

    fn observe_finalized(&self, block: &Block, state: &ChainState) {
        self.0.observe_finalized(block, state);
    }
}

struct Zone {
    cluster: Cluster<Option<ChannelSender>>,
    /// Of the messages that carry proposals.
    max_proposal_size: Arc<AtomicUsize>,
}

fn get_zone_peer(index: u8) -> PeerId {
    PeerId { chain: ZONE, index }
}

/// Returns the report of the block of `shard` at `height`, after `modify` has changed its batch.
fn create_report(
    network: &TestNetwork,
    shard: ChainId,
    height: u64,
    modify: impl FnOnce(&mut BatchContents),
) -> Report {
    let outputs = vec![crate::delivery::tests::create_batch().1.remove(0); OUTPUT_COUNT];
    let mut contents = BatchContents {
        root: BatchTree::new(vec![outputs[0].commitment; OUTPUT_COUNT]).root(),
        outputs_digest: compute_outputs_digest(&outputs),
        output_count: OUTPUT_COUNT as u32,
        transfer_count: 1,
    };
    modify(&mut contents);
    let mut header = create_genesis_block(&network.genesis, shard).block.header;
    header.height = height;
    if let Summary::Shard(summary) = &mut header.summary {
        (summary.batch, summary.batch_count) = (Some(contents), height);
    }
    let proof = network.certify_header(&header);
    Report { proof, outputs }
}

/// Runs `test` on the zone nodes with `indexes`. Those below `withholder_count` propose a batch of shard 1
/// that no node has.
fn run_zone(
    indexes: impl IntoIterator<Item = u8>,
    withholder_count: u8,
    test: impl AsyncFnOnce(&mut Zone),
) {
    let network = TestNetwork::new(1, 2, 1);
    let withheld = Arc::new(Report {
        outputs: Vec::new(),
        ..create_report(&network, SHARDS[1], 1, |_| {})
    });
    let start_node_services = move |context: NodeContext, inputs: ServiceInputs| {
        let peer = inputs.local_peer;
        if peer.chain != ZONE {
            let buffer = ReportBuffer::new(&inputs.chain.head().state, &inputs.timing.timeouts());
            return (
                Arc::new(buffer) as Arc<dyn EntrySource>,
                Some(inputs.delivery.sender),
            );
        }
        let mut source = start_services(context, inputs).unwrap().0;
        if peer.index < withholder_count {
            source = Arc::new(WithholdingSource(source, withheld.clone()));
        }
        (source, None)
    };
    create_runner(1).start(|context| async move {
        let cluster = Cluster::new(context, network, Arc::new(start_node_services)).await;
        let max_proposal_size = Arc::default();
        let mut zone = Zone {
            cluster,
            max_proposal_size,
        };
        // It serves the zone nodes 5 to 8, and is no quorum.
        let (chain, index) = (SHARDS[0], 5);
        zone.cluster.start_node(PeerId { chain, index }).await;
        for index in indexes {
            zone.start_node(index).await;
        }
        zone.sleep_ms(5000).await;
        test(&mut zone).await;
    });
}

impl Zone {
    async fn start_node(&mut self, index: u8) {
        let max_size = self.max_proposal_size.clone();
        let measure_proposals = |inputs: &mut NodeInputs| {
            let channel = inputs
                .transport
                .channels
                .get_mut(&ChannelId::Blocks)
                .unwrap();
            let send = channel.send.clone();
            channel.send = Arc::new(move |recipients, message, is_priority| {
                max_size.fetch_max(message.len(), Ordering::Relaxed);
                send(recipients, message, is_priority);
            });
        };
        (self
            .cluster
            .start_modified_node(get_zone_peer(index), measure_proposals))
        .await;
    }

    async fn sleep_ms(&self, duration_ms: u64) {
        (self
            .cluster
            .context
            .sleep(Duration::from_millis(duration_ms)))
        .await;
    }

    /// Sends a report of shard 0 to zone node 5 alone.
    fn push_report(&self, height: u64, modify: impl FnOnce(&mut BatchContents)) {
        let (chain, index) = (SHARDS[0], 5);
        let message = Message::Reports {
            head_height: 0,
            reports: vec![create_report(&self.cluster.network, chain, height, modify).into()],
        };
        let sender = self.cluster.nodes[&PeerId { chain, index }]
            .services
            .as_ref();
        message.send(sender.unwrap(), &[get_zone_peer(index)]);
    }

    /// Asserts that the history of every running zone node has `expected` outputs that match its blocks.
    #[track_caller]
    fn assert_stored_outputs(&self, expected: usize) {
        for (peer, node) in self
            .cluster
            .nodes
            .range(get_zone_peer(0)..=get_zone_peer(9))
        {
            let heights = 1..=node.chain.head().height();
            let blocks =
                Vec::from_iter(heights.map(|height| node.chain.read_block(height).unwrap()));
            assert!(blocks.iter().all(Linked::matches_header), "peer={peer}");
            let reports = blocks.iter().flat_map(|block| block.body.zone_reports());
            let output_count: usize = reports.map(|report| report.outputs.len()).sum();
            assert_eq!(output_count, expected, "peer={peer}");
        }
    }
}

#[test]
fn members_pull_the_outputs_that_one_has_and_no_proposal_holds_them() {
    run_zone(3..10, 0, async |zone| {
        zone.push_report(1, |_| {});
        zone.sleep_ms(3000).await;
        zone.assert_stored_outputs(OUTPUT_COUNT);
        let size = zone.max_proposal_size.load(Ordering::Relaxed);
        assert!((1..10 * COMPACT_OUTPUT_SIZE).contains(&size), "size={size}");
    });
}

/// Node 5 is the leader of that block, and node 6 a voter.
#[test]
fn no_batch_is_certified_until_7_nodes_have_synced_it() {
    for full_index in [5, 6] {
        run_zone(3..10, 0, async |zone| {
            let files = zone.cluster.disks[&get_zone_peer(full_index)]
                .batches
                .clone();
            files.set_disk_full(true);
            zone.push_report(1, |_| {});
            zone.sleep_ms(6000).await;
            zone.assert_stored_outputs(0);
            let peer = get_zone_peer(full_index);
            let failure = zone.cluster.nodes[&peer].failure();
            assert!(matches!(
                failure,
                Some(NodeError::Log(LogError::Journal(_)))
            ));
            files.set_disk_full(false);
            zone.cluster.stop_nodes(&[peer]).await;
            zone.start_node(full_index).await;
            // A restart of node 5 drops the only copy of the outputs, which the shard then sends again.
            if full_index == 5 {
                let chain = zone.cluster.nodes[&peer].chain.clone();
                let mut waited_ms = 0;
                while chain.phase() != Phase::Voting {
                    assert!(waited_ms < 5000, "the restarted leader does not vote");
                    zone.sleep_ms(10).await;
                    waited_ms += 10;
                }
                zone.push_report(1, |_| {});
            }
            zone.sleep_ms(4000).await;
            zone.assert_stored_outputs(OUTPUT_COUNT);
        });
    }
}

#[test]
fn certified_outputs_survive_a_power_loss_and_the_loss_of_every_data_directory() {
    for loses_data in [false, true] {
        run_zone(0..10, 0, async |zone| {
            zone.push_report(1, |_| {});
            zone.sleep_ms(3000).await;
            zone.assert_stored_outputs(OUTPUT_COUNT);
            zone.cluster
                .crash_nodes(&Vec::from_iter(list_peers(ZONE)))
                .await;
            for peer in list_peers(ZONE) {
                if loses_data {
                    zone.cluster.restore_data(peer, DataImage::default()).await;
                }
                zone.start_node(peer.index).await;
            }
            zone.sleep_ms(10_000).await;
            zone.assert_stored_outputs(OUTPUT_COUNT);
        });
    }
}

/// Rule REPORT-4.
#[test]
fn a_batch_with_a_false_root_is_not_certified() {
    run_zone(0..10, 0, async |zone| {
        zone.push_report(1, |contents| contents.root = 1u64.into());
        zone.sleep_ms(6000).await;
        zone.assert_stored_outputs(0);
        zone.push_report(1, |_| {});
        zone.sleep_ms(3000).await;
        zone.assert_stored_outputs(OUTPUT_COUNT);
    });
}

#[test]
fn leaders_that_cite_unavailable_outputs_stop_no_other_batch() {
    run_zone(0..10, 3, async |zone| {
        for height in 1..=2 {
            zone.push_report(height, |_| {});
            zone.sleep_ms(3000).await;
            zone.assert_stored_outputs(height as usize * OUTPUT_COUNT);
        }
    });
}

/// The batches have 3 times the size at which the history is synced.
#[test]
fn the_journal_drops_what_the_history_has_synced() {
    run_zone(3..10, 0, async |zone| {
        for height in 1..=200 {
            zone.push_report(height, |_| {});
            zone.sleep_ms(50).await;
        }
        zone.sleep_ms(2000).await;
        zone.assert_stored_outputs(200 * OUTPUT_COUNT);
        let files = &zone.cluster.disks[&get_zone_peer(5)].batches;
        let names = files.list_names().unwrap();
        let size: u64 = names
            .iter()
            .map(|name| files.read_size(name).unwrap())
            .sum();
        assert!((1..16 << 20).contains(&size), "size={size}");
    });
}
