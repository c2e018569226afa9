//! One narrow row for each entry of the history, from which a statement sums without decoding a payment.

use std::ops::Range;

use super::{
    Store,
    claims::is_redemption,
    predecessors::{has_forwarding_label, is_move_fee_memo},
    sql::{Blob, FromSql, Row},
};
use crate::{
    account::Account,
    error::Result,
    payment::Payment,
    status::{Direction, PaymentKind},
    storage::SqlValue,
};

/// The column of a statement to which the amount of an entry belongs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Category {
    /// An incoming private payment that is no refund, and that the wallet has not forwarded, redeemed or paid itself.
    Sale = 0,
    /// A refund of a sale that has reached its payer or still can.
    Return = 1,
    OtherIncome = 2,
    /// Any other entry. Its amount is 0 unless money leaves the wallet.
    Payment = 3,
}

/// The sum of the entries of one till and category.
pub(crate) struct BookTotal {
    pub till_index: Option<u32>,
    pub category: Category,
    pub entry_count: u64,
    pub amount: u64,
    pub fee: u64,
}

impl FromSql for Category {
    fn from_sql(value: &SqlValue) -> Option<Self> {
        let categories = [Self::Sale, Self::Return, Self::OtherIncome, Self::Payment];
        categories.get(usize::from_sql(value)?).copied()
    }
}

fn select_category(account: &Account, payment: &Payment, is_return: bool) -> (Category, u64) {
    let leaves_wallet = payment.direction == Direction::Outgoing && payment.status.is_live();
    match payment.direction {
        Direction::Incoming
            if payment.kind == PaymentKind::Private
                && !is_return
                && !has_forwarding_label(&payment.memo, account)
                && !is_move_fee_memo(&payment.memo, account)
                && !is_redemption(account, payment) =>
        {
            (Category::Sale, payment.amount)
        }
        Direction::Incoming => (Category::OtherIncome, payment.amount),
        _ if leaves_wallet && is_return => (Category::Return, payment.amount),
        _ => (
            Category::Payment,
            if leaves_wallet { payment.amount } else { 0 },
        ),
    }
}

fn limit_time(time_ms: u64) -> i64 {
    i64::try_from(time_ms).unwrap_or(i64::MAX)
}

