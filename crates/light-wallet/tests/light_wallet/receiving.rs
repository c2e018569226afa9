//! What a wallet finds, and what its queries reveal.

use std::sync::Arc;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    builder::PlannedOutput,
    chain::ChainId,
    encryption::{OutputRole, OutputScanner},
    genesis::Timing,
    header::BlockVersion,
    keys::{Mnemonic, WalletKind, WalletProfile},
    note::Nullifier,
    request::RequestKind::{Invoice, Standing},
    request::TAG_PERIOD_MS,
    testing::TestNetwork,
    till::{TillKey, TillSecret},
};
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{
    Direction, Outcome, PaymentOptions, PaymentStatus::Settled, RequestEntry, RequestStatus,
    RequestTerms, setup::KeySource,
};

use crate::{
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World},
    ledger::list_effects,
};

async fn read_request_status(device: &Device, entry: &RequestEntry) -> RequestStatus {
    device
        .get_request(entry.id.parse().unwrap())
        .await
        .unwrap()
        .status
}

#[tokio::test(start_paused = true)]
async fn one_sync_finds_many_payments_of_one_payer_and_of_many() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (wage_request, shared_request) = (
        phone.issue_request(Standing).await,
        phone.issue_request(Standing).await,
    );
    for _ in 0..40 {
        let outputs = (0..15).map(|_| world.plan_income(0, &wage_request, 1, world.day()));
        world.save_transactions([world.build_transaction(REMOTE_SHARD, outputs.collect())]);
    }
    for payer_index in 0..50 {
        let output = world.plan_income(payer_index, &shared_request, 1000, world.day());
        world.save_transactions([world.build_transaction(REMOTE_SHARD, vec![output])]);
        world.save_traffic(1);
    }
    world.wait_for_epochs(2).await;
    assert_eq!(phone.sync_and_verify().await, 50_600);
}

#[tokio::test(start_paused = true)]
async fn interrupted_restore_of_a_month_shows_no_balance_and_resumes() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (backup, till) = (phone.copy_database(), phone.import_viewing_key().await);
    for _ in 0..35 {
        world.save_traffic(4);
        world
            .pay_request(&till.issue_request(Invoice).await, 10)
            .await;
        world.skip_to_midnight(1, 400);
    }
    assert_eq!(backup.sync_and_verify().await, 350);
    let restored = phone.restore_mnemonic(ReadMethod::Query).await;
    assert!(
        tokio::time::timeout(2 * EPOCH, restored.sync())
            .await
            .is_err()
    );
    assert!((1..35).contains(&restored.list_payments().await.unwrap().len()));
    assert_eq!(
        restored.get_balance().await.unwrap_err().code(),
        "restore_incomplete"
    );
    assert_eq!(
        restored.read_default_request().await.unwrap_err().code(),
        "restore_incomplete"
    );
    assert_eq!(
        restored
            .open_again()
            .pay_member("rent", HOME_SHARD, 340)
            .await,
        Settled
    );
}

/// Rule TAG-5.
#[tokio::test(start_paused = true)]
async fn tag_key_of_one_request_does_not_pay_another() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let (other_entry, other_invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let output = PlannedOutput {
        address: invoice.address,
        ..world.plan_income(0, &other_invoice, 5, world.day())
    };
    world.save_transactions([world.build_transaction(HOME_SHARD, vec![output])]);
    assert_eq!(phone.sync_and_verify().await, 5);
    for entry in [entry, other_entry] {
        assert_eq!(
            read_request_status(&phone, &entry).await,
            RequestStatus::Open
        );
    }
}

