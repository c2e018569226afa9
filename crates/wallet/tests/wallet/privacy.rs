//! Rule PRIV-3: requests depend neither on what a wallet owns nor on whom it pays.

use std::{future::poll_fn, pin::pin, time::Duration};

use shardnote_wallet::PaymentOptions;

use crate::{harness::*, mock_gateway::Fault, simulated_host::Device};

#[tokio::test]
async fn paid_and_unpaid_wallets_send_equal_requests() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    for shard in [0, 1] {
        let (paid, _) = harness.create_wallet(&format!("paid-{shard}"), shard).await;
        let (unpaid, _) = harness
            .create_wallet(&format!("unpaid-{shard}"), shard)
            .await;
        pay_and_settle(
            &founder,
            &build_request(&format!("{shard}"), paid.address(), 10),
        )
        .await;
        harness.lock_chains().advance_epochs(10);
        harness.gateway.take_requests();
        assert_eq!(fetch_private_balance(&paid).await, 10);
        let paid_requests = harness.gateway.take_requests();
        assert_eq!(fetch_private_balance(&unpaid).await, 0);
        assert_eq!(harness.gateway.take_requests(), paid_requests);
        assert!(paid_requests.len() > 4);
    }
}

#[tokio::test]
async fn same_shard_and_cross_shard_payments_send_equal_requests() {
    let rows = [
        (PaymentOptions::default(), None),
        (build_saved_options(), None),
        // A third shard stops minting while the payment is under way.
        (PaymentOptions::default(), Some(2)),
    ];
    for (options, cut_off_shard) in rows {
        let mut request_logs = Vec::new();
        for payee_shard in [0, 1] {
            let harness = Harness::start().await;
            let founder = harness.create_founder(1000).await;
            let (payee, _) = harness.create_wallet("payee", payee_shard).await;
            cut_off_shard.inspect(|&shard| harness.cut_off_shard(shard));
            harness.gateway.take_requests();
            founder
                .pay(&build_request("wage", payee.address(), 10), &options)
                .await
                .unwrap();
            request_logs.push(harness.gateway.take_requests());
        }
        assert!(
            request_logs[0]
                .iter()
                .any(|request| request.starts_with("submit"))
        );
        assert_eq!(request_logs[0], request_logs[1]);
    }
}

#[tokio::test]
async fn request_times_do_not_depend_on_duration_of_scan() {
    compare_request_times([0, 3]).await;
}

/// Known issue: no finite pause hides every duration, and these two round to different pauses.
///
/// Trigger: A wallet's scan is slow.
/// Effect: The times of its requests can show its gateway that it was paid.
#[tokio::test]
#[should_panic(expected = "the request times show the duration of the scan")]
async fn request_times_do_not_depend_on_duration_of_slow_scan() {
    compare_request_times([3, 40]).await;
}

/// A wallet that was paid takes longer to commit. The clock is virtual, so the times are exact.
async fn compare_request_times(write_durations_ms: [u64; 2]) {
    let mut request_times = Vec::new();
    for write_duration_ms in write_durations_ms {
        let harness = Harness::start().await;
        let device = Device::restore(&harness, "member").await;
        device.host.lock_state().write_duration = Duration::from_millis(write_duration_ms);
        let mut polls = pin!(tokio::task::unconstrained(async {
            for _ in 0..3 {
                harness.lock_chains().advance_epochs(6);
                device.update_gateway(&harness);
                device.wallet.poll_chain().await.unwrap();
            }
            device.wallet.sync().await.unwrap();
        }));
        while futures::poll!(&mut polls).is_pending() {
            let mut state = device.host.lock_state();
            state.time += Duration::from_millis(1);
            assert!(state.time < Duration::from_secs(10));
        }
        let state = device.host.lock_state();
        assert!(state.request_times.len() > 15);
        request_times.push((state.request_times.clone(), state.time));
    }
    assert_eq!(
        request_times[0], request_times[1],
        "the request times show the duration of the scan"
    );
}

#[tokio::test]
async fn withholding_gateway_does_not_learn_the_destination() {
    for serves_blocks in [false, true] {
        assert_eq!(
            count_requests_of_withheld_payment(0, serves_blocks).await,
            count_requests_of_withheld_payment(1, serves_blocks).await,
            "the wait shows the destination with serves_blocks={serves_blocks}"
        );
    }
}

/// After the submission, the gateway serves no status, and later blocks only if `serves_blocks`.
async fn count_requests_of_withheld_payment(payee_shard: u8, serves_blocks: bool) -> usize {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", payee_shard).await;
    let device = Device::restore(&harness, "payer").await;
    let options = PaymentOptions {
        timeout: Some(Duration::from_secs(600)),
        ..PaymentOptions::default()
    };
    let request = build_request("wage", payee.address(), 10);
    let (mut payment, gateway) = (
        pin!(device.wallet.pay(&request, &options)),
        &device.host.gateway,
    );
    let run_step = poll_fn(|context| {
        let result = payment.as_mut().poll(context);
        if !device.host.lock_state().submitted_transactions.is_empty() {
            gateway.set_fault(Some(Fault::WithholdStatus));
        } else if serves_blocks && gateway.has_fault(Fault::WithholdStatus) {
            harness.lock_chains().advance_epochs(1);
        }
        result
    });
    let error_code = device
        .run_to_end(&harness, run_step)
        .await
        .err()
        .map(|error| error.code());
    assert_eq!(error_code, (payee_shard == 1).then_some("wait_timeout"));
    device.host.lock_state().request_times.len()
}
