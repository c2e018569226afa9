//! Synthetic chains with 40,000 outputs per second. They have no valid certificates.

use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use shardnote_pir::operator::records::{PreparedSeal, SealedBatch, TableBuilder};
use shardnote_pir::testing::{IndexedBatch, SyntheticChains, SyntheticSeal, create_output};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::tag::LookupKey;
use tokio::time::Instant;

use crate::records::RecordState;

pub const SHARD_COUNT: usize = 64;
pub const SEAL_INTERVAL: Duration = Duration::from_millis(100);
const BATCH_OUTPUT_COUNT: usize = 62;
pub const SEAL_OUTPUT_COUNT: usize = SHARD_COUNT * BATCH_OUTPUT_COUNT;
/// In a backlog the root seals 180,000 outputs per second.
const BACKLOG_BATCH_OUTPUT_COUNT: usize = 280;
/// The time that the generation of one seal may take.
const GENERATION_TIME: Duration = Duration::from_millis(35);

/// The seals of the whole run. Each has the same outputs under other lookup keys.
pub struct Workload {
    /// The usual batches, and those of `backlog_seals`.
    batches: [Vec<IndexedBatch>; 2],
    backlog_seals: Range<usize>,
    /// Each with the chains after it.
    pub seals: Vec<(SyntheticSeal, SyntheticChains)>,
    /// The timestamp of the first seal.
    pub started_at: Instant,
}

pub fn derive_key(seal_index: usize, output_index: usize) -> LookupKey {
    let digest = Digest::from_file_contents(&(seal_index << 32 | output_index).to_le_bytes());
    digest.0.as_chunks().0[0]
}

impl Workload {
    pub fn generate(seal_count: usize, backlog_seals: Range<usize>) -> Self {
        let batches = [BATCH_OUTPUT_COUNT, BACKLOG_BATCH_OUTPUT_COUNT].map(|output_count| {
            let create_outputs =
                || (0..output_count).map(|_| create_output(None, &mut rand::rng()));
            Vec::from_iter((0..SHARD_COUNT).map(|_| IndexedBatch::new(create_outputs().collect())))
        });
        let lead_time = GENERATION_TIME * seal_count as u32;
        let started_at = Instant::now() + lead_time;
        let first_timestamp = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + lead_time;
        let mut chains = SyntheticChains::default();
        let delays = [first_timestamp].into_iter();
        let delays = delays.chain(std::iter::repeat(SEAL_INTERVAL));
        let seals = Vec::from_iter(delays.take(seal_count).enumerate().map(|(index, delay)| {
            let batches = &batches[usize::from(backlog_seals.contains(&index))];
            let shard_batches = Vec::from_iter((0..).map(ShardId).zip(batches));
            let seal = chains.build_seal(delay.as_millis() as u64, &shard_batches);
            (seal, chains.clone())
        }));
        assert!(Instant::now() < started_at, "the cores are saturated");
        Self {
            seals,
            batches,
            backlog_seals,
            started_at,
        }
    }

    pub fn get_seal_time(&self, seal_index: usize) -> Instant {
        self.started_at + SEAL_INTERVAL * seal_index as u32
    }

    /// Builds the tables of each seal on time, once for all processes.
    pub fn build_tables(&self, epoch_ms: u64, processes: &[Sender<PreparedSeal>]) {
        let mut builder = TableBuilder::new(epoch_ms);
        for (seal_index, (seal, _)) in self.seals.iter().enumerate() {
            let batches = &self.batches[usize::from(self.backlog_seals.contains(&seal_index))];
            let output_count = batches[0].outputs.len();
            let keys =
                (0..SHARD_COUNT * output_count).map(|index| Some(derive_key(seal_index, index)));
            let keys = Vec::from_iter(keys);
            std::thread::sleep(self.get_seal_time(seal_index) - Instant::now());
            let batches = (seal.decisions.iter().zip(batches)).zip(keys.chunks(output_count));
            let batches = batches.map(|((decision, batch), lookup_keys)| SealedBatch {
                decision,
                outputs: &batch.outputs,
                lookup_keys,
                tree: Some(&batch.tree),
            });
            let seal = builder.append_seal(&seal.header, &[], batches).unwrap();
            (processes.iter()).for_each(|process| process.send(seal.clone()).unwrap());
        }
    }

    /// Appends each of `seals` after the lag that `get_lag` returns for its index. The shard blocks of
    /// the next seal mint it 100 ms later.
    pub fn feed_process(
        &self,
        state: &RecordState,
        seals: Receiver<PreparedSeal>,
        get_lag: impl Fn(usize) -> Duration,
    ) {
        for (seal_index, (seal, _)) in self.seals.iter().enumerate() {
            let due_time = self.get_seal_time(seal_index) + get_lag(seal_index);
            std::thread::sleep(due_time - Instant::now());
            for proof in &seal.shard_blocks {
                state.write_ledger().append_shard_block(proof.clone());
            }
            state.append_seal(seals.recv().unwrap(), Some(self.get_seal_time(seal_index)));
        }
    }
}
