//! Every reason for which a node answers `Overloaded`.

use super::{INVALID_PROOF_BUDGET, stage::Tier};
use shardnote_api::SubmitError;
use shardnote_protocol::transaction::TrafficClass;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(in crate::mempool) enum Refusal {
    #[error(
        "the transaction would settle late behind a backlog of size={size}, with limit={limit}"
    )]
    Backlog {
        tier: Tier,
        size: usize,
        limit: usize,
    },
    #[error("limit={limit} transactions of class={class:?} are waiting for a block")]
    PoolSize { class: TrafficClass, limit: usize },
    #[error("limit={limit} transactions of this sender are waiting for verification")]
    VerificationQueue { limit: usize },
    #[error("this sender has sent more than {INVALID_PROOF_BUDGET} invalid proofs per epoch")]
    InvalidProofBudget,
    #[error("the debit cannot execute yet, and too many debits precede it or wait with it")]
    WaitingDebits,
}

impl Refusal {
    /// Returns the name in metrics, logs and replies.
    pub fn limit_name(self) -> &'static str {
        match self {
            Self::Backlog { tier, .. } => match tier {
                Tier::Shard => "shard_backlog",
                Tier::Zone => "zone_backlog",
                Tier::Root => "root_backlog",
            },
            Self::PoolSize { class, .. } => match class {
                TrafficClass::Retail => "pool_size",
                TrafficClass::Bulk => "bulk_pool_size",
            },
            Self::VerificationQueue { .. } => "verification_queue",
            Self::InvalidProofBudget => SubmitError::BUDGET_LIMIT_NAME,
            Self::WaitingDebits => "waiting_debits",
        }
    }
}
