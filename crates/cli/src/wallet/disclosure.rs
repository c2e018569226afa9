//! `wallet disclose` and `verify-disclosure`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    block_on,
    files::read_network,
    output::{Report, print_progress},
};
use shardnote_protocol::{address::TextForm, amount::Amount, request::PaymentUri};
use shardnote_wallet::{Disclosure, Wallet, verify_request_tag};

use super::{Connection, account::sync_wallet, parts::PartArguments, results::PartResult};

/// The arguments of `shardnote verify-disclosure`.
#[derive(Args)]
pub struct VerifyDisclosureCommand {
    /// The text that `wallet disclose` printed
    disclosure: String,
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// Fail unless the payment went to this address, or paid at least the amount of this payment request
    #[arg(long, value_name = "ADDRESS_OR_REQUEST")]
    to: Option<String>,
    /// Accept a benchmark network, whose load generator can create money
    #[arg(long)]
    allow_benchmark_network: bool,
    #[command(flatten)]
    connection: Connection,
}

impl PartArguments {
    pub async fn disclose_payment(self, wallet: &Wallet) -> Result<Report> {
        sync_wallet(wallet).await?;
        let selector = self.build_selector(wallet)?;
        let (disclosure, payment) = wallet.disclose_part(self.id, selector).await?;
        let part = PartResult::new(wallet, &payment);
        print_progress(&match disclosure.address() {
            Some(_) => format!(
                "This proof shows whoever gets it a payment of {}, with memo \"{}\".",
                part.format_text(),
                payment.memo
            ),
            None => format!(
                "This proof shows whoever gets it a payment of {}, and its id. It omits the address and the memo, which would show the purchase of a refund, or the redemption of a claim code.",
                part.amount
            ),
        });
        let text = disclosure.to_text(wallet.genesis().id());
        let mut json = json!(part);
        (json["disclosure"], json["memo"]) = (json!(text), json!(payment.memo.to_string()));
        Ok(Report::new(json, text))
    }
}

impl VerifyDisclosureCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        network.check_kind(self.allow_benchmark_network)?;
        let network_id = network.genesis.id();
        let disclosure = Disclosure::from_text(&self.disclosure, network_id)?;
        let request = self
            .to
            .map(|text| PaymentUri::parse_payee(&text, network_id))
            .transpose()?;
        if let Some(request) = &request {
            ensure!(
                disclosure.address() == Some(&request.address),
                "the disclosure is of a payment to another address than --to, or shows no address"
            );
        }
        let options = self.connection.build_options()?;
        let payment = block_on(async { Ok(disclosure.verify(&network, &options).await?) })?;
        if let Some(requested) = request.as_ref().and_then(|request| request.amount) {
            ensure!(
                payment.amount.0 >= requested,
                "the disclosed payment has amount={}, but --to requests {}; omit --to to verify a partial payment",
                payment.amount,
                Amount(requested)
            );
        }
        if let Some(request) = &request
            && let Some(counter @ 1..) = verify_request_tag(&network.genesis, request, &payment)?
        {
            print_progress(&format!(
                "warning: the payment's tag has counter={counter}; if its payer skipped a lower one that day, the payee finds it only with `wallet recover`"
            ));
        }
        let text = format!(
            "The ledger holds this settled payment.\nId:      {}\nTo:      {}\nAmount:  {}\nMemo:    {}\nSaved:   {}",
            payment.id,
            payment.to,
            payment.amount,
            payment.memo,
            jiff::Timestamp::from_millisecond(payment.timestamp_ms.try_into()?)?
        );
        Ok(Report::new(json!(payment), text))
    }
}
