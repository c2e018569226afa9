//! Rule RECORD-5: tells when the streams of a wait have fallen behind.

use std::time::Duration;

use shardnote_pir::RecordUpdate;
use shardnote_protocol::header::Header;
use shardnote_wallet_core::{context::Context, error::GatewayFault};

use super::tail::TailProgress;
use crate::operators::OperatorPool;

/// A stream is late once its newest block is this much older than its most timely one was.
const MAX_DELAY_EPOCH_COUNT: u32 = 2;
/// For this many epochs after it has left an entry gateway that withheld a table, a wallet gives the
/// next one [`LAG_TIMEOUT_FACTOR`] times as long. A late peer that nobody can replace delays them all.
/// So does a root's backlog, so an entry gateway that keeps delivering large tables gets as long.
const LAG_MEMORY_EPOCH_COUNT: u32 = 30;
const LAG_TIMEOUT_FACTOR: u32 = 3;

pub(super) struct LagMonitor {
    /// The timestamp of the newest block, and the least monotonic time minus timestamp of any.
    timestamp_ms: u64,
    min_delay_ms: i128,
    /// The height of a fence that the reader has not reached, and since when.
    unreached_fence: Option<(u64, Duration)>,
    /// A minted leaf count that the reader has not reached, and the root's active time at it.
    unread_mint: Option<(u64, u64)>,
    /// When an entry gateway has last withheld a table.
    withheld_at: Option<Duration>,
    /// When an update has last had an answer from a large table.
    large_answer_at: Option<Duration>,
    /// When the newest block was due, and the last one whose minted leaves are read.
    newest_due_at: Duration,
    read_time: Duration,
    tail: TailProgress<Duration>,
    /// The oldest block whose minted leaves the reader has not reached. No failover resets it.
    unread_block: Option<MintingBlock>,
}

#[derive(Clone, Copy)]
struct MintingBlock {
    minted_count: u64,
    active_time_ms: u64,
    /// When a timely stream would have delivered it.
    due_at: Duration,
}

impl LagMonitor {
    /// Starts at a block with `timestamp_ms`.
    pub fn new(context: &Context, timestamp_ms: u64) -> Self {
        Self {
            timestamp_ms,
            min_delay_ms: compute_delay_ms(context.clock.monotonic_time(), timestamp_ms),
            unreached_fence: None,
            unread_mint: None,
            withheld_at: None,
            large_answer_at: None,
            newest_due_at: Duration::ZERO,
            read_time: Duration::ZERO,
            tail: TailProgress::new(Duration::ZERO),
            unread_block: None,
        }
    }

    /// Tells whether the stream or the home shard has fallen behind.
    pub fn is_late(&self, context: &Context) -> bool {
        let max_delay = context.get_epoch_duration(MAX_DELAY_EPOCH_COUNT);
        compute_delay_ms(context.clock.monotonic_time(), self.timestamp_ms) - self.min_delay_ms
            > max_delay.as_millis() as i128
    }

    /// Returns the monotonic time up to which the streams have delivered the shard's blocks and tables.
    pub fn read_time(&self) -> Duration {
        self.read_time.min(self.tail.read_block())
    }

    /// Like [`TailProgress::record_update`]. Must follow [`Self::check_tables`] for the same update.
    pub fn record_tail(&mut self, header: &Header, is_tail_long: bool, tail_position: u64) {
        (self.tail).record_update(self.newest_due_at, header, is_tail_long, tail_position);
    }

    /// Restarts the timeout of [`Self::check_fence`].
    pub fn reset_fence_timer(&mut self) {
        self.unreached_fence = None;
    }

    /// Restarts the timeouts of both checks, for the stream after a failed one.
    pub fn reset_timers(&mut self) {
        (self.unreached_fence, self.unread_mint) = (None, None);
    }

