//! Control over the kernel's cached copy of a file.

use std::{fs::File, io};

/// Makes later reads of `file` return what is on the disk.
///
/// After a failed sync, Linux keeps the unwritten pages in its cache and marks them as clean. Reads
/// would return them, and later syncs would succeed without writing them.
pub fn sync_and_evict(file: &File) -> io::Result<()> {
    file.sync_data()?;
    evict_pages(file)
}

/// Frees the clean cached pages of `file`.
pub fn evict_pages(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
        posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED)?;
    }
    Ok(())
}
