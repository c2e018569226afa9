//! Reservations keep concurrent transactions from using the same note, nonce or payment part.
//!
//! Until its transaction is stored, a reservation lasts as long as its owner holds an operating
//! system lock on a file, so a killed process reserves nothing. After that it lasts until a
//! certified block saves the transaction or shows that none can (rule WALLET-2).

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use rusqlite::params;
use shardnote_protocol::{
    digest::Digest,
    note::Nullifier,
    request::TagKey,
    text::PaymentId,
    transaction::{Transaction, TransactionId},
};

use super::{Blob, Store, create_private_directory, get_blob, open_private_file};
use crate::{
    error::{Result, WalletError},
    payment::derive_own_payments,
};

const LOCK_DIRECTORY_NAME: &str = "locks";

/// What at most one transaction may use.
#[derive(PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Resource {
    Note(Nullifier),
    ClearNonce,
    Part(PaymentId, u32),
    /// The next tag of a payment request (rule TAG-2).
    TagCounter(TagKey),
    /// The digest of an invoice's address.
    Invoice(Digest),
}

/// What a transaction reserves.
pub(crate) struct ReservationTerms {
    pub resources: Vec<Resource>,
    pub anchor_timestamp_ms: u64,
    /// The value of the notes that the transaction gives the wallet.
    pub change_total: u64,
}

/// Dropping it releases the resources, unless a transaction has been stored under it.
pub(crate) struct Reservation {
    id: i64,
    lock_path: PathBuf,
    _lock_file: File,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // If this fails, closing the file still releases the lock.
        let _ = fs::remove_file(&self.lock_path);
    }
}

