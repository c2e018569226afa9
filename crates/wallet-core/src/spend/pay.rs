//! Runs one payment from start to end.

use std::{
    pin::pin,
    sync::{Mutex, MutexGuard},
};

use futures::future::{Either, select};
use shardnote_protocol::{field::FieldElement, text::PaymentId};

use super::{
    ConfirmedPayment, ConflictCounter, Payer, PaymentEvent, PaymentOptions, ProvenTransaction,
    clear::{find_unverified_transfer, verify_interrupted_transfers, verify_transfers},
    guard::{check_before_sync, record_shown_result},
    transfer::prove_with_current_amount,
    wait::{has_conflict, wait_for_payment_since, wait_until_saved_since},
};
use crate::{
    error::{ErrorKind, Result, WalletError},
    intent::IntentState,
    legacy::payment_ids::find_last_transfer,
    payment::Payment,
    plan::{PaymentIdOrigin, PaymentRequest, check_parts},
    receipt::ReceiptNumber,
    status::{Outcome, PaymentState, PaymentStatus},
    storage::Lease,
    store::{Finality, Store},
};

/// The result of [`crate::Wallet::pay`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentOutcome {
    pub id: PaymentId,
    pub status: PaymentStatus,
    /// `None` unless the payment has one private payee, and is saved or settled.
    pub receipt: Option<ReceiptNumber>,
    pub finality: Finality,
    /// Whether another call, of any copy, has built the live transaction that pays the one private
    /// payee, so that this call has paid nothing. It is exact for a refund. It is false for a payment
    /// without an output, and can be if two calls build one output with a return address (rule RETURN-1).
    pub is_repeated: bool,
}

/// The ids of this process's calls in progress, each as often as it has calls.
#[derive(Default)]
pub(crate) struct ActiveIds(Mutex<Vec<PaymentId>>);

/// Keeps a payment id in the state `Preparing` at least.
pub struct ActivePayment<'a> {
    ids: &'a ActiveIds,
    id: PaymentId,
    /// Shows the id to other processes too.
    _call: Option<Lease>,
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

    pub fn contains(&self, id: &PaymentId) -> bool {
        self.lock().contains(id)
    }

    fn lock(&self) -> MutexGuard<'_, Vec<PaymentId>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Payer {
    pub async fn begin_payment(&self, id: &PaymentId) -> Result<ActivePayment<'_>> {
        let (mut payment, id) = (self.active_ids.register(id), id.clone());
        let call = self.context.write_store(move |store| store.begin_call(&id));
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
struct CallState<'a> {
    /// The id of the request, and that of a clear transfer's transaction.
    active_payments: Vec<ActivePayment<'a>>,
    /// Set while a transaction of this call may be stored.
    stored_id: Option<PaymentId>,
    /// The last id that the call has reported with [`PaymentEvent::IdAssigned`].
    reported_id: Option<PaymentId>,
    /// The outputs of all transactions that the call has built.
    commitments: Vec<FieldElement>,
}

/// `deliver` gets the result, and tells whether the user has it.
pub(crate) async fn pay(
    payer: &Payer,
    ConfirmedPayment { request, proof }: ConfirmedPayment,
    options: &PaymentOptions,
    interrupt: impl Future<Output = ()>,
    deliver: impl FnOnce(&PaymentOutcome) -> bool,
) -> Result<PaymentOutcome> {
    let mut state = CallState::default();
    let payment = make_payment(payer, &request, proof, options, &mut state);
    let result = match select(pin!(interrupt), pin!(payment)).await {
        Either::Left(_) => Err(WalletError::Interrupted),
        Either::Right((result, _)) => result,
    };
    let result = match result {
        Err(WalletError::WaitTimeout { id, status, .. }) if options.accepts_wait_timeout => {
            Ok((id, status))
        }
        result => result,
    };
    let outcome = async {
        let (id, status) = result?;
        read_outcome(payer, id, status, &state.commitments).await
    };
    let outcome = match outcome.await {
        Ok(outcome) => outcome,
        Err(cause) => {
            let may_be_stored = state.stored_id.is_some();
            let id = state.stored_id.unwrap_or_else(|| request.id.clone());
            let error = add_payment_state(payer, id, may_be_stored, cause).await;
            return Err(match state.reported_id {
                Some(id) if error.cited_payment().is_none() => {
                    add_reported_id(payer, id, error).await
                }
                _ => error,
            });
        }
    };
    if deliver(&outcome) {
        let id = outcome.id.clone();
        let completion = (payer.context).write_store(move |store| record_shown_result(store, &id));
        // The result stands. One that stays unshown can only refuse an equal payment.
        completion.await.ok();
    }
    Ok(outcome)
}

