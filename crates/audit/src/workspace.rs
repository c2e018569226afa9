//! The audit's state on disk. One batch holds all effects of a block, so a killed audit resumes after it.
//!
//! | Table | Key | Value |
//! |---|---|---|
//! | `State` | chain, the ledger's key | the ledger's value |
//! | `Headers` | `d`, chain, height | the digests of all citations of that executed block |
//! | `Headers` | `c`, citing chain, cited chain, citing height, index | a [`PendingCitation`] |
//! | `Metadata` | `audit_chain`, chain | a [`VerifiedChain`] |
//! | `Metadata` | `audit_scope` | the network id and the selected shards |
//! | `Metadata` | `audit_key_changes` | what the committee tracker has learned |
//! | `Metadata` | `audit_configurations` | the configurations that the executed root blocks record |

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_ledger::{ChainState, Citation, ReadError, StateReader, StateWrites};
use shardnote_protocol::{
    chain::{ChainId, NetworkId, ShardId},
    committee_tracker::KnownChange,
    configuration::Configuration,
    digest::Digest,
    encoding::{decode, encode},
};
use shardnote_store::{Durability, Entry, Store, StoreError, Table, WriteBatch};

use crate::{AppliedRecord, AuditError};

const CHAIN_KEY_PREFIX: &[u8] = b"audit_chain";
const SCOPE_KEY: &[u8] = b"audit_scope";
const KEY_CHANGES_KEY: &[u8] = b"audit_key_changes";
const CONFIGURATIONS_KEY: &[u8] = b"audit_configurations";

pub(crate) struct Workspace<'a>(pub &'a dyn Store);

/// The valid prefix of one chain.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct VerifiedChain {
    /// The state after the last valid block.
    pub state: ChainState,
    pub transaction_count: u64,
    pub pruned_block_count: u64,
    pub recovery_records: Vec<AppliedRecord>,
}

/// A citation that has not been compared with the cited block yet.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingCitation {
    pub chain: ChainId,
    pub height: u64,
    pub digest: Digest,
    /// The chain whose committee has certified the claim.
    pub claiming_chain: ChainId,
    /// The height of the block that holds the citation.
    pub citing_height: u64,
}

/// The entries of one chain after its last executed block.
pub(crate) struct ChainEntries<'a> {
    store: &'a dyn Store,
    chain: ChainId,
}

