//! The commands of the `shardnote` binary.

pub mod audit;
pub mod ceremony;
mod committee;
mod connection;
mod demo;
pub mod devnet;
pub mod files;
mod genesis;
mod logging;
pub mod output;
mod servers;
mod status;
mod wallet;

use std::{num::NonZeroUsize, time::SystemTime};

use anyhow::{Result, bail};
use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

pub use crate::genesis::Descriptor;
use crate::output::Report;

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
    /// Show the progress of every chain
    Status(status::StatusCommand),
    /// Re-verify every certificate, proof, nullifier, tree, mask and the supply, without keys
    Audit(audit::AuditCommand),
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
    /// Replace the key of a node
    #[command(subcommand)]
    Committee(committee::CommitteeCommand),
    /// Print the completion script of a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        raise_open_file_limit();
        match self {
            Self::Demo => demo::run_demo(),
            Self::Devnet(command) => command.run(),
            Self::Wallet(command) => command.run(),
            Self::VerifyDisclosure(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Audit(command) => command.run(),
            Self::Node(command) => command.run(),
            Self::Gateway(command) => command.run(),
            Self::Ceremony(command) => command.run(),
            Self::Genesis(command) => command.run(),
            Self::Committee(command) => command.run(),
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

/// Runs `future` on a new runtime. Commands are synchronous, because a node owns its runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // A cancelled command must not wait for its blocking tasks, such as a proof.
    runtime.shutdown_background();
    result
}

/// Runs `future` until it ends or SIGINT or SIGTERM arrives, so that its guards are dropped.
pub async fn cancel_on_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        name = wait_for_signal() => bail!("interrupted by {}", name?),
        result = future => result,
    }
}

/// Waits for SIGINT or SIGTERM and returns its name.
async fn wait_for_signal() -> Result<&'static str> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok("SIGINT"),
        _ = terminate.recv() => Ok("SIGTERM"),
    }
}

/// Raises the soft limit of open files, often 1,024, as far as the system allows.
pub fn raise_open_file_limit() {
    const MAX_OPEN_FILE_COUNT: u64 = 1 << 20;
    if let Ok((_, hard_limit)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let soft_limit = hard_limit.min(MAX_OPEN_FILE_COUNT);
        let _ = setrlimit(Resource::RLIMIT_NOFILE, soft_limit, hard_limit);
    }
}

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Returns the milliseconds since the Unix epoch.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
