//! The zone's side: signs the statements whose outputs the batch store has synced.

use super::{MAX_VOTE_COUNT, StatementVote};
use crate::{
    BatchStore, PeerId, delivery::message::Message, membership::Membership,
    transport::ChannelSender,
};
use commonware_runtime::telemetry::metrics::Counter;
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    genesis::COMMITTEE_SIZE,
    key_change::ChangeId,
    statement::{ShardStatement, create_approval},
};
use std::sync::Arc;

pub(in crate::delivery) struct StatementSigner {
    pub membership: Arc<Membership>,
    pub committees: Arc<CommitteeTracker>,
    pub batches: Arc<BatchStore>,
    pub sender: ChannelSender,
    pub counter: Counter,
}

/// Signs `statements` under the zone's keys after `last_change`, and sends them to all root nodes.
pub(crate) fn send_statements(
    membership: &Membership,
    last_change: Option<ChangeId>,
    sender: &ChannelSender,
    statements: &[ShardStatement],
) {
    let (zone, chain) = (membership.local_peer.chain, ChainId::Root);
    let recipients = Vec::from_iter((0..COMMITTEE_SIZE as u8).map(|index| PeerId { chain, index }));
    let approval = create_approval(&membership.genesis, zone, last_change);
    let sign_statement = |&statement: &ShardStatement| StatementVote {
        signature: membership.sign_finalize_vote(&approval, &statement.compute_digest()),
        statement,
        last_change,
    };
    for statements in statements.chunks(MAX_VOTE_COUNT) {
        let votes = statements.iter().map(sign_statement).collect();
        Message::Statements(votes).send(sender, &recipients);
    }
}

impl StatementSigner {
    pub async fn run(self) {
        loop {
            let statements = self.batches.take_statements().await;
            let last_change =
                (self.committees).get_effective_change(self.membership.local_peer.chain);
            send_statements(&self.membership, last_change, &self.sender, &statements);
            self.counter.inc_by(statements.len() as u64);
        }
    }
}
