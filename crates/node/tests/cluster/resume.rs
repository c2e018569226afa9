//! Rule RESUME-1: the way back after 4 or more nodes have lost their votes.

use crate::support::{SHARD, Shard, get_peer, run_shard};
use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use prost::Message;
use shardnote_api::{
    ApiError, ChainTip, GatewayClient, ResponseStream, Transport,
    proto::{Payload, SegmentRequest},
};
use shardnote_node::{
    ChannelId, FinalizedChain, NodeInputs, Phase,
    testing::{DataImage, list_peers},
};
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::{ChainId, ZoneId},
    header::Header,
    key_change::KeyChange,
};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

const ZONE: ChainId = ChainId::Zone(ZoneId(0));
/// The first byte of a finalize vote and of a finalization.
const FINALIZE_TAG: u8 = 2;

async fn start_resuming_nodes(shard: &mut Shard, indexes: Range<u8>) {
    for index in indexes {
        let allow_resume = |inputs: &mut NodeInputs| inputs.may_resume = Arc::new(true.into());
        (shard
            .cluster
            .start_modified_node(get_peer(index), allow_resume))
        .await;
    }
}

/// Wipes the data directories and the logs.
async fn wipe_nodes(shard: &mut Shard, indexes: Range<u8>) {
    for peer in indexes.map(get_peer) {
        shard.cluster.restore_data(peer, DataImage::default()).await;
        shard.cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
    }
}

/// Resumes all nodes, and checks that the chain grows and still has the block of `header`.
async fn assert_resume_keeps_block(shard: &mut Shard, header: &Header) {
    start_resuming_nodes(shard, 0..10).await;
    shard.wait_until_voting().await;
    shard.wait_for_progress().await;
    let blocks = shard.assert_chains_agree().await;
    assert_eq!(blocks[header.height as usize - 1].header, *header);
}

async fn assert_rejoining(shard: &mut Shard, indexes: Range<u8>) {
    shard.sleep_ms(4000).await;
    for index in indexes {
        assert_eq!(shard.get_chain(index).phase(), Phase::Rejoining);
    }
}

/// Restarts the nodes so that they receive no finalize vote and no finalization once `is_hidden` is set.
async fn hide_finalizations(shard: &mut Shard, indexes: Range<u8>, is_hidden: &Arc<AtomicBool>) {
    let filter_channels = |inputs: &mut NodeInputs| {
        for id in [ChannelId::Votes, ChannelId::Certificates] {
            let mut channel = inputs.transport.channels.remove(&id).unwrap();
            let is_hidden = is_hidden.clone();
            let messages = channel.messages.filter(move |(_, message)| {
                std::future::ready(message[0] != FINALIZE_TAG || !is_hidden.load(Ordering::Relaxed))
            });
            channel.messages = messages.boxed();
            inputs.transport.channels.insert(id, channel);
        }
    };
    shard.crash_nodes(indexes.clone()).await;
    for peer in indexes.map(get_peer) {
        (shard.cluster.start_modified_node(peer, filter_channels)).await;
    }
    shard.wait_until_voting().await;
    shard.wait_for_progress().await;
}

/// Stops all nodes, and wipes the first `lost_count`. Returns a header that only those had finalized.
async fn lose_finalizing_nodes(shard: &mut Shard, lost_count: u8) -> Header {
    let is_hidden = Arc::default();
    hide_finalizations(shard, lost_count..10, &is_hidden).await;
    is_hidden.store(true, Ordering::Relaxed);
    shard.run_load(400).await;
    let saved = shard.get_chain(0).head();
    assert!(shard.get_height(9) + 2 < saved.height());
    let peers: Vec<_> = (0..10).map(get_peer).collect();
    shard.cluster.crash_nodes(&peers).await;
    wipe_nodes(shard, 0..lost_count).await;
    saved.state.header.clone()
}

async fn assert_resumes_with_block(shard: &mut Shard, saved: &Header) {
    shard.wait_until_voting().await;
    shard.wait_for_progress().await;
    let blocks = shard.assert_chains_agree().await;
    assert_eq!(blocks[saved.height as usize - 1].header, *saved);
}

/// Only the wiped nodes knew that the last blocks were final. The others hold them as notarized.
#[test]
fn resumes_without_losing_a_block_that_only_the_wiped_nodes_had_finalized() {
    for (seed, lost_count) in [(40, 4), (41, 6), (42, 9)] {
        run_shard(seed, async |shard| {
            let saved = lose_finalizing_nodes(shard, lost_count).await;
            shard.start_nodes(0..10).await;
            assert_rejoining(shard, 0..lost_count).await;
            shard.crash_nodes(0..lost_count).await;
            start_resuming_nodes(shard, 0..lost_count).await;
            if lost_count >= 7 {
                run_zone_until_voting(shard).await;
            }
            assert_resumes_with_block(shard, &saved).await;
        });
    }
}

