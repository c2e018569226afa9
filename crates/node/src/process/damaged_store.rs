//! Deletes a store that was verified as damaged (rule STATE-3).

use crate::{FinalizedChain, PeerTable, timing::RESTART_DELAY};
use shardnote_protocol::genesis::WEAK_QUORUM_SIZE;
use shardnote_store::get_quarantine_path;
use std::{fs, path::Path};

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
            || chain.has_full_history()
                && (chain.history().get_claimed_height())
                    .is_ok_and(|height| height > 0 && height == chain.history().head_height())
        {
            let result = tokio::task::spawn_blocking(|| fs::remove_dir_all(path)).await;
            tracing::info!(?result, "deleting the damaged store, which has a copy");
            break;
        }
        tokio::time::sleep(RESTART_DELAY).await;
    }
    std::future::pending().await
}
