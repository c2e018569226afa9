//! Rule REQ-2: dates and ledger times after an outage of the root, and an outcome that is final.

use shardnote_protocol::{
    chain::ChainId,
    keys::WalletKind,
    request::{PaymentUri, TAG_PERIOD_MS},
    return_address::RETURN_DAY_COUNT,
};
use shardnote_wallet_core::{Lifetime, Outcome, RequestStatus, RequestTerms, SaleSelector};

use crate::{
    gateway::Fault,
    harness::{Device, HOME_SHARD, World},
    orders::{build_terms, fetch_status, issue_expiring_invoice, save_invoice_payment},
    refunds::{buy_item, create_shop},
};

const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

/// Issues an order that expires in 15 epochs.
async fn issue_dated_invoice(world: &World, shop: &Device) -> (RequestTerms, PaymentUri) {
    let expires_at_ms = world.lock_ledger().chains.now_ms + 15_000;
    let terms = RequestTerms {
        lifetime: Some(Lifetime::Absolute { expires_at_ms }),
        ..build_terms(12)
    };
    let entry = shop.create_request(terms.clone()).await.unwrap();
    let invoice = PaymentUri::parse_payee(&entry.uri, shop.genesis().id());
    (terms, invoice.unwrap())
}

/// Stops the root for 200 epochs. `other_chains` stay cut off.
async fn stall_root(world: &World, other_chains: &[ChainId]) {
    world.cut_off_chains(&[&[ChainId::Root], other_chains].concat());
    world.skip_time(200_000);
    world.cut_off_chains(other_chains);
    world.wait_for_epochs(4).await;
}

#[tokio::test(start_paused = true)]
async fn order_that_is_recovered_after_an_outage_waits_for_its_payment() {
    for kind in KINDS {
        let world = World::start().await;
        let shop = world.create_wallet_of_kind(kind).await;
        let copy = shop.copy_database();
        let (terms, invoice) = issue_dated_invoice(&world, &shop).await;
        world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
        save_invoice_payment(&world, &invoice);
        world.wait_for_epochs(2).await;
        stall_root(&world, &[ChainId::Shard(HOME_SHARD)]).await;
        let entry = copy.recover_request(terms).await.unwrap();
        assert_eq!(entry.outcome, Some(Outcome::Wait), "{kind:?}");
        world.cut_off_chains(&[]);
        world.wait_for_epochs(4).await;
        let expected = (RequestStatus::Paid, Outcome::Paid);
        assert_eq!(fetch_status(&copy).await, expected, "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn punctual_payment_is_not_late_in_a_copy_that_recovers_it_after_an_outage() {
    for kind in KINDS {
        let world = World::start().await;
        let shop = world.create_wallet_of_kind(kind).await;
        let copy = shop.copy_database();
        let (terms, invoice) = issue_dated_invoice(&world, &shop).await;
        save_invoice_payment(&world, &invoice);
        world.wait_for_epochs(30).await;
        stall_root(&world, &[]).await;
        let entry = copy.recover_request(terms).await.unwrap();
        assert_eq!(entry.status, RequestStatus::Paid, "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unpaid_order_that_is_recovered_after_an_outage_becomes_unpaid() {
    let world = World::start().await;
    let shop = world.create_wallet_of_kind(WalletKind::Scan).await;
    let copy = shop.copy_database();
    let (terms, _) = issue_dated_invoice(&world, &shop).await;
    stall_root(&world, &[]).await;
    copy.recover_request(terms).await.unwrap();
    world.wait_for_epochs(135).await;
    assert_eq!(fetch_status(&copy).await.1, Outcome::Unpaid);
}

#[tokio::test(start_paused = true)]
async fn unpaid_invoice_stays_final_in_a_stale_wallet() {
    for kind in KINDS {
        let world = World::start().await;
        let shop = world.create_wallet_of_kind(kind).await;
        issue_expiring_invoice(&shop, 5).await;
        world.wait_for_epochs(140).await;
        assert_eq!(fetch_status(&shop).await.1, Outcome::Unpaid);
        world.set_all_faults(Some(Fault::Unreachable));
        shop.sync().await.unwrap_err();
        let entry = shop.get_request(build_terms(12).id).await.unwrap();
        assert_eq!(
            (entry.outcome, entry.finality.is_final, entry.stale),
            (Some(Outcome::Unpaid), true, true)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn return_deadline_is_a_date_also_after_an_outage() {
    let world = World::start().await;
    let shop = create_shop(&world, WalletKind::Scan, HOME_SHARD).await;
    let customer = world.create_funded_wallet(200).await;
    stall_root(&world, &[]).await;
    let selector = SaleSelector::Receipt(buy_item(&customer, &shop).await);
    shop.sync().await.unwrap();
    let sale = shop.sales().get_sale(selector).await.unwrap();
    let expected_ms = sale.timestamp_ms + RETURN_DAY_COUNT * TAG_PERIOD_MS;
    let error_ms = sale.returnable_until_ms.unwrap().abs_diff(expected_ms);
    assert!(error_ms <= 3000, "error_ms={error_ms}");
}

/// Issuing writes nothing to the ledger, so the first copy sees the same without the second invoice.
///
/// Trigger: Two copies of a shop issue one order at different times with `--expires-in`.
/// Effect: The first can say `unpaid` while the later invoice is payable, and then `paid_late`.
/// Severity: Wrong answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an unpaid order was paid")]
async fn order_with_two_expiries_is_not_paid_after_it_was_unpaid() {
    let world = World::start().await;
    let shop = world.create_wallet_of_kind(WalletKind::Scan).await;
    let copy = shop.copy_database();
    issue_expiring_invoice(&shop, 5).await;
    let invoice = issue_expiring_invoice(&copy, 200).await;
    world.wait_for_epochs(140).await;
    let was_unpaid = fetch_status(&shop).await.1 == Outcome::Unpaid;
    save_invoice_payment(&world, &invoice);
    world.wait_for_epochs(2).await;
    let is_paid = fetch_status(&shop).await.1 == Outcome::Paid;
    assert!(!(was_unpaid && is_paid), "an unpaid order was paid");
}
