//! Retries and repetitions by other processes and copies neither pay twice nor report `unpaid` early.

mod cancellations;
mod orders;
mod other_copies;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use shardnote_protocol::{
    amount::Amount,
    request::{PaymentUri, RequestKind},
    text::Memo,
    transaction::Transaction,
};
use shardnote_wallet::{
    Operation, Outcome, PaymentEvent, PaymentIdOrigin, PaymentOptions, PaymentRequest,
    PaymentStatus, RequestTerms, Transfer, TransferAmount, Wallet, WalletError,
};

use shardnote_wallet_core::{payment::derive_payment_id, store::sql::Blob};

use crate::{harness::*, simulated_host::Device};

fn build_clear_transfer(payee: &Wallet, amount: u64) -> PaymentRequest {
    let payee = payee.clear_address();
    PaymentRequest::new(Operation::Clear { payee, amount })
}

fn build_delay_options() -> PaymentOptions {
    PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    }
}

fn build_terms(id: &str, amount: u64) -> RequestTerms {
    RequestTerms {
        id: id.parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: Some(Amount(amount)),
        memo: None,
        lifetime: None,
    }
}

async fn issue_invoice(shop: &Wallet, terms: RequestTerms) -> PaymentUri {
    let entry = shop.create_request(terms).await.unwrap();
    PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap()
}

fn build_invoice_payment(id: &str, invoice: &PaymentUri) -> PaymentRequest {
    PaymentRequest {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::Private(vec![invoice.plan_output(invoice.amount.unwrap())]),
    }
}

/// Runs `call` until it has submitted a transaction, which reaches no shard and is returned.
pub async fn poll_until_submitted(
    device: &Device,
    mut call: impl Future + Unpin,
) -> Vec<Transaction> {
    while device.host.lock_state().submitted_transactions.is_empty() {
        assert!(futures::poll!(tokio::task::unconstrained(&mut call)).is_pending());
        device.host.lock_state().time += Duration::from_secs(1);
    }
    std::mem::take(&mut device.host.lock_state().submitted_transactions)
}

#[tokio::test]
async fn other_process_gets_wait_during_automatic_retry() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "copy").await;
    let observer = harness.open_wallet("copy", &[]).await;
    // The device's gateway lacks this spend of the only note, so its first transaction conflicts.
    pay_and_settle(&founder, &build_request("other", payee.address(), 1)).await;
    let (request, failure_count) = (
        build_request("rent", payee.address(), 7),
        Arc::new(Mutex::new(0)),
    );
    let (id, counter) = (request.id.clone(), Arc::clone(&failure_count));
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            if matches!(event, PaymentEvent::Failed) {
                let lookup = tokio::task::unconstrained(observer.read_payment(&id));
                let (state, _) = futures::executor::block_on(lookup).unwrap();
                assert_eq!(state.outcome(), Outcome::Wait);
                *counter.lock().unwrap() += 1;
            }
        })),
        ..build_saved_options()
    };
    let mut payment = Box::pin(device.wallet.pay(&request, &options));
    poll_until_submitted(&device, &mut payment).await;
    let outcome = device.run_to_end(&harness, payment).await.unwrap();
    assert_eq!(outcome.status, PaymentStatus::Settled);
    assert_eq!(*failure_count.lock().unwrap(), 1);
}

#[tokio::test]
async fn rescan_keeps_clear_transfer_pending() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "copy").await;
    let (request, options) = (build_clear_transfer(&payee, 5), build_saved_options());
    poll_until_submitted(&device, Box::pin(device.wallet.pay(&request, &options))).await;
    // The rescan replays the debit of the founder's shield.
    let rescan = device.context.write_store(|store| store.start_rescan());
    device.run_to_end(&harness, rescan).await.unwrap();
    (device.run_to_end(&harness, device.wallet.sync()).await).unwrap();
    let payments = device.run_to_end(&harness, device.wallet.list_payments());
    assert_eq!(payments.await.unwrap()[1].status, PaymentStatus::Pending);
}

#[tokio::test]
async fn id_of_clear_transfer_continues_it_on_any_copy() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let (mut request, options) = (build_clear_transfer(&payee, 5), build_saved_options());
    request.id = founder.pay(&request, &options).await.unwrap().id;
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    for wallet in [&founder, &copy] {
        assert_eq!(wallet.pay(&request, &options).await.unwrap().id, request.id);
    }
    request.operation = build_clear_transfer(&payee, 6).operation;
    let error = founder.pay(&request, &options).await.unwrap_err();
    assert_eq!(error.code(), "payment_id_reused");
    assert_eq!(fetch_balances(&payee).await, [0, 5, 0]);
}

