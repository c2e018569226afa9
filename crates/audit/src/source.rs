//! Downloads certified blocks from untrusted sources.

use std::time::{Duration, Instant};

use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
};
use tokio::runtime::Handle;

/// How long one request waits for a new block, and the least time for a round of failed requests.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long [`Downloader::poll_blocks`] prefers other sources to one that has failed.
const FAILURE_PENALTY: Duration = Duration::from_secs(30);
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
            get_time_ms,
        }
    }

    /// Returns the greatest height that a source names as its tip and proves, or why none does
    /// after `timeout`.
    pub fn find_tip_height(&self, timeout: Duration) -> Result<u64, String> {
        let prove_tip = |source: &dyn BlockSource| {
            let height = source
                .fetch_tip_height(self.chain)
                .map_err(|error| error.to_string())?;
            self.request_blocks(source, height.max(1), Duration::ZERO)?;
            Ok::<_, String>(height)
        };
        repeat_rounds(timeout, |failures| {
            let heights = self.sources.iter().filter_map(|source| {
                let record_failure = |cause| failures.push(format!("{}: {cause}", source.name()));
                prove_tip(*source).map_err(record_failure).ok()
            });
            heights.max()
        })
    }

    /// Returns certified blocks from `start_height`, or what all sources have answered after `timeout`.
    pub fn download_blocks(
        &mut self,
        start_height: u64,
        timeout: Duration,
    ) -> Result<Vec<Block>, String> {
        repeat_rounds(timeout, |failures| {
            for _ in self.sources {
                let source = self.sources[self.source_index];
                match self.request_blocks(source, start_height, POLL_INTERVAL.min(timeout)) {
                    Ok(blocks) => return Some(blocks),
                    Err(cause) => failures.push(format!("{}: {cause}", source.name())),
                }
                self.source_index = (self.source_index + 1) % self.sources.len();
            }
            None
        })
    }

    /// Asks one source for certified blocks from `start_height`. The sources take turns, so one that
    /// lags or withholds blocks delays them by one request. An error has each source's last answer.
    pub fn poll_blocks(&mut self, start_height: u64) -> Result<Vec<Block>, String> {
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
        let result = self.request_blocks(self.sources[index], start_height, POLL_INTERVAL);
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

    /// Rules CERT-1 to CERT-4, SEAT-4 to SEAT-6, PRUNE-1 and PRUNE-2. A forged segment is
    /// the source's fault, not the chain's.
    fn request_blocks(
        &self,
        source: &dyn BlockSource,
        start_height: u64,
        wait: Duration,
    ) -> Result<Vec<Block>, String> {
        let segment = (source.fetch_blocks(self.chain, start_height, wait))
            .map_err(|error| error.to_string())?
            .ok_or(NO_LATER_BLOCK)?;
        // Sources go on pruning during the audit.
        let now_ms = (self.get_time_ms)();
        match segment.verify_history(self.committees, self.chain, start_height, now_ms) {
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
