//! The workers that pass over record tables. Cohorts that wait for one table share a pass.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard};

use futures::{StreamExt, stream};
use shardnote_api::server::{Priority, Scheduler};
use shardnote_api::{ApiError, ResponseStream};
use shardnote_pir::operator::records::{CohortShares, RecordTable, answer_cohorts};
use shardnote_pir::{MAX_STREAM_EPOCH_COUNT, TableAnswer};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::{RecordState, Task};
use crate::tables::convert_error;

/// A pass takes further cohorts until it has this many slots.
const PASS_SLOT_COUNT: usize = 1024;
/// A stream of answers has at least this many messages in each epoch.
const HEARTBEATS_PER_EPOCH: u32 = 2;

/// `None` is a heartbeat.
pub type AnswerStream = ResponseStream<Option<TableAnswer>>;

/// Each stream of answers has at most one job, so the limit on slots bounds the queue.
#[derive(Clone)]
pub struct PassQueue(Arc<QueueState>);

struct QueueState {
    records: Arc<RecordState>,
    jobs: Mutex<VecDeque<Job>>,
    has_jobs: Notify,
}

struct Job {
    table: Arc<RecordTable>,
    shares: Arc<CohortShares>,
    reply: oneshot::Sender<TableAnswer>,
    queued_at: Instant,
}

impl PassQueue {
    pub(super) fn start(
        records: Arc<RecordState>,
        scheduler: &Arc<Scheduler>,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let queue = Self(Arc::new(QueueState {
            records,
            jobs: Mutex::default(),
            has_jobs: Notify::new(),
        }));
        for _ in 0..std::thread::available_parallelism().map_or(1, NonZero::get) {
            tasks.spawn(queue.clone().run_worker(scheduler.clone()));
        }
        queue
    }

    /// Tells whether a job has waited for half an epoch, which is longer than a tick.
    pub fn is_late(&self) -> bool {
        (self.lock_jobs().front())
            .is_some_and(|job| job.queued_at.elapsed() > self.0.records.epoch / 2)
    }

    /// Returns the answers of `shares` from each table, with heartbeats. The stream ends after an
    /// error or after [`MAX_STREAM_EPOCH_COUNT`] epochs.
    pub fn stream_answers(&self, shares: CohortShares) -> AnswerStream {
        let (queue, epoch, first_position) =
            (self.clone(), self.0.records.epoch, shares.first_position());
        let shares = Arc::new(shares);
        let answers = stream::try_unfold(first_position, move |position| {
            let (queue, shares) = (queue.clone(), shares.clone());
            async move { queue.answer_next_table(shares, position).await.map(Some) }
        });
        let deadline = Instant::now() + epoch * MAX_STREAM_EPOCH_COUNT;
        let messages = stream::unfold(Box::pin(answers), move |mut answers| async move {
            let message = match timeout(epoch / HEARTBEATS_PER_EPOCH, answers.next()).await {
                Ok(answer) => answer?.map(Some),
                Err(_) => Ok(None),
            };
            (Instant::now() < deadline).then_some((message, answers))
        });
        // The first heartbeat shows the entry gateway that the stream has started.
        stream::iter([Ok(None)]).chain(messages).boxed()
    }

    /// Returns the answer from the table with the leaf at `position`, and the position after it.
    async fn answer_next_table(
        &self,
        shares: Arc<CohortShares>,
        position: u64,
    ) -> Result<(TableAnswer, u64), ApiError> {
        let records = &self.0.records;
        let mut table_end = records.table_end.subscribe();
        let table = loop {
            let table = records.read_ledger().find_table(position);
            match table.map_err(convert_error)? {
                Some(table) => break table,
                // The wait cannot fail, because `records` owns the sender.
                None => drop(table_end.changed().await),
            }
        };
        let ((reply, answer), end_position) = (oneshot::channel(), table.end_position());
        self.lock_jobs().push_back(Job {
            table,
            shares,
            reply,
            queued_at: Instant::now(),
        });
        self.0.has_jobs.notify_one();
        let answer = answer.await.map_err(|_| ApiError::Unreachable {
            detail: "the gateway is stopping".into(),
        })?;
        Ok((answer, end_position))
    }

    async fn run_worker(self, scheduler: Arc<Scheduler>) -> Task {
        loop {
            self.0.has_jobs.notified().await;
            // A new table wakes all cohorts at once, and a pass for only the first would be wasted.
            tokio::time::sleep(self.0.records.epoch / 500).await;
            let queue = self.clone();
            // A pass that leaves jobs wakes the next worker.
            scheduler
                .run_task(Priority::Wait, move || queue.run_pass())
                .await?;
        }
    }

    /// Answers the oldest job and further ones of its table.
    fn run_pass(&self) {
        let mut queue = self.lock_jobs();
        let Some(table) = queue.front().map(|job| job.table.clone()) else {
            return;
        };
        let (mut jobs, mut slot_count, mut index) = (Vec::new(), 0, 0);
        while index < queue.len() && slot_count < PASS_SLOT_COUNT {
            if Arc::ptr_eq(&queue[index].table, &table) {
                slot_count += queue[index].shares.total_slot_count();
                jobs.extend(queue.remove(index));
            } else {
                index += 1;
            }
        }
        if !queue.is_empty() {
            self.0.has_jobs.notify_one();
        }
        drop(queue);
        let (cohorts, metrics) = (
            Vec::from_iter(jobs.iter().map(|job| &*job.shares)),
            &self.0.records.metrics,
        );
        let answers =
            (metrics.record_passes).measure_pass(slot_count, || answer_cohorts(&table, &cohorts));
        for (job, answer) in jobs.into_iter().zip(answers) {
            metrics.answered.observe_age(table.seal_timestamp_ms());
            // The stream may have been cancelled.
            drop(job.reply.send(answer));
        }
    }

    fn lock_jobs(&self) -> MutexGuard<'_, VecDeque<Job>> {
        self.0.jobs.lock().expect("no holder panics")
    }
}
