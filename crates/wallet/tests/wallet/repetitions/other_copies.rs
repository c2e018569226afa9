//! A payment that shares no lock with its repetition on another copy is not made twice.

use shardnote_protocol::{header::BlockVersion, text::Memo};
use shardnote_wallet::{Operation, PaymentOptions, PaymentRequest};

use super::{build_clear_transfer, poll_until_submitted};
use crate::{harness::*, simulated_host::Device};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

fn build_implicit_options() -> PaymentOptions {
    PaymentOptions {
        is_id_implicit: true,
        ..build_saved_options()
    }
}

#[tokio::test]
async fn killed_payment_without_id_is_refused_on_another_copy() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let first = Device::restore(&harness, "first").await;
    let second = Device::restore(&harness, "second").await;
    let (options, id_options) = (build_implicit_options(), build_saved_options());
    for (amount, is_overlapping) in [(5, false), (6, true)] {
        for operation in [
            Operation::from_payee(payee.address(), amount, Memo::default()),
            build_clear_transfer(&payee, amount).operation,
            Operation::Shield { amount },
            Operation::Unshield { amount },
        ] {
            let [mut request, repetition] =
                [(); 2].map(|()| PaymentRequest::new(operation.clone()));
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
                let outcome = second.wallet.pay(&request, &id_options).await.unwrap();
                assert_eq!(outcome.id, request.id);
                let outcome = second.wallet.pay(&repetition, &options).await.unwrap();
                assert!(outcome.id != request.id && outcome.status.is_live());
            };
            second.run_to_end(&harness, calls).await;
        }
    }
    assert_eq!(fetch_balances(&payee).await, [22, 22, 0]);
}

#[tokio::test]
async fn payment_with_a_chosen_id_or_of_an_earlier_day_refuses_no_equal_one() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_implicit_options());
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let named_request = build_request("rent", payee.address(), 5);
    let requests = [(); 3].map(|()| PaymentRequest::new(named_request.operation.clone()));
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

/// Rule LOCK-1. A later block of version 1 can hold a payment of this id by release 0.1.0.
#[tokio::test]
async fn payment_is_refused_until_the_wallet_has_a_block_of_version_2() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let copy = Device::restore(&harness, "copy").await;
    let (request, options) = (
        build_request("rent", founder.address(), 5),
        build_saved_options(),
    );
    (copy.run_to_end(&harness, copy.wallet.sync()).await).unwrap();
    let set_old_version = copy.context.write_store(|store| {
        let mut cursor = store.read_cursor()?;
        cursor.header.as_mut().unwrap().version = BlockVersion::V1;
        store.write_cursor(&cursor)
    });
    copy.run_to_end(&harness, set_old_version).await.unwrap();
    let proof = copy.wallet.prove_transaction(&request, &options);
    let error = copy.run_to_end(&harness, proof).await.unwrap_err();
    assert_eq!(error.code(), "shard_not_upgraded");
}

/// Known issue: the two payments have neither a common note nor a common lock.
#[tokio::test]
#[should_panic(expected = "the pending payment and its repetition both settled")]
async fn pending_payment_without_id_conflicts_with_its_repetition() {
    let harness = Harness::start().await;
    let (founder, options) = (harness.create_founder(1000).await, build_implicit_options());
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let copy = Device::restore(&harness, "copy").await;
    let operation = Operation::from_payee(payee.address(), 5, Memo::default());
    let [request, repetition] = [(); 2].map(|()| PaymentRequest::new(operation.clone()));
    let killed_call = Box::pin(copy.wallet.pay(&request, &options));
    let transactions = poll_until_submitted(&copy, killed_call).await;
    let shield = PaymentRequest::new(Operation::Shield { amount: 20 });
    founder.pay(&shield, &options).await.unwrap();
    founder.pay(&repetition, &options).await.unwrap();
    harness.lock_chains().mempool.extend(transactions);
    harness.lock_chains().save_mempool();
    assert_eq!(
        fetch_private_balance(&payee).await,
        5,
        "the pending payment and its repetition both settled"
    );
}
