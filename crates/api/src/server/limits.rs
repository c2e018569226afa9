//! The rate and size limits of a server.

use std::sync::Mutex;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A client may use this many seconds' worth of each rate at once.
const BURST_SECONDS: f64 = 5.0;
/// An address may start one probe or TLS handshake for this many of `client_requests_per_second`.
const REQUESTS_PER_PROBE: u32 = 20;

/// The limits of a server for unauthenticated clients. A client is one IPv4 address or one IPv6 /64
/// prefix, which hundreds of members may share. Operators and probes have quotas of their own.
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
            client_max_connections: 1024,
            client_max_requests: 2048,
            client_requests_per_second: 4000,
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

    /// Returns the limits of each of `operator_count` operators. Together they hold at most half of
    /// `connection_capacity`, and they divide a second `max_buffered_bytes`.
    pub(super) fn for_operator(&self, operator_count: u32, connection_capacity: u32) -> Self {
        let buffered_bytes = (self.max_buffered_bytes / operator_count)
            .max(Self::default().client_max_buffered_bytes);
        Self {
            // The operator is the only client of its pool.
            max_buffered_bytes: u32::MAX,
            client_max_buffered_bytes: buffered_bytes,
            client_max_connections: connection_capacity / 2 / operator_count,
            client_transactions_per_second: self.client_transactions_per_second,
            ..Self::for_bulk_clients()
        }
    }

    /// Returns the limits of probes, whose requests are so small that no shared limit is needed.
    pub(super) fn for_probes(&self) -> Self {
        Self {
            client_requests_per_second: (self.client_requests_per_second)
                .max(Self::default().client_requests_per_second)
                / REQUESTS_PER_PROBE,
            client_max_requests: 256,
            max_buffered_bytes: u32::MAX,
            client_max_buffered_bytes: 16 << 10,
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
    pub(super) fn new(rate: u32) -> Self {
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

    pub(super) fn charge_tokens(&self, count: usize) {
        self.update_tokens(|tokens| *tokens -= count as f64);
    }

    pub(super) fn repayment_delay(&self) -> Duration {
        self.update_tokens(|tokens| Duration::from_secs_f64((-*tokens / self.rate).max(0.0)))
    }

    pub(super) fn is_full(&self) -> bool {
        self.update_tokens(|tokens| *tokens >= self.rate * BURST_SECONDS)
    }
}
