//! Rules REPORT-6 and REPORT-7: production zone and root nodes below scripted shards.

use super::{StatementPool, StatementVote};
use crate::{
    BatchStore, ChannelId, ChannelSender, EntrySource, NodeInputs, PeerId, ServiceInputs,
    delivery::{
        buffer::ReportBuffer,
        message::{Message, Report},
        router::InvalidMessage,
        tests::create_batch,
    },
    start_services,
    testing::{Cluster, NodeContext, Pauses, create_runner, list_peers},
};
use commonware_runtime::{Clock, Runner};
use shardnote_ledger::{create_genesis_block, testing::TestLedger};
use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    header::Summary,
    settlement::compute_outputs_digest,
    signature::SigningKey,
    statement::{ShardStatement, create_approval},
    testing::TestNetwork,
};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));

struct Network {
    cluster: Cluster<(ChannelSender, Arc<BatchStore>)>,
    /// Stops the zone's consensus.
    drops_proposals: Arc<AtomicBool>,
}

fn get_zone_peer(index: u8) -> PeerId {
    PeerId { chain: ZONE, index }
}

/// Returns the report of the block of `shard` at `height` on `branch`. Every block has a batch.
fn create_report(network: &TestNetwork, shard: ChainId, height: u64, branch: u8) -> Report {
    let (mut contents, mut outputs) = create_batch();
    outputs[0].ephemeral_key = [branch; 32];
    contents.outputs_digest = compute_outputs_digest(&outputs);
    let mut header = create_genesis_block(&network.genesis, shard).block.header;
    network.upgrade_header(&mut header);
    header.height = height;
    if let Summary::Shard(summary) = &mut header.summary {
        (summary.batch, summary.batch_count) = (Some(contents), height);
    }
    let proof = network.certify_header(&header);
    Report { proof, outputs }
}

/// Runs `test` on the root and on the zone nodes with `indexes`.
fn run_network(shard_count: u8, indexes: Range<u8>, test: impl AsyncFnOnce(&mut Network)) {
    let start_node_services = |context: NodeContext, inputs: ServiceInputs| {
        let services = (inputs.delivery.sender.clone(), inputs.batches.clone());
        if !matches!(inputs.local_peer.chain, ChainId::Shard(_)) {
            return (start_services(context, inputs).unwrap().0, services);
        }
        let (head, timeouts) = (inputs.chain.head(), inputs.timing.timeouts());
        let buffer = ReportBuffer::new(&inputs.committees, &head.state, &timeouts);
        (Arc::new(buffer) as Arc<dyn EntrySource>, services)
    };
    create_runner(1).start(|context| async move {
        let factory = Arc::new(start_node_services);
        let mut network = Network {
            cluster: Cluster::new(context, TestNetwork::new(1, shard_count, 1), factory).await,
            drops_proposals: Arc::default(),
        };
        // Three nodes of a shard serve all zone nodes, and are no quorum.
        let shards = (0..shard_count).map(ShardId).map(ChainId::Shard);
        let shard_peers = shards
            .flat_map(list_peers)
            .filter(|peer| peer.index % 4 == 0);
        for peer in list_peers(ChainId::Root)
            .chain(shard_peers)
            .chain(indexes.map(get_zone_peer))
        {
            network.start_node(peer).await;
        }
        network.sleep_ms(5000).await;
        test(&mut network).await;
    });
}

impl Network {
    async fn start_node(&mut self, peer: PeerId) {
        let drops_proposals = self.drops_proposals.clone();
        let filter_proposals = |inputs: &mut NodeInputs| {
            for id in [ChannelId::Blocks, ChannelId::BlockRequests] {
                let channel = inputs.transport.channels.get_mut(&id).unwrap();
                let (send, drops_proposals) = (channel.send.clone(), drops_proposals.clone());
                channel.send = Arc::new(move |recipients, message, is_priority| {
                    if peer.chain != ZONE || !drops_proposals.load(Ordering::Relaxed) {
                        send(recipients, message, is_priority);
                    }
                });
            }
        };
        self.cluster
            .start_modified_node(peer, filter_proposals)
            .await;
    }

    async fn sleep_ms(&self, duration_ms: u64) {
        let duration = Duration::from_millis(duration_ms);
        self.cluster.context.sleep(duration).await;
    }

    /// Sends a report of each shard to the zone nodes with `indexes`, and returns that of shard 0.
    fn push_report(&self, indexes: Range<u8>, height: u64, branch: u8) -> Arc<Report> {
        let network = &self.cluster.network;
        let shards = network.genesis.list_children(ZONE);
        let reports = shards.map(|shard| Arc::new(create_report(network, shard, height, branch)));
        let mut reports = Vec::from_iter(reports);
        (reports.iter()).for_each(|report| self.send_report(indexes.clone(), report));
        reports.swap_remove(0)
    }

    fn send_report(&self, indexes: Range<u8>, report: &Arc<Report>) {
        let message = Message::Reports {
            head_height: 0,
            reports: vec![report.clone()],
        };
        for zone_index in indexes {
            let (chain, index) = (report.proof.header.chain, zone_index / 4 * 4);
            let (sender, _) = &self.cluster.nodes[&PeerId { chain, index }].services;
            message.send(sender, &[get_zone_peer(zone_index)]);
        }
    }

