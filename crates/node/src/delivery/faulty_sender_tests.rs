//! Ten production zone nodes below a scripted shard, whose nodes 0, 4 and 7 are faulty. Those three
//! serve every zone node, and send only finalized blocks with real certificates.

use super::{
    buffer::ReportBuffer,
    message::{MAX_REPORT_SIZE, Message, Report, list_recipients},
    tests::create_batch,
};
use crate::{
    Channel, ChannelSender, EntrySource, PeerId, ServiceInputs, start_services,
    testing::{Cluster, NodeContext, create_runner, list_peers},
};
use commonware_runtime::{Clock, Runner, Spawner};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    encoding::{decode, get_encoded_size},
    header::{Header, Summary},
    testing::TestNetwork,
};
use std::{sync::Arc, time::Duration};

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const FAULTY_INDEXES: [u8; 3] = [0, 4, 7];
const BATCH_COUNT: usize = 3;

type Reports = Vec<Arc<Report>>;

/// Returns a chain of headers by height, each with one batch.
fn create_headers(network: &TestNetwork, last_height: u64) -> Vec<Header> {
    let mut headers = vec![
        TestLedger::new(network.clone()).chains[&SHARD]
            .state
            .header
            .clone(),
    ];
    let (contents, _) = create_batch();
    for height in 1..=last_height {
        let mut header = headers.last().unwrap().clone();
        header.parent = header.compute_digest();
        header.height = height;
        (header.context.view, header.context.parent_view) = (height, height - 1);
        let Summary::Shard(summary) = &mut header.summary else {
            unreachable!("it is a shard's header")
        };
        summary.batch_count = height;
        summary.batch = Some(contents);
        headers.push(header);
    }
    headers
}

/// Reports the first of `headers` under the certificate of the last.
fn create_report(signers: &TestNetwork, headers: &[Header]) -> Arc<Report> {
    let proof = signers
        .certify_blocks(headers.to_vec())
        .get_header_proof(0)
        .unwrap();
    Arc::new(Report {
        proof,
        outputs: create_batch().1,
    })
}

fn create_short_reports(signers: &TestNetwork, headers: &[Header]) -> Reports {
    (headers[1..=BATCH_COUNT]
        .chunks(1)
        .map(|header| create_report(signers, header)))
    .collect()
}

/// Returns the short reports, of which the first has the longest proof that a receiver accepts.
fn create_long_reports(network: &TestNetwork) -> Reports {
    let header_size = get_encoded_size(&create_headers(network, 1)[1]);
    let headers = create_headers(network, ((MAX_REPORT_SIZE - 2000) / header_size) as u64);
    let mut reports = create_short_reports(network, &headers);
    reports[0] = create_report(network, &headers[1..]);
    assert!(get_encoded_size(&reports[0]) > MAX_REPORT_SIZE * 9 / 10);
    reports
}

async fn serve_pulls(
    Channel {
        sender,
        mut receiver,
    }: Channel,
    reports: Reports,
) {
    while let Some((peer, bytes)) = receiver.receive().await {
        if let Ok(Message::Request(cursor)) = decode(&bytes) {
            let head_height = reports.len() as u64;
            let reports = reports
                .iter()
                .skip(cursor.height as usize)
                .cloned()
                .collect();
            Message::Reports {
                head_height,
                reports,
            }
            .send(&sender, &[peer]);
        }
    }
}

