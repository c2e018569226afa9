//! The replacement of keys during a rolling restart under load.

use crate::support::{SHARD, Shard, get_peer, run_shard};
use commonware_runtime::{Clock, Runner};
use futures::future::BoxFuture;
use shardnote_ledger::{BlockBuilder, ChainState, create_genesis_block};
use shardnote_node::{
    Backlog, EntrySource, Membership, Parent, PeerId, ServiceInputs,
    testing::{Cluster, create_runner, list_peers},
};
use shardnote_protocol::{
    block::{Block, ShardReport},
    chain::{ChainId, ZoneId},
    testing::TestNetwork,
};
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;

const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// Replaces the key of a node, restarts the others one at a time, and then starts it.
async fn replace_key(shard: &mut Shard, index: u8, view_delay: u64) -> u64 {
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
        let announcers: Vec<_> = list_peers(ZONE).take(4).collect();
        for (peer, is_adopted) in announcers.iter().zip([false, false, false, true]) {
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

/// Proposes its report, if it has one, in every block.
struct ReportSource {
    report: Option<Arc<ShardReport>>,
    change_signal: Notify,
}

impl EntrySource for ReportSource {
    fn change_signal(&self) -> &Notify {
        &self.change_signal
    }

    fn get_backlog(&self, _: &Parent) -> Backlog {
        Backlog::Entries
    }

    fn fill_block(&self, _: &Parent, builder: &mut BlockBuilder<'_>) {
        if let Some(report) = &self.report {
            builder.add_shard_report(report).ok();
        }
    }

    fn verify_block(&self, _: Arc<Block>) -> BoxFuture<'_, bool> {
        Box::pin(std::future::ready(true))
    }

    fn observe_finalized(&self, _: &Block, _: &ChainState) {}
}

/// Rule SEAT-5. Three leaders propose a report that a replaced key has signed with a view before its
/// change. A zone that has not seen the change is the control.
#[test]
fn a_parent_that_has_seen_a_change_votes_for_no_report_of_the_replaced_key() {
    for (has_seen_change, expected_height) in [(false, 51), (true, 0)] {
        create_runner(33).start(|context| async move {
            let old = TestNetwork::new(33, 1, 1);
            let mut new = old.clone();
            new.replace_key(SHARD, 0, [1; 32], 100);
            let certify_position = |signers: &TestNetwork, height, view| {
                let mut header = create_genesis_block(&old.genesis, SHARD).block.header;
                (header.height, header.context.view) = (height, view);
                signers.certify_header(&header)
            };
            let seen_proof = certify_position(&new, 50, 100);
            let forged_report = Arc::new(ShardReport {
                proof: certify_position(&old, 51, 99),
                outputs: Vec::new(),
            });
            let factory = Arc::new(move |_, inputs: ServiceInputs| {
                if has_seen_change {
                    seen_proof.verify(&inputs.committees, SHARD).unwrap();
                }
                let source: Arc<dyn EntrySource> = Arc::new(ReportSource {
                    report: (inputs.local_peer.index < 3).then(|| forged_report.clone()),
                    change_signal: Notify::new(),
                });
                (source, ())
            });
            let mut cluster = Cluster::new(context, old, factory).await;
            for peer in list_peers(ZONE) {
                cluster.start_node(peer).await;
            }
            cluster.context.sleep(Duration::from_secs(10)).await;
            for node in cluster.nodes.values() {
                let head = node.chain.head();
                assert!(head.height() >= 2, "the zone is live");
                assert_eq!(head.state.children()[0].height, expected_height);
            }
        });
    }
}
