//! A network of mock nodes, and gateways on top of it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_api::{ClientOptions, GatewayClient};
use shardnote_gateway::{Gateway, GatewayConfig, GatewayError};
use shardnote_history::{History, HistoryOptions, MemoryFiles};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::certificate::{Linked, Segment};
use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::genesis::{COMMITTEE_SIZE, Genesis, GenesisParameters, Timing};
use shardnote_protocol::network::{NETWORK_FILE_VERSION, Network, NodeEndpoint};
use shardnote_protocol::testing::TestNetwork;
use shardnote_protocol::transaction::Transaction;
use shardnote_store::StoreError;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

use crate::mock_node::{Behavior, MockChain, MockNode};

pub const EPOCH_MS: u64 = 400;
/// How long a test waits for something that must happen.
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const RANGE_HEIGHT_COUNT: u64 = 256;
pub const SHARD: ShardId = ShardId(0);
pub const SHARD_CHAIN: ChainId = ChainId::Shard(SHARD);
pub const OTHER_SHARD: ShardId = ShardId(1);
pub const ZONE_CHAIN: ChainId = ChainId::Zone(ZoneId(0));

pub struct MockNetwork {
    pub ledger: TestLedger,
    pub genesis: Arc<Genesis>,
    pub directory: TempDir,
    pub nodes: BTreeMap<ChainId, Vec<Arc<MockNode>>>,
    pub chains: BTreeMap<ChainId, Arc<MockChain>>,
    rng: ChaCha20Rng,
    tasks: JoinSet<()>,
}

pub struct RunningGateway {
    pub address: SocketAddr,
    pub client: GatewayClient,
    task: JoinHandle<()>,
}

impl MockNetwork {
    /// Starts 2 shards, a zone and the root, with no block after genesis.
    pub fn start() -> Self {
        Self::start_with(2, 1, |_| {})
    }

