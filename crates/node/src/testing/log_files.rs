//! The files of a log in memory, with a page cache and the faults of a disk.

use crate::{LogFiles, log::page::PAGE_SIZE};
use commonware_utils::sync::Mutex;
use rand::{Rng, RngExt};
use std::{collections::BTreeMap, io, sync::Arc};

/// The unit in which the disk keeps, loses or damages bytes.
const SECTOR_SIZE: usize = 512;

type Page = Arc<[u8; PAGE_SIZE]>;

/// The default has no files. A clone is an independent copy.
#[derive(Default)]
pub struct MemoryLogFiles(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    files: [Vec<Page>; 2],
    /// The pages that are not on the disk, by file index and page index, and whether they are dirty.
    cache: BTreeMap<(usize, usize), (Page, bool)>,
    unreadable_pages: Vec<(usize, usize)>,
    damaged_pages: Vec<(usize, usize)>,
    /// The file index and page index of the last write's last page.
    last_page: (usize, usize),
    sync_count: u64,
    failing_sync_number: u64,
}

impl Clone for MemoryLogFiles {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl State {
    fn get_disk_page(&mut self, (file_index, page_index): (usize, usize)) -> &mut Page {
        let file = &mut self.files[file_index];
        file.resize_with(file.len().max(page_index + 1), || Arc::new([0; PAGE_SIZE]));
        &mut file[page_index]
    }

    fn write_dirty_pages(&mut self, file_index: usize) {
        let range = (file_index, 0)..(file_index + 1, 0);
        let pages = Vec::from_iter(self.cache.extract_if(range, |_, (_, is_dirty)| *is_dirty));
        for (position, (page, _)) in pages {
            self.unreadable_pages.retain(|other| *other != position);
            self.damaged_pages.retain(|other| *other != position);
            *self.get_disk_page(position) = page;
        }
    }
}

impl MemoryLogFiles {
    /// Loses all unsynced sectors, or any subset of them.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        let mut state = self.0.lock();
        let kept_fraction = [0.0, 0.5, 0.95][rng.random_range(0..3_u8) as usize];
        for (position, (page, _)) in std::mem::take(&mut state.cache) {
            let sectors = Arc::make_mut(state.get_disk_page(position)).chunks_mut(SECTOR_SIZE);
            for (sector, bytes) in sectors.zip(page.chunks(SECTOR_SIZE)) {
                if rng.random_bool(kept_fraction) {
                    sector.copy_from_slice(bytes);
                }
            }
        }
    }

    /// Makes the sync after the next `success_count` ones fail. As on Linux, its pages then stay in the
    /// cache, and count as clean.
    pub fn fail_sync_after(&self, success_count: u64) {
        let mut state = self.0.lock();
        state.failing_sync_number = state.sync_count + success_count + 1;
    }

    /// Withdraws [`Self::fail_sync_after`].
    pub fn cancel_sync_failure(&self) {
        self.0.lock().failing_sync_number = 0;
    }

    pub fn sync_count(&self) -> u64 {
        self.0.lock().sync_count
    }

    /// The number of pages of each file.
    pub fn page_counts(&self) -> [usize; 2] {
        self.0.lock().files.each_ref().map(Vec::len)
    }

    /// The file index and page index of the page that was written last.
    pub fn last_page(&self) -> (usize, usize) {
        self.0.lock().last_page
    }

    /// Overwrites one sector of the page at `position` with random bytes.
    pub fn damage_sector(&self, position: (usize, usize), rng: &mut impl Rng) {
        let offset = rng.random_range(0..(PAGE_SIZE / SECTOR_SIZE) as u8) as usize * SECTOR_SIZE;
        let mut state = self.0.lock();
        rng.fill_bytes(&mut Arc::make_mut(state.get_disk_page(position))[offset..][..SECTOR_SIZE]);
        state.damaged_pages.push(position);
    }

    /// Whether a result of [`Self::damage_sector`] is still in the file.
    pub fn has_damaged_sector(&self, file_index: usize) -> bool {
        (self.0.lock().damaged_pages.iter()).any(|position| position.0 == file_index)
    }

    /// Makes reads of the page at `position` fail until it is overwritten.
    pub fn make_unreadable(&self, position: (usize, usize)) {
        self.0.lock().unreadable_pages.push(position);
    }

    /// Withdraws every [`Self::make_unreadable`].
    pub fn make_readable(&self) {
        self.0.lock().unreadable_pages.clear();
    }

    pub fn remove_file(&self, file_index: usize) {
        self.0.lock().files[file_index].clear();
    }

    /// Destroys every page that holds `bytes`, and the page after it. Returns how many hold them.
    pub fn destroy_pages_with(&self, bytes: &[u8]) -> usize {
        let mut count = 0;
        for file in &mut self.0.lock().files {
            let has_bytes = |page: &Page| page.windows(bytes.len()).any(|window| window == bytes);
            while let Some(index) = file.iter().position(has_bytes) {
                (file.iter_mut().skip(index).take(2))
                    .for_each(|page| *page = Arc::new([0; PAGE_SIZE]));
                count += 1;
            }
        }
        count
    }
}

impl LogFiles for MemoryLogFiles {
    fn prepare_read(&self, file_index: usize) -> io::Result<u64> {
        let mut state = self.0.lock();
        state.write_dirty_pages(file_index);
        state.cache.retain(|position, _| position.0 != file_index);
        Ok((state.files[file_index].len() * PAGE_SIZE) as u64)
    }

    fn read_at(&self, file_index: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (state, position) = (self.0.lock(), (file_index, offset as usize / PAGE_SIZE));
        if state.unreadable_pages.contains(&position) {
            return Err(nix::errno::Errno::EIO.into());
        }
        let cached_page = state.cache.get(&position).map(|(page, _)| page);
        buffer.copy_from_slice(
            &cached_page.unwrap_or_else(|| &state.files[file_index][position.1])[..],
        );
        Ok(())
    }

    fn write_at(&self, file_index: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        for (page_index, page) in (offset as usize / PAGE_SIZE..).zip(bytes.as_chunks().0) {
            state.last_page = (file_index, page_index);
            state
                .cache
                .insert((file_index, page_index), (Arc::new(*page), true));
        }
        Ok(())
    }

    fn sync_file(&self, file_index: usize) -> io::Result<()> {
        let mut state = self.0.lock();
        state.sync_count += 1;
        if state.sync_count == state.failing_sync_number {
            (state.cache.values_mut()).for_each(|(_, is_dirty)| *is_dirty = false);
            return Err(nix::errno::Errno::EIO.into());
        }
        state.write_dirty_pages(file_index);
        Ok(())
    }

    fn clear_file(&self, file_index: usize) -> io::Result<()> {
        let mut state = self.0.lock();
        state.files[file_index].clear();
        state.cache.retain(|position, _| position.0 != file_index);
        state
            .unreadable_pages
            .retain(|position| position.0 != file_index);
        state
            .damaged_pages
            .retain(|position| position.0 != file_index);
        Ok(())
    }
}
