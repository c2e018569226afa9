//! An order is charged once, and no other sale's money pays it, whichever copy or release has issued it.

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    digest::Digest,
    request::{PaymentUri, RequestKind},
    text::Memo,
};
use shardnote_wallet::{
    HistoryQuery, Operation, Outcome, PaymentIdOrigin, PaymentOptions, PaymentRequest,
    PaymentStatus, RequestTerms, Transfer, TransferAmount, Wage, WalletError,
};
use shardnote_wallet_core::{Wallet, payment::derive_payment_id};

use super::{
    build_delay_options, build_invoice_payment, build_terms, issue_invoice, poll_until_submitted,
};
use crate::{harness::*, simulated_host::Device};

/// The founder is the shop. Its copy `shop` exposes the account.
struct Market {
    harness: Harness,
    founder: shardnote_wallet::Wallet,
    shop: Device,
}

impl Market {
    async fn start() -> Self {
        let harness = Harness::start().await;
        let founder = harness.create_founder(1000).await;
        let shop = Device::restore(&harness, "shop").await;
        Self {
            harness,
            founder,
            shop,
        }
    }

    /// Pays `amount` with `memo` to the address of `request`, whatever its terms are.
    async fn pay_address(&self, request: &PaymentUri, amount: u64, memo: &str) {
        let memo = memo.parse().unwrap();
        let operation = Operation::from_payee(request.address.clone(), amount, memo);
        pay_and_settle(&self.founder, &PaymentRequest::new(operation)).await;
    }

    async fn fetch_outcome(&self, id: &str) -> Outcome {
        self.founder.sync().await.unwrap();
        let entry = self.founder.get_request(id.parse().unwrap()).await;
        entry.unwrap().outcome.unwrap()
    }

    async fn list_request_ids(&self) -> Vec<Option<String>> {
        let query = HistoryQuery {
            is_incoming_only: true,
            ..HistoryQuery::default()
        };
        let entries = self.founder.list_history(query).await.unwrap().into_iter();
        entries.map(|entry| entry.request_id).collect()
    }

    /// Returns the request that release 0.2.0 issues for `terms`.
    fn derive_old_invoice(&self, terms: &RequestTerms) -> PaymentUri {
        let account = &self.shop.context.account;
        let diversifier = account.derive_request_diversifier(&terms.id);
        PaymentUri {
            kind: terms.kind,
            amount: terms.amount.map(|amount| amount.0),
            memo: terms.memo.clone(),
            ..account.derive_address(diversifier).into()
        }
    }
}

async fn prepare_payment(wallet: &Wallet, invoice: &PaymentUri) -> PaymentRequest {
    let transfer = Transfer {
        id: wallet.select_payment_id(invoice).await.unwrap(),
        id_origin: PaymentIdOrigin::Generated,
        payee: invoice.clone(),
        amount: TransferAmount::Requested,
        memo: Memo::default(),
    };
    let prepared = (wallet.prepare_transfer(transfer, &PaymentOptions::default())).await;
    prepared.unwrap().0
}

fn build_invoice_wage(line_number: u64, invoice: &PaymentUri) -> Wage {
    Wage {
        line_number,
        payee: invoice.clone(),
        amount: invoice.amount.unwrap(),
        memo: Memo::default(),
    }
}

/// Rule LOCK-7. The payments spend different notes, so only a lock makes them conflict.
#[tokio::test]
async fn overlapping_payments_to_two_addresses_of_one_order_pay_once() {
    let market = Market::start().await;
    let (harness, founder, options) = (&market.harness, &market.founder, build_saved_options());
    let terms = build_terms("order-1", 12);
    let invoices = [
        market.derive_old_invoice(&terms),
        issue_invoice(founder, terms).await,
    ];
    let (first, mnemonic) = harness.create_wallet("first", 0).await;
    pay_and_settle(founder, &build_request("large", first.address(), 100)).await;
    harness.lock_chains().is_clock_stopped = true;
    let request = prepare_payment(&first, &invoices[0]).await;
    let proven = first.prove_transaction(&request, &options).await.unwrap();
    let income = build_request("small", first.address(), 20);
    founder.pay(&income, &options).await.unwrap();
    let second = harness.restore_wallet("second", 0, &mnemonic).await;
    let other_request = prepare_payment(&second, &invoices[1]).await;
    second.pay(&other_request, &options).await.unwrap();
    let submission = first.submit_transaction(proven.unwrap(), &options);
    submission.await.unwrap();
    let result = first.pay(&request, &options).await;
    assert_eq!(fetch_balances(&first).await, [120 - 12 - FEE, 0, 0]);
    assert_eq!(result.unwrap_err().code(), "invoice_already_paid");
}

