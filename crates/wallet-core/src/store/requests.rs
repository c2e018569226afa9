//! The payment requests that the wallet has issued.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{address::Address, request::PaymentUri, text::PaymentId};

use super::{
    Store,
    sql::{Blob, ToSql},
};
use crate::{error::Result, fence::PassedFence, order_tag::OrderTag};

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
        self.check_not_moved()?;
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

    /// Replaces the address of the request `id` by that of `uri`.
    pub fn update_request(&self, id: &PaymentId, uri: &PaymentUri) -> Result<()> {
        self.sql.execute_statement(
            "UPDATE requests SET address = ?2, uri = ?3 WHERE id = ?1",
            &[&Blob(id), &Blob(&uri.address), &Blob(uri)],
        )
    }

    pub fn list_requests(&self) -> Result<Vec<(PaymentId, PaymentUri)>> {
        self.select_requests("TRUE", &[])
    }

    /// Returns the first `max_count` requests that were stored after the request `after`.
    pub fn list_requests_after(
        &self,
        after: Option<&PaymentId>,
        max_count: usize,
    ) -> Result<Vec<(PaymentId, PaymentUri)>> {
        self.sql.query_rows(
            "SELECT id, uri FROM requests
             WHERE sequence > IFNULL((SELECT sequence FROM requests WHERE id = ?1), 0)
             ORDER BY sequence LIMIT ?2",
            &[&after.map(Blob), &max_count],
            |row| Ok((row.get_blob(0)?, row.get_blob(1)?)),
        )
    }

    pub fn is_request_cancelled(&self, id: &PaymentId) -> Result<bool> {
        (self.sql).has_row(
            "SELECT 1 FROM cancelled_requests WHERE id = ?1",
            &[&Blob(id)],
        )
    }

    pub fn mark_request_cancelled(&self, id: &PaymentId, _: &PassedFence) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO cancelled_requests VALUES (?1)";
        self.sql.execute_statement(sql, &[&Blob(id)])
    }

    /// Returns the requests whose order tag has the first 4 bytes of `tag`.
    pub fn list_order_requests(&self, tag: OrderTag) -> Result<Vec<(PaymentId, PaymentUri)>> {
        self.select_requests("substr(address, 13, 4) = ?1", &[&tag[..4].to_vec()])
    }

    /// Returns the requests that may have a random order tag: those of release 0.1.0, and those
    /// that release 0.2.0 may have issued in a light wallet.
    pub fn list_unindexed_requests(&self) -> Result<Vec<(PaymentId, PaymentUri)>> {
        if self.account.is_light() {
            return self.list_requests();
        }
        self.select_requests("lifetime IS NULL", &[])
    }

    fn select_requests(
        &self,
        condition: &str,
        parameters: &[&dyn ToSql],
    ) -> Result<Vec<(PaymentId, PaymentUri)>> {
        self.sql.query_rows(
            &format!("SELECT id, uri FROM requests WHERE {condition} ORDER BY sequence"),
            parameters,
            |row| Ok((row.get_blob(0)?, row.get_blob(1)?)),
        )
    }
}
