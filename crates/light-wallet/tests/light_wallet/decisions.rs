//! Rule FENCE-4: a shop decides nothing from a view that may lack another copy's transaction.

use std::sync::atomic::Ordering;

use shardnote_protocol::{
    keys::WalletKind,
    request::RequestKind::{Invoice, Standing},
};
use shardnote_wallet_core::{RequestTerms, SaleSelector, generate_payment_id};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World},
    ledger::OPERATOR_COUNT,
    orders::{build_terms, issue_invoice},
    refunds::{self, buy_item, create_shop, pay_refund},
};

const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

#[tokio::test(start_paused = true)]
async fn no_copy_confirms_a_sale_that_another_has_refunded() {
    for kind in KINDS {
        let world = World::start().await;
        let office = create_shop(&world, kind, HOME_SHARD).await;
        let customer = world.create_funded_wallet(200).await;
        let refunded = buy_item(&customer, &office).await;
        let kept = buy_item(&customer, &office).await;
        let counter = office.copy_database();
        let height = counter.sync().await.unwrap().height;
        let confirm_sale = async |receipt| {
            let sales = counter.sales();
            let result = sales.confirm_sale(SaleSelector::Receipt(receipt)).await;
            result.map(drop).map_err(|error| error.code())
        };
        let terms = refunds::build_terms(refunded, 10);
        pay_refund(&office, terms).await.unwrap();

        world.set_all_faults(Some(Fault::Stale { height }));
        assert!(confirm_sale(refunded).await.is_err(), "{kind:?}");
        assert!(confirm_sale(kept).await.is_err(), "{kind:?}");
        world.set_all_faults(None);
        assert_eq!(confirm_sale(refunded).await, Err("sale_returned"));
        assert_eq!(confirm_sale(kept).await, Ok(()));
        assert_eq!(confirm_sale(kept).await, Err("sale_already_confirmed"));
    }
}

#[tokio::test(start_paused = true)]
async fn paid_invoice_is_not_cancelled_through_gateways_that_are_behind() {
    for kind in KINDS {
        let world = World::start().await;
        let shop = create_shop(&world, kind, HOME_SHARD).await;
        let customer = world.create_funded_wallet(200).await;
        let invoice = issue_invoice(&shop, 12).await;
        let height = shop.sync().await.unwrap().height;
        refunds::pay_payee(&customer, invoice, 12, false).await;

        world.set_all_faults(Some(Fault::Stale { height }));
        assert!(shop.cancel_request(build_terms(12).id).await.is_err());
        world.set_all_faults(None);
        let error = shop.cancel_request(build_terms(12).id).await.unwrap_err();
        assert_eq!(error.code(), "request_already_paid", "{kind:?}");
    }
}

/// The monotonic clock does not count a suspend, and the wall clock does.
#[tokio::test(start_paused = true)]
async fn wallet_is_stale_after_a_system_suspend() {
    for kind in KINDS {
        let world = World::start().await;
        let phone = world.create_wallet_of_kind(kind).await;
        phone.sync().await.unwrap();
        assert!(phone.has_recent_fence());
        world.clock_offset_ms.store(35_000, Ordering::Relaxed);
        assert!(phone.read_sync_state().await.unwrap().is_stale, "{kind:?}");
        assert!(!phone.sync().await.unwrap().is_stale);
    }
}

