//! Classifies and validates every row. A row with content is paid, refused or listed as skipped.

use shardnote_protocol::{amount::Amount, text::Memo};

use crate::{
    MAX_ROW_COUNT, Payroll, PayrollRow, ReadOptions, Reading, SkippedRow,
    amounts::AmountParser,
    columns::{Columns, format_column_letters},
    control::{ClassifiedRows, list_doubts},
    error::{PayrollFileError, RowError},
    headers::{HeaderKind, classify_header, classify_header_loosely, has_quantity_symbol},
    margins::Sums,
    number::Number,
    persons::{AddressRows, list_unread_indexes},
    shifts::ShiftDetector,
    table::{CellKind, Row, Table, fold_label},
    totals::{is_totals_label, list_totals_with_address},
};

/// What clerks write in place of an amount, folded. A dash folds to the empty text.
const AMOUNT_PLACEHOLDERS: [&str; 7] = ["", "na", "nil", "none", "tbd", "tbc", "pending"];

/// Folded headers of a column that holds the currency of each wage.
const CURRENCY_HEADERS: [&str; 7] = [
    "currency", "ccy", "währung", "devise", "moneda", "币种", "幣種",
];

/// A row with a name may be a wage if its amount is at most this multiple of the largest wage.
const MAX_WAGE_RATIO: u64 = 5;

/// A row with an amount and no address.
struct TotalsRow<'a> {
    row: &'a Row,
    stated: u64,
    /// The number of wages above it.
    preceding_row_count: usize,
    is_labelled: bool,
    has_name: bool,
}

struct RowReader<'a, P> {
    columns: &'a Columns<'a>,
    shift_detector: Option<ShiftDetector<'a>>,
    amounts: AmountParser,
    currency_index: Option<usize>,
    /// The first text of the column `currency_index`.
    listed_currency: Option<String>,
    address_rows: AddressRows<'a>,
    /// The line of the newest header, if it gives the amount column another name than the first.
    conflicting_header_line_number: Option<u64>,
    skipped_rows: Vec<&'a Row>,
    totals_rows: Vec<TotalsRow<'a>>,
    /// The source of each of `rows`, and its amount.
    wages: Vec<(&'a Row, u64)>,
    rows: Vec<PayrollRow<P>>,
    /// The sum of the first `index` wages.
    running_totals: Vec<u64>,
}

pub(crate) fn read_rows<P>(
    table: &Table,
    columns: &Columns,
    options: &ReadOptions,
    parse_payee: impl Fn(&str) -> Result<P, String>,
) -> Result<Payroll<P>, PayrollFileError> {
    let header_line_number = columns.header.map_or(0, |header| header.line_number);
    // A row above the header is a title, unless it could be a wage with a garbled address or a total.
    let is_title = |row: &Row| {
        let address = &row.get_cell(columns.address_index).text;
        let amount = row.get_cell(columns.amount_index);
        let is_count = !row.cells.iter().any(is_totals_label)
            && !address.contains(char::is_numeric)
            && amount.text.bytes().all(|byte| byte.is_ascii_digit());
        row.line_number < header_line_number
            && (address.is_empty() || is_count || Number::from_cell(amount).is_none())
    };
    let mut amounts = AmountParser::new(options.decimal_separator);
    for row in table.rows.iter().filter(|row| !is_title(row)) {
        amounts.observe_cell(row.get_cell(columns.amount_index));
    }
    let mut reader = RowReader {
        columns,
        shift_detector: ShiftDetector::new(table, columns, options.decimal_separator),
        amounts,
        currency_index: (columns.list_other_indexes()).find(|&index| {
            CURRENCY_HEADERS.contains(&fold_label(columns.get_label(index)).as_str())
        }),
        address_rows: AddressRows::new(columns, options.allows_shared_address),
        conflicting_header_line_number: None,
        skipped_rows: Vec::new(),
        listed_currency: None,
        totals_rows: Vec::new(),
        wages: Vec::new(),
        rows: Vec::new(),
        running_totals: vec![0],
    };
    let mut errors = Vec::new();
    for row in table.rows.iter().filter(|row| {
        row.line_number != header_line_number
            || Number::from_cell(row.get_cell(columns.amount_index)).is_some()
    }) {
        if is_title(row) {
            reader.skipped_rows.push(row);
        } else if let Err(cause) = reader.read_row(row, &parse_payee) {
            errors.push((row.line_number, cause));
        }
    }
    if errors.is_empty() {
        let line_numbers = list_totals_with_address(table, columns.address_index, &reader.wages);
        errors.extend(
            line_numbers
                .into_iter()
                .map(|line_number| (line_number, RowError::TotalWithAddress)),
        );
    }
    if !errors.is_empty() {
        return Err(PayrollFileError::Rows(errors));
    }
    match reader.rows.len() {
        0 => return Err(PayrollFileError::NoAddress),
        1..=MAX_ROW_COUNT => reader.check_totals()?,
        _ => return Err(PayrollFileError::TooManyCells),
    }
    reader.check_memo_encoding(table)?;
    Ok(Payroll {
        total: reader.running_totals[reader.rows.len()],
        reading: reader.describe_reading(table)?,
        rows: reader.rows,
    })
}

