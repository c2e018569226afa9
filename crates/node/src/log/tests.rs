//! The real log against torn writes, failed syncs, damaged sectors and rotation.

use super::{page::PAGE_SIZE, *};
use crate::testing::MemoryLogFiles;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const KEY: ChecksumKey = [7; 32];

fn open_log(files: &Arc<MemoryLogFiles>) -> Log {
    Log::open(files.clone(), KEY).unwrap()
}

fn create_log() -> (Arc<MemoryLogFiles>, Log) {
    let files = Arc::default();
    let log = open_log(&files);
    log.replace_votes(Bounds::new(0).into(), JournalFiles::new())
        .unwrap();
    (files, log)
}

fn copy_contents(log: &Log) -> Contents {
    log.state.lock().contents.clone()
}

/// Adds a block, a finalize vote and a journal file of the next view, and sometimes prunes.
fn vote_in_next_view(log: &Log, rng: &mut StdRng, max_block_size: usize) -> VoteId {
    let view = log.read_votes(Votes::last_view).unwrap() + 1;
    let (digest, encoding) = (
        Digest(rng.random()),
        vec![rng.random(); rng.random_range(1..max_block_size)].into(),
    );
    log.add_encoded_block(digest, LoggedBlock { view, encoding });
    let vote = VoteId {
        view,
        kind: VoteKind::Finalize,
    };
    assert!(log.record_vote(vote, Some(digest)));
    let contents = vec![rng.random(); rng.random_range(0..6000)];
    log.set_journal_file(&view.to_be_bytes(), Some(contents));
    log.set_journal_file(&view.saturating_sub(8).to_be_bytes(), None);
    if rng.random_ratio(1, 6) {
        log.raise_floor(view.saturating_sub(2));
    }
    vote
}

/// Rules LOG-1, LOG-4 and LOG-5. After each crash, one sector is damaged or unreadable as well.
#[test]
fn keeps_every_synced_vote_and_block_through_torn_writes_failed_syncs_and_damage() {
    let mut outcome_counts = [0; 2];
    for seed in 0..24 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (files, mut log) = create_log();
        let mut synced = copy_contents(&log);
        for crash_index in 0..24 {
            let success_count = [0, 1, 2, 3, 120][rng.random_range(0..5)];
            files.fail_sync_after(success_count);
            loop {
                vote_in_next_view(&log, &mut rng, 20_000);
                match log.sync_changes() {
                    Ok(()) => synced = copy_contents(&log),
                    Err(_) => break,
                }
            }
            let in_flight = copy_contents(&log);
            assert!(log.needs_sync() && log.sync_changes().is_err());
            if rng.random_ratio(3, 4) {
                files.lose_power(&mut rng);
            }
            // A complete snapshot has replaced the pages that the previous crash tore or damaged.
            if success_count >= 2 {
                let (file_index, last_index) = files.last_page();
                let position = (
                    file_index,
                    last_index.saturating_sub(rng.random_range(0..24)),
                );
                files.damage_sector(position, &mut rng);
            }
            log = open_log(&files);
            let found = copy_contents(&log);
            let outcome_index = [&synced, &in_flight].iter().position(|expected| {
                found.votes == expected.votes && found.journal == expected.journal
            });
            let context = format!("seed={seed} crash_index={crash_index}");
            let outcome_index = outcome_index.expect(&context);
            outcome_counts[outcome_index] += 1;
            // Rule LOG-3: a finalize vote that survives a torn write is sent after the restart.
            synced = [&synced, &in_flight][outcome_index].clone();
            for (digest, block) in &synced.blocks {
                let is_stored = block.view <= found.votes.bounds.stored_view;
                assert!(
                    is_stored || found.blocks.get(digest) == Some(block),
                    "{context}"
                );
            }
        }
        let page_counts = files.page_counts();
        assert!(
            page_counts.iter().all(|count| count * PAGE_SIZE < 6 << 20),
            "page_counts={page_counts:?}"
        );
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 20),
        "outcome_counts={outcome_counts:?}"
    );
}

/// Rule LOG-1. The last write is a snapshot in one row, and an ordinary record in the other.
#[test]
fn any_one_damaged_or_unreadable_page_loses_nothing() {
    let mut rng = StdRng::seed_from_u64(1);
    for record_count in [1, 4] {
        let (files, mut log) = create_log();
        for _ in 0..2 {
            log = open_log(&files);
            for _ in 0..record_count {
                vote_in_next_view(&log, &mut rng, 12_000);
                log.sync_changes().unwrap();
            }
        }
        for (file_index, page_count) in files.page_counts().into_iter().enumerate() {
            for position in (0..page_count).map(|page_index| (file_index, page_index)) {
                let copies = [(); 2].map(|()| Arc::new((*files).clone()));
                copies[0].damage_sector(position, &mut rng);
                copies[1].make_unreadable(position);
                let is_whole = |copy| copy_contents(&open_log(copy)) == copy_contents(&log);
                assert!(copies.iter().all(is_whole), "position={position:?}");
            }
        }
    }
}

