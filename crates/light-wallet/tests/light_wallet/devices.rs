//! Payments from several devices and processes of one wallet.

use std::{num::NonZeroUsize, sync::Arc};

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    request::RequestKind::{Invoice, Standing},
    text::Memo,
};
use shardnote_wallet_core::{
    PaymentEvent, PaymentOptions,
    PaymentStatus::{Failed, Refunded, Settled},
    Wage, WaitTarget,
};
use tokio::sync::Notify;

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World, build_options},
};

#[tokio::test(start_paused = true)]
async fn payment_needs_two_calls_to_one_gateway() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let mut traces = Vec::new();
    for (id, shard) in [("local", HOME_SHARD), ("remote", REMOTE_SHARD)] {
        world.save_traffic(9);
        world.take_calls();
        assert_eq!(phone.pay_member(id, shard, 10).await, Settled);
        traces.push(world.take_calls());
    }
    assert_eq!(
        Vec::from_iter(traces[0].iter().map(|call| call.method)),
        ["GetSpendContext", "SubmitAndFollow"]
    );
    assert_eq!(traces[0], traces[1]);
}

#[tokio::test(start_paused = true)]
async fn copies_pay_each_id_once() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (tablet, backup) = (phone.copy_database(), phone.copy_database());
    for device in [&phone, &tablet] {
        assert_eq!(
            device.pay_member("in turn", REMOTE_SHARD, 10).await,
            Settled
        );
    }
    for ids in [["at once", "at once"], ["phone", "tablet"]] {
        let statuses = tokio::join!(
            phone.pay_member(ids[0], REMOTE_SHARD, 10),
            tablet.pay_member(ids[1], REMOTE_SHARD, 10)
        );
        assert_eq!(statuses, (Settled, Settled), "{ids:?}");
    }
    world.skip_to_midnight(3, 400);
    assert_eq!(backup.pay_member("tablet", REMOTE_SHARD, 10).await, Settled);
    for device in [&phone, &tablet, &backup] {
        assert_eq!(device.sync_and_verify().await, 100 - 4 * (10 + FEE));
        assert_eq!(device.read_history().await, phone.read_history().await);
    }
}

#[tokio::test(start_paused = true)]
async fn processes_share_one_database() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(1000).await;
    let request = phone.issue_request(Standing).await;
    let pay = async |prefix: &str| {
        let process = phone.open_again();
        for index in 0..4 {
            assert_eq!(
                process
                    .pay_member(&format!("{prefix}{index}"), REMOTE_SHARD, 10)
                    .await,
                Settled
            );
        }
    };
    let sync = async || {
        let process = phone.open_again();
        for _ in 0..15 {
            world.save_income(HOME_SHARD, &request, 3);
            world.save_traffic(2);
            process.sync().await.unwrap();
        }
    };
    tokio::join!(pay("a"), pay("b"), sync(), sync());
    let balance = 1000 + 30 * 3 - 8 * (10 + FEE);
    assert_eq!(phone.sync_and_verify().await, balance);
    // Every note needs a valid path.
    let quote = phone
        .sweep_notes(NonZeroUsize::MIN, &PaymentOptions::default())
        .await
        .unwrap();
    assert_eq!(phone.sweeper().count_notes().await.unwrap(), 1);
    phone.verify_restore(balance - quote.fees.0).await;
}

#[tokio::test(start_paused = true)]
async fn other_device_spends_refund_and_pays_its_id_again() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let tablet = phone.copy_database();
    world.start_refunds(REMOTE_SHARD).await;
    assert_eq!(phone.pay_member("rent", REMOTE_SHARD, 90).await, Refunded);
    world.cut_off_chains(&[]);
    world.wait_for_epochs(3).await;
    assert_eq!(tablet.sync_and_verify().await, 100 - FEE);
    assert_eq!(tablet.pay_member("rent", REMOTE_SHARD, 90).await, Settled);
    assert_eq!(phone.pay_member("rent", REMOTE_SHARD, 90).await, Settled);
    phone.verify_restore(10 - 2 * FEE).await;
}

