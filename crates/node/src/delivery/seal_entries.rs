//! Chooses the reports and statements of a seal, and decides when that is due (rules SEAL-1 and REPORT-6).

use super::{
    message::Report,
    statements::{StatementPool, WaitingStatement},
};
use crate::timing::{BatchArrivals, Timeouts, WaitingReports, compute_zone_time_ms, convert_to_ms};
use shardnote_ledger::{ChainState, get_batch_due_ms, list_undecided_batches};
use shardnote_protocol::{
    block::MAX_BLOCK_REPORT_COUNT,
    chain::ChainId,
    genesis::Genesis,
    header::{Header, ShardStatus},
    settlement::BatchHeader,
};
use std::{collections::BTreeMap, sync::Arc};

/// The root cites one of this many zone blocks even if statements have told it everything.
const MAX_UNCITED_BLOCK_COUNT: u64 = 8;

/// Tells whether the zone block with `header` has a batch that the root in `state` has not decided.
pub(super) fn has_undecided_batch(state: &ChainState, header: &Header) -> bool {
    (header.zone_summary()).is_some_and(|summary| {
        let mut batches = list_undecided_batches(state.shard_statuses(), summary);
        batches.next().is_some()
    })
}

/// Tells whether a seal on `state` cites the newest block of a zone although it has no undecided batch.
/// The root has cited that zone at `cited_height`.
pub(super) fn is_worth_citing(state: &ChainState, cited_height: u64, header: &Header) -> bool {
    let is_newer = |reported: &ShardStatus| {
        (state.shard_statuses().get(usize::from(reported.shard.0)))
            .is_none_or(|status| status.is_behind(reported))
    };
    header.height >= cited_height + MAX_UNCITED_BLOCK_COUNT
        || (header.zone_summary())
            .is_none_or(|summary| summary.batches.is_empty() || summary.shards.iter().any(is_newer))
}

/// What a child of one root block can hold.
pub(super) struct SealEntries {
    /// Those that follow the reports, by shard.
    pub statements: Vec<WaitingStatement>,
    batches: Vec<BatchHeader>,
    /// By zone, when the first statement of each of its shards arrived.
    arrival_times_ms: BTreeMap<ChainId, Vec<Option<u64>>>,
}

impl SealEntries {
    /// Continues each shard after `state` and `reports`. A report comes first, because one certificate covers
    /// all its batches.
    pub fn new(
        genesis: &Genesis,
        state: &ChainState,
        reports: &[Arc<Report>],
        pool: &StatementPool,
    ) -> Self {
        let shards = state.shard_statuses();
        let summaries = (reports.iter()).filter_map(|report| report.proof.header.zone_summary());
        let mut batches =
            Vec::from_iter(summaries.flat_map(|summary| list_undecided_batches(shards, summary)));
        let next_indexes = BTreeMap::from_iter(
            (batches.iter()).map(|batch| (batch.source_shard, batch.index.saturating_add(1))),
        );
        let (mut statements, mut arrival_times_ms) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for status in shards {
            let chain = ChainId::Shard(status.shard);
            // Only an unfinalized block may have added it.
            let Some(zone) = genesis.get_parent(chain) else {
                continue;
            };
            let (branch, change) = (
                state.header.get_cited_branch(chain),
                state.get_cited_change(zone),
            );
            let mut waiting = pool.list_statements(status.shard, status.batch_count);
            let is_valid = |WaitingStatement { signed, .. }: &&WaitingStatement| {
                signed.approval.last_change == change
                    && signed.statement.status.height > status.height
                    && branch.check_view(signed.statement.view).is_ok()
            };
            waiting.truncate(waiting.iter().take_while(is_valid).count());
            (arrival_times_ms.entry(zone).or_default())
                .push(waiting.first().map(|first| first.arrival_ms));
            let next_index = next_indexes.get(&status.shard).copied().unwrap_or(0);
            waiting.retain(|waiting| waiting.signed.statement.batch_header().index >= next_index);
            statements.extend(waiting);
        }
        // Each shard's first statement precedes any second one, so that a full block omits no shard.
        statements.sort_by_key(|waiting| {
            let status = &waiting.signed.statement.status;
            status.batch_count - shards[usize::from(status.shard.0)].batch_count
        });
        statements.truncate(MAX_BLOCK_REPORT_COUNT);
        batches.extend((statements.iter()).map(|waiting| waiting.signed.statement.batch_header()));
        Self {
            statements,
            batches,
            arrival_times_ms,
        }
    }

    /// Returns `None` without a batch. `report_times_ms` has the arrival of each zone's first report with an
    /// undecided batch. A zone has also reported once its statements would have made its block due.
    pub fn get_waiting_batches(
        &self,
        report_times_ms: &BTreeMap<ChainId, u64>,
        timeouts: &Timeouts,
    ) -> Option<WaitingReports> {
        let allowed_ms = get_batch_due_ms(convert_to_ms(timeouts.epoch), self.batches.iter())?;
        let zone_times_ms = self.arrival_times_ms.iter().map(|(zone, times_ms)| {
            let arrivals = BatchArrivals::new(times_ms.iter().copied());
            let statement_ms = arrivals.map(|arrivals| compute_zone_time_ms(&arrivals, timeouts));
            (statement_ms
                .into_iter()
                .chain(report_times_ms.get(zone).copied()))
            .min()
        });
        Some(WaitingReports::Batches {
            allowed_ms,
            arrivals: BatchArrivals::new(zone_times_ms)?,
        })
    }
}
