//! Schedules under which simpler rules lose a payment, count one twice or block the wallet.

use std::sync::atomic::Ordering;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    request::{
        PaymentUri,
        RequestKind::{Invoice, Standing},
        TAG_PERIOD_MS,
    },
};
use shardnote_wallet_core::{
    Operation, PaymentOptions, PaymentRequest,
    PaymentStatus::{Pending, Settled},
};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World},
};

/// Issues standing requests until the index wraps around, and returns the one with the highest index.
async fn issue_highest_request(device: &Device) -> PaymentUri {
    let mut highest = device.issue_request(Standing).await;
    device.read_default_request().await.unwrap();
    for _ in 0..32 {
        let (entry, request) = device.issue_entry(Standing, None).await.unwrap();
        if entry.linkable {
            return highest;
        }
        highest = request;
    }
    panic!("the device issues beyond its gap limit");
}

#[tokio::test(start_paused = true)]
async fn check_never_applies_head_of_other_device() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.skip_to_midnight(1, -4);
    let tablet = phone.copy_database();
    tablet.poll_chain().await.unwrap();
    let payments = async {
        for id in ["before midnight", "around midnight", "after midnight"] {
            assert_eq!(phone.pay_member(id, REMOTE_SHARD, 10).await, Settled);
        }
    };
    let checks = async {
        for _ in 0..15 {
            tablet.poll_chain().await.unwrap();
        }
    };
    tokio::join!(payments, checks);
    assert_eq!(
        tablet.read_history().await,
        ["incoming private 100 settled"]
    );
    assert_eq!(tablet.pay_member("tablet", HOME_SHARD, 10).await, Settled);
    assert_eq!(tablet.sync_and_verify().await, 100 - 4 * (10 + FEE));
}

#[tokio::test(start_paused = true)]
async fn refuses_checkpoint_older_than_verified_block() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.skip_to_midnight(1, -2);
    let height = world.home_height();
    world.wait_for_epochs(3).await;
    assert_eq!(phone.pay_member("first", HOME_SHARD, 10).await, Settled);
    world.set_all_faults(Some(Fault::Stale { height }));
    let error = phone
        .pay(
            &phone.build_payment("second", HOME_SHARD, 10),
            &PaymentOptions::default(),
        )
        .await
        .unwrap_err();
    assert!(error.to_string().contains("is behind"), "{error}");
    world.set_all_faults(None);
    phone.verify_restore(90 - FEE).await;
}

#[tokio::test(start_paused = true)]
async fn sync_of_closed_days_fails_no_transaction() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.skip_to_midnight(1, 400);
    world.save_traffic(8);
    world.wait_for_epochs(2).await;
    phone.submit_and_exit("rent", HOME_SHARD, 10).await;
    world.wait_for_epochs(130).await;
    world.take_calls();
    assert!(phone.sync_closed_days().await.unwrap().is_stale);
    assert!(world.take_calls().iter().any(|call| call.method == "Query"));
    assert_eq!(phone.read_status("rent").await, Pending);
    assert_eq!(phone.sync_and_verify().await, 90 - FEE);
    assert_eq!(phone.read_status("rent").await, Settled);
}

#[tokio::test(start_paused = true)]
async fn closed_table_is_read_again_until_all_its_batches_are_minted() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = phone.read_default_request().await.unwrap();
    world.save_traffic(5);
    world.wait_for_epochs(2).await;
    world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
    world.pay_request(&request, 7).await;
    world.skip_to_midnight(1, 400);
    world.save_traffic(16);
    world.wait_for_epochs(1).await;
    phone.sync_closed_days().await.unwrap();
    assert_eq!(phone.sync_and_verify().await, 0);
    world.cut_off_chains(&[]);
    world.wait_for_epochs(2).await;
    assert_eq!(phone.sync_and_verify().await, 7);
}

