//! Rules RETURN-1 to RETURN-3: every copy of a payer finds a refund, and a shop's copies make it once.

use std::sync::Arc;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ShardId},
    keys::WalletKind,
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS},
    return_address::RETURN_DAY_COUNT,
};
use shardnote_wallet_core::{
    HistoryQuery, PaymentIdOrigin, PaymentOptions, PaymentStatus, ReceiptNumber, RefundTerms,
    RequestTerms, SaleSelector, Transfer, TransferAmount, WaitTarget, generate_payment_id,
    setup::KeySource,
};

use crate::harness::*;

const PRICE: u64 = 50;
const FUNDS: u64 = 200;
const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

pub async fn create_shop(world: &Arc<World>, kind: WalletKind, shard: ShardId) -> Device {
    let keys = KeySource::New { kind, shard };
    let shop = world.create_device(keys, ReadMethod::Query, None).await;
    let funder = world.create_funded_wallet(FUNDS + FEE).await;
    pay_payee(
        &funder,
        shop.read_default_request().await.unwrap(),
        FUNDS,
        true,
    )
    .await;
    shop
}

pub async fn pay_payee(
    customer: &Device,
    payee: PaymentUri,
    amount: u64,
    omits_return_address: bool,
) -> Option<ReceiptNumber> {
    let options = PaymentOptions {
        omits_return_address,
        ..build_options(WaitTarget::Settled)
    };
    let transfer = Transfer {
        id: generate_payment_id(),
        id_origin: PaymentIdOrigin::Generated,
        payee,
        amount: TransferAmount::Exact(amount),
        memo: "m".repeat(64).parse().unwrap(),
    };
    let (request, _) = customer.prepare_transfer(transfer, &options).await.unwrap();
    customer.pay(&request, &options).await.unwrap().receipt
}

pub async fn buy_item(customer: &Device, shop: &Device) -> ReceiptNumber {
    let invoice = shop.issue_request(RequestKind::Invoice).await;
    pay_payee(customer, invoice, PRICE, false).await.unwrap()
}

pub fn build_terms(receipt: ReceiptNumber, amount: u64) -> RefundTerms {
    RefundTerms {
        sale: SaleSelector::Receipt(receipt),
        amount: Some(Amount(amount)),
        key: None,
        confirmed_equal_count: 0,
        payee: None,
        memo: None,
    }
}

pub async fn pay_refund(shop: &Device, terms: RefundTerms) -> Result<PaymentStatus, &'static str> {
    let options = build_options(WaitTarget::Settled);
    let payment = async {
        let refund = shop.sales().prepare_refund(terms, &options).await?;
        let (request, _) = shop.prepare_transfer(refund.transfer, &options).await?;
        shop.pay(&request, &options).await
    };
    (payment.await.map(|outcome| outcome.status)).map_err(|error| error.code())
}

async fn fetch_returned(shop: &Device, receipt: ReceiptNumber) -> u64 {
    shop.sync().await.unwrap();
    let sale = shop.sales().get_sale(SaleSelector::Receipt(receipt)).await;
    sale.unwrap().returned.unwrap().0
}

/// Checks the balance of `device` and of its restores, and that each lists `refunds` for `receipt`.
async fn verify_payer(device: &Device, receipt: ReceiptNumber, refunds: &[u64]) {
    let expected_balance = FUNDS - PRICE - FEE + refunds.iter().sum::<u64>();
    let by_query = device.restore_mnemonic(ReadMethod::Query).await;
    let by_scan = device.restore_mnemonic(ReadMethod::Scan).await;
    for copy in [device, &by_query, &by_scan] {
        assert_eq!(copy.sync_and_verify().await, expected_balance);
        let mut entries = copy.list_history(HistoryQuery::default()).await.unwrap();
        assert!(entries.iter().any(|entry| entry.receipt == Some(receipt)));
        entries.retain(|entry| entry.return_of == Some(receipt));
        assert_eq!(
            Vec::from_iter(entries.iter().map(|entry| entry.amount.0)),
            refunds
        );
    }
}

