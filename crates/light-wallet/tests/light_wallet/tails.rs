//! Rule LIGHT-10: a sync finds everything in the tail, at a cost that hardly depends on its length.

use std::sync::Arc;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    request::RequestKind::Invoice,
    tail::{MAX_DOWNLOAD_BATCH_COUNT, MAX_DOWNLOAD_OUTPUT_COUNT},
};
use shardnote_wallet_core::{
    Outcome,
    PaymentStatus::{Saved, Settled},
    WaitTarget,
};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World, build_options},
    observer::{Behavior, Trace, observe_process},
    tills::{issue_invoice, start_shop},
};

const SHORT_BATCH_COUNT: usize = 3;
const LONG_BATCH_COUNT: usize = MAX_DOWNLOAD_BATCH_COUNT as usize + 9;
/// The outputs of a transaction of [`save_home_traffic`].
const OUTPUT_COUNT: usize = 16;

/// Saves `batch_count` batches of `transaction_count` unrelated transactions on the home shard.
fn save_home_traffic(world: &World, batch_count: usize, transaction_count: usize) {
    let outputs = vec![world.create_payee(HOME_SHARD).plan_output(1); 3];
    for _ in 0..batch_count {
        let build_transaction = |_| world.build_transaction(HOME_SHARD, outputs.clone());
        world.save_transactions((0..transaction_count).map(build_transaction));
    }
}

async fn observe_sync(device: &Device, behavior: Behavior) -> Trace {
    observe_process(device, behavior, async |process| {
        process.sync().await.unwrap();
    })
    .await
}

fn count_calls(trace: &Trace, method: &str) -> usize {
    (trace.calls.iter().filter(|call| call.method == method)).count()
}

async fn start_outage(chain: ChainId) -> (Arc<World>, Device) {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    world.cut_off_chains(&[chain]);
    (world, phone)
}

/// The longer tail has 6,400 outputs, whose blocks have 3.4 MB.
async fn verify_sync_bytes(stopped_chain: ChainId) {
    let (world, phone) = start_outage(stopped_chain).await;
    let (request, mut byte_counts) = (phone.read_default_request().await.unwrap(), Vec::new());
    for (batch_count, expected_balance) in [(50, 105), (150, 110)] {
        world.save_income(HOME_SHARD, &request, 5);
        save_home_traffic(&world, batch_count, 2);
        world.wait_for_epochs(2).await;
        let copy = phone.copy_database();
        let calls = observe_sync(&copy, Behavior::Honest).await.calls;
        let sizes = calls.iter().map(|call| call.request_size + call.reply_size);
        byte_counts.push(sizes.sum::<usize>());
        assert_eq!(copy.sync_and_verify().await, expected_balance);
    }
    assert!(
        byte_counts[1] < 400_000 && byte_counts[1] < byte_counts[0] * 2,
        "byte_counts={byte_counts:?}"
    );
    phone.sync().await.unwrap();
    assert_eq!(
        phone.pay_member("all", HOME_SHARD, 110 - FEE).await,
        Settled
    );
}

#[tokio::test(start_paused = true)]
async fn bytes_of_a_sync_are_bounded_while_the_root_is_down() {
    verify_sync_bytes(ChainId::Root).await;
}

#[tokio::test(start_paused = true)]
async fn bytes_of_a_sync_are_bounded_while_the_zone_is_down() {
    verify_sync_bytes(ChainId::Zone(ZoneId(0))).await;
}

#[tokio::test(start_paused = true)]
async fn bytes_of_a_sync_are_bounded_while_the_shard_is_cut_off() {
    verify_sync_bytes(ChainId::Shard(HOME_SHARD)).await;
}

#[tokio::test(start_paused = true)]
async fn calls_show_no_payment_in_a_tail_of_any_size() {
    let busy_transaction_count = MAX_DOWNLOAD_OUTPUT_COUNT / OUTPUT_COUNT / SHORT_BATCH_COUNT;
    // The batches, the transactions of each, and the expected downloads and manifests.
    for (batch_count, transaction_count, expected_counts) in [
        (SHORT_BATCH_COUNT, 1, [1, 2, 0]),
        (SHORT_BATCH_COUNT, busy_transaction_count, [1, 3, 0]),
        (LONG_BATCH_COUNT, 1, [0, 3, 0]),
    ] {
        let world = World::start().await;
        let (paid, unpaid) = (world.create_wallet().await, world.create_wallet().await);
        let invoice = paid.issue_request(Invoice).await;
        unpaid.issue_request(Invoice).await;
        world.cut_off_chains(&[ChainId::Root]);
        for _ in 0..8 {
            world.save_income(HOME_SHARD, &invoice, 5);
        }
        save_home_traffic(&world, batch_count, transaction_count);
        let (paid_trace, unpaid_trace) = tokio::join!(
            biased;
            observe_sync(&paid, Behavior::Honest),
            observe_sync(&unpaid, Behavior::Honest),
        );
        assert_eq!(paid_trace.calls, unpaid_trace.calls);
        let methods = ["GetLocalBatches", "GetManifest", "GetSegment"];
        let counts = methods.map(|method| count_calls(&paid_trace, method));
        assert_eq!(counts, expected_counts);
        assert_eq!(paid.read_history().await.len(), 8);
    }
}

