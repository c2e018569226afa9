//! Fills the gaps of a history from untrusted sources: after a snapshot, a checkpoint or damage.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_store::StoreError;

use crate::environment::{get_time_ms, measure_elapsed};
use crate::history::lock;
use crate::{Environment, History, InsertError, SourceRanking};

/// The number of chunks that are fetched at once, each from another source.
const CONCURRENT_CHUNK_COUNT: usize = 4;
const CHUNK_HEIGHT_COUNT: u64 = 2048;
/// The gaps are listed again after this many chunks, so that new damage does not wait for a backfill.
const PASS_CHUNK_COUNT: usize = 64;
/// Log files are several times larger than range files, so full chunks wait while this many ranges
/// wait for their rewrite.
const MAX_FRAGMENTED_RANGE_COUNT: usize = 16;
/// No measured wait counts for more than this.
const MAX_WAIT_EPOCH_COUNT: u32 = 60;
/// A slow frame lengthens the hedge delay of the next one at most by this factor.
const MAX_HEDGE_FACTOR: u32 = 16;
/// A source is asked again for heights that it has pruned after this long, in case it was replaced.
const PRUNED_RETRY_EPOCH_COUNT: u32 = 3600;

/// The other copies of one chain. A source is an index: first the nodes, then the gateways.
pub trait FrameSources: Sync {
    fn node_count(&self) -> usize;

    /// Gateways are asked only for what no node has sent.
    fn gateway_count(&self) -> usize;

    /// Returns the result of [`History::read_frame`] on `source`, or nothing after an error or timeout.
    /// The timeout should grow with `failure_count`, the number of times that all sources have failed.
    fn fetch_frame(
        &self,
        source: usize,
        heights: Range<u64>,
        failure_count: u32,
    ) -> impl Future<Output = Vec<Segment<Block>>> + Send;

    /// For sources whose responses cannot be canceled, and which therefore have long timeouts: how long
    /// the backfill at least waits for one before it also asks the next.
    fn get_hedge_delay(&self) -> Option<Duration> {
        None
    }

    /// Delays the next request for `heights` while more urgent downloads need the link.
    fn wait_for_link(&self, _heights: &Range<u64>) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Is called for each response that fails verification.
    fn report_invalid_frame(&self) {}
}

struct Backfill<'a, E, S> {
    environment: &'a E,
    sources: &'a S,
    history: &'a Arc<History>,
    committees: &'a CommitteeTracker,
    epoch: Duration,
    pause_ratio: u32,
    ranking: SourceRanking<usize>,
    /// The source of each request in flight.
    busy_sources: Mutex<Vec<usize>>,
    /// For `keep_whole_blocks`: the end of the heights that each source has pruned, and when it sent them.
    pruned_ends: Mutex<BTreeMap<usize, (u64, SystemTime)>>,
    /// How long the last stored frame took to arrive.
    last_wait: Mutex<Duration>,
    /// Held while a frame is verified and stored, and during the pause after it.
    insertion_lock: futures::lock::Mutex<()>,
}

/// Keeps `source` in `busy_sources` until it is dropped.
struct Reservation<'a> {
    source: usize,
    busy_sources: &'a Mutex<Vec<usize>>,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        lock(self.busy_sources).retain(|busy| *busy != self.source);
    }
}

