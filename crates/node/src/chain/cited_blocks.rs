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

/// Returns the proof of the header that the certificate of `proof` names.
fn shorten_proof(proof: &HeaderProof) -> HeaderProof {
    HeaderProof {
        header: proof.descendants.last().unwrap_or(&proof.header).clone(),
        descendants: Vec::new(),
        certificate: proof.certificate.clone(),
    }
}

/// Adds the certified header of each report in `block` to `batch`.
pub(super) fn write_cited_blocks(block: &Block, batch: &mut WriteBatch) {
    let proofs = block.body.list_cited_proofs().into_iter();
    // A shard cites the root, but is not connected to it.
    for proof in proofs.filter(|proof| proof.header.chain != ChainId::Root) {
        let proof = shorten_proof(proof);
        let key = get_cited_block_key(proof.header.chain);
        batch.put(Table::Metadata, key, encode(&proof));
    }
}

impl FinalizedChain {
    /// Returns the last block of the child `chain` that this node has executed a report of, or a later block
    /// of `chain` that it has received since its start.
    pub(crate) fn read_cited_block(
        &self,
        chain: ChainId,
    ) -> Result<Option<HeaderProof>, StoreError> {
        let stored: Option<HeaderProof> = read_metadata(self.store(), &get_cited_block_key(chain))?;
        let received = self.0.received_blocks.lock().get(&chain).cloned();
        let proofs = (received.map(Arc::unwrap_or_clone).into_iter()).chain(stored);
        Ok(proofs.max_by_key(|proof| proof.certificate.view))
    }

    /// The height of the newest verified root header that the parent chain has sent since the start.
    pub(crate) fn received_seal_height(&self) -> u64 {
        let blocks = self.0.received_blocks.lock();
        (blocks.get(&ChainId::Root)).map_or(0, |proof| proof.header.height)
    }

    /// `proof` must be verified, and newer than the previous one of its chain.
    pub(crate) fn record_received_block(&self, proof: &HeaderProof) {
        let proof = Arc::new(shorten_proof(proof));
        (self.0.received_blocks.lock()).insert(proof.header.chain, proof);
    }
}
