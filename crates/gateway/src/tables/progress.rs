//! How far the tables are built, and how long a manifest waits for a window that many syncs share.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// The leaf count of the tables, and since when they have it.
#[derive(Clone, Copy)]
pub struct TableProgress {
    pub leaf_count: u64,
    reached_at: Instant,
}

impl TableProgress {
    pub fn new(leaf_count: u64) -> Self {
        Self {
            leaf_count,
            reached_at: Instant::now(),
        }
    }

    /// Returns whether `leaf_count` is new.
    pub fn advance_to(&mut self, leaf_count: u64) -> bool {
        let is_new = leaf_count != self.leaf_count;
        if is_new {
            *self = Self::new(leaf_count);
        }
        is_new
    }
}

/// Returns the end of the first offered window that reaches `min_leaf_count`, which the tables should have. If
/// they have not grown for an epoch, the root may have stopped, and the newest seal serves. A shorter timeout
/// would let a process with a late feed make all its peers build further windows.
pub async fn wait_for_window(
    mut progress: watch::Receiver<TableProgress>,
    select_window_end: impl Fn() -> Option<u64>,
    min_leaf_count: u64,
    epoch: Duration,
) -> u64 {
    loop {
        let TableProgress {
            leaf_count,
            reached_at,
        } = *progress.borrow_and_update();
        if let Some(window_end) = select_window_end() {
            return window_end;
        }
        let deadline = reached_at + epoch;
        if leaf_count < min_leaf_count
            || !matches!(timeout_at(deadline, progress.changed()).await, Ok(Ok(())))
        {
            return leaf_count.max(min_leaf_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const EPOCH: Duration = Duration::from_millis(900);
    const SEAL_INTERVAL: Duration = Duration::from_millis(100);

    /// The tables grow from 10 leaves to `last_count`, and only the seal with 15 is offered.
    async fn request_window(last_count: u64, delay: Duration) -> (u64, Duration) {
        let (sender, progress) = watch::channel(TableProgress::new(10));
        let append_seals = async {
            for leaf_count in 11..=last_count {
                sleep(SEAL_INTERVAL).await;
                sender.send_if_modified(|progress| progress.advance_to(leaf_count));
            }
        };
        let request = async {
            sleep(delay).await;
            let (start_time, select_window_end) = (Instant::now(), || {
                (sender.borrow().leaf_count >= 15).then_some(15)
            });
            let window_end = wait_for_window(progress, select_window_end, 10, EPOCH).await;
            (window_end, start_time.elapsed())
        };
        tokio::join!(request, append_seals).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_manifest_waits_for_an_offered_window_only_while_the_tables_grow() {
        for (last_count, delay, expected) in [
            (20, Duration::ZERO, (15, 5 * SEAL_INTERVAL)),
            (12, Duration::ZERO, (12, 2 * SEAL_INTERVAL + EPOCH)),
            (12, 2 * EPOCH, (12, Duration::ZERO)),
        ] {
            assert_eq!(request_window(last_count, delay).await, expected);
        }
    }
}
