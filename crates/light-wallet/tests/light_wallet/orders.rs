//! An order is charged once, whichever device issues its invoice and whichever pays it.

use std::{collections::HashMap, sync::Arc};

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    amount::Amount,
    builder::PlannedOutput,
    chain::ChainId,
    digest::derive_secret,
    encoding::encode,
    keys::{Diversifier, WalletKind},
    request::{PaymentUri, RequestKind, get_expiry_interval, get_tag_period},
    text::PaymentId,
};
use shardnote_wallet_core::{
    Operation, Outcome, PaymentIdOrigin, PaymentRequest, PaymentStatus, RequestStatus,
    RequestTerms, Transfer, TransferAmount, WaitTarget,
};

use crate::harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World, build_options};

pub fn build_terms(amount: u64) -> RequestTerms {
    RequestTerms {
        id: "order-1".parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: Some(Amount(amount)),
        memo: None,
        lifetime: None,
    }
}

pub async fn issue_invoice(shop: &Device, amount: u64) -> PaymentUri {
    let entry = shop.create_request(build_terms(amount)).await.unwrap();
    PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap()
}

fn build_payment(id: &str, output: PlannedOutput) -> PaymentRequest {
    PaymentRequest {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::Private(vec![output]),
    }
}

#[tokio::test(start_paused = true)]
async fn second_device_reports_payment_of_expired_request() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let tablet = phone.copy_database();
    let expires_at_ms = phone.sync().await.unwrap().timestamp_ms + 5 * EPOCH.as_millis() as u64;
    let output = PlannedOutput {
        expires_at_ms: Some(expires_at_ms),
        ..world.create_payee(REMOTE_SHARD).plan_output(10)
    };
    let (request, options) = (
        build_payment("lunch", output),
        build_options(WaitTarget::Settled),
    );
    for device in [&phone, &tablet] {
        let outcome = device.pay(&request, &options).await.unwrap();
        assert_eq!(outcome.status, PaymentStatus::Settled);
        world.wait_for_epochs(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_and_backup_refuse_paid_order_id() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let backup = shop.copy_database();
    world.pay_request(&issue_invoice(&shop, 12).await, 12).await;
    for device in [backup, shop.restore_mnemonic(ReadMethod::Query).await] {
        device.sync().await.unwrap();
        let result = device.create_request(build_terms(12)).await;
        assert_eq!(
            result
                .map(|entry| entry.outcome)
                .map_err(|error| error.code()),
            Err("request_id_paid")
        );
        let error = device.get_request(build_terms(12).id).await.unwrap_err();
        assert_eq!(error.code(), "request_terms_missing");
        let entry = device.recover_request(build_terms(12)).await.unwrap();
        assert_eq!(entry.outcome, Some(Outcome::Paid));
    }
}

/// The devices give the order different tag keys, and so different addresses.
#[tokio::test(start_paused = true)]
async fn invoices_of_two_devices_for_one_order_are_paid_once() {
    let world = World::start().await;
    let (shop, customer) = (
        world.create_wallet().await,
        world.create_funded_wallet(100).await,
    );
    let (copy, other_sale) = (shop.copy_database(), shop.copy_database());
    copy.issue_request(RequestKind::Invoice).await;
    let invoices = [
        issue_invoice(&shop, 12).await,
        issue_invoice(&copy, 12).await,
    ];
    issue_invoice(&other_sale, 9).await;
    let mut results = Vec::new();
    for (id, invoice) in ["first", "second"].into_iter().zip(invoices) {
        let request = build_payment(id, invoice.plan_output(12));
        let options = build_options(WaitTarget::Settled);
        let result = customer.pay(&request, &options).await;
        results.push(result.map(drop).map_err(|error| error.code()));
    }
    assert_eq!(results, [Ok(()), Err("invoice_already_paid")]);
    for (device, expected_outcome) in [
        (&shop, Outcome::Paid),
        (&copy, Outcome::Paid),
        (&other_sale, Outcome::Wait),
    ] {
        device.sync().await.unwrap();
        let entry = device.get_request(build_terms(12).id).await.unwrap();
        assert_eq!(entry.outcome, Some(expected_outcome));
    }
}

/// Returns a restored shop whose order was paid 12 at an address of release 0.2.0, whose nonce is random.
async fn restore_shop_with_old_sale(world: &Arc<World>) -> Device {
    let shop = world.create_wallet().await;
    let invoice = replace_nonce(&shop, issue_invoice(&shop, 12).await, [7; 6]);
    world.pay_request(&invoice, 12).await;
    shop.restore_mnemonic(ReadMethod::Query).await
}

/// Returns `invoice`, which is the first of `shop`, with `nonce` as its order tag.
fn replace_nonce(shop: &Device, mut invoice: PaymentUri, nonce: [u8; 6]) -> PaymentUri {
    let interval = get_expiry_interval(get_tag_period(invoice.expires_at_ms.unwrap()));
    let (key, key_id) = (shop.viewing_key(), encode(&(2u8, interval, 0u64)));
    let parts = [&key.diversifier_key[..], &nonce, &key_id];
    let mut suffix = *derive_secret::<10>("shardnote 2 light diversifier", &parts);
    suffix[4..].copy_from_slice(&nonce);
    invoice.address = key.derive_address(shop.shard(), Diversifier::from_light_suffix(suffix));
    invoice
}

#[tokio::test(start_paused = true)]
async fn recovery_is_refused_while_an_unidentified_payment_has_its_amount() {
    let world = World::start().await;
    let shop = restore_shop_with_old_sale(&world).await;
    let error = shop.recover_request(build_terms(12)).await.unwrap_err();
    assert_eq!(error.code(), "ambiguous_recovery");
    let entry = shop.recover_request(build_terms(9)).await.unwrap();
    assert_eq!(entry.outcome, Some(Outcome::Wait));
}

#[tokio::test(start_paused = true)]
async fn restore_refuses_paid_order_id_of_an_earlier_release() {
    let world = World::start().await;
    let shop = restore_shop_with_old_sale(&world).await;
    shop.sync().await.unwrap();
    let result = shop.create_request(build_terms(12)).await;
    let error = result.expect_err("the paid order has a new invoice");
    assert_eq!(error.code(), "ambiguous_recovery");
    let entry = shop.create_new_sale(build_terms(12)).await.unwrap();
    assert_eq!(entry.outcome, Some(Outcome::Wait));
    let create_request = async |id: &str, amount| {
        let terms = RequestTerms {
            id: id.parse().unwrap(),
            ..build_terms(amount)
        };
        let result = shop.open_again().create_request(terms).await;
        result
            .map(|entry| entry.outcome)
            .map_err(|error| error.code())
    };
    assert_eq!(create_request("order-2", 9).await, Ok(Some(Outcome::Wait)));
    assert_eq!(
        create_request("order-3", 12).await,
        Err("ambiguous_recovery")
    );
    shop.close_legacy_orders().await.unwrap();
    assert_eq!(create_request("order-3", 12).await, Ok(Some(Outcome::Wait)));
}

#[tokio::test(start_paused = true)]
async fn payments_to_other_ids_refuse_no_invoice_of_their_amount() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let copy = shop.copy_database();
    for request in [
        shop.generate_request().await.unwrap().0,
        copy.issue_request(RequestKind::Invoice).await,
        issue_invoice(&copy, 12).await,
    ] {
        world.pay_request(&request, 12).await;
    }
    let [recovered, created] = ["order-2", "order-3"].map(|id| RequestTerms {
        id: id.parse().unwrap(),
        ..build_terms(12)
    });
    for result in [
        shop.recover_request(recovered).await,
        shop.create_request(created).await,
    ] {
        assert_eq!(result.unwrap().outcome, Some(Outcome::Wait));
    }
}

