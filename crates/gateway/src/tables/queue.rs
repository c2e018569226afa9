//! The workers that pass over the tables, and the bounded queue in front of them.

use std::num::NonZero;
use std::sync::Arc;

use shardnote_api::ApiError;
use shardnote_api::server::{Priority, ResponseReservation};
use shardnote_pir::operator::{Job, MAX_BATCH_JOB_COUNT, TableError, Tables};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinSet;

use super::{Task, convert_error};
use crate::GatewayRole;
use crate::process::WorkerContext;
use crate::queue_share::{Reservation, SharedCapacity};

/// The jobs that wait for a worker or run. A client may hold no more than remain free.
const MAX_QUEUED_JOB_COUNT: usize = 256;

type ReplySender = oneshot::Sender<Result<Vec<u8>, TableError>>;
/// The job shares its reservation, because a cancelled request neither dequeues nor stops it.
type QueuedJob = (Job, (ReplySender, Arc<ResponseReservation>, Reservation));

pub struct JobQueue {
    sender: mpsc::Sender<QueuedJob>,
    /// Each job counts as one byte.
    capacity: SharedCapacity,
}

impl JobQueue {
    pub fn start(
        tables: &Arc<Tables>,
        role: GatewayRole,
        workers: &WorkerContext,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_JOB_COUNT);
        let receiver = Arc::new(Mutex::new(receiver));
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        // With all roles, the other half of the cores follows the chains and forwards transactions.
        let worker_count = if role == GatewayRole::Sync {
            core_count
        } else {
            core_count.div_ceil(2)
        };
        for _ in 0..worker_count {
            tasks.spawn(run_worker(
                tables.clone(),
                workers.clone(),
                receiver.clone(),
            ));
        }
        Self {
            sender,
            capacity: SharedCapacity::new(MAX_QUEUED_JOB_COUNT),
        }
    }

    pub async fn answer_job(
        &self,
        job: Job,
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
        (self
            .sender
            .try_send((job, (reply, reservation.clone(), share))))
        .map_err(|_| refuse_job())?;
        let answer = answer.await.map_err(|_| ApiError::Unreachable {
            detail: "the gateway is stopping".into(),
        })?;
        answer.map_err(convert_error)
    }
}

/// Takes all waiting jobs at once, so that batches grow with the load.
async fn run_worker(
    tables: Arc<Tables>,
    WorkerContext { scheduler, metrics }: WorkerContext,
    queue: Arc<Mutex<mpsc::Receiver<QueuedJob>>>,
) -> Task {
    loop {
        let mut batch = Vec::new();
        if queue
            .lock()
            .await
            .recv_many(&mut batch, MAX_BATCH_JOB_COUNT)
            .await
            == 0
        {
            return std::future::pending().await;
        }
        batch.retain(|(_, (reply, ..))| !reply.is_closed());
        let (jobs, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let (tables, metrics) = (tables.clone(), metrics.clone());
        let run_pass =
            move || (metrics.table_passes).measure_pass(jobs.len(), || tables.answer_jobs(jobs));
        let answers = scheduler.run_task(Priority::TablePass, run_pass).await?;
        for ((reply, _reservation, _share), answer) in replies.into_iter().zip(answers) {
            // The client may have cancelled its request.
            drop(reply.send(answer));
        }
    }
}
