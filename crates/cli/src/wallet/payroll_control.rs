//! Decides whether a payroll file may be paid without a control total or a person's confirmation.

use std::collections::HashMap;

use anyhow::{Result, anyhow};
use serde::Serialize;
use shardnote_payroll_file::{Doubt, PayrollRow, Reading};
use shardnote_protocol::{address::TextForm, amount::Amount, request::PaymentUri};
use shardnote_wallet::{PayrollPlan, Wallet, WalletError};

/// Cents and thousands change wages by a factor of at least 100, and a raise or a bonus by far less.
const MAX_WAGE_RATIO: u128 = 50;
/// The most doubts that one error lists.
const MAX_LISTED_DOUBT_COUNT: usize = 5;

/// What confirms the amounts of a file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Control {
    Total,
    Prompt,
    None,
}

/// Text that the reader cannot interpret may state another unit, which earlier wages can reveal.
pub(super) async fn compare_with_previous_wages(
    wallet: &Wallet,
    plan: &PayrollPlan,
    rows: &[PayrollRow<PaymentUri>],
    reading: &Reading,
) -> Result<Option<Doubt>> {
    let Some(skipped_row) = reading.skipped_rows.first() else {
        return Ok(None);
    };
    let mut wages = HashMap::new();
    for PayrollRow { payee, amount, .. } in rows {
        let key = payee.address.to_text(wallet.genesis().id());
        wages.entry(key).or_insert((payee.address.clone(), 0)).1 += amount;
    }
    let (addresses, amounts): (Vec<_>, Vec<_>) = wages.into_values().unzip();
    let previous_amounts = wallet.sum_previous_wages(&plan.id, addresses).await?;
    let (mut sum, mut previous_sum) = (0u64, 0u64);
    for (amount, previous_amount) in amounts.into_iter().zip(previous_amounts) {
        if let Some(Amount(previous_amount)) = previous_amount {
            (sum, previous_sum) = (sum + amount, previous_sum.saturating_add(previous_amount));
        }
    }
    let is_other_scale =
        u128::from(sum.max(previous_sum)) > u128::from(sum.min(previous_sum)) * MAX_WAGE_RATIO;
    Ok(is_other_scale.then(|| Doubt {
        line: skipped_row.line,
        cause: format!(
            "the text {:?} may state another unit, because workers who last got {} would get {}",
            skipped_row.text,
            Amount(previous_sum),
            Amount(sum)
        ),
    }))
}

/// Fails if a run that nobody confirms would save wages about which there are `doubts`.
pub(super) fn check_doubts(plan: &PayrollPlan, doubts: &[Doubt]) -> Result<()> {
    let Some(first_doubt) = doubts.first().filter(|_| plan.saves_revision) else {
        return Ok(());
    };
    let causes: Vec<_> = doubts
        .iter()
        .take(MAX_LISTED_DOUBT_COUNT)
        .map(Doubt::to_string)
        .collect();
    let error = WalletError::TotalRequired {
        line_number: first_doubt.line,
    };
    Err(anyhow!(error).context(causes.join("\n")))
}
