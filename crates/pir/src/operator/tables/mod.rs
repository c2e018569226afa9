//! The tables of one gateway: appends epochs, and completes pages.

mod loading;

use std::collections::VecDeque;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard, atomic::Ordering};

use rayon::prelude::*;
use shardnote_protocol::{digest::Digest, encryption::CompactOutput, genesis::Genesis};

use super::{
    Result, TableError,
    batch_hashes::RecentBatches,
    cache::{CacheKey, TableCache},
    catalog::Catalog,
    files::{TableDirectory, TableFiles},
    seals::Seals,
    source::{EpochSource, SealedEpoch},
    ticks::{TickRange, TickSeals},
};
use crate::{geometry::Geometry, messages::TickCursor};

/// Counters and gauges of [`Tables`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableMetrics {
    /// The leaves of the receipt tree that the tables cover.
    pub leaf_count: u64,
    pub cache_bytes: u64,
    /// The files that failed a read or a checksum.
    pub damaged_file_count: u64,
    /// Those of them that have not been written again.
    pub unrepaired_file_count: u64,
    pub failed_write_count: u64,
}

pub(super) struct State {
    pub catalog: Catalog,
    pub seals: Seals,
    pub ticks: TickSeals,
    /// The number and the leaf count of each epoch whose leaves are cached, oldest first.
    cached_epochs: VecDeque<(u64, u64)>,
    /// The leaves that requests may refer to. All pages that they fill are in `catalog`.
    pub leaf_count: u64,
}

/// One thread appends leaves and one completes pages, while any number read. All methods may block.
pub struct Tables {
    pub(super) genesis: Arc<Genesis>,
    pub(super) geometry: Geometry,
    source: Arc<dyn EpochSource>,
    files: TableFiles,
    cache: TableCache,
    recent_batches: RecentBatches,
    state: RwLock<State>,
}

impl Tables {
    /// Loads the summaries of the stored pages, up to the first that is missing or damaged. The
    /// caller then appends all epochs from [`Self::resume_epoch`].
    pub fn open(
        genesis: Arc<Genesis>,
        geometry: Geometry,
        source: Arc<dyn EpochSource>,
        directory: Option<TableDirectory>,
        cache_bytes: u64,
    ) -> Self {
        let checksum_key =
            Digest::from_value("shardnote 2 table checksum", &(genesis.id(), geometry));
        let tables = Self {
            state: RwLock::new(State {
                catalog: Catalog::new(geometry, &genesis.timing),
                seals: Seals::new(genesis.timing.epoch_ms),
                ticks: TickSeals::new(genesis.timing.epoch_ms),
                cached_epochs: VecDeque::new(),
                leaf_count: 0,
            }),
            genesis,
            geometry,
            source,
            recent_batches: RecentBatches::default(),
            files: TableFiles::new(directory, checksum_key),
            cache: TableCache::new(cache_bytes),
        };
        tables.load_stored_pages();
        tables
    }

    /// Returns the number of leaves that the tables cover.
    pub fn leaf_count(&self) -> u64 {
        self.read_state().leaf_count
    }

    /// Returns the number of complete pages.
    pub fn page_count(&self) -> u64 {
        self.read_state().catalog.page_count()
    }

    /// Returns the current counters and gauges.
    pub fn metrics(&self) -> TableMetrics {
        TableMetrics {
            leaf_count: self.leaf_count(),
            cache_bytes: self.cache.byte_count(),
            damaged_file_count: self.files.damaged_file_count.load(Ordering::Relaxed),
            unrepaired_file_count: self.list_unrepaired_pages().len() as u64,
            failed_write_count: self.files.failed_write_count.load(Ordering::Relaxed),
        }
    }

    /// Changes the size of the cache, and evicts what no longer fits.
    pub fn set_cache_capacity(&self, cache_bytes: u64) {
        self.cache.set_capacity(cache_bytes);
    }

    /// Returns the pages that have a damaged file, which [`Self::scrub_page`] repairs.
    pub fn list_unrepaired_pages(&self) -> Vec<u64> {
        self.files.list_unrepaired_pages()
    }

    /// Returns the epoch that completed the last page. Earlier epochs need not be appended.
    pub fn resume_epoch(&self) -> u64 {
        let catalog = &self.read_state().catalog;
        let last_page = catalog
            .page_count()
            .checked_sub(1)
            .and_then(|index| catalog.get_summary(index));
        last_page.map_or(1, |summary| summary.last_epoch)
    }

    /// Hashes the outputs of a shard block and recovers their lookup keys, so that its seal need not.
    pub fn prepare_batch(&self, outputs: &[CompactOutput]) {
        self.recent_batches.get_or_compute(outputs);
    }

