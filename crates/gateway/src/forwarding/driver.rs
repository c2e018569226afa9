//! Runs a [`Batch`] on a clock and a transport.

use std::pin::pin;
use std::sync::Mutex;

use futures::future::{Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use shardnote_api::SubmitResult;
use shardnote_protocol::transaction::TrafficClass;

use super::{Batch, NodeRequest, NodeSelector};

/// The clock and the transport of one batch.
pub trait ForwardingIo {
    /// Returns the time on a clock that never steps.
    fn time_ms(&self) -> u64;

    fn sleep_until(&self, time_ms: u64) -> impl Future<Output = ()> + Send;

    /// Returns the node's answer for each transaction of `request`, or none if the request fails.
    fn send_request(&self, request: &NodeRequest)
    -> impl Future<Output = Vec<SubmitResult>> + Send;
}

/// Forwards `transaction_count` transactions of `class`. `send_result` gets the index and the result of
/// each, once.
pub async fn forward_batch(
    io: &impl ForwardingIo,
    selector: &Mutex<NodeSelector>,
    class: TrafficClass,
    transaction_count: usize,
    mut send_result: impl FnMut(usize, SubmitResult),
) {
    let lock_selector = || selector.lock().expect("no update panics");
    let mut batch = Batch::new(&mut lock_selector(), class, transaction_count, io.time_ms());
    let mut responses = FuturesUnordered::new();
    loop {
        let actions = batch.advance_time(&mut lock_selector(), io.time_ms());
        for (index, result) in actions.results {
            send_result(index, result);
        }
        for request in actions.requests {
            responses.push(async move { (io.send_request(&request).await, request) });
        }
        let Some(timer_ms) = batch.get_timer_ms() else {
            return;
        };
        if let Either::Left((Some((answers, request)), _)) =
            select(responses.next(), pin!(io.sleep_until(timer_ms))).await
        {
            batch.record_answers(&mut lock_selector(), &request, answers, io.time_ms());
        }
    }
}
