//! The gateway's copy of all chains, and what it derives from them.
//!
//! The blocks are in one [`History`] for each chain. A small store beside them holds each chain's
//! state and the known key changes and configurations, all of which the nodes can supply again.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_api::ChainTip;
use shardnote_history::{History, HistoryOptions, migrate_archive};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{CertificateVerifier, Segment};
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::chain_map::ChainMap;
use shardnote_protocol::committee_tracker::{CommitteeTracker, KnownChange};
use shardnote_protocol::configuration::Configuration;
use shardnote_protocol::encoding::encode;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::header::Header;
use shardnote_protocol::network::Network;
use shardnote_protocol::settlement::Decision;
use shardnote_protocol::tree::{Frontier, Group, GroupId};
use shardnote_store::{
    Durability, FjallStore, Store, StoreError, StoreReader, Table, WriteBatch, check_files,
    move_abandoned_files, quarantine_store, read_metadata,
};

use crate::{GatewayConfig, GatewayError, GatewayRole};

pub const STORE_DIRECTORY: &str = "archive";
const HISTORY_DIRECTORY: &str = "history";
pub const TABLE_DIRECTORY: &str = "tables";
/// The file in which a sync process names the last recovery record of the root.
pub const ROOT_RECORD_FILE: &str = "root-record";
pub const TREE_DIRECTORY: &str = "trees";

/// The keys of the gateway's own records in [`Table::Metadata`].
#[derive(BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum MetadataKey {
    NetworkId,
    ChainState(ChainId),
    KeyChanges = 3,
    Configurations,
}

/// One chain after its newest verified block.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    /// `None` until the first block or checkpoint arrives.
    pub header: Option<Header>,
    /// The local tree of a shard, or the receipt tree of the root.
    pub frontier: Frontier,
    /// The number of transactions of a shard, without those that a checkpoint has skipped.
    pub transaction_count: u64,
    /// Likewise, the number of batches in which the root refunded the receipts of at least one shard.
    pub refunded_batch_count: u64,
}

impl ChainState {
    pub fn height(&self) -> u64 {
        self.header.as_ref().map_or(0, |header| header.height)
    }
}

struct FollowedChain {
    state: Mutex<Arc<ChainState>>,
    history: Arc<History>,
    /// The newest readable block of `history` at the start. It is ahead of a lost state.
    stored_header: Option<Header>,
}

/// Verified blocks of every followed chain. Heights below the newest one may be missing for a while.
pub struct Archive {
    pub genesis: Arc<Genesis>,
    /// Verifies the blocks that enter the archive.
    pub committees: CommitteeTracker,
    /// Keeps an older list of key changes from overwriting a newer one.
    key_change_lock: Mutex<()>,
    /// The number of the newest configuration in `store`.
    saved_configuration_number: Mutex<u64>,
    history_directory: PathBuf,
    history_options: HistoryOptions,
    /// Its lock also keeps other processes out of the histories.
    store: FjallStore,
    chains: ChainMap<FollowedChain>,
}

impl Archive {
    /// Opens the archive. A corrupt store is renamed, which affects no block.
    pub fn open(config: &GatewayConfig, network: &Network) -> Result<Self, GatewayError> {
        let result = Self::load_archive(config, network);
        let Err(GatewayError::Store(StoreError::Corrupt { detail })) = result else {
            return result;
        };
        Self::replace_store(config, &detail)?;
        Self::load_archive(config, network)
    }

    /// Moves the corrupt store aside, so that the next start takes each chain's state from the nodes.
    pub fn replace_store(config: &GatewayConfig, detail: &str) -> Result<(), GatewayError> {
        let path = config.data_directory.join(STORE_DIRECTORY);
        tracing::error!(
            detail,
            ?path,
            "the store of chain states is corrupt; moving it aside"
        );
        quarantine_store(&path).map_err(|source| GatewayError::File { path, source })
    }

    /// Rule RESTART-2: moves the blocks of `chain` aside, with all that the gateway derives from blocks.
    pub async fn remove_abandoned_branch(
        config: &GatewayConfig,
        chain: ChainId,
    ) -> Result<(), GatewayError> {
        // Without an archive, only the tables of a sync process depend on a branch, and on the root's alone.
        if !config.role.has_archive() && (config.role, chain) != (GatewayRole::Sync, ChainId::Root)
        {
            return Ok(());
        }
        let path = config.data_directory.clone();
        // A task of the stopped gateway may still hold the archive.
        while let Err(StoreError::Locked) = check_files(&path.join(STORE_DIRECTORY)) {
            tokio::time::sleep(crate::RESTART_DELAY).await;
        }
        let history = format!("{HISTORY_DIRECTORY}/{chain}");
        let names = [
            TABLE_DIRECTORY,
            ROOT_RECORD_FILE,
            TREE_DIRECTORY,
            &history,
            STORE_DIRECTORY,
        ];
        let result = move_abandoned_files(&path, &names);
        let destination = result.map_err(|source| GatewayError::File { path, source })?;
        tracing::warn!(?destination, "moved the abandoned branch aside");
        Ok(())
    }

