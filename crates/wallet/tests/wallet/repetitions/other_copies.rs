//! Rule GUARD-1: a payment without a chosen id is a new one, unless the history has an equal one
//! whose result is not shown.

use shardnote_protocol::{header::BlockVersion, pruning::PRUNING_AGE_EPOCHS, text::Memo};
use shardnote_wallet::{
    Operation, Outcome, PaymentIdOrigin, PaymentRequest, PaymentStatus, Transfer, TransferAmount,
    generate_payment_id,
};
use shardnote_wallet_core::payment::derive_payment_id;

use super::{
    build_clear_transfer, build_invoice_payment, build_terms, issue_invoice, poll_until_submitted,
};
use crate::{harness::*, simulated_host::Device};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

fn build_implicit_request(operation: Operation) -> PaymentRequest {
    PaymentRequest::from_command(None, operation)
}

/// Returns the repetition of `request` by a user who passes its id.
fn choose_id(request: &PaymentRequest) -> PaymentRequest {
    PaymentRequest::from_command(Some(request.id.clone()), request.operation.clone())
}

#[tokio::test]
async fn killed_payment_without_id_is_refused_on_another_copy() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let first = Device::restore(&harness, "first").await;
    let second = Device::restore(&harness, "second").await;
    let options = build_saved_options();
    for (amount, is_overlapping) in [(5, false), (6, true)] {
        let operations = [
            Operation::from_payee(payee.address(), amount, Memo::default()),
            Operation::Shield { amount },
            Operation::Unshield { amount },
        ];
        // An overlapping clear transfer fails, and is not planned again.
        let transfer = (!is_overlapping).then(|| build_clear_transfer(&payee, amount).operation);
        for operation in operations.into_iter().chain(transfer) {
            let [mut request, repetition] =
                [(); 2].map(|()| build_implicit_request(operation.clone()));
            first.update_gateway(&harness);
            let killed_call = Box::pin(first.wallet.pay(&request, &options));
            let transactions = poll_until_submitted(&first, killed_call).await;
            harness.lock_chains().advance_epochs(1);
            second.update_gateway(&harness);
            let mut repeated_call = Box::pin(second.wallet.pay(&repetition, &options));
            if is_overlapping {
                poll_until_submitted(&second, &mut repeated_call).await;
            }
            harness.lock_chains().mempool.extend(transactions);
            harness.lock_chains().save_mempool();
            let calls = async {
                let error = repeated_call.await.expect_err("the repetition paid again");
                assert_eq!(error.code(), "interrupted_payment");
                // Once its result is delivered, a deliberate second payment works.
                request.id = error.unfinished_payment().unwrap().0.clone();
                let outcome = second
                    .wallet
                    .pay(&choose_id(&request), &options)
                    .await
                    .unwrap();
                assert_eq!(outcome.id, request.id);
                let outcome = second.wallet.pay(&repetition, &options).await.unwrap();
                assert!(outcome.id != request.id && outcome.status.is_live());
            };
            second.run_to_end(&harness, calls).await;
        }
    }
    assert_eq!(fetch_balances(&payee).await, [22, 10, 0]);
}

#[tokio::test]
async fn payment_with_a_chosen_id_or_of_an_earlier_day_refuses_no_equal_one() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_saved_options());
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let named_request = build_request("rent", payee.address(), 5);
    let requests = [(); 3].map(|()| build_implicit_request(named_request.operation.clone()));
    founder.pay(&requests[0], &options).await.unwrap();
    harness.lock_chains().ledger.now_ms += DAY_MS;
    harness.lock_chains().advance_epochs(2);
    pay_and_settle(&founder, &named_request).await;
    for request in &requests[1..] {
        let payment = copy.wallet.pay(request, &options);
        copy.run_to_end(&harness, payment).await.unwrap();
    }
    assert_eq!(fetch_private_balance(&payee).await, 20);
}

/// Rule LOCK-1. A later block of an old version can hold a transaction of an earlier release that lacks
/// the lock.
#[tokio::test]
async fn payment_is_refused_until_the_wallet_has_a_block_of_a_new_version() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 0).await;
    let invoice = issue_invoice(&shop, build_terms("order-1", 12)).await;
    let (copy, options) = (
        Device::restore(&harness, "copy").await,
        build_saved_options(),
    );
    (copy.run_to_end(&harness, copy.wallet.sync()).await).unwrap();
    for (version, request) in [
        (
            BlockVersion::V1,
            build_request("rent", founder.address(), 5),
        ),
        (BlockVersion::V2, build_invoice_payment("sale", &invoice)),
    ] {
        let set_old_version = copy.context.write_store(move |store| {
            let mut cursor = store.read_cursor()?;
            let header = cursor.header.as_mut().unwrap();
            (header.version, header.extension) = (version, None);
            store.write_cursor(&cursor)
        });
        copy.run_to_end(&harness, set_old_version).await.unwrap();
        let proof = copy.wallet.prove_transaction(&request, &options);
        let error = copy.run_to_end(&harness, proof).await.unwrap_err();
        assert_eq!(error.code(), "shard_not_upgraded");
    }
}

