//! Closes a connection that does not read its responses, but only while another needs their memory.

use std::io;
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::shedding::ReadBacklog;

use super::quota::{ClientQuota, SMALL_CLIENT_BYTES};
use super::send_queue::SendQueue;
use super::shortage::SHORTAGE_POLL_INTERVAL;
use crate::MIN_RESPONSE_BYTES_PER_SECOND;

/// A connection whose client accepts no byte is stalled after this time.
const MIN_STALL_SECONDS: f64 = 0.5;
/// A client that has kept reading, or whose bytes are in flight, may pause for up to this much longer.
const MAX_PAUSE_SECONDS: f64 = 5.0;
/// A connection must receive at this average rate. The margin is for the headers of TCP and TLS.
const MIN_BYTES_PER_SECOND: f64 = MIN_RESPONSE_BYTES_PER_SECOND as f64 / 2.0;

/// The unsent responses of one connection.
pub(super) struct Backlog {
    state: Mutex<State>,
    /// Notified when `unsent_bytes` exceeds [`SMALL_CLIENT_BYTES`].
    growth: Notify,
}

struct State {
    unsent_bytes: usize,
    /// The owner of the frame that made the backlog large.
    client: Weak<ClientQuota>,
    /// `None` before the first sample since that frame.
    detector: Option<StallDetector>,
    /// All bytes that the socket has taken.
    written_bytes: usize,
    /// `None` unless the socket is open and has a descriptor.
    descriptor: Option<RawFd>,
}

impl State {
    /// Returns all bytes that the client has acknowledged, and whether further ones are in flight.
    ///
    /// Writes alone show no slow progress: a socket takes none until a third of its buffer is free.
    fn read_progress(&self) -> (usize, bool) {
        let queue = (self.descriptor.and_then(SendQueue::read)).unwrap_or_default();
        (
            self.written_bytes.saturating_sub(queue.byte_count),
            queue.is_in_flight,
        )
    }
}

/// Tells from samples of one large backlog whether its connection is stalled.
struct StallDetector {
    start_time: Instant,
    sample_time: Instant,
    acknowledged_bytes: usize,
    /// How far the client is ahead of [`MIN_BYTES_PER_SECOND`].
    lead_seconds: f64,
}

impl StallDetector {
    fn new(acknowledged_bytes: usize) -> Self {
        Self {
            start_time: Instant::now(),
            sample_time: Instant::now(),
            acknowledged_bytes,
            lead_seconds: MIN_STALL_SECONDS,
        }
    }

    /// Takes a result of [`State::read_progress`], and tells whether the connection is stalled.
    fn add_sample(&mut self, (acknowledged_bytes, is_in_flight): (usize, bool)) -> bool {
        let new_bytes = acknowledged_bytes.saturating_sub(self.acknowledged_bytes);
        self.acknowledged_bytes += new_bytes;
        // The first bytes only fill the receive buffer, so they earn no long pause.
        let max_lead_seconds =
            (self.start_time.elapsed().as_secs_f64()).clamp(MIN_STALL_SECONDS, MAX_PAUSE_SECONDS);
        let lead_seconds = self.lead_seconds + new_bytes as f64 / MIN_BYTES_PER_SECOND
            - self.sample_time.elapsed().as_secs_f64();
        self.lead_seconds = lead_seconds.clamp(-MAX_PAUSE_SECONDS, max_lead_seconds);
        self.sample_time = Instant::now();
        self.lead_seconds
            <= if is_in_flight {
                -MAX_PAUSE_SECONDS
            } else {
                0.0
            }
    }
}

impl Backlog {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                unsent_bytes: 0,
                client: Weak::new(),
                detector: None,
                written_bytes: 0,
                descriptor: None,
            }),
            growth: Notify::new(),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no update panics")
    }

    pub fn add_frame(&self, client: &Arc<ClientQuota>, byte_count: usize) {
        let mut state = self.lock_state();
        let was_small = state.unsent_bytes <= SMALL_CLIENT_BYTES;
        state.unsent_bytes += byte_count;
        if was_small && state.unsent_bytes > SMALL_CLIENT_BYTES {
            (state.client, state.detector) = (Arc::downgrade(client), None);
            self.growth.notify_one();
        }
    }

    pub fn remove_frame(&self, byte_count: usize) {
        self.lock_state().unsent_bytes -= byte_count;
    }

    fn record_write(&self, byte_count: usize) {
        self.lock_state().written_bytes += byte_count;
    }

    /// Returns once the connection is stalled with memory that its client or its pool lacks.
    pub async fn wait_for_eviction(&self) {
        loop {
            self.growth.notified().await;
            loop {
                sleep(SHORTAGE_POLL_INTERVAL).await;
                let mut state = self.lock_state();
                if state.unsent_bytes <= SMALL_CLIENT_BYTES {
                    break;
                }
                let progress = state.read_progress();
                let detector =
                    (state.detector).get_or_insert_with(|| StallDetector::new(progress.0));
                if detector.add_sample(progress)
                    && let Some(client) = state.client.upgrade()
                    && (client.shortage.is_current() || client.pool.shortage.is_current())
                {
                    return client.record_refusal("unread_responses");
                }
            }
        }
    }
}

