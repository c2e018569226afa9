//! Issues payment requests, and tells what each has received. A request has its own address, so
//! a payment identifies it whatever memo the payer writes.

use std::{sync::Arc, time::Duration};

use serde::Serialize;
use shardnote_protocol::{
    amount::Amount,
    order_reference::OrderReference,
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS},
    text::{Memo, PaymentId},
};
use utoipa::ToSchema;

use crate::{
    backend::Backend,
    context::Context,
    error::{Result, WalletError},
    fence::PassedFence,
    legacy::orders::find_unidentified_receipt,
    lifetimes::{check_expiry_date, detect_stall, set_expiries},
    orders::{Receipts, list_id_receipts},
    payment::Payment,
    receipt::ReceiptNumber,
    spend::Payer,
    status::{Outcome, RequestStatus},
    store::{Finality, Lifetime, Store},
};

/// Rule TILL-5.
const MAX_TILL_INVOICE_DAY_COUNT: u64 = 7;

/// How long a sale of a server waits for its head probe.
const SERVER_PROBE_EPOCH_COUNT: u32 = 2;

/// The number of requests that a listing reads at once.
const REQUEST_BATCH_SIZE: usize = 100;

/// What a payee asks for.
#[derive(Clone, Debug)]
pub struct RequestTerms {
    /// The payee's own name for the request, such as an order number. The payer does not see it.
    pub id: PaymentId,
    pub kind: RequestKind,
    pub amount: Option<Amount>,
    pub memo: Option<Memo>,
    pub lifetime: Option<Lifetime>,
}

/// What the caller knows about the id of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IdOrigin {
    /// No copy of the wallet has issued it.
    NewSale,
    Unknown,
    /// It is that of an order that another copy may have issued, so its payments count.
    Recovery,
}

/// A request as of the last sync. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = Request)]
pub struct RequestEntry {
    pub id: String,
    pub uri: String,
    pub standing: bool,
    pub amount: Option<Amount>,
    pub memo: Option<String>,
    pub expires_at_ms: Option<u64>,
    pub status: RequestStatus,
    /// `None` for a standing request.
    pub outcome: Option<Outcome>,
    /// While the chains run, `outcome` is final within a few epochs after this time.
    pub final_after_ms: Option<u64>,
    #[serde(flatten)]
    pub finality: Finality,
    /// Whether the wallet lacks a read fence, so that it may lack a payment.
    pub stale: bool,
    /// The chains that may delay a payment from some shard.
    pub lagging_chains: Vec<String>,
    /// The sum of the settled payments.
    pub received: Amount,
    pub payment_count: usize,
    /// Whether this directory has cancelled the invoice, also if it was paid after that.
    pub cancelled: bool,
    /// The receipt numbers of an invoice's payments. It is empty for a standing request.
    pub receipts: Vec<ReceiptNumber>,
    /// What the wallet has returned of an invoice's payments. `None` for a standing request, and in a till.
    pub returned: Option<Amount>,
    /// Whether an earlier request has the same tag key, so that their holders can link the two.
    pub linkable: bool,
}

shardnote_protocol::impl_redacted_debug!(RequestEntry);

fn sum_amounts(payments: &[Payment]) -> u64 {
    (payments.iter()).fold(0, |total, payment| total.saturating_add(payment.amount))
}

/// Rule REQ-4: a late payment has paid another copy's later invoice of the order, and `uri` may have
/// been unpaid before.
fn is_paid_late(store: &Store, uri: &PaymentUri, payments: &[Payment]) -> Result<bool> {
    (payments.iter()).try_fold(false, |is_late, payment| {
        Ok(is_late || store.is_payment_late(uri, payment)?)
    })
}

