//! `shardnote operators`: changes the gateway operators and their machines with the approval of 7 root nodes.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_api::{ApiError, ClientOptions, GrpcTransport, ListMessage};
use shardnote_command::{
    block_on,
    files::{read_network, read_toml, write_toml},
    output::Report,
};
use shardnote_protocol::{
    committee_tracker::CommitteeTracker,
    genesis::QUORUM_SIZE,
    network::Network,
    operator::QUERY_OPERATOR_COUNT,
    operator_list::{ListApproval, OperatorList},
    signature::SigningKey,
};

use crate::{
    connection::Connection,
    genesis::{read_operator, validate_url},
};

const FORMAT_VERSION: u32 = 1;
/// No later list could replace one with the highest sequence number, so approvers limit its growth.
const MAX_SEQUENCE_LEAD: u32 = 1000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The arguments of `shardnote operators`.
#[derive(Args)]
pub struct OperatorsCommand {
    /// The network file
    #[arg(
        long = "network",
        value_name = "FILE",
        global = true,
        default_value = "network.toml"
    )]
    network_file: PathBuf,
    #[command(flatten)]
    connection: Connection,
    #[command(subcommand)]
    step: Step,
}

#[derive(Subcommand)]
enum Step {
    /// Write a proposal: the newest operator list with some changes
    Propose {
        #[arg(value_name = "PROPOSAL")]
        proposal_file: PathBuf,
        /// Add the operator that `genesis init-operator` described, or replace its URLs; may be repeated
        #[arg(long = "add", value_name = "DESCRIPTOR")]
        descriptor_files: Vec<PathBuf>,
        /// Remove this operator; may be repeated
        #[arg(long = "remove", value_name = "NAME")]
        removed_names: Vec<String>,
    },
    /// Add the approval of one root node to a proposal
    Approve {
        #[arg(value_name = "PROPOSAL")]
        proposal_file: PathBuf,
        /// The key file of the root node
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Send a proposal with 7 approvals to all gateways and nodes, and write it to the network file
    Publish {
        #[arg(value_name = "PROPOSAL")]
        proposal_file: PathBuf,
    },
    /// Write the gateways' newest operator list to the network file
    Fetch,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    format_version: u32,
    list: OperatorList,
}

/// The network file's contents, with the keys and the connection options that every step needs.
struct Session {
    network: Network,
    committees: CommitteeTracker,
    connection: Connection,
}

impl OperatorsCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        let mut session = Session {
            committees: CommitteeTracker::new(network.genesis.clone(), &network.key_changes),
            network,
            connection: self.connection,
        };
        match self.step {
            Step::Propose {
                proposal_file,
                descriptor_files,
                removed_names,
            } => {
                session.fetch_newest_list()?;
                let list = session.propose_list(&descriptor_files, &removed_names)?;
                session.write_proposal(&proposal_file, list)
            }
            Step::Approve {
                proposal_file,
                key_file,
            } => {
                let list = session.approve_list(read_proposal(&proposal_file)?, &key_file)?;
                session.write_proposal(&proposal_file, list)
            }
            Step::Publish { proposal_file } => {
                let failures = session.publish_list(read_proposal(&proposal_file)?)?;
                session.write_network(&self.network_file, &failures)
            }
            Step::Fetch => {
                let gateway_count = session.connection.list_gateways(&session.network).len();
                let failures = session.fetch_newest_list()?;
                ensure!(
                    failures.len() < gateway_count,
                    "no gateway sent its operator list: {}",
                    failures.join("; ")
                );
                session.write_network(&self.network_file, &failures)
            }
        }
    }
}

impl Session {
    /// Returns each of `urls` with its reply to `message`.
    fn send_message(
        &self,
        urls: Vec<String>,
        message: &ListMessage,
    ) -> Result<Vec<(String, Result<ListMessage, ApiError>)>> {
        let options = ClientOptions {
            request_timeout: REQUEST_TIMEOUT,
            ..self.connection.build_client_options()?
        };
        let exchange = async |url: &String| {
            message
                .exchange_with(&GrpcTransport::new(
                    url,
                    self.network.genesis.id(),
                    &options,
                )?)
                .await
        };
        let replies = block_on(async { Ok(join_all(urls.iter().map(exchange)).await) })?;
        Ok(urls.into_iter().zip(replies).collect())
    }

    /// Adopts the newest valid list of any gateway, and describes each gateway that failed.
    fn fetch_newest_list(&mut self) -> Result<Vec<String>> {
        let urls = self.connection.list_gateways(&self.network).to_vec();
        let mut failures = Vec::new();
        for (url, reply) in
            self.send_message(urls, &self.network.operator_approval.sequence.into())?
        {
            let adopt = || {
                if let Some(list) = reply?.list {
                    list.verify(&self.committees)?;
                    self.network.adopt_operator_list(list);
                }
                anyhow::Ok(())
            };
            failures.extend(adopt().err().map(|error| format!("{url}: {error}")));
        }
        Ok(failures)
    }

