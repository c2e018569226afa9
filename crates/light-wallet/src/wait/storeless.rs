//! The calls of a [`super::listener::Listener`] for a new invoice, in a [`StorelessWallet`].

use std::{convert::Infallible, time::Duration};

use shardnote_pir::{MAX_STREAM_EPOCH_COUNT, Record, RecordReader, RecordUpdate, list_tag_days};
use shardnote_protocol::request::get_tag_period;
use shardnote_wallet_core::{
    context::Context,
    error::{GatewayFault, Result},
    fence::FenceSchedule,
    store::Cursor,
};

use super::{
    WaitOrigins,
    listener::{
        LAG_MEMORY_EPOCH_COUNT, LAG_TIMEOUT_FACTOR, MAX_DELAY_EPOCH_COUNT, compute_delay_ms,
    },
    pacing::StreamPacer,
    stream::{Event, RecordStream},
};
use crate::{
    backend::FENCE_INTERVAL_EPOCH_COUNT,
    keys::{KeyId, TagId},
    operators::{CALL_TICKS_PER_EPOCH, DECODING_TICKS_PER_EPOCH, OperatorPool},
    storeless::{StorelessInvoice, StorelessWallet},
};

/// The counters that a stream looks up for each day, before and after a complete sync.
const NEW_SLOT_COUNT: u64 = 1;
const SYNCED_SLOT_COUNT: u64 = 4;

struct StorelessListener<'a, F> {
    wallet: &'a StorelessWallet,
    key: KeyId,
    on_paid: F,
    /// The value that the invoice has received. Afterwards no answer is opened.
    received: u64,
    position: Position,
    pacer: StreamPacer,
    has_synced: bool,
    /// Whether an update has skipped unminted blocks since the last sync.
    has_tail_gap: bool,
    /// The least monotonic time minus timestamp of any block.
    min_delay_ms: i128,
    fault_count: usize,
    has_expired: bool,
    withheld_at: Option<Duration>,
    large_answer_at: Option<Duration>,
}

/// What the next request and the timers need of the newest checkpoint.
struct Position {
    reader: RecordReader,
    timestamp_ms: u64,
    ledger_time_ms: u64,
}

/// What one stream has not reached yet.
#[derive(Default)]
struct Backlog {
    /// The height of a fence, and since when.
    fence: Option<(u64, Duration)>,
    /// A minted leaf count, and the root's active time at it.
    mint: Option<(u64, u64)>,
}

impl Position {
    fn new(context: &Context, cursor: Cursor) -> Self {
        Self {
            timestamp_ms: cursor.timestamp_ms(),
            ledger_time_ms: cursor.ledger_time_ms(),
            reader: RecordReader::new(
                context.shard(),
                cursor.height(),
                cursor.local_frontier,
                cursor.receipt_frontier,
            ),
        }
    }
}

impl StorelessWallet {
    /// Waits for `duration`, which is at most 30 epochs, and returns the value that `invoice` has
    /// received. It calls `on_paid` once it has decrypted the payment.
    pub async fn wait_for_payment(
        &self,
        invoice: StorelessInvoice,
        duration: Duration,
        on_paid: impl FnMut(),
    ) -> Result<u64> {
        let context = &self.pool().context;
        let (clock, position) = (&context.clock, Position::new(context, invoice.cursor));
        let mut listener = StorelessListener {
            wallet: self,
            key: invoice.key,
            on_paid,
            received: 0,
            min_delay_ms: compute_delay_ms(clock.monotonic_time(), position.timestamp_ms),
            position,
            pacer: StreamPacer::new(context),
            has_synced: false,
            has_tail_gap: false,
            fault_count: 0,
            has_expired: false,
            withheld_at: None,
            large_answer_at: None,
        };
        let interval = context.get_epoch_duration(FENCE_INTERVAL_EPOCH_COUNT);
        let (fences, mut last_result) = (FenceSchedule::new(context.clone(), interval), Ok(()));
        context.fences().set_suspended(true);
        let streams = fences.run_beside(listener.read_streams(&mut last_result));
        match clock.run_with_timeout(duration, streams).await {
            Some(Err(error)) => Err(error),
            None if listener.received == 0 => last_result.map(|()| 0),
            None => Ok(listener.received),
        }
    }
}

