//! Rules LOCK-1 to LOCK-5. Copies of one wallet run one payroll in a seeded order of steps, with
//! stale gateways, delayed transactions, restores, crashes, income, refunds and competing spends.
//! The payees' own wallet tells what was paid. `SHARDNOTE_SEED_COUNT` sets the number of seeds.

use std::{collections::HashMap, ops::Range, task::Poll, time::Duration};

use futures::{FutureExt, future::LocalBoxFuture, poll};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_protocol::{
    builder::{PlannedOutput, TransactionPlan},
    keys::{Mnemonic, SpendingKey},
    text::Memo,
    transaction::Transaction,
};
use shardnote_wallet::{
    ErrorKind, Operation, PaymentKind, PaymentOptions, PaymentRequest, Wage, WalletError,
};
use shardnote_wallet_core::payment::derive_own_payments;

use crate::{
    harness::*,
    simulated_host::{Device, EMPTY_PROOF},
};

const ID: &str = "january";
const DEFAULT_SEED_COUNT: u64 = 4;
const FAULTY_STEP_COUNT: usize = 1000;
const MAX_STEP_COUNT: usize = 50_000;
/// A wallet polls every 5 of its steps.
const STEP_DURATION: Duration = Duration::from_secs(6);

/// The payee's index and the amount of each row.
type File = Vec<(u64, u64)>;

struct PayrollCopy {
    device: Device,
    wages: Vec<Wage>,
    /// The running command, which tells whether no wage is due.
    command: Option<LocalBoxFuture<'static, Result<bool, WalletError>>>,
    /// The copy takes no step before this one, like a laptop that sleeps.
    resume_step_index: usize,
}

struct Simulation {
    harness: Harness,
    rng: StdRng,
    files: Vec<Vec<Wage>>,
    copies: Vec<PayrollCopy>,
    /// Makes the income and the competing spends.
    other_device: Device,
    /// Each may be saved at any later time.
    delayed_transactions: Vec<Transaction>,
    /// While set, only splits are saved, so that all copies have their payouts in flight at once.
    are_payouts_held: bool,
}

fn build_file(payees: Range<u64>) -> File {
    payees.map(|index| (index, 100 + index)).collect()
}

fn build_options() -> PaymentOptions {
    PaymentOptions {
        allow_delay: true,
        timeout: Some(Duration::MAX),
        ..build_saved_options()
    }
}

fn is_refusal(error: &WalletError) -> bool {
    matches!(
        error,
        WalletError::PayrollChanged { .. } | WalletError::PaidWageMissing { .. }
    )
}

impl PayrollCopy {
    fn new(device: Device, wages: &[Wage]) -> Self {
        Self {
            device,
            wages: wages.into(),
            command: None,
            resume_step_index: 0,
        }
    }

    /// Runs one step of the payroll command, which starts again whenever it has ended.
    async fn run_step(&mut self) -> Poll<Result<bool, WalletError>> {
        self.device.host.lock_state().time += STEP_DURATION;
        let command = self.command.get_or_insert_with(|| {
            let (wallet, wages, options) = (
                self.device.wallet.clone(),
                self.wages.clone(),
                build_options(),
            );
            async move {
                let plan = wallet
                    .plan_payroll(ID.parse().ok(), wages, &options)
                    .await?;
                wallet.run_payroll(&plan, &options).await?;
                Ok(!wallet
                    .list_wage_results(&plan)
                    .await?
                    .iter()
                    .any(|result| result.is_due()))
            }
            .boxed_local()
        });
        let outcome = poll!(tokio::task::unconstrained(command));
        if outcome.is_ready() {
            self.command = None;
        }
        outcome
    }
}

impl Simulation {
    fn save_transaction(&mut self) {
        for copy in &self.copies {
            for transaction in copy
                .device
                .host
                .lock_state()
                .submitted_transactions
                .drain(..)
            {
                if !self.delayed_transactions.contains(&transaction) {
                    self.delayed_transactions.push(transaction);
                }
            }
        }
        if !self.delayed_transactions.is_empty() {
            let index = self.rng.random_range(..self.delayed_transactions.len());
            let payments = derive_own_payments(
                &self.other_device.context.account,
                &self.delayed_transactions[index].effects,
            );
            if self.are_payouts_held && payments[0].0.kind == PaymentKind::Private {
                return;
            }
            let mut chains = self.harness.lock_chains();
            chains
                .mempool
                .push(self.delayed_transactions.swap_remove(index));
            chains.save_mempool();
        }
    }

    async fn pay_from_other_device(&self, operation: Operation) {
        let (device, request) = (&self.other_device, PaymentRequest::new(operation));
        device
            .run_to_end(&self.harness, device.wallet.pay(&request, &build_options()))
            .await
            .unwrap();
    }

