//! Restores and tags on a ledger whose blocks had wrong dates (rule BLOCK-2).

use std::sync::atomic::Ordering;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::ChainId,
    keys::{Mnemonic, WalletKind, WalletProfile},
    request::{
        PaymentUri,
        RequestKind::{Invoice, Standing},
        TAG_PERIOD_MS,
    },
};
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{
    Operation, Outcome, PaymentOptions, PaymentRequest, RequestStatus, WaitTarget, error::Result,
    setup::KeySource,
};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World, build_options},
};

const DAY_MS: i64 = TAG_PERIOD_MS as i64;

async fn step_all_clocks(world: &World, day_count: i64) {
    let now_ms = world.lock_ledger().chains.now_ms;
    world.lock_ledger().chains.now_ms = now_ms.saturating_add_signed(day_count * DAY_MS);
    world.wait_for_epochs(2).await;
}

async fn set_shard_offset(world: &World, day_count: i64) {
    world.lock_ledger().home_offset_ms = day_count * DAY_MS;
    world.wait_for_epochs(2).await;
}

async fn pay_from_device(payer: &Device, request: &PaymentUri) -> Result<()> {
    let request = PaymentRequest::new(Operation::Private(vec![request.plan_output(5)]));
    let options = build_options(WaitTarget::Settled);
    payer.pay(&request, &options).await.map(drop)
}

async fn find_restore_height(world: &std::sync::Arc<World>, mnemonic: Mnemonic) -> u64 {
    let keys = KeySource::Mnemonic {
        mnemonic,
        shard: None,
    };
    let (wallet, mut height) = (world.prepare_wallet(keys).await, 0);
    let result = wallet.write_to(&MemoryStorage::new().unwrap(), |store| {
        height = store.read_cursor()?.height();
        Ok(())
    });
    assert!(result.unwrap());
    height
}

/// The first day of a mnemonic of 0.2.0 is a date, and ignores the root's downtime.
fn generate_old_mnemonic(world: &World, kind: WalletKind) -> Mnemonic {
    let profile = WalletProfile {
        kind,
        shard: HOME_SHARD,
        first_day: world.day() as u16 - 1,
    };
    Mnemonic::generate_with_profile(profile, &mut rand::rng())
}

#[tokio::test(start_paused = true)]
async fn restore_starts_before_backdated_blocks_of_its_shard() {
    let world = World::start_before_upgrade().await;
    step_all_clocks(&world, 5).await;
    let mnemonic = generate_old_mnemonic(&world, WalletKind::Scan);
    let creation_height = world.home_height();
    set_shard_offset(&world, -4).await;
    world.wait_for_epochs(30).await;
    set_shard_offset(&world, 0).await;
    world.upgrade_ledger().await;
    assert!(find_restore_height(&world, mnemonic).await <= creation_height);
}

#[tokio::test(start_paused = true)]
async fn restore_starts_before_backdated_blocks_of_all_chains() {
    for day_count in [4, 1] {
        let world = World::start().await;
        world.skip_to_midnight(5, 400);
        let keys = KeySource::New {
            kind: WalletKind::Scan,
            shard: HOME_SHARD,
        };
        let mnemonic = world.prepare_wallet(keys).await.mnemonic.unwrap();
        let creation_height = world.home_height();
        let phone = world.create_funded_wallet(100).await;
        world.save_traffic(8);
        world.wait_for_epochs(2).await;
        step_all_clocks(&world, -day_count).await;
        world.save_traffic(8);
        world.wait_for_epochs(40).await;
        step_all_clocks(&world, day_count).await;
        assert!(find_restore_height(&world, mnemonic).await <= creation_height);
        phone.verify_restore(100).await;
    }
}

/// Rule TAG-3. Before version 4, an invoice has only a date.
#[tokio::test(start_paused = true)]
async fn payer_refuses_old_invoice_that_was_issued_under_a_future_date() {
    let world = World::start_before_upgrade().await;
    let (phone, payer) = (
        world.create_wallet().await,
        world.create_funded_wallet(100).await,
    );
    step_all_clocks(&world, 10).await;
    let invoice = phone.issue_request(Invoice).await;
    assert_eq!(invoice.ledger_expiry_ms, None);
    step_all_clocks(&world, -10).await;
    world.wait_for_epochs(4).await;
    world.upgrade_ledger().await;
    let error = pay_from_device(&payer, &invoice).await.unwrap_err();
    assert_eq!(error.code(), "request_dated_ahead");
    world.skip_to_midnight(10, 0);
    world.wait_for_epochs(4).await;
    pay_from_device(&payer, &invoice).await.unwrap();
    phone.verify_restore(5).await;
}

