//! The recent blocks of all chains. The oldest arrival leaves first.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shardnote_protocol::chain::ChainId;
use shardnote_protocol::header::Header;
use tokio::time::Instant;

use super::BatchBlock;
use crate::feed::{Batch, FeedBlock};

/// About 12 s of the peak. A payment is followed from its anchor, which is usually 2 s old.
const MAX_BYTE_COUNT: usize = 256 << 20;
const MAX_AGE_EPOCHS: u32 = 60;

/// A block with its batch.
pub(super) type Entry = (Arc<FeedBlock>, Option<Arc<Batch>>);

pub(super) struct BlockWindow {
    max_age: Duration,
    /// Each with the time of its arrival.
    entries: BTreeMap<(ChainId, u64), (Instant, Entry)>,
    arrivals: VecDeque<(ChainId, u64)>,
    byte_count: usize,
}

impl BlockWindow {
    pub fn new(epoch: Duration) -> Self {
        Self {
            max_age: epoch * MAX_AGE_EPOCHS,
            entries: BTreeMap::new(),
            arrivals: VecDeque::new(),
            byte_count: 0,
        }
    }

    pub fn get_entry(&self, chain: ChainId, height: u64) -> Option<&Entry> {
        Some(&self.entries.get(&(chain, height))?.1)
    }

    /// Returns the blocks of the shard `chain` whose batches are at `positions` of its local tree.
    pub fn collect_batches(
        &self,
        chain: ChainId,
        positions: &Range<u64>,
    ) -> BTreeMap<u64, BatchBlock> {
        let entries = self.entries.range((chain, 0)..=(chain, u64::MAX)).rev();
        let batches = entries.filter_map(|(_, (_, (block, batch)))| {
            Some((
                block.proof.header.batch_header()?.index,
                block,
                batch.as_ref()?,
            ))
        });
        (batches.skip_while(|(position, ..)| *position >= positions.end))
            .take_while(|(position, ..)| *position >= positions.start)
            .map(|(position, block, batch)| (position, (block.clone(), batch.clone())))
            .collect()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_arrival_time(&self, chain: ChainId, height: u64) -> Option<Instant> {
        Some(self.entries.get(&(chain, height))?.0)
    }

    pub fn insert_entry(&mut self, entry: Entry, now: Instant) {
        let key = (entry.0.proof.header.chain, entry.0.proof.header.height);
        if self.entries.contains_key(&key) {
            return;
        }
        self.byte_count += estimate_byte_count(&entry);
        self.entries.insert(key, (now, entry));
        self.arrivals.push_back(key);
        while let Some(key) = self.arrivals.front()
            && let (arrival_time, entry) = &self.entries[key]
            && (self.byte_count > MAX_BYTE_COUNT || now > *arrival_time + self.max_age)
        {
            self.byte_count -= estimate_byte_count(entry);
            self.entries.remove(key);
            self.arrivals.pop_front();
        }
    }
}

pub(super) fn estimate_byte_count((block, batch): &Entry) -> usize {
    /// The certificate and the map entry.
    const FIXED_BYTE_COUNT: usize = 1280;
    let status_byte_count =
        |status: &shardnote_protocol::compact::NetworkStatus| size_of_val(&*status.shards);
    FIXED_BYTE_COUNT
        + size_of::<FeedBlock>()
        + 2 * block.proof.descendants.len() * size_of::<Header>()
        + size_of_val(&*block.transactions)
        + size_of_val(&*block.decisions)
        + block.status.as_ref().map_or(0, status_byte_count)
        + batch.as_deref().map_or(0, Batch::estimate_byte_count)
}
