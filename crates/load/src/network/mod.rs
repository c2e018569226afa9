//! Benchmark networks: a devnet directory with the setup trapdoor and the members' secret.
//!
//! ```text
//! benchmark.toml    the members' secret and the shard gateways
//! trapdoor          for the simulator
//! ```

mod command;
mod faults;
mod hosts;
mod tls;

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
pub use command::NetworkCommand;
pub use hosts::Hosts;
use serde::{Deserialize, Serialize};
use shardnote_api::{ClientOptions, Limits};
use shardnote_command::{
    files::{edit_toml, read_network, read_toml, write_toml},
    output::print_progress,
};
use shardnote_devnet::{
    Devnet, Manifest, NETWORK_FILE_NAME, NetworkPlan, Placement, Process, RoleCounts,
    generate_network, read_client_options,
};
use shardnote_gateway::GatewayConfig;
use shardnote_ledger::create_checkpoint;
use shardnote_protocol::{
    amount::Amount,
    chain::ShardId,
    digest::Digest,
    genesis::{GenesisCheckpoint, NetworkKind},
    network::Network,
};
use shardnote_wallet::WalletOptions;

use crate::{
    metrics_client::MetricsClient,
    simulator::Simulator,
    workload::{MAX_SHARER_COUNT, Members},
};

const BENCHMARK_FILE_NAME: &str = "benchmark.toml";
const BENCHMARK_FILE_VERSION: u32 = 1;
const TRAPDOOR_FILE_NAME: &str = "trapdoor";
const MAX_GATEWAY_CONNECTION_COUNT: u32 = 250_000;
const SHARDS_PER_ZONE: usize = 8;

/// The shape of a new benchmark network. `Default` is one shard with the defaults of the flags.
#[derive(Args, Clone, Debug, Default)]
#[command(next_help_heading = "New network")]
#[group(id = "network_settings")]
pub struct NetworkSettings {
    /// The number of shards, from 1 to 128 [default: 1]
    #[arg(long = "shards", value_name = "N")]
    pub shard_count: Option<usize>,
    /// The number of zones [default: one for every 8 shards]
    #[arg(long = "zones", value_name = "N")]
    pub zone_count: Option<usize>,
    /// The number of gateway operators on one machine [default: 1, or 5 with light wallets]
    #[arg(long = "gateways", value_name = "N")]
    pub gateway_count: Option<usize>,
    /// Run each operator's roles apart, with this many serving processes [default: one process with all roles]
    #[arg(long = "serving-processes", value_name = "N")]
    pub serving_count: Option<usize>,
    /// Divide the zones among this many ingest partitions of each operator [default: 1]
    #[arg(long = "ingest-partitions", value_name = "N")]
    pub partition_count: Option<NonZeroUsize>,
    /// The ingest processes of each partition [default: 2]
    #[arg(long = "ingest-copies", value_name = "N", requires = "serving_count")]
    pub copy_count: Option<usize>,
    /// The sync processes of each operator [default: 1]
    #[arg(long = "sync-processes", value_name = "N", requires = "serving_count")]
    pub sync_count: Option<usize>,
    /// Let the wallets' gateways serve TLS, under an authority of the network's own [default: with light wallets]
    #[arg(long = "tls")]
    pub has_tls: bool,
    /// The epoch, with which all timeouts scale [default: 1000, or more with few cores]
    #[arg(long)]
    pub epoch_ms: Option<u64>,
    /// The fee of every transaction [default: 0.01, or 0 with --balances]
    #[arg(long)]
    pub fee: Option<Amount>,
    /// The worker threads of each node [default: 2]
    #[arg(long = "node-threads", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub node_thread_count: Option<u16>,
    /// The nullifiers that each shard has at genesis
    #[arg(long = "checkpoint-nullifiers", value_name = "N")]
    pub checkpoint_nullifier_count: Option<u32>,
    /// The clear accounts that each shard has at genesis
    #[arg(long = "checkpoint-accounts", value_name = "N")]
    pub checkpoint_account_count: Option<u32>,
    /// Take the shards' checkpoints from this network file, instead of hashing their entries again
    #[arg(long = "checkpoints-from", value_name = "FILE", conflicts_with_all = ["checkpoint_nullifier_count", "checkpoint_account_count"])]
    pub checkpoint_network_file: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BenchmarkFile {
    format_version: u32,
    member_secret: Digest,
    /// Of n URLs, the one at index i follows the root and the shards that equal i modulo n.
    /// The network file lists only the gateways that follow every chain.
    shard_gateways: Vec<String>,
    /// The hosts of each site.
    #[serde(default)]
    sites: BTreeMap<String, BTreeSet<String>>,
}

/// What a load generator needs of a benchmark network.
#[derive(Clone)]
pub struct BenchmarkNetwork {
    pub directory: PathBuf,
    pub network: Network,
    pub processes: Vec<Process>,
    /// With these, a client trusts the gateways.
    pub client_options: ClientOptions,
    pub(crate) metrics_client: MetricsClient,
    pub members: Members,
    pub simulator: Arc<Simulator>,
    /// Of n URLs, the one at index i follows the root and the shards that equal i modulo n.
    pub shard_gateways: Vec<String>,
    /// The hosts of each site.
    pub sites: BTreeMap<String, BTreeSet<String>>,
}

/// Returns the shards that equal `index` modulo `modulus`. Each such set has about the same load.
pub fn list_interleaved_shards(shard_count: usize, index: usize, modulus: usize) -> Vec<ShardId> {
    let indexes = (index..shard_count).step_by(modulus);
    indexes.map(|index| ShardId(index as u8)).collect()
}

/// Returns the path of the `shardnote` executable, which is beside the running one.
pub fn find_shardnote_executable() -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("shardnote");
    ensure!(
        path.is_file(),
        "{path:?} is missing; build it with `cargo build --release --workspace`, and keep both executables in one directory"
    );
    Ok(path)
}

