//! The incoming payments by receipt number, and what the wallet has returned of each.

use shardnote_protocol::{
    amount::Amount, chain::ShardId, encryption::OpenedNote, field::FieldElement,
    request::PaymentUri, text::PaymentId,
};

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    fence::PassedFence,
    orders::decrypt_order_id,
    payment::Payment,
    receipt::ReceiptNumber,
};

impl Store<'_> {
    /// Records what the history lacks of the incoming note `opened`, which has `commitment`.
    /// `source_shard` and `save_time_ms` are those of its batch.
    pub fn record_sale(
        &self,
        commitment: FieldElement,
        opened: &OpenedNote,
        source_shard: ShardId,
        save_time_ms: u64,
    ) -> Result<()> {
        self.write_save_time(commitment, save_time_ms)?;
        if let Some(id) = decrypt_order_id(self, opened)? {
            self.sql.execute_statement(
                "INSERT OR IGNORE INTO sale_orders VALUES (?1, ?2)",
                &[&Blob(commitment), &Blob(id)],
            )?;
        }
        let Some(request) = opened.derive_return_request(source_shard, save_time_ms) else {
            return Ok(());
        };
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO return_requests VALUES (?1, ?2)",
            &[&Blob(commitment), &Blob(request)],
        )
    }

    /// Rule TILL-7: returns the id of the till's request that `sale` pays, if its payer has passed that on.
    pub fn read_order_id(&self, sale: &Payment) -> Result<Option<PaymentId>> {
        self.sql.query_first_row(
            "SELECT id FROM sale_orders WHERE commitment = ?1",
            &[&sale.output.map(|(commitment, _)| Blob(commitment))],
            |row| row.get_blob(0),
        )
    }

    pub fn read_confirmation_time(&self, receipt: ReceiptNumber) -> Result<Option<u64>> {
        self.sql.query_first_row(
            "SELECT timestamp_ms FROM confirmed_sales WHERE receipt = ?1",
            &[&Blob(receipt)],
            |row| row.get(0),
        )
    }

    /// Fails if the sale with `receipt` has a refund, or is confirmed already.
    pub fn confirm_sale(&self, receipt: ReceiptNumber, _: &PassedFence) -> Result<()> {
        if self.sum_sale_refunds(receipt)? > 0 || self.has_refund_notice(receipt)? {
            return Err(WalletError::SaleReturned);
        }
        if let Some(timestamp_ms) = self.read_confirmation_time(receipt)? {
            return Err(WalletError::SaleAlreadyConfirmed { timestamp_ms });
        }
        self.sql.execute_statement(
            "INSERT INTO confirmed_sales VALUES (?1, ?2)",
            &[&Blob(receipt), &self.now_ms],
        )
    }

    /// Returns the request that refunds `sale`, if its payer has given a return address.
    pub fn read_return_request(&self, sale: &Payment) -> Result<Option<PaymentUri>> {
        self.sql.query_first_row(
            "SELECT request FROM return_requests WHERE commitment = ?1",
            &[&sale.output.map(|(commitment, _)| Blob(commitment))],
            |row| row.get_blob(0),
        )
    }

    /// Returns the incoming payment with `receipt`. If a payer has searched for a second one with that
    /// number, every copy returns the earlier one.
    pub fn find_sale(&self, receipt: ReceiptNumber) -> Result<Option<Payment>> {
        Ok(self.select_sale(receipt)?.map(|(_, sale)| sale))
    }

    pub(super) fn read_sale_sequence(&self, sale: &Payment) -> Result<i64> {
        let found = self.select_sale(sale.receipt().ok_or(WalletError::UnknownSale)?)?;
        (found.map(|(sequence, _)| sequence)).ok_or(WalletError::UnknownSale)
    }

    fn select_sale(&self, receipt: ReceiptNumber) -> Result<Option<(i64, Payment)>> {
        let payments = self.select_payments(
            "SELECT sequence, payment FROM payments INDEXED BY payments_by_receipt
             WHERE id IS NULL AND substr(payment, 2, 16) = ?1",
            &[&receipt.to_id_prefix().into_bytes()],
        )?;
        let sales = (payments.into_iter()).filter(|(_, sale)| sale.receipt() == Some(receipt));
        Ok(sales.min_by_key(|(_, sale)| (sale.timestamp_ms, sale.id.clone())))
    }

    /// Returns every attempt to refund the sale with `receipt`, oldest first.
    pub fn list_sale_refunds(&self, receipt: ReceiptNumber) -> Result<Vec<Payment>> {
        let refunds = self.select_sale_refunds(receipt)?.into_iter();
        Ok(refunds.map(|(_, refund)| refund).collect())
    }

    /// Like [`Self::list_sale_refunds`], with the sequence of each entry.
    pub(super) fn select_sale_refunds(
        &self,
        receipt: ReceiptNumber,
    ) -> Result<Vec<(i64, Payment)>> {
        let first_id = receipt.to_lock_id();
        let last_id: PaymentId = (format!("{first_id}-~").parse()).expect("the text is short");
        let mut refunds = self.select_payments(
            "SELECT sequence, payment FROM payments WHERE id BETWEEN ?1 AND ?2 ORDER BY +sequence",
            &[&Blob(first_id), &Blob(last_id)],
        )?;
        refunds.retain(|(_, refund)| ReceiptNumber::from_refund_id(&refund.id) == Some(receipt));
        Ok(refunds)
    }

    /// Returns the sum of the refunds of a sale that have reached its payer or still can.
    pub fn sum_sale_refunds(&self, receipt: ReceiptNumber) -> Result<u64> {
        let refunds = self.list_sale_refunds(receipt)?.into_iter();
        let refunds = refunds.filter(|refund| refund.status.is_live());
        Ok(refunds.fold(0, |total, refund| total.saturating_add(refund.amount)))
    }

    /// Rule RETURN-3: fails unless the sale with `receipt` covers another refund of `amount`.
    pub fn check_refund_amount(&self, receipt: ReceiptNumber, amount: u64) -> Result<()> {
        let sale = self.find_sale(receipt)?.ok_or(WalletError::UnknownSale)?;
        let returnable = sale.amount.saturating_sub(self.sum_sale_refunds(receipt)?);
        if amount > returnable {
            return Err(WalletError::RefundExceedsSale {
                returnable: Amount(returnable),
            });
        }
        Ok(())
    }
}