/// The two payments have no common note. Nothing distinguishes a retry from a second purchase.
#[tokio::test]
async fn equal_payment_during_a_pending_one_of_another_copy_is_a_second_payment() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_saved_options());
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let operation = Operation::from_payee(payee.address(), 5, Memo::default());
    let requests = [(); 2].map(|()| build_implicit_request(operation.clone()));
    let killed_call = Box::pin(copy.wallet.pay(&requests[0], &options));
    let transactions = poll_until_submitted(&copy, killed_call).await;
    let shield = build_implicit_request(Operation::Shield { amount: 5 + FEE });
    founder.pay(&shield, &options).await.unwrap();
    founder.pay(&requests[1], &options).await.unwrap();
    harness.lock_chains().mempool.extend(transactions);
    harness.lock_chains().save_mempool();
    for request in &requests {
        let request = choose_id(request);
        let repetition = copy.wallet.pay(&request, &options);
        let outcome = copy.run_to_end(&harness, repetition).await;
        assert_eq!(outcome.unwrap().id, request.id);
    }
    assert_eq!(fetch_private_balance(&payee).await, 10);
}

/// The newest equal payment is shown, and an older one is not.
#[tokio::test]
async fn any_unshown_equal_payment_refuses_a_new_one() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_saved_options());
    let copy = (harness.restore_wallet("copy", 0, &harness.founder_mnemonic)).await;
    let operation = Operation::Unshield { amount: 5 };
    let requests = [(); 3].map(|()| build_implicit_request(operation.clone()));
    for request in &requests[..2] {
        founder.pay(request, &options).await.unwrap();
    }
    for request in requests[..2].iter().rev() {
        let error = copy.pay(&requests[2], &options).await.unwrap_err();
        assert_eq!(error.code(), "interrupted_payment");
        assert_eq!(error.unfinished_payment().unwrap().0, &request.id);
        copy.pay(&choose_id(request), &options).await.unwrap();
    }
    copy.pay(&requests[2], &options).await.unwrap();
    assert_eq!(fetch_private_balance(&copy).await, 1000 - 3 * (5 + FEE));
}

#[tokio::test]
async fn concurrent_equal_payments_of_one_directory_all_pay() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let operation = Operation::from_payee(payee.address(), 5, Memo::default());
    let requests = [(); 3].map(|()| build_implicit_request(operation.clone()));
    let options = build_saved_options();
    let calls = (requests.iter()).map(|request| copy.wallet.pay(request, &options));
    let calls = futures::future::try_join_all(calls);
    copy.run_to_end(&harness, calls).await.unwrap();
    assert_eq!(fetch_private_balance(&payee).await, 15);
}

#[tokio::test]
async fn generated_id_continues_a_payment_of_the_whole_balance() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let send_all = async |id, id_origin| {
        let options = build_saved_options();
        let transfer = Transfer {
            id,
            id_origin,
            payee: payee.address().into(),
            amount: TransferAmount::All,
            memo: Memo::default(),
        };
        let (request, _) = copy.wallet.prepare_transfer(transfer, &options).await?;
        copy.wallet.pay(&request, &options).await
    };
    let calls = async {
        let outcome = send_all(generate_payment_id(), PaymentIdOrigin::Implicit)
            .await
            .unwrap();
        let income = build_implicit_request(Operation::Shield { amount: 20 });
        (copy.wallet.pay(&income, &build_saved_options()).await).unwrap();
        let repetition = send_all(outcome.id.clone(), PaymentIdOrigin::Chosen);
        let repetition = repetition.await.unwrap();
        assert_eq!(
            (repetition.id, repetition.status),
            (outcome.id, outcome.status)
        );
    };
    copy.run_to_end(&harness, calls).await;
}

/// Kills the same clear transfer on two copies, and saves that of the first. Returns the copies, and
/// the request with the id of the transfer.
async fn interrupt_equal_clear_transfers(harness: &Harness) -> ([Device; 2], PaymentRequest) {
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copies = [
        Device::restore(harness, "first").await,
        Device::restore(harness, "second").await,
    ];
    let (mut request, options) = (
        build_implicit_request(build_clear_transfer(&payee, 5).operation),
        build_saved_options(),
    );
    let mut transactions = Vec::new();
    for copy in &copies {
        let killed_call = Box::pin(copy.wallet.pay(&request, &options));
        transactions.extend(poll_until_submitted(copy, killed_call).await);
    }
    request.id = derive_payment_id(&transactions[0].effects.compute_id(payee.genesis().id()).0);
    harness.lock_chains().mempool.extend(transactions);
    harness.lock_chains().save_mempool();
    (copies, request)
}

