//! Keeps the outputs of batches out of a zone's consensus (rules REPORT-3 and REPORT-5).
//!
//! Consensus orders *detached* blocks, which cite shard headers and hold no output. So the work of a view
//! does not grow with its transfers.
//!
//! - **A report arrives.** The node checks its outputs, and puts them in the [`BatchStore`], which syncs
//!   them to a journal.
//! - **A valid proposal cites a batch.** The finalize vote waits until the store has synced it.
//! - **The store lacks that batch.** The node asks the leader, and then the other members in turn. The
//!   shard's nodes keep delivering it too.
//! - **A block is final.** The node attaches the outputs, and the history stores them with the block.
//! - **The history has synced the block.** The store drops the outputs.

mod fetch;
mod server;
#[cfg(test)]
mod signature_experiment;
mod store;
#[cfg(test)]
mod tests;

pub(super) use server::start_output_servers;
pub use store::BatchStore;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ShardId, digest::Digest, encryption::CompactOutput, settlement::BatchHeader,
};
use std::sync::Arc;

/// Identifies everything that the check of a batch's outputs depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchId {
    shard: ShardId,
    height: u64,
    contents_digest: Digest,
}

/// The outputs of one batch.
pub(crate) type BatchOutputs = (BatchId, Arc<Vec<CompactOutput>>);

/// From one zone node to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutputsRequest {
    /// Of the block that cites the batches.
    pub zone_height: u64,
    pub ids: Vec<BatchId>,
}

impl BatchId {
    pub fn from_header(batch: &BatchHeader) -> Self {
        Self {
            shard: batch.source_shard,
            height: batch.height,
            contents_digest: Digest::from_value("shardnote 4 batch contents", &batch.contents),
        }
    }
}