    /// Pays `wages` without a lock, as releases before rule LOCK-1 did.
    async fn pay_without_lock(&self, wages: &[Wage]) {
        let (device, key) = (
            &self.other_device,
            SpendingKey::from_seed(&self.harness.founder_mnemonic.to_seed()),
        );
        let outputs = wages
            .iter()
            .zip(1..)
            .map(|(wage, part_index)| PlannedOutput {
                part_index,
                ..wage.payee.plan_output(wage.amount)
            })
            .collect();
        device
            .run_to_end(&self.harness, device.wallet.sync())
            .await
            .unwrap();
        let plan = device.context.read_store(|store| {
            let cursor = store.read_cursor()?;
            Ok(TransactionPlan {
                inputs: vec![store.build_input(&cursor, store.list_free_notes()?[0].0)?],
                anchor_opening: cursor.header.unwrap().anchor_opening().unwrap(),
                payment_id: ID.parse().unwrap(),
                outputs,
                change_address: store.account.derive_default_address(),
                change_tag: None,
                clear_leg: None,
            })
        });
        let plan = device.run_to_end(&self.harness, plan).await.unwrap();
        let unproven = plan
            .build(device.wallet.genesis(), &key, &mut rand::rng())
            .unwrap();
        let mut chains = self.harness.lock_chains();
        chains.mempool.push(unproven.finish(EMPTY_PROOF));
        assert!(chains.save_mempool());
    }

    /// Refunds the saved wages that the root has not decided yet.
    fn refund_wages(&self) {
        self.harness.cut_off_shard(0);
        let mut chains = self.harness.lock_chains();
        chains.ledger.now_ms += chains.ledger.network.genesis.timing.refund_timeout_ms;
        chains.advance_epochs(1);
        chains.cut_off_chains.clear();
        chains.advance_epochs(1);
    }

    async fn inject_fault(&mut self, copy_index: usize, step_index: usize) {
        match self.rng.random_range(0..7) {
            0 => {
                self.save_transaction();
                let device =
                    Device::restore(&self.harness, &format!("restored-{step_index}")).await;
                self.copies[copy_index] = PayrollCopy::new(
                    device,
                    &self.files[self.rng.random_range(..self.files.len())],
                );
            }
            1 => self.copies[copy_index].command = None,
            2 => {
                self.copies[copy_index].resume_step_index =
                    step_index + self.rng.random_range(..300usize)
            }
            3 => {
                let amount = self.rng.random_range(1000..20_000);
                self.pay_from_other_device(Operation::Shield { amount })
                    .await;
            }
            4 => {
                self.pay_from_other_device(Operation::Unshield { amount: 1 })
                    .await
            }
            5 => self.refund_wages(),
            _ => {
                let mut chains = self.harness.lock_chains();
                chains.advance_epochs(1);
                chains.ledger.now_ms += chains.ledger.network.genesis.timing.anchor_window_ms;
                chains.advance_epochs(1);
            }
        }
    }

    async fn run_with_faults(&mut self) {
        // The rates differ among seeds, so that some have slow shards and others stale gateways.
        let [save_rate, update_rate] = [(); 2].map(|()| self.rng.random_range(0.01..0.2));
        let held_step_count = if self.rng.random_bool(0.5) {
            FAULTY_STEP_COUNT / 2
        } else {
            0
        };
        for step_index in 0..FAULTY_STEP_COUNT {
            self.are_payouts_held = step_index < held_step_count;
            let copy_index = self.rng.random_range(..self.copies.len());
            self.copies[copy_index]
                .device
                .host
                .lock_state()
                .proof_duration = STEP_DURATION * self.rng.random_range(0..40);
            if self.are_payouts_held || self.rng.random_bool(save_rate) {
                self.save_transaction();
            }
            if self.are_payouts_held || self.rng.random_bool(update_rate) {
                self.copies[copy_index].device.update_gateway(&self.harness);
            }
            if !self.are_payouts_held && self.rng.random_bool(0.015) {
                self.inject_fault(copy_index, step_index).await;
            }
            let copy = &mut self.copies[copy_index];
            if step_index >= copy.resume_step_index
                && let Poll::Ready(outcome) = copy.run_step().await
            {
                if let Err(error) = outcome {
                    assert!(
                        is_refusal(&error) || error.kind() == ErrorKind::Unavailable,
                        "{error}"
                    );
                }
                copy.resume_step_index = step_index + self.rng.random_range(..200usize);
            }
        }
    }

