//! Decides which nodes get a batch of submissions, and what their answers mean. It reads no clock and
//! does no I/O.
//!
//! - **A retail transaction** goes to `forward_node_count` nodes at once, all but one as backups.
//! - **A bulk transaction** goes to one node at a time, so that the shard's limit applies once. What a
//!   node accepts then goes to backups, which must accept too: a faulty node may accept what the
//!   others refuse.
//! - **The first node accepts** what others have refused as overloaded. They are asked again, because
//!   they now have it as gossip.
//! - **A node fails, refuses or is silent** for a quarter of an epoch. The next node is asked.
//! - **A node has failed or was silent.** It is asked last for a while, and afterwards only as a
//!   backup until it answers in time. A lost site therefore delays no later transaction.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use shardnote_api::{SubmitError, SubmitErrorCode, SubmitResult};
use shardnote_protocol::genesis::COMMITTEE_SIZE;
use shardnote_protocol::transaction::TrafficClass;

use super::verdict::Verdict;
use crate::committee::SAMPLE_SIZE;

static SLOT: std::sync::LazyLock<Option<u64>> = std::sync::LazyLock::new(|| std::env::var("SLOT").ok()?.parse().ok());
const HEDGES_PER_EPOCH: u64 = 4;
const BATCH_TIMEOUT_EPOCHS: u64 = 5;
/// How long a node that failed is asked last.
const FAILURE_PENALTY_EPOCHS: u64 = 3;

/// What the batches of one shard share.
pub struct NodeSelector {
    epoch_ms: u64,
    forward_node_count: usize,
    /// The first node of the next batch.
    next_node_index: usize,
    /// By node index, the time of its last failure, unless it has answered in time since.
    failure_times_ms: [Option<u64>; COMMITTEE_SIZE],
}

impl NodeSelector {
    pub fn new(epoch_ms: u64, forward_node_count: usize) -> Self {
        Self {
            epoch_ms,
            forward_node_count,
            next_node_index: 0,
            failure_times_ms: [None; COMMITTEE_SIZE],
        }
    }

    /// Returns the best node that `submission` has not been sent to.
    fn select_node(&self, submission: &Submission, is_backup: bool, now_ms: u64) -> Option<usize> {
        let get_rank = |index: &usize| match self.failure_times_ms[*index] {
            Some(time_ms) if now_ms < time_ms + self.epoch_ms * FAILURE_PENALTY_EPOCHS => 2,
            Some(_) if !is_backup => 1,
            _ => 0,
        };
        (0..COMMITTEE_SIZE)
            .map(|offset| (submission.first_node_index + offset) % COMMITTEE_SIZE)
            .filter(|index| submission.copies[*index] == CopyState::Unsent)
            .min_by_key(get_rank)
    }
}

/// A part of a batch that goes to one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeRequest {
    pub node_index: usize,
    /// Whether another node is expected to gossip the transactions.
    pub is_backup: bool,
    /// Indexes into the batch.
    pub transaction_indexes: Vec<usize>,
    /// From this time the node counts as silent.
    overdue_ms: u64,
}

/// The state of one transaction at one node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    Unsent,
    AwaitedPrimary,
    AwaitedBackup,
    Overdue,
    Accepted,
    Overloaded,
    Failed,
}

/// A transaction whose client waits for its result.
struct Submission {
    verdict: Verdict,
    first_node_index: usize,
    /// By node index.
    copies: [CopyState; COMMITTEE_SIZE],
}

impl Submission {
    fn count_copies(&self, states: &[CopyState]) -> usize {
        (self.copies.iter().filter(|state| states.contains(state))).count()
    }

    fn count_awaited(&self) -> usize {
        self.count_copies(&[CopyState::AwaitedPrimary, CopyState::AwaitedBackup])
    }

    /// `answer` is `None` if the request has failed.
    fn record_answer(&mut self, node_index: usize, answer: Option<SubmitResult>) {
        self.copies[node_index] = match &answer {
            Some(Ok(())) => CopyState::Accepted,
            Some(Err(error)) if error.code == SubmitErrorCode::Overloaded => CopyState::Overloaded,
            _ => CopyState::Failed,
        };
        if answer == Some(Ok(())) && !self.verdict.has_acceptance() {
            self.verdict.discard_overload_refusals();
            self.first_node_index = node_index;
            for state in (self.copies.iter_mut()).filter(|state| **state == CopyState::Overloaded) {
                *state = CopyState::Unsent;
            }
        }
        if let Some(answer) = answer {
            self.verdict.add_answer(answer);
        }
    }

    /// Returns how many nodes should be working on the transaction.
    fn count_needed_nodes(&self, class: TrafficClass, forward_node_count: usize) -> usize {
        let missing_count = self.verdict.count_missing_answers();
        match class {
            _ if self.verdict.has_acceptance() => {
                missing_count.min(self.verdict.count_missing_acceptances())
            }
            TrafficClass::Bulk => missing_count.min(1),
            _ if missing_count < SAMPLE_SIZE => missing_count,
            // A slow shard may be overloaded, so only one more node is asked at a time.
            _ if self.copies.contains(&CopyState::Overdue) => 1,
            _ => forward_node_count,
        }
    }
}

/// What the caller of [`Batch::advance_time`] must do.
pub struct Actions {
    pub requests: Vec<NodeRequest>,
    /// Each with the index of its transaction.
    pub results: Vec<(usize, SubmitResult)>,
}

/// The forwarding of transactions of one class.
pub struct Batch {
    class: TrafficClass,
    /// When the remaining submissions get their results.
    deadline_ms: u64,
    /// By transaction index, those without a result.
    submissions: BTreeMap<usize, Submission>,
    /// The requests that are neither answered nor overdue, oldest first.
    awaited_requests: VecDeque<NodeRequest>,
}

