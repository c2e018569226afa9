//! Rules RECORD-3 and RECORD-6: stores every update, and verifies only a few.
//!
//! A *check* verifies an update for a reason that depends on no payment, and its failure ends the
//! stream. An update with a record is verified too, but its failure only discards that record.

use std::{sync::Arc, time::Duration};

use shardnote_pir::{Record, RecordProgress, RecordReader, RecordUpdate, list_tag_days};
use shardnote_protocol::{chain::ChainId, compact::Checkpoint, witness::TreeKind};
use shardnote_wallet_core::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::AttemptError,
    store::{CheckpointDigest, Cursor, Store},
};

use super::stream::RecordStream;
use crate::{
    apply::apply_hits,
    checkpoint::VerifiedCheckpoint,
    hit::{BatchLocation, Hit},
    keys::TagId,
    operators::OperatorPool,
};

/// Bounds the deferred checkpoints in the store, and how long a gateway can send false ones.
const CHECK_INTERVAL_EPOCH_COUNT: u32 = 10;
/// A longer proof is checked, because its verification could outlast the tick that hides a record.
const MAX_UNCHECKED_DESCENDANT_COUNT: usize = 16;

/// The updates that a listener has received.
pub(super) struct UpdateChain {
    newest: Position,
    /// The newest checkpoint, unless it has passed a check.
    unchecked: Option<Arc<Checkpoint>>,
    /// The reader returns here when a check fails.
    checked: Position,
    checked_at: Duration,
    /// Set while the reader is ahead of the store.
    has_gap: bool,
}

#[derive(Clone)]
struct Position {
    reader: RecordReader,
    digest: CheckpointDigest,
    ledger_time_ms: u64,
}

impl UpdateChain {
    /// Starts at `cursor`, and reads no table before `first_position`.
    pub fn new(context: &Context, cursor: Cursor, first_position: u64) -> Self {
        let (shard, height) = (context.shard(), cursor.height());
        let mut start = Position {
            digest: CheckpointDigest::from_cursor(&cursor),
            ledger_time_ms: cursor.ledger_time_ms(),
            reader: RecordReader::new(
                shard,
                height,
                cursor.local_frontier,
                cursor.receipt_frontier,
            ),
        };
        start.reader.skip_tables(first_position);
        Self {
            newest: start.clone(),
            unchecked: None,
            checked: start,
            checked_at: context.clock.monotonic_time(),
            has_gap: false,
        }
    }

    /// Its position is unverified until [`Self::check_newest`].
    pub fn reader(&self) -> &RecordReader {
        &self.newest.reader
    }

    /// Returns that of the newest checkpoint. Unlike the stored cursor's, it depends on no payment.
    pub fn ledger_time_ms(&self) -> u64 {
        self.newest.ledger_time_ms
    }

    /// Returns the height of the newest checkpoint that has passed a check.
    pub fn checked_height(&self) -> u64 {
        self.checked.reader.height()
    }

    /// Tells whether an update was accepted and not stored.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Checks the newest update. After a failure, the next stream starts at the last successful check.
    pub fn check_newest(&mut self, context: &Context) -> Result<(), GatewayFault> {
        match self.unchecked.take() {
            Some(checkpoint) => self.record_check(context, verify_checkpoint(context, &checkpoint)),
            None => Ok(()),
        }
    }

