//! Decides whether a file can be paid without a control total.
//!
//! The reader lists what is harmless. Anything else is a [`Doubt`], which a total from outside the
//! file or a person who sees the text must resolve.

use std::collections::HashSet;

use crate::{
    annotations::list_annotation_doubts,
    columns::Columns,
    completeness::{
        PAGE_WORDS, check_balancing_row, check_last_amount, check_padding, check_page_count,
    },
    error::PayrollFileError,
    headers::{
        HeaderKind, classify_header, is_harmless_header, is_note_header, is_remark_header,
        is_row_number_header, is_selector_header,
    },
    margins::{Sums, check_margin},
    number::Number,
    persons::AddressRows,
    qualifiers::{changes_meaning, find_qualifier},
    remarks::is_harmless_remark,
    shifts::ShiftDetector,
    table::{Cell, CellKind, Row, Table, fold_label},
    words::{
        EXCLUSION_NOTES, PAYSLIP_WORDS, UNIT_LABELS, WordList, has_date, has_only_known_words,
        has_warning_word, list_words, states_plain_unit,
    },
};

/// From this many wages on, a column whose values all differ is an identifier.
const MIN_IDENTIFIER_ROW_COUNT: usize = 8;
/// The values of a type that describes the worker or the account.
const WORKER_KINDS: WordList = WordList::new(
    "fulltime parttime permanent temporary casual contract contractor employee intern hourly salaried \
     checking savings vollzeit teilzeit minijob cdi cdd fijo temporal 全职 兼职 正式 临时 实习 试用",
);
/// Marks the rows of a direct debit or of a journal.
const DEBIT_MARKS: WordList = WordList::new("d dr db dbit soll débit debe 借");
/// Without their numbers.
const DEFAULT_SHEET_NAMES: WordList =
    WordList::new("sheet tabelle feuil feuille hoja foglio planilha blad лист 工作表");
const FLAG_VALUES: WordList = WordList::new("yes y true x ja oui sí si 是");
/// What a status, type or method may be in every row.
const DUE_VALUES: WordList = WordList::new(
    "approved active ok ready pending open new due unpaid submitted confirmed final valid regular normal \
     salary salaries wage wages payroll pay net bonus monthly weekly hourly salaried employee permanent \
     full part time contract sala credit c cr bank transfer direct deposit ach sepa bacs neft eft wire \
     wallet shardnote checking savings current total payment payout staff \
     aktiv freigegeben offen lohn gehalt überweisung actif validé salaire virement cdi \
     activo aprobado pendiente nómina sueldo transferencia abono \
     正常 在职 正式 已审核 待发放 待发 工资 奖金 代发 转账 银行 贷",
);

/// Why the sum of a file's amounts may not be what is due.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct Doubt {
    pub line: u64,
    /// It quotes the file, so do not log it.
    pub cause: String,
}

impl Doubt {
    pub(crate) fn new(row: &Row, cause: impl Into<String>) -> Self {
        Self {
            line: row.line_number,
            cause: cause.into(),
        }
    }
}

/// The rows of a file, by what the reader found in their addresses and amounts.
pub(crate) struct ClassifiedRows<'a> {
    /// At least one.
    pub wages: Vec<&'a Row>,
    /// The amounts of the first and the last wage.
    pub edge_amounts: [u64; 2],
    pub address_rows: &'a AddressRows<'a>,
    /// Of a text file.
    pub shift_detector: Option<&'a ShiftDetector<'a>>,
    /// The totals and subtotals, which are correct.
    pub totals: Vec<&'a Row>,
    /// Every other row but the header.
    pub skipped: &'a [&'a Row],
    pub sums: Sums,
}

