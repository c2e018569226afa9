//! Why a payroll file is refused. Messages quote the clerk's own cells, so do not log them.

use std::io;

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
    #[error("the file is not valid {encoding} text; name its encoding with --encoding")]
    InvalidText { encoding: &'static str },
    #[error(
        "the file is not UTF-8, and the memo on line {line_number} reads {memo:?} only if it is {encoding}; name its encoding with --encoding, or save it as CSV UTF-8"
    )]
    AmbiguousEncoding {
        line_number: u64,
        memo: String,
        encoding: &'static str,
    },
    #[error("{option} does not apply to {file_kind}")]
    UnusedOption {
        option: &'static str,
        file_kind: &'static str,
    },
    #[error(
        "the only sheets with addresses are hidden: {sheet_names:?}; unhide one, or name it with --sheet"
    )]
    HiddenSheet { sheet_names: Vec<String> },
    #[error("column {column} is hidden; unhide it, or name the {role} column with --{role}-column")]
    HiddenColumn { role: &'static str, column: String },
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
    #[error("the wages of the file sum to {sum}, but --total={total}; nothing was paid")]
    ControlTotalMismatch { sum: Amount, total: Amount },
    #[error("the file is a workbook; save it as CSV")]
    UnsupportedWorkbook,
    #[error("the file must have a header with exactly one column named {name:?}")]
    MissingColumn { name: &'static str },
    #[error("the file cannot be read: {cause}")]
    Unreadable { cause: String },
    /// Every invalid row with its line number.
    #[error("{}", describe_rows(.0))]
    Rows(Vec<(u64, RowError)>),
}

impl From<io::Error> for PayrollFileError {
    fn from(error: io::Error) -> Self {
        error
            .downcast()
            .unwrap_or_else(|error: io::Error| Self::Unreadable {
                cause: error.to_string(),
            })
    }
}

fn describe_rows(rows: &[(u64, RowError)]) -> String {
    let lines = rows
        .iter()
        .map(|(line_number, cause)| format!("line {line_number}: {cause}"));
    lines.collect::<Vec<_>>().join("\n")
}

/// A fault of one row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    #[error("{0}")]
    BadAddress(String),
    #[error(
        "the row has an amount but no complete address; add the address, or the label \"Total\" if it is a totals row"
    )]
    MissingAddress,
    #[error("the row has an address outside the address column; check its separators and quotes")]
    MisplacedAddress,
    #[error(
        "the row has more cells than the header; an amount or a name with a comma may lack its quotes"
    )]
    TooManyCells,
    #[error(
        "the row may have one cell {0:?} that lacks its quotes; quote it, or if these are two cells, quote every cell of the row or save the file as .xlsx"
    )]
    SplitCell(String),
    #[error(
        "the row has fewer cells than the header, so its amount may be {0:?}; write a separator for each empty cell"
    )]
    OmittedCell(String),
    #[error(
        "the row is labelled as a total, but has an address; delete the address, or the label if the row is a wage"
    )]
    TotalWithAddress,
    #[error(
        "the row is below a second header, on line {0}, that names another amount column; pay each table from its own file, or delete that line if it is no header"
    )]
    ConflictingHeader(u64),
    #[error("the row is hidden or filtered out; unhide it to pay it, or delete it")]
    Hidden,
    #[error("cell {0} is struck through; delete the row, or remove the line to pay it")]
    StruckThrough(String),
    #[error("the address or the amount is the error {0:?}; correct its formula")]
    ErrorCell(String),
    #[error(
        "the address or the amount is a formula without a stored result; open the file in a spreadsheet and save it again"
    )]
    UncomputedFormula,
    #[error(
        "cell {0} is a formula, and the workbook marks its stored result as outdated; calculate the file in a spreadsheet and save it again"
    )]
    OutdatedFormula(String),
    #[error(
        "cell {0} is formatted as a date, a percentage or another non-amount; format it as a number and check its value"
    )]
    FormattedAmount(String),
    #[error(
        "the amount is displayed rounded, but is {0}; round it with ROUND(x, 2), and display 2 decimal places"
    )]
    RoundedAmount(String),
    #[error(
        "the row has the address of line {0} but another person; correct it, or pass --allow-shared-address"
    )]
    SharedAddress(u64),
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
    #[error(
        "the memo in cell {0} is a date, a formatted number, or a failed or uncomputed formula; enter it as text"
    )]
    UnreadableMemo(String),
    #[error("the row repeats line {0} in every column")]
    Repeated(u64),
    #[error(
        "the row has no complete address, so it must be a totals row, but it says {stated} and the rows sum to {sum}"
    )]
    TotalMismatch { stated: Amount, sum: Amount },
    #[error("the sum of the amounts up to here exceeds the maximum amount")]
    TotalTooLarge,
    #[error("the row has {cell_count} cells, and the header {column_count}")]
    CellCountMismatch {
        cell_count: usize,
        column_count: usize,
    },
    #[error("a quote is not closed, so one cell holds the following rows")]
    UnclosedQuote,
    #[error("the reference is invalid: {0}")]
    BadReference(TextError),
    #[error(
        "the file is not UTF-8, and the reference reads {0:?} only if it is {1}; name its encoding with --encoding, or save it as CSV UTF-8"
    )]
    AmbiguousReference(String, &'static str),
    #[error("the totals row says {stated}, but the rows above it sum to {sum}")]
    BalanceTotalMismatch { stated: Amount, sum: Amount },
}

impl RowError {
    pub(crate) fn at_line(self, line_number: u64) -> PayrollFileError {
        PayrollFileError::Rows(vec![(line_number, self)])
    }
}
