//! The table service of several operators, at the standard geometry and under default limits.

use std::fs;

use futures::future::join_all;
use futures::{StreamExt, stream};
use shardnote_api::{ApiError, ClientOptions, Limits};
use shardnote_pir::{Capacity, Geometry, ManifestExchange, QueryError, Scope};

use crate::harness::*;
use crate::operator_network::{DEFAULT_PEERS, OperatorNetwork, ReadError, wait_for_metric};

/// Each epoch has this many batches, so one epoch straddles the end of the first page.
const EPOCH_BATCH_COUNT: u64 = 250;

fn run_busy_epochs(network: &mut MockNetwork, epoch_count: u64) {
    for _ in 0..epoch_count {
        (0..EPOCH_BATCH_COUNT).for_each(|_| network.save_payments(SHARD, 1));
        network.ledger.advance_epoch(&[]);
        network.publish_blocks();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn serves_pages_after_failed_writes_damage_and_restarts() {
    let network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.shards[0].accounts[0].balance.0 = 1 << 40;
    });
    let mut operators = OperatorNetwork::create(network).await;
    let directories = [0, 1, 2, 3].map(|index| operators.get_data_directory(index).join("tables"));
    operators.start_gateways(0..4).await;
    fs::remove_dir(&directories[3]).unwrap();
    fs::write(&directories[3], "every write below this path fails").unwrap();
    run_busy_epochs(
        &mut operators.network,
        Geometry::STANDARD.page_size().div_ceil(EPOCH_BATCH_COUNT),
    );
    operators.wait_for_tables().await;
    let failed_write_count = operators.gateways[3]
        .as_ref()
        .unwrap()
        .get_metric("table_write_failures_total");
    assert!(failed_write_count.await >= Some(1.0));

    let damaged_paths = [
        directories[0].join("notes-0.v2"),
        directories[1].join("payer-records-0.v2"),
    ];
    let obsolete_path = directories[2].join("note-rows-0.v1");
    let mut intact_files = Vec::new();
    for (index, path) in damaged_paths.iter().enumerate() {
        let mut contents = wait_until(async || fs::read(path).ok()).await;
        operators.gateways[index] = None;
        intact_files.push(contents.clone());
        let middle_index = contents.len() / 2;
        contents[middle_index] ^= 1;
        // Opening the gateway waits for the tasks of the stopped one.
        let mut config = operators.network.build_config();
        config.data_directory = operators.get_data_directory(index);
        drop(open_gateway(config).await.unwrap());
        fs::write(path, contents).unwrap();
    }
    fs::write(&obsolete_path, "a table of an earlier release").unwrap();
    run_busy_epochs(&mut operators.network, 1);
    operators.start_gateways(0..3).await;
    // No query has run, so the scrub finds the damage.
    for (gateway, (path, contents)) in operators
        .gateways
        .iter()
        .flatten()
        .zip(damaged_paths.iter().zip(intact_files))
    {
        wait_for_metric(gateway, "damaged_table_files_total", 1).await;
        wait_for_metric(gateway, "unrepaired_table_files", 0).await;
        assert!(fs::read(path).unwrap() == contents);
    }
    assert!(!obsolete_path.exists());
    operators
        .assert_finds(
            &operators.entry_gateway().client,
            DEFAULT_PEERS,
            &[0, 4095, 4096, 4499],
        )
        .await;
}

#[tokio::test]
async fn names_a_peer_that_is_down_silent_or_unlisted() {
    let mut operators = OperatorNetwork::start().await;
    let client = operators.entry_gateway().client.clone();
    let manifest = operators
        .run_exchange(&client, DEFAULT_PEERS, operators.request_manifest())
        .await
        .unwrap();
    operators.gateways[3] = None;
    // Operator 3 is down, 4 is silent, 5 is not listed, and 0 is the entry gateway itself.
    for operator_index in [3, 4, 5, 0] {
        let peers = [1, operator_index, 2];
        let expected = Some(ReadError::Query(QueryError::PeerUnreachable {
            peer_index: 1,
        }));
        let (manifest_result, query_result) = tokio::join!(
            operators.run_exchange(&client, peers, operators.request_manifest()),
            operators.run_exchange(
                &client,
                peers,
                manifest.fetch_note_rows(&[0], Capacity::Plain(1))
            ),
        );
        assert_eq!(
            manifest_result.err(),
            expected,
            "operator_index={operator_index}"
        );
        assert_eq!(
            query_result.err(),
            expected,
            "operator_index={operator_index}"
        );
    }
    operators.start_gateways([4]).await;
    operators.assert_finds(&client, [1, 4, 2], &[0, 59]).await;
}

#[tokio::test]
async fn reaches_a_peer_at_its_second_url() {
    let operators = OperatorNetwork::start().await;
    let [_, first_url, other_operator, _, second_url] = &operators.proxy_targets;
    second_url.send_replace(first_url.send_replace(*other_operator.borrow()));
    operators
        .assert_finds(&operators.entry_gateway().client, DEFAULT_PEERS, &[7])
        .await;
}

