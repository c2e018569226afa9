//! The state that the handlers share, and the limits of requests in progress.

use std::{sync::Arc, time::Duration};

use shardnote_protocol::{amount::Amount, request::PaymentUri};
use shardnote_wallet::{HistoryFeed, Wallet};
use tokio::{
    sync::{OnceCell, OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch},
    time::timeout,
};

use super::{database::Database, error::HttpError, tokens::Authenticator};
use crate::wallet::poller::PollStatus;

/// The limit of each of: requests that spend, other requests, and open streams.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;
/// The limit of those other requests that wait for a light wallet's gateways. The remaining permits
/// serve stored data while no gateway answers.
const MAX_SYNCING_REQUEST_COUNT: usize = 48;
const FIRST_SYNC_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Service {
    pub wallet: Wallet,
    pub database: Database,
    pub authenticator: Arc<Authenticator>,
    /// The most that the API spends in 24 hours without an approval.
    pub approval_limit: Option<Amount>,
    /// Set once this process has added the charges that `database` lacks.
    pub charge_restoration: Arc<OnceCell<()>>,
    /// Changes after each poll.
    pub poll_receiver: watch::Receiver<PollStatus>,
    pub feed: HistoryFeed,
    pub payment_permits: Arc<Semaphore>,
    pub request_permits: Arc<Semaphore>,
    pub stream_permits: Arc<Semaphore>,
    sync_permits: Arc<Semaphore>,
}

pub(super) fn acquire_permit(permits: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, HttpError> {
    Arc::clone(permits).try_acquire_owned().map_err(|_| {
        HttpError::unavailable(format!(
            "max_concurrent_request_count={MAX_CONCURRENT_REQUEST_COUNT} is reached"
        ))
    })
}

impl Service {
    pub fn new(
        wallet: Wallet,
        database: Database,
        authenticator: Arc<Authenticator>,
        approval_limit: Option<Amount>,
        poll_receiver: watch::Receiver<PollStatus>,
    ) -> Self {
        Self {
            feed: wallet.create_history_feed(),
            wallet,
            database,
            authenticator,
            approval_limit,
            charge_restoration: Arc::default(),
            poll_receiver,
            payment_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
            stream_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
            sync_permits: Arc::new(Semaphore::new(MAX_SYNCING_REQUEST_COUNT)),
        }
    }

    /// Rule TILL-3: fails until a sync has succeeded, after a short wait for the first attempt.
    pub async fn wait_for_first_sync(&self) -> Result<(), HttpError> {
        let mut receiver = self.poll_receiver.clone();
        // This receiver has seen no poll, so it waits only for the first.
        drop(timeout(FIRST_SYNC_TIMEOUT, receiver.changed()).await);
        let has_synced = receiver.borrow().has_synced;
        has_synced.then_some(()).ok_or_else(|| {
            HttpError::unavailable(
                "the wallet has not completed its first sync; the server keeps trying",
            )
        })
    }

    /// Returns `None` unless the wallet reads by tags.
    pub fn acquire_sync_permit(&self) -> Result<Option<SemaphorePermit<'_>>, HttpError> {
        let permit = (self.wallet.reads_by_tags()).then(|| self.sync_permits.try_acquire());
        permit.transpose().map_err(|_| {
            HttpError::unavailable(format!(
                "max_syncing_request_count={MAX_SYNCING_REQUEST_COUNT} is reached"
            ))
        })
    }

    pub fn parse_payee(&self, text: &str, name: &str) -> Result<PaymentUri, HttpError> {
        PaymentUri::parse_payee(text, self.wallet.genesis().id())
            .map_err(HttpError::from_field(name))
    }
}