    pub fn start_with(
        shard_count: u8,
        zone_count: u8,
        customize: impl FnOnce(&mut GenesisParameters),
    ) -> Self {
        let test_network = TestNetwork::with_parameters(1, shard_count, zone_count, |parameters| {
            parameters.timing = Timing::from_epoch_ms(EPOCH_MS);
            parameters.timestamp_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            customize(parameters);
        });
        let genesis = test_network.genesis.clone();
        let ledger = TestLedger::new(test_network);
        let (mut nodes, mut chains, mut endpoints, mut tasks) =
            (BTreeMap::new(), BTreeMap::new(), Vec::new(), JoinSet::new());
        for chain in genesis.list_chains() {
            let options = HistoryOptions {
                min_active_epoch_count: 0,
                ..HistoryOptions::new(NonZeroU32::new(RANGE_HEIGHT_COUNT as u32))
            };
            let files = Arc::new(MemoryFiles::default());
            let blocks = Arc::new(MockChain {
                network: ledger.network.clone().into(),
                history: History::open(files, genesis.clone(), chain, options).unwrap(),
                head: watch::Sender::new(None),
            });
            let mut committee = Vec::new();
            for &public_key in &genesis.get_committee(chain).unwrap().members {
                let node = Arc::new(MockNode::new(
                    chain,
                    committee.len() as u8,
                    ledger.committees.clone(),
                    blocks.clone(),
                ));
                node.set_behavior(Behavior::Correct, &mut tasks);
                endpoints.push(NodeEndpoint {
                    public_key,
                    peer_address: String::new(),
                    api_url: node.url(),
                });
                committee.push(node);
            }
            nodes.insert(chain, committee);
            chains.insert(chain, blocks);
        }
        let directory = tempfile::tempdir().unwrap();
        let network = Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            key_changes: Vec::new(),
            gateways: Vec::new(),
            nodes: endpoints,
            genesis: genesis.clone(),
        };
        std::fs::write(directory.path().join("network.toml"), network.to_toml()).unwrap();
        Self {
            ledger,
            genesis,
            directory,
            nodes,
            chains,
            rng: ChaCha20Rng::seed_from_u64(1),
            tasks,
        }
    }

    pub fn set_behavior(
        &mut self,
        chain: ChainId,
        node_indexes: impl IntoIterator<Item = usize>,
        behavior: Behavior,
    ) {
        for node_index in node_indexes {
            self.nodes[&chain][node_index].set_behavior(behavior, &mut self.tasks);
        }
    }

    pub fn set_chain_behavior(&mut self, chain: ChainId, behavior: Behavior) {
        self.set_behavior(chain, 0..COMMITTEE_SIZE, behavior);
    }

    /// Returns a payment with random contents, which the ledger accepts. Its proof is invalid.
    pub fn generate_payment(&mut self, shard: ShardId) -> Transaction {
        self.ledger.generate_transaction(shard, None, &mut self.rng)
    }

    pub fn generate_payments(&mut self, shard: ShardId, count: usize) -> Vec<Transaction> {
        (0..count).map(|_| self.generate_payment(shard)).collect()
    }

    /// Finalizes a shard block with `payment_count` payments, without publishing it. A shield comes
    /// first, because the fees must not make the private pool negative.
    pub fn save_payments(&mut self, shard: ShardId, payment_count: usize) {
        let mut payments = self.generate_payments(shard, payment_count);
        payments[0] = self
            .ledger
            .generate_transaction(shard, Some(100_000), &mut self.rng);
        let payments: Vec<_> = payments.into_iter().map(Arc::new).collect();
        self.ledger.save_transactions(shard, &payments).unwrap();
    }

    /// Runs `epoch_count` epochs with a block of 3 payments on each shard, and publishes them.
    pub fn run_epochs(&mut self, epoch_count: u64) {
        for _ in 0..epoch_count {
            for shard in self.genesis.list_shards() {
                self.save_payments(shard, 3);
            }
            self.ledger.advance_epoch(&[]);
        }
        self.publish_blocks();
    }

    /// Publishes an idle epoch if the ledger's time is behind the clock.
    pub fn finalize_current_epoch(&mut self) {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        if self.ledger.now_ms < now_ms {
            self.ledger.now_ms = now_ms;
            self.ledger.advance_epoch(&[]);
            self.publish_blocks();
        }
    }

    /// Gives the nodes all new blocks. Only the newest one of each chain gets a certificate.
    pub fn publish_blocks(&mut self) {
        for chain in self.genesis.list_chains() {
            self.publish_chain(chain, self.get_height(chain));
        }
    }

    /// Gives the nodes of `chain` its new blocks up to `height`, with a certificate for the last one.
    pub fn publish_chain(&self, chain: ChainId, height: u64) {
        let (mock, ledger) = (&self.chains[&chain], &self.ledger.chains[&chain]);
        let blocks = &ledger.blocks[mock.height() as usize + 1..=height as usize];
        if let Some(last) = blocks.last() {
            let segment = self.ledger.network.certify_blocks(blocks.to_vec());
            mock.history.append_segments(&[segment]).unwrap();
            let (proof, frontier) = (
                self.ledger.network.certify_header(&last.header),
                ledger.state.frontier().clone(),
            );
            mock.head.send_replace(Some(ChainHead { proof, frontier }));
        }
    }

    pub fn get_height(&self, chain: ChainId) -> u64 {
        self.ledger.chains[&chain].state.header.height
    }

    pub fn build_config(&self) -> GatewayConfig {
        let directory = self.directory.path();
        GatewayConfig::new(
            directory.join("network.toml"),
            directory.join("data"),
            ([127, 0, 0, 1], 0).into(),
        )
    }

    /// Writes the key whose seed repeats `seed_byte`, and returns its path.
    pub fn write_key_file(&self, name: &str, seed_byte: u8) -> PathBuf {
        let path = self.directory.path().join(name);
        std::fs::write(&path, format!("{seed_byte:02x}").repeat(32)).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        path
    }

    /// Applies `edit` to the network file of the gateways that start later.
    pub fn edit_network_file(&self, edit: impl FnOnce(&mut Network)) {
        let path = self.build_config().network_file;
        let mut file = Network::from_toml(&std::fs::read_to_string(&path).unwrap()).unwrap();
        edit(&mut file);
        std::fs::write(path, file.to_toml()).unwrap();
    }

    /// Starts a gateway with an empty archive, whose network file lists only `peer` as a gateway.
    pub async fn start_gateway_with_peer(&self, peer: &RunningGateway) -> RunningGateway {
        self.edit_network_file(|file| file.gateways = vec![format!("http://{}", peer.address)]);
        (self.start_gateway_with(|config| config.data_directory.set_file_name("second"))).await
    }

    /// Returns the gateway's history files of `chain` that have `extension`, by height.
    pub fn list_history_files(&self, chain: ChainId, extension: &str) -> Vec<PathBuf> {
        let directory = self.directory.path().join(format!("data/history/{chain}"));
        let mut paths = Vec::from_iter(
            directory
                .read_dir()
                .unwrap()
                .map(|entry| entry.unwrap().path()),
        );
        paths.retain(|path| path.extension().is_some_and(|other| other == extension));
        paths.sort();
        paths
    }

    pub fn create_client(&self, url: &str, options: &ClientOptions) -> GatewayClient {
        GatewayClient::new(url, self.genesis.id(), options).unwrap()
    }

    pub async fn start_gateway(&self) -> RunningGateway {
        self.start_gateway_with(|_| {}).await
    }

    pub async fn start_gateway_with(
        &self,
        customize: impl FnOnce(&mut GatewayConfig),
    ) -> RunningGateway {
        let mut config = self.build_config();
        customize(&mut config);
        let gateway = open_gateway(config).await.unwrap();
        let address = gateway.get_local_address().unwrap();
        let client = self.create_client(&format!("http://{address}"), &ClientOptions::default());
        let task =
            tokio::spawn(async { panic!("the gateway stopped: {:?}", gateway.serve().await) });
        RunningGateway {
            address,
            client,
            task,
        }
    }

    /// Asserts that `gateway` serves exactly the ledger's blocks of `chain`, with valid certificates.
    pub async fn assert_follows(&self, gateway: &RunningGateway, chain: ChainId) {
        let mut blocks = Vec::new();
        while (blocks.len() as u64) < self.get_height(chain) {
            let height = blocks.len() as u64 + 1;
            // A height that the backfill has not reached is `NotFound`.
            let segment = wait_until(async || {
                gateway
                    .client
                    .get_blocks(chain, height, TIMEOUT)
                    .await
                    .ok()?
            });
            blocks.extend(self.verify_segment(segment.await, chain, height));
        }
        assert!(
            blocks == self.ledger.chains[&chain].blocks[1..],
            "chain={chain} differs"
        );
    }

    pub async fn assert_follows_all(&self, gateway: &RunningGateway) {
        for chain in self.genesis.list_chains() {
            self.assert_follows(gateway, chain).await;
        }
    }

    pub fn verify_segment<T: Linked>(
        &self,
        segment: Segment<T>,
        chain: ChainId,
        height: u64,
    ) -> Vec<T> {
        segment
            .verify(&self.ledger.committees, chain, height)
            .unwrap()
            .into_inner()
            .blocks
    }
}

