//! The directory of one chain's history.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// A flat directory. Every call may block on the disk.
pub trait HistoryFiles: Send + Sync {
    fn list_names(&self) -> io::Result<Vec<String>>;

    fn read_size(&self, name: &str) -> io::Result<u64>;

    /// Returns exactly `size` bytes from `offset`.
    fn read_at(&self, name: &str, offset: u64, size: usize) -> io::Result<Vec<u8>>;

    /// Writes `bytes` at `offset`, and creates the file if it does not exist.
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the contents of the file durable.
    fn sync_file(&self, name: &str) -> io::Result<()>;

    /// Makes the names of all files durable.
    fn sync_directory(&self) -> io::Result<()>;

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes the next read of the synced parts of the file come from the disk.
    fn evict_cache(&self, name: &str);

    /// Returns the number of bytes that can still be written.
    fn read_free_space(&self) -> io::Result<u64>;
}

/// A directory of the file system. It keeps no file open.
pub(crate) struct DirectoryFiles(pub PathBuf);

impl DirectoryFiles {
    /// Durably creates `directory` and its ancestors if they do not exist.
    pub fn create(directory: PathBuf) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let new_count = (directory.ancestors())
            .take_while(|path| !path.exists())
            .count();
        fs::create_dir_all(&directory)?;
        for parent in directory.ancestors().skip(1).take(new_count) {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self(directory))
    }
}

impl HistoryFiles for DirectoryFiles {
    fn list_names(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.0)?;
        entries
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn read_size(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.0.join(name))?.len())
    }

    fn read_at(&self, name: &str, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; size];
        File::open(self.0.join(name))?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(false);
        options.open(self.0.join(name))?.write_all_at(bytes, offset)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        File::open(self.0.join(name))?.sync_data()
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.0.join(old_name), self.0.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn evict_cache(&self, name: &str) {
        File::open(self.0.join(name))
            .and_then(|file| shardnote_store::evict_pages(&file))
            .ok();
    }

    fn read_free_space(&self) -> io::Result<u64> {
        let volume = nix::sys::statvfs::statvfs(&self.0)?;
        Ok(volume.blocks_available() * volume.fragment_size())
    }
}
