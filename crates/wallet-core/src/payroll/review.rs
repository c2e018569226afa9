//! Compares a payroll with the wallet's earlier ones, for the person who approves it.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;
use shardnote_protocol::amount::Amount;
use utoipa::ToSchema;

use super::{
    addresses::{AddressCheck, PairedWages, UncheckedWages, check_addresses, list_unread_payrolls},
    comparison::{
        ChangedAddress, EmployeeWage, Outlier, ReviewedWage, is_far_above, merge_wages,
        pair_employees,
    },
    earlier::{EarlierPayroll, EarlierWage, list_earlier_payrolls},
    later_payrolls::list_later_payrolls,
    matching::{Matching, PayrollFile},
    repetition::{Repetition, find_repetition},
    wage_index::WageIndex,
};
use crate::{
    error::{Result, UncheckedCause},
    store::Store,
};

/// A wage near that of one of the employee's last payrolls is no outlier, so a bonus or a correction
/// does not make the next regular wage one.
const RECENT_PAYROLL_COUNT: usize = 3;
/// Two regular wages of an employee differ by less than this factor.
const MAX_SIMILAR_RATIO: u64 = 2;

/// How the due wages of a payroll differ from earlier payrolls. The fields are the keys of its JSON form.
#[derive(Clone, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct PayrollReview {
    /// The payroll that shows the joiners and the leavers. `None` if there is no other, or if no wage is due.
    pub previous_id: Option<String>,
    /// How many employees of that payroll this directory knows only by address.
    pub unnamed_count: usize,
    pub joiners: Vec<ReviewedWage>,
    /// Each has its address and amount in the earlier payroll.
    pub leavers: Vec<ReviewedWage>,
    pub changed_addresses: Vec<ChangedAddress>,
    /// The wages whose addresses could not be compared, so that `changed_addresses` may lack them.
    pub unchecked: Vec<UncheckedWages>,
    /// With `earlier_names_unknown`: the payrolls whose files name the former employees, newest first.
    pub unread_ids: Vec<String>,
    pub outliers: Vec<Outlier>,
    /// A payroll that this one seems to repeat under another id.
    pub repeats_id: Option<String>,
    #[serde(skip)]
    pub(super) repetition: Option<Repetition>,
    /// Whether another payroll has attempted a wage since the run that saved the newest revision.
    #[serde(skip)]
    pub(super) has_later_payroll: bool,
}

shardnote_protocol::impl_redacted_debug!(PayrollReview);

