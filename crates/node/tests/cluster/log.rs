//! Rules LOG-1 to LOG-6 on a committee under load: power losses, and lost or damaged disks.

use crate::{
    recovery::assert_entries_match_head,
    support::{SHARD, Shard, get_peer, run_shard},
};
use rand::RngExt;
use shardnote_history::{History, SEGMENT_LIMIT};
use shardnote_node::{ChannelId, Phase, testing::DataImage};
use shardnote_protocol::{encoding::encode, header::Header};
use std::{ops::Range, sync::Arc};

const NODE: u8 = 0;

/// Cuts the power of the nodes at one random instant. Returns the newest header that any node had saved.
async fn cut_power(shard: &mut Shard, indexes: Range<u8>) -> Header {
    let load_ms = shard.cluster.context.random_range(200..2500);
    shard.run_load(load_ms).await;
    shard.sleep_ms(load_ms % 50).await;
    let heads = (0..10).map(|index| shard.get_chain(index).head());
    let saved = heads.max_by_key(|head| head.height()).unwrap();
    shard
        .cluster
        .crash_nodes(&Vec::from_iter(indexes.map(get_peer)))
        .await;
    saved.state.header.clone()
}

async fn assert_chain_continues_from(shard: &mut Shard, saved: &Header) {
    let has_grown = |shard: &Shard| (0..10).all(|index| shard.get_height(index) > saved.height + 3);
    shard.run_load_until("the chain grows", has_grown).await;
    for index in 0..10 {
        let block = shard.get_chain(index).read_block(saved.height);
        assert_eq!(block.unwrap().header, *saved, "index={index}");
    }
}

/// It also tests two assumptions about Commonware: simplex replays the certificates of its journal to
/// marshal, and marshal then finalizes the blocks that `verified` has given it.
#[test]
fn a_power_loss_of_1_to_10_nodes_loses_no_saved_block() {
    run_shard(10, async |shard| {
        let mut lost_suffix_count = 0;
        // Whether every store loses the newest block depends on the schedule.
        for attempt_number in 1..=40 {
            if attempt_number > 14 && lost_suffix_count >= 3 {
                break;
            }
            let crashed_count = attempt_number.min(10);
            let saved = cut_power(shard, 0..crashed_count).await;
            shard.start_nodes(0..crashed_count).await;
            lost_suffix_count +=
                u32::from((0..10).all(|index| shard.get_height(index) < saved.height));
            assert_chain_continues_from(shard, &saved).await;
        }
        assert!(
            lost_suffix_count >= 3,
            "only the logs must have held a saved block"
        );
        shard.assert_node_votes(NODE).await;
    });
}

/// Rule LOG-5. Node 9 is stopped early, so it has no vote for the last blocks.
#[test]
fn no_node_answers_from_an_older_head_after_a_power_loss() {
    run_shard(24, async |shard| {
        let mut stale_sample_count = 0;
        for _ in 0..4 {
            shard.crash_nodes([9]).await;
            shard.run_load(700).await;
            let saved_height = shard.get_height(NODE);
            let peers = Vec::from_iter((0..9).map(get_peer));
            shard.cluster.crash_nodes(&peers).await;
            shard.start_nodes(0..10).await;
            for _ in 0..3000 {
                for index in 0..10 {
                    let chain = shard.get_chain(index);
                    if chain.head().height() < saved_height {
                        assert!(!chain.is_caught_up(), "index={index}");
                        stale_sample_count += u32::from(chain.phase() == Phase::Voting);
                    }
                }
                shard.sleep_ms(1).await;
            }
            let is_serving = |shard: &Shard| (0..10).all(|i| shard.get_chain(i).is_caught_up());
            shard.run_load_until("all nodes answer", is_serving).await;
        }
        assert!(stale_sample_count > 0, "no node voted with an older head");
    });
}

