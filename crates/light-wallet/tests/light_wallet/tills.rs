//! Rule TILL-6: a till finds its sales by their tags, and its shop by scanning.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    address::TextForm,
    amount::Amount,
    chain::ChainId,
    keys::WalletKind,
    request::{PaymentUri, RequestKind},
    till::TillKey,
};
use shardnote_wallet_core::{
    Outcome, PaymentOptions, RefundTerms, RequestTerms, SaleSelector, SalesScope, setup::KeySource,
    store::Store,
};

use crate::{
    gateway::Fault,
    harness::*,
    ledger::{OPERATOR_COUNT, list_effects},
    refunds,
};

const PRICE: u64 = 5;
const HOUR_MS: u64 = 3_600_000;

pub async fn start_shop() -> (Arc<World>, Device, TillKey) {
    let world = World::start().await;
    // The till's first hour then follows the genesis.
    world.skip_time(2 * HOUR_MS);
    let shop = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let (name, options) = ("front".parse().unwrap(), PaymentOptions::default());
    let (entry, key) = shop.tills().add_till(&name, &options).await.unwrap();
    assert!(entry.reads_by_tags);
    let network_id = shop.genesis().id();
    let key = TillKey::from_text(&key.to_text(network_id), network_id).unwrap();
    (world, shop, key)
}

fn build_terms(id: &str, lifetime: Option<Duration>) -> RequestTerms {
    RequestTerms {
        id: id.parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: Some(Amount(PRICE)),
        memo: None,
        lifetime: lifetime.map(Into::into),
    }
}

pub async fn issue_invoice(till: &Device, id: &str, lifetime: Option<Duration>) -> PaymentUri {
    let entry = till
        .create_request(build_terms(id, lifetime))
        .await
        .unwrap();
    assert!(!entry.linkable);
    PaymentUri::parse_payee(&entry.uri, till.genesis().id()).unwrap()
}

async fn read_outcome(till: &Device, id: &str) -> Outcome {
    let entry = till.get_request(id.parse().unwrap()).await.unwrap();
    entry.outcome.unwrap()
}

#[tokio::test(start_paused = true)]
async fn till_and_its_restores_find_every_sale_across_hours_and_midnight() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let long_invoice = issue_invoice(&till, "long", Some(Duration::from_secs(3 * 86_400))).await;
    issue_invoice(&till, "abandoned", None).await;
    let backup = till.copy_database();
    // These sales exceed one gap. Their hour of expiry is the first of the next day.
    world.skip_to_midnight(1, -60);
    for index in 0..40 {
        let invoice = issue_invoice(&till, &format!("sale-{index}"), None).await;
        world.save_income([HOME_SHARD, REMOTE_SHARD][index % 2], &invoice, PRICE);
        world.wait_for_epochs(2).await;
    }
    // The till sleeps from this payment until long after its hour.
    let last_invoice = issue_invoice(&till, "last", None).await;
    world.pay_request(&last_invoice, PRICE).await;
    world.skip_time(5 * HOUR_MS);
    world.pay_request(&long_invoice, PRICE).await;

    till.sync().await.unwrap();
    for id in ["long", "sale-0", "sale-39", "last"] {
        assert_eq!(read_outcome(&till, id).await, Outcome::Paid, "{id}");
    }
    assert_eq!(read_outcome(&till, "abandoned").await, Outcome::Unpaid);
    let history = till.read_history().await;
    assert_eq!(history, vec!["incoming private 5 settled"; 42]);
    for copy in [
        backup,
        shop.import_till_key(&key, ReadMethod::Query).await,
        shop.import_till_key(&key, ReadMethod::Scan).await,
    ] {
        let error = copy
            .create_request(build_terms("last", None))
            .await
            .unwrap_err();
        assert_eq!(error.code(), "request_id_paid");
        assert_eq!(copy.read_history().await, history);
        let entry = copy
            .recover_request(build_terms("last", None))
            .await
            .unwrap();
        assert_eq!(entry.outcome, Some(Outcome::Paid));
    }
    shop.sync().await.unwrap();
    let balance = 100 - FEE + 42 * PRICE;
    assert_eq!(shop.get_balance().await.unwrap().private.0, balance);
}

