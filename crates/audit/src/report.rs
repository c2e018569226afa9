//! The result of an audit.

use serde::Serialize;
use shardnote_ledger::LedgerError;
use shardnote_proof::VerifyError;
use shardnote_protocol::{
    amount::Amount, chain::ChainId, recovery::RecoveryRecord, transaction::TransactionId,
};

/// What an audit verified and found.
#[derive(Clone, Debug)]
pub struct AuditReport {
    /// All clear balances plus the private pool.
    pub supply: Amount,
    /// The part of `supply` that is in clear balances.
    pub clear_total: Amount,
    pub transaction_count: u64,
    /// If not, the totals of the other shards are those that the root recorded.
    pub covers_all_shards: bool,
    pub chains: Vec<ChainReport>,
    pub violations: Vec<Violation>,
    pub stale_chains: Vec<StaleChain>,
    /// Rule RESTART-1: each may have undone payments that no other chain had recorded.
    pub recovery_records: Vec<RecoveryRecord>,
}

/// The valid prefix of one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ChainReport {
    pub chain: ChainId,
    pub height: u64,
    pub timestamp_ms: u64,
    pub transaction_count: u64,
    /// The blocks that were checked without their reports or mint (rule PRUNE-3).
    pub pruned_block_count: u64,
}

/// Evidence that a committee certified something invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("chain={chain} certified an invalid block at height={height}: {cause}")]
    InvalidBlock {
        chain: ChainId,
        height: u64,
        cause: LedgerError,
    },
    #[error("chain={chain} certified the invalid transaction {id} at height={height}: {cause}")]
    InvalidTransaction {
        chain: ChainId,
        height: u64,
        id: TransactionId,
        cause: VerifyError,
    },
    /// If the citing block is pruned, the fault may instead be that of `citing_chain`.
    #[error(
        "chain={citing_chain} recorded a block at height={height} of chain={chain} that is not in that chain"
    )]
    Fork {
        chain: ChainId,
        height: u64,
        citing_chain: ChainId,
    },
    #[error("GEN-3: the genesis pins a wrong hash of the opening entries of chain={chain}")]
    Checkpoint { chain: ChainId },
    #[error(transparent)]
    Supply(LedgerError),
}

/// A chain of which only a prefix could be downloaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "chain={chain} was verified only up to height={height}, from age_ms={age_ms} before the audit; {cause}"
)]
pub struct StaleChain {
    pub chain: ChainId,
    pub height: u64,
    pub age_ms: u64,
    /// The last answer of each gateway, or why the last block is not recent.
    pub cause: String,
}

impl AuditReport {
    /// Tells whether every audited chain is valid and was verified up to the audit's start.
    pub fn is_ok(&self) -> bool {
        self.violations.is_empty() && self.stale_chains.is_empty()
    }
}
