//! The state after blocks that are not in the store yet: an in-memory overlay on the head.

use crate::chain::Head;
use shardnote_ledger::{
    ChainState, ExecutedBlock, LedgerError, ReadError, StateReader, execute_block,
    execute_pruned_block,
};
use shardnote_protocol::{
    block::{Block, Body},
    genesis::Genesis,
};
use std::sync::Arc;

/// A head and consecutive executed descendants of it.
#[derive(Clone)]
pub(crate) struct Branch {
    pub head: Arc<Head>,
    /// Oldest first.
    pub blocks: Vec<Arc<ExecutedBlock>>,
}

impl Branch {
    pub fn new(head: Arc<Head>) -> Self {
        let blocks = Vec::new();
        Self { head, blocks }
    }

    /// Returns the state after the last block.
    pub fn state(&self) -> &ChainState {
        (self.blocks.last()).map_or(&self.head.state, |executed| &executed.state)
    }

    /// Executes a child of the last block. It checks no proof and no clear signature.
    pub fn execute_child(
        &self,
        genesis: &Genesis,
        block: &Block,
    ) -> Result<Arc<ExecutedBlock>, LedgerError> {
        execute_block(genesis, self.state(), self, block).map(Arc::new)
    }

    /// Like [`Self::execute_child`], for a final block, which the local history may have pruned.
    pub fn execute_final_child(
        &self,
        genesis: &Genesis,
        block: &Block,
    ) -> Result<Arc<ExecutedBlock>, LedgerError> {
        let Body::Pruned(body) = &block.body else {
            return self.execute_child(genesis, block);
        };
        let (executed, _) = execute_pruned_block(genesis, self.state(), self, &block.header, body)?;
        Ok(Arc::new(executed))
    }
}

impl StateReader for Branch {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        let mut overlays = self.blocks.iter().rev();
        match overlays.find_map(|executed| executed.writes.get(key)) {
            Some(value) => Ok(value.clone()),
            None => self.head.read_entry(key),
        }
    }
}
