//! Finds a recent transaction of a shard by its first nullifier.

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::{Arc, Mutex, OnceLock};

use quick_cache::sync::Cache;
use shardnote_api::ApiError;
use shardnote_protocol::block::Block;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::transaction::Effects;
use shardnote_protocol::tree::{BatchTree, MerklePath};

use crate::archive::Archive;
use crate::reads::require_record;

/// For how many anchor windows after its anchor a transaction can be followed.
const INDEXED_WINDOW_COUNT: u64 = 2;
const CACHED_BLOCK_COUNT: usize = 4;

/// A cache over the archive for one shard, filled by lookups.
pub(super) struct TransactionIndex {
    entries: Mutex<BTreeMap<u64, BlockEntry>>,
    blocks: Cache<u64, Arc<CachedBlock>>,
}

struct BlockEntry {
    timestamp_ms: u64,
    /// A fingerprint of each transaction's first nullifier.
    fingerprints: Vec<u64>,
}

struct CachedBlock {
    block: Block,
    tree: OnceLock<BatchTree>,
}

pub(super) enum Lookup {
    /// The block at `height` holds the transaction, with these paths of its outputs.
    Found {
        height: u64,
        batch_paths: Vec<MerklePath>,
    },
    /// No block up to `height` holds the transaction, but a later one may.
    Pending { height: u64 },
    /// The transaction has expired, conflicts with a saved one, or is older than the index.
    Unknown,
}

impl TransactionIndex {
    pub fn new() -> Self {
        Self {
            entries: Mutex::default(),
            blocks: Cache::new(CACHED_BLOCK_COUNT),
        }
    }

    /// Searches the blocks after `searched_height`. It may block.
    pub fn find_transaction(
        &self,
        archive: &Archive,
        effects: &Effects,
        searched_height: u64,
    ) -> Result<Lookup, ApiError> {
        let chain = ChainId::Shard(effects.shard);
        let tip = archive.get_tip(chain);
        if tip.height <= searched_height {
            return Ok(Lookup::Pending {
                height: searched_height,
            });
        }
        let anchor_ms = match effects.anchor_height {
            0 => archive.genesis.timestamp_ms,
            height => {
                require_record(archive.get_history(chain).read_block(height))?
                    .header
                    .context
                    .timestamp_ms
            }
        };
        let window_ms = archive.genesis.timing.anchor_window_ms;
        let oldest_ms = tip
            .timestamp_ms
            .saturating_sub(INDEXED_WINDOW_COUNT * window_ms);
        // Rule BLOCK-2: after a correction, blocks of any age can be dated after the tip.
        let indexed_times = oldest_ms..=tip.timestamp_ms.saturating_add(window_ms);
        let Some(fingerprint) =
            compute_fingerprint(effects).filter(|_| indexed_times.contains(&anchor_ms))
        else {
            return Ok(Lookup::Unknown);
        };
        let read_block = |height| {
            self.blocks.get_or_insert_with(&height, || {
                let block = require_record(archive.get_history(chain).read_block(height))?;
                Ok::<_, ApiError>(Arc::new(CachedBlock {
                    block,
                    tree: OnceLock::new(),
                }))
            })
        };
        for height in searched_height + 1..=tip.height {
            let mut entries = self.entries.lock().expect("no lookup panics");
            while let Some(entry) = entries
                .first_entry()
                .filter(|entry| !indexed_times.contains(&entry.get().timestamp_ms))
            {
                entry.remove();
            }
            let entry = match entries.entry(height) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(read_block(height)?.build_entry()),
            };
            if entry.timestamp_ms > anchor_ms.saturating_add(window_ms) {
                return Ok(Lookup::Unknown);
            }
            let has_fingerprint = entry.fingerprints.contains(&fingerprint);
            drop(entries);
            if has_fingerprint && let Some(lookup) = read_block(height)?.find_transaction(effects) {
                return Ok(lookup);
            }
        }
        Ok(Lookup::Pending { height: tip.height })
    }
}

impl CachedBlock {
    fn list_effects(&self) -> impl Iterator<Item = &Effects> {
        self.block
            .body
            .transactions()
            .iter()
            .map(|transaction| &transaction.effects)
    }

    fn build_entry(&self) -> BlockEntry {
        BlockEntry {
            timestamp_ms: self.block.header.context.timestamp_ms,
            fingerprints: self
                .list_effects()
                .filter_map(compute_fingerprint)
                .collect(),
        }
    }

    /// Returns `None` if no transaction of the block has the first nullifier of `effects`.
    fn find_transaction(&self, effects: &Effects) -> Option<Lookup> {
        let (index, saved_effects) = self
            .list_effects()
            .enumerate()
            .find(|(_, saved)| saved.nullifiers.first() == effects.nullifiers.first())?;
        if saved_effects != effects {
            return Some(Lookup::Unknown);
        }
        let first_index: usize = self
            .list_effects()
            .take(index)
            .map(|effects| effects.outputs.len())
            .sum();
        let tree = self.tree.get_or_init(|| {
            let outputs = self.list_effects().flat_map(|effects| &effects.outputs);
            BatchTree::new(outputs.map(|output| output.compact.commitment).collect())
        });
        Some(Lookup::Found {
            height: self.block.header.height,
            batch_paths: (first_index..)
                .take(effects.outputs.len())
                .map(|index| tree.get_path(index))
                .collect(),
        })
    }
}

fn compute_fingerprint(effects: &Effects) -> Option<u64> {
    let bytes = effects.nullifiers.first()?.0.to_bytes();
    bytes.first_chunk().copied().map(u64::from_le_bytes)
}
