//! The open connections of a server, and which one a full server closes for a new one.
//!
//! A server cannot tell who is connecting until a request arrives. If it refused connections when
//! full, anyone could lock out probes and operators. So it accepts each one, and closes another of
//! the network that holds the most. A connection that an operator has used is exempt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::clients::mask_address;
use crate::{KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, MIN_RESPONSE_BYTES_PER_SECOND};

/// One site usually has a whole /48, and so up to 65,536 of the /64 prefixes that count as clients.
const NETWORK_PREFIX_LENGTH: u32 = 48;
const MIN_CONNECTION_CAPACITY: u64 = 16;
/// For files and outgoing connections beyond the reserved ones.
const MAX_SPARE_DESCRIPTOR_COUNT: u64 = 2048;
/// A connection is closed when a response frame stays unsent for this long, plus its time at the
/// minimum rate, or when the client acknowledges no byte for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(120);

/// The system lowers it to `net.core.somaxconn`.
const MAX_ACCEPT_QUEUE_LENGTH: i32 = 65_535;

/// Tokio's queue of 128 overflows in a burst of wallets, and each dropped one retries only after 1 s.
pub(super) fn extend_accept_queue(listener: &TcpListener) {
    if let Err(error) = SockRef::from(listener).listen(MAX_ACCEPT_QUEUE_LENGTH) {
        tracing::warn!(%error, "cannot extend the queue of new connections");
    }
}

/// Returns how many evicted connections may still be open beside `capacity` others, on spare
/// descriptors. Without them, a full server would accept one connection for each turn of its runtime.
pub(super) fn count_closing_slots(capacity: u32) -> usize {
    (capacity / 32).min(MAX_SPARE_DESCRIPTOR_COUNT as u32 / 4) as usize
}

/// Lets TCP find a client that is gone. An HTTP/2 ping would queue behind a response, and so end a slow download.
pub(super) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    let keepalive =
        (TcpKeepalive::new().with_time(KEEPALIVE_TIMEOUT)).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)?;
    SockRef::from(socket).set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
    crate::tcp::configure_stream(socket)
}

/// Raises the process's soft limit of file descriptors to its hard limit, and returns the result.
pub fn raise_descriptor_limit() -> u64 {
    let (soft_limit, hard_limit) =
        getrlimit(Resource::RLIMIT_NOFILE).expect("RLIMIT_NOFILE is a valid resource");
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit).map_or(soft_limit, |()| hard_limit)
}

/// Returns `max_connections`, or less if that would leave too few descriptors beside
/// `reserved_descriptor_count`.
pub(super) fn choose_capacity(max_connections: u32, reserved_descriptor_count: u64) -> u32 {
    let descriptor_limit = raise_descriptor_limit();
    let free_count = descriptor_limit.saturating_sub(reserved_descriptor_count);
    let capacity = (free_count - free_count.div_ceil(2).min(MAX_SPARE_DESCRIPTOR_COUNT))
        .max(MIN_CONNECTION_CAPACITY)
        .min(max_connections.max(1).into()) as u32;
    if capacity < max_connections {
        tracing::warn!(
            descriptor_limit,
            max_connections,
            capacity,
            "the limit of open files lowers max_connections"
        );
    }
    capacity
}

/// What the table knows of a connection.
pub(super) struct ConnectionHandle {
    /// The order of arrival.
    sequence: u64,
    network: IpAddr,
    /// Has one more reference for each request in progress.
    pub(super) requests: Arc<()>,
    /// Notified when the connection must close.
    pub(super) close_signal: Notify,
    /// The number of unsent response frames with each deadline.
    send_deadlines: Mutex<BTreeMap<Instant, usize>>,
}

/// Closes its connection unless it is dropped by its deadline.
pub(super) struct SendTimer {
    connection: Arc<ConnectionHandle>,
    deadline: Instant,
}

impl ConnectionHandle {
    fn lock_deadlines(&self) -> MutexGuard<'_, BTreeMap<Instant, usize>> {
        self.send_deadlines.lock().expect("no update panics")
    }

    pub(super) fn start_send_timer(self: &Arc<Self>, byte_count: usize) -> SendTimer {
        let send_duration = Duration::from_secs(byte_count as u64 / MIN_RESPONSE_BYTES_PER_SECOND);
        let deadline = Instant::now() + SEND_TIMEOUT + send_duration;
        *self.lock_deadlines().entry(deadline).or_default() += 1;
        SendTimer {
            connection: self.clone(),
            deadline,
        }
    }

    /// Returns once a [`SendTimer`] has expired.
    pub(super) async fn wait_for_send_timeout(&self) {
        loop {
            let first_deadline = self.lock_deadlines().keys().next().copied();
            let deadline = first_deadline.unwrap_or(Instant::now() + SEND_TIMEOUT);
            if deadline <= Instant::now() {
                return;
            }
            // A later timer can have an earlier deadline, but none within `SEND_TIMEOUT`.
            sleep_until(deadline.min(Instant::now() + SEND_TIMEOUT)).await;
        }
    }
}

