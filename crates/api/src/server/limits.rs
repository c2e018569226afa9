//! The rate and size limits of a server, and the state that enforces them for each client.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use crate::ApiError;

/// A client may use this many seconds' worth of each rate at once.
const BURST_SECONDS: f64 = 5.0;
/// An invalid proof spoils a verification batch, so it counts as this many more transactions.
const INVALID_TRANSACTION_COST: usize = 20;
const MAX_TRACKED_CLIENT_COUNT: usize = 100_000;
const CONCURRENT_READS_PER_CLIENT: usize = 4;
const CONCURRENT_READS: usize = 16;

/// The limits of a server. A client is one IPv4 address or one IPv6 /64 prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections of all clients.
    pub max_connections: u32,
    /// Bytes of the requests in progress of all clients, and separately of their unsent responses.
    pub max_buffered_bytes: u32,
    /// One client's share of `max_buffered_bytes`.
    pub client_max_buffered_bytes: u32,
    /// Open connections of one client.
    pub client_max_connections: u32,
    /// Requests in progress of one client, streams and long polls included.
    pub client_max_requests: u32,
    /// Requests that one client may start per second.
    pub client_requests_per_second: u32,
    /// Transactions that one client may submit per second.
    pub client_transactions_per_second: u32,
    /// Bytes that one client may send per second, and separately receive per second.
    pub client_bytes_per_second: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 8192,
            max_buffered_bytes: 256 << 20,
            client_max_buffered_bytes: 8 << 20,
            client_max_connections: 64,
            client_max_requests: 256,
            client_requests_per_second: 200,
            client_transactions_per_second: 200,
            client_bytes_per_second: 32 << 20,
        }
    }
}

impl Limits {
    /// Returns limits under which one client can carry the peak load of the whole network, as a
    /// gateway does towards a node and a load generator towards a gateway. Memory stays bounded.
    pub fn for_bulk_clients() -> Self {
        Self {
            client_max_buffered_bytes: 64 << 20,
            client_max_connections: 1024,
            client_max_requests: 16_384,
            client_requests_per_second: 100_000,
            client_transactions_per_second: 200_000,
            client_bytes_per_second: 1 << 30,
            ..Self::default()
        }
    }
}

/// A token bucket that can go into debt, because the size of a response is known only afterwards.
pub(super) struct TokenBucket {
    rate: f64,
    /// The token count, and the time at which it was computed.
    state: Mutex<(f64, Instant)>,
}

impl TokenBucket {
    fn new(rate: u32) -> Self {
        let rate = f64::from(rate.max(1));
        Self {
            rate,
            state: Mutex::new((rate * BURST_SECONDS, Instant::now())),
        }
    }

    fn update_tokens<T>(&self, update: impl FnOnce(&mut f64) -> T) -> T {
        let (tokens, updated_at) = &mut *self.state.lock().expect("updates do not panic");
        let now = Instant::now();
        *tokens = (*tokens + (now - *updated_at).as_secs_f64() * self.rate)
            .min(self.rate * BURST_SECONDS);
        *updated_at = now;
        update(tokens)
    }

    /// Takes up to `count` whole tokens and returns how many it took.
    pub(super) fn take_tokens(&self, count: usize) -> usize {
        self.update_tokens(|tokens| {
            let taken_count = count.min(tokens.max(0.0) as usize);
            *tokens -= taken_count as f64;
            taken_count
        })
    }

    fn charge_tokens(&self, count: usize) {
        self.update_tokens(|tokens| *tokens -= count as f64);
    }

    fn repayment_delay(&self) -> Duration {
        self.update_tokens(|tokens| Duration::from_secs_f64((-*tokens / self.rate).max(0.0)))
    }

    fn is_full(&self) -> bool {
        self.update_tokens(|tokens| *tokens >= self.rate * BURST_SECONDS)
    }
}

/// Counters of a server, for its metrics.
#[derive(Debug, Default)]
pub struct ServerCounters {
    /// Requests that passed the limits.
    pub admitted_requests: AtomicU64,
    /// Requests that a limit refused.
    pub refused_requests: AtomicU64,
    /// Connections that a limit refused.
    pub refused_connections: AtomicU64,
    /// Bytes of responses that wait for their client.
    pub unsent_bytes: AtomicUsize,
}

/// The resources that all clients of a server share.
pub(super) struct SharedResources {
    pub(super) limits: Limits,
    pub(super) counters: Arc<ServerCounters>,
    pub(super) request_bytes: Arc<Semaphore>,
    reads: Arc<Semaphore>,
}

/// The remaining quota of one client. A handler finds an `Arc` of it in the request's extensions.
pub struct ClientQuota {
    pub(super) shared: Arc<SharedResources>,
    pub(super) connections: Arc<Semaphore>,
    pub(super) requests: Arc<Semaphore>,
    pub(super) request_bytes: Arc<Semaphore>,
    pub(super) request_rate: TokenBucket,
    pub(super) request_byte_rate: TokenBucket,
    transaction_rate: TokenBucket,
    response_byte_rate: TokenBucket,
    reads: Arc<Semaphore>,
    unsent_bytes: watch::Sender<usize>,
}

impl ClientQuota {
    fn new(shared: Arc<SharedResources>) -> Self {
        let limits = &shared.limits;
        Self {
            connections: Arc::new(Semaphore::new(limits.client_max_connections as usize)),
            requests: Arc::new(Semaphore::new(limits.client_max_requests as usize)),
            request_bytes: Arc::new(Semaphore::new(limits.client_max_buffered_bytes as usize)),
            request_rate: TokenBucket::new(limits.client_requests_per_second),
            request_byte_rate: TokenBucket::new(limits.client_bytes_per_second),
            transaction_rate: TokenBucket::new(limits.client_transactions_per_second),
            response_byte_rate: TokenBucket::new(limits.client_bytes_per_second),
            reads: Arc::new(Semaphore::new(CONCURRENT_READS_PER_CLIENT)),
            unsent_bytes: watch::Sender::new(0),
            shared,
        }
    }

