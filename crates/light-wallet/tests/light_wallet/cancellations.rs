//! Rule CANCEL-1: a cancellation spends the head, so no device pays its id afterwards.

use shardnote_light_wallet::ReadMethod;
use shardnote_wallet_core::{PaymentState, PaymentStatus, WaitTarget};

use crate::{
    gateway::Fault,
    harness::{Device, FEE, REMOTE_SHARD, World, build_options},
};

async fn cancel_id(device: &Device, id: &str) -> Result<(), &'static str> {
    let (id, options) = (id.parse().unwrap(), build_options(WaitTarget::Settled));
    (device.cancel_payment(&id, &options).await).map_err(|error| error.code())
}

/// The payment comes first, so that a device that has not read the cancellation attempts it.
async fn assert_cancelled(device: &Device, id: &str) {
    let request = device.build_payment(id, REMOTE_SHARD, 10);
    let result = (device.pay(&request, &build_options(WaitTarget::Settled))).await;
    assert_eq!(result.unwrap_err().code(), "payment_cancelled");
    let (state, _) = device.read_payment(&request.id).await.unwrap();
    assert_eq!(state, PaymentState::Cancelled);
}

#[tokio::test(start_paused = true)]
async fn cancellation_ends_a_pending_payment_on_any_device() {
    for is_same_device in [false, true] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await;
        let (tablet, backup) = (phone.copy_database(), phone.copy_database());
        world.set_all_faults(Some(Fault::DropSubmissions));
        phone.submit_and_exit("rent", REMOTE_SHARD, 10).await;
        world.set_all_faults(None);
        let canceller = if is_same_device { &phone } else { &tablet };
        for _ in 0..2 {
            assert_eq!(cancel_id(&canceller.open_again(), "rent").await, Ok(()));
        }
        let restored = phone.restore_mnemonic(ReadMethod::Query).await;
        for device in [&phone, &tablet, &backup, &restored] {
            assert_cancelled(device, "rent").await;
            assert_eq!(device.sync_and_verify().await, 100 - FEE);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn id_of_an_incoming_payment_is_not_cancelled() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let receipt_id = phone.list_payments().await.unwrap()[0].id.to_string();
    assert_eq!(cancel_id(&phone, &receipt_id).await, Err("incoming_id"));
    assert_eq!(phone.sync_and_verify().await, 100);
}

#[tokio::test(start_paused = true)]
async fn only_a_refunded_payment_of_another_device_is_cancelled() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let tablet = phone.copy_database();
    phone.submit_and_exit("accepted", REMOTE_SHARD, 10).await;
    assert_eq!(cancel_id(&tablet, "accepted").await, Err("already_paid"));
    world.start_refunds(REMOTE_SHARD).await;
    let status = phone.pay_member("refunded", REMOTE_SHARD, 10).await;
    assert_eq!(status, PaymentStatus::Refunded);
    world.cut_off_chains(&[]);
    assert_eq!(cancel_id(&tablet, "refunded").await, Ok(()));
    assert_cancelled(&phone, "refunded").await;
    assert_eq!(phone.sync_and_verify().await, 100 - 10 - 3 * FEE);
}

#[tokio::test(start_paused = true)]
async fn concurrent_payment_and_cancellation_agree_on_the_result() {
    let mut results = Vec::new();
    for delay_epoch_counts in [[0, 0], [0, 1], [1, 0], [3, 0]] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await;
        let tablet = phone.copy_database();
        let request = phone.build_payment("rent", REMOTE_SHARD, 10);
        let payment = async {
            world.wait_for_epochs(delay_epoch_counts[0]).await;
            let result = (phone.pay(&request, &build_options(WaitTarget::Settled))).await;
            result.map(drop).map_err(|error| error.code())
        };
        let cancellation = async {
            world.wait_for_epochs(delay_epoch_counts[1]).await;
            cancel_id(&tablet, "rent").await
        };
        let result = tokio::join!(payment, cancellation);
        let expected_balance = match result {
            (Ok(()), Err("already_paid")) => 100 - 10 - FEE,
            (Err("payment_cancelled"), Ok(())) => 100 - FEE,
            _ => panic!("result={result:?}"),
        };
        assert_eq!(phone.sync_and_verify().await, expected_balance);
        results.push(result.0.is_ok());
    }
    assert!(results.contains(&true) && results.contains(&false));
}

#[tokio::test(start_paused = true)]
async fn payroll_whose_wages_all_arrive_stays_paid_after_a_refused_cancellation() {
    let (world, options) = (World::start().await, build_options(WaitTarget::Saved));
    let employer = world.create_funded_wallet(100).await;
    let wages = crate::moves::build_wages(&world, 2);
    let plan_payroll = || employer.plan_payroll("january".parse().ok(), wages.clone(), &options);
    employer
        .run_payroll(&plan_payroll().await.unwrap(), &options)
        .await
        .unwrap();
    assert_eq!(employer.read_status("january").await, PaymentStatus::Saved);
    assert_eq!(cancel_id(&employer, "january").await, Err("already_paid"));
    assert_eq!(plan_payroll().await.unwrap().due_count, 0);
    assert_eq!(employer.sync_and_verify().await, 100 - 3 - FEE);
}
