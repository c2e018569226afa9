//! Passes the operators' requests of rule RESTART-1 from the API to the node's recovery task.

use shardnote_api::{
    ApiError,
    recovery::{RecoveryHandler, RecoveryRequest, RecoveryResponse},
};
use tokio::sync::{mpsc, oneshot};

/// The node handles one request at a time, and refuses more than this many waiting ones.
const MAX_WAITING_REQUEST_COUNT: usize = 16;

type Envelope = (RecoveryRequest, oneshot::Sender<RecoveryResponse>);
pub(crate) type RequestReceiver = mpsc::Receiver<Envelope>;

/// The sending end of the queue.
#[derive(Clone)]
pub struct RecordRequests(mpsc::Sender<Envelope>);

impl RecordRequests {
    pub(crate) fn create_queue() -> (Self, RequestReceiver) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING_REQUEST_COUNT);
        (Self(sender), receiver)
    }
}

impl RecoveryHandler for RecordRequests {
    async fn handle_recovery(
        &self,
        request: RecoveryRequest,
    ) -> Result<RecoveryResponse, ApiError> {
        let (sender, receiver) = oneshot::channel();
        if let Err(mpsc::error::TrySendError::Full(_)) = self.0.try_send((request, sender)) {
            let detail =
                format!("request_count={MAX_WAITING_REQUEST_COUNT} recovery requests are waiting");
            return Err(ApiError::Overloaded { detail });
        }
        receiver.await.map_err(|_| ApiError::Unreachable {
            detail: "the node has stopped".to_owned(),
        })
    }
}
