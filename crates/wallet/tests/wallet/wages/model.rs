//! Two copies run one payroll in a seeded order of kills, late transactions, refunds, marks, appends,
//! amendments, old files, restores and a cancellation. After each step, their answers must agree with
//! each other and with what the workers hold.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use shardnote_protocol::{keys::Mnemonic, text::Memo, transaction::Transaction};
use shardnote_wallet::{
    Operation, Outcome, PartSelector, PaymentRequest, PaymentState, PaymentStatus, UnpaidWage,
    Wage, Wallet, WalletError,
};

use super::identity::{
    ID, build_untimed_options, expire_anchors, interrupt_call, run_file, save_transactions,
};
use crate::{harness::*, simulated_host::Device};

const STEP_COUNT: usize = 14;
/// Needs three lanes. Each wage has its own amount, which identifies its worker.
const WAGE_COUNT: u64 = 33;

struct Model {
    harness: Harness,
    rng: StdRng,
    workers: Wallet,
    copies: [Device; 2],
    /// The wages of each saved revision, oldest first, or the first file until one is saved.
    files: Vec<Vec<Wage>>,
    saved_revision: u32,
    next_amount: u64,
    /// The wages that were paid in cash, and marked.
    cash_amounts: Vec<u64>,
    /// What the workers held when a copy first said `cancelled`.
    final_amounts: Option<BTreeSet<u64>>,
    /// The last transaction of the previous step's killed call. It may be saved in this step.
    late_transactions: Vec<Transaction>,
    /// The kinds of steps and the answers that have occurred.
    events: BTreeSet<String>,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let harness = Harness::start().await;
        let founder = harness.create_founder(100_000).await;
        // Amendments and barriers spend this note, so a payout in flight keeps its own.
        let shield = PaymentRequest::new(Operation::Shield { amount: 20 });
        pay_and_settle(&founder, &shield).await;
        let mut rng = StdRng::seed_from_u64(seed);
        let mnemonic = Mnemonic::generate(&mut StdRng::seed_from_u64(rng.random()));
        let workers = harness.restore_wallet("workers", 1, &mnemonic).await;
        let mut model = Self {
            rng,
            copies: [
                Device::restore(&harness, "laptop").await,
                Device::restore(&harness, "desktop").await,
            ],
            files: Vec::new(),
            saved_revision: 0,
            next_amount: WAGE_COUNT + 1,
            cash_amounts: Vec::new(),
            final_amounts: None,
            late_transactions: Vec::new(),
            events: BTreeSet::new(),
            workers,
            harness,
        };
        let wages = (1..=WAGE_COUNT).map(|amount| model.build_wage(amount));
        model.files = vec![wages.collect()];
        model
    }

    /// The address, and so the lane, derives from the seed.
    fn build_wage(&mut self, amount: u64) -> Wage {
        let (key, diversifier) = (self.workers.viewing_key(), self.rng.random::<u32>().into());
        let address = key.derive_address(self.workers.shard(), key.derive_diversifier(diversifier));
        Wage {
            line_number: amount,
            payee: address.into(),
            amount,
            memo: Memo::default(),
        }
    }

    fn record_event(&mut self, name: impl ToString) {
        println!("event={}", name.to_string());
        self.events.insert(name.to_string());
    }

    fn get_newest_file(&self) -> Vec<Wage> {
        self.files.last().unwrap().clone()
    }

    async fn run_step(&mut self, step_index: usize, may_cancel: bool) {
        let copy_index = self.rng.random_range(..self.copies.len());
        // A shard that is this far behind gets its wages refunded.
        if self.rng.random_bool(0.3) {
            self.harness.cut_off_shard(1);
            self.harness.lock_chains().advance_epochs(12);
        }
        let mut wages = self.get_newest_file();
        let device = &self.copies[copy_index];
        let unpaid_wages = device.run_to_end(&self.harness, device.wallet.list_unpaid_wages());
        let unpaid_wage = unpaid_wages.await.unwrap().pop();
        match self.rng.random_range(0..10) {
            _ if self.saved_revision == 0 => self.run_payroll(copy_index, wages, None).await,
            0 => {
                let name = format!("restored-{step_index}");
                self.copies[copy_index] = Device::restore(&self.harness, &name).await;
            }
            1 | 8 if let Some(wage) = unpaid_wage => self.mark_wage(copy_index, wage).await,
            2 => {
                self.add_rows(&mut wages);
                self.run_payroll(copy_index, wages, None).await;
            }
            3 | 4 => {
                let mut wages = self.edit_unpaid_rows().await;
                if wages.len() <= self.list_paid_wages().await.len() || self.rng.random() {
                    self.add_rows(&mut wages);
                }
                (self.run_payroll(copy_index, wages, Some(self.saved_revision))).await;
            }
            5 | 6 if self.files.len() > 1 => self.run_old_file(copy_index).await,
            7 | 9 if may_cancel => self.cancel_payroll(copy_index, 1).await,
            _ => {
                wages.shuffle(&mut self.rng);
                self.run_payroll(copy_index, wages, None).await;
            }
        }
        self.harness.lock_chains().advance_epochs(2);
        self.harness.lock_chains().cut_off_chains.clear();
        self.harness.lock_chains().advance_epochs(3);
    }

    fn add_rows(&mut self, wages: &mut Vec<Wage>) {
        for _ in 0..self.rng.random_range(1..8) {
            wages.push(self.build_wage(self.next_amount));
            self.next_amount += 1;
        }
    }

    /// Returns the wages that the workers hold or that were marked, as the files have them.
    async fn list_paid_wages(&self) -> Vec<Wage> {
        let (id, device) = (ID.parse().unwrap(), &self.copies[0]);
        let parts = device.run_to_end(&self.harness, async {
            device.wallet.sync().await.unwrap();
            device.wallet.list_payment_parts(&id).await.unwrap()
        });
        let mut parts = parts.await;
        parts.retain(|part| {
            part.height.is_some() && (part.status.is_live() || part.is_paid_otherwise())
        });
        let wages = parts.iter().map(|part| {
            let mut wages = self.files.iter().flatten();
            wages.find(|wage| Some(&wage.payee.address) == part.address())
        });
        wages.map(|wage| wage.unwrap().clone()).collect()
    }

    /// Returns a file with every paid wage, in which unpaid rows are removed or have a new address.
    async fn edit_unpaid_rows(&mut self) -> Vec<Wage> {
        let mut wages = self.list_paid_wages().await;
        let paid_amounts: BTreeSet<_> = wages.iter().map(|wage| wage.amount).collect();
        for mut wage in self.get_newest_file() {
            match self.rng.random_range(0..8) {
                _ if paid_amounts.contains(&wage.amount) => continue,
                0 => continue,
                1 | 2 => wage = self.build_wage(wage.amount),
                _ => {}
            }
            wages.push(wage);
        }
        wages
    }

    /// Saves the previous call's late transaction, and keeps, saves or drops `transactions`.
    fn schedule_transactions(&mut self, transactions: Vec<Transaction>, may_be_late: bool) {
        let late_transactions = std::mem::take(&mut self.late_transactions);
        if may_be_late && self.rng.random_bool(0.6) {
            self.late_transactions = transactions;
        } else {
            save_transactions(&self.harness, transactions);
        }
        save_transactions(&self.harness, late_transactions);
    }

    /// Runs `wages` until its first, second or third transaction, and records its revision.
    async fn run_payroll(&mut self, copy_index: usize, wages: Vec<Wage>, amends: Option<u32>) {
        let transaction_count = self.rng.random_range(1..4);
        let result = self.interrupt_run(copy_index, &wages, amends, transaction_count);
        match result.await {
            Some(Err(error)) => self.record_event(error.code()),
            _ => self.record_event(if amends.is_some() { "amendment" } else { "run" }),
        }
        let (id, device) = (ID.parse().unwrap(), &self.copies[copy_index]);
        let revision = device.run_to_end(&self.harness, async {
            device.wallet.sync().await.unwrap();
            device.wallet.read_payroll_revision(&id).await.unwrap()
        });
        let revision = revision.await.unwrap().revision;
        if revision > self.saved_revision {
            assert_eq!(revision, self.saved_revision + 1);
            let is_append = (self.get_newest_file().iter()).all(|wage| wages.contains(wage));
            assert!(is_append || amends.is_some(), "a wage is withdrawn");
            self.files.truncate(self.saved_revision as usize);
            self.files.push(wages);
            self.saved_revision = revision;
        }
    }

    async fn interrupt_run(
        &mut self,
        copy_index: usize,
        wages: &[Wage],
        amends_revision: Option<u32>,
        transaction_count: usize,
    ) -> Option<Result<(), WalletError>> {
        let device = &self.copies[copy_index];
        let run = run_file(&device.wallet, wages, amends_revision);
        let (result, last) = interrupt_call(&self.harness, device, run, transaction_count).await;
        // The first transaction can hold a revision, which the model records at once.
        self.schedule_transactions(last, transaction_count > 1);
        result
    }

    /// Repeats the command of an earlier revision, which must change nothing.
    async fn run_old_file(&mut self, copy_index: usize) {
        let index = self.rng.random_range(..self.files.len() - 1);
        let (wages, newest_wages) = (self.files[index].clone(), self.get_newest_file());
        if wages.len() == newest_wages.len() && wages.iter().all(|wage| newest_wages.contains(wage))
        {
            return;
        }
        let amends_revision = (index > 0).then_some(index as u32);
        let result = self.interrupt_run(copy_index, &wages, amends_revision, usize::MAX);
        let code = result
            .await
            .unwrap()
            .expect_err("an old file has run")
            .code();
        let cancelled_code = WalletError::PaymentCancelled.code();
        assert!(["payroll_changed", "paid_wage_missing", cancelled_code].contains(&code));
        self.record_event("old file");
    }

    async fn mark_wage(&mut self, copy_index: usize, wage: UnpaidWage) {
        let (harness, device) = (&self.harness, &self.copies[copy_index]);
        let (id, options) = (ID.parse().unwrap(), build_untimed_options());
        let selector = PartSelector::PartIndex(wage.part_index);
        let mark = device.wallet.mark_wage_paid(&id, selector, &options);
        let (result, _) = interrupt_call(harness, device, mark, usize::MAX).await;
        match result.unwrap() {
            Ok(marked) => {
                let is_owed = |wage: &Wage| Some(&wage.payee.address) == marked.address();
                assert!(self.get_newest_file().iter().any(is_owed));
                self.cash_amounts.push(marked.amount);
                self.record_event("mark");
            }
            Err(error) => {
                let codes = ["payroll_changed", "paid_wage_missing", "no_unpaid_wage"];
                assert!(codes.contains(&error.code()), "{error}");
            }
        }
    }

    async fn cancel_payroll(&mut self, copy_index: usize, transaction_count: usize) {
        let (id, options) = (ID.parse().unwrap(), build_untimed_options());
        let device = &self.copies[copy_index];
        let call = device.wallet.cancel_payment(&id, &options);
        let (result, last) = interrupt_call(&self.harness, device, call, transaction_count).await;
        if let Some(Err(error)) = result {
            assert!(matches!(error, WalletError::AlreadyPaid { .. }), "{error}");
        }
        self.schedule_transactions(last, false);
    }

    /// Checks both copies, and returns the state that copies without a pending transaction compute.
    async fn check_copies(&mut self) -> Option<PaymentState> {
        self.workers.sync().await.unwrap();
        let payments = self.workers.list_payments().await.unwrap();
        let mut amounts = self.cash_amounts.clone();
        amounts.extend((payments.iter().map(|payment| payment.amount)).filter(|&value| value > 0));
        let paid_amounts: BTreeSet<_> = amounts.iter().copied().collect();
        assert_eq!(paid_amounts.len(), amounts.len(), "a wage was paid twice");
        if let Some(final_amounts) = &self.final_amounts {
            assert_eq!(*final_amounts, paid_amounts, "a cancelled payroll has paid");
        }
        let (wages, paid_wages) = (self.get_newest_file(), self.list_paid_wages().await);
        let is_complete = (wages.iter().map(|wage| wage.amount)).collect::<BTreeSet<_>>()
            == paid_amounts
            && paid_wages.iter().all(|wage| wages.contains(wage));
        let mut states = Vec::new();
        for device in &self.copies {
            let (wallet, id) = (&device.wallet, ID.parse().unwrap());
            let read_answers = async {
                wallet.sync().await.unwrap();
                let (state, _) = wallet.read_payment(&id).await.unwrap();
                (state, wallet.list_unpaid_wages().await.unwrap())
            };
            let (answers, _) = interrupt_call(&self.harness, device, read_answers, 1).await;
            // A sync that submits the late transaction again gives no answer.
            let Some((state, unpaid_wages)) = answers else {
                continue;
            };
            match state.outcome() {
                Outcome::Paid => assert!(is_complete && unpaid_wages.is_empty()),
                Outcome::Unpaid => assert!(!is_complete),
                Outcome::Wait => {}
            }
            if state != PaymentState::Stored(PaymentStatus::Pending) {
                states.push(state);
            }
        }
        assert!(states.iter().all(|state| *state == states[0]), "{states:?}");
        let state = states.pop()?;
        if state == PaymentState::Cancelled {
            self.final_amounts = Some(paid_amounts);
        }
        self.record_event(state);
        Some(state)
    }

    /// Ends the payroll with one command of a restored copy.
    async fn complete_payroll(&mut self, cancels: bool) -> PaymentState {
        self.schedule_transactions(Vec::new(), false);
        expire_anchors(&self.harness);
        self.copies[0] = Device::restore(&self.harness, "last").await;
        if cancels {
            self.cancel_payroll(0, usize::MAX).await;
        } else {
            let wages = self.edit_unpaid_rows().await;
            let result = self.interrupt_run(0, &wages, Some(self.saved_revision), usize::MAX);
            result.await.unwrap().unwrap();
            self.files.push(wages);
        }
        expire_anchors(&self.harness);
        self.check_copies().await.unwrap()
    }
}

