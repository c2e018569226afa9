//! `payroll`.

use std::{
    fs::{self, File},
    io::{self, IsTerminal, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    files::write_secret,
    output::{Report, print_progress},
};
use shardnote_payroll_file::{
    DecimalSeparator, Encoding, MAX_FILE_SIZE, Payroll, ReadOptions, Reading, read_payroll,
};
use shardnote_protocol::{request::PaymentUri, text::PaymentId};
use shardnote_wallet::{
    PaymentEvent, PaymentStatus, PayrollPlan, Wage, Wallet, WalletError, format_payroll_csv,
};

use super::{
    payments::{ProgressCounter, WaitArguments, describe_quote},
    results::{PayrollResult, build_report},
};

#[derive(Args)]
pub(super) struct PayrollArguments {
    /// A CSV or .xlsx file with one address or payment request, and one amount, in each row
    file: PathBuf,
    /// Names the pay period; each row is paid once under it [default: derived from the rows]
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    /// Validate the file and print the summary, and pay nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long = "yes", short = 'y')]
    is_confirmed: bool,
    /// Where to write the status of each row [default: FILE.result.csv]
    #[arg(long = "result", value_name = "FILE")]
    result_file: Option<PathBuf>,
    #[command(flatten)]
    common: WaitArguments,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Args)]
#[command(next_help_heading = "File format")]
struct FormatArguments {
    /// The header or letter of the column of addresses
    #[arg(long, value_name = "COLUMN")]
    address_column: Option<String>,
    /// The header or letter of the column of amounts
    #[arg(long, value_name = "COLUMN")]
    amount_column: Option<String>,
    /// The header or letter of a column whose text each payee receives [default: none]
    #[arg(long, value_name = "COLUMN")]
    memo_column: Option<String>,
    /// What marks the decimal places: point or comma
    #[arg(long, value_name = "SEPARATOR", value_parser = parse_decimal_separator)]
    decimal_separator: Option<DecimalSeparator>,
    /// The sheet of a workbook
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// The encoding of a CSV file, such as GBK or windows-1252 [default: detected]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// Pay different persons to one address
    #[arg(long = "allow-shared-address")]
    allows_shared_address: bool,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .context("expected a name such as UTF-8, GBK, Big5 or windows-1252")
}

fn parse_decimal_separator(text: &str) -> Result<DecimalSeparator> {
    match text {
        "point" | "." => Ok(DecimalSeparator::Point),
        "comma" | "," => Ok(DecimalSeparator::Comma),
        _ => bail!("expected point or comma"),
    }
}

impl FormatArguments {
    fn read_file(self, path: &Path, wallet: &Wallet) -> Result<Payroll<PaymentUri>> {
        let mut contents = Vec::new();
        (File::open(path))
            .and_then(|file| {
                file.take(MAX_FILE_SIZE as u64 + 1)
                    .read_to_end(&mut contents)
            })
            .with_context(|| format!("cannot read {path:?}"))?;
        let options = ReadOptions {
            address_column: self.address_column,
            amount_column: self.amount_column,
            memo_column: self.memo_column,
            decimal_separator: self.decimal_separator,
            sheet: self.sheet,
            encoding: self.encoding,
            allows_shared_address: self.allows_shared_address,
        };
        Ok(read_payroll(&contents, &options, |text| {
            PaymentUri::parse_payee(text, wallet.genesis().id()).map_err(|error| error.to_string())
        })?)
    }
}

impl PayrollArguments {
    pub async fn pay_file(self, wallet: &Wallet) -> Result<Report> {
        ensure!(
            self.is_dry_run || !wallet.is_view_only(),
            WalletError::ViewOnly
        );
        let Payroll { rows, reading, .. } = self.format.read_file(&self.file, wallet)?;
        let counter = Arc::new(ProgressCounter::default());
        let event_counter = Arc::clone(&counter);
        let options = self.common.build_options(Arc::new(move |event| {
            if matches!(
                event,
                PaymentEvent::Submitted(_) | PaymentEvent::SweepSubmitted
            ) {
                event_counter.record_submission();
            }
        }));
        let wages = rows.into_iter().map(|row| Wage {
            line_number: row.line_number,
            payee: row.payee,
            amount: row.amount,
            memo: row.memo,
        });
        let plan = wallet
            .plan_payroll(self.id, wages.collect(), &options)
            .await?;
        let result = PayrollResult::read(wallet, &plan).await?;
        let summary = describe_plan(&plan, result.payments.len(), &reading);
        let build_json = |result: &PayrollResult| {
            let mut json = json!(result);
            for (key, value) in json!(reading).as_object().into_iter().flatten() {
                json[key] = value.clone();
            }
            json
        };
        if self.is_dry_run {
            return Ok(Report::new(
                build_json(&result),
                summary + "Dry run: nothing was paid.",
            ));
        }
        print_progress(summary.trim_end());
        let result_file =
            (self.result_file).unwrap_or_else(|| self.file.with_added_extension("result.csv"));
        ensure!(
            fs::canonicalize(&result_file)
                .ok()
                .is_none_or(|path| Some(path) != fs::canonicalize(&self.file).ok()),
            "--result={result_file:?} is the payroll file itself"
        );
        if !self.is_confirmed && plan.due_count > 0 {
            ask_for_confirmation()?;
        }
        write_secret(
            &result_file,
            &format_payroll_csv(&plan.id, &result.payments, true),
        )
        .context("nothing was paid; choose another path with --result")?;
        counter.restart(plan.quote.transaction_count);
        let outcome = wallet.run_payroll(&plan, &options).await;
        let result = PayrollResult::read(wallet, &plan)
            .await?
            .with_outcome(outcome);
        write_secret(
            &result_file,
            &format_payroll_csv(&plan.id, &result.payments, false),
        )?;

        let mut json = build_json(&result);
        json["result_file"] = json!(result_file.to_string_lossy());
        let count_status = |status| {
            result
                .payments
                .iter()
                .filter(|result| result.status == Some(status))
                .count()
        };
        let text = format!(
            "Of {} wages, {} are settled and {} are on their way. Results: {}",
            result.payments.len(),
            count_status(PaymentStatus::Settled),
            count_status(PaymentStatus::Saved) + count_status(PaymentStatus::Pending),
            result_file.display()
        );
        Ok(build_report(&json, text, result.failure.as_ref()))
    }
}

fn describe_plan(plan: &PayrollPlan, row_count: usize, reading: &Reading) -> String {
    let mut text = format!(
        "Payroll {}\nFile:    {row_count} wages, total {}\n{reading}",
        plan.id, plan.total
    );
    if plan.due_count < row_count {
        let paid_count = row_count - plan.due_count;
        text += &format!(
            "Paid:    {paid_count} wages by an earlier run; for a new pay period, pass a new --id\n"
        );
    }
    if plan.recurring_count > 0 {
        let count = plan.recurring_count;
        text += &format!(
            "Note:    {count} wages equal those of a payroll with another id, and will be paid again\n"
        );
    }
    text + &format!(
        "To pay:  {} wages, total {}; {}\n",
        plan.due_count,
        plan.due_total,
        describe_quote(plan.quote)
    )
}

fn ask_for_confirmation() -> Result<()> {
    print_progress("Pay? [y/N]");
    let mut answer = String::new();
    io::stdin()
        .read_line(&mut answer)
        .context("cannot read the answer from stdin")?;
    ensure!(
        ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
        "the payroll was not confirmed, and nothing was paid{}",
        if io::stdin().is_terminal() {
            ""
        } else {
            "; without a terminal, pass --yes"
        }
    );
    Ok(())
}
