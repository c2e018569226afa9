//! Reads consecutive streams of records, and replaces the operators that fail.
//!
//! Rule RECORD-6: a record never causes or moves a request, so each update is followed by a pause
//! until a tick.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use shardnote_pir::{RecordUpdate, list_tag_days};
use shardnote_protocol::{request::get_tag_period, tag::LookupKey};
use shardnote_wallet_core::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::{AttemptError, Gateway},
    store::{ShardStatuses, Store},
};

use super::{
    WaitStart,
    lag::LagMonitor,
    pacing::StreamPacer,
    slots::WaitTarget,
    stream::{Event, RecordStream},
    tail::TailProgress,
    updates::UpdateChain,
};
use crate::{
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
    /// An update is stored, and the blocks up to `height` are read and verified.
    Stored {
        height: u64,
        /// Whether the update may have changed a request. That depends on payments.
        is_applied: bool,
    },
    /// The stream has failed, and its last update may have changed a request.
    Failed,
    /// The listener has missed a table, and cannot continue.
    Gap,
}

pub(super) struct Listener {
    pub target: WaitTarget,
    updates: UpdateChain,
    stream: Option<(RecordStream, Slots)>,
    pacer: StreamPacer,
    /// The faults of streams since the last answer from a table.
    fault_count: usize,
    /// Whether an entry gateway has lacked the next table since the last answer.
    has_expired: bool,
    lag: LagMonitor,
    /// When the last reply or fault arrived.
    received_at: Duration,
    /// No request starts earlier.
    resume_at: Duration,
    tail: TailProgress<u64>,
    /// When an update has skipped unminted blocks, until the caller takes it.
    pub tail_gap_at: Option<Duration>,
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
    /// Receives the payments to `target` that the home shard mints after `start`.
    pub fn new(pool: &OperatorPool, target: WaitTarget, start: WaitStart) -> Self {
        let WaitStart {
            cursor,
            first_position,
        } = start;
        Self {
            target,
            lag: LagMonitor::new(&pool.context, cursor.timestamp_ms()),
            tail: TailProgress::new(cursor.height()),
            updates: UpdateChain::new(&pool.context, cursor, first_position),
            stream: None,
            pacer: StreamPacer::new(&pool.context),
            fault_count: 0,
            has_expired: false,
            received_at: Duration::ZERO,
            resume_at: Duration::ZERO,
            tail_gap_at: None,
        }
    }

    /// Ends the stream. The next one continues without a gap.
    pub fn close_stream(&mut self) {
        self.stream = None;
        self.lag.reset_fence_timer();
    }

    /// Unlike the end of [`Self::receive_event`], this time depends on no payment.
    pub fn received_at(&self) -> Duration {
        self.received_at
    }

    /// Tells whether a stream is open, and it or the home shard has fallen behind.
    pub fn is_late(&self, context: &Context) -> bool {
        self.stream.is_some() && self.lag.is_late(context)
    }

    /// Returns the monotonic time up to which the streams have delivered the shard's blocks and tables.
    pub fn read_time(&self) -> Duration {
        self.lag.read_time()
    }

    /// Handles one reply or one fault. Fails only if no group of operators starts a stream.
    pub async fn receive_event(&mut self, pool: &OperatorPool) -> Result<Step> {
        let context = &pool.context;
        context.clock.sleep_until(self.resume_at).await;
        if self.updates.has_gap() {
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
            None => Box::pin(self.open_stream(pool, None)).await?,
        };
        let event = stream.receive_event(pool.timeout() / 2).await;
        let received_at = clock.monotonic_time();
        self.received_at = received_at;
        let is_outdated =
            event.is_ok() && self.is_outdated(pool, &stream, &slots, received_at).await?;
        let event = match is_outdated {
            true => self.updates.check_newest(&pool.context).and(event),
            false => event,
        };
        if is_outdated && event.is_ok() {
            // The reply may hold a table with a payment to a new request, so it is read again.
            let entry = Arc::clone(&stream.group.entry);
            let (stream, result) = join(
                Box::pin(self.open_stream(pool, Some(stream))),
                Box::pin(update_statuses(pool, &entry)),
            )
            .await;
            self.stream = Some(stream?);
            result?;
            return Ok(Step::Idle);
        }
        let result = match event {
            Ok(Event::Expired) if self.has_expired => {
                return Box::pin(self.restart_without_gap(pool)).await;
            }
            // The gateway may just have restarted, and a complete sync costs more than a whole wait.
            Ok(Event::Expired) => {
                self.has_expired = true;
                let height = self.updates.reader().height();
                Err(GatewayFault::Behind { height }.into())
            }
            Ok(Event::Heartbeat) => Ok(Step::Idle),
            Ok(Event::Update(update)) => self.store_update(pool, &stream, &slots, *update).await,
            Err(fault) => Err(fault.into()),
        };
        let result = result.and_then(|step| {
            (self.lag).check_fence(pool, self.updates.reader().height(), received_at)?;
            Ok(step)
        });
        match result {
            Ok(step) => {
                self.stream = Some((stream, slots));
                Ok(step)
            }
            Err(AttemptError::Wallet(error)) => Err(error),
            Err(AttemptError::Gateway(fault)) => {
                // Otherwise the next entry gateway would be blamed for the false updates of this one.
                let fault = self
                    .updates
                    .check_newest(&pool.context)
                    .err()
                    .unwrap_or(fault);
                // Rule RECORD-6: the time at which the stream closes must not show whether the wallet
                // has verified a record.
                self.pause_until_tick(pool, received_at);
                pool.context.clock.sleep_until(self.resume_at).await;
                self.pacer.record_fault(&fault, received_at);
                self.fault_count += 1;
                if !pool.replace_suspect(&stream.group, &fault, self.fault_count) {
                    stream.group.entry.mark_failed();
                    self.fault_count = 0;
                }
                self.lag.reset_timers();
                Ok(Step::Failed)
            }
        }
    }