#[tokio::test(start_paused = true)]
async fn every_copy_of_a_payer_finds_its_refunds() {
    for (kind, shard) in [
        (WalletKind::Light, HOME_SHARD),
        (WalletKind::Light, REMOTE_SHARD),
        (WalletKind::Scan, REMOTE_SHARD),
    ] {
        let world = World::start().await;
        let shop = create_shop(&world, WalletKind::Scan, shard).await;
        let customer = world.create_funded_wallet_of(kind, FUNDS).await;
        let old_copy = customer.copy_database();
        let receipt = buy_item(&customer, &shop).await;
        for amount in [5, 10, 5] {
            let status = pay_refund(&shop, build_terms(receipt, amount)).await;
            assert_eq!(status, Ok(PaymentStatus::Settled));
        }
        verify_payer(&old_copy, receipt, &[5, 10]).await;
        world.skip_to_midnight(3, 3600);
        world.wait_for_epochs(3).await;
        pay_refund(&shop, build_terms(receipt, 35)).await.unwrap();
        verify_payer(&customer, receipt, &[5, 10, 35]).await;
        // The refunds are spendable, and their address is not mistaken for that of an old invoice.
        let status = customer
            .pay_member("all", REMOTE_SHARD, FUNDS - 3 * FEE)
            .await;
        assert_eq!(status, PaymentStatus::Settled);
        let terms = RequestTerms {
            id: "order-1".parse().unwrap(),
            kind: RequestKind::Invoice,
            amount: Some(Amount(10)),
            memo: None,
            lifetime: None,
        };
        customer.create_request(terms).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn restore_finds_a_purchase_and_its_refund_that_no_seal_has() {
    let world = World::start().await;
    let shop = create_shop(&world, WalletKind::Scan, HOME_SHARD).await;
    let customer = world.create_funded_wallet(FUNDS).await;
    world.cut_off_chains(&[ChainId::Root]);
    let receipt = buy_item(&customer, &shop).await;
    pay_refund(&shop, build_terms(receipt, PRICE))
        .await
        .unwrap();
    verify_payer(&customer, receipt, &[PRICE]).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_copies_never_return_more_than_the_sale() {
    // The amounts of the two copies, the expected number of refusals, and the possible totals.
    let rows = [
        ([30, 30], 0, [30, 30]),
        ([30, 40], 1, [30, 40]),
        ([20, 30], 0, [50, 50]),
    ];
    for (kind, (amounts, refusal_count, totals)) in KINDS
        .into_iter()
        .flat_map(|kind| rows.map(|row| (kind, row)))
    {
        let world = World::start().await;
        let shop = create_shop(&world, kind, HOME_SHARD).await;
        let customer = world.create_funded_wallet(FUNDS).await;
        let receipt = buy_item(&customer, &shop).await;
        // Each amount then has its own smallest sufficient note, so only the lock conflicts.
        let funder = world.create_funded_wallet(FUNDS).await;
        for amount in amounts {
            let payee = shop.read_default_request().await.unwrap();
            pay_payee(&funder, payee, amount + FEE, true).await;
        }
        shop.sync().await.unwrap();
        let copies = [shop.copy_database(), shop.copy_database()];
        // Both copies have planned before either submits.
        let options = build_options(WaitTarget::Settled);
        let mut payments = Vec::new();
        for (copy, amount) in copies.iter().zip(amounts) {
            let refund = copy
                .sales()
                .prepare_refund(build_terms(receipt, amount), &options)
                .await;
            let review = copy
                .review_transfer(refund.unwrap().transfer, &options)
                .await;
            let confirmation = async {
                world.wait_for_epochs(2).await;
                true
            };
            let payment = copy
                .prove_until_confirmed(review.unwrap(), &options, confirmation)
                .await;
            payments.push(copy.pay_confirmed(
                payment.unwrap(),
                &options,
                std::future::pending(),
                |_| true,
            ));
        }
        let results = futures::future::join_all(payments).await;
        let errors = results
            .iter()
            .filter_map(|result| Some(result.as_ref().err()?.code()));
        let outcomes = results.iter().flatten();
        assert_eq!(
            outcomes.filter(|outcome| outcome.is_repeated).count(),
            usize::from(amounts[0] == amounts[1]),
            "{kind:?} {amounts:?}"
        );
        assert_eq!(
            Vec::from_iter(errors),
            vec!["refund_exceeds_sale"; refusal_count],
            "{kind:?} {amounts:?}"
        );
        let restored = shop.restore_mnemonic(ReadMethod::Query).await;
        let returned = customer.sync_and_verify().await + PRICE + FEE - FUNDS;
        assert!(
            totals.contains(&returned),
            "{kind:?} {amounts:?}: returned={returned}"
        );
        for copy in [&copies[0], &copies[1], &restored] {
            assert_eq!(fetch_returned(copy, receipt).await, returned);
            let excess = build_terms(receipt, PRICE - returned + 1);
            assert_eq!(pay_refund(copy, excess).await, Err("refund_exceeds_sale"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn undelivered_purchase_and_refund_are_spendable_again() {
    for kind in KINDS {
        let world = World::start().await;
        let shop = create_shop(&world, kind, HOME_SHARD).await;
        let customer = create_shop(&world, kind, REMOTE_SHARD).await;
        customer.sync().await.unwrap();
        let receipt = buy_item(&customer, &shop).await;
        world.start_refunds(REMOTE_SHARD).await;
        let status = pay_refund(&shop, build_terms(receipt, PRICE)).await;
        assert_eq!(status, Ok(PaymentStatus::Refunded));
        assert_eq!(fetch_returned(&shop, receipt).await, 0);
        let payee = world.create_payee(REMOTE_SHARD);
        assert_eq!(pay_payee(&shop, payee, FUNDS, false).await, None);
        world.cut_off_chains(&[]);
        world.wait_for_epochs(5).await;
        let status = pay_refund(&shop, build_terms(receipt, PRICE)).await;
        assert_eq!(status, Ok(PaymentStatus::Settled));
        let status = shop.pay_member("all", HOME_SHARD, FUNDS - 4 * FEE).await;
        assert_eq!(status, PaymentStatus::Settled);
        customer.sync().await.unwrap();
        assert_eq!(customer.get_balance().await.unwrap().private.0, FUNDS - FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn refund_needs_a_request_without_a_valid_return_address() {
    let world = World::start().await;
    let shop = create_shop(&world, WalletKind::Scan, REMOTE_SHARD).await;
    let customer = world.create_funded_wallet(FUNDS).await;
    let receipt = buy_item(&customer, &shop).await;
    let other_customer = world.create_funded_wallet(FUNDS).await;
    let invoice = shop.issue_request(RequestKind::Invoice).await;
    let anonymous_receipt = pay_payee(&other_customer, invoice, PRICE, true)
        .await
        .unwrap();
    let result = pay_refund(&shop, build_terms(anonymous_receipt, 5)).await;
    assert_eq!(result, Err("no_return_address"));

    world.skip_time(RETURN_DAY_COUNT * TAG_PERIOD_MS - 600_000);
    world.wait_for_epochs(3).await;
    pay_refund(&shop, build_terms(receipt, 5)).await.unwrap();
    world.skip_time(600_000);
    world.wait_for_epochs(3).await;
    let result = pay_refund(&shop, build_terms(receipt, 6)).await;
    assert_eq!(result, Err("return_address_expired"));
    assert_eq!(
        pay_refund(&shop, build_terms(receipt, 5)).await,
        Ok(PaymentStatus::Settled)
    );
    verify_payer(&customer, receipt, &[5]).await;

    let payee = Some(customer.issue_request(RequestKind::Standing).await);
    for (amount, expected) in [
        (46, Err("refund_exceeds_sale")),
        (45, Ok(PaymentStatus::Settled)),
    ] {
        let terms = RefundTerms {
            payee: payee.clone(),
            ..build_terms(receipt, amount)
        };
        assert_eq!(pay_refund(&shop, terms).await, expected);
    }
    assert_eq!(customer.sync_and_verify().await, FUNDS - FEE);
}

#[tokio::test(start_paused = true)]
async fn second_equal_refund_needs_a_key_or_a_confirmation() {
    for kind in KINDS {
        let world = World::start().await;
        let shop = create_shop(&world, kind, HOME_SHARD).await;
        let customer = world.create_funded_wallet(FUNDS).await;
        let receipt = buy_item(&customer, &shop).await;
        let stale_copy = shop.copy_database();
        // The key, the confirmed number of equal refunds, and the expected total of all refunds.
        for (device, key, confirmed_equal_count, expected_total) in [
            (&shop, Some("first"), 0, 10),
            (&stale_copy, None, 0, 10),
            (&shop, None, 1, 20),
            (&stale_copy, None, 1, 20),
            (&shop, None, 0, 20),
            (&stale_copy, None, 2, 30),
            (&shop, None, 2, 30),
            (&shop, Some("fourth"), 0, 40),
        ] {
            let terms = RefundTerms {
                key: key.map(|key| key.parse().unwrap()),
                confirmed_equal_count,
                ..build_terms(receipt, 10)
            };
            assert_eq!(pay_refund(device, terms).await, Ok(PaymentStatus::Settled));
            assert_eq!(fetch_returned(device, receipt).await, expected_total);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refund_without_a_key_repeats_an_undelivered_one_that_has_a_key() {
    let world = World::start().await;
    let shop = create_shop(&world, WalletKind::Scan, HOME_SHARD).await;
    let customer = create_shop(&world, WalletKind::Scan, REMOTE_SHARD).await;
    let receipt = buy_item(&customer, &shop).await;
    let keyed_terms = RefundTerms {
        key: "shoes".parse().ok(),
        memo: "Shoes".parse().ok(),
        ..build_terms(receipt, 3)
    };
    world.start_refunds(REMOTE_SHARD).await;
    assert_eq!(
        pay_refund(&shop, keyed_terms.clone()).await,
        Ok(PaymentStatus::Refunded)
    );
    world.cut_off_chains(&[]);
    world.wait_for_epochs(5).await;
    for terms in [build_terms(receipt, 3), keyed_terms] {
        assert_eq!(pay_refund(&shop, terms).await, Ok(PaymentStatus::Settled));
        assert_eq!(fetch_returned(&shop, receipt).await, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn undelivered_refund_can_go_to_another_address_without_a_key() {
    let world = World::start().await;
    let shop = create_shop(&world, WalletKind::Scan, HOME_SHARD).await;
    let customer = world.create_funded_wallet(FUNDS).await;
    let receipt = buy_item(&customer, &shop).await;
    let refund_sale = async |device: &Device, shard| {
        let terms = RefundTerms {
            payee: Some(world.create_payee(shard)),
            ..build_terms(receipt, 10)
        };
        pay_refund(device, terms).await
    };
    world.start_refunds(REMOTE_SHARD).await;
    assert_eq!(
        refund_sale(&shop, REMOTE_SHARD).await,
        Ok(PaymentStatus::Refunded)
    );
    let copy = shop.copy_database();
    for device in [&shop, &copy, &shop] {
        assert_eq!(
            refund_sale(device, HOME_SHARD).await,
            Ok(PaymentStatus::Settled)
        );
    }
    let sale = shop.sales().get_sale(SaleSelector::Receipt(receipt)).await;
    let sale = sale.unwrap();
    assert_eq!((sale.returned, sale.refunds.len()), (Some(Amount(10)), 2));
}
