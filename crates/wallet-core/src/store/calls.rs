//! The calls of all processes that are making a payment.

use rand::RngExt;
use shardnote_protocol::text::PaymentId;

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    storage::{Lease, LeaseName},
};

impl Store<'_> {
    /// Records a call that pays `id`. Every process sees it as running until the result is dropped.
    pub fn begin_call(&self, id: &PaymentId) -> Result<Lease> {
        let sql = "SELECT lease_id FROM running_calls";
        for lease_id in self.sql.query_rows(sql, &[], |row| row.get(0))? {
            if !self.is_lease_held(lease_id)? {
                let sql = "DELETE FROM running_calls WHERE lease_id = ?1";
                self.sql.execute_statement(sql, &[&lease_id])?;
            }
        }
        let lease_id = rand::rng().random_range(0..i64::MAX);
        let lease = (self.storage).try_acquire_lease(LeaseName::Reservation(lease_id))?;
        let sql = "INSERT INTO running_calls VALUES (?1, ?2)";
        self.sql.execute_statement(sql, &[&lease_id, &Blob(id)])?;
        lease.ok_or(WalletError::ReservationLost)
    }

    /// Tells whether a call of any process is paying `id`. It needs a write transaction.
    pub fn has_running_call(&self, id: &PaymentId) -> Result<bool> {
        let sql = "SELECT lease_id FROM running_calls WHERE id = ?1";
        for lease_id in self.sql.query_rows(sql, &[&Blob(id)], |row| row.get(0))? {
            if self.is_lease_held(lease_id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
