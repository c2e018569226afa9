//! Rule START-1: the newest certificate of each adjacent chain that this node can show to that chain.

use super::FinalizedChain;
use shardnote_protocol::{
    block::Block, certificate::HeaderProof, chain::ChainId, encoding::encode,
};
use shardnote_store::{StoreError, Table, WriteBatch, read_metadata};
use std::sync::Arc;

fn get_cited_block_key(chain: ChainId) -> Vec<u8> {
    [&b"cited_block/"[..], &encode(&chain)].concat()
}

/// Adds the certified header of each report in `block` to `batch`.
pub(super) fn write_cited_blocks(block: &Block, batch: &mut WriteBatch) {
    let proofs = block.body.list_cited_proofs().into_iter();
    // A shard cites the root, but is not connected to it.
    for proof in proofs.filter(|proof| proof.header.chain != ChainId::Root) {
        let proof = HeaderProof {
            header: proof.descendants.last().unwrap_or(&proof.header).clone(),
            descendants: Vec::new(),
            certificate: proof.certificate.clone(),
        };
        let key = get_cited_block_key(proof.header.chain);
        batch.put(Table::Metadata, key, encode(&proof));
    }
}

impl FinalizedChain {
    /// Returns the last block of the child `chain` that this node has executed a report of, or the last
    /// seal that it has received since its start.
    pub(crate) fn read_cited_block(
        &self,
        chain: ChainId,
    ) -> Result<Option<HeaderProof>, StoreError> {
        match chain {
            ChainId::Root => Ok(self.0.received_seal.lock().as_deref().cloned()),
            _ => read_metadata(self.store(), &get_cited_block_key(chain)),
        }
    }

    /// The height of the newest verified root header that the parent chain has sent since the start.
    pub(crate) fn received_seal_height(&self) -> u64 {
        (self.0.received_seal.lock().as_ref()).map_or(0, |proof| proof.header.height)
    }

    /// `proof` must be verified, and newer than the previous one.
    pub(crate) fn record_received_seal(&self, proof: Arc<HeaderProof>) {
        *self.0.received_seal.lock() = Some(proof);
    }
}
