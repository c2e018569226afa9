//! Turns a payee's address or request, and the payer's choices, into one priced payment.

use std::sync::Arc;

use shardnote_protocol::{
    amount::Amount,
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};

use super::{
    ConflictCounter, Payer, PaymentOptions, ProvenTransaction, Quote, finish_pending_transactions,
};
use crate::{
    error::{Result, WalletError},
    legacy::payment_ids::find_invoice_payment_id,
    order_tag::derive_invoice_payment_id,
    plan::{
        Operation, PaymentIdOrigin, PaymentRequest, check_invoice, check_parts,
        generate_payment_id, plan_payment_output,
        selection::{compute_max_total, count_required_sweeps},
    },
    receipt::ReceiptNumber,
    store::check_unexpired,
};

/// How much a [`Transfer`] pays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransferAmount {
    /// What the payee's request asks for.
    Requested,
    /// In minor units. It must equal the amount of the request, if that has one.
    Exact(u64),
    /// The private balance, less the fees and the notes that are worth less than their sweep.
    All,
}

/// A private payment to one payee.
#[derive(Clone)]
pub struct Transfer {
    /// The idempotency key. See [`crate::Wallet::select_payment_id`].
    pub id: PaymentId,
    pub id_origin: PaymentIdOrigin,
    pub payee: PaymentUri,
    pub amount: TransferAmount,
    /// Unless it is empty, it replaces the memo of the request.
    pub memo: Memo,
}

shardnote_protocol::impl_redacted_debug!(TransferAmount, Transfer);

/// Returns the default id of an invoice, and a random id for any other `payee`.
pub(crate) async fn select_payment_id(payer: &Payer, payee: &PaymentUri) -> Result<PaymentId> {
    if payee.kind == RequestKind::Standing {
        return Ok(generate_payment_id());
    }
    let address = payee.address.clone();
    let id = (payer.context).read_store(move |store| find_invoice_payment_id(store, &address));
    Ok((id.await?).unwrap_or_else(|| derive_invoice_payment_id(&payee.address)))
}

/// Returns the request that [`crate::Wallet::pay`] takes, and its amount.
/// It contacts a gateway only for [`TransferAmount::All`], and for an invoice with an unsettled payment.
pub(crate) async fn prepare_transfer(
    payer: &Payer,
    transfer: Transfer,
    options: &PaymentOptions,
) -> Result<(PaymentRequest, Amount)> {
    payer.context.account.check_not_till()?;
    let Transfer {
        id,
        id_origin,
        payee,
        amount,
        memo,
    } = transfer;
    let is_amount_fixed = amount != TransferAmount::All;
    let amount = match amount {
        TransferAmount::Requested => payee.amount.ok_or(WalletError::MissingAmount)?,
        TransferAmount::Exact(amount) => amount,
        TransferAmount::All => {
            let operation = Operation::Private(vec![payee.plan_output(0)]);
            compute_max_amount(payer, &id, &operation, options).await?
        }
    };
    let mut output = plan_payment_output(&payee, amount, &memo)?;
    output.has_return_address =
        !options.omits_return_address && ReceiptNumber::from_refund_id(&id).is_none();
    let request = PaymentRequest {
        id: id.clone(),
        id_origin,
        operation: Operation::Private(vec![output.clone()]),
    };
    request.validate(&payer.context.account)?;
    if payer.is_invoice_in_transit(&request).await? {
        match payer.refresh_attempts(&request, options).await {
            // The payment itself then fails, with the state of its id.
            Err(error) if error.is_gateway_failure() => return Ok((request, Amount(amount))),
            result => result?,
        }
    }
    let has_fixed_amount = is_amount_fixed || payee.amount.is_some();
    let check_history = || {
        let (request, output, id) = (request.clone(), output.clone(), id.clone());
        payer.context.write_store(move |store| {
            check_invoice(store, &output, &id)?;
            if store.read_intent_state(&id, 0)?.is_due() {
                store.check_payable_id(&id, id_origin)?;
                if has_fixed_amount {
                    store.update_intent(&id, |intent| intent.whole_balance = None)?;
                }
            }
            check_parts(store, request)
        })
    };
    match check_history().await {
        // Another copy's record can have ended the refusal.
        Err(error) if error.needs_sync() => {
            payer
                .await_backend(payer.backend.sync_before_spend(), options)
                .await?;
            check_history().await?;
        }
        result => result?,
    }
    Ok((request, Amount(amount)))
}

