//! A payment is priced without a sync, proved during its confirmation, and submitted on Pay.

use std::{
    collections::BTreeSet,
    future::pending,
    sync::{Arc, Mutex},
    time::Duration,
};

use shardnote_protocol::{chain::ChainId, keys::WalletKind, request::RequestKind};
use shardnote_wallet_core::{
    ConfirmedPayment, Outcome, PaymentEvent, PaymentIdOrigin, PaymentOptions, PaymentState,
    PaymentStatus, Transfer, TransferAmount, WaitTarget, WalletError,
};
use tokio::time::Instant;

use crate::{gateway::Fault, harness::*};

/// Reviews a payment of `amount` to another shard, and answers `is_confirmed` after `delay`.
async fn answer_review(
    device: &Device,
    amount: u64,
    delay: Duration,
    is_confirmed: bool,
) -> Option<ConfirmedPayment> {
    let transfer = Transfer {
        id: "lunch".parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        payee: device.world.create_payee(REMOTE_SHARD),
        amount: TransferAmount::Exact(amount),
        memo: Default::default(),
    };
    let options = PaymentOptions::default();
    let review = device.review_transfer(transfer, &options).await.unwrap();
    let confirmation = async {
        tokio::time::sleep(delay).await;
        is_confirmed
    };
    (device.prove_until_confirmed(review, &options, confirmation)).await
}

async fn pay_confirmed(
    device: &Device,
    payment: ConfirmedPayment,
) -> Result<PaymentStatus, WalletError> {
    let options = PaymentOptions::default();
    let outcome = device.pay_confirmed(payment, &options, pending(), |_| true);
    Ok(outcome.await?.status)
}

fn take_methods(world: &World) -> Vec<&'static str> {
    world.take_calls().iter().map(|call| call.method).collect()
}

#[tokio::test(start_paused = true)]
async fn reopened_wallet_pays_with_one_call_before_pay_and_one_after() {
    // The first delay ends during the proof.
    for delay in [EPOCH / 10, 2 * EPOCH] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await.open_again();
        world.wait_for_epochs(50).await;
        world.take_calls();
        assert_eq!(phone.get_balance().await.unwrap().private.0, 100);
        let payment = answer_review(&phone, 10, delay, true).await.unwrap();
        assert!(payment.proof.is_some());
        assert_eq!(take_methods(&world), ["GetSpendContext"]);
        let status = pay_confirmed(&phone, payment).await.unwrap();
        assert_eq!(status, PaymentStatus::Settled);
        assert_eq!(take_methods(&world), ["SubmitAndFollow"]);
        assert_eq!(phone.sync_and_verify().await, 90 - FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn declined_payment_is_neither_stored_nor_submitted() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let device = world.create_funded_wallet_of(kind, 100).await;
        for delay in [EPOCH / 10, 2 * EPOCH, 15 * EPOCH, 60 * EPOCH] {
            assert!(answer_review(&device, 10, delay, false).await.is_none());
            device.sync().await.unwrap();
            assert!(
                !take_methods(&world)
                    .iter()
                    .any(|method| method.starts_with("Submit"))
            );
            assert_eq!(
                device.read_history().await,
                ["incoming private 100 settled"]
            );
        }
        let status = device.pay_member("lunch", REMOTE_SHARD, 100 - FEE).await;
        assert_eq!(status, PaymentStatus::Settled);
    }
}

#[tokio::test(start_paused = true)]
async fn sweeps_wait_for_the_confirmation() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = phone.issue_request(RequestKind::Standing).await;
    (0..10).for_each(|_| world.save_income(HOME_SHARD, &request, 10));
    world.wait_for_epochs(2).await;
    // The wallet knows none of these notes, so the review syncs.
    let payment = answer_review(&phone, 95, 5 * EPOCH, true).await.unwrap();
    assert!(!take_methods(&world).contains(&"SubmitAndFollow"));
    let status = pay_confirmed(&phone, payment).await.unwrap();
    assert_eq!(status, PaymentStatus::Settled);
    assert_eq!(phone.sync_and_verify().await, 5 - 2 * FEE);
}

#[tokio::test(start_paused = true)]
async fn slow_confirmation_has_a_new_proof_and_sees_a_new_outage() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let payment = answer_review(&phone, 10, 15 * EPOCH, true).await;
    assert!(payment.unwrap().proof.is_some());

    world.cut_off_chains(&[ChainId::Shard(REMOTE_SHARD)]);
    let payment = answer_review(&phone, 10, 15 * EPOCH, true).await.unwrap();
    let error = pay_confirmed(&phone, payment).await.unwrap_err();
    assert_eq!(error.code(), "chain_behind");
}