#[tokio::test(start_paused = true)]
async fn restore_does_not_repeat_tag_keys_of_recent_unpaid_requests() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(5).await;
    let restored = phone.restore_mnemonic(ReadMethod::Query).await;
    let mut tag_keys = std::collections::BTreeSet::new();
    for kind in [Standing, Invoice].repeat(8) {
        for device in [&phone, &restored] {
            assert!(tag_keys.insert(device.issue_request(kind).await.tag_key));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refunded_payment_is_no_income_and_hides_no_retry() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = phone.read_default_request().await.unwrap();
    world.start_refunds(HOME_SHARD).await;
    world.pay_request(&request, 100).await;
    world.save_traffic(16);
    world.cut_off_chains(&[]);
    world.wait_for_epochs(40).await;
    assert_eq!(phone.sync_and_verify().await, 0);
    world.pay_request(&request, 7).await;
    assert_eq!(phone.sync_and_verify().await, 7);
    phone.verify_restore(7).await;
}

/// Rule LIGHT-7.
#[tokio::test(start_paused = true)]
async fn recovery_shows_untagged_payments_on_every_device() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let (tablet, request) = (phone.copy_database(), phone.issue_request(Standing).await);
    assert_eq!(
        phone.pay_member("rent", HOME_SHARD, 10 - FEE).await,
        Settled
    );
    let head_diversifier = {
        let (ledger, scanner) = (world.lock_ledger(), OutputScanner::new(phone.viewing_key()));
        let saved = ledger
            .get_blocks(ChainId::Shard(HOME_SHARD))
            .iter()
            .flat_map(list_effects);
        let mut outputs = saved.flat_map(|effects| &effects.outputs);
        outputs
            .find_map(|output| scanner.open_as_payee(&output.compact))
            .unwrap()
            .diversifier
    };
    let head_address = phone
        .viewing_key()
        .derive_address(HOME_SHARD, head_diversifier);
    world.save_hidden_output(
        HOME_SHARD,
        PlannedOutput::new(head_address, 1000, OutputRole::Payment),
    );
    for shard in [HOME_SHARD, REMOTE_SHARD].repeat(5) {
        world.save_hidden_output(shard, request.plan_output(20));
        world.wait_for_epochs(4).await;
    }
    let (days, options) = (world.day()..=world.day(), PaymentOptions::default());
    world.skip_to_midnight(2, 400);
    assert_eq!(
        phone
            .recover_notes(world.day()..=world.day(), &options)
            .await
            .unwrap()
            .total
            .0,
        0
    );
    assert_eq!(
        phone
            .recover_notes(days.clone(), &options)
            .await
            .unwrap()
            .total
            .0,
        200
    );
    assert_eq!(
        tablet.recover_notes(days, &options).await.unwrap().total.0,
        0
    );
    assert_eq!(tablet.read_history().await, phone.read_history().await);
    assert!(
        tablet
            .read_history()
            .await
            .contains(&"incoming recovered 140 settled".into())
    );
    phone.verify_restore(290 - 2 * FEE).await;
}

/// Rule LIGHT-8.
#[tokio::test(start_paused = true)]
async fn records_show_payments_without_a_sync() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let synced_height = phone.poll_chain().await.unwrap().height;
    for (shard, cut_off_chains, check_count) in [
        (REMOTE_SHARD, &[][..], 3),
        (HOME_SHARD, &[], 3),
        (HOME_SHARD, &[ChainId::Root], 6),
    ] {
        world.cut_off_chains(cut_off_chains);
        let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
        world.save_traffic(3);
        world.save_income(shard, &invoice, 5);
        for _ in 0..check_count {
            assert_eq!(phone.poll_chain().await.unwrap().height, synced_height);
        }
        assert_eq!(
            read_request_status(&phone, &entry).await,
            RequestStatus::Paid,
            "{cut_off_chains:?}"
        );
    }
    assert_eq!(phone.get_balance().await.unwrap().private.0, 15);
    assert_eq!(phone.pay_member("all", HOME_SHARD, 15 - FEE).await, Settled);
}

/// Rule REQ-2.
#[tokio::test(start_paused = true)]
async fn seller_issues_invoices_beyond_the_gap_and_gets_a_final_outcome() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let result = phone
        .tills()
        .add_till(&"front".parse().unwrap(), &Default::default())
        .await;
    assert_eq!(result.unwrap_err().code(), "light_unsupported");
    for index in 0..40 {
        let terms = RequestTerms {
            id: format!("order-{index}").parse().unwrap(),
            kind: Invoice,
            amount: None,
            memo: None,
            lifetime: Some(EPOCH.into()),
        };
        phone.create_request(terms).await.unwrap();
    }
    for (epoch_count, expected_outcome) in [(10, Outcome::Wait), (140, Outcome::Unpaid)] {
        world.wait_for_epochs(epoch_count).await;
        phone.sync().await.unwrap();
        assert_eq!(
            phone.list_requests().await.unwrap()[0].outcome,
            Some(expected_outcome)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_complete_sync_shows_invoice_as_expired() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, _) = phone.issue_entry(Invoice, Some(5 * EPOCH)).await.unwrap();
    world.skip_to_midnight(1, 400);
    world.wait_for_epochs(200).await;
    phone.issue_request(Invoice).await;
    assert_ne!(
        read_request_status(&phone, &entry).await,
        RequestStatus::Expired
    );
    phone.sync().await.unwrap();
    assert_eq!(
        read_request_status(&phone, &entry).await,
        RequestStatus::Expired
    );
}

