//! Serves waiting wallets with certified records, as their entry gateway or as a peer.
//! `docs/records.md` describes the design.

mod backfill;
mod cohorts;
mod feed;
mod load;
#[cfg(test)]
mod measurement;
mod passes;
mod peers;
mod schedule;
mod shedding;
mod tail;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use shardnote_api::proto::{Payload, records_server};
use shardnote_api::server::ConnectionQuota;
use shardnote_api::service::{PayloadStream, decode_request, get_client_quota};
use shardnote_api::{ApiError, ClientOptions};
use shardnote_health::CacheGauge;
use shardnote_pir::messages::PeerFailure;
use shardnote_pir::operator::OperatorIdentity;
use shardnote_pir::operator::records::{
    Admission, CheckpointStream, DOWN_EPOCH_PERCENTAGE, EntryFailure, PreparedSeal, RecentLedger,
    TailLedger,
};
use shardnote_pir::{
    CohortRequest, MAX_SLOT_COUNT, MAX_STREAM_EPOCH_COUNT, RecordReply, RecordRequest,
};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::{Request, Response, Status};

use self::backfill::Backfill;
use self::cohorts::{CohortRunner, NewMember};
use self::passes::PassQueue;
use self::peers::CohortPeers;
use self::tail::TailService;
use crate::GatewayError;
use crate::chains::ChainStarter;
use crate::ledger::Ledger;
use crate::monitoring::WorkloadMetrics;
use crate::process::WorkerContext;
use crate::queue_share::{Reservation, SharedCapacity};
use crate::tables::convert_error;

/// The slots of all standing queries of this process. Their selections take 3,840 bytes each.
const MAX_TOTAL_SLOT_COUNT: usize = 1 << 18;
/// The requests that wait for the next cohort.
const MAX_NEW_MEMBER_COUNT: usize = 8192;
/// A stream ends if its wallet leaves this many replies unread.
const MAX_UNSENT_REPLY_COUNT: usize = 16;
/// A request waits for at most this percentage of an epoch while many others start.
const START_EPOCH_PERCENTAGE: u32 = 50;
/// The tables of 3.5 s at the peak, which is longer than a failover takes.
const CATCH_UP_BYTE_COUNT: usize = 48 << 20;
/// The tables of 1.1 s at the peak. A new wait is less far behind.
const NEW_WAIT_BYTE_COUNT: usize = 16 << 20;

type Task = Result<Infallible, GatewayError>;

/// The recent tables and checkpoints.
struct RecordState {
    ledger: RwLock<RecentLedger>,
    /// It is locked before `ledger`.
    tails: Mutex<TailLedger>,
    backfill: Backfill,
    created_at: Instant,
    /// Changes with each seal that adds a table.
    table_end: watch::Sender<u64>,
    /// From the arrival of the newest appended seal's root block until it was appended.
    feed_delay_ms: AtomicU64,
    /// The greatest sum of the time of a pass that catches up and the age of one of its streams. What
    /// of it lies in the future is the recent delay of such streams.
    catch_up_deadline_ms: AtomicU64,
    /// The position after the newest full table.
    backlog_end: AtomicU64,
    epoch: Duration,
    metrics: Arc<WorkloadMetrics>,
}

/// The slots of a standing query or of a cohort. Dropping it frees them.
struct SlotReservation {
    _capacity: Reservation,
    slot_count: usize,
    metrics: Arc<WorkloadMetrics>,
}

impl Drop for SlotReservation {
    fn drop(&mut self) {
        self.metrics.record_slots.dec_by(self.slot_count as i64);
    }
}

pub struct RecordService {
    state: Arc<RecordState>,
    identity: Arc<OperatorIdentity>,
    passes: PassQueue,
    peers: Arc<CohortPeers>,
    tail: Arc<TailService>,
    new_members: mpsc::Sender<NewMember>,
    /// Each slot counts as one byte.
    capacity: SharedCapacity,
    _table_gauge: CacheGauge,
}

