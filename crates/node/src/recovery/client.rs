//! Sends recovery requests and matches the responses to them.

use super::message::{Message, PeerStatus, Request, Response};
use crate::{
    membership::PeerId, replica::Replica, runtime::Runtime, timing::Timeouts,
    transport::ChannelSender,
};
use commonware_macros::select;
use commonware_utils::{channel::oneshot, sync::Mutex};
use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_protocol::{encoding::encode, genesis::QUORUM_SIZE};
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

/// With the local node, this many peers are a quorum.
pub(super) const QUORUM_PEER_COUNT: usize = QUORUM_SIZE - 1;

pub(super) struct RecoveryClient<E> {
    context: E,
    sender: ChannelSender,
    pub peers: Vec<PeerId>,
    timeouts: Timeouts,
    /// Starts at a random value, so that no response to an earlier process is accepted.
    next_id: AtomicU64,
    waiters: Mutex<BTreeMap<(PeerId, u64), oneshot::Sender<Response>>>,
}

impl<E: Runtime> RecoveryClient<E> {
    pub fn new(mut context: E, sender: ChannelSender, replica: &Replica) -> Self {
        Self {
            next_id: AtomicU64::new(context.next_u64()),
            context,
            sender,
            peers: replica.membership.committee.list_peers(),
            timeouts: replica.timeouts,
            waiters: Mutex::default(),
        }
    }

    pub fn deliver_response(&self, peer: PeerId, id: u64, response: Response) {
        if let Some(waiter) = self.waiters.lock().remove(&(peer, id)) {
            waiter.send(response).ok();
        }
    }

    /// Returns `None` on a timeout.
    pub async fn send_request(&self, peer: PeerId, request: Request) -> Option<Response> {
        let timeout = match request {
            Request::Status | Request::Progress => self.timeouts.fetch,
            _ => self.timeouts.bulk_fetch,
        };
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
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
            _ = self.context.sleep(timeout) => None,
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
                    Some(_) => self.context.sleep(self.timeouts.fetch).await,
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
