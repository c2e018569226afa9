//! The one cache of all tables and of the leaves of the open page, bounded in bytes.

use std::{
    any::Any,
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter, sync::Cache};
use shardnote_protocol::chain::ShardId;

use super::{
    Result, catalog::TagRange, note_table::PageIndex, rows::Table, source::PreparedLeaf,
    tag_table::TagHeader, tail::TailKey,
};

/// The memory of an entry besides its value's heap data.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// A full cache gives new entries the rest, in which pages and windows must last until syncs read them.
const HOT_FRACTION: f64 = 0.75;
const TYPICAL_ENTRY_BYTES: u64 = 1 << 20;
const MAX_ESTIMATED_ENTRY_COUNT: u64 = 1 << 16;
/// Each seal supersedes about 4 entries. Without this limit they would fill the whole cache.
const MAX_TEMPORARY_ENTRY_COUNT: usize = 128;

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
        temporary_keys
            .drain(..excess_count)
            .for_each(|key| self.remove(key));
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
