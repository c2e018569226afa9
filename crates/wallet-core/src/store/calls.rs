//! The calls that are making a payment, and those that ended before their caller had the result.

use rand::RngExt;
use shardnote_protocol::{digest::Digest, signature::Signature, text::PaymentId};

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    payment::{Payment, is_derived_id},
    plan::{Operation, PaymentRequest},
    status::PaymentStatus,
    storage::{Lease, LeaseName},
};

/// For this long, another copy's payment without an id refuses an equal one.
const REPETITION_WINDOW_MS: u64 = 24 * 60 * 60 * 1000;

fn build_interruption_error(payment: Payment) -> WalletError {
    WalletError::InterruptedPayment {
        id: payment.id,
        status: payment.status,
        timestamp_ms: payment.timestamp_ms,
    }
}

fn has_terms(payment: &Payment, terms: Digest) -> bool {
    Operation::from_payment(payment).is_some_and(|other| other.compute_terms_digest() == terms)
}

/// Identifies the rows of one call.
#[derive(Clone, Copy)]
pub struct CallId {
    lease_id: i64,
    terms: Option<Digest>,
}

/// Every process sees the call as running until this is dropped.
pub struct PaymentCall {
    pub id: CallId,
    _lease: Lease,
}

impl Store<'_> {
    /// Records a call that pays `id`. With `terms`, it fails if an ended call has stored a payment
    /// of the same terms under another id, and has not delivered its result.
    pub fn begin_call(&self, id: &PaymentId, terms: Option<Digest>) -> Result<PaymentCall> {
        let rows = self.sql.query_rows(
            "SELECT sequence, lease_id, id, terms, clear_signature IS NOT NULL
             FROM payment_calls ORDER BY sequence DESC",
            &[],
            |row| {
                let terms = row.get::<Option<Blob<Digest>>>(3)?.map(|Blob(terms)| terms);
                let numbers: (i64, i64, u64) = (row.get(0)?, row.get(1)?, row.get(4)?);
                Ok((numbers, row.get_blob::<PaymentId>(2)?, terms))
            },
        )?;
        for ((sequence, lease_id, signature_count), other_id, other_terms) in rows {
            if self.is_lease_held(lease_id)? {
                continue;
            }
            let needs_result = (other_terms.is_some() || signature_count > 0)
                && !self.is_transfer_replaced(&other_id)?;
            match self.read_part(&other_id, 0)?.filter(|_| needs_result) {
                None => (self.sql).execute_statement(
                    "DELETE FROM payment_calls WHERE sequence = ?1",
                    &[&sequence],
                )?,
                Some(payment)
                    if payment.status.is_live()
                        && other_id != *id
                        && terms.is_some()
                        && other_terms == terms =>
                {
                    return Err(build_interruption_error(payment));
                }
                Some(_) => {}
            }
        }
        let lease_id = rand::rng().random_range(0..i64::MAX);
        let lease = (self.storage).try_acquire_lease(LeaseName::Reservation(lease_id))?;
        let call = PaymentCall {
            id: CallId { lease_id, terms },
            _lease: lease.ok_or(WalletError::ReservationLost)?,
        };
        self.insert_call_payment(call.id, id, None)?;
        Ok(call)
    }

    /// Refuses the payment `id` if the newest payment that equals `operation` is recent, has no chosen
    /// id, and was made by another copy. The ledger does not show whether its call was interrupted.
    pub(crate) fn check_other_copies(&self, id: &PaymentId, operation: &Operation) -> Result<()> {
        let address = match operation {
            Operation::Private(outputs) => outputs.first().map(|output| Blob(&output.address)),
            _ => None,
        };
        // Only `=` uses the partial index of addresses.
        let operator = if address.is_some() { "=" } else { "IS" };
        let sql = &format!(
            "SELECT sequence, payment FROM payments
             WHERE address {operator} ?1 AND id != ?2 AND part_index = 0
                 AND id NOT IN (SELECT id FROM replaced_transfers) ORDER BY sequence DESC"
        );
        let terms = operation.compute_terms_digest();
        let mut payments = self
            .select_payments(sql, &[&address, &Blob(id)])?
            .into_iter();
        let Some((_, payment)) = payments.find(|(_, payment)| {
            payment.status.is_live() && is_derived_id(&payment.id) && has_terms(payment, terms)
        }) else {
            return Ok(());
        };
        let sql = "SELECT 1 FROM delivered_payments WHERE id = ?1";
        if self.read_cursor()?.timestamp_ms() > payment.timestamp_ms + REPETITION_WINDOW_MS
            || self.sql.has_row(sql, &[&Blob(&payment.id)])?
            || self.has_running_call(&payment.id)?
        {
            return Ok(());
        }
        Err(build_interruption_error(payment))
    }

    /// Rule LOCK-9: moves `call` from the id of `request` to the first id of its terms that follows
    /// the saved ones, is unused, was never shown in this directory and has no other running call.
    /// Returns that id.
    pub(crate) fn assign_payment_id(
        &self,
        call: CallId,
        request: &PaymentRequest,
    ) -> Result<PaymentId> {
        let sql = "DELETE FROM payment_calls WHERE lease_id = ?1";
        self.sql.execute_statement(sql, &[&call.lease_id])?;
        let terms = request.operation.compute_terms_digest();
        let mut index = self.read_id_series(terms)?.next_index;
        let id = loop {
            let id = self.derive_series_id(terms, index);
            let sql = "SELECT 1 FROM assigned_ids WHERE id = ?1";
            if !self.sql.has_row(sql, &[&Blob(&id)])?
                && self.is_id_unused(&id, terms)?
                && !self.has_running_call(&id)?
            {
                break id;
            }
            index += 1;
        };
        if let Some(amount) = self.read_whole_balance(&request.id)? {
            self.write_whole_balance(&id, amount)?;
        }
        // Until the call stores a transaction, a payment of this id is not its undelivered result.
        self.insert_call_payment(
            CallId {
                terms: None,
                ..call
            },
            &id,
            None,
        )?;
        Ok(id)
    }

    /// Records that `call` shows `id` to the user, and may store its payment.
    pub(crate) fn record_assigned_id(&self, call: CallId, id: &PaymentId) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO assigned_ids VALUES (?1)";
        self.sql.execute_statement(sql, &[&Blob(id)])?;
        self.insert_call_payment(call, id, None)
    }

    /// Tells whether the history of `id` holds at most failed payments of `terms`.
    pub(crate) fn is_id_unused(&self, id: &PaymentId, terms: Digest) -> Result<bool> {
        Ok((self.list_attempts(id)?.iter())
            .all(|attempt| attempt.status == PaymentStatus::Failed && has_terms(attempt, terms)))
    }

    /// Rule LOCK-9: fails if another call has paid `id` in place of the last transaction of `call`.
    pub(crate) fn check_own_payment(
        &self,
        call: CallId,
        id: &PaymentId,
        is_stored: bool,
    ) -> Result<()> {
        let has_failed = self.sql.has_row(
            "SELECT 1 FROM payment_calls WHERE has_failed
                 AND sequence = (SELECT MAX(sequence) FROM payment_calls WHERE lease_id = ?1)",
            &[&call.lease_id],
        )?;
        match self.read_part(id, 0)? {
            Some(payment) if payment.status.is_live() && (has_failed || !is_stored) => {
                Err(build_interruption_error(payment))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn record_call_failure(&self, id: &PaymentId) -> Result<()> {
        let sql = "UPDATE payment_calls SET has_failed = 1 WHERE id = ?1";
        self.sql.execute_statement(sql, &[&Blob(id)])
    }

    /// Records that `call` may store the payment `id`.
    pub(crate) fn insert_call_payment(
        &self,
        call: CallId,
        id: &PaymentId,
        clear_signature: Option<Signature>,
    ) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO payment_calls VALUES (NULL, ?1, ?2, ?3, ?4, 0)",
            &[
                &call.lease_id,
                &Blob(id),
                &call.terms.map(Blob),
                &clear_signature.map(Blob),
            ],
        )
    }

    /// Tells whether a call of any process is paying `id`.
    pub fn has_running_call(&self, id: &PaymentId) -> Result<bool> {
        for lease_id in self.list_call_leases(id)? {
            if self.is_lease_held(lease_id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes `call`, which has delivered the result of `id`, and the ended calls of that id.
    pub fn complete_call(&self, call: CallId, id: &PaymentId) -> Result<()> {
        // Another copy can still pay an id that has failed here.
        if is_derived_id(id) && (self.read_part(id, 0)?).is_some_and(|part| part.status.is_live()) {
            let sql = "INSERT OR IGNORE INTO delivered_payments VALUES (?1)";
            self.sql.execute_statement(sql, &[&Blob(id)])?;
        }
        for lease_id in self.list_call_leases(id)? {
            if lease_id == call.lease_id {
                let sql = "DELETE FROM payment_calls WHERE lease_id = ?1";
                self.sql.execute_statement(sql, &[&lease_id])?;
            } else if !self.is_lease_held(lease_id)? {
                let sql = "DELETE FROM payment_calls WHERE lease_id = ?1 AND id = ?2";
                self.sql.execute_statement(sql, &[&lease_id, &Blob(id)])?;
            }
        }
        Ok(())
    }

    fn list_call_leases(&self, id: &PaymentId) -> Result<Vec<i64>> {
        self.sql.query_rows(
            "SELECT lease_id FROM payment_calls WHERE id = ?1",
            &[&Blob(id)],
            |row| row.get(0),
        )
    }
}