#[test]
fn waits_for_peers_whose_intact_votes_are_not_in_use_yet() {
    run_shard(46, async |shard| {
        let saved = lose_finalizing_nodes(shard, 4).await;
        let set_free_space = |shard: &Shard, has_free_space| {
            for peer in (4..10).map(get_peer) {
                (shard.cluster.disks[&peer].has_free_space)
                    .store(has_free_space, Ordering::Relaxed);
            }
        };
        set_free_space(shard, false);
        shard.start_nodes(4..10).await;
        start_resuming_nodes(shard, 0..4).await;
        assert_rejoining(shard, 0..4).await;
        set_free_space(shard, true);
        assert_resumes_with_block(shard, &saved).await;
    });
}

/// Peers with intact logs are `Rejoining` too while their data directories are behind those logs.
#[test]
fn does_not_resume_below_the_intact_votes_of_rejoining_peers() {
    run_shard(47, async |shard| {
        shard.run_load(3000).await;
        shard.crash_nodes(0..10).await;
        wipe_nodes(shard, 0..4).await;
        for peer in (4..10).map(get_peer) {
            shard.cluster.restore_data(peer, DataImage::default()).await;
        }
        shard.start_nodes(4..10).await;
        start_resuming_nodes(shard, 0..4).await;
        assert_rejoining(shard, 0..10).await;
    });
}

#[test]
fn resumes_from_one_store_when_every_vote_is_lost() {
    run_shard(43, async |shard| {
        shard.run_load(1000).await;
        shard.sleep_ms(500).await;
        let saved = shard.get_chain(9).head();
        // A process that is stopped keeps its unsynced writes.
        let image = shard.cluster.disks[&get_peer(9)].copy_data();
        shard.crash_nodes(0..10).await;
        wipe_nodes(shard, 0..10).await;
        shard.cluster.restore_data(get_peer(9), image).await;
        shard
            .cluster
            .votes
            .forget_votes_after(saved.state.header.context.view);
        start_resuming_nodes(shard, 0..10).await;
        run_zone_until_voting(shard).await;
        assert_resumes_with_block(shard, &saved.state.header).await;
    });
}

#[test]
fn does_not_resume_while_a_peer_is_missing_or_holds_a_lost_vote() {
    run_shard(44, async |shard| {
        shard.run_load(500).await;
        shard.crash_nodes(0..4).await;
        wipe_nodes(shard, 0..4).await;
        shard.crash_nodes(4..9).await;
        shard.start_nodes(4..9).await;
        start_resuming_nodes(shard, 0..4).await;
        assert_rejoining(shard, 0..4).await;
        shard.crash_nodes([9]).await;
        assert_rejoining(shard, 0..4).await;
        shard.start_nodes([9]).await;
        shard.assert_node_votes(0).await;
    });
}

/// The restart of all nodes clears the votes by which the peers had revealed the rollback.
#[test]
fn rolled_back_nodes_still_distrust_their_votes_after_the_restart_and_resume() {
    run_shard(45, async |shard| {
        shard.run_load(500).await;
        shard.crash_nodes(0..4).await;
        let mut backups = Vec::new();
        for peer in (0..4).map(get_peer) {
            let disk = &shard.cluster.disks[&peer];
            backups.push((peer, disk.copy_data(), (*disk.log).clone()));
        }
        shard.start_nodes(0..4).await;
        shard.wait_for_progress().await;
        let saved = shard.get_chain(0).head();
        shard.crash_nodes(0..4).await;
        for (peer, image, log) in backups {
            shard.cluster.restore_data(peer, image).await;
            shard.cluster.disks.get_mut(&peer).unwrap().log = Arc::new(log);
        }
        shard.start_nodes(0..4).await;
        assert_rejoining(shard, 0..4).await;
        shard.crash_nodes(0..10).await;
        shard.start_nodes(0..10).await;
        assert_rejoining(shard, 0..4).await;

        shard.crash_nodes(0..10).await;
        assert_resume_keeps_block(shard, &saved.state.header).await;
    });
}

/// The 6 nodes that vote after the first attempt have signed their nullify vote when they restart.
#[test]
fn a_second_attempt_completes_a_resume_that_one_operator_has_missed() {
    run_shard(48, async |shard| {
        let saved = lose_finalizing_nodes(shard, 6).await;
        start_resuming_nodes(shard, 0..2).await;
        shard.start_nodes(2..10).await;
        assert_rejoining(shard, 2..6).await;
        assert_eq!(shard.get_chain(0).phase(), Phase::Voting);
        shard.crash_nodes(0..10).await;
        assert_resume_keeps_block(shard, &saved).await;
    });
}

