//! `shardnote committee`: replaces the key of one node with the approval of 7 of its committee.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_api::ClientOptions;
use shardnote_command::probe::{connect_to_node, fetch_node_status};
use shardnote_command::{
    block_on,
    files::{read_network, read_toml, write_bytes, write_toml},
    output::Report,
};
use shardnote_protocol::{
    chain::ChainId,
    encoding::encode,
    genesis::{MAX_FAULTY_COUNT, QUORUM_SIZE, WEAK_QUORUM_SIZE},
    key_change::{KeyChange, Seats},
    network::{Network, NodeEndpoint},
    peer_address::PeerAddress,
    signature::{PublicKey, Signature, SigningKey},
};

/// The approvals of version 1 do not cover the addresses.
const FORMAT_VERSION: u32 = 2;
/// The most views by which `first_view` may be ahead: under 2 hours at the peak rate, and a day when idle.
const MAX_FIRST_VIEW_LEAD: u64 = 100_000;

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
        #[command(flatten)]
        view: ViewSource,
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
    /// Refuse a proposal with another peer address; required for one of format version 1
    #[arg(long)]
    peer_address: Option<String>,
    /// Refuse a proposal with another API URL; required for one of format version 1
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
    /// The consensus view from which the new key votes [default: the current view, which requires that the old node is stopped]
    #[arg(long)]
    first_view: Option<u64>,
    #[command(flatten)]
    view: ViewSource,
}

/// Where a step gets the view against which it checks `first_view`, and the changes that the nodes have.
#[derive(Args)]
pub struct ViewSource {
    /// The chain's current view, for a machine that cannot reach its nodes [default: ask the nodes]
    #[arg(long, value_name = "VIEW")]
    current_view: Option<u64>,
    /// Declare that every node of the chain is stopped or has restarted with the network file, for a machine that cannot reach them
    #[arg(long)]
    assume_restarted: bool,
    /// Trust only the certificate authorities in this PEM file for https nodes
    #[arg(long, value_name = "FILE", env = "SHARDNOTE_CA_CERTIFICATE")]
    ca_certificate: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    format_version: u32,
    peer_address: String,
    api_url: String,
    /// By signer index, the approvers' signatures of both addresses. No verifier of `change` needs them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    address_approvals: Vec<(u8, Signature)>,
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
            Self::Approve {
                files,
                key_file,
                view,
            } => {
                let seed = shardnote_node::read_key_file(&key_file)?;
                files.approve_proposal(&SigningKey::from_seed(&seed), &view)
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
        let (chain, member_index, endpoint) =
            (network.genesis.list_chains().find_map(find_seat))
                .with_context(|| format!("old_key={old_key:?} has no seat in the network"))?;
        let first_view = match self.first_view {
            Some(view) => block_on(self.view.check_unreached_view(&network, chain, view))?,
            None => block_on(self.view.fetch_first_view(&network, chain, member_index))?,
        };
        let change = KeyChange {
            chain,
            member_index: member_index as u8,
            public_key: self.new_key,
            first_view,
            approvals: Vec::new(),
        };
        let proposal = Proposal {
            format_version: FORMAT_VERSION,
            peer_address: (self.peer_address).unwrap_or_else(|| endpoint.peer_address.clone()),
            api_url: self.api_url.unwrap_or_else(|| endpoint.api_url.clone()),
            address_approvals: Vec::new(),
            change,
        };
        proposal.check_terms(&network)?;
        self.view.check_first_view(&network, &proposal.change)?;
        block_on(self.view.check_running_nodes(&network, chain))?;
        self.files.check_replaceable(&network)?;
        write_toml(&self.files.proposal_file, &proposal)?;
        proposal.describe_change(&network, "Proposed")
    }
}

/// Returns a view that a correct node has reached, if enough nodes have answered.
fn select_reached_view(views: &[Option<u64>]) -> Option<u64> {
    let mut views = views.to_vec();
    views.sort_unstable_by(|a, b| b.cmp(a));
    *views.get(MAX_FAULTY_COUNT)?
}

