//! Rules LOCK-6, LOCK-11 and LOCK-13: only an amendment or a cancellation withdraws a wage, and every
//! copy computes one status.

use std::time::Duration;

use shardnote_protocol::{request::RequestKind, transaction::Transaction};
use shardnote_wallet::{
    Operation, PartSelector, PaymentOptions, PaymentRequest, Wage, Wallet, WalletError,
};
use shardnote_wallet_core::platform::Clock;

use super::{
    fetch_unpaid_amounts,
    identity::{
        ID, RefundedPayroll, build_delay_options, expire_anchors, fetch_state, interrupt_call,
        interrupt_payroll, restore_employer, run_file, save_transactions,
    },
};
use crate::{
    harness::*,
    payroll::{amend_wages, assert_refusal, build_amendment_options, pay_wages, plan_wages},
    simulated_host::Device,
};

/// A payroll with three lanes whose opening is saved. The laptop was killed with a payout in flight.
struct OpenPayroll {
    harness: Harness,
    office: Device,
    workers: Wallet,
    wages: Vec<Wage>,
    /// Pays a lane other than lane 0, so no revision conflicts with it.
    payout: Vec<Transaction>,
    /// The wages that are saved, and those of `payout`.
    paid_wages: Vec<Wage>,
    payout_wages: Vec<Wage>,
}

impl OpenPayroll {
    const LANE_COUNT: u32 = 3;

    async fn start() -> Self {
        let harness = Harness::start().await;
        harness.create_founder(10_000).await;
        let (workers, _) = harness.create_wallet("workers", 0).await;
        let wages = build_wages(&workers, 1..=45);
        let laptop = Device::restore(&harness, "laptop").await;
        // The opening and the payout of lane 0 are saved.
        let run = run_file(&laptop.wallet, &wages, None);
        let (_, payout) = interrupt_call(&harness, &laptop, run, 3).await;
        let id = ID.parse().unwrap();
        let parts = laptop.wallet.list_payment_parts(&id);
        let parts = laptop.run_to_end(&harness, parts).await.unwrap();
        let list_lane_wages = |lane| -> Vec<_> {
            let parts = parts.iter();
            let parts = parts.filter(|part| part.part_index % Self::LANE_COUNT == lane);
            Vec::from_iter(parts.map(|part| wages[part.amount as usize - 1].clone()))
        };
        let (paid_wages, payout_wages) = (list_lane_wages(0), list_lane_wages(1));
        assert_eq!([paid_wages.len(), payout_wages.len()], [15; 2]);
        // The office pays its fees from this note, so only a lock makes it conflict with the payout.
        let office = Device::restore(&harness, "office").await;
        let (shield, options) = (
            PaymentRequest::new(Operation::Shield { amount: 10 }),
            build_delay_options(),
        );
        let payment = office.wallet.pay(&shield, &options);
        office.run_to_end(&harness, payment).await.unwrap();
        Self {
            office,
            harness,
            workers,
            wages,
            payout,
            paid_wages,
            payout_wages,
        }
    }

    /// Returns the state that the office and a new restore agree on.
    async fn fetch_common_state(&self, restore_name: &str) -> String {
        let state = fetch_state(&self.office.wallet);
        let state = self.office.run_to_end(&self.harness, state).await;
        let restored = restore_employer(&self.harness, restore_name).await;
        assert_eq!(fetch_state(&restored).await, state);
        state
    }

    async fn count_received_wages(&self) -> usize {
        fetch_history(&self.workers).await.len()
    }

    /// Lets the office save the first transaction of `call`, and kills it.
    async fn save_first_transaction<T>(&self, call: impl Future<Output = T>) {
        let (_, transaction) = interrupt_call(&self.harness, &self.office, call, 1).await;
        save_transactions(&self.harness, transaction);
    }
}

