//! Operators that are down, slow or lying.

use shardnote_protocol::{
    chain::ChainId, committee_tracker::CommitteeTracker, request::RequestKind::Standing,
    signature::SigningKey,
};
use shardnote_wallet_core::PaymentStatus::Settled;

use crate::{
    gateway::Fault,
    harness::{Call, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World},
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

/// The times are simulated. The mock ledger saves a transaction within a fraction of an epoch.
#[tokio::test(start_paused = true)]
async fn payer_leaves_silent_entry_gateway_within_2_epochs() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    for fault in [Fault::Silent, Fault::DropSubmissions] {
        world.set_fault(entry_index, Some(fault));
        world.take_calls();
        let wait_for_submission = async {
            let is_elsewhere = |call: &Call| {
                call.method == "SubmitAndFollow" && call.operator_index != entry_index
            };
            while !world.take_calls().iter().any(is_elsewhere) {
                tokio::time::sleep(EPOCH / 100).await;
            }
        };
        let (process, id) = (phone.open_again(), format!("{fault:?}"));
        let results = tokio::join!(
            process.pay_member(&id, REMOTE_SHARD, 10),
            tokio::time::timeout(2 * EPOCH, wait_for_submission)
        );
        assert_eq!(results, (Settled, Ok(())), "{fault:?}");
    }
}

/// Rules LIST-1 and LIST-2.
#[tokio::test(start_paused = true)]
async fn leaves_removed_entry_gateway_only_for_a_newer_signed_list() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    let committees = CommitteeTracker::new(world.network.genesis.clone(), &[]);
    // The sequence number, the approval count, whether the list has the entry gateway, and whether it is then used.
    let rows = [
        (2, 6, false, true),
        (2, 7, false, false),
        (1, 7, true, false),
        (2, 7, true, false),
        (3, 7, true, true),
    ];
    for row @ (sequence, approval_count, is_listed, is_used) in rows {
        let mut list = world.network.to_operator_list();
        list.approval.sequence = sequence;
        if !is_listed {
            list.operators.remove(entry_index);
        }
        for index in 0..approval_count {
            let seed = world.lock_ledger().chains.network.node_seeds[&ChainId::Root][index];
            list.add_approval(&committees, &SigningKey::from_seed(&seed))
                .unwrap();
        }
        *world.operator_list.lock().unwrap() = Some(list);
        let running_process = phone.open_again();
        running_process.sync().await.unwrap();
        for process in [running_process, phone.open_again()] {
            world.wait_for_epochs(1).await;
            world.take_calls();
            assert_eq!(process.sync_and_verify().await, 100);
            let calls = world.take_calls();
            assert_eq!(
                calls.iter().any(|call| call.operator_index == entry_index),
                is_used,
                "{row:?}"
            );
        }
    }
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
    let copy = phone.copy_to(&new_world);
    new_world
        .pay_request(&copy.read_default_request().await.unwrap(), 10)
        .await;
    for _ in 0..2 {
        let error = copy.sync().await.unwrap_err();
        assert!(error.to_string().contains("conflicting history"), "{error}");
        new_world.save_traffic(8);
        new_world.wait_for_epochs(60).await;
    }
    assert_eq!(copy.read_history().await, ["incoming private 50 settled"]);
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