/// A restore reads the tables by day, so it would not look up this index under an earlier day.
#[tokio::test(start_paused = true)]
async fn no_tag_or_invoice_has_the_day_of_a_misdated_shard() {
    let world = World::start().await;
    step_all_clocks(&world, 5).await;
    let (phone, payer) = (
        world.create_funded_wallet(1).await,
        world.create_funded_wallet(100).await,
    );
    for _ in 0..15 {
        phone.issue_request(Standing).await;
    }
    let request = phone.issue_request(Standing).await;
    for day_count in [-2, 3] {
        set_shard_offset(&world, day_count).await;
        let invoice = phone.issue_request(Invoice).await;
        let now_ms = world.lock_ledger().chains.now_ms;
        world.lock_ledger().chains.now_ms = now_ms.strict_add_signed(day_count * DAY_MS);
        world.save_income(HOME_SHARD, &request, 5);
        world.save_income(HOME_SHARD, &invoice, 5);
        world.lock_ledger().chains.now_ms = now_ms;
    }
    set_shard_offset(&world, 0).await;
    pay_from_device(&payer, &request).await.unwrap();
    phone.verify_restore(26).await;
}

#[tokio::test(start_paused = true)]
async fn misdated_batches_add_no_query() {
    let mut call_counts = Vec::new();
    for day_step in [0, 3] {
        let world = World::start().await;
        let phone = world.create_wallet().await;
        for index in 1..=4 {
            set_shard_offset(&world, index * day_step).await;
            let offset_ms = (index * day_step * DAY_MS) as u64;
            world.lock_ledger().chains.now_ms += offset_ms;
            let outputs = vec![world.create_payee(HOME_SHARD).plan_output(1)];
            world.save_transactions([world.build_transaction(HOME_SHARD, outputs)]);
            world.lock_ledger().chains.now_ms -= offset_ms;
        }
        set_shard_offset(&world, 0).await;
        world.take_calls();
        phone.sync().await.unwrap();
        call_counts.push(world.take_calls().len());
    }
    assert!(
        call_counts[1] <= call_counts[0],
        "misdated batches add queries"
    );
}

#[tokio::test(start_paused = true)]
async fn shard_that_is_stopped_across_midnight_is_not_misdated() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    world.cut_off_chains(&[ChainId::Shard(HOME_SHARD)]);
    let height = world.home_height();
    world.set_all_faults(Some(Fault::Stale { height }));
    world.skip_to_midnight(1, 400);
    world.wait_for_epochs(12).await;
    let requests = [
        phone.issue_request(Invoice).await,
        phone.issue_request(Standing).await,
        phone.generate_request().await.unwrap().0,
    ];
    world.cut_off_chains(&[]);
    world.set_all_faults(None);
    world.wait_for_epochs(4).await;
    for request in &requests {
        world.pay_request(request, 5).await;
    }
    phone.verify_restore(15).await;
}

/// Rule REQ-2. All chains go back by an hour, and the payer's clock by `payer_step_ms`.
async fn check_unpaid_invoice_after_a_correction(payer_step_ms: i64) {
    const STEP_MS: i64 = DAY_MS / 24;
    let world = World::start().await;
    step_all_clocks(&world, 1).await;
    let (shop, payer) = (
        world.create_wallet().await,
        world.create_funded_wallet(100).await,
    );
    let (_, invoice) = shop.issue_entry(Invoice, Some(EPOCH)).await.unwrap();
    let fetch_outcome = async || {
        shop.sync().await.unwrap();
        shop.list_requests().await.unwrap()[0].outcome
    };
    world.wait_for_epochs(140).await;
    assert_eq!(fetch_outcome().await, Some(Outcome::Unpaid));
    world.lock_ledger().chains.now_ms -= STEP_MS as u64;
    (world.clock_offset_ms).store(STEP_MS - payer_step_ms, Ordering::Relaxed);
    world.wait_for_epochs(4).await;
    let request = PaymentRequest::new(Operation::Private(vec![invoice.plan_output(5)]));
    let result = payer.pay(&request, &PaymentOptions::default()).await;
    assert_eq!(fetch_outcome().await, Some(Outcome::Unpaid));
    assert_eq!(result.unwrap_err().code(), "request_expired");
}

