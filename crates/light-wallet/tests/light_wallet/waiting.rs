//! Waits with a standing query: rules TICK-4 and TICK-5.

use std::time::Duration;

use futures::{FutureExt, StreamExt};
use shardnote_pir::{
    Geometry,
    testing::{SyntheticBatch, SyntheticLedger},
};
use shardnote_protocol::{
    amount::Amount,
    chain::ChainId,
    request::{PaymentUri, RequestKind::Invoice},
};
use shardnote_wallet_core::{
    AttestationStatus, Outcome,
    RequestStatus::{self, *},
    RequestTerms,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World},
    ledger::OPERATOR_COUNT,
};

/// Waits 30 epochs for a new invoice of 5 while `pay` runs. Returns each new status, and the time from
/// the end of `pay` until the first one.
async fn wait_for_invoice(
    phone: &Device,
    pay: impl AsyncFnOnce(&PaymentUri),
) -> (Vec<RequestStatus>, Duration) {
    let terms = RequestTerms {
        id: shardnote_wallet_core::generate_payment_id(),
        kind: Invoice,
        amount: Some(Amount(5)),
        memo: None,
        lifetime: None,
    };
    let entry = phone.create_request(terms.clone()).await.unwrap();
    let invoice = PaymentUri::parse_payee(&entry.uri, phone.genesis().id()).unwrap();
    let (mut statuses, mut shown_at) = (Vec::new(), None);
    let wait = phone.wait_for_request(terms.id, 30 * EPOCH, |entry| {
        assert_eq!(entry.outcome == Some(Outcome::Paid), entry.received.0 >= 5);
        assert!(entry.received.0 + entry.attested.0 <= 5);
        if entry.status != *statuses.last().unwrap_or(&Open) {
            statuses.push(entry.status);
            shown_at.get_or_insert_with(Instant::now);
        }
    });
    let (result, paid_at) = tokio::join!(wait, pay(&invoice).map(|()| Instant::now()));
    result.unwrap();
    (
        statuses,
        shown_at.map_or(Duration::MAX, |time| time - paid_at),
    )
}

/// Runs `action` while `phone` polls as `watch` does.
async fn watch_during<T>(phone: &Device, action: impl Future<Output = T>) -> T {
    let poll = async {
        loop {
            phone.poll_chain().await.unwrap();
        }
    };
    tokio::select! {
        value = poll => value,
        value = action => value,
    }
}

#[tokio::test(start_paused = true)]
async fn invoice_is_attested_at_once_and_paid_by_one_check() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.take_calls();
    let (statuses, _) = wait_for_invoice(&phone, async |invoice| {
        world.pay_request(invoice, 5).await;
        assert_eq!(phone.list_requests().await.unwrap()[0].status, Attested);
        assert_eq!(phone.get_balance().await.unwrap().private.0, 0);
        assert!(phone.read_history().await.is_empty());
        world.save_traffic(8);
    })
    .await;
    assert_eq!(statuses, [Attested, Paid]);
    assert_eq!(
        Vec::from_iter(world.take_calls().iter().map(|call| call.method)),
        [
            "GetSpendContext",
            "StandingQuery",
            "GetSpendContext",
            "GetManifest",
            "Query",
            "Query"
        ]
    );
}

#[tokio::test(start_paused = true)]
async fn payee_sees_payment_within_5_epochs_while_any_operator_fails() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    for operator_index in 0..OPERATOR_COUNT {
        for (fault, delay) in [
            (Fault::Silent, 0),
            (Fault::Silent, 3),
            (Fault::Unreachable, 3),
            (Fault::OtherTables, 3),
        ] {
            let (statuses, latency) = wait_for_invoice(&phone.open_again(), async |invoice| {
                world.wait_for_epochs(delay).await;
                world.set_fault(operator_index, Some(fault));
                world.save_income(REMOTE_SHARD, invoice, 5);
            })
            .await;
            assert_eq!(statuses, [Attested, Paid], "{fault:?}");
            assert!(latency < 5 * EPOCH, "{fault:?} {latency:?}");
            world.set_fault(operator_index, None);
        }
    }
}

