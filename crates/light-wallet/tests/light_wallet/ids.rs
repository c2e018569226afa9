//! What an id fixes, and which id and status a refusal names.

use std::sync::{Arc, Mutex};

use shardnote_protocol::{
    chain::ChainId,
    keys::WalletKind,
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS},
};
use shardnote_wallet_core::{
    PaymentEvent, PaymentIdOrigin, PaymentOptions, PaymentOutcome, PaymentRequest, PaymentState,
    PaymentStatus, Transfer, TransferAmount, WaitTarget, error::Result, generate_payment_id,
};

use crate::harness::*;

const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

fn build_transfer(id: &str, payee: &PaymentUri, amount: u64, memo: &str) -> Transfer {
    Transfer {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        payee: payee.clone(),
        amount: TransferAmount::Exact(amount),
        memo: memo.parse().unwrap(),
    }
}

async fn pay_transfer(
    device: &Device,
    transfer: Transfer,
    wait_target: WaitTarget,
) -> Result<PaymentOutcome> {
    let options = build_options(wait_target);
    let (request, _) = device.prepare_transfer(transfer, &options).await?;
    device.pay(&request, &options).await
}

#[tokio::test(start_paused = true)]
async fn refunded_id_pays_no_other_amount_or_memo() {
    for kind in KINDS {
        let world = World::start().await;
        let payer = world.create_funded_wallet_of(kind, 100).await;
        let (payee, old_copy) = (world.create_payee(REMOTE_SHARD), payer.copy_database());
        let pay_rent = async |device: &Device, amount, memo| {
            let transfer = build_transfer("rent", &payee, amount, memo);
            let outcome = pay_transfer(device, transfer, WaitTarget::Settled).await;
            (outcome.map(|outcome| outcome.status)).map_err(|error| error.code())
        };
        world.start_refunds(REMOTE_SHARD).await;
        assert_eq!(
            pay_rent(&payer, 10, "January").await,
            Ok(PaymentStatus::Refunded)
        );
        world.cut_off_chains(&[]);
        world.wait_for_epochs(5).await;
        for (amount, memo) in [(20, "January"), (10, "February")] {
            for device in [&payer, &old_copy.copy_database()] {
                assert_eq!(
                    pay_rent(device, amount, memo).await,
                    Err("payment_id_reused")
                );
            }
        }
        old_copy.sync().await.unwrap();
        assert_eq!(
            pay_rent(&old_copy, 10, "January").await,
            Ok(PaymentStatus::Settled)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn invoice_is_called_paid_only_once_its_payment_is_settled() {
    for kind in KINDS {
        let world = World::start().await;
        let payer = world.create_funded_wallet_of(kind, 100).await;
        let invoice = PaymentUri {
            kind: RequestKind::Invoice,
            ..world.create_payee(REMOTE_SHARD)
        };
        let pay_invoice = |id| {
            pay_transfer(
                &payer,
                build_transfer(id, &invoice, 5, ""),
                WaitTarget::Saved,
            )
        };
        world.cut_off_chains(&[ChainId::Root]);
        pay_invoice("lunch").await.unwrap();
        for (expected_code, status) in [
            ("invoice_in_transit", PaymentStatus::Saved),
            ("invoice_already_paid", PaymentStatus::Settled),
        ] {
            let error = pay_invoice("dinner").await.unwrap_err();
            let expected_payment = (&"lunch".parse().unwrap(), PaymentState::Stored(status));
            assert_eq!(
                (error.code(), error.cited_payment()),
                (expected_code, Some(expected_payment))
            );
            world.cut_off_chains(&[]);
            world.wait_for_epochs(5).await;
        }
    }
}

/// A light wallet learns of another device's payment only from the conflict of its own.
#[tokio::test(start_paused = true)]
async fn refusal_after_a_reported_id_has_that_id_and_its_status() {
    let world = World::start().await;
    let laptop = world.create_funded_wallet(100).await;
    laptop.pay_member("first", HOME_SHARD, 1).await;
    let phone = laptop.copy_database();
    laptop.pay_member("rent", HOME_SHARD, 90).await;
    let reported_id = Arc::new(Mutex::new(None));
    let event_id = Arc::clone(&reported_id);
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            if let PaymentEvent::IdAssigned(id) = event {
                *event_id.lock().unwrap() = Some(id);
            }
        })),
        ..PaymentOptions::default()
    };
    let operation = phone.build_payment("unused", HOME_SHARD, 50).operation;
    let request = PaymentRequest::from_command(None, operation);
    let error = phone.pay(&request, &options).await.unwrap_err();
    assert_eq!(*reported_id.lock().unwrap(), Some(request.id.clone()));
    let expected_payment = (&request.id, PaymentState::Stored(PaymentStatus::Failed));
    assert_eq!(
        (error.code(), error.cited_payment()),
        ("insufficient_private_funds", Some(expected_payment))
    );
}

