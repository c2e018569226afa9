//! Runs one payment from start to end, and tells at any moment what state its id is in.

use std::{
    pin::pin,
    sync::{Mutex, MutexGuard},
};

use futures::future::{Either, select};
use shardnote_protocol::text::PaymentId;

use super::{
    ConflictCounter, Payer, PaymentEvent, PaymentOptions, ProvenTransaction,
    clear::{is_transfer_of_other_copy, verify_interrupted_transfers, verify_transfers},
    wait::{has_conflict, wait_for_payment_since},
};
use crate::{
    error::{ErrorKind, Result, WalletError},
    payment::Payment,
    payroll::read_payroll_state,
    plan::{Operation, PaymentRequest, check_parts},
    status::{PaymentState, PaymentStatus},
    store::{CallId, PaymentCall, Resource, Store},
};

/// The result of [`crate::Wallet::pay`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentOutcome {
    pub id: PaymentId,
    pub status: PaymentStatus,
}

/// The ids of this process's calls in progress, each as often as it has calls.
#[derive(Default)]
pub(crate) struct ActiveIds(Mutex<Vec<PaymentId>>);

/// Keeps a payment id in the state `Preparing` at least.
pub struct ActivePayment<'a> {
    ids: &'a ActiveIds,
    id: PaymentId,
    /// Shows the id to other processes too.
    _call: Option<PaymentCall>,
}

impl ActiveIds {
    fn register(&self, id: &PaymentId) -> ActivePayment<'_> {
        self.lock().push(id.clone());
        ActivePayment {
            ids: self,
            id: id.clone(),
            _call: None,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<PaymentId>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Payer {
    pub async fn begin_payment(&self, id: &PaymentId) -> Result<ActivePayment<'_>> {
        let (mut payment, id) = (self.active_ids.register(id), id.clone());
        let call = (self.context).write_store(move |store| store.begin_call(&id, None));
        payment._call = Some(call.await?);
        Ok(payment)
    }
}

impl Drop for ActivePayment<'_> {
    fn drop(&mut self) {
        let mut ids = self.ids.lock();
        let index = ids.iter().position(|id| *id == self.id);
        ids.swap_remove(index.expect("the id is registered"));
    }
}

/// What outlives an interruption of [`make_payment`].
#[derive(Default)]
struct CallState {
    call: Option<PaymentCall>,
    /// Set while a transaction of this call may be stored.
    stored_id: Option<PaymentId>,
}

/// `deliver` gets the result, and tells whether the user has it.
pub(crate) async fn pay(
    payer: &Payer,
    request: &PaymentRequest,
    options: &PaymentOptions,
    interrupt: impl Future<Output = ()>,
    deliver: impl FnOnce(&PaymentOutcome) -> bool,
) -> Result<PaymentOutcome> {
    let mut state = CallState::default();
    let payment = make_payment(payer, request, options, &mut state);
    let result = match select(pin!(interrupt), pin!(payment)).await {
        Either::Left(_) => Err(WalletError::Interrupted),
        Either::Right((result, _)) => result,
    };
    let outcome = match result {
        Ok(outcome) => outcome,
        Err(cause) => {
            let may_be_stored = state.stored_id.is_some();
            let id = state.stored_id.unwrap_or_else(|| request.id.clone());
            return Err(add_payment_state(payer, id, may_be_stored, cause).await);
        }
    };
    if let Some(call) = &state.call
        && deliver(&outcome)
    {
        let (call_id, id) = (call.id, outcome.id.clone());
        let completion =
            (payer.context).write_store(move |store| store.complete_call(call_id, &id));
        // The result stands. A call that stays recorded can only refuse an equal payment.
        completion.await.ok();
    }
    Ok(outcome)
}