impl ViewSource {
    /// Returns the view of each node of `chain` that answers, by signer index.
    async fn fetch_views(&self, network: &Network, chain: ChainId) -> Result<Vec<Option<u64>>> {
        let options = ClientOptions::from_ca_certificate_file(self.ca_certificate.as_deref())?;
        let endpoints = network.list_endpoints(chain).into_iter();
        let requests = endpoints.map(|e| fetch_node_status(network, &e.api_url, &options));
        let statuses = join_all(requests).await.into_iter();
        Ok(statuses.map(|status| Some(status.ok()?.view)).collect())
    }

    async fn fetch_reached_view(
        &self,
        network: &Network,
        chain: ChainId,
        first_view: u64,
    ) -> Result<u64> {
        select_reached_view(&self.fetch_views(network, chain).await?).with_context(|| {
        format!("too few nodes of chain={chain} answer to check first_view={first_view}; pass --current-view")
    })
    }

    /// Returns the first view in which the old node cannot have voted. It must be stopped.
    async fn fetch_first_view(
        &self,
        network: &Network,
        chain: ChainId,
        member_index: usize,
    ) -> Result<u64> {
        let views = self.fetch_views(network, chain).await?;
        let response_count = views.iter().flatten().count();
        let view = select_reached_view(&views).filter(|_| response_count >= QUORUM_SIZE);
        let view = view.with_context(|| {
        format!(
            "only response_count={response_count} nodes of chain={chain} answer; pass --first-view and --current-view"
        )
    })?;
        ensure!(
            views[member_index].is_none(),
            "the old node is still running: stop it, or pass a --first-view that chain={chain}, now at view={view}, reaches only after all of its nodes have the change"
        );
        // The stopped node may have voted in the next view.
        Ok(view + 2)
    }

    /// Returns `first_view` unless the chain has reached it. Rule SEAT-6 would make
    /// verifiers refuse the chain's real history after 4 changes with first views in the far past.
    async fn check_unreached_view(
        &self,
        network: &Network,
        chain: ChainId,
        first_view: u64,
    ) -> Result<u64> {
        let current_view = match self.current_view {
            Some(view) => view,
            None => self.fetch_reached_view(network, chain, first_view).await?,
        };
        ensure!(
            first_view > current_view,
            "first_view={first_view} is not above current_view={current_view} of chain={chain}, so the old key may have voted in it"
        );
        Ok(first_view)
    }

    /// Fails if a quorum may run without the last 3 changes of `network`. After one more change, it could
    /// sign certificates with 4 replaced keys, which rule SEAT-6 makes every verifier refuse for good.
    ///
    /// Four nodes with the first of those changes rule that out. A silent node proves nothing, and neither
    /// does the node of a changed seat, whose predecessor may still run at another address.
    async fn check_running_nodes(&self, network: &Network, chain: ChainId) -> Result<()> {
        let changes = Vec::from_iter(network.key_changes.iter().filter(|c| c.chain == chain));
        let Some(change_index) = changes.len().checked_sub(MAX_FAULTY_COUNT) else {
            return Ok(());
        };
        let is_unchanged =
            |index| (changes[change_index..].iter()).all(|c| c.member_index != index);
        let options = ClientOptions::from_ca_certificate_file(self.ca_certificate.as_deref())?;
        let requests = (network.list_endpoints(chain).into_iter()).map(async |endpoint| {
            let client = connect_to_node(network, &endpoint.api_url, &options)?;
            client.has_key_change(chain, change_index).await
        });
        let answers = join_all(requests).await;
        let stale_count = answers
            .iter()
            .filter(|answer| **answer == Ok(false))
            .count();
        let updated_count = ((0..).zip(&answers))
            .filter(|(index, answer)| **answer == Ok(true) && is_unchanged(*index))
            .count();
        if updated_count >= WEAK_QUORUM_SIZE {
            return Ok(());
        }
        ensure!(
            stale_count < WEAK_QUORUM_SIZE,
            "node_count={stale_count} nodes of chain={chain} run without the last {MAX_FAULTY_COUNT} key changes of the network file; restart them with it first, because SEAT-6 refuses blocks with 4 replaced keys"
        );
        ensure!(
            self.assume_restarted,
            "only node_count={updated_count} nodes of chain={chain} show that they have one of the last {MAX_FAULTY_COUNT} key changes of the network file, and {WEAK_QUORUM_SIZE} of other seats must, because SEAT-6 refuses blocks with 4 replaced keys for good. Start the nodes with this file. If this machine cannot reach them, make sure that each is stopped or has restarted with it, and pass --assume-restarted"
        );
        Ok(())
    }

