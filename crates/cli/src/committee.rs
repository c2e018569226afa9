//! `shardnote committee`: replaces the key of one node with the approval of 7 of its committee.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_api::NodeMode;
use shardnote_command::probe::fetch_node_status;
use shardnote_command::{
    block_on,
    files::{read_network, read_toml, write_bytes, write_toml},
    output::Report,
};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{MAX_FAULTY_COUNT, QUORUM_SIZE},
    key_change::{KeyChange, count_changes},
    network::{Network, NodeEndpoint},
    peer_address::PeerAddress,
    signature::{PublicKey, SigningKey},
};

const FORMAT_VERSION: u32 = 2;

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
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    format_version: u32,
    /// The changes that were in effect at `change.first_view`. Format 1 lacks it.
    #[serde(default)]
    previous_change_count: usize,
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
            Self::Approve { files, key_file } => files.approve_proposal(&key_file),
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
        let change = KeyChange {
            chain,
            member_index: member_index as u8,
            public_key: self.new_key,
            first_view: block_on(fetch_next_view(&network, chain, member_index))?,
            approvals: Vec::new(),
        };
        let proposal = Proposal {
            format_version: FORMAT_VERSION,
            previous_change_count: count_changes(network.get_seats(chain)?.last_change()),
            peer_address: (self.peer_address).unwrap_or_else(|| endpoint.peer_address.clone()),
            api_url: self.api_url.unwrap_or_else(|| endpoint.api_url.clone()),
            change,
        };
        proposal.check_terms(&network)?;
        write_toml(&self.files.proposal_file, &proposal)?;
        Ok(describe_change(&proposal.change, "Proposed"))
    }
}

/// Returns the view after one that a correct node of `chain` has reached. Fails unless the chain keeps
/// a quorum without the seat of `member_index`, and exactly the changes of `network` are in effect.
async fn fetch_next_view(network: &Network, chain: ChainId, member_index: usize) -> Result<u64> {
    let change_count = count_changes(network.get_seats(chain)?.last_change());
    let mut endpoints = network.list_endpoints(chain);
    endpoints.remove(member_index);
    let statuses = join_all(
        endpoints
            .iter()
            .map(|e| fetch_node_status(network, &e.api_url)),
    )
    .await;
    let voters = Vec::from_iter(
        statuses
            .iter()
            .flatten()
            .filter(|status| status.mode == NodeMode::Voting),
    );
    let voter_count = voters.len();
    ensure!(
        voter_count >= QUORUM_SIZE,
        "only voter_count={voter_count} other nodes of chain={chain} answer at their api_url and vote; a key change needs {QUORUM_SIZE}"
    );
    let current_voters = voters
        .iter()
        .filter(|status| status.key_change_count as usize == change_count);
    let mut views = Vec::from_iter(current_voters.map(|status| status.view));
    ensure!(
        views.len() >= QUORUM_SIZE,
        "the network file has change_count={change_count} key changes of chain={chain}, but its nodes vote under {:?}; complete the previous change, or use the current network file",
        Vec::from_iter(voters.iter().map(|status| status.key_change_count))
    );
    views.sort_unstable_by(|a, b| b.cmp(a));
    Ok(views[MAX_FAULTY_COUNT].saturating_add(1))
}

impl Proposal {
    /// Checks all that `apply` needs except the approvals. Every step calls it, because an approved
    /// change cannot be revoked.
    fn check_terms(&self, network: &Network) -> Result<()> {
        self.peer_address.parse::<PeerAddress>()?;
        let change = &self.change;
        let seats = network.get_seats(change.chain)?;
        seats.check_change(change)?;
        // Rule SEAT-6 would refuse the real blocks since the first views of 4 changes that had waited.
        let (change_count, previous_change_count) = (
            count_changes(seats.last_change()),
            self.previous_change_count,
        );
        ensure!(
            change_count == previous_change_count,
            "the proposal follows previous_change_count={previous_change_count} key changes, but the network file has change_count={change_count}; use the current network file, or propose the change again"
        );
        for chain in network
            .genesis
            .list_chains()
            .filter(|chain| *chain != change.chain)
        {
            ensure!(
                !network
                    .get_seats(chain)?
                    .members
                    .contains(&change.public_key),
                "SEAT-2: public_key={:?} already has a seat on chain={chain}",
                change.public_key
            );
        }
        let mut network = network.clone();
        let old_key = seats.members[usize::from(change.member_index)];
        self.replace_endpoint(&mut network, old_key, old_key);
        Network::from_toml(&network.to_toml())?;
        Ok(())
    }

