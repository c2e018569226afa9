//! `shardnote wallet`: arguments in, library calls, reports out. `docs/wallet.md` describes it.

mod account;
mod books;
mod claims;
mod claims_file;
pub(crate) mod confirmation;
mod dates;
mod disclosure;
mod error_codes;
mod income;
mod messages;
mod moves;
mod parts;
mod payments;
mod payroll;
mod payroll_file;
mod payroll_review;
mod poller;
mod progress;
mod recover;
mod requests;
mod results;
mod sales;
pub(crate) mod secrets;
mod serve;
mod setup;
mod terminal;
mod tills;

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use shardnote_command::{
    block_on,
    output::{Report, print_progress},
};
use shardnote_wallet::{Callback, SyncProgress, Wallet, WalletError, WalletOptions};
use zeroize::Zeroizing;

use self::results::Failure;
pub use self::{disclosure::VerifyDisclosureCommand, income::VerifyIncomeCommand};
use crate::connection::Connection;

/// A download of fewer blocks shows no progress bar.
const MIN_PROGRESS_BLOCK_COUNT: u64 = 100;

/// The arguments of `shardnote wallet`.
#[derive(Args)]
pub struct WalletCommand {
    #[command(flatten)]
    location: WalletLocation,
    #[command(subcommand)]
    action: Action,
}

/// Where the wallet is and how it reaches the network.
#[derive(Args)]
struct WalletLocation {
    /// The wallet's directory
    #[arg(long = "dir", env = "SHARDNOTE_WALLET_DIR")]
    directory: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Create a wallet with new keys and print its mnemonic
    Create(setup::CreateArguments),
    /// Restore a wallet from the mnemonic on stdin
    Restore(setup::RestoreArguments),
    /// Create a view-only wallet from the viewing key on stdin
    ImportViewingKey(setup::NetworkArguments),
    /// Create a till from the till key on stdin
    ImportTillKey(setup::NetworkArguments),
    /// Manage the shop's tills, which issue invoices and see only their own sales
    #[command(subcommand)]
    Till(tills::TillAction),
    /// Copy the wallet to a new directory, also while it is in use
    Backup(setup::BackupArguments),
    /// Print the key that shows all payments and balances, but cannot spend
    ViewingKey,
    /// Print an address of the wallet
    Address(account::AddressArguments),
    /// Scan the ledger for new payments and resubmit pending ones
    Sync(account::SyncArguments),
    /// Find the payments to a light wallet that lack their tag, by scanning some days
    Recover(recover::RecoverArguments),
    /// Sync and print the balances
    Balance,
    /// Sync and list all payments, oldest first
    History(account::HistoryArguments),
    /// Pay a private address or a payment request on any shard
    Send(payments::SendArguments),
    /// Sync and print the status of one of the wallet's payments
    Payment(payments::LookupArguments),
    /// Make it final, for one fee, that no copy of the wallet makes an outgoing payment with an id
    Cancel(payments::CancelArguments),
    /// Move a public amount from the clear to the private balance
    Shield(payments::ShieldArguments),
    /// Move a public amount from the private to the clear balance
    Unshield(payments::ShieldArguments),
    /// Pay a clear address on the wallet's shard; the amount and both accounts are public
    SendClear(payments::SendClearArguments),
    /// Pay every row of a CSV or .xlsx file exactly once
    Payroll(payroll::PayrollArguments),
    /// Record that a refunded wage was paid in another way, so that no payroll run pays it again
    MarkPaid(parts::PartArguments),
    /// Make an invoice or a standing request, as a URI and a QR code
    Request(requests::RequestArguments),
    /// Sync and list the requests with what each has received
    Requests(requests::ListArguments),
    /// Withdraw an unpaid invoice; a payer who holds it can still pay it until it expires
    CancelRequest(requests::CancelArguments),
    /// Sync and list the sales, with the receipt number, till and order id of each
    Sales(books::ScopeArguments),
    /// Sync and print the totals by day and till, from the opening to the closing balance
    Statement(books::ScopeArguments),
    /// Sync and print one sale with its refunds, or confirm it for a cashier
    Sale(sales::SaleArguments),
    /// Return all or part of a sale to its payer, once, and never more than it received
    Refund(sales::RefundArguments),
    /// Print each incoming payment as it arrives, until interrupted
    Watch,
    /// Merge small notes, so that later payments need one transaction
    Sweep(payments::SweepArguments),
    /// Print a proof of one payment, for `shardnote verify-disclosure`
    Disclose(parts::PartArguments),
    /// Print the identity to publish, under which this wallet confirms its payments
    Identity,
    /// Sign this wallet's payments to one payee, who can then prove that income
    ConfirmPayments(income::ConfirmArguments),
    /// Write a proof of confirmed payments that this wallet received, for `shardnote verify-income`
    ProveIncome(income::ProveArguments),
    /// Move all money to another shard or a new mnemonic; repeat it to forward later income
    Move(moves::MoveArguments),
    /// Fund, redeem and reconcile claim codes: private balances for members who have no wallet yet
    Claims(claims::ClaimsArguments),
    /// Serve the wallet's HTTP/JSON API
    Serve(serve::ServeArguments),
    /// Manage the API's tokens, each of which has its own scopes
    #[command(subcommand)]
    Token(serve::TokenAction),
    /// Manage the webhooks that `serve` calls
    #[command(subcommand)]
    Webhook(serve::WebhookAction),
}

