//! The local copy of the finalized chain: its head, its archive and every write to the store.

use crate::{NodeError, watch::Watch};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_utils::sync::Mutex;
use shardnote_ledger::{
    ChainState, ExecutedBlock, ReadError, StateReader, StateWrites, create_genesis_block,
    list_checkpoint_entries,
};
use shardnote_protocol::{
    block::Block,
    certificate::{Certificate, HeaderProof, Segment},
    chain::ChainId,
    digest::Digest,
    encoding::encode,
    genesis::{COMMITTEE_SIZE, Genesis},
};
use shardnote_store::{
    Durability, Entry, ScanLimit, Store, StoreError, StoreReader, Table, WriteBatch,
    archive::{ArchiveReader, decode_value, put_block},
};
use std::{
    ops::{Bound, Range},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

/// The network id and the chain of the store.
const OWNER_KEY: &[u8] = b"owner";
const HEAD_KEY: &[u8] = b"head";
/// Present while the state table is a mix of the head's entries and a snapshot's.
const INSTALLING_KEY: &[u8] = b"installing";
const HISTORY_GAPS_KEY: &[u8] = b"history_gaps";

/// A finalized block, and the certificate of that very block if there is one.
pub(crate) type StoredBlock = (Arc<Block>, Option<Certificate>);

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Waits for a quorum of its committee, or downloads what it has missed.
    CatchingUp,
    /// Has lost votes, and follows the chain until it cannot contradict them.
    Rejoining,
    Voting,
    /// Signs nothing until the disk has free space.
    DiskFull,
}

/// The stored form of a [`Head`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadRecord {
    pub state: ChainState,
    pub certificate: Option<Certificate>,
}

/// The newest finalized block's state. Its entries do not change when the chain grows.
pub struct Head {
    pub state: Arc<ChainState>,
    pub digest: Digest,
    /// The certificate of this very block; `None` only at height 0.
    pub certificate: Option<Certificate>,
    snapshot: Box<dyn StoreReader>,
    failure: Arc<Failure>,
}

/// The first failed read of the store by any task. It restarts the node.
#[derive(Default)]
struct Failure(Watch<Option<StoreError>>);

impl Failure {
    fn observe_result<T>(&self, result: Result<T, StoreError>) -> Result<T, StoreError> {
        result.inspect_err(|error| {
            self.0.update(|first| {
                first.get_or_insert_with(|| error.clone());
            });
        })
    }
}

impl Head {
    fn new(record: HeadRecord, store: &dyn Store, failure: &Arc<Failure>) -> Arc<Self> {
        Arc::new(Self {
            digest: record.state.header.compute_digest(),
            state: Arc::new(record.state),
            certificate: record.certificate,
            snapshot: store.create_snapshot(),
            failure: failure.clone(),
        })
    }

    pub fn get_height(&self) -> u64 {
        self.state.header.height
    }

    pub(crate) fn to_record(&self) -> HeadRecord {
        HeadRecord {
            state: (*self.state).clone(),
            certificate: self.certificate.clone(),
        }
    }

    /// Returns the first entries after `previous_key`.
    pub(crate) fn scan_entries(
        &self,
        previous_key: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<Entry>, StoreError> {
        let range = (get_lower_bound(previous_key), Bound::Unbounded);
        self.snapshot.scan(Table::State, range, limit)
    }
}

/// Returns the bound of the keys after `previous_key`, which is empty before the first key.
pub(crate) fn get_lower_bound(previous_key: &[u8]) -> Bound<&[u8]> {
    match previous_key {
        [] => Bound::Unbounded,
        key => Bound::Excluded(key),
    }
}

impl StateReader for Head {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        let result = self.snapshot.get(Table::State, key);
        (self.failure.observe_result(result)).map_err(|error| ReadError(error.to_string()))
    }
}

/// A cloneable handle on the node's finalized chain. The `read_` methods block on the disk.
#[derive(Clone)]
pub struct FinalizedChain(Arc<Shared>);

struct Shared {
    chain: ChainId,
    genesis_block: Arc<Block>,
    store: Arc<dyn Store>,
    head: Watch<Arc<Head>>,
    /// The ranges of heights that snapshots skipped, in order.
    history_gaps: Watch<Vec<Range<u64>>>,
    /// Held during every write. It is false while a snapshot is partly installed.
    has_state: Mutex<bool>,
    phase: Watch<Phase>,
    view: AtomicU64,
    failure: Arc<Failure>,
}

fn read_metadata<T: BorshDeserialize>(
    store: &dyn Store,
    key: &[u8],
) -> Result<Option<T>, StoreError> {
    let value = store.get(Table::Metadata, key)?;
    value.as_deref().map(decode_value).transpose()
}

