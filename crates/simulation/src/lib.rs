//! A deterministic simulation of the production nodes of all three tiers under faults.
//!
//! Everything in a run follows from its seed. Notes, ciphertexts, signatures and the verifier are
//! real; proofs are simulated. `docs/simulation.md` describes a run and its checks.

mod adversary;
mod censor;
mod fault;
mod forgery;
mod health;
pub mod network;
mod nodes;
mod replicas;
mod run;
mod scenario;
mod votes;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::Serialize;
use shardnote_load::simulator::Simulator;
use shardnote_proof::ProvingKey;
use shardnote_protocol::{genesis::CircuitKeys, verdict_cache::run_with_cache};
use tracing::subscriber::{NoSubscriber, set_default};

/// The options of `shardnote-bench simulate`.
#[derive(Clone, Debug, clap::Args)]
pub struct SimulationOptions {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    pub seed_count: u64,
    /// The simulated seconds of payments and faults in each run. Funding and recovery are extra.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// How many seeds run at once; 0 means one for each core.
    #[arg(long, default_value_t = 0)]
    pub thread_count: usize,
    /// Pass the logs of the simulated nodes to the log filter.
    #[arg(long)]
    pub node_logs: bool,
    /// Replace the random faults with 3 stalling leaders in every committee.
    #[arg(long)]
    pub stalling_leaders: bool,
    /// Replace the random faults with 3 nodes in every committee that withhold all they can, and
    /// that propose late, empty or partly withheld blocks.
    #[arg(long, conflicts_with = "stalling_leaders")]
    pub censoring_leaders: bool,
    /// Replace the random faults with 3 stopped nodes and a slow one in every committee.
    #[arg(long, conflicts_with_all = ["stalling_leaders", "censoring_leaders"])]
    pub slow_seats: bool,
}

/// The circuit keys and their trapdoor, which all runs share.
pub struct Setup {
    pub simulator: Arc<Simulator>,
    pub circuits: [CircuitKeys; 3],
}

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeedResult {
    /// A digest of every scheduling decision, random number and storage operation of the run.
    pub fingerprint: String,
    /// How often each fault, attack and outcome occurred.
    pub counts: BTreeMap<String, u64>,
    /// The slowest settlement among the transfers whose committees were healthy.
    pub max_settlement_ms: u32,
    pub violations: Vec<String>,
}

/// The result of all runs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SimulationResult {
    pub seed_count: u64,
    /// The sums of [`SeedResult::counts`].
    pub counts: BTreeMap<String, u64>,
    /// The slowest settlement among the transfers whose committees were healthy.
    pub max_settlement_ms: u32,
    pub failed_seeds: Vec<u64>,
    /// Each starts with its seed.
    pub violations: Vec<String>,
}

impl Setup {
    /// Runs a setup from a fixed seed.
    pub fn generate() -> Self {
        let (simulator, keys) = Simulator::generate(&mut ChaCha20Rng::seed_from_u64(0));
        Self {
            simulator: Arc::new(simulator),
            circuits: keys.each_ref().map(ProvingKey::to_circuit_keys),
        }
    }

    /// Simulates one seed on the calling thread. A panic of a node is a violation.
    pub fn simulate_seed(&self, seed: u64, options: &SimulationOptions) -> SeedResult {
        let _span = tracing::error_span!("simulation", seed).entered();
        let result = run_with_cache(|| {
            catch_unwind(AssertUnwindSafe(|| run::run_seed(self, seed, options)))
        });
        result.unwrap_or_else(|payload| {
            let message = (payload.downcast_ref::<String>().map(String::as_str))
                .or_else(|| payload.downcast_ref::<&str>().copied());
            SeedResult {
                violations: vec![format!("panic: {}", message.unwrap_or("no message"))],
                ..SeedResult::default()
            }
        })
    }

    /// Simulates the seeds of `options` in parallel.
    pub fn simulate_seeds(&self, options: &SimulationOptions) -> anyhow::Result<SimulationResult> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(options.thread_count);
        let seeds = options.first_seed..options.first_seed.saturating_add(options.seed_count);
        let simulate = |seed| {
            let log_guard = (!options.node_logs).then(|| set_default(NoSubscriber::new()));
            let result = self.simulate_seed(seed, options);
            drop(log_guard);
            let (max_settlement_ms, violations) = (result.max_settlement_ms, &result.violations);
            eprintln!(
                "seed={seed} max_settlement_ms={max_settlement_ms} violations={violations:?}"
            );
            (seed, result)
        };
        // Seeds are handed out one at a time, because their costs differ.
        let mut results: Vec<_> =
            (pool.build()?).install(|| seeds.par_bridge().map(simulate).collect());
        results.sort_by_key(|(seed, _)| *seed);
        let mut total = SimulationResult::default();
        for (seed, result) in results {
            total.seed_count += 1;
            total.max_settlement_ms = total.max_settlement_ms.max(result.max_settlement_ms);
            for (name, count) in result.counts {
                *total.counts.entry(name).or_default() += count;
            }
            (total.failed_seeds).extend((!result.violations.is_empty()).then_some(seed));
            let violations = result.violations.iter();
            (total.violations).extend(violations.map(|line| format!("seed={seed}: {line}")));
        }
        Ok(total)
    }
}
