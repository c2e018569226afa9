//! The unminted batches of a shard: the download of a short tail, and the tables of a long one.

use std::fs;
use std::ops::Range;

use shardnote_api::{ApiError, GatewayClient};
use shardnote_pir::{ManifestExchange, Scope, TailScope};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::tail::{
    LocalBatchesRequest, MAX_DOWNLOAD_BATCH_COUNT, MAX_DOWNLOAD_OUTPUT_COUNT,
};

use crate::harness::*;
use crate::operator_network::{DEFAULT_PEERS, OperatorNetwork, ReadError};

/// [`OperatorNetwork::start`] mints this many batches of 3 transactions.
const MINTED_BATCH_COUNT: u64 = 20;

fn request_tail(network: &MockNetwork, first_position: u64) -> ManifestExchange {
    let scope = Scope::Tail(TailScope {
        shard: SHARD,
        height: network.get_height(SHARD_CHAIN),
        first_position,
    });
    let frontier = network.ledger.chains[&SHARD_CHAIN].state.frontier();
    ManifestExchange::new(scope, SHARD, frontier)
}

/// Saves `batch_count` batches of one transaction while the root is down, with empty blocks among them.
fn run_outage(network: &mut MockNetwork, batch_count: u64) {
    for index in 0..batch_count {
        network.save_payments(SHARD, 1);
        if index % 50 == 7 {
            network.ledger.advance_epoch(&[ChainId::Root]);
            network.publish_blocks();
        }
    }
    network.publish_blocks();
}

/// Returns the number of the verified batches at `positions`, or `None` if the gateway offers no download.
pub async fn count_downloaded_batches(
    network: &MockNetwork,
    client: &GatewayClient,
    positions: Range<u64>,
) -> Option<usize> {
    let shard = SHARD;
    let request = LocalBatchesRequest { shard, positions };
    let batches = client.get_local_batches(&request).await.unwrap()?;
    let headers = request.verify_batches(&network.genesis, &batches);
    Some(headers.unwrap().len())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn serves_a_long_tail_after_a_restart_and_after_its_mint() {
    let mut operators = OperatorNetwork::start().await;
    run_outage(&mut operators.network, 200);
    // The new process has no block in memory, and no stored page.
    operators.start_gateways([2]).await;
    for index in 0..4 {
        let path = operators
            .get_data_directory(index)
            .join("tables/tail-0-2.v2");
        wait_until(async || fs::metadata(&path).ok()).await;
    }
    let (client, network) = (operators.entry_gateway().client.clone(), &operators.network);
    let whole_tail = request_tail(network, MINTED_BATCH_COUNT);
    let old_tail = request_tail(network, 130);
    let refused_tail = request_tail(network, MINTED_BATCH_COUNT - 1);
    let queries = operators.check_manifest(&client, DEFAULT_PEERS, whole_tail, &[60, 104, 259]);
    queries.await.unwrap();
    let result = (operators.run_exchange(&client, DEFAULT_PEERS, refused_tail)).await;
    assert!(matches!(
        result,
        Err(ReadError::Call(ApiError::Rejected { .. }))
    ));

    operators.network.run_epochs(2);
    operators.wait_for_tables().await;
    let queries = operators.check_manifest(&client, DEFAULT_PEERS, old_tail, &[170, 259]);
    queries.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn operators_wait_for_the_block_of_a_tail() {
    let mut operators = OperatorNetwork::start().await;
    operators.network.save_payments(SHARD, 2);
    let (client, network) = (&operators.entry_gateway().client, &operators.network);
    let tail = request_tail(network, MINTED_BATCH_COUNT);
    let publish_block = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        network.publish_chain(SHARD_CHAIN, network.get_height(SHARD_CHAIN));
    };
    let queries = operators.check_manifest(client, DEFAULT_PEERS, tail, &[61]);
    let download = count_downloaded_batches(network, client, 20..21);
    let (result, batch_count, ()) = tokio::join!(queries, download, publish_block);
    assert_eq!((result, batch_count), (Ok(()), Some(1)));
}

#[tokio::test]
async fn a_download_has_few_batches_and_outputs() {
    let mut network = MockNetwork::start();
    run_outage(&mut network, MAX_DOWNLOAD_BATCH_COUNT);
    network.save_payments(SHARD, MAX_DOWNLOAD_OUTPUT_COUNT / 2);
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let end = network.ledger.chains[&SHARD_CHAIN]
        .state
        .frontier()
        .leaf_count();
    let count = MAX_DOWNLOAD_BATCH_COUNT;
    for (positions, expected_count) in [
        (end - 1 - count..end - 1, Some(count as usize)),
        (end - 1 - count..end, None),
        (end - 1..end, Some(1)),
        (end - 2..end, None),
    ] {
        let count = count_downloaded_batches(&network, &gateway.client, positions.clone()).await;
        assert_eq!(count, expected_count, "positions={positions:?}");
    }
    let (shard, positions) = (SHARD, end..end + 1);
    let request = LocalBatchesRequest { shard, positions };
    let result = gateway.client.get_local_batches(&request).await;
    assert!(matches!(result, Err(ApiError::NotFound { .. })));
}
