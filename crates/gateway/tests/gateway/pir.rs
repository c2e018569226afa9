//! The PIR service at the standard geometry.

use futures::future::try_join_all;
use shardnote_api::ApiError;
use shardnote_pir::{Geometry, LeafRange, OwnTransaction, Retrieval, WatchList};
use shardnote_protocol::{chain::ChainId, tree::Frontier};

use crate::harness::*;

/// Each epoch of the test has this many batches, so one epoch straddles the end of the first page.
const EPOCH_BATCH_COUNT: u64 = 250;

fn run_epoch(network: &mut MockNetwork) {
    for _ in 0..EPOCH_BATCH_COUNT {
        network.save_payments(SHARD, 1);
    }
    network.ledger.advance_epoch(&[]);
    network.publish_blocks();
}

#[tokio::test]
async fn serves_stored_and_open_pages_after_restart() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.shards[0].accounts[0].balance.0 = 1 << 40;
    });
    let epoch_count = Geometry::STANDARD.page_size().div_ceil(EPOCH_BATCH_COUNT);
    (0..epoch_count).for_each(|_| run_epoch(&mut network));
    let mut range = LeafRange {
        start: 0,
        end: epoch_count * EPOCH_BATCH_COUNT,
    };
    let gateway = network.start_gateway().await;
    wait_until(async || gateway.client.get_manifest(range).await.ok()).await;
    drop(gateway);

    run_epoch(&mut network);
    range.end += EPOCH_BATCH_COUNT;
    let gateway = network.start_gateway().await;
    let manifest = wait_until(async || gateway.client.get_manifest(range).await.ok()).await;
    let blocks = network.ledger.chains[&SHARD_CHAIN].blocks.iter();
    let transactions: Vec<_> = blocks.flat_map(|block| block.body.transactions()).collect();
    let outputs = [0, 4095, 4096, transactions.len() - 1]
        .map(|position| &transactions[position].effects.outputs[1].compact);
    let watch_list = WatchList {
        own_transactions: outputs
            .map(|output| OwnTransaction {
                tag: output.recover_lookup_key().unwrap(),
                backlog_start: None,
                commitments: vec![output.commitment],
            })
            .into(),
        ..WatchList::default()
    };
    let frontier = network.ledger.chains[&ChainId::Root].state.frontier();
    let mut retrieval =
        Retrieval::new(manifest, &Frontier::default(), frontier, watch_list).unwrap();
    while let Some(queries) = retrieval.create_queries(&mut rand::rng()) {
        let answers = try_join_all(
            queries
                .iter()
                .map(|query| gateway.client.answer_query(query)),
        );
        retrieval
            .apply_answers(&answers.await.unwrap().try_into().unwrap())
            .unwrap();
    }
    let slices = retrieval.finish().unwrap().slices;
    for output in outputs {
        assert!(slices.iter().any(|slice| slice.outputs.contains(output)));
    }

    range.end += 1;
    let result = gateway.client.get_manifest(range).await;
    assert!(matches!(result, Err(ApiError::NotFound { .. })));
}
