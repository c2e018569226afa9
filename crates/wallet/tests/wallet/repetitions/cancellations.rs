//! Rule CANCEL-1: after a cancellation, no copy pays the id. A cancellation that is too late says so.

use shardnote_protocol::{
    amount::Amount,
    text::{Memo, PaymentId},
    transaction::Transaction,
};
use shardnote_wallet::{
    Operation, PaymentIdOrigin, PaymentRequest, PaymentState, PaymentStatus, WalletError,
};
use shardnote_wallet_core::{Wallet, payment::derive_payment_id};

use super::{
    build_clear_transfer, build_delay_options, build_invoice_payment, build_terms, issue_invoice,
    poll_until_submitted,
};
use crate::{harness::*, simulated_host::Device};

async fn cancel_id(wallet: &Wallet, id: &PaymentId) -> Result<(), &'static str> {
    let result = wallet.cancel_payment(id, &build_saved_options()).await;
    result.map_err(|error| error.code())
}

async fn assert_cancelled(wallet: &Wallet, request: &PaymentRequest) {
    wallet.sync().await.unwrap();
    let (state, _) = wallet.read_payment(&request.id).await.unwrap();
    assert_eq!(state, PaymentState::Cancelled);
    let result = wallet.pay(request, &build_saved_options()).await;
    assert!(matches!(result, Err(WalletError::PaymentCancelled)));
}

/// Returns the transaction of a call that is killed before it reaches the shard.
async fn kill_payment(
    harness: &Harness,
    device: &Device,
    request: &PaymentRequest,
) -> Vec<Transaction> {
    device.update_gateway(harness);
    let options = build_saved_options();
    poll_until_submitted(device, Box::pin(device.wallet.pay(request, &options))).await
}

fn save_transactions(harness: &Harness, transactions: Vec<Transaction>) {
    let mut chains = harness.lock_chains();
    chains.mempool.extend(transactions);
    chains.save_mempool();
}

/// The cancelling copy knows only the id, and spends another note than the pending payment.
#[tokio::test]
async fn cancellation_invalidates_the_pending_payment_of_another_copy() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let payer = Device::restore(&harness, "payer").await;
    let canceller = Device::restore(&harness, "canceller").await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    let default_id = shop.select_payment_id(&invoice).await.unwrap().to_string();
    let build_named_request = |id: &str, operation| PaymentRequest {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation,
    };
    let requests = [
        build_request("rent", shop.address(), 7),
        build_invoice_payment(&default_id, &invoice),
        build_invoice_payment("chosen", &invoice),
        build_named_request("unshield", Operation::Unshield { amount: 7 }),
        build_named_request("shield", Operation::Shield { amount: 7 }),
    ];
    let options = build_saved_options();
    let small_notes = build_payout("notes", &canceller.wallet.address(), FEE, 1..6);
    let split = canceller.wallet.pay(&small_notes, &options);
    canceller.run_to_end(&harness, split).await.unwrap();
    for request in &requests {
        let transactions = kill_payment(&harness, &payer, request).await;
        let transaction_count = harness.count_transactions(0);
        for _ in 0..2 {
            let cancellation = cancel_id(&canceller.wallet, &request.id);
            assert_eq!(canceller.run_to_end(&harness, cancellation).await, Ok(()));
        }
        save_transactions(&harness, transactions);
        assert_eq!(harness.count_transactions(0), transaction_count + 1);
        (payer.run_to_end(&harness, assert_cancelled(&payer.wallet, request))).await;
    }
    let restored = (harness.restore_wallet("restored", 0, &harness.founder_mnemonic)).await;
    for request in &requests {
        assert_cancelled(&restored, request).await;
    }
    assert_eq!(fetch_private_balance(&restored).await, 1000 - 6 * FEE);
    assert_eq!(fetch_private_balance(&shop).await, 0);
    // A cancellation ends an id, not the invoice.
    pay_and_settle(&restored, &build_invoice_payment("later", &invoice)).await;
    assert_eq!(fetch_private_balance(&shop).await, 12);
}

