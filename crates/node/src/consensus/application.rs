//! Proposes and verifies the blocks of any tier.

use super::{
    Scheme, ViewContext,
    block::ConsensusBlock,
    pacing::{ParentStatus, get_block_delay, get_size_limit},
    pending::PendingBlocks,
};
use crate::{
    Backlog, Parent,
    branch::Branch,
    node::{Replica, describe_divergence},
    runtime::{Runtime, get_time_ms, run_blocking},
};
use commonware_consensus::{Application, marshal::ancestry::Ancestry};
use commonware_cryptography::Digested;
use commonware_macros::select;
use futures::{StreamExt, TryFutureExt};
use shardnote_ledger::{BlockBuilder, ExecutedBlock, LedgerError};
use shardnote_protocol::{
    block::{Block, Body},
    chain::ChainId,
    digest::Digest,
    encoding::get_encoded_size,
    header::BlockContext,
};
use std::{
    future::pending,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

/// On top of this many unfinalized blocks a leader adds no entries, which bounds the overlay and
/// lets an overloaded committee finalize.
const MAX_UNFINALIZED_BLOCK_COUNT: usize = 8;

#[derive(Clone)]
pub(super) struct LedgerApplication {
    replica: Arc<Replica>,
    pending: Arc<PendingBlocks>,
}

impl LedgerApplication {
    pub fn new(replica: Arc<Replica>, pending: Arc<PendingBlocks>) -> Self {
        Self { replica, pending }
    }

    /// Returns the state after the block with `digest`, which `ancestry` yields first. Returns `None`
    /// if the finalized chain has passed that block or excludes it.
    async fn build_branch(
        &self,
        context: &impl Runtime,
        mut digest: Digest,
        mut ancestry: impl Ancestry<ConsensusBlock>,
    ) -> Option<Branch> {
        let mut branch = Branch::new(self.replica.chain.get_head());
        if let Some(blocks) = self.find_executions(digest, &branch.head.digest) {
            branch.blocks = blocks;
            return Some(branch);
        }
        let mut blocks = Vec::new();
        while digest != branch.head.digest {
            let block = ancestry.next().await?.inner().block.clone();
            if block.header.height <= branch.head.get_height() {
                return None;
            }
            digest = block.header.parent;
            blocks.push(block);
        }
        // A quorum has certified these blocks, so their proofs need no second verification.
        let application = self.clone();
        run_blocking(context, move || {
            for block in blocks.iter().rev() {
                let executed = application.execute_once(&branch, block);
                branch.blocks.push(executed.map_err(|error| {
                    let failure = describe_divergence(block.header.height, &error);
                    application.replica.chain.report_failure(failure);
                })?);
            }
            Ok::<_, ()>(branch)
        })
        .await
        .ok()
    }

    /// Returns the cached executions after `head_digest` up to `digest`, if none is missing.
    fn find_executions(
        &self,
        mut digest: Digest,
        head_digest: &Digest,
    ) -> Option<Vec<Arc<ExecutedBlock>>> {
        let mut blocks = Vec::new();
        while digest != *head_digest {
            let executed = self.pending.get_execution(&digest)?;
            digest = executed.block.header.parent;
            blocks.push(executed);
        }
        blocks.reverse();
        Some(blocks)
    }

    fn execute_once(
        &self,
        branch: &Branch,
        block: &Block,
    ) -> Result<Arc<ExecutedBlock>, LedgerError> {
        if let Some(executed) = self.pending.get_execution(&block.header.compute_digest()) {
            return Ok(executed);
        }
        let executed = branch.execute_child(&self.replica.membership.genesis, block)?;
        self.pending.insert_execution(executed.clone());
        Ok(executed)
    }

    /// Executes `block` on its `ancestry`. Never returns if the local state cannot decide.
    async fn check_rules(
        &self,
        context: &impl Runtime,
        block: Arc<Block>,
        ancestry: impl Ancestry<ConsensusBlock>,
    ) -> Result<(), LedgerError> {
        let (height, parent_digest) = (block.header.height, block.header.parent);
        let Some(branch) = self.build_branch(context, parent_digest, ancestry).await else {
            return pending().await;
        };
        let application = self.clone();
        match run_blocking(context, move || application.execute_once(&branch, &block)).await {
            Err(LedgerError::Read(error)) => {
                (self.replica.chain).report_failure(describe_divergence(height, &error));
                pending().await
            }
            result => result.map(drop),
        }
    }

    /// Builds a block on `branch` once one is due, or returns `None` when the proposal window ends.
    async fn build_block_when_due(
        &self,
        context: &impl Runtime,
        view: &ViewContext,
        branch: Branch,
    ) -> Option<ExecutedBlock> {
        let (source, timeouts) = (&self.replica.source, &self.replica.timeouts);
        let window_end = context.current()
            + match branch.get_state().header.chain {
                ChainId::Root => timeouts.root_proposal_window,
                _ => timeouts.proposal_window,
            };
        let parent = Arc::new(Parent {
            state: Arc::new(branch.get_state().clone()),
            unfinalized_blocks: (branch.blocks.iter())
                .map(|executed| Arc::new(executed.block.clone()))
                .collect(),
        });
        let status = ParentStatus::new(&branch, view);
        let accepts_entries = branch.blocks.len() < MAX_UNFINALIZED_BLOCK_COUNT;
        let parent_timestamp_ms = parent.state.header.context.timestamp_ms;
        let parent_time = UNIX_EPOCH + Duration::from_millis(parent_timestamp_ms);
        // A leader whose clock is ahead must not delay the next block with entries.
        let mut entries_time = parent_time.min(context.current());
        let get_delay = |backlog| get_block_delay(status, backlog, timeouts);
        let mandatory_time = parent_time + get_delay(Backlog::Empty);
        loop {
            let changed = source.get_change_signal().notified();
            let backlog = match accepts_entries {
                true => source.get_backlog(&parent),
                false => Backlog::Empty,
            };
            let due_time = mandatory_time.min(entries_time + get_delay(backlog));
            let now = context.current();
            if due_time <= now {
                let block_context = self.create_block_context(context, view, parent_timestamp_ms);
                let (replica, branch) = (self.replica.clone(), branch.clone());
                let parent = accepts_entries.then(|| parent.clone());
                let build = move || build_block(&replica, &branch, parent, block_context);
                let is_mandatory = mandatory_time <= now;
                match run_blocking(context, build).await {
                    Ok(executed) if is_mandatory || has_entries(&executed.block) => {
                        return Some(executed);
                    }
                    // The ledger rejected the whole backlog, or it is too small for an early seal.
                    Ok(_) | Err(LedgerError::SealNotDue { .. }) if !is_mandatory => {
                        entries_time = context.current();
                        continue;
                    }
                    result => {
                        tracing::warn!(error = ?result.err(), "cannot build a block");
                        return None;
                    }
                }
            }
            if now >= window_end {
                return None;
            }
            select! {
                _ = changed => {},
                _ = context.sleep_until(due_time.min(window_end)) => {},
            }
        }
    }

    fn create_block_context(
        &self,
        context: &impl Runtime,
        view: &ViewContext,
        parent_timestamp_ms: u64,
    ) -> BlockContext {
        BlockContext {
            timestamp_ms: get_time_ms(context).max(parent_timestamp_ms + 1),
            committee_version: view.round.epoch().get(),
            view: view.round.view().get(),
            parent_view: view.parent.0.get(),
            leader_index: self.replica.membership.local_peer.index,
        }
    }
}

/// Builds a child of `branch`, with entries if there is a `parent` to pass to the source.
fn build_block(
    replica: &Replica,
    branch: &Branch,
    parent: Option<Arc<Parent>>,
    block_context: BlockContext,
) -> Result<ExecutedBlock, LedgerError> {
    let genesis = &replica.membership.genesis;
    let mut builder = BlockBuilder::new(genesis, branch.get_state(), branch, block_context)?;
    if let Some(parent) = parent {
        let header = &parent.state.header;
        let elapsed =
            Duration::from_millis(block_context.timestamp_ms - header.context.timestamp_ms);
        let parent_size = match branch.blocks.last() {
            Some(executed) => get_encoded_size(&executed.block),
            None => branch.head.block_size,
        };
        builder.limit_entries_size(get_size_limit(
            header.chain,
            parent_size,
            elapsed,
            &replica.timeouts,
        ));
        replica.source.fill_block(&parent, &mut builder);
    }
    builder.finish()
}

fn has_entries(block: &Block) -> bool {
    match &block.body {
        Body::Shard(body) => body.mint.is_some() || !body.transactions.is_empty(),
        Body::Zone(reports) => !reports.is_empty(),
        Body::Root(body) => !body.reports.is_empty(),
        Body::Pruned(_) => false,
    }
}

impl<E: Runtime> Application<E> for LedgerApplication {
    type SigningScheme = Scheme;
    type Context = ViewContext;
    type Block = ConsensusBlock;
    type Input = ();

    /// Returning `None` nullifies the view at once, without a wait for the leader timeout.
    async fn propose(
        &mut self,
        (context, view): (E, ViewContext),
        ancestry: impl Ancestry<ConsensusBlock>,
        (): (),
    ) -> Option<Digested<ConsensusBlock>> {
        let parent_digest = Digest(view.parent.1.0);
        let branch = self.build_branch(&context, parent_digest, ancestry).await?;
        let executed = self.build_block_when_due(&context, &view, branch).await?;
        let block = Arc::new(executed.block.clone());
        self.pending.insert_execution(Arc::new(executed));
        let committee = &self.replica.membership.committee_keys;
        Some(ConsensusBlock::new(block, committee).into_digested())
    }

    /// All honest nodes must reach one verdict, so a node that cannot decide never answers.
    async fn verify(
        &mut self,
        (context, _): (E, ViewContext),
        mut ancestry: impl Ancestry<ConsensusBlock>,
    ) -> bool {
        let Some(block) = ancestry.next().await else {
            return pending().await;
        };
        let block = block.inner().block.clone();
        let (height, leader_index) = (block.header.height, block.header.context.leader_index);
        let check_rules = self.check_rules(&context, block.clone(), ancestry);
        let check_rules = check_rules.map_err(|error| error.to_string());
        let check_proofs = async {
            let is_valid = self.replica.source.verify_block(block.clone()).await;
            (is_valid.then_some(())).ok_or_else(|| "a proof or signature is invalid".to_owned())
        };
        let result = futures::future::try_join(check_rules, check_proofs).await;
        if let Err(cause) = &result {
            tracing::warn!(height, leader_index, cause, "rejected a proposed block");
        }
        result.is_ok()
    }
}

#[cfg(test)]
mod tests;
