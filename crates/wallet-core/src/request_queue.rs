//! Stores concurrent payment requests with one commit and one checkpoint.

use std::sync::{Arc, Mutex};

use futures::channel::oneshot;

use crate::{
    error::{ErrorKind, Result, WalletError},
    requests::{RequestEntry, RequestTerms, write_request},
    spend::Payer,
};

/// The requests that wait for the next commit.
#[derive(Default)]
pub(crate) struct RequestQueue {
    requests: Mutex<Vec<QueuedRequest>>,
    /// Its holder commits the requests of all callers.
    commit_lock: tokio::sync::Mutex<()>,
}

/// What to do if the stored cursor, from which a request takes its time, is stale.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StalePolicy {
    Accept,
    /// Fails with [`WalletError::Stale`].
    Refuse,
}

struct QueuedRequest {
    terms: RequestTerms,
    stale_policy: StalePolicy,
    sender: oneshot::Sender<Result<RequestEntry>>,
}

impl Payer {
    /// Returns once the request of `terms` is in the database file.
    pub async fn create_request(
        &self,
        terms: &RequestTerms,
        stale_policy: StalePolicy,
    ) -> Result<RequestEntry> {
        let queue = &self.request_queue;
        let lock_requests = || queue.requests.lock().expect("no holder panics");
        // If another caller's commit fails or is cancelled, this one repeats its idempotent request.
        loop {
            let (sender, mut receiver) = oneshot::channel();
            lock_requests().push(QueuedRequest {
                terms: terms.clone(),
                stale_policy,
                sender,
            });
            let _guard = queue.commit_lock.lock().await;
            while let Ok(result) = receiver.try_recv() {
                if let Some(result) = result {
                    return result;
                }
                let requests = std::mem::take(&mut *lock_requests());
                self.commit_requests(requests).await?;
            }
        }
    }

    async fn commit_requests(&self, requests: Vec<QueuedRequest>) -> Result<()> {
        let (backend, storage) = (Arc::clone(&self.backend), Arc::clone(&self.context.storage));
        let replies = self.context.write_store(move |store| {
            let (state, mut replies) = (store.read_sync_state()?, Vec::new());
            for request in requests {
                let result = if state.is_stale && request.stale_policy == StalePolicy::Refuse {
                    Err(WalletError::Stale {
                        shard: store.account.shard,
                        age_ms: state.age_ms,
                    })
                } else {
                    write_request(store, &*backend, request.terms)
                };
                match result {
                    // Any other error precedes the request's first write.
                    Err(error) if error.kind() == ErrorKind::Internal => return Err(error),
                    result => replies.push((request.sender, result)),
                }
            }
            Ok(replies)
        });
        let replies = replies.await?;
        // The ledger does not hold the terms, so a copy of the database file must.
        (self
            .context
            .executor
            .run_blocking(move || storage.checkpoint_log()))
        .await?;
        for (sender, result) in replies {
            // A cancelled caller has dropped its receiver.
            let _ = sender.send(result);
        }
        Ok(())
    }
}
