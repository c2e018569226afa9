//! Sends recovery requests and matches the responses to them.

use super::message::{Message, PeerStatus, Request, Response};
use crate::{
    membership::PeerId,
    replica::Replica,
    runtime::Runtime,
    timing::{PollSample, Timeouts, Timing},
    transport::ChannelSender,
};
use commonware_macros::select;
use commonware_utils::{channel::oneshot, sync::Mutex};
use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_protocol::{encoding::encode, genesis::QUORUM_SIZE};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, SystemTime},
};

/// With the local node, this many peers are a quorum.
pub(super) const QUORUM_PEER_COUNT: usize = QUORUM_SIZE - 1;
const MAX_OPEN_POLL_COUNT: usize = 1024;

pub(super) struct RecoveryClient<E> {
    context: E,
    sender: ChannelSender,
    pub peers: Vec<PeerId>,
    timing: Timing,
    /// Starts at a random value, so that no response to an earlier process is accepted.
    next_id: AtomicU64,
    waiters: Mutex<BTreeMap<(PeerId, u64), oneshot::Sender<Response>>>,
    /// The peer, id and start of recent status requests. An answer after the timeout is measured too.
    polls: Mutex<VecDeque<(PeerId, u64, SystemTime)>>,
}

impl<E: Runtime> RecoveryClient<E> {
    pub fn new(mut context: E, sender: ChannelSender, replica: &Replica) -> Self {
        Self {
            next_id: AtomicU64::new(context.next_u64()),
            context,
            sender,
            peers: replica.membership.committee.list_peers(),
            timing: replica.timing.clone(),
            polls: Mutex::default(),
            waiters: Mutex::default(),
        }
    }

    pub fn deliver_response(&self, peer: PeerId, id: u64, response: Response) {
        self.measure_poll(peer, id);
        if let Some(waiter) = self.waiters.lock().remove(&(peer, id)) {
            waiter.send(response).ok();
        }
    }

    fn measure_poll(&self, peer: PeerId, id: u64) {
        let mut polls = self.polls.lock();
        let index = polls
            .iter()
            .rposition(|poll| (poll.0, poll.1) == (peer, id));
        if let Some((_, _, start_time)) = index.and_then(|index| polls.remove(index)) {
            let now = self.context.current();
            let sample = PollSample {
                peer_index: peer.index,
                round_trip: now.duration_since(start_time).unwrap_or_default(),
                sync_time: Duration::ZERO,
            };
            self.timing.record_poll(sample, now);
        }
    }

    /// Returns `None` on a timeout.
    pub async fn send_request(&self, peer: PeerId, request: Request) -> Option<Response> {
        let is_small = matches!(request, Request::Status | Request::Progress);
        let select_timeout = |timeouts: &Timeouts| match is_small {
            true => timeouts.fetch,
            false => timeouts.bulk_fetch,
        };
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        if matches!(request, Request::Status) {
            let mut polls = self.polls.lock();
            if polls.len() == MAX_OPEN_POLL_COUNT {
                polls.pop_front();
            }
            polls.push_back((peer, id, self.context.current()));
        }
        let (waiter, response) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock();
            waiters.retain(|_, waiter| !waiter.is_closed());
            waiters.insert((peer, id), waiter);
        }
        let message = encode(&Message::Request { id, request });
        self.sender.send(&[peer], message.into());
        select! {
            response = response => response.ok(),
            _ = self.timing.sleep(&self.context, select_timeout) => None,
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

    /// Waits until `QUORUM_PEER_COUNT` peers have reported their status. The fastest comes first.
    pub async fn poll_statuses(&self) -> Vec<(PeerId, PeerStatus)> {
        let poll_peer = |peer| async move {
            loop {
                match self.send_request(peer, Request::Status).await {
                    Some(Response::Status(status)) => return (peer, status),
                    Some(_) => {
                        self.context
                            .sleep(self.timing.timeouts().recovery_retry)
                            .await
                    }
                    None => {}
                }
            }
        };
        let polls: FuturesUnordered<_> = self.peers.iter().copied().map(poll_peer).collect();
        polls.take(QUORUM_PEER_COUNT).collect().await
    }

    /// Asks every peer once, and returns the statuses that arrive before the request timeout.
    pub async fn poll_all_statuses(&self) -> Vec<(PeerId, PeerStatus)> {
        let poll_peer = |peer| async move {
            match self.send_request(peer, Request::Status).await? {
                Response::Status(status) => Some((peer, status)),
                _ => None,
            }
        };
        let polls = futures::future::join_all(self.peers.iter().copied().map(poll_peer));
        polls.await.into_iter().flatten().collect()
    }
}
