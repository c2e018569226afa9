//! A wage keeps its identity through refunds, failures, marks and edits, and the lookup of a payroll
//! agrees with what its workers hold.

use std::{pin::pin, task::Poll, time::Duration};

use futures::poll;
use shardnote_protocol::{request::RequestKind, transaction::Transaction};
use shardnote_wallet::{
    Operation, PartSelector, PaymentOptions, PaymentRequest, Wage, Wallet, WalletError,
};

use crate::{
    harness::*,
    payroll::{amend_wages, assert_refusal, pay_wages, plan_wages},
    simulated_host::Device,
    wages::fetch_unpaid_amounts,
};

pub const ID: &str = "may";

/// A payroll whose wages are all refunded. Their shard is still cut off.
pub struct RefundedPayroll {
    pub harness: Harness,
    pub employer: Wallet,
    pub workers: Wallet,
    pub wages: Vec<Wage>,
}

pub fn build_delay_options() -> PaymentOptions {
    PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    }
}

pub async fn fetch_state(wallet: &shardnote_wallet_core::Wallet) -> String {
    wallet.sync().await.unwrap();
    let (state, _) = wallet.read_payment(&ID.parse().unwrap()).await.unwrap();
    format!("{state} {}", state.outcome())
}

pub async fn restore_employer(harness: &Harness, name: &str) -> Wallet {
    (harness.restore_wallet(name, 0, &harness.founder_mnemonic)).await
}

pub fn expire_anchors(harness: &Harness) {
    let mut chains = harness.lock_chains();
    chains.advance_epochs(1);
    chains.ledger.now_ms += chains.ledger.network.genesis.timing.anchor_window_ms;
    chains.advance_epochs(2);
}

/// Starts the payroll, and kills it once it has submitted `transaction_count` transactions,
/// unless it ends before. All but the last are saved, and the last too if `saves_last`.
pub async fn interrupt_payroll(
    harness: &Harness,
    device: &Device,
    wages: &[Wage],
    transaction_count: usize,
    saves_last: bool,
) {
    let run = run_file(&device.wallet, wages, None);
    let (result, last_transactions) = interrupt_call(harness, device, run, transaction_count).await;
    result.transpose().unwrap();
    if saves_last {
        save_transactions(harness, last_transactions);
    }
}

pub fn build_untimed_options() -> PaymentOptions {
    PaymentOptions {
        allow_delay: true,
        timeout: Some(Duration::MAX),
        ..build_saved_options()
    }
}

/// Plans and runs `wages` under [`ID`].
pub async fn run_file(
    wallet: &shardnote_wallet_core::Wallet,
    wages: &[Wage],
    amends_revision: Option<u32>,
) -> Result<(), WalletError> {
    let options = PaymentOptions {
        amends_revision,
        ..build_untimed_options()
    };
    let plan = wallet.plan_payroll(ID.parse().ok(), wages.into(), &options);
    wallet.run_payroll(&plan.await?, &options).await
}

pub fn save_transactions(harness: &Harness, transactions: Vec<Transaction>) {
    for transaction in transactions {
        let mut chains = harness.lock_chains();
        chains.mempool.push(transaction);
        chains.save_mempool();
    }
}

/// Drops `call` once it has submitted `transaction_count` transactions, and saves the earlier ones.
/// Returns its result if it ends before, and else the last transaction, which is not saved.
pub async fn interrupt_call<T>(
    harness: &Harness,
    device: &Device,
    call: impl Future<Output = T>,
    transaction_count: usize,
) -> (Option<T>, Vec<Transaction>) {
    const MAX_STEP_COUNT: usize = 100_000;
    const STEPS_PER_EPOCH: usize = 1_500;
    let (mut call, mut transactions) = (pin!(tokio::task::unconstrained(call)), Vec::new());
    for step_index in 1..MAX_STEP_COUNT {
        // The wallet submits the pending transactions of a killed call again in each epoch.
        if step_index % STEPS_PER_EPOCH == 0 {
            harness.lock_chains().advance_epochs(1);
        }
        device.update_gateway(harness);
        if let Poll::Ready(result) = poll!(&mut call) {
            return (Some(result), Vec::new());
        }
        device.host.lock_state().time += Duration::from_secs(1);
        let submitted = std::mem::take(&mut device.host.lock_state().submitted_transactions);
        for transaction in submitted {
            if transactions.contains(&transaction) {
                continue;
            }
            transactions.push(transaction.clone());
            if transactions.len() == transaction_count {
                return (None, vec![transaction]);
            }
            save_transactions(harness, vec![transaction]);
        }
    }
    panic!("the call did not end within step_count={MAX_STEP_COUNT}");
}

