//! Restores, and runs that end before their payment does.

use std::sync::{Arc, Mutex};

use shardnote_wallet::{
    Operation, PaymentEvent, PaymentOptions, PaymentRequest, PaymentStatus, SyncProgress, Wallet,
    WalletOptions,
};

use crate::{harness::*, mock_gateway::Fault};

#[tokio::test]
async fn restore_recovers_balance_history_and_ids() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(10_000).await;
    let (member, mnemonic) = harness.create_wallet("member", 1).await;
    let (lagging_payee, _) = harness.create_wallet("lagging", 2).await;
    pay_and_settle(&founder, &build_request("first", member.address(), 1000)).await;
    pay_and_settle(
        &founder,
        &build_request("second", member.generate_address(), 2000),
    )
    .await;
    let rent = build_request("rent", founder.address(), 300);
    let clear_transfer = Operation::Clear {
        payee: member.clear_address(),
        amount: 5,
    };
    for request in [
        &rent,
        &build_request("savings", member.generate_address(), 40),
        &PaymentRequest::new(Operation::Unshield { amount: 20 }),
        &PaymentRequest::new(clear_transfer),
    ] {
        pay_and_settle(&member, request).await;
    }
    harness.cut_off_shard(2);
    harness.lock_chains().advance_epochs(12);
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let request = build_request("gift", lagging_payee.address(), 1500);
    member.pay(&request, &options).await.unwrap();

    let restored = harness.restore_wallet("restored", 1, &mnemonic).await;
    assert_eq!(restored.address(), member.address());
    let private_balance = 3000 - 300 - 20 - 4 * FEE;
    for wallet in [&member, &restored] {
        assert_eq!(fetch_balances(wallet).await, [private_balance, 20 - FEE, 0]);
        assert_eq!(
            fetch_history(wallet).await,
            [
                "incoming private 1000 settled",
                "incoming private 2000 settled",
                "outgoing private 300 settled",
                "outgoing private 40 settled",
                "incoming private 40 settled",
                "internal unshield 20 settled",
                "outgoing clear 5 settled",
                "incoming clear 5 settled",
                "outgoing private 1500 refunded",
            ]
        );
    }
    assert_eq!(
        restored.list_payments().await.unwrap(),
        member.list_payments().await.unwrap()
    );

    let transaction_count = harness.count_transactions(1);
    pay_and_settle(&restored, &rent).await;
    assert_eq!(harness.count_transactions(1), transaction_count);
    // This spends every recovered note, in both trees.
    let request = build_request("everything", founder.address(), private_balance - FEE);
    pay_and_settle(&restored, &request).await;
    assert_eq!(fetch_private_balance(&member).await, 0);
}

#[tokio::test]
async fn interrupted_scan_resumes() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    harness.lock_chains().advance_epochs(20);
    // The shard then mints many epochs in one block.
    harness.cut_off_shard(0);
    harness.lock_chains().advance_epochs(10);
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    let reports = Arc::new(Mutex::new(Vec::new()));
    let recorded_reports = Arc::clone(&reports);
    harness.gateway.set_fault(Some(Fault::FailAfterEightBlocks));
    let options = WalletOptions {
        on_sync_progress: Some(Arc::new(move |progress: SyncProgress| {
            recorded_reports.lock().unwrap().push(progress);
        })),
        ..WalletOptions::default()
    };
    let open_wallet = || Wallet::open(harness.get_path("restored"), PASSPHRASE, options.clone());
    open_wallet().await.unwrap().sync().await.unwrap_err();
    harness.gateway.set_fault(None);
    assert_eq!(
        fetch_private_balance(&open_wallet().await.unwrap()).await,
        1000
    );
    let last_report = *reports.lock().unwrap().last().unwrap();
    assert_eq!(
        (last_report.start_height, last_report.height),
        (8, last_report.target_height)
    );
}

