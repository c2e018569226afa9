//! Rule FENCE-1: what nodes sign for a read fence.

use crate::network::{Network, SHARD, get_shard_peer, run_standard_network};
use shardnote_api::NodeHandler;
use shardnote_protocol::{chain::ShardId, digest::Digest, genesis::QUORUM_SIZE};

const ROOT: Digest = Digest([7; 32]);

/// Returns the views that the running nodes sign, in increasing order.
fn list_signed_views(network: &Network) -> Vec<u64> {
    let genesis = &network.cluster.network.genesis;
    let keys = &genesis.get_committee(SHARD).unwrap().members;
    let mut views = Vec::new();
    for (peer, node) in &network.cluster.nodes {
        if let Ok(vote) = node.services.sign_fence(&ROOT) {
            assert!(vote.is_signed_by(
                &keys[usize::from(peer.index)],
                genesis,
                ShardId(0),
                &ROOT,
                None
            ));
            views.push(vote.view);
        }
    }
    views.sort();
    views
}

/// Asserts for `duration_ms` that no 4 nodes deny the newest final block. Then any 7 signers
/// include a correct one that does not, even if 3 others lie.
async fn assert_fences_cover_head(network: &Network, duration_ms: u64) {
    let mut final_view = 0;
    for _ in 0..duration_ms {
        final_view = network.get_header(SHARD).context.view.max(final_view);
        let views = list_signed_views(network);
        assert!(
            views.get(3).is_none_or(|&view| view >= final_view),
            "{views:?} final_view={final_view}"
        );
        network.sleep(1).await;
    }
}

#[test]
fn seven_nodes_sign_views_that_the_chain_reaches() {
    run_standard_network(&[SHARD], async |network| {
        assert_fences_cover_head(network, 3000).await;
        network
            .cluster
            .crash_nodes(&[1, 4, 7].map(get_shard_peer))
            .await;
        assert_fences_cover_head(network, 3000).await;
        let views = list_signed_views(network);
        assert_eq!(views.len(), QUORUM_SIZE);
        let is_reached = |network: &Network| network.get_header(SHARD).context.view >= views[6];
        network.wait_until(3000, is_reached).await;
    });
}

#[test]
fn restarted_nodes_sign_nothing_until_they_know_their_last_vote() {
    run_standard_network(&[SHARD], async |network| {
        network.sleep(3000).await;
        let final_view = network.get_header(SHARD).context.view;
        let peers = Vec::from_iter((0..10).map(get_shard_peer));
        network.cluster.crash_nodes(&peers).await;
        for &peer in &peers[..6] {
            network.cluster.start_node(peer).await;
        }
        network.sleep(5000).await;
        assert!(list_signed_views(network).is_empty());
        network.cluster.start_node(peers[6]).await;
        let has_quorum = |network: &Network| {
            let views = list_signed_views(network);
            assert!(views.iter().all(|&view| view >= final_view), "{views:?}");
            views.len() == QUORUM_SIZE
        };
        network.wait_until(30_000, has_quorum).await;
    });
}
