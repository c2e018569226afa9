//! The multimap from tags to note rows. A row is one hash bucket.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::tag::LookupKey;

use crate::table::{Table, TableInfo};

/// Further rows with the same tag go to other buckets, so repeating a tag cannot widen every row.
const MAX_OCCURRENCE_COUNT: usize = 4;
/// A smaller bucket would be mostly Merkle path.
const MIN_BUCKET_ENTRY_COUNT: usize = 32;
/// Minimizes `row_count / 8 + 4 * 8 * entry_count / row_count`, the bytes of one lookup.
const SQUARED_ROW_COUNT_PER_ENTRY: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    fingerprint: u32,
    /// Counts from the last note row of the table's pages, so that a wallet need not know the
    /// size of the pages before its own range.
    row_distance: u32,
}

/// What a wallet needs to look a tag up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TagTableInfo {
    pub table: TableInfo,
    /// Depends on every tag of the table, so a payer cannot choose the bucket of one.
    salt: [u8; 32],
}

/// The hash of a tag and an occurrence group: 32 bits for the bucket and 32 for the fingerprint.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key(u64);

/// The result of looking a tag up in the buckets that a wallet has.
#[derive(Default)]
pub(crate) struct Lookup {
    pub row_distances: Vec<u32>,
    /// The bucket that the lookup needs next, if it is incomplete.
    pub missing_bucket: Option<usize>,
}

/// Collects the tags of a table.
pub(crate) struct TagTableBuilder {
    salt: [u8; 32],
    occurrences: Vec<(Key, u32)>,
}

impl Key {
    fn derive(salt: &[u8; 32], input: &[u8]) -> Self {
        let hash = blake3::keyed_hash(salt, input);
        let bytes = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self(u64::from_le_bytes(*bytes))
    }

    /// Returns the key of the next group of occurrences.
    fn derive_next(self, salt: &[u8; 32]) -> Self {
        Self::derive(salt, &self.0.to_le_bytes())
    }

    fn get_bucket(self, row_count: usize) -> usize {
        (((self.0 >> 32) * row_count as u64) >> 32) as usize
    }

    fn fingerprint(self) -> u32 {
        self.0 as u32
    }
}

impl TagTableBuilder {
    /// Starts the table of the pages whose note tables are `note_tables`.
    pub fn new(note_tables: &[TableInfo]) -> Self {
        let roots: Vec<_> = note_tables.iter().map(|table| table.root).collect();
        Self {
            salt: blake3::derive_key("shardnote 1 tag table salt", roots.as_flattened()),
            occurrences: Vec::new(),
        }
    }

    pub fn add_tag(&mut self, tag: &LookupKey, row_distance: u32) {
        (self.occurrences).push((Key::derive(&self.salt, tag), row_distance));
    }

    pub fn finish(mut self) -> (TagTableInfo, Table) {
        self.occurrences.sort_unstable();
        self.occurrences.dedup();
        let entry_count = self.occurrences.len();
        let row_count = (entry_count * SQUARED_ROW_COUNT_PER_ENTRY).isqrt();
        let row_count = row_count.min(entry_count / MIN_BUCKET_ENTRY_COUNT).max(1);
        let mut buckets = vec![Vec::new(); row_count];
        for occurrences in self.occurrences.chunk_by(|left, right| left.0 == right.0) {
            let mut key = occurrences[0].0;
            for (index, &(_, row_distance)) in occurrences.iter().enumerate() {
                if index > 0 && index % MAX_OCCURRENCE_COUNT == 0 {
                    key = key.derive_next(&self.salt);
                }
                buckets[key.get_bucket(row_count)].push(Entry {
                    fingerprint: key.fingerprint(),
                    row_distance,
                });
            }
        }
        let encode_bucket = |bucket| borsh::to_vec(&bucket).expect("writing to a Vec cannot fail");
        let payloads: Vec<_> = buckets.into_iter().map(encode_bucket).collect();
        let table = Table::new(&payloads, 0);
        let info = TagTableInfo {
            table: table.info,
            salt: self.salt,
        };
        (info, table)
    }
}

impl TagTableInfo {
    /// Finds `tag` in the buckets that `get_bucket` has. A result may be a false positive.
    /// Occurrences are sorted by distance, so a group beyond `max_row_distance` ends the lookup.
    pub fn look_up_tag<'a>(
        &self,
        tag: &LookupKey,
        max_row_distance: usize,
        get_bucket: impl Fn(usize) -> Option<&'a Vec<Entry>>,
    ) -> Lookup {
        let mut key = Key::derive(&self.salt, tag);
        let mut row_distances = Vec::new();
        let missing_bucket = loop {
            let bucket_index = key.get_bucket(self.table.row_count());
            let Some(bucket) = get_bucket(bucket_index) else {
                break Some(bucket_index);
            };
            let earlier_count = row_distances.len();
            let entries = (bucket.iter()).filter(|entry| entry.fingerprint == key.fingerprint());
            row_distances.extend(entries.map(|entry| entry.row_distance));
            let group = &row_distances[earlier_count..];
            if group.len() < MAX_OCCURRENCE_COUNT
                || (group.iter()).all(|&distance| distance as usize > max_row_distance)
            {
                break None;
            }
            key = key.derive_next(&self.salt);
        };
        Lookup {
            row_distances,
            missing_bucket,
        }
    }
}
