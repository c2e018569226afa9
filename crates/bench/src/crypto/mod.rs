//! Compares proving, verification and scanning with the `orchard` crate on one core.
//!
//! All proofs are real. Both systems run alternately on one thread, and times are CPU time.

mod orchard_system;
mod shardnote_system;

use std::time::Duration;

use anyhow::{Result, ensure};
use nix::time::{ClockId, clock_gettime};
use orchard_system::OrchardSystem;
use serde::Serialize;
use shardnote_system::ShardnoteSystem;

const PROVE_ROUND_COUNT: usize = 5;
const SHORT_ROUND_COUNT: usize = 21;
const VERIFY_BATCH_SIZE: usize = 64;
const SCAN_OUTPUT_COUNT: usize = 512;

/// One system under test. Its transactions have 2 inputs and 2 outputs.
trait System {
    /// Builds, proves and keeps a transaction.
    fn prove_transaction(&mut self) -> Result<()>;

    /// Verifies a batch of [`VERIFY_BATCH_SIZE`] transactions, repeating the kept ones.
    fn verify_batch(&self) -> bool;

    /// Trial-decrypts [`SCAN_OUTPUT_COUNT`] distinct outputs, of which only the first pays the
    /// scanning key, and returns the number that it opened.
    fn scan_outputs(&self) -> usize;
}

/// The result of `shardnote-bench crypto`. A ratio is our median time divided by Orchard's.
#[derive(Debug, Serialize)]
pub struct CryptoReport {
    pub verify_ratio: f64,
    pub prove_ratio: f64,
    pub scan_ratio: f64,
    /// For each transaction of a batch.
    pub verify_us: Comparison,
    pub prove_ms: Comparison,
    /// For each output.
    pub scan_us: Comparison,
}

/// The times of one operation in both systems.
#[derive(Debug, Serialize)]
pub struct Comparison {
    pub shardnote: Spread,
    pub orchard: Spread,
}

/// Summarizes the rounds of one operation.
#[derive(Debug, Serialize)]
pub struct Spread {
    pub min: f64,
    pub median: f64,
    pub max: f64,
}

/// Generates keys on all cores, then measures on one. Takes about a minute.
pub fn run() -> Result<CryptoReport> {
    measure_systems(PROVE_ROUND_COUNT, SHORT_ROUND_COUNT)
}

fn measure_systems(prove_round_count: usize, short_round_count: usize) -> Result<CryptoReport> {
    shardnote_command::output::print_progress("generating keys");
    let (mut shardnote, mut orchard) = (ShardnoteSystem::new()?, OrchardSystem::new()?);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    pool.install(|| {
        #[cfg(target_os = "linux")]
        pin_current_thread()?;
        let systems: &mut [&mut dyn System; 2] = &mut [&mut shardnote, &mut orchard];
        shardnote_command::output::print_progress("proving");
        let prove_ms = compare_systems(systems, prove_round_count, 1e3, |system| {
            system.prove_transaction()
        })?;
        shardnote_command::output::print_progress("verifying and scanning");
        let scale = 1e6 / VERIFY_BATCH_SIZE as f64;
        let verify_us = compare_systems(systems, short_round_count, scale, |system| {
            ensure!(system.verify_batch(), "a batch of real proofs was rejected");
            Ok(())
        })?;
        let scale = 1e6 / SCAN_OUTPUT_COUNT as f64;
        let scan_us = compare_systems(systems, short_round_count, scale, |system| {
            let opened_count = system.scan_outputs();
            ensure!(opened_count == 1, "opened_count={opened_count}; expected 1");
            Ok(())
        })?;
        Ok(CryptoReport {
            verify_ratio: verify_us.ratio(),
            prove_ratio: prove_ms.ratio(),
            scan_ratio: scan_us.ratio(),
            verify_us,
            prove_ms,
            scan_us,
        })
    })
}

/// Times `operation` on both systems in turn. `scale` converts seconds to the reported unit.
fn compare_systems(
    systems: &mut [&mut dyn System; 2],
    round_count: usize,
    scale: f64,
    operation: impl Fn(&mut dyn System) -> Result<()>,
) -> Result<Comparison> {
    let read_cpu_time = || clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from);
    let mut samples = [Vec::new(), Vec::new()];
    for _ in 0..round_count {
        for (system, samples) in systems.iter_mut().zip(&mut samples) {
            let start = read_cpu_time()?;
            operation(*system)?;
            samples.push((read_cpu_time()? - start).as_secs_f64() * scale);
        }
    }
    let [shardnote, orchard] = samples.map(|mut samples| {
        samples.sort_by(f64::total_cmp);
        Spread {
            min: samples[0],
            median: samples[round_count / 2],
            max: samples[round_count - 1],
        }
    });
    Ok(Comparison { shardnote, orchard })
}

#[cfg(target_os = "linux")]
fn pin_current_thread() -> nix::Result<()> {
    use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
    let mut cpu_set = CpuSet::new();
    cpu_set.set(sched_getcpu()?)?;
    sched_setaffinity(nix::unistd::Pid::from_raw(0), &cpu_set)
}

impl Comparison {
    fn ratio(&self) -> f64 {
        self.shardnote.median / self.orchard.median
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_systems_accept_their_proofs_and_find_their_output() {
        let report = serde_json::to_value(measure_systems(1, 1).unwrap()).unwrap();
        for key in ["verify_ratio", "prove_ratio", "scan_ratio"] {
            assert!(report[key].as_f64().unwrap() > 0.0, "{key}");
        }
    }
}
