//! A wallet that may lack newer blocks says so, and gives no answer that depends on them.

use std::sync::atomic::Ordering;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{chain::ChainId, request::RequestKind::Invoice};
use shardnote_wallet_core::Outcome;
use tokio::time::Instant;

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, World},
    ledger::OPERATOR_COUNT,
    orders::{build_terms, issue_invoice},
};

/// Returns the error of looking up an invoice that `device` lacks, and then the result of issuing it.
async fn query_missing_order(device: &Device) -> (&'static str, Result<(), &'static str>) {
    let lookup = device.get_request_while_polling(build_terms(12).id).await;
    let result = device.create_request(build_terms(12)).await;
    let result = result.map(drop).map_err(|error| error.code());
    (lookup.unwrap_err().code(), result)
}

/// Rule FENCE-4: neither the length of the lag nor the device's clock matters.
#[tokio::test(start_paused = true)]
async fn scanning_copy_whose_gateways_are_behind_does_not_call_an_order_new() {
    for (epoch_count, clock_offset_ms) in [(0, 0), (2, 0), (12, 0), (12, -3_600_000)] {
        let world = World::start().await;
        let shop = world.create_wallet().await;
        let copy = shop.restore_mnemonic(ReadMethod::Scan).await;
        let invoice = issue_invoice(&shop, 12).await;
        let height = copy.sync().await.unwrap().height;
        world.pay_request(&invoice, 12).await;
        world.wait_for_epochs(epoch_count).await;
        (world.clock_offset_ms).store(clock_offset_ms, Ordering::Relaxed);
        world.set_all_faults(Some(Fault::Stale { height }));
        assert_eq!(query_missing_order(&copy).await, ("stale", Err("stale")));
        world.set_fault(OPERATOR_COUNT - 1, None);
        let expected = ("request_terms_missing", Err("request_id_paid"));
        assert_eq!(query_missing_order(&copy).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn clock_that_is_ahead_does_not_make_a_device_stale() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    world.clock_offset_ms.store(3_600_000, Ordering::Relaxed);
    assert_eq!(
        query_missing_order(&shop).await,
        ("unknown_request", Ok(()))
    );
    world.wait_for_epochs(12).await;
    let error = shop
        .get_request("other".parse().unwrap())
        .await
        .unwrap_err();
    assert_eq!(error.code(), "stale");
}

#[tokio::test(start_paused = true)]
async fn only_syncs_and_checks_keep_a_wallet_from_being_stale() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let invoice = issue_invoice(&shop, 12).await;
    for _ in 0..20 {
        assert!(!shop.poll_chain().await.unwrap().is_stale);
    }
    world.pay_request(&invoice, 12).await;
    world.wait_for_epochs(12).await;
    assert!(!shop.issue_entry(Invoice, None).await.unwrap().0.stale);
    assert!(shop.get_request(build_terms(12).id).await.unwrap().stale);
}

#[tokio::test(start_paused = true)]
async fn repeated_request_shows_its_payment() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    world.pay_request(&issue_invoice(&shop, 12).await, 12).await;
    let entry = shop.create_request(build_terms(12)).await.unwrap();
    assert_eq!(entry.outcome, Some(Outcome::Paid));
}

/// The limit allows 2 epochs for the queries, and 3 for each silent gateway.
#[tokio::test(start_paused = true)]
async fn polling_shop_checks_an_order_id_without_waiting_for_silent_operators() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let invoice = issue_invoice(&shop.copy_database(), 12).await;
    shop.poll_chain().await.unwrap();
    (0..2).for_each(|index| world.set_fault(index, Some(Fault::Silent)));
    (2..OPERATOR_COUNT).for_each(|index| world.set_fault(index, Some(Fault::SilentPeers)));
    let check_order = async {
        world.pay_request(&invoice, 12).await;
        let started_at = Instant::now();
        let error = shop.create_request(build_terms(12)).await.unwrap_err();
        assert_eq!(error.code(), "request_id_paid");
        assert!(
            started_at.elapsed() <= 10 * EPOCH,
            "{:?}",
            started_at.elapsed()
        );
    };
    let (poll, ()) = tokio::join!(shop.poll_chain(), check_order);
    assert!(poll.unwrap_err().is_gateway_failure());
}

