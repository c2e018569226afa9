//! Waits for a payment in a way that does not reveal its destination (rule PRIV-3).

use std::{
    collections::{BTreeSet, HashSet},
    mem::discriminant,
    sync::Arc,
    time::Duration,
};

use shardnote_protocol::{
    chain::ChainId, spend_context::MAX_MINT_LAG_EPOCH_COUNT, text::PaymentId,
};

use super::{Payer, PaymentEvent, PaymentOptions, WaitTarget};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    status::{PaymentKind, PaymentStatus},
    store::{ChainLag, Store},
};

/// The combined state of all parts of one payment.
struct Progress {
    /// The least advanced status among the payment's parts.
    status: PaymentStatus,
    /// The newest block and epoch of any part, once every part has one.
    height: Option<u64>,
    sealed_epoch: Option<u64>,
    /// Whether a payment to any healthy shard would be settled by now, or certified blocks show an outage.
    is_uniform_wait_over: bool,
}

impl Progress {
    fn read(store: &Store, id: &PaymentId, uniform_epoch_count: u32) -> Result<Self> {
        let mut parts = store.list_parts(id)?;
        let status = PaymentStatus::combine(parts.iter().map(|part| part.status))
            .ok_or(WalletError::UnknownPayment)?;
        let find_newest = |get_field: fn(&Payment) -> Option<u64>| {
            (parts.iter()).try_fold(0, |newest, part| Some(get_field(part)?.max(newest)))
        };
        let (height, sealed_epoch) = (
            find_newest(|part| part.height),
            find_newest(|part| part.sealed_epoch),
        );

        // Every other kind of transaction publicly stays within its shard.
        parts.retain(|part| part.kind == PaymentKind::Private && part.height.is_some());
        let (genesis, statuses) = (&store.account.genesis, store.read_shard_statuses()?);
        let epoch_ms = genesis.timing.epoch_ms;
        let cursor = store.read_cursor()?;
        // A gateway that withholds the statuses delays only a cross-shard payer, so that must not count as an
        // outage. A light wallet gets none during an outage.
        let are_statuses_current = store.account.is_light()
            || statuses.as_ref().map_or(0, |statuses| statuses.epoch) >= cursor.minted_epoch();
        let is_minted_everywhere = |epoch| {
            statuses.as_ref().is_some_and(|statuses| {
                statuses.list_active_shards(genesis).all(|shard| {
                    statuses.get_minted_epoch(shard) >= epoch
                        || statuses.get_lag_ms(shard) > MAX_MINT_LAG_EPOCH_COUNT * epoch_ms
                })
            })
        };
        let is_uniform_wait_over = parts.iter().all(|part| {
            let deadline_ms = part.timestamp_ms + u64::from(uniform_epoch_count) * epoch_ms;
            let is_overdue = cursor.timestamp_ms() > deadline_ms;
            (is_overdue && (part.sealed_epoch.is_none() || are_statuses_current))
                || part.sealed_epoch.is_some_and(is_minted_everywhere)
        });
        Ok(Self {
            status,
            height,
            sealed_epoch,
            is_uniform_wait_over,
        })
    }

    fn list_events(&self) -> impl Iterator<Item = PaymentEvent> {
        let outcome = match self.status {
            PaymentStatus::Pending | PaymentStatus::Saved => None,
            PaymentStatus::Settled => Some(PaymentEvent::Settled),
            PaymentStatus::Refunded => Some(PaymentEvent::Refunded),
            PaymentStatus::Failed => Some(PaymentEvent::Failed),
        };
        let saved = self.height.map(|height| PaymentEvent::Saved { height });
        let certified = self
            .sealed_epoch
            .map(|epoch| PaymentEvent::Certified { epoch });
        [saved, certified, outcome].into_iter().flatten()
    }
}

/// Tells how long a wait has seen no new block of the home shard.
struct CursorWatch {
    height: u64,
    changed_at: Duration,
}

impl CursorWatch {
    /// Tells whether the cursor's age says something about the shard. It can be from before a slow
    /// proof, and a light wallet reads no block while its saved payment settles.
    async fn detect_stall(&mut self, payer: &Payer, status: PaymentStatus) -> Result<bool> {
        let context = &payer.context;
        let height = context.read_cursor().await?.height();
        if height != self.height {
            (self.height, self.changed_at) = (height, context.clock.monotonic_time());
        }
        let max_pause = context.get_epoch_duration(MAX_MINT_LAG_EPOCH_COUNT as u32);
        Ok(context.clock.measure_since(self.changed_at) > max_pause
            && (status == PaymentStatus::Pending || !context.account.is_light()))
    }
}

