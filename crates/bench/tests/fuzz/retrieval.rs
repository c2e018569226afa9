//! What light wallets and gateways send each other, and the records that gateways store for it.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_pir::{
    Backlog, DirectoryStorage, Geometry, LeafRange, MemoryStorage, Query, RecordKey, Retrieval,
    Retrieved, Share, Storage, TableKind, Tables, WatchList, WatchedKey,
    testing::{Commitments, SyntheticLedger, check_note_row},
};
use shardnote_protocol::{
    encoding::{decode, encode},
    request::TagKey,
    tree::Frontier,
};

use crate::formats::Target;

/// 16 leaves to a page.
const GEOMETRY: Geometry = Geometry {
    page_depth: 2,
    generation_page_count: 2,
};
const FIRST_PAGE: LeafRange = LeafRange { start: 0, end: 16 };
const KEY: TagKey = TagKey([7; 16]);

fn create_watch_list() -> WatchList {
    WatchList {
        keys: vec![WatchedKey {
            key: KEY,
            last_period: u64::MAX,
        }],
        periods: 0..2,
        ..WatchList::default()
    }
}

/// Runs `retrieval` against honest gateways. Returns the queries of two and the result, if it completes.
fn run_retrieval(
    ledger: &SyntheticLedger,
    mut retrieval: Retrieval,
) -> Option<(Vec<Query>, Retrieved)> {
    let mut first_queries = Vec::new();
    while let Some(queries) = retrieval.create_queries(&mut ChaCha20Rng::seed_from_u64(0)) {
        let answers = ledger.tables.answer_queries(&queries).into_iter();
        let answers: Vec<_> = answers.collect::<Result<_, _>>().ok()?;
        retrieval.apply_answers(&answers.try_into().unwrap()).ok()?;
        first_queries.extend([queries[0].clone(), queries[3].clone()]);
    }
    Some((first_queries, retrieval.finish().ok()?))
}

/// Returns a ledger of one complete generation and half a page.
fn generate_ledger(storage: impl Storage + 'static) -> SyntheticLedger {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let mut ledger = SyntheticLedger::new(Tables::open(GEOMETRY, storage).unwrap());
    let batches = (0..40).map(|index| {
        Commitments::generate(2, rng).create_batch(
            1000 * index,
            &[KEY.derive_lookup_key(&Default::default(), 0, index * 50)],
            rng,
        )
    });
    ledger.append_batches(batches.collect());
    ledger
}

/// Returns whether a gateway serves every kind of table from the two pages in `storage`.
fn serve_stored_tables(storage: MemoryStorage) -> bool {
    let Ok(tables) = Tables::open(GEOMETRY, storage) else {
        return false;
    };
    // A range that ends inside a stored page makes the gateway unpack that page's rows.
    let manifests = [(0, 32), (5, 10), (15, 20), (31, 32)]
        .map(|(start, end)| tables.build_manifest(LeafRange { start, end }));
    let queries = [TableKind::Tags, TableKind::Notes].map(|kind| Query {
        kind,
        range: LeafRange { start: 0, end: 32 },
        shares: vec![Share::Seed(Default::default())],
    });
    tables.answer_queries(&queries).iter().all(Result::is_ok) && manifests.iter().all(Result::is_ok)
}

/// Returns one target for each stored record. An input replaces that record.
pub fn list_record_targets() -> Vec<Target> {
    let directory = tempfile::tempdir().unwrap();
    let open_storage = || DirectoryStorage::open(directory.path().into(), 1 << 20).unwrap();
    generate_ledger(open_storage());
    let list_page_keys = |index| {
        [
            RecordKey::NoteRows,
            RecordKey::PageIndex,
            RecordKey::PageTags,
            RecordKey::PageSummary,
        ]
        .map(|create_key| create_key(index))
    };
    let keys = (0..2)
        .flat_map(list_page_keys)
        .chain([RecordKey::TagRows(0)]);
    let records: Vec<_> = keys
        .map(|key| (key, open_storage().read_record(key).unwrap()))
        .collect();
    let create_target = |(mutated_key, seed): &(RecordKey, Arc<Vec<u8>>)| {
        let (name, mutated_key) = (format!("pir_record_{mutated_key:?}"), *mutated_key);
        let records = records.clone();
        let target = Target::new(&name, vec![seed.to_vec()], move |bytes| {
            let storage = MemoryStorage::default();
            for (key, record) in records
                .iter()
                .cloned()
                .chain([(mutated_key, Arc::new(bytes.to_vec()))])
            {
                storage.write_record(key, record).unwrap();
            }
            serve_stored_tables(storage)
        });
        target.with_cost(4)
    };
    records.iter().map(create_target).collect()
}