/// Fetches every missing block, newest first, until a write fails.
///
/// It verifies one frame at a time, and then pauses `pause_ratio` times as long as that took.
pub async fn run_backfill(
    environment: &impl Environment,
    sources: &impl FrameSources,
    history: &Arc<History>,
    committees: &CommitteeTracker,
    pause_ratio: u32,
) -> Result<Infallible, StoreError> {
    let epoch = Duration::from_millis(history.genesis.timing.epoch_ms);
    let backfill = Backfill {
        environment,
        sources,
        history,
        committees,
        epoch,
        pause_ratio,
        ranking: SourceRanking::new(epoch),
        busy_sources: Mutex::default(),
        pruned_ends: Mutex::default(),
        last_wait: Mutex::default(),
        insertion_lock: futures::lock::Mutex::default(),
    };
    loop {
        let fetches = list_chunks(history)
            .into_iter()
            .map(|chunk| backfill.fetch_chunk(chunk));
        let results =
            futures::stream::iter(Vec::from_iter(fetches)).buffer_unordered(CONCURRENT_CHUNK_COUNT);
        let block_counts: Vec<u64> = results.try_collect().await?;
        if block_counts.iter().all(|count| *count == 0) {
            environment.sleep(epoch / 2).await;
        } else if history.coverage().is_complete() {
            tracing::info!(chain = %history.chain, "the history is complete");
        }
    }
}

/// Returns the newest parts of the gaps, newest first.
fn list_chunks(history: &History) -> Vec<Range<u64>> {
    let gaps = history.list_gaps(1..history.head_height() + 1);
    if gaps.is_empty() {
        return Vec::new();
    }
    let chunks = gaps.into_iter().rev().flat_map(|gap| {
        let indexes = (gap.start - 1) / CHUNK_HEIGHT_COUNT..=(gap.end - 2) / CHUNK_HEIGHT_COUNT;
        let starts = indexes.rev().map(|index| index * CHUNK_HEIGHT_COUNT + 1);
        starts.map(move |start| gap.start.max(start)..gap.end.min(start + CHUNK_HEIGHT_COUNT))
    });
    let is_paused = history.count_fragmented_ranges() >= MAX_FRAGMENTED_RANGE_COUNT;
    let chunks = chunks.filter(|chunk| !is_paused || chunk.end - chunk.start < CHUNK_HEIGHT_COUNT);
    chunks.take(PASS_CHUNK_COUNT).collect()
}

