//! Sends recovery requests and matches the responses to them, however late they are.

use super::message::{Message, Request, Response};
use crate::{
    membership::PeerId,
    replica::Replica,
    runtime::Runtime,
    timing::{Timeouts, Timing},
    transport::ChannelSender,
};
use commonware_macros::select;
use commonware_utils::{channel::oneshot, sync::Mutex};
use futures::future::select_all;
use shardnote_protocol::{encoding::encode, genesis::MAX_FAULTY_COUNT};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

/// How many copies of one repeated request wait for a response.
const MAX_REPEAT_COUNT: usize = 64;
/// The timeout of a download doubles at most this often.
const MAX_DOUBLING_COUNT: u32 = 5;

pub(super) struct RecoveryClient<E> {
    context: E,
    sender: ChannelSender,
    pub peers: Vec<PeerId>,
    timing: Timing,
    /// Starts at a random value, so that no response to an earlier process is accepted.
    next_id: AtomicU64,
    waiters: Mutex<BTreeMap<(PeerId, u64), oneshot::Sender<Response>>>,
    /// The last request to each peer that has timed out.
    late_requests: Mutex<BTreeMap<PeerId, LateRequest>>,
    timeout_counts: Mutex<BTreeMap<PeerId, u32>>,
}

struct LateRequest {
    encoding: Vec<u8>,
    response: oneshot::Receiver<Response>,
}

/// Returns how often the timeout for `peer` doubles. Faulty peers alone cannot raise it.
fn count_doublings(timeout_counts: &BTreeMap<PeerId, u32>, peer: PeerId) -> u32 {
    let mut counts = Vec::from_iter(timeout_counts.values());
    counts.sort_unstable();
    let honest_count = counts.into_iter().nth_back(MAX_FAULTY_COUNT);
    (honest_count.min(timeout_counts.get(&peer))).map_or(0, |count| MAX_DOUBLING_COUNT.min(*count))
}

impl<E: Runtime> RecoveryClient<E> {
    pub fn new(mut context: E, sender: ChannelSender, replica: &Replica) -> Self {
        Self {
            next_id: AtomicU64::new(context.next_u64()),
            context,
            sender,
            peers: replica.membership.committee.list_peers(),
            timing: replica.timing.clone(),
            waiters: Mutex::default(),
            late_requests: Mutex::default(),
            timeout_counts: Mutex::default(),
        }
    }

    pub fn deliver_response(&self, peer: PeerId, id: u64, response: Response) {
        if let Some(waiter) = self.waiters.lock().remove(&(peer, id)) {
            waiter.send(response).ok();
        }
    }

