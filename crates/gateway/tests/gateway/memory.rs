//! Measures the memory of one gateway process with a day's tables. It takes about 25 core-minutes:
//!
//! `cargo test --release --workspace --test gateway measure_memory -- --ignored --nocapture`

use std::net::Ipv4Addr;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use shardnote_api::proto::{self, SegmentKind, SegmentRequest};
use shardnote_api::{
    ApiError, GatewayClient, NETWORK_ID_HEADER, PROTOCOL_VERSION_HEADER, ServerId,
};
use shardnote_pir::messages::{
    BatchSize, ManifestId, PeerRequest, PeerTask, SealedKey, Shape, Span, TableId,
};
use shardnote_pir::{Cursor, Geometry, Scope};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::version::PROTOCOL_VERSION;
use tokio::time::{Instant, sleep};

use crate::harness::*;
use crate::measurements::GatewayProcess;
use crate::mock_node::{KNOWN_OPERATOR_SEED, create_known_operator};
use crate::operators::{build_options, register_operator};

const DAY_OUTPUT_COUNT: usize = 5_500_000;
/// As at the peak, where a page has 100 MB.
const PAYMENTS_PER_BLOCK: usize = 32;
const EPOCH_BLOCK_COUNT: usize = 128;
const CONNECTION_COUNT: u32 = 9000;
const RESTORE_COUNT: usize = 128;
const PHASE_TIMEOUT: Duration = Duration::from_secs(1800);

/// Repeats `task` while the gateway is overloaded or builds its tables.
async fn run_task(client: &GatewayClient, task: PeerTask) {
    let key = SealedKey {
        operator_key: create_known_operator().encryption_key.0,
        encapsulated_key: rand::random(),
    };
    let (request, deadline) = (PeerRequest { key, task }, Instant::now() + PHASE_TIMEOUT);
    let method = "/shardnote.v1.Tables/AnswerPeer";
    while let Err::<Vec<u8>, ApiError>(error) = client
        .call_with_payload(method, &request, PHASE_TIMEOUT)
        .await
    {
        assert!(error.is_retryable() && Instant::now() < deadline, "{error}");
        sleep(Duration::from_millis(500)).await;
    }
}

/// Opens a connection with a stream that has delivered a segment. 1,000 share a loopback address.
async fn open_connection(
    network: &MockNetwork,
    url: &str,
    index: u32,
) -> Option<impl Sized + use<>> {
    let source = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + 1 + index / 1000);
    let endpoint = tonic::transport::Endpoint::new(url.to_owned())
        .unwrap()
        .local_address(Some(source.into()));
    let mut request = tonic::Request::new(SegmentRequest {
        kind: SegmentKind::Headers.into(),
        chain: SHARD_CHAIN.to_string(),
        start_height: network.get_height(SHARD_CHAIN) - 30,
        wait_ms: 0,
    });
    let headers = request.metadata_mut();
    headers.insert(
        NETWORK_ID_HEADER,
        network.genesis.id().to_string().parse().unwrap(),
    );
    headers.insert(PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION.into());
    let mut client = proto::gateway_client::GatewayClient::new(endpoint.connect_lazy());
    let mut segments = client.stream_segments(request).await.ok()?.into_inner();
    segments.next().await?.ok()?;
    Some((client, segments))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement that needs 20 GB of memory, 10 GB of disk and 20,000 file descriptors"]
async fn measure_memory() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.shards[0].accounts[0].balance.0 = 1 << 40;
    });
    for _ in 0..DAY_OUTPUT_COUNT.div_ceil(2 * PAYMENTS_PER_BLOCK * EPOCH_BLOCK_COUNT) {
        (0..EPOCH_BLOCK_COUNT).for_each(|_| network.save_payments(SHARD, PAYMENTS_PER_BLOCK));
        network.ledger.advance_epoch(&[]);
        network.publish_blocks();
    }
    let leaf_count = network.ledger.chains[&ChainId::Root]
        .state
        .frontier()
        .leaf_count();
    println!(
        "output_count={}",
        leaf_count as usize * 2 * PAYMENTS_PER_BLOCK
    );
    let manifest = ManifestId {
        scope: Scope::Sync(Cursor::from_first_day(0)),
        minted_page_count: leaf_count / Geometry::STANDARD.page_size(),
        window_end: leaf_count,
        payer_shard: None,
    };
    // The first gateway builds the tables, and the others start with its files.
    for memory_bytes in [Some(2 << 30), None, Some(4 << 30)] {
        let gateway = GatewayProcess::start_with(&network, |config| {
            register_operator(config);
            config.memory_bytes = memory_bytes;
        });
        let gateway = gateway.await;
        let server = ServerId::Gateway(create_known_operator().public_key);
        let client =
            &network.create_client(&gateway.url, &build_options(KNOWN_OPERATOR_SEED, server));
        run_task(client, PeerTask::Attest(manifest)).await;
        println!(
            "memory_bytes={memory_bytes:?}\n  tables: {}",
            gateway.describe_usage()
        );
        let connections = stream::iter(0..CONNECTION_COUNT)
            .map(|index| open_connection(&network, &gateway.url, index));
        let connections: Vec<_> = connections.buffer_unordered(64).collect().await;
        println!(
            "  {} connections: {}",
            connections.iter().flatten().count(),
            gateway.describe_usage()
        );
        join_all((0..RESTORE_COUNT).map(async |index| {
            let size = if index % 8 == 0 {
                BatchSize::Rows512
            } else {
                BatchSize::Rows8
            };
            for (table, size) in [
                (TableId::Tags(0), BatchSize::Rows128),
                (TableId::Pages, size),
            ] {
                let span = Span {
                    manifest,
                    table,
                    span_index: 0,
                };
                run_task(client, PeerTask::Answer(span, Shape::Batch(size))).await;
            }
        }))
        .await;
        println!(
            "  {RESTORE_COUNT} restores beside them: {}",
            gateway.describe_usage()
        );
    }
}