#[tokio::test(start_paused = true)]
async fn early_proof_pays_nothing_that_another_device_has_paid() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let phone = world.create_funded_wallet_of(kind, 100).await;
        let tablet = phone.copy_database();
        let payment = answer_review(&phone, 10, EPOCH, true).await.unwrap();
        tablet.pay_member("lunch", REMOTE_SHARD, 10).await;
        let status = pay_confirmed(&phone, payment).await.unwrap();
        assert_eq!(status, PaymentStatus::Settled);
        assert_eq!(phone.get_balance().await.unwrap().private.0, 90 - FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn declined_repetition_has_the_status_of_its_id_on_every_copy() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let phone = world.create_funded_wallet_of(kind, 100).await;
        let [tablet, laptop, offline_copy] = [(); 3].map(|()| phone.copy_database());
        let request = phone.build_payment("lunch", REMOTE_SHARD, 10);
        let lookup = phone.look_up_declined_payment(&request, &options).await;
        assert!(lookup.unwrap().is_none());

        phone.pay_member("lunch", REMOTE_SHARD, 10).await;
        for device in [&phone, &tablet] {
            assert!(answer_review(device, 10, EPOCH, false).await.is_none());
            let lookup = device.look_up_declined_payment(&request, &options).await;
            assert_eq!(lookup.unwrap().unwrap().outcome, Outcome::Paid);
        }
        let other_request = phone.build_payment("lunch", REMOTE_SHARD, 11);
        let lookup = laptop
            .look_up_declined_payment(&other_request, &options)
            .await;
        assert_eq!(lookup.unwrap_err().code(), "payment_id_reused");

        world.set_all_faults(Some(Fault::Unreachable));
        let lookup = phone.look_up_declined_payment(&request, &options).await;
        assert_eq!(lookup.unwrap().unwrap().outcome, Outcome::Paid);
        let lookup = offline_copy
            .look_up_declined_payment(&request, &options)
            .await;
        let expected_payment = Some((&request.id, PaymentState::Unknown));
        assert_eq!(lookup.unwrap_err().unfinished_payment(), expected_payment);
    }
}

#[tokio::test(start_paused = true)]
async fn invoice_that_expires_during_the_confirmation_is_refused() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let phone = world.create_funded_wallet_of(kind, 100).await;
        let shop = world.create_wallet_of_kind(kind).await;
        let invoice = shop
            .issue_entry(RequestKind::Invoice, Some(4 * EPOCH))
            .await;
        let transfer = Transfer {
            id: "lunch".parse().unwrap(),
            id_origin: PaymentIdOrigin::Chosen,
            payee: invoice.unwrap().1,
            amount: TransferAmount::Exact(10),
            memo: Default::default(),
        };
        let review = phone.review_transfer(transfer, &options).await.unwrap();
        let confirmation = async {
            world.wait_for_epochs(8).await;
            true
        };
        let payment = phone
            .prove_until_confirmed(review, &options, confirmation)
            .await;
        let error = pay_confirmed(&phone, payment.unwrap()).await.unwrap_err();
        assert_eq!(error.code(), "request_expired");
    }
}

#[tokio::test(start_paused = true)]
async fn conflict_reports_no_progress_of_the_other_payment() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let phone = world.create_funded_wallet_of(kind, 100).await;
        let tablet = phone.copy_database();
        let payment = answer_review(&phone, 10, EPOCH, true).await.unwrap();
        tablet.pay_member("lunch", REMOTE_SHARD, 11).await;
        let events = Arc::new(Mutex::new(Vec::new()));
        let recorded_events = Arc::clone(&events);
        let options = PaymentOptions {
            on_event: Some(Arc::new(move |event| {
                recorded_events.lock().unwrap().push(event)
            })),
            ..PaymentOptions::default()
        };
        let outcome = phone
            .pay_confirmed(payment, &options, pending(), |_| true)
            .await;
        assert_eq!(outcome.unwrap_err().code(), "payment_id_reused");
        let events = events.lock().unwrap();
        assert!(
            matches!(events[..], [PaymentEvent::Submitted(_)]),
            "{events:?}"
        );
    }
}

/// Rule LIGHT-5: the entry gateway falls silent before the wallet is opened, or during the confirmation.
#[tokio::test(start_paused = true)]
async fn silent_entry_gateway_delays_a_payment_by_one_epoch() {
    for is_silent_at_review in [true, false] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await.open_again();
        let entry_index = world.take_calls().last().unwrap().operator_index;
        world.set_fault(entry_index, is_silent_at_review.then_some(Fault::Silent));
        let started_at = Instant::now();
        let payment = answer_review(&phone, 10, EPOCH / 2, true).await.unwrap();
        world.set_fault(entry_index, Some(Fault::Silent));
        let options = build_options(WaitTarget::Saved);
        let outcome = phone.pay_confirmed(payment, &options, pending(), |_| true);
        assert_eq!(outcome.await.unwrap().status, PaymentStatus::Saved);
        let duration = started_at.elapsed();
        assert!(duration < 3 * EPOCH, "{duration:?}");
        let calls = world.take_calls();
        let gateways = BTreeSet::from_iter(calls.iter().map(|call| call.operator_index));
        assert_eq!(gateways.len(), 2);
    }
}
