//! The tables of a shard's unminted batches.

use std::{collections::BTreeSet, fs, time::Instant};

use rand::RngExt;
use shardnote_pir::{
    Capacity, Exchange, Geometry, Lookup, Manifest, ManifestExchange, Method, Scope, TailScope,
    messages::QueryRequest,
    operator::{TableDirectory, TableError, Tables},
    testing::derive_payer_ciphertext,
};
use shardnote_protocol::{
    digest::Digest,
    encoding::decode,
    encryption::CompactOutput,
    settlement::{BatchContents, BatchHeader},
    tree::Frontier,
};
use tempfile::TempDir;

use crate::fixture::{Fixture, GENESIS, HOME_SHARD, SMALL};

/// A shard that saves one batch in each block.
struct Shard {
    fixture: Fixture,
    /// The local tree of each height.
    frontiers: Vec<Frontier>,
    minted_count: u64,
}

impl Shard {
    fn new(geometry: Geometry) -> Self {
        Self {
            fixture: Fixture::new(1, geometry),
            frontiers: vec![Frontier::default()],
            minted_count: 0,
        }
    }

    fn height(&self) -> u64 {
        self.frontiers.len() as u64 - 1
    }

    /// Saves `batch_count` batches, of which every seventh pays the payee.
    fn save_batches(&mut self, batch_count: u64, output_count: usize) {
        for _ in 0..batch_count {
            let (index, fixture) = (self.height(), &mut self.fixture);
            let mut batch = fixture.create_batch(output_count);
            if index % 7 == 0 {
                batch = fixture.add_payments(batch, index, fixture.today(), [0]);
            }
            let header = BatchHeader {
                source_shard: HOME_SHARD,
                index,
                height: index + 1,
                timestamp_ms: batch.timestamp_ms,
                ledger_time_ms: None,
                contents: BatchContents {
                    root: batch.root,
                    outputs_digest: Digest::default(),
                    output_count: output_count as u32,
                    transfer_count: 1,
                },
            };
            let ciphertexts = batch.outputs.iter().map(derive_payer_ciphertext).collect();
            let (operators, batch) = (&fixture.ledger.operators, Some((header, batch.outputs)));
            operators.append_shard_block(HOME_SHARD, header.height, ciphertexts);
            (self.frontiers).push(operators.append_tail_block(
                HOME_SHARD,
                header.height,
                batch,
                self.minted_count,
            ));
        }
    }

    fn request_manifest(&self, height: u64, first_position: u64) -> ManifestExchange {
        let scope = Scope::Tail(TailScope {
            shard: HOME_SHARD,
            height,
            first_position,
        });
        ManifestExchange::new(scope, HOME_SHARD, &self.frontiers[height as usize])
    }

    fn read_manifest(&mut self, height: u64, first_position: u64) -> Manifest {
        (self.fixture).run_exchange(self.request_manifest(height, first_position))
    }

    /// Asserts that the tables have every payment from the page of `first_position`, with its path.
    fn assert_all_found(&mut self, height: u64, first_position: u64) -> Manifest {
        let manifest = self.read_manifest(height, first_position);
        let (positions, fixture) = (manifest.leaf_range(), &mut self.fixture);
        assert!(positions.contains(&first_position) && positions.end == height);
        let payments = fixture.payments.iter();
        let expected_payments = BTreeSet::from_iter(
            payments.filter_map(|(&id, position)| positions.contains(position).then_some(id)),
        );
        let payments = fixture.find_payments(&manifest, &self.frontiers[height as usize]);
        assert_eq!(payments, expected_payments, "positions={positions:?}");
        manifest
    }

    /// Returns other tables of the same chain.
    fn open_tables(&self, directory: &TempDir, cache_bytes: u64) -> Tables {
        let source = self.fixture.ledger.operators.source.clone();
        let directory = TableDirectory::open(directory.path().into()).ok();
        Tables::open(GENESIS.clone(), SMALL, source, directory, cache_bytes)
    }

    /// Sends the calls of a sync that finds nothing. Returns their bytes and their number.
    fn run_idle_sync(&mut self, first_position: u64) -> (usize, usize) {
        self.fixture.calls.clear();
        let (manifest, fixture) = (
            self.read_manifest(self.height(), first_position),
            &mut self.fixture,
        );
        for table_index in (0..manifest.tag_tables().len()).flat_map(|index| [index; 2]) {
            let lookups = Vec::from_iter((0..128).map(|_| Lookup {
                day: 0,
                key: fixture.rng.random(),
                group: 0,
            }));
            fixture.run_exchange(manifest.look_up_tags(
                table_index,
                &lookups,
                Capacity::Batch(128),
            ));
        }
        fixture.run_exchange(manifest.fetch_note_rows(&[], Capacity::Batch(16)));
        let sizes =
            (fixture.calls.iter()).map(|(call, reply_size)| call.request.len() + reply_size);
        (sizes.sum(), fixture.calls.len())
    }
}

