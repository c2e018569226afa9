//! The payment requests that the wallet has issued.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{address::Address, request::PaymentUri, text::PaymentId};

use super::{Store, sql::Blob};
use crate::error::Result;

/// When payers' wallets start to refuse a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lifetime {
    /// Counted from the newest block.
    Relative { duration_ms: u64 },
    /// Every copy of a scan wallet derives the same URI from it.
    Absolute { expires_at_ms: u64 },
}

impl From<std::time::Duration> for Lifetime {
    fn from(duration: std::time::Duration) -> Self {
        Self::Relative {
            duration_ms: u64::try_from(duration.as_millis()).unwrap_or(u64::MAX),
        }
    }
}

impl Store<'_> {
    pub fn insert_request(
        &self,
        id: &PaymentId,
        uri: &PaymentUri,
        lifetime: Option<Lifetime>,
    ) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO requests VALUES (NULL, ?1, ?2, ?3, ?4)",
            &[&Blob(id), &Blob(&uri.address), &Blob(uri), &Blob(lifetime)],
        )
    }

    /// Tells whether the request `id` is known to have been created with another `lifetime`.
    pub fn has_other_lifetime(&self, id: &PaymentId, lifetime: Option<Lifetime>) -> Result<bool> {
        self.sql.has_row(
            "SELECT 1 FROM requests WHERE id = ?1 AND lifetime != ?2",
            &[&Blob(id), &Blob(lifetime)],
        )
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

    pub fn find_request_id(&self, address: &Address) -> Result<Option<PaymentId>> {
        self.sql.query_first_row(
            "SELECT id FROM requests WHERE address = ?1",
            &[&Blob(address)],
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
