//! Rules STATE-1 to STATE-3: damaged states, and blocks that an intact state cannot execute.

use crate::{
    recovery::assert_entries_match_head,
    support::{Shard, get_peer, run_shard},
};
use shardnote_node::Phase;
use shardnote_store::{Durability, Entry, STATE_LABEL_KEY, Store, StoreReader, Table, WriteBatch};
use std::ops::Range;

fn list_entries(shard: &Shard, index: u8) -> Vec<Entry> {
    let store = &shard.cluster.disks[&get_peer(index)].store;
    store
        .iterate_table(Table::State)
        .map(Result::unwrap)
        .collect()
}

/// Restarts all nodes, `indexes` with a false entry in place of one nullifier. If the store `keeps_label`,
/// the damage is like that of a faulty compaction, which nothing but the hash of all entries shows.
async fn lose_nullifier(shard: &mut Shard, indexes: Range<u8>, keeps_label: bool) {
    shard.run_load(3000).await;
    shard.crash_nodes(0..10).await;
    for index in indexes {
        let mut batch = WriteBatch::new();
        let (key, _) = list_entries(shard, index).pop().unwrap();
        assert_eq!(key[0], b'n');
        batch.put(Table::State, [&key[..], &[0]].concat(), []);
        batch.delete(Table::State, key);
        let store = &shard.cluster.disks[&get_peer(index)].store;
        if keeps_label {
            let label = store.get(Table::Metadata, STATE_LABEL_KEY).unwrap();
            batch.put(Table::Metadata, STATE_LABEL_KEY, label.unwrap());
        }
        store.write(batch, Durability::Synced).unwrap();
    }
    shard.start_nodes(0..10).await;
}

#[test]
fn a_quorum_with_a_lost_nullifier_votes_only_after_its_repair() {
    run_shard(60, async |shard| {
        lose_nullifier(shard, 0..7, false).await;
        let mut waiting_indexes = Vec::from_iter(0..7);
        for _ in 0..10_000 {
            let is_voting = |index: &mut u8| shard.get_chain(*index).phase() == Phase::Voting;
            for index in waiting_indexes.extract_if(.., is_voting) {
                assert_entries_match_head(shard, index);
            }
            shard.sleep_ms(1).await;
        }
        assert!(waiting_indexes.is_empty());
        shard.assert_node_votes(0).await;
    });
}

#[test]
fn a_start_finds_a_lost_nullifier_that_the_store_has_not_noticed() {
    run_shard(24, async |shard| {
        lose_nullifier(shard, 0..1, false).await;
        shard.assert_node_votes(0).await;
        assert_entries_match_head(shard, 0);
    });
}

/// The node votes with the false entry, which shows that its start has not read the state.
#[test]
fn a_start_trusts_a_labelled_state_and_the_scrub_repairs_it() {
    run_shard(24, async |shard| {
        lose_nullifier(shard, 0..1, true).await;
        let has_false_entry = |shard: &Shard| {
            list_entries(shard, 0)
                .iter()
                .any(|(key, _)| key.len() == 34)
        };
        while shard.get_chain(0).phase() != Phase::Voting {
            shard.sleep_ms(1).await;
        }
        assert!(has_false_entry(shard));
        shard.sleep_ms(3000).await;
        shard.assert_node_votes(0).await;
        assert_entries_match_head(shard, 0);
    });
}

/// Restarts each running node that has reset its state during `duration_ms`, and returns their count.
async fn restart_reset_nodes(shard: &mut Shard, duration_ms: usize) -> usize {
    let mut reset_count = 0;
    for index in (0..10).cycle().take(duration_ms / 50) {
        shard.sleep_ms(50).await;
        if (shard.cluster.nodes.get(&get_peer(index))).is_some_and(|node| node.needs_restart()) {
            shard.crash_nodes([index]).await;
            shard.start_nodes([index]).await;
            reset_count += 1;
        }
    }
    reset_count
}

#[test]
fn damaged_states_are_rebuilt_from_history_after_a_wait_for_a_silent_peer() {
    run_shard(61, async |shard| {
        lose_nullifier(shard, 0..10, false).await;
        shard.crash_nodes([9]).await;
        let entries = list_entries(shard, 0);
        shard.sleep_ms(2000).await;
        assert!(
            list_entries(shard, 0) == entries,
            "a peer with a state may still answer"
        );
        assert!(restart_reset_nodes(shard, 15_000).await > 0);
        shard.start_nodes([9]).await;
        shard.assert_node_votes(0).await;
        (4..10).for_each(|index| assert_entries_match_head(shard, index));
    });
}

#[test]
fn ten_damaged_states_are_rebuilt_from_history_without_a_wait() {
    run_shard(61, async |shard| {
        lose_nullifier(shard, 0..10, false).await;
        assert!(restart_reset_nodes(shard, 2000).await > 0);
        restart_reset_nodes(shard, 3000).await;
        (0..10).for_each(|index| assert_eq!(shard.get_chain(index).phase(), Phase::Voting));
        shard.assert_node_votes(0).await;
        (4..10).for_each(|index| assert_entries_match_head(shard, index));
    });
}

#[test]
fn a_certified_block_that_breaks_the_rules_leaves_an_intact_state_unchanged() {
    run_shard(62, async |shard| {
        shard.run_load(3000).await;
        shard.crash_nodes(7..10).await;
        shard.cluster.set_all_links(get_peer(0), None).await;
        shard.sleep_ms(500).await;
        let (chain, entries) = (shard.get_chain(0), list_entries(shard, 0));
        let mut block = chain.read_block(chain.head().height()).unwrap();
        block.header.parent = chain.head().digest;
        block.header.height += 1;
        let certificate = shard.cluster.network.sign_header(&block.header, 0..7);
        (chain
            .history()
            .append_blocks([(&block, Some(&certificate))]))
        .unwrap();
        let image = shard.cluster.disks[&get_peer(0)].copy_data();
        shard.crash_nodes([0]).await;
        shard.cluster.restore_data(get_peer(0), image).await;
        let link = Some(shardnote_node::testing::DEFAULT_LINK);
        shard.cluster.set_all_links(get_peer(0), link).await;
        let voted_views = shard.cluster.votes.list_views(get_peer(0));
        shard.start_nodes([0]).await;
        shard.sleep_ms(5000).await;
        assert_eq!(shard.get_chain(0).phase(), Phase::Diverged);
        assert!(list_entries(shard, 0) == entries);
        assert_eq!(shard.cluster.votes.list_views(get_peer(0)), voted_views);
    });
}
