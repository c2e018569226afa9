//! Generates the tables of closed days. Other members' outputs have random ciphertexts.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, index::sample},
};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardnote_pir::{
    Cursor, ManifestExchange, Scope,
    testing::{SyntheticBatch, create_output},
};
use shardnote_protocol::{
    chain::ShardId,
    encryption::CompactOutput,
    genesis::Genesis,
    request::{TAG_PERIOD_MS, get_tag_period},
    testing::TestNetwork,
};

use super::{NORMAL_OUTPUT_COUNT, gateway::TableGateway};

/// The sizes of ordinary batches with their percentages: a shard has 0.5 transactions a second.
const BATCH_SIZES: [(usize, u32); 3] = [(2, 85), (4, 13), (16, 2)];
const MEAN_BATCH_SIZE: f64 = 2.54;
/// The batches that carry the outputs beyond a normal day's: 11 payout transactions.
const PAYROLL_BATCH_SIZE: usize = 176;
const SEAL_BATCH_COUNT: u64 = 4096;

/// A ledger of 64 shards that grows by whole days.
pub(super) struct DayLedger {
    pub genesis: Arc<Genesis>,
    pub gateway: Arc<TableGateway>,
}

fn generate_batch(
    position: u64,
    timestamp_ms: u64,
    payroll_share: f64,
    payment: Option<&CompactOutput>,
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
    let others = std::iter::repeat_with(|| create_output(None, rng));
    let outputs = payment
        .cloned()
        .into_iter()
        .chain(others)
        .take(size)
        .collect();
    SyntheticBatch::new(ShardId(rng.random_range(0..64)), timestamp_ms, outputs)
}

impl DayLedger {
    /// Starts so late after midnight that no output is listed under the previous day.
    pub fn new() -> Self {
        let network = TestNetwork::new(1, 64, 8);
        let (genesis, gateway) = (Arc::clone(&network.genesis), TableGateway::new(network));
        let midnight_ms = (get_tag_period(genesis.timestamp_ms) + 1) * TAG_PERIOD_MS;
        gateway.seal_batches(midnight_ms + genesis.timing.anchor_window_ms, Vec::new());
        Self { genesis, gateway }
    }

    /// Returns the day that [`Self::close_day`] fills next.
    pub fn get_open_day(&self) -> u64 {
        get_tag_period(self.gateway.read_ledger().timestamp_ms)
    }

    /// Seals about `output_count` outputs until midnight, with `payments` among them in order, and
    /// continues at that rate until the day is closed. Returns the exact output count.
    pub fn close_day(&self, output_count: u64, payments: Vec<CompactOutput>) -> Result<u64> {
        let rng = &mut ChaCha8Rng::seed_from_u64(output_count);
        let batch_count = (output_count.min(NORMAL_OUTPUT_COUNT) as f64 / MEAN_BATCH_SIZE) as u64;
        let payroll_share = (output_count as f64 / batch_count as f64 - MEAN_BATCH_SIZE)
            / (PAYROLL_BATCH_SIZE as f64 - MEAN_BATCH_SIZE);
        let (day, first_position) = (
            self.get_open_day(),
            self.gateway.read_ledger().frontier.leaf_count(),
        );
        let start_ms = self.gateway.read_ledger().timestamp_ms;
        let get_timestamp_ms =
            |index: u64| start_ms + index * ((day + 1) * TAG_PERIOD_MS - start_ms) / batch_count;
        let mut indexes = sample(rng, batch_count as usize, payments.len()).into_vec();
        indexes.sort_unstable();
        let payments: HashMap<_, _> = indexes.into_iter().zip(payments).collect();
        let (mut start, mut sealed_output_count) = (0, 0);
        while start < batch_count || !self.is_closed(day)? {
            let batches = (start..start + SEAL_BATCH_COUNT)
                .into_par_iter()
                .map(|index| {
                    generate_batch(
                        first_position + index,
                        get_timestamp_ms(index),
                        payroll_share,
                        payments.get(&(index as usize)),
                    )
                });
            let batches: Vec<_> = batches.collect();
            let day_batches = (start..batch_count).zip(&batches);
            sealed_output_count += day_batches
                .map(|(_, batch)| batch.outputs.len() as u64)
                .sum::<u64>();
            start += SEAL_BATCH_COUNT;
            self.gateway.seal_batches(get_timestamp_ms(start), batches);
        }
        Ok(sealed_output_count)
    }

    /// Reading the manifest also builds its tag tables.
    fn is_closed(&self, day: u64) -> Result<bool> {
        let ledger = self.gateway.read_ledger();
        let exchange = ManifestExchange::new(
            Scope::ClosedDays(Cursor::from_first_day(day)),
            ShardId(0),
            &ledger.frontier,
        );
        let manifest = ledger
            .operators
            .run_exchange(0, exchange, &mut rand::rng(), |_, _| {})?;
        Ok(manifest
            .tag_tables()
            .iter()
            .any(|table| table.days == [day]))
    }
}
