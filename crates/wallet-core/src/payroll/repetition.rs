//! Tells a payroll that repeats an earlier one under another id from the next pay period.
//!
//! Most wages are equal in every period, so they are no evidence by themselves. The ids, the memos and
//! the time decide.

use std::collections::HashMap;

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    text::{Memo, PaymentId},
};

use super::{
    earlier::{EarlierPayroll, EarlierWage},
    matching::Row,
    period::Period,
};
use crate::store::fold_text;

const HOUR_MS: u64 = 3600 * 1000;
/// Less than a week, the shortest common pay period. It applies until a second payroll shows the period.
const DEFAULT_MAX_AGE_MS: u64 = 5 * 24 * HOUR_MS;
/// The bounds of half a pay period: that of daily wages, and less than two weeks.
const MAX_AGE_BOUNDS_MS: (u64, u64) = (12 * HOUR_MS, 12 * 24 * HOUR_MS);

/// A payroll that has paid due wages of the file.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Repetition {
    pub id: PaymentId,
    pub wage_count: usize,
    /// The first line with one of those wages.
    pub line_number: u64,
}

/// The due rows of each address and amount, in the order of their memos.
type RowIndex<'a> = HashMap<(&'a Address, u64), Vec<&'a Row>>;

/// The due rows that one payroll has paid with the same address and amount.
struct EqualWages<'a> {
    payroll: &'a EarlierPayroll,
    pairs: Vec<(&'a Row, &'a EarlierWage)>,
}

/// Returns the payroll that the `due_rows` of `id` repeat most, among `payrolls`, which are oldest first.
pub(super) fn find_repetition<'a>(
    id: &PaymentId,
    due_rows: &[&'a Row],
    payrolls: &'a [EarlierPayroll],
    now_ms: u64,
) -> Option<Repetition> {
    let (period, folded_id) = (Period::from_id(id), fold_text(&id.to_string()));
    let other_payrolls = || payrolls.iter().filter(|payroll| payroll.id != *id);
    // Such an id is not used again when its month comes, so an early run pays nothing twice.
    let is_next_month = other_payrolls()
        .filter_map(|payroll| Period::from_id(&payroll.id))
        .any(|earlier| (period.as_ref()).is_some_and(|period| period.follows(&earlier)));
    let mut rows = RowIndex::new();
    for &row in due_rows {
        (rows.entry((&row.1.address, row.1.value)).or_default()).push(row);
    }
    (rows.values_mut()).for_each(|rows| rows.sort_by_key(|(_, output)| &output.memo));
    let mut matches = Vec::from_iter(other_payrolls().map(|payroll| match_wages(&rows, payroll)));
    matches.retain(|equal| !equal.pairs.is_empty());
    let max_age_ms = compute_max_age(&matches, due_rows.len());
    let mut repetitions = Vec::new();
    for equal in matches {
        let (earlier_id, earlier_period) = (&equal.payroll.id, Period::from_id(&equal.payroll.id));
        let periods = period.as_ref().zip(earlier_period.as_ref());
        let is_same_period = periods.is_some_and(|(period, earlier)| period.extends(earlier));
        let is_copy = |((_, output), wage): &&(&Row, &EarlierWage)| {
            let is_other_month = is_next_month
                && periods.is_some_and(|(period, earlier)| {
                    !period.has_same_month(earlier) && !earlier.is_named_in(&output.memo)
                });
            !has_other_memo(output, wage)
                && !is_other_month
                && (is_same_period || now_ms.saturating_sub(wage.timestamp_ms) <= max_age_ms)
        };
        let copy_count = equal.pairs.iter().filter(is_copy).count();
        let paid_count = (equal.payroll.wages.iter().filter(|wage| wage.is_paid)).count();
        let is_respelled = fold_text(&earlier_id.to_string()) == folded_id;
        if is_respelled || 2 * copy_count > due_rows.len() || copy_count == paid_count {
            repetitions.push(Repetition {
                id: earlier_id.clone(),
                wage_count: equal.pairs.len(),
                line_number: equal.pairs[0].0.0,
            });
        }
    }
    (repetitions.into_iter()).max_by_key(|repetition| repetition.wage_count)
}

