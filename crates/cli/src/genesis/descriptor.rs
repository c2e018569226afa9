//! What an operator publishes about one node.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shardnote_command::files::read_toml;
use shardnote_protocol::{
    chain::ChainId,
    encoding::encode,
    network::NodeEndpoint,
    peer_address::Host,
    signature::{PublicKey, Signature, SigningKey},
};

const FORMAT_VERSION: u32 = 1;
const SIGNATURE_NAMESPACE: &[u8] = b"shardnote 1 node descriptor";

/// A node's seat and addresses, signed by its key so that nobody else can claim or edit them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    format_version: u32,
    pub operator: String,
    pub chain: ChainId,
    pub host: String,
    /// The machines that can lose their power or their network together, such as a data centre.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub peer_port: u16,
    pub api_port: u16,
    pub public_key: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Descriptor {
    pub(super) fn new(
        key: &SigningKey,
        operator: String,
        chain: ChainId,
        host: String,
        site: Option<String>,
        [peer_port, api_port]: [u16; 2],
    ) -> Result<Self> {
        let public_key = key.public_key();
        let mut descriptor = Self {
            format_version: FORMAT_VERSION,
            operator,
            chain,
            host,
            site,
            peer_port,
            api_port,
            public_key,
            signature: [0; 64],
        };
        descriptor.signature = key
            .sign(SIGNATURE_NAMESPACE, &descriptor.encode_message())
            .0;
        descriptor.validate()?;
        Ok(descriptor)
    }

    /// Reads a descriptor, and checks its fields and its signature.
    pub fn read(path: &Path) -> Result<Self> {
        let descriptor: Self = read_toml(path)?;
        descriptor
            .validate()
            .with_context(|| format!("cannot use the descriptor {path:?}"))?;
        Ok(descriptor)
    }

    pub(super) fn to_endpoint(&self) -> NodeEndpoint {
        let host = if self.host.contains(':') {
            format!("[{}]", self.host)
        } else {
            self.host.clone()
        };
        NodeEndpoint {
            public_key: self.public_key,
            peer_address: format!("{host}:{}", self.peer_port),
            api_url: format!("http://{host}:{}", self.api_port),
        }
    }

    fn encode_message(&self) -> Vec<u8> {
        let mut message = encode(&(
            &self.operator,
            self.chain,
            &self.host,
            self.peer_port,
            self.api_port,
        ));
        message.extend(self.site.iter().flat_map(encode));
        message
    }

    fn validate(&self) -> Result<()> {
        let Self {
            format_version,
            operator,
            host,
            peer_port,
            api_port,
            ..
        } = self;
        ensure!(
            *format_version == FORMAT_VERSION,
            "format_version={format_version} is not supported; expected {FORMAT_VERSION}"
        );
        let site = self.site.as_ref().map(|site| ("site", site));
        for (field, name) in [("operator", operator)].into_iter().chain(site) {
            ensure!(
                !name.trim().is_empty() && !name.contains(char::is_control),
                "{field}={name:?} is not a name"
            );
        }
        host.parse::<Host>()?;
        ensure!(
            peer_port != api_port && *peer_port > 0 && *api_port > 0,
            "peer_port={peer_port} and api_port={api_port} must be two different ports above 0"
        );
        ensure!(
            self.public_key.verify(
                SIGNATURE_NAMESPACE,
                &self.encode_message(),
                &Signature(self.signature)
            ),
            "its signature is invalid: it was edited after `shardnote genesis init-node` wrote it"
        );
        Ok(())
    }
}
