//! Re-verifies a network from its genesis, without any key and without trusting a gateway.
//!
//! Every chain is downloaded, and executed on a thread of its own, until it has a block from the
//! audit's start time. Blocks cite blocks of other chains, in reports and mints, so chains are then
//! extended until every cited block has been executed too. Citations point backwards in time, so
//! this ends, at a causally consistent cut. [`follow_network`] goes on with each new block instead.
//! Both resume from the state in their store. `docs/audit.md` lists the checks.

mod chain;
mod citations;
mod configurations;
mod coordinator;
mod report;
mod source;
mod workspace;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, MutexGuard, PoisonError, atomic::AtomicBool},
    time::Duration,
};

use shardnote_proof::{KeyError, Verifier};
use shardnote_protocol::{
    chain::{ChainId, NetworkId, ShardId},
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    header::Header,
    recovery::RecordSummary,
};
use shardnote_store::{Store, StoreError};

use crate::{
    chain::ChainProgress,
    coordinator::{Outcome, run_chains},
    workspace::Workspace,
};
pub use coordinator::ReportObserver;
pub use report::{AppliedRecord, AuditReport, ChainReport, StaleChain, Violation};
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
    /// The root has recorded another configuration with `number` than the known one, which a restore has
    /// undone. The store has the recorded one. A `Genesis` never drops a configuration, so the caller
    /// resumes with a new tracker that has only those below `number`.
    #[error("the known configuration with number={number} is undone; resume the audit without it")]
    UndoneConfiguration { number: u64 },
    #[error(
        "until_ms={until_ms} is not after genesis_timestamp_ms={genesis_timestamp_ms}, so the audit would cover no block; both are Unix times in milliseconds"
    )]
    EmptyPeriod {
        until_ms: u64,
        genesis_timestamp_ms: u64,
    },
    #[error("the audit's state belongs to network_id={stored_id}; use another state directory")]
    OtherNetwork { stored_id: NetworkId },
    #[error(
        "the audit's state covers shards={stored_shards:?}, where [] means all; select the same shards, or use another state directory"
    )]
    OtherShards { stored_shards: Vec<u8> },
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
    committees: &'a CommitteeTracker,
    sources: &'a [&'a dyn BlockSource],
    options: &'a AuditOptions<'a>,
    is_following: bool,
    verifier: Verifier,
    workspace: Workspace<'a>,
    /// Each chain publishes its progress here after the workspace has it.
    progress: Mutex<BTreeMap<ChainId, ChainProgress>>,
    is_stopping: AtomicBool,
}

/// Audits the network of `committees`. `store` is empty or that of an earlier audit, and receives the
/// state of all chains.
pub fn audit_network(
    committees: &CommitteeTracker,
    sources: &[&dyn BlockSource],
    store: &dyn Store,
    options: &AuditOptions<'_>,
) -> Result<AuditReport, AuditError> {
    run_audit(committees, sources, store, options, None)
}

/// Like [`audit_network`], but verifies each new block until `observer` ends the audit. A chain is stale
/// while its last verified block is older than `options.stall_timeout`.
pub fn follow_network(
    committees: &CommitteeTracker,
    sources: &[&dyn BlockSource],
    store: &dyn Store,
    options: &AuditOptions<'_>,
    observer: ReportObserver<'_>,
) -> Result<AuditReport, AuditError> {
    run_audit(committees, sources, store, options, Some(observer))
}

fn run_audit(
    committees: &CommitteeTracker,
    sources: &[&dyn BlockSource],
    store: &dyn Store,
    options: &AuditOptions<'_>,
    mut observer: Option<ReportObserver<'_>>,
) -> Result<AuditReport, AuditError> {
    if sources.is_empty() {
        return Err(AuditError::NoSource);
    }
    let genesis = committees.genesis();
    if options.start_timestamp_ms <= genesis.timestamp_ms {
        return Err(AuditError::EmptyPeriod {
            until_ms: options.start_timestamp_ms,
            genesis_timestamp_ms: genesis.timestamp_ms,
        });
    }
    let (mut committees, mut restart_records) = (committees.without_records(), BTreeSet::new());
    loop {
        let context = Context {
            genesis,
            committees: &committees,
            sources,
            options,
            is_following: observer.is_some(),
            verifier: Verifier::new(genesis)?,
            workspace: Workspace(store),
            progress: Mutex::default(),
            is_stopping: AtomicBool::new(false),
        };
        context.load_configurations()?;
        // A refused selection must not bind the store.
        context.select_chains()?;
        let workspace = &context.workspace;
        workspace.bind_scope(*genesis.id(), options.shards)?;
        committees.restore_changes(&workspace.read_key_changes()?);
        if workspace.read_chain(ChainId::Root)?.is_none() {
            workspace.delete_chains()?;
        }
        match run_chains(&context, &mut observer)? {
            Outcome::Finished(report) => return Ok(report),
            Outcome::Abandoned(record) => {
                tracing::warn!(chain = %record.chain, "a recovery record has abandoned verified blocks, so the audit restarts from the genesis");
                workspace.save_configurations(&[])?;
                workspace.delete_chains()?;
                // Rule RESTART-4: a new record may be that of a restore which has undone the known ones.
                if restart_records.insert(record.digest) {
                    committees = committees.without_records();
                }
                committees.adopt_record(&record);
            }
        }
    }
}

impl Context<'_> {
    /// Returns the chains to audit, root first. The coordinator repeats the call, so the list may grow.
    fn select_chains(&self) -> Result<Vec<ChainId>, AuditError> {
        let genesis = self.genesis;
        let is_unknown = |shard: &&ShardId| genesis.get_shard(**shard).is_none();
        if let Some(&shard) = self.options.shards.iter().find(is_unknown) {
            let shard_count = genesis.shard_count();
            return Err(AuditError::UnknownShard { shard, shard_count });
        }
        let cited_chains = self.list_cited_chains();
        // Rule GROW-2: an added chain holds no money and may have no block until another chain cites it.
        let chains = genesis.list_chains().filter(|chain| {
            cited_chains.contains(chain) || genesis.find_first_configuration(*chain) == Some(0)
        });
        Ok(chains.filter(|&chain| self.is_selected(chain)).collect())
    }

    fn is_selected(&self, chain: ChainId) -> bool {
        let mut shards = self.options.shards.iter().copied().map(ChainId::Shard);
        self.options.shards.is_empty()
            || chain == ChainId::Root
            || shards.any(|shard| chain == shard || Some(chain) == self.genesis.get_parent(shard))
    }

    /// Tells whether `record` abandons `header` and has not restarted the audit yet. After that restart,
    /// a conflict is a violation.
    fn is_newly_abandoned(&self, header: &Header, record: &RecordSummary) -> bool {
        record.chain == header.chain
            && record.abandons_view(header.context.view)
            && self.committees.is_new_record(record)
    }

    fn lock_progress(&self) -> MutexGuard<'_, BTreeMap<ChainId, ChainProgress>> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
