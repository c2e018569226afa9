//! Invoices, sweeps and view-only wallets.

use std::num::NonZeroUsize;

use futures::future::join_all;
use shardnote_protocol::{
    amount::Amount,
    keys::Diversifier,
    request::{PaymentUri, RequestKind, TagKey},
    text::Memo,
};
use shardnote_wallet::{
    HistoryQuery, Operation, PaymentIdOrigin, PaymentOptions, PaymentRequest, RequestStatus,
    RequestTerms, Transfer, TransferAmount, Wallet, WalletError,
};
use shardnote_wallet_core::Wage;

use crate::harness::*;

async fn prepare_transfer(
    payer: &Wallet,
    id: Option<&str>,
    payee: &PaymentUri,
    amount: TransferAmount,
) -> Result<(PaymentRequest, Amount), WalletError> {
    let transfer = Transfer {
        id: match id {
            Some(id) => id.parse().unwrap(),
            None => payer.select_payment_id(payee).await?,
        },
        id_origin: PaymentIdOrigin::Chosen,
        payee: payee.clone(),
        amount,
        memo: Memo::default(),
    };
    payer
        .prepare_transfer(transfer, &PaymentOptions::default())
        .await
}

/// Returns a wallet on shard 0 with `note_count` notes of 10, at most 30.
async fn create_shop(harness: &Harness, founder: &Wallet, note_count: u32) -> Wallet {
    let (shop, _) = harness.create_wallet("shop", 0).await;
    for part_indexes in [0..note_count / 2, note_count / 2..note_count] {
        pay_and_settle(
            founder,
            &build_payout("sales", &shop.address(), 10, part_indexes),
        )
        .await;
    }
    shop
}

#[tokio::test]
async fn invoice_is_paid_once_and_identified() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let mut invoices = Vec::new();
    for id in ["first", "second", "third"] {
        let terms = RequestTerms {
            id: id.parse().unwrap(),
            kind: RequestKind::Invoice,
            amount: Some(Amount(50)),
            memo: None,
            lifetime: None,
        };
        let uri = shop.create_request(terms).await.unwrap().uri;
        invoices.push(PaymentUri::parse_payee(&uri, shop.genesis().id()).unwrap());
    }
    let result = prepare_transfer(&customer, None, &invoices[1], TransferAmount::Exact(49)).await;
    assert!(matches!(result, Err(WalletError::AmountMismatch)));
    for _ in 0..2 {
        let (request, _) =
            prepare_transfer(&customer, None, &invoices[1], TransferAmount::Requested)
                .await
                .unwrap();
        pay_and_settle(&customer, &request).await;
    }
    let result = prepare_transfer(
        &customer,
        Some("again"),
        &invoices[1],
        TransferAmount::Requested,
    )
    .await;
    assert!(matches!(
        result,
        Err(WalletError::InvoiceAlreadyPaid { .. })
    ));
    pay_and_settle(
        &customer,
        &build_request("short", invoices[2].address.clone(), 49),
    )
    .await;

    assert_eq!(fetch_private_balance(&shop).await, 99);
    let requests = shop.list_requests().await.unwrap();
    let statuses: Vec<_> = requests.iter().map(|request| request.status).collect();
    assert_eq!(
        statuses,
        [
            RequestStatus::Open,
            RequestStatus::Paid,
            RequestStatus::Underpaid
        ]
    );
    let history = shop.list_history(HistoryQuery::default()).await.unwrap();
    assert_eq!(history[0].request_id.as_deref(), Some("second"));
}

#[tokio::test]
async fn concurrent_payments_of_one_invoice_pay_it_once() {
    assert_concurrent_payments_pay_once(|payee| {
        let invoice = PaymentUri {
            kind: RequestKind::Invoice,
            ..PaymentUri::from_address(payee.generate_address())
        };
        [invoice.clone(), invoice]
    })
    .await;
}

