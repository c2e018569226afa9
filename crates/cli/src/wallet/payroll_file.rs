//! The options that say how a payroll file is read.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, Result, bail};
use clap::Args;
use shardnote_payroll_file::{
    DecimalSeparator, Encoding, MAX_FILE_SIZE, Payroll, ReadOptions, read_payroll,
};
use shardnote_protocol::{amount::Amount, request::PaymentUri};
use shardnote_wallet::Wallet;

#[derive(Args)]
#[command(next_help_heading = "File format")]
pub(super) struct FormatArguments {
    /// The header or letter of the column of addresses
    #[arg(long, value_name = "COLUMN")]
    address_column: Option<String>,
    /// The header or letter of the column of amounts
    #[arg(long, value_name = "COLUMN")]
    amount_column: Option<String>,
    /// The header or letter of a column whose text each payee receives [default: none]
    #[arg(long, value_name = "COLUMN")]
    memo_column: Option<String>,
    /// The header or letter of the column of names [default: detected]
    #[arg(long, value_name = "COLUMN")]
    name_column: Option<String>,
    /// The header or letter of the column of employee numbers [default: detected]
    #[arg(long, value_name = "COLUMN")]
    number_column: Option<String>,
    #[command(flatten)]
    text: TextArguments,
    /// The sheet of a workbook
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// Pay different persons to one address
    #[arg(long = "allow-shared-address")]
    allows_shared_address: bool,
    /// The sum that is due, from a source other than the file. A file with another sum is refused
    #[arg(long, value_name = "AMOUNT")]
    pub total: Option<Amount>,
}

/// The options that claims files share.
#[derive(Args)]
pub(super) struct TextArguments {
    /// What marks the decimal places: point or comma
    #[arg(long, value_name = "SEPARATOR", value_parser = parse_decimal_separator)]
    pub decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a CSV file, such as GBK or windows-1252 [default: detected]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub encoding: Option<&'static Encoding>,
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
    pub fn read_file(self, path: &Path, wallet: &Wallet) -> Result<Payroll<PaymentUri>> {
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
            name_column: self.name_column,
            number_column: self.number_column,
            decimal_separator: self.text.decimal_separator,
            sheet: self.sheet,
            encoding: self.text.encoding,
            allows_shared_address: self.allows_shared_address,
            total: self.total,
        };
        Ok(read_payroll(&contents, &options, |text| {
            PaymentUri::parse_payee(text, wallet.genesis().id()).map_err(|error| error.to_string())
        })?)
    }
}
