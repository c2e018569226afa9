//! What light wallets and operators send each other, and the files in which gateways store tables.

use std::{fs, sync::Arc};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_pir::{
    Call, Capacity, Cursor, Exchange, Geometry, Manifest, ManifestExchange, Method, Scope,
    messages::{ManifestRequest, PeerTask, QueryRequest},
    operator::{EpochSource, TableDirectory, Tables},
    testing::{MemoryOperators, SyntheticBatch, SyntheticLedger, check_note_row, create_output},
};
use shardnote_protocol::{
    chain::ShardId,
    encoding::{decode, encode},
    genesis::Genesis,
    request::TAG_PERIOD_MS,
    testing::TestNetwork,
};

use crate::formats::Target;

/// 16 leaves to a page.
const GEOMETRY: Geometry = Geometry {
    page_depth: 2,
    ..Geometry::STANDARD
};

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(0)
}

/// Returns a ledger of one page, which closes a day, and half a page.
fn generate_ledger(genesis: &Arc<Genesis>) -> &'static SyntheticLedger {
    let (mut ledger, rng) = (SyntheticLedger::new(genesis, GEOMETRY), &mut create_rng());
    for batch_count in [16, 8] {
        let batches = (0..batch_count).map(|_| {
            SyntheticBatch::new(
                ShardId(0),
                genesis.timestamp_ms,
                vec![create_output(None, rng); 2],
            )
        });
        ledger.seal_batches(genesis.timestamp_ms + TAG_PERIOD_MS, batches.collect());
    }
    Box::leak(Box::new(ledger))
}

/// Returns one target for each table file. An input replaces that file, and a scrub must restore it.
pub fn list_record_targets() -> Vec<Target> {
    let genesis = TestNetwork::new(1, 1, 1).genesis;
    let source = &generate_ledger(&genesis).operators.source;
    let create_target = |name: &str| {
        let (genesis, directory) = (genesis.clone(), tempfile::tempdir().unwrap());
        let path = directory.path().join(name);
        let count_damaged_files = move || {
            let directory = TableDirectory::open(directory.path().into()).unwrap();
            let tables = Tables::open(
                genesis.clone(),
                GEOMETRY,
                source.clone(),
                Some(directory),
                1 << 20,
            );
            tables
                .append_epochs(source.read_epochs(1).unwrap())
                .unwrap();
            tables.scrub_page(0).unwrap();
            assert_eq!(tables.metrics().unrepaired_file_count, 0);
            tables.metrics().damaged_file_count
        };
        count_damaged_files();
        let contents = fs::read(&path).unwrap();
        let target = Target::new(
            &format!("table_file_{name}"),
            vec![contents.clone()],
            move |bytes| {
                fs::write(&path, bytes).unwrap();
                let is_intact = count_damaged_files() == 0;
                assert!(fs::read(&path).unwrap().starts_with(&contents));
                is_intact
            },
        );
        target.with_cost(20)
    };
    let tags_name = format!("tag-buckets-0-{}.v2", genesis.timestamp_ms / TAG_PERIOD_MS);
    ["notes-0.v2", "payer-records-0.v2", &tags_name]
        .map(create_target)
        .into()
}

/// An input is the reply to the first call of an exchange.
fn create_reply_target<E: Exchange>(
    name: &str,
    operators: &'static MemoryOperators,
    create_exchange: impl Fn() -> E + Send + Sync + 'static,
) -> Target {
    let start_exchange = move || {
        let mut exchange = create_exchange();
        let call = exchange.create_call(&operators.select_peers(0), &mut create_rng());
        (exchange, call.unwrap().unwrap())
    };
    let call = start_exchange().1;
    let reply = operators
        .handle_call(0, call.method, &call.request)
        .unwrap();
    let target = Target::new(name, vec![reply.clone()], move |bytes| {
        let is_accepted = start_exchange().0.accept_reply(bytes).is_ok();
        assert_eq!(is_accepted, bytes == reply);
        is_accepted
    });
    target.with_cost(2)
}

pub fn list_targets() -> Vec<Target> {
    let ledger = generate_ledger(&TestNetwork::new(1, 1, 1).genesis);
    let (operators, rng) = (&ledger.operators, &mut create_rng());
    let request_manifest = |scope| ManifestExchange::new(scope, ShardId(0), &ledger.frontier);
    let (mut manifest_requests, mut queries) =
        (Vec::<ManifestRequest>::new(), Vec::<QueryRequest>::new());
    let mut record_call = |call: &Call, _: &[u8]| match call.method {
        Method::GetManifest => manifest_requests.extend(decode(&call.request)),
        Method::Query => queries.extend(decode(&call.request)),
    };
    let sync_scope = Scope::Sync(Cursor::Pages {
        first_page: 0,
        closed_page_count: 0,
    });
    let [_, manifest] = [Scope::ClosedDays(Cursor::FirstLeaf(0)), sync_scope].map(|scope| {
        operators
            .run_exchange(0, request_manifest(scope), rng, &mut record_call)
            .unwrap()
    });
    let manifest: &Manifest = Box::leak(Box::new(manifest));
    for capacity in [Capacity::Batch(8), Capacity::Plain(1)] {
        operators
            .run_exchange(
                0,
                manifest.fetch_note_rows(&[0], capacity),
                rng,
                &mut record_call,
            )
            .unwrap();
        operators
            .run_exchange(
                0,
                manifest.look_up_tags(0, &[], capacity),
                rng,
                &mut record_call,
            )
            .unwrap();
        operators
            .run_exchange(
                0,
                manifest.fetch_payer_records(&[], capacity),
                rng,
                &mut record_call,
            )
            .unwrap();
    }
    let note_rows = operators
        .tables
        .answer_jobs(vec![queries[0].clone().split().0])
        .remove(0)
        .unwrap();
    let mut peer_requests: Vec<_> = queries
        .iter()
        .flat_map(|query| query.clone().split().1)
        .collect();
    peer_requests[0].task = PeerTask::Attest(queries[0].span.manifest);
    vec![
        Target::from_values("manifest_request", manifest_requests, |request| {
            operators
                .handle_call(0, Method::GetManifest, &encode(&request))
                .is_ok()
        }),
        Target::from_values("query_request", queries, |query| {
            operators
                .handle_call(0, Method::Query, &encode(&query))
                .is_ok()
        }),
        Target::from_values("peer_request", peer_requests, |request| {
            operators.answer_peer(request).is_some()
        }),
        create_reply_target("manifest_reply", operators, move || {
            request_manifest(sync_scope)
        }),
        create_reply_target("query_reply", operators, || {
            manifest.fetch_note_rows(&[1], Capacity::Plain(2))
        }),
        Target::new("note_row", vec![note_rows[..8192].to_vec()], |row| {
            check_note_row(manifest, row)
        }),
    ]
}
