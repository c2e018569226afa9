//! The history, the changes of a payment's status, and the balance.

use shardnote_protocol::{
    address::Address, amount::Amount, chain::ShardId, encryption::SentNote, settlement::Leaf,
    text::PaymentId, tree::MerklePath,
};

use super::{
    NoteOpening, Store,
    sql::{Blob, ToSql},
};
use crate::{
    error::Result,
    order_tag::OrderTag,
    payment::{Balance, Payment, StatusEvent},
    status::{Direction, PaymentKind, PaymentStatus},
    storage::SqlTransaction,
};

/// An earlier schema version kept the fee of a failed payment, which cost nothing.
pub(super) fn clear_failed_fees(sql: &dyn SqlTransaction) -> Result<()> {
    let payments = sql.query_rows(
        "SELECT sequence, payment FROM payments WHERE status = 'failed'",
        &[],
        |row| Ok((row.get::<i64>(0)?, row.get_blob::<Payment>(1)?)),
    )?;
    payments.into_iter().try_for_each(|(sequence, payment)| {
        sql.execute_statement(
            "UPDATE payments SET payment = ?2 WHERE sequence = ?1",
            &[&sequence, &Blob(Payment { fee: 0, ..payment })],
        )
    })
}

/// Selects entries of the history. The default selects all.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistoryQuery {
    /// Selects the entries with a higher sequence number.
    pub after_sequence: u64,
    pub max_entry_count: Option<u64>,
    pub is_incoming_only: bool,
}

/// What an outgoing private payment needs until the root has decided its batch.
pub struct UndecidedPayment {
    pub batch_index: u64,
    /// `None` within one shard, where the source's bit is always set.
    pub refund_note: Option<NoteOpening>,
}

impl UndecidedPayment {
    /// `batch_path` is that of `sent` in the batch `batch_index` of `home_shard`.
    pub fn new(
        home_shard: ShardId,
        batch_index: u64,
        sent: &SentNote,
        batch_path: MerklePath,
    ) -> Self {
        let refund_note = (sent.opened.note.shard != home_shard).then(|| NoteOpening {
            note: sent.opened.note.clone(),
            diversifier: sent.derive_refund_diversifier(),
            batch_path,
        });
        Self {
            batch_index,
            refund_note,
        }
    }
}

