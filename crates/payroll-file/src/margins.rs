//! Reads the rows above the header and below the last wage: titles, dates, units, totals and signatures.

use shardnote_protocol::amount::Amount;
use unicode_normalization::UnicodeNormalization;

use crate::{
    columns::Columns,
    control::Doubt,
    error::{PayrollFileError, RowError},
    headers::is_selector_header,
    number::{DecimalSeparator, Number},
    numerals::{is_financial_numeral, parse_financial_numerals},
    table::{Cell, CellKind, Row},
    totals::{is_totals_label, is_totals_word},
    words::{
        DEDUCTION_WORDS, HARMLESS_LABELS, UNIT_LABELS, WordList, has_date, has_only_known_words,
        has_warning_word, list_words, states_plain_unit,
    },
};

/// Besides a totals label, the words of a label of the sum of all wages.
const SUM_WORDS: WordList = WordList::new(
    "grand batch control amount net pay payroll wages payments due to of 总金额 金额 实发 工资",
);
const SUM_LABELS: WordList = WordList::new("总金额 總金額 总额");
const COUNT_LABELS: WordList = WordList::new(
    "count rows records employees workers headcount anzahl nombre empleados trabajadores 笔数 人数",
);

/// What a file may state about its wages.
#[derive(Clone, Copy)]
pub(crate) struct Sums {
    pub total: u64,
    pub row_count: usize,
}

impl Sums {
    fn is_total(self, cell: &Cell) -> bool {
        list_readings(cell).contains(&self.total)
    }

    fn is_row_count(self, cell: &Cell) -> bool {
        list_readings(cell).contains(&(self.row_count as u64 * 100))
    }
}

/// Returns the values in minor units that `cell` has under each decimal separator.
fn list_readings(cell: &Cell) -> Vec<u64> {
    let number = Number::from_cell(cell);
    [DecimalSeparator::Point, DecimalSeparator::Comma]
        .into_iter()
        .filter_map(|separator| number.as_ref()?.parse(Some(separator)).ok())
        .collect()
}

/// A value with its label, which is empty for a cell by itself.
struct Entry {
    label: String,
    value: Cell,
    column_index: usize,
}

fn is_known_label(text: &str) -> bool {
    [HARMLESS_LABELS, UNIT_LABELS, COUNT_LABELS]
        .iter()
        .any(|labels| labels.matches_part(text))
        || is_selector_header(text)
        || is_sum_label(text)
}

fn is_sum_label(text: &str) -> bool {
    let rests: Vec<_> = list_words(text)
        .iter()
        .map(|word| SUM_WORDS.remove_from(word))
        .collect();
    (SUM_LABELS.matches_part(text) || rests.iter().any(|rest| is_totals_word(rest)))
        && (SUM_LABELS.contains(text)
            || rests
                .iter()
                .all(|rest| is_totals_word(rest) || states_plain_unit(rest)))
}

/// Splits `A: 1  B: 2` into its labels and values. The colon of a time of day is no separator.
fn split_labels(cell: &Cell) -> Vec<(String, Cell)> {
    let text: String = cell.text.nfkc().collect();
    let is_digit = |character: char| character.is_ascii_digit();
    let mut colon_offsets = (text.match_indices(':').map(|(offset, _)| offset)).filter(|&offset| {
        !(text[..offset].ends_with(is_digit) && text[offset + 1..].starts_with(is_digit))
    });
    let Some(mut offset) = colon_offsets.next() else {
        return vec![(String::new(), cell.clone())];
    };
    let (mut label, mut pairs) = (&text[..offset], Vec::new());
    for next_offset in colon_offsets {
        // The next label follows the first word of the value, or the first wide gap.
        let between = text[offset + 1..next_offset].trim();
        let (value, next_label) =
            (between.split_once("  ").or_else(|| between.split_once(' '))).unwrap_or(("", between));
        pairs.push((label.into(), Cell::from_text(value)));
        (label, offset) = (next_label, next_offset);
    }
    pairs.push((label.into(), Cell::from_text(&text[offset + 1..])));
    pairs
}