pub(super) fn review_payroll(
    store: &Store,
    file: &PayrollFile,
    matching: &Matching,
) -> Result<PayrollReview> {
    let due_rows = Vec::from_iter(matching.list_due_rows(&file.rows).map(|(row, _)| row));
    if due_rows.is_empty() {
        return Ok(PayrollReview::default());
    }
    let (payrolls, wages) = (list_earlier_payrolls(store)?, sum_wages(file, matching));
    let index = WageIndex::new(&payrolls);
    let own_index = payrolls.iter().position(|payroll| payroll.id == file.id);
    // A new revision of the first payroll is compared with its last revision.
    let is_revised = (matching.history.version.plan_digest())
        .is_some_and(|digest| digest != file.digests.plan_digest);
    let previous = select_previous_payroll(&wages, &payrolls, own_index)
        .or(own_index.filter(|_| is_revised))
        .map(|payroll_index| &payrolls[payroll_index]);
    let previous_wages = previous.map_or(Vec::new(), EarlierPayroll::sum_wages);
    let pairs = pair_employees(&wages, &previous_wages);
    let paired_indexes: HashSet<_> = pairs.iter().flatten().collect();
    let leavers: Vec<_> = (previous_wages.iter().enumerate())
        .filter(|(index, _)| !paired_indexes.contains(index))
        .map(|(_, wage)| wage)
        .collect();
    let withdrawn_wages = list_withdrawn_wages(own_index.map(|index| &payrolls[index]), &wages);
    let unread_payrolls = list_unread_payrolls(&payrolls, &index, &wages);
    let paired = PairedWages {
        wages: &wages,
        previous_wages: (pairs.iter())
            .map(|pair| pair.map(|index| &previous_wages[index]))
            .collect(),
        missing_wages: leavers.iter().copied().chain(&withdrawn_wages).collect(),
        has_unknown_leaver: !unread_payrolls.is_empty(),
    };
    let checks = check_addresses(store, (file, matching), (&payrolls, &index), &paired)?;

    let describe = |wage: &EmployeeWage| wage.describe(store.account.genesis.id());
    // The wages have the times of blocks, from which this machine's clock can differ.
    let now_ms = store.read_cursor()?.timestamp_ms();
    let repetition = find_repetition(&file.id, &due_rows, &payrolls, now_ms);
    let revision_height = (store.list_revisions(&file.id)?.last()).map(|&(_, height)| height);
    let confirmed_height = revision_height.or(store.read_run_height(&file.id)?);
    let mut review = PayrollReview {
        has_later_payroll: !list_later_payrolls(&payrolls, &file.id, confirmed_height).is_empty(),
        previous_id: previous.map(|payroll| payroll.id.to_string()),
        unnamed_count: (previous_wages.iter().filter(|wage| wage.key.is_unknown())).count(),
        leavers: leavers.into_iter().map(describe).collect(),
        repeats_id: (repetition.as_ref()).map(|repetition| repetition.id.to_string()),
        repetition,
        ..PayrollReview::default()
    };
    (review.leavers).sort_by_cached_key(|wage| (wage.employee.name.clone(), wage.to.clone()));
    let highest_amount = previous_wages.iter().map(|wage| wage.amount).max();
    let mut unchecked_lines = BTreeMap::<_, Vec<_>>::new();
    for ((wage, pair), check) in wages.iter().zip(&paired.previous_wages).zip(checks) {
        let mut previous_amount = pair.map(|pair| pair.amount);
        match check {
            None => continue,
            Some(AddressCheck::Current) => {}
            Some(AddressCheck::Changed(newest)) => {
                previous_amount.get_or_insert(newest.amount);
                review.changed_addresses.push(ChangedAddress {
                    wage: describe(wage),
                    previous_to: describe(&newest.to_employee_wage()).to,
                });
            }
            Some(AddressCheck::Unchecked(cause)) => {
                (unchecked_lines.entry(cause).or_default()).extend(wage.line_number)
            }
        }
        if previous.is_some() && previous_amount.is_none() {
            review.joiners.push(describe(wage));
        }
        let mut amounts = Vec::from_iter(previous_amount);
        amounts.extend(sum_recent_payrolls(
            index.list_wages(&wage.address),
            own_index,
        ));
        let compared_amount = find_distant_amount(wage.amount, &amounts, highest_amount);
        review
            .outliers
            .extend(compared_amount.map(|amount| Outlier {
                wage: describe(wage),
                previous_amount: Amount(amount),
            }));
    }
    if unchecked_lines.contains_key(&UncheckedCause::EarlierNamesUnknown) {
        let ids = unread_payrolls.iter().map(|payroll| payroll.id.to_string());
        review.unread_ids = ids.collect();
    }
    review.unchecked = (unchecked_lines.into_iter())
        .map(|(cause, lines)| UncheckedWages { cause, lines })
        .collect();
    Ok(review)
}

/// Returns what `file` pays to each employee at each address.
fn sum_wages(file: &PayrollFile, matching: &Matching) -> Vec<EmployeeWage> {
    let rows = (file.rows.iter().zip(&file.employees)).zip(&matching.attempts);
    merge_wages(rows.map(
        |(((line_number, output), employee), attempt)| EmployeeWage {
            line_number: Some(*line_number),
            employee: employee.clone(),
            key: employee.to_key(),
            address: output.address.clone(),
            amount: output.value,
            is_due: !attempt.as_ref().is_some_and(|attempt| attempt.is_paid()),
        },
    ))
}

