//! The wallet's gateways, which of them failed recently, and the failover between them.

use std::{
    collections::HashSet,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use shardnote_api::{ApiError, GatewayClient, MIN_RESPONSE_BYTES_PER_SECOND};
use shardnote_protocol::{chain::ShardId, committee_tracker::CommitteeTracker, network::Network};

use crate::{
    backoff::Backoff,
    error::{GatewayFailure, GatewayFault, Result, WalletError},
    platform::{Clock, Platform},
};

/// For how many epochs a failed gateway is used only after all others.
const BACKOFF_EPOCH_COUNT: u64 = 10;
const OVERLOAD_RETRY_COUNT: u32 = 5;
const FIRST_OVERLOAD_DELAY: Duration = Duration::from_millis(50);

pub struct Gateway {
    pub client: GatewayClient,
    /// Has its own connection, so that no other response waits behind a chunk of a proving key.
    pub download_client: GatewayClient,
    pub url: String,
    /// See [`crate::platform::Connector::get_proxy_timeout`].
    pub proxy_timeout: Duration,
    clock: Arc<dyn Clock>,
    backoff: Duration,
    failed_at: Mutex<Option<Duration>>,
    stream_message_count: AtomicU64,
}

/// At least one gateway. Clones share the connections and the failure times.
#[derive(Clone)]
pub struct Gateways(Arc<[Arc<Gateway>]>);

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
        (self.url.trim_end_matches('/')).eq_ignore_ascii_case(url.trim_end_matches('/'))
    }

    pub fn is_healthy(&self) -> bool {
        let failed_at = *self.failed_at.lock().expect("no holder panics");
        failed_at.is_none_or(|failed_at| self.clock.measure_since(failed_at) > self.backoff)
    }

    /// Moves the gateway behind the others for the backoff time.
    pub fn mark_failed(&self) {
        *self.failed_at.lock().expect("no holder panics") = Some(self.clock.monotonic_time());
    }

    /// Marks the gateway as failed, and attributes `fault` to it.
    pub fn record_fault(&self, fault: GatewayFault) -> GatewayFailure {
        self.mark_failed();
        GatewayFailure {
            url: self.url.clone(),
            fault,
        }
    }

    /// Records a message of a stream that shows that the gateway is not silent.
    pub fn record_stream_message(&self) {
        self.stream_message_count.fetch_add(1, Ordering::Relaxed);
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

    /// Runs beside a call that may take long. After each `interval` it requests the checkpoint of `shard`, and
    /// returns once the gateway has sent nothing for `timeout` after that.
    pub async fn wait_for_silence(
        &self,
        shard: ShardId,
        interval: Duration,
        timeout: Duration,
    ) -> GatewayFault {
        loop {
            self.clock.sleep(interval).await;
            let request = self.client.get_checkpoint(shard);
            let result = self.await_while_receiving(timeout.max(self.proxy_timeout), request);
            if let Err(fault @ GatewayFault::Timeout(_)) = result.await {
                return fault;
            }
        }
    }

    /// Repeats `request` with exponential backoff while the gateway's rate limit refuses it.
    pub async fn retry_while_overloaded<T, F>(&self, request: impl Fn() -> F) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>>,
    {
        let mut backoff = Backoff::new(FIRST_OVERLOAD_DELAY, Duration::MAX);
        for _ in 0..OVERLOAD_RETRY_COUNT {
            match request().await {
                Err(ApiError::Overloaded { .. }) => {}
                result => return result,
            }
            self.clock.sleep(backoff.take_delay()).await;
        }
        request().await
    }
}

fn normalize_url(url: &str) -> String {
    url.trim_end_matches('/').to_ascii_lowercase()
}

