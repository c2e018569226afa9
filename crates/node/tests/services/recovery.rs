//! What a committee recovers from the records of adjacent chains.

use crate::network::{
    ALL_CHAINS, Network, SHARD, ZONE, create_test_network, get_shard_peer, run_custom_network,
    run_network,
};
use shardnote_api::{NodeHandler, health::HealthSource};
use shardnote_node::{
    ChannelId, Membership, NodeInputs, PeerId, Phase,
    testing::{DataImage, list_peers, reload_membership},
};
use shardnote_protocol::{chain::ChainId, committee_tracker::KnownChange, encoding::encode};
use shardnote_store::{Durability, Store, Table, WriteBatch};
use std::sync::Arc;

fn count_voting_nodes(network: &Network, chain: ChainId) -> usize {
    let is_voting = |peer: &PeerId| network.cluster.nodes[peer].chain.phase() == Phase::Voting;
    list_peers(chain).filter(is_voting).count()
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

/// Starts the stopped `peer` with empty disks and the network file of the genesis.
async fn start_with_genesis_file(network: &mut Network, peer: PeerId) {
    let cluster = &mut network.cluster;
    cluster.restore_data(peer, DataImage::default()).await;
    cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
    let seed = &cluster.network.node_seeds[&peer.chain][usize::from(peer.index)];
    let membership = Membership::new(cluster.network.genesis.clone(), &[], seed).unwrap();
    let start = cluster.start_modified_node(peer, |inputs| {
        inputs.membership = Arc::new(membership);
    });
    start.await;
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

/// Rule START-1. All 10 machines are restored, so only the adjacent chain knows the later blocks. A
/// shard's zone has restarted since it recorded them.
#[test]
fn a_restored_committee_signs_nothing_below_a_block_that_an_adjacent_chain_holds() {
    for chain in ALL_CHAINS {
        run_network(&ALL_CHAINS, async |network| {
            let peers = Vec::from_iter(list_peers(chain));
            network.settle_batch(0, 10_000).await;
            let copy_machine = |peer: &PeerId| {
                let disk = &network.cluster.disks[peer];
                (disk.copy_data(), (*disk.log).clone())
            };
            let snapshots = Vec::from_iter(peers.iter().map(copy_machine));
            network.sleep(10_000).await;
            network.cluster.crash_nodes(&peers).await;
            for (peer, (image, log)) in peers.iter().zip(snapshots) {
                let disk = network.cluster.disks.get_mut(peer).unwrap();
                disk.restore_data(image);
                disk.log = Arc::new(log);
            }
            if chain == SHARD {
                let zone_peers = Vec::from_iter(list_peers(ZONE));
                network.cluster.stop_nodes(&zone_peers).await;
                for peer in zone_peers {
                    network.cluster.start_node(peer).await;
                }
            }
            let votes = network.cluster.votes.clone();
            let count_votes = || {
                peers
                    .iter()
                    .map(|peer| votes.count_block_votes(*peer, u64::MAX))
                    .sum::<usize>()
            };
            let vote_count = count_votes();
            for &peer in &peers {
                network.cluster.start_node(peer).await;
            }
            network.sleep(8000).await;
            assert_eq!(count_votes(), vote_count, "chain={chain}");
        });
    }
}

/// Rules START-1 and LOG-6. An operator has wiped every machine of a shard, and has initialized its keys again.
#[test]
fn a_committee_that_is_initialized_again_signs_no_block_while_its_zone_answers() {
    run_network(&[], async |network| {
        let peers = Vec::from_iter(list_peers(SHARD));
        let new_logs = Vec::from_iter(
            peers
                .iter()
                .map(|peer| (*network.cluster.disks[peer].log).clone()),
        );
        for peer in ALL_CHAINS.into_iter().flat_map(list_peers) {
            network.cluster.start_node(peer).await;
        }
        let is_cited =
            |network: &Network| network.get_header(ZONE).get_cited_branch(SHARD).view > 10;
        network.wait_until(10_000, is_cited).await;
        network.cluster.crash_nodes(&peers).await;
        let votes = network.cluster.votes.clone();
        let count_votes = || {
            Vec::from_iter(
                peers
                    .iter()
                    .map(|peer| votes.count_block_votes(*peer, u64::MAX)),
            )
        };
        let vote_counts = count_votes();
        for (&peer, log) in peers.iter().zip(new_logs) {
            network
                .cluster
                .restore_data(peer, DataImage::default())
                .await;
            network.cluster.disks.get_mut(&peer).unwrap().log = Arc::new(log);
            network.cluster.start_node(peer).await;
        }
        network.sleep(8000).await;
        assert_eq!(
            (count_votes(), network.get_header(SHARD).height),
            (vote_counts, 0)
        );
    });
}

/// Rule CONFIG-4. The root is down, and only half of the zone has a network file with the configuration.
#[test]
fn a_zone_continues_although_only_half_of_it_knows_a_configuration() {
    let mut keys = create_test_network();
    let approved = keys.propose_growth(&[0]);
    (keys
        .genesis
        .restore_configurations([&approved.configuration]))
    .unwrap();
    run_custom_network(keys, &[], async |network| {
        for peer in list_peers(ZONE) {
            let select_file = |inputs: &mut NodeInputs| {
                if peer.index >= 5 {
                    inputs.membership = reload_membership(&inputs.membership);
                }
            };
            network.cluster.start_modified_node(peer, select_file).await;
        }
        let has_blocks = |network: &Network| network.get_header(ZONE).height > 10;
        network.wait_until(90_000, has_blocks).await;
    });
}

/// Only a final block teaches a node a configuration, and the 4 remaining voters cannot finalize this one.
///
/// Trigger: The root is down, 3 nodes of a zone lack a configuration, and 3 of the 7 others stop between notarizing and
/// finalizing the block that adopts it.
/// Effect: The zone waits until they or the root return. No transfer needs it while the root is down.
/// Severity: Failure.
#[test]
#[should_panic(expected = "the zone waits for the configuration")]
fn a_zone_continues_after_three_notarizers_of_a_configuration_have_stopped() {
    const FINALIZE_VOTE_TAG: u8 = 2;
    let mut keys = create_test_network();
    let approved = keys.propose_growth(&[0]);
    (keys
        .genesis
        .restore_configurations([&approved.configuration]))
    .unwrap();
    run_custom_network(keys, &[], async |network| {
        let peers = Vec::from_iter(list_peers(ZONE));
        for &peer in &peers {
            let modify_inputs = |inputs: &mut NodeInputs| {
                if peer.index >= 7 {
                    inputs.membership = reload_membership(&inputs.membership);
                } else if peer.index >= 4 {
                    let channel = inputs
                        .transport
                        .channels
                        .get_mut(&ChannelId::Votes)
                        .unwrap();
                    let send = channel.send.clone();
                    channel.send = Arc::new(move |recipients, vote, is_priority| {
                        if vote[0] != FINALIZE_VOTE_TAG {
                            send(recipients, vote, is_priority);
                        }
                    });
                }
            };
            network
                .cluster
                .start_modified_node(peer, modify_inputs)
                .await;
        }
        network
            .wait_until(10_000, |network| count_voting_nodes(network, ZONE) == 10)
            .await;
        network.sleep(10_000).await;
        network.cluster.crash_nodes(&peers[4..7]).await;
        let get_height = |network: &Network| network.cluster.nodes[&peers[0]].chain.head().height();
        let height = get_height(network);
        network.sleep(30_000).await;
        let has_continued = get_height(network) > height;
        for peer in list_peers(ChainId::Root) {
            network.cluster.start_node(peer).await;
        }
        (network.wait_until(60_000, |network| get_height(network) > height)).await;
        assert!(has_continued, "the zone waits for the configuration");
    });
}
