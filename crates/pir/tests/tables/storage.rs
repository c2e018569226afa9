//! Tables on disk give the same answers as tables in memory, whatever happens to their files.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use shardnote_pir::{
    Capacity, Geometry, Method,
    messages::{QueryRequest, TableId},
    operator::{EpochSource, TableDirectory, TableError, Tables},
};
use shardnote_protocol::encoding::decode;
use tempfile::TempDir;

use crate::allocator::measure_peak_size;
use crate::fixture::{DAY_MS, FROM_GENESIS, Fixture, GENESIS, SMALL};

const GEOMETRY: Geometry = Geometry {
    span_row_count: 1000,
    ..SMALL
};
const CACHE_BYTES: u64 = 1 << 30;

type Answers = Vec<Result<Vec<u8>, TableError>>;

/// 3 complete pages, 2 closed days, an open page, and queries that read all their tables.
struct StoredLedger {
    fixture: Fixture,
    directory: TempDir,
    queries: Vec<QueryRequest>,
}

impl StoredLedger {
    fn new() -> Self {
        let mut fixture = Fixture::new(1, GEOMETRY);
        for index in 1..=14 {
            fixture.seal_payment(60);
            fixture.now_ms += u64::from(index % 5 == 0) * DAY_MS;
        }
        fixture.assert_all_found();
        let manifest = fixture.read_manifest(FROM_GENESIS);
        for row_index in 0..9 {
            fixture.run_exchange(manifest.fetch_note_rows(&[row_index], Capacity::Batch(8)));
        }
        fixture.run_exchange(manifest.fetch_payer_records(&[], Capacity::Batch(8)));
        let calls = fixture
            .calls
            .iter()
            .filter(|(call, _)| call.method == Method::Query);
        Self {
            queries: calls
                .map(|(call, _)| decode(&call.request).unwrap())
                .collect(),
            fixture,
            directory: TempDir::new().unwrap(),
        }
    }

    fn path(&self) -> PathBuf {
        self.directory.path().join("tables")
    }

    fn open_tables(&self, cache_bytes: u64) -> Tables {
        let directory = TableDirectory::open(self.path()).unwrap();
        let source = self.fixture.ledger.operators.source.clone();
        Tables::open(
            GENESIS.clone(),
            GEOMETRY,
            source,
            Some(directory),
            cache_bytes,
        )
    }

    fn append_epochs(&self, tables: &Tables) {
        let source = &self.fixture.ledger.operators.source;
        let mut next_epoch = tables.resume_epoch();
        while let epochs @ [.., last] = source.read_epochs(next_epoch).unwrap().as_slice() {
            tables.append_epochs(epochs.to_vec()).unwrap();
            next_epoch = tables.resume_epoch().max(last.epoch + 1);
        }
    }

    fn start_tables(&self, cache_bytes: u64) -> Tables {
        let tables = self.open_tables(cache_bytes);
        self.append_epochs(&tables);
        tables
    }

    /// Answers all queries in one batch, so that queries of one table share a pass.
    fn answer_queries(&self, tables: &Tables) -> Answers {
        tables.answer_jobs(
            self.queries
                .iter()
                .map(|query| query.clone().split().0)
                .collect(),
        )
    }

    fn assert_right_answers(&self, tables: &Tables) {
        let reference = &self.fixture.ledger.operators.tables;
        let expected = self
            .queries
            .iter()
            .flat_map(|query| reference.answer_jobs(vec![query.clone().split().0]));
        let answers = self.answer_queries(tables);
        assert!(answers.iter().all(Result::is_ok) && answers.into_iter().eq(expected));
    }
}

