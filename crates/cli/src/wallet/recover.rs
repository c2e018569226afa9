//! `recover`.

use anyhow::{Result, ensure};
use clap::Args;
use jiff::civil::{Date, date};
use serde_json::json;
use shardnote_command::output::Report;
use shardnote_wallet::{PaymentOptions, Wallet};

#[derive(Args)]
pub(super) struct RecoverArguments {
    /// The first UTC day to search, as YYYY-MM-DD; every output of each day is downloaded
    #[arg(long = "from", value_name = "DATE")]
    first_date: Date,
    /// The last UTC day to search [default: the day of --from]
    #[arg(long = "to", value_name = "DATE")]
    last_date: Option<Date>,
}

impl RecoverArguments {
    pub async fn recover_notes(self, wallet: &Wallet) -> Result<Report> {
        ensure!(
            wallet.is_light(),
            "only a light wallet needs `recover`; a scan wallet finds every payment"
        );
        let (first_date, last_date) = (self.first_date, self.last_date.unwrap_or(self.first_date));
        ensure!(
            first_date <= last_date,
            "--from {first_date} is after --to {last_date}"
        );
        let to_day = |day: Date| u64::try_from((day - date(1970, 1, 1)).get_days()).unwrap_or(0);
        let recovery = wallet
            .recover_notes(
                to_day(first_date)..=to_day(last_date),
                &PaymentOptions::default(),
            )
            .await?;
        let text = format!(
            "Recovered {} from {} untagged payments; the fees were {}.",
            recovery.total, recovery.note_count, recovery.cost.fees
        );
        Ok(Report::new(json!(recovery), text))
    }
}