/// Opens the processes of the network in `directory`, which run [`find_shardnote_executable`].
pub fn open_devnet(directory: &Path) -> Result<Devnet> {
    Ok(Devnet::open(directory)?.with_executable(find_shardnote_executable()?))
}

impl NetworkSettings {
    /// Returns a checkpoint for each shard, or none at all.
    fn list_checkpoints(&self, shard_count: usize) -> Result<Vec<GenesisCheckpoint>> {
        if let Some(path) = &self.checkpoint_network_file {
            let genesis = read_network(path)?.genesis;
            let checkpoints = (genesis.shards.iter()).map_while(|shard| shard.checkpoint.clone());
            let checkpoints: Vec<_> = checkpoints.take(shard_count).collect();
            ensure!(
                checkpoints.len() == shard_count,
                "{path:?} has {} checkpoints; expected shard_count={shard_count}",
                checkpoints.len()
            );
            return Ok(checkpoints);
        }
        let nullifier_count = self.checkpoint_nullifier_count.unwrap_or(0);
        let account_count = self.checkpoint_account_count.unwrap_or(0);
        if (nullifier_count, account_count) == (0, 0) {
            return Ok(Vec::new());
        }
        let checkpoints = (0..shard_count).map(|index| {
            print_progress(&format!("Hashing the checkpoint of shard-{index}"));
            create_checkpoint(ShardId(index as u8), nullifier_count, account_count)
        });
        Ok(checkpoints.collect())
    }

    /// Returns `None` if each operator runs one process.
    fn count_roles(&self, hosts: Option<&Hosts>) -> Result<Option<RoleCounts>> {
        let defaults = RoleCounts::default();
        let partition_count = (self.partition_count).map_or(defaults.partition_count, usize::from);
        let roles = match hosts {
            Some(hosts) => hosts.count_roles(partition_count)?,
            None => self.serving_count.map(|serving_count| RoleCounts {
                serving_count,
                partition_count,
                copy_count: self.copy_count.unwrap_or(defaults.copy_count),
                sync_count: self.sync_count.unwrap_or(defaults.sync_count),
            }),
        };
        ensure!(
            roles.is_some() || self.partition_count.is_none(),
            "--ingest-partitions needs --serving-processes, or ingest hosts"
        );
        Ok(roles)
    }
}

/// All wallets of a generator share its address, so one client may use the whole gateway.
fn build_gateway_limits() -> Limits {
    let limits = Limits::for_bulk_clients();
    Limits {
        max_connections: MAX_GATEWAY_CONNECTION_COUNT,
        client_max_connections: MAX_GATEWAY_CONNECTION_COUNT,
        client_max_requests: 4 * MAX_GATEWAY_CONNECTION_COUNT,
        client_requests_per_second: 4 * MAX_GATEWAY_CONNECTION_COUNT,
        client_max_buffered_bytes: limits.max_buffered_bytes,
        ..limits
    }
}