/// Returns the age up to which equal wages are those of the same pay period: half the time between the
/// last two of `matches` that have most of the `due_count` rows.
fn compute_max_age(matches: &[EqualWages], due_count: usize) -> u64 {
    let mut times_ms = (matches.iter().rev())
        .filter(|equal| 2 * equal.pairs.len() > due_count)
        .map(|equal| equal.pairs[0].1.timestamp_ms);
    let Some((last_ms, previous_ms)) = times_ms.next().zip(times_ms.next()) else {
        return DEFAULT_MAX_AGE_MS;
    };
    (last_ms.saturating_sub(previous_ms) / 2).clamp(MAX_AGE_BOUNDS_MS.0, MAX_AGE_BOUNDS_MS.1)
}

/// An empty memo may only show that the run has named no memo column.
fn has_other_memo(output: &PlannedOutput, wage: &EarlierWage) -> bool {
    output.memo != wage.memo && ![&output.memo, &wage.memo].contains(&&Memo::default())
}

/// Pairs each paid wage of `payroll` with at most one of `rows`.
fn match_wages<'a>(rows: &RowIndex<'a>, payroll: &'a EarlierPayroll) -> EqualWages<'a> {
    let mut groups = HashMap::<_, Vec<&EarlierWage>>::new();
    for wage in payroll.wages.iter().filter(|wage| wage.is_paid) {
        (groups.entry((&wage.address, wage.amount)).or_default()).push(wage);
    }
    let mut pairs = Vec::new();
    for (key, mut wages) in groups {
        // Equal memos pair with each other if both sides are in their order.
        wages.sort_by_key(|wage| &wage.memo);
        pairs.extend(rows.get(&key).into_iter().flatten().copied().zip(wages));
    }
    pairs.sort_by_key(|((line_number, _), _)| *line_number);
    EqualWages { payroll, pairs }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use shardnote_protocol::encryption::OutputRole;

    use super::*;
    use crate::store::Employee;

    #[test]
    fn equal_wages_repeat_a_payroll_within_half_its_period() {
        let address = Address::deserialize(&mut &[0; 128][..]).unwrap();
        let build_payroll = |(id, hour): &(&str, u64)| EarlierPayroll {
            id: id.parse().unwrap(),
            height: *hour,
            is_file_known: true,
            wages: vec![EarlierWage {
                employee: Employee::default(),
                key: Employee::default().to_key(),
                address: address.clone(),
                amount: 5,
                memo: Memo::default(),
                height: *hour,
                timestamp_ms: hour * HOUR_MS,
                is_paid: true,
                is_withdrawn: false,
            }],
        };
        let row = (
            1,
            PlannedOutput::new(address.clone(), 5, OutputRole::Payment),
        );
        for (hours, id, now_hour, expected) in [
            (&[("a", 0)][..], "c", 4 * 24, true),
            (&[("a", 0)], "c", 7 * 24, false),
            (&[("a", 0), ("b", 30 * 24)], "c", 40 * 24, true),
            (&[("a", 0), ("b", 30 * 24)], "c", 58 * 24, false),
            (&[("a", 0), ("b", 24)], "c", 30, true),
            (&[("a", 0), ("b", 24)], "c", 48, false),
            (
                &[("2027-01", 0), ("february", 30 * 24)],
                "2027-02",
                31 * 24,
                true,
            ),
            (&[("2027-01", 0)], "2027-01-retry", 90 * 24, true),
        ] {
            let payrolls = Vec::from_iter(hours.iter().map(build_payroll));
            let repetition =
                find_repetition(&id.parse().unwrap(), &[&row], &payrolls, now_hour * HOUR_MS);
            assert_eq!(repetition.is_some(), expected, "{hours:?} {id} {now_hour}");
        }
    }
}