impl RefundedPayroll {
    async fn start(id: Option<&str>, build: impl FnOnce(&Wallet) -> Vec<Wage>) -> Self {
        let harness = Harness::start().await;
        let employer = harness.create_founder(1000).await;
        let (workers, _) = harness.create_wallet("workers", 1).await;
        let (wages, options) = (build(&workers), build_delay_options());
        harness.cut_off_shard(1);
        harness.lock_chains().advance_epochs(12);
        let id = id.map(|id| id.parse().unwrap());
        let plan = employer.plan_payroll(id, wages.clone(), &options).await;
        employer
            .run_payroll(&plan.unwrap(), &options)
            .await
            .unwrap();
        assert_eq!(fetch_unpaid_amounts(&employer).await.len(), wages.len());
        Self {
            harness,
            employer,
            workers,
            wages,
        }
    }

    pub async fn from_amounts(amounts: &[u64]) -> Self {
        Self::start(Some(ID), |workers| build_wages(workers, amounts.to_vec())).await
    }

    pub fn resume_shard(&self) {
        let mut chains = self.harness.lock_chains();
        chains.cut_off_chains.clear();
        chains.advance_epochs(2);
    }

    /// Returns the amount of the marked wage, or the error code.
    pub async fn mark_line(&self, line_number: u64) -> Result<u64, &'static str> {
        let (id, options) = (ID.parse().unwrap(), build_delay_options());
        let selector = PartSelector::Line(line_number);
        let mark = self.employer.mark_wage_paid(&id, selector, &options).await;
        self.harness.lock_chains().advance_epochs(2);
        mark.map(|wage| wage.amount).map_err(|error| error.code())
    }

    pub async fn fetch_refusal_code(
        &self,
        id: Option<&str>,
        wages: &[Wage],
    ) -> Option<&'static str> {
        let plan = plan_wages(&self.employer, id, wages).await;
        plan.err().map(|error| error.code())
    }
}

/// Rule LOCK-6. The first transaction opens the lanes, and the second pays one of them.
#[tokio::test]
async fn interrupted_payroll_is_not_paid_in_any_copy() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let (device, wages) = (
        Device::restore(&harness, "laptop").await,
        build_wages(&workers, 1..=30),
    );
    interrupt_payroll(&harness, &device, &wages, 2, true).await;
    harness.lock_chains().advance_epochs(2);
    let restored = restore_employer(&harness, "restored").await;
    assert_eq!(fetch_state(&restored).await, "incomplete wait");
    expire_anchors(&harness);
    assert_eq!(fetch_state(&restored).await, "incomplete wait");
    let state = device
        .run_to_end(&harness, fetch_state(&device.wallet))
        .await;
    assert_eq!(state, "incomplete wait");

    assert_eq!(pay_wages(&restored, Some(ID), &wages).await, 15);
    let state = device
        .run_to_end(&harness, fetch_state(&device.wallet))
        .await;
    assert_eq!(state, "settled paid");
    for wallet in [restored, restore_employer(&harness, "accountant").await] {
        assert_eq!(fetch_state(&wallet).await, "settled paid");
    }
}

