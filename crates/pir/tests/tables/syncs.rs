//! Manifests and cursors list every minted output.

use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};
use shardnote_pir::{Cursor, Geometry, ManifestExchange, Scope, testing::SyntheticBatch};
use shardnote_protocol::{request::get_tag_period, tag::Tag, tree::Frontier};

use crate::fixture::{DAY_MS, FROM_GENESIS, Fixture, GENESIS, HOME_SHARD, OutputId, SMALL};

/// Seals up to 6 batches after the root's clock has moved in either direction. Some are from a shard that was
/// cut off for days or whose clock is ahead, and some payments use the day of an old anchor.
fn seal_random_epoch(fixture: &mut Fixture) {
    let anchor_window_ms = GENESIS.timing.anchor_window_ms;
    fixture.now_ms = match fixture.rng.random_range(0..10) {
        9 => fixture.now_ms + fixture.rng.random_range(0..3 * DAY_MS) - DAY_MS,
        0 => fixture.now_ms.next_multiple_of(DAY_MS),
        1 | 2 => fixture.now_ms + fixture.rng.random_range(0..DAY_MS / 2),
        _ => fixture.now_ms + fixture.rng.random_range(0..anchor_window_ms / 2),
    };
    let batches = (0..fixture.rng.random_range(0..7)).map(|leaf_offset| {
        let output_count = *[2, 2, 4, 18, 70].choose(&mut fixture.rng).unwrap();
        let mut batch = fixture.create_batch(output_count);
        if fixture.rng.random_ratio(1, 12) {
            batch.timestamp_ms =
                batch.timestamp_ms + fixture.rng.random_range(0..8 * DAY_MS) - 4 * DAY_MS;
        }
        let day =
            get_tag_period(batch.timestamp_ms - fixture.rng.random_range(0..=anchor_window_ms));
        // Only the ledger time of a batch of block version 4 decides its days.
        if leaf_offset % 2 == 0 {
            batch.ledger_time_ms = Some(batch.timestamp_ms);
            batch.timestamp_ms += 30 * DAY_MS;
        }
        let index = fixture.rng.random_range(0..2 * output_count);
        fixture.add_payments(
            batch,
            leaf_offset,
            day,
            (index < output_count).then_some(index),
        )
    });
    let batches = batches.collect();
    fixture.seal_batches(batches);
}

/// Reads manifests from `cursor` until none is left, and returns the payments and the manifest count.
fn run_sync(
    fixture: &mut Fixture,
    create_scope: fn(Cursor) -> Scope,
    cursor: &mut Cursor,
    frontier: &Frontier,
) -> (BTreeSet<OutputId>, usize) {
    let mut payments = BTreeSet::new();
    for manifest_count in 1..100 {
        let manifest = fixture.run_exchange(ManifestExchange::new(
            create_scope(*cursor),
            HOME_SHARD,
            frontier,
        ));
        payments.extend(fixture.find_payments(&manifest, frontier));
        *cursor = manifest.next_cursor();
        if manifest.is_complete() || manifest.tag_tables().is_empty() {
            return (payments, manifest_count);
        }
    }
    panic!("the cursor does not advance");
}

