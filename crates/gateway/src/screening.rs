//! Verifies proofs at the gateway while a shard receives a flood of invalid ones.
//!
//! Nodes refuse a connection that sends many invalid proofs, and all clients of a gateway share its
//! connections. Verifying everything would cost a gateway as much as one node of every shard, so it
//! verifies a shard's submissions only while the flood lasts.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardnote_api::service::count_invalid_results;
use shardnote_api::{SubmitError, SubmitErrorCode, SubmitResult};
use shardnote_proof::Verifier;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::transaction::Transaction;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// This many `Invalid` answers within one epoch are a flood.
const FLOOD_THRESHOLD: usize = 20;
const SCREENING_EPOCHS: u32 = 30;

/// The screen of one shard.
pub struct ProofScreen {
    /// `None` if the genesis has no usable verifying keys.
    verifier: Option<Arc<Verifier>>,
    /// Shared by all shards.
    workers: Arc<Semaphore>,
    epoch: Duration,
    detector: Mutex<FloodDetector>,
}

#[derive(Default)]
struct FloodDetector {
    window_end: Option<Instant>,
    invalid_count: usize,
    screening_end: Option<Instant>,
}

impl ProofScreen {
    pub fn new(genesis: &Genesis) -> Self {
        let verifier = Verifier::new(genesis)
            .inspect_err(|error| tracing::warn!(%error, "the gateway cannot screen proofs"));
        // The other cores keep following the chains and serving reads.
        let worker_count =
            std::thread::available_parallelism().map_or(1, |count| count.get().div_ceil(2));
        Self {
            verifier: verifier.ok().map(Arc::new),
            workers: Arc::new(Semaphore::new(worker_count)),
            epoch: Duration::from_millis(genesis.timing.epoch_ms),
            detector: Mutex::default(),
        }
    }

    /// Returns a screen with the same workers and a flood detector of its own.
    pub fn clone_for_shard(&self) -> Self {
        Self {
            verifier: self.verifier.clone(),
            workers: self.workers.clone(),
            epoch: self.epoch,
            detector: Mutex::default(),
        }
    }

    pub fn record_invalid_answers(&self, invalid_count: usize) {
        let mut detector = self.detector.lock().expect("no update panics");
        let now = Instant::now();
        if detector.window_end < Some(now) {
            (detector.window_end, detector.invalid_count) = (Some(now + self.epoch), 0);
        }
        detector.invalid_count += invalid_count;
        if detector.invalid_count >= FLOOD_THRESHOLD {
            detector.screening_end = Some(now + self.epoch * SCREENING_EPOCHS);
        }
    }

    /// Returns `transactions` with a result for each. Without a flood, all results are `Ok`.
    pub async fn check_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> (Arc<[Transaction]>, Vec<SubmitResult>) {
        let transactions: Arc<[Transaction]> = transactions.into();
        let is_flooded = self
            .detector
            .lock()
            .expect("no update panics")
            .screening_end
            > Some(Instant::now());
        let results = match self.verifier.clone().filter(|_| is_flooded) {
            None => vec![Ok(()); transactions.len()],
            Some(verifier) => self
                .verify_transactions(verifier, transactions.clone())
                .await
                .unwrap_or_else(|| {
                    vec![
                        Err(SubmitError::new(
                            SubmitErrorCode::Overloaded,
                            "the gateway's proof verification is saturated"
                        ));
                        transactions.len()
                    ]
                }),
        };
        self.record_invalid_answers(count_invalid_results(&results));
        (transactions, results)
    }

    /// Returns `None` if no worker becomes free within an epoch.
    async fn verify_transactions(
        &self,
        verifier: Arc<Verifier>,
        transactions: Arc<[Transaction]>,
    ) -> Option<Vec<SubmitResult>> {
        let _worker = timeout(self.epoch, self.workers.acquire()).await.ok()?;
        let verify = move || {
            let results = verifier.verify_transactions(&transactions.iter().collect::<Vec<_>>());
            results
                .into_iter()
                .map(|result| {
                    result.map_err(|error| SubmitError::new(SubmitErrorCode::Invalid, error))
                })
                .collect()
        };
        tokio::task::spawn_blocking(verify).await.ok()
    }
}
