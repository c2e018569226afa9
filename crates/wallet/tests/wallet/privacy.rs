//! Rule PRIV-3: requests depend neither on what a wallet owns nor on whom it pays.

use std::{pin::pin, time::Duration};

use shardnote_wallet::{Operation, PaymentOptions, PaymentRequest};

use crate::{
    harness::*,
    simulated_host::{DELAYING_URL, Device},
};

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

/// A wallet that was paid takes longer to commit. The clock is virtual, so the times are exact.
#[tokio::test]
async fn request_times_do_not_depend_on_duration_of_scan() {
    let mut request_times = Vec::new();
    for (delay_step_ms, write_duration_ms) in [(0, 0), (0, 3), (7, 0), (7, 3)] {
        let harness = Harness::start().await;
        let device = restore_with_two_gateways(&harness).await;
        let delays = (0..100).map(|index| Duration::from_millis(index * delay_step_ms % 40));
        device.host.lock_state().reply_delays = delays.collect();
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
    assert_eq!(request_times[0], request_times[1]);
    assert_eq!(request_times[2], request_times[3]);
}

/// Returns a device whose first gateway of two can delay its replies.
async fn restore_with_two_gateways(harness: &Harness) -> Device {
    let urls = [DELAYING_URL, "http://127.0.0.1:2"].map(String::from);
    Device::restore_with_gateways(harness, "member", urls.into()).await
}

/// Runs `call` while the ledger seals every epoch and delays start at `reply_index`. Returns the
/// times of the requests, followed by the time at which `call` ends.
async fn record_request_times(
    harness: &Harness,
    device: &Device,
    reply_index: usize,
    call: impl Future<Output = ()>,
) -> Vec<Duration> {
    const STEPS_PER_EPOCH: u32 = 4000;
    let epoch = device.context.get_epoch_duration(1);
    // In tenths of an epoch: a poll, a probe's two requests, and two segments just within their timeouts.
    let delays = [vec![0; reply_index], vec![10, 0, 0, 29, 49, 29, 49]].concat();
    let delays = delays.into_iter().rev().map(|delay| epoch / 10 * delay);
    let started_at = {
        let mut state = device.host.lock_state();
        (state.reply_delays, state.request_times) = (delays.collect(), Vec::new());
        state.time += epoch;
        state.time
    };
    let mut call = pin!(tokio::task::unconstrained(call));
    for step_index in 1..100 * STEPS_PER_EPOCH {
        device.update_gateway(harness);
        let is_ready = futures::poll!(&mut call).is_ready();
        let (mut state, mut chains) = (device.host.lock_state(), harness.lock_chains());
        if is_ready {
            let times = state.request_times.iter().chain([&state.time]);
            return times.map(|&time| time - started_at).collect();
        }
        state.time += epoch / STEPS_PER_EPOCH;
        chains.mempool.append(&mut state.submitted_transactions);
        if !chains.mempool.is_empty() {
            chains.save_mempool();
        }
        chains.advance_epochs((step_index % STEPS_PER_EPOCH == 0).into());
    }
    panic!("the call did not end within 100 epochs: reply_index={reply_index}");
}

#[tokio::test]
async fn delaying_gateway_does_not_learn_destination() {
    for reply_index in 0..16 {
        let mut request_times = Vec::new();
        for payee_shard in [0, 1] {
            let harness = Harness::start().await;
            let device = restore_with_two_gateways(&harness).await;
            let (payee, _) = harness.create_wallet("payee", payee_shard).await;
            let shield = PaymentRequest::new(Operation::Shield { amount: 100 });
            device
                .run_to_end(&harness, pay_and_settle(&device.wallet, &shield))
                .await;
            let request = build_request("wage", payee.address(), 10);
            let payment = pay_and_settle(&device.wallet, &request);
            request_times.push(record_request_times(&harness, &device, reply_index, payment).await);
        }
        assert_eq!(
            request_times[0], request_times[1],
            "reply_index={reply_index}"
        );
    }
}

/// A gateway that is the only healthy one can withhold the statuses, and see which payers keep waiting.
#[tokio::test]
async fn claim_of_future_blocks_does_not_exclude_honest_gateway() {
    let harness = Harness::start().await;
    let device = restore_with_two_gateways(&harness).await;
    let sync_wallet = async || device.wallet.sync().await.unwrap().height;
    let old_height = device.run_to_end(&harness, sync_wallet()).await;
    let epoch = device.context.get_epoch_duration(1);
    {
        let mut state = device.host.lock_state();
        (state.future_block_count, state.segment_delay) = (5, epoch / 10 * 29);
        state.time += 20 * epoch;
    }
    let sync = async { assert_eq!(sync_wallet().await, old_height + 5) };
    record_request_times(&harness, &device, 100, sync).await;
    for gateway in device.context.gateways.list_by_preference() {
        assert!(gateway.is_healthy() || gateway.has_url(DELAYING_URL));
    }
}
