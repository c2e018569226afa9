//! Rule TILL-8: the tag by which a shop shows its till that it has refunded a sale.

use shardnote_protocol::{
    encoding::encode,
    header::Header,
    request::{TagKey, get_anchor_day, get_tag_period},
    return_address::compute_return_expiry_ms,
    tag::{TagSigningKey, recover_lookup_keys},
    text::PaymentId,
    till::TillSecret,
    transaction::Effects,
};

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    receipt::ReceiptNumber,
};

/// A till that scans compares each output with one key for each sale, so that key has no day.
const SCANNED_NOTICE_DAY: u64 = 0;

/// A lookup key, or the bytes of a tag key.
type NoticeKey = [u8; 16];

fn derive_notice_key(secret: &TillSecret, receipt: ReceiptNumber) -> TagKey {
    secret.derive_refund_tag_key(&encode(&receipt))
}

impl Store<'_> {
    /// Returns the tag of the change, if the payment `id` refunds a till's sale, unless a saved refund has
    /// that tag. A second use would link the two.
    pub(crate) fn select_refund_notice(
        &self,
        id: &PaymentId,
        anchor: &Header,
    ) -> Result<Option<TagSigningKey>> {
        let Some(receipt) = ReceiptNumber::from_refund_id(id) else {
            return Ok(None);
        };
        let sale = self.find_sale(receipt)?;
        let till = sale.map(|sale| self.find_till_of_sale(&sale)).transpose()?;
        let Some(till) = till.flatten() else {
            return Ok(None);
        };
        let day = match till.tag_scheme() {
            Some(_) => get_anchor_day(anchor).map_err(|_| WalletError::ShardNotUpgraded)?,
            None => SCANNED_NOTICE_DAY,
        };
        let tag_key = derive_notice_key(
            &TillSecret::derive(&self.account.viewing_key, till.index),
            receipt,
        );
        let signing_key = tag_key.derive_signing_key(self.account.genesis.id(), day, 0);
        let is_used = self.has_own_lookup_key(&signing_key.compute_lookup_key())?;
        Ok((!is_used).then_some(signing_key))
    }

    /// Records the tags of the wallet's saved transaction `effects`, if its `payment` is a refund.
    pub(crate) fn record_own_notice(&self, effects: &Effects, payment: &Payment) -> Result<()> {
        let outputs = effects.outputs.iter();
        (outputs.filter(|_| ReceiptNumber::from_refund_id(&payment.id).is_some()))
            .filter_map(|output| output.compact.recover_lookup_key())
            .try_for_each(|key| self.insert_own_lookup_key(&key))
    }

    /// Makes a till that scans look for the notice of `payment`, if that is a sale.
    pub(super) fn insert_scanned_notice_key(&self, payment: &Payment) -> Result<()> {
        let till_key = (self.account.till_key.as_ref()).filter(|key| key.tag_scheme.is_none());
        let (Some(till_key), Some(receipt)) = (till_key, payment.receipt()) else {
            return Ok(());
        };
        let signing_key = derive_notice_key(&till_key.secret, receipt).derive_signing_key(
            self.account.genesis.id(),
            SCANNED_NOTICE_DAY,
            0,
        );
        self.insert_notice_key(signing_key.compute_lookup_key(), receipt)
    }

    /// Records the notices among `transactions`, if the wallet is a till.
    pub(crate) fn find_refund_notices(&self, transactions: &[Effects]) -> Result<()> {
        if self.account.till_key.is_none() {
            return Ok(());
        }
        let outputs = transactions.iter().flat_map(|effects| &effects.outputs);
        let tags =
            Vec::from_iter(outputs.map(|output| (output.compact.tag, output.compact.commitment)));
        (recover_lookup_keys(&tags).iter().flatten())
            .try_for_each(|&key| self.record_refund_notice(key))
    }

    fn is_scanning_till(&self) -> bool {
        (self.account.till_key.as_ref()).is_some_and(|key| key.tag_scheme.is_none())
    }

    /// Records that a till which scans can lack the refunds up to now. It has read their blocks without
    /// looking for notices, or release 0.4.0 has made them without one.
    pub(crate) fn mark_blocks_unsearched(&self) -> Result<()> {
        if !self.is_scanning_till() {
            return Ok(());
        }
        self.sql
            .run_script("DELETE FROM unsearched_notice_blocks")?;
        let timestamp_ms = self.now_ms.max(self.read_cursor()?.timestamp_ms());
        let sql = "INSERT INTO unsearched_notice_blocks VALUES (?1)";
        self.sql.execute_statement(sql, &[&timestamp_ms])
    }

    /// Tells whether this release opens a till that scans for the first time.
    pub(crate) fn lacks_unsearched_time(&self) -> Result<bool> {
        Ok(self.is_scanning_till() && self.read_unsearched_time_ms()?.is_none())
    }

    /// Returns the time of [`Self::mark_blocks_unsearched`].
    pub(crate) fn read_unsearched_time_ms(&self) -> Result<Option<u64>> {
        let sql = "SELECT last_timestamp_ms FROM unsearched_notice_blocks";
        self.sql.query_first_row(sql, &[], |row| row.get(0))
    }

    /// Makes a till that scans look for a payment to the return address of `sale`, on each day up to now.
    /// A refund of release 0.4.0 has only that tag.
    pub(crate) fn insert_scanned_return_keys(&self, sale: &Payment) -> Result<()> {
        let request = self.read_return_request(sale)?;
        let (Some(tag_key), Some(receipt), Some(save_time_ms)) = (
            request.and_then(|request| request.tag_key),
            sale.receipt(),
            self.read_save_time_ms(sale)?,
        ) else {
            return Ok(());
        };
        let last_ms = compute_return_expiry_ms(save_time_ms).min(self.read_ledger_time_ms()?);
        (get_tag_period(save_time_ms)..=get_tag_period(last_ms)).try_for_each(|day| {
            let signing_key = tag_key.derive_signing_key(self.account.genesis.id(), day, 0);
            self.insert_notice_key(signing_key.compute_lookup_key(), receipt)
        })
    }

    /// Makes the syncs of a till that reads by tags look up the notice of `sale`, and its return address.
    pub(crate) fn insert_queried_notice_keys(
        &self,
        secret: &TillSecret,
        sale: &Payment,
    ) -> Result<()> {
        let receipt = sale.receipt().expect("a sale is settled and private");
        let return_key = (self.read_return_request(sale)?).and_then(|request| request.tag_key);
        (return_key
            .into_iter()
            .chain([derive_notice_key(secret, receipt)]))
        .try_for_each(|tag_key| self.insert_notice_key(tag_key.0, receipt))
    }

    pub(crate) fn delete_queried_notice_keys(&self, receipt: ReceiptNumber) -> Result<()> {
        let sql = "DELETE FROM refund_notice_keys WHERE receipt = ?1";
        self.sql.execute_statement(sql, &[&Blob(receipt)])
    }

    /// Returns the tag keys of [`Self::insert_queried_notice_keys`].
    pub fn list_queried_notice_keys(&self) -> Result<Vec<TagKey>> {
        let sql = "SELECT key FROM refund_notice_keys";
        self.sql
            .query_rows(sql, &[], |row| row.get_blob(0).map(TagKey))
    }

    fn insert_notice_key(&self, key: NoticeKey, receipt: ReceiptNumber) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO refund_notice_keys VALUES (?1, ?2)";
        self.sql
            .execute_statement(sql, &[&Blob(key), &Blob(receipt)])
    }

    /// Records that a saved output has the lookup key or the tag key `key`.
    pub fn record_refund_notice(&self, key: NoticeKey) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO refund_notices SELECT receipt FROM refund_notice_keys WHERE key = ?1",
            &[&Blob(key)],
        )
    }

    pub(super) fn has_refund_notice(&self, receipt: ReceiptNumber) -> Result<bool> {
        let sql = "SELECT 1 FROM refund_notices WHERE receipt = ?1";
        self.sql.has_row(sql, &[&Blob(receipt)])
    }
}