/// Rule MOVE-3.
#[tokio::test(start_paused = true)]
async fn device_that_has_not_synced_since_a_move_issues_nothing() {
    for kind in KINDS {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let copies = [(); 2].map(|()| old.copy_database());
        copies[1].sync().await.unwrap();
        crate::moves::move_to_new_wallet(&old, kind).await;
        let results = [
            copies[0].check_not_moved().await,
            copies[1].issue_entry(Standing, None).await.map(drop),
        ];
        let codes = results.map(|result| result.map_err(|error| error.code()));
        assert_eq!(codes, [Err("wallet_moved"); 2], "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn wallet_without_a_gateway_still_gives_its_address() {
    for kind in KINDS {
        let world = World::start().await;
        let phone = world.create_wallet_of_kind(kind).await;
        for fault in [Fault::Unreachable, Fault::Silent] {
            world.set_all_faults(Some(fault));
            phone.check_not_moved().await.unwrap();
        }
    }
}

async fn issue_new_sale(device: &Device) -> Result<(), &'static str> {
    let result = device.issue_entry(Invoice, None).await;
    result.map(drop).map_err(|error| error.code())
}

/// Rule HEAD-10. The web wallet does not probe its head before each sale.
#[tokio::test(start_paused = true)]
async fn running_light_copy_issues_no_invoice_just_after_a_move() {
    let world = World::start().await;
    let old = world.create_funded_wallet(100).await;
    let copy = old.copy_database();
    copy.sync().await.unwrap();
    crate::moves::move_to_new_wallet(&old, WalletKind::Light).await;
    assert_eq!(issue_new_sale(&copy).await, Err("wallet_moved"));
}

#[tokio::test(start_paused = true)]
async fn new_sale_needs_a_query_only_after_a_payment_of_another_device() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (tablet, stranger) = (phone.copy_database(), world.create_funded_wallet(100).await);
    tablet.sync().await.unwrap();
    for (payer, id, has_sync) in [
        (&stranger, "rent", false),
        (&tablet, "bread", false),
        (&phone, "milk", true),
        (&stranger, "gas", false),
    ] {
        payer.pay_member(id, HOME_SHARD, 10).await;
        world.wait_for_epochs(2).await;
        world.take_calls();
        assert_eq!(issue_new_sale(&tablet).await, Ok(()));
        let methods = Vec::from_iter(world.take_calls().iter().map(|call| call.method));
        let is_ordinary = methods == ["GetSpendContext", "GetSpendPrefixes"];
        assert_eq!(is_ordinary, !has_sync, "id={id} methods={methods:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_sale_waits_for_the_first_sync_of_an_application() {
    let world = World::start().await;
    let old = world.create_funded_wallet(100).await;
    let copy = old.copy_database();
    crate::moves::move_to_new_wallet(&old, WalletKind::Light).await;
    world.wait_for_epochs(130).await;
    let (_, result) = tokio::join!(copy.sync(), issue_new_sale(&copy));
    assert_eq!(result, Err("wallet_moved"));
}

/// The server's periodic syncs fail, from before the move or since its start.
#[tokio::test(start_paused = true)]
async fn server_with_one_operator_issues_no_invoice_after_a_move() {
    for (idle_epoch_count, poll_epoch_count) in [(0, 2), (0, 200), (130, 2)] {
        let world = World::start().await;
        let old = world.create_funded_wallet(100).await;
        let server = old.copy_database();
        server.sync().await.unwrap();
        crate::moves::move_to_new_wallet(&old, WalletKind::Light).await;
        (1..OPERATOR_COUNT).for_each(|index| world.set_fault(index, Some(Fault::Unreachable)));
        world.wait_for_epochs(idle_epoch_count).await;
        let sell = async {
            world.wait_for_epochs(poll_epoch_count).await;
            // No scan of all blocks since the last sync completes any more.
            world.set_fault(0, (poll_epoch_count > 2).then_some(Fault::LargeReplies));
            server.create_probed_sale(build_terms(12)).await
        };
        let poll = async {
            loop {
                drop(server.poll_chain().await);
            }
        };
        let result = tokio::select! { result = sell => result, () = poll => unreachable!() };
        let code = result.map(drop).map_err(|error| error.code());
        assert_eq!(
            code,
            Err("wallet_moved"),
            "idle_epoch_count={idle_epoch_count} poll_epoch_count={poll_epoch_count}"
        );
    }
}

/// The payment of another device makes the server scan, which shows nothing about the operators.
#[tokio::test(start_paused = true)]
async fn failed_probe_is_not_repeated_after_a_scan() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let server = phone.copy_database();
    let create_sale = async || {
        let id = generate_payment_id();
        let terms = RequestTerms {
            id,
            ..build_terms(12)
        };
        world.take_calls();
        server.create_probed_sale(terms).await.unwrap();
        Vec::from_iter(world.take_calls().iter().map(|call| call.method))
    };
    (0..2).for_each(|index| world.set_fault(index, Some(Fault::Unreachable)));
    assert!(create_sale().await.contains(&"GetManifest"));
    phone.pay_member("rent", HOME_SHARD, 10).await;
    assert!(create_sale().await.contains(&"GetSegment"));
    assert!(!create_sale().await.contains(&"GetManifest"));

    world.set_all_faults(None);
    world.wait_for_epochs(2).await;
    server.sync().await.unwrap();
    assert!(create_sale().await.contains(&"GetManifest"));
}

/// No query gets an answer, so a probe fails only after its timeouts.
#[tokio::test(start_paused = true)]
async fn sale_of_a_server_does_not_wait_for_a_silent_operator() {
    let world = World::start().await;
    let server = world.create_funded_wallet(100).await;
    let _polling = server.begin_polling();
    server.poll_chain().await.unwrap();
    world.set_all_faults(Some(Fault::SilentPeers));
    let started_at = tokio::time::Instant::now();
    server.create_probed_sale(build_terms(12)).await.unwrap();
    let delay = started_at.elapsed();
    assert!(delay < 3 * EPOCH, "delay={delay:?}");
}

/// `serve` answers nothing before its first successful poll.
#[tokio::test(start_paused = true)]
async fn server_that_starts_with_one_operator_completes_a_poll() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world
        .pay_request(&phone.issue_request(Standing).await, 5)
        .await;
    world.wait_for_epochs(200).await;
    world.set_all_faults(Some(Fault::Unreachable));
    world.set_fault(0, Some(Fault::LargeReplies));
    let server = phone.open_again();
    let _polling = server.begin_polling();
    server.poll_chain().await.unwrap();
    assert_eq!(server.get_balance().await.unwrap().private.0, 105);
    world.take_calls();
    assert!(server.poll_chain().await.unwrap_err().is_gateway_failure());
    assert!(
        world
            .take_calls()
            .iter()
            .all(|call| call.method != "GetSegment")
    );
}

