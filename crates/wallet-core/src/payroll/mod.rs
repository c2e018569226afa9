//! Pays many wages under one id, each exactly once.
//!
//! Each wage is a part of the payment. The ledger, which a restore reads, says which parts are
//! paid and how many there are. `matching` compares the wages with the history,
//! and the backend turns the due ones into transactions.

mod corrections;
mod count_update;
mod matching;
mod plan;
mod replacements;
mod results;
mod run;
mod status;

pub use self::{
    corrections::{WageIdentity, WageOrigin},
    plan::{PayrollPlan, Wage},
    results::{UnpaidWage, WageResult, format_payroll_csv},
};
pub(crate) use self::{
    plan::plan_payroll,
    results::{list_unpaid_wages, list_wage_results},
    run::{mark_wage_paid, run_payroll},
    status::read_payroll_state,
};
