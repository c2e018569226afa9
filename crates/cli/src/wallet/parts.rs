//! Selects one wage of a payroll, and `mark-paid`.

use anyhow::Result;
use clap::Args;
use serde_json::json;
use shardnote_command::output::Report;
use shardnote_protocol::{request::PaymentUri, text::PaymentId};
use shardnote_wallet::{PartSelector, PaymentOptions, Wallet};

use super::{progress::ProgressPrinter, results::PartResult};

#[derive(Args)]
pub(super) struct PartArguments {
    /// The id of a payment or a payroll that this wallet made
    #[arg(long, value_name = "KEY")]
    pub id: PaymentId,
    /// Selects the wage of this payee
    #[arg(long, value_name = "ADDRESS_OR_REQUEST", group = "selector")]
    to: Option<String>,
    /// Selects the wage on this line of the file with which the payroll was last run
    #[arg(long = "line", value_name = "NUMBER", group = "selector")]
    line_number: Option<u64>,
    /// Selects the wage with this `part_index`, which is not its line
    #[arg(long = "part", value_name = "INDEX", group = "selector")]
    part_index: Option<u32>,
}

impl PartArguments {
    pub fn build_selector(&self, wallet: &Wallet) -> Result<PartSelector> {
        Ok(match (&self.to, self.line_number, self.part_index) {
            (Some(text), ..) => {
                PartSelector::Payee(PaymentUri::parse_payee(text, wallet.genesis().id())?.address)
            }
            (_, Some(line_number), _) => PartSelector::Line(line_number),
            (.., Some(part_index)) => PartSelector::PartIndex(part_index),
            _ => PartSelector::Only,
        })
    }

    pub async fn mark_wage_paid(self, wallet: &Wallet) -> Result<Report> {
        let options = PaymentOptions {
            on_event: Some(ProgressPrinter::default().to_callback()),
            ..PaymentOptions::default()
        };
        let wage = wallet
            .mark_wage_paid(&self.id, self.build_selector(wallet)?, &options)
            .await?;
        let part = PartResult::new(wallet, &wage);
        let text = format!("Marked as paid otherwise: {}", part.format_text());
        Ok(Report::new(json!(part), text))
    }
}