    /// Returns how many of `transaction_count` transactions the client may submit now.
    pub(crate) fn admit_transactions(&self, transaction_count: usize) -> usize {
        self.transaction_rate.take_tokens(transaction_count)
    }

    /// Lowers the client's transaction rate after it has submitted `invalid_count` invalid ones.
    pub(crate) fn charge_invalid_transactions(&self, invalid_count: usize) {
        self.transaction_rate
            .charge_tokens(invalid_count * INVALID_TRANSACTION_COST);
    }

    /// Runs `read`, which may block and produces a large response, once the client has received
    /// its earlier responses and is within its byte rate.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let client_permit = self.reads.clone().acquire_owned().await;
        let delay = self.response_byte_rate.repayment_delay();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let mut unsent_bytes = self.unsent_bytes.subscribe();
        drop(
            unsent_bytes
                .wait_for(|&count| count < self.shared.limits.client_max_buffered_bytes as usize)
                .await,
        );
        let permit = self.shared.reads.clone().acquire_owned().await;
        let max_buffered_bytes = self.shared.limits.max_buffered_bytes;
        if self.shared.counters.unsent_bytes.load(Ordering::Relaxed) >= max_buffered_bytes as usize
        {
            return Err(build_limit_error("max_buffered_bytes", max_buffered_bytes));
        }
        // The closure owns both permits, because a cancelled request does not stop a blocking task.
        let task = tokio::task::spawn_blocking(move || {
            let _permits = (client_permit, permit);
            read()
        });
        task.await.map_err(|error| ApiError::Unreachable {
            detail: format!("the read failed: {error}"),
        })?
    }

    pub(super) fn add_unsent_bytes(&self, byte_count: usize) {
        self.response_byte_rate.charge_tokens(byte_count);
        self.unsent_bytes.send_modify(|count| *count += byte_count);
        self.shared
            .counters
            .unsent_bytes
            .fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(super) fn remove_unsent_bytes(&self, byte_count: usize) {
        self.unsent_bytes.send_modify(|count| *count -= byte_count);
        self.shared
            .counters
            .unsent_bytes
            .fetch_sub(byte_count, Ordering::Relaxed);
    }

    /// Whether a new quota would be equivalent to this one.
    fn is_idle(self: &Arc<Self>) -> bool {
        let buckets = [
            &self.request_rate,
            &self.request_byte_rate,
            &self.transaction_rate,
            &self.response_byte_rate,
        ];
        Arc::strong_count(self) == 1 && buckets.into_iter().all(TokenBucket::is_full)
    }
}

pub(super) fn build_limit_error(name: &str, value: u32) -> ApiError {
    ApiError::Overloaded {
        detail: format!("the limit {name}={value} is reached"),
    }
}

/// Takes `count` permits without waiting, or fails with the `name` and `value` of the limit.
pub(super) fn acquire_permits(
    semaphore: &Arc<Semaphore>,
    count: u32,
    name: &str,
    value: u32,
) -> Result<OwnedSemaphorePermit, ApiError> {
    semaphore
        .clone()
        .try_acquire_many_owned(count)
        .map_err(|_| build_limit_error(name, value))
}

/// The quotas of the recent clients. Addresses exist only here, in memory.
pub(super) struct ClientTable {
    pub(super) shared: Arc<SharedResources>,
    quotas: Mutex<HashMap<IpAddr, Arc<ClientQuota>>>,
    /// The quota that new clients share while the table is full.
    overflow_quota: Arc<ClientQuota>,
}

impl ClientTable {
    pub(super) fn new(limits: Limits, counters: Arc<ServerCounters>) -> Self {
        let shared = Arc::new(SharedResources {
            request_bytes: Arc::new(Semaphore::new(limits.max_buffered_bytes as usize)),
            reads: Arc::new(Semaphore::new(CONCURRENT_READS)),
            limits,
            counters,
        });
        Self {
            overflow_quota: Arc::new(ClientQuota::new(shared.clone())),
            quotas: Mutex::default(),
            shared,
        }
    }

    pub(super) fn get_quota(&self, address: IpAddr) -> Arc<ClientQuota> {
        let key = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut quotas = self.quotas.lock().expect("table updates do not panic");
        if quotas.len() >= MAX_TRACKED_CLIENT_COUNT && !quotas.contains_key(&key) {
            return self.overflow_quota.clone();
        }
        quotas
            .entry(key)
            .or_insert_with(|| Arc::new(ClientQuota::new(self.shared.clone())))
            .clone()
    }

    pub(super) fn remove_idle_clients(&self) {
        self.quotas
            .lock()
            .expect("table updates do not panic")
            .retain(|_, quota| !quota.is_idle());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// hyper drops a handler when its client resets the stream.
    #[tokio::test]
    async fn cancelled_reads_count_against_their_client_until_they_end() {
        let clients = ClientTable::new(Limits::default(), Arc::default());
        let quota = clients.get_quota([127, 0, 0, 1].into());
        let mut blockers = Vec::new();
        for _ in 0..CONCURRENT_READS {
            let (blocker, receiver) = std::sync::mpsc::channel::<()>();
            blockers.push(blocker);
            let read = quota.run_read(move || Ok(receiver.recv()));
            assert!(read.now_or_never().is_none());
        }
        let running_count = CONCURRENT_READS - clients.shared.reads.available_permits();
        assert_eq!(running_count, CONCURRENT_READS_PER_CLIENT);
    }
}
