//! Refuses submissions that have waited too long inside a server that lacks processor time.
//!
//! Such requests wait in the socket and in the runtime's queue, where no limit of a handler sees them.
//! Their clients time out and send them again, so the wait grows without a bound.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;

pub(super) const SUBMISSION_PATHS: [&str; 2] = [
    "/shardnote.v1.Gateway/Submit",
    "/shardnote.v1.Gateway/SubmitAndFollow",
];
/// A request that has waited longer is *late*.
pub(super) const MAX_WAIT: Duration = Duration::from_millis(100);
/// A pause makes many requests late at once, and an overload keeps them late for this long.
const OVERLOAD_DURATION: Duration = Duration::from_millis(200);
/// Fewer late requests are no backlog.
const MIN_LATE_COUNT: u32 = 32;
/// Refusals shorten the waits, so the overload lasts for this long after the last one.
const HOLD_DURATION: Duration = Duration::from_secs(1);

/// Tells an overload from a pause.
#[derive(Default)]
pub(super) struct Shedder(Mutex<ShedderState>);

#[derive(Default)]
struct ShedderState {
    /// The late requests less the others, since `start_time`.
    late_count: u32,
    start_time: Option<Instant>,
    overload_end: Option<Instant>,
}

impl Shedder {
    /// Tells whether to refuse a submission that has waited for `wait`.
    pub(super) fn record_wait(&self, wait: Duration, now: Instant) -> bool {
        let mut state = self.0.lock().expect("no update panics");
        if wait <= MAX_WAIT {
            state.late_count = state.late_count.saturating_sub(1);
            return false;
        }
        let is_recent = |start_time: &Instant| now < *start_time + HOLD_DURATION;
        let start_time = (state.start_time).filter(|time| state.late_count > 0 && is_recent(time));
        state.late_count = start_time.map_or(0, |_| state.late_count) + 1;
        let start_time = *state.start_time.insert(start_time.unwrap_or(now));
        let is_overloaded = state.overload_end > Some(now)
            || (state.late_count >= MIN_LATE_COUNT && now >= start_time + OVERLOAD_DURATION);
        if is_overloaded {
            state.overload_end = Some(now + HOLD_DURATION);
        }
        is_overloaded
    }
}

/// Since when a socket has had unread bytes without interruption.
#[derive(Clone, Default)]
pub(super) struct ReadBacklog(Arc<Mutex<Option<Instant>>>);

impl ReadBacklog {
    /// Returns when the bytes that were last read may have arrived.
    pub(super) fn get_arrival_time(&self) -> Instant {
        (self.0.lock().expect("no update panics")).unwrap_or_else(Instant::now)
    }

    /// Reads from `socket`, and records whether that has emptied it.
    pub(super) fn poll_read(
        &self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // Without a budget, Tokio returns `Pending` although bytes may be ready.
        let has_budget = has_budget_remaining();
        let result = Pin::new(socket).poll_read(context, buffer);
        let mut start_time = self.0.lock().expect("no update panics");
        match result {
            Poll::Ready(_) if buffer.remaining() == 0 => {
                start_time.get_or_insert_with(Instant::now);
            }
            Poll::Pending if !has_budget => {}
            _ => *start_time = None,
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[test]
    fn refuses_late_requests_under_overload_but_not_after_a_pause() {
        type GetWait = fn(u64) -> u64;
        // The interval between 1,000 requests; the wait of each; how many are refused.
        let rows: [(&str, u64, GetWait, usize); 6] = [
            ("a pause of 2 s", 0, |index| 2000 - 2 * index, 0),
            (
                "a pause in each second",
                10,
                |index| 200 - 20 * (index % 100).min(10),
                0,
            ),
            (
                "a few slow clients",
                10,
                |index| 5000 * u64::from(index % 4 == 0),
                0,
            ),
            ("a slow server with little load", 100, |_| 500, 0),
            ("overload", 1, |_| 101, 800),
            (
                "overload that refusals shorten",
                1,
                |index| 101 * u64::from(index < 300 || index % 10 == 0),
                170,
            ),
        ];
        for (name, interval_ms, get_wait_ms, expected_count) in rows {
            let (shedder, start_time) = (Shedder::default(), Instant::now());
            let refused_indexes = (0..1000).filter(|index| {
                let now = start_time + Duration::from_millis(index * interval_ms);
                shedder.record_wait(Duration::from_millis(get_wait_ms(*index)), now)
            });
            assert_eq!(refused_indexes.count(), expected_count, "{name}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_count_as_waiting_until_a_read_empties_the_socket() {
        let ((mut writer, mut reader), backlog) = (tokio::io::duplex(64), ReadBacklog::default());
        writer.write_all(&[0; 20]).await.unwrap();
        for (expected_count, expected_wait_ms) in [(8, 0), (8, 300), (4, 0)] {
            tokio::time::advance(Duration::from_millis(300)).await;
            let mut bytes = [0; 8];
            let mut buffer = ReadBuf::new(&mut bytes);
            let read =
                |context: &mut Context<'_>| backlog.poll_read(&mut reader, context, &mut buffer);
            std::future::poll_fn(read).await.unwrap();
            let byte_count = buffer.filled().len();
            let wait_ms = backlog.get_arrival_time().elapsed().as_millis();
            assert_eq!((byte_count, wait_ms), (expected_count, expected_wait_ms));
        }
    }
}
