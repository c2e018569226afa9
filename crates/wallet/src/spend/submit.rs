//! Stores transactions, and submits them until a certified block saves them or rules them out.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex, MutexGuard},
};

use shardnote_api::MAX_SUBMIT_COUNT;
use shardnote_protocol::{
    text::PaymentId,
    transaction::{Transaction, TransactionId},
};

use super::{PaymentEvent, PaymentOptions, ProvenTransaction};
use crate::{
    Wallet,
    error::Result,
    gateways::{FaultLog, await_with_timeout},
};

/// How long a gateway may take to answer a submission.
const SUBMIT_TIMEOUT_EPOCH_COUNT: u32 = 2;

/// This process's submissions of the pending transactions.
#[derive(Default)]
pub(crate) struct SubmissionLog(Mutex<Submissions>);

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

impl SubmissionLog {
    fn lock(&self) -> MutexGuard<'_, Submissions> {
        self.0.lock().expect("no holder panics")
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
}

impl Wallet {
    /// Stores `proven`, submits it, and returns the id under which the history lists it.
    ///
    /// A gateway's rejection proves nothing, so it is not an error: the payment stays pending,
    /// and every later sync of this wallet directory submits it again (rule WALLET-2).
    pub async fn submit_transaction(
        &self,
        proven: ProvenTransaction,
        options: &PaymentOptions,
    ) -> Result<PaymentId> {
        let ProvenTransaction {
            id,
            transaction,
            reservation,
        } = proven;
        let transaction_id = transaction.effects.compute_id(self.genesis().id());
        let stored = Arc::clone(&transaction);
        let timestamp_ms = self.write_store(move |store| {
            store.insert_transaction(&reservation, &stored)?;
            Ok(store.read_cursor()?.timestamp_ms())
        });
        (self.0.submission_log).record_attempt(transaction_id, timestamp_ms.await?);
        options.report_event(PaymentEvent::Submitted(Arc::clone(&transaction)));
        self.send_transactions(std::slice::from_ref(&transaction), 0)
            .await;
        Ok(id)
    }

    /// Submits the pending transactions that this process has not submitted in the epoch before
    /// `timestamp_ms`, the time of the newest block or, after a failed sync, of the local clock.
    pub(crate) async fn resubmit_transactions(&self, timestamp_ms: u64) -> Result<()> {
        let mut ids = self
            .read_store(|store| store.list_pending_transaction_ids())
            .await?;
        ids.sort();
        {
            let epoch_ms = self.genesis().timing.epoch_ms;
            let is_recent =
                |attempts: &Attempts| timestamp_ms.abs_diff(attempts.last_timestamp_ms) < epoch_ms;
            let attempts = &mut self.0.submission_log.lock().attempts;
            attempts.retain(|id, attempts| is_recent(attempts) || ids.binary_search(id).is_ok());
            ids.retain(|id| !attempts.get(id).is_some_and(is_recent));
            ids.sort_by_key(|id| attempts.get(id).map(|attempts| attempts.last_timestamp_ms));
            ids.truncate(MAX_SUBMIT_COUNT);
        }
        let mut ids_by_attempt = BTreeMap::<_, Vec<_>>::new();
        for id in ids {
            let attempt_index = self.0.submission_log.record_attempt(id, timestamp_ms);
            ids_by_attempt.entry(attempt_index).or_default().push(id);
        }
        for (attempt_index, ids) in ids_by_attempt {
            let transactions = self.read_store(move |store| {
                let transactions = ids.iter().map(|id| store.read_pending_transaction(id));
                transactions
                    .filter_map(Result::transpose)
                    .collect::<Result<Vec<_>>>()
            });
            self.send_transactions(&transactions.await?, attempt_index)
                .await;
        }
        Ok(())
    }

    /// Sends `transactions` to the first gateway that answers. Each attempt starts at another
    /// gateway, because one may accept a transaction and drop it.
    async fn send_transactions(&self, transactions: &[Transaction], attempt_index: usize) {
        let mut gateways = self.0.gateways.list_by_preference();
        let healthy_count = gateways
            .iter()
            .filter(|gateway| gateway.is_healthy())
            .count()
            .max(1);
        gateways[..healthy_count].rotate_left(attempt_index % healthy_count);
        let timeout = self.get_epoch_duration(SUBMIT_TIMEOUT_EPOCH_COUNT);
        let mut faults = FaultLog::default();
        for gateway in gateways {
            let request = gateway.client.submit_transactions(transactions);
            match await_with_timeout(timeout, request).await {
                Ok(results) => {
                    let rejection = results.into_iter().find_map(|result| result.err());
                    self.0.submission_log.lock().last_error = rejection.map(|error| error.detail);
                    return;
                }
                Err(fault) => faults.record_fault(&gateway, &fault),
            }
        }
        self.0.submission_log.lock().last_error = Some(faults.into_error().to_string());
    }
}
