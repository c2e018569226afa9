//! Rule HEAD-9: a light wallet checks for a move without a sync, unless another device has paid.

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    keys::WalletKind::Light,
    request::{
        PaymentUri,
        RequestKind::{Invoice, Standing},
    },
};
use shardnote_wallet_core::{PaymentStatus::Settled, RequestEntry};

use crate::{
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World},
    moves::move_to_new_wallet,
};

/// Checks that `device` has not moved, and returns the method and the size of each of its requests.
async fn list_check_calls(device: &Device) -> Vec<(&'static str, usize)> {
    device.world.take_calls();
    device.check_not_moved().await.unwrap();
    let calls = device.world.take_calls();
    Vec::from_iter(calls.iter().map(|call| (call.method, call.byte_count)))
}

async fn get_check_error(device: &Device) -> Option<&'static str> {
    Some(device.check_not_moved().await.err()?.code())
}

async fn run_traffic(world: &World, epoch_count: u32) {
    for _ in 0..epoch_count {
        world.save_traffic(2);
        world.wait_for_epochs(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn check_for_a_move_does_not_grow_with_an_outage() {
    let mut call_counts = Vec::new();
    for outage_epoch_count in [40, 120] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await;
        world.cut_off_chains(&[ChainId::Root]);
        run_traffic(&world, outage_epoch_count).await;
        call_counts.push(list_check_calls(&phone).await.len());
    }
    assert_eq!(call_counts[0], call_counts[1]);
}

/// A sync starts with a fence.
#[tokio::test(start_paused = true)]
async fn check_for_a_move_syncs_only_after_a_payment_of_another_device() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let has_synced = async |device: &Device| {
        let calls = list_check_calls(device).await;
        calls.iter().any(|&(method, _)| method == "GetFence")
    };
    assert_eq!(phone.pay_member("rent", REMOTE_SHARD, 10).await, Settled);
    let tablet = phone.copy_database();
    assert!(!has_synced(&phone).await);
    assert_eq!(tablet.pay_member("tea", HOME_SHARD, 10).await, Settled);
    assert!(has_synced(&phone).await);
    assert!(!has_synced(&phone).await);
}

#[tokio::test(start_paused = true)]
async fn check_for_a_move_is_the_same_in_a_paid_wallet() {
    let world = World::start().await;
    let (paid, unpaid) = (world.create_wallet().await, world.create_wallet().await);
    let request = paid.issue_request(Standing).await;
    unpaid.issue_request(Standing).await;
    run_traffic(&world, 20).await;
    for _ in 0..20 {
        world.pay_request(&request, 5).await;
    }
    world.cut_off_chains(&[ChainId::Root]);
    world.save_income(HOME_SHARD, &request, 5);
    world.wait_for_epochs(1).await;
    let (paid_calls, unpaid_calls) = (
        list_check_calls(&paid).await,
        list_check_calls(&unpaid).await,
    );
    assert_eq!(paid_calls, unpaid_calls);
}

/// 40 days take more than one manifest.
#[tokio::test(start_paused = true)]
async fn check_finds_a_move_of_any_day_since_the_last_sync() {
    for move_day in [0, 39] {
        let world = World::start().await;
        let old = world.create_funded_wallet(100).await;
        let copy = old.copy_database();
        for day in 0..40 {
            if day == move_day {
                move_to_new_wallet(&old, Light).await;
            }
            world.skip_to_midnight(1, 3_600);
            run_traffic(&world, 4).await;
        }
        assert_eq!(get_check_error(&copy).await, Some("wallet_moved"));
    }
}

/// Moves a wallet after `outage_epoch_count` epochs without the root, and checks it on another device.
async fn check_after_move_without_root(outage_epoch_count: u32) -> Option<&'static str> {
    let world = World::start().await;
    let old = world.create_funded_wallet(100).await;
    let copy = old.copy_database();
    world.cut_off_chains(&[ChainId::Root]);
    run_traffic(&world, outage_epoch_count).await;
    move_to_new_wallet(&old, Light).await;
    get_check_error(&copy).await
}

#[tokio::test(start_paused = true)]
async fn check_finds_a_move_in_the_tail() {
    assert_eq!(check_after_move_without_root(3).await, Some("wallet_moved"));
}

#[tokio::test(start_paused = true)]
async fn check_finds_a_move_in_a_long_tail() {
    let error = check_after_move_without_root(40).await;
    assert_eq!(error, Some("wallet_moved"));
}