/// Rule LOG-1. The distances from the end cover the last record, its block and the snapshot.
#[test]
fn a_damaged_sector_in_every_log_loses_no_vote_and_no_block() {
    run_shard(11, async |shard| {
        for page_distance in [0, 1, 2, 4, 6, 9, usize::MAX] {
            let saved = cut_power(shard, 0..10).await;
            for index in 0..10 {
                let log = shard.cluster.disks[&get_peer(index)].log.clone();
                let (file_index, page_index) = log.last_page();
                let position = (file_index, page_index.saturating_sub(page_distance));
                log.damage_sector(position, &mut shard.cluster.context);
            }
            shard.start_nodes(0..10).await;
            assert_chain_continues_from(shard, &saved).await;
        }
    });
}

#[test]
fn a_block_that_nine_logs_and_all_stores_have_lost_is_fetched_again() {
    run_shard(16, async |shard| {
        let saved = cut_power(shard, 0..10).await;
        for index in 0..9 {
            let log = &shard.cluster.disks[&get_peer(index)].log;
            assert!(log.destroy_pages_with(&encode(&saved)) > 0);
        }
        shard.start_nodes(0..10).await;
        assert!((0..10).all(|index| shard.get_height(index) < saved.height));
        assert_chain_continues_from(shard, &saved).await;
    });
}

#[derive(Clone, Copy)]
enum Damage {
    None,
    Wiped,
    Restored,
}

/// Damages the disks of a node while its committee is stalled in a view in which that node has voted.
/// The node is then needed for a quorum, which is when a second vote in the view would be harmful.
fn check_restart(seed: u64, data_damage: Damage, log_damage: Damage) {
    run_shard(seed, async |shard| {
        let peer = get_peer(NODE);
        shard.run_load(500).await;
        shard.crash_nodes([NODE]).await;
        let disk = &shard.cluster.disks[&peer];
        let (old_image, old_log) = (disk.copy_data(), (*disk.log).clone());
        shard.start_nodes([NODE]).await;
        shard.run_load(3000).await;
        shard.crash_nodes(6..10).await;
        shard.run_load(1000).await;
        shard.crash_nodes([NODE]).await;

        let disk = shard.cluster.disks.get_mut(&peer).unwrap();
        match log_damage {
            Damage::None => {}
            Damage::Wiped => disk.log = Arc::default(),
            Damage::Restored => disk.log = Arc::new(old_log),
        }
        match data_damage {
            Damage::Wiped => disk.restore_data(DataImage::default()),
            Damage::Restored => disk.restore_data(old_image),
            // The peers forget the node's votes, so only its store can reveal an old log.
            Damage::None => {
                shard.crash_nodes(1..6).await;
                shard.start_nodes(1..6).await;
            }
        }
        let voted_views = shard.cluster.votes.list_views(peer);
        shard.start_nodes([NODE, 6]).await;
        if let Damage::None = log_damage {
            shard.wait_for_progress().await;
        } else {
            shard.run_load(3000).await;
            assert_eq!(shard.get_chain(NODE).phase(), Phase::Rejoining);
            assert_eq!(shard.cluster.votes.list_views(peer), voted_views);
        }

        shard.start_nodes(7..10).await;
        shard.assert_node_votes(NODE).await;
        assert_entries_match_head(shard, NODE);
    });
}

/// Rule LOG-1.
#[test]
fn a_node_with_a_wiped_or_restored_data_directory_still_completes_a_quorum() {
    check_restart(12, Damage::Wiped, Damage::None);
    check_restart(14, Damage::Restored, Damage::None);
}

/// Rule LOG-6.
#[test]
fn a_node_without_its_log_waits_for_the_chain_to_pass_its_votes() {
    check_restart(13, Damage::Wiped, Damage::Wiped);
    check_restart(17, Damage::None, Damage::Wiped);
}

/// Rule LOG-6.
#[test]
fn the_peers_or_the_store_reveal_a_restored_log() {
    check_restart(15, Damage::Restored, Damage::Restored);
    check_restart(22, Damage::None, Damage::Restored);
}

