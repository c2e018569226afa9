//! Rules RECORD-3 to RECORD-6: a wait shows a payment from its record alone, also while operators fail.

use std::{collections::BTreeSet, time::Duration};

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    request::{PaymentUri, RequestKind::Invoice},
};
use shardnote_wallet_core::{Outcome, PaymentStatus::Settled, RequestEntry};
use tokio::time::Instant;

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World},
};

/// Issues an invoice, and watches it for `epoch_count` epochs. After 4 epochs it calls `pay` with the
/// invoice and the index of the entry gateway. Returns the time from that call until `paid`.
pub async fn watch_new_invoice(
    phone: &Device,
    epoch_count: u32,
    pay: impl FnOnce(&PaymentUri, usize),
) -> Option<Duration> {
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let entry_index = phone.world.take_calls().last().unwrap().operator_index;
    let mut shown_at = None;
    let record_payment = |entry: &RequestEntry| {
        if entry.outcome == Some(Outcome::Paid) {
            shown_at.get_or_insert(Instant::now());
        }
    };
    let watch = phone.watch_request(
        entry.id.parse().unwrap(),
        epoch_count * EPOCH,
        record_payment,
    );
    let pay_later = async {
        phone.world.wait_for_epochs(4).await;
        pay(&invoice, entry_index);
        Instant::now()
    };
    let (result, paid_at) = tokio::join!(watch, pay_later);
    assert_eq!(
        result.unwrap().payment_count,
        usize::from(shown_at.is_some())
    );
    Some(shown_at? - paid_at)
}

fn pay_amid_traffic(world: &World, shard: ShardId, invoice: &PaymentUri) {
    world.save_traffic(21);
    world.save_income(shard, invoice, 50);
    world.save_traffic(5);
}

#[tokio::test(start_paused = true)]
async fn new_invoice_is_paid_and_spendable_without_a_sync() {
    for shard in [REMOTE_SHARD, HOME_SHARD] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let delay = watch_new_invoice(&phone, 30, |invoice, _| {
            pay_amid_traffic(&world, shard, invoice)
        });
        assert!(delay.await.unwrap() < EPOCH * 11 / 10);
        // Rule MOVE-5: a chosen id would need a sync, because the wallet had no money at its last one.
        let payment = shardnote_wallet_core::PaymentRequest {
            id_origin: shardnote_wallet_core::PaymentIdOrigin::Generated,
            ..phone.build_payment("all", REMOTE_SHARD, 50 - FEE)
        };
        let options = crate::harness::build_options(shardnote_wallet_core::WaitTarget::Settled);
        assert_eq!(phone.pay(&payment, &options).await.unwrap().status, Settled);
        let mut methods = Vec::from_iter(world.take_calls().iter().map(|call| call.method));
        methods.retain(|method| !["GetFence", "GetSpendContext"].contains(method));
        assert_eq!(methods, ["StreamRecords", "SubmitAndFollow"]);
        assert_eq!(phone.sync_and_verify().await, 0);
        phone.verify_restore(0).await;
    }
}

/// The bursts start both at aligned and at unaligned leaf counts of both trees.
#[tokio::test(start_paused = true)]
async fn updates_keep_old_notes_spendable_without_a_request_for_a_path() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let save_bursts = async {
        for batch_count in [6, 8, 16, 1, 15] {
            world.wait_for_epochs(2).await;
            world.save_traffic(batch_count);
        }
    };
    tokio::join!(watch_new_invoice(&phone, 13, |_, _| {}), save_bursts);
    let mut methods = Vec::from_iter(world.take_calls().iter().map(|call| call.method));
    methods.retain(|&method| method != "GetFence");
    assert_eq!(methods, ["StreamRecords"]);
    assert_eq!(
        phone.pay_member("all", HOME_SHARD, 100 - FEE).await,
        Settled
    );
}

