//! Finds the payments that may have replaced a due wage.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use shardnote_protocol::text::PaymentId;

use super::matching::{Matching, Row};
use crate::{
    error::{Result, WalletError},
    payment::Payment,
    status::Direction,
    store::Store,
};

/// Refuses `rows` if they could pay a wage twice. It runs before the confirmation, and again in the rounds.
pub(super) fn check_earlier_payments(
    store: &Store,
    rows: &[Row],
    matching: &Matching,
    is_id_derived: bool,
    repay_refunded: bool,
) -> Result<()> {
    let id = &matching.history.id;
    if is_id_derived {
        check_other_payrolls(store, id, rows, matching)?;
    }
    if !repay_refunded {
        check_replacements(store, id, rows, matching)?;
    }
    Ok(())
}

/// Nothing in a file tells a correction from the next pay period, unless this id has attempted the row.
fn check_other_payrolls(
    store: &Store,
    id: &PaymentId,
    rows: &[Row],
    matching: &Matching,
) -> Result<()> {
    for ((line_number, output), refunded_wage) in matching.list_due_rows(rows) {
        let wages = store.list_wages_to_address(&output.address)?;
        if refunded_wage.is_none()
            && let Some(wage) = wages.iter().rfind(|wage| wage.id != *id)
        {
            return Err(WalletError::AmbiguousPayroll {
                line_number: *line_number,
                id: wage.id.clone(),
                started_id: (!store.list_wages(id)?.is_empty()).then(|| id.clone()),
            });
        }
        if refunded_wage.is_none() && store.is_payee_inherited(&output.address)? {
            let line_number = *line_number;
            return Err(WalletError::InheritedPayee { line_number });
        }
    }
    if (matching.list_due_rows(rows)).any(|(_, refunded_wage)| refunded_wage.is_none()) {
        check_registered_payrolls(store, id)?;
    }
    Ok(())
}

/// Rule LOCK-10: the history shows the workers of an earlier payroll only once all its wages are saved.
fn check_registered_payrolls(store: &Store, id: &PaymentId) -> Result<()> {
    let earlier_ids = store.list_registered_payrolls()?.into_iter();
    for id in earlier_ids.take_while(|earlier_id| earlier_id != id) {
        let history = store.read_payroll_history(&id)?;
        if history.has_due_barrier || (history.has_unsent_wage() && !history.is_cancelled) {
            return Err(WalletError::UnfinishedPayroll { id });
        }
    }
    Ok(())
}

/// A payment that may have replaced a due wage.
struct Replacement<'a> {
    payment: &'a Payment,
    line_number: u64,
    /// `None` for a failed or unsent wage.
    refunded_part_index: Option<u32>,
}

/// Where a payroll's first run has started.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RunStart {
    Height(u64),
    /// It precedes every payment of this wallet, and any due wage may have been refunded there.
    Predecessor,
}

/// One option overrides every refusal, so the error names all payments, the single ones first.
fn check_replacements(
    store: &Store,
    id: &PaymentId,
    rows: &[Row],
    matching: &Matching,
) -> Result<()> {
    let start = match store.read_run_height(id)? {
        _ if store.is_payroll_inherited(id)? => RunStart::Predecessor,
        Some(height) => RunStart::Height(height),
        None => return Ok(()),
    };
    let payments = store.list_other_payments(id)?;
    let mut replacements = list_replacements(&payments, start, rows, matching);
    replacements.sort_by_key(|replacement| replacement.payment.is_wage());
    let Some((first, others)) = replacements.split_first() else {
        return Ok(());
    };
    Err(WalletError::WagePaidSeparately {
        line_number: first.line_number,
        part_index: first.refunded_part_index,
        payment_id: first.payment.id.clone(),
        other_payments: describe_replacements(others),
    })
}

fn describe_replacements(replacements: &[Replacement]) -> String {
    const MAX_LINE_COUNT: usize = 10;
    let mut line_numbers = BTreeMap::<_, BTreeSet<_>>::new();
    for Replacement {
        payment,
        line_number,
        ..
    } in replacements
    {
        let key = (payment.is_wage(), payment.id.to_string());
        line_numbers.entry(key).or_default().insert(*line_number);
    }
    let clauses = line_numbers
        .iter()
        .map(|((_, id), lines)| match lines.len() {
            ..=MAX_LINE_COUNT => {
                format!("; \"{id}\" may have paid lines {:?}", Vec::from_iter(lines))
            }
            line_count => format!("; \"{id}\" may have paid {line_count} lines"),
        });
    clauses.collect()
}

/// Finds the payments to each due wage's worker since its refunded attempt, or else since
/// `start`. Two addresses of one worker are unlinkable, so a refunded wage's amount counts too,
/// unless it went to another worker of `rows`, or repeated a refunded wage of another payroll.
/// A new row is compared like a withdrawn refunded wage with its amount, whose address it may correct.
fn list_replacements<'a>(
    payments: &'a [Payment],
    start: RunStart,
    rows: &[Row],
    matching: &Matching,
) -> Vec<Replacement<'a>> {
    let (mut payments, refunds): (Vec<_>, Vec<_>) = payments
        .iter()
        .partition(|payment| payment.status.is_live());
    let refunded_wages: HashSet<_> = (refunds.iter().filter(|refund| refund.is_wage()))
        .map(|wage| (&wage.id, wage.part_index))
        .collect();
    payments.retain(|payment| payment.direction == Direction::Outgoing && payment.amount > 0);
    let get_height = |payment: &Payment| payment.height.unwrap_or(u64::MAX);
    payments.sort_by_key(|payment| get_height(payment));
    let addresses: HashSet<_> = rows.iter().map(|(_, output)| &output.address).collect();
    let (mut by_address, mut newest_by_amount) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
    for payment in payments {
        by_address
            .entry(payment.address())
            .or_default()
            .push(payment);
        let is_for_other_wage = refunded_wages.contains(&(&payment.id, payment.part_index))
            || (payment.address()).is_some_and(|address| addresses.contains(address));
        if !is_for_other_wage {
            newest_by_amount.insert(payment.amount, payment);
        }
    }
    let withdrawn_wages: HashMap<_, _> = (matching.unmatched.iter())
        .map(|wage| (wage.amount, &wage.payment))
        .collect();
    let run_height = match start {
        RunStart::Height(height) => height,
        RunStart::Predecessor => 0,
    };
    let mut replacements = Vec::new();
    for ((line_number, output), refunded_wage) in matching.list_due_rows(rows) {
        let refunded_wage = refunded_wage.or(withdrawn_wages.get(&output.value).copied());
        let mut candidates = by_address
            .get(&Some(&output.address))
            .cloned()
            .unwrap_or_default();
        if let Some(wage) = refunded_wage {
            candidates.extend(by_address.get(&wage.address()).into_iter().flatten());
            candidates.extend(newest_by_amount.get(&wage.amount));
        } else if start == RunStart::Predecessor {
            candidates.extend(newest_by_amount.get(&output.value));
        }
        let (start_height, mut ids) =
            (refunded_wage.map_or(run_height, get_height), HashSet::new());
        candidates.retain(|&payment| get_height(payment) > start_height && ids.insert(&payment.id));
        replacements.extend(candidates.into_iter().map(|payment| Replacement {
            payment,
            line_number: *line_number,
            refunded_part_index: refunded_wage.map(|wage| wage.part_index),
        }));
    }
    replacements
}
