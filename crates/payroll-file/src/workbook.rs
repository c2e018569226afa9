//! Office Open XML workbooks.
//!
//! The sheets are parsed here because spreadsheet libraries return numeric cells as `f64`.

use std::io::{Cursor, Read};

use roxmltree::{Document, Node};
use rust_decimal::Decimal;
use zip::ZipArchive;

use crate::{
    MAX_COLUMN_COUNT, MAX_FILE_SIZE,
    columns::parse_column_letters,
    error::PayrollFileError,
    table::{Cell, Row, Table},
};

/// A spreadsheet computes with 15 digits and stores 17, as in 1234.5600000000002.
const SIGNIFICANT_DIGIT_COUNT: u32 = 15;

/// The parts of a workbook, with one limit on the sum of their uncompressed sizes.
struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    remaining_size: usize,
}

/// Returns the sheet named `sheet_name`, or else the only sheet that holds an address.
pub(crate) fn read_table(
    contents: &[u8],
    sheet_name: Option<&str>,
) -> Result<Table, PayrollFileError> {
    let archive = ZipArchive::new(Cursor::new(contents)).map_err(describe_error)?;
    let mut package = Package {
        archive,
        remaining_size: MAX_FILE_SIZE,
    };
    let relationships = package.read_part("_rels/workbook.xml.rels")?;
    let relationships = Document::parse(&relationships).map_err(describe_error)?;
    let find_target = |is_match: &dyn Fn(&Node) -> bool| {
        relationships
            .descendants()
            .find(is_match)?
            .attribute("Target")
    };

    let mut shared_strings = Vec::new();
    if let Some(target) = find_target(&|node| {
        node.attribute("Type")
            .is_some_and(|kind| kind.ends_with("/sharedStrings"))
    }) {
        let part = package.read_part(target)?;
        let document = Document::parse(&part).map_err(describe_error)?;
        shared_strings.extend(list_elements(document.root(), "si").map(collect_text));
    }

    let workbook = package.read_part("workbook.xml")?;
    let workbook = Document::parse(&workbook).map_err(describe_error)?;
    let mut candidates = Vec::new();
    for sheet in list_elements(workbook.root(), "sheet") {
        let name = sheet.attribute("name").unwrap_or_default();
        let id = sheet
            .attributes()
            .find(|attribute| attribute.name() == "id")
            .map(|attribute| attribute.value());
        let target = find_target(&|node| id.is_some() && node.attribute("Id") == id)
            .ok_or_else(|| describe_error(format!("sheet {name:?} has no part")))?;
        let table = parse_sheet(
            &package.read_part(target)?,
            &shared_strings,
            &mut package.remaining_size,
        )?;
        if sheet_name == Some(name) {
            return Ok(table);
        }
        if table.rows.iter().any(Row::contains_address) {
            candidates.push((name.to_owned(), table));
        }
    }
    match candidates.len() {
        0 => Err(PayrollFileError::NoAddress),
        1 if sheet_name.is_none() => Ok(candidates.remove(0).1),
        _ => Err(PayrollFileError::AmbiguousSheet {
            sheet_names: candidates.into_iter().map(|(name, _)| name).collect(),
        }),
    }
}

impl Package<'_> {
    /// `target` is absolute, or relative to the workbook's directory.
    fn read_part(&mut self, target: &str) -> Result<String, PayrollFileError> {
        let path = target
            .strip_prefix('/')
            .map_or_else(|| format!("xl/{target}"), str::to_owned);
        let part = self
            .archive
            .by_name(&path)
            .map_err(|error| describe_error(format!("{path}: {error}")))?;
        let mut bytes = Vec::new();
        part.take(self.remaining_size as u64 + 1)
            .read_to_end(&mut bytes)
            .map_err(describe_error)?;
        consume_size(&mut self.remaining_size, bytes.len())?;
        String::from_utf8(bytes).map_err(describe_error)
    }
}

