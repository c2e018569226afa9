//! Runs one `shardnote gateway` process with default settings for each operator.

use std::{
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::FileExt,
    path::Path,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use shardnote_api::{ClientOptions, GatewayClient};
use shardnote_command::files::{write_secret, write_toml};
use shardnote_devnet::{NETWORK_FILE_NAME, PortReservation, reserve_free_ports};
use shardnote_gateway::GatewayConfig;
use shardnote_load::network::find_shardnote_executable;
use shardnote_protocol::{header::Header, network::Network, operator::OperatorKey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::{Child, Command},
    runtime::Handle,
    sync::watch,
    time::{sleep, timeout},
};

use super::proxy::{Fault, Proxy};

pub const OPERATOR_COUNT: usize = 5;
/// The wallet's network file lists proxies that count its bytes.
pub const WALLET_NETWORK_FILE_NAME: &str = "wallet-network.toml";
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

struct GatewayProcess {
    address: SocketAddr,
    client: GatewayClient,
    fault: watch::Sender<Option<Fault>>,
    child: Child,
    _port: PortReservation,
}

#[derive(Default)]
pub struct Operators {
    gateways: Vec<GatewayProcess>,
    wallet_byte_count: Arc<AtomicU64>,
    injected_fault_count: Arc<AtomicU64>,
    /// The result of [`Self::count_failed_peer_calls`] at the last [`Self::take_counts`].
    failed_peer_call_count: u64,
}

fn spawn_gateway(directory: &Path, index: usize, address: SocketAddr) -> Result<Child> {
    let path = directory.join(format!("gateway-{index}"));
    let mut config = GatewayConfig::new(directory.join(NETWORK_FILE_NAME), path.clone(), address);
    write_secret(
        config.key_file.insert(path.with_extension("key")),
        &format!("{index:02x}").repeat(32),
    )?;
    write_toml(&path.with_extension("toml"), &config)?;
    Ok(Command::new(find_shardnote_executable()?)
        .args(["gateway", "--config"])
        .arg(path.with_extension("toml"))
        .stdout(Stdio::null())
        .stderr(File::create(path.with_extension("log"))?)
        .kill_on_drop(true)
        .spawn()?)
}

/// Flips a bit in the middle of each gateway's first note table, if that page is complete.
pub fn damage_table_files(directory: &Path) -> Result<()> {
    let paths = (0..OPERATOR_COUNT)
        .map(|index| directory.join(format!("gateway-{index}/tables/notes-0.v2")));
    for path in paths.filter(|path| path.exists()) {
        let file = File::options().read(true).write(true).open(path)?;
        let (offset, mut byte) = (file.metadata()?.len() / 2, [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1], offset)?;
    }
    Ok(())
}

impl Operators {
    /// Writes both network files to `directory` and starts the gateways. Dropping the result stops them.
    pub fn start(directory: &Path, network: Network) -> Result<Self> {
        let mut operators = Self::default();
        let ports = reserve_free_ports(OPERATOR_COUNT)?;
        let addresses: Vec<_> = ports
            .iter()
            .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port.port)))
            .collect();
        let faults = <[watch::Sender<Option<Fault>>; OPERATOR_COUNT]>::default();
        for (file_name, byte_count) in [
            (NETWORK_FILE_NAME, Arc::default()),
            (
                WALLET_NETWORK_FILE_NAME,
                operators.wallet_byte_count.clone(),
            ),
        ] {
            let mut entries = Vec::new();
            for (index, fault) in faults.iter().enumerate() {
                let proxy = Proxy {
                    target: addresses[index],
                    fault: fault.subscribe(),
                    serves_peers: file_name == NETWORK_FILE_NAME,
                    byte_count: byte_count.clone(),
                    injected_fault_count: operators.injected_fault_count.clone(),
                };
                let url = Handle::current().block_on(proxy.start())?;
                entries.push(
                    OperatorKey::from_seed(&[index as u8; 32])
                        .to_operator(format!("operator-{index}"), vec![url]),
                );
            }
            let mut network = network.clone();
            network.set_operators(entries)?;
            write_toml(&directory.join(file_name), &network)?;
        }
        for (index, (fault, port)) in faults.into_iter().zip(ports).enumerate() {
            let address = addresses[index];
            operators.gateways.push(GatewayProcess {
                address,
                client: GatewayClient::new(
                    &format!("http://{address}"),
                    network.genesis.id(),
                    &ClientOptions::default(),
                )?,
                fault,
                child: spawn_gateway(directory, index, address)?,
                _port: port,
            });
        }
        Ok(operators)
    }

    /// Kills and starts each gateway, so that its cache hides no damage of a file.
    pub fn restart_gateways(&mut self, directory: &Path) -> Result<()> {
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            Handle::current().block_on(gateway.child.kill())?;
            gateway.child = spawn_gateway(directory, index, gateway.address)?;
        }
        Ok(())
    }

    pub fn set_fault(&self, operator_index: usize, fault: Option<Fault>) {
        self.gateways[operator_index].fault.send_replace(fault);
    }

    /// Returns the wallet's bytes and the injected faults since the previous call.
    pub fn take_counts(&mut self) -> (u64, u64) {
        let [byte_count, fault_count] = [&self.wallet_byte_count, &self.injected_fault_count]
            .map(|count| count.swap(0, Ordering::Relaxed));
        let call_count = self.count_failed_peer_calls();
        let previous_count = std::mem::replace(&mut self.failed_peer_call_count, call_count);
        // A restart resets the metrics.
        (
            byte_count,
            fault_count + call_count.saturating_sub(previous_count),
        )
    }

    /// Returns the number of wallets' calls that a peer has failed. A healthy peer can be late, but the wallet
    /// then turns to the fifth operator, so it has still called the faulty one.
    fn count_failed_peer_calls(&self) -> u64 {
        let count_cause =
            |cause| self.sum_metric(&format!("table_failures_total{{cause=\"{cause}\"}}"));
        ["peer_failed", "peer_late", "peer_silent", "peer_slow"]
            .map(count_cause)
            .iter()
            .sum()
    }

    /// Returns the number of damaged table files that the gateways have found.
    pub fn count_damaged_files(&self) -> u64 {
        self.sum_metric("damaged_table_files_total")
    }

    fn sum_metric(&self, name: &str) -> u64 {
        let requests = self
            .gateways
            .iter()
            .map(|gateway| gateway.fetch_metric(name));
        requests
            .filter_map(|request| Handle::current().block_on(request))
            .sum()
    }

    /// Returns once every archive has `headers`, and all tables have their leaves.
    pub fn wait_for_ledger(&self, headers: &[Header]) -> Result<()> {
        let wait = async {
            for gateway in &self.gateways {
                while gateway.has_reached(headers).await != Some(true) {
                    sleep(POLL_INTERVAL).await;
                }
            }
        };
        (Handle::current().block_on(timeout(CATCH_UP_TIMEOUT, wait)))
            .with_context(|| format!("a gateway is behind after timeout={CATCH_UP_TIMEOUT:?}"))
    }
}

impl GatewayProcess {
    async fn has_reached(&self, headers: &[Header]) -> Option<bool> {
        let tips = self.client.list_chain_tips().await.ok()?;
        let has_block = |header: &Header| {
            tips.iter()
                .any(|tip| tip.chain == header.chain && tip.height >= header.height)
        };
        let leaf_count = headers.iter().find_map(Header::seal)?.leaf_count;
        Some(
            headers.iter().all(has_block) && self.fetch_metric("table_leaves").await? >= leaf_count,
        )
    }

    async fn fetch_metric(&self, name: &str) -> Option<u64> {
        let (mut stream, mut metrics) =
            (TcpStream::connect(self.address).await.ok()?, String::new());
        stream
            .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
            .await
            .ok()?;
        stream.read_to_string(&mut metrics).await.ok()?;
        let prefix = format!("shardnote_gateway_{name} ");
        let value = metrics
            .lines()
            .find_map(|line| line.strip_prefix(&prefix))?;
        Some(value.parse::<f64>().ok()? as u64)
    }
}