/// A socket that reports its writes to a [`Backlog`].
pub(super) struct WatchedSocket<S>(S, Arc<Backlog>, ReadBacklog);

impl<S> WatchedSocket<S> {
    /// `descriptor` is that of `socket`, if it has one.
    pub fn new(
        socket: S,
        descriptor: Option<RawFd>,
        backlog: Arc<Backlog>,
        read_backlog: ReadBacklog,
    ) -> Self {
        backlog.lock_state().descriptor = descriptor;
        Self(socket, backlog, read_backlog)
    }
}

impl<S> Drop for WatchedSocket<S> {
    fn drop(&mut self) {
        self.1.lock_state().descriptor = None;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WatchedSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self(socket, _, read_backlog) = &mut *self;
        read_backlog.poll_read(socket, context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WatchedSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.0).poll_write_vectored(context, buffers))?;
        self.1.record_write(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;
    use crate::server::clients::ClientTable;

    /// The small receive buffer limits the rate, so the send buffer stays full and takes no write.
    #[tokio::test]
    async fn a_slow_reader_makes_progress_while_its_socket_takes_no_write() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(4096).unwrap();
        let mut client = client
            .connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (socket, backlog) = (listener.accept().await.unwrap().0, Backlog::new());
        (socket2::SockRef::from(&socket).set_send_buffer_size(200_000)).unwrap();
        let descriptor = Some(socket.as_raw_fd());
        let mut socket =
            WatchedSocket::new(socket, descriptor, backlog.clone(), Default::default());
        socket.write_all(&[0; 100_000]).await.unwrap();
        assert!(backlog.lock_state().read_progress().0 < 20_000);
        client.read_exact(&mut [0; 50_000]).await.unwrap();
        let wait_for_progress = async {
            while !matches!(
                backlog.lock_state().read_progress(),
                (50_000..70_000, false)
            ) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(60), wait_for_progress)
            .await
            .unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_is_longer_for_bytes_in_flight_and_after_earlier_reads() {
        // For how many samples the client receives, whether bytes are in flight, and the first stalled sample.
        for (active_count, is_in_flight, expected_indexes) in [
            (1, false, 6..=7),
            (1, true, 56..=57),
            (20, false, 40..=41),
            (200, false, 250..=251),
        ] {
            let (mut detector, mut index) = (StallDetector::new(0), 0);
            while !detector.add_sample((index.min(active_count) * 50_000, is_in_flight)) {
                sleep(SHORTAGE_POLL_INTERVAL).await;
                index += 1;
            }
            assert!(expected_indexes.contains(&index), "index={index}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn evicts_only_a_large_stalled_backlog_during_a_shortage() {
        let clients = ClientTable::new(&Default::default(), 16);
        let [client, other] =
            [1, 2].map(|index| (clients.unauthenticated).get_quota([192, 0, 2, index].into()));
        // The unsent bytes, the bytes written in each 100 ms, and who lacks memory.
        for (index, (unsent_bytes, written_bytes, shortage, expected)) in [
            (1 << 20, 0, &other.shortage, false),
            (1 << 20, 0, &client.shortage, true),
            (1 << 20, 100, &other.pool.shortage, true),
            (1 << 20, 500, &other.pool.shortage, false),
            (SMALL_CLIENT_BYTES, 0, &other.pool.shortage, false),
        ]
        .into_iter()
        .enumerate()
        {
            let backlog = Backlog::new();
            backlog.add_frame(&client, unsent_bytes);
            let write_and_wait = async {
                loop {
                    backlog.record_write(written_bytes);
                    shortage.renew();
                    sleep(SHORTAGE_POLL_INTERVAL).await;
                }
            };
            let is_evicted = tokio::select! {
                result = timeout(Duration::from_secs(60), backlog.wait_for_eviction()) => result.is_ok(),
                () = write_and_wait => unreachable!(),
            };
            assert_eq!(is_evicted, expected, "index={index}");
        }
    }
}
