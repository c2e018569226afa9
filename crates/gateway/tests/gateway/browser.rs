//! A client with the restrictions of `fetch` on another origin: a preflight, a complete request
//! body, no HTTP trailers, and only the response headers that CORS exposes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, Method, Request, Response, header};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use hyper_util::rt::TokioIo;
use shardnote_api::{ApiError, GatewayClient, NETWORK_ID_HEADER, ResponseStream, Transport};
use shardnote_protocol::chain::NetworkId;
use tokio::net::TcpStream;
use tonic::{Code, Status};

use crate::harness::*;
use crate::operator_network::{DEFAULT_PEERS, OperatorNetwork};

const TRAILER_FLAG: u8 = 0x80;

struct BrowserTransport {
    address: SocketAddr,
    network_id: NetworkId,
}

fn create_browser_client(gateway: &RunningGateway, network_id: NetworkId) -> GatewayClient {
    let address = gateway.address;
    GatewayClient::from_transport(
        Arc::new(BrowserTransport {
            address,
            network_id,
        }),
        &network_id,
    )
}

fn assert_listed(headers: &HeaderMap, list_name: header::HeaderName, item: &str) {
    let list = headers[&list_name].to_str().unwrap();
    assert!(
        list.split(',').any(|entry| entry.trim() == item),
        "{list_name} lacks {item}"
    );
}

fn convert_status(headers: &HeaderMap) -> Result<(), ApiError> {
    let status = Status::from_header_map(headers).filter(|status| status.code() != Code::Ok);
    status.map_or(Ok(()), |status| Err(status.into()))
}

/// Removes the first frame from `buffer` if it is complete, and returns its flags and contents.
fn split_frame(buffer: &mut Vec<u8>) -> Option<(u8, Vec<u8>)> {
    let (&[flags, ref length @ ..], rest) = buffer.split_first_chunk::<5>()?;
    let contents = rest.get(..u32::from_be_bytes(*length) as usize)?.to_vec();
    buffer.drain(..5 + contents.len());
    Some((flags, contents))
}

fn decode_frames(body: Body) -> ResponseStream<Bytes> {
    let state = (body.into_data_stream(), Vec::new());
    Box::pin(stream::try_unfold(
        state,
        async |(mut chunks, mut buffer)| {
            loop {
                match split_frame(&mut buffer) {
                    Some((TRAILER_FLAG, trailers)) => {
                        let lines = str::from_utf8(&trailers).unwrap().lines();
                        let pairs = lines.map(|line| line.split_once(':').unwrap());
                        let pairs = pairs.map(|(name, value)| {
                            (name.parse().unwrap(), value.trim().parse().unwrap())
                        });
                        return convert_status(&pairs.collect()).map(|()| None);
                    }
                    Some((_, message)) => return Ok(Some((message.into(), (chunks, buffer)))),
                    None => buffer.extend(
                        chunks
                            .next()
                            .await
                            .expect("the body ends in trailers")
                            .unwrap(),
                    ),
                }
            }
        },
    ))
}

impl BrowserTransport {
    async fn fetch(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: Vec<u8>,
    ) -> Response<Body> {
        let socket = TokioIo::new(TcpStream::connect(self.address).await.unwrap());
        let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let mut request = Request::builder().method(method).uri(path);
        for &(name, value) in [
            ("host", "gateway.example"),
            ("origin", "https://wallet.example"),
        ]
        .iter()
        .chain(headers)
        {
            request = request.header(name, value);
        }
        let response = sender
            .send_request(request.body(Body::from(body)).unwrap())
            .await
            .unwrap();
        assert_listed(response.headers(), header::ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        assert!(
            response.status().is_success(),
            "status={}",
            response.status()
        );
        response.map(Body::new)
    }
}

impl Transport for BrowserTransport {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let messages: Vec<_> = self
                .open_stream(method, request)
                .await?
                .try_collect()
                .await?;
            let [message] = messages.try_into().unwrap();
            Ok(message)
        })
    }

    fn open_stream(
        &self,
        path: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        Box::pin(async move {
            let network_id = self.network_id.to_string();
            let headers = [
                ("content-type", "application/grpc-web+proto"),
                ("x-grpc-web", "1"),
                (NETWORK_ID_HEADER, &network_id),
                (shardnote_api::PROTOCOL_VERSION_HEADER, "3"),
            ];
            let header_names = headers.map(|(name, _)| name);
            let preflight_headers = [
                ("access-control-request-method", "POST"),
                ("access-control-request-headers", &header_names.join(",")),
            ];
            let preflight = self
                .fetch(Method::OPTIONS, path, &preflight_headers, Vec::new())
                .await;
            for name in header_names {
                assert_listed(
                    preflight.headers(),
                    header::ACCESS_CONTROL_ALLOW_HEADERS,
                    name,
                );
            }
            let frame = [&[0], &(request.len() as u32).to_be_bytes()[..], &request].concat();
            let response = self.fetch(Method::POST, path, &headers, frame).await;
            assert_listed(
                response.headers(),
                header::CONTENT_TYPE,
                "application/grpc-web+proto",
            );
            for name in ["grpc-status", "grpc-message"] {
                assert_listed(
                    response.headers(),
                    header::ACCESS_CONTROL_EXPOSE_HEADERS,
                    name,
                );
            }
            convert_status(response.headers())?;
            Ok(decode_frames(response.into_body()))
        })
    }
}

#[tokio::test]
async fn a_browser_queries_submits_and_streams() {
    let mut operators = OperatorNetwork::start().await;
    let client = create_browser_client(operators.entry_gateway(), *operators.network.genesis.id());
    operators
        .assert_finds(&client, DEFAULT_PEERS, &[3, 40])
        .await;

    let network = &mut operators.network;
    crate::fences::wait_for_fence(network, &client).await;
    let payment = network.generate_payment(SHARD);
    assert_eq!(
        client.submit_transactions(&[payment]).await,
        Ok(vec![Ok(())])
    );
    let mut segments = client
        .stream_blocks(SHARD_CHAIN, network.get_height(SHARD_CHAIN) + 1)
        .await
        .unwrap();
    for _ in 0..2 {
        network.save_payments(SHARD, 1);
        network.publish_blocks();
        let segment = tokio::time::timeout(TIMEOUT, segments.next())
            .await
            .unwrap();
        network.verify_segment(
            segment.unwrap().unwrap(),
            SHARD_CHAIN,
            network.get_height(SHARD_CHAIN),
        );
    }
}

#[tokio::test]
async fn a_browser_reads_the_cause_of_a_refusal() {
    let network = MockNetwork::start();
    let gateway = network
        .start_gateway_with(|config| config.limits.client_requests_per_second = 1)
        .await;
    let error = create_browser_client(&gateway, NetworkId::default())
        .list_chain_tips()
        .await
        .unwrap_err();
    assert!(
        matches!(&error, ApiError::Rejected { detail } if detail.contains("another network")),
        "{error}"
    );
    let client = create_browser_client(&gateway, *network.genesis.id());
    let error = wait_until(async || client.list_chain_tips().await.err()).await;
    assert!(
        matches!(&error, ApiError::Overloaded { detail } if detail.contains("client_requests_per_second")),
        "{error}"
    );
}
