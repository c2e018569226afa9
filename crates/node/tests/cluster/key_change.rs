//! The replacement of keys during a rolling restart under load.

use crate::{
    mock_gateway::MockGateway,
    support::{SHARD, Shard, get_peer, run_shard},
};
use shardnote_api::GatewayClient;
use shardnote_ledger::create_genesis_block;
use shardnote_node::{
    Membership, NodeInputs, PeerId,
    testing::{DEFAULT_LINK, list_peers},
};
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    key_change::count_changes,
    testing::TestNetwork,
};
use std::sync::Arc;

const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// Replaces the key of a node, restarts the others one at a time, and then starts it.
async fn replace_key(shard: &mut Shard, index: u8) {
    shard.crash_nodes([index]).await;
    (shard.cluster.replace_key(get_peer(index), [index; 32])).await;
    for other in (0..10).filter(|other| *other != index) {
        let height = shard.get_height(
            (other + 1..10)
                .chain(0..other)
                .find(|i| *i != index)
                .unwrap(),
        );
        shard.crash_nodes([other]).await;
        shard.run_load(700).await;
        shard.start_nodes([other]).await;
        shard.wait_until_voting().await;
        assert!(shard.get_height(other) > height, "the chain did not stop");
    }
    shard.start_nodes([index]).await;
    shard.wait_until_voting().await;
}

/// Rules SEAT-1 to SEAT-3.
#[test]
fn replaced_keys_vote_and_their_certificates_name_their_changes() {
    let _ = tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).without_time().with_ansi(false).try_init();
    run_shard(std::env::var("SEED").map_or(30, |s| s.parse().unwrap()), async |shard| {
        replace_key(shard, 4).await;
        replace_key(shard, 0).await;
        shard.assert_node_votes(0).await;

        let (chain, committees) = (shard.get_chain(9), shard.cluster.network.create_tracker());
        let mut change_counts = Vec::new();
        for height in 1..=shard.get_height(9) {
            let proof = chain.read_header_proof(height).unwrap();
            proof.verify(&committees, SHARD).unwrap();
            assert_eq!(proof.certificate.key_changes, []);
            change_counts.push(count_changes(proof.certificate.last_change));
        }
        assert!(change_counts.contains(&0) && change_counts.contains(&1));
        assert!(change_counts.is_sorted());
        assert_eq!(change_counts.last(), Some(&2));
    });
}

/// Rule SEAT-3: the old key votes until 4 of its peers have restarted.
#[test]
fn an_old_node_that_keeps_running_stops_neither_the_chain_nor_a_peer() {
    run_shard(33, async |shard| {
        shard.wait_for_progress().await;
        let old_node = shard.cluster.nodes.remove(&get_peer(0)).unwrap();
        shard.cluster.install_key_change(get_peer(0), [0; 32]);
        for index in 1..10 {
            shard.crash_nodes([index]).await;
            shard.sleep_ms(700).await;
            shard.start_nodes([index]).await;
            shard.wait_until_voting().await;
            shard.wait_for_progress().await;
        }
        assert!(old_node.chain.view().0 + 5 < shard.get_chain(9).view().0);
        assert_eq!(shard.cluster.list_blocked_peers().await, []);
    });
}

fn count_head_changes(shard: &Shard, index: u8) -> usize {
    let head = shard.get_chain(index).head();
    count_changes(
        head.certificate
            .as_ref()
            .and_then(|certificate| certificate.last_change),
    )
}

/// Rule SEAT-3. The other nodes keep the old network file, and never restart.
#[test]
fn a_change_takes_effect_on_all_nodes_once_four_have_applied_it() {
    run_shard(37, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes([0]).await;
        shard.cluster.install_key_change(get_peer(0), [0; 32]);
        for index in 1..=4 {
            shard.crash_nodes([index]).await;
            shard.start_nodes([index]).await;
            shard.run_load(3000).await;
            shard.wait_for_progress().await;
            for other in 1..10 {
                let count = count_head_changes(shard, other);
                assert_eq!(
                    count,
                    usize::from(index == 4),
                    "index={index} other={other}"
                );
            }
        }
    });
}

/// Rule SEAT-3. Three nodes have applied a change, and their operators take it back.
#[test]
fn a_committee_continues_with_another_change_after_an_abandoned_one() {
    run_shard(38, async |shard| {
        let old_network = shard.cluster.network.clone();
        shard.cluster.install_key_change(get_peer(9), [99; 32]);
        shard.crash_nodes(1..4).await;
        shard.start_nodes(1..4).await;
        shard.wait_for_progress().await;

        shard.crash_nodes([0, 4, 5]).await;
        shard.cluster.network = old_network;
        shard.cluster.replace_key(get_peer(0), [0; 32]).await;
        shard.start_nodes([0, 4, 5]).await;
        shard.crash_nodes([6, 7]).await;
        shard.start_nodes([6, 7]).await;
        shard.run_load(5000).await;
        shard.wait_until_voting().await;
        // Every quorum now includes the new key, seat 9 and the three nodes.
        shard.crash_nodes(6..9).await;
        shard.wait_for_progress().await;
        assert_eq!(count_head_changes(shard, 1), 1);
    });
}