/// Rule GUARD-1.
#[tokio::test(start_paused = true)]
async fn idle_device_refuses_an_equal_payment_for_one_day_only() {
    for kind in KINDS {
        let world = World::start().await;
        let laptop = world.create_funded_wallet_of(kind, 100).await;
        let phone = laptop.copy_database();
        let build_rent = || Transfer {
            id: generate_payment_id(),
            id_origin: PaymentIdOrigin::Implicit,
            ..build_transfer("unused", &world.create_payee(HOME_SHARD), 10, "")
        };
        pay_transfer(&laptop, build_rent(), WaitTarget::Saved)
            .await
            .unwrap();
        phone.sync().await.unwrap();
        let refusal = pay_transfer(&phone, build_rent(), WaitTarget::Saved).await;
        assert_eq!(refusal.unwrap_err().code(), "interrupted_payment");
        world.skip_time(2 * TAG_PERIOD_MS);
        world.wait_for_epochs(3).await;
        let (tablet, options) = (phone.copy_database(), PaymentOptions::default());
        tablet
            .review_transfer(build_rent(), &options)
            .await
            .unwrap();
        pay_transfer(&phone, build_rent(), WaitTarget::Saved)
            .await
            .unwrap();
    }
}

/// Rule FENCE-4.
#[tokio::test(start_paused = true)]
async fn stale_copy_denies_neither_a_payment_nor_its_funds() {
    for kind in KINDS {
        let (world, options) = (World::start().await, build_options(WaitTarget::Saved));
        let employer = world.create_funded_wallet_of(kind, 100).await;
        let laptop = world.create_wallet_of_kind(kind).await;
        let request = laptop.issue_request(RequestKind::Standing).await;
        let phone = laptop.copy_database();
        let height = phone.sync().await.unwrap().height;
        let wage = build_transfer("wage", &request, 50, "");
        pay_transfer(&employer, wage, WaitTarget::Settled)
            .await
            .unwrap();
        laptop.pay_member("rent", HOME_SHARD, 10).await;

        world.set_all_faults(Some(crate::gateway::Fault::Stale { height }));
        let (phone, rent) = (
            phone.open_again(),
            laptop.build_payment("rent", HOME_SHARD, 10),
        );
        let whole_balance = Transfer {
            amount: TransferAmount::All,
            ..build_transfer("rest", &world.create_payee(HOME_SHARD), 0, "")
        };
        let amount = shardnote_protocol::amount::Amount(10);
        let wages = crate::moves::build_wages(&world, 1);
        for error in [
            phone.pay(&rent, &options).await.err(),
            phone.quote_request(&rent, amount, &options).await.err(),
            phone.prepare_transfer(whole_balance, &options).await.err(),
            phone.plan_payroll(None, wages, &options).await.err(),
            phone.disclose_payment(&rent.id, None).await.err(),
        ] {
            assert_eq!(error.map(|error| error.code()), Some("stale"), "{kind:?}");
        }
    }
}