/// Proves `request`. If it pays the whole balance, and another payment has reduced that since its
/// amount was computed, this sets the amount to the current balance.
pub(super) async fn prove_with_current_amount(
    payer: &Payer,
    request: &mut PaymentRequest,
    options: &PaymentOptions,
) -> Result<Option<ProvenTransaction>> {
    let mut conflicts = ConflictCounter::default();
    loop {
        let result = payer.prove_transaction(request, options).await;
        let (id, operation) = (request.id.clone(), request.operation.clone());
        let (Err(WalletError::InsufficientPrivateFunds { .. }), Operation::Private(outputs)) =
            (&result, &mut request.operation)
        else {
            return result;
        };
        let intent = (payer.context).read_store(move |store| store.read_intent(&id));
        let whole_balance = intent.await?.whole_balance;
        match &mut outputs[..] {
            [output] if whole_balance == Some(output.value) => {
                let amount = compute_max_amount(payer, &request.id, &operation, options).await?;
                conflicts.record_round(amount < output.value)?;
                output.value = amount;
            }
            _ => return result,
        }
    }
}

/// Returns the most notes that the payment `id` to one payee spends. Under a chosen id, rule LOCK-7
/// takes one more input for an invoice.
fn get_max_input_count(payer: &Payer, id: &PaymentId, operation: Option<&Operation>) -> usize {
    let has_order_lock = !payer.context.account.is_light()
        && operation.is_some_and(|operation| operation.list_lock_ids(id).len() > 1);
    payer.backend.get_max_input_count(1) - usize::from(has_order_lock)
}

/// Syncs and prices the payment `id` of `amount` to one payee. A repeated one costs nothing.
pub(crate) async fn quote_transfer(
    payer: &Payer,
    id: &PaymentId,
    request: Option<&PaymentRequest>,
    amount: Amount,
    options: &PaymentOptions,
) -> Result<Quote> {
    let sync = finish_pending_transactions(payer, options).await?;
    (quote_stored_notes(payer, id, request, amount).await)
        .map_err(|error| payer.replace_stale_denial(error, sync))
}

/// Like [`quote_transfer`], without a request.
pub(super) async fn quote_stored_notes(
    payer: &Payer,
    id: &PaymentId,
    request: Option<&PaymentRequest>,
    amount: Amount,
) -> Result<Quote> {
    let operation = request.map(|request| &request.operation);
    if let Some(request) = request.cloned() {
        let check = payer
            .context
            .read_store(|store| check_parts(store, request));
        check.await?;
    }
    let fee = payer.context.genesis().fee;
    if (payer.context.list_parts(id).await?.iter()).any(|part| part.status.is_live()) {
        return Ok(Quote::new(0, fee));
    }
    if let Some(Operation::Private(outputs)) = operation {
        let anchor = payer.context.read_cursor().await?.block_time();
        (outputs.iter()).try_for_each(|output| check_unexpired(output, anchor))?;
    }
    let required_total = u128::from(amount.0) + u128::from(fee.0);
    count_required_sweeps(
        &payer.list_expected_values().await?,
        required_total,
        get_max_input_count(payer, id, operation),
        fee.0,
    )
    .map(|sweep_count| Quote::new(sweep_count + 1, fee))
    .ok_or(WalletError::InsufficientPrivateFunds { fee })
}

/// Returns the most that one payee can be paid, or the amount that `id` has paid.
///
/// The ledger does not show whether a payment was of the whole balance. So a paid `id` is refused
/// unless this directory has computed its amount, or nothing is left to pay.
async fn compute_max_amount(
    payer: &Payer,
    id: &PaymentId,
    operation: &Operation,
    options: &PaymentOptions,
) -> Result<u64> {
    let sync = finish_pending_transactions(payer, options).await?;
    let max_input_count = get_max_input_count(payer, id, Some(operation));
    let (backend, id) = (Arc::clone(&payer.backend), id.clone());
    let amount = payer.context.write_store(move |store| {
        let (values, fee) = (
            backend.list_expected_values(store)?,
            store.account.genesis.fee,
        );
        let total = compute_max_total(&values, max_input_count, fee.0);
        let amount = total.checked_sub(fee.0).filter(|&amount| amount > 0);
        if let Some(attempt) = store.list_parts(&id)?.first()
            && attempt.status.is_live()
        {
            if amount.is_some() && store.read_intent(&id)?.whole_balance != Some(attempt.amount) {
                return Err(WalletError::PaymentIdReused { part_index: 0 });
            }
            return Ok(attempt.amount);
        }
        let amount = amount.ok_or(WalletError::InsufficientPrivateFunds { fee })?;
        store.update_intent(&id, |intent| intent.whole_balance = Some(amount))?;
        Ok(amount)
    });
    (amount.await).map_err(|error| payer.replace_stale_denial(error, sync))
}
