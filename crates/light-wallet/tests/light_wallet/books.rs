//! Every copy of a wallet books the same sales on the same days.

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{chain::ChainId, keys::WalletKind, request::RequestKind};
use shardnote_wallet_core::{Direction, PaymentOptions, RefundTerms, SalesScope};

use crate::{
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World},
    moves::{continue_move, start_move, try_payment},
    refunds,
    tills::{issue_invoice, start_shop},
};

async fn list_sale_times(device: &Device) -> Vec<u64> {
    device.sync().await.unwrap();
    let sales = device.sales();
    let entries = sales.list_sales(SalesScope::default(), None, 10).await;
    Vec::from_iter(entries.unwrap().iter().map(|sale| sale.timestamp_ms))
}

#[tokio::test(start_paused = true)]
async fn till_and_shop_give_a_delayed_sale_one_time() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let invoice = issue_invoice(&till, "tea", None).await;
    world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
    world.save_income(REMOTE_SHARD, &invoice, 5);
    world.wait_for_epochs(6).await;
    world.cut_off_chains(&[]);
    world.wait_for_epochs(3).await;
    let [till_time_ms] = list_sale_times(&till).await[..] else {
        panic!("the till lacks its sale");
    };
    // The first sale is the shop's funding.
    assert_eq!(list_sale_times(&shop).await[1..], [till_time_ms]);
}

#[tokio::test(start_paused = true)]
async fn moved_balance_is_no_sale_also_for_an_accountant() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let new = world.create_wallet_of_kind(kind).await;
        start_move(&old, &new).await;
        continue_move(&old, &new).await;
        for device in [&new.import_viewing_key().await, &new] {
            device.sync().await.unwrap();
            let statement = device.sales().build_statement(SalesScope::default()).await;
            let totals = statement.unwrap().totals;
            assert_eq!((totals.sale_count, totals.sales.0), (0, 0), "{kind:?}");
            assert!(totals.other_income.0 > 90, "{kind:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn payment_to_itself_is_no_sale_on_any_copy() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let shop = world.create_funded_wallet_of(kind, 100).await;
        let request = shop.issue_request(RequestKind::Standing).await;
        assert_eq!(try_payment(&shop, "float", &request).await, "settled");
        let customer = world.create_funded_wallet(100).await;
        assert_eq!(try_payment(&customer, "lunch", &request).await, "settled");
        world.wait_for_epochs(2).await;
        for device in [&shop.import_viewing_key().await, &shop] {
            assert_eq!(list_sale_times(device).await.len(), 2, "{kind:?}");
            let statement = device.sales().build_statement(SalesScope::default()).await;
            let totals = statement.unwrap().totals;
            assert_eq!(totals.sales.0, 105, "{kind:?}");
            assert!(totals.other_income.0 > 0, "{kind:?}");
            assert_eq!(totals.other_income, totals.payments, "{kind:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refund_of_a_payment_to_itself_is_no_return_on_any_copy() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let shop = world.create_funded_wallet_of(kind, 100).await;
        let request = shop.issue_request(RequestKind::Standing).await;
        assert_eq!(try_payment(&shop, "float", &request).await, "settled");
        world.wait_for_epochs(2).await;
        shop.sync().await.unwrap();
        let payments = shop.list_payments().await.unwrap();
        let income = (payments.iter())
            .find(|payment| payment.direction == Direction::Incoming && payment.amount == 5);
        let terms = RefundTerms {
            payee: Some(world.create_payee(REMOTE_SHARD)),
            ..refunds::build_terms(income.unwrap().receipt().unwrap(), 2)
        };
        refunds::pay_refund(&shop, terms).await.unwrap();
        world.wait_for_epochs(2).await;
        for device in [&shop.import_viewing_key().await, &shop] {
            device.sync().await.unwrap();
            let statement = device.sales().build_statement(SalesScope::default()).await;
            let totals = statement.unwrap().totals;
            assert_eq!(totals.returned.unwrap().0, 0, "{kind:?}");
            assert_eq!((totals.sales.0, totals.payments.0), (100, 7), "{kind:?}");
        }
    }
}

/// Rule LIGHT-7.
#[tokio::test(start_paused = true)]
async fn balance_equals_the_statement_after_an_interrupted_recovery() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let request = phone.read_default_request().await.unwrap();
    world.save_hidden_output(REMOTE_SHARD, request.plan_output(7));
    world.wait_for_epochs(2).await;
    let (days, options) = (world.day()..=world.day(), PaymentOptions::default());
    // The call ends during the download that precedes its sweep.
    *world.key_download_time.lock().unwrap() = Some(100 * EPOCH);
    let recovery = phone.recover_notes(days.clone(), &options);
    assert!(tokio::time::timeout(20 * EPOCH, recovery).await.is_err());
    let sql = "SELECT COUNT(*) FROM light_untagged_notes";
    let note_count = phone.context.read_store(|store| store.sql.query_total(sql));
    assert_eq!(note_count.await.unwrap(), 1);
    let statement = phone.sales().build_statement(SalesScope::default()).await;
    let balance = phone.get_balance().await.unwrap().private;
    assert_eq!(statement.unwrap().closing_balance, Some(balance));
}

/// The first sale is in transit while the reader gets the second.
#[tokio::test(start_paused = true)]
async fn cursor_of_the_sales_skips_no_late_sale() {
    let world = World::start().await;
    let shop = world.create_wallet().await;
    let request = shop.issue_request(RequestKind::Standing).await;
    let other_request = shop.issue_request(RequestKind::Standing).await;
    world.cut_off_chains(&[ChainId::Root]);
    world.save_income(REMOTE_SHARD, &request, 5);
    world.wait_for_epochs(2).await;
    world.save_income(HOME_SHARD, &other_request, 7);
    let read_page = async |after| {
        shop.sync().await.unwrap();
        let sales = shop.sales();
        let page = sales.list_sales(SalesScope::default(), after, 10).await;
        page.unwrap()
    };
    let [first] = &read_page(None).await[..] else {
        panic!("the shop must have only the later sale");
    };
    world.cut_off_chains(&[]);
    world.wait_for_epochs(4).await;
    let [late] = &read_page(Some(first.receipt)).await[..] else {
        panic!("the cursor has skipped a sale");
    };
    assert!(late.amount.0 == 5 && late.timestamp_ms < first.timestamp_ms);
    assert!(read_page(Some(late.receipt)).await.is_empty());
}
