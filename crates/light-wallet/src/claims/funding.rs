//! Rule CLAIM-2: funds a stream of rows as a sequence of payrolls, one page at a time.

use std::collections::HashMap;

use serde::Serialize;
use shardnote_protocol::{amount::Amount, text::PaymentId};
use shardnote_wallet_core::{
    Direction, Operation, PaymentOptions, PayrollPlan, Wage, WaitTarget,
    error::{Result, WalletError},
    store::Store,
};
use utoipa::ToSchema;

use super::{
    ClaimRow, ClaimSetId, Claims, RowTotals,
    code::{CodeDeriver, transform_in_parallel},
    rows::build_row_error,
};

/// The row counts of the first pages, and of all others. Every copy must cut a file in the same way. The
/// last is one round of a payroll: 120 lanes of 8 payouts.
const PAGE_ROW_COUNTS: [usize; 3] = [120, 1800, 14_400];

/// What a run of the rows must pay. The fields are the keys of its JSON form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct FundingSummary {
    pub row_count: u64,
    pub total: Amount,
    /// The rows that no earlier run has funded.
    pub due_count: u64,
    pub due_total: Amount,
    /// Each code also holds the fee of its redemption.
    pub redemption_fees: Amount,
    /// The payouts and their splits, to within a few for each page.
    pub transaction_count: u64,
    pub fees: Amount,
}

impl Claims<'_> {
    /// Syncs and prices the rows with `totals`. Fails if the balance does not cover them.
    pub async fn quote_funding(
        &self,
        id: &ClaimSetId,
        totals: RowTotals,
    ) -> Result<FundingSummary> {
        self.sync_issuer().await?;
        let fee = self.wallet.genesis().fee;
        let (mut due_count, mut due_total) = (totals.row_count, totals.total.0);
        for page_index in 0.. {
            let mut parts = (self
                .wallet
                .list_payment_parts(&id.derive_page_id(page_index)))
            .await?;
            if parts.is_empty() {
                break;
            }
            parts.retain(|part| part.status.is_live());
            for part in parts {
                due_count = due_count.saturating_sub(1);
                due_total = due_total.saturating_sub(part.amount.saturating_sub(fee.0));
            }
        }
        let compute_fees = |count: u64| Amount(fee.0.saturating_mul(count));
        let output_count = Operation::MAX_OUTPUT_COUNT as u64;
        let payout_count = due_count.div_ceil(output_count);
        let transaction_count =
            payout_count + payout_count.saturating_sub(1).div_ceil(output_count - 1);
        let summary = FundingSummary {
            row_count: totals.row_count,
            total: totals.total,
            due_count,
            due_total: Amount(due_total),
            redemption_fees: compute_fees(due_count),
            transaction_count,
            fees: compute_fees(transaction_count),
        };
        let min_cost = due_total.saturating_add(compute_fees(due_count + payout_count).0);
        // Without a due row, another total is that of changed rows, which their page refuses.
        match due_count > 0 && self.wallet.get_balance().await?.private.0 < min_cost {
            true => Err(WalletError::InsufficientPrivateFunds { fee }),
            false => Ok(summary),
        }
    }

    /// Fails if `rows` differ from those that an earlier run has started to fund. It pays nothing.
    pub async fn compare_rows(
        &self,
        id: &ClaimSetId,
        mut rows: impl Iterator<Item = Result<ClaimRow>>,
        options: &PaymentOptions,
    ) -> Result<()> {
        for page_index in 0.. {
            let revision = (self
                .wallet
                .read_payroll_revision(&id.derive_page_id(page_index)))
            .await?;
            let page = read_page(&mut rows, page_index)?;
            if revision.is_none() || page.is_empty() {
                break;
            }
            self.plan_page(id, page_index, &page, options).await?;
        }
        Ok(())
    }

    /// Funds the code of each row that has none. After each page, `on_progress` gets the number of rows
    /// that have one. Repeat the call after an error, on any copy of the wallet.
    pub async fn fund_codes(
        &self,
        id: &ClaimSetId,
        mut rows: impl Iterator<Item = Result<ClaimRow>>,
        options: &PaymentOptions,
        mut on_progress: impl FnMut(u64),
    ) -> Result<()> {
        let options = &PaymentOptions {
            // A payment within one shard is settled once it is saved.
            wait_target: WaitTarget::Saved,
            ..options.clone()
        };
        let mut funded_count = 0;
        for page_index in 0.. {
            let page = read_page(&mut rows, page_index)?;
            if page.is_empty() {
                break;
            }
            let plan = self.plan_page(id, page_index, &page, options).await?;
            if plan.quote.transaction_count > 0 {
                let result = self.wallet.run_payroll(&plan, options).await;
                result.map_err(|error| convert_page_error(error, &page))?;
            }
            funded_count += page.len() as u64;
            on_progress(funded_count);
        }
        Ok(())
    }

    async fn plan_page(
        &self,
        id: &ClaimSetId,
        page_index: u32,
        page: &[ClaimRow],
        options: &PaymentOptions,
    ) -> Result<PayrollPlan> {
        self.check_issuer()?;
        let (deriver, fee) = (
            CodeDeriver::new(self.wallet, id)?,
            self.wallet.genesis().fee,
        );
        let plan_wages = move |deriver: &CodeDeriver, rows: &[ClaimRow]| {
            let plan_wage = |row: &ClaimRow| Wage {
                line_number: row.line_number,
                payee: deriver.derive_request(&row.reference),
                amount: row.amount.0.saturating_add(fee.0),
                memo: row.reference.clone(),
            };
            Ok(rows.iter().map(plan_wage).collect())
        };
        let wages = transform_in_parallel(self.wallet, &deriver, page, plan_wages).await?;
        let options = PaymentOptions {
            // No code is refunded, and the search for replacements would read the whole history.
            repay_refunded: true,
            ..options.clone()
        };
        let page_id = id.derive_page_id(page_index);
        let plan = self
            .wallet
            .plan_claim_page(page_id.clone(), wages.clone(), &options);
        let plan = (plan.await).map_err(|error| convert_page_error(error, page))?;
        let check = move |store: &Store| check_distinct_codes(store, &page_id, &wages);
        self.wallet.context().read_store(check).await.map(|()| plan)
    }
}