impl Store<'_> {
    /// No resource of `terms` may be locked.
    pub fn insert_reservation(&self, terms: &ReservationTerms) -> Result<Reservation> {
        let id = rand::rng().random_range(0..i64::MAX);
        create_private_directory(&self.account.directory.join(LOCK_DIRECTORY_NAME))?;
        let lock_path = self.get_lock_path(id);
        let lock_file = open_private_file(&lock_path)?;
        lock_file
            .lock()
            .map_err(WalletError::from_path(&lock_path))?;
        let reservation = Reservation {
            id,
            lock_path,
            _lock_file: lock_file,
        };
        self.execute_statement(
            "INSERT INTO reservations VALUES (?1, ?2, ?3, NULL, NULL, NULL)",
            params![id, terms.anchor_timestamp_ms, terms.change_total],
        )?;
        for resource in &terms.resources {
            self.execute_statement(
                "INSERT INTO locks VALUES (?1, ?2)",
                params![Blob(resource), id],
            )?;
        }
        Ok(reservation)
    }

    /// Releases the reservations whose owners ended before they stored a transaction.
    pub fn release_abandoned_reservations(&self) -> Result<()> {
        let unproven_ids = self.query_rows(
            "SELECT reservation_id FROM reservations WHERE transaction_id IS NULL",
            [],
            |row| row.get(0),
        )?;
        for id in unproven_ids {
            let path = self.get_lock_path(id);
            match File::open(&path).map(|file| file.try_lock()) {
                Ok(Err(TryLockError::WouldBlock)) => {}
                Ok(Ok(())) => self.fail_reservation(id)?,
                Err(error) if error.kind() == ErrorKind::NotFound => self.fail_reservation(id)?,
                Err(error) | Ok(Err(TryLockError::Error(error))) => {
                    return Err(WalletError::from_path(&path)(error));
                }
            }
        }
        Ok(())
    }

    /// Stores `transaction` and its pending payments under `reservation`.
    pub fn insert_transaction(
        &self,
        reservation: &Reservation,
        transaction: &Transaction,
    ) -> Result<()> {
        let transaction_id = transaction.effects.compute_id(self.account.genesis.id());
        let anchor_timestamp_ms = self.query_first_row(
            "UPDATE reservations SET transaction_id = ?2, proven_transaction = ?3
             WHERE reservation_id = ?1 RETURNING anchor_timestamp_ms",
            params![reservation.id, Blob(transaction_id), Blob(transaction)],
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
        }
        Ok(())
    }

    /// Returns the ids of the stored transactions that no block has saved or ruled out.
    pub fn list_pending_transaction_ids(&self) -> Result<Vec<TransactionId>> {
        self.query_rows(
            "SELECT transaction_id FROM reservations WHERE transaction_id IS NOT NULL",
            [],
            |row| get_blob(row, 0),
        )
    }

    /// Returns each pending transaction with its value of [`Self::set_backlog_start`].
    pub fn list_pending_transactions(&self) -> Result<Vec<(Transaction, Option<u64>)>> {
        self.query_rows(
            "SELECT proven_transaction, backlog_start FROM reservations
             WHERE transaction_id IS NOT NULL",
            [],
            |row| Ok((get_blob(row, 0)?, row.get(1)?)),
        )
    }

    /// Rule LIGHT-5: a transaction does not expire while it has a `backlog_start`.
    pub fn set_backlog_start(&self, id: &TransactionId, backlog_start: Option<u64>) -> Result<()> {
        let sql = "UPDATE reservations SET backlog_start = ?2 WHERE transaction_id = ?1";
        self.execute_statement(sql, params![Blob(id), backlog_start])
            .map(drop)
    }

    pub fn read_pending_transaction(&self, id: &TransactionId) -> Result<Option<Transaction>> {
        self.query_first_row(
            "SELECT proven_transaction FROM reservations WHERE transaction_id = ?1",
            [Blob(id)],
            |row| get_blob(row, 0),
        )
    }

    /// Deletes the reservation and the pending payments of a saved transaction, if it has any.
    pub fn complete_reservation(&self, transaction_id: &TransactionId) -> Result<()> {
        let id: Option<i64> = self.query_first_row(
            "SELECT reservation_id FROM reservations WHERE transaction_id = ?1",
            [Blob(transaction_id)],
            |row| row.get(0),
        )?;
        if let Some(id) = id {
            self.execute_statement("DELETE FROM payments WHERE reservation_id = ?1", [id])?;
            self.delete_reservation(id)?;
        }
        Ok(())
    }

    /// Fails the holder of `resource`, which a saved transaction has consumed.
    pub fn fail_lock_holder(&self, resource: &Resource) -> Result<()> {
        (self.find_lock_holder(resource)?).map_or(Ok(()), |id| self.fail_reservation(id))
    }

    /// Rule WALLET-2: fails the transactions that no block after `timestamp_ms` can hold.
    pub fn fail_expired_reservations(&self, timestamp_ms: u64) -> Result<()> {
        let reservations = self.query_rows(
            "SELECT reservation_id, anchor_timestamp_ms FROM reservations
             WHERE backlog_start IS NULL",
            [],
            |row| Ok((row.get(0)?, row.get(1)?)),
        )?;
        for (id, anchor_timestamp_ms) in reservations {
            if (self.account.genesis.timing).is_anchor_expired(anchor_timestamp_ms, timestamp_ms) {
                self.fail_reservation(id)?;
            }
        }
        Ok(())
    }

    pub fn find_lock_holder(&self, resource: &Resource) -> Result<Option<i64>> {
        self.query_first_row(
            "SELECT reservation_id FROM locks WHERE resource = ?1",
            [Blob(resource)],
            |row| row.get(0),
        )
    }

    pub(super) fn list_locked_resources(&self) -> Result<BTreeSet<Resource>> {
        let resources =
            self.query_rows("SELECT resource FROM locks", [], |row| get_blob(row, 0))?;
        Ok(resources.into_iter().collect())
    }

    /// Returns the value of the notes that the wallet gets if all reserved transactions are saved.
    pub fn compute_expected_change(&self) -> Result<u64> {
        self.query_total("SELECT SUM(change_total) FROM reservations")
    }

    /// Returns the values of the free notes and, as one note each, the change of every
    /// reservation, largest first.
    pub fn list_expected_values(&self) -> Result<Vec<u64>> {
        self.release_abandoned_reservations()?;
        let mut values: Vec<u64> = self.query_rows(
            "SELECT change_total FROM reservations WHERE change_total > 0",
            [],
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
        self.execute_statement("DELETE FROM reservations WHERE reservation_id = ?1", [id])?;
        // The file exists only if its owner was killed or is still running.
        let _ = fs::remove_file(self.get_lock_path(id));
        Ok(())
    }

    fn get_lock_path(&self, id: i64) -> PathBuf {
        (self.account.directory.join(LOCK_DIRECTORY_NAME)).join(format!("{id:016x}"))
    }
}