#[tokio::test(start_paused = true)]
async fn polling_till_issues_without_a_request_and_sees_the_payment() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let _polling = till.begin_polling();
    till.poll_chain().await.unwrap();
    world.take_calls();
    let invoice = issue_invoice(&till, "tea", None).await;
    assert_eq!(world.take_calls(), []);
    world.save_income(REMOTE_SHARD, &invoice, PRICE);
    let polls = async {
        while read_outcome(&till, "tea").await != Outcome::Paid {
            till.poll_chain().await.unwrap();
        }
    };
    // The next complete sync is later.
    tokio::time::timeout(10 * EPOCH, polls).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn retired_till_issues_nothing_and_its_open_invoice_is_still_paid() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let invoice = issue_invoice(&till, "tea", None).await;
    let (name, options) = ("front".parse().unwrap(), PaymentOptions::default());
    shop.tills().retire_till(&name, &options).await.unwrap();
    let error = till
        .create_new_sale(build_terms("cake", None))
        .await
        .unwrap_err();
    assert_eq!(error.code(), "till_retired");
    world.pay_request(&invoice, PRICE).await;
    let restored = shop.import_till_key(&key, ReadMethod::Query).await;
    let error = restored
        .create_new_sale(build_terms("cake", None))
        .await
        .unwrap_err();
    assert_eq!(error.code(), "till_retired");
    assert_eq!(
        restored.read_history().await,
        ["incoming private 5 settled"]
    );
}

/// A key with another scheme would miss the payments of the till's earlier invoices.
#[tokio::test(start_paused = true)]
async fn every_copy_of_the_shop_prints_the_key_with_which_a_till_was_added() {
    let (_world, shop, tag_key) = start_shop().await;
    let options = PaymentOptions::default();
    let [front, back] = ["front", "back"].map(|name| name.parse().unwrap());
    let addition = shop
        .tills()
        .add_till_with_scheme(&back, None, &options)
        .await;
    let (_, scan_key) = addition.unwrap();
    assert_eq!(scan_key.tag_scheme, None);
    let restored = shop.restore_mnemonic(ReadMethod::Query).await;
    let tills = restored.tills();
    assert_eq!(tills.add_till(&back, &options).await.unwrap().1, scan_key);
    let repetition = tills.add_till_with_scheme(&front, None, &options).await;
    assert_eq!(repetition.unwrap().1, tag_key);
    let till = shop.import_till_key(&scan_key, ReadMethod::Query).await;
    assert_eq!(issue_invoice(&till, "tea", None).await.tag_key, None);
}

