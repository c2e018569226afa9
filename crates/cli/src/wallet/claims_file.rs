//! Streams the CSV files of `claims`, which can have millions of rows.

use std::{
    fs::File,
    io::{BufRead, BufReader, Read, Seek},
    path::Path,
};

use csv::{ErrorKind, ReaderBuilder, StringRecord, Terminator, Trim};
use shardnote_wallet::{WalletError, claims::ClaimRow};

type Result<T> = std::result::Result<T, WalletError>;

const MAX_HEADER_LENGTH: u64 = 64 << 10;

/// Returns the rows of a UTF-8 file whose header has the columns `reference` and `amount`.
pub(super) fn read_rows(path: &Path) -> Result<impl Iterator<Item = Result<ClaimRow>> + use<>> {
    let refuse = |cause: &str| WalletError::from_invalid_argument(format!("file={path:?} {cause}"));
    let to_error = WalletError::from_path(path);
    let mut file = BufReader::new(File::open(path).map_err(&to_error)?);
    let mut header = Vec::new();
    ((&mut file)
        .take(MAX_HEADER_LENGTH)
        .read_until(b'\n', &mut header))
    .and_then(|_| file.rewind())
    .map_err(&to_error)?;
    if header.contains(&0) {
        return Err(refuse("is UTF-16 or a workbook; save it as CSV in UTF-8"));
    }
    let delimiter = header.iter().find(|byte| b",;\t".contains(byte));
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter.copied().unwrap_or(b','))
        // The default terminator leaves the line feed of a CRLF to the next record, and miscounts lines.
        .terminator(Terminator::Any(b'\n'))
        .trim(Trim::Headers)
        .flexible(true)
        .from_reader(file.chain(&b"\n"[..]));
    let names = reader.headers().map_err(convert_csv_error)?.clone();
    let find_column = |name: &str| {
        let mut indexes = (0..names.len()).filter(|&index| names[index].eq_ignore_ascii_case(name));
        match (indexes.next(), indexes.next()) {
            (Some(index), None) => Ok(index),
            _ => Err(refuse(&format!(
                "must have exactly one column named \"{name}\" in its first line"
            ))),
        }
    };
    let columns = (find_column("reference")?, find_column("amount")?);
    let mut record = StringRecord::new();
    Ok(std::iter::from_fn(move || {
        loop {
            match reader.read_record(&mut record) {
                Err(error) => return Some(Err(convert_csv_error(error))),
                Ok(false) => return None,
                Ok(true) if record.as_slice().trim().is_empty() => {}
                Ok(true) => {
                    // A record's own position is before the empty lines that precede it.
                    let line_count = 1 + record.as_slice().matches('\n').count() as u64;
                    let line_number = (reader.position().line().saturating_sub(line_count))
                        .max(get_line_number(record.position()));
                    return Some(parse_row(&record, line_number, names.len(), columns));
                }
            }
        }
    }))
}

fn parse_row(
    record: &StringRecord,
    line_number: u64,
    column_count: usize,
    (reference, amount): (usize, usize),
) -> Result<ClaimRow> {
    let refuse =
        |cause: String| WalletError::from_invalid_argument(format!("line {line_number}: {cause}"));
    if record.len() != column_count {
        return Err(refuse(format!(
            "the row has {} cells, and the header {column_count}",
            record.len()
        )));
    }
    Ok(ClaimRow {
        line_number,
        reference: (record[reference].trim().parse())
            .map_err(|error| refuse(format!("the reference is invalid: {error}")))?,
        amount: (record[amount].parse()).map_err(|error| refuse(format!("{error}")))?,
    })
}

fn get_line_number(position: Option<&csv::Position>) -> u64 {
    position.map_or(1, csv::Position::line)
}

fn convert_csv_error(error: csv::Error) -> WalletError {
    let cause = match error.kind() {
        ErrorKind::Utf8 { .. } => "the text is not UTF-8; save the file as CSV in UTF-8".into(),
        _ => error.to_string(),
    };
    let line_number = get_line_number(error.position());
    WalletError::from_invalid_argument(format!("line {line_number}: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_contents(contents: &[u8]) -> std::result::Result<Vec<(u64, String, u64)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, contents).unwrap();
        let rows = read_rows(file.path()).and_then(Iterator::collect::<Result<Vec<_>>>);
        let convert = |row: ClaimRow| (row.line_number, row.reference.to_string(), row.amount.0);
        rows.map(|rows| rows.into_iter().map(convert).collect())
            .map_err(|error| error.to_string())
    }

    #[test]
    fn saved_forms_have_the_same_rows() {
        for contents in [
            "reference,amount\n007,12.50\n李,3\n",
            "\u{feff}Reference,Amount\r\n007,12.50\r\n李,3\r\n,\r\n",
            "\"amount\",\"reference\"\r\n\"12.50\",\"007\"\r\n3,李\r\n\r\n",
            "name;AMOUNT;reference\n\"Li, Ana\"; 12.5 ;007\nBo;3.00;李",
            "reference\tamount\n\"007\"\t12.50\n李\t3\n\n",
        ] {
            let expected = vec![(2, "007".into(), 1250), (3, "李".into(), 300)];
            assert_eq!(
                read_contents(contents.as_bytes()),
                Ok(expected),
                "{contents}"
            );
        }
    }

    #[test]
    fn errors_name_their_line_and_cause() {
        for (contents, expected) in [
            (&b"007,12.50\n"[..], "one column named \"reference\""),
            (b"reference,amount,amount\n", "one column named \"amount\""),
            (b"reference,amount\n\n\r\na,x", "line 4: amount="),
            (b"\xff\xfer\0e\0", "UTF-16"),
            (
                b"reference,amount\na,1,250.00\n",
                "line 2: the row has 3 cells",
            ),
            (
                b"reference;amount\r\na;1\r\nb;12,50\r\n",
                "line 3: amount=\"12,50\"",
            ),
            (
                b"reference,amount\nM\xfcller,1\n",
                "line 2: the text is not UTF-8",
            ),
            (
                b"amount,reference\n1,\"a\n2,b\n",
                "line 2: the reference is invalid",
            ),
        ] {
            let error = read_contents(contents).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
