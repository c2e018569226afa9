//! The parts of a node that recovery and consensus share.

use crate::{
    EntrySource, FinalizedChain, NodeError,
    branch::Branch,
    chain::StoredBlock,
    consensus::Partitions,
    membership::Membership,
    recovery::VoteRecorder,
    timing::{Timeouts, Timing},
};
use shardnote_ledger::ExecutedBlock;
use shardnote_protocol::{committee_tracker::CommitteeTracker, digest::Digest};
use shardnote_store::StoreError;
use std::{
    fmt::Display,
    sync::{Arc, atomic::AtomicBool},
};

pub(crate) struct Replica {
    pub membership: Arc<Membership>,
    pub committees: Arc<CommitteeTracker>,
    pub timing: Timing,
    pub chain: FinalizedChain,
    pub source: Arc<dyn EntrySource>,
    pub votes: Arc<VoteRecorder>,
    pub partitions: Partitions,
    pub has_free_space: Arc<dyn Fn() -> bool + Send + Sync>,
    pub distrusts_consensus_files: bool,
    pub may_resume: Arc<AtomicBool>,
}

impl Replica {
    /// Returns the durations that apply now.
    pub fn timeouts(&self) -> Arc<Timeouts> {
        self.timing.timeouts()
    }

    /// Executes and stores consecutive finalized blocks, of which the last has a certificate, and
    /// returns the new height. `find_execution` may supply the result of an earlier execution.
    ///
    /// Proofs are not verified again: at least four honest signers have verified them.
    pub fn append_blocks(
        &self,
        mut blocks: Vec<StoredBlock>,
        find_execution: impl Fn(&Digest) -> Option<Arc<ExecutedBlock>>,
    ) -> Result<u64, NodeError> {
        self.chain.write_chain(|writer| {
            let mut branch = Branch::new(self.chain.head());
            // The last write of a stopped consensus run can overlap the catch-up that follows it.
            blocks.retain(|(block, _)| block.header.height > branch.head.height());
            for (block, _) in &blocks {
                let executed = match find_execution(&block.header.compute_digest()) {
                    Some(executed) => executed,
                    None => (branch.execute_child(&self.membership.genesis, block))
                        .map_err(|error| describe_divergence(block.header.height, &error))?,
                };
                branch.blocks.push(executed);
            }
            let certificates = blocks.iter().map(|(_, certificate)| certificate.as_ref());
            writer.append_blocks(branch.blocks.iter().map(Arc::as_ref).zip(certificates))?;
            for executed in &branch.blocks {
                (self.source).observe_finalized(&executed.block, &executed.state);
            }
            Ok(branch.state().header.height)
        })
    }
}

/// Describes the failed execution of a block that a quorum has accepted.
pub(crate) fn describe_divergence(height: u64, cause: &impl Display) -> StoreError {
    StoreError::Corrupt {
        detail: format!("the local state cannot execute the block at height={height}: {cause}"),
    }
}
