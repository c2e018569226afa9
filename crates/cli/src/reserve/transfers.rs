//! `reserve issue`, `redeem` and `transfer`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use shardnote_command::{
    files::create_directory,
    output::{Report, describe_error, print_progress},
};
use shardnote_protocol::{
    address::{ClearAddress, TextForm},
    amount::Amount,
    text::PaymentId,
};
use shardnote_reserve::{Anchor, Coordinator, Order, Request, Stage, check_tranche};
use shardnote_wallet::{
    Operation, Payee, PaymentEvent, PaymentOptions, PaymentRequest, PaymentStatus, Wallet,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    books::Books,
    exchange::{REQUEST_NAME, StatePrinter, format_officer_path, read_message, write_message},
};
use crate::{connection::Connection, wallet::secrets::read_passphrase};

/// The pause after a poll that failed at every gateway.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
struct OrderArguments {
    /// Counts the reserve's transfers from 1; `status` prints the next. Each number is paid once
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    number: u64,
    #[arg(long)]
    amount: Amount,
    /// A directory that travels between the treasurer and an officer; may be repeated
    #[arg(long = "exchange", value_name = "DIRECTORY", required = true)]
    exchange_directories: Vec<PathBuf>,
    /// Stop waiting for the officers after this many seconds [default: never]
    #[arg(long = "timeout", value_name = "SECONDS")]
    timeout_seconds: Option<u64>,
}

#[derive(Args)]
pub(super) struct IssueArguments {
    /// The directory of the float, a scan wallet on the reserve's shard
    #[arg(long = "float", value_name = "DIRECTORY")]
    float_directory: PathBuf,
    #[command(flatten)]
    order: OrderArguments,
}

#[derive(Args)]
pub(super) struct RedeemArguments {
    /// The directory of the float, a scan wallet on the reserve's shard
    #[arg(long = "float", value_name = "DIRECTORY")]
    float_directory: PathBuf,
    /// Names the redemption, which is made once under it
    #[arg(long, value_name = "KEY")]
    id: PaymentId,
    #[arg(long)]
    amount: Amount,
}

#[derive(Args)]
pub(super) struct TransferArguments {
    /// A clear address on the reserve's shard
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    #[command(flatten)]
    order: OrderArguments,
}

async fn open_float(directory: &Path, books: &Books, connection: &Connection) -> Result<Wallet> {
    ensure!(
        Wallet::exists(directory),
        "--float={directory:?} holds no wallet"
    );
    let float = Wallet::open(directory, &read_passphrase()?, connection.build_options()?).await?;
    ensure!(
        !float.is_view_only() && !float.is_light(),
        "--float={directory:?} is a light or view-only wallet, and must be a scan wallet that can spend"
    );
    ensure!(
        (float.genesis().id(), float.shard())
            == (books.wallet.genesis().id(), books.wallet.shard()),
        "--float={directory:?} is not on the reserve's network and shard={}",
        books.wallet.shard()
    );
    Ok(float)
}

/// Rule MOVE-3: a thief may have the mnemonic of a float that has moved, or has tried to.
async fn check_float(float: &Wallet) -> Result<()> {
    float.sync().await?;
    (float.check_no_successor_pays().await).context("--float cannot receive a tranche")
}

/// Makes the payment `id` of `wallet` unless any copy has, and fails unless it settles.
pub(super) async fn settle_payment(
    wallet: &Wallet,
    id: PaymentId,
    operation: Operation,
) -> Result<()> {
    let request = PaymentRequest::from_command(Some(id), operation);
    let line = format!("Submitted \"{}\" on shard {}", request.id, wallet.shard());
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            if matches!(event, PaymentEvent::Submitted(_)) {
                print_progress(&line);
            }
        })),
        ..PaymentOptions::default()
    };
    let status = wallet.pay(&request, &options).await?.status;
    ensure!(
        status == PaymentStatus::Settled,
        "the payment with id=\"{}\" has status={status}; repeat the command",
        request.id
    );
    Ok(())
}

