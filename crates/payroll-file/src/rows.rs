//! Classifies and validates every row. A row with content is paid, refused or listed as skipped.

use std::collections::HashMap;

use shardnote_protocol::{
    amount::{Amount, AmountError},
    text::Memo,
};

use crate::{
    MAX_ROW_COUNT, Payroll, PayrollRow, ReadOptions, Reading, SkippedRow,
    columns::{Columns, format_column_letters},
    error::{PayrollFileError, RowError},
    headers::{
        HeaderKind, classify_header, classify_header_loosely, has_quantity_symbol,
        is_row_number_header,
    },
    number::{DecimalSeparator, Number, is_currency_label},
    sections::{Sections, get_title},
    shifts::ShiftDetector,
    table::{Cell, CellKind, Row, Table, fold_label},
    totals::{is_totals_label, list_totals_with_address},
};

/// What clerks write in place of an amount, folded. A dash folds to the empty text.
const AMOUNT_PLACEHOLDERS: [&str; 7] = ["", "na", "nil", "none", "tbd", "tbc", "pending"];

/// Folded headers of a column that holds the currency of each wage.
const CURRENCY_HEADERS: [&str; 7] = [
    "currency", "ccy", "währung", "devise", "moneda", "币种", "幣種",
];

/// The most characters that are listed of a skipped row.
const MAX_SKIPPED_TEXT_LENGTH: usize = 80;

/// A row with a name may be a wage if its amount is at most this multiple of the largest wage.
const MAX_WAGE_RATIO: u64 = 5;

/// A row with an amount and no address.
struct TotalsRow {
    line_number: u64,
    stated: u64,
    /// The number of wages above it.
    preceding_row_count: usize,
    is_labelled: bool,
    has_name: bool,
}

struct RowReader<'a, P> {
    columns: &'a Columns<'a>,
    shift_detector: Option<ShiftDetector<'a>>,
    separator: Option<DecimalSeparator>,
    /// Whether the user or a cell has shown that `1.250` can be a number with 3 decimal places.
    allows_three_decimals: bool,
    currency: String,
    currency_index: Option<usize>,
    /// The first text of the column `currency_index`.
    listed_currency: Option<String>,
    allows_shared_address: bool,
    /// The kind of each column but those of the address, the amount and the memo.
    other_columns: Vec<(usize, HeaderKind)>,
    row_number_index: Option<usize>,
    /// By address, amount and the text of the other cells.
    first_line_numbers: HashMap<(String, u64, Vec<String>), u64>,
    /// By address.
    address_rows: HashMap<String, Vec<&'a Row>>,
    /// The line of the newest header, if it gives the amount column another name than the first.
    conflicting_header_line_number: Option<u64>,
    sections: Sections<'a>,
    skipped_rows: Vec<SkippedRow>,
    totals_rows: Vec<TotalsRow>,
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
    // A row above the header is a title, unless it could be a wage with a garbled address.
    let is_title = |row: &Row| {
        row.line_number < header_line_number
            && (row.get_cell(columns.address_index).text.is_empty()
                || Number::from_cell(row.get_cell(columns.amount_index)).is_none())
    };
    let mut unambiguous_amounts = (table.rows.iter().filter(|row| !is_title(row)))
        .filter_map(|row| Number::from_cell(row.get_cell(columns.amount_index)))
        .filter_map(|number| Some((number.implied_separator()?, number)));
    let has_three_decimals = (unambiguous_amounts.clone())
        .any(|(separator, number)| number.count_decimals(separator) == 3);
    let implied_separator = unambiguous_amounts.next().map(|(separator, _)| separator);
    let find_header = |is_match: fn(&str) -> bool| {
        columns
            .header?
            .cells
            .iter()
            .position(|label| is_match(&label.text))
    };
    let used_indexes = [
        Some(columns.address_index),
        Some(columns.amount_index),
        columns.memo_index,
    ];
    let other_columns = (0..columns.header.map_or(0, |header| header.cells.len()))
        .filter(|&index| !used_indexes.contains(&Some(index)))
        .map(|index| (index, columns.classify_column(index)));
    let mut reader = RowReader {
        columns,
        shift_detector: ShiftDetector::new(table, columns, options.decimal_separator),
        separator: options.decimal_separator.or(implied_separator),
        allows_shared_address: options.allows_shared_address,
        other_columns: other_columns.collect(),
        allows_three_decimals: has_three_decimals || options.decimal_separator.is_some(),
        row_number_index: find_header(is_row_number_header),
        currency_index: find_header(|text| CURRENCY_HEADERS.contains(&fold_label(text).as_str())),
        address_rows: HashMap::new(),
        conflicting_header_line_number: None,
        sections: Sections::default(),
        skipped_rows: Vec::new(),
        currency: String::new(),
        listed_currency: None,
        first_line_numbers: HashMap::new(),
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
            reader.read_leading_row(row);
            reader.skip_row(row);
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
        reading: reader.describe_reading(table),
        rows: reader.rows,
    })
}

