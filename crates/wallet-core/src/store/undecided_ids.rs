//! Rule MOVE-4: the ids and invoices whose payment a predecessor had in transit.
//!
//! The successor refuses them like paid ones, until a later move of that predecessor releases them. A
//! payment that has arrived is an ordinary inherited digest by then.
//!
//! Each such digest also has a *marker* among the ordinary ones. A directory that has synced with release
//! 0.4.0 has skipped the records of this module, and refuses the id until it reads a release.

use std::collections::BTreeSet;

use shardnote_protocol::digest::Digest;

use super::{Store, inherited_ids::IdDigest, predecessors::PredecessorTag, sql::Blob};
use crate::error::Result;

/// A memo of 64 bytes holds a tag, a flag, and this many digests.
const DIGESTS_PER_RECORD: usize = 7;

pub(super) struct UndecidedId {
    tag: PredecessorTag,
    /// False once the predecessor has released the digest.
    is_undecided: bool,
    digest: IdDigest,
}

fn compute_marker(digest: IdDigest) -> IdDigest {
    let marker = Digest::from_value("shardnote 5 undecided id", &digest);
    *marker.0.first_chunk().expect("a digest has 32 bytes")
}

impl Store<'_> {
    /// Returns the rows by predecessor and state.
    pub(super) fn list_undecided_ids(&self, is_unsaved_only: bool) -> Result<Vec<UndecidedId>> {
        self.sql.query_rows(
            "SELECT tag, is_undecided, digest FROM undecided_ids
             WHERE NOT ?1 OR is_undecided IS NOT is_saved_as_undecided ORDER BY tag, is_undecided",
            &[&u8::from(is_unsaved_only)],
            |row| {
                Ok(UndecidedId {
                    tag: row.get_blob(0)?,
                    is_undecided: row.get::<u8>(1)? != 0,
                    digest: row.get_blob(2)?,
                })
            },
        )
    }

    pub(super) fn is_undecided(&self, digest: IdDigest) -> Result<bool> {
        self.sql.has_row(
            "SELECT 1 WHERE COALESCE(
                 (SELECT MAX(is_undecided) FROM undecided_ids WHERE digest = ?1),
                 EXISTS (SELECT 1 FROM inherited_ids WHERE digest = ?2))",
            &[&Blob(digest), &Blob(compute_marker(digest))],
        )
    }

    /// Records that the predecessor `tag` has `digests` in transit.
    pub(super) fn insert_undecided_ids(
        &self,
        tag: PredecessorTag,
        digests: &BTreeSet<IdDigest>,
    ) -> Result<()> {
        digests.iter().try_for_each(|&digest| {
            let sql = "INSERT OR IGNORE INTO inherited_ids VALUES (?1, 0)";
            (self.sql).execute_statement(sql, &[&Blob(compute_marker(digest))])?;
            self.sql.execute_statement(
                "INSERT INTO undecided_ids VALUES (?1, ?2, 1, NULL) ON CONFLICT DO UPDATE SET is_undecided = 1",
                &[&Blob(digest), &Blob(tag)],
            )
        })
    }

    /// Releases all digests of the predecessor `tag`.
    pub(super) fn release_undecided_ids(&self, tag: PredecessorTag) -> Result<()> {
        let sql = "UPDATE undecided_ids SET is_undecided = 0 WHERE tag = ?1";
        self.sql.execute_statement(sql, &[&Blob(tag)])
    }

    /// Adds the `rows` that a predecessor has inherited. They can be older than this wallet's, so they
    /// undo no release.
    pub(super) fn inherit_undecided_ids(&self, rows: &[UndecidedId]) -> Result<()> {
        rows.iter().try_for_each(|row| {
            self.sql.execute_statement(
                "INSERT INTO undecided_ids VALUES (?1, ?2, ?3, NULL)
                 ON CONFLICT DO UPDATE SET is_undecided = is_undecided AND ?3",
                &[
                    &Blob(row.digest),
                    &Blob(row.tag),
                    &u8::from(row.is_undecided),
                ],
            )
        })
    }

    /// Returns the memos that save the rows whose state the ledger lacks.
    pub(super) fn encode_undecided_records(&self) -> Result<Vec<Vec<u8>>> {
        let rows = self.list_undecided_ids(true)?;
        let groups = rows.chunk_by(|left, right| {
            (left.tag, left.is_undecided) == (right.tag, right.is_undecided)
        });
        let encode_record = |rows: &[UndecidedId]| {
            let header = rows[0]
                .tag
                .into_iter()
                .chain([u8::from(rows[0].is_undecided)]);
            Vec::from_iter(header.chain(rows.iter().flat_map(|row| row.digest)))
        };
        Ok((groups
            .flat_map(|rows| rows.chunks(DIGESTS_PER_RECORD))
            .map(encode_record))
        .collect())
    }

    /// Applies a saved result of [`Self::encode_undecided_records`]. An unsaved change of a row stays.
    pub(super) fn apply_undecided_record(&self, memo: &[u8]) -> Result<()> {
        let (tag, rest): (&PredecessorTag, _) = memo
            .split_first_chunk()
            .expect("a memo is longer than a tag");
        let (is_undecided, (digests, _)) = (u8::from(rest[0] != 0), rest[1..].as_chunks());
        for digest in digests
            .iter()
            .filter(|&digest| *digest != IdDigest::default())
        {
            self.sql.execute_statement(
                "INSERT INTO undecided_ids VALUES (?1, ?2, ?3, ?3) ON CONFLICT DO UPDATE SET
                     is_undecided = IIF(is_undecided = COALESCE(is_saved_as_undecided, 0), ?3, is_undecided),
                     is_saved_as_undecided = ?3",
                &[&Blob(digest), &Blob(tag), &is_undecided],
            )?;
        }
        Ok(())
    }
}