/// Returns the doubts in the order of their lines, at most one for each line. Fails if the file states
/// a total that differs from its sum.
pub(crate) fn list_doubts(
    table: &Table,
    columns: &Columns,
    rows: &ClassifiedRows,
) -> Result<Vec<Doubt>, PayrollFileError> {
    let first_line_number = rows.wages[0].line_number;
    let last_line_number = rows.wages[rows.wages.len() - 1].line_number;
    let header_line_number =
        (columns.header).map_or(first_line_number, |header| header.line_number);
    let split_rows = |line_number| {
        rows.skipped
            .partition_point(|row| row.line_number < line_number)
    };
    let (preamble_end, body_end) = (split_rows(header_line_number), split_rows(last_line_number));
    let (preamble, trailer) = (&rows.skipped[..preamble_end], &rows.skipped[body_end..]);
    let repeatable_rows: HashSet<_> = (preamble.iter().copied().chain(columns.header))
        .map(fold_row)
        .collect();
    let needs_check = |row: &&Row| !is_filler(row) && !repeatable_rows.contains(&fold_row(row));

    let mut doubts = Vec::from_iter(check_amount_label(table, columns, first_line_number));
    let titles: Vec<_> = preamble
        .iter()
        .copied()
        .filter(|row| !is_filler(row))
        .collect();
    doubts.extend(check_margin(&titles, columns, rows.sums, true)?);
    let footers: Vec<_> = trailer.iter().copied().filter(needs_check).collect();
    doubts.extend(check_margin(&footers, columns, rows.sums, false)?);
    for row in rows.skipped[preamble_end..body_end]
        .iter()
        .copied()
        .filter(needs_check)
    {
        if row.line_number > first_line_number || !continues_header(row, columns) {
            let cause = format!(
                "the row {:?} inside the table is no wage and no subtotal",
                row.summarize()
            );
            doubts.push(Doubt::new(row, cause));
        }
    }
    for row in rows.totals.iter().filter(|row| {
        row.cells
            .iter()
            .any(|cell| is_text(cell) && !has_only_known_words(&cell.text))
    }) {
        doubts.push(Doubt::new(
            row,
            format!("the total {:?} may not be one of wages", row.summarize()),
        ));
    }
    for index in columns.list_other_indexes().chain(columns.memo_index) {
        doubts.extend(check_column(columns, index, &rows.wages));
    }
    for address_rows in rows.address_rows.list_shared() {
        doubts.extend(check_items(columns, address_rows));
    }
    doubts.extend(list_annotation_doubts(table, columns, &rows.wages));
    if let Some(detector) = rows.shift_detector {
        doubts.extend(
            rows.wages
                .iter()
                .filter_map(|row| detector.check_cents(row)),
        );
    }
    doubts.extend(check_sheet_name(table));
    doubts.extend(check_page_count(rows.skipped));
    doubts.extend(check_last_amount(table, columns, &rows.wages));
    doubts.extend(check_padding(columns, &rows.wages));
    doubts.extend(check_balancing_row(
        &rows.wages,
        rows.edge_amounts,
        rows.sums.total,
    ));
    doubts.sort_by_key(|doubt| doubt.line);
    doubts.dedup_by_key(|doubt| doubt.line);
    Ok(doubts)
}

/// The name of a sheet is a title too.
fn check_sheet_name(table: &Table) -> Option<Doubt> {
    let name = table.sheet_name.as_deref()?;
    let is_default = DEFAULT_SHEET_NAMES.contains(name.trim_end_matches(char::is_numeric));
    (!is_default && !has_only_known_words(name)).then(|| {
        let cause = format!(
            "the sheet's name {name:?} is not understood, and may change what the amounts mean"
        );
        Doubt::new(&table.rows[0], cause)
    })
}

/// Omits page numbers. Keeps symbols, because `($)` and `(¥)` label different tables.
fn fold_row(row: &Row) -> Vec<String> {
    let is_page_number =
        |cell: &Cell| cell.text.contains(char::is_alphabetic) && has_only_filler([cell]);
    (row.get_filled_cells().iter())
        .filter(|cell| !is_page_number(cell))
        .map(Cell::fold_case)
        .collect()
}

fn is_text(cell: &Cell) -> bool {
    !cell.text.is_empty() && cell.kind == CellKind::Text && Number::from_cell(cell).is_none()
}

/// A workbook stores a date as a count of days, which no time or percentage reaches.
fn is_workbook_date(cell: &Cell) -> bool {
    const YEAR_2000_IN_DAYS: f64 = 36_526.0;
    cell.kind == CellKind::NonMonetaryNumber
        && (cell.text.parse()).is_ok_and(|day_count: f64| day_count >= YEAR_2000_IN_DAYS)
}

/// Finds a separator, an unused row of a template and a page number.
fn is_filler(row: &Row) -> bool {
    has_only_filler(&row.cells)
}

