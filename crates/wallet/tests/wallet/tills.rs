//! Till keys, the outcome of an invoice, and what copies of a shop or a till know.

use std::{fs, time::Duration};

use shardnote_protocol::{
    address::TextForm,
    amount::Amount,
    chain::{ChainId, ShardId, ZoneId},
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS},
    till::TillKey,
};
use shardnote_wallet::{
    DirectoryStorage, HistoryQuery, Lifetime, Operation, Outcome, Payment, PaymentOptions,
    PaymentRequest, RequestEntry, RequestStatus, RequestTerms, Wallet, WalletError,
};

use crate::{harness::*, simulated_host::Device};

const PRICE: u64 = 50;

fn build_terms(id: &str) -> RequestTerms {
    RequestTerms {
        id: id.parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: Some(Amount(PRICE)),
        memo: None,
        lifetime: Some(Lifetime::Relative {
            duration_ms: 7 * TAG_PERIOD_MS,
        }),
    }
}

async fn issue_invoice(wallet: &Wallet, terms: RequestTerms) -> PaymentUri {
    let entry = wallet.create_request(terms).await.unwrap();
    PaymentUri::parse_payee(&entry.uri, wallet.genesis().id()).unwrap()
}

fn build_payment(invoice: &PaymentUri) -> PaymentRequest {
    PaymentRequest::new(Operation::Private(vec![invoice.plan_output(PRICE)]))
}

async fn make_sale(customer: &Wallet, seller: &Wallet, id: &str) {
    pay_and_settle(
        customer,
        &build_payment(&issue_invoice(seller, build_terms(id)).await),
    )
    .await;
}

async fn fetch_request(wallet: &Wallet, id: &str) -> RequestEntry {
    wallet.sync().await.unwrap();
    wallet.get_request(id.parse().unwrap()).await.unwrap()
}

async fn add_till(shop: &Wallet, name: &str) -> TillKey {
    shop.tills()
        .add_till(&name.parse().unwrap(), &PaymentOptions::default())
        .await
        .unwrap()
        .1
}

async fn import_till(harness: &Harness, name: &str, key: &TillKey) -> Wallet {
    let network_id = *harness.lock_chains().ledger.network.genesis.id();
    let key = TillKey::from_text(&key.to_text(&network_id), &network_id).unwrap();
    Wallet::restore_till(
        &harness.build_setup(name, 2),
        key,
        PASSPHRASE,
        harness.build_options(&[]),
    )
    .await
    .unwrap()
}

#[track_caller]
fn assert_error_code<T>(result: Result<T, WalletError>, expected_code: &str) {
    assert_eq!(result.err().map(|error| error.code()), Some(expected_code));
}

fn skip_days(harness: &Harness, day_count: u64) {
    let mut chains = harness.lock_chains();
    chains.ledger.now_ms += day_count * TAG_PERIOD_MS;
    chains.advance_epochs(4);
}

/// Rules TILL-1, TILL-2 and TILL-4.
#[tokio::test]
async fn till_sees_only_its_sales_and_every_copy_of_the_shop_sees_all() {
    let harness = Harness::start().await;
    let shop = harness.create_founder(1000).await;
    let (front, back) = (
        import_till(&harness, "front", &add_till(&shop, "front").await).await,
        import_till(&harness, "back", &add_till(&shop, "back").await).await,
    );
    let (neighbor, _) = harness.create_wallet("neighbor", 0).await;
    let (visitor, _) = harness.create_wallet("visitor", 1).await;
    for (id, customer, till) in [("wage-1", &neighbor, &front), ("wage-2", &visitor, &back)] {
        pay_and_settle(&shop, &build_request(id, customer.address(), 300)).await;
        make_sale(customer, till, "order-1").await;
    }
    for till in [&front, &back] {
        assert_eq!(fetch_history(till).await, ["incoming private 50 settled"]);
        assert_eq!(
            fetch_request(till, "order-1").await.status,
            RequestStatus::Paid
        );
        assert_error_code(till.get_balance().await, "till_restricted");
        assert_error_code(till.tills().list_tills().await, "till_restricted");
        assert_error_code(
            till.disclose_payment(&"wage-1".parse().unwrap(), None)
                .await,
            "unknown_payment",
        );
        let request = build_request("theft", visitor.address(), 1);
        assert_error_code(
            till.pay(&request, &PaymentOptions::default()).await,
            "view_only",
        );
    }
    for seller in [&shop, &front] {
        let request = build_payment(&issue_invoice(seller, build_terms("refund")).await);
        assert_error_code(
            shop.pay(&request, &PaymentOptions::default()).await,
            "own_invoice",
        );
    }

    let restored = harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    let setup = harness.build_setup("accountant", 0);
    let accountant = Wallet::restore_view_only(
        &setup,
        shop.view_only_key(),
        PASSPHRASE,
        harness.build_options(&[]),
    )
    .await
    .unwrap();
    let expected_balance = 1000 - 2 * 300 + 2 * PRICE - 4 * FEE;
    for copy in [&shop, &restored, &accountant] {
        assert_eq!(fetch_private_balance(copy).await, expected_balance);
        let history = copy.list_history(HistoryQuery::default()).await.unwrap();
        let till_names: Vec<_> = history.into_iter().filter_map(|entry| entry.till).collect();
        assert_eq!(till_names, ["front", "back"]);
    }
    pay_and_settle(
        &restored,
        &build_request("all", visitor.address(), expected_balance - FEE),
    )
    .await;
    assert_eq!(fetch_private_balance(&shop).await, 0);
    assert_eq!(fetch_history(&front).await, ["incoming private 50 settled"]);
}