/// The failed wages have the part indexes 1 and 2, and the repeated run needs only one of them.
#[tokio::test]
async fn superseded_failure_affects_no_status_or_disclosure() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let (device, wages) = (
        Device::restore(&harness, "laptop").await,
        build_wages(&workers, [10, 20]),
    );
    interrupt_payroll(&harness, &device, &wages, 1, false).await;
    expire_anchors(&harness);
    let employer = harness.open_wallet("laptop", &[&harness.gateway]).await;
    assert_eq!(fetch_state(&employer).await, "failed unpaid");
    pay_wages(&employer, Some(ID), &wages[..1]).await;
    assert_eq!(fetch_state(&employer).await, "settled paid");
    assert_eq!(
        employer
            .list_payment_parts(&ID.parse().unwrap())
            .await
            .unwrap()
            .len(),
        1
    );
    let disclosure = employer.disclose_part(ID.parse().unwrap(), PartSelector::Only);
    assert_eq!(disclosure.await.unwrap().1.amount, 10);
}

/// Lane 1 is saved, so the failed wages of lane 0 are paid under new part indexes.
#[tokio::test]
async fn wages_that_failed_once_are_disclosable() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let (device, wages) = (
        Device::restore(&harness, "laptop").await,
        build_wages(&workers, 1..=30),
    );
    interrupt_payroll(&harness, &device, &wages, 3, false).await;
    expire_anchors(&harness);
    let employer = harness.open_wallet("laptop", &[&harness.gateway]).await;
    assert_eq!(pay_wages(&employer, Some(ID), &wages).await, 15);
    assert_eq!(fetch_state(&employer).await, "settled paid");
    for wage in wages {
        for selector in [
            PartSelector::Line(wage.line_number),
            PartSelector::Payee(wage.payee.address),
        ] {
            let disclosure = employer.disclose_part(ID.parse().unwrap(), selector);
            assert_eq!(disclosure.await.unwrap().1.amount, wage.amount);
        }
    }
}

#[tokio::test]
async fn line_of_a_refused_file_marks_no_other_wage() {
    let payroll = RefundedPayroll::from_amounts(&[10, 20]).await;
    payroll.resume_shard();
    let request = build_request("urgent", payroll.wages[0].payee.address.clone(), 10);
    pay_and_settle(&payroll.employer, &request).await;
    let mut wages = [build_wages(&payroll.workers, [5]), payroll.wages.clone()].concat();
    (wages[1].line_number, wages[2].line_number) = (2, 3);
    assert_refusal(
        &payroll.employer,
        Some(ID),
        &wages,
        "line 2: this wage was refunded",
    )
    .await;
    assert_eq!(payroll.mark_line(2).await, Err("unknown_line"));
    assert_eq!(fetch_unpaid_amounts(&payroll.employer).await, [10, 20]);
}

#[tokio::test]
async fn repeated_mark_of_a_line_leaves_an_equal_wage_due() {
    let payroll = RefundedPayroll::start(Some(ID), |workers| {
        let mut wages = build_wages(workers, [10, 10]);
        wages[1].payee = wages[0].payee.clone();
        wages
    });
    let payroll = payroll.await;
    assert_eq!(payroll.mark_line(2).await, Ok(10));
    assert_eq!(payroll.mark_line(2).await, Err("no_unpaid_wage"));
    assert_eq!(fetch_unpaid_amounts(&payroll.employer).await, [10]);
}

#[tokio::test]
async fn mark_absorbs_no_other_wage_of_its_worker() {
    let payroll = RefundedPayroll::start(Some(ID), |workers| {
        let mut wages = build_wages(workers, [180, 20]);
        wages[1].payee = wages[0].payee.clone();
        wages
    });
    let payroll = payroll.await;
    assert_eq!(payroll.mark_line(1).await, Ok(180));
    payroll.resume_shard();
    let code = payroll.fetch_refusal_code(Some(ID), &payroll.wages[1..]);
    assert_eq!(code.await, Some("paid_wage_missing"));
    let plan = plan_wages(&payroll.employer, Some(ID), &payroll.wages).await;
    assert_eq!(plan.unwrap().due_total.0, 20);
}

#[tokio::test]
async fn refunded_mark_completes_its_payroll() {
    let payroll = RefundedPayroll::from_amounts(&[10]).await;
    assert_eq!(payroll.mark_line(1).await, Ok(10));
    assert_eq!(fetch_state(&payroll.employer).await, "settled paid");
    let restored = restore_employer(&payroll.harness, "restored").await;
    assert_eq!(fetch_state(&restored).await, "settled paid");
}

