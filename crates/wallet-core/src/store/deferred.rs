//! Rule RECORD-6: checkpoints that extend the cursor, and are verified only when the cursor is needed.
//!
//! Before it writes or sends anything that depends on the cursor, a process moves the cursor to the
//! newest valid one. That result is the same whichever of them were verified earlier, so a wallet can
//! verify only those with a payment, and no later request shows which those were.

use shardnote_protocol::{
    compact::Checkpoint, digest::Digest, spend_context::CompleteGroups, tree::Frontier,
};

use super::{Cursor, Store, sql::Blob};
use crate::error::Result;

/// Identifies the height and both trees of a checkpoint, whether or not they are valid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CheckpointDigest(Digest);

impl CheckpointDigest {
    pub fn from_cursor(cursor: &Cursor) -> Self {
        let frontiers = [&cursor.local_frontier, &cursor.receipt_frontier];
        Self::new(cursor.height(), frontiers)
    }

    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        let frontiers = [&checkpoint.local_frontier, &checkpoint.receipt_frontier];
        Self::new(checkpoint.proof.header.height, frontiers)
    }

    fn new(height: u64, frontiers: [&Frontier; 2]) -> Self {
        Self(Digest::from_value(
            "shardnote 4 deferred checkpoint",
            &(height, frontiers),
        ))
    }
}

impl Store<'_> {
    pub(crate) fn has_deferred_checkpoint(&self) -> Result<bool> {
        (self.sql).has_row("SELECT 1 FROM deferred_checkpoints", &[])
    }

    /// Returns the digest of the newest deferred checkpoint, or else that of the cursor.
    pub fn read_newest_digest(&self) -> Result<CheckpointDigest> {
        let sql = "SELECT digest FROM deferred_checkpoints ORDER BY sequence DESC";
        match self.sql.query_first_row(sql, &[], |row| row.get_blob(0))? {
            Some(digest) => Ok(CheckpointDigest(digest)),
            None => Ok(CheckpointDigest::from_cursor(&self.read_cursor()?)),
        }
    }

    /// Stores the unverified `checkpoint` with `digest`. The caller must have hashed its trees and
    /// `groups` from the trees of [`Self::read_newest_digest`], so that its roots cover all rows.
    pub fn defer_checkpoint(
        &self,
        digest: CheckpointDigest,
        checkpoint: &Checkpoint,
        groups: &CompleteGroups,
    ) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO deferred_checkpoints VALUES (NULL, ?1, ?2, ?3)",
            &[&Blob(digest.0), &Blob(checkpoint), &Blob(groups)],
        )
    }

    /// Moves the cursor to `verified`, which is the newest deferred checkpoint, and runs `apply`, which
    /// may store notes under it. The rows stay, so that the time of a later write shows nothing.
    pub fn accept_newest_checkpoint(
        &self,
        verified: Checkpoint,
        apply: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        self.save_key_changes()?;
        self.replace_cursor(&Cursor::from_checkpoint(verified))?;
        apply(self)?;
        self.write_deferred_groups(i64::MAX)
    }

    /// The cursor must be the newest valid one of them, or move to another checkpoint.
    pub fn delete_deferred_checkpoints(&self) -> Result<()> {
        self.delete_deferred_rows(i64::MAX)
    }

    /// Moves the cursor to the newest deferred checkpoint that is valid. The later ones stay, so this
    /// never changes [`Self::read_newest_digest`].
    pub(crate) fn accept_deferred_checkpoints(&self) -> Result<()> {
        let sql = "SELECT sequence, checkpoint FROM deferred_checkpoints WHERE sequence < ?1
                   ORDER BY sequence DESC";
        let mut end_sequence = i64::MAX;
        while let Some((sequence, checkpoint)) =
            (self.sql).query_first_row(sql, &[&end_sequence], |row| {
                Ok((row.get(0)?, row.get_blob::<Checkpoint>(1)?))
            })?
        {
            if checkpoint.proof.header.height >= self.read_cursor()?.height()
                && (checkpoint.verify(&self.account.committees, self.account.shard)).is_ok()
            {
                self.replace_cursor(&Cursor::from_checkpoint(checkpoint))?;
                self.write_deferred_groups(sequence)?;
                return self.delete_deferred_rows(sequence);
            }
            end_sequence = sequence;
        }
        Ok(())
    }

    /// Extends the paths of all notes to the valid checkpoint with `last_sequence`.
    fn write_deferred_groups(&self, last_sequence: i64) -> Result<()> {
        let rows = self.sql.query_rows(
            "SELECT complete_groups FROM deferred_checkpoints WHERE sequence <= ?1",
            &[&last_sequence],
            |row| row.get_blob::<CompleteGroups>(0),
        )?;
        (rows.into_iter().flatten())
            .try_for_each(|((tree, id), group)| self.write_needed_group(tree, id, group))
    }

    fn delete_deferred_rows(&self, last_sequence: i64) -> Result<()> {
        let sql = "DELETE FROM deferred_checkpoints WHERE sequence <= ?1";
        self.sql.execute_statement(sql, &[&last_sequence])
    }
}
