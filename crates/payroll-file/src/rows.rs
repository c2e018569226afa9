//! Classifies and validates every row. A row that could be a wage is paid or refused, never skipped.

use std::collections::HashMap;

use shardnote_protocol::amount::{Amount, AmountError};

use crate::{
    Payroll, PayrollRow,
    columns::Columns,
    error::{PayrollFileError, RowError},
    number::{DecimalSeparator, Number},
    table::{Cell, Row, Table, fold_label},
};

/// Labels that mark a totals row even where its amount could be one wage, folded.
const TOTALS_LABELS: [&str; 15] = [
    "total",
    "totals",
    "subtotal",
    "grandtotal",
    "sum",
    "summe",
    "gesamt",
    "totale",
    "totaal",
    "итого",
    "合计",
    "合計",
    "总计",
    "總計",
    "小计",
];

/// A row with an amount and no address.
struct TotalsRow {
    line_number: u64,
    stated: u64,
    /// The number of wages above it.
    preceding_row_count: usize,
    is_labelled: bool,
}

struct RowReader<'a, P> {
    columns: &'a Columns<'a>,
    separator: Option<DecimalSeparator>,
    currency: String,
    first_line_numbers: HashMap<&'a [Cell], u64>,
    totals_rows: Vec<TotalsRow>,
    rows: Vec<PayrollRow<P>>,
    /// The sum of the first `index` wages.
    running_totals: Vec<u64>,
}

pub(crate) fn read_rows<P>(
    table: &Table,
    columns: &Columns,
    separator: Option<DecimalSeparator>,
    parse_payee: impl Fn(&str) -> Result<P, String>,
) -> Result<Payroll<P>, PayrollFileError> {
    let header_line_number = columns.header.map_or(0, |header| header.line_number);
    // A row above the header is a title, unless it could be a wage with a garbled address.
    let is_title = |row: &Row| {
        row.line_number < header_line_number
            && (row.get_cell(columns.address_index).text.is_empty()
                || Number::from_cell(row.get_cell(columns.amount_index)).is_none())
    };
    let rows: Vec<_> = table.rows.iter().filter(|row| !is_title(row)).collect();
    let implied_separator = rows
        .iter()
        .find_map(|row| Number::from_cell(row.get_cell(columns.amount_index))?.implied_separator());
    let mut reader = RowReader {
        columns,
        separator: separator.or(implied_separator),
        currency: String::new(),
        first_line_numbers: HashMap::new(),
        totals_rows: Vec::new(),
        rows: Vec::new(),
        running_totals: vec![0],
    };
    for row in rows {
        reader
            .read_row(row, &parse_payee)
            .map_err(|cause| cause.at_line(row.line_number))?;
    }
    if reader.rows.is_empty() {
        return Err(PayrollFileError::NoAddress);
    }
    reader.check_totals()?;
    Ok(Payroll {
        total: reader.running_totals[reader.rows.len()],
        rows: reader.rows,
        amount_column: columns.describe_column(columns.amount_index),
        totals_line_numbers: reader
            .totals_rows
            .iter()
            .map(|row| row.line_number)
            .collect(),
    })
}

impl<'a, P> RowReader<'a, P> {
    fn read_row(
        &mut self,
        row: &'a Row,
        parse_payee: impl Fn(&str) -> Result<P, String>,
    ) -> Result<(), RowError> {
        let address = row.get_cell(self.columns.address_index);
        let amount = row.get_cell(self.columns.amount_index);
        let is_labelled = row
            .cells
            .iter()
            .any(|cell| TOTALS_LABELS.contains(&fold_label(&cell.text).as_str()));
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
            self.totals_rows.push(TotalsRow {
                line_number: row.line_number,
                stated,
                preceding_row_count: self.rows.len(),
                is_labelled,
            });
        }
        Ok(())
    }

    fn read_wage(&mut self, row: &'a Row, payee: P) -> Result<(), RowError> {
        if row.is_hidden {
            return Err(RowError::Hidden);
        }
        let cells = row.get_filled_cells();
        let is_workbook = cells.iter().any(|cell| cell.is_number);
        if !is_workbook
            && self
                .columns
                .header
                .is_some_and(|header| cells.len() > header.cells.len())
        {
            return Err(RowError::TooManyCells);
        }
        let amount = self.parse_amount(row.get_cell(self.columns.amount_index))?;
        if amount == 0 {
            return Err(RowError::ZeroAmount);
        }
        if let Some(first_line_number) = self.first_line_numbers.insert(cells, row.line_number) {
            return Err(RowError::Repeated(first_line_number));
        }
        let memo = self
            .columns
            .memo_index
            .map_or("", |index| &row.get_cell(index).text)
            .parse()?;
        let total = self.running_totals[self.rows.len()]
            .checked_add(amount)
            .ok_or(RowError::TotalTooLarge)?;
        self.running_totals.push(total);
        self.rows.push(PayrollRow {
            line_number: row.line_number,
            payee,
            amount,
            memo,
        });
        Ok(())
    }

    fn parse_amount(&mut self, cell: &Cell) -> Result<u64, RowError> {
        if cell.text.is_empty() {
            return Err(RowError::ZeroAmount);
        }
        let number =
            Number::from_cell(cell).ok_or_else(|| AmountError::Malformed(cell.text.clone()))?;
        if self.currency.is_empty() {
            self.currency.clone_from(&number.currency);
        } else if !number.currency.is_empty() && number.currency != self.currency {
            return Err(RowError::MixedCurrencies(
                number.currency,
                self.currency.clone(),
            ));
        }
        number.parse(self.separator)
    }

    /// A totals row states the sum of all wages, or with a known label, of those since the last
    /// totals row. Anything else with an amount and no address is a wage that lacks its address.
    fn check_totals(&self) -> Result<(), PayrollFileError> {
        let (row_count, mut section_start) = (self.rows.len(), 0);
        for &TotalsRow {
            line_number,
            stated,
            preceding_row_count,
            is_labelled,
        } in &self.totals_rows
        {
            let is_at_edge = preceding_row_count == 0 || preceding_row_count == row_count;
            if !is_labelled && (!is_at_edge || row_count == 1) {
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