#[tokio::test]
async fn two_copies_pay_invoice_once_with_a_payout() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    let (device, options) = (
        Device::restore(&harness, "copy").await,
        build_saved_options(),
    );
    let wages = vec![build_invoice_wage(1, &invoice)];
    let plan = device.wallet.plan_payroll(None, wages, &options);
    let plan = device.run_to_end(&harness, plan).await.unwrap();
    let mut run = Box::pin(device.wallet.run_payroll(&plan, &options));
    let payouts = poll_until_submitted(&device, &mut run).await;
    // The other copy selects this smaller note, so the two payments have no common note.
    let shield = PaymentRequest::new(Operation::Shield { amount: 20 });
    founder.pay(&shield, &options).await.unwrap();
    let request = build_invoice_payment("second", &invoice);
    founder.pay(&request, &options).await.unwrap();
    harness.lock_chains().mempool.extend(payouts);
    let result = device.run_to_end(&harness, run).await;
    harness.lock_chains().save_mempool();
    let received = fetch_private_balance(&shop).await;
    assert_eq!(received, 12, "a payout paid the invoice again");
    assert!(matches!(
        result,
        Err(WalletError::InvoiceAlreadyPaid { .. })
    ));
}

#[tokio::test]
async fn payroll_with_invoices_costs_its_quote() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let mut wages = build_wages(&shop, 1..=16);
    for line_number in 17..20 {
        let terms = build_terms(&format!("order-{line_number}"), line_number);
        wages.push(build_invoice_wage(
            line_number,
            &issue_invoice(&shop, terms).await,
        ));
    }
    let (device, options) = (
        Device::restore(&harness, "copy").await,
        build_saved_options(),
    );
    let calls = async {
        let plan = (device.wallet.plan_payroll(None, wages, &options).await).unwrap();
        device.wallet.run_payroll(&plan, &options).await.unwrap();
        let (state, _) = device.wallet.read_payment(&plan.id).await.unwrap();
        (
            plan.quote,
            state,
            device.wallet.get_balance().await.unwrap(),
        )
    };
    let (quote, state, balance) = device.run_to_end(&harness, calls).await;
    assert_eq!(state.to_string(), "settled");
    assert_eq!(fetch_private_balance(&shop).await, 190);
    assert_eq!(balance.private.0, 1000 - 190 - quote.fees.0);
}

/// A payout has no input for the locks of rule LOCK-7.
#[tokio::test]
async fn transaction_with_an_invoice_and_another_payee_is_refused() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    let mut payout = build_payout("payout", &founder.address(), 1, 1..2);
    if let Operation::Private(outputs) = &mut payout.operation {
        outputs.push(invoice.plan_output(12));
    }
    let result = founder.pay(&payout, &build_saved_options()).await;
    assert_eq!(result.unwrap_err().code(), "invoice_in_payout");
}

/// Rule LOCK-7. In each round, the two copies select different notes.
#[tokio::test]
async fn invoice_under_its_default_id_has_the_ordinary_shape_and_is_paid_once() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_saved_options());
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    for (round, other_id) in [(1, None), (2, Some("chosen"))] {
        let invoice = issue_invoice(&shop, build_terms(&format!("order-{round}"), 12)).await;
        let request = prepare_payment(&founder, &invoice).await;
        copy.update_gateway(&harness);
        let killed_call = Box::pin(copy.wallet.pay(&request, &options));
        let transactions = poll_until_submitted(&copy, killed_call).await;
        let effects = &transactions[0].effects;
        assert_eq!((effects.nullifiers.len(), effects.outputs.len()), (2, 2));
        let shield = PaymentRequest::new(Operation::Shield { amount: 12 + FEE });
        founder.pay(&shield, &options).await.unwrap();
        let other_request = other_id.map_or(request, |id| build_invoice_payment(id, &invoice));
        founder.pay(&other_request, &options).await.unwrap();
        harness.lock_chains().mempool.extend(transactions);
        harness.lock_chains().save_mempool();
        assert_eq!(fetch_private_balance(&shop).await, 12 * round);
    }
}

