//! `shardnote-bench wallet`: the cost of light wallets to members and gateways, and of scanning.

mod day;
mod gateway;
mod light;
mod member;
mod scan;

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use self::{day::DayLedger, light::DayReport, member::Member, scan::ScanReport};

/// 2 billion nullifiers a year, with one output for each.
const NORMAL_OUTPUT_COUNT: u64 = 5_500_000;
/// A normal day plus the wages of nearly all members.
const PAYDAY_OUTPUT_COUNT: u64 = 43_000_000;

/// The arguments of `shardnote-bench wallet`.
#[derive(Args)]
pub struct WalletCommand {
    /// The outputs of the measured day; the tables take 0.5 GB of memory for each million
    #[arg(long = "outputs", default_value_t = NORMAL_OUTPUT_COUNT, value_parser = clap::value_parser!(u64).range(10_000..=100_000_000))]
    output_count: u64,
    /// The normal days, of which the last is reported; a restore reads all of them
    #[arg(long = "days", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    day_count: u8,
    /// Also measure a payday of 43 million outputs, which takes 22 GB of memory
    #[arg(long = "payday")]
    is_payday_included: bool,
    /// The epochs of 40,000 outputs that the scan wallet reads; 0 skips it
    #[arg(long = "scan-epochs", default_value_t = 32, value_parser = clap::value_parser!(u64).range(..=1000))]
    scan_epoch_count: u64,
}

/// The result of `shardnote-bench wallet`.
#[derive(Serialize)]
pub struct WalletReport {
    #[serde(flatten)]
    normal_day: DayReport,
    /// The complete sync that follows the background syncs.
    light_bytes_per_balance: u64,
    /// A restore of all normal days, with its first `balance`.
    restore_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    payday: Option<DayReport>,
    #[serde(flatten)]
    scan: Option<ScanReport>,
}

impl WalletCommand {
    /// Runs the measurements, and fails if a wallet misses a payment.
    pub fn run(&self) -> Result<WalletReport> {
        let ledger = DayLedger::new();
        let mut member = Member::create(&ledger)?;
        for _ in 1..self.day_count {
            light::measure_day(&ledger, &mut member, self.output_count)?;
        }
        let normal_day = light::measure_day(&ledger, &mut member, self.output_count)?;
        let (light_bytes_per_balance, restore_bytes) =
            (member.check_daily_balance()?, member.restore_wallet()?);
        drop((member, ledger));
        let measure_payday = || {
            let ledger = DayLedger::new();
            let mut member = Member::create(&ledger)?;
            let report = light::measure_day(&ledger, &mut member, PAYDAY_OUTPUT_COUNT)?;
            member.check_daily_balance().map(|_| report)
        };
        let measure_scan = || scan::measure_scan(self.scan_epoch_count);
        Ok(WalletReport {
            normal_day,
            light_bytes_per_balance,
            restore_bytes,
            payday: self.is_payday_included.then(measure_payday).transpose()?,
            scan: (self.scan_epoch_count > 0).then(measure_scan).transpose()?,
        })
    }
}
