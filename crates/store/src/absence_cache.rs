//! Remembers keys that a lookup did not find.
//!
//! A node looks up each nullifier when it admits the transaction, and again when it executes the
//! block. In a large state each lookup misses the processor's caches in every level.
//!
//! Writes are numbered. A slot holds the number of the last write to any key that maps to it, and a
//! write empties its slots before it starts. A reader uses a slot only if its snapshot includes that
//! write. All such readers see the same value for the slot's keys.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use xxhash_rust::xxh3::xxh3_64;

/// At 3,000 nullifiers/s, 95% of the keys are still there 150 ms later.
const SLOT_COUNT: usize = 16 << 10;

pub(crate) struct AbsenceCache(Mutex<CacheState>);

struct CacheState {
    slots: Vec<Slot>,
    started_write_count: u64,
    unfinished_writes: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct Slot {
    write_number: u64,
    absent_key: Option<Box<[u8]>>,
}

impl Default for AbsenceCache {
    fn default() -> Self {
        Self(Mutex::new(CacheState {
            slots: vec![Slot::default(); SLOT_COUNT],
            started_write_count: 0,
            unfinished_writes: BTreeSet::new(),
        }))
    }
}

impl AbsenceCache {
    pub fn get_slot_index(key: &[u8]) -> usize {
        xxh3_64(key) as usize % SLOT_COUNT
    }

    /// Returns the slots of a write whose keys are unknown.
    pub fn list_all_slots() -> impl Iterator<Item = usize> {
        0..SLOT_COUNT
    }

    /// Runs `write`, which may change only the keys of `slot_indexes`.
    pub fn track_write<T>(
        &self,
        slot_indexes: impl IntoIterator<Item = usize>,
        write: impl FnOnce() -> T,
    ) -> T {
        let mut state = self.lock_state();
        state.started_write_count += 1;
        let write_number = state.started_write_count;
        state.unfinished_writes.insert(write_number);
        for index in slot_indexes {
            state.slots[index] = Slot {
                write_number,
                absent_key: None,
            };
        }
        drop(state);
        let result = write();
        self.lock_state().unfinished_writes.remove(&write_number);
        result
    }

    /// Returns the number up to which all writes have finished. A later snapshot includes them.
    pub fn finished_write_number(&self) -> u64 {
        let state = self.lock_state();
        (state.unfinished_writes.first()).map_or(state.started_write_count, |first| first - 1)
    }

    /// Returns what `look_up` returns for `key`, in a snapshot that includes `finished_write_number`.
    pub fn get_value<V, E>(
        &self,
        key: &[u8],
        finished_write_number: u64,
        look_up: impl FnOnce() -> Result<Option<V>, E>,
    ) -> Result<Option<V>, E> {
        let index = Self::get_slot_index(key);
        let is_usable = |slot: &Slot| slot.write_number <= finished_write_number;
        let is_hit = |slot: &Slot| is_usable(slot) && slot.absent_key.as_deref() == Some(key);
        if is_hit(&self.lock_state().slots[index]) {
            return Ok(None);
        }
        let value = look_up()?;
        let slot = &mut self.lock_state().slots[index];
        if value.is_none() && is_usable(slot) {
            slot.absent_key = Some(key.into());
        }
        Ok(value)
    }

    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        (self.0.lock()).expect("no thread panics while it holds the cache lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &[u8] = b"key";

    /// Returns whether a lookup that would give `value` reaches the store.
    fn is_miss(cache: &AbsenceCache, finished_write_number: u64, value: Option<()>) -> bool {
        let mut is_called = false;
        let result = cache.get_value(KEY, finished_write_number, || {
            is_called = true;
            Ok::<_, ()>(value)
        });
        assert_eq!(result, Ok(value));
        is_called
    }

    #[test]
    fn an_absent_key_is_looked_up_once_until_it_is_written() {
        let cache = AbsenceCache::default();
        assert!(is_miss(&cache, 0, None) && !is_miss(&cache, 0, None));
        cache.track_write([], || {});
        assert!(!is_miss(&cache, cache.finished_write_number(), None));
        cache.track_write([AbsenceCache::get_slot_index(KEY)], || {
            // A later write that finishes first does not make this one count as finished.
            cache.track_write([], || {});
            assert!(is_miss(&cache, cache.finished_write_number(), None));
        });
        assert!(is_miss(&cache, cache.finished_write_number(), Some(())));
    }

    #[test]
    fn a_write_during_a_lookup_is_not_hidden() {
        let cache = AbsenceCache::default();
        let look_up =
            || cache.track_write(AbsenceCache::list_all_slots(), || Ok::<_, ()>(None::<()>));
        assert_eq!(cache.get_value(KEY, 0, look_up), Ok(None));
        assert!(is_miss(&cache, 1, Some(())));
    }
}
