//! Re-verifies a network from its genesis, without any key and without trusting a gateway.
//!
//! Every chain is downloaded, and executed on a thread of its own, until it has a block from the
//! audit's start time. Blocks cite blocks of other chains, in reports and mints, so chains are then
//! extended until every cited block has been executed too. Citations point backwards in time, so
//! this ends, at a causally consistent cut. `docs/audit.md` lists the checks.

mod chain;
mod report;
mod source;
mod workspace;

use std::{collections::BTreeMap, thread, time::Duration};

use shardnote_ledger::LedgerError;
use shardnote_proof::{KeyError, Verifier};
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    header::ShardStatus,
};
use shardnote_store::{Store, StoreError};

use crate::{chain::ChainAudit, source::Downloader, workspace::Workspace};
pub use report::{AuditReport, ChainReport, StaleChain, Violation};
pub use source::{BlockSource, GatewaySource};

/// What to audit.
pub struct AuditOptions<'a> {
    /// The shards to audit, with their zones and the root. Empty means all.
    pub shards: &'a [ShardId],
    /// Each chain must have a certified block from this time or later, normally the current time.
    pub start_timestamp_ms: u64,
    /// Whether each chain is also verified up to its newest block. Otherwise the blocks after
    /// `start_timestamp_ms` are only searched for corrections of earlier timestamps (rule BLOCK-2).
    pub covers_tips: bool,
    /// Returns the current Unix time in milliseconds, which decides how young a pruned block may be.
    pub get_time_ms: &'a (dyn Fn() -> u64 + Sync),
    /// How long to wait for the next block of a chain before it counts as stale.
    pub stall_timeout: Duration,
    /// Receives the block count and the transaction count of each verified run of blocks.
    pub report_progress: &'a (dyn Fn(u64, u64) + Sync),
}

/// Why the audit could not reach a verdict.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("shard={shard} does not exist: the network has shard_count={shard_count}")]
    UnknownShard { shard: ShardId, shard_count: usize },
    #[error("the network file lists no usable gateway")]
    NoSource,
    #[error(
        "until_ms={until_ms} is not after genesis_timestamp_ms={genesis_timestamp_ms}, so the audit would cover no block; both are Unix times in milliseconds"
    )]
    EmptyPeriod {
        until_ms: u64,
        genesis_timestamp_ms: u64,
    },
    #[error("a verifying key of the genesis is invalid: {0}")]
    VerifyingKey(#[from] KeyError),
    #[error("the audit's store failed: {0}")]
    Store(#[from] StoreError),
    #[error(transparent)]
    Read(#[from] shardnote_ledger::ReadError),
}

/// What the audits of all chains share.
struct Context<'a> {
    genesis: &'a Genesis,
    options: &'a AuditOptions<'a>,
    verifier: Verifier,
    workspace: Workspace<'a>,
}

/// Audits the network of `committees`. `store` must be empty and receives the state of all chains.
pub fn audit_network(
    committees: &CommitteeTracker,
    sources: &[&dyn BlockSource],
    store: &dyn Store,
    options: &AuditOptions<'_>,
) -> Result<AuditReport, AuditError> {
    if sources.is_empty() {
        return Err(AuditError::NoSource);
    }
    let genesis = committees.genesis();
    let chains = select_chains(genesis, options.shards)?;
    if options.start_timestamp_ms <= genesis.timestamp_ms {
        return Err(AuditError::EmptyPeriod {
            until_ms: options.start_timestamp_ms,
            genesis_timestamp_ms: genesis.timestamp_ms,
        });
    }
    let context = Context {
        genesis,
        options,
        verifier: Verifier::new(genesis)?,
        workspace: Workspace(store),
    };
    let mut audits = Vec::new();
    for (index, &chain) in chains.iter().enumerate() {
        let downloader = Downloader::new(committees, chain, sources, index, options.get_time_ms);
        audits.push(ChainAudit::new(&context, chain, downloader)?);
    }
    extend_to_consistent_cut(&mut audits)?;

    let mut violations: Vec<_> = (audits.iter())
        .filter_map(|audit| audit.get_violation().cloned())
        .collect();
    violations.extend(context.workspace.list_conflicting_citations()?);
    let stale_chains: Vec<_> = audits
        .iter()
        .filter_map(ChainAudit::get_staleness)
        .collect();
    let statuses = collect_shard_statuses(&audits);
    let clear_total: i128 = statuses
        .iter()
        .map(|shard| i128::from(shard.clear_total))
        .sum();
    let pool: i128 = statuses
        .iter()
        .map(|shard| i128::from(shard.net_shielded))
        .sum();
    let covers_all_shards = chains.len() == genesis.list_chains().count();
    // Off a consistent cut, money may have left the pool on one shard before it entered on another.
    if pool < 0 && covers_all_shards && violations.is_empty() && stale_chains.is_empty() {
        violations.push(Violation::Supply(LedgerError::NegativePool { pool }));
    }
    let chains: Vec<_> = audits.iter().map(ChainAudit::build_report).collect();
    Ok(AuditReport {
        // Rule SUPPLY-2 holds for each executed block, so the sum fits.
        supply: Amount((clear_total + pool) as u64),
        clear_total: Amount(u64::try_from(clear_total).unwrap_or(u64::MAX)),
        transaction_count: chains.iter().map(|chain| chain.transaction_count).sum(),
        covers_all_shards,
        chains,
        violations,
        stale_chains,
        recovery_records: (audits.into_iter().flat_map(|audit| audit.recovery_records)).collect(),
    })
}

fn select_chains(genesis: &Genesis, shards: &[ShardId]) -> Result<Vec<ChainId>, AuditError> {
    let mut selected = vec![ChainId::Root];
    for &shard in shards {
        let shard_count = genesis.shards.len();
        let zone = (genesis.get_parent(ChainId::Shard(shard)))
            .ok_or(AuditError::UnknownShard { shard, shard_count })?;
        selected.extend([zone, ChainId::Shard(shard)]);
    }
    let is_selected = |chain: &ChainId| shards.is_empty() || selected.contains(chain);
    Ok(genesis.list_chains().filter(is_selected).collect())
}

/// Extends all chains in parallel until no executed block cites a later one.
fn extend_to_consistent_cut(audits: &mut [ChainAudit<'_>]) -> Result<(), AuditError> {
    let mut cited_heights = BTreeMap::new();
    loop {
        thread::scope(|scope| {
            let threads: Vec<_> = (audits.iter_mut())
                .map(|audit| {
                    let cited_height = cited_heights.get(&audit.chain).copied().unwrap_or(0);
                    scope.spawn(move || audit.extend_to(cited_height))
                })
                .collect();
            (threads.into_iter())
                .try_for_each(|thread| thread.join().expect("the audit of a chain does not panic"))
        })?;
        let previous_heights = cited_heights.clone();
        for (&chain, &height) in audits.iter().flat_map(|audit| &audit.cited_heights) {
            let cited_height = cited_heights.entry(chain).or_default();
            *cited_height = height.max(*cited_height);
        }
        if cited_heights == previous_heights {
            return Ok(());
        }
    }
}

/// Returns each shard's status from its own chain, or from the root's if it was not audited.
fn collect_shard_statuses(audits: &[ChainAudit<'_>]) -> Vec<ShardStatus> {
    let mut statuses = audits[0].state.shard_statuses().to_vec();
    for status in audits
        .iter()
        .filter_map(|audit| audit.state.header.shard_status())
    {
        statuses[usize::from(status.shard.0)] = status;
    }
    statuses
}
