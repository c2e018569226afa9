//! Office Open XML workbooks.
//!
//! The sheets are parsed here because spreadsheet libraries report neither hidden rows and columns
//! nor number formats, and do not limit decompression.

use std::{
    collections::{HashMap, HashSet},
    io::{Cursor, Read},
};

use roxmltree::{Document, Node};
use rust_decimal::Decimal;
use zip::ZipArchive;

use crate::{
    MAX_COLUMN_COUNT, MAX_FILE_SIZE,
    annotations::{Annotation, AnnotationKind},
    columns::parse_column_letters,
    error::PayrollFileError,
    number_format::{CellFormat, NumberFormat},
    table::{Cell, CellKind, Row, Table},
};

/// A value within 0.0001 of a whole cent is that cent: binary arithmetic makes 50.0999999999999 of
/// `1250.1-1200`.
const MAX_ROUNDING_ERROR: Decimal = Decimal::from_parts(1, 0, 0, false, 4);

/// What the cells of all sheets refer to.
#[derive(Default)]
struct SharedParts {
    strings: Vec<String>,
    /// The indexes of the `strings` with a run that is struck through.
    struck_strings: HashSet<usize>,
    /// By style index.
    formats: Vec<CellFormat>,
    /// The indexes of the styles whose font is struck through.
    struck_styles: HashSet<usize>,
    /// The same for the styles of conditional formats.
    struck_conditional_styles: HashSet<usize>,
    /// Whether the writer has marked the stored results of all formulas as outdated.
    needs_calculation: bool,
}

/// The parts of a workbook, with one limit on the sum of their uncompressed sizes.
struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    remaining_size: usize,
    /// Of the main part, with its final slash.
    directory: String,
}

/// Returns the sheet named `sheet_name`, or else the only visible sheet that holds an address.
pub(crate) fn read_table(
    contents: &[u8],
    sheet_name: Option<&str>,
) -> Result<Table, PayrollFileError> {
    let archive = ZipArchive::new(Cursor::new(contents)).map_err(describe_error)?;
    let mut package = Package {
        archive,
        remaining_size: MAX_FILE_SIZE,
        directory: "xl/".into(),
    };
    let workbook_name = package.locate_workbook()?;
    let relationships = package.read_part(&format!("_rels/{workbook_name}.rels"))?;
    let relationships = Document::parse(&relationships).map_err(describe_error)?;
    let find_target = |is_match: &dyn Fn(&Node) -> bool| {
        relationships
            .descendants()
            .find(is_match)?
            .attribute("Target")
    };

    let mut read_related_part = |suffix: &str| {
        find_target(&|node| has_relationship_type(node, suffix))
            .map(|target| package.read_part(target))
            .transpose()
    };
    let mut shared = SharedParts::default();
    if let Some(part) = read_related_part("/sharedStrings")? {
        let document = Document::parse(&part).map_err(describe_error)?;
        shared
            .strings
            .extend(list_elements(document.root(), "si").map(collect_text));
        shared.struck_strings = list_struck_indexes(list_elements(document.root(), "si"));
    }
    if let Some(part) = read_related_part("/styles")? {
        let document = Document::parse(&part).map_err(describe_error)?;
        shared.formats = parse_formats(document.root());
        shared.struck_styles = list_struck_styles(document.root());
        shared.struck_conditional_styles =
            list_struck_indexes(list_elements(document.root(), "dxf"));
    }

    let workbook = package.read_part(&workbook_name)?;
    let workbook = Document::parse(&workbook).map_err(describe_error)?;
    shared.needs_calculation = list_elements(workbook.root(), "calcPr")
        .any(|node| matches!(node.attribute("fullCalcOnLoad"), Some("1" | "true")));
    let (mut candidates, mut hidden_names) = (Vec::new(), Vec::new());
    let mut sheets: Vec<_> = list_elements(workbook.root(), "sheet").collect();
    // The named sheet comes first, so that no fault of another one refuses it.
    sheets.sort_by_key(|sheet| sheet.attribute("name") != sheet_name);
    for sheet in sheets {
        let name = sheet.attribute("name").unwrap_or_default();
        let id = sheet
            .attributes()
            .find(|attribute| attribute.name() == "id")
            .map(|attribute| attribute.value());
        let target = find_target(&|node| id.is_some() && node.attribute("Id") == id)
            .ok_or_else(|| describe_error(format!("sheet {name:?} has no part")))?;
        let part = package.read_part(target)?;
        let mut table = parse_sheet(&part, &shared, &mut package.remaining_size)?;
        table.sheet_name = Some(name.to_owned());
        if table.rows.iter().any(Row::contains_address) {
            table.annotations.extend(package.read_annotations(target)?);
        }
        if sheet_name == Some(name) {
            return Ok(table);
        }
        if table.rows.iter().any(Row::contains_address) {
            match sheet.attribute("state") {
                None | Some("visible") => candidates.push((name.to_owned(), table)),
                Some(_) => hidden_names.push(name.to_owned()),
            }
        }
    }
    match candidates.len() {
        0 if !hidden_names.is_empty() => Err(PayrollFileError::HiddenSheet {
            sheet_names: hidden_names,
        }),
        0 => Err(PayrollFileError::NoAddress),
        1 if sheet_name.is_none() => Ok(candidates.remove(0).1),
        _ => Err(PayrollFileError::AmbiguousSheet {
            sheet_names: candidates.into_iter().map(|(name, _)| name).collect(),
        }),
    }
}

