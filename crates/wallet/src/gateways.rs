//! The wallet's gateways, and which of them failed recently.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_protocol::{certificate::CertificateError, genesis::Genesis};

use crate::error::{Result, WalletError};

/// For how many epochs a failed gateway is used only after all others.
const BACKOFF_EPOCH_COUNT: u64 = 10;
const OVERLOAD_RETRY_COUNT: u32 = 5;
const FIRST_OVERLOAD_DELAY: Duration = Duration::from_millis(50);

/// Why a gateway's answer is not usable.
#[derive(Debug, thiserror::Error)]
pub(crate) enum GatewayFault {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("WALLET-2: its data is not certified: {0}")]
    Uncertified(#[from] CertificateError),
    #[error("it does not serve the {kind} at height={height}")]
    Withheld { kind: &'static str, height: u64 },
    #[error("the server is unreachable: no response within timeout={0:?}")]
    Timeout(Duration),
}

pub(crate) struct Gateway {
    pub client: GatewayClient,
    pub url: String,
    backoff: Duration,
    failed_at: Mutex<Option<Instant>>,
}

pub(crate) struct Gateways(Vec<Arc<Gateway>>);

/// The faults of one attempt on several gateways.
#[derive(Default)]
pub(crate) struct FaultLog(Vec<String>);

impl Gateway {
    pub fn is_healthy(&self) -> bool {
        let failed_at = *self.failed_at.lock().expect("no holder panics");
        failed_at.is_none_or(|failed_at| failed_at.elapsed() > self.backoff)
    }

    pub fn mark_failed(&self) {
        *self.failed_at.lock().expect("no holder panics") = Some(Instant::now());
    }
}

impl FaultLog {
    /// Records `fault` and moves `gateway` behind the others.
    pub fn record_fault(&mut self, gateway: &Gateway, fault: &GatewayFault) {
        gateway.mark_failed();
        self.0.push(format!("gateway {}: {fault}", gateway.url));
    }

    pub fn into_error(self) -> WalletError {
        WalletError::GatewaysFailed {
            causes: self.0.join("; "),
        }
    }
}

impl Gateways {
    pub fn new(mut urls: Vec<String>, genesis: &Genesis, options: &ClientOptions) -> Result<Self> {
        // A repeated gateway would get several shares of one query (rule LIGHT-1).
        let mut distinct_urls = HashSet::new();
        urls.retain(|url| distinct_urls.insert(url.trim_end_matches('/').to_lowercase()));
        if urls.is_empty() {
            return Err(WalletError::NoGateways);
        }
        let gateways = urls.into_iter().map(|url| {
            Ok(Arc::new(Gateway {
                client: GatewayClient::new(&url, genesis.id(), options)
                    .map_err(WalletError::GatewayConfiguration)?,
                url,
                backoff: Duration::from_millis(genesis.timing.epoch_ms * BACKOFF_EPOCH_COUNT),
                failed_at: Mutex::default(),
            }))
        });
        gateways.collect::<Result<_>>().map(Self)
    }

    /// Returns all gateways, of which there is at least one, with the healthy ones first.
    pub fn list_by_preference(&self) -> Vec<Arc<Gateway>> {
        let mut gateways = self.0.clone();
        gateways.sort_by_cached_key(|gateway| !gateway.is_healthy());
        gateways
    }

    /// Returns the result of the first gateway on which `request` succeeds.
    pub async fn request_from_any<T, F>(&self, request: impl Fn(GatewayClient) -> F) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, GatewayFault>>,
    {
        let mut faults = FaultLog::default();
        for gateway in self.list_by_preference() {
            match request(gateway.client.clone()).await {
                Ok(value) => return Ok(value),
                Err(fault) => faults.record_fault(&gateway, &fault),
            }
        }
        Err(faults.into_error())
    }
}

/// Awaits `request` for at most `timeout`.
pub(crate) async fn await_with_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = std::result::Result<T, ApiError>>,
) -> std::result::Result<T, GatewayFault> {
    let response = tokio::time::timeout(timeout, request).await;
    Ok(response.map_err(|_| GatewayFault::Timeout(timeout))??)
}

/// Repeats `request` with exponential backoff while the gateway's rate limit refuses it.
pub(crate) async fn retry_while_overloaded<T, F>(
    request: impl Fn() -> F,
) -> std::result::Result<T, ApiError>
where
    F: Future<Output = std::result::Result<T, ApiError>>,
{
    for retry_index in 0..OVERLOAD_RETRY_COUNT {
        match request().await {
            Err(ApiError::Overloaded { .. }) => {
                tokio::time::sleep(FIRST_OVERLOAD_DELAY * (1 << retry_index)).await;
            }
            result => return result,
        }
    }
    request().await
}
