//! Why a payroll file is refused. Messages quote the clerk's own cells, so do not log them.

use shardnote_protocol::{
    amount::{Amount, AmountError},
    text::TextError,
};

use crate::{MAX_COLUMN_COUNT, MAX_FILE_SIZE, MAX_ROW_COUNT};

/// A fault of the file as a whole, or of one row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayrollFileError {
    #[error("the file is larger than the limit of {} MiB", MAX_FILE_SIZE >> 20)]
    TooLarge,
    #[error("the file has more than {MAX_ROW_COUNT} rows or {MAX_COLUMN_COUNT} columns")]
    TooManyCells,
    #[error(
        "the file is an .xls or password-protected workbook; save it as .xlsx without a password, or as CSV"
    )]
    LegacyWorkbook,
    #[error("the file is not a readable .xlsx workbook: {cause}")]
    InvalidWorkbook { cause: String },
    #[error("name the sheet to pay with --sheet; the candidates are {sheet_names:?}")]
    AmbiguousSheet { sheet_names: Vec<String> },
    #[error("the file has no cell with a shardnote address or payment request")]
    NoAddress,
    #[error("no column beside the addresses holds amounts")]
    NoAmount,
    #[error("name the {role} column with --{role}-column; the candidates are {}", candidates.join(", "))]
    AmbiguousColumn {
        role: &'static str,
        candidates: Vec<String>,
    },
    #[error(
        "--{role}-column={name:?} is neither a header above the first address nor the letter of a column"
    )]
    UnknownColumn { role: &'static str, name: String },
    #[error("line {line_number}: {cause}")]
    Row { line_number: u64, cause: RowError },
}

/// A fault of one row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    #[error("{0}")]
    BadAddress(String),
    #[error("the row has an amount but no complete address")]
    MissingAddress,
    #[error("the row has an address outside the address column; check its separators and quotes")]
    MisplacedAddress,
    #[error(
        "the row has more cells than the header; an amount or a name with a comma may lack its quotes"
    )]
    TooManyCells,
    #[error("the row is hidden or filtered out; unhide it to pay it, or delete it")]
    Hidden,
    #[error(transparent)]
    BadAmount(#[from] AmountError),
    #[error("the amount is empty or 0; delete the row if nothing is due")]
    ZeroAmount,
    #[error(
        "amount={0:?} is ambiguous; say with --decimal-separator whether a point or a comma marks decimals"
    )]
    AmbiguousAmount(String),
    #[error(
        "amount={0:?} does not use the decimal separator of --decimal-separator or of the other rows"
    )]
    ConflictingSeparator(String),
    #[error("the currency {0:?} differs from {1:?} on an earlier row")]
    MixedCurrencies(String, String),
    #[error("the memo cannot be sent: {0}")]
    BadMemo(#[from] TextError),
    #[error("the row repeats line {0} in every column")]
    Repeated(u64),
    #[error(
        "the row has no complete address, so it must be a totals row, but it says {stated} and the rows sum to {sum}"
    )]
    TotalMismatch { stated: Amount, sum: Amount },
    #[error("the sum of the amounts up to here exceeds the maximum amount")]
    TotalTooLarge,
}

impl RowError {
    pub(crate) fn at_line(self, line_number: u64) -> PayrollFileError {
        PayrollFileError::Row {
            line_number,
            cause: self,
        }
    }
}