/// A label takes its value from the next cell, and a number without one takes the cell above it.
fn list_entries(row: &Row, row_above: Option<&Row>) -> Vec<Entry> {
    let mut entries: Vec<Entry> = Vec::new();
    for (column_index, cell) in row
        .cells
        .iter()
        .enumerate()
        .filter(|(_, cell)| !cell.text.is_empty())
    {
        for (mut label, value) in split_labels(cell) {
            if label.is_empty() {
                let is_label = |entry: &mut Entry| match entry.label.is_empty() {
                    true => {
                        is_known_label(&entry.value.text)
                            && !has_date(&entry.value.text)
                            && !is_known_label(&value.text)
                    }
                    false => entry.value.text.is_empty(),
                };
                if let Some(previous) = entries.pop_if(is_label) {
                    label = previous.label + &previous.value.text;
                } else if let Some(above) = row_above.map(|row| &row.get_cell(column_index).text)
                    && is_known_label(above)
                    && Number::from_cell(&value).is_some()
                {
                    label.clone_from(above);
                }
            }
            entries.push(Entry {
                label,
                value,
                column_index,
            });
        }
    }
    entries
}

/// Finds a number in a title that may be a sum or a factor, as in "Total 1460.50" and "x 1000".
fn has_unknown_number(cell: &Cell, sums: Sums) -> bool {
    let words = cell
        .text
        .split(|character: char| character.is_whitespace() || "()×x*".contains(character));
    let is_total = is_totals_label(cell);
    words
        .map(|word| Cell::from_text(word.trim_end_matches(['.', ','])))
        .any(|word| {
            let is_factor = |&value: &u64| value >= 10_000 && 10u64.pow(value.ilog10()) == value;
            let readings = list_readings(&word);
            let is_date = !is_total && (word.text.len() <= 5 || has_date(&word.text));
            !readings.is_empty()
                && !sums.is_total(&word)
                && !sums.is_row_count(&word)
                && (readings.iter().any(is_factor)
                    || !is_date && (is_total || word.text.contains(['.', ','])))
        })
}

fn is_harmless(Entry { label, value, .. }: &Entry, sums: Sums) -> bool {
    let is_known = |text: &str| has_only_known_words(text) || is_sum_label(text);
    if !is_known(label) || has_warning_word(label) {
        return false;
    }
    if let Some(stated) = parse_financial_numerals(&value.text) {
        return stated == sums.total && is_known(&value.text.replace(is_financial_numeral, " "));
    }
    if Number::from_cell(value).is_none() && value.kind == CellKind::Text {
        let is_unit = UNIT_LABELS.matches_part(label) && !HARMLESS_LABELS.matches_part(label);
        return is_known(&value.text)
            && !has_warning_word(&value.text)
            && !has_unknown_number(value, sums)
            && (!is_unit || states_plain_unit(&value.text));
    }
    let is_identifier = HARMLESS_LABELS.matches_part(label)
        && ![COUNT_LABELS, UNIT_LABELS]
            .iter()
            .any(|labels| labels.matches_part(label))
        && !is_totals_label(&Cell::from_text(label));
    let is_date = value.kind == CellKind::NonMonetaryNumber
        || has_date(&value.text) && !is_known_label(label);
    is_identifier
        || !UNIT_LABELS.matches_part(label)
            && (sums.is_total(value) || sums.is_row_count(value) || is_date)
}

/// Returns the doubts about `rows`, which are above the header if `is_preamble`.
pub(crate) fn check_margin(
    rows: &[&Row],
    columns: &Columns,
    sums: Sums,
    is_preamble: bool,
) -> Result<Vec<Doubt>, PayrollFileError> {
    let mut doubts = Vec::new();
    for (index, row) in rows.iter().enumerate() {
        let mut entries = list_entries(row, index.checked_sub(1).map(|index| rows[index]));
        let has_total = entries.iter().any(|entry| sums.is_total(&entry.value));
        // A column's own total, and the label of a group of columns such as "Deductions", are not about the wages.
        entries.retain(|entry| {
            let is_group_label = is_preamble
                && entry.label.is_empty()
                && entry.column_index > 0
                && index + 1 == rows.len()
                && DEDUCTION_WORDS.matches_part(&entry.value.text);
            !(columns.holds_other_numbers(entry.column_index) && (has_total || is_group_label))
        });
        for entry in entries.iter().filter(|entry| !is_harmless(entry, sums)) {
            if let Some(&stated) = list_readings(&entry.value).first()
                && is_sum_label(&entry.label)
                && !has_total
                && !columns.holds_other_numbers(entry.column_index)
            {
                let (stated, sum) = (Amount(stated), Amount(sums.total));
                return Err(RowError::TotalMismatch { stated, sum }.at_line(row.line_number));
            }
            doubts.push(Doubt::new(
                row,
                format!(
                    "the text {:?} is not understood, and may change what the amounts mean",
                    row.summarize()
                ),
            ));
        }
    }
    Ok(doubts)
}
