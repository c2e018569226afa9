//! The transactions of a move.

use std::{collections::BTreeSet, sync::Arc};

use shardnote_protocol::{builder::PlannedOutput, note::Nullifier, text::Memo};

use super::report::is_paid_to;
use crate::{
    Wallet,
    error::{Result, WalletError},
    fence::PassedFence,
    payment::Balance,
    plan::{
        DueRequest, Job, Operation, PaymentIdOrigin, PaymentRequest, Step, check_lag,
        generate_payment_id, selection::SWEEP_INPUT_COUNT,
    },
    spend::{
        ConflictCounter, Payer, PaymentOptions, Transfer, TransferAmount, WaitTarget,
        finish_pending_transactions, run_sweeps, wait_for_payment, wait_until_saved,
    },
    status::PaymentStatus,
    store::{MoveState, Predecessor, Store, Successor},
};

/// The second round forwards what has arrived or come back during the first.
const MAX_ROUND_COUNT: usize = 2;

/// Syncs and ends the pending transactions. Each step of a move relies on what the ledger lacks, so no
/// option lets it continue in a stale wallet.
pub(super) async fn sync_past_fence(
    payer: &Payer,
    options: &PaymentOptions,
) -> Result<PassedFence> {
    (payer
        .context
        .pass_fence(finish_pending_transactions(payer, options)))
    .await
}

/// Pays `target` the clear and the private balance of `wallet`. The successor gets the ids before the
/// money, and again after it, when no copy that has missed the move has a note left. It waits for no
/// payment to a third party, so a later call forwards the refunds of those in transit.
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
        .format_forwarding_memo(&successor.context.account)
        .ok_or(WalletError::ViewOnly)?;
    (payer
        .context
        .write_store(|store| store.activate_successor()))
    .await?;
    for round_index in 0..=MAX_ROUND_COUNT {
        let fence = sync_past_fence(payer, options).await?;
        let state = target.state;
        let account = Arc::clone(&successor.context.account);
        let snapshot = payer.context.read_store(move |store| {
            // A successor that has money needs the ids, also if another copy's move has come first.
            let is_paid = (store.list_move_payments()?.iter())
                .any(|(_, payment)| is_paid_to(payment, &account));
            let refusal = match check_target(store, state) {
                Err(refusal) if !is_paid => return Err(refusal),
                result => result.err(),
            };
            Ok((store.read_inheritance()?, store.compute_balance()?, refusal))
        });
        let (inheritance, balance, refusal) = snapshot.await?;
        (successor
            .context
            .write_store(move |store| store.replace_inheritance(&inheritance, state, &fence)))
        .await?;
        if let Some(refusal) = refusal {
            complete_inheritance(payer, successor, options).await?;
            save_inherited_ids(successor, options).await?;
            return Err(refusal);
        }
        if round_index == MAX_ROUND_COUNT {
            break;
        }
        let has_paid = is_forwardable(balance, wallet.genesis().fee.0);
        if has_paid {
            // A light device whose notes suffice pays without reading the forwarded money.
            if successor.context.account.is_light() {
                announce_move(payer, successor, 1, options).await?;
            }
            forward_balances(wallet, target, balance, &memo, options).await?;
        }
        if !wait_for_forwarded_money(payer, successor, options).await? && !has_paid {
            break;
        }
    }
    Ok(())
}

/// Rule MOVE-2: fails if another move excludes the successor with `state`.
fn check_target(store: &Store, state: MoveState) -> Result<()> {
    store.check_move_allowed(state)?;
    let day = store.read_successor_day(state.shard)?;
    if state.derived_first_day.is_some() && day.is_some() && day != state.derived_first_day {
        return Err(WalletError::from_invalid_argument(
            "another copy has moved to this shard first, with another successor; repeat the move into a new directory",
        ));
    }
    Ok(())
}

/// Rule MOVE-5: records in `successor` that it has all ids of `payer`, and tells whether it has. That
/// needs a saved transaction of a move, without which other copies of `payer` can still pay.
pub(super) async fn complete_inheritance(
    payer: &Payer,
    successor: &Payer,
    options: &PaymentOptions,
) -> Result<bool> {
    let payments = (payer.context).read_store(|store| store.list_move_payments());
    if payments.await?.is_empty() {
        return Ok(false);
    }
    let predecessor = Predecessor::from_account(&payer.context.account);
    let has_ended = (successor.context).read_store(move |store| store.has_move_ended(predecessor));
    if !has_ended.await? && !successor.context.account.is_light() {
        sync_past_fence(successor, options).await?;
        // No forwarded money may follow, so the last fee is that of the record of the ids.
        announce_move(payer, successor, 2, options).await?;
        spend_earlier_notes(successor, options).await?;
    }
    let write = move |store: &Store| store.write_predecessor(predecessor, false);
    successor.context.write_store(write).await.map(|()| true)
}

/// Rule MOVE-5: a copy of a scan wallet pays without a fence, and no lock stands for an inherited id. So the
/// successor sweeps each of its notes once the ledger shows the move, and whatever was built from a view
/// without the move conflicts. The record of the ids spends a sole note.
async fn spend_earlier_notes(successor: &Payer, options: &PaymentOptions) -> Result<()> {
    let (fee, mut conflicts) = (
        successor.context.genesis().fee.0,
        ConflictCounter::default(),
    );
    let mut earlier_nullifiers: Option<BTreeSet<Nullifier>> = None;
    loop {
        sync_past_fence(successor, options).await?;
        // A payment that is being proved or confirmed here is planned again, and so checked again.
        let notes = successor.context.write_store(|store| {
            store.revoke_unproven_reservations()?;
            store.list_free_notes()
        });
        let mut notes = notes.await?;
        let nullifiers = earlier_nullifiers
            .get_or_insert_with(|| notes.iter().map(|&(nullifier, _)| nullifier).collect());
        notes.retain(|(nullifier, _)| nullifiers.contains(nullifier));
        let groups = Vec::from_iter(
            (notes.chunks(SWEEP_INPUT_COUNT))
                .filter(|group| group.iter().map(|(_, value)| value).sum::<u64>() > fee)
                .map(|group| group.iter().map(|&(nullifier, _)| nullifier).collect()),
        );
        if groups.is_empty() || nullifiers.len() == 1 {
            return Ok(());
        }
        conflicts.record_round(run_sweeps(successor, groups, options).await? > 0)?;
    }
}

