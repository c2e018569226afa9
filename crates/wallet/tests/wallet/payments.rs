//! Each kind of payment, from the payer's and the payee's side.

use std::sync::{Arc, Mutex};

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    keys::{Mnemonic, SpendingKey},
};
use shardnote_wallet::{
    Operation, Payee, PaymentEvent, PaymentIdOrigin, PaymentOptions, PaymentRequest, PaymentStatus,
    WalletError,
};

use crate::harness::*;

#[tokio::test]
async fn payee_spends_cross_shard_payment() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (worker, _) = harness.create_wallet("worker", 1).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    let events = Arc::new(Mutex::new(Vec::new()));
    let recorded_events = Arc::clone(&events);
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            recorded_events.lock().unwrap().push(event)
        })),
        ..PaymentOptions::default()
    };
    let address = worker.generate_address();
    let wage = Operation::from_payee(address.clone(), 300, "May".parse().unwrap());
    let outcome = founder
        .pay(&PaymentRequest::new(wage), &options)
        .await
        .unwrap();
    assert_eq!(outcome.status, PaymentStatus::Settled);
    {
        use PaymentEvent::{Certified, Proved, Proving, Saved, Settled, Submitted};
        let events = events.lock().unwrap();
        assert!(
            matches!(
                events[..],
                [
                    Proving,
                    Proved,
                    Submitted(_),
                    Saved { .. },
                    Certified { .. },
                    Settled
                ]
            ),
            "{events:?}"
        );
    }
    assert_eq!(
        fetch_history(&worker).await,
        ["incoming private 300 settled"]
    );
    let received = &worker.list_payments().await.unwrap()[0];
    assert_eq!(received.memo.to_string(), "May");
    assert_eq!(received.payee, Some(Payee::Private(address)));

    pay_and_settle(&worker, &build_request("groceries", shop.address(), 100)).await;
    assert_eq!(fetch_private_balance(&founder).await, 700 - FEE);
    assert_eq!(fetch_private_balance(&worker).await, 200 - FEE);
    assert_eq!(fetch_private_balance(&shop).await, 100);
}

/// Rule WALLET-1.
#[tokio::test]
async fn receipt_counts_only_after_mint() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    harness.cut_off_shard(1);
    let request = build_request("wage", payee.address(), 300);
    founder.pay(&request, &build_saved_options()).await.unwrap();
    harness.lock_chains().advance_epochs(20);
    assert_eq!(fetch_private_balance(&payee).await, 0);
    assert_eq!(
        fetch_history(&founder).await[1],
        "outgoing private 300 saved"
    );
    assert_eq!(fetch_balances(&founder).await[2], 300);

    harness.lock_chains().cut_off_chains.clear();
    pay_and_settle(&founder, &request).await;
    assert_eq!(fetch_private_balance(&payee).await, 300);
    assert_eq!(fetch_balances(&founder).await[2], 0);
}

/// Rule WALLET-1: the payee can decrypt such a note, but cannot spend it on its own shard.
#[tokio::test]
async fn note_for_another_shard_does_not_count() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    for home_shard in [0, 1] {
        let (payee, _) = harness
            .create_wallet(&format!("payee-{home_shard}"), home_shard)
            .await;
        let mut address = payee.address();
        address.shard = ShardId(2);
        pay_and_settle(
            &founder,
            &build_request(&format!("{home_shard}"), address, 10),
        )
        .await;
        assert_eq!(fetch_balances(&payee).await, [0; 3]);
        assert!(fetch_history(&payee).await.is_empty());
    }
}

#[tokio::test]
async fn refund_is_spendable_and_its_id_pays_again() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let request = build_request("wage", payee.address(), 900);
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    assert_eq!(
        founder.pay(&request, &options).await.unwrap().status,
        PaymentStatus::Refunded
    );
    assert_eq!(fetch_private_balance(&founder).await, 1000 - FEE);

    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    assert_eq!(fetch_private_balance(&payee).await, 0);
    pay_and_settle(&founder, &request).await;
    assert_eq!(fetch_private_balance(&payee).await, 900);
    assert_eq!(
        fetch_history(&founder).await[1..],
        [
            "outgoing private 900 refunded",
            "outgoing private 900 settled"
        ]
    );
}

