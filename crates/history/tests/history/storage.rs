//! Appends, reads, restarts and rewrites.

use shardnote_history::{History, HistoryOptions, verify_segments};
use shardnote_protocol::testing::TestNetwork;
use shardnote_store::{ScanLimit, StoreError};

use crate::support::*;

#[test]
fn every_read_is_certified_before_and_after_a_rewrite() {
    let mut copy = TestHistory::from_ledger(&LEDGER, SHARD);
    let (genesis, blocks) = (&LEDGER.network.genesis, &LEDGER.chains[&SHARD].blocks);
    for expected_extensions in [["log"; 3], ["whole", "whole", "log"]] {
        assert_eq!(copy.list_extensions(), expected_extensions);
        assert!(copy.read_blocks() == blocks[1..]);
        for height in [1, 2, 7, 252, 256, 257, 300, 301, 600, 601] {
            let proof = copy.history.read_header_proof(height).unwrap();
            assert_eq!(
                *proof.verify(genesis, SHARD).unwrap(),
                &blocks[height as usize].header
            );
            assert_eq!(
                proof.descendants.len() as u64,
                height.next_multiple_of(7) - height
            );
            for (max_count, max_bytes) in [(1, 0), (3, 1 << 20), (256, 20_000)] {
                let limit = ScanLimit {
                    max_count,
                    max_bytes,
                };
                let segment = copy.history.read_segment(height, limit).unwrap();
                assert!(segment.blocks.len() <= max_count.min(40));
                segment.verify(genesis, SHARD, height).unwrap();
            }
            let frame = copy.history.read_frame(1..height + 1);
            let first_height = frame[0].blocks[0].header.height;
            let frame = verify_segments(frame, &copy.committees, SHARD, first_height, 0).unwrap();
            let frame_blocks = frame.iter().flat_map(|segment| &segment.blocks);
            assert!(frame_blocks.eq(&blocks[first_height as usize..=height as usize]));
        }
        for (start, end) in [(0, 0), (0, 1), (9, 3), (1, u64::MAX)] {
            assert_eq!(copy.history.read_frame(start..end), []);
        }
        copy.rewrite_ranges(0).unwrap();
        copy.files.drop_unsynced_writes();
        copy.reopen();
    }
}

#[test]
fn a_power_loss_keeps_the_synced_blocks_and_leaves_a_gap_for_the_others() {
    let mut copy = TestHistory::new(&LEDGER.network.genesis, SHARD);
    copy.append_blocks(&LEDGER, 1..310);
    copy.history.sync().unwrap();
    copy.append_blocks(&LEDGER, 310..700);
    copy.files.drop_unsynced_writes();
    copy.modify_file(1, |contents| contents.extend_from_within(..500));
    copy.reopen();
    copy.history
        .raise_head(&LEDGER.chains[&SHARD].blocks[699].header);
    let coverage = copy.history.coverage();
    assert_eq!(
        (coverage.missing_height_count, coverage.damaged_frame_total),
        (390, 0)
    );
    copy.append_blocks(&LEDGER, 300..700);
    copy.reopen();
    assert!(copy.read_blocks() == list_whole_blocks(SHARD)[..699]);
}

#[test]
fn a_full_disk_fails_appends_and_rewrites_without_a_loss() {
    let mut copy = TestHistory::new(&LEDGER.network.genesis, SHARD);
    copy.append_blocks(&LEDGER, 1..400);
    copy.files.set_disk_full(true);
    let segment = LEDGER
        .network
        .certify_blocks(list_whole_blocks(SHARD)[399..400].to_vec());
    assert_eq!(
        copy.history.append_segments(&[segment]),
        Err(StoreError::DiskFull)
    );
    assert!(copy.rewrite_ranges(0).is_err());
    copy.reopen();
    copy.files.set_disk_full(false);
    copy.append_blocks(&LEDGER, 400..410);
    assert_eq!(copy.rewrite_ranges(0).unwrap(), 1);
    assert!(copy.read_blocks() == list_whole_blocks(SHARD)[..409]);
}

#[test]
fn a_directory_with_blocks_of_another_chain_or_network_is_refused() {
    let (directory, options) = (tempfile::tempdir().unwrap(), HistoryOptions::new(None));
    let open_history = |network: &TestNetwork, chain| {
        History::open_directory(
            directory.path().join("a/b"),
            network.genesis.clone(),
            chain,
            options,
        )
    };
    open_history(&LEDGER.network, ZONE).unwrap();
    let segment = LEDGER
        .network
        .certify_blocks(list_whole_blocks(SHARD)[..1].to_vec());
    open_history(&LEDGER.network, SHARD)
        .unwrap()
        .append_segments(&[segment])
        .unwrap();
    for (network, chain) in [(&LEDGER.network, ZONE), (&TestNetwork::new(2, 1, 1), SHARD)] {
        assert!(matches!(
            open_history(network, chain),
            Err(StoreError::ForeignHistory { .. })
        ));
    }
    open_history(&LEDGER.network, SHARD).unwrap();
}

#[test]
fn removes_the_oldest_ranges_by_height_and_by_size() {
    let copy = TestHistory::from_ledger(&LEDGER, SHARD);
    let end = copy.history.head_height() + 1;
    // The ranges start at the heights 1, 301 and 601.
    for (min_height, max_byte_count, first_height, file_count) in [
        (300, u64::MAX, 1, 3),
        (301, u64::MAX, 301, 2),
        (0, 0, 601, 1),
    ] {
        copy.history.remove_old_ranges(min_height, max_byte_count);
        assert_eq!(copy.list_extensions().len(), file_count);
        assert_eq!(copy.history.list_gaps(first_height..end), []);
        assert_eq!(copy.history.read_block(first_height - 1), None);
        assert_eq!(copy.history.coverage().damaged_frame_total, 0);
    }
}