/// Rule REQ-3.
#[tokio::test(start_paused = true)]
async fn restore_refuses_order_of_an_earlier_release_that_was_paid_with_another_memo() {
    let world = World::start().await;
    let shop = restore_shop_with_old_sale(&world).await;
    let terms = RequestTerms {
        memo: "Tea".parse().ok(),
        ..build_terms(12)
    };
    let result = shop.create_request(terms).await;
    let error = result.expect_err("the paid order has a new invoice");
    assert_eq!(error.code(), "ambiguous_recovery");
}

#[tokio::test(start_paused = true)]
async fn concurrent_payments_of_two_addresses_of_one_order_pay_once() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let (copy, customer) = (shop.copy_database(), world.create_funded_wallet(100).await);
    copy.issue_request(RequestKind::Invoice).await;
    let [first, second] = [
        ("first", issue_invoice(&shop, 12).await),
        ("second", issue_invoice(&copy, 12).await),
    ]
    .map(|(id, invoice)| build_payment(id, invoice.plan_output(12)));
    let options = build_options(WaitTarget::Settled);
    let results = tokio::join!(
        customer.pay(&first, &options),
        customer.pay(&second, &options)
    );
    let mut results =
        [results.0, results.1].map(|result| result.map(drop).map_err(|error| error.code()));
    results.sort_unstable();
    assert!(
        matches!(
            results,
            [Ok(()), Err("invoice_already_paid" | "invoice_in_transit")]
        ),
        "{results:?}"
    );
}

