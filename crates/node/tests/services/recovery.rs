//! What a committee recovers from the records of adjacent chains.

use crate::network::{ALL_CHAINS, Network, SHARD, ZONE, get_shard_peer, run_network};
use futures::{StreamExt, future::ready, stream::empty};
use shardnote_api::{NodeHandler, health::HealthSource};
use shardnote_node::{
    ChannelId, Membership, NodeInputs, PeerId, Phase,
    testing::{DataImage, list_peers},
};
use shardnote_protocol::{chain::ChainId, committee_tracker::KnownChange, encoding::encode};
use shardnote_store::{Durability, Store, Table, WriteBatch};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

/// Replaces all disks of the stopped `chain`, restores `backup` on node 9, and permits a resume.
async fn resume_from_backup(network: &mut Network, chain: ChainId, backup: DataImage) {
    let cluster = &mut network.cluster;
    for peer in list_peers(chain) {
        cluster.restore_data(peer, DataImage::default()).await;
        cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
    }
    cluster
        .restore_data(PeerId { chain, index: 9 }, backup)
        .await;
    start_resuming_nodes(network, chain).await;
}

async fn start_resuming_nodes(network: &mut Network, chain: ChainId) {
    let cluster = &mut network.cluster;
    for peer in list_peers(chain) {
        let allow_resume = |inputs: &mut NodeInputs| inputs.may_resume = Arc::new(true.into());
        cluster.start_modified_node(peer, allow_resume).await;
    }
}

fn count_voting_nodes(network: &Network, chain: ChainId) -> usize {
    let is_voting = |peer: &PeerId| network.cluster.nodes[peer].chain.phase() == Phase::Voting;
    list_peers(chain).filter(is_voting).count()
}

/// Rule RESUME-1. The zone relays the root's last headers without a quorum, and forgets them in a
/// restart, so only the shard's mints cite them.
#[test]
fn the_root_does_not_resume_below_a_block_that_a_shard_has_minted() {
    run_network(&ALL_CHAINS, async |network| {
        let [root_peers, zone_peers, shard_peers] =
            ALL_CHAINS.map(|c| Vec::from_iter(list_peers(c)));
        let (root, peer) = (ChainId::Root, root_peers[9]);
        network.settle_batch(0, 5000).await;
        network.cluster.crash_nodes(&zone_peers[..4]).await;
        network.sleep(1000).await;
        let old_backup = network.cluster.disks[&peer].copy_data();
        let old_height = network.get_header(root).height;
        let has_minted =
            |n: &Network| n.get_header(SHARD).shard_status().unwrap().minted_epoch > old_height;
        network.wait_until(20_000, has_minted).await;
        let new_backup = network.cluster.disks[&peer].copy_data();
        let saved = network.cluster.nodes[&peer].chain.head();
        let running_peers = [&root_peers, &zone_peers[4..], &shard_peers].concat();
        network.cluster.crash_nodes(&running_peers).await;
        (network.cluster.votes).forget_votes_after(saved.state.header.context.view);

        resume_from_backup(network, root, old_backup).await;
        for peers in [zone_peers, shard_peers] {
            for peer in peers {
                network.cluster.start_node(peer).await;
            }
            network.sleep(6000).await;
            assert_eq!(
                count_voting_nodes(network, root),
                0,
                "resumed below the shard"
            );
        }
        network.cluster.crash_nodes(&root_peers).await;
        resume_from_backup(network, root, new_backup).await;
        let has_advanced = |n: &Network| n.get_header(root).height > saved.height();
        network.wait_until(10_000, has_advanced).await;
    });
}

/// Rule RESUME-1. In the second row the zone has no quorum, so it has only buffered the reports.
#[test]
fn does_not_resume_below_a_block_that_the_parent_holds() {
    for stopped_count in [0, 4] {
        run_network(&ALL_CHAINS, async |network| {
            let (peer, peers) = (get_shard_peer(9), Vec::from_iter(list_peers(SHARD)));
            network.settle_batch(0, 5000).await;
            let stopped_peers = Vec::from_iter(list_peers(ZONE).take(stopped_count));
            network.cluster.crash_nodes(&stopped_peers).await;
            let old_backup = network.cluster.disks[&peer].copy_data();
            network.sleep(5000).await;
            // Just after a block of the idle shard, no other node has a newer one.
            let chain = &network.cluster.nodes[&peer].chain;
            let height = chain.head().height();
            network
                .wait_until(2000, |_| chain.head().height() > height)
                .await;
            let new_backup = network.cluster.disks[&peer].copy_data();
            let saved = network.cluster.nodes[&peer].chain.head();
            network.cluster.crash_nodes(&peers).await;
            (network.cluster.votes).forget_votes_after(saved.state.header.context.view);

            resume_from_backup(network, SHARD, old_backup).await;
            network.sleep(6000).await;
            assert_eq!(
                count_voting_nodes(network, SHARD),
                0,
                "resumed below the zone"
            );
            for peer in stopped_peers {
                network.cluster.start_node(peer).await;
            }
            network.sleep(6000).await;
            assert_eq!(
                count_voting_nodes(network, SHARD),
                0,
                "resumed below the zone"
            );

            network.cluster.crash_nodes(&peers).await;
            resume_from_backup(network, SHARD, new_backup).await;
            let has_advanced = |n: &Network| n.get_header(SHARD).height > saved.height();
            network.wait_until(10_000, has_advanced).await;
        });
    }
}

