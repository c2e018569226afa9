//! Rule LIGHT-8: waits and polls find every settled payment, and a wait ends on time.

use std::{pin::pin, sync::Arc};

use shardnote_protocol::{
    chain::ChainId,
    request::RequestKind::{Invoice, Standing},
};
use shardnote_wallet_core::{
    Outcome, PaymentEvent, PaymentOptions, RequestEntry, Wage, error::Result,
};
use tokio::time::Instant;

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World},
};

/// Closes the open page, and waits until it has left the window.
async fn advance_window(world: &World) {
    for _ in 0..2 {
        world.save_traffic(8);
        world.wait_for_epochs(40).await;
    }
}

/// Waits for `entry` in a new process. Also returns how many epochs passed until it was paid.
async fn wait_for_invoice(
    device: &Device,
    entry: &RequestEntry,
    epoch_count: u32,
) -> (Result<RequestEntry>, Option<u64>) {
    let (started_at, mut paid_after) = (Instant::now(), None);
    let record_payment = |entry: &RequestEntry| {
        if entry.outcome == Some(Outcome::Paid) {
            paid_after.get_or_insert(started_at.elapsed().as_secs());
        }
    };
    let result = device
        .open_again()
        .wait_for_request(
            entry.id.parse().unwrap(),
            epoch_count * EPOCH,
            record_payment,
        )
        .await;
    (result, paid_after)
}

async fn count_payments_after_polls(device: &Device, epoch_count: u32) -> usize {
    let deadline = Instant::now() + epoch_count * EPOCH;
    while Instant::now() < deadline {
        device.poll_chain().await.unwrap();
    }
    device.read_history().await.len()
}

#[tokio::test(start_paused = true)]
async fn wait_finds_payment_that_has_left_the_window() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    world.pay_request(&invoice, 5).await;
    advance_window(&world).await;
    let (_, paid_after) = wait_for_invoice(&phone, &entry, 20).await;
    assert!(matches!(paid_after, Some(..3)), "{paid_after:?}");
}

#[tokio::test(start_paused = true)]
async fn wait_finds_every_counter_of_a_tag_key_that_another_device_has_issued() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let tablet = phone.copy_database();
    let (mut earlier_invoice, (entry, invoice)) = (
        phone.issue_request(Invoice).await,
        tablet.issue_entry(Invoice, None).await.unwrap(),
    );
    earlier_invoice.tag_key = invoice.tag_key;
    // Payer 1 has used counter 0, and payer 2 the counters 0 and 1.
    let outputs = [1, 2, 2].map(|payer| world.plan_income(payer, &earlier_invoice, 1, world.day()));
    world.save_transactions([world.build_transaction(REMOTE_SHARD, outputs.to_vec())]);
    advance_window(&world).await;
    let pay = async {
        world.wait_for_epochs(4).await;
        world.pay_request(&invoice, 5).await;
    };
    let ((_, paid_after), ()) = tokio::join!(wait_for_invoice(&tablet, &entry, 25), pay);
    assert!(matches!(paid_after, Some(..12)), "{paid_after:?}");
}

#[tokio::test(start_paused = true)]
async fn wait_counts_payments_that_its_records_have_missed() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let pay = async {
        world.wait_for_epochs(3).await;
        (0..6).for_each(|_| world.save_income(REMOTE_SHARD, &invoice, 1));
    };
    let ((result, _), ()) = tokio::join!(wait_for_invoice(&phone, &entry, 6), pay);
    assert_eq!(result.unwrap().received.0, 6);
}

#[tokio::test(start_paused = true)]
async fn polls_leave_entry_gateway_that_is_behind() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let invoice = phone.issue_request(Invoice).await;
    assert_eq!(count_payments_after_polls(&phone, 3).await, 0);
    let entry_index = world.take_calls().last().unwrap().operator_index;
    let height = world.home_height();
    world.set_fault(entry_index, Some(Fault::Stale { height }));
    world.save_income(REMOTE_SHARD, &invoice, 5);
    assert_eq!(count_payments_after_polls(&phone, 8).await, 1);
}

#[tokio::test(start_paused = true)]
async fn polls_find_payment_that_leaves_the_window_while_the_home_shard_is_stalled() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let invoice = phone.issue_request(Invoice).await;
    phone.poll_chain().await.unwrap();
    let stall_shard = async {
        world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
        world.save_income(REMOTE_SHARD, &invoice, 5);
        for _ in 0..2 {
            let outputs = vec![world.create_payee(REMOTE_SHARD).plan_output(1)];
            for _ in 0..8 {
                world.save_transactions([world.build_transaction(REMOTE_SHARD, outputs.clone())]);
            }
            world.wait_for_epochs(40).await;
        }
        world.cut_off_chains(&[]);
    };
    let (payment_count, ()) = tokio::join!(count_payments_after_polls(&phone, 115), stall_shard);
    assert_eq!(payment_count, 1);
}

#[tokio::test(start_paused = true)]
async fn polls_find_a_burst_that_exceeds_their_capacity() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = phone.issue_request(Standing).await;
    phone.poll_chain().await.unwrap();
    (0..60).for_each(|_| world.save_income(REMOTE_SHARD, &request, 1));
    assert_eq!(count_payments_after_polls(&phone, 31).await, 60);
}

