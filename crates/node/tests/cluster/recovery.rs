//! Restarts, lost and damaged disks, snapshots and retention, all under load.

use crate::support::{Shard, get_peer, run_shard};
use shardnote_ledger::EntriesHash;
use shardnote_node::{ChannelId, Phase, SendFunction, testing::DEFAULT_LINK};
use shardnote_store::{ScanLimit, StoreReader, Table};
use std::{
    ops::Bound::Unbounded,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

const NODE: u8 = 0;

/// Rule BLOCK-4: the node's state table holds exactly the entries that its head commits to.
pub fn assert_entries_match_head(shard: &Shard, index: u8) {
    let limit = ScanLimit {
        max_count: usize::MAX,
        max_bytes: usize::MAX,
    };
    let store = &shard.cluster.disks[&get_peer(index)].store;
    let mut hash = EntriesHash::default();
    for (key, value) in (store.scan(Table::State, (Unbounded, Unbounded), limit)).unwrap() {
        hash.add_entry(&key, &value);
    }
    assert!(hash == *shard.get_chain(index).head().state.entries_hash());
}

#[test]
fn catches_up_after_short_and_long_partitions() {
    run_shard(18, async |shard| {
        shard.wait_for_progress().await;
        for partition_ms in [600, 12_000] {
            shard.cluster.set_all_links(get_peer(NODE), None).await;
            shard.run_load(partition_ms).await;
            assert!(shard.get_height(NODE) + 3 < shard.get_height(1));
            let link = Some(DEFAULT_LINK);
            shard.cluster.set_all_links(get_peer(NODE), link).await;
            shard.wait_for_progress().await;
        }
        shard.assert_node_votes(NODE).await;
    });
}

/// Rules BLOCK-4 and STATE-3. Three peers alter one byte of everything large that they serve.
#[test]
fn installs_only_a_valid_snapshot_and_then_backfills_the_history() {
    run_shard(19, async |shard| {
        shard.run_load(500).await;
        shard.crash_nodes([NODE]).await;
        shard.run_load(18_000).await;
        let altered_count = Arc::new(AtomicUsize::new(0));
        shard.crash_nodes(1..4).await;
        for index in 1..4 {
            let altered_count = altered_count.clone();
            let start = shard
                .cluster
                .start_modified_node(get_peer(index), |inputs| {
                    let channel = inputs.transport.channels.get_mut(&ChannelId::Recovery);
                    let send = &mut channel.unwrap().send;
                    *send = alter_large_messages(send.clone(), altered_count);
                });
            start.await;
        }
        // The node's first statuses then include those of the three lying peers.
        shard.wait_until_voting().await;
        for index in 7..10 {
            (shard
                .cluster
                .set_link(get_peer(index), get_peer(NODE), None))
            .await;
        }
        shard.start_nodes([NODE]).await;
        let chain = shard.get_chain(NODE);
        let stale_height = shard.get_height(NODE);
        let is_installed = |shard: &Shard| {
            assert_entries_match_head(shard, NODE);
            shard.get_height(NODE) > stale_height
        };
        shard.run_load_until("installed", is_installed).await;
        assert!(altered_count.load(Ordering::Relaxed) >= 3);
        assert!(shard.get_height(NODE) > stale_height + 256);
        assert!(!chain.has_full_history());
        assert_entries_match_head(shard, NODE);

        // The history gap survives a restart.
        shard.crash_nodes([NODE]).await;
        (shard
            .cluster
            .set_all_links(get_peer(NODE), Some(DEFAULT_LINK)))
        .await;
        shard.start_nodes([NODE]).await;
        let has_history = |shard: &Shard| shard.get_chain(NODE).has_full_history();
        shard.run_load_until("backfilled", has_history).await;
        shard.assert_node_votes(NODE).await;
    });
}

/// Changes the last key of a snapshot chunk, and a signature of a run of blocks.
fn alter_large_messages(send: SendFunction, altered_count: Arc<AtomicUsize>) -> SendFunction {
    Arc::new(move |recipients, message, is_priority| {
        let mut message = message.to_vec();
        let size = message.len();
        if size > 20_000 {
            message[size - 5] ^= 1;
            altered_count.fetch_add(1, Ordering::Relaxed);
        }
        send(recipients, message.into(), is_priority);
    })
}

#[test]
fn stops_signing_on_a_full_disk_and_resumes_with_free_space() {
    run_shard(20, async |shard| {
        let peer = get_peer(NODE);
        let has_free_space = shard.cluster.disks[&peer].has_free_space.clone();
        has_free_space.store(false, Ordering::Relaxed);
        shard.run_load(500).await;
        assert_eq!(shard.get_chain(NODE).phase(), Phase::DiskFull);
        // A write would now fail the node, and with it the test.
        shard.cluster.disks[&peer].store.set_disk_full(true);
        let voted_views = shard.cluster.votes.list_views(peer);
        shard.run_load(2000).await;
        assert_eq!(shard.cluster.votes.list_views(peer), voted_views);

        shard.cluster.disks[&peer].store.set_disk_full(false);
        has_free_space.store(true, Ordering::Relaxed);
        shard.assert_node_votes(NODE).await;
    });
}
