//! `payroll`.

use std::{
    fs,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::{Value, json};
use shardnote_command::{
    files::write_secret,
    output::{Report, print_progress},
    output_path::resolve_output_path,
    wait_for_signal,
};
use shardnote_payroll_file::{Payroll, Reading};
use shardnote_protocol::text::PaymentId;
use shardnote_wallet::{
    Employee, ErrorKind, NamedWages, PaymentOptions, PaymentState, PaymentStatus, PayrollControl,
    PayrollPlan, PlanDigest, Wage, Wallet, WalletError, format_payroll_csv,
};

use super::{
    payments::{WaitArguments, describe_quote},
    payroll_file::FormatArguments,
    payroll_review::{Control, check_unattended_run, describe_findings, summarize_review},
    progress::ProgressPrinter,
    results::{Failure, PayrollResult, build_report, describe_unpaid_wages, merge_json},
};

#[derive(Args)]
pub(super) struct PayrollArguments {
    /// A CSV or .xlsx file with one address or payment request, and one amount, in each row
    file: PathBuf,
    /// Names the pay period; each row is paid once under it [default: derived from the rows]
    #[arg(long, value_name = "KEY")]
    id: Option<PaymentId>,
    /// Validate the file, compare it with the last payroll and print its plan_digest, and pay nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long = "yes", short = 'y')]
    is_confirmed: bool,
    /// Pay without confirmation if the plan has this plan_digest, and otherwise pay nothing
    #[arg(long = "approve", value_name = "DIGEST")]
    approved_digest: Option<PlanDigest>,
    /// Pay refunded wages again, although later payments went to their addresses or had their amounts
    #[arg(long)]
    repay_refunded: bool,
    /// Replace this revision, which must be the newest, and withdraw its unpaid wages that the file lacks
    #[arg(long = "amend", value_name = "REVISION", requires = "id")]
    amends_revision: Option<u32>,
    /// Where to write the status of each row [default: FILE.result.csv]
    #[arg(long = "result", value_name = "FILE")]
    result_file: Option<PathBuf>,
    #[command(flatten)]
    common: WaitArguments,
    #[command(flatten)]
    format: FormatArguments,
}

impl PayrollArguments {
    pub async fn pay_file(self, wallet: &Wallet) -> Result<Report> {
        let printer = ProgressPrinter::default();
        let options = PaymentOptions {
            repay_refunded: self.repay_refunded,
            amends_revision: self.amends_revision,
            ..self.common.build_options(printer.to_callback())
        };
        let _active = match &self.id {
            Some(id) if !self.is_dry_run => Some(wallet.begin_payment(id).await?),
            _ => None,
        };
        let facts = PayrollControl {
            approved_digest: self.approved_digest,
            total: self.format.total,
        };
        let control = match (facts.approved_digest, facts.total) {
            (Some(_), _) => Control::Approval,
            (None, Some(_)) => Control::Total,
            _ if self.is_confirmed || self.is_dry_run => Control::None,
            _ => Control::Prompt,
        };
        let planning = plan_file(wallet, self.format, &self.file, self.id, &options);
        if self.is_dry_run {
            let (plan, result, reading) = planning.await?;
            facts.check_plan(&plan)?;
            let text = describe_plan(&result, &reading, true) + "Dry run: nothing was paid.";
            return Ok(Report::new(build_json(&result, &reading, control), text));
        }
        ensure!(!wallet.is_view_only(), WalletError::ViewOnly);
        let result_file = self
            .result_file
            .unwrap_or_else(|| self.file.with_added_extension("result.csv"));
        let result_target = resolve_output_path(&result_file)?;
        ensure!(
            fs::canonicalize(&self.file)
                .ok()
                .is_none_or(|path| path != result_target),
            "--result={result_file:?} is the payroll file itself"
        );
        let planning = planning.await.and_then(|(plan, result, reading)| {
            let is_unattended = self.is_confirmed || control == Control::Approval;
            // The stderr of a script is a log, which must not hold names and wages.
            let lists_employees = !is_unattended || io::stderr().is_terminal();
            print_progress(describe_plan(&result, &reading, lists_employees).trim_end());
            if is_unattended {
                check_unattended_run(&facts, &plan, &reading.doubts)?;
            } else if plan.quote.transaction_count > 0 {
                ask_for_confirmation()?;
            }
            Ok((plan, result, reading))
        });
        let (plan, result, reading) =
            planning.inspect_err(|_| rename_old_result(&result_target))?;
        write_secret(
            &result_file,
            &format_payroll_csv(&plan.id, &result.payments, true),
        )
        .context("nothing was paid; choose another path with --result")?;

        printer.start_payroll(plan.quote.transaction_count);
        let to_unknown = |cause| WalletError::PaymentIncomplete {
            id: plan.id.clone(),
            status: PaymentState::Unknown,
            cause: Box::new(cause),
        };
        let outcome = tokio::select! {
            biased;
            _ = wait_for_signal() => return Err(to_unknown(WalletError::Interrupted).into()),
            outcome = wallet.run_payroll(&plan, &options) => outcome,
        };
        // The history may lack a wage whose commit has failed, so the result file stays `unknown`.
        let outcome = match outcome {
            Err(error) if error.kind() == ErrorKind::Internal => return Err(error.into()),
            outcome => outcome,
        };
        let result = PayrollResult::read(wallet, &plan)
            .await
            .map_err(to_unknown)?;
        let written = write_secret(
            &result_file,
            &format_payroll_csv(&plan.id, &result.payments, false),
        );
        let written = written.map_err(|error| {
            WalletError::from_path(&result_file)(io::Error::other(error.root_cause().to_string()))
        });
        let result = result.with_outcome(outcome.and(written).err().as_ref().map(Failure::new));
        let mut json = build_json(&result, &reading, control);
        json["result_file"] = json!(result_file.to_string_lossy());
        let text = describe_result(&result, &result_file);
        Ok(build_report(&json, text, result.failure.as_ref()))
    }
}

async fn plan_file(
    wallet: &Wallet,
    format: FormatArguments,
    file: &Path,
    id: Option<PaymentId>,
    options: &PaymentOptions,
) -> Result<(PayrollPlan, PayrollResult, Reading)> {
    let Payroll { rows, reading, .. } = format.read_file(file, wallet)?;
    let wages = rows.into_iter().map(|row| {
        let wage = Wage {
            line_number: row.line_number,
            payee: row.payee,
            amount: row.amount,
            memo: row.memo,
        };
        let (name, number) = (row.employee_name, row.employee_number);
        (wage, Employee { name, number })
    });
    let wages = NamedWages {
        wages: wages.collect(),
        has_unread_names: !reading.unread_columns.is_empty(),
    };
    let plan = wallet.plan_named_payroll(id, wages, options).await?;
    let result = PayrollResult::read(wallet, &plan).await?;
    Ok((plan, result, reading))
}

/// Keeps the result of an earlier run from being read as that of a refused one.
fn rename_old_result(result_file: &Path) {
    let Ok(old_file) = resolve_output_path(&result_file.with_extension("previous.csv")) else {
        return;
    };
    if result_file.is_file() && fs::rename(result_file, &old_file).is_ok() {
        print_progress(&format!(
            "The result of the previous run is now in {}",
            old_file.display()
        ));
    }
}

fn build_json(result: &PayrollResult, reading: &Reading, control: Control) -> Value {
    let mut json = json!(result);
    json["control"] = json!(control);
    merge_json(&mut json, reading);
    json
}

fn describe_result(result: &PayrollResult, result_file: &Path) -> String {
    let count_status = |status| {
        result
            .payments
            .iter()
            .filter(|wage| wage.status == Some(status))
            .count()
    };
    let in_transit_count =
        count_status(PaymentStatus::Saved) + count_status(PaymentStatus::Pending);
    let mut text = format!(
        "Of {} wages, {} are settled and {in_transit_count} are on their way. Results: {}\n",
        result.payments.len(),
        count_status(PaymentStatus::Settled),
        result_file.display()
    );
    if result.due_count == 0 {
        text += "This run paid nothing, because earlier runs with this id paid every wage.\n";
    }
    if in_transit_count > 0 {
        text += "A wage on its way can still be refunded. Repeat the command to complete the payroll.\n";
    }
    text
}

fn describe_plan(plan: &PayrollResult, reading: &Reading, lists_employees: bool) -> String {
    let row_count = plan.payments.len();
    let mut text = format!(
        "Payroll {}, {}revision {}\nFile:    {row_count} wages, total {}\n{reading}",
        plan.id,
        if plan.saves_revision { "new " } else { "" },
        plan.revision.expect("only a run removes the revision"),
        plan.total
    );
    if plan.due_count < row_count {
        let paid_count = row_count - plan.due_count;
        text += &format!(
            "Paid:    {paid_count} wages by an earlier run; for a new pay period, pass a new --id\n"
        );
    }
    if let Some(revision) = plan.amends_revision {
        let wage_count = (plan.previous_wage_count)
            .map_or(String::new(), |count| format!(", which has {count} wages"));
        text += &format!(
            "Amends:  revision {revision}{wage_count}; its unpaid wages that this file lacks will not be paid\n"
        );
    }
    if lists_employees {
        text += &describe_findings(&plan.review);
    }
    text += &summarize_review(&plan.review, plan.recurring_count);
    text += &describe_unpaid_wages(&plan.unpaid_wages, false);
    text + &format!(
        "Digest:  plan_digest {}\nTo pay:  {} wages, total {}; {}\n",
        plan.plan_digest,
        plan.due_count,
        plan.due_total,
        describe_quote(plan.quote)
    )
}

fn ask_for_confirmation() -> Result<()> {
    ensure!(
        super::confirmation::read_confirmation()?,
        "the payroll was not confirmed, and nothing was paid{}",
        if io::stdin().is_terminal() {
            ""
        } else {
            "; without a terminal, pass --yes"
        }
    );
    Ok(())
}
