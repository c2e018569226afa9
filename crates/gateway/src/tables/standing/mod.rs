//! Serves standing queries. `docs/waiting.md` describes the design.

mod answers;
mod entry;
mod probes;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use shardnote_api::ApiError;
use shardnote_api::proto::Payload;
use shardnote_api::server::{ClientQuota, Priority};
use shardnote_api::service::PayloadStream;
use shardnote_pir::SELECTION_SIZE;
use shardnote_pir::messages::{PeerStandingRequest, StandingRequest};
use shardnote_pir::operator::{OperatorIdentity, Tables};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

pub use self::answers::TickAnswers;
use self::entry::NewQuery;
pub use self::probes::run_probes;
use super::peers::Peers;
use super::{Task, convert_error};
use crate::queue_share::{Reservation, SharedCapacity};

/// The slots that a gateway holds for each core, as an entry gateway and as a peer together.
const SLOTS_PER_CORE: usize = 8192;
/// Exceeds the ticks of the longest backlog. A wallet that falls further behind loses its stream.
const MAX_UNSENT_REPLY_COUNT: usize = 64;

pub struct StandingService {
    tables: Arc<Tables>,
    answers: TickAnswers,
    peers: Arc<Peers>,
    /// The bytes of all selections. It also bounds `new_queries`.
    capacity: SharedCapacity,
    new_queries: mpsc::UnboundedSender<NewQuery>,
    epoch: Duration,
}

impl StandingService {
    pub fn start(
        tables: Arc<Tables>,
        answers: TickAnswers,
        peers: Arc<Peers>,
        epoch: Duration,
        tasks: &mut JoinSet<Task>,
    ) -> Arc<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let (sender, new_queries) = mpsc::unbounded_channel();
        let service = Arc::new(Self {
            tables,
            answers,
            peers,
            capacity: SharedCapacity::new(core_count * SLOTS_PER_CORE * SELECTION_SIZE),
            new_queries: sender,
            epoch,
        });
        tasks.spawn(entry::start_cohorts(service.clone(), new_queries));
        service
    }

    /// Serves a wallet as its entry gateway.
    pub fn serve_wallet(
        &self,
        request: StandingRequest,
        quota: &ClientQuota,
    ) -> Result<PayloadStream, ApiError> {
        let slot_count = request.count_slots().map_err(convert_error)?;
        let (sender, replies) = mpsc::channel(MAX_UNSENT_REPLY_COUNT);
        let query = NewQuery {
            request,
            slot_count,
            replies: sender,
            reservation: self.reserve_slots(quota, slot_count)?,
        };
        // If the gateway is stopping, the stream ends.
        self.new_queries.send(query).ok();
        let replies = ReceiverStream::new(replies).map(|reply| match reply {
            Ok(reply) => Ok(Payload::from_value(&reply)),
            Err(failure) => Err(Status::unavailable(failure.to_string())),
        });
        Ok(replies.boxed())
    }

    /// Serves an entry gateway as its peer.
    pub async fn serve_operator(
        &self,
        request: PeerStandingRequest,
        quota: &Arc<ClientQuota>,
        identity: Arc<OperatorIdentity>,
    ) -> Result<PayloadStream, ApiError> {
        let cursor = request.cursor;
        let open_job = move || identity.open_standing_job(&request).map_err(convert_error);
        let job = quota.run_read(Priority::Tick, open_job).await?;
        let reservation = self.reserve_slots(quota, job.total_slot_count())?;
        let mut heartbeats = interval(self.epoch / 2);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let answers = self.answers.stream_answers(job, cursor);
        let messages = tokio_stream::StreamExt::timeout_repeating(answers, heartbeats);
        let payloads = messages.map(move |answers| {
            let _ = &reservation;
            Ok(Payload::from_value(&answers.unwrap_or(Ok(Vec::new()))?))
        });
        Ok(payloads.boxed())
    }

    fn reserve_slots(
        &self,
        quota: &ClientQuota,
        slot_count: usize,
    ) -> Result<Reservation, ApiError> {
        let reservation = self
            .capacity
            .reserve_bytes(quota.id(), slot_count * SELECTION_SIZE);
        reservation.ok_or_else(|| {
            quota.record_refusal("standing_slots");
            ApiError::Overloaded {
                detail: format!(
                    "slot_count={slot_count} exceeds the client's share of {SLOTS_PER_CORE} standing slots for each core"
                ),
            }
        })
    }
}