/// Rule LOCK-8. Both copies build their transaction from one anchor and one nonce.
#[tokio::test]
async fn each_settled_one_of_equal_clear_transfers_is_a_transfer() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let first = Device::restore(&harness, "first").await;
    let second = Device::restore(&harness, "second").await;
    let (request, options) = (build_clear_transfer(&payee, 5), build_saved_options());
    let mut second_payment = Box::pin(second.wallet.pay(&request, &options));
    poll_until_submitted(&second, &mut second_payment).await;
    let first_payment = first.wallet.pay(&request, &options);
    let first_outcome = first.run_to_end(&harness, first_payment).await.unwrap();
    let second_outcome = second.run_to_end(&harness, second_payment).await.unwrap();
    assert_eq!(second_outcome.status, PaymentStatus::Failed);
    assert_eq!(fetch_balances(&payee).await, [0, 5, 0]);
    let repetition = second.wallet.pay(&request, &options);
    let outcomes = [
        first_outcome,
        second.run_to_end(&harness, repetition).await.unwrap(),
    ];
    assert!((outcomes.iter()).all(|outcome| outcome.status == PaymentStatus::Settled));
    assert_eq!(fetch_balances(&payee).await, [0, 10, 0]);
    assert_ne!(outcomes[0].id, outcomes[1].id);
}

/// Rule LOCK-7. The copies spend different notes, so only a lock makes them conflict.
#[tokio::test]
async fn two_copies_pay_invoice_once_under_different_ids() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    let (first, mnemonic) = harness.create_wallet("first", 0).await;
    pay_and_settle(&founder, &build_request("large", first.address(), 100)).await;
    let (options, request) = (
        build_saved_options(),
        build_invoice_payment("first", &invoice),
    );
    harness.lock_chains().is_clock_stopped = true;
    let proven = first.prove_transaction(&request, &options).await.unwrap();
    let income = build_request("small", first.address(), 20);
    founder.pay(&income, &options).await.unwrap();
    let second = harness.restore_wallet("second", 0, &mnemonic).await;
    let other_request = build_invoice_payment("second", &invoice);
    second.pay(&other_request, &options).await.unwrap();
    let submission = first.submit_transaction(proven.unwrap(), &options);
    submission.await.unwrap();
    let result = first.pay(&request, &options).await;
    assert_eq!(fetch_private_balance(&shop).await, 12);
    assert!(matches!(
        result,
        Err(WalletError::InvoiceAlreadyPaid { .. })
    ));
    assert_eq!(fetch_balances(&first).await, [120 - 12 - FEE, 0, 0]);
}

#[tokio::test]
async fn restored_shop_refuses_paid_order_id() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, mnemonic) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    pay_and_settle(&customer, &build_invoice_payment("first", &invoice)).await;
    let restored = harness.restore_wallet("restored", 0, &mnemonic).await;
    for amount in [9, 12] {
        let result = restored
            .create_request(build_terms("order-1", amount))
            .await;
        assert_eq!(
            result
                .map(|entry| entry.outcome)
                .map_err(|error| error.code()),
            Err("request_id_paid")
        );
    }
    let result = restored.recover_request(build_terms("order-1", 9)).await;
    assert_eq!(result.unwrap_err().code(), "request_id_reused");
    let result = restored.recover_request(build_terms("order-1", 12)).await;
    assert_eq!(result.unwrap().outcome, Some(Outcome::Paid));
}

/// The old sale's money arrives only after the new invoice is issued, so no refusal can help.
#[tokio::test]
async fn payment_of_other_terms_does_not_pay_invoice_with_same_id() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, mnemonic) = harness.create_wallet("shop", 0).await;
    let copy = harness.restore_wallet("copy", 0, &mnemonic).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    issue_invoice(&copy, build_terms("order-1", 9)).await;
    pay_and_settle(&customer, &build_invoice_payment("first", &invoice)).await;
    for (wallet, expected_outcome) in [(&shop, Outcome::Paid), (&copy, Outcome::Wait)] {
        wallet.sync().await.unwrap();
        let entry = wallet.get_request("order-1".parse().unwrap()).await;
        assert_eq!(entry.unwrap().outcome, Some(expected_outcome));
    }
}