#[tokio::test]
async fn marked_wage_is_not_paid_to_another_address() {
    let payroll = RefundedPayroll::from_amounts(&[10]).await;
    assert_eq!(payroll.mark_line(1).await, Ok(10));
    payroll.resume_shard();
    let wages = build_wages(&payroll.workers, [10]);
    let code = payroll.fetch_refusal_code(Some(ID), &wages).await;
    assert_eq!(code, Some("paid_wage_missing"));
}

#[tokio::test]
async fn refunded_wage_is_not_paid_under_another_derived_id() {
    let payroll = RefundedPayroll::start(None, |workers| build_wages(workers, [10])).await;
    payroll.resume_shard();
    let wages = [payroll.wages.clone(), build_wages(&payroll.workers, [5])].concat();
    let code = payroll.fetch_refusal_code(None, &wages).await;
    assert_eq!(code, Some("ambiguous_payroll"));
}

#[tokio::test]
async fn later_payment_to_the_worker_stops_the_retry() {
    type BuildPayment = fn(&RefundedPayroll) -> PaymentRequest;
    let cases: [BuildPayment; 3] = [
        |payroll| build_request("advance", payroll.wages[0].payee.address.clone(), 4),
        |payroll| build_request("other-request", payroll.workers.generate_address(), 10),
        |payroll| {
            let mut request = build_request("june", payroll.wages[0].payee.address.clone(), 25);
            if let Operation::Private(outputs) = &mut request.operation {
                outputs[0].part_index = 1;
            }
            request
        },
    ];
    for build_payment in cases {
        let payroll = RefundedPayroll::from_amounts(&[10]).await;
        let (employer, wages) = (&payroll.employer, &payroll.wages);
        payroll.resume_shard();
        // The payment is made while the command waits for its confirmation.
        let plan = plan_wages(employer, Some(ID), wages).await.unwrap();
        pay_and_settle(employer, &build_payment(&payroll)).await;
        let result = employer
            .run_payroll(&plan, &PaymentOptions::default())
            .await;
        assert_eq!(
            result.map_err(|error| error.code()),
            Err("wage_paid_separately")
        );
        drop(plan);
        let code = payroll.fetch_refusal_code(Some(ID), wages).await;
        assert_eq!(code, Some("wage_paid_separately"));

        let options = PaymentOptions {
            repay_refunded: true,
            ..PaymentOptions::default()
        };
        let plan = employer.plan_payroll(ID.parse().ok(), wages.clone(), &options);
        employer
            .run_payroll(&plan.await.unwrap(), &options)
            .await
            .unwrap();
        assert_eq!(fetch_state(employer).await, "settled paid");
    }
}

#[tokio::test]
async fn retry_of_another_payroll_with_an_equal_wage_stops_nothing() {
    let payroll = RefundedPayroll::from_amounts(&[10]).await;
    let (employer, options) = (&payroll.employer, build_delay_options());
    let other_wages = build_wages(&payroll.workers, [10]);
    let plan = employer.plan_payroll("kitchen".parse().ok(), other_wages.clone(), &options);
    employer
        .run_payroll(&plan.await.unwrap(), &options)
        .await
        .unwrap();
    payroll.resume_shard();
    assert_eq!(pay_wages(employer, Some("kitchen"), &other_wages).await, 1);
    assert_eq!(pay_wages(employer, Some(ID), &payroll.wages).await, 1);
}

#[tokio::test]
async fn payroll_refuses_the_id_of_a_single_payment() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let wages = build_wages(&employer, [10]);
    pay_and_settle(
        &employer,
        &build_request(ID, wages[0].payee.address.clone(), 10),
    )
    .await;
    assert_refusal(
        &employer,
        Some(ID),
        &wages,
        "the payment id is already used",
    )
    .await;
}

