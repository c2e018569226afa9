//! Tells at any moment what state a payment id is in.

use shardnote_protocol::text::PaymentId;

use crate::{
    error::{Result, WalletError},
    legacy::payment_ids::find_last_transfer,
    payment::Payment,
    spend::{Payer, read_single_state, verify_transfers},
    status::PaymentState,
    store::Resource,
};

/// Returns the state of the wallet's own payment `id`, and the latest attempt of each part.
pub(crate) async fn read_payment(
    payer: &Payer,
    id: &PaymentId,
) -> Result<(PaymentState, Vec<Payment>)> {
    // A call stores its parts before it ends, so this is read first.
    let is_active = payer.active_ids.contains(id);
    let (context, id) = (&payer.context, id.clone());
    let id = (context.read_store(move |store| find_last_transfer(store, &id))).await?;
    match verify_transfers(context, Some(&id)).await {
        Err(error) if !error.is_gateway_failure() => return Err(error),
        _ => {}
    }
    context
        .write_store(move |store| {
            store.release_abandoned_reservations()?;
            let is_running = is_active || store.has_running_call(&id)?;
            if let Some(state) = store.read_payroll_state(&id, is_running)? {
                return Ok((state, store.list_parts(&id)?));
            }
            let resource = Resource::Part(id.clone(), 0);
            let is_running = is_running || store.find_lock_holder(&resource)?.is_some();
            let state = read_single_state(store, &id, is_running)?;
            let state = state.ok_or(WalletError::UnknownPayment)?;
            let attempt = store.list_own_attempts(&id, 0)?.pop();
            let part = attempt.filter(|_| state != PaymentState::Unknown);
            Ok((state, Vec::from_iter(part)))
        })
        .await
}
