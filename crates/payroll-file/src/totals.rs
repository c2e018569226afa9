//! Recognizes totals rows by their labels.

use std::collections::HashMap;

use crate::{
    table::{Cell, Row, Table, fold_label},
    words::is_ideographic,
};

/// Labels that mark a totals row even where its amount could be one wage, folded.
const TOTALS_LABELS: [&str; 23] = [
    "total",
    "totals",
    "subtotal",
    "soustotal",
    "zwischensumme",
    "grandtotal",
    "sum",
    "summe",
    "summen",
    "gesamt",
    "gesamtsumme",
    "gesamtbetrag",
    "totales",
    "totale",
    "totaux",
    "totaal",
    "итого",
    "合计",
    "合計",
    "总计",
    "總計",
    "小计",
    "小計",
];

/// `word` must be folded.
pub(crate) fn is_totals_word(word: &str) -> bool {
    TOTALS_LABELS.contains(&word)
}

/// Also accepts a label with a name, such as `Kitchen Total` and `厨房小计`. `Sum` is a surname too.
pub(crate) fn is_totals_label(cell: &Cell) -> bool {
    let is_label = |text: &str| {
        (TOTALS_LABELS.iter())
            .any(|&label| text == label || is_ideographic(label) && text.ends_with(label))
    };
    // Most cells of a large file are numbers.
    cell.text.contains(char::is_alphabetic)
        && (cell.text.split_whitespace().map(fold_label))
            .filter(|word| word != "sum")
            .chain([fold_label(&cell.text)])
            .any(|label| is_label(&label))
}

/// Returns the lines of those `wages` that have a totals label by itself, or any one and the sum of
/// unlabelled wages: of all, of those to its address, or of the section before or after it.
/// The sum of all `wages` must fit a `u64`.
pub(crate) fn list_totals_with_address(
    table: &Table,
    address_index: usize,
    wages: &[(&Row, u64)],
) -> Vec<u64> {
    let labelled_line_numbers: Vec<_> = (table.rows.iter())
        .filter(|row| row.cells.iter().any(is_totals_label))
        .map(|row| row.line_number)
        .collect();
    // The sum and the number of wages, by section and address. `None` stands for all.
    let mut groups = HashMap::<_, (u64, usize)>::new();
    let mut candidates = Vec::new();
    for &(row, amount) in wages {
        let address = row.get_cell(address_index).find_address();
        match labelled_line_numbers.binary_search(&row.line_number) {
            Ok(section_index) => candidates.push((row, section_index, address, amount)),
            Err(section_index) => {
                for section in [None, Some(section_index)] {
                    for key in [(section, None), (section, address)] {
                        let (sum, wage_count) = groups.entry(key).or_default();
                        *sum += amount;
                        *wage_count += 1;
                    }
                }
            }
        }
    }
    candidates.retain(|&(row, section_index, address, amount)| {
        let mut labels = row.cells.iter().map(|cell| fold_label(&cell.text));
        let has_bare_label = labels.any(|label| label != "sum" && is_totals_word(&label));
        if has_bare_label && !groups.is_empty() {
            return true;
        }
        [None, Some(section_index), Some(section_index + 1)]
            .into_iter()
            // One wage of another worker is often equal by chance.
            .flat_map(|section| [((section, None), 2), ((section, address), 1)])
            .any(|(key, min_wage_count)| {
                (groups.get(&key))
                    .is_some_and(|&(sum, wage_count)| sum == amount && wage_count >= min_wage_count)
            })
    });
    candidates
        .into_iter()
        .map(|(row, ..)| row.line_number)
        .collect()
}
