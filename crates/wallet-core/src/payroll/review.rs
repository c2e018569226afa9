//! Compares a payroll with the wallet's earlier ones, for the person who approves it.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use shardnote_protocol::{address::Address, amount::Amount, text::PaymentId};
use utoipa::ToSchema;

use super::{
    comparison::{
        ChangedAddress, EmployeeWage, Outlier, ReviewedWage, is_far_above, merge_wages,
        pair_employees,
    },
    matching::{Matching, PayrollFile},
};
use crate::{
    error::Result,
    payment::Payment,
    store::{CLAIM_ID_PREFIX, Store, fold_text},
};

/// A wage near that of one of the employee's last payrolls is no outlier, so a bonus or a correction
/// does not make the next regular wage one.
const RECENT_PAYROLL_COUNT: usize = 3;
/// Less than a week, the shortest common pay period.
const MAX_REPETITION_AGE_MS: u64 = 5 * 24 * 3600 * 1000;

/// How the due wages of a payroll differ from an earlier payroll. The fields are the keys of its JSON form.
#[derive(Clone, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct PayrollReview {
    /// The payroll that they are compared with. `None` if there is no other, or if no wage is due.
    pub previous_id: Option<String>,
    /// How many employees of that payroll this directory knows only by address. A new address of such
    /// an employee shows as a joiner and a leaver.
    pub unnamed_count: usize,
    pub joiners: Vec<ReviewedWage>,
    /// Each has its address and amount in the earlier payroll.
    pub leavers: Vec<ReviewedWage>,
    pub changed_addresses: Vec<ChangedAddress>,
    pub outliers: Vec<Outlier>,
    /// A payroll that this one seems to repeat under a mistyped id.
    pub repeats_id: Option<String>,
}

shardnote_protocol::impl_redacted_debug!(PayrollReview);

/// The paid wages of other payrolls to each address of a file, oldest first.
type EarlierWages<'a> = HashMap<&'a Address, Vec<Payment>>;

/// Returns the review, and the number of due wages that its `repeats_id` has paid.
pub(super) fn review_payroll(
    store: &Store,
    file: &PayrollFile,
    matching: &Matching,
) -> Result<(PayrollReview, usize)> {
    // Claim codes are no wages.
    if file.id.as_bytes().starts_with(CLAIM_ID_PREFIX.as_bytes()) {
        return Ok(Default::default());
    }
    let has_due_wage = matching.list_due_rows(&file.rows).next().is_some();
    // A new revision of the first payroll is compared with its last revision.
    let is_revised = (matching.history.version.plan_digest())
        .is_some_and(|digest| digest != file.digests.plan_digest);
    let Some(newest_id) = store
        .find_newest_payroll(&file.id)?
        .or_else(|| is_revised.then(|| file.id.clone()))
        .filter(|_| has_due_wage)
    else {
        return Ok(Default::default());
    };
    let mut earlier_wages = EarlierWages::new();
    for (_, output) in &file.rows {
        if !earlier_wages.contains_key(&output.address) {
            let mut wages = store.list_wages_to_address(&output.address)?;
            wages.retain(|wage| {
                wage.id != file.id && wage.status.is_live() && !wage.is_paid_otherwise()
            });
            earlier_wages.insert(&output.address, wages);
        }
    }
    let previous_id = select_previous_payroll(&earlier_wages).unwrap_or(&newest_id);
    let rows = (file.rows.iter().zip(&file.employees)).zip(&matching.attempts);
    let wages =
        merge_wages(rows.map(
            |(((line_number, output), employee), attempt)| EmployeeWage {
                line_number: Some(*line_number),
                employee: employee.clone(),
                address: output.address.clone(),
                amount: output.value,
                is_due: !attempt.as_ref().is_some_and(|attempt| attempt.is_paid()),
            },
        ));
    let previous_wages = list_previous_wages(store, previous_id)?;
    let repetition = find_repetition(store, file, matching, &earlier_wages);
    let review = PayrollReview {
        previous_id: Some(previous_id.to_string()),
        repeats_id: repetition.map(|(id, _)| id.to_string()),
        ..compare_wages(store, &wages, &previous_wages, &earlier_wages)?
    };
    Ok((review, repetition.map_or(0, |(_, wage_count)| wage_count)))
}

/// Selects the newest payroll that has paid more than half as many of the file's addresses as any
/// has. That passes over a correction for a few employees, and the payroll of another department.
fn select_previous_payroll<'a>(earlier_wages: &'a EarlierWages) -> Option<&'a PaymentId> {
    let mut payrolls = HashMap::<_, (usize, u64)>::new();
    for wages in earlier_wages.values() {
        let mut ids = HashSet::new();
        for wage in wages {
            let (address_count, height) = payrolls.entry(&wage.id).or_insert((0, u64::MAX));
            *address_count += usize::from(ids.insert(&wage.id));
            *height = wage.height.unwrap_or(u64::MAX).min(*height);
        }
    }
    let max_address_count = payrolls.values().map(|&(count, _)| count).max()?;
    let candidates =
        (payrolls.into_iter()).filter(|&(_, (count, _))| 2 * count > max_address_count);
    (candidates.max_by_key(|&(id, (_, height))| (height, id.as_bytes()))).map(|(id, _)| id)
}

fn list_previous_wages(store: &Store, id: &PaymentId) -> Result<Vec<EmployeeWage>> {
    let history = store.read_payroll_history(id)?;
    let owed_wages = store.list_owed_refunds(&history)?;
    let paid_wages = history.wages.iter().filter(|wage| wage.is_paid());
    let mut wages = Vec::new();
    for wage in paid_wages.chain(&owed_wages) {
        if let Some(address) = wage.payment.address() {
            wages.push(EmployeeWage {
                line_number: None,
                employee: store.read_employee(&wage.payment)?,
                address: address.clone(),
                amount: wage.amount,
                is_due: false,
            });
        }
    }
    Ok(merge_wages(wages))
}

