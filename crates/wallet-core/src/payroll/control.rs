//! Decides whether a payroll may run while nobody sees its review.

use shardnote_protocol::amount::Amount;

use super::{plan::PayrollPlan, repetition::Repetition, review::PayrollReview};
use crate::{
    error::{Result, ReviewCause, WalletError},
    revision::PlanDigest,
};

/// The facts from outside a payroll's rows that confirm them.
#[derive(Clone, Copy, Default)]
pub struct PayrollControl {
    /// The `plan_digest` of a reviewed dry run. It confirms the id and every address, amount and memo.
    pub approved_digest: Option<PlanDigest>,
    /// The sum that is due. It confirms the amounts, but no address.
    pub total: Option<Amount>,
}

impl PayrollControl {
    /// Fails if `plan` contradicts a stated fact.
    pub fn check_plan(&self, plan: &PayrollPlan) -> Result<()> {
        match self.approved_digest {
            Some(approved_digest) if approved_digest != plan.plan_digest => {
                Err(WalletError::PlanNotApproved { approved_digest })
            }
            _ if self.total.is_some_and(|total| total != plan.total) => {
                Err(WalletError::TotalMismatch)
            }
            _ => Ok(()),
        }
    }

    /// Also fails if `plan` has a finding that no stated fact confirms. `doubtful_line_number` is the
    /// first line of its file whose text may change what the amounts mean.
    ///
    /// The run that saved a revision has confirmed its amounts for good, and its addresses until another
    /// payroll attempts a wage.
    pub fn check_unattended_run(
        &self,
        plan: &PayrollPlan,
        doubtful_line_number: Option<u64>,
    ) -> Result<()> {
        self.check_plan(plan)?;
        if self.approved_digest.is_some() || plan.due_count == 0 && plan.amends_revision.is_none() {
            return Ok(());
        }
        let review = &plan.review;
        let is_confirmed = !plan.saves_revision;
        if is_confirmed && !review.has_later_payroll {
            return Ok(());
        }
        let repetition = review.repetition.clone().filter(|_| !is_confirmed);
        if let Some((line_number, cause)) = find_review_cause(review, repetition) {
            return Err(WalletError::ReviewRequired { line_number, cause });
        }
        if is_confirmed {
            return Ok(());
        }
        let outlier_line_number =
            (plan.review.outliers.first()).and_then(|outlier| outlier.wage.line);
        let doubt = (doubtful_line_number.zip(Some("content that may change what is due")))
            .or(outlier_line_number.zip(Some("an outlier, a wage far from the earlier ones")));
        match doubt {
            Some((line_number, cause)) if self.total.is_none() => {
                Err(WalletError::TotalRequired { line_number, cause })
            }
            _ => Ok(()),
        }
    }
}

/// Returns the line and the cause of the first finding that no total confirms.
fn find_review_cause(
    review: &PayrollReview,
    repetition: Option<Repetition>,
) -> Option<(u64, ReviewCause)> {
    let change = (review.changed_addresses.first())
        .and_then(|change| Some((change.wage.line?, ReviewCause::ChangedAddress)));
    let repetition = repetition.map(
        |Repetition {
             id,
             wage_count,
             line_number,
         }| (line_number, ReviewCause::Repetition { id, wage_count }),
    );
    let unchecked = (review.unchecked.first())
        .map(|wages| (wages.lines[0], ReviewCause::Unchecked(wages.cause)));
    change.or(repetition).or(unchecked)
}
