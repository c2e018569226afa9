//! The verifier behind a cache that admission and voting share.

use super::{pool::MAX_POOL_SIZE, recent::RecentMap};
use crate::metrics::MempoolMetrics;
use commonware_utils::sync::{Condvar, Mutex};
use shardnote_proof::{Verifier, VerifyError};
use shardnote_protocol::{digest::Digest, transaction::Transaction, verdict_cache::verify_claims};
use std::{collections::HashSet, sync::Arc};

pub(super) struct CachedVerifier {
    verifier: Verifier,
    metrics: Arc<MempoolMetrics>,
    cache: Mutex<Cache>,
    verdict_signal: Condvar,
}

/// Keyed on all bytes of a transaction, so that a corrupted copy has its own verdict (rule TX-3).
struct Cache {
    verdicts: RecentMap<Result<(), Box<VerifyError>>>,
    /// The transactions that some thread is verifying.
    claimed: HashSet<Digest>,
}

/// The result of [`CachedVerifier::verify_transactions`].
pub(super) struct Verdicts {
    /// One for each transaction, in order.
    pub results: Vec<Result<(), Box<VerifyError>>>,
    /// How many transactions this call passed to the verifier.
    pub miss_count: u64,
}

impl CachedVerifier {
    pub fn new(verifier: Verifier, metrics: Arc<MempoolMetrics>) -> Self {
        Self {
            verifier,
            metrics,
            cache: Mutex::new(Cache {
                verdicts: RecentMap::new(2 * MAX_POOL_SIZE),
                claimed: HashSet::new(),
            }),
            verdict_signal: Condvar::new(),
        }
    }

    /// Tells whether the transactions with these full `digests` are all known to be valid.
    pub fn are_known_valid(&self, digests: &[Digest]) -> bool {
        let cache = self.cache.lock();
        (digests.iter()).all(|digest| cache.verdicts.get(digest).is_some_and(Result::is_ok))
    }

    /// Verifies the unknown transactions as one batch, then waits for those that another thread
    /// is verifying. `digests` are their full digests. It blocks the calling thread.
    pub fn verify_transactions(
        &self,
        transactions: &[&Transaction],
        digests: &[Digest],
    ) -> Verdicts {
        let mut results = vec![None; transactions.len()];
        let mut miss_count = 0;
        let mut cache = self.cache.lock();
        loop {
            let mut claimed_indexes = Vec::new();
            for (index, (digest, result)) in digests.iter().zip(&mut results).enumerate() {
                *result = result
                    .take()
                    .or_else(|| cache.verdicts.get(digest).cloned());
                if result.is_none() && cache.claimed.insert(*digest) {
                    claimed_indexes.push(index);
                }
            }
            if results.iter().all(Option::is_some) {
                let results = results.into_iter().flatten().collect();
                return Verdicts {
                    results,
                    miss_count,
                };
            }
            if claimed_indexes.is_empty() {
                self.verdict_signal.wait(&mut cache);
                continue;
            }
            drop(cache);
            let batch: Vec<_> =
                (claimed_indexes.iter().map(|index| transactions[*index])).collect();
            let verdicts = self.run_verifier(&batch);
            miss_count += batch.len() as u64;
            cache = self.cache.lock();
            for (index, verdict) in claimed_indexes.into_iter().zip(verdicts) {
                cache.claimed.remove(&digests[index]);
                (cache.verdicts).insert(digests[index], verdict.map_err(Box::new));
            }
            self.verdict_signal.notify_all();
        }
    }

    fn run_verifier(&self, batch: &[&Transaction]) -> Vec<Result<(), VerifyError>> {
        let mut verdicts = vec![Ok(()); batch.len()];
        verify_claims(batch, || {
            verdicts = self.verifier.verify_transactions(batch);
            verdicts.iter().all(Result::is_ok)
        });
        let invalid_count = verdicts.iter().filter(|verdict| verdict.is_err()).count();
        self.metrics.verified_batches.inc();
        self.metrics
            .verified_transactions
            .inc_by(batch.len() as u64);
        self.metrics
            .invalid_transactions
            .inc_by(invalid_count as u64);
        verdicts
    }
}