/// Rule SEAT-3. The node stores a change of its zone while its network file has the abandoned one.
#[test]
fn a_restored_network_file_takes_back_a_change_that_is_not_in_effect() {
    run_shard(42, async |shard| {
        let network = shard.cluster.network.clone();
        let seat = PeerId {
            chain: ZONE,
            index: 9,
        };
        shard.cluster.install_key_change(seat, [9; 32]);
        shard.cluster.install_key_change(get_peer(0), [99; 32]);
        shard.crash_nodes([1]).await;
        shard.start_nodes([1]).await;
        for peer in list_peers(ZONE).take(7) {
            shard.cluster.start_node(peer).await;
        }
        shard.sleep_ms(3000).await;
        let find_seats = |shard: &Shard| {
            [[9; 32], [99; 32]].map(|seed| shard.cluster.nodes[&get_peer(1)].find_neighbor(&seed))
        };
        assert_eq!(find_seats(shard), [Some(seat), Some(get_peer(0))]);
        shard.crash_nodes([1]).await;
        start_with_old_file(shard, &network, 1).await;
        assert_eq!(find_seats(shard), [Some(seat), None]);
    });
}

/// Rule SEAT-3. Four nodes are down, and the key of one is lost. No block is needed to replace it.
#[test]
fn a_change_takes_effect_on_a_halted_chain() {
    run_shard(39, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes(0..8).await;
        shard.cluster.replace_key(get_peer(0), [0; 32]).await;
        shard.start_nodes([0, 4, 5, 6, 7]).await;
        shard.run_load(4000).await;
        let height = shard.get_height(9);
        for index in [0, 4, 5, 6, 7, 8, 9] {
            let node = &shard.cluster.nodes[&get_peer(index)];
            assert_eq!(node.count_effective_changes(), 1, "index={index}");
        }
        shard.start_nodes([3]).await;
        shard.wait_until_voting().await;
        shard.crash_nodes([3]).await;
        shard.wait_for_progress().await;
        assert!(shard.get_height(9) > height && count_head_changes(shard, 9) == 1);
    });
}

/// Rule SEAT-7. Three nodes of the shard are down, and only the zone's network file has the changes.
#[test]
fn changes_that_reach_the_parent_first_do_not_halt_the_child() {
    for change_count in [1, 3] {
        run_shard(40, async |shard| {
            let old_network = shard.cluster.network.clone();
            shard.crash_nodes(6 + change_count..10).await;
            for index in 0..change_count {
                shard
                    .cluster
                    .install_key_change(get_peer(index), [index; 32]);
            }
            for peer in list_peers(ZONE).take(4) {
                shard.cluster.start_node(peer).await;
            }
            shard.cluster.network = old_network;
            shard.run_load(5000).await;
            let height = shard.get_height(5) + 3;
            (shard.run_load_until("the shard finalizes", |shard| shard.get_height(5) > height))
                .await;
            let node = &shard.cluster.nodes[&get_peer(5)];
            assert_eq!(node.find_neighbor(&[0; 32]), None);
        });
    }
}

/// Rule SEAT-3. All nodes restart before the first finalization under the new change.
#[test]
fn no_restart_takes_the_votes_back_to_an_earlier_change() {
    run_shard(41, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes(0..10).await;
        shard.cluster.replace_key(get_peer(0), [0; 32]).await;
        shard.start_nodes(0..7).await;
        shard.run_load(4000).await;
        shard.crash_nodes(0..7).await;
        shard.start_nodes([1]).await;
        assert_eq!(count_head_changes(shard, 1), 0);
        assert_eq!(
            shard.cluster.nodes[&get_peer(1)].count_effective_changes(),
            1
        );
    });
}

/// Rule SEAT-3: the old key is still running, and it is one of only seven.
#[test]
fn the_old_key_no_longer_counts_toward_a_quorum() {
    run_shard(31, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes(1..10).await;
        let _old_node = shard.cluster.nodes.remove(&get_peer(0)).unwrap();
        let cluster = &mut shard.cluster;
        cluster.install_key_change(get_peer(0), [0; 32]);
        shard.start_nodes(1..7).await;
        shard.run_load(1000).await;
        let height = shard.get_height(1);
        shard.run_load(3000).await;
        assert_eq!(shard.get_height(1), height);
        shard.start_nodes([7]).await;
        shard.wait_for_progress().await;
    });
}

