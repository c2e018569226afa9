//! Keeps a corrupt store until its contents are known to have a copy.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Returns where [`quarantine_store`] moves the store in `directory`.
pub fn get_quarantine_path(directory: &Path) -> PathBuf {
    directory.with_added_extension("corrupt")
}

/// Renames the store in `directory` to `directory.corrupt`, so that a new one can replace it.
///
/// If that exists, the larger of the two stays. A failure that repeats would otherwise delete the
/// whole history in favor of an almost empty replacement, on every node that has the failure.
pub fn quarantine_store(directory: &Path) -> io::Result<()> {
    let destination = get_quarantine_path(directory);
    if destination.try_exists()? {
        if compute_disk_usage(&destination)? > compute_disk_usage(directory)? {
            return fs::remove_dir_all(directory);
        }
        fs::remove_dir_all(&destination)?;
    }
    fs::rename(directory, destination)
}

/// Returns the number of allocated blocks under `path`. File lengths include preallocation.
fn compute_disk_usage(path: &Path) -> io::Result<u64> {
    let metadata = fs::symlink_metadata(path)?;
    if !metadata.is_dir() {
        return Ok(metadata.blocks());
    }
    (fs::read_dir(path)?.map(|entry| compute_disk_usage(&entry?.path()))).sum()
}