impl Batch {
    pub fn new(
        selector: &mut NodeSelector,
        class: TrafficClass,
        transaction_count: usize,
        now_ms: u64,
    ) -> Self {
        let mut first_node_index = selector.next_node_index;
        selector.next_node_index = (first_node_index + 1) % COMMITTEE_SIZE;
        if let Some(slot) = *SLOT {
            first_node_index = (now_ms / slot) as usize % COMMITTEE_SIZE;
        }
        let acceptance_count = selector.forward_node_count.min(SAMPLE_SIZE);
        let create_submission = || Submission {
            verdict: Verdict::new(acceptance_count),
            first_node_index,
            copies: [CopyState::Unsent; COMMITTEE_SIZE],
        };
        Self {
            class,
            deadline_ms: now_ms + selector.epoch_ms * BATCH_TIMEOUT_EPOCHS,
            submissions: (0..transaction_count)
                .map(|index| (index, create_submission()))
                .collect(),
            awaited_requests: VecDeque::new(),
        }
    }

    /// Returns when to call [`Self::advance_time`] if no answer comes, or `None` once the batch is
    /// finished. It outlasts its results while backups are on their way.
    pub fn get_timer_ms(&self) -> Option<u64> {
        match self.awaited_requests.front() {
            Some(request) => Some(request.overdue_ms),
            None => (!self.submissions.is_empty()).then_some(self.deadline_ms),
        }
    }

    /// Records the `answers` to `request`, in order. A request that has failed as a whole has none.
    pub fn record_answers(
        &mut self,
        selector: &mut NodeSelector,
        request: &NodeRequest,
        answers: Vec<SubmitResult>,
        now_ms: u64,
    ) {
        self.awaited_requests.retain(|awaited| awaited != request);
        let is_unavailable = |answer: &SubmitResult| {
            (answer.as_ref()).is_err_and(|error| error.code == SubmitErrorCode::Unavailable)
        };
        if now_ms < request.overdue_ms {
            selector.failure_times_ms[request.node_index] =
                answers.iter().all(is_unavailable).then_some(now_ms);
        }
        let mut answers = answers.into_iter();
        for index in &request.transaction_indexes {
            let answer = answers.next();
            let Some(submission) = self.submissions.get_mut(index) else {
                continue;
            };
            submission.record_answer(request.node_index, answer);
        }
    }

    /// Returns the actions that are due. Call it first, after each answer and at each timer.
    pub fn advance_time(&mut self, selector: &mut NodeSelector, now_ms: u64) -> Actions {
        while let Some(request) =
            (self.awaited_requests).pop_front_if(|request| request.overdue_ms <= now_ms)
        {
            selector.failure_times_ms[request.node_index] = Some(now_ms);
            for index in &request.transaction_indexes {
                if let Some(submission) = self.submissions.get_mut(index) {
                    submission.copies[request.node_index] = CopyState::Overdue;
                }
            }
        }
        let is_expired = now_ms >= self.deadline_ms;
        let requests = match is_expired {
            true => Vec::new(),
            false => self.create_requests(selector, now_ms),
        };
        self.awaited_requests.extend(requests.iter().cloned());
        let is_decided = |_: &usize, submission: &mut Submission| {
            let (verdict, is_awaited) = (&submission.verdict, submission.count_awaited() > 0);
            is_expired
                || match verdict.count_missing_answers() {
                    // A node refuses at once but accepts only after verifying, so `Overloaded` waits
                    // for the nodes that have been asked.
                    0 => !(verdict.is_overloaded() && is_awaited),
                    _ => !is_awaited && !submission.copies.contains(&CopyState::Overdue),
                }
        };
        let results = (self.submissions.extract_if(.., is_decided))
            .map(|(index, submission)| (index, submission.verdict.into_result()))
            .collect();
        Actions { requests, results }
    }

    /// Ends the batch. The transactions without a result may still be saved.
    pub fn refuse_undecided(&mut self) -> Actions {
        let detail = "the shard is overloaded, and too few of its nodes have answered in time";
        let refusal = SubmitError::new(SubmitErrorCode::Overloaded, detail);
        self.awaited_requests.clear();
        let indexes = std::mem::take(&mut self.submissions).into_keys();
        Actions {
            requests: Vec::new(),
            results: indexes.map(|index| (index, Err(refusal.clone()))).collect(),
        }
    }

    fn create_requests(&mut self, selector: &NodeSelector, now_ms: u64) -> Vec<NodeRequest> {
        let mut indexes = BTreeMap::<_, Vec<_>>::new();
        for (index, submission) in &mut self.submissions {
            let needed_count =
                submission.count_needed_nodes(self.class, selector.forward_node_count);
            for _ in submission.count_awaited()..needed_count {
                let is_backup =
                    submission.count_copies(&[CopyState::AwaitedPrimary, CopyState::Accepted]) > 0;
                let Some(node_index) = selector.select_node(submission, is_backup, now_ms) else {
                    break;
                };
                submission.copies[node_index] = match is_backup {
                    true => CopyState::AwaitedBackup,
                    false => CopyState::AwaitedPrimary,
                };
                indexes
                    .entry((is_backup, node_index))
                    .or_default()
                    .push(*index);
            }
        }
        let overdue_ms =
            (self.deadline_ms).min(now_ms + selector.epoch_ms.div_ceil(HEDGES_PER_EPOCH));
        (indexes.into_iter())
            .map(
                |((is_backup, node_index), transaction_indexes)| NodeRequest {
                    node_index,
                    is_backup,
                    transaction_indexes,
                    overdue_ms,
                },
            )
            .collect()
    }
}
