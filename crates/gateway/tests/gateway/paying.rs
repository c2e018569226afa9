//! Spend contexts and followed transactions, as a wallet that does not scan uses them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use shardnote_api::{ApiError, FollowEvent, SpendPrefixesRequest, get_spend_prefix};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::compact::Checkpoint;
use shardnote_protocol::field::FieldElement;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::poseidon::Domain;
use shardnote_protocol::settlement::{AcceptMask, Decision};
use shardnote_protocol::spend_context::{
    CompleteGroups, DecidedBatch, FollowRequest, LeafCounts, SavedTransaction, SpendContext,
    SpendContextRequest,
};
use shardnote_protocol::witness::TreeKind;

use crate::harness::{
    EPOCH_MS, MockNetwork, OTHER_SHARD, RunningGateway, SHARD, SHARD_CHAIN, TIMEOUT, ZONE_CHAIN,
    wait_until,
};

async fn read_progress(
    events: &mut (impl Stream<Item = Result<FollowEvent, ApiError>> + Unpin),
) -> Option<FollowEvent> {
    loop {
        match tokio::time::timeout(TIMEOUT, events.next())
            .await
            .unwrap()?
            .unwrap()
        {
            FollowEvent::Submitted(_) => {}
            event => return Some(event),
        }
    }
}

async fn fetch_context(
    network: &MockNetwork,
    gateway: &RunningGateway,
    old_counts: LeafCounts,
) -> (SpendContextRequest, SpendContext) {
    network.assert_follows_all(gateway).await;
    let request = SpendContextRequest {
        shard: SHARD,
        old_counts,
        read_batch_count: Some(0),
    };
    (
        request,
        gateway.client.get_spend_context(&request).await.unwrap(),
    )
}

