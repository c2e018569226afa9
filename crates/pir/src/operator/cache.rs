//! The one cache of all tables and of the leaves of the open page, bounded in bytes.

use std::{
    any::Any,
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
};

use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter, sync::Cache};
use shardnote_protocol::chain::ShardId;

use super::{
    Result,
    catalog::TagRange,
    note_table::PageIndex,
    rows::{Table, allocate_rows},
    source::PreparedLeaf,
    tag_table::TagHeader,
    tail::TailKey,
};

/// The memory of an entry besides its value's heap data.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// A full cache gives new entries the rest, in which pages and windows must last until syncs read them.
const HOT_FRACTION: f64 = 0.75;
const TYPICAL_ENTRY_BYTES: u64 = 1 << 20;
const MAX_ESTIMATED_ENTRY_COUNT: u64 = 1 << 16;
/// Each seal supersedes about 4 entries. Without this limit they would fill the whole cache.
const MAX_TEMPORARY_ENTRY_COUNT: usize = 128;
/// The buffers of superseded open pages take at most one part in this many of the limit.
const SPARE_ROWS_DIVISOR: u64 = 16;
/// The allocator itself reuses smaller buffers.
const MIN_SPARE_ROW_BYTES: usize = 4 << 20;

/// `end` is the leaf count at which a page ends, which for the open page is that of a window.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum CacheKey {
    Leaves { epoch: u64 },
    NoteTable { end: u64 },
    PageIndex { end: u64 },
    PayerTable { end: u64, shard: ShardId },
    TagTable(TagRange),
    TagHeader(TagRange),
    Tail(ShardId, TailKey),
}

pub(super) trait CacheValue: Any + Send + Sync {
    /// Returns the size of the value's heap data.
    fn count_bytes(&self) -> usize;
}

#[derive(Clone)]
struct ByteWeighter;

/// Evicting a value that a reader holds frees no memory, so such a value stays and keeps counting.
#[derive(Clone)]
struct KeepHeldValues;

impl Lifecycle<CacheKey, Arc<dyn CacheValue>> for KeepHeldValues {
    /// The evicted values, which are freed after the cache's lock is released.
    type RequestState = Vec<Arc<dyn CacheValue>>;

    fn is_pinned(&self, _: &CacheKey, value: &Arc<dyn CacheValue>) -> bool {
        Arc::strong_count(value) > 1
    }

    fn begin_request(&self) -> Self::RequestState {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Self::RequestState, _: CacheKey, value: Arc<dyn CacheValue>) {
        evicted.push(value);
    }
}

pub(super) struct TableCache {
    entries: Cache<CacheKey, Arc<dyn CacheValue>, ByteWeighter, DefaultHashBuilder, KeepHeldValues>,
    /// The entries that later leaves supersede, least recently used first.
    temporary_keys: Mutex<VecDeque<CacheKey>>,
    /// Oldest first. A virtual machine can take longer to fault a fresh buffer in than to build its page.
    spare_rows: Mutex<VecDeque<Vec<u8>>>,
    max_spare_bytes: usize,
}

impl Weighter<CacheKey, Arc<dyn CacheValue>> for ByteWeighter {
    fn weight(&self, _: &CacheKey, value: &Arc<dyn CacheValue>) -> u64 {
        (ENTRY_OVERHEAD_BYTES + value.count_bytes()) as u64
    }
}

impl CacheValue for Table {
    fn count_bytes(&self) -> usize {
        self.rows.capacity()
    }
}

impl CacheValue for TagHeader {
    fn count_bytes(&self) -> usize {
        size_of_val(self.days.as_slice())
    }
}

impl CacheValue for PageIndex {
    fn count_bytes(&self) -> usize {
        size_of_val(self.batches.as_slice()) + shardnote_protocol::encoding::get_encoded_size(self)
    }
}

impl CacheValue for Vec<PreparedLeaf> {
    fn count_bytes(&self) -> usize {
        self.iter().map(PreparedLeaf::estimate_byte_count).sum()
    }
}

