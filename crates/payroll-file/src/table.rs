//! The cells of a file, whatever its format.

use unicode_normalization::UnicodeNormalization;

use crate::{MAX_COLUMN_COUNT, MAX_ROW_COUNT, error::PayrollFileError};

/// An address is a run of over 140 letters and digits. A name, an IBAN or a SHA-256 is shorter.
const MIN_ADDRESS_RUN_LENGTH: usize = 65;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Cell {
    /// Trimmed.
    pub text: String,
    /// A workbook's numeric cell, whose text has a decimal point in every locale.
    pub is_number: bool,
}

pub(crate) struct Row {
    pub line_number: u64,
    pub cells: Vec<Cell>,
    pub is_hidden: bool,
}

/// The rows that are not blank.
#[derive(Default)]
pub(crate) struct Table {
    pub rows: Vec<Row>,
}

impl Cell {
    pub fn from_text(text: &str) -> Self {
        let is_padding = |character: char| {
            character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}' | '\u{1a}')
        };
        Self {
            text: text.trim_matches(is_padding).into(),
            is_number: false,
        }
    }

    /// Tells whether the cell holds something that is meant as an address, even a mistyped one.
    pub fn contains_address(&self) -> bool {
        let is_mixed = |run: &str| {
            run.bytes().any(|byte| byte.is_ascii_digit())
                && run.bytes().any(|byte| byte.is_ascii_alphabetic())
        };
        let mut runs = self
            .text
            .split(|character: char| !character.is_ascii_alphanumeric());
        runs.any(|run| run.len() >= MIN_ADDRESS_RUN_LENGTH && is_mixed(run))
    }
}

/// Folds letter case, full-width forms, spaces and punctuation, for comparing headers and labels.
pub(crate) fn fold_label(text: &str) -> String {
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
            is_number: false,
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
        if self.rows.len() == MAX_ROW_COUNT || row.cells.len() > MAX_COLUMN_COUNT {
            return Err(PayrollFileError::TooManyCells);
        }
        self.rows.push(row);
        Ok(())
    }
}
