//! Streams a text file of opening balances, which can have millions of rows.
//!
//! It is decoded like a payroll, and has the same amounts. A control total always confirms it, so the
//! rows above its header need no check.

use std::io::{self, BufRead, Read};

use csv::StringRecord;
use encoding_rs::Encoding;
use shardnote_protocol::{amount::Amount, text::Memo};

use crate::{
    amounts::AmountParser,
    error::{PayrollFileError, RowError},
    number::{DecimalSeparator, Number},
    table::{Cell, fold_label},
    text::{DELIMITERS, TextEncoding, create_csv_reader},
    totals::{is_totals_label, is_totals_word},
};

type Result<T, E = PayrollFileError> = std::result::Result<T, E>;

/// The header must end within this many bytes of text.
const MAX_HEADER_OFFSET: u64 = 64 << 10;
const COLUMN_NAMES: [&str; 2] = ["reference", "amount"];

/// The balance of one member.
#[derive(Clone, PartialEq, Eq)]
pub struct BalanceRow {
    pub line_number: u64,
    pub reference: Memo,
    pub amount: Amount,
}

/// How one file of balances is written.
#[derive(Clone)]
pub struct BalanceFormat {
    encoding: TextEncoding,
    header: Header,
    amounts: AmountParser,
}

#[derive(Clone, Copy)]
struct Header {
    delimiter: char,
    line_number: u64,
    column_count: usize,
    reference_index: usize,
    amount_index: usize,
}

/// Returns the records of `text` that are not blank, with the numbers of their first lines.
fn read_records(
    text: impl Read,
    delimiter: char,
) -> impl Iterator<Item = Result<(u64, StringRecord)>> {
    let mut reader = create_csv_reader(text.chain(&b"\n"[..]), delimiter);
    let records = std::iter::from_fn(move || {
        let mut record = StringRecord::new();
        match reader.read_record(&mut record) {
            Ok(false) => None,
            Ok(true) => {
                // A record's own position is before the empty lines that precede it.
                let line_count = 1 + record.as_slice().matches('\n').count() as u64;
                let line_number = (reader.position().line().saturating_sub(line_count))
                    .max(record.position().map_or(1, csv::Position::line));
                Some(Ok((line_number, record)))
            }
            Err(error) => Some(Err(match error.into_kind() {
                csv::ErrorKind::Io(error) => error.into(),
                kind => unreachable!("flexible parsing of UTF-8 has failed with {kind:?}"),
            })),
        }
    });
    records.filter(|record| !matches!(record, Ok((_, record)) if Cell::from_text(record.as_slice()).text.is_empty()))
}

/// Returns the first row of `start` that has the columns [`COLUMN_NAMES`] under any delimiter.
fn find_header(start: &str) -> Result<Header> {
    let mut missing_name = COLUMN_NAMES[0];
    for delimiter in DELIMITERS {
        for record in read_records(start.as_bytes(), delimiter) {
            let (line_number, record) = record?;
            let indexes = COLUMN_NAMES.map(|name| {
                Vec::from_iter(
                    (0..record.len()).filter(|&index| fold_label(&record[index]) == name),
                )
            });
            match indexes.each_ref().map(Vec::as_slice) {
                [&[reference_index], &[amount_index]] => {
                    return Ok(Header {
                        delimiter,
                        line_number,
                        column_count: record.len(),
                        reference_index,
                        amount_index,
                    });
                }
                [[_], _] => missing_name = COLUMN_NAMES[1],
                _ => {}
            }
        }
    }
    Err(PayrollFileError::MissingColumn { name: missing_name })
}

