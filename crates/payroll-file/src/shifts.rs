//! Finds the rows of a text file in which an unquoted or omitted delimiter may have moved the amount.

use crate::{
    columns::Columns,
    control::Doubt,
    error::RowError,
    headers::HeaderKind,
    number::{DecimalSeparator, Number},
    table::{Cell, Row, Table},
};

/// Joining a group of digits multiplies a number by about 1,000. The square root of that is the
/// ratio to the column's median from which the joined number is the nearer one.
const MIN_MEDIAN_RATIO: u64 = 32;

pub(crate) struct ShiftDetector<'a> {
    columns: &'a Columns<'a>,
    delimiter: char,
    separator: Option<DecimalSeparator>,
    /// Whether a wage omits its last cells, so that a row's length proves nothing.
    has_short_row: bool,
    /// Whether the amount and the next cell of every wage also read as one amount, so that no row
    /// shows that the next column holds numbers.
    is_every_amount_joinable: bool,
    /// Whether the wages that cannot be split have decimal places in their amounts, and none in the
    /// next column.
    has_decimals_only_in_amount: bool,
    /// For each column of the header, and at least up to the one after the amount.
    contents: Vec<ColumnContent>,
}

/// What the header and the wages show of a column.
struct ColumnContent {
    kind: HeaderKind,
    has_number: bool,
    has_text: bool,
    /// In minor units, of the numbers that are neither 0 nor a leading group below 100.
    median: Option<u64>,
}

impl ColumnContent {
    fn admits_cell(&self, cell: &Cell) -> bool {
        match self.kind {
            _ if !is_number(cell) => !is_text(cell) || !self.kind.is_numeric(),
            HeaderKind::Text => false,
            HeaderKind::Person => !self.has_text && is_integer(cell),
            HeaderKind::Detail => self.has_number && is_integer(cell),
            kind => self.has_number || kind.is_numeric(),
        }
    }
}

