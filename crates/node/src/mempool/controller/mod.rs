//! Decides whether a client's transaction would settle in time. It reads no clock and does no I/O.
//!
//! A pooled transaction waits in three [stages](stage): for its shard, its zone and the root. A client
//! is refused while a stage has more outputs before it than it can pass by its deadline, which is
//! `decision_deadline` less the measured latencies of the later stages.
//!
//! A transaction with a [lagging anchor](super::lagging_anchors) has no deadline in the parents. While
//! they pass the backlog of an outage, such transactions may use half of their capacity.
//!
//! Gossip is never refused for that reason. Another node has acknowledged it, so nodes with different
//! views of the load still hold the same transactions.

mod backlog;
mod stage;
#[cfg(test)]
mod tests;

use super::{class::ByClass, queue::Source};
use crate::timing::{Timeouts, convert_to_ms};
use backlog::{Batch, ParentBacklog};
use stage::{Progress, Stage, Tier};
use std::collections::BTreeMap;

/// The limit of waiting bulk transactions while nothing has waited: six blocks of them.
const MAX_BULK_LIMIT: usize = 384;
/// The limit under any load, and so the share of bulk transactions beside saturating retail.
const MIN_BULK_LIMIT: usize = 72;
/// A source that has lately sent less than the busiest one may exceed a short queue by up to this much.
const SOURCE_RESERVE_PERCENT: u64 = 25;
/// What remains of a source's recent count after each block.
const RECENT_COUNT_DECAY_PERCENT: u64 = 90;
/// The backlog of an outage may grow to this size before the root has reached its full rate.
const CATCH_UP_LIMIT_PERCENT: usize = 125;

/// The transactions of one class that a node holds and that are not final.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Waiting {
    pub count: usize,
    pub output_count: usize,
    /// Of the oldest.
    pub wait_ms: u64,
}

/// A client's transaction, as the controller sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub source: Source,
    pub is_bulk: bool,
    /// Whether another node got the same transaction. That one decides while clients are refused.
    pub is_backup: bool,
    /// Whether its wallet has seen that the root or the shard lags, and so needs no parent in time.
    pub has_lagging_anchor: bool,
}

/// Why a new transaction would settle late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Overload {
    #[error("the shard has reached its limit={limit} of waiting payouts and sweeps")]
    Bulk { limit: usize },
    #[error(
        "tier={tier:?} is overloaded: output_count={output_count} outputs of the shard wait for it, and limit={limit}"
    )]
    Backlog {
        tier: Tier,
        output_count: usize,
        limit: usize,
    },
}

impl Overload {
    pub fn limit_name(self) -> &'static str {
        match self {
            Self::Bulk { .. } => "bulk_backlog",
            Self::Backlog { tier, .. } => match tier {
                Tier::Shard => "shard_backlog",
                Tier::Zone => "zone_backlog",
                Tier::Root => "root_backlog",
            },
        }
    }

    pub fn is_caused_by_parent(self) -> bool {
        matches!(self, Self::Backlog { tier, .. } if tier != Tier::Shard)
    }
}

pub(super) struct AdmissionController {
    /// In the order of the tiers. The shard's counts only retail outputs, which overtake bulk ones.
    stages: [Stage; 3],
    zone_backlog: ParentBacklog,
    root_backlog: ParentBacklog,
    /// How many outputs may wait before a request with a lagging anchor. It starts above the backlog
    /// of the root's last stall, and falls by half of what the root passes, so every backlog ends.
    catch_up_limit: usize,
    /// For each client, a decaying count of its admitted transactions.
    recent_counts: BTreeMap<Source, u64>,
}

impl AdmissionController {
    pub fn new() -> Self {
        Self {
            stages: [Tier::Shard, Tier::Zone, Tier::Root].map(Stage::new),
            zone_backlog: ParentBacklog::default(),
            root_backlog: ParentBacklog::default(),
            catch_up_limit: 0,
            recent_counts: BTreeMap::new(),
        }
    }