impl BalanceFormat {
    /// Reads the whole file, of which each call of `open_file` returns the start. `encoding` and
    /// `decimal_separator` replace what it shows.
    pub fn detect<R: BufRead>(
        open_file: impl Fn() -> io::Result<R>,
        encoding: Option<&'static Encoding>,
        decimal_separator: Option<DecimalSeparator>,
    ) -> Result<Self> {
        if let [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] = open_file()?.fill_buf()? {
            return Err(PayrollFileError::UnsupportedWorkbook);
        }
        let (encoding, mut start) = (TextEncoding::detect(open_file()?, encoding)?, Vec::new());
        (encoding.decode(open_file()?).take(MAX_HEADER_OFFSET)).read_to_end(&mut start)?;
        let mut format = Self {
            encoding,
            header: find_header(&String::from_utf8_lossy(&start))?,
            amounts: AmountParser::new(decimal_separator),
        };
        for record in format.read_body(open_file()?) {
            let (_, record) = record?;
            let text = record.get(format.header.amount_index).unwrap_or_default();
            format.amounts.observe_cell(&Cell::from_text(text));
        }
        Ok(format)
    }

    fn read_body<R: BufRead>(
        &self,
        file: R,
    ) -> impl Iterator<Item = Result<(u64, StringRecord)>> + use<R> {
        let header = self.header;
        read_records(self.encoding.decode(file), header.delimiter)
            .filter(move |record| !matches!(record, Ok((line_number, _)) if *line_number <= header.line_number))
    }

    /// Returns the members' rows of `file`. A totals row must have the sum of all rows above it, or of
    /// those since the last totals row.
    pub fn read_rows<R: BufRead>(
        &self,
        file: R,
    ) -> impl Iterator<Item = Result<BalanceRow>> + use<R> {
        let (mut format, mut sum, mut section_sum) = (self.clone(), 0u64, 0u64);
        let mut read_row = move |(line_number, record): (u64, StringRecord)| {
            let (reference, amount) =
                (format.parse_record(&record)).map_err(|cause| cause.at_line(line_number))?;
            let Some(reference) = reference else {
                if amount != sum && amount != section_sum {
                    let (stated, sum) = (Amount(amount), Amount(sum));
                    return Err(RowError::BalanceTotalMismatch { stated, sum }.at_line(line_number));
                }
                section_sum = 0;
                return Ok(None);
            };
            (sum, section_sum) = (
                sum.saturating_add(amount),
                section_sum.saturating_add(amount),
            );
            Ok(Some(BalanceRow {
                line_number,
                reference,
                amount: Amount(amount),
            }))
        };
        (self.read_body(file)).filter_map(move |record| record.and_then(&mut read_row).transpose())
    }

    /// Returns the reference, which a totals row lacks, and the amount.
    fn parse_record(&mut self, record: &StringRecord) -> Result<(Option<Memo>, u64), RowError> {
        let Header {
            delimiter,
            column_count,
            reference_index,
            amount_index,
            ..
        } = self.header;
        // An unclosed quote makes one cell of the following lines, whose members would get no code.
        let is_row = |line: &str| {
            let cells = Vec::from_iter(line.split(delimiter));
            cells.len() >= column_count
                && Number::from_cell(&Cell::from_text(cells[amount_index])).is_some()
        };
        if (record.iter()).any(|field| field.split('\n').skip(1).any(is_row)) {
            return Err(RowError::UnclosedQuote);
        }
        if record.len() != column_count {
            let cell_count = record.len();
            return Err(RowError::CellCountMismatch {
                cell_count,
                column_count,
            });
        }
        let amount = (self.amounts).parse_amount(&Cell::from_text(&record[amount_index]))?;
        let reference = record[reference_index].trim();
        let has_totals_label =
            || (record.iter()).any(|field| is_totals_label(&Cell::from_text(field)));
        if is_totals_word(&fold_label(reference)) || reference.is_empty() && has_totals_label() {
            return Ok((None, amount));
        }
        if self.encoding.is_guessed && !reference.is_ascii() {
            return Err(RowError::AmbiguousReference(
                reference.into(),
                self.encoding.encoding.name(),
            ));
        }
        Ok((
            Some(reference.parse().map_err(RowError::BadReference)?),
            amount,
        ))
    }
}
