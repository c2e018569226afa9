//! A map from chains to values that can gain a chain while other threads read it.

use std::{ops::Index, sync::OnceLock};

use crate::chain::{ChainId, ShardId, ZoneId};

/// The number of indexes of zones, and of shards.
const INDEX_COUNT: usize = 1 << u8::BITS;

/// An append-only map. Reading takes no lock. It iterates over the root, the zones and then the shards.
#[derive(Debug)]
pub struct ChainMap<T>(Box<[OnceLock<Box<T>>]>);

fn get_slot_index(chain: ChainId) -> usize {
    match chain {
        ChainId::Root => 0,
        ChainId::Zone(zone) => 1 + usize::from(zone.0),
        ChainId::Shard(shard) => 1 + INDEX_COUNT + usize::from(shard.0),
    }
}

impl<T> ChainMap<T> {
    /// Returns the value of `chain`, if it has one.
    pub fn get(&self, chain: ChainId) -> Option<&T> {
        self.0[get_slot_index(chain)].get().map(Box::as_ref)
    }

    /// Returns the value of `chain`. `create_value` runs once at most, and only if it has none.
    pub fn get_or_insert_with(&self, chain: ChainId, create_value: impl FnOnce() -> T) -> &T {
        self.0[get_slot_index(chain)].get_or_init(|| Box::new(create_value()))
    }

    /// Returns the chains that have a value.
    pub fn keys(&self) -> impl Iterator<Item = ChainId> {
        let zones = (0..=u8::MAX).map(|index| ChainId::Zone(ZoneId(index)));
        let shards = (0..=u8::MAX).map(|index| ChainId::Shard(ShardId(index)));
        ([ChainId::Root].into_iter().chain(zones).chain(shards))
            .filter(|chain| self.get(*chain).is_some())
    }

    /// Returns the values in the order of their chains.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter_map(OnceLock::get).map(Box::as_ref)
    }
}

impl<T> Default for ChainMap<T> {
    fn default() -> Self {
        Self((0..1 + 2 * INDEX_COUNT).map(|_| OnceLock::new()).collect())
    }
}

impl<T> FromIterator<(ChainId, T)> for ChainMap<T> {
    fn from_iter<I: IntoIterator<Item = (ChainId, T)>>(entries: I) -> Self {
        let map = Self::default();
        for (chain, value) in entries {
            map.get_or_insert_with(chain, || value);
        }
        map
    }
}

impl<T> Index<&ChainId> for ChainMap<T> {
    type Output = T;

    fn index(&self, chain: &ChainId) -> &T {
        (self.get(*chain)).unwrap_or_else(|| panic!("the map has no value for chain={chain}"))
    }
}
