//! Finds a recent transaction of a shard by its first nullifier.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use shardnote_api::ApiError;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::transaction::Effects;
use shardnote_protocol::tree::MerklePath;

use crate::feed::{FeedBlock, compute_fingerprint};
use crate::ledger::LedgerView;
use crate::queries::require_record;

/// For how many anchor windows after its anchor a transaction can be followed.
const INDEXED_WINDOW_COUNT: u64 = 2;

/// A cache over the ledger for one shard, filled by lookups.
pub(super) struct TransactionIndex {
    entries: Mutex<BTreeMap<u64, BlockEntry>>,
}

struct BlockEntry {
    timestamp_ms: u64,
    /// A fingerprint of each transaction's first nullifier.
    fingerprints: Vec<u64>,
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
        }
    }

    /// Searches the blocks after `searched_height`.
    pub fn find_transaction(
        &self,
        view: LedgerView,
        effects: &Effects,
        searched_height: u64,
    ) -> Result<Lookup, ApiError> {
        let (ledger, chain) = (view.ledger, ChainId::Shard(effects.shard));
        let tip = ledger.get_tip(chain);
        if tip.height <= searched_height {
            return Ok(Lookup::Pending {
                height: searched_height,
            });
        }
        let anchor_ms = match effects.anchor_height {
            0 => ledger.genesis.timestamp_ms,
            height => (view.read_block(chain, height)?.proof.header.context).timestamp_ms,
        };
        let window_ms = ledger.genesis.timing.anchor_window_ms;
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
        let mut entries = self.lock_entries();
        while let Some(entry) = (entries.first_entry())
            .filter(|entry| !indexed_times.contains(&entry.get().timestamp_ms))
        {
            entry.remove();
        }
        for height in searched_height + 1..=tip.height {
            if !entries.contains_key(&height) {
                // A lookup that must not block also takes the lock.
                drop(entries);
                let entry = BlockEntry::new(&*view.read_block(chain, height)?);
                entries = self.lock_entries();
                entries.insert(height, entry);
            }
            let entry = &entries[&height];
            if entry.timestamp_ms > anchor_ms.saturating_add(window_ms) {
                return Ok(Lookup::Unknown);
            }
            if entry.fingerprints.contains(&fingerprint) {
                drop(entries);
                return search_block(view, height, effects);
            }
        }
        Ok(Lookup::Pending { height: tip.height })
    }

    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<u64, BlockEntry>> {
        self.entries.lock().expect("no lookup panics")
    }
}

impl BlockEntry {
    fn new(block: &FeedBlock) -> Self {
        Self {
            timestamp_ms: block.proof.header.context.timestamp_ms,
            fingerprints: (block
                .transactions
                .iter()
                .filter_map(|entry| entry.fingerprint))
            .collect(),
        }
    }
}

/// Searches a block with the fingerprint of `effects`. If it lacks the transaction, it has a conflicting one.
fn search_block(view: LedgerView, height: u64, effects: &Effects) -> Result<Lookup, ApiError> {
    let block = view.read_block(ChainId::Shard(effects.shard), height)?;
    let id = effects.compute_id(view.ledger.genesis.id());
    let Some(index) = block.transactions.iter().position(|entry| entry.id == id) else {
        return Ok(Lookup::Unknown);
    };
    let earlier_entries = block.transactions[..index].iter();
    let first_index: usize = earlier_entries
        .map(|entry| usize::from(entry.output_count))
        .sum();
    let batch = view.read_batch(require_record(block.proof.header.batch_header())?)?;
    let indexes = (first_index..).take(effects.outputs.len());
    let batch_paths = indexes.map(|index| batch.tree().get_path(index)).collect();
    Ok(Lookup::Found {
        height,
        batch_paths,
    })
}
