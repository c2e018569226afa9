//! The two files of a log.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

/// Two files, with `file_index` 0 and 1. A missing file is an empty one. Every call may block.
pub trait LogFiles: Send + Sync {
    /// Makes later reads return what is on the disk, and returns the size of the file.
    fn prepare_read(&self, file_index: usize) -> io::Result<u64>;
    fn read_at(&self, file_index: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, file_index: usize, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync_file(&self, file_index: usize) -> io::Result<()>;
    /// Durably makes the file empty.
    fn clear_file(&self, file_index: usize) -> io::Result<()>;
}

/// Returns the paths of the log of the key in `key_file`.
pub fn list_log_paths(key_file: &Path) -> [PathBuf; 2] {
    ["0.wal", "1.wal"].map(|extension| key_file.with_added_extension(extension))
}

/// The files beside a key. They are overwritten in place, so most syncs change no file metadata.
pub(crate) struct KeyLogFiles([File; 2]);

impl KeyLogFiles {
    pub fn open(key_file: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.create(true).read(true).write(true).mode(0o600);
        let [first, second] = list_log_paths(key_file).map(|path| options.open(path));
        let files = [first?, second?];
        let path = std::path::absolute(key_file)?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        Ok(Self(files))
    }
}

impl LogFiles for KeyLogFiles {
    fn prepare_read(&self, file_index: usize) -> io::Result<u64> {
        shardnote_store::sync_and_evict(&self.0[file_index])?;
        Ok(self.0[file_index].metadata()?.len())
    }

    fn read_at(&self, file_index: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0[file_index].read_exact_at(buffer, offset)
    }

    fn write_at(&self, file_index: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0[file_index].write_all_at(bytes, offset)
    }

    fn sync_file(&self, file_index: usize) -> io::Result<()> {
        self.0[file_index].sync_data()
    }

    fn clear_file(&self, file_index: usize) -> io::Result<()> {
        self.0[file_index].set_len(0)?;
        self.0[file_index].sync_all()
    }
}