    /// Runs all copies at once until each has paid its file or refused it, and tells which refused.
    async fn run_to_end(&mut self) -> Vec<bool> {
        let mut refusals = vec![None; self.copies.len()];
        for copy in &mut self.copies {
            copy.device.host.lock_state().proof_duration =
                STEP_DURATION * self.rng.random_range(0..100);
            copy.command = None;
            copy.device.update_gateway(&self.harness);
        }
        for _ in 0..MAX_STEP_COUNT {
            let copy_index = self.rng.random_range(..self.copies.len());
            if self.rng.random_bool(0.1) {
                self.save_transaction();
                self.copies[copy_index].device.update_gateway(&self.harness);
            }
            if refusals[copy_index].is_none()
                && let Poll::Ready(outcome) = self.copies[copy_index].run_step().await
            {
                match &outcome {
                    Ok(is_complete) => assert!(is_complete),
                    Err(error) => assert!(is_refusal(error), "{error}"),
                }
                refusals[copy_index] = Some(outcome.is_err());
            }
            if let Some(refusals) = refusals.iter().copied().collect()
                && self.delayed_transactions.is_empty()
            {
                return refusals;
            }
        }
        panic!("the payrolls did not end within step_count={MAX_STEP_COUNT}");
    }
}

async fn check_seed(files: &[File], old_row_count: usize, seed: u64) {
    println!("seed={seed}");
    let (harness, mut rng) = (Harness::start().await, StdRng::seed_from_u64(seed));
    let mnemonic = Mnemonic::generate(&mut StdRng::seed_from_u64(rng.random()));
    let payees = harness.restore_wallet("payees", 1, &mnemonic).await;
    let derive_address = |index| {
        payees.viewing_key().derive_address(
            payees.shard(),
            payees.viewing_key().derive_diversifier(index),
        )
    };
    let build_wage = |(&(index, amount), line_number)| Wage {
        line_number,
        payee: derive_address(index).into(),
        amount,
        memo: Memo::default(),
    };
    let mut simulation = Simulation {
        other_device: Device::restore(&harness, "other").await,
        harness,
        rng,
        files: files
            .iter()
            .map(|file| file.iter().zip(1..).map(build_wage).collect())
            .collect(),
        copies: Vec::new(),
        delayed_transactions: Vec::new(),
        are_payouts_held: false,
    };
    simulation
        .pay_from_other_device(Operation::Shield { amount: 100_000 })
        .await;
    if old_row_count > 0 {
        simulation
            .pay_without_lock(&simulation.files[0][..old_row_count])
            .await;
        simulation.refund_wages();
        simulation
            .pay_without_lock(&simulation.files[0][..old_row_count / 2])
            .await;
    }
    for index in 0..files.len() {
        // Each copy starts with further income, so their first transactions select different notes.
        simulation
            .pay_from_other_device(Operation::Shield {
                amount: 30_000 - index as u64,
            })
            .await;
        let device = Device::restore(&simulation.harness, &format!("copy-{index}")).await;
        simulation
            .copies
            .push(PayrollCopy::new(device, &simulation.files[index]));
    }
    simulation.run_with_faults().await;
    let refusals = simulation.run_to_end().await;

    simulation.harness.lock_chains().advance_epochs(2);
    payees.sync().await.unwrap();
    let indexes: HashMap<_, _> = files
        .iter()
        .flatten()
        .map(|&(index, _)| (derive_address(index), index))
        .collect();
    let payments = payees.list_payments().await.unwrap();
    let mut paid_rows: File = payments
        .iter()
        .map(|payment| (indexes[payment.address().unwrap()], payment.amount))
        .collect();
    paid_rows.sort_unstable();
    for &index in indexes.values() {
        let count_rows = |file: &File| file.iter().filter(|row| row.0 == index).count();
        assert!(
            count_rows(&paid_rows) <= files.iter().map(count_rows).max().unwrap(),
            "payee_index={index} was paid twice"
        );
    }
    let (device, id) = (&simulation.other_device, ID.parse().unwrap());
    let newest = device.run_to_end(&simulation.harness, async {
        device.wallet.sync().await.unwrap();
        device.wallet.read_payroll_revision(&id).await.unwrap()
    });
    let newest = newest.await.unwrap();
    for (file, is_refused) in files
        .iter()
        .zip(simulation.files.iter())
        .flat_map(|(file, wages)| {
            let copies = simulation.copies.iter().zip(&refusals);
            copies
                .filter(move |(copy, _)| copy.wages == *wages)
                .map(move |(_, &is_refused)| (file, is_refused))
        })
    {
        let total: u64 = file.iter().map(|row| row.1).sum();
        if is_refused {
            assert!(
                total != newest.total.unwrap().0 || !is_subset(&paid_rows, file),
                "the file of the newest revision was refused"
            );
        } else {
            assert!(
                is_subset(file, &paid_rows),
                "a completed payroll left a wage unpaid"
            );
        }
    }
    // Rule LOCK-6: an amendment completes any file that has every paid wage.
    let mut candidates = files.iter().zip(&simulation.files);
    let (_, wages) = (candidates.find(|(file, _)| is_subset(&paid_rows, file)))
        .expect("the paid wages are those of no single file");
    let amendment = async {
        let options = PaymentOptions {
            amends_revision: Some(newest.revision),
            ..build_options()
        };
        let plan = (device.wallet).plan_payroll(Some(id.clone()), wages.clone(), &options);
        device.wallet.run_payroll(&plan.await?, &options).await
    };
    let result = device.run_to_end(&simulation.harness, amendment).await;
    result.unwrap();
    simulation.harness.lock_chains().advance_epochs(2);
    let total = wages.iter().map(|wage| wage.amount).sum::<u64>();
    assert_eq!(fetch_private_balance(&payees).await, total);
}

