//! Rule CANCEL-1: makes it final, on the ledger, that no copy of the wallet pays an id.

use std::sync::Arc;

use shardnote_protocol::{
    address::Address, builder::PlannedOutput, encryption::OutputRole, text::PaymentId,
};

use crate::{
    chosen_id::check_cancelled_id,
    error::{Result, WalletError},
    legacy::payment_ids::find_last_transfer,
    order_tag::{derive_order_id, find_lock_id},
    orders::list_id_receipts,
    payment::{CANCELLATION_PART_INDEX, Payment, derive_cancellation_id, is_derived_id},
    payroll::run_barriers,
    plan::{DueRequest, Job, Operation, Step, check_lag},
    spend::{
        ConflictCounter, Payer, PaymentEvent, PaymentOptions, WaitTarget, has_conflict,
        read_single_state, verify_transfers, wait_for_payment, wait_until_saved,
    },
    status::{Direction, Outcome, PaymentState, PaymentStatus},
    store::{Store, SyncState},
};

/// What a cancellation needs next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CancellationStep {
    Done,
    /// An attempt of the id can still reach its payee.
    WaitForAttempt,
    /// A cancellation of the id is pending.
    WaitForCancellation,
    SaveCancellation,
    /// Rule LOCK-11: a lane of the cancelled payroll can still pay.
    SaveBarriers,
}

fn select_step(store: &Store, id: &PaymentId) -> Result<CancellationStep> {
    let (state, has_due_wage) = match store.read_payroll_state(id, false)? {
        None => (read_single_state(store, id, false)?, false),
        state => {
            let history = store.read_payroll_history(id)?;
            let is_all_in_transit = state == Some(PaymentState::Stored(PaymentStatus::Saved))
                && !history.has_unsent_wage()
                && !history.has_due_barrier
                && store.list_owed_refunds(&history)?.is_empty();
            (state, !is_all_in_transit)
        }
    };
    if state.is_none_or(|state| !state.is_final()) {
        check_cancelled_id(store, id)?;
        store.check_chosen_id(id)?;
    }
    let cancellation = store.read_part(&derive_cancellation_id(id), 0)?;
    Ok(match (state, cancellation.map(|entry| entry.status)) {
        (Some(PaymentState::Stored(PaymentStatus::Settled)), _) => {
            return Err(WalletError::AlreadyPaid { id: id.clone() });
        }
        (Some(PaymentState::Cancelled), _) => CancellationStep::Done,
        // A payroll's run on another copy always has a wage in transit, so a due wage must not wait.
        (Some(state), _) if state.outcome() == Outcome::Wait && !has_due_wage => {
            CancellationStep::WaitForAttempt
        }
        (_, Some(PaymentStatus::Pending)) => CancellationStep::WaitForCancellation,
        _ if !store.is_cancelled(id)? => CancellationStep::SaveCancellation,
        _ if !store.list_due_barriers(id)?.is_empty() => CancellationStep::SaveBarriers,
        // A wage that was saved before the cancellation is in transit.
        _ => CancellationStep::WaitForAttempt,
    })
}

/// Returns once `id` is cancelled. Fails with [`WalletError::AlreadyPaid`] if its payee has the money.
pub(crate) async fn cancel_payment(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
) -> Result<()> {
    let (context, first_id) = (&payer.context, id.clone());
    context.account.check_not_till()?;
    payer.get_spending_key()?;
    if *id == PaymentId::default() {
        return Err(WalletError::EmptyPaymentId);
    }
    // Every sync would submit the id's pending transaction again, so this precedes the first.
    let id = context.write_store(move |store| {
        let id = find_last_transfer(store, &first_id)?;
        store.update_intent(&id, |intent| intent.is_withdrawn = true)?;
        Ok(id)
    });
    let id = id.await?;
    match run_steps(payer, &id, options).await {
        Err(WalletError::WaitTimeout { timeout, .. } | WalletError::FundsLocked { timeout }) => {
            Err(WalletError::CancellationPending { timeout })
        }
        result => result,
    }
}

/// Refuses an `id` that has no outgoing payment, and that the wallet knows from a request or an incoming
/// payment. A cancellation affects neither, so `cancelled` would call a paid or payable order unpaid.
pub(crate) fn check_not_incoming(store: &Store, id: &PaymentId) -> Result<()> {
    let is_outgoing =
        !store.list_attempts(id)?.is_empty() || store.read_payroll_state(id, false)?.is_some();
    if is_outgoing || !is_incoming_id(store, id)? {
        return Ok(());
    }
    Err(WalletError::IncomingId { id: id.clone() })
}

