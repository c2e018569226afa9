//! Damage affects only its frame, and deletes nothing.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_history::FileFault;

use crate::support::*;

/// Returns two range files and a log file.
fn create_copy() -> TestHistory {
    let mut copy = TestHistory::from_ledger(&LEDGER, SHARD);
    copy.rewrite_ranges(0).unwrap();
    copy.reopen();
    copy
}

#[test]
fn flipped_bits_in_every_frame_are_corrected_without_another_copy() {
    let mut copy = create_copy();
    copy.files.modify_files(|_, contents| {
        contents
            .iter_mut()
            .rev()
            .step_by(3001)
            .for_each(|byte| *byte ^= 4);
    });
    copy.scrub_files();
    let coverage = copy.history.coverage();
    assert!(
        coverage.is_complete() && coverage.damaged_frame_total > 40,
        "{coverage:?}"
    );
    assert_eq!(copy.rewrite_ranges(0).unwrap(), 2);
    copy.reopen();
    copy.scrub_files();
    assert_eq!(copy.history.coverage().damaged_frame_total, 0);
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

#[test]
fn a_lost_sector_is_a_gap_of_one_frame_also_after_a_restart() {
    let mut copy = create_copy();
    copy.modify_file(0, |contents| contents[512..1024].fill(0));
    assert!(copy.history.coverage().is_complete());
    copy.scrub_files();
    for _ in 0..2 {
        let coverage = copy.history.coverage();
        assert_eq!(
            (coverage.missing_height_count, coverage.damaged_height_count),
            (252, 252)
        );
        assert!(copy.history.read_block(253).is_some());
        assert_eq!(copy.rewrite_ranges(0).unwrap(), 0);
        copy.reopen();
    }
    let frame = create_copy().history.read_frame(1..253);
    assert_eq!(
        copy.history
            .insert_frame(1..253, frame, &copy.committees, 0),
        Ok(252)
    );
    assert_eq!(
        copy.list_extensions(),
        ["whole", "damaged", "log", "whole", "log"]
    );
    assert_eq!(copy.rewrite_ranges(0).unwrap(), 1);
    assert_eq!(copy.list_extensions(), ["whole", "whole", "log"]);
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

#[test]
fn frames_whose_reads_failed_transiently_are_served_again() {
    let (copy, mut saved_contents) = (create_copy(), Vec::new());
    copy.files
        .modify_files(|_, contents| saved_contents.push(contents.split_off(1)));
    copy.scrub_files();
    assert_eq!(
        copy.history.coverage().damaged_height_count,
        copy.history.head_height()
    );
    copy.files
        .modify_files(|_, contents| contents.extend(saved_contents.remove(0)));
    copy.history.retry_damaged_frames();
    assert!(copy.history.coverage().is_complete());
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

#[test]
fn any_overwritten_run_loses_at_most_two_frames_and_alters_no_block() {
    let (mut copy, mut rng) = (create_copy(), StdRng::seed_from_u64(1));
    let intact_files = (*copy.files).clone();
    for round in 0..24 {
        copy.files = intact_files.clone().into();
        let file_index = round % 3;
        copy.modify_file(file_index, |contents| {
            let offset = rng.random_range(0..contents.len() - 600);
            rng.fill(&mut contents[offset..offset + 600]);
            // Without its trailer, the file must be scanned.
            contents.truncate(contents.len() - round % 2 * 20);
        });
        copy.reopen();
        let read_blocks = list_whole_blocks(SHARD).iter().map(|expected| {
            let block = copy.history.read_block(expected.header.height);
            block.inspect(|block| assert!(block == expected))
        });
        let lost_count = read_blocks.filter(Option::is_none).count();
        assert!(
            lost_count <= [300, 300, 14][file_index],
            "round={round} lost_count={lost_count}"
        );
    }
}

/// Rule HISTORY-1.
#[test]
fn unreadable_files_give_an_unknown_height_until_a_retry_reads_them() {
    let mut copy = create_copy();
    let height = copy.history.head_height();
    copy.files.set_unreadable(true);
    copy.reopen();
    let error = copy.history.get_claimed_height().unwrap_err();
    assert_eq!(
        (error.fault, error.min_height),
        (FileFault::Unreadable, 2 * RANGE_SIZE)
    );
    assert!(error.file_name.ends_with(".log"), "{error}");

    copy.files.set_unreadable(false);
    copy.history.retry_damaged_frames();
    assert_eq!(copy.history.get_claimed_height(), Ok(height));
    assert_eq!(copy.history.head_height(), height);
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

/// Rule HISTORY-1.
#[test]
fn damage_to_the_newest_frames_never_lowers_the_claimed_height() {
    type Damage = fn(&mut Vec<u8>);
    let damage_payload: Damage = |contents| {
        let offset = contents.len() - 300;
        contents[offset..][..16].fill(0xa5);
    };
    let erase_frames: Damage = |contents| {
        let offset = contents.len() / 2;
        contents[offset..].fill(0);
    };
    let tear_write: Damage = |contents| contents.truncate(contents.len() - 100);
    // Each row has whether the file has an index, and whether the height stays known.
    let rows = [
        (damage_payload, true, true),
        (damage_payload, false, true),
        (tear_write, false, true),
        (erase_frames, false, false),
        (Vec::clear, false, false),
    ];
    for (row_index, (damage, has_index, is_known)) in rows.into_iter().enumerate() {
        let mut copy = TestHistory::from_ledger(&LEDGER, SHARD);
        let (height, mut frames_size) = (copy.history.head_height(), 0);
        copy.modify_file(2, |contents| frames_size = contents.len());
        if has_index {
            copy.reopen();
        }
        copy.modify_file(2, |contents| {
            let index = contents.split_off(frames_size);
            damage(contents);
            contents.extend(index);
        });
        for _ in 0..2 {
            copy.reopen();
            let claimed_height = copy.history.get_claimed_height();
            assert_eq!(
                claimed_height.map_err(|error| error.fault),
                is_known.then_some(height).ok_or(FileFault::Damaged),
                "row_index={row_index}"
            );
            // The intact blocks below the damage stay usable.
            assert!((2 * RANGE_SIZE..height).contains(&copy.history.head_height()));
        }
    }
}
