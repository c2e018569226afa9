//! Records what gateways see of one process, and lets its entry gateway drop, delay or replay calls.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use prost::Message;
use shardnote_api::{ApiError, ResponseStream, Transport, proto::Payload};
use shardnote_pir::messages::{StandingReply, StandingRequest};
use shardnote_protocol::{chain::NetworkId, encoding::decode};
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{
    AttestedEntry,
    platform::{BlockingTask, Connector, Executor},
    storage::{Access, SqlValue, Storage},
};
use tokio::time::{Instant, sleep};

use crate::harness::{Device, EPOCH};

/// How much longer a database transaction takes if it stores or attests a payment.
const PAYMENT_WRITE_TIME: Duration = Duration::from_millis(30);
/// Just below the wallet's timeout of 3 epochs.
const MAX_DELAY: Duration = Duration::from_millis(2750);

/// What the entry gateway does. All other gateways are honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    DropCall {
        call_index: usize,
    },
    /// It answers every call from this one with its first reply to the same method.
    ReplayReplies {
        call_index: usize,
    },
    /// It forwards every query twice.
    ReplayQueries,
    /// It makes a check take longer than the interval between checks.
    DelayReplies,
    /// It holds back each certified event of a transaction for [`MAX_DELAY`].
    DelayEvents,
    /// It ends a transaction's stream early, and holds back each reply for [`MAX_DELAY`].
    EndStream {
        event_count: usize,
    },
    /// It changes each answer to a standing query from a table that has outputs.
    EditAnswer(Edit),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit {
    FlipMac,
    FlipRecord,
    Truncate,
    /// The answer is followed at once by a copy, which makes the wallet replace a peer.
    Repeat,
}

/// A call without its contents. Times count from the start of the process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Observation {
    pub is_entry: bool,
    pub method: &'static str,
    pub request_size: usize,
    pub reply_size: usize,
    pub started_at: Duration,
    /// When the reply arrived, or the wallet cancelled the call.
    pub ended_at: Duration,
}