/// Tells whether `id` is that of a request or an incoming payment, or the payer's default id of either.
fn is_incoming_id(store: &Store, id: &PaymentId) -> Result<bool> {
    if store.read_request(id)?.is_some() || !list_id_receipts(store, id)?.is_empty() {
        return Ok(true);
    }
    let order_id = find_lock_id(id);
    let is_order_address = |address: &Address| derive_order_id(address) == order_id;
    let is_receipt = |payment: &Payment| {
        payment.direction == Direction::Incoming
            && (payment.id == *id || payment.address().is_some_and(is_order_address))
    };
    Ok(store.list_payments()?.iter().any(is_receipt)
        || (store.list_requests()?.iter()).any(|(_, request)| is_order_address(&request.address)))
}

async fn run_steps(payer: &Payer, id: &PaymentId, options: &PaymentOptions) -> Result<()> {
    let (context, cancellation_id) = (&payer.context, derive_cancellation_id(id));
    let sync = (payer.await_backend(payer.backend.sync_before_spend(), options)).await?;
    let owned_id = id.clone();
    (context.read_store(move |store| check_not_incoming(store, &owned_id))).await?;
    wait_for_unknown_transfer(payer, id, sync, options).await?;
    let mut conflicts = ConflictCounter::default();
    loop {
        verify_transfers(context, Some(id)).await?;
        let owned_id = id.clone();
        match (context.read_store(move |store| select_step(store, &owned_id))).await? {
            CancellationStep::Done => return Ok(()),
            CancellationStep::WaitForAttempt => {
                options.report_event(PaymentEvent::WaitingForAttempt);
                let options = PaymentOptions {
                    wait_target: WaitTarget::Settled,
                    ..options.clone()
                };
                wait_for_payment(payer, id, &options).await?;
            }
            CancellationStep::WaitForCancellation => {
                if wait_until_saved(payer, &cancellation_id, options).await?
                    == PaymentStatus::Failed
                    && !has_conflict(payer, &cancellation_id).await?
                {
                    let timeout = options.get_timeout(context);
                    return Err(WalletError::CancellationPending { timeout });
                }
            }
            CancellationStep::SaveCancellation => {
                conflicts.record_round(false)?;
                submit_cancellation(payer, id, options).await?;
            }
            CancellationStep::SaveBarriers => run_barriers(payer, id, options).await?,
        }
    }
}

async fn submit_cancellation(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
) -> Result<()> {
    (payer.await_backend(payer.backend.prepare_spend(), options)).await?;
    let (backend, id, allow_delay) = (Arc::clone(&payer.backend), id.clone(), options.allow_delay);
    let job: Job = Arc::new(move |store| {
        // The lock must be that of the history in which the id is unpaid.
        if select_step(store, &id)? != CancellationStep::SaveCancellation {
            return Ok(Step::Skip);
        }
        if !allow_delay {
            check_lag(store, std::iter::empty())?;
        }
        let record = PlannedOutput {
            part_index: CANCELLATION_PART_INDEX,
            ..PlannedOutput::new(store.account.generate_address(), 0, OutputRole::Padding)
        };
        let request = DueRequest {
            id: id.clone(),
            operation: Operation::Private(vec![record]),
            resources: Vec::new(),
        };
        backend.plan_transaction(store, request)
    });
    let Some(proven) = payer.prove_job(&job, options, None).await? else {
        return Ok(());
    };
    match payer.submit_transaction(proven, options).await {
        Ok(_) | Err(WalletError::ReservationLost) => Ok(()),
        Err(error) => Err(error),
    }
}

/// A clear transfer spends no lock. If `id` may be that of another copy's pending one, this waits
/// until the transfer is saved or its anchor has expired. `sync` must have begun after the call: only a
/// current block is at least as new as that anchor.
async fn wait_for_unknown_transfer(
    payer: &Payer,
    id: &PaymentId,
    sync: SyncState,
    options: &PaymentOptions,
) -> Result<()> {
    let context = &payer.context;
    let (started_at, timeout) = (context.clock.monotonic_time(), options.get_timeout(context));
    let first_block = context.read_cursor().await?.block_time();
    loop {
        let id = id.clone();
        let may_be_pending = context.read_store(move |store| {
            if store.account.is_light()
                || !is_derived_id(&id)
                || !store.list_attempts(&id)?.is_empty()
                || store.read_part(&derive_cancellation_id(&id), 0)?.is_some()
            {
                return Ok(false);
            }
            if sync.is_stale {
                return Err(store.account.build_stale_error());
            }
            let (cursor, genesis) = (store.read_cursor()?, &store.account.genesis);
            Ok(cursor.clear_balance > genesis.fee.0
                && !(genesis.timing).has_anchor_expired_at(first_block, cursor.block_time()))
        });
        if !may_be_pending.await? {
            return Ok(());
        }
        if context.clock.measure_since(started_at) > timeout {
            return Err(WalletError::CancellationPending { timeout });
        }
        options.report_event(PaymentEvent::WaitingForAttempt);
        payer.poll_transactions(started_at, timeout).await?;
    }
}
