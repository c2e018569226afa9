//! Compares a request with the history, so that each part is paid once.

use std::collections::BTreeSet;

use shardnote_protocol::{
    builder::PlannedOutput,
    chain::{ChainId, ShardId},
    encryption::OutputRole,
    text::PaymentId,
};

use super::{Operation, PaymentIdOrigin, PaymentRequest, Step};
use crate::{
    error::{Result, WalletError},
    intent::IntentState,
    order_tag::compute_order_digest,
    orders::list_invoice_payments,
    payment::Payment,
    receipt::ReceiptNumber,
    status::{Direction, PaymentKind, PaymentStatus},
    store::{ChainLag, Resource, Store},
};

/// The parts of a request that are neither paid nor in progress.
pub struct DueRequest {
    pub id: PaymentId,
    pub operation: Operation,
    /// What the transaction must reserve besides its inputs. No reservation holds any of it.
    pub resources: Vec<Resource>,
}

/// Passes what is due of a valid `request` to `plan`, unless nothing is or it must wait.
pub fn plan_request(
    store: &Store,
    mut request: PaymentRequest,
    allow_delay: bool,
    plan: impl FnOnce(DueRequest) -> Result<Step>,
) -> Result<Step> {
    request.check_shards(store.account)?;
    check_payroll_id(store, &request.id, &request.operation)?;
    let Some(resources) = remove_paid_parts(store, &mut request)? else {
        return Ok(Step::Skip);
    };
    let PaymentRequest {
        id,
        id_origin,
        operation,
    } = request;
    if operation.moves_money() {
        match is_single_payment(&operation) {
            true => store.check_payable_id(&id, id_origin)?,
            false => store.check_payroll_ownership(&id)?,
        }
    }
    for resource in &resources {
        if store.find_lock_holder(resource)?.is_some() {
            return Ok(Step::Wait);
        }
    }
    if let (Some(receipt), Operation::Private(outputs)) =
        (ReceiptNumber::from_refund_id(&id), &operation)
        && operation.moves_money()
    {
        let values = outputs.iter().map(|output| output.value);
        store.check_refund_amount(receipt, values.fold(0, u64::saturating_add))?;
    }
    if !allow_delay {
        let outputs = match &operation {
            Operation::Private(outputs) => outputs.as_slice(),
            _ => &[],
        };
        check_lag(store, outputs.iter().map(|output| output.address.shard))?;
    }
    plan(DueRequest {
        id,
        operation,
        resources,
    })
}

/// A single payment has only `part_index` 0.
fn is_single_payment(operation: &Operation) -> bool {
    match operation {
        Operation::Private(outputs) => outputs.iter().all(|output| output.part_index == 0),
        _ => true,
    }
}

/// Refuses a single payment under the id of a payroll.
fn check_payroll_id(store: &Store, id: &PaymentId, operation: &Operation) -> Result<()> {
    if !is_single_payment(operation) {
        return Ok(());
    }
    let parts = store.list_parts(id)?;
    // A clear transfer stores nothing under `id`, so its repetitions would each pay.
    let is_clear = matches!(operation, Operation::Clear { .. });
    let first_part = parts
        .iter()
        .find(|part| is_clear || part.status != PaymentStatus::Failed);
    if first_part.is_some_and(|part| part.part_index > 0)
        || store.read_newest_revision(id)?.is_some()
    {
        return Err(WalletError::PayrollIdReused);
    }
    Ok(())
}

/// Fails if another copy of the wallet has used a part of `request` for another payee or amount.
pub fn check_parts(store: &Store, mut request: PaymentRequest) -> Result<()> {
    check_payroll_id(store, &request.id, &request.operation)?;
    remove_paid_parts(store, &mut request).map(drop)
}

/// The only comparison of a private payment's terms with an earlier attempt of its part.
///
/// If that attempt paid nothing, a wage may have had any terms (rule LOCK-4), a payment of the whole
/// balance another amount, and an id that no user has chosen another memo. A mark counts even if it is
/// refunded.
fn is_attempt_of(
    attempt: &Payment,
    output: &PlannedOutput,
    id_origin: PaymentIdOrigin,
    whole_balance: Option<u64>,
) -> bool {
    let is_unpaid = !attempt.status.is_live();
    if attempt.is_wage() && is_unpaid {
        return attempt.status == PaymentStatus::Failed || !attempt.is_paid_otherwise();
    }
    let has_same_amount =
        attempt.amount == output.value || (is_unpaid && whole_balance == Some(output.value));
    // A payroll compares the memos of its wages itself.
    let has_same_memo = attempt.is_wage()
        || attempt.memo == output.memo
        || (is_unpaid && id_origin != PaymentIdOrigin::Chosen);
    attempt.address() == Some(&output.address) && has_same_amount && has_same_memo
}