impl Gateways {
    pub fn new(
        network: &Network,
        committees: &CommitteeTracker,
        platform: &Platform,
    ) -> Result<Self> {
        let (genesis, mut urls) = (&network.genesis, platform.gateway_urls.clone());
        if urls.is_empty() {
            urls.clone_from(&network.gateways);
            urls.shuffle(&mut rand::rng());
        }
        let mut distinct_urls = HashSet::new();
        urls.retain(|url| distinct_urls.insert(normalize_url(url)));
        let gateways = urls.into_iter().map(|url| {
            let create_client = || match platform.connector.create_transport(&url, genesis.id()) {
                Ok(transport) => Ok(GatewayClient::from_transport(transport, genesis.id())),
                Err(error) => Err(WalletError::GatewayConfiguration(error)),
            };
            Ok(Arc::new(Gateway {
                client: create_client()?.with_committees(committees),
                download_client: create_client()?,
                url,
                proxy_timeout: platform.connector.get_proxy_timeout(),
                clock: Arc::clone(&platform.clock),
                backoff: Duration::from_millis(genesis.timing.epoch_ms * BACKOFF_EPOCH_COUNT),
                failed_at: Mutex::default(),
                stream_message_count: AtomicU64::default(),
            }))
        });
        let (mut usable_gateways, mut first_error) = (Vec::new(), None);
        for gateway in gateways {
            match gateway {
                Ok(gateway) => usable_gateways.push(gateway),
                Err(error) if !platform.gateway_urls.is_empty() => return Err(error),
                // An unusable entry of the network file is its operator's fault, like an outage.
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        if usable_gateways.is_empty() {
            return Err(first_error.unwrap_or_else(|| {
                WalletError::from_invalid_argument("the list of gateways is empty")
            }));
        }
        Ok(Self(usable_gateways.into()))
    }

    /// Makes the order of `urls`, which lists every gateway, the order of preference.
    pub fn sort_by_urls(&mut self, urls: &[String]) {
        Arc::make_mut(&mut self.0)
            .sort_by_cached_key(|gateway| urls.iter().position(|url| gateway.has_url(url)));
    }

    /// Returns the bytes of unary responses from all gateways, except those of proving keys.
    pub fn count_received_bytes(&self) -> u64 {
        let transports = self.0.iter().map(|gateway| gateway.client.transport());
        transports
            .map(|transport| transport.received_byte_count())
            .sum()
    }

    /// Returns a number that stays the same while all gateways are silent.
    pub(crate) fn measure_activity(&self) -> u64 {
        let counts =
            (self.0.iter()).map(|gateway| gateway.stream_message_count.load(Ordering::Relaxed));
        self.count_received_bytes() + counts.sum::<u64>()
    }

    /// Returns all gateways, with the healthy ones first.
    pub fn list_by_preference(&self) -> Vec<Arc<Gateway>> {
        let mut gateways = self.0.to_vec();
        gateways.sort_by_cached_key(|gateway| !gateway.is_healthy());
        gateways
    }
}

/// Runs `attempt` on each of `gateways` in turn, until it succeeds or the wallet itself fails.
pub async fn fail_over<T, F>(
    gateways: Vec<Arc<Gateway>>,
    attempt: impl FnMut(Arc<Gateway>) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T, AttemptError>>,
{
    fail_over_with_hedge(gateways, Duration::MAX, attempt).await
}

/// Like [`fail_over`], but an attempt that has run alone for `hedge_delay` is joined by the next one.
/// If that succeeds first, the earlier gateway counts as failed.
pub async fn fail_over_with_hedge<T, F>(
    gateways: Vec<Arc<Gateway>>,
    hedge_delay: Duration,
    mut attempt: impl FnMut(Arc<Gateway>) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T, AttemptError>>,
{
    let (mut unasked, mut attempts) = (gateways.iter().enumerate(), FuturesUnordered::new());
    let (mut failures, mut delay) = (Vec::new(), Duration::MAX);
    loop {
        if let Some((rank, gateway)) = unasked.next() {
            if attempts.is_empty() {
                delay = hedge_delay.max(gateway.proxy_timeout);
            }
            attempts.push(attempt(Arc::clone(gateway)).map(move |result| (rank, result)));
        }
        let next = match std::mem::replace(&mut delay, Duration::MAX) {
            Duration::MAX => Some(attempts.next().await),
            delay => (gateways[0].clock.run_with_timeout(delay, attempts.next())).await,
        };
        match next {
            Some(Some((rank, Ok(value)))) => {
                (gateways[..rank].iter()).for_each(|gateway| gateway.mark_failed());
                return Ok(value);
            }
            Some(Some((rank, Err(AttemptError::Gateway(fault))))) => {
                failures.push(gateways[rank].record_fault(fault));
            }
            Some(Some((_, Err(AttemptError::Wallet(error))))) => return Err(error),
            Some(None) => return Err(WalletError::GatewaysFailed { failures }),
            None => {}
        }
    }
}
