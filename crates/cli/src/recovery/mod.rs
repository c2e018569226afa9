//! `shardnote recovery`: restarts a chain that has lost the votes of 4 or more nodes (rule RESTART-1).

mod endpoints;
mod network;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{
    Args, Subcommand,
    builder::{PossibleValuesParser, TypedValueParser},
};
use serde_json::{Value, json};
use shardnote_api::{key_file::read_key_file, recovery::Proposal};
use shardnote_command::{
    block_on, cancel_on_signal,
    files::{create_file, read_network},
    output::Report,
};
use shardnote_protocol::{
    chain::{ChainId, NetworkId},
    committee_tracker::CommitteeTracker,
    encoding::{decode, encode},
    network::Network,
    recovery::{RecoveryRecord, UnknownCause},
    signature::SigningKey,
};
use shardnote_recovery::{Coordinator, RecoveryError};

use crate::{connection::Connection, current_network::learn_from_nodes};
use endpoints::NetworkEndpoints;

/// The commands of a recovery.
#[derive(Subcommand)]
pub enum RecoveryCommand {
    #[command(flatten)]
    Step(Step),
    /// Run all steps that your keys allow for a stopped root and every other stopped chain
    Network(network::NetworkRecovery),
}

/// The steps of one chain's recovery, in order.
#[derive(Subcommand)]
pub enum Step {
    /// Read all nodes, gateways and backups of a stopped chain, and write a proposal
    Propose {
        #[command(flatten)]
        common: Common,
        /// The stopped chain: root, zone-N or shard-N
        #[arg(long)]
        chain: ChainId,
        /// For a zone or a shard while the root is stopped: the root's signed proposal
        #[arg(long = "after-root", value_name = "PROPOSAL")]
        root_file: Option<PathBuf>,
    },
    /// Make one running node stop voting and sign a proposal
    Sign {
        #[command(flatten)]
        common: Common,
        /// The key file of the node
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        /// Accept the loss of the payments that only sources with these causes hold
        #[arg(long, value_name = "CAUSES", value_delimiter = ',', value_parser = create_cause_parser())]
        accept_unknown: Vec<UnknownCause>,
    },
    /// Submit a proposal with 7 signatures to the citing chains, and restart its chain
    Apply {
        #[command(flatten)]
        common: Common,
        /// For the root: the signed proposal of another stopped chain; may be repeated
        #[arg(long = "stopped", value_name = "PROPOSAL")]
        stopped_files: Vec<PathBuf>,
    },
}

/// The arguments of every step.
#[derive(Args)]
pub struct Common {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The proposal
    #[arg(value_name = "PROPOSAL")]
    proposal_file: PathBuf,
    /// Also read this backup, or copy of a node's or a gateway's data directory; may be repeated
    #[arg(long = "backup", value_name = "DIRECTORY")]
    backup_directories: Vec<PathBuf>,
    /// How long to wait for nodes and chains that make no progress
    #[arg(long, value_name = "EPOCHS", default_value_t = 30)]
    timeout_epochs: u32,
    #[command(flatten)]
    connection: Connection,
}

fn create_cause_parser() -> impl TypedValueParser<Value = UnknownCause> {
    PossibleValuesParser::new(UnknownCause::ALL.map(UnknownCause::name)).map(|name| {
        let cause = UnknownCause::ALL
            .into_iter()
            .find(|cause| cause.name() == name);
        cause.expect("the parser accepts only these names")
    })
}

fn read_proposal(path: &Path, network: &Network) -> Result<Proposal> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    let (network_id, proposal): (NetworkId, Proposal) =
        decode(&bytes).with_context(|| format!("{path:?} is not a recovery proposal"))?;
    ensure!(
        network_id == *network.genesis.id(),
        "{path:?} belongs to another network, with network_id={network_id}"
    );
    proposal.record.check_format()?;
    Ok(proposal)
}

/// Returns the fields by which commands and the audit show a record.
pub(crate) fn convert_record(record: &RecoveryRecord, base_timestamp_ms: Option<u64>) -> Value {
    let sources = (record.unknown_sources.iter())
        .map(|(source, cause)| json!({ "source": source.to_string(), "cause": cause.name() }));
    json!({
        "chain": record.chain,
        "record_digest": record.compute_digest(),
        "base_height": record.base_height,
        "base_timestamp_ms": base_timestamp_ms,
        "base_digest": record.base_digest,
        "first_view": record.first_view(),
        "unknown_sources": Vec::from_iter(sources),
    })
}

