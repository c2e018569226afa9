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
    lag::LagMonitor,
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
    lag: LagMonitor,
    fault_count: usize,
    has_expired: bool,
    /// The monotonic time up to which streams and syncs have read the shard without a gap.
    read_time: Duration,
}

/// What the next request needs of the newest checkpoint.
struct Position {
    reader: RecordReader,
    ledger_time_ms: u64,
}

impl Position {
    fn new(context: &Context, cursor: Cursor, first_position: u64) -> Self {
        let mut position = Self {
            ledger_time_ms: cursor.ledger_time_ms(),
            reader: RecordReader::new(
                context.shard(),
                cursor.height(),
                cursor.local_frontier,
                cursor.receipt_frontier,
            ),
        };
        position.reader.skip_tables(first_position);
        position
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
        let clock = &context.clock;
        let mut listener = StorelessListener {
            wallet: self,
            key: invoice.key,
            on_paid,
            received: 0,
            lag: LagMonitor::new(context, invoice.cursor.timestamp_ms()),
            position: Position::new(context, invoice.cursor, invoice.first_position),
            pacer: StreamPacer::new(context),
            has_synced: false,
            has_tail_gap: false,
            fault_count: 0,
            has_expired: false,
            read_time: clock.monotonic_time(),
        };
        let interval = context.get_epoch_duration(FENCE_INTERVAL_EPOCH_COUNT);
        let (fences, mut last_result) = (FenceSchedule::new(context.clone(), interval), Ok(()));
        context.fences().set_suspended(true);
        let streams = fences.run_beside(listener.read_streams(&mut last_result));
        match clock.run_with_timeout(duration, streams).await {
            Some(Err(error)) => Err(error),
            None if listener.received == 0 => {
                (last_result.and(context.check_read_time(listener.read_time))).map(|()| 0)
            }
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
            self.schedule_fences(false);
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
    fn schedule_fences(&self, has_stream: bool) {
        let context = &self.pool().context;
        let is_late = has_stream && self.lag.is_late(context);
        (context.fences()).set_suspended(!self.has_synced && !is_late);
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
        let mut pause = Duration::ZERO;
        self.lag.reset_timers();
        let fault = loop {
            self.schedule_fences(true);
            let event = stream.receive_event(pause + pool.timeout() / 2).await;
            // After an update, a light wallet pauses until a tick before its timeout starts.
            pause = tick * u32::from(matches!(event, Ok(Event::Update(_))));
            let result = match event {
                Ok(Event::Heartbeat) => Ok(()),
                Ok(Event::Update(update)) => self.skim_update(&stream, *update),
                Ok(Event::Expired) if self.has_expired => {
                    drop(stream);
                    return Box::pin(self.restart_reader()).await;
                }
                Ok(Event::Expired) => {
                    self.has_expired = true;
                    let height = self.position.reader.height();
                    Err(GatewayFault::Behind { height })
                }
                Err(fault) => Err(fault),
            };
            let (height, now) = (
                self.position.reader.height(),
                context.clock.monotonic_time(),
            );
            if !self.has_tail_gap {
                self.read_time = self.read_time.max(self.lag.read_time());
            }
            if let Err(fault) = result.and_then(|()| self.lag.check_fence(pool, height, now)) {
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
    ) -> Result<(), GatewayFault> {
        let (pool, context) = (self.pool(), &self.pool().context);
        let (header, now) = (update.proof.header.clone(), context.clock.monotonic_time());
        self.lag.record_answers(&update, now);
        self.has_tail_gap |= update.has_tail_gap;
        let (is_tail_long, omitted_end) = (update.is_tail_long, update.omitted_end);
        if !update.answers.is_empty() || !update.tail_answers.is_empty() {
            (self.fault_count, self.has_expired) = (0, false);
        }
        let query = (self.received == 0).then_some(&stream.query);
        let records = (self.position.reader.skim_update(query, update))
            .map_err(|error| stream.group.attribute_error(error))?;
        self.position.ledger_time_ms =
            (header.ledger_time_ms()).unwrap_or(header.context.timestamp_ms);
        let values = records.iter().map(|record| open_record(context, record));
        // The invoice has one payment, which both a tail table and the table of its seal can hold.
        self.record_value(values.max().unwrap_or(0));
        let result =
            (self.lag).check_tables(pool, &header, self.position.reader.next_position(), now);
        let tail_position = self.position.reader.tail_position();
        (self.lag).record_tail(
            &header,
            is_tail_long || tail_position < omitted_end,
            tail_position,
        );
        result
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
        if cursor.receipt_frontier.leaf_count() <= reader.next_position()
            && cursor.local_frontier.leaf_count() == reader.tail_position()
        {
            context.clock.sleep(context.get_epoch_duration(1)).await;
        } else {
            self.run_sync().await?;
            cursor = context.read_cursor().await?;
        }
        let next_position = self.position.reader.next_position();
        (self.position, self.has_expired) = (Position::new(context, cursor, next_position), false);
        Ok(())
    }

    /// Runs the complete sync of a light wallet, which creates the database.
    async fn run_sync(&mut self) -> Result<()> {
        let origins = WaitOrigins::default();
        origins.run_sync(&self.wallet.synchronizer).await?;
        self.read_time = self.read_time.max(origins.get_read_time());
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
}

/// Rule WALLET-1: returns the value that `record` pays the wallet, or 0.
fn open_record(context: &Context, record: &Record) -> u64 {
    let (shard, leaf) = (context.shard(), &record.leaf);
    let is_accepted = leaf.source_shard == shard || leaf.accept_mask.accepts(shard);
    let opened = (context.account.create_scanner()).open_as_payee(&record.output);
    (opened.filter(|opened| is_accepted && opened.note.shard == shard))
        .map_or(0, |opened| opened.note.value)
}
