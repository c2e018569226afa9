//! Rules RECORD-8 and HEAD-9: while operators are overloaded or a shard is stalled, a wallet adds little load.

use shardnote_protocol::request::RequestKind::Invoice;
use shardnote_wallet_core::{
    PaymentStatus::{Pending, Settled},
    WaitTarget,
};
use tokio::time::timeout;

use crate::{
    gateway::Fault,
    harness::{EPOCH, REMOTE_SHARD, World, build_options},
};

/// Takes the calls so far, and counts those of `method`.
fn count_calls(world: &World, method: &str) -> usize {
    let calls = world.take_calls();
    calls.iter().filter(|call| call.method == method).count()
}

/// The shortest delays allow 6 attempts in the first 0.9 epochs, and then one in each epoch.
#[tokio::test(start_paused = true)]
async fn refused_wait_backs_off_and_then_shows_its_payment() {
    let method = "StreamRecords";
    check_backoff_of_wait(Fault::Overloaded { method }).await;
}

#[tokio::test(start_paused = true)]
async fn wait_backs_off_while_no_gateway_is_ready() {
    check_backoff_of_wait(Fault::NoSeal).await;
}

async fn check_backoff_of_wait(fault: Fault) {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    let method = "StreamRecords";
    world.set_all_faults(Some(fault));
    let end_overload = async {
        world.save_income(REMOTE_SHARD, &invoice, 50);
        world.wait_for_epochs(20).await;
        world.set_all_faults(None);
        count_calls(&world, method)
    };
    let watch = phone.watch_request(entry.id.parse().unwrap(), 25 * EPOCH, |_| {});
    let (entry, attempt_count) = tokio::join!(watch, end_overload);
    assert!(attempt_count <= 26, "attempt_count={attempt_count}");
    assert_eq!(entry.unwrap().received.0, 50);
    assert_eq!(count_calls(&world, "GetManifest"), 0);
}

/// The shortest delays are 0.5, 1, 2 and then 4 epochs.
#[tokio::test(start_paused = true)]
async fn failed_syncs_of_a_wait_back_off() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    for operator_index in 0..2 {
        world.set_fault(operator_index, Some(Fault::OtherTables));
    }
    world.take_calls();
    let mut failure_count = 0;
    let poll_forever = async {
        loop {
            phone.poll_chain().await.unwrap_err();
            failure_count += 1;
        }
    };
    timeout(100 * EPOCH, poll_forever).await.unwrap_err();
    assert!(failure_count <= 28, "failure_count={failure_count}");
}

#[tokio::test(start_paused = true)]
async fn pending_payment_causes_no_sync_while_its_head_is_unspent() {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let synced_height = phone.read_sync_state().await.unwrap().height;
    world.set_all_faults(Some(Fault::DropSubmissions));
    let request = phone.build_payment("rent", REMOTE_SHARD, 10);
    let mut options = build_options(WaitTarget::Settled);
    options.timeout = Some(100 * EPOCH);
    let end_outage = async {
        world.wait_for_epochs(50).await;
        assert_eq!(phone.read_status("rent").await, Pending);
        world.set_all_faults(None);
    };
    let (outcome, ()) = tokio::join!(phone.pay(&request, &options), end_outage);
    assert_eq!(outcome.unwrap().status, Settled);
    assert_eq!(phone.read_sync_state().await.unwrap().height, synced_height);
}
