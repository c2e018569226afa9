//! Finds the header row and the columns to pay from.

use crate::{
    ReadOptions,
    error::PayrollFileError,
    number::Number,
    table::{Row, Table, fold_label},
};

/// Headers that select the amount among several numeric columns, folded. Gross pay and plain
/// "salary" are absent on purpose: they are often not what is due.
const AMOUNT_HEADERS: [&str; 18] = [
    "amount",
    "net",
    "netpay",
    "netamount",
    "betrag",
    "netto",
    "montant",
    "netàpayer",
    "importe",
    "importo",
    "valor",
    "bedrag",
    "金额",
    "金額",
    "实发",
    "实发工资",
    "实发金额",
    "實發金額",
];

pub(crate) struct Columns<'a> {
    pub header: Option<&'a Row>,
    pub address_index: usize,
    pub amount_index: usize,
    pub memo_index: Option<usize>,
}

impl Columns<'_> {
    /// Returns the letter and header of a column, such as `C ("Net pay")`.
    pub fn describe_column(&self, column_index: usize) -> String {
        let letters = format_column_letters(column_index);
        match self
            .header
            .map(|header| &header.get_cell(column_index).text)
        {
            Some(text) if !text.is_empty() => format!("{letters} ({text:?})"),
            _ => letters,
        }
    }

    fn select_only(
        &self,
        role: &'static str,
        candidates: &[usize],
    ) -> Result<usize, PayrollFileError> {
        match candidates {
            [column_index] => Ok(*column_index),
            _ => Err(PayrollFileError::AmbiguousColumn {
                role,
                candidates: candidates
                    .iter()
                    .map(|index| self.describe_column(*index))
                    .collect(),
            }),
        }
    }
}

pub(crate) fn find_columns<'a>(
    table: &'a Table,
    options: &ReadOptions,
) -> Result<Columns<'a>, PayrollFileError> {
    let first_row_index = table
        .rows
        .iter()
        .position(Row::contains_address)
        .ok_or(PayrollFileError::NoAddress)?;
    let (leading_rows, first_row) = (&table.rows[..first_row_index], &table.rows[first_row_index]);
    let address_rows: Vec<_> = table
        .rows
        .iter()
        .filter(|row| row.contains_address())
        .collect();
    let column_indexes = 0..address_rows
        .iter()
        .map(|row| row.cells.len())
        .max()
        .unwrap_or(0);
    let address_candidates: Vec<_> = column_indexes
        .clone()
        .filter(|index| first_row.get_cell(*index).contains_address())
        .collect();
    let is_header = |row: &&Row| {
        !row.get_cell(address_candidates[0]).text.is_empty()
            && row
                .cells
                .iter()
                .filter(|cell| !cell.text.is_empty() && Number::from_cell(cell).is_none())
                .count()
                >= 2
    };
    let mut columns = Columns {
        header: leading_rows.iter().rfind(is_header),
        address_index: 0,
        amount_index: 0,
        memo_index: None,
    };
    let find_named = |columns: &Columns, role, name: &String| {
        let label = fold_label(name);
        let mut matches: Vec<_> = column_indexes
            .clone()
            .filter(|index| {
                leading_rows
                    .iter()
                    .any(|row| !label.is_empty() && fold_label(&row.get_cell(*index).text) == label)
            })
            .collect();
        if matches.is_empty() {
            let by_letter =
                parse_column_letters(name).filter(|index| column_indexes.contains(index));
            matches.push(by_letter.ok_or_else(|| PayrollFileError::UnknownColumn {
                role,
                name: name.clone(),
            })?);
        }
        columns.select_only(role, &matches)
    };

    columns.address_index = match &options.address_column {
        Some(name) => find_named(&columns, "address", name)?,
        None => columns.select_only("address", &address_candidates)?,
    };
    columns.memo_index = options
        .memo_column
        .as_ref()
        .map(|name| find_named(&columns, "memo", name))
        .transpose()?;
    columns.amount_index = match &options.amount_column {
        Some(name) => find_named(&columns, "amount", name)?,
        None => {
            let is_named_amount = |index: &usize| {
                columns
                    .header
                    .is_some_and(|header| is_amount_header(&header.get_cell(*index).text))
            };
            let is_numeric = |index: &usize| {
                address_rows
                    .iter()
                    .any(|row| Number::from_cell(row.get_cell(*index)).is_some())
            };
            let mut candidates: Vec<_> = column_indexes.clone().filter(is_named_amount).collect();
            if candidates.is_empty() {
                candidates.extend(
                    column_indexes
                        .clone()
                        .filter(|index| Some(*index) != columns.memo_index)
                        .filter(is_numeric),
                );
            }
            if candidates.is_empty() {
                return Err(PayrollFileError::NoAmount);
            }
            columns.select_only("amount", &candidates)?
        }
    };
    Ok(columns)
}

/// Ignores a unit in parentheses, as in "Amount (CNY)".
fn is_amount_header(text: &str) -> bool {
    let name = text.split(['(', '（', '[']).next().unwrap_or(text);
    AMOUNT_HEADERS.contains(&fold_label(name).as_str())
}

/// Returns the index of a column such as `A` or `AB`.
pub(crate) fn parse_column_letters(letters: &str) -> Option<usize> {
    let is_valid =
        (1..=3).contains(&letters.len()) && letters.bytes().all(|byte| byte.is_ascii_alphabetic());
    is_valid.then(|| {
        letters.bytes().fold(0, |number, byte| {
            number * 26 + usize::from(byte.to_ascii_uppercase() - b'A') + 1
        }) - 1
    })
}

fn format_column_letters(column_index: usize) -> String {
    let prefix = (column_index / 26)
        .checked_sub(1)
        .map(format_column_letters)
        .unwrap_or_default();
    format!("{prefix}{}", char::from(b'A' + (column_index % 26) as u8))
}
