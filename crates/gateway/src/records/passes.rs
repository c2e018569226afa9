//! Runs the passes over record tables, and streams their answers.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use shardnote_api::server::{Priority, Scheduler};
use shardnote_api::{ApiError, ResponseStream};
use shardnote_pir::operator::records::{CohortShares, RecentLedger, RecordTable, answer_cohorts};
use shardnote_pir::{GatewayProgress, MAX_STREAM_EPOCH_COUNT, TableAnswer};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::load::{BusyClock, LoadMeter, SlotLoad};
use super::schedule::{Cursor, PassId, PassSchedule, StreamClass};
use super::shedding::{AnsweredTable, Lateness, SpeedMeter};
use super::{RecordState, Task};
use crate::monitoring::WorkloadMetrics;
use crate::tables::convert_error;

/// A stream of answers has at least this many messages in each epoch.
const HEARTBEATS_PER_EPOCH: u32 = 2;
/// A stream of progress has at least this many.
const REPORTS_PER_EPOCH: u32 = 4;
/// The limit on slots is updated as often.
const SWEEPS_PER_EPOCH: u32 = 10;
const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The passes leave out a stream that has this many unread answers.
const MAX_UNREAD_ANSWER_COUNT: usize = 8;

/// `None` is a heartbeat.
pub type AnswerStream = ResponseStream<Option<TableAnswer>>;

/// Each stream has at most one cursor, so the limit on slots bounds the queue.
#[derive(Clone)]
pub struct PassQueue {
    epoch: Duration,
    new_cursors: mpsc::UnboundedSender<StreamCursor>,
    progress: watch::Receiver<GatewayProgress>,
    pub load: Arc<SlotLoad>,
    metrics: Arc<WorkloadMetrics>,
}

struct StreamCursor {
    position: u64,
    slot_count: usize,
    created_at: Instant,
    /// The stream owns them, so that they are freed with its slots.
    shares: Weak<CohortShares>,
    answers: mpsc::Sender<Result<Delivery, ApiError>>,
}

struct Delivery {
    answer: TableAnswer,
    /// The stream's queue was full, so it needs a new cursor.
    is_last: bool,
}

impl Cursor for StreamCursor {
    fn position(&self) -> u64 {
        self.position
    }

    fn slot_count(&self) -> usize {
        self.slot_count
    }
}

impl PassQueue {
    pub(super) fn start(
        records: Arc<RecordState>,
        scheduler: &Arc<Scheduler>,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let ((new_cursors, receiver), epoch) = (mpsc::unbounded_channel(), records.epoch);
        let (sender, progress) = watch::channel(GatewayProgress::default());
        let load = SlotLoad::new(LoadMeter::new(epoch).slot_limit());
        let metrics = records.metrics.clone();
        tasks.spawn(dispatch_passes(
            records,
            scheduler.clone(),
            receiver,
            sender,
            load.clone(),
        ));
        Self {
            epoch,
            new_cursors,
            progress,
            load,
            metrics,
        }
    }

    pub fn progress(&self) -> GatewayProgress {
        *self.progress.borrow()
    }

    /// Returns the progress at once, at each change, and after each pause.
    pub fn stream_progress(&self) -> ResponseStream<GatewayProgress> {
        let (mut progress, pause) = (self.progress.clone(), self.epoch / REPORTS_PER_EPOCH);
        progress.mark_changed();
        let reports = stream::unfold(progress, move |mut progress| async move {
            (timeout(pause, progress.changed()).await.unwrap_or(Ok(()))).ok()?;
            let report = *progress.borrow_and_update();
            Some((Ok(report), progress))
        });
        reports.boxed()
    }