/// Rule LOG-6.
#[test]
fn two_damaged_pages_before_the_last_record_lose_a_block_or_are_reported() {
    let (mut rng, (files, log)) = (StdRng::seed_from_u64(2), create_log());
    let mut last_page = files.last_page();
    for _ in 0..5 {
        last_page = files.last_page();
        vote_in_next_view(&log, &mut rng, 9000);
        log.sync_changes().unwrap();
    }
    let (mut lost_log_count, mut lost_block_count) = (0, 0);
    for page_index in 0..last_page.1 {
        let copy = Arc::new((*files).clone());
        copy.damage_sector((last_page.0, page_index), &mut rng);
        copy.damage_sector((last_page.0, page_index + 1), &mut rng);
        let [found, expected] = [&open_log(&copy), &log].map(copy_contents);
        if found.votes.bounds.integrity == Integrity::Intact {
            assert!(found.votes == expected.votes && found.journal == expected.journal);
            lost_block_count += expected.blocks.len() - found.blocks.len();
        } else {
            lost_log_count += 1;
        }
    }
    assert!(lost_log_count > 0 && lost_block_count > 0);
}

/// Rule LOG-6.
#[test]
fn a_missing_file_or_another_key_makes_the_log_lost_and_failed_reads_do_not() {
    for file_index in [0, 1] {
        let (files, _) = create_log();
        assert!(!Log::open(files.clone(), [8; 32]).unwrap().is_intact());
        (0..2).for_each(|page_index| files.make_unreadable((file_index, page_index)));
        assert!(matches!(
            Log::open(files.clone(), KEY),
            Err(LogError::Io(_))
        ));
        files.remove_file(file_index);
        assert!(!open_log(&files).is_intact());
    }
}

/// Rule LOG-6. The unreadable pages hold the highest sequence numbers.
#[test]
fn pages_that_become_readable_after_a_rejoin_do_not_replace_its_votes() {
    let (mut rng, (files, _)) = (StdRng::seed_from_u64(5), create_log());
    for _ in 0..4 {
        let log = open_log(&files);
        for _ in 0..10 {
            vote_in_next_view(&log, &mut rng, 9000);
            log.sync_changes().unwrap();
        }
    }
    for file_index in [0, 1] {
        (0..2).for_each(|page_index| files.make_unreadable((file_index, page_index)));
    }
    let log = Log::open_despite_read_errors(files.clone(), KEY).unwrap();
    assert!(!log.is_intact() && log.retry_reads());
    log.replace_votes(Bounds::new(100).into(), JournalFiles::new())
        .unwrap();
    vote_in_next_view(&log, &mut rng, 100);
    log.sync_changes().unwrap();
    files.make_readable();
    assert!(!log.retry_reads() && log.sync_changes().is_ok());
    assert!(copy_contents(&open_log(&files)) == copy_contents(&log));
}

/// Rule LOG-6.
#[test]
fn a_restored_log_stays_lost_once_a_later_vote_has_revealed_it() {
    let (files, log) = create_log();
    let backup = Arc::new((*files).clone());
    let vote = vote_in_next_view(&log, &mut StdRng::seed_from_u64(3), 100);
    log.sync_changes().unwrap();
    assert_eq!(log.last_synced_vote(), Some(vote));
    assert!(!open_log(&files).reject_unless_covered(vote).unwrap());
    assert!(open_log(&backup).reject_unless_covered(vote).unwrap());
    assert!(!open_log(&backup).is_intact());
}

/// Rules LOG-2 and LOG-3.
#[test]
fn only_a_vote_needs_a_sync_and_a_finalize_vote_needs_its_block() {
    let ((_, log), digest) = (create_log(), Digest([1; 32]));
    let vote = VoteId {
        view: 1,
        kind: VoteKind::Finalize,
    };
    assert!(!log.record_vote(vote, Some(digest)));
    log.set_journal_file(b"view", Some(vec![1]));
    log.add_encoded_block(
        digest,
        LoggedBlock {
            view: 1,
            encoding: [1].into(),
        },
    );
    assert!(!log.needs_sync());
    assert!(log.record_vote(vote, Some(digest)) && log.needs_sync() && log.is_vote_unsynced(vote));
    log.sync_changes().unwrap();
    assert!(!log.needs_sync() && !log.is_vote_unsynced(vote));
}

#[test]
fn real_files_survive_rotations_and_a_damaged_sector_in_each() {
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(4));
    let open_files = || Arc::new(KeyLogFiles::open(&directory.path().join("node.key")).unwrap());
    let log = Log::open(open_files(), KEY).unwrap();
    assert!(log.is_unwritten());
    log.replace_votes(Bounds::new(0).into(), JournalFiles::new())
        .unwrap();
    for _ in 0..100 {
        vote_in_next_view(&log, &mut rng, 200_000);
        log.sync_changes().unwrap();
    }
    for file_index in [0, 1] {
        assert!(open_files().prepare_read(file_index).unwrap() > 1 << 20);
        open_files().write_at(file_index, 0, &[0xff; 512]).unwrap();
    }
    assert!(copy_contents(&Log::open(open_files(), KEY).unwrap()) == copy_contents(&log));
}
