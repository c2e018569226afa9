//! The parts of a node that recovery and consensus share.

use crate::{
    BatchStore, Divergence, EntrySource, FinalizedChain, NodeError, RootArchive,
    branch::Branch,
    chain::StoredBlock,
    held_votes::HeldVotes,
    log::{Log, VoteId},
    membership::Membership,
    peers::PeerTable,
    stage_metrics::StepMetrics,
    timing::{Timeouts, Timing},
};
use commonware_cryptography::Signer;
use commonware_utils::sync::Mutex;
use shardnote_api::GatewayClient;
use shardnote_ledger::ExecutedBlock;
use shardnote_protocol::{
    block::Block, chain::ChainId, committee_tracker::CommitteeTracker, digest::Digest,
    encoding::encode, recovery::SignedRecord,
};
use shardnote_store::{Store, StoreError, Table, WriteBatch, read_metadata};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

pub(crate) struct Replica {
    pub membership: Arc<Membership>,
    pub committees: Arc<CommitteeTracker>,
    pub timing: Timing,
    pub metrics: StepMetrics,
    pub chain: FinalizedChain,
    pub gateways: Vec<GatewayClient>,
    pub root_archive: Arc<RootArchive>,
    pub batches: Arc<BatchStore>,
    pub source: Arc<dyn EntrySource>,
    pub log: Arc<Log>,
    pub held_votes: Arc<Mutex<HeldVotes>>,
    pub staging_directory: PathBuf,
    pub peers: Arc<PeerTable>,
    pub has_free_space: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Rule RESTART-1: by cited chain, the newest signed record that an operator has submitted.
    pub waiting_records: Mutex<BTreeMap<ChainId, SignedRecord>>,
}

/// A data directory may be a copy of another node's, so the key names the signer.
fn get_last_vote_key(membership: &Membership) -> Vec<u8> {
    [b"last_vote/", &membership.private_key.public_key()[..]].concat()
}

/// Rule LOG-6: marks `log` as lost if it is older than `store`.
pub(crate) fn compare_log_with_store(
    log: &Log,
    store: &dyn Store,
    membership: &Membership,
) -> Result<(), NodeError> {
    let vote = read_metadata::<VoteId>(store, &get_last_vote_key(membership))?;
    if let Some(vote) = vote
        && log.reject_unless_covered(vote)?
    {
        tracing::error!(
            ?vote,
            "LOG-6: the store names a vote that is not in the log"
        );
    }
    Ok(())
}

/// Returns the blocks of `log` above `view` as archives hold them. It omits those whose outputs `batches` lacks.
pub(crate) fn list_logged_blocks(log: &Log, batches: &BatchStore, view: u64) -> Vec<Block> {
    let blocks = log.list_blocks_after(view).into_iter();
    blocks
        .filter_map(|block| batches.attach_outputs(block))
        .collect()
}

/// Rule LOG-5: gives the history those blocks up to the head that a power loss has taken from it, or
/// that a snapshot has skipped.
pub(crate) fn restore_history(
    log: &Log,
    batches: &BatchStore,
    chain: &FinalizedChain,
) -> Result<(), StoreError> {
    let (head, mut blocks) = (chain.head(), Vec::new());
    let (mut digest, mut certificate) = (head.digest, head.certificate.as_ref());
    let head_block = certificate.and_then(|_| chain.history().read_block(head.height()));
    let logged_blocks = list_logged_blocks(log, batches, 0);
    for block in logged_blocks.into_iter().chain(head_block).rev() {
        if block.header.compute_digest() == digest {
            digest = block.header.parent;
            blocks.push((block, certificate.take()));
        }
    }
    let blocks = blocks
        .iter()
        .rev()
        .map(|(block, certificate)| (block, *certificate));
    chain.history().append_blocks(blocks)
}

impl Replica {
    /// Returns the durations that apply now.
    pub fn timeouts(&self) -> Arc<Timeouts> {
        self.timing.timeouts()
    }

    /// Rule LOG-3: every batch of blocks records the last vote that the log has synced.
    fn create_vote_batch(&self) -> WriteBatch {
        let (mut batch, key) = (WriteBatch::new(), get_last_vote_key(&self.membership));
        match self.log.last_synced_vote() {
            Some(vote) => batch.put(Table::Metadata, key, encode(&vote)),
            None => batch.delete(Table::Metadata, key),
        }
        batch
    }

    /// Rule LOG-4: makes the head durable, with the logged blocks that the history lacks, and then makes
    /// its view the floor of the log.
    pub fn sync_store(&self) -> Result<(), NodeError> {
        self.chain.write_chain(|writer| {
            let state = self.chain.head().state.clone();
            let mut batch = self.create_vote_batch();
            let list_blocks = || list_logged_blocks(&self.log, &self.batches, 0);
            (self.chain).retain_skipped_blocks(list_blocks, &mut batch)?;
            writer.sync_store(batch)?;
            self.log.raise_floor(state.header.context.view);
            self.batches.remove_certified(&state);
            Ok(())
        })
    }

    /// Executes and stores consecutive finalized blocks, of which the last has a certificate, and
    /// returns the new height. `find_execution` may supply the result of an earlier execution.
    ///
    /// They are durable after [`Self::sync_store`].
    ///
    /// Proofs and trees of outputs are not verified again: at least four honest signers have verified them.
    ///
    /// # Panics
    /// If a zone block is detached, and the batch store lacks its outputs.
    pub fn append_blocks(
        &self,
        mut blocks: Vec<StoredBlock>,
        find_execution: impl Fn(&Digest) -> Option<Arc<ExecutedBlock>>,
    ) -> Result<u64, NodeError> {
        self.chain.write_chain(|writer| {
            let mut branch = Branch::new(self.chain.head());
            // The last write of a stopped consensus run can overlap the catch-up that follows it.
            blocks.retain(|(block, _)| block.header.height > branch.head.height());
            // An operator's import can overlap the start of a snapshot.
            if !self.chain.has_state() {
                return Ok(branch.head.height());
            }
            for (block, _) in &blocks {
                let mut executed = match find_execution(&block.header.compute_digest()) {
                    Some(executed) => executed,
                    None => {
                        let (genesis, height) = (&self.membership.genesis, block.header.height);
                        (branch.execute_final_child(genesis, &Block::clone(block).detach_outputs()))
                            .map_err(|cause| Divergence { height, cause })?
                    }
                };
                if executed.block.list_detached_batches().next().is_some() {
                    Arc::make_mut(&mut executed).block = (self.batches)
                        .attach_outputs(Block::clone(block))
                        .expect("the caller has fetched the outputs");
                }
                branch.blocks.push(executed);
            }
            let certificates = blocks.iter().map(|(_, certificate)| certificate.as_ref());
            let blocks = branch.blocks.iter().map(Arc::as_ref).zip(certificates);
            let batch = self.create_vote_batch();
            writer.append_blocks(blocks, batch)?;
            for executed in &branch.blocks {
                (self.source).observe_finalized(&executed.block, &executed.state);
            }
            Ok(branch.state().header.height)
        })
    }
}