/// A gateway that serves one block in each segment while `is_running` is set.
pub struct MockGateway {
    /// The blocks of one chain from height 1.
    pub segments: Vec<Segment<Block>>,
    pub key_changes: Vec<KeyChange>,
    pub is_running: AtomicBool,
}

impl MockGateway {
    fn copy_chain(chain: &FinalizedChain) -> Arc<Self> {
        let read_segment = |height| {
            let proof = chain.read_header_proof(height).unwrap();
            Segment {
                blocks: vec![chain.read_block(height).unwrap()],
                descendants: proof.descendants,
                certificate: proof.certificate,
            }
        };
        Arc::new(Self {
            segments: (1..=chain.head().height()).map(read_segment).collect(),
            key_changes: Vec::new(),
            is_running: AtomicBool::new(false),
        })
    }

    fn answer_call(&self, method: &str, request: Bytes) -> Result<Bytes, ApiError> {
        if !self.is_running.load(Ordering::Relaxed) {
            let detail = "the gateway is stopped".to_owned();
            return Err(ApiError::InvalidResponse { detail });
        }
        let payload = if method.ends_with("/ListChainTips") {
            Payload::from_value(&vec![ChainTip {
                chain: self.segments[0].blocks[0].header.chain,
                height: self.segments.len() as u64,
                timestamp_ms: 0,
                claimed_height: Some(self.segments.len() as u64),
            }])
        } else if method.ends_with("/ListKeyChanges") {
            Payload::from_value(&self.key_changes)
        } else {
            let start_height = SegmentRequest::decode(request).unwrap().start_height;
            (self.segments.get(start_height as usize - 1))
                .map_or_else(Payload::default, Payload::from_value)
        };
        Ok(payload.encode_to_vec().into())
    }
}

impl Transport for MockGateway {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(std::future::ready(self.answer_call(method, request)))
    }

    fn open_stream(
        &self,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        panic!("a node opens no stream, but called method={method}")
    }
}

async fn start_zone(shard: &mut Shard) {
    for peer in list_peers(ZONE) {
        shard.cluster.start_node(peer).await;
    }
}

/// Runs the zone, whose answer a resume after 7 lost logs needs, until the shard votes.
async fn run_zone_until_voting(shard: &mut Shard) {
    start_zone(shard).await;
    shard.wait_until_voting().await;
    let peers = Vec::from_iter(list_peers(ZONE));
    shard.cluster.crash_nodes(&peers).await;
}

#[test]
fn waits_for_a_gateway_and_imports_the_blocks_that_only_it_holds() {
    run_shard(49, async |shard| {
        shard.run_load(500).await;
        let backup = shard.cluster.disks[&get_peer(9)].copy_data();
        shard.run_load(1000).await;
        shard.sleep_ms(500).await;
        let (saved, gateway) = (
            shard.get_chain(9).head(),
            MockGateway::copy_chain(&shard.get_chain(9)),
        );
        shard.crash_nodes(0..10).await;
        wipe_nodes(shard, 0..10).await;
        shard.cluster.restore_data(get_peer(9), backup).await;
        (shard.cluster.votes).forget_votes_after(saved.state.header.context.view);
        // This gateway follows only another chain.
        let mut segment = gateway.segments[0].clone();
        segment.blocks[0].header.chain = ZONE;
        let partial_gateway = Arc::new(MockGateway {
            segments: vec![segment],
            key_changes: Vec::new(),
            is_running: true.into(),
        });
        let network_id = *shard.cluster.network.genesis.id();
        for peer in list_peers(SHARD) {
            let add_gateway = |inputs: &mut NodeInputs| {
                inputs.may_resume = Arc::new(true.into());
                let connect = |gateway: &Arc<MockGateway>| {
                    GatewayClient::from_transport(gateway.clone(), &network_id)
                };
                inputs.gateways = vec![connect(&gateway), connect(&partial_gateway)];
            };
            shard.cluster.start_modified_node(peer, add_gateway).await;
        }
        start_zone(shard).await;
        assert_rejoining(shard, 0..10).await;
        gateway.is_running.store(true, Ordering::Relaxed);
        shard.sleep_ms(4000).await;
        let peers = Vec::from_iter(list_peers(ZONE));
        shard.cluster.crash_nodes(&peers).await;
        assert_resumes_with_block(shard, &saved.state.header).await;
    });
}

