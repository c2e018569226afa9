//! Rule WALLET-4: what both kinds of wallet answer after a recovery record has abandoned blocks.

use std::sync::Arc;

use shardnote_api::{ApiError, Transport};
use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::{ChainId, NetworkId},
    keys::WalletKind,
    request::RequestKind::Invoice,
};
use shardnote_wallet_core::{
    PaymentState,
    PaymentStatus::Settled,
    SyncState, WaitTarget, WalletError,
    platform::Connector,
    store::{ShardStatuses, Store},
};

use crate::{
    gateway::{Fault, MemoryGateway},
    harness::*,
};

const KINDS: [WalletKind; 2] = [WalletKind::Scan, WalletKind::Light];

/// A network whose home shard has continued from an earlier block than a payment of 25.
struct Scenario {
    world: Arc<World>,
    /// Has the payment, and more blocks than `world`.
    old_branch: Arc<World>,
    /// Has 100 in the blocks that both branches share.
    unaffected: Device,
    /// The same wallet after it has seen the payment as settled.
    affected: Device,
}

/// Operator 0 serves the old branch.
struct ReplayingConnector {
    honest: Arc<dyn Connector>,
    old_branch: Arc<World>,
}

impl Connector for ReplayingConnector {
    fn create_transport(&self, url: &str, id: &NetworkId) -> Result<Arc<dyn Transport>, ApiError> {
        if url != self.old_branch.network.operators[0].urls[0] {
            return self.honest.create_transport(url, id);
        }
        Ok(Arc::new(MemoryGateway {
            world: Arc::clone(&self.old_branch),
            operator_index: 0,
            received_byte_count: Default::default(),
        }))
    }
}

impl Scenario {
    /// Without `has_record`, the nodes have forgotten the old branch without notice.
    async fn start(kind: WalletKind, has_record: bool) -> Self {
        let world = World::start().await;
        let unaffected = world.create_funded_wallet_of(kind, 100).await;
        let old_branch = world.fork_ledger();
        if has_record {
            let chains = &mut world.lock_ledger().chains;
            let signed = chains.create_record(ChainId::Shard(HOME_SHARD), 1);
            chains.apply_record(&signed.record).unwrap();
        }
        let payer = unaffected.copy_to(&old_branch);
        let payment = payer.build_payment("wage", HOME_SHARD, 25);
        let outcome = payer.pay(&payment, &build_options(WaitTarget::Saved)).await;
        assert_eq!(outcome.unwrap().status, Settled);
        let affected = payer.copy_to(&world);
        for _ in 0..40 {
            old_branch.save_transactions([old_branch.build_transaction(REMOTE_SHARD, Vec::new())]);
        }
        old_branch.set_all_faults(Some(Fault::NoFences));
        world.wait_for_epochs(12).await;
        Self {
            world,
            old_branch,
            unaffected,
            affected,
        }
    }

    /// Opens `device` with the first `gateway_count` gateways, and prefers that of the old branch.
    fn open_with_replaying_gateway(&self, device: &Device, gateway_count: usize) -> Device {
        device.open_with_platform(|platform, _| {
            let operators = &self.world.network.operators[..gateway_count];
            platform.gateway_urls =
                (operators.iter().map(|operator| operator.urls[0].clone())).collect();
            platform.connector = Arc::new(ReplayingConnector {
                honest: Arc::clone(&platform.connector),
                old_branch: Arc::clone(&self.old_branch),
            });
        })
    }
}

fn assert_conflict<T>(result: Result<T, WalletError>) {
    let error = result.err().expect("the call has succeeded");
    assert_eq!(error.code(), "history_conflict", "{error}");
    assert!(error.unfinished_payment().is_none());
}

