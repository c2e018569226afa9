//! Operators that are down, slow or lying.

use std::sync::Arc;

use shardnote_protocol::{
    header::BlockVersion, request::RequestKind::Standing, testing::TestNetwork,
};
use shardnote_wallet_core::PaymentStatus::Settled;

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World},
    ledger::OPERATOR_COUNT,
};

#[tokio::test(start_paused = true)]
async fn any_one_faulty_operator_changes_no_result() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let request = phone.issue_request(Standing).await;
    for operator_index in 0..OPERATOR_COUNT {
        phone.sync().await.unwrap();
        let stale = Fault::Stale {
            height: world.home_height(),
        };
        use Fault::*;
        for fault in [
            stale,
            Unreachable,
            Silent,
            CorruptAnswers,
            OtherTables,
            DropSubmissions,
            FalseRejection,
        ] {
            world.set_fault(operator_index, Some(fault));
            world.pay_request(&request, 10 + FEE).await;
            let id = format!("{operator_index} {fault:?}");
            assert_eq!(
                phone.open_again().sync_and_verify().await,
                110 + FEE,
                "{id}"
            );
            assert_eq!(
                phone.open_again().pay_member(&id, REMOTE_SHARD, 10).await,
                Settled,
                "{id}"
            );
        }
        world.set_fault(operator_index, None);
    }
}

#[tokio::test(start_paused = true)]
async fn payment_needs_only_one_operator() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    (1..OPERATOR_COUNT).for_each(|index| world.set_fault(index, Some(Fault::Unreachable)));
    assert!(phone.sync().await.unwrap_err().is_gateway_failure());
    assert_eq!(phone.pay_member("rent", REMOTE_SHARD, 10).await, Settled);
}

#[tokio::test(start_paused = true)]
async fn payment_avoids_anchor_of_stalled_entry_gateway() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    world.set_fault(
        entry_index,
        Some(Fault::Stale {
            height: world.home_height(),
        }),
    );
    world.skip_to_midnight(1, 400);
    assert_eq!(phone.pay_member("rent", HOME_SHARD, 10).await, Settled);
}

#[tokio::test(start_paused = true)]
async fn replaced_history_is_an_error() {
    let world = World::start().await;
    world.wait_for_epochs(30).await;
    let phone = world.create_funded_wallet(50).await;
    // The new history is first shorter than the one that the wallet has verified, and then longer.
    let new_world = World::start().await;
    new_world.skip_to_midnight(1, 400);
    new_world
        .pay_request(&phone.read_default_request().await.unwrap(), 10)
        .await;
    for _ in 0..2 {
        let copy = phone.copy_to(&new_world);
        assert_eq!(copy.sync().await.unwrap_err().code(), "history_conflict");
        let error = copy.open_again().list_payments().await.unwrap_err();
        assert_eq!(error.code(), "history_conflict");
        new_world.save_traffic(8);
        new_world.wait_for_epochs(60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_link_extends_timeouts() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.set_all_faults(Some(Fault::Slow));
    assert_eq!(
        phone
            .open_again()
            .pay_member("rent", REMOTE_SHARD, 10)
            .await,
        Settled
    );
    assert_eq!(phone.open_again().sync_and_verify().await, 90 - FEE);
}

#[tokio::test(start_paused = true)]
async fn sync_outlasts_window_of_its_manifest() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.save_traffic(20);
    world
        .pay_request(&phone.issue_request(Standing).await, 5)
        .await;
    world.take_calls();
    let expire_window = async {
        while !world.take_calls().iter().any(|call| call.method == "Query") {
            tokio::time::sleep(EPOCH / 200).await;
        }
        for _ in 0..2 {
            world.save_traffic(8);
            world.skip_to_midnight(1, 400);
        }
    };
    let (balance, expiry) = tokio::join!(
        phone.sync_and_verify(),
        tokio::time::timeout(EPOCH, expire_window)
    );
    assert_eq!((balance, expiry), (105, Ok(())));
    assert!(
        world
            .take_calls()
            .iter()
            .any(|call| call.method == "GetManifest")
    );
}

/// The limit has one epoch for the hedge, and one for the sync.
#[tokio::test(start_paused = true)]
async fn sync_does_not_wait_for_the_timeout_of_a_silent_entry_gateway() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    world.set_fault(entry_index, Some(Fault::Silent));
    for is_background in [false, true] {
        let (process, started_at) = (phone.open_again(), tokio::time::Instant::now());
        match is_background {
            true => drop(process.sync_closed_days().await.unwrap()),
            false => drop(process.sync().await.unwrap()),
        }
        assert!(
            started_at.elapsed() < 2 * EPOCH,
            "{:?}",
            started_at.elapsed()
        );
    }
}