impl RecordState {
    fn read_ledger(&self) -> RwLockReadGuard<'_, RecentLedger> {
        self.ledger.read().expect("no holder panics")
    }

    fn write_ledger(&self) -> RwLockWriteGuard<'_, RecentLedger> {
        self.ledger.write().expect("no holder panics")
    }

    fn lock_tails(&self) -> MutexGuard<'_, TailLedger> {
        self.tails.lock().expect("no holder panics")
    }

    fn measure_age(&self) -> Duration {
        self.created_at.elapsed()
    }

    /// Returns how long the root block of the table after `answered_position` has waited, or else that
    /// of the newest seal; or how long the streams that catch up have waited, if that is longer.
    fn measure_delay(&self, answered_position: u64) -> Duration {
        let built_at = self.read_ledger().find_build_time(answered_position);
        let pass_delay = built_at.map_or(Duration::ZERO, |time| self.measure_age() - time);
        (Duration::from_millis(self.feed_delay_ms.load(Ordering::Relaxed)) + pass_delay)
            .max(self.measure_catch_up_delay())
    }

    fn measure_catch_up_delay(&self) -> Duration {
        Duration::from_millis(self.catch_up_deadline_ms.load(Ordering::Relaxed))
            .saturating_sub(self.measure_age())
    }

    /// Records that a stream is still catching up after `delay`.
    fn record_catch_up_delay(&self, delay: Duration) {
        let deadline_ms = (self.measure_age() + delay).as_millis() as u64;
        (self.catch_up_deadline_ms).fetch_max(deadline_ms, Ordering::Relaxed);
    }

    /// `arrival_time` is that of the root block, if it is known.
    fn append_seal(&self, seal: PreparedSeal, arrival_time: Option<Instant>) {
        for table in seal.tables() {
            self.metrics.built.observe_age(table.seal_timestamp_ms());
            if table.is_full() {
                self.backlog_end
                    .store(table.end_position(), Ordering::Relaxed);
            }
        }
        let mut ledger = self.write_ledger();
        if let Some(position) = seal.get_start_position() {
            self.backfill.restart(seal.epoch(), position);
        }
        let _old_tables = ledger.append_seal(seal, self.measure_age());
        let end = ledger.get_table_end();
        drop(ledger);
        if let Some(time) = arrival_time {
            (self.feed_delay_ms).store(time.elapsed().as_millis() as u64, Ordering::Relaxed);
        }
        (self.table_end).send_if_modified(|old_end| std::mem::replace(old_end, end) != end);
    }
}

impl RecordService {
    /// Adds the tasks that build the tables from `ledger` and answer the queries to `tasks`.
    pub fn start(
        network: &Network,
        operator_key: &OperatorKey,
        client_options: &ClientOptions,
        workers: &WorkerContext,
        ledger: &Arc<Ledger>,
        tasks: &mut JoinSet<Task>,
        chains: &mut ChainStarter,
    ) -> Self {
        let service = Self::new(network, operator_key, client_options, workers, tasks);
        tasks.spawn(feed::follow_seals(ledger.clone(), service.state.clone()));
        let (ledger, state) = (ledger.clone(), service.state.clone());
        tasks.spawn((service.peers.clone()).report_feed_lag(ledger.clone(), state.clone()));
        tasks.spawn(backfill::rebuild_tables(ledger.clone(), state.clone()));
        tasks.spawn(backfill::read_batches(ledger.clone(), state.clone()));
        chains.add_following_part(move |chain| match chain {
            ChainId::Shard(shard) => Some(Box::pin(feed::follow_shard(
                ledger.clone(),
                state.clone(),
                shard,
            ))),
            _ => None,
        });
        service
    }

    fn new(
        network: &Network,
        operator_key: &OperatorKey,
        client_options: &ClientOptions,
        workers: &WorkerContext,
        tasks: &mut JoinSet<Task>,
    ) -> Self {
        let genesis = &network.genesis;
        let epoch = Duration::from_millis(genesis.timing.epoch_ms);
        let state = Arc::new(RecordState {
            ledger: RwLock::new(RecentLedger::new(genesis.timing.epoch_ms)),
            table_end: watch::Sender::new(0),
            feed_delay_ms: AtomicU64::new(0),
            catch_up_deadline_ms: AtomicU64::new(0),
            backlog_end: AtomicU64::new(0),
            tails: Mutex::new(TailLedger::new(epoch)),
            backfill: Backfill::default(),
            created_at: Instant::now(),
            epoch,
            metrics: workers.metrics.clone(),
        });
        let passes = PassQueue::start(state.clone(), &workers.scheduler, tasks);
        let peers = CohortPeers::start(
            network,
            operator_key,
            client_options,
            (&state, &passes),
            tasks,
        );
        let runner = CohortRunner {
            state: state.clone(),
            passes: passes.clone(),
            peers: peers.clone(),
            created_at: tokio::time::Instant::now(),
        };
        let (new_members, receiver) = mpsc::channel(MAX_NEW_MEMBER_COUNT);
        tasks.spawn(Arc::new(runner).start_cohorts(receiver));
        let scheduler = workers.scheduler.clone();
        let gauge_state = state.clone();
        let read_size = move || gauge_state.read_ledger().count_table_bytes(0) as u64;
        Self {
            _table_gauge: CacheGauge::register("record_tables", read_size),
            tail: TailService::start(state.clone(), peers.clone(), scheduler, tasks),
            state,
            identity: Arc::new(OperatorIdentity::new(*genesis.id(), operator_key.clone())),
            passes,
            peers,
            new_members,
            capacity: SharedCapacity::new(MAX_TOTAL_SLOT_COUNT),
        }
    }