#[test]
fn ten_nodes_with_intact_logs_and_empty_data_import_the_blocks_of_a_gateway() {
    run_shard(50, async |shard| {
        shard.run_load(3000).await;
        shard.sleep_ms(500).await;
        let saved = shard.get_chain(9).head();
        let gateway = MockGateway::copy_chain(&shard.get_chain(9));
        shard.crash_nodes(0..10).await;
        let network_id = *shard.cluster.network.genesis.id();
        for peer in list_peers(SHARD) {
            shard.cluster.restore_data(peer, DataImage::default()).await;
            let client = GatewayClient::from_transport(gateway.clone(), &network_id);
            let add_gateway = |inputs: &mut NodeInputs| inputs.gateways = vec![client];
            shard.cluster.start_modified_node(peer, add_gateway).await;
        }
        assert_rejoining(shard, 0..10).await;
        gateway.is_running.store(true, Ordering::Relaxed);
        assert_resumes_with_block(shard, &saved.state.header).await;
    });
}

fn assert_resumes_soon(lead_view_count: u64) {
    run_shard(52, async |shard| {
        let saved = lose_finalizing_nodes(shard, 5).await;
        for index in 0..4 {
            let _first_view = saved.context.view + lead_view_count + u64::from(index);
            let cluster = &mut shard.cluster;
            (cluster.replace_key(get_peer(index), [index; 32])).await;
        }
        start_resuming_nodes(shard, 0..10).await;
        let has_advanced = |shard: &Shard| (0..10).all(|i| shard.get_height(i) > saved.height + 10);
        shard.run_load_until("resumed", has_advanced).await;
        assert_eq!(
            shard.get_chain(0).read_block(saved.height).unwrap().header,
            saved
        );
    });
}

/// Rule SEAT-3. With a timeout for each view, the resume would take an hour.
#[test]
fn resumes_soon_although_the_first_views_of_four_keys_are_far_ahead() {
    assert_resumes_soon(300);
}

/// The stopped chain is below the first view of each new key. One operator misses the first attempt.
#[test]
fn resumes_after_four_keys_of_the_stopped_chain_are_replaced() {
    run_shard(51, async |shard| {
        let saved = lose_finalizing_nodes(shard, 5).await;
        for index in 0..4 {
            let _first_view = saved.context.view + 5 + u64::from(index);
            (shard.cluster.replace_key(get_peer(index), [index; 32])).await;
        }
        start_resuming_nodes(shard, 0..1).await;
        shard.start_nodes(1..10).await;
        assert_rejoining(shard, 1..5).await;
        shard.crash_nodes(0..10).await;
        start_resuming_nodes(shard, 0..10).await;
        let has_advanced = |shard: &Shard| (0..10).all(|i| shard.get_height(i) > saved.height + 10);
        shard.run_load_until("resumed", has_advanced).await;
        let (chain, committees) = (shard.get_chain(0), shard.cluster.network.create_tracker());
        assert_eq!(chain.read_block(saved.height).unwrap().header, saved);
        for height in saved.height..=saved.height + 10 {
            let proof = chain.read_header_proof(height).unwrap();
            proof.verify(&committees, SHARD).unwrap();
        }
    });
}

/// Known issue: rule LOG-6 needs the reports of 7 peers with intact logs.
#[test]
#[should_panic(expected = "the chain stays halted")]
fn a_chain_continues_without_its_operators_after_four_lost_logs() {
    run_shard(40, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes(0..4).await;
        wipe_nodes(shard, 0..4).await;
        shard.start_nodes(0..4).await;
        shard.sleep_ms(2000).await;
        let height = shard.get_height(9);
        shard.sleep_ms(60_000).await;
        assert!(shard.get_height(9) > height, "the chain stays halted");
    });
}

/// Node 9 has lost its store, and heights 65 to 128 of its history. No one else has any block.
#[test]
fn does_not_resume_below_stored_blocks_that_a_node_cannot_execute() {
    run_shard(53, async |shard| {
        (shard.run_load_until("a third range", |shard| shard.get_height(9) > 140)).await;
        shard.sleep_ms(500).await;
        let saved = shard.get_chain(9).head().state.header.clone();
        let backup = shard.cluster.disks[&get_peer(9)].copy_data();
        shard.crash_nodes(0..10).await;
        shard.cluster.votes.forget_votes_after(saved.context.view);
        wipe_nodes(shard, 0..10).await;
        let (store, history) = (Default::default(), backup.history.clone());
        history.modify_files(|name, bytes| {
            if name.starts_with("000000000065-") {
                bytes.fill(0);
            }
        });
        (shard
            .cluster
            .restore_data(get_peer(9), DataImage { store, history }))
        .await;
        start_resuming_nodes(shard, 0..10).await;
        start_zone(shard).await;
        shard.sleep_ms(6000).await;
        assert_rejoining(shard, 0..10).await;

        shard.crash_nodes([0]).await;
        shard.cluster.restore_data(get_peer(0), backup).await;
        start_resuming_nodes(shard, 0..1).await;
        shard.sleep_ms(6000).await;
        (shard.cluster.crash_nodes(&Vec::from_iter(list_peers(ZONE)))).await;
        assert_resumes_with_block(shard, &saved).await;
    });
}
