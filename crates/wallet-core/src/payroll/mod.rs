//! Pays many wages under one id, each exactly once.
//!
//! A payroll is its newest saved revision, and each wage is a part of its id. `matching` compares a
//! file with the history, `revisions` decides whether the file may run, and the backend turns the due
//! wages into transactions.

mod deadline;
mod marks;
mod matching;
mod plan;
mod replacements;
mod results;
mod revisions;
mod rounds;
mod run;

pub(crate) use self::{
    marks::mark_wage_paid,
    plan::plan_payroll,
    results::{
        is_revision_saved, list_unpaid_wages, list_wage_results, read_payroll_revision,
        sum_previous_wages,
    },
    rounds::run_barriers,
    run::run_payroll,
};
pub use self::{
    plan::{PayrollPlan, Wage},
    results::{PayrollRevision, UnpaidWage, WageResult, format_payroll_csv},
};
