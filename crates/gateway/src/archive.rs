//! The gateway's copy of all chains, and what it derives from them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_api::ChainTip;
use shardnote_protocol::block::{Block, Body};
use shardnote_protocol::certificate::{Certified, Segment};
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::committee_tracker::{CommitteeTracker, KnownChange};
use shardnote_protocol::encoding::encode;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::header::Header;
use shardnote_protocol::network::Network;
use shardnote_protocol::settlement::Leaf;
use shardnote_protocol::tree::Frontier;
use shardnote_store::archive::{ArchiveReader, prune_next_range, put_segment, read_metadata};
use shardnote_store::{
    Durability, FjallStore, Store, StoreError, Table, WriteBatch, quarantine_store,
};
use tokio::sync::watch;

use crate::GatewayError;

/// The keys of the gateway's own records in [`Table::Metadata`].
#[derive(BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum MetadataKey {
    NetworkId,
    ChainState(ChainId),
    KeyChanges = 3,
}

/// One chain after its newest archived block.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    /// `None` until block 1 arrives.
    pub header: Option<Header>,
    /// The local tree of a shard, or the receipt tree of the root.
    pub frontier: Frontier,
    /// The number of transactions of a shard.
    pub transaction_count: u64,
    /// The number of batches in which the root refunded the receipts of at least one shard.
    pub refunded_batch_count: u64,
}

impl ChainState {
    pub fn height(&self) -> u64 {
        self.header.as_ref().map_or(0, |header| header.height)
    }

    fn append_leaf(&mut self, leaf: Leaf) {
        self.frontier
            .append(leaf.compute_hash(), |_, _| {})
            .expect("a committee finalizes no leaf that overflows its tree");
    }
}

/// Verified blocks without gaps from height 1, for every followed chain.
pub struct Archive {
    pub genesis: Arc<Genesis>,
    /// Verifies the blocks that enter the archive.
    pub committees: CommitteeTracker,
    /// Keeps an older list of key changes from overwriting a newer one.
    key_change_lock: Mutex<()>,
    store: FjallStore,
    states: BTreeMap<ChainId, watch::Sender<Arc<ChainState>>>,
}

impl Archive {
    /// Opens the archive. A corrupt one is renamed, and the gateway then downloads all blocks again.
    pub fn open(
        data_directory: &Path,
        network: &Network,
        chains: &[ChainId],
    ) -> Result<Self, GatewayError> {
        let directory = data_directory.join("archive");
        let result = Self::load_archive(&directory, network, chains);
        let Err(GatewayError::Store(StoreError::Corrupt { detail })) = result else {
            return result;
        };
        let path = directory.clone();
        tracing::error!(
            detail,
            ?path,
            "the archive is corrupt; moving it aside and starting from height 1"
        );
        quarantine_store(&directory).map_err(|source| GatewayError::File { path, source })?;
        Self::load_archive(&directory, network, chains)
    }

    fn load_archive(
        directory: &Path,
        network: &Network,
        chains: &[ChainId],
    ) -> Result<Self, GatewayError> {
        let store = FjallStore::open(directory)?;
        let genesis = network.genesis.clone();
        let network_id = *genesis.id();
        match read_metadata::<NetworkId>(&store, &encode(&MetadataKey::NetworkId))? {
            Some(stored_id) if stored_id != network_id => {
                return Err(GatewayError::WrongNetwork {
                    stored_id,
                    network_id,
                });
            }
            Some(_) => {}
            None => {
                let mut batch = WriteBatch::new();
                put_metadata(&mut batch, MetadataKey::NetworkId, &network_id);
                store.write(batch, Durability::Synced)?;
            }
        }
        let mut states = BTreeMap::new();
        for &chain in chains {
            let state = read_metadata(&store, &encode(&MetadataKey::ChainState(chain)))?
                .unwrap_or_default();
            states.insert(chain, watch::Sender::new(Arc::new(state)));
        }
        let committees = CommitteeTracker::new(genesis.clone(), &network.key_changes);
        let stored = read_metadata::<Vec<KnownChange>>(&store, &encode(&MetadataKey::KeyChanges))?;
        committees.restore_changes(&stored.unwrap_or_default());
        Ok(Self {
            genesis,
            committees,
            key_change_lock: Mutex::new(()),
            store,
            states,
        })
    }