    /// Calls [`Self::append_leaves`] and [`Self::complete_pages`].
    pub fn append_epochs(&self, epochs: Vec<SealedEpoch>) -> Result<()> {
        self.append_leaves(epochs);
        self.complete_pages()
    }

    /// Appends the epochs after those already appended or from [`Self::resume_epoch`]. Standing
    /// queries can read them at once, and other queries after [`Self::complete_pages`].
    pub fn append_leaves(&self, mut epochs: Vec<SealedEpoch>) {
        let newest_epoch = self.read_state().ticks.newest().epoch;
        epochs.retain(|epoch| epoch.epoch > newest_epoch);
        let has_batches = |epoch: &&SealedEpoch| !epoch.batches.is_empty();
        epochs.par_iter().filter(has_batches).for_each(|epoch| {
            let leaves = epoch.prepare_leaves(&self.recent_batches);
            self.cache
                .insert(CacheKey::Leaves { epoch: epoch.epoch }, leaves);
        });
        let (mut state, mut expired_ticks) = (self.write_state(), Vec::new());
        for epoch in &epochs {
            expired_ticks.extend(state.ticks.append_epoch(epoch));
            if has_batches(&epoch) {
                state.seals.append_epoch(epoch);
                state
                    .cached_epochs
                    .push_back((epoch.epoch, epoch.leaf_count));
            }
        }
        drop(state);
        for range in expired_ticks {
            self.cache.remove(CacheKey::TickTables(range));
        }
    }

    /// Returns the number of pages that wait for [`Self::complete_pages`].
    pub fn pending_page_count(&self) -> u64 {
        let state = self.read_state();
        (state.seals.leaf_count() / self.geometry.page_size())
            .saturating_sub(state.catalog.page_count())
    }

    /// Stores the pages that the appended leaves fill. After an error, the next call stores them.
    pub fn complete_pages(&self) -> Result<()> {
        let leaf_count = self.read_state().seals.leaf_count();
        let page_size = self.geometry.page_size();
        while self.page_count() < leaf_count / page_size {
            let page_index = self.page_count();
            let summary = self.store_page(page_index)?;
            self.write_state().catalog.append_page(summary);
            // The page may have been a gap between intact files.
            self.load_stored_pages();
        }
        let mut state = self.write_state();
        state.leaf_count = leaf_count;
        state
            .seals
            .remove_expired(leaf_count - leaf_count % page_size);
        drop(state);
        self.evict_leaves();
        Ok(())
    }

    /// Returns where a standing query starts. `rotation` spreads queries over the phases.
    pub fn select_tick_cursor(&self, after_epoch: u64, rotation: u8) -> TickCursor {
        self.read_state().ticks.select_cursor(after_epoch, rotation)
    }

    /// Returns the tick that `cursor` selects, or `None` if it has not ended.
    pub fn find_tick(&self, cursor: TickCursor) -> Result<Option<TickRange>> {
        self.read_state().ticks.find_tick(cursor)
    }

    /// Returns the end of the window for a wallet whose shard has minted `min_leaf_count` leaves.
    /// Under load it returns `None` until the first seal of the next epoch's duration; if the root
    /// stalls before that, the caller uses `min_leaf_count`.
    pub fn select_window_end(&self, min_leaf_count: u64) -> Option<u64> {
        if min_leaf_count == 0 {
            return Some(0);
        }
        let state = self.read_state();
        (state.seals.select_window_end(min_leaf_count)).filter(|&end| end <= state.leaf_count)
    }

    fn load_stored_pages(&self) {
        while let Some(summary) = self.read_stored_summary(self.page_count()) {
            self.write_state().catalog.append_page(summary);
        }
    }

    /// Keeps the leaves of the recent ticks, and those of the last complete page, in which recent
    /// windows can end.
    fn evict_leaves(&self) {
        let first_position = self.page_count().saturating_sub(1) * self.geometry.page_size();
        let first_epoch = self.read_state().ticks.oldest_epoch();
        let is_unused =
            |&mut (epoch, leaf_count): &mut _| epoch < first_epoch && leaf_count <= first_position;
        let take_epoch = || self.write_state().cached_epochs.pop_front_if(is_unused);
        for (epoch, _) in std::iter::from_fn(take_epoch) {
            self.cache.remove(CacheKey::Leaves { epoch });
        }
    }

    pub(super) fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().expect("no holder panics")
    }

    fn write_state(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().expect("no holder panics")
    }
}

impl State {
    pub fn require_leaf_count(&self, required_leaf_count: u64) -> Result<()> {
        let leaf_count = self.leaf_count;
        (required_leaf_count <= leaf_count)
            .then_some(())
            .ok_or(TableError::NotBuilt {
                leaf_count,
                required_leaf_count,
            })
    }
}