/// The only saved transaction of the second run is a split.
#[tokio::test]
async fn old_file_on_another_copy_makes_no_payroll_paid() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let wages = build_wages(&workers, 1..=31);
    pay_wages(&employer, Some(ID), &wages[..1]).await;
    let office = Device::restore(&harness, "office").await;
    interrupt_payroll(&harness, &office, &wages, 1, true).await;
    let options = build_delay_options();
    let old_run = async {
        let plan = employer.plan_payroll(ID.parse().ok(), wages[..1].into(), &options);
        employer.run_payroll(&plan.await?, &options).await
    };
    let result = old_run.await;
    expire_anchors(&harness);
    let restored = restore_employer(&harness, "restored").await;
    for wallet in [&employer, &restored] {
        assert_eq!(fetch_state(wallet).await, "incomplete wait");
    }
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("revision=2") && message.contains("lacks at least 30"),
        "{message}"
    );
    assert_eq!(pay_wages(&restored, Some(ID), &wages).await, 30);
    assert_eq!(fetch_state(&employer).await, "settled paid");
}

#[tokio::test]
async fn append_needs_rows_that_the_copy_can_verify() {
    let payroll = OpenPayroll::start().await;
    let (harness, new_wage) = (&payroll.harness, build_wages(&payroll.workers, [100]));
    let restored = restore_employer(harness, "restored").await;
    // Without the first file, this copy cannot tell an added row from a changed one.
    let mut wages = [new_wage.clone(), payroll.wages.clone()].concat();
    assert_refusal(&restored, Some(ID), &wages, "row_count=46").await;
    let plan = plan_wages(
        &restored,
        Some(ID),
        &[payroll.wages.clone(), new_wage].concat(),
    )
    .await;
    assert_eq!(plan.unwrap().revision, 2);

    let plan = plan_wages(&restored, Some(ID), &payroll.wages).await;
    assert!(!plan.unwrap().saves_revision);
    let plan = plan_wages(&restored, Some(ID), &wages).await.unwrap();
    assert!(plan.saves_revision && plan.amends_revision.is_none());
    drop(plan);
    wages.retain(|wage| *wage != payroll.payout_wages[0]);
    assert_refusal(&restored, Some(ID), &wages, "lacks at least 1 of its wages").await;
}

#[tokio::test]
async fn amendment_names_the_newest_revision_and_ends_appends() {
    let payroll = RefundedPayroll::from_amounts(&[10, 20]).await;
    let (employer, old_wages) = (&payroll.employer, &payroll.wages);
    payroll.resume_shard();
    let fetch_code = async |wages: &[Wage], revision| {
        (run_file(employer, wages, revision).await.unwrap_err()).code()
    };
    let corrected_wages = [&old_wages[..1], &build_wages(&payroll.workers, [20])].concat();
    for revision in [None, Some(0), Some(2)] {
        assert_eq!(
            fetch_code(&corrected_wages, revision).await,
            "payroll_changed"
        );
    }
    assert_eq!(fetch_unpaid_amounts(employer).await, [10, 20]);
    let options = build_amendment_options(1);
    let mistyped = employer.plan_payroll("mya".parse().ok(), corrected_wages.clone(), &options);
    assert_eq!(mistyped.await.unwrap_err().code(), "unknown_payment");

    // With one lane, the payout saves the amendment and is its barrier.
    let transaction_count = payroll.harness.count_transactions(0);
    for expected_due_count in [2, 0] {
        assert_eq!(
            amend_wages(employer, 1, &corrected_wages).await,
            expected_due_count
        );
    }
    assert_eq!(payroll.harness.count_transactions(0), transaction_count + 1);
    let merged_wages = [&corrected_wages[..], &old_wages[1..]].concat();
    for revision in [None, Some(1)] {
        assert_eq!(fetch_code(&merged_wages, revision).await, "payroll_changed");
    }
    assert_eq!(fetch_code(old_wages, Some(2)).await, "paid_wage_missing");
    let restored = restore_employer(&payroll.harness, "restored").await;
    for wallet in [employer, &restored] {
        assert_eq!(fetch_state(wallet).await, "settled paid");
        assert_eq!(fetch_unpaid_amounts(wallet).await, [0; 0]);
    }
    assert_eq!(fetch_private_balance(&payroll.workers).await, 30);
}