fn assert_is_spendable(
    checkpoint: &Checkpoint,
    groups: &CompleteGroups,
    (tree, position, leaf_hash): (TreeKind, u64, FieldElement),
) {
    let frontier = checkpoint.get_frontier(tree);
    let path = frontier
        .compute_path(position, |id| groups.get(&(tree, id)).copied())
        .unwrap();
    assert_eq!(
        path.compute_root(Domain::TreeNode, leaf_hash),
        frontier.compute_root()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followed_payment_stays_spendable_as_the_trees_grow() {
    let mut network = MockNetwork::start();
    let genesis = network.genesis.clone();
    network.run_epochs(3);
    let gateway = network.start_gateway().await;
    let (_, context) = fetch_context(&network, &gateway, LeafCounts::default()).await;
    let old_counts = context.update.checkpoint.leaf_counts();
    let transactions = network.generate_payments(SHARD, 3);
    let request = FollowRequest {
        transaction: transactions[1].clone(),
        old_counts,
    };
    let effects = &request.transaction.effects;
    let mut events = gateway.client.submit_and_follow(&request).await.unwrap();

    network.run_epochs(2);
    let transactions: Vec<_> = transactions.into_iter().map(Arc::new).collect();
    network
        .ledger
        .save_transactions(SHARD, &transactions)
        .unwrap();
    network.publish_blocks();
    let Some(FollowEvent::Saved(saved)) = read_progress(&mut events).await else {
        panic!("expected Saved")
    };
    let (batch, mut groups) = saved.verify(&genesis, effects, old_counts).unwrap();
    assert!(
        saved
            .verify(&genesis, &transactions[0].effects, old_counts)
            .is_err()
    );
    let forgeries: [fn(&mut SavedTransaction); 4] = [
        |saved| drop(saved.batch_paths.pop()),
        |saved| saved.leaf_path.siblings.push([FieldElement::ZERO; 3]),
        |saved| saved.update.local_path.as_mut().unwrap().leaf_hash = FieldElement::ZERO,
        |saved| saved.update.receipt_path = None,
    ];
    for forge in forgeries {
        let mut forged = saved.clone();
        forge(&mut forged);
        assert!(forged.verify(&genesis, effects, old_counts).is_err());
    }

    network.run_epochs(3);
    let Some(FollowEvent::Decided(decided)) = read_progress(&mut events).await else {
        panic!("expected Decided")
    };
    let saved_counts = saved.update.checkpoint.leaf_counts();
    groups.extend(decided.verify(&genesis, &batch, saved_counts).unwrap());
    assert!(decided.accept_mask.accepts(OTHER_SHARD));
    let epoch = decided.seal.header.height;
    assert_eq!(epoch, 6);
    let earlier_seal = network
        .ledger
        .certify_block(&network.ledger.chains[&ChainId::Root].blocks[5]);
    for forged in [
        DecidedBatch {
            previous_header: Some(decided.seal.header.clone()),
            ..*decided.clone()
        },
        DecidedBatch {
            accept_mask: AcceptMask::NONE.with_shard(SHARD),
            ..*decided.clone()
        },
        DecidedBatch {
            seal: Arc::unwrap_or_clone(earlier_seal),
            ..*decided.clone()
        },
    ] {
        assert!(forged.verify(&genesis, &batch, saved_counts).is_err());
    }
    let Some(FollowEvent::Minted(status)) = read_progress(&mut events).await else {
        panic!("expected Minted")
    };
    assert!(
        status
            .shards
            .iter()
            .all(|status| status.minted_epoch >= epoch)
    );
    assert_eq!(read_progress(&mut events).await, None);

    let receipt_leaf = Decision {
        batch,
        accept_mask: decided.accept_mask,
    }
    .leaf();
    let leaves = [
        (
            TreeKind::Local,
            batch.index,
            batch.local_leaf().compute_hash(),
        ),
        (
            TreeKind::Receipt,
            decided.leaf_path.position,
            receipt_leaf.compute_hash(),
        ),
    ];
    let mut checkpoint = decided.update.checkpoint;
    for epoch_count in [0, 1, 7, 30] {
        network.run_epochs(epoch_count);
        let (request, context) = fetch_context(&network, &gateway, checkpoint.leaf_counts()).await;
        groups.extend(context.verify(&genesis, &request).unwrap());
        checkpoint = context.update.checkpoint;
        leaves
            .into_iter()
            .for_each(|leaf| assert_is_spendable(&checkpoint, &groups, leaf));
    }

    let mut events = gateway.client.submit_and_follow(&request).await.unwrap();
    let Some(FollowEvent::Saved(saved)) = read_progress(&mut events).await else {
        panic!("expected Saved again")
    };
    assert_eq!(
        saved.verify(&genesis, effects, old_counts).unwrap().0,
        batch
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stream_ends_for_a_conflicting_or_expired_transaction() {
    let mut network = MockNetwork::start();
    network.run_epochs(1);
    let gateway = network.start_gateway().await;
    let [saved, mut conflicting, expired] = network.generate_payments(SHARD, 3).try_into().unwrap();
    conflicting.effects.nullifiers = saved.effects.nullifiers.clone();
    network
        .ledger
        .save_transactions(SHARD, &[Arc::new(saved)])
        .unwrap();
    for (transaction, delay_ms) in [
        (conflicting, 0),
        (expired, network.genesis.timing.anchor_window_ms),
    ] {
        let request = FollowRequest {
            transaction,
            old_counts: LeafCounts::default(),
        };
        let mut events = gateway.client.submit_and_follow(&request).await.unwrap();
        network.ledger.now_ms += delay_ms;
        network.run_epochs(1);
        assert_eq!(read_progress(&mut events).await, None);
    }
}

/// Rule BLOCK-2. Such an anchor never expires, so a search from it would index every later block.
#[tokio::test(flavor = "multi_thread")]
async fn the_stream_ends_for_an_anchor_whose_date_was_corrected() {
    let mut network = MockNetwork::start();
    network.run_epochs(1);
    let now_ms = network.ledger.now_ms;
    network.ledger.now_ms += 86_400_000;
    network.ledger.advance_epoch(&[]);
    let request = FollowRequest {
        transaction: network.generate_payment(SHARD),
        old_counts: LeafCounts::default(),
    };
    network.ledger.now_ms = now_ms;
    network.ledger.advance_epoch(&[]);
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let mut events = gateway.client.submit_and_follow(&request).await.unwrap();
    assert_eq!(read_progress(&mut events).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_gets_the_start_of_the_tail_while_the_zone_is_down() {
    let mut network = MockNetwork::start();
    network.run_epochs(5);
    for _ in 0..6 {
        network.save_payments(SHARD, 1);
        network.ledger.advance_epoch(&[ZONE_CHAIN]);
    }
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    let (request, context) = fetch_context(&network, &gateway, LeafCounts::default()).await;
    context.verify(&network.genesis, &request).unwrap();
    assert_eq!(context.tail_path.as_ref().unwrap().path.position, 5);
    let forgeries: [fn(&mut SpendContext); 4] = [
        |context| context.tail_path = None,
        |context| context.tail_path = context.update.local_path.clone(),
        |context| context.minted_status = context.newest_status.clone(),
        |context| context.newest_status = None,
    ];
    for forge in forgeries {
        let mut forged = context.clone();
        forge(&mut forged);
        assert!(forged.verify(&network.genesis, &request).is_err());
    }
    let newer_counts = LeafCounts {
        local: 12,
        receipt: 0,
    };
    let (request, context) = fetch_context(&network, &gateway, newer_counts).await;
    assert!(context.verify(&network.genesis, &request).is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_tree_file_is_rebuilt() {
    let mut network = MockNetwork::start();
    network.run_epochs(32);
    let gateway = network.start_gateway().await;
    let old_counts = LeafCounts {
        local: 9,
        receipt: 21,
    };
    let expected = fetch_context(&network, &gateway, old_counts).await;
    let path = network.directory.path().join("data/trees/root.v1");
    // 64 leaves complete 21 groups.
    let intact = wait_until(async || {
        Some(std::fs::read(&path).unwrap()).filter(|bytes| {
            bytes
                .chunks(136)
                .filter(|record| record.iter().any(|&byte| byte != 0))
                .count()
                == 21
        })
    })
    .await;
    let mut damaged = intact.clone();
    damaged.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
    std::fs::write(&path, damaged).unwrap();
    assert_eq!(
        fetch_context(&network, &gateway, old_counts).await,
        expected
    );

    drop(gateway);
    std::fs::remove_file(&path).unwrap();
    let _gateway = network.start_gateway().await;
    wait_until(async || (std::fs::read(&path).ok()? == intact).then_some(())).await;
}

/// No chain makes a block, so no event can end the stream.
#[tokio::test]
async fn the_stream_of_a_pending_payment_ends_after_two_anchor_windows() {
    let mut network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(10)
    });
    let gateway = network.start_gateway().await;
    let request = FollowRequest {
        transaction: network.generate_payments(SHARD, 1).remove(0),
        old_counts: LeafCounts::default(),
    };
    let started_at = Instant::now();
    let mut events = gateway.client.submit_and_follow(&request).await.unwrap();
    assert!(read_progress(&mut events).await.is_none());
    assert!(started_at.elapsed() >= Duration::from_millis(2400));
}

/// Rule HEAD-10.
#[tokio::test(flavor = "multi_thread")]
async fn lists_the_spend_prefixes_of_recent_blocks() {
    let mut network = MockNetwork::start();
    network.run_epochs(1);
    network.ledger.now_ms += 2 * network.genesis.timing.anchor_window_ms + EPOCH_MS;
    let first_height = network.get_height(SHARD_CHAIN) + 1;
    network.ledger.advance_epoch(&[]);
    network.run_epochs(3);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let end = network.get_height(SHARD_CHAIN) + 1;
    let list_prefixes = async |shard, heights| {
        let request = SpendPrefixesRequest { shard, heights };
        gateway.client.get_spend_prefixes(&request).await
    };
    for (heights, prefix_count) in [(first_height..end, 9), (end - 2..end - 1, 3), (end..end, 0)] {
        let blocks = &network.ledger.chains[&SHARD_CHAIN].blocks;
        let expected = Vec::from_iter(
            (heights.clone())
                .flat_map(|height| blocks[height as usize].body.transactions())
                .map(|transaction| get_spend_prefix(transaction.effects.nullifiers[0])),
        );
        assert_eq!(expected.len(), prefix_count);
        assert_eq!(list_prefixes(SHARD, heights).await, Ok(Some(expected)));
    }
    assert_eq!(list_prefixes(SHARD, 1..end).await, Ok(None));
    for (shard, heights) in [(SHARD, 0..end), (SHARD, 1..u64::MAX), (ShardId(9), 1..2)] {
        assert!(list_prefixes(shard, heights).await.is_err());
    }
}
