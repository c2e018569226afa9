//! Validates and prices a payroll.

use std::{collections::HashMap, sync::Arc};

use shardnote_protocol::{
    amount::Amount,
    builder::PlannedOutput,
    digest::Digest,
    request::PaymentUri,
    text::{Memo, PaymentId},
};

use super::{
    corrections::WageIdentity,
    count_update::find_outdated_count,
    matching::{Matching, Row, Rows, list_wage_lines},
    replacements::check_earlier_payments,
};
use crate::{
    error::{Result, RowError, WalletError},
    order_tag::compute_order_digest,
    plan::{
        Operation, PaymentRequest, check_invoice, check_lag, check_unexpired, plan_payment_output,
    },
    spend::{Payer, PaymentOptions, Quote, finish_pending_transactions},
    storage::Lease,
    store::{Store, format_payroll_id},
};

/// One row of a payroll. An empty memo leaves that of the payee's request.
#[derive(Clone, PartialEq, Eq)]
pub struct Wage {
    pub line_number: u64,
    pub payee: PaymentUri,
    /// In minor units.
    pub amount: u64,
    pub memo: Memo,
    pub identity: WageIdentity,
}

/// A validated and priced payroll. While it exists, the wallet refuses other payrolls and sweeps.
pub struct PayrollPlan {
    pub id: PaymentId,
    /// The sum of all wages.
    pub total: Amount,
    /// The wages that earlier runs of `id` have not paid, or that were refunded.
    pub due_count: usize,
    pub due_total: Amount,
    pub quote: Quote,
    /// How many due wages equal, in address and amount, a wage of a payroll with another id.
    pub recurring_count: usize,
    pub(super) file: Arc<Rows>,
    pub(super) is_id_derived: bool,
    /// The height and the value of the ledger's wage count, if only a count update can replace it.
    pub(super) outdated_count: Option<(u64, usize)>,
    _lease: Lease,
}

shardnote_protocol::impl_redacted_debug!(Wage, PayrollPlan);

impl Wage {
    /// Refuses each of `wages` that repeats an earlier one. It is for callers whose rows have no
    /// other fields, such as a name, that could tell two equal wages from one repeated row.
    pub fn check_distinct(wages: &[Self]) -> Result<()> {
        let mut line_numbers = HashMap::new();
        let repeated_rows = wages.iter().filter_map(|wage| {
            let key = (&wage.payee.address, wage.amount, &wage.memo);
            let other_line_number = line_numbers.insert(key, wage.line_number)?;
            Some(RowError {
                line_number: wage.line_number,
                cause: WalletError::RepeatedWage { other_line_number },
            })
        });
        let errors: Vec<_> = repeated_rows.collect();
        if errors.is_empty() {
            return Ok(());
        }
        Err(WalletError::InvalidWages { errors })
    }
}

