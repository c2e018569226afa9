//! The configuration file of a node, and the files that it names.

use crate::{NodeError, membership::Membership};
use serde::{Deserialize, Serialize};
use shardnote_api::key_file::read_key_file;
use shardnote_protocol::network::Network;
use std::{
    fs,
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

/// The settings of one node process. Its chain and committee index follow from its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub network_file: PathBuf,
    /// Holds the 32-byte Ed25519 seed in hexadecimal, with mode 600. The log is
    /// beside it, so this directory must be writable.
    pub key_file: PathBuf,
    /// May be lost, restored from a backup or damaged at any time.
    pub data_directory: PathBuf,
    /// Accepts the authenticated connections of other nodes.
    pub peer_listen_address: SocketAddr,
    /// Accepts the gRPC requests of gateways and operators.
    pub api_listen_address: SocketAddr,
    /// The number of threads for networking and consensus, and of parallel verification jobs.
    #[serde(default = "get_default_worker_thread_count")]
    pub worker_thread_count: usize,
    /// Rule GEN-2: a benchmark network is refused unless this is set.
    #[serde(default)]
    pub allow_benchmark_network: bool,
    /// The number of blocks in one range file of a new history; 16,384 if unset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub range_height_count: Option<NonZeroU32>,
    /// The only certificate authorities to trust when the node fetches old blocks from `https`
    /// gateways, as PEM. The default is the system's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate_file: Option<PathBuf>,
}

fn get_default_worker_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

impl NodeConfig {
    /// Reads a configuration file. Relative paths in it start at the file's directory.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let mut config: Self = toml::from_str(&read_text(path)?)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for path in [
            &mut config.network_file,
            &mut config.key_file,
            &mut config.data_directory,
        ]
        .into_iter()
        .chain(&mut config.ca_certificate_file)
        {
            *path = directory.join(&*path);
        }
        Ok(config)
    }

    pub(crate) fn load_network(&self) -> Result<Network, NodeError> {
        let network = Network::from_toml(&read_text(&self.network_file)?)?;
        network.check_kind(self.allow_benchmark_network)?;
        Ok(network)
    }

    pub(crate) fn load_membership(&self, network: &Network) -> Result<Membership, NodeError> {
        let seed = read_key_file(&self.key_file)?;
        Membership::new(network.genesis.clone(), &network.key_changes, &seed)
    }
}

fn read_text(path: &Path) -> Result<String, NodeError> {
    fs::read_to_string(path).map_err(NodeError::from_file_error(path))
}
