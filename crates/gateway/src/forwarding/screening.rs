//! Verifies proofs at the gateway while a shard receives a flood of invalid ones.
//!
//! Verifying everything would cost a gateway as much as one node of every shard, so it verifies a
//! shard's submissions only while a flood lasts. Nodes give an operator one budget of invalid proofs
//! for unscreened submissions and one for screened ones. Its clients can exhaust only the first, and
//! the gateway then screens what the nodes have refused and submits it again.

use std::sync::{Arc, Mutex};

use shardnote_api::service::count_invalid_results;
use shardnote_api::{SubmitError, SubmitErrorCode, SubmitResult};
use shardnote_proof::Verifier;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::transaction::Transaction;
use tokio::sync::Semaphore;

use super::io::{ForwardingIo, await_until};

/// This many `Invalid` answers within one epoch are a flood.
const FLOOD_THRESHOLD: usize = 20;
const SCREENING_EPOCHS: u64 = 30;

/// The screen of one shard.
pub struct ProofScreen {
    /// `None` if the genesis has no usable verifying keys.
    verifier: Option<Arc<Verifier>>,
    /// Shared by all shards.
    workers: Arc<Semaphore>,
    epoch_ms: u64,
    detector: Mutex<FloodDetector>,
}

#[derive(Default)]
struct FloodDetector {
    window_end_ms: u64,
    invalid_count: usize,
    screening_end_ms: u64,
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
            epoch_ms: genesis.timing.epoch_ms,
            detector: Mutex::default(),
        }
    }

    /// Returns a screen with the same workers and a flood detector of its own.
    pub fn clone_for_shard(&self) -> Self {
        Self {
            verifier: self.verifier.clone(),
            workers: self.workers.clone(),
            epoch_ms: self.epoch_ms,
            detector: Mutex::default(),
        }
    }

    /// Starts or extends the screening after many `Invalid` answers, and at once if a node refuses
    /// further unscreened submissions.
    pub(super) fn record_answers(&self, answers: &[SubmitResult], now_ms: u64) {
        let mut detector = self.detector.lock().expect("no update panics");
        if detector.window_end_ms <= now_ms {
            (detector.window_end_ms, detector.invalid_count) = (now_ms + self.epoch_ms, 0);
        }
        detector.invalid_count += count_invalid_results(answers);
        let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
        if detector.invalid_count >= FLOOD_THRESHOLD || errors.any(SubmitError::is_exhausted_budget)
        {
            detector.screening_end_ms = now_ms + self.epoch_ms * SCREENING_EPOCHS;
        }
    }

    pub(super) fn is_screening(&self, now_ms: u64) -> bool {
        let detector = self.detector.lock().expect("no update panics");
        now_ms < detector.screening_end_ms
    }

    /// Returns a result for each of `transactions`.
    pub(super) async fn check_transactions(
        &self,
        io: &impl ForwardingIo,
        transactions: Vec<Arc<Transaction>>,
    ) -> Vec<SubmitResult> {
        let transaction_count = transactions.len();
        let Some(verifier) = self.verifier.clone() else {
            return vec![Ok(()); transaction_count];
        };
        let Some(results) = self.verify_transactions(io, verifier, transactions).await else {
            let detail = "the gateway's proof verification is saturated";
            let refusal = SubmitError::new(SubmitErrorCode::Overloaded, detail);
            return vec![Err(refusal); transaction_count];
        };
        self.record_answers(&results, io.time_ms());
        results
    }

    /// Returns `None` if no worker becomes free within an epoch.
    async fn verify_transactions(
        &self,
        io: &impl ForwardingIo,
        verifier: Arc<Verifier>,
        transactions: Vec<Arc<Transaction>>,
    ) -> Option<Vec<SubmitResult>> {
        let deadline_ms = io.time_ms() + self.epoch_ms;
        let _worker = await_until(io, deadline_ms, self.workers.acquire()).await?;
        let verify = move || {
            let transactions: Vec<_> = transactions.iter().map(Arc::as_ref).collect();
            (verifier.verify_transactions(&transactions).into_iter())
                .map(|result| {
                    result.map_err(|error| SubmitError::new(SubmitErrorCode::Invalid, error))
                })
                .collect()
        };
        io.run_blocking(verify).await
    }
}
