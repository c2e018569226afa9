//! `sales` and `statement`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use jiff::{civil::Date, tz::TimeZone};
use serde_json::json;
use shardnote_command::{files::write_secret, output::Report};
use shardnote_protocol::{amount::Amount, text::Memo};
use shardnote_wallet::{
    SaleEntry, SalesScope, SalesStatement, Totals, Wallet, format_sales_csv, format_statement_csv,
};

use super::{
    account::sync_or_read_stored_state,
    dates::{parse_date, parse_time_zone},
    results::{build_report, merge_json},
};

/// The number of sales that one read of the database returns.
const PAGE_SIZE: usize = 10_000;

#[derive(Args)]
pub(super) struct ScopeArguments {
    /// The first day, as YYYY-MM-DD [default: the wallet's first]
    #[arg(long = "from", value_name = "DATE", value_parser = parse_date)]
    first_date: Option<Date>,
    /// The last day, which is included [default: today]
    #[arg(long = "to", value_name = "DATE", value_parser = parse_date)]
    last_date: Option<Date>,
    /// The time zone of the days, such as Europe/Berlin or +08:00
    #[arg(long, value_name = "ZONE", default_value = "UTC", value_parser = parse_time_zone, allow_hyphen_values = true)]
    time_zone: TimeZone,
    /// Cover only the till with this name
    #[arg(long, value_name = "NAME")]
    till: Option<Memo>,
    /// Write the rows to this CSV file instead of printing a table
    #[arg(long = "csv", value_name = "FILE")]
    csv_file: Option<PathBuf>,
}

fn format_sales(sales: &[SaleEntry], scope: &SalesScope) -> String {
    let mut text = format!(
        "{:<21}{:<23}{:<12}{:<22}{:>12}{:>12}  memo\n",
        "time", "receipt", "till", "order", "amount", "returned"
    );
    for sale in sales {
        text += &format!(
            "{}  {}  {:<10}  {:<20}  {:>12}{:>12}  {}\n",
            scope.format_time(sale.timestamp_ms),
            sale.receipt,
            sale.till.as_deref().unwrap_or("-"),
            sale.request_id.as_deref().unwrap_or("-"),
            sale.amount,
            sale.returned.map_or_else(|| "-".into(), String::from),
            sale.memo
        );
    }
    text
}

fn format_totals(date: &str, till: &str, totals: &Totals) -> String {
    let Totals {
        sale_count,
        sales,
        returned,
        other_income,
        payments,
        fees,
        ..
    } = totals;
    let returned = returned.map_or_else(|| "-".into(), String::from);
    format!(
        "{date:<12}{till:<14} {sale_count:>9} {sales:>14} {returned:>12} {other_income:>13} {payments:>14} {fees:>9}\n"
    )
}

fn format_balance(label: &str, balance: Option<Amount>) -> String {
    balance.map_or_else(String::new, |balance| {
        format!("{label} balance: {balance}\n")
    })
}

fn format_statement(statement: &SalesStatement) -> String {
    let mut text = format_balance("Opening", statement.opening_balance);
    text += &format!(
        "{:<12}{:<14}{:>10}{:>15}{:>13}{:>14}{:>15}{:>10}\n",
        "date", "till", "count", "sales", "returned", "other income", "payments", "fees"
    );
    for row in &statement.rows {
        text += &format_totals(&row.date, row.till.as_deref().unwrap_or("-"), &row.totals);
    }
    text += &format_totals("total", "", &statement.totals);
    text + &format_balance("Closing", statement.closing_balance)
}

impl ScopeArguments {
    fn to_scope(&self) -> SalesScope {
        SalesScope {
            first_date: self.first_date,
            last_date: self.last_date,
            time_zone: self.time_zone.clone(),
            till: self.till.clone(),
        }
    }

    pub async fn report_sales(self, wallet: &Wallet) -> Result<Report> {
        let sync = sync_or_read_stored_state(wallet).await?;
        let mut sales: Vec<SaleEntry> = Vec::new();
        loop {
            let after = sales.last().map(|sale| sale.receipt);
            let page = (wallet.sales().list_sales(self.to_scope(), after, PAGE_SIZE)).await?;
            let is_last_page = page.len() < PAGE_SIZE;
            sales.extend(page);
            if is_last_page {
                break;
            }
        }
        // The receipt numbers order the sales of one block in the same way on every copy.
        sales.sort_by_cached_key(|sale| (sale.timestamp_ms, sale.receipt.to_string()));
        let mut json = json!(sync);
        json["sale_count"] = json!(sales.len());
        let text = match &self.csv_file {
            Some(path) => {
                write_secret(path, &format_sales_csv(&sales, &self.to_scope()))?;
                format!("Wrote {} sales to {}.", sales.len(), path.display())
            }
            None => {
                json["sales"] = json!(sales);
                format_sales(&sales, &self.to_scope())
            }
        };
        Ok(build_report(&json, text, sync.failure.as_ref()))
    }

    pub async fn report_statement(self, wallet: &Wallet) -> Result<Report> {
        let sync = sync_or_read_stored_state(wallet).await?;
        let statement = wallet.sales().build_statement(self.to_scope()).await?;
        let mut json = json!(sync);
        merge_json(&mut json, &statement);
        let text = match &self.csv_file {
            Some(path) => {
                write_secret(path, &format_statement_csv(&statement))?;
                format!(
                    "Wrote {} rows to {}.\n",
                    statement.rows.len(),
                    path.display()
                ) + &format_balance("Opening", statement.opening_balance)
                    + &format_balance("Closing", statement.closing_balance)
            }
            None => format_statement(&statement),
        };
        Ok(build_report(&json, text, sync.failure.as_ref()))
    }
}
