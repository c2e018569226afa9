//! `shardnote reserve`. `docs/reserve.md` describes it.

mod books;
mod exchange;
mod fees;
mod keygen;
mod sign;
mod transfers;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use shardnote_command::{block_on, cancel_on_signal, output::Report};

use self::books::Books;
use crate::connection::Connection;

/// The arguments of `shardnote reserve`.
#[derive(Args)]
pub struct ReserveCommand {
    /// The directory of an officer, of the reserve's books, or of the treasuries' wallets
    #[arg(long = "dir")]
    directory: PathBuf,
    #[command(flatten)]
    connection: Connection,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// As an officer, offline: take the next step of generating the shared key
    Keygen(keygen::KeygenArguments),
    /// As an officer, offline: review the treasurer's order, and sign it until it is saved
    Sign(sign::SignArguments),
    /// Create books that follow the reserve on the ledger; they hold no secret
    Open(books::OpenArguments),
    /// Print the reserve's balance, its transfers and the money in circulation
    Status,
    /// Move a tranche from the reserve to the float's private balance, with the officers' signature
    Issue(transfers::IssueArguments),
    /// Move a tranche from the float's private balance to the reserve
    Redeem(transfers::RedeemArguments),
    /// Pay any clear address from the reserve, such as that of a new set of officers
    Transfer(transfers::TransferArguments),
    /// Send the fees of all shards to one address, and report them
    CollectFees(fees::CollectArguments),
}

impl ReserveCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let (directory, connection) = (&self.directory, &self.connection);
        let open_books = || Books::open(directory, connection);
        match self.action {
            Action::Keygen(arguments) => arguments.take_step(directory),
            Action::Sign(arguments) => arguments.sign_order(directory),
            Action::Open(arguments) => run_online(arguments.create_books(directory, connection)),
            Action::Status => run_online(async { open_books().await?.report_status("").await }),
            Action::Issue(arguments) => run_online(async {
                arguments
                    .issue_tranche(&open_books().await?, connection)
                    .await
            }),
            Action::Redeem(arguments) => run_online(async {
                arguments
                    .redeem_tranche(&open_books().await?, connection)
                    .await
            }),
            Action::Transfer(arguments) => {
                run_online(async { arguments.transfer_amount(&open_books().await?).await })
            }
            Action::CollectFees(arguments) => {
                run_online(arguments.collect_fees(directory, connection))
            }
        }
    }
}

fn run_online(command: impl Future<Output = Result<Report>>) -> Result<Report> {
    block_on(cancel_on_signal(command))
}