    /// Stores the proposal beside `key_file`, unless that key has approved a conflicting one. Two sets of
    /// 7 approvals share a correct operator, so no two changes can split a committee.
    fn record_approval(&self, key_file: &Path) -> Result<()> {
        let path = key_file.with_added_extension("approval");
        if path.exists() {
            let last: Self = read_toml(&path)?;
            ensure!(
                last.previous_change_count < self.previous_change_count
                    || last.change.is_same_replacement(&self.change),
                "this key has already approved another change, which the network file lacks; see {path:?}. Complete that change first. Delete that file only if the change is abandoned and no node has started with it"
            );
        }
        write_toml(&path, self)
    }

    fn replace_endpoint(&self, network: &mut Network, old_key: PublicKey, public_key: PublicKey) {
        network
            .nodes
            .retain(|node| ![old_key, public_key].contains(&node.public_key));
        network.nodes.push(NodeEndpoint {
            public_key,
            peer_address: self.peer_address.clone(),
            api_url: self.api_url.clone(),
        });
    }
}

impl Files {
    fn read_files(&self) -> Result<(Network, Proposal)> {
        let mut proposal: Proposal = read_toml(&self.proposal_file)?;
        let format_version = proposal.format_version;
        ensure!(
            (1..=FORMAT_VERSION).contains(&format_version),
            "the proposal's format_version={format_version} is not supported; expected {FORMAT_VERSION}"
        );
        let network = read_network(&self.network_file)?;
        if format_version == 1 {
            // A proposal of release 0.1.0 follows the last change of the network file that it is used with.
            let seats = network.get_seats(proposal.change.chain)?;
            proposal.previous_change_count = count_changes(seats.last_change());
            proposal.format_version = FORMAT_VERSION;
        }
        Ok((network, proposal))
    }

    fn approve_proposal(&self, key_file: &Path) -> Result<Report> {
        let key = &SigningKey::from_seed(&*shardnote_node::read_key_file(key_file)?);
        let (network, mut proposal) = self.read_files()?;
        let chain = proposal.change.chain;
        let seats = network.get_seats(chain)?;
        proposal.check_terms(&network)?;
        (seats.approve_change(&network.genesis, &mut proposal.change, key))
            .with_context(|| format!("this key has no seat in the committee of chain={chain}"))?;
        proposal.record_approval(key_file)?;
        write_toml(&self.proposal_file, &proposal)?;
        Ok(describe_change(&proposal.change, "Approved"))
    }

    fn apply_proposal(&self) -> Result<Report> {
        let (mut network, proposal) = self.read_files()?;
        proposal.check_terms(&network)?;
        let change = &proposal.change;
        let old_seats = network.get_seats(change.chain)?;
        (old_seats.clone()).apply_change(&network.genesis, change)?;
        let old_key = old_seats.members[usize::from(change.member_index)];
        proposal.replace_endpoint(&mut network, old_key, change.public_key);
        network.key_changes.push(change.clone());
        let text = network.to_toml();
        Network::from_toml(&text)?;
        write_bytes(&self.network_file, text.as_bytes())?;
        Ok(describe_change(change, "Applied"))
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
        "{verb}: seat {member_index} of {chain} goes to {public_key:?}, proposed at view {first_view}.\nApprovals: {approval_count} of the {QUORUM_SIZE} needed."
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
