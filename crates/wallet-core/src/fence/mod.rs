//! Rule FENCE-4: a wallet's answers cover everything that was saved before the question.
//!
//! A fence *passes* once the wallet has read its home shard up to the fence's block, on that block's branch.
//! Fences belong to one process, and none is stored, because a later process asks later questions.

mod fetch;
mod schedule;

use self::fetch::fetch_fence;
pub(crate) use self::fetch::fetch_fenced_header;
pub use self::schedule::FenceSchedule;
use crate::{
    context::Context,
    error::Result,
    fence_tracker::{FenceTracker, VerifiedFence},
    store::SyncState,
};

/// How long a question waits for a polling task's next fence to pass.
const WAIT_EPOCH_COUNT: u32 = 10;

/// Orders a question among the fences of a process: those from this index on are newer.
#[derive(Clone, Copy)]
pub struct Question(u64);

/// Shows that the store has every transaction that was saved before the call began. Only
/// [`Context::pass_fence`] creates one, and each decision that relies on the absence of a transaction
/// takes one.
pub struct PassedFence(());

/// Declares that a task keeps polling the chain, until it is dropped.
pub struct PollingGuard(Context);

impl PollingGuard {
    pub(crate) fn new(context: Context) -> Self {
        context.fences().update(|state| state.poller_count += 1);
        Self(context)
    }
}

impl Drop for PollingGuard {
    fn drop(&mut self) {
        self.0.fences().update(|state| state.poller_count -= 1);
    }
}

impl Context {
    pub fn fences(&self) -> &FenceTracker {
        &self.account.fences
    }

    /// Returns the height that the store must have for the wallet not to be stale, or `None` if the
    /// process has no recent fence.
    pub(crate) fn get_fence_height(&self) -> Option<u64> {
        (self.fences()).get_passed_height(&*self.clock, self.get_epoch_duration(1))
    }

    /// Awaits `sync`, and fails with `stale` unless a fence that is newer than this call has passed.
    pub async fn pass_fence<T>(
        &self,
        sync: impl Future<Output = Result<T>>,
    ) -> Result<PassedFence> {
        let question = self.begin_question();
        sync.await?;
        match self.read_sync_state_for(question).await?.is_stale {
            true => Err(self.account.build_stale_error()),
            false => Ok(PassedFence(())),
        }
    }

    pub fn begin_question(&self) -> Question {
        Question(self.fences().read(|state| state.request_count))
    }

    /// Like [`Self::read_sync_state`], but stale unless a fence after `question` has passed.
    pub async fn read_sync_state_for(&self, question: Question) -> Result<SyncState> {
        let is_covered = self.fences().read(|state| state.passed_count > question.0);
        let mut state = self.read_sync_state().await?;
        state.is_stale |= !is_covered;
        Ok(state)
    }

    /// Fetches a fence, and then runs `sync`, which reads everything up to the newest block.
    /// Without a fence the sync still runs, and the wallet is stale.
    pub async fn sync_with_fence<T>(&self, sync: impl Future<Output = Result<T>>) -> Result<T> {
        let fence = fetch_fence(self, self.gateways.list_by_preference()).await;
        let result = sync.await;
        let read_height = self.read_sync_state().await?.height;
        let confirmed_at = self.clock.monotonic_time();
        self.fences().update(|state| match fence {
            Some(fence) if fence.height <= read_height => state.record_pass(VerifiedFence {
                confirmed_at,
                ..fence
            }),
            _ => state.record_failure(),
        });
        // A gateway with an undone branch reports no error, so no failed sync would show that conflict.
        if fence.is_some() && !self.read_store(|store| store.is_on_fenced_branch()).await? {
            self.compare_with_fence(false).await?;
        }
        result
    }

    /// Waits without a request until a fence of the [`FenceSchedule`] has passed or failed.
    pub async fn wait_for_scheduled_fence(&self) -> Result<SyncState> {
        let question = self.begin_question();
        let wait =
            (self.fences()).wait_until(|state| state.passed_count > question.0 || state.has_failed);
        let timeout = self.get_epoch_duration(WAIT_EPOCH_COUNT);
        self.clock.run_with_timeout(timeout, wait).await;
        self.read_sync_state_for(question).await
    }
}