/// The amendment moves every wage of the payout in flight to a new address.
#[tokio::test]
async fn barrier_ends_a_payout_that_was_built_before_the_amendment() {
    let payroll = OpenPayroll::start().await;
    let (harness, office, mut wages) = (&payroll.harness, &payroll.office, payroll.wages.clone());
    for wage in &payroll.payout_wages {
        wages[wage.amount as usize - 1].payee = payroll.workers.generate_address().into();
    }
    let options = build_amendment_options(1);
    let plan = (office.wallet).plan_payroll(ID.parse().ok(), wages.clone(), &options);
    let quote = office.run_to_end(harness, plan).await.unwrap().quote;
    let transaction_count = harness.count_transactions(0);
    (payroll.save_first_transaction(run_file(&office.wallet, &wages, Some(1)))).await;
    assert_eq!(
        payroll.fetch_common_state("before").await,
        "incomplete wait"
    );

    // The first transaction of the repeated run is the barrier of the payout's lane.
    (payroll.save_first_transaction(run_file(&office.wallet, &wages, None))).await;
    save_transactions(harness, payroll.payout.clone());
    assert_eq!(payroll.count_received_wages().await, 15);
    interrupt_payroll(harness, office, &wages, usize::MAX, false).await;
    assert_eq!(payroll.fetch_common_state("after").await, "settled paid");
    assert_eq!(payroll.count_received_wages().await, 45);
    let new_count = harness.count_transactions(0) - transaction_count;
    assert!(
        new_count <= quote.transaction_count,
        "{new_count} > {quote:?}"
    );
}

#[tokio::test]
async fn payout_that_overtakes_an_amendment_is_a_conflict_until_the_next_one() {
    let payroll = OpenPayroll::start().await;
    let (harness, office) = (&payroll.harness, &payroll.office);
    let amendment = run_file(&office.wallet, &payroll.paid_wages, Some(1));
    payroll.save_first_transaction(amendment).await;
    // The paid wages have the digest, but two lanes can still pay.
    assert_eq!(payroll.fetch_common_state("open").await, "incomplete wait");
    save_transactions(harness, payroll.payout.clone());
    assert_eq!(payroll.count_received_wages().await, 30);
    assert_eq!(
        payroll.fetch_common_state("overtaken").await,
        "conflict wait"
    );
    let repetition = run_file(&office.wallet, &payroll.paid_wages, Some(1));
    let error = office.run_to_end(harness, repetition).await.unwrap_err();
    assert_eq!(error.code(), "paid_wage_missing");

    let wages = [&payroll.paid_wages[..], &payroll.payout_wages].concat();
    let amendment = run_file(&office.wallet, &wages, Some(2));
    office.run_to_end(harness, amendment).await.unwrap();
    assert_eq!(payroll.fetch_common_state("amended").await, "settled paid");
    assert_eq!(payroll.count_received_wages().await, 30);
}

