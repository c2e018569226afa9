//! Submissions under node faults and floods of invalid proofs.

use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_api::SubmitErrorCode::{self, *};
use shardnote_api::{Limits, SubmitOrigin};
use shardnote_proof::testing::{TestKeys, generate_transaction};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::transaction::{Shape, Transaction};

use crate::harness::*;
use crate::mock_node::Behavior::{self, Correct, Dead, Limited, Refusing, Silent};

/// Removes and returns the requests that the nodes of `shard` have answered.
fn take_requests(network: &MockNetwork, shard: ShardId) -> Vec<(SubmitOrigin, Vec<Transaction>)> {
    let nodes = &network.nodes[&ChainId::Shard(shard)];
    nodes
        .iter()
        .flat_map(|node| std::mem::take(&mut *node.submissions.lock().unwrap()))
        .collect()
}

/// Returns `None` for each accepted transaction.
async fn submit(
    gateway: &RunningGateway,
    transactions: &[Transaction],
) -> Vec<Option<SubmitErrorCode>> {
    let results = gateway
        .client
        .submit_transactions(transactions)
        .await
        .unwrap();
    results
        .into_iter()
        .map(|result| result.err().map(|error| error.code))
        .collect()
}

/// Submits one transaction to a new network whose nodes behave as `first_nodes`, then `other_nodes`.
async fn submit_to_faulty_nodes(
    first_nodes: &[Behavior],
    other_nodes: Behavior,
    generate_transaction: impl FnOnce(&mut MockNetwork) -> Transaction,
) -> Vec<Option<SubmitErrorCode>> {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(1500)
    });
    for node_index in 0..10 {
        network.set_behavior(
            SHARD_CHAIN,
            [node_index],
            *first_nodes.get(node_index).unwrap_or(&other_nodes),
        );
    }
    let gateway = network.start_gateway().await;
    submit(&gateway, &[generate_transaction(&mut network)]).await
}

fn convert_to_payout(mut payment: Transaction) -> Transaction {
    let outputs = &mut payment.effects.outputs;
    outputs.resize(Shape::Payout.output_count(), outputs[0].clone());
    payment
}

#[tokio::test]
async fn routes_each_transaction_to_four_nodes_of_its_shard() {
    // No hedge timer fires within an epoch this long.
    let mut network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(100_000)
    });
    let gateway = network.start_gateway().await;
    let mut transactions =
        [SHARD, OTHER_SHARD, SHARD, SHARD].map(|shard| network.generate_payment(shard));
    transactions[2].effects.shard = ShardId(9);
    transactions[3].effects.nullifiers.pop();
    assert_eq!(
        submit(&gateway, &transactions).await,
        [None, None, Some(Invalid), Some(Invalid)]
    );
    for (shard, expected) in [SHARD, OTHER_SHARD].into_iter().zip(transactions) {
        let mut requests = Vec::new();
        wait_until(async || {
            requests.extend(take_requests(&network, shard));
            (requests.len() >= 4).then_some(())
        })
        .await;
        let mut copies: Vec<_> = requests
            .into_iter()
            .map(|(origin, copy)| (origin.is_backup, copy))
            .collect();
        copies.sort_by_key(|(is_backup, _)| *is_backup);
        assert_eq!(
            copies,
            [false, true, true, true].map(|is_backup| (is_backup, vec![expected.clone()]))
        );
    }
}

#[tokio::test]
async fn combines_concurrent_submissions_into_batches() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(100_000)
    });
    let gateway = network
        .start_gateway_with(|config| config.forward_node_count = 1)
        .await;
    let transactions = network.generate_payments(SHARD, 100);
    let results = join_all(transactions.chunks(1).map(|chunk| submit(&gateway, chunk))).await;
    assert_eq!(results, vec![[None]; 100]);
    let requests = take_requests(&network, SHARD);
    assert_eq!(
        requests.iter().map(|(_, batch)| batch.len()).sum::<usize>(),
        100
    );
    assert!(requests.len() < 50, "request_count={}", requests.len());
}

#[tokio::test]
async fn faulty_nodes_can_neither_block_nor_reject_a_transaction() {
    // The first batch goes to nodes 0 and 1, and then to the others in order.
    let rows: [(&[Behavior], Behavior, _); 9] = [
        (&[Dead; 6], Correct, None),
        (&[Silent; 3], Correct, None),
        (&[Refusing(Unavailable); 6], Correct, None),
        (&[Refusing(Invalid); 3], Correct, None),
        (&[Refusing(Invalid), Silent, Dead], Correct, None),
        (&[Refusing(Invalid); 3], Dead, Some(Unavailable)),
        (
            &[Refusing(Invalid); 3],
            Refusing(Overloaded),
            Some(Overloaded),
        ),
        (&[Dead; 3], Refusing(Conflict), Some(Conflict)),
        (&[], Silent, Some(Unavailable)),
    ];
    let checks = rows.map(async |(first_nodes, other_nodes, expected)| {
        let generate_payment = |network: &mut MockNetwork| network.generate_payment(SHARD);
        let results = submit_to_faulty_nodes(first_nodes, other_nodes, generate_payment).await;
        assert_eq!(
            results,
            [expected],
            "first_nodes={first_nodes:?}, other_nodes={other_nodes:?}"
        );
    });
    // Starting a network blocks the only thread, which would make the nodes of another row seem silent.
    for check in checks {
        check.await;
    }
}