fn scrub_pages(tables: &Tables) {
    (0..tables.page_count()).for_each(|page_index| tables.scrub_page(page_index).unwrap());
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

#[test]
fn every_damaged_file_is_counted_once_and_rebuilt() {
    let ledger = StoredLedger::new();
    scrub_pages(&ledger.start_tables(CACHE_BYTES));
    let files = read_files(&ledger.path());
    assert_eq!(files.len(), 8);
    for (path, contents) in &files {
        let flip_bit = |offset: usize| {
            let mut contents = contents.clone();
            contents[offset] ^= 1;
            contents
        };
        let other_file = files
            .values()
            .rfind(|other| *other != contents)
            .unwrap()
            .clone();
        let flipped_files = [0, 15, 40, contents.len() / 2, contents.len() - 1].map(flip_bit);
        let damaged_files =
            flipped_files
                .into_iter()
                .chain([Vec::new(), contents[..100].to_vec(), other_file]);
        for (index, damaged_file) in damaged_files.enumerate() {
            // The damage occurs while the gateway is stopped, or else while it runs.
            let running_tables = (index % 2 == 1).then(|| ledger.start_tables(CACHE_BYTES));
            fs::write(path, damaged_file).unwrap();
            let tables = running_tables.unwrap_or_else(|| ledger.start_tables(CACHE_BYTES));
            ledger.assert_right_answers(&tables);
            scrub_pages(&tables);
            assert_eq!(
                tables.metrics().damaged_file_count,
                1,
                "path={path:?} index={index}"
            );
            assert!(
                read_files(&ledger.path()) == files,
                "path={path:?} index={index}"
            );
        }
    }
}

#[test]
fn a_restart_resumes_after_the_stored_pages_and_removes_obsolete_files() {
    let ledger = StoredLedger::new();
    scrub_pages(&ledger.start_tables(CACHE_BYTES));
    let files = read_files(&ledger.path());
    for name in [
        "note-rows-0.v1",
        "page-summary-0.v1",
        "interrupted.tmp",
        "tags-1-20000.v2",
    ] {
        fs::write(ledger.path().join(name), "obsolete").unwrap();
    }
    let tables = ledger.open_tables(CACHE_BYTES);
    assert!(read_files(&ledger.path()) == files);
    assert_eq!((tables.page_count(), tables.resume_epoch()), (3, 12));
    let expected_error = TableError::NotBuilt {
        leaf_count: 0,
        required_leaf_count: 14,
    };
    assert_eq!(ledger.answer_queries(&tables)[0], Err(expected_error));
    ledger.append_epochs(&tables);
    ledger.assert_right_answers(&tables);
}

#[test]
fn new_pages_are_served_before_they_are_written() {
    let ledger = StoredLedger::new();
    let tables = ledger.start_tables(CACHE_BYTES);
    ledger.fixture.ledger.operators.source.clear();
    let jobs = (ledger.queries.iter())
        .filter(|query| query.span.manifest.payer_shard.is_none())
        .map(|query| query.clone().split().0);
    assert!(tables.answer_jobs(jobs.collect()).iter().all(Result::is_ok));
    assert!(!ledger.path().join("notes-0.v2").exists());
    // Only the payer tables need the archive.
    assert!(matches!(tables.scrub_page(0), Err(TableError::Source(_))));
    assert!(ledger.path().join("notes-0.v2").exists());
}

#[test]
fn tables_are_served_while_writes_fail_and_are_stored_afterward() {
    let ledger = StoredLedger::new();
    let tables = ledger.open_tables(1);
    fs::remove_dir(ledger.path()).unwrap();
    fs::write(ledger.path(), "not a directory").unwrap();
    ledger.append_epochs(&tables);
    assert_eq!(tables.metrics().failed_write_count, 3);
    ledger.assert_right_answers(&tables);
    fs::remove_file(ledger.path()).unwrap();
    scrub_pages(&tables);
    assert_eq!(
        (
            read_files(&ledger.path()).len(),
            tables.metrics().damaged_file_count
        ),
        (8, 0)
    );
}

#[test]
fn the_cache_holds_the_open_page_and_stays_within_its_limit() {
    let ledger = StoredLedger::new();
    let tables = ledger.start_tables(CACHE_BYTES);
    assert!(
        tables.metrics().cache_bytes > 120 * 329,
        "the open page has 120 outputs"
    );
    ledger.assert_right_answers(&tables);
    let unlimited_bytes = tables.metrics().cache_bytes;
    for max_bytes in [unlimited_bytes / 2, unlimited_bytes / 20] {
        let tables = ledger.start_tables(max_bytes);
        ledger.assert_right_answers(&tables);
        assert!(tables.metrics().cache_bytes <= max_bytes);
    }
}

/// A query of cached tables measures its sums and its answer. Any further memory holds tables.
///
/// Trigger: `table_cache_bytes` is less than 16 times the tables of one step of a pass: a tag table, or 64 MiB of
/// note rows with their whole pages.
/// Effect: Memory exceeds the limit by up to twice the tables of that step.
/// Severity: Minor.
#[test]
#[should_panic(expected = "a query holds tables beyond the cache's limit")]
fn tables_that_a_query_reads_stay_within_the_limit_of_the_cache() {
    const MAX_BYTES: usize = 4096;
    let ledger = StoredLedger::new();
    let warm_tables = ledger.start_tables(CACHE_BYTES);
    ledger.assert_right_answers(&warm_tables);
    let limited_tables = ledger.start_tables(MAX_BYTES as u64);
    for query in &ledger.queries {
        let [working_bytes, peak_bytes] = [&warm_tables, &limited_tables].map(|tables| {
            measure_peak_size(|| tables.answer_jobs(vec![query.clone().split().0])).1
        });
        assert!(
            peak_bytes <= working_bytes + MAX_BYTES,
            "a query holds tables beyond the cache's limit: peak_bytes={peak_bytes} working_bytes={working_bytes}"
        );
    }
}

#[test]
fn a_table_that_neither_its_file_nor_the_archive_provides_is_an_error() {
    let ledger = StoredLedger::new();
    scrub_pages(&ledger.start_tables(CACHE_BYTES));
    let tables = ledger.start_tables(CACHE_BYTES);
    fs::remove_file(ledger.path().join("notes-0.v2")).unwrap();
    ledger.fixture.ledger.operators.source.clear();
    let mut queries = ledger.queries.iter();
    let query = queries.find(|query| query.span.table == TableId::Pages);
    let answers = tables.answer_jobs(vec![query.unwrap().clone().split().0]);
    assert!(matches!(answers[0], Err(TableError::Source(_))));
    assert!(matches!(tables.scrub_page(0), Err(TableError::Source(_))));
}

/// An operator that rebuilds a table must agree with one that reads it from the file of an earlier release.
#[test]
fn files_have_the_bytes_that_release_0_4_0_wrote() {
    let geometry = Geometry {
        page_depth: 3,
        ..Geometry::STANDARD
    };
    let mut ledger = StoredLedger {
        fixture: Fixture::new(2, geometry),
        directory: TempDir::new().unwrap(),
        queries: Vec::new(),
    };
    for index in 1..=200 {
        ledger
            .fixture
            .seal_payment(2 + index * index % 97 % (index % 7 * 40 + 1));
        ledger.fixture.now_ms += u64::from(index % 70 == 0) * DAY_MS;
    }
    let (directory, source) = (
        TableDirectory::open(ledger.path()).unwrap(),
        ledger.fixture.ledger.operators.source.clone(),
    );
    let tables = Tables::open(
        GENESIS.clone(),
        geometry,
        source,
        Some(directory),
        CACHE_BYTES,
    );
    ledger.append_epochs(&tables);
    scrub_pages(&tables);
    let files = Vec::from_iter(read_files(&ledger.path()).into_values());
    assert_eq!(
        (files.len(), blake3::hash(&files.concat()).to_hex().as_str()),
        (
            8,
            "3ae33360b2c2289f2f6e1ba1cf4d61f31691792075e7f2f984c67489050fcd0e"
        )
    );
}
