//! The download of a short *tail*: the batches that a shard has saved and not minted yet.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{CertificateVerifier, HeaderProof},
    chain::{ChainId, ShardId},
    encryption::CompactOutput,
    settlement::BatchHeader,
    spend_context::SpendContextError,
};

/// Rule LIGHT-10: a tail with more batches is read by private queries.
pub const MAX_DOWNLOAD_BATCH_COUNT: u64 = 32;
/// Rule LIGHT-10: a tail with more outputs is read by private queries, which then have fewer bytes.
pub const MAX_DOWNLOAD_OUTPUT_COUNT: usize = 768;

/// The argument of `GetLocalBatches`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LocalBatchesRequest {
    pub shard: ShardId,
    /// Leaves of the shard's local tree.
    pub positions: Range<u64>,
}

/// The outputs of a shard block, with its certified header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBatch {
    pub proof: HeaderProof,
    pub outputs: Vec<CompactOutput>,
}

impl LocalBatchesRequest {
    /// Checks that `batches` are exactly those at the requested positions, and returns their headers.
    pub fn verify_batches(
        &self,
        verifier: &impl CertificateVerifier,
        batches: &[CertifiedBatch],
    ) -> Result<Vec<BatchHeader>, SpendContextError> {
        let create_error = |field| SpendContextError::Mismatch { field };
        if batches.len() != self.positions.clone().count() {
            return Err(create_error("batches"));
        }
        let verify_batch = |(position, batch): (u64, &CertifiedBatch)| {
            let header = batch.proof.verify(verifier, ChainId::Shard(self.shard))?;
            (header.batch_header())
                .filter(|header| {
                    header.index == position && header.contents.matches(&batch.outputs)
                })
                .ok_or(create_error("outputs"))
        };
        (self.positions.clone().zip(batches).map(verify_batch)).collect()
    }
}
