//! Lets the root decide a batch without waiting for a zone block (rule REPORT-6).
//!
//! - **A zone node has checked and synced a batch.** It signs the statement, and sends that to every root node.
//! - **A root node has 7 equal votes.** It verifies them, and each later one, so that no view has to.
//! - **A seal is due.** It takes the zone blocks that have undecided batches, and then the statements.
//!
//! Nothing is repeated or pulled. A batch without 7 votes reaches the root in its zone block.

#[cfg(test)]
mod experiment;
mod pool;
mod signer;
#[cfg(test)]
mod tests;

pub(super) use pool::{StatementPool, WaitingStatement};
pub(super) use signer::StatementSigner;
#[cfg(feature = "test-support")]
pub(crate) use signer::send_statements;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{key_change::ChangeId, signature::Signature, statement::ShardStatement};

/// The most votes in one message.
const MAX_VOTE_COUNT: usize = 64;

/// One seat's signature of a statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StatementVote {
    pub statement: ShardStatement,
    /// The zone's last key change in effect.
    pub last_change: Option<ChangeId>,
    pub signature: Signature,
}
