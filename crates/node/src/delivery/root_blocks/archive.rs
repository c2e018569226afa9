//! The root's recent blocks on the disk of a zone node.

use crate::{
    runtime::{Runtime, run_blocking},
    watch::Watch,
};
use shardnote_history::{History, HistoryOptions};
use shardnote_protocol::{block::Block, certificate::Segment, committee_tracker::CommitteeTracker};
use shardnote_store::StoreError;
use std::{
    collections::VecDeque,
    num::NonZeroU32,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

/// The unit in which blocks are deleted.
const RANGE_HEIGHT_COUNT: u32 = 1024;
/// Two days at one seal in each second.
const MAX_BLOCK_COUNT: u64 = 172_800;
/// About 3 hours at the peak.
const MAX_BYTE_COUNT: u64 = 4 << 30;
/// Above this many waiting writes the oldest is dropped, and its blocks are fetched again later.
const MAX_QUEUE_LENGTH: usize = 64;

/// A bounded cache. A failure of its disk is logged, and stops neither the node nor the seals.
pub struct RootArchive {
    /// `None` on a shard or the root, and if the files cannot be opened.
    history: Option<Arc<History>>,
    has_free_space: Arc<dyn Fn() -> bool + Send + Sync>,
    queue: Watch<VecDeque<Vec<Segment<Block>>>>,
    has_failed: AtomicBool,
    abandoned_height: OnceLock<u64>,
}

impl RootArchive {
    /// Returns the options with which the `history` of [`Self::new`] must be opened.
    pub fn create_history_options() -> HistoryOptions {
        HistoryOptions::new(NonZeroU32::new(RANGE_HEIGHT_COUNT))
    }

    pub fn new(
        history: Option<Arc<History>>,
        has_free_space: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> Arc<Self> {
        Arc::new(Self {
            has_failed: history.is_none().into(),
            history,
            has_free_space,
            queue: Watch::default(),
            abandoned_height: OnceLock::new(),
        })
    }

    /// Like [`History::read_frame`].
    pub fn read_frame(&self, heights: Range<u64>) -> Vec<Segment<Block>> {
        (self.history.as_ref()).map_or(Vec::new(), |history| history.read_frame(heights))
    }

    /// Rule RESTART-2: notes whether a known record abandons the newest block. It must be called before
    /// a block of the new branch is stored, because that would hide the old ones.
    pub(crate) fn check_branch(&self, committees: &CommitteeTracker) {
        if let Some(head) = self.history.as_ref().and_then(|history| history.head())
            && committees.is_abandoned(head.chain, head.context.view)
        {
            self.abandoned_height.get_or_init(|| head.height);
        }
    }

    /// The height of the block that [`Self::check_branch`] has found.
    pub(crate) fn abandoned_height(&self) -> Option<u64> {
        self.abandoned_height.get().copied()
    }

    /// Returns the parts of `heights` that are not stored, in ascending order. It does not block.
    pub(super) fn list_gaps(&self, heights: Range<u64>) -> Vec<Range<u64>> {
        match &self.history {
            Some(history) => history.list_gaps(heights),
            None => vec![heights],
        }
    }

    /// Whether the last write has succeeded, and no other one waits.
    pub(super) fn is_idle(&self) -> bool {
        !self.has_failed.load(Ordering::Relaxed) && self.queue.read(VecDeque::is_empty)
    }

    /// Queues consecutive verified `segments` for [`Self::write_queued_blocks`].
    pub(super) fn queue_segments(&self, segments: Vec<Segment<Block>>) {
        self.queue.update(|queue| {
            queue.push_back(segments);
            queue.drain(..queue.len().saturating_sub(MAX_QUEUE_LENGTH));
        });
    }

    /// Writes and syncs each queued block, and deletes the oldest ones.
    pub(crate) async fn write_queued_blocks(self: Arc<Self>, context: impl Runtime) {
        let Some(history) = self.history.clone() else {
            return;
        };
        let mut last_range_index = None;
        loop {
            (self.queue.wait_for(|queue| queue.front().map(drop))).await;
            let writes = self.queue.update(std::mem::take);
            // Once in each range, because it reads the size of every file.
            let range_index =
                Some(history.head_height().saturating_sub(1) / u64::from(RANGE_HEIGHT_COUNT));
            let is_new_range = std::mem::replace(&mut last_range_index, range_index) != range_index;
            let (history, has_free_space) = (history.clone(), self.has_free_space.clone());
            let write_blocks = move || {
                if is_new_range {
                    let min_height = history.head_height().saturating_sub(MAX_BLOCK_COUNT);
                    history.remove_old_ranges(min_height, MAX_BYTE_COUNT);
                }
                // The remaining space is for the node's own chain.
                if !has_free_space() {
                    return Err(StoreError::DiskFull);
                }
                (writes.iter()).try_for_each(|segments| history.append_segments(segments))?;
                history.sync()
            };
            let result = run_blocking(&context, write_blocks).await;
            let had_failed = self.has_failed.swap(result.is_err(), Ordering::Relaxed);
            if let (Err(error), false) = (result, had_failed) {
                tracing::warn!(%error, "RELAY-1: cannot store the root's blocks");
            }
        }
    }
}
