//! The payment requests that the wallet has issued.

use shardnote_protocol::{address::Address, request::PaymentUri, text::PaymentId};

use super::{Store, sql::Blob};
use crate::error::Result;

impl Store<'_> {
    /// Keeps the stored request if `id` has one.
    pub fn insert_request(&self, id: &PaymentId, uri: &PaymentUri) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO requests VALUES (NULL, ?1, ?2, ?3) ON CONFLICT (id) DO NOTHING",
            &[&Blob(id), &Blob(&uri.address), &Blob(uri)],
        )?;
        Ok(())
    }

    /// Tells whether this device has given the tag key of the request with `address` to an earlier one.
    pub fn has_shared_tag_key(&self, address: &Address) -> Result<bool> {
        self.sql.has_row(
            "SELECT 1 FROM light_request_keys AS request JOIN light_request_keys AS earlier USING (key_id)
             WHERE request.address = ?1 AND earlier.sequence < request.sequence",
            &[&Blob(address)],
        )
    }

    pub fn read_request(&self, id: &PaymentId) -> Result<Option<PaymentUri>> {
        self.sql.query_first_row(
            "SELECT uri FROM requests WHERE id = ?1",
            &[&Blob(id)],
            |row| row.get_blob(0),
        )
    }

    pub fn list_requests(&self) -> Result<Vec<(PaymentId, PaymentUri)>> {
        self.sql.query_rows(
            "SELECT id, uri FROM requests ORDER BY sequence",
            &[],
            |row| Ok((row.get_blob(0)?, row.get_blob(1)?)),
        )
    }
}
