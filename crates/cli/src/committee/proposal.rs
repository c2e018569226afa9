//! The file that operators pass around to approve a key change.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shardnote_command::files::read_toml;
use shardnote_protocol::{
    certificate::HeaderProof,
    encoding::{decode, encode},
    key_change::{KeyChange, Seats},
    network::{Network, NodeEndpoint},
    signature::{PublicKey, Signature, SigningKey},
};

const FORMAT_VERSION: u32 = 3;
/// Version 2 holds a legacy change. No approval of version 1 covers the addresses.
const MIN_FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Proposal {
    format_version: u32,
    pub peer_address: String,
    pub api_url: String,
    /// In hexadecimal, the proof of a header at the change's `previous_change_height`.
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_change_proof: Option<String>,
    /// By signer index, the approvers' signatures of both addresses. No verifier of `change` needs them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    address_approvals: Vec<(u8, Signature)>,
    pub change: KeyChange,
}

impl Proposal {
    pub fn new(
        change: KeyChange,
        previous_change_proof: Option<&HeaderProof>,
        peer_address: String,
        api_url: String,
    ) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            peer_address,
            api_url,
            previous_change_proof: previous_change_proof.map(|proof| hex::encode(encode(proof))),
            address_approvals: Vec::new(),
            change,
        }
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let proposal: Self = read_toml(path)?;
        let format_version = proposal.format_version;
        ensure!(
            (MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&format_version),
            "the proposal's format_version={format_version} is not supported; expected {MIN_FORMAT_VERSION} to {FORMAT_VERSION}. Propose the change again"
        );
        Ok(proposal)
    }

    /// Returns the unverified proof.
    pub fn decode_previous_change_proof(&self) -> Result<HeaderProof> {
        let text = self
            .previous_change_proof
            .as_ref()
            .context("it is missing")?;
        Ok(decode(&hex::decode(text)?)?)
    }

    /// Signs the change and both addresses with `key`.
    pub fn add_approval(&mut self, network: &Network, key: &SigningKey) -> Result<()> {
        let chain = self.change.chain;
        let seats = network.get_seats(chain)?;
        let index = (seats.approve_change(&network.genesis, &mut self.change, key))
            .with_context(|| format!("this key has no seat in the committee of chain={chain}"))?;
        let (namespace, message) = self.encode_addresses(network, &seats);
        (self.address_approvals).retain(|(signer_index, _)| *signer_index != index);
        (self.address_approvals).push((index, key.sign(&namespace, &message)));
        Ok(())
    }

    /// Returns the change with only the approvals that are valid under `network` and cover both
    /// addresses, and the signer indexes of the others.
    pub fn verify_approvals(&self, network: &Network) -> Result<(KeyChange, Vec<u8>)> {
        let seats = network.get_seats(self.change.chain)?;
        let (namespace, message) = self.encode_addresses(network, &seats);
        let is_invalid = |approval: &mut (u8, Signature)| {
            let covers_addresses = |(index, signature): &(u8, Signature)| {
                *index == approval.0
                    && seats.members[usize::from(*index)].verify(&namespace, &message, signature)
            };
            !(seats.verify_approval(&network.genesis, &self.change, approval)
                && self.address_approvals.iter().any(covers_addresses))
        };
        let mut change = self.change.clone();
        let invalid_approvals = change.approvals.extract_if(.., is_invalid);
        let invalid_indexes = invalid_approvals.map(|(index, _)| index).collect();
        Ok((change, invalid_indexes))
    }

    /// Replaces the endpoint of `old_key` with one of `public_key` at the proposed addresses.
    pub fn replace_endpoint(
        &self,
        network: &mut Network,
        old_key: PublicKey,
        public_key: PublicKey,
    ) {
        network
            .nodes
            .retain(|node| ![old_key, public_key].contains(&node.public_key));
        network.nodes.push(NodeEndpoint {
            public_key,
            peer_address: self.peer_address.clone(),
            api_url: self.api_url.clone(),
        });
    }

    /// Returns the namespace and the message that `address_approvals` sign.
    fn encode_addresses(&self, network: &Network, seats: &Seats) -> (Vec<u8>, Vec<u8>) {
        let namespace = encode(&("shardnote key change addresses", network.genesis.id()));
        let id = self.change.compute_id(seats.last_change());
        (namespace, encode(&(id, &self.peer_address, &self.api_url)))
    }
}