/// Returns two light invoices of one order, as two devices issue them: they share only the order tag.
fn build_light_invoices(payee: &Wallet) -> [PaymentUri; 2] {
    [1, 2].map(|byte| {
        let mut suffix = [byte; 10];
        suffix[4..].fill(7);
        let diversifier = Diversifier::from_light_suffix(suffix);
        let address = payee
            .viewing_key()
            .derive_address(payee.shard(), diversifier);
        PaymentUri {
            kind: RequestKind::Invoice,
            tag_key: Some(TagKey([byte; 16])),
            ..PaymentUri::from_address(address)
        }
    })
}

/// Unlike a light wallet, a scan wallet has no head that serializes its payments.
#[tokio::test]
async fn concurrent_payments_of_two_addresses_of_a_light_order_pay_it_once() {
    assert_concurrent_payments_pay_once(build_light_invoices).await;
}

#[tokio::test]
async fn payroll_with_two_addresses_of_a_light_order_is_refused() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let invoices = build_light_invoices(&harness.create_wallet("payee", 0).await.0);
    let wages = (1..).zip(invoices).map(|(line_number, payee)| Wage {
        line_number,
        payee,
        amount: 5,
        memo: Memo::default(),
    });
    let options = PaymentOptions::default();
    let result = founder.plan_payroll(None, wages.collect(), &options).await;
    let error = result.map(drop).expect_err("both rows are planned");
    assert!(error.to_string().contains("also on line 1"), "{error}");
}

async fn assert_concurrent_payments_pay_once(build_invoices: fn(&Wallet) -> [PaymentUri; 2]) {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let payer = create_shop(&harness, &founder, 4).await;
    let mut requests = Vec::new();
    for (id, invoice) in ["first", "second"]
        .into_iter()
        .zip(build_invoices(&founder))
    {
        let result = prepare_transfer(&payer, Some(id), &invoice, TransferAmount::Exact(5)).await;
        requests.push(result.unwrap().0);
    }
    let options = harness.stop_clock_until_submission();
    let results = join_all(requests.iter().map(|request| payer.pay(request, &options))).await;
    let refusals = (results.iter()).filter(|result| {
        matches!(
            result,
            Err(WalletError::InvoiceAlreadyPaid { .. } | WalletError::InvoiceInTransit { .. })
        )
    });
    assert_eq!(refusals.count(), 1, "{results:?}");
    assert_eq!(fetch_private_balance(&payer).await, 40 - 5 - FEE);
}

#[tokio::test]
async fn whole_balance_is_sent_at_quoted_fees() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let shop = create_shop(&harness, &founder, 20).await;
    let payee = PaymentUri::from_address(founder.address());
    for expected_count in [3, 0] {
        let (request, amount) = prepare_transfer(&shop, Some("all"), &payee, TransferAmount::All)
            .await
            .unwrap();
        let quote = shop
            .quote_transfer(&request.id, amount, &PaymentOptions::default())
            .await
            .unwrap();
        assert_eq!(
            (amount.0, quote.transaction_count),
            (200 - 3 * FEE, expected_count)
        );
        pay_and_settle(&shop, &request).await;
    }
    assert_eq!(fetch_private_balance(&shop).await, 0);
    assert_eq!(fetch_private_balance(&founder).await, 1000 - 5 * FEE);
}

#[tokio::test]
async fn sweep_merges_notes_at_quoted_fees() {
    let harness = Harness::start().await;
    let shop = create_shop(&harness, &harness.create_founder(1000).await, 10).await;
    let (note_count, options) = (NonZeroUsize::MIN, PaymentOptions::default());
    let quote = shop.quote_sweep(note_count, &options).await.unwrap();
    assert_eq!(shop.sweep_notes(note_count, &options).await.unwrap(), quote);
    assert_eq!(
        (
            quote.transaction_count,
            shop.sweeper().count_notes().await.unwrap()
        ),
        (2, 1)
    );
    assert_eq!(fetch_private_balance(&shop).await, 100 - quote.fees.0);
}

