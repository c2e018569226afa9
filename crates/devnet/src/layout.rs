//! The files and processes of a generated network.
//!
//! ```text
//! devnet.toml                  the manifest; written last
//! network.toml, parameters/    what wallets and auditors need
//! processes/NAME/              config.toml, node.key or operator.key, node.key.{0,1}.wal, log, pid
//! data/NAME/                   the data directory
//! new-keys/                    the keys of added nodes until they have started
//! treasury/                    the mnemonic and wallet that hold the supply
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shardnote_api::ClientOptions;
use shardnote_command::files::{read_toml, write_toml};
use shardnote_gateway::GatewayRole;
use shardnote_protocol::{chain::ChainId, network::NodeEndpoint, signature::PublicKey};

/// The name of the network file in a network's directory.
pub const NETWORK_FILE_NAME: &str = "network.toml";
/// The name of the manifest in a network's directory.
pub const MANIFEST_FILE_NAME: &str = "devnet.toml";
/// The only certificate authority of a network whose gateways have TLS.
pub const CA_CERTIFICATE_FILE_NAME: &str = "ca-certificate.pem";
/// Locked by a command that starts or stops the devnet.
pub const LOCK_FILE_NAME: &str = "devnet.lock";
pub(crate) const TREASURY_MNEMONIC_PATH: &str = "treasury/mnemonic";
pub(crate) const KEY_FILE_NAME: &str = "node.key";
pub(crate) const OPERATOR_KEY_FILE_NAME: &str = "operator.key";
pub(crate) const MANIFEST_VERSION: u32 = 1;

/// The processes of a generated network.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub format_version: u32,
    /// Whether a port that another program has taken is an error instead of being replaced.
    pub has_fixed_ports: bool,
    /// The root's nodes by signer index, then those of zones and shards, then the gateways.
    pub processes: Vec<Process>,
}

/// One node or gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    /// Such as `root-0`, `zone-1-9`, `shard-0-3`, `gateway-0` or `gateway-0-serving-1`.
    pub name: String,
    pub host: String,
    /// The gRPC port. A node accepts its peers on the next one.
    pub port: u16,
    /// `None` for a gateway.
    pub member: Option<Member>,
    /// Whether `port` serves TLS, under [`CA_CERTIFICATE_FILE_NAME`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_tls: bool,
    /// Set for one of several gateway processes of an operator.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<GatewayPart>,
}

/// The position of a gateway process among those of its operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayPart {
    pub operator_index: usize,
    pub role: GatewayRole,
    /// Among the operator's processes with `role`.
    pub index: usize,
}

/// The position of a node in the genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub chain: ChainId,
    pub signer_index: u8,
    pub public_key: PublicKey,
}

/// Returns the options with which a client trusts the gateways of the network in `directory`.
pub fn read_client_options(directory: &Path) -> Result<ClientOptions> {
    let path = Some(directory.join(CA_CERTIFICATE_FILE_NAME)).filter(|path| path.exists());
    Ok(ClientOptions::from_ca_certificate_file(path.as_deref())?)
}

impl Manifest {
    /// Tells whether `directory` holds a completely generated network.
    pub fn exists_in(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE_NAME).exists()
    }

    /// Reads the manifest of the network in `directory`.
    pub fn read(directory: &Path) -> Result<Self> {
        ensure!(
            Self::exists_in(directory),
            "directory={directory:?} holds no devnet; `shardnote devnet up` creates one"
        );
        let manifest: Self = read_toml(&directory.join(MANIFEST_FILE_NAME))?;
        ensure!(
            manifest.format_version == MANIFEST_VERSION,
            "the devnet has format_version={}; expected {MANIFEST_VERSION}",
            manifest.format_version
        );
        Ok(manifest)
    }

    pub(crate) fn write(&self, directory: &Path) -> Result<()> {
        write_toml(&directory.join(MANIFEST_FILE_NAME), self)
    }

    pub(crate) fn list_gateway_urls(&self) -> Vec<String> {
        let gateways = self
            .processes
            .iter()
            .filter(|entry| entry.gateway_role().is_some_and(GatewayRole::is_public));
        gateways.map(Process::api_url).collect()
    }

    pub(crate) fn list_node_endpoints(&self) -> Vec<NodeEndpoint> {
        (self.processes.iter())
            .filter_map(|process| Some(process.to_endpoint(process.member?.public_key)))
            .collect()
    }
}

impl Process {
    pub(crate) fn to_endpoint(&self, public_key: PublicKey) -> NodeEndpoint {
        NodeEndpoint {
            public_key,
            peer_address: format!("{}:{}", self.host, self.peer_port()),
            api_url: self.api_url(),
        }
    }

    /// Tells whether this is a gateway instead of a node.
    pub fn is_gateway(&self) -> bool {
        self.member.is_none()
    }

    /// Returns the role of a gateway.
    pub fn gateway_role(&self) -> Option<GatewayRole> {
        (self.is_gateway()).then(|| self.part.map_or(GatewayRole::All, |part| part.role))
    }

    /// Returns the name of a gateway's operator.
    pub fn get_operator_name(&self) -> String {
        (self.part).map_or_else(
            || self.name.clone(),
            |part| format!("gateway-{}", part.operator_index),
        )
    }

    /// Returns the chain of a node.
    pub fn chain(&self) -> Option<ChainId> {
        self.member.map(|member| member.chain)
    }

    /// Returns the URL of the gRPC service.
    pub fn api_url(&self) -> String {
        let scheme = if self.has_tls { "https" } else { "http" };
        format!("{scheme}://{}:{}", self.host, self.port)
    }

    /// Returns the port on which a node accepts its peers.
    pub fn peer_port(&self) -> u16 {
        self.port + 1
    }

    /// Returns the directory of the configuration, key and log, within `network_directory`.
    pub fn get_directory(&self, network_directory: &Path) -> PathBuf {
        network_directory.join("processes").join(&self.name)
    }

    /// Returns the data directory, which holds no key.
    pub fn get_data_directory(&self, network_directory: &Path) -> PathBuf {
        network_directory.join("data").join(&self.name)
    }

    /// Returns the path of the `NodeConfig` or `GatewayConfig`.
    pub fn get_config_path(&self, network_directory: &Path) -> PathBuf {
        self.get_directory(network_directory).join("config.toml")
    }

    /// Returns the path of the log.
    pub fn get_log_path(&self, network_directory: &Path) -> PathBuf {
        self.get_directory(network_directory).join("log")
    }
}
