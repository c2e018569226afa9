//! Reads a payroll from a CSV or .xlsx file as clerks save it.
//!
//! The whole file is validated before anything is returned. Whatever could be read in two ways
//! is refused with its line and cause, and no amount passes through floating point.

mod columns;
mod delimited;
mod error;
mod number;
mod rows;
mod table;
mod workbook;

use shardnote_protocol::text::Memo;

pub use error::{PayrollFileError, RowError};
pub use number::DecimalSeparator;

/// The largest file, and the largest uncompressed part of a workbook, in bytes.
pub const MAX_FILE_SIZE: usize = 128 << 20;
/// The most rows of a file, blank ones excluded.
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
    pub decimal_separator: Option<DecimalSeparator>,
    /// The name of a workbook's sheet.
    pub sheet: Option<String>,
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
}

/// A validated payroll.
#[derive(Clone, PartialEq, Eq)]
pub struct Payroll<P> {
    /// At least one, in file order.
    pub rows: Vec<PayrollRow<P>>,
    pub total: u64,
    /// The letter and header of the column that the amounts were read from.
    pub amount_column: String,
    /// The lines that were read as totals and not paid. Show them before confirmation.
    pub totals_line_numbers: Vec<u64>,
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
        [b'P', b'K', 3, 4, ..] => workbook::read_table(contents, options.sheet.as_deref())?,
        [0xd0, 0xcf, 0x11, 0xe0, ..] => return Err(PayrollFileError::LegacyWorkbook),
        _ => delimited::read_table(contents)?,
    };
    let columns = columns::find_columns(&table, options)?;
    rows::read_rows(&table, &columns, options.decimal_separator, parse_payee)
}
