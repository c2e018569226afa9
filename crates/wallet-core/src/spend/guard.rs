//! Rule GUARD-1: refuses a payment without a chosen id that may repeat an interrupted command.

use shardnote_protocol::text::PaymentId;

use crate::{
    error::{Result, WalletError},
    payment::is_derived_id,
    plan::PaymentRequest,
    store::Store,
};

/// For this long, a payment whose result is not shown refuses an equal one.
const GUARD_WINDOW_MS: u64 = 24 * 60 * 60 * 1000;

/// Fails if the history has a recent live payment that equals `request`, has a generated id, and
/// whose result no call of this directory has shown or is about to show. It needs a write transaction.
pub(super) fn check_interrupted_payments(store: &Store, request: &PaymentRequest) -> Result<()> {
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

/// Records that the user has the result of `id`. An id that is unpaid here stays unshown, because
/// another copy can still pay it.
pub(super) fn record_shown_result(store: &Store, id: &PaymentId) -> Result<()> {
    if !is_derived_id(id) || !(store.read_part(id, 0)?).is_some_and(|part| part.status.is_live()) {
        return Ok(());
    }
    store.update_intent(id, |intent| intent.is_shown = true)
}
