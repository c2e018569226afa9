//! Groups new standing queries into cohorts, and drives each until its last wallet has left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, stream};
use shardnote_api::ApiError;
use shardnote_api::proto::Payload;
use shardnote_pir::operator::records::{
    Cohort, CohortSources, MAX_COHORT_SLOT_COUNT, MemberReply, OWN_SOURCE_INDEX, RecentLedger,
};
use shardnote_pir::{MAX_STREAM_EPOCH_COUNT, RecordReply, RecordRequest, TableAnswer};
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::passes::PassQueue;
use super::peers::CohortPeers;
use super::{MAX_NEW_MEMBER_COUNT, RecordState, SlotReservation, Task};

/// Cohorts start at most this often in an epoch. A stream misses nothing by starting late.
const STARTS_PER_EPOCH: u32 = 4;
/// How often in an epoch a cohort checks its timeouts.
const TIMEOUT_CHECKS_PER_EPOCH: u32 = 10;
/// How often in an epoch a cohort that holds answers checks whether their shards have minted them.
const MINT_CHECKS_PER_EPOCH: u32 = 100;
/// Each cohort draws how long it stays at a late peer, up to this percentage of an epoch. A silent peer
/// is down by then.
const MAX_MOVE_DELAY_EPOCH_PERCENTAGE: u32 = 65;

type ReplySender = mpsc::Sender<Result<Payload, ApiError>>;

/// A valid request.
pub(super) struct NewMember {
    pub request: RecordRequest,
    pub slot_count: usize,
    pub replies: ReplySender,
    pub reservation: SlotReservation,
}

pub(super) struct CohortRunner {
    pub state: Arc<RecordState>,
    pub passes: PassQueue,
    pub peers: Arc<CohortPeers>,
    pub created_at: Instant,
}

impl CohortRunner {
    pub async fn start_cohorts(self: Arc<Self>, mut receiver: mpsc::Receiver<NewMember>) -> Task {
        let mut cohorts = JoinSet::new();
        loop {
            let mut members = Vec::new();
            if receiver.recv_many(&mut members, MAX_NEW_MEMBER_COUNT).await == 0 {
                return std::future::pending().await;
            }
            let mut by_slot_count = BTreeMap::<_, Vec<_>>::new();
            for member in members {
                by_slot_count
                    .entry(member.slot_count)
                    .or_default()
                    .push(member);
            }
            for (slot_count, mut members) in by_slot_count {
                while !members.is_empty() {
                    let first_index = members
                        .len()
                        .saturating_sub(MAX_COHORT_SLOT_COUNT / slot_count);
                    cohorts.spawn(
                        self.clone()
                            .run_cohort(members.split_off(first_index), slot_count),
                    );
                }
            }
            while let Some(result) = cohorts.try_join_next() {
                result?;
            }
            sleep(self.state.epoch / STARTS_PER_EPOCH).await;
        }
    }

    /// Returns the next of `check_count` times in each epoch. All cohorts share them, so that one
    /// wake-up of a thread serves many.
    fn get_next_check_time(&self, check_count: u32) -> Instant {
        let interval_ns = (self.state.epoch / check_count).as_nanos().max(1);
        let offset_ns = (self.created_at.elapsed().as_nanos() + 1).next_multiple_of(interval_ns);
        self.created_at + Duration::from_nanos(offset_ns as u64)
    }

    /// Returns the messages of all `sources`, each with the index of its source. `None` stands for
    /// the end of a source's stream.
    fn open_sources(
        &self,
        (own_shares, peer_requests): CohortSources,
    ) -> impl Stream<Item = (usize, Option<Option<TableAnswer>>)> + Unpin + use<> {
        let peer_streams =
            (peer_requests.into_iter()).map(|request| self.peers.stream_answers(request));
        let sources = [self.passes.stream_answers(own_shares)]
            .into_iter()
            .chain(peer_streams);
        stream::select_all(sources.enumerate().map(|(index, source)| {
            let source = source.map(Result::ok).chain(stream::iter([None]));
            source.map(move |message| (index, message))
        }))
    }

