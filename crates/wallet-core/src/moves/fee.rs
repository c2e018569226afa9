//! Rule MOVE-5: the successor supplies the fee of a move, because only a transaction of the old wallet
//! tells that wallet's other copies.

use shardnote_protocol::text::PaymentId;

use super::forward::{pay_and_settle, remove_payment_id};
use crate::{
    Wallet,
    error::{Result, WalletError},
    plan::PaymentIdOrigin,
    spend::{PaymentOptions, Transfer, TransferAmount, WaitTarget, wait_for_payment},
    status::PaymentStatus,
    store::{Predecessor, Store, format_move_fee_memo},
};

/// Returns the id of the live payment of the fee and its status, or else an unused id. Every copy of the
/// successor derives the same ids, so a thief of the old wallet gets at most one such payment.
fn select_fee_id(
    store: &Store,
    predecessor: Predecessor,
) -> Result<(PaymentId, Option<PaymentStatus>)> {
    let mut attempt_index = 0;
    loop {
        let id = predecessor.derive_fee_id(store.account, attempt_index);
        match store.read_part(&id, 0)?.map(|payment| payment.status) {
            Some(status) if !status.is_live() => attempt_index += 1,
            status => return Ok((id, status)),
        }
    }
}

/// Tells whether the successor with `store` has paid `predecessor` the fee, which it does only once.
pub(super) fn is_fee_supplied(store: &Store, predecessor: Predecessor) -> Result<bool> {
    Ok(select_fee_id(store, predecessor)?.1.is_some())
}

/// Unless the ledger has a move of `wallet`, makes the directory of `successor` refuse ids, and pays
/// `wallet` the smallest amount that it can forward. Tells whether that has arrived during the call.
pub(super) async fn supply_missing_fee(
    wallet: &Wallet,
    successor: &Wallet,
    options: &PaymentOptions,
) -> Result<bool> {
    let context = wallet.context();
    let move_payments = context.read_store(|store| store.list_move_payments());
    if !move_payments.await?.is_empty() {
        return Ok(false);
    }
    let predecessor = Predecessor::from_account(&context.account);
    let selection = successor.context().write_store(move |store| {
        store.record_incomplete_move(predecessor)?;
        select_fee_id(store, predecessor)
    });
    let options = &PaymentOptions {
        wait_target: WaitTarget::Settled,
        omits_return_address: true,
        ..options.clone()
    };
    let id = match selection.await? {
        (_, Some(PaymentStatus::Settled)) => return Ok(false),
        (id, Some(_)) => {
            let status = wait_for_payment(successor.payer(), &id, options).await;
            return Ok(status.map_err(remove_payment_id)? == PaymentStatus::Settled);
        }
        (id, None) => id,
    };
    let transfer = Transfer {
        id,
        id_origin: PaymentIdOrigin::Generated,
        payee: wallet.read_default_request().await?,
        amount: TransferAmount::Exact(wallet.genesis().fee.0 + 1),
        memo: format_move_fee_memo(&context.account),
    };
    let payment = async {
        let (request, _) = successor.prepare_transfer(transfer, options).await?;
        pay_and_settle(successor, request, options).await
    };
    match payment.await {
        Err(WalletError::InsufficientPrivateFunds { .. } | WalletError::WalletMoved { .. }) => {
            Ok(false)
        }
        result => result.map(|()| true),
    }
}