fn put_writes(batch: &mut WriteBatch, writes: &StateWrites) {
    for (key, value) in writes {
        match value {
            Some(value) => batch.put(Table::State, key.clone(), value.clone()),
            None => batch.delete(Table::State, key.clone()),
        }
    }
}

impl FinalizedChain {
    /// Loads the chain from `store`, and writes block 0 to an empty one.
    pub(crate) fn open(
        genesis: &Genesis,
        chain: ChainId,
        store: Arc<dyn Store>,
    ) -> Result<Self, NodeError> {
        let owner = (*genesis.get_id(), chain);
        let ExecutedBlock {
            block,
            state,
            writes,
        } = create_genesis_block(genesis, chain);
        match read_metadata::<(Digest, ChainId)>(&*store, OWNER_KEY)? {
            Some(stored_owner) if stored_owner == owner => {}
            Some(_) => return Err(NodeError::ForeignStore { chain }),
            None => {
                let mut entries = list_checkpoint_entries(genesis, chain).peekable();
                if entries.peek().is_some() {
                    store.ingest(Table::State, &mut entries)?;
                }
                let certificate = None;
                let mut batch = WriteBatch::new();
                put_block(&mut batch, &block, None);
                put_writes(&mut batch, &writes);
                batch.put(Table::Metadata, OWNER_KEY, encode(&owner));
                let record = HeadRecord { state, certificate };
                batch.put(Table::Metadata, HEAD_KEY, encode(&record));
                store.write(batch, Durability::Synced)?;
            }
        }
        let record = read_metadata::<HeadRecord>(&*store, HEAD_KEY)?
            .filter(|record| record.state.matches_header())
            .ok_or_else(|| StoreError::Corrupt {
                detail: "the head record is missing or does not match its header".to_owned(),
            })?;
        let failure = Arc::default();
        let history_gaps = read_metadata(&*store, HISTORY_GAPS_KEY)?;
        Ok(Self(Arc::new(Shared {
            chain,
            genesis_block: Arc::new(block),
            head: Watch::new(Head::new(record, &*store, &failure)),
            history_gaps: Watch::new(history_gaps.unwrap_or_default()),
            has_state: Mutex::new(store.get(Table::Metadata, INSTALLING_KEY)?.is_none()),
            phase: Watch::new(Phase::CatchingUp),
            view: AtomicU64::new(0),
            store,
            failure,
        })))
    }

    pub fn get_head(&self) -> Arc<Head> {
        self.0.head.read(Arc::clone)
    }

    /// Returns the head once its height is at least `height`.
    pub async fn wait_for_height(&self, height: u64) -> Arc<Head> {
        let select_head = |head: &Arc<Head>| (head.get_height() >= height).then(|| head.clone());
        self.0.head.wait_for(select_head).await
    }

    pub fn get_phase(&self) -> Phase {
        self.0.phase.read(|phase| *phase)
    }

    /// Returns the newest consensus view that the node knows, and the index of its leader.
    pub fn get_view(&self) -> (u64, u8) {
        let context = self.0.head.read(|head| head.state.header.context);
        let view = self.0.view.load(Ordering::Relaxed).max(context.view + 1);
        let leader_index = (context.committee_version + view) % COMMITTEE_SIZE as u64;
        (view, leader_index as u8)
    }

    pub(crate) fn raise_view(&self, view: u64) {
        self.0.view.fetch_max(view, Ordering::Relaxed);
    }

    /// Whether the node may answer clients.
    pub fn is_caught_up(&self) -> bool {
        self.get_phase() == Phase::Voting
    }

    /// Whether the archive holds every block up to the head.
    pub fn has_full_history(&self) -> bool {
        self.0.history_gaps.read(Vec::is_empty)
    }

    /// Returns `None` above the head, and for a block that has not been backfilled yet.
    pub fn read_block(&self, height: u64) -> Result<Option<Block>, StoreError> {
        self.read_archive(|archive| archive.get_block(height))
    }

    /// Returns `None` where [`Self::read_block`] does, and at height 0 of an empty chain.
    pub fn read_header_proof(&self, height: u64) -> Result<Option<HeaderProof>, StoreError> {
        self.read_archive(|archive| archive.get_header_proof(height))
    }

    /// Returns consecutive blocks from `first_height`: at least one, and otherwise within the limits.
    pub fn read_segment(
        &self,
        first_height: u64,
        max_block_count: usize,
        max_byte_count: usize,
    ) -> Result<Option<Segment<Block>>, StoreError> {
        let limit = ScanLimit {
            max_count: max_block_count,
            max_bytes: max_byte_count,
        };
        self.read_archive(|archive| archive.read_segment(first_height, limit))
    }

