//! Withholds the notarize vote from a block whose timestamp disagrees with the local clock, or that
//! cites a certificate of a committee that this node knows to be replaced. Logs every other block, so
//! that the sync of the notarize vote makes it durable.
//!
//! `Deferred` runs the application's checks during certification, where all honest nodes must agree,
//! however late they are. Checks against local knowledge therefore belong before the notarize vote. A
//! notarized block has passed them on at least four honest nodes.

use super::{Digest, MarshalMailbox, ViewContext, pending::PendingBlocks};
use crate::{
    membership::get_leader_index,
    replica::Replica,
    runtime::{Runtime, get_time_ms},
};
use commonware_consensus::{
    Automaton, CertifiableAutomaton, marshal::core::DigestFallback, types::Round,
};
use commonware_macros::select;
use commonware_utils::channel::oneshot;
use shardnote_protocol::{block::Block, chain::ChainId, recovery::RecoveryEntry};
use std::sync::Arc;

/// Returns whether the node votes to notarize `block`, and logs it if so. `is_valid` is the result of
/// the checks of `Deferred`.
pub(super) async fn decide_notarize_vote(
    context: &impl Runtime,
    replica: &Replica,
    pending: &PendingBlocks,
    block: &Block,
    is_valid: bool,
) -> bool {
    let timeouts = replica.timeouts();
    let proposed = block.header.context;
    let now_ms = get_time_ms(context);
    let parent = pending.find_branch(replica.chain.head(), block.header.parent);
    let parent_ms = parent.map(|branch| branch.state().header.context.timestamp_ms);
    let follows_parent = parent_ms.is_some_and(|time_ms| time_ms < proposed.timestamp_ms);
    let delay = timeouts.get_vote_delay(proposed.timestamp_ms, now_ms);
    let is_current = timeouts.is_timestamp_current(proposed.timestamp_ms, now_ms, follows_parent);
    if is_valid {
        replica
            .chain
            .lock_participation()
            .record_timestamp_check(block.header.height, is_current);
    }
    if !is_current {
        tracing::warn!(
            proposed.timestamp_ms,
            proposed.leader_index,
            now_ms,
            "BLOCK-2: the proposed timestamp is too far from the local clock"
        );
    }
    if is_current && !delay.is_zero() {
        context.sleep(delay).await;
    }
    let mut proofs = block.body.list_cited_proofs().into_iter();
    let signers = proofs.try_for_each(|proof| {
        replica
            .committees
            .check_cited_signers(proof, block.header.version)
    });
    let signers = signers.and_then(|()| match block.header.recovery_entry() {
        Some(RecoveryEntry::Accepted(signed)) => signed.verify(&replica.committees),
        _ => Ok(()),
    });
    if let Err(error) = &signers {
        tracing::warn!(proposed.leader_index, %error, "the proposal cites a replaced committee");
    }
    let approvals = (block.header.recorded_configuration()).map_or(Ok(()), |approved| {
        replica.check_approvals(approved, &block.header, proposed.timestamp_ms)
    });
    if let Err(error) = &approvals {
        tracing::warn!(proposed.leader_index, %error, "refused a proposed configuration");
    }
    // Rule RESTART-1: only the signers of a record certify its block, and they do so outside consensus.
    let has_own_record = matches!(block.header.recovery_entry(), Some(RecoveryEntry::Own(_)));
    if has_own_record {
        tracing::warn!(
            proposed.leader_index,
            "RESTART-1: refused a proposal that applies a record"
        );
    }
    let may_vote =
        is_valid && is_current && !has_own_record && signers.is_ok() && approvals.is_ok();
    if may_vote {
        // Rule CONFIG-4. Members that vote to finalize a block cannot end its view, so the others must
        // be able to execute it.
        if let ChainId::Zone(_) = block.header.chain {
            let (genesis, number) = (
                &replica.membership.genesis,
                block.header.configuration_number(),
            );
            (replica.chain.configurations())
                .wait_for_number(genesis, number)
                .await;
        }
        replica.log.add_block(block);
    }
    may_vote
}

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
        let block = (self.marshal).subscribe_by_digest(digest, DigestFallback::Wait);
        let verdict = self.automaton.verify(view, digest).await;
        let (mut sender, receiver) = oneshot::channel();
        let (replica, pending) = (self.replica.clone(), self.pending.clone());
        let context = self.context.child("timestamp_check");
        context.spawn(move |context| async move {
            let results = select! {
                _ = sender.closed() => return,
                results = futures::future::join(block, verdict) => results,
            };
            let (Ok(block), Ok(is_valid)) = results else {
                return;
            };
            let block = &block.inner().block;
            let may_vote =
                decide_notarize_vote(&context, &replica, &pending, block, is_valid).await;
            sender.send(may_vote).ok();
        });
        receiver
    }
}

#[allow(clippy::async_yields_async)]
impl<E: Runtime, A: CertifiableAutomaton<Context = ViewContext, Digest = Digest>>
    CertifiableAutomaton for TimestampCheck<E, A>
{
    /// Rule REPORT-5, for a zone leader's own block. `Deferred` verifies only those of the others.
    async fn certify(&mut self, round: Round, digest: Digest) -> oneshot::Receiver<bool> {
        let verdict = self.automaton.certify(round, digest).await;
        let membership = &self.replica.membership;
        let leader_index = get_leader_index(membership.committee_version, round.view().get());
        let local_peer = membership.local_peer;
        if !matches!(local_peer.chain, ChainId::Zone(_)) || leader_index != local_peer.index {
            return verdict;
        }
        let block = (self.marshal).subscribe_by_digest(digest, DigestFallback::Wait);
        let (mut sender, receiver) = oneshot::channel();
        let batches = self.replica.batches.clone();
        (self.context.child("output_check")).spawn(move |context| async move {
            let sync_outputs = async {
                let is_valid = verdict.await.ok()?;
                if is_valid {
                    let block = block.await.ok()?;
                    (batches.wait_until_synced(&context, &block.inner().block)).await;
                }
                Some(is_valid)
            };
            let is_valid = select! {
                _ = sender.closed() => return,
                is_valid = sync_outputs => is_valid,
            };
            if let Some(is_valid) = is_valid {
                sender.send(is_valid).ok();
            }
        });
        receiver
    }
}