/// The wallet's shard lags behind the operators by a random number of seals.
#[test]
fn any_sequence_of_syncs_finds_exactly_the_minted_payments() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(
            seed,
            Geometry {
                page_depth: 1 + seed as u8 % 2,
                ..SMALL
            },
        );
        let (mut cursor, mut found) = (Cursor::FirstLeaf(0), BTreeSet::new());
        let mut minted_frontier = Frontier::default();
        for _ in 0..50 {
            seal_random_epoch(&mut fixture);
            if fixture.rng.random_ratio(1, 3) {
                minted_frontier = fixture.ledger.frontier.clone();
            }
            match fixture.rng.random_range(0..8) {
                0 | 1 => found.extend(
                    run_sync(
                        &mut fixture,
                        Scope::ClosedDays,
                        &mut cursor,
                        &minted_frontier,
                    )
                    .0,
                ),
                2 | 3 => {
                    found.extend(
                        run_sync(&mut fixture, Scope::Sync, &mut cursor, &minted_frontier).0,
                    );
                    assert_eq!(
                        found,
                        fixture.list_payments(&minted_frontier),
                        "seed={seed}"
                    );
                }
                _ => {}
            }
        }
        let (mut cursor, frontier) = (Cursor::FirstLeaf(0), fixture.ledger.frontier.clone());
        let (restored, manifest_count) =
            run_sync(&mut fixture, Scope::Sync, &mut cursor, &frontier);
        assert_eq!(restored, fixture.list_payments(&frontier), "seed={seed}");
        assert!(restored.len() > 20 && manifest_count > 1, "seed={seed}");
    }
}

#[test]
fn a_restore_starts_at_the_page_of_its_first_leaf_and_reads_each_closed_table_once() {
    let mut fixture = Fixture::new(1, SMALL);
    let first_day = fixture.today() + 4;
    for _ in 0..12 {
        (0..8).for_each(|_| drop(fixture.seal_payment(2)));
        fixture.now_ms += DAY_MS;
    }
    let (mut cursor, mut days) = (Cursor::FirstLeaf(35), Vec::new());
    assert_eq!(
        fixture
            .read_manifest(Scope::Sync(cursor))
            .leaf_range()
            .start,
        32
    );
    for _ in 0..5 {
        let manifest = fixture.read_manifest(Scope::ClosedDays(cursor));
        assert!(!manifest.is_complete());
        assert!(manifest.tag_tables().iter().all(|table| table.is_closed));
        days.extend(
            manifest
                .tag_tables()
                .iter()
                .flat_map(|table| table.days.clone()),
        );
        cursor = manifest.next_cursor();
    }
    // The first page of `first_day` closes the table of the day before.
    assert_eq!(days, Vec::from_iter(first_day - 1..first_day + 7));
}

#[test]
fn an_open_day_has_two_tag_tables_and_the_window_follows_them() {
    let mut fixture = Fixture::new(1, SMALL);
    (0..30).for_each(|_| drop(fixture.seal_payment(20)));
    let manifest = fixture.read_manifest(FROM_GENESIS);
    assert_eq!(manifest.tag_tables().len(), 3);
    assert!(
        manifest
            .tag_tables()
            .iter()
            .all(|table| !table.is_closed && table.days == [fixture.today()])
    );
    fixture.assert_all_found();
}

#[test]
fn a_window_holds_the_page_of_its_last_leaf() {
    let mut fixture = Fixture::new(1, SMALL);
    for leaf_count in 1..=13 {
        fixture.seal_payment(2);
        assert_eq!(fixture.list_window_rows(), [(leaf_count - 1) / 4]);
        fixture.assert_all_found();
    }
}

#[test]
fn a_main_tag_table_is_built_before_a_manifest_lists_it() {
    let mut fixture = Fixture::new(1, SMALL);
    let count_prepared_bytes = |fixture: &Fixture| {
        let tables = &fixture.ledger.operators.tables;
        let old_bytes = tables.metrics().cache_bytes;
        tables.prepare_tag_tables().unwrap();
        tables.metrics().cache_bytes - old_bytes
    };
    // Each page has 80 outputs. So every third ends a main table, and the next one ends its delay.
    (0..16).for_each(|_| drop(fixture.seal_payment(20)));
    for (is_built, page_count) in [(false, 3), (true, 3), (false, 6), (false, 6), (true, 6)] {
        (0..4).for_each(|_| drop(fixture.seal_payment(20)));
        let manifest = fixture.read_manifest(FROM_GENESIS);
        let main_rows = fixture.find_table_rows(&manifest, 0);
        let later_rows = fixture.find_table_rows(&manifest, 1);
        assert!(main_rows.iter().max() < later_rows.iter().min());
        assert_eq!(main_rows.len(), 4 * page_count);
        assert_eq!(count_prepared_bytes(&fixture) > 0, is_built);
        fixture.assert_all_found();
    }
}