/// Asserts that each of `expected_events` occurs with some seed. `SHARDNOTE_SEED_COUNT` adds seeds.
async fn check_seeds(seeds: std::ops::Range<u64>, cancels: bool, expected_events: &[&str]) {
    let mut events = BTreeSet::new();
    let extra_count = std::env::var("SHARDNOTE_SEED_COUNT").map_or(0, |text| text.parse().unwrap());
    for seed in seeds.chain((100..).take(extra_count)) {
        println!("seed={seed}");
        let mut model = Model::start(seed).await;
        for step_index in 0..STEP_COUNT {
            (model.run_step(step_index, cancels && step_index > STEP_COUNT / 3)).await;
            model.check_copies().await;
        }
        let state = model.complete_payroll(cancels).await;
        assert!(
            state.outcome() == Outcome::Paid || (cancels && state == PaymentState::Cancelled),
            "{state}"
        );
        events.extend(model.events);
    }
    for event in expected_events {
        assert!(
            events.contains(*event),
            "no seed has event={event}: {events:?}"
        );
    }
}

#[tokio::test]
async fn answers_agree_with_what_the_workers_hold_through_amendments() {
    let events = ["amendment", "old file", "mark", "incomplete", "settled"];
    check_seeds(0..4, false, &events).await;
}

#[tokio::test]
async fn answers_agree_with_what_the_workers_hold_through_cancellations() {
    check_seeds(4..7, true, &["amendment", "cancelled"]).await;
}