fn join_cells(row: &Row, column_indexes: &[usize]) -> String {
    let words =
        (column_indexes.iter()).flat_map(|&index| row.get_cell(index).text.split_whitespace());
    words.collect::<Vec<_>>().join(" ")
}

fn format_cell_reference(row: &Row, column_index: usize) -> String {
    format!("{}{}", format_column_letters(column_index), row.line_number)
}

impl<'a, P> RowReader<'a, P> {
    fn describe_reading(&self, table: &Table) -> Result<Reading, PayrollFileError> {
        let mut shared_address_line_numbers: Vec<Vec<_>> = (self.address_rows.list_shared())
            .map(|rows| rows.iter().map(|row| row.line_number).collect())
            .collect();
        shared_address_line_numbers.sort();
        let memos = self.rows.iter().map(|row| row.memo.to_string());
        let rows = ClassifiedRows {
            wages: self.wages.iter().map(|&(row, _)| row).collect(),
            edge_amounts: [0, self.rows.len() - 1].map(|index| self.rows[index].amount),
            address_rows: &self.address_rows,
            shift_detector: self.shift_detector.as_ref(),
            totals: self.totals_rows.iter().map(|totals| totals.row).collect(),
            skipped: &self.skipped_rows,
            sums: Sums {
                total: self.running_totals[self.rows.len()],
                row_count: self.rows.len(),
            },
        };
        let describe_row = |row: &&Row| SkippedRow {
            line: row.line_number,
            text: row.summarize(),
        };
        Ok(Reading {
            sheet: table.sheet_name.clone(),
            encoding: table.encoding.map(|encoding| encoding.name()),
            amount_column: self.columns.describe_column(self.columns.amount_index),
            employee_columns: (self
                .columns
                .number_index
                .iter()
                .chain(&self.columns.name_indexes))
            .map(|&index| self.columns.describe_column(index))
            .collect(),
            unread_columns: (list_unread_indexes(self.columns, &rows.wages).into_iter())
                .map(|index| self.columns.describe_column(index))
                .collect(),
            sample_memo: memos
                .filter(|memo| !memo.is_empty())
                .min_by_key(|memo| memo.is_ascii()),
            totals_line_numbers: rows.totals.iter().map(|row| row.line_number).collect(),
            skipped_rows: self.skipped_rows.iter().map(describe_row).collect(),
            shared_address_line_numbers,
            doubts: list_doubts(table, self.columns, &rows)?,
        })
    }

    /// A sent memo cannot be corrected. Only a known header beyond ASCII confirms a guessed encoding.
    fn check_memo_encoding(&self, table: &Table) -> Result<(), PayrollFileError> {
        let mut labels = self.columns.header.iter().flat_map(|header| &header.cells);
        let is_confirmed = labels.any(|label| {
            !fold_label(&label.text).is_ascii()
                && classify_header(&label.text) != HeaderKind::Unknown
        });
        let Some(encoding) = table
            .encoding
            .filter(|_| table.is_encoding_guessed && !is_confirmed)
        else {
            return Ok(());
        };
        let mut memos = (self.rows.iter()).map(|row| (row.line_number, row.memo.to_string()));
        match memos.find(|(_, memo)| !memo.is_ascii()) {
            Some((line_number, memo)) => Err(PayrollFileError::AmbiguousEncoding {
                line_number,
                memo,
                encoding: encoding.name(),
            }),
            None => Ok(()),
        }
    }

    fn read_row(
        &mut self,
        row: &'a Row,
        parse_payee: impl Fn(&str) -> Result<P, String>,
    ) -> Result<(), RowError> {
        let address = row.get_cell(self.columns.address_index);
        let amount = row.get_cell(self.columns.amount_index);
        let is_labelled = row.cells.iter().any(is_totals_label);
        for cell in [address, amount] {
            match cell.kind {
                CellKind::Error => return Err(RowError::ErrorCell(cell.text.clone())),
                CellKind::UncomputedFormula => return Err(RowError::UncomputedFormula),
                _ => {}
            }
        }
        if address.contains_address() {
            return self.read_wage(
                row,
                parse_payee(&address.text).map_err(RowError::BadAddress)?,
            );
        }
        if row.contains_address() {
            return Err(RowError::MisplacedAddress);
        }
        if Number::from_cell(amount).is_some() {
            let stated = self.amounts.parse_amount(amount)?;
            if stated == 0 && !is_labelled {
                self.skipped_rows.push(row);
                return Ok(());
            }
            self.totals_rows.push(TotalsRow {
                row,
                stated,
                preceding_row_count: self.rows.len(),
                is_labelled,
                has_name: self.address_rows.has_name(row),
            });
        } else {
            if self.is_second_header(row) {
                let is_conflicting = !self.repeats_header(row, self.columns.amount_index);
                self.conflicting_header_line_number = is_conflicting.then_some(row.line_number);
            }
            self.skipped_rows.push(row);
        }
        Ok(())
    }

