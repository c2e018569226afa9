//! Finds signs that a file is truncated, or that it is a bank's batch with other conventions.

use crate::{
    columns::Columns,
    control::Doubt,
    number::{DecimalSeparator, Number},
    table::{Cell, CellKind, Row, Table},
    words::{WordList, list_words},
};

pub(crate) const PAGE_WORDS: WordList =
    WordList::new("page of seite von página de sur 第 页 共 頁");
const PAGE_LABELS: WordList = WordList::new("page seite página 第");

/// Returns the number of a page and the page count, as in "Page 1 of 2" and "第1页，共2页".
fn parse_page_number(cell: &Cell) -> Option<(u32, u32)> {
    let first_word = list_words(&cell.text).into_iter().next()?;
    let runs = cell
        .text
        .split(|character: char| !character.is_ascii_digit());
    let numbers: Vec<_> = runs.filter_map(|run| run.parse().ok()).collect();
    let &[page_number, page_count] = numbers.as_slice() else {
        return None;
    };
    (PAGE_LABELS.remove_from(&first_word) != first_word).then_some((page_number, page_count))
}

/// The last page number among `skipped_rows` must be that of the last page.
pub(crate) fn check_page_count(skipped_rows: &[&Row]) -> Option<Doubt> {
    let (row, (page_number, page_count)) = (skipped_rows.iter().rev())
        .find_map(|row| Some((row, row.cells.iter().find_map(parse_page_number)?)))?;
    (page_number < page_count).then(|| {
        let cause = format!("the file ends with page {page_number} of {page_count}");
        Doubt::new(row, cause)
    })
}

fn count_decimals(cell: &Cell) -> usize {
    let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
    let counts = Number::from_cell(cell)
        .map(|number| separators.map(|separator| number.count_decimals(separator)));
    // A group separator is followed by 3 digits.
    (counts.into_iter().flatten().filter(|&count| count < 3))
        .max()
        .unwrap_or(0)
}

/// A text file that ends inside an amount has a last row that is shorter than all other wages.
pub(crate) fn check_last_amount(table: &Table, columns: &Columns, wages: &[&Row]) -> Option<Doubt> {
    let (last_row, other_rows) = wages.split_last()?;
    let index = columns.amount_index;
    let ends_in_amount = table.lacks_final_line_break
        && table.rows.last()?.line_number == last_row.line_number
        && last_row.cells.len() == index + 1;
    let lacks_cells = || other_rows.iter().all(|row| row.cells.len() > index + 1);
    let lacks_decimals = || {
        let has_cents = |row: &&Row| count_decimals(row.get_cell(index)) == 2;
        other_rows.len() > 1 && !has_cents(last_row) && other_rows.iter().all(has_cents)
    };
    (ends_in_amount && !other_rows.is_empty() && (lacks_cells() || lacks_decimals())).then(|| {
        let text = &last_row.get_cell(index).text;
        Doubt::new(
            last_row,
            format!("the file may be truncated after {text:?}"),
        )
    })
}

/// Fixed-width formats pad an amount with zeros, and omit its decimal separator.
pub(crate) fn check_padding(columns: &Columns, wages: &[&Row]) -> Option<Doubt> {
    wages.iter().find_map(|row| {
        let Cell { text, kind } = row.get_cell(columns.amount_index);
        let is_padded = *kind == CellKind::Text
            && text.starts_with('0')
            && text.bytes().all(|byte| byte.is_ascii_digit());
        is_padded.then(|| {
            let cause = format!("the amount {text:?} has leading zeros, so it may be in cents");
            Doubt::new(row, cause)
        })
    })
}

/// A batch may begin or end with the debit of the employer's account. Wages of 10, 20 and 30 are
/// ordinary, so the sum of only two rows must have cents.
pub(crate) fn check_balancing_row(
    wages: &[&Row],
    edge_amounts: [u64; 2],
    total: u64,
) -> Option<Doubt> {
    let edge_rows = [wages[0], wages[wages.len() - 1]];
    let (row, _) = edge_rows
        .into_iter()
        .zip(edge_amounts)
        .find(|&(_, amount)| {
            amount == total - amount && wages.len() > if amount % 100 == 0 { 3 } else { 2 }
        })?;
    Some(Doubt::new(row, "the amount is the sum of all other rows"))
}
