//! Rate and size limits, and malformed requests.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::StreamExt;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_api::proto::{self, Payload};
use shardnote_api::server::{ServerOptions, serve_router};
use shardnote_api::{
    ApiError, ClientOptions, Limits, MAX_REQUEST_BYTES, MAX_SUBMIT_COUNT, NETWORK_ID_HEADER,
    PROTOCOL_VERSION_HEADER, SubmitErrorCode,
};
use shardnote_protocol::encoding::encode;
use shardnote_protocol::version::PROTOCOL_VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

async fn start_limited_gateway(
    network: &MockNetwork,
    customize: impl FnOnce(&mut Limits),
) -> RunningGateway {
    network
        .start_gateway_with(|config| customize(&mut config.limits))
        .await
}

#[track_caller]
fn assert_overloaded<T>(result: Result<T, ApiError>, limit: &str) {
    let error = result.err();
    assert!(
        matches!(&error, Some(ApiError::Overloaded { detail }) if detail.contains(limit)),
        "{error:?}"
    );
}

#[tokio::test]
async fn refuses_a_retry_storm_and_recovers() {
    let network = MockNetwork::start();
    let gateway =
        start_limited_gateway(&network, |limits| limits.client_requests_per_second = 2).await;
    let results =
        futures::future::join_all((0..200).map(|_| gateway.client.list_chain_tips())).await;
    let (admitted, refused): (Vec<_>, Vec<_>) = results.into_iter().partition(Result::is_ok);
    assert!(
        !admitted.is_empty() && refused.len() > 100,
        "admitted_count={}",
        admitted.len()
    );
    refused
        .into_iter()
        .for_each(|result| assert_overloaded(result, "client_requests_per_second=2"));
    wait_until(async || gateway.client.list_chain_tips().await.ok()).await;
}

#[tokio::test]
async fn admits_a_prefix_of_a_submission_over_the_transaction_rate() {
    let mut network = MockNetwork::start();
    let gateway =
        start_limited_gateway(&network, |limits| limits.client_transactions_per_second = 1).await;
    let results = gateway
        .client
        .submit_transactions(&network.generate_payments(SHARD, 7))
        .await
        .unwrap();
    let codes: Vec<_> = results
        .into_iter()
        .map(|result| result.err().map(|error| error.code))
        .collect();
    assert_eq!(codes[..5], [None; 5]);
    assert_eq!(codes[5..], [Some(SubmitErrorCode::Overloaded); 2]);
}

#[tokio::test]
async fn invalid_transactions_use_up_their_senders_rate() {
    let mut network = MockNetwork::start();
    let gateway =
        start_limited_gateway(&network, |limits| limits.client_transactions_per_second = 1).await;
    let mut transactions = network.generate_payments(SHARD, 4);
    transactions[..3]
        .iter_mut()
        .for_each(|transaction| transaction.authorization.proof = None);
    gateway
        .client
        .submit_transactions(&transactions[..3])
        .await
        .unwrap();
    let results = gateway
        .client
        .submit_transactions(&transactions[3..])
        .await
        .unwrap();
    assert_eq!(
        results[0].as_ref().unwrap_err().code,
        SubmitErrorCode::Overloaded
    );
}

#[tokio::test]
async fn counts_open_streams_and_connections() {
    let network = MockNetwork::start();
    let gateway = start_limited_gateway(&network, |limits| {
        (limits.client_max_requests, limits.client_max_connections) = (1, 1)
    })
    .await;
    let stream = gateway.client.stream_blocks(SHARD_CHAIN, 1).await.unwrap();
    assert_overloaded(
        gateway.client.list_chain_tips().await,
        "client_max_requests=1",
    );
    drop(stream);
    wait_until(async || gateway.client.list_chain_tips().await.ok()).await;
    let second_client =
        network.create_client(&format!("http://{}", gateway.address), &Default::default());
    assert_overloaded(
        second_client.list_chain_tips().await,
        "client_max_connections=1",
    );
    assert_eq!(gateway.get_page("/health").await.0, 200);
}