pub fn list_targets() -> Vec<Target> {
    let ledger: &SyntheticLedger = Box::leak(Box::new(generate_ledger(MemoryStorage::default())));
    let range = ledger.get_range(&Frontier::default());
    let retrieval = ledger.start_retrieval(&Frontier::default(), create_watch_list());
    let (queries, _) = run_retrieval(ledger, retrieval.unwrap()).unwrap();
    let first_row = Query {
        kind: TableKind::Notes,
        range: FIRST_PAGE,
        shares: vec![Share::Words(vec![1])],
    };
    let first_row = ledger
        .tables
        .answer_queries(&[first_row])
        .remove(0)
        .unwrap();
    vec![
        Target::from_values("leaf_range", [range], |range| {
            ledger.tables.build_manifest(range).is_ok()
        }),
        Target::from_values("pir_query", queries, |query| {
            ledger.tables.answer_queries(&[query])[0].is_ok()
        }),
        Target::from_values(
            "pir_manifest",
            ledger.tables.build_manifest(range),
            |manifest| {
                let retrieval = Retrieval::new(
                    manifest,
                    &Frontier::default(),
                    &ledger.frontier,
                    create_watch_list(),
                );
                retrieval.is_ok_and(|retrieval| run_retrieval(ledger, retrieval).is_some())
            },
        )
        .with_cost(4),
        create_backlog_target(),
        create_sync_point_target(),
        Target::new("note_row", vec![first_row], |row| {
            check_note_row(GEOMETRY, FIRST_PAGE, row)
        }),
    ]
}

/// Returns a ledger with more payments than one retrieval finds, and its frontier after each half.
fn generate_busy_ledger() -> (SyntheticLedger, [Frontier; 2]) {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let mut ledger =
        SyntheticLedger::new(Tables::open(GEOMETRY, MemoryStorage::default()).unwrap());
    let frontiers = [0..20, 20..40].map(|indexes| {
        let batches = indexes.map(|index| {
            let tags = [KEY.derive_lookup_key(&Default::default(), 0, index)];
            Commitments::generate(16, rng).create_batch(1000 * index, &tags, rng)
        });
        ledger.append_batches(batches.collect());
        ledger.frontier.clone()
    });
    (ledger, frontiers)
}

/// Retrieves from `start` as a wallet does whose earlier retrievals have reached `cursor`.
fn resume_retrieval(
    ledger: &SyntheticLedger,
    [start, cursor]: [&Frontier; 2],
    backlog: Option<Backlog>,
) -> Option<Retrieved> {
    let build_manifest = |start| ledger.tables.build_manifest(ledger.get_range(start)).ok();
    let watch_list = WatchList {
        backlog,
        ..create_watch_list()
    };
    let end = &ledger.frontier;
    let mut retrieval = Retrieval::new(build_manifest(start)?, start, end, watch_list).ok()?;
    if start.leaf_count() < cursor.leaf_count() {
        retrieval = retrieval
            .with_cursor(build_manifest(cursor), cursor, end)
            .ok()?;
    }
    Some(run_retrieval(ledger, retrieval)?.1)
}

pub fn generate_backlog() -> Backlog {
    let (ledger, start) = (generate_busy_ledger().0, &Frontier::default());
    let retrieved = resume_retrieval(&ledger, [start, start], None).unwrap();
    retrieved.backlog.expect("the payments exceed one schedule")
}

/// An input is the backlog within a light wallet's `retrieval_state`.
fn create_backlog_target() -> Target {
    let (ledger, cursors) = generate_busy_ledger();
    // A backlog's maps decode in any order of keys, so rule ENC-2 does not apply.
    let seeds = vec![encode(&generate_backlog())];
    let target = Target::new("pir_backlog", seeds, move |bytes| {
        decode(bytes).is_ok_and(|backlog: Backlog| {
            cursors.iter().all(|cursor| {
                let backlog = Some(backlog.clone());
                resume_retrieval(&ledger, [&Frontier::default(), cursor], backlog).is_some()
            })
        })
    });
    target.with_cost(4)
}

/// An input is the frontier of a row of a light wallet's `sync_points`.
fn create_sync_point_target() -> Target {
    let (ledger, [middle, end]) = generate_busy_ledger();
    Target::from_values("sync_point", [Frontier::default(), middle], move |start| {
        resume_retrieval(&ledger, [&start, &end], None).is_some()
    })
    .with_cost(4)
}