/// Wraps `cause` with the state of `id`, unless the payment is known not to be made.
pub(crate) async fn add_payment_state(
    payer: &Payer,
    id: PaymentId,
    may_be_stored: bool,
    cause: WalletError,
) -> WalletError {
    // After a conflict, the stored parts are those of another payment.
    let is_refusal = matches!(
        cause.kind(),
        ErrorKind::Conflict | ErrorKind::InvalidInput | ErrorKind::ViewOnly
    );
    if is_refusal || cause.unfinished_payment().is_some() {
        return cause;
    }
    let owned_id = id.clone();
    let state = payer.context.read_store(move |store| {
        let owned_id = store.find_last_transfer(&owned_id)?;
        let parts = list_own_parts(store, &owned_id)?;
        if is_transfer_unverified(store, &owned_id)? {
            return Ok(Some(PaymentState::Unknown));
        }
        if !parts.iter().any(|part| part.is_wage()) {
            let status = combine_statuses(&parts).filter(|status| status.is_live());
            return Ok(status.map(PaymentState::Stored));
        }
        let state = read_payroll_state(store, &owned_id, false)?;
        Ok(parts
            .iter()
            .any(|part| part.status.is_live())
            .then_some(state))
    });
    let status = match state.await {
        Ok(Some(state)) => state,
        Ok(_) if !may_be_stored => return cause,
        // An interrupted commit may still be running, and a failed one may be on the disk.
        _ => PaymentState::Unknown,
    };
    WalletError::PaymentIncomplete {
        id,
        status,
        cause: Box::new(cause),
    }
}

async fn make_payment(
    payer: &Payer,
    request: &PaymentRequest,
    options: &PaymentOptions,
    CallState { call, stored_id }: &mut CallState,
) -> Result<PaymentOutcome> {
    let context = &payer.context;
    let terms = (options.is_id_implicit).then(|| request.operation.compute_terms_digest());
    let is_clear = matches!(request.operation, Operation::Clear { .. });
    let mut request = request.clone();
    if is_clear {
        // An interrupted transfer that another copy has made must not refuse this one.
        if terms.is_some() {
            verify_interrupted_transfers(payer, options).await?;
        }
        let id = request.id.clone();
        let last_transfer = context.read_store(move |store| {
            let last_id = store.find_last_transfer(&id)?;
            let is_abandoned = last_id != id && store.read_part(&last_id, 0)?.is_none();
            // The call that built the last transfer has not stored it.
            Ok(if is_abandoned { id } else { last_id })
        });
        request.id = last_transfer.await?;
    }
    let id = request.id.clone();
    let new_call = context.write_store(move |store| store.begin_call(&id, terms));
    let call_id = call.insert(new_call.await?).id;
    let mut signed_id = None;
    let mut conflicts = ConflictCounter::default();
    // Rule LOCK-9. Any other payment conflicts with its repetition by its invoice, nonce or head.
    let assigns_id = options.is_id_implicit
        && request.operation.needs_lock()
        && request.operation.find_invoice().is_none()
        && !context.account.is_light();
    let mut needs_id = assigns_id;
    loop {
        let proven = match std::mem::take(&mut needs_id) {
            true => Some(prove_with_assigned_id(payer, call_id, &mut request, options).await?),
            false => payer.prove_transaction(&request, options).await?,
        };
        let started_at = context.clock.monotonic_time();
        if let Some(proven) = proven {
            if options.is_id_implicit {
                let PaymentRequest { id, operation } = request.clone();
                (context.read_store(move |store| store.check_other_copies(&id, &operation)))
                    .await?;
            }
            if is_clear {
                let (id, signature) = (
                    proven.id.clone(),
                    proven.transaction.authorization.signature,
                );
                let previous_id = signed_id.replace(id.clone());
                context
                    .write_store(move |store| {
                        store.insert_clear_transfer(call_id, &id, signature, previous_id.as_ref())
                    })
                    .await?;
            } else if assigns_id {
                let id = proven.id.clone();
                (context.write_store(move |store| store.record_assigned_id(call_id, &id))).await?;
            }
            if options.is_id_implicit {
                options.report_event(PaymentEvent::IdAssigned(proven.id.clone()));
            }
            *stored_id = Some(proven.id.clone());
            match payer.submit_transaction(proven, options).await {
                Err(WalletError::ReservationLost) => {
                    *stored_id = None;
                    conflicts.record_round(false)?;
                    continue;
                }
                submission => submission?,
            };
        }
        let id = stored_id.clone().unwrap_or_else(|| request.id.clone());
        let mut status = wait_for_payment_since(payer, &id, options, started_at).await?;
        // The status may be that of another copy's transaction with the same lock.
        let (owned_request, is_stored) = (request.clone(), stored_id.is_some());
        let check = context.read_store(move |store| {
            if assigns_id {
                store.check_own_payment(call_id, &owned_request.id, is_stored)?;
            }
            check_parts(store, owned_request)
        });
        check.await?;
        let is_conflict = if is_clear && is_transfer_of_other_copy(context, &id).await? {
            // This call may be the repetition of the other copy's.
            if options.is_id_implicit {
                return Err(WalletError::RepeatedTransfer);
            }
            status = PaymentStatus::Failed;
            true
        } else {
            status == PaymentStatus::Failed && has_conflict(payer, &id).await?
        };
        // A call that continues a clear transfer makes no other.
        if !is_conflict || (is_clear && stored_id.is_none()) {
            return Ok(PaymentOutcome { id, status });
        }
        // Rule LOCK-5.
        *stored_id = None;
        conflicts.record_round(false)?;
    }
}

