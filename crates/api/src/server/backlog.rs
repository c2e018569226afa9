//! Closes a connection that does not read its responses, but only while another needs their memory.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::shedding::ReadBacklog;

use super::quota::{ClientQuota, SMALL_CLIENT_BYTES};
use super::shortage::SHORTAGE_POLL_INTERVAL;
use crate::MIN_RESPONSE_BYTES_PER_SECOND;

/// A connection that takes less than [`PROGRESS_BYTES`] in this time is stalled.
const STALL_DURATION: Duration = Duration::from_millis(500);
const PROGRESS_BYTES: usize = MIN_RESPONSE_BYTES_PER_SECOND as usize / 2;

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
    progress_time: Instant,
    /// Since `progress_time`.
    written_bytes: usize,
}

impl Backlog {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                unsent_bytes: 0,
                client: Weak::new(),
                progress_time: Instant::now(),
                written_bytes: 0,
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
            (state.client, state.progress_time) = (Arc::downgrade(client), Instant::now());
            self.growth.notify_one();
        }
    }

    pub fn remove_frame(&self, byte_count: usize) {
        self.lock_state().unsent_bytes -= byte_count;
    }

    fn record_write(&self, byte_count: usize) {
        let mut state = self.lock_state();
        state.written_bytes += byte_count;
        if state.written_bytes >= PROGRESS_BYTES {
            (state.progress_time, state.written_bytes) = (Instant::now(), 0);
        }
    }

    /// Returns once the connection is stalled with memory that its client or its pool lacks.
    pub async fn wait_for_eviction(&self) {
        loop {
            self.growth.notified().await;
            loop {
                sleep(SHORTAGE_POLL_INTERVAL).await;
                let state = self.lock_state();
                if state.unsent_bytes <= SMALL_CLIENT_BYTES {
                    break;
                }
                if state.progress_time.elapsed() >= STALL_DURATION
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
pub(super) struct WatchedSocket<S>(pub S, pub Arc<Backlog>, pub ReadBacklog);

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
    use tokio::time::timeout;

    use super::*;
    use crate::server::clients::ClientTable;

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
