//! The executions of unfinalized blocks. They are only a cache: a restart rebuilds them from marshal.

use crate::{branch::Branch, chain::Head};
use commonware_utils::sync::Mutex;
use shardnote_ledger::ExecutedBlock;
use shardnote_protocol::digest::Digest;
use std::{collections::BTreeMap, sync::Arc};

/// Reached only if views notarize for a long time and none finalizes.
const MAX_PENDING_BLOCK_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct PendingBlocks(Mutex<BTreeMap<Digest, Arc<ExecutedBlock>>>);

impl PendingBlocks {
    pub fn get_execution(&self, digest: &Digest) -> Option<Arc<ExecutedBlock>> {
        self.0.lock().get(digest).cloned()
    }

    /// Returns the branch from `head` to the block with `digest`, if no execution is missing.
    pub fn find_branch(&self, head: Arc<Head>, mut digest: Digest) -> Option<Branch> {
        let mut blocks = Vec::new();
        while digest != head.digest {
            let executed = self.get_execution(&digest)?;
            digest = executed.block.header.parent;
            blocks.push(executed);
        }
        blocks.reverse();
        Some(Branch { head, blocks })
    }

    pub fn insert_execution(&self, executed: Arc<ExecutedBlock>) {
        let digest = executed.block.header.compute_digest();
        let mut blocks = self.0.lock();
        if blocks.len() == MAX_PENDING_BLOCK_COUNT {
            let views = blocks.values().map(|block| block.block.header.context.view);
            let oldest_view = views.min();
            blocks.retain(|_, block| Some(block.block.header.context.view) != oldest_view);
        }
        blocks.insert(digest, executed);
    }

    pub fn remove_finalized(&self, height: u64) {
        (self.0.lock()).retain(|_, executed| executed.block.header.height > height);
    }
}