    /// In an overload, refuses a wallet's query beyond the limit, so that the running ones stay on time.
    /// One that is behind them is refused during a shortage. One that is far behind counts several times, and needs earlier such queries to have caught up.
    async fn admit_stream(&self, position: u64, slot_count: usize) -> Result<(), ApiError> {
        let (load, epoch) = (&self.passes.load, self.state.epoch);
        if !load.is_overloaded() {
            return Ok(());
        }
        let [own_bytes, live_bytes] = [position, self.passes.progress().answered_position]
            .map(|position| self.state.read_ledger().count_table_bytes(position));
        let behind_bytes = own_bytes.saturating_sub(live_bytes);
        let weight = 1 + behind_bytes / CATCH_UP_BYTE_COUNT;
        if load.is_full()
            || behind_bytes > NEW_WAIT_BYTE_COUNT && load.has_shortage()
            || weight > 1 && self.state.measure_catch_up_delay() > epoch
        {
            return Err(self.refuse_load());
        }
        let start = load.wait_for_start(weight * slot_count);
        (timeout(epoch * START_EPOCH_PERCENTAGE / 100, start).await).map_err(|_| self.refuse_load())
    }

    fn refuse_load(&self) -> ApiError {
        self.passes.load.record_refusal();
        self.count_refusal("load");
        let detail =
            "the gateway has as many streams of records as its cores can serve on time".into();
        ApiError::Overloaded { detail }
    }

    fn reserve_slots(
        &self,
        quota: &ConnectionQuota,
        slot_count: usize,
    ) -> Result<SlotReservation, ApiError> {
        let Some(capacity) = self.capacity.reserve_bytes(quota.id(), slot_count) else {
            self.count_refusal("full");
            let detail = format!(
                "the client's share of the {MAX_TOTAL_SLOT_COUNT} slots of standing queries is full"
            );
            return Err(ApiError::Overloaded { detail });
        };
        self.state.metrics.record_slots.inc_by(slot_count as i64);
        Ok(SlotReservation {
            _capacity: capacity,
            slot_count,
            metrics: self.state.metrics.clone(),
        })
    }

    /// Returns the replies to `request`, if it cannot join a cohort. While no choice of peers would let it
    /// start, it waits without any pass, which also spaces the wallet's retries.
    async fn check_request(
        &self,
        request: &RecordRequest,
        slot_count: usize,
    ) -> Result<Option<BoxStream<'static, RecordReply>>, ApiError> {
        let refuse_as_entry = || {
            self.count_refusal("entry_failed");
            let detail = EntryFailure.to_string();
            ApiError::Unreachable { detail }
        };
        let shard = request.shard;
        if !self.state.read_ledger().is_ready(shard) {
            self.count_refusal("not_ready");
            let detail = format!("the gateway has no recent seal or no block of shard={shard}");
            return Err(ApiError::NotFound { detail });
        }
        if self.peers.conditions().is_entry_behind {
            return Err(refuse_as_entry());
        }
        let decision = self.peers.wait_for_conditions(|conditions| {
            let admission = conditions.check_admission(&request.peers);
            matches!(admission, Admission::Start | Admission::ReplacePeer(_))
        });
        let deadline = Instant::now() + self.state.epoch * DOWN_EPOCH_PERCENTAGE / 100;
        let local_position = request.tail_position.min(request.counts.local);
        let leaves = [(None, request.next_position), (Some(shard), local_position)];
        if (timeout_at(deadline, self.state.wait_for_leaves(&leaves)).await).is_err() {
            self.count_refusal("not_ready");
            let detail = format!(
                "the gateway is still building the tables from next_position={}",
                request.next_position
            );
            return Err(ApiError::NotFound { detail });
        }
        drop(timeout_at(deadline, decision).await);
        if !self.state.read_ledger().can_start_stream(request) {
            return Ok(Some(self.stream_checkpoints(request)));
        }
        let admission = self.peers.conditions().check_admission(&request.peers);
        let (cause, peer_index) = match admission {
            Admission::Start => {
                return self
                    .admit_stream(request.next_position, slot_count)
                    .await
                    .map(|()| None);
            }
            Admission::ReplacePeer(index) => ("peer_replaced", index as u8),
            // The wallet backs off, instead of trying every choice of peers.
            Admission::WaitForPeer(_) if self.passes.load.is_full() => {
                return Err(self.refuse_load());
            }
            Admission::WaitForPeer(index) => ("peer_failed", index as u8),
            Admission::WaitForNetwork => return Err(refuse_as_entry()),
        };
        self.count_refusal(cause);
        let reply = RecordReply::PeerFailed(PeerFailure { peer_index });
        Ok(Some(stream::iter([reply]).boxed()))
    }

    /// Rule RECORD-7: answers a `request` whose next table is gone.
    fn stream_checkpoints(&self, request: &RecordRequest) -> BoxStream<'static, RecordReply> {
        let (state, epoch) = (self.state.clone(), self.state.epoch);
        let start = Some((CheckpointStream::new(request), Duration::ZERO));
        let replies = stream::unfold(start, move |next| {
            let state = state.clone();
            async move {
                let (mut checkpoints, delay) = next?;
                sleep(delay).await;
                let reply = checkpoints.take_reply(&state.read_ledger());
                if matches!(reply, RecordReply::Expired) {
                    state.metrics.record_refusals.count_event("expired");
                    return Some((reply, None));
                }
                let delay = CheckpointStream::get_reply_interval(epoch);
                Some((reply, Some((checkpoints, delay))))
            }
        });
        (replies.take_until(sleep(epoch * MAX_STREAM_EPOCH_COUNT))).boxed()
    }

    fn count_refusal(&self, cause: &'static str) {
        self.state.metrics.record_refusals.count_event(cause);
    }
}

