//! Prunes the old idle blocks of every followed chain.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use shardnote_store::StoreError;
use shardnote_store::archive::PRUNING_INTERVAL_EPOCHS;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::GatewayError;
use crate::archive::Archive;
use crate::reads::require_record;

/// Runs until a write fails. The chains take turns, on at most half of one core.
pub async fn prune_archive(archive: Arc<Archive>) -> Result<Infallible, GatewayError> {
    let epoch = Duration::from_millis(archive.genesis.timing.epoch_ms);
    loop {
        let mut has_pruned = false;
        for chain in archive.list_chains() {
            let (start_time, archive) = (Instant::now(), archive.clone());
            match spawn_blocking(move || archive.prune_next_range(chain)).await? {
                Ok(has_pruned_chain) => has_pruned |= has_pruned_chain,
                // A corrupt block stops the pruning of its chain, and counts as a failed read.
                Err(error @ StoreError::Corrupt { .. }) => drop(require_record::<()>(Err(error))),
                Err(error) => return Err(error.into()),
            }
            sleep(start_time.elapsed()).await;
        }
        if !has_pruned {
            sleep(epoch * PRUNING_INTERVAL_EPOCHS).await;
        }
    }
}
