//! Submits stored transactions until a certified block saves them or rules them out.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use shardnote_api::MAX_SUBMIT_COUNT;
use shardnote_protocol::transaction::{Transaction, TransactionId};

use crate::{context::Context, error::Result, gateways::fail_over};

/// How long a gateway may take to answer a submission.
const SUBMIT_TIMEOUT_EPOCH_COUNT: u32 = 2;

/// This process's submissions of the pending transactions.
pub(super) struct Submitter {
    context: Context,
    submissions: Mutex<Submissions>,
}

#[derive(Default)]
struct Submissions {
    attempts: HashMap<TransactionId, Attempts>,
    last_error: Option<String>,
}

struct Attempts {
    count: usize,
    /// The `timestamp_ms` of the last attempt.
    last_timestamp_ms: u64,
}

impl Submitter {
    pub fn new(context: Context) -> Self {
        Self {
            context,
            submissions: Mutex::default(),
        }
    }

    fn lock(&self) -> MutexGuard<'_, Submissions> {
        self.submissions.lock().expect("no holder panics")
    }

    /// Returns why the last submission was not accepted, as the gateway claims.
    pub fn last_error(&self) -> Option<String> {
        self.lock().last_error.clone()
    }

    /// Records an attempt and returns the number of earlier ones.
    fn record_attempt(&self, id: TransactionId, timestamp_ms: u64) -> usize {
        let mut submissions = self.lock();
        let earlier_count = submissions
            .attempts
            .get(&id)
            .map_or(0, |attempts| attempts.count);
        let attempts = Attempts {
            count: earlier_count + 1,
            last_timestamp_ms: timestamp_ms,
        };
        submissions.attempts.insert(id, attempts);
        earlier_count
    }

    pub async fn submit_transaction(&self, transaction: &Transaction) -> Result<()> {
        let id = transaction.effects.compute_id(self.context.genesis().id());
        self.record_attempt(id, self.context.read_cursor().await?.timestamp_ms());
        self.send_transactions(std::slice::from_ref(transaction), 0)
            .await;
        Ok(())
    }

    /// Submits the pending transactions that this process has not submitted in the epoch before
    /// `timestamp_ms`, the time of the newest block. It sends nothing before `start_time`.
    pub async fn resubmit_transactions(
        &self,
        timestamp_ms: u64,
        start_time: Duration,
    ) -> Result<()> {
        let mut ids = self
            .context
            .read_store(|store| store.list_pending_transaction_ids())
            .await?;
        ids.sort();
        {
            let epoch_ms = self.context.genesis().timing.epoch_ms;
            let is_recent =
                |attempts: &Attempts| timestamp_ms.abs_diff(attempts.last_timestamp_ms) < epoch_ms;
            let attempts = &mut self.lock().attempts;
            attempts.retain(|id, attempts| is_recent(attempts) || ids.binary_search(id).is_ok());
            ids.retain(|id| !attempts.get(id).is_some_and(is_recent));
            ids.sort_by_key(|id| attempts.get(id).map(|attempts| attempts.last_timestamp_ms));
            ids.truncate(MAX_SUBMIT_COUNT);
        }
        let mut ids_by_attempt = BTreeMap::<_, Vec<_>>::new();
        for id in ids {
            let attempt_index = self.record_attempt(id, timestamp_ms);
            ids_by_attempt.entry(attempt_index).or_default().push(id);
        }
        for (attempt_index, ids) in ids_by_attempt {
            let transactions = self.context.read_store(move |store| {
                let transactions =
                    ids.iter()
                        .map(|id| match store.is_transaction_withdrawn(id)? {
                            true => Ok(None),
                            false => store.read_pending_transaction(id),
                        });
                transactions
                    .filter_map(Result::transpose)
                    .collect::<Result<Vec<_>>>()
            });
            let transactions = transactions.await?;
            if transactions.is_empty() {
                continue;
            }
            self.context.clock.sleep_until(start_time).await;
            self.send_transactions(&transactions, attempt_index).await;
        }
        Ok(())
    }

    /// Sends `transactions` to the first gateway that answers. Each attempt starts at another
    /// gateway, because one may accept a transaction and drop it.
    async fn send_transactions(&self, transactions: &[Transaction], attempt_index: usize) {
        let mut gateways = self.context.gateways.list_by_preference();
        let healthy_count = gateways
            .iter()
            .filter(|gateway| gateway.is_healthy())
            .count()
            .max(1);
        gateways[..healthy_count].rotate_left(attempt_index % healthy_count);
        let timeout = self.context.get_epoch_duration(SUBMIT_TIMEOUT_EPOCH_COUNT);
        let results = fail_over(gateways, |gateway| async move {
            let request = gateway.client.submit_transactions(transactions);
            Ok(gateway.await_with_timeout(timeout, request).await?)
        });
        let last_error = match results.await {
            Ok(results) => results
                .into_iter()
                .find_map(|result| Some(result.err()?.detail)),
            Err(error) => Some(error.to_string()),
        };
        self.lock().last_error = last_error;
    }
}
