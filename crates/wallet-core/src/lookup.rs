//! Tells at any moment what state a payment id is in.

use shardnote_protocol::text::PaymentId;

use crate::{
    cancel::check_not_incoming,
    error::{Result, WalletError},
    legacy::payment_ids::find_last_transfer,
    payment::Payment,
    spend::{Payer, read_single_state, verify_transfers},
    status::{Outcome, PaymentState},
    store::{Finality, Resource, SyncState},
};

/// The answer to a lookup of a payment id.
#[derive(Clone, Debug)]
pub struct PaymentLookup {
    pub state: PaymentState,
    /// In a stale wallet it is [`Outcome::Wait`] unless it is final.
    pub outcome: Outcome,
    pub finality: Finality,
    /// The latest attempt of each part.
    pub parts: Vec<Payment>,
}

/// Rule FENCE-4: `sync` is the result of a sync that began after the question. If it is stale, another
/// copy may have paid `id` or changed its payroll.
pub(crate) async fn look_up_payment(
    payer: &Payer,
    id: &PaymentId,
    sync: SyncState,
) -> Result<PaymentLookup> {
    let (state, parts) = match read_payment(payer, id).await {
        Err(WalletError::UnknownPayment) if sync.is_stale => {
            return Err(payer.context.account.build_stale_error());
        }
        result => result?,
    };
    // A copy that lacked the request may have cancelled its id.
    if state == PaymentState::Cancelled && parts.is_empty() {
        let id = id.clone();
        (payer
            .context
            .read_store(move |store| check_not_incoming(store, &id)))
        .await?;
    }
    // A later revision can add wages to a paid payroll.
    let is_open_payroll = state.outcome() == Outcome::Paid && parts.iter().any(Payment::is_wage);
    let is_final = state.is_final() && !is_open_payroll;
    Ok(PaymentLookup {
        state,
        outcome: match sync.is_stale && !is_final {
            true => Outcome::Wait,
            false => state.outcome(),
        },
        finality: Finality::for_payment(sync.height, &parts, is_final),
        parts,
    })
}

/// Returns the stored state of the wallet's own payment `id`, and the latest attempt of each part.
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
            // What is unpaid here may be paid by a predecessor or a successor.
            if state.is_none_or(|state| state.outcome() == Outcome::Unpaid && !state.is_final()) {
                store.check_chosen_id(&id)?;
            }
            let state = state.ok_or(WalletError::UnknownPayment)?;
            let attempt = store.list_own_attempts(&id, 0)?.pop();
            let part = attempt.filter(|_| state != PaymentState::Unknown);
            Ok((state, Vec::from_iter(part)))
        })
        .await
}
