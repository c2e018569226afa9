//! Repeated payments, sweeps and recoveries of a device whose last sync is old.

use std::num::NonZeroUsize;

use shardnote_protocol::request::RequestKind::Standing;
use shardnote_wallet_core::{
    PaymentOptions,
    PaymentStatus::{Saved, Settled},
    Wage, WaitTarget,
    error::Result,
};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, REMOTE_SHARD, World, build_options},
    ledger::OPERATOR_COUNT,
};

#[tokio::test(start_paused = true)]
async fn repeated_id_pays_again_after_a_refund_that_the_device_has_not_seen() {
    for is_pending in [false, true] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await;
        world.start_refunds(REMOTE_SHARD).await;
        if is_pending {
            phone.submit_and_exit("rent", REMOTE_SHARD, 10).await;
        } else {
            let request = phone.build_payment("rent", REMOTE_SHARD, 10);
            let options = build_options(WaitTarget::Saved);
            let outcome = phone.open_again().pay(&request, &options).await;
            assert_eq!(outcome.unwrap().status, Saved);
        }
        world.wait_for_epochs(4).await;
        world.cut_off_chains(&[]);
        world.wait_for_epochs(4).await;
        for _ in 0..2 {
            assert_eq!(phone.pay_member("rent", REMOTE_SHARD, 10).await, Settled);
        }
        assert_eq!(phone.sync_and_verify().await, 90 - 2 * FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_leaves_one_note_within_its_quote() {
    for note_count in [7, 8, 9, 15] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let request = phone.issue_request(Standing).await;
        (0..note_count).for_each(|_| world.save_income(REMOTE_SHARD, &request, 10));
        world.wait_for_epochs(2).await;
        let (sweeper, options) = (phone.sweeper(), PaymentOptions::default());
        let quote = sweeper.quote_sweep(NonZeroUsize::MIN, &options).await;
        let cost = sweeper.sweep_notes(NonZeroUsize::MIN, &options).await;
        assert_eq!(sweeper.count_notes().await.unwrap(), 1, "{note_count}");
        assert_eq!(cost.unwrap(), quote.unwrap());
    }
}

/// Rule LIGHT-7. The offsets cover every phase of the epoch in which the payment is minted.
#[tokio::test(start_paused = true)]
async fn recovery_leaves_a_tagged_payment_that_is_minted_during_its_sync() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = phone.issue_request(Standing).await;
    for offset in 0..10 {
        let next_round = tokio::time::sleep(10 * EPOCH);
        world.save_income(REMOTE_SHARD, &request, 10);
        tokio::time::sleep(EPOCH * offset / 10).await;
        let recovery = phone
            .recover_notes(world.day()..=world.day(), &PaymentOptions::default())
            .await;
        assert_eq!(recovery.unwrap().note_count, 0, "offset={offset}");
        next_round.await;
    }
    assert_eq!(phone.sync_and_verify().await, 100);
}

#[tokio::test(start_paused = true)]
async fn recovery_outlasts_the_download_of_its_proving_key() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = phone.issue_request(Standing).await;
    world.save_hidden_output(REMOTE_SHARD, request.plan_output(20));
    world.wait_for_epochs(2).await;
    *world.key_download_time.lock().unwrap() = Some(8 * EPOCH);
    let recovery = phone
        .recover_notes(world.day()..=world.day(), &PaymentOptions::default())
        .await;
    assert_eq!(recovery.unwrap().total.0, 20);
    phone.verify_restore(20 - FEE).await;
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_devices_reports_a_recovered_note() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let phone = world.create_wallet().await;
    let request = phone.issue_request(Standing).await;
    world.save_hidden_output(REMOTE_SHARD, request.plan_output(20));
    world.wait_for_epochs(2).await;
    let (tablet, days) = (phone.copy_database(), world.day()..=world.day());
    let results = tokio::join!(
        phone.recover_notes(days.clone(), &options),
        tablet.recover_notes(days, &options)
    );
    let mut totals = [results.0.unwrap(), results.1.unwrap()]
        .map(|recovery| (recovery.note_count, recovery.total.0));
    totals.sort_unstable();
    assert_eq!(totals, [(0, 0), (1, 20)]);
}

/// Returns the number of wages that were due.
async fn run_payroll_through_one_gateway(device: &Device, id: &str, amount: u64) -> Result<usize> {
    let (world, options) = (&device.world, build_options(WaitTarget::Settled));
    (1..OPERATOR_COUNT).for_each(|index| world.set_fault(index, Some(Fault::Unreachable)));
    let wage = Wage {
        line_number: 1,
        payee: world.create_payee(REMOTE_SHARD),
        amount,
        memo: Default::default(),
    };
    let plan = device
        .plan_payroll(id.parse().ok(), vec![wage], &options)
        .await?;
    device.run_payroll(&plan, &options).await?;
    world.set_all_faults(None);
    Ok(plan.due_count)
}

#[tokio::test(start_paused = true)]
async fn payroll_through_one_gateway_knows_new_income_and_other_devices() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(5).await;
    let tablet = phone.copy_database();
    world
        .pay_request(&phone.issue_request(Standing).await, 95)
        .await;
    for (device, expected_due_count) in [(&phone, 1), (&tablet, 0)] {
        let due_count = run_payroll_through_one_gateway(device, "May", 50).await;
        assert_eq!(due_count.unwrap(), expected_due_count);
        world.take_calls();
        assert_eq!(device.sync_and_verify().await, 50 - FEE);
        assert!(world.take_calls().iter().any(|call| call.method == "Query"));
    }
    assert_eq!(phone.read_history().await, tablet.read_history().await);
}