/// The nodes that answer may all be faulty, and drop what they accept.
#[tokio::test]
async fn forwards_but_does_not_acknowledge_a_payment_if_three_nodes_answer() {
    for (failed_count, behavior) in [(9, Dead), (9, Refusing(Unavailable)), (7, Dead)] {
        // No hedge timer fires within an epoch this long.
        let mut network = MockNetwork::start_with(1, 1, |parameters| {
            parameters.timing = Timing::from_epoch_ms(100_000)
        });
        network.set_behavior(SHARD_CHAIN, 0..failed_count, behavior);
        let gateway = network.start_gateway().await;
        let transactions = network.generate_payments(SHARD, 1);
        assert_eq!(submit(&gateway, &transactions).await, [Some(Unavailable)]);
        for node in &network.nodes[&SHARD_CHAIN][failed_count..] {
            assert_eq!(node.submissions.lock().unwrap()[0].1, transactions);
        }
    }
}

#[tokio::test]
async fn answers_overloaded_only_after_every_asked_node_has_answered() {
    // The nodes that answer late, those that accept at once, and the late answer. The others refuse.
    let rows = [
        (1, 0, Refusing(Overloaded), Some(Overloaded)),
        (1, 3, Correct, None),
        (1, 3, Refusing(Overloaded), Some(Overloaded)),
        (4, 0, Correct, None),
        (4, 0, Refusing(Overloaded), Some(Overloaded)),
    ];
    for (late_count, accepting_count, last_behavior, expected) in rows {
        // No hedge timer fires within an epoch this long.
        let mut network = MockNetwork::start_with(1, 1, |parameters| {
            parameters.timing = Timing::from_epoch_ms(100_000)
        });
        network.set_chain_behavior(SHARD_CHAIN, Refusing(Overloaded));
        network.set_behavior(SHARD_CHAIN, 0..late_count + accepting_count, Correct);
        network.set_behavior(SHARD_CHAIN, 0..late_count, Silent);
        let gateway = network
            .start_gateway_with(|config| {
                config.forward_node_count = late_count + accepting_count + 4
            })
            .await;
        let transactions = network.generate_payments(SHARD, 1);
        let mut submission = std::pin::pin!(submit(&gateway, &transactions));
        // 4 refusals make any other error final.
        let wait_for_refusals = async {
            let mut refusal_count = 0;
            wait_until(async || {
                refusal_count += take_requests(&network, SHARD).len();
                (refusal_count >= 4).then_some(())
            })
            .await;
            tokio::time::sleep(Duration::from_millis(300)).await;
        };
        tokio::select! {
            results = &mut submission => panic!("results={results:?} arrived before node 0 answered"),
            () = wait_for_refusals => {}
        }
        network.set_behavior(SHARD_CHAIN, 0..late_count, last_behavior);
        assert_eq!(submission.await, [expected]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_queue_refuses_only_its_own_shard() {
    let mut network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(10_000)
    });
    network.set_chain_behavior(SHARD_CHAIN, Silent);
    let gateway = network
        .start_gateway_with(|config| config.limits = Limits::for_bulk_clients())
        .await;
    let batch = vec![network.generate_payment(SHARD); 256];
    // 50 batches exceed the 16 MiB of one shard, and only refusals can come back.
    let flood = futures::future::select_all((0..50).map(|_| Box::pin(submit(&gateway, &batch))));
    let (results, _, _pending) = flood.await;
    assert_eq!(results, [Some(Overloaded); 256]);
    assert_eq!(
        submit(&gateway, &network.generate_payments(OTHER_SHARD, 1)).await,
        [None]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn payroll_that_fills_its_queue_leaves_room_for_payments() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(100_000)
    });
    network.set_chain_behavior(SHARD_CHAIN, Silent);
    let gateway = network
        .start_gateway_with(|config| config.limits = Limits::for_bulk_clients())
        .await;
    let payment = network.generate_payment(SHARD);
    let payouts = vec![convert_to_payout(payment.clone()); 256];
    // 10 batches exceed the 16 MiB of the shard.
    let flood = futures::future::select_all((0..10).map(|_| Box::pin(submit(&gateway, &payouts))));
    let (results, _, _pending) = flood.await;
    assert_eq!(results, [Some(Overloaded); 256]);
    let payments = vec![payment; 256];
    let recover_nodes = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        network.set_chain_behavior(SHARD_CHAIN, Correct);
    };
    let (results, ()) = tokio::join!(submit(&gateway, &payments), recover_nodes);
    assert_eq!(results, [None; 256]);
}

