//! The wallet's side of a stream of records, without I/O.

use rand::CryptoRng;
use shardnote_protocol::{
    chain::ShardId,
    compact::Checkpoint,
    field::FieldElement,
    poseidon::Domain,
    spend_context::{CompleteGroups, LeafCounts},
    tag::LookupKey,
    tree::{Frontier, GroupId, MerklePath},
    witness::TreeKind,
};

use super::{
    format::{MAC_SIZE, Record, SELECTION_SIZE, derive_row_indexes},
    messages::{
        MAX_RECEIPT_LEAF_COUNT, MAX_TAIL_LEAF_COUNT, RecordRequest, RecordUpdate, TableAnswer,
    },
};
use crate::{Operators, QueryError, client::QueryKeys, table::xor_into};

/// How far a wallet has read the tables and both trees. It outlives streams, so that the next one
/// continues without a gap.
#[derive(Clone)]
pub struct RecordReader {
    shard: ShardId,
    height: u64,
    counts: LeafCounts,
    local_frontier: Frontier,
    receipt_frontier: Frontier,
    next_position: u64,
    tail_position: u64,
    /// The complete groups above the receipt leaves from `next_position`, and the local ones from
    /// `tail_position`.
    unread_groups: CompleteGroups,
}

/// The secrets of one stream.
pub struct RecordQuery {
    lookup_keys: Vec<LookupKey>,
    peer_keys: QueryKeys,
}

/// The contents of one update.
pub struct RecordProgress {
    pub checkpoint: Checkpoint,
    /// The complete groups on the paths of the previous checkpoint's next leaves, and above the tables.
    pub groups: CompleteGroups,
    /// In the order of their tables. Each is under its tree's frontier in `checkpoint`.
    pub records: Vec<Record>,
    /// With `groups`, the complete groups on the paths of `records`.
    pub record_groups: CompleteGroups,
}

impl RecordReader {
    /// Starts after the verified block `height` of `shard`, which has these trees.
    pub fn new(
        shard: ShardId,
        height: u64,
        local_frontier: Frontier,
        receipt_frontier: Frontier,
    ) -> Self {
        Self {
            shard,
            height,
            counts: LeafCounts {
                local: local_frontier.leaf_count(),
                receipt: receipt_frontier.leaf_count(),
            },
            next_position: receipt_frontier.leaf_count(),
            tail_position: local_frontier.leaf_count(),
            local_frontier,
            receipt_frontier,
            unread_groups: CompleteGroups::new(),
        }
    }

    /// Rule RECORD-7: leaves out the tables before `position`, which the shard need not have minted.
    pub fn skip_tables(&mut self, position: u64) {
        if position <= self.counts.receipt + MAX_RECEIPT_LEAF_COUNT {
            self.next_position = self.next_position.max(position);
        }
    }

    /// Returns the height of the newest checkpoint.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the sizes of both trees at the newest checkpoint.
    pub fn counts(&self) -> LeafCounts {
        self.counts
    }

    /// Returns the first leaf of the receipt tree whose table has not been read.
    pub fn next_position(&self) -> u64 {
        self.next_position
    }

    /// Returns the first leaf of the local tree that may need a tail table.
    pub fn tail_position(&self) -> u64 {
        self.tail_position
    }

