//! The replacement of keys during a rolling restart under load.

use crate::support::{SHARD, Shard, get_peer, run_shard};
use shardnote_node::{
    Membership, PeerId,
    testing::{DEFAULT_LINK, list_peers},
};
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    key_change::count_changes,
};
use std::sync::Arc;

const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// Replaces the key of a node, restarts the others one at a time, and then starts it.
/// Returns the number of views in which the old key has voted.
async fn replace_key(shard: &mut Shard, index: u8, view_delay: u64) -> usize {
    shard.crash_nodes([index]).await;
    let first_view = shard.get_chain(9).view().0 + view_delay;
    (shard
        .cluster
        .replace_key(get_peer(index), [index; 32], first_view))
    .await;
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
    let old_vote_count = shard.cluster.votes.list_views(get_peer(index)).len();
    shard.start_nodes([index]).await;
    shard.wait_until_voting().await;
    old_vote_count
}

/// Rules SEAT-1 to SEAT-3.
#[test]
fn replaced_keys_vote_and_their_certificates_name_their_changes() {
    run_shard(30, async |shard| {
        replace_key(shard, 4, 2).await;
        let old_vote_count = replace_key(shard, 0, 200).await;
        shard.assert_node_votes(0).await;
        let views = shard.cluster.votes.list_views(get_peer(0));
        assert!(views.len() > old_vote_count);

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

/// Rule SEAT-3: approvals take days, and the old key votes until the change takes effect.
#[test]
fn a_first_view_in_the_past_stops_neither_the_chain_nor_a_peer() {
    run_shard(33, async |shard| {
        shard.wait_for_progress().await;
        let old_node = shard.cluster.nodes.remove(&get_peer(0)).unwrap();
        shard.cluster.install_key_change(get_peer(0), [0; 32], 1);
        for index in 1..10 {
            shard.crash_nodes([index]).await;
            shard.sleep_ms(700).await;
            shard.start_nodes([index]).await;
            shard.wait_until_voting().await;
            shard.wait_for_progress().await;
        }
        assert!(old_node.chain.view().0 > 20);
        assert_eq!(shard.cluster.list_blocked_peers().await, []);
    });
}

/// Rule SEAT-3: the old key is still running, and it is one of only seven.
#[test]
fn the_old_key_no_longer_counts_toward_a_quorum() {
    run_shard(31, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes(1..10).await;
        let old_node = shard.cluster.nodes.remove(&get_peer(0)).unwrap();
        let first_view = old_node.chain.view().0;
        let cluster = &mut shard.cluster;
        cluster.install_key_change(get_peer(0), [0; 32], first_view);
        shard.start_nodes(1..7).await;
        shard.run_load(1000).await;
        let height = shard.get_height(1);
        shard.run_load(3000).await;
        assert_eq!(shard.get_height(1), height);
        shard.start_nodes([7]).await;
        shard.wait_for_progress().await;
    });
}

/// Rule SEAT-7. The shard keeps its old network file, and sees no certificate of its zone.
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
        shard.cluster.install_key_change(seat, new_seed, 1);
        let announcers: Vec<_> = list_peers(ZONE).take(7).collect();
        for (peer, is_adopted) in announcers.iter().zip((1..).map(|count| count == 7)) {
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

/// Restarts the nodes with `indexes` one at a time, with the cluster's current network file.
async fn restart_nodes(shard: &mut Shard, indexes: std::ops::Range<u8>) {
    for index in indexes {
        shard.crash_nodes([index]).await;
        shard.start_nodes([index]).await;
        shard.run_load(1500).await;
        shard.wait_until_voting().await;
    }
}

/// Rule SEAT-3. The first view is mistyped, only 4 nodes get the new network file, and node 9 is
/// partitioned during the change.
#[test]
fn a_change_that_four_nodes_have_applied_takes_effect_on_all_at_any_first_view() {
    run_shard(34, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes([0]).await;
        (shard.cluster.replace_key(get_peer(0), [0; 32], 1 << 40)).await;
        shard.cluster.set_all_links(get_peer(9), None).await;
        for index in 1..5 {
            shard.crash_nodes([index]).await;
            shard.start_nodes([index]).await;
            shard.run_load(2000).await;
        }
        shard.start_nodes([0]).await;
        shard.run_load(3000).await;
        (shard.cluster.set_all_links(get_peer(9), Some(DEFAULT_LINK))).await;
        shard.run_load(3000).await;
        shard.wait_until_voting().await;
        // Every quorum now includes the new key and node 9.
        shard.crash_nodes(1..4).await;
        shard.wait_for_progress().await;
        assert_eq!(shard.cluster.list_blocked_peers().await, []);
    });
}

/// Rule SEAT-3. Nodes 1 to 3 keep an approved change that the other operators have abandoned.
#[test]
fn three_nodes_with_an_abandoned_change_stop_neither_the_chain_nor_another_change() {
    run_shard(35, async |shard| {
        let get_last_change = |shard: &Shard| {
            shard
                .get_chain(9)
                .head()
                .certificate
                .as_ref()
                .unwrap()
                .last_change
        };
        let old_network = shard.cluster.network.clone();
        shard.cluster.install_key_change(get_peer(0), [1; 32], 1);
        restart_nodes(shard, 1..4).await;
        shard.wait_for_progress().await;
        assert_eq!(get_last_change(shard), None);

        shard.cluster.network = old_network;
        shard.crash_nodes([1]).await;
        shard.cluster.install_key_change(get_peer(1), [2; 32], 2);
        restart_nodes(shard, 4..7).await;
        let _faulty_nodes = [2, 3].map(|index| shard.cluster.nodes.remove(&get_peer(index)));
        restart_nodes(shard, 7..8).await;
        shard.run_load(3000).await;
        shard.wait_for_progress().await;
        let id = shard.cluster.network.key_changes[0].compute_id(None);
        assert_eq!(get_last_change(shard), Some(id));
    });
}