fn downcast_value<T: CacheValue>(value: Arc<dyn CacheValue>) -> Arc<T> {
    let value: Arc<dyn Any + Send + Sync> = value;
    value
        .downcast()
        .expect("each variant of CacheKey has one value type")
}

impl TableCache {
    pub fn new(max_bytes: u64) -> Self {
        let max_spare_bytes = Some(max_bytes / SPARE_ROWS_DIVISOR)
            .filter(|&byte_count| byte_count >= MIN_SPARE_ROW_BYTES as u64)
            .unwrap_or(0);
        let max_bytes = max_bytes - max_spare_bytes;
        let entry_count = (max_bytes / TYPICAL_ENTRY_BYTES).clamp(1, MAX_ESTIMATED_ENTRY_COUNT);
        // One shard, so that an entry may take a large part of the capacity.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(max_bytes)
            .hot_allocation(HOT_FRACTION)
            .estimated_items_capacity(entry_count as usize)
            .build()
            .expect("both required options are set");
        Self {
            entries: Cache::with_options(
                options,
                ByteWeighter,
                DefaultHashBuilder::default(),
                KeepHeldValues,
            ),
            temporary_keys: Mutex::default(),
            spare_rows: Mutex::default(),
            max_spare_bytes: max_spare_bytes.try_into().unwrap_or(usize::MAX),
        }
    }

    /// Evicts what exceeds the limit because readers held it.
    pub fn evict_excess(&self) {
        if self.entries.weight() > self.entries.capacity() {
            self.entries.set_capacity(self.entries.capacity());
        }
    }

    pub fn byte_count(&self) -> u64 {
        self.entries.weight()
            + self
                .lock_spare_rows()
                .iter()
                .map(Vec::capacity)
                .sum::<usize>() as u64
    }

