//! Reads consecutive streams of records, and stores each update.
//!
//! Rule RECORD-6: a record never causes or moves a request. The wallet verifies and stores every
//! checkpoint, because the next request shows the stored one, and then pauses until a tick.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use shardnote_pir::{Record, RecordProgress, RecordReader, RecordUpdate, list_tag_days};
use shardnote_protocol::{request::get_tag_period, tag::LookupKey};
use shardnote_wallet_core::{
    error::{GatewayFault, Result},
    gateways::{AttemptError, Gateway},
    store::{Cursor, ShardStatuses, Store, SyncedBlock},
};

use super::{
    slots::WaitTarget,
    stream::{Event, RecordStream},
};
use crate::{
    apply::apply_hits,
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    hit::{BatchLocation, Hit},
    keys::TagId,
    operators::{
        CALL_TICKS_PER_EPOCH, DECODING_TICKS_PER_EPOCH, OperatorPool, TIMEOUT_EPOCH_COUNT,
        round_up_to_tick,
    },
};

/// The stream of one request is replaced after this many epochs, before operators end it.
const REQUEST_STREAM_EPOCH_COUNT: u32 = 32;
/// The stream of a whole wallet is replaced this often, which moves its slots past what was paid.
const WALLET_STREAM_EPOCH_COUNT: u32 = 4;

/// The result of [`Listener::receive_event`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    /// Nothing is stored.
    Idle,
    /// The store has a checkpoint with this height.
    Stored { height: u64 },
    /// The listener has missed a table, and cannot continue.
    Gap,
}

pub(super) struct Listener {
    pub target: WaitTarget,
    reader: RecordReader,
    stream: Option<(RecordStream, Slots)>,
    /// The faults of streams since the last answer from a table.
    fault_count: usize,
    /// Set while `reader` is ahead of the store.
    has_gap: bool,
    /// No request starts earlier.
    resume_at: Duration,
    /// The height of a fence that the reader has not reached, and since when.
    unreached_fence: Option<(u64, Duration)>,
    /// A minted leaf count that the reader has not reached, and the root's active time at it.
    unread_mint: Option<(u64, u64)>,
    /// While the tail is long: the last block of it that is searched, and when.
    tail: Option<(SyncedBlock, Duration)>,
}

/// What a stream looks up.
struct Slots {
    tags: Vec<Option<TagId>>,
    /// The wallet's newest request when they were chosen.
    request_sequence: u64,
}

fn read_request_sequence(store: &Store) -> Result<u64> {
    store.sql.query_total("SELECT MAX(sequence) FROM requests")
}

impl Listener {
    /// Receives the payments to `target` that the home shard mints after `cursor`.
    pub fn new(pool: &OperatorPool, target: WaitTarget, cursor: Cursor) -> Self {
        let (shard, height) = (pool.context.shard(), cursor.height());
        Self {
            target,
            reader: RecordReader::new(
                shard,
                height,
                cursor.local_frontier,
                cursor.receipt_frontier,
            ),
            stream: None,
            fault_count: 0,
            has_gap: false,
            resume_at: Duration::ZERO,
            unreached_fence: None,
            unread_mint: None,
            tail: None,
        }
    }

    /// Ends the stream. The next one continues without a gap.
    pub fn close_stream(&mut self) {
        (self.stream, self.unreached_fence) = (None, None);
    }

    /// Handles one reply or one fault. Fails only if no group of operators starts a stream.
    pub async fn receive_event(&mut self, pool: &OperatorPool) -> Result<Step> {
        let context = &pool.context;
        context.clock.sleep_until(self.resume_at).await;
        if self.has_gap {
            return Ok(Step::Gap);
        }
        let result = self.handle_event(pool).await;
        if result.is_err() {
            self.resume_at = context.clock.monotonic_time() + context.get_epoch_duration(1);
        }
        result
    }

    async fn handle_event(&mut self, pool: &OperatorPool) -> Result<Step> {
        let clock = &pool.context.clock;
        let (mut stream, slots) = match self.stream.take() {
            Some(stream) => stream,
            None => self.open_stream(pool, None).await?,
        };
        let event = stream.receive_event(pool.timeout() / 2).await;
        let received_at = clock.monotonic_time();
        if event.is_ok() && self.is_outdated(pool, &stream, &slots, received_at).await? {
            // The reply may hold a table with a payment to a new request, so it is read again.
            let entry = Arc::clone(&stream.group.entry);
            let (stream, result) = join(
                self.open_stream(pool, Some(stream)),
                update_statuses(pool, &entry),
            )
            .await;
            self.stream = Some(stream?);
            result?;
            return Ok(Step::Idle);
        }
        let result = match event {
            Ok(Event::Expired) => return Ok(Step::Gap),
            Ok(Event::Heartbeat) => Ok(Step::Idle),
            Ok(Event::Update(update)) => self.store_update(pool, &stream, &slots, *update).await,
            Err(fault) => Err(fault.into()),
        };
        let result = result.and_then(|step| {
            self.check_fence(pool, received_at)?;
            Ok(step)
        });
        match result {
            Ok(step) => {
                self.stream = Some((stream, slots));
                Ok(step)
            }
            Err(AttemptError::Wallet(error)) => Err(error),
            Err(AttemptError::Gateway(fault)) => {
                self.fault_count += 1;
                if !pool.replace_suspect(&stream.group, &fault, self.fault_count) {
                    stream.group.entry.mark_failed();
                    self.fault_count = 0;
                }
                (self.unreached_fence, self.unread_mint) = (None, None);
                Ok(Step::Idle)
            }
        }
    }

