//! The result of an audit.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_ledger::LedgerError;
use shardnote_proof::VerifyError;
use shardnote_protocol::{
    amount::Amount, chain::ChainId, header::ShardStatus, recovery::RecoveryRecord,
    transaction::TransactionId,
};

use crate::{Context, chain::ChainProgress};

/// How far the chains may be ahead of the auditor's clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(600);

/// What an audit verified and found.
#[derive(Clone, Debug)]
pub struct AuditReport {
    /// All clear balances plus the private pool.
    pub supply: Amount,
    /// The part of `supply` that is in clear balances.
    pub clear_total: Amount,
    pub transaction_count: u64,
    /// The part of `transaction_count` that the store did not cover at the start.
    pub new_transaction_count: u64,
    /// If not, the totals of the other shards are those that the root recorded.
    pub covers_all_shards: bool,
    pub chains: Vec<ChainReport>,
    pub violations: Vec<Violation>,
    pub stale_chains: Vec<StaleChain>,
    /// Rule RESTART-1: each may have undone payments that no other chain had recorded.
    pub recovery_records: Vec<AppliedRecord>,
}

/// A recovery record in its chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppliedRecord {
    pub record: RecoveryRecord,
    /// Whatever the chain had saved after this time, and before it stopped, is undone.
    pub base_timestamp_ms: u64,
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
    "chain={chain} was verified only up to height={height}, dated age_ms={age_ms} ago; {cause}"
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

/// Combines the progress of `chains` with the `conflicts` between them.
pub(crate) fn build_report(
    context: &Context<'_>,
    chains: &BTreeMap<ChainId, ChainProgress>,
    conflicts: Vec<Violation>,
) -> AuditReport {
    let mut violations =
        Vec::from_iter(chains.values().filter_map(|chain| chain.violation.clone()));
    violations.extend(conflicts);
    let covers_all_shards = (context.genesis.list_chains()).all(|chain| context.is_selected(chain));
    let is_executed = |(chain, height)| {
        (chains.get(&chain)).is_none_or(|cited: &ChainProgress| cited.header().height >= height)
    };
    let mut cited_heights = chains.values().flat_map(ChainProgress::list_cited_heights);
    let is_consistent_cut = covers_all_shards && cited_heights.all(is_executed);

    let root_statuses = chains[&ChainId::Root].verified.state.shard_statuses();
    let get_newest_status = |recorded: &ShardStatus| {
        let shard = chains.get(&ChainId::Shard(recorded.shard));
        (shard.and_then(|shard| shard.header().shard_status())).unwrap_or(*recorded)
    };
    let statuses = Vec::from_iter(root_statuses.iter().map(get_newest_status));
    let sum_pool = |statuses: &[ShardStatus]| -> i128 {
        (statuses.iter().map(|shard| i128::from(shard.net_shielded))).sum()
    };
    // Off a consistent cut, money may have left the pool on one shard before it entered on another.
    // The statuses in a root block are always such a cut.
    let pool = sum_pool(if is_consistent_cut {
        &statuses
    } else {
        root_statuses
    });
    if pool < 0 && violations.is_empty() {
        violations.push(Violation::Supply(LedgerError::NegativePool { pool }));
    }
    let clear_total: i128 = (statuses.iter().map(|shard| i128::from(shard.clear_total))).sum();
    let verified_chains = || chains.values().map(|chain| &chain.verified);
    AuditReport {
        // Rule SUPPLY-2 holds for each executed block, so the sum fits.
        supply: Amount((clear_total + sum_pool(&statuses)) as u64),
        clear_total: Amount(u64::try_from(clear_total).unwrap_or(u64::MAX)),
        transaction_count: verified_chains().map(|chain| chain.transaction_count).sum(),
        new_transaction_count: chains
            .values()
            .map(|chain| chain.new_transaction_count)
            .sum(),
        covers_all_shards,
        chains: Vec::from_iter(verified_chains().map(|chain| ChainReport {
            chain: chain.state.header.chain,
            height: chain.state.header.height,
            timestamp_ms: chain.state.header.context.timestamp_ms,
            transaction_count: chain.transaction_count,
            pruned_block_count: chain.pruned_block_count,
        })),
        violations,
        stale_chains: (chains
            .values()
            .filter_map(|chain| find_staleness(context, chain)))
        .collect(),
        recovery_records: verified_chains()
            .flat_map(|chain| chain.recovery_records.clone())
            .collect(),
    }
}

fn find_staleness(context: &Context<'_>, progress: &ChainProgress) -> Option<StaleChain> {
    let (options, header) = (context.options, progress.header());
    let current_ms = match context.is_following {
        true => (options.get_time_ms)(),
        false => options.start_timestamp_ms,
    };
    let age_ms = current_ms.saturating_sub(header.context.timestamp_ms);
    let is_stale = match context.is_following {
        true => u128::from(age_ms) > options.stall_timeout.as_millis(),
        false => progress.download_failure.is_some(),
    };
    let lead_ms = progress.compute_lead_ms(options);
    let cause = match &progress.download_failure {
        _ if progress.violation.is_some() => return None,
        Some(answers) if is_stale => {
            format!("the chain has stalled or every gateway is stale: {answers}")
        }
        None if is_stale => "the audit is catching up".to_owned(),
        // The block may be of any age, so a gateway could be hiding later ones.
        _ if u128::from(lead_ms) > MAX_CLOCK_ERROR.as_millis() => format!(
            "that block is dated lead_ms={lead_ms} ahead of the auditor's clock, so it does not show that the chain is current"
        ),
        _ => return None,
    };
    Some(StaleChain {
        chain: header.chain,
        height: header.height,
        age_ms,
        cause,
    })
}