#[tokio::test]
async fn paid_id_with_other_memo_is_refused() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let build_payment = |memo: &str| PaymentRequest {
        id: "rent".parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::from_payee(founder.address(), 5, memo.parse().unwrap()),
    };
    pay_and_settle(&founder, &build_payment("January")).await;
    let (request, options) = (build_payment("February"), build_saved_options());
    let quote = founder.quote_request(&request, Amount(5), &options).await;
    assert_eq!(
        quote.err().map(|error| error.code()),
        Some("payment_id_reused")
    );
    let error = founder.pay(&request, &options).await.unwrap_err();
    assert_eq!(error.code(), "payment_id_reused");
}

/// Rule LOCK-7: the refunded attempt has spent the first lock of the invoice.
#[tokio::test]
async fn refunded_invoice_is_paid_again_under_another_id() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let options = build_delay_options();
    let request = build_invoice_payment("first", &invoice);
    let outcome = customer.pay(&request, &options).await.unwrap();
    assert_eq!(outcome.status, PaymentStatus::Refunded);
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    pay_and_settle(&copy, &build_invoice_payment("second", &invoice)).await;
    assert_eq!(fetch_private_balance(&shop).await, 12);
}

#[tokio::test]
async fn lookup_of_interrupted_equal_clear_transfer_is_not_paid() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let first = Device::restore(&harness, "first").await;
    let second = Device::restore(&harness, "second").await;
    let (request, options) = (build_clear_transfer(&payee, 5), build_saved_options());
    poll_until_submitted(&second, Box::pin(second.wallet.pay(&request, &options))).await;
    let outcome = first.run_to_end(&harness, first.wallet.pay(&request, &options));
    let request = PaymentRequest {
        id: outcome.await.unwrap().id,
        id_origin: PaymentIdOrigin::Chosen,
        ..request.clone()
    };
    let calls = async {
        second.wallet.sync().await.unwrap();
        for _ in 0..2 {
            let (state, _) = second.wallet.read_payment(&request.id).await.unwrap();
            assert_eq!(
                state.outcome(),
                Outcome::Unpaid,
                "the lookup reports the other copy's transfer"
            );
            let outcome = second.wallet.pay(&request, &options).await.unwrap();
            assert_eq!(outcome.status, PaymentStatus::Failed);
        }
    };
    second.run_to_end(&harness, calls).await;
    let lookup = first.run_to_end(&harness, first.wallet.read_payment(&request.id));
    assert_eq!(lookup.await.unwrap().0.outcome(), Outcome::Paid);
}

/// Rule LOCK-8. A second transaction would have an id that the user has not seen.
#[tokio::test]
async fn clear_transfer_whose_nonce_is_taken_fails_under_its_id() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "copy").await;
    let (mut request, options) = (build_clear_transfer(&payee, 5), build_saved_options());
    let first_request = request.clone();
    let mut payment = Box::pin(device.wallet.pay(&first_request, &options));
    let transactions = poll_until_submitted(&device, &mut payment).await;
    let transaction_id = transactions[0].effects.compute_id(payee.genesis().id());
    request.id = derive_payment_id(&transaction_id.0);
    // This transfer takes the nonce.
    pay_and_settle(&founder, &build_clear_transfer(&payee, 1)).await;
    let outcome = device.run_to_end(&harness, payment).await.unwrap();
    assert_eq!(
        (&outcome.id, outcome.status),
        (&request.id, PaymentStatus::Failed)
    );
    let calls = async {
        let (state, _) = device.wallet.read_payment(&request.id).await.unwrap();
        assert_eq!(state.outcome(), Outcome::Unpaid);
        assert_eq!(
            device.wallet.pay(&request, &options).await.unwrap(),
            outcome
        );
    };
    device.run_to_end(&harness, calls).await;
    assert_eq!(fetch_balances(&payee).await, [0, 1, 0]);

    // Release 0.3.0 made a second transfer, and recorded it as the successor of the first.
    let next_id = founder.pay(&first_request, &options).await.unwrap().id;
    let ids = [request.id.clone(), next_id.clone()].map(Blob);
    let calls = async {
        let sql = "INSERT INTO replaced_transfers VALUES (?1, ?2)";
        let insertion = (device.context)
            .write_store(move |store| store.sql.execute_statement(sql, &[&ids[0], &ids[1]]));
        insertion.await.unwrap();
        assert_eq!(
            device.wallet.pay(&request, &options).await.unwrap().id,
            next_id
        );
        let (state, _) = device.wallet.read_payment(&request.id).await.unwrap();
        assert_eq!(state.outcome(), Outcome::Paid);
    };
    device.run_to_end(&harness, calls).await;
    assert_eq!(fetch_balances(&payee).await, [0, 6, 0]);
}

