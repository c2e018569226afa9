//! The local copy of the finalized chain: its head and its history.

mod cited_blocks;
mod configuration_state;
mod head;
mod history;
mod repair;
mod skipped_blocks;
mod writer;

pub use head::Head;
pub(crate) use head::{HeadRecord, get_lower_bound};

use crate::{NodeError, membership::get_leader_index, participation::Participation, watch::Watch};
use commonware_utils::sync::Mutex;
use configuration_state::ConfigurationState;
use head::Failure;
use repair::Doubts;
use shardnote_history::{History, migrate_archive};
use shardnote_ledger::{ExecutedBlock, create_genesis_block, list_checkpoint_entries};
use shardnote_protocol::{
    block::Block,
    certificate::{Certificate, HeaderProof},
    chain::ChainId,
    digest::Digest,
    encoding::encode,
    genesis::Genesis,
};
use shardnote_store::{
    Durability, STATE_LABEL_KEY, Store, StoreError, Table, WriteBatch, read_metadata,
};
use std::{
    ops::Bound::Unbounded,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};
use writer::{put_state_label, put_writes};

/// The network id and the chain of the store.
const OWNER_KEY: &[u8] = b"owner";
const HEAD_KEY: &[u8] = b"head";
/// Present while the state table is damaged, or a mix of the head's entries and a snapshot's.
const INSTALLING_KEY: &[u8] = b"installing";
const KEY_CHANGES_KEY: &[u8] = b"key_changes";
const CONFIGURATIONS_KEY: &[u8] = b"configurations";

/// A finalized block, and the certificate of that very block if there is one.
pub(crate) type StoredBlock = (Arc<Block>, Option<Certificate>);

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Waits for the witnesses of rule START-1, or downloads what it has missed.
    CatchingUp,
    /// Has lost votes, and follows the chain until it cannot contradict them.
    Rejoining,
    Voting,
    /// Signs nothing until the disk has free space.
    DiskFull,
    /// Signs nothing, because its intact state cannot execute a certified block.
    Diverged,
}

/// A cloneable handle on the node's finalized chain. The `read_` methods block on the disk.
#[derive(Clone)]
pub struct FinalizedChain(Arc<Shared>);

struct Shared {
    genesis_block: Arc<Block>,
    store: Arc<dyn Store>,
    head: Watch<Arc<Head>>,
    history: Arc<History>,
    write_lock: Mutex<()>,
    /// Whether the state table belongs to the head. It changes only under `write_lock`.
    has_state: AtomicBool,
    doubts: Watch<Doubts>,
    phase: Watch<Phase>,
    view: AtomicU64,
    received_seal: Mutex<Option<Arc<HeaderProof>>>,
    configurations: ConfigurationState,
    participation: Mutex<Participation>,
    /// The node answers clients only from a head of at least this view.
    min_served_view: AtomicU64,
    /// Rule START-1: the node votes for no block up to this view.
    start_view: AtomicU64,
    failure: Arc<Failure>,
}

/// Returns 0 for a `store` without a head.
pub(crate) fn read_head_height(store: &dyn Store) -> Result<u64, StoreError> {
    let record = read_metadata::<HeadRecord>(store, HEAD_KEY)?;
    Ok(record.map_or(0, |record| record.state.header.height))
}

/// Makes `record` the head of a new `store`, whose state table must hold exactly its entries.
pub(crate) fn write_restored_head(
    genesis: &Genesis,
    store: &dyn Store,
    record: &HeadRecord,
) -> Result<(), StoreError> {
    let (header, mut batch) = (&record.state.header, WriteBatch::new());
    batch.put(
        Table::Metadata,
        OWNER_KEY,
        encode(&(*genesis.id(), header.chain)),
    );
    batch.put(Table::Metadata, HEAD_KEY, encode(record));
    let configurations = Vec::from_iter(genesis.list_configurations());
    batch.put(Table::Metadata, CONFIGURATIONS_KEY, encode(&configurations));
    put_state_label(&mut batch, header);
    store.write(batch, Durability::Synced)
}

impl FinalizedChain {
    pub(crate) fn lock_participation(&self) -> impl std::ops::DerefMut<Target = Participation> {
        self.0.participation.lock()
    }

    pub(crate) fn configurations(&self) -> &ConfigurationState {
        &self.0.configurations
    }

