//! `shardnote committee`: replaces the key of one node with the approval of 7 of its committee.

mod nodes;
mod proposal;
mod rules;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use shardnote_api::ClientOptions;
use shardnote_command::{
    block_on,
    files::{read_network, write_bytes, write_toml},
    output::Report,
};
use shardnote_protocol::{
    genesis::{MAX_FAULTY_COUNT, QUORUM_SIZE},
    key_change::{ChangeKind, KeyChange},
    network::{NETWORK_FILE_VERSION, Network},
    signature::{PublicKey, SigningKey},
};

use crate::approval::confirm_approval;
use crate::current_network::{Servers, learn_configurations};
use proposal::Proposal;

/// The steps of a key replacement, in order.
#[derive(Subcommand)]
pub enum CommitteeCommand {
    /// Write a proposal that gives a node's seat to a new key
    Propose(Propose),
    /// Add the approval of one node of the committee to a proposal
    Approve {
        #[command(flatten)]
        files: Files,
        /// The key file of the approving node
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Add a proposal with 7 approvals to a network file
    Apply {
        #[command(flatten)]
        files: Files,
        #[command(flatten)]
        addresses: ExpectedAddresses,
    },
}

/// The addresses of the new node, which the caller knows from another source than the proposal.
#[derive(Args)]
pub struct ExpectedAddresses {
    /// Refuse a proposal with another peer address
    #[arg(long)]
    peer_address: Option<String>,
    /// Refuse a proposal with another API URL
    #[arg(long)]
    api_url: Option<String>,
}

/// The files that every step uses.
#[derive(Args)]
pub struct Files {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The proposal
    #[arg(value_name = "PROPOSAL")]
    proposal_file: PathBuf,
}

/// The arguments of `shardnote committee propose`.
#[derive(Args)]
pub struct Propose {
    #[command(flatten)]
    files: Files,
    /// The public key that loses its seat
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    old_key: PublicKey,
    /// The public key that takes the seat
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    new_key: PublicKey,
    /// The host:port of the new node for its peers [default: that of the old node]
    #[arg(long)]
    peer_address: Option<String>,
    /// The URL of the new node for gateways [default: that of the old node]
    #[arg(long)]
    api_url: Option<String>,
    /// Trust only the certificate authorities in this PEM file for https nodes
    #[arg(long, value_name = "FILE", env = "SHARDNOTE_CA_CERTIFICATE")]
    ca_certificate: Option<PathBuf>,
}

fn parse_public_key(text: &str) -> Result<PublicKey, hex::FromHexError> {
    hex::FromHex::from_hex(text).map(PublicKey)
}

impl CommitteeCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Propose(command) => command.run(),
            Self::Approve { files, key_file } => {
                let seed = shardnote_node::read_key_file(&key_file)?;
                files.approve_proposal(&SigningKey::from_seed(&seed))
            }
            Self::Apply { files, addresses } => files.apply_proposal(&addresses),
        }
    }
}

impl Propose {
    fn run(self) -> Result<Report> {
        let (network, old_key) = (read_network(&self.files.network_file)?, self.old_key);
        let find_seat = |chain| {
            let endpoints = network.list_endpoints(chain);
            let index = endpoints.iter().position(|e| e.public_key == old_key)?;
            Some((chain, index, endpoints[index]))
        };
        let options = ClientOptions::from_ca_certificate_file(self.ca_certificate.as_deref())?;
        if network.genesis.list_chains().find_map(find_seat).is_none() {
            block_on(learn_configurations(&network, Servers::RootNodes, &options))
                .with_context(|| format!("old_key={old_key:?} has no seat in the network file"))?;
        }
        let (chain, member_index, endpoint) =
            (network.genesis.list_chains().find_map(find_seat))
                .with_context(|| format!("old_key={old_key:?} has no seat in the network"))?;
        let has_previous_change = network.get_seats(chain)?.last_change().is_some();
        let proof = match has_previous_change {
            true => block_on(nodes::fetch_change_proof(&network, chain, &options))?,
            false => None,
        };
        let change = KeyChange {
            chain,
            member_index: member_index as u8,
            public_key: self.new_key,
            kind: ChangeKind::Current {
                previous_change_height: proof.as_ref().map(|proof| proof.header.height),
            },
            approvals: Vec::new(),
        };
        let proposal = Proposal::new(
            change,
            proof.as_ref(),
            (self.peer_address).unwrap_or_else(|| endpoint.peer_address.clone()),
            self.api_url.unwrap_or_else(|| endpoint.api_url.clone()),
        );
        rules::check_terms(&proposal, &network)?;
        rules::check_replaceable(&self.files.proposal_file, &network)?;
        write_toml(&self.files.proposal_file, &proposal)?;
        if has_previous_change && proof.is_none() {
            eprintln!(
                "No node of chain={chain} shows a block under the previous key change. Complete that change first: the chain halts if more than {MAX_FAULTY_COUNT} seats wait for a new node."
            );
        }
        describe_proposal(&proposal, &network, "Proposed")
    }
}

