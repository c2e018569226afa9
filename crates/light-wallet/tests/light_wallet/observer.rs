//! Records what gateways see of one process, and lets its entry gateway drop, delay or replay calls.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use shardnote_api::{ApiError, ResponseStream, Transport};
use shardnote_protocol::chain::NetworkId;
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{
    platform::{BlockingTask, Connector, Executor},
    storage::{Access, SqlValue, Storage},
};
use tokio::time::{Instant, sleep};

use crate::harness::{Device, EPOCH};

/// How much longer a database transaction takes if it stores a payment.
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
    /// It holds back each unary reply for half an epoch.
    DelayReplies,
    /// It holds back each message of a stream but the first for [`MAX_DELAY`].
    DelayEvents,
    /// It ends each stream early, and holds back each reply for [`MAX_DELAY`].
    EndStream {
        event_count: usize,
    },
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
    /// The method, the request and each reply of each call that a gateway has answered.
    pub messages: Vec<(&'static str, Bytes, Bytes)>,
    /// For each message of a stream: the index of its call, its size, and when the wallet read it.
    pub events: Vec<(usize, usize, Duration)>,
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

struct SlowExecutor(Arc<MemoryStorage>);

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
    let process = device.open_with_platform(|platform, storage| {
        let operators = device.world.network.operators.iter();
        platform.gateway_urls = operators.map(|operator| operator.urls[0].clone()).collect();
        platform.executor = Arc::new(SlowExecutor(storage));
        platform.connector = Arc::new(ObservedConnector {
            inner: Arc::clone(&platform.connector),
            recorder: recorder.clone(),
            entry_url: platform.gateway_urls[0].clone(),
            behavior,
        });
    });
    command(&process).await;
    drop(process);
    let trace = std::mem::take(&mut *recorder.trace.lock().unwrap());
    Trace {
        exited_at: recorder.started_at.elapsed(),
        ..trace
    }
}

impl OpenCall {
    fn record_event(&self, method: &'static str, request: &Bytes, event: &Bytes) {
        self.record_reply(event);
        let (trace, now) = (
            &mut self.recorder.trace.lock().unwrap(),
            self.recorder.started_at.elapsed(),
        );
        trace.events.push((self.index, event.len(), now));
        trace
            .messages
            .push((method, request.clone(), event.clone()));
    }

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

    fn received_byte_count(&self) -> u64 {
        self.inner.received_byte_count()
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        Box::pin(async move {
            let call = self.record_request(method, &request);
            let (delay, event_count) = match self.behavior {
                Some(Behavior::DelayEvents) => (MAX_DELAY, usize::MAX),
                Some(Behavior::EndStream { event_count }) => (Duration::ZERO, event_count),
                Some(Behavior::DropCall { call_index }) if call.index == call_index => {
                    std::future::pending().await
                }
                _ => (Duration::ZERO, usize::MAX),
            };
            let events = self.inner.open_stream(method, request.clone()).await?;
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
            let record_event = move |event: &Result<Bytes, ApiError>| {
                (event.iter()).for_each(|event| call.record_event(method, &request, event));
            };
            Ok(events.inspect(record_event).boxed())
        })
    }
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
        let storage = Arc::clone(&self.0);
        Box::pin(async move {
            let earlier_count = Self::count_payments(&storage);
            task();
            if Self::count_payments(&storage) != earlier_count {
                sleep(PAYMENT_WRITE_TIME).await;
            }
        })
    }
}
