//! The recent batches of both trees, and the ranges of them that waits need. It holds the batches
//! themselves, so that no stream makes the process read anything from ingest.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use shardnote_protocol::{
    chain::ShardId,
    header::Header,
    settlement::{AcceptMask, Decision},
};

use crate::{
    operator::records::{
        recent::RecentLedger,
        table::{MAX_RECORD_COUNT, TableLeaf},
        ticks::SealedBatch,
    },
    records::messages::{MAX_TAIL_LEAF_COUNT, TailRange},
};

/// A shard's block timestamps are divided into intervals of this percentage of an epoch, whose batches
/// form one tick. So entry gateways name equal ranges, and a peer builds each table once.
const INTERVAL_EPOCH_PERCENTAGE: u32 = 50;
/// A tick is due this long after a block of a later interval, by which time the peers have its batches.
const PEER_DELAY_EPOCH_PERCENTAGE: u32 = 5;
/// Without such a block, it is due this long after its first one.
const MAX_TICK_EPOCH_PERCENTAGE: u32 = 75;
/// A shard is *stalled* once a batch or a minted leaf has had no usable table for this long.
const STALL_EPOCH_PERCENTAGE: u32 = 125;
/// At least 32 epochs, which is longer than a wait for an invoice. It bounds the bytes with which a
/// stream catches up.
const MAX_TICK_COUNT: usize = 64;
/// The ticks have at most half of the leaves that peers and wallets keep.
const MAX_TICK_LEAF_COUNT: u64 = MAX_TAIL_LEAF_COUNT / 2 / MAX_TICK_COUNT as u64;
/// A process keeps this many more ticks than it names, because other entry gateways may be behind it.
const SPARE_TICK_COUNT: usize = 8;
/// A tick that the tables of the seals list is dropped this many epochs after its start.
const LISTED_EPOCH_COUNT: u32 = 8;
/// The newest leaves of the receipt tree are kept up to both limits, which are 6.5 s at the peak.
const MAX_RECEIPT_LEAF_COUNT: usize = 1 << 14;
const MAX_RECEIPT_OUTPUT_COUNT: usize = 1 << 18;

/// The outputs of a batch in a follower's memory.
pub trait BatchOutputs: Send + Sync {
    fn to_sealed<'a>(&'a self, decision: &'a Decision) -> SealedBatch<'a>;
}

/// A batch at `position` of either tree.
#[derive(Clone)]
pub struct TailLeaf {
    /// In a local tree, its mask accepts every shard.
    pub(super) decision: Decision,
    /// The epoch of `decision`, or 0 in a local tree.
    pub(super) epoch: u64,
    position: u64,
    outputs: Arc<dyn BatchOutputs>,
}

/// Times count from any fixed instant.
pub struct TailLedger {
    epoch: Duration,
    receipt_leaves: LeafWindow,
    /// Rule RECORD-12: the last leaves that a shard has minted, if they are from before a restart.
    restored_leaves: BTreeMap<ShardId, LeafWindow>,
    shards: BTreeMap<ShardId, ShardTail>,
}

/// The tables that the waits of one shard need.
pub struct TailPlan {
    pub(super) shard: ShardId,
    /// The local leaves that are minted, and that the tables of the seals list.
    pub(super) listed_positions: Range<u64>,
    /// A wait that lacks another leaf before this position needs a sync.
    pub(super) first_position: u64,
    /// Consecutive ranges of the receipt tree, and then of the local tree.
    pub(super) ranges: Vec<TailRange>,
}

/// The newest consecutive leaves of a tree.
#[derive(Default)]
struct LeafWindow {
    leaves: VecDeque<TailLeaf>,
    output_count: usize,
}

#[derive(Default)]
struct ShardTail {
    leaves: LeafWindow,
    /// Consecutive, up to `batch_count`.
    ticks: VecDeque<Tick>,
    /// Of the newest block.
    height: u64,
    batch_count: u64,
    minted_leaf_count: u64,
    /// When `minted_leaf_count` has last changed.
    minted_at: Duration,
    /// The highest known number of minted batches. The seal that states it may be gone.
    tail_start: u64,
}

struct Tick {
    positions: Range<u64>,
    output_count: usize,
    /// The timestamp and the arrival of its first block.
    timestamp_ms: u64,
    started_at: Duration,
    due_at: Duration,
}

