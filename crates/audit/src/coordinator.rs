//! Runs the audit of each chain on a thread of its own, and combines their progress into reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{atomic::Ordering, mpsc},
    thread::{self, Scope},
    time::Duration,
};

use shardnote_protocol::{chain::ChainId, recovery::RecordSummary};

use crate::{
    AuditError, AuditReport, Context, Violation,
    chain::{ChainAudit, ChainProgress},
    citations::CitationChecker,
    report::build_report,
};

/// The longest time between two comparisons of the citations.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Receives each report of an audit that follows the chains, and decides when it ends.
pub type ReportObserver<'a> = &'a mut dyn FnMut(&AuditReport) -> ControlFlow<()>;

pub(crate) enum Outcome {
    Finished(AuditReport),
    /// Rule RESTART-2: the record has abandoned an executed block.
    Abandoned(RecordSummary),
}

pub(crate) fn run_chains(
    context: &Context<'_>,
    observer: &mut Option<ReportObserver<'_>>,
) -> Result<Outcome, AuditError> {
    thread::scope(|scope| {
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            coordinate_chains(context, observer, scope)
        }));
        context.is_stopping.store(true, Ordering::Relaxed);
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

fn coordinate_chains<'scope>(
    context: &'scope Context<'scope>,
    observer: &mut Option<ReportObserver<'_>>,
    scope: &'scope Scope<'scope, '_>,
) -> Result<Outcome, AuditError> {
    let (sender, receiver) = mpsc::channel();
    let mut checker = CitationChecker::new(context.workspace.0);
    let (mut opened_chains, mut idle_audits) = (BTreeSet::new(), Vec::new());
    loop {
        let chains = open_new_chains(context, &mut opened_chains, &mut idle_audits)?;
        if let Some(record) = find_abandoning_record(context, &chains) {
            return Ok(Outcome::Abandoned(record));
        }
        if let Some(changes) = context.committees.take_update() {
            context.workspace.save_key_changes(&changes)?;
        }
        let conflicts = checker.compare_citations(&chains, &context.list_citing_pairs())?;
        let report = build_report(context, &chains, conflicts);
        let cited_heights = list_cited_heights(&chains, &report.violations);
        let get_cited_height = |chain| cited_heights.get(&chain).copied().unwrap_or(0);
        let has_work =
            |audit: &mut ChainAudit<'_>| audit.needs_extension(get_cited_height(audit.chain));
        for mut audit in idle_audits.extract_if(.., has_work) {
            let (sender, cited_height) = (sender.clone(), get_cited_height(audit.chain));
            scope.spawn(move || {
                let extend_chain = move || audit.extend_chain(cited_height).map(|()| audit);
                let _ = sender.send(catch_unwind(AssertUnwindSafe(extend_chain)));
            });
        }
        let is_finished = match observer {
            Some(observe_report) => observe_report(&report).is_break(),
            None => idle_audits.len() == opened_chains.len(),
        };
        if is_finished {
            return Ok(Outcome::Finished(report));
        }
        let first_result = receiver.recv_timeout(CHECK_INTERVAL);
        for result in first_result.into_iter().chain(receiver.try_iter()) {
            idle_audits.push(result.unwrap_or_else(|panic| resume_unwind(panic))?);
        }
    }
}

/// Opens each selected chain that is not open yet. Returns the progress of all chains, which has every
/// chain that its root knows.
fn open_new_chains<'a>(
    context: &'a Context<'a>,
    opened_chains: &mut BTreeSet<ChainId>,
    idle_audits: &mut Vec<ChainAudit<'a>>,
) -> Result<BTreeMap<ChainId, ChainProgress>, AuditError> {
    loop {
        let chains = context.lock_progress().clone();
        let mut new_chains = context.select_chains()?;
        new_chains.retain(|chain| !opened_chains.contains(chain));
        if new_chains.is_empty() {
            return Ok(chains);
        }
        for chain in new_chains {
            idle_audits.push(ChainAudit::open(context, chain, opened_chains.len())?);
            opened_chains.insert(chain);
        }
    }
}

/// Returns the greatest cited height of each chain. A chain with a false citation may never reach it,
/// and is left out.
fn list_cited_heights(
    chains: &BTreeMap<ChainId, ChainProgress>,
    violations: &[Violation],
) -> BTreeMap<ChainId, u64> {
    let mut cited_heights = BTreeMap::new();
    for (chain, height) in chains.values().flat_map(ChainProgress::list_cited_heights) {
        let cited_height = cited_heights.entry(chain).or_default();
        *cited_height = height.max(*cited_height);
    }
    for violation in violations {
        if let Violation::Fork { chain, .. } = violation {
            cited_heights.remove(chain);
        }
    }
    cited_heights
}

/// Returns a new record that has abandoned the last executed block of its chain.
fn find_abandoning_record(
    context: &Context<'_>,
    chains: &BTreeMap<ChainId, ChainProgress>,
) -> Option<RecordSummary> {
    let mut accepted_records = (chains.values())
        .filter_map(|progress| progress.header().extension.as_ref())
        .flat_map(|extension| &extension.recovery.cited_branches)
        .filter_map(|branch| branch.accepted_record.as_ref());
    let mut own_records =
        (chains.values()).filter_map(|progress| progress.abandoning_record.as_ref());
    let abandons_head = |record: &&RecordSummary| {
        let head = chains.get(&record.chain).map(ChainProgress::header);
        head.is_some_and(|head| context.is_newly_abandoned(head, record))
    };
    (own_records
        .next()
        .or_else(|| accepted_records.find(abandons_head)))
    .cloned()
}