#[tokio::test(start_paused = true)]
async fn undone_payment_ends_all_answers_in_every_later_process() {
    for (kind, has_record) in KINDS
        .into_iter()
        .flat_map(|kind| [(kind, true), (kind, false)])
    {
        let scenario = Scenario::start(kind, has_record).await;
        let payment = scenario.affected.build_payment("wage", HOME_SHARD, 25);
        let options = build_options(WaitTarget::Settled);
        let [synced, polled, paying] = [(); 3].map(|()| scenario.affected.copy_database());
        assert_conflict(synced.sync().await);
        assert_conflict(polled.poll_chain().await);
        assert_conflict(paying.pay(&payment, &options).await);

        scenario.world.set_all_faults(Some(Fault::Unreachable));
        for wallet in [synced, polled, paying].map(|device| device.open_again()) {
            let stale_state = SyncState {
                height: 0,
                timestamp_ms: 0,
                is_stale: true,
            };
            assert_conflict(wallet.look_up_payment(&payment.id, stale_state).await);
            assert_conflict(wallet.get_balance().await);
            assert_conflict(wallet.list_statement().await);
            assert_conflict(wallet.list_requests().await);
            assert_conflict(wallet.create_history_feed().read_page(0, false).await);
            assert_conflict(wallet.disclose_payment(&payment.id, None).await);
            assert_conflict(wallet.pay(&payment, &options).await);
            assert_conflict(wallet.sync().await);
            let entries = wallet.list_unverified_payments().await.unwrap();
            assert_eq!(entries.last().unwrap().id, "wage");
        }

        scenario.world.set_all_faults(None);
        let restored = scenario.affected.restore_mnemonic(ReadMethod::Query).await;
        restored.sync().await.unwrap();
        assert_eq!(restored.get_balance().await.unwrap().private.0, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn gateway_that_replays_abandoned_blocks_stops_no_wallet() {
    for kind in KINDS {
        let scenario = Scenario::start(kind, true).await;
        let (device, options) = (&scenario.unaffected, build_options(WaitTarget::Saved));
        let payment = device.build_payment("rent", HOME_SHARD, 10);
        // The wallet knows of no record yet, and a payment is its first call.
        let wallet = scenario.open_with_replaying_gateway(device, 5);
        assert_eq!(
            wallet.pay(&payment, &options).await.unwrap().status,
            Settled
        );

        // Now the old branch conflicts with the stored history, and no other gateway is reachable.
        let wallet = scenario.open_with_replaying_gateway(device, 1);
        assert!(wallet.sync().await.unwrap_err().is_gateway_failure());
        let (state, _) = wallet.read_payment(&payment.id).await.unwrap();
        assert_eq!(state, PaymentState::Stored(Settled));

        let wallet = device.open_again();
        assert!(!wallet.sync().await.unwrap().is_stale);
        assert_eq!(wallet.get_balance().await.unwrap().private.0, 90 - FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn conflicting_certificates_without_a_fence_stop_no_wallet() {
    for kind in KINDS {
        let scenario = Scenario::start(kind, false).await;
        let device = &scenario.unaffected;
        assert_eq!(device.pay_member("rent", HOME_SHARD, 10).await, Settled);
        let wallet = scenario.open_with_replaying_gateway(device, 1);
        assert!(wallet.sync().await.unwrap_err().is_gateway_failure());
        let wallet = device.open_again();
        assert!(!wallet.sync().await.unwrap().is_stale);
        assert_eq!(wallet.get_balance().await.unwrap().private.0, 90 - FEE);
    }
}

/// The abandoned root block is higher than the new ones, and the wallet has no abandoned block of its shard.
#[tokio::test(start_paused = true)]
async fn status_of_an_abandoned_root_block_refuses_no_payment() {
    let world = World::start().await;
    let device = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let status = {
        let mut old_branch = world.lock_ledger().chains.clone();
        (0..60).for_each(|_| old_branch.advance_epoch(&[ChainId::Shard(HOME_SHARD)]));
        let mut ledger = world.lock_ledger().copy_chains();
        ledger.chains = old_branch;
        ledger
            .build_status(ledger.get_height(ChainId::Root))
            .unwrap()
    };
    let write = move |store: &Store| store.write_shard_statuses(&ShardStatuses::new(status));
    device.context.write_store(write).await.unwrap();
    world.lock_ledger().apply_root_record();
    world.wait_for_epochs(12).await;
    assert_eq!(device.pay_member("rent", REMOTE_SHARD, 10).await, Settled);
}

/// Every device looks up 32 invoices after the last paid one, and the payments before this one are undone.
///
/// Trigger: A restore or a recovery undoes the payments of over 32 invoices of a light wallet.
/// Effect: The restored wallet misses a payment to a later one of them, until `recover` finds it.
/// Severity: Wrong answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the restored wallet lacks the payment")]
async fn restored_light_wallet_finds_an_invoice_that_follows_undone_sales() {
    let (old_branch, world) = (World::start().await, World::start().await);
    let shop = old_branch.create_wallet().await;
    for _ in 0..40 {
        let invoice = shop.issue_request(Invoice).await;
        old_branch.pay_request(&invoice, 1).await;
    }
    let invoice = shop.issue_request(Invoice).await;
    world.pay_request(&invoice, 5).await;
    let restored = world
        .restore_mnemonic(shop.mnemonic.clone(), ReadMethod::Query)
        .await;
    restored.sync().await.unwrap();
    let balance = restored.get_balance().await.unwrap().private.0;
    assert_eq!(balance, 5, "the restored wallet lacks the payment");
}
