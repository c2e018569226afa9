//! Finds the rows that repeat another, or that pay two persons to one address.

use std::collections::{HashMap, HashSet};

use crate::{
    columns::Columns,
    error::RowError,
    headers::{
        HeaderKind, is_harmless_header, is_note_header, is_row_number_header, is_selector_header,
        is_workplace_header,
    },
    number::Number,
    table::{CellKind, Row, fold_label},
    words::PAYSLIP_WORDS,
};

/// Returns the columns with an unknown header whose cells differ between those `wages` that the
/// employee columns do not tell apart. They hold text or whole numbers, as names and numbers do.
pub(crate) fn list_unread_indexes(columns: &Columns, wages: &[&Row]) -> Vec<usize> {
    let employee_indexes = || columns.number_index.iter().chain(&columns.name_indexes);
    let mut groups = HashMap::<Vec<_>, Vec<&Row>>::new();
    for &row in wages {
        let texts = employee_indexes().map(|&index| fold_label(&row.get_cell(index).text));
        groups.entry(texts.collect()).or_default().push(row);
    }
    let count_texts = |rows: &[&Row], index: usize| {
        HashSet::<_>::from_iter(rows.iter().map(|row| &row.get_cell(index).text)).len()
    };
    groups.retain(|key, rows| key.is_empty() || count_texts(rows, columns.address_index) > 1);
    let may_identify = |&index: &usize| {
        let label = columns.get_label(index);
        let is_identifier = |row: &&Row| {
            let cell = row.get_cell(index);
            matches!(
                cell.kind,
                CellKind::Text | CellKind::Number | CellKind::PaddedNumber
            ) && (Number::from_cell(cell).is_none() || !cell.text.contains(['.', ',']))
                && !cell.text.is_empty()
        };
        (columns.classify_column(index) == HeaderKind::Unknown || fold_label(label) == "id")
            && !(is_note_header(label) || is_selector_header(label) || is_workplace_header(label))
            && !PAYSLIP_WORDS.matches_part(label)
            && employee_indexes().all(|&other_index| other_index != index)
            && groups.values().any(|rows| {
                2 * rows.iter().filter(|row| is_identifier(row)).count() > rows.len()
                    && 2 * count_texts(rows, index) > count_texts(rows, columns.address_index)
            })
    };
    columns.list_other_indexes().filter(may_identify).collect()
}

/// The wages of each address.
pub(crate) struct AddressRows<'a> {
    columns: &'a Columns<'a>,
    allows_shared_address: bool,
    /// The columns with a name or an employee number.
    person_indexes: Vec<usize>,
    /// The columns whose headers say nothing, so that any of them may hold the name.
    unknown_indexes: Vec<usize>,
    row_number_index: Option<usize>,
    /// By address, amount and the text of the other cells.
    first_line_numbers: HashMap<(String, u64, Vec<String>), u64>,
    rows: HashMap<String, Vec<&'a Row>>,
}

impl<'a> AddressRows<'a> {
    pub fn new(columns: &'a Columns<'a>, allows_shared_address: bool) -> Self {
        let list_indexes = |kind| {
            (columns.list_other_indexes())
                .filter(move |&index| columns.classify_column(index) == kind)
        };
        let is_unknown = |&index: &usize| {
            let label = columns.get_label(index);
            !is_harmless_header(label) && !is_selector_header(label)
        };
        Self {
            columns,
            allows_shared_address,
            person_indexes: list_indexes(HeaderKind::Person).collect(),
            unknown_indexes: list_indexes(HeaderKind::Unknown)
                .filter(is_unknown)
                .collect(),
            row_number_index: (columns.list_other_indexes())
                .find(|&index| is_row_number_header(columns.get_label(index))),
            first_line_numbers: HashMap::new(),
            rows: HashMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Returns the rows of each address that has several, in no order.
    pub fn list_shared(&self) -> impl Iterator<Item = &[&'a Row]> {
        self.rows
            .values()
            .map(Vec::as_slice)
            .filter(|rows| rows.len() > 1)
    }

    pub fn has_name(&self, row: &Row) -> bool {
        (self.person_indexes.iter())
            .any(|&index| fold_label(&row.get_cell(index).text).starts_with(char::is_alphabetic))
    }

    /// Rows name different persons if a name or an employee number differs. Without one, they do if
    /// the text of any unrecognized column differs.
    fn is_other_person(&self, rows: [&Row; 2]) -> bool {
        let compare_columns = |indexes: &[usize], compares_numbers: bool| {
            (indexes
                .iter()
                .map(|&index| rows.map(|row| row.get_cell(index))))
            .filter(|[cell, _]| compares_numbers || Number::from_cell(cell).is_none())
            .filter(|cells| cells.iter().all(|cell| !cell.text.is_empty()))
            .map(|[cell, other_cell]| fold_label(&cell.text) != fold_label(&other_cell.text))
            .max()
        };
        compare_columns(&self.person_indexes, true)
            .or_else(|| compare_columns(&self.unknown_indexes, false))
            == Some(true)
    }

    pub fn add_wage(&mut self, row: &'a Row, amount: u64) -> Result<(), RowError> {
        let address = row.get_cell(self.columns.address_index);
        let ignored_indexes = [
            Some(self.columns.address_index),
            Some(self.columns.amount_index),
            self.row_number_index,
        ];
        let other_texts = (row.get_filled_cells().iter().enumerate())
            .filter(|&(index, _)| !ignored_indexes.contains(&Some(index)))
            .map(|(_, cell)| cell.fold_case());
        let key = (address.text.to_lowercase(), amount, other_texts.collect());
        if let Some(first_line_number) = self.first_line_numbers.insert(key, row.line_number) {
            return Err(RowError::Repeated(first_line_number));
        }
        let run = address
            .find_address()
            .expect("the row is a wage")
            .to_lowercase();
        let rows = self.rows.entry(run).or_default();
        rows.push(row);
        let first_row = rows[0];
        if !self.allows_shared_address
            && first_row.line_number != row.line_number
            && self.is_other_person([row, first_row])
        {
            return Err(RowError::SharedAddress(first_row.line_number));
        }
        Ok(())
    }
}