fn format_cell_reference(row: &Row, column_index: usize) -> String {
    format!("{}{}", format_column_letters(column_index), row.line_number)
}

impl<'a, P> RowReader<'a, P> {
    fn describe_reading(&self, table: &Table) -> Reading {
        let mut shared_address_line_numbers: Vec<Vec<_>> = self
            .address_rows
            .values()
            .filter(|rows| rows.len() > 1)
            .map(|rows| rows.iter().map(|row| row.line_number).collect())
            .collect();
        shared_address_line_numbers.sort();
        let memos = self.rows.iter().map(|row| row.memo.to_string());
        Reading {
            sheet: table.sheet_name.clone(),
            encoding: table.encoding.map(|encoding| encoding.name()),
            amount_column: self.columns.describe_column(self.columns.amount_index),
            sample_memo: memos
                .filter(|memo| !memo.is_empty())
                .min_by_key(|memo| memo.is_ascii()),
            totals_line_numbers: self.totals_rows.iter().map(|row| row.line_number).collect(),
            skipped_rows: self.skipped_rows.clone(),
            shared_address_line_numbers,
        }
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

    fn skip_row(&mut self, row: &Row) {
        let texts = row.cells.iter().map(|cell| cell.text.as_str());
        let text = texts
            .filter(|text| !text.is_empty())
            .collect::<Vec<_>>()
            .join(", ");
        self.skipped_rows.push(SkippedRow {
            line: row.line_number,
            text: text.chars().take(MAX_SKIPPED_TEXT_LENGTH).collect(),
        });
    }

    fn read_person(&self, row: &Row) -> Option<String> {
        let columns = (self.other_columns.iter()).filter(|(_, kind)| *kind == HeaderKind::Person);
        let labels: Vec<_> = columns
            .map(|&(index, _)| fold_label(&row.get_cell(index).text))
            .collect();
        (labels.iter().any(|label| !label.is_empty())).then(|| labels.join(" "))
    }

    /// Rows name different persons if a name or an employee number differs. Without such a column,
    /// they do if the text of every unrecognized column differs.
    fn is_other_person(&self, row: &Row, other_row: &Row) -> bool {
        let compare_columns = |expected_kind| {
            let columns = self
                .other_columns
                .iter()
                .filter(move |&&(_, kind)| kind == expected_kind);
            columns
                .map(|&(index, _)| [row, other_row].map(|row| row.get_cell(index)))
                .filter(move |[cell, _]| {
                    expected_kind == HeaderKind::Person || Number::from_cell(cell).is_none()
                })
                .filter(|cells| cells.iter().all(|cell| !cell.text.is_empty()))
                .map(|[cell, other_cell]| fold_label(&cell.text) != fold_label(&other_cell.text))
        };
        compare_columns(HeaderKind::Person)
            .max()
            .or_else(|| compare_columns(HeaderKind::Unknown).min())
            == Some(true)
    }

    fn check_repetition(&mut self, row: &'a Row, amount: u64) -> Result<(), RowError> {
        let &Columns {
            address_index,
            amount_index,
            ..
        } = self.columns;
        let address = row.get_cell(address_index);
        let other_texts = row
            .get_filled_cells()
            .iter()
            .enumerate()
            .filter(|(index, _)| {
                ![address_index, amount_index].contains(index)
                    && Some(*index) != self.row_number_index
            })
            .map(|(_, cell)| cell.text.to_lowercase().replace(char::is_whitespace, ""));
        let key = (address.text.to_lowercase(), amount, other_texts.collect());
        if let Some(first_line_number) = self.first_line_numbers.insert(key, row.line_number) {
            return Err(RowError::Repeated(first_line_number));
        }
        let run = address
            .find_address()
            .expect("the row is a wage")
            .to_lowercase();
        let rows = self.address_rows.entry(run).or_default();
        rows.push(row);
        let first_row = rows[0];
        if !self.allows_shared_address && rows.len() > 1 && self.is_other_person(row, first_row) {
            return Err(RowError::SharedAddress(first_row.line_number));
        }
        let is_net = |row: &Row| {
            (row.cells.iter()).any(|cell| classify_header_loosely(&cell.text) == HeaderKind::Net)
        };
        if first_row.line_number != row.line_number && is_net(row) != is_net(first_row) {
            return Err(RowError::PayslipItem(first_row.line_number));
        }
        self.sections.check_wage(first_row.line_number)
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
            let stated = self.parse_amount(amount)?;
            if stated == 0 && !is_labelled {
                self.sections.read_deduction_title(row);
                self.skip_row(row);
                return Ok(());
            }
            self.totals_rows.push(TotalsRow {
                line_number: row.line_number,
                stated,
                preceding_row_count: self.rows.len(),
                is_labelled,
                has_name: (self.read_person(row)).is_some_and(|person| {
                    person
                        .split(' ')
                        .any(|label| label.starts_with(char::is_alphabetic))
                }),
            });
        } else {
            let is_header = self.is_second_header(row);
            if is_header {
                let is_conflicting = !self.repeats_header(row, self.columns.amount_index);
                self.conflicting_header_line_number = is_conflicting.then_some(row.line_number);
            }
            let cells = row.get_filled_cells();
            // Above the first wage, a label to the right of the addresses continues the header.
            if self.address_rows.is_empty()
                && cells
                    .iter()
                    .take(self.columns.address_index + 1)
                    .all(|cell| cell.text.is_empty())
            {
                self.read_leading_row(row);
            } else if is_header
                || amount.text.is_empty()
                || cells.iter().filter(|cell| !cell.text.is_empty()).count() == 1
            {
                self.sections.read_title(row, self.columns.header);
            } else {
                self.sections.read_deduction_title(row);
            }
            self.skip_row(row);
        }
        Ok(())
    }

