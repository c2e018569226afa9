//! Lets the queries that wait for the same rows share one pass, so that batches grow with the load.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shardnote_api::ApiError;
use shardnote_api::server::{ByteReservation, ClientQuota, Priority, TaskPermit};
use shardnote_pir::Scope;
use shardnote_pir::messages::{ManifestId, Shape};
use shardnote_pir::operator::{Job, JobSize, TableError, Tables};
use shardnote_protocol::digest::Digest;
use tokio::sync::oneshot;

use super::convert_error;

const MAX_PASS_JOB_COUNT: usize = 512;
/// A job waits for others to share its pass: one epoch for this many bytes of its span, and at most
/// one epoch. That is about 5 times the duration of the pass for a sync, and twice for a check.
const CATCH_UP_BYTES_PER_EPOCH: f64 = 2e9;
const WAIT_BYTES_PER_EPOCH: f64 = 5e9;

/// The priority, the rows, and the order of arrival.
type JobKey = (Priority, Digest, u64);

struct WaitingJob {
    job: Job,
    working_bytes: usize,
    answer: oneshot::Sender<Result<Vec<u8>, TableError>>,
}

pub struct JobQueue {
    tables: Arc<Tables>,
    /// A pass takes no further job once it needs this much working memory.
    max_pass_bytes: usize,
    epoch: Duration,
    jobs: Mutex<BTreeMap<JobKey, WaitingJob>>,
    next_sequence: AtomicU64,
}

/// A job whose answers have memory. Dropping it cancels the job, unless its pass has started.
pub struct QueuedJob<'a> {
    queue: &'a JobQueue,
    quota: &'a ClientQuota,
    key: JobKey,
    delay: Duration,
    answer: oneshot::Receiver<Result<Vec<u8>, TableError>>,
    _reservation: ByteReservation,
}

/// Returns the priority of reading the tables of `id`.
pub fn get_manifest_priority(id: ManifestId) -> Priority {
    match (id.scope, id.payer_shard) {
        (Scope::Window, None) => Priority::Wait,
        _ => Priority::CatchUp,
    }
}

impl JobQueue {
    pub fn new(tables: Arc<Tables>, max_pass_bytes: usize, epoch: Duration) -> Self {
        Self {
            tables,
            max_pass_bytes,
            epoch,
            jobs: Mutex::default(),
            next_sequence: AtomicU64::new(0),
        }
    }

    /// Queues `job` in the turn of its client, once that has memory for `answer_count` answers.
    pub async fn queue_job<'a>(
        &'a self,
        quota: &'a ClientQuota,
        job: Job,
        answer_count: usize,
    ) -> Result<QueuedJob<'a>, ApiError> {
        let priority = match job.shape() {
            Some(Shape::Batch(_)) => Priority::CatchUp,
            _ => get_manifest_priority(job.span().manifest),
        };
        let (tables, span, shape) = (self.tables.clone(), job.span(), job.shape());
        let measure = move || tables.measure_job(span, shape).map_err(convert_error);
        let JobSize {
            rows_digest,
            span_bytes,
            answer_bytes,
            working_bytes,
        } = quota.run_read(priority, measure).await?;
        let reservation = quota
            .reserve_response(priority, answer_count * answer_bytes)
            .await?;
        let (answer_sender, answer) = oneshot::channel();
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        let key = (priority, rows_digest, sequence);
        let job = WaitingJob {
            job,
            working_bytes,
            answer: answer_sender,
        };
        self.lock_jobs().insert(key, job);
        let bytes_per_epoch = match priority {
            Priority::CatchUp => CATCH_UP_BYTES_PER_EPOCH,
            _ => WAIT_BYTES_PER_EPOCH,
        };
        Ok(QueuedJob {
            queue: self,
            quota,
            key,
            delay: self
                .epoch
                .mul_f64((span_bytes as f64 / bytes_per_epoch).min(1.0)),
            answer,
            _reservation: reservation,
        })
    }

    /// Answers the job with `key`, unless another pass has taken it, and the oldest jobs of its rows.
    fn start_pass(&self, key @ (priority, digest, _): JobKey, permit: TaskPermit) {
        let (mut jobs, mut senders, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let mut waiting_jobs = self.lock_jobs();
        let Some(own_job) = waiting_jobs.remove(&key) else {
            return;
        };
        let same_rows = (priority, digest, 0)..=(priority, digest, u64::MAX);
        let other_jobs = waiting_jobs.extract_if(same_rows, |_, _| true);
        for waiting in std::iter::once(own_job).chain(other_jobs.map(|(_, job)| job)) {
            jobs.push(waiting.job);
            senders.push(waiting.answer);
            byte_count += waiting.working_bytes;
            if jobs.len() == MAX_PASS_JOB_COUNT || byte_count >= self.max_pass_bytes {
                break;
            }
        }
        drop(waiting_jobs);
        let tables = self.tables.clone();
        // A task of its own, because the other jobs need the pass even if this one is cancelled.
        tokio::spawn(permit.run_task(move || {
            for (sender, answer) in senders.into_iter().zip(tables.answer_jobs(jobs)) {
                drop(sender.send(answer));
            }
        }));
    }

    fn lock_jobs(&self) -> MutexGuard<'_, BTreeMap<JobKey, WaitingJob>> {
        self.jobs.lock().expect("no update panics")
    }
}

impl QueuedJob<'_> {
    /// Starts a pass in the turn of the job's client, unless that of another job answers it first.
    pub async fn wait_for_answer(&mut self) -> Result<Vec<u8>, ApiError> {
        let start_own_pass = async {
            tokio::time::sleep(self.delay).await;
            let permit = self.quota.acquire_task_permit(self.key.0).await;
            self.queue.start_pass(self.key, permit);
        };
        let answer = tokio::select! {
            answer = &mut self.answer => answer,
            () = start_own_pass => (&mut self.answer).await,
        };
        let answer = answer.map_err(|_| ApiError::Unreachable {
            detail: "the gateway is stopping".into(),
        })?;
        answer.map_err(convert_error)
    }
}

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        self.queue.lock_jobs().remove(&self.key);
    }
}
