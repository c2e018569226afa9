//! Decides whether a shard node takes a transaction. It reads no clock and does no I/O.
//!
//! A transaction waits in three [stages](stage): for its shard, its zone and the root. A client is
//! refused while a stage has more work before it than it can pass in time. Gossip is never refused for
//! that reason, because another node has acknowledged it. The other limits bound memory, and the time
//! that one source can waste.

mod refusal;
mod stage;
#[cfg(test)]
mod tests;

pub(super) use refusal::Refusal;

use super::{
    class::{ByClass, Work},
    pool::MAX_POOL_SIZE,
    queue::Source,
};
use crate::timing::{Timeouts, convert_to_ms};
use shardnote_protocol::{
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
    transaction::TrafficClass,
};
use stage::{Stage, Tier};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// A source may send this many invalid proofs at once, and again in each epoch. Isolating one
/// takes about 2 ms, so a flood from one source costs a tenth of a core.
const INVALID_PROOF_BUDGET: u32 = 50;
/// The most unverified transactions of a client whose oldest has waited for `max_verification_wait`.
const OVERDUE_QUEUE_LIMIT: usize = 64;
/// A source that has lately sent less than the busiest one may exceed its limits by up to this much.
const SOURCE_RESERVE_PERCENT: usize = 25;
/// What remains of a source's recent count after each block.
const RECENT_COUNT_DECAY_PERCENT: usize = 90;

struct ClassShare {
    /// The most transactions of the class that wait for the shard.
    max_waiting_count: usize,
    /// The class is refused while both classes together exceed this share of a stage's limit.
    total_percent: usize,
    /// It is not refused while its own work is below this share, so neither class starves the other.
    reserved_percent: usize,
    /// How many times a client's unverified transaction counts. All nodes see a vacancy at once, and
    /// a gateway sends a bulk transaction to 1 node of 10, and a retail one to 4.
    unverified_weight: usize,
}

const CLASS_SHARES: ByClass<ClassShare> = ByClass {
    retail: ClassShare {
        // The rest of the pool is for what other nodes have acknowledged.
        max_waiting_count: MAX_POOL_SIZE / 2,
        total_percent: 100,
        reserved_percent: 50,
        unverified_weight: 2,
    },
    bulk: ClassShare {
        // Six blocks. A payroll's other transactions wait at its sender.
        max_waiting_count: 384,
        total_percent: 75,
        reserved_percent: 12,
        unverified_weight: COMMITTEE_SIZE,
    },
};

/// One transaction, as the controller sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub source: Source,
    pub class: TrafficClass,
    pub work: Work,
}

/// The work that waits in one stage. For the shard, that is the pooled transactions that can execute.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct QueueLoad {
    pub work: ByClass<Work>,
    /// Of the oldest.
    pub age_ms: u64,
}

#[derive(Default)]
struct SourceRecord {
    /// Admitted and not yet released.
    unverified: ByClass<Work>,
    /// When each of those was admitted, oldest first.
    admission_times_ms: VecDeque<u64>,
    /// A decaying count of its admitted transactions.
    recent_count: usize,
    /// The Unix time at which its budget of invalid proofs is whole again.
    budget_recovery_time: Duration,
}

impl SourceRecord {
    fn unverified_count(&self) -> usize {
        self.admission_times_ms.len()
    }
}

pub(super) struct AdmissionController {
    /// The most unverified transactions of one source.
    queue_capacity: usize,
    sources: BTreeMap<Source, SourceRecord>,
    shard: Stage,
    zone: Stage,
    root: Stage,
}

impl AdmissionController {
    pub fn new(queue_capacity: usize) -> Self {
        Self {
            queue_capacity,
            sources: BTreeMap::new(),
            shard: Stage::new(Tier::Shard),
            zone: Stage::new(Tier::Zone),
            root: Stage::new(Tier::Root),
        }
    }

