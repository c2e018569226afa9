//! Rule LIGHT-7: merges the notes that no tag leads to into a light wallet's head.

use std::ops::RangeInclusive;

use serde::Serialize;
use shardnote_protocol::amount::Amount;

use super::{
    ConflictCounter, Payer, PaymentOptions, Quote, finish_pending_transactions, sweep::run_sweeps,
};
use crate::error::Result;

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
    let mut transaction_count = 0;
    for group in notes.chunks(payer.backend.get_max_input_count(0) - 1) {
        let inputs: Vec<_> = group.iter().map(|&(nullifier, _)| nullifier).collect();
        let mut conflicts = ConflictCounter::default();
        while run_sweeps(payer, vec![inputs.clone()], options).await? == 0 {
            conflicts.record_round(false)?;
        }
        transaction_count += 1;
    }
    Ok(Recovery {
        note_count: notes.len(),
        total: Amount(notes.iter().map(|(_, value)| value).sum()),
        cost: Quote::new(transaction_count, payer.context.genesis().fee),
    })
}