fn has_relationship_type(node: &Node, suffix: &str) -> bool {
    node.attribute("Type")
        .is_some_and(|kind| kind.ends_with(suffix))
}

impl Package<'_> {
    /// Sets `directory`, and returns the name of the main part in it. Some writers name none.
    fn locate_workbook(&mut self) -> Result<String, PayrollFileError> {
        if self.find_part("_rels/.rels").is_none() {
            return Ok("workbook.xml".into());
        }
        let relationships = self.read_part("/_rels/.rels")?;
        let relationships = Document::parse(&relationships).map_err(describe_error)?;
        let path = (relationships.descendants())
            .find(|node| has_relationship_type(node, "/officeDocument"))
            .and_then(|node| node.attribute("Target"))
            .ok_or_else(|| describe_error("the package names no main part"))?
            .trim_start_matches('/');
        let (directory, name) = split_path(path);
        self.directory = directory.to_owned();
        Ok(name.to_owned())
    }

    /// The names of parts are not case-sensitive.
    fn find_part(&self, path: &str) -> Option<usize> {
        (self.archive.file_names())
            .position(|name| name.is_ok_and(|name| name.eq_ignore_ascii_case(path)))
    }

    /// Returns the comments and the text boxes of the sheet in the part `sheet_target`.
    fn read_annotations(
        &mut self,
        sheet_target: &str,
    ) -> Result<Vec<Annotation>, PayrollFileError> {
        let sheet_path = resolve_path(&self.directory, sheet_target);
        let (directory, name) = split_path(&sheet_path);
        let relationships_path = format!("{directory}_rels/{name}.rels");
        let mut annotations = Vec::new();
        if self.find_part(&relationships_path).is_none() {
            return Ok(annotations);
        }
        let relationships = self.read_part(&format!("/{relationships_path}"))?;
        let relationships = Document::parse(&relationships).map_err(describe_error)?;
        for (suffix, element_name, kind) in [
            (
                "/threadedComment",
                "threadedComment",
                AnnotationKind::Comment,
            ),
            ("/comments", "comment", AnnotationKind::Comment),
            ("/drawing", "txBody", AnnotationKind::TextBox),
        ] {
            let nodes =
                (relationships.descendants()).filter(|node| has_relationship_type(node, suffix));
            for target in nodes.filter_map(|node| node.attribute("Target")) {
                let part = self.read_part(&format!("/{}", resolve_path(directory, target)))?;
                let document = Document::parse(&part).map_err(describe_error)?;
                annotations.extend(list_elements(document.root(), element_name).map(|node| {
                    let texts = node.descendants().filter(Node::is_text);
                    Annotation {
                        kind,
                        line_number: (node.attribute("ref").and_then(parse_reference))
                            .map(|(line_number, _)| line_number),
                        text: texts.filter_map(|node| node.text()).collect(),
                    }
                }));
            }
        }
        Ok(annotations)
    }

    /// `target` is absolute, or relative to the workbook's directory.
    fn read_part(&mut self, target: &str) -> Result<String, PayrollFileError> {
        let path = resolve_path(&self.directory, target);
        let index = self
            .find_part(&path)
            .ok_or_else(|| describe_error(format!("the part {path:?} is missing")))?;
        let part = self.archive.by_index(index).map_err(describe_error)?;
        let mut bytes = Vec::new();
        part.take(self.remaining_size as u64 + 1)
            .read_to_end(&mut bytes)
            .map_err(describe_error)?;
        consume_size(&mut self.remaining_size, bytes.len())?;
        String::from_utf8(bytes).map_err(describe_error)
    }
}

