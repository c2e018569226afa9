//! Issues payment requests, and tells what each has received. A request has its own address, so
//! a payment identifies it whatever memo the payer writes.

use std::time::Duration;

use serde::Serialize;
use shardnote_protocol::{
    amount::Amount,
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};

use crate::{
    backend::Backend,
    context::Context,
    error::{Result, WalletError},
    status::{Direction, RequestStatus},
    store::Store,
};

/// What a payee asks for.
#[derive(Clone, Debug)]
pub struct RequestTerms {
    /// The payee's own name for the request, such as an order number. The payer does not see it.
    pub id: PaymentId,
    pub kind: RequestKind,
    pub amount: Option<Amount>,
    pub memo: Option<Memo>,
    pub lifetime: Option<Duration>,
}

/// A request as of the last sync. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct RequestEntry {
    pub id: String,
    pub uri: String,
    pub standing: bool,
    pub amount: Option<Amount>,
    pub memo: Option<String>,
    pub expires_at_ms: Option<u64>,
    pub status: RequestStatus,
    /// The sum of the settled payments.
    pub received: Amount,
    pub payment_count: usize,
    /// Whether an earlier request has the same tag key, so that their holders can link the two.
    pub linkable: bool,
}

shardnote_protocol::impl_redacted_debug!(RequestEntry);

fn build_entry(store: &Store, id: &PaymentId, uri: &PaymentUri) -> Result<RequestEntry> {
    let payments = store.list_live_payments(&uri.address, Direction::Incoming)?;
    let received =
        (payments.iter()).fold(0u64, |total, payment| total.saturating_add(payment.amount));
    let is_standing = uri.kind == RequestKind::Standing;
    let status = if is_standing || payments.is_empty() {
        match uri.expires_at_ms {
            Some(expiry_ms) if store.read_synced_block()?.timestamp_ms > expiry_ms => {
                RequestStatus::Expired
            }
            _ => RequestStatus::Open,
        }
    } else {
        match uri.amount {
            Some(amount) if received < amount => RequestStatus::Underpaid,
            Some(amount) if received > amount => RequestStatus::Overpaid,
            _ => RequestStatus::Paid,
        }
    };
    Ok(RequestEntry {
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

pub(crate) fn create_request(
    store: &Store,
    backend: &dyn Backend,
    terms: RequestTerms,
) -> Result<RequestEntry> {
    if terms.id == PaymentId::default() {
        return Err(WalletError::EmptyPaymentId);
    }
    if terms.amount == Some(Amount(0)) {
        return Err(WalletError::ZeroAmount);
    }
    let lifetime_ms = terms
        .lifetime
        .map(|lifetime| u64::try_from(lifetime.as_millis()).unwrap_or(u64::MAX));
    let now_ms = store.read_cursor()?.timestamp_ms();
    let mut uri = PaymentUri {
        kind: terms.kind,
        amount: terms.amount.map(|amount| amount.0),
        memo: terms.memo,
        expires_at_ms: lifetime_ms.map(|lifetime_ms| now_ms.saturating_add(lifetime_ms)),
        ..PaymentUri::from_address(store.account.derive_default_address())
    };
    match store.read_request(&terms.id)? {
        Some(stored)
            if (stored.kind, stored.amount, &stored.memo) == (uri.kind, uri.amount, &uri.memo) =>
        {
            uri = stored
        }
        Some(_) => return Err(WalletError::RequestIdReused),
        None => {
            backend.issue_request(store, &terms.id, &mut uri)?;
            store.insert_request(&terms.id, &uri)?;
        }
    }
    build_entry(store, &terms.id, &uri)
}

pub(crate) fn read_request(store: &Store, id: &PaymentId) -> Result<RequestEntry> {
    let uri = store.read_request(id)?.ok_or(WalletError::UnknownRequest)?;
    build_entry(store, id, &uri)
}

pub(crate) fn list_requests(store: &Store) -> Result<Vec<RequestEntry>> {
    let requests = store.list_requests()?;
    requests
        .iter()
        .map(|(id, uri)| build_entry(store, id, uri))
        .collect()
}

/// Rule LIGHT-8: polls for all of `duration`, because a wait that ended with a payment would reveal it.
pub(crate) async fn wait_for_request(
    context: &Context,
    backend: &dyn Backend,
    id: PaymentId,
    duration: Duration,
    mut on_change: impl FnMut(&RequestEntry),
) -> Result<RequestEntry> {
    let read_entry = || {
        let id = id.clone();
        context.read_store(move |store| {
            let uri = store
                .read_request(&id)?
                .ok_or(WalletError::UnknownRequest)?;
            Ok((build_entry(store, &id, &uri)?, uri.address))
        })
    };
    let (started_at, (mut entry, address)) = (context.clock.monotonic_time(), read_entry().await?);
    loop {
        let result = backend.poll_request(address.clone()).await;
        let earlier_entry = std::mem::replace(&mut entry, read_entry().await?.0);
        if entry != earlier_entry {
            on_change(&entry);
        }
        let is_over = context.clock.measure_since(started_at) >= duration;
        match result {
            Err(error) if !error.is_gateway_failure() || (is_over && entry.payment_count == 0) => {
                return Err(error);
            }
            _ if is_over => return Ok(entry),
            _ => {}
        }
    }
}