impl TailLeaf {
    fn output_count(&self) -> usize {
        self.decision.batch.contents.output_count as usize
    }

    pub(super) fn to_table_leaf(&self) -> TableLeaf {
        TableLeaf::new(
            &self.outputs.to_sealed(&self.decision),
            self.epoch,
            self.position,
        )
    }
}

impl ShardTail {
    /// Drops the oldest tick with its batches for as long as `is_excess` holds for it and the tick count.
    fn drop_ticks(&mut self, is_excess: impl Fn(&Tick, usize) -> bool) {
        while let Some(tick) = (self.ticks.front()).filter(|tick| is_excess(tick, self.ticks.len()))
        {
            (self.leaves).drop_leaves(|_, leaf| leaf.position < tick.positions.end);
            self.ticks.pop_front();
        }
    }
}

impl LeafWindow {
    fn append_seal(
        &mut self,
        header: &Header,
        batches: impl ExactSizeIterator<Item = (Decision, Arc<dyn BatchOutputs>)>,
    ) {
        let leaf_count = header.seal().map_or(0, |seal| seal.leaf_count);
        let first_position = leaf_count.saturating_sub(batches.len() as u64);
        for ((decision, outputs), position) in batches.zip(first_position..) {
            self.append_leaf(TailLeaf {
                decision,
                epoch: header.height,
                position,
                outputs,
            });
        }
    }

    fn append_leaf(&mut self, leaf: TailLeaf) {
        if (self.leaves.back()).is_some_and(|last| last.position + 1 != leaf.position) {
            *self = Self::default();
        }
        self.output_count += leaf.output_count();
        self.leaves.push_back(leaf);
    }

    /// Drops the oldest leaf for as long as `is_excess` holds for the window and that leaf.
    fn drop_leaves(&mut self, is_excess: impl Fn(&Self, &TailLeaf) -> bool) {
        while let Some(leaf) = self.leaves.front().filter(|leaf| is_excess(self, leaf)) {
            self.output_count -= leaf.output_count();
            self.leaves.pop_front();
        }
    }

    /// Returns `None` unless it has all leaves at `positions`.
    fn list_leaves(&self, positions: &Range<u64>) -> Option<impl Iterator<Item = &TailLeaf>> {
        let first_position = self.leaves.front()?.position;
        let start = positions.start.checked_sub(first_position)?;
        let end = positions.end.checked_sub(first_position)?;
        (start < end && end <= self.leaves.len() as u64)
            .then(|| self.leaves.range(start as usize..end as usize))
    }

    /// Divides `positions` of the receipt tree into ranges that fit one table each.
    fn split_range(&self, positions: Range<u64>) -> Vec<TailRange> {
        let (mut ranges, mut output_count) = (Vec::<TailRange>::new(), 0);
        for leaf in self.list_leaves(&positions).into_iter().flatten() {
            output_count += leaf.output_count();
            match ranges.last_mut() {
                Some(range) if output_count <= MAX_RECORD_COUNT => range.positions.end += 1,
                _ => {
                    output_count = leaf.output_count();
                    ranges.push(TailRange {
                        shard: None,
                        positions: leaf.position..leaf.position + 1,
                    });
                }
            }
        }
        ranges
    }
}

impl TailLedger {
    pub fn new(epoch: Duration) -> Self {
        Self {
            epoch,
            receipt_leaves: LeafWindow::default(),
            restored_leaves: BTreeMap::new(),
            shards: BTreeMap::new(),
        }
    }

    /// Appends the root block with `header`, which decides `batches`.
    pub fn append_seal(
        &mut self,
        header: &Header,
        batches: impl ExactSizeIterator<Item = (Decision, Arc<dyn BatchOutputs>)>,
    ) {
        self.receipt_leaves.append_seal(header, batches);
        self.receipt_leaves.drop_leaves(|window, _| {
            window.leaves.len() > MAX_RECEIPT_LEAF_COUNT
                || window.output_count > MAX_RECEIPT_OUTPUT_COUNT
        });
    }

    /// Rule RECORD-12: keeps the leaves of the consecutive old `seals` that end with the last one which
    /// `shard` has minted. They fill at most one table, which is all that the seals' tables can lack.
    pub fn restore_minted_leaves<'a, B>(
        &mut self,
        shard: ShardId,
        seals: impl Iterator<Item = (&'a Header, B)>,
    ) where
        B: ExactSizeIterator<Item = (Decision, Arc<dyn BatchOutputs>)>,
    {
        let mut window = LeafWindow::default();
        seals.for_each(|(header, batches)| window.append_seal(header, batches));
        window.drop_leaves(|window, _| window.output_count > MAX_RECORD_COUNT);
        self.restored_leaves.insert(shard, window);
    }

