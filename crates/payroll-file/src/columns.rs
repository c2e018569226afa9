//! Finds the header row and the columns to pay from.

use crate::{
    ReadOptions,
    error::PayrollFileError,
    headers::{HeaderKind, classify_header, classify_header_loosely, is_name_header},
    number::{Number, may_hold_money},
    table::{Cell, CellKind, Row, Table, fold_label},
};

pub(crate) struct Columns<'a> {
    pub header: Option<&'a Row>,
    pub address_index: usize,
    pub amount_index: usize,
    pub memo_index: Option<usize>,
    /// The columns with the parts of the employee's name.
    pub name_indexes: Vec<usize>,
    pub number_index: Option<usize>,
    /// The columns that can hold money, in ascending order. `None` if the user has named the amount column.
    pub amount_candidates: Option<Vec<usize>>,
    /// For each column, whether a wage has a number in it.
    has_numbers: Vec<bool>,
}

impl Columns<'_> {
    /// Returns the letter and header of a column, such as `C ("Net pay")`.
    pub fn describe_column(&self, column_index: usize) -> String {
        let letters = format_column_letters(column_index);
        match self.get_label(column_index) {
            "" => letters,
            text => format!("{letters} ({text:?})"),
        }
    }

    /// Returns the header of a column, or the empty text.
    pub fn get_label(&self, column_index: usize) -> &str {
        self.header
            .map_or("", |header| &header.get_cell(column_index).text)
    }

    /// Returns every column but those of the address, the amount and the memo.
    pub fn list_other_indexes(&self) -> impl Iterator<Item = usize> {
        let used_indexes = [
            Some(self.address_index),
            Some(self.amount_index),
            self.memo_index,
        ];
        (0..self.has_numbers.len()).filter(move |&index| !used_indexes.contains(&Some(index)))
    }

    /// Tells whether a column holds numbers that are not paid, such as a tax or hours.
    pub fn holds_other_numbers(&self, column_index: usize) -> bool {
        column_index != self.amount_index
            && self.has_numbers.get(column_index) == Some(&true)
            && !matches!(
                self.classify_column(column_index),
                HeaderKind::Person | HeaderKind::Detail
            )
    }

    pub fn classify_column(&self, column_index: usize) -> HeaderKind {
        classify_header(self.get_label(column_index))
    }

    /// Selects the column whose header says that it is the amount, if no other column could be.
    ///
    /// Net pay may have other sums on its left, such as a salary and a tax. Any other header must
    /// be that of the only column that can hold money.
    fn select_amount(
        &mut self,
        column_count: usize,
        rows: &[&Row],
    ) -> Result<usize, PayrollFileError> {
        use HeaderKind::{Amount, Detail, Earning, Net, Person, Quantity, Text, Unknown};
        let (indexes, kinds): (Vec<_>, Vec<_>) = (0..column_count)
            .filter(|&index| index != self.address_index && Some(index) != self.memo_index)
            .map(|index| (index, self.classify_column(index)))
            .filter(|&(index, kind)| match kind {
                Net | Amount | Earning => true,
                Person | Detail | Quantity | Text => false,
                Unknown => rows.iter().any(|row| may_hold_money(row.get_cell(index))),
            })
            .unzip();
        let has_other_net = |other_count: usize| {
            let mut labels = (indexes[..other_count].iter())
                .filter_map(|&index| Some(self.header?.get_cell(index)));
            labels.any(|label| classify_header_loosely(&label.text) == Net)
        };
        let amount_index = match kinds.as_slice() {
            [] => return Err(PayrollFileError::NoAmount),
            [Amount | Earning] => indexes[0],
            [others @ .., Net]
                if others.iter().all(|kind| matches!(kind, Earning | Unknown))
                    && !has_other_net(others.len()) =>
            {
                indexes[others.len()]
            }
            _ => return Err(self.describe_ambiguity("amount", &indexes)),
        };
        self.amount_candidates = Some(indexes);
        Ok(amount_index)
    }

    /// Returns the columns of employee numbers, and those of names. A header such as "Employee" can
    /// label either, so the cells of `rows` decide.
    fn list_employee_indexes(&self, rows: &[&Row]) -> (Vec<usize>, Vec<usize>) {
        let is_number =
            |text: &str| text.contains(char::is_numeric) && !text.contains(char::is_whitespace);
        (0..self.has_numbers.len())
            .filter(|&index| ![self.address_index, self.amount_index].contains(&index))
            .filter(|&index| self.classify_column(index) == HeaderKind::Person)
            .partition(|&index| {
                let texts = rows.iter().map(|row| row.get_cell(index).text.as_str());
                !is_name_header(self.get_label(index))
                    && 2 * texts.filter(|text| is_number(text)).count() > rows.len()
            })
    }

    fn select_only(
        &self,
        role: &'static str,
        candidates: &[usize],
    ) -> Result<usize, PayrollFileError> {
        match candidates {
            [column_index] => Ok(*column_index),
            _ => Err(self.describe_ambiguity(role, candidates)),
        }
    }

    fn describe_ambiguity(&self, role: &'static str, candidates: &[usize]) -> PayrollFileError {
        let candidates = candidates.iter().map(|index| self.describe_column(*index));
        PayrollFileError::AmbiguousColumn {
            role,
            candidates: candidates.collect(),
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
    let column_indexes = 0..table
        .rows
        .iter()
        .map(|row| row.cells.len())
        .max()
        .unwrap_or(0);
    let first_address_index = (first_row.cells.iter().position(Cell::contains_address))
        .expect("the row contains an address");
    // A row whose only address is in another column is refused as misplaced.
    let address_candidates: Vec<_> = column_indexes
        .clone()
        .filter(|&index| {
            address_rows.iter().any(|row| {
                [index, first_address_index]
                    .iter()
                    .all(|&index| row.get_cell(index).contains_address())
            })
        })
        .collect();
    let is_header = |row: &&Row| {
        let label = row.get_cell(first_address_index);
        !label.text.is_empty()
            && label.kind == CellKind::Text
            && row
                .cells
                .iter()
                .filter(|cell| !cell.text.is_empty() && Number::from_cell(cell).is_none())
                .count()
                >= 2
    };
    // A first worker whose address is missing must not pass for the header.
    let has_known_label = |row: &&Row| {
        row.cells
            .iter()
            .any(|cell| classify_header(&cell.text) != HeaderKind::Unknown)
    };
    let mut headers = leading_rows.iter().filter(is_header);
    let mut columns = Columns {
        header: headers
            .clone()
            .rfind(has_known_label)
            .or_else(|| headers.next_back()),
        address_index: 0,
        amount_index: 0,
        memo_index: None,
        name_indexes: Vec::new(),
        number_index: None,
        amount_candidates: None,
        has_numbers: (column_indexes.clone())
            .map(|index| {
                (address_rows.iter()).any(|row| Number::from_cell(row.get_cell(index)).is_some())
            })
            .collect(),
    };
    let find_named = |columns: &Columns, role, name: &String| {
        let label = fold_label(name);
        let letter_index = parse_column_letters(name);
        let has_label = |index| {
            (leading_rows.iter())
                .any(|row| !label.is_empty() && fold_label(&row.get_cell(index).text) == label)
        };
        let matches: Vec<_> = (column_indexes.clone())
            .filter(|&index| letter_index == Some(index) || has_label(index))
            .collect();
        if matches.is_empty() {
            let name = name.clone();
            return Err(PayrollFileError::UnknownColumn { role, name });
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
    // In a text file, a row with a cell beyond the header is refused for that reason.
    let text_header = columns.header.filter(|_| table.encoding.is_some());
    let column_count = text_header.map_or(column_indexes.end, |header| header.cells.len());
    columns.amount_index = match &options.amount_column {
        Some(name) => find_named(&columns, "amount", name)?,
        None => columns.select_amount(column_count, &address_rows)?,
    };
    let (mut number_indexes, mut name_indexes) = columns.list_employee_indexes(&address_rows);
    if let Some(name) = &options.name_column {
        name_indexes = vec![find_named(&columns, "name", name)?];
        number_indexes.retain(|index| !name_indexes.contains(index));
    }
    if let Some(name) = &options.number_column {
        number_indexes = vec![find_named(&columns, "number", name)?];
        name_indexes.retain(|index| !number_indexes.contains(index));
    }
    (columns.name_indexes, columns.number_index) = (name_indexes, number_indexes.first().copied());
    for (role, name, index) in [
        ("address", &options.address_column, columns.address_index),
        ("amount", &options.amount_column, columns.amount_index),
    ] {
        if name.is_none() && table.hidden_columns.contains(&index) {
            let column = columns.describe_column(index);
            return Err(PayrollFileError::HiddenColumn { role, column });
        }
    }
    Ok(columns)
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

pub(crate) fn format_column_letters(column_index: usize) -> String {
    let prefix = (column_index / 26)
        .checked_sub(1)
        .map(format_column_letters)
        .unwrap_or_default();
    format!("{prefix}{}", char::from(b'A' + (column_index % 26) as u8))
}