impl WalletCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let location = &self.location;
        let has_allow_delay = self.action.has_allow_delay();
        let is_move = matches!(self.action, Action::Move(_));
        block_on(async {
            let open_wallet_or_till = || location.open_wallet();
            let open_wallet = async || {
                let wallet = open_wallet_or_till().await?;
                ensure!(!wallet.is_till(), WalletError::TillRestricted);
                Ok(wallet)
            };
            match self.action {
                Action::Create(arguments) => arguments.create_wallet(location).await,
                Action::Restore(arguments) => arguments.restore_wallet(location).await,
                Action::ImportViewingKey(arguments) => arguments.import_viewing_key(location).await,
                Action::ImportTillKey(arguments) => arguments.import_till_key(location).await,
                Action::Till(action) => action.run_action(&open_wallet().await?).await,
                Action::Backup(arguments) => arguments.write_backup(location),
                Action::ViewingKey => Ok(account::report_viewing_key(&open_wallet().await?)),
                Action::Address(arguments) => arguments.report_address(&open_wallet().await?).await,
                Action::Sync(arguments) => {
                    arguments.report_sync(&open_wallet_or_till().await?).await
                }
                Action::Recover(arguments) => arguments.recover_notes(&open_wallet().await?).await,
                Action::Balance => account::report_balance(&open_wallet().await?).await,
                Action::History(arguments) => {
                    arguments
                        .report_history(&open_wallet_or_till().await?)
                        .await
                }
                Action::Send(arguments) => arguments.send_private(&open_wallet().await?).await,
                Action::Payment(arguments) => arguments.report_payment(&open_wallet().await?).await,
                Action::Cancel(arguments) => arguments.cancel_payment(&open_wallet().await?).await,
                Action::Shield(arguments) => arguments.shield_amount(&open_wallet().await?).await,
                Action::Unshield(arguments) => {
                    arguments.unshield_amount(&open_wallet().await?).await
                }
                Action::SendClear(arguments) => arguments.send_clear(&open_wallet().await?).await,
                Action::Payroll(arguments) => arguments.pay_file(&open_wallet().await?).await,
                Action::MarkPaid(arguments) => {
                    arguments.mark_wage_paid(&open_wallet().await?).await
                }
                Action::Request(arguments) => {
                    arguments
                        .create_request(&open_wallet_or_till().await?)
                        .await
                }
                Action::Requests(arguments) => {
                    arguments
                        .report_requests(&open_wallet_or_till().await?)
                        .await
                }
                Action::CancelRequest(arguments) => {
                    arguments
                        .cancel_request(&open_wallet_or_till().await?)
                        .await
                }
                Action::Sales(arguments) => {
                    arguments.report_sales(&open_wallet_or_till().await?).await
                }
                Action::Statement(arguments) => {
                    arguments
                        .report_statement(&open_wallet_or_till().await?)
                        .await
                }
                Action::Sale(arguments) => {
                    arguments.report_sale(&open_wallet_or_till().await?).await
                }
                Action::Refund(arguments) => arguments.refund_sale(&open_wallet().await?).await,
                Action::Watch => requests::watch_payments(&open_wallet_or_till().await?).await,
                Action::Sweep(arguments) => arguments.sweep_notes(&open_wallet().await?).await,
                Action::Disclose(arguments) => {
                    arguments.disclose_payment(&open_wallet().await?).await
                }
                Action::Identity => income::report_identity(&open_wallet().await?),
                Action::ConfirmPayments(arguments) => {
                    arguments.confirm_payments(&open_wallet().await?).await
                }
                Action::ProveIncome(arguments) => {
                    arguments.prove_income(&open_wallet().await?).await
                }
                Action::Claims(arguments) => arguments.run_action(&open_wallet().await?).await,
                Action::Move(arguments) => arguments.move_wallet(location).await,
                Action::Token(action) => {
                    // The passphrase shows that the user owns the wallet.
                    open_wallet_or_till().await?;
                    action.run_action(&location.directory).await
                }
                Action::Webhook(action) => {
                    action
                        .run_action(&open_wallet_or_till().await?, &location.directory)
                        .await
                }
                Action::Serve(arguments) => {
                    arguments
                        .serve_wallet(open_wallet_or_till().await?, &location.directory)
                        .await
                }
            }
        })
        .or_else(|error| {
            // No option lets a stale wallet move.
            let needs_fence =
                is_move && matches!(error.downcast_ref(), Some(WalletError::Stale { .. }));
            Failure::report_error(error, has_allow_delay && !needs_fence)
        })
    }
}

