//! Rule MASK-6: the shards whose reported mint is old only because their reports arrive late.
//!
//! A shard's mints reach the root in its reports, which rule REPORT-2 keeps in order. While a backlog
//! drains, the root therefore knows only an old mint of a shard that mints on time.

use std::collections::BTreeMap;

use shardnote_protocol::{genesis::Timing, header::DrainingShard, settlement::BatchHeader};

/// A healthy shard's batch is decided within this many epochs, so an older one is part of a backlog.
const LATE_BATCH_EPOCH_COUNT: u64 = 3;

/// The times of one seal.
#[derive(Clone, Copy)]
pub(crate) struct SealTimes {
    pub timestamp_ms: u64,
    pub active_time_ms: u64,
    /// `None` below version 4.
    pub ledger_time_ms: Option<u64>,
}

/// Returns the draining shards of the seal that decides `batches`, in order, given those of its parent.
///
/// A batch must be late by both clocks. Its timestamp is recent if the shard reports on time but
/// mints nothing, and its ledger time is recent if only the root has stalled.
pub(crate) fn list_draining_shards(
    timing: &Timing,
    times: SealTimes,
    parent_shards: &[DrainingShard],
    batches: &[BatchHeader],
) -> Vec<DrainingShard> {
    let Some(ledger_time_ms) = times.ledger_time_ms else {
        return Vec::new();
    };
    let is_late = |batch: &&BatchHeader| {
        let age_ms = times.timestamp_ms.saturating_sub(batch.timestamp_ms);
        let ledger_age_ms = ledger_time_ms.saturating_sub(batch.save_time_ms());
        age_ms.min(ledger_age_ms) > LATE_BATCH_EPOCH_COUNT * timing.epoch_ms
    };
    let retained = parent_shards.iter().copied().filter(|entry| {
        times.active_time_ms.saturating_sub(entry.active_time_ms) <= timing.refund_timeout_ms
    });
    let renewed = batches.iter().filter(is_late).map(|batch| DrainingShard {
        shard: batch.source_shard,
        active_time_ms: times.active_time_ms,
    });
    let entries = retained.chain(renewed).map(|entry| (entry.shard, entry));
    BTreeMap::from_iter(entries).into_values().collect()
}
