use crate::network::{Network, PRIMARY, SHARD, ZONE, get_shard_peer, run_network};
use futures::future::join;
use shardnote_api::{NodeHandler, SubmitErrorCode::*, SubmitOrigin};
use shardnote_node::testing::list_peers;
use shardnote_protocol::{
    chain::ChainId, field::FieldElement, note::Nullifier, transaction::Transaction,
};

const BACKUP: SubmitOrigin = SubmitOrigin {
    is_backup: true,
    ..PRIMARY
};
const FLOODER: SubmitOrigin = SubmitOrigin {
    operator_index: None,
    ..PRIMARY
};

/// Returns a private payment with new nullifiers and the well-formed proof of `original`.
fn forge_payment(original: &Transaction, index: u64) -> Transaction {
    let mut forged = original.clone();
    (forged.effects.debit, forged.authorization.signature) = (None, None);
    let nullifiers =
        [2 * index + 1, 2 * index + 2].map(|value| Nullifier(FieldElement::from(value)));
    forged.effects.nullifiers = nullifiers.into();
    forged
}

fn build_transfers(network: &Network, nonces: impl Iterator<Item = u64>) -> Vec<Transaction> {
    let anchor = network.anchor();
    (nonces.map(|nonce| network.build_transfer(&anchor, nonce, 5))).collect()
}

/// Rules TX-3 and TX-5.
#[test]
fn invalid_proof_rejects_neither_its_neighbors_nor_the_original() {
    run_network(&[SHARD], async |network| {
        let [first, second] = [0, 1].map(|nonce| network.build_shield(nonce));
        let mut corrupted = second.clone();
        corrupted.authorization.proof = first.authorization.proof;
        let forged = forge_payment(&first, 0);
        let batch = [corrupted.clone(), first.clone(), forged.clone()];
        let results = network.submit_transactions(0, PRIMARY, &batch).await;
        assert_eq!(results, [Err(Invalid), Ok(()), Err(Invalid)]);

        let batch = [corrupted, second.clone()];
        let results = network.submit_transactions(0, PRIMARY, &batch).await;
        assert_eq!(results, [Err(Invalid), Ok(())]);
        network.wait_until_saved(&[first, second]).await;
        assert_eq!(network.count_saved(&forged), 0);
        // Each node verifies each valid transaction once, and one node the two invalid ones.
        assert_eq!(
            network.sum_metric("mempool_verified_transactions_total"),
            22
        );
    });
}

#[test]
fn acknowledges_resubmission_before_and_after_finalization() {
    run_network(&[SHARD], async |network| {
        let transfers = build_transfers(network, 0..1);
        for node_index in [0, 0, 1] {
            let results = network
                .submit_transactions(node_index, PRIMARY, &transfers)
                .await;
            assert_eq!(results, [Ok(())]);
        }
        network.wait_until_saved(&transfers).await;
        network.sleep(100).await;
        assert_eq!(
            network.submit_transactions(2, PRIMARY, &transfers).await,
            [Ok(())]
        );
        network.sleep(1000).await;
        assert_eq!(network.count_saved(&transfers[0]), 1);
        assert_eq!(network.sum_metric("mempool_pooled_transactions"), 0);
    });
}

/// Rules ANCHOR-1, CLEAR-1, CLEAR-2, TX-1 and TX-4.
#[test]
fn classifies_each_refusal() {
    run_network(&[SHARD], async |network| {
        let saved = build_transfers(network, 0..1);
        network.submit_transactions(0, PRIMARY, &saved).await;
        network.wait_until_saved(&saved).await;
        network.sleep(100).await;

        let anchor = network.anchor();
        let build = |nonce, amount| network.build_transfer(&anchor, nonce, amount);
        let modify = |change: fn(&mut Transaction)| {
            let mut transaction = build(1, 5);
            change(&mut transaction);
            transaction
        };
        let rows = [
            (modify(|t| t.effects.anchor_height += 9), Err(UnknownAnchor)),
            (modify(|t| t.effects.anchor = 1u64.into()), Err(Invalid)),
            (modify(|t| t.effects.anchor_height = 0), Err(Invalid)),
            (modify(|t| t.effects.shard.0 = 1), Err(Invalid)),
            (modify(|t| t.effects.credit = None), Err(Invalid)),
            (
                modify(|t| t.effects.debit.as_mut().unwrap().nonce = 2),
                Err(Invalid),
            ),
            (build(0, 6), Err(Conflict)),
            (build(1, 999_999_999_999), Err(Invalid)),
            (build(2, 999_999_999_999), Err(Invalid)),
            (build(5000, 5), Err(Overloaded)),
            (build(3, 5), Ok(())),
            (build(3, 6), Err(Conflict)),
        ];
        for (row_index, (transaction, expected)) in rows.into_iter().enumerate() {
            let results = network
                .submit_transactions(0, PRIMARY, &[transaction])
                .await;
            assert_eq!(results, [expected], "row_index={row_index}");
        }
    });
}

