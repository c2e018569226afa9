//! `shardnote config`: changes a running network with the approval of 7 seats of the root.

mod changes;
mod proposal;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use shardnote_api::ClientOptions;
use shardnote_command::{
    block_on,
    configurations::RootClient,
    files::{create_file, read_network, read_toml, write_toml},
    get_unix_time_ms,
    output::Report,
};
use shardnote_protocol::{
    chain::ChainId, configuration::MAX_APPROVAL_LIFETIME_MS, genesis::QUORUM_SIZE,
    network::Network, signature::SigningKey,
};

use self::{
    changes::{ChangeArguments, describe_changes},
    proposal::Proposal,
};
use crate::{approval::confirm_approval, recovery::format_time};

const MAX_LIFETIME_HOUR_COUNT: u64 = MAX_APPROVAL_LIFETIME_MS / 3_600_000;

/// The steps of a change, in order.
#[derive(Subcommand)]
pub enum ConfigCommand {
    /// Write a proposal that adds shards and zones, or sets the weights of shards
    Propose {
        #[command(flatten)]
        files: Files,
        #[command(flatten)]
        changes: ChangeArguments,
        /// The approvals count for this many hours
        #[arg(long = "expires-in-hours", value_name = "HOURS", default_value_t = 168,
              value_parser = clap::value_parser!(u64).range(1..=MAX_LIFETIME_HOUR_COUNT))]
        lifetime_hour_count: u64,
    },
    /// Show a proposal, ask on a terminal, and add the approval of one node of the root to it
    Approve {
        #[command(flatten)]
        files: Files,
        /// The key file of the approving node
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Have the root record a proposal with 7 approvals, and add it to the network file
    Submit(Files),
    /// Add the recorded configurations to a network file, and list the shards
    Update(NetworkArguments),
}

/// The network on which a step acts.
#[derive(Args)]
pub struct NetworkArguments {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// Trust only the certificate authorities in this PEM file for https nodes
    #[arg(long, value_name = "FILE", env = "SHARDNOTE_CA_CERTIFICATE")]
    ca_certificate: Option<PathBuf>,
}

/// The files of a proposal's steps.
#[derive(Args)]
pub struct Files {
    #[command(flatten)]
    network: NetworkArguments,
    /// The proposal
    #[arg(value_name = "PROPOSAL")]
    proposal_file: PathBuf,
}

impl ConfigCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Propose {
                files,
                changes,
                lifetime_hour_count,
            } => block_on(files.propose_changes(&changes, lifetime_hour_count)),
            Self::Approve { files, key_file } => block_on(files.approve_proposal(&key_file)),
            Self::Submit(files) => block_on(files.submit_proposal()),
            Self::Update(network) => block_on(network.update_network_file()),
        }
    }
}

impl NetworkArguments {
    fn connect_to_root(&self) -> Result<(Network, RootClient)> {
        let network = read_network(&self.network_file)?;
        let options = ClientOptions::from_ca_certificate_file(self.ca_certificate.as_deref())?;
        let root = RootClient::new(&network, &options)?;
        Ok((network, root))
    }

    async fn update_network_file(&self) -> Result<Report> {
        let (network, root) = self.connect_to_root()?;
        let file_number = network.genesis.newest_stamp().number;
        let root_number = root.fetch_configurations().await?;
        ensure!(
            root_number >= file_number,
            "the network file has configuration number={file_number}, and the root shows only root_number={root_number}; if a restore has undone it, remove it from the file"
        );
        let (genesis, stamp) = (&network.genesis, network.genesis.newest_stamp());
        if stamp.number > file_number {
            write_toml(&self.network_file, &network)?;
        }
        let mut text = format!(
            "{:?} has configuration {}.\nSHARD  ZONE  WEIGHT",
            self.network_file, stamp.number
        );
        let mut shards = Vec::new();
        for shard in genesis.list_shards() {
            let zone = genesis.get_shard(shard).expect("it is listed").zone.0;
            let weight = genesis.get_shard_weight(shard);
            text += &format!("\n{shard:>5}{zone:>6}{weight:>8}");
            shards.push(json!({ "shard": shard, "zone": zone, "weight": weight }));
        }
        let json = json!({ "number": stamp.number, "digest": stamp.digest, "shards": shards });
        Ok(Report::new(json, text))
    }
}

impl Files {
    async fn propose_changes(
        &self,
        arguments: &ChangeArguments,
        lifetime_hour_count: u64,
    ) -> Result<Report> {
        let (network, root) = self.network.connect_to_root()?;
        root.fetch_configurations().await?;
        let changes = arguments.list_changes(&network)?;
        let lifetime = Duration::from_hours(lifetime_hour_count);
        let proposal = Proposal {
            approved: root.propose_configuration(changes, lifetime).await?,
            root_record: root.fetch_approval_scope().await?.root_record,
        };
        check_proposal(&proposal, &network)?;
        // An existing proposal may hold approvals.
        create_file(&self.proposal_file, toml::to_string(&proposal)?.as_bytes())?;
        describe_proposal(&proposal, &network, "Proposed")
    }