/// The faulty nodes push `faulty_reports`. The others announce `honest_reports` and serve pulls.
/// The zone has adopted the key changes of `network`, but has seen no certificate with them.
/// Returns the size of the zone's largest block once it has certified all batches.
fn run_zone(
    mut network: TestNetwork,
    faulty_reports: Reports,
    honest_reports: Reports,
    egress_mbit_s: usize,
    timeout_ms: u64,
) -> usize {
    let key_changes = std::mem::take(&mut network.key_changes);
    let start_node_services = move |context: NodeContext, inputs: ServiceInputs| {
        if inputs.local_peer.chain == ZONE {
            if let Some(id) = (inputs.committees.add_candidates(SHARD, None, &key_changes)).unwrap()
            {
                inputs.committees.confirm_change(SHARD, id).unwrap();
            }
            return (start_services(context, inputs).unwrap().0, None);
        }
        let buffer = ReportBuffer::new(&inputs.chain.head().state, &inputs.timing.timeouts());
        let sender = inputs.delivery.sender.clone();
        if !FAULTY_INDEXES.contains(&inputs.local_peer.index) {
            let reports = honest_reports.clone();
            context.spawn(|_| serve_pulls(inputs.delivery, reports));
        }
        (Arc::new(buffer) as Arc<dyn EntrySource>, Some(sender))
    };
    create_runner(1).start(|context| async move {
        let mut cluster =
            Cluster::<Option<ChannelSender>>::new(context, network, Arc::new(start_node_services))
                .await;
        let get_peer = |index| PeerId {
            chain: SHARD,
            index,
        };
        // Six shard nodes are no quorum, so the shard makes no blocks of its own.
        let honest_indexes = FAULTY_INDEXES.map(|index| index + 1);
        for index in FAULTY_INDEXES.into_iter().chain(honest_indexes) {
            cluster.start_node(get_peer(index)).await;
        }
        for peer in list_peers(ZONE) {
            cluster
                .limit_egress(peer, Some(egress_mbit_s * 125_000))
                .await;
            cluster.start_node(peer).await;
        }
        cluster.context.sleep(Duration::from_secs(6)).await;
        let send_reports = |indexes: [u8; 3], head_height, reports: Reports| {
            let message = Message::Reports {
                head_height,
                reports,
            };
            for index in indexes {
                let sender = cluster.nodes[&get_peer(index)].services.as_ref().unwrap();
                message.send(sender, &Vec::from_iter(list_recipients(index, ZONE)));
            }
        };
        send_reports(FAULTY_INDEXES, 0, faulty_reports);
        let chain = &cluster.nodes[&list_peers(ZONE).next().unwrap()].chain;
        for _ in 0..timeout_ms / 250 {
            cluster.context.sleep(Duration::from_millis(250)).await;
            send_reports(honest_indexes, BATCH_COUNT as u64, Vec::new());
            let header = &chain.head().state.header;
            if header.zone_summary().unwrap().batch_count == BATCH_COUNT as u64 {
                let get_size = |height| get_encoded_size(&chain.read_block(height).unwrap());
                return (1..=header.height).map(get_size).max().unwrap();
            }
        }
        panic!("the zone did not certify the batches within timeout_ms={timeout_ms}");
    })
}

/// Rule SEAT-5. The second report shows that a signer of the first was replaced.
#[test]
fn a_buffered_report_with_a_replaced_key_does_not_stop_the_zone() {
    let mut old = TestNetwork::new(1, 1, 1);
    let mut new = old.clone();
    new.replace_key(SHARD, 0, [1; 32]);
    let headers = create_headers(&old, 3);
    let honest_reports = create_short_reports(&new, &headers);
    let faulty_reports = vec![
        create_report(&old, &headers[1..]),
        honest_reports[1].clone(),
    ];
    old.key_changes = new.key_changes;
    run_zone(old, faulty_reports, honest_reports, 1000, 5000);
}

#[test]
fn a_short_proof_replaces_a_padded_one() {
    let network = TestNetwork::new(1, 1, 1);
    let padded_reports = create_long_reports(&network);
    let honest_reports = create_short_reports(&network, &create_headers(&network, 3));
    let block_size = run_zone(network, padded_reports, honest_reports, 250, 1500);
    assert!(block_size < 10_000, "block_size={block_size}");
}

/// A leader needs 1.5 s to send this block to its voters.
#[test]
fn timeouts_grow_until_a_proof_without_a_shorter_form_is_certified() {
    let network = TestNetwork::new(1, 1, 1);
    let reports = create_long_reports(&network);
    let block_size = run_zone(network, reports.clone(), reports, 100, 15_000);
    assert!(block_size > MAX_REPORT_SIZE / 2, "block_size={block_size}");
}