/// Rule TILL-7.
#[tokio::test(start_paused = true)]
async fn shop_sees_the_order_and_day_of_each_sale_and_no_forged_id() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let first_invoice = issue_invoice(&till, "order-1", None).await;
    world.pay_request(&first_invoice, PRICE).await;
    world.skip_to_midnight(1, 3600);
    world.wait_for_epochs(2).await;
    let forged_invoice = PaymentUri {
        order_reference: first_invoice.order_reference,
        ..issue_invoice(&till, "order-2", None).await
    };
    world.pay_request(&forged_invoice, PRICE).await;
    let invoice_with_full_memo = PaymentUri {
        memo: "m".repeat(64).parse().ok(),
        ..issue_invoice(&till, "order-3", None).await
    };
    world.pay_request(&invoice_with_full_memo, PRICE).await;

    let office = shop.import_viewing_key().await;
    office.sync().await.unwrap();
    let scope = SalesScope {
        till: "front".parse().ok(),
        ..SalesScope::default()
    };
    let sales = office
        .sales()
        .list_sales(scope.clone(), None, 10)
        .await
        .unwrap();
    let rows = sales
        .iter()
        .map(|sale| (sale.request_id.as_deref(), sale.memo.len()));
    assert_eq!(
        Vec::from_iter(rows),
        [(Some("order-1"), 0), (None, 0), (None, 64)]
    );
    let sale = office
        .sales()
        .get_sale(SaleSelector::Order("order-3".parse().unwrap()))
        .await;
    assert_eq!(sale.unwrap().receipt, sales[2].receipt);
    let rows = office.sales().build_statement(scope).await.unwrap().rows;
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| row.totals.sale_count)),
        [1, 2]
    );
    let second_day = SalesScope {
        first_date: rows[1].date.parse().ok(),
        ..SalesScope::default()
    };
    let statement = office.sales().build_statement(second_day).await.unwrap();
    assert_eq!(statement.opening_balance, Some(Amount(100 - FEE + PRICE)));
    assert_eq!(statement.totals.sales, Amount(2 * PRICE));

    let printed_code = RequestTerms {
        kind: RequestKind::Standing,
        ..build_terms("counter", None)
    };
    let refusal = till.create_request(printed_code).await.unwrap_err();
    assert_eq!(refusal.code(), "till_needs_scan");
}

async fn confirm_order(till: &Device, id: &str) -> Result<(), &'static str> {
    let (sales, selector) = (till.sales(), SaleSelector::Order(id.parse().unwrap()));
    let result = sales.confirm_sale(selector).await;
    result.map(drop).map_err(|error| error.code())
}

/// Rule TILL-8. The till syncs past each refund before it confirms.
#[tokio::test(start_paused = true)]
async fn no_till_confirms_a_sale_that_its_shop_has_refunded() {
    let (world, shop, tag_key) = start_shop().await;
    let (name, options) = ("back".parse().unwrap(), PaymentOptions::default());
    let tills = shop.tills();
    let addition = tills.add_till_with_scheme(&name, None, &options).await;
    let scan_key = addition.unwrap().1;
    let customer = world.create_funded_wallet(200).await;
    for (key, method, prefix) in [
        (&tag_key, ReadMethod::Query, "query"),
        (&tag_key, ReadMethod::Scan, "fallback"),
        (&scan_key, ReadMethod::Query, "scan"),
    ] {
        let till = shop.import_till_key(key, method).await;
        let [kept, old, other_payee, unsealed] =
            ["kept", "old", "other", "unsealed"].map(|name| format!("{prefix}-{name}"));
        let mut receipts = Vec::new();
        for id in [&kept, &old, &other_payee, &unsealed] {
            let invoice = issue_invoice(&till, id, None).await;
            receipts.extend(refunds::pay_payee(&customer, invoice, PRICE, false).await);
        }
        let refund_sale = async |index: usize, amount, payee| {
            let terms = RefundTerms {
                payee,
                ..refunds::build_terms(receipts[index], amount)
            };
            refunds::pay_refund(&shop, terms).await.unwrap();
        };
        refund_sale(1, 1, None).await;
        refund_sale(1, 2, None).await;
        world.skip_to_midnight(2, 3600);
        world.wait_for_epochs(2).await;
        refund_sale(2, PRICE, Some(world.create_payee(REMOTE_SHARD))).await;
        world.cut_off_chains(&[ChainId::Root]);
        refund_sale(3, PRICE, None).await;
        till.sync().await.unwrap();
        for id in [&old, &other_payee, &unsealed] {
            assert_eq!(confirm_order(&till, id).await, Err("sale_returned"), "{id}");
        }
        assert_eq!(confirm_order(&till, &kept).await, Ok(()));
        world.cut_off_chains(&[]);
        world.wait_for_epochs(4).await;
    }
    let ledger = world.lock_ledger();
    let effects = (ledger.get_blocks(ChainId::Shard(HOME_SHARD)).iter()).flat_map(list_effects);
    let outputs = effects.flat_map(|effects| &effects.outputs);
    let keys = Vec::from_iter(outputs.filter_map(|output| output.compact.recover_lookup_key()));
    assert_eq!(
        BTreeSet::from_iter(&keys).len(),
        keys.len(),
        "a tag links two outputs"
    );
}

