//! The output by which a light wallet finds each of its own transactions (rule LIGHT-4).

use shardnote_pir::OwnTransaction;
use shardnote_protocol::{encryption::OutputRole, transaction::Effects};

use crate::{error::Result, store::Store};

/// Selects the change or a padding output, whose tag is random: every holder of a request can
/// repeat the tag of a payment. Only a transaction of release 0.1.0 can lack such an output.
fn describe_transaction(
    store: &Store,
    effects: &Effects,
    backlog_start: Option<u64>,
) -> Option<OwnTransaction> {
    let outputs = &effects.outputs;
    let internal_output = outputs.iter().find(|output| {
        (output.open_as_payer(&store.account.viewing_key))
            .is_some_and(|sent| sent.record.role != OutputRole::Payment)
    });
    Some(OwnTransaction {
        tag: internal_output
            .or(outputs.first())?
            .compact
            .recover_lookup_key()?,
        backlog_start,
        commitments: (outputs.iter().map(|output| output.compact.commitment)).collect(),
    })
}

pub(super) fn list_own_transactions(store: &Store) -> Result<Vec<OwnTransaction>> {
    let transactions = store.list_pending_transactions()?.into_iter();
    Ok(transactions
        .filter_map(|(transaction, backlog_start)| {
            describe_transaction(store, &transaction.effects, backlog_start)
        })
        .collect())
}
