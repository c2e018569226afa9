//! Withholds the notarize vote from a block whose timestamp disagrees with the local clock, that cites
//! a certificate of a committee that this node knows to be replaced, or that breaks rule LOG-7. Logs
//! every other block, so that the sync of the notarize vote makes it durable.
//!
//! `Deferred` runs the application's checks during certification, where all honest nodes must agree,
//! however late they are. Checks against local knowledge therefore belong before the notarize vote. A
//! notarized block has passed them on at least four honest nodes.

use super::{
    Digest, MarshalMailbox, ViewContext,
    pacing::{get_required_backoff, has_entries},
    pending::PendingBlocks,
};
use crate::{
    replica::Replica,
    runtime::{Runtime, get_time_ms},
};
use commonware_consensus::{
    Automaton, CertifiableAutomaton, marshal::core::DigestFallback, types::Round,
};
use commonware_macros::select;
use commonware_utils::channel::oneshot;
use shardnote_protocol::block::Block;
use std::{sync::Arc, time::Duration};

pub(super) struct TimestampCheck<E, A> {
    pub context: Arc<E>,
    pub automaton: A,
    pub marshal: MarshalMailbox,
    pub replica: Arc<Replica>,
    pub pending: Arc<PendingBlocks>,
}

impl<E, A: Clone> Clone for TimestampCheck<E, A> {
    fn clone(&self) -> Self {
        Self {
            context: self.context.clone(),
            automaton: self.automaton.clone(),
            marshal: self.marshal.clone(),
            replica: self.replica.clone(),
            pending: self.pending.clone(),
        }
    }
}

impl<E: Runtime, A: Automaton<Context = ViewContext, Digest = Digest>> TimestampCheck<E, A> {
    /// Returns whether to vote for the block with `digest`, or `None` if consensus is stopping.
    async fn check_proposal(&mut self, view: ViewContext, digest: Digest) -> Option<bool> {
        let subscribe = || (self.marshal).subscribe_by_digest(digest, DigestFallback::Wait);
        // Rule LOG-7. `Deferred` would keep the block in marshal's memory, and its execution would log it.
        if !self.replica.allows_entries(view.round.view().get())
            && has_entries(&subscribe().await.ok()?.inner().block)
        {
            return Some(false);
        }
        let (block, verdict) = (subscribe(), self.automaton.verify(view, digest).await);
        let (block, is_valid) = futures::future::try_join(block, verdict).await.ok()?;
        let block = &block.inner().block;
        let may_vote =
            is_valid && check_block(&*self.context, &self.replica, &self.pending, block).await;
        if may_vote {
            self.replica.log.add_block(block);
        }
        Some(may_vote)
    }
}

/// Compares `block` with the node's clock and its knowledge of committees.
pub(super) async fn check_block(
    context: &impl Runtime,
    replica: &Replica,
    pending: &PendingBlocks,
    block: &Block,
) -> bool {
    let (proposed, timeouts) = (block.header.context, replica.timeouts());
    (replica.metrics.received).observe_since(proposed.timestamp_ms);
    let now_ms = get_time_ms(context);
    let (head_height, parent_ms) = {
        let (parent, head) = (
            pending.get_execution(&block.header.parent),
            replica.chain.head(),
        );
        let parent_context = (parent.map(|parent| parent.block.header.context))
            .or((head.digest == block.header.parent).then_some(head.state.header.context));
        (
            head.height(),
            parent_context.map(|context| context.timestamp_ms),
        )
    };
    // It is `None` for a correction, and after a parent that this node has not executed.
    let interval = (parent_ms.filter(|time_ms| *time_ms < proposed.timestamp_ms))
        .map(|time_ms| Duration::from_millis(proposed.timestamp_ms - time_ms));
    if !timeouts.is_timestamp_current(proposed.timestamp_ms, now_ms, interval.is_some()) {
        tracing::warn!(
            proposed.timestamp_ms,
            proposed.leader_index,
            now_ms,
            "BLOCK-2: the proposed timestamp is too far from the local clock"
        );
        return false;
    }
    let unfinalized_count = block.header.height.saturating_sub(head_height + 1) as usize;
    if interval.is_some_and(|time| time < get_required_backoff(unfinalized_count, &timeouts)) {
        tracing::warn!(
            proposed.leader_index,
            unfinalized_count,
            "LOG-7: the proposal follows its parent too soon"
        );
        return false;
    }
    let delay = timeouts.get_vote_delay(proposed.timestamp_ms, now_ms);
    if !delay.is_zero() {
        context.sleep(delay).await;
    }
    let mut proofs = block.body.list_cited_proofs().into_iter();
    let signers = proofs.try_for_each(|proof| replica.committees.check_cited_signers(proof));
    if let Err(error) = &signers {
        tracing::warn!(proposed.leader_index, %error, "the proposal cites a replaced committee");
    }
    signers.is_ok()
}

#[allow(clippy::async_yields_async)]
impl<E: Runtime, A: Automaton<Context = ViewContext, Digest = Digest>> Automaton
    for TimestampCheck<E, A>
{
    type Context = ViewContext;
    type Digest = Digest;

    async fn propose(&mut self, view: ViewContext) -> oneshot::Receiver<Digest> {
        self.automaton.propose(view).await
    }

    async fn verify(&mut self, view: ViewContext, digest: Digest) -> oneshot::Receiver<bool> {
        let (mut sender, receiver) = oneshot::channel();
        let mut check = self.clone();
        (self.context.child("timestamp_check")).spawn(move |_| async move {
            let verdict = select! {
                _ = sender.closed() => None,
                verdict = check.check_proposal(view, digest) => verdict,
            };
            if let Some(may_vote) = verdict {
                sender.send(may_vote).ok();
            }
        });
        receiver
    }
}

#[allow(clippy::async_yields_async)]
impl<E: Runtime, A: CertifiableAutomaton<Context = ViewContext, Digest = Digest>>
    CertifiableAutomaton for TimestampCheck<E, A>
{
    async fn certify(&mut self, round: Round, digest: Digest) -> oneshot::Receiver<bool> {
        self.automaton.certify(round, digest).await
    }
}