    fn load_archive(config: &GatewayConfig, network: &Network) -> Result<Self, GatewayError> {
        let genesis = network.genesis.clone();
        let store = FjallStore::open(&config.data_directory.join(STORE_DIRECTORY))?;
        // A damaged file that no lookup reads would still fail every compaction.
        store
            .iterate_table(Table::Metadata)
            .try_for_each(|entry| entry.map(drop))?;
        let network_id = *genesis.id();
        match read_metadata::<NetworkId>(&store, &encode(&MetadataKey::NetworkId))? {
            Some(stored_id) if stored_id != network_id => {
                return Err(GatewayError::WrongNetwork {
                    stored_id,
                    network_id,
                });
            }
            Some(_) => {}
            None => write_metadata(
                &store,
                MetadataKey::NetworkId,
                &network_id,
                Durability::Synced,
            )?,
        }
        let stored =
            read_metadata::<Vec<Configuration>>(&store, &encode(&MetadataKey::Configurations))?;
        if let Err(error) = genesis.restore_configurations(stored.iter().flatten()) {
            tracing::error!(%error, "the archive contradicts the configurations of the network file");
        }
        let followed_chains = config.list_followed_chains(&genesis)?;
        let committees = CommitteeTracker::new(genesis.clone(), &network.key_changes);
        let stored = read_metadata::<Vec<KnownChange>>(&store, &encode(&MetadataKey::KeyChanges))?;
        committees.restore_changes(&stored.unwrap_or_default());
        let archive = Self {
            genesis,
            committees,
            key_change_lock: Mutex::new(()),
            saved_configuration_number: Mutex::new(0),
            history_directory: config.data_directory.join(HISTORY_DIRECTORY),
            history_options: HistoryOptions {
                keep_whole_blocks: config.keep_whole_blocks,
                ..HistoryOptions::new(config.range_height_count)
            },
            store,
            chains: ChainMap::default(),
        };
        // With a cold page cache, each history waits for one read of each of its log files.
        std::thread::scope(|scope| {
            let archive = &archive;
            let add_chain = |&chain| scope.spawn(move || archive.add_chain(chain));
            (Vec::from_iter(followed_chains.iter().map(add_chain)).into_iter())
                .try_for_each(|thread| thread.join().expect("opening a history does not panic"))
        })?;
        let mut histories = Vec::new();
        for chain in archive.genesis.list_chains() {
            if followed_chains.contains(&chain) {
                histories.push(archive.get_history(chain).clone());
            } else if archive.read_state(chain)?.header.is_some() {
                // A chain that was followed earlier may have blocks to migrate.
                histories.push(archive.open_chain(chain)?.history);
            }
        }
        migrate_archive(&archive.store, &histories)?;
        Ok(archive)
    }

    fn read_state(&self, chain: ChainId) -> Result<ChainState, StoreError> {
        let key = encode(&MetadataKey::ChainState(chain));
        Ok(read_metadata(&self.store, &key)?.unwrap_or_default())
    }

    fn open_chain(&self, chain: ChainId) -> Result<FollowedChain, GatewayError> {
        let (state, genesis) = (self.read_state(chain)?, self.genesis.clone());
        let directory = self.history_directory.join(chain.to_string());
        let history = History::open_directory(directory, genesis, chain, self.history_options)?;
        (state.header.iter()).for_each(|header| history.raise_head(header));
        Ok(FollowedChain {
            state: Mutex::new(Arc::new(state)),
            stored_header: history.head(),
            history,
        })
    }

    /// Opens the files of a `chain` that is not followed yet, and follows it.
    pub fn add_chain(&self, chain: ChainId) -> Result<(), GatewayError> {
        let followed = self.open_chain(chain)?;
        (followed.stored_header.iter()).for_each(|header| self.committees.observe_tip(header));
        self.chains.get_or_insert_with(chain, || followed);
        Ok(())
    }

    /// Stores the configurations that `self.genesis` has learned.
    fn save_configurations(&self) -> Result<(), StoreError> {
        let mut saved_number = self
            .saved_configuration_number
            .lock()
            .expect("no update panics");
        let number = self.genesis.newest_stamp().number;
        if *saved_number < number {
            let configurations = Vec::from_iter(self.genesis.list_configurations());
            let key = MetadataKey::Configurations;
            write_metadata(&self.store, key, &configurations, Durability::Synced)?;
            *saved_number = number;
        }
        Ok(())
    }

    /// Stores the key changes that `self.committees` has learned.
    pub fn save_key_changes(&self) -> Result<(), StoreError> {
        let _guard = self.key_change_lock.lock();
        let Some(changes) = self.committees.take_update() else {
            return Ok(());
        };
        write_metadata(
            &self.store,
            MetadataKey::KeyChanges,
            &changes,
            Durability::Synced,
        )
    }