/// Rule TILL-4.
#[tokio::test]
async fn two_copies_never_give_two_tills_one_key() {
    let harness = Harness::start().await;
    let shop = harness.create_founder(1000).await;
    let copy = harness
        .restore_wallet("copy", 0, &harness.founder_mnemonic)
        .await;
    copy.sync().await.unwrap();
    let (front_key, back_key) = tokio::join!(add_till(&shop, "front"), add_till(&copy, "back"));
    assert_ne!(front_key.secret, back_key.secret);
    assert_eq!(add_till(&copy, "front").await, front_key);
    assert_eq!(add_till(&shop, "back").await, back_key);
    assert_eq!(fetch_private_balance(&shop).await, 1000 - 2 * FEE);
}

/// Rules TILL-4 and TILL-5.
#[tokio::test]
async fn retired_till_issues_nothing_and_its_last_invoice_still_pays() {
    let harness = Harness::start().await;
    let (shop, options) = (
        harness.create_founder(1000).await,
        PaymentOptions::default(),
    );
    let (customer, _) = harness.create_wallet("customer", 1).await;
    pay_and_settle(&shop, &build_request("wage", customer.address(), 300)).await;
    let key = add_till(&shop, "front").await;
    let till = import_till(&harness, "till", &key).await;
    let too_long = RequestTerms {
        lifetime: Some(Lifetime::Relative {
            duration_ms: 7 * TAG_PERIOD_MS + 1,
        }),
        ..build_terms("long")
    };
    assert_error_code(till.create_request(too_long).await, "till_request");
    let invoice = issue_invoice(&till, build_terms("last")).await;
    assert_error_code(
        shop.tills()
            .retire_till(&"back".parse().unwrap(), &options)
            .await,
        "unknown_till",
    );
    for _ in 0..2 {
        let entry = shop
            .tills()
            .retire_till(&"front".parse().unwrap(), &options)
            .await
            .unwrap();
        assert!(entry.retired_at_ms.is_some());
    }
    for copy in [&till, &import_till(&harness, "replacement", &key).await] {
        assert_error_code(
            copy.create_request(build_terms("next")).await,
            "till_retired",
        );
    }

    skip_days(&harness, 6);
    pay_and_settle(&customer, &build_payment(&invoice)).await;
    assert_eq!(
        fetch_request(&till, "last").await.status,
        RequestStatus::Paid
    );
    skip_days(&harness, 2);
    pay_and_settle(
        &customer,
        &build_request("late", invoice.address.clone(), 7),
    )
    .await;
    let restored = harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    let expected_balance = 1000 - 300 - 3 * FEE + PRICE + 7;
    for copy in [&shop, &restored] {
        assert_eq!(fetch_private_balance(copy).await, expected_balance);
    }
    shop.tills().rescan_retired_tills().await.unwrap();
    assert_eq!(fetch_private_balance(&shop).await, expected_balance);
    assert_ne!(add_till(&shop, "front").await.secret, key.secret);
}

