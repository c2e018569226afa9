//! Rules MOVE-4 and MOVE-5: what a successor takes for paid, and what a thief can and cannot do to it.

use shardnote_protocol::{
    chain::ChainId,
    digest::derive_secret,
    keys::WalletKind,
    request::{PaymentUri, RequestKind},
};
use shardnote_wallet_core::{
    Operation, PartSelector, PaymentOptions, PaymentRequest, PaymentState, PaymentStatus, Wage,
    WaitTarget, WalletError,
};

use crate::{
    harness::*,
    moves::{
        build_wages, continue_move, derive_successor, fetch_balance, restore_device, start_move,
        try_payment,
    },
};

const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

/// Returns the successor of `old`, which has a new mnemonic.
async fn move_wallet(old: &Device, kind: WalletKind) -> Device {
    let new = old.world.create_wallet_of_kind(kind).await;
    start_move(old, &new).await;
    continue_move(old, &new).await;
    new
}

/// Kills a move of a wallet that no other call uses, once its money is on the ledger.
async fn interrupt_move(old: &Device, new: &Device) {
    start_move(old, new).await;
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
    old.world.wait_for_epochs(3).await;
}

#[tokio::test(start_paused = true)]
async fn successor_refuses_a_payroll_whose_marks_were_refunded() {
    for kind in KINDS {
        let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
        let old = world.create_funded_wallet_of(kind, 100).await;
        let (id, wages) = ("january".parse().unwrap(), build_wages(&world, 1));
        world.start_refunds(REMOTE_SHARD).await;
        let plan = old
            .plan_payroll(Some(id), wages.clone(), &options)
            .await
            .unwrap();
        old.run_payroll(&plan, &options).await.unwrap();
        let id = plan.id.clone();
        drop(plan);
        old.mark_wage_paid(&id, PartSelector::Only, &options)
            .await
            .unwrap();
        world.wait_for_epochs(3).await;
        old.sync().await.unwrap();
        assert_eq!(old.read_status("january").await, PaymentStatus::Refunded);
        let new = move_wallet(&old, kind).await;
        for copy in [&new, &restore_device(&new).await] {
            let refusal = copy
                .plan_payroll(Some(id.clone()), wages.clone(), &options)
                .await;
            assert_eq!(refusal.unwrap_err().code(), "inherited_id");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn successor_pays_an_invoice_that_was_refunded_before_the_old_wallet_synced() {
    for kind in KINDS {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let invoice = PaymentUri {
            kind: RequestKind::Invoice,
            ..world.create_payee(REMOTE_SHARD)
        };
        world.start_refunds(REMOTE_SHARD).await;
        let operation = Operation::Private(vec![invoice.plan_output(5)]);
        let request = PaymentRequest::from_command("lunch".parse().ok(), operation);
        let outcome = old.pay(&request, &build_options(WaitTarget::Saved)).await;
        assert_eq!(outcome.unwrap().status, PaymentStatus::Saved);
        world.wait_for_epochs(3).await;
        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        let new = move_wallet(&old, kind).await;
        assert_eq!(try_payment(&new, "lunch", &invoice).await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn move_ends_while_a_payment_is_in_transit_and_a_later_one_decides_its_id() {
    // The outage that holds the payment, its outcome, and the result of its id in a successor afterwards.
    let rows = [
        (
            ChainId::Shard(REMOTE_SHARD),
            PaymentStatus::Settled,
            "inherited_id",
        ),
        (ChainId::Root, PaymentStatus::Refunded, "settled"),
    ];
    for (kind, (chain, outcome, expected_result)) in KINDS
        .into_iter()
        .flat_map(|kind| rows.map(|row| (kind, row)))
    {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let member = world.create_payee(HOME_SHARD);
        world.cut_off_chains(&[chain]);
        old.submit_and_exit("rent", REMOTE_SHARD, 10).await;
        let new = world.create_wallet_of_kind(kind).await;
        start_move(&old, &new).await;
        let report = continue_move(&old, &new).await;
        assert_eq!((report.has_moved, report.unsaved_id_count), (true, 0));
        assert_eq!(report.ids_in_transit, ["rent"]);
        let copy = restore_device(&new).await;
        assert_eq!(try_payment(&copy, "rent", &member).await, "inherited_id");
        assert_eq!(try_payment(&copy, "taxi", &member).await, "settled");

        world.wait_for_epochs(15).await;
        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        assert!(continue_move(&old, &new).await.ids_in_transit.is_empty());
        assert_eq!(old.read_status("rent").await, outcome, "{kind:?} {chain}");
        for copy in [&copy, &restore_device(&new).await] {
            assert_eq!(try_payment(copy, "rent", &member).await, expected_result);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_income_is_forwarded_to_a_successor_that_another_copy_has_abandoned() {
    for kind in KINDS {
        let world = World::start().await;
        let first = world.create_funded_wallet_of(kind, 100).await;
        let employer = world.create_funded_wallet_of(kind, 100).await;
        let request = first.issue_request(RequestKind::Standing).await;
        let second = move_wallet(&first, kind).await;
        move_wallet(&restore_device(&second).await, kind).await;
        assert_eq!(try_payment(&employer, "wage", &request).await, "settled");
        let refusal = first
            .moves()
            .continue_move(&second, &PaymentOptions::default())
            .await;
        assert_eq!(refusal.unwrap_err().code(), "invalid_argument");
        assert_eq!(fetch_balance(&first).await, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn payroll_that_is_killed_at_any_time_is_finished_or_stops_a_move() {
    let world = World::start().await;
    let (wages, options) = (build_wages(&world, 20), PaymentOptions::default());
    let mut unsent_count = 0;
    for kill_index in 1..6 {
        let old = world.create_funded_wallet_of(WalletKind::Scan, 1000).await;
        let plan = old
            .plan_payroll("january".parse().ok(), wages.clone(), &options)
            .await
            .unwrap();
        let run = old.run_payroll(&plan, &options);
        tokio::time::timeout(EPOCH * 2 / 5 * kill_index, run)
            .await
            .ok();
        let id = plan.id.clone();
        drop(plan);
        world.wait_for_epochs(4).await;
        old.sync().await.unwrap();
        let (state, parts) = old.read_payment(&id).await.unwrap();
        let is_incomplete = state == PaymentState::Incomplete;
        unsent_count += usize::from(is_incomplete && parts.is_empty());
        assert_eq!(
            derive_successor(&old, REMOTE_SHARD).await.is_err(),
            is_incomplete,
            "{state}"
        );
    }
    assert!(unsent_count > 0);
}

#[tokio::test(start_paused = true)]
async fn report_lists_what_a_thief_takes_before_and_after_the_move() {
    for kind in KINDS {
        let world = World::start().await;
        let stolen = world.create_funded_wallet_of(kind, 100).await;
        let employer = world.create_funded_wallet_of(kind, 100).await;
        let request = stolen.issue_request(RequestKind::Standing).await;
        stolen.pay_member("rent", HOME_SHARD, 10).await;
        let old = restore_device(&stolen).await;
        stolen.pay_member("theft", HOME_SHARD, 40).await;
        let new = move_wallet(&old, kind).await;
        assert_eq!(try_payment(&employer, "wage", &request).await, "settled");
        move_wallet(&stolen, kind).await;
        let outflow = continue_move(&old, &new).await.outflow;
        assert_eq!(
            (outflow.paid_elsewhere.0, outflow.moved_elsewhere.0),
            (40, 5 - FEE)
        );
        let payments = outflow
            .other_payments
            .iter()
            .map(|payment| (payment.amount.0, payment.is_move));
        assert_eq!(Vec::from_iter(payments), [(40, false), (5 - FEE, true)]);
    }
}

#[tokio::test(start_paused = true)]
async fn memo_from_a_holder_of_the_viewing_key_restricts_nothing() {
    for kind in KINDS {
        let world = World::start().await;
        let wallet = world.create_funded_wallet_of(kind, 100).await;
        let (attacker, tag) = (world.create_funded_wallet_of(kind, 100).await, [1, 2, 3, 4]);
        let [old_mac, new_mac] = [4, 5].map(|version| {
            let context = format!("shardnote {version} forwarding memo");
            let mac = derive_secret::<8>(&context, &[&wallet.viewing_key().outgoing_key, &tag]);
            format!("{:016x}", u64::from_be_bytes(*mac))
        });
        for macs in [old_mac.clone(), old_mac + &new_mac] {
            let mut output = wallet
                .issue_request(RequestKind::Standing)
                .await
                .plan_output(1);
            output.memo = format!("From your old wallet 01020304{macs}")
                .parse()
                .unwrap();
            let request = PaymentRequest::new(Operation::Private(vec![output]));
            attacker
                .pay(&request, &PaymentOptions::default())
                .await
                .unwrap();
        }
        assert_eq!(fetch_balance(&wallet).await, 102);
        assert_eq!(
            try_payment(&wallet, "rent", &world.create_payee(HOME_SHARD)).await,
            "settled"
        );
    }
}

/// The thief interrupts a real move into the stolen wallet.
#[tokio::test(start_paused = true)]
async fn thief_cannot_block_a_successor_for_good() {
    for (kind, is_before_move) in [
        (WalletKind::Scan, true),
        (WalletKind::Light, true),
        (WalletKind::Scan, false),
    ] {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let (stolen, thief) = (
            old.copy_database(),
            world.create_funded_wallet_of(kind, 10).await,
        );
        let (new, member) = (
            world.create_wallet_of_kind(kind).await,
            world.create_payee(HOME_SHARD),
        );
        if !is_before_move {
            start_move(&old, &new).await;
            continue_move(&old, &new).await;
            // The state that such a move leaves, which a thief's own program can also write.
            let block = |store: &shardnote_wallet_core::store::Store| {
                (store.sql).run_script("INSERT INTO predecessors VALUES (x'0101020304', 0, 1, 0)")
            };
            old.context.write_store(block).await.unwrap();
        } else {
            interrupt_move(&thief, &stolen).await;
            start_move(&old, &new).await;
        }
        assert_eq!(
            continue_move(&old, &new).await.has_incomplete_move,
            is_before_move
        );
        let copy = restore_device(&new).await;
        if is_before_move {
            assert_eq!(try_payment(&copy, "rent", &member).await, "move_incomplete");
            assert!(
                new.moves()
                    .close_incomplete_moves(&PaymentOptions::default())
                    .await
                    .unwrap()
            );
            assert!(!continue_move(&old, &new).await.has_incomplete_move);
            copy.sync().await.unwrap();
        }
        assert_eq!(try_payment(&copy, "rent", &member).await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn clear_balance_that_cannot_be_forwarded_does_not_end_the_wallet() {
    let world = World::start().await;
    let old = world
        .create_funded_wallet_of(WalletKind::Scan, 3 * FEE)
        .await;
    let unshield = PaymentRequest::new(Operation::Unshield { amount: 2 * FEE });
    old.pay(&unshield, &PaymentOptions::default())
        .await
        .unwrap();
    let new = world.create_wallet().await;
    start_move(&old, &new).await;
    assert!(!continue_move(&old, &new).await.has_moved);
    assert_eq!(old.moves().read_state().await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn default_request_of_one_light_wallet_is_no_payee_of_another() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let old = world.create_funded_wallet(100).await;
    let mut wages = Vec::new();
    for _ in 0..2 {
        let payee = world
            .create_wallet()
            .await
            .read_default_request()
            .await
            .unwrap();
        wages.push(Wage {
            payee,
            ..build_wages(&world, 1).remove(0)
        });
    }
    assert_eq!(try_payment(&old, "bonus", &wages[0].payee).await, "settled");
    let new = move_wallet(&old, WalletKind::Light).await;
    new.plan_payroll(None, wages.split_off(1), &options)
        .await
        .unwrap();
    let refusal = new.plan_payroll(None, wages, &options).await;
    assert_eq!(refusal.unwrap_err().code(), "ambiguous_payroll");
}

#[tokio::test(start_paused = true)]
async fn successor_pays_only_the_rest_of_an_unfinished_payroll() {
    for kind in KINDS {
        let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
        let old = world.create_funded_wallet_of(kind, 100).await;
        let mut wages = build_wages(&world, 2);
        wages[0].payee = world.create_payee(HOME_SHARD);
        let run_payroll = async |device: &Device, wages: &[Wage]| {
            let plan = device
                .plan_payroll("january".parse().ok(), wages.to_vec(), &options)
                .await?;
            device
                .run_payroll(&plan, &options)
                .await
                .map(|()| plan.due_count)
        };
        world.start_refunds(REMOTE_SHARD).await;
        run_payroll(&old, &wages).await.unwrap();
        let new = restore_device(&move_wallet(&old, kind).await).await;
        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        assert_eq!(
            try_payment(&new, "january", &wages[1].payee).await,
            "inherited_id"
        );
        for expected_due_count in [1, 0] {
            let refusal = run_payroll(&new, &wages).await.unwrap_err();
            assert!(
                matches!(&refusal, WalletError::InheritedWages { line_numbers, .. } if line_numbers == &[1]),
                "{refusal}"
            );
            assert_eq!(
                run_payroll(&new, &wages[1..]).await.unwrap(),
                expected_due_count
            );
        }
        assert_eq!(new.read_status("january").await, PaymentStatus::Settled);
    }
}

#[tokio::test(start_paused = true)]
async fn refused_move_leaves_the_wallet_working() {
    for (kind, has_clear_balance) in [
        (WalletKind::Light, false),
        (WalletKind::Scan, false),
        (WalletKind::Scan, true),
    ] {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let old = world.create_funded_wallet_of(kind, 100).await;
        if has_clear_balance {
            let unshield = PaymentRequest::new(Operation::Unshield { amount: 20 });
            old.pay(&unshield, &options).await.unwrap();
        }
        let new = derive_successor(&old, REMOTE_SHARD).await.unwrap();
        world.start_refunds(REMOTE_SHARD).await;
        start_move(&old, &new).await;
        assert!(old.moves().continue_move(&new, &options).await.is_err());
        let member = world.create_payee(HOME_SHARD);
        assert_eq!(try_payment(&old, "rent", &member).await, "settled");
        assert_eq!(
            try_payment(&restore_device(&old).await, "taxi", &member).await,
            "settled"
        );

        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        assert!(continue_move(&old, &new).await.has_moved);
        assert_eq!(try_payment(&new, "taxi", &member).await, "inherited_id");
    }
}

#[tokio::test(start_paused = true)]
async fn successor_that_has_money_gets_its_ids_although_another_move_excludes_it() {
    for kind in KINDS {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(kind, 100).await;
        let (request, member) = (
            old.issue_request(RequestKind::Standing).await,
            world.create_payee(HOME_SHARD),
        );
        assert_eq!(try_payment(&old, "rent", &member).await, "settled");
        let derived = derive_successor(&old, REMOTE_SHARD).await.unwrap();
        interrupt_move(&old, &derived).await;
        let employer = world.create_funded_wallet_of(kind, 100).await;
        assert_eq!(try_payment(&employer, "wage", &request).await, "settled");
        move_wallet(&restore_device(&old).await, kind).await;
        let refusal = old
            .moves()
            .continue_move(&derived, &PaymentOptions::default())
            .await;
        assert_eq!(refusal.unwrap_err().code(), "wallet_moved");
        let copy = restore_device(&derived).await;
        assert_eq!(try_payment(&copy, "rent", &member).await, "inherited_id");
        assert_eq!(try_payment(&copy, "taxi", &member).await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn move_hands_over_the_id_of_a_payment_that_wins_its_only_note() {
    let world = World::start().await;
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let (copy, new) = (old.copy_database(), world.create_funded_wallet(100).await);
    let (rent, options) = (
        copy.build_payment("rent", HOME_SHARD, 100 - FEE),
        PaymentOptions::default(),
    );
    let proven = copy
        .prove_transaction(&rent, &options)
        .await
        .unwrap()
        .unwrap();
    start_move(&old, &new).await;
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let move_options = PaymentOptions {
        on_event: Some(std::sync::Arc::new(move |event| {
            if matches!(event, shardnote_wallet_core::PaymentEvent::Proving) {
                sender.send(()).ok();
            }
        })),
        ..PaymentOptions::default()
    };
    let pay_during_proof = async {
        receiver.recv().await;
        copy.submit_transaction(proven, &options).await.unwrap();
    };
    let moves = old.moves();
    let (report, ()) = tokio::join!(moves.continue_move(&new, &move_options), pay_during_proof);
    // The old wallet returns only what is left of the fee that the successor has supplied.
    assert_eq!(report.unwrap().moved.0, 1);
    assert_eq!(
        try_payment(&new, "rent", &world.create_payee(HOME_SHARD)).await,
        "inherited_id"
    );
}

/// The move fails, because only a transaction tells the other copies. Its own directory knows of it.
#[tokio::test(start_paused = true)]
async fn wallets_of_a_move_without_a_fee_pay_an_id_once() {
    let world = World::start().await;
    let (old, new) = (world.create_wallet().await, world.create_wallet().await);
    let (request, member) = (
        old.issue_request(RequestKind::Standing).await,
        world.create_payee(HOME_SHARD),
    );
    start_move(&old, &new).await;
    let report = continue_move(&old, &new).await;
    assert!(!report.has_moved && !report.has_incomplete_move && !report.is_supplied_fee_spent);
    (world.pay_request(&new.issue_request(RequestKind::Standing).await, 100)).await;
    world.pay_request(&request, 100).await;
    assert_eq!(try_payment(&old, "rent", &member).await, "wallet_moved");
    let old_copy = restore_device(&old).await;
    assert_eq!(try_payment(&old_copy, "rent", &member).await, "settled");
    assert_eq!(try_payment(&new, "rent", &member).await, "move_incomplete");
    assert!(continue_move(&old, &new).await.moved.0 > 90);
    assert_eq!(try_payment(&new, "rent", &member).await, "inherited_id");
}

/// Only a transaction tells the old wallet's copies of a move, so the successor supplies its fee.
#[tokio::test(start_paused = true)]
async fn other_copy_of_a_move_without_a_fee_pays_no_id_of_the_successor() {
    for kind in KINDS {
        let world = World::start().await;
        let (old, new) = (
            world.create_wallet_of_kind(kind).await,
            world.create_funded_wallet(100).await,
        );
        let request = old.issue_request(RequestKind::Standing).await;
        let member = world.create_payee(HOME_SHARD);
        start_move(&old, &new).await;
        let report = continue_move(&old, &new).await;
        assert_eq!(try_payment(&new, "rent", &member).await, "settled");
        assert_eq!(try_payment(&new, "gift", &request).await, "settled");
        assert_eq!(try_payment(&new, "second gift", &request).await, "settled");
        let result = try_payment(&restore_device(&old).await, "rent", &member).await;
        assert_ne!(result, "settled", "both wallets have paid the id");
        assert_eq!((result.as_str(), report.has_moved), ("wallet_moved", true));
        // The move has cost four fees. Its money is no sale, and the successor is no payer.
        assert_eq!(fetch_balance(&new).await, 100 - 4 * FEE - 3 * (5 + FEE));
        assert_eq!(report.payers.len(), 1);
        old.sync().await.unwrap();
        let statement = old.sales().build_statement(Default::default()).await;
        assert_eq!(statement.unwrap().totals.sale_count, 2);
    }
}

/// A thief takes the fee before the move can spend it.
#[tokio::test(start_paused = true)]
async fn successor_supplies_the_fee_of_a_move_once() {
    let world = World::start().await;
    let old = world.create_wallet_of_kind(WalletKind::Scan).await;
    let (thief, new) = (old.copy_database(), world.create_funded_wallet(100).await);
    start_move(&old, &new).await;
    let (old_process, new_process) = (old.open_again(), new.open_again());
    let wait_until_stored = async {
        while new.list_payments().await.unwrap().len() == 1 {
            tokio::time::sleep(EPOCH / 100).await;
        }
    };
    tokio::select! {
        _ = continue_move(&old_process, &new_process) => panic!("the move was not killed"),
        () = wait_until_stored => {}
    }
    drop((old_process, new_process));
    new.sync().await.unwrap();
    world.wait_for_epochs(3).await;
    assert_eq!(
        thief.pay_member("theft", HOME_SHARD, 1).await,
        PaymentStatus::Settled
    );
    for device in [&new, &restore_device(&new).await] {
        let report = continue_move(&old, device).await;
        assert!(!report.has_moved && report.is_supplied_fee_spent);
    }
    let (copy, member) = (restore_device(&new).await, world.create_payee(HOME_SHARD));
    let mut history = copy.read_history().await;
    history.retain(|line| line.starts_with("outgoing"));
    assert_eq!(history, ["outgoing private 2 settled"]);
    for device in [&new, &copy] {
        assert_eq!(
            try_payment(device, "rent", &member).await,
            "move_incomplete"
        );
    }
}

/// A light device whose notes suffice pays without a sync, so it does not see the forwarded money.
#[tokio::test(start_paused = true)]
async fn funded_device_of_a_light_successor_pays_no_id_during_an_interrupted_move() {
    let world = World::start().await;
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let new = world.create_funded_wallet(100).await;
    let (tablet, member) = (new.copy_database(), world.create_payee(HOME_SHARD));
    assert_eq!(try_payment(&old, "rent", &member).await, "settled");
    interrupt_move(&old, &new).await;
    assert_eq!(
        try_payment(&tablet, "rent", &member).await,
        "move_incomplete"
    );
    continue_move(&old, &new).await;
    tablet.sync().await.unwrap();
    assert_eq!(try_payment(&tablet, "rent", &member).await, "inherited_id");
    assert_eq!(try_payment(&tablet, "taxi", &member).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn successor_names_no_unsent_wage_of_a_paid_address() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let old = world.create_funded_wallet(1000).await;
    // All 20 wages have one address, and the last equals the first.
    let mut wages = build_wages(&world, 20);
    wages[19].amount = wages[0].amount;
    let plan = old
        .plan_payroll("january".parse().ok(), wages.clone(), &options)
        .await
        .unwrap();
    let wait_until_stored = async {
        while old.list_payment_parts(&plan.id).await.unwrap().is_empty() {
            tokio::time::sleep(EPOCH / 100).await;
        }
    };
    tokio::select! {
        _ = old.run_payroll(&plan, &options) => panic!("the run was not killed"),
        () = wait_until_stored => {}
    }
    let id = plan.id.clone();
    drop(plan);
    let new = move_wallet(&old, WalletKind::Light).await;
    let mut paid_amounts = Vec::from_iter(
        old.list_payment_parts(&id)
            .await
            .unwrap()
            .iter()
            .map(|part| part.amount),
    );
    let refusal = new.plan_payroll(Some(id), wages.clone(), &options).await;
    let Err(WalletError::InheritedWages {
        line_numbers,
        equal_line_numbers,
    }) = refusal
    else {
        panic!("the successor accepts the paid wages");
    };
    let mut named_amounts = Vec::from_iter(
        line_numbers
            .iter()
            .map(|&number| wages[number as usize - 1].amount),
    );
    paid_amounts.sort_unstable();
    named_amounts.sort_unstable();
    assert_eq!((named_amounts.len(), &named_amounts), (15, &paid_amounts));
    let equal_paid_count = paid_amounts
        .iter()
        .filter(|&&amount| amount == wages[0].amount)
        .count();
    assert_eq!(equal_line_numbers.len(), usize::from(equal_paid_count == 1));
}

#[tokio::test(start_paused = true)]
async fn successor_refuses_a_payroll_whose_wage_may_be_replaced() {
    for is_amended in [false, true] {
        let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
        let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
        let wages = build_wages(&world, 2);
        let run_payroll = async |device: &Device, wages: &[Wage], options: &PaymentOptions| {
            let plan = device
                .plan_payroll("january".parse().ok(), wages.to_vec(), options)
                .await?;
            device.run_payroll(&plan, options).await
        };
        world.start_refunds(REMOTE_SHARD).await;
        run_payroll(&old, &wages, &options).await.unwrap();
        if is_amended {
            let mut corrected = wages.clone();
            corrected[0].payee = world.create_payee(HOME_SHARD);
            let options = PaymentOptions {
                amends_revision: Some(1),
                ..options.clone()
            };
            run_payroll(&old, &corrected, &options).await.unwrap();
        }
        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        if !is_amended {
            old.pay_member("bonus", REMOTE_SHARD, wages[0].amount).await;
        }
        let new = move_wallet(&old, WalletKind::Scan).await;
        assert_eq!(continue_move(&old, &new).await.unpaid_wages.len(), 1);
        let refusal = run_payroll(&new, &wages, &options).await.unwrap_err();
        assert!(matches!(refusal, WalletError::InheritedId), "{refusal}");
    }
}

/// Release 0.4.0 skips the records of undecided ids, and no later sync reads those blocks again. The test
/// deletes their rows to get the state of such a device.
#[tokio::test(start_paused = true)]
async fn device_that_an_earlier_release_has_synced_refuses_an_id_in_transit() {
    let world = World::start().await;
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    world.cut_off_chains(&[ChainId::Shard(REMOTE_SHARD)]);
    old.submit_and_exit("rent", REMOTE_SHARD, 10).await;
    let device = restore_device(&move_wallet(&old, WalletKind::Scan).await).await;
    let member = world.create_payee(HOME_SHARD);
    assert_eq!(try_payment(&device, "rent", &member).await, "inherited_id");
    let deletion =
        (device.context).write_store(|store| store.sql.run_script("DELETE FROM undecided_ids"));
    deletion.await.unwrap();
    let result = try_payment(&device, "rent", &member).await;
    assert_ne!(result, "settled", "the device has paid the id again");
}

/// The copy has built its payment from a view before the move, as behind a gateway that lags. The second
/// old wallet forwards a note that is worth only the fee of the record.
#[tokio::test(start_paused = true)]
async fn outdated_copy_of_a_scan_successor_pays_no_inherited_id() {
    for (old_balance, has_second_note) in [(100, true), (20 + 3 * FEE, false)] {
        let (world, options) = (World::start().await, PaymentOptions::default());
        let old = (world.create_funded_wallet_of(WalletKind::Scan, old_balance)).await;
        let new = world.create_funded_wallet_of(WalletKind::Scan, 50).await;
        assert_eq!(
            old.pay_member("rent", HOME_SHARD, 20).await,
            PaymentStatus::Settled
        );
        // The record of the ids spends the smallest note, and so leaves that of the payment.
        if has_second_note {
            let income = new.read_default_request().await.unwrap().plan_output(10);
            world.save_transactions([world.build_transaction(HOME_SHARD, vec![income])]);
        }
        let copy = new.copy_database();
        copy.sync().await.unwrap();
        let rent = copy.build_payment("rent", HOME_SHARD, 20);
        let proven = copy.prove_transaction(&rent, &options).await.unwrap();
        start_move(&old, &new).await;
        assert!(continue_move(&old, &new).await.has_moved);
        (copy.submit_transaction(proven.unwrap(), &options).await).unwrap();
        world.wait_for_epochs(3).await;
        copy.sync().await.unwrap();
        assert_eq!(
            copy.read_status("rent").await,
            PaymentStatus::Failed,
            "{old_balance}"
        );
        assert_eq!(
            copy.pay(&rent, &options).await.unwrap_err().code(),
            "inherited_id"
        );
    }
}

/// The proof reserves its note in the successor's own directory, as an open prompt does.
#[tokio::test(start_paused = true)]
async fn prompt_of_a_scan_successor_pays_no_id_that_it_has_inherited_meanwhile() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let new = world.create_funded_wallet_of(WalletKind::Scan, 50).await;
    assert_eq!(
        old.pay_member("rent", HOME_SHARD, 20).await,
        PaymentStatus::Settled
    );
    let (prompt, rent) = (new.open_again(), new.build_payment("rent", HOME_SHARD, 20));
    let proven = prompt.prove_transaction(&rent, &options).await.unwrap();
    start_move(&old, &new).await;
    assert!(continue_move(&old, &new).await.has_moved);
    let submission = prompt.submit_transaction(proven.unwrap(), &options).await;
    assert!(matches!(submission, Err(WalletError::ReservationLost)));
    assert_eq!(
        prompt.pay(&rent, &options).await.unwrap_err().code(),
        "inherited_id"
    );
}

/// Interrupts a move of `old` to a light wallet without a fee for spending its head. Returns another device
/// of that successor, which has found only a later payment, by a wait.
async fn fund_device_during_move(old: &Device) -> Device {
    let new = old.world.create_wallet().await;
    let tablet = new.copy_database();
    interrupt_move(old, &new).await;
    let (entry, invoice) = (tablet.issue_entry(RequestKind::Invoice, None).await).unwrap();
    let wait = tablet.watch_request(entry.id.parse().unwrap(), 20 * EPOCH, |_| {});
    let (result, ()) = tokio::join!(wait, old.world.pay_request(&invoice, 20));
    result.unwrap();
    assert_eq!(tablet.get_balance().await.unwrap().private.0, 20);
    tablet
}

/// Pays `payee` 5 without a chosen id, and returns the status or the error code.
async fn try_default_payment(device: &Device, payee: &PaymentUri) -> String {
    let request = PaymentRequest {
        id: device.select_payment_id(payee).await.unwrap(),
        ..PaymentRequest::new(Operation::Private(vec![payee.plan_output(5)]))
    };
    (device.pay(&request, &PaymentOptions::default()).await).map_or_else(
        |error| error.code().into(),
        |outcome| outcome.status.to_string(),
    )
}

#[tokio::test(start_paused = true)]
async fn device_that_only_a_wait_has_funded_pays_no_id_during_an_interrupted_move() {
    for has_spent_head in [false, true] {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
        let member = world.create_payee(HOME_SHARD);
        assert_eq!(try_payment(&old, "rent", &member).await, "settled");
        let tablet = fund_device_during_move(&old).await;
        if has_spent_head {
            assert_eq!(try_default_payment(&tablet, &member).await, "settled");
        }
        assert_eq!(
            try_payment(&tablet, "rent", &member).await,
            "move_incomplete"
        );
    }
}

/// A sync before each invoice would add one to the first payment of every new member.
///
/// Trigger: A `move` to a light wallet without money is interrupted, and another device of it gets money through a wait.
/// Effect: Until its next sync, that device pays an invoice that the old wallet has paid, unless the payment has `--id`.
/// Severity: Loss.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "both wallets have paid the invoice")]
async fn device_that_only_a_wait_has_funded_pays_no_invoice_during_an_interrupted_move() {
    let world = World::start().await;
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let invoice = PaymentUri {
        kind: RequestKind::Invoice,
        ..world.create_payee(HOME_SHARD)
    };
    assert_eq!(try_default_payment(&old, &invoice).await, "settled");
    let tablet = fund_device_during_move(&old).await;
    let result = try_default_payment(&tablet, &invoice).await;
    assert_ne!(result, "settled", "both wallets have paid the invoice");
    assert_eq!(result, "move_incomplete");
}

/// A thief has moved all the money, so no forwarded note tells the copy of the move. The copy builds its
/// payment between the sweeps and the record of the ids, which spends only the smaller swept note.
#[tokio::test(start_paused = true)]
async fn copy_that_syncs_after_the_sweeps_of_a_move_pays_no_inherited_id() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let new = world.create_funded_wallet_of(WalletKind::Scan, 10).await;
    let income = new.read_default_request().await.unwrap().plan_output(10);
    world.save_transactions([world.build_transaction(HOME_SHARD, vec![income; 9])]);
    assert_eq!(
        old.pay_member("rent", HOME_SHARD, 50).await,
        PaymentStatus::Settled
    );
    move_wallet(&old.copy_database(), WalletKind::Scan).await;
    let copy = restore_device(&new).await;
    let rent = copy.build_payment("rent", HOME_SHARD, 50);
    start_move(&old, &new).await;
    let prove_after_sweeps = async {
        while copy.sweeper().count_notes().await.unwrap() > 2 {
            tokio::time::sleep(EPOCH / 100).await;
            copy.sync().await.unwrap();
        }
        copy.prove_transaction(&rent, &options).await
    };
    let (report, proven) = tokio::join!(continue_move(&old, &new), prove_after_sweeps);
    assert!(report.has_moved);
    if let Ok(proven) = proven {
        (copy.submit_transaction(proven.unwrap(), &options).await).unwrap();
        world.wait_for_epochs(3).await;
    }
    copy.sync().await.unwrap();
    let result = copy.pay(&rent, &options).await;
    assert_eq!(result.map_err(|error| error.code()), Err("inherited_id"));
}

/// A thief has moved all the money, so the successor gets none.
#[tokio::test(start_paused = true)]
async fn scan_successor_ends_a_move_with_its_last_fees() {
    for fee_count in 1..=3 {
        let world = World::start().await;
        let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
        let new = (world.create_funded_wallet_of(WalletKind::Scan, fee_count * FEE)).await;
        move_wallet(&old.copy_database(), WalletKind::Scan).await;
        start_move(&old, &new).await;
        let report = continue_move(&old, &new).await;
        assert!(report.has_moved, "fee_count={fee_count}");
    }
}

/// Neither wallet can write to the ledger, so their other copies see the same as without the command.
///
/// Trigger: A `move` fails because neither wallet has a fee, and both later get money and pay from other directories.
/// Effect: Those copies are independent wallets, so each pays the same id.
/// Severity: Loss.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "both wallets have paid the id")]
async fn other_copies_of_two_empty_wallets_pay_an_id_once_after_a_failed_move() {
    let world = World::start().await;
    let (old, new) = (world.create_wallet().await, world.create_wallet().await);
    start_move(&old, &new).await;
    assert!(!continue_move(&old, &new).await.has_moved);
    let (member, mut results) = (world.create_payee(HOME_SHARD), Vec::new());
    for wallet in [&old, &new] {
        (world.pay_request(&wallet.issue_request(RequestKind::Standing).await, 100)).await;
        results.push(try_payment(&restore_device(wallet).await, "rent", &member).await);
    }
    assert_ne!(results, ["settled"; 2], "both wallets have paid the id");
}
