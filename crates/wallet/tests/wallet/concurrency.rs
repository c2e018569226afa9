//! Several users of one wallet directory.

use futures::future::try_join_all;
use shardnote_wallet::{Operation, PaymentRequest, PaymentStatus};

use crate::harness::*;

/// Runs each request in its own task on its own opening of the wallet `name`.
async fn pay_concurrently(harness: &Harness, name: &str, requests: Vec<PaymentRequest>) {
    harness.lock_chains().is_clock_stopped = true;
    let mut tasks = Vec::new();
    for request in requests {
        let wallet = harness.open_wallet(name, &[]).await;
        tasks.push(tokio::spawn(async move {
            wallet.pay(&request, &build_saved_options()).await
        }));
    }
    for outcome in try_join_all(tasks).await.unwrap() {
        assert_eq!(outcome.unwrap().status, PaymentStatus::Settled);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_payments_wait_for_change_and_nonce() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let payments = ["a", "b", "c"].map(|id| build_request(id, payee.address(), 100));
    let transfers = [1, 2].map(|amount| {
        let payee = payee.clear_address();
        PaymentRequest::new(Operation::Clear { payee, amount })
    });
    pay_concurrently(&harness, "founder", [&payments[..], &transfers].concat()).await;
    assert_eq!(fetch_balances(&payee).await, [300, 3, 0]);
    assert_eq!(fetch_private_balance(&founder).await, 700 - 3 * FEE);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_repeats_of_one_id_pay_once() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (member, _) = harness.create_wallet("member", 0).await;
    pay_and_settle(
        &founder,
        &build_payout("notes", &member.address(), 100, 0..3),
    )
    .await;
    let request = build_request("rent", founder.address(), 50);
    pay_concurrently(&harness, "member", vec![request; 3]).await;
    assert_eq!(fetch_private_balance(&member).await, 250 - FEE);
}

#[tokio::test]
async fn unsaved_transactions_use_disjoint_notes() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (member, _) = harness.create_wallet("member", 0).await;
    pay_and_settle(
        &founder,
        &build_payout("notes", &member.address(), 100, 0..2),
    )
    .await;
    for id in ["a", "b"] {
        submit_request(&member, &build_request(id, founder.address(), 50)).await;
    }
    assert_eq!(fetch_balances(&member).await, [100 - 2 * FEE, 0, 100]);
    harness.lock_chains().save_mempool();
    assert_eq!(fetch_balances(&member).await, [100 - 2 * FEE, 0, 0]);
}