fn has_only_filler<'a>(cells: impl IntoIterator<Item = &'a Cell>) -> bool {
    let words: Vec<_> = cells
        .into_iter()
        .flat_map(|cell| list_words(&cell.text))
        .collect();
    let is_page = words
        .iter()
        .any(|word| PAGE_WORDS.remove_from(word) != *word);
    words.iter().all(|word| {
        let rest = PAGE_WORDS.remove_from(word);
        rest.bytes()
            .all(|byte| byte == b'0' || is_page && byte.is_ascii_digit())
    })
}

/// Tells whether a row between the header and the first wage only labels the columns further.
fn continues_header(row: &Row, columns: &Columns) -> bool {
    let Some(header) = columns.header else {
        return false;
    };
    row.cells.iter().enumerate().all(|(index, cell)| {
        let is_subheader = columns.holds_other_numbers(index) && is_text(cell);
        is_subheader || !changes_meaning(&header.get_cell(index).text, &cell.text)
    })
}

fn check_amount_label(table: &Table, columns: &Columns, first_line_number: u64) -> Option<Doubt> {
    let (header, index) = (columns.header?, columns.amount_index);
    let column = columns.describe_column(index);
    if has_warning_word(&header.get_cell(index).text) {
        return Some(Doubt::new(
            header,
            format!("column {column} may not hold the wages"),
        ));
    }
    let leading_row_count = table
        .rows
        .partition_point(|row| row.line_number < first_line_number);
    let candidates = columns.amount_candidates.as_deref()?;
    let (row, label) = find_qualifier(&table.rows[..leading_row_count], header, index, candidates)?;
    Some(Doubt::new(
        row,
        format!("column {column} also has the label {label:?}"),
    ))
}

/// A status, a type or a currency can exclude a row, so only a harmless column may vary.
fn check_column(columns: &Columns, index: usize, wages: &[&Row]) -> Option<Doubt> {
    let label = columns.get_label(index);
    let build_doubt = |row: &Row, detail: &str| {
        let (column, text) = (columns.describe_column(index), &row.get_cell(index).text);
        Doubt::new(row, format!("column {column} has {text:?}{detail}"))
    };
    let is_excluded = |row: &&&Row| EXCLUSION_NOTES.contains(&row.get_cell(index).text);
    if is_note_header(label) || Some(index) == columns.memo_index {
        let is_remark = is_remark_header(label) && Some(index) != columns.memo_index;
        let mut checked_texts = HashSet::new();
        return (wages.iter())
            .filter(|row| checked_texts.insert(&row.get_cell(index).text))
            .find(|row| is_excluded(row) || is_remark && !is_harmless_remark(columns, row, index))
            .map(|row| build_doubt(row, ", so the row may not be due"));
    }
    if is_harmless_header(label) {
        // A remark can follow a name, as in "Bo (void)".
        let has_exclusion = |row: &&&Row| {
            let mut remarks = row.get_cell(index).text.split(['(', '（', '[']).skip(1);
            remarks.any(|remark| EXCLUSION_NOTES.contains(remark))
        };
        return wages
            .iter()
            .find(has_exclusion)
            .map(|row| build_doubt(row, ", so the row may not be due"));
    }
    // "State tax" holds an amount.
    let is_selector = is_selector_header(label) && !PAYSLIP_WORDS.matches_part(label);
    let first_cell = wages[0].get_cell(index);
    let first_text = first_cell.fold_case();
    let Some(other_row) = wages
        .iter()
        .find(|row| row.get_cell(index).fold_case() != first_text)
    else {
        let is_other_unit = UNIT_LABELS.matches_part(label) && !states_plain_unit(&first_cell.text);
        let is_debit = DEBIT_MARKS.contains(&first_cell.text);
        let is_known = |word: &String| {
            [DUE_VALUES, WORKER_KINDS]
                .iter()
                .any(|list| list.remove_from(word).is_empty())
                || states_plain_unit(word)
        };
        // Text in every row, or a header without cells, is a title. "State" is a part of an address.
        let is_unknown_title = match first_cell.text.is_empty() {
            true => {
                !is_selector
                    && classify_header(label) == HeaderKind::Unknown
                    && !has_only_known_words(label)
            }
            false => {
                is_text(first_cell)
                    && !first_cell.contains_address()
                    && (fold_label(label) != "state" || has_warning_word(&first_cell.text))
                    && !list_words(&first_cell.text).iter().all(is_known)
                    && (is_selector || !has_only_known_words(&first_cell.text))
            }
        };
        return (is_other_unit || is_debit || is_unknown_title || is_excluded(&&wages[0]))
            .then(|| build_doubt(wages[0], ""));
    };
    let cells = wages.iter().map(|row| row.get_cell(index));
    let describes_worker = |cell: &Cell| {
        let is_state_code = fold_label(label) == "state"
            && cell.text.len() == 2
            && cell.text.bytes().all(|byte| byte.is_ascii_uppercase());
        is_state_code || WORKER_KINDS.contains(&cell.text)
    };
    let describes_wages = || {
        fold_label(label) == "description"
            && (wages.iter()).all(|row| is_harmless_remark(columns, row, index))
    };
    if cells.clone().all(describes_worker) || describes_wages() {
        return None;
    }
    let is_identifier = || {
        let mut values = HashSet::new();
        (wages.len() >= MIN_IDENTIFIER_ROW_COUNT || may_hold_names(columns, index, wages))
            && cells.clone().all(|cell| values.insert(cell.fold_case()))
    };
    let is_flag = cells
        .clone()
        .all(|cell| ["", "0", "1"].contains(&cell.text.as_str()));
    // A workbook's date in only some rows marks them, as under "Paid on".
    let has_sparse_dates =
        cells.clone().any(|cell| cell.text.is_empty()) && cells.clone().any(is_workbook_date);
    // A dash stands for 0 in accounting formats.
    let mut checked_texts = HashSet::new();
    let has_text = (cells
        .clone()
        .filter(|cell| checked_texts.insert(&cell.text)))
    .any(|cell| is_text(cell) && !cell.text.trim_matches(['-', '–', '—', '/']).is_empty());
    (is_selector || is_flag || has_sparse_dates || has_text && !is_identifier()).then(|| {
        let detail = format!(
            ", but {:?} on line {}, so the rows may not all be due",
            first_cell.text, wages[0].line_number
        );
        build_doubt(other_row, &detail)
    })
}

