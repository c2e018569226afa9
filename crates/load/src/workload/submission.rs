//! Submits each transaction when its proof would be ready, and again until it is saved.
//!
//! No error reply proves that a transaction is in no mempool, so its notes stay reserved until it is
//! saved or has expired (rule WALLET-2). A refused payer instead comes back later with the same
//! transaction, as a new transfer. That keeps the offered rate without more notes.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

use rand::RngExt;
use shardnote_api::{SubmitErrorCode, SubmitResult};
use shardnote_checker::{OutputOpening, Property, Request};
use shardnote_protocol::{
    builder::ClearLeg,
    chain::ShardId,
    transaction::{Transaction, TransactionId},
};

use super::{
    BuiltTransaction, Workload,
    job::{Job, Purpose},
};

/// The wait doubles with each attempt, this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// A transaction that is neither saved nor expired.
struct Submission {
    built: BuiltTransaction,
    due_ms: u64,
    /// The time of its entry in `SubmissionQueue::timers`.
    timer_ms: u64,
    attempt_count: u32,
    /// The error replies other than `Unavailable`.
    refusal_count: u32,
    /// Those of them that were `Overloaded`.
    overload_count: u32,
    /// Whether the client has given up.
    is_abandoned: bool,
}

#[derive(Default)]
pub(super) struct SubmissionQueue {
    submissions: HashMap<TransactionId, Box<Submission>>,
    timers: BTreeSet<(u64, TransactionId)>,
    /// The abandoned transfers that were refused as overloaded, in that order.
    refused_ids: BTreeMap<ShardId, VecDeque<TransactionId>>,
    /// The submissions that are neither abandoned nor probes.
    pub active_count: usize,
}

/// Replaces each word of `message` that has a digit with `N`, so that refusals of one cause are equal.
fn remove_values(message: &str) -> String {
    let words = message.split_inclusive(|character: char| !character.is_ascii_alphanumeric());
    words
        .map(|word| {
            let stem = word.trim_end_matches(|character: char| !character.is_ascii_alphanumeric());
            match stem.contains(|character: char| character.is_ascii_digit()) {
                true => format!("N{}", &word[stem.len()..]),
                false => word.to_owned(),
            }
        })
        .collect()
}

impl Submission {
    fn new(built: BuiltTransaction, due_ms: u64) -> Self {
        Self {
            built,
            due_ms,
            timer_ms: due_ms,
            attempt_count: 0,
            refusal_count: 0,
            overload_count: 0,
            is_abandoned: false,
        }
    }

    fn is_active(&self) -> bool {
        !self.is_abandoned && !self.built.job.purpose.is_probe()
    }

    fn backoff_factor(&self) -> u64 {
        1 << (self.attempt_count - 1).min(MAX_BACKOFF_EXPONENT)
    }

    fn to_request(&self) -> Request {
        let BuiltTransaction { job, outputs, .. } = &self.built;
        let outputs = outputs.iter().map(|(sent, output)| OutputOpening {
            note: sent.opened.note.clone(),
            is_transfer: job.purpose.is_measured()
                && (output.as_ref()).is_some_and(|output| output.later_payments.is_empty()),
        });
        Request {
            id: self.built.id,
            shard: self.built.transaction.effects.shard,
            scheduled_ms: self.due_ms,
            inputs: job.inputs.iter().map(|held| held.commitment).collect(),
            outputs: outputs.collect(),
        }
    }
}

impl SubmissionQueue {
    fn insert_submission(&mut self, submission: Submission) {
        let id = submission.built.id;
        self.active_count += usize::from(submission.is_active());
        self.timers.insert((submission.timer_ms, id));
        self.submissions.insert(id, Box::new(submission));
    }

    fn remove_submission(&mut self, id: &TransactionId) -> Option<Submission> {
        let submission = self.submissions.remove(id)?;
        self.timers.remove(&(submission.timer_ms, *id));
        self.active_count -= usize::from(submission.is_active());
        Some(*submission)
    }

    /// Submits a refused transaction of `shard` as a new transfer at `due_ms`, and tells whether
    /// there was one whose anchor is at most `max_age_ms` old by then.
    pub fn repeat_refused(&mut self, shard: ShardId, due_ms: u64, max_age_ms: u64) -> bool {
        while let Some(id) = self
            .refused_ids
            .get_mut(&shard)
            .and_then(VecDeque::pop_front)
        {
            if (self.submissions.get(&id))
                .is_some_and(|refused| due_ms <= refused.built.start_ms + max_age_ms)
                && let Some(refused) = self.remove_submission(&id)
            {
                self.insert_submission(Submission::new(refused.built, due_ms));
                return true;
            }
        }
        false
    }