impl ExpectedAddresses {
    fn check_proposal(&self, proposal: &Proposal) -> Result<()> {
        for (option, expected, address) in [
            ("--peer-address", &self.peer_address, &proposal.peer_address),
            ("--api-url", &self.api_url, &proposal.api_url),
        ] {
            if let Some(expected) = expected {
                ensure!(
                    expected == address,
                    "the proposal has address={address:?}, but {option} is {expected:?}"
                );
            }
        }
        Ok(())
    }
}

impl Files {
    fn read_files(&self) -> Result<(Network, Proposal)> {
        let proposal = Proposal::read_file(&self.proposal_file)?;
        let network = read_network(&self.network_file)?;
        let chain = proposal.change.chain;
        if network.genesis.get_committee(chain).is_none() {
            let certificate_file = std::env::var_os("SHARDNOTE_CA_CERTIFICATE").map(PathBuf::from);
            let options = ClientOptions::from_ca_certificate_file(certificate_file.as_deref())?;
            block_on(learn_configurations(&network, Servers::RootNodes, &options))
                .with_context(|| format!("the network file lacks chain={chain}"))?;
        }
        rules::check_terms(&proposal, &network)?;
        Ok((network, proposal))
    }

    fn approve_proposal(&self, key: &SigningKey) -> Result<Report> {
        let (network, mut proposal) = self.read_files()?;
        ensure!(
            !proposal.change.is_legacy(),
            "the proposal has a first_view, so an earlier release wrote it; propose the change again"
        );
        confirm_approval(&describe_terms(&proposal))?;
        proposal.add_approval(&network, key)?;
        write_toml(&self.proposal_file, &proposal)?;
        describe_proposal(&proposal, &network, "Approved")
    }

    fn apply_proposal(&self, addresses: &ExpectedAddresses) -> Result<Report> {
        let (mut network, proposal) = self.read_files()?;
        addresses.check_proposal(&proposal)?;
        let report = describe_proposal(&proposal, &network, "Applied")?;
        let (change, invalid_indexes) = proposal.verify_approvals(&network)?;
        let mut seats = network.get_seats(change.chain)?;
        let old_key = seats.members[usize::from(change.member_index)];
        if let Err(error) = seats.apply_change(&network.genesis, &change) {
            bail!("{error}{}", describe_invalid_approvals(&invalid_indexes));
        }
        proposal.replace_endpoint(&mut network, old_key, change.public_key);
        network.key_changes.push(change);
        network.format_version = NETWORK_FILE_VERSION;
        let text = network.to_toml();
        Network::from_toml(&text)?;
        write_bytes(&self.network_file, text.as_bytes())?;
        Ok(report)
    }
}

/// Returns every field that an approval signs.
fn describe_terms(proposal: &Proposal) -> String {
    let (change, peer_address, api_url) =
        (&proposal.change, &proposal.peer_address, &proposal.api_url);
    let (chain, member_index, public_key) = (change.chain, change.member_index, change.public_key);
    let mut text = format!(
        "seat {member_index} of {chain} goes to {public_key:?}, at {peer_address} and {api_url}."
    );
    if let ChangeKind::Current {
        previous_change_height: Some(height),
    } = change.kind
    {
        text += &format!(
            "\nThe keys that earlier changes have replaced sign no block above height {height}."
        );
    }
    text
}

/// `network` must not have the change yet.
fn describe_proposal(proposal: &Proposal, network: &Network, verb: &str) -> Result<Report> {
    let (change, invalid_indexes) = proposal.verify_approvals(network)?;
    let (chain, member_index, public_key) = (change.chain, change.member_index, change.public_key);
    let (peer_address, api_url) = (&proposal.peer_address, &proposal.api_url);
    // Rule SEAT-1 ignores the addresses, so these approvals bind the committee.
    let seats = network.get_seats(chain)?;
    let is_valid = |approval: &&_| seats.verify_approval(&network.genesis, &change, approval);
    let approval_count = proposal.change.approvals.iter().filter(is_valid).count();
    let address_approval_count = change.approvals.len();
    let text = format!(
        "{verb}: {}\nApprovals: {approval_count} of the {QUORUM_SIZE} needed, and {address_approval_count} for these addresses.{}",
        describe_terms(proposal),
        describe_invalid_approvals(&invalid_indexes)
    );
    let json = json!({
        "chain": chain,
        "member_index": member_index,
        "public_key": public_key,
        "peer_address": peer_address,
        "api_url": api_url,
        "approval_count": approval_count,
        "address_approval_count": address_approval_count,
        "invalid_approval_indexes": invalid_indexes,
    });
    Ok(Report::new(json, text))
}

/// Returns a line to append, or nothing if `signer_indexes` is empty.
fn describe_invalid_approvals(signer_indexes: &[u8]) -> String {
    match signer_indexes {
        [] => String::new(),
        _ => format!(
            "\n`apply` ignores the approvals of seats {signer_indexes:?}: the proposal was edited after them, or their network file has other key changes than this one. Those seats may approve again."
        ),
    }
}