    fn read_archive<T>(
        &self,
        reader: impl FnOnce(ArchiveReader<'_>) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let result = reader(ArchiveReader::new(&*self.0.store, self.0.chain));
        self.0.failure.observe_result(result)
    }

    pub(crate) fn get_genesis_block(&self) -> Arc<Block> {
        self.0.genesis_block.clone()
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        let height = self.get_head().get_height();
        tracing::info!(?phase, height, "entered a phase");
        self.0.phase.update(|current| *current = phase);
    }

    pub(crate) fn has_state(&self) -> bool {
        *self.0.has_state.lock()
    }

    pub(crate) fn report_failure(&self, error: StoreError) {
        self.0.failure.observe_result::<()>(Err(error)).ok();
    }

    pub(crate) async fn wait_for_failure(&self) -> StoreError {
        self.0.failure.0.wait_for(Option::clone).await
    }

    pub(crate) async fn wait_for_history_gap(&self) -> Range<u64> {
        (self.0.history_gaps.wait_for(|gaps| gaps.first().cloned())).await
    }

    /// Stores consecutive `blocks` that start at the first history gap.
    pub(crate) fn insert_history(&self, blocks: &[StoredBlock]) -> Result<(), StoreError> {
        let _writer = self.0.has_state.lock();
        let mut gaps = self.0.history_gaps.read(Vec::clone);
        let mut batch = WriteBatch::new();
        for (block, certificate) in blocks {
            put_block(&mut batch, block, certificate.as_ref());
            gaps[0].start = block.header.height + 1;
        }
        gaps.retain(|gap| !gap.is_empty());
        self.write_with_gaps(batch, gaps)
    }

    fn write_with_gaps(
        &self,
        mut batch: WriteBatch,
        gaps: Vec<Range<u64>>,
    ) -> Result<(), StoreError> {
        batch.put(Table::Metadata, HISTORY_GAPS_KEY, encode(&gaps));
        self.0.store.write(batch, Durability::Synced)?;
        self.0.history_gaps.update(|current| *current = gaps);
        Ok(())
    }

    /// Runs `writer` while no other task changes the store.
    pub(crate) fn write_chain<T>(&self, writer: impl FnOnce(&mut ChainWriter<'_>) -> T) -> T {
        writer(&mut ChainWriter {
            chain: self,
            has_state: &mut self.0.has_state.lock(),
        })
    }
}

/// Exclusive write access to the store.
pub(crate) struct ChainWriter<'a> {
    chain: &'a FinalizedChain,
    has_state: &'a mut bool,
}

impl ChainWriter<'_> {
    /// Writes the children of the head, their certificates and the state after them in one synced
    /// batch. The last block must have a certificate.
    pub fn append_blocks<'b>(
        &mut self,
        blocks: impl Iterator<Item = (&'b ExecutedBlock, Option<&'b Certificate>)>,
    ) -> Result<(), StoreError> {
        assert!(*self.has_state, "blocks need the state of their parent");
        let mut batch = WriteBatch::new();
        let last = blocks.fold(None, |_, (executed, certificate)| {
            put_block(&mut batch, &executed.block, certificate);
            put_writes(&mut batch, &executed.writes);
            Some((executed, certificate))
        });
        let Some((executed, certificate)) = last else {
            return Ok(());
        };
        let record = HeadRecord {
            state: executed.state.clone(),
            certificate: Some(certificate.expect("the head has a certificate").clone()),
        };
        batch.put(Table::Metadata, HEAD_KEY, encode(&record));
        self.chain.0.store.write(batch, Durability::Synced)?;
        self.publish_head(record);
        Ok(())
    }

    /// Marks the state table as unusable until [`Self::finish_snapshot`], and returns the store.
    pub fn modify_entries(&mut self) -> Result<&dyn Store, StoreError> {
        let store = &*self.chain.0.store;
        if std::mem::take(self.has_state) {
            let mut batch = WriteBatch::new();
            batch.put(Table::Metadata, INSTALLING_KEY, encode(&()));
            store.write(batch, Durability::Synced)?;
        }
        Ok(store)
    }

    /// Makes `record` the head. The state table must hold exactly its entries.
    pub fn finish_snapshot(&mut self, record: HeadRecord, block: &Block) -> Result<(), StoreError> {
        let mut gaps = self.chain.0.history_gaps.read(Vec::clone);
        let gap = self.chain.get_head().get_height() + 1..block.header.height;
        gaps.extend((!gap.is_empty()).then_some(gap));
        let mut batch = WriteBatch::new();
        put_block(&mut batch, block, record.certificate.as_ref());
        batch.put(Table::Metadata, HEAD_KEY, encode(&record));
        batch.delete(Table::Metadata, INSTALLING_KEY);
        self.chain.write_with_gaps(batch, gaps)?;
        *self.has_state = true;
        self.publish_head(record);
        Ok(())
    }

    fn publish_head(&self, record: HeadRecord) {
        let shared = &self.chain.0;
        let head = Head::new(record, &*shared.store, &shared.failure);
        shared.head.update(|current| *current = head);
    }
}