    fn get_stream_epoch_count(&self) -> u32 {
        match self.target {
            WaitTarget::Wallet => WALLET_STREAM_EPOCH_COUNT,
            _ => REQUEST_STREAM_EPOCH_COUNT,
        }
    }

    /// Tells whether `stream` has reached its age, or lacks a request that the wallet has issued. The
    /// entry gateway sees each such request being issued, so the new stream shows nothing more.
    async fn is_outdated(
        &self,
        pool: &OperatorPool,
        stream: &RecordStream,
        slots: &Slots,
        now: Duration,
    ) -> Result<bool> {
        let (context, age) = (&pool.context, now.saturating_sub(stream.started_at));
        Ok(
            age >= context.get_epoch_duration(self.get_stream_epoch_count())
                || self.target == WaitTarget::Wallet
                    && age >= context.get_epoch_duration(1)
                    && context.read_store(read_request_sequence).await? != slots.request_sequence,
        )
    }

    /// Opens a stream, at the operators of `previous` unless they fail.
    async fn open_stream(
        &self,
        pool: &OperatorPool,
        previous: Option<RecordStream>,
    ) -> Result<(RecordStream, Slots)> {
        let (context, target) = (&pool.context, self.target.clone());
        let (started_at, previous_group) = (
            context.clock.monotonic_time(),
            previous.map(|stream| stream.group),
        );
        let lifetime =
            context.get_epoch_duration(self.get_stream_epoch_count() + TIMEOUT_EPOCH_COUNT);
        let slots = context.read_store(move |store| {
            let now_ms = store.read_cursor()?.ledger_time_ms();
            let first_day = *list_tag_days(&store.account.genesis.timing, now_ms).start();
            let last_day = get_tag_period(now_ms.saturating_add(lifetime.as_millis() as u64));
            Ok(Slots {
                tags: target.select_tags(store, first_day..=last_day)?,
                request_sequence: read_request_sequence(store)?,
            })
        });
        let slots = slots.await?;
        let derive_key = |tag: &Option<TagId>| {
            tag.map_or_else(rand::random, |tag| tag.derive_lookup_key(&context.account))
        };
        let keys: &[LookupKey] = &Vec::from_iter(slots.tags.iter().map(derive_key));
        let tick = context.get_epoch_duration(1) / CALL_TICKS_PER_EPOCH;
        (context.clock)
            .sleep_until(round_up_to_tick(
                started_at,
                context.clock.monotonic_time(),
                tick,
            ))
            .await;
        let reader = &self.reader;
        if let Some(group) = previous_group {
            match RecordStream::open(pool, group.clone(), reader, keys).await {
                Ok(stream) => return Ok((stream, slots)),
                Err(fault) if pool.replace_suspect(&group, &fault, 1) => {}
                Err(_) => group.entry.mark_failed(),
            }
        }
        let open = |group| async move { Ok(RecordStream::open(pool, group, reader, keys).await?) };
        Ok((pool.run_on_group(open).await?, slots))
    }

    async fn store_update(
        &mut self,
        pool: &OperatorPool,
        stream: &RecordStream,
        slots: &Slots,
        update: RecordUpdate,
    ) -> Result<Step, AttemptError> {
        let (context, is_tail_long) = (&pool.context, update.is_tail_long);
        let (received_at, has_answers) =
            (context.clock.monotonic_time(), !update.answers.is_empty());
        let progress = self
            .reader
            .accept_update(&stream.query, update, |checkpoint| {
                checkpoint
                    .verify(context.committees(), context.shard())
                    .is_ok()
            });
        let RecordProgress {
            checkpoint,
            groups,
            records,
            record_groups,
        } = progress.map_err(|error| stream.group.attribute_error(error))?;
        let (checkpoint, height) = (
            VerifiedCheckpoint::new(checkpoint, groups),
            self.reader.height(),
        );
        let is_withholding = self.is_table_withheld(pool, &checkpoint.cursor);
        let timing = &context.genesis().timing;
        let hits = Vec::from_iter(records.into_iter().filter_map(|record| {
            let days = list_tag_days(timing, record.info.save_time_ms());
            let tag = slots.tags[record.slot_index].filter(|tag| days.contains(&tag.day))?;
            Some(convert_record(record, tag))
        }));
        // The records' groups stay out of the checkpoint, where they could save a request for a path.
        let apply = move |store: &Store| {
            apply_hits(store, &hits)?;
            (record_groups.iter())
                .try_for_each(|(&(tree, id), &group)| store.write_needed_group(tree, id, group))
        };
        self.has_gap = true;
        pool.commit_findings(checkpoint, apply).await?;
        self.has_gap = false;
        self.pause_until_tick(pool, received_at);
        if has_answers {
            self.fault_count = 0;
        }
        match is_tail_long {
            true => self.search_tail(pool).await?,
            false => self.tail = None,
        }
        match is_withholding {
            true => Err(GatewayFault::Behind { height }.into()),
            false => Ok(Step::Stored { height }),
        }
    }