/// Rule LIGHT-8. The customer has paid the same tag key at another device, so its counter is 1.
#[tokio::test(start_paused = true)]
async fn watch_between_syncs_has_one_slot_and_leaves_later_counters_to_the_sync() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let tablet = phone.copy_database();
    let watch_invoice = async |device: &Device| {
        let (entry, invoice) = device.issue_entry(Invoice, None).await.unwrap();
        let (id, mut request_size) = (entry.id.parse().unwrap(), 0);
        let watch = device.watch_request_between_syncs(id, 40 * EPOCH, |_| {});
        let pay_invoice = async {
            world.take_calls();
            world.wait_for_epochs(2).await;
            request_size = world.take_calls()[0].byte_count;
            world.save_income(REMOTE_SHARD, &invoice, 7);
            world.wait_for_epochs(3).await;
            let entry = device.get_request(entry.id.parse().unwrap()).await;
            entry.unwrap().received.0
        };
        let (entry, early_amount) = tokio::join!(watch, pay_invoice);
        assert!((3_840..2 * 3_840).contains(&request_size), "{request_size}");
        [early_amount, entry.unwrap().received.0]
    };
    assert_eq!(watch_invoice(&phone).await, [7, 7]);
    assert_eq!(watch_invoice(&tablet).await, [0, 7]);
}

/// Issues a new sale as `request` does.
async fn issue_sale(device: &Device) -> (RequestEntry, PaymentUri) {
    device.check_not_moved().await.unwrap();
    device.issue_entry(Invoice, None).await.unwrap()
}

/// Lets the one customer of the world pay `invoice` from `shard`, and returns what its wait shows.
async fn pay_and_watch(
    device: &Device,
    (entry, invoice): (RequestEntry, PaymentUri),
    shard: ShardId,
) -> u64 {
    device.world.save_income(shard, &invoice, 7);
    let watch = device.watch_request(entry.id.parse().unwrap(), 4 * EPOCH, |_| {});
    watch.await.unwrap().received.0
}

/// Rule HEAD-9. Without the root, the earlier payments are in the tail.
#[tokio::test(start_paused = true)]
async fn wait_on_each_copy_shows_a_customer_who_has_paid_all_earlier_copies() {
    for (shard, chains) in [(REMOTE_SHARD, &[][..]), (HOME_SHARD, &[ChainId::Root])] {
        let world = World::start().await;
        let original = world.create_wallet().await;
        world.cut_off_chains(chains);
        for copy_index in 0..6 {
            let copy = original.copy_database();
            world.take_calls();
            let sale = issue_sale(&copy).await;
            let has_synced = (world.take_calls().iter()).any(|call| call.method == "GetFence");
            assert_eq!(
                pay_and_watch(&copy, sale, shard).await,
                7,
                "copy_index={copy_index}"
            );
            assert_eq!(has_synced, copy_index >= 4, "copy_index={copy_index}");
        }
    }
}

/// Rule LIGHT-8. The copies share a tag key, and each wait has slots only for its counters 0 and 1.
#[tokio::test(start_paused = true)]
async fn wait_does_not_call_the_third_of_concurrent_invoices_open() {
    let mut traces = Vec::new();
    for (paid_count, expected) in [
        (0, [Ok(0), Ok(0), Ok(0)]),
        (1, [Ok(7), Ok(0), Ok(0)]),
        (2, [Ok(7), Ok(7), Err("stale")]),
        (3, [Ok(7), Ok(7), Err("stale")]),
    ] {
        let world = World::start().await;
        let original = world.create_wallet().await;
        let copies = [(); 3].map(|()| original.copy_database());
        let mut sales = Vec::new();
        for copy in &copies {
            sales.push(issue_sale(copy).await);
        }
        let mut results = Vec::new();
        for (index, (copy, (entry, invoice))) in copies.iter().zip(&sales).enumerate() {
            if index < paid_count {
                world.save_income(REMOTE_SHARD, invoice, 7);
            }
            world.take_calls();
            let watch = copy.watch_request(entry.id.parse().unwrap(), 4 * EPOCH, |_| {});
            let result = watch.await.map(|entry| entry.received.0);
            results.push(result.map_err(|error| error.code()));
        }
        assert_eq!(results, expected, "paid_count={paid_count}");
        traces.push(Vec::from_iter(
            world.take_calls().iter().map(|call| call.method),
        ));
        copies[2].sync().await.unwrap();
        let entry = copies[2].get_request(sales[2].0.id.parse().unwrap()).await;
        assert_eq!(entry.unwrap().payment_count, usize::from(paid_count == 3));
    }
    assert!(traces.iter().all(|trace| *trace == traces[0]), "{traces:?}");
}

/// Rule HEAD-9. On 7 of 8 days, such an invoice has another series than one without a chosen expiry.
#[tokio::test(start_paused = true)]
async fn each_copy_gives_a_short_invoice_an_unpaid_key() {
    let world = World::start().await;
    let original = world.create_wallet().await;
    for _ in 0..2 {
        world.skip_to_midnight(1, 3_600);
        world.wait_for_epochs(2).await;
        original.sync().await.unwrap();
        for copy_index in 0..3 {
            let copy = original.copy_database();
            copy.check_not_moved().await.unwrap();
            let sale = copy.issue_entry(Invoice, Some(600 * EPOCH)).await.unwrap();
            let amount = pay_and_watch(&copy, sale, REMOTE_SHARD).await;
            assert_eq!(amount, 7, "copy_index={copy_index}");
        }
    }
}
