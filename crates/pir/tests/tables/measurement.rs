//! Times the work of one sync process beside a ledger with 40,000 outputs per second.

use std::time::{Duration, Instant};

use rand::RngExt;
use shardnote_pir::{
    Capacity, Geometry, Lookup,
    operator::SealedEpoch,
    testing::{IndexedBatch, SyntheticChains},
};
use shardnote_protocol::{chain::ShardId, testing::GENESIS_TIMESTAMP_MS};

use crate::fixture::{FROM_GENESIS, Fixture};

const SECOND_COUNT: u64 = 60;
const SEALS_PER_SECOND: u64 = 10;
const SEAL_BATCH_COUNT: usize = 80;
const BATCH_OUTPUT_COUNT: usize = 50;

fn measure_time<T>(total: &mut Duration, task: impl FnOnce() -> T) -> T {
    let (start_time, value) = (Instant::now(), task());
    *total += start_time.elapsed();
    value
}

/// In each second, a sync asks for a new window. The times of queries are those of all 4 operators.
#[test]
#[ignore = "a measurement that needs 6 cores and 8 GB of memory"]
fn measure_syncs_at_the_peak() {
    let (mut fixture, mut chains) = (
        Fixture::new(1, Geometry::STANDARD),
        SyntheticChains::default(),
    );
    let batches = (0..SEAL_BATCH_COUNT).map(|_| fixture.create_batch(BATCH_OUTPUT_COUNT).outputs);
    let batches = Vec::from_iter(batches.map(IndexedBatch::new));
    let shard_batches = Vec::from_iter(batches.iter().map(|batch| (ShardId(0), batch)));
    chains.build_seal(GENESIS_TIMESTAMP_MS, &[]);
    for second in 1..=SECOND_COUNT {
        let [
            mut append_time,
            mut window_time,
            mut tag_time,
            mut note_time,
        ] = [Duration::ZERO; _];
        for _ in 0..SEALS_PER_SECOND {
            let seal = chains.build_seal(1000 / SEALS_PER_SECOND, &shard_batches);
            for decision in &seal.decisions {
                let leaf_hash = decision.leaf().compute_hash();
                fixture
                    .ledger
                    .frontier
                    .append(leaf_hash, |_, _| {})
                    .unwrap();
            }
            let keys = [(); SEAL_BATCH_COUNT].map(|()| {
                [(); BATCH_OUTPUT_COUNT]
                    .map(|()| Some(fixture.rng.random()))
                    .into()
            });
            let outputs = batches.iter().map(|batch| batch.outputs.clone());
            let epoch = SealedEpoch {
                epoch: seal.header.height,
                time_ms: seal.header.context.timestamp_ms,
                leaf_count: fixture.ledger.frontier.leaf_count(),
                batches: seal.decisions.into_iter().zip(outputs).collect(),
                batch_trees: Vec::new(),
                lookup_keys: Some(keys.into()),
            };
            let tables = &fixture.ledger.operators.tables;
            measure_time(&mut append_time, || tables.append_epochs(vec![epoch])).unwrap();
        }
        let manifest = measure_time(&mut window_time, || fixture.read_manifest(FROM_GENESIS));
        for (table_index, table) in manifest.tag_tables().iter().enumerate() {
            let lookup = Lookup {
                day: table.days[0],
                key: [7; 16],
                group: 0,
            };
            let exchange = manifest.look_up_tags(table_index, &[lookup], Capacity::Batch(128));
            measure_time(&mut tag_time, || fixture.run_exchange(exchange));
        }
        if second % 10 == 0 {
            let exchange = manifest.fetch_note_rows(&[], Capacity::Batch(16));
            measure_time(&mut note_time, || fixture.run_exchange(exchange));
        }
        println!(
            "second={second} append={append_time:.0?} window={window_time:.0?} tags={tag_time:.0?} notes={note_time:.0?}"
        );
    }
}
