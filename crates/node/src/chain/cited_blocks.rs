//! Rule RESUME-1: the newest block of each other chain that the finalized chain cites.

use super::FinalizedChain;
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{block::Block, chain::ChainId, encoding::encode};
use shardnote_store::{StoreError, Table, WriteBatch, read_metadata};

const CITED_BLOCKS_KEY: &[u8] = b"cited_blocks";
/// A store of release 0.2.0 has no such entry, so a start then inspects this many of the newest blocks.
const INSPECTED_BLOCK_COUNT: u64 = 64;

/// A final block of another chain. Of two values with one height, that with a view is greater.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct CitedBlock {
    pub height: u64,
    /// The state records only heights, so the view may be unknown.
    pub view: Option<u64>,
}

impl CitedBlock {
    pub fn from_height(height: u64) -> Self {
        Self { height, view: None }
    }
}

pub(crate) fn list_cited_blocks(block: &Block) -> impl Iterator<Item = (ChainId, CitedBlock)> {
    block.body.list_cited_proofs().into_iter().map(|proof| {
        let (height, view) = (proof.header.height, Some(proof.header.context.view));
        (proof.header.chain, CitedBlock { height, view })
    })
}

impl FinalizedChain {
    pub(crate) fn get_cited_block(&self, chain: ChainId) -> CitedBlock {
        let cited_blocks = self.0.cited_blocks.lock();
        cited_blocks.get(&chain).copied().unwrap_or_default()
    }

    /// Blocks must be recorded in height order.
    pub(super) fn record_cited_blocks(&self, block: &Block) {
        self.0.cited_blocks.lock().extend(list_cited_blocks(block));
    }

    pub(super) fn write_cited_blocks(&self, batch: &mut WriteBatch) {
        let cited_blocks = self.0.cited_blocks.lock();
        batch.put(Table::Metadata, CITED_BLOCKS_KEY, encode(&*cited_blocks));
    }

    pub(crate) fn load_cited_blocks(&self) -> Result<(), StoreError> {
        if let Some(cited_blocks) = read_metadata(self.store(), CITED_BLOCKS_KEY)? {
            *self.0.cited_blocks.lock() = cited_blocks;
            return Ok(());
        }
        let height = self.head().height();
        (height.saturating_sub(INSPECTED_BLOCK_COUNT) + 1..=height)
            .filter_map(|height| self.read_block(height))
            .for_each(|block| self.record_cited_blocks(&block));
        Ok(())
    }
}