/// Release 0.2.0 stopped scanning for a retired till, and took the change of such a note for income.
#[tokio::test]
async fn rescan_removes_the_false_income_of_an_earlier_release() {
    let harness = Harness::start().await;
    let (shop, options) = (harness.create_founder(10).await, build_saved_options());
    let (customer, _) = harness.create_wallet("customer", 0).await;
    let till = import_till(&harness, "till", &add_till(&shop, "front").await).await;
    let address = issue_invoice(&till, build_terms("last")).await.address;
    let name = "front".parse().unwrap();
    shop.tills().retire_till(&name, &options).await.unwrap();
    pay_and_settle(
        &shop,
        &PaymentRequest::new(Operation::Shield { amount: 300 }),
    )
    .await;
    pay_and_settle(&shop, &build_request("wage", customer.address(), 300)).await;
    let copy = Device::restore(&harness, "copy").await;
    pay_and_settle(&customer, &build_request("late", address, 200)).await;
    let calls = async {
        copy.wallet.sync().await.unwrap();
        let forget_late_payment = copy.context.write_store(|store| {
            let mut till = store.list_tills()?.remove(0);
            till.retirement.as_mut().unwrap().scan_end_ms = 0;
            store.write_till(&till)?;
            store.sql.run_script(
                "DELETE FROM notes WHERE value = 200;
                 DELETE FROM payments WHERE sequence = (SELECT MAX(sequence) FROM payments)",
            )
        });
        forget_late_payment.await.unwrap();
    };
    copy.run_to_end(&harness, calls).await;
    pay_and_settle(&shop, &build_request("rent", customer.address(), 150)).await;
    let calls = async {
        copy.wallet.sync().await.unwrap();
        let false_income = copy.wallet.list_payments().await.unwrap().pop().unwrap();
        assert_eq!(false_income.amount, 50 - FEE);
        copy.wallet.tills().rescan_retired_tills().await.unwrap();
        copy.wallet.list_payments().await.unwrap()
    };
    let payments = copy.run_to_end(&harness, calls).await;
    let list_ids = |payments: Vec<Payment>| payments.into_iter().map(|payment| payment.id);
    assert!(list_ids(payments).eq(list_ids(shop.list_payments().await.unwrap())));
}

/// Rules REQ-1 and TILL-3.
#[tokio::test]
async fn restored_seller_returns_the_same_invoice_and_skips_no_sale() {
    let harness = Harness::start().await;
    let shop = harness.create_founder(1000).await;
    let (customer, _) = harness.create_wallet("customer", 1).await;
    pay_and_settle(&shop, &build_request("wage", customer.address(), 300)).await;
    let key = add_till(&shop, "front").await;
    let (till, new_till) = (
        import_till(&harness, "till", &key).await,
        import_till(&harness, "new-till", &key).await,
    );
    let new_shop = harness
        .restore_wallet("new-shop", 0, &harness.founder_mnemonic)
        .await;
    let expires_at_ms = harness.lock_chains().ledger.now_ms + TAG_PERIOD_MS;
    let terms = RequestTerms {
        lifetime: Some(Lifetime::Absolute { expires_at_ms }),
        ..build_terms("order-1")
    };
    for (seller, restored) in [(&till, &new_till), (&shop, &new_shop)] {
        pay_and_settle(
            &customer,
            &build_payment(&issue_invoice(seller, terms.clone()).await),
        )
        .await;
        assert_error_code(
            seller.create_request(build_terms("order-1")).await,
            "request_id_reused",
        );
        restored.sync().await.unwrap();
        assert_error_code(
            restored.get_request(terms.id.clone()).await,
            "request_terms_missing",
        );
        assert_error_code(
            restored.create_request(terms.clone()).await,
            "request_id_paid",
        );
        let entry = restored.recover_request(terms.clone()).await.unwrap();
        assert_eq!(entry.status, RequestStatus::Paid);
        assert_eq!(entry, fetch_request(seller, "order-1").await);
    }

    let cursor = till.create_history_feed().read_page(0, true).await.unwrap()[0].0;
    make_sale(&customer, &till, "order-2").await;
    (new_till.recover_request(build_terms("order-2")).await).unwrap();
    let feed = new_till.create_history_feed();
    let page = feed.read_page(cursor, true).await.unwrap();
    let request_ids: Vec<_> = page
        .iter()
        .map(|(_, entry)| entry.request_id.as_deref())
        .collect();
    assert_eq!(request_ids, [Some("order-2")]);
    let shop_cursor = shop.create_history_feed().read_page(0, true).await.unwrap()[0].0;
    for wrong_cursor in [1, 99_999, cursor ^ 1, shop_cursor, u64::MAX] {
        assert_error_code(feed.read_page(wrong_cursor, true).await, "unknown_cursor");
    }
    // A restore has no pending entries, so it has the later sales at lower sequence numbers.
    new_shop.sync().await.unwrap();
    assert_error_code(
        new_shop
            .create_history_feed()
            .read_page(shop_cursor, true)
            .await,
        "unknown_cursor",
    );
}

