//! Rule STATE-1: lets the owner of a store trust the state table without reading it.
//!
//! The owner stores a *label* that names the table's contents, such as the digest of its head. Every
//! change of the table that does not come with a new label removes it, and so does an open that finds
//! files of another store or of another time.
//! A label is thus present only while the table is what its owner has last declared.

use crate::{Table, WriteBatch};

/// The key of the label in [`Table::Metadata`].
pub const STATE_LABEL_KEY: &[u8] = b"store_state_label";

impl WriteBatch {
    /// Returns a batch that only removes the label.
    pub fn remove_state_label() -> Self {
        let mut batch = Self::new();
        batch.delete(Table::Metadata, STATE_LABEL_KEY);
        batch
    }

    /// Returns true if the batch sets the label, false if it removes it, and otherwise `None`.
    pub(crate) fn get_label_change(&self) -> Option<bool> {
        let label = (self.operations).get(&(Table::Metadata, STATE_LABEL_KEY.to_vec()));
        label.map(Option::is_some)
    }

    /// Makes the batch remove the label if it changes the state table and sets no new one.
    pub(crate) fn invalidate_state_label(&mut self) {
        if (self.operations.keys()).any(|(table, _)| *table == Table::State) {
            (self
                .operations
                .entry((Table::Metadata, STATE_LABEL_KEY.to_vec())))
            .or_insert(None);
        }
    }
}