#[tokio::test]
async fn spreads_calls_over_the_machines_of_a_peer_and_avoids_a_silent_one() {
    let mut operators = OperatorNetwork::start().await;
    let machine = operators.network.start_gateway_with(|config| {
        config.key_file = Some(operators.get_data_directory(1).with_extension("key"));
        config.data_directory = operators.get_data_directory(4);
    });
    operators.gateways[4] = Some(machine.await);
    operators.wait_for_tables().await;
    let client = &operators.entry_gateway().client;
    // The second machine's proxy is still silent, and one of the first two calls goes to it.
    operators.assert_finds(client, DEFAULT_PEERS, &[7]).await;

    let machines = [1, 4].map(|index| operators.gateways[index].as_ref().unwrap());
    operators.proxy_targets[4].send_replace(Some(machines[1].address));
    let count_requests =
        || join_all(machines.map(|machine| machine.get_metric("admitted_requests_total")));
    wait_until(async || {
        let old_counts = count_requests().await;
        for _ in 0..20 {
            let exchange =
                operators.run_exchange(client, DEFAULT_PEERS, operators.request_manifest());
            exchange.await.unwrap();
        }
        let mut counts = count_requests().await.into_iter().zip(old_counts);
        counts
            .all(|(count, old_count)| count.unwrap() - old_count.unwrap() >= 10.0)
            .then_some(())
    })
    .await;
}

/// Each wallet has a connection of its own with an open stream, checks the window, and pays.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn default_limits_serve_1000_wallets_at_one_address() {
    let mut operators = OperatorNetwork::start().await;
    let payments = operators.network.generate_payments(SHARD, 1000);
    let url = format!("http://{}", operators.entry_gateway().address);
    let next_height = operators.network.get_height(SHARD_CHAIN) + 1;
    let start_wallet = async |payment| {
        let client = operators
            .network
            .create_client(&url, &ClientOptions::default());
        let headers = client
            .stream_headers(SHARD_CHAIN, next_height)
            .await
            .unwrap();
        let exchange = ManifestExchange::new(Scope::Window, SHARD, operators.frontier());
        let manifest = operators
            .run_exchange(&client, DEFAULT_PEERS, exchange)
            .await
            .unwrap();
        let exchange = manifest.fetch_note_rows(&[0], Capacity::Plain(2));
        operators
            .run_exchange(&client, DEFAULT_PEERS, exchange)
            .await
            .unwrap();
        assert_eq!(
            client.submit_transactions(&[payment]).await,
            Ok(vec![Ok(())])
        );
        headers
    };
    let wallets = stream::iter(payments)
        .map(start_wallet)
        .buffer_unordered(32);
    let streams: Vec<_> = wallets.collect().await;
    operators.network.run_epochs(1);
    for mut headers in streams {
        let segment = tokio::time::timeout(TIMEOUT, headers.next()).await.unwrap();
        assert!(matches!(segment, Some(Ok(_))));
    }
    for name in ["refused_requests_total", "refused_connections_total"] {
        assert_eq!(
            operators.entry_gateway().get_metric(name).await,
            Some(0.0),
            "{name}"
        );
    }
}

#[tokio::test]
async fn tables_that_are_not_built_are_not_found() {
    let mut operators = OperatorNetwork::start().await;
    operators.network.save_payments(SHARD, 1);
    operators.network.ledger.advance_epoch(&[]);
    let client = &operators.entry_gateway().client;
    let result = operators
        .run_exchange(client, DEFAULT_PEERS, operators.request_manifest())
        .await;
    let detail = "the tables reach leaf_count=40, and the request needs 41".into();
    assert_eq!(
        result.err(),
        Some(ReadError::Call(ApiError::NotFound { detail }))
    );
}

/// The peer's limit for one client is lowered so that the test exceeds it on any machine. No
/// setting for operators is changed.
#[tokio::test]
async fn forwarded_calls_are_exempt_from_the_limits_of_a_client() {
    let mut operators = OperatorNetwork::start().await;
    operators.gateways[1] = None;
    let data_directory = operators.get_data_directory(1);
    let peer = operators.network.start_gateway_with(|config| {
        config.key_file = Some(data_directory.with_extension("key"));
        config.data_directory = data_directory;
        config.limits = Limits {
            client_requests_per_second: 1,
            ..Limits::default()
        };
    });
    let peer = operators.gateways[1].insert(peer.await);
    let direct_client = operators.network.create_client(
        &format!("http://{}", peer.address),
        &ClientOptions::default(),
    );
    operators.proxy_targets[1].send_replace(Some(peer.address));
    operators.wait_for_tables().await;
    let error = wait_until(async || direct_client.list_chain_tips().await.err()).await;
    assert!(matches!(error, ApiError::Overloaded { .. }), "{error}");

    let client = &operators.entry_gateway().client;
    let reads = stream::iter(0..200)
        .map(|_| operators.run_exchange(client, DEFAULT_PEERS, operators.request_manifest()));
    let errors = reads
        .buffer_unordered(16)
        .filter_map(async |result| result.err());
    assert_eq!(errors.collect::<Vec<_>>().await.first(), None);
}