    /// Fails if `request` would wait too long behind the shard's `waiting` transactions or above them.
    ///
    /// Retail may fill a limit. Bulk may fill three quarters of a parent's short queue, and always has
    /// an eighth of it.
    pub fn admit_request(
        &mut self,
        request: Request,
        waiting: ByClass<Waiting>,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> Result<(), Overload> {
        if request.is_bulk {
            check_bulk_count(waiting, timeouts)?;
        }
        let pool_counts = ByClass {
            retail: waiting.retail.output_count,
            bulk: waiting.bulk.output_count,
        };
        let loads = [
            (pool_counts, waiting.retail.wait_ms),
            (
                self.zone_backlog.output_counts,
                self.zone_backlog.get_age_ms(now_ms),
            ),
            (
                self.root_backlog.output_counts,
                self.root_backlog.get_age_ms(now_ms),
            ),
        ];
        let output_count = self.count_parent_outputs() + pool_counts.retail + pool_counts.bulk;
        let has_catch_up_room =
            self.stages[2].is_stalled(now_ms, timeouts) || output_count < self.catch_up_limit;
        let stage_count = match request.has_lagging_anchor && has_catch_up_room {
            true => 1,
            false => loads.len(),
        };
        let (mut retail_count, mut bulk_count) = (0, 0);
        for (index, (counts, age_ms)) in loads.into_iter().enumerate().take(stage_count) {
            retail_count += counts.retail;
            bulk_count += counts.bulk;
            let delay_ms = self.get_delay_ms(index, request, now_ms, timeouts);
            let stage = &mut self.stages[index];
            let Some(limit) = stage.get_limit(delay_ms, age_ms, now_ms, timeouts) else {
                continue;
            };
            let (output_count, limit) = match (stage.tier, request.is_bulk) {
                (Tier::Shard, true) => continue,
                (Tier::Shard, false) => (retail_count, limit),
                (_, true) if bulk_count < limit / 8 => continue,
                (_, true) => (retail_count + bulk_count, limit * 3 / 4),
                (_, false) => (retail_count + bulk_count, limit),
            };
            let is_left_to_primary = request.is_backup && stage.is_refusing_retail(now_ms);
            if output_count >= limit {
                stage.record_refusal(request.is_bulk, now_ms, timeouts);
            } else if !is_left_to_primary {
                continue;
            }
            return Err(Overload::Backlog {
                tier: stage.tier,
                output_count,
                limit,
            });
        }
        *self.recent_counts.entry(request.source).or_default() += 1;
        Ok(())
    }

    /// Records a finalized block of the shard. `retail_waits_ms` are the waits of the oldest pooled
    /// retail transaction before and after it.
    pub fn record_block(
        &mut self,
        height: u64,
        output_counts: ByClass<usize>,
        [latency_ms, remaining_age_ms]: [u64; 2],
        now_ms: u64,
        timeouts: &Timeouts,
    ) {
        for count in self.recent_counts.values_mut() {
            *count = *count * RECENT_COUNT_DECAY_PERCENT / 100;
        }
        if output_counts.retail > 0 {
            let progress = Progress {
                output_count: output_counts.retail,
                latency_ms,
                remaining_age_ms,
            };
            self.stages[0].record_progress(progress, now_ms, timeouts);
        }
        let batch = Batch {
            height,
            entry_ms: now_ms,
            output_counts,
        };
        if output_counts.retail + output_counts.bulk > 0 && !self.zone_backlog.push_batch(batch) {
            self.root_backlog.push_batch(batch);
        }
    }

    /// Records that the zone and the root have recorded this shard at least up to these heights.
    pub fn record_parent_heights(
        &mut self,
        [zone_height, root_height]: [u64; 2],
        now_ms: u64,
        timeouts: &Timeouts,
    ) {
        let output_count = self.count_parent_outputs();
        let move_to_root = |batch| {
            self.root_backlog.push_batch(Batch {
                entry_ms: now_ms,
                ..batch
            });
        };
        // The root records only what the zone has, whose own message may be late.
        let zone_height = zone_height.max(root_height);
        let progresses = [
            (self.zone_backlog).pass_batches(zone_height, now_ms, move_to_root),
            self.root_backlog.pass_batches(root_height, now_ms, drop),
        ];
        if let [_, Some(progress)] = progresses {
            // The root passes no known output while it takes batches that this node has forgotten.
            let is_start =
                progress.output_count == 0 || self.stages[2].is_stalled(now_ms, timeouts);
            self.catch_up_limit = match is_start {
                true => output_count * CATCH_UP_LIMIT_PERCENT / 100,
                false => (self.catch_up_limit).saturating_sub(progress.output_count / 2),
            };
        }
        for (stage, progress) in self.stages[1..].iter_mut().zip(progresses) {
            if let Some(progress) = progress {
                stage.record_progress(progress, now_ms, timeouts);
            }
        }
    }

    /// Returns the age of the oldest batch that waits for the zone, and for the root.
    pub fn get_parent_ages_ms(&self, now_ms: u64) -> [u64; 2] {
        [&self.zone_backlog, &self.root_backlog].map(|backlog| backlog.get_age_ms(now_ms))
    }

    fn count_parent_outputs(&self) -> usize {
        let counts = [&self.zone_backlog, &self.root_backlog].map(|backlog| backlog.output_counts);
        counts
            .iter()
            .map(|counts| counts.retail + counts.bulk)
            .sum()
    }

    /// Returns how long `request` may take to pass the stage at `index`.
    fn get_delay_ms(
        &self,
        index: usize,
        request: Request,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> u64 {
        let (stage, later_stages) = (&self.stages[index], &self.stages[index + 1..]);
        if request.is_bulk {
            return stage.get_short_delay_ms(timeouts);
        }
        let latencies_ms =
            (later_stages.iter()).map(|stage| stage.get_latency_ms(now_ms, timeouts));
        let deadline_ms =
            convert_to_ms(timeouts.decision_deadline).saturating_sub(latencies_ms.sum());
        let delay_ms = stage.get_delay_ms(deadline_ms, now_ms, timeouts);
        // The busiest source has no reserve, so it cannot take the vacancies of the others.
        let max_count = self.recent_counts.values().copied().fold(1, u64::max);
        let own_count = self.recent_counts.get(&request.source).unwrap_or(&0);
        let reserve_percent = SOURCE_RESERVE_PERCENT.min(100 * (max_count - own_count) / max_count);
        (delay_ms * (100 + reserve_percent) / 100).min(deadline_ms.max(delay_ms))
    }
}

/// Fails if the waiting bulk transactions have reached a limit that shrinks as either class waits
/// longer. The queue is thus at the sender, where it delays no accepted transaction.
fn check_bulk_count(waiting: ByClass<Waiting>, timeouts: &Timeouts) -> Result<(), Overload> {
    let max_wait_ms = convert_to_ms(timeouts.max_bulk_wait).max(1);
    let spare_ms = max_wait_ms.saturating_sub(waiting.retail.wait_ms.max(waiting.bulk.wait_ms));
    let limit = MIN_BULK_LIMIT.max(MAX_BULK_LIMIT * spare_ms as usize / max_wait_ms as usize);
    if waiting.bulk.count >= limit {
        return Err(Overload::Bulk { limit });
    }
    Ok(())
}
