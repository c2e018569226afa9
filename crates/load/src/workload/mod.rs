//! The members of a benchmark: their notes, payments and submissions.
//!
//! A [`Workload`] performs no I/O and reads no clock, so the same seed and inputs give the same
//! transactions on a real network and in a simulation. Its driver repeats these steps:
//!
//! 1. Pass finalized blocks to [`Workload::observe_segment`].
//! 2. Build [`Workload::plan_orders`] with a [`TransactionFactory`], on any threads, and pass the
//!    results to [`Workload::add_transaction`].
//! 3. Submit [`Workload::take_due_transactions`], and pass replies to [`Workload::record_reply`].
//!
//! It first creates opening notes. Once [`Workload::is_funded`], call [`Workload::start_traffic`].
//! It spends only notes that its checker has seen become spendable.

mod factory;
mod holdings;
mod job;
mod members;
mod submission;
mod synthetic;
mod trace;

use std::collections::{BTreeMap, HashMap, VecDeque};

pub use factory::{BuiltTransaction, Order, TransactionFactory};
pub use members::{MAX_MEMBER_INDEX, MAX_SHARER_COUNT, Members};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_api::SubmitErrorCode;
use shardnote_checker::{CheckedSegment, Checker, Event, History, SpendableNote};
use shardnote_protocol::{
    builder::{ClearLeg, PlannedOutput},
    chain::ShardId,
    encryption::OutputRole,
    field::FieldElement,
    keys::Diversifier,
    settlement::AnchorOpening,
    spend_context::MAX_MINT_LAG_EPOCH_COUNT,
    transaction::Shape,
};
use shardnote_wallet_core::store::ShardStatuses;
pub use synthetic::{HOT_SHARD, SyntheticTraffic};
pub use trace::{Trace, TraceError, TraceRow};

use self::{
    holdings::{HeldNote, Holdings},
    job::{Job, JobOutput, Payee, Payment, Purpose, compute_cost},
    submission::SubmissionQueue,
    synthetic::{Arrival, SyntheticSource},
    trace::TraceSource,
};

/// While this many orders are not built yet, synthetic transfers count as unsent and others wait.
const MAX_BUILDING_COUNT: usize = 50_000;

/// What the members pay.
pub enum Traffic {
    Synthetic(SyntheticTraffic),
    Trace(Trace),
}

/// How the members behave.
#[derive(Clone)]
pub struct WorkloadOptions {
    /// Their funders must be in the genesis.
    pub members: Members,
    pub seed: u64,
    /// From choosing the anchor to submitting, in the order of [`Shape::ALL`].
    pub proving_delays_ms: [u64; 3],
    /// The transactions of one member in this many are checked against the real circuit.
    pub circuit_check_period: u64,
    /// Opening notes of real wallets on owned shards.
    pub external_payments: Vec<PlannedOutput>,
}

/// What a workload did beside its transfers.
#[derive(Clone, Debug, Default)]
pub struct WorkloadCounters {
    /// Error replies to measured transactions, including those that were retried.
    pub refusal_counts: BTreeMap<SubmitErrorCode, u64>,
    /// The same replies by source shard and by message, with `N` in place of each number.
    pub refusal_causes: BTreeMap<(ShardId, String), u64>,
    /// For each measured transaction that was given up, the time from its due time to the reply.
    pub refusal_delays_ms: Vec<u32>,
    pub resubmission_count: u64,
    /// Rule WALLET-3: the cross-shard transfers that were not sent because a chain was behind.
    pub chain_behind_count: u64,
    /// Transactions that a block saved after their payer had given up.
    pub saved_after_refusal_count: u64,
    /// Transactions of double spends and forgeries.
    pub probe_count: u64,
    pub circuit_check_count: u64,
    /// Notes that became spendable, change included.
    pub released_note_count: u64,
    /// Inputs that their spender had received as a measured payment or a refund.
    pub respent_note_count: u64,
}

enum Source {
    Synthetic(Box<SyntheticSource>),
    Trace(Box<TraceSource>),
}

