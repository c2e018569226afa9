//! Shows a payroll's review, and decides whether the command may pay it without a prompt.

use anyhow::{Result, anyhow};
use serde::Serialize;
use shardnote_payroll_file::Doubt;
use shardnote_wallet::{
    PayrollControl, PayrollPlan, PayrollReview, ReviewCause, ReviewedWage, UncheckedCause,
    UncheckedWages, WalletError,
};

/// The most doubts that one error lists.
const MAX_LISTED_DOUBT_COUNT: usize = 5;
/// The most lines that the plan lists of the wages that are unchecked for one cause.
const MAX_LISTED_LINE_COUNT: usize = 10;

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

/// Returns what the user can do about `review_required`.
pub(super) fn describe_remedy(cause: &ReviewCause) -> String {
    let first_step = match cause {
        ReviewCause::ChangedAddress => "confirm the address with the employee",
        ReviewCause::Repetition { .. } => {
            "to continue that payroll, pass its --id. If these wages are due a second time, review the file"
        }
        ReviewCause::ClaimRepetition { .. } => {
            "to continue that set, pass its --id. If these amounts are due a second time, review the file"
        }
        ReviewCause::ClaimsOfPredecessor => "compare the file with that wallet's `claims report`",
        ReviewCause::Unchecked(UncheckedCause::EarlierNamesUnknown) => {
            "--dry-run with the file and --id of the last payroll, and of each one that the review names, stores their names. Or check the addresses yourself"
        }
        ReviewCause::Unchecked(UncheckedCause::UnreadColumn) => {
            "name it with --name-column or --number-column, also in a --dry-run with the last payroll's file and --id. Or check the addresses yourself"
        }
        ReviewCause::Unchecked(_) => "check the addresses yourself",
    };
    format!("{first_step}, and pass the plan_digest of a --dry-run as --approve")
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
    let mut text = String::new();
    if let Some(previous_id) = &review.previous_id {
        let unchecked_count: usize = review.unchecked.iter().map(|wages| wages.lines.len()).sum();
        text += &format!(
            "Review:  {} joiner(s), {} leaver(s), {} changed address(es){} and {} outlier(s) since payroll {previous_id:?}\n",
            review.joiners.len(),
            review.leavers.len(),
            review.changed_addresses.len(),
            match unchecked_count {
                0 => String::new(),
                count => format!(", {count} UNCHECKED address(es)"),
            },
            review.outliers.len()
        );
    }
    for UncheckedWages { cause, lines } in &review.unchecked {
        let rows = match lines.len() {
            ..=MAX_LISTED_LINE_COUNT => format!("lines {lines:?}"),
            line_count => format!("{line_count} lines"),
        };
        text += &format!("Warning: the addresses of {rows} were not checked, because {cause}\n");
    }
    if !review.unread_ids.is_empty() {
        text += &format!(
            "Warning: a joiner may be a former employee of the payrolls {:?}, whose files this directory has not read\n",
            review.unread_ids
        );
    }
    if let Some(id) = &review.repeats_id {
        text += &format!(
            "Warning: payroll {id:?} has paid {recurring_count} of these wages, and this id pays them again\n"
        );
    }
    text
}
