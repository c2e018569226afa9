//! Finds the rows whose section title may say that they are no wages.

use std::collections::HashSet;

use crate::{
    error::RowError,
    headers::{HeaderKind, classify_header},
    qualifiers::is_deduction_label,
    table::{Cell, Row, fold_label},
};

/// Folded titles of pay that is due, besides the headers of earnings.
const EARNING_TITLES: [&str; 4] = ["earnings", "bonuses", "overtime", "allowances"];
const PAGE_LABELS: [&str; 3] = ["page", "seite", "página"];

/// Returns the index and the text of the first cell that is not empty.
pub(crate) fn get_title(row: &Row) -> (usize, &str) {
    let mut texts = row.cells.iter().map(|cell| cell.text.as_str()).enumerate();
    texts.find(|(_, text)| !text.is_empty()).unwrap_or_default()
}

fn list_words(text: &str) -> Vec<String> {
    let words = text.split(|character: char| !character.is_alphabetic());
    words
        .filter(|word| !word.is_empty())
        .map(fold_label)
        .collect()
}

/// "After-tax deductions" names them, but "All amounts are after deductions" is a note.
fn names_deductions(text: &str) -> bool {
    let words = list_words(text);
    let Some(index) = words.iter().position(|word| is_deduction_label(word)) else {
        return false;
    };
    match &words[..index] {
        [.., first, second] if [first, second] == ["after", "tax"] => true,
        [.., first, second] if [first, second] == ["net", "of"] => false,
        preceding_words => preceding_words.iter().all(|word| word != "after"),
    }
}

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

    /// Starts a section with the first cell of `row`, which is a header or has no amount.
    pub fn read_title(&mut self, row: &Row, header: Option<&Row>) {
        let cells = row.get_filled_cells();
        let (index, text) = get_title(row);
        let words = list_words(text);
        if self.leading_rows.contains(cells)
            || header
                .is_some_and(|header| fold_label(&header.get_cell(index).text) == fold_label(text))
            || !text.contains(char::is_alphanumeric)
            || matches!(&words[..], [word] if PAGE_LABELS.contains(&word.as_str()))
        {
            return;
        }
        self.read_deduction_title(row);
        if classify_header(text) == HeaderKind::Earning
            || EARNING_TITLES.contains(&fold_label(text).as_str())
        {
            (self.title_line_number, self.is_deduction) = (None, false);
        } else if !self.is_deduction {
            self.title_line_number = Some(row.line_number);
        }
    }

    /// Starts a section only if the first cell of `row`, which is no wage, names deductions.
    pub fn read_deduction_title(&mut self, row: &Row) {
        if names_deductions(get_title(row).1) {
            (self.title_line_number, self.is_deduction) = (Some(row.line_number), true);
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
