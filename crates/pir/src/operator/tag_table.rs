//! Builds a tag table from the indexes of its pages.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use shardnote_protocol::tag::LookupKey;

use super::{note_table::PageIndex, rows::Table};
use crate::{
    table::{PathHasher, TableInfo},
    tag_row::{Entry, GROUP_OCCURRENCE_COUNT, Lookup},
};

/// A smaller bucket would be mostly Merkle path.
const MIN_BUCKET_ENTRY_COUNT: u64 = 32;
/// Balances the selections of a batch query for 128 rows against its answer.
const SQUARED_ROW_COUNT_PER_ENTRY: u64 = 2200;

/// What a manifest needs of a tag table.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TagHeader {
    pub days: Vec<u64>,
    pub info: TableInfo,
    pub salt: [u8; 32],
    pub distance_bit_count: u8,
}

/// Collects the lookup keys of consecutive pages.
pub(super) struct TagTableBuilder {
    /// `None` lists the outputs of all days.
    day: Option<u64>,
    days: BTreeSet<u64>,
    salt_hasher: blake3::Hasher,
    note_row_count: u32,
    /// The day, the key and the row distance.
    occurrences: Vec<(u64, LookupKey, u32)>,
}

impl TagTableBuilder {
    pub fn new(day: Option<u64>) -> Self {
        Self {
            day,
            days: day.into_iter().collect(),
            salt_hasher: blake3::Hasher::new_derive_key("shardnote 2 tag table salt"),
            note_row_count: 0,
            occurrences: Vec::new(),
        }
    }

    /// Adds the page before those that were added.
    pub fn prepend_page(&mut self, page: &PageIndex) {
        let note_table = page.summary.info.table;
        self.salt_hasher.update(&note_table.root);
        self.note_row_count += note_table.row_count;
        for batch in &page.batches {
            for &day in batch
                .days
                .iter()
                .filter(|&&day| self.day.is_none_or(|own_day| own_day == day))
            {
                self.days.insert(day);
                let keys = batch.keys.iter();
                self.occurrences.extend(
                    keys.map(|&(key, row_index)| (day, key, self.note_row_count - 1 - row_index)),
                );
            }
        }
    }

    pub fn finish(mut self) -> (Table, TagHeader) {
        self.occurrences.par_sort_unstable();
        self.occurrences.dedup();
        let salt = self.salt_hasher.finalize().into();
        let entry_count = self.occurrences.len() as u64;
        let row_count = (entry_count * SQUARED_ROW_COUNT_PER_ENTRY).isqrt();
        let row_count = row_count.min(entry_count / MIN_BUCKET_ENTRY_COUNT).max(1) as u32;
        let distance_bit_count = (u32::BITS - self.note_row_count.leading_zeros()) as u8;
        let keys =
            (self.occurrences).par_chunk_by(|left, right| (left.0, left.1) == (right.0, right.1));
        let entries = keys.flat_map_iter(|occurrences| {
            let groups = (0..).zip(occurrences.chunks(GROUP_OCCURRENCE_COUNT));
            groups.flat_map(|(group, members)| {
                let (day, key, _) = members[0];
                let (bucket_index, fingerprint) =
                    Lookup { day, key, group }.locate_entry(&salt, row_count);
                members.iter().map(move |&(_, _, row_distance)| {
                    let entry = Entry::new(fingerprint, row_distance, distance_bit_count);
                    (bucket_index as u32, entry)
                })
            })
        });
        let mut buckets = vec![Vec::new(); row_count as usize];
        for (bucket_index, entry) in entries.collect_vec_list().into_iter().flatten() {
            buckets[bucket_index as usize].push(entry);
        }
        drop(self.occurrences);
        let encode_bucket = |bucket| borsh::to_vec(&bucket).expect("writing to a Vec cannot fail");
        let payloads: Vec<_> = buckets.into_iter().map(encode_bucket).collect();
        let table = Table::new(&payloads, 0, PathHasher::from_salt(&salt));
        let header = TagHeader {
            days: self.days.into_iter().collect(),
            info: table.info,
            salt,
            distance_bit_count,
        };
        (table, header)
    }
}
