//! Reads the whole state once after a start.
//!
//! The store's checksums find damaged entries only when they are read, and nothing in it notices
//! entries that were lost with their file. A lost nullifier would make the node accept a double spend.

use crate::{
    FinalizedChain, NodeError,
    runtime::{Runtime, run_blocking},
};
use shardnote_store::{ScanLimit, StoreError};
use std::convert::Infallible;

const SCAN_LIMIT: ScanLimit = ScanLimit {
    max_count: 64 << 10,
    max_bytes: 8 << 20,
};
/// After each scan the task sleeps this many times as long as the scan took.
const PAUSE_RATIO: u32 = 15;

/// Fails unless the state table has as many readable entries as the head commits to.
pub(super) async fn scrub_state(
    context: &impl Runtime,
    chain: &FinalizedChain,
) -> Result<Infallible, NodeError> {
    let head = chain.get_head();
    let expected_count = head.state.get_entries_hash().get_entry_count();
    let (mut entry_count, mut previous_key) = (0, Vec::new());
    // A partly installed snapshot is verified when it is complete.
    if chain.has_state() {
        loop {
            let (start_time, head) = (context.current(), head.clone());
            let scan = move || head.scan_entries(&previous_key, SCAN_LIMIT);
            let mut entries = run_blocking(context, scan).await?;
            entry_count += entries.len() as u64;
            let Some((last_key, _)) = entries.pop() else {
                break;
            };
            previous_key = last_key;
            drop(entries);
            let elapsed = context.current().duration_since(start_time);
            (context.sleep(elapsed.unwrap_or_default() * PAUSE_RATIO)).await;
        }
        if entry_count != expected_count {
            let detail =
                format!("entry_count={entry_count} is not expected_count={expected_count}");
            return Err(StoreError::Corrupt { detail }.into());
        }
    }
    drop(head);
    std::future::pending().await
}
