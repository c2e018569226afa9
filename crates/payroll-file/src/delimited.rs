//! Comma-, semicolon- and tab-separated text.

use std::io;

use encoding_rs::Encoding;

use crate::{
    MAX_COLUMN_COUNT,
    error::{PayrollFileError, RowError},
    table::{Cell, Row, Table},
    text::{DELIMITERS, TextEncoding, create_csv_reader},
};

pub(crate) fn read_table(
    contents: &[u8],
    encoding: Option<&'static Encoding>,
) -> Result<Table, PayrollFileError> {
    let encoding = TextEncoding::detect(contents, encoding)?;
    let text = io::read_to_string(encoding.decode(contents))?;
    let delimiter = find_delimiter(&text);
    let mut reader = create_csv_reader(text.as_bytes(), delimiter);
    let mut table = Table {
        encoding: Some(encoding.encoding),
        delimiter: Some(delimiter),
        lacks_final_line_break: !text.ends_with('\n'),
        is_encoding_guessed: encoding.is_guessed,
        ..Table::default()
    };
    for record in reader.records() {
        let record = record.expect("flexible parsing of a string cannot fail");
        let position = record.position().expect("the reader sets the position");
        // The reader's position is before the empty lines that it skipped.
        let skipped_line_count = text[position.byte() as usize..]
            .bytes()
            .take_while(|byte| *byte == b'\n')
            .count();
        let line_number = position.line() + skipped_line_count as u64;
        let cells: Vec<_> = record
            .iter()
            .take(MAX_COLUMN_COUNT + 1)
            .map(Cell::from_text)
            .collect();
        // An unclosed quote makes one cell of the following lines, whose wages would go unpaid.
        if record.iter().zip(&cells).any(|(field, cell)| {
            field.contains('\n') && field.contains(DELIMITERS) && cell.contains_address()
        }) {
            return Err(RowError::MisplacedAddress.at_line(line_number));
        }
        let mut source = text[position.byte() as usize + skipped_line_count..].chars();
        let is_quoted = record.iter().all(|field| {
            let quoted = format!("\"{}\"", field.replace('"', "\"\""));
            let rest = source.as_str().strip_prefix(&quoted);
            source = rest.unwrap_or(source.as_str()).chars();
            source.next();
            rest.is_some() || field.is_empty()
        });
        table.push_row(Row {
            line_number,
            cells,
            is_hidden: false,
            outdated_columns: Vec::new(),
            struck_columns: Vec::new(),
            is_quoted,
        })?;
    }
    Ok(table)
}

/// The delimiter is the character that borders the first address, which contains none.
fn find_delimiter(text: &str) -> char {
    let mut previous_delimiter = None;
    for field in
        text.split_inclusive(|character| character == '\n' || DELIMITERS.contains(&character))
    {
        let delimiter = field
            .chars()
            .last()
            .filter(|character| DELIMITERS.contains(character));
        if Cell::from_text(field).contains_address() {
            return delimiter.or(previous_delimiter).unwrap_or(DELIMITERS[0]);
        }
        previous_delimiter = delimiter;
    }
    DELIMITERS[0]
}
