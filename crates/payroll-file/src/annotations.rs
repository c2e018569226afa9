//! What a clerk can add to a row without changing its address or amount, and that may withhold its wage.

use crate::{
    columns::Columns,
    control::Doubt,
    table::{Row, Table},
    words::has_only_known_words,
};

/// What starts a line that is commented out.
const COMMENT_MARKS: [&str; 5] = ["#", "//", "/*", "--", "~~"];
const COMBINING_STROKES: [char; 2] = ['\u{335}', '\u{336}'];
/// The most characters that a doubt quotes.
const MAX_QUOTE_LENGTH: usize = 200;

/// Content of a sheet that is in no cell.
pub(crate) struct Annotation {
    pub kind: AnnotationKind,
    /// `None` if it applies to the whole sheet.
    pub line_number: Option<u64>,
    pub text: String,
}

#[derive(Clone, Copy)]
pub(crate) enum AnnotationKind {
    Comment,
    TextBox,
    /// A header or a footer of the printed page, with its formatting codes.
    PrintHeader,
    /// A conditional format that strikes text through. The text is its range.
    ConditionalStrike,
}

impl Annotation {
    /// Returns the cause of a doubt, unless the annotation is known to be harmless.
    fn describe_doubt(&self) -> Option<String> {
        let (name, text) = match self.kind {
            AnnotationKind::Comment => ("a cell has the comment", self.text.clone()),
            AnnotationKind::TextBox => ("a text box has", self.text.clone()),
            AnnotationKind::PrintHeader => (
                "the print header or footer has",
                remove_print_codes(&self.text),
            ),
            AnnotationKind::ConditionalStrike => (
                "a conditional format can strike through the cells",
                self.text.clone(),
            ),
        };
        let is_title = matches!(
            self.kind,
            AnnotationKind::TextBox | AnnotationKind::PrintHeader
        );
        let quote = String::from_iter(text.trim().chars().take(MAX_QUOTE_LENGTH));
        (!(is_title && has_only_known_words(&text)))
            .then(|| format!("{name} {quote:?}, so a row may not be due"))
    }
}

/// Replaces each code, such as `&P`, `&12`, `&KFF0000` and `&"Arial,Bold"`, with a space.
fn remove_print_codes(text: &str) -> String {
    const COLOR_LENGTH: usize = 6;
    let (mut plain, mut characters) = (String::new(), text.chars().peekable());
    while let Some(character) = characters.next() {
        if character != '&' {
            plain.push(character);
            continue;
        }
        plain.push(' ');
        match characters.next() {
            Some('"') => while characters.next().is_some_and(|character| character != '"') {},
            Some('K') => characters.by_ref().take(COLOR_LENGTH).for_each(drop),
            Some('0'..='9') => while characters.next_if(char::is_ascii_digit).is_some() {},
            _ => {}
        }
    }
    plain
}

fn has_comment_mark(row: &Row) -> bool {
    let text = &row.get_cell(0).text;
    // A dash by itself stands for an empty cell.
    (COMMENT_MARKS.iter()).any(|mark| text.starts_with(mark)) && !text.trim_matches('-').is_empty()
}

/// Returns a doubt for each annotation of `table`, and for each of `wages` that is struck through in
/// part or commented out.
pub(crate) fn list_annotation_doubts(
    table: &Table,
    columns: &Columns,
    wages: &[&Row],
) -> Vec<Doubt> {
    let mut doubts = Vec::from_iter(table.annotations.iter().filter_map(|annotation| {
        Some(Doubt {
            line: annotation.line_number.unwrap_or(table.rows[0].line_number),
            cause: annotation.describe_doubt()?,
        })
    }));
    // Numbers such as `#1041` are no comments if every row has one.
    let is_number = |row: &&Row| {
        (row.get_cell(0).text.strip_prefix('#')).is_some_and(|text| text.contains(char::is_numeric))
    };
    let has_marked_numbers = wages.iter().all(is_number);
    for row in wages {
        let struck_index = (row.struck_columns.first().copied())
            .or_else(|| (row.cells.iter()).position(|cell| cell.text.contains(COMBINING_STROKES)));
        if let Some(index) = struck_index {
            let column = columns.describe_column(index);
            let cause = format!("column {column} is struck through, so the row may not be due");
            doubts.push(Doubt::new(row, cause));
        } else if !has_marked_numbers && has_comment_mark(row) {
            let text = &row.get_cell(0).text;
            let cause = format!("the row starts with {text:?}, so it may be commented out");
            doubts.push(Doubt::new(row, cause));
        }
    }
    doubts
}
