//! A directory in memory, with the disk faults that tests and simulations inject.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Mutex;

use crate::HistoryFiles;
use crate::history::lock;

/// Deterministic [`HistoryFiles`]. A clone is an independent copy, like a disk image.
#[derive(Default)]
pub struct MemoryFiles(Mutex<Directory>);

#[derive(Clone, Default)]
struct Directory {
    files: BTreeMap<String, MemoryFile>,
    is_full: bool,
    is_unreadable: bool,
}

#[derive(Clone, Default)]
struct MemoryFile {
    bytes: Vec<u8>,
    synced_size: usize,
    is_name_synced: bool,
}

impl Clone for MemoryFiles {
    fn clone(&self) -> Self {
        Self(Mutex::new(lock(&self.0).clone()))
    }
}

impl MemoryFiles {
    /// Drops the names and bytes that were not synced, as a power loss does.
    pub fn drop_unsynced_writes(&self) {
        lock(&self.0).files.retain(|_, file| {
            file.bytes.truncate(file.synced_size);
            file.is_name_synced
        });
    }

    /// While `is_full`, every write fails.
    pub fn set_disk_full(&self, is_full: bool) {
        lock(&self.0).is_full = is_full;
    }

    /// While `is_unreadable`, every read of a file's contents fails with `EIO`.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        lock(&self.0).is_unreadable = is_unreadable;
    }

    /// Lets `modify` change the contents of each non-empty file, in the order of their heights.
    pub fn modify_files(&self, mut modify: impl FnMut(&str, &mut Vec<u8>)) {
        for (name, file) in &mut lock(&self.0).files {
            if !file.bytes.is_empty() {
                modify(name, &mut file.bytes);
            }
        }
    }

    fn access_file<T>(
        &self,
        name: &str,
        access: impl FnOnce(&mut MemoryFile) -> T,
    ) -> io::Result<T> {
        let result = lock(&self.0).files.get_mut(name).map(access);
        result.ok_or_else(|| ErrorKind::NotFound.into())
    }
}

impl HistoryFiles for MemoryFiles {
    fn list_names(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).files.keys().cloned().collect())
    }

    fn read_size(&self, name: &str) -> io::Result<u64> {
        self.access_file(name, |file| file.bytes.len() as u64)
    }

    fn read_at(&self, name: &str, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        if lock(&self.0).is_unreadable {
            return Err(nix::errno::Errno::EIO.into());
        }
        let range = offset as usize..offset as usize + size;
        let bytes = self.access_file(name, |file| file.bytes.get(range).map(Vec::from))?;
        bytes.ok_or_else(|| ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut directory = lock(&self.0);
        if directory.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = directory.files.entry(name.to_owned()).or_default();
        let end = offset as usize + bytes.len();
        file.bytes.resize(file.bytes.len().max(end), 0);
        file.bytes[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.access_file(name, |file| file.synced_size = file.bytes.len())
    }

    fn sync_directory(&self) -> io::Result<()> {
        (lock(&self.0).files.values_mut()).for_each(|file| file.is_name_synced = true);
        Ok(())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let files = &mut lock(&self.0).files;
        let mut file = files.remove(old_name).ok_or(ErrorKind::NotFound)?;
        file.is_name_synced = false;
        files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let file = lock(&self.0).files.remove(name);
        file.map(drop).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn evict_cache(&self, _: &str) {}

    fn read_free_space(&self) -> io::Result<u64> {
        Ok(if lock(&self.0).is_full { 0 } else { u64::MAX })
    }
}
