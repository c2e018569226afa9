//! Downloads certified blocks from untrusted sources.

use std::time::{Duration, Instant};

use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    header::Header,
};
use tokio::runtime::Handle;

/// How long one request waits for a new block, and the least time for a round of failed requests.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long [`Downloader::poll_blocks`] prefers other sources to one that has failed.
const FAILURE_PENALTY: Duration = Duration::from_secs(30);
/// The least time between two requests of [`Downloader::poll_tip`] to one source.
const TIP_INTERVAL: Duration = Duration::from_secs(5);
const ABANDONED_BRANCH: &str = "its blocks are on an abandoned branch";
const NO_LATER_BLOCK: &str = "no later block";

/// An untrusted copy of the chains.
pub trait BlockSource: Sync {
    /// Returns the name that error messages use.
    fn name(&self) -> &str;

    /// Returns the height of the newest block.
    fn fetch_tip_height(&self, chain: ChainId) -> Result<u64, ApiError>;

    /// Returns blocks from `start_height`, or `None` if there is none after `wait`.
    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError>;
}

/// A gateway as a [`BlockSource`].
pub struct GatewaySource {
    url: String,
    client: GatewayClient,
    runtime: Handle,
}

impl GatewaySource {
    /// Creates a source whose requests run on the multi-threaded `runtime`.
    pub fn new(
        url: &str,
        committees: &CommitteeTracker,
        options: &ClientOptions,
        runtime: &Handle,
    ) -> Result<Self, ApiError> {
        let _runtime_context = runtime.enter();
        Ok(Self {
            url: url.to_owned(),
            client: GatewayClient::new(url, committees.genesis().id(), options)?
                .with_committees(committees),
            runtime: runtime.clone(),
        })
    }
}

impl BlockSource for GatewaySource {
    fn name(&self) -> &str {
        &self.url
    }

    fn fetch_tip_height(&self, chain: ChainId) -> Result<u64, ApiError> {
        let tips = self.runtime.block_on(self.client.list_chain_tips())?;
        match tips.iter().find(|tip| tip.chain == chain) {
            Some(tip) if tip.is_unknown() => Err(ApiError::NotFound {
                detail: format!("the gateway can read no block of chain={chain}"),
            }),
            tip => Ok(tip.map_or(0, |tip| tip.height)),
        }
    }

    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        (self.runtime).block_on(self.client.get_blocks(chain, start_height, wait))
    }
}

/// Downloads one chain, and moves to the next source whenever one fails or has no new block.
pub(crate) struct Downloader<'a> {
    committees: &'a CommitteeTracker,
    chain: ChainId,
    sources: &'a [&'a dyn BlockSource],
    source_index: usize,
    /// By source index, the time and the cause of its last failure in [`Self::poll_blocks`].
    failures: Vec<Option<(Instant, String)>>,
    /// By source index, the time of the last request in [`Self::poll_tip`].
    tip_times: Vec<Option<Instant>>,
    /// The most recent one that a source has proved.
    newest_tip: Option<Header>,
    /// Whether the last request for blocks had no answer, so that one for the tip would wait as long.
    is_unreachable: bool,
    get_time_ms: &'a (dyn Fn() -> u64 + Sync),
}

