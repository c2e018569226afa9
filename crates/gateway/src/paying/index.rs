//! Indexes the recent transactions of a shard by their first nullifiers.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::{Mutex, MutexGuard};

use shardnote_api::{ApiError, SpendPrefix};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::transaction::Effects;
use shardnote_protocol::tree::MerklePath;

use crate::feed::{FeedBlock, compute_fingerprint};
use crate::ledger::{Ledger, LedgerView};
use crate::queries::require_record;

/// For how many anchor windows after its anchor a transaction can be followed.
const INDEXED_WINDOW_COUNT: u64 = 2;
/// Rule HEAD-10: a longer list would match an unspent head in over 0.4% of all calls.
const MAX_PREFIX_COUNT: usize = 1 << 16;

type Entries = BTreeMap<u64, BlockEntry>;

/// A cache over the ledger for one shard, filled by lookups.
pub(super) struct TransactionIndex {
    entries: Mutex<Entries>,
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
        let indexed_times = get_indexed_times(ledger, chain);
        let Some(fingerprint) =
            compute_fingerprint(effects).filter(|_| indexed_times.contains(&anchor_ms))
        else {
            return Ok(Lookup::Unknown);
        };
        let mut entries = self.evict_entries(&indexed_times);
        for height in searched_height + 1..=tip.height {
            entries = self.load_entry(entries, view, chain, height)?;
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

    /// Rule HEAD-10: returns the prefixes of the blocks at `heights`, or `None` if one of them is older than
    /// the index, or if they exceed [`MAX_PREFIX_COUNT`]. Only the holder of `load_lock` reads blocks that are
    /// not in memory, and other callers get `None` meanwhile. So a restart causes no burst of such reads.
    pub fn list_spend_prefixes(
        &self,
        ledger: &Ledger,
        chain: ChainId,
        heights: Range<u64>,
        load_lock: &Mutex<()>,
    ) -> Result<Option<Vec<SpendPrefix>>, ApiError> {
        let indexed_times = get_indexed_times(ledger, chain);
        let (mut entries, mut prefixes) = (self.evict_entries(&indexed_times), Vec::new());
        let mut load_guard = None;
        for height in heights {
            let may_block = load_guard.is_some();
            entries =
                match self.load_entry(entries, LedgerView { ledger, may_block }, chain, height) {
                    Err(_) if !may_block => {
                        load_guard = load_lock.try_lock().ok();
                        if load_guard.is_none() {
                            return Ok(None);
                        }
                        let view = ledger.get_blocking_view();
                        self.load_entry(self.lock_entries(), view, chain, height)?
                    }
                    result => result?,
                };
            let entry = &entries[&height];
            if !indexed_times.contains(&entry.timestamp_ms)
                || prefixes.len() + entry.fingerprints.len() > MAX_PREFIX_COUNT
            {
                return Ok(None);
            }
            prefixes.extend(entry.fingerprints.iter().map(|fingerprint| {
                let [first, second, third, ..] = fingerprint.to_le_bytes();
                [first, second, third]
            }));
        }
        Ok(Some(prefixes))
    }

    /// Removes the oldest entries outside `indexed_times`, and keeps the lock.
    fn evict_entries(&self, indexed_times: &RangeInclusive<u64>) -> MutexGuard<'_, Entries> {
        let mut entries = self.lock_entries();
        while let Some(entry) = (entries.first_entry())
            .filter(|entry| !indexed_times.contains(&entry.get().timestamp_ms))
        {
            entry.remove();
        }
        entries
    }

    /// Returns `entries` with the block at `height`.
    fn load_entry<'a>(
        &'a self,
        mut entries: MutexGuard<'a, Entries>,
        view: LedgerView,
        chain: ChainId,
        height: u64,
    ) -> Result<MutexGuard<'a, Entries>, ApiError> {
        if !entries.contains_key(&height) {
            // A lookup that must not block also takes the lock.
            drop(entries);
            let entry = BlockEntry::new(&*view.read_block(chain, height)?);
            entries = self.lock_entries();
            entries.insert(height, entry);
        }
        Ok(entries)
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("no lookup panics")
    }
}

/// Rule BLOCK-2: after a correction, blocks of any age can be dated after the tip.
fn get_indexed_times(ledger: &Ledger, chain: ChainId) -> RangeInclusive<u64> {
    let (tip_ms, window_ms) = (
        ledger.get_tip(chain).timestamp_ms,
        ledger.genesis.timing.anchor_window_ms,
    );
    tip_ms.saturating_sub(INDEXED_WINDOW_COUNT * window_ms)..=tip_ms.saturating_add(window_ms)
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