#[tokio::test(start_paused = true)]
async fn polls_find_invoice_of_another_device() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    phone.poll_chain().await.unwrap();
    let invoice = phone
        .import_viewing_key()
        .await
        .issue_request(Invoice)
        .await;
    world.save_income(REMOTE_SHARD, &invoice, 1);
    assert_eq!(count_payments_after_polls(&phone, 31).await, 1);
}

#[tokio::test(start_paused = true)]
async fn waits_end_while_all_gateways_are_silent() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (entry, _) = phone.issue_entry(Invoice, None).await.unwrap();
    world.set_all_faults(Some(Fault::DropSubmissions));
    phone.submit_and_exit("rent", REMOTE_SHARD, 10).await;
    world.set_all_faults(Some(Fault::Silent));

    let started_at = Instant::now();
    let (result, _) = wait_for_invoice(&phone, &entry, 10).await;
    assert!(result.unwrap_err().is_gateway_failure());
    assert!(started_at.elapsed() <= 32 * EPOCH);

    let options = PaymentOptions {
        timeout: Some(10 * EPOCH),
        ..PaymentOptions::default()
    };
    let (started_at, id) = (Instant::now(), "rent".parse().unwrap());
    let result = phone.open_again().wait_for_payment(&id, &options).await;
    assert_eq!(result.unwrap_err().code(), "wait_timeout");
    assert!(started_at.elapsed() <= 32 * EPOCH);
}

#[tokio::test(start_paused = true)]
async fn wait_on_a_slow_link_outlasts_its_duration() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    world.pay_request(&invoice, 5).await;
    advance_window(&world).await;
    world.set_all_faults(Some(Fault::Slow));
    let entry = wait_for_invoice(&phone, &entry, 2).await.0.unwrap();
    assert_eq!(entry.outcome, Some(Outcome::Paid));
}

/// The wait of a new invoice makes no call beside its stream, which must not count as silence.
#[tokio::test(start_paused = true)]
async fn last_sync_of_a_long_wait_may_take_several_epochs() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, _) = phone.issue_entry(Invoice, None).await.unwrap();
    let entry_index = world.take_calls().last().unwrap().operator_index;
    let wait = phone.wait_for_request(entry.id.parse().unwrap(), 30 * EPOCH, |_| {});
    let silence_entry_gateway = async {
        tokio::time::sleep(30 * EPOCH - EPOCH / 10).await;
        world.set_fault(entry_index, Some(Fault::Silent));
    };
    assert!(!tokio::join!(wait, silence_entry_gateway).0.unwrap().stale);
}

#[tokio::test(start_paused = true)]
async fn wait_without_its_last_sync_is_stale() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    world.pay_request(&invoice, 5).await;
    phone.sync().await.unwrap();
    world.set_all_faults(Some(Fault::Unreachable));
    assert!(wait_for_invoice(&phone, &entry, 2).await.0.unwrap().stale);
}

#[tokio::test(start_paused = true)]
async fn steps_of_a_payment_share_one_period_of_silence() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let options = PaymentOptions {
        timeout: Some(10 * EPOCH),
        ..PaymentOptions::default()
    };
    let (request, started_at) = (
        phone.build_payment("rent", REMOTE_SHARD, 10),
        Instant::now(),
    );
    let pause_during_proof = async {
        tokio::time::sleep(EPOCH / 5).await;
        world.set_all_faults(Some(Fault::Silent));
    };
    let (result, ()) = tokio::join!(phone.pay(&request, &options), pause_during_proof);
    assert_eq!(result.unwrap_err().code(), "wait_timeout");
    assert!(
        started_at.elapsed() <= 33 * EPOCH,
        "{:?}",
        started_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn steps_of_a_payroll_share_one_period_of_silence() {
    let mut durations = Vec::new();
    for pause_delay in [0, 1].map(|count| count * EPOCH / 5) {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await;
        let options = PaymentOptions {
            timeout: Some(10 * EPOCH),
            ..PaymentOptions::default()
        };
        let wage = Wage {
            line_number: 1,
            payee: world.create_payee(REMOTE_SHARD),
            amount: 10,
            memo: Default::default(),
        };
        let plan = phone.plan_payroll("May".parse().ok(), vec![wage], &options);
        let (plan, started_at) = (plan.await.unwrap(), Instant::now());
        let pause_gateways = async {
            if !pause_delay.is_zero() {
                tokio::time::sleep(pause_delay).await;
            }
            world.set_all_faults(Some(Fault::Silent));
        };
        let ((), result) = tokio::join!(pause_gateways, phone.run_payroll(&plan, &options));
        assert!(result.is_err());
        durations.push(started_at.elapsed());
    }
    assert!(
        durations.iter().all(|&duration| duration <= 33 * EPOCH),
        "the payroll exceeds its timeout: {durations:?}"
    );
}

/// The wallet's block and its statuses are from before the proof.
#[tokio::test(start_paused = true)]
async fn wait_after_a_slow_proof_names_no_healthy_chain() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let options = PaymentOptions {
        on_event: Some(Arc::new(|event| {
            let is_delayed = matches!(event, PaymentEvent::Delayed(_));
            assert!(!is_delayed, "a healthy chain is called behind");
        })),
        ..PaymentOptions::default()
    };
    let request = phone.build_payment("rent", REMOTE_SHARD, 10);
    let mut payment = pin!(phone.pay(&request, &options));
    assert!(tokio::time::timeout(EPOCH / 5, &mut payment).await.is_err());
    world.wait_for_epochs(13).await;
    payment.await.unwrap();
}