    /// Checks every limit. An admitted `request` counts as unverified until [`Self::release_request`].
    pub fn admit_request(
        &mut self,
        request: Request,
        pool: QueueLoad,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> Result<(), Refusal> {
        self.check_source(request.source, now_ms, timeouts)?;
        if !request.source.is_peer() {
            self.check_load(request, pool, now_ms, timeouts)?;
        }
        let record = self.sources.entry(request.source).or_default();
        record.unverified[request.class] += request.work;
        record.admission_times_ms.push_back(now_ms);
        record.recent_count += 1;
        Ok(())
    }

    /// Records that an admitted `request` is pooled or has failed.
    pub fn release_request(&mut self, request: Request) {
        let record = self.sources.entry(request.source).or_default();
        record.unverified[request.class] -= request.work;
        record.admission_times_ms.pop_front();
    }

    /// Checks that `source` is within its budget and its share of the verification queue.
    ///
    /// Once `queue_capacity` transactions wait, a client is limited to an equal share of it. Peers keep
    /// a whole capacity, because their transactions will be in blocks and need verification anyway.
    pub fn check_source(
        &mut self,
        source: Source,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> Result<(), Refusal> {
        self.sources.entry(source).or_default();
        let record = &self.sources[&source];
        if record.budget_recovery_time > Duration::from_millis(now_ms) + timeouts.epoch {
            return Err(Refusal::InvalidProofBudget);
        }
        let counts = self.sources.values().map(SourceRecord::unverified_count);
        let mut limit = self.queue_capacity;
        if !source.is_peer() && counts.clone().sum::<usize>() >= limit {
            limit /= counts.filter(|count| *count > 0).count()
                + usize::from(record.unverified_count() == 0);
        }
        let is_overdue =
            |time_ms: &u64| time_ms + convert_to_ms(timeouts.max_verification_wait) < now_ms;
        if !source.is_peer() && record.admission_times_ms.front().is_some_and(is_overdue) {
            limit = limit.min(OVERDUE_QUEUE_LIMIT);
        }
        if record.unverified_count() >= limit {
            return Err(Refusal::VerificationQueue { limit });
        }
        Ok(())
    }

    /// Charges `source` for an invalid proof or message, and tells whether its budget is exhausted.
    pub fn charge_source(&mut self, source: Source, now_ms: u64, timeouts: &Timeouts) -> bool {
        let now = Duration::from_millis(now_ms);
        let time = &mut self.sources.entry(source).or_default().budget_recovery_time;
        *time = now.max(*time) + timeouts.epoch / INVALID_PROOF_BUDGET;
        *time > now + timeouts.epoch
    }

    /// Records a finalized block of the shard that holds `work`, and the `pool` after it.
    pub fn record_block(
        &mut self,
        height: u64,
        work: ByClass<Work>,
        pool: QueueLoad,
        now_ms: u64,
        timeouts: &Timeouts,
    ) {
        for record in self.sources.values_mut() {
            record.recent_count = record.recent_count * RECENT_COUNT_DECAY_PERCENT / 100;
        }
        (self.shard).record_progress(work.total(), pool, now_ms, timeouts);
        self.zone.push_batch(height, work, now_ms, timeouts);
        self.record_parent_heights(0, 0, now_ms, timeouts);
    }

    /// Records that the zone and the root have certified this shard at least up to these heights.
    pub fn record_parent_heights(
        &mut self,
        zone_height: u64,
        root_height: u64,
        now_ms: u64,
        timeouts: &Timeouts,
    ) {
        // The root records only what the zone has, whose own message may be late.
        let zone_height = zone_height.max(root_height);
        for (height, work) in self.zone.pass_batches(zone_height, now_ms, timeouts) {
            self.root.push_batch(height, work, now_ms, timeouts);
        }
        self.root.pass_batches(root_height, now_ms, timeouts);
    }

    /// Returns the age of the oldest batch that waits for the zone, and for the root.
    pub fn get_parent_ages_ms(&self, now_ms: u64) -> [u64; 2] {
        [&self.zone, &self.root].map(|stage| stage.measure_batches(now_ms).age_ms)
    }

    /// Fails if a client's transaction would wait too long in the shard or above it.
    fn check_load(
        &mut self,
        Request { source, class, .. }: Request,
        pool: QueueLoad,
        now_ms: u64,
        timeouts: &Timeouts,
    ) -> Result<(), Refusal> {
        let (share, source_percent) = (&CLASS_SHARES[class], self.get_source_percent(source));
        let mut work = pool.work;
        work += self.estimate_unverified(source);
        let limit = share.max_waiting_count * source_percent / 100;
        if work[class].transaction_count >= limit {
            return Err(Refusal::PoolSize { class, limit });
        }
        work += self.measure_unverified_gossip();
        for stage in [&mut self.shard, &mut self.zone, &mut self.root] {
            work += stage.measure_batches(now_ms).work;
            if let Some(limit) = stage.get_limit(pool.age_ms, now_ms, timeouts) {
                let limit = limit * source_percent / 100;
                let tier = stage.tier();
                let [size, class_size] = [work.total(), work[class]].map(|w| tier.measure_work(w));
                let total_limit = limit * share.total_percent / 100;
                if size >= total_limit && class_size >= limit * share.reserved_percent / 100 {
                    stage.record_refusal(now_ms, timeouts);
                    return Err(Refusal::Backlog {
                        tier,
                        size,
                        limit: total_limit,
                    });
                }
            }
        }
        Ok(())
    }

    /// Returns the percentage of each limit that applies to `source`. It is 100 for the busiest
    /// source, which therefore cannot take the vacancies of the others.
    fn get_source_percent(&self, source: Source) -> usize {
        let counts = self.sources.values().map(|record| record.recent_count);
        let max_count = counts.max().unwrap_or(0);
        let unused_count = max_count - self.sources[&source].recent_count;
        100 + SOURCE_RESERVE_PERCENT.min(100 * unused_count / max_count.max(1))
    }

    /// Returns the peers' unverified work. No peer counts for more than some correct peer has sent.
    fn measure_unverified_gossip(&self) -> ByClass<Work> {
        let peers = self.sources.iter().filter(|(source, _)| source.is_peer());
        let mut records: Vec<_> = peers.map(|(_, record)| record).collect();
        records.sort_by_key(|record| Reverse(record.unverified_count()));
        let mut total = ByClass::default();
        for index in 0..records.len() {
            if let Some(record) = records.get(index.max(MAX_FAULTY_COUNT)) {
                total += record.unverified;
            }
        }
        total
    }

    /// Estimates clients' unverified work on all nodes, as far as it counts against `source`. It
    /// may be invalid, so that of another client counts only up to the amount of `source`'s own.
    fn estimate_unverified(&self, source: Source) -> ByClass<Work> {
        let own_work = self.sources[&source].unverified;
        let mut total = ByClass::<Work>::default();
        for (_, record) in self.sources.iter().filter(|(source, _)| !source.is_peer()) {
            for class in [TrafficClass::Retail, TrafficClass::Bulk] {
                let work = record.unverified[class].min(own_work[class]);
                total[class] += work * CLASS_SHARES[class].unverified_weight;
            }
        }
        total
    }
}