/// Returns the refunded wages of the file's own `payroll` whose addresses `wages` lack.
fn list_withdrawn_wages(
    payroll: Option<&EarlierPayroll>,
    wages: &[EmployeeWage],
) -> Vec<EmployeeWage> {
    let addresses: HashSet<_> = wages.iter().map(|wage| &wage.address).collect();
    (payroll.iter().flat_map(|payroll| &payroll.wages))
        .filter(|wage| !wage.is_paid && !wage.is_withdrawn && !addresses.contains(&wage.address))
        .map(EarlierWage::to_employee_wage)
        .collect()
}

/// Selects the newest payroll, but for `own_index`, that is more than two thirds as similar to `wages`
/// as any is. Each shared employee counts once, and twice with a similar amount. That passes over a
/// correction, a bonus, and the payroll of another department.
fn select_previous_payroll(
    wages: &[EmployeeWage],
    payrolls: &[EarlierPayroll],
    own_index: Option<usize>,
) -> Option<usize> {
    let by_address: HashMap<_, _> = (wages.iter().map(|wage| &wage.address)).zip(0..).collect();
    let by_key: HashMap<_, _> = (wages.iter().map(|wage| &wage.key)).zip(0..).collect();
    let compute_score = |payroll: &EarlierPayroll| -> usize {
        let mut sums = HashMap::<usize, u64>::new();
        for wage in &payroll.wages {
            let by_key = || by_key.get(&wage.key).filter(|_| !wage.key.is_unknown());
            if let Some(&index) = by_address.get(&wage.address).or_else(by_key) {
                let sum = sums.entry(index).or_default();
                *sum = sum.saturating_add(wage.amount);
            }
        }
        let is_similar = |index: usize, sum: u64| {
            let amount = wages[index].amount;
            sum.max(amount) / MAX_SIMILAR_RATIO < sum.min(amount)
        };
        (sums
            .into_iter()
            .map(|(index, sum)| 1 + usize::from(is_similar(index, sum))))
        .sum()
    };
    let scores: Vec<_> = (payrolls.iter().enumerate())
        .filter(|&(index, _)| Some(index) != own_index)
        .map(|(index, payroll)| (index, compute_score(payroll)))
        .collect();
    let max_score = scores.iter().map(|&(_, score)| score).max()?;
    (scores.into_iter())
        .rfind(|&(_, score)| 3 * score > 2 * max_score || max_score == 0)
        .map(|(index, _)| index)
}

/// Returns the paid sums of `wages` in each of their last payrolls but `own_index`, newest first.
fn sum_recent_payrolls(wages: &[(usize, &EarlierWage)], own_index: Option<usize>) -> Vec<u64> {
    let mut sums = Vec::<(usize, u64)>::new();
    for &(payroll_index, wage) in wages.iter().rev() {
        if Some(payroll_index) == own_index || !wage.is_paid {
            continue;
        }
        if let Some((_, sum)) = sums.iter_mut().find(|(index, _)| *index == payroll_index) {
            *sum = sum.saturating_add(wage.amount);
        } else if sums.len() < RECENT_PAYROLL_COUNT {
            sums.push((payroll_index, wage.amount));
        }
    }
    sums.into_iter().map(|(_, sum)| sum).collect()
}

/// Returns the amount that makes `amount` an outlier: the first of the employee's `earlier_amounts` if
/// all are far from it, or for a new employee the previous payroll's `highest_amount`.
fn find_distant_amount(
    amount: u64,
    earlier_amounts: &[u64],
    highest_amount: Option<u64>,
) -> Option<u64> {
    let is_far = |&other: &u64| is_far_above(amount, other) || is_far_above(other, amount);
    match earlier_amounts.first() {
        Some(&first) => earlier_amounts.iter().all(is_far).then_some(first),
        None => highest_amount.filter(|&highest| is_far_above(amount, highest)),
    }
}
