//! Turns what remains of a payroll into payouts. The head orders them, so there is no lane and no barrier.

use std::sync::Arc;

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole};
use shardnote_wallet_core::{
    error::Result,
    plan::{
        DueRequest, Job, Operation, PaymentIdOrigin, PaymentRequest, PayrollWork, RoundOptions,
        Step, check_lag, plan_request,
    },
    revision::PayrollRecord,
    store::Store,
};

use crate::plan;

/// With the head, this many outputs need the payout shape.
const MIN_OUTPUT_COUNT: usize = 2;

/// Divides `work` into the outputs of transactions. A revision without a due wage has its own. Each has
/// the payout shape, because a smaller one would show the exact headcount.
fn list_payouts(store: &Store, work: &PayrollWork) -> Vec<Vec<PlannedOutput>> {
    let chunks = work.outputs.chunks(Operation::MAX_OUTPUT_COUNT);
    let mut payouts: Vec<_> = chunks.map(<[_]>::to_vec).collect();
    if payouts.is_empty() && work.revision.is_some() {
        payouts.push(Vec::new());
    }
    for outputs in &mut payouts {
        outputs.resize_with(outputs.len().max(MIN_OUTPUT_COUNT), || {
            PlannedOutput::new(store.account.generate_address(), 0, OutputRole::Padding)
        });
    }
    payouts
}

pub(crate) fn count_transactions(store: &Store, work: &PayrollWork) -> Result<Option<usize>> {
    plan::count_transactions(store, list_payouts(store, work))
}

/// Returns the first transaction of `work`, which also saves its revision (rule LOCK-6).
pub(crate) fn plan_next_payout(
    store: &Store,
    work: &PayrollWork,
    options: RoundOptions,
) -> Result<Job> {
    let outputs = list_payouts(store, work).into_iter().next();
    let request = PaymentRequest {
        id: work.id.clone(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::Private(outputs.unwrap_or_default()),
    };
    let (attempts, has_wage) = (store.list_attempts(&work.id)?, !work.outputs.is_empty());
    let record = work.revision.map(PayrollRecord::Revision);
    Ok(Arc::new(move |store| {
        // Rule LOCK-3: the wages are due only in the history from which they were selected.
        if store.list_attempts(&request.id)? != attempts {
            return Ok(Step::Skip);
        }
        let plan_due = |due| plan::plan_transaction(store, due, record);
        if has_wage {
            return plan_request(store, request.clone(), options.allow_delay, plan_due);
        }
        if !options.allow_delay {
            check_lag(store, std::iter::empty())?;
        }
        plan_due(DueRequest {
            id: request.id.clone(),
            operation: request.operation.clone(),
            resources: Vec::new(),
        })
    }))
}