#[test]
fn nodes_that_have_all_lost_their_data_do_not_vote_at_height_0() {
    run_shard(23, async |shard| {
        shard.run_load(3000).await;
        let saved = cut_power(shard, 0..10).await;
        let backup = shard.cluster.disks[&get_peer(NODE)].copy_data();
        (shard.cluster.disks.values_mut()).for_each(|disk| disk.restore_data(DataImage::default()));
        shard.start_nodes(1..10).await;
        shard.sleep_ms(3000).await;
        assert!((1..10).all(|index| shard.get_chain(index).phase() == Phase::Rejoining));
        shard.cluster.restore_data(get_peer(NODE), backup).await;
        shard.start_nodes([NODE]).await;
        assert_chain_continues_from(shard, &saved).await;
    });
}

/// Rules LOG-2 and LOG-4. In every test, a node panics if simplex sends a vote before it has synced its
/// journal; this one shows that those syncs take place, and no others.
#[test]
fn simplex_syncs_its_journal_before_each_vote_and_a_block_costs_two_syncs() {
    run_shard(21, async |shard| {
        let log = shard.cluster.disks[&get_peer(NODE)].log.clone();
        shard.run_load(20_000).await;
        let (sync_count, height) = (log.sync_count(), shard.get_height(NODE));
        println!(
            "sync_count={sync_count} height={height} page_counts={:?}",
            log.page_counts()
        );
        assert!(height > 250 && (2 * height..height * 22 / 10).contains(&sync_count));
        assert!(
            log.page_counts()
                .iter()
                .all(|count| (256..1024).contains(count))
        );
    });
}

/// Makes the newest `page_count` pages of the log of a stopped node unreadable.
fn make_last_pages_unreadable(shard: &Shard, index: u8, page_count: usize) {
    let log = &shard.cluster.disks[&get_peer(index)].log;
    let (file_index, last_index) = log.last_page();
    (0..page_count).for_each(|distance| log.make_unreadable((file_index, last_index - distance)));
}

/// Rule LOG-6. The pages hold the last record, whose loss must not look like a torn write.
#[test]
fn a_node_with_two_unreadable_pages_in_its_log_rejoins() {
    run_shard(25, async |shard| {
        shard.run_load(1000).await;
        shard.cluster.stop_nodes(&[get_peer(NODE)]).await;
        make_last_pages_unreadable(shard, NODE, 2);
        shard.start_nodes([NODE]).await;
        shard.wait_until_voting().await;
        shard.crash_nodes([NODE]).await;
        shard.start_nodes([NODE]).await;
        shard.assert_node_votes(NODE).await;
    });
}

/// Rule LOG-6. No node can rejoin, so the chain continues only if the logs are kept.
#[test]
fn transient_read_errors_in_every_log_lose_no_vote() {
    run_shard(26, async |shard| {
        let saved = cut_power(shard, 0..10).await;
        (0..10).for_each(|index| make_last_pages_unreadable(shard, index, 2));
        shard.start_nodes(0..10).await;
        shard.sleep_ms(5000).await;
        for (peer, node) in &shard.cluster.nodes {
            assert!(
                node.chain.phase() != Phase::Voting && !node.needs_restart(),
                "peer={peer}"
            );
            shard.cluster.disks[peer].log.make_readable();
        }
        shard.sleep_ms(1500).await;
        assert!(
            shard
                .cluster
                .nodes
                .values()
                .all(|node| node.needs_restart())
        );
        shard.crash_nodes(0..10).await;
        shard.start_nodes(0..10).await;
        assert_chain_continues_from(shard, &saved).await;
    });
}

/// Replaces the history of a stopped node with `source`'s blocks from `first_height`.
fn replace_history(shard: &mut Shard, index: u8, source: &History, first_height: u64) {
    let cluster = &mut shard.cluster;
    let disk = cluster.disks.get_mut(&get_peer(index)).unwrap();
    disk.history = Arc::default();
    let (files, genesis) = (disk.history.clone(), cluster.network.genesis.clone());
    let history = History::open(files, genesis, SHARD, cluster.history_options).unwrap();
    while history.head_height() < source.head_height() {
        let height = first_height.max(history.head_height() + 1);
        let segments = source.read_segments(height, SEGMENT_LIMIT);
        history.append_segments(&segments).unwrap();
    }
    history.sync().unwrap();
}