    fn pause_until_tick(&mut self, pool: &OperatorPool, reply_time: Duration) {
        let tick = pool.context.get_epoch_duration(1) / DECODING_TICKS_PER_EPOCH;
        self.resume_at = round_up_to_tick(reply_time, pool.context.clock.monotonic_time(), tick);
    }

    /// Searches the home shard's unminted batches, at most twice in an epoch.
    async fn search_tail(&mut self, pool: &OperatorPool) -> Result<()> {
        let context = &pool.context;
        let read_block = match self.tail {
            Some((_, time)) if self.resume_at < time + context.get_epoch_duration(1) / 2 => {
                return Ok(());
            }
            Some((block, _)) => block,
            None => {
                context
                    .read_store(|store| store.read_synced_block())
                    .await?
            }
        };
        context.clock.sleep_until(self.resume_at).await;
        let started_at = self.resume_at;
        let mut checkpoint = pool.fetch_checkpoint(Some(read_block)).await?;
        let hits = (pool.read_tail(&mut checkpoint, BatchSearcher::new(None, false))).await?;
        let (block, read_at) = (
            SyncedBlock::from_cursor(&checkpoint.cursor),
            context.clock.monotonic_time(),
        );
        pool.commit_findings(checkpoint, move |store| apply_hits(store, &hits))
            .await?;
        self.tail = Some((block, started_at));
        self.pause_until_tick(pool, read_at);
        Ok(())
    }

    /// Rule RECORD-5: tells whether the entry gateway sends checkpoints, but not their tables. A tick
    /// ends with the first seal that is an epoch newer than its start, if not earlier.
    fn is_table_withheld(&mut self, pool: &OperatorPool, cursor: &Cursor) -> bool {
        let next_position = self.reader.next_position();
        let time_ms = (cursor.header.as_ref()).and_then(|header| header.active_time_ms());
        let newest = (cursor.receipt_frontier.leaf_count(), time_ms.unwrap_or(0));
        self.unread_mint = [self.unread_mint, Some(newest)]
            .into_iter()
            .flatten()
            .find(|&(leaf_count, _)| leaf_count > next_position);
        let timeout_ms = pool.timeout().as_millis() as u64;
        (self.unread_mint)
            .is_some_and(|(_, unread_ms)| newest.1.saturating_sub(unread_ms) > timeout_ms)
    }

    /// Rule RECORD-5: fails if the stream has stayed behind a fence.
    fn check_fence(&mut self, pool: &OperatorPool, now: Duration) -> Result<(), GatewayFault> {
        let (height, newest) = (
            self.reader.height(),
            (pool.context.fences().final_height(), now),
        );
        self.unreached_fence = [self.unreached_fence, Some(newest)]
            .into_iter()
            .flatten()
            .find(|&(fence_height, _)| fence_height > height);
        match self.unreached_fence {
            Some((_, since)) if now >= since + pool.timeout() => {
                Err(GatewayFault::Behind { height })
            }
            _ => Ok(()),
        }
    }
}

/// Stores the status of all shards, which updates do not hold. The stream itself shows whether `entry`
/// has failed.
async fn update_statuses(pool: &OperatorPool, entry: &Gateway) -> Result<()> {
    let reply = entry.await_with_timeout(pool.timeout() / 2, entry.client.get_network_status());
    match reply.await {
        Ok(status) if status.verify(pool.context.committees()).is_ok() => {
            let write = move |store: &Store| {
                store.write_shard_statuses(&ShardStatuses::new(status))?;
                store.settle_payments()
            };
            pool.context.write_store(write).await
        }
        _ => Ok(()),
    }
}

fn convert_record(record: Record, tag: TagId) -> Hit {
    Hit {
        tag,
        batch: BatchLocation::from_table(record.leaf, record.leaf_path.position, &record.info),
        output: record.output,
        batch_path: record.batch_path,
        transaction_outputs: Vec::new(),
    }
}
