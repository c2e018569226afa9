//! Finds a label in the rows around the header that may change the meaning of a column's header.

use crate::{
    headers::{HeaderKind, classify_header, has_quantity_symbol},
    number::Number,
    table::{Row, fold_label},
    words::{DEDUCTION_WORDS, HARMLESS_LABELS, has_date, states_plain_unit},
};

/// Returns a further label of the column `amount_index` and its row, such as "Year to date" above "Net".
/// `money_indexes` are the columns that can hold money, in ascending order.
pub(crate) fn find_qualifier<'a>(
    leading_rows: &'a [Row],
    header: &Row,
    amount_index: usize,
    money_indexes: &[usize],
) -> Option<(&'a Row, &'a str)> {
    let header_index = leading_rows.partition_point(|row| row.line_number < header.line_number);
    // A label above selects among several sums. A merged one is stored in its first column.
    let labels_above = (leading_rows[..=header_index].windows(2).rev())
        .take_while(|rows| money_indexes.len() > 1 && are_adjacent(rows) && !is_title(&rows[0]))
        .filter_map(|rows| {
            let cells = rows[0].cells.iter().enumerate().take(amount_index + 1);
            let (index, cell) = cells.rev().find(|(_, cell)| !cell.text.is_empty())?;
            // Net pay follows a group of deductions, and is never a part of it.
            let ends_earlier = index < amount_index && DEDUCTION_WORDS.contains(&cell.text);
            (index >= money_indexes[0] && !ends_earlier && !states_date(&cell.text))
                .then_some((&rows[0], cell))
        });
    let labels_below = (leading_rows[header_index..].windows(2))
        .take_while(|rows| are_adjacent(rows) && !names_person(header, &rows[1]))
        .map(|rows| (&rows[1], rows[1].get_cell(amount_index)))
        .filter(|(_, cell)| Number::from_cell(cell).is_none());
    let header_text = &header.get_cell(amount_index).text;
    (labels_above.chain(labels_below))
        .map(|(row, cell)| (row, cell.text.as_str()))
        .find(|(_, label)| changes_meaning(header_text, label))
}

/// Finds "Date: 2027-01-31" and "2027年1月", but not a year by itself, which may label an annual sum.
fn states_date(text: &str) -> bool {
    let date = match text.split_once([':', '：']) {
        Some((label, date)) if HARMLESS_LABELS.matches_part(label) => date,
        _ => text,
    };
    let runs = date.split(|character: char| !character.is_ascii_digit());
    has_date(date)
        && matches!(runs.filter(|run| !run.is_empty()).count(), 2 | 3)
        && date
            .chars()
            .all(|character| character.is_ascii_digit() || " ./-年月日份".contains(character))
}

/// In a text file, a row with a line break in a cell takes several lines.
fn are_adjacent(rows: &[Row]) -> bool {
    let cells = rows[0].cells.iter();
    let break_count: usize = cells.map(|cell| cell.text.matches('\n').count()).sum();
    rows[1].line_number <= rows[0].line_number + 1 + break_count as u64
}

/// Accepts a key with its value too, such as "Period:" and "January".
fn is_title(row: &Row) -> bool {
    row.get_filled_cells().len() <= 2 && !row.get_cell(0).text.is_empty()
}

fn names_person(header: &Row, row: &Row) -> bool {
    header.cells.iter().zip(&row.cells).any(|(label, cell)| {
        classify_header(&label.text) == HeaderKind::Person
            && cell.text.starts_with(char::is_alphanumeric)
    })
}

/// A currency, a column's number or letter, and another part of a known header change nothing.
pub(crate) fn changes_meaning(header_text: &str, label: &str) -> bool {
    let names_amount = [
        label.to_owned(),
        format!("{label} {header_text}"),
        format!("{header_text} {label}"),
    ]
    .iter()
    .any(|text| matches!(classify_header(text), HeaderKind::Net | HeaderKind::Amount));
    let folded_label = fold_label(label);
    has_quantity_symbol(label)
        || !(names_amount
            || folded_label == fold_label(header_text)
            || folded_label.len() <= 1 && folded_label != "k"
            || matches!(folded_label.parse(), Ok(0..100))
            || states_plain_unit(label) && !folded_label.starts_with(char::is_numeric))
}
