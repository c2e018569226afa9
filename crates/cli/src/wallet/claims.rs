//! `claims`.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use shardnote_command::{
    files::PendingFile,
    output::{Report, print_progress},
};
use shardnote_protocol::{amount::Amount, text::Memo};
use shardnote_wallet::{
    CsvWriter, PaymentOptions, PlanDigest, Wallet, WalletError,
    claims::{ClaimCode, ClaimEntry, ClaimReport, ClaimSetId, ClaimStatus, ClaimTotal, check_rows},
    escape_identifier,
};

use super::{
    claims_file::ClaimsFile, income::format_date, progress::ProgressPrinter,
    requests::render_qr_code, secrets,
};

#[derive(Args)]
pub(super) struct ClaimsArguments {
    /// Names a set of codes, which has one for each reference
    #[arg(long, value_name = "KEY", global = true, default_value_t)]
    id: ClaimSetId,
    #[command(subcommand)]
    action: ClaimsAction,
}

#[derive(Subcommand)]
enum ClaimsAction {
    /// Fund one code for each row of a file, exactly once; repeat it to continue
    Fund(FundArguments),
    /// Write the links of all open codes. Whoever reads the file can take their money
    Export {
        #[arg(long = "output", value_name = "FILE")]
        output_file: PathBuf,
        #[command(flatten)]
        format: LinkFormat,
    },
    /// Print the status, the link and the QR code of one reference
    Show {
        reference: Memo,
        #[command(flatten)]
        format: LinkFormat,
    },
    /// Pay the code or link on stdin into this wallet
    Redeem,
    /// Take back the money of codes that are not redeemed
    Reclaim {
        #[arg(required_unless_present = "is_all", value_name = "REFERENCE")]
        references: Vec<Memo>,
        /// Reclaim every code of the set
        #[arg(long = "all", conflicts_with = "references")]
        is_all: bool,
    },
    /// Total the codes by status
    Report {
        /// Also write the status of each code to this CSV file
        #[arg(long = "output", value_name = "FILE")]
        output_file: Option<PathBuf>,
    },
}

#[derive(Args)]
struct FundArguments {
    #[command(flatten)]
    file: ClaimsFile,
    /// The sum of the amounts, from a source outside the file
    #[arg(long, required_unless_present = "is_dry_run")]
    total: Option<Amount>,
    /// Check and price the file, print its plan_digest, and pay nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// Fund the file only if it has this plan_digest. Rows that another set has funded need it
    #[arg(long = "approve", value_name = "DIGEST")]
    approved_digest: Option<PlanDigest>,
}

#[derive(Args)]
struct LinkFormat {
    /// Make links that open the web wallet at this URL [default: `shardnote:` links]
    #[arg(long = "web-wallet", value_name = "URL", value_parser = parse_web_wallet_url)]
    web_wallet_url: Option<String>,
}

/// A link appends its own fragment.
pub(super) fn parse_web_wallet_url(text: &str) -> Result<String> {
    ensure!(
        (text.starts_with("https://") || text.starts_with("http://"))
            && text
                .bytes()
                .all(|byte| byte.is_ascii_graphic() && !b"#;".contains(&byte)),
        "the URL must start with https:// or http://, and have no space, '#' or ';'"
    );
    Ok(text.into())
}

impl ClaimsArguments {
    pub async fn run_action(self, wallet: &Wallet) -> Result<Report> {
        let id = &self.id;
        match self.action {
            ClaimsAction::Fund(arguments) => fund_file(wallet, id, arguments).await,
            ClaimsAction::Export {
                output_file,
                format,
            } => export_codes(wallet, id, &output_file, &format).await,
            ClaimsAction::Show { reference, format } => {
                show_code(wallet, id, &reference, &format).await
            }
            ClaimsAction::Redeem => redeem_code(wallet).await,
            ClaimsAction::Reclaim { references, is_all } => {
                reclaim_codes(wallet, id, (!is_all).then_some(&references)).await
            }
            ClaimsAction::Report { output_file } => {
                report_codes(wallet, id, output_file.as_deref()).await
            }
        }
    }
}

fn build_options(printer: &ProgressPrinter) -> PaymentOptions {
    PaymentOptions {
        on_event: Some(printer.to_callback()),
        ..PaymentOptions::default()
    }
}