/// Under an unknown header, the names are the first text of each row, and precede the address.
fn may_hold_names(columns: &Columns, index: usize, wages: &[&Row]) -> bool {
    let is_first_text = |row: &&Row| {
        let cell = row.get_cell(index);
        row.cells.iter().position(is_text) == Some(index) && !EXCLUSION_NOTES.contains(&cell.text)
    };
    columns.header.is_some()
        && index < columns.address_index
        && (columns.list_other_indexes())
            .all(|index| columns.classify_column(index) != HeaderKind::Person)
        && wages.iter().all(is_first_text)
        && !(wages.iter()).any(|row| FLAG_VALUES.contains(&row.get_cell(index).text))
}

/// Several rows of one address may be the items of a payslip, or an old and a new version of it.
fn check_items(columns: &Columns, rows: &[&Row]) -> Option<Doubt> {
    let indexes = columns.list_other_indexes().chain(columns.memo_index);
    let (person_indexes, indexes): (Vec<_>, Vec<_>) = indexes
        .filter(|&index| !is_row_number_header(columns.get_label(index)))
        .partition(|&index| columns.classify_column(index) == HeaderKind::Person);
    rows[1..].iter().find_map(|row| {
        let index = indexes.iter().copied().find(|&index| {
            let cells = [rows[0], row].map(|row| row.get_cell(index));
            let is_note = is_note_header(columns.get_label(index)) || Some(index) == columns.memo_index;
            // Without a name, any column that the payee does not receive may tell two persons apart.
            let may_name_person = person_indexes.is_empty() && Some(index) != columns.memo_index;
            let is_item = |cell: &&Cell| match is_note {
                _ if may_name_person => true,
                true => PAYSLIP_WORDS.matches_part(&cell.text) || has_warning_word(&cell.text),
                false => {
                    let is_period = columns.classify_column(index) == HeaderKind::Detail && has_date(&cell.text);
                    is_text(cell) || is_period || is_workbook_date(cell)
                }
            };
            cells.iter().any(is_item) && fold_label(&cells[0].text) != fold_label(&cells[1].text)
        })?;
        let (column, first_line_number) = (columns.describe_column(index), rows[0].line_number);
        Some(Doubt::new(row, format!("the row has the address of line {first_line_number} but another text in column {column}, so both may not be due")))
    })
}
