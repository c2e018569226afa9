//! `shardnote-bench store`: one shard's nullifier store alone, at the size of many years.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use shardnote_command::output::print_progress;
use shardnote_store::{Durability, FjallStore, Store, StoreReader, Table, WriteBatch};

/// The nullifiers of one block of a shard at about 2,000 transfers/s.
const BATCH_KEY_COUNT: usize = 256;

/// The arguments of `shardnote-bench store`.
#[derive(Args)]
pub struct StoreCommand {
    /// The nullifiers to load first; each takes 38 bytes of disk
    #[arg(long = "nullifiers", value_name = "N")]
    nullifier_count: u32,
    /// How long to check and insert new ones, as fast as the store allows
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Where to create the temporary store
    #[arg(long = "dir", default_value = ".")]
    directory: PathBuf,
}

impl StoreCommand {
    /// Runs the benchmark and returns the report.
    pub fn run(self) -> Result<Value> {
        let directory = tempfile::tempdir_in(&self.directory)?;
        let store = FjallStore::open(directory.path())?;
        let interval_size = u64::MAX / u64::from(self.nullifier_count.max(1));
        let create_loaded_key = |index: u64| create_key(index * interval_size, index);
        print_progress("Loading the store");
        let start = Instant::now();
        let mut entries =
            (0..self.nullifier_count.into()).map(|index| (create_loaded_key(index), Vec::new()));
        store.ingest_aged_state(self.nullifier_count.into(), &mut entries)?;
        let load_seconds = start.elapsed().as_secs_f64();
        let loaded_levels = store.list_state_levels();

        print_progress("Checking and inserting");
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let (start, mut batch_times) = (Instant::now(), Vec::new());
        while start.elapsed() < Duration::from_secs(self.seconds) {
            let (batch_start, mut batch) = (Instant::now(), WriteBatch::new());
            for _ in 0..BATCH_KEY_COUNT {
                let key = create_key(rng.random(), rng.random());
                ensure!(
                    store.get(Table::State, &key)?.is_none(),
                    "the store holds a key that was never inserted"
                );
                batch.put(Table::State, key, []);
            }
            if self.nullifier_count > 0 {
                let key = create_loaded_key(rng.random_range(0..self.nullifier_count.into()));
                ensure!(
                    store.get(Table::State, &key)?.is_some(),
                    "the store has lost a loaded key"
                );
            }
            store.write(batch, Durability::Synced)?;
            batch_times.push(batch_start.elapsed());
        }
        let inserted_count = batch_times.len() * BATCH_KEY_COUNT;
        batch_times.sort();
        let get_percentile_ms = |percent: usize| {
            batch_times[(batch_times.len() - 1) * percent / 100].as_secs_f64() * 1000.0
        };
        let levels = store.list_state_levels();
        let (files, bottom_files) = (levels.concat(), loaded_levels.last().into_iter().flatten());
        let rewritten_files = bottom_files.filter(|file| !files.contains(file));
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        Ok(json!({
            "load_seconds": load_seconds,
            "inserted_count": inserted_count,
            "keys_per_second": inserted_count as f64 / start.elapsed().as_secs_f64(),
            "batch_p50_ms": get_percentile_ms(50),
            "batch_p99_ms": get_percentile_ms(99),
            "batch_max_ms": get_percentile_ms(100),
            "loaded_table_count": loaded_levels.concat().len(),
            "loaded_level_table_counts": loaded_levels.iter().map(Vec::len).collect::<Vec<_>>(),
            "final_level_table_counts": levels.iter().map(Vec::len).collect::<Vec<_>>(),
            // Of the bottom level only.
            "rewritten_table_count": rewritten_files.clone().count(),
            "rewritten_entry_count": rewritten_files.map(|file| file.entry_count).sum::<u64>(),
            "peak_memory": status.lines().find_map(|line| line.strip_prefix("VmHWM:")).map(str::trim),
        }))
    }
}

/// Returns a key of a nullifier's length that sorts by `order`.
fn create_key(order: u64, filler: u64) -> Vec<u8> {
    [
        &b"n"[..],
        &order.to_be_bytes(),
        &filler.to_le_bytes().repeat(3),
    ]
    .concat()
}