    fn lock_spare_rows(&self) -> MutexGuard<'_, VecDeque<Vec<u8>>> {
        self.spare_rows.lock().expect("no holder panics")
    }

    /// Returns `byte_count` zeros, in the smallest spare buffer that is at most twice as large.
    pub fn allocate_temporary_rows(&self, byte_count: usize) -> Vec<u8> {
        let mut spare_rows = self.lock_spare_rows();
        let capacities = spare_rows.iter().map(Vec::capacity).zip(0..);
        let best_fit = (capacities
            .filter(|(capacity, _)| (byte_count..=2 * byte_count).contains(capacity)))
        .min();
        let rows = best_fit.and_then(|(_, index)| spare_rows.remove(index));
        drop(spare_rows);
        let Some(mut rows) = rows else {
            return allocate_rows(byte_count);
        };
        rows.clear();
        rows.resize(byte_count, 0);
        rows
    }

    /// Keeps the buffer of `value`, if that is a large table without a reader.
    fn recycle_rows(&self, value: Arc<dyn CacheValue>) {
        let value: Arc<dyn Any + Send + Sync> = value;
        let table = value.downcast::<Table>().ok().and_then(Arc::into_inner);
        if let Some(table) = table.filter(|table| table.rows.capacity() >= MIN_SPARE_ROW_BYTES) {
            let mut spare_rows = self.lock_spare_rows();
            spare_rows.push_back(table.rows);
            while spare_rows.iter().map(Vec::capacity).sum::<usize>() > self.max_spare_bytes {
                spare_rows.pop_front();
            }
        }
    }

    pub fn max_byte_count(&self) -> u64 {
        self.entries.capacity()
    }

    /// Tells whether the limit is large enough for several values of `byte_count` bytes.
    pub fn has_room_for(&self, byte_count: usize) -> bool {
        self.entries.capacity() / 16 >= byte_count as u64
    }

    pub fn contains(&self, key: CacheKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn get<T: CacheValue>(&self, key: CacheKey) -> Option<Arc<T>> {
        self.entries.get(&key).map(downcast_value)
    }

    /// Concurrent callers with one `key` wait for the first one's `load`.
    pub fn get_or_load<T: CacheValue>(
        &self,
        key: CacheKey,
        load: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        let load = || load().map(|value| Arc::new(value) as Arc<dyn CacheValue>);
        self.entries
            .get_or_insert_with(&key, load)
            .map(downcast_value)
    }

    pub fn insert(&self, key: CacheKey, value: impl CacheValue) {
        self.entries.insert(key, Arc::new(value));
    }

    pub fn remove(&self, key: CacheKey) {
        self.entries.remove(&key);
    }

    /// Records a use of entries that later leaves supersede, and evicts the least recently used ones.
    pub fn mark_temporary(&self, keys: &[CacheKey]) {
        let mut temporary_keys = self.temporary_keys.lock().expect("no holder panics");
        temporary_keys.retain(|key| !keys.contains(key));
        temporary_keys.extend(keys);
        let excess_count = temporary_keys
            .len()
            .saturating_sub(MAX_TEMPORARY_ENTRY_COUNT);
        let excess_keys = Vec::from_iter(temporary_keys.drain(..excess_count));
        drop(temporary_keys);
        for key in excess_keys {
            if let Some((CacheKey::NoteTable { .. }, value)) = self.entries.remove(&key)
                && !super::is_disabled("reuse")
            {
                self.recycle_rows(value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUE_BYTES: usize = 1 << 20;

    impl CacheValue for u64 {
        fn count_bytes(&self) -> usize {
            VALUE_BYTES - ENTRY_OVERHEAD_BYTES
        }
    }

    #[test]
    fn a_superseded_open_page_without_a_reader_provides_the_zeroed_buffer_of_the_next() {
        const ROW_BYTES: usize = MIN_SPARE_ROW_BYTES;
        let cache = TableCache::new(SPARE_ROWS_DIVISOR * 2 * ROW_BYTES as u64);
        let keys = [1, 2].map(|end| CacheKey::NoteTable { end });
        let [address, _] = keys.map(|key| {
            let rows = vec![7; ROW_BYTES];
            let (address, info) = (rows.as_ptr(), borsh::from_slice(&[0; 40]).unwrap());
            cache.mark_temporary(&[key]);
            cache.insert(key, Table { info, rows });
            address
        });
        let _reader = cache.get::<Table>(keys[1]);
        for end in 0..MAX_TEMPORARY_ENTRY_COUNT as u64 {
            cache.mark_temporary(&[CacheKey::PageIndex { end }]);
        }
        assert_eq!(cache.byte_count(), ROW_BYTES as u64);
        let rows = cache.allocate_temporary_rows(ROW_BYTES - 64);
        assert!(rows.as_ptr() == address && rows == vec![0; ROW_BYTES - 64]);
        assert_eq!(cache.byte_count(), 0);
    }

    #[test]
    fn values_that_readers_hold_count_against_the_limit() {
        let cache = TableCache::new(10 * VALUE_BYTES as u64);
        let mut values = Vec::new();
        let mut load_value = |end: u64| {
            let value = cache
                .get_or_load(CacheKey::NoteTable { end }, || Ok(end))
                .unwrap();
            values.push(Arc::downgrade(&value));
            (
                value,
                values
                    .iter()
                    .filter(|value| value.strong_count() > 0)
                    .count(),
            )
        };
        // The held values are not the first ones, which the cache would keep anyway.
        (0..20).for_each(|end| drop(load_value(end)));
        let held_values = Vec::from_iter((20..28).map(|end| load_value(end).0));
        for end in 28..100 {
            let (_, live_count) = load_value(end);
            assert!(live_count <= 10, "live_count={live_count}");
        }
        let more_values = Vec::from_iter((100..108).map(|end| load_value(end).0));
        assert_eq!(cache.byte_count(), 16 * VALUE_BYTES as u64);
        drop((held_values, more_values));
        cache.evict_excess();
        assert_eq!(cache.byte_count(), 10 * VALUE_BYTES as u64);
    }
}
