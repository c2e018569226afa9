//! The transactions of a move.

use std::sync::Arc;

use shardnote_protocol::text::{Memo, PaymentId};

use crate::{
    Wallet,
    error::{Result, WalletError},
    plan::{
        DueRequest, Job, Operation, PaymentIdOrigin, PaymentRequest, Step, check_lag,
        generate_payment_id,
    },
    spend::{
        ConflictCounter, Payer, PaymentOptions, Transfer, TransferAmount, WaitTarget,
        finish_pending_transactions, wait_for_payment, wait_until_saved,
    },
    status::PaymentStatus,
    store::{Predecessor, Store, Successor},
};

/// The second round forwards the refunds of the payments that were in transit during the first.
const MAX_ROUND_COUNT: usize = 2;

/// Rule MOVE-4: makes `successor` refuse what `payer` has paid as of its last sync.
pub(super) async fn hand_over_ids(payer: &Payer, successor: &Payer) -> Result<()> {
    let inheritance = (payer.context.read_store(|store| store.read_inheritance())).await?;
    (successor
        .context
        .write_store(move |store| store.insert_inheritance(&inheritance)))
    .await
}

/// Pays `target` the clear and the private balance of `wallet`. The successor gets the ids before the
/// money, and again after it, when no copy that has missed the move has a note left.
pub(super) async fn forward_money(
    wallet: &Wallet,
    successor: &Payer,
    target: &Successor,
    options: &PaymentOptions,
) -> Result<()> {
    let payer = wallet.payer();
    let options = &PaymentOptions {
        wait_target: WaitTarget::Settled,
        omits_return_address: true,
        ..options.clone()
    };
    let memo = Predecessor::from_account(&payer.context.account)
        .format_forwarding_memo(&successor.context.account);
    (payer
        .context
        .write_store(|store| store.set_successor_active(true)))
    .await?;
    for round_index in 0..=MAX_ROUND_COUNT {
        if finish_pending_transactions(payer, options).await?.is_stale && !options.allow_delay {
            return Err(payer.context.account.build_stale_error());
        }
        let state = target.state;
        (payer
            .context
            .read_store(move |store| store.check_move_allowed(state)))
        .await?;
        hand_over_ids(payer, successor).await?;
        if round_index == MAX_ROUND_COUNT {
            break;
        }
        let day = payer
            .context
            .read_store(move |store| store.read_successor_day(state.shard));
        if state.derived_first_day.is_some()
            && day
                .await?
                .is_some_and(|day| Some(day) != state.derived_first_day)
        {
            return Err(WalletError::from_invalid_argument(
                "another copy has moved to this shard first, with another successor; repeat the move into a new directory",
            ));
        }
        let ids_in_transit = payer.context.read_store(list_ids_in_transit).await?;
        let has_paid = forward_balances(wallet, target, &memo, options).await?;
        for id in &ids_in_transit {
            wait_for_payment(payer, id, options).await?;
        }
        if !has_paid && ids_in_transit.is_empty() {
            break;
        }
    }
    Ok(())
}

/// Rule MOVE-5: records in `successor` that it has all ids of `payer`, and tells whether it has. That
/// needs a saved transaction of a move, without which other copies of `payer` can still pay.
pub(super) async fn complete_inheritance(payer: &Payer, successor: &Payer) -> Result<bool> {
    let payments = (payer.context).read_store(|store| store.list_move_payments());
    if payments.await?.is_empty() {
        let deactivate = |store: &Store| store.set_successor_active(false);
        return payer.context.write_store(deactivate).await.map(|()| false);
    }
    let predecessor = Predecessor::from_account(&payer.context.account);
    let write = move |store: &Store| store.write_predecessor(predecessor, false);
    successor.context.write_store(write).await.map(|()| true)
}

fn list_ids_in_transit(store: &Store) -> Result<Vec<PaymentId>> {
    let sql = "SELECT DISTINCT id FROM payments WHERE status = 'saved' AND id IS NOT NULL";
    store.sql.query_rows(sql, &[], |row| row.get_blob(0))
}