#[tokio::test(start_paused = true)]
async fn unpaid_invoice_is_not_paid_when_all_chains_go_back() {
    check_unpaid_invoice_after_a_correction(0).await;
}

#[tokio::test(start_paused = true)]
async fn unpaid_invoice_is_not_paid_when_the_payers_clock_goes_back_too() {
    check_unpaid_invoice_after_a_correction(DAY_MS / 24).await;
}

/// Rule REQ-2: ledger time stops with the root, and `final_after_ms` follows.
#[tokio::test(start_paused = true)]
async fn stall_of_the_root_delays_the_final_outcome_but_not_the_expiry() {
    let world = World::start().await;
    let (shop, payer) = (
        world.create_wallet().await,
        world.create_funded_wallet(100).await,
    );
    let (entry, invoice) = shop.issue_entry(Invoice, Some(60 * EPOCH)).await.unwrap();
    let fetch_entry = async || {
        shop.sync().await.unwrap();
        shop.list_requests().await.unwrap().remove(0)
    };
    let final_after_ms = entry.final_after_ms.unwrap();
    assert_eq!(final_after_ms, entry.expires_at_ms.unwrap() + 130_000);
    step_all_clocks(&world, 1).await;
    let error = pay_from_device(&payer, &invoice).await.unwrap_err();
    assert_eq!(error.code(), "request_expired");
    let entry = fetch_entry().await;
    assert_eq!(entry.status, RequestStatus::Expired);
    let remaining_ms = entry.final_after_ms.unwrap() - world.lock_ledger().chains.now_ms;
    world
        .wait_for_epochs((remaining_ms / 1000) as u32 - 3)
        .await;
    assert_eq!(fetch_entry().await.outcome, Some(Outcome::Wait));
    world.wait_for_epochs(4).await;
    assert_eq!(fetch_entry().await.outcome, Some(Outcome::Unpaid));
}

#[tokio::test(start_paused = true)]
async fn restore_of_an_earlier_release_starts_before_backdated_blocks_of_the_root() {
    let world = World::start_before_upgrade().await;
    step_all_clocks(&world, 5).await;
    let mnemonic = generate_old_mnemonic(&world, WalletKind::Scan);
    let creation_height = world.home_height();
    let light_mnemonic = generate_old_mnemonic(&world, WalletKind::Light);
    let phone = world
        .restore_mnemonic(light_mnemonic, ReadMethod::Query)
        .await;
    phone.sync().await.unwrap();
    step_all_clocks(&world, -4).await;
    world
        .pay_request(&phone.read_default_request().await.unwrap(), 5)
        .await;
    world.save_traffic(8);
    world.wait_for_epochs(40).await;
    step_all_clocks(&world, 4).await;
    world.upgrade_ledger().await;
    let height = find_restore_height(&world, mnemonic).await;
    assert!(height <= creation_height, "the restore starts too late");
    phone.verify_restore(5).await;
}

/// The first day is a day of ledger time, which the stall has left 10 days behind the date.
#[tokio::test(start_paused = true)]
async fn restore_after_a_stall_starts_at_most_two_days_before_the_wallet() {
    let world = World::start().await;
    step_all_clocks(&world, 10).await;
    let heights = [1, 1, 1].map(|day_count| {
        world.skip_to_midnight(day_count, 400);
        world.home_height()
    });
    let keys = KeySource::New {
        kind: WalletKind::Scan,
        shard: HOME_SHARD,
    };
    let mnemonic = world.prepare_wallet(keys).await.mnemonic.unwrap();
    let phone = world.create_funded_wallet(100).await;
    world.skip_to_midnight(1, 400);
    assert_eq!(find_restore_height(&world, mnemonic).await, heights[0]);
    phone.verify_restore(100).await;
}