/// The only stored wage is settled while the run proves the others.
#[tokio::test]
async fn running_payroll_is_not_unpaid_in_another_process() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=16);
    let device = Device::restore(&harness, "laptop").await;
    pay_wages(
        &harness.open_wallet("laptop", &[&harness.gateway]).await,
        Some(ID),
        &wages[..1],
    )
    .await;
    let options = build_delay_options();
    let plan = (device.wallet).plan_payroll(ID.parse().ok(), wages, &options);
    let plan = device.run_to_end(&harness, plan).await.unwrap();
    device.host.lock_state().proof_duration = Duration::from_secs(3600);
    let mut run = Box::pin(tokio::task::unconstrained(
        device.wallet.run_payroll(&plan, &options),
    ));
    for _ in 0..20 {
        assert!(poll!(&mut run).is_pending());
        device.host.lock_state().time += Duration::from_secs(1);
    }
    let other_process = harness.open_wallet("laptop", &[&harness.gateway]).await;
    assert_eq!(fetch_state(&other_process).await, "preparing wait");
    drop(run);
    // The run has saved nothing, so the payroll is still its first revision.
    assert_eq!(fetch_state(&other_process).await, "settled paid");
    let id = ID.parse().unwrap();
    let revision = other_process.read_payroll_revision(&id).await;
    assert!(revision.unwrap().unwrap().differs_from_last_run);
}

#[tokio::test]
async fn later_payment_to_the_worker_stops_an_interrupted_payroll() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10]);
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, false).await;
    expire_anchors(&harness);
    let employer = harness.open_wallet("laptop", &[&harness.gateway]).await;
    pay_and_settle(
        &employer,
        &build_request("urgent", wages[0].payee.address.clone(), 10),
    )
    .await;
    let plan = plan_wages(&employer, Some(ID), &wages).await;
    assert_eq!(plan.unwrap_err().code(), "wage_paid_separately");
}

#[tokio::test]
async fn other_payroll_stops_an_unsent_wage_also_after_a_run_without_its_row() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10, 20]);
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, false).await;
    expire_anchors(&harness);
    let employer = harness.open_wallet("laptop", &[&harness.gateway]).await;
    pay_wages(&employer, Some("urgent"), &wages[..1]).await;
    for _ in 0..2 {
        let plan = plan_wages(&employer, Some(ID), &wages).await;
        assert_eq!(plan.unwrap_err().code(), "wage_paid_separately");
        pay_wages(&employer, Some(ID), &wages[1..]).await;
    }
}

#[tokio::test]
async fn failed_single_payment_is_no_wage_of_a_later_payroll() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10]);
    let device = Device::restore(&harness, "laptop").await;
    let (request, options) = (
        build_request(ID, wages[0].payee.address.clone(), 20),
        build_delay_options(),
    );
    let mut payment = Box::pin(tokio::task::unconstrained(
        device.wallet.pay(&request, &options),
    ));
    while device.host.lock_state().submitted_transactions.is_empty() {
        assert!(poll!(&mut payment).is_pending());
        device.host.lock_state().time += Duration::from_secs(1);
    }
    drop(payment);
    expire_anchors(&harness);
    let employer = harness.open_wallet("laptop", &[&harness.gateway]).await;
    pay_wages(&employer, Some(ID), &wages).await;
    assert_eq!(fetch_state(&employer).await, "settled paid");
    let parts = employer.list_payment_parts(&ID.parse().unwrap()).await;
    assert_eq!(parts.unwrap().len(), 1);
}

#[tokio::test]
async fn refusal_names_every_payment_that_may_have_replaced_a_wage() {
    let payroll = RefundedPayroll::from_amounts(&[10, 20]).await;
    payroll.resume_shard();
    let wages = [payroll.wages.clone(), build_wages(&payroll.workers, [30])].concat();
    for (id, wage) in [("cash-1", &wages[1]), ("cash-2", &wages[2])] {
        let request = build_request(id, wage.payee.address.clone(), wage.amount);
        pay_and_settle(&payroll.employer, &request).await;
    }
    pay_wages(&payroll.employer, Some("next-month"), &wages).await;
    for id in ["cash-1", "cash-2", "next-month"] {
        assert_refusal(&payroll.employer, Some(ID), &wages, id).await;
    }
}

