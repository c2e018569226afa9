//! A cache for values that are most useful soon after their insertion.

use std::hash::Hash;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

/// The share of the capacity for values that were read again. With the library's 97%, the first values
/// keep that share even if nobody reads them, and a full cache evicts each new one almost at once.
const REUSED_SHARE: f64 = 0.2;
/// A value larger than [`REUSED_SHARE`] of one shard is not kept.
const SHARD_COUNT: usize = 8;

/// Returns a cache that keeps the newest values up to about 80% of `max_weight`, read or not.
pub fn create_recent_cache<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    estimated_count: usize,
    max_weight: u64,
    weighter: W,
) -> Cache<K, V, W> {
    let options = OptionsBuilder::new()
        .shards(SHARD_COUNT)
        .hot_allocation(REUSED_SHARE)
        .estimated_items_capacity(estimated_count)
        .weight_capacity(max_weight)
        .build()
        .expect("both required options are set");
    let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
    Cache::with_options(options, weighter, hasher, lifecycle)
}

#[cfg(test)]
mod tests {
    use quick_cache::UnitWeighter;

    use super::*;

    #[test]
    fn a_full_cache_keeps_the_newest_values_that_nobody_has_read() {
        let cache = create_recent_cache(10_000, 10_000, UnitWeighter);
        (0..30_000).for_each(|key| cache.insert(key, ()));
        let missing_keys = (24_000..30_000).filter(|key| !cache.contains_key(key));
        assert_eq!(missing_keys.count(), 0);
    }
}
