//! What a member needs to know of the wallets that this device has moved from.
//! `web/src/wallet/types.ts` declares the same fields.

use std::cmp::Reverse;

use serde::Serialize;
use shardnote_protocol::amount::Amount;
use shardnote_wallet_core::{Direction, OtherPayment, Wallet, error::Result, store::Store};

use crate::{
    entry::{Entry, EntryReader},
    requests::{PayerEntry, list_shareable_payers},
};

/// The summary has the entries with this many sequence numbers of each wallet.
const SEQUENCE_COUNT: u64 = 100;

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct OldWalletSummary {
    /// What the old wallets hold or have in transit, if it exceeds a fee.
    unmoved: Option<Amount>,
    /// The sum of `other_payments`.
    taken: Amount,
    /// What other devices have paid to anyone but the member's later wallets, newest first.
    other_payments: Vec<OtherPayment>,
    payers: Vec<OldPayer>,
    /// The last other payments from and to third parties, newest first.
    entries: Vec<Entry>,
}

/// A payer's last payment lets the member recognize it without a name.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct OldPayer {
    #[serde(flatten)]
    payer: PayerEntry,
    /// That of the wallet which has issued the request.
    generation: usize,
    last_payment: Option<LastPayment>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct LastPayment {
    amount: Amount,
    memo: String,
    timestamp_ms: u64,
}

fn list_old_payers(store: &Store, generation: usize) -> Result<Vec<OldPayer>> {
    let mut payers = Vec::new();
    for payer in list_shareable_payers(store)? {
        let payments = store.list_live_payments(&payer.request.address, Direction::Incoming)?;
        let payment = payments.iter().max_by_key(|payment| payment.timestamp_ms);
        payers.push(OldPayer {
            payer: PayerEntry::new(store, payer)?,
            generation,
            last_payment: payment.map(|payment| LastPayment {
                amount: Amount(payment.amount),
                memo: payment.memo.to_string(),
                timestamp_ms: payment.timestamp_ms,
            }),
        });
    }
    Ok(payers)
}

fn list_last_entries(store: &Store) -> Result<Vec<Entry>> {
    let after_sequence = store.read_last_sequence()?.saturating_sub(SEQUENCE_COUNT);
    let mut entries = EntryReader::new(store)?.list_entries(after_sequence)?;
    entries.retain(|entry| entry.direction != Direction::Internal && !entry.is_move);
    Ok(entries)
}

/// Returns the payments of the core's outflow of `wallet` that none of its `successors` has received.
async fn list_other_payments(wallet: &Wallet, successors: &[Wallet]) -> Result<Vec<OtherPayment>> {
    let mut payments = wallet.moves().read_outflow(None).await?.other_payments;
    for successor in successors {
        let outflow = wallet.moves().read_outflow(Some(successor)).await?;
        payments.retain(|payment| outflow.other_payments.contains(payment));
    }
    Ok(payments)
}

/// `wallets` has the open wallet and then the old ones, newest first.
pub async fn read_summary(wallets: &[Wallet]) -> Result<OldWalletSummary> {
    let mut summary = OldWalletSummary::default();
    for (index, wallet) in wallets.iter().enumerate().skip(1) {
        let generation = wallets.len() - 1 - index;
        let (balance, payers, mut entries) = (wallet.context())
            .read_store(move |store| {
                let payers = list_old_payers(store, generation)?;
                Ok((store.compute_balance()?, payers, list_last_entries(store)?))
            })
            .await?;
        let held = balance.private.0.saturating_add(balance.pending.0);
        if held > wallet.genesis().fee.0 {
            let unmoved = summary.unmoved.get_or_insert_default();
            unmoved.0 = unmoved.0.saturating_add(held);
        }
        let payments = list_other_payments(wallet, &wallets[..index]).await?;
        entries.retain(|entry| payments.iter().all(|payment| payment.id != entry.id));
        summary.other_payments.extend(payments);
        summary.payers.extend(payers);
        summary.entries.extend(entries);
    }
    let amounts = summary.other_payments.iter().map(|other| other.amount.0);
    summary.taken = Amount(amounts.fold(0, u64::saturating_add));
    (summary.other_payments).sort_by_key(|payment| Reverse(payment.timestamp_ms));
    (summary.entries).sort_by_key(|entry| Reverse(entry.timestamp_ms));
    Ok(summary)
}
