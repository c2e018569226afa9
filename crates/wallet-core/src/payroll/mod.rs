//! Pays many wages under one id, each exactly once.
//!
//! A payroll is its newest saved revision, and each wage is a part of its id. `matching` compares a
//! file with the history, `revisions` decides whether the file may run, and the backend turns the due
//! wages into transactions. `review` compares it with the `earlier` payrolls, for changed `addresses`
//! and a `repetition`, and `control` decides whether it may run unattended.

mod addresses;
mod comparison;
mod control;
mod deadline;
mod earlier;
mod inheritance;
mod later_payrolls;
mod marks;
mod matching;
mod period;
mod plan;
mod repetition;
mod replacements;
mod results;
mod review;
mod revisions;
mod rounds;
mod run;
mod wage_index;

pub use self::{
    addresses::UncheckedWages,
    comparison::{ChangedAddress, Outlier, ReviewedWage},
    control::PayrollControl,
    plan::{NamedWages, PayrollPlan, Wage},
    results::{PayrollRevision, UnpaidWage, WageResult, format_payroll_csv},
    review::PayrollReview,
};
pub(crate) use self::{
    marks::mark_wage_paid,
    plan::{PayrollPurpose, plan_payroll},
    results::{is_revision_saved, list_unpaid_wages, list_wage_results, read_payroll_revision},
    rounds::run_barriers,
    run::run_payroll,
};
pub(crate) use inheritance::EmployeeAddresses;