#[tokio::test(start_paused = true)]
async fn late_batch_raises_limit_before_next_day_is_searched() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = issue_highest_request(&phone).await;
    world.cut_off_chains(&[ChainId::Zone(ZoneId(1))]);
    world.save_income(REMOTE_SHARD, &request, 5);
    world.skip_to_midnight(1, 400);
    world.save_traffic(16);
    world.wait_for_epochs(2).await;
    world.cut_off_chains(&[]);
    world.wait_for_epochs(2).await;
    // The root refunds so late a batch, but its output is still a hit.
    assert_eq!(phone.sync_and_verify().await, 0);
    world
        .pay_request(&issue_highest_request(&phone).await, 7)
        .await;
    world.save_traffic(4);
    world.wait_for_epochs(40).await;
    phone.verify_restore(7).await;
}

#[tokio::test(start_paused = true)]
async fn payment_just_after_midnight_does_not_raise_limit_of_previous_day() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = issue_highest_request(&phone).await;
    world.skip_to_midnight(1, 10);
    world.pay_request(&request, 5).await;
    assert_eq!(phone.sync_and_verify().await, 5);
    let output = world.plan_income(2, &phone.issue_request(Standing).await, 7, world.day() - 1);
    world.save_transactions([world.build_transaction(REMOTE_SHARD, vec![output])]);
    // Both payments leave the window, so each day has its own table.
    for _ in 0..2 {
        world.save_traffic(8);
        world.wait_for_epochs(40).await;
    }
    phone.verify_restore(12).await;
}

#[tokio::test(start_paused = true)]
async fn untagged_payment_counts_on_no_device() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let scanner = phone.restore_mnemonic(ReadMethod::Scan).await;
    let request = issue_highest_request(&scanner).await;
    world.save_hidden_output(REMOTE_SHARD, request.plan_output(5));
    world.wait_for_epochs(2).await;
    world.cut_off_chains(&[ChainId::Root]);
    world.save_hidden_output(HOME_SHARD, request.plan_output(5));
    assert_eq!(
        [
            scanner.sync_and_verify().await,
            phone.sync_and_verify().await
        ],
        [0, 0]
    );
}

#[tokio::test(start_paused = true)]
async fn hit_in_tail_does_not_raise_limit() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = issue_highest_request(&phone).await;
    world.cut_off_chains(&[ChainId::Zone(ZoneId(0))]);
    world.save_income(HOME_SHARD, &request, 5);
    assert_eq!(phone.sync_and_verify().await, 5);
    assert!(phone.issue_entry(Standing, None).await.unwrap().0.linkable);
    world.cut_off_chains(&[]);
    world.wait_for_epochs(2).await;
    phone.sync_and_verify().await;
    assert!(!phone.issue_entry(Standing, None).await.unwrap().0.linkable);
}

#[tokio::test(start_paused = true)]
async fn unpaid_requests_never_block_issuing() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    for kind in [Standing, Invoice] {
        for _ in 0..70 {
            phone.issue_request(kind).await;
        }
        world.pay_request(&phone.issue_request(kind).await, 5).await;
    }
    phone.verify_restore(10).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_device_clock_changes_no_expiry_and_blocks_no_payment() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    for day_offset in [20, -20] {
        world
            .clock_offset_ms
            .store(day_offset * TAG_PERIOD_MS as i64, Ordering::Relaxed);
        let (_, invoice) = phone.issue_entry(Invoice, Some(600 * EPOCH)).await.unwrap();
        assert!(
            invoice
                .expires_at_ms
                .unwrap()
                .abs_diff(world.lock_ledger().chains.now_ms + 600_000)
                <= 2000
        );
        world.pay_request(&invoice, 5).await;
        assert_eq!(
            phone
                .pay_member(&day_offset.to_string(), REMOTE_SHARD, 5 - FEE)
                .await,
            Settled
        );
    }
    phone.verify_restore(100).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_what_other_devices_could_not_find() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let unshield = PaymentRequest::new(Operation::Unshield { amount: 5 });
    assert_eq!(
        phone
            .pay(&unshield, &PaymentOptions::default())
            .await
            .unwrap_err()
            .code(),
        "light_unsupported"
    );
    let lifetime = EPOCH * (8 * 24 * 3600);
    assert_eq!(
        phone
            .issue_entry(Invoice, Some(lifetime))
            .await
            .unwrap_err()
            .code(),
        "invoice_lifetime"
    );
}
