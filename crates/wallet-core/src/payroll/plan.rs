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
    UnpaidWage,
    matching::{Matching, Row},
    results::describe_unpaid_wages,
};
use crate::{
    error::{Result, RowError, WalletError},
    payment::{FIRST_WAGE_PART_INDEX, Payment},
    plan::{Operation, PaymentRequest, check_invoice, check_lag, plan_payment_output},
    spend::{Payer, PaymentOptions, Quote, finish_pending_transactions},
    status::Direction,
    storage::Lease,
    store::{Store, check_request_dates, compute_wage_digest},
};

/// One row of a payroll. An empty memo leaves that of the payee's request.
#[derive(Clone, PartialEq, Eq)]
pub struct Wage {
    pub line_number: u64,
    pub payee: PaymentUri,
    /// In minor units.
    pub amount: u64,
    pub memo: Memo,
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
    /// The refunded wages that a run leaves unpaid: those of other payrolls, and those of `id` whose
    /// address has no row.
    pub unpaid_wages: Vec<UnpaidWage>,
    /// In the caller's order.
    pub(super) rows: Arc<[Row]>,
    _lease: Lease,
}

shardnote_protocol::impl_redacted_debug!(Wage, PayrollPlan);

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
    let plan = payer.context.write_store(move |store| {
        let (rows, errors) = plan_rows(&wages);
        let is_id_derived = id.is_none();
        let id = id.unwrap_or_else(|| derive_payroll_id(&rows));
        let matching = Matching::new(store, &id, &rows)?;
        check_due_rows(
            store,
            &id,
            matching.list_due_rows(&rows).map(|(row, _)| row),
            errors,
        )?;
        matching.check_paid_wages(&id, &rows)?;
        let mut recurring_count = 0;
        for (row, refunded) in matching.list_due_rows(&rows) {
            let other_wages = list_other_wages(store, &id, row, refunded)?;
            recurring_count +=
                usize::from(other_wages.iter().any(|wage| wage.amount == row.1.value));
            // Nothing in a file tells a correction from the next pay period.
            if let Some(wage) = other_wages.last().filter(|_| is_id_derived) {
                return Err(WalletError::AmbiguousPayroll {
                    line_number: row.0,
                    id: wage.id.clone(),
                });
            }
        }
        let due_outputs = matching.list_due_outputs(store, &id, &rows, |_| true);
        let transaction_count = backend.count_payroll_transactions(store, &id, &due_outputs)?;
        let quote = Quote::new(transaction_count.ok_or_else(insufficient_funds)?, fee);
        if !allow_delay && !due_outputs.is_empty() {
            check_lag(store, due_outputs.iter().map(|output| output.address.shard))?;
        }
        let mut unpaid_wages = store.list_unpaid_wages()?;
        unpaid_wages.retain(|wage| {
            wage.id != id || matching.omitted_part_indexes.contains(&wage.part_index)
        });
        Ok(PayrollPlan {
            unpaid_wages: describe_unpaid_wages(store, unpaid_wages),
            id,
            total,
            due_count: due_outputs.len(),
            due_total: Amount(due_outputs.iter().map(|output| output.value).sum()),
            quote,
            recurring_count,
            rows: rows.into(),
            _lease: lease,
        })
    });
    plan.await
}

/// Returns the rows that are valid by themselves, and the errors of the others.
fn plan_rows(wages: &[Wage]) -> (Vec<Row>, Vec<RowError>) {
    let (mut rows, mut errors, mut invoice_lines) = (Vec::new(), Vec::new(), HashMap::new());
    for wage in wages {
        let line_number = wage.line_number;
        let output = plan_payment_output(&wage.payee, wage.amount, &wage.memo).and_then(|output| {
            if output.is_invoice
                && let Some(other_line_number) =
                    invoice_lines.insert(&wage.payee.address, line_number)
            {
                return Err(WalletError::RepeatedInvoice { other_line_number });
            }
            Ok(output)
        });
        match output {
            Ok(output) => rows.push((line_number, output)),
            Err(cause) => errors.push(RowError { line_number, cause }),
        }
    }
    (rows, errors)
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
        check_request_dates(output, now_ms)?;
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

/// Returns the wages that other payrolls have paid to the address of `row`. Refuses the row if it
/// was `refunded`, and a single payment of the same amount has reached its payee since.
fn list_other_wages(
    store: &Store,
    id: &PaymentId,
    row: &Row,
    refunded: Option<&Payment>,
) -> Result<Vec<Payment>> {
    let payments = store
        .list_live_payments(&row.1.address, Direction::Outgoing)?
        .into_iter();
    let (wages, single_payments): (Vec<_>, _) = payments
        .filter(|payment| payment.id != *id)
        .partition(|payment| payment.part_index >= FIRST_WAGE_PART_INDEX);
    let is_replacement = |payment: &Payment| {
        refunded.is_some_and(|wage| {
            payment.amount == wage.amount
                && (payment.height.is_none() || payment.height > wage.height)
        })
    };
    match single_payments.into_iter().find(is_replacement) {
        Some(payment) => Err(WalletError::WagePaidSeparately {
            line_number: row.0,
            payment_id: payment.id,
        }),
        None => Ok(wages),
    }
}

fn derive_payroll_id(rows: &[Row]) -> PaymentId {
    let mut digests: Vec<_> = rows
        .iter()
        .map(|(_, output)| compute_wage_digest(&output.address, output.value, &output.memo))
        .collect();
    digests.sort_unstable();
    let digest = Digest::from_value("shardnote 1 payroll id", &digests);
    let id = format!("payroll-{}", hex::encode(&digest.0[..12]));
    id.parse().expect("32 ASCII characters are a payment id")
}
