//! The calls that are making a payment, and those that ended before their caller had the result.

use rand::RngExt;
use shardnote_protocol::{digest::Digest, signature::Signature, text::PaymentId};

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    storage::{Lease, LeaseName},
};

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
            let needs_result = other_terms.is_some() || signature_count > 0;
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
                    return Err(WalletError::InterruptedPayment {
                        id: other_id,
                        status: payment.status,
                        timestamp_ms: payment.timestamp_ms,
                    });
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

    /// Records that `call` may store the payment `id`.
    pub fn insert_call_payment(
        &self,
        call: CallId,
        id: &PaymentId,
        clear_signature: Option<Signature>,
    ) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO payment_calls VALUES (NULL, ?1, ?2, ?3, ?4)",
            &[
                &call.lease_id,
                &Blob(id),
                &call.terms.map(Blob),
                &clear_signature.map(Blob),
            ],
        )
    }

    /// Returns the signature of the clear transfer `id`, until a call has delivered its result.
    pub fn read_clear_signature(&self, id: &PaymentId) -> Result<Option<Signature>> {
        self.sql.query_first_row(
            "SELECT clear_signature FROM payment_calls
             WHERE id = ?1 AND clear_signature IS NOT NULL ORDER BY sequence DESC",
            &[&Blob(id)],
            |row| row.get_blob(0),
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