async fn fund_file(
    wallet: &Wallet,
    id: &ClaimSetId,
    FundArguments {
        file,
        total,
        is_dry_run,
        approved_digest,
    }: FundArguments,
) -> Result<Report> {
    ensure!(!wallet.is_view_only(), WalletError::ViewOnly);
    let (claims, printer) = (wallet.claims(), ProgressPrinter::default());
    let options = build_options(&printer);
    let format = file.detect_format()?;
    let read_rows = || file.read_rows(&format);
    let checked = check_rows(read_rows)?;
    total.map_or(Ok(()), |total| checked.check_total(total))?;
    let plan = claims.plan_funding(id, checked, read_rows()?).await?;
    let summary = &plan.summary;
    let mut text = format!(
        "Claim codes \"{id}\"\nFile:    {} rows, total {}\nTo fund: {} rows, total {}; {} for their redemptions, and about {} in fees\n",
        summary.row_count,
        summary.total,
        summary.due_count,
        summary.due_total,
        summary.redemption_fees,
        summary.fees
    );
    if is_dry_run {
        plan.check_digest(approved_digest)?;
        claims.compare_rows(&plan, read_rows()?, &options).await?;
        text.extend(
            summary
                .warning
                .iter()
                .map(|warning| format!("Warning: {warning}\n")),
        );
        text += &format!("Digest:  plan_digest {}\n", summary.plan_digest);
        return Ok(Report::new(
            json!(summary),
            text + "Dry run: nothing was paid.",
        ));
    }
    let approved = plan.approve_run(approved_digest)?;
    printer.start_payroll(summary.transaction_count as usize);
    let print_count =
        |count| print_progress(&format!("Funded {count} of {} rows", summary.row_count));
    let funding = claims.fund_codes(approved, read_rows()?, &options, print_count);
    (funding.await)
        .context("the run has stopped. A repetition with the same --id funds no row twice")?;
    let text = text + "Every row is funded. `claims export` writes the codes.";
    Ok(Report::new(json!(summary), text))
}

/// Replaces only an earlier file with the same `header`, and so never the file of balances.
fn create_output(path: &Path, header: &[&str]) -> Result<PendingFile> {
    if path
        .metadata()
        .is_ok_and(|file| file.is_file() && file.len() > 0)
    {
        let has_header = csv::Reader::from_path(path)?
            .byte_headers()?
            .iter()
            .eq(header.iter().map(|name| name.as_bytes()));
        ensure!(
            has_header,
            "--output={path:?} exists, and is not an earlier output of this command"
        );
    }
    PendingFile::create_secret(path)
}

async fn export_codes(
    wallet: &Wallet,
    id: &ClaimSetId,
    path: &Path,
    format: &LinkFormat,
) -> Result<Report> {
    ensure!(!wallet.is_view_only(), WalletError::ViewOnly);
    let (claims, network_id) = (wallet.claims(), wallet.genesis().id());
    let header = ["reference", "amount", "link"];
    let mut writer = CsvWriter::new(create_output(path, &header)?, header)?;
    let write_page = async |mut entries: Vec<ClaimEntry>| -> Result<()> {
        entries.retain(|entry| entry.status == ClaimStatus::Open);
        for (entry, code) in entries.iter().zip(claims.derive_codes(id, &entries).await?) {
            let link = code.to_link(network_id, format.web_wallet_url.as_deref());
            writer.write_row([
                escape_identifier(&entry.reference),
                entry.value.to_string(),
                link,
            ])?;
        }
        Ok(())
    };
    let open = claims.build_report(id, write_page).await?.open;
    writer.finish()?.commit()?;
    let file = path.to_string_lossy();
    let text = format!(
        "Wrote {} open codes, total {}, to {file}. Whoever reads that file can take the money.",
        open.count, open.amount
    );
    Ok(Report::new(json!({ "file": file, "open": open }), text))
}