impl Workspace<'_> {
    /// Records the scope in a new store, and refuses a store with another one.
    pub fn bind_scope(&self, network_id: NetworkId, shards: &[ShardId]) -> Result<(), AuditError> {
        let mut shards = shards.to_vec();
        shards.sort_unstable();
        shards.dedup();
        match self.read_value::<(NetworkId, Vec<ShardId>)>(SCOPE_KEY)? {
            Some((stored_id, _)) if stored_id != network_id => {
                Err(AuditError::OtherNetwork { stored_id })
            }
            Some((_, stored)) if stored != shards => Err(AuditError::OtherShards {
                stored_shards: stored.iter().map(|shard| shard.0).collect(),
            }),
            Some(_) => Ok(()),
            None => Ok(self.write_value(SCOPE_KEY, &(network_id, shards))?),
        }
    }

    pub fn read_key_changes(&self) -> Result<Vec<KnownChange>, StoreError> {
        Ok(self.read_value(KEY_CHANGES_KEY)?.unwrap_or_default())
    }

    pub fn save_key_changes(&self, changes: &[KnownChange]) -> Result<(), StoreError> {
        self.write_value(KEY_CHANGES_KEY, &changes)
    }

    pub fn read_configurations(&self) -> Result<Vec<Configuration>, StoreError> {
        Ok(self.read_value(CONFIGURATIONS_KEY)?.unwrap_or_default())
    }

    pub fn save_configurations(&self, configurations: &[&Configuration]) -> Result<(), StoreError> {
        self.write_value(CONFIGURATIONS_KEY, &configurations)
    }

    pub fn read_chain(&self, chain: ChainId) -> Result<Option<VerifiedChain>, StoreError> {
        self.read_value(&build_chain_key(chain))
    }

    /// Deletes the progress of all chains. If it is interrupted, [`Self::read_chain`] finds no chain,
    /// and the caller must repeat it.
    pub fn delete_chains(&self) -> Result<(), StoreError> {
        let mut batch = WriteBatch::new();
        for entry in self.0.iterate_table(Table::Metadata) {
            let (key, _) = entry?;
            if key.starts_with(CHAIN_KEY_PREFIX) {
                batch.delete(Table::Metadata, key);
            }
        }
        self.0.write(batch, Durability::Synced)?;
        self.0.clear_table(Table::State)?;
        self.0.clear_table(Table::Headers)
    }

    pub fn get_entries(&self, chain: ChainId) -> ChainEntries<'_> {
        ChainEntries {
            store: self.0,
            chain,
        }
    }

    /// Loads opening entries, whose keys ascend.
    pub fn load_entries(
        &self,
        chain: ChainId,
        entries: impl Iterator<Item = Entry>,
    ) -> Result<(), StoreError> {
        let mut entries = entries.map(|(key, value)| (build_entry_key(chain, &key), value));
        self.0.ingest(Table::State, &mut entries)
    }

    /// Saves `verified` with the `writes` and the `citations` of its last block.
    pub fn save_block(
        &self,
        verified: &VerifiedChain,
        writes: &StateWrites,
        citations: &[PendingCitation],
    ) -> Result<(), StoreError> {
        let header = &verified.state.header;
        let (chain, height) = (header.chain, header.height);
        let mut batch = WriteBatch::new();
        for (key, value) in writes {
            let key = build_entry_key(chain, key);
            match value {
                Some(value) => batch.put(Table::State, key, value.clone()),
                None => batch.delete(Table::State, key),
            }
        }
        let own_citations = [
            Some(Citation::from_header(header)),
            Citation::from_summary(header),
            header.batch_header().as_ref().map(Citation::from_batch),
        ];
        let digests = (own_citations.into_iter().flatten()).flat_map(|citation| citation.digest.0);
        let digests_key = build_digests_key(chain, height);
        batch.put(Table::Headers, digests_key, Vec::from_iter(digests));
        for (citation, index) in citations.iter().zip(0_u32..) {
            let mut key = build_queue_key(chain, citation.chain, height);
            key.extend(index.to_be_bytes());
            batch.put(Table::Headers, key, encode(citation));
        }
        batch.put(Table::Metadata, build_chain_key(chain), encode(verified));
        self.0.write(batch, Durability::Buffered)
    }

    fn read_value<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>, StoreError> {
        let bytes = self.0.get(Table::Metadata, key)?;
        bytes.as_deref().map(decode_value).transpose()
    }

    fn write_value(&self, key: &[u8], value: &impl BorshSerialize) -> Result<(), StoreError> {
        let mut batch = WriteBatch::new();
        batch.put(Table::Metadata, key, encode(value));
        self.0.write(batch, Durability::Buffered)
    }
}

impl StateReader for ChainEntries<'_> {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        (self.store)
            .get(Table::State, &build_entry_key(self.chain, key))
            .map_err(|error| ReadError(error.to_string()))
    }
}

pub(crate) fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, StoreError> {
    decode(bytes).map_err(|error| StoreError::Corrupt {
        detail: error.to_string(),
    })
}

pub(crate) fn build_digests_key(chain: ChainId, height: u64) -> Vec<u8> {
    [&b"d"[..], &encode_chain(chain), &height.to_be_bytes()].concat()
}

/// Returns the prefix of the citations of `cited_chain` in the block at `height` of `chain`.
pub(crate) fn build_queue_key(chain: ChainId, cited_chain: ChainId, height: u64) -> Vec<u8> {
    let chains = [chain, cited_chain].map(encode_chain).concat();
    [&b"c"[..], &chains, &height.to_be_bytes()].concat()
}

fn build_chain_key(chain: ChainId) -> Vec<u8> {
    [CHAIN_KEY_PREFIX, &encode_chain(chain)].concat()
}

fn build_entry_key(chain: ChainId, key: &[u8]) -> Vec<u8> {
    [&encode_chain(chain), key].concat()
}

fn encode_chain(chain: ChainId) -> [u8; 2] {
    match chain {
        ChainId::Root => [b'r', 0],
        ChainId::Zone(zone) => [b'z', zone.0],
        ChainId::Shard(shard) => [b's', shard.0],
    }
}
