//! The table service of several operators, at the standard geometry and under default limits.

use std::fs;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardnote_api::{
    ApiError, ClientOptions, Credentials, GatewayClient, Limits, ServerId, TlsFiles,
};
use shardnote_pir::messages::{
    BatchSize, ManifestReply, ManifestRequest, ManifestSubject, PeerRequest, PeerTask,
    QueryRequest, QueryShares, Reply, SealedKey, Shape, Span, TableId,
};
use shardnote_pir::{Capacity, Cursor, Geometry, Method, QueryError, Scope};

use crate::harness::*;
use crate::operator_network::{
    DEFAULT_PEERS, OperatorNetwork, ReadError, derive_operator_key, start_query_network,
    wait_for_metric,
};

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
    let gateway = operators.gateways[3].as_ref().unwrap();
    wait_until(async || {
        (gateway.get_metric("table_write_failures_total").await? >= 1.0).then_some(())
    })
    .await;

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
    // This gateway is running, and has not read the rows of the page since its start.
    let path = directories[2].join("notes-0.v2");
    let contents = wait_until(async || fs::read(&path).ok()).await;
    let mut damaged_contents = contents.clone();
    damaged_contents[contents.len() / 2] ^= 1;
    fs::write(&path, damaged_contents).unwrap();
    operators
        .assert_finds_despite_stalls(&[0, 4095, 4096, 4499])
        .await;
    wait_until(async || (fs::read(&path).ok()? == contents).then_some(())).await;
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

#[tokio::test]
async fn reaches_peers_whose_certificates_come_from_a_private_authority() {
    let mut operators = OperatorNetwork::start().await;
    operators.network.edit_network_file(|network| {
        let mut entries = network.operators.clone();
        for url in entries.iter_mut().flat_map(|operator| &mut operator.urls) {
            *url = url.replace("http://", "https://");
        }
        network.set_operators(entries).unwrap();
    });
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let directory = operators.network.directory.path();
    let files = TlsFiles {
        certificate_file: directory.join("certificate.pem"),
        key_file: directory.join("key.pem"),
    };
    fs::write(&files.certificate_file, identity.cert.pem()).unwrap();
    fs::write(&files.key_file, identity.signing_key.serialize_pem()).unwrap();
    for index in 0..4 {
        operators.gateways[index] = None;
        let data_directory = operators.get_data_directory(index);
        let gateway = operators.network.start_gateway_with(|config| {
            config.key_file = Some(data_directory.with_extension("key"));
            config.data_directory = data_directory;
            config.tls = Some(files.clone());
            config.ca_certificate_file = Some(files.certificate_file.clone());
        });
        let gateway = operators.gateways[index].insert(gateway.await);
        operators.proxy_targets[index].send_replace(Some(gateway.address));
    }
    let client = operators.network.create_client(
        &format!("https://{}", operators.entry_gateway().address),
        &ClientOptions::from_ca_certificate_file(Some(&files.certificate_file)).unwrap(),
    );
    let fetch_manifest =
        || operators.run_exchange(&client, DEFAULT_PEERS, operators.request_manifest());
    wait_until(async || fetch_manifest().await.ok()).await;
    operators.assert_finds(&client, DEFAULT_PEERS, &[7]).await;
}

#[tokio::test]
async fn serves_with_unusable_urls_in_the_network_file() {
    let mut operators = OperatorNetwork::create(start_query_network()).await;
    operators.network.edit_network_file(|network| {
        let mut entries = network.operators.clone();
        entries[2].urls.insert(0, "https://127.0.0.1:1/path".into());
        network.set_operators(entries).unwrap();
        for node in network.nodes.iter_mut().step_by(10) {
            node.api_url = node.api_url.replace("http://", "");
        }
    });
    operators.start_gateways(0..4).await;
    operators
        .assert_finds(&operators.entry_gateway().client, DEFAULT_PEERS, &[7])
        .await;
}

fn create_key(operator_index: usize) -> SealedKey {
    SealedKey {
        operator_key: derive_operator_key(operator_index).encryption_key().0,
        encapsulated_key: derive_operator_key(9).encryption_key().0,
    }
}

/// Returns the span of all note rows.
async fn fetch_span(operators: &OperatorNetwork) -> Span {
    let request = ManifestRequest {
        subject: ManifestSubject::Notes {
            scope: Scope::Sync(Cursor::FirstLeaf(0)),
            minted_leaf_count: operators.frontier().leaf_count(),
        },
        home_shard: SHARD,
        peers: DEFAULT_PEERS.map(create_key),
    };
    let manifest: Reply<ManifestReply> = (operators.entry_gateway().client)
        .call_with_payload(Method::GetManifest.path(), &request, Duration::ZERO)
        .await
        .unwrap();
    Span {
        manifest: manifest.unwrap().id,
        table: TableId::Pages,
        span_index: 0,
    }
}