    /// Reads a row above the first wage, which is the title of the table or labels some columns.
    fn read_leading_row(&mut self, row: &'a Row) {
        let columns = self.columns;
        let (index, _) = get_title(row);
        let labels_other_column = ![0, columns.address_index, columns.amount_index]
            .contains(&index)
            && columns.classify_column(index) != HeaderKind::Person;
        // A header such as "Net pay" is more specific than a title such as "Earnings and deductions".
        let precedes_wage_header = (columns.header)
            .is_some_and(|header| row.line_number < header.line_number)
            && [HeaderKind::Net, HeaderKind::Earning]
                .contains(&columns.classify_column(columns.amount_index));
        let is_summary =
            (row.cells.iter().skip(index + 1)).any(|cell| Number::from_cell(cell).is_some());
        if !(labels_other_column || precedes_wage_header || is_summary) {
            self.sections.read_deduction_title(row);
        }
        self.sections.add_leading_row(row);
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
        let amount = self.parse_amount(cell)?;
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
        self.check_repetition(row, amount)?;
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
            person: self.read_person(row),
        });
        Ok(())
    }

    fn parse_amount(&mut self, cell: &Cell) -> Result<u64, RowError> {
        if cell.text.is_empty() {
            return Err(RowError::ZeroAmount);
        }
        let number = Number::from_cell(cell)
            .filter(|number| number.currency.is_empty() || is_currency_label(&number.currency))
            .ok_or_else(|| AmountError::Malformed(cell.text.clone()))?;
        if self.currency.is_empty() {
            self.currency.clone_from(&number.currency);
        } else if !number.currency.is_empty() && number.currency != self.currency {
            return Err(RowError::MixedCurrencies(
                number.currency,
                self.currency.clone(),
            ));
        }
        let amount = number.parse(self.separator)?;
        // From 1,000 on, the digits before the mark show that it does not group thousands.
        match self
            .separator
            .filter(|_| !self.allows_three_decimals && amount < 100_000)
        {
            Some(separator) if number.count_decimals(separator) == 3 => number.parse(None),
            _ => Ok(amount),
        }
    }

    /// A totals row states the sum of all wages, or with a known label, of those since the last
    /// totals row. Anything else with an amount and no address is a wage that lacks its address.
    fn check_totals(&self) -> Result<(), PayrollFileError> {
        let (row_count, mut section_start) = (self.rows.len(), 0);
        let max_wage = self.rows.iter().map(|row| row.amount).max().unwrap_or(0);
        for &TotalsRow {
            line_number,
            stated,
            preceding_row_count,
            is_labelled,
            has_name,
        } in &self.totals_rows
        {
            let is_at_edge = preceding_row_count == 0 || preceding_row_count == row_count;
            let may_be_wage = row_count == 1 || has_name && stated / MAX_WAGE_RATIO <= max_wage;
            if !is_labelled && (!is_at_edge || may_be_wage) {
                return Err(RowError::MissingAddress.at_line(line_number));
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
                .at_line(line_number));
            }
            section_start = preceding_row_count;
        }
        Ok(())
    }
}
