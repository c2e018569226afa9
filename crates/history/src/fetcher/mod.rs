//! Chooses the sources from which the new blocks of one chain are read. It performs no I/O and reads
//! no clock: its owner reports events, executes the commands, and verifies and stores the blocks.
//!
//! The fetcher reads one node's stream. It opens one more from another node when that delivers nothing
//! for an eighth of an epoch, delivers old blocks, or stays behind a certified tip. A stream stays open
//! while it brings blocks that no other has brought, so the source that makes the most progress remains,
//! and none is closed before its first bytes. A paused, partitioned or lagging node thus needs no
//! detection of its own. While no node streams a block, it also asks one source of each fallback group.
//!
//! Each further stream downloads some blocks twice. So an owner that is itself the cause of the delay,
//! which it can tell from its other chains, opens them much less often.
//!
//! Each `now` is the time on a clock that never steps.

mod downloads;
mod stripes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use shardnote_protocol::genesis::WEAK_QUORUM_SIZE;

use self::downloads::Downloads;
pub use self::downloads::StreamBytes;
use self::stripes::Striping;

const HEDGES_PER_EPOCH: u32 = 8;
/// While the owner is overloaded, a silent stream has an epoch, and a late one is raced this often.
const OVERLOADED_RACE_EPOCHS: u32 = 16;
/// How long a source that sent invalid data is left out.
const INVALID_DATA_PENALTY_EPOCHS: u32 = 30;
/// How long a source is left out whose data cannot be verified yet.
const UNVERIFIABLE_DATA_PENALTY_EPOCHS: u32 = 5;
/// A stream that is silent for this long is closed as soon as another one delivers.
const SILENCE_TIMEOUT_EPOCHS: u32 = 10;
/// The time without a block from a node's stream, after which fallback sources are asked too.
const FALLBACK_DELAY_EPOCHS: u32 = 2;

/// Where blocks come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SourceId {
    /// The stream of the node with this signer index.
    Node(usize),
    /// A source that sends the blocks that it has, and then ends its stream.
    Fallback { group: usize, index: usize },
}

/// What the owner must do. Each source has at most one stream, so `Open` replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchCommand {
    Open {
        source: SourceId,
        start_height: u64,
        is_striped: bool,
    },
    Close {
        source: SourceId,
    },
}

/// Why a stream is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEnd {
    /// A fallback source has no further block.
    Exhausted,
    Failed,
    /// The source may be correct, but the owner cannot verify its data yet.
    Unverifiable,
    Invalid,
}

/// A segment that has arrived and is not verified yet.
#[derive(Clone, Copy, Debug)]
pub struct SegmentSummary {
    pub block_count: u64,
    /// That of the last block.
    pub age: Duration,
    pub max_block_size: usize,
}

struct Stream {
    /// Where its next segment must start.
    next_height: u64,
    /// When it was opened or last delivered.
    activity_time: Duration,
    is_striped: bool,
}

/// The choice of sources for one chain.
pub struct BlockFetcher {
    epoch: Duration,
    node_count: usize,
    /// The number of sources in each fallback group.
    group_sizes: Vec<usize>,
    /// The owner has all blocks that it needs up to this height.
    height: u64,
    /// The highest certified head that any node has shown.
    tip_height: u64,
    streams: BTreeMap<SourceId, Stream>,
    /// No stream of a source is opened before its time.
    retry_times: BTreeMap<SourceId, Duration>,
    downloads: Downloads,
    striping: Striping,
    is_overloaded: bool,
    last_race_time: Duration,
    last_opened_index: usize,
    /// Selects the next fallback sources.
    fallback_round: usize,
    next_open_time: Duration,
    next_race_time: Duration,
    next_fallback_time: Duration,
    commands: Vec<FetchCommand>,
}

impl BlockFetcher {
    /// The first source is the node after `first_index`, which should be random, so that one seat is
    /// not the first source of everyone.
    pub fn new(
        now: Duration,
        epoch: Duration,
        node_count: usize,
        group_sizes: Vec<usize>,
        first_index: usize,
    ) -> Self {
        Self {
            epoch,
            node_count,
            group_sizes,
            height: 0,
            tip_height: 0,
            streams: BTreeMap::new(),
            retry_times: BTreeMap::new(),
            downloads: Downloads::new(node_count, epoch, now),
            striping: Striping::default(),
            is_overloaded: false,
            last_race_time: now,
            last_opened_index: first_index,
            fallback_round: first_index,
            next_open_time: now,
            next_race_time: now,
            next_fallback_time: now + epoch * FALLBACK_DELAY_EPOCHS,
            commands: Vec::new(),
        }
    }