    /// Returns a standing query with fresh keys, and one slot for each of `lookup_keys`.
    pub fn create_request(
        &self,
        lookup_keys: Vec<LookupKey>,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<(RecordQuery, RecordRequest), QueryError> {
        let (peer_keys, peers) = operators.generate_keys(rng)?;
        let mut explicit_share = vec![0; lookup_keys.len() * SELECTION_SIZE];
        for (key, selection) in (lookup_keys.iter()).zip(explicit_share.chunks_mut(SELECTION_SIZE))
        {
            for row_index in derive_row_indexes(key) {
                selection[row_index / 8] ^= 1 << (row_index % 8);
            }
        }
        for key in &peer_keys {
            let share = key.expand_record_selections(lookup_keys.len());
            xor_into(&mut explicit_share, &share);
        }
        let request = RecordRequest {
            shard: self.shard,
            height: self.height,
            counts: self.counts,
            next_position: self.next_position,
            tail_position: self.tail_position,
            explicit_share: explicit_share.into(),
            peers,
        };
        let query = RecordQuery {
            lookup_keys,
            peer_keys,
        };
        Ok((query, request))
    }

    /// Rule RECORD-3: accepts the next update of the stream of `query`. Whether it fails never
    /// depends on the lookup keys, and a failure changes nothing.
    ///
    /// Only [`Checkpoint::verify`] makes the result certified. A caller that can continue after a
    /// false checkpoint must run it in `is_valid`.
    pub fn accept_update(
        &mut self,
        query: &RecordQuery,
        update: RecordUpdate,
        is_valid: impl FnOnce(&Checkpoint) -> bool,
    ) -> Result<RecordProgress, QueryError> {
        let mut groups = self.unread_groups.clone();
        let mut tail_position = self.skip_listed_leaves(&update);
        let mut checkpoint = Checkpoint {
            proof: update.proof,
            local_frontier: self.local_frontier.clone(),
            receipt_frontier: self.receipt_frontier.clone(),
        };
        for (tree, frontier, subtrees) in [
            (
                TreeKind::Local,
                &mut checkpoint.local_frontier,
                update.local_subtrees,
            ),
            (
                TreeKind::Receipt,
                &mut checkpoint.receipt_frontier,
                update.receipt_subtrees,
            ),
        ] {
            for subtree in subtrees {
                let keep_group = |id, group| _ = groups.insert((tree, id), group);
                (frontier.append_subtree(subtree.level.into(), subtree.root, keep_group))
                    .ok_or(QueryError::InvalidReply)?;
            }
        }
        let (mut next_position, mut records) = (self.next_position, Vec::new());
        for answer in update.answers {
            let positions = answer.header.positions();
            if answer.header.is_local
                || !positions.contains(&next_position)
                || positions.end > checkpoint.receipt_frontier.leaf_count()
            {
                return Err(QueryError::InvalidReply);
            }
            next_position = positions.end;
            records.extend(query.open_answer(answer)?);
        }
        let local_count = checkpoint.local_frontier.leaf_count();
        for answer in update.tail_answers {
            let header = answer.header;
            if header.end_position > checkpoint.get_frontier(header.tree()).leaf_count() {
                return Err(QueryError::InvalidReply);
            }
            if header.is_local {
                tail_position = tail_position.max(header.end_position);
            }
            records.extend(query.open_answer(answer)?);
        }
        if checkpoint.proof.header.height < self.height || !is_valid(&checkpoint) {
            return Err(QueryError::InvalidReply);
        }
        self.height = checkpoint.proof.header.height;
        self.counts = checkpoint.leaf_counts();
        self.local_frontier.clone_from(&checkpoint.local_frontier);
        (self.receipt_frontier).clone_from(&checkpoint.receipt_frontier);
        (self.next_position, self.tail_position) = (next_position, tail_position);
        let min_local_position = tail_position.max(local_count.saturating_sub(MAX_TAIL_LEAF_COUNT));
        self.unread_groups.clone_from(&groups);
        self.unread_groups.retain(|(tree, id), _| match tree {
            TreeKind::Receipt => id.get_positions().end > next_position,
            TreeKind::Local => id.get_positions().end > min_local_position,
        });
        let mut record_groups = CompleteGroups::new();
        records.retain(|record| {
            let own_groups = connect_record(record, checkpoint.get_frontier(record.tree), &groups);
            own_groups
                .map(|groups| record_groups.extend(groups))
                .is_some()
        });
        Ok(RecordProgress {
            checkpoint,
            groups,
            records,
            record_groups,
        })
    }

    /// Rule RECORD-11: returns the tail position after the leaves that `update` leaves to the seals' tables.
    fn skip_listed_leaves(&self, update: &RecordUpdate) -> u64 {
        let summary = update.proof.header.shard_summary();
        let end = (update.tail_start).min(summary.map_or(0, |(_, summary)| summary.batch_count));
        match (update.omitted_end..end).contains(&self.tail_position) {
            true => end,
            false => self.tail_position,
        }
    }

    /// For a load generator: moves past `update`, so that the next request equals the one after
    /// [`Self::accept_update`], which must not follow. It extends no tree, so the records are
    /// unverified. Without `query`, it opens no answer.
    pub fn skim_update(
        &mut self,
        query: Option<&RecordQuery>,
        update: RecordUpdate,
    ) -> Result<Vec<Record>, QueryError> {
        let header = &update.proof.header;
        let (_, summary) = header.shard_summary().ok_or(QueryError::InvalidReply)?;
        let mut tail_position = self.skip_listed_leaves(&update);
        let (mut next_position, mut records) = (self.next_position, Vec::new());
        for answer in update.answers {
            if !answer.header.positions().contains(&next_position) {
                return Err(QueryError::InvalidReply);
            }
            next_position = answer.end_position();
            if let Some(query) = query {
                records.extend(query.open_answer(answer)?);
            }
        }
        for answer in update.tail_answers {
            if answer.header.is_local {
                tail_position = tail_position.max(answer.end_position());
            }
            if let Some(query) = query {
                records.extend(query.open_answer(answer)?);
            }
        }
        self.height = header.height;
        (self.next_position, self.tail_position) = (next_position, tail_position);
        self.counts = LeafCounts {
            local: summary.batch_count,
            receipt: summary.minted_seal.leaf_count,
        };
        Ok(records)
    }
}

impl RecordQuery {
    fn open_answer(&self, answer: TableAnswer) -> Result<Vec<Record>, QueryError> {
        let (TableAnswer { header, mut bytes }, slot_count) = (answer, self.lookup_keys.len());
        if !header.is_valid() || bytes.len() != header.get_answer_size(slot_count) {
            return Err(QueryError::InvalidReply);
        }
        for key in &self.peer_keys {
            key.apply_record_mask(slot_count, &header, &mut bytes);
        }
        let (mac, slots) = bytes.split_at(MAC_SIZE);
        if mac != [0; MAC_SIZE] {
            return Err(QueryError::InvalidReply);
        }
        let slots = (self.lookup_keys.iter()).zip(slots.chunks(header.record_size()));
        let records = slots.enumerate();
        Ok(Vec::from_iter(records.filter_map(
            |(index, (key, slot))| header.open_record(index, key, slot),
        )))
    }
}

/// Rule LIGHT-3: returns the groups that `record` holds, if its leaf is under `frontier`.
fn connect_record(
    record: &Record,
    frontier: &Frontier,
    groups: &CompleteGroups,
) -> Option<CompleteGroups> {
    let (leaf_hash, position) = (record.leaf.compute_hash(), record.leaf_path.position);
    let (mut node, mut own_groups) = (leaf_hash, CompleteGroups::new());
    for level in 0..record.leaf_path.siblings.len() {
        let group = record.leaf_path.get_group(level, node);
        let id = GroupId::from_position(position, level);
        own_groups.insert((record.tree, id), group);
        node = FieldElement::hash_elements(Domain::TreeNode, group);
    }
    let path_groups = frontier.list_complete_groups(position).map(|id| {
        let key = (record.tree, id);
        own_groups.get(&key).or(groups.get(&key)).copied()
    });
    let path = MerklePath::from_groups(position, path_groups.collect::<Option<Vec<_>>>()?);
    let ancestor = frontier.get_ancestor(position, path.siblings.len())?;
    (path.compute_root(Domain::TreeNode, leaf_hash) == ancestor).then_some(own_groups)
}