pub(crate) fn build_entry(store: &Store, id: &PaymentId, uri: &PaymentUri) -> Result<RequestEntry> {
    let Receipts {
        payments,
        ambiguous_payments,
    } = Receipts::read(store, id, uri)?;
    let received = sum_amounts(&payments);
    let is_standing = uri.kind == RequestKind::Standing;
    let is_cancelled = store.is_request_cancelled(id)?;
    let status = if is_standing || payments.is_empty() {
        match store.has_expired(uri)? {
            _ if is_cancelled => RequestStatus::Cancelled,
            true => RequestStatus::Expired,
            false => RequestStatus::Open,
        }
    } else {
        match uri.amount {
            Some(amount) if received < amount => RequestStatus::Underpaid,
            Some(amount) if received > amount => RequestStatus::Overpaid,
            _ if is_cancelled || is_paid_late(store, uri, &payments)? => RequestStatus::PaidLate,
            _ => RequestStatus::Paid,
        }
    };
    let is_stale = store.read_sync_state()?.is_stale;
    let outcome = match status {
        RequestStatus::Paid | RequestStatus::PaidLate | RequestStatus::Overpaid => Outcome::Paid,
        _ if !ambiguous_payments.is_empty() => Outcome::Wait,
        _ if store.is_expiry_final(uri)? => Outcome::Unpaid,
        _ => Outcome::Wait,
    };
    let lags = store.list_all_lagging_chains()?;
    let sales = payments.iter().filter(|_| !is_standing);
    let receipts: Vec<_> = sales.filter_map(Payment::receipt).collect();
    let refund_totals = receipts
        .iter()
        .map(|&receipt| store.sum_sale_refunds(receipt));
    let returned = Amount(refund_totals.sum::<Result<_>>()?);
    Ok(RequestEntry {
        cancelled: is_cancelled,
        receipts,
        returned: (!is_standing && store.account.till_key.is_none()).then_some(returned),
        outcome: (!is_standing).then_some(outcome),
        final_after_ms: store.estimate_final_timestamp_ms(uri)?,
        finality: store.read_finality(!is_standing && outcome != Outcome::Wait)?,
        stale: is_stale,
        lagging_chains: lags.iter().map(|lag| lag.chain.to_string()).collect(),
        id: id.to_string(),
        uri: uri.to_uri(store.account.genesis.id()),
        standing: is_standing,
        amount: uri.amount.map(Amount),
        memo: uri.memo.as_ref().map(Memo::to_string),
        expires_at_ms: uri.expires_at_ms,
        status,
        received: Amount(received),
        payment_count: payments.len(),
        linkable: store.has_shared_tag_key(&uri.address)?,
    })
}

/// Rule FENCE-4: reads every payment to the id of `terms`, and tells whether that has moved the cursor.
/// Fails if that is impossible for a new invoice, because another copy's sale could count for it.
/// The same holds for a light wallet's new standing request, whose tag key an earlier payment determines.
async fn sync_before_request(
    context: &Context,
    backend: &dyn Backend,
    terms: &RequestTerms,
    origin: IdOrigin,
) -> Result<bool> {
    let id = terms.id.clone();
    let stored = context.read_store(move |store| store.read_request(&id));
    let is_stored = stored.await?.is_some();
    let depends_on_payments = terms.kind == RequestKind::Invoice || context.account.is_light();
    if origin == IdOrigin::NewSale || !(is_stored || depends_on_payments) {
        return Ok(false);
    }
    let is_stale = match backend.sync_before_request().await {
        Err(error) if is_stored && error.is_gateway_failure() => return Ok(true),
        state => state?.is_stale,
    };
    let id = terms.id.clone();
    let receipts = context.read_store(move |store| list_id_receipts(store, &id));
    if is_stale && !is_stored && receipts.await?.is_empty() {
        return Err(context.account.build_stale_error());
    }
    Ok(true)
}

/// Rule MOVE-3: stores another copy's move, and tells whether the gateways have answered.
pub(crate) async fn look_for_move(context: &Context, backend: &dyn Backend) -> Result<bool> {
    let update = backend.look_for_move();
    match (context.await_with_deadline(context.clock.monotonic_time(), update)).await {
        Err(error) if !error.is_gateway_failure() => Err(error),
        result => Ok(result.is_ok()),
    }
}