impl<'a> Downloader<'a> {
    /// `chain_index` spreads the chains over the sources.
    pub fn new(
        committees: &'a CommitteeTracker,
        chain: ChainId,
        sources: &'a [&'a dyn BlockSource],
        chain_index: usize,
        get_time_ms: &'a (dyn Fn() -> u64 + Sync),
    ) -> Self {
        Self {
            committees,
            chain,
            sources,
            source_index: chain_index % sources.len(),
            failures: vec![None; sources.len()],
            tip_times: vec![None; sources.len()],
            newest_tip: None,
            is_unreachable: false,
            get_time_ms,
        }
    }

    /// Returns the tips that the sources name and prove, or why none does after `timeout`. It omits those of
    /// abandoned branches, unless they replace the branch of `head`.
    pub fn list_tips(&mut self, head: &Header, timeout: Duration) -> Result<Vec<Header>, String> {
        let mut tips = repeat_rounds(timeout, |failures| {
            let tips = Vec::from_iter(self.sources.iter().filter_map(|source| {
                let record_failure = |cause| failures.push(format!("{}: {cause}", source.name()));
                self.prove_tip(*source, head).map_err(record_failure).ok()
            }));
            Some(tips).filter(|tips| !tips.is_empty())
        })?;
        tips.retain(|tip| !self.is_replaced(tip));
        Ok(tips)
    }

    /// Returns the tip of the source that [`Self::poll_blocks`] has asked last, unless it was asked for that recently.
    pub fn poll_tip(&mut self, head: &Header) -> Option<Header> {
        let time = &mut self.tip_times[self.source_index];
        if self.is_unreachable || time.is_some_and(|time| time.elapsed() < TIP_INTERVAL) {
            return None;
        }
        *time = Some(Instant::now());
        let tip = self.prove_tip(self.sources[self.source_index], head).ok();
        tip.filter(|tip| !self.is_replaced(tip))
    }

    fn prove_tip(&mut self, source: &dyn BlockSource, head: &Header) -> Result<Header, String> {
        let height = (source.fetch_tip_height(self.chain)).map_err(|error| error.to_string())?;
        // Rule RESTART-4: a restore may reuse the views that a known record has abandoned.
        let committees = self.committees.without_records();
        let mut blocks =
            self.fetch_certified_blocks(source, &committees, height.max(1), Duration::ZERO)?;
        let tip = blocks.swap_remove(0).header;
        let now_ms = (self.get_time_ms)();
        if self.committees.is_abandoned(self.chain, tip.context.view)
            && !tip.replaces_branch(head, false, now_ms)
        {
            return Err(ABANDONED_BRANCH.to_owned());
        }
        let is_newer = |newest: &Header| {
            tip.replaces_branch(newest, false, now_ms)
                || tip.get_recency(now_ms) > newest.get_recency(now_ms) && !self.is_replaced(&tip)
        };
        if self.newest_tip.as_ref().is_none_or(is_newer) {
            self.newest_tip = Some(tip.clone());
        }
        Ok(tip)
    }

    fn is_replaced(&self, header: &Header) -> bool {
        (self.newest_tip.as_ref())
            .is_some_and(|tip| tip.replaces_branch(header, false, (self.get_time_ms)()))
    }

    /// Returns certified blocks from `start_height`, or what all sources have answered after `timeout`.
    pub fn download_blocks(
        &mut self,
        head: &Header,
        start_height: u64,
        timeout: Duration,
    ) -> Result<Vec<Block>, String> {
        repeat_rounds(timeout, |failures| {
            for _ in self.sources {
                let source = self.sources[self.source_index];
                match self.request_blocks(source, head, start_height, POLL_INTERVAL.min(timeout)) {
                    Ok(blocks) => return Some(blocks),
                    Err(cause) => failures.push(format!("{}: {cause}", source.name())),
                }
                self.source_index = (self.source_index + 1) % self.sources.len();
            }
            None
        })
    }

    /// Asks one source for certified blocks after `head`. The sources take turns, so one that
    /// lags or withholds blocks delays them by one request. An error has each source's last answer.
    pub fn poll_blocks(&mut self, head: &Header) -> Result<Vec<Block>, String> {
        let source_count = self.sources.len();
        let next_index = (self.source_index + 1) % source_count;
        let is_penalized = |index: &usize| {
            (self.failures[*index].as_ref()).is_some_and(|(time, cause)| {
                cause != NO_LATER_BLOCK && time.elapsed() < FAILURE_PENALTY
            })
        };
        let mut indexes = (next_index..source_count).chain(0..next_index);
        let index = indexes
            .find(|index| !is_penalized(index))
            .unwrap_or(next_index);
        let result = self.request_blocks(self.sources[index], head, head.height + 1, POLL_INTERVAL);
        self.source_index = index;
        self.failures[index] = (result.as_ref().err()).map(|cause| (Instant::now(), cause.clone()));
        result.map_err(|_| {
            let answers =
                (self.sources.iter().zip(&self.failures)).filter_map(|(source, failure)| {
                    Some(format!("{}: {}", source.name(), failure.as_ref()?.1))
                });
            Vec::from_iter(answers).join("; ")
        })
    }

    /// Refuses the blocks of a branch that the branch of `head` or of the newest tip has replaced, which are no violation.
    fn request_blocks(
        &mut self,
        source: &dyn BlockSource,
        head: &Header,
        start_height: u64,
        wait: Duration,
    ) -> Result<Vec<Block>, String> {
        let blocks = self.fetch_certified_blocks(source, self.committees, start_height, wait)?;
        let first = &blocks[0].header;
        let has_conflict = start_height == head.height + 1 && first.parent != head.compute_digest();
        let is_replaced_by_head =
            has_conflict && head.replaces_branch(first, true, (self.get_time_ms)());
        match is_replaced_by_head || self.is_replaced(&blocks[blocks.len() - 1].header) {
            true => Err(ABANDONED_BRANCH.to_owned()),
            false => Ok(blocks),
        }
    }

    /// Rules CERT-1 to CERT-4, SEAT-4 to SEAT-6, PRUNE-1 and PRUNE-2. A forged segment is
    /// the source's fault, not the chain's.
    fn fetch_certified_blocks(
        &mut self,
        source: &dyn BlockSource,
        committees: &CommitteeTracker,
        start_height: u64,
        wait: Duration,
    ) -> Result<Vec<Block>, String> {
        let response = source.fetch_blocks(self.chain, start_height, wait);
        self.is_unreachable = matches!(response, Err(ApiError::Unreachable { .. }));
        let segment = response
            .map_err(|error| error.to_string())?
            .ok_or(NO_LATER_BLOCK)?;
        // Sources go on pruning during the audit.
        let now_ms = (self.get_time_ms)();
        match segment.verify_history(committees, self.chain, start_height, now_ms) {
            Ok(segment) => Ok(segment.into_inner().blocks),
            Err(error) => {
                let (gateway, chain) = (source.name(), self.chain);
                tracing::warn!(gateway, %chain, start_height, %error, "a gateway sent uncertified blocks");
                Err(error.to_string())
            }
        }
    }
}

/// Calls `run_round` until it has a result, or returns the failures of a round that began after
/// `timeout`. One silent source can use up the timeout, after which the others must be asked again.
fn repeat_rounds<T>(
    timeout: Duration,
    mut run_round: impl FnMut(&mut Vec<String>) -> Option<T>,
) -> Result<T, String> {
    let start_time = Instant::now();
    loop {
        let (round_start_time, mut failures) = (Instant::now(), Vec::new());
        if let Some(result) = run_round(&mut failures) {
            return Ok(result);
        }
        if round_start_time - start_time >= timeout {
            return Err(failures.join("; "));
        }
        std::thread::sleep(POLL_INTERVAL.saturating_sub(round_start_time.elapsed()));
    }
}
