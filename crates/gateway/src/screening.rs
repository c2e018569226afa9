//! Verifies proofs at the gateway while a shard receives a flood of invalid ones.
//!
//! Verifying everything would cost a gateway as much as one node of every shard, so it verifies a
//! shard's submissions only while a flood lasts. Nodes give an operator one budget of invalid proofs
//! for unscreened submissions and one for screened ones. Its clients can exhaust only the first, and
//! the gateway then screens what the nodes have refused and submits it again.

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

    /// Starts screening at once, because a node has refused further unscreened submissions.
    pub fn start_screening(&self) {
        self.record_invalid_answers(FLOOD_THRESHOLD);
    }

    pub fn is_screening(&self) -> bool {
        self.detector
            .lock()
            .expect("no update panics")
            .screening_end
            > Some(Instant::now())
    }

    /// Returns a result for each of `transactions`.
    pub async fn check_transactions(&self, transactions: &Arc<[Transaction]>) -> Vec<SubmitResult> {
        let Some(verifier) = self.verifier.clone() else {
            return vec![Ok(()); transactions.len()];
        };
        let Some(results) = self
            .verify_transactions(verifier, transactions.clone())
            .await
        else {
            let detail = "the gateway's proof verification is saturated";
            let refusal = SubmitError::from_limit("screening_workers", detail);
            return vec![Err(refusal); transactions.len()];
        };
        self.record_invalid_answers(count_invalid_results(&results));
        results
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