#[tokio::test(start_paused = true)]
async fn polling_copy_does_not_call_a_paid_order_unknown() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let copy = shop.copy_database();
    let invoice = issue_invoice(&shop, 12).await;
    copy.sync().await.unwrap();
    world.pay_request(&invoice, 12).await;
    let error = copy.get_request(build_terms(12).id).await.unwrap_err();
    assert_eq!(error.code(), "unknown_request");
    for (id, expected_code) in [
        ("order-1", "request_terms_missing"),
        ("order-2", "unknown_request"),
    ] {
        let result = copy.get_request_while_polling(id.parse().unwrap()).await;
        assert_eq!(result.unwrap_err().code(), expected_code);
    }
}

#[tokio::test(start_paused = true)]
async fn stale_copy_recovers_only_an_order_whose_payment_it_has() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let copy = shop.restore_mnemonic(ReadMethod::Scan).await;
    let unpaid_height = world.home_height();
    world.pay_request(&issue_invoice(&shop, 12).await, 12).await;
    let recover_order = async || {
        let result = copy.recover_request(build_terms(12)).await;
        (result.map(|entry| (entry.outcome, entry.stale))).map_err(|error| error.code())
    };
    world.wait_for_epochs(12).await;
    world.set_all_faults(Some(Fault::Stale {
        height: unpaid_height,
    }));
    assert_eq!(recover_order().await, Err("stale"));
    world.set_all_faults(None);
    world.clock_offset_ms.store(3_600_000, Ordering::Relaxed);
    assert_eq!(recover_order().await, Ok((Some(Outcome::Paid), false)));
}

#[tokio::test(start_paused = true)]
async fn lookup_of_an_unknown_order_ends_while_all_gateways_are_silent() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    shop.poll_chain().await.unwrap();
    world.set_all_faults(Some(Fault::Silent));
    let started_at = Instant::now();
    let result = shop.get_request_while_polling(build_terms(12).id).await;
    assert!(result.unwrap_err().is_gateway_failure());
    let duration = started_at.elapsed();
    assert!(duration <= 32 * EPOCH, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn invoice_has_its_whole_lifetime_while_the_root_and_the_shard_are_stalled() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Root]);
    let height = world.home_height();
    world.set_all_faults(Some(Fault::Stale { height }));
    world.wait_for_epochs(60).await;
    let now_ms = world.lock_ledger().chains.now_ms;
    let (_, invoice) = shop.issue_entry(Invoice, Some(30 * EPOCH)).await.unwrap();
    let lifetime_ms = invoice.expires_at_ms.unwrap().saturating_sub(now_ms);
    let epoch_count = u128::from(lifetime_ms) / EPOCH.as_millis();
    assert!(
        (29..=35).contains(&epoch_count),
        "epoch_count={epoch_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn clock_that_is_ahead_does_not_lengthen_an_invoice() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    world.clock_offset_ms.store(3_600_000, Ordering::Relaxed);
    let (_, invoice) = shop.issue_entry(Invoice, Some(30 * EPOCH)).await.unwrap();
    let lifetime_ms = invoice.expires_at_ms.unwrap() - world.lock_ledger().chains.now_ms;
    let epoch_count = u128::from(lifetime_ms) / EPOCH.as_millis();
    assert!(
        (28..=30).contains(&epoch_count),
        "epoch_count={epoch_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn clock_that_is_ahead_does_not_hide_a_repeated_payroll() {
    let (world, options) = (World::start().await, Default::default());
    let employer = world.create_funded_wallet(100).await;
    let wages = crate::moves::build_wages(&world, 2);
    let plan = employer.plan_payroll("wages".parse().ok(), wages.clone(), &options);
    (employer.run_payroll(&plan.await.unwrap(), &options).await).unwrap();
    (world.clock_offset_ms).store(6 * 24 * 3_600_000, Ordering::Relaxed);
    let plan = employer.plan_payroll("again".parse().ok(), wages, &options);
    assert_eq!(plan.await.unwrap().review.repeats_id.unwrap(), "wages");
}