    /// Must precede [`Self::check_tables`] for the same update.
    pub fn record_answers(&mut self, update: &RecordUpdate, received_at: Duration) {
        if update.answers.iter().any(|answer| answer.is_table_large()) {
            self.large_answer_at = Some(received_at);
        }
    }

    /// Records the update with `header`, after which the reader has `next_position`. Fails if the entry
    /// gateway sends checkpoints, but not their tables. A tick ends with the first seal that is an epoch
    /// newer than its start, if not earlier.
    pub fn check_tables(
        &mut self,
        pool: &OperatorPool,
        header: &Header,
        next_position: u64,
        received_at: Duration,
    ) -> Result<(), GatewayFault> {
        self.timestamp_ms = header.context.timestamp_ms;
        self.min_delay_ms =
            (self.min_delay_ms).min(compute_delay_ms(received_at, self.timestamp_ms));
        let minted_count =
            (header.shard_summary()).map_or(0, |(_, summary)| summary.minted_seal.leaf_count);
        let newest = (minted_count, header.active_time_ms().unwrap_or(0));
        let delay_ms = compute_delay_ms(received_at, self.timestamp_ms) - self.min_delay_ms;
        let block = MintingBlock {
            minted_count,
            active_time_ms: newest.1,
            due_at: received_at.saturating_sub(Duration::from_millis(delay_ms as u64)),
        };
        self.newest_due_at = block.due_at;
        self.advance_read_time(block, next_position, pool.context.genesis().timing.epoch_ms);
        self.unread_mint = [self.unread_mint, Some(newest)]
            .into_iter()
            .flatten()
            .find(|&(leaf_count, _)| leaf_count > next_position);
        let Some((_, unread_ms)) = self.unread_mint else {
            return Ok(());
        };
        let memory = pool.context.get_epoch_duration(LAG_MEMORY_EPOCH_COUNT);
        let is_recent =
            |time: Option<Duration>, age| time.is_some_and(|time| received_at < time + age);
        let mut timeout = pool.timeout();
        if is_recent(self.withheld_at, memory) || is_recent(self.large_answer_at, timeout) {
            timeout *= LAG_TIMEOUT_FACTOR;
        }
        if Duration::from_millis(newest.1.saturating_sub(unread_ms)) <= timeout {
            return Ok(());
        }
        self.withheld_at = Some(received_at);
        let height = header.height;
        Err(GatewayFault::Behind { height })
    }

    /// Rule RECORD-9: a shard that stops minting within a tick leaves the rest of it to the tail tables.
    fn advance_read_time(&mut self, newest: MintingBlock, next_position: u64, epoch_ms: u64) {
        let is_read = |block: &MintingBlock| block.minted_count <= next_position;
        let older = self.unread_block.take_if(|block| is_read(block));
        let is_stalled = (self.unread_block)
            .is_some_and(|block| newest.active_time_ms < block.active_time_ms + epoch_ms);
        let read_block = (is_read(&newest) || is_stalled).then_some(newest).or(older);
        self.read_time = read_block.map_or(self.read_time, |block| block.due_at);
        if !is_read(&newest) {
            self.unread_block.get_or_insert(newest);
        }
    }

    /// Fails if the reader, which has `height`, has stayed behind a fence.
    pub fn check_fence(
        &mut self,
        pool: &OperatorPool,
        height: u64,
        now: Duration,
    ) -> Result<(), GatewayFault> {
        let newest = (pool.context.fences().final_height(), now);
        self.unreached_fence = [self.unreached_fence, Some(newest)]
            .into_iter()
            .flatten()
            .find(|&(fence_height, _)| fence_height > height);
        match self.unreached_fence {
            Some((_, since)) if now >= since + pool.timeout() => {
                Err(GatewayFault::Behind { height })
            }
            _ => Ok(()),
        }
    }
}

/// Returns the age of a block, plus the unknown offset of the monotonic time `now`.
fn compute_delay_ms(now: Duration, timestamp_ms: u64) -> i128 {
    now.as_millis() as i128 - i128::from(timestamp_ms)
}