/// Rule HEAD-9. A probe needs the operators of a sync, and fails only after their timeouts. So after a
/// failure, no sale waits for another one until a sync has succeeded.
pub(crate) async fn probe_before_sale(payer: &Payer) -> Result<()> {
    let (context, failed_probe) = (&payer.context, &payer.failed_probe_sync_count);
    let sync_count = Some(payer.backend.count_syncs());
    let has_failed = *failed_probe.lock().expect("no holder panics") == sync_count;
    if has_failed {
        return Ok(());
    }
    // A server's last sync is recent, so it finds a move by rule HEAD-10 too.
    let timeout = match context.fences().is_polled() {
        true => context.get_epoch_duration(SERVER_PROBE_EPOCH_COUNT),
        false => Duration::MAX,
    };
    let probe = look_for_move(context, &*payer.backend);
    if (context.clock.run_with_timeout(timeout, probe).await).transpose()? != Some(true) {
        *failed_probe.lock().expect("no holder panics") = sync_count;
    }
    Ok(())
}

/// Stores the request of `terms` at the time of the newest block, unless its id has one.
pub(crate) async fn create_request(
    context: &Context,
    backend: Arc<dyn Backend>,
    terms: RequestTerms,
    origin: IdOrigin,
) -> Result<RequestEntry> {
    if !sync_before_request(context, &*backend, &terms, origin).await? {
        backend.prepare_request(terms.kind).await?;
    }
    let is_stalled = detect_stall(context, &*backend, &terms.id, terms.lifetime).await?;
    let entry = context
        .write_store(move |store| write_request(store, &*backend, terms, origin, is_stalled))
        .await?;
    // The ledger does not hold the terms, so a copy of the database file must.
    let storage = Arc::clone(&context.storage);
    context
        .executor
        .run_blocking(move || storage.checkpoint_log())
        .await?;
    Ok(entry)
}

fn write_request(
    store: &Store,
    backend: &dyn Backend,
    terms: RequestTerms,
    origin: IdOrigin,
    is_stalled: bool,
) -> Result<RequestEntry> {
    let is_recovery = origin == IdOrigin::Recovery;
    if terms.id == PaymentId::default() {
        return Err(WalletError::EmptyPaymentId);
    }
    if terms.amount == Some(Amount(0)) {
        return Err(WalletError::ZeroAmount);
    }
    let amount = terms.amount.map(|amount| amount.0);
    if store.is_request_cancelled(&terms.id)? {
        return Err(WalletError::RequestCancelled);
    }
    if let Some(mut stored) = store.read_request(&terms.id)? {
        if (stored.kind, stored.amount) != (terms.kind, amount)
            || stored.memo.clone().unwrap_or_default() != terms.memo.unwrap_or_default()
            || store.has_other_lifetime(&terms.id, terms.lifetime)?
        {
            return Err(WalletError::RequestIdReused);
        }
        let receipts = Receipts::read(store, &terms.id, &stored)?;
        if receipts.payments.is_empty()
            && let Some(address) = receipts.find_old_address(store.account, &terms.id)
        {
            check_recovery(&receipts.ambiguous_payments, is_recovery)?;
            stored.address = address;
            store.update_request(&terms.id, &stored)?;
        }
        return build_entry(store, &terms.id, &stored);
    }
    let mut uri = PaymentUri {
        kind: terms.kind,
        amount,
        memo: terms.memo,
        ..PaymentUri::from_address(store.account.derive_default_address())
    };
    set_expiries(store, &mut uri, terms.lifetime, is_stalled)?;
    if store.account.till_key.is_some() {
        check_till_request(store, &uri)?;
    }
    backend.issue_request(store, &terms.id, &mut uri)?;
    if store.account.till_key.is_some() {
        let (keys, memo) = (
            &store.account.viewing_key,
            uri.memo.clone().unwrap_or_default(),
        );
        uri.order_reference =
            OrderReference::encrypt(keys, uri.address.diversifier, &terms.id, &memo);
    }
    let receipts = Receipts::read(store, &terms.id, &uri)?;
    let old_address = receipts.find_old_address(store.account, &terms.id);
    if uri.kind == RequestKind::Invoice {
        store.check_order_not_inherited(&terms.id)?;
        let id_payments = list_id_receipts(store, &terms.id)?;
        check_recovery(&id_payments, is_recovery)?;
        if id_payments.is_empty() {
            if origin != IdOrigin::NewSale {
                store.check_inherited_orders_closed()?;
            }
            if origin != IdOrigin::NewSale
                && let Some(payment) = find_unidentified_receipt(store, &uri)?
            {
                let timestamp_ms = payment.timestamp_ms;
                return Err(WalletError::AmbiguousRecovery { timestamp_ms });
            }
        } else if receipts.payments.is_empty() && old_address.is_none() {
            return Err(WalletError::RequestIdReused);
        }
    }
    check_expiry_date(store, &uri, is_recovery)?;
    uri.address = old_address.unwrap_or(uri.address);
    store.insert_request(&terms.id, &uri, terms.lifetime)?;
    Ok(RequestEntry {
        // No block before the cursor holds a payment of a new request.
        stale: store.is_anchor_outdated()?,
        ..build_entry(store, &terms.id, &uri)?
    })
}

