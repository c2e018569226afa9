//! The recent blocks of all chains. The oldest arrival leaves first.
//!
//! A block that the tables still need moves to a backlog instead: a batch until some time after its seal,
//! and the root's last blocks. Otherwise an outage would make every process query ingest for them.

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
/// The tables have this long to read a seal, which after an outage is one of many.
const SEAL_RETENTION_EPOCHS: u32 = 15;
/// While the root is down, the shards have minted one of its last blocks.
const RETAINED_ROOT_BLOCK_COUNT: u64 = 32;

type Key = (ChainId, u64);

/// A block that has left the window. Its fields spare a scan of the backlog every lookup.
struct BacklogEntry {
    key: Key,
    batch_index: Option<u64>,
    byte_count: usize,
}

/// A block with its batch.
pub(super) type Entry = (Arc<FeedBlock>, Option<Arc<Batch>>);

pub(super) struct BlockWindow {
    epoch: Duration,
    /// Each with the time of its arrival.
    entries: BTreeMap<Key, (Instant, Entry)>,
    /// The entries that are not in `backlog`, and their size.
    arrivals: VecDeque<Key>,
    byte_count: usize,
    backlog: VecDeque<BacklogEntry>,
    backlog_byte_count: usize,
    pub max_backlog_bytes: usize,
    /// The root blocks of the last [`SEAL_RETENTION_EPOCHS`], with the times of their arrival.
    new_seals: VecDeque<(Instant, Arc<FeedBlock>)>,
    /// The root block before those.
    old_seal: Option<Arc<FeedBlock>>,
}

impl BlockWindow {
    pub fn new(epoch: Duration) -> Self {
        Self {
            epoch,
            entries: BTreeMap::new(),
            arrivals: VecDeque::new(),
            byte_count: 0,
            backlog: VecDeque::new(),
            backlog_byte_count: 0,
            max_backlog_bytes: 0,
            new_seals: VecDeque::new(),
            old_seal: None,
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
        self.byte_count + self.backlog_byte_count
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
        if key.0 == ChainId::Root {
            self.new_seals.push_back((now, entry.0.clone()));
        }
        self.entries.insert(key, (now, entry));
        self.arrivals.push_back(key);
        self.release_sealed_entries(now);
        while let Some(&key) = self.arrivals.front()
            && let (arrival_time, entry) = &self.entries[&key]
            && (self.byte_count > MAX_BYTE_COUNT
                || now > *arrival_time + self.epoch * MAX_AGE_EPOCHS)
        {
            let entry = BacklogEntry {
                key,
                batch_index: (entry.0.proof.header.batch_header()).map(|batch| batch.index),
                byte_count: estimate_byte_count(entry),
            };
            self.arrivals.pop_front();
            self.byte_count -= entry.byte_count;
            if entry.is_needed(self.old_seal.as_deref()) {
                self.backlog_byte_count += entry.byte_count;
                self.backlog.push_back(entry);
            } else {
                self.entries.remove(&key);
            }
        }
        while self.backlog_byte_count > self.max_backlog_bytes
            && let Some(entry) = self.backlog.pop_front()
        {
            self.backlog_byte_count -= entry.byte_count;
            self.entries.remove(&entry.key);
        }
    }

    /// Removes the entries of the backlog whose seals have become old.
    fn release_sealed_entries(&mut self, now: Instant) {
        let retention = self.epoch * SEAL_RETENTION_EPOCHS;
        let pop_old_seal = || {
            self.new_seals
                .pop_front_if(|(time, _)| now > *time + retention)
        };
        let Some((_, seal)) = std::iter::from_fn(pop_old_seal).last() else {
            return;
        };
        self.backlog.retain(|entry| {
            let is_needed = entry.is_needed(Some(&seal));
            if !is_needed {
                self.backlog_byte_count -= entry.byte_count;
                self.entries.remove(&entry.key);
            }
            is_needed
        });
        self.old_seal = Some(seal);
    }
}

impl BacklogEntry {
    fn is_needed(&self, old_seal: Option<&FeedBlock>) -> bool {
        match (self.key, self.batch_index) {
            ((ChainId::Root, height), _) => old_seal
                .is_none_or(|seal| height + RETAINED_ROOT_BLOCK_COUNT > seal.proof.header.height),
            ((ChainId::Shard(shard), _), Some(index)) => old_seal
                .and_then(|seal| seal.status.as_ref()?.shards.get(usize::from(shard.0)))
                .is_none_or(|status| index >= status.batch_count),
            _ => false,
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

#[cfg(test)]
mod tests {
    use shardnote_ledger::testing::TestLedger;
    use shardnote_protocol::chain::ShardId;
    use shardnote_protocol::testing::TestNetwork;

    use super::*;
    use crate::feed::{FeedBuilder, list_outputs};

    const SHARD: ChainId = ChainId::Shard(ShardId(0));

    /// Runs `epoch_count` epochs with one batch each, and inserts their blocks at intervals of 1 s.
    fn run_epochs(
        ledger: &mut TestLedger,
        window: &mut BlockWindow,
        now: &mut Instant,
        (epoch_count, cut_off_chains): (u32, &[ChainId]),
    ) {
        let builder = FeedBuilder {
            network_id: *ledger.network.genesis.id(),
            lookup_keys: None,
        };
        for _ in 0..epoch_count {
            let chains = [SHARD, ChainId::Root];
            let old_counts = chains.map(|chain| ledger.chains[&chain].blocks.len());
            let shield = ledger.generate_transaction(ShardId(0), Some(1000), &mut rand::rng());
            (ledger.save_transactions(ShardId(0), &[Arc::new(shield)])).unwrap();
            ledger.advance_epoch(cut_off_chains);
            *now += window.epoch;
            for (chain, old_count) in chains.iter().zip(old_counts) {
                for block in &ledger.chains[chain].blocks[old_count..] {
                    let proof = ledger.network.certify_header(&block.header);
                    let batch =
                        list_outputs(block).map(|outputs| builder.build_batch(outputs, true));
                    let entry = (
                        builder.build_block(block, proof).into(),
                        batch.map(Arc::new),
                    );
                    window.insert_entry(entry, *now);
                }
            }
        }
    }

    #[test]
    fn a_batch_stays_throughout_an_outage_of_the_root_and_until_its_seal_is_old() {
        // The limit of the backlog; the batches in memory after each phase, of the outage's 100.
        for (max_backlog_bytes, expected_counts) in [(1 << 30, [100, 100, 31]), (0, [61, 51, 31])] {
            let mut ledger = TestLedger::new(TestNetwork::new(1, 1, 1));
            let (mut window, mut now) = (BlockWindow::new(Duration::from_secs(1)), Instant::now());
            window.max_backlog_bytes = max_backlog_bytes;
            run_epochs(&mut ledger, &mut window, &mut now, (3, &[]));
            let counts = [(100, &[ChainId::Root][..]), (10, &[]), (20, &[])].map(|phase| {
                run_epochs(&mut ledger, &mut window, &mut now, phase);
                let has_last_seal = window.get_entry(ChainId::Root, 3).is_some();
                assert!(has_last_seal || max_backlog_bytes == 0);
                window.collect_batches(SHARD, &(3..103)).len()
            });
            assert_eq!(counts, expected_counts);
            let sizes = window
                .entries
                .values()
                .map(|(_, entry)| estimate_byte_count(entry));
            assert_eq!(window.byte_count(), sizes.sum::<usize>());
        }
    }
}
