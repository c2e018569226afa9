//! Rule STATE-3: tells a damaged store from a transient failure, for nodes and gateways alike.

use std::io;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::{FjallStore, StoreError, StoreReader, Table, quarantine_store};

/// A store whose every read ends in a device error for this long has an unreadable sector.
const MAX_TRANSIENT_DISK_FAILURE: Duration = Duration::from_secs(60);

/// Opens the store in `directory`, and reads all of it.
fn read_store(directory: &Path) -> Result<(), StoreError> {
    let read_tables = || {
        let store = FjallStore::open(directory)?;
        let mut entries = (Table::ALL.into_iter()).flat_map(|table| store.iterate_table(table));
        entries.try_for_each(|entry| entry.map(drop))
    };
    catch_unwind(read_tables).unwrap_or_else(|_| {
        let detail = "reading it panicked".to_owned();
        Err(StoreError::Corrupt { detail })
    })
}

/// Verifies a store after one failure. Its owner must not reopen the store before the verdict.
pub struct StoreVerifier {
    directory: PathBuf,
    /// Since when every attempt has ended in a device error.
    unreadable_since: Option<Instant>,
}

impl StoreVerifier {
    /// Prepares to verify the closed store in `directory`.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            unreadable_since: None,
        }
    }

    /// Reads the store, and renames it only if that shows damage. Returns false if the caller must
    /// repeat the call, because the reads have ended in device errors for less than a minute.
    pub fn quarantine_if_damaged(&mut self) -> io::Result<bool> {
        let result = read_store(&self.directory);
        self.apply_result(result, Instant::now())
    }

    fn apply_result(&mut self, result: Result<(), StoreError>, now: Instant) -> io::Result<bool> {
        let start_time = self.unreadable_since.take().unwrap_or(now);
        match result {
            Ok(()) => tracing::info!("the store is intact"),
            Err(error @ StoreError::Device { .. })
                if now < start_time + MAX_TRANSIENT_DISK_FAILURE =>
            {
                tracing::warn!(%error, "cannot verify the store yet");
                self.unreadable_since = Some(start_time);
            }
            Err(error @ (StoreError::Corrupt { .. } | StoreError::Device { .. })) => {
                tracing::error!(%error, "STATE-3: moving the damaged store aside");
                quarantine_store(&self.directory)?;
            }
            Err(error) => tracing::warn!(%error, "cannot verify the store"),
        }
        Ok(self.unreadable_since.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::errno::Errno;

    #[test]
    fn only_a_missing_file_or_a_minute_of_device_errors_is_damage() {
        let (root, start_time) = (tempfile::tempdir().unwrap(), Instant::now());
        let directory = root.path().join("store");
        let mut verifier = StoreVerifier::new(directory.clone());
        // Each row expects whether there is a verdict, and whether the store stays.
        let rows = [
            (0, Some(Errno::EIO), (false, true)),
            (59, None, (true, true)),
            (60, Some(Errno::EIO), (false, true)),
            (119, Some(Errno::EIO), (false, true)),
            (120, Some(Errno::EIO), (true, false)),
            (200, Some(Errno::EMFILE), (true, true)),
            (300, Some(Errno::EACCES), (true, true)),
            (400, Some(Errno::ENOSPC), (true, true)),
            (401, Some(Errno::ENOENT), (true, false)),
            (500, Some(Errno::EINVAL), (true, true)),
            (600, Some(Errno::EBADMSG), (false, true)),
            (660, Some(Errno::EBADMSG), (true, false)),
            (700, Some(Errno::EUCLEAN), (false, true)),
            (760, Some(Errno::EUCLEAN), (true, false)),
        ];
        for (seconds, errno, expected) in rows {
            std::fs::create_dir_all(&directory).unwrap();
            let result = errno.map_or(Ok(()), |errno| Err(io::Error::from(errno).into()));
            let now = start_time + Duration::from_secs(seconds);
            let has_verdict = verifier.apply_result(result, now).unwrap();
            let observed = (has_verdict, directory.exists());
            assert_eq!(observed, expected, "seconds={seconds}");
        }
    }
}
