//! Two copies run one payroll in a seeded order of kills, refunds, marks, edits and restores. After
//! each step, their lookups and unpaid lists must agree with what the workers hold.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use shardnote_wallet::{Outcome, PartSelector, Wage, WageOrigin, Wallet};

use super::identity::{ID, build_delay_options, expire_anchors, interrupt_payroll};
use crate::{harness::*, simulated_host::Device};

const SEED_COUNT: u64 = 3;
const STEP_COUNT: usize = 12;
/// Needs two lanes. The amounts are 1 to this number, so each identifies its worker.
const WAGE_COUNT: u64 = 18;

struct Model {
    harness: Harness,
    rng: StdRng,
    workers: Wallet,
    copies: [Device; 2],
    wages: Vec<Wage>,
    /// The wages that were paid in cash, and marked.
    cash_amounts: Vec<u64>,
    /// It includes a refunded wage whose row is removed.
    wage_count: u64,
}

impl Model {
    async fn run_step(&mut self, step_index: usize) {
        let copy_index = self.rng.random_range(..self.copies.len());
        let (harness, device) = (&self.harness, &self.copies[copy_index]);
        let unpaid_wages = device.run_to_end(harness, device.wallet.list_unpaid_wages());
        let unpaid_wage = unpaid_wages.await.unwrap().pop();
        // A shard that is this far behind gets its wages refunded.
        if self.rng.random_bool(0.5) {
            harness.cut_off_shard(1);
            harness.lock_chains().advance_epochs(12);
        }
        match (self.rng.random_range(0..6), unpaid_wage) {
            (0, _) => {
                self.copies[copy_index] =
                    Device::restore(harness, &format!("restored-{step_index}")).await;
            }
            (1, Some(wage)) => {
                let (id, options) = (ID.parse().unwrap(), build_delay_options());
                let selector = PartSelector::PartIndex(wage.part_index);
                let mark = device.wallet.mark_wage_paid(&id, selector, &options);
                device.run_to_end(harness, mark).await.unwrap();
                self.cash_amounts.push(wage.amount.0);
            }
            (2, Some(wage)) => {
                let row = self
                    .wages
                    .iter_mut()
                    .find(|row| row.amount == wage.amount.0);
                let row = row.unwrap();
                row.payee = self.workers.generate_address().into();
                row.identity.origin = WageOrigin::Corrects(wage.part_index);
                self.run_payroll(copy_index).await;
            }
            _ => {
                self.wages.shuffle(&mut self.rng);
                let (count, saves_last) = (self.rng.random_range(1..3), self.rng.random());
                interrupt_payroll(harness, device, &self.wages, count, saves_last).await;
            }
        }
        self.harness.lock_chains().advance_epochs(2);
        self.harness.lock_chains().cut_off_chains.clear();
        expire_anchors(&self.harness);
    }

    /// Runs a file with one more worker and without the row of a refunded wage, and then puts that
    /// row back. Tells whether there was such a wage.
    async fn replace_row(&mut self) -> bool {
        let copy_index = self.rng.random_range(..self.copies.len());
        let list_unpaid_wages = async |device: &Device| {
            let wages = device.run_to_end(&self.harness, device.wallet.list_unpaid_wages());
            wages.await.unwrap()
        };
        let removed_wage = list_unpaid_wages(&self.copies[copy_index]).await.pop();
        let is_removed =
            |row: &mut Wage| removed_wage.iter().any(|wage| wage.amount.0 == row.amount);
        let removed_rows: Vec<_> = self.wages.extract_if(.., is_removed).collect();
        self.wage_count += 1;
        let mut new_row = build_wages(&self.workers, [self.wage_count]).remove(0);
        new_row.line_number = self.wage_count;
        self.wages.push(new_row);
        // `--keep-refunded` applies to every row without a correction.
        for row in &mut self.wages {
            if row.identity.origin == WageOrigin::Unknown {
                row.identity.origin = WageOrigin::New;
            }
        }
        self.run_payroll(copy_index).await;
        expire_anchors(&self.harness);
        assert_eq!(self.check_copies().await, removed_wage.is_none());
        for device in &self.copies {
            assert_eq!(list_unpaid_wages(device).await, removed_wage.as_slice());
        }
        self.wages.extend(removed_rows);
        removed_wage.is_some()
    }

    async fn run_payroll(&self, copy_index: usize) {
        let device = &self.copies[copy_index];
        interrupt_payroll(&self.harness, device, &self.wages, usize::MAX, false).await;
    }

    /// Checks both copies, and tells whether every worker has the wage.
    async fn check_copies(&self) -> bool {
        self.workers.sync().await.unwrap();
        let payments = self.workers.list_payments().await.unwrap();
        let mut amounts = self.cash_amounts.clone();
        amounts.extend(
            payments
                .iter()
                .map(|payment| payment.amount)
                .filter(|&amount| amount > 0),
        );
        let paid_amounts: BTreeSet<_> = amounts.iter().copied().collect();
        assert_eq!(paid_amounts.len(), amounts.len(), "a wage was paid twice");
        let is_complete = paid_amounts.into_iter().eq(1..=self.wage_count);
        for device in &self.copies {
            let wallet = &device.wallet;
            let read_answers = async {
                wallet.sync().await.unwrap();
                let lookup = wallet.read_payment(&ID.parse().unwrap()).await;
                (lookup, wallet.list_unpaid_wages().await.unwrap())
            };
            let (lookup, unpaid_wages) = device.run_to_end(&self.harness, read_answers).await;
            assert!(
                !unpaid_wages
                    .iter()
                    .any(|wage| amounts.contains(&wage.amount.0))
            );
            match lookup {
                Ok((state, _)) if is_complete => assert_eq!(state.outcome(), Outcome::Paid),
                Ok((state, _)) => assert_eq!(state.outcome(), Outcome::Unpaid),
                Err(error) => assert!(error.code() == "unknown_payment" && amounts.is_empty()),
            }
        }
        is_complete
    }
}

/// Calls [`Model::replace_row`] after each of `edit_step_indexes`, and returns how often it removed a row.
async fn check_seeds(edit_step_indexes: &[usize]) -> usize {
    let mut removed_row_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let harness = Harness::start().await;
        harness.create_founder(10_000).await;
        let (workers, _) = harness.create_wallet("workers", 1).await;
        let mut model = Model {
            rng: StdRng::seed_from_u64(seed),
            copies: [
                Device::restore(&harness, "laptop").await,
                Device::restore(&harness, "desktop").await,
            ],
            wages: build_wages(&workers, 1..=WAGE_COUNT),
            cash_amounts: Vec::new(),
            wage_count: WAGE_COUNT,
            workers,
            harness,
        };
        for step_index in 0..STEP_COUNT {
            model.run_step(step_index).await;
            model.check_copies().await;
            if edit_step_indexes.contains(&step_index) {
                removed_row_count += usize::from(model.replace_row().await);
            }
        }
        model.run_payroll(0).await;
        expire_anchors(&model.harness);
        assert!(model.check_copies().await);
    }
    removed_row_count
}

#[tokio::test]
async fn lookups_agree_with_what_the_workers_hold() {
    check_seeds(&[]).await;
}

#[tokio::test]
async fn lookups_agree_after_added_and_removed_rows() {
    assert!(check_seeds(&[2, 5, 8]).await > 0, "no seed removed a row");
}
