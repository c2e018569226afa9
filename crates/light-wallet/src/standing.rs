//! Keeps a standing query open, and shows its records as attested payments.

use std::{
    convert::Infallible,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, channel::mpsc, future::try_join};
use shardnote_pir::{StandingQuery, Tick, TickRecord, list_tag_days};
use shardnote_protocol::{encryption::OutputScanner, request::get_tag_period};
use shardnote_wallet_core::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::AttemptError,
    payment::Payment,
    store::Store,
};
use tokio::sync::Notify;

use crate::{
    apply::is_note_known,
    check::CheckTarget,
    keys::TagId,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool, QueryGroup},
};

/// No honest gateway ends a query earlier without an error.
const MIN_QUERY_EPOCH_COUNT: u32 = 4;
/// The pause after all gateways have failed.
const RETRY_EPOCH_COUNT: u32 = 2;
/// The root seals at least once in each epoch, so after this many without a table it is stalled.
const STALL_EPOCH_COUNT: u32 = 3;
/// The records that wait for their decryption. Further ones are left to the checks.
const MAX_QUEUED_RECORD_COUNT: usize = 64;

struct FoundRecord {
    tag: TagId,
    record: TickRecord,
    epoch: u64,
}

/// What consecutive queries share.
struct Progress {
    read_epoch: u64,
    last_reply_at: Duration,
    last_table_at: Duration,
    records: mpsc::Sender<FoundRecord>,
}

struct Listener {
    pool: OperatorPool,
    target: CheckTarget,
    stall_signal: Arc<Notify>,
    progress: Mutex<Progress>,
}

/// Runs standing queries for `target` until the store fails. The cursor must be recent. It notifies
/// `stall_signal` while a gateway answers and has no new table.
pub(crate) async fn listen_for_records(
    pool: OperatorPool,
    target: CheckTarget,
    stall_signal: Arc<Notify>,
) -> Result<Infallible> {
    let (context, (sender, mut records)) =
        (pool.context.clone(), mpsc::channel(MAX_QUEUED_RECORD_COUNT));
    let started_at = context.clock.monotonic_time();
    let progress = Progress {
        read_epoch: context.read_cursor().await?.minted_epoch(),
        last_reply_at: started_at,
        last_table_at: started_at,
        records: sender,
    };
    let listener = Listener {
        pool,
        target,
        stall_signal,
        progress: Mutex::new(progress),
    };
    // Rule TICK-3: the queries never wait for this, and nothing that it finds reaches them.
    let show_records = async {
        while let Some(found) = records.next().await {
            context
                .read_store(|store| show_record(store, found))
                .await?;
        }
        Ok(())
    };
    Ok(try_join(listener.run_queries(), show_records).await?.0)
}

/// Rule TICK-4.
fn show_record(store: &Store, FoundRecord { tag, record, epoch }: FoundRecord) -> Result<()> {
    let account = store.account;
    let opened = OutputScanner::new(&account.viewing_key).open_as_payee(&record.output);
    let Some(opened) = opened.filter(|opened| {
        opened.note.value > 0
            && opened.note.shard == account.shard
            && record.accept_mask.accepts(account.shard)
            && tag.key.matches_diversifier(account, opened.diversifier)
            && list_tag_days(&account.genesis.timing, record.timestamp_ms).contains(&tag.day)
    }) else {
        return Ok(());
    };
    let nullifier = (opened.note).derive_nullifier(account.viewing_key.nullifier_key);
    if is_note_known(store, nullifier)? {
        return Ok(());
    }
    let payment = Payment::from_incoming_note(account, &opened, record.output.commitment);
    (account.attested).insert_payment(store, &payment, nullifier, epoch)
}

/// Returns the days of the tags that payers can use during a query of `epoch_count` epochs. The cursor
/// is about one check old at most, and a check interval is no longer than a query.
fn list_query_days(store: &Store, now_ms: u64, epoch_count: u32) -> RangeInclusive<u64> {
    let timing = &store.account.genesis.timing;
    let first_day = *list_tag_days(timing, now_ms).start();
    let end_ms = now_ms + 3 * u64::from(epoch_count) * timing.epoch_ms;
    first_day..=get_tag_period(end_ms).min(first_day + 1)
}

