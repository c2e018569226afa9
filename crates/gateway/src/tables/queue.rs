//! The workers that pass over the tables, and the bounded queue in front of them.

use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};
use shardnote_api::ApiError;
use shardnote_api::server::{Priority, ResponseReservation};
use shardnote_pir::operator::{Job, JobInfo, PassKey, TableError, Tables};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::admission::{Backlog, BacklogEntry};
use super::batches::{Batch, BatchQueue, get_pass_interval};
use super::{Task, convert_error};
use crate::GatewayRole;
use crate::process::WorkerContext;
use crate::queue_share::{Reservation, SharedCapacity};

/// Bounds the answers of wallets' calls, and separately of peers' calls. A client may hold no more than
/// remains free.
const MAX_ANSWER_BYTES: usize = 512 << 20;
/// A smaller answer counts as this many bytes.
const MIN_ANSWER_BYTES: usize = 64 << 10;
/// A pass over more bytes, which take about 25 ms to read, is divided among the cores. A smaller one
/// has a thread of its own, because in the pool it would wait for the large ones.
const MAX_SERIAL_PASS_BYTES: usize = 256 << 20;
/// A pass on one thread can always run beside a divided one.
const MIN_CONCURRENT_PASS_COUNT: usize = 2;

/// For whom a job runs. A wallet's job keeps its bytes until the peers have answered, so it takes none
/// that their jobs need.
#[derive(Clone, Copy)]
pub enum JobClass {
    Entry,
    Peer,
}

/// The bytes of one answer, under the limits of its client and of the queue.
pub struct AnswerReservation {
    pub response: Arc<ResponseReservation>,
    _share: Reservation,
}

struct QueuedJob {
    reply: oneshot::Sender<Result<Vec<u8>, TableError>>,
    /// The job shares it, because a cancelled request neither dequeues nor stops it.
    _reservation: Arc<AnswerReservation>,
    _backlog_entry: BacklogEntry,
}

type JobBatches = BatchQueue<Option<PassKey>, (Job, QueuedJob)>;

pub struct JobQueue {
    state: Arc<QueueState>,
    /// By [`JobClass`].
    capacities: [SharedCapacity; 2],
    backlog: Arc<Backlog>,
}

struct QueueState {
    tables: Arc<Tables>,
    workers: WorkerContext,
    pool: ThreadPool,
    batches: Mutex<JobBatches>,
    has_changed: Notify,
}

impl JobQueue {
    pub fn start(
        tables: &Arc<Tables>,
        role: GatewayRole,
        epoch: Duration,
        workers: &WorkerContext,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        // With all roles, the other half of the cores follows the chains and forwards transactions.
        let thread_count = if role == GatewayRole::Sync {
            core_count
        } else {
            core_count.div_ceil(2)
        };
        let pool = ThreadPoolBuilder::new().thread_name(|_| "passes".into());
        let state = Arc::new(QueueState {
            tables: tables.clone(),
            workers: workers.clone(),
            pool: (pool.num_threads(thread_count).build()).expect("the process can start threads"),
            batches: Mutex::default(),
            has_changed: Notify::new(),
        });
        tasks.spawn(start_passes(
            state.clone(),
            thread_count.max(MIN_CONCURRENT_PASS_COUNT),
        ));
        Self {
            state,
            capacities: [(); 2].map(|()| SharedCapacity::new(MAX_ANSWER_BYTES)),
            backlog: Backlog::new(epoch),
        }
    }

    /// Fails if the process has no time for the queries of a further manifest.
    pub fn admit_manifest(&self, is_first_call: bool) -> Result<(), ApiError> {
        if !(self.backlog).admit_manifest(is_first_call, Instant::now(), rand::random())
            && !shardnote_pir::operator::is_disabled("admission")
        {
            self.state
                .workers
                .metrics
                .table_failures
                .count_event("overloaded");
            return Err(ApiError::Overloaded {
                detail: "the queries of the running syncs are late".into(),
            });
        }
        Ok(())
    }

    /// Adds the queue's bytes for an answer of `answer_size` to `response`.
    pub fn reserve_answer(
        &self,
        class: JobClass,
        answer_size: usize,
        response: Arc<ResponseReservation>,
    ) -> Result<Arc<AnswerReservation>, ApiError> {
        let share = self.capacities[class as usize]
            .reserve_bytes(response.client_id(), answer_size.max(MIN_ANSWER_BYTES));
        let share = share.ok_or_else(|| ApiError::Overloaded {
            detail: format!(
                "the client's share of the queue's {MAX_ANSWER_BYTES} bytes of answers is full"
            ),
        })?;
        Ok(Arc::new(AnswerReservation {
            response,
            _share: share,
        }))
    }

    pub async fn answer_job(
        &self,
        (job, info): (Job, JobInfo),
        reservation: &Arc<AnswerReservation>,
    ) -> Result<Vec<u8>, ApiError> {
        let (reply, answer) = oneshot::channel();
        // Spans that are sent whole share a key, and no pass.
        let byte_count = info.pass_key.map_or(0, |_| info.span_size);
        let queued_job = QueuedJob {
            reply,
            _reservation: reservation.clone(),
            _backlog_entry: (self.backlog).add_job(Instant::now() + get_pass_interval(byte_count)),
        };
        if (self.state.lock_batches()).push_job(info.pass_key, byte_count, (job, queued_job)) {
            self.state.has_changed.notify_one();
        }
        let answer = answer.await.map_err(|_| ApiError::Unreachable {
            detail: "the gateway is stopping".into(),
        })?;
        answer.map_err(convert_error)
    }
}

impl QueueState {
    fn lock_batches(&self) -> MutexGuard<'_, JobBatches> {
        self.batches.lock().expect("no holder panics")
    }

    /// Answers the jobs of `batch` whose requests are not cancelled. It blocks.
    fn run_pass(&self, mut batch: Batch<Option<PassKey>, (Job, QueuedJob)>) {
        (batch.jobs).retain(|(_, queued_job)| !queued_job.reply.is_closed());
        let (jobs, queued_jobs): (Vec<_>, Vec<_>) = batch.jobs.into_iter().unzip();
        let pool = (batch.byte_count > MAX_SERIAL_PASS_BYTES
            && !shardnote_pir::operator::is_disabled("pool"))
        .then_some(&self.pool);
        let answers = (self.workers.metrics.table_passes)
            .measure_pass(jobs.len(), || self.tables.answer_jobs_in_pool(pool, jobs));
        self.lock_batches().finish_batch(batch.key);
        for (queued_job, answer) in queued_jobs.into_iter().zip(answers) {
            // The client may have cancelled its request.
            drop(queued_job.reply.send(answer));
        }
    }
}

/// Starts each batch once it is due and fewer than `max_pass_count` passes run.
async fn start_passes(queue: Arc<QueueState>, max_pass_count: usize) -> Task {
    let mut passes = JoinSet::new();
    loop {
        let batch = match passes.len() < max_pass_count {
            true => queue.lock_batches().start_batch(Instant::now()),
            false => Err(None),
        };
        match batch {
            Ok(batch) => {
                let (queue, scheduler) = (queue.clone(), queue.workers.scheduler.clone());
                let run_pass = move || queue.run_pass(batch);
                passes
                    .spawn(async move { scheduler.run_task(Priority::TablePass, run_pass).await });
            }
            Err(due_time) => tokio::select! {
                () = queue.has_changed.notified() => {}
                () = sleep_until(due_time.unwrap_or_else(Instant::now)), if due_time.is_some() => {}
                Some(result) = passes.join_next() => result??,
            },
        }
    }
}
