//! During an outage, neither a payment nor a wait depends on work that the outage makes long.

use std::time::Duration;

use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    request::RequestKind::Invoice,
};
use shardnote_wallet_core::{
    Outcome,
    PaymentStatus::{Pending, Settled},
    RequestEntry, WaitTarget,
};
use tokio::time::{Instant, timeout};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World, build_options},
    ledger::OPERATOR_COUNT,
    observer::{Behavior::Honest, observe_process},
    records::watch_new_invoice,
};

/// Takes the calls so far, and counts those of each of `methods`.
fn count_calls<const N: usize>(world: &World, methods: [&str; N]) -> [usize; N] {
    let calls = world.take_calls();
    methods.map(|method| calls.iter().filter(|call| call.method == method).count())
}

/// Saves one batch on each shard in each of `epoch_count` epochs.
async fn run_traffic(world: &World, epoch_count: u32) {
    for _ in 0..epoch_count {
        world.save_traffic(2);
        world.wait_for_epochs(1).await;
    }
}

/// Watches `entry` for `epoch_count` epochs, and returns the time until it was paid.
async fn watch_invoice(phone: &Device, entry: &RequestEntry, epoch_count: u32) -> Option<Duration> {
    let (started_at, mut delay) = (Instant::now(), None);
    let record_payment = |entry: &RequestEntry| {
        if entry.outcome == Some(Outcome::Paid) {
            delay.get_or_insert(started_at.elapsed());
        }
    };
    let (id, duration) = (entry.id.parse().unwrap(), epoch_count * EPOCH);
    phone
        .watch_request(id, duration, record_payment)
        .await
        .unwrap();
    delay
}

#[tokio::test(start_paused = true)]
async fn resubmission_does_not_wait_for_the_sync_of_an_old_pending_payment() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (request, options) = (
        phone.build_payment("rent", REMOTE_SHARD, 10),
        build_options(WaitTarget::Saved),
    );
    world.set_all_faults(Some(Fault::DropSubmissions));
    let recover_without_tables = async {
        // The last dropped submission times out after the sync has become due.
        tokio::time::sleep(EPOCH * 29 / 2).await;
        world.set_all_faults(Some(Fault::SilentPeers));
        world.take_calls();
    };
    let payment = timeout(19 * EPOCH, phone.pay(&request, &options));
    drop(tokio::join!(payment, recover_without_tables));
    assert_ne!(phone.read_status("rent").await, Pending);
    assert_eq!(
        count_calls(&world, ["GetManifest", "SubmitAndFollow"]),
        [1, 1]
    );
}

#[tokio::test(start_paused = true)]
async fn sync_without_tables_resubmits_the_payment_of_an_earlier_process() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.set_all_faults(Some(Fault::DropSubmissions));
    phone.submit_and_exit("rent", REMOTE_SHARD, 10).await;
    world.set_all_faults(Some(Fault::SilentPeers));
    timeout(5 * EPOCH, phone.sync()).await.unwrap_err();
    assert_ne!(phone.read_status("rent").await, Pending);
}

/// Returns the bytes that a wait of 12 epochs receives, after `stopped_chains` have been down for
/// `outage_epoch_count`. The home shard saves 4 batches of `output_count` outputs in each epoch.
async fn measure_wait_bytes(
    stopped_chains: &[ChainId],
    outage_epoch_count: u32,
    output_count: usize,
) -> usize {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(stopped_chains);
    run_traffic(&world, outage_epoch_count).await;
    let outputs = vec![world.create_payee(HOME_SHARD).plan_output(1); 3];
    let save_batches = async {
        for _ in 0..4 * 12 {
            let transactions =
                (0..output_count / 4).map(|_| world.build_transaction(HOME_SHARD, outputs.clone()));
            world.save_transactions(Vec::from_iter(transactions));
            tokio::time::sleep(EPOCH / 4).await;
        }
    };
    let watch = async |process: &Device| {
        let pay = |invoice: &_, _| world.save_income(HOME_SHARD, invoice, 50);
        let delay = watch_new_invoice(process, 12, pay).await;
        assert!(delay.is_some_and(|delay| delay < 2 * EPOCH), "{delay:?}");
    };
    let (trace, ()) = tokio::join!(observe_process(&phone, Honest, watch), save_batches);
    assert_eq!(phone.pay_member("all", HOME_SHARD, 50 - FEE).await, Settled);
    let first_index = (trace.calls.iter()).position(|call| call.method == "StreamRecords");
    let calls = &trace.calls[first_index.unwrap()..];
    calls.iter().map(|call| call.reply_size).sum()
}

