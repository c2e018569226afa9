//! The notes that members have seen become spendable.

use std::collections::BTreeMap;

use shardnote_checker::NoteLocation;
use shardnote_protocol::{field::FieldElement, keys::Diversifier, note::Note};

#[derive(Clone)]
pub(super) struct HeldNote {
    pub note: Note,
    pub commitment: FieldElement,
    /// Of the owner, or of the refund owner for a refund.
    pub diversifier: Diversifier,
    /// Kept only for members whose transactions are checked against the circuit.
    pub location: Option<Box<NoteLocation>>,
    /// Whether it comes from a measured payment, not from change or funding.
    pub is_received: bool,
}

/// A member, a value and a sequence number.
type NoteKey = (u64, u64, u64);

#[derive(Default)]
pub(super) struct Holdings {
    notes: BTreeMap<NoteKey, Box<HeldNote>>,
    added_count: u64,
}

impl Holdings {
    pub fn add_note(&mut self, member: u64, held: HeldNote) {
        self.added_count += 1;
        let key = (member, held.note.value, self.added_count);
        self.notes.insert(key, Box::new(held));
    }

    /// Returns the values of the notes of `member`, largest first.
    pub fn list_values(&self, member: u64) -> impl Iterator<Item = u64> {
        self.list_keys(member, 0).rev().map(|(_, value, _)| value)
    }

    /// Removes up to `note_count` of the largest notes of `member`.
    pub fn take_largest(&mut self, member: u64, note_count: usize) -> Vec<HeldNote> {
        let keys: Vec<_> = self.list_keys(member, 0).rev().take(note_count).collect();
        let notes = keys.iter().filter_map(|key| self.notes.remove(key));
        notes.map(|held| *held).collect()
    }

    /// Removes the smallest note of `member` that has at least `min_value`.
    pub fn take_best_fit(&mut self, member: u64, min_value: u64) -> Option<HeldNote> {
        let key = self.list_keys(member, min_value).next()?;
        self.notes.remove(&key).map(|held| *held)
    }

    fn list_keys(&self, member: u64, min_value: u64) -> impl DoubleEndedIterator<Item = NoteKey> {
        let notes = (self.notes).range((member, min_value, 0)..=(member, u64::MAX, u64::MAX));
        notes.map(|(key, _)| *key)
    }
}