/// A fixed amount that happens to equal the whole balance is never reduced.
#[tokio::test]
async fn whole_balance_is_computed_again_after_a_concurrent_payment() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let (device, options) = (
        Device::restore(&harness, "copy").await,
        build_saved_options(),
    );
    let prepare_transfer = async |amount| {
        let transfer = Transfer {
            id: "takings".parse().unwrap(),
            id_origin: PaymentIdOrigin::Chosen,
            payee: payee.address().into(),
            amount,
            memo: Memo::default(),
        };
        let prepared = device.wallet.prepare_transfer(transfer, &options).await;
        prepared.unwrap().0
    };
    let calls = async {
        prepare_transfer(TransferAmount::All).await;
        let exact_request = prepare_transfer(TransferAmount::Exact(1000 - FEE)).await;
        let other_request = build_request("first", payee.address(), 3);
        device.wallet.pay(&other_request, &options).await.unwrap();
        let error = device
            .wallet
            .pay(&exact_request, &options)
            .await
            .unwrap_err();
        assert_eq!(error.code(), "insufficient_private_funds");
        let request = prepare_transfer(TransferAmount::All).await;
        let other_request = build_request("second", payee.address(), 4);
        device.wallet.pay(&other_request, &options).await.unwrap();
        device.wallet.pay(&request, &options).await.unwrap()
    };
    assert_eq!(
        device.run_to_end(&harness, calls).await.status,
        PaymentStatus::Settled
    );
    assert_eq!(fetch_private_balance(&payee).await, 1000 - 3 * FEE);
}

#[tokio::test]
async fn paid_id_is_refused_for_whole_balance() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    pay_and_settle(&founder, &build_request("rent", payee.address(), 5)).await;
    let send_all = async |wallet: &Wallet, id: &str| {
        let transfer = Transfer {
            id: id.parse().unwrap(),
            id_origin: PaymentIdOrigin::Chosen,
            payee: payee.address().into(),
            amount: TransferAmount::All,
            memo: Memo::default(),
        };
        let options = build_saved_options();
        let prepared = wallet.prepare_transfer(transfer, &options).await;
        let (request, amount) = prepared.map_err(|error| error.code())?;
        wallet.pay(&request, &options).await.unwrap();
        Ok(amount.0)
    };
    assert_eq!(
        send_all(&founder, "rent").await,
        Err("payment_id_reused"),
        "the id of a fixed amount was accepted for the whole balance"
    );
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    for wallet in [&founder, &founder, &copy] {
        assert_eq!(send_all(wallet, "move").await, Ok(995 - 2 * FEE));
    }
    // After new income, only the directory that made the payment knows that it was of everything.
    pay_and_settle(&payee, &build_request("tip", founder.address(), 9)).await;
    assert_eq!(send_all(&founder, "move").await, Ok(995 - 2 * FEE));
    assert_eq!(send_all(&copy, "move").await, Err("payment_id_reused"));
}

#[tokio::test]
async fn failed_payment_has_no_fee() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let device = Device::restore(&harness, "copy").await;
    let (request, options) = (
        build_request("rent", founder.address(), 7),
        build_saved_options(),
    );
    poll_until_submitted(&device, Box::pin(device.wallet.pay(&request, &options))).await;
    pay_and_settle(&founder, &build_request("other", founder.address(), 1)).await;
    let calls = async {
        device.wallet.sync().await.unwrap();
        device.wallet.list_payment_parts(&request.id).await.unwrap()
    };
    let parts = device.run_to_end(&harness, calls).await;
    assert_eq!((parts[0].status, parts[0].fee), (PaymentStatus::Failed, 0));
}

