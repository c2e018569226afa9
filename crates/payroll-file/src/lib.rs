//! Reads a payroll from a CSV or .xlsx file as clerks save it, and streams a file of opening balances.
//!
//! The whole file is validated before anything is returned. Whatever could be read in two ways
//! is refused with its line and cause, and no amount passes through floating point. Text that
//! is not known to be harmless becomes a [`Doubt`], which a control total resolves.

mod amounts;
mod annotations;
mod balances;
mod columns;
mod completeness;
mod control;
mod delimited;
mod error;
mod headers;
mod margins;
mod number;
mod number_format;
mod numerals;
mod persons;
mod qualifiers;
mod remarks;
mod rows;
mod shifts;
mod table;
mod text;
mod totals;
mod words;
mod workbook;

use std::fmt;

use shardnote_protocol::{amount::Amount, text::Memo};

pub use balances::{BalanceFormat, BalanceRow};
pub use control::Doubt;
pub use encoding_rs::Encoding;
pub use error::{PayrollFileError, RowError};
pub use number::DecimalSeparator;

/// The largest file, and the largest uncompressed part of a workbook, in bytes.
pub const MAX_FILE_SIZE: usize = 128 << 20;
/// The most wages of a file.
pub const MAX_ROW_COUNT: usize = 200_000;
/// The most columns of a file.
pub const MAX_COLUMN_COUNT: usize = 256;

/// Settles what a file leaves ambiguous. A column is named by its header text or its letter.
#[derive(Clone, Debug, Default)]
pub struct ReadOptions {
    pub address_column: Option<String>,
    pub amount_column: Option<String>,
    /// Without it, no memo is sent.
    pub memo_column: Option<String>,
    /// The default is every column whose header denotes a name.
    pub name_column: Option<String>,
    /// The column of employee numbers. The default is the first whose header and cells denote one.
    pub number_column: Option<String>,
    pub decimal_separator: Option<DecimalSeparator>,
    /// The name of a workbook's sheet.
    pub sheet: Option<String>,
    /// The encoding of a text file without a byte order mark. The default is to detect it.
    pub encoding: Option<&'static Encoding>,
    /// Whether different persons may be paid to one address.
    pub allows_shared_address: bool,
    /// The sum of the wages, from a source outside the file.
    pub total: Option<Amount>,
}

/// One wage.
#[derive(Clone, PartialEq, Eq)]
pub struct PayrollRow<P> {
    /// The line of a CSV file or the row of a sheet, from 1.
    pub line_number: u64,
    pub payee: P,
    /// In minor units; never 0.
    pub amount: u64,
    pub memo: Memo,
    /// Empty if the file has none.
    pub employee_name: String,
    /// Empty if the file has none.
    pub employee_number: String,
}

/// A validated payroll.
#[derive(Clone, PartialEq, Eq)]
pub struct Payroll<P> {
    /// At least one, in file order.
    pub rows: Vec<PayrollRow<P>>,
    pub total: u64,
    pub reading: Reading,
}

/// How a file was read. Show it before confirmation.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Reading {
    /// The sheet of a workbook.
    pub sheet: Option<String>,
    /// The encoding of a text file.
    pub encoding: Option<&'static str>,
    /// The letter and header of the column that the amounts were read from.
    pub amount_column: String,
    /// The letters and headers of the columns with the employees' numbers and names.
    pub employee_columns: Vec<String>,
    /// The letters and headers of the columns that may tell apart employees whom `employee_columns` do not.
    pub unread_columns: Vec<String>,
    /// The first memo that depends on the encoding, or else the first memo.
    pub sample_memo: Option<String>,
    /// The lines that were read as totals and not paid.
    pub totals_line_numbers: Vec<u64>,
    /// Every other row with content that is neither the header nor a wage.
    pub skipped_rows: Vec<SkippedRow>,
    /// For each address that several rows pay, their line numbers.
    pub shared_address_line_numbers: Vec<Vec<u64>>,
    /// Unless it is empty, only a control total or a person's approval may confirm the file.
    pub doubts: Vec<Doubt>,
}

/// A row without an address and an amount, such as a title.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct SkippedRow {
    pub line: u64,
    /// The start of the row's text.
    pub text: String,
}

impl fmt::Display for Reading {
    /// Writes one line for each fact. Text from the file is quoted and escaped.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Amounts: column {}", self.amount_column)?;
        if let Some(sheet) = &self.sheet {
            write!(formatter, " of sheet {sheet:?}")?;
        }
        if let Some(encoding) = self.encoding {
            write!(formatter, " of a file in {encoding}")?;
        }
        writeln!(formatter)?;
        match self.employee_columns.join(", ").as_str() {
            "" => writeln!(
                formatter,
                "Names:   none, so a changed address is not detected; see --name-column"
            )?,
            columns => writeln!(formatter, "Names:   column {columns}")?,
        }
        if !self.unread_columns.is_empty() {
            writeln!(
                formatter,
                "Unread:  column {} may identify the employees; see --name-column and --number-column",
                self.unread_columns.join(", ")
            )?;
        }
        if let Some(memo) = &self.sample_memo {
            writeln!(formatter, "Memos:   such as {memo:?}")?;
        }
        if !self.totals_line_numbers.is_empty() {
            writeln!(
                formatter,
                "Totals:  lines {:?} match and are not paid",
                self.totals_line_numbers
            )?;
        }
        for SkippedRow { line, text } in &self.skipped_rows {
            writeln!(
                formatter,
                "Skipped: line {line} has no address and no amount: {text:?}"
            )?;
        }
        for line_numbers in &self.shared_address_line_numbers {
            writeln!(
                formatter,
                "Shared:  lines {line_numbers:?} pay the same address"
            )?;
        }
        for doubt in &self.doubts {
            writeln!(formatter, "Check:   {doubt}")?;
        }
        Ok(())
    }
}

/// Reads the bytes of a payroll file. `parse_payee` validates an address or says why it is bad.
pub fn read_payroll<P>(
    contents: &[u8],
    options: &ReadOptions,
    parse_payee: impl Fn(&str) -> Result<P, String>,
) -> Result<Payroll<P>, PayrollFileError> {
    if contents.len() > MAX_FILE_SIZE {
        return Err(PayrollFileError::TooLarge);
    }
    let table = match contents {
        [b'P', b'K', 3, 4, ..] if options.encoding.is_some() => {
            return Err(PayrollFileError::UnusedOption {
                option: "--encoding",
                file_kind: "a workbook",
            });
        }
        [b'P', b'K', 3, 4, ..] => workbook::read_table(contents, options.sheet.as_deref())?,
        [0xd0, 0xcf, 0x11, 0xe0, ..] => return Err(PayrollFileError::LegacyWorkbook),
        _ if options.sheet.is_some() => {
            return Err(PayrollFileError::UnusedOption {
                option: "--sheet",
                file_kind: "a text file",
            });
        }
        _ => delimited::read_table(contents, options.encoding)?,
    };
    let columns = columns::find_columns(&table, options)?;
    let mut payroll = rows::read_rows(&table, &columns, options, parse_payee)?;
    if let Some(total) = options.total {
        let sum = Amount(payroll.total);
        if total != sum {
            return Err(PayrollFileError::ControlTotalMismatch { sum, total });
        }
        payroll.reading.doubts.clear();
    }
    Ok(payroll)
}