/// Rule HEAD-4. The first payment is minted, so the heads of the tail follow an uncommitted one.
#[tokio::test(start_paused = true)]
async fn other_devices_and_restores_apply_the_transactions_in_a_tail() {
    for batch_count in [SHORT_BATCH_COUNT, LONG_BATCH_COUNT] {
        let world = World::start().await;
        let phone = world.create_funded_wallet(100).await;
        let laptop = phone.copy_database();
        assert_eq!(phone.pay_member("minted", REMOTE_SHARD, 10).await, Settled);
        world.cut_off_chains(&[ChainId::Root]);
        assert_eq!(phone.pay_member("near", HOME_SHARD, 20).await, Settled);
        save_home_traffic(&world, batch_count, 1);
        let (request, options) = (
            phone.build_payment("far", REMOTE_SHARD, 30),
            build_options(WaitTarget::Saved),
        );
        assert_eq!(phone.pay(&request, &options).await.unwrap().status, Saved);

        let balance = 40 - 3 * FEE;
        assert_eq!(laptop.sync_and_verify().await, balance);
        assert_eq!(laptop.read_history().await, phone.read_history().await);
        phone.verify_restore(balance).await;
        assert_eq!(laptop.pay_member("next", HOME_SHARD, 1).await, Settled);

        world.cut_off_chains(&[]);
        world.wait_for_epochs(3).await;
        assert_eq!(
            laptop.sync_and_verify().await,
            phone.sync_and_verify().await
        );
        assert_ne!(laptop.read_status("far").await, Saved);
    }
}

#[tokio::test(start_paused = true)]
async fn mint_during_a_sync_changes_none_of_its_tables() {
    let (world, phone) = start_outage(ChainId::Root).await;
    let request = phone.read_default_request().await.unwrap();
    world.save_income(HOME_SHARD, &request, 5);
    save_home_traffic(&world, LONG_BATCH_COUNT, 1);
    let end_outage = async {
        tokio::time::sleep(EPOCH * 3 / 2).await;
        world.cut_off_chains(&[]);
    };
    let (trace, ()) = tokio::join!(observe_sync(&phone, Behavior::DelayReplies), end_outage);
    assert!(trace.exited_at > 4 * EPOCH);
    assert_eq!(count_calls(&trace, "GetManifest"), 3);
    assert_eq!(phone.read_history().await.len(), 2);
    assert_eq!(phone.sync_and_verify().await, 105);
}

#[tokio::test(start_paused = true)]
async fn no_four_of_five_operators_hide_a_payment_in_a_download() {
    for fault in [Fault::AlteredBatches, Fault::OmittedBatches] {
        let (world, phone) = start_outage(ChainId::Root).await;
        world.save_income(HOME_SHARD, &phone.read_default_request().await.unwrap(), 5);
        world.set_all_faults(Some(fault));
        phone.sync().await.unwrap_err();
        world.set_fault(2, None);
        assert_eq!(phone.sync_and_verify().await, 105, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_wrong_operator_hides_no_payment_in_a_long_tail() {
    let (world, phone) = start_outage(ChainId::Root).await;
    world.save_income(HOME_SHARD, &phone.read_default_request().await.unwrap(), 5);
    save_home_traffic(&world, LONG_BATCH_COUNT, 1);
    for fault in [
        Fault::CorruptAnswers,
        Fault::OtherTables,
        Fault::Unreachable,
    ] {
        for operator_index in 0..5 {
            world.set_all_faults(None);
            world.set_fault(operator_index, Some(fault));
            assert_eq!(phone.copy_database().sync_and_verify().await, 105);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn till_finds_its_sales_in_a_long_tail() {
    let (world, shop, key) = start_shop().await;
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let invoice = issue_invoice(&till, "sale", None).await;
    world.cut_off_chains(&[ChainId::Root]);
    world.save_income(HOME_SHARD, &invoice, 5);
    save_home_traffic(&world, LONG_BATCH_COUNT, 1);
    till.sync().await.unwrap();
    let entry = till.get_request("sale".parse().unwrap()).await.unwrap();
    assert_eq!(entry.outcome, Some(Outcome::Paid));
}
