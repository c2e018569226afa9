//! Shapes, sizes and results of queries.

use std::collections::BTreeSet;

use rand::seq::index::sample;
use shardnote_pir::{
    Capacity, Cursor, Geometry, Lookup, Method, Scope,
    messages::{BatchSize, QueryRequest, Shape},
    testing::{SyntheticBatch, derive_payer_ciphertext},
};
use shardnote_protocol::encoding::decode;

use crate::fixture::{FROM_GENESIS, Fixture, HOME_SHARD, SMALL};

/// Removes the recorded calls, and returns the span index and the shape of each query.
fn take_shapes(fixture: &mut Fixture) -> Vec<(u32, Option<Shape>)> {
    let queries = fixture
        .calls
        .drain(..)
        .filter(|(call, _)| call.method == Method::Query);
    let requests = queries.map(|(call, _)| decode::<QueryRequest>(&call.request).unwrap());
    requests
        .map(|request| {
            (
                request.span.span_index,
                request.shares.map(|shares| shares.shape),
            )
        })
        .collect()
}

/// Creates a ledger whose note row `i` holds only the leaf `2 * i`, because empty batches end rows.
pub fn create_rows(row_count: usize, geometry: Geometry) -> Fixture {
    let mut fixture = Fixture::new(1, geometry);
    let batch = fixture.create_batch(1);
    let empty_batch = SyntheticBatch {
        outputs: Vec::new(),
        ..batch.clone()
    };
    fixture.seal_batches(
        [batch, empty_batch]
            .into_iter()
            .cycle()
            .take(2 * row_count)
            .collect(),
    );
    fixture
}

#[test]
fn every_shape_returns_the_selected_rows() {
    use BatchSize::{Rows16, Rows32, Rows128, Rows512};
    let mut fixture = create_rows(4500, Geometry::STANDARD);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    for (row_count, capacity, expected_shape, expected_call_count) in [
        (0, Capacity::Plain(2), Shape::Plain { slot_count: 2 }, 1),
        (5, Capacity::Plain(2), Shape::Plain { slot_count: 2 }, 3),
        (20, Capacity::Plain(20), Shape::Plain { slot_count: 20 }, 1),
        (0, Capacity::Batch(8), Shape::Batch(Rows16), 1),
        (16, Capacity::Batch(8), Shape::Batch(Rows16), 1),
        (17, Capacity::Batch(8), Shape::Batch(Rows32), 1),
        (1, Capacity::Batch(128), Shape::Batch(Rows128), 1),
        (1100, Capacity::Batch(8), Shape::Batch(Rows512), 3),
    ] {
        let row_indexes: Vec<_> = sample(&mut fixture.rng, 4500, row_count)
            .iter()
            .map(|index| index as u64)
            .collect();
        let rows = fixture.run_exchange(manifest.fetch_note_rows(&row_indexes, capacity));
        assert_eq!(rows.len(), row_count);
        assert!(
            row_indexes
                .iter()
                .all(|index| rows[index][0].position == 2 * index)
        );
        assert_eq!(
            take_shapes(&mut fixture),
            vec![(0, Some(expected_shape)); expected_call_count]
        );
    }
}

#[test]
fn the_calls_do_not_show_which_span_holds_the_rows() {
    let mut fixture = create_rows(219, SMALL);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    for (row_count, size) in [
        (0, BatchSize::Rows16),
        (3, BatchSize::Rows16),
        (17, BatchSize::Rows32),
    ] {
        // The last span is sent whole, so its rows take no capacity.
        for (first_row, size) in [(0, size), (83, size), (150, size), (200, BatchSize::Rows16)] {
            let row_indexes = Vec::from_iter(first_row..first_row + row_count);
            let rows =
                fixture.run_exchange(manifest.fetch_note_rows(&row_indexes, Capacity::Batch(8)));
            assert!(
                row_indexes
                    .iter()
                    .all(|index| rows[index][0].position == 2 * index)
            );
            let shape = Some(Shape::Batch(size));
            assert_eq!(
                take_shapes(&mut fixture),
                [(0, shape), (1, shape), (2, None)],
                "first_row={first_row}"
            );
        }
    }
}

#[test]
fn a_small_tag_table_is_sent_once() {
    let mut fixture = Fixture::new(1, Geometry::STANDARD);
    (0..10).for_each(|_| drop(fixture.seal_payment(30)));
    let manifest = fixture.read_manifest(FROM_GENESIS);
    assert_eq!(fixture.find_rows(&manifest).len(), 10);
    assert_eq!(take_shapes(&mut fixture), [(0, None)]);
}

#[test]
fn copies_of_a_tag_are_not_listed_under_its_lookup_key() {
    let mut fixture = Fixture::new(1, Geometry::STANDARD);
    let tag = fixture.seal_payment(2).outputs[1].tag;
    let mut batch = fixture.create_batch(10_000);
    batch.outputs.iter_mut().for_each(|output| output.tag = tag);
    fixture.seal_batches(vec![batch]);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    assert_eq!(fixture.find_rows(&manifest), [0]);
}