/// The fault starts at each phase of the 5 epochs for which `watch` keeps a query.
#[tokio::test(start_paused = true)]
async fn watch_sees_payment_within_5_epochs_while_any_operator_is_silent() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    for (operator_index, delay) in
        (0..OPERATOR_COUNT).flat_map(|index| (2..8).map(move |delay| (index, delay)))
    {
        let process = phone.open_again();
        let (entry, invoice) = process.issue_entry(Invoice, None).await.unwrap();
        let status = watch_during(&process, async {
            world.wait_for_epochs(delay).await;
            world.set_fault(operator_index, Some(Fault::Silent));
            world.save_income(REMOTE_SHARD, &invoice, 5);
            world.wait_for_epochs(5).await;
            process
                .get_request(entry.id.parse().unwrap())
                .await
                .unwrap()
                .status
        });
        assert!(
            matches!(status.await, Attested | Paid),
            "operator_index={operator_index} delay={delay}"
        );
        world.set_fault(operator_index, None);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_records_delay_the_display_only_until_the_check() {
    let world = World::start().await;
    let (phone, mut delayed_count) = (world.create_wallet().await, 0);
    for operator_index in 0..OPERATOR_COUNT {
        world.set_fault(operator_index, Some(Fault::CorruptAnswers));
        let (statuses, _) = wait_for_invoice(&phone.open_again(), async |invoice| {
            world.pay_request(invoice, 5).await
        })
        .await;
        assert_eq!(statuses.last(), Some(&Paid));
        delayed_count += usize::from(statuses == [Paid]);
        world.set_fault(operator_index, None);
    }
    assert_eq!(delayed_count, 4);
}

#[tokio::test(start_paused = true)]
async fn payer_cannot_make_a_worthless_output_attested() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let other_invoice = phone.issue_request(Invoice).await;
    for case in [
        "too little",
        "other shard",
        "other request",
        "other member",
        "refunded",
    ] {
        if case == "refunded" {
            world.start_refunds(HOME_SHARD).await;
        }
        let (statuses, _) = wait_for_invoice(&phone, async |invoice| {
            let mut output = world.plan_income(0, invoice, 5, world.day());
            match case {
                "too little" => output.value = 4,
                "other shard" => output.address.shard = REMOTE_SHARD,
                "other request" => output.address = other_invoice.address.clone(),
                "other member" => output.address = world.create_payee(HOME_SHARD).address.clone(),
                _ => {}
            }
            world.save_transactions([world.build_transaction(REMOTE_SHARD, vec![output])]);
        })
        .await;
        assert_eq!(
            statuses,
            Vec::from_iter((case == "too little").then_some(Underpaid)),
            "{case}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn wait_covers_the_tags_of_both_days_around_midnight() {
    // The last two tags are of a day under which no table lists their block.
    for (start_seconds, delay, days_after_midnight, expected) in [
        (-10, 15, 0, &[Attested, Paid][..]),
        (-10, 15, -1, &[Attested, Paid]),
        (5, 0, -1, &[Attested, Paid]),
        (-10, 0, 0, &[]),
        (115, 10, -1, &[]),
    ] {
        let world = World::start().await;
        let day = (world.day() + 1).strict_add_signed(days_after_midnight);
        world.skip_to_midnight(1, start_seconds);
        let (statuses, _) = wait_for_invoice(&world.create_wallet().await, async |invoice| {
            world.wait_for_epochs(delay).await;
            let output = world.plan_income(0, invoice, 5, day);
            world.save_transactions([world.build_transaction(REMOTE_SHARD, vec![output])]);
        })
        .await;
        assert_eq!(
            statuses, expected,
            "start_seconds={start_seconds} delay={delay}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn wait_finds_same_shard_payment_during_an_outage() {
    for (chain, max_epoch_count) in [(ChainId::Root, 7), (ChainId::Shard(HOME_SHARD), 32)] {
        let world = World::start().await;
        let (statuses, latency) = wait_for_invoice(&world.create_wallet().await, async |invoice| {
            world.cut_off_chains(&[chain]);
            world.save_income(HOME_SHARD, invoice, 5);
        })
        .await;
        assert!(
            statuses == [Paid] && latency < max_epoch_count * EPOCH,
            "{statuses:?} {latency:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn polling_seller_sees_each_new_invoice_attested() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let mut events = phone.subscribe_to_attested();
    let sell = async {
        for index in 0..6 {
            sleep(EPOCH * 67 / 10).await;
            let terms = RequestTerms {
                id: format!("order-{index}").parse().unwrap(),
                kind: Invoice,
                amount: None,
                memo: None,
                lifetime: None,
            };
            let entry = phone.create_request_while_polling(terms).await.unwrap();
            let invoice = PaymentUri::parse_payee(&entry.uri, phone.genesis().id()).unwrap();
            world.save_income(REMOTE_SHARD, &invoice, 5);
            let event = timeout(EPOCH * 3 / 2, events.next())
                .await
                .unwrap()
                .unwrap();
            assert_eq!(event.request_id, Some(entry.id));
        }
    };
    watch_during(&phone, sell).await;
    assert_eq!(phone.sync_and_verify().await, 30);
    assert!(events.next().now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn payment_that_all_operators_forge_fails_and_never_counts() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let mut events = phone.subscribe_to_attested().map(|event| event.status);
    let (statuses, _) = wait_for_invoice(&phone, async |invoice| {
        let unsaved = world.build_transaction(
            REMOTE_SHARD,
            vec![world.plan_income(0, invoice, 5, world.day())],
        );
        let outputs = unsaved
            .effects
            .outputs
            .into_iter()
            .map(|output| output.compact);
        let (mut ledger, mut forgery) = (
            world.lock_ledger(),
            SyntheticLedger::new(phone.genesis(), Geometry::STANDARD),
        );
        let now_ms = ledger.chains.now_ms;
        for epoch in 0..ledger.get_height(ChainId::Root) {
            forgery.seal_batches(1000 * epoch, Vec::new());
        }
        forgery.seal_batches(
            now_ms,
            vec![SyntheticBatch::new(REMOTE_SHARD, now_ms, outputs.collect())],
        );
        ledger.forged_ticks = Some(forgery.operators);
    })
    .await;
    assert_eq!(statuses, [Attested]);
    assert_eq!(phone.sync_and_verify().await, 0);
    assert_eq!(phone.list_requests().await.unwrap()[0].status, Open);
    for expected in [AttestationStatus::Attested, AttestationStatus::Failed] {
        assert_eq!(events.next().now_or_never(), Some(Some(expected)));
    }
}
