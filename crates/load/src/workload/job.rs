//! Payments of one payer, and the tree of transactions that makes many of them in parallel.

use shardnote_protocol::{
    builder::{ClearLeg, PlannedOutput},
    transaction::Shape,
};

use super::holdings::HeldNote;

/// The payments of one payout transaction, which leave an output for the change.
const FAN_OUT: usize = Shape::Payout.output_count() - 1;

#[derive(Clone)]
pub(super) enum Payee {
    Member(u64),
    /// A real wallet.
    External(Box<PlannedOutput>),
}

#[derive(Clone)]
pub(super) struct Payment {
    pub payee: Payee,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Creates opening notes. It has no proving delay and is not measured.
    Funding,
    /// A synthetic transfer, which is given up if it is refused under overload.
    Retail,
    /// A synthetic transfer that its own client submits, instead of the workload.
    Member,
    /// Rows of a trace or a payroll, which are submitted until they are saved.
    Rows,
    /// One of two transactions that spend the same note.
    DoubleSpend,
    /// Spends a note that does not exist, with the proof of another statement.
    Forgery,
}

#[derive(Clone)]
pub(super) struct Job {
    pub payer: u64,
    pub inputs: Vec<HeldNote>,
    pub clear_leg: Option<ClearLeg>,
    pub payments: Vec<Payment>,
    pub purpose: Purpose,
}

/// An output of a job's first transaction.
pub(super) struct JobOutput {
    pub payment: Payment,
    /// If not empty, the output goes to the payer and funds exactly these.
    pub later_payments: Vec<Payment>,
}

impl Payment {
    pub fn to_member(member: u64, amount: u64) -> Self {
        Self {
            payee: Payee::Member(member),
            amount,
        }
    }
}

impl Purpose {
    pub fn is_measured(self) -> bool {
        matches!(self, Self::Retail | Self::Member | Self::Rows)
    }

    pub fn is_probe(self) -> bool {
        matches!(self, Self::DoubleSpend | Self::Forgery)
    }
}

/// Returns how many payments each output of the first transaction makes or funds.
fn get_chunk_size(payment_count: usize) -> usize {
    let mut chunk_size = 1;
    while chunk_size * FAN_OUT < payment_count {
        chunk_size *= FAN_OUT;
    }
    chunk_size
}

/// Returns the number of transactions, and so of fees, that `payment_count` payments take.
pub(super) fn count_transactions(payment_count: usize) -> u64 {
    let chunk_size = get_chunk_size(payment_count);
    if chunk_size == 1 {
        return 1;
    }
    let last_chunk_count = match payment_count % chunk_size {
        0 => 0,
        remainder => count_transactions(remainder),
    };
    1 + (payment_count / chunk_size) as u64 * count_transactions(chunk_size) + last_chunk_count
}

/// Returns the value of `payments` with their fees.
pub(super) fn compute_cost(payments: &[Payment], fee: u64) -> u64 {
    let total: u64 = payments.iter().map(|payment| payment.amount).sum();
    total + fee * count_transactions(payments.len())
}

impl Job {
    pub fn new(
        payer: u64,
        inputs: Vec<HeldNote>,
        payments: Vec<Payment>,
        purpose: Purpose,
    ) -> Self {
        Self {
            payer,
            inputs,
            clear_leg: None,
            payments,
            purpose,
        }
    }

    pub fn list_outputs(&self, fee: u64) -> Vec<JobOutput> {
        let chunk_size = get_chunk_size(self.payments.len());
        let chunks = self.payments.chunks(chunk_size);
        let outputs = chunks.map(|chunk| match chunk_size {
            1 => JobOutput {
                payment: chunk[0].clone(),
                later_payments: Vec::new(),
            },
            _ => JobOutput {
                payment: Payment::to_member(self.payer, compute_cost(chunk, fee)),
                later_payments: chunk.to_vec(),
            },
        });
        outputs.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transaction_count_includes_every_level_of_splits() {
        for (payment_count, expected) in [(1, 1), (15, 1), (16, 3), (225, 16), (226, 18)] {
            assert_eq!(count_transactions(payment_count), expected);
        }
    }
}
