//! Writes CSV that a spreadsheet opens without running or converting the text that users wrote.

/// Makes Excel read the file as UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Returns the CSV of `rows`, whose text cells have passed through [`escape_text`].
pub fn format_csv<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new()
        .terminator(csv::Terminator::CRLF)
        .from_writer(Vec::from(BYTE_ORDER_MARK));
    for row in [header.map(String::from)].into_iter().chain(rows) {
        writer
            .write_record(row)
            .expect("writing to memory cannot fail");
    }
    writer.into_inner().expect("writing to memory cannot fail")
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