    fn repeats_header(&self, row: &Row, column_index: usize) -> bool {
        let read_label = |row: &Row| {
            let text = &row.get_cell(column_index).text;
            (fold_label(text), has_quantity_symbol(text))
        };
        self.columns
            .header
            .is_some_and(|header| read_label(header) == read_label(row))
    }

    /// Tells whether a row without an address and an amount labels the rows below it.
    fn is_second_header(&self, row: &Row) -> bool {
        let [address_label, amount_label] = [self.columns.address_index, self.columns.amount_index]
            .map(|index| fold_label(&row.get_cell(index).text));
        let names_numbers =
            || (row.cells.iter()).any(|cell| classify_header_loosely(&cell.text).is_numeric());
        // Above the first wage, labels continue the first header.
        self.repeats_header(row, self.columns.address_index)
            || !self.address_rows.is_empty()
                && !AMOUNT_PLACEHOLDERS.contains(&amount_label.as_str())
                && (!address_label.is_empty() || names_numbers())
    }

    fn read_memo(&self, row: &Row) -> Result<Memo, RowError> {
        let Some(index) = self.columns.memo_index else {
            return Ok(Memo::default());
        };
        let cell = row.get_cell(index);
        match cell.kind {
            CellKind::Text | CellKind::Number => Ok(cell.text.parse()?),
            _ => Err(RowError::UnreadableMemo(format_cell_reference(row, index))),
        }
    }

    fn read_wage(&mut self, row: &'a Row, payee: P) -> Result<(), RowError> {
        if row.is_hidden {
            return Err(RowError::Hidden);
        }
        if let Some(line_number) = self.conflicting_header_line_number {
            return Err(RowError::ConflictingHeader(line_number));
        }
        if let Some(detector) = &self.shift_detector {
            detector.check_row(row)?;
        }
        for index in [self.columns.address_index, self.columns.amount_index] {
            if row.struck_columns.contains(&index) {
                return Err(RowError::StruckThrough(format_cell_reference(row, index)));
            }
            if row.outdated_columns.contains(&index) {
                return Err(RowError::OutdatedFormula(format_cell_reference(row, index)));
            }
        }
        let cell = row.get_cell(self.columns.amount_index);
        if matches!(
            cell.kind,
            CellKind::FormattedNumber | CellKind::NonMonetaryNumber
        ) {
            let reference = format_cell_reference(row, self.columns.amount_index);
            return Err(RowError::FormattedAmount(reference));
        }
        let amount = self.amounts.parse_amount(cell)?;
        if amount == 0 {
            return Err(RowError::ZeroAmount);
        }
        let currency = self
            .currency_index
            .map(|index| row.get_cell(index).text.to_uppercase());
        if let Some(currency) = currency.filter(|currency| !currency.is_empty()) {
            let first_currency = self.listed_currency.get_or_insert_with(|| currency.clone());
            if currency != *first_currency {
                return Err(RowError::MixedCurrencies(currency, first_currency.clone()));
            }
        }
        self.address_rows.add_wage(row, amount)?;
        let memo = self.read_memo(row)?;
        let total = self.running_totals[self.rows.len()]
            .checked_add(amount)
            .ok_or(RowError::TotalTooLarge)?;
        self.running_totals.push(total);
        self.wages.push((row, amount));
        self.rows.push(PayrollRow {
            line_number: row.line_number,
            payee,
            amount,
            memo,
            employee_name: join_cells(row, &self.columns.name_indexes),
            employee_number: join_cells(row, self.columns.number_index.as_slice()),
        });
        Ok(())
    }

    /// A totals row states the sum of all wages, or with a known label, of those since the last
    /// totals row. Anything else with an amount and no address is a wage that lacks its address.
    fn check_totals(&self) -> Result<(), PayrollFileError> {
        let (row_count, mut section_start) = (self.rows.len(), 0);
        let max_wage = self.rows.iter().map(|row| row.amount).max().unwrap_or(0);
        for &TotalsRow {
            row,
            stated,
            preceding_row_count,
            is_labelled,
            has_name,
        } in &self.totals_rows
        {
            let is_at_edge = preceding_row_count == 0 || preceding_row_count == row_count;
            let may_be_wage = row_count == 1 || has_name && stated / MAX_WAGE_RATIO <= max_wage;
            if !is_labelled && (!is_at_edge || may_be_wage) {
                return Err(RowError::MissingAddress.at_line(row.line_number));
            }
            let sum = self.running_totals[if is_at_edge {
                row_count
            } else {
                preceding_row_count
            }];
            let section_sum =
                self.running_totals[preceding_row_count] - self.running_totals[section_start];
            if stated != sum && !(is_labelled && stated == section_sum) {
                return Err(RowError::TotalMismatch {
                    stated: Amount(stated),
                    sum: Amount(sum),
                }
                .at_line(row.line_number));
            }
            section_start = preceding_row_count;
        }
        Ok(())
    }
}
