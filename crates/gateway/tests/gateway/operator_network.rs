//! 5 operators on a mock network. Each is behind a TCP proxy, so that its URL survives a restart.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use shardnote_api::{ApiError, GatewayClient};
use shardnote_pir::{
    Capacity, Cursor, Exchange, Lookup, ManifestExchange, Operators, QueryError, Scope,
};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encryption::Output;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::operator::OperatorKey;
use shardnote_protocol::tree::Frontier;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::harness::*;

const OPERATOR_COUNT: usize = 5;
/// A peer must answer within 2 epochs, although all gateways share one thread of a busy machine.
pub const QUERY_EPOCH_MS: u64 = 4000;
pub const DEFAULT_PEERS: [usize; 3] = [1, 2, 3];

#[derive(Debug, PartialEq, Eq)]
pub enum ReadError {
    Call(ApiError),
    Query(QueryError),
}

pub struct OperatorNetwork {
    pub network: MockNetwork,
    pub gateways: [Option<RunningGateway>; OPERATOR_COUNT],
    /// Where each proxy forwards to. Without a target, it accepts connections and stays silent.
    pub proxy_targets: [watch::Sender<Option<SocketAddr>>; OPERATOR_COUNT],
    last_call_duration: Mutex<Duration>,
    _proxies: JoinSet<()>,
}

/// Returns a ledger of 20 epochs, each of [`QUERY_EPOCH_MS`].
pub fn start_query_network() -> MockNetwork {
    let mut network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(QUERY_EPOCH_MS)
    });
    network.run_epochs(20);
    network
}

pub fn derive_operator_key(index: usize) -> OperatorKey {
    OperatorKey::from_seed(&[index as u8; 32])
}

pub async fn run_proxy(listener: TcpListener, target: watch::Receiver<Option<SocketAddr>>) {
    let mut connections = JoinSet::new();
    while let Ok((mut client, _)) = listener.accept().await {
        let mut target = target.clone();
        connections.spawn(async move {
            let address = (*target.wait_for(Option::is_some).await.ok()?)?;
            let mut server = TcpStream::connect(address).await.ok()?;
            client
                .set_nodelay(true)
                .and(server.set_nodelay(true))
                .ok()?;
            copy_bidirectional(&mut client, &mut server).await.ok()
        });
    }
}

impl OperatorNetwork {
    /// Lists the operators in the network file, and starts none. Operator 1 has a second URL, which
    /// is that of operator 4's proxy under another name.
    pub async fn create(network: MockNetwork) -> Self {
        let (proxy_targets, mut proxies) = (
            <[watch::Sender<_>; OPERATOR_COUNT]>::default(),
            JoinSet::new(),
        );
        let mut operators = Vec::new();
        for (index, target) in proxy_targets.iter().enumerate() {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            operators.push(
                derive_operator_key(index).to_operator(format!("operator-{index}"), vec![url]),
            );
            proxies.spawn(run_proxy(listener, target.subscribe()));
        }
        let second_url = operators[4].urls[0].replace("127.0.0.1", "localhost");
        operators[1].urls.push(second_url);
        network.edit_network_file(|file| file.set_operators(operators).unwrap());
        Self {
            network,
            gateways: Default::default(),
            proxy_targets,
            last_call_duration: Mutex::default(),
            _proxies: proxies,
        }
    }

    /// Starts the first 4 operators on a ledger of 12 note rows or more.
    pub async fn start() -> Self {
        let mut operators = Self::create(start_query_network()).await;
        operators.start_gateways(0..4).await;
        operators
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.network
            .directory
            .path()
            .join(format!("gateway-{index}"))
    }

    pub fn write_key_file(&self, index: usize) -> PathBuf {
        (self.network).write_key_file(&format!("gateway-{index}.key"), index as u8)
    }