fn read_page(
    rows: &mut impl Iterator<Item = Result<ClaimRow>>,
    page_index: u32,
) -> Result<Vec<ClaimRow>> {
    let row_count = PAGE_ROW_COUNTS[(page_index as usize).min(PAGE_ROW_COUNTS.len() - 1)];
    rows.take(row_count).collect()
}

/// Refuses a code that `wages` repeat, or that another page has funded. Those pages are complete.
fn check_distinct_codes(store: &Store, page_id: &PaymentId, wages: &[Wage]) -> Result<()> {
    let mut line_numbers = HashMap::new();
    for wage in wages {
        let payments = store.list_live_payments(&wage.payee.address, Direction::Outgoing)?;
        if (line_numbers.insert(&wage.payee.address, wage.line_number)).is_some()
            || payments.iter().any(|payment| payment.id != *page_id)
        {
            let cause = "another row has funded the code of this reference";
            return Err(build_row_error(wage.line_number, cause));
        }
    }
    Ok(())
}

/// The caller repeats the whole set, and never the payroll of one page.
fn convert_page_error(error: WalletError, page: &[ClaimRow]) -> WalletError {
    match error {
        WalletError::PaymentIncomplete { cause, .. } => convert_page_error(*cause, page),
        WalletError::PaidWageMissing { .. } | WalletError::PayrollChanged { .. } => {
            WalletError::ClaimRowsChanged {
                first_line_number: page[0].line_number,
                last_line_number: page[page.len() - 1].line_number,
            }
        }
        error => error,
    }
}