    /// A seat cannot vote before its `first_view`, so a mistyped one costs the committee a member.
    fn check_first_view(&self, network: &Network, change: &KeyChange) -> Result<()> {
        let KeyChange {
            chain, first_view, ..
        } = *change;
        if first_view <= MAX_FIRST_VIEW_LEAD {
            return Ok(());
        }
        let current_view = match self.current_view {
            Some(view) => view,
            None => block_on(self.fetch_reached_view(network, chain, first_view))?,
        };
        ensure!(
            first_view.saturating_sub(current_view) <= MAX_FIRST_VIEW_LEAD,
            "first_view={first_view} is more than {MAX_FIRST_VIEW_LEAD} views after current_view={current_view} of chain={chain}; the seat could not vote until then"
        );
        Ok(())
    }
}

impl Proposal {
    /// Checks all that `apply` needs except the approvals. Every step calls it, because an approved
    /// change cannot be revoked.
    fn check_terms(&self, network: &Network) -> Result<()> {
        self.peer_address.parse::<PeerAddress>()?;
        shardnote_api::check_url(&self.api_url).context("api_url is unusable")?;
        let change = &self.change;
        network.get_seats(change.chain)?.check_change(change)?;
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
        let old_key = network.get_seats(change.chain)?.members[usize::from(change.member_index)];
        self.replace_endpoint(&mut network, old_key, old_key);
        Network::from_toml(&network.to_toml())?;
        Ok(())
    }

    fn has_signed_addresses(&self) -> bool {
        self.format_version > 1
    }

    /// Anyone can edit a proposal to format version 1, so the file alone proves no address then.
    fn check_addresses(&self, expected: &ExpectedAddresses) -> Result<()> {
        for (option, expected, address) in [
            ("--peer-address", &expected.peer_address, &self.peer_address),
            ("--api-url", &expected.api_url, &self.api_url),
        ] {
            match expected {
                Some(expected) => ensure!(
                    expected == address,
                    "the proposal has address={address:?}, but {option} is {expected:?}"
                ),
                None => ensure!(
                    self.has_signed_addresses(),
                    "no approval of format_version=1 covers the addresses; ask the new node's operator for them, and pass --peer-address and --api-url"
                ),
            }
        }
        Ok(())
    }

    /// Returns the namespace and the message that `address_approvals` sign.
    fn encode_addresses(&self, network: &Network, seats: &Seats) -> (Vec<u8>, Vec<u8>) {
        let namespace = encode(&("shardnote key change addresses", network.genesis.id()));
        let id = self.change.compute_id(seats.last_change());
        (namespace, encode(&(id, &self.peer_address, &self.api_url)))
    }

    /// Returns the change with only the approvals that are valid under `network` and cover both
    /// addresses, and the signer indexes of the others.
    fn verify_approvals(&self, network: &Network) -> Result<(KeyChange, Vec<u8>)> {
        let seats = network.get_seats(self.change.chain)?;
        let (namespace, message) = self.encode_addresses(network, &seats);
        let is_invalid = |approval: &mut (u8, Signature)| {
            let covers_addresses = |(index, signature): &(u8, Signature)| {
                *index == approval.0
                    && seats.members[usize::from(*index)].verify(&namespace, &message, signature)
            };
            !(seats.verify_approval(&network.genesis, &self.change, approval)
                && (!self.has_signed_addresses()
                    || self.address_approvals.iter().any(covers_addresses)))
        };
        let mut change = self.change.clone();
        let invalid_approvals = change.approvals.extract_if(.., is_invalid);
        let invalid_indexes = invalid_approvals.map(|(index, _)| index).collect();
        Ok((change, invalid_indexes))
    }

