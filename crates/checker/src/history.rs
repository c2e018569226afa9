//! A finished history, and the checks that depend on when the committees were healthy.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shardnote_api::SubmitErrorCode;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    genesis::Genesis,
};

use super::{
    HealthReport, Property,
    progress::{ProgressLog, are_chains_healthy, find_healthy_start_ms},
    violations::Violations,
};

/// The delay of a step that did not happen.
pub const NEVER: u32 = u32::MAX;
/// The promised settlement time, in epochs.
const SETTLEMENT_EPOCH_COUNT: u64 = 3;
/// A receipt is stranded if it is still in flight after this many healthy epochs.
const STRANDED_EPOCH_COUNT: u64 = 10;
/// Retried transfers are starved if none of them is saved in this many healthy epochs.
const STARVATION_EPOCH_COUNT: u64 = 10;

/// How far a transfer got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// No transaction was submitted, because the payer had no spendable note.
    Unsent,
    /// Submitted, and in no block.
    Pending,
    /// In no block, and the client gave up after this reply.
    Refused(SubmitErrorCode),
    /// In no block, and its anchor has expired.
    Expired,
    /// A receipt in flight.
    Saved,
    /// The payee can spend it.
    Settled,
    /// The payer can spend it again.
    Refunded,
}

/// One payment to one payee. Delays are measured from `scheduled_ms`, and may be [`NEVER`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferRecord {
    /// When the proven transaction was due for submission.
    pub scheduled_ms: u64,
    pub submit_delay_ms: u32,
    /// Until the last submission before which every one was refused as overloaded.
    pub retry_delay_ms: u32,
    pub save_delay_ms: u32,
    /// The settlement latency.
    pub settle_delay_ms: u32,
    pub source: ShardId,
    pub destination: ShardId,
    pub outcome: Outcome,
    /// Whether it is one of the outputs of a payout transaction.
    pub is_payout: bool,
}

/// One root block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealRecord {
    pub observed_ms: u64,
    /// The transactions of all shards that it mixes.
    pub transfer_count: u64,
}

/// A time in which settlement is not promised, including the time to recover from the fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnhealthyInterval {
    /// The chain that had fewer than 7 healthy nodes or was cut off; `None` for all chains.
    pub chain: Option<ChainId>,
    pub start_ms: u64,
    pub end_ms: u64,
}

pub(crate) struct ReceiptInFlight {
    pub saved_ms: u64,
    /// The source until the root decides, then the shard that must mint the decision.
    pub waiting_shard: ShardId,
    pub is_decided: bool,
}

/// A block of a shard that several checkers own. Together they must know all of its transactions.
#[derive(Clone, Copy, Debug)]
pub struct SharedBlock {
    pub shard: ShardId,
    pub timestamp_ms: u64,
    pub transaction_count: u64,
    /// The transactions whose openings this checker has.
    pub known_count: u64,
}

/// What [`super::Checker::finish`] returns.
pub struct History {
    /// In the order of submission.
    pub transfers: Vec<TransferRecord>,
    pub seals: Vec<SealRecord>,
    /// Empty without [`super::Checker::share_shards`].
    pub shared_blocks: Vec<SharedBlock>,
    pub end_ms: u64,
    /// How far a block's timestamp was ahead of the time of its observation, at most.
    pub max_timestamp_lead_ms: u64,
    /// When a client received `Overloaded` or `Unavailable`.
    pub refusal_times_ms: BTreeSet<u64>,
    pub genesis: Arc<Genesis>,
    pub(crate) receipts_in_flight: Vec<ReceiptInFlight>,
    pub(crate) progress: ProgressLog,
    pub(crate) health_reports: Vec<HealthReport>,
    pub(crate) safety_violations: Violations,
}

impl TransferRecord {
    pub(crate) fn new(scheduled_ms: u64, source: ShardId, destination: ShardId) -> Self {
        Self {
            scheduled_ms,
            submit_delay_ms: NEVER,
            retry_delay_ms: 0,
            save_delay_ms: NEVER,
            settle_delay_ms: NEVER,
            source,
            destination,
            outcome: Outcome::Unsent,
            is_payout: false,
        }
    }