/// Writes a benchmark network into `directory`, which must be empty or missing, for this machine
/// or for `hosts`. It starts nothing.
pub fn generate_benchmark_network(
    directory: &Path,
    settings: &NetworkSettings,
    hosts: Option<&Hosts>,
) -> Result<()> {
    let shard_count = settings.shard_count.unwrap_or(1);
    let zone_count = (settings.zone_count).unwrap_or(shard_count.div_ceil(SHARDS_PER_ZONE));
    let member_secret = Digest(rand::random());
    let shard_gateway_count = hosts.map_or(0, |hosts| hosts.shard_gateways.len());
    let defaults = NetworkPlan::new(shard_count, zone_count);
    let plan = NetworkPlan {
        kind: NetworkKind::Benchmark,
        gateway_count: hosts.map_or(settings.gateway_count.unwrap_or(1), Hosts::count_operators),
        roles: settings.count_roles(hosts)?,
        extra_gateway_count: shard_gateway_count,
        fee: settings.fee.unwrap_or(defaults.fee),
        epoch_ms: settings.epoch_ms,
        placement: hosts.map_or(Placement::Loopback { base_port: None }, Hosts::to_placement),
        customize_node: &|config| {
            if let Some(thread_count) = settings.node_thread_count {
                config.worker_thread_count = thread_count.into();
            }
        },
        customize_gateway: &|config| {
            // A benchmark network holds no real money, so it may serve plaintext on any interface.
            config.behind_tls_proxy = hosts.is_some();
            config.limits = build_gateway_limits();
        },
        ..defaults
    };
    plan.validate()?;
    ensure!(
        shard_gateway_count <= shard_count,
        "shard_gateway_count={shard_gateway_count} is more than shard_count={shard_count}"
    );
    let checkpoints = settings.list_checkpoints(shard_count)?;
    let plan = NetworkPlan {
        customize_genesis: &|parameters| {
            parameters.name = "benchmark".into();
            let members = Members::new(member_secret.0, shard_count);
            for sharer_index in 0..MAX_SHARER_COUNT {
                (members.with_sharer_index(sharer_index)).add_funders(parameters);
            }
            for (shard, checkpoint) in parameters.shards.iter_mut().zip(&checkpoints) {
                shard.checkpoint = Some(checkpoint.clone());
            }
        },
        ..plan
    };
    print_progress("Generating the circuit keys and the genesis");
    let (simulator, proving_keys) = Simulator::generate(&mut rand::rng());
    let manifest = generate_network(directory, &plan, &proving_keys)?;

    let mut shard_gateways = Vec::new();
    let first_index = manifest.processes.len() - shard_gateway_count;
    for (index, process) in manifest.processes[first_index..].iter().enumerate() {
        let shards = list_interleaved_shards(shard_count, index, shard_gateway_count);
        edit_toml(
            &process.get_config_path(directory),
            |config: &mut GatewayConfig| {
                config.followed_shards = Some(shards);
            },
        )?;
        shard_gateways.push(process.api_url());
    }
    edit_toml(
        &directory.join(NETWORK_FILE_NAME),
        |network: &mut Network| {
            network.gateways.retain(|url| !shard_gateways.contains(url));
            for operator in &mut network.operators {
                operator.urls.retain(|url| !shard_gateways.contains(url));
            }
        },
    )?;
    if settings.has_tls {
        tls::enable_tls(directory)?;
    }
    let trapdoor_path = directory.join(TRAPDOOR_FILE_NAME);
    (simulator.save(&trapdoor_path)).with_context(|| format!("cannot write {trapdoor_path:?}"))?;
    let file = BenchmarkFile {
        format_version: BENCHMARK_FILE_VERSION,
        member_secret,
        shard_gateways,
        sites: hosts.map(|hosts| hosts.sites.clone()).unwrap_or_default(),
    };
    write_toml(&directory.join(BENCHMARK_FILE_NAME), &file)
}

impl BenchmarkNetwork {
    pub(crate) fn build_wallet_options(&self) -> WalletOptions {
        WalletOptions {
            client: self.client_options.clone(),
            ..WalletOptions::default()
        }
    }

    /// Reads a directory that [`generate_benchmark_network`] wrote.
    pub fn open(directory: &Path) -> Result<Self> {
        let file: BenchmarkFile = read_toml(&directory.join(BENCHMARK_FILE_NAME))
            .with_context(|| format!("directory={directory:?} holds no benchmark network; `shardnote-bench network generate` creates one"))?;
        ensure!(
            file.format_version == BENCHMARK_FILE_VERSION,
            "{BENCHMARK_FILE_NAME} has format_version={}; expected {BENCHMARK_FILE_VERSION}",
            file.format_version
        );
        let network = read_network(&directory.join(NETWORK_FILE_NAME))?;
        let trapdoor_path = directory.join(TRAPDOOR_FILE_NAME);
        let simulator = Simulator::load(&trapdoor_path)
            .with_context(|| format!("cannot read {trapdoor_path:?}"))?;
        let client_options = read_client_options(directory)?;
        Ok(Self {
            metrics_client: MetricsClient::new(client_options.ca_certificate_pem.as_deref())?,
            client_options,
            directory: directory.into(),
            processes: Manifest::read(directory)?.processes,
            members: Members::new(file.member_secret.0, network.genesis.shards.len()),
            network,
            simulator: Arc::new(simulator),
            shard_gateways: file.shard_gateways,
            sites: file.sites,
        })
    }
}
