//! The history, the changes of a payment's status, and the balance.

use rusqlite::{Params, params};
use shardnote_protocol::{
    address::Address, amount::Amount, chain::ShardId, settlement::Decision, text::PaymentId,
};

use super::{Blob, NoteOpening, Store, get_blob};
use crate::{
    Balance, Direction, HistoryQuery, Payee, Payment, PaymentKind, PaymentStatus, error::Result,
};

/// What an outgoing private payment needs until the root has decided its batch.
pub(crate) struct UndecidedPayment {
    pub batch_index: u64,
    /// `None` within one shard, where the source's bit is always set.
    pub refund_note: Option<NoteOpening>,
}

fn get_address(payment: &Payment) -> Option<&Address> {
    match &payment.payee {
        Some(Payee::Private(address)) => Some(address),
        _ => None,
    }
}

fn get_destination(payment: &Payment) -> Option<ShardId> {
    get_address(payment).map(|address| address.shard)
}

impl Store<'_> {
    /// Appends `payment`. It replaces a failed attempt of the same part, which no restore shows.
    pub fn insert_payment(
        &self,
        payment: &Payment,
        reservation_id: Option<i64>,
        undecided: Option<UndecidedPayment>,
    ) -> Result<()> {
        if let Some((_, tag)) = payment
            .output
            .filter(|_| payment.status != PaymentStatus::Pending)
        {
            self.insert_ledger_tag(&tag)?;
        }
        let id = (payment.direction != Direction::Incoming).then_some(Blob(&payment.id));
        self.execute_statement(
            "DELETE FROM payments WHERE id = ?1 AND part_index = ?2 AND +status = 'failed'",
            params![id, payment.part_index],
        )?;
        self.execute_statement(
            "INSERT INTO payments VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)",
            params![
                id,
                payment.part_index,
                payment.status.to_string(),
                Blob(payment),
                reservation_id,
                undecided.as_ref().map(|undecided| undecided.batch_index),
                undecided
                    .and_then(|undecided| undecided.refund_note)
                    .map(Blob),
                get_address(payment).map(Blob),
            ],
        )?;
        Ok(())
    }

    pub fn list_payments(&self) -> Result<Vec<Payment>> {
        self.query_rows(
            "SELECT payment FROM payments ORDER BY sequence",
            [],
            |row| get_blob(row, 0),
        )
    }

    /// Returns the entries of `query`, each with its sequence number and the request that it pays.
    pub fn list_history(
        &self,
        query: HistoryQuery,
    ) -> Result<Vec<(u64, Payment, Option<PaymentId>)>> {
        let to_integer = |value: u64| i64::try_from(value).unwrap_or(i64::MAX);
        self.query_rows(
            "SELECT payments.sequence, payment, requests.id FROM payments
             LEFT JOIN requests ON requests.address = payments.address AND payments.id IS NULL
             WHERE payments.sequence > ?1 AND (NOT ?2 OR payments.id IS NULL)
             ORDER BY payments.sequence LIMIT ?3",
            params![
                to_integer(query.after_sequence),
                query.is_incoming_only,
                query.max_entry_count.map_or(-1, to_integer)
            ],
            |row| {
                let request_id: Option<Blob<PaymentId>> = row.get(2)?;
                Ok((
                    row.get(0)?,
                    get_blob(row, 1)?,
                    request_id.map(|Blob(id)| id),
                ))
            },
        )
    }

    /// Returns the payments in `direction` that have reached `address` or still can.
    pub fn list_live_payments(
        &self,
        address: &Address,
        direction: Direction,
    ) -> Result<Vec<Payment>> {
        let mut payments: Vec<Payment> = self.query_rows(
            "SELECT payment FROM payments WHERE address = ?1 ORDER BY sequence",
            [Blob(address)],
            |row| get_blob(row, 0),
        )?;
        payments.retain(|payment| payment.direction == direction && payment.status.is_live());
        Ok(payments)
    }

    /// Returns the latest attempt of each part of `id`.
    pub fn list_parts(&self, id: &PaymentId) -> Result<Vec<Payment>> {
        self.query_rows(
            "SELECT payment, MAX(sequence) FROM payments WHERE id = ?1
             GROUP BY part_index ORDER BY part_index",
            [Blob(id)],
            |row| get_blob(row, 0),
        )
    }

    /// Returns the latest attempt of one part.
    pub fn read_part(&self, id: &PaymentId, part_index: u32) -> Result<Option<Payment>> {
        self.query_first_row(
            "SELECT payment FROM payments WHERE id = ?1 AND part_index = ?2 ORDER BY sequence DESC",
            params![Blob(id), part_index],
            |row| get_blob(row, 0),
        )
    }

    /// Records the decision on one of the home shard's batches, and returns the refunded notes.
    pub fn record_decision(&self, decision: &Decision, epoch: u64) -> Result<Vec<NoteOpening>> {
        let rows = self.query_rows(
            "SELECT sequence, payment, refund_note FROM payments WHERE batch_index = ?1",
            [decision.batch.index],
            |row| {
                let refund_note: Option<Blob<NoteOpening>> = row.get(2)?;
                Ok((row.get(0)?, get_blob::<Payment>(row, 1)?, refund_note))
            },
        )?;
        let mut refunded_notes = Vec::new();
        for (sequence, mut payment, refund_note) in rows {
            payment.sealed_epoch = Some(epoch);
            if get_destination(&payment).is_some_and(|shard| !decision.accept_mask.accepts(shard)) {
                payment.status = PaymentStatus::Refunded;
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
            [],
        )?;
        for (sequence, mut payment) in accepted {
            let outcome = get_destination(&payment).zip(payment.sealed_epoch);
            if outcome.is_some_and(|(shard, epoch)| statuses.get_minted_epoch(shard) >= epoch) {
                payment.status = PaymentStatus::Settled;
                self.update_payment(sequence, &payment)?;
            }
        }
        Ok(())
    }

    pub(super) fn fail_payments(&self, reservation_id: i64) -> Result<()> {
        let pending = self.select_payments(
            "SELECT sequence, payment FROM payments WHERE reservation_id = ?1",
            [reservation_id],
        )?;
        for (sequence, mut payment) in pending {
            payment.status = PaymentStatus::Failed;
            self.update_payment(sequence, &payment)?;
        }
        Ok(())
    }

    pub fn compute_balance(&self) -> Result<Balance> {
        let mut private = self.query_total("SELECT SUM(value) FROM notes")?;
        let mut clear = self.read_cursor()?.clear_balance;
        let mut pending = 0;
        let unfinished = self.select_payments(
            "SELECT sequence, payment FROM payments WHERE status IN ('pending', 'saved')",
            [],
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

    fn select_payments(&self, sql: &str, parameters: impl Params) -> Result<Vec<(i64, Payment)>> {
        self.query_rows(sql, parameters, |row| Ok((row.get(0)?, get_blob(row, 1)?)))
    }

    /// Every update follows the end of the payment's reservation or the decision on its batch.
    fn update_payment(&self, sequence: i64, payment: &Payment) -> Result<()> {
        self.execute_statement(
            "UPDATE payments SET status = ?2, payment = ?3,
                 reservation_id = NULL, batch_index = NULL, refund_note = NULL
             WHERE sequence = ?1",
            params![sequence, payment.status.to_string(), Blob(payment)],
        )?;
        Ok(())
    }
}
