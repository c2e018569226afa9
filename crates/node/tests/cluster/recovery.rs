//! Restarts, lost and damaged disks, snapshots and retention, all under load.

use crate::support::{Shard, get_peer, run_shard};
use rand::RngExt;
use shardnote_ledger::EntriesHash;
use shardnote_node::{
    ChannelId, Phase, SendFunction,
    testing::{DEFAULT_LINK, DataImage},
};
use shardnote_store::{Durability, ScanLimit, Store, StoreReader, Table, WriteBatch};
use std::{
    ops::Bound::Unbounded,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

const NODE: u8 = 0;

async fn copy_data(shard: &Shard, index: u8) -> DataImage {
    let disk = &shard.cluster.disks[&get_peer(index)];
    disk.copy_data(&shard.cluster.context).await
}

/// Rule BLOCK-4: the node's state table holds exactly the entries that its head commits to.
fn assert_entries_match_head(shard: &Shard, index: u8) {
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
fn any_number_of_nodes_resumes_after_a_power_loss() {
    run_shard(10, async |shard| {
        for crashed_count in [1, 3, 4, 7, 10, 10, 10] {
            let load_ms = shard.cluster.context.random_range(200..400);
            shard.run_load(load_ms).await;
            shard.sleep_ms(load_ms % 50).await;
            let saved = shard.get_chain(NODE).head();
            shard.crash_nodes(0..crashed_count).await;
            shard.sleep_ms(load_ms).await;
            shard.start_nodes(0..crashed_count).await;
            shard.wait_for_progress().await;
            let block = shard.get_chain(9).read_block(saved.height());
            assert_eq!(block.unwrap().unwrap().header, saved.state.header);
        }
        shard.assert_node_votes(NODE).await;
    });
}

/// A block is saved once its signers hold it, even if no store has it yet.
#[test]
fn blocks_that_every_store_lost_are_rebuilt_from_the_signers_caches() {
    run_shard(11, async |shard| {
        shard.run_load(500).await;
        let get_store = |index| (*shard.cluster.disks[&get_peer(index)].store).clone();
        let old_stores: Vec<_> = (0..10).map(get_store).collect();
        let old_height = shard.get_height(NODE);
        shard.run_load(300).await;
        let saved = shard.get_chain(NODE).head();
        shard.crash_nodes(0..10).await;
        for (index, store) in (0..10).zip(old_stores) {
            shard.cluster.disks.get_mut(&get_peer(index)).unwrap().store = Arc::new(store);
        }
        shard.start_nodes(0..10).await;
        assert!(old_height + 1 < saved.height());
        shard.run_load(2000).await;
        let blocks = shard.assert_chains_agree().await;
        assert_eq!(
            blocks[saved.height() as usize - 1].header,
            saved.state.header
        );
    });
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    Empty,
    EmptyWithoutMark,
    RolledBack,
    RolledBackWithMark,
    CorruptJournal,
    MissingJournalFiles,
}

/// Damages the disk of a node while its committee is stalled in a view in which that node has voted.
/// The node is then needed for a quorum, which is when a second vote in the view would be harmful.
fn check_rejoin(seed: u64, damage: Damage) {
    run_shard(seed, async |shard| {
        let peer = get_peer(NODE);
        shard.run_load(500).await;
        shard.crash_nodes([NODE]).await;
        let old_image = copy_data(shard, NODE).await;
        let old_mark = (*shard.cluster.disks[&peer].mark).clone();
        shard.start_nodes([NODE]).await;
        shard.run_load(1000).await;
        shard.crash_nodes(6..10).await;
        shard.run_load(1000).await;
        shard.crash_nodes([NODE]).await;

        let mut image = copy_data(shard, NODE).await;
        let mark = &mut shard.cluster.disks.get_mut(&peer).unwrap().mark;
        let is_journal = |partition: &str| partition.ends_with("-votes");
        match damage {
            Damage::Empty => image = DataImage::default(),
            Damage::EmptyWithoutMark => (image, *mark) = Default::default(),
            Damage::RolledBack => image = old_image,
            Damage::RolledBackWithMark => (image, *mark) = (old_image, Arc::new(old_mark)),
            Damage::CorruptJournal => (image.files.iter_mut())
                .filter(|file| is_journal(&file.partition))
                .for_each(|file| file.contents.iter_mut().step_by(1000).for_each(|b| *b ^= 1)),
            Damage::MissingJournalFiles => image.files.retain(|file| !is_journal(&file.partition)),
        }
        shard.cluster.restore_data(peer, image).await;
        let voted_views = shard.cluster.votes.list_views(peer);
        shard.start_nodes([NODE, 6]).await;
        shard.run_load(3000).await;
        assert_eq!(shard.get_chain(NODE).phase(), Phase::Rejoining);
        assert!(!shard.get_chain(NODE).is_caught_up());
        assert_eq!(shard.cluster.votes.list_views(peer), voted_views);

        shard.start_nodes(7..10).await;
        shard.assert_node_votes(NODE).await;
        assert_entries_match_head(shard, NODE);
    });
}

#[test]
fn rejoins_with_an_empty_disk() {
    check_rejoin(12, Damage::Empty);
    check_rejoin(13, Damage::EmptyWithoutMark);
}

#[test]
fn rejoins_with_a_rolled_back_disk() {
    check_rejoin(14, Damage::RolledBack);
    check_rejoin(15, Damage::RolledBackWithMark);
}

#[test]
fn rejoins_with_a_damaged_vote_journal() {
    check_rejoin(16, Damage::CorruptJournal);
    check_rejoin(17, Damage::MissingJournalFiles);
}

#[test]
fn catches_up_after_short_and_long_partitions() {
    run_shard(18, async |shard| {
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

/// Rule BLOCK-4. Three peers alter one byte of everything large that they serve.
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
        let is_installed = |shard: &Shard| shard.get_height(NODE) > stale_height;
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

#[test]
fn journal_and_caches_hold_a_bounded_number_of_views() {
    run_shard(21, async |shard| {
        shard.run_load(20_000).await;
        let (view, _) = shard.get_chain(NODE).view();
        assert!(view > 300, "view={view}");
        shard.crash_nodes([NODE]).await;
        let files = copy_data(shard, NODE).await.files;
        let list_files = |suffix| files.iter().filter(move |f| f.partition.ends_with(suffix));
        let journal_size: usize = list_files("-votes").map(|file| file.contents.len()).sum();
        assert!((2 << 20..3 << 20).contains(&journal_size), "{journal_size}");
        assert!((1..=2).contains(&list_files("-verified-value").count()));
    });
}

#[test]
#[should_panic(expected = "the store is corrupt: entry_count=")]
fn a_store_that_lost_a_nullifier_is_reported_as_corrupt() {
    run_shard(24, async |shard| {
        shard.wait_for_progress().await;
        shard.crash_nodes([NODE]).await;
        let store = &shard.cluster.disks[&get_peer(NODE)].store;
        let last_entry = store.get_last_entry(Table::State, (Unbounded, Unbounded));
        let mut batch = WriteBatch::new();
        batch.delete(Table::State, last_entry.unwrap().unwrap().0);
        store.write(batch, Durability::Synced).unwrap();
        shard.start_nodes([NODE]).await;
        shard.sleep_ms(100).await;
    });
}