impl Listener {
    fn context(&self) -> &Context {
        &self.pool.context
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("no holder panics")
    }

    async fn run_queries(&self) -> Result<Infallible> {
        let (context, mut query_count) = (self.context(), 0);
        loop {
            query_count += 1;
            let slots = &self.select_slots(query_count).await?;
            let result = self.pool.run_on_group(|group| async move {
                let result = self.run_query(&group, slots).await;
                result.map_err(AttemptError::Gateway)
            });
            // The checks report gateways that fail.
            if result.await.is_err() {
                (context
                    .clock
                    .sleep(context.get_epoch_duration(RETRY_EPOCH_COUNT)))
                .await;
            }
        }
    }

    async fn select_slots(&self, query_count: usize) -> Result<Vec<Option<TagId>>> {
        let target = self.target.clone();
        let read = move |store: &Store| {
            let (now_ms, mut slots) = (store.read_cursor()?.timestamp_ms(), Vec::new());
            for day in list_query_days(store, now_ms, target.schedule().query_epoch_count) {
                slots.extend(target.select_standing_tags(store, day, now_ms, query_count)?);
            }
            Ok(slots)
        };
        self.context().read_store(read).await
    }

    /// Runs one query until it is due for replacement.
    async fn run_query(
        &self,
        group: &QueryGroup,
        slots: &[Option<TagId>],
    ) -> Result<(), GatewayFault> {
        let (context, entry, timeout) = (self.context(), &group.entry, self.pool.timeout());
        let derive_key = |tag: TagId| tag.derive_lookup_key(&context.account);
        let keys = slots.iter().map(|tag| tag.map(derive_key)).collect();
        let (operators, after_epoch) = (
            group.list_peer_keys(context),
            self.lock_progress().read_epoch,
        );
        let (mut query, request) =
            StandingQuery::new(&operators, keys, after_epoch, &mut rand::rng())
                .map_err(|error| group.attribute_error(error))?;
        let last_reply_at = self.lock_progress().last_reply_at;
        (self
            .pool
            .wait_for_tick_since(last_reply_at, DECODING_TICKS_PER_EPOCH))
        .await;
        let opened_at = context.clock.monotonic_time();
        let has_lasted = |epoch_count| {
            context.clock.measure_since(opened_at) >= context.get_epoch_duration(epoch_count)
        };
        let call = entry.client.open_standing_query(&request);
        let mut stream = Some(entry.await_with_timeout(timeout, call).await?);
        while let Some(replies) = &mut stream {
            let reply = entry.await_with_timeout(timeout, replies.try_next()).await;
            self.lock_progress().last_reply_at = context.clock.monotonic_time();
            let Some(reply) = reply? else {
                let is_valid = has_lasted(MIN_QUERY_EPOCH_COUNT);
                return is_valid
                    .then_some(())
                    .ok_or(GatewayFault::InvalidQueryReply);
            };
            // A new query would restart the timeout of a silent peer, so this one waits for a table.
            let delay = if matches!(reply, Ok(None)) {
                STALL_EPOCH_COUNT
            } else {
                0
            };
            if has_lasted(self.target.schedule().query_epoch_count + delay) {
                stream = None;
            }
            let tick = query.accept_reply(reply);
            self.lock_progress().read_epoch = query.read_epoch();
            self.record_tick(tick.map_err(|error| group.attribute_error(error))?, slots);
        }
        Ok(())
    }

    /// `tick` is `None` for a heartbeat.
    fn record_tick(&self, tick: Option<Tick>, slots: &[Option<TagId>]) {
        let mut progress = self.lock_progress();
        let Some(Tick { epoch, records, .. }) = tick else {
            let max_gap = self.context().get_epoch_duration(STALL_EPOCH_COUNT);
            if progress.last_reply_at >= progress.last_table_at + max_gap {
                self.stall_signal.notify_waiters();
            }
            return;
        };
        progress.last_table_at = progress.last_reply_at;
        for (tag, record) in slots
            .iter()
            .zip(records)
            .filter_map(|(tag, record)| tag.zip(record))
        {
            progress
                .records
                .try_send(FoundRecord { tag, record, epoch })
                .ok();
        }
    }
}