    /// Returns the answers of `shares` from each table, with heartbeats. The stream ends after
    /// [`MAX_STREAM_EPOCH_COUNT`] epochs, or with an error when it is shed. After another error it has only heartbeats.
    pub fn stream_answers(&self, shares: CohortShares) -> AnswerStream {
        let (new_cursors, epoch, shares) = (self.new_cursors.clone(), self.epoch, Arc::new(shares));
        let ((sender, mut receiver), first_position) = (
            mpsc::channel(MAX_UNREAD_ANSWER_COUNT),
            shares.first_position(),
        );
        let slot_count = shares.total_slot_count();
        let (slots, shed_signal) = self.load.count_slots(slot_count);
        // The send fails only while the gateway is stopping.
        let add_cursor = move |position| {
            let _ = &slots;
            drop(new_cursors.send(StreamCursor {
                position,
                created_at: Instant::now(),
                slot_count,
                shares: Arc::downgrade(&shares),
                answers: sender.clone(),
            }))
        };
        add_cursor(first_position);
        let deliveries = stream::poll_fn(move |context| receiver.poll_recv(context));
        let answers = deliveries.map(move |delivery| {
            let Delivery { answer, is_last } = delivery?;
            if is_last {
                add_cursor(answer.end_position());
            }
            Ok(Some(answer))
        });
        let (deadline, metrics) = (
            Instant::now() + epoch * MAX_STREAM_EPOCH_COUNT,
            self.metrics.clone(),
        );
        let state = Some((answers, shed_signal, metrics));
        let messages = stream::unfold(state, move |state| async move {
            let (mut answers, mut shed_signal, metrics) = state?;
            let message = tokio::select! {
                biased;
                _ = &mut shed_signal => {
                    metrics.record_refusals.count_event("shed");
                    let detail = "the gateway has more streams of records than its cores can serve".into();
                    return Some((Err(ApiError::Overloaded { detail }), None));
                }
                message = timeout(epoch / HEARTBEATS_PER_EPOCH, answers.next()) => message,
            };
            let message = message.unwrap_or(Some(Ok(None)))?;
            (Instant::now() < deadline).then_some((message, Some((answers, shed_signal, metrics))))
        });
        // The first heartbeat shows the entry gateway that the stream has started.
        stream::iter([Ok(None)]).chain(messages).boxed()
    }
}

async fn dispatch_passes(
    records: Arc<RecordState>,
    scheduler: Arc<Scheduler>,
    mut new_cursors: mpsc::UnboundedReceiver<StreamCursor>,
    progress: watch::Sender<GatewayProgress>,
    load: Arc<SlotLoad>,
) -> Task {
    let core_count = Handle::current().metrics().num_workers();
    let (mut schedule, mut passes) = (PassSchedule::default(), JoinSet::new());
    let (mut table_ends, mut meter) =
        (records.table_end.subscribe(), LoadMeter::new(records.epoch));
    let (mut busy_clock, mut speed_meter) = (BusyClock::new(), SpeedMeter::new(records.epoch));
    let [mut sweep_timer, mut sample_timer] =
        [records.epoch / SWEEPS_PER_EPOCH, LOAD_SAMPLE_INTERVAL].map(|period| {
            let mut timer = interval(period);
            timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
            timer
        });
    let find_current_end = |position| find_table_end(&records.read_ledger(), position);
    loop {
        tokio::select! {
            Some(cursor) = new_cursors.recv() => schedule.add_cursor(cursor, find_current_end),
            Some(result) = passes.join_next() => {
                let (pass, cursors) = result??;
                schedule.finish_pass(pass, cursors, find_current_end);
            }
            due_time = sample_timer.tick() => {
                let (duration, busy_time) = busy_clock.take_sample(due_time);
                meter.record_sample(duration, busy_time, load.slot_count());
            }
            _ = sweep_timer.tick() => {
                load.update_limit(meter.slot_limit());
                records.metrics.record_slot_limit.set(meter.slot_limit() as i64);
                schedule.retain_cursors(|cursor: &StreamCursor| !cursor.answers.is_closed());
                schedule.start_sweeps();
            }
            _ = table_ends.changed() => {}
        }
        let ledger = records.read_ledger();
        let find_end = |position| find_table_end(&ledger, position);
        // Streams that catch up leave half of the cores to the connections.
        while passes.len() < core_count
            && let Some((pass, cursors)) =
                schedule.start_pass(2 * passes.len() < core_count, find_end)
        {
            let (table, records) = (ledger.find_table(pass.position), records.clone());
            let run = move || match table.map_err(convert_error) {
                Ok(table) => {
                    let table = table.expect("the schedule has found it");
                    (pass, run_pass(&records, &table, pass, cursors))
                }
                Err(error) => {
                    for cursor in cursors {
                        drop(cursor.answers.try_send(Err(error.clone())));
                    }
                    (pass, Vec::new())
                }
            };
            let scheduler = scheduler.clone();
            // Other tasks can hold every permit while they wait for ingest, and this loop bounds the passes.
            passes.spawn(async move { scheduler.run_task(Priority::Payment, run).await });
        }
        let table_end = ledger.get_table_end();
        let answered_position = schedule.get_answered_position(table_end);
        if answered_position < records.backlog_end.load(Ordering::Relaxed).min(table_end) {
            meter.record_backlog();
            speed_meter.reset();
        } else if !meter.is_saturated() {
            speed_meter.reset();
        } else if answered_position > progress.borrow().answered_position
            && let Some(table) = describe_table(&records, &ledger, answered_position - 1, &load)
            && let Some(lateness) = speed_meter.record_table(table)
        {
            // The wallets that other operators have shed must not return through this one.
            load.record_shortage();
            if let Lateness::Lasting { capacity } = lateness {
                meter.set_capacity(capacity);
                load.shed_streams(meter.slot_limit());
            }
        }
        // Every wait is delayed while a live pass remains, however few cores it uses.
        busy_clock.set_pass_share(match answered_position < table_end {
            true => 1.0,
            false => passes.len() as f64 / core_count as f64,
        });
        let report = GatewayProgress {
            answered_position,
            is_full: load.is_full(),
        };
        progress.send_if_modified(|old| std::mem::replace(old, report) != report);
    }
}

