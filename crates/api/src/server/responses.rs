//! Bounds the unsent responses of a connection, of its client and of their pool.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::{JoinError, JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use super::clients::CONCURRENT_READS;
use super::quota::ClientQuota;
use super::scheduler::Priority;
use super::shortage::SHORTAGE_POLL_INTERVAL;
use crate::ApiError;

/// A connection may exceed its client's limit only while less than one part in this many of
/// `max_buffered_bytes` is in use.
const SPARE_BUFFER_DIVISOR: usize = 4;
/// A read in progress counts as a full segment or chunk until its size is known.
const EXPECTED_READ_BYTES: usize = 1 << 20;
/// How long a request waits while more than half of `max_buffered_bytes` is in use.
const POOL_TIMEOUT: Duration = Duration::from_secs(3);

/// A client's quota, as one of its connections uses it for one priority. A handler finds an `Arc` of it in the
/// request's extensions.
///
/// Many members may share a client's address. So a request that waits for unsent responses holds
/// nothing that another connection needs.
pub struct ConnectionQuota {
    pub(super) client: Arc<ClientQuota>,
    priority: Priority,
    /// Notifies only when it falls to 0.
    unsent_bytes: watch::Sender<usize>,
    /// Only the first request of each queue competes with the client's other connections.
    read_queue: Mutex<()>,
    reservation_queue: Mutex<()>,
}

impl Deref for ConnectionQuota {
    type Target = ClientQuota;

    fn deref(&self) -> &ClientQuota {
        &self.client
    }
}

/// The bytes of a response that is still being computed, which count as unsent until it is dropped.
/// An `Arc` of it in a response's extensions lasts until the response's own bytes are counted.
pub struct ResponseReservation {
    quota: Arc<ConnectionQuota>,
    byte_count: usize,
    _permit: Option<OwnedSemaphorePermit>,
}

impl ResponseReservation {
    /// Returns the [`ClientQuota::id`] of its owner.
    pub fn client_id(&self) -> u64 {
        self.quota.id()
    }
}

impl Drop for ResponseReservation {
    fn drop(&mut self) {
        self.quota.remove_unsent_bytes(self.byte_count);
    }
}

impl ConnectionQuota {
    pub(super) fn new(client: Arc<ClientQuota>, priority: Priority) -> Arc<Self> {
        Arc::new(Self {
            client,
            priority,
            unsent_bytes: watch::Sender::new(0),
            read_queue: Mutex::default(),
            reservation_queue: Mutex::default(),
        })
    }