    /// Returns the jobs that were never submitted, each with its due time.
    pub fn list_unsent_jobs(&self) -> Vec<(u64, Job)> {
        let submissions = self.timers.iter().map(|(_, id)| &self.submissions[id]);
        submissions
            .filter(|submission| submission.attempt_count == 0)
            .map(|submission| (submission.due_ms, submission.built.job.clone()))
            .collect()
    }

    /// `None` stops the resubmissions.
    fn set_timer(&mut self, id: TransactionId, timer_ms: Option<u64>) {
        let submission = self.submissions.get_mut(&id).expect("the caller found it");
        self.timers.remove(&(submission.timer_ms, id));
        if let Some(timer_ms) = timer_ms {
            submission.timer_ms = timer_ms;
            self.timers.insert((timer_ms, id));
        }
    }
}

impl Workload {
    /// Takes the transaction of an order from [`Self::plan_orders`].
    pub fn add_transaction(&mut self, mut built: BuiltTransaction) {
        self.finish_order(&mut built);
        let due_ms = match built.job.purpose {
            Purpose::Funding => built.start_ms,
            _ => built.start_ms + self.options.proving_delays_ms[built.shape as usize],
        };
        self.queue.insert_submission(Submission::new(built, due_ms));
    }

    /// Takes the transaction of [`Self::plan_member_order`], which its client submits at `due_ms`, or
    /// else at `now_ms`. Its notes return once it is saved or has expired.
    pub(crate) fn add_member_transaction(
        &mut self,
        now_ms: u64,
        due_ms: u64,
        mut built: BuiltTransaction,
    ) {
        self.finish_order(&mut built);
        let (id, effects) = (built.id, &built.transaction.effects);
        let (shard, anchor_height) = (effects.shard, effects.anchor_height);
        let submission = Submission {
            attempt_count: 1,
            ..Submission::new(built, due_ms)
        };
        (self.checker).record_request(now_ms.max(due_ms), submission.to_request());
        self.checker.record_anchor(id, shard, anchor_height);
        self.queue.insert_submission(submission);
        self.queue.set_timer(id, None);
    }

    fn finish_order(&mut self, built: &mut BuiltTransaction) {
        self.building_count -= 1;
        if let Some(result) = built.circuit_result.take() {
            self.counters.circuit_check_count += 1;
            if let Err(error) = result {
                let id = built.id;
                let detail = format!("transaction {id} does not satisfy the circuit: {error}");
                self.checker.record_violation(Property::Circuit, detail);
            }
        }
    }

    /// Ends the submissions of a transaction that a block holds.
    pub(super) fn handle_saved(&mut self, id: &TransactionId) {
        let Some(submission) = self.queue.remove_submission(id) else {
            return;
        };
        let was_to_be_repeated = submission.attempt_count == 0;
        if was_to_be_repeated {
            self.record_unsent_job(submission.due_ms, &submission.built.job);
        }
        self.counters.saved_after_refusal_count +=
            u64::from(submission.is_abandoned || was_to_be_repeated);
        self.expect_outputs(submission.built);
    }

    /// Ends the submissions of a transaction that no later block can hold, and frees its notes.
    pub(super) fn handle_expired(&mut self, now_ms: u64, id: &TransactionId) {
        let Some(submission) = self.queue.remove_submission(id) else {
            return;
        };
        let job = submission.built.job;
        match job.purpose {
            Purpose::Funding | Purpose::Rows if submission.is_abandoned => {}
            Purpose::Funding | Purpose::Rows => self.ready_jobs.push_back((now_ms, job)),
            _ => self.return_inputs(job),
        }
    }

