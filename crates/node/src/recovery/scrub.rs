//! Reads the whole state once after a start.
//!
//! The store's checksums find damaged entries only when they are read, and nothing in it notices
//! entries that were lost with their file. A lost nullifier would make the node accept a double spend.

use crate::{
    FinalizedChain, NodeError,
    runtime::{Runtime, run_blocking},
};
use shardnote_store::StoreError;
use std::{convert::Infallible, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Fails unless the state table has as many readable entries as the head commits to.
pub(super) async fn scrub_state(
    context: &impl Runtime,
    chain: &FinalizedChain,
) -> Result<Infallible, NodeError> {
    let chain = chain.clone();
    // A partly installed snapshot is verified when it is complete.
    let started = run_blocking(context, move || chain.start_scrub()).await?;
    if let Some((scrub, expected_count)) = started {
        let entry_count = loop {
            match scrub.get_entry_count()? {
                Some(entry_count) => break entry_count,
                None => context.sleep(POLL_INTERVAL).await,
            }
        };
        if entry_count != expected_count {
            let detail =
                format!("entry_count={entry_count} is not expected_count={expected_count}");
            return Err(StoreError::Corrupt { detail }.into());
        }
        tracing::info!(entry_count, "verified the state");
    }
    std::future::pending().await
}
