//! Orders the verification of all chains' segments by the time of their blocks.
//!
//! With a thread for each chain, a process that lacks processor time would give each an equal share. The
//! root needs more, so it would fall behind the shards, whose blocks are of no use without their seals.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;

/// A task may wait for the disk, so a small machine runs more tasks than it has cores.
const MIN_TASK_COUNT: usize = 4;

/// A semaphore that the oldest block gets first.
pub struct VerificationQueue(Mutex<State>);

struct State {
    free_count: usize,
    /// By timestamp and sequence number. Each chain has at most one entry.
    waiters: BTreeMap<(u64, u64), oneshot::Sender<()>>,
    next_sequence: u64,
}

/// The right to verify one segment, or a position in the queue.
pub struct VerificationPermit {
    queue: Arc<VerificationQueue>,
    key: (u64, u64),
}

impl Default for VerificationQueue {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self::new(core_count.max(MIN_TASK_COUNT))
    }
}

impl VerificationQueue {
    fn new(task_count: usize) -> Self {
        Self(Mutex::new(State {
            free_count: task_count,
            waiters: BTreeMap::new(),
            next_sequence: 0,
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no update panics")
    }

    /// Waits for the turn of a segment whose first block has `timestamp_ms`.
    pub async fn acquire_permit(self: &Arc<Self>, timestamp_ms: u64) -> VerificationPermit {
        let (sender, start_signal) = oneshot::channel();
        let permit = {
            let mut state = self.lock_state();
            state.next_sequence += 1;
            let (queue, key) = (self.clone(), (timestamp_ms, state.next_sequence));
            state.waiters.insert(key, sender);
            state.start_tasks();
            VerificationPermit { queue, key }
        };
        (start_signal.await).expect("only the permit removes its sender unused");
        permit
    }
}

impl State {
    fn start_tasks(&mut self) {
        while self.free_count > 0
            && let Some((_, sender)) = self.waiters.pop_first()
        {
            self.free_count -= 1;
            // If the task is being cancelled, its permit frees the thread.
            sender.send(()).ok();
        }
    }
}

impl Drop for VerificationPermit {
    fn drop(&mut self) {
        let mut state = self.queue.lock_state();
        if state.waiters.remove(&self.key).is_none() {
            state.free_count += 1;
            state.start_tasks();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_oldest_block_gets_the_next_permit() {
        let queue = Arc::new(VerificationQueue::new(1));
        let running = queue.acquire_permit(9).now_or_never().unwrap();
        let mut waiters =
            [7, 5, 3].map(|timestamp_ms| Box::pin(queue.acquire_permit(timestamp_ms)));
        assert!(
            waiters
                .iter_mut()
                .all(|waiter| waiter.now_or_never().is_none())
        );
        let [mut newer, older, cancelled] = waiters;
        drop((cancelled, running));
        assert!((&mut newer).now_or_never().is_none());
        assert!(older.now_or_never().is_some());
        assert!(newer.now_or_never().is_some());
    }
}