    /// Stores `update` of `stream`, whose slots have `tags`. Tells whether it is verified.
    pub async fn store_update(
        &mut self,
        pool: &OperatorPool,
        stream: &RecordStream,
        tags: &[Option<TagId>],
        update: RecordUpdate,
    ) -> Result<bool, AttemptError> {
        let context = &pool.context;
        let (old_height, old_digest) = (self.reader().height(), self.newest.digest);
        let RecordProgress {
            checkpoint,
            groups,
            records,
            record_groups,
        } = (self.newest.reader)
            .accept_update(&stream.query, update, |_| true)
            .map_err(|error| stream.group.attribute_error(error))?;
        let hits = Vec::from_iter(records.into_iter().filter_map(|record| {
            let days = list_tag_days(&context.genesis().timing, record.info.save_time_ms());
            let tag = tags[record.slot_index].filter(|tag| days.contains(&tag.day))?;
            Some(convert_record(record, tag))
        }));
        let checkpoint = Arc::new(checkpoint);
        let is_check_due = self.is_check_due(context, &checkpoint);
        let digest = CheckpointDigest::from_checkpoint(&checkpoint);
        let header = &checkpoint.proof.header;
        self.newest.digest = digest;
        self.newest.ledger_time_ms =
            (header.ledger_time_ms()).unwrap_or(header.context.timestamp_ms);
        let is_verified = if is_check_due {
            self.record_check(context, verify_checkpoint(context, &checkpoint))?;
            true
        } else {
            self.unchecked = Some(Arc::clone(&checkpoint));
            !hits.is_empty() && verify_checkpoint(context, &checkpoint).is_ok()
        };
        // The records' groups stay out of the checkpoint's, where they could save a request for a path.
        let apply = move |store: &Store| {
            apply_hits(store, &hits)?;
            (record_groups.iter())
                .try_for_each(|(&(tree, id), &group)| store.write_needed_group(tree, id, group))
        };
        let write = move |store: &Store| {
            let is_successor = checkpoint.proof.header.height > old_height
                && store.read_newest_digest()? == old_digest;
            if !is_successor {
                return Ok(Some((checkpoint, groups, apply)));
            }
            store.defer_checkpoint(digest, &checkpoint, &groups)?;
            if is_verified {
                store.accept_newest_checkpoint(Arc::unwrap_or_clone(checkpoint), apply)?;
                store.settle_payments()?;
            }
            if is_check_due {
                store.delete_deferred_checkpoints()?;
            }
            Ok(None)
        };
        self.has_gap = true;
        // Another task has moved the cursor, so the update can need a path that connects the two.
        if let Some((checkpoint, groups, apply)) = context.write_store_deferred(write).await? {
            self.check_newest(context)
                .inspect_err(|_| self.has_gap = false)?;
            let checkpoint = VerifiedCheckpoint::new(Arc::unwrap_or_clone(checkpoint), groups);
            Box::pin(pool.commit_findings(checkpoint, apply)).await?;
        }
        self.has_gap = false;
        Ok(is_verified)
    }

    /// A checkpoint that reaches a fence, or that names a new recovery record or key change, affects
    /// later requests as soon as it is verified.
    fn is_check_due(&self, context: &Context, checkpoint: &Checkpoint) -> bool {
        let (proof, committees) = (&checkpoint.proof, context.committees());
        let (fence_height, chain) = (
            context.fences().final_height(),
            ChainId::Shard(context.shard()),
        );
        context.clock.measure_since(self.checked_at)
            >= context.get_epoch_duration(CHECK_INTERVAL_EPOCH_COUNT)
            || (self.checked_height() + 1..=proof.header.height).contains(&fence_height)
            || (proof.header.last_record()).is_some_and(|record| committees.is_new_record(record))
            || proof.descendants.len() > MAX_UNCHECKED_DESCENDANT_COUNT
            || proof.certificate.is_legacy()
            || proof.certificate.last_change != committees.get_effective_change(chain)
    }

    fn record_check(
        &mut self,
        context: &Context,
        result: Result<(), GatewayFault>,
    ) -> Result<(), GatewayFault> {
        (self.unchecked, self.checked_at) = (None, context.clock.monotonic_time());
        match result {
            Ok(()) => self.checked = self.newest.clone(),
            Err(_) => self.newest = self.checked.clone(),
        }
        result
    }
}

fn verify_checkpoint(context: &Context, checkpoint: &Checkpoint) -> Result<(), GatewayFault> {
    Ok(checkpoint.verify(context.committees(), context.shard())?)
}

fn convert_record(record: Record, tag: TagId) -> Hit {
    let mut batch = BatchLocation::from_table(record.leaf, record.leaf_path.position, &record.info);
    batch.epoch = batch.epoch.filter(|_| record.tree == TreeKind::Receipt);
    Hit {
        tag,
        batch,
        output: record.output,
        batch_path: record.batch_path,
        transaction_outputs: Vec::new(),
    }
}