/// Compares multisets.
fn is_subset(left: &File, right: &File) -> bool {
    let count_rows = |file: &File, row| file.iter().filter(|other| *other == row).count();
    left.iter()
        .all(|row| count_rows(left, row) <= count_rows(right, row))
}

async fn check_scenario(files: &[File], old_row_count: usize) {
    let seed_count = std::env::var("SHARDNOTE_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let row_count: usize = files.iter().map(Vec::len).sum();
        check_seed(files, old_row_count, seed * 1000 + row_count as u64).await;
    }
}

#[tokio::test]
async fn three_copies_pay_one_wage_once() {
    check_scenario(&[vec![(0, 100)], vec![(0, 100)], vec![(0, 200)]], 0).await;
}

#[tokio::test]
async fn reordered_file_pays_once() {
    check_scenario(
        &[
            build_file(0..35),
            build_file(0..35).into_iter().rev().collect(),
        ],
        0,
    )
    .await;
}

#[tokio::test]
async fn added_rows_pay_once() {
    check_scenario(&[build_file(0..31), build_file(0..48)], 0).await;
}

#[tokio::test]
async fn corrected_amounts_pay_once() {
    let corrected = build_file(0..32)
        .into_iter()
        .map(|(index, amount)| (index, amount + 1));
    check_scenario(&[build_file(0..32), corrected.collect()], 0).await;
}

#[tokio::test]
async fn equal_rows_pay_as_often_as_listed() {
    check_scenario(
        &[
            build_file(0..14),
            [build_file(0..14), build_file(0..6)].concat(),
        ],
        0,
    )
    .await;
}

#[tokio::test]
async fn lane_of_several_payouts_pays_once() {
    let build_lane = |row_count| (0..row_count).map(|index| (0, 100 + index)).collect();
    check_scenario(&[build_lane(40), build_lane(50)], 0).await;
}

#[tokio::test]
async fn payroll_begun_without_locks_pays_once() {
    check_scenario(&[build_file(0..36), build_file(0..41)], 10).await;
}

/// Rule LOCK-3. A payout that waited in the queue must not take the lane's newer sequence.
#[tokio::test]
async fn queued_payouts_are_planned_again_after_other_copy_has_paid() {
    let harness = Harness::start().await;
    harness.create_founder(10_000).await;
    let (workers, _) = harness.create_wallet("workers", 0).await;
    let (wages, options) = (build_wages(&workers, 1..=90), build_options());
    let pay_wages = async |device: &Device, wages: &[Wage]| {
        let plan = device
            .wallet
            .plan_payroll(ID.parse().ok(), wages.into(), &options)
            .await?;
        device.wallet.run_payroll(&plan, &options).await
    };
    let (slow, fast) = (
        Device::restore(&harness, "slow").await,
        Device::restore(&harness, "fast").await,
    );
    let proof_duration = slow.context.get_epoch_duration(100);
    slow.host.lock_state().proof_duration = proof_duration;
    let run_fast_copy = async {
        // By then the opening is saved, and two of five payouts are being proved.
        slow.context.clock.sleep(proof_duration * 3 / 2).await;
        assert_eq!(harness.count_transactions(0), 2);
        fast.run_to_end(&harness, pay_wages(&fast, &wages))
            .await
            .unwrap();
    };
    let runs = futures::future::join(pay_wages(&slow, &wages[..75]), run_fast_copy);
    let error = slow.run_to_end(&harness, runs).await.0.unwrap_err();
    assert!(is_refusal(&error), "{error}");
    assert_eq!(fetch_private_balance(&workers).await, (1..=90).sum::<u64>());
}