fn consume_size(remaining_size: &mut usize, size: usize) -> Result<(), PayrollFileError> {
    *remaining_size = remaining_size
        .checked_sub(size)
        .ok_or(PayrollFileError::TooLarge)?;
    Ok(())
}

fn parse_sheet(
    part: &str,
    shared_strings: &[String],
    remaining_size: &mut usize,
) -> Result<Table, PayrollFileError> {
    let document = Document::parse(part).map_err(describe_error)?;
    let mut table = Table::default();
    let mut line_number: u64 = 0;
    for row in list_elements(document.root(), "row") {
        line_number = row
            .attribute("r")
            .and_then(|number| number.parse().ok())
            .unwrap_or(line_number.saturating_add(1));
        let mut cells = Vec::new();
        let mut next_column_index = 0;
        for node in list_elements(row, "c") {
            let letters = node
                .attribute("r")
                .map(|reference| reference.trim_end_matches(char::is_numeric));
            let column_index = letters
                .and_then(parse_column_letters)
                .unwrap_or(next_column_index);
            next_column_index = column_index + 1;
            let cell = parse_cell(node, shared_strings)?;
            if cell.text.is_empty() {
                continue;
            }
            if column_index >= MAX_COLUMN_COUNT {
                return Err(PayrollFileError::TooManyCells);
            }
            // Shared strings and skipped columns take more memory here than in the file.
            consume_size(
                remaining_size,
                cell.text.len() + column_index.saturating_sub(cells.len()) * size_of::<Cell>(),
            )?;
            cells.resize(cells.len().max(next_column_index), Cell::default());
            cells[column_index] = cell;
        }
        table.push_row(Row {
            line_number,
            cells,
            is_hidden: matches!(row.attribute("hidden"), Some("1" | "true")),
        })?;
    }
    Ok(table)
}

fn parse_cell(node: Node, shared_strings: &[String]) -> Result<Cell, PayrollFileError> {
    let value = list_elements(node, "v")
        .next()
        .and_then(|value| value.text())
        .unwrap_or_default();
    Ok(match node.attribute("t") {
        Some("inlineStr") => Cell::from_text(&collect_text(node)),
        Some("s") => {
            let text = value
                .parse()
                .ok()
                .and_then(|index: usize| shared_strings.get(index));
            Cell::from_text(
                text.ok_or_else(|| describe_error(format!("shared string {value:?} is missing")))?,
            )
        }
        Some("b") => Cell::from_text(if value == "1" { "TRUE" } else { "FALSE" }),
        None | Some("n") => {
            let number =
                Decimal::from_str_exact(value).or_else(|_| Decimal::from_scientific(value));
            let rounded = number
                .ok()
                .and_then(|number| number.round_sf(SIGNIFICANT_DIGIT_COUNT));
            Cell {
                text: rounded
                    .map_or_else(|| value.to_owned(), |number| number.normalize().to_string()),
                is_number: true,
            }
        }
        Some(_) => Cell::from_text(value),
    })
}

/// Joins the runs of a rich text, without phonetic guides.
fn collect_text(node: Node) -> String {
    let runs = list_elements(node, "t").filter(|run| {
        !run.parent()
            .is_some_and(|parent| parent.has_tag_name("rPh"))
    });
    runs.filter_map(|run| run.text()).collect()
}

/// Skips a match within another one, which would multiply the time and memory of reading its text.
fn list_elements<'a, 'input>(
    node: Node<'a, 'input>,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'input>> {
    let mut previous_end = 0;
    node.descendants().filter(move |node| {
        let is_match = node.has_tag_name(name) && node.range().start >= previous_end;
        if is_match {
            previous_end = node.range().end;
        }
        is_match
    })
}

fn describe_error(cause: impl ToString) -> PayrollFileError {
    PayrollFileError::InvalidWorkbook {
        cause: cause.to_string(),
    }
}
