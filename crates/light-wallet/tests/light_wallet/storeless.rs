//! A storeless wallet makes the calls of a light wallet, with equal sizes and failovers.

use std::sync::Arc;

use shardnote_light_wallet::storeless::{PaymentEnd, StorelessWallet};
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    request::{PaymentUri, RequestKind::Invoice},
    spend_context::{FollowRequest, LeafCounts},
};
use shardnote_wallet_core::PaymentStatus;

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World},
};

const WAIT_EPOCH_COUNT: u32 = 14;
const VALUE: u64 = 50;

#[derive(Clone, Copy, Debug)]
enum Failure {
    None,
    /// Of the operator with this rank in the wallet's order.
    Operator(usize, Fault),
    Chain(ChainId),
}

/// The rank of the operator in the wallet's order, the method and the bytes of each request.
type Transcript = Vec<(usize, &'static str, usize)>;

/// Records the calls of one wallet, in a world of its own.
struct Observer {
    world: Arc<World>,
    /// In the wallet's order.
    operator_indexes: Vec<usize>,
}

impl Observer {
    fn new(phone: &Device) -> Self {
        let (world, gateways) = (&phone.world, phone.context.gateways.list_by_preference());
        let operator_indexes = gateways.iter().filter_map(|gateway| {
            (world.network.operators.iter()).position(|operator| gateway.has_url(&operator.urls[0]))
        });
        world.take_calls();
        Self {
            world: Arc::clone(world),
            operator_indexes: operator_indexes.collect(),
        }
    }

    fn start_failure(&self, failure: Failure) {
        match failure {
            Failure::None => {}
            Failure::Operator(rank, fault) => {
                (self.world).set_fault(self.operator_indexes[rank], Some(fault))
            }
            Failure::Chain(chain) => self.world.cut_off_chains(&[chain]),
        }
    }

    async fn fail_and_pay(&self, failure: Failure, source: ShardId, invoice: &PaymentUri) {
        self.world.wait_for_epochs(4).await;
        self.start_failure(failure);
        self.world.save_traffic(5);
        self.world.save_income(source, invoice, VALUE);
    }

    fn take_transcript(&self) -> Transcript {
        let calls = self.world.take_calls().into_iter();
        Vec::from_iter(calls.map(|call| {
            let rank =
                (self.operator_indexes.iter()).position(|&index| index == call.operator_index);
            (rank.unwrap(), call.method, call.byte_count)
        }))
    }
}

fn open_storeless_wallet(phone: &Device) -> StorelessWallet {
    StorelessWallet::new(phone.context.clone(), &phone.world.network)
}

/// Returns the received value and the calls.
async fn run_payee(is_storeless: bool, failure: Failure, source: ShardId) -> (u64, Transcript) {
    let phone = World::start().await.create_wallet().await;
    let (observer, duration) = (Observer::new(&phone), WAIT_EPOCH_COUNT * EPOCH);
    let received = if is_storeless {
        let wallet = open_storeless_wallet(&phone);
        let invoice = wallet.issue_invoice(LeafCounts::default()).await.unwrap();
        let request = invoice.request.clone();
        let wait = wallet.wait_for_payment(invoice, duration, || {});
        let (result, ()) = tokio::join!(wait, observer.fail_and_pay(failure, source, &request));
        result.unwrap()
    } else {
        let (entry, request) = phone.issue_entry(Invoice, None).await.unwrap();
        let wait = phone.watch_request_between_syncs(entry.id.parse().unwrap(), duration, |_| {});
        let (result, ()) = tokio::join!(wait, observer.fail_and_pay(failure, source, &request));
        result.unwrap().received.0
    };
    (received, observer.take_transcript())
}

async fn run_payer(is_storeless: bool, failure: Failure, destination: ShardId) -> Transcript {
    let phone = World::start().await.create_funded_wallet(100).await;
    let (observer, world) = (Observer::new(&phone), &phone.world);
    observer.start_failure(failure);
    if is_storeless {
        let wallet = open_storeless_wallet(&phone);
        let spend_context = (wallet.fetch_spend_context(LeafCounts::default()).await).unwrap();
        let output = world.create_payee(destination).plan_output(VALUE);
        let request = FollowRequest {
            transaction: world.build_transaction(HOME_SHARD, vec![output]),
            old_counts: spend_context.update.checkpoint.leaf_counts(),
        };
        assert_eq!(wallet.pay(request, destination).await, PaymentEnd::Settled);
    } else {
        let status = phone.pay_member("first", destination, VALUE).await;
        assert_eq!(status, PaymentStatus::Settled);
    }
    observer.take_transcript()
}

#[tokio::test(start_paused = true)]
async fn payee_makes_the_calls_of_a_light_wallet() {
    let faults = [
        Fault::Unreachable,
        Fault::Silent,
        Fault::OtherTables,
        Fault::ExpiredTables,
        Fault::WithholdAnswers,
    ];
    let failures = (faults.into_iter())
        .flat_map(|fault| [0, 1, 4].map(|rank| Failure::Operator(rank, fault)))
        .chain([Failure::None]);
    for (failure, source) in failures.zip([REMOTE_SHARD, HOME_SHARD].into_iter().cycle()) {
        let expected = run_payee(false, failure, source).await;
        assert_eq!(expected.0, VALUE, "{failure:?}");
        assert_eq!(
            run_payee(true, failure, source).await,
            expected,
            "{failure:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn payee_shows_only_same_shard_payments_while_the_root_is_down() {
    let failure = Failure::Chain(ChainId::Root);
    for (source, expected_value) in [(HOME_SHARD, VALUE), (REMOTE_SHARD, 0)] {
        let expected = run_payee(false, failure, source).await;
        assert_eq!(expected.0, expected_value);
        assert_eq!(run_payee(true, failure, source).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn payment_in_two_answers_of_one_update_counts_once() {
    let failure = Failure::Operator(0, Fault::RepeatAnswers);
    for is_storeless in [false, true] {
        let (received, _) = run_payee(is_storeless, failure, REMOTE_SHARD).await;
        assert_eq!(received, VALUE, "is_storeless={is_storeless}");
    }
}

#[tokio::test(start_paused = true)]
async fn payer_makes_the_calls_of_a_light_wallet() {
    for (failure, destination) in [
        (Failure::None, HOME_SHARD),
        (Failure::None, REMOTE_SHARD),
        (Failure::Operator(0, Fault::Unreachable), REMOTE_SHARD),
        (Failure::Operator(0, Fault::Silent), REMOTE_SHARD),
        (Failure::Operator(0, Fault::DropSubmissions), HOME_SHARD),
        (Failure::Chain(ChainId::Root), HOME_SHARD),
    ] {
        let expected = run_payer(false, failure, destination).await;
        assert_eq!(
            run_payer(true, failure, destination).await,
            expected,
            "{failure:?}"
        );
    }
}
