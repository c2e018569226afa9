//! The entry gateway's side: groups new standing queries into cohorts, and runs each cohort.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{BoxStream, select_all};
use futures::{FutureExt, StreamExt, stream};
use shardnote_api::{ApiError, GatewayClient};
use shardnote_pir::messages::{PeerStandingRequest, StandingRequest, TickAnswer};
use shardnote_pir::operator::{Cohort, MAX_JOB_SLOT_COUNT, MemberReply};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::StandingService;
use crate::queue_share::Reservation;
use crate::tables::Task;

const ANSWER_STANDING_METHOD: &str = "/shardnote.v1.Tables/AnswerStanding";
/// A query that arrives at an idle gateway starts at once, and later ones together at this rate.
const COHORTS_PER_EPOCH: u32 = 5;
const TIMEOUT_CHECKS_PER_EPOCH: u32 = 4;
/// Operators answer for all members until a cohort ends. It ends this long after 3 in 4 members have
/// left, and the others then send new queries.
const SPARSE_EPOCHS: u32 = 5;

pub struct NewQuery {
    pub request: StandingRequest,
    pub slot_count: usize,
    pub replies: mpsc::Sender<MemberReply>,
    pub reservation: Reservation,
}

type AnswerStream = BoxStream<'static, Result<Vec<TickAnswer>, ApiError>>;

pub async fn start_cohorts(
    service: Arc<StandingService>,
    mut new_queries: mpsc::UnboundedReceiver<NewQuery>,
) -> Task {
    let (mut queries, mut tasks, mut rotation) = (Vec::new(), JoinSet::new(), 0u8);
    while new_queries.recv_many(&mut queries, usize::MAX).await > 0 {
        while let Some(result) = tasks.try_join_next() {
            result?;
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for query in queries.drain(..) {
            groups.entry(query.slot_count).or_default().push(query);
        }
        for (slot_count, mut group) in groups {
            while !group.is_empty() {
                let members =
                    group.split_off(group.len().saturating_sub(MAX_JOB_SLOT_COUNT / slot_count));
                rotation = rotation.wrapping_add(1);
                tasks.spawn(service.clone().run_cohort(members, rotation));
            }
        }
        sleep(service.epoch / COHORTS_PER_EPOCH).await;
    }
    std::future::pending().await
}

impl StandingService {
    async fn run_cohort(self: Arc<Self>, queries: Vec<NewQuery>, rotation: u8) {
        let after_epoch = queries.iter().map(|query| query.request.after_epoch).min();
        let cursor = self
            .tables
            .select_tick_cursor(after_epoch.unwrap_or(0), rotation);
        let (slot_count, started_at) = (queries[0].slot_count, Instant::now());
        let (members, reservations): (Vec<_>, Vec<_>) = (queries.into_iter())
            .map(|query| ((query.request, query.replies), query.reservation))
            .unzip();
        let (mut cohort, job, peer_requests) = Cohort::new(members, slot_count, cursor, self.epoch);
        let own_answers = self.answers.stream_answers(job, cursor).boxed();
        let peer_answers =
            (peer_requests.into_iter()).map(|request| self.clone().call_peer(request));
        let sources = [own_answers].into_iter().chain(peer_answers).enumerate();
        let mut messages = select_all(sources.map(|(index, answers)| {
            let answers = answers.map(Result::ok).chain(stream::iter([None]));
            answers.map(move |answers| (index, answers))
        }));
        let (mut timer, mut dense_at) =
            (interval(self.epoch / TIMEOUT_CHECKS_PER_EPOCH), started_at);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while cohort.member_count() > 0 && dense_at.elapsed() < self.epoch * SPARSE_EPOCHS {
            let mut message = tokio::select! {
                biased;
                Some(message) = messages.next() => Some(message),
                _ = timer.tick() => None,
            };
            // After a pause of this process, no source is late whose messages are waiting.
            while let Some((index, answers)) = message {
                match answers {
                    Some(answers) => cohort.accept_answers(index, answers, started_at.elapsed()),
                    None => cohort.fail_source(index),
                }
                message = messages.next().now_or_never().flatten();
            }
            cohort.send_replies(started_at.elapsed(), |replies, reply| {
                replies.try_send(reply).is_ok()
            });
            if 4 * cohort.member_count() > reservations.len() {
                dense_at = Instant::now();
            }
        }
    }

    fn call_peer(self: Arc<Self>, request: PeerStandingRequest) -> AnswerStream {
        let open_stream = async move {
            let request = &request;
            let call = |client: GatewayClient| async move {
                client
                    .stream_with_payload(ANSWER_STANDING_METHOD, request)
                    .await
            };
            let answers = self
                .peers
                .call_operator(&request.keys[0].operator_key, call)
                .await;
            answers.unwrap_or_else(|| stream::empty().boxed())
        };
        open_stream.flatten_stream().boxed()
    }
}
