//! Rules RECORD-9 and RECORD-10: runs the rounds over tail tables, and adds their answers to the streams.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use shardnote_api::ApiError;
use shardnote_api::proto::Payload;
use shardnote_api::server::{Priority, Scheduler};
use shardnote_health::CacheGauge;
use shardnote_pir::operator::OperatorIdentity;
use shardnote_pir::operator::records::{TailAnswerer, TailBatch, TailWaits};
use shardnote_pir::{RecordReply, RecordRequest, TailAnswers, TailRequest};
use shardnote_protocol::encoding::decode;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use super::peers::CohortPeers;
use super::{RecordState, Task};
use crate::GatewayError;
use crate::tables::convert_error;

const ANSWER_TAIL_METHOD: &str = "/shardnote.v1.Records/AnswerTail";

pub(super) struct TailService {
    state: Arc<RecordState>,
    peers: Arc<CohortPeers>,
    scheduler: Arc<Scheduler>,
    answerer: Arc<TailAnswerer>,
    _table_gauge: CacheGauge,
    waits: Mutex<TailWaits>,
    route_seed: u64,
}

impl TailService {
    pub fn start(
        state: Arc<RecordState>,
        peers: Arc<CohortPeers>,
        scheduler: Arc<Scheduler>,
        tasks: &mut JoinSet<Task>,
    ) -> Arc<Self> {
        let answerer = Arc::new(TailAnswerer::default());
        let service = Arc::new(Self {
            state,
            peers,
            scheduler,
            answerer: answerer.clone(),
            _table_gauge: CacheGauge::register("tail_tables", move || answerer.byte_count()),
            waits: Mutex::default(),
            route_seed: rand::random(),
        });
        tasks.spawn(service.clone().run_rounds());
        service
    }

    fn lock_waits(&self) -> MutexGuard<'_, TailWaits> {
        self.waits.lock().expect("no holder panics")
    }

    /// Returns `replies` to the valid `request`, with the answers from tail tables. A reply is decoded
    /// only while the stream's shard is stalled.
    pub fn amend_replies<S: Stream<Item = Result<Payload, ApiError>> + Unpin>(
        &self,
        request: &RecordRequest,
        replies: S,
    ) -> impl Stream<Item = Result<Payload, ApiError>> + use<S> {
        let (wait, state) = (self.lock_waits().add_wait(request), self.state.clone());
        let (first_height, heartbeat) =
            (request.height, Payload::from_value(&RecordReply::Heartbeat));
        let (mut replies, mut last_update, mut has_ended) = (replies, None::<Payload>, false);
        stream::poll_fn(move |context| {
            if has_ended {
                return std::task::Poll::Ready(None);
            }
            replies.poll_next_unpin(context).map(|payload| {
                let payload = match payload? {
                    Ok(payload) => payload,
                    Err(error) => return Some(Err(error)),
                };
                if payload != heartbeat {
                    last_update = Some(payload.clone());
                }
                if !wait.has_news() {
                    return Some(Ok(payload));
                }
                let decode_reply = |payload: &Payload| {
                    decode::<RecordReply>(&payload.data).expect("this process has encoded it")
                };
                let reply = decode_reply(&payload);
                let last_reply = last_update.as_ref().filter(|_| payload == heartbeat);
                let height = match last_reply.map(decode_reply) {
                    Some(RecordReply::Update(update)) => update.proof.header.height,
                    _ => first_height,
                };
                let reply = wait.amend_reply(reply, height, &state.read_ledger());
                let end_cause = match &reply {
                    Ok(RecordReply::Heartbeat | RecordReply::Update(_)) => None,
                    Ok(RecordReply::Expired) => Some("expired"),
                    Ok(RecordReply::PeerFailed(_)) => Some("peer_failed"),
                    Err(_) => Some("entry_failed"),
                };
                has_ended = end_cause.is_some();
                end_cause.inspect(|cause| state.metrics.tail_stream_ends.count_event(cause));
                Some(match reply {
                    Ok(reply) => Ok(Payload::from_value(&reply)),
                    Err(failure) => Err(ApiError::Unreachable {
                        detail: failure.to_string(),
                    }),
                })
            })
        })
    }

    /// Answers an entry gateway's `request` as a peer.
    pub async fn answer_request(
        self: Arc<Self>,
        identity: Arc<OperatorIdentity>,
        request: TailRequest,
    ) -> Result<Payload, ApiError> {
        let (slot_count, service) = (request.count_slots().map_err(convert_error)?, self.clone());
        // The entry gateway repeats the request for a table that is missing.
        for (range, _) in &request.tables {
            (self.state).request_leaf(range.shard, range.positions.start);
        }
        let answer = move || {
            let pass =
                || (service.answerer).answer_request(&identity, &request, &service.state.tails);
            let answers = (service.state.metrics.tail_passes).measure_pass(slot_count, pass);
            Ok(Payload::from_value(&answers.map_err(convert_error)?))
        };
        let result = self.scheduler.run_task(Priority::Wait, answer).await;
        result.map_err(|error| ApiError::Unreachable {
            detail: error.to_string(),
        })?
    }

    /// A round does not wait for the batches of the last one, so a slow peer delays only its own streams.
    /// A stream is in one batch at a time, which bounds the queue.
    async fn run_rounds(self: Arc<Self>) -> Task {
        let (state, mut batches) = (&self.state, JoinSet::new());
        let mut timer =
            interval(TailWaits::get_round_interval(state.epoch).max(Duration::from_millis(1)));
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            timer.tick().await;
            while let Some(result) = batches.try_join_next() {
                result??;
            }
            let plans = (state.lock_tails()).plan_shards(&state.read_ledger(), state.measure_age());
            for batch in self.lock_waits().start_round(&plans, state.measure_age()) {
                batches.spawn(self.clone().run_batch(batch.into()));
            }
        }
    }

    async fn run_batch(self: Arc<Self>, batch: Arc<TailBatch>) -> Result<(), GatewayError> {
        let (service, own_batch) = (self.clone(), batch.clone());
        let compute_answers = move || {
            let pass = || own_batch.compute_answers(&service.answerer, &service.state.tails);
            (service.state.metrics.tail_passes).measure_pass(own_batch.slot_count(), pass)
        };
        let (requests, route) = (batch.create_requests(), batch.derive_route(self.route_seed));
        let calls = (requests.iter()).map(|(operator_key, request)| {
            (self.peers).call_operator::<TailAnswers>(
                operator_key,
                route,
                ANSWER_TAIL_METHOD,
                request,
            )
        });
        let (own_answers, mut peer_answers) = tokio::join!(
            self.scheduler.run_task(Priority::Wait, compute_answers),
            join_all(calls)
        );
        batch.deliver_answers(
            own_answers?,
            std::array::from_fn(|index| peer_answers[index].take().unwrap_or_default()),
            &self.peers.conditions(),
            self.state.epoch,
            self.state.measure_age(),
        );
        Ok(())
    }
}
