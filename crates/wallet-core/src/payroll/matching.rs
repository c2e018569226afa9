//! Decides which wages are due. A wage is identified by its address and amount, never by its line.

use std::collections::{BTreeMap, HashMap};

use shardnote_protocol::{
    address::Address, builder::PlannedOutput, digest::Digest, request::RequestKind, text::PaymentId,
};

use super::Wage;
use crate::{
    error::{Result, WalletError},
    payment::{Payee, Payment},
    plan::{Operation, PaymentRequest, check_invoice, plan_payment_output},
    status::Direction,
    store::Store,
};

/// A single payment has the part index 0, so the history shows which payments are wages.
const FIRST_PART_INDEX: u32 = 1;

pub(super) struct Matching {
    pub id: PaymentId,
    /// The line number and output of every wage.
    pub rows: Vec<(u64, PlannedOutput)>,
    /// In an order that is secret, the same in every run, and independent of the file's.
    pub due_outputs: Vec<PlannedOutput>,
    pub recurring_count: usize,
}

fn attribute_to_line(wage: &Wage) -> impl Fn(WalletError) -> WalletError {
    let line_number = wage.line_number;
    move |cause| WalletError::InvalidWage {
        line_number,
        cause: Box::new(cause),
    }
}

pub(super) fn match_wages(
    store: &Store,
    explicit_id: Option<PaymentId>,
    wages: &[Wage],
) -> Result<Matching> {
    if wages.is_empty() {
        return Err(WalletError::EmptyPayroll);
    }
    let outputs = wages.iter().map(|wage| {
        plan_payment_output(&wage.payee, wage.amount, &wage.memo).map_err(attribute_to_line(wage))
    });
    let mut outputs = outputs.collect::<Result<Vec<_>>>()?;
    let is_id_derived = explicit_id.is_none();
    let id = explicit_id.unwrap_or_else(|| derive_payroll_id(&outputs));
    if id == PaymentId::default() {
        return Err(WalletError::EmptyPaymentId);
    }
    check_invoices(wages)?;
    let due_indexes = assign_parts(store, &id, wages, &mut outputs)?;
    let due_outputs = due_indexes
        .iter()
        .map(|&index| outputs[index].clone())
        .collect();

    let now_ms = store.read_cursor()?.timestamp_ms();
    let mut recurring_count = 0;
    let mut indexes_by_line = due_indexes;
    indexes_by_line.sort_unstable();
    for index in indexes_by_line {
        let (wage, output) = (&wages[index], &outputs[index]);
        let line_number = wage.line_number;
        let request = PaymentRequest {
            id: id.clone(),
            operation: Operation::Private(vec![output.clone()]),
        };
        (request.validate(store.account))
            .and_then(|()| check_invoice(store, output, &id))
            .map_err(attribute_to_line(wage))?;
        if output
            .expires_at_ms
            .is_some_and(|expiry_ms| now_ms > expiry_ms)
        {
            return Err(attribute_to_line(wage)(WalletError::RequestExpired {
                part_index: output.part_index,
            }));
        }
        let mut other_wages = store.list_live_payments(&output.address, Direction::Outgoing)?;
        other_wages.retain(|payment| payment.id != id && payment.part_index >= FIRST_PART_INDEX);
        recurring_count += usize::from(
            other_wages
                .iter()
                .any(|payment| payment.amount == output.value),
        );
        // Nothing in a file tells a correction from the next pay period.
        if let Some(Payment { id, .. }) = other_wages.pop().filter(|_| is_id_derived) {
            return Err(WalletError::AmbiguousPayroll { line_number, id });
        }
    }
    Ok(Matching {
        id,
        rows: wages
            .iter()
            .map(|wage| wage.line_number)
            .zip(outputs)
            .collect(),
        due_outputs,
        recurring_count,
    })
}