#[tonic::async_trait]
impl records_server::Records for RecordService {
    type StreamRecordsStream = PayloadStream;
    type StreamCohortAnswersStream = PayloadStream;
    type FollowProgressStream = PayloadStream;

    async fn stream_records(
        &self,
        request: Request<Payload>,
    ) -> Result<Response<PayloadStream>, Status> {
        let quota = get_client_quota(&request)?;
        let request: RecordRequest = decode_request(request.get_ref())?;
        let slot_count = request.count_slots().map_err(convert_error)?;
        let reservation = self.reserve_slots(&quota, slot_count)?;
        if let Some(replies) = self.check_request(&request, slot_count).await? {
            let replies = replies.map(move |reply| {
                let _ = &reservation;
                Ok(Payload::from_value(&reply))
            });
            let replies = self.tail.amend_replies(&request, replies);
            return Ok(Response::new(replies.map(|reply| Ok(reply?)).boxed()));
        }
        let (replies, mut receiver) = mpsc::channel(MAX_UNSENT_REPLY_COUNT);
        let cohort_replies = stream::poll_fn(move |context| receiver.poll_recv(context));
        let amended_replies = self.tail.amend_replies(&request, cohort_replies);
        let member = NewMember {
            request,
            slot_count,
            replies,
            reservation,
        };
        (self.new_members.try_send(member)).map_err(|_| {
            self.count_refusal("full");
            let detail = format!("{MAX_NEW_MEMBER_COUNT} standing queries are waiting to start");
            ApiError::Overloaded { detail }
        })?;
        self.state.metrics.record_streams.inc();
        let replies = amended_replies.map(|reply| Ok(reply?));
        Ok(Response::new(replies.boxed()))
    }

    async fn stream_cohort_answers(
        &self,
        request: Request<Payload>,
    ) -> Result<Response<PayloadStream>, Status> {
        let quota = get_client_quota(&request)?;
        let request: CohortRequest = decode_request(request.get_ref())?;
        let slot_count = request.count_slots().map_err(convert_error)?;
        if quota.operator().is_none() && slot_count > MAX_SLOT_COUNT {
            let detail = format!(
                "slot_count={slot_count} is more than {MAX_SLOT_COUNT}, the limit of a client that is not an operator"
            );
            return Err(ApiError::Rejected { detail }.into());
        }
        if !self.passes.load.has_cohort_capacity() {
            return Err(self.refuse_load().into());
        }
        let (reservation, identity) = (
            self.reserve_slots(&quota, slot_count)?,
            self.identity.clone(),
        );
        let open_cohort = move || identity.open_cohort(&request).map_err(convert_error);
        let shares = quota.run_read(open_cohort).await?;
        let leaves = [(None, shares.first_position())];
        drop(timeout(self.state.epoch, self.state.wait_for_leaves(&leaves)).await);
        let messages = self.passes.stream_answers(shares).map(move |message| {
            let _ = &reservation;
            Ok(Payload::from_value(&message?))
        });
        Ok(Response::new(messages.boxed()))
    }

    async fn answer_tail(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        // The caller chooses the tables, and so how much this process builds.
        if get_client_quota(&request)?.operator().is_none() {
            let detail = "only an operator may call AnswerTail".into();
            return Err(ApiError::Rejected { detail }.into());
        }
        let (request, identity) = (decode_request(request.get_ref())?, self.identity.clone());
        Ok(Response::new(
            self.tail.clone().answer_request(identity, request).await?,
        ))
    }

    async fn follow_progress(
        &self,
        _: Request<Payload>,
    ) -> Result<Response<PayloadStream>, Status> {
        let reports = self.passes.stream_progress();
        let reports = reports.map(|report| Ok(Payload::from_value(&report?)));
        Ok(Response::new(reports.boxed()))
    }
}
