//! Finds the rows whose section title may say that they are no wages.

use std::collections::HashSet;

use crate::{
    error::RowError,
    headers::{HeaderKind, classify_header},
    qualifiers::is_deduction_label,
    table::{Cell, Row},
};

#[derive(Default)]
pub(crate) struct Sections<'a> {
    /// The rows before the first section, which each page of a report may repeat.
    leading_rows: HashSet<&'a [Cell]>,
    /// The line of the newest title, unless it names an earning such as a bonus.
    title_line_number: Option<u64>,
    /// Whether that title names deductions. Only the title of an earning ends them.
    is_deduction: bool,
}

impl<'a> Sections<'a> {
    pub fn add_leading_row(&mut self, row: &'a Row) {
        self.leading_rows.insert(row.get_filled_cells());
    }

    /// Starts a section if `row`, which has no address and no amount, is a title.
    pub fn read_title(&mut self, row: &Row) {
        let cells = row.get_filled_cells();
        let mut texts = (cells.iter().map(|cell| &cell.text)).filter(|text| !text.is_empty());
        let Some(text) = texts.next().filter(|_| !self.leading_rows.contains(cells)) else {
            return;
        };
        let is_only_cell = texts.next().is_none();
        if text.split_whitespace().any(is_deduction_label) {
            (self.title_line_number, self.is_deduction) = (Some(row.line_number), true);
        } else if is_only_cell && classify_header(text) == HeaderKind::Earning {
            (self.title_line_number, self.is_deduction) = (None, false);
        } else if is_only_cell && !self.is_deduction {
            self.title_line_number = Some(row.line_number);
        }
    }

    /// A section of other workers is a department. One that lists a worker again can hold anything.
    /// `first_line_number` is the first line with the address of the wage.
    pub fn check_wage(&self, first_line_number: u64) -> Result<(), RowError> {
        match self.title_line_number {
            Some(line_number) if self.is_deduction || first_line_number < line_number => {
                Err(RowError::AmbiguousSection(line_number))
            }
            _ => Ok(()),
        }
    }
}