/// Rule PRUNE-1: a block with a transaction is never pruned.
#[tokio::test]
async fn late_lookup_of_equal_clear_transfers_is_paid_on_one_copy() {
    let harness = Harness::start().await;
    let (copies, request) = interrupt_equal_clear_transfers(&harness).await;
    let epoch_ms = copies[0].wallet.genesis().timing.epoch_ms;
    harness.lock_chains().ledger.now_ms += PRUNING_AGE_EPOCHS * epoch_ms;
    harness.lock_chains().advance_epochs(2);
    for (copy, expected_outcome) in copies.iter().zip([Outcome::Paid, Outcome::Unpaid]) {
        copy.run_to_end(&harness, copy.wallet.sync()).await.unwrap();
        let lookup = copy.run_to_end(&harness, copy.wallet.read_payment(&request.id));
        assert_eq!(lookup.await.unwrap().0.outcome(), expected_outcome);
    }
}

#[tokio::test]
async fn failed_equal_clear_transfer_refuses_no_repetition() {
    let harness = Harness::start().await;
    let ([_, copy], request) = interrupt_equal_clear_transfers(&harness).await;
    let calls = async {
        copy.wallet.sync().await.unwrap();
        let (state, _) = copy.wallet.read_payment(&request.id).await.unwrap();
        assert_eq!(state.outcome(), Outcome::Unpaid);
        let repetition = build_implicit_request(request.operation.clone());
        (copy.wallet.pay(&repetition, &build_saved_options())).await
    };
    let outcome = copy.run_to_end(&harness, calls).await.unwrap();
    assert!(outcome.status == PaymentStatus::Settled && outcome.id != request.id);
}

/// Neither copy has synced since its call was killed.
#[tokio::test]
async fn repetition_of_equal_clear_transfers_is_refused_on_one_copy() {
    let harness = Harness::start().await;
    let (copies, request) = interrupt_equal_clear_transfers(&harness).await;
    let (repetition, options) = (
        build_implicit_request(request.operation),
        build_saved_options(),
    );
    for (copy, expected_code) in copies.iter().zip([Some("interrupted_payment"), None]) {
        let result = copy.run_to_end(&harness, copy.wallet.pay(&repetition, &options));
        assert_eq!(result.await.err().map(|error| error.code()), expected_code);
    }
}

/// Rule LOCK-8. Both calls have one anchor, as they do while the shard is stalled.
#[tokio::test]
async fn equal_clear_transfer_under_the_same_anchor_fails() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let first = Device::restore(&harness, "first").await;
    let second = Device::restore(&harness, "second").await;
    let (request, options) = (
        build_implicit_request(build_clear_transfer(&payee, 5).operation),
        build_saved_options(),
    );
    let killed_call = Box::pin(first.wallet.pay(&request, &options));
    let transactions = poll_until_submitted(&first, killed_call).await;
    let mut repeated_call = Box::pin(second.wallet.pay(&request, &options));
    poll_until_submitted(&second, &mut repeated_call).await;
    harness.lock_chains().mempool.extend(transactions);
    let result = second.run_to_end(&harness, repeated_call).await;
    assert_eq!(fetch_balances(&payee).await, [0, 5, 0]);
    assert_eq!(result.unwrap().status, PaymentStatus::Failed);
    let deliberate_call = second.wallet.pay(&request, &options);
    second.run_to_end(&harness, deliberate_call).await.unwrap();
    assert_eq!(fetch_balances(&payee).await, [0, 10, 0]);
}

/// Makes a payment of `operation` without an id fail on `device`, and returns its request with that id.
async fn fail_payment(harness: &Harness, device: &Device, operation: &Operation) -> PaymentRequest {
    let (mut request, options) = (
        build_implicit_request(operation.clone()),
        build_saved_options(),
    );
    poll_until_submitted(device, Box::pin(device.wallet.pay(&request, &options))).await;
    (harness.lock_chains()).advance_epochs(ANCHOR_WINDOW_EPOCH_COUNT + 2);
    device
        .run_to_end(harness, device.wallet.sync())
        .await
        .unwrap();
    let payments = device.run_to_end(harness, device.wallet.list_payments());
    let payment = payments.await.unwrap().pop().unwrap();
    assert_eq!(payment.status, PaymentStatus::Failed);
    request.id = payment.id;
    choose_id(&request)
}

#[tokio::test]
async fn equal_payment_does_not_take_the_id_of_a_failed_one() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let operation = Operation::from_payee(payee.address(), 5, Memo::default());
    let failed_request = fail_payment(&harness, &copy, &operation).await;
    let options = build_saved_options();
    for request in [build_implicit_request(operation), failed_request] {
        let payment = copy.wallet.pay(&request, &options);
        copy.run_to_end(&harness, payment).await.unwrap();
    }
    assert_eq!(fetch_private_balance(&payee).await, 10);
}

#[tokio::test]
async fn equal_payment_of_another_copy_does_not_take_the_id_of_a_failed_one() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_saved_options());
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let operation = Operation::from_payee(payee.address(), 5, Memo::default());
    let failed_request = fail_payment(&harness, &copy, &operation).await;
    let request = build_implicit_request(operation);
    founder.pay(&request, &options).await.unwrap();
    let repetition = copy.wallet.pay(&failed_request, &options);
    copy.run_to_end(&harness, repetition).await.unwrap();
    let balance = fetch_private_balance(&payee).await;
    assert_eq!(balance, 10, "two purchases were paid once");
}