    pub(crate) fn get_delay_ms(&self, now_ms: u64) -> u32 {
        (now_ms.saturating_sub(self.scheduled_ms)).min(u64::from(NEVER - 1)) as u32
    }

    /// Returns when the promised settlement time starts. A refused submission starts none, but a
    /// transfer that is retried and never saved counts from its first.
    fn get_promise_start_ms(&self) -> u64 {
        let delay_ms = match self.save_delay_ms {
            NEVER => self.submit_delay_ms,
            _ => self.submit_delay_ms.max(self.retry_delay_ms),
        };
        self.scheduled_ms + u64::from(delay_ms)
    }

    pub(crate) fn set_saved(&mut self, now_ms: u64) {
        self.save_delay_ms = self.get_delay_ms(now_ms);
        self.outcome = Outcome::Saved;
    }

    pub(crate) fn set_released(&mut self, now_ms: u64, is_refund: bool) {
        if is_refund {
            self.outcome = Outcome::Refunded;
        } else {
            self.settle_delay_ms = self.get_delay_ms(now_ms);
            self.outcome = Outcome::Settled;
        }
    }
}

impl History {
    /// Returns one readable line for each violation, at most 6 for each property.
    pub fn list_violations(&self, unhealthy_intervals: &[UnhealthyInterval]) -> Vec<String> {
        let mut violations = self.safety_violations.clone();
        self.check_settlement_times(unhealthy_intervals, &mut violations);
        self.check_starvation(unhealthy_intervals, &mut violations);
        self.check_receipts_in_flight(unhealthy_intervals, &mut violations);
        self.check_chain_progress(unhealthy_intervals, &mut violations);
        self.check_health_reports(unhealthy_intervals, &mut violations);
        violations.to_lines()
    }

    /// Tells whether the committees that carry the transfer were healthy until its deadline.
    pub fn is_settlement_promised(
        &self,
        intervals: &[UnhealthyInterval],
        record: &TransferRecord,
    ) -> bool {
        let submitted_ms = record.get_promise_start_ms();
        let deadline_ms = submitted_ms + SETTLEMENT_EPOCH_COUNT * self.genesis.timing.epoch_ms;
        let shards = [record.source, record.destination];
        let is_cross_shard = record.source != record.destination;
        let chains = self.list_carriers(&shards, is_cross_shard);
        are_chains_healthy(intervals, &chains, (submitted_ms, deadline_ms))
    }

    /// Returns the chains that carry a transfer: `shards`, and with `needs_parents` also their
    /// zones and the root.
    fn list_carriers(&self, shards: &[ShardId], needs_parents: bool) -> Vec<ChainId> {
        let shards = shards.iter().copied().map(ChainId::Shard);
        let zones = (shards.clone()).filter_map(|shard| self.genesis.get_parent(shard));
        let parents = zones.chain([ChainId::Root]).filter(|_| needs_parents);
        shards.chain(parents).collect()
    }

    /// An early refusal under overload is allowed. Every other submitted transfer must settle.
    fn check_settlement_times(&self, intervals: &[UnhealthyInterval], violations: &mut Violations) {
        let limit_ms = SETTLEMENT_EPOCH_COUNT * self.genesis.timing.epoch_ms;
        let mut late_transfers = BTreeMap::<String, (u64, &TransferRecord)>::new();
        for record in &self.transfers {
            let deadline_ms = record.get_promise_start_ms() + limit_ms;
            let is_late = match record.outcome {
                Outcome::Unsent | Outcome::Refused(SubmitErrorCode::Overloaded) => false,
                Outcome::Settled => {
                    record.scheduled_ms + u64::from(record.settle_delay_ms) > deadline_ms
                }
                Outcome::Pending | Outcome::Saved => self.end_ms > deadline_ms,
                Outcome::Refused(_) | Outcome::Expired | Outcome::Refunded => true,
            };
            if is_late && self.is_settlement_promised(intervals, record) {
                let (count, slowest) = late_transfers
                    .entry(format!("{:?}", record.outcome))
                    .or_insert((0, record));
                *count += 1;
                if record.settle_delay_ms > slowest.settle_delay_ms {
                    *slowest = record;
                }
            }
        }
        for (outcome, (count, record)) in late_transfers {
            let latency = match record.settle_delay_ms {
                NEVER => String::new(),
                delay_ms => format!(" with latency_ms={delay_ms}"),
            };
            violations.add(
                Property::SettlementTime,
                format!(
                    "{count} transfers with outcome={outcome} missed limit_ms={limit_ms} while their committees were healthy, such as one from shard-{} to shard-{} at scheduled_ms={}{latency}",
                    record.source, record.destination, record.scheduled_ms
                ),
            );
        }
    }