    /// The slots stay reserved until the cohort ends or replaces its sources, because its passes
    /// include the members that left.
    async fn run_cohort(self: Arc<Self>, members: Vec<NewMember>, slot_count: usize) {
        let (epoch, started_at) = (self.state.epoch, Instant::now());
        let first_live_position = *self.state.table_end.borrow();
        let (requests, mut reservations): (Vec<_>, Vec<_>) = (members.into_iter())
            .map(|member| {
                let reservation = Arc::new(member.reservation);
                (
                    (member.request, (member.replies, reservation.clone())),
                    reservation,
                )
            })
            .unzip();
        let move_delay = (epoch * MAX_MOVE_DELAY_EPOCH_PERCENTAGE / 100).mul_f64(rand::random());
        let (mut cohort, sources) = Cohort::new(requests, slot_count, epoch, move_delay);
        let mut messages = self.open_sources(sources);
        while cohort.member_count() > 0 && started_at.elapsed() < epoch * MAX_STREAM_EPOCH_COUNT {
            if let Some(sources) = cohort.replace_sparse_sources(started_at.elapsed()) {
                messages = self.open_sources(sources);
                reservations.retain(|reservation| Arc::strong_count(reservation) > 1);
            }
            let check_count = match cohort.is_waiting_for_mint() {
                true => MINT_CHECKS_PER_EPOCH,
                false => TIMEOUT_CHECKS_PER_EPOCH,
            };
            let mut next =
                match timeout_at(self.get_next_check_time(check_count), messages.next()).await {
                    Ok(None) => return,
                    result => result.ok().flatten(),
                };
            // After a pause of this process, a peer's message must be seen before its timeout.
            while let Some((source_index, message)) = next {
                match message {
                    Some(answer) => {
                        if source_index != OWN_SOURCE_INDEX
                            && let Some(answer) = &answer
                            && answer.end_position() > first_live_position
                            && let Some(time_ms) = self.state.read_ledger().find_seal_time(answer)
                        {
                            self.state.metrics.peer_answered.observe_age(time_ms);
                        }
                        cohort.accept_message(source_index, answer, started_at.elapsed())
                    }
                    None => cohort.fail_source(source_index),
                }
                next = messages.next().now_or_never().flatten();
            }
            let (conditions, ledger) = (self.peers.conditions(), self.state.read_ledger());
            cohort.send_replies(
                &ledger,
                &conditions,
                started_at.elapsed(),
                |(sender, _), reply| self.send_reply(&ledger, sender, reply),
            );
        }
    }

    /// Returns whether the wallet's stream has taken `reply`.
    fn send_reply(&self, ledger: &RecentLedger, sender: &ReplySender, reply: MemberReply) -> bool {
        let metrics = &self.state.metrics;
        let end_cause = match &reply {
            Ok(RecordReply::Update(update)) => {
                (update.answers.iter())
                    .filter_map(|answer| ledger.find_seal_time(answer))
                    .for_each(|time_ms| metrics.updated.observe_age(time_ms));
                None
            }
            Ok(RecordReply::Heartbeat) => None,
            Ok(RecordReply::PeerFailed(_)) => Some("peer_failed"),
            Ok(RecordReply::Expired) => Some("expired"),
            Err(_) => Some("entry_failed"),
        };
        let reply = reply.map_err(|failure| ApiError::Unreachable {
            detail: failure.to_string(),
        });
        let result = sender.try_send(reply.map(|reply| Payload::from_value(&reply)));
        let end_cause = match &result {
            Ok(()) => end_cause,
            Err(TrySendError::Full(_)) => Some("unread"),
            Err(TrySendError::Closed(_)) => Some("closed"),
        };
        end_cause.inspect(|cause| metrics.record_stream_ends.count_event(cause));
        result.is_ok()
    }
}
