//! Chooses the notes that fund a transaction.

use shardnote_protocol::transaction::Shape;

pub const SWEEP_INPUT_COUNT: usize = Shape::Sweep.input_count();

/// Indexes into the list of values that [`select_notes`] was given.
#[derive(Debug, PartialEq, Eq)]
pub enum Selection {
    /// The inputs of the transaction.
    Inputs(Vec<usize>),
    /// The inputs of sweeps that can run at once. Select again when they are saved.
    Sweeps(Vec<Vec<usize>>),
}

/// Returns the most notes that a payment with `output_count` outputs besides its change spends.
/// Its lock is one further input.
pub fn get_max_input_count(output_count: usize) -> usize {
    if output_count < Shape::Sweep.output_count() {
        SWEEP_INPUT_COUNT - 1
    } else {
        Shape::Payout.input_count() - 1
    }
}

fn count_sweeps(note_count: usize, max_input_count: usize) -> usize {
    (note_count.saturating_sub(max_input_count)).div_ceil(SWEEP_INPUT_COUNT - 1)
}

/// Returns what the first 1, 2, ... of `values` are worth once they are `max_input_count` notes.
fn list_net_totals(values: &[u64], max_input_count: usize, fee: u64) -> impl Iterator<Item = u128> {
    (values.iter().zip(1..)).scan(0, move |total: &mut u128, (&value, note_count)| {
        *total += u128::from(value);
        Some(
            total.saturating_sub(
                count_sweeps(note_count, max_input_count) as u128 * u128::from(fee),
            ),
        )
    })
}

fn count_notes(
    values: &[u64],
    required_total: u128,
    max_input_count: usize,
    fee: u64,
) -> Option<usize> {
    (list_net_totals(values, max_input_count, fee).position(|total| total >= required_total))
        .map(|index| index + 1)
}

/// Returns the most sweeps that [`select_notes`] asks for in all, given the same arguments.
pub fn count_required_sweeps(
    values: &[u64],
    required_total: u128,
    max_input_count: usize,
    fee: u64,
) -> Option<usize> {
    count_notes(values, required_total, max_input_count, fee)
        .map(|note_count| count_sweeps(note_count, max_input_count))
}

/// Returns the largest `required_total` for which [`select_notes`] succeeds. It leaves out the
/// notes that are worth less than their sweep.
pub fn compute_max_total(values: &[u64], max_input_count: usize, fee: u64) -> u64 {
    let total = list_net_totals(values, max_input_count, fee)
        .max()
        .unwrap_or(0);
    total
        .try_into()
        .expect("the notes sum to at most the supply")
}

/// Selects the fewest of `values`, which are sorted largest first, that cover `required_total`
/// and the `fee` of each sweep that merges them into `max_input_count` notes.
pub fn select_notes(
    values: &[u64],
    required_total: u128,
    max_input_count: usize,
    fee: u64,
) -> Option<Selection> {
    let note_count = count_notes(values, required_total, max_input_count, fee)?;
    let last_index = note_count - 1;
    let mut indexes: Vec<_> = (0..note_count).collect();
    let sweep_count = count_sweeps(note_count, max_input_count);
    if sweep_count == 0 {
        // The smallest note that suffices leaves the large ones to concurrent payments.
        let remainder = required_total
            - values[..last_index]
                .iter()
                .copied()
                .map(u128::from)
                .sum::<u128>();
        indexes[last_index] = values.partition_point(|&value| u128::from(value) >= remainder) - 1;
        return Some(Selection::Inputs(indexes));
    }
    let group_size = SWEEP_INPUT_COUNT.min(indexes.len());
    let groups = indexes.rchunks_exact(group_size).take(sweep_count);
    Some(Selection::Sweeps(groups.map(<[usize]>::to_vec).collect()))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn selects_fewest_and_smallest_notes() {
        use Selection::{Inputs, Sweeps};
        let rows: [(&[u64], u128, usize, Option<Selection>); 8] = [
            (&[], 1, 2, None),
            (&[100, 50, 10], 50, 2, Some(Inputs(vec![1]))),
            (&[100, 50, 10], 105, 2, Some(Inputs(vec![0, 2]))),
            (&[100, 50, 10], 160, 8, Some(Inputs(vec![0, 1, 2]))),
            (&[100, 50, 10], 159, 2, Some(Sweeps(vec![vec![0, 1, 2]]))),
            (&[100, 50, 10], 160, 2, None),
            (&[10; 9], 89, 8, Some(Sweeps(vec![(1..9).collect()]))),
            (&[10; 9], 90, 8, None),
        ];
        for (values, required_total, max_input_count, expected) in rows {
            let selection = select_notes(values, required_total, max_input_count, 1);
            assert_eq!(selection, expected, "{values:?} for {required_total}");
        }
    }

    /// A payment that starts to sweep must not run out of funds on the way, or exceed its quote.
    #[test]
    fn sweeps_always_end_in_inputs() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut sweeping_case_count = 0;
        for _ in 0..2000 {
            let (fee, max_input_count) =
                (rng.random_range(0..30), [1, 2, 8][rng.random_range(0..3)]);
            let note_count = rng.random_range(1..80);
            let mut values: Vec<u64> = (0..note_count).map(|_| rng.random_range(1..20)).collect();
            let required_total = rng.random_range(1..=values.iter().sum::<u64>());
            values.sort_by_key(|&value| std::cmp::Reverse(value));
            let mut remaining_sweep_count =
                count_required_sweeps(&values, required_total.into(), max_input_count, fee);
            let max_total = compute_max_total(&values, max_input_count, fee);
            assert_eq!(remaining_sweep_count.is_some(), required_total <= max_total);
            for round_index in 0.. {
                values.sort_by_key(|&value| std::cmp::Reverse(value));
                match select_notes(&values, required_total.into(), max_input_count, fee) {
                    None => assert_eq!(round_index, 0),
                    Some(Selection::Inputs(indexes)) => {
                        assert!(
                            indexes.len() <= max_input_count && indexes.is_sorted_by(|a, b| a < b)
                        );
                        assert!(
                            indexes.iter().map(|&index| values[index]).sum::<u64>()
                                >= required_total
                        );
                        sweeping_case_count += usize::from(round_index > 0);
                    }
                    Some(Selection::Sweeps(groups)) => {
                        remaining_sweep_count =
                            remaining_sweep_count.unwrap().checked_sub(groups.len());
                        assert!(remaining_sweep_count.is_some());
                        for group in groups {
                            let total: u64 = group
                                .iter()
                                .map(|&index| std::mem::take(&mut values[index]))
                                .sum();
                            assert!(total > fee);
                            values.push(total - fee);
                        }
                        values.retain(|&value| value > 0);
                        continue;
                    }
                }
                break;
            }
        }
        assert!(sweeping_case_count > 500);
    }
}
