//! Passes the operators' requests of rule RESTART-1 from the API to the node's recovery task.
//!
//! Anyone may send them, and the node handles one at a time. Clients therefore take turns: a request waits
//! for at most one of each other client, and the server's limits bound how many each client has waiting.

use commonware_utils::sync::Mutex;
use shardnote_api::{
    ApiError,
    recovery::{RecoveryHandler, RecoveryRequest, RecoveryResponse},
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};
use tokio::sync::{self, OwnedMutexGuard, mpsc, oneshot};

/// A request in the queue. Its client can queue no other until this is dropped, even if it has disconnected.
pub(crate) struct QueuedRequest {
    pub request: RecoveryRequest,
    pub response_sender: oneshot::Sender<RecoveryResponse>,
    _client_guard: OwnedMutexGuard<()>,
}

pub(crate) type RequestReceiver = mpsc::Receiver<QueuedRequest>;

/// The sending end of the queue.
#[derive(Clone)]
pub struct RecordRequests {
    sender: mpsc::Sender<QueuedRequest>,
    /// By the id of each client with a request. Tokio's locks and channels serve their waiters in order.
    client_locks: Arc<Mutex<BTreeMap<u64, Weak<sync::Mutex<()>>>>>,
}

impl RecordRequests {
    pub(crate) fn create_queue() -> (Self, RequestReceiver) {
        let (sender, receiver) = mpsc::channel(1);
        let client_locks = Arc::default();
        (
            Self {
                sender,
                client_locks,
            },
            receiver,
        )
    }

    fn get_client_lock(&self, client_id: u64) -> Arc<sync::Mutex<()>> {
        let mut locks = self.client_locks.lock();
        locks
            .get(&client_id)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let lock = Arc::default();
                locks.retain(|_, other| other.strong_count() > 0);
                locks.insert(client_id, Arc::downgrade(&lock));
                lock
            })
    }
}

impl RecoveryHandler for RecordRequests {
    async fn handle_recovery(
        &self,
        client_id: u64,
        request: RecoveryRequest,
    ) -> Result<RecoveryResponse, ApiError> {
        let (response_sender, receiver) = oneshot::channel();
        let queued = QueuedRequest {
            request,
            response_sender,
            _client_guard: self.get_client_lock(client_id).lock_owned().await,
        };
        // A failure drops `response_sender`.
        self.sender.send(queued).await.ok();
        receiver.await.map_err(|_| ApiError::Unreachable {
            detail: "the node has stopped".to_owned(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::{join, join_all};

    #[test]
    fn a_request_waits_for_one_of_a_client_that_has_sent_many() {
        let (requests, mut receiver) = RecordRequests::create_queue();
        let flood = (0..100).map(|_| (1, RecoveryRequest::ListLoggedBlocks));
        let calls = (flood.chain([(2, RecoveryRequest::GetStatus)]))
            .map(|(client_id, request)| requests.handle_recovery(client_id, request));
        let serve_requests = async {
            let mut served_requests = Vec::new();
            while served_requests.len() < 101 {
                let queued = receiver.recv().await.unwrap();
                queued.response_sender.send(RecoveryResponse::Done).unwrap();
                served_requests.push(queued.request);
            }
            served_requests
        };
        let (responses, served_requests) =
            futures::executor::block_on(join(join_all(calls), serve_requests));
        assert_eq!(responses, vec![Ok(RecoveryResponse::Done); 101]);
        assert_eq!(served_requests[1], RecoveryRequest::GetStatus);
    }
}
