//! Finds a set of claim codes that has already funded the rows of another.

use std::collections::{BTreeMap, HashMap};

use shardnote_protocol::{
    amount::Amount,
    text::{Memo, PaymentId},
};
use shardnote_wallet_core::{
    ReviewCause,
    error::Result,
    store::{SpendState, Store, parse_claim_page_id},
};

use super::{ClaimRow, ClaimSetId};

/// The most due rows that are compared.
const MAX_SAMPLE_ROW_COUNT: usize = 100_000;

/// Every `2^shift`-th of the rows that were added.
#[derive(Default)]
pub(super) struct RowSample {
    rows: Vec<ClaimRow>,
    added_count: u64,
    shift: u32,
}

/// What one other set has funded and not reclaimed.
#[derive(Default)]
struct Overlap {
    code_count: u64,
    /// The lines of the sampled rows that have the reference and the amount of such a code.
    line_numbers: Vec<u64>,
}

impl RowSample {
    pub fn add_row(&mut self, row: &ClaimRow) {
        if self.added_count.trailing_zeros() >= self.shift {
            self.rows.push(row.clone());
        }
        self.added_count += 1;
        if self.rows.len() > MAX_SAMPLE_ROW_COUNT {
            self.rows = std::mem::take(&mut self.rows)
                .into_iter()
                .step_by(2)
                .collect();
            self.shift += 1;
        }
    }

    /// Returns why the rows of the set `id` need an approval, and the first line of that cause: another
    /// set has funded most of them, they are most of its codes, or it may be in an earlier wallet.
    pub fn find_review_cause(
        &self,
        store: &Store,
        id: &ClaimSetId,
    ) -> Result<Option<(u64, ReviewCause)>> {
        let Some(first_row) = self.rows.first() else {
            return Ok(None);
        };
        let line_numbers = (self.rows.iter())
            .map(|row| ((row.reference.clone(), row.amount.0), row.line_number))
            .collect();
        let (mut overlaps, mut has_codes) = (BTreeMap::<_, Overlap>::new(), false);
        for page_id in store.list_payroll_ids()? {
            let Some((set_id, _)) = parse_claim_page_id(&page_id) else {
                continue;
            };
            has_codes = true;
            if set_id != id.to_string() {
                (overlaps.entry(set_id).or_default()).add_page(store, &page_id, &line_numbers)?;
            }
        }
        let repetition = (overlaps.into_iter())
            .map(|(id, overlap)| {
                (
                    (overlap.line_numbers.len() as u64) << self.shift,
                    id,
                    overlap,
                )
            })
            .filter(|(row_count, _, overlap)| {
                *row_count > 0 && 2 * row_count > self.added_count.min(overlap.code_count)
            })
            .max_by_key(|&(row_count, ..)| row_count);
        Ok(match repetition {
            Some((_, id, overlap)) => (overlap.line_numbers.into_iter().min())
                .zip(Some(ReviewCause::ClaimRepetition { id })),
            None if !has_codes && store.has_predecessor()? => {
                Some((first_row.line_number, ReviewCause::ClaimsOfPredecessor))
            }
            None => None,
        })
    }
}

impl Overlap {
    fn add_page(
        &mut self,
        store: &Store,
        page_id: &PaymentId,
        line_numbers: &HashMap<(Memo, u64), u64>,
    ) -> Result<()> {
        let Amount(fee) = store.account.genesis.fee;
        for code in store.list_wages(page_id)? {
            let Some(address) = code.payment.address().filter(|_| code.is_paid()) else {
                continue;
            };
            if !matches!(store.read_claim_spend(address.diversifier)?, SpendState::Final(spend) if spend.is_reclaimed)
            {
                self.code_count += 1;
                (self.line_numbers)
                    .extend(line_numbers.get(&(code.memo, code.amount.saturating_sub(fee))));
            }
        }
        Ok(())
    }
}
