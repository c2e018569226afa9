//! The network file: the genesis, and the endpoints that may change without changing the network.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    certificate::CertificateError,
    chain::ChainId,
    genesis::{Genesis, NetworkKind},
    key_change::{KeyChange, Seats},
    signature::PublicKey,
};

/// The version of the network file format.
pub const NETWORK_FILE_VERSION: u32 = 1;

/// The contents of `network.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub format_version: u32,
    /// The URLs of the gateways.
    pub gateways: Vec<String>,
    pub nodes: Vec<NodeEndpoint>,
    /// The approved key changes of all chains, oldest first. Only nodes need the newest list.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_changes: Vec<KeyChange>,
    pub genesis: Arc<Genesis>,
}

/// Where a node listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEndpoint {
    pub public_key: PublicKey,
    /// `host:port` of the authenticated connections between nodes.
    pub peer_address: String,
    /// The URL of the node's gRPC service, which gateways use.
    pub api_url: String,
}

/// Why a network file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("the network file is invalid: {0}")]
    Syntax(#[from] toml::de::Error),
    #[error("the network file's key_changes are invalid: {0}")]
    KeyChange(#[from] CertificateError),
    #[error("SEAT-2: public_key={key:?} has more than one seat in the network")]
    RepeatedKey { key: PublicKey },
    #[error(
        "the network file has format_version={format_version}; expected {NETWORK_FILE_VERSION}"
    )]
    UnsupportedVersion { format_version: u32 },
    #[error(
        "the network file has {endpoint_count} endpoints for node {key:?} of chain={chain}; expected 1"
    )]
    EndpointCount {
        chain: ChainId,
        key: PublicKey,
        endpoint_count: usize,
    },
    #[error(
        "GEN-2: this is a benchmark network, whose load generator can create money; pass --allow-benchmark-network or set allow_benchmark_network to use it"
    )]
    BenchmarkNetwork,
}

impl Network {
    /// Parses and validates a network file.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u32,
        }
        let Version { format_version } = toml::from_str(text)?;
        if format_version != NETWORK_FILE_VERSION {
            return Err(NetworkError::UnsupportedVersion { format_version });
        }
        let network: Self = toml::from_str(text)?;
        let mut keys = BTreeSet::new();
        for chain in network.genesis.list_chains() {
            for key in network.get_seats(chain)?.members {
                if !keys.insert(key) {
                    return Err(NetworkError::RepeatedKey { key });
                }
                let endpoint_count = network
                    .nodes
                    .iter()
                    .filter(|node| node.public_key == key)
                    .count();
                if endpoint_count != 1 {
                    return Err(NetworkError::EndpointCount {
                        chain,
                        key,
                        endpoint_count,
                    });
                }
            }
        }
        Ok(network)
    }

    /// Returns the text of the network file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    /// Rule GEN-2: a benchmark network is refused unless `allow_benchmark_network`.
    pub fn check_kind(&self, allow_benchmark_network: bool) -> Result<(), NetworkError> {
        if self.genesis.kind == NetworkKind::Benchmark && !allow_benchmark_network {
            return Err(NetworkError::BenchmarkNetwork);
        }
        Ok(())
    }

    /// Returns the current keys of the committee of `chain`.
    pub fn get_seats(&self, chain: ChainId) -> Result<Seats, CertificateError> {
        Seats::new(&self.genesis, chain, &self.key_changes)
    }

    /// Returns the endpoints of the committee of `chain`, by signer index.
    pub fn list_endpoints(&self, chain: ChainId) -> Vec<&NodeEndpoint> {
        let members = self
            .get_seats(chain)
            .into_iter()
            .flat_map(|seats| seats.members);
        members
            .filter_map(|key| self.nodes.iter().find(|node| node.public_key == key))
            .collect()
    }
}