    /// A retry restarts the promised settlement time, so this check bounds the refusals. A payroll
    /// may be refused for long, but only while retried transfers of its shard and class are saved.
    fn check_starvation(&self, intervals: &[UnhealthyInterval], violations: &mut Violations) {
        let limit_ms = STARVATION_EPOCH_COUNT * self.genesis.timing.epoch_ms;
        let mut retried = BTreeMap::<_, Vec<_>>::new();
        for record in (self.transfers.iter()).filter(|record| record.retry_delay_ms > 0) {
            retried
                .entry((record.source, record.is_payout))
                .or_default()
                .push(record);
        }
        for ((shard, is_payout), records) in retried {
            let get_time_ms =
                |record: &TransferRecord, delay_ms| record.scheduled_ms + u64::from(delay_ms);
            let saved = records
                .iter()
                .filter(|record| record.save_delay_ms != NEVER);
            let save_times_ms = saved.map(|record| get_time_ms(record, record.save_delay_ms));
            let mut progress_times_ms: Vec<_> = save_times_ms.chain([0, u64::MAX]).collect();
            progress_times_ms.sort_unstable();
            let stalls: Vec<_> = (progress_times_ms.windows(2))
                .filter(|stall| stall[1] - stall[0] > limit_ms)
                .collect();
            let chains = self.list_carriers(&[shard], true);
            let find_starvation_start_ms = |record: &&TransferRecord| {
                stalls.iter().find_map(|stall| {
                    let start_ms = stall[0].max(get_time_ms(record, record.submit_delay_ms));
                    let end_ms = stall[1].min(get_time_ms(record, record.retry_delay_ms));
                    find_healthy_start_ms(intervals, &chains, (start_ms, end_ms), limit_ms)
                })
            };
            let starts_ms: Vec<_> = records
                .iter()
                .filter_map(find_starvation_start_ms)
                .collect();
            if let Some(start_ms) = starts_ms.iter().min() {
                let count = starts_ms.len();
                violations.add(
                    Property::Starvation,
                    format!("{count} transfers from shard-{shard} with is_payout={is_payout} were refused as overloaded for limit_ms={limit_ms} while their committees were healthy and no retried transfer was saved, first from start_ms={start_ms}"),
                );
            }
        }
    }

    fn check_receipts_in_flight(
        &self,
        intervals: &[UnhealthyInterval],
        violations: &mut Violations,
    ) {
        let limit_ms = STRANDED_EPOCH_COUNT * self.genesis.timing.epoch_ms;
        let final_period = (self.end_ms.saturating_sub(limit_ms), self.end_ms);
        let mut stranded_counts = BTreeMap::<_, u64>::new();
        for receipt in &self.receipts_in_flight {
            let chains = self.list_carriers(&[receipt.waiting_shard], true);
            if receipt.saved_ms < final_period.0
                && are_chains_healthy(intervals, &chains, final_period)
            {
                *stranded_counts
                    .entry((receipt.waiting_shard, receipt.is_decided))
                    .or_default() += 1;
            }
        }
        for ((shard, is_decided), count) in stranded_counts {
            let step = match is_decided {
                true => "a mint on",
                false => "the root's decision on a batch of",
            };
            violations.add(
                Property::Liveness,
                format!("{count} receipts are neither minted nor refunded after {STRANDED_EPOCH_COUNT} healthy epochs; they wait for {step} shard-{shard}"),
            );
        }
    }
}
