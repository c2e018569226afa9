//! The wallet's gateways, which of them failed recently, and the failover between them.

use std::{
    collections::HashSet,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use shardnote_api::{ApiError, GatewayClient, MIN_RESPONSE_BYTES_PER_SECOND};
use shardnote_protocol::{
    committee_tracker::CommitteeTracker, network::Network, operator_list::OperatorList,
};

use crate::{
    error::{GatewayFailure, GatewayFault, Result, WalletError},
    platform::{Clock, Platform},
};

/// For how many epochs a failed gateway is used only after all others.
const BACKOFF_EPOCH_COUNT: u64 = 10;
const OVERLOAD_RETRY_COUNT: u32 = 5;
const FIRST_OVERLOAD_DELAY: Duration = Duration::from_millis(50);

pub struct Gateway {
    pub client: GatewayClient,
    pub url: String,
    clock: Arc<dyn Clock>,
    backoff: Duration,
    failed_at: Mutex<Option<Duration>>,
    list_requested_at: Mutex<Option<Duration>>,
}

/// At least one gateway. Clones share the connections and the failure times.
#[derive(Clone)]
pub struct Gateways(Arc<Mutex<GatewaySet>>);

/// Returns the URLs of a network in order of preference. URLs may repeat.
type UrlOrder = Box<dyn Fn(&Network) -> Vec<String> + Send>;

struct GatewaySet {
    /// With the newest operator list.
    network: Network,
    committees: CommitteeTracker,
    platform: Platform,
    order_urls: UrlOrder,
    gateways: Vec<Arc<Gateway>>,
}

/// Separates the faults of a gateway, after which another one is tried, from the wallet's own.
pub enum AttemptError {
    Gateway(GatewayFault),
    Wallet(WalletError),
}

impl<T: Into<GatewayFault>> From<T> for AttemptError {
    fn from(fault: T) -> Self {
        Self::Gateway(fault.into())
    }
}

impl From<WalletError> for AttemptError {
    fn from(error: WalletError) -> Self {
        Self::Wallet(error)
    }
}

impl Gateway {
    pub fn has_url(&self, url: &str) -> bool {
        normalize_url(&self.url) == normalize_url(url)
    }

    pub fn is_healthy(&self) -> bool {
        let failed_at = *self.failed_at.lock().expect("no holder panics");
        failed_at.is_none_or(|failed_at| self.clock.measure_since(failed_at) > self.backoff)
    }

    /// Moves the gateway behind the others for the backoff time.
    pub fn mark_failed(&self) {
        *self.failed_at.lock().expect("no holder panics") = Some(self.clock.monotonic_time());
    }

    /// Returns when this process last asked the gateway for its operator list.
    pub(crate) fn list_requested_at(&self) -> Option<Duration> {
        *self.list_requested_at.lock().expect("no holder panics")
    }

    pub(crate) fn record_list_request(&self) {
        *self.list_requested_at.lock().expect("no holder panics") =
            Some(self.clock.monotonic_time());
    }

    /// Marks the gateway as failed, and attributes `fault` to it.
    pub fn record_fault(&self, fault: GatewayFault) -> GatewayFailure {
        self.mark_failed();
        GatewayFailure {
            url: self.url.clone(),
            fault,
        }
    }

    /// Awaits `request` for at most `timeout`.
    pub async fn await_with_timeout<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, GatewayFault> {
        let response = self.clock.run_with_timeout(timeout, request).await;
        Ok(response.ok_or(GatewayFault::Timeout(timeout))??)
    }

    /// Like [`Self::await_with_timeout`], but `timeout` starts again while a response is arriving.
    pub async fn await_while_receiving<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, GatewayFault> {
        let (mut request, transport) = (pin!(request), self.client.transport());
        let min_byte_count = MIN_RESPONSE_BYTES_PER_SECOND.saturating_mul(timeout.as_secs().max(1));
        loop {
            let byte_count = transport.received_byte_count();
            match self.await_with_timeout(timeout, &mut request).await {
                Err(GatewayFault::Timeout(_))
                    if transport.received_byte_count() - byte_count >= min_byte_count => {}
                result => return result,
            }
        }
    }

    /// Repeats `request` with exponential backoff while the gateway's rate limit refuses it.
    pub async fn retry_while_overloaded<T, F>(&self, request: impl Fn() -> F) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>>,
    {
        for retry_index in 0..OVERLOAD_RETRY_COUNT {
            match request().await {
                Err(ApiError::Overloaded { .. }) => {}
                result => return result,
            }
            self.clock
                .sleep(FIRST_OVERLOAD_DELAY * (1 << retry_index))
                .await;
        }
        request().await
    }
}

fn normalize_url(url: &str) -> String {
    url.trim_end_matches('/').to_lowercase()
}

fn shuffle_urls(network: &Network) -> Vec<String> {
    let mut urls = network.gateways.clone();
    urls.shuffle(&mut rand::rng());
    urls
}

impl GatewaySet {
    /// Lists the user's URLs, or else the usable ones of the network. A known gateway keeps its
    /// connection. After an error nothing has changed.
    fn update_gateways(&mut self) -> Result<()> {
        let has_chosen_urls = !self.platform.gateway_urls.is_empty();
        let mut urls = match has_chosen_urls {
            true => self.platform.gateway_urls.clone(),
            false => (self.order_urls)(&self.network),
        };
        let mut distinct_urls = HashSet::new();
        urls.retain(|url| distinct_urls.insert(normalize_url(url)));
        let (mut gateways, mut last_error) = (Vec::new(), WalletError::NoGateways);
        for url in urls {
            let known_gateway = self
                .gateways
                .iter()
                .find(|gateway| gateway.url == url)
                .cloned();
            match known_gateway.map_or_else(|| self.create_gateway(url), Ok) {
                Ok(gateway) => gateways.push(gateway),
                Err(error) if has_chosen_urls => return Err(error),
                Err(error) => last_error = error,
            }
        }
        if gateways.is_empty() {
            return Err(last_error);
        }
        self.gateways = gateways;
        Ok(())
    }

    fn create_gateway(&self, url: String) -> Result<Arc<Gateway>> {
        let genesis = &self.network.genesis;
        let transport = self.platform.connector.create_transport(&url, genesis.id());
        let transport = transport.map_err(WalletError::GatewayConfiguration)?;
        Ok(Arc::new(Gateway {
            client: GatewayClient::from_transport(transport, genesis.id())
                .with_committees(&self.committees),
            url,
            clock: Arc::clone(&self.platform.clock),
            backoff: Duration::from_millis(genesis.timing.epoch_ms * BACKOFF_EPOCH_COUNT),
            failed_at: Mutex::default(),
            list_requested_at: Mutex::default(),
        }))
    }
}

impl Gateways {
    pub fn new(
        network: &Network,
        committees: &CommitteeTracker,
        platform: &Platform,
    ) -> Result<Self> {
        let mut set = GatewaySet {
            network: network.clone(),
            committees: committees.clone(),
            platform: platform.clone(),
            order_urls: Box::new(shuffle_urls),
            gateways: Vec::new(),
        };
        set.update_gateways()?;
        Ok(Self(Arc::new(Mutex::new(set))))
    }

    /// Replaces the random order of preference, unless the user has chosen the gateways.
    /// `order_urls` must list every URL of the network.
    pub fn set_order(&self, order_urls: UrlOrder) {
        let mut set = self.lock_set();
        set.order_urls = order_urls;
        set.update_gateways().ok();
    }

    /// Rule LIST-2: uses the operators of a verified `list`, if it is newer.
    pub(crate) fn adopt_operator_list(&self, list: OperatorList) {
        let mut set = self.lock_set();
        if set.network.adopt_operator_list(list) {
            set.update_gateways().ok();
        }
    }

    /// Passes the network, with its newest operator list, to `read`.
    pub fn read_network<T>(&self, read: impl FnOnce(&Network) -> T) -> T {
        read(&self.lock_set().network)
    }

    fn lock_set(&self) -> MutexGuard<'_, GatewaySet> {
        self.0.lock().expect("no holder panics")
    }

    /// Returns all gateways, with the healthy ones first.
    pub fn list_by_preference(&self) -> Vec<Arc<Gateway>> {
        let mut gateways = self.lock_set().gateways.clone();
        gateways.sort_by_cached_key(|gateway| !gateway.is_healthy());
        gateways
    }
}