/// Rule SEAT-7. The shard keeps its old network file, and the change takes effect with the seventh node.
#[test]
fn a_child_follows_the_key_change_of_its_parent_and_remembers_it() {
    run_shard(32, async |shard| {
        let (child, old_network) = (get_peer(9), shard.cluster.network.clone());
        let (old_seed, new_seed) = (old_network.node_seeds[&ZONE][9], [9; 32]);
        let seat = PeerId {
            chain: ZONE,
            index: 9,
        };
        let find_seats = |shard: &Shard| {
            [old_seed, new_seed].map(|seed| shard.cluster.nodes[&child].find_neighbor(&seed))
        };
        shard.cluster.install_key_change(seat, new_seed);
        let announcers: Vec<_> = list_peers(ZONE).take(7).collect();
        for (peer, is_adopted) in announcers.iter().zip((1..=7).map(|count| count == 7)) {
            shard.cluster.start_node(*peer).await;
            shard.run_load(1500).await;
            let expected = [!is_adopted, is_adopted].map(|is_known| is_known.then_some(seat));
            assert_eq!(find_seats(shard), expected, "peer={peer}");
        }

        shard.cluster.crash_nodes(&announcers).await;
        shard.cluster.crash_node(child).await;
        let seed = &old_network.node_seeds[&SHARD][9];
        let membership = Membership::new(old_network.genesis.clone(), &[], seed).unwrap();
        let use_old_file =
            |inputs: &mut shardnote_node::NodeInputs| inputs.membership = Arc::new(membership);
        shard.cluster.start_modified_node(child, use_old_file).await;
        assert_eq!(find_seats(shard), [None, Some(seat)]);
    });
}

/// Starts a stopped node with a network file that has no key change.
async fn start_with_old_file(shard: &mut Shard, old_network: &TestNetwork, index: u8) {
    let seed = &old_network.node_seeds[&SHARD][usize::from(index)];
    let membership = Membership::new(old_network.genesis.clone(), &[], seed).unwrap();
    let use_old_file = |inputs: &mut NodeInputs| inputs.membership = Arc::new(membership);
    (shard.cluster)
        .start_modified_node(get_peer(index), use_old_file)
        .await;
}

/// Rule SEAT-7. No node of the zone can reach the wiped node, which refuses their new keys.
#[test]
fn a_wiped_node_learns_the_key_changes_of_a_neighbor_from_its_own_committee() {
    run_shard(34, async |shard| {
        let (old_network, new_seed) = (shard.cluster.network.clone(), [9; 32]);
        let seat = list_peers(ZONE).last().unwrap();
        shard.cluster.install_key_change(seat, new_seed);
        for peer in list_peers(ZONE).take(7) {
            shard.cluster.start_node(peer).await;
        }
        shard.run_load(3000).await;
        let announcers = Vec::from_iter(list_peers(ZONE).take(7));
        shard.cluster.crash_nodes(&announcers).await;
        shard.crash_nodes([9]).await;
        (shard.cluster.restore_data(get_peer(9), Default::default())).await;
        start_with_old_file(shard, &old_network, 9).await;
        shard.run_load(3000).await;
        let node = &shard.cluster.nodes[&get_peer(9)];
        assert_eq!(node.find_neighbor(&new_seed), Some(seat));
    });
}

/// Rule SEAT-7. Node 8 is down during the change, and node 9 is cut off. Every later certificate has
/// the new key. `run_shard` checks that no peer is blocked.
#[test]
fn nodes_that_have_missed_a_change_of_their_committee_learn_it_and_vote() {
    run_shard(35, async |shard| {
        let old_network = shard.cluster.network.clone();
        shard.wait_for_progress().await;
        shard.crash_nodes(0..9).await;
        (shard.cluster.replace_key(get_peer(0), [0; 32])).await;
        shard.cluster.set_all_links(get_peer(9), None).await;
        let late_node = shard.cluster.nodes.remove(&get_peer(9)).unwrap();
        shard.start_nodes(0..8).await;
        shard.wait_until_voting().await;
        shard.crash_nodes([1]).await;
        shard.wait_for_progress().await;
        start_with_old_file(shard, &old_network, 8).await;
        shard.cluster.nodes.insert(get_peer(9), late_node);
        (shard.cluster.set_all_links(get_peer(9), Some(DEFAULT_LINK))).await;
        shard.wait_for_progress().await;
        shard.crash_nodes([2, 3, 8]).await;
        start_with_old_file(shard, &old_network, 8).await;
        shard.wait_for_progress().await;
    });
}

/// Rule SEAT-7. The zone has replaced all its keys, so no node of it can reach the shard.
#[test]
fn a_committee_that_knows_no_key_of_its_parent_learns_them_from_a_gateway() {
    run_shard(36, async |shard| {
        let mut network = shard.cluster.network.clone();
        for index in 0..10 {
            network.replace_key(ZONE, index, [index; 32]);
        }
        let mut block = create_genesis_block(&network.genesis, ZONE).block;
        (block.header.height, block.header.context.view) = (1, 20);
        let gateway = Arc::new(MockGateway {
            segments: vec![network.certify_blocks(vec![block])],
            key_changes: network.key_changes.clone(),
            is_running: true.into(),
        });
        shard.crash_nodes([9]).await;
        let client = GatewayClient::from_transport(gateway, network.genesis.id());
        let add_gateway = |inputs: &mut NodeInputs| inputs.gateways = vec![client];
        (shard.cluster.start_modified_node(get_peer(9), add_gateway)).await;
        shard.sleep_ms(12_000).await;
        for seat in list_peers(ZONE) {
            let node = &shard.cluster.nodes[&get_peer(9)];
            assert_eq!(node.find_neighbor(&[seat.index; 32]), Some(seat));
        }
    });
}