#[tokio::test]
async fn later_payment_to_the_worker_stops_an_interrupted_payroll_in_another_copy() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=16);
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 2, false).await;
    expire_anchors(&harness);
    employer.sync().await.unwrap();
    pay_and_settle(
        &employer,
        &build_request("urgent", wages[0].payee.address.clone(), 1),
    )
    .await;
    let code = plan_wages(&employer, Some(ID), &wages)
        .await
        .err()
        .map(|error| error.code());
    assert_eq!(code, Some("wage_paid_separately"));
}

/// The laptop proves its payout while the other copy pays another version of the file.
#[tokio::test]
async fn concurrent_files_without_an_id_pay_a_worker_once() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let (device, wages) = (
        Device::restore(&harness, "laptop").await,
        build_wages(&workers, [10, 20]),
    );
    let options = build_delay_options();
    let plan = (device.wallet).plan_payroll(None, wages[..1].into(), &options);
    let plan = device.run_to_end(&harness, plan).await.unwrap();
    let mut run = Box::pin(tokio::task::unconstrained(
        device.wallet.run_payroll(&plan, &options),
    ));
    while device.host.lock_state().submitted_transactions.is_empty() {
        assert!(poll!(&mut run).is_pending());
        device.host.lock_state().time += Duration::from_secs(1);
    }
    pay_wages(&employer, None, &wages).await;
    let result = device.run_to_end(&harness, run).await;
    harness.lock_chains().advance_epochs(3);
    assert_eq!(
        fetch_private_balance(&workers).await,
        30,
        "a worker is paid twice"
    );
    assert!(result.is_err());
}

#[tokio::test]
async fn copy_with_an_interrupted_run_waits_while_another_copy_pays() {
    let harness = Harness::start().await;
    harness.create_founder(5000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=60);
    let office = Device::restore(&harness, "office").await;
    interrupt_payroll(&harness, &office, &wages, 2, true).await;
    expire_anchors(&harness);
    let fetch_office_state = || office.run_to_end(&harness, fetch_state(&office.wallet));
    assert_eq!(fetch_office_state().await, "incomplete wait");
    let laptop = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &laptop, &wages, 1, true).await;
    harness.lock_chains().advance_epochs(3);
    assert_eq!(fetch_office_state().await, "incomplete wait");
}

/// Rule LOCK-6. A run that has saved nothing has acknowledged nothing, and the answer names its revision.
#[tokio::test]
async fn added_row_counts_once_its_revision_is_saved() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10, 20]);
    pay_wages(&employer, Some(ID), &wages[..1]).await;
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, false).await;
    expire_anchors(&harness);
    let fetch_answer = async || {
        let state = fetch_state(&employer).await;
        let revision = employer.read_payroll_revision(&ID.parse().unwrap()).await;
        let revision = revision.unwrap().unwrap();
        (state, revision.revision, revision.total.unwrap().0)
    };
    assert_eq!(fetch_answer().await, ("settled paid".into(), 1, 10));
    interrupt_payroll(&harness, &device, &wages, 1, true).await;
    expire_anchors(&harness);
    assert_eq!(fetch_answer().await, ("settled paid".into(), 2, 30));
}

#[tokio::test]
async fn wages_that_another_copy_pays_during_the_confirmation_are_not_paid_again() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let other_copy = restore_employer(&harness, "other").await;
    let wages = build_wages(&workers, [10, 20]);
    let plan = plan_wages(&employer, None, &wages[..1]).await.unwrap();
    assert_eq!(pay_wages(&other_copy, None, &wages).await, 2);
    let result = employer.run_payroll(&plan, &build_delay_options()).await;
    assert_eq!(fetch_private_balance(&workers).await, 30);
    assert_eq!(result.unwrap_err().code(), "ambiguous_payroll");
}

