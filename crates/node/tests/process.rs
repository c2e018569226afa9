//! What `initialize` and `run` refuse and why, and what a running node accepts.

use shardnote_api::{
    ApiError, ClientOptions, NodeClient,
    recovery::{MAX_RECOVERY_REQUEST_BYTES, NotarizedBranch, RecoveryRequest, RecoveryResponse},
};
use shardnote_node::{NodeConfig, initialize, run};
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    genesis::NetworkKind,
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    testing::TestNetwork,
};
use std::{
    fs::{self, Permissions},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    thread,
    time::Duration,
};
use tempfile::TempDir;

const CONFIG_TEXT: &str = r#"
network_file = "network.toml"
key_file = "node.key"
data_directory = "data"
peer_listen_address = "127.0.0.1:0"
api_listen_address = "127.0.0.1:0"
"#;

struct Fixture {
    directory: TempDir,
    network: TestNetwork,
    config: NodeConfig,
    /// Stands in for every peer.
    listener: TcpListener,
}

impl Fixture {
    fn new(kind: NetworkKind) -> Self {
        let network = TestNetwork::with_parameters(0, 1, 1, |parameters| parameters.kind = kind);
        let (directory, genesis) = (tempfile::tempdir().unwrap(), &network.genesis);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let committees = genesis.list_chains().flat_map(|c| genesis.get_committee(c));
        let nodes = committees
            .flat_map(|c| &c.members)
            .map(|&public_key| NodeEndpoint {
                public_key,
                peer_address: address.to_string(),
                api_url: format!("http://{address}"),
            });
        let network_file = Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            key_changes: Vec::new(),
            gateways: Vec::new(),
            nodes: nodes.collect(),
            genesis: genesis.clone(),
        };
        let config_path = directory.path().join("node.toml");
        fs::write(&config_path, CONFIG_TEXT).unwrap();
        let config = NodeConfig::load(&config_path).unwrap();
        fs::write(&config.network_file, network_file.to_toml()).unwrap();
        let fixture = Self {
            directory,
            network,
            config,
            listener,
        };
        fixture.write_key(&fixture.get_key_text(ChainId::Shard(ShardId(0))), 0o600);
        fixture
    }

    fn get_key_text(&self, chain: ChainId) -> String {
        hex::encode(self.network.node_seeds[&chain][0]) + "\n"
    }

    fn write_key(&self, text: &str, mode: u32) {
        fs::write(&self.config.key_file, text).unwrap();
        fs::set_permissions(&self.config.key_file, Permissions::from_mode(mode)).unwrap();
    }

    fn assert_run_fails(&self, expected: &str) {
        let message = run(self.config.clone()).unwrap_err().to_string();
        assert!(message.contains(expected), "message={message:?}");
    }
}

#[test]
fn a_key_is_initialized_only_once() {
    let fixture = Fixture::new(NetworkKind::Development);
    initialize(&fixture.config).unwrap();
    let message = initialize(&fixture.config).unwrap_err().to_string();
    assert!(message.contains("node.key.0.wal"), "message={message:?}");
}

#[test]
fn refuses_a_key_that_another_process_has_locked() {
    let fixture = Fixture::new(NetworkKind::Development);
    let key_file = fs::File::open(&fixture.config.key_file).unwrap();
    key_file.lock().unwrap();
    fixture.assert_run_fails("one key must never run twice");
}

#[test]
fn refuses_an_exposed_malformed_or_unknown_key() {
    let fixture = Fixture::new(NetworkKind::Development);
    let rows = [
        (fixture.get_key_text(ChainId::Root), 0o640, "mode=640"),
        ("00ff".to_owned(), 0o600, "64 hexadecimal digits"),
        ("00".repeat(32), 0o600, "in no committee"),
    ];
    for (text, mode, expected) in rows {
        fixture.write_key(&text, mode);
        fixture.assert_run_fails(expected);
    }
}

/// Rule GEN-2.
#[test]
fn refuses_a_benchmark_network_unless_allowed() {
    let mut fixture = Fixture::new(NetworkKind::Benchmark);
    fixture.assert_run_fails("GEN-2");
    fixture.config.allow_benchmark_network = true;
    initialize(&fixture.config).unwrap();
}

#[test]
fn refuses_an_unknown_setting_and_an_occupied_port() {
    let mut fixture = Fixture::new(NetworkKind::Development);
    let path = fixture.directory.path().join("misspelled.toml");
    fs::write(&path, format!("{CONFIG_TEXT}worker_threads = 2")).unwrap();
    let message = NodeConfig::load(&path).unwrap_err().to_string();
    assert!(message.contains("worker_threads"), "message={message:?}");

    fixture.config.peer_listen_address = fixture.listener.local_addr().unwrap();
    fixture.assert_run_fails("cannot listen on address=127.0.0.1");
}

#[test]
fn refuses_the_data_directory_of_another_chain() {
    let fixture = Fixture::new(NetworkKind::Development);
    // The store is claimed before the shard's services find that the test genesis has no circuits.
    fixture.assert_run_fails("cannot start the mempool");
    fixture.write_key(&fixture.get_key_text(ChainId::Root), 0o600);
    fixture.assert_run_fails("other than chain=root");
}

/// `recovery` is no operator's gateway, and must be able to send every notarized block.
#[tokio::test]
async fn any_client_can_send_the_largest_recovery_request() {
    let mut fixture = Fixture::new(NetworkKind::Development);
    fixture.write_key(&fixture.get_key_text(ChainId::Root), 0o600);
    // No other test uses this loopback address, so the port stays free.
    let listener = TcpListener::bind("127.0.0.3:0").unwrap();
    fixture.config.api_listen_address = listener.local_addr().unwrap();
    drop(listener);
    let config = fixture.config.clone();
    let url = format!("http://{}", config.api_listen_address);
    let node = thread::spawn(|| run(config).unwrap());
    let network_id = fixture.network.genesis.id();
    let client = NodeClient::new(&url, network_id, &ClientOptions::default()).unwrap();
    let request = RecoveryRequest::CheckBranch(NotarizedBranch {
        blocks: Vec::new(),
        notarization: vec![0; MAX_RECOVERY_REQUEST_BYTES - 1024],
    });
    let mut result = Ok(RecoveryResponse::Done);
    for _ in 0..600 {
        result = client
            .call_recovery(&request, Duration::from_secs(60))
            .await;
        if node.is_finished() || !matches!(result, Err(ApiError::Unreachable { .. })) {
            break;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(result.is_ok(), "result={result:?}");
}