/// Rule HEAD-3: the head is found first, and the note that it lists only later.
async fn recover_note_before_its_hit() -> Device {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let tablet = phone.copy_database();
    let request = phone.issue_request(Standing).await;
    let [first, second] = [7, 20].map(|value| world.plan_income(0, &request, value, world.day()));
    world.save_hidden_output(REMOTE_SHARD, second);
    world.wait_for_epochs(2).await;
    let recovery = phone
        .recover_notes(world.day()..=world.day(), &PaymentOptions::default())
        .await;
    assert_eq!(recovery.unwrap().total.0, 20);
    let read_feed = async |cursor| {
        let page = phone.create_history_feed().read_page(cursor, true).await;
        let entries = page.unwrap().into_iter();
        (entries.map(|(cursor, entry)| (cursor, entry.amount.0))).collect::<(Vec<_>, Vec<_>)>()
    };
    let (cursors, amounts) = read_feed(0).await;
    assert_eq!(amounts, [20]);
    tablet.sync().await.unwrap();
    world.hidden_commitments.lock().unwrap().clear();
    world.save_transactions([world.build_transaction(REMOTE_SHARD, vec![first])]);
    world.wait_for_epochs(2).await;
    assert_eq!(phone.sync_and_verify().await, 27 - FEE);
    assert_eq!(read_feed(cursors[0]).await.1, [7]);
    tablet.sync().await.unwrap();
    assert_eq!(tablet.get_balance().await.unwrap().private.0, 27 - FEE);
    assert_eq!(
        tablet.read_history().await,
        [
            "incoming private 20 settled",
            "incoming private 7 settled",
            "internal sweep 19 settled"
        ]
    );
    phone
}

async fn verify_late_hit_is_listed(device: &Device) {
    assert_eq!(device.sync_and_verify().await, 27 - FEE);
    assert_eq!(
        device.read_history().await,
        [
            "incoming private 20 settled",
            "incoming private 7 settled",
            "internal sweep 19 settled"
        ]
    );
}

#[tokio::test(start_paused = true)]
async fn late_hit_of_recovered_note_counts_once() {
    let phone = recover_note_before_its_hit().await;
    verify_late_hit_is_listed(&phone.restore_mnemonic(ReadMethod::Query).await).await;
}

#[tokio::test(start_paused = true)]
async fn recovering_device_lists_late_hit_as_a_payment() {
    verify_late_hit_is_listed(&recover_note_before_its_hit().await).await;
}

/// Rule KEY-3.
#[tokio::test(start_paused = true)]
async fn restore_of_scan_wallet_or_till_starts_before_its_first_day() {
    let world = World::start_network(create_slow_network()).await;
    world.save_traffic(21);
    let (first_day, mut expected_height) = (world.day() + 3, 0);
    while world.day() < first_day {
        expected_height = world.home_height();
        world.lock_ledger().advance_epoch();
    }
    world.save_traffic(30);
    while world.day() == first_day {
        world.lock_ledger().advance_epoch();
    }
    world.wait_for_epochs(3).await;
    let created = world
        .prepare_wallet(KeySource::New {
            kind: WalletKind::Scan,
            shard: HOME_SHARD,
        })
        .await;
    verify_restore_height(
        &world,
        created.mnemonic.unwrap(),
        first_day,
        expected_height,
    )
    .await;
}

