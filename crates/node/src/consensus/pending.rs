//! The executions of unfinalized blocks. They are only a cache: a restart rebuilds them from marshal.

use crate::{branch::Branch, chain::Head, log::Log};
use commonware_utils::sync::Mutex;
use shardnote_ledger::ExecutedBlock;
use shardnote_protocol::digest::Digest;
use std::{collections::BTreeMap, sync::Arc};

/// Reached only if views notarize for a long time and none finalizes.
const MAX_PENDING_BLOCK_COUNT: usize = 128;

pub(super) struct PendingBlocks {
    executions: Mutex<BTreeMap<Digest, Arc<ExecutedBlock>>>,
    log: Arc<Log>,
}

impl PendingBlocks {
    pub fn new(log: Arc<Log>) -> Self {
        let executions = Mutex::default();
        Self { executions, log }
    }

    pub fn get_execution(&self, digest: &Digest) -> Option<Arc<ExecutedBlock>> {
        self.executions.lock().get(digest).cloned()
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

    /// Rule LOG-3: also adds the block to the log.
    pub fn insert_execution(&self, executed: Arc<ExecutedBlock>) {
        self.log.add_block(&executed.block);
        let digest = executed.block.header.compute_digest();
        let mut blocks = self.executions.lock();
        if blocks.len() == MAX_PENDING_BLOCK_COUNT {
            let views = blocks.values().map(|block| block.block.header.context.view);
            let oldest_view = views.min();
            blocks.retain(|_, block| Some(block.block.header.context.view) != oldest_view);
        }
        blocks.insert(digest, executed);
    }

    pub fn remove_finalized(&self, height: u64) {
        (self.executions.lock()).retain(|_, executed| executed.block.header.height > height);
    }
}