/// Rule LOG-4. After a power loss only one log has some saved blocks, and its node takes a snapshot
/// that is hundreds of blocks later. The blocks between become available after its next restart.
#[test]
fn a_snapshot_does_not_drop_the_logged_blocks_that_no_history_has() {
    run_shard(27, async |shard| {
        shard.run_load(1000).await;
        let saved_height = shard.get_height(NODE) - 1;
        shard.crash_nodes([NODE]).await;
        shard.run_load(18_000).await;
        let source = shard.get_chain(1).history().clone();
        let peers = Vec::from_iter((1..10).map(get_peer));
        shard.cluster.stop_nodes(&peers).await;
        let first_height = source.head_height() - 10;
        (1..10).for_each(|index| replace_history(shard, index, &source, first_height));
        shard.start_nodes([NODE]).await;
        assert!(shard.get_chain(NODE).read_block(saved_height).is_none());
        shard.start_nodes(1..10).await;
        shard.wait_until_voting().await;
        shard.run_load(5000).await;

        shard.crash_nodes([NODE, 9]).await;
        replace_history(shard, 9, &source, saved_height + 1);
        shard.start_nodes([NODE, 9]).await;
        let is_restored = |shard: &Shard| (0..10).all(|i| shard.get_chain(i).has_full_history());
        shard.run_load_until("restored", is_restored).await;
    });
}

/// Rolls a machine back while its chain is stalled, and cuts the power of all its peers. Until then its
/// votes reach only the peers of `witness_indexes`.
fn check_rollback_without_running_peers(witness_indexes: Range<usize>) {
    run_shard(15, async |shard| {
        let peer = get_peer(NODE);
        shard.run_load(500).await;
        shard.crash_nodes([NODE]).await;
        let disk = &shard.cluster.disks[&peer];
        let (old_image, old_log) = (disk.copy_data(), (*disk.log).clone());
        let committee = shard.cluster.network.genesis.get_committee(SHARD).unwrap();
        let witnesses = committee.members[witness_indexes].to_vec();
        let start = shard.cluster.start_modified_node(peer, |inputs| {
            let channel = (inputs.transport.channels.get_mut(&ChannelId::Votes)).unwrap();
            let send = channel.send.clone();
            channel.send = Arc::new(move |mut recipients, message, is_priority| {
                recipients.retain(|key| witnesses.iter().any(|witness| witness.0 == key[..]));
                send(recipients, message, is_priority);
            });
        });
        start.await;
        shard.run_load(3000).await;
        shard.crash_nodes(6..10).await;
        shard.run_load(1000).await;
        shard.crash_nodes(0..6).await;
        let disk = shard.cluster.disks.get_mut(&peer).unwrap();
        disk.log = Arc::new(old_log);
        disk.restore_data(old_image);
        let last_view = shard.cluster.votes.list_views(peer).pop().unwrap();
        let vote_count = shard.cluster.votes.count_block_votes(peer, last_view);
        shard.start_nodes(0..7).await;
        shard.run_load(5000).await;
        shard.start_nodes(7..10).await;
        shard.assert_node_votes(NODE).await;
        let new_count = shard.cluster.votes.count_block_votes(peer, last_view);
        assert_eq!(new_count, vote_count, "votes with a restored log");
    });
}

/// Rule START-1.
#[test]
fn a_restored_log_repeats_no_vote_after_a_power_loss_of_every_witness() {
    check_rollback_without_running_peers(0..10);
    check_rollback_without_running_peers(5..6);
}

/// Rule START-1. No peer that answers has ever received a lost vote.
#[test]
fn a_restored_log_repeats_no_vote_that_only_stopped_peers_have_received() {
    check_rollback_without_running_peers(7..10);
}
