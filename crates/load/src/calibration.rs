//! Times the real prover, so that simulated proofs are submitted as late as real ones.

use std::time::Instant;

use anyhow::Result;
use shardnote_proof::{KEY_DIRECTORY_NAME, read_key_file, sample::SpendScenario};
use shardnote_protocol::transaction::Shape;

use crate::network::BenchmarkNetwork;

/// The cores of a payer's device.
const PROVER_THREAD_COUNT: usize = 4;

/// Returns the time of one real proof of `shape`.
pub(crate) fn measure_proving_delay_ms(network: &BenchmarkNetwork, shape: Shape) -> Result<u64> {
    let genesis = &network.network.genesis;
    let key = read_key_file(&network.directory.join(KEY_DIRECTORY_NAME), genesis, shape)?;
    let transaction = SpendScenario::new(shape).build(genesis, &mut rand::rng());
    let builder = rayon::ThreadPoolBuilder::new().num_threads(PROVER_THREAD_COUNT);
    builder.build()?.install(|| {
        let start_time = Instant::now();
        key.prove(&transaction.witness, &mut rand::rng())?;
        Ok(start_time.elapsed().as_millis() as u64)
    })
}