/// Rule KEY-2.
#[tokio::test]
async fn view_only_wallet_sees_everything_and_spends_nothing() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    pay_and_settle(&founder, &build_request("wage", payee.address(), 300)).await;
    let (setup, key) = (
        harness.build_setup("accountant", 2),
        founder.view_only_key(),
    );
    Wallet::restore_view_only(&setup, key, PASSPHRASE, harness.build_options(&[]))
        .await
        .unwrap();
    let accountant = harness.open_wallet("accountant", &[]).await;
    assert_eq!(
        fetch_balances(&accountant).await,
        fetch_balances(&founder).await
    );
    assert_eq!(
        accountant.list_payments().await.unwrap(),
        founder.list_payments().await.unwrap()
    );
    let request = build_request("other", payee.address(), 1);
    let result = accountant.pay(&request, &PaymentOptions::default()).await;
    assert!(matches!(result, Err(WalletError::ViewOnly)));
}

fn build_order(id: &str, amount: u64) -> RequestTerms {
    RequestTerms {
        id: id.parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: Some(Amount(amount)),
        memo: None,
        lifetime: None,
    }
}

/// Like those of release 0.1.0, the founder's mnemonic has no profile, and its address is random.
#[tokio::test]
async fn restore_refuses_paid_order_id_of_release_0_1_0() {
    let harness = Harness::start().await;
    let shop = harness.create_founder(1000).await;
    let (customer, _) = harness.create_wallet("customer", 0).await;
    pay_and_settle(&shop, &build_request("wage", customer.address(), 100)).await;
    let entry = shop.create_request(build_order("new", 5)).await.unwrap();
    let invoice = PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap();
    for (id, address, amount) in [
        (
            "old",
            shop.viewing_key()
                .derive_address(shop.shard(), Diversifier([7; 16])),
            4,
        ),
        ("generated", shop.generate_address(), 5),
        ("new", invoice.address, 5),
    ] {
        pay_and_settle(&customer, &build_request(id, address, amount)).await;
    }
    let copy = harness
        .restore_wallet("copy", 0, &harness.founder_mnemonic)
        .await;
    for result in [
        copy.recover_request(build_order("old", 4)).await,
        copy.create_request(build_order("old", 4)).await,
    ] {
        assert_eq!(result.unwrap_err().code(), "ambiguous_recovery");
    }
    let entry = copy.create_request(build_order("next", 5)).await.unwrap();
    assert_eq!(entry.status, RequestStatus::Open);
}

#[tokio::test]
async fn stale_shop_calls_neither_an_order_new_nor_a_till_in_service() {
    let harness = Harness::start().await;
    let shop = harness
        .restore_wallet("shop", 0, &harness.founder_mnemonic)
        .await;
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let shield = PaymentRequest::new(Operation::Shield { amount: 100 });
    shop.pay(&shield, &options).await.unwrap();
    let (tills, name, order) = (shop.tills(), "front".parse().unwrap(), build_order("17", 4));
    tills.add_till(&name, &options).await.unwrap();
    let stale_gateway = harness.start_stale_gateway().await;
    harness.lock_chains().advance_epochs(1);
    let shop = harness.open_wallet("shop", &[&stale_gateway]).await;
    let tills = shop.tills();
    let results = [
        shop.create_request(order.clone()).await.map(drop),
        shop.recover_request(order.clone()).await.map(drop),
        shop.get_request(order.id).await.map(drop),
        tills
            .add_till(&name, &PaymentOptions::default())
            .await
            .map(drop),
    ];
    assert_eq!(
        results.map(|result| result.map_err(|error| error.code())),
        [Err("stale"); 4]
    );
}

#[tokio::test]
async fn empty_memo_derives_the_same_address_as_no_memo() {
    let harness = Harness::start().await;
    let mut addresses = Vec::new();
    for (name, memo) in [("shop", None), ("copy", Some(Memo::default()))] {
        let shop = harness
            .restore_wallet(name, 0, &harness.founder_mnemonic)
            .await;
        let terms = RequestTerms {
            memo,
            ..build_order("order", 3)
        };
        let entry = shop.create_request(terms).await.unwrap();
        addresses.push(
            PaymentUri::parse_payee(&entry.uri, shop.genesis().id())
                .unwrap()
                .address,
        );
    }
    assert_eq!(addresses[0], addresses[1]);
}