#[derive(Default)]
pub struct Trace {
    pub calls: Vec<Observation>,
    /// The method, the request and the reply of each unary call that a gateway has answered.
    pub messages: Vec<(&'static str, Bytes, Bytes)>,
    pub standing_requests: Vec<StandingRequest>,
    pub exited_at: Duration,
}

#[derive(Clone)]
struct Recorder {
    trace: Arc<Mutex<Trace>>,
    started_at: Instant,
}

/// Records the end of a call when it is dropped.
struct OpenCall {
    recorder: Recorder,
    index: usize,
}

struct ObservedConnector {
    inner: Arc<dyn Connector>,
    recorder: Recorder,
    entry_url: String,
    behavior: Behavior,
}

struct ObservedGateway {
    inner: Arc<dyn Transport>,
    recorder: Recorder,
    /// `None` unless it is the entry gateway.
    behavior: Option<Behavior>,
}

struct SlowExecutor {
    storage: Arc<MemoryStorage>,
    attested: Arc<Mutex<BoxStream<'static, AttestedEntry>>>,
}

/// Runs `command` in a new process of `device`.
pub async fn observe_process(
    device: &Device,
    behavior: Behavior,
    command: impl AsyncFnOnce(&Device),
) -> Trace {
    let recorder = Recorder {
        trace: Arc::default(),
        started_at: Instant::now(),
    };
    let attested = Arc::new(Mutex::new(stream::pending().boxed()));
    let process = device.open_with_platform(|platform, storage| {
        let operators = device.world.network.operators.iter();
        platform.gateway_urls = operators.map(|operator| operator.urls[0].clone()).collect();
        platform.executor = Arc::new(SlowExecutor {
            storage,
            attested: Arc::clone(&attested),
        });
        platform.connector = Arc::new(ObservedConnector {
            inner: Arc::clone(&platform.connector),
            recorder: recorder.clone(),
            entry_url: platform.gateway_urls[0].clone(),
            behavior,
        });
    });
    *attested.lock().unwrap() = process.subscribe_to_attested().boxed();
    command(&process).await;
    drop(process);
    let trace = std::mem::take(&mut *recorder.trace.lock().unwrap());
    Trace {
        exited_at: recorder.started_at.elapsed(),
        ..trace
    }
}

impl OpenCall {
    fn record_reply(&self, reply: &Bytes) {
        self.recorder.trace.lock().unwrap().calls[self.index].reply_size += reply.len();
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.recorder.trace.lock().unwrap().calls[self.index].ended_at =
            self.recorder.started_at.elapsed();
    }
}

impl Connector for ObservedConnector {
    fn create_transport(
        &self,
        url: &str,
        network_id: &NetworkId,
    ) -> Result<Arc<dyn Transport>, ApiError> {
        Ok(Arc::new(ObservedGateway {
            inner: self.inner.create_transport(url, network_id)?,
            recorder: self.recorder.clone(),
            behavior: url.starts_with(&self.entry_url).then_some(self.behavior),
        }))
    }
}

impl ObservedGateway {
    fn record_request(&self, method: &'static str, request: &Bytes) -> OpenCall {
        let calls = &mut self.recorder.trace.lock().unwrap().calls;
        calls.push(Observation {
            is_entry: self.behavior.is_some(),
            method: method.rsplit('/').next().unwrap(),
            request_size: request.len(),
            reply_size: 0,
            started_at: self.recorder.started_at.elapsed(),
            ended_at: Duration::MAX,
        });
        OpenCall {
            recorder: self.recorder.clone(),
            index: calls.len() - 1,
        }
    }
}

impl Transport for ObservedGateway {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let call = self.record_request(method, &request);
            let mut reply = self.inner.call(method, request.clone(), wait).await?;
            let first_reply = {
                let messages = &mut self.recorder.trace.lock().unwrap().messages;
                messages.push((method, request.clone(), reply.clone()));
                messages
                    .iter()
                    .find(|message| message.0 == method)
                    .unwrap()
                    .2
                    .clone()
            };
            match self.behavior {
                Some(Behavior::DropCall { call_index }) if call.index == call_index => {
                    std::future::pending().await
                }
                Some(Behavior::ReplayReplies { call_index }) if call.index >= call_index => {
                    reply = first_reply
                }
                Some(Behavior::ReplayQueries) if method.ends_with("/Query") => {
                    let second_reply = self.inner.call(method, request, wait).await?;
                    assert!(second_reply == reply, "a replayed query got a new reply");
                }
                Some(Behavior::DelayReplies) => sleep(EPOCH / 2).await,
                Some(Behavior::EndStream { .. }) if call.index > 0 => sleep(MAX_DELAY).await,
                _ => {}
            }
            call.record_reply(&reply);
            Ok(reply)
        })
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        Box::pin(async move {
            let call = self.record_request(method, &request);
            if method.ends_with("/StandingQuery") {
                let request = decode(&Payload::decode(request.clone()).unwrap().data).unwrap();
                self.recorder
                    .trace
                    .lock()
                    .unwrap()
                    .standing_requests
                    .push(request);
            }
            let (delay, event_count) = match self.behavior {
                Some(Behavior::DelayEvents) => (MAX_DELAY, usize::MAX),
                Some(Behavior::EndStream { event_count }) => (Duration::ZERO, event_count),
                Some(Behavior::DropCall { call_index }) if call.index == call_index => {
                    std::future::pending().await
                }
                _ => (Duration::ZERO, usize::MAX),
            };
            let events = self.inner.open_stream(method, request).await?;
            let events = match self.behavior {
                Some(Behavior::EditAnswer(edit)) => events
                    .flat_map(move |event| stream::iter(edit_answer(event.unwrap(), edit)))
                    .boxed(),
                _ => events,
            };
            let events =
                events
                    .take(event_count)
                    .enumerate()
                    .then(move |(index, event)| async move {
                        // The first event is the gateway's own verdict.
                        if index > 0 {
                            sleep(delay).await;
                        }
                        event
                    });
            Ok(events
                .inspect(move |event| call.record_reply(event.as_ref().unwrap()))
                .boxed())
        })
    }
}

fn edit_answer(message: Bytes, edit: Edit) -> Vec<Result<Bytes, ApiError>> {
    let mut reply: StandingReply = decode(&Payload::decode(message).unwrap().data).unwrap();
    let mut copy_count = 1;
    if let Ok(Some(answer)) = &mut reply
        && answer.bytes.len() > 8
    {
        match edit {
            Edit::FlipMac => answer.bytes[0] ^= 1,
            Edit::FlipRecord => answer.bytes[8..].iter_mut().for_each(|byte| *byte ^= 1),
            Edit::Truncate => answer.bytes.truncate(100),
            Edit::Repeat => copy_count = 2,
        }
    }
    let message = Payload::from_value(&reply).encode_to_vec().into();
    vec![Ok(message); copy_count]
}

impl SlowExecutor {
    fn count_payments(storage: &MemoryStorage) -> Vec<Vec<SqlValue>> {
        let transaction = storage.begin_transaction(Access::Read).unwrap();
        transaction
            .run_statement("SELECT count(*) FROM payments", &[], 1)
            .unwrap()
    }
}

impl Executor for SlowExecutor {
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        let (storage, attested) = (Arc::clone(&self.storage), Arc::clone(&self.attested));
        Box::pin(async move {
            let earlier_count = Self::count_payments(&storage);
            task();
            let is_attested = attested.lock().unwrap().next().now_or_never().is_some();
            if is_attested || Self::count_payments(&storage) != earlier_count {
                sleep(PAYMENT_WRITE_TIME).await;
            }
        })
    }
}
