//! Waits for a payment in a way that does not reveal its destination (rule PRIV-3).

use std::{collections::HashSet, mem::discriminant};

use shardnote_protocol::{spend_context::MAX_MINT_LAG_EPOCH_COUNT, text::PaymentId};

use super::{Payer, PaymentEvent, PaymentOptions, WaitTarget};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    status::{PaymentKind, PaymentStatus},
    store::Store,
};

/// For how long after a private payment is saved its wait is the same for every destination.
const UNIFORM_WAIT_EPOCH_COUNT: u32 = 5;

/// The combined state of all parts of one payment.
struct Progress {
    /// The least advanced status among the payment's parts.
    status: PaymentStatus,
    /// The newest block and epoch of any part, once every part has one.
    height: Option<u64>,
    sealed_epoch: Option<u64>,
    /// Whether a payment to any healthy shard would be settled by now, or is overdue.
    is_uniform_wait_over: bool,
}

impl Progress {
    fn read(store: &Store, id: &PaymentId) -> Result<Self> {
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
        let now_ms = store.read_cursor()?.timestamp_ms();
        let is_minted_everywhere = |epoch| {
            statuses.as_ref().is_some_and(|statuses| {
                genesis.list_shards().all(|shard| {
                    statuses.get_minted_epoch(shard) >= epoch
                        || statuses.get_lag_ms(shard) > MAX_MINT_LAG_EPOCH_COUNT * epoch_ms
                })
            })
        };
        let is_uniform_wait_over = parts.iter().all(|part| {
            now_ms > part.timestamp_ms + u64::from(UNIFORM_WAIT_EPOCH_COUNT) * epoch_ms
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
    let clock = &payer.context.clock;
    let (started_at, timeout) = (clock.monotonic_time(), options.get_timeout(&payer.context));
    let uniform_wait = payer.context.get_epoch_duration(UNIFORM_WAIT_EPOCH_COUNT);
    let mut reported_events = HashSet::new();
    let mut saved_at = None;
    let mut sync_error = None;
    loop {
        let owned_id = id.clone();
        let progress = payer
            .context
            .read_store(move |store| Progress::read(store, &owned_id))
            .await?;
        for event in progress.list_events() {
            if reported_events.insert(discriminant(&event)) {
                options.report_event(event);
            }
        }
        let status = progress.status;
        let is_timed_out = clock.measure_since(started_at) > timeout;
        if status != PaymentStatus::Pending {
            // The local clock ends the uniform wait if the shard stalls.
            let may_return = progress.is_uniform_wait_over
                || clock.measure_since(*saved_at.get_or_insert(clock.monotonic_time()))
                    > uniform_wait
                || is_timed_out;
            if options.wait_target == WaitTarget::Saved
                || (may_return && status != PaymentStatus::Saved)
            {
                return Ok(status);
            }
        }
        if is_timed_out {
            let submit_error = payer.backend.last_submit_error();
            return Err(WalletError::WaitTimeout {
                id: id.clone(),
                status,
                timeout,
                last_error: sync_error
                    .or(submit_error.filter(|_| status == PaymentStatus::Pending)),
            });
        }
        sync_error = match payer.backend.poll_transactions().await {
            Ok(_) => None,
            Err(error) if error.is_gateway_failure() => Some(error.to_string()),
            Err(error) => return Err(error),
        };
    }
}
