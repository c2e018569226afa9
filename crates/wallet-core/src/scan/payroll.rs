//! Turns the due wages of a payroll into splits and payouts.

use std::sync::Arc;

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole, text::PaymentId};

use super::{
    funding::{Funding, Node},
    planner::Planner,
};
use crate::{
    error::Result,
    plan::{Job, Operation, PaymentRequest, plan_request},
    store::Store,
};

fn plan_funding(store: &Store, due_outputs: &[PlannedOutput], values: Vec<u64>) -> Funding {
    let fee = store.account.genesis.fee.0;
    let nodes = due_outputs
        .chunks(Operation::MAX_OUTPUT_COUNT)
        .enumerate()
        .map(|(index, outputs)| {
            Node::new(
                Some(index),
                outputs.iter().map(|output| output.value).collect(),
                fee,
            )
        });
    Funding::new(nodes.collect(), values, fee)
}

pub(super) fn count_transactions(
    store: &Store,
    _id: &PaymentId,
    due_outputs: &[PlannedOutput],
) -> Result<Option<usize>> {
    Ok(plan_funding(store, due_outputs, store.list_expected_values()?).count_transactions())
}

pub(super) fn plan_round(
    store: &Store,
    id: &PaymentId,
    due_outputs: &[PlannedOutput],
    allow_delay: bool,
) -> Result<Vec<Job>> {
    let values = store.list_free_notes()?.into_iter().map(|(_, value)| value);
    let nodes = plan_funding(store, due_outputs, values.collect()).into_next_round();
    let payouts: Vec<_> = due_outputs.chunks(Operation::MAX_OUTPUT_COUNT).collect();
    let address = store.account.derive_default_address();
    let plan_note = |&value| PlannedOutput::new(address.clone(), value, OutputRole::Change);
    let jobs = nodes.iter().map(|node| -> Job {
        let request = match node.payout_index {
            Some(index) => PaymentRequest {
                id: id.clone(),
                operation: Operation::Private(payouts[index].to_vec()),
            },
            None => PaymentRequest::new(Operation::Private(
                node.output_values.iter().map(plan_note).collect(),
            )),
        };
        Arc::new(move |store| {
            plan_request(store, request.clone(), allow_delay, |due| {
                Planner::new(store)?.plan_transaction(due)
            })
        })
    });
    Ok(jobs.collect())
}
