//! Measures the disk growth of each role and the cost of a backfill, and extrapolates them to a year.

mod model;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use nix::time::ClockId;
use serde::Serialize;
use shardnote_api::proto::Payload;
use shardnote_command::output::print_progress;
use shardnote_history::{History, HistoryOptions, MemoryFiles};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::encoding::get_encoded_size;
use shardnote_protocol::pruning::PRUNING_AGE_EPOCHS;

use self::model::NetworkModel;

const SECONDS_PER_YEAR: f64 = 365.0 * 86_400.0;
/// A range is pruned only below this many later blocks.
const LATER_BLOCK_COUNT: usize = 256;

/// The options of `shardnote-bench history`.
#[derive(Args)]
pub struct HistoryCommand {
    /// Each zone has 8 shards
    #[arg(long = "zones", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=16))]
    zone_count: u8,
    /// The load of each shard
    #[arg(long, default_value_t = 15_625_000, value_parser = clap::value_parser!(u32).range(1_000_000..=100_000_000))]
    shard_transfers_per_year: u32,
    /// The modelled time
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(20..=3600))]
    seconds: u32,
}

/// What a year of history costs one node or gateway.
#[derive(Default, Serialize)]
pub struct YearlyCost {
    /// The files if they were never pruned.
    whole_gb: f64,
    pruned_gb: f64,
    /// What a node downloads from its peers.
    backfill_plain_gb: f64,
    /// What a gateway downloads.
    backfill_compressed_gb: f64,
    /// Decoding, verifying and storing the fetched frames.
    backfill_insert_cpu_hours: f64,
    /// Turning them into range files.
    backfill_rewrite_cpu_hours: f64,
}

/// The history of one chain, whose first range holds exactly the blocks of the modelled time.
struct MeasuredHistory {
    files: Arc<MemoryFiles>,
    history: Arc<History>,
    committees: CommitteeTracker,
}

impl HistoryCommand {
    /// Returns the costs by role.
    pub fn run(self) -> Result<BTreeMap<&'static str, YearlyCost>> {
        let shard_count = 8 * self.zone_count;
        let yearly_transfer_count =
            f64::from(self.shard_transfers_per_year) * f64::from(shard_count);
        let mut model = NetworkModel::new(shard_count, self.zone_count);
        print_progress("Building the blocks");
        model.run_load(
            1000 * u64::from(self.seconds),
            yearly_transfer_count / SECONDS_PER_YEAR,
        )?;
        let genesis = model.ledger.network.genesis.clone();
        model.ledger.now_ms += (PRUNING_AGE_EPOCHS + 1) * genesis.timing.epoch_ms;
        print_progress("Storing, pruning and backfilling them");
        let year_ratio = yearly_transfer_count / model.transfer_count.max(1) as f64;
        let mut costs = BTreeMap::<_, YearlyCost>::new();
        for chain in genesis.list_chains() {
            let cost = measure_chain(&mut model, chain)?;
            let node_role = match chain {
                ChainId::Shard(_) => ("shard_node", shard_count),
                ChainId::Zone(_) => ("zone_node", self.zone_count),
                ChainId::Root => ("root_node", 1),
            };
            for (role, chain_count) in [node_role, ("gateway", 1)] {
                costs
                    .entry(role)
                    .or_default()
                    .add_scaled(&cost, year_ratio / f64::from(chain_count));
            }
        }
        Ok(costs)
    }
}

impl YearlyCost {
    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.whole_gb += factor * other.whole_gb;
        self.pruned_gb += factor * other.pruned_gb;
        self.backfill_plain_gb += factor * other.backfill_plain_gb;
        self.backfill_compressed_gb += factor * other.backfill_compressed_gb;
        self.backfill_insert_cpu_hours += factor * other.backfill_insert_cpu_hours;
        self.backfill_rewrite_cpu_hours += factor * other.backfill_rewrite_cpu_hours;
    }
}

/// Returns the cost of the modelled time on `chain`.
fn measure_chain(model: &mut NetworkModel, chain: ChainId) -> Result<YearlyCost> {
    let block_count = model.proofs[&chain].len() as u64;
    for _ in 0..LATER_BLOCK_COUNT {
        model.finalize_block(chain, |_| Ok(()))?;
    }
    let (genesis, now_ms) = (&model.ledger.network.genesis, model.ledger.now_ms);
    let options = HistoryOptions {
        min_active_epoch_count: 0,
        ..HistoryOptions::new(NonZeroU32::new(block_count as u32))
    };
    let store_blocks = |skipped_count: u64| -> Result<MeasuredHistory> {
        let files = Arc::new(MemoryFiles::default());
        let history = History::open(files.clone(), genesis.clone(), chain, options)?;
        let certificates = model.proofs[&chain]
            .iter()
            .map(|proof| Some(&proof.certificate));
        let blocks = model.ledger.chains[&chain].blocks[1..]
            .iter()
            .zip(certificates);
        history.append_blocks(blocks.skip(skipped_count as usize))?;
        Ok(MeasuredHistory {
            files,
            history,
            committees: model.ledger.committees.clone(),
        })
    };
    let (source, copy) = (store_blocks(0)?, store_blocks(block_count)?);
    let mut cost = YearlyCost {
        whole_gb: source.rewrite_range(0, "whole")?,
        pruned_gb: source.rewrite_range(now_ms, "pruned")?,
        ..YearlyCost::default()
    };
    while let Some(gap) = copy.history.list_gaps(1..block_count + 1).pop() {
        let frame = source.history.read_frame(gap.clone());
        let message = Payload::from_frame(&frame);
        cost.backfill_plain_gb += get_encoded_size(&frame) as f64 / 1e9;
        cost.backfill_compressed_gb += message.data.len() as f64 / 1e9;
        let start_hours = read_cpu_hours()?;
        copy.history
            .insert_frame(gap, message.decode_frame()?, &copy.committees, now_ms)?;
        cost.backfill_insert_cpu_hours += read_cpu_hours()? - start_hours;
    }
    let start_hours = read_cpu_hours()?;
    copy.rewrite_range(now_ms, "pruned")?;
    cost.backfill_rewrite_cpu_hours = read_cpu_hours()? - start_hours;
    for whole in &model.ledger.chains[&chain].blocks[1..=block_count as usize] {
        let height = whole.header.height;
        let is_equal = copy.history.read_block(height).is_some_and(|block| {
            block.header == whole.header && block.body.transactions() == whole.body.transactions()
        });
        ensure!(
            is_equal,
            "the backfilled block of chain={chain} at height={height} differs"
        );
    }
    Ok(cost)
}

impl MeasuredHistory {
    /// Rewrites the first range at the Unix time `now_ms`, and returns the GB of its new file.
    fn rewrite_range(&self, now_ms: u64, extension: &str) -> Result<f64> {
        self.history.rewrite_ranges(&self.committees, now_ms)?;
        let mut files = Vec::new();
        self.files
            .modify_files(|name, contents| files.push((name.to_owned(), contents.len())));
        let (name, size) = &files[0];
        ensure!(
            name.ends_with(extension),
            "file={name} does not have extension={extension}"
        );
        Ok(*size as f64 / 1e9)
    }
}

fn read_cpu_hours() -> Result<f64> {
    Ok(Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now()?).as_secs_f64() / 3600.0)
}