#[tokio::test]
async fn trusts_only_the_address_that_the_proxy_appended() {
    let network = MockNetwork::start();
    let gateway = network
        .start_gateway_with(|config| {
            (
                config.behind_tls_proxy,
                config.limits.client_requests_per_second,
            ) = (true, 1)
        })
        .await;
    let get_code = async |addresses: &str| {
        gateway
            .get_page_with("/status.css", &format!("X-Forwarded-For: {addresses}\r\n"))
            .await
            .0
    };
    // The addresses share a /64 prefix, and the client varies the entry that it controls.
    let requests =
        (1..=100).map(async |index| get_code(&format!("192.0.2.{index}, 2001:db8::{index}")).await);
    assert!(futures::future::join_all(requests).await.contains(&429));
    assert_eq!(get_code("2001:db8::1, 2001:db8:1::1").await, 200);
    for index in 1..=20 {
        assert_eq!(get_code(&format!("192.0.2.{index}:443")).await, 200);
    }
}

#[tokio::test]
async fn rejects_oversized_and_malformed_submissions() {
    let mut network = MockNetwork::start();
    let gateway =
        start_limited_gateway(&network, |limits| *limits = Limits::for_bulk_clients()).await;
    let client =
        proto::gateway_client::GatewayClient::connect(format!("http://{}", gateway.address))
            .await
            .unwrap();
    let network_id = network.genesis.id().to_string();
    let submit_bytes = async |bytes: Vec<u8>| {
        let mut request = tonic::Request::new(Payload { data: bytes.into() });
        request
            .metadata_mut()
            .insert(NETWORK_ID_HEADER, network_id.parse().unwrap());
        client.clone().submit(request).await.map_err(ApiError::from)
    };
    let payment = network.generate_payment(SHARD);
    let mut large_payment = payment.clone();
    large_payment.effects.outputs = vec![payment.effects.outputs[0].clone(); 100];
    let rows = [
        (vec![0; MAX_REQUEST_BYTES + 1], "max_request_bytes"),
        (
            encode(&vec![&payment; MAX_SUBMIT_COUNT + 1]),
            "transaction_count=257",
        ),
        (encode(&vec![large_payment]), "the limit is 9216 bytes"),
        (encode(&u32::MAX), "ENC-2"),
        (vec![9], "format_version=9"),
        (Vec::new(), "ENC-2"),
    ];
    for (bytes, expected) in rows {
        let error = submit_bytes(bytes).await.err();
        assert!(
            matches!(&error, Some(ApiError::Rejected { detail }) if detail.contains(expected)),
            "{error:?}"
        );
    }
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    for _ in 0..300 {
        let mut bytes = encode(&vec![&payment]);
        // The first 120 bytes hold the version, the counts and field elements.
        bytes[rng.random_range(0..120)] = rng.random();
        bytes.truncate(rng.random_range(0..2 * bytes.len()));
        let result = submit_bytes(bytes).await;
        assert!(
            matches!(result, Ok(_) | Err(ApiError::Rejected { .. })),
            "{result:?}"
        );
    }
    assert_eq!(
        gateway.client.submit_transactions(&[payment]).await,
        Ok(vec![Ok(())])
    );
}

#[tokio::test]
async fn refuses_request_bytes_beyond_either_budget_and_releases_them() {
    let defaults = Limits::default();
    let rows = [
        (
            Limits {
                max_buffered_bytes: 20_000,
                ..defaults
            },
            " max_buffered_bytes=20000",
        ),
        (
            Limits {
                client_max_buffered_bytes: 20_000,
                ..defaults
            },
            "client_max_buffered_bytes=20000",
        ),
    ];
    for (limits, expected) in rows {
        let mut network = MockNetwork::start();
        let gateway = network
            .start_gateway_with(|config| config.limits = limits)
            .await;
        let payments = network.generate_payments(SHARD, 20);
        assert_overloaded(
            gateway.client.submit_transactions(&payments).await,
            expected,
        );
        for chunk in payments.chunks(10) {
            assert_eq!(
                gateway.client.submit_transactions(chunk).await,
                Ok(vec![Ok(()); 10])
            );
        }
    }
}

