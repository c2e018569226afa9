//! Rule LOCK-6 in a light wallet, whose head holds the revisions and is their barrier.

use std::collections::BTreeSet;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{chain::ChainId, text::Memo};
use shardnote_wallet_core::{
    PartSelector, PaymentOptions, PaymentStatus, PayrollControl, Wage, WaitTarget,
    error::WalletError,
};

use crate::{
    harness::{Device, FEE, HOME_SHARD, REMOTE_SHARD, World, build_options},
    moved_payrolls::plan_wages,
};

const ID: &str = "January";

fn build_wages(world: &World, amounts: impl IntoIterator<Item = u64>) -> Vec<Wage> {
    let wages = amounts.into_iter().zip(1..);
    let wages = wages.map(|(amount, line_number)| Wage {
        line_number,
        payee: world.create_payee(REMOTE_SHARD),
        amount,
        memo: Memo::default(),
    });
    wages.collect()
}

fn build_amendment_options(amends_revision: Option<u32>) -> PaymentOptions {
    PaymentOptions {
        allow_delay: true,
        amends_revision,
        ..build_options(WaitTarget::Settled)
    }
}

/// Returns the quoted number of transactions.
async fn run_file(
    device: &Device,
    wages: &[Wage],
    amends: Option<u32>,
) -> Result<usize, WalletError> {
    let options = build_amendment_options(amends);
    let plan = (device.plan_payroll(ID.parse().ok(), wages.into(), &options)).await?;
    device.run_payroll(&plan, &options).await?;
    Ok(plan.quote.transaction_count)
}

/// Checks the state and revision on `phone`, a restored copy and a view-only one, and their balances.
async fn assert_state(phone: &Device, expected_state: &str, expected_balance: u64) {
    let id = ID.parse().unwrap();
    let copies = [
        phone.open_again(),
        phone.restore_mnemonic(ReadMethod::Query).await,
        phone.import_viewing_key().await,
    ];
    for device in copies {
        device.sync().await.unwrap();
        let (state, _) = device.read_payment(&id).await.unwrap();
        let revision = device.read_payroll_revision(&id).await.unwrap().unwrap();
        assert_eq!(format!("{state} {}", revision.revision), expected_state);
    }
    phone.verify_restore(expected_balance).await;
}

#[tokio::test(start_paused = true)]
async fn every_device_reads_appends_and_amendments() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(1000).await;
    let tablet = phone.copy_database();
    let wages = build_wages(&world, [10, 20, 30, 40]);
    assert_eq!(run_file(&phone, &wages[..1], None).await.unwrap(), 1);
    world.start_refunds(REMOTE_SHARD).await;
    assert_eq!(run_file(&phone, &wages, None).await.unwrap(), 1);
    let error = run_file(&tablet, &wages[..1], None).await.unwrap_err();
    assert_eq!(error.code(), "payroll_changed");
    assert_state(&phone, "refunded 2", 990 - 2 * FEE).await;

    // The payout of this amendment spends a refunded note besides the head.
    assert_eq!(run_file(&tablet, &wages[..3], Some(2)).await.unwrap(), 1);
    for (device, expected_wages) in [
        (&tablet, vec![(20, false), (30, false)]),
        (&phone, vec![(40, true), (20, false), (30, false)]),
    ] {
        device.sync().await.unwrap();
        let wages = device.list_unpaid_wages().await.unwrap().into_iter();
        let wages = BTreeSet::from_iter(wages.map(|wage| (wage.amount.0, wage.may_be_withdrawn)));
        assert_eq!(wages, BTreeSet::from_iter(expected_wages));
    }
    let (id, options) = (ID.parse().unwrap(), build_amendment_options(None));
    let mark = tablet.mark_wage_paid(&id, PartSelector::Line(2), &options);
    assert_eq!(mark.await.unwrap().amount, 20);
    assert_state(&phone, "refunded 3", 990 - 4 * FEE).await;

    // No wage is due, so this amendment has its own transaction.
    for expected_count in [1, 0] {
        let count = run_file(&phone, &wages[..2], Some(3)).await;
        assert_eq!(count.unwrap(), expected_count);
    }
    assert_state(&phone, "settled 4", 990 - 5 * FEE).await;
    assert!(phone.list_unpaid_wages().await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn no_device_pays_a_cancelled_payroll() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(1000).await;
    let (tablet, wages) = (phone.copy_database(), build_wages(&world, [10, 20]));
    world.start_refunds(REMOTE_SHARD).await;
    run_file(&phone, &wages, None).await.unwrap();
    let (id, options) = (ID.parse().unwrap(), build_amendment_options(None));
    let plan = tablet.plan_payroll(ID.parse().ok(), wages, &options);
    let plan = plan.await.unwrap();
    phone.cancel_payment(&id, &options).await.unwrap();
    let result = tablet.run_payroll(&plan, &options).await;
    assert!(
        matches!(result, Err(WalletError::PayrollCancelled { paid_count: 0 })),
        "{result:?}"
    );
    assert_state(&phone, "cancelled 1", 1000 - 2 * FEE).await;
}

