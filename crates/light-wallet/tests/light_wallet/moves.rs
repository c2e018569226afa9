//! Rules MOVE-1 to MOVE-6, for scan and light wallets.

use std::time::Duration;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::ShardId,
    keys::WalletKind,
    request::{PaymentUri, RequestKind},
};
use shardnote_wallet_core::{
    MoveReport, Operation, PaymentIdOrigin, PaymentOptions, PaymentRequest, PaymentStatus,
    RequestTerms, Transfer, TransferAmount, Wage, WaitTarget, error::Result, generate_payment_id,
};

use crate::harness::*;

const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

pub async fn start_move(old: &Device, new: &Device) {
    new.sync().await.unwrap();
    old.moves().start_move(new, &new.mnemonic).await.unwrap();
}

pub async fn continue_move(old: &Device, new: &Device) -> MoveReport {
    let report = old
        .moves()
        .continue_move(new, &PaymentOptions::default())
        .await;
    report.unwrap()
}

/// Moves `old` to a new mnemonic.
pub async fn move_to_new_wallet(old: &Device, kind: WalletKind) {
    let new = old.world.create_wallet_of_kind(kind).await;
    start_move(old, &new).await;
    continue_move(old, &new).await;
}

pub async fn derive_successor(old: &Device, shard: ShardId) -> Result<Device> {
    let mnemonic = old
        .moves()
        .derive_successor(shard, &PaymentOptions::default())
        .await?;
    Ok(old
        .world
        .restore_mnemonic(mnemonic, ReadMethod::Query)
        .await)
}

pub async fn restore_device(device: &Device) -> Device {
    let copy = device.restore_mnemonic(ReadMethod::Query).await;
    copy.sync().await.unwrap();
    copy
}

pub async fn fetch_balance(device: &Device) -> u64 {
    device.sync().await.unwrap();
    device.get_balance().await.unwrap().private.0
}

/// Pays `payee` 5 under `id`, and returns the status or the error code.
pub async fn try_payment(device: &Device, id: &str, payee: &PaymentUri) -> String {
    let options = PaymentOptions::default();
    let transfer = Transfer {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        payee: payee.clone(),
        amount: TransferAmount::Exact(5),
        memo: Default::default(),
    };
    let payment = async {
        let (request, _) = device.prepare_transfer(transfer, &options).await?;
        device.pay(&request, &options).await
    };
    (payment.await).map_or_else(
        |error| error.code().into(),
        |outcome| outcome.status.to_string(),
    )
}