/// An own payment takes two sequence numbers in the copy that makes it, and one in a restored copy.
#[tokio::test]
async fn history_cursor_of_another_copy_skips_no_outgoing_payment() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    pay_and_settle(&founder, &build_request("first", payee.address(), 1)).await;
    let feed = founder.create_history_feed();
    let cursor = feed.read_page(0, false).await.unwrap().last().unwrap().0;
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    pay_and_settle(&copy, &build_request("second", payee.address(), 2)).await;
    let page = copy.create_history_feed().read_page(cursor, false).await;
    assert_eq!(
        page.map(|page| page.len()).map_err(|error| error.code()),
        Err("unknown_cursor")
    );
    founder.sync().await.unwrap();
    for feed in [feed, founder.create_history_feed()] {
        let page = feed.read_page(cursor, false).await.unwrap();
        assert_eq!((page.len(), page[0].1.id.as_str()), (1, "second"));
        assert!(feed.read_page(cursor, true).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn clear_transfer_with_the_id_of_a_payroll_is_refused() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (device, options) = (
        Device::restore(&harness, "copy").await,
        build_saved_options(),
    );
    let payout = build_payout("january", &founder.address(), 1, 1..3);
    let request = PaymentRequest {
        id: payout.id.clone(),
        id_origin: PaymentIdOrigin::Chosen,
        ..build_clear_transfer(&founder, 5)
    };
    let calls = async {
        device.wallet.pay(&payout, &options).await.unwrap();
        device.wallet.pay(&request, &options).await
    };
    let error = device.run_to_end(&harness, calls).await.unwrap_err();
    assert_eq!(error.code(), "payroll_id_reused");
}

#[tokio::test]
async fn other_process_gets_wait_before_the_first_sync_of_a_command() {
    let harness = Harness::start().await;
    let (wallet, _) = harness.create_wallet("payer", 0).await;
    let (observer, id) = (
        harness.open_wallet("payer", &[]).await,
        "rent".parse().unwrap(),
    );
    let payment = wallet.begin_payment(&id).await.unwrap();
    let (state, _) = observer.read_payment(&id).await.unwrap();
    assert_eq!(state.outcome(), Outcome::Wait);
    drop(payment);
    let error = observer.read_payment(&id).await.unwrap_err();
    assert_eq!(error.code(), "unknown_payment");
}

#[tokio::test]
async fn payroll_pays_one_invoice_from_several_notes_for_one_fee() {
    let harness = Harness::start().await;
    let (employer, options) = (harness.create_founder(100).await, build_delay_options());
    for _ in 0..2 {
        pay_and_settle(
            &employer,
            &PaymentRequest::new(Operation::Shield { amount: 100 }),
        )
        .await;
    }
    let ((shop, _), amount) = (harness.create_wallet("shop", 0).await, 300 - FEE);
    let mut wages = build_wages(&shop, [amount]);
    wages[0].payee = issue_invoice(&shop, build_terms("order", amount)).await;
    let plan = employer.plan_payroll("may".parse().ok(), wages, &options);
    let plan = plan.await.unwrap();
    assert_eq!(plan.quote.fees.0, FEE);
    employer.run_payroll(&plan, &options).await.unwrap();
    assert_eq!(fetch_private_balance(&shop).await, amount);
}

#[tokio::test]
async fn history_feed_lists_a_saved_payment_again_once_it_is_refunded() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let device = Device::restore(&harness, "copy").await;
    let (request, options) = (
        build_request("rent", payee.address(), 5),
        build_delay_options(),
    );
    let call = Box::pin(device.wallet.pay(&request, &options));
    let transactions = poll_until_submitted(&device, call).await;
    let feed = device.wallet.create_history_feed();
    // A pending entry would be listed again, with another height.
    let events = device.run_to_end(&harness, feed.read_events(0)).await;
    assert!((events.unwrap().iter()).all(|(_, event)| event.entry.id != "rent"));
    harness.lock_chains().mempool.extend(transactions);
    harness.lock_chains().save_mempool();
    let fetch_last_entry = async |cursor| {
        device.wallet.sync().await.unwrap();
        feed.read_events(cursor).await.unwrap().pop()
    };
    let (cursor, event) = device
        .run_to_end(&harness, fetch_last_entry(0))
        .await
        .unwrap();
    assert_eq!(
        (event.entry.status, event.is_refund),
        (PaymentStatus::Saved, false)
    );
    harness.lock_chains().advance_epochs(4);
    let wait = device.wallet.wait_for_payment(&request.id, &options);
    let status = device.run_to_end(&harness, wait).await.unwrap();
    assert_eq!(status, PaymentStatus::Refunded);
    let event = device.run_to_end(&harness, fetch_last_entry(cursor)).await;
    let (refund_cursor, event) = event.expect("the feed has no entry for the refund");
    assert_eq!(
        (event.entry.id.as_str(), event.entry.status, event.is_refund),
        ("rent", PaymentStatus::Refunded, true)
    );
    let calls = async {
        assert!(feed.read_page(cursor, false).await.unwrap().is_empty());
        (device
            .context
            .write_store(|store| store.start_rescan())
            .await)
            .unwrap();
        assert!(fetch_last_entry(refund_cursor).await.is_none());
    };
    device.run_to_end(&harness, calls).await;
    // A restored copy has given the refund the sequence number that `cursor` holds.
    let copy = (harness.restore_wallet("restored", 0, &harness.founder_mnemonic)).await;
    let result = copy.create_history_feed().read_events(cursor).await;
    assert_eq!(result.unwrap_err().code(), "unknown_cursor");
}
