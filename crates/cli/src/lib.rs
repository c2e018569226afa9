//! The commands of the `shardnote` binary.

mod approval;
mod audit;
mod backup;
pub mod ceremony;
mod committee;
mod config;
mod connection;
mod current_network;
mod demo;
mod devnet;
mod fleet;
mod genesis;
mod recovery;
mod reserve;
mod servers;
mod status;
mod systemd;
mod wallet;

use anyhow::Result;
use clap::Parser;
use serde_json::json;
use shardnote_command::output::{self, Report};

pub use crate::genesis::{Descriptor, read_operator};

/// A sharded payments ledger that hides amounts and parties.
#[derive(Parser)]
#[command(name = "shardnote", version)]
pub enum Command {
    /// Show private payments, node failures, a refund and an audit on a temporary network
    Demo,
    /// Run a network on this machine
    #[command(subcommand)]
    Devnet(devnet::DevnetCommand),
    /// Hold money and make payments
    Wallet(Box<wallet::WalletCommand>),
    /// Verify the proof of one payment that `wallet disclose` printed
    VerifyDisclosure(wallet::VerifyDisclosureCommand),
    /// Verify the proof of received payments that `wallet prove-income` wrote
    VerifyIncome(wallet::VerifyIncomeCommand),
    /// Hold the supply under the shared key of several officers, and collect the fees
    Reserve(reserve::ReserveCommand),
    /// Show the progress of every chain
    Status(status::StatusCommand),
    /// Re-verify every certificate, proof, nullifier, tree, mask and the supply, without keys
    Audit(audit::AuditCommand),
    /// Copy the certified blocks of every chain into a directory, or verify such a backup
    Backup(backup::BackupCommand),
    /// Fill the empty data directory of a node from a backup
    Restore(backup::RestoreCommand),
    /// Run a node of a shard, a zone or the root
    Node(servers::NodeCommand),
    /// Run a gateway
    Gateway(servers::GatewayCommand),
    /// Generate the circuit keys of a production network with several parties
    #[command(subcommand)]
    Ceremony(ceremony::CeremonyCommand),
    /// Create a network of independent operators
    #[command(subcommand)]
    Genesis(genesis::GenesisCommand),
    /// Generate systemd units, Prometheus targets, a dashboard and Kubernetes manifests from a network file
    Fleet(fleet::FleetCommand),
    /// Replace the key of a node
    #[command(subcommand)]
    Committee(committee::CommitteeCommand),
    /// Add shards and zones to a running network
    #[command(subcommand)]
    Config(config::ConfigCommand),
    /// Restart a chain that has lost the votes of 4 or more nodes
    #[command(subcommand)]
    Recovery(recovery::RecoveryCommand),
    /// Print the completion script of a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        shardnote_command::raise_open_file_limit();
        match self {
            Self::Demo => demo::run_demo(),
            Self::Devnet(command) => command.run(),
            Self::Wallet(command) => command.run(),
            Self::VerifyDisclosure(command) => command.run(),
            Self::VerifyIncome(command) => command.run(),
            Self::Reserve(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Audit(command) => command.run(),
            Self::Backup(command) => command.run(),
            Self::Restore(command) => command.run(),
            Self::Node(command) => command.run(),
            Self::Gateway(command) => command.run(),
            Self::Ceremony(command) => command.run(),
            Self::Genesis(command) => command.run(),
            Self::Fleet(command) => command.run(),
            Self::Committee(command) => command.run(),
            Self::Config(command) => command.run(),
            Self::Recovery(command) => command.run(),
            Self::Completions { shell } => generate_completions(shell),
        }
    }
}

fn generate_completions(shell: clap_complete::Shell) -> Result<Report> {
    let mut script = Vec::new();
    let mut command = output::build_command_line::<Command>();
    clap_complete::generate(shell, &mut command, "shardnote", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Report::new(json!({ "script": script }), script))
}