#[tokio::test(start_paused = true)]
async fn payroll_needs_one_gateway_a_day_after_the_last_sync() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.skip_to_midnight(1, 400);
    let due_count = run_payroll_through_one_gateway(&phone, "May", 50).await;
    assert_eq!(due_count.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn payroll_needs_one_gateway_after_much_traffic() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.wait_for_epochs(200).await;
    world.set_fault(0, Some(Fault::LargeReplies));
    let due_count = run_payroll_through_one_gateway(&phone, "May", 50).await;
    assert_eq!(due_count.unwrap(), 1);
}

/// Returns a wallet that reaches one operator, and whose scan since the last sync exceeds 128 MiB.
async fn create_wallet_behind_much_traffic() -> Device {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.wait_for_epochs(200).await;
    world.set_all_faults(Some(Fault::Unreachable));
    world.set_fault(0, Some(Fault::LargeReplies));
    phone
}

#[tokio::test(start_paused = true)]
async fn sweep_needs_one_gateway_after_much_traffic() {
    let (options, note_count) = (PaymentOptions::default(), std::num::NonZeroUsize::MIN);
    let phone = create_wallet_behind_much_traffic().await;
    phone.quote_sweep(note_count, &options).await.unwrap();
    let phone = create_wallet_behind_much_traffic().await;
    phone.sweep_notes(note_count, &options).await.unwrap();
}

/// Known issue: except for a payroll and a sweep, the scan through one gateway ends after 128 MiB.
///
/// Trigger: Fewer than 4 operators serve tables, and the ledger has grown by 128 MiB since the last sync.
/// Effect: A light wallet's requests with a chosen id fail, like its other commands that sync first, except `payroll` and `sweep`.
/// Severity: Failure.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the scan has ended at its limit")]
async fn chosen_id_needs_one_gateway_after_much_traffic() {
    let phone = create_wallet_behind_much_traffic().await;
    let terms = crate::orders::build_terms(12);
    let first_result = phone.create_request(terms.clone()).await;
    // The same gateway completes a scan without a limit.
    let (options, note_count) = (PaymentOptions::default(), std::num::NonZeroUsize::MIN);
    phone.quote_sweep(note_count, &options).await.unwrap();
    phone.create_request(terms).await.unwrap();
    assert!(first_result.is_ok(), "the scan has ended at its limit");
}

/// Each segment of the scan takes 4 epochs.
#[tokio::test(start_paused = true)]
async fn long_scan_of_a_payroll_ends_when_the_operators_return() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.wait_for_epochs(400).await;
    world.set_fault(0, Some(Fault::SlowSegments));
    let restore_operators = async {
        world.wait_for_epochs(20).await;
        (1..OPERATOR_COUNT).for_each(|index| world.set_fault(index, None));
    };
    let payroll = tokio::time::timeout(
        60 * EPOCH,
        run_payroll_through_one_gateway(&phone, "May", 50),
    );
    let (due_count, ()) = tokio::join!(payroll, restore_operators);
    assert_eq!(due_count.unwrap().unwrap(), 1);
}

/// Rule LOCK-6.
#[tokio::test(start_paused = true)]
async fn other_device_learns_that_the_last_unsent_row_was_removed() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (tablet, id) = (phone.copy_database(), "May".parse().unwrap());
    let wages = (1..=16).map(|line_number| Wage {
        line_number,
        payee: world.create_payee(REMOTE_SHARD),
        amount: 2,
        memo: Default::default(),
    });
    let (mut wages, options) = (Vec::from_iter(wages), build_options(WaitTarget::Settled));
    let plan = phone.plan_payroll("May".parse().ok(), wages.clone(), &options);
    let plan = plan.await.unwrap();
    let first_payout = async {
        while phone.list_payment_parts(&id).await.unwrap().is_empty() {
            tokio::time::sleep(EPOCH / 1000).await;
        }
    };
    tokio::select! {
        result = phone.run_payroll(&plan, &options) => panic!("the run ended with {result:?}"),
        () = first_payout => {}
    }
    world.wait_for_epochs(1).await;
    let phone = phone.open_again();
    phone.wait_for_payment(&id, &options).await.unwrap();
    let mut results = phone.list_wage_results(&plan).await.unwrap().into_iter();
    wages.retain(|_| results.next().unwrap().status.is_some());
    drop(plan);
    assert_eq!(wages.len(), 15);

    let options = PaymentOptions {
        amends_revision: Some(1),
        ..options
    };
    let plan = phone.plan_payroll("May".parse().ok(), wages, &options);
    (phone.run_payroll(&plan.await.unwrap(), &options).await).unwrap();
    world.wait_for_epochs(4).await;
    tablet.sync().await.unwrap();
    let (state, _) = tablet.read_payment(&id).await.unwrap();
    assert_eq!(state.to_string(), "settled");
    assert_eq!(tablet.sync_and_verify().await, 70 - 2 * FEE);
}