/// Rule SEAT-7. After wipes, no node of the zone has the change, and no node of the shard announces it.
#[test]
fn a_parent_accepts_the_keys_that_its_state_has_recorded() {
    run_network(&ALL_CHAINS, async |network| {
        let (seat, new_seed) = (get_shard_peer(0), [33; 32]);
        let [shard_peers, zone_peers] = [SHARD, ZONE].map(|c| Vec::from_iter(list_peers(c)));
        network.cluster.crash_nodes(&shard_peers).await;
        network.cluster.replace_key(seat, new_seed).await;
        for peer in &shard_peers[..8] {
            network.cluster.start_node(*peer).await;
        }
        let is_voting = |n: &Network| n.cluster.nodes[&seat].chain.is_caught_up();
        network.wait_until(30_000, is_voting).await;
        network.cluster.crash_node(shard_peers[7]).await;
        let is_recorded = |n: &Network| n.get_header(ZONE).cited_committees.is_some();
        network.wait_until(10_000, is_recorded).await;
        network.cluster.crash_nodes(&shard_peers[..7]).await;
        network.sleep(1000).await;

        network.cluster.stop_nodes(&zone_peers).await;
        for &peer in &zone_peers {
            let (cluster, mut batch) = (&mut network.cluster, WriteBatch::new());
            batch.delete(Table::Metadata, b"key_changes".to_vec());
            (cluster.disks[&peer].store.write(batch, Durability::Synced)).unwrap();
            let seed = &cluster.network.node_seeds[&ZONE][usize::from(peer.index)];
            let membership = Membership::new(cluster.network.genesis.clone(), &[], seed).unwrap();
            let use_old_file = |inputs: &mut NodeInputs| inputs.membership = Arc::new(membership);
            cluster.start_modified_node(peer, use_old_file).await;
        }
        network.sleep(3000).await;
        for peer in zone_peers {
            let node = &network.cluster.nodes[&peer];
            assert_eq!(node.find_neighbor(&new_seed), Some(seat), "peer={peer}");
        }
    });
}

/// Rule SEAT-7. The node has learned and stored the change, and no peer answers it.
#[test]
fn a_node_whose_key_is_replaced_names_that_in_its_health() {
    run_network(&[SHARD], async |network| {
        let (seat, peers) = (get_shard_peer(0), Vec::from_iter(list_peers(SHARD).skip(1)));
        let old_network = network.cluster.network.clone();
        network.cluster.install_key_change(seat, [33; 32]);
        let change = network.cluster.network.key_changes[0].clone();
        network.cluster.crash_nodes(&peers).await;
        network.cluster.crash_node(seat).await;
        let mut batch = WriteBatch::new();
        let changes = vec![KnownChange::new(change)];
        batch.put(Table::Metadata, b"key_changes".to_vec(), encode(&changes));
        (network.cluster.disks[&seat]
            .store
            .write(batch, Durability::Synced))
        .unwrap();
        let seed = &old_network.node_seeds[&SHARD][0];
        let membership = Membership::new(old_network.genesis.clone(), &[], seed).unwrap();
        network.cluster.network = old_network;
        let use_old_file = |inputs: &mut NodeInputs| inputs.membership = Arc::new(membership);
        network
            .cluster
            .start_modified_node(seat, use_old_file)
            .await;
        network.sleep(100).await;
        let health = network.cluster.nodes[&seat].services.assess_health().health;
        assert!(health.has_problem("key_change"), "health={health:?}");
    });
}

/// Rule LOG-5. Six nodes cannot learn whether their heads are the newest.
#[test]
fn restarted_nodes_of_a_stopped_chain_serve_their_blocks_but_no_head() {
    run_network(&ALL_CHAINS, async |network| {
        network.settle_batch(0, 5000).await;
        let peers = Vec::from_iter(list_peers(SHARD));
        let height = network.cluster.nodes[&peers[0]].chain.head().height();
        network.cluster.stop_nodes(&peers).await;
        for &peer in &peers[..6] {
            network.cluster.start_node(peer).await;
        }
        for _ in 0..5 {
            let services = &network.cluster.nodes[&peers[0]].services;
            assert!(services.get_head().is_none(), "serves an unconfirmed head");
            assert_eq!(services.read_frame(height..height + 1).len(), 1);
            network.sleep(6000).await;
        }
    });
}