/// Rule CLEAR-1.
#[test]
fn saves_debits_that_arrive_in_reverse_nonce_order() {
    run_network(&[SHARD], async |network| {
        let transfers = build_transfers(network, (0..20).rev());
        for (node_index, transfer) in (0..10).cycle().zip(transfers.chunks(1)) {
            let results = network
                .submit_transactions(node_index, PRIMARY, transfer)
                .await;
            assert_eq!(results, [Ok(())]);
        }
        network.wait_until_saved(&transfers).await;
    });
}

/// Rules CLEAR-1, CLEAR-2 and ANCHOR-2.
#[test]
fn evicts_conflicts_overdrafts_and_expired_transactions() {
    run_network(&[SHARD], async |network| {
        // The anchor of block 0 has aged during the start.
        network.wait_until(3000, |n| n.anchor().height > 0).await;
        let anchor = network.anchor();
        let build =
            |nonce, amount: u64| network.build_transfer(&anchor, nonce, 600_000_000_000 + amount);
        // A node may verify gossip only after the first debit is final, so this one fits either balance.
        let after_gap = network.build_transfer(&anchor, 7, 5);
        let first_batch = [build(0, 1), build(1, 0), after_gap];
        let second_batch = [build(0, 2)];
        let results = join(
            network.submit_transactions(0, PRIMARY, &first_batch),
            network.submit_transactions(5, PRIMARY, &second_batch),
        );
        assert_eq!(results.await, (vec![Ok(()); 3], vec![Ok(())]));
        network.sleep(4000).await;
        let count_saved = |transaction| network.count_saved(transaction);
        assert_eq!(
            count_saved(&first_batch[0]) + count_saved(&second_batch[0]),
            1
        );
        // Only the debit after the gap is left, on each node.
        assert_eq!(network.sum_metric("mempool_pooled_transactions"), 10);

        network.sleep(6000).await;
        assert_eq!(network.sum_metric("mempool_pooled_transactions"), 0);
        let results = network
            .submit_transactions(0, PRIMARY, &first_batch[2..])
            .await;
        assert_eq!(results, [Err(Expired)]);
    });
}

#[test]
fn backup_gossips_only_if_the_primary_does_not() {
    run_network(&[SHARD], async |network| {
        // A leader that has just started can miss its view, and then every node gossips its backlog.
        let has_block = |network: &Network| network.get_header(SHARD).height > 0;
        network.wait_until(3000, has_block).await;
        let transfers = build_transfers(network, 0..10);
        let (both, backup_only) = transfers.split_at(5);
        join(
            network.submit_transactions(0, PRIMARY, both),
            network.submit_transactions(1, BACKUP, both),
        )
        .await;
        network.wait_until_saved(both).await;
        assert_eq!(network.sum_metric("mempool_gossiped_transactions_total"), 5);

        // The gap at nonce 5 keeps the backup from proposing them itself.
        network
            .submit_transactions(1, BACKUP, &backup_only[1..])
            .await;
        network.sleep(200).await;
        assert_eq!(network.sum_metric("mempool_pooled_transactions"), 40);
    });
}

/// Gossips 400 transfers that wait for nonce 0. Returns all 401.
async fn gossip_backlog(network: &Network) -> Vec<Transaction> {
    let transfers = build_transfers(network, 0..401);
    let results = (network.submit_transactions(0, PRIMARY, &transfers[1..])).await;
    assert!(results.iter().all(Result::is_ok));
    network.sleep(200).await;
    transfers
}