    fn propose_list(
        &self,
        descriptor_files: &[PathBuf],
        removed_names: &[String],
    ) -> Result<OperatorList> {
        let mut operators = self.network.operators.clone();
        for name in removed_names {
            let index = operators.iter().position(|entry| entry.name == *name);
            operators.remove(index.with_context(|| format!("no operator has name={name:?}"))?);
        }
        for path in descriptor_files {
            let operator = read_operator(path)?;
            match operators
                .iter_mut()
                .find(|entry| entry.public_key == operator.public_key)
            {
                Some(entry) => *entry = operator,
                None => operators.push(operator),
            }
        }
        let approval = ListApproval {
            sequence: (self.network.operator_approval.sequence.checked_add(1))
                .context("the operator list has the highest sequence number")?,
            signatures: Vec::new(),
        };
        check_list(OperatorList {
            approval,
            operators,
        })
    }

    fn approve_list(&self, mut list: OperatorList, key_file: &Path) -> Result<OperatorList> {
        let (sequence, known_sequence) = (list.sequence(), self.network.operator_approval.sequence);
        ensure!(
            (1..=MAX_SEQUENCE_LEAD).contains(&sequence.saturating_sub(known_sequence)),
            "LIST-2: the proposal has sequence={sequence}; expected 1 to {MAX_SEQUENCE_LEAD} more than the network file's {known_sequence}"
        );
        let key = SigningKey::from_seed(&*shardnote_node::read_key_file(key_file)?);
        (list.add_approval(&self.committees, &key))
            .context("this key has no seat in the committee of the root")?;
        Ok(list)
    }

    /// Sends `list` to all servers, and describes each that has not adopted it.
    fn publish_list(&mut self, list: OperatorList) -> Result<Vec<String>> {
        list.verify(&self.committees)?;
        let sequence = list.sequence();
        let check_holder = |holder: &str, other: &OperatorList| {
            if other.sequence() > sequence
                || (other.sequence() == sequence && other.operators != list.operators)
            {
                bail!(
                    "LIST-2: the proposal has sequence={sequence}, and {holder} has another list with sequence={}; propose the change again",
                    other.sequence()
                );
            }
            Ok(())
        };
        // Removed gateways get the list too, and pass it to their wallets.
        let mut urls = self.connection.list_gateways(&self.network).to_vec();
        self.fetch_newest_list()?;
        check_holder(
            "the network file or a gateway",
            &self.network.to_operator_list(),
        )?;
        self.network.adopt_operator_list(list.clone());
        urls.extend_from_slice(self.connection.list_gateways(&self.network));
        urls.extend(self.network.nodes.iter().map(|node| node.api_url.clone()));
        urls.sort();
        urls.dedup();
        let message = ListMessage {
            sequence: 0,
            list: Some(list.clone()),
        };
        let mut failures = Vec::new();
        for (url, reply) in self.send_message(urls, &message)? {
            match reply.map(|reply| reply.list) {
                Ok(Some(other))
                    if other.sequence() == sequence && other.operators == list.operators => {}
                Ok(_) => failures.push(format!("{url}: it has another list")),
                Err(error) => failures.push(format!("{url}: {error}")),
            }
        }
        Ok(failures)
    }

    fn write_proposal(&self, path: &Path, list: OperatorList) -> Result<Report> {
        let report = self.describe_list(path, &list, &[]);
        write_toml(
            path,
            &Proposal {
                format_version: FORMAT_VERSION,
                list,
            },
        )?;
        Ok(report)
    }

    fn write_network(&self, path: &Path, failures: &[String]) -> Result<Report> {
        write_toml(path, &self.network)?;
        Ok(self.describe_list(path, &self.network.to_operator_list(), failures))
    }

    fn describe_list(&self, path: &Path, list: &OperatorList, failures: &[String]) -> Report {
        let (sequence, approval_count) = (list.sequence(), list.count_approvals(&self.committees));
        let mut lines = vec![format!("{path:?} has operator list {sequence}:")];
        lines.extend(list.operators.iter().map(|operator| {
            format!(
                "  {} {:?} {:?}",
                operator.name, operator.public_key, operator.urls
            )
        }));
        if sequence > 0 {
            lines.push(format!(
                "Approvals: {approval_count} of the {QUORUM_SIZE} needed."
            ));
        }
        if list
            .operators
            .iter()
            .filter(|operator| !operator.urls.is_empty())
            .count()
            < QUERY_OPERATOR_COUNT
        {
            lines.push(format!("Light wallets cannot sync with fewer than {QUERY_OPERATOR_COUNT} operators that have a URL."));
        }
        if !failures.is_empty() {
            lines.push(
                "These servers failed. They get the list from any gateway that has it:".into(),
            );
            lines.extend(failures.iter().map(|failure| format!("  {failure}")));
        }
        let json = json!({
            "sequence": sequence,
            "operators": list.operators,
            "approval_count": approval_count,
            "failures": failures,
        });
        Report::new(json, lines.join("\n"))
    }
}

fn check_list(list: OperatorList) -> Result<OperatorList> {
    list.check_operators()?;
    let mut urls = list.operators.iter().flat_map(|operator| &operator.urls);
    urls.try_for_each(|url| validate_url(url))?;
    Ok(list)
}

fn read_proposal(path: &Path) -> Result<OperatorList> {
    let Proposal {
        format_version,
        list,
    } = read_toml(path)?;
    ensure!(
        format_version == FORMAT_VERSION,
        "the proposal's format_version={format_version} is not supported; expected {FORMAT_VERSION}"
    );
    check_list(list)
}