impl Drop for SendTimer {
    fn drop(&mut self) {
        let mut deadlines = self.connection.lock_deadlines();
        match deadlines[&self.deadline] - 1 {
            0 => deadlines.remove(&self.deadline),
            frame_count => deadlines.insert(self.deadline, frame_count),
        };
    }
}

type Group = BTreeMap<u64, Arc<ConnectionHandle>>;
/// The size of a network's group, its oldest connection, and the network.
type Rank = (usize, Reverse<u64>, IpAddr);

#[derive(Default)]
struct Groups {
    by_network: HashMap<IpAddr, Group>,
    ranks: BTreeSet<Rank>,
    next_sequence: u64,
}

impl Groups {
    fn update_group<T>(&mut self, network: IpAddr, update: impl FnOnce(&mut Group) -> T) {
        let get_rank = |group: &Group| Some((group.len(), Reverse(*group.keys().next()?), network));
        let group = self.by_network.entry(network).or_default();
        if let Some(rank) = get_rank(group) {
            self.ranks.remove(&rank);
        }
        update(group);
        self.ranks.extend(get_rank(group));
        if group.is_empty() {
            self.by_network.remove(&network);
        }
    }
}

/// The connections that may be evicted.
#[derive(Default)]
pub(super) struct ConnectionTable(Mutex<Groups>);

impl ConnectionTable {
    fn lock_groups(&self) -> MutexGuard<'_, Groups> {
        self.0.lock().expect("no update panics")
    }

    pub(super) fn insert_connection(&self, address: IpAddr) -> Arc<ConnectionHandle> {
        let mut groups = self.lock_groups();
        groups.next_sequence += 1;
        let handle = Arc::new(ConnectionHandle {
            sequence: groups.next_sequence,
            network: mask_address(address, NETWORK_PREFIX_LENGTH),
            requests: Arc::default(),
            close_signal: Notify::new(),
            send_deadlines: Mutex::default(),
        });
        groups.update_group(handle.network, |group| {
            group.insert(handle.sequence, handle.clone())
        });
        handle
    }

    /// Removes a connection that has closed or become exempt.
    pub(super) fn remove_connection(&self, handle: &ConnectionHandle) {
        (self.lock_groups()).update_group(handle.network, |group| group.remove(&handle.sequence));
    }

    /// Closes a connection of the largest group: the oldest idle one of its older half, or else its
    /// oldest. The newer half may be idle only because no request has arrived yet.
    pub(super) fn evict_connection(&self) {
        let select_connection = |groups: &Groups| {
            let &(size, _, network) = groups.ranks.last()?;
            let mut older_half = groups.by_network[&network].values().take(size.div_ceil(2));
            let idle = (older_half.clone()).find(|handle| Arc::strong_count(&handle.requests) == 1);
            idle.or(older_half.next()).cloned()
        };
        let selected = select_connection(&self.lock_groups());
        if let Some(handle) = selected {
            self.remove_connection(&handle);
            handle.close_signal.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_unsent_frame_times_out() {
        let connection = ConnectionTable::default().insert_connection([192, 0, 2, 1].into());
        let (sent, unsent) = (
            connection.start_send_timer(0),
            connection.start_send_timer(0),
        );
        let wait_for_timeout =
            || tokio::time::timeout(2 * SEND_TIMEOUT, connection.wait_for_send_timeout());
        drop(sent);
        assert!(wait_for_timeout().await.is_ok());
        drop(unsent);
        assert!(wait_for_timeout().await.is_err());
        // This frame takes 262 s at the minimum rate.
        let _large = connection.start_send_timer(1 << 20);
        assert!(wait_for_timeout().await.is_err());
        assert!(wait_for_timeout().await.is_ok());
    }

    #[test]
    fn evicts_an_old_idle_connection_of_the_largest_network() {
        // Addresses in order of arrival, with `*` after a busy connection; the evicted index.
        let rows = [
            ("192.0.2.1 192.0.2.2 192.0.2.3", 0),
            ("192.0.2.1 192.0.2.2* 192.0.2.2*", 1),
            ("192.0.2.1* 192.0.2.1 192.0.2.1 192.0.2.1", 1),
            ("192.0.2.1* 192.0.2.1* 192.0.2.1* 192.0.2.1", 0),
            ("2001:db8:1::1 2001:db8:2:1::1 2001:db8:2:2::1", 1),
        ];
        for (addresses, expected_index) in rows {
            let (table, mut requests) = (ConnectionTable::default(), Vec::new());
            let handles = addresses.split(' ').map(|text| {
                let handle = table.insert_connection(text.trim_matches('*').parse().unwrap());
                requests.extend(text.ends_with('*').then(|| handle.requests.clone()));
                handle
            });
            let handles: Vec<_> = handles.collect();
            table.evict_connection();
            let closed_indexes: Vec<_> = (0..handles.len())
                .filter(|&index| {
                    handles[index]
                        .close_signal
                        .notified()
                        .now_or_never()
                        .is_some()
                })
                .collect();
            assert_eq!(closed_indexes, [expected_index], "{addresses}");
        }
    }
}