fn is_integer(cell: &Cell) -> bool {
    cell.text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_number(cell: &Cell) -> bool {
    Number::from_cell(cell).is_some()
}

/// Tells an amount from a phone number such as `+49 30`, and from a code such as `PAY-001` or `JAN 2027`.
fn may_be_amount(row: &Row, index: usize) -> bool {
    let cell = row.get_cell(index);
    let Some(number) = Number::from_cell(cell).filter(|_| !cell.text.contains(['+', '-'])) else {
        return false;
    };
    let is_code = cell
        .text
        .starts_with(|character: char| character.is_ascii_uppercase())
        && !cell.text.contains(['.', ',']);
    let mut earlier_numbers = row.cells[..index].iter().filter_map(Number::from_cell);
    !is_code || earlier_numbers.any(|other| other.currency == number.currency)
}

fn is_text(cell: &Cell) -> bool {
    cell.text.contains(char::is_alphabetic) && !is_number(cell)
}

/// Returns the number at `index` if the next cell can be its last 3 digits, as in `1,250.00`.
fn read_leading_group(row: &Row, index: usize) -> Option<u64> {
    let [start, end] = [index, index + 1].map(|index| &row.get_cell(index).text);
    let digit_count = end.bytes().take_while(u8::is_ascii_digit).count();
    let group = start.parse().ok()?;
    (digit_count == 3 && (1..1_000).contains(&group)).then_some(group)
}

fn compute_median(wages: &[&Row], index: usize) -> Option<u64> {
    let mut values: Vec<_> = (wages.iter())
        .filter(|row| {
            row.is_quoted || read_leading_group(row, index).is_none_or(|group| group >= 100)
        })
        .filter_map(|row| {
            Number::from_cell(row.get_cell(index))?
                .parse(Some(DecimalSeparator::Point))
                .ok()
        })
        .filter(|&value| value > 0)
        .collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

impl<'a> ShiftDetector<'a> {
    /// Returns `None` for a workbook. `separator` is the one that the user has named.
    pub fn new(
        table: &Table,
        columns: &'a Columns<'a>,
        separator: Option<DecimalSeparator>,
    ) -> Option<Self> {
        let delimiter = table.delimiter?;
        let wages: Vec<_> = (table.rows.iter().filter(|row| row.contains_address())).collect();
        let read_content = |index| ColumnContent {
            kind: columns.classify_column(index),
            has_number: wages.iter().any(|row| is_number(row.get_cell(index))),
            has_text: wages.iter().any(|row| is_text(row.get_cell(index))),
            median: compute_median(&wages, index),
        };
        let header_length = columns.header.map_or(0, |header| header.cells.len());
        let mut detector = Self {
            columns,
            delimiter,
            separator,
            has_short_row: wages.iter().any(|row| row.cells.len() < header_length),
            contents: (0..header_length.max(columns.amount_index + 2))
                .map(read_content)
                .collect(),
            is_every_amount_joinable: false,
            has_decimals_only_in_amount: false,
        };
        let next_index = columns.amount_index + 1;
        let whole_wages: Vec<_> = (wages.iter())
            .filter(|row| !detector.may_continue_cell(row, next_index))
            .collect();
        let has_decimals =
            |index| (whole_wages.iter()).any(|row| row.get_cell(index).text.contains('.'));
        // Cents are displayed as `,50` or `,5`, so `1250,0` and `1250,100` show a column of numbers.
        let shows_number = |row: &&Row| {
            let next = row.get_cell(next_index);
            next.text == "0"
                || is_integer(next)
                    && next.text.len() == 3
                    && row.get_cell(columns.amount_index).text.len() > 3
                    && is_integer(row.get_cell(columns.amount_index))
        };
        detector.is_every_amount_joinable =
            whole_wages.is_empty() && !wages.iter().any(shows_number);
        detector.has_decimals_only_in_amount =
            has_decimals(columns.amount_index) && !has_decimals(next_index);
        Some(detector)
    }

    /// A shift leaves a number, the true amount or its end, to the right of the amount column.
    pub fn check_row(&self, row: &Row) -> Result<(), RowError> {
        let next_index = self.columns.amount_index + 1;
        if let Some(header) = self.columns.header {
            let surplus_count = row.cells.len().saturating_sub(header.cells.len());
            let mut next_cells = row.cells.iter().skip(next_index).take(surplus_count);
            if row.get_filled_cells().len() > header.cells.len() || next_cells.any(is_number) {
                return Err(RowError::TooManyCells);
            }
            self.check_omitted_cells(row, header.cells.len().saturating_sub(row.cells.len()))?;
        }
        let next = row.get_cell(next_index);
        if !row.is_quoted && self.is_split_before_suffix(row) {
            return Err(RowError::SplitCell(self.join_cells(row, next_index)));
        }
        if row.is_quoted || !may_be_amount(row, next_index) {
            return Ok(());
        }
        // A split before an address would have moved it too.
        let address_index = self.columns.address_index;
        let is_address_in_place = address_index < next_index
            && self.columns.classify_column(address_index) == HeaderKind::Unknown;
        let first_index = if is_address_in_place {
            address_index + 1
        } else {
            0
        };
        let fits_next_column = self.fits_next_column(next);
        let may_be_split = |&index: &usize| {
            (!fits_next_column || self.fits_better_joined(row, index - 1))
                && self.may_continue_cell(row, index)
        };
        match (first_index + 1..=next_index).find(may_be_split) {
            Some(index) => Err(RowError::SplitCell(self.join_cells(row, index))),
            None => Ok(()),
        }
    }

    /// Finds a row that is valid as it stands, and also with an unquoted decimal comma and without its
    /// last cell, as `980,50` is under `Net pay,Hours`.
    pub fn check_cents(&self, row: &Row) -> Option<Doubt> {
        use HeaderKind::{Amount, Earning, Net, Unknown};
        if self.delimiter != ',' || row.is_quoted || self.separator == Some(DecimalSeparator::Point)
        {
            return None;
        }
        let amount_index = self.columns.amount_index;
        let may_be_split = |&index: &usize| {
            let (cents, kind) = (row.get_cell(index + 1), self.contents[index].kind);
            let mut moved_cells =
                (row.cells.iter().skip(index + 2)).zip(&self.contents[index + 1..]);
            let is_unchanged = index == amount_index && cents.text.bytes().all(|byte| byte == b'0');
            let follows_address =
                index > self.columns.address_index || amount_index < self.columns.address_index;
            (index == amount_index || matches!(kind, Net | Amount | Earning | Unknown))
                && follows_address
                && is_number(row.get_cell(amount_index + 1))
                && cents.text.bytes().take_while(u8::is_ascii_digit).count() <= 2
                && !is_unchanged
                && self.may_continue_cell(row, index + 1)
                && moved_cells
                    .all(|(cell, content)| content.admits_cell(cell) && !cell.contains_address())
        };
        let text = self.join_cells(row, (0..=amount_index).rfind(may_be_split)? + 1);
        let cause = format!("{text:?} is read as two cells, but may be one amount without quotes");
        Some(Doubt::new(row, cause))
    }

    /// A row that lacks `omitted_count` cells may lack its last ones, or some before the amount.
    fn check_omitted_cells(&self, row: &Row, omitted_count: usize) -> Result<(), RowError> {
        let &Columns {
            address_index,
            amount_index,
            ..
        } = self.columns;
        // An omission before the address would have moved it too.
        let max_shift = omitted_count.min(amount_index.saturating_sub(address_index + 1));
        for shift in 1..=max_shift {
            let amount = row.get_cell(amount_index - shift);
            let mut moved_cells =
                (row.cells.iter().skip(amount_index)).zip(&self.contents[amount_index + shift..]);
            if is_number(amount) && moved_cells.all(|(cell, content)| content.admits_cell(cell)) {
                return Err(RowError::OmittedCell(amount.text.clone()));
            }
        }
        Ok(())
    }

    /// Finds an amount such as `1,250.-`, whose second part is no number by itself.
    fn is_split_before_suffix(&self, row: &Row) -> bool {
        let [amount, next] = [0, 1].map(|offset| row.get_cell(self.columns.amount_index + offset));
        let suffix = next
            .text
            .trim_start_matches(|character: char| character.is_ascii_digit());
        // A phone number has further digits, and a note such as `123 Main St` has several words.
        let is_digit = |character: char| character.is_ascii_digit();
        let (max_digit_count, unit) = match suffix.strip_prefix('.') {
            Some(fraction) => (3, fraction.trim_start_matches(is_digit)),
            None if suffix.split_whitespace().count() > 1 => return false,
            None => (2, suffix),
        };
        self.delimiter == ','
            && is_integer(amount)
            && !is_number(next)
            && next.text.len() == suffix.len() + 3
            && (1..=max_digit_count).contains(&amount.text.len())
            && !unit.contains(is_digit)
    }

    /// Tells whether the number `cell` belongs in the column after the amount.
    fn fits_next_column(&self, cell: &Cell) -> bool {
        let content = &self.contents[self.columns.amount_index + 1];
        let fits_header = match content.kind {
            _ if self.has_decimals_only_in_amount && cell.text.contains('.') => false,
            HeaderKind::Text => false,
            HeaderKind::Person | HeaderKind::Detail => is_integer(cell),
            HeaderKind::Unknown if self.is_every_amount_joinable => false,
            _ => self.columns.header.is_some(),
        };
        fits_header && !content.has_text && !self.has_short_row
    }

    /// Tells whether the number at `index` is nearer to the other sums of its column with the digits of
    /// the next cell. A split row that omits its last cell has no other sign.
    fn fits_better_joined(&self, row: &Row, index: usize) -> bool {
        use HeaderKind::{Amount, Earning, Net, Unknown};
        let (content, is_amount) = (&self.contents[index], index == self.columns.amount_index);
        self.delimiter == ','
            && (is_amount || matches!(content.kind, Net | Amount | Earning | Unknown))
            && read_leading_group(row, index).is_some_and(|group| match content.median {
                Some(median) => group * 100 * MIN_MEDIAN_RATIO < median,
                None => is_amount,
            })
    }

    /// Tells whether the cell at `index` may be the end of the number or the text before it.
    fn may_continue_cell(&self, row: &Row, index: usize) -> bool {
        let (cell, content) = (row.get_cell(index), &self.contents[index]);
        if is_text(cell) {
            let expects_number = content.has_number || content.kind.is_numeric();
            return expects_number && is_text(row.get_cell(index - 1));
        }
        let joined = Cell::from_text(&self.join_cells(row, index));
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        !row.get_cell(index - 1).text.is_empty()
            && Number::from_cell(&joined).is_some_and(|number| {
                (separators.iter())
                    .any(|&other| number.parse(self.separator.or(Some(other))).is_ok())
            })
    }

    fn join_cells(&self, row: &Row, index: usize) -> String {
        let [start, end] = [index - 1, index].map(|index| &row.get_cell(index).text);
        format!("{start}{}{end}", self.delimiter)
    }
}