/// Rule WALLET-3. The first seal after a stall adds 2 epochs of active time, so no mint looks late, but a
/// batch would wait behind the backlog of the whole stall.
#[tokio::test]
async fn payment_to_another_shard_is_refused_until_the_root_has_passed_its_backlog() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    {
        let mut chains = harness.lock_chains();
        chains.advance_epochs(2);
        let ledger = &mut chains.ledger;
        ledger.now_ms += 20 * ledger.network.genesis.timing.epoch_ms;
        let seal = ledger.build_block(ChainId::Root, |_| Ok(())).unwrap();
        let proof = ledger.certify_block(&seal.block);
        ledger.finalize_block(seal);
        let mint = ledger.build_block(ChainId::Shard(ShardId(0)), |builder| {
            builder.set_mint(&proof)
        });
        ledger.finalize_block(mint.unwrap());
    }
    let request = build_request("wage", payee.address(), 900);
    let result = founder.pay(&request, &PaymentOptions::default()).await;
    assert_eq!(result.err().map(|error| error.code()), Some("chain_behind"));
    harness.lock_chains().advance_epochs(2);
    pay_and_settle(&founder, &request).await;
}

#[tokio::test]
async fn shard_without_parents_settles_same_shard_payment() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    harness.cut_off_shard(0);
    harness.lock_chains().advance_epochs(12);
    pay_and_settle(&founder, &build_request("rent", payee.address(), 10)).await;
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(20);
    assert_eq!(fetch_private_balance(&payee).await, 10);
    assert_eq!(fetch_private_balance(&founder).await, 990 - FEE);
}

#[tokio::test]
async fn clear_balances_follow_shield_unshield_transfers_and_fees() {
    let treasury_mnemonic = Mnemonic::generate(&mut rand::rng());
    let treasury_key = SpendingKey::from_seed(&treasury_mnemonic.to_seed()).derive_clear_key();
    let harness =
        Harness::start_with(|genesis| genesis.shards[0].treasury = treasury_key.public_key()).await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let transfer = Operation::Clear {
        payee: payee.clear_address(),
        amount: 50,
    };
    for operation in [Operation::Unshield { amount: 400 }, transfer] {
        pay_and_settle(&founder, &PaymentRequest::new(operation)).await;
    }
    pay_and_settle(
        &payee,
        &PaymentRequest::new(Operation::Shield { amount: 50 - FEE }),
    )
    .await;

    let clear_balance = OPENING_BALANCE - 1000 + 400 - 50 - 2 * FEE;
    assert_eq!(
        fetch_balances(&founder).await,
        [600 - FEE, clear_balance, 0]
    );
    assert_eq!(
        fetch_history(&founder).await,
        [
            "internal shield 1000 settled",
            "internal unshield 400 settled",
            "outgoing clear 50 settled"
        ]
    );
    assert_eq!(fetch_balances(&payee).await, [50 - FEE, 0, 0]);
    assert_eq!(fetch_history(&payee).await[0], "incoming clear 50 settled");
    let treasury = harness
        .restore_wallet("treasury", 0, &treasury_mnemonic)
        .await;
    assert_eq!(fetch_balances(&treasury).await, [0, 4 * FEE, 0]);
}

#[tokio::test]
async fn payment_of_many_notes_sweeps_first() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    pay_and_settle(&founder, &build_payout("sales", &shop.address(), 10, 0..12)).await;
    let request = build_request("takings", founder.address(), 120 - FEE);
    let error = shop
        .pay(&request, &PaymentOptions::default())
        .await
        .unwrap_err();
    assert!(
        matches!(error, WalletError::InsufficientPrivateFunds { .. }),
        "{error}"
    );
    assert_eq!(harness.count_transactions(1), 0);

    pay_and_settle(
        &shop,
        &build_request("takings", founder.address(), 120 - 2 * FEE),
    )
    .await;
    assert_eq!(fetch_balances(&shop).await, [0; 3]);
    assert_eq!(
        fetch_history(&shop).await[12..],
        ["internal sweep 79 settled", "outgoing private 118 settled"]
    );
    assert_eq!(fetch_private_balance(&founder).await, 1000 - 3 * FEE);
}

#[tokio::test]
async fn each_part_of_an_id_is_paid_once() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let address = payee.address();
    for part_indexes in [0..2, 0..2, 1..3, 0..3] {
        pay_and_settle(
            &founder,
            &build_payout("payroll", &address, 10, part_indexes),
        )
        .await;
    }
    assert_eq!(fetch_private_balance(&payee).await, 30);
    assert_eq!(fetch_private_balance(&founder).await, 970 - 2 * FEE);

    for request in [
        build_request("payroll", address, 11),
        build_request("payroll", payee.generate_address(), 10),
        PaymentRequest {
            id: "payroll".parse().unwrap(),
            id_origin: PaymentIdOrigin::Chosen,
            operation: Operation::Shield { amount: 10 },
        },
    ] {
        let error = founder
            .pay(&request, &PaymentOptions::default())
            .await
            .unwrap_err();
        assert!(
            matches!(error, WalletError::PaymentIdReused { part_index: 0 }),
            "{error}"
        );
    }
}
