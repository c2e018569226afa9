//! A synthetic ledger with 40,000 outputs per second. Each seal repeats one set of batches under
//! other lookup keys.

use std::ops::Range;

use shardnote_pir::PayerCiphertext;
use shardnote_pir::operator::{EpochSource, LocalBatch, SealedEpoch, TableError, TailSource};
use shardnote_pir::testing::{IndexedBatch, SyntheticChains, create_output};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::settlement::Decision;
use shardnote_protocol::tag::LookupKey;
use shardnote_protocol::testing::GENESIS_TIMESTAMP_MS;
use shardnote_protocol::tree::Frontier;

pub const SEAL_INTERVAL_MS: u64 = 100;
pub const SEAL_BATCH_COUNT: u64 = 64;
pub const BATCH_OUTPUT_COUNT: u64 = 62;
/// The seals of a normal day's 5.5 million outputs.
pub const DAY_SEAL_COUNT: u64 = 5_500_000 / (SEAL_BATCH_COUNT * BATCH_OUTPUT_COUNT);
/// No batch is listed under two days.
const START_TIME_MS: u64 = GENESIS_TIMESTAMP_MS / 86_400_000 * 86_400_000 + 36 * 3_600_000;

pub struct Workload {
    batches: Vec<IndexedBatch>,
    decisions: Vec<Decision>,
    /// The receipt tree after each epoch, from the genesis on.
    pub frontiers: Vec<Frontier>,
}

/// Returns the lookup key of an output of the leaf at `position`.
pub fn derive_key(position: u64, output_index: u64) -> LookupKey {
    let index = u128::from(position * BATCH_OUTPUT_COUNT + output_index + 1);
    (index.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)).to_be_bytes()
}

impl Workload {
    pub fn generate(seal_count: u64) -> Self {
        let create_outputs =
            || (0..BATCH_OUTPUT_COUNT).map(|_| create_output(None, &mut rand::rng()));
        let batches = (0..SEAL_BATCH_COUNT).map(|_| IndexedBatch::new(create_outputs().collect()));
        let batches = Vec::from_iter(batches);
        let shard_batches = Vec::from_iter((0..).map(ShardId).zip(&batches));
        let mut seal = SyntheticChains::default().build_seal(START_TIME_MS, &shard_batches);
        for decision in &mut seal.decisions {
            decision.batch.ledger_time_ms = Some(START_TIME_MS);
        }
        let leaves = Vec::from_iter((seal.decisions.iter()).map(|item| item.leaf().compute_hash()));
        let mut frontiers = vec![Frontier::default()];
        for epoch in 0..seal_count as usize {
            let mut frontier = frontiers[epoch].clone();
            (leaves.iter()).for_each(|&leaf| _ = frontier.append(leaf, |_, _| {}).unwrap());
            frontiers.push(frontier);
        }
        Self {
            batches,
            decisions: seal.decisions,
            frontiers,
        }
    }

    pub fn create_epoch(&self, epoch: u64) -> SealedEpoch {
        let positions = (epoch - 1) * SEAL_BATCH_COUNT..epoch * SEAL_BATCH_COUNT;
        let list_keys =
            |position| (0..BATCH_OUTPUT_COUNT).map(move |index| Some(derive_key(position, index)));
        let outputs = self.batches.iter().map(|batch| batch.outputs.clone());
        SealedEpoch {
            epoch,
            time_ms: START_TIME_MS + epoch * SEAL_INTERVAL_MS,
            leaf_count: positions.end,
            batches: self.decisions.iter().copied().zip(outputs).collect(),
            batch_trees: (self.batches.iter().map(|batch| Some(batch.tree.clone()))).collect(),
            lookup_keys: Some(positions.map(list_keys).map(Vec::from_iter).collect()),
        }
    }
}

impl TailSource for Workload {
    fn read_tail_positions(&self, _: ShardId, _: u64) -> Result<Range<u64>, TableError> {
        refuse_read()
    }

    fn read_local_batches(&self, _: ShardId, _: Range<u64>) -> Result<Vec<LocalBatch>, TableError> {
        refuse_read()
    }

    fn read_local_frontier(&self, _: ShardId, _: u64) -> Result<Frontier, TableError> {
        refuse_read()
    }
}

fn refuse_read<T>() -> Result<T, TableError> {
    Err(TableError::Source("it has no shard blocks".into()))
}

impl EpochSource for Workload {
    fn read_epochs(&self, first_epoch: u64) -> Result<Vec<SealedEpoch>, TableError> {
        Ok(vec![self.create_epoch(first_epoch)])
    }

    fn read_payer_ciphertexts(
        &self,
        _: ShardId,
        _: &[u64],
    ) -> Result<Vec<Vec<PayerCiphertext>>, TableError> {
        refuse_read()
    }
}
