//! Clock corrections, and what changes on the ledger between two steps of one call.

use shardnote_pir::testing::Fault::FalseHeight;
use shardnote_protocol::{request::RequestKind::Standing, text::Memo};
use shardnote_wallet_core::{PartSelector, PaymentStatus::Settled, Wage, WaitTarget};

use crate::{
    harness::{FEE, HOME_SHARD, REMOTE_SHARD, World, build_options},
    ledger::OPERATOR_COUNT,
};

/// Rule HEAD-7: the second head has an earlier day than the first, so its table closes first.
#[tokio::test(start_paused = true)]
async fn finds_head_whose_table_closes_before_that_of_its_predecessor() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let tablet = phone.copy_database();
    for day_index in 0..4 {
        world.skip_to_midnight(1, 130);
        let id = format!("before {day_index}");
        assert_eq!(phone.pay_member(&id, HOME_SHARD, 10).await, Settled);
        world.lock_ledger().chains.rewind_time(200_000);
        world.wait_for_epochs(2).await;
        let id = format!("after {day_index}");
        assert_eq!(phone.pay_member(&id, HOME_SHARD, 10).await, Settled);
        world.skip_to_midnight(1, 400);
        world.save_traffic(8);
        world.wait_for_epochs(2).await;
        tablet.sync_closed_days().await.unwrap();
    }
    let balance = 100 - 8 * (10 + FEE);
    assert_eq!(tablet.sync_and_verify().await, balance);
    // A manifest holds 3 closed tables, so a restore also reads one pair of heads out of order.
    phone.verify_restore(balance).await;
    assert_eq!(tablet.pay_member("last", HOME_SHARD, 5).await, Settled);
}

/// Rule LIGHT-5. Otherwise the peer could make itself the entry gateway.
#[tokio::test(start_paused = true)]
async fn false_height_of_peer_does_not_replace_entry_gateway() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let entry_index = world.take_calls().last().unwrap().operator_index;
    for operator_index in 0..OPERATOR_COUNT {
        let set_fault = |fault| (world.lock_ledger().operators).set_fault(operator_index, fault);
        set_fault(Some(FalseHeight));
        world.wait_for_epochs(2).await;
        assert_eq!(phone.open_again().sync_and_verify().await, 100);
        assert!(
            world
                .take_calls()
                .iter()
                .all(|call| call.operator_index == entry_index)
        );
        set_fault(None);
    }
}

/// Rule LOCK-3: the tablet's sweep conflicts, and the sync after it finds the refunded mark.
#[tokio::test(start_paused = true)]
async fn payout_after_sweep_skips_wage_that_another_device_marked_as_paid() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(50 + FEE).await;
    let (id, options) = ("January".parse().ok(), build_options(WaitTarget::Settled));
    let wages = vec![Wage {
        line_number: 1,
        payee: world.create_payee(REMOTE_SHARD),
        amount: 50,
        memo: Memo::default(),
    }];
    world.start_refunds(REMOTE_SHARD).await;
    let plan = phone.plan_payroll(id.clone(), wages.clone(), &options);
    phone
        .run_payroll(&plan.await.unwrap(), &options)
        .await
        .unwrap();
    let request = phone.issue_request(Standing).await;
    world.save_income(HOME_SHARD, &request, 20);
    let tablet = phone.copy_database();
    let plan = tablet.plan_payroll(id, wages, &options).await.unwrap();
    assert_eq!((plan.due_count, plan.quote.transaction_count), (1, 2));
    let mark = phone.mark_wage_paid(&plan.id, PartSelector::Only, &options);
    mark.await.unwrap();
    world.wait_for_epochs(3).await;
    world.cut_off_chains(&[]);
    world.wait_for_epochs(3).await;
    tablet.run_payroll(&plan, &options).await.unwrap();
    assert_eq!(tablet.sync_and_verify().await, 70 - FEE);
    assert!(tablet.list_wage_results(&plan).await.unwrap()[0].paid_otherwise);
}