#[tokio::test]
async fn cancellation_that_loses_against_the_payment_fails_and_costs_nothing() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "copy").await;
    let request = build_request("rent", payee.address(), 7);
    let mut cancellation = Box::pin(cancel_id(&device.wallet, &request.id));
    let transactions = poll_until_submitted(&device, &mut cancellation).await;
    let shield = PaymentRequest::new(Operation::Shield { amount: 7 + FEE });
    pay_and_settle(&founder, &shield).await;
    pay_and_settle(&founder, &request).await;
    save_transactions(&harness, transactions);
    assert_eq!(
        device.run_to_end(&harness, cancellation).await,
        Err("already_paid")
    );
    assert_eq!(cancel_id(&founder, &request.id).await, Err("already_paid"));
    assert_eq!(fetch_private_balance(&founder).await, 1000);
}

#[tokio::test]
async fn only_an_accepted_repetition_ends_a_withdrawal() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "copy").await;
    let (request, options) = (
        build_request("rent", payee.address(), 7),
        build_saved_options(),
    );
    kill_payment(&harness, &device, &request).await;
    // A transaction is submitted at most once in each epoch.
    harness.lock_chains().advance_epochs(2);
    let is_withdrawn = async || {
        let id = request.id.clone();
        let intent = (device.context).read_store(move |store| store.read_intent(&id));
        intent.await.unwrap().is_withdrawn
    };
    let calls = async {
        let id = request.id.clone();
        let withdrawal = (device.context).write_store(move |store| {
            store.update_intent(&id, |intent| intent.is_withdrawn = true)
        });
        withdrawal.await.unwrap();
        drop(device.wallet.begin_payment(&request.id).await.unwrap());
        let other_request = build_request("rent", payee.address(), 8);
        let refusal = device.wallet.pay(&other_request, &options).await;
        assert_eq!(refusal.unwrap_err().code(), "payment_id_reused");
        assert!(is_withdrawn().await);
        let outcome = device.wallet.pay(&request, &options).await.unwrap();
        assert!(outcome.status.is_live() && !is_withdrawn().await);
    };
    device.run_to_end(&harness, calls).await;
}

/// A sync would otherwise submit the pending transaction, and so make the payment.
#[tokio::test]
async fn cancellation_does_not_submit_the_pending_payment_again() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "copy").await;
    let requests = [
        build_request("rent", payee.address(), 7),
        build_clear_transfer(&payee, 5),
    ];
    for (mut request, expected_fee) in requests.into_iter().zip([1, 0]) {
        let transactions = kill_payment(&harness, &device, &request).await;
        if transactions[0].effects.nullifiers.is_empty() {
            let transaction_id = transactions[0].effects.compute_id(payee.genesis().id());
            request.id = derive_payment_id(&transaction_id.0);
        }
        let transaction_count = harness.count_transactions(0);
        let calls = async {
            let cancellation = cancel_id(&device.wallet, &request.id);
            assert_eq!(run_with_epochs(&harness, cancellation).await, Ok(()));
            assert_cancelled(&device.wallet, &request).await;
        };
        device.run_to_end(&harness, calls).await;
        save_transactions(&harness, transactions);
        assert_eq!(
            harness.count_transactions(0),
            transaction_count + expected_fee
        );
    }
    assert_eq!(fetch_balances(&payee).await, [0, 0, 0]);
}

/// Runs `call`, and adds an epoch to the ledger at every fourth step.
async fn run_with_epochs<T>(harness: &Harness, call: impl Future<Output = T>) -> T {
    let (mut call, mut step_count) = (std::pin::pin!(call), 0u32);
    let step = std::future::poll_fn(|context| {
        step_count += 1;
        if step_count.is_multiple_of(4) {
            harness.lock_chains().advance_epochs(1);
        }
        call.as_mut().poll(context)
    });
    step.await
}

#[tokio::test]
async fn cancellation_waits_for_the_decision_on_a_saved_payment() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let options = shardnote_wallet::PaymentOptions {
        allow_delay: true,
        ..build_saved_options()
    };
    let accepted = build_request("accepted", payee.address(), 5);
    let outcome = founder.pay(&accepted, &options).await.unwrap();
    assert_eq!(outcome.status, PaymentStatus::Saved);
    assert_eq!(cancel_id(&founder, &accepted.id).await, Err("already_paid"));
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let refunded = build_request("refunded", payee.address(), 7);
    founder.pay(&refunded, &options).await.unwrap();
    assert_eq!(cancel_id(&founder, &refunded.id).await, Ok(()));
    assert_cancelled(&founder, &refunded).await;
    let quote = founder
        .quote_request(&refunded, Amount(7), &build_delay_options())
        .await;
    assert_eq!(quote.unwrap_err().code(), "payment_cancelled");
    assert_eq!(fetch_private_balance(&founder).await, 1000 - 5 - 3 * FEE);
    let entry = founder.list_payments().await.unwrap().pop().unwrap();
    assert_eq!(
        (entry.fee, entry.memo),
        (FEE, "refunded".parse::<Memo>().unwrap())
    );
}

