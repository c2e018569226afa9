//! The rows of a tag table: hash buckets of a multimap from lookup keys to note rows.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    genesis::Timing, impl_redacted_debug, request::get_tag_period, tag::LookupKey,
};

use crate::table::xor_into;

/// The note rows of one occurrence group. Further rows with the same lookup key go to other
/// buckets, so repeating a key cannot widen the rows of a table.
pub const GROUP_OCCURRENCE_COUNT: usize = 4;

/// What selects one bucket of a tag table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lookup {
    /// The day under which the outputs are listed.
    pub day: u64,
    pub key: LookupKey,
    /// The occurrence group. Group 0 has the newest note rows.
    pub group: u32,
}

impl_redacted_debug!(Lookup);

/// The payload of a row is a `Vec<Entry>`. The low bits of an entry are a *row distance*, and the
/// others are a fingerprint: 29 bits on a normal day, and at least 16.
///
/// The distance counts back from the last note row of the table's pages, so that a wallet need not
/// know the size of the pages before its cursor.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry(pub [u8; 6]);

impl Entry {
    /// `row_distance` must fit `distance_bit_count` bits, which are at most 32.
    pub fn new(fingerprint: u64, row_distance: u32, distance_bit_count: u8) -> Self {
        let bits = fingerprint << distance_bit_count | u64::from(row_distance);
        Self(bits.to_le_bytes().as_chunks().0[0])
    }

    /// Returns the row distance, if the entry has `fingerprint`.
    pub fn match_fingerprint(self, fingerprint: u64, distance_bit_count: u8) -> Option<u64> {
        let mut bytes = [0; 8];
        let expected = Self::new(fingerprint, 0, distance_bit_count);
        xor_into(&mut bytes, &self.0);
        xor_into(&mut bytes, &expected.0);
        Some(u64::from_le_bytes(bytes)).filter(|distance| distance >> distance_bit_count == 0)
    }
}

/// Returns the days under which the outputs of a batch with `save_time_ms` are listed. They
/// are the days that the anchor of one of its transactions can have.
pub fn list_tag_days(timing: &Timing, save_time_ms: u64) -> RangeInclusive<u64> {
    get_tag_period(save_time_ms.saturating_sub(timing.anchor_window_ms))
        ..=get_tag_period(save_time_ms)
}

impl Lookup {
    /// Returns the bucket index and the fingerprint in a table with `salt` and `row_count`.
    pub(crate) fn locate_entry(&self, salt: &[u8; 32], row_count: u32) -> (u64, u64) {
        let mut input = [0; 28];
        borsh::to_writer(input.as_mut_slice(), &(self.day, self.key, self.group))
            .expect("the fields have 28 bytes");
        let hash = blake3::keyed_hash(salt, &input);
        let read_word = |index: usize| u64::from_le_bytes(hash.as_bytes().as_chunks().0[index]);
        let bucket_index = ((read_word(0) >> u32::BITS) * u64::from(row_count)) >> u32::BITS;
        (bucket_index, read_word(1))
    }
}
