//! Rule CLAIM-2: funds a stream of rows as a sequence of payrolls, one page at a time.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use shardnote_protocol::{amount::Amount, text::PaymentId};
use shardnote_wallet_core::{
    Direction, Operation, PaymentOptions, PayrollPlan, PlanDigest, ReviewCause, Wage, WaitTarget,
    error::{Result, WalletError},
    store::Store,
};
use utoipa::ToSchema;

use super::{
    CheckedRows, ClaimRow, ClaimSetId, Claims,
    code::{CodeDeriver, transform_in_parallel},
    repetition::RowSample,
    rows::build_row_error,
};

/// What a run of the rows must pay. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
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
    /// It covers the id and every reference and amount.
    pub plan_digest: PlanDigest,
    /// Why only an approval of `plan_digest` funds the rows.
    #[schema(required)]
    pub warning: Option<String>,
}

/// The checked rows of a set, compared with what the wallet has funded.
pub struct FundingPlan {
    pub summary: FundingSummary,
    id: ClaimSetId,
    rows: CheckedRows,
    /// The most that each page may pay, with the fees of its redemptions.
    page_due_totals: Vec<u64>,
    review_cause: Option<(u64, ReviewCause)>,
}

/// A plan that [`FundingPlan::approve_run`] has accepted.
pub struct ApprovedFunding<'a>(&'a FundingPlan);

shardnote_protocol::impl_redacted_debug!(FundingSummary, FundingPlan);

impl FundingPlan {
    /// Fails if `approved_digest` is that of another plan.
    pub fn check_digest(&self, approved_digest: Option<PlanDigest>) -> Result<()> {
        match approved_digest.filter(|&digest| digest != self.summary.plan_digest) {
            Some(approved_digest) => Err(WalletError::PlanNotApproved { approved_digest }),
            None => Ok(()),
        }
    }

    /// Also fails without `approved_digest` if the plan has a warning.
    pub fn approve_run(&self, approved_digest: Option<PlanDigest>) -> Result<ApprovedFunding<'_>> {
        self.check_digest(approved_digest)?;
        match self
            .review_cause
            .clone()
            .filter(|_| approved_digest.is_none())
        {
            Some((line_number, cause)) => Err(WalletError::ReviewRequired { line_number, cause }),
            None => Ok(ApprovedFunding(self)),
        }
    }
}

