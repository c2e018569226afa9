//! Streams this operator's answers to standing queries. All streams at one tick share its passes.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use futures::{Stream, stream};
use shardnote_api::ApiError;
use shardnote_api::server::{Priority, Scheduler};
use shardnote_pir::messages::{TickAnswer, TickCursor};
use shardnote_pir::operator::{StandingJob, TableError, Tables, TickRange};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::tables::{Task, convert_error};

/// A pass takes jobs until it has this many slots. The passes of a tick run on several cores.
const PASS_SLOT_COUNT: usize = 512;

type PendingJob = (
    Arc<StandingJob>,
    oneshot::Sender<Result<Vec<TickAnswer>, TableError>>,
);

#[derive(Clone)]
pub struct TickAnswers {
    tables: Arc<Tables>,
    new_leaves: watch::Receiver<()>,
    /// Each stream has at most one entry.
    queue: mpsc::UnboundedSender<(TickRange, PendingJob)>,
}

fn build_stop_error<T>(_: T) -> ApiError {
    ApiError::Unreachable {
        detail: "the gateway is stopping".into(),
    }
}

impl TickAnswers {
    pub fn start(
        tables: Arc<Tables>,
        new_leaves: watch::Receiver<()>,
        scheduler: Arc<Scheduler>,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let (queue, jobs) = mpsc::unbounded_channel();
        tasks.spawn(run_passes(tables.clone(), scheduler, jobs));
        Self {
            tables,
            new_leaves,
            queue,
        }
    }

    /// Yields the answers of `job` for each tick from `cursor` on.
    pub fn stream_answers(
        &self,
        job: StandingJob,
        cursor: TickCursor,
    ) -> impl Stream<Item = Result<Vec<TickAnswer>, ApiError>> + use<> {
        let state = (self.clone(), Arc::new(job), cursor);
        stream::try_unfold(state, async |(mut source, job, mut cursor)| {
            let range = loop {
                match source.tables.find_tick(cursor).map_err(convert_error)? {
                    Some(range) => break range,
                    None => source
                        .new_leaves
                        .changed()
                        .await
                        .map_err(build_stop_error)?,
                }
            };
            let (reply, answers) = oneshot::channel();
            (source.queue.send((range, (job.clone(), reply)))).map_err(build_stop_error)?;
            let answers = answers
                .await
                .map_err(build_stop_error)?
                .map_err(convert_error)?;
            cursor.after_epoch = range.epoch;
            Ok(Some((answers, (source, job, cursor))))
        })
    }
}

async fn run_passes(
    tables: Arc<Tables>,
    scheduler: Arc<Scheduler>,
    mut queue: mpsc::UnboundedReceiver<(TickRange, PendingJob)>,
) -> Task {
    let mut jobs = Vec::new();
    while queue.recv_many(&mut jobs, usize::MAX).await > 0 {
        let (mut slot_counts, mut passes) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (range, job) in jobs.drain(..) {
            let slot_count = slot_counts.entry(range).or_insert(0);
            let pass_index = *slot_count / PASS_SLOT_COUNT;
            *slot_count += job.0.total_slot_count();
            passes.entry((range, pass_index)).or_default().push(job);
        }
        // The newest tick goes first, so that backlogs delay it least.
        let tasks = passes.into_iter().rev().map(|((range, _), jobs)| {
            let tables = tables.clone();
            scheduler.run_task(Priority::Tick, move || run_pass(&tables, range, jobs))
        });
        // A pass that fails drops its senders, which ends their streams.
        join_all(tasks).await;
    }
    std::future::pending().await
}

fn run_pass(tables: &Tables, range: TickRange, jobs: Vec<PendingJob>) {
    let mut result = tables.answer_tick(range, &Vec::from_iter(jobs.iter().map(|job| &*job.0)));
    for (index, (_, reply)) in jobs.into_iter().enumerate() {
        let answers = result
            .as_mut()
            .map(|answers| std::mem::take(&mut answers[index]));
        // The stream may have been cancelled.
        drop(reply.send(answers.map_err(|error| error.clone())));
    }
}