/// Runs `attempt` on each of `gateways` in turn, until it succeeds or the wallet itself fails.
pub async fn fail_over<T, F>(
    gateways: Vec<Arc<Gateway>>,
    mut attempt: impl FnMut(Arc<Gateway>) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T, AttemptError>>,
{
    let mut failures = Vec::new();
    for gateway in gateways {
        match attempt(Arc::clone(&gateway)).await {
            Ok(value) => return Ok(value),
            Err(AttemptError::Gateway(fault)) => failures.push(gateway.record_fault(fault)),
            Err(AttemptError::Wallet(error)) => return Err(error),
        }
    }
    Err(WalletError::GatewaysFailed { failures })
}

/// Like [`fail_over`], but starts the next attempt beside one that takes longer than `delay`. At most
/// two run at once. A gateway that a later one overtakes is marked as failed.
pub async fn race_gateways<T, F>(
    gateways: Vec<Arc<Gateway>>,
    delay: Duration,
    mut attempt: impl FnMut(Arc<Gateway>) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T, AttemptError>>,
{
    let (mut attempts, mut started_count, mut failures) = (FuturesUnordered::new(), 0, Vec::new());
    loop {
        let finished_attempt = match gateways.get(started_count).filter(|_| attempts.len() < 2) {
            None => attempts.next().await,
            Some(gateway) => {
                let index = started_count;
                started_count += 1;
                attempts.push(attempt(Arc::clone(gateway)).map(move |result| (index, result)));
                match gateway.clock.run_with_timeout(delay, attempts.next()).await {
                    Some(finished_attempt) => finished_attempt,
                    None => continue,
                }
            }
        };
        match finished_attempt {
            Some((index, Ok(value))) => {
                gateways[..index]
                    .iter()
                    .for_each(|gateway| gateway.mark_failed());
                return Ok(value);
            }
            Some((index, Err(AttemptError::Gateway(fault)))) => {
                failures.push(gateways[index].record_fault(fault))
            }
            Some((_, Err(AttemptError::Wallet(error)))) => return Err(error),
            None => return Err(WalletError::GatewaysFailed { failures }),
        }
    }
}