    /// `network` must not have the change yet.
    fn describe_change(&self, network: &Network, verb: &str) -> Result<Report> {
        let (change, invalid_indexes) = self.verify_approvals(network)?;
        let KeyChange {
            chain,
            member_index,
            public_key,
            first_view,
            approvals,
        } = change;
        let (peer_address, api_url) = (&self.peer_address, &self.api_url);
        // Rule SEAT-1 ignores the addresses, so these approvals bind the committee.
        let seats = network.get_seats(chain)?;
        let is_valid =
            |approval: &&_| seats.verify_approval(&network.genesis, &self.change, approval);
        let approval_count = self.change.approvals.iter().filter(is_valid).count();
        let address_approval_count = match self.has_signed_addresses() {
            true => approvals.len(),
            false => 0,
        };
        let text = format!(
            "{verb}: seat {member_index} of {chain} goes to {public_key:?} from view {first_view}, at {peer_address} and {api_url}.\nApprovals: {approval_count} of the {QUORUM_SIZE} needed, and {address_approval_count} for these addresses.{}",
            describe_invalid_approvals(&invalid_indexes)
        );
        let json = json!({
            "chain": chain,
            "member_index": member_index,
            "public_key": public_key,
            "first_view": first_view,
            "peer_address": peer_address,
            "api_url": api_url,
            "has_signed_addresses": self.has_signed_addresses(),
            "approval_count": approval_count,
            "address_approval_count": address_approval_count,
            "invalid_approval_indexes": invalid_indexes,
        });
        Ok(Report::new(json, text))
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
        let proposal: Proposal = read_toml(&self.proposal_file)?;
        let format_version = proposal.format_version;
        ensure!(
            (1..=FORMAT_VERSION).contains(&format_version),
            "the proposal's format_version={format_version} is not supported; expected 1 to {FORMAT_VERSION}"
        );
        Ok((read_network(&self.network_file)?, proposal))
    }

    fn approve_proposal(&self, key: &SigningKey, view: &ViewSource) -> Result<Report> {
        let (network, mut proposal) = self.read_files()?;
        let chain = proposal.change.chain;
        let seats = network.get_seats(chain)?;
        proposal.check_terms(&network)?;
        view.check_first_view(&network, &proposal.change)?;
        block_on(view.check_running_nodes(&network, chain))?;
        let index = (seats.approve_change(&network.genesis, &mut proposal.change, key))
            .with_context(|| format!("this key has no seat in the committee of chain={chain}"))?;
        if proposal.has_signed_addresses() {
            let (namespace, message) = proposal.encode_addresses(&network, &seats);
            (proposal.address_approvals).retain(|(signer_index, _)| *signer_index != index);
            (proposal.address_approvals).push((index, key.sign(&namespace, &message)));
        }
        write_toml(&self.proposal_file, &proposal)?;
        proposal.describe_change(&network, "Approved")
    }

    /// A new proposal may replace only one that has no approval or is applied.
    fn check_replaceable(&self, network: &Network) -> Result<()> {
        let path = &self.proposal_file;
        let is_replaceable = |Proposal { change, .. }| {
            let is_applied = |other| change.is_same_replacement(other);
            change.approvals.is_empty() || network.key_changes.iter().any(is_applied)
        };
        ensure!(
            !path.exists() || read_toml(path).is_ok_and(is_replaceable),
            "{path:?} exists, and is no proposal or has approvals and is not applied; choose another path"
        );
        Ok(())
    }

    fn apply_proposal(&self, addresses: &ExpectedAddresses) -> Result<Report> {
        let (mut network, proposal) = self.read_files()?;
        proposal.check_terms(&network)?;
        proposal.check_addresses(addresses)?;
        let report = proposal.describe_change(&network, "Applied")?;
        let (change, invalid_indexes) = proposal.verify_approvals(&network)?;
        let old_seats = network.get_seats(change.chain)?;
        if let Err(error) = (old_seats.clone()).apply_change(&network.genesis, &change) {
            bail!("{error}{}", describe_invalid_approvals(&invalid_indexes));
        }
        let old_key = old_seats.members[usize::from(change.member_index)];
        proposal.replace_endpoint(&mut network, old_key, change.public_key);
        network.key_changes.push(change);
        let text = network.to_toml();
        Network::from_toml(&text)?;
        write_bytes(&self.network_file, text.as_bytes())?;
        Ok(report)
    }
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