async fn read_outcome(
    payer: &Payer,
    id: PaymentId,
    status: PaymentStatus,
    own_commitments: &[FieldElement],
) -> Result<PaymentOutcome> {
    let height = payer.context.read_sync_state().await?.height;
    let parts = payer.context.list_parts(&id).await?;
    let only_part = parts.first().filter(|_| parts.len() == 1);
    let output = only_part.and_then(|part| part.output);
    Ok(PaymentOutcome {
        id,
        status,
        receipt: only_part.and_then(Payment::receipt),
        finality: Finality::for_payment(height, &parts, status == PaymentStatus::Settled),
        is_repeated: status.is_live()
            && output.is_some_and(|(commitment, _)| !own_commitments.contains(&commitment)),
    })
}

/// Wraps the error of a call that has paid nothing with the state of `id`, which its user has seen.
async fn add_reported_id(payer: &Payer, id: PaymentId, cause: WalletError) -> WalletError {
    let owned_id = id.clone();
    let state = (payer.context).read_store(move |store| read_single_state(store, &owned_id, false));
    let status = match state.await {
        Ok(state) => state.unwrap_or(PaymentState::Stored(PaymentStatus::Failed)),
        Err(_) => PaymentState::Unknown,
    };
    let cause = Box::new(cause);
    WalletError::PaymentRefused { id, status, cause }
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
    // The network's history may still save a transaction whose anchor it shares with the wallet's.
    let is_undecidable = may_be_stored && matches!(cause, WalletError::HistoryConflict { .. });
    if (is_refusal && !is_undecidable) || cause.unfinished_payment().is_some() {
        return cause;
    }
    let owned_id = id.clone();
    let state = payer.context.read_store(move |store| {
        let parts = store.list_parts(&owned_id)?;
        if !parts.iter().any(Payment::is_wage) {
            let state = read_single_state(store, &find_last_transfer(store, &owned_id)?, false)?;
            return Ok(state.filter(|state| state.outcome() != Outcome::Unpaid));
        }
        let state = store.read_payroll_state(&owned_id, false)?;
        Ok(state.filter(|_| parts.iter().any(|part| part.status.is_live())))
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

/// Returns the id under which the history lists the payment, and its status.
async fn make_payment<'a>(
    payer: &'a Payer,
    request: &PaymentRequest,
    mut early_proof: Option<ProvenTransaction>,
    options: &PaymentOptions,
    call: &mut CallState<'a>,
) -> Result<(PaymentId, PaymentStatus)> {
    let mut request = begin_call(payer, request, options, call).await?;
    let mut conflicts = ConflictCounter::default();
    loop {
        call.stored_id = None;
        let proven = match early_proof.take() {
            None => prove_with_current_amount(payer, &mut request, options).await?,
            proven => proven,
        };
        let started_at = payer.context.clock.monotonic_time();
        let id = proven
            .as_ref()
            .map_or(&request.id, |proven| &proven.id)
            .clone();
        if let Some(proven) = proven {
            if id != request.id {
                call.active_payments.push(payer.begin_payment(&id).await?);
            }
            if request.id_origin == PaymentIdOrigin::Implicit {
                options.report_event(PaymentEvent::IdAssigned(id.clone()));
                call.reported_id = Some(id.clone());
            }
            let outputs = proven.transaction.effects.outputs.iter();
            (call.commitments).extend(outputs.map(|output| output.compact.commitment));
            call.stored_id = Some(id.clone());
            match payer.submit_transaction(proven, options).await {
                Err(WalletError::ReservationLost) => {
                    conflicts.record_round(false)?;
                    continue;
                }
                submission => submission?,
            };
        }
        // The saved transaction can be that of another payment, whose progress must not be reported.
        let saved_status = wait_until_saved_since(payer, &id, options, started_at).await?;
        let mut status = verify_status(payer, &request, &id, saved_status).await?;
        if status == saved_status {
            status = wait_for_payment_since(payer, &id, options, started_at).await?;
            status = verify_status(payer, &request, &id, status).await?;
        }
        // Rule LOCK-5. Another attempt of a clear transfer would have another id.
        if status != PaymentStatus::Failed
            || request.operation.is_clear_transfer()
            || !has_conflict(payer, &id).await?
        {
            return Ok((id, status));
        }
        conflicts.record_round(false)?;
    }
}

/// Shows the call to all processes, and returns `request` with the id under which it is stored.
async fn begin_call<'a>(
    payer: &'a Payer,
    request: &PaymentRequest,
    options: &PaymentOptions,
    call: &mut CallState<'a>,
) -> Result<PaymentRequest> {
    call.active_payments
        .push(payer.begin_payment(&request.id).await?);
    let (context, mut request) = (&payer.context, request.clone());
    if request.id_origin == PaymentIdOrigin::Implicit && request.operation.is_clear_transfer() {
        verify_interrupted_transfers(payer, options).await?;
    }
    // The planner checks again after the sync. This check also refuses without a gateway.
    check_before_sync(payer, &request, options).await?;
    resume_withdrawn_payment(payer, &request).await?;
    if request.operation.is_clear_transfer() {
        let id = request.id.clone();
        request.id = (context.read_store(move |store| find_last_transfer(store, &id))).await?;
    }
    Ok(request)
}

/// Ends the withdrawal of the id of `request`, unless the history refuses its terms. The withdrawal of
/// a clear transfer has the effect of a cancellation, so it stays.
async fn resume_withdrawn_payment(payer: &Payer, request: &PaymentRequest) -> Result<()> {
    let (context, id, request) = (&payer.context, request.id.clone(), request.clone());
    let intent = context.read_store(move |store| store.read_intent(&id));
    if !intent.await?.is_withdrawn || request.operation.is_clear_transfer() {
        return Ok(());
    }
    let update = context.write_store(move |store| {
        check_parts(store, request.clone())?;
        store.update_intent(&request.id, |intent| intent.is_withdrawn = false)
    });
    update.await
}

/// Returns `status`, which the history has for `id`, if it is that of `request`. The transaction
/// can be another copy's with the same lock, or its equal clear transfer (rule LOCK-8).
async fn verify_status(
    payer: &Payer,
    request: &PaymentRequest,
    id: &PaymentId,
    status: PaymentStatus,
) -> Result<PaymentStatus> {
    if request.operation.is_clear_transfer() {
        verify_transfers(&payer.context, Some(id)).await?;
    }
    let (request, id) = (request.clone(), id.clone());
    let status = payer.context.read_store(move |store| {
        check_parts(store, request)?;
        let is_replaced = store.read_intent(&id)?.is_replaced;
        Ok(if is_replaced {
            PaymentStatus::Failed
        } else {
            status
        })
    });
    status.await
}

/// Returns the state of `id`, which is no payroll, or `None` if the wallet knows nothing of it.
/// `is_running` tells whether a call may still pay it.
pub(crate) fn read_single_state(
    store: &Store,
    id: &PaymentId,
    is_running: bool,
) -> Result<Option<PaymentState>> {
    if find_unverified_transfer(store, id)?.is_some() {
        return Ok(Some(PaymentState::Unknown));
    }
    Ok(match store.read_intent_state(id, 0)? {
        state if state.is_due() && is_running => Some(PaymentState::Preparing),
        IntentState::New => None,
        IntentState::Attempted(status) => Some(PaymentState::Stored(status)),
        IntentState::Cancelled => Some(PaymentState::Cancelled),
    })
}
