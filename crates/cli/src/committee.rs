//! `shardnote committee`: replaces the key of one node with the approval of 7 of its committee.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_command::probe::fetch_node_status;
use shardnote_command::{
    block_on,
    files::{read_network, read_toml, write_bytes, write_toml},
    output::Report,
};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
    key_change::KeyChange,
    network::{Network, NodeEndpoint},
    signature::{PublicKey, SigningKey},
};

const FORMAT_VERSION: u32 = 1;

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
    Apply(Files),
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
    /// The consensus view from which the new key votes [default: the current view, which requires that the old node is stopped]
    #[arg(long)]
    first_view: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    format_version: u32,
    peer_address: String,
    api_url: String,
    change: KeyChange,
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
            Self::Apply(files) => files.apply_proposal(),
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
        let (chain, member_index, endpoint) =
            (network.genesis.list_chains().find_map(find_seat))
                .with_context(|| format!("old_key={old_key:?} has no seat in the network"))?;
        let first_view = match self.first_view {
            Some(view) => view,
            None => block_on(fetch_first_view(&network, chain, member_index))?,
        };
        let change = KeyChange {
            chain,
            member_index: member_index as u8,
            public_key: self.new_key,
            first_view,
            approvals: Vec::new(),
        };
        network.get_seats(chain)?.check_change(&change)?;
        let proposal = Proposal {
            format_version: FORMAT_VERSION,
            peer_address: (self.peer_address).unwrap_or_else(|| endpoint.peer_address.clone()),
            api_url: self.api_url.unwrap_or_else(|| endpoint.api_url.clone()),
            change,
        };
        write_toml(&self.files.proposal_file, &proposal)?;
        Ok(describe_change(&proposal.change, "Proposed"))
    }
}

/// Returns a view that an honest node has reached, if the old node has stopped voting.
async fn fetch_first_view(network: &Network, chain: ChainId, member_index: usize) -> Result<u64> {
    let endpoints = network.list_endpoints(chain).into_iter();
    let statuses = join_all(endpoints.map(|e| fetch_node_status(network, &e.api_url))).await;
    let mut views: Vec<_> = statuses.iter().flatten().map(|s| s.view).collect();
    let response_count = views.len();
    ensure!(
        response_count >= QUORUM_SIZE,
        "only response_count={response_count} nodes of chain={chain} answer; pass --first-view"
    );
    views.sort_unstable_by(|a, b| b.cmp(a));
    let view = views[COMMITTEE_SIZE - QUORUM_SIZE];
    ensure!(
        statuses[member_index].is_err(),
        "the old node is still running: stop it, or pass a --first-view that chain={chain}, now at view={view}, reaches only after all of its nodes have the change"
    );
    // The stopped node may have voted in the next view.
    Ok(view + 2)
}

impl Files {
    fn read_files(&self) -> Result<(Network, Proposal)> {
        let proposal: Proposal = read_toml(&self.proposal_file)?;
        let format_version = proposal.format_version;
        ensure!(
            format_version == FORMAT_VERSION,
            "the proposal's format_version={format_version} is not supported; expected {FORMAT_VERSION}"
        );
        Ok((read_network(&self.network_file)?, proposal))
    }

    fn approve_proposal(&self, key: &SigningKey) -> Result<Report> {
        let (network, mut proposal) = self.read_files()?;
        let chain = proposal.change.chain;
        let seats = network.get_seats(chain)?;
        seats.check_change(&proposal.change)?;
        (seats.approve_change(&network.genesis, &mut proposal.change, key))
            .with_context(|| format!("this key has no seat in the committee of chain={chain}"))?;
        write_toml(&self.proposal_file, &proposal)?;
        Ok(describe_change(&proposal.change, "Approved"))
    }

    fn apply_proposal(&self) -> Result<Report> {
        let (mut network, proposal) = self.read_files()?;
        let change = proposal.change;
        let old_seats = network.get_seats(change.chain)?;
        (old_seats.clone()).apply_change(&network.genesis, &change)?;
        let old_key = old_seats.members[usize::from(change.member_index)];
        network.nodes.retain(|node| node.public_key != old_key);
        network.nodes.push(NodeEndpoint {
            public_key: change.public_key,
            peer_address: proposal.peer_address,
            api_url: proposal.api_url,
        });
        network.key_changes.push(change.clone());
        let text = network.to_toml();
        Network::from_toml(&text)?;
        write_bytes(&self.network_file, text.as_bytes())?;
        Ok(describe_change(&change, "Applied"))
    }
}

fn describe_change(change: &KeyChange, verb: &str) -> Report {
    let KeyChange {
        chain,
        member_index,
        public_key,
        first_view,
        approvals,
    } = change;
    let approval_count = approvals.len();
    let text = format!(
        "{verb}: seat {member_index} of {chain} goes to {public_key:?} from view {first_view}.\nApprovals: {approval_count} of the {QUORUM_SIZE} needed."
    );
    let json = json!({
        "chain": chain,
        "member_index": member_index,
        "public_key": public_key,
        "first_view": first_view,
        "approval_count": approval_count,
    });
    Report::new(json, text)
}