#[tokio::test]
async fn live_backup_and_copied_file_have_every_request() {
    let harness = Harness::start().await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    shop.sync().await.unwrap();
    let _polling = shop.begin_polling();
    harness.gateway.take_requests();
    for id in ["first", "second", "third"] {
        shop.create_new_sale(build_terms(id)).await.unwrap();
    }
    // Concurrent requests share checkpoints.
    let concurrent_requests =
        (0..50).map(|index| shop.create_new_sale(build_terms(&index.to_string())));
    futures::future::try_join_all(concurrent_requests)
        .await
        .unwrap();
    assert_eq!(harness.gateway.take_requests(), [""; 0]);
    fs::create_dir(harness.get_path("copy")).unwrap();
    fs::copy(
        harness.get_path("shop/wallet.sqlite"),
        harness.get_path("copy/wallet.sqlite"),
    )
    .unwrap();
    let storage = DirectoryStorage::open(&harness.get_path("shop")).unwrap();
    storage.write_backup(&harness.get_path("backup")).unwrap();
    assert_error_code(
        storage.write_backup(&harness.get_path("copy")),
        "wallet_exists",
    );
    for name in ["copy", "backup"] {
        let copy = harness.open_wallet(name, &[]).await;
        assert_eq!(copy.list_requests().await.unwrap().len(), 53);
    }
}

/// Rule REQ-2: a payment that is saved long after the expiry arrives or is refunded before the
/// invoice is `unpaid`.
#[tokio::test]
async fn invoice_is_unpaid_only_once_no_payment_can_arrive() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let (zone, shop_shard) = (ChainId::Zone(ZoneId(0)), ChainId::Shard(ShardId(1)));
    let last_delay = ANCHOR_WINDOW_EPOCH_COUNT - 1;
    for (id, delay_epoch_count, stopped_chain, outage_epoch_count, expected_outcome) in [
        ("late", last_delay, zone, 7, Outcome::Paid),
        ("expired", last_delay + 2, zone, 7, Outcome::Unpaid),
        ("zone", last_delay, zone, 15, Outcome::Unpaid),
        ("shop", last_delay, shop_shard, 15, Outcome::Paid),
        ("root", last_delay, ChainId::Root, 15, Outcome::Unpaid),
    ] {
        let terms = RequestTerms {
            lifetime: Some(Duration::from_secs(1).into()),
            ..build_terms(id)
        };
        let request = build_payment(&issue_invoice(&shop, terms).await);
        submit_request(&customer, &request).await;
        {
            let mut chains = harness.lock_chains();
            chains.advance_epochs(delay_epoch_count);
            assert_eq!(
                chains.save_mempool(),
                delay_epoch_count == last_delay,
                "{id}"
            );
            chains.cut_off_chains = vec![stopped_chain];
        }
        let (mut outcomes, mut lagging_chains) = (Vec::new(), Vec::new());
        // Rule SEAL-4: ledger time stops with the root.
        let stall_epoch_count = match stopped_chain {
            ChainId::Root => outage_epoch_count,
            _ => 0,
        };
        for epoch_index in 0..20 + stall_epoch_count {
            if epoch_index == outage_epoch_count {
                harness.lock_chains().cut_off_chains.clear();
            }
            let entry = fetch_request(&shop, id).await;
            outcomes.extend(entry.outcome);
            lagging_chains.extend(entry.lagging_chains);
            harness.lock_chains().advance_epochs(1);
        }
        outcomes.dedup();
        assert_eq!(outcomes, [Outcome::Wait, expected_outcome], "{id}");
        assert!(
            lagging_chains.contains(&stopped_chain.to_string()),
            "{id}: {lagging_chains:?}"
        );
        customer.sync().await.unwrap();
        assert_eq!(
            customer
                .read_payment(&request.id)
                .await
                .unwrap()
                .0
                .outcome(),
            expected_outcome,
            "{id}"
        );
    }
}

/// Rules TILL-4 and REQ-2 across a correction of rule BLOCK-2.
#[tokio::test]
async fn sale_after_clock_correction_is_awaited_and_reaches_the_shop() {
    let harness = Harness::start().await;
    let shop = harness.create_founder(1000).await;
    let (customer, _) = harness.create_wallet("customer", 0).await;
    pay_and_settle(&shop, &build_request("wage", customer.address(), 300)).await;
    skip_days(&harness, 30);
    // The mock gateway does not serve the search for a later start.
    let key = TillKey {
        start_timestamp_ms: 0,
        ..add_till(&shop, "front").await
    };
    let till = import_till(&harness, "front", &key).await;
    harness.lock_chains().advance_epochs(4);
    till.sync().await.unwrap();
    harness.lock_chains().ledger.now_ms -= 30 * TAG_PERIOD_MS;
    harness.lock_chains().advance_epochs(4);

    let invoice = issue_invoice(&till, build_terms("order")).await;
    let first_outcome = fetch_request(&till, "order").await.outcome;
    pay_and_settle(&customer, &build_payment(&invoice)).await;
    assert_eq!(
        (
            [first_outcome, fetch_request(&till, "order").await.outcome],
            fetch_private_balance(&shop).await
        ),
        (
            [Some(Outcome::Wait), Some(Outcome::Paid)],
            1000 - 300 + PRICE - 2 * FEE
        )
    );
}