    /// Returns a window with all leaves at `positions` of the receipt tree.
    fn find_receipt_window(&self, positions: &Range<u64>) -> Option<&LeafWindow> {
        let mut windows =
            std::iter::once(&self.receipt_leaves).chain(self.restored_leaves.values());
        windows.find(|window| window.list_leaves(positions).is_some())
    }

    /// Appends a block of a shard, which has arrived at `now`, with the `outputs` of its batch. A gap or
    /// missing `outputs` drop the shard's earlier batches.
    pub fn append_shard_block(
        &mut self,
        header: &Header,
        outputs: Option<Arc<dyn BatchOutputs>>,
        now: Duration,
    ) {
        let Some((shard, summary)) = header.shard_summary() else {
            return;
        };
        let last_leaf = (self.restored_leaves.get(&shard)).and_then(|window| window.leaves.back());
        if last_leaf.is_some_and(|leaf| leaf.position + 1 < summary.minted_seal.leaf_count) {
            self.restored_leaves.remove(&shard);
        }
        let (tail, batch) = (self.shards.entry(shard).or_default(), header.batch_header());
        let batch = batch.zip(outputs);
        if tail.batch_count
            != (batch.as_ref()).map_or(summary.batch_count, |(batch, _)| batch.index)
        {
            *tail = ShardTail::default();
        }
        if tail.minted_leaf_count != summary.minted_seal.leaf_count {
            (tail.minted_leaf_count, tail.minted_at) = (summary.minted_seal.leaf_count, now);
        }
        (tail.height, tail.batch_count) = (header.height, summary.batch_count);
        let get_duration = |percentage: u32| self.epoch * percentage / 100;
        let interval_ms = (get_duration(INTERVAL_EPOCH_PERCENTAGE).as_millis() as u64).max(1);
        let timestamp_ms = header.context.timestamp_ms;
        let leaf = batch.map(|(batch, outputs)| TailLeaf {
            decision: Decision {
                batch,
                accept_mask: AcceptMask::ALL,
            },
            epoch: 0,
            position: batch.index,
            outputs,
        });
        let position = leaf.as_ref().map(|leaf| leaf.position);
        let output_count = leaf.as_ref().map_or(0, TailLeaf::output_count);
        leaf.into_iter()
            .for_each(|leaf| tail.leaves.append_leaf(leaf));
        if let Some(tick) = tail.ticks.back_mut() {
            if tick.timestamp_ms / interval_ms == timestamp_ms / interval_ms
                && now < tick.due_at
                && tick.positions.end - tick.positions.start < MAX_TICK_LEAF_COUNT
                && tick.output_count + output_count <= MAX_RECORD_COUNT
            {
                tick.positions.end = summary.batch_count;
                tick.output_count += output_count;
                return;
            }
            tick.due_at = (tick.due_at).min(now + get_duration(PEER_DELAY_EPOCH_PERCENTAGE));
        }
        tail.ticks.extend(position.map(|position| Tick {
            positions: position..summary.batch_count,
            output_count,
            timestamp_ms,
            started_at: now,
            due_at: now + get_duration(MAX_TICK_EPOCH_PERCENTAGE),
        }));
        tail.drop_ticks(|_, tick_count| tick_count > MAX_TICK_COUNT + SPARE_TICK_COUNT);
    }

    /// Rule RECORD-12: adds the consecutive `blocks` of `shard`, if its known batches follow theirs.
    pub fn prepend_batches<'a>(
        &mut self,
        shard: ShardId,
        blocks: impl Iterator<Item = (&'a Header, Arc<dyn BatchOutputs>)>,
        now: Duration,
    ) {
        let mut older = Self::new(self.epoch);
        blocks.for_each(|(header, outputs)| older.append_shard_block(header, Some(outputs), now));
        let Some((older, tail)) = older.shards.remove(&shard).zip(self.shards.get_mut(&shard))
        else {
            return;
        };
        if (tail.ticks.front()).map_or(tail.batch_count, |tick| tick.positions.start)
            != older.batch_count
        {
            return;
        }
        for tick in older.ticks.into_iter().rev() {
            tail.ticks.push_front(Tick {
                due_at: now,
                ..tick
            });
        }
        tail.leaves.output_count += older.leaves.output_count;
        for leaf in older.leaves.leaves.into_iter().rev() {
            tail.leaves.leaves.push_front(leaf);
        }
        tail.drop_ticks(|_, tick_count| tick_count > MAX_TICK_COUNT + SPARE_TICK_COUNT);
    }