impl IssueArguments {
    pub async fn issue_tranche(self, books: &Books, connection: &Connection) -> Result<Report> {
        let OrderArguments { number, amount, .. } = self.order;
        check_tranche(amount)?;
        let shielded_amount =
            (amount.0.checked_sub(books.wallet.genesis().fee.0)).filter(|&amount| amount > 0);
        let shielded_amount = shielded_amount.context("--amount does not exceed the fee")?;
        let float = open_float(&self.float_directory, books, connection).await?;
        check_float(&float).await?;
        let heading = self
            .order
            .complete_order(books, float.clear_address(), Some(&float))
            .await?;
        // The id names the account, because the numbers of a new set of officers start at 1 again.
        let id = format!(
            "issue-{}-{number}",
            hex::encode(&books.reserve.account.0[..3])
        )
        .parse()?;
        let shielding = async {
            float.sync().await?;
            settle_payment(
                &float,
                id,
                Operation::Shield {
                    amount: shielded_amount,
                },
            )
            .await
        };
        (shielding.await).context("the tranche has reached the float's clear account, but may not be shielded; repeat the command")?;
        books.report_status(&heading).await
    }
}

impl RedeemArguments {
    pub async fn redeem_tranche(self, books: &Books, connection: &Connection) -> Result<Report> {
        check_tranche(self.amount)?;
        let float = open_float(&self.float_directory, books, connection).await?;
        let (payee, amount) = (books.wallet.clear_address(), self.amount.0);
        let id = float.choose_payment_id(self.id, None).await?;
        let heading = format!("Redemption \"{id}\" of {} is saved.\n", self.amount);
        settle_payment(&float, id, Operation::UnshieldTo { payee, amount }).await?;
        books.report_status(&heading).await
    }
}

impl TransferArguments {
    pub async fn transfer_amount(self, books: &Books) -> Result<Report> {
        let (payee, shard) = (
            ClearAddress::from_text(&self.to, books.wallet.genesis().id())?,
            books.wallet.shard(),
        );
        ensure!(
            payee.shard == shard,
            "--to is on shard={}, and the reserve on shard={shard}",
            payee.shard
        );
        books
            .report_status(&self.order.complete_order(books, payee, None).await?)
            .await
    }
}

impl OrderArguments {
    /// Ends once the ledger has the transfer to `payee`, and returns a line that says so. `float` is the payee's wallet.
    async fn complete_order(
        &self,
        books: &Books,
        payee: ClearAddress,
        float: Option<&Wallet>,
    ) -> Result<String> {
        let (genesis, state) = (books.wallet.genesis(), books.fetch_state().await?);
        let (number, amount, next_number) = (self.number, self.amount, state.nonce + 1);
        let order = Order {
            network_id: *genesis.id(),
            account: books.reserve.account,
            number,
            payee,
            amount: amount.0,
        };
        let coordinator = Coordinator::new(Arc::clone(genesis), &books.reserve, order)?;
        ensure!(
            number <= next_number,
            "--number={number} is beyond the reserve's next number, {next_number}"
        );
        if number == next_number {
            ensure!(
                amount.0 + genesis.fee.0 <= state.balance.0,
                "--amount={amount} and the fee exceed the reserve's balance={}",
                state.balance
            );
            self.exchange_directories
                .iter()
                .try_for_each(|directory| create_directory(directory))?;
            let duration = self
                .timeout_seconds
                .map_or(Duration::MAX, Duration::from_secs);
            let Ok(result) =
                timeout(duration, self.collect_signature(books, coordinator, float)).await
            else {
                bail!(
                    "order {number} was not saved within --timeout. An attempt that is signed can still be saved; repeat the command with the same --number"
                );
            };
            result?;
        }
        let transfer = books
            .read_transfer(number)
            .await?
            .context("the books lack a saved transfer")?;
        if let Some(Payee::Clear(payee)) = transfer.payee {
            let amount = transfer.amount;
            self.close_requests(Order {
                payee,
                amount,
                ..order
            });
        }
        ensure!(
            (transfer.payee, transfer.amount) == (Some(Payee::Clear(payee)), amount.0),
            "--number={number} belongs to a transfer with another amount or payee; `reserve status` lists it"
        );
        Ok(match number == next_number {
            true => format!("Transfer {number} of {amount} is saved.\n"),
            false => {
                format!("Transfer {number} of {amount} was saved before, and is not made again.\n")
            }
        })
    }