/// The first day of an old till key, or of a mnemonic of 0.2.0, is a date. Old blocks take the offset
/// of ledger time, so the restore starts earlier by the root's downtime.
#[tokio::test(start_paused = true)]
async fn restore_after_a_downtime_of_the_root_starts_before_its_first_day() {
    let world = World::start_with_version(create_slow_network(), BlockVersion::V3).await;
    world.save_traffic(21);
    let (expected_day, mut expected_height) = (world.day() + 2, 0);
    while world.day() < expected_day {
        expected_height = world.home_height();
        world.lock_ledger().advance_epoch();
    }
    world.save_traffic(30);
    world.wait_for_epochs(30).await;
    // Rule SEAL-2 counts 2 epochs of this gap between two seals.
    world.skip_time(10 * TAG_PERIOD_MS + TAG_PERIOD_MS / 24);
    world.upgrade_ledger().await;
    let profile = WalletProfile {
        kind: WalletKind::Scan,
        shard: HOME_SHARD,
        first_day: expected_day as u16 + 10,
    };
    let mnemonic = Mnemonic::generate_with_profile(profile, &mut rand::rng());
    verify_restore_height(&world, mnemonic, expected_day + 10, expected_height).await;
}

/// Returns a network whose epoch is an hour.
fn create_slow_network() -> TestNetwork {
    TestNetwork::with_parameters(1, 2, 2, |parameters| {
        parameters.timing = Timing {
            anchor_window_ms: TAG_PERIOD_MS,
            ..Timing::from_epoch_ms(TAG_PERIOD_MS / 24)
        };
    })
}

/// Checks where the restores of `mnemonic` and of a till key with `first_day` start.
async fn verify_restore_height(
    world: &Arc<World>,
    mnemonic: Mnemonic,
    first_day: u64,
    expected_height: u64,
) {
    let shop = world.create_wallet().await;
    let till_key = TillKey {
        shard: HOME_SHARD,
        secret: TillSecret::derive(shop.viewing_key(), 0),
        start_timestamp_ms: first_day * TAG_PERIOD_MS,
        retirement_nullifier: Nullifier(1u64.into()),
        tag_scheme: None,
        addition: None,
    };
    let mnemonic = KeySource::Mnemonic {
        mnemonic,
        shard: None,
    };
    for keys in [mnemonic, KeySource::Till(till_key)] {
        let restored = world.prepare_wallet(keys).await;
        let result = restored.write_to(&MemoryStorage::new().unwrap(), |store| {
            let cursor = store.read_cursor()?;
            assert_eq!(cursor.height(), expected_height);
            // This fails unless both trees match the certified anchor.
            store.write_cursor(&cursor)
        });
        assert!(result.unwrap());
    }
}

/// Rules TAG-2, TAG-6 and LIGHT-7: no lookup passes a gap, and a recovery credits counters below 1,024.
#[tokio::test(start_paused = true)]
async fn recovery_credits_payment_that_skips_a_counter_to_its_request() {
    for (counter, expected_outcome) in [
        (1, Outcome::Paid),
        (1023, Outcome::Paid),
        (1024, Outcome::Wait),
    ] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        let (request, network_id) = (phone.issue_request(Invoice).await, phone.genesis().id());
        let tag_key = request.tag_key.unwrap();
        let output = PlannedOutput {
            tag: Some(tag_key.derive_signing_key(network_id, world.day(), counter)),
            ..request.plan_output(20)
        };
        world.save_hidden_output(REMOTE_SHARD, output);
        world.wait_for_epochs(2).await;
        assert_eq!(phone.sync_and_verify().await, 0);
        let tablet = phone.copy_database();
        for expected_total in [20, 0] {
            let options = PaymentOptions::default();
            let recovery = phone.recover_notes(world.day()..=world.day(), &options);
            assert_eq!(recovery.await.unwrap().total.0, expected_total);
        }
        for device in [&phone, &tablet] {
            device.sync().await.unwrap();
            let outcome = device.list_requests().await.unwrap()[0].outcome;
            assert_eq!(outcome, Some(expected_outcome), "counter={counter}");
        }
        let restored = phone.restore_mnemonic(ReadMethod::Query).await;
        restored.sync().await.unwrap();
        let list_income = async |device: &Device| {
            let mut payments = device.list_payments().await.unwrap();
            payments.retain(|payment| payment.direction == Direction::Incoming);
            payments
        };
        assert_eq!(list_income(&restored).await, list_income(&phone).await);
        if expected_outcome == Outcome::Paid {
            world.hidden_commitments.lock().unwrap().clear();
        }
        assert_eq!(phone.read_history().await.len(), 2);
        assert_eq!(phone.get_balance().await.unwrap().private.0, 20 - FEE);
        phone.verify_restore(20 - FEE).await;
    }
}
