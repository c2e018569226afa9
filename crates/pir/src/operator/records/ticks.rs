//! Rule RECORD-1: groups seals into *ticks*, each of which has one table unless it is too large.
//!
//! Whether a seal ends its tick depends only on the seals up to it. So all operators build the same
//! tables, and none waits for a timer.

use std::{collections::BTreeMap, sync::Arc};

use rayon::prelude::*;
use shardnote_protocol::{
    chain::ShardId,
    encryption::CompactOutput,
    field::FieldElement,
    header::{Header, ShardStatus},
    settlement::{AcceptMask, Decision},
    spend_context::MAX_MINT_LAG_EPOCH_COUNT,
    tag::LookupKey,
    tree::BatchTree,
};

use super::table::{MAX_RECORD_COUNT, RecordTable, TableLeaf};

/// Ledger time is divided into *intervals* of this percentage of an epoch. Under load a wait receives
/// one update in each, so it sets both the bytes and the delay of a wait.
pub(super) const INTERVAL_EPOCH_PERCENTAGE: u64 = 40;
/// Until the seals of an interval have this many outputs, each of them ends a tick. On a quiet
/// ledger, the next seal can be a whole epoch away.
const QUIET_OUTPUT_COUNT: usize = 8;

/// A decided batch with what a follower has derived from its outputs.
pub struct SealedBatch<'a> {
    pub decision: &'a Decision,
    pub outputs: &'a [CompactOutput],
    pub lookup_keys: &'a [Option<LookupKey>],
    /// `None` if the batch has no outputs.
    pub tree: Option<&'a BatchTree>,
}

/// A seal after [`TableBuilder::append_seal`].
#[derive(Clone)]
pub struct PreparedSeal {
    pub(super) epoch: u64,
    /// Whether it is the first result of its builder.
    pub(super) is_first: bool,
    pub(super) first_position: u64,
    pub(super) leaf_hashes: Vec<FieldElement>,
    pub(super) statuses: Vec<ShardStatus>,
    /// For each shard with an omitted batch, the position after the last one in its local tree.
    pub(super) omitted_ends: BTreeMap<ShardId, u64>,
    /// Those that the seal fills, and the last one of the tick that it ends.
    pub(super) tables: Vec<Arc<RecordTable>>,
}

/// Builds the tables of consecutive seals.
pub struct TableBuilder {
    epoch_ms: u64,
    interval_ms: u64,
    /// The interval of the previous seal, and the outputs of its seals.
    interval: Option<(u64, usize)>,
    /// The leaves of the open table. It is `None` until a seal is known to end a tick.
    leaves: Option<Vec<TableLeaf>>,
}

/// Rule RECORD-11: tells whether the tables omit the outputs of a batch that the root block with
/// `header` has decided. Such a batch pays only its own shard, whose waits have tail tables. So the
/// backlog of an outage costs the other waits no pass and no answer.
pub fn is_batch_omitted(decision: &Decision, header: &Header, epoch_ms: u64) -> bool {
    let age_ms = (header.context.timestamp_ms).saturating_sub(decision.batch.timestamp_ms);
    age_ms > MAX_MINT_LAG_EPOCH_COUNT * epoch_ms
        && decision.accept_mask == AcceptMask::NONE.with_shard(decision.batch.source_shard)
}

impl PreparedSeal {
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn tables(&self) -> &[Arc<RecordTable>] {
        &self.tables
    }

    /// Returns the position of the next table, if this is the first result of its builder.
    pub fn get_start_position(&self) -> Option<u64> {
        self.is_first.then_some(self.first_position)
    }
}

impl TableBuilder {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            interval_ms: (epoch_ms * INTERVAL_EPOCH_PERCENTAGE).div_ceil(100),
            interval: None,
            leaves: None,
        }
    }

    /// Returns the interval of the root block with `header`. The first seal of each ends a tick.
    pub fn get_interval_index(&self, header: &Header) -> Option<u64> {
        Some(header.seal()?.active_time_ms / self.interval_ms)
    }

    /// Like [`Self::append_seal`] for a new builder, if the next seal is the first of its interval.
    pub fn skip_seal(&mut self, header: &Header) {
        self.interval = self.get_interval_index(header).map(|index| (index, 0));
    }

    /// Appends the root block with `header`, which must follow the previous one. Returns `None`
    /// while the builder, if it did not start at epoch 1, looks for the end of a tick.
    pub fn append_seal<'a>(
        &mut self,
        header: &Header,
        statuses: &[ShardStatus],
        batches: impl ExactSizeIterator<Item = SealedBatch<'a>>,
    ) -> Option<PreparedSeal> {
        let seal = header.seal()?;
        let first_position = seal.leaf_count.checked_sub(batches.len() as u64)?;
        let mut omitted_ends = BTreeMap::new();
        let new_leaves = batches.zip(first_position..).map(|(mut batch, position)| {
            if is_batch_omitted(batch.decision, header, self.epoch_ms) {
                let source = &batch.decision.batch;
                omitted_ends.insert(source.source_shard, source.index + 1);
                batch.tree = None;
            }
            TableLeaf::new(&batch, header.height, position)
        });
        let new_leaves = Vec::from_iter(new_leaves);
        let index = self.get_interval_index(header)?;
        let is_new_interval = self.interval.is_some_and(|(other, _)| other != index);
        let earlier_count =
            (self.interval.filter(|_| !is_new_interval)).map_or(0, |(_, count)| count);
        let output_count: usize = new_leaves.iter().map(TableLeaf::entry_count).sum();
        self.interval = Some((index, earlier_count + output_count));
        let mut prepared = PreparedSeal {
            epoch: header.height,
            is_first: self.leaves.is_none(),
            first_position,
            leaf_hashes: Vec::from_iter(new_leaves.iter().map(|leaf| leaf.hash)),
            statuses: statuses.to_vec(),
            omitted_ends,
            tables: Vec::new(),
        };
        if header.height == 1 {
            self.leaves = Some(Vec::new());
        }
        let Some(leaves) = &mut self.leaves else {
            self.leaves = is_new_interval.then(Vec::new);
            (prepared.first_position, prepared.leaf_hashes) = (seal.leaf_count, Vec::new());
            return is_new_interval.then_some(prepared);
        };
        leaves.extend(new_leaves);
        prepared.tables = build_tables(leaves, earlier_count < QUIET_OUTPUT_COUNT, header);
        Some(prepared)
    }
}

/// Moves `leaves` into tables, except that the last table waits for the end of the tick.
///
/// A full table does not wait. An update may already hold the subtrees of the open tick, and a wallet
/// cannot connect the records below a subtree that spans two tables.
fn build_tables(
    leaves: &mut Vec<TableLeaf>,
    is_tick_end: bool,
    last_seal: &Header,
) -> Vec<Arc<RecordTable>> {
    let (mut groups, mut rest) = (Vec::new(), &leaves[..]);
    while !rest.is_empty() {
        let mut entry_count = 0;
        let fitting_leaves = rest.iter().take_while(|leaf| {
            entry_count += leaf.entry_count();
            entry_count <= MAX_RECORD_COUNT
        });
        let (group, later_leaves) = rest.split_at(fitting_leaves.count().max(1));
        if later_leaves.is_empty() && !is_tick_end {
            break;
        }
        groups.push(group);
        rest = later_leaves;
    }
    let tables = groups
        .into_par_iter()
        .map(|group| RecordTable::new(group, last_seal).into());
    let tables = tables.collect();
    leaves.drain(..leaves.len() - rest.len());
    tables
}
