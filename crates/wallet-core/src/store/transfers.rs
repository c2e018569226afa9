//! What only the paying directory knows of a transfer: whether it has made a clear one (rule
//! LOCK-8), and whether a private one was of the whole balance.

use shardnote_protocol::{signature::Signature, text::PaymentId};

use super::{CallId, Store, sql::Blob};
use crate::error::Result;

/// A saved clear transfer that this directory has signed, and not yet compared with its block.
pub struct UnverifiedTransfer {
    pub id: PaymentId,
    pub signature: Signature,
    pub height: u64,
}

impl Store<'_> {
    /// Records that `call` has signed the clear transfer `id`, in place of `previous_id` if any.
    pub fn insert_clear_transfer(
        &self,
        call: CallId,
        id: &PaymentId,
        signature: Option<Signature>,
        previous_id: Option<&PaymentId>,
    ) -> Result<()> {
        if let Some(previous_id) = previous_id {
            self.sql.execute_statement(
                "INSERT OR REPLACE INTO replaced_transfers VALUES (?1, ?2)",
                &[&Blob(previous_id), &Blob(id)],
            )?;
        }
        let sql = "DELETE FROM replaced_transfers WHERE id = ?1";
        self.sql.execute_statement(sql, &[&Blob(id)])?;
        self.insert_call_payment(call, id, signature)
    }

    /// Returns the last transfer of the call that built `id`, or `id` itself.
    pub fn find_last_transfer(&self, id: &PaymentId) -> Result<PaymentId> {
        let sql = "SELECT next_id FROM replaced_transfers WHERE id = ?1 AND next_id IS NOT NULL";
        let mut id = id.clone();
        while let Some(next_id) =
            (self.sql).query_first_row(sql, &[&Blob(&id)], |row| row.get_blob(0))?
        {
            id = next_id;
        }
        Ok(id)
    }

    /// Tells whether this directory has built the clear transfer `id`, and is known not to have made it.
    pub fn is_transfer_replaced(&self, id: &PaymentId) -> Result<bool> {
        let sql = "SELECT 1 FROM replaced_transfers WHERE id = ?1";
        self.sql.has_row(sql, &[&Blob(id)])
    }

    pub fn list_unverified_transfers(&self) -> Result<Vec<UnverifiedTransfer>> {
        let signatures = self.sql.query_rows(
            "SELECT id, clear_signature, MAX(sequence) FROM payment_calls
             WHERE clear_signature IS NOT NULL GROUP BY id",
            &[],
            |row| Ok((row.get_blob::<PaymentId>(0)?, row.get_blob(1)?)),
        )?;
        let mut transfers = Vec::new();
        for (id, signature) in signatures {
            if let Some(part) = self.read_part(&id, 0)?
                && let Some(height) = part.height
            {
                transfers.push(UnverifiedTransfer {
                    id,
                    signature,
                    height,
                });
            }
        }
        Ok(transfers)
    }

    /// Records whether the block of the clear transfer `id` holds this directory's signature.
    pub fn record_transfer_signer(&self, id: &PaymentId, is_own: bool) -> Result<()> {
        if !is_own {
            let sql = "INSERT OR IGNORE INTO replaced_transfers VALUES (?1, NULL)";
            self.sql.execute_statement(sql, &[&Blob(id)])?;
        }
        let sql = "UPDATE payment_calls SET clear_signature = NULL WHERE id = ?1";
        self.sql.execute_statement(sql, &[&Blob(id)])
    }

    pub fn write_whole_balance(&self, id: &PaymentId, amount: u64) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO whole_balance_payments VALUES (?1, ?2)";
        self.sql.execute_statement(sql, &[&Blob(id), &amount])
    }

    /// Returns the amount that this directory has last computed as the whole balance for `id`.
    pub fn read_whole_balance(&self, id: &PaymentId) -> Result<Option<u64>> {
        let sql = "SELECT amount FROM whole_balance_payments WHERE id = ?1";
        (self.sql).query_first_row(sql, &[&Blob(id)], |row| row.get(0))
    }
}