#[tokio::test]
async fn refunded_wage_of_a_derived_id_is_repaid_after_a_later_payroll() {
    let payroll = RefundedPayroll::start(None, |workers| build_wages(workers, [10])).await;
    payroll.resume_shard();
    let (employer, mut bonus) = (&payroll.employer, payroll.wages.clone());
    bonus[0].amount = 3;
    pay_wages(employer, Some("bonus"), &bonus).await;
    let code = payroll.fetch_refusal_code(None, &payroll.wages).await;
    assert_eq!(code, Some("wage_paid_separately"));
    let options = PaymentOptions {
        repay_refunded: true,
        ..build_delay_options()
    };
    let plan = employer
        .plan_payroll(None, payroll.wages.clone(), &options)
        .await;
    employer
        .run_payroll(&plan.unwrap(), &options)
        .await
        .unwrap();
    assert_eq!(fetch_private_balance(&payroll.workers).await, 13);
}

#[tokio::test]
async fn refusal_of_a_partly_paid_file_names_its_derived_id() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let wages = build_wages(&workers, [10, 20]);
    // An id of this form can be chosen only after a run has registered it.
    let office = Device::restore(&harness, "office").await;
    let options = build_untimed_options();
    let derived_id = plan_wages(&employer, None, &wages).await.unwrap().id;
    let run = async {
        let plan = office.wallet.plan_payroll(None, wages.clone(), &options);
        let plan = plan.await.unwrap();
        office.wallet.run_payroll(&plan, &options).await
    };
    save_transactions(&harness, interrupt_call(&harness, &office, run, 1).await.1);
    pay_wages(&employer, Some(&derived_id.to_string()), &wages[..1]).await;
    pay_wages(&employer, Some("bonus"), &wages[1..]).await;
    let error = plan_wages(&employer, None, &wages).await.unwrap_err();
    assert!(
        matches!(&error, WalletError::AmbiguousPayroll { started_id, .. } if *started_id == Some(derived_id)),
        "{error}"
    );
}

#[tokio::test]
async fn mark_is_no_payment_of_its_invoice() {
    let payroll = RefundedPayroll::start(Some(ID), |workers| {
        let mut wages = build_wages(workers, [10]);
        wages[0].payee.kind = RequestKind::Invoice;
        wages
    });
    let payroll = payroll.await;
    payroll.resume_shard();
    assert_eq!(payroll.mark_line(1).await, Ok(10));
    let operation = Operation::Private(vec![payroll.wages[0].payee.plan_output(10)]);
    pay_and_settle(&payroll.employer, &PaymentRequest::new(operation)).await;
    assert_eq!(fetch_private_balance(&payroll.workers).await, 10);
}

#[tokio::test]
async fn line_marks_no_wage_after_a_revision_of_another_copy() {
    let payroll = RefundedPayroll::from_amounts(&[10, 20]).await;
    let mut wages = [build_wages(&payroll.workers, [5]), payroll.wages.clone()].concat();
    (wages[1].line_number, wages[2].line_number) = (2, 3);
    let laptop = restore_employer(&payroll.harness, "laptop").await;
    let options = build_delay_options();
    let plan = laptop.plan_payroll(ID.parse().ok(), wages, &options).await;
    laptop.run_payroll(&plan.unwrap(), &options).await.unwrap();
    assert_eq!(payroll.mark_line(2).await, Err("unknown_line"));
}

/// The amendment says that the new row is owed, but not that the payment to the old address is known.
#[tokio::test]
async fn payment_to_the_old_address_stops_the_corrected_row() {
    let payroll = RefundedPayroll::from_amounts(&[10]).await;
    payroll.resume_shard();
    let request = build_request("urgent", payroll.wages[0].payee.address.clone(), 4);
    pay_and_settle(&payroll.employer, &request).await;
    let result = run_file(
        &payroll.employer,
        &build_wages(&payroll.workers, [10]),
        Some(1),
    )
    .await;
    assert_eq!(result.unwrap_err().code(), "wage_paid_separately");
    let other_wages = build_wages(&payroll.workers, [7]);
    assert_eq!(amend_wages(&payroll.employer, 1, &other_wages).await, 1);
}
