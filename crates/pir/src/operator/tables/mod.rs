//! The tables of one gateway: appends epochs, and completes pages.

mod loading;

use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard, atomic::Ordering};

use rayon::prelude::*;
use shardnote_protocol::{digest::Digest, genesis::Genesis};

use super::{
    Result, TableError,
    cache::{CacheKey, TableCache},
    catalog::Catalog,
    files::{TableDirectory, TableFiles},
    load_budget::LoadBudget,
    seals::Seals,
    source::{EpochSource, SealedEpoch},
    tail::TailState,
};
use crate::geometry::Geometry;

/// One part in this many of the memory is for the tables that passes load while the cache is full.
const LOAD_BUDGET_DIVISOR: u64 = 8;
/// One part in this many is for the tables of the tails that the next blocks supersede.
const TAIL_CACHE_DIVISOR: u64 = 16;
/// Appending waits for the disk if the unwritten pages take a quarter of the cache, within these limits.
const MIN_UNWRITTEN_PAGE_COUNT: u64 = 4;
const MAX_UNWRITTEN_PAGE_COUNT: u64 = 64;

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
    /// The leaves that requests may refer to. All pages that they fill are in `catalog`.
    pub leaf_count: u64,
}

/// One thread appends while any number read. All methods may block.
pub struct Tables {
    pub(super) genesis: Arc<Genesis>,
    pub(super) geometry: Geometry,
    pub(super) source: Arc<dyn EpochSource>,
    pub(super) files: TableFiles,
    pub(super) cache: TableCache,
    pub(super) tails: TailState,
    pub(super) load_budget: LoadBudget,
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
                leaf_count: 0,
            }),
            genesis,
            geometry,
            source,
            files: TableFiles::new(directory, checksum_key),
            cache: TableCache::new(
                cache_bytes - cache_bytes / LOAD_BUDGET_DIVISOR - cache_bytes / TAIL_CACHE_DIVISOR,
            ),
            tails: TailState::new(cache_bytes / TAIL_CACHE_DIVISOR),
            load_budget: LoadBudget::new(cache_bytes / LOAD_BUDGET_DIVISOR),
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
            cache_bytes: self.cache.byte_count() + self.tails.byte_count(),
            damaged_file_count: self.files.damaged_file_count.load(Ordering::Relaxed),
            unrepaired_file_count: self.list_unrepaired_pages().len() as u64,
            failed_write_count: self.files.failed_write_count.load(Ordering::Relaxed),
        }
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

    /// Appends the epochs after those already appended or from [`Self::resume_epoch`], and builds
    /// the pages that they complete. After an error, the next call completes these pages.
    ///
    /// The newest pages are left to [`Self::scrub_page`], so that no request waits for the disk.
    pub fn append_epochs(&self, mut epochs: Vec<SealedEpoch>) -> Result<()> {
        let mut state = self.write_state();
        epochs.retain(|epoch| {
            epoch.leaf_count > state.seals.leaf_count() && !epoch.batches.is_empty()
        });
        epochs
            .iter()
            .for_each(|epoch| state.seals.append_epoch(epoch));
        let leaf_count = state.seals.leaf_count();
        drop(state);
        let prepare_epoch = |epoch: SealedEpoch| (epoch.epoch, epoch.prepare_leaves());
        for (epoch, leaves) in epochs
            .into_par_iter()
            .map(prepare_epoch)
            .collect::<Vec<_>>()
        {
            self.cache.insert(CacheKey::Leaves { epoch }, leaves);
        }
        let page_size = self.geometry.page_size();
        while self.page_count() < leaf_count / page_size {
            let page_index = self.page_count();
            let summary = self.complete_page(page_index)?;
            let table = summary.info.table;
            let page_bytes = u64::from(table.row_count) * u64::from(table.row_size);
            let max_unwritten_count = (self.cache.max_byte_count() / 4) / page_bytes.max(1);
            self.write_state().catalog.append_page(summary);
            self.evict_leaves_before(page_index);
            if let Some(old_index) = page_index.checked_sub(
                max_unwritten_count.clamp(MIN_UNWRITTEN_PAGE_COUNT, MAX_UNWRITTEN_PAGE_COUNT),
            ) && self.read_stored_summary(old_index).is_none()
                && self.is_cached(CacheKey::NoteTable {
                    end: (old_index + 1) * page_size,
                })
            {
                self.write_page(old_index)?;
            }
            // The page may have been a gap between intact files.
            self.load_stored_pages();
        }
        let mut state = self.write_state();
        state.leaf_count = leaf_count;
        state
            .seals
            .remove_expired(leaf_count - leaf_count % page_size);
        Ok(())
    }

    /// Returns the end of the window for a wallet whose shard has minted `min_leaf_count` leaves.
    /// Under load it returns `None` until the next offered seal; if the root stalls before that, the
    /// caller uses the newest seal.
    pub fn select_window_end(&self, min_leaf_count: u64) -> Option<u64> {
        if min_leaf_count == 0 {
            return Some(0);
        }
        let state = self.read_state();
        (state.seals.select_window_end(min_leaf_count)).filter(|&end| end <= state.leaf_count)
    }

    /// Builds the main tag tables that manifests will list next, so that no request waits for them.
    pub fn prepare_tag_tables(&self) -> Result<()> {
        let ranges = self.read_state().catalog.list_newest_main_tables();
        for range in ranges {
            self.get_tag_header(range)?;
        }
        Ok(())
    }

    fn load_stored_pages(&self) {
        while let Some(summary) = self.read_stored_summary(self.page_count()) {
            self.write_state().catalog.append_page(summary);
        }
    }

    /// Recent windows can end in the page at `page_index`, so its leaves stay until the next page.
    fn evict_leaves_before(&self, page_index: u64) {
        let (state, page_size) = (self.read_state(), self.geometry.page_size());
        let seals = state
            .seals
            .list_seals_from(page_index.saturating_sub(1) * page_size);
        for seal in seals.take_while(|seal| seal.leaf_count <= page_index * page_size) {
            self.cache.remove(CacheKey::Leaves { epoch: seal.epoch });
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
