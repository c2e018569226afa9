//! The configuration file of a gateway.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shardnote_api::key_file::read_key_file;
use shardnote_api::server::{OperatorAuthenticator, Priority, ServerOptions};
use shardnote_api::{Limits, ServerId, TlsFiles};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, Genesis, QUORUM_SIZE};
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;

use crate::GatewayError;

/// The part of an operator's work that one process does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GatewayRole {
    #[default]
    All,
    /// Follows chains, archives them, recovers their tags and batches read fences.
    Ingest,
    /// Takes the connections of wallets and other operators.
    Serving,
    /// Holds the light wallets' tables.
    Sync,
}

impl GatewayRole {
    pub fn is_all(&self) -> bool {
        *self == Self::All
    }

    /// Whether the network file lists the process, so that wallets connect to it.
    pub fn is_public(self) -> bool {
        matches!(self, Self::All | Self::Serving)
    }

    pub(crate) fn has_archive(self) -> bool {
        matches!(self, Self::All | Self::Ingest)
    }

    /// Returns the name in the configuration.
    pub fn name(self) -> &'static str {
        match self {
            Self::All => "all",
            Self::Ingest => "ingest",
            Self::Serving => "serving",
            Self::Sync => "sync",
        }
    }
}

/// The settings of a gateway. Unknown keys are an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// What this process does. The default is everything.
    #[serde(default, skip_serializing_if = "GatewayRole::is_all")]
    pub role: GatewayRole,
    /// For the roles `serving` and `sync`: the operator's ingest processes. Together they must follow
    /// every shard, and should do so twice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ingest_urls: Vec<String>,
    /// For the role `serving`: the operator's sync processes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sync_urls: Vec<String>,
    /// The network file. The proving keys are in `parameters/` beside it.
    pub network_file: PathBuf,
    /// The operator's key file, with mode 600; the network file must list its keys. A gateway
    /// without one shares the nodes' quota for unauthenticated clients and serves no light wallet.
    pub key_file: Option<PathBuf>,
    /// Holds the archive, which the gateway rebuilds from the nodes if it is lost. It is empty for
    /// the role `serving`, which writes no file.
    #[serde(default)]
    pub data_directory: PathBuf,
    /// Serves gRPC, the status page, metrics and health checks.
    pub listen_address: SocketAddr,
    /// Rule GEN-2: accepts a network whose load generator can create money.
    #[serde(default)]
    pub allow_benchmark_network: bool,
    /// Allows plaintext off loopback and identifies clients by `X-Forwarded-For`. Only the proxy
    /// may be able to reach `listen_address`, because any other client could forge that header.
    #[serde(default)]
    pub behind_tls_proxy: bool,
    /// The number of nodes that receive each submission at once.
    #[serde(default = "get_default_forward_node_count")]
    pub forward_node_count: usize,
    /// Follows only these shards, their zones and the root, so that several gateways can share the
    /// traffic of a load generator or an audit. Scan wallets cannot use such a gateway. The default is every chain.
    pub followed_shards: Option<Vec<ShardId>>,
    /// The memory for the light wallets' tables, which are otherwise read from disk; a normal day
    /// has 2.4 GB. With 0, with `followed_shards` or without `key_file`, the gateway builds none.
    #[serde(default = "get_default_table_cache_bytes")]
    pub table_cache_bytes: u64,
    /// The memory for the blocks that an outage of the root or a zone leaves unsealed, in a process that
    /// serves light wallets; 2 GiB if unset. Older ones are read from the archive for each table.
    pub unsealed_block_bytes: Option<u64>,
    /// Prunes no block and accepts no pruned one, so that a later audit can verify the certificates
    /// inside old blocks too. It is off because the history then takes several times the disk,
    /// and the gateway cannot catch up on heights that all nodes have pruned. Turn it on for an
    /// auditor's gateway if audits are more than 2 days apart. See `journal/retention.md`.
    #[serde(default)]
    pub keep_whole_blocks: bool,
    /// The number of blocks in one range file of a new history; 16,384 if unset.
    pub range_height_count: Option<NonZeroU32>,
    /// The only certificate authorities to trust for the `https` URLs of the network file, as PEM.
    /// The default is the system's.
    pub ca_certificate_file: Option<PathBuf>,
    /// Serves TLS with this identity.
    pub tls: Option<TlsFiles>,
    /// Rate and size limits.
    #[serde(default)]
    pub limits: Limits,
}

