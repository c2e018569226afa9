//! Decides which blocking work of a server runs next.
//!
//! A task starts while fewer tasks of its own and of higher priorities run than there are cores. So no
//! task waits for one of a lower priority, and an overload delays the lowest priority first. Each
//! priority can always run one task, so none stops altogether.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;
use tokio::task::{JoinError, spawn_blocking};

/// A task may wait for the disk, so a small machine runs more tasks than it has cores.
const MIN_THREAD_COUNT: usize = 4;
pub(super) const PRIORITY_COUNT: usize = 4;

/// The urgency of a task, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Priority {
    /// It never waits for a core. Only the quotas limit it.
    Payment,
    /// The work for a payee who waits.
    Wait,
    /// Segments, frames and manifests.
    Sync,
    /// A pass over the light wallets' tables, which can take seconds.
    TablePass,
}

/// The scheduler of one server.
pub struct Scheduler {
    thread_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By priority.
    levels: [Level; PRIORITY_COUNT],
    next_sequence: u64,
}

#[derive(Default)]
struct Level {
    running_count: usize,
    /// By sequence number.
    queue: BTreeMap<u64, oneshot::Sender<()>>,
}

/// The right to run one task. Dropping it lets the next task start.
pub struct TaskPermit {
    scheduler: Arc<Scheduler>,
    priority: Priority,
    sequence: u64,
}

impl Default for Scheduler {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self::new(core_count.max(MIN_THREAD_COUNT))
    }
}

impl Scheduler {
    fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            state: Mutex::default(),
        }
    }

    /// Runs `task` on a thread that may block.
    pub async fn run_task<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let permit = self.acquire_permit(priority).await;
        // The closure owns the permit, because dropping the future does not stop a blocking task.
        spawn_blocking(move || (task(), permit).0).await
    }

    /// Waits until a task with `priority` may start.
    pub async fn acquire_permit(self: &Arc<Self>, priority: Priority) -> TaskPermit {
        let (sender, start_signal) = oneshot::channel();
        let permit = {
            let mut state = self.lock_state();
            let sequence = state.next_sequence;
            state.next_sequence += 1;
            (state.levels[priority as usize].queue).insert(sequence, sender);
            self.start_tasks(&mut state);
            TaskPermit {
                scheduler: self.clone(),
                priority,
                sequence,
            }
        };
        (start_signal.await).expect("only the permit removes its sender unused");
        permit
    }

    fn start_tasks(&self, state: &mut State) {
        let mut free_count = self.thread_count;
        for (index, level) in state.levels.iter_mut().enumerate() {
            while (index == Priority::Payment as usize || level.running_count < free_count.max(1))
                && let Some((_, sender)) = level.queue.pop_first()
            {
                level.running_count += 1;
                // If the task is being cancelled, its permit frees the thread.
                sender.send(()).ok();
            }
            free_count = free_count.saturating_sub(level.running_count);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no update panics")
    }
}

impl Drop for TaskPermit {
    fn drop(&mut self) {
        let mut state = self.scheduler.lock_state();
        let level = &mut state.levels[self.priority as usize];
        if level.queue.remove(&self.sequence).is_none() {
            level.running_count -= 1;
            self.scheduler.start_tasks(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::Priority::*;
    use super::*;

    #[test]
    fn no_task_waits_for_a_lower_priority() {
        let scheduler = Arc::new(Scheduler::new(4));
        let start_tasks = |priority| {
            let acquire_permit = || scheduler.acquire_permit(priority).now_or_never();
            Vec::from_iter(std::iter::from_fn(acquire_permit).take(6))
        };
        let count_started =
            |priorities: [_; 4]| priorities.map(start_tasks).map(|permits| permits.len());
        assert_eq!(
            count_started([TablePass, Sync, Wait, Payment]),
            [4, 4, 4, 6]
        );
        assert_eq!(
            count_started([Wait, TablePass, Sync, Payment]),
            [4, 1, 1, 6]
        );
        assert_eq!(
            count_started([Payment, Wait, Sync, TablePass]),
            [6, 1, 1, 1]
        );
    }

    #[test]
    fn a_free_core_goes_to_the_highest_priority() {
        let scheduler = Arc::new(Scheduler::new(3));
        let start_task = |priority| scheduler.acquire_permit(priority).now_or_never().unwrap();
        let mut payments = vec![start_task(Payment), start_task(Payment)];
        let _running = [Wait, Sync].map(start_task);
        let [mut sync, mut wait] =
            [Sync, Wait].map(|priority| Box::pin(scheduler.acquire_permit(priority)));
        assert!((&mut sync).now_or_never().is_none());
        assert!((&mut wait).now_or_never().is_none());
        payments.pop();
        let wait_permit = wait.now_or_never();
        assert!(wait_permit.is_some());
        assert!(sync.now_or_never().is_none());
    }
}
