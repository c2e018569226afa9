//! `shardnote genesis`: operators prepare their own processes, and anyone assembles the network.

mod assemble;
mod descriptor;
pub(crate) mod independence;
pub(crate) mod install;
mod operator;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use shardnote_command::output::Report;
use shardnote_protocol::keys::{Mnemonic, SpendingKey};

pub(crate) use self::assemble::read_committees;
pub use self::{descriptor::Descriptor, operator::read_operator};

/// The steps that create a network of independent operators.
#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Generate a node's key, configuration, systemd unit and public descriptor
    InitNode(install::InitNode),
    /// Generate a gateway operator's key and public descriptor
    InitOperator(operator::InitOperator),
    /// Write a gateway's configuration and systemd unit
    InitGateway(install::InitGateway),
    /// Generate the mnemonic and clear account of a treasury or an opening balance
    InitAccount,
    /// Write the network file from a topology, the nodes' descriptors and a ceremony
    Assemble(assemble::Assemble),
    /// Add gateway operators to an existing network file, or update their URLs
    AddOperator(operator::AddOperator),
    /// Remove a gateway operator and its URLs from a network file
    RemoveOperator(operator::RemoveOperator),
}

impl GenesisCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        match self {
            Self::InitNode(command) => command.run(),
            Self::InitGateway(command) => command.run(),
            Self::InitOperator(command) => command.run(),
            Self::AddOperator(command) => command.run(),
            Self::RemoveOperator(command) => command.run(),
            Self::InitAccount => Ok(generate_account()),
            Self::Assemble(command) => command.run(),
        }
    }
}

fn generate_account() -> Report {
    let mnemonic = Mnemonic::generate(&mut rand::rng());
    let account = SpendingKey::from_seed(&mnemonic.to_seed())
        .derive_clear_key()
        .public_key();
    let phrase = mnemonic.to_phrase();
    let text = format!(
        "Account, for the topology: {account:?}\n\nMnemonic, shown only once. Keep it secret; `shardnote wallet restore` opens the account with it:\n{}",
        *phrase
    );
    Report::new(json!({ "account": account, "mnemonic": *phrase }), text)
}