    /// Continues at a new checkpoint if the shard has neither minted nor saved an unread leaf, because a sync would then
    /// neither find a record nor move the position.
    async fn restart_without_gap(&mut self, pool: &OperatorPool) -> Result<Step> {
        let (context, checkpoint) = (&pool.context, pool.fetch_checkpoint(None).await?);
        let cursor = checkpoint.cursor.clone();
        let reader = self.updates.reader();
        if cursor.receipt_frontier.leaf_count() > reader.next_position()
            || cursor.local_frontier.leaf_count() != reader.tail_position()
        {
            return Ok(Step::Gap);
        }
        let updates = UpdateChain::new(context, cursor, reader.next_position());
        pool.commit_findings(checkpoint, |_| Ok(())).await?;
        (self.updates, self.has_expired) = (updates, false);
        self.resume_at = self.received_at + context.get_epoch_duration(1);
        Ok(Step::Failed)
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
        let now_ms = self.updates.ledger_time_ms();
        let slots = context.read_store(move |store| {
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
        let reader = self.updates.reader();
        if let Some(group) = previous_group {
            match self
                .pacer
                .open_stream(pool, group.clone(), reader, keys)
                .await
            {
                Ok(stream) => return Ok((stream, slots)),
                Err(fault) if pool.replace_suspect(&group, &fault, 1) => {}
                Err(_) => group.entry.mark_failed(),
            }
        }
        let open =
            |group| async move { Ok(self.pacer.open_stream(pool, group, reader, keys).await?) };
        Ok((pool.run_on_group(open).await?, slots))
    }

    async fn store_update(
        &mut self,
        pool: &OperatorPool,
        stream: &RecordStream,
        slots: &Slots,
        update: RecordUpdate,
    ) -> Result<Step, AttemptError> {
        let (is_tail_long, has_tail_gap) = (update.is_tail_long, update.has_tail_gap);
        let omitted_end = update.omitted_end;
        let received_at = self.received_at;
        let has_answers = !update.answers.is_empty() || !update.tail_answers.is_empty();
        self.lag.record_answers(&update, received_at);
        let header = update.proof.header.clone();
        let is_verified = (self.updates)
            .store_update(pool, stream, &slots.tags, update)
            .await?;
        let next_position = self.updates.reader().next_position();
        let lag_result = (self.lag).check_tables(pool, &header, next_position, received_at);
        self.pause_until_tick(pool, received_at);
        if has_answers {
            (self.fault_count, self.has_expired) = (0, false);
        }
        let tail_position = self.updates.reader().tail_position();
        let is_tail_long = is_tail_long || tail_position < omitted_end;
        (self.lag).record_tail(&header, is_tail_long, tail_position);
        match has_tail_gap {
            true => self.tail_gap_at = Some(received_at),
            false => (self.tail).record_update(header.height, &header, is_tail_long, tail_position),
        }
        lag_result?;
        Ok(Step::Stored {
            height: (self.updates.checked_height()).min(self.tail.read_block()),
            is_applied: is_verified || has_tail_gap,
        })
    }

    fn pause_until_tick(&mut self, pool: &OperatorPool, reply_time: Duration) {
        let tick = pool.context.get_epoch_duration(1) / DECODING_TICKS_PER_EPOCH;
        self.resume_at = round_up_to_tick(reply_time, pool.context.clock.monotonic_time(), tick);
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
