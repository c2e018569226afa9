//! The replacement of keys during a rolling restart under load.

use crate::support::{SHARD, Shard, get_peer, run_shard};

/// Replaces the key of a node, restarts the others one at a time, and then starts it.
async fn replace_key(shard: &mut Shard, index: u8, view_delay: u64) -> u64 {
    shard.crash_nodes([index]).await;
    let first_view = shard.get_chain(9).get_view().0 + view_delay;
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
    shard.start_nodes([index]).await;
    shard.wait_until_voting().await;
    first_view
}

/// Rules SEAT-1 to SEAT-3.
#[test]
fn replaced_keys_vote_and_their_certificates_verify_from_the_genesis() {
    run_shard(30, async |shard| {
        replace_key(shard, 4, 2).await;
        let old_vote_count = shard.cluster.votes.list_views(get_peer(0)).len();
        let first_view = replace_key(shard, 0, 200).await;
        shard.assert_node_votes(0).await;
        let views = shard.cluster.votes.list_views(get_peer(0));
        assert!(views[old_vote_count - 1] + 100 < first_view);
        assert!(views[old_vote_count] >= first_view);

        let (chain, genesis) = (shard.get_chain(9), &shard.cluster.network.genesis);
        let mut change_counts = Vec::new();
        for height in 1..=shard.get_height(9) {
            let proof = chain.read_header_proof(height).unwrap().unwrap();
            proof.verify(genesis, SHARD).unwrap();
            change_counts.push(proof.certificate.key_changes.len());
        }
        assert!(change_counts.contains(&0) && change_counts.contains(&1));
        assert_eq!(change_counts.last(), Some(&2));
    });
}

/// Rule SEAT-3: the old key is still running, and it is one of only seven.
#[test]
fn the_old_key_no_longer_counts_toward_a_quorum() {
    run_shard(31, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes(1..10).await;
        let old_node = shard.cluster.nodes.remove(&get_peer(0)).unwrap();
        let first_view = old_node.chain.get_view().0;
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