/// Lets the zone cite a block that node 9 has not finalized, because it receives no message for which
/// `is_lost` holds. Then stops the shard, wipes the other nodes, and returns the block's height.
async fn lose_nine_logs(network: &mut Network, is_lost: fn(ChannelId, &[u8]) -> bool) -> u64 {
    let (peer, peers) = (get_shard_peer(9), Vec::from_iter(list_peers(SHARD)));
    let is_filtered = Arc::new(AtomicBool::new(false));
    network.cluster.crash_node(peer).await;
    let start = network.cluster.start_modified_node(peer, |inputs| {
        for (&id, channel) in &mut inputs.transport.channels {
            let is_filtered = is_filtered.clone();
            let messages = std::mem::replace(&mut channel.messages, empty().boxed());
            let messages = messages.filter(move |(_, message)| {
                ready(!(is_filtered.load(Ordering::Relaxed) && is_lost(id, message)))
            });
            channel.messages = messages.boxed();
        }
    });
    start.await;
    (network.wait_until(10_000, |n| n.cluster.nodes[&peer].chain.is_caught_up())).await;
    is_filtered.store(true, Ordering::Relaxed);
    network.settle_batch(0, 5000).await;
    network.cluster.crash_nodes(&peers[..9]).await;
    network.sleep(2000).await;
    let zone_peer = list_peers(ZONE).next().unwrap();
    let height = network.cluster.nodes[&zone_peer]
        .chain
        .head()
        .state
        .children()[0]
        .height;
    assert!(network.cluster.nodes[&peer].chain.head().height() < height);
    network.cluster.crash_node(peer).await;
    for peer in &peers[..9] {
        (network.cluster.restore_data(*peer, DataImage::default())).await;
        network.cluster.disks.get_mut(peer).unwrap().log = Arc::default();
    }
    height
}

/// Rule RESUME-1. Node 9 has voted in later views, but has never received the cited blocks.
#[test]
fn does_not_resume_below_a_cited_block_that_no_log_has() {
    run_network(&ALL_CHAINS, async |network| {
        use ChannelId::{BlockRequests, Blocks, Recovery};
        lose_nine_logs(network, |id, _| {
            matches!(id, Blocks | BlockRequests | Recovery)
        })
        .await;
        start_resuming_nodes(network, SHARD).await;
        network.sleep(8000).await;
        for peer in list_peers(SHARD).take(9) {
            let phase = network.cluster.nodes[&peer].chain.phase();
            assert_eq!(phase, Phase::Rejoining, "resumed below the zone");
        }
    });
}

fn reveals_finalization(channel_id: ChannelId, message: &[u8]) -> bool {
    /// The first byte of a finalize vote and of a finalization.
    const FINALIZE_TAG: u8 = 2;
    match channel_id {
        ChannelId::Votes | ChannelId::Certificates => message[0] == FINALIZE_TAG,
        _ => channel_id == ChannelId::Recovery,
    }
}

/// Rule RESUME-1. The zone restarts 70 blocks after its citation.
#[test]
fn resumes_below_a_cited_block_that_one_log_has_after_a_restart_of_the_parent() {
    run_network(&ALL_CHAINS, async |network| {
        let cited_height = lose_nine_logs(network, reveals_finalization).await;
        let [root_peers, zone_peers] = [ChainId::Root, ZONE].map(|c| Vec::from_iter(list_peers(c)));
        network.cluster.stop_nodes(&root_peers).await;
        let height = network.get_header(ZONE).height + 70;
        (network.wait_until(400_000, |n| n.get_header(ZONE).height > height)).await;
        network.cluster.stop_nodes(&zone_peers).await;
        for peer in zone_peers {
            network.cluster.start_node(peer).await;
        }
        start_resuming_nodes(network, SHARD).await;
        (network.wait_until(20_000, |n| n.get_header(SHARD).height > cited_height + 2)).await;
    });
}