impl Store<'_> {
    /// Must follow every write of the history's entry with `sequence`.
    pub(super) fn update_books(&self, sequence: i64, payment: &Payment) -> Result<()> {
        let receipt = self.find_returned_receipt(payment)?;
        let sale = match receipt {
            Some(receipt) if payment.direction == Direction::Outgoing => self.find_sale(receipt)?,
            _ => None,
        };
        let is_return = match &sale {
            Some(sale) => {
                let is_return = self.find_returned_receipt(sale)?.is_some();
                self.classify_entry(sale, is_return)?.0 == Category::Sale
            }
            None => receipt.is_some(),
        };
        let (category, amount) = self.classify_entry(payment, is_return)?;
        let sale = (sale.as_ref().filter(|_| is_return))
            .or((category == Category::Sale).then_some(payment));
        let till = sale.map(|sale| self.find_till_of_sale(sale)).transpose()?;
        self.sql.execute_statement(
            "REPLACE INTO book_entries VALUES (?1, ?2, ?3, ?4, ?5, ?6)",
            &[
                &sequence,
                &payment.timestamp_ms,
                &till.flatten().map(|till| till.index),
                &(category as u8),
                &amount,
                &payment.fee,
            ],
        )?;
        // A refund is booked as a return until its entry is known to be other income.
        if category == Category::OtherIncome
            && let Some(receipt) = payment.receipt()
        {
            for (sequence, refund) in self.select_sale_refunds(receipt)? {
                self.update_books(sequence, &refund)?;
            }
        }
        Ok(())
    }

    fn classify_entry(&self, payment: &Payment, is_return: bool) -> Result<(Category, u64)> {
        Ok(match select_category(self.account, payment, is_return) {
            (Category::Sale, amount) if self.is_self_payment(payment)? => {
                (Category::OtherIncome, amount)
            }
            entry => entry,
        })
    }

    fn is_self_payment(&self, payment: &Payment) -> Result<bool> {
        let commitment = payment.output.map(|(commitment, _)| Blob(commitment));
        (self.sql).has_row(
            "SELECT 1 FROM self_payments WHERE commitment = ?1",
            &[&commitment],
        )
    }

    /// Records `payment` if it is an outgoing one to the wallet's own key. Its incoming entry can precede it.
    /// A payment to a till stays a sale, because the till cannot tell it from one.
    pub(super) fn record_self_payment(&self, payment: &Payment) -> Result<()> {
        let (Direction::Outgoing, Some(address), Some((commitment, _))) =
            (payment.direction, payment.address(), payment.output)
        else {
            return Ok(());
        };
        if address.shard != self.account.shard
            || !self.account.owns_address(address)
            || self.is_self_payment(payment)?
        {
            return Ok(());
        }
        (self.sql).execute_statement(
            "INSERT INTO self_payments VALUES (?1)",
            &[&Blob(commitment)],
        )?;
        let sql = "SELECT sequence, payment FROM payments WHERE address = ?1 AND +id IS NULL";
        let receipts = self.select_payments(sql, &[&Blob(address)])?;
        (receipts.iter())
            .filter(|(_, receipt)| receipt.output.is_some_and(|(other, _)| other == commitment))
            .try_for_each(|(sequence, receipt)| self.update_books(*sequence, receipt))
    }

    /// Returns the earliest timestamp of an entry from `start_ms` on.
    pub(crate) fn find_next_book_time(&self, start_ms: u64) -> Result<Option<u64>> {
        self.sql.query_first_row(
            "SELECT timestamp_ms FROM book_entries WHERE timestamp_ms >= ?1 ORDER BY timestamp_ms",
            &[&limit_time(start_ms)],
            |row| row.get(0),
        )
    }

    pub(crate) fn sum_book_entries(&self, times_ms: Range<u64>) -> Result<Vec<BookTotal>> {
        let parse_row = |row: &Row| {
            Ok(BookTotal {
                till_index: row.get(0)?,
                category: row.get(1)?,
                entry_count: row.get(2)?,
                amount: row.get(3)?,
                fee: row.get(4)?,
            })
        };
        self.sql.query_rows(
            "SELECT till_index, category, COUNT(*), SUM(amount), SUM(fee) FROM book_entries
             WHERE timestamp_ms >= ?1 AND timestamp_ms < ?2 GROUP BY till_index, category",
            &[&limit_time(times_ms.start), &limit_time(times_ms.end)],
            parse_row,
        )
    }

    /// Returns the first `max_count` sales of `times_ms` in the order in which they were stored, because a
    /// sale can arrive after one with a later time. They follow the sale `after`, and are of one of
    /// `till_indexes`, if those are given.
    pub(crate) fn list_booked_sales(
        &self,
        times_ms: Range<u64>,
        till_indexes: Option<&[u32]>,
        after: Option<&Payment>,
        max_count: usize,
    ) -> Result<Vec<Payment>> {
        let till_condition = till_indexes.map_or_else(String::new, |indexes| {
            let indexes = Vec::from_iter(indexes.iter().map(u32::to_string));
            format!("AND till_index IN ({})", indexes.join(","))
        });
        let sql = format!(
            "SELECT payment FROM book_entries NOT INDEXED CROSS JOIN payments USING (sequence)
             WHERE timestamp_ms >= ?1 AND timestamp_ms < ?2 AND category = {} {till_condition}
                 AND book_entries.sequence > ?3
             ORDER BY book_entries.sequence LIMIT ?4",
            Category::Sale as u8
        );
        let after_sequence = after
            .map(|sale| self.read_sale_sequence(sale))
            .transpose()?;
        self.sql.query_rows(
            &sql,
            &[
                &limit_time(times_ms.start),
                &limit_time(times_ms.end),
                &after_sequence.unwrap_or(0),
                &max_count,
            ],
            |row| row.get_blob(0),
        )
    }
}