/// Rule RECORD-9. A record grows only with the logarithm of a batch's size.
#[tokio::test(start_paused = true)]
async fn bytes_of_a_wait_grow_with_neither_the_outage_nor_the_traffic() {
    let healthy_byte_count = measure_wait_bytes(&[], 0, 4).await;
    for chain in [ChainId::Root, ChainId::Zone(ZoneId(0))] {
        for (outage_epoch_count, output_count) in [(2, 4), (50, 32)] {
            let byte_count = measure_wait_bytes(&[chain], outage_epoch_count, output_count).await;
            assert!(
                byte_count <= 2 * healthy_byte_count,
                "{chain} byte_count={byte_count} healthy_byte_count={healthy_byte_count}"
            );
        }
    }
}

/// Rule RECORD-11. The wait starts only after the root has sealed the payment, 15 or 70 epochs late.
#[tokio::test(start_paused = true)]
async fn wait_shows_a_payment_that_the_tables_of_the_backlog_omit() {
    for (outage_epoch_count, expected_sync_count) in [(15, 0), (70, 1)] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        world.cut_off_chains(&[ChainId::Root]);
        let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
        world.save_income(HOME_SHARD, &invoice, 50);
        run_traffic(&world, outage_epoch_count).await;
        world.cut_off_chains(&[]);
        run_traffic(&world, 3).await;
        world.take_calls();
        assert!(watch_invoice(&phone, &entry, 6).await.is_some());
        let [stream_count, manifest_count] = count_calls(&world, ["StreamRecords", "GetManifest"]);
        assert_eq!(
            (stream_count, manifest_count.min(1)),
            (1, expected_sync_count)
        );
        assert_eq!(phone.pay_member("all", HOME_SHARD, 50 - FEE).await, Settled);
    }
}

/// Rule LIGHT-9. A gateway has tail tables for its newest 64 ticks.
#[tokio::test(start_paused = true)]
async fn sync_beside_the_stream_reads_the_blocks_before_the_tail_tables() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Root]);
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    world.save_income(HOME_SHARD, &invoice, 50);
    run_traffic(&world, 70).await;
    world.take_calls();
    assert!(watch_invoice(&phone, &entry, 12).await.is_some());
    // One sync has manifests of the empty tree, of the minted batches and of the others.
    assert_eq!(
        count_calls(&world, ["StreamRecords", "GetManifest"]),
        [1, 3]
    );
}

#[tokio::test(start_paused = true)]
async fn wait_misses_no_unminted_payment_when_any_operator_fails() {
    for offset in 0..OPERATOR_COUNT {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        world.cut_off_chains(&[ChainId::Root]);
        let watch = watch_new_invoice(&phone, 12, |invoice, entry_index| {
            world.set_fault((entry_index + offset) % OPERATOR_COUNT, Some(Fault::Silent));
            world.save_income(HOME_SHARD, invoice, 50)
        });
        let (delay, ()) = tokio::join!(watch, run_traffic(&world, 12));
        assert!(
            delay.is_some_and(|delay| delay < 4 * EPOCH),
            "offset={offset} {delay:?}"
        );
        assert_eq!(count_calls(&world, ["GetManifest", "GetSegment"]), [0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn payment_at_the_start_of_a_long_tail_is_shown_and_spendable() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Root]);
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    world.save_income(HOME_SHARD, &invoice, 50);
    run_traffic(&world, 40).await;
    world.set_all_faults(Some(Fault::SlowSegments));
    assert!(watch_invoice(&phone, &entry, 6).await.is_some());
    assert_eq!(phone.pay_member("all", HOME_SHARD, 50 - FEE).await, Settled);
}

#[tokio::test(start_paused = true)]
async fn wait_from_a_long_tail_shows_a_payment_once_the_root_returns() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Root]);
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    run_traffic(&world, 40).await;
    world.set_all_faults(Some(Fault::SlowSegments));
    let pay_after_outage = async {
        world.wait_for_epochs(1).await;
        world.cut_off_chains(&[]);
        world.save_income(REMOTE_SHARD, &invoice, 50);
    };
    let (delay, ()) = tokio::join!(watch_invoice(&phone, &entry, 12), pay_after_outage);
    assert!(delay.is_some_and(|delay| delay < 4 * EPOCH), "{delay:?}");
    assert_eq!(count_calls(&world, ["GetSegment"]), [0]);
}

