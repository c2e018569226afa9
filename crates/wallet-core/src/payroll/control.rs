//! Decides whether a payroll may run while nobody sees its review.

use shardnote_protocol::amount::Amount;

use super::plan::PayrollPlan;
use crate::{
    error::{Result, WalletError},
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
    /// A saved revision was confirmed by the run that saved it, so its repetition needs no control.
    pub fn check_unattended_run(
        &self,
        plan: &PayrollPlan,
        doubtful_line_number: Option<u64>,
    ) -> Result<()> {
        self.check_plan(plan)?;
        if self.approved_digest.is_some()
            || !plan.saves_revision
            || plan.due_count == 0 && plan.amends_revision.is_none()
        {
            return Ok(());
        }
        if let Some(line_number) = plan
            .review
            .changed_addresses
            .first()
            .and_then(|change| change.wage.line)
        {
            return Err(WalletError::ReviewRequired { line_number });
        }
        let outlier_line_number = plan
            .review
            .outliers
            .first()
            .and_then(|outlier| outlier.wage.line);
        match doubtful_line_number.or(outlier_line_number) {
            Some(line_number) if self.total.is_none() => {
                Err(WalletError::TotalRequired { line_number })
            }
            _ => Ok(()),
        }
    }
}