impl Claims<'_> {
    /// Syncs, and prices those of `rows` that have no code. `checked` is their result of
    /// [`super::check_rows`]. Fails if they lack a funded row, or if the balance does not cover them.
    pub async fn plan_funding(
        &self,
        id: &ClaimSetId,
        checked: CheckedRows,
        rows: impl Iterator<Item = Result<ClaimRow>>,
    ) -> Result<FundingPlan> {
        self.sync_issuer().await?;
        let (context, fee) = (self.wallet.context(), self.wallet.genesis().fee);
        let (mut due_count, mut due_total, mut page_due_totals) = (0, 0, Vec::new());
        let mut sample = RowSample::default();
        for page in checked.read_pages(rows) {
            let (page_index, page) = page?;
            let is_last = page_index as usize + 1 == checked.page_digests.len();
            let page_id = id.derive_page_id(page_index);
            let next_page_id = is_last.then(|| id.derive_page_id(page_index + 1));
            let list_rows =
                move |store: &Store| list_due_rows(store, &page_id, next_page_id.as_ref(), page);
            let due_rows = context.read_store(list_rows).await?;
            due_rows.iter().for_each(|row| sample.add_row(row));
            let (row_count, total) = (
                due_rows.len() as u64,
                due_rows.iter().map(|row| row.amount.0).sum::<u64>(),
            );
            page_due_totals.push(total.saturating_add(fee.0.saturating_mul(row_count)));
            (due_count, due_total) = (due_count + row_count, due_total + total);
        }
        let set_id = id.clone();
        let review_cause =
            (context.read_store(move |store| sample.find_review_cause(store, &set_id))).await?;
        let compute_fees = |count: u64| Amount(fee.0.saturating_mul(count));
        let output_count = Operation::MAX_OUTPUT_COUNT as u64;
        let payout_count = due_count.div_ceil(output_count);
        let transaction_count =
            payout_count + payout_count.saturating_sub(1).div_ceil(output_count - 1);
        let summary = FundingSummary {
            row_count: checked.row_count,
            total: checked.total,
            due_count,
            due_total: Amount(due_total),
            redemption_fees: compute_fees(due_count),
            transaction_count,
            fees: compute_fees(transaction_count),
            plan_digest: PlanDigest::compute(
                &context.account,
                &id.derive_page_id(0),
                &checked.page_digests,
            ),
            warning: review_cause.as_ref().map(|(_, cause)| cause.to_string()),
        };
        let min_cost = due_total.saturating_add(compute_fees(due_count + payout_count).0);
        // The balance lacks the amounts of pending payouts, whose rows still count as due.
        let balance = self.wallet.get_balance().await?;
        if due_count > 0 && balance.private.0.saturating_add(balance.pending.0) < min_cost {
            return Err(WalletError::InsufficientPrivateFunds { fee });
        }
        Ok(FundingPlan {
            summary,
            id: id.clone(),
            rows: checked,
            page_due_totals,
            review_cause,
        })
    }

    /// Fails if the `rows` of `plan` differ from those that an earlier run has started to fund. It pays nothing.
    pub async fn compare_rows(
        &self,
        plan: &FundingPlan,
        rows: impl Iterator<Item = Result<ClaimRow>>,
        options: &PaymentOptions,
    ) -> Result<()> {
        for page in plan.rows.read_pages(rows) {
            let (page_index, page) = page?;
            let page_id = plan.id.derive_page_id(page_index);
            if self.wallet.read_payroll_revision(&page_id).await?.is_none() {
                break;
            }
            self.plan_page(&plan.id, page_index, &page, options).await?;
        }
        Ok(())
    }

    /// Funds the code of each of the plan's `rows` that has none, and never more than the plan has priced.
    /// After each page, `on_progress` gets the number of rows that have one. Plan the rows again after an
    /// error, on any copy of the wallet.
    pub async fn fund_codes(
        &self,
        ApprovedFunding(plan): ApprovedFunding<'_>,
        rows: impl Iterator<Item = Result<ClaimRow>>,
        options: &PaymentOptions,
        mut on_progress: impl FnMut(u64),
    ) -> Result<()> {
        let options = &PaymentOptions {
            // A payment within one shard is settled once it is saved.
            wait_target: WaitTarget::Saved,
            ..options.clone()
        };
        let mut funded_count = 0;
        for page in plan.rows.read_pages(rows) {
            let (page_index, page) = page?;
            let payroll = self.plan_page(&plan.id, page_index, &page, options).await?;
            if payroll.due_total.0 > plan.page_due_totals[page_index as usize] {
                return Err(build_changed_error(&page));
            }
            if payroll.quote.transaction_count > 0 {
                let result = self.wallet.run_payroll(&payroll, options).await;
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

/// Returns the rows of `page` for which no block has a code. Fails if `page_id` has a code that `page`
/// lacks, or if the `next_page_id` after the last page has any.
fn list_due_rows(
    store: &Store,
    page_id: &PaymentId,
    next_page_id: Option<&PaymentId>,
    page: Vec<ClaimRow>,
) -> Result<Vec<ClaimRow>> {
    let fee = store.account.genesis.fee;
    let list_codes = |id| -> Result<HashSet<_>> {
        let codes = store.list_wages(id)?.into_iter();
        Ok(codes
            .filter(|code| {
                code.payment.is_wage() && code.payment.height.is_some() && code.is_paid()
            })
            .map(|code| (code.memo, code.amount))
            .collect())
    };
    let (mut codes, mut due_rows) = (list_codes(page_id)?, page.clone());
    due_rows
        .retain(|row| !codes.remove(&(row.reference.clone(), row.amount.0.saturating_add(fee.0))));
    if !codes.is_empty()
        || next_page_id
            .map(list_codes)
            .transpose()?
            .is_some_and(|codes| !codes.is_empty())
    {
        return Err(build_changed_error(&page));
    }
    if !due_rows.is_empty() {
        store.check_chosen_id(page_id)?;
    }
    Ok(due_rows)
}

fn build_changed_error(page: &[ClaimRow]) -> WalletError {
    WalletError::ClaimRowsChanged {
        first_line_number: page[0].line_number,
        last_line_number: page[page.len() - 1].line_number,
    }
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
            build_changed_error(page)
        }
        error => error,
    }
}
