//! The payment requests that the wallet has issued.

use rusqlite::params;
use shardnote_protocol::{request::PaymentUri, text::PaymentId};

use super::{Blob, Store, get_blob};
use crate::error::Result;

impl Store<'_> {
    /// Keeps the stored request if `id` has one.
    pub fn insert_request(&self, id: &PaymentId, uri: &PaymentUri) -> Result<()> {
        self.execute_statement(
            "INSERT INTO requests VALUES (NULL, ?1, ?2, ?3) ON CONFLICT (id) DO NOTHING",
            params![Blob(id), Blob(&uri.address), Blob(uri)],
        )?;
        Ok(())
    }

    pub fn read_request(&self, id: &PaymentId) -> Result<Option<PaymentUri>> {
        self.query_first_row(
            "SELECT uri FROM requests WHERE id = ?1",
            [Blob(id)],
            |row| get_blob(row, 0),
        )
    }

    pub fn list_requests(&self) -> Result<Vec<(PaymentId, PaymentUri)>> {
        self.query_rows(
            "SELECT id, uri FROM requests ORDER BY sequence",
            [],
            |row| Ok((get_blob(row, 0)?, get_blob(row, 1)?)),
        )
    }
}
