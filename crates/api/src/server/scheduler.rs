//! Decides which blocking work of a server runs next.
//!
//! A task starts when fewer tasks of its own and of higher priorities run than there are cores. So
//! no task waits for one of a lower priority, and overload delays the lowest priority first.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::ApiError;

/// A task may wait for the disk, so a small machine runs more tasks than it has cores.
const MIN_THREAD_COUNT: usize = 4;
/// Every query has 3 peers, so operators get this many turns for each turn of other clients.
const OPERATOR_TURN_COUNT: u64 = 3;
pub(super) const PRIORITY_COUNT: usize = 4;

/// The urgency of a task, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Spend contexts and the events of a submitted transaction.
    Payment,
    /// One step of many standing queries.
    Tick,
    /// Reads of the newest outputs, by a client that waits for a payment.
    Wait,
    /// Syncs, restores, backfills and downloads.
    CatchUp,
}

/// The scheduler of one server.
pub struct Scheduler {
    thread_count: usize,
    catch_up_thread_count: usize,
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
    started_count: u64,
    /// The waiting tasks of other clients and of operators, by sequence number. Each client has
    /// only a few, so this order serves the clients in turn.
    queues: [BTreeMap<u64, oneshot::Sender<()>>; 2],
}

/// The right to run one task. Dropping it lets the next task start.
pub struct TaskPermit {
    scheduler: Arc<Scheduler>,
    priority: Priority,
    is_operator: bool,
    sequence: u64,
    pub(super) client_permit: Option<OwnedSemaphorePermit>,
}

impl Default for Scheduler {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self::new(core_count.max(MIN_THREAD_COUNT))
    }
}

impl Scheduler {
    pub(super) fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            catch_up_thread_count: thread_count.div_ceil(2),
            state: Mutex::default(),
        }
    }

    /// Returns the most tasks of [`Priority::CatchUp`] that run at once. They can take seconds and
    /// are not preempted, so they leave half of the cores to other work.
    pub fn catch_up_thread_count(&self) -> usize {
        self.catch_up_thread_count
    }

    /// Lowers [`Self::catch_up_thread_count`] to `max_count`, which is at least 1.
    pub fn limit_catch_up(mut self, max_count: usize) -> Self {
        self.catch_up_thread_count = self.catch_up_thread_count.min(max_count);
        self
    }

    /// Runs `task`, which may block and belongs to no single client.
    pub async fn run_task<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.acquire_permit(priority, true)
            .await
            .run_task(task)
            .await
    }

    pub(super) async fn acquire_permit(
        self: &Arc<Self>,
        priority: Priority,
        is_operator: bool,
    ) -> TaskPermit {
        let (sender, start_signal) = oneshot::channel();
        let permit = {
            let mut state = self.lock_state();
            let sequence = state.next_sequence;
            state.next_sequence += 1;
            state.levels[priority as usize].queues[usize::from(is_operator)]
                .insert(sequence, sender);
            self.start_tasks(&mut state);
            TaskPermit {
                scheduler: self.clone(),
                priority,
                is_operator,
                sequence,
                client_permit: None,
            }
        };
        start_signal
            .await
            .expect("only the permit removes its sender unused");
        permit
    }

    fn start_tasks(&self, state: &mut State) {
        let mut free_count = self.thread_count;
        for (index, level) in state.levels.iter_mut().enumerate() {
            if index == Priority::CatchUp as usize {
                free_count = free_count.min(self.catch_up_thread_count());
            }
            while level.running_count < free_count
                && let Some(sender) = level.pop_task()
            {
                level.running_count += 1;
                level.started_count += 1;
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

impl Level {
    fn pop_task(&mut self) -> Option<oneshot::Sender<()>> {
        let is_operator_turn = !self.started_count.is_multiple_of(OPERATOR_TURN_COUNT + 1);
        [is_operator_turn, !is_operator_turn]
            .into_iter()
            .find_map(|is_operator| self.queues[usize::from(is_operator)].pop_first())
            .map(|(_, sender)| sender)
    }
}

impl TaskPermit {
    /// Runs `task` on a thread that may block.
    pub async fn run_task<T: Send + 'static>(
        self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        // The closure owns the permit, because a cancelled request does not stop a blocking task.
        let task = tokio::task::spawn_blocking(move || {
            let _permit = self;
            task()
        });
        task.await.map_err(|error| ApiError::Unreachable {
            detail: format!("the read failed: {error}"),
        })
    }
}

impl Drop for TaskPermit {
    fn drop(&mut self) {
        let mut state = self.scheduler.lock_state();
        let level = &mut state.levels[self.priority as usize];
        let queue = &mut level.queues[usize::from(self.is_operator)];
        if queue.remove(&self.sequence).is_none() {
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
        let start_all = |priority| {
            let acquire = || scheduler.acquire_permit(priority, false).now_or_never();
            Vec::from_iter(std::iter::from_fn(acquire))
        };
        let count_started =
            |priorities: [_; 3]| priorities.map(start_all).map(|permits| permits.len());
        assert_eq!(count_started([CatchUp, Wait, Payment]), [2, 4, 4]);
        assert_eq!(count_started([Wait, CatchUp, Payment]), [4, 0, 4]);
        assert_eq!(count_started([Payment, Wait, CatchUp]), [4, 0, 0]);
    }

    #[test]
    fn serves_by_priority_and_gives_operators_3_turns_in_4() {
        let scheduler = Arc::new(Scheduler::new(1));
        let mut permit = scheduler.acquire_permit(Payment, false).now_or_never();
        let (client, operator) = ((Wait, false), (Wait, true));
        let arrivals = [
            &[(CatchUp, true)][..],
            &[operator; 4],
            &[client; 3],
            &[(Payment, false)],
        ];
        let mut waiting = Vec::new();
        for task in arrivals.concat() {
            let mut acquisition = Box::pin(scheduler.acquire_permit(task.0, task.1));
            assert!((&mut acquisition).now_or_never().is_none());
            waiting.push((task, acquisition));
        }
        let mut order = Vec::new();
        while permit.take().is_some() {
            waiting.retain_mut(|(task, acquisition)| {
                let Some(started) = acquisition.now_or_never() else {
                    return true;
                };
                assert!(permit.replace(started).is_none());
                order.push(*task);
                false
            });
        }
        let waits = [
            client, operator, operator, operator, client, operator, client,
        ];
        assert_eq!(
            order,
            [&[(Payment, false)][..], &waits, &[(CatchUp, true)]].concat()
        );
    }
}
