//! Times the table work of a wait of 30 s at 20,000 transfers/s, without a network or a disk.
//!
//! `cargo run --release --example wait_timing`

use std::time::Duration;

use nix::time::ClockId;
use shardnote_pir::{
    Capacity, Exchange, Geometry, ManifestExchange, Scope, StandingQuery,
    messages::{PeerStandingRequest, PeerTask, QueryRequest},
    operator::MAX_JOB_SLOT_COUNT,
    testing::{MemoryOperators, SyntheticBatch, SyntheticLedger, create_output},
};
use shardnote_protocol::{chain::ShardId, encoding::decode, testing::TestNetwork};

const SEAL_COUNT: u64 = 400;
const SEAL_INTERVAL_MS: u64 = 100;
const SEAL_BATCH_COUNT: usize = 100;
const BATCH_OUTPUT_COUNT: usize = 40;

/// Returns the result of `run` and its CPU time in milliseconds.
fn measure_cpu<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let read_clock = || Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now().unwrap());
    let start = read_clock();
    (run(), (read_clock() - start).as_secs_f64() * 1e3)
}

fn build_ledger() -> SyntheticLedger {
    let genesis = TestNetwork::new(1, 1, 1).genesis;
    let (mut ledger, mut total_ms) = (SyntheticLedger::new(&genesis, Geometry::STANDARD), 0.0);
    for index in 0..SEAL_COUNT {
        let timestamp_ms = genesis.timestamp_ms + index * SEAL_INTERVAL_MS;
        let batches = (0..SEAL_BATCH_COUNT).map(|_| {
            let outputs = (0..BATCH_OUTPUT_COUNT).map(|_| create_output(None, &mut rand::rng()));
            SyntheticBatch::new(ShardId(0), timestamp_ms, outputs.collect())
        });
        let batches = batches.collect();
        total_ms += measure_cpu(|| ledger.seal_batches(timestamp_ms, batches)).1;
    }
    let output_count = SEAL_COUNT as usize * SEAL_BATCH_COUNT * BATCH_OUTPUT_COUNT;
    println!(
        "tags, trees and pages: {:.1} µs an output",
        total_ms * 1e3 / output_count as f64
    );
    ledger
}

fn time_ticks(operators: &MemoryOperators) {
    let (tables, peers) = (&operators.tables, operators.select_peers(0));
    let mut cursor = tables.select_tick_cursor(SEAL_COUNT - 50, 0);
    let create_key = |_| {
        StandingQuery::new(&peers, vec![None], 0, &mut rand::rng())
            .unwrap()
            .1
            .peers[0]
    };
    let keys = (0..MAX_JOB_SLOT_COUNT).map(create_key).collect();
    let request = PeerStandingRequest {
        cursor,
        slot_count: 1,
        keys,
    };
    let (job, open_ms) = measure_cpu(|| {
        operators.identities()[1]
            .open_standing_job(&request)
            .unwrap()
    });
    let (mut build_ms, mut pass_ms, mut tick_count) = (0.0, 0.0, 0.0);
    while let Some(range) = tables.find_tick(cursor).unwrap() {
        build_ms += measure_cpu(|| tables.answer_tick(range, &[]).unwrap()).1;
        pass_ms += measure_cpu(|| tables.answer_tick(range, &[&job, &job]).unwrap()).1;
        (cursor.after_epoch, tick_count) = (range.epoch, tick_count + 1.0);
    }
    let (build_ms, pass_ms) = (build_ms / tick_count, pass_ms / tick_count);
    let wait_ms = (3.0 * open_ms + 4.0 * 90.0 * pass_ms / 2.0) / MAX_JOB_SLOT_COUNT as f64;
    println!("a tick: {build_ms:.1} ms to build, {pass_ms:.1} ms for 512 slots");
    println!("a standing query of 90 ticks: {wait_ms:.2} core-ms on 4 operators");
}

fn time_query(operators: &MemoryOperators, name: &str, mut exchange: impl Exchange) {
    let call = exchange.create_call(&operators.select_peers(0), &mut rand::rng());
    let call = call.unwrap().unwrap();
    let reply = operators
        .handle_call(0, call.method, &call.request)
        .unwrap();
    exchange.accept_reply(&reply).unwrap();
    println!("{name}: {} bytes", call.request.len() + reply.len());
    let request = decode::<QueryRequest>(&call.request).unwrap().split().1[0];
    let PeerTask::Answer(span, shape) = request.task else {
        unreachable!("the call is a query")
    };
    for job_count in [1, 16, 64, 512] {
        let open_job = |_| {
            operators.identities()[1]
                .open_job(&request.key, span, shape)
                .unwrap()
        };
        let pass_ms = measure_cpu(|| {
            operators
                .tables
                .answer_jobs((0..job_count).map(open_job).collect())
        })
        .1;
        let query_ms = 4.0 * pass_ms / f64::from(job_count);
        println!("  {job_count} in a pass: {query_ms:.2} core-ms on 4 operators");
    }
}

fn main() {
    let SyntheticLedger {
        operators,
        frontier,
        ..
    } = &build_ledger();
    time_ticks(operators);
    let exchange = ManifestExchange::new(Scope::Window, ShardId(0), frontier);
    let (manifest, window_ms) = measure_cpu(|| {
        operators
            .run_exchange(0, exchange, &mut rand::rng(), |_, _| {})
            .unwrap()
    });
    println!("a window: {window_ms:.0} ms to build");
    time_query(
        operators,
        "a check's lookup",
        manifest.look_up_tags(0, &[], Capacity::Plain(1)),
    );
    time_query(
        operators,
        "a check's row",
        manifest.fetch_note_rows(&[7], Capacity::Plain(1)),
    );
}
