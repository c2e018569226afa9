//! TLS, the SOCKS5 proxy and the configuration checks.

use std::net::SocketAddr;

use shardnote_api::{ApiError, ClientOptions, GatewayClient, TlsFiles};
use shardnote_gateway::{GatewayConfig, GatewayError};
use shardnote_protocol::genesis::NetworkKind;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;
use crate::mock_node::reserve_port;

/// A reserved name that never resolves, so only the proxy can connect to it.
const PROXIED_HOST: &str = "gateway.invalid";

/// Writes a new self-signed certificate, and returns options that trust it.
pub fn write_tls_identity(network: &MockNetwork) -> (TlsFiles, ClientOptions) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let parameters = rcgen::CertificateParams::new(["127.0.0.1".into(), PROXIED_HOST.into()]);
    let certificate_pem = parameters.unwrap().self_signed(&key).unwrap().pem();
    let directory = network.directory.path();
    let files = TlsFiles {
        certificate_file: directory.join("certificate.pem"),
        key_file: directory.join("key.pem"),
    };
    std::fs::write(&files.certificate_file, &certificate_pem).unwrap();
    std::fs::write(&files.key_file, key.serialize_pem()).unwrap();
    (
        files,
        ClientOptions {
            ca_certificate_pem: Some(certificate_pem),
            ..ClientOptions::default()
        },
    )
}

async fn start_tls_gateway(network: &MockNetwork) -> (RunningGateway, ClientOptions) {
    let (files, options) = write_tls_identity(network);
    let gateway = network.start_gateway_with(|config| config.tls = Some(files));
    (gateway.await, options)
}

/// Serves one SOCKS5 connection to [`PROXIED_HOST`] by relaying it to `target`.
async fn relay_socks5_connection(listener: TcpListener, target: SocketAddr) {
    let (mut client, _) = listener.accept().await.unwrap();
    let mut greeting = [0; 3];
    client.read_exact(&mut greeting).await.unwrap();
    client.write_all(&[5, 0]).await.unwrap();
    let expected = [
        &[5, 1, 0, 3, PROXIED_HOST.len() as u8],
        PROXIED_HOST.as_bytes(),
        &443u16.to_be_bytes(),
    ]
    .concat();
    let mut request = vec![0; expected.len()];
    client.read_exact(&mut request).await.unwrap();
    assert_eq!(request, expected);
    client
        .write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])
        .await
        .unwrap();
    drop(
        tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await.unwrap())
            .await,
    );
}

async fn assert_unreachable(client: &GatewayClient, expected: &str) {
    let error = client.list_chain_tips().await.err();
    assert!(
        matches!(&error, Some(ApiError::Unreachable { detail }) if detail.contains(expected)),
        "{error:?}"
    );
}

#[tokio::test]
async fn serves_tls_only_to_clients_that_trust_its_certificate() {
    let network = MockNetwork::start();
    let (gateway, options) = start_tls_gateway(&network).await;
    let url = format!("https://{}", gateway.address);
    assert_eq!(
        network
            .create_client(&url, &options)
            .list_chain_tips()
            .await
            .unwrap()
            .len(),
        4
    );
    let other_authority = rcgen::generate_simple_self_signed(["127.0.0.1".into()])
        .unwrap()
        .cert
        .pem();
    let other_options = ClientOptions {
        ca_certificate_pem: Some(other_authority),
        ..options
    };
    assert_unreachable(&network.create_client(&url, &other_options), "certificate").await;
    assert_unreachable(&gateway.client, "").await;
}

#[tokio::test]
async fn connects_only_through_the_socks5_proxy() {
    let network = MockNetwork::start();
    let (gateway, mut options) = start_tls_gateway(&network).await;
    let proxy_socket = reserve_port();
    options.socks5_proxy = Some(proxy_socket.local_addr().unwrap().to_string());
    assert_unreachable(
        &network.create_client(&format!("https://{}", gateway.address), &options),
        "socks5_proxy=",
    )
    .await;
    // The proxy is slower than a direct handshake may be.
    options.connect_timeout = std::time::Duration::from_millis(10);
    let relay = relay_socks5_connection(proxy_socket.listen(1).unwrap(), gateway.address);
    let delay = options.connect_timeout * 30;
    tokio::spawn(async move {
        tokio::time::sleep(delay).await;
        relay.await;
    });
    let client = network.create_client(&format!("https://{PROXIED_HOST}"), &options);
    assert_eq!(client.list_chain_tips().await.unwrap().len(), 4);
}

#[tokio::test]
async fn client_names_a_refused_connection_a_timeout_and_a_bad_url() {
    let network = MockNetwork::start();
    let socket = reserve_port();
    let url = format!("http://{}", socket.local_addr().unwrap());
    assert_unreachable(
        &network.create_client(&url, &ClientOptions::default()),
        "refused",
    )
    .await;
    let _silent_listener = socket.listen(1).unwrap();
    let options = ClientOptions {
        request_timeout: std::time::Duration::from_millis(100),
        ..ClientOptions::default()
    };
    assert_unreachable(&network.create_client(&url, &options), "timeout=100ms").await;
    let result = GatewayClient::new("127.0.0.1:1", network.genesis.id(), &options);
    assert!(matches!(result, Err(ApiError::InvalidConfiguration { .. })));
}

/// The blocking calls pause the gateway, which shares this thread.
#[tokio::test]
async fn a_paused_gateway_queues_a_burst_of_connections() {
    let network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    gateway.client.list_chain_tips().await.unwrap();
    let system_limit = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    let connection_count = system_limit.trim().parse::<usize>().unwrap().min(300);
    let connect = |_| std::net::TcpStream::connect_timeout(&gateway.address, TIMEOUT);
    let connections: std::io::Result<Vec<_>> = (0..connection_count).map(connect).collect();
    connections.expect("the accept queue holds every connection");
}

#[tokio::test]
async fn the_refusal_of_an_unknown_method_names_it() {
    let network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    for method in ["/shardnote.v1.Gateway/Unknown", "/shardnote.v1.Unknown/Get"] {
        let call = (gateway.client).call_with_payload::<u8>(method, &0u8, Default::default());
        let error = call.await.unwrap_err();
        let expected = format!("has no method={method}; upgrade the older");
        assert!(
            matches!(&error, ApiError::Rejected { detail } if detail.contains(&expected)),
            "{error}"
        );
    }
}

#[tokio::test]
async fn refuses_unsafe_configurations() {
    let network =
        MockNetwork::start_with(1, 1, |parameters| parameters.kind = NetworkKind::Benchmark);
    type Customize = fn(&mut GatewayConfig);
    let rows: [(Customize, &str); 4] = [
        (
            |config| config.listen_address = ([0, 0, 0, 0], 0).into(),
            "is not a loopback address",
        ),
        (
            |config| config.forward_node_count = 0,
            "forward_node_count=0",
        ),
        (
            |config| {
                config.tls = Some(TlsFiles {
                    certificate_file: config.network_file.clone(),
                    key_file: config.network_file.clone(),
                })
            },
            "cannot use the TLS file",
        ),
        (|_| {}, "GEN-2"),
    ];
    for (customize, expected) in rows {
        let mut config = network.build_config();
        customize(&mut config);
        let error: GatewayError = open_gateway(config).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let text = toml::to_string(&network.build_config()).unwrap();
    assert_eq!(toml::from_str(&text), Ok(network.build_config()));
    assert!(toml::from_str::<GatewayConfig>(&format!("{text}misspelled_limit = 1")).is_err());
}