pub fn build_wages(world: &World, wage_count: u64) -> Vec<Wage> {
    let build_wage = |line_number| Wage {
        line_number,
        payee: world.create_payee(REMOTE_SHARD),
        amount: line_number,
        memo: Default::default(),
    };
    (1..=wage_count).map(build_wage).collect()
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_either_wallet_pays_an_id_or_an_invoice_twice() {
    for kind in KINDS {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let old = world.create_funded_wallet_of(kind, 1000).await;
        let shop = world.create_wallet_of_kind(kind).await;
        let (invoice, member) = (
            shop.issue_request(RequestKind::Invoice).await,
            world.create_payee(REMOTE_SHARD),
        );
        assert_eq!(try_payment(&old, "coffee", &invoice).await, "settled");
        // These ids need more than one memo.
        for index in 0..8 {
            assert_eq!(
                try_payment(&old, &format!("rent-{index}"), &member).await,
                "settled"
            );
        }
        old.cancel_payment(&"taxi".parse().unwrap(), &options)
            .await
            .unwrap();
        let payroll_id = Some("january".parse().unwrap());
        let plan = old
            .plan_payroll(payroll_id.clone(), build_wages(&world, 2), &options)
            .await;
        old.run_payroll(&plan.unwrap(), &options).await.unwrap();
        let (balance, stale_copy) = (fetch_balance(&old).await, old.copy_database());

        let new = world.create_wallet_of_kind(kind).await;
        start_move(&old, &new).await;
        let report = continue_move(&old, &new).await;
        assert_eq!(
            (report.moved.0, report.unsaved_id_count),
            (balance - FEE, 0)
        );
        assert_eq!(
            (fetch_balance(&old).await, fetch_balance(&new).await),
            (0, balance - 2 * FEE)
        );

        let third = derive_successor(&restore_device(&new).await, REMOTE_SHARD)
            .await
            .unwrap();
        let mut successors = vec![restore_device(&new).await, new.open_again()];
        for round_index in 0..2 {
            for copy in &successors {
                for (id, payee) in [
                    ("rent-0", &member),
                    ("rent-7", &member),
                    ("taxi", &member),
                    ("tea", &invoice),
                ] {
                    assert_eq!(try_payment(copy, id, payee).await, "inherited_id", "{id}");
                }
                let plan = copy
                    .plan_payroll(payroll_id.clone(), build_wages(&world, 2), &options)
                    .await;
                assert_eq!(plan.unwrap_err().code(), "inherited_id");
                let id = "rent-0".parse().unwrap();
                assert_eq!(
                    copy.read_payment(&id).await.unwrap_err().code(),
                    "inherited_id"
                );
                assert_eq!(
                    copy.cancel_payment(&id, &options).await.unwrap_err().code(),
                    "inherited_id"
                );
                let expected_result = ["settled", "inherited_id"][round_index];
                assert_eq!(try_payment(copy, "rent-8", &member).await, expected_result);
            }
            if round_index == 0 {
                start_move(&new, &third).await;
                continue_move(&new, &third).await;
                successors = vec![restore_device(&third).await];
            }
        }
        for copy in [&stale_copy, &restore_device(&old).await, &old] {
            assert_eq!(try_payment(copy, "rent-8", &member).await, "wallet_moved");
            assert_eq!(try_payment(copy, "rent-0", &member).await, "settled");
            let lookup = copy.read_payment(&"rent-8".parse().unwrap()).await;
            assert_eq!(lookup.unwrap_err().code(), "wallet_moved");
            assert_eq!(
                copy.generate_request().await.unwrap_err().code(),
                "wallet_moved"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn move_that_is_killed_at_any_time_is_completed_by_its_repetition() {
    for kind in KINDS {
        let world = World::start().await;
        for kill_index in 0.. {
            let old = world.create_funded_wallet_of(kind, 100).await;
            old.submit_and_exit("rent", REMOTE_SHARD, 10).await;
            let run_move = async |old: &Device, new: &Device| {
                start_move(old, new).await;
                continue_move(old, new).await
            };
            let new = derive_successor(&old, REMOTE_SHARD).await.unwrap();
            let (old_process, new_process) = (old.open_again(), new.open_again());
            let timeout = Duration::from_millis(450) * kill_index;
            let killed_move = tokio::time::timeout(timeout, run_move(&old_process, &new_process));
            let was_killed = killed_move.await.is_err();
            drop((old_process, new_process));

            let report = run_move(&old, &new).await;
            assert_eq!((report.moved.0, report.unsaved_id_count), (90 - 2 * FEE, 0));
            let restored = restore_device(&new).await;
            assert_eq!(fetch_balance(&restored).await, 90 - 3 * FEE);
            let member = world.create_payee(REMOTE_SHARD);
            assert_eq!(
                try_payment(&restored, "rent", &member).await,
                "inherited_id"
            );
            if !was_killed {
                assert!(kill_index > 3);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_mnemonic_recovers_the_successor_on_another_shard_days_later() {
    for kind in KINDS {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let new = derive_successor(&old, REMOTE_SHARD).await.unwrap();
        assert_eq!(
            (new.shard(), new.is_light()),
            (REMOTE_SHARD, old.is_light())
        );
        start_move(&old, &new).await;
        continue_move(&old, &new).await;
        world.skip_to_midnight(3, 100);
        world.wait_for_epochs(3).await;

        let restored = restore_device(&old).await;
        let state = restored.moves().read_state().await.unwrap().unwrap();
        assert!(state.shard == REMOTE_SHARD && state.derived_first_day.is_some());
        let successor = derive_successor(&restored, REMOTE_SHARD).await.unwrap();
        assert_eq!(fetch_balance(&successor).await, 100 - 2 * FEE);

        // Income passes through a successor that has moved on, and never back.
        let third = derive_successor(&successor, HOME_SHARD).await.unwrap();
        start_move(&successor, &third).await;
        continue_move(&successor, &third).await;
        start_move(&restored, &successor).await;
        assert_eq!(
            continue_move(&restored, &successor).await.moved.0,
            100 - FEE
        );
        assert!(
            third
                .moves()
                .start_move(&restored, &restored.mnemonic)
                .await
                .is_err()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn later_income_reaches_the_owner_although_a_thief_has_moved_the_wallet() {
    for kind in KINDS {
        let world = World::start().await;
        let stolen = world.create_funded_wallet_of(kind, 100).await;
        let employer = world.create_funded_wallet_of(kind, 100).await;
        let wage_request = stolen.issue_request(RequestKind::Standing).await;
        let invoice = stolen.issue_request(RequestKind::Invoice).await;
        assert_eq!(try_payment(&employer, "sale", &invoice).await, "settled");
        stolen.pay_member("rent", REMOTE_SHARD, 10).await;
        let thief = world.create_wallet_of_kind(kind).await;
        start_move(&stolen, &thief).await;
        continue_move(&stolen, &thief).await;

        let (old, new) = (
            restore_device(&stolen).await,
            world.create_wallet_of_kind(kind).await,
        );
        let options = PaymentOptions::default();
        let refusal = old.moves().continue_move(&new, &options).await;
        assert_eq!(refusal.unwrap_err().code(), "invalid_argument");
        for (successor, mnemonic) in [(&new, &thief.mnemonic), (&old, &old.mnemonic)] {
            let refusal = old.moves().start_move(successor, mnemonic).await;
            assert_eq!(refusal.unwrap_err().code(), "invalid_argument");
        }
        start_move(&old, &new).await;
        assert!(new.moves().start_move(&old, &old.mnemonic).await.is_err());
        assert_eq!(
            old.moves()
                .read_state()
                .await
                .unwrap()
                .unwrap()
                .derived_first_day,
            None
        );
        let report = continue_move(&old, &new).await;
        assert_eq!((report.moved.0, report.has_moved), (0, false));
        assert!(report.unsaved_id_count > 0);
        assert_eq!(report.outflow.moved_elsewhere.0, 95 - 2 * FEE);

        assert_eq!(
            try_payment(&employer, "wage", &wage_request).await,
            "settled"
        );
        let report = continue_move(&old, &new).await;
        assert_eq!((report.moved.0, report.unsaved_id_count), (5 - FEE, 0));
        assert_eq!(fetch_balance(&new).await, 5 - 2 * FEE);
        let amounts = report
            .payers
            .iter()
            .map(|source| source.last_amount.unwrap().0);
        assert_eq!(Vec::from_iter(amounts), [5, 100]);
    }
}

#[tokio::test(start_paused = true)]
async fn move_forwards_the_refund_of_a_payment_in_transit() {
    for kind in KINDS {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let new = world.create_wallet_of_kind(kind).await;
        world.start_refunds(REMOTE_SHARD).await;
        let request = old.build_payment("rent", REMOTE_SHARD, 10);
        let outcome = old.pay(&request, &build_options(WaitTarget::Saved)).await;
        assert_eq!(outcome.unwrap().status, PaymentStatus::Saved);
        start_move(&old, &new).await;
        continue_move(&old, &new).await;
        assert_eq!(old.read_status("rent").await, PaymentStatus::Refunded);
        assert_eq!(fetch_balance(&old).await, 0);
        assert!(fetch_balance(&new).await >= 100 - 4 * FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn unpaid_wage_refuses_a_move_to_another_shard() {
    let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
    let old = world.create_funded_wallet(100).await;
    world.start_refunds(REMOTE_SHARD).await;
    let plan = old
        .plan_payroll(None, build_wages(&world, 2), &options)
        .await;
    old.run_payroll(&plan.unwrap(), &options).await.unwrap();
    let error = derive_successor(&old, REMOTE_SHARD).await.err().unwrap();
    assert!(error.to_string().contains("has unpaid wages"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn move_to_a_new_mnemonic_lists_the_wages_that_its_successor_must_pay() {
    for kind in KINDS {
        let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
        let old = world.create_funded_wallet_of(kind, 100).await;
        let new = world.create_wallet_of_kind(kind).await;
        let mut wages = build_wages(&world, 2);
        wages[0].payee = world.create_payee(HOME_SHARD);
        world.start_refunds(REMOTE_SHARD).await;
        let plan = old
            .plan_payroll(None, wages.clone(), &options)
            .await
            .unwrap();
        old.run_payroll(&plan, &options).await.unwrap();
        start_move(&old, &new).await;
        let report = continue_move(&old, &new).await;
        assert_eq!(report.unfinished_payrolls, [plan.id.to_string()]);
        let unpaid = report.unpaid_wages;
        assert_eq!((unpaid[0].amount.0, unpaid.len()), (2, 1));

        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        let id = Some("rest".parse().unwrap());
        let plan = new.plan_payroll(id, wages.split_off(1), &options).await;
        new.run_payroll(&plan.unwrap(), &options).await.unwrap();
        assert_eq!(old.list_unpaid_wages().await.unwrap(), []);
        let report = continue_move(&old, &new).await;
        assert_eq!(report.unpaid_wages, []);
        assert_eq!(report.repaid_wages[0].new_id, "rest");
    }
}

fn build_terms(id: &str) -> RequestTerms {
    RequestTerms {
        id: id.parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: None,
        memo: None,
        lifetime: None,
    }
}

#[tokio::test(start_paused = true)]
async fn no_successor_issues_an_order_that_was_paid_before_the_move() {
    for (kind, new_kind) in KINDS.into_iter().zip(KINDS.into_iter().rev()) {
        let world = World::start().await;
        let shop = world.create_funded_wallet_of(kind, 100).await;
        let customer = world.create_funded_wallet_of(kind, 100).await;
        let entry = shop.create_request(build_terms("order-1")).await.unwrap();
        let invoice = PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap();
        assert_eq!(try_payment(&customer, "sale", &invoice).await, "settled");

        // A restore lacks the ids of the requests.
        let old = restore_device(&shop).await;
        let new = world.create_wallet_of_kind(new_kind).await;
        start_move(&old, &new).await;
        assert_eq!(continue_move(&old, &new).await.unsaved_id_count, 0);
        let restored = restore_device(&new).await;
        let third = derive_successor(&restored, REMOTE_SHARD).await.unwrap();
        start_move(&restored, &third).await;
        continue_move(&restored, &third).await;
        for copy in [&third, &restore_device(&third).await] {
            for result in [
                copy.create_request(build_terms("order-1")).await,
                copy.recover_request(build_terms("order-1")).await,
                copy.get_request("order-1".parse().unwrap()).await,
            ] {
                assert_eq!(result.unwrap_err().code(), "inherited_id");
            }
            copy.create_new_sale(build_terms("order-2")).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_forwards_to_derived_keys_after_a_move_to_a_new_mnemonic() {
    for kind in KINDS {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let old = world.create_funded_wallet_of(kind, 100).await;
        let (stale_copy, moving_copy) = (old.copy_database(), old.copy_database());
        let derived = derive_successor(&moving_copy, REMOTE_SHARD).await.unwrap();
        start_move(&moving_copy, &derived).await;
        let new = world.create_wallet_of_kind(kind).await;
        start_move(&old, &new).await;
        continue_move(&old, &new).await;

        for copy in [&old, &stale_copy] {
            let refusal = derive_successor(copy, REMOTE_SHARD).await;
            assert_eq!(refusal.err().unwrap().code(), "wallet_moved");
            let refusal = copy.moves().start_move(&derived, &derived.mnemonic).await;
            assert_eq!(refusal.unwrap_err().code(), "wallet_moved");
        }
        let refusal = moving_copy.moves().continue_move(&derived, &options).await;
        assert_eq!(refusal.unwrap_err().code(), "wallet_moved");
        assert!(old.moves().is_successor(&new).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn move_takes_the_clear_balance_and_many_small_notes() {
    let world = World::start().await;
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let unshield = PaymentRequest::new(Operation::Unshield { amount: 100 - FEE });
    old.pay(&unshield, &PaymentOptions::default())
        .await
        .unwrap();
    let income = PaymentUri::from(old.address()).plan_output(10);
    world.save_transactions([world.build_transaction(HOME_SHARD, vec![income; 9])]);
    let new = world.create_wallet().await;
    start_move(&old, &new).await;
    // The unshield, the shield, one sweep and the payment cost a fee each.
    let report = continue_move(&old, &new).await;
    assert_eq!(
        (report.moved.0, report.outflow.moved_elsewhere.0),
        (190 - 4 * FEE, 0)
    );
    assert_eq!(old.get_balance().await.unwrap(), Default::default());
}

/// Rule MOVE-6.
#[tokio::test(start_paused = true)]
async fn no_successor_issues_an_unpaid_order_or_that_of_a_till() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let shop = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let customer = world.create_funded_wallet(100).await;
    let name = "front".parse().unwrap();
    let (_, key) = shop.tills().add_till(&name, &options).await.unwrap();
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let entry = till.create_request(build_terms("till")).await.unwrap();
    let invoice = PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap();
    assert_eq!(try_payment(&customer, "sale", &invoice).await, "settled");
    let other_copy = shop.copy_database();
    other_copy
        .create_request(build_terms("unknown"))
        .await
        .unwrap();
    shop.create_request(build_terms("unpaid")).await.unwrap();

    let new = world.create_wallet_of_kind(WalletKind::Scan).await;
    start_move(&shop, &new).await;
    continue_move(&shop, &new).await;
    for copy in [&new, &restore_device(&new).await] {
        let refusal = copy.create_request(build_terms("unknown")).await;
        assert_eq!(refusal.unwrap_err().code(), "inherited_orders_open");
        let name = generate_payment_id().to_string().parse().unwrap();
        let refusal = copy.tills().add_till(&name, &options).await;
        assert_eq!(refusal.unwrap_err().code(), "inherited_orders_open");

        copy.moves().close_inherited_orders().await.unwrap();
        for id in ["till", "unpaid"] {
            let refusal = copy.create_request(build_terms(id)).await;
            assert_eq!(refusal.unwrap_err().code(), "inherited_id", "{id}");
        }
        copy.create_request(build_terms("new")).await.unwrap();
        copy.tills().add_till(&name, &options).await.unwrap();
    }
}

/// Rule MOVE-5.
#[tokio::test(start_paused = true)]
async fn successor_that_is_restored_before_the_end_of_the_move_pays_no_id() {
    for kind in KINDS {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let shop = world.create_wallet().await;
        let invoice = shop.issue_request(RequestKind::Invoice).await;
        let member = world.create_payee(REMOTE_SHARD);
        assert_eq!(try_payment(&old, "rent", &invoice).await, "settled");
        let new = world.create_wallet_of_kind(kind).await;
        start_move(&old, &new).await;
        let (old_process, new_process) = (old.open_again(), new.open_again());
        let wait_until_forwarded = async {
            while old.get_balance().await.unwrap() != Default::default() {
                tokio::time::sleep(EPOCH / 100).await;
            }
        };
        tokio::select! {
            _ = continue_move(&old_process, &new_process) => panic!("the move was not killed"),
            () = wait_until_forwarded => {}
        }
        drop((old_process, new_process));
        world.wait_for_epochs(3).await;

        let restored = restore_device(&new).await;
        assert_eq!(fetch_balance(&restored).await, 95 - 2 * FEE);
        assert_eq!(
            try_payment(&restored, "rent", &member).await,
            "move_incomplete"
        );
        let options = PaymentOptions::default();
        for id_origin in [PaymentIdOrigin::Generated, PaymentIdOrigin::Implicit] {
            let pay_without_id = async |payee: &PaymentUri| {
                let transfer = Transfer {
                    id: restored.select_payment_id(payee).await?,
                    id_origin,
                    payee: payee.clone(),
                    amount: TransferAmount::Exact(5),
                    memo: Default::default(),
                };
                let (request, _) = restored.prepare_transfer(transfer, &options).await?;
                restored.pay(&request, &options).await
            };
            let refusal = pay_without_id(&invoice).await;
            assert_eq!(refusal.unwrap_err().code(), "move_incomplete");
            pay_without_id(&member).await.unwrap();
        }

        // The next successor inherits the refusal, until both moves have ended.
        let third = world.create_wallet_of_kind(kind).await;
        start_move(&restored, &third).await;
        continue_move(&restored, &third).await;
        let copy = restore_device(&third).await;
        assert_eq!(try_payment(&copy, "taxi", &member).await, "move_incomplete");
        start_move(&old, &third).await;
        assert!(continue_move(&old, &third).await.has_moved);
        copy.sync().await.unwrap();
        assert_eq!(try_payment(&copy, "rent", &member).await, "inherited_id");
        assert_eq!(try_payment(&copy, "taxi", &member).await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn wallet_without_a_fee_moves_with_its_next_income() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let (old, new) = (world.create_wallet().await, world.create_wallet().await);
    start_move(&old, &new).await;
    assert!(!continue_move(&old, &new).await.has_moved);
    assert_eq!(old.moves().read_state().await.unwrap(), None);
    let request = old.issue_request(RequestKind::Standing).await;
    world.pay_request(&request, 10).await;
    assert!(continue_move(&old, &new).await.has_moved);
    assert_eq!(
        old.generate_request().await.unwrap_err().code(),
        "wallet_moved"
    );

    // The head has the value 0, so one further note needs no sweep.
    world.pay_request(&request, 10).await;
    let (sweeper, note_count) = (old.sweeper(), std::num::NonZeroUsize::MIN);
    let quote = sweeper.quote_sweep(note_count, &options).await.unwrap();
    assert_eq!(
        sweeper.sweep_notes(note_count, &options).await.unwrap(),
        quote
    );
    assert_eq!(sweeper.count_notes().await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn successor_repeats_no_payroll_whose_id_is_forgotten() {
    for kind in KINDS {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let old = world.create_funded_wallet_of(kind, 100).await;
        let wages = build_wages(&world, 2);
        let plan =
            (old.plan_payroll(Some("january".parse().unwrap()), wages.clone(), &options)).await;
        old.run_payroll(&plan.unwrap(), &options).await.unwrap();
        let new = world.create_wallet_of_kind(kind).await;
        start_move(&old, &new).await;
        continue_move(&old, &new).await;
        for copy in [&new, &restore_device(&new).await] {
            let refusal = copy.plan_payroll(None, wages.clone(), &options).await;
            assert_eq!(refusal.unwrap_err().code(), "ambiguous_payroll");
            let id = Some("february".parse().unwrap());
            copy.plan_payroll(id, wages.clone(), &options)
                .await
                .unwrap();
            let joiner = Wage {
                payee: world.create_payee(HOME_SHARD),
                ..wages[0].clone()
            };
            copy.plan_payroll(None, vec![joiner], &options)
                .await
                .unwrap();
        }
    }
}
