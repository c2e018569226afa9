//! The recent tables, and what an entry gateway needs to extend a wallet's checkpoint.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use shardnote_protocol::{
    certificate::HeaderProof,
    chain::ShardId,
    header::{ShardStatus, ShardSummary},
    settlement::BatchHeader,
    spend_context::{LeafCounts, MAX_MINT_LAG_EPOCH_COUNT},
};

use super::{nodes::RecentNodes, table::RecordTable, ticks::PreparedSeal};
use crate::{
    operator::{Result, TableError},
    records::messages::{
        MAX_RECEIPT_LEAF_COUNT, MAX_TAIL_LEAF_COUNT, RecordRequest, RecordUpdate, TableAnswer,
    },
};

/// A table is kept for this many epochs after the last shard has minted it, however many follow it in a
/// root's backlog. A wallet may try several operators for 1.5 epochs each, and without the table it needs
/// a complete sync, which costs more than its whole wait.
const RETENTION_EPOCH_COUNT: u32 = 20;
/// The tables of 110 s at the peak.
const MAX_TABLE_BYTE_COUNT: usize = 1536 << 20;
pub(super) const MAX_TABLE_COUNT: usize = 1024;
/// An older table is kept while the tables from it on are within both of these limits.
const MAX_OLD_TABLE_BYTE_COUNT: usize = 256 << 20;
const MAX_OLD_TABLE_COUNT: usize = 128;
/// An entry gateway starts a stream only within the newest tables, this percentage of the limits. Its
/// peers may be ahead of it.
const ENTRY_PERCENTAGE: usize = 80;
const MAX_LOCAL_LEAF_COUNT: u64 = 1 << 12;
/// The blocks of a shard that wait for the seal that they have minted.
const MAX_WAITING_BLOCK_COUNT: usize = 64;
const MAX_STATUS_SEAL_COUNT: usize = 64;

/// The state of one serving process.
pub struct RecentLedger {
    epoch_ms: u64,
    /// `None` before the first seal.
    receipt_nodes: Option<RecentNodes>,
    /// Consecutive, the first from `first_table_position`.
    tables: VecDeque<Arc<RecordTable>>,
    first_table_position: u64,
    /// Of each table.
    build_times: VecDeque<Duration>,
    /// For each table, the last time at which it was new or a shard had not minted it.
    release_times: VecDeque<Duration>,
    /// The first table at which an entry gateway starts a stream.
    first_entry_index: usize,
    /// The same for a stream whose shard has not minted that table.
    first_unminted_entry_index: usize,
    /// By epoch.
    statuses: BTreeMap<u64, Vec<ShardStatus>>,
    /// See [`RecordUpdate::omitted_end`].
    omitted_ends: BTreeMap<ShardId, u64>,
    shards: BTreeMap<ShardId, RecentShard>,
}

struct RecentShard {
    local_nodes: RecentNodes,
    /// The newest block whose minted leaves are known, if there is one, and those after it.
    blocks: VecDeque<(HeaderProof, ShardSummary)>,
}

/// A checkpoint that a wallet has or can be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CheckpointId {
    pub height: u64,
    pub counts: LeafCounts,
}