#[tokio::test]
async fn stops_reading_for_a_client_that_does_not_receive() {
    const MIB: f64 = 1_048_576.0;
    let mut network = MockNetwork::start();
    network.save_payments(SHARD, 2048);
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    let gateway =
        start_limited_gateway(&network, |limits| limits.client_bytes_per_second = 1 << 30).await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    // Without flow control, the 40 streams would buffer 200 MiB.
    let streams =
        futures::future::join_all((0..40).map(|_| gateway.client.stream_blocks(SHARD_CHAIN, 1)))
            .await;
    wait_until(async || {
        gateway
            .get_metric("unsent_bytes")
            .await
            .filter(|&bytes| bytes >= 8.0 * MIB)
    })
    .await;
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let unsent_bytes = gateway.get_metric("unsent_bytes").await.unwrap();
        assert!(unsent_bytes < 32.0 * MIB, "unsent_bytes={unsent_bytes}");
    }
    let reads = streams.into_iter().map(|stream| {
        stream
            .unwrap()
            .take(2)
            .filter(|segment| std::future::ready(segment.is_ok()))
            .count()
    });
    assert_eq!(futures::future::join_all(reads).await, [2; 40]);
}

/// `shardnote wallet serve` runs on this server, and all of its clients share one address.
#[tokio::test]
async fn requests_without_the_token_use_no_quota() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let options = ServerOptions {
        limits: Limits {
            client_max_connections: 1,
            client_max_buffered_bytes: 4,
            ..Limits::default()
        },
        token_check: Some(Arc::new(|headers| headers.contains_key("authorization"))),
        ..ServerOptions::default()
    };
    let router = Router::new().fallback(async |body: String| format!("body={body}."));
    tokio::spawn(serve_router(listener, router, options));
    let mut idle_connections = Vec::new();
    for (header, body, expected) in [
        ("x-other", "12345678", "body=."),
        ("x-other", "1234", "body=."),
        ("authorization", "1234", "body=1234."),
    ] {
        let mut connection = TcpStream::connect(address).await.unwrap();
        let request = format!(
            "POST / HTTP/1.1\r\n{header}: 1\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        connection.write_all(request.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while response.len() < 12 || !response.ends_with(b".") {
            response.push(connection.read_u8().await.unwrap());
            assert!(b"HTTP/1.1 200".starts_with(&response[..response.len().min(12)]));
        }
        assert!(response.ends_with(expected.as_bytes()));
        idle_connections.push(connection);
    }
}

#[tokio::test]
async fn default_limits_admit_100_wallets_behind_one_address() {
    let network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    let url = format!("http://{}", gateway.address);
    let mut streams = Vec::new();
    for _ in 0..100 {
        let client = network.create_client(&url, &ClientOptions::default());
        for _ in 0..10 {
            client.list_chain_tips().await.unwrap();
        }
        for _ in 0..3 {
            streams.push(client.stream_blocks(SHARD_CHAIN, 1).await.unwrap());
        }
    }
}

#[tokio::test]
async fn unread_responses_delay_no_other_connection_of_their_address() {
    let mut network = MockNetwork::start();
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    let gateway = start_limited_gateway(&network, |limits| {
        limits.client_max_buffered_bytes = 1 << 20
    })
    .await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let _streams =
        futures::future::join_all((0..40).map(|_| gateway.client.stream_blocks(SHARD_CHAIN, 1)))
            .await;
    wait_until(async || (gateway.get_metric("unsent_bytes").await? >= 1_048_576.0).then_some(()))
        .await;
    let other_client =
        network.create_client(&format!("http://{}", gateway.address), &Default::default());
    let read_repeatedly = async {
        for _ in 0..20 {
            other_client.get_network().await.unwrap();
            let segment = other_client.get_blocks(SHARD_CHAIN, 1, Duration::ZERO);
            assert!(segment.await.unwrap().is_some());
        }
    };
    // The server closes the first connection only after 120 s.
    (tokio::time::timeout(TIMEOUT, read_repeatedly).await)
        .expect("unread responses block another connection");
}