impl Store<'_> {
    /// Appends `payment`. It replaces a failed attempt of the same part, which no restore shows.
    pub fn insert_payment(
        &self,
        payment: &Payment,
        reservation_id: Option<i64>,
        undecided: Option<UndecidedPayment>,
    ) -> Result<()> {
        if payment.direction == Direction::Outgoing
            && payment.status != PaymentStatus::Pending
            && let Some((_, lookup_key)) = &payment.output
        {
            self.insert_own_lookup_key(lookup_key)?;
        }
        if payment.direction == Direction::Incoming {
            self.record_forwarding_memo(&payment.memo)?;
        }
        let id = (payment.direction != Direction::Incoming).then_some(Blob(&payment.id));
        self.sql.execute_statement(
            "DELETE FROM payments WHERE id = ?1 AND part_index = ?2 AND +status = 'failed'",
            &[&id, &payment.part_index],
        )?;
        let sequence = self.sql.query_first_row(
            "INSERT INTO payments VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9) RETURNING sequence",
            &[
                &self.take_rescanned_payment(payment)?,
                &id,
                &payment.part_index,
                &payment.status.to_string(),
                &Blob(payment),
                &reservation_id,
                &undecided.as_ref().map(|undecided| undecided.batch_index),
                &undecided
                    .and_then(|undecided| undecided.refund_note)
                    .map(Blob),
                &payment.address().map(Blob),
            ],
            |row| row.get(0),
        )?;
        self.insert_derived_rows(sequence.expect("an insertion returns its row"), payment)
    }

    pub fn list_payments(&self) -> Result<Vec<Payment>> {
        self.sql.query_rows(
            "SELECT payment FROM payments ORDER BY sequence",
            &[],
            |row| row.get_blob(0),
        )
    }

    /// Returns the entries of `query`, each with its sequence number and the request that it pays.
    pub fn list_history(
        &self,
        query: HistoryQuery,
    ) -> Result<Vec<(u64, Payment, Option<PaymentId>)>> {
        let to_integer = |value: u64| i64::try_from(value).unwrap_or(i64::MAX);
        self.sql.query_rows(
            "SELECT payments.sequence, payment, requests.id FROM payments
             LEFT JOIN requests ON requests.address = payments.address AND payments.id IS NULL
             WHERE payments.sequence > ?1 AND (NOT ?2 OR payments.id IS NULL)
             ORDER BY payments.sequence LIMIT ?3",
            &[
                &to_integer(query.after_sequence),
                &u8::from(query.is_incoming_only),
                &query.max_entry_count.map_or(-1, to_integer),
            ],
            |row| {
                let request_id: Option<Blob<PaymentId>> = row.get(2)?;
                Ok((row.get(0)?, row.get_blob(1)?, request_id.map(|Blob(id)| id)))
            },
        )
    }

    /// Returns the highest sequence number that an entry has ever had.
    pub fn read_last_sequence(&self) -> Result<u64> {
        self.sql
            .query_total("SELECT seq FROM sqlite_sequence WHERE name = 'payments'")
    }

    /// Returns the highest sequence number that an earlier release can have issued as a cursor.
    pub fn read_last_plain_cursor(&self) -> Result<u64> {
        self.sql
            .query_total("SELECT last_plain_cursor FROM sync_state")
    }

    /// Returns the highest sequence number whose cursor an earlier release can have issued with
    /// a checksum of the incoming payments alone.
    pub fn read_last_incoming_cursor(&self) -> Result<u64> {
        self.sql
            .query_total("SELECT last_incoming_cursor FROM sync_state")
    }

    /// Returns the payments in `direction` that have reached `address` or still can.
    pub fn list_live_payments(
        &self,
        address: &Address,
        direction: Direction,
    ) -> Result<Vec<Payment>> {
        let mut payments = self.list_by_address(address, direction)?;
        payments.retain(|payment| payment.status.is_live());
        Ok(payments)
    }

    /// Returns the payments in `direction` to `address`, in any status.
    pub fn list_by_address(&self, address: &Address, direction: Direction) -> Result<Vec<Payment>> {
        self.select_by_address("address = ?1", &Blob(address), direction)
    }

    /// Returns the payments in `direction`, in any status, to the addresses whose order tag has the
    /// first 4 bytes of `tag`.
    pub fn list_order_payments(&self, tag: OrderTag, direction: Direction) -> Result<Vec<Payment>> {
        let condition = "address IS NOT NULL AND substr(address, 13, 4) = ?1";
        self.select_by_address(condition, &tag[..4].to_vec(), direction)
    }

    /// Returns the wallet's own payments to `address` that are no wages, newest first. `None` selects
    /// those without a private payee.
    pub fn list_single_payments(&self, address: Option<&Address>) -> Result<Vec<Payment>> {
        // Only `=` uses the partial index of addresses.
        let operator = if address.is_some() { "=" } else { "IS" };
        let sql = format!(
            "SELECT payment FROM payments
             WHERE address {operator} ?1 AND +id IS NOT NULL AND part_index = 0 ORDER BY sequence DESC"
        );
        (self.sql).query_rows(&sql, &[&address.map(Blob)], |row| row.get_blob(0))
    }

    fn select_by_address(
        &self,
        condition: &str,
        parameter: &dyn ToSql,
        direction: Direction,
    ) -> Result<Vec<Payment>> {
        let mut payments: Vec<Payment> = self.sql.query_rows(
            &format!("SELECT payment FROM payments WHERE {condition} ORDER BY sequence"),
            &[parameter],
            |row| row.get_blob(0),
        )?;
        payments.retain(|payment| payment.direction == direction);
        Ok(payments)
    }

    /// Returns the latest attempt of each part of `id`, without superseded wages.
    pub fn list_parts(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        let parts = self.sql.query_rows(
            "SELECT payment, MAX(sequence) FROM payments WHERE id = ?1
             GROUP BY part_index ORDER BY part_index",
            &[&Blob(id)],
            |row| row.get_blob(0),
        )?;
        self.remove_superseded_parts(id, parts)
    }

    /// Returns the latest attempt of one part.
    pub fn read_part(&self, id: &PaymentId, part_index: u32) -> Result<Option<Payment>> {
        self.sql.query_first_row(
            "SELECT payment FROM payments WHERE id = ?1 AND part_index = ?2 ORDER BY sequence DESC",
            &[&Blob(id), &part_index],
            |row| row.get_blob(0),
        )
    }

    /// Records that the home shard's batch `batch_index` got `leaf`, and returns the refunded notes.
    pub fn record_decision(
        &self,
        batch_index: u64,
        leaf: Leaf,
        epoch: u64,
    ) -> Result<Vec<NoteOpening>> {
        let rows = self.sql.query_rows(
            "SELECT sequence, payment, refund_note FROM payments WHERE batch_index = ?1",
            &[&batch_index],
            |row| {
                let refund_note: Option<Blob<NoteOpening>> = row.get(2)?;
                Ok((row.get(0)?, row.get_blob::<Payment>(1)?, refund_note))
            },
        )?;
        let mut refunded_notes = Vec::new();
        for (sequence, mut payment, refund_note) in rows {
            payment.apply_event(self.account.shard, StatusEvent::Decided { leaf, epoch });
            if payment.status == PaymentStatus::Refunded {
                self.insert_refund_event(&payment)?;
                let refund_note = refund_note.filter(|_| payment.amount > 0);
                refunded_notes.extend(refund_note.map(|Blob(opening)| opening));
            }
            self.update_payment(sequence, &payment)?;
        }
        Ok(refunded_notes)
    }

    /// Settles each accepted payment whose destination has reported the mint of its epoch.
    pub fn settle_payments(&self) -> Result<()> {
        let Some(statuses) = self.read_shard_statuses()? else {
            return Ok(());
        };
        let accepted = self.select_payments(
            "SELECT sequence, payment FROM payments WHERE status = 'saved' AND batch_index IS NULL",
            &[],
        )?;
        for (sequence, mut payment) in accepted {
            let destination = payment
                .address()
                .map_or(self.account.shard, |address| address.shard);
            let epoch = statuses.get_minted_epoch(destination);
            payment.apply_event(self.account.shard, StatusEvent::Minted { epoch });
            if payment.status == PaymentStatus::Settled {
                self.update_payment(sequence, &payment)?;
            }
        }
        Ok(())
    }

    pub(super) fn fail_payments(&self, reservation_id: i64) -> Result<()> {
        let pending = self.select_payments(
            "SELECT sequence, payment FROM payments WHERE reservation_id = ?1",
            &[&reservation_id],
        )?;
        for (sequence, mut payment) in pending {
            payment.apply_event(self.account.shard, StatusEvent::Invalidated);
            self.update_payment(sequence, &payment)?;
        }
        Ok(())
    }

    pub fn compute_balance(&self) -> Result<Balance> {
        self.check_restored()?;
        // Rule LIGHT-7: a recovered note enters the history, and other devices' balances, with its sweep.
        let mut private = self.sql.query_total(
            "SELECT SUM(value) FROM notes WHERE nullifier NOT IN (SELECT nullifier FROM light_untagged_notes)",
        )?;
        let mut clear = self.read_cursor()?.clear_balance;
        let mut pending = 0;
        let unfinished = self.select_payments(
            "SELECT sequence, payment FROM payments WHERE status IN ('pending', 'saved')",
            &[],
        )?;
        for (_, payment) in unfinished {
            let amount = match payment.kind {
                PaymentKind::Sweep => 0,
                _ => payment.amount,
            };
            pending += amount;
            if payment.status == PaymentStatus::Pending {
                let source = match payment.kind {
                    PaymentKind::Clear | PaymentKind::Shield => &mut clear,
                    _ => &mut private,
                };
                *source = source.saturating_sub(amount + payment.fee);
            }
        }
        Ok(Balance {
            private: Amount(private),
            clear: Amount(clear),
            pending: Amount(pending),
        })
    }

    pub(super) fn select_payments(
        &self,
        sql: &str,
        parameters: &[&dyn ToSql],
    ) -> Result<Vec<(i64, Payment)>> {
        self.sql
            .query_rows(sql, parameters, |row| Ok((row.get(0)?, row.get_blob(1)?)))
    }

    /// Every update follows the end of the payment's reservation or the decision on its batch.
    fn update_payment(&self, sequence: i64, payment: &Payment) -> Result<()> {
        self.sql.execute_statement(
            "UPDATE payments SET status = ?2, payment = ?3,
                 reservation_id = NULL, batch_index = NULL, refund_note = NULL
             WHERE sequence = ?1",
            &[&sequence, &payment.status.to_string(), &Blob(payment)],
        )?;
        self.update_books(sequence, payment)
    }
}
