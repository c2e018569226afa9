//! What a move has achieved, and what needs its user's attention. Every front end shows this one report.

use std::sync::Arc;

use serde::Serialize;
use shardnote_protocol::{amount::Amount, chain::ShardId, text::PaymentId};

use super::{
    IncomeSource, RepaidWage, fee::is_fee_supplied, sources::list_income_sources,
    wages::list_refunded_wages,
};
use crate::{
    account::Account,
    error::Result,
    payment::Payment,
    payroll::UnpaidWage,
    spend::Payer,
    status::{Direction, PaymentStatus},
    store::{MoveState, Predecessor, Store},
};

/// The result of [`super::Moves::continue_move`]. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct MoveReport {
    /// Rule MOVE-5: whether the ledger shows the move to every copy of both wallets. Otherwise neither
    /// wallet could pay the fee, and their other copies are still independent.
    pub has_moved: bool,
    /// Whether another copy of the old wallet has spent the fee that the successor has supplied, so that
    /// only money in the old wallet can pay for the move.
    #[serde(skip)]
    pub is_supplied_fee_spent: bool,
    /// That of the successor.
    pub shard: ShardId,
    /// What all calls together have paid to the successor.
    pub moved: Amount,
    #[serde(flatten)]
    pub outflow: MoveOutflow,
    /// The inherited ids and invoices that the ledger lacks, because the successor has lacked the fee for
    /// saving them. The next call tries again.
    pub unsaved_id_count: u64,
    /// The old wallet's payments whose outcome is open. A later call forwards those that come back.
    pub ids_in_transit: Vec<String>,
    /// Whether the successor refuses ids and invoices, because another wallet's move has not ended.
    pub has_incomplete_move: bool,
    /// The standing requests and addresses whose payers need a new one.
    pub payers: Vec<IncomeSource>,
    /// The names of the tills that are not retired. They keep paying the old wallet.
    pub active_tills: Vec<String>,
    /// The claim codes that nobody has spent. The old mnemonic can still reclaim them.
    pub open_claim_count: u64,
    /// The payrolls with a refunded or unsent wage. The successor pays the rest under the same id.
    pub unfinished_payrolls: Vec<String>,
    /// The refunded wages whose amount the successor has not paid to their address.
    pub unpaid_wages: Vec<UnpaidWage>,
    pub repaid_wages: Vec<RepaidWage>,
}

/// What other copies of a wallet, a thief's included, have paid to third parties.
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
pub struct MoveOutflow {
    /// The sum of their moves, at any time.
    pub moved_elsewhere: Amount,
    /// The sum of their other payments that this directory did not know when it started its move.
    pub paid_elsewhere: Amount,
    /// The payments of both sums, oldest first.
    pub other_payments: Vec<OtherPayment>,
}

/// One payment of a [`MoveOutflow`]. It has reached its payee, or still can.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct OtherPayment {
    pub id: String,
    pub amount: Amount,
    pub timestamp_ms: u64,
    pub is_move: bool,
}

shardnote_protocol::impl_redacted_debug!(MoveReport, MoveOutflow, OtherPayment);

pub(super) fn is_paid_to(payment: &Payment, account: &Account) -> bool {
    (payment.address()).is_some_and(|address| account.owns_address(address))
}

/// Returns what the moves of all copies have paid to `successor`.
pub(super) fn sum_moved_amounts(store: &Store, successor: &Account) -> Result<Amount> {
    let amounts = (store.list_move_payments()?.into_iter())
        .map(|(_, payment)| payment)
        .filter(|payment| {
            payment.status == PaymentStatus::Settled && is_paid_to(payment, successor)
        })
        .map(|payment| payment.amount);
    Ok(Amount(amounts.sum()))
}

pub(super) fn read_outflow(store: &Store, successor: Option<&Account>) -> Result<MoveOutflow> {
    let (mut outflow, start_height) = (MoveOutflow::default(), store.read_move_start_height()?);
    for payment in store.list_payments()? {
        if payment.direction != Direction::Outgoing
            || !payment.status.is_live()
            || payment.amount == 0
        {
            continue;
        }
        let is_move = MoveState::from_payment_id(store.account, &payment.id).is_some();
        let is_new = start_height.is_some() && payment.height > start_height;
        if !(is_move || is_new && !store.is_local_payment(&payment.id)?)
            || successor
                .into_iter()
                .chain([store.account])
                .any(|account| is_paid_to(&payment, account))
        {
            continue;
        }
        let total = match is_move {
            true => &mut outflow.moved_elsewhere,
            false => &mut outflow.paid_elsewhere,
        };
        total.0 = total.0.saturating_add(payment.amount);
        outflow.other_payments.push(OtherPayment {
            id: payment.id.to_string(),
            amount: Amount(payment.amount),
            timestamp_ms: payment.timestamp_ms,
            is_move,
        });
    }
    Ok(outflow)
}

fn list_ids_in_transit(store: &Store) -> Result<Vec<String>> {
    let sql = "SELECT DISTINCT id FROM payments WHERE status = 'saved' AND id IS NOT NULL";
    (store.sql).query_rows(sql, &[], |row| {
        Ok(row.get_blob::<PaymentId>(0)?.to_string())
    })
}

/// `is_inherited` tells whether `successor` has all ids of `payer`.
pub(super) async fn read_report(
    payer: &Payer,
    successor: &Payer,
    is_inherited: bool,
) -> Result<MoveReport> {
    let wages = list_refunded_wages(payer, successor).await?;
    let predecessor = Predecessor::from_account(&payer.context.account);
    let read_successor = move |store: &Store| {
        let has_incomplete_move = store.has_other_incomplete_move(predecessor)?;
        let is_fee_spent = !is_inherited && is_fee_supplied(store, predecessor)?;
        Ok((
            store.count_unsaved_digests()?,
            has_incomplete_move,
            is_fee_spent,
        ))
    };
    let (unsaved_id_count, has_incomplete_move, is_supplied_fee_spent) =
        successor.context.read_store(read_successor).await?;
    let successor = Arc::clone(&successor.context.account);
    let read_predecessor = move |store: &Store| {
        let moved = sum_moved_amounts(store, &successor)?;
        let payroll_ids = store.list_unfinished_payrolls()?;
        Ok(MoveReport {
            has_moved: is_inherited && (moved.0 > 0 || unsaved_id_count == 0),
            is_supplied_fee_spent,
            shard: successor.shard,
            moved,
            outflow: read_outflow(store, Some(&successor))?,
            unsaved_id_count,
            ids_in_transit: list_ids_in_transit(store)?,
            has_incomplete_move,
            payers: list_income_sources(store)?,
            active_tills: (store.list_tills()?.iter())
                .filter(|till| till.retirement.is_none())
                .map(|till| till.name.to_string())
                .collect(),
            open_claim_count: store.count_open_claims()?,
            unfinished_payrolls: payroll_ids.iter().map(ToString::to_string).collect(),
            unpaid_wages: wages.unpaid,
            repaid_wages: wages.repaid,
        })
    };
    payer.context.read_store(read_predecessor).await
}