    /// Loads the chain from `store`, and writes block 0 to an empty one.
    ///
    /// Only a new node generates a benchmark's genesis checkpoint. One that lost its disk downloads
    /// the whole state, as it must in production.
    pub(crate) fn open(
        genesis: &Genesis,
        chain: ChainId,
        store: Arc<dyn Store>,
        history: Arc<History>,
        is_new_node: bool,
    ) -> Result<Self, NodeError> {
        let owner = (*genesis.id(), chain);
        let ExecutedBlock {
            block,
            state,
            writes,
        } = create_genesis_block(genesis, chain);
        match read_metadata::<(Digest, ChainId)>(&*store, OWNER_KEY)? {
            Some(stored_owner) if stored_owner == owner => {}
            Some(_) => return Err(NodeError::ForeignStore { chain }),
            None => {
                let certificate = None;
                let mut batch = WriteBatch::new();
                let mut entries = list_checkpoint_entries(genesis, chain).peekable();
                let has_checkpoint = entries.peek().is_some();
                match entries.peek() {
                    // An interrupted start, or the benchmark, has loaded them.
                    Some((key, _)) if is_new_node && store.get(Table::State, key)?.is_some() => {}
                    Some(_) if is_new_node => store.ingest(Table::State, &mut entries)?,
                    Some(_) => batch.put(Table::Metadata, INSTALLING_KEY, encode(&())),
                    None => {}
                }
                // Otherwise the state table may hold entries that the metadata has lost.
                let is_generated = has_checkpoint
                    && is_new_node
                    && store.get(Table::Metadata, HEAD_KEY)?.is_none();
                if is_generated
                    || store
                        .get_last_entry(Table::State, (Unbounded, Unbounded))?
                        .is_none()
                {
                    put_state_label(&mut batch, &state.header);
                }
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
        history.raise_head(&record.state.header);
        migrate_archive(&*store, std::slice::from_ref(&history))?;
        let label = store.get(Table::Metadata, STATE_LABEL_KEY)?;
        let has_label = label == Some(encode(&record.state.header.compute_digest()));
        let has_state = store.get(Table::Metadata, INSTALLING_KEY)?.is_none();
        if has_state && has_label {
            let height = record.state.header.height;
            tracing::info!(height, "the state matches its head, as its label shows");
        }
        let failure = Arc::default();
        Ok(Self(Arc::new(Shared {
            genesis_block: Arc::new(block),
            head: Watch::new(Head::new(record, &*store, &failure)),
            history,
            write_lock: Mutex::default(),
            has_state: AtomicBool::new(has_state),
            doubts: Watch::new(Doubts {
                needs_verification: has_state && !has_label,
                divergence: None,
            }),
            phase: Watch::new(Phase::CatchingUp),
            view: AtomicU64::new(0),
            received_seal: Mutex::default(),
            configurations: ConfigurationState::default(),
            participation: Mutex::default(),
            min_served_view: AtomicU64::new(u64::MAX),
            start_view: AtomicU64::new(0),
            store,
            failure,
        })))
    }

    pub fn head(&self) -> Arc<Head> {
        self.0.head.read(Arc::clone)
    }

    /// Returns the head once its height is at least `height`.
    pub async fn wait_for_height(&self, height: u64) -> Arc<Head> {
        let select_head = |head: &Arc<Head>| (head.height() >= height).then(|| head.clone());
        self.0.head.wait_for(select_head).await
    }

    pub fn phase(&self) -> Phase {
        self.0.phase.read(|phase| *phase)
    }

    /// Returns the newest consensus view that the node knows, and the index of its leader.
    pub fn view(&self) -> (u64, u8) {
        let context = self.0.head.read(|head| head.state.header.context);
        let view = self.0.view.load(Ordering::Relaxed).max(context.view + 1);
        (view, get_leader_index(context.committee_version, view))
    }

    pub(crate) fn raise_view(&self, view: u64) {
        self.0.view.fetch_max(view, Ordering::Relaxed);
    }

    /// No block above `view` may have been final when the node started.
    pub(crate) fn lower_min_served_view(&self, view: u64) {
        self.0.min_served_view.fetch_min(view, Ordering::Relaxed);
    }

    pub(crate) fn raise_start_view(&self, view: u64) {
        self.0.start_view.fetch_max(view, Ordering::Relaxed);
    }

    /// Rule LOG-5: whether the head includes every block that was final when the node started.
    pub(crate) fn has_recovered_head(&self) -> bool {
        let head_view = self.0.head.read(|head| head.state.header.context.view);
        head_view >= self.0.min_served_view.load(Ordering::Relaxed)
    }

    /// The phase that clients see. A restarted node votes at once, but counts as catching up until
    /// [`Self::has_recovered_head`], and until it has passed its start bound. Before that it is no part
    /// of a block's quorum, so the next restart could stall the chain.
    pub(crate) fn reported_phase(&self) -> Phase {
        let is_barred = self.view().0 <= self.0.start_view.load(Ordering::Relaxed);
        match self.phase() {
            Phase::Voting if !self.has_recovered_head() || is_barred => Phase::CatchingUp,
            phase => phase,
        }
    }

    /// Whether the node may answer clients.
    pub fn is_caught_up(&self) -> bool {
        self.reported_phase() == Phase::Voting
    }

    pub(crate) fn genesis_block(&self) -> Arc<Block> {
        self.0.genesis_block.clone()
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        let height = self.head().height();
        tracing::info!(?phase, height, "entered a phase");
        self.0.phase.update(|current| *current = phase);
    }

    /// For reads only. Writes go through [`Self::write_chain`].
    pub(crate) fn store(&self) -> &dyn Store {
        &*self.0.store
    }

    pub(crate) fn has_state(&self) -> bool {
        self.0.has_state.load(Ordering::SeqCst)
    }

    pub(crate) async fn wait_for_failure(&self) -> StoreError {
        self.0.failure.0.wait_for(Option::clone).await
    }
}