/// Rule TAG-4. The remote shard is cut off, so its ledger time is days behind. A restore does not
/// look up the index of its refunded payment under that day.
#[tokio::test(start_paused = true)]
async fn refunded_tag_of_an_old_day_allows_no_further_index() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let issue_last_index = async || {
        let mut requests = Vec::new();
        for _ in 0..16 {
            requests.push(phone.issue_request(Standing).await);
        }
        requests.pop().unwrap()
    };
    let end_day = async || {
        world.skip_to_midnight(1, 400);
        world.save_traffic(8);
        world.wait_for_epochs(2).await;
    };
    world.cut_off_chains(&[ChainId::Shard(REMOTE_SHARD)]);
    end_day().await;
    world.save_income(HOME_SHARD, &phone.read_default_request().await.unwrap(), 1);
    end_day().await;
    phone.sync().await.unwrap();
    world.save_income(REMOTE_SHARD, &issue_last_index().await, 2);
    world.cut_off_chains(&[]);
    world.wait_for_epochs(3).await;
    end_day().await;
    phone.sync().await.unwrap();
    world.pay_request(&issue_last_index().await, 4).await;
    for _ in 0..4 {
        end_day().await;
    }
    assert_eq!(phone.sync_and_verify().await, 5);
    phone.verify_restore(5).await;
}

/// Only the first payment makes the wallet look up the index of the second, which has an earlier date.
async fn check_restore_of_backdated_tag(
    world: std::sync::Arc<World>,
    earlier_table_count: usize,
    day_offset: i64,
) {
    for _ in 0..earlier_table_count {
        world.save_traffic(8);
        world.wait_for_epochs(2).await;
        world.skip_time(5 * TAG_PERIOD_MS);
        world.wait_for_epochs(2).await;
    }
    let phone = world.create_funded_wallet(1).await;
    for _ in 0..15 {
        phone.issue_request(Standing).await;
    }
    let request = phone.issue_request(Standing).await;
    world.save_traffic(8);
    world.wait_for_epochs(2).await;
    step_all_clocks(&world, day_offset).await;
    world.wait_for_epochs(4).await;
    world.save_income(HOME_SHARD, &request, 5);
    for day_count in [-day_offset, 2 + day_offset, 0] {
        world.save_traffic(8);
        world.wait_for_epochs(40).await;
        world.skip_time(day_count as u64 * TAG_PERIOD_MS);
        world.wait_for_epochs(2).await;
    }
    world.upgrade_ledger().await;
    assert_eq!(phone.sync_and_verify().await, 6);
    let restored = phone.restore_mnemonic(ReadMethod::Query).await;
    restored.sync().await.unwrap();
    assert_eq!(
        restored.read_history().await.len(),
        2,
        "the restore misses the payment"
    );
    phone.verify_restore(6).await;
}

#[tokio::test(start_paused = true)]
async fn restore_finds_backdated_tag_of_an_index_that_a_later_day_allows() {
    check_restore_of_backdated_tag(World::start_before_upgrade().await, 1, -2).await;
}

/// Rule HEAD-3: an old correction across midnight puts a head into an earlier table than its input.
#[tokio::test(start_paused = true)]
async fn feed_reports_a_payment_once_whose_head_a_background_sync_finds_first() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let invoice = phone.issue_request(Invoice).await;
    let tablet = phone.copy_database();
    world.skip_to_midnight(1, 20);
    world.pay_request(&invoice, 20).await;
    world.lock_ledger().chains.rewind_time(60_000);
    world.wait_for_epochs(4).await;
    phone.pay_member("rent", HOME_SHARD, 5).await;
    world.save_traffic(8);
    world.wait_for_epochs(2).await;
    world.skip_to_midnight(1, 400);
    world.save_traffic(8);
    world.wait_for_epochs(2).await;
    tablet.sync_closed_days().await.unwrap();
    assert_eq!(tablet.read_history().await, ["outgoing private 5 settled"]);
    assert_eq!(tablet.sync_and_verify().await, 14);
    let entries = tablet.list_requests().await.unwrap();
    assert_eq!(entries[0].outcome, Some(Outcome::Paid));
    assert_eq!(tablet.read_history().await, phone.read_history().await);
}

#[tokio::test(start_paused = true)]
async fn restore_finds_backdated_tag_of_an_index_that_a_later_manifest_allows() {
    check_restore_of_backdated_tag(World::start().await, 2, -1).await;
}

#[tokio::test(start_paused = true)]
async fn sync_finds_payment_of_an_invoice_that_was_issued_under_a_future_date() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    step_all_clocks(&world, 10).await;
    let invoice = phone.issue_request(Invoice).await;
    step_all_clocks(&world, -10).await;
    world.save_income(HOME_SHARD, &invoice, 5);
    assert_eq!(phone.sync_and_verify().await, 5);
}