    /// Stores the key changes that `self.committees` has learned.
    pub fn save_key_changes(&self) -> Result<(), StoreError> {
        let _guard = self.key_change_lock.lock();
        let Some(changes) = self.committees.take_update() else {
            return Ok(());
        };
        let mut batch = WriteBatch::new();
        put_metadata(&mut batch, MetadataKey::KeyChanges, &changes);
        self.store.write(batch, Durability::Synced)
    }

    /// Returns the followed chains: the root, then zones, then shards.
    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> {
        self.states.keys().copied()
    }

    pub fn is_followed(&self, chain: ChainId) -> bool {
        self.states.contains_key(&chain)
    }

    /// Returns the reader of the blocks of `chain`.
    pub fn get_reader(&self, chain: ChainId) -> ArchiveReader<'_> {
        ArchiveReader::new(&self.store, chain)
    }

    /// Returns the state of `chain`, which must be followed.
    pub fn get_state(&self, chain: ChainId) -> Arc<ChainState> {
        self.states[&chain].borrow().clone()
    }

    /// Returns the newest block of `chain`, which must be followed.
    pub fn get_tip(&self, chain: ChainId) -> ChainTip {
        let state = self.get_state(chain);
        let timestamp_ms = state
            .header
            .as_ref()
            .map_or(self.genesis.timestamp_ms, |header| {
                header.context.timestamp_ms
            });
        ChainTip {
            chain,
            height: state.height(),
            timestamp_ms,
        }
    }

    /// Returns once the archive holds the block at `height` of `chain`, which must be followed.
    pub async fn wait_for_height(&self, chain: ChainId, height: u64) {
        // The wait cannot fail, because `self` owns the sender.
        drop(
            self.states[&chain]
                .subscribe()
                .wait_for(|state| state.height() >= height)
                .await,
        );
    }

    /// Appends the segment that follows the newest block of `chain`. Each chain has one writer.
    ///
    /// The write is not synced: after a power loss the gateway downloads the lost suffix again.
    pub fn append_segment(
        &self,
        chain: ChainId,
        segment: &Certified<Segment<Block>>,
    ) -> Result<(), StoreError> {
        let mut state = ChainState::clone(&self.get_state(chain));
        let mut batch = WriteBatch::new();
        put_segment(&mut batch, segment);
        for block in &segment.blocks {
            self.apply_block(&mut state, block);
        }
        put_metadata(&mut batch, MetadataKey::ChainState(chain), &state);
        self.store.write(batch, Durability::Buffered)?;
        self.states[&chain].send_replace(Arc::new(state));
        Ok(())
    }

    /// Prunes the next range of old blocks of `chain`, and returns whether there was one.
    pub fn prune_next_range(&self, chain: ChainId) -> Result<bool, StoreError> {
        match &self.get_state(chain).header {
            Some(head) => prune_next_range(&self.store, &self.genesis, head),
            None => Ok(false),
        }
    }

    /// Costs about 2 Poseidon hashes for each batch, and none for an output.
    fn apply_block(&self, state: &mut ChainState, block: &Block) {
        state.header = Some(block.header.clone());
        state.transaction_count += block.body.transactions().len() as u64;
        if let Some(batch_header) = block.header.batch_header() {
            state.append_leaf(batch_header.local_leaf());
        }
        if let Body::Root(body) = &block.body
            && !body.decisions.is_empty()
        {
            for decision in &body.decisions {
                state.append_leaf(decision.leaf());
                let is_accepted = self
                    .genesis
                    .list_shards()
                    .all(|shard| decision.accept_mask.accepts(shard));
                state.refunded_batch_count += u64::from(!is_accepted);
            }
        }
    }
}

fn put_metadata(batch: &mut WriteBatch, key: MetadataKey, value: &impl BorshSerialize) {
    batch.put(Table::Metadata, encode(&key), encode(value));
}
