//! Replaces a store that cannot be read (rule STATE-3). It holds no blocks and no votes.

use crate::{
    FinalizedChain, NodeError, PeerTable,
    timing::{MAX_TRANSIENT_DISK_FAILURE, RESTART_DELAY},
};
use shardnote_protocol::genesis::WEAK_QUORUM_SIZE;
use shardnote_store::{
    FjallStore, StoreError, StoreReader, Table, get_quarantine_path, quarantine_store,
};
use std::{fs, panic::catch_unwind, path::Path, time::Instant};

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

/// Tells a damaged store from a transient failure, across the restarts of one process.
#[derive(Default)]
pub(super) struct StoreVerifier {
    /// Since when every verification has ended in `EIO`.
    unreadable_since: Option<Instant>,
}

impl StoreVerifier {
    /// Reads the store of a node that has failed, and renames it only if that shows damage.
    pub fn quarantine_if_damaged(&mut self, directory: &Path) -> Result<(), NodeError> {
        let result = read_store(directory);
        let is_damaged = self.classify_result(&result, Instant::now());
        match result {
            Ok(()) => tracing::info!("the store is intact"),
            Err(error) if !is_damaged => tracing::warn!(%error, "cannot verify the store yet"),
            Err(error) => {
                tracing::error!(%error, "STATE-3: moving the damaged store aside");
                quarantine_store(directory).map_err(NodeError::from_file_error(directory))?;
            }
        }
        Ok(())
    }

    /// Returns whether `result` shows damage.
    fn classify_result(&mut self, result: &Result<(), StoreError>, now: Instant) -> bool {
        let start_time = self.unreadable_since.take().unwrap_or(now);
        match result {
            Err(StoreError::Device { .. }) if now < start_time + MAX_TRANSIENT_DISK_FAILURE => {
                self.unreadable_since = Some(start_time);
                false
            }
            Err(StoreError::Corrupt { .. } | StoreError::Device { .. }) => true,
            _ => false,
        }
    }
}

/// Deletes the quarantined store once the local history or that of 4 peers can replace it, so that
/// the disk need not hold two states. Never returns.
pub(super) async fn remove_when_replaceable<T>(
    directory: &Path,
    chain: &FinalizedChain,
    peers: &PeerTable,
) -> T {
    let path = get_quarantine_path(directory);
    while path.exists() {
        let mut holders = peers.list_peers();
        holders.retain(|peer| peer.has_state && peer.has_full_history && peer.height > 0);
        if holders.len() >= WEAK_QUORUM_SIZE
            || chain.has_full_history() && chain.history().head_height() > 0
        {
            let result = tokio::task::spawn_blocking(|| fs::remove_dir_all(path)).await;
            tracing::info!(?result, "deleting the damaged store, which has a copy");
            break;
        }
        tokio::time::sleep(RESTART_DELAY).await;
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::errno::Errno;
    use std::{io, time::Duration};

    #[test]
    fn only_a_missing_file_or_a_minute_of_eio_is_damage() {
        let (mut verifier, start_time) = (StoreVerifier::default(), Instant::now());
        let rows = [
            (0, Some(Errno::EIO), false),
            (59, None, false),
            (60, Some(Errno::EIO), false),
            (119, Some(Errno::EIO), false),
            (120, Some(Errno::EIO), true),
            (200, Some(Errno::EMFILE), false),
            (300, Some(Errno::EACCES), false),
            (400, Some(Errno::ENOSPC), false),
            (401, Some(Errno::ENOENT), true),
        ];
        for (seconds, errno, expected) in rows {
            let result = errno.map_or(Ok(()), |errno| Err(io::Error::from(errno).into()));
            let is_damaged =
                verifier.classify_result(&result, start_time + Duration::from_secs(seconds));
            assert_eq!(is_damaged, expected, "seconds={seconds}");
        }
    }
}
