//! Chooses the notes that a transaction spends besides the head, and counts the sweeps before it.

use crate::head::MAX_LISTED_NOTE_COUNT;

/// What one transaction needs.
#[derive(Clone, Copy)]
pub(crate) struct Requirement {
    /// The outputs besides the head, and the fee.
    pub total: u128,
    /// How many notes the transaction's shape can spend besides the head.
    pub max_note_count: usize,
}

/// The next transaction, with the number of notes that it spends from the largest down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FundingStep {
    Pay { note_count: usize },
    Sweep { note_count: usize },
}

/// The value of the head and those of the other notes, largest first.
#[derive(Clone, Copy)]
pub(crate) struct Funds<'a> {
    pub head_value: u64,
    pub note_values: &'a [u64],
}

impl Funds<'_> {
    /// Rule HEAD-5: prefers the smallest shape, and fills its free inputs with the largest notes.
    /// Returns `None` if the notes neither cover `requirement` nor are worth a sweep.
    pub fn select_step(&self, requirement: Requirement, fee: u64) -> Option<FundingStep> {
        let note_counts =
            [1, requirement.max_note_count].map(|count| count.min(self.note_values.len()));
        match note_counts
            .into_iter()
            .find(|&count| self.sum_inputs(count) >= requirement.total)
        {
            Some(note_count) => Some(FundingStep::Pay { note_count }),
            None => {
                let note_count = self.note_values.len().min(MAX_LISTED_NOTE_COUNT);
                let cost = u128::from(self.head_value) + u128::from(fee);
                (self.sum_inputs(note_count) > cost).then_some(FundingStep::Sweep { note_count })
            }
        }
    }

    /// Counts the transactions that pay `requirements` in order, sweeps included. Returns `None` if
    /// the funds do not cover them.
    pub fn count_transactions(
        mut self,
        requirements: impl IntoIterator<Item = Requirement>,
        fee: u64,
    ) -> Option<usize> {
        let mut transaction_count = 0;
        let mut requirements = requirements.into_iter().peekable();
        while let Some(&requirement) = requirements.peek() {
            let (note_count, cost) = match self.select_step(requirement, fee)? {
                FundingStep::Pay { note_count } => (note_count, requirements.next()?.total),
                FundingStep::Sweep { note_count } => (note_count, fee.into()),
            };
            self.head_value = u64::try_from(self.sum_inputs(note_count) - cost).ok()?;
            self.note_values = &self.note_values[note_count..];
            transaction_count += 1;
        }
        Some(transaction_count)
    }

    fn sum_inputs(&self, note_count: usize) -> u128 {
        let values = self.note_values[..note_count]
            .iter()
            .chain([&self.head_value]);
        values.copied().map(u128::from).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::{FundingStep::*, *};

    #[test]
    fn selects_smallest_shape_and_counts_sweeps() {
        let rows: [(u64, &[u64], u128, usize, _, _); 8] = [
            (50, &[], 50, 7, Some(Pay { note_count: 0 }), Some(1)),
            (50, &[9, 8], 10, 7, Some(Pay { note_count: 1 }), Some(1)),
            (0, &[9, 8, 1], 10, 7, Some(Pay { note_count: 3 }), Some(1)),
            (0, &[9, 8, 1], 17, 1, Some(Sweep { note_count: 3 }), Some(2)),
            (0, &[9, 8, 1], 18, 1, Some(Sweep { note_count: 3 }), None),
            (0, &[10; 15], 148, 7, Some(Sweep { note_count: 7 }), Some(3)),
            (5, &[1], 7, 7, None, None),
            (0, &[], 1, 7, None, None),
        ];
        for (head_value, note_values, total, max_note_count, expected_step, expected_count) in rows
        {
            let funds = Funds {
                head_value,
                note_values,
            };
            let requirement = Requirement {
                total,
                max_note_count,
            };
            assert_eq!(funds.select_step(requirement, 1), expected_step);
            assert_eq!(funds.count_transactions([requirement], 1), expected_count);
        }
    }
}