impl<'a, F: FnMut()> StorelessListener<'a, F> {
    fn pool(&self) -> &'a OperatorPool {
        self.wallet.pool()
    }

    /// Keeps a failure of all gateways in `last_result`, until a stream has started.
    async fn read_streams(&mut self, last_result: &mut Result<()>) -> Result<Infallible> {
        let context = &self.pool().context;
        loop {
            self.schedule_fences();
            // The large futures are boxed, because a wait spends nearly all of its time without them.
            let result = match Box::pin(self.open_stream()).await {
                Ok(stream) => {
                    *last_result = Ok(());
                    self.read_stream(stream).await
                }
                Err(error) => Err(error),
            };
            match result {
                Err(error) if error.is_gateway_failure() => {
                    *last_result = Err(error);
                    context.clock.sleep(context.get_epoch_duration(1)).await;
                }
                result => result?,
            }
        }
    }

    /// Rule FENCE-5: until its first sync, a wait fetches fences only while its stream is late.
    fn schedule_fences(&self) {
        let context = &self.pool().context;
        let max_delay = context.get_epoch_duration(MAX_DELAY_EPOCH_COUNT);
        let delay_ms = compute_delay_ms(context.clock.monotonic_time(), self.position.timestamp_ms);
        let is_late = delay_ms - self.min_delay_ms > max_delay.as_millis() as i128;
        context.fences().set_suspended(!self.has_synced && !is_late);
    }

    async fn open_stream(&self) -> Result<RecordStream> {
        let (pool, context) = (self.pool(), &self.pool().context);
        let now_ms = self.position.ledger_time_ms;
        let lifetime = context.get_epoch_duration(MAX_STREAM_EPOCH_COUNT);
        let first_day = *list_tag_days(&context.genesis().timing, now_ms).start();
        let days = first_day..=get_tag_period(now_ms + lifetime.as_millis() as u64);
        let slot_count = match self.has_synced {
            true => SYNCED_SLOT_COUNT,
            false => NEW_SLOT_COUNT,
        };
        let key = self.key;
        let tags = (days.rev())
            .flat_map(|day| (0..slot_count).map(move |counter| TagId { day, key, counter }));
        let keys = &Vec::from_iter(tags.map(|tag| tag.derive_lookup_key(&context.account)));
        let tick = context.get_epoch_duration(1) / CALL_TICKS_PER_EPOCH;
        context.clock.sleep(tick).await;
        let reader = &self.position.reader;
        let open =
            |group| async move { Ok(self.pacer.open_stream(pool, group, reader, keys).await?) };
        pool.run_on_group(open).await
    }

    /// Returns once the stream has failed.
    async fn read_stream(&mut self, mut stream: RecordStream) -> Result<()> {
        let (pool, context) = (self.pool(), &self.pool().context);
        let tick = context.get_epoch_duration(1) / DECODING_TICKS_PER_EPOCH;
        let (mut backlog, mut pause) = (Backlog::default(), Duration::ZERO);
        let fault = loop {
            self.schedule_fences();
            let event = stream.receive_event(pause + pool.timeout() / 2).await;
            // After an update, a light wallet pauses until a tick before its timeout starts.
            pause = tick * u32::from(matches!(event, Ok(Event::Update(_))));
            let result = match event {
                Ok(Event::Heartbeat) => Ok(()),
                Ok(Event::Update(update)) => self.skim_update(&stream, *update, &mut backlog),
                Ok(Event::Expired) if self.has_expired => {
                    drop(stream);
                    return Box::pin(self.restart_reader()).await;
                }
                Ok(Event::Expired) => {
                    self.has_expired = true;
                    Err(self.build_behind_fault())
                }
                Err(fault) => Err(fault),
            };
            if let Err(fault) = result.and_then(|()| self.check_fence(&mut backlog)) {
                break fault;
            }
            // A light wallet keeps reading its stream during this sync. Here the replies queue up.
            if self.has_tail_gap {
                Box::pin(self.run_sync()).await?;
            }
        };
        (self.pacer).record_fault(&fault, context.clock.monotonic_time());
        context.clock.sleep(tick).await;
        self.fault_count += 1;
        if !pool.replace_suspect(&stream.group, &fault, self.fault_count) {
            stream.group.entry.mark_failed();
            self.fault_count = 0;
        }
        Ok(())
    }

    fn skim_update(
        &mut self,
        stream: &RecordStream,
        update: RecordUpdate,
        backlog: &mut Backlog,
    ) -> Result<(), GatewayFault> {
        let (pool, context) = (self.pool(), &self.pool().context);
        let (header, now) = (&update.proof.header, context.clock.monotonic_time());
        let (timestamp_ms, ledger_time_ms) = (header.context.timestamp_ms, header.ledger_time_ms());
        let active_time_ms = header.active_time_ms().unwrap_or(0);
        if update.answers.iter().any(|answer| answer.is_table_large()) {
            self.large_answer_at = Some(now);
        }
        self.has_tail_gap |= update.has_tail_gap;
        if !update.answers.is_empty() || !update.tail_answers.is_empty() {
            (self.fault_count, self.has_expired) = (0, false);
        }
        let query = (self.received == 0).then_some(&stream.query);
        let position = &mut self.position;
        let records = (position.reader.skim_update(query, update))
            .map_err(|error| stream.group.attribute_error(error))?;
        position.timestamp_ms = timestamp_ms;
        position.ledger_time_ms = ledger_time_ms.unwrap_or(timestamp_ms);
        self.min_delay_ms = self.min_delay_ms.min(compute_delay_ms(now, timestamp_ms));
        self.record_value(
            records
                .iter()
                .map(|record| open_record(context, record))
                .sum(),
        );

        // Rule RECORD-5: the entry gateway may send checkpoints, but not their tables.
        let next_position = self.position.reader.next_position();
        backlog.mint = [
            backlog.mint,
            Some((self.position.reader.counts().receipt, active_time_ms)),
        ]
        .into_iter()
        .flatten()
        .find(|&(leaf_count, _)| leaf_count > next_position);
        let memory = context.get_epoch_duration(LAG_MEMORY_EPOCH_COUNT);
        let is_recent = |time: Option<Duration>, age| time.is_some_and(|time| now < time + age);
        let timeout = match is_recent(self.withheld_at, memory)
            || is_recent(self.large_answer_at, pool.timeout())
        {
            true => pool.timeout() * LAG_TIMEOUT_FACTOR,
            false => pool.timeout(),
        };
        match backlog.mint {
            Some((_, since_ms))
                if Duration::from_millis(active_time_ms.saturating_sub(since_ms)) > timeout =>
            {
                self.withheld_at = Some(now);
                Err(self.build_behind_fault())
            }
            _ => Ok(()),
        }
    }

    /// Rule RECORD-5: fails if the stream has stayed behind a fence.
    fn check_fence(&self, backlog: &mut Backlog) -> Result<(), GatewayFault> {
        let (pool, context) = (self.pool(), &self.pool().context);
        let now = context.clock.monotonic_time();
        backlog.fence = [backlog.fence, Some((context.fences().final_height(), now))]
            .into_iter()
            .flatten()
            .find(|&(height, _)| height > self.position.reader.height());
        match backlog.fence {
            Some((_, since)) if now >= since + pool.timeout() => Err(self.build_behind_fault()),
            _ => Ok(()),
        }
    }

    /// Continues at a new checkpoint, after a complete sync if either tree has an unread leaf.
    async fn restart_reader(&mut self) -> Result<()> {
        let context = &self.pool().context;
        let spend_context = self
            .wallet
            .fetch_spend_context(self.position.reader.counts())
            .await?;
        let mut cursor = Cursor::from_checkpoint(spend_context.update.checkpoint);
        let reader = &self.position.reader;
        if cursor.receipt_frontier.leaf_count() == reader.next_position()
            && cursor.local_frontier.leaf_count() == reader.tail_position()
        {
            context.clock.sleep(context.get_epoch_duration(1)).await;
        } else {
            self.run_sync().await?;
            cursor = context.read_cursor().await?;
        }
        (self.position, self.has_expired) = (Position::new(context, cursor), false);
        Ok(())
    }

    /// Runs the complete sync of a light wallet, which creates the database.
    async fn run_sync(&mut self) -> Result<()> {
        (WaitOrigins::default().run_sync(&self.wallet.synchronizer)).await?;
        let balance = (self.pool().context).read_store(|store| store.compute_balance());
        self.record_value(balance.await?.private.0);
        (self.has_synced, self.has_tail_gap) = (true, false);
        Ok(())
    }

    fn record_value(&mut self, value: u64) {
        if self.received == 0 && value > 0 {
            self.received = value;
            (self.on_paid)();
        }
    }

    fn build_behind_fault(&self) -> GatewayFault {
        let height = self.position.reader.height();
        GatewayFault::Behind { height }
    }
}

/// Rule WALLET-1: returns the value that `record` pays the wallet, or 0.
fn open_record(context: &Context, record: &Record) -> u64 {
    let (shard, leaf) = (context.shard(), &record.leaf);
    let is_accepted = leaf.source_shard == shard || leaf.accept_mask.accepts(shard);
    let opened = (context.account.create_scanner()).open_as_payee(&record.output);
    (opened.filter(|opened| is_accepted && opened.note.shard == shard))
        .map_or(0, |opened| opened.note.value)
}
