//! One standing query at one group of operators.

use std::{sync::Mutex, time::Duration};

use futures::StreamExt;
use shardnote_api::{ApiError, ResponseStream};
use shardnote_pir::{QueryError, RecordQuery, RecordReader, RecordReply, RecordUpdate};
use shardnote_protocol::tag::LookupKey;
use shardnote_wallet_core::error::GatewayFault;

use crate::operators::{OperatorPool, QueryGroup};

/// A reply that is no failure.
pub(super) enum Event {
    Heartbeat,
    Update(Box<RecordUpdate>),
    /// The entry gateway has refused the stream, because it lacks the next table.
    Expired,
}

pub(super) struct RecordStream {
    pub group: QueryGroup,
    pub query: RecordQuery,
    /// When the first reply arrived.
    pub started_at: Duration,
    /// The mutex is never locked. It only makes the stream `Sync`.
    replies: Mutex<ResponseStream<RecordReply>>,
    first_event: Option<Event>,
    /// The height of the checkpoint at which the stream has started, once it has a reply.
    start_height: Option<u64>,
}

impl RecordStream {
    /// Continues `reader` at `group`. The first reply shows that all 4 operators have started.
    pub async fn open(
        pool: &OperatorPool,
        group: QueryGroup,
        reader: &RecordReader,
        lookup_keys: &[LookupKey],
    ) -> Result<Self, GatewayFault> {
        let operators = pool.get_peer_keys(&group);
        let (query, request) =
            (reader.create_request(lookup_keys.to_vec(), &operators, &mut rand::rng()))
                .map_err(|error| group.attribute_error(error))?;
        let call = group.entry.client.follow_records(&request);
        let mut stream = Self {
            replies: Mutex::new(group.entry.await_with_timeout(pool.timeout(), call).await?),
            group,
            query,
            started_at: Duration::ZERO,
            first_event: None,
            start_height: None,
        };
        stream.first_event = Some(stream.receive_event(pool.timeout()).await?);
        stream.start_height = Some(reader.height());
        stream.started_at = pool.context.clock.monotonic_time();
        Ok(stream)
    }

    pub async fn receive_event(&mut self, timeout: Duration) -> Result<Event, GatewayFault> {
        if let Some(event) = self.first_event.take() {
            return Ok(event);
        }
        let replies = self.replies.get_mut().expect("it is never locked");
        let reply = async {
            replies.next().await.unwrap_or(Err(ApiError::Unreachable {
                detail: "the gateway ended the stream of records".into(),
            }))
        };
        let reply = self.group.entry.await_with_timeout(timeout, reply).await?;
        self.group.entry.record_stream_message();
        match reply {
            RecordReply::Heartbeat => Ok(Event::Heartbeat),
            RecordReply::Update(update) => Ok(Event::Update(update)),
            // Rule RECORD-7: a running stream also ends this way if a new one could read the next table.
            RecordReply::Expired => match self.start_height {
                Some(height) => Err(GatewayFault::Behind { height }),
                None => Ok(Event::Expired),
            },
            RecordReply::PeerFailed(failure) => {
                Err(self.group.attribute_error(QueryError::PeerUnreachable {
                    peer_index: failure.peer_index.into(),
                }))
            }
        }
    }
}