/// Rule RECORD-7. A gateway starts streams within its newest 102 tables.
#[tokio::test(start_paused = true)]
async fn wait_on_a_shard_that_mints_nothing_needs_one_stream_and_no_sync() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
    let outputs = vec![world.create_payee(REMOTE_SHARD).plan_output(1)];
    for _ in 0..106 {
        world.save_transactions([world.build_transaction(REMOTE_SHARD, outputs.clone())]);
        world.wait_for_epochs(1).await;
    }
    let delay = watch_new_invoice(&phone, 7, |invoice, _| {
        world.save_income(HOME_SHARD, invoice, 50)
    });
    assert!(delay.await.unwrap() < 2 * EPOCH);
    assert_eq!(
        count_calls(&world, ["StreamRecords", "GetManifest"]),
        [1, 0]
    );
}

/// Rule RECORD-7. Without a stall, no stream would start at the first of these tables. An invoice that is
/// issued at the end of the stall needs none of them, so its first stream continues after the mint.
#[tokio::test(start_paused = true)]
async fn mint_after_a_long_stall_starts_no_sync() {
    for (is_issued_first, stream_count) in [(true, 2), (false, 1)] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let mut sale = phone.issue_entry(Invoice, None).await.unwrap();
        world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
        let outputs = vec![world.create_payee(REMOTE_SHARD).plan_output(1)];
        for _ in 0..106 {
            world.save_transactions([world.build_transaction(REMOTE_SHARD, outputs.clone())]);
            world.wait_for_epochs(1).await;
        }
        if !is_issued_first {
            sale = phone.issue_entry(Invoice, None).await.unwrap();
        }
        let (entry, invoice) = sale;
        let pay_after_stall = async {
            world.wait_for_epochs(4).await;
            world.cut_off_chains(&[]);
            world.wait_for_epochs(4).await;
            world.save_income(REMOTE_SHARD, &invoice, 50);
        };
        let watch = phone.watch_request(entry.id.parse().unwrap(), 12 * EPOCH, |_| {});
        let (entry, ()) = tokio::join!(watch, pay_after_stall);
        assert_eq!(
            count_calls(&world, ["GetManifest", "StreamRecords"]),
            [0, stream_count]
        );
        assert_eq!(entry.unwrap().outcome, Some(Outcome::Paid));
        assert_eq!(phone.pay_member("all", HOME_SHARD, 50 - FEE).await, Settled);
    }
}

/// Rule LIGHT-8. No call of the wallet fails in any of these cases.
#[tokio::test(start_paused = true)]
async fn wait_that_ends_far_behind_does_not_call_its_invoice_open() {
    let stale = Err("stale");
    for (fault, is_paid, expected) in [
        (Some(Fault::WithholdAnswers), true, stale),
        (Some(Fault::Stale { height: 1 }), true, stale),
        (None, false, Ok(Some(Outcome::Wait))),
    ] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
        world.set_all_faults(fault);
        if is_paid {
            world.save_income(REMOTE_SHARD, &invoice, 50);
        }
        let watch = phone.watch_request(entry.id.parse().unwrap(), 20 * EPOCH, |_| {});
        let result = watch.await.map(|entry| entry.outcome);
        assert_eq!(result.map_err(|error| error.code()), expected, "{fault:?}");
    }
}

/// Rule LIGHT-8. The periodic sync ends a few epochs before the wait.
#[tokio::test(start_paused = true)]
async fn sync_without_a_fence_does_not_make_a_wait_current() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, _) = phone.issue_entry(Invoice, None).await.unwrap();
    let first_height = world.home_height();
    world.set_all_faults(Some(Fault::NoFencesOrUpdates));
    let watch = phone.watch_request(entry.id.parse().unwrap(), 38 * EPOCH, |_| {});
    let result = watch.await.map(|entry| entry.outcome);
    let synced_block = phone.context.read_store(|store| store.read_synced_block());
    assert!(synced_block.await.unwrap().height > first_height);
    assert_eq!(result.map_err(|error| error.code()), Err("stale"));
}