    /// Returns the commands since the last call, in order.
    pub fn take_commands(&mut self) -> Vec<FetchCommand> {
        std::mem::take(&mut self.commands)
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn deadline(&self) -> Duration {
        self.next_open_time.min(self.next_fallback_time)
    }

    /// Replaces the number of sources in each fallback group, which grows when a zone is added.
    pub fn set_group_sizes(&mut self, group_sizes: Vec<usize>) {
        self.group_sizes = group_sizes;
    }

    /// Records that the owner has the blocks up to `height`, from whichever source.
    pub fn set_height(&mut self, height: u64) {
        self.height = height;
    }

    pub fn set_tip_height(&mut self, tip_height: u64) {
        self.tip_height = tip_height;
    }

    /// Records whether the owner's own processor or link makes its blocks late.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    /// Tells whether the block at `height`, which was delivered with `age`, is late.
    pub fn is_late(&self, height: u64, age: Duration) -> bool {
        height < self.tip_height || age > self.epoch / 2
    }

    /// Continues after `height`, without the blocks up to it.
    pub fn skip_to_height(&mut self, now: Duration, height: u64) {
        self.height = height;
        self.close_streams(|_| true);
        self.open_node_stream(now);
    }

    /// Opens or closes streams after none has delivered in time. `get_bytes` takes a node index.
    pub fn handle_timeout(&mut self, now: Duration, get_bytes: impl Fn(usize) -> StreamBytes) {
        if now >= self.next_open_time {
            let streams = Vec::from_iter(
                self.list_open_nodes()
                    .map(|index| (index, get_bytes(index))),
            );
            let review = self.downloads.review_streams(now, &streams);
            for index in review.redundant_indexes {
                self.close_stream(SourceId::Node(index));
            }
            self.next_open_time = now + self.get_hedge_delay();
            if review.needs_stream {
                self.open_node_stream(now);
            }
        }
        if now >= self.next_fallback_time {
            self.open_fallback_streams(now);
        }
    }

    /// Returns the height at which `segment` must start, or `None` if it has no new block. In the first
    /// case the owner verifies it, and then calls [`Self::handle_delivery`] or [`Self::handle_end`].
    pub fn handle_segment(
        &mut self,
        now: Duration,
        source: SourceId,
        segment: SegmentSummary,
    ) -> Option<u64> {
        let stream = self.streams.get_mut(&source)?;
        let first_height = stream.next_height;
        stream.next_height += segment.block_count;
        let is_redundant = stream.next_height <= self.height + 1;
        if self.is_overloaded {
            self.striping.record_backlog(now, segment.age);
        } else if let SourceId::Node(_) = source {
            (self.striping).record_segment(
                now,
                self.epoch,
                segment.age,
                segment.max_block_size,
                self.height,
            );
        }
        if is_redundant {
            self.close_stream(source);
        }
        (!is_redundant).then_some(first_height)
    }

    /// Records that the segment of `source` was valid, and has raised the owner's height to a block with `age`.
    pub fn handle_delivery(&mut self, now: Duration, source: SourceId, height: u64, age: Duration) {
        let (epoch, is_node) = (self.epoch, matches!(source, SourceId::Node(_)));
        let is_striping = self.striping.is_active(now);
        self.height = height;
        if let Some(stream) = self.streams.get_mut(&source) {
            stream.activity_time = now;
            if is_node && stream.is_striped != is_striping {
                self.open_stream(now, source);
            }
        }
        if is_node {
            self.next_fallback_time = now + epoch * FALLBACK_DELAY_EPOCHS;
        }
        self.close_streams(|stream| now >= stream.activity_time + epoch * SILENCE_TIMEOUT_EPOCHS);
        let is_race_due = now >= self.next_race_time.max(self.downloads.next_trial_time())
            && (!self.is_overloaded || now >= self.last_race_time + epoch * OVERLOADED_RACE_EPOCHS);
        if self.is_late(height, age) && is_race_due {
            self.last_race_time = now;
            // A striped stream that loses its race has downloaded four blocks instead of one.
            self.next_race_time = now + if is_striping { epoch * 2 } else { epoch / 2 };
            self.open_node_stream(now);
        } else if is_node {
            self.next_open_time = now + self.get_hedge_delay();
        }
    }

    pub fn handle_end(&mut self, now: Duration, source: SourceId, end: StreamEnd) {
        self.close_stream(source);
        let retry_delay = match end {
            StreamEnd::Exhausted => return,
            StreamEnd::Failed => self.epoch / 2,
            StreamEnd::Unverifiable => self.epoch * UNVERIFIABLE_DATA_PENALTY_EPOCHS,
            StreamEnd::Invalid => self.epoch * INVALID_DATA_PENALTY_EPOCHS,
        };
        self.retry_times.insert(source, now + retry_delay);
        // A chain that is stalled keeps its healthy streams, so a dead node needs no replacement at once.
        if !self.is_sample_complete() {
            self.open_node_stream(now);
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        match self.is_overloaded {
            true => self.epoch,
            false => self.epoch / HEDGES_PER_EPOCH,
        }
    }

    fn list_open_nodes(&self) -> impl Iterator<Item = usize> {
        self.streams.keys().filter_map(|source| match source {
            SourceId::Node(index) => Some(*index),
            SourceId::Fallback { .. } => None,
        })
    }

    /// One of [`WEAK_QUORUM_SIZE`] nodes is healthy, so their silence means that the chain is idle.
    fn is_sample_complete(&self) -> bool {
        self.list_open_nodes().count() >= WEAK_QUORUM_SIZE
    }

    fn is_available(&self, now: Duration, source: SourceId) -> bool {
        !self.streams.contains_key(&source)
            && self
                .retry_times
                .get(&source)
                .is_none_or(|&time| time <= now)
    }

    fn open_stream(&mut self, now: Duration, source: SourceId) {
        let (start_height, mut is_striped) = (self.height + 1, false);
        if let SourceId::Node(index) = source {
            self.downloads.add_stream(index);
            is_striped = self.striping.is_active(now);
        }
        self.streams.insert(
            source,
            Stream {
                next_height: start_height,
                activity_time: now,
                is_striped,
            },
        );
        self.commands.push(FetchCommand::Open {
            source,
            start_height,
            is_striped,
        });
    }

    fn close_stream(&mut self, source: SourceId) {
        if self.streams.remove(&source).is_some() {
            self.commands.push(FetchCommand::Close { source });
        }
    }

    fn close_streams(&mut self, is_closed: impl Fn(&Stream) -> bool) {
        let closed = self.streams.extract_if(.., |_, stream| is_closed(stream));
        self.commands
            .extend(closed.map(|(source, _)| FetchCommand::Close { source }));
    }

    /// Opens a stream from the next node in turn that has none and has not failed recently.
    fn open_node_stream(&mut self, now: Duration) {
        let node_index = (1..=self.node_count)
            .map(|offset| (self.last_opened_index + offset) % self.node_count)
            .find(|&index| self.is_available(now, SourceId::Node(index)));
        if let Some(index) = node_index {
            self.open_stream(now, SourceId::Node(index));
            self.last_opened_index = index;
        }
        self.next_open_time = match self.is_sample_complete() {
            true => now + self.epoch,
            false => now + self.get_hedge_delay(),
        };
    }

    /// Asks the next source of each group. That needs no certified head, because the restarted nodes
    /// of a stopped chain serve none (rule LOG-5).
    fn open_fallback_streams(&mut self, now: Duration) {
        self.fallback_round += 1;
        self.next_fallback_time = now + self.epoch / 2;
        if now < self.downloads.next_trial_time() + self.epoch * FALLBACK_DELAY_EPOCHS {
            return;
        }
        for group in 0..self.group_sizes.len() {
            if let Some(index) = self.fallback_round.checked_rem(self.group_sizes[group])
                && self.is_available(now, SourceId::Fallback { group, index })
            {
                self.open_stream(now, SourceId::Fallback { group, index });
            }
        }
    }
}