/// Removes the parts that are paid or in progress from `request`. Returns what the rest must
/// lock besides notes, or `None` if no part remains.
fn remove_paid_parts(store: &Store, request: &mut PaymentRequest) -> Result<Option<Vec<Resource>>> {
    let (id, id_origin, operation) = (&request.id, request.id_origin, &mut request.operation);
    let whole_balance = store.read_intent(id)?.whole_balance;
    let mut resources = Vec::new();
    let mut claim_part = |part_index, is_same_payment: &dyn Fn(&Payment) -> bool| {
        let state = store.read_intent_state(id, part_index)?;
        if state == IntentState::Cancelled {
            return Err(WalletError::PaymentCancelled);
        }
        if (store.read_part(id, part_index)?).is_some_and(|attempt| !is_same_payment(&attempt)) {
            return Err(WalletError::PaymentIdReused { part_index });
        }
        if state.is_due() {
            resources.push(Resource::Part(id.clone(), part_index));
        }
        Ok(state.is_due())
    };
    let is_payment = |output: &PlannedOutput| output.role == OutputRole::Payment;
    let is_unpaid = match operation {
        Operation::Private(outputs) if outputs.iter().any(is_payment) => {
            for output in std::mem::take(outputs) {
                let is_same_payment =
                    |attempt: &Payment| is_attempt_of(attempt, &output, id_origin, whole_balance);
                if !is_payment(&output) || claim_part(output.part_index, &is_same_payment)? {
                    outputs.push(output);
                }
            }
            outputs.iter().any(is_payment)
        }
        Operation::Private(_) => claim_part(0, &|attempt| attempt.kind == PaymentKind::Sweep)?,
        Operation::Shield { .. } | Operation::Unshield { .. } | Operation::UnshieldTo { .. } => {
            claim_part(0, &|attempt| operation.has_terms_of(attempt))?
        }
        // Another attempt would have another id, so even a failed transfer is not paid again.
        Operation::Clear { .. } => {
            claim_part(0, &|attempt| operation.has_terms_of(attempt))?
                && store.read_part(id, 0)?.is_none()
        }
    };
    if matches!(
        operation,
        Operation::Shield { .. } | Operation::Clear { .. }
    ) {
        resources.push(Resource::ClearNonce);
    }
    if let Operation::Private(outputs) = operation {
        let tag_keys: BTreeSet<_> = outputs.iter().filter_map(|output| output.tag_key).collect();
        resources.extend(tag_keys.into_iter().map(Resource::TagCounter));
        // The history lacks a payment that is still being proved, so the invoice is locked too.
        let mut invoices = BTreeSet::new();
        for output in outputs.iter().filter(|output| output.is_invoice) {
            check_invoice(store, output, id)?;
            invoices.insert(compute_order_digest(&output.address));
        }
        resources.extend(invoices.into_iter().map(Resource::Invoice));
    }
    Ok(is_unpaid.then_some(resources))
}

/// Refuses an invoice of the wallet or its tills, and one that the stored history has paid
/// under another id than `id`, or at another address of its order.
pub fn check_invoice(store: &Store, output: &PlannedOutput, id: &PaymentId) -> Result<()> {
    if !output.is_invoice {
        return Ok(());
    }
    let owner = output.address.owner;
    if owner
        == store
            .account
            .viewing_key
            .derive_owner(output.address.diversifier)
        || store.list_tills()?.iter().any(|till| till.owner == owner)
    {
        return Err(WalletError::OwnInvoice);
    }
    let payments = list_invoice_payments(store, output)?;
    let is_other_payment =
        |payment: &Payment| payment.id != *id || payment.address() != Some(&output.address);
    match payments.into_iter().find(is_other_payment) {
        Some(payment) => Err(WalletError::from_invoice_payment(
            payment.id,
            payment.status,
        )),
        None if store
            .list_live_payments(&output.address, Direction::Outgoing)?
            .is_empty() =>
        {
            store.check_invoice_not_inherited(&output.address)
        }
        None => Ok(()),
    }
}

/// Rule WALLET-3. It uses the stored status of all shards, so it causes no request (PRIV-3).
pub fn check_lag(store: &Store, destinations: impl Iterator<Item = ShardId> + Clone) -> Result<()> {
    let shard = store.account.shard;
    // Locks and heads keep a payer correct without a fence. A light wallet has compared gateways.
    if !store.account.is_light() && store.is_anchor_outdated()? {
        return Err(store.account.build_stale_error());
    }
    if destinations.clone().all(|destination| destination == shard) {
        return Ok(());
    }
    if store.read_shard_statuses()?.is_none() {
        return Err(WalletError::NotSynced {
            chain: ChainId::Root,
        });
    }
    let shards: BTreeSet<_> = destinations.chain([shard]).collect();
    match store.list_lagging_chains(shards.into_iter())?.first() {
        Some(&ChainLag { chain, lag_ms }) => Err(WalletError::ChainBehind { chain, lag_ms }),
        None => Ok(()),
    }
}
