//! The rows that derive from the history and the keys. A migration has no keys, so it deletes the book
//! entries, and the next unlock derives all these rows again.

use super::Store;
use crate::{error::Result, payment::Payment};

/// The number of entries that a rebuild holds in memory.
const PAGE_SIZE: u64 = 10_000;

impl Store<'_> {
    /// Must follow the insertion of the history's entry with `sequence`.
    pub(super) fn insert_derived_rows(&self, sequence: i64, payment: &Payment) -> Result<()> {
        self.update_books(sequence, payment)?;
        self.record_self_payment(payment)?;
        self.insert_scanned_notice_key(payment)
    }

    pub(crate) fn lacks_derived_rows(&self) -> Result<bool> {
        let sql = "SELECT 1 WHERE EXISTS (SELECT 1 FROM payments) AND NOT EXISTS (SELECT 1 FROM book_entries)";
        self.sql.has_row(sql, &[])
    }

    pub(crate) fn rebuild_derived_rows(&self) -> Result<()> {
        self.mark_blocks_unsearched()?;
        let mut last_sequence = 0;
        loop {
            let page = self.select_payments(
                "SELECT sequence, payment FROM payments WHERE sequence > ?1 ORDER BY sequence LIMIT ?2",
                &[&last_sequence, &PAGE_SIZE],
            )?;
            if page.is_empty() {
                return Ok(());
            }
            for (sequence, payment) in page {
                self.insert_derived_rows(sequence, &payment)?;
                last_sequence = sequence;
            }
        }
    }
}