/// Pays `invoice` with its default id. Unless `memo` is empty, it replaces the invoice's.
async fn pay_with_memo(
    customer: &Device,
    invoice: &PaymentUri,
    memo: &str,
) -> Result<(), &'static str> {
    let options = build_options(WaitTarget::Settled);
    let transfer = Transfer {
        id: customer.select_payment_id(invoice).await.unwrap(),
        id_origin: PaymentIdOrigin::Generated,
        payee: invoice.clone(),
        amount: TransferAmount::Requested,
        memo: memo.parse().unwrap(),
    };
    let prepared = customer.prepare_transfer(transfer, &options).await;
    let (request, _) = prepared.map_err(|error| error.code())?;
    let result = customer.pay(&request, &options).await;
    result.map(drop).map_err(|error| error.code())
}

#[tokio::test(start_paused = true)]
async fn payers_memo_does_not_make_another_sale_paid() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let customer = world.create_funded_wallet(100).await;
    let mut invoices = Vec::new();
    for memo in ["Coffee", "Tea"] {
        let terms = RequestTerms {
            memo: memo.parse().ok(),
            ..build_terms(12)
        };
        let entry = shop.copy_database().create_request(terms).await.unwrap();
        invoices.push(PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap());
    }
    for invoice in &invoices {
        assert_eq!(pay_with_memo(&customer, invoice, "Ana").await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn payers_memo_does_not_pay_another_address_of_an_order() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let (copy, customer) = (shop.copy_database(), world.create_funded_wallet(100).await);
    copy.issue_request(RequestKind::Invoice).await;
    let invoices = [
        issue_invoice(&shop, 12).await,
        issue_invoice(&copy, 12).await,
    ];
    assert_eq!(pay_with_memo(&customer, &invoices[0], "").await, Ok(()));
    assert_eq!(
        pay_with_memo(&customer, &invoices[1], "Ana").await,
        Err("invoice_already_paid")
    );
}

#[tokio::test(start_paused = true)]
async fn request_with_an_empty_memo_repeats_one_without_a_memo() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let entry = shop.create_request(build_terms(12)).await.unwrap();
    let terms = RequestTerms {
        memo: Some(Default::default()),
        ..build_terms(12)
    };
    assert_eq!(shop.create_request(terms).await.unwrap().uri, entry.uri);
}

pub async fn fetch_status(device: &Device) -> (RequestStatus, Outcome) {
    device.sync().await.unwrap();
    let entry = device.get_request(build_terms(12).id).await.unwrap();
    (entry.status, entry.outcome.unwrap())
}

pub async fn issue_expiring_invoice(shop: &Device, epoch_count: u32) -> PaymentUri {
    let terms = RequestTerms {
        lifetime: Some((epoch_count * EPOCH).into()),
        ..build_terms(12)
    };
    let entry = shop.create_request(terms).await.unwrap();
    PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap()
}

pub fn save_invoice_payment(world: &World, invoice: &PaymentUri) {
    let output = match invoice.tag_key {
        Some(_) => world.plan_income(0, invoice, 12, world.day()),
        None => invoice.plan_output(12),
    };
    world.save_transactions([world.build_transaction(REMOTE_SHARD, vec![output])]);
}

