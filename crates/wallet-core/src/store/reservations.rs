//! Reservations keep concurrent transactions from using the same note, nonce or payment part.
//!
//! Until its transaction is stored, a reservation lasts as long as its owner holds a
//! lease, so a killed process reserves nothing. After that it lasts until a
//! certified block saves the transaction or shows that none can (rule WALLET-2).

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use shardnote_protocol::{
    digest::Digest,
    genesis::BlockTime,
    note::Nullifier,
    request::TagKey,
    text::PaymentId,
    transaction::{Transaction, TransactionId},
};

use super::{Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    payment::derive_own_payments,
    revision::{PayrollRecord, RECORD_PART_INDEX},
    status::PaymentKind,
    storage::{Lease, LeaseName},
};

/// What at most one transaction may use.
#[derive(PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Resource {
    Note(Nullifier),
    ClearNonce,
    Part(PaymentId, u32),
    /// The next tag of a payment request (rule TAG-2).
    TagCounter(TagKey),
    /// The digest of an invoice's address.
    Invoice(Digest),
}

impl Resource {
    /// Returns what shows lookups that a transaction with `record` is changing the payroll `id`.
    pub fn from_record(id: &PaymentId, record: &PayrollRecord) -> Option<Self> {
        matches!(record, PayrollRecord::Revision(_))
            .then(|| Self::Part(id.clone(), RECORD_PART_INDEX))
    }
}

/// What a transaction reserves.
pub struct ReservationTerms {
    pub resources: Vec<Resource>,
    pub anchor: BlockTime,
    /// The value of the notes that the transaction gives the wallet.
    pub change_total: u64,
}

/// Dropping it releases the resources, unless a transaction has been stored under it.
pub struct Reservation {
    id: i64,
    _lease: Lease,
}