impl<E: Environment, S: FrameSources> Backfill<'_, E, S> {
    /// Fetches `heights` from the top, so that each frame is checked against its child. Returns the
    /// number of stored blocks.
    async fn fetch_chunk(&self, mut heights: Range<u64>) -> Result<u64, StoreError> {
        let (mut total_count, mut failure_count, mut skip_count) = (0, 0, 1);
        while !heights.is_empty() {
            self.sources.wait_for_link(&heights).await;
            let block_count = self.fetch_from_any_source(&heights, failure_count).await?;
            total_count += block_count;
            if block_count > 0 {
                (heights.end, skip_count) = (heights.end - block_count, 1);
            } else {
                // Blocks that no source has must not hide the ones below them.
                heights.end = heights.end.saturating_sub(skip_count);
                (failure_count, skip_count) = (failure_count + 1, 2 * skip_count);
                self.environment.sleep(self.epoch / 4).await;
            }
        }
        Ok(total_count)
    }

    /// Stores the newest blocks of `heights`, and returns their number: 0 if every source has failed.
    ///
    /// A late response still counts. Hedges share the link with it, so each doubles the delay of the next.
    async fn fetch_from_any_source(
        &self,
        heights: &Range<u64>,
        failure_count: u32,
    ) -> Result<u64, StoreError> {
        let node_count = self.sources.node_count();
        let groups = [
            0..node_count,
            node_count..node_count + self.sources.gateway_count(),
        ];
        let mut groups = groups.map(|group| {
            BTreeSet::from_iter(group.filter(|&source| !self.has_pruned(source, heights)))
        });
        let min_delay = self.sources.get_hedge_delay();
        let mut hedge_delay = min_delay
            .map(|delay| (*lock(&self.last_wait) * 2).clamp(delay, delay * MAX_HEDGE_FACTOR));
        let mut requests = FuturesUnordered::new();
        loop {
            let reservation = groups
                .iter_mut()
                .find_map(|group| self.reserve_source(group));
            let new_source = reservation.as_ref().map(|reservation| reservation.source);
            if let Some(reservation) = reservation {
                requests.push(async move {
                    let (source, start_time) = (reservation.source, self.environment.now());
                    let segments = self
                        .sources
                        .fetch_frame(source, heights.clone(), failure_count)
                        .await;
                    let max_wait = self.epoch * MAX_WAIT_EPOCH_COUNT;
                    let wait = measure_elapsed(self.environment, start_time, max_wait);
                    (reservation, segments, wait)
                });
            }
            let response = match new_source.zip(hedge_delay) {
                None => requests.next().await,
                Some((source, delay)) => {
                    match select(requests.next(), pin!(self.environment.sleep(delay))).await {
                        Either::Left((response, _)) => response,
                        Either::Right(_) => {
                            (self.ranking).record_response(
                                source,
                                delay,
                                0,
                                self.environment.now(),
                            );
                            hedge_delay = Some(delay * 2);
                            continue;
                        }
                    }
                }
            };
            let Some((reservation, segments, wait)) = response else {
                return Ok(0);
            };
            let source = reservation.source;
            let block_count = self.insert_frame(source, heights.clone(), segments).await?;
            (self.ranking).record_response(source, wait, block_count, self.environment.now());
            if block_count > 0 {
                *lock(&self.last_wait) = wait;
                // The frame has delayed the votes and blocks on its link, which now need as long.
                if min_delay.is_some_and(|delay| wait > delay / 2) {
                    self.environment.sleep(wait * self.pause_ratio).await;
                }
                return Ok(block_count);
            }
        }
    }

    fn has_pruned(&self, source: usize, heights: &Range<u64>) -> bool {
        let retry_delay = self.epoch * PRUNED_RETRY_EPOCH_COUNT;
        (lock(&self.pruned_ends).get(&source)).is_some_and(|&(end, time)| {
            heights.end <= end && measure_elapsed(self.environment, time, retry_delay) < retry_delay
        })
    }

    /// Removes the best source from `group`, and prefers those without a request in flight.
    fn reserve_source(&self, group: &mut BTreeSet<usize>) -> Option<Reservation<'_>> {
        let (mut busy_sources, now) = (lock(&self.busy_sources), self.environment.now());
        let candidates = group.iter().copied();
        let idle_sources = candidates
            .clone()
            .filter(|source| !busy_sources.contains(source));
        let source = (self.ranking.select_source(idle_sources, now))
            .or_else(|| self.ranking.select_source(candidates, now))?;
        busy_sources.push(source);
        group.remove(&source);
        Some(Reservation {
            source,
            busy_sources: &self.busy_sources,
        })
    }

    async fn insert_frame(
        &self,
        source: usize,
        heights: Range<u64>,
        segments: Vec<Segment<Block>>,
    ) -> Result<u64, StoreError> {
        if segments.is_empty() {
            return Ok(0);
        }
        let (environment, _guard) = (self.environment, self.insertion_lock.lock().await);
        let (history, committees) = (self.history.clone(), self.committees.clone());
        let (start_time, now_ms) = (environment.now(), get_time_ms(environment));
        let end = heights.end;
        let insert = move || history.insert_frame(heights, segments, &committees, now_ms);
        let result = environment.run_blocking(insert).await;
        let elapsed = measure_elapsed(environment, start_time, self.epoch);
        environment.sleep(elapsed * self.pause_ratio).await;
        match result {
            Ok(block_count) => Ok(block_count),
            Err(InsertError::Store(error)) => Err(error),
            Err(error @ InsertError::Pruned { .. }) => {
                let chain = self.history.chain;
                tracing::warn!(%chain, source, %error, "a source no longer has the whole blocks");
                lock(&self.pruned_ends).insert(source, (end, environment.now()));
                Ok(0)
            }
            Err(error) => {
                let chain = self.history.chain;
                tracing::warn!(%chain, source, %error, "a source sent an invalid frame");
                self.sources.report_invalid_frame();
                Ok(0)
            }
        }
    }
}
