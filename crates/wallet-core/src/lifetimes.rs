//! Turns the lifetime of a new request into its date of expiry and its ledger expiry (rule REQ-2).

use std::time::Duration;

use shardnote_protocol::{
    request::{MAX_INVOICE_DAY_COUNT, PaymentUri, RequestKind, TAG_PERIOD_MS},
    text::PaymentId,
};

use crate::{
    backend::Backend,
    context::Context,
    error::{Result, WalletError},
    store::{Lifetime, Store},
};

/// It is short, because an unpaid invoice has no final outcome before it expires.
const DEFAULT_TILL_LIFETIME_MS: u64 = 120_000;
/// Rule TAG-4. It is also the default.
const MAX_LIGHT_LIFETIME_MS: u64 = MAX_INVOICE_DAY_COUNT * TAG_PERIOD_MS;
/// A running shard has a block in every epoch.
const STALL_CHECK_EPOCH_COUNT: u32 = 2;
/// Allows for a gateway on a slow link.
const STALL_CHECK_TIMEOUT_EPOCH_COUNT: u32 = 5;
/// No customer waits longer for that block, however long an epoch is.
const MAX_STALL_CHECK_DELAY: Duration = Duration::from_secs(10);

/// Sets both expiries of `request`. `is_stalled` is the result of [`detect_stall`].
pub(crate) fn set_expiries(
    store: &Store,
    request: &mut PaymentUri,
    lifetime: Option<Lifetime>,
    is_stalled: bool,
) -> Result<()> {
    let is_light_invoice = store.account.is_light() && request.kind == RequestKind::Invoice;
    let default_ms = match store.account.till_key {
        Some(_) => (request.kind == RequestKind::Invoice).then_some(DEFAULT_TILL_LIFETIME_MS),
        None => is_light_invoice.then_some(MAX_LIGHT_LIFETIME_MS),
    };
    let default = default_ms.map(|duration_ms| Lifetime::Relative { duration_ms });
    let Some(lifetime) = lifetime.or(default) else {
        return Ok(());
    };
    let now_ms = match read_issue_time(store)? {
        time_ms if is_stalled => time_ms.max(store.now_ms),
        time_ms => time_ms,
    };
    let mut expires_at_ms = match lifetime {
        Lifetime::Relative { duration_ms } => now_ms.saturating_add(duration_ms),
        Lifetime::Absolute { expires_at_ms } => expires_at_ms,
    };
    request.ledger_expiry_ms = store.derive_ledger_expiry_ms(lifetime, expires_at_ms)?;
    if is_light_invoice && expires_at_ms.saturating_sub(now_ms) > MAX_LIGHT_LIFETIME_MS {
        return Err(WalletError::InvoiceLifetime {
            max_day_count: MAX_INVOICE_DAY_COUNT,
        });
    }
    if store.account.reads_by_tags() && request.kind == RequestKind::Invoice {
        // Devices look up no invoice that expires later. After a stall, its date can be later.
        let max_expiry_ms = store.read_ledger_time_ms()? + MAX_LIGHT_LIFETIME_MS;
        let expiry_ms = (request.ledger_expiry_ms.as_mut()).unwrap_or(&mut expires_at_ms);
        *expiry_ms = max_expiry_ms.min(*expiry_ms);
    }
    request.expires_at_ms = Some(expires_at_ms);
    Ok(())
}

/// Refuses a new request that nobody could pay, because it would hold its id. A recovered order may
/// have expired, but not before the genesis.
pub(crate) fn check_expiry_date(
    store: &Store,
    request: &PaymentUri,
    is_recovery: bool,
) -> Result<()> {
    let genesis_ms = store.account.genesis.timestamp_ms;
    let timestamp_ms = store.read_cursor()?.timestamp_ms().max(genesis_ms);
    let min_expiry_ms = if is_recovery {
        genesis_ms
    } else {
        timestamp_ms
    };
    match request.expires_at_ms {
        Some(expires_at_ms) if expires_at_ms < min_expiry_ms => Err(WalletError::PastExpiry {
            expires_at_ms,
            timestamp_ms,
        }),
        _ => Ok(()),
    }
}

/// Tells whether the wallet's shard and the root are both stalled, if the expiry of a new request
/// depends on that. Only a new block distinguishes a clock that is ahead from such a stall.
pub(crate) async fn detect_stall(
    context: &Context,
    backend: &dyn Backend,
    id: &PaymentId,
    lifetime: Option<Lifetime>,
) -> Result<bool> {
    let has_till_default = lifetime.is_none() && context.account.till_key.is_some();
    if !has_till_default && !matches!(lifetime, Some(Lifetime::Relative { .. })) {
        return Ok(false);
    }
    let id = id.clone();
    let old_height = context.read_store(move |store| {
        let age_ms = store.now_ms.saturating_sub(read_issue_time(store)?);
        let may_be_stalled = age_ms > store.account.genesis.timing.refund_timeout_ms
            && store.read_request(&id)?.is_none();
        Ok(may_be_stalled.then_some(store.read_cursor()?.height()))
    });
    let Some(old_height) = old_height.await? else {
        return Ok(false);
    };
    let delay = context.get_epoch_duration(STALL_CHECK_EPOCH_COUNT);
    context.clock.sleep(delay.min(MAX_STALL_CHECK_DELAY)).await;
    // A sale needs no gateway. Without an answer, the clock is the only time that the wallet has.
    let timeout = context.get_epoch_duration(STALL_CHECK_TIMEOUT_EPOCH_COUNT);
    (context
        .clock
        .run_with_timeout(timeout, backend.prepare_spend()))
    .await;
    Ok(context.read_cursor().await?.height() == old_height)
}

/// Returns the time from which a lifetime counts: that of the home shard's newest block. While the
/// shard is stalled, it is this machine's time. The root must have reached that time too in a light wallet,
/// because a phone's clock is often wrong, and in any wallet whose fence shows that it has the newest block.
fn read_issue_time(store: &Store) -> Result<u64> {
    let shard_ms = store.read_cursor()?.timestamp_ms();
    if store.read_cursor_lag()?.is_none() {
        return Ok(shard_ms);
    }
    if !store.account.is_light() && store.is_anchor_outdated()? {
        return Ok(store.now_ms);
    }
    let root_ms = (store.read_shard_statuses()?).map_or(0, |root| root.timestamp_ms);
    Ok(root_ms.min(store.now_ms).max(shard_ms))
}
