//! Rule LIGHT-7: merges the notes that no tag leads to into a light wallet's head.

use std::ops::RangeInclusive;

use serde::Serialize;
use shardnote_protocol::amount::Amount;

use super::{
    ConflictCounter, Payer, PaymentOptions, Quote, finish_pending_transactions, sweep::run_sweeps,
};
use crate::{error::Result, store::Store};

/// The result of [`crate::Wallet::recover_notes`]. The fields are the keys of its JSON form.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Recovery {
    pub note_count: usize,
    /// The value of the notes, before fees.
    pub total: Amount,
    #[serde(flatten)]
    pub cost: Quote,
}

shardnote_protocol::impl_redacted_debug!(Recovery);

pub(crate) async fn recover_notes(
    payer: &Payer,
    days: RangeInclusive<u64>,
    options: &PaymentOptions,
) -> Result<Recovery> {
    payer.get_spending_key()?;
    finish_pending_transactions(payer, options).await?;
    let notes = payer.backend.find_untagged_notes(days).await?;
    let mut inputs: Vec<_> = notes.iter().map(|&(nullifier, _)| nullifier).collect();
    let (mut transaction_count, mut conflicts) = (0, ConflictCounter::default());
    while !inputs.is_empty() {
        // A sweep can take only some of its inputs.
        let merged_count = run_sweeps(payer, vec![inputs.clone()], options).await?;
        conflicts.record_round(merged_count > 0)?;
        transaction_count += merged_count;
        let list_unspent = move |store: &Store| {
            let mut unspent = Vec::new();
            for nullifier in inputs {
                unspent.extend(store.read_note(nullifier)?.map(|_| nullifier));
            }
            Ok(unspent)
        };
        inputs = payer.context.read_store(list_unspent).await?;
    }
    Ok(Recovery {
        note_count: notes.len(),
        total: Amount(notes.iter().map(|(_, value)| value).sum()),
        cost: Quote::new(transaction_count, payer.context.genesis().fee),
    })
}