    /// It needs the root only if the network file lacks the previous configuration.
    async fn approve_proposal(&self, key_file: &Path) -> Result<Report> {
        let key = SigningKey::from_seed(&*shardnote_node::read_key_file(key_file)?);
        let mut proposal: Proposal = read_toml(&self.proposal_file)?;
        let (network, root) = self.network.connect_to_root()?;
        if proposal.approved.configuration.number > network.genesis.newest_stamp().number + 1 {
            root.fetch_configurations().await?;
        }
        check_proposal(&proposal, &network)?;
        let seats = network.get_seats(ChainId::Root)?;
        confirm_approval(&describe_terms(&proposal, &network))?;
        let scope = proposal.get_scope(&network);
        (proposal.approved.add_approval(&scope, &seats, &key))
            .context("this key has no seat in the committee of the root")?;
        write_toml(&self.proposal_file, &proposal)?;
        describe_proposal(&proposal, &network, "Approved")
    }

    async fn submit_proposal(&self) -> Result<Report> {
        let mut proposal: Proposal = read_toml(&self.proposal_file)?;
        let (network, root) = self.network.connect_to_root()?;
        if root.fetch_configurations().await? < proposal.approved.configuration.number {
            check_proposal(&proposal, &network)?;
            ensure!(
                proposal.get_scope(&network) == root.fetch_approval_scope().await?,
                "CONFIG-1: the root was recovered after the proposal, which voids its approvals; propose the changes again"
            );
            let invalid_indexes = remove_invalid_approvals(&mut proposal, &network)?;
            let approval_count = proposal.approved.approvals.len();
            ensure!(
                approval_count >= QUORUM_SIZE,
                "CONFIG-1: the proposal has approval_count={approval_count} of the {QUORUM_SIZE} needed.{}",
                describe_invalid_approvals(&invalid_indexes)
            );
        }
        root.submit_configuration(&proposal.approved).await?;
        write_toml(&self.network.network_file, &network)?;
        describe_proposal(&proposal, &network, "Recorded")
    }
}

/// Fails unless the root can record `proposal` after the newest configuration of `network`, and the
/// network file is valid with it.
fn check_proposal(proposal: &Proposal, network: &Network) -> Result<()> {
    let (genesis, configuration) = (&network.genesis, &proposal.approved.configuration);
    genesis.check_configuration(&genesis.newest_stamp(), configuration)?;
    configuration.check_expiry(get_unix_time_ms())?;
    // Rule SEAT-2: only the network file knows the keys that key changes have seated.
    let copy = Network::from_toml(&network.to_toml())?;
    copy.genesis.restore_configurations([configuration])?;
    Network::from_toml(&copy.to_toml())?;
    changes::check_endpoints(configuration, network)
}

/// Returns the signer indexes of the removed approvals.
fn remove_invalid_approvals(proposal: &mut Proposal, network: &Network) -> Result<Vec<u8>> {
    let (seats, original) = (network.get_seats(ChainId::Root)?, proposal.approved.clone());
    let scope = proposal.get_scope(network);
    let is_invalid = |approval: &mut _| !original.verify_approval(&scope, &seats, approval);
    let invalid_approvals = proposal.approved.approvals.extract_if(.., is_invalid);
    let invalid_indexes = invalid_approvals.map(|(index, _)| index).collect();
    proposal.approved.approvals.sort_by_key(|(index, _)| *index);
    proposal
        .approved
        .approvals
        .dedup_by_key(|(index, _)| *index);
    Ok(invalid_indexes)
}

/// Returns a line to append, or nothing if `signer_indexes` is empty.
fn describe_invalid_approvals(signer_indexes: &[u8]) -> String {
    match signer_indexes {
        [] => String::new(),
        _ => format!(
            "\nThe approvals of seats {signer_indexes:?} do not count: the proposal was edited after them, or the network file has other keys for those seats."
        ),
    }
}

/// Returns every field that an approval signs.
fn describe_terms(proposal: &Proposal, network: &Network) -> String {
    let configuration = &proposal.approved.configuration;
    let mut lines = vec![format!(
        "configuration {} with digest {}, after the one with digest {}.",
        configuration.number,
        configuration.compute_digest(),
        configuration.previous_digest
    )];
    let descriptions = describe_changes(configuration, &network.genesis);
    for (change, description) in configuration.changes.iter().zip(descriptions) {
        lines.push(description);
        lines.extend(change.nodes().iter().map(|node| {
            let (key, address, url) = (node.public_key, &node.peer_address, &node.api_url);
            format!("  Node {key:?} at {address:?} and {url:?}")
        }));
    }
    lines.extend(
        (proposal.root_record)
            .map(|digest| format!("It follows the root's recovery record {digest}.")),
    );
    let expiry = format_time(configuration.expires_at_ms);
    lines.push(format!(
        "The approvals cannot be withdrawn, and expire at {expiry}."
    ));
    lines.join("\n")
}

fn describe_proposal(proposal: &Proposal, network: &Network, verb: &str) -> Result<Report> {
    let mut proposal = proposal.clone();
    let invalid_indexes = remove_invalid_approvals(&mut proposal, network)?;
    let (configuration, approval_count) = (
        &proposal.approved.configuration,
        proposal.approved.approvals.len(),
    );
    let (number, digest) = (configuration.number, configuration.compute_digest());
    let changes = describe_changes(configuration, &network.genesis);
    let text = format!(
        "{verb}: {}\nApprovals: {approval_count} of the {QUORUM_SIZE} needed.{}",
        describe_terms(&proposal, network),
        describe_invalid_approvals(&invalid_indexes)
    );
    let json = json!({
        "number": number,
        "digest": digest,
        "expires_at_ms": configuration.expires_at_ms,
        "changes": changes,
        "approval_count": approval_count,
        "invalid_approval_indexes": invalid_indexes,
    });
    Ok(Report::new(json, text))
}
