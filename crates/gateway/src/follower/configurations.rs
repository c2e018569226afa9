//! Rule CONFIG-3 in the follower of the root: no root block enters the ledger before the gateway knows its
//! configuration, and follows the shards whose batches it decides.

use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::header::Header;

use super::Follower;

impl Follower {
    /// Returns whether the unverified `segment` may be archived.
    pub(super) async fn prepare_segment(&mut self, segment: &Segment<Block>) -> bool {
        let (ledger, blocks) = (&self.publisher.ledger, &segment.blocks);
        let numbers = blocks
            .iter()
            .map(|block| block.header.configuration_number());
        let number = numbers.max().unwrap_or(0);
        if self.committee.chain != ChainId::Root || number <= ledger.configurations.started_number()
        {
            return true;
        }
        for (index, block) in blocks.iter().enumerate() {
            if block.header.recorded_configuration().is_some()
                && let Some(proof) = segment.get_header_proof(index)
                && let Ok(header) = proof.verify(&self.archive.committees, ChainId::Root)
            {
                // After a gap, the client of a node fetches the earlier configurations.
                ledger.genesis.adopt_recorded_configuration(&header).ok();
            }
        }
        if ledger.genesis.get_stamp(number).is_err() {
            return false;
        }
        let mut decisions = blocks.iter().flat_map(|block| block.body.decisions());
        // The block that records a configuration does not wait for the files of its chains.
        match decisions.all(|entry| ledger.is_followed(ChainId::Shard(entry.batch.source_shard))) {
            true => ledger.configurations.request_start(number),
            false => ledger.configurations.wait_for_start(number).await,
        }
        true
    }

    /// Returns whether the chain may continue from the verified `header`.
    pub(super) async fn prepare_checkpoint(&mut self, header: &Header) -> bool {
        let (ledger, number) = (&self.publisher.ledger, header.configuration_number());
        if header.chain != ChainId::Root {
            return true;
        }
        let is_known = ledger.genesis.get_stamp(number).is_ok();
        if is_known {
            ledger.configurations.wait_for_start(number).await;
        }
        is_known
    }
}
