//! The workers that pass over the tables, and the bounded queue in front of them.
//!
//! A pass costs about as much for one job as for 50. So while a pass runs, further jobs of its rows
//! wait for it, unless they fill a batch. An idle process answers at once, and batches grow with the load.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard};

use shardnote_api::ApiError;
use shardnote_api::server::{Priority, ResponseReservation};
use shardnote_pir::operator::{Job, MAX_BATCH_JOB_COUNT, PassKey, TableError, Tables};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;

use super::{Task, convert_error};
use crate::GatewayRole;
use crate::process::WorkerContext;
use crate::queue_share::{Reservation, SharedCapacity};

/// The jobs that wait for a worker or run. A client may hold no more than remain free.
const MAX_QUEUED_JOB_COUNT: usize = 4096;

type ReplySender = oneshot::Sender<Result<Vec<u8>, TableError>>;
/// The job shares its reservation, because a cancelled request neither dequeues nor stops it.
type QueuedJob = (Job, (ReplySender, Arc<ResponseReservation>, Reservation));

pub struct JobQueue {
    state: Arc<QueueState>,
    /// Each job counts as one byte.
    capacity: SharedCapacity,
}

#[derive(Default)]
struct QueueState {
    batches: Mutex<BatchQueue<Option<PassKey>, QueuedJob>>,
    has_batch: Notify,
}

/// Groups jobs with equal keys into batches, in the order of their first jobs.
struct BatchQueue<K, T> {
    waiting: VecDeque<(K, Vec<T>)>,
    running_keys: BTreeSet<K>,
}

impl<K, T> Default for BatchQueue<K, T> {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            running_keys: BTreeSet::new(),
        }
    }
}

impl<K: Copy + Ord, T> BatchQueue<K, T> {
    fn push_job(&mut self, key: K, job: T) {
        match self.waiting.iter_mut().rfind(|batch| batch.0 == key) {
            Some((_, jobs)) if jobs.len() < MAX_BATCH_JOB_COUNT => jobs.push(job),
            _ => self.waiting.push_back((key, vec![job])),
        }
    }

    /// Returns the oldest batch that is full, or whose key has no running batch.
    fn start_batch(&mut self) -> Option<(K, Vec<T>)> {
        let index = self.waiting.iter().position(|(key, jobs)| {
            jobs.len() == MAX_BATCH_JOB_COUNT || !self.running_keys.contains(key)
        })?;
        self.running_keys.insert(self.waiting[index].0);
        self.waiting.remove(index)
    }

    /// Any batch that ends lets the next one start, so no job waits behind a series of full batches.
    fn finish_batch(&mut self, key: K) {
        self.running_keys.remove(&key);
    }
}

impl QueueState {
    fn lock_batches(&self) -> MutexGuard<'_, BatchQueue<Option<PassKey>, QueuedJob>> {
        self.batches.lock().expect("no holder panics")
    }
}

impl JobQueue {
    pub fn start(
        tables: &Arc<Tables>,
        role: GatewayRole,
        workers: &WorkerContext,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let state = Arc::<QueueState>::default();
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        // With all roles, the other half of the cores follows the chains and forwards transactions.
        let worker_count = if role == GatewayRole::Sync {
            core_count
        } else {
            core_count.div_ceil(2)
        };
        for _ in 0..worker_count {
            tasks.spawn(run_worker(tables.clone(), workers.clone(), state.clone()));
        }
        Self {
            state,
            capacity: SharedCapacity::new(MAX_QUEUED_JOB_COUNT),
        }
    }

    pub async fn answer_job(
        &self,
        (job, pass_key): (Job, Option<PassKey>),
        reservation: &Arc<ResponseReservation>,
    ) -> Result<Vec<u8>, ApiError> {
        let (reply, answer) = oneshot::channel();
        let refuse_job = || ApiError::Overloaded {
            detail: format!(
                "the client's share of the queue of {MAX_QUEUED_JOB_COUNT} queries is full"
            ),
        };
        let share =
            (self.capacity.reserve_bytes(reservation.client_id(), 1)).ok_or_else(refuse_job)?;
        (self.state.lock_batches()).push_job(pass_key, (job, (reply, reservation.clone(), share)));
        self.state.has_batch.notify_one();
        let answer = answer.await.map_err(|_| ApiError::Unreachable {
            detail: "the gateway is stopping".into(),
        })?;
        answer.map_err(convert_error)
    }
}

async fn run_worker(
    tables: Arc<Tables>,
    WorkerContext { scheduler, metrics }: WorkerContext,
    queue: Arc<QueueState>,
) -> Task {
    loop {
        let Some((key, mut batch)) = queue.lock_batches().start_batch() else {
            queue.has_batch.notified().await;
            continue;
        };
        // A further batch may be ready for another worker.
        queue.has_batch.notify_one();
        batch.retain(|(_, (reply, ..))| !reply.is_closed());
        let (jobs, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let (tables, metrics) = (tables.clone(), metrics.clone());
        let run_pass =
            move || (metrics.table_passes).measure_pass(jobs.len(), || tables.answer_jobs(jobs));
        let answers = scheduler.run_task(Priority::TablePass, run_pass).await?;
        queue.lock_batches().finish_batch(key);
        for ((reply, _reservation, _share), answer) in replies.into_iter().zip(answers) {
            // The client may have cancelled its request.
            drop(reply.send(answer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_wait_for_the_running_pass_of_their_key_unless_they_fill_a_batch() {
        let mut queue = BatchQueue::default();
        let start_batch = |queue: &mut BatchQueue<_, _>| {
            (queue.start_batch()).map(|(key, jobs): (char, Vec<()>)| (key, jobs.len()))
        };
        queue.push_job('a', ());
        assert_eq!(start_batch(&mut queue), Some(('a', 1)));
        ['a', 'b', 'a']
            .into_iter()
            .for_each(|key| queue.push_job(key, ()));
        assert_eq!(start_batch(&mut queue), Some(('b', 1)));
        assert_eq!(start_batch(&mut queue), None);
        (0..MAX_BATCH_JOB_COUNT).for_each(|_| queue.push_job('a', ()));
        assert_eq!(start_batch(&mut queue), Some(('a', MAX_BATCH_JOB_COUNT)));
        assert_eq!(start_batch(&mut queue), None);
        queue.finish_batch('a');
        assert_eq!(start_batch(&mut queue), Some(('a', 2)));
    }
}
