//! Drives the production block builders of all chains with modelled timing.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardnote_ledger::{BlockBuilder, LedgerError, SealCondition, testing::TestLedger};
use shardnote_protocol::block::{Block, Body, ShardReport};
use shardnote_protocol::certificate::HeaderProof;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::testing::TestNetwork;

/// The intervals of a node's timing policy at 1 s epochs.
const BLOCK_INTERVAL_MS: u64 = 60;
const STATUS_BLOCK_INTERVAL_MS: u64 = 500;
/// From a block's timestamp until another chain's leader can cite it.
const DELIVERY_DELAY_MS: u64 = 40;
/// Each chain looks for work after a random pause of up to this long, so timestamps are irregular.
const MAX_STEP_MS: u64 = 20;

/// A network whose members pay at random times. Every block has its own certificate.
pub(super) struct NetworkModel {
    pub ledger: TestLedger,
    /// By height, from 1.
    pub proofs: BTreeMap<ChainId, Vec<Arc<HeaderProof>>>,
    pub transfer_count: u64,
    rng: ChaCha8Rng,
}

impl NetworkModel {
    pub fn new(shard_count: u8, zone_count: u8) -> Self {
        Self {
            ledger: TestLedger::new(TestNetwork::new(1, shard_count, zone_count)),
            proofs: BTreeMap::new(),
            transfer_count: 0,
            rng: ChaCha8Rng::seed_from_u64(1),
        }
    }

    /// Lets `duration_ms` pass, with Poisson arrivals of `transfers_per_second` over all shards.
    pub fn run_load(&mut self, duration_ms: u64, transfers_per_second: f64) -> Result<()> {
        let genesis = self.ledger.network.genesis.clone();
        let mean_gap_ms = 1000.0 * genesis.shards.len() as f64 / transfers_per_second;
        let draw_gap_ms = |rng: &mut ChaCha8Rng| -mean_gap_ms * (1.0 - rng.random::<f64>()).ln();
        let start_ms = self.ledger.now_ms;
        // For each chain, the times of its next step and of its next transfer.
        let mut schedule = Vec::from_iter(
            genesis
                .list_chains()
                .map(|chain| (chain, 1, draw_gap_ms(&mut self.rng))),
        );
        for elapsed_ms in 1..=duration_ms {
            self.ledger.now_ms = start_ms + elapsed_ms;
            for (chain, step_ms, arrival_ms) in &mut schedule {
                if *step_ms > elapsed_ms {
                    continue;
                }
                *step_ms += self.rng.random_range(1..=MAX_STEP_MS);
                match *chain {
                    chain if self.get_head_age_ms(chain) < BLOCK_INTERVAL_MS => {}
                    ChainId::Shard(shard) => {
                        let mut transfer_count = 0;
                        while *arrival_ms <= elapsed_ms as f64 {
                            *arrival_ms += draw_gap_ms(&mut self.rng);
                            transfer_count += 1;
                        }
                        self.advance_shard(shard, transfer_count)?;
                    }
                    ChainId::Zone(_) => self.advance_zone(*chain)?,
                    ChainId::Root => self.advance_root()?,
                }
            }
        }
        Ok(())
    }

