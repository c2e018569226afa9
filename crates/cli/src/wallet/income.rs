//! `wallet identity`, `confirm-payments`, `prove-income` and `verify-income`.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    block_on,
    files::{read_network, write_secret},
    output::Report,
    output_path::resolve_output_path,
};
use shardnote_protocol::{
    address::TextForm,
    request::PaymentUri,
    text::{Memo, PaymentId},
};
use shardnote_wallet::{
    ConfirmedIncome, IncomeProof, MAX_INCOME_TEXT_LENGTH, PayerIdentity, PaymentConfirmation,
    Wallet,
};

use super::{Connection, account::sync_wallet, results::Failure};

#[derive(Args)]
pub(super) struct ConfirmArguments {
    /// The address or request that this wallet has paid
    #[arg(long, value_name = "ADDRESS_OR_REQUEST")]
    to: String,
    /// The payee's name, up to 64 bytes, which a verifier can compare with an identity card
    #[arg(long = "name", value_name = "NAME")]
    payee_name: Option<Memo>,
    /// The id of a payment or payroll; may be repeated [default: the newest 120 settled payments]
    #[arg(long = "id", value_name = "KEY")]
    ids: Vec<PaymentId>,
    /// The file to write, for the payee
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
}

#[derive(Args)]
pub(super) struct ProveArguments {
    /// The files that payers have written with `confirm-payments`
    #[arg(value_name = "CONFIRMATION", required = true)]
    confirmation_files: Vec<PathBuf>,
    /// The text that the verifier has chosen, such as their name and today's date
    #[arg(long, value_name = "TEXT")]
    challenge: String,
    /// The id of a payment in this wallet's history; may be repeated [default: all that are confirmed]
    #[arg(long = "id", value_name = "KEY")]
    ids: Vec<PaymentId>,
    /// The file to write, for the verifier
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
}

/// The arguments of `shardnote verify-income`.
#[derive(Args)]
pub struct VerifyIncomeCommand {
    /// The file that `wallet prove-income` wrote
    #[arg(value_name = "PROOF")]
    proof_file: PathBuf,
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The identity that the payer publishes; may be repeated. Never take it from the payee
    #[arg(long = "payer", value_name = "IDENTITY", required = true)]
    payers: Vec<String>,
    /// The text that you gave the payee for this proof
    #[arg(long, value_name = "TEXT")]
    challenge: String,
    /// Accept a benchmark network, whose load generator can create money
    #[arg(long)]
    allow_benchmark_network: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(super) fn report_identity(wallet: &Wallet) -> Result<Report> {
    let identity = wallet
        .income()
        .get_identity()?
        .to_text(wallet.genesis().id());
    Ok(Report::new(json!({ "identity": identity }), identity))
}

impl ConfirmArguments {
    pub async fn confirm_payments(self, wallet: &Wallet) -> Result<Report> {
        let address = PaymentUri::parse_payee(&self.to, wallet.genesis().id())?.address;
        sync_wallet(wallet).await?;
        let (income, payee_name) = (wallet.income(), self.payee_name.unwrap_or_default());
        let confirmation = income
            .confirm_payments(&address, &self.ids, &payee_name)
            .await?;
        write_output(
            &self.output_file,
            &confirmation.to_text(),
            &confirmation.list_payments(),
        )
    }
}

impl ProveArguments {
    pub async fn prove_income(self, wallet: &Wallet) -> Result<Report> {
        let output_path = resolve_output_path(&self.output_file)?;
        let read_confirmation = |path: &PathBuf| {
            ensure!(
                path.canonicalize().ok().as_ref() != Some(&output_path),
                "--output={:?} is a confirmation itself",
                self.output_file
            );
            PaymentConfirmation::from_text(&read_input(path)?, wallet.genesis().id())
                .with_context(|| format!("cannot use path={path:?}"))
        };
        let confirmations = (self.confirmation_files.iter())
            .map(read_confirmation)
            .collect::<Result<Vec<_>>>()?;
        let proof = wallet
            .income()
            .create_proof(&confirmations, &self.ids, &self.challenge)
            .await?;
        write_output(
            &self.output_file,
            &proof.to_text(),
            &proof.list_unverified_payments(),
        )
    }
}

impl VerifyIncomeCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        (self.verify_income()).or_else(|error| Failure::report_error(error, false))
    }

    fn verify_income(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        network.check_kind(self.allow_benchmark_network)?;
        let parse_payer = |text: &String| PayerIdentity::from_text(text, network.genesis.id());
        let payers = self
            .payers
            .iter()
            .map(parse_payer)
            .collect::<Result<Vec<_>, _>>()?;
        let proof = IncomeProof::from_text(&read_input(&self.proof_file)?)?;
        let options = self.connection.build_options()?;
        let income = block_on(async {
            Ok(proof
                .verify(&payers, &self.challenge, &network, &options)
                .await?)
        })?;
        let text = format!(
            "The ledger holds these payments, their payers have confirmed them, and their payee has signed the challenge.\n{}Total: {}",
            format_payments(&income.payments),
            income.total
        );
        Ok(Report::new(json!(income), text))
    }
}

/// Reads one byte more than a valid text has, so that the parser refuses a longer file.
fn read_input(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| {
            file.take(MAX_INCOME_TEXT_LENGTH as u64 + 1)
                .read_to_end(&mut bytes)
        })
        .with_context(|| format!("cannot read path={path:?}"))?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

fn write_output(path: &Path, contents: &str, payments: &[ConfirmedIncome]) -> Result<Report> {
    write_secret(path, &format!("{contents}\n"))?;
    let file = path.to_string_lossy();
    let text = format!(
        "Wrote {file}. Whoever gets it can read these payments:\n{}",
        format_payments(payments)
    );
    Ok(Report::new(
        json!({ "file": file, "payments": payments }),
        text,
    ))
}

/// Returns the UTC date.
pub(super) fn format_date(timestamp_ms: u64) -> String {
    let time = i64::try_from(timestamp_ms)
        .ok()
        .and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX)
        .strftime("%F")
        .to_string()
}

/// Returns one heading for each run of payments with the same payer and payee name, and a line for each.
fn format_payments(payments: &[ConfirmedIncome]) -> String {
    let mut text = String::new();
    for run in payments.chunk_by(|left, right| {
        (&left.payer, &left.payee_name) == (&right.payer, &right.payee_name)
    }) {
        text += &match run[0].payee_name.as_str() {
            "" => format!("From {}, who does not name the payee\n", run[0].payer),
            name => format!("From {}, who names the payee {name:?}\n", run[0].payer),
        };
        for ConfirmedIncome {
            id,
            amount,
            memo,
            timestamp_ms,
            ..
        } in run
        {
            text += &format!(
                "  {}{amount:>14}  {id}  {memo}\n",
                format_date(*timestamp_ms)
            );
        }
    }
    text
}