/// A query has a timeout of 15 epochs.
#[tokio::test(start_paused = true)]
async fn sync_leaves_an_entry_gateway_that_falls_silent_during_its_queries() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    let silence_entry = async {
        while !world.take_calls().iter().any(|call| call.method == "Query") {
            tokio::time::sleep(EPOCH / 200).await;
        }
        // The first query has its reply after 20 ms, and the next starts after 30.
        tokio::time::sleep(std::time::Duration::from_millis(22)).await;
        world.set_fault(entry_index, Some(Fault::Silent));
    };
    let started_at = tokio::time::Instant::now();
    let (result, ()) = tokio::join!(phone.sync(), silence_entry);
    result.unwrap();
    let duration = started_at.elapsed();
    assert!((5 * EPOCH..7 * EPOCH).contains(&duration), "{duration:?}");
}

/// Returns a wallet with an unread payment of 5, and the index of its entry operator. Each operator has 8 gateways.
async fn start_large_operators() -> (Arc<World>, Device, usize) {
    let world =
        World::start_with_gateways(TestNetwork::new(1, 2, 2), BlockVersion::NEWEST, 8).await;
    let phone = world.create_funded_wallet(100).await;
    let request = phone.issue_request(Standing).await;
    world.save_traffic(20);
    world.pay_request(&request, 5).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    (world, phone.open_again(), entry_index)
}

/// A failed gateway regains its rank after 10 epochs.
#[tokio::test(start_paused = true)]
async fn long_sync_sends_no_table_call_to_the_operator_that_it_found_silent() {
    let (world, phone, entry_index) = start_large_operators().await;
    world.set_all_faults(Some(Fault::SlowTables));
    world.set_fault(entry_index, Some(Fault::Silent));
    let started_at = tokio::time::Instant::now();
    assert_eq!(phone.sync_and_verify().await, 105);
    assert!(started_at.elapsed() > 12 * EPOCH);
    let mut calls = world.take_calls();
    calls.retain(|call| {
        call.operator_index == entry_index && ["GetManifest", "Query"].contains(&call.method)
    });
    assert_eq!(calls, []);
}

#[tokio::test(start_paused = true)]
async fn sync_starts_again_at_the_first_refusal_of_its_window() {
    let (world, phone, entry_index) = start_large_operators().await;
    world.set_all_faults(Some(Fault::ExpiredWindows));
    world.set_fault((entry_index + 1) % OPERATOR_COUNT, Some(Fault::Silent));
    let offer_new_window = async {
        let mut calls = Vec::new();
        loop {
            tokio::time::sleep(EPOCH / 200).await;
            calls.extend(world.take_calls());
            let mut later_calls = calls.iter().skip_while(|call| call.method != "Query");
            if later_calls.any(|call| call.method == "GetManifest") {
                break;
            }
        }
        for index in (2..=OPERATOR_COUNT).map(|offset| (entry_index + offset) % OPERATOR_COUNT) {
            world.set_fault(index, None);
        }
        calls.retain(|call| call.method == "Query");
        calls
    };
    let (balance, queries) = tokio::join!(phone.sync_and_verify(), offer_new_window);
    assert_eq!(balance, 105);
    let has_one_entry = (queries.iter()).all(|call| call.operator_index == entry_index);
    assert!(has_one_entry, "query_count={}", queries.len());
}

/// The first manifest of each attempt names a peer, for 4 groups at each of 10 entry gateways.
#[tokio::test(start_paused = true)]
async fn sync_without_4_operators_tries_only_2_gateways_of_each() {
    let (world, phone, entry_index) = start_large_operators().await;
    for offset in [1, 2] {
        world.set_fault(
            (entry_index + offset) % OPERATOR_COUNT,
            Some(Fault::Unreachable),
        );
    }
    assert!(phone.sync().await.unwrap_err().is_gateway_failure());
    let calls = world.take_calls();
    let call_count = (calls.iter().filter(|call| call.method == "GetManifest")).count();
    assert!(call_count <= 40, "call_count={call_count}");
}