/// Rule LOCK-3. The laptop is proving two of its six payouts when the amendment is saved.
#[tokio::test]
async fn queued_payouts_are_not_built_after_an_amendment() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(10_000).await;
    pay_and_settle(
        &founder,
        &PaymentRequest::new(Operation::Shield { amount: 20 }),
    )
    .await;
    let (workers, _) = harness.create_wallet("workers", 0).await;
    let wages = build_wages(&workers, 1..=90);
    let (laptop, office) = (
        Device::restore(&harness, "laptop").await,
        Device::restore(&harness, "office").await,
    );
    let proof_duration = laptop.context.get_epoch_duration(100);
    laptop.host.lock_state().proof_duration = proof_duration;
    let amend_payroll = async {
        laptop.context.clock.sleep(proof_duration * 3 / 2).await;
        let amendment = run_file(&office.wallet, &wages[..1], Some(1));
        let (_, transaction) = interrupt_call(&harness, &office, amendment, 1).await;
        save_transactions(&harness, transaction);
    };
    let runs = futures::future::join(run_file(&laptop.wallet, &wages, None), amend_payroll);
    let error = laptop.run_to_end(&harness, runs).await.0.unwrap_err();
    assert_eq!(error.code(), "payroll_changed");
    // The amendment has spent the lock of lane 0, and only the payout of lane 1 overtakes it.
    assert_eq!(fetch_history(&workers).await.len(), 15);
}

/// The only saved transaction is the split for two invoices.
#[tokio::test]
async fn revision_without_a_wage_refuses_a_single_payment() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let mut wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10, 20]);
    (wages.iter_mut()).for_each(|wage| wage.payee.kind = RequestKind::Invoice);
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, true).await;
    let request = build_request(ID, employer.generate_address(), 10);
    let result = employer.pay(&request, &build_delay_options()).await;
    assert!(
        matches!(result, Err(WalletError::PayrollIdReused)),
        "{result:?}"
    );
    // The second invoice polls during the first one's proof, and each poll would add an epoch.
    harness.lock_chains().is_clock_stopped = true;
    let plan = plan_wages(&employer, Some(ID), &wages).await.unwrap();
    assert_eq!(plan.due_count, 2);
    (employer.run_payroll(&plan, &build_saved_options()).await).unwrap();
    drop(plan);
    harness.lock_chains().is_clock_stopped = false;
    assert_eq!(pay_wages(&employer, Some(ID), &wages).await, 0);
}

#[tokio::test]
async fn single_payment_after_a_failed_payroll_has_its_own_status() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10]);
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, false).await;
    expire_anchors(&harness);
    let employer = harness.open_wallet("laptop", &[&harness.gateway]).await;
    assert_eq!(fetch_state(&employer).await, "failed unpaid");
    let request = build_request(ID, wages[0].payee.address.clone(), 10);
    pay_and_settle(&employer, &request).await;
    assert_eq!(fetch_state(&employer).await, "settled paid");
}

#[tokio::test]
async fn payroll_is_cancelled_once_every_lane_has_its_barrier() {
    let payroll = OpenPayroll::start().await;
    let (harness, office) = (&payroll.harness, &payroll.office);
    let (id, options) = (ID.parse().unwrap(), build_delay_options());
    let transaction_count = harness.count_transactions(0);
    (payroll.save_first_transaction(office.wallet.cancel_payment(&id, &options))).await;
    assert_eq!(payroll.fetch_common_state("open").await, "incomplete wait");
    let restored = restore_employer(harness, "restored").await;
    for _ in 0..2 {
        restored.cancel_payment(&id, &options).await.unwrap();
    }
    save_transactions(harness, payroll.payout.clone());
    assert_eq!(harness.count_transactions(0), transaction_count + 3);
    assert_eq!(
        payroll.fetch_common_state("closed").await,
        "cancelled unpaid"
    );
    for revision in [None, Some(1)] {
        let error = run_file(&restored, &payroll.wages, revision).await;
        assert!(
            matches!(error, Err(WalletError::PayrollCancelled { .. })),
            "{error:?}"
        );
    }
    assert_eq!(payroll.count_received_wages().await, 15);
}

#[tokio::test]
async fn cancellation_withdraws_refunded_wages() {
    let payroll = RefundedPayroll::from_amounts(&[10, 20]).await;
    assert_eq!(fetch_state(&payroll.employer).await, "refunded unpaid");
    let (id, options) = (ID.parse().unwrap(), build_delay_options());
    (payroll.employer.cancel_payment(&id, &options).await).unwrap();
    assert_eq!(fetch_state(&payroll.employer).await, "cancelled unpaid");
    assert_eq!(fetch_unpaid_amounts(&payroll.employer).await, [0; 0]);
    assert_eq!(
        payroll.mark_line(1).await,
        Err(WalletError::PaymentCancelled.code())
    );
}

