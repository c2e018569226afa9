//! What a process that serves wallets knows of the chains. It needs no disk.
//!
//! The feed keeps each chain's state and recent blocks in memory. Anything older is a query to the
//! holder of the archive, so a missed update costs time and never an answer.

mod configurations;
mod local_batches;
mod seals;
mod tree_reader;
mod view;
mod window;

use std::sync::{Arc, RwLock};
use std::time::Duration;

use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;
use shardnote_api::{ApiError, ChainTip};
use shardnote_health::{CacheGauge, Tip};
use shardnote_protocol::certificate::HeaderProof;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::chain_map::ChainMap;
use shardnote_protocol::compact::NetworkStatus;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::tree::Group;
use tokio::sync::watch;
use tokio::time::Instant;

use self::configurations::StartedConfigurations;
pub use self::local_batches::BatchBlock;
use self::local_batches::OldBatches;
pub use self::seals::Seal;
pub use self::tree_reader::TreeReader;
pub use self::view::LedgerView;
use self::window::{BlockWindow, Entry};
use crate::archive::ChainState;
use crate::feed::{FeedBlock, FeedUpdate};
use crate::queries::{ArchiveReader, BlockQuery, Query, require_record};
use crate::recent_cache::create_recent_cache;
use crate::upstream::UpstreamPool;

/// About 24 MB.
const CACHED_GROUP_COUNT: usize = 1 << 17;
/// With its key and its entry in the cache.
const GROUP_BYTE_COUNT: usize = size_of::<Group>() + 56;
/// The blocks outside the window that were read last, such as the head of a stopped chain.
const CACHED_BLOCK_COUNT: usize = 256;

/// Where the archive is.
#[derive(Clone)]
pub enum Source {
    Archive(ArchiveReader),
    Ingest(Arc<UpstreamPool>),
}

/// The followed chains.
pub struct Ledger {
    pub genesis: Arc<Genesis>,
    pub configurations: StartedConfigurations,
    /// The other operators have had newer seals for so long that a payer should ask one of them.
    pub is_behind: watch::Sender<bool>,
    states: ChainMap<watch::Sender<Arc<ChainState>>>,
    window: RwLock<BlockWindow>,
    old_blocks: Cache<(ChainId, u64), Arc<FeedBlock>>,
    old_batches: OldBatches,
    /// By chain, level and index.
    groups: Cache<(ChainId, u8, u64), Group>,
    source: Source,
}

impl Ledger {
    /// An archive must follow `chains`.
    pub fn new(genesis: Arc<Genesis>, chains: &[ChainId], source: Source) -> Self {
        let ledger = Self {
            configurations: StartedConfigurations::default(),
            is_behind: watch::Sender::new(false),
            states: ChainMap::default(),
            window: RwLock::new(BlockWindow::new(Duration::from_millis(
                genesis.timing.epoch_ms,
            ))),
            old_blocks: create_recent_cache(
                CACHED_BLOCK_COUNT,
                CACHED_BLOCK_COUNT as u64,
                UnitWeighter,
            ),
            old_batches: OldBatches::default(),
            groups: create_recent_cache(
                CACHED_GROUP_COUNT,
                CACHED_GROUP_COUNT as u64,
                UnitWeighter,
            ),
            genesis,
            source,
        };
        chains.iter().for_each(|chain| ledger.add_chain(*chain));
        ledger
    }

    /// Keeps up to `byte_count` of the blocks that the tables still need, beside the recent ones.
    pub fn set_backlog_limit(&mut self, byte_count: u64) {
        let window = self.window.get_mut().expect("no update panics");
        window.max_backlog_bytes = usize::try_from(byte_count).unwrap_or(usize::MAX);
    }

    /// Lists the caches in the metrics until the result is dropped.
    pub fn register_gauges(self: &Arc<Self>) -> [CacheGauge; 3] {
        let [first, second, third] = [self; 3].map(Arc::clone);
        let read_window = move || first.window.read().expect("no update panics").byte_count();
        [
            CacheGauge::register("recent_blocks", move || read_window() as u64),
            CacheGauge::register("old_batches", move || third.old_batches.byte_count()),
            CacheGauge::register("tree_groups", move || {
                (second.groups.len() * GROUP_BYTE_COUNT) as u64
            }),
        ]
    }

    /// Makes `chain` a followed one. An archive must follow it.
    pub fn add_chain(&self, chain: ChainId) {
        self.states.get_or_insert_with(chain, || {
            watch::Sender::new(match &self.source {
                Source::Archive(reader) => reader.archive.get_state(chain),
                Source::Ingest(_) => Arc::default(),
            })
        });
    }

    /// Applies the update of a followed chain. Returns whether it has advanced that chain.
    pub fn apply_update(&self, update: &FeedUpdate) -> bool {
        for (id, group) in &update.groups {
            self.groups
                .insert((update.chain, id.level, id.index), *group);
        }
        let (mut window, now) = (
            self.window.write().expect("no update panics"),
            Instant::now(),
        );
        for entry in &update.contents.blocks {
            window.insert_entry(entry.clone(), now);
        }
        drop(window);
        self.states[&update.chain].send_if_modified(|state| {
            let is_newer = update.state.height() > state.height();
            if is_newer {
                *state = update.state.clone();
            }
            is_newer
        })
    }

