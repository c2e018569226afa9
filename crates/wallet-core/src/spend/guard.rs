//! Rule GUARD-1: refuses a payment without a chosen id that may repeat an interrupted command.

use shardnote_protocol::text::PaymentId;

use super::{Payer, PaymentOptions};
use crate::{
    error::{Result, WalletError},
    payment::is_derived_id,
    plan::{PaymentIdOrigin, PaymentRequest},
    store::Store,
};

/// For this long, a payment whose result is not shown refuses an equal one.
const GUARD_WINDOW_MS: u64 = 24 * 60 * 60 * 1000;

/// Fails if the history has a recent live payment that equals `request`, has a generated id, and
/// whose result no call of this directory has shown or is about to show. It needs a write transaction.
pub(super) fn check_interrupted_payments(store: &Store, request: &PaymentRequest) -> Result<()> {
    if request.id_origin != PaymentIdOrigin::Implicit {
        return Ok(());
    }
    let now_ms = store.read_cursor()?.timestamp_ms();
    for payment in store.list_single_payments(request.operation.find_address())? {
        if !payment.status.is_live()
            || payment.id == request.id
            || now_ms > payment.timestamp_ms.saturating_add(GUARD_WINDOW_MS)
            || !is_derived_id(&payment.id)
            || !request.operation.has_terms_of(&payment)
        {
            continue;
        }
        let intent = store.read_intent(&payment.id)?;
        if !intent.is_shown && !intent.is_replaced && !store.has_running_call(&payment.id)? {
            return Err(WalletError::InterruptedPayment {
                id: payment.id,
                status: payment.status,
                timestamp_ms: payment.timestamp_ms,
            });
        }
    }
    Ok(())
}

/// Like [`check_interrupted_payments`], before the call has read a block. The stored time and statuses
/// can be days old, so they refuse `request` only if no gateway answers.
pub(super) async fn check_before_sync(
    payer: &Payer,
    request: &PaymentRequest,
    options: &PaymentOptions,
) -> Result<()> {
    if request.id_origin != PaymentIdOrigin::Implicit {
        return Ok(());
    }
    let check_history = || {
        let request = request.clone();
        (payer.context).write_store(move |store| check_interrupted_payments(store, &request))
    };
    match check_history().await {
        Err(WalletError::InterruptedPayment { .. }) => {}
        result => return result,
    }
    match (payer.await_backend(payer.backend.prepare_spend(), options)).await {
        Err(error) if !error.is_gateway_failure() => Err(error),
        _ => check_history().await,
    }
}

/// Records that the user has the result of `id`. An id that is unpaid here stays unshown, because
/// another copy can still pay it.
pub(super) fn record_shown_result(store: &Store, id: &PaymentId) -> Result<()> {
    if !is_derived_id(id) || !(store.read_part(id, 0)?).is_some_and(|part| part.status.is_live()) {
        return Ok(());
    }
    store.update_intent(id, |intent| intent.is_shown = true)
}
