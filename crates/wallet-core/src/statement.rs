//! The whole history with the income that no transaction pays, so that it sums to the balance.
//!
//! These entries are not in the feed, whose entries never change: the fees of a day grow until it ends.

use crate::{
    account::Account,
    error::Result,
    history::{HistoryEntry, list_history},
    status::{Direction, PaymentKind, PaymentStatus},
    store::{Cursor, HistoryQuery, Store},
};
use shardnote_protocol::amount::Amount;

fn build_income(
    id: String,
    kind: PaymentKind,
    amount: u64,
    height: u64,
    timestamp_ms: u64,
) -> HistoryEntry {
    HistoryEntry {
        is_final: true,
        sequence: 0,
        id,
        part_index: 0,
        direction: Direction::Incoming,
        kind,
        amount: Amount(amount),
        fee: Amount(0),
        status: PaymentStatus::Settled,
        to: None,
        memo: String::new(),
        request_id: None,
        till: None,
        receipt: None,
        return_of: None,
        employee: Default::default(),
        height: Some(height),
        timestamp_ms,
    }
}

/// Returns what a saved `entry` adds to the clear balance.
fn compute_clear_change(entry: &HistoryEntry) -> i128 {
    let (amount, fee) = (i128::from(entry.amount.0), i128::from(entry.fee.0));
    match (entry.kind, entry.direction) {
        (PaymentKind::Clear, Direction::Incoming)
        | (PaymentKind::Unshield, Direction::Internal)
        | (PaymentKind::Fees, _) => amount,
        (PaymentKind::Clear | PaymentKind::Shield, _) => -amount - fee,
        _ => 0,
    }
}

fn get_opening_balance(account: &Account) -> u64 {
    Cursor::from_genesis(&account.genesis, account.shard, account.clear_account).clear_balance
}

/// Returns the entries of [`list_statement`] that the history lacks.
pub(crate) fn list_implicit_income(store: &Store) -> Result<Vec<HistoryEntry>> {
    // Only a treasury's entries depend on its history.
    let history = match store.account.is_treasury() {
        true => list_history(store, HistoryQuery::default())?,
        false => Vec::new(),
    };
    let mut entries = insert_implicit_income(store, history)?;
    entries.retain(|entry| matches!(entry.kind, PaymentKind::Opening | PaymentKind::Fees));
    Ok(entries)
}

/// Returns the history, oldest entry first, with an opening balance of the genesis and a treasury's fees.
pub(crate) fn list_statement(store: &Store) -> Result<Vec<HistoryEntry>> {
    insert_implicit_income(store, list_history(store, HistoryQuery::default())?)
}

fn insert_implicit_income(store: &Store, history: Vec<HistoryEntry>) -> Result<Vec<HistoryEntry>> {
    let account = store.account;
    let mut fee_entries = (store.list_fee_income()?.into_iter())
        .map(|fees| {
            build_income(
                format!("fees-{}", fees.day),
                PaymentKind::Fees,
                fees.amount,
                fees.height,
                fees.timestamp_ms,
            )
        })
        .peekable();
    let mut entries = Vec::new();
    for entry in history {
        while let Some(fees) = fee_entries.next_if(|fees| fees.height < entry.height) {
            entries.push(fees);
        }
        entries.push(entry);
    }
    entries.extend(fee_entries);

    let opening_balance = get_opening_balance(account);
    let mut initial_amounts = vec![("opening", PaymentKind::Opening, opening_balance)];
    if account.is_treasury() {
        // Before schema version 12, fees changed only the balance.
        let cursor = store.read_cursor()?;
        let scanned_entries = (entries.iter())
            .filter(|entry| entry.height.is_some_and(|height| height <= cursor.height()));
        let listed_balance =
            i128::from(opening_balance) + scanned_entries.map(compute_clear_change).sum::<i128>();
        let earlier_fees =
            u64::try_from(i128::from(cursor.clear_balance) - listed_balance).unwrap_or(0);
        initial_amounts.push(("fees-before-upgrade", PaymentKind::Fees, earlier_fees));
    }
    let initial_entries = (initial_amounts
        .into_iter()
        .filter(|&(_, _, amount)| amount > 0))
    .map(|(id, kind, amount)| {
        build_income(id.into(), kind, amount, 0, account.genesis.timestamp_ms)
    });
    Ok(initial_entries.chain(entries).collect())
}
