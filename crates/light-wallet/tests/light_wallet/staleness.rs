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

/// Returns the result of preparing an invoice that `device` lacks, and the error of its lookup.
async fn query_missing_order(device: &Device) -> (Result<(), &'static str>, &'static str) {
    let result = device.sync_before_request(&build_terms(12)).await;
    let error = device.get_request(build_terms(12).id).await.unwrap_err();
    (result.map_err(|error| error.code()), error.code())
}

#[tokio::test(start_paused = true)]
async fn scanning_copy_whose_gateways_are_behind_does_not_call_an_order_new() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let (copy, height) = (
        shop.restore_mnemonic(ReadMethod::Scan).await,
        world.home_height(),
    );
    world.pay_request(&issue_invoice(&shop, 12).await, 12).await;
    world.wait_for_epochs(12).await;
    world.set_all_faults(Some(Fault::Stale { height }));
    assert_eq!(query_missing_order(&copy).await, (Err("stale"), "stale"));
    world.set_all_faults(None);
    assert_eq!(
        query_missing_order(&copy).await,
        (Ok(()), "request_terms_missing")
    );
}

/// Rule LIGHT-5.
#[tokio::test(start_paused = true)]
async fn operators_confirm_the_newest_block_to_a_device_whose_clock_is_ahead() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    world.clock_offset_ms.store(3_600_000, Ordering::Relaxed);
    assert_eq!(
        query_missing_order(&shop).await,
        (Ok(()), "unknown_request")
    );
    world.wait_for_epochs(12).await;
    let error = shop.get_request(build_terms(12).id).await.unwrap_err();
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
    shop.sync_before_request(&build_terms(12)).await.unwrap();
    let entry = shop.create_request(build_terms(12)).await.unwrap();
    assert_eq!(entry.outcome, Some(Outcome::Paid));
}

/// Known issue: a wallet is stale only after 10 epochs.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the paid order is called new")]
async fn scanning_copy_whose_gateways_are_4_epochs_behind_does_not_call_an_order_new() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let copy = shop.restore_mnemonic(ReadMethod::Scan).await;
    let height = world.home_height();
    world.pay_request(&issue_invoice(&shop, 12).await, 12).await;
    world.wait_for_epochs(2).await;
    world.set_all_faults(Some(Fault::Stale { height }));
    assert_ne!(
        query_missing_order(&copy).await,
        (Ok(()), "unknown_request"),
        "the paid order is called new"
    );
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
        assert_eq!(
            query_missing_order(&shop).await,
            (Ok(()), "request_terms_missing")
        );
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
    assert_eq!(recover_order().await, Ok((Some(Outcome::Paid), true)));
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
