//! The return addresses that the wallet has given to its payees (rule RETURN-1).

use shardnote_protocol::{
    encryption::SentNote,
    keys::Diversifier,
    request::{TAG_PERIOD_MS, TagKey},
    return_address::RETURN_DAY_COUNT,
};

use super::{
    Store,
    sql::{Blob, Row},
};
use crate::{error::Result, payment::Payment, receipt::ReceiptNumber, status::Direction};

/// A saved payment of the wallet with a return address.
#[derive(Clone, Copy)]
pub struct Purchase {
    pub receipt: ReceiptNumber,
    /// That of the return address.
    pub tag_key: TagKey,
    pub save_time_ms: u64,
}

impl Purchase {
    /// Returns `None` if `sent` has no return address.
    pub fn from_sent_note(sent: &SentNote, save_time_ms: u64) -> Option<Self> {
        Some(Self {
            tag_key: sent.opened.return_key.as_ref()?.derive_tag_key(),
            receipt: ReceiptNumber::from_commitment(sent.opened.note.compute_commitment()),
            save_time_ms,
        })
    }

    fn from_row(row: &Row) -> Result<Self> {
        Ok(Self {
            receipt: row.get_blob(0)?,
            tag_key: row.get_blob(1)?,
            save_time_ms: row.get(2)?,
        })
    }
}

impl Store<'_> {
    /// Records the return address of `sent`, if it has one. `save_time_ms` is that of its batch.
    pub fn record_purchase(&self, sent: &SentNote, save_time_ms: u64) -> Result<()> {
        let Some(purchase) = Purchase::from_sent_note(sent, save_time_ms) else {
            return Ok(());
        };
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO purchases VALUES (?1, ?2, ?3, ?4)",
            &[
                &Blob(sent.derive_refund_diversifier()),
                &Blob(purchase.receipt),
                &Blob(purchase.tag_key),
                &save_time_ms,
            ],
        )
    }

    /// Returns the purchase whose return address has `diversifier`.
    pub fn find_purchase(&self, diversifier: Diversifier) -> Result<Option<Purchase>> {
        self.sql.query_first_row(
            "SELECT receipt, tag_key, save_time_ms FROM purchases WHERE diversifier = ?1",
            &[&Blob(diversifier)],
            Purchase::from_row,
        )
    }

    /// Returns the purchases whose refund can have a tag of `day` or a later one.
    pub fn list_returnable_purchases(&self, day: u64) -> Result<Vec<Purchase>> {
        self.sql.query_rows(
            "SELECT receipt, tag_key, save_time_ms FROM purchases WHERE save_time_ms >= ?1",
            &[&(day.saturating_sub(RETURN_DAY_COUNT)).saturating_mul(TAG_PERIOD_MS)],
            Purchase::from_row,
        )
    }

    /// Tells whether the wallet's own `payment` refunds a sale at its return address.
    pub(crate) fn pays_return_address(&self, payment: &Payment) -> Result<bool> {
        let Some(receipt) = ReceiptNumber::from_refund_id(&payment.id) else {
            return Ok(false);
        };
        // Without the sale, nothing shows that the address is another one.
        let Some(sale) = self.find_sale(receipt)? else {
            return Ok(true);
        };
        let request = self.read_return_request(&sale)?;
        Ok(request.is_some_and(|request| payment.address() == Some(&request.address)))
    }

    /// Returns the receipt number of the sale or purchase that `payment` refunds, if it is a refund.
    pub fn find_returned_receipt(&self, payment: &Payment) -> Result<Option<ReceiptNumber>> {
        Ok(match (payment.direction, payment.address()) {
            (Direction::Incoming, Some(address)) => {
                (self.find_purchase(address.diversifier)?).map(|purchase| purchase.receipt)
            }
            (Direction::Outgoing, _) => ReceiptNumber::from_refund_id(&payment.id),
            _ => None,
        })
    }
}