/// Waits for the payments to `successor` that an interrupted call has left in transit, and tells whether
/// there were any.
async fn wait_for_forwarded_money(
    payer: &Payer,
    successor: &Payer,
    options: &PaymentOptions,
) -> Result<bool> {
    let mut payments = payer
        .context
        .read_store(|store| store.list_move_payments())
        .await?;
    payments.retain(|(_, payment)| {
        payment.status == PaymentStatus::Saved && is_paid_to(payment, &successor.context.account)
    });
    for (_, payment) in &payments {
        wait_for_payment(payer, &payment.id, options)
            .await
            .map_err(remove_payment_id)?;
    }
    Ok(!payments.is_empty())
}

/// A shield that no payment follows would end a wallet without telling its successor.
fn is_forwardable(balance: Balance, fee: u64) -> bool {
    balance.private.0 > fee || balance.clear.0 > 2 * fee
}

/// Rule MOVE-5: saves the record of an incomplete move in a `successor` that has `min_fee_count` fees, unless
/// its ledger already shows the move. In a light wallet, that spends the head.
async fn announce_move(
    payer: &Payer,
    successor: &Payer,
    min_fee_count: u64,
    options: &PaymentOptions,
) -> Result<()> {
    let predecessor = Predecessor::from_account(&payer.context.account);
    let record_move = move |store: &Store| {
        let min_balance = store.account.genesis.fee.0.saturating_mul(min_fee_count);
        match store.compute_balance()?.private.0 >= min_balance {
            true => store.record_incomplete_move(predecessor),
            false => Ok(()),
        }
    };
    successor.context.write_store(record_move).await?;
    let records = Records {
        count_unsaved: |store| store.count_unsaved_incomplete_moves(),
        plan_outputs: |store| store.plan_incomplete_outputs(),
        description: "the new wallet's record of the move",
    };
    save_records(successor, records, options).await.map(drop)
}

/// Returns once this or another copy has spent `balance`. Paying everything twice pays nothing twice, so
/// each call draws new ids, which no thief can have cancelled.
async fn forward_balances(
    wallet: &Wallet,
    target: &Successor,
    balance: Balance,
    memo: &Memo,
    options: &PaymentOptions,
) -> Result<()> {
    let generate_id = || (target.state).generate_payment_id(&wallet.payer().context.account);
    let fee = wallet.genesis().fee.0;
    if balance.clear.0 > fee {
        if !options.allow_delay {
            let shard = target.state.shard;
            (wallet
                .context()
                .read_store(move |store| check_lag(store, std::iter::once(shard))))
            .await?;
        }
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
        Err(WalletError::InsufficientPrivateFunds { .. }) => Ok(()),
        result => result,
    }
}

pub(super) async fn pay_and_settle(
    wallet: &Wallet,
    request: PaymentRequest,
    options: &PaymentOptions,
) -> Result<()> {
    match wallet
        .pay(&request, options)
        .await
        .map_err(remove_payment_id)?
        .status
    {
        PaymentStatus::Settled => Ok(()),
        status => Err(WalletError::TransactionUnsaved {
            detail: format!("a payment of the move has status={status}"),
        }),
    }
}

/// The caller repeats the move, and never the id of one of its payments.
pub(super) fn remove_payment_id(error: WalletError) -> WalletError {
    match error.unfinished_payment() {
        Some(_) => WalletError::TransactionUnsaved {
            detail: format!("the move is incomplete: {error}"),
        },
        None => error,
    }
}

/// What a successor saves in the memos of its own outputs.
#[derive(Clone, Copy)]
struct Records {
    count_unsaved: fn(&Store) -> Result<u64>,
    /// Returns the outputs of the next transaction.
    plan_outputs: fn(&Store) -> Result<Vec<PlannedOutput>>,
    description: &'static str,
}

/// Saves the inherited digests of `successor` on the ledger. Returns how many its funds do not cover.
pub(super) async fn save_inherited_ids(successor: &Payer, options: &PaymentOptions) -> Result<u64> {
    let records = Records {
        count_unsaved: |store| store.count_unsaved_digests(),
        plan_outputs: |store| store.plan_digest_outputs(),
        description: "the money has moved, but the record of the old wallet's ids",
    };
    save_records(successor, records, options).await
}

/// Returns how many of `records` the funds of `successor` do not cover.
async fn save_records(
    successor: &Payer,
    records: Records,
    options: &PaymentOptions,
) -> Result<u64> {
    let count_unsaved = || successor.context.read_store(records.count_unsaved);
    if count_unsaved().await? == 0 {
        return Ok(0);
    }
    finish_pending_transactions(successor, options).await?;
    let (backend, allow_delay) = (Arc::clone(&successor.backend), options.allow_delay);
    let job: Job = Arc::new(move |store| {
        let outputs = (records.plan_outputs)(store)?;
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
                        "{} is still pending after timeout={timeout:?}",
                        records.description
                    ),
                });
            }
            Err(error) => return Err(error),
        }
        conflicts.record_round(count_unsaved().await? < unsaved_count)?;
    }
}