    /// Returns the leaves of `range`, or `None` if one is unknown or they exceed one table.
    pub fn list_leaves(&self, range: &TailRange) -> Option<Vec<TailLeaf>> {
        let window = match range.shard {
            Some(shard) => &self.shards.get(&shard)?.leaves,
            None => self.find_receipt_window(&range.positions)?,
        };
        let leaves = Vec::from_iter(window.list_leaves(&range.positions)?.cloned());
        (leaves.iter().map(TailLeaf::output_count).sum::<usize>() <= MAX_RECORD_COUNT)
            .then_some(leaves)
    }

    /// Rule RECORD-9: returns what the waits of each shard need under its checkpoint in `recent`.
    pub fn plan_shards(&mut self, recent: &RecentLedger, now: Duration) -> Vec<TailPlan> {
        let shards = Vec::from_iter(self.shards.keys().copied()).into_iter();
        Vec::from_iter(shards.filter_map(|shard| self.plan_tables(recent, shard, now)))
    }

    fn plan_tables(
        &mut self,
        recent: &RecentLedger,
        shard: ShardId,
        now: Duration,
    ) -> Option<TailPlan> {
        let (tail, (proof, summary)) = (self.shards.get(&shard)?, recent.find_block(shard)?);
        let stall_duration = self.epoch * STALL_EPOCH_PERCENTAGE / 100;
        // An older checkpoint means that this process is late with the seals, which is no stall.
        let is_newest = proof.header.height == tail.height;
        let is_stalled_since = |time: Duration| is_newest && now >= time + stall_duration;
        let minted_count = summary.minted_seal.leaf_count;
        let mut ranges = Vec::new();
        if is_stalled_since(tail.minted_at)
            && let Some(first_position) = recent.find_unlisted_start(minted_count)
            && let Some(window) = self.find_receipt_window(&(first_position..minted_count))
        {
            ranges = window.split_range(first_position..minted_count);
        }
        let tail = self.shards.get_mut(&shard)?;
        let status = recent.find_minted_status(shard, summary);
        let tail_start = (tail.tail_start).max(status.map_or(0, |status| status.batch_count));
        tail.tail_start = tail_start;
        let omitted_end = recent.get_omitted_end(shard);
        tail.drop_ticks(|tick, _| {
            (omitted_end <= tick.positions.start && tick.positions.end <= tail_start)
                && now >= tick.started_at + self.epoch * LISTED_EPOCH_COUNT
        });
        let ticks = (tail.ticks).range(tail.ticks.len().saturating_sub(MAX_TICK_COUNT)..);
        let first_position =
            (ticks.clone().next()).map_or(tail.batch_count, |tick| tick.positions.start);
        let is_late = |tick: &Tick| {
            let lag_ms = (proof.header.context.timestamp_ms).saturating_sub(tick.timestamp_ms);
            is_stalled_since(tick.started_at) || Duration::from_millis(lag_ms) >= stall_duration
        };
        let is_unminted = |tick: &&Tick| tick.positions.end > tail_start;
        let is_tail_due = ticks.clone().find(is_unminted).is_some_and(is_late);
        let due_ticks = ticks
            .take_while(|tick| now >= tick.due_at && tick.positions.end <= summary.batch_count)
            .filter(|tick| tick.positions.start < omitted_end || is_tail_due && is_unminted(tick));
        ranges.extend(due_ticks.map(|tick| TailRange {
            shard: Some(shard),
            positions: tick.positions.clone(),
        }));
        // After a restart, the ticks can start after a batch that has been unminted for long.
        let has_gap =
            tail_start < first_position && (is_tail_due || is_stalled_since(tail.minted_at));
        (has_gap || omitted_end > 0 || !ranges.is_empty()).then_some(TailPlan {
            shard,
            listed_positions: omitted_end..tail_start,
            first_position: match has_gap {
                true => first_position,
                false => first_position.min(omitted_end),
            },
            ranges,
        })
    }
}