/// Release 0.3.0 derived another default id, and spent no lock that this release derives from an order.
#[tokio::test]
async fn invoice_that_an_earlier_release_has_paid_is_not_paid_again() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_saved_options());
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    let early_request = prepare_payment(&copy, &invoice).await;
    let digest = Digest::from_value("shardnote 1 invoice payment id", &invoice.address);
    let old_id = derive_payment_id(&digest.0);
    let old_request = build_request(&old_id.to_string(), invoice.address.clone(), 12);
    pay_and_settle(&founder, &old_request).await;
    let error = copy.pay(&early_request, &options).await.unwrap_err();
    assert_eq!(error.code(), "invoice_already_paid");
    for wallet in [&founder, &copy] {
        let request = prepare_payment(wallet, &invoice).await;
        let outcome = wallet.pay(&request, &options).await.unwrap();
        assert_eq!(
            (&outcome.id, outcome.status),
            (&old_id, PaymentStatus::Settled)
        );
    }
    assert_eq!(fetch_private_balance(&shop).await, 12);
}

#[tokio::test]
async fn payroll_with_two_addresses_of_one_order_is_refused() {
    let market = Market::start().await;
    let terms = build_terms("order-1", 12);
    let wages = vec![
        build_invoice_wage(1, &market.derive_old_invoice(&terms)),
        build_invoice_wage(2, &issue_invoice(&market.founder, terms).await),
    ];
    let (payer, _) = market.harness.create_wallet("payer", 0).await;
    pay_and_settle(
        &market.founder,
        &build_request("wage", payer.address(), 100),
    )
    .await;
    let plan = payer
        .plan_payroll(None, wages, &build_saved_options())
        .await;
    assert_eq!(plan.err().map(|error| error.code()), Some("invalid_wages"));
}

/// Release 0.3.0 has paid the invoice under its own default id, and has spent no lock of the order.
#[tokio::test]
async fn copy_that_an_earlier_release_has_synced_pays_a_refunded_invoice() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let digest = Digest::from_value("shardnote 1 invoice payment id", &invoice.address);
    let old_id = derive_payment_id(&digest.0);
    let request = build_request(&old_id.to_string(), invoice.address.clone(), 12);
    let outcome = customer.pay(&request, &build_delay_options()).await;
    assert_eq!(outcome.unwrap().status, PaymentStatus::Refunded);
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    let copy = Device::restore(&harness, "copy").await;
    let calls = async {
        copy.wallet.sync().await.unwrap();
        let forget_other_locks = copy.context.write_store(move |store| {
            let lanes = store.read_lanes(&old_id)?;
            store.sql.run_script("DELETE FROM payment_lanes")?;
            store.write_lanes(&old_id, &lanes)
        });
        forget_other_locks.await.unwrap();
        let request = prepare_payment(&copy.wallet, &invoice).await;
        copy.wallet.pay(&request, &build_saved_options()).await
    };
    let outcome = copy.run_to_end(&harness, calls).await;
    assert_eq!(outcome.unwrap().status, PaymentStatus::Saved);
}

fn build_tea_terms(id: &str) -> RequestTerms {
    RequestTerms {
        memo: "Tea".parse().ok(),
        lifetime: Some(std::time::Duration::from_secs(600).into()),
        ..build_terms(id, 9)
    }
}

#[tokio::test]
async fn payment_to_another_address_of_the_order_has_its_request_id() {
    let market = Market::start().await;
    let terms = build_terms("order-1", 12);
    issue_invoice(&market.founder, terms.clone()).await;
    let old_invoice = market.derive_old_invoice(&terms);
    market.pay_address(&old_invoice, 12, "").await;
    market.pay_address(&old_invoice, 5, "").await;
    assert_eq!(
        market.list_request_ids().await,
        [Some("order-1".into()), None]
    );
    assert_eq!(market.fetch_outcome("order-1").await, Outcome::Paid);
}

#[tokio::test]
async fn invoice_of_an_earlier_release_does_not_pay_a_sale_of_another_amount() {
    let market = Market::start().await;
    issue_invoice(&market.founder, build_tea_terms("17")).await;
    for id in ["17", "18"] {
        let old_invoice = market.derive_old_invoice(&build_terms(id, 12));
        market.pay_address(&old_invoice, 12, "").await;
    }
    assert_eq!(market.fetch_outcome("17").await, Outcome::Wait);
    let result = market.founder.recover_request(build_terms("18", 1)).await;
    assert_eq!(result.unwrap_err().code(), "request_id_reused");
    let entry = market.founder.recover_request(build_terms("18", 12)).await;
    let entry = entry.unwrap();
    let old_invoice = market.derive_old_invoice(&build_terms("18", 12));
    assert_eq!(entry.uri, old_invoice.to_uri(market.founder.genesis().id()));
    assert_eq!(entry.outcome, Some(Outcome::Paid));
}

