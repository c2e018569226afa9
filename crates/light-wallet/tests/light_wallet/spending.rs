//! Repeated payments, sweeps and recoveries of a device whose last sync is old.

use std::num::NonZeroUsize;

use shardnote_protocol::request::RequestKind::Standing;
use shardnote_wallet_core::{
    PaymentOptions,
    PaymentStatus::{Saved, Settled},
    WaitTarget,
};

use crate::harness::{EPOCH, FEE, REMOTE_SHARD, World, build_options};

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
