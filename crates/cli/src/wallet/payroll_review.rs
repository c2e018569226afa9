//! Shows a payroll's review, and decides whether the command may pay it without a prompt.

use anyhow::{Result, anyhow};
use serde::Serialize;
use shardnote_payroll_file::Doubt;
use shardnote_wallet::{PayrollControl, PayrollPlan, PayrollReview, ReviewedWage, WalletError};

/// The most doubts that one error lists.
const MAX_LISTED_DOUBT_COUNT: usize = 5;

/// What confirms the wages of a file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Control {
    Approval,
    Total,
    Prompt,
    None,
}

/// Like [`PayrollControl::check_unattended_run`], with the first `doubts` in the error.
pub(super) fn check_unattended_run(
    control: &PayrollControl,
    plan: &PayrollPlan,
    doubts: &[Doubt],
) -> Result<()> {
    match control.check_unattended_run(plan, doubts.first().map(|doubt| doubt.line)) {
        Err(error @ WalletError::TotalRequired { .. }) if !doubts.is_empty() => {
            let causes = doubts.iter().take(MAX_LISTED_DOUBT_COUNT);
            Err(anyhow!(error).context(Vec::from_iter(causes.map(Doubt::to_string)).join("\n")))
        }
        result => Ok(result?),
    }
}

/// Text from the file is quoted and escaped.
fn describe_wage(wage: &ReviewedWage) -> String {
    let line = wage.line.map(|line| format!("line {line}"));
    let fields = [&wage.employee.number, &wage.employee.name].into_iter();
    let fields = fields
        .filter(|field| !field.is_empty())
        .map(|field| format!("{field:?}"));
    let payment = format!("{} to {}", wage.amount, wage.to);
    Vec::from_iter(line.into_iter().chain(fields).chain([payment])).join(", ")
}

/// Returns one line for each finding. Those that need attention come last, next to the prompt.
pub(super) fn describe_findings(review: &PayrollReview) -> String {
    let mut text = String::new();
    for (label, wages) in [("Joiner: ", &review.joiners), ("Leaver: ", &review.leavers)] {
        text.extend(
            wages
                .iter()
                .map(|wage| format!("{label} {}\n", describe_wage(wage))),
        );
    }
    text.extend(review.changed_addresses.iter().map(|change| {
        format!(
            "Address: {}; previously {}\n",
            describe_wage(&change.wage),
            change.previous_to
        )
    }));
    text.extend(review.outliers.iter().map(|outlier| {
        format!(
            "Outlier: {}; compare {}\n",
            describe_wage(&outlier.wage),
            outlier.previous_amount
        )
    }));
    text
}

/// Returns whole lines without a name or an amount.
pub(super) fn summarize_review(review: &PayrollReview, recurring_count: usize) -> String {
    let Some(previous_id) = &review.previous_id else {
        return String::new();
    };
    let mut text = format!(
        "Review:  {} joiner(s), {} leaver(s), {} changed address(es) and {} outlier(s) since payroll {previous_id:?}\n",
        review.joiners.len(),
        review.leavers.len(),
        review.changed_addresses.len(),
        review.outliers.len()
    );
    if review.unnamed_count > 0 && !review.joiners.is_empty() && !review.leavers.is_empty() {
        text += &format!(
            "Note:    this directory has no name for {} of its employees, so a joiner may be a leaver with a new address; \
             --dry-run with that payroll's file and id stores the names\n",
            review.unnamed_count
        );
    }
    if let Some(id) = &review.repeats_id {
        text += &format!(
            "Warning: payroll {id:?} has paid {recurring_count} of these wages, and this id pays them again\n"
        );
    }
    text
}