/// Describes the table with the leaf at `position`, which the live streams have just passed.
fn describe_table(
    records: &RecordState,
    ledger: &RecentLedger,
    position: u64,
    load: &SlotLoad,
) -> Option<AnsweredTable> {
    let (table, time) = (ledger.find_table(position).ok()??, records.measure_age());
    let feed_delay = Duration::from_millis(records.feed_delay_ms.load(Ordering::Relaxed));
    Some(AnsweredTable {
        time,
        seal_time: Duration::from_millis(table.seal_timestamp_ms()),
        delay: feed_delay + time.saturating_sub(ledger.find_build_time(position)?),
        slot_count: load.slot_count(),
    })
}

/// Returns the end of the table with the leaf at `position`, or `None` if it is not built yet. The
/// streams at a position whose table is gone get their error in a pass of their own.
fn find_table_end(ledger: &RecentLedger, position: u64) -> Option<u64> {
    match ledger.find_table(position) {
        Ok(table) => table.map(|table| table.end_position()),
        Err(_) => Some(position.saturating_add(1)),
    }
}

/// Sends the answers from `table` to the open streams of `cursors`. Returns those that continue.
fn run_pass(
    records: &RecordState,
    table: &RecordTable,
    pass: PassId,
    cursors: Vec<StreamCursor>,
) -> Vec<StreamCursor> {
    let (shares, cursors): (Vec<_>, Vec<_>) = (cursors.into_iter())
        .filter_map(|cursor| Some((cursor.shares.upgrade()?, cursor)))
        .unzip();
    let (cohorts, metrics) = (
        Vec::from_iter(shares.iter().map(Arc::as_ref)),
        &records.metrics,
    );
    let is_live = pass.class == StreamClass::Live;
    let counters = match is_live {
        true => &metrics.record_passes,
        false => &metrics.catch_up_passes,
    };
    let slot_count = cursors.iter().map(Cursor::slot_count).sum();
    let answers = counters.measure_pass(slot_count, || answer_cohorts(table, &cohorts));
    let cursors = (cursors.into_iter().zip(answers)).filter_map(|(mut cursor, answer)| {
        if is_live {
            metrics.answered.observe_age(table.seal_timestamp_ms());
        } else {
            records.record_catch_up_delay(cursor.created_at.elapsed());
        }
        let is_last = cursor.answers.capacity() == 1;
        (cursor.answers.try_send(Ok(Delivery { answer, is_last }))).ok()?;
        cursor.position = table.end_position();
        (!is_last).then_some(cursor)
    });
    cursors.collect()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use shardnote_pir::CohortRequest;
    use shardnote_pir::messages::SealedKey;
    use shardnote_pir::operator::records::{SealedBatch, TableBuilder};
    use shardnote_pir::testing::{IndexedBatch, SyntheticChains, create_output};
    use shardnote_protocol::chain::ShardId;
    use shardnote_protocol::network::{NETWORK_FILE_VERSION, Network};
    use shardnote_protocol::operator::OperatorKey;
    use shardnote_protocol::testing::TestNetwork;

    use super::*;
    use crate::process::WorkerContext;
    use crate::records::RecordService;

    fn start_service() -> (RecordService, WorkerContext, JoinSet<Task>) {
        let network = Network {
            format_version: NETWORK_FILE_VERSION,
            gateways: Vec::new(),
            operators: Vec::new(),
            nodes: Vec::new(),
            key_changes: Vec::new(),
            genesis: TestNetwork::new(1, 1, 1).genesis,
        };
        let (key, workers) = (OperatorKey::from_seed(&[1; 32]), WorkerContext::default());
        let (options, mut tasks) = (Default::default(), JoinSet::new());
        let service = RecordService::new(&network, &key, &options, &workers, &mut tasks);
        (service, workers, tasks)
    }

    fn open_stream(service: &RecordService) -> AnswerStream {
        let sealed_key = SealedKey {
            operator_key: service.identity.public_key(),
            encapsulated_key: [9; 32],
        };
        let request = CohortRequest {
            slot_count: 1,
            queries: vec![(0, sealed_key)],
        };
        (service.passes).stream_answers(service.identity.open_cohort(&request).unwrap())
    }

    #[tokio::test]
    async fn shedding_ends_only_the_newest_streams_and_refuses_their_return() {
        let (service, _, _tasks) = start_service();
        let mut streams = [(); 3].map(|()| open_stream(&service).skip(1));
        let load = &service.passes.load;
        load.record_shortage();
        load.shed_streams(2);
        assert!(load.is_full() && load.slot_count() == 2);
        let messages = streams
            .each_mut()
            .map(|stream| stream.next().now_or_never());
        assert!(matches!(
            messages,
            [None, None, Some(Some(Err(ApiError::Overloaded { .. })))]
        ));
        assert!(matches!(streams[2].next().now_or_never(), Some(None)));
        drop(streams);
        assert_eq!(load.slot_count(), 0);
    }

    #[tokio::test]
    async fn pass_runs_while_other_tasks_hold_every_permit_for_waits() {
        let (service, workers, _tasks) = start_service();
        let mut permits = Vec::new();
        while let Some(permit) = (workers.scheduler.acquire_permit(Priority::Wait)).now_or_never() {
            permits.push(permit);
            tokio::task::yield_now().await;
        }
        let batch = IndexedBatch::new(vec![create_output(None, &mut rand::rng())]);
        let seal = SyntheticChains::default().build_seal(1, &[(ShardId(0), &batch)]);
        let batches = seal.decisions.iter().map(|decision| SealedBatch {
            decision,
            outputs: &batch.outputs,
            lookup_keys: &batch.lookup_keys,
            tree: Some(&batch.tree),
        });
        let seal = TableBuilder::new(1000).append_seal(&seal.header, &[], batches);
        service.state.append_seal(seal.unwrap(), None);
        let mut answers =
            open_stream(&service).filter_map(|message| std::future::ready(message.unwrap()));
        let answer = answers.next().await;
        assert_eq!(answer.map(|answer| answer.end_position()), Some(1));
    }
}
