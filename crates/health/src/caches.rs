//! The sizes of all caches of this process, for its metrics.
//!
//! The caches belong to libraries that know nothing of a server, and memory belongs to the process. So
//! each cache registers itself here for as long as it exists.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

type ReadSize = Box<dyn Fn() -> u64 + Send>;

/// By the id of its [`CacheGauge`], the name of each cache.
static CACHES: Mutex<BTreeMap<u64, (&str, ReadSize)>> = Mutex::new(BTreeMap::new());

fn lock_caches() -> MutexGuard<'static, BTreeMap<u64, (&'static str, ReadSize)>> {
    CACHES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Lists one cache in [`list_cache_sizes`] until it is dropped.
pub struct CacheGauge(u64);

impl CacheGauge {
    /// `read_size` returns the bytes in use. Neither it nor a holder of its locks may create or drop a gauge.
    pub fn register(name: &'static str, read_size: impl Fn() -> u64 + Send + 'static) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        lock_caches().insert(id, (name, Box::new(read_size)));
        Self(id)
    }
}

impl Drop for CacheGauge {
    fn drop(&mut self) {
        // The function may own further gauges, so it is dropped after the lock.
        let _entry = lock_caches().remove(&self.0);
    }
}

/// Returns the bytes of all caches with each name.
pub fn list_cache_sizes() -> BTreeMap<&'static str, u64> {
    let mut sizes = BTreeMap::new();
    for (name, read_size) in lock_caches().values() {
        *sizes.entry(*name).or_default() += read_size();
    }
    sizes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_existing_caches_of_each_name() {
        let inner = CacheGauge::register("blocks", || 1);
        let outer = CacheGauge::register("blocks", move || (&inner, 2).1);
        let _other = CacheGauge::register("tables", || 4);
        assert_eq!(list_cache_sizes(), [("blocks", 3), ("tables", 4)].into());
        drop(outer);
        assert_eq!(list_cache_sizes(), [("tables", 4)].into());
    }
}