#[test]
fn large_block_refers_to_gossiped_transactions() {
    run_network(&[SHARD], async |network| {
        let transfers = gossip_backlog(network).await;
        (network.submit_transactions(0, PRIMARY, &transfers[..1])).await;
        network.wait_until_saved(&transfers[400..]).await;
        assert_eq!(network.sum_metric("expanded_blocks_total"), 9);
        assert_eq!(network.sum_metric("part_requests_total"), 0);
    });
}

/// The block needs the vote of a node that has missed the gossip.
#[test]
fn voter_requests_the_transactions_that_it_lacks() {
    run_network(&[SHARD], async |network| {
        network.cluster.crash_node(get_shard_peer(9)).await;
        let transfers = gossip_backlog(network).await;
        network.cluster.start_node(get_shard_peer(9)).await;
        network.sleep(2000).await;
        (network.cluster.crash_nodes(&[1, 3, 5].map(get_shard_peer))).await;
        (network.submit_transactions(0, PRIMARY, &transfers[..1])).await;
        network.wait_until_saved(&transfers[400..]).await;
        assert_eq!(network.sum_metric("expanded_blocks_total"), 6);
        assert_eq!(network.sum_metric("part_requests_total"), 1);
        assert_eq!(network.sum_metric("block_fetches_total"), 0);
    });
}

#[test]
fn acknowledged_transaction_survives_the_crash_of_its_node() {
    run_network(&[SHARD], async |network| {
        let transfers = build_transfers(network, 0..1);
        assert_eq!(
            network.submit_transactions(0, PRIMARY, &transfers).await,
            [Ok(())]
        );
        network.cluster.crash_node(get_shard_peer(0)).await;
        network.wait_until_saved(&transfers).await;
    });
}

#[test]
fn flood_of_invalid_proofs_is_refused_and_starves_no_other_source() {
    run_network(&[SHARD], async |network| {
        let shield = [network.build_shield(0)];
        let flood: Vec<_> = (0..4000)
            .map(|index| forge_payment(&shield[0], index))
            .collect();
        let (flood_results, results) = join(
            network.submit_transactions(0, FLOODER, &flood),
            network.submit_transactions(0, PRIMARY, &shield),
        )
        .await;
        assert_eq!(results, [Ok(())]);
        let count_results = |code| flood_results.iter().filter(|r| **r == Err(code)).count();
        assert!((50..=80).contains(&count_results(Invalid)));
        assert_eq!(
            count_results(Invalid) + count_results(Overloaded),
            flood.len()
        );
        assert_eq!(
            network.sum_metric("mempool_invalid_transactions_total"),
            count_results(Invalid) as u64
        );
        network.wait_until_saved(&shield).await;

        network.sleep(1000).await;
        let transfers = build_transfers(network, 1..2);
        assert_eq!(
            network.submit_transactions(0, FLOODER, &transfers).await,
            [Ok(())]
        );
    });
}

#[test]
fn invalid_proofs_that_an_operator_forwards_leave_its_screened_budget_whole() {
    run_network(&[SHARD], async |network| {
        let shield = [network.build_shield(0)];
        let flood: Vec<_> = (0..200)
            .map(|index| forge_payment(&shield[0], index))
            .collect();
        // An unauthenticated client gains nothing by claiming that it has screened.
        for (origin, expected) in [(FLOODER, Err(Overloaded)), (PRIMARY, Ok(()))] {
            network.submit_transactions(0, origin, &flood).await;
            assert_eq!(
                network.submit_transactions(0, origin, &shield).await,
                [Err(Overloaded)]
            );
            let screened = SubmitOrigin {
                is_screened: true,
                ..origin
            };
            assert_eq!(
                network.submit_transactions(0, screened, &shield).await,
                [expected]
            );
        }
    });
}

#[test]
fn debits_that_cannot_execute_are_limited_and_block_no_executable_one() {
    run_network(&[SHARD], async |network| {
        let waiting = build_transfers(network, 2..1002);
        let results = network.submit_transactions(0, PRIMARY, &waiting).await;
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 512);
        assert_eq!(results.last(), Some(&Err(Overloaded)));
        let results = network
            .submit_transactions(0, FLOODER, &waiting[999..])
            .await;
        assert_eq!(results, [Ok(())], "each source has its own limit");

        let executable = build_transfers(network, 0..1);
        assert_eq!(
            network.submit_transactions(0, PRIMARY, &executable).await,
            [Ok(())]
        );
        network.wait_until_saved(&executable).await;
    });
}

