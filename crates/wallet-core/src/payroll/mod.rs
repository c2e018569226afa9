//! Pays many wages under one id, each exactly once.
//!
//! A run has no state of its own: each wage is a part of the payment, and the history, which a
//! restore recovers, says which parts are paid. `matching` compares the wages with the history,
//! and the backend turns the due ones into transactions.

mod matching;
mod plan;
mod results;
mod run;

pub(crate) use self::{
    plan::plan_payroll,
    results::{list_unpaid_wages, list_wage_results},
    run::{mark_wage_paid, run_payroll},
};
pub use self::{
    plan::{PayrollPlan, Wage},
    results::{UnpaidWage, WageResult, format_payroll_csv},
};
