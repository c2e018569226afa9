//! Finds a label in the rows around the header that may change the meaning of a column's header.

use crate::{
    headers::{HeaderKind, classify_header, has_quantity_symbol},
    number::{Number, is_currency_label},
    table::{Row, fold_label},
};

/// Folded labels of a group of columns that net pay follows, and is never a part of.
const DEDUCTION_LABELS: [&str; 7] = [
    "deduction",
    "deductions",
    "abzüge",
    "retenues",
    "deducciones",
    "扣款",
    "代扣",
];
/// Folded units that change every amount of a table, wherever a title has them.
const MULTIPLES: [&str; 8] = [
    "cents",
    "000s",
    "thousands",
    "lakhs",
    "teur",
    "万元",
    "萬元",
    "千元",
];
/// Folded words that introduce a currency.
const UNIT_KEYS: [&str; 4] = ["unit", "currency", "单位", "單位"];

/// Returns a further label of the column `amount_index`, such as "Year to date" above "Net".
/// `money_indexes` are the columns that can hold money, in ascending order.
pub(crate) fn find_qualifier<'a>(
    leading_rows: &'a [Row],
    header: &Row,
    amount_index: usize,
    money_indexes: &[usize],
) -> Option<&'a str> {
    let header_index = leading_rows.partition_point(|row| row.line_number < header.line_number);
    // A label above selects among several sums. A merged one is stored in its first column.
    let labels_above = (leading_rows[..=header_index].windows(2).rev())
        .take_while(|rows| money_indexes.len() > 1 && are_adjacent(rows) && !is_title(&rows[0]))
        .filter_map(|rows| {
            let cells = rows[0].cells.iter().enumerate().take(amount_index + 1);
            let (index, cell) = cells.rev().find(|(_, cell)| !cell.text.is_empty())?;
            let ends_earlier = index < amount_index && is_deduction_label(&cell.text);
            (index >= money_indexes[0] && !ends_earlier).then_some(cell)
        });
    let labels_below = (leading_rows[header_index..].windows(2))
        .take_while(|rows| are_adjacent(rows) && !names_person(header, &rows[1]))
        .map(|rows| rows[1].get_cell(amount_index))
        .filter(|cell| Number::from_cell(cell).is_none());
    let header_text = &header.get_cell(amount_index).text;
    let title_cells = leading_rows[..header_index]
        .iter()
        .flat_map(|row| &row.cells);
    (labels_above.chain(labels_below))
        .map(|cell| cell.text.as_str())
        .find(|label| changes_meaning(header_text, label))
        .or_else(|| {
            title_cells
                .map(|cell| cell.text.as_str())
                .find(|text| names_multiple(text))
        })
}

fn names_multiple(text: &str) -> bool {
    let words = text.split(|character: char| !character.is_alphanumeric());
    let words: Vec<_> = words.map(fold_label).collect();
    // "Dollars and cents" is the ordinary unit.
    let is_ordinary = words.windows(2).any(|pair| pair == ["and", "cents"]);
    !is_ordinary && words.iter().any(|word| MULTIPLES.contains(&word.as_str()))
        || abbreviates_thousands(text)
}

/// Finds `$000`, `KES'000`, `Tsd.` and `in TSD`, but not the number `1'000` or the name "TSD Logistics".
fn abbreviates_thousands(text: &str) -> bool {
    let words =
        text.split(|character: char| character.is_whitespace() || "().:".contains(character));
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    let is_unit = |word: &str| !word.is_empty() && is_currency_label(word);
    let is_tsd = |word: &str| word.eq_ignore_ascii_case("tsd");
    let mut prefixes = words.iter().filter_map(|word| word.strip_suffix("000"));
    text.contains("Tsd")
        || prefixes.any(|prefix| {
            let unit = prefix.trim_end_matches(['\'', '’']);
            is_unit(unit) || unit.is_empty() && !prefix.is_empty()
        })
        || words.windows(2).any(|pair| {
            pair[0].eq_ignore_ascii_case("in") && is_tsd(pair[1])
                || is_tsd(pair[0]) && is_unit(pair[1])
        })
}

pub(crate) fn is_deduction_label(text: &str) -> bool {
    DEDUCTION_LABELS.contains(&fold_label(text).as_str())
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
fn changes_meaning(header_text: &str, label: &str) -> bool {
    let value = (label.split_once([':', '：']))
        .filter(|(key, _)| UNIT_KEYS.contains(&fold_label(key).as_str()))
        .map_or(label, |(_, value)| value);
    let unit = value.trim_matches(['(', '（', '[', ')', '）', ']', ' ', '.']);
    let names_amount = [
        label.to_owned(),
        format!("{label} {header_text}"),
        format!("{header_text} {label}"),
    ]
    .iter()
    .any(|text| matches!(classify_header(text), HeaderKind::Net | HeaderKind::Amount));
    has_quantity_symbol(label)
        || !(names_amount
            || fold_label(label) == fold_label(header_text)
            || fold_label(label).len() <= 1
            || unit.parse::<u8>().is_ok()
            || is_currency_label(unit))
}