/// Returns the chains that delay `id`, and reports them. It names the home shard for the age of the
/// cursor only if the caller `has_awaited_block`.
pub(super) async fn report_delays(
    payer: &Payer,
    id: Option<&PaymentId>,
    has_awaited_block: bool,
    options: &PaymentOptions,
) -> Result<Vec<ChainLag>> {
    let id = id.cloned();
    let lags = payer.context.read_store(move |store| {
        let shard = store.account.shard;
        if let Some(lag_ms) = store.read_cursor_lag()?.filter(|_| has_awaited_block) {
            return Ok(vec![ChainLag {
                chain: ChainId::Shard(shard),
                lag_ms,
            }]);
        }
        let is_any_lagging = !store.list_all_lagging_chains()?.is_empty();
        let Some(id) = id.filter(|_| is_any_lagging) else {
            return Ok(Vec::new());
        };
        let parts = store.list_parts(&id)?;
        let in_transit = parts
            .iter()
            .filter(|part| part.status == PaymentStatus::Saved);
        let shards: BTreeSet<_> = in_transit
            .filter_map(Payment::address)
            .flat_map(|address| [shard, address.shard])
            .collect();
        store.list_lagging_chains(shards.into_iter())
    });
    let lags = lags.await?;
    lags.iter()
        .for_each(|&lag| options.report_event(PaymentEvent::Delayed(lag)));
    Ok(lags)
}

/// Waits until no part of `id` is pending. It reports no event but delays.
pub(crate) async fn wait_until_saved(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
) -> Result<PaymentStatus> {
    wait_until_saved_since(payer, id, options, payer.context.clock.monotonic_time()).await
}

/// Like [`wait_until_saved`], with a timeout that counts from the monotonic time `started_at`.
pub(crate) async fn wait_until_saved_since(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
    started_at: Duration,
) -> Result<PaymentStatus> {
    let outer_options = options.clone();
    let options = PaymentOptions {
        wait_target: WaitTarget::Saved,
        on_event: Some(Arc::new(move |event| {
            if matches!(event, PaymentEvent::Delayed(_)) {
                outer_options.report_event(event);
            }
        })),
        ..options.clone()
    };
    wait_for_payment_since(payer, id, &options, started_at).await
}

/// Tells whether a part of `id` has failed within its anchor window, which means that another copy
/// of the wallet has spent one of its inputs.
pub(crate) async fn has_conflict(payer: &Payer, id: &PaymentId) -> Result<bool> {
    let (context, timing) = (&payer.context, &payer.context.genesis().timing);
    let now_ms = context.read_cursor().await?.timestamp_ms();
    Ok(context.list_parts(id).await?.iter().any(|part| {
        part.status == PaymentStatus::Failed
            && now_ms.abs_diff(part.timestamp_ms) <= timing.anchor_window_ms
    }))
}

/// Follows the chain until every part of the wallet's own payment `id` has reached
/// `options.wait_target` or is refunded or failed. Returns the worst status of any part.
///
/// A wait for settlement lasts until every healthy shard has minted the payment's epoch, also
/// if the payee is on the wallet's own shard, so that gateways cannot tell where it is.
pub(crate) async fn wait_for_payment(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
) -> Result<PaymentStatus> {
    wait_for_payment_since(payer, id, options, payer.context.clock.monotonic_time()).await
}

/// Like [`wait_for_payment`], with a timeout that counts from the monotonic time `started_at`.
pub(super) async fn wait_for_payment_since(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
    started_at: Duration,
) -> Result<PaymentStatus> {
    let (clock, timeout) = (&payer.context.clock, options.get_timeout(&payer.context));
    let uniform_epoch_count = payer.backend.uniform_wait_epoch_count();
    let uniform_wait = payer.context.get_epoch_duration(uniform_epoch_count);
    let mut reported_events = HashSet::new();
    let mut saved_at = None;
    let mut sync_error = None;
    let mut cursor_watch = CursorWatch {
        height: 0,
        changed_at: clock.monotonic_time(),
    };
    loop {
        let owned_id = id.clone();
        let progress = payer
            .context
            .read_store(move |store| Progress::read(store, &owned_id, uniform_epoch_count))
            .await?;
        for event in progress.list_events() {
            if reported_events.insert(discriminant(&event)) {
                options.report_event(event);
            }
        }
        let status = progress.status;
        let is_timed_out = clock.measure_since(started_at) > timeout;
        if status != PaymentStatus::Pending {
            // A light wallet reads no block during an outage. A scan wallet does, so its clock must not end
            // the wait: a silent gateway would then see only a same-shard payer leave.
            let saved_at = *saved_at.get_or_insert(clock.monotonic_time());
            let may_return = progress.is_uniform_wait_over
                || (payer.context.account.is_light()
                    && clock.measure_since(saved_at) > uniform_wait)
                || is_timed_out;
            if options.wait_target == WaitTarget::Saved
                || (may_return && status != PaymentStatus::Saved)
            {
                return Ok(status);
            }
        }
        let is_stalled = cursor_watch.detect_stall(payer, status).await?;
        let lags = report_delays(payer, Some(id), is_stalled, options).await?;
        if is_timed_out {
            let lag_error = lags
                .first()
                .map(|lag| format!("chain={} is lag_ms={} behind", lag.chain, lag.lag_ms));
            let submit_error = payer.backend.last_submit_error();
            return Err(WalletError::WaitTimeout {
                id: id.clone(),
                status,
                timeout,
                last_error: sync_error
                    .or(lag_error)
                    .or(submit_error.filter(|_| status == PaymentStatus::Pending)),
            });
        }
        sync_error = match payer.poll_transactions(started_at, timeout).await {
            Ok(_) => None,
            Err(error) if error.is_gateway_failure() => Some(error.to_string()),
            Err(error) => return Err(error),
        };
    }
}