/// Release 0.4.0 reads a block without looking for notices. Its migration leaves these tables empty.
#[tokio::test(start_paused = true)]
async fn upgraded_till_finds_a_notice_in_the_blocks_that_it_has_read_before() {
    let (world, shop, _) = start_shop().await;
    let (name, options) = ("back".parse().unwrap(), PaymentOptions::default());
    let tills = shop.tills();
    let addition = tills.add_till_with_scheme(&name, None, &options).await;
    let till = (shop.import_till_key(&addition.unwrap().1, ReadMethod::Query)).await;
    let customer = world.create_funded_wallet(200).await;
    for id in ["first", "kept", "last"] {
        let invoice = issue_invoice(&till, id, None).await;
        let receipt = refunds::pay_payee(&customer, invoice, PRICE, false).await;
        if id != "kept" {
            let terms = refunds::build_terms(receipt.unwrap(), PRICE);
            refunds::pay_refund(&shop, terms).await.unwrap();
        }
        world.wait_for_epochs(100).await;
    }
    till.sync().await.unwrap();
    let script =
        "DELETE FROM refund_notices; DELETE FROM refund_notice_keys; DELETE FROM book_entries";
    let deletion = (till.context).write_store(move |store| store.sql.run_script(script));
    deletion.await.unwrap();
    let till = till.open_again();
    for (id, expected) in [
        ("last", Err("sale_returned")),
        ("kept", Ok(())),
        ("first", Err("sale_returned")),
    ] {
        assert_eq!(confirm_order(&till, id).await, expected, "{id}");
    }
}

/// Rule TILL-8. A refund of release 0.4.0 pays the return address, and has no notice.
#[tokio::test(start_paused = true)]
async fn upgraded_till_confirms_no_sale_that_an_earlier_release_has_refunded() {
    let (world, shop, tag_key) = start_shop().await;
    let (name, options) = ("back".parse().unwrap(), PaymentOptions::default());
    let tills = shop.tills();
    let addition = tills.add_till_with_scheme(&name, None, &options).await;
    let customer = world.create_funded_wallet(200).await;
    for (key, prefix) in [(tag_key, "query"), (addition.unwrap().1, "scan")] {
        let till = shop.import_till_key(&key, ReadMethod::Query).await;
        let (ids, mut receipts) = (
            ["first", "kept", "last"].map(|id| format!("{prefix}-{id}")),
            Vec::new(),
        );
        for id in &ids {
            let invoice = issue_invoice(&till, id, None).await;
            receipts.extend(refunds::pay_payee(&customer, invoice, PRICE, false).await);
        }
        shop.sync().await.unwrap();
        for receipt in [receipts[0], receipts[2]] {
            let read =
                move |store: &Store| store.read_return_request(&store.find_sale(receipt)?.unwrap());
            let request = shop.context.read_store(read).await.unwrap().unwrap();
            world.save_income(HOME_SHARD, &request, PRICE);
            world.skip_to_midnight(1, 3600);
            world.wait_for_epochs(2).await;
        }
        let unsynced_till = till.copy_database();
        till.sync().await.unwrap();
        let mut tills = vec![shop.import_till_key(&key, ReadMethod::Query).await];
        for till in [till, unsynced_till] {
            let script = "DELETE FROM refund_notice_keys; DELETE FROM unsearched_notice_blocks; DELETE FROM book_entries";
            let deletion = (till.context).write_store(move |store| store.sql.run_script(script));
            deletion.await.unwrap();
            tills.push(till.open_again());
        }
        for (index, till) in tills.iter().enumerate() {
            for (id, expected) in
                (ids.iter()).zip([Err("sale_returned"), Ok(()), Err("sale_returned")])
            {
                assert_eq!(
                    confirm_order(till, id).await,
                    expected,
                    "{id} index={index}"
                );
            }
        }
    }
}

