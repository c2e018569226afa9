//! The blocks of the finalized chain.

use super::FinalizedChain;
use shardnote_history::History;
use shardnote_protocol::{block::Block, certificate::HeaderProof};
use std::sync::Arc;

impl FinalizedChain {
    /// Returns the blocks from height 1. After a power loss, they may end before or after the head.
    pub fn history(&self) -> &Arc<History> {
        &self.0.history
    }

    /// Whether every block up to the head is stored, with no known damage.
    pub fn has_full_history(&self) -> bool {
        self.0.history.coverage().is_complete()
    }

    /// Returns `None` for a block that is not final, or has not been backfilled or repaired yet.
    pub fn read_block(&self, height: u64) -> Option<Block> {
        match height {
            0 => Some(Block::clone(&self.0.genesis_block)),
            _ => self.0.history.read_block(height),
        }
    }

    /// Returns `None` where [`Self::read_block`] does, and at height 0.
    pub fn read_header_proof(&self, height: u64) -> Option<HeaderProof> {
        self.0.history.read_header_proof(height)
    }
}
