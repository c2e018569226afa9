//! Builds a tag table from the indexes of its pages.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::tag::LookupKey;

use super::{note_table::PageIndex, rows::Table};
use crate::{
    table::TableInfo,
    tag_row::{Entry, GROUP_OCCURRENCE_COUNT, Lookup},
};

/// A smaller bucket would be mostly Merkle path.
const MIN_BUCKET_ENTRY_COUNT: u64 = 32;
/// Balances the selections of a batch query for 128 rows against its answer.
const SQUARED_ROW_COUNT_PER_ENTRY: u64 = 1024;

/// What a manifest needs of a tag table.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TagHeader {
    pub days: Vec<u64>,
    pub info: TableInfo,
    pub salt: [u8; 32],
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
        // The order is that of the tuples, but integers compare faster than bytes.
        self.occurrences
            .sort_unstable_by_key(|&(day, key, distance)| {
                (day, u128::from_be_bytes(key), distance)
            });
        self.occurrences.dedup();
        let salt = self.salt_hasher.finalize().into();
        let entry_count = self.occurrences.len() as u64;
        let row_count = (entry_count * SQUARED_ROW_COUNT_PER_ENTRY).isqrt();
        let row_count = row_count.min(entry_count / MIN_BUCKET_ENTRY_COUNT).max(1) as u32;
        let mut entries = Vec::with_capacity(self.occurrences.len());
        for occurrences in self
            .occurrences
            .chunk_by(|left, right| (left.0, left.1) == (right.0, right.1))
        {
            for (group, members) in (0..).zip(occurrences.chunks(GROUP_OCCURRENCE_COUNT)) {
                let (day, key, _) = members[0];
                let (bucket_index, fingerprint) =
                    Lookup { day, key, group }.locate_entry(&salt, row_count);
                entries.extend(members.iter().map(|&(_, _, row_distance)| {
                    (
                        bucket_index as u32,
                        Entry {
                            fingerprint,
                            row_distance,
                        },
                    )
                }));
            }
        }
        drop(self.occurrences);
        let payloads = encode_buckets(entries, row_count as usize);
        let table = Table::new(&payloads, 0);
        let header = TagHeader {
            days: self.days.into_iter().collect(),
            info: table.info,
            salt,
        };
        (table, header)
    }
}

/// Returns the payload of each bucket. It sorts `entries` by counting, because appending to that many
/// vectors would miss the cache twice for each entry.
fn encode_buckets(entries: Vec<(u32, Entry)>, bucket_count: usize) -> Vec<Vec<u8>> {
    let (mut buckets, mut start) = (vec![0..0; bucket_count], 0);
    entries
        .iter()
        .for_each(|&(index, _)| buckets[index as usize].end += 1);
    for bucket in &mut buckets {
        (*bucket, start) = (start..start, start + bucket.end);
    }
    let mut sorted = vec![Entry::default(); entries.len()];
    for (index, entry) in entries {
        let bucket = &mut buckets[index as usize];
        sorted[bucket.end] = entry;
        bucket.end += 1;
    }
    let encode_bucket =
        |bucket| borsh::to_vec::<[Entry]>(&sorted[bucket]).expect("writing to a Vec cannot fail");
    buckets.into_iter().map(encode_bucket).collect()
}
