//! `reserve sign`: an officer reviews one order, and signs its attempts.

use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    files::read_network,
    output::{Report, describe_error, print_progress},
};
use shardnote_protocol::{
    address::{ClearAddress, TextForm},
    amount::Amount,
    genesis::Genesis,
};
use shardnote_reserve::{Order, Request, Signer, Stage};

use super::{
    exchange::{REQUEST_NAME, StatePrinter, format_officer_path, read_message, write_message},
    keygen::{lock_directory, read_officer_key},
};
use crate::wallet::confirmation::read_confirmation;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub(super) struct SignArguments {
    /// The officer's own copy of the network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The directory that travels between this officer and the treasurer
    #[arg(long = "exchange", value_name = "DIRECTORY")]
    exchange_directory: PathBuf,
    /// Refuse an order that pays another clear address
    #[arg(long, value_name = "ADDRESS")]
    to: Option<String>,
    /// Refuse an order with another amount
    #[arg(long)]
    amount: Option<Amount>,
    /// Refuse an order with another number
    #[arg(long)]
    number: Option<u64>,
    /// Do not ask for confirmation
    #[arg(long = "yes", short = 'y', requires_all = ["to", "amount", "number"])]
    is_confirmed: bool,
}

fn describe_order(genesis: &Genesis, order: &Order) -> String {
    format!(
        "Network: {:?}, {}\nReserve: {:?} on shard {}\nNumber:  {}\nAmount:  {}, and a fee of {}\nTo:      {}",
        genesis.name,
        genesis.id(),
        order.account,
        order.payee.shard,
        order.number,
        Amount(order.amount),
        genesis.fee,
        order.payee.to_text(genesis.id())
    )
}

impl SignArguments {
    pub fn sign_order(self, directory: &Path) -> Result<Report> {
        let genesis = read_network(&self.network_file)?.genesis;
        let payee = (self
            .to
            .as_ref()
            .map(|to| ClearAddress::from_text(to, genesis.id())))
        .transpose()?;
        let (_lock, key) = (lock_directory(directory)?, read_officer_key(directory)?);
        let order = self.wait_for_order();
        order.check(&genesis, &key.reserve)?;
        print_progress(&describe_order(&genesis, &order));
        for (option, is_expected) in [
            ("--to", payee.is_none_or(|payee| payee == order.payee)),
            (
                "--amount",
                self.amount.is_none_or(|amount| amount.0 == order.amount),
            ),
            (
                "--number",
                self.number.is_none_or(|number| number == order.number),
            ),
        ] {
            ensure!(
                is_expected,
                "the order differs from {option}; nothing was signed"
            );
        }
        ensure!(
            self.is_confirmed || read_confirmation()?,
            "the order was not confirmed; nothing was signed"
        );
        let signed_count =
            self.sign_attempts(Signer::new(genesis, &key, order, &mut rand::rng())?)?;
        let text = format!("Order {} is saved.", order.number);
        Ok(Report::new(
            json!({ "number": order.number, "signed_count": signed_count }),
            text,
        ))
    }

    fn read_request(&self) -> Result<Option<Request>> {
        read_message(&self.exchange_directory.join(REQUEST_NAME))
    }

    /// A closed request is that of an earlier order.
    fn wait_for_order(&self) -> Order {
        let mut printer = StatePrinter::default();
        loop {
            printer.print_state(match self.read_request() {
                Ok(Some(request)) if request.stage != Stage::Closed => return request.order,
                Ok(_) => format!("Waiting for an order in {:?}", self.exchange_directory),
                Err(error) => format!("warning: {}", describe_error(&error)),
            });
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the number of signed attempts once the order is saved. The medium may be absent or fail at any time.
    fn sign_attempts(&self, mut signer: Signer) -> Result<usize> {
        let (order, officer) = (signer.reply().order, signer.reply().officer);
        let reply_path = format_officer_path(&self.exchange_directory, officer, "reply");
        let (mut printer, mut signed_count) = (StatePrinter::default(), 0);
        loop {
            let delivery = match self.read_request() {
                Ok(Some(request)) if request.order != order => bail!(
                    "the treasurer has replaced order {} after signed_count={signed_count} attempts; `reserve status` shows which transfer has that number, if any",
                    order.number
                ),
                Ok(Some(request)) if request.stage == Stage::Closed => return Ok(signed_count),
                Ok(Some(request)) => {
                    if let Stage::Signing(attempt) = &request.stage {
                        signed_count +=
                            usize::from(signer.sign_attempt(attempt, &mut rand::rng())?);
                    }
                    write_message(&reply_path, signer.reply()).map(|()| true)
                }
                absence => absence.map(|_| false),
            };
            printer.print_state(match delivery {
                Ok(false) => String::new(),
                Ok(true) if signed_count == 0 => "Approved. Take the exchange directory to the treasurer, and keep this command running.".into(),
                Ok(true) => format!("Signed attempt {signed_count}. Take the exchange directory to the treasurer at once."),
                Err(error) => format!("warning: {}", describe_error(&error)),
            });
            thread::sleep(POLL_INTERVAL);
        }
    }
}
