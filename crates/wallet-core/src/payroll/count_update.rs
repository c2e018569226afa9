//! Rule LOCK-6: the transaction that shows other copies a changed wage count when no wage is due.

use std::sync::Arc;

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole, text::PaymentId};

use crate::{
    backend::Backend,
    error::Result,
    plan::{DueRequest, Job, Operation, Step, check_lag, selection::count_required_sweeps},
    spend::{ConflictCounter, Payer, PaymentOptions, wait_for_sweeps},
    store::Store,
};

/// Returns the ledger's count of `id` with its height, if it differs from `wage_count` and the wallet
/// has the fee to replace it.
pub(super) fn find_outdated_count(
    store: &Store,
    backend: &dyn Backend,
    id: &PaymentId,
    wage_count: usize,
) -> Result<Option<(u64, usize)>> {
    let saved_count = store.read_saved_wage_count(id)?;
    if saved_count.is_none_or(|(_, count)| count == wage_count) {
        return Ok(None);
    }
    let (values, fee) = (
        backend.list_expected_values(store)?,
        store.account.genesis.fee.0,
    );
    let sweep_count =
        count_required_sweeps(&values, fee.into(), backend.get_max_input_count(1), fee);
    Ok(saved_count.filter(|_| sweep_count == Some(0)))
}

/// Saves the wage count of this directory's run of `id`, unless the ledger gets a newer count than
/// `outdated_count` first.
pub(super) async fn update_wage_count(
    payer: &Payer,
    id: &PaymentId,
    outdated_count: (u64, usize),
    options: &PaymentOptions,
) -> Result<()> {
    let (backend, id, allow_delay) = (Arc::clone(&payer.backend), id.clone(), options.allow_delay);
    let job: Job = Arc::new(move |store| {
        if store.read_saved_wage_count(&id)? != Some(outdated_count) {
            return Ok(Step::Skip);
        }
        if !allow_delay {
            check_lag(store, std::iter::empty())?;
        }
        let padding = PlannedOutput::new(store.account.generate_address(), 0, OutputRole::Padding);
        let request = DueRequest {
            id: store.generate_split_id(&id)?,
            operation: Operation::Private(vec![padding]),
            resources: Vec::new(),
        };
        backend.plan_transaction(store, request)
    });
    let mut conflicts = ConflictCounter::default();
    while let Some(proven) = payer.prove_job(&job, options, None).await? {
        let id = payer.submit_transaction(proven, options).await?;
        if wait_for_sweeps(payer, &[id], options).await? > 0 {
            break;
        }
        conflicts.record_round(false)?;
    }
    Ok(())
}