    pub fn finalize_block(
        &mut self,
        chain: ChainId,
        fill: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), LedgerError>,
    ) -> Result<()> {
        let executed = self.ledger.build_block(chain, fill)?;
        let proof = self.ledger.certify_block(&executed.block);
        self.proofs.entry(chain).or_default().push(proof);
        self.ledger.finalize_block(executed);
        Ok(())
    }

    /// A shard makes a block for each transfer and each seal.
    fn advance_shard(&mut self, shard: ShardId, transfer_count: u64) -> Result<()> {
        let chain = ChainId::Shard(shard);
        let header = &self.ledger.chains[&chain].state.header;
        let status = header.shard_status().expect("the chain is a shard");
        let seal = self
            .list_delivered_blocks(ChainId::Root, status.minted_epoch)
            .last();
        let mint = seal.map(|block| self.get_proof(block));
        if mint.is_none() && transfer_count == 0 {
            return Ok(());
        }
        self.transfer_count += transfer_count;
        let transactions = Vec::from_iter((0..transfer_count).map(|index| {
            let debit_amount = (status.batch_count + index == 0).then_some(100_000);
            Arc::new(
                self.ledger
                    .generate_transaction(shard, debit_amount, &mut self.rng),
            )
        }));
        self.finalize_block(chain, |builder| {
            mint.iter().try_for_each(|proof| builder.set_mint(proof))?;
            transactions
                .iter()
                .try_for_each(|transaction| builder.add_transaction(transaction))
        })
    }

    /// A zone makes a block for each batch, and twice in an epoch for statuses alone.
    fn advance_zone(&mut self, zone: ChainId) -> Result<()> {
        let blocks = self.list_reported_blocks(zone);
        let is_status_due =
            !blocks.is_empty() && self.get_head_age_ms(zone) >= STATUS_BLOCK_INTERVAL_MS;
        if !is_status_due && !blocks.iter().any(|block| has_batch(block)) {
            return Ok(());
        }
        let reports = Vec::from_iter(blocks.into_iter().filter_map(|block| {
            let Body::Shard(body) = &block.body else {
                return None;
            };
            Some(Arc::new(ShardReport {
                proof: HeaderProof::clone(&self.get_proof(block)),
                outputs: body.collect_outputs(),
            }))
        }));
        self.finalize_block(zone, |builder| {
            reports
                .iter()
                .try_for_each(|report| builder.add_shard_report(report))
        })
    }

    /// The root seals as early as rule SEAL-1 allows.
    fn advance_root(&mut self) -> Result<()> {
        let (blocks, epoch_ms) = (
            self.list_reported_blocks(ChainId::Root),
            self.ledger.network.genesis.timing.epoch_ms,
        );
        let summaries = blocks
            .iter()
            .filter_map(|block| block.header.zone_summary());
        let batches = summaries.flat_map(|summary| &summary.batches);
        let is_due = match SealCondition::from_batches(epoch_ms, batches) {
            Some(SealCondition::Aged { from_ms }) => self.ledger.now_ms >= from_ms,
            condition => condition.is_some(),
        };
        if !is_due && self.get_head_age_ms(ChainId::Root) < epoch_ms {
            return Ok(());
        }
        let proofs = Vec::from_iter(blocks.into_iter().map(|block| self.get_proof(block)));
        self.finalize_block(ChainId::Root, |builder| {
            proofs
                .iter()
                .try_for_each(|proof| builder.add_zone_report(proof))
        })
    }

    /// Returns each child's unreported blocks that have a batch, and its newest one.
    fn list_reported_blocks(&self, parent: ChainId) -> Vec<&Block> {
        let children = self.ledger.chains[&parent].state.children().iter();
        let runs = children.filter_map(|child| {
            self.list_delivered_blocks(child.chain, child.height)
                .split_last()
        });
        runs.flat_map(|(last, earlier)| {
            earlier
                .iter()
                .filter(|block| has_batch(block))
                .chain([last])
        })
        .collect()
    }

    fn list_delivered_blocks(&self, chain: ChainId, known_height: u64) -> &[Block] {
        let blocks = &self.ledger.chains[&chain].blocks[known_height as usize + 1..];
        let is_delivered = |block: &Block| {
            block.header.context.timestamp_ms + DELIVERY_DELAY_MS <= self.ledger.now_ms
        };
        &blocks[..blocks.partition_point(is_delivered)]
    }

    fn get_proof(&self, block: &Block) -> Arc<HeaderProof> {
        self.proofs[&block.header.chain][block.header.height as usize - 1].clone()
    }

    fn get_head_age_ms(&self, chain: ChainId) -> u64 {
        self.ledger.now_ms - self.ledger.chains[&chain].state.header.context.timestamp_ms
    }
}

fn has_batch(Block { header, .. }: &Block) -> bool {
    header.batch_header().is_some()
        || header
            .zone_summary()
            .is_some_and(|summary| !summary.batches.is_empty())
}