/// Rules LIGHT-8 and LIGHT-9.
#[tokio::test(start_paused = true)]
async fn wait_without_its_tail_tables_does_not_call_its_invoice_open() {
    for (fault, expected) in [
        (Some(Fault::WithholdTailAnswers), Err("stale")),
        (None, Ok(Some(Outcome::Wait))),
    ] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let (entry, _) = phone.issue_entry(Invoice, None).await.unwrap();
        world.cut_off_chains(&[ChainId::Root]);
        world.set_all_faults(fault);
        let watch = phone.watch_request(entry.id.parse().unwrap(), 20 * EPOCH, |_| {});
        let (result, ()) = tokio::join!(watch, run_traffic(&world, 20));
        let result = result.map(|entry| entry.outcome);
        assert_eq!(result.map_err(|error| error.code()), expected, "{fault:?}");
    }
}

/// Rule HEAD-9.
#[tokio::test(start_paused = true)]
async fn device_with_an_outdated_head_pays_while_only_3_operators_run() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let tablet = phone.copy_database();
    assert_eq!(phone.pay_member("first", REMOTE_SHARD, 10).await, Settled);
    (0..2).for_each(|index| world.set_fault(index, Some(Fault::Unreachable)));
    assert_eq!(tablet.pay_member("second", REMOTE_SHARD, 10).await, Settled);
    world.set_all_faults(None);
    assert_eq!(tablet.sync_and_verify().await, 100 - 2 * (10 + FEE));
}

/// Rule FENCE-5.
#[tokio::test(start_paused = true)]
async fn late_stream_asks_two_gateways_for_each_fence() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, _) = phone.issue_entry(Invoice, None).await.unwrap();
    world.set_all_faults(Some(Fault::Stale { height: 1 }));
    world.take_calls();
    let watch = phone.watch_request(entry.id.parse().unwrap(), 5 * EPOCH, |_| {});
    watch.await.unwrap();
    assert_eq!(count_calls(&world, ["GetFence"]), [2]);
}

#[tokio::test(start_paused = true)]
async fn expired_streams_cause_a_sync_only_after_a_mint() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.set_all_faults(Some(Fault::ExpiredTables));
    let delay = watch_new_invoice(&phone, 12, |invoice, _| {
        assert_eq!(count_calls(&world, ["GetManifest"]), [0]);
        world.save_income(REMOTE_SHARD, invoice, 50);
    });
    assert!(delay.await.unwrap() < 3 * EPOCH);
    assert_eq!(count_calls(&world, ["GetManifest"]), [2]);
}

/// Rule RECORD-6. Otherwise only a paid wallet would spend the time that a gateway chooses.
#[tokio::test(start_paused = true)]
async fn unpaid_wait_verifies_a_long_proof() {
    for (descendant_count, is_verified) in [(16, false), (17, true)] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let (entry, _) = phone.issue_entry(Invoice, None).await.unwrap();
        world.set_all_faults(Some(Fault::PaddedProofs { descendant_count }));
        world.take_calls();
        tokio::join!(watch_invoice(&phone, &entry, 4), run_traffic(&world, 4));
        let [stream_count] = count_calls(&world, ["StreamRecords"]);
        assert_eq!(stream_count > 1, is_verified, "stream_count={stream_count}");
    }
}

/// The payment is settled just before all operators lose power, and they return 6 epochs before the deadline.
#[tokio::test(start_paused = true)]
async fn wait_continues_until_its_deadline_through_an_outage_of_all_operators() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let run_outage = async {
        world.wait_for_epochs(1).await;
        world.save_income(REMOTE_SHARD, &invoice, 7);
        for (fault, epoch_count) in [
            (Fault::Silent, 3),
            (Fault::Unreachable, 11),
            (Fault::NoSeal, 9),
        ] {
            world.set_all_faults(Some(fault));
            world.wait_for_epochs(epoch_count).await;
        }
        world.set_all_faults(None);
    };
    let (delay, ()) = tokio::join!(watch_invoice(&phone, &entry, 30), run_outage);
    assert!(delay > Some(23 * EPOCH), "delay={delay:?}");
}