    /// Returns the transactions to submit now. One that is not saved within 3/4 of an epoch is
    /// returned again, so a reply may be lost.
    pub fn take_due_transactions(&mut self, now_ms: u64) -> Vec<(TransactionId, Arc<Transaction>)> {
        let resubmit_interval_ms = self.checker.genesis().timing.epoch_ms * 3 / 4;
        let mut transactions = Vec::new();
        while let Some(&(timer_ms, id)) = self.queue.timers.first()
            && timer_ms <= now_ms
        {
            let submission = (self.queue.submissions.get_mut(&id)).expect("a timer has one");
            submission.attempt_count += 1;
            if submission.attempt_count > 1 {
                self.counters.resubmission_count += 1;
                if submission.overload_count + 1 == submission.attempt_count {
                    self.checker.record_retry(now_ms, &id);
                }
            } else {
                self.checker.record_request(now_ms, submission.to_request());
                let effects = &submission.built.transaction.effects;
                (self.checker).record_anchor(id, effects.shard, effects.anchor_height);
                self.counters.probe_count += u64::from(submission.built.job.purpose.is_probe());
            }
            transactions.push((id, Arc::clone(&submission.built.transaction)));
            let timer_ms = now_ms + resubmit_interval_ms * submission.backoff_factor();
            self.queue.set_timer(id, Some(timer_ms));
        }
        transactions
    }

    /// Like [`Self::record_reply`], and also counts the cause of a refusal.
    pub fn record_result(&mut self, now_ms: u64, id: TransactionId, result: SubmitResult) {
        let count_refusals = |workload: &Self| workload.counters.refusal_counts.values().sum();
        let previous_count: u64 = count_refusals(self);
        let reply = result.as_ref().map_err(|error| error.code);
        self.record_reply(now_ms, id, reply.copied());
        if let (Err(error), Some(submission)) = (result, self.queue.submissions.get(&id))
            && count_refusals(self) > previous_count
        {
            let shard = submission.built.transaction.effects.shard;
            let key = (shard, remove_values(&error.detail));
            *self.counters.refusal_causes.entry(key).or_default() += 1;
        }
    }

    /// Records a reply. Report a request that failed as a whole as `Unavailable`.
    pub fn record_reply(
        &mut self,
        now_ms: u64,
        id: TransactionId,
        reply: Result<(), SubmitErrorCode>,
    ) {
        use SubmitErrorCode::{Conflict, Expired, Overloaded, Unavailable, UnknownAnchor};
        if let Err(Overloaded | Unavailable) = reply {
            self.checker.record_lack_of_capacity(now_ms);
        }
        let (Err(code), Some(submission)) = (reply, self.queue.submissions.get_mut(&id)) else {
            return;
        };
        if submission.is_abandoned {
            return;
        }
        let purpose = submission.built.job.purpose;
        submission.refusal_count += u32::from(code != Unavailable);
        submission.overload_count += u32::from(code == Overloaded);
        let is_always_refused = submission.refusal_count == submission.attempt_count;
        // A conflict after an accepted attempt means that the transaction has been saved.
        if purpose.is_measured() && (code != Conflict || is_always_refused) {
            *self.counters.refusal_counts.entry(code).or_default() += 1;
        }
        let is_retried = match code {
            Unavailable | UnknownAnchor => true,
            Overloaded => purpose != Purpose::Retail || !is_always_refused,
            _ => false,
        };
        if is_retried {
            let epoch_ms = self.checker.genesis().timing.epoch_ms;
            let delay_ms = epoch_ms / 10 * submission.backoff_factor();
            // Without jitter, the transactions of a payroll would all return at the same time.
            let timer_ms = now_ms + delay_ms / 2 + self.rng.random_range(0..=delay_ms);
            return self.queue.set_timer(id, Some(timer_ms));
        }
        if is_always_refused {
            self.queue.active_count -= usize::from(submission.is_active());
            submission.is_abandoned = true;
            if purpose.is_measured() {
                (self.counters.refusal_delays_ms).push((now_ms - submission.due_ms) as u32);
            }
            let mut job = submission.built.job.clone();
            let shard = submission.built.transaction.effects.shard;
            self.checker.record_refusal(&id, code);
            match (code, &mut job.clear_leg) {
                (Overloaded, _) => (self.queue.refused_ids.entry(shard).or_default()).push_back(id),
                // An earlier run on this network has used the nonce.
                (Conflict, Some(ClearLeg::Shield { nonce, .. })) => {
                    *nonce += 1;
                    self.ready_jobs.push_back((now_ms, job));
                }
                // Rule ANCHOR-3: a new shard's first mint expires the anchor.
                (Expired, _) if purpose == Purpose::Funding => {
                    self.ready_jobs.push_back((now_ms, job));
                }
                _ => {}
            }
        }
        self.queue.set_timer(id, None);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn refusals_of_one_cause_have_one_text() {
        let text = super::remove_values("age_ms=1200 of id=0af3 exceeds timeout=2.5s");
        assert_eq!(text, "age_ms=N of id=N exceeds timeout=N.N");
    }
}