fn derive_payroll_id(outputs: &[PlannedOutput]) -> PaymentId {
    let mut digests: Vec<_> = (outputs.iter())
        .map(|output| {
            Digest::from_value(
                "shardnote 1 wage",
                &(&output.address, output.value, &output.memo),
            )
        })
        .collect();
    digests.sort_unstable();
    let digest = Digest::from_value("shardnote 1 payroll id", &digests);
    let id = format!("payroll-{}", hex::encode(&digest.0[..12]));
    id.parse().expect("32 ASCII characters are a payment id")
}

fn check_invoices(wages: &[Wage]) -> Result<()> {
    let mut line_numbers = HashMap::new();
    for Wage {
        payee, line_number, ..
    } in wages
    {
        if payee.kind == RequestKind::Invoice
            && let Some(other_line_number) = line_numbers.insert(&payee.address, *line_number)
        {
            let line_number = *line_number;
            return Err(WalletError::RepeatedInvoice {
                line_number,
                other_line_number,
            });
        }
    }
    Ok(())
}

/// Gives each of `outputs` the part index of an earlier attempt with its address and amount, or a
/// new one. Returns the indexes of those that are due, in the order of payment.
fn assign_parts(
    store: &Store,
    id: &PaymentId,
    wages: &[Wage],
    outputs: &mut [PlannedOutput],
) -> Result<Vec<usize>> {
    let secret = &store.account.viewing_key.outgoing_key;
    let compute_key = |address: Option<&Address>, amount: u64| {
        Digest::from_value("shardnote 1 wage order", &(secret, id, address, amount))
    };
    let parts = store.list_parts(id)?;
    let mut next_part_index = parts
        .last()
        .map_or(FIRST_PART_INDEX, |part| part.part_index + 1);
    let mut attempts = HashMap::<_, Vec<_>>::new();
    for part in &parts {
        let address = match &part.payee {
            Some(Payee::Private(address)) => Some(address),
            _ => None,
        };
        attempts
            .entry(compute_key(address, part.amount))
            .or_default()
            .push(part);
    }
    let mut equal_wages = BTreeMap::<_, Vec<_>>::new();
    for (index, output) in outputs.iter().enumerate() {
        equal_wages
            .entry(compute_key(Some(&output.address), output.value))
            .or_default()
            .push(index);
    }

    let (mut due_indexes, mut unmatched) = (Vec::new(), Vec::new());
    for (key, indexes) in equal_wages {
        let mut candidates = attempts.remove(&key).unwrap_or_default();
        // Live attempts match first, so a wage is due only if fewer are live than the file lists.
        candidates.sort_by_key(|part| !part.status.is_live());
        unmatched.extend(candidates.split_off(indexes.len().min(candidates.len())));
        // Among equal wages, the memo tells which one an attempt paid.
        let mut pairs: Vec<_> = (indexes.into_iter())
            .map(|index| {
                let position = candidates
                    .iter()
                    .position(|part| part.memo == outputs[index].memo);
                (
                    index,
                    position.map(|position| candidates.swap_remove(position)),
                )
            })
            .collect();
        pairs.sort_by(|left, right| outputs[left.0].memo.cmp(&outputs[right.0].memo));
        for (index, attempt) in pairs {
            let attempt = attempt.or_else(|| candidates.pop());
            outputs[index].part_index = attempt.map_or(next_part_index, |part| part.part_index);
            next_part_index += u32::from(attempt.is_none());
            if !attempt.is_some_and(|part| part.status.is_live()) {
                due_indexes.push(index);
            }
        }
    }
    unmatched.extend(attempts.into_values().flatten());
    unmatched.retain(|part| part.status.is_live());
    let Some(part) = unmatched.iter().min_by_key(|part| part.part_index) else {
        return Ok(due_indexes);
    };
    let changed_wage = (due_indexes.iter().map(|&index| &wages[index]))
        .find(|wage| part.payee == Some(Payee::Private(wage.payee.address.clone())));
    let id = id.clone();
    Err(match changed_wage {
        Some(wage) => WalletError::PaidWageChanged {
            line_number: wage.line_number,
            id,
        },
        None => WalletError::PaidWageMissing {
            id,
            missing_row_count: unmatched.len(),
            part_index: part.part_index,
        },
    })
}
