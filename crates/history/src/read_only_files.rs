//! A backup, which opening it as a history must not change.

use std::io;

use crate::HistoryFiles;
use crate::files::DirectoryFiles;

/// Discards empty marker files and deletions, and refuses every other change.
pub(crate) struct ReadOnlyFiles(pub DirectoryFiles);

impl HistoryFiles for ReadOnlyFiles {
    fn list_names(&self) -> io::Result<Vec<String>> {
        self.0.list_names()
    }

    fn read_size(&self, name: &str) -> io::Result<u64> {
        self.0.read_size(name)
    }

    fn read_at(&self, name: &str, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        self.0.read_at(name, offset, size)
    }

    fn write_at(&self, _: &str, _: u64, bytes: &[u8]) -> io::Result<()> {
        (bytes.is_empty().then_some(())).ok_or(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_file(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn evict_cache(&self, _: &str) {}

    fn read_free_space(&self) -> io::Result<u64> {
        Ok(0)
    }
}
