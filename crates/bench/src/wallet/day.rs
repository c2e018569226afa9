//! Generates the tables of one closed day. The outputs have random ciphertexts and no proofs.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, index::sample},
};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardnote_pir::{
    Cursor, Geometry, ManifestExchange, Scope,
    testing::{SyntheticBatch, SyntheticLedger, create_output},
};
use shardnote_protocol::{
    chain::{NetworkId, ShardId},
    genesis::Genesis,
    request::{TAG_PERIOD_MS, TagKey, get_tag_period},
    tag::{LookupKey, TagSigningKey},
};

use super::NORMAL_OUTPUT_COUNT;

/// The sizes of ordinary batches with their percentages: a shard has 0.5 transactions a second.
const BATCH_SIZES: [(usize, u32); 3] = [(2, 85), (4, 13), (16, 2)];
const MEAN_BATCH_SIZE: f64 = 2.54;
/// The batches that carry the outputs beyond a normal day's: 11 payout transactions.
const PAYROLL_BATCH_SIZE: usize = 176;
/// 4 used and 16 further standing requests, 32 invoices in each of 2 intervals, and the head.
const TAG_KEY_COUNT: usize = 85;
pub(super) const PAYMENT_COUNT: usize = 2;
const SEAL_BATCH_COUNT: u64 = 4096;

pub(super) struct Day {
    pub ledger: SyntheticLedger,
    pub network_id: NetworkId,
    pub day: u64,
    pub cursor: Cursor,
    /// For each wallet. The first [`PAYMENT_COUNT`] are paid once.
    pub tag_keys: Vec<Vec<TagKey>>,
    pub output_count: u64,
}

fn generate_batch(
    position: u64,
    timestamp_ms: u64,
    payroll_share: f64,
    key: Option<&TagSigningKey>,
) -> SyntheticBatch {
    let rng = &mut ChaCha8Rng::seed_from_u64(position);
    let ordinary_size = BATCH_SIZES
        .choose_weighted(rng, |size| size.1)
        .expect("the weights are positive")
        .0;
    let size = match rng.random::<f64>() < payroll_share {
        true => PAYROLL_BATCH_SIZE,
        false => ordinary_size,
    };
    let outputs = (0..size)
        .map(|index| create_output(key.filter(|_| index == 0), rng))
        .collect();
    SyntheticBatch::new(ShardId(rng.random_range(0..64)), timestamp_ms, outputs)
}

/// Unrelated outputs get random keys, because tag recovery is the work of ingest.
fn list_lookup_keys(batch: &SyntheticBatch, key: Option<&TagSigningKey>) -> Vec<Option<LookupKey>> {
    let outputs = batch.outputs.iter();
    let mut keys =
        Vec::from_iter(outputs.map(|output| output.ephemeral_key.first_chunk().copied()));
    keys[0] = key.map(TagSigningKey::compute_lookup_key).or(keys[0]);
    keys
}

impl Day {
    /// Seals about `output_count` outputs from midnight to midnight, and continues at that rate
    /// until the day is closed.
    pub fn generate(
        genesis: &Arc<Genesis>,
        output_count: u64,
        wallet_count: usize,
    ) -> Result<Self> {
        let rng = &mut ChaCha8Rng::seed_from_u64(output_count);
        let batch_count = (output_count.min(NORMAL_OUTPUT_COUNT) as f64 / MEAN_BATCH_SIZE) as u64;
        let payroll_share = (output_count as f64 / batch_count as f64 - MEAN_BATCH_SIZE)
            / (PAYROLL_BATCH_SIZE as f64 - MEAN_BATCH_SIZE);
        let day = get_tag_period(genesis.timestamp_ms) + 1;
        let get_timestamp_ms =
            |position: u64| day * TAG_PERIOD_MS + position * TAG_PERIOD_MS / batch_count;
        let generate_keys = |_| (0..TAG_KEY_COUNT).map(|_| TagKey(rng.random())).collect();
        let tag_keys: Vec<Vec<_>> = (0..wallet_count).map(generate_keys).collect();
        let paid_keys = tag_keys.iter().flat_map(|keys| &keys[..PAYMENT_COUNT]);
        let positions = sample(rng, batch_count as usize, wallet_count * PAYMENT_COUNT);
        let keys_by_position: HashMap<_, _> = (positions.iter().zip(paid_keys))
            .map(|(position, key)| {
                (
                    position as u64,
                    key.derive_signing_key(genesis.id(), day, 0),
                )
            })
            .collect();

        let mut generated = Self {
            ledger: SyntheticLedger::new(genesis, Geometry::STANDARD),
            network_id: *genesis.id(),
            day,
            cursor: Cursor::FirstLeaf(0),
            tag_keys,
            output_count: 0,
        };
        while generated.ledger.frontier.leaf_count() < batch_count || !generated.is_closed()? {
            let start = generated.ledger.frontier.leaf_count();
            let batches = (start..start + SEAL_BATCH_COUNT)
                .into_par_iter()
                .map(|position| {
                    generate_batch(
                        position,
                        get_timestamp_ms(position),
                        payroll_share,
                        keys_by_position.get(&position),
                    )
                });
            let batches: Vec<_> = batches.collect();
            let day_batches = (start..batch_count).zip(&batches);
            generated.output_count += day_batches
                .map(|(_, batch)| batch.outputs.len() as u64)
                .sum::<u64>();
            let lookup_keys = (start..)
                .zip(&batches)
                .map(|(position, batch)| list_lookup_keys(batch, keys_by_position.get(&position)));
            let (time_ms, lookup_keys) = (
                get_timestamp_ms(start + SEAL_BATCH_COUNT),
                lookup_keys.collect(),
            );
            (generated.ledger).seal_with_keys(time_ms, batches, Some(lookup_keys));
            // The cache holds every table, so a second copy of the outputs would only take memory.
            generated.ledger.operators.source.clear();
        }
        Ok(generated)
    }

    /// Reading the manifest also builds its tag tables.
    fn is_closed(&self) -> Result<bool> {
        let exchange = ManifestExchange::new(
            Scope::ClosedDays(self.cursor),
            ShardId(0),
            &self.ledger.frontier,
        );
        let manifest =
            self.ledger
                .operators
                .run_exchange(0, exchange, &mut rand::rng(), |_, _| {})?;
        Ok(manifest
            .tag_tables()
            .iter()
            .any(|table| table.days == [self.day]))
    }
}