pub(crate) async fn plan_payroll(
    payer: &Payer,
    id: Option<PaymentId>,
    wages: Vec<Wage>,
    options: &PaymentOptions,
) -> Result<PayrollPlan> {
    if wages.is_empty() {
        return Err(WalletError::EmptyPayroll);
    }
    if id == Some(PaymentId::default()) {
        return Err(WalletError::EmptyPaymentId);
    }
    let (lease, backend) = (payer.lock_payroll()?, Arc::clone(&payer.backend));
    finish_pending_transactions(payer, options).await?;
    let (allow_delay, fee) = (options.allow_delay, payer.context.genesis().fee);
    let insufficient_funds = move || WalletError::InsufficientPrivateFunds { fee };
    let total = wages
        .iter()
        .try_fold(0u64, |total, wage| total.checked_add(wage.amount));
    let total = Amount(total.ok_or_else(insufficient_funds)?);
    let (file, errors) = plan_rows(&wages);
    let (file, is_id_derived) = (Arc::new(file), id.is_none());
    let id = id.unwrap_or_else(|| derive_payroll_id(&file.rows));
    let (repay_refunded, planned_id, planned_file) =
        (options.repay_refunded, id.clone(), Arc::clone(&file));
    let is_view_only = payer.spending_key.is_none();
    let plan = payer.context.write_store(move |store| {
        let (id, file) = (planned_id, planned_file);
        let (matching, rows) = (Matching::new(store, &id, &file)?, &file.rows);
        check_due_rows(
            store,
            &id,
            matching.list_due_rows(rows).map(|(row, _)| row),
            errors,
        )?;
        check_earlier_payments(store, &id, &file, &matching, is_id_derived, repay_refunded)?;
        // Rule LOCK-6: a view-only copy cannot run the file of a payroll that has no count.
        if is_view_only
            && store.read_saved_wage_count(&id)?.is_none()
            && matching.attempts.iter().any(Option::is_some)
        {
            store.write_fallback_wage_count(&id, matching.count_wages())?;
        }
        let mut recurring_count = 0;
        for (row, _) in matching.list_due_rows(rows) {
            let wages = store.list_wages_to_address(&row.1.address)?;
            recurring_count +=
                usize::from((wages.iter()).any(|wage| {
                    wage.id != id && wage.status.is_live() && wage.amount == row.1.value
                }));
        }
        let due_outputs = matching.list_due_outputs(store, &id, rows, |_| true);
        let transaction_count = backend.count_payroll_transactions(store, &id, &due_outputs)?;
        let transaction_count = transaction_count.ok_or_else(insufficient_funds)?;
        let outdated_count = match due_outputs.is_empty() {
            true => find_outdated_count(store, &*backend, &id, matching.count_wages())?,
            false => None,
        };
        let update_count = usize::from(outdated_count.is_some());
        let quote = Quote::new(transaction_count + update_count, fee);
        if !allow_delay && !due_outputs.is_empty() {
            check_lag(store, due_outputs.iter().map(|output| output.address.shard))?;
        }
        Ok(PayrollPlan {
            id,
            total,
            due_count: due_outputs.len(),
            due_total: Amount(due_outputs.iter().map(|output| output.value).sum()),
            quote,
            recurring_count,
            file,
            is_id_derived,
            outdated_count,
            _lease: lease,
        })
    });
    let plan = plan.await;
    // A refusal and a dry run name lines of this file too.
    let id = match &plan {
        Err(WalletError::AmbiguousPayroll { id, .. } | WalletError::UnfinishedPayroll { id }) => {
            id.clone()
        }
        _ => id,
    };
    let delete_lines =
        move |store: &Store| store.delete_conflicting_wage_lines(&id, list_wage_lines(&file.rows));
    payer.context.write_store(delete_lines).await?;
    plan
}

/// Returns the rows that are valid by themselves, and the errors of the others.
fn plan_rows(wages: &[Wage]) -> (Rows, Vec<RowError>) {
    let (mut file, mut errors, mut invoice_lines) = (Rows::default(), Vec::new(), HashMap::new());
    for wage in wages {
        let line_number = wage.line_number;
        let output = plan_payment_output(&wage.payee, wage.amount, &wage.memo).and_then(|output| {
            if output.is_invoice
                && let Some(other_line_number) =
                    invoice_lines.insert(compute_order_digest(&output.address), line_number)
            {
                return Err(WalletError::RepeatedInvoice { other_line_number });
            }
            Ok(output)
        });
        match output {
            Ok(output) => {
                file.rows.push((line_number, output));
                file.identities.push(wage.identity.clone());
            }
            Err(cause) => errors.push(RowError { line_number, cause }),
        }
    }
    (file, errors)
}

/// Fails with `errors` and those of `due_rows`, if there are any.
fn check_due_rows<'a>(
    store: &Store,
    id: &PaymentId,
    due_rows: impl Iterator<Item = &'a Row>,
    mut errors: Vec<RowError>,
) -> Result<()> {
    let now_ms = store.read_cursor()?.timestamp_ms();
    let check_output = |output: &PlannedOutput| {
        let request = PaymentRequest {
            id: id.clone(),
            operation: Operation::Private(vec![output.clone()]),
        };
        request.validate(store.account)?;
        check_unexpired(output, now_ms)?;
        check_invoice(store, output, id)
    };
    errors.extend(due_rows.filter_map(|(line_number, output)| {
        Some(RowError {
            line_number: *line_number,
            cause: check_output(output).err()?,
        })
    }));
    if errors.is_empty() {
        return Ok(());
    }
    errors.sort_by_key(|error| error.line_number);
    Err(WalletError::InvalidWages { errors })
}

fn derive_payroll_id(rows: &[Row]) -> PaymentId {
    let mut digests: Vec<_> = list_wage_lines(rows).map(|(_, digest)| digest).collect();
    digests.sort_unstable();
    format_payroll_id(Digest::from_value("shardnote 1 payroll id", &digests))
}