/// A saved note that is not spendable yet.
struct ExpectedNote {
    /// A member and its diversifier.
    payee: Option<(u64, Diversifier)>,
    payer: (u64, Diversifier),
    purpose: Purpose,
    is_payment: bool,
    later_payments: Vec<Payment>,
}

/// The state of all members of the checker's owned shards.
pub struct Workload {
    checker: Checker,
    options: WorkloadOptions,
    rng: ChaCha20Rng,
    source: Source,
    start_ms: Option<u64>,
    holdings: Holdings,
    expected_notes: HashMap<FieldElement, ExpectedNote>,
    /// Each with the time at which its payer starts to prove.
    ready_jobs: VecDeque<(u64, Job)>,
    building_count: usize,
    queue: SubmissionQueue,
    missing_opening_note_count: usize,
    counters: WorkloadCounters,
    /// See [`Self::record_statuses`].
    statuses: Option<ShardStatuses>,
}

impl Workload {
    /// Creates a workload for the owned shards of `checker`, of which there must be one.
    pub fn new(checker: Checker, traffic: Traffic, options: WorkloadOptions) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(options.seed);
        let (genesis, shards) = (checker.genesis(), checker.list_owned_shards());
        // Workloads with one seed and different shards draw different numbers.
        rng.set_stream(shards[0].0.into());
        let members = options.members.clone();
        let source = match traffic {
            Traffic::Synthetic(traffic) => Source::Synthetic(Box::new(SyntheticSource::new(
                traffic,
                genesis,
                members,
                shards.clone(),
                options.proving_delays_ms[Shape::Pay as usize],
                rng.random(),
            ))),
            Traffic::Trace(trace) => Source::Trace(Box::new(TraceSource::new(
                trace,
                members,
                &shards,
                genesis.fee.0,
            ))),
        };
        let mut workload = Self {
            checker,
            options,
            rng,
            source,
            start_ms: None,
            holdings: Holdings::default(),
            expected_notes: HashMap::new(),
            ready_jobs: VecDeque::new(),
            building_count: 0,
            queue: SubmissionQueue::default(),
            missing_opening_note_count: 0,
            counters: WorkloadCounters::default(),
            statuses: None,
        };
        for shard in shards {
            workload.fund_shard(shard);
        }
        workload
    }

    /// Returns the checker.
    pub fn checker(&self) -> &Checker {
        &self.checker
    }

    /// Returns the checker, for votes, wallets and replicas. Blocks go to the workload.
    pub fn checker_mut(&mut self) -> &mut Checker {
        &mut self.checker
    }

    /// Returns the counters so far.
    pub fn counters(&self) -> &WorkloadCounters {
        &self.counters
    }

    /// Returns, for each planned row of a trace, how long it waited for its sender's funds.
    pub fn get_funds_waits_ms(&self) -> &[u32] {
        match &self.source {
            Source::Synthetic(_) => &[],
            Source::Trace(source) => &source.waits_ms,
        }
    }

    /// Returns the number of transactions that are being built, proved or saved.
    pub fn count_unsaved(&self) -> usize {
        self.building_count + self.queue.active_count
    }

    /// Tells whether all opening notes are spendable, under anchors that a first mint will not expire.
    pub fn is_funded(&self) -> bool {
        self.missing_opening_note_count == 0 && self.checker.has_lasting_anchors()
    }

    /// Lets the first payers start to prove at `start_ms`.
    pub fn start_traffic(&mut self, start_ms: u64) {
        self.start_ms = Some(start_ms);
    }

    /// Lets an employer on the first owned shard pay `row_count` wages beside synthetic traffic.
    pub fn start_payroll(&mut self, now_ms: u64, row_count: usize) {
        if let Source::Synthetic(source) = &mut self.source {
            let wages = source.list_wages(row_count);
            let shard = self.checker.list_owned_shards()[0];
            self.add_funder_job(now_ms, shard, wages, Purpose::Rows);
        }
    }

    /// Tells whether the traffic has ended and every transfer has its final outcome.
    pub fn is_drained(&self) -> bool {
        let is_finished = match &self.source {
            Source::Synthetic(source) => source.is_finished(),
            Source::Trace(source) => source.is_finished(),
        };
        is_finished
            && self.ready_jobs.is_empty()
            && self.building_count == 0
            && self.queue.active_count == 0
            && self.expected_notes.is_empty()
    }

    /// Passes finalized blocks to the checker, and takes the notes that they make spendable.
    pub fn observe_segment(&mut self, now_ms: u64, segment: CheckedSegment) {
        self.checker.observe_segment(now_ms, segment);
        for event in self.checker.take_events() {
            match event {
                Event::Saved(id) => self.handle_saved(&id),
                Event::Expired(id) => self.handle_expired(now_ms, &id),
                Event::Spendable(spendable) => self.receive_note(now_ms, *spendable),
            }
        }
    }

    /// Takes the statuses of a root block. From the first call on, synthetic payers apply rule WALLET-3.
    pub fn record_statuses(&mut self, statuses: ShardStatuses) {
        if (self.statuses.as_ref()).is_none_or(|old| old.epoch < statuses.epoch) {
            self.statuses = Some(statuses);
        }
    }

    /// Tells whether the root, which is running at `now_ms`, has no mint of `shard` since `time_ms`.
    pub(crate) fn is_unminted_since(&self, shard: ShardId, time_ms: u64, now_ms: u64) -> bool {
        (self.statuses.as_ref()).is_some_and(|statuses| {
            now_ms <= statuses.timestamp_ms + self.get_max_lag_ms()
                && statuses.timestamp_ms <= time_ms + statuses.get_lag_ms(shard)
        })
    }

    fn get_max_lag_ms(&self) -> u64 {
        MAX_MINT_LAG_EPOCH_COUNT * self.checker.genesis().timing.epoch_ms
    }

    /// Rule WALLET-3: tells whether a wallet would refuse `job` at `now_ms`.
    fn is_chain_behind(&self, job: &Job, now_ms: u64) -> bool {
        let (Some(statuses), Purpose::Retail) = (&self.statuses, job.purpose) else {
            return false;
        };
        let source = self.options.members.get_shard(job.payer);
        job.payments.iter().any(|payment| {
            let destination = match &payment.payee {
                Payee::Member(member) => self.options.members.get_shard(*member),
                Payee::External(output) => output.address.shard,
            };
            let lag_ms = (now_ms.saturating_sub(statuses.timestamp_ms))
                .max(statuses.get_lag_ms(source))
                .max(statuses.get_lag_ms(destination));
            destination != source && lag_ms > self.get_max_lag_ms()
        })
    }

    /// Returns the transactions whose payers start to prove by `now_ms`.
    pub fn plan_orders(&mut self, now_ms: u64) -> Vec<Order> {
        self.take_arrivals(now_ms);
        let mut orders = Vec::new();
        for _ in 0..self.ready_jobs.len() {
            if self.building_count >= MAX_BUILDING_COUNT {
                break;
            }
            let (start_ms, job) = self.ready_jobs.pop_front().expect("they were counted");
            let shard = self.options.members.get_shard(job.payer);
            match self.checker.get_anchor_opening(shard) {
                Some(anchor_opening) => {
                    orders.push(self.create_order(start_ms, job, anchor_opening))
                }
                None => self.ready_jobs.push_back((start_ms, job)),
            }
        }
        orders
    }

    /// Returns a transaction of a member of `source` that pays `output` a random value, unless none
    /// has a note. The caller builds it, passes it to [`Self::add_member_transaction`] and submits it.
    pub(crate) fn plan_member_order(
        &mut self,
        now_ms: u64,
        source: ShardId,
        output: PlannedOutput,
    ) -> Option<Order> {
        let anchor_opening = self.checker.get_anchor_opening(source)?;
        let Source::Synthetic(synthetic) = &mut self.source else {
            return None;
        };
        let job = synthetic.draw_member_payment(source, output, &mut self.holdings)?;
        Some(self.create_order(now_ms, job, anchor_opening))
    }

    fn create_order(&mut self, start_ms: u64, job: Job, anchor_opening: AnchorOpening) -> Order {
        let memberships = job.inputs.iter().map(|held| {
            let location = held.location.as_ref()?;
            (self.checker).compute_membership(anchor_opening.shard, location)
        });
        self.building_count += 1;
        let respent_notes = job.inputs.iter().filter(|held| held.is_received);
        self.counters.respent_note_count += respent_notes.count() as u64;
        Order {
            memberships: memberships.collect(),
            job,
            anchor_opening,
            start_ms,
            seed: self.rng.random(),
        }
    }

    /// Ends the history. Transfers that were planned but never submitted count as unsent.
    pub fn finish(mut self, now_ms: u64) -> History {
        if let (Source::Trace(source), Some(start_ms)) = (&self.source, self.start_ms) {
            let first_due_ms = start_ms + self.options.proving_delays_ms[Shape::Pay as usize];
            for (offset_ms, source, destination) in source.list_unpaid_rows() {
                (self.checker).record_unsent_transfer(
                    first_due_ms + offset_ms,
                    source,
                    destination,
                );
            }
        }
        let ready_jobs = std::mem::take(&mut self.ready_jobs);
        for (scheduled_ms, job) in ready_jobs.into_iter().chain(self.queue.list_unsent_jobs()) {
            self.record_unsent_job(scheduled_ms, &job);
        }
        self.checker.finish(now_ms)
    }

    fn record_unsent_job(&mut self, scheduled_ms: u64, job: &Job) {
        let members = &self.options.members;
        for payment in job.payments.iter().filter(|_| job.purpose.is_measured()) {
            if let Payee::Member(payee) = payment.payee {
                let (source, destination) =
                    (members.get_shard(job.payer), members.get_shard(payee));
                (self.checker).record_unsent_transfer(scheduled_ms, source, destination);
            }
        }
    }

    fn fund_shard(&mut self, shard: ShardId) {
        let mut payments = match &mut self.source {
            Source::Synthetic(source) => source.list_opening_payments(shard),
            Source::Trace(source) => source.take_opening_payments(shard),
        };
        let external_payments = self.options.external_payments.iter();
        for output in external_payments.filter(|output| output.address.shard == shard) {
            payments.push(Payment {
                payee: Payee::External(Box::new(output.clone())),
                amount: output.value,
            });
        }
        self.missing_opening_note_count += payments.len();
        self.add_funder_job(0, shard, payments, Purpose::Funding);
    }

    /// Shields the cost of `payments` from the funder's clear account. A used nonce is refused,
    /// and the job then tries the next one.
    fn add_funder_job(
        &mut self,
        now_ms: u64,
        shard: ShardId,
        payments: Vec<Payment>,
        purpose: Purpose,
    ) {
        if payments.is_empty() {
            return;
        }
        let clear_leg = Some(ClearLeg::Shield {
            nonce: u64::from(purpose != Purpose::Funding),
            debit_amount: compute_cost(&payments, self.checker.genesis().fee.0),
        });
        let job = Job::new(
            self.options.members.get_funder(shard),
            Vec::new(),
            payments,
            purpose,
        );
        self.ready_jobs
            .push_back((now_ms, Job { clear_leg, ..job }));
    }

    fn take_arrivals(&mut self, now_ms: u64) {
        let Some(start_ms) = self.start_ms.filter(|start_ms| *start_ms <= now_ms) else {
            return;
        };
        let elapsed_ms = now_ms - start_ms;
        let first_due_ms = start_ms + self.options.proving_delays_ms[Shape::Pay as usize];
        let max_age_ms = self.checker.genesis().timing.anchor_window_ms / 2;
        let repeat_refused = |shard, offset_ms| {
            (self.queue).repeat_refused(shard, first_due_ms + offset_ms, max_age_ms)
        };
        let arrivals = match &mut self.source {
            Source::Synthetic(source) => {
                source.take_arrivals(elapsed_ms, &mut self.holdings, repeat_refused)
            }
            Source::Trace(source) => {
                let jobs = source.take_jobs(elapsed_ms, &mut self.holdings);
                return (self.ready_jobs).extend(jobs.into_iter().map(|job| (now_ms, job)));
            }
        };
        for (offset_ms, arrival) in arrivals {
            let due_ms = first_due_ms + offset_ms;
            match arrival {
                Arrival::Job(job) if self.is_chain_behind(&job, now_ms) => {
                    self.counters.chain_behind_count += 1;
                    self.record_unsent_job(due_ms, &job);
                    self.return_inputs(job);
                }
                Arrival::Job(job)
                    if self.building_count + self.ready_jobs.len() < MAX_BUILDING_COUNT =>
                {
                    self.ready_jobs.push_back((start_ms + offset_ms, job));
                }
                Arrival::Job(job) => {
                    self.record_unsent_job(due_ms, &job);
                    self.return_inputs(job);
                }
                Arrival::Unfunded(source, destination) => {
                    (self.checker).record_unsent_transfer(due_ms, source, destination);
                }
            }
        }
    }

    fn expect_outputs(&mut self, built: BuiltTransaction) {
        let Job { payer, purpose, .. } = built.job;
        let outputs = built.transaction.effects.outputs.iter();
        for (output, (sent, job_output)) in outputs.zip(built.outputs) {
            if sent.record.role == OutputRole::Padding {
                continue;
            }
            let (payee, later_payments) = match job_output {
                Some(JobOutput {
                    payment,
                    later_payments,
                }) => (payment.payee, later_payments),
                None => (Payee::Member(payer), Vec::new()),
            };
            let expected = ExpectedNote {
                payee: match payee {
                    Payee::Member(member) => Some((member, sent.opened.diversifier)),
                    Payee::External(_) => None,
                },
                payer: (payer, sent.derive_refund_diversifier()),
                purpose,
                is_payment: sent.record.role == OutputRole::Payment && later_payments.is_empty(),
                later_payments,
            };
            self.expected_notes
                .insert(output.compact.commitment, expected);
        }
    }

    fn receive_note(&mut self, now_ms: u64, spendable: SpendableNote) {
        let Some(expected) = self.expected_notes.remove(&spendable.commitment) else {
            return;
        };
        self.counters.released_note_count += u64::from(!expected.purpose.is_probe());
        if expected.purpose == Purpose::Funding && expected.is_payment {
            self.missing_opening_note_count -= 1;
        }
        let holder = match spendable.is_refund {
            true => Some(expected.payer),
            false => expected.payee,
        };
        let is_owned = (self.checker.get_anchor_opening(spendable.spending_shard())).is_some();
        let Some((member, diversifier)) = holder.filter(|_| is_owned) else {
            return;
        };
        let is_sampled = (self.options.members.get_rank(member) + 1)
            .is_multiple_of(self.options.circuit_check_period);
        let held = HeldNote {
            location: is_sampled.then(|| Box::new(spendable.compute_location())),
            note: spendable.note,
            commitment: spendable.commitment,
            diversifier,
            is_received: expected.is_payment && expected.purpose.is_measured(),
        };
        if expected.later_payments.is_empty() {
            self.hold_note(member, held);
        } else {
            let job = Job::new(
                member,
                vec![held],
                expected.later_payments,
                expected.purpose,
            );
            self.ready_jobs.push_back((now_ms, job));
        }
    }

    fn hold_note(&mut self, member: u64, held: HeldNote) {
        let is_admitted = match &mut self.source {
            Source::Synthetic(source) => source.admit_note(member, held.note.value),
            Source::Trace(source) => source.admit_note(member),
        };
        if is_admitted {
            self.holdings.add_note(member, held);
        }
    }

    /// The inputs of a probe are not returned: another transaction has spent them, or none can.
    fn return_inputs(&mut self, job: Job) {
        for held in job.inputs.into_iter().filter(|_| !job.purpose.is_probe()) {
            self.hold_note(job.payer, held);
        }
    }
}