/// Rule LIGHT-8. Two devices give their next invoices one tag key, so the customer's counter is 1.
#[tokio::test(start_paused = true)]
async fn new_sale_sees_a_customer_who_has_paid_another_device() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let tablet = phone.copy_database();
    tablet.sync().await.unwrap();
    let first_invoice = phone.issue_request(Invoice).await;
    world.pay_request(&first_invoice, 5).await;
    let (entry, invoice) = tablet.issue_entry(Invoice, None).await.unwrap();
    assert_eq!(invoice.tag_key, first_invoice.tag_key);
    let pay_invoice = async {
        world.wait_for_epochs(2).await;
        world.save_income(REMOTE_SHARD, &invoice, 7);
    };
    let watch = tablet.watch_request(entry.id.parse().unwrap(), 10 * EPOCH, |_| {});
    assert_eq!(tokio::join!(watch, pay_invoice).0.unwrap().received.0, 7);
}

/// Two of the five operators are down, so no probe can succeed.
#[tokio::test(start_paused = true)]
async fn failed_probe_is_not_repeated_before_the_next_sync() {
    let world = World::start().await;
    let old = world.create_funded_wallet(100).await;
    let server = old.copy_database();
    let create_terms = || RequestTerms {
        id: generate_payment_id(),
        ..build_terms(12)
    };
    (0..2).for_each(|index| world.set_fault(index, Some(Fault::Unreachable)));
    server.create_probed_sale(create_terms()).await.unwrap();
    server.create_new_sale(create_terms()).await.unwrap();
    world.take_calls();
    server.create_new_sale(create_terms()).await.unwrap();
    let call_count = world.take_calls().len();
    server.create_probed_sale(create_terms()).await.unwrap();
    assert_eq!(world.take_calls().len(), call_count);

    world.set_all_faults(None);
    world.wait_for_epochs(2).await;
    server.sync().await.unwrap();
    crate::moves::move_to_new_wallet(&old, WalletKind::Light).await;
    let refusal = server.create_probed_sale(create_terms()).await;
    assert_eq!(refusal.unwrap_err().code(), "wallet_moved");
}