impl Store<'_> {
    /// No resource of `terms` may be locked.
    pub fn insert_reservation(&self, terms: &ReservationTerms) -> Result<Reservation> {
        let id = rand::rng().random_range(0..i64::MAX);
        let lease = self.storage.try_acquire_lease(LeaseName::Reservation(id))?;
        let reservation = Reservation {
            id,
            _lease: lease.ok_or(WalletError::ReservationLost)?,
        };
        self.sql.execute_statement(
            "INSERT INTO reservations VALUES (?1, ?2, ?3, NULL, NULL, ?4)",
            &[
                &id,
                &terms.anchor.timestamp_ms,
                &terms.change_total,
                &terms.anchor.ledger_time_ms,
            ],
        )?;
        for resource in &terms.resources {
            self.sql
                .execute_statement("INSERT INTO locks VALUES (?1, ?2)", &[&Blob(resource), &id])?;
        }
        Ok(reservation)
    }

    /// Releases the reservations whose owners ended before they stored a transaction.
    pub fn release_abandoned_reservations(&self) -> Result<()> {
        for id in self.list_unproven_reservations()? {
            if !self.is_lease_held(id)? {
                self.fail_reservation(id)?;
            }
        }
        Ok(())
    }

    /// Releases every reservation without a stored transaction. Its owner gets [`WalletError::ReservationLost`].
    pub(crate) fn revoke_unproven_reservations(&self) -> Result<()> {
        (self.list_unproven_reservations()?.into_iter())
            .try_for_each(|id| self.fail_reservation(id))
    }

    fn list_unproven_reservations(&self) -> Result<Vec<i64>> {
        let sql = "SELECT reservation_id FROM reservations WHERE transaction_id IS NULL";
        self.sql.query_rows(sql, &[], |row| row.get(0))
    }

    /// Needs a write transaction, because two checks at once would see each other's lease.
    pub(super) fn is_lease_held(&self, id: i64) -> Result<bool> {
        let lease = self.storage.try_acquire_lease(LeaseName::Reservation(id))?;
        Ok(lease.is_none())
    }

    /// Stores `transaction` and its pending payments under `reservation`.
    pub fn insert_transaction(
        &self,
        reservation: &Reservation,
        transaction: &Transaction,
    ) -> Result<()> {
        let transaction_id = transaction.effects.compute_id(self.account.genesis.id());
        let anchor_timestamp_ms = self.sql.query_first_row(
            "UPDATE reservations SET transaction_id = ?2, proven_transaction = ?3
             WHERE reservation_id = ?1 RETURNING anchor_timestamp_ms",
            &[&reservation.id, &Blob(transaction_id), &Blob(transaction)],
            |row| row.get(0),
        )?;
        let anchor_timestamp_ms = anchor_timestamp_ms.ok_or(WalletError::ReservationLost)?;
        for (mut payment, _) in derive_own_payments(self.account, &transaction.effects) {
            let attempt = self.read_part(&payment.id, payment.part_index)?;
            if attempt.is_some_and(|attempt| attempt.status.is_live()) {
                return Err(WalletError::ReservationLost);
            }
            payment.timestamp_ms = anchor_timestamp_ms;
            self.insert_payment(&payment, Some(reservation.id), None)?;
            self.record_local_payment(&payment.id)?;
            let signature = transaction.authorization.signature;
            self.update_intent(&payment.id, |intent| {
                intent.is_withdrawn = false;
                intent.clear_signature = signature.filter(|_| payment.kind == PaymentKind::Clear);
            })?;
        }
        Ok(())
    }

    /// Returns the ids of the stored transactions that no block has saved or ruled out.
    pub fn list_pending_transaction_ids(&self) -> Result<Vec<TransactionId>> {
        self.sql.query_rows(
            "SELECT transaction_id FROM reservations WHERE transaction_id IS NOT NULL",
            &[],
            |row| row.get_blob(0),
        )
    }

    pub fn read_pending_transaction(&self, id: &TransactionId) -> Result<Option<Transaction>> {
        self.sql.query_first_row(
            "SELECT proven_transaction FROM reservations WHERE transaction_id = ?1",
            &[&Blob(id)],
            |row| row.get_blob(0),
        )
    }

    /// Deletes the reservation and the pending payments of a saved transaction, if it has any.
    pub fn complete_reservation(&self, transaction_id: &TransactionId) -> Result<()> {
        let id: Option<i64> = self.sql.query_first_row(
            "SELECT reservation_id FROM reservations WHERE transaction_id = ?1",
            &[&Blob(transaction_id)],
            |row| row.get(0),
        )?;
        if let Some(id) = id {
            self.sql
                .execute_statement("DELETE FROM payments WHERE reservation_id = ?1", &[&id])?;
            self.delete_reservation(id)?;
        }
        Ok(())
    }

    /// Fails the holder of `resource`, which a saved transaction has consumed.
    pub fn fail_lock_holder(&self, resource: &Resource) -> Result<()> {
        (self.find_lock_holder(resource)?).map_or(Ok(()), |id| self.fail_reservation(id))
    }

    /// Fails the holder of the clear nonce, since a saved transaction has used `nonce`. A rescan
    /// replays earlier debits, which leave a stored transaction with a later nonce valid.
    pub fn fail_nonce_holder(&self, nonce: u64) -> Result<()> {
        let Some(id) = self.find_lock_holder(&Resource::ClearNonce)? else {
            return Ok(());
        };
        let transaction: Option<Transaction> = self.sql.query_first_row(
            "SELECT proven_transaction FROM reservations
             WHERE reservation_id = ?1 AND proven_transaction IS NOT NULL",
            &[&id],
            |row| row.get_blob(0),
        )?;
        match transaction.and_then(|transaction| transaction.effects.debit) {
            Some(debit) if debit.nonce > nonce => Ok(()),
            _ => self.fail_reservation(id),
        }
    }

    /// Rule WALLET-2: fails the transactions that no block after `block` can hold.
    pub fn fail_expired_reservations(&self, block: BlockTime) -> Result<()> {
        let reservations = self.sql.query_rows(
            "SELECT reservation_id, anchor_timestamp_ms, anchor_ledger_time_ms, transaction_id
             FROM reservations",
            &[],
            |row| {
                Ok((
                    row.get(0)?,
                    row.get(1)?,
                    row.get(2)?,
                    row.get::<Option<Blob<TransactionId>>>(3)?,
                ))
            },
        )?;
        let timing = &self.account.genesis.timing;
        for (id, timestamp_ms, ledger_time_ms, transaction_id) in reservations {
            let has_expired = |height| {
                timing.has_anchor_expired_at(
                    BlockTime {
                        height,
                        timestamp_ms,
                        ledger_time_ms,
                    },
                    block,
                )
            };
            if !has_expired(0) {
                continue;
            }
            // Only a stored transaction has its anchor's height, and only it must never fail too early.
            let transaction = transaction_id
                .map(|Blob(id)| self.read_pending_transaction(&id))
                .transpose()?
                .flatten();
            if transaction.is_none_or(|transaction| has_expired(transaction.effects.anchor_height))
            {
                self.fail_reservation(id)?;
            }
        }
        Ok(())
    }

    /// Returns false if [`Self::fail_expired_reservations`] would fail nothing at `block`.
    pub fn may_have_expired_reservation(&self, block: BlockTime) -> Result<bool> {
        let sql = "SELECT anchor_timestamp_ms, anchor_ledger_time_ms FROM reservations";
        let anchors = self.sql.query_rows(sql, &[], |row| {
            Ok(BlockTime {
                height: 0,
                timestamp_ms: row.get(0)?,
                ledger_time_ms: row.get(1)?,
            })
        })?;
        let timing = &self.account.genesis.timing;
        Ok((anchors.into_iter()).any(|anchor| timing.has_anchor_expired_at(anchor, block)))
    }

    pub fn find_lock_holder(&self, resource: &Resource) -> Result<Option<i64>> {
        self.sql.query_first_row(
            "SELECT reservation_id FROM locks WHERE resource = ?1",
            &[&Blob(resource)],
            |row| row.get(0),
        )
    }

    pub(super) fn list_locked_resources(&self) -> Result<BTreeSet<Resource>> {
        let resources = self
            .sql
            .query_rows("SELECT resource FROM locks", &[], |row| row.get_blob(0))?;
        Ok(resources.into_iter().collect())
    }

    /// Returns the value of the notes that the wallet gets if all reserved transactions are saved.
    pub fn compute_expected_change(&self) -> Result<u64> {
        self.sql
            .query_total("SELECT SUM(change_total) FROM reservations")
    }

    /// Returns the values of the free notes and, as one note each, the change of every
    /// reservation, largest first.
    pub fn list_expected_values(&self) -> Result<Vec<u64>> {
        self.release_abandoned_reservations()?;
        let mut values: Vec<u64> = self.sql.query_rows(
            "SELECT change_total FROM reservations WHERE change_total > 0",
            &[],
            |row| row.get(0),
        )?;
        values.extend(self.list_free_notes()?.into_iter().map(|(_, value)| value));
        values.sort_unstable_by(|left, right| right.cmp(left));
        Ok(values)
    }

    fn fail_reservation(&self, id: i64) -> Result<()> {
        self.fail_payments(id)?;
        self.delete_reservation(id)
    }

    fn delete_reservation(&self, id: i64) -> Result<()> {
        self.sql
            .execute_statement("DELETE FROM reservations WHERE reservation_id = ?1", &[&id])
    }
}