    /// Returns the followed chains: the root, then zones, then shards.
    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> {
        self.chains.keys()
    }

    /// Returns the blocks of `chain`, which must be followed.
    pub fn get_history(&self, chain: ChainId) -> &Arc<History> {
        &self.chains[&chain].history
    }

    /// Returns the state of `chain`, which must be followed.
    pub fn get_state(&self, chain: ChainId) -> Arc<ChainState> {
        self.chains[&chain]
            .state
            .lock()
            .expect("no update panics")
            .clone()
    }

    /// Returns the newest header that the archive holds of `chain`, which must be followed. After a loss
    /// of the store it is ahead of the state.
    pub fn get_newest_header(&self, chain: ChainId) -> Option<Header> {
        let state = self.get_state(chain);
        let headers = state
            .header
            .iter()
            .chain(&self.chains[&chain].stored_header);
        headers.max_by_key(|header| header.height).cloned()
    }

    /// Returns the block of [`Self::get_newest_header`] of each chain.
    pub fn list_stored_tips(&self) -> Vec<ChainTip> {
        (self.list_chains().map(|chain| self.get_stored_tip(chain))).collect()
    }

    fn get_stored_tip(&self, chain: ChainId) -> ChainTip {
        let header = self.get_newest_header(chain);
        let (height, timestamp_ms) = header.map_or((0, self.genesis.timestamp_ms), |header| {
            (header.height, header.context.timestamp_ms)
        });
        ChainTip {
            chain,
            height,
            timestamp_ms,
            claimed_height: self.get_history(chain).get_claimed_height().ok(),
        }
    }

    /// Stores a verified segment that starts at or before the block after the state of `chain`, and
    /// passes each tree group that its new blocks complete to `on_group`. Each chain has one writer.
    ///
    /// The write is durable only after [`Self::sync_files`]. The gateway downloads lost blocks again.
    /// It costs about 2 Poseidon hashes for each batch, and none for an output.
    pub fn append_segment(
        &self,
        chain: ChainId,
        segment: &Segment<Block>,
        mut on_group: impl FnMut(GroupId, Group),
    ) -> Result<(), StoreError> {
        self.get_history(chain)
            .append_segments(std::slice::from_ref(segment))?;
        let mut state = ChainState::clone(&self.get_state(chain));
        let height = state.height();
        for block in (segment.blocks.iter()).filter(|block| block.header.height > height) {
            let decisions = block.body.decisions();
            let local_leaf = block.header.batch_header().map(|batch| batch.local_leaf());
            for leaf in decisions.iter().map(Decision::leaf).chain(local_leaf) {
                (state.frontier.append(leaf.compute_hash(), &mut on_group))
                    .expect("a committee finalizes no leaf that overflows its tree");
            }
            let statuses = block
                .body
                .root_contents()
                .map_or(&[][..], |root| root.shards);
            // Rule GROW-2: nobody can pay a pending shard.
            let is_refunded = |decision: &&Decision| {
                (statuses
                    .iter()
                    .filter(|status| !self.genesis.is_pending(status)))
                .any(|status| !decision.accept_mask.accepts(status.shard))
            };
            state.refunded_batch_count += decisions.iter().filter(is_refunded).count() as u64;
            state.transaction_count += block.body.transactions().len() as u64;
            state.header = Some(block.header.clone());
        }
        self.publish_state(chain, state)
    }

    /// Makes all blocks durable, and then all states. It blocks.
    pub fn sync_files(&self) -> Result<(), StoreError> {
        (self.list_chains()).try_for_each(|chain| self.get_history(chain).sync())?;
        self.store.write(WriteBatch::new(), Durability::Synced)
    }

    /// Continues `chain` from a verified `header` and its tree. The blocks up to it become a gap.
    pub fn install_checkpoint(&self, header: Header, frontier: Frontier) -> Result<(), StoreError> {
        let chain = header.chain;
        self.get_history(chain).raise_head(&header);
        let mut state = ChainState::clone(&self.get_state(chain));
        (state.header, state.frontier) = (Some(header), frontier);
        self.publish_state(chain, state)
    }

    fn publish_state(&self, chain: ChainId, state: ChainState) -> Result<(), StoreError> {
        self.save_key_changes()?;
        if chain == ChainId::Root {
            self.save_configurations()?;
        }
        write_metadata(
            &self.store,
            MetadataKey::ChainState(chain),
            &state,
            Durability::Buffered,
        )?;
        *self.chains[&chain].state.lock().expect("no update panics") = Arc::new(state);
        Ok(())
    }
}

fn write_metadata(
    store: &FjallStore,
    key: MetadataKey,
    value: &impl BorshSerialize,
    durability: Durability,
) -> Result<(), StoreError> {
    let mut batch = WriteBatch::new();
    batch.put(Table::Metadata, encode(&key), encode(value));
    store.write(batch, durability)
}
