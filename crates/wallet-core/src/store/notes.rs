//! The unspent notes and their paths: what scanning produces and spending consumes.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    field::FieldElement,
    keys::Diversifier,
    note::{Note, Nullifier},
    settlement::Leaf,
    tree::{Group, GroupId, LEDGER_TREE_DEPTH, MerklePath},
    witness::{InputWitness, Membership, TreeKind},
};

use super::{Cursor, Resource, Store, sql::Blob};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    storage::SqlTransaction,
};

/// A note with what spends it, up to its batch root.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct NoteOpening {
    pub note: Note,
    /// That of `note.owner`, or of `note.refund_owner` for a refund.
    pub diversifier: Diversifier,
    pub batch_path: MerklePath,
}

/// A note that the wallet can spend on its shard.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OwnedNote {
    pub opening: NoteOpening,
    pub leaf: Leaf,
    pub tree: TreeKind,
    /// The position of `leaf` in `tree`.
    pub position: u64,
}

const INSERT_RECEIVED_OUTPUT: &str =
    "INSERT OR IGNORE INTO received_outputs VALUES (?1) RETURNING 1";

/// Records the commitments that a database of an earlier version still has: all but spent change.
pub(super) fn fill_received_outputs(sql: &dyn SqlTransaction) -> Result<()> {
    let unspent = sql.query_rows("SELECT note FROM notes", &[], |row| {
        Ok(row
            .get_blob::<OwnedNote>(0)?
            .opening
            .note
            .compute_commitment())
    })?;
    let incoming = sql.query_rows(
        "SELECT payment FROM payments WHERE id IS NULL",
        &[],
        |row| {
            Ok(row
                .get_blob::<Payment>(0)?
                .output
                .map(|(commitment, _)| commitment))
        },
    )?;
    let mut commitments = incoming.into_iter().flatten().chain(unspent);
    commitments.try_for_each(|commitment| {
        sql.execute_statement(INSERT_RECEIVED_OUTPUT, &[&Blob(commitment)])
    })
}

impl Store<'_> {
    /// Returns false if the wallet has received `commitment` before. Only a captured shard can certify
    /// such a repetition, and it has the nullifier of the first, so it is worth nothing.
    pub fn record_received_output(&self, commitment: FieldElement) -> Result<bool> {
        self.sql
            .has_row(INSERT_RECEIVED_OUTPUT, &[&Blob(commitment)])
    }

    pub fn insert_note(&self, owned: &OwnedNote) -> Result<()> {
        let note = &owned.opening.note;
        let nullifier = note.derive_nullifier(self.account.viewing_key.nullifier_key);
        self.sql.execute_statement(
            "INSERT INTO notes VALUES (?1, ?2, ?3, ?4, ?5)",
            &[
                &Blob(nullifier),
                &note.value,
                &(owned.tree as u8),
                &owned.position,
                &Blob(owned),
            ],
        )?;
        Ok(())
    }

    /// Deletes the note of `nullifier` with the groups that only it needs, if there is one.
    pub fn delete_note(&self, nullifier: Nullifier) -> Result<bool> {
        let Some(OwnedNote { tree, position, .. }) = self.read_note(nullifier)? else {
            return Ok(false);
        };
        self.sql.execute_statement(
            "DELETE FROM notes WHERE nullifier = ?1",
            &[&Blob(nullifier)],
        )?;
        for id in (0..LEDGER_TREE_DEPTH).map(|level| GroupId::from_position(position, level)) {
            if self.has_note_below(tree, id)? {
                break;
            }
            self.sql.execute_statement(
                "DELETE FROM tree_groups WHERE tree = ?1 AND group_id = ?2",
                &[&(tree as u8), &Blob(id)],
            )?;
        }
        Ok(true)
    }

    /// Appends `leaf` to a tree of `cursor`. The notes under it must be inserted first.
    pub fn append_leaf(
        &self,
        cursor: &mut Cursor,
        tree: TreeKind,
        leaf: FieldElement,
    ) -> Result<()> {
        let mut groups = Vec::new();
        (cursor.get_frontier_mut(tree)).append(leaf, |id, group| groups.push((id, group)))?;
        (groups.into_iter()).try_for_each(|(id, group)| self.write_needed_group(tree, id, group))
    }

    /// Stores `group` if a note is below it. An incomplete group must be written again once it is
    /// complete; until then, paths take it from the frontier.
    pub fn write_needed_group(&self, tree: TreeKind, id: GroupId, group: Group) -> Result<()> {
        if self.has_note_below(tree, id)? {
            self.sql.execute_statement(
                "INSERT OR REPLACE INTO tree_groups VALUES (?1, ?2, ?3)",
                &[&(tree as u8), &Blob(id), &Blob(group)],
            )?;
        }
        Ok(())
    }

    /// Returns the notes that no reservation holds with their values, largest first.
    pub fn list_free_notes(&self) -> Result<Vec<(Nullifier, u64)>> {
        let locked_resources = self.list_locked_resources()?;
        let mut notes = self.sql.query_rows(
            "SELECT nullifier, value FROM notes ORDER BY value DESC, nullifier DESC",
            &[],
            |row| Ok((row.get_blob(0)?, row.get(1)?)),
        )?;
        notes.retain(|(nullifier, _)| !locked_resources.contains(&Resource::Note(*nullifier)));
        Ok(notes)
    }

    /// Returns the value of a note, unless it is spent or a reservation holds it.
    pub fn read_free_value(&self, nullifier: Nullifier) -> Result<Option<u64>> {
        if self.find_lock_holder(&Resource::Note(nullifier))?.is_some() {
            return Ok(None);
        }
        Ok((self.read_note(nullifier)?).map(|owned| owned.opening.note.value))
    }

    /// Returns the witness of an unspent note under the anchor of `cursor`.
    pub fn build_input(&self, cursor: &Cursor, nullifier: Nullifier) -> Result<InputWitness> {
        let OwnedNote {
            opening,
            leaf,
            tree,
            position,
        } = self.read_note(nullifier)?.ok_or(WalletError::Corrupt {
            detail: "a listed note is missing",
        })?;
        let mut read_error = None;
        let tree_path = cursor.get_frontier(tree).compute_path(position, |id| {
            (self
                .read_group(tree, id)
                .map_err(|error| read_error = Some(error)))
            .ok()?
        });
        let tree_path = tree_path.ok_or(read_error.unwrap_or(WalletError::Corrupt {
            detail: "the path of a note is incomplete",
        }))?;
        Ok(InputWitness {
            note: opening.note,
            diversifier: opening.diversifier,
            membership: Some(Membership {
                batch_path: opening.batch_path,
                leaf,
                tree,
                tree_path,
            }),
        })
    }

    pub fn read_note(&self, nullifier: Nullifier) -> Result<Option<OwnedNote>> {
        self.sql.query_first_row(
            "SELECT note FROM notes WHERE nullifier = ?1",
            &[&Blob(nullifier)],
            |row| row.get_blob(0),
        )
    }

    fn read_group(&self, tree: TreeKind, id: GroupId) -> Result<Option<Group>> {
        self.sql.query_first_row(
            "SELECT nodes FROM tree_groups WHERE tree = ?1 AND group_id = ?2",
            &[&(tree as u8), &Blob(id)],
            |row| row.get_blob(0),
        )
    }

    fn has_note_below(&self, tree: TreeKind, id: GroupId) -> Result<bool> {
        let positions = id.get_positions();
        self.sql.has_row(
            "SELECT 1 FROM notes WHERE tree = ?1 AND position >= ?2 AND position < ?3",
            &[&(tree as u8), &positions.start, &positions.end],
        )
    }
}