/// Up to three nodes may accept a transaction and then not relay it, so one more gets it.
pub const DEFAULT_FORWARD_NODE_COUNT: usize = COMMITTEE_SIZE - QUORUM_SIZE + 1;

/// About 2 minutes of the peak.
pub(crate) const DEFAULT_UNSEALED_BLOCK_BYTES: u64 = 2 << 30;

fn get_default_forward_node_count() -> usize {
    DEFAULT_FORWARD_NODE_COUNT
}

fn get_default_table_cache_bytes() -> u64 {
    8 << 30
}

/// Returns the priority of the reads for the gRPC method at `path`.
fn get_priority(path: &str) -> Priority {
    match path
        .strip_prefix("/shardnote.v1.")
        .and_then(|method| method.split_once('/'))
    {
        Some(
            ("Tables", _)
            | ("Gateway", "GetSegment" | "StreamSegments" | "GetFrame" | "GetLocalBatches"),
        ) => Priority::Sync,
        // Opening a cohort needs only a core, and a delay fails all of its waits.
        Some(("Records", "StreamCohortAnswers")) => Priority::Payment,
        // A first payment waits for its proving key, and an invoice for the prefixes, but the responses are large.
        Some(("Records", _) | ("Gateway", "GetProvingKey" | "GetSpendPrefixes")) => Priority::Wait,
        _ => Priority::Payment,
    }
}

/// 0.2 s of the feed at the peak, so that a stream keeps up although its task gets few turns.
const FEED_BUFFER_BYTES: usize = 4 << 20;
/// The file descriptors of the archive and the tables.
const STORE_DESCRIPTOR_COUNT: u64 = 256;

/// Makes `options` authenticate other operators, and reserve a descriptor for each server of `network`.
pub(crate) fn add_network_options(
    options: &mut ServerOptions,
    network: &Network,
    operator_key: Option<&OperatorKey>,
) {
    let server_count = network.nodes.len() + network.gateways.len();
    options.reserved_descriptor_count = STORE_DESCRIPTOR_COUNT + server_count as u64;
    options.authenticator = operator_key.map(|key| {
        let server = ServerId::Gateway(key.public_key());
        OperatorAuthenticator::new(*network.genesis.id(), server, &network.operators).into()
    });
}

impl GatewayConfig {
    /// Returns a configuration with the default of every optional setting.
    pub fn new(network_file: PathBuf, data_directory: PathBuf, listen_address: SocketAddr) -> Self {
        Self {
            role: GatewayRole::All,
            ingest_urls: Vec::new(),
            sync_urls: Vec::new(),
            network_file,
            key_file: None,
            data_directory,
            listen_address,
            allow_benchmark_network: false,
            behind_tls_proxy: false,
            forward_node_count: get_default_forward_node_count(),
            followed_shards: None,
            table_cache_bytes: get_default_table_cache_bytes(),
            unsealed_block_bytes: None,
            keep_whole_blocks: false,
            range_height_count: None,
            ca_certificate_file: None,
            tls: None,
            limits: Limits::default(),
        }
    }

    pub(crate) fn build_server_options(&self) -> Result<ServerOptions, GatewayError> {
        let address = self.listen_address;
        if self.tls.is_none()
            && !self.behind_tls_proxy
            && !address.ip().to_canonical().is_loopback()
        {
            return Err(GatewayError::PlaintextOffLoopback { address });
        }
        if !(1..=COMMITTEE_SIZE).contains(&self.forward_node_count) {
            return Err(GatewayError::ForwardNodeCount {
                forward_node_count: self.forward_node_count,
            });
        }
        Ok(ServerOptions {
            limits: self.limits.clone(),
            tls_acceptor: self.tls.as_ref().map(TlsFiles::load_acceptor).transpose()?,
            is_behind_proxy: self.behind_tls_proxy,
            max_send_buffer_bytes: (self.role == GatewayRole::Ingest).then_some(FEED_BUFFER_BYTES),
            accepts_browsers: true,
            get_priority: Some(get_priority),
            ..ServerOptions::default()
        })
    }