#[tokio::test(start_paused = true)]
async fn head_of_value_zero_is_spent() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    assert_eq!(
        phone.pay_member("all", HOME_SHARD, 100 - FEE).await,
        Settled
    );
    // The lack of funds starts a sync.
    world
        .pay_request(&phone.issue_request(Standing).await, 20)
        .await;
    assert_eq!(phone.pay_member("next", HOME_SHARD, 5).await, Settled);
    phone.verify_restore(15 - FEE).await;
}

#[tokio::test(start_paused = true)]
async fn dropped_transaction_fails_after_its_anchor_window() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.set_all_faults(Some(Fault::DropSubmissions));
    phone.submit_and_exit("rent", HOME_SHARD, 10).await;
    assert_eq!(phone.open_again().sync_and_verify().await, 90 - FEE);
    world.wait_for_epochs(122).await;
    assert_eq!(
        (
            phone.sync_and_verify().await,
            phone.read_status("rent").await
        ),
        (100, Failed)
    );
    world.set_all_faults(None);
    assert_eq!(phone.pay_member("rent", HOME_SHARD, 10).await, Settled);
}

#[tokio::test(start_paused = true)]
async fn same_shard_payments_work_while_parent_chain_is_down() {
    for chain in [ChainId::Zone(ZoneId(0)), ChainId::Root] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(10).await;
        let (tablet, request) = (phone.copy_database(), phone.issue_request(Standing).await);
        world.cut_off_chains(&[chain]);
        world.save_traffic(6);
        world.save_income(HOME_SHARD, &request, 90);
        world.wait_for_epochs(40).await;
        assert_eq!(phone.sync_and_verify().await, 100);
        assert_eq!(phone.pay_member("phone", HOME_SHARD, 50).await, Settled);
        assert_eq!(tablet.pay_member("tablet", HOME_SHARD, 30).await, Settled);
        phone.verify_restore(20 - 2 * FEE).await;
        world.cut_off_chains(&[]);
        world.wait_for_epochs(2).await;
        assert_eq!(phone.sync_and_verify().await, 20 - 2 * FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn payroll_from_two_devices_sweeps_and_pays_each_wage_once() {
    let world = World::start().await;
    let (phone, worker) = (world.create_wallet().await, world.create_wallet().await);
    let request = phone.read_default_request().await.unwrap();
    (0..20).for_each(|_| world.save_income(REMOTE_SHARD, &request, 50));
    let mut wages = Vec::new();
    for line_number in 1..=40 {
        wages.push(Wage {
            line_number,
            payee: worker.issue_request(Standing).await,
            amount: line_number,
            memo: Memo::default(),
        });
    }
    world.wait_for_epochs(2).await;
    let tablet = phone.restore_mnemonic(ReadMethod::Query).await;
    let run_payroll = async |device: &Device| {
        let options = build_options(WaitTarget::Settled);
        let plan = device
            .plan_payroll("January".parse().ok(), wages.clone(), &options)
            .await
            .unwrap();
        device.run_payroll(&plan, &options).await.unwrap();
        assert!(
            device
                .list_wage_results(&plan)
                .await
                .unwrap()
                .iter()
                .all(|result| result.status == Some(Settled))
        );
    };
    tokio::join!(run_payroll(&phone), run_payroll(&tablet));
    assert_eq!(worker.sync_and_verify().await, 820);
    phone.verify_restore(phone.sync_and_verify().await).await;
}

/// Rule LOCK-6.
#[tokio::test(start_paused = true)]
async fn interrupted_payroll_is_not_paid_on_any_device() {
    let world = World::start().await;
    let (phone, worker) = (
        world.create_funded_wallet(1000).await,
        world.create_wallet().await,
    );
    let payee = worker.issue_request(Standing).await;
    let wages = (1..=20).map(|line_number| Wage {
        line_number,
        payee: payee.clone(),
        amount: line_number,
        memo: Memo::default(),
    });
    let (id, options) = (
        "January".parse().unwrap(),
        build_options(WaitTarget::Settled),
    );
    let plan = phone.plan_payroll("January".parse().ok(), wages.collect(), &options);
    let plan = plan.await.unwrap();
    let submitted = Arc::new(Notify::new());
    let notifier = Arc::clone(&submitted);
    let interrupted_options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            if matches!(event, PaymentEvent::Submitted(_)) {
                notifier.notify_one();
            }
        })),
        ..options.clone()
    };
    tokio::select! {
        biased;
        () = submitted.notified() => {}
        _ = phone.run_payroll(&plan, &interrupted_options) => panic!("the run was not interrupted"),
    }
    phone.sync().await.unwrap();
    world.wait_for_epochs(4).await;
    let tablet = phone.restore_mnemonic(ReadMethod::Query).await;
    let fetch_state = async |device: &Device| {
        device.sync().await.unwrap();
        let (state, parts) = device.read_payment(&id).await.unwrap();
        format!("{state} {}", parts.len())
    };
    assert_eq!(fetch_state(&phone).await, "incomplete 15");
    assert_eq!(fetch_state(&tablet).await, "incomplete 15");
    phone.run_payroll(&plan, &options).await.unwrap();
    for device in [&phone, &tablet] {
        assert_eq!(fetch_state(device).await, "settled 20");
    }
}