#[test]
fn a_repeated_lookup_key_is_found_everywhere_and_widens_no_other_query() {
    let [unrelated_size, repeated_size] = [0, 4000].map(|repeat_count| {
        let mut fixture = Fixture::new(1, Geometry::STANDARD);
        let batch = fixture.create_batch(8000);
        let batch = fixture.add_payments(
            batch,
            0,
            fixture.today(),
            (0..repeat_count).map(|index| 2 * index),
        );
        fixture.seal_batches(vec![batch]);
        let manifest = fixture.read_manifest(FROM_GENESIS);
        let expected_row_count = if repeat_count == 0 {
            0
        } else {
            manifest.note_row_count()
        };
        assert_eq!(
            fixture.find_rows(&manifest),
            Vec::from_iter((0..expected_row_count).rev())
        );
        let lookup = Lookup {
            day: fixture.today(),
            key: [0; 16],
            group: 0,
        };
        fixture.run_exchange(manifest.look_up_tags(0, &[lookup], Capacity::Plain(1)));
        let (call, reply_size) = fixture.calls.pop().unwrap();
        call.request.len() + reply_size
    });
    // Row sizes are multiples of 64 bytes, and the fullest bucket sets them.
    assert!(
        repeated_size <= unrelated_size + 256,
        "{repeated_size} against {unrelated_size}"
    );
}

#[test]
fn rows_are_cut_at_even_indexes_and_locate_each_payer_record() {
    let mut fixture = Fixture::new(1, SMALL);
    for output_count in [2, 50, 4, 16, 301, 2, 2, 18, 1000, 2, 6].repeat(2) {
        fixture.seal_payment(output_count);
    }
    let manifest = fixture.read_manifest(FROM_GENESIS);
    let row_indexes = Vec::from_iter(0..manifest.note_row_count() + 1);
    let rows = fixture.run_exchange(manifest.fetch_note_rows(&row_indexes, Capacity::Batch(8)));
    let mut records = Vec::new();
    for slice in rows.values().flatten() {
        let end = slice.first_output_index + slice.outputs.len();
        assert_eq!(slice.first_output_index % 2, 0);
        assert!(
            slice.first_output_index == 0
                || end == usize::from(slice.info.output_count)
                || slice.outputs.len() >= 16
        );
        let outputs = slice
            .outputs
            .iter()
            .enumerate()
            .filter(|_| slice.info.source_shard == HOME_SHARD);
        records.extend(outputs.map(|(index, output)| {
            (
                slice.get_payer_record_id(index),
                derive_payer_ciphertext(output),
            )
        }));
    }
    assert!(records.len() > 300);
    for step in [1, 250] {
        let (ids, expected): (Vec<_>, Vec<_>) = records.iter().copied().step_by(step).unzip();
        assert_eq!(
            fixture.run_exchange(manifest.fetch_payer_records(&ids, Capacity::Batch(8))),
            expected
        );
    }
}

/// The sums of these jobs take 219 MiB, so they need two passes.
#[test]
fn jobs_that_exceed_one_pass_get_the_answer_of_a_single_job() {
    let mut fixture = create_rows(521, Geometry::STANDARD);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    fixture.run_exchange(manifest.fetch_note_rows(&[7], Capacity::Batch(512)));
    let query: QueryRequest = decode(&fixture.calls.pop().unwrap().0.request).unwrap();
    let answer_jobs = |job_count| {
        let jobs = (0..job_count).map(|_| query.clone().split().0);
        fixture.ledger.operators.tables.answer_jobs(jobs.collect())
    };
    assert!(answer_jobs(40) == vec![Ok(answer_jobs(1).remove(0).unwrap()); 40]);
}

/// All 4 operators must compute the same answer, whichever other jobs share their passes.
#[test]
fn jobs_of_different_cursors_and_windows_share_a_pass_and_get_their_own_answers() {
    let geometry = Geometry {
        page_depth: 3,
        ..Geometry::STANDARD
    };
    let mut fixture = create_rows(9000, geometry);
    for (first_leaf, capacity) in [(0, 16), (70, 32), (700, 16), (9000, 16), (4000, 128)] {
        for capacity in [Capacity::Batch(capacity), Capacity::Plain(1)] {
            fixture.seal_payment(2);
            let manifest = fixture.read_manifest(Scope::Sync(Cursor::FirstLeaf(first_leaf)));
            let last_row = manifest.note_row_count() - 1;
            let rows = fixture.run_exchange(manifest.fetch_note_rows(&[last_row], capacity));
            let last_slice = rows[&last_row].last().unwrap();
            assert_eq!(
                last_slice.position,
                fixture.ledger.frontier.leaf_count() - 1
            );
        }
    }
    let calls = fixture.calls.iter();
    let queries = calls.filter(|(call, _)| call.method == Method::Query);
    let list_jobs = || {
        (queries.clone()).map(|(call, _)| decode::<QueryRequest>(&call.request).unwrap().split().0)
    };
    let tables = &fixture.ledger.operators.tables;
    let keys = list_jobs().map(|job| tables.describe_job(&job).unwrap().pass_key);
    assert_eq!(BTreeSet::from_iter(keys).len(), 2);
    let single_answers = Vec::from_iter(list_jobs().flat_map(|job| tables.answer_jobs(vec![job])));
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(3)
        .build()
        .unwrap();
    for pool in [None, Some(&pool)] {
        assert!(single_answers == tables.answer_jobs_in_pool(pool, list_jobs().collect()));
    }
}