/// Returns the directory of `path`, with its final slash, and the name.
fn split_path(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |index| index + 1))
}

/// Returns the path of `target`, which is absolute or relative to `directory`, without a leading slash.
fn resolve_path(directory: &str, target: &str) -> String {
    let directory = if target.starts_with('/') {
        ""
    } else {
        directory
    };
    let mut segments = Vec::new();
    for segment in directory.split('/').chain(target.split('/')) {
        match segment {
            "" | "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}

/// Tells whether a font, a rich text or a conditional style strikes text through.
fn is_struck(node: Node) -> bool {
    list_elements(node, "strike")
        .any(|strike| !matches!(strike.attribute("val"), Some("0" | "false")))
}

fn list_struck_indexes<'a>(nodes: impl Iterator<Item = Node<'a, 'a>>) -> HashSet<usize> {
    (nodes.enumerate())
        .filter_map(|(index, node)| is_struck(node).then_some(index))
        .collect()
}

fn list_struck_styles(styles: Node) -> HashSet<usize> {
    let fonts = list_elements(styles, "fonts").flat_map(|list| list_elements(list, "font"));
    let struck_fonts = list_struck_indexes(fonts);
    (list_elements(styles, "cellXfs").flat_map(|list| list_elements(list, "xf")))
        .enumerate()
        .filter(|&(_, style)| struck_fonts.contains(&parse_index(style, "fontId").unwrap_or(0)))
        .map(|(index, _)| index)
        .collect()
}

fn parse_index(node: Node, attribute_name: &str) -> Option<usize> {
    node.attribute(attribute_name)?.parse().ok()
}

fn is_cell_struck(cell: Node, shared: &SharedParts) -> bool {
    let string_index = (list_elements(cell, "v").next())
        .filter(|_| cell.attribute("t") == Some("s"))
        .and_then(|value| value.text()?.parse().ok());
    (shared.struck_styles).contains(&parse_index(cell, "s").unwrap_or(0))
        || string_index.is_some_and(|index| shared.struck_strings.contains(&index))
        || is_struck(cell)
}

/// Returns the print headers and footers of `sheet`, and its conditional formats that strike text through.
fn list_sheet_annotations(sheet: Node, shared: &SharedParts) -> Vec<Annotation> {
    let build_annotation = |kind, text: &str| Annotation {
        kind,
        line_number: None,
        text: text.into(),
    };
    let mut annotations = Vec::new();
    for node in sheet.children() {
        if node.has_tag_name("headerFooter") {
            let texts = node
                .children()
                .filter_map(|part| part.first_child()?.text());
            annotations
                .extend(texts.map(|text| build_annotation(AnnotationKind::PrintHeader, text)));
            continue;
        }
        let is_conditional =
            node.has_tag_name("conditionalFormatting") || node.has_tag_name("extLst");
        let has_struck_style = |rule: Node| {
            is_struck(rule)
                || parse_index(rule, "dxfId")
                    .is_some_and(|index| shared.struck_conditional_styles.contains(&index))
        };
        if is_conditional && list_elements(node, "cfRule").any(has_struck_style) {
            let range = node.attribute("sqref").unwrap_or_default();
            annotations.push(build_annotation(AnnotationKind::ConditionalStrike, range));
        }
    }
    annotations
}

fn consume_size(remaining_size: &mut usize, size: usize) -> Result<(), PayrollFileError> {
    *remaining_size = remaining_size
        .checked_sub(size)
        .ok_or(PayrollFileError::TooLarge)?;
    Ok(())
}

fn parse_formats(styles: Node) -> Vec<CellFormat> {
    let parse_id = |node: Node| {
        node.attribute("numFmtId")
            .and_then(|id| id.parse::<u32>().ok())
    };
    let defined_formats: HashMap<_, _> = list_elements(styles, "numFmts")
        .flat_map(|list| list_elements(list, "numFmt"))
        .filter_map(|node| {
            Some((
                parse_id(node)?,
                CellFormat::from_code(node.attribute("formatCode")?),
            ))
        })
        .collect();
    list_elements(styles, "cellXfs")
        .flat_map(|list| list_elements(list, "xf"))
        .map(|style| parse_id(style).unwrap_or(0))
        .map(|id| {
            defined_formats
                .get(&id)
                .cloned()
                .unwrap_or_else(|| NumberFormat::from_builtin_id(id).into())
        })
        .collect()
}

/// `size_attribute` holds the height of a row or the width of a column.
fn is_hidden(node: Node, size_attribute: &str) -> bool {
    matches!(node.attribute("hidden"), Some("1" | "true"))
        || node
            .attribute(size_attribute)
            .is_some_and(|size| size.parse() == Ok(0.0))
}

fn parse_sheet(
    part: &str,
    shared: &SharedParts,
    remaining_size: &mut usize,
) -> Result<Table, PayrollFileError> {
    let document = Document::parse(part).map_err(describe_error)?;
    let mut table = Table {
        annotations: list_sheet_annotations(document.root_element(), shared),
        ..Table::default()
    };
    for columns in list_elements(document.root(), "col").filter(|&node| is_hidden(node, "width")) {
        let [first, last] = ["min", "max"].map(|name| {
            columns
                .attribute(name)
                .and_then(|number| number.parse().ok())
                .unwrap_or(0usize)
        });
        table
            .hidden_columns
            .extend(first.saturating_sub(1)..last.min(MAX_COLUMN_COUNT));
    }
    let mut line_number: u64 = 0;
    for row in list_elements(document.root(), "row") {
        line_number = row
            .attribute("r")
            .and_then(|number| number.parse().ok())
            .unwrap_or(line_number.saturating_add(1));
        let (mut cells, mut outdated_columns) = (Vec::new(), Vec::new());
        let (mut struck_columns, mut next_column_index) = (Vec::new(), 0);
        for node in list_elements(row, "c") {
            let letters = node
                .attribute("r")
                .map(|reference| reference.trim_end_matches(char::is_numeric));
            let column_index = letters
                .and_then(parse_column_letters)
                .unwrap_or(next_column_index);
            next_column_index = column_index + 1;
            let cell = parse_cell(node, shared)?;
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
            if is_cell_struck(node, shared) {
                struck_columns.push(column_index);
            }
            if shared.needs_calculation && list_elements(node, "f").next().is_some() {
                outdated_columns.push(column_index);
            }
        }
        table.push_row(Row {
            line_number,
            cells,
            is_hidden: is_hidden(row, "ht"),
            is_quoted: false,
            outdated_columns,
            struck_columns,
        })?;
    }
    let merged_ranges = list_elements(document.root(), "mergeCell");
    let merged_ranges = merged_ranges.filter_map(|node| node.attribute("ref")?.split_once(':'));
    clear_covered_cells(&mut table, merged_ranges, remaining_size)?;
    Ok(table)
}

/// Returns the line number and the column index of a reference such as `B7`.
fn parse_reference(reference: &str) -> Option<(u64, usize)> {
    let (letters, digits) = reference.split_at(reference.find(|c: char| c.is_ascii_digit())?);
    Some((digits.parse().ok()?, parse_column_letters(letters)?))
}

/// A merged range displays only its first cell, but the others may keep their values.
fn clear_covered_cells<'a>(
    table: &mut Table,
    ranges: impl Iterator<Item = (&'a str, &'a str)>,
    remaining_size: &mut usize,
) -> Result<(), PayrollFileError> {
    table.rows.sort_by_key(|row| row.line_number);
    for (first, last) in ranges {
        let (start, end) = (parse_reference(first).zip(parse_reference(last)))
            .ok_or_else(|| describe_error(format!("merged range {first:?}:{last:?} is invalid")))?;
        let row_index = table.rows.partition_point(|row| row.line_number < start.0);
        for row in (table.rows[row_index..].iter_mut()).take_while(|row| row.line_number <= end.0) {
            let first_index = start.1 + usize::from(row.line_number == start.0);
            let cells = row.cells.iter_mut().take(end.1 + 1).skip(first_index);
            // Overlapping ranges would multiply the time.
            consume_size(remaining_size, 1 + cells.len())?;
            cells.for_each(|cell| *cell = Cell::default());
        }
    }
    table.rows.retain(|row| !row.get_filled_cells().is_empty());
    Ok(())
}

fn parse_cell(node: Node, shared: &SharedParts) -> Result<Cell, PayrollFileError> {
    let value = list_elements(node, "v")
        .next()
        .map(|value| value.text().unwrap_or_default());
    // Only a formula of type `str` can have the empty text as its result.
    let has_result =
        value.is_some_and(|value| !value.is_empty() || node.attribute("t") == Some("str"));
    if !has_result && list_elements(node, "f").next().is_some() {
        return Ok(Cell {
            text: "=".into(),
            kind: CellKind::UncomputedFormula,
        });
    }
    let value = value.unwrap_or_default();
    Ok(match node.attribute("t") {
        Some("inlineStr") => Cell::from_text(&collect_text(node)),
        Some("s") => {
            let text = value
                .parse()
                .ok()
                .and_then(|index: usize| shared.strings.get(index));
            Cell::from_text(
                text.ok_or_else(|| describe_error(format!("shared string {value:?} is missing")))?,
            )
        }
        Some("b") => Cell::from_text(if value == "1" { "TRUE" } else { "FALSE" }),
        Some("e") => Cell {
            text: value.into(),
            kind: CellKind::Error,
        },
        None | Some("n") => {
            let style_index = node.attribute("s").and_then(|index| index.parse().ok());
            let format = shared.formats.get(style_index.unwrap_or(0usize));
            parse_number(value, format.unwrap_or(&NumberFormat::General.into()))
        }
        Some(_) => Cell::from_text(&unescape_text(value)),
    })
}

fn parse_number(value: &str, format: &CellFormat) -> Cell {
    let Ok(exact) = Decimal::from_str_exact(value).or_else(|_| Decimal::from_scientific(value))
    else {
        return Cell {
            text: value.into(),
            kind: CellKind::FormattedNumber,
        };
    };
    let cents = exact.round_dp(2);
    let number = if (exact - cents).abs() <= MAX_ROUNDING_ERROR {
        cents
    } else {
        exact
    }
    .normalize();
    let kind = match format.number_format {
        NumberFormat::Fixed(place_count) if place_count < number.scale() as usize => {
            CellKind::RoundedNumber
        }
        NumberFormat::Fixed(place_count)
            if place_count > number.scale() as usize
                || format.min_digit_count > number.trunc().to_string().len() =>
        {
            CellKind::PaddedNumber
        }
        NumberFormat::General | NumberFormat::Fixed(_) if format.has_unit => CellKind::PaddedNumber,
        NumberFormat::General | NumberFormat::Fixed(_) => CellKind::Number,
        NumberFormat::NonMonetary => CellKind::NonMonetaryNumber,
        NumberFormat::Other => CellKind::FormattedNumber,
    };
    Cell {
        text: format!("{number}{}", format.currency),
        kind,
    }
}

/// Decodes escapes such as `_x000D_`.
fn unescape_text(mut text: &str) -> String {
    let mut unescaped = String::new();
    while let Some((prefix, suffix)) = text.split_once("_x") {
        unescaped += prefix;
        let escape = suffix.split_at_checked(4).and_then(|(digits, rest)| {
            Some((
                char::from_u32(u32::from_str_radix(digits, 16).ok()?)?,
                rest.strip_prefix('_')?,
            ))
        });
        match escape {
            Some((character, _)) => unescaped.push(character),
            None => unescaped += "_x",
        }
        text = escape.map_or(suffix, |(_, rest)| rest);
    }
    unescaped + text
}

/// Joins the runs of a rich text, without phonetic guides.
fn collect_text(node: Node) -> String {
    let runs = list_elements(node, "t").filter(|run| {
        !run.parent()
            .is_some_and(|parent| parent.has_tag_name("rPh"))
    });
    runs.filter_map(|run| Some(apply_script(run, unescape_text(run.text()?))))
        .collect()
}

/// Gives the digits of a raised or lowered run their own characters, which are part of no amount.
fn apply_script(run: Node, text: String) -> String {
    let script = (run
        .prev_sibling_element()
        .filter(|node| node.has_tag_name("rPr")))
    .and_then(|properties| {
        list_elements(properties, "vertAlign")
            .next()?
            .attribute("val")
    });
    let digits = match script {
        Some("superscript") => "⁰¹²³⁴⁵⁶⁷⁸⁹",
        Some("subscript") => "₀₁₂₃₄₅₆₇₈₉",
        _ => return text,
    };
    let convert_digit = |character: char| digits.chars().nth(character.to_digit(10)? as usize);
    (text
        .chars()
        .map(|character| convert_digit(character).unwrap_or(character)))
    .collect()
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
