//! The state of a payment id, and what only this directory knows of it.

use shardnote_protocol::{signature::Signature, text::PaymentId, transaction::TransactionId};

use super::{Store, sql::Blob};
use crate::{
    error::Result,
    intent::{IntentEvent, IntentState, advance_intent},
    payment::{Payment, derive_cancellation_id},
    status::{PaymentKind, PaymentStatus},
};

/// What this directory knows of a payment id besides its history. No other copy has it, so it
/// never decides whether an id is due.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Intent {
    /// A call has shown the user a live payment of the id.
    pub is_shown: bool,
    /// The user has asked to cancel the id, so its pending transaction is not submitted again.
    pub is_withdrawn: bool,
    /// Rule LOCK-8: the saved clear transfer with the id is an equal one of another copy.
    pub is_replaced: bool,
    /// The amount that was last computed for the id, if it pays the whole balance.
    pub whole_balance: Option<u64>,
    /// This directory's signature of the clear transfer, until it is compared with the saved one.
    pub clear_signature: Option<Signature>,
}

impl Store<'_> {
    pub fn read_intent(&self, id: &PaymentId) -> Result<Intent> {
        let intent = self.sql.query_first_row(
            "SELECT is_shown, is_withdrawn, is_replaced, whole_balance, clear_signature
             FROM intents WHERE id = ?1",
            &[&Blob(id)],
            |row| {
                Ok(Intent {
                    is_shown: row.get::<u8>(0)? != 0,
                    is_withdrawn: row.get::<u8>(1)? != 0,
                    is_replaced: row.get::<u8>(2)? != 0,
                    whole_balance: row.get(3)?,
                    clear_signature: row.get::<Option<Blob<_>>>(4)?.map(|Blob(value)| value),
                })
            },
        )?;
        Ok(intent.unwrap_or_default())
    }

    pub fn update_intent(&self, id: &PaymentId, update: impl FnOnce(&mut Intent)) -> Result<()> {
        let old_intent = self.read_intent(id)?;
        let mut intent = old_intent;
        update(&mut intent);
        if intent == old_intent {
            return Ok(());
        }
        self.sql.execute_statement(
            "REPLACE INTO intents VALUES (?1, ?2, ?3, ?4, ?5, ?6)",
            &[
                &Blob(id),
                &u8::from(intent.is_shown),
                &u8::from(intent.is_withdrawn),
                &u8::from(intent.is_replaced),
                &intent.whole_balance,
                &intent.clear_signature.map(Blob),
            ],
        )
    }

    /// Rule CANCEL-1: tells whether a saved transaction has cancelled `id`.
    pub fn is_cancelled(&self, id: &PaymentId) -> Result<bool> {
        let cancellation = self.read_part(&derive_cancellation_id(id), 0)?;
        Ok(cancellation
            .is_some_and(|entry| entry.kind == PaymentKind::Cancellation && entry.height.is_some()))
    }

    /// Returns the attempts of one part, oldest first. A clear transfer that another copy has made
    /// in place of this directory's is failed.
    pub fn list_own_attempts(&self, id: &PaymentId, part_index: u32) -> Result<Vec<Payment>> {
        let mut attempts: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM payments WHERE id = ?1 AND part_index = ?2 ORDER BY sequence",
            &[&Blob(id), &part_index],
            |row| row.get_blob(0),
        )?;
        for attempt in &mut attempts {
            if attempt.kind == PaymentKind::Clear && self.read_intent(id)?.is_replaced {
                (attempt.status, attempt.fee, attempt.height) = (PaymentStatus::Failed, 0, None);
            }
        }
        Ok(attempts)
    }

    pub fn read_intent_state(&self, id: &PaymentId, part_index: u32) -> Result<IntentState> {
        let attempts = self.list_own_attempts(id, part_index)?;
        // The id of a clear transfer names one transaction, so its cancellation needs no other.
        let is_cancelled = self.is_cancelled(id)?
            || (attempts.iter().any(|part| part.kind == PaymentKind::Clear)
                && self.read_intent(id)?.is_withdrawn);
        let cancellation = is_cancelled.then_some(IntentEvent::Cancellation);
        Ok((cancellation.into_iter()).fold(IntentState::from_attempts(&attempts), advance_intent))
    }

    /// Tells whether the pending transaction `transaction_id` pays an id that the user has withdrawn.
    pub fn is_transaction_withdrawn(&self, transaction_id: &TransactionId) -> Result<bool> {
        self.sql.has_row(
            "SELECT 1 FROM reservations JOIN payments USING (reservation_id) JOIN intents USING (id)
             WHERE transaction_id = ?1 AND is_withdrawn",
            &[&Blob(transaction_id)],
        )
    }

    /// Returns the ids of the clear transfers with an [`Intent::clear_signature`].
    pub fn list_signed_transfers(&self) -> Result<Vec<PaymentId>> {
        let sql = "SELECT id FROM intents WHERE clear_signature IS NOT NULL";
        self.sql.query_rows(sql, &[], |row| row.get_blob(0))
    }
}