    /// Starts or restarts gateways, and waits until their tables have every leaf.
    pub async fn start_gateways(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.gateways[index] = None;
            let data_directory = self.get_data_directory(index);
            let key_file = self.write_key_file(index);
            let gateway = self.network.start_gateway_with(|config| {
                (config.data_directory, config.key_file) = (data_directory, Some(key_file));
            });
            let gateway = self.gateways[index].insert(gateway.await);
            self.proxy_targets[index].send_replace(Some(gateway.address));
        }
        self.wait_for_tables().await;
    }

    pub async fn wait_for_tables(&self) {
        for gateway in self.gateways.iter().flatten() {
            wait_for_metric(gateway, "table_leaves", self.frontier().leaf_count()).await;
        }
    }

    pub fn entry_gateway(&self) -> &RunningGateway {
        self.gateways[0].as_ref().unwrap()
    }

    pub fn frontier(&self) -> &Frontier {
        self.network.ledger.chains[&ChainId::Root].state.frontier()
    }

    pub fn request_manifest(&self) -> ManifestExchange {
        ManifestExchange::new(Scope::Sync(Cursor::FirstLeaf(0)), SHARD, self.frontier())
    }

    pub async fn run_exchange<E: Exchange>(
        &self,
        client: &GatewayClient,
        peer_indexes: [usize; 3],
        mut exchange: E,
    ) -> Result<E::Output, ReadError> {
        let operators = Operators {
            network_id: *self.network.genesis.id(),
            peer_keys: peer_indexes.map(|index| derive_operator_key(index).encryption_key().0),
        };
        while let Some(call) = exchange
            .create_call(&operators, &mut rand::rng())
            .map_err(ReadError::Query)?
        {
            let start_time = Instant::now();
            let reply = client.call_tables(&call).await.map_err(ReadError::Call)?;
            *self.last_call_duration.lock().unwrap() = start_time.elapsed();
            exchange.accept_reply(&reply).map_err(ReadError::Query)?;
        }
        exchange.finish().map_err(ReadError::Query)
    }

    /// Asserts that private queries find the last output and its payer record for each of the
    /// transactions of [`SHARD`] at `transaction_indexes`.
    pub async fn assert_finds(
        &self,
        client: &GatewayClient,
        peers: [usize; 3],
        transaction_indexes: &[usize],
    ) {
        (self.check_queries(client, peers, transaction_indexes).await).unwrap();
    }

    /// Like [`Self::assert_finds`] through the entry gateway, but repeats the queries after a call that
    /// has lasted for the peer timeout of 2 epochs, if this process has stalled for half of that.
    pub async fn assert_finds_despite_stalls(&self, transaction_indexes: &[usize]) {
        let client = &self.entry_gateway().client;
        let peer_timeout = Duration::from_millis(2 * self.network.genesis.timing.epoch_ms);
        wait_until(async || {
            let queries = self.check_queries(client, DEFAULT_PEERS, transaction_indexes);
            match measure_stall_duration(queries).await {
                (Err(ReadError::Query(QueryError::PeerUnreachable { .. })), stall_duration)
                    if stall_duration >= peer_timeout / 2
                        && *self.last_call_duration.lock().unwrap() >= peer_timeout =>
                {
                    None
                }
                (result, _) => Some(result),
            }
        })
        .await
        .unwrap();
    }

    /// Returns the error of a failed query, and panics on a wrong answer.
    async fn check_queries(
        &self,
        client: &GatewayClient,
        peers: [usize; 3],
        transaction_indexes: &[usize],
    ) -> Result<(), ReadError> {
        (self.check_manifest(client, peers, self.request_manifest(), transaction_indexes)).await
    }

    /// Like [`Self::check_queries`], in the tables of the manifest that `exchange` requests.
    pub async fn check_manifest(
        &self,
        client: &GatewayClient,
        peers: [usize; 3],
        exchange: ManifestExchange,
        transaction_indexes: &[usize],
    ) -> Result<(), ReadError> {
        let blocks = self.network.ledger.chains[&SHARD_CHAIN].blocks.iter();
        let transactions: Vec<_> = blocks.flat_map(|block| block.body.transactions()).collect();
        let outputs: Vec<&Output> = transaction_indexes
            .iter()
            .map(|&index| &transactions[index].effects.outputs[1])
            .collect();
        let manifest = self.run_exchange(client, peers, exchange).await?;
        let mut row_indexes = Vec::new();
        for (table_index, table) in manifest.tag_tables().iter().enumerate() {
            let keys = outputs
                .iter()
                .map(|output| output.compact.recover_lookup_key().unwrap());
            let lookups = keys.flat_map(|key| {
                table
                    .days
                    .iter()
                    .map(move |&day| Lookup { day, key, group: 0 })
            });
            let exchange =
                manifest.look_up_tags(table_index, &Vec::from_iter(lookups), Capacity::Batch(8));
            let results = self.run_exchange(client, peers, exchange).await?;
            row_indexes.extend(results.into_iter().flat_map(|matches| matches.row_indexes));
        }
        let exchange = manifest.fetch_note_rows(&row_indexes, Capacity::Plain(4));
        let rows = self.run_exchange(client, peers, exchange).await?;
        let find_record_id = |output: &&Output| {
            rows.values().flatten().find_map(|slice| {
                let index = slice
                    .outputs
                    .iter()
                    .position(|other| *other == output.compact)?;
                Some(slice.get_payer_record_id(index))
            })
        };
        let ids: Option<Vec<_>> = outputs.iter().map(find_record_id).collect();
        let exchange =
            manifest.fetch_payer_records(&ids.expect("every output is found"), Capacity::Batch(8));
        let expected_records: Vec<_> = outputs
            .iter()
            .map(|output| output.payer_ciphertext)
            .collect();
        assert_eq!(
            self.run_exchange(client, peers, exchange).await?,
            expected_records
        );
        Ok(())
    }
}

pub async fn wait_for_metric(gateway: &RunningGateway, name: &str, expected: u64) {
    wait_until(async || (gateway.get_metric(name).await == Some(expected as f64)).then_some(()))
        .await;
}

/// Returns the result of `work`, and for how long an idle thread of this process could not run meanwhile.
async fn measure_stall_duration<T>(work: impl Future<Output = T>) -> (T, Duration) {
    const INTERVAL: Duration = Duration::from_millis(20);
    let (sender, receiver) = mpsc::channel::<()>();
    let start_time = Instant::now();
    let watchdog = std::thread::spawn(move || {
        let mut tick_count = 1;
        while receiver.recv_timeout(INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            tick_count += 1;
        }
        start_time.elapsed().saturating_sub(INTERVAL * tick_count)
    });
    let result = work.await;
    drop(sender);
    (result, watchdog.join().unwrap())
}