/// The shard has new blocks, so the clock is wrong.
#[tokio::test(start_paused = true)]
async fn clock_that_is_ahead_does_not_lengthen_an_invoice() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    for offset_ms in [HOUR_MS, 240 * HOUR_MS] {
        (world.clock_offset_ms).store(offset_ms.try_into().unwrap(), Ordering::Relaxed);
        for (device, name) in [(&till, "till"), (&shop, "shop")] {
            let terms = |id| build_terms(&format!("{name}-{id}-{offset_ms}"), Some(120 * EPOCH));
            for entry in [
                device.create_new_sale(terms("sale")).await,
                device.create_request(terms("order")).await,
            ] {
                let now_ms = world.lock_ledger().chains.now_ms;
                let lifetime_ms = entry.unwrap().expires_at_ms.unwrap() - now_ms;
                assert!(
                    lifetime_ms.abs_diff(120_000) < 5_000,
                    "{name}: lifetime_ms={lifetime_ms}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn till_whose_clock_is_ahead_sells_just_after_losing_its_gateways() {
    for fault in [Fault::Unreachable, Fault::Silent] {
        let (world, shop, key) = start_shop().await;
        let till = shop.import_till_key(&key, ReadMethod::Query).await;
        world.clock_offset_ms.store(60_000, Ordering::Relaxed);
        let _polling = till.begin_polling();
        till.poll_chain().await.unwrap();
        (0..OPERATOR_COUNT).for_each(|index| world.set_fault(index, Some(fault)));
        let sale = till.create_new_sale(build_terms("tea", None));
        let result = tokio::time::timeout(8 * EPOCH, sale).await;
        result.expect("the sale waits for a gateway").unwrap();
    }
}

/// Rule TILL-4.
#[tokio::test(start_paused = true)]
async fn key_of_a_till_that_a_recovery_has_undone_is_refused() {
    let (world, shop, kept_key) = start_shop().await;
    let old_branch = world.fork_ledger();
    {
        let chains = &mut world.lock_ledger().chains;
        let signed = chains.create_record(ChainId::Shard(HOME_SHARD), 1);
        chains.apply_record(&signed.record).unwrap();
    }
    let (name, options) = ("back".parse().unwrap(), PaymentOptions::default());
    let old_shop = shop.copy_to(&old_branch);
    let (_, undone_key) = old_shop.tills().add_till(&name, &options).await.unwrap();
    world.wait_for_epochs(12).await;
    let result = world.try_prepare_wallet(KeySource::Till(undone_key)).await;
    assert_eq!(result.err().map(|error| error.code()), Some("till_undone"));
    let till = shop.import_till_key(&kept_key, ReadMethod::Query).await;
    issue_invoice(&till, "tea", None).await;
}

/// Rule FENCE-4: the copy's gateways lack the block in which the shop has added the till.
#[tokio::test(start_paused = true)]
async fn stale_copy_does_not_call_a_till_unknown() {
    let (world, shop, _) = start_shop().await;
    let (copy, options) = (shop.copy_database(), PaymentOptions::default());
    let height = copy.sync().await.unwrap().height;
    let name = "back".parse().unwrap();
    shop.tills().add_till(&name, &options).await.unwrap();
    world.set_all_faults(Some(crate::gateway::Fault::Stale { height }));
    let copy = copy.open_again();
    let retirement = copy.tills().retire_till(&name, &options).await;
    let scope = SalesScope {
        till: Some(name),
        ..SalesScope::default()
    };
    let statement = copy.sales().build_statement(scope).await;
    let errors = [retirement.err(), statement.err()];
    assert_eq!(errors.map(|error| error.unwrap().code()), ["stale"; 2]);
}