#[tokio::test(start_paused = true)]
async fn amendment_that_loses_a_race_has_no_saved_revision() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(1000).await;
    let (tablet, wages) = (phone.copy_database(), build_wages(&world, [10, 20, 30]));
    world.start_refunds(REMOTE_SHARD).await;
    run_file(&phone, &wages, None).await.unwrap();
    let options = build_amendment_options(Some(1));
    let loser = tablet
        .plan_payroll(ID.parse().ok(), wages[..1].into(), &options)
        .await
        .unwrap();
    let winner = phone
        .plan_payroll(ID.parse().ok(), wages[..2].into(), &options)
        .await
        .unwrap();
    phone.run_payroll(&winner, &options).await.unwrap();
    let error = tablet.run_payroll(&loser, &options).await.unwrap_err();
    assert_eq!(
        (error.code(), loser.revision),
        ("payroll_changed", winner.revision)
    );
    assert!(tablet.is_revision_saved(&winner).await.unwrap());
    assert!(!tablet.is_revision_saved(&loser).await.unwrap());
}

/// The plan is what a prompt shows, and what a server's limit charges.
#[tokio::test(start_paused = true)]
async fn run_pays_no_wage_that_was_refunded_after_its_plan() {
    let (world, options) = (World::start().await, build_options(WaitTarget::Saved));
    let employer = world.create_funded_wallet(100).await;
    let plan_payroll = async || {
        let wages = crate::moves::build_wages(&world, 1);
        (employer
            .plan_payroll("may".parse().ok(), wages, &options)
            .await)
            .unwrap()
    };
    world.start_refunds(REMOTE_SHARD).await;
    world.cut_off_chains(&[ChainId::Root, ChainId::Shard(REMOTE_SHARD)]);
    (employer.run_payroll(&plan_payroll().await, &options).await).unwrap();
    let plan = plan_payroll().await;
    assert_eq!(plan.due_count, 0);
    world.start_refunds(REMOTE_SHARD).await;
    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    employer.sync().await.unwrap();
    assert_eq!(employer.read_status("may").await, PaymentStatus::Refunded);
    employer.run_payroll(&plan, &options).await.unwrap();
    assert_eq!(employer.read_status("may").await, PaymentStatus::Refunded);
    drop(plan);
    assert_eq!(plan_payroll().await.due_count, 1);
}

/// The run that saved January has not confirmed the address against February's.
#[tokio::test(start_paused = true)]
async fn refunded_wage_needs_an_approval_after_its_employee_has_changed_the_address() {
    let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
    let employer = world.create_funded_wallet(100).await;
    let [former, current] = [REMOTE_SHARD, HOME_SHARD].map(|shard| world.create_payee(shard));
    let check_january = async |device: &Device| {
        let plan = plan_wages(device, "2027-01", &[("Ana", &former)], 5).await;
        let result = PayrollControl::default().check_unattended_run(&plan, None);
        result.map_err(|error| error.code())
    };
    world.start_refunds(REMOTE_SHARD).await;
    let january = plan_wages(&employer, "2027-01", &[("Ana", &former)], 5).await;
    employer.run_payroll(&january, &options).await.unwrap();
    drop(january);
    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    assert_eq!(check_january(&employer).await, Ok(()));
    let copy = employer.copy_database();
    let february = plan_wages(&employer, "2027-02", &[("Ana", &current)], 6).await;
    employer.run_payroll(&february, &options).await.unwrap();
    drop(february);
    // The copy has not read February's file.
    for device in [&employer, &copy] {
        assert_eq!(check_january(device).await, Err("review_required"));
    }
    let unnamed = plan_wages(&employer, "2027-01", &[("", &former)], 5).await;
    let refusal = PayrollControl::default().check_unattended_run(&unnamed, None);
    assert_eq!(refusal.unwrap_err().code(), "review_required");
}

/// A light wallet's run does not sync, so only the conflict of its head shows it the other payment.
#[tokio::test(start_paused = true)]
async fn confirmed_run_repays_no_wage_that_another_device_has_paid_since_its_plan() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (wages, options) = (build_wages(&world, [10]), build_amendment_options(None));
    world.start_refunds(REMOTE_SHARD).await;
    run_file(&phone, &wages, None).await.unwrap();
    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    let plan = phone.plan_payroll(ID.parse().ok(), wages, &options);
    let (plan, tablet) = (plan.await.unwrap(), phone.copy_database());
    let status = tablet.pay_member("by-hand", REMOTE_SHARD, 10).await;
    assert_eq!((status, plan.due_count), (PaymentStatus::Settled, 1));
    let result = phone.run_payroll(&plan, &options).await;
    assert_eq!(
        result.map_err(|error| error.code()),
        Err("wage_paid_separately")
    );
    phone.verify_restore(90 - 2 * FEE).await;
}

/// The payments hold the head in turn, more often than a run may conflict.
#[tokio::test(start_paused = true)]
async fn repetition_waits_its_turn_beside_unrelated_payments() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(1000).await;
    let (wages, options) = (build_wages(&world, [10]), build_amendment_options(None));
    world.start_refunds(REMOTE_SHARD).await;
    run_file(&phone, &wages, None).await.unwrap();
    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    let plan = phone.plan_payroll(ID.parse().ok(), wages, &options);
    let plan = plan.await.unwrap();
    let saved_options = build_options(WaitTarget::Saved);
    let pay_supplier = async |index| {
        let request = phone.build_payment(&format!("supplier-{index}"), HOME_SHARD, 1);
        phone.pay(&request, &saved_options).await.unwrap();
    };
    let payments = futures::future::join_all((0..28).map(pay_supplier));
    let (_, result) = tokio::join!(biased; payments, phone.run_payroll(&plan, &options));
    assert_eq!(result.map_err(|error| error.code()), Ok(()));
    assert_eq!(phone.read_status(ID).await, PaymentStatus::Settled);
}