/// Returns a Unix time in the form of RFC 3339.
pub(crate) fn format_time(timestamp_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(timestamp_ms.cast_signed());
    time.map_or_else(
        |_| format!("timestamp_ms={timestamp_ms}"),
        |time| time.to_string(),
    )
}

pub(crate) fn describe_record(record: &RecoveryRecord, base_timestamp_ms: Option<u64>) -> String {
    let time = base_timestamp_ms.map(|timestamp_ms| format!(" of {}", format_time(timestamp_ms)));
    let mut lines = vec![format!(
        "Recovery record {} continues {} after height {}{}.",
        record.compute_digest(),
        record.chain,
        record.base_height,
        time.unwrap_or_default()
    )];
    for cause in UnknownCause::ALL {
        let sources = record
            .unknown_sources
            .iter()
            .filter(|(_, other)| *other == cause);
        let names = Vec::from_iter(sources.map(|(source, _)| source.to_string()));
        if !names.is_empty() {
            lines.push(format!(
                "  Unknown ({}): {}",
                cause.name(),
                names.join(", ")
            ));
        }
    }
    lines.join("\n")
}

impl RecoveryCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Step(step) => block_on(cancel_on_signal(step.run_step())),
            Self::Network(command) => block_on(cancel_on_signal(command.run())),
        }
    }
}

impl Step {
    async fn run_step(self) -> Result<Report> {
        let (Self::Propose { common, .. } | Self::Sign { common, .. } | Self::Apply { common, .. }) =
            &self;
        let (options, path) = (
            common.connection.build_client_options()?,
            &common.proposal_file,
        );
        let network = learn_from_nodes(read_network(&common.network_file)?, &options).await?;
        let chain = match &self {
            Self::Propose { chain, .. } => *chain,
            _ => read_proposal(path, &network)?.record.chain,
        };
        network
            .genesis
            .get_committee(chain)
            .ok_or(RecoveryError::UnknownChain { chain })?;
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let mut endpoints = NetworkEndpoints::new(&network, &committees, &common.connection)?;
        for directory in &common.backup_directories {
            endpoints.add_backup(directory, &network, chain)?;
        }
        let coordinator = Coordinator {
            endpoints: &endpoints,
            committees: &committees,
            max_poll_count: common.timeout_epochs.max(1),
        };
        let collect_approvals = async |path: &PathBuf| {
            let signed = coordinator
                .collect_approvals(&read_proposal(path, &network)?.record)
                .await;
            signed.with_context(|| format!("{path:?} is not signed"))
        };
        let (proposal, outcome) = match &self {
            Self::Propose { root_file, .. } => {
                ensure!(
                    !path.exists(),
                    "{path:?} exists; a new proposal needs a new file"
                );
                let root_record = match root_file {
                    Some(path) => Some(collect_approvals(path).await?),
                    None => None,
                };
                let proposal = coordinator.propose_record(chain, root_record).await?;
                create_file(path, &encode(&(network.genesis.id(), &proposal)))?;
                let outcome = format!("Wrote {path:?}. Seven nodes must now sign it.");
                (proposal, outcome)
            }
            Self::Sign {
                key_file,
                accept_unknown,
                ..
            } => {
                let proposal = read_proposal(path, &network)?;
                let key = SigningKey::from_seed(&*read_key_file(key_file)?);
                let result = coordinator
                    .sign_record(&proposal, &key, accept_unknown)
                    .await;
                let node = result.map_err(|error| match error {
                    RecoveryError::UnknownSources { .. } => {
                        anyhow!("{error} with --accept-unknown")
                    }
                    error => error.into(),
                })?;
                let outcome =
                    format!("{node} has signed it, and does not vote until a record is applied.");
                (proposal, outcome)
            }
            Self::Apply { stopped_files, .. } => {
                let proposal = read_proposal(path, &network)?;
                let stopped_records =
                    futures::future::try_join_all(stopped_files.iter().map(collect_approvals));
                let height = (coordinator.apply_record(&proposal, stopped_records.await?)).await?;
                (
                    proposal,
                    format!("{chain} is running again, at height {height}."),
                )
            }
        };
        let base_timestamp_ms = coordinator.find_base_timestamp_ms(&proposal).await;
        let text = format!(
            "{}\n{outcome}",
            describe_record(&proposal.record, base_timestamp_ms)
        );
        Ok(Report::new(
            convert_record(&proposal.record, base_timestamp_ms),
            text,
        ))
    }
}