#[test]
fn every_tail_has_its_payments_in_at_most_4_tag_tables() {
    let mut shard = Shard::new(SMALL);
    // Each block has minted less than half of the batches, so both ends of the tail move.
    for height in 1..=500 {
        shard.minted_count = height / 3;
        shard.save_batches(1, 4);
    }
    let mut table_counts = BTreeSet::new();
    for height in (1..10).chain((10..=500).step_by(35)).chain([256, 384]) {
        for first_position in [height / 3, height * 2 / 3, height - 1] {
            let manifest = shard.assert_all_found(height, first_position);
            table_counts.insert(manifest.tag_tables().len());
        }
    }
    assert_eq!(table_counts, BTreeSet::from([1, 2, 3, 4]));
}

#[test]
fn stored_pages_need_no_cache_and_are_removed_after_their_mint() {
    let mut shard = Shard::new(SMALL);
    shard.save_batches(50, 30);
    let manifest = shard.assert_all_found(50, 0);
    (shard.fixture).run_exchange(manifest.fetch_payer_records(&[], Capacity::Batch(16)));
    let calls = shard.fixture.calls.iter();
    let queries = Vec::from_iter(calls.filter(|(call, _)| call.method == Method::Query));
    let answer_queries = |tables: &Tables| {
        let decode_job = |request| decode::<QueryRequest>(request).unwrap().split().0;
        tables.answer_jobs(Vec::from_iter(
            queries.iter().map(|(call, _)| decode_job(&call.request)),
        ))
    };
    let expected_answers = answer_queries(&shard.fixture.ledger.operators.tables);
    assert!(expected_answers.iter().all(Result::is_ok));

    let directory = TempDir::new().unwrap();
    let count_files = || fs::read_dir(directory.path()).unwrap().count();
    let tables = shard.open_tables(&directory, 1024);
    let is_refused =
        |answer: &_| matches!(answer, Err(TableError::TailNotBuilt { page_count: 12, .. }));
    assert!(answer_queries(&tables).iter().all(is_refused));
    for page_index in tables.list_unstored_tail_pages(HOME_SHARD, 0..50) {
        tables.store_tail_page(HOME_SHARD, page_index).unwrap();
    }
    fs::write(directory.path().join("tail-1-3.v2"), "damaged").unwrap();
    assert!(answer_queries(&tables) == expected_answers);
    let metrics = tables.metrics();
    assert!(metrics.cache_bytes <= 1024 && metrics.damaged_file_count == 1);
    assert_eq!(count_files(), 12);

    tables.remove_tail_pages(HOME_SHARD, 22);
    assert_eq!(count_files(), 7);
    assert!(answer_queries(&tables) == expected_answers);
    shard.open_tables(&directory, 1024);
    assert_eq!(count_files(), 0);
}

#[test]
fn a_manifest_must_name_the_unminted_batches_of_its_block() {
    let mut shard = Shard::new(SMALL);
    shard.minted_count = 5;
    shard.save_batches(10, 2);
    let operators = &shard.fixture.ledger.operators;
    for (height, first_position, tree_height, expected_valid) in [
        (10, 5, 10, true),
        (10, 4, 10, false),
        (10, 10, 10, false),
        (10, u64::MAX, 10, false),
        (10, 5, 9, false),
        (11, 5, 10, false),
    ] {
        let scope = Scope::Tail(TailScope {
            shard: HOME_SHARD,
            height,
            first_position,
        });
        let mut exchange = ManifestExchange::new(scope, HOME_SHARD, &shard.frontiers[tree_height]);
        let call = exchange.create_call(&operators.select_peers(0), &mut shard.fixture.rng);
        let request = call.unwrap().unwrap().request;
        let reply = operators.handle_call(0, Method::GetManifest, &request);
        assert_eq!(reply.is_ok(), expected_valid, "{scope:?}");
    }
}

/// Each tail has blocks of one shard of 64 at 20,000 transfers/s. The times cover the wallet, one
/// operator's build and the passes of all 4, so run it on one core.
#[test]
#[ignore = "a measurement that needs 4 GB of memory"]
fn measure_tails() {
    const OUTPUT_COUNT: usize = 62;
    let mut shard = Shard::new(Geometry::STANDARD);
    // The first tails start in the middle of a page.
    shard.minted_count = 32;
    shard.save_batches(32, OUTPUT_COUNT);
    for batch_count in [4, 12, 30, 100, 600, 6000, 36_000] {
        let start_time = Instant::now();
        shard.save_batches(32 + batch_count - 1 - shard.height(), OUTPUT_COUNT);
        let save_duration = start_time.elapsed();
        shard.run_idle_sync(32);
        shard.save_batches(1, OUTPUT_COUNT);
        let [
            (_, first_duration),
            ((byte_count, call_count), next_duration),
        ] = [(); 2].map(|()| {
            let start_time = Instant::now();
            (shard.run_idle_sync(32), start_time.elapsed())
        });
        let output_count = batch_count as usize * OUTPUT_COUNT;
        println!(
            "batch_count={batch_count} output_count={output_count} byte_count={byte_count} call_count={call_count} \
             first_duration={first_duration:.1?} next_duration={next_duration:.1?} save_duration={save_duration:.1?}"
        );
    }
    let (outputs, start_time) = (shard.fixture.create_batch(768).outputs, Instant::now());
    let keys = outputs
        .chunks(OUTPUT_COUNT)
        .flat_map(CompactOutput::recover_lookup_keys);
    println!(
        "key_count={} recovery_duration={:.1?}",
        keys.count(),
        start_time.elapsed()
    );
}