/// Starts a resume whose cited block is only in the log of node 9, which ignores `LoggedBlocks` as
/// release 0.2.0 does. Returns the block's height after 20 s.
async fn resume_with_unlisted_log(network: &mut Network) -> u64 {
    let cited_height = lose_nine_logs(network, reveals_finalization).await;
    for peer in list_peers(SHARD) {
        let start = network.cluster.start_modified_node(peer, |inputs| {
            inputs.may_resume = Arc::new(true.into());
            let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
            let messages = std::mem::replace(&mut channel.messages, empty().boxed());
            let messages = messages.filter(move |(_, message)| {
                // The format version, the tag of a request, its id, and the tag of `LoggedBlocks`.
                let asks_for_log = matches!(message[..], [1, 0, _, _, _, _, _, _, _, _, 6]);
                ready(!(peer.index == 9 && asks_for_log))
            });
            channel.messages = messages.boxed();
        });
        start.await;
    }
    network.sleep(20_000).await;
    cited_height
}

/// Rule RESUME-1.
#[test]
fn a_waiting_resume_names_the_peer_that_does_not_list_its_log() {
    let log_file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = (tracing_subscriber::fmt().with_max_level(tracing::Level::WARN))
        .with_writer(log_file.reopen().unwrap());
    let _guard = tracing::subscriber::set_default(subscriber.finish());
    run_network(&ALL_CHAINS, async |network| {
        resume_with_unlisted_log(network).await;
    });
    let log = std::fs::read_to_string(log_file.path()).unwrap();
    assert!(
        log.contains("may be in the log of peer=shard-0-9") && !log.contains("Restore a newer"),
        "log={log}"
    );
}

/// Known issue: nothing shows the other nodes that the cited block has survived.
#[test]
#[should_panic(expected = "the resume waits")]
fn resumes_below_a_cited_block_in_the_log_of_an_earlier_release() {
    run_network(&ALL_CHAINS, async |network| {
        let cited_height = resume_with_unlisted_log(network).await;
        let height = network.get_header(SHARD).height;
        assert!(height > cited_height, "the resume waits");
    });
}

/// Gives the first `seat_count` seats of `chain` new keys, and restarts all nodes with those changes.
async fn replace_keys(network: &mut Network, chain: ChainId, seat_count: usize) {
    for seat in list_peers(chain).take(seat_count) {
        let peers = Vec::from_iter(network.cluster.nodes.keys().copied());
        network.cluster.stop_nodes(&peers).await;
        (network.cluster.replace_key(seat, [33 + seat.index; 32])).await;
        for peer in peers {
            network.cluster.start_node(peer).await;
        }
        (network.wait_until(30_000, |n| count_voting_nodes(n, chain) == 10)).await;
    }
}

/// Starts the stopped `peer` for a resume, with empty disks and the network file of the genesis.
async fn start_with_genesis_file(network: &mut Network, peer: PeerId) {
    let cluster = &mut network.cluster;
    cluster.restore_data(peer, DataImage::default()).await;
    cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
    let seed = &cluster.network.node_seeds[&peer.chain][usize::from(peer.index)];
    let membership = Membership::new(cluster.network.genesis.clone(), &[], seed).unwrap();
    let start = cluster.start_modified_node(peer, |inputs| {
        inputs.membership = Arc::new(membership);
        inputs.may_resume = Arc::new(true.into());
    });
    start.await;
}

/// The 7 wiped nodes accept only 3 members that know the change.
fn assert_resume_with_genesis_file(chain: ChainId) {
    run_network(&ALL_CHAINS, async |network| {
        replace_keys(network, chain, 1).await;
        network.sleep(5000).await;
        let peers = Vec::from_iter(list_peers(chain));
        let header = network.get_header(chain);
        network.cluster.stop_nodes(&peers).await;
        network
            .cluster
            .votes
            .forget_votes_after(header.context.view);
        for &peer in &peers[..3] {
            network.cluster.start_node(peer).await;
        }
        for &peer in &peers[3..] {
            start_with_genesis_file(network, peer).await;
        }
        network.sleep(20_000).await;
        assert_eq!(count_voting_nodes(network, chain), 10, "the resume waits");
        assert!(network.get_header(chain).height > header.height + 2);
    });
}

/// Rule SEAT-7.
#[test]
fn a_shard_and_a_zone_resume_with_a_network_file_that_lacks_their_key_change() {
    assert_resume_with_genesis_file(SHARD);
    assert_resume_with_genesis_file(ZONE);
}

#[test]
fn the_root_resumes_with_a_network_file_that_lacks_its_key_change() {
    assert_resume_with_genesis_file(ChainId::Root);
}

/// Rule SEAT-7.
#[test]
fn a_wiped_node_that_knows_no_key_of_its_committee_learns_them_from_the_parent() {
    run_network(&[ZONE, SHARD], async |network| {
        replace_keys(network, SHARD, 9).await;
        network.cluster.crash_node(get_shard_peer(9)).await;
        start_with_genesis_file(network, get_shard_peer(9)).await;
        network.sleep(20_000).await;
        assert_eq!(count_voting_nodes(network, SHARD), 10, "finds no peer");
    });
}