/// Returns the sums of `wages` in each of their last payrolls, newest first.
fn sum_recent_payrolls(wages: &[Payment]) -> Vec<u64> {
    let mut sums = Vec::<(&PaymentId, u64)>::new();
    for wage in wages.iter().rev() {
        if let Some((_, sum)) = sums.iter_mut().find(|(id, _)| **id == wage.id) {
            *sum = sum.saturating_add(wage.amount);
        } else if sums.len() < RECENT_PAYROLL_COUNT {
            sums.push((&wage.id, wage.amount));
        }
    }
    sums.into_iter().map(|(_, sum)| sum).collect()
}

/// Returns the last wage of the employee in any payroll, unless one has gone to the address of `wage`.
fn find_wage_at_other_address(store: &Store, wage: &EmployeeWage) -> Result<Option<EmployeeWage>> {
    let payments = store.list_employee_wages(&wage.employee)?;
    let is_address_known =
        (payments.iter()).any(|payment| payment.address() == Some(&wage.address));
    Ok(payments
        .last()
        .filter(|_| !is_address_known)
        .and_then(|payment| {
            Some(EmployeeWage {
                line_number: None,
                employee: wage.employee.clone(),
                address: payment.address()?.clone(),
                amount: payment.amount,
                is_due: false,
            })
        }))
}

fn compare_wages(
    store: &Store,
    wages: &[EmployeeWage],
    previous_wages: &[EmployeeWage],
    earlier_wages: &EarlierWages,
) -> Result<PayrollReview> {
    let describe = |wage: &EmployeeWage| wage.describe(store.account.genesis.id());
    let pairs = pair_employees(wages, previous_wages);
    let paired_indexes: HashSet<_> = pairs.iter().flatten().collect();
    let highest_amount = previous_wages.iter().map(|wage| wage.amount).max();
    let mut review = PayrollReview {
        unnamed_count: (previous_wages
            .iter()
            .filter(|wage| wage.employee.is_unknown()))
        .count(),
        leavers: (previous_wages.iter().enumerate())
            .filter(|(index, _)| !paired_indexes.contains(index))
            .map(|(_, wage)| describe(wage))
            .collect(),
        ..PayrollReview::default()
    };
    let order_leaver = |wage: &ReviewedWage| (wage.employee.name.clone(), wage.to.clone());
    review.leavers.sort_by_cached_key(order_leaver);
    for (wage, pair) in wages.iter().zip(&pairs).filter(|(wage, _)| wage.is_due) {
        let earlier_wage = match pair {
            Some(_) => None,
            None => find_wage_at_other_address(store, wage)?,
        };
        let previous = (pair.map(|index| &previous_wages[index])).or(earlier_wage.as_ref());
        match previous {
            None => review.joiners.push(describe(wage)),
            Some(previous) if previous.address != wage.address => {
                review.changed_addresses.push(ChangedAddress {
                    wage: describe(wage),
                    previous_to: describe(previous).to,
                })
            }
            Some(_) => {}
        }
        let mut amounts = Vec::from_iter(previous.map(|previous| previous.amount));
        amounts.extend(sum_recent_payrolls(&earlier_wages[&wage.address]));
        let is_far =
            |&amount: &u64| is_far_above(wage.amount, amount) || is_far_above(amount, wage.amount);
        let previous_amount = match amounts.first() {
            Some(&amount) => amounts.iter().all(is_far).then_some(amount),
            None => highest_amount.filter(|&amount| is_far_above(wage.amount, amount)),
        };
        review
            .outliers
            .extend(previous_amount.map(|amount| Outlier {
                wage: describe(wage),
                previous_amount: Amount(amount),
            }));
    }
    Ok(review)
}

/// Returns a payroll that `file` seems to repeat, and how many of the due wages it has paid.
///
/// Most wages are equal every month, so they are no evidence by themselves. Either that payroll's id is
/// another spelling of this one, or it has paid every due wage, with the same memo, in the last days.
fn find_repetition<'a>(
    store: &Store,
    file: &PayrollFile,
    matching: &Matching,
    earlier_wages: &'a EarlierWages,
) -> Option<(&'a PaymentId, usize)> {
    let (mut counts, mut due_count) = (HashMap::<_, [usize; 2]>::new(), 0);
    for ((_, output), _) in matching.list_due_rows(&file.rows) {
        due_count += 1;
        let mut is_recent_copy = HashMap::<_, bool>::new();
        for wage in earlier_wages[&output.address]
            .iter()
            .filter(|wage| wage.amount == output.value)
        {
            *is_recent_copy.entry(&wage.id).or_default() |= wage.memo == output.memo
                && store.now_ms.saturating_sub(wage.timestamp_ms) <= MAX_REPETITION_AGE_MS;
        }
        for (id, is_recent_copy) in is_recent_copy {
            let [equal_count, copy_count] = counts.entry(id).or_default();
            *equal_count += 1;
            *copy_count += usize::from(is_recent_copy);
        }
    }
    let folded_id = fold_text(&file.id.to_string());
    (counts.into_iter())
        .filter(|&(id, [_, copy_count])| {
            copy_count == due_count || fold_text(&id.to_string()) == folded_id
        })
        .map(|(id, [equal_count, _])| (id, equal_count))
        .max_by_key(|&(id, equal_count)| (equal_count, id.as_bytes()))
}
