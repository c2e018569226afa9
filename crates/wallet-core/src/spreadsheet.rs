//! Writes CSV that a spreadsheet opens without running or converting the text that users wrote.

use std::io;

/// Makes Excel read the file as UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// A spreadsheet displays a longer integer with an exponent.
const MAX_PLAIN_DIGIT_COUNT: usize = 11;

/// Returns the CSV of `rows`, whose text cells have passed through [`escape_text`].
pub fn format_csv<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Vec<u8> {
    let write_rows = || {
        let mut writer = CsvWriter::new(Vec::new(), header)?;
        rows.into_iter().try_for_each(|row| writer.write_row(row))?;
        writer.finish()
    };
    write_rows().expect("writing to memory cannot fail")
}

/// Like [`format_csv`], for more rows than fit in memory.
pub struct CsvWriter<W: io::Write, const N: usize>(csv::Writer<W>);

impl<W: io::Write, const N: usize> CsvWriter<W, N> {
    pub fn new(mut output: W, header: [&str; N]) -> io::Result<Self> {
        output.write_all(BYTE_ORDER_MARK.as_bytes())?;
        let mut builder = csv::WriterBuilder::new();
        let mut writer = Self(
            builder
                .terminator(csv::Terminator::CRLF)
                .from_writer(output),
        );
        writer.write_row(header.map(String::from)).map(|()| writer)
    }

    pub fn write_row(&mut self, row: [String; N]) -> io::Result<()> {
        Ok(self.0.write_record(row)?)
    }

    /// Writes the buffered rows.
    pub fn finish(self) -> io::Result<W> {
        self.0.into_inner().map_err(|error| error.into_error())
    }
}

/// Puts an apostrophe before text that could be a formula, a number or a date. A spreadsheet that
/// expects semicolons starts a cell after each one, so the same holds there.
pub fn escape_text(text: &str) -> String {
    let fields = text.split(';').map(|field| {
        let is_plain = (field.trim_start().chars().next()).is_none_or(char::is_alphabetic);
        format!("{}{field}", if is_plain { "" } else { "'" })
    });
    fields.collect::<Vec<_>>().join(";")
}

/// Like [`escape_text`], for the number of an employee or a member. An integer that a spreadsheet keeps
/// unchanged gets no apostrophe, so that it can be joined with the file that it came from.
pub fn escape_identifier(text: &str) -> String {
    let is_plain = text.len() <= MAX_PLAIN_DIGIT_COUNT
        && (text.parse::<u64>()).is_ok_and(|number| number.to_string() == text);
    match is_plain {
        true => text.into(),
        false => escape_text(text),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_text() {
        for (text, expected_line) in [
            ("Lunch; tea", "Lunch; tea"),
            ("工资", "工资"),
            ("=1+1", "'=1+1"),
            (" @SUM(A1)", "' @SUM(A1)"),
            ("-5", "'-5"),
            ("＝1", "'＝1"),
            ("0012", "'0012"),
            ("a;=1+1", "a;'=1+1"),
            ("a,\"b\"", "\"a,\"\"b\"\"\""),
        ] {
            let csv = String::from_utf8(format_csv(["memo"], [[escape_text(text)]])).unwrap();
            assert_eq!(csv, format!("\u{feff}memo\r\n{expected_line}\r\n"));
        }
    }
}
