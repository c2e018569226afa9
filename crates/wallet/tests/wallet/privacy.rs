//! Rule PRIV-3: requests depend neither on what a wallet owns nor on whom it pays.

use std::{pin::pin, task::Poll, time::Duration};

use shardnote_protocol::chain::{ChainId, ZoneId};
use shardnote_wallet::PaymentOptions;

use crate::{harness::*, mock_gateway::Fault, simulated_host::Device};

const TIMEOUT_EPOCH_COUNT: u32 = 20;
const STEPS_PER_EPOCH: u32 = 50;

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
/// Severity: Leak.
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
    for delay in [Delay::WithheldBlocks, Delay::WithheldStatus] {
        assert_eq!(
            observe_delayed_payment(0, delay).await,
            observe_delayed_payment(1, delay).await,
            "the wait shows the destination with delay={delay:?}"
        );
    }
}

/// The control, which `docs/privacy.md` lists among what remains.
#[tokio::test]
async fn same_shard_payment_returns_during_an_outage_without_a_status() {
    let (_, epoch_count) = observe_delayed_payment(0, Delay::ZoneOutage).await;
    assert!(
        epoch_count < TIMEOUT_EPOCH_COUNT,
        "epoch_count={epoch_count}"
    );
}

/// What follows the block of a payment. The gateway serves no status in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Delay {
    WithheldBlocks,
    WithheldStatus,
    ZoneOutage,
}

/// Returns the times of the requests, and the number of epochs after which the payment has returned.
async fn observe_delayed_payment(payee_shard: u8, delay: Delay) -> (Vec<Duration>, u32) {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", payee_shard).await;
    let device = Device::restore(&harness, "payer").await;
    let epoch = device.context.get_epoch_duration(1);
    let options = PaymentOptions {
        timeout: Some(epoch * TIMEOUT_EPOCH_COUNT),
        ..PaymentOptions::default()
    };
    let request = build_request("wage", payee.address(), 10);
    let mut payment = pin!(tokio::task::unconstrained(
        device.wallet.pay(&request, &options)
    ));
    for step_index in 1..10 * TIMEOUT_EPOCH_COUNT * STEPS_PER_EPOCH {
        device.update_gateway(&harness);
        let poll = futures::poll!(&mut payment);
        let (mut state, mut chains) = (device.host.lock_state(), harness.lock_chains());
        if let Poll::Ready(result) = poll {
            let error_code = result.err().map(|error| error.code());
            assert_eq!(error_code, (payee_shard == 1).then_some("wait_timeout"));
            return (state.request_times.clone(), step_index / STEPS_PER_EPOCH);
        }
        state.time += epoch / STEPS_PER_EPOCH;
        chains.mempool.append(&mut state.submitted_transactions);
        if !chains.mempool.is_empty() && chains.save_mempool() {
            device.host.gateway.set_fault(Some(Fault::WithholdStatus));
            (chains.cut_off_chains)
                .extend((delay == Delay::ZoneOutage).then_some(ChainId::Zone(ZoneId(0))));
        }
        if delay != Delay::WithheldBlocks && step_index % STEPS_PER_EPOCH == 0 {
            chains.advance_epochs(1);
        }
    }
    panic!("the payment has not returned");
}