/// Rule REQ-4. A copy does not know the later expiry that another copy has given its order.
async fn check_late_payment(kind: WalletKind, clock_step_back_ms: u64) {
    let world = World::start().await;
    let shop = world.create_wallet_of_kind(kind).await;
    let copy = shop.copy_database();
    issue_expiring_invoice(&shop, 200).await;
    world.wait_for_epochs(180).await;
    let invoice = issue_expiring_invoice(&copy, 200).await;
    world.wait_for_epochs(160).await;
    assert_eq!(
        fetch_status(&shop).await,
        (RequestStatus::Expired, Outcome::Unpaid)
    );
    world.lock_ledger().chains.now_ms -= clock_step_back_ms;
    world.wait_for_epochs(2).await;
    save_invoice_payment(&world, &invoice);
    world.wait_for_epochs(2).await;
    assert_eq!(
        [fetch_status(&shop).await, fetch_status(&copy).await],
        [RequestStatus::PaidLate, RequestStatus::Paid].map(|status| (status, Outcome::Paid)),
        "{kind:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn unpaid_order_is_paid_late_through_a_later_invoice_of_another_copy() {
    check_late_payment(WalletKind::Light, 0).await;
}

#[tokio::test(start_paused = true)]
async fn payment_is_late_after_all_clocks_have_gone_back() {
    for kind in [WalletKind::Light, WalletKind::Scan] {
        check_late_payment(kind, 300_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn payment_that_an_outage_delays_is_not_late() {
    for kind in [WalletKind::Light, WalletKind::Scan] {
        let world = World::start().await;
        let shop = world.create_wallet_of_kind(kind).await;
        let invoice = issue_expiring_invoice(&shop, 5).await;
        world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
        save_invoice_payment(&world, &invoice);
        world.wait_for_epochs(150).await;
        assert_eq!(fetch_status(&shop).await.1, Outcome::Wait, "{kind:?}");
        world.cut_off_chains(&[]);
        world.wait_for_epochs(2).await;
        let expected = (RequestStatus::Paid, Outcome::Paid);
        assert_eq!(fetch_status(&shop).await, expected, "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn quote_refuses_an_expired_invoice_unless_it_is_paid() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let expires_at_ms = phone.sync().await.unwrap().timestamp_ms + 5 * EPOCH.as_millis() as u64;
    let output = PlannedOutput {
        expires_at_ms: Some(expires_at_ms),
        ..world.create_payee(REMOTE_SHARD).plan_output(10)
    };
    let [paid, unpaid] = ["lunch", "dinner"].map(|id| build_payment(id, output.clone()));
    let options = build_options(WaitTarget::Settled);
    phone.pay(&paid, &options).await.unwrap();
    world.wait_for_epochs(10).await;
    let quote = phone.quote_request(&paid, Amount(10), &options).await;
    assert_eq!(quote.unwrap().transaction_count, 0);
    let result = phone.quote_request(&unpaid, Amount(10), &options).await;
    let error = result
        .map(drop)
        .expect_err("the expired invoice has a quote");
    assert_eq!(error.code(), "request_expired");
}

/// Returns the terms of the first two orders whose ids give the addresses of the light `shop` the same 32 bits.
fn find_colliding_orders(shop: &Device) -> [RequestTerms; 2] {
    let mut earlier_ids = HashMap::new();
    let ids = (0u64..).find_map(|index| {
        let id: PaymentId = format!("order-{index}").parse().unwrap();
        let diversifier = shop.context.account.derive_request_diversifier(&id);
        let earlier_id = earlier_ids.insert(diversifier.0[10..14].to_vec(), id.clone())?;
        Some([earlier_id, id])
    });
    (ids.unwrap()).map(|id| RequestTerms {
        id,
        ..build_terms(12)
    })
}

#[tokio::test(start_paused = true)]
async fn payment_counts_for_one_of_two_orders_with_one_tag() {
    for is_issued_before_payment in [true, false] {
        let world = World::start().await;
        let shop = world.create_wallet().await;
        let [paid, unpaid] = find_colliding_orders(&shop);
        let uri = shop.create_request(paid.clone()).await.unwrap().uri;
        if is_issued_before_payment {
            shop.create_request(unpaid.clone()).await.unwrap();
        }
        let invoice = PaymentUri::parse_payee(&uri, shop.genesis().id()).unwrap();
        world.pay_request(&invoice, 12).await;
        for (terms, expected) in [(unpaid, RequestStatus::Open), (paid, RequestStatus::Paid)] {
            assert_eq!(shop.create_request(terms).await.unwrap().status, expected);
        }
    }
}

/// The address has no room for more of the id, and the first copy does not know the second's request.
///
/// Trigger: Two copies of a light wallet issue orders with equal terms whose ids share 32 bits of a digest, as 1 of 4 billion pairs do.
/// Effect: The payment of one also makes the other `paid`.
/// Severity: Wrong answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "another order's payment has counted")]
async fn payment_counts_for_no_order_of_another_copy_with_its_tag() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let (copy, [paid, unpaid]) = (shop.copy_database(), find_colliding_orders(&shop));
    shop.create_request(unpaid.clone()).await.unwrap();
    // The two orders get different tag keys, and so different addresses.
    copy.issue_request(RequestKind::Invoice).await;
    let uri = copy.create_request(paid).await.unwrap().uri;
    let invoice = PaymentUri::parse_payee(&uri, shop.genesis().id()).unwrap();
    world.pay_request(&invoice, 12).await;
    let status = shop.create_request(unpaid).await.unwrap().status;
    assert!(
        status != RequestStatus::Paid,
        "another order's payment has counted"
    );
}