#[tokio::test(start_paused = true)]
async fn wait_survives_the_failure_of_each_operator() {
    let faults = [
        Fault::Unreachable,
        Fault::Silent,
        Fault::CorruptAnswers,
        Fault::OtherTables,
        Fault::ExpiredTables,
    ];
    for (fault, offset) in faults
        .into_iter()
        .flat_map(|fault| (0..5).map(move |offset| (fault, offset)))
    {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let delay = watch_new_invoice(&phone, 7, |invoice, entry_index| {
            world.set_fault((entry_index + offset) % 5, Some(fault));
            world.save_income(REMOTE_SHARD, invoice, 50);
        });
        let delay = delay.await;
        assert!(
            delay.is_some_and(|delay| delay < 2 * EPOCH),
            "{fault:?} offset={offset} {delay:?}"
        );
        let calls = world.take_calls();
        assert!(calls.iter().all(|call| call.method != "GetManifest"));
        let gateways = BTreeSet::from_iter(calls.iter().map(|call| call.operator_index));
        assert_eq!(gateways.len() > 1, offset == 0, "{fault:?} offset={offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn silent_operator_delays_a_new_wait_only_once() {
    for offset in 0..5 {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        phone.issue_request(Invoice).await;
        let entry_index = world.take_calls().last().unwrap().operator_index;
        world.set_fault((entry_index + offset) % 5, Some(Fault::Silent));
        let started_at = Instant::now();
        let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
        world.save_income(REMOTE_SHARD, &invoice, 50);
        let duration = (EPOCH * 5 / 2).saturating_sub(started_at.elapsed());
        let watch = phone.watch_request(entry.id.parse().unwrap(), duration, |_| {});
        let outcome = watch.await.unwrap().outcome;
        assert_eq!(outcome, Some(Outcome::Paid), "offset={offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_peer_is_not_the_next_entry_gateway() {
    // The peers keep the order of the viewing key, so operator 1 may be the spare.
    for _ in 0..20 {
        let world = World::start().await;
        let urls = (world.network.operators.iter()).map(|operator| operator.urls[0].clone());
        let phone = (world.create_wallet().await)
            .open_with_platform(|platform, _| platform.gateway_urls = urls.collect());
        world.set_fault(1, Some(Fault::Silent));
        let delay = watch_new_invoice(&phone, 9, |_, _| {
            world.set_fault(0, Some(Fault::Unreachable));
        });
        delay.await;
        let calls = world.take_calls();
        let streams = calls.iter().filter(|call| call.method == "StreamRecords");
        let indexes = Vec::from_iter(streams.map(|call| call.operator_index));
        if let [0, 0, next_index, ..] = indexes[..] {
            return assert_eq!(next_index, 2);
        }
    }
    panic!("operator 1 was never a peer");
}

#[tokio::test(start_paused = true)]
async fn wallet_changes_its_entry_gateway_only_once_while_all_are_late() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let pay_later = async {
        world.wait_for_epochs(4).await;
        (0..5).for_each(|index| world.set_fault(index, Some(Fault::WithholdAnswers)));
        world.save_income(REMOTE_SHARD, &invoice, 50);
    };
    let watch = phone.watch_request(entry.id.parse().unwrap(), 16 * EPOCH, |_| {});
    let (result, ()) = tokio::join!(watch, pay_later);
    assert_eq!(result.unwrap_err().code(), "stale");
    let calls = world.take_calls();
    let streams = calls.iter().filter(|call| call.method == "StreamRecords");
    assert_eq!(streams.count(), 2);
}

/// The wallet cannot notice a corrupt record, because one of another key looks the same.
#[tokio::test(start_paused = true)]
async fn lying_entry_gateway_only_delays_a_payment() {
    for (fault, expected_epochs) in [
        (Fault::WithholdAnswers, 3..8),
        (Fault::Stale { height: 0 }, 3..8),
        (Fault::CorruptRecords, 25..28),
        (Fault::FalseCertificates, 5..8),
    ] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let delay = watch_new_invoice(&phone, 35, |invoice, entry_index| {
            let height = world.home_height();
            let is_stale = matches!(fault, Fault::Stale { .. });
            world.set_fault(
                entry_index,
                Some(if is_stale {
                    Fault::Stale { height }
                } else {
                    fault
                }),
            );
            world.save_income(REMOTE_SHARD, invoice, 50);
        });
        let delay = delay.await.unwrap();
        assert!(
            expected_epochs.contains(&delay.as_secs()),
            "{fault:?} {delay:?}"
        );
        assert_eq!(phone.sync_and_verify().await, 50);
    }
}

#[tokio::test(start_paused = true)]
async fn refunded_record_does_not_pay_an_invoice() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.start_refunds(HOME_SHARD).await;
    let reconnect_shard = async {
        world.wait_for_epochs(7).await;
        world.cut_off_chains(&[]);
    };
    let watch = watch_new_invoice(&phone, 15, |invoice, _| {
        world.save_income(REMOTE_SHARD, invoice, 50)
    });
    assert_eq!(tokio::join!(watch, reconnect_shard).0, None);
    assert_eq!(phone.sync_and_verify().await, 0);
}

#[tokio::test(start_paused = true)]
async fn same_shard_payment_is_shown_while_the_root_is_down() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Root]);
    let delay = watch_new_invoice(&phone, 10, |invoice, _| {
        world.save_income(HOME_SHARD, invoice, 50)
    });
    assert!(delay.await.unwrap() < 2 * EPOCH);
    assert_eq!(phone.pay_member("all", HOME_SHARD, 50 - FEE).await, Settled);
}

#[tokio::test(start_paused = true)]
async fn wait_across_midnight_looks_up_the_new_day() {
    let world = World::start().await;
    world.skip_to_midnight(1, -2);
    let phone = world.create_wallet().await;
    let day = world.day();
    let delay = watch_new_invoice(&phone, 10, |invoice, _| {
        assert_eq!(world.day(), day + 1);
        world.save_income(REMOTE_SHARD, invoice, 50);
    });
    assert!(delay.await.unwrap() < EPOCH * 11 / 10);
}

/// Each payment of the other process moves the stored checkpoint.
#[tokio::test(start_paused = true)]
async fn record_is_spendable_while_another_process_pays() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let pay_members = async {
        let process = phone.open_again();
        for id in ["a", "b", "c", "d"] {
            world.save_traffic(6);
            assert_eq!(process.pay_member(id, REMOTE_SHARD, 10).await, Settled);
        }
    };
    let watch = watch_new_invoice(&phone, 12, |invoice, _| {
        pay_amid_traffic(&world, REMOTE_SHARD, invoice)
    });
    assert!(tokio::join!(watch, pay_members).0.unwrap() < 2 * EPOCH);
    let balance = 150 - 4 * (10 + FEE);
    assert_eq!(
        phone.pay_member("all", HOME_SHARD, balance - FEE).await,
        Settled
    );
}