    /// Runs `read`, which may block, once the connection has received its earlier responses and the
    /// client is within its byte rate.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_sized_read(read, |_| 0).await
    }

    /// Like [`Self::run_read`]. The result's bytes, by `get_size`, must fit the pool, and count as
    /// unsent until the caller has it.
    pub async fn run_sized_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
        get_size: fn(&T) -> usize,
    ) -> Result<T, ApiError> {
        let convert_error = |error: JoinError| ApiError::Unreachable {
            detail: format!("the read failed: {error}"),
        };
        // A task of its own, because a stream whose client does not receive is not polled, and would
        // keep its position in the queues.
        let (quota, mut tasks) = (self.clone(), JoinSet::new());
        tasks.spawn(async move {
            let index = quota.priority as usize;
            let reservation =
                (quota.reserve_bytes(&quota.read_queue, &quota.reads[index], 0)).await?;
            let acquire_permit = || quota.pool.reads[index].clone().acquire_owned();
            let permit = quota.wait_for_pool_room(acquire_permit).await;
            let task_permit = quota.pool.scheduler.acquire_permit(quota.priority).await;
            quota.check_response_size(0)?;
            // The closure owns the permits, because a cancelled request does not stop a blocking task.
            let task = spawn_blocking(move || {
                let _permits = (reservation, permit, task_permit);
                let value = read()?;
                (quota.count_pending_response(get_size(&value))).map(|pending| (value, pending))
            });
            task.await.map_err(convert_error)?
        });
        let result = tasks.join_next().await.expect("the set has one task");
        Ok(result.map_err(convert_error)??.0)
    }

    /// Like [`Self::run_sized_read`], for an encoded response.
    pub async fn read_response<T: prost::Message + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_sized_read(read, T::encoded_len).await
    }

    /// Returns the result of `acquire` at a time when less than half of `max_buffered_bytes` is in use,
    /// or after [`POOL_TIMEOUT`]. Meanwhile the stalled connections close. A payment does not wait.
    async fn wait_for_pool_room<F: Future>(&self, acquire: impl Fn() -> F) -> F::Output {
        let (pool, deadline) = (&self.pool, Instant::now() + POOL_TIMEOUT);
        loop {
            let permit = acquire().await;
            let read_count =
                CONCURRENT_READS - pool.reads[self.priority as usize].available_permits();
            let used_bytes = pool.unsent_bytes.load(Ordering::Relaxed)
                + read_count.saturating_sub(1) * EXPECTED_READ_BYTES;
            if self.priority == Priority::Payment
                || used_bytes < pool.limits.max_buffered_bytes as usize / 2
                || Instant::now() >= deadline
            {
                return permit;
            }
            drop(permit);
            pool.shortage.renew();
            sleep(SHORTAGE_POLL_INTERVAL).await;
        }
    }

    /// Fails unless `max_buffered_bytes` has room for `byte_count` more bytes of this client.
    fn check_response_size(&self, byte_count: usize) -> Result<(), ApiError> {
        // An empty pool takes a response of any size.
        let counted_bytes = byte_count.min(self.pool.limits.max_buffered_bytes as usize / 2);
        let client_bytes = *self.client.unsent_bytes.borrow() + byte_count;
        let used_bytes = self.pool.unsent_bytes.load(Ordering::Relaxed);
        self.check_pool_share(client_bytes, used_bytes + counted_bytes)
    }

    /// Reserves `byte_count` bytes for a response that is computed outside [`Self::run_read`], under
    /// the same conditions. Its holder must start no read, which could wait for the reservation.
    pub async fn reserve_response(
        self: &Arc<Self>,
        byte_count: usize,
    ) -> Result<Arc<ResponseReservation>, ApiError> {
        self.wait_for_pool_room(|| std::future::ready(())).await;
        (self.reserve_bytes(&self.reservation_queue, &self.reservations, byte_count)).await
    }

    /// Counts the `byte_count` bytes that [`Self::run_read`] has produced, while their response waits.
    pub fn count_pending_response(
        self: &Arc<Self>,
        byte_count: usize,
    ) -> Result<Arc<ResponseReservation>, ApiError> {
        self.create_reservation(byte_count, None)
    }

    async fn reserve_bytes(
        self: &Arc<Self>,
        queue: &Mutex<()>,
        permits: &Arc<Semaphore>,
        byte_count: usize,
    ) -> Result<Arc<ResponseReservation>, ApiError> {
        let _queue_guard = queue.lock().await;
        loop {
            self.wait_for_vacancy().await;
            let permit = permits.clone().acquire_owned().await.ok();
            let delay = self.response_byte_rate.repayment_delay();
            if !delay.is_zero() {
                sleep(delay).await;
            }
            // No other reservation may be made between the check and this one.
            let _guard = self.reservation_lock.lock().expect("no holder panics");
            if self.has_vacancy() {
                return self.create_reservation(byte_count, permit);
            }
        }
    }

    fn create_reservation(
        self: &Arc<Self>,
        byte_count: usize,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Arc<ResponseReservation>, ApiError> {
        self.check_response_size(byte_count)?;
        self.count_unsent_bytes(byte_count);
        Ok(Arc::new(ResponseReservation {
            quota: self.clone(),
            byte_count,
            _permit: permit,
        }))
    }

    /// Whether the client is below its limit, or only its other connections hold the bytes and the
    /// pool has spare room. An operator shares its quota with nobody.
    fn has_vacancy(&self) -> bool {
        let (pool, limits) = (&self.pool, &self.pool.limits);
        let (client_bytes, own_bytes) = (
            *self.client.unsent_bytes.borrow(),
            *self.unsent_bytes.borrow(),
        );
        let spare_bytes = limits.max_buffered_bytes as usize / SPARE_BUFFER_DIVISOR;
        client_bytes < limits.client_max_buffered_bytes as usize
            || own_bytes == 0
                && pool.operator.is_none()
                && pool.unsent_bytes.load(Ordering::Relaxed) < spare_bytes
    }

    async fn wait_for_vacancy(&self) {
        let mut client_bytes = self.client.unsent_bytes.subscribe();
        let mut own_bytes = self.unsent_bytes.subscribe();
        while !self.has_vacancy() {
            // A connection that waits for its own responses closes no other.
            let is_blocked_by_others = *own_bytes.borrow() == 0 && self.pool.operator.is_none();
            if is_blocked_by_others {
                self.shortage.renew();
            }
            tokio::select! {
                _ = client_bytes.changed() => {}
                _ = own_bytes.changed() => {}
                () = sleep(SHORTAGE_POLL_INTERVAL), if is_blocked_by_others => {}
            }
        }
    }

    pub(super) fn add_unsent_bytes(&self, byte_count: usize) {
        self.response_byte_rate.charge_tokens(byte_count);
        self.count_unsent_bytes(byte_count);
    }

    fn count_unsent_bytes(&self, byte_count: usize) {
        for total in [&self.pool.unsent_bytes, &self.pool.counters.unsent_bytes] {
            total.fetch_add(byte_count, Ordering::Relaxed);
        }
        for total in [&self.unsent_bytes, &self.client.unsent_bytes] {
            total.send_if_modified(|count| {
                *count += byte_count;
                false
            });
        }
    }

    pub(super) fn remove_unsent_bytes(&self, byte_count: usize) {
        for total in [&self.pool.unsent_bytes, &self.pool.counters.unsent_bytes] {
            total.fetch_sub(byte_count, Ordering::Relaxed);
        }
        let client_limit = self.pool.limits.client_max_buffered_bytes as usize;
        for (total, limit) in [
            (&self.unsent_bytes, 1),
            (&self.client.unsent_bytes, client_limit),
        ] {
            total.send_if_modified(|count| {
                let was_full = *count >= limit;
                *count -= byte_count;
                was_full && *count < limit
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::server::Limits;
    use crate::server::clients::ClientTable;
    use crate::server::quota::CONCURRENT_READS_PER_CLIENT;

    /// hyper drops a handler when its client resets the stream.
    #[tokio::test]
    async fn cancelled_reads_count_against_their_client_until_they_end() {
        let clients = ClientTable::new(&Default::default(), 16);
        let quota = ConnectionQuota::new(
            clients.unauthenticated.get_quota([127, 0, 0, 1].into()),
            Priority::Payment,
        );
        let mut blockers = Vec::new();
        for _ in 0..CONCURRENT_READS {
            let (blocker, receiver) = std::sync::mpsc::channel::<()>();
            blockers.push(blocker);
            let read = quota.run_read(move || Ok(receiver.recv()));
            let result = tokio::time::timeout(Duration::from_millis(5), read).await;
            assert!(result.is_err());
        }
        let running_count = CONCURRENT_READS - quota.pool.reads[0].available_permits();
        assert_eq!(running_count, CONCURRENT_READS_PER_CLIENT);
    }

    #[tokio::test]
    async fn many_connections_exceed_their_clients_limit_only_in_the_spare_buffer() {
        const RESPONSE_BYTES: usize = 1 << 20;
        let (clients, limits) = (ClientTable::new(&Default::default(), 16), Limits::default());
        let fill_buffer = |address: [u8; 4]| {
            Vec::from_iter(std::iter::from_fn(|| {
                let quota = ConnectionQuota::new(
                    clients.unauthenticated.get_quota(address.into()),
                    Priority::Payment,
                );
                let reservation =
                    tokio::task::unconstrained(quota.reserve_response(RESPONSE_BYTES));
                reservation.now_or_never().map(Result::unwrap)
            }))
        };
        let reservations = [[127, 0, 0, 1], [127, 0, 0, 2]].map(fill_buffer);
        assert_eq!(
            reservations.map(|list| (list.len() * RESPONSE_BYTES) as u32),
            [
                limits.max_buffered_bytes / 4,
                limits.client_max_buffered_bytes
            ]
        );
    }
}
