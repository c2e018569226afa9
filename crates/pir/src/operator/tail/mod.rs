//! The tables of a shard's *tail*: the batches that one of its blocks has saved and not minted.
//!
//! They have the formats of the other tables, over small pages of the shard's local tree. They are a
//! function of the shard's chain up to that block, so neither a later block nor a mint changes them.
//! A request builds the few pages of a short tail. Those of a long tail are stored as it grows.

mod loading;
mod manifests;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use shardnote_protocol::{
    chain::ShardId, encryption::CompactOutput, settlement::BatchHeader, tag::LookupKey,
    tree::Frontier,
};

pub(super) use self::loading::{TailKey, TailTable};
use super::{Result, cache::TableCache, files::FileName, tables::Tables};
use crate::{geometry::Geometry, manifest::PageInfo};

/// A page has 64 batches. Each block needs its own copy of the open page, which has about 1 MB at the peak.
const PAGE_DEPTH: u8 = 3;

/// A leaf of a local tree, with its outputs.
pub struct LocalBatch {
    pub header: BatchHeader,
    pub outputs: Vec<CompactOutput>,
    /// One for each output.
    pub lookup_keys: Vec<Option<LookupKey>>,
}

/// The shards' chains. All methods may block, but do not wait for missing blocks.
pub trait TailSource: Send + Sync {
    /// Returns the local leaves that block `height` of `shard` has and has not minted.
    fn read_tail_positions(&self, shard: ShardId, height: u64) -> Result<Range<u64>>;

    /// Returns the batch at each of `positions`.
    fn read_local_batches(&self, shard: ShardId, positions: Range<u64>) -> Result<Vec<LocalBatch>>;

    /// Returns the local tree of `shard` at `leaf_count`.
    fn read_local_frontier(&self, shard: ShardId, leaf_count: u64) -> Result<Frontier>;
}

type StoredPages = BTreeMap<(ShardId, u64), PageInfo>;

pub(super) struct TailState {
    /// By shard and page index.
    stored_pages: RwLock<StoredPages>,
    /// Has what the next blocks supersede, which must not evict other tables.
    temporary_cache: TableCache,
}

impl TailState {
    pub fn new(temporary_cache_bytes: u64) -> Self {
        Self {
            stored_pages: RwLock::default(),
            temporary_cache: TableCache::new(temporary_cache_bytes),
        }
    }

    pub fn byte_count(&self) -> u64 {
        self.temporary_cache.byte_count()
    }

    pub fn evict_excess(&self) {
        self.temporary_cache.evict_excess();
    }

    fn read_pages(&self) -> RwLockReadGuard<'_, StoredPages> {
        self.stored_pages.read().expect("no holder panics")
    }

    fn write_pages(&self) -> RwLockWriteGuard<'_, StoredPages> {
        self.stored_pages.write().expect("no holder panics")
    }
}

impl Tables {
    pub(super) fn tail_geometry(&self) -> Geometry {
        Geometry {
            page_depth: self.geometry.page_depth.min(PAGE_DEPTH),
            ..self.geometry
        }
    }

    /// Returns the pages that [`Self::store_tail_page`] must store for the tail with `positions`.
    /// A tail that ends in the page after its first needs none.
    pub fn list_unstored_tail_pages(&self, shard: ShardId, positions: Range<u64>) -> Vec<u64> {
        let page_size = self.tail_geometry().page_size();
        let pages = positions.start / page_size..positions.end / page_size;
        if pages.end <= pages.start + 1 {
            return Vec::new();
        }
        let stored_pages = self.tails.read_pages();
        Vec::from_iter(pages.filter(|&page_index| !stored_pages.contains_key(&(shard, page_index))))
    }

    /// Removes the stored pages of `shard` that end at or before `position`.
    pub fn remove_tail_pages(&self, shard: ShardId, position: u64) {
        let page_size = self.tail_geometry().page_size();
        let keys = (shard, 0)..(shard, position / page_size);
        let keys = Vec::from_iter(self.tails.read_pages().range(keys).map(|(&key, _)| key));
        for key @ (_, page_index) in keys {
            self.tails.write_pages().remove(&key);
            self.evict_tail_page(shard, (page_index + 1) * page_size);
            self.files.remove_file(FileName::Tail { shard, page_index });
        }
    }
}