/// Only the caller knows whether `payments` to an id are of the same order or of another sale.
fn check_recovery(payments: &[Payment], is_recovery: bool) -> Result<()> {
    match payments.last() {
        Some(payment) if !is_recovery => Err(WalletError::RequestIdPaid {
            received: Amount(sum_amounts(payments)),
            timestamp_ms: payment.timestamp_ms,
        }),
        _ => Ok(()),
    }
}

/// Rule TILL-5.
fn check_till_request(store: &Store, uri: &PaymentUri) -> Result<()> {
    if store.is_retired()? {
        return Err(WalletError::TillRetired);
    }
    let max_expiry_ms =
        store.read_cursor()?.timestamp_ms() + MAX_TILL_INVOICE_DAY_COUNT * TAG_PERIOD_MS;
    if uri.kind == RequestKind::Standing && store.account.reads_by_tags() {
        return Err(WalletError::TillNeedsScan);
    }
    if uri.kind == RequestKind::Invoice && uri.expires_at_ms > Some(max_expiry_ms) {
        return Err(WalletError::TillRequest {
            max_day_count: MAX_TILL_INVOICE_DAY_COUNT,
        });
    }
    Ok(())
}

pub(crate) fn read_request(store: &Store, id: &PaymentId) -> Result<RequestEntry> {
    if let Some(uri) = store.read_request(id)? {
        return build_entry(store, id, &uri);
    }
    Err(match list_id_receipts(store, id)?.len() {
        0 => {
            store.check_order_not_inherited(id)?;
            store.check_current()?;
            WalletError::UnknownRequest
        }
        payment_count => WalletError::RequestTermsMissing { payment_count },
    })
}

pub(crate) fn list_requests(store: &Store) -> Result<Vec<RequestEntry>> {
    let requests = store.list_requests()?;
    requests
        .iter()
        .map(|(id, uri)| build_entry(store, id, uri))
        .collect()
}

/// Returns the first `max_count` requests that have `status` and follow the request `after`, oldest first.
pub(crate) fn list_request_page(
    store: &Store,
    status: Option<RequestStatus>,
    mut after: Option<PaymentId>,
    max_count: usize,
) -> Result<Vec<RequestEntry>> {
    if let Some(id) = &after {
        store.read_request(id)?.ok_or(WalletError::UnknownRequest)?;
    }
    let mut entries = Vec::new();
    while entries.len() < max_count {
        let requests = store.list_requests_after(after.as_ref(), REQUEST_BATCH_SIZE)?;
        for (id, uri) in &requests {
            let entry = build_entry(store, id, uri)?;
            entries.extend(
                status
                    .is_none_or(|status| status == entry.status)
                    .then_some(entry),
            );
        }
        let Some((last_id, _)) = requests.into_iter().next_back() else {
            break;
        };
        after = Some(last_id);
    }
    entries.truncate(max_count);
    Ok(entries)
}

/// Rule REQ-5: marks the invoice `id` as cancelled, unless it has received a payment.
pub(crate) fn cancel_request(
    store: &Store,
    id: &PaymentId,
    fence: &PassedFence,
) -> Result<RequestEntry> {
    let entry = read_request(store, id)?;
    if entry.standing {
        return Err(WalletError::from_invalid_argument(
            "a standing request cannot be cancelled, because every copy of it stays payable",
        ));
    }
    if entry.payment_count > 0 && !store.is_request_cancelled(id)? {
        return Err(WalletError::RequestAlreadyPaid);
    }
    store.mark_request_cancelled(id, fence)?;
    read_request(store, id)
}