impl RecentLedger {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            receipt_nodes: None,
            tables: VecDeque::new(),
            first_table_position: 0,
            build_times: VecDeque::new(),
            release_times: VecDeque::new(),
            first_entry_index: 0,
            first_unminted_entry_index: 0,
            statuses: BTreeMap::new(),
            omitted_ends: BTreeMap::new(),
            shards: BTreeMap::new(),
        }
    }

    /// Appends `seal`. If it is that of a new builder, the earlier tables are dropped. Returns the
    /// tables that are no longer kept, so that the caller can free them without its lock.
    pub fn append_seal(&mut self, seal: PreparedSeal, now: Duration) -> Vec<Arc<RecordTable>> {
        let nodes = match &mut self.receipt_nodes {
            Some(nodes) if !seal.is_first && nodes.positions().end == seal.first_position => nodes,
            nodes => {
                (self.tables, self.first_table_position) = (VecDeque::new(), seal.first_position);
                self.build_times.clear();
                self.release_times.clear();
                nodes.insert(RecentNodes::new(
                    seal.first_position,
                    MAX_RECEIPT_LEAF_COUNT,
                ))
            }
        };
        (seal.leaf_hashes.into_iter()).for_each(|leaf_hash| nodes.append_leaf(leaf_hash));
        self.tables.extend(seal.tables);
        self.build_times.resize(self.tables.len(), now);
        self.release_times.resize(self.tables.len(), now);
        self.omitted_ends.extend(seal.omitted_ends);
        self.statuses.insert(seal.epoch, seal.statuses);
        self.apply_limits(now)
    }

    /// Rule RECORD-12: adds `seals`, which are all results of one builder, before the oldest table.
    /// Returns the tables that are no longer kept, or `None` unless `seals` end where that table starts.
    pub fn prepend_seals(
        &mut self,
        seals: Vec<PreparedSeal>,
        now: Duration,
    ) -> Option<Vec<Arc<RecordTable>>> {
        let (nodes, last_seal) = (self.receipt_nodes.as_mut()?, seals.last()?);
        let end = last_seal.first_position + last_seal.leaf_hashes.len() as u64;
        if [nodes.positions().start, self.first_table_position] != [end; 2] {
            return None;
        }
        for seal in seals.into_iter().rev() {
            for leaf_hash in seal.leaf_hashes.into_iter().rev() {
                nodes.prepend_leaf(leaf_hash);
            }
            for table in seal.tables.into_iter().rev() {
                self.first_table_position = table.header.first_position;
                self.tables.push_front(table);
                self.build_times.push_front(now);
                self.release_times.push_front(now);
            }
            for (shard, end) in seal.omitted_ends {
                self.omitted_ends.entry(shard).or_insert(end);
            }
            self.statuses.insert(seal.epoch, seal.statuses);
        }
        Some(self.apply_limits(now))
    }

    /// Rule RECORD-7: returns the tables that are no longer kept. A shard whose first unminted table is
    /// gone holds no other one.
    fn apply_limits(&mut self, now: Duration) -> Vec<Arc<RecordTable>> {
        let minted_counts = (self.shards.values())
            .filter_map(|shard| Some(shard.blocks.back()?.1.minted_seal.leaf_count))
            .filter(|&leaf_count| leaf_count >= self.first_table_position);
        let minted_index = self.count_tables_before(minted_counts.min().unwrap_or(u64::MAX));
        (self.release_times.range_mut(minted_index..)).for_each(|time| *time = now);
        let old_count = self.count_old_tables(&self.release_times, 100, now);
        let old_tables = Vec::from_iter(self.tables.drain(..old_count));
        self.build_times.drain(..old_count);
        self.release_times.drain(..old_count);
        if let Some(table) = old_tables.last() {
            self.first_table_position = table.end_position();
        }
        [self.first_entry_index, self.first_unminted_entry_index] =
            [&self.release_times, &self.build_times]
                .map(|times| self.count_old_tables(times, ENTRY_PERCENTAGE, now));
        while self.statuses.len() > MAX_STATUS_SEAL_COUNT {
            self.statuses.pop_first();
        }
        old_tables
    }

    /// Appends a block of a shard. After a gap in its batches, streams start only from this block.
    pub fn append_shard_block(&mut self, proof: HeaderProof) {
        let Some((shard, &summary)) = proof.header.shard_summary() else {
            return;
        };
        let leaf_count = self.get_leaf_count();
        let batch = proof.header.batch_header();
        let first_position = batch.map_or(summary.batch_count, |batch| batch.index);
        let create_shard = || RecentShard {
            local_nodes: RecentNodes::new(first_position, MAX_LOCAL_LEAF_COUNT),
            blocks: VecDeque::new(),
        };
        let recent = self.shards.entry(shard).or_insert_with(create_shard);
        if recent.local_nodes.positions().end != first_position {
            *recent = create_shard();
        }
        if let Some(batch) = batch {
            (recent.local_nodes).append_leaf(batch.local_leaf().compute_hash());
        }
        let blocks = &mut recent.blocks;
        blocks.push_back((proof, summary));
        while (blocks.get(1)).is_some_and(|(_, next)| next.minted_seal.leaf_count <= leaf_count) {
            blocks.pop_front();
        }
        if blocks.len() > MAX_WAITING_BLOCK_COUNT {
            blocks.remove(1);
        }
    }

    /// Rule RECORD-12: adds consecutive `batches` of one shard, if its known local leaves follow them.
    pub fn prepend_batches(&mut self, batches: &[BatchHeader]) {
        for batch in batches.iter().rev() {
            if let Some(RecentShard { local_nodes, .. }) = self.shards.get_mut(&batch.source_shard)
                && local_nodes.positions().start == batch.index + 1
            {
                local_nodes.prepend_leaf(batch.local_leaf().compute_hash());
            }
        }
    }

    /// Returns the known leaves of the local tree of `shard`.
    pub fn get_local_positions(&self, shard: ShardId) -> Option<Range<u64>> {
        Some(self.shards.get(&shard)?.local_nodes.positions().clone())
    }

    /// Returns the position of the oldest table.
    pub fn first_table_position(&self) -> u64 {
        self.first_table_position
    }

    /// Returns the position after the newest table.
    pub fn get_table_end(&self) -> u64 {
        (self.tables.back()).map_or(self.first_table_position, |table| table.end_position())
    }

    /// Returns the table with the leaf at `position`, or `None` if it is not built yet.
    pub fn find_table(&self, position: u64) -> Result<Option<Arc<RecordTable>>> {
        if self.receipt_nodes.is_none() || position < self.first_table_position {
            return Err(TableError::NoRecordTable { position });
        }
        Ok(self.tables.get(self.count_tables_before(position)).cloned())
    }

    /// Returns when the first table that ends after `position` was built.
    pub fn find_build_time(&self, position: u64) -> Option<Duration> {
        (self.build_times.get(self.count_tables_before(position))).copied()
    }

    /// Returns the size of the tables that end after `position`.
    pub fn count_table_bytes(&self, position: u64) -> usize {
        let tables = self.tables.range(self.count_tables_before(position)..);
        tables.map(|table| table.byte_count()).sum()
    }

    /// Returns the timestamp of the last seal of the table of `answer`, if that table is kept.
    pub fn find_seal_time(&self, answer: &TableAnswer) -> Option<u64> {
        let table = (self.tables).get(self.count_tables_before(answer.header.first_position))?;
        (table.header == answer.header).then(|| table.seal_timestamp_ms())
    }

    /// Tells whether the ledger has a seal and a block of `shard`.
    pub fn is_ready(&self, shard: ShardId) -> bool {
        self.receipt_nodes.is_some() && self.shards.contains_key(&shard)
    }

    /// Tells whether the ledger has the tables and the nodes after the start of `request`. In a long stall,
    /// the passes wait for the shard's mint, because each new stream would repeat all of them.
    pub fn can_start_stream(&self, request: &RecordRequest) -> bool {
        let position = request.next_position;
        let first_index = match self.is_table_unminted(request.shard, position) {
            true => self.first_unminted_entry_index,
            false => self.first_entry_index,
        };
        position >= self.first_table_position
            && self.count_tables_before(position) >= first_index
            && self.get_nodes(request.shard, request.counts).is_some()
    }

    /// Tells whether `shard` has yet to mint the end of the table with the leaf at `position`.
    pub(super) fn is_table_unminted(&self, shard: ShardId, position: u64) -> bool {
        let end = match self.find_table(position) {
            Ok(Some(table)) => table.end_position(),
            Ok(None) => u64::MAX,
            Err(_) => position.saturating_add(1),
        };
        (self.find_checkpoint(shard)).is_some_and(|checkpoint| checkpoint.counts.receipt < end)
    }

    /// Returns the newest checkpoint of `shard` for which [`Self::build_update`] has the nodes.
    pub(super) fn find_checkpoint(&self, shard: ShardId) -> Option<CheckpointId> {
        let (proof, summary) = self.find_block(shard)?;
        Some(CheckpointId {
            height: proof.header.height,
            counts: LeafCounts {
                local: summary.batch_count,
                receipt: summary.minted_seal.leaf_count,
            },
        })
    }

    /// Returns the update from `old_counts` to [`Self::find_checkpoint`], without answers. Returns
    /// `None` if the nodes after `old_counts` are no longer kept.
    ///
    /// No subtree spans two tables, because a record has only siblings from its own table.
    pub(super) fn build_update(
        &self,
        shard: ShardId,
        old_counts: LeafCounts,
    ) -> Option<RecordUpdate> {
        let (local_nodes, receipt_nodes) = self.get_nodes(shard, old_counts)?;
        let (proof, summary) = self.find_block(shard)?;
        let (mut position, end) = (old_counts.receipt, summary.minted_seal.leaf_count);
        let tables = self.tables.range(self.count_tables_before(position)..);
        let first_cut = (position < self.first_table_position).then_some(self.first_table_position);
        let table_ends = (first_cut
            .into_iter()
            .chain(tables.map(|table| table.end_position())))
        .take_while(|&cut| cut < end);
        let mut receipt_subtrees = Vec::new();
        for cut in table_ends.chain([end]) {
            receipt_subtrees.extend(receipt_nodes.list_subtrees(position..cut));
            position = cut;
        }
        let status = self.find_minted_status(shard, summary);
        let (batch_count, timestamp_ms) =
            status.map_or((0, 0), |status| (status.batch_count, status.timestamp_ms));
        let lag_ms = (proof.header.context.timestamp_ms).saturating_sub(timestamp_ms);
        // A tail table may end at any unminted or omitted leaf, so those are in no larger subtree.
        let omitted_end = self.get_omitted_end(shard);
        let listed_end = match old_counts.local < omitted_end {
            true => 0,
            false => batch_count.min(summary.batch_count),
        };
        let single_start = (summary.batch_count.saturating_sub(MAX_TAIL_LEAF_COUNT))
            .max(listed_end)
            .max(old_counts.local);
        let single_ranges = (single_start..summary.batch_count).map(|leaf| leaf..leaf + 1);
        let local_ranges = std::iter::once(old_counts.local..single_start).chain(single_ranges);
        Some(RecordUpdate {
            proof: proof.clone(),
            local_subtrees: (local_ranges.flat_map(|range| local_nodes.list_subtrees(range)))
                .collect(),
            receipt_subtrees,
            is_tail_long: summary.batch_count > batch_count
                && lag_ms >= MAX_MINT_LAG_EPOCH_COUNT * self.epoch_ms,
            answers: Vec::new(),
            omitted_end,
            tail_start: batch_count,
            has_tail_gap: false,
            tail_answers: Vec::new(),
        })
    }

    pub(super) fn get_omitted_end(&self, shard: ShardId) -> u64 {
        self.omitted_ends.get(&shard).copied().unwrap_or(0)
    }

    /// Returns the status of `shard` in the seal that its block with `summary` has minted.
    pub(super) fn find_minted_status(
        &self,
        shard: ShardId,
        summary: &ShardSummary,
    ) -> Option<&ShardStatus> {
        (self.statuses.get(&summary.minted_epoch)?).get(usize::from(shard.0))
    }

    /// Returns the first leaf before `leaf_count` whose table is not built or ends after `leaf_count`.
    pub(super) fn find_unlisted_start(&self, leaf_count: u64) -> Option<u64> {
        match self.find_table(leaf_count.checked_sub(1)?).ok()? {
            Some(table) => {
                (table.end_position() > leaf_count).then_some(table.header.first_position)
            }
            None => Some(self.get_table_end()),
        }
    }

    fn get_leaf_count(&self) -> u64 {
        (self.receipt_nodes.as_ref()).map_or(0, |nodes| nodes.positions().end)
    }

    pub(super) fn find_block(&self, shard: ShardId) -> Option<&(HeaderProof, ShardSummary)> {
        let (mut blocks, leaf_count) = (
            self.shards.get(&shard)?.blocks.iter(),
            self.get_leaf_count(),
        );
        blocks.rfind(|(_, summary)| summary.minted_seal.leaf_count <= leaf_count)
    }

    /// Returns the nodes of both trees, if they have all leaves from `counts` to the newest checkpoint.
    fn get_nodes(
        &self,
        shard: ShardId,
        counts: LeafCounts,
    ) -> Option<(&RecentNodes, &RecentNodes)> {
        let (local, receipt) = (
            &self.shards.get(&shard)?.local_nodes,
            self.receipt_nodes.as_ref()?,
        );
        let has_receipt_nodes = receipt.positions().start <= counts.receipt
            || (self.find_checkpoint(shard))
                .is_some_and(|new| new.counts.receipt == counts.receipt);
        (local.positions().start <= counts.local && has_receipt_nodes).then_some((local, receipt))
    }

    fn count_tables_before(&self, position: u64) -> usize {
        (self.tables).partition_point(|table| table.end_position() <= position)
    }

    /// Returns how many of the oldest tables exceed `percentage` of the limits. The age of each table
    /// counts from its entry in `times`.
    fn count_old_tables(
        &self,
        times: &VecDeque<Duration>,
        percentage: usize,
        now: Duration,
    ) -> usize {
        let scale = |limit: usize| (limit as u64 * percentage as u64 / 100) as usize;
        let retention = Duration::from_millis(self.epoch_ms) * RETENTION_EPOCH_COUNT;
        let mut byte_count = 0;
        let tables = self.tables.iter().zip(times).rev().enumerate();
        let fitting_tables = tables.take_while(|&(newer_count, (table, &time))| {
            byte_count += table.byte_count();
            let (max_byte_count, max_count) = match now < time + retention * percentage as u32 / 100
            {
                true => (MAX_TABLE_BYTE_COUNT, MAX_TABLE_COUNT),
                false => (MAX_OLD_TABLE_BYTE_COUNT, MAX_OLD_TABLE_COUNT),
            };
            byte_count <= scale(max_byte_count) && newer_count < scale(max_count)
        });
        self.tables.len() - fitting_tables.count()
    }
}
