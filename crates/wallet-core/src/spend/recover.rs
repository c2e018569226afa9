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
    /// The notes that this call has merged.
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
    let mut notes = payer.backend.find_untagged_notes(days).await?;
    let (mut transaction_count, mut conflicts) = (0, ConflictCounter::default());
    let mut merged_values = Vec::new();
    while !notes.is_empty() {
        // A sweep can take only some of its inputs.
        let inputs = notes.iter().map(|&(nullifier, _)| nullifier).collect();
        let merged_count = run_sweeps(payer, vec![inputs], options).await?;
        conflicts.record_round(merged_count > 0)?;
        transaction_count += merged_count;
        let split_notes = move |store: &Store| {
            let (mut unspent_notes, mut spent_values) = (Vec::new(), Vec::new());
            for (nullifier, value) in notes {
                match store.read_note(nullifier)? {
                    Some(_) => unspent_notes.push((nullifier, value)),
                    None => spent_values.push(value),
                }
            }
            Ok((unspent_notes, spent_values))
        };
        let (unspent_notes, spent_values) = payer.context.read_store(split_notes).await?;
        // Otherwise another device has spent them, and reports them.
        if merged_count > 0 {
            merged_values.extend(spent_values);
        }
        notes = unspent_notes;
    }
    Ok(Recovery {
        note_count: merged_values.len(),
        total: Amount(merged_values.iter().sum()),
        cost: Quote::new(transaction_count, payer.context.genesis().fee),
    })
}