    /// Returns the unit of all timeouts.
    pub fn epoch(&self) -> Duration {
        Duration::from_millis(self.genesis.timing.epoch_ms)
    }

    /// Returns the followed chains: the root, then zones, then shards.
    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> {
        self.states.keys()
    }

    /// Rule GROW-2: like [`Self::list_chains`], without the added chains of which no block is known. Their
    /// nodes may not be running yet, which is no fault.
    pub fn list_running_chains(&self) -> impl Iterator<Item = ChainId> {
        self.list_chains().filter(|chain| {
            self.get_state(*chain).height() > 0
                || self.genesis.find_first_configuration(*chain) == Some(0)
        })
    }

    pub fn is_followed(&self, chain: ChainId) -> bool {
        self.states.get(chain).is_some()
    }

    /// Returns the state of `chain`, which must be followed.
    pub fn get_state(&self, chain: ChainId) -> Arc<ChainState> {
        self.states[&chain].borrow().clone()
    }

    /// Returns the newest block of `chain`, which must be followed, or the genesis.
    pub fn get_tip(&self, chain: ChainId) -> Tip {
        let genesis_tip = Tip {
            height: 0,
            timestamp_ms: self.genesis.timestamp_ms,
        };
        (self.states[&chain].borrow().header.as_ref()).map_or(genesis_tip, Tip::from)
    }

    /// Returns once the state of `chain`, which must be followed, has reached `height`.
    pub async fn wait_for_height(&self, chain: ChainId, height: u64) {
        let mut state = self.states[&chain].subscribe();
        // The wait cannot fail, because `self` owns the sender.
        drop(state.wait_for(|state| state.height() >= height).await);
    }

    /// Returns the newest block that the archive holds of each chain.
    pub async fn list_stored_tips(&self) -> Vec<ChainTip> {
        match &self.source {
            Source::Archive(reader) => reader.archive.list_stored_tips(),
            Source::Ingest(pool) => pool.list_stored_tips(&self.genesis).await,
        }
    }

    pub fn source(&self) -> &Source {
        &self.source
    }

    /// `chain` is the root or a followed shard.
    pub fn get_tree_reader(&self, chain: ChainId) -> TreeReader<'_> {
        TreeReader {
            ledger: self,
            chain,
            may_block: true,
        }
    }

    /// Returns a block of a followed chain. It may block, unless the block is recent.
    pub fn read_block(&self, chain: ChainId, height: u64) -> Result<Arc<FeedBlock>, ApiError> {
        if let Some((block, _)) = self.get_entry(chain, height) {
            return Ok(block);
        }
        let fetch_block = || self.run_query(chain, BlockQuery(height)).map(Arc::new);
        (self.old_blocks).get_or_insert_with(&(chain, height), fetch_block)
    }

    /// Returns the proof of [`Self::read_block`].
    pub fn read_header_proof(&self, chain: ChainId, height: u64) -> Result<HeaderProof, ApiError> {
        Ok(self.read_block(chain, height)?.proof.clone())
    }

    /// Returns the shard statuses of the root block at `epoch`. It may block, unless that is recent.
    pub fn read_status(&self, epoch: u64) -> Result<NetworkStatus, ApiError> {
        require_record(self.read_block(ChainId::Root, epoch)?.status.clone())
    }

    /// Returns [`Self::read_status`] of the newest root block, which must exist.
    pub fn read_newest_status(&self) -> Result<NetworkStatus, ApiError> {
        self.read_status(self.get_state(ChainId::Root).height())
    }

    /// Asks the holder of the archive of `chain`, which must be followed. It blocks.
    pub fn run_query<Q: Query>(&self, chain: ChainId, query: Q) -> Result<Q::Answer, ApiError> {
        require_record(self.run_queries(vec![(chain, query)])?.pop())
    }

    /// Like [`Self::run_query`]. Another process gets the queries concurrently.
    fn run_queries<Q: Query>(
        &self,
        queries: Vec<(ChainId, Q)>,
    ) -> Result<Vec<Q::Answer>, ApiError> {
        match &self.source {
            _ if queries.is_empty() => Ok(Vec::new()),
            Source::Archive(reader) => (queries.into_iter())
                .map(|(chain, query)| query.answer(reader, chain))
                .collect(),
            Source::Ingest(pool) => pool.run_queries(queries),
        }
    }

    /// Returns when a block that is still in memory has arrived.
    pub fn get_arrival_time(&self, chain: ChainId, height: u64) -> Option<Instant> {
        let window = self.window.read().expect("no update panics");
        window.get_arrival_time(chain, height)
    }

    fn get_entry(&self, chain: ChainId, height: u64) -> Option<Entry> {
        let window = self.window.read().expect("no update panics");
        window.get_entry(chain, height).cloned()
    }
}