    fn start_request(&self, peer: PeerId, request: Request) -> oneshot::Receiver<Response> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (waiter, response) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock();
            waiters.retain(|_, waiter| !waiter.is_closed());
            waiters.insert((peer, id), waiter);
        }
        let message = encode(&Message::Request { id, request });
        self.sender.send(&[peer], message.into());
        response
    }

    /// Requests a download, and returns `None` on a timeout. A later response still answers the next
    /// equal request to `peer`.
    ///
    /// After a timeout, the request is sent only once `peer` has answered a probe. A connection delivers
    /// in order, so the late response has then arrived or is lost, and no duplicate queues behind it.
    pub async fn send_request(&self, peer: PeerId, request: Request) -> Option<Response> {
        let encoding = encode(&request);
        let is_equal = |_: &PeerId, late: &mut LateRequest| late.encoding == encoding;
        let late = (self.late_requests.lock().extract_if(peer..=peer, is_equal)).next();
        let mut late_response = late.map(|(_, late)| late.response);
        let (start_time, min_timeout) = (self.context.current(), self.timing.timeouts().bulk_fetch);
        let factor = 1 << count_doublings(&self.timeout_counts.lock(), peer);
        let mut response = None;
        let receive_late_response = async {
            match &mut late_response {
                Some(late_response) => late_response.await,
                None => std::future::pending().await,
            }
        };
        let receive_response = async {
            if self.timeout_counts.lock().contains_key(&peer) {
                self.probe_peer(peer).await;
            }
            response.insert(self.start_request(peer, request)).await
        };
        let result = select! {
            result = receive_late_response => result.ok(),
            result = receive_response => result.ok(),
            _ = self.timing.sleep(&self.context, |timeouts| timeouts.bulk_fetch * factor) => None,
        };
        if result.is_none() {
            *self.timeout_counts.lock().entry(peer).or_default() += 1;
            if let Some(response) = response.or(late_response) {
                (self.late_requests.lock()).insert(peer, LateRequest { encoding, response });
            }
        } else if self.context.current() < start_time + min_timeout {
            self.timeout_counts.lock().remove(&peer);
        }
        result
    }

    /// Returns once `peer` has answered, and so has delivered everything that it sent before.
    async fn probe_peer(&self, peer: PeerId) {
        let known_height = u64::MAX;
        (self.repeat_request(peer, Request::Status { known_height })).await;
    }

    /// Requests a download, and waits for as long as its response may be in transit. Returns `None` if
    /// `peer` answers no probe before the request, or answers one after the timeout, which doubles with
    /// each `failure_count`.
    pub async fn send_probed_request(
        &self,
        peer: PeerId,
        request: Request,
        failure_count: u32,
    ) -> Option<Response> {
        select! {
            _ = self.probe_peer(peer) => {},
            _ = self.timing.sleep(&self.context, |timeouts| timeouts.bulk_fetch / 2) => return None,
        }
        let sleep_doubled = |doubling_count: u32| {
            let factor = 1 << doubling_count.min(MAX_DOUBLING_COUNT);
            (self.timing).sleep(&self.context, move |timeouts| timeouts.bulk_fetch * factor)
        };
        let detect_loss = async {
            sleep_doubled(failure_count).await;
            self.probe_peer(peer).await;
        };
        select! {
            result = self.start_request(peer, request) => result.ok(),
            _ = detect_loss => None,
            _ = sleep_doubled(MAX_DOUBLING_COUNT) => None,
        }
    }

    /// Like [`Self::send_request`], and also returns how long it waited.
    pub async fn send_timed_request(
        &self,
        peer: PeerId,
        request: Request,
    ) -> (Option<Response>, Duration) {
        let start_time = self.context.current();
        let response = self.send_request(peer, request).await;
        let wait = self.context.current().duration_since(start_time);
        (response, wait.unwrap_or_default())
    }

    /// Repeats a small request until `peer` answers any copy. Returns that copy's round trip too.
    pub async fn repeat_request(&self, peer: PeerId, request: Request) -> (Response, Duration) {
        let mut copies = VecDeque::new();
        let get_interval = |timeouts: &Timeouts| timeouts.fetch.min(timeouts.status_interval);
        loop {
            copies.truncate(MAX_REPEAT_COUNT - 1);
            copies.push_front((
                self.context.current(),
                self.start_request(peer, request.clone()),
            ));
            let (result, copy_index) = select! {
                (result, index, _) = select_all(copies.iter_mut().map(|copy| &mut copy.1)) => (result, index),
                _ = self.timing.sleep(&self.context, get_interval) => continue,
            };
            let round_trip = self.context.current().duration_since(copies[copy_index].0);
            let response = result.expect("a waiter is dropped only after its receiver");
            return (response, round_trip.unwrap_or_default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_protocol::chain::ChainId;

    #[test]
    fn a_timeout_doubles_only_once_four_peers_have_missed_theirs() {
        let get_peer = |index| PeerId {
            chain: ChainId::Root,
            index,
        };
        let rows: [(&[u32], u32); 5] = [
            (&[], 0),
            (&[9, 9, 9], 0),
            (&[9, 9, 9, 1], 1),
            (&[2, 9, 9, 9, 9], 2),
            (&[9; 4], MAX_DOUBLING_COUNT),
        ];
        for (counts, expected) in rows {
            let timeout_counts = (0..).map(get_peer).zip(counts.iter().copied()).collect();
            assert_eq!(
                count_doublings(&timeout_counts, get_peer(0)),
                expected,
                "counts={counts:?}"
            );
        }
    }
}