async fn show_code(
    wallet: &Wallet,
    id: &ClaimSetId,
    reference: &Memo,
    format: &LinkFormat,
) -> Result<Report> {
    let (entry, code) = wallet.claims().fetch_code(id, reference).await?;
    let link = code.to_link(wallet.genesis().id(), format.web_wallet_url.as_deref());
    let mut text = format!("{}: {}, {}", entry.reference, entry.value, entry.status);
    match entry.spent_at_ms {
        Some(timestamp_ms) => text += &format!(" on {}", format_date(timestamp_ms)),
        None => text += &format!("\n{link}"),
    }
    let mut json = json!(entry);
    json["link"] = json!(link);
    let report = Report::new(json, text);
    if entry.spent_at_ms.is_none() && std::io::IsTerminal::is_terminal(&std::io::stderr()) {
        write!(std::io::stderr(), "{}", render_qr_code(&link)?)?;
    }
    Ok(report)
}

async fn redeem_code(wallet: &Wallet) -> Result<Report> {
    let parse_code = |text: &str| ClaimCode::from_link(text, wallet.genesis().id());
    let code = parse_code(&secrets::read_secret("claim code", |text| {
        parse_code(text).is_ok()
    })?)?;
    let options = build_options(&ProgressPrinter::default());
    let redemption = wallet.claims().redeem_code(&code, &options).await?;
    let text = match redemption.repeated {
        true => format!(
            "The code has already paid {} into this wallet.",
            redemption.amount
        ),
        false => format!("The code has paid {} into this wallet.", redemption.amount),
    };
    Ok(Report::new(json!(redemption), text))
}

async fn reclaim_codes(
    wallet: &Wallet,
    id: &ClaimSetId,
    references: Option<&[Memo]>,
) -> Result<Report> {
    let (claims, printer) = (wallet.claims(), ProgressPrinter::default());
    let options = references.map_or_else(PaymentOptions::default, |references| {
        printer.start_payroll(references.len());
        build_options(&printer)
    });
    let reclamation = claims.reclaim_codes(id, references, &options, |progress| {
        print_progress(&format!("Reclaimed {} codes", progress.reclaimed_count));
    });
    let reclamation = reclamation.await?;
    let text = format!(
        "{} code(s) have returned {} to this wallet in all, earlier commands included. Members have redeemed {} first.",
        reclamation.reclaimed_count, reclamation.reclaimed, reclamation.redeemed_count
    );
    Ok(Report::new(json!(reclamation), text))
}

async fn report_codes(wallet: &Wallet, id: &ClaimSetId, path: Option<&Path>) -> Result<Report> {
    let header = [
        "reference",
        "amount",
        "status",
        "value",
        "funded_on",
        "spent_on",
    ];
    let create_writer = |path| anyhow::Ok(CsvWriter::new(create_output(path, &header)?, header)?);
    let mut writer = path.map(create_writer).transpose()?;
    let write_page = async |entries: Vec<ClaimEntry>| -> Result<()> {
        let Some(writer) = &mut writer else {
            return Ok(());
        };
        for entry in entries {
            writer.write_row([
                escape_identifier(&entry.reference),
                entry.amount.to_string(),
                entry.status.to_string(),
                entry.value.to_string(),
                format_date(entry.funded_at_ms),
                entry.spent_at_ms.map(format_date).unwrap_or_default(),
            ])?;
        }
        Ok(())
    };
    let report = wallet.claims().build_report(id, write_page).await?;
    if let Some(writer) = writer {
        writer.finish()?.commit()?;
    }
    Ok(Report::new(json!(report), format_report(id, &report)))
}

fn format_report(id: &ClaimSetId, report: &ClaimReport) -> String {
    let mut text = format!("Claim codes \"{id}\" at block {}\n", report.as_of);
    for (label, total) in [
        ("open", report.open),
        ("in transit", report.in_transit),
        ("redeemed", report.redeemed),
        ("reclaimed", report.reclaimed),
    ] {
        text += &format!("{label:<12}{:>10}{:>18}\n", total.count, total.amount);
    }
    if report.undetermined.count > 0 {
        let ClaimTotal { count, amount } = report.undetermined;
        text += &format!("{:<12}{count:>10}{amount:>18}\n", "undetermined");
    }
    text + &format!(
        "{:<22}{:>18}\n{:<12}{:>10}{:>18}\nThe codes also got {} for the fees of their redemptions.",
        "fees of refunds",
        report.refund_fees,
        "funded",
        report.funded.count,
        report.funded.amount,
        report.redemption_fees
    )
}