#[test]
fn an_empty_ledger_has_a_complete_manifest_without_tables() {
    let mut fixture = Fixture::new(1, Geometry::STANDARD);
    assert!(fixture.read_manifest(FROM_GENESIS).tag_tables().is_empty());
    fixture.assert_all_found();
}

/// A captured shard can certify all of these, and zone blocks of version 1 refuse none of them.
#[test]
fn malformed_and_unsigned_batches_do_not_hide_their_neighbors() {
    let edits: [fn(&mut SyntheticBatch); 6] = [
        |batch| batch.outputs.clear(),
        |batch| batch.root = 1u128.into(),
        |batch| batch.outputs.resize(70_000, batch.outputs[0].clone()),
        |batch| {
            *batch = SyntheticBatch::new(batch.shard, u64::MAX, vec![batch.outputs[0].clone(); 301])
        },
        |batch| batch.outputs[0].tag = Tag::Unsigned([1; 16]),
        |batch| batch.outputs[0].tag = Tag::Signed([0xff; 64]),
    ];
    let mut fixture = Fixture::new(
        1,
        Geometry {
            page_depth: 2,
            ..SMALL
        },
    );
    for edit in edits.repeat(2) {
        fixture.seal_payment(2);
        let mut batch = fixture.create_batch(2);
        edit(&mut batch);
        fixture.seal_batches(vec![batch]);
        fixture.assert_all_found();
    }
}

#[test]
fn pages_with_only_unsigned_tags_have_no_rows() {
    let mut fixture = Fixture::new(1, SMALL);
    let mut batch = fixture.create_batch(2);
    batch
        .outputs
        .iter_mut()
        .for_each(|output| output.tag = Tag::Unsigned([1; 16]));
    fixture.seal_batches(vec![batch; 9]);
    assert_eq!(fixture.read_manifest(FROM_GENESIS).note_row_count(), 0);
    fixture.seal_payment(2);
    fixture.assert_all_found();
}

#[test]
fn a_wrong_clock_hides_no_payment_and_does_not_lengthen_later_restores() {
    let mut fixture = Fixture::new(
        1,
        Geometry {
            manifest_table_count: 32,
            ..SMALL
        },
    );
    let start_ms = fixture.now_ms;
    for day_offset in [0, 365, 1, 2] {
        fixture.now_ms = start_ms + day_offset * DAY_MS;
        (0..8).for_each(|_| drop(fixture.seal_payment(2)));
        let leaf_count = fixture.ledger.frontier.leaf_count();
        let page_count = leaf_count / 4;
        assert_eq!(fixture.list_window_rows(), [page_count - 1]);
        fixture.assert_all_found();
    }
    let scope = Scope::Sync(Cursor::FirstLeaf(24));
    assert_eq!(fixture.read_manifest(scope).leaf_range(), 24..32);
}

/// The times of pages from before block version 4 can go back.
#[test]
fn a_backdated_page_does_not_shorten_a_restore() {
    for day_offsets in [&[0, 2, 1, 2][..], &[0, 20, 1, 20], &[0, 20, 1]] {
        let mut fixture = Fixture::new(1, SMALL);
        let start_ms = fixture.now_ms;
        for day_offset in day_offsets {
            fixture.now_ms = start_ms + day_offset * DAY_MS;
            (0..8).for_each(|_| drop(fixture.seal_payment(2)));
        }
        let (frontier, mut cursor) = (fixture.ledger.frontier.clone(), Cursor::FirstLeaf(8));
        let (found, _) = run_sync(&mut fixture, Scope::Sync, &mut cursor, &frontier);
        fixture.payments.retain(|_, position| *position >= 8);
        assert_eq!(found, fixture.list_payments(&frontier), "{day_offsets:?}");
    }
}