/// Opens a gateway once the tasks of a dropped one have released the data directory.
pub async fn open_gateway(config: GatewayConfig) -> Result<Gateway, GatewayError> {
    wait_until(async || match Gateway::open(config.clone()).await {
        Err(GatewayError::Store(StoreError::Locked)) => None,
        result => Some(result),
    })
    .await
}

/// Polls `check` until it returns a value.
pub async fn wait_until<T>(mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match check().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, poll)
        .await
        .expect("the condition holds within TIMEOUT")
}

impl RunningGateway {
    /// Returns the status code and body of an HTTP/1.0 request. `headers` are whole lines.
    pub async fn get_page_with(&self, path: &str, headers: &str) -> (u16, String) {
        fetch_page(self.address, path, headers).await
    }

    pub async fn get_page(&self, path: &str) -> (u16, String) {
        self.get_page_with(path, "").await
    }

    /// Returns the value of the metric with `name`, which includes its labels.
    pub async fn get_metric(&self, name: &str) -> Option<f64> {
        fetch_metric(self.address, name).await
    }
}

async fn fetch_page(address: SocketAddr, path: &str, headers: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream
        .write_all(format!("GET {path} HTTP/1.0\r\n{headers}\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    (
        response[9..12].parse().unwrap(),
        response.split_once("\r\n\r\n").unwrap().1.into(),
    )
}

pub async fn fetch_metric(address: SocketAddr, name: &str) -> Option<f64> {
    let (prefix, text) = (
        format!("shardnote_gateway_{name} "),
        fetch_page(address, "/metrics", "").await.1,
    );
    text.lines()
        .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

impl Drop for RunningGateway {
    fn drop(&mut self) {
        self.task.abort();
    }
}
