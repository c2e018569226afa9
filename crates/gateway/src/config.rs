//! The configuration file of a gateway.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shardnote_api::key_file::read_key_file;
use shardnote_api::server::ServerOptions;
use shardnote_api::{Limits, TlsFiles};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, Genesis, QUORUM_SIZE};
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;

use crate::GatewayError;

/// The settings of a gateway. Unknown keys are an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The network file. The proving keys are in `parameters/` beside it.
    pub network_file: PathBuf,
    /// The operator's key file, with mode 600; the operator list must have its keys. A gateway
    /// without one shares the nodes' quota for unauthenticated clients and serves no light wallet.
    pub key_file: Option<PathBuf>,
    /// Holds the archive, which the gateway rebuilds from the nodes if it is lost.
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
    /// The memory of the whole process. The default is 8 GiB more than `table_cache_bytes`, or
    /// 16 GiB without that, and at most 3/4 of the machine's memory.
    pub memory_bytes: Option<u64>,
    /// The most memory for the light wallets' tables, which are otherwise read from disk; a normal day
    /// has 2.4 GB. The default is half of `memory_bytes`. With 0, with `followed_shards` or without
    /// `key_file`, the gateway builds none.
    pub table_cache_bytes: Option<u64>,
    /// Prunes no block and accepts no pruned one, so that a later audit can verify the certificates
    /// inside old blocks too. It is off because the history then takes several times the disk,
    /// and the gateway cannot catch up on heights that all nodes have pruned. Turn it on for an
    /// auditor's gateway if audits are more than 2 days apart. See `journal/retention.md`.
    #[serde(default)]
    pub keep_whole_blocks: bool,
    /// The number of blocks in one range file of a new history; 16,384 if unset.
    pub range_height_count: Option<NonZeroU32>,
    /// Serves TLS with this identity.
    pub tls: Option<TlsFiles>,
    /// Rate and size limits.
    #[serde(default)]
    pub limits: Limits,
}

/// Up to three nodes may accept a transaction and then not relay it, so one more gets it.
pub const DEFAULT_FORWARD_NODE_COUNT: usize = COMMITTEE_SIZE - QUORUM_SIZE + 1;

fn get_default_forward_node_count() -> usize {
    DEFAULT_FORWARD_NODE_COUNT
}

/// The file descriptors of the archive and the tables.
const STORE_DESCRIPTOR_COUNT: u64 = 256;

/// Returns the file descriptors of the stores and of the connections to the servers of `network`.
pub(crate) fn count_reserved_descriptors(network: &Network) -> u64 {
    STORE_DESCRIPTOR_COUNT + (network.nodes.len() + network.gateways.len()) as u64
}

impl GatewayConfig {
    /// Returns a configuration with the default of every optional setting.
    pub fn new(network_file: PathBuf, data_directory: PathBuf, listen_address: SocketAddr) -> Self {
        Self {
            network_file,
            key_file: None,
            data_directory,
            listen_address,
            allow_benchmark_network: false,
            behind_tls_proxy: false,
            forward_node_count: get_default_forward_node_count(),
            followed_shards: None,
            memory_bytes: None,
            table_cache_bytes: None,
            keep_whole_blocks: false,
            range_height_count: None,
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
            accepts_browsers: true,
            ..ServerOptions::default()
        })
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
        let is_followed = |chain: &ChainId| {
            let mut shard_chains = shards.iter().copied().map(ChainId::Shard);
            *chain == ChainId::Root
                || shard_chains
                    .any(|shard| shard == *chain || genesis.get_parent(shard) == Some(*chain))
        };
        Ok(genesis.list_chains().filter(is_followed).collect())
    }

    /// Reads `key_file`, if it is set.
    pub(crate) fn load_operator_key(&self) -> Result<Option<OperatorKey>, GatewayError> {
        let seed = self.key_file.as_deref().map(read_key_file).transpose()?;
        Ok(seed.map(|seed| OperatorKey::from_seed(&seed)))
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
