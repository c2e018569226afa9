//! Whatever ends a payment, the caller learns whether it may still be made.

use std::time::Duration;

use shardnote_ledger::BlockBuilder;
use shardnote_protocol::{chain::ChainId, header::BlockContext, text::Memo};
use shardnote_wallet::{
    PaymentIdOrigin, PaymentOptions, PaymentState, PaymentStatus, Transfer, TransferAmount,
    WalletError,
};
use shardnote_wallet_core::platform::Clock;

use crate::{harness::*, simulated_host::Device};

#[tokio::test]
async fn error_at_any_step_names_payment_that_may_be_made() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 0).await;
    let device = Device::restore(&harness, "payer").await;
    let (wallet, options) = (&device.wallet, build_saved_options());
    for is_disk_full in [true, false] {
        let mut outcomes = Vec::new();
        for step_count in 0.. {
            let request =
                build_request(&format!("{is_disk_full}-{step_count}"), payee.address(), 7);
            let balance = fetch_private_balance(&payee).await;
            device.host.lock_state().remaining_write_count = is_disk_full.then_some(step_count);
            let interrupt = device.host.sleep(if is_disk_full {
                Duration::MAX
            } else {
                Duration::from_secs(15) * step_count as u32
            });
            let outcome = device
                .run_to_end(&harness, wallet.pay_until(&request, &options, interrupt))
                .await;
            device.host.lock_state().remaining_write_count = None;
            let Err(error) = outcome else { break };
            for _ in 0..2 {
                device.run_to_end(&harness, wallet.sync()).await.unwrap();
            }
            let is_paid = fetch_private_balance(&payee).await > balance;
            let reported_id = error.unfinished_payment().map(|(id, _)| id);
            assert!(!is_paid || reported_id == Some(&request.id), "{error}");
            outcomes.push((is_paid, reported_id.is_some()));
        }
        assert!(
            outcomes.contains(&(false, false)) && outcomes.contains(&(true, true)),
            "{outcomes:?}"
        );
    }
}

#[tokio::test]
async fn payment_is_found_during_key_download_and_outlasts_it() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let device = Device::restore(&harness, "payer").await;
    let (request, options) = (
        build_request("first", founder.address(), 7),
        build_saved_options(),
    );
    let download_time = device
        .context
        .get_epoch_duration(ANCHOR_WINDOW_EPOCH_COUNT as u32 + 1);
    device.host.lock_state().key_download_end = download_time;
    let lookups = async {
        let first_state = device.wallet.read_payment(&request.id).await.unwrap().0;
        device.host.sleep(download_time / 2).await;
        harness
            .lock_chains()
            .advance_epochs(ANCHOR_WINDOW_EPOCH_COUNT + 1);
        [
            first_state,
            device.wallet.read_payment(&request.id).await.unwrap().0,
        ]
    };
    let calls = futures::future::join(device.wallet.pay(&request, &options), lookups);
    let (outcome, states) = device.run_to_end(&harness, calls).await;
    assert_eq!(states, [PaymentState::Preparing; 2]);
    assert_eq!(outcome.unwrap().status, PaymentStatus::Settled);
}

#[tokio::test]
async fn refunded_payment_of_whole_balance_is_repeated() {
    let harness = Harness::start().await;
    let payer = harness.create_founder(100).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let send_amount = async |amount| {
        let transfer = Transfer {
            id: "all".parse().unwrap(),
            id_origin: PaymentIdOrigin::Chosen,
            payee: payee.address().into(),
            amount,
            memo: Memo::default(),
        };
        let (request, _) = payer.prepare_transfer(transfer, &options).await?;
        Ok(payer.pay(&request, &options).await?.status)
    };
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    assert_eq!(
        send_amount(TransferAmount::All).await.unwrap(),
        PaymentStatus::Refunded
    );
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    assert!(matches!(
        send_amount(TransferAmount::Exact(5)).await,
        Err(WalletError::PaymentIdReused { .. })
    ));
    for _ in 0..2 {
        assert_eq!(
            send_amount(TransferAmount::All).await.unwrap(),
            PaymentStatus::Settled
        );
    }
    assert_eq!(fetch_private_balance(&payee).await, 100 - 2 * FEE);
}

/// Rule BLOCK-2. Comparing only timestamps would lock the notes until the wrong time has come.
#[tokio::test]
async fn correction_of_chain_time_fails_pending_payment() {
    let harness = Harness::start().await;
    let payer = harness.create_founder(100).await;
    let true_time_ms = harness.lock_chains().ledger.now_ms + 1000;
    let save_block_at = |now_ms| {
        let ledger = &mut harness.lock_chains().ledger;
        let chain = &ledger.chains[&ChainId::Shard(payer.shard())];
        let parent = chain.state.header.context;
        let context = BlockContext {
            timestamp_ms: now_ms,
            view: parent.view + 1,
            parent_view: parent.view,
            ..parent
        };
        let builder = BlockBuilder::new(
            &ledger.network.genesis,
            &chain.state,
            &chain.entries,
            context,
        );
        ledger.finalize_block(builder.unwrap().finish().unwrap());
    };
    save_block_at(true_time_ms + 365 * 24 * 3_600_000);
    submit_request(&payer, &build_request("early", payer.address(), 7)).await;
    save_block_at(true_time_ms);
    assert_eq!(fetch_history(&payer).await[1], "outgoing private 7 failed");
}