    /// Returns the number of batches that the zone and the root have.
    fn count_batches(&self) -> [u64; 2] {
        [ZONE, ChainId::Root].map(|chain| {
            let head = self.cluster.nodes[&PeerId { chain, index: 9 }].chain.head();
            (head
                .state
                .shard_statuses()
                .iter()
                .map(|status| status.batch_count))
            .sum()
        })
    }
}

#[test]
fn the_root_decides_a_batch_without_a_zone_block_once_7_nodes_have_synced_it() {
    run_network(1, 3..10, async |network| {
        network.drops_proposals.store(true, Ordering::Relaxed);
        let files = network.cluster.disks[&get_zone_peer(5)].batches.clone();
        files.set_disk_full(true);
        for height in 1..=3 {
            network.push_report(3..10, height, 0);
        }
        network.sleep_ms(3000).await;
        assert_eq!(network.count_batches(), [0, 0]);
        files.set_disk_full(false);
        network.sleep_ms(2000).await;
        assert_eq!(network.count_batches(), [0, 3]);

        // Only one node gets this report, so it needs a zone block.
        network.push_report(5..6, 4, 0);
        network.drops_proposals.store(false, Ordering::Relaxed);
        network.sleep_ms(20_000).await;
        assert_eq!(network.count_batches(), [4, 4]);
    });
}

/// A task's wait for another thread takes 2 ms here, so the seat cannot check 133 reports a second in turn.
#[test]
fn a_seat_that_runs_for_30_of_every_210_ms_keeps_up_with_8_shards() {
    run_network(8, 3..10, async |network| {
        let pauses = Pauses {
            pause_ms: 180,
            period_ms: 210,
        };
        (network.cluster.disks[&get_zone_peer(5)].latency).set_pauses(Some(pauses));
        for height in 1..=50 {
            network.push_report(3..10, height, 0);
            network.sleep_ms(60).await;
        }
        network.sleep_ms(1500).await;
        assert_eq!(network.count_batches(), [400, 400]);
    });
}

/// The 7 signers of one branch restart and so forget its report. The zone then cites the other one.
#[test]
fn signers_keep_a_decided_batch_that_their_zone_never_cites() {
    run_network(1, 0..10, async |network| {
        let restart_zone = async |network: &mut Network| {
            let peers = Vec::from_iter(list_peers(ZONE));
            network.cluster.crash_nodes(&peers).await;
            network.drops_proposals.store(false, Ordering::Relaxed);
            for peer in peers {
                network.start_node(peer).await;
            }
            network.sleep_ms(10_000).await;
        };
        network.drops_proposals.store(true, Ordering::Relaxed);
        let decided = network.push_report(0..7, 1, 0);
        network.sleep_ms(2000).await;
        assert_eq!(network.count_batches(), [0, 1]);
        restart_zone(network).await;
        let cited = network.push_report(0..10, 1, 1);
        // The history is synced after 32 blocks.
        for height in 2..=80 {
            network.sleep_ms(100).await;
            network.push_report(0..10, height, 1);
        }
        network.sleep_ms(2000).await;
        assert_eq!(network.count_batches(), [80, 80]);
        let read_outputs = |network: &Network, index, report: &Report| {
            let (_, store) = &network.cluster.nodes[&get_zone_peer(index)].services;
            store.read_outputs(&report.proof.header.batch_header().unwrap())
        };
        assert_eq!(read_outputs(network, 0, &cited), None);
        restart_zone(network).await;
        for index in 0..7 {
            assert_eq!(
                read_outputs(network, index, &decided).as_ref(),
                Some(&decided.outputs)
            );
        }
    });
}

#[test]
fn a_pool_needs_7_equal_valid_votes_and_takes_one_of_each_seat() {
    let ledger = TestLedger::new(TestNetwork::new(1, 2, 2));
    let (network, pool) = (&ledger.network, StatementPool::default());
    pool.remove_finalized(&ledger.chains[&ChainId::Root].state);
    let create_vote = |key_index: usize, branch| {
        let statement =
            ShardStatement::from_proof(&create_report(network, SHARD, 1, branch).proof).unwrap();
        let approval = create_approval(&network.genesis, ZONE, None);
        let signature = SigningKey::from_seed(&network.node_seeds[&ZONE][key_index]).sign(
            &approval.get_finalize_namespace(&network.genesis, ZONE),
            &approval.encode_message(&statement.compute_digest()),
        );
        vec![StatementVote {
            statement,
            last_change: None,
            signature,
        }]
    };
    // The sender, its key and its branch. Seat 0 forges a signature, and seat 1 votes twice.
    let valid_rows = (2..9).map(|index| (index, index, 0));
    for (index, key_index, branch) in [(0, 9, 0), (1, 1, 1), (1, 1, 0)]
        .into_iter()
        .chain(valid_rows)
    {
        let (peer, votes) = (get_zone_peer(index), create_vote(key_index.into(), branch));
        let result = pool.add_votes(&ledger.committees, peer, votes, 0);
        assert_eq!(result, Ok(u64::from(index == 8)), "index={index}");
    }
    let [waiting] = &pool.list_statements(ShardId(0), 0)[..] else {
        panic!("expected one statement");
    };
    assert!(waiting.signed.approval.signer_indexes().eq(2..9));

    let (chain, index) = (ChainId::Zone(ZoneId(1)), 9);
    let result = pool.add_votes(
        &ledger.committees,
        PeerId { chain, index },
        create_vote(9, 0),
        0,
    );
    assert_eq!(result, Err(InvalidMessage::WrongLink));
}