#[test]
fn every_node_evicts_an_overdraft_when_its_predecessor_is_final() {
    run_network(&[SHARD], async |network| {
        let anchor = network.anchor();
        let transfers = [0, 1].map(|nonce| network.build_transfer(&anchor, nonce, 600_000_000_000));
        assert_eq!(
            network.submit_transactions(0, PRIMARY, &transfers).await,
            [Ok(()); 2]
        );
        network.wait_until_saved(&transfers[..1]).await;
        network.sleep(100).await;
        assert_eq!(network.sum_metric("mempool_pooled_transactions"), 0);
    });
}

#[test]
fn node_that_has_not_caught_up_does_not_answer() {
    run_network(&[SHARD], async |network| {
        network.sleep(1500).await;
        let (peer, transfers) = (get_shard_peer(0), build_transfers(network, 0..1));
        // A process that is stopped keeps its unsynced blocks.
        let image = network.cluster.disks[&peer].copy_data();
        network.cluster.crash_node(peer).await;
        network.cluster.restore_data(peer, image).await;
        network.cluster.set_all_links(peer, None).await;
        network.cluster.start_node(peer).await;
        network.sleep(500).await;
        let results = network.submit_transactions(0, PRIMARY, &transfers).await;
        assert_eq!(results, [Err(Unavailable)]);
        let node = &network.cluster.nodes[&peer];
        assert!(node.chain.head().height() >= 1);
        assert!(node.services.read_segment(1).unwrap_err().is_retryable());
    });
}

/// The client has seen its first transaction expire, and node 0 has not.
#[test]
fn a_node_that_is_behind_reports_no_final_conflict_with_an_expired_transaction() {
    run_network(&[SHARD], async |network| {
        let height = network.anchor().height;
        (network.wait_until(2000, |network| network.anchor().height > height)).await;
        let (peer, old_anchor) = (get_shard_peer(0), network.anchor());
        network.sleep(7000).await;
        network.cluster.set_all_links(peer, None).await;
        let expiring = [network.build_transfer(&old_anchor, 0, 5)];
        let results = network.submit_transactions(0, PRIMARY, &expiring).await;
        assert_eq!(results, [Ok(())]);
        network.sleep(2300).await;
        let results = network.submit_transactions(1, PRIMARY, &expiring).await;
        assert_eq!(results, [Err(Expired)]);

        let anchor = network.get_header(SHARD).anchor_opening().unwrap();
        let replacement = [network.build_transfer(&anchor, 0, 5)];
        let results = network.submit_transactions(0, PRIMARY, &replacement).await;
        assert_eq!(results, [Err(UnknownAnchor)]);
    });
}

/// Rule ANCHOR-3. The other tests with a root start after the first mint.
#[test]
fn payments_across_the_first_mint_are_saved_once_or_expire() {
    run_network(&[SHARD], async |network| {
        let old_anchor = network.anchor();
        for peer in [ZONE, ChainId::Root].into_iter().flat_map(list_peers) {
            network.cluster.start_node(peer).await;
        }
        let mut nonce = 0;
        while network.get_header(SHARD).extension.is_none() {
            let transfer = [network.build_transfer(&old_anchor, nonce, 5)];
            let results = network.submit_transactions(0, PRIMARY, &transfer).await;
            let has_outcome = |network: &Network| {
                network.count_saved(&transfer[0]) > 0
                    || network.get_header(SHARD).extension.is_some()
            };
            network.wait_until(2000, has_outcome).await;
            network.sleep(50).await;
            let saved_count = network.count_saved(&transfer[0]);
            assert!(
                matches!(
                    (results[0], saved_count),
                    (Ok(()), 0 | 1) | (Err(Expired), 0)
                ),
                "{results:?}"
            );
            nonce += saved_count as u64;
        }
        assert!(nonce > 0);
        network.sleep(100).await;
        let [expired, current] =
            [old_anchor, network.anchor()].map(|anchor| network.build_transfer(&anchor, nonce, 5));
        let results = network
            .submit_transactions(0, PRIMARY, &[expired, current.clone()])
            .await;
        assert_eq!(results, [Err(Expired), Ok(())]);
        network.wait_until_saved(&[current]).await;
    });
}