/// Tells whether the wallet held more than its fees. Paying everything twice pays nothing twice, so each
/// call draws new ids, which no thief can have cancelled.
async fn forward_balances(
    wallet: &Wallet,
    target: &Successor,
    memo: &Memo,
    options: &PaymentOptions,
) -> Result<bool> {
    let generate_id = || (target.state).generate_payment_id(&wallet.payer().context.account);
    let (balance, fee) = (wallet.get_balance().await?, wallet.genesis().fee.0);
    if balance.clear.0 > fee {
        let operation = Operation::Shield {
            amount: balance.clear.0 - fee,
        };
        match pay_and_settle(
            wallet,
            PaymentRequest {
                id: generate_id(),
                id_origin: PaymentIdOrigin::Generated,
                operation,
            },
            options,
        )
        .await
        {
            // Another copy has spent the clear balance, which must not delay the private one.
            Err(WalletError::InsufficientClearFunds { .. }) => {}
            result => result?,
        }
    } else if balance.private.0 <= fee {
        return Ok(false);
    }
    let transfer = Transfer {
        id: generate_id(),
        id_origin: PaymentIdOrigin::Generated,
        payee: target.request.clone(),
        amount: TransferAmount::All,
        memo: memo.clone(),
    };
    let payment = async {
        let (request, _) = wallet.prepare_transfer(transfer, options).await?;
        pay_and_settle(wallet, request, options).await
    };
    match payment.await {
        Err(WalletError::InsufficientPrivateFunds { .. }) => Ok(false),
        result => result.map(|()| true),
    }
}

async fn pay_and_settle(
    wallet: &Wallet,
    request: PaymentRequest,
    options: &PaymentOptions,
) -> Result<()> {
    let detail = match wallet.pay(&request, options).await {
        Ok(outcome) if outcome.status == PaymentStatus::Settled => return Ok(()),
        Ok(outcome) => format!("a payment of the move has status={}", outcome.status),
        // The caller repeats the move, and never this id.
        Err(error) if error.unfinished_payment().is_some() => {
            format!("the move is incomplete: {error}")
        }
        Err(error) => return Err(error),
    };
    Err(WalletError::TransactionUnsaved { detail })
}

/// Saves the inherited digests of `successor` on the ledger. Returns how many its funds do not cover.
pub(super) async fn save_inherited_ids(successor: &Payer, options: &PaymentOptions) -> Result<u64> {
    let count_unsaved = || (successor.context).read_store(|store| store.count_unsaved_digests());
    if count_unsaved().await? == 0 {
        return Ok(0);
    }
    finish_pending_transactions(successor, options).await?;
    let (backend, allow_delay) = (Arc::clone(&successor.backend), options.allow_delay);
    let job: Job = Arc::new(move |store| {
        let outputs = store.plan_digest_outputs()?;
        if outputs.is_empty() {
            return Ok(Step::Skip);
        }
        if !allow_delay {
            check_lag(store, std::iter::empty())?;
        }
        let request = DueRequest {
            id: generate_payment_id(),
            operation: Operation::Private(outputs),
            resources: Vec::new(),
        };
        backend.plan_transaction(store, request)
    });
    let mut conflicts = ConflictCounter::default();
    loop {
        let unsaved_count = count_unsaved().await?;
        let proven = match successor.prove_job(&job, options, None).await {
            Ok(None) | Err(WalletError::InsufficientPrivateFunds { .. }) => {
                return count_unsaved().await;
            }
            Ok(Some(proven)) => proven,
            Err(error) => return Err(error),
        };
        let saving = async {
            let id = successor.submit_transaction(proven, options).await?;
            wait_until_saved(successor, &id, options).await
        };
        match saving.await {
            Ok(_) | Err(WalletError::ReservationLost) => {}
            Err(WalletError::WaitTimeout { timeout, .. }) => {
                return Err(WalletError::TransactionUnsaved {
                    detail: format!(
                        "the money has moved, but the record of the old wallet's ids is still pending after timeout={timeout:?}"
                    ),
                });
            }
            Err(error) => return Err(error),
        }
        conflicts.record_round(count_unsaved().await? < unsaved_count)?;
    }
}