/// Returns a client of the gateway at `index` that has the key of operator 0, as its serving process does.
fn create_operator_client(operators: &OperatorNetwork, index: usize) -> GatewayClient {
    let options = ClientOptions {
        credentials: Some(Credentials {
            key: derive_operator_key(0),
            server: ServerId::Gateway(derive_operator_key(index).public_key()),
        }),
        ..ClientOptions::default()
    };
    let address = operators.gateways[index].as_ref().unwrap().address;
    (operators.network).create_client(&format!("http://{address}"), &options)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relayed_queries_that_wait_for_a_peer_do_not_block_relayed_calls_of_peers() {
    const METHOD: &str = "/shardnote.v1.Tables/AnswerPeer";
    /// Their answers exceed the 54 MB of one operator's quota.
    const REQUEST_COUNT: u64 = 16;
    let operators = OperatorNetwork::start().await;
    let (span, shape) = (
        fetch_span(&operators).await,
        Shape::Batch(BatchSize::Rows512),
    );
    let create_request = |index| PeerRequest {
        key: create_key(index),
        task: PeerTask::Answer(span, shape),
    };
    // Peer 1 answers operator 0 no further call while these responses are unread.
    let mut tasks = tokio::task::JoinSet::new();
    let peer = create_operator_client(&operators, 1);
    for _ in 0..2 * REQUEST_COUNT {
        let (peer, request) = (peer.clone(), create_request(1));
        tasks.spawn(async move {
            let _response = peer.stream_with_payload::<Vec<u8>>(METHOD, &request).await;
            std::future::pending().await
        });
    }
    let peer = operators.gateways[1].as_ref().unwrap();
    wait_until(async || (peer.get_metric("unsent_bytes").await? >= 54e6).then_some(())).await;

    let relay = create_operator_client(&operators, 0);
    for _ in 0..REQUEST_COUNT {
        let shares = Some(QueryShares {
            shape,
            explicit_share: vec![0; 10 * 256],
            peers: [1, 1, 1].map(create_key),
        });
        let (relay, request) = (relay.clone(), QueryRequest { span, shares });
        tasks.spawn(async move {
            (relay.call_with_payload::<Reply<Vec<u8>>>(
                Method::Query.path(),
                &request,
                Duration::ZERO,
            ))
            .await
        });
    }
    wait_for_metric(
        operators.entry_gateway(),
        "table_queries_total",
        REQUEST_COUNT,
    )
    .await;
    let answer =
        (relay.call_with_payload::<Vec<u8>>(METHOD, &create_request(0), Duration::ZERO)).await;
    assert_eq!(answer.unwrap().len(), 515 * 8192);
    assert!(tasks.try_join_next().is_none());
}

#[tokio::test]
async fn computes_no_answers_beyond_the_buffer_of_a_client_that_does_not_receive() {
    const MIB: f64 = 1_048_576.0;
    const REQUEST_COUNT: usize = 24;
    let operators = OperatorNetwork::start().await;
    let (gateway, span) = (operators.entry_gateway(), fetch_span(&operators).await);
    // Each answer has 4.22 MB.
    let request = PeerRequest {
        key: create_key(0),
        task: PeerTask::Answer(span, Shape::Batch(BatchSize::Rows512)),
    };
    let (sender, mut responses) = tokio::sync::mpsc::unbounded_channel();
    for _ in 0..REQUEST_COUNT {
        let (client, sender) = (gateway.client.clone(), sender.clone());
        tokio::spawn(async move {
            let method = "/shardnote.v1.Tables/AnswerPeer";
            drop(
                sender.send(
                    client
                        .stream_with_payload::<Vec<u8>>(method, &request)
                        .await,
                ),
            );
        });
    }
    for _ in 0..REQUEST_COUNT {
        let mut response = responses.recv().await.unwrap().unwrap();
        let unsent_bytes = gateway.get_metric("unsent_bytes").await.unwrap();
        // The limit, one answer beyond it, and one whose reservation is about to end.
        assert!(unsent_bytes < 20.0 * MIB, "unsent_bytes={unsent_bytes}");
        assert_eq!(response.next().await.unwrap().unwrap().len(), 515 * 8192);
    }
}
