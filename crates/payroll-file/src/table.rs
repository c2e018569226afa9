//! The cells of a file, whatever its format.

use std::collections::BTreeSet;

use encoding_rs::Encoding;
use unicode_normalization::UnicodeNormalization;

use crate::{MAX_COLUMN_COUNT, MAX_ROW_COUNT, annotations::Annotation, error::PayrollFileError};

/// An address is a run of over 140 letters and digits. A name, an IBAN or a SHA-256 is shorter.
const MIN_ADDRESS_RUN_LENGTH: usize = 65;
/// The room for titles, headers and totals in a file with the most wages.
const MAX_OTHER_ROW_COUNT: usize = 1_000;
/// The most characters that are shown of a row that is not paid.
const MAX_SUMMARY_LENGTH: usize = 200;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Cell {
    /// Trimmed.
    pub text: String,
    pub kind: CellKind,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum CellKind {
    #[default]
    Text,
    /// A workbook's numeric cell, whose text has a decimal point in every locale.
    Number,
    /// A number that is displayed with fewer decimal places than it has.
    RoundedNumber,
    /// A number that is displayed with further zeros or text before or after it.
    PaddedNumber,
    /// A number that is displayed as a date, a time or a percentage.
    NonMonetaryNumber,
    /// A number that may be money, but is displayed as another number or not at all.
    FormattedNumber,
    /// The result of a failed formula, such as `#N/A`.
    Error,
    /// A formula that was saved without its result.
    UncomputedFormula,
}

pub(crate) struct Row {
    pub line_number: u64,
    pub cells: Vec<Cell>,
    pub is_hidden: bool,
    /// Whether a text file quotes each cell that is not empty, so that none can be split.
    pub is_quoted: bool,
    /// The columns whose formulas a spreadsheet would calculate again before it displays them.
    pub outdated_columns: Vec<usize>,
    /// The columns of a workbook whose text is struck through, wholly or in part.
    pub struck_columns: Vec<usize>,
}

/// The rows that are not blank.
#[derive(Default)]
pub(crate) struct Table {
    pub rows: Vec<Row>,
    pub hidden_columns: BTreeSet<usize>,
    /// Of a workbook.
    pub sheet_name: Option<String>,
    /// Of a workbook.
    pub annotations: Vec<Annotation>,
    /// Of a text file.
    pub encoding: Option<&'static Encoding>,
    /// Of a text file.
    pub delimiter: Option<char>,
    /// Of a text file.
    pub lacks_final_line_break: bool,
    /// Whether the bytes are also valid text in other encodings.
    pub is_encoding_guessed: bool,
}

impl Cell {
    pub fn from_text(text: &str) -> Self {
        let is_padding = |character: char| {
            character.is_whitespace()
                || matches!(character, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202c}' | '\u{2066}'..='\u{2069}' | '\u{feff}' | '\u{1a}')
        };
        let text = text.trim_matches(is_padding);
        // Spreadsheets translate the names of errors, but keep their form.
        let is_error = text.starts_with("Err:")
            || text.starts_with('#')
                && !text.contains(char::is_lowercase)
                && (text.ends_with(['!', '?']) || matches!(text, "#N/A" | "#N/D" | "#NV"));
        Self {
            text: text.into(),
            kind: if is_error {
                CellKind::Error
            } else {
                CellKind::Text
            },
        }
    }

    /// Returns the text without letter case and spaces.
    pub fn fold_case(&self) -> String {
        self.text.to_lowercase().replace(char::is_whitespace, "")
    }

    /// Tells whether the cell holds something that is meant as an address, even a mistyped one.
    pub fn contains_address(&self) -> bool {
        self.find_address().is_some()
    }

    /// Returns the address without the rest of a payment request, or its first line if it is wrapped.
    pub fn find_address(&self) -> Option<&str> {
        let is_mixed = |run: &str| {
            run.bytes().any(|byte| byte.is_ascii_digit())
                && run.bytes().any(|byte| byte.is_ascii_alphabetic())
        };
        let mut runs = self
            .text
            .split(|character: char| !character.is_ascii_alphanumeric());
        runs.find(|run| run.len() >= MIN_ADDRESS_RUN_LENGTH && is_mixed(run))
    }
}

/// Folds letter case, full-width forms, spaces and punctuation, for comparing headers and labels.
pub(crate) fn fold_label(text: &str) -> String {
    if text.is_ascii() {
        let mut label = text.to_ascii_lowercase();
        label.retain(|character| character.is_ascii_alphanumeric());
        return label;
    }
    text.nfkc()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
        .collect()
}

impl Row {
    /// Returns an empty cell beyond the end of the row.
    pub fn get_cell(&self, column_index: usize) -> &Cell {
        static EMPTY: Cell = Cell {
            text: String::new(),
            kind: CellKind::Text,
        };
        self.cells.get(column_index).unwrap_or(&EMPTY)
    }

    /// Returns the cells up to the last one that is not empty.
    pub fn get_filled_cells(&self) -> &[Cell] {
        let cell_count = self
            .cells
            .iter()
            .rposition(|cell| !cell.text.is_empty())
            .map_or(0, |index| index + 1);
        &self.cells[..cell_count]
    }

    /// Returns the start of the row's text.
    pub fn summarize(&self) -> String {
        let texts = self.cells.iter().map(|cell| cell.text.as_str());
        let texts: Vec<_> = texts.filter(|text| !text.is_empty()).collect();
        texts.join(", ").chars().take(MAX_SUMMARY_LENGTH).collect()
    }

    pub fn contains_address(&self) -> bool {
        self.cells.iter().any(Cell::contains_address)
    }
}

impl Table {
    /// Adds `row` unless it is blank.
    pub fn push_row(&mut self, row: Row) -> Result<(), PayrollFileError> {
        if row.get_filled_cells().is_empty() {
            return Ok(());
        }
        if self.rows.len() == MAX_ROW_COUNT + MAX_OTHER_ROW_COUNT
            || row.cells.len() > MAX_COLUMN_COUNT
        {
            return Err(PayrollFileError::TooManyCells);
        }
        self.rows.push(row);
        Ok(())
    }
}