#[tokio::test(start_paused = true)]
async fn sync_finds_refund_of_transaction_that_was_followed_until_saved() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.start_refunds(REMOTE_SHARD).await;
    let payment = phone.build_payment("rent", REMOTE_SHARD, 90);
    phone
        .open_again()
        .pay(&payment, &build_options(WaitTarget::Saved))
        .await
        .unwrap();
    world.wait_for_epochs(3).await;
    assert_eq!(phone.sync_and_verify().await, 100 - FEE);
}

#[tokio::test(start_paused = true)]
async fn note_keeps_its_path_if_cursor_moves_during_its_sync() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.save_income(HOME_SHARD, &phone.issue_request(Standing).await, 100);
    let move_cursor = async {
        tokio::time::sleep(EPOCH / 10).await;
        world.save_traffic(40);
        phone.open_again().issue_request(Invoice).await;
        assert!(
            phone.read_history().await.is_empty(),
            "the sync has already ended"
        );
    };
    assert_eq!(tokio::join!(phone.sync_and_verify(), move_cursor).0, 100);
    assert_eq!(phone.pay_member("rent", HOME_SHARD, 90).await, Settled);
}

/// The phone's payout is planned again after its key download, under the head of the tablet's payout.
#[tokio::test(start_paused = true)]
async fn files_without_an_id_on_two_devices_pay_a_worker_once() {
    for syncs_during_download in [false, true] {
        run_overlapping_payrolls(syncs_during_download).await;
    }
}

/// After a sync, the phone's payout no longer conflicts with the tablet's on the ledger.
async fn run_overlapping_payrolls(syncs_during_download: bool) {
    let world = World::start().await;
    let phone = world.create_funded_wallet(1000).await;
    let (tablet, worker) = (phone.copy_database(), world.create_wallet().await);
    let payee = worker.issue_request(Standing).await;
    let run_payroll = async |device: &Device, amount| {
        let wage = Wage {
            line_number: 1,
            payee: payee.clone(),
            amount,
            memo: Memo::default(),
        };
        let options = build_options(WaitTarget::Settled);
        let plan = device.plan_payroll(None, vec![wage], &options).await?;
        device.run_payroll(&plan, &options).await
    };
    *world.key_download_time.lock().unwrap() = Some(30 * EPOCH);
    let (phone_result, tablet_result) = tokio::join!(run_payroll(&phone, 10), async {
        world.wait_for_epochs(10).await;
        let result = run_payroll(&tablet, 11).await;
        if syncs_during_download {
            phone.sync().await.unwrap();
        }
        result
    });
    tablet_result.unwrap();
    assert_eq!(worker.sync_and_verify().await, 11);
    assert_eq!(phone_result.unwrap_err().code(), "ambiguous_payroll");
}