/// The memo is that of another sale, or the customer has replaced it. Only the shop can tell.
#[tokio::test]
async fn payment_with_another_memo_to_an_old_address_is_neither_paid_nor_unpaid() {
    let market = Market::start().await;
    let (shop, terms) = (&market.founder, build_tea_terms("17"));
    issue_invoice(shop, terms.clone()).await;
    issue_invoice(shop, build_tea_terms("18")).await;
    let old_invoice = market.derive_old_invoice(&terms);
    market.pay_address(&old_invoice, 9, "Coffee").await;
    market.harness.lock_chains().advance_epochs(70);
    assert_eq!(market.fetch_outcome("17").await, Outcome::Wait);
    assert_eq!(market.fetch_outcome("18").await, Outcome::Unpaid);
    let result = shop.create_request(terms.clone()).await;
    assert_eq!(result.unwrap_err().code(), "request_id_paid");
    shop.recover_request(terms).await.unwrap();
    assert_eq!(market.fetch_outcome("17").await, Outcome::Paid);
    assert_eq!(market.list_request_ids().await, [Some("17".into())]);
}

#[tokio::test]
async fn standing_request_of_another_copy_does_not_pay_an_invoice() {
    let market = Market::start().await;
    let harness = &market.harness;
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    let build_standing_terms = |id| RequestTerms {
        kind: RequestKind::Standing,
        amount: None,
        ..build_terms(id, 9)
    };
    let standing = issue_invoice(&copy, build_standing_terms("17")).await;
    issue_invoice(&market.founder, build_terms("17", 9)).await;
    market.pay_address(&standing, 9, "").await;
    assert_eq!(market.fetch_outcome("17").await, Outcome::Wait);

    // A standing request of release 0.2.0 that has been paid comes back with its address.
    let old_standing = market.derive_old_invoice(&build_standing_terms("tips"));
    market.pay_address(&old_standing, 2, "").await;
    assert!(issue_invoice(&copy, build_standing_terms("tips")).await == old_standing);
}

/// The genesis is in the past, so the shop is stale by this machine's clock.
#[tokio::test]
async fn invoice_of_a_stalled_shard_has_its_whole_lifetime() {
    let harness = Harness::start_with(|parameters| parameters.timestamp_ms = 1 << 40).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    harness.cut_off_shard(1);
    let is_stalled = |chain: &ChainId| *chain == ChainId::Shard(ShardId(1));
    let stalled_chains = harness.lock_chains().ledger.chains.clone();
    harness.lock_chains().advance_epochs(20);
    let stalled_chains = stalled_chains
        .into_iter()
        .filter(|(chain, _)| is_stalled(chain));
    harness.lock_chains().ledger.chains.extend(stalled_chains);
    let entry = shop.create_request(build_tea_terms("17")).await.unwrap();
    assert!(
        entry.expires_at_ms > Some(harness.lock_chains().ledger.now_ms),
        "the invoice expired before its creation"
    );
}

#[tokio::test]
async fn refund_since_the_last_sync_leaves_an_invoice_payable() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let options = PaymentOptions {
        allow_delay: true,
        ..build_saved_options()
    };
    let request = build_invoice_payment("first", &invoice);
    customer.pay(&request, &options).await.unwrap();
    harness.lock_chains().advance_epochs(2);
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    pay_and_settle(&customer, &prepare_payment(&customer, &invoice).await).await;
    assert_eq!(fetch_private_balance(&shop).await, 12);
}

/// Rule REQ-1. The shop takes them for two sales, so the customer must too.
#[tokio::test]
async fn invoices_of_one_id_with_other_memos_are_both_payable() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, mnemonic) = harness.create_wallet("shop", 0).await;
    let shops = [shop, harness.restore_wallet("copy", 0, &mnemonic).await];
    let invoices = [
        issue_invoice(&shops[0], build_tea_terms("17")).await,
        issue_invoice(&shops[1], build_terms("17", 9)).await,
    ];
    for (shop, invoice) in shops.iter().zip(&invoices) {
        pay_and_settle(&customer, &prepare_payment(&customer, invoice).await).await;
        shop.sync().await.unwrap();
        let entry = shop.get_request("17".parse().unwrap()).await.unwrap();
        assert_eq!((entry.outcome, entry.received.0), (Some(Outcome::Paid), 9));
    }
}

/// The genesis is in the past, so every chain is stalled by this machine's clock.
#[tokio::test]
async fn invoice_has_its_whole_lifetime_while_the_root_is_stalled_too() {
    let harness = Harness::start_with(|parameters| parameters.timestamp_ms = 1 << 40).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let entry = shop.create_request(build_tea_terms("17")).await.unwrap();
    assert!(
        entry.expires_at_ms > Some(now_ms),
        "the invoice expired before its creation"
    );
}