/// A clear transfer spends no lock, so only its expiry ends it.
#[tokio::test]
async fn cancellation_outlasts_the_pending_clear_transfer_of_another_copy() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let payer = Device::restore(&harness, "payer").await;
    let canceller = Device::restore(&harness, "canceller").await;
    let transactions = kill_payment(&harness, &payer, &build_clear_transfer(&payee, 5)).await;
    let id = derive_payment_id(&transactions[0].effects.compute_id(payee.genesis().id()).0);
    let cancellation = run_with_epochs(&harness, cancel_id(&canceller.wallet, &id));
    assert_eq!(canceller.run_to_end(&harness, cancellation).await, Ok(()));
    save_transactions(&harness, transactions);
    assert_eq!(fetch_balances(&payee).await, [0, 0, 0]);
}

/// The transfer's anchor is newer than every block that the cancelling copy can read.
#[tokio::test]
async fn stale_copy_does_not_cancel_what_may_be_a_clear_transfer() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let payer = Device::restore(&harness, "payer").await;
    let stale_gateway = harness.start_stale_gateway().await;
    harness.lock_chains().advance_epochs(1);
    let transactions = kill_payment(&harness, &payer, &build_clear_transfer(&founder, 5)).await;
    let id = derive_payment_id(&transactions[0].effects.compute_id(founder.genesis().id()).0);
    let canceller = harness.open_wallet("founder", &[&stale_gateway]).await;
    assert_eq!(cancel_id(&canceller, &id).await, Err("stale"));
}

/// A cancellation stops no payer of the wallet's own invoice, so it must not call that id unpaid.
#[tokio::test]
async fn id_of_a_request_or_receipt_is_cancelled_only_if_it_also_has_an_outgoing_payment() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, mnemonic) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("paid", 100)).await;
    pay_and_settle(&customer, &build_invoice_payment("purchase", &invoice)).await;
    let open = issue_invoice(&shop, build_terms("open", 12)).await;
    shop.sync().await.unwrap();
    let copy = harness.restore_wallet("copy", 0, &mnemonic).await;
    let receipt_id = shop.list_payments().await.unwrap()[0].id.to_string();
    let paid_default_id = shop.select_payment_id(&invoice).await.unwrap().to_string();
    let open_default_id = customer.select_payment_id(&open).await.unwrap().to_string();
    for (wallet, id) in [
        (&shop, "open"),
        (&shop, "paid"),
        (&copy, "paid"),
        (&shop, &receipt_id),
        (&copy, &receipt_id),
        (&copy, &paid_default_id),
        (&shop, &open_default_id),
    ] {
        let result = cancel_id(wallet, &id.parse().unwrap()).await;
        assert_eq!(result, Err("incoming_id"), "id={id}");
    }
    assert_eq!(fetch_private_balance(&shop).await, 100);

    // The copy cannot know the unpaid order. Every wallet that does never calls it cancelled.
    let open_id = "open".parse().unwrap();
    assert_eq!(cancel_id(&copy, &open_id).await, Ok(()));
    assert_eq!(cancel_id(&shop, &open_id).await, Err("incoming_id"));
    pay_and_settle(&customer, &build_invoice_payment("later", &open)).await;
    for wallet in [&shop, &copy] {
        let sync = wallet.sync().await.unwrap();
        let lookup = wallet.look_up_payment(&open_id, sync).await;
        assert_eq!(lookup.unwrap_err().code(), "incoming_id");
    }

    let payee = harness.create_wallet("payee", 1).await.0;
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let repayment = build_request("paid", payee.address(), 7);
    let outcome = shop.pay(&repayment, &build_delay_options()).await;
    assert_eq!(outcome.unwrap().status, PaymentStatus::Refunded);
    assert_eq!(cancel_id(&copy, &repayment.id).await, Ok(()));
    assert_cancelled(&shop, &repayment).await;
}
