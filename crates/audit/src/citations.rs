//! Compares each citation with the cited block once both are executed, and then deletes it.
//!
//! The citations from one chain to another are a queue on disk, because either chain can be far
//! ahead of the other. A conflict stays at the front of its queue, so a restarted audit finds it again.

use std::{collections::BTreeMap, ops::Bound};

use shardnote_protocol::{chain::ChainId, header::Header};
use shardnote_store::{Durability, Entry, ScanLimit, Store, StoreError, Table, WriteBatch};

use crate::{
    Violation,
    chain::ChainProgress,
    workspace::{PendingCitation, build_digests_key, build_queue_key, decode_value},
};

const SCAN_LIMIT: ScanLimit = ScanLimit {
    max_count: 256,
    max_bytes: 1 << 20,
};

pub(crate) struct CitationChecker<'a> {
    store: &'a dyn Store,
    /// By the first key of a queue, the last one that was deleted. A scan from there meets no tombstone.
    cursors: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl<'a> CitationChecker<'a> {
    pub fn new(store: &'a dyn Store) -> Self {
        Self {
            store,
            cursors: BTreeMap::new(),
        }
    }

    /// Returns the first conflict of each pair of `chains`, whose blocks the store must hold. Deletes the
    /// digests that no later block may cite.
    ///
    /// `pairs` has each citing and cited chain of every configuration that `chains` know. A chain whose
    /// audit has not reached a configuration may still cite any block of the chains that it adds.
    pub fn compare_citations(
        &mut self,
        chains: &BTreeMap<ChainId, ChainProgress>,
        pairs: &[(ChainId, ChainId)],
    ) -> Result<Vec<Violation>, StoreError> {
        let mut cited_heights: BTreeMap<_, _> = pairs.iter().map(|&pair| (pair, 0)).collect();
        for (&chain, progress) in chains {
            let heights = progress.list_cited_heights();
            cited_heights.extend(heights.map(|(cited, height)| ((chain, cited), height)));
        }
        let mut violations = Vec::new();
        let mut min_cited_heights = BTreeMap::new();
        for ((chain, cited_chain), cited_height) in cited_heights {
            let Some(cited) = chains.get(&cited_chain).map(ChainProgress::header) else {
                continue;
            };
            let min_height = min_cited_heights.entry(cited_chain).or_insert(cited.height);
            *min_height = cited_height.min(*min_height);
            let conflict = self.compare_queue(chain, cited)?;
            violations.extend(conflict.filter(|conflict| !violations.contains(conflict)));
        }
        for (chain, min_height) in min_cited_heights {
            let [start_key, end_key] = [0, min_height].map(|bound| build_digests_key(chain, bound));
            self.consume_entries(start_key, &end_key, |_| Ok(true))?;
        }
        Ok(violations)
    }

    /// Compares the citations of `chain` with the executed blocks up to `cited`.
    fn compare_queue(
        &mut self,
        chain: ChainId,
        cited: &Header,
    ) -> Result<Option<Violation>, StoreError> {
        let (store, mut conflict) = (self.store, None);
        let [start_key, end_key] =
            [0, u64::MAX].map(|height| build_queue_key(chain, cited.chain, height));
        self.consume_entries(start_key, &end_key, |(_, value)| {
            let citation: PendingCitation = decode_value(value)?;
            let is_executed = citation.height <= cited.height;
            let is_conflict = if is_executed {
                // Without digests, the height is below one that the citing chain had recorded.
                let key = build_digests_key(cited.chain, citation.height);
                let digests = store.get(Table::Headers, &key)?.unwrap_or_default();
                !digests.as_chunks().0.contains(&citation.digest.0)
            } else {
                // A shard mints a seal only after the blocks that the seal decides.
                chain == ChainId::Root
                    && (cited.shard_status())
                        .is_some_and(|status| status.minted_epoch >= citation.citing_height)
            };
            conflict = is_conflict.then_some(Violation::Fork {
                chain: cited.chain,
                height: citation.height,
                citing_chain: citation.claiming_chain,
            });
            Ok(is_executed && !is_conflict)
        })?;
        Ok(conflict)
    }

    /// Deletes the entries from `start_key` to before `end_key`, up to the first one that `consume` refuses.
    fn consume_entries(
        &mut self,
        start_key: Vec<u8>,
        end_key: &[u8],
        mut consume: impl FnMut(&Entry) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let cursor = self.cursors.entry(start_key.clone()).or_insert(start_key);
        loop {
            let range = (Bound::Included(&cursor[..]), Bound::Excluded(end_key));
            let (mut batch, mut deleted_count) = (WriteBatch::new(), 0);
            for entry in self.store.scan(Table::Headers, range, SCAN_LIMIT)? {
                if !consume(&entry)? {
                    break;
                }
                cursor.clone_from(&entry.0);
                batch.delete(Table::Headers, entry.0);
                deleted_count += 1;
            }
            if deleted_count > 0 {
                self.store.write(batch, Durability::Buffered)?;
            }
            if deleted_count < SCAN_LIMIT.max_count {
                return Ok(());
            }
        }
    }
}
