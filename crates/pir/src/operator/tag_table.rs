//! Builds a tag table from the indexes of its pages.

use std::{collections::BTreeSet, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use shardnote_protocol::tag::LookupKey;

use super::{
    note_table::PageIndex,
    rows::{Table, allocate_rows, get_row_size},
};
use crate::{
    table::{PathHasher, TableInfo},
    tag_row::{Entry, GROUP_OCCURRENCE_COUNT, Lookup},
};

/// A smaller bucket would be mostly Merkle path.
const MIN_BUCKET_ENTRY_COUNT: u64 = 32;
/// Balances the selections of a batch query for 128 rows against its answer.
const SQUARED_ROW_COUNT_PER_ENTRY: u64 = 2200;
/// A table with more entries is built in [`LARGE_TABLE_POOL`].
const MAX_SMALL_TABLE_ENTRY_COUNT: usize = 1 << 21;

/// In Rayon's global pool, the seconds of a day's table would delay every window and page.
static LARGE_TABLE_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().thread_name(|_| "tag-tables".into());
    builder.build().expect("the process can start threads")
});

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
    /// The day, the key as two big-endian words, which compare faster, and the row distance.
    occurrences: Vec<(u64, [u64; 2], u32)>,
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
                self.occurrences
                    .extend(batch.keys.iter().map(|&(key, row_index)| {
                        let words =
                            [0, 1].map(|index| u64::from_be_bytes(key.as_chunks().0[index]));
                        (day, words, self.note_row_count - 1 - row_index)
                    }));
            }
        }
    }

    pub fn finish(self) -> (Table, TagHeader) {
        match self.occurrences.len() > MAX_SMALL_TABLE_ENTRY_COUNT {
            true => LARGE_TABLE_POOL.install(|| self.build_table()),
            false => self.build_table(),
        }
    }

    fn build_table(mut self) -> (Table, TagHeader) {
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
                let (day, [high, low], _) = members[0];
                let key: LookupKey =
                    (u128::from(high) << u64::BITS | u128::from(low)).to_be_bytes();
                let (bucket_index, fingerprint) =
                    Lookup { day, key, group }.locate_entry(&salt, row_count);
                members.iter().map(move |&(_, _, row_distance)| {
                    let entry = Entry::new(fingerprint, row_distance, distance_bit_count);
                    (bucket_index as u32, entry)
                })
            })
        });
        let entries = entries.collect_vec_list();
        drop(self.occurrences);
        let mut entry_counts = vec![0u32; row_count as usize];
        for &(bucket_index, _) in entries.iter().flatten() {
            entry_counts[bucket_index as usize] += 1;
        }
        // A payload is the Borsh encoding of its entries.
        let get_offset = |index: u32| size_of::<u32>() + index as usize * size_of::<Entry>();
        let max_payload_size = get_offset(entry_counts.iter().copied().fold(0, u32::max));
        let hasher = PathHasher::from_salt(&salt);
        let row_size = get_row_size(entry_counts.len(), max_payload_size, hasher);
        let mut rows = allocate_rows(entry_counts.len() * row_size);
        entry_counts.fill(0);
        for &(bucket_index, Entry(bytes)) in entries.iter().flatten() {
            let entry_count = &mut entry_counts[bucket_index as usize];
            let offset = bucket_index as usize * row_size + get_offset(*entry_count);
            rows[offset..][..bytes.len()].copy_from_slice(&bytes);
            *entry_count += 1;
        }
        let table = Table::from_rows(rows, row_size, hasher, |index, payload| {
            payload[..size_of::<u32>()].copy_from_slice(&entry_counts[index].to_le_bytes());
        });
        let header = TagHeader {
            days: self.days.into_iter().collect(),
            info: table.info,
            salt,
            distance_bit_count,
        };
        (table, header)
    }
}