/// Rule LOCK-9: proves `request` under the id that every copy gives its terms, and sets its id to that.
async fn prove_with_assigned_id(
    payer: &Payer,
    call: CallId,
    request: &mut PaymentRequest,
    options: &PaymentOptions,
) -> Result<ProvenTransaction> {
    let (context, terms) = (&payer.context, request.operation.compute_terms_digest());
    let mut conflicts = ConflictCounter::default();
    loop {
        let owned_request = request.clone();
        let id = context.write_store(move |store| store.assign_payment_id(call, &owned_request));
        request.id = id.await?;
        let proven = payer.prove_transaction(request, options).await?;
        // The sync before the proof can find another copy's payment of the id.
        let id = request.id.clone();
        if let Some(proven) = proven
            && (context.read_store(move |store| store.is_id_unused(&id, terms))).await?
        {
            return Ok(proven);
        }
        conflicts.record_round(false)?;
    }
}

fn combine_statuses(parts: &[Payment]) -> Option<PaymentStatus> {
    PaymentStatus::combine(parts.iter().map(|part| part.status))
}

/// Returns the parts of `id`, with a clear transfer that another copy has made as failed.
fn list_own_parts(store: &Store, id: &PaymentId) -> Result<Vec<Payment>> {
    let mut parts = store.list_parts(id)?;
    if store.is_transfer_replaced(id)? {
        for part in &mut parts {
            (part.status, part.fee, part.height) = (PaymentStatus::Failed, 0, None);
        }
    }
    Ok(parts)
}

fn is_transfer_unverified(store: &Store, id: &PaymentId) -> Result<bool> {
    let transfers = store.list_unverified_transfers()?;
    Ok(transfers.iter().any(|transfer| transfer.id == *id))
}

pub(crate) async fn read_payment(
    payer: &Payer,
    id: &PaymentId,
) -> Result<(PaymentState, Vec<Payment>)> {
    // A call stores its parts before it ends, so this is read first.
    let is_active = payer.active_ids.lock().contains(id);
    let (context, first_id) = (&payer.context, id.clone());
    let last_id = context.read_store(move |store| store.find_last_transfer(&first_id));
    match verify_transfers(context, Some(&last_id.await?)).await {
        Err(error) if !error.is_gateway_failure() => return Err(error),
        _ => {}
    }
    let first_id = id.clone();
    context
        .write_store(move |store| {
            store.release_abandoned_reservations()?;
            let id = store.find_last_transfer(&first_id)?;
            let is_active = is_active || store.has_running_call(&id)?;
            let mut parts = list_own_parts(store, &id)?;
            if parts.is_empty() {
                parts = list_own_parts(store, &first_id)?;
            }
            if is_transfer_unverified(store, &id)? {
                return Ok((PaymentState::Unknown, Vec::new()));
            }
            if parts.iter().any(Payment::is_wage)
                || (parts.is_empty() && !store.list_splits(&id)?.is_empty())
            {
                return Ok((read_payroll_state(store, &id, is_active)?, parts));
            }
            let is_reserved = store.find_lock_holder(&Resource::Part(id, 0))?.is_some();
            let state = match combine_statuses(&parts) {
                Some(status) if status.is_live() => PaymentState::Stored(status),
                _ if is_active || is_reserved => PaymentState::Preparing,
                status => PaymentState::Stored(status.ok_or(WalletError::UnknownPayment)?),
            };
            Ok((state, parts))
        })
        .await
}
