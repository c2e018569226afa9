//! Submits each transaction when its proof would be ready, and again until it is saved.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use shardnote_api::SubmitErrorCode;
use shardnote_protocol::{
    builder::ClearLeg,
    transaction::{Transaction, TransactionId},
};

use super::{
    BuiltTransaction, Workload,
    job::{Job, Purpose},
};
use crate::checker::{OutputOpening, Property, Request};

/// The wait doubles with each attempt, this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// A transaction that is neither saved nor expired.
pub(super) struct Submission {
    pub built: BuiltTransaction,
    due_ms: u64,
    /// The time of its entry in `SubmissionQueue::timers`.
    timer_ms: u64,
    attempt_count: u32,
    /// The replies that show that an attempt reached no mempool.
    refusal_count: u32,
    /// Whether the client has given up and may have used the inputs again.
    pub is_abandoned: bool,
}

#[derive(Default)]
pub(super) struct SubmissionQueue {
    submissions: HashMap<TransactionId, Box<Submission>>,
    timers: BTreeSet<(u64, TransactionId)>,
    /// The submissions that are neither abandoned nor probes.
    pub active_count: usize,
}

impl Submission {
    fn is_active(&self) -> bool {
        !self.is_abandoned && !self.built.job.purpose.is_probe()
    }

    fn get_backoff_factor(&self) -> u64 {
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
    pub fn remove_submission(&mut self, id: &TransactionId) -> Option<Submission> {
        let submission = self.submissions.remove(id)?;
        self.timers.remove(&(submission.timer_ms, *id));
        self.active_count -= usize::from(submission.is_active());
        Some(*submission)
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
        self.building_count -= 1;
        let id = built.id;
        if let Some(result) = built.circuit_result.take() {
            self.counters.circuit_check_count += 1;
            if let Err(error) = result {
                let detail = format!("transaction {id} does not satisfy the circuit: {error}");
                self.checker.record_violation(Property::Circuit, detail);
            }
        }
        let due_ms = match built.job.purpose {
            Purpose::Funding => built.start_ms,
            _ => built.start_ms + self.options.proving_delays_ms[built.shape as usize],
        };
        let submission = Submission {
            built,
            due_ms,
            timer_ms: due_ms,
            attempt_count: 0,
            refusal_count: 0,
            is_abandoned: false,
        };
        self.queue.active_count += usize::from(submission.is_active());
        self.queue.submissions.insert(id, Box::new(submission));
        self.queue.timers.insert((due_ms, id));
    }

    /// Returns the transactions to submit now. One that is not saved within 3/4 of an epoch is
    /// returned again, so a reply may be lost.
    pub fn take_due_transactions(&mut self, now_ms: u64) -> Vec<(TransactionId, Arc<Transaction>)> {
        let resubmit_interval_ms = self.checker.get_genesis().timing.epoch_ms * 3 / 4;
        let mut transactions = Vec::new();
        while let Some(&(timer_ms, id)) = self.queue.timers.first()
            && timer_ms <= now_ms
        {
            let submission = (self.queue.submissions.get_mut(&id)).expect("a timer has one");
            submission.attempt_count += 1;
            if submission.attempt_count > 1 {
                self.counters.resubmission_count += 1;
            } else {
                self.checker.record_request(now_ms, submission.to_request());
                self.counters.probe_count += u64::from(submission.built.job.purpose.is_probe());
            }
            transactions.push((id, Arc::clone(&submission.built.transaction)));
            let timer_ms = now_ms + resubmit_interval_ms * submission.get_backoff_factor();
            self.queue.set_timer(id, Some(timer_ms));
        }
        transactions
    }

    /// Records a reply. Report a request that failed as a whole as `Unavailable`.
    pub fn record_reply(
        &mut self,
        now_ms: u64,
        id: TransactionId,
        reply: Result<(), SubmitErrorCode>,
    ) {
        use SubmitErrorCode::{Conflict, Overloaded, Unavailable, UnknownAnchor};
        let (Err(code), Some(submission)) = (reply, self.queue.submissions.get_mut(&id)) else {
            return;
        };
        if submission.is_abandoned {
            return;
        }
        let purpose = submission.built.job.purpose;
        submission.refusal_count += u32::from(code != Unavailable);
        let is_in_no_mempool = submission.refusal_count == submission.attempt_count;
        // A conflict after an accepted attempt means that the transaction has been saved.
        if purpose.is_measured() && (code != Conflict || is_in_no_mempool) {
            *self.counters.refusal_counts.entry(code).or_default() += 1;
        }
        let is_retried = match code {
            Unavailable | UnknownAnchor => true,
            Overloaded => purpose != Purpose::Retail || !is_in_no_mempool,
            _ => false,
        };
        if is_retried {
            let epoch_ms = self.checker.get_genesis().timing.epoch_ms;
            let timer_ms = now_ms + epoch_ms / 10 * submission.get_backoff_factor();
            return self.queue.set_timer(id, Some(timer_ms));
        }
        if is_in_no_mempool {
            self.queue.active_count -= usize::from(submission.is_active());
            submission.is_abandoned = true;
            if purpose.is_measured() {
                (self.counters.refusal_delays_ms).push((now_ms - submission.due_ms) as u32);
            }
            let mut job = submission.built.job.clone();
            self.checker.record_refusal(&id, code);
            match (code, &mut job.clear_leg) {
                (Overloaded, _) => self.return_inputs(job),
                // An earlier run on this network has used the nonce.
                (Conflict, Some(ClearLeg::Shield { nonce, .. })) => {
                    *nonce += 1;
                    self.ready_jobs.push_back((now_ms, job));
                }
                _ => {}
            }
        }
        self.queue.set_timer(id, None);
    }
}