#[tokio::test]
async fn mark_after_an_amendment_needs_its_file_and_one_of_its_wages() {
    let payroll = RefundedPayroll::from_amounts(&[10, 20, 30]).await;
    let (mut wages, options) = (payroll.wages[1..].to_vec(), build_amendment_options(1));
    (wages[0].line_number, wages[1].line_number) = (1, 2);
    let plan = (payroll.employer).plan_payroll(ID.parse().ok(), wages.clone(), &options);
    let plan = plan.await.unwrap();
    payroll.employer.run_payroll(&plan, &options).await.unwrap();
    drop(plan);
    let restored = restore_employer(&payroll.harness, "restored").await;
    assert_eq!(fetch_unpaid_amounts(&payroll.employer).await, [20, 30]);
    assert_eq!(fetch_unpaid_amounts(&restored).await, [10, 20, 30]);
    let id = ID.parse().unwrap();
    let mark_payee = async |wage: &Wage| {
        let selector = PartSelector::Payee(wage.payee.address.clone());
        let mark = restored.mark_wage_paid(&id, selector, &options).await;
        mark.map(|wage| wage.amount).map_err(|error| error.code())
    };
    assert_eq!(mark_payee(&wages[1]).await, Err("payroll_changed"));
    drop(
        restored
            .plan_payroll(Some(id.clone()), wages.clone(), &options)
            .await,
    );
    assert_eq!(mark_payee(&payroll.wages[0]).await, Err("no_unpaid_wage"));
    assert_eq!(mark_payee(&wages[1]).await, Ok(30));
    assert_eq!(payroll.mark_line(1).await, Ok(20));
    for wallet in [&payroll.employer, &restored] {
        assert_eq!(fetch_state(wallet).await, "settled paid");
        assert_eq!(fetch_unpaid_amounts(wallet).await, [0; 0]);
    }
}

/// The payout of an invoice has another shape, and only one output for the record.
#[tokio::test]
async fn invoices_save_their_revisions() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let mut wages = build_wages(&harness.create_wallet("workers", 1).await.0, [10, 20, 30]);
    (wages.iter_mut()).for_each(|wage| wage.payee.kind = RequestKind::Invoice);
    for (wage_count, expected_revision) in [(1, 1), (3, 2)] {
        pay_wages(&employer, Some(ID), &wages[..wage_count]).await;
        let restored = restore_employer(&harness, &format!("restored-{wage_count}")).await;
        assert_eq!(fetch_state(&restored).await, "settled paid");
        let revision = restored.read_payroll_revision(&ID.parse().unwrap()).await;
        assert_eq!(revision.unwrap().unwrap().revision, expected_revision);
    }
}

/// Each proof ends within the timeout, and all of them do not.
#[tokio::test]
async fn timeout_limits_the_plan_and_all_rounds_together() {
    let harness = Harness::start().await;
    harness.create_founder(10_000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=90);
    let device = Device::restore(&harness, "laptop").await;
    let timeout = Duration::from_secs(3000);
    device.host.lock_state().proof_duration = timeout * 2 / 3;
    let options = PaymentOptions {
        timeout: Some(timeout),
        ..build_delay_options()
    };
    let run = async {
        let plan = (device.wallet).plan_payroll(ID.parse().ok(), wages, &options);
        device.wallet.run_payroll(&plan.await?, &options).await
    };
    let (result, _) = interrupt_call(&harness, &device, run, usize::MAX).await;
    let error = result.unwrap().unwrap_err();
    assert!(error.to_string().contains("did not end within"), "{error}");
    assert!(device.host.monotonic_time() < timeout + Duration::from_secs(10));
}
