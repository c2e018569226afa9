//! The network file: the genesis, and the endpoints that may change without changing the network.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    certificate::CertificateError,
    chain::ChainId,
    configuration::{Configuration, ConfigurationError},
    genesis::{Genesis, GenesisParameters, NetworkKind},
    key_change::{KeyChange, Seats},
    operator::{Operator, OperatorError, validate_operators},
    signature::PublicKey,
};

/// The version of the network file format. Version 1 has no `operators`, and the key changes of
/// versions 1 and 2 have a `first_view`.
pub const NETWORK_FILE_VERSION: u32 = 3;

/// The contents of `network.toml`. Its `configurations` are in [`Self::genesis`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "NetworkText", into = "NetworkText")]
pub struct Network {
    pub format_version: u32,
    /// The URLs of the gateways that scan wallets and tools use. Parsing appends each URL of
    /// `operators` that is missing here.
    pub gateways: Vec<String>,
    /// The gateway operators. Servers identify one by its `public_key`, never by its index.
    pub operators: Vec<Operator>,
    /// A node that a configuration has added needs an entry only if its endpoints have changed.
    pub nodes: Vec<NodeEndpoint>,
    /// The approved key changes of all chains, oldest first. Only nodes need the newest list.
    pub key_changes: Vec<KeyChange>,
    pub genesis: Arc<Genesis>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkText {
    format_version: u32,
    gateways: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    operators: Vec<Operator>,
    nodes: Vec<NodeEndpoint>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    key_changes: Vec<KeyChange>,
    /// The recorded configurations, oldest first. Only the nodes that one has added need it here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    configurations: Vec<Configuration>,
    genesis: Arc<Genesis>,
}

/// Where a node listens.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
    #[error("the network file's operators are invalid: {0}")]
    Operator(#[from] OperatorError),
    #[error("the network file has operators, so it needs format_version=2 or later")]
    OperatorsInVersion1,
    #[error("SEAT-2: public_key={key:?} has more than one seat in the network")]
    RepeatedKey { key: PublicKey },
    #[error(
        "the network file has format_version={format_version}; expected 1 to {NETWORK_FILE_VERSION}"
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

impl TryFrom<NetworkText> for Network {
    type Error = ConfigurationError;

    fn try_from(text: NetworkText) -> Result<Self, ConfigurationError> {
        text.genesis.restore_configurations(&text.configurations)?;
        Ok(Self {
            format_version: text.format_version,
            gateways: text.gateways,
            operators: text.operators,
            nodes: text.nodes,
            key_changes: text.key_changes,
            genesis: text.genesis,
        })
    }
}

impl From<Network> for NetworkText {
    fn from(network: Network) -> Self {
        Self {
            format_version: network.format_version,
            gateways: network.gateways,
            operators: network.operators,
            nodes: network.nodes,
            key_changes: network.key_changes,
            configurations: network.genesis.list_configurations().cloned().collect(),
            genesis: network.genesis,
        }
    }
}

impl Network {
    /// Returns the number of operators that serve wallets.
    pub fn count_serving_operators(&self) -> usize {
        (self.operators.iter())
            .filter(|operator| !operator.urls.is_empty())
            .count()
    }

    /// Parses and validates a network file.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u32,
        }
        let Version { format_version } = toml::from_str(text)?;
        if !(1..=NETWORK_FILE_VERSION).contains(&format_version) {
            return Err(NetworkError::UnsupportedVersion { format_version });
        }
        let mut network: Self = toml::from_str(text)?;
        if format_version == 1 && !network.operators.is_empty() {
            return Err(NetworkError::OperatorsInVersion1);
        }
        validate_operators(&network.operators)?;
        network.append_operator_urls();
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
                if endpoint_count > 1 || network.find_endpoint(key).is_none() {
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

    /// Replaces the operators, and their URLs in `gateways`. It raises `format_version` if needed.
    pub fn set_operators(&mut self, operators: Vec<Operator>) -> Result<(), OperatorError> {
        validate_operators(&operators)?;
        let has_url = |operators: &[Operator], url: &String| {
            operators.iter().any(|operator| operator.urls.contains(url))
        };
        (self.gateways).retain(|url| !has_url(&self.operators, url) || has_url(&operators, url));
        self.format_version = NETWORK_FILE_VERSION;
        self.operators = operators;
        self.append_operator_urls();
        Ok(())
    }

    /// Returns a copy with a genesis of its own, which has only the configurations up to `max_number`.
    pub fn limit_configurations(&self, max_number: u64) -> Self {
        let genesis = Genesis::try_from(GenesisParameters::clone(&self.genesis))
            .expect("the parameters are those of a valid genesis");
        let configurations = (self.genesis.list_configurations())
            .take_while(|configuration| configuration.number <= max_number);
        (genesis.restore_configurations(configurations))
            .expect("the same genesis has adopted these configurations");
        let mut network = Self {
            genesis: Arc::new(genesis),
            ..self.clone()
        };
        (network.key_changes)
            .retain(|change| network.genesis.get_committee(change.chain).is_some());
        network
    }

    /// Replaces the key changes of all chains. The ledger records no address, so a new key without an
    /// endpoint takes that of its seat.
    pub fn set_key_changes(&mut self, key_changes: Vec<KeyChange>) -> Result<(), CertificateError> {
        let mut new_endpoints = Vec::new();
        for chain in self.genesis.list_chains() {
            let new_keys = Seats::new(&self.genesis, chain, &key_changes)?.members;
            for (old_key, public_key) in self.get_seats(chain)?.members.into_iter().zip(new_keys) {
                if let (Some(endpoint), None) =
                    (self.find_endpoint(old_key), self.find_endpoint(public_key))
                {
                    let endpoint = NodeEndpoint {
                        public_key,
                        ..endpoint.clone()
                    };
                    new_endpoints.push((old_key, endpoint));
                }
            }
        }
        for (old_key, endpoint) in new_endpoints {
            self.nodes.retain(|node| node.public_key != old_key);
            self.nodes.push(endpoint);
        }
        (self.key_changes, self.format_version) = (key_changes, NETWORK_FILE_VERSION);
        Ok(())
    }

    fn append_operator_urls(&mut self) {
        for url in self.operators.iter().flat_map(|operator| &operator.urls) {
            if !self.gateways.contains(url) {
                self.gateways.push(url.clone());
            }
        }
    }

    /// Returns the operators that serve wallets: those with at least one URL.
    pub fn list_public_operators(&self) -> impl Iterator<Item = &Operator> {
        (self.operators.iter()).filter(|operator| !operator.urls.is_empty())
    }

    /// Returns the operator that authenticates with `public_key`.
    pub fn find_operator(&self, public_key: PublicKey) -> Option<&Operator> {
        (self.operators.iter()).find(|operator| operator.public_key == public_key)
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
        members.filter_map(|key| self.find_endpoint(key)).collect()
    }

    fn find_endpoint(&self, key: PublicKey) -> Option<&NodeEndpoint> {
        let added_nodes = (self.genesis.list_configurations()).flat_map(Configuration::list_nodes);
        (self.nodes.iter().chain(added_nodes)).find(|node| node.public_key == key)
    }
}