    /// Tells the officers' commands that `order` is the saved one. It leaves the request of a later order.
    fn close_requests(&self, order: Order) {
        for path in self
            .exchange_directories
            .iter()
            .map(|directory| directory.join(REQUEST_NAME))
        {
            if let Ok(Some(Request { order: stored, .. })) = read_message(&path)
                && (stored.account, stored.number) == (order.account, order.number)
            {
                // An absent medium changes no result.
                write_message(
                    &path,
                    &Request {
                        order,
                        stage: Stage::Closed,
                    },
                )
                .ok();
            }
        }
    }

    /// Ends once the ledger has a transfer with the order's number.
    async fn collect_signature(
        &self,
        books: &Books,
        mut coordinator: Coordinator,
        float: Option<&Wallet>,
    ) -> Result<()> {
        let (account, timing) = (books.wallet.clear_account(), books.wallet.genesis().timing);
        let (mut printer, mut warning_printer) = (StatePrinter::default(), StatePrinter::default());
        let (mut next_submission, mut refusal) = (Instant::now(), None);
        loop {
            let state = account.read_state().await?;
            if state.nonce >= self.number {
                return Ok(());
            }
            let mut errors = self.read_replies(books, &mut coordinator);
            let opening = state.anchor_opening;
            let anchor = Anchor {
                height: opening.height,
                root: opening.compute_anchor(),
            };
            let transaction = coordinator.advance(anchor, state.block_time)?;
            let request = coordinator.build_request();
            let present_directories = self
                .exchange_directories
                .iter()
                .filter(|directory| directory.is_dir());
            errors.extend(present_directories.filter_map(|directory| {
                write_message(&directory.join(REQUEST_NAME), &request).err()
            }));
            if let Some(transaction) = transaction
                .as_ref()
                .filter(|_| Instant::now() >= next_submission)
            {
                // The float can move while the officers sign.
                if let Some(float) = float {
                    check_float(float).await?;
                }
                refusal = account.submit_transaction(transaction).await?;
                next_submission = Instant::now() + Duration::from_millis(timing.epoch_ms);
            }
            printer.print_state(match (&request.stage, &refusal) {
                (_, None) if transaction.is_some() => "Submitted".into(),
                (_, Some(refusal)) if transaction.is_some() => format!("Submitted; a gateway says {refusal:?}"),
                (Stage::Signing(attempt), _) => format!(
                    "Attempt at block {}: take the exchange directories to officers {:?}, and bring them back within {} s",
                    attempt.anchor.height,
                    attempt.list_officers(),
                    timing.anchor_window_ms / 1000
                ),
                _ => format!(
                    "Order {} needs {} officers, and {:?} have approved it. Take the exchange directories to them and back.",
                    self.number,
                    books.reserve.threshold,
                    coordinator.list_approvers()
                ),
            });
            match books.wallet.poll_chain().await {
                Err(error) if error.is_gateway_failure() => {
                    errors.push(error.into());
                    sleep(RETRY_INTERVAL).await;
                }
                result => drop(result?),
            }
            let warnings = errors
                .iter()
                .map(|error| format!("warning: {}", describe_error(error)));
            warning_printer.print_state(warnings.collect::<Vec<_>>().join("\n"));
        }
    }

    /// Returns the errors of the files that cannot be read.
    fn read_replies(&self, books: &Books, coordinator: &mut Coordinator) -> Vec<anyhow::Error> {
        let mut errors = Vec::new();
        for directory in &self.exchange_directories {
            for officer in 1..=books.reserve.officer_count() {
                match read_message(&format_officer_path(directory, officer, "reply")) {
                    Ok(reply) => reply
                        .into_iter()
                        .for_each(|reply| coordinator.add_reply(reply)),
                    Err(error) => errors.push(error),
                }
            }
        }
        errors
    }
}