#[tokio::test]
async fn sends_only_accepted_payouts_to_three_backups() {
    // No hedge timer fires within an epoch this long.
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(100_000)
    });
    network.set_chain_behavior(SHARD_CHAIN, Limited(1));
    let gateway = network.start_gateway().await;
    let payments = network.generate_payments(SHARD, 6);
    let payouts: Vec<_> = payments.into_iter().map(convert_to_payout).collect();
    // Each of 4 nodes in turn accepts one, and so all 4 refuse the last two.
    assert_eq!(
        submit(&gateway, &payouts).await,
        [None, None, None, None, Some(Overloaded), Some(Overloaded)]
    );
    for (index, payout) in payouts.iter().enumerate() {
        let backup_nodes = (network.nodes[&SHARD_CHAIN].iter().enumerate()).filter(|(_, node)| {
            let requests = node.submissions.lock().unwrap();
            (requests.iter()).any(|(origin, batch)| origin.is_backup && batch.contains(payout))
        });
        let backup_indexes: Vec<_> = backup_nodes.map(|(node_index, _)| node_index).collect();
        let expected_count = if index < 4 { 3 } else { 0 };
        assert!(
            backup_indexes.len() == expected_count && !backup_indexes.contains(&index),
            "index={index}, backup_indexes={backup_indexes:?}"
        );
    }
}

/// A mock node that accepts is indistinguishable from a faulty one that accepts and drops.
#[tokio::test]
async fn acknowledges_a_payout_only_if_four_nodes_accept_it() {
    // The first batch goes to the nodes in order.
    let rows: [(&[Behavior], Behavior, _); 6] = [
        (&[Correct], Refusing(Overloaded), Some(Overloaded)),
        (&[Correct; 3], Refusing(Overloaded), Some(Overloaded)),
        (&[Correct; 3], Dead, Some(Unavailable)),
        (&[Correct; 4], Refusing(Overloaded), None),
        (&[Correct, Refusing(Invalid), Silent, Dead], Correct, None),
        (
            &[Correct, Limited(0), Limited(0), Limited(0)],
            Correct,
            None,
        ),
    ];
    let checks = rows.map(async |(first_nodes, other_nodes, expected)| {
        let generate_payout =
            |network: &mut MockNetwork| convert_to_payout(network.generate_payment(SHARD));
        assert_eq!(
            submit_to_faulty_nodes(first_nodes, other_nodes, generate_payout).await,
            [expected],
            "first_nodes={first_nodes:?}, other_nodes={other_nodes:?}"
        );
    });
    // Starting a network blocks the only thread, which would make the nodes of another row seem silent.
    for check in checks {
        check.await;
    }
}

#[tokio::test]
async fn does_not_acknowledge_a_payment_that_only_three_nodes_accept() {
    for (accepting_count, expected) in [(1, Some(Overloaded)), (3, Some(Overloaded)), (4, None)] {
        let generate_payment = |network: &mut MockNetwork| network.generate_payment(SHARD);
        let first_nodes = vec![Correct; accepting_count];
        let results =
            submit_to_faulty_nodes(&first_nodes, Refusing(Overloaded), generate_payment).await;
        assert_eq!(results, [expected], "accepting_count={accepting_count}");
    }
}

/// This is why `Overloaded` does not free a transaction's notes.
#[tokio::test]
async fn answers_overloaded_without_the_answer_of_a_slow_node() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(4000)
    });
    network.set_chain_behavior(SHARD_CHAIN, Refusing(Overloaded));
    network.set_behavior(SHARD_CHAIN, [0], Silent);
    let gateway = network.start_gateway().await;
    let results = submit(&gateway, &network.generate_payments(SHARD, 1)).await;
    assert_eq!(results, [Some(Overloaded)]);
}

#[tokio::test]
async fn keeps_a_flood_of_invalid_proofs_away_from_the_nodes() {
    let keys = TestKeys::load(env!("CARGO_TARGET_TMPDIR"));
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.circuits = keys.circuits.clone();
        parameters.timing = Timing::from_epoch_ms(10_000);
    });
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let valid = keys.prove(
        generate_transaction(&network.ledger.network, Shape::Pay, rng),
        rng,
    );
    let mut invalid = network.generate_payment(SHARD);
    invalid.authorization = valid.authorization.clone();
    let gateway = network.start_gateway().await;

    network.set_chain_behavior(SHARD_CHAIN, Refusing(Invalid));
    assert_eq!(
        submit(&gateway, &vec![invalid.clone(); 20]).await,
        [Some(Invalid); 20]
    );
    network.set_chain_behavior(SHARD_CHAIN, Correct);
    // The mock nodes would now accept the invalid proof.
    assert_eq!(
        submit(&gateway, &[invalid.clone(), valid.clone()]).await,
        [Some(Invalid), None]
    );

    // A gateway that has not seen the flood learns of it from the first refusal.
    drop(gateway);
    let gateway = network.start_gateway().await;
    network.set_chain_behavior(SHARD_CHAIN, Behavior::BudgetExhausted);
    assert_eq!(
        submit(&gateway, &[invalid.clone(), valid]).await,
        [Some(Invalid), None]
    );
    let requests = take_requests(&network, SHARD);
    assert!(
        !(requests.iter()).any(|(origin, batch)| origin.is_screened && batch.contains(&invalid))
    );
}
