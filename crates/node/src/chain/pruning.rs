//! Prunes old idle blocks in the background.

use super::FinalizedChain;
use crate::{
    NodeError,
    replica::Replica,
    runtime::{Runtime, run_blocking},
};
use shardnote_protocol::genesis::Genesis;
use shardnote_store::{
    StoreError,
    archive::{PRUNING_INTERVAL_EPOCHS, prune_next_range},
};
use std::convert::Infallible;

/// After each range the task sleeps this many times as long as the range took.
const PAUSE_RATIO: u32 = 7;

impl FinalizedChain {
    /// It takes no lock, because no other task writes a range of heights that is complete.
    fn prune_next_range(&self, genesis: &Genesis) -> Result<bool, StoreError> {
        let head = self.head().state.header.clone();
        prune_next_range(&*self.0.store, genesis, &head)
    }
}

/// Runs until the store fails.
pub(crate) async fn prune_history(
    context: &impl Runtime,
    replica: &Replica,
) -> Result<Infallible, NodeError> {
    loop {
        (context.sleep(replica.timeouts().epoch * PRUNING_INTERVAL_EPOCHS)).await;
        // The store frees space only in a later compaction, so pruning cannot relieve a full disk.
        while (replica.has_free_space)() {
            let start_time = context.current();
            let (chain, genesis) = (replica.chain.clone(), replica.membership.genesis.clone());
            if !run_blocking(context, move || chain.prune_next_range(&genesis)).await? {
                break;
            }
            let elapsed = context.current().duration_since(start_time);
            (context.sleep(elapsed.unwrap_or_default() * PAUSE_RATIO)).await;
        }
    }
}