#[tokio::test]
async fn many_addresses_that_read_nothing_leave_room_for_small_responses() {
    const MAX_BUFFERED_BYTES: u32 = 16 << 20;
    let mut network = MockNetwork::start();
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    let gateway = network.start_gateway_with(|config| {
        config.behind_tls_proxy = true;
        config.limits.max_buffered_bytes = MAX_BUFFERED_BYTES;
    });
    let gateway = gateway.await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let mut unread_responses = Vec::new();
    for index in 1..=40 {
        let address = format!("192.0.2.{index}");
        unread_responses.push(open_unread_stream(&network, &gateway, address).await);
    }
    wait_for_unsent_bytes(&gateway, MAX_BUFFERED_BYTES / 2).await;
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let unsent_bytes = gateway.get_metric("unsent_bytes").await.unwrap();
        assert!(
            unsent_bytes <= MAX_BUFFERED_BYTES.into(),
            "unsent_bytes={unsent_bytes}"
        );
        gateway.client.get_network().await.unwrap();
    }
}

/// Waits until `min_bytes` are unsent, or have been, so that the gateway has closed a connection.
async fn wait_for_unsent_bytes(gateway: &RunningGateway, min_bytes: u32) {
    wait_until(async || {
        let has_closed = gateway
            .get_page("/metrics")
            .await
            .1
            .contains("unread_responses");
        (has_closed || gateway.get_metric("unsent_bytes").await? >= min_bytes.into()).then_some(())
    })
    .await;
}

/// Requests the shard's blocks on a new connection, with `address` as its `x-forwarded-for` header.
async fn open_unread_stream(
    network: &MockNetwork,
    gateway: &RunningGateway,
    address: String,
) -> impl Sized + use<> {
    let endpoint = tonic::transport::Endpoint::new(format!("http://{}", gateway.address)).unwrap();
    let channel = endpoint.initial_stream_window_size(1024).connect_lazy();
    let mut client = proto::gateway_client::GatewayClient::new(channel);
    let mut request = tonic::Request::new(proto::SegmentRequest {
        kind: proto::SegmentKind::Blocks.into(),
        chain: SHARD_CHAIN.to_string(),
        start_height: 1,
        wait_ms: 0,
    });
    for (name, value) in [
        (NETWORK_ID_HEADER, network.genesis.id().to_string()),
        (PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION.to_string()),
        ("x-forwarded-for", address),
    ] {
        request.metadata_mut().insert(name, value.parse().unwrap());
    }
    (client.stream_segments(request).await.unwrap(), client)
}

#[tokio::test]
async fn many_addresses_that_read_nothing_leave_room_for_large_responses() {
    let mut network = MockNetwork::start();
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    let gateway = network.start_gateway_with(|config| {
        config.behind_tls_proxy = true;
        config.limits.max_buffered_bytes = 16 << 20;
        config.limits.client_bytes_per_second = 1 << 30;
    });
    let gateway = gateway.await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let mut unread_responses = Vec::new();
    for index in 1..=200 {
        let address = format!("192.0.2.{index}");
        unread_responses.push(open_unread_stream(&network, &gateway, address).await);
        match (gateway.client.get_blocks(SHARD_CHAIN, 1, Duration::ZERO)).await {
            Err(ApiError::Overloaded { detail }) if detail.contains("max_buffered_bytes") => {
                panic!("unread responses cause the refusal of a large response: {detail}")
            }
            result => assert!(result.unwrap().is_some()),
        }
    }
}

#[tokio::test]
async fn many_unread_connections_delay_no_other_connection_of_their_address() {
    const MAX_BUFFERED_BYTES: u32 = 64 << 20;
    let mut network = MockNetwork::start();
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    let gateway = network.start_gateway_with(|config| {
        config.limits.max_buffered_bytes = MAX_BUFFERED_BYTES;
        config.limits.client_bytes_per_second = 1 << 30;
    });
    let gateway = gateway.await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let mut unread_responses = Vec::new();
    for _ in 0..40 {
        unread_responses.push(open_unread_stream(&network, &gateway, "127.0.0.1".into()).await);
    }
    wait_for_unsent_bytes(&gateway, MAX_BUFFERED_BYTES / 4).await;
    let read_repeatedly = async {
        for _ in 0..5 {
            let segment = gateway.client.get_blocks(SHARD_CHAIN, 1, Duration::ZERO);
            assert!(segment.await.unwrap().is_some());
        }
    };
    // The timeout for unread responses is 120 s.
    (tokio::time::timeout(TIMEOUT, read_repeatedly).await)
        .expect("unread connections block their address");
}