#[tokio::test]
async fn later_run_resubmits_stored_payment() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    harness.gateway.set_fault(Some(Fault::DropSubmissions));
    submit_request(&founder, &build_request("rent", payee.address(), 300)).await;
    drop(founder);
    harness.gateway.set_fault(None);

    let founder = harness.open_wallet("founder", &[]).await;
    assert_eq!(
        fetch_balances(&founder).await,
        [700 - FEE, OPENING_BALANCE - 1000 - FEE, 300]
    );
    assert!(harness.lock_chains().save_mempool());
    assert_eq!(fetch_private_balance(&payee).await, 300);
    assert_eq!(
        fetch_history(&founder).await[1..],
        ["outgoing private 300 settled"]
    );
}

/// Rule WALLET-2.
#[tokio::test]
async fn notes_are_released_only_after_certified_expiry() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    harness.gateway.set_fault(Some(Fault::DropSubmissions));
    let request = build_request("rent", payee.address(), 300);
    submit_request(&founder, &request).await;
    harness
        .lock_chains()
        .advance_epochs(ANCHOR_WINDOW_EPOCH_COUNT);
    assert_eq!(
        fetch_history(&founder).await[1..],
        ["outgoing private 300 pending"]
    );

    let status = founder
        .wait_for_payment(&request.id, &PaymentOptions::default())
        .await;
    assert_eq!(status.unwrap(), PaymentStatus::Failed);
    assert_eq!(
        fetch_balances(&founder).await,
        [1000, OPENING_BALANCE - 1000 - FEE, 0]
    );
    harness.gateway.set_fault(None);
    pay_and_settle(&founder, &request).await;
    assert_eq!(
        fetch_history(&founder).await[1..],
        ["outgoing private 300 settled"]
    );
}

/// The mock gateway adds no epoch during a proof, so only this test has a proof that outlasts its anchor.
#[tokio::test]
async fn payment_whose_anchor_expires_during_its_proof_costs_nothing_and_pays_once() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let request = build_request("rent", payee.address(), 300);
    let chains = Arc::clone(&harness.chains);
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            if matches!(event, PaymentEvent::Proved) {
                (chains.lock().unwrap()).advance_epochs(ANCHOR_WINDOW_EPOCH_COUNT + 2);
            }
        })),
        ..PaymentOptions::default()
    };
    let outcome = founder.pay(&request, &options).await.unwrap();
    assert_eq!(outcome.status, PaymentStatus::Failed);
    assert_eq!(fetch_private_balance(&founder).await, 1000);

    for _ in 0..2 {
        pay_and_settle(&founder, &request).await;
    }
    assert_eq!(fetch_private_balance(&founder).await, 700 - FEE);
    assert_eq!(fetch_private_balance(&payee).await, 300);
}

#[tokio::test]
async fn unsubmitted_transaction_locks_nothing() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let request = build_request("rent", founder.address(), 1000 - FEE);
    let proven = founder
        .prove_transaction(&request, &PaymentOptions::default())
        .await;
    assert_eq!(fetch_private_balance(&founder).await, 1000);
    drop(proven.unwrap().unwrap());
    pay_and_settle(&harness.open_wallet("founder", &[]).await, &request).await;
}

#[tokio::test]
async fn pending_payment_fails_when_another_copy_spends_its_note() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let copy = harness
        .restore_wallet("copy", 0, &harness.founder_mnemonic)
        .await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    harness.gateway.set_fault(Some(Fault::DropSubmissions));
    submit_request(&founder, &build_request("first", payee.address(), 300)).await;
    harness.gateway.set_fault(None);
    pay_and_settle(&copy, &build_request("second", payee.address(), 200)).await;
    assert_eq!(
        fetch_history(&founder).await[1..],
        [
            "outgoing private 300 failed",
            "outgoing private 200 settled"
        ]
    );
    assert_eq!(fetch_private_balance(&founder).await, 800 - FEE);
}
