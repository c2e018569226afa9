//! Rule TICK-4: payments that a light wallet's 4 operators have shown without a certificate. They
//! are kept only in memory, and are part of neither the balance nor the history.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
};

use futures::channel::mpsc;
use serde::Serialize;
use shardnote_protocol::{address::Address, amount::Amount, note::Nullifier};

use crate::{error::Result, payment::Payment, status::AttestationStatus, store::Store};

/// The most payments that wait for their certificate, and the most unread events of a subscriber.
const MAX_PAYMENT_COUNT: usize = 1024;

/// An event of an attested payment. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct AttestedEntry {
    /// The id under which the history lists the payment once it is settled.
    pub id: String,
    pub status: AttestationStatus,
    pub amount: Amount,
    pub memo: String,
    pub request_id: Option<String>,
}

shardnote_protocol::impl_redacted_debug!(AttestedEntry);

#[derive(Clone)]
struct AttestedPayment {
    entry: AttestedEntry,
    address: Option<Address>,
    nullifier: Nullifier,
    /// The operators claim that it was sealed by this epoch.
    epoch: u64,
}

#[derive(Default)]
struct State {
    payments: VecDeque<AttestedPayment>,
    subscribers: Vec<mpsc::Sender<AttestedEntry>>,
}

/// The attested payments of one process.
#[derive(Default)]
pub struct AttestedPayments(Mutex<State>);

impl State {
    fn publish_entry(&mut self, entry: &AttestedEntry) {
        self.subscribers.retain_mut(|subscriber| {
            subscriber.try_send(entry.clone()).is_ok() || !subscriber.is_closed()
        });
    }
}

impl AttestedPayments {
    /// Returns the events from now on.
    pub fn subscribe(&self) -> mpsc::Receiver<AttestedEntry> {
        let ((sender, receiver), mut state) = (mpsc::channel(MAX_PAYMENT_COUNT), self.lock_state());
        state
            .subscribers
            .retain(|subscriber| !subscriber.is_closed());
        state.subscribers.push(sender);
        receiver
    }

    /// Adds the incoming `payment`, whose note has `nullifier`, unless it is attested already.
    pub fn insert_payment(
        &self,
        store: &Store,
        payment: &Payment,
        nullifier: Nullifier,
        epoch: u64,
    ) -> Result<()> {
        let request_id = payment
            .address()
            .map(|address| store.find_request_id(address));
        let entry = AttestedEntry {
            id: payment.id.to_string(),
            status: AttestationStatus::Attested,
            amount: Amount(payment.amount),
            memo: payment.memo.to_string(),
            request_id: request_id.transpose()?.flatten().map(|id| id.to_string()),
        };
        let mut state = self.lock_state();
        if state
            .payments
            .iter()
            .any(|other| other.nullifier == nullifier)
        {
            return Ok(());
        }
        if state.payments.len() == MAX_PAYMENT_COUNT {
            state.payments.pop_front();
        }
        state.publish_entry(&entry);
        state.payments.push_back(AttestedPayment {
            entry,
            address: payment.address().cloned(),
            nullifier,
            epoch,
        });
        Ok(())
    }

    /// Removes the payments up to `synced_epoch`, the minted epoch of a complete sync. Those whose
    /// note the sync has not found have failed.
    pub fn resolve_payments(
        &self,
        synced_epoch: u64,
        is_note_known: impl Fn(Nullifier) -> Result<bool>,
    ) -> Result<()> {
        let mut payments = self.lock_state().payments.clone();
        payments.retain(|payment| payment.epoch <= synced_epoch);
        for AttestedPayment {
            mut entry,
            nullifier,
            ..
        } in payments
        {
            let has_failed = !is_note_known(nullifier)?;
            let mut state = self.lock_state();
            state.payments.retain(|other| other.nullifier != nullifier);
            if has_failed {
                entry.status = AttestationStatus::Failed;
                state.publish_entry(&entry);
            }
        }
        Ok(())
    }

    /// Returns the sum of the attested payments to `address` that are not among `settled`.
    pub(crate) fn compute_total(&self, address: &Address, settled: &[Payment]) -> u64 {
        let is_settled = |id: &str| settled.iter().any(|payment| payment.id.to_string() == id);
        (self.lock_state().payments.iter())
            .filter(|payment| {
                payment.address.as_ref() == Some(address) && !is_settled(&payment.entry.id)
            })
            .fold(0, |total, payment| {
                total.saturating_add(payment.entry.amount.0)
            })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}