    /// Whether the process builds the light wallets' tables, if it has an operator key.
    pub(crate) fn has_tables(&self) -> bool {
        matches!(self.role, GatewayRole::All | GatewayRole::Sync)
            && self.table_cache_bytes > 0
            && self.followed_shards.is_none()
    }

    /// Fails if a key that `role` needs is missing, or if one is set that it would ignore.
    pub(crate) fn check_role(&self) -> Result<(), GatewayError> {
        use GatewayRole::{All, Ingest, Serving, Sync};
        let has_directory = !self.data_directory.as_os_str().is_empty();
        // Whether the key is set, the roles that need it, and the further roles that allow it.
        let rules: [(_, _, &[_], &[_]); _] = [
            (
                "key_file",
                self.key_file.is_some(),
                &[Ingest, Serving, Sync],
                &[All],
            ),
            ("data_directory", has_directory, &[All, Ingest, Sync], &[]),
            (
                "ingest_urls",
                !self.ingest_urls.is_empty(),
                &[Serving, Sync],
                &[],
            ),
            ("sync_urls", !self.sync_urls.is_empty(), &[Serving], &[]),
            (
                "followed_shards",
                self.followed_shards.is_some(),
                &[],
                &[All, Ingest],
            ),
            (
                "keep_whole_blocks",
                self.keep_whole_blocks,
                &[],
                &[All, Ingest],
            ),
        ];
        let role = self.role.name();
        for (key, is_set, needing_roles, allowing_roles) in rules {
            match (is_set, needing_roles.contains(&self.role)) {
                (false, true) => return Err(GatewayError::MissingKey { role, key }),
                (true, false) if !allowing_roles.contains(&self.role) => {
                    return Err(GatewayError::UnusedKey { role, key });
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(crate) fn list_followed_chains(
        &self,
        genesis: &Genesis,
    ) -> Result<Vec<ChainId>, GatewayError> {
        let Some(shards) = &self.followed_shards else {
            return Ok(genesis.list_chains().collect());
        };
        if let Some(&shard) = shards
            .iter()
            .find(|&&shard| genesis.get_shard(shard).is_none())
        {
            return Err(GatewayError::UnknownShard { shard });
        }
        // The ingest processes of an operator divide the added shards as they do those of the genesis.
        let is_inherited = |shard: &ShardId| {
            let index = usize::from(shard.0) % genesis.shards.len();
            self.role == GatewayRole::Ingest && shards.contains(&ShardId(index as u8))
        };
        let is_followed = |chain: &ChainId| {
            let inherited = genesis.list_shards().filter(is_inherited);
            let mut shard_chains = shards.iter().copied().chain(inherited).map(ChainId::Shard);
            *chain == ChainId::Root
                || shard_chains
                    .any(|shard| shard == *chain || genesis.get_parent(shard) == Some(*chain))
        };
        Ok(genesis.list_chains().filter(is_followed).collect())
    }

    /// Reads `key_file`, if it is set, and checks that `network` lists both of its public keys.
    pub(crate) fn load_operator_key(
        &self,
        network: &Network,
    ) -> Result<Option<OperatorKey>, GatewayError> {
        let Some(path) = &self.key_file else {
            return Ok(None);
        };
        let key = OperatorKey::from_seed(&*read_key_file(path)?);
        let public_key = key.public_key();
        match network.find_operator(public_key) {
            Some(operator) if operator.encryption_key == key.encryption_key() => Ok(Some(key)),
            _ => Err(GatewayError::UnlistedOperator { public_key }),
        }
    }

    pub(crate) fn load_network(&self) -> Result<Network, GatewayError> {
        let path = self.network_file.clone();
        let text =
            std::fs::read_to_string(&path).map_err(|source| GatewayError::File { path, source })?;
        let network = Network::from_toml(&text)?;
        network.check_kind(self.allow_benchmark_network)?;
        Ok(network)
    }
}