impl Action {
    fn has_allow_delay(&self) -> bool {
        use Action::{Move, Payroll, Refund, Send, SendClear, Shield, Sweep, Unshield};
        matches!(
            self,
            Send(_)
                | Refund(_)
                | Shield(_)
                | Unshield(_)
                | SendClear(_)
                | Payroll(_)
                | Sweep(_)
                | Move(_)
        )
    }
}

impl WalletLocation {
    async fn open_wallet(&self) -> Result<Wallet> {
        self.open_with_passphrase(&self.read_passphrase()?).await
    }

    /// Fails before the prompt if the directory holds no wallet.
    fn read_passphrase(&self) -> Result<Zeroizing<String>> {
        if !Wallet::exists(&self.directory) {
            let directory = self.directory.clone();
            return Err(WalletError::NotFound { directory }.into());
        }
        secrets::read_passphrase()
    }

    async fn open_with_passphrase(&self, passphrase: &str) -> Result<Wallet> {
        let options = self.connection.build_options()?;
        let wallet = Wallet::open(&self.directory, passphrase, options).await?;
        if wallet.was_light() {
            print_progress(messages::FORMER_LIGHT_WALLET_NOTICE);
        }
        Ok(wallet)
    }
}

impl Connection {
    pub(crate) fn build_options(&self) -> Result<WalletOptions> {
        Ok(WalletOptions {
            gateways: self.gateways.clone(),
            client: self.build_client_options()?,
            on_sync_progress: Some(create_progress_bar()),
            ..WalletOptions::default()
        })
    }
}

/// Returns a callback that draws long downloads on stderr, if that is a terminal.
fn create_progress_bar() -> Callback<SyncProgress> {
    let style = ProgressStyle::with_template("Syncing {wide_bar} {pos}/{len} blocks, {eta} left");
    let bar = ProgressBar::with_draw_target(None, ProgressDrawTarget::stderr())
        .with_style(style.expect("the template is valid"));
    Arc::new(move |progress| {
        let block_count = progress.target_height - progress.start_height;
        if block_count < MIN_PROGRESS_BLOCK_COUNT {
            return;
        }
        if bar.is_finished() {
            bar.reset();
        }
        bar.set_length(block_count);
        bar.set_position(progress.height - progress.start_height);
        if progress.height == progress.target_height {
            bar.finish_and_clear();
        }
    })
}
