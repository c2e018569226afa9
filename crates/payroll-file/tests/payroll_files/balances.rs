//! The files of opening balances.

use std::io::BufReader;

use shardnote_payroll_file::BalanceFormat;

/// Returns the line, the reference and the amount of each row. The small buffer splits characters and line ends.
fn read_contents(contents: &[u8]) -> Result<Vec<(u64, String, u64)>, String> {
    let open_file = || BufReader::with_capacity(5, contents);
    let format = BalanceFormat::detect(|| Ok(open_file()), None, None);
    let rows =
        format.and_then(|format| format.read_rows(open_file()).collect::<Result<Vec<_>, _>>());
    let rows = rows.map_err(|error| error.to_string())?.into_iter();
    Ok((rows.map(|row| (row.line_number, row.reference.to_string(), row.amount.0))).collect())
}

#[test]
fn saved_forms_have_the_same_rows() {
    for (contents, first_line_number) in [
        ("reference,amount\n007,1250.50\n李,3\n", 2),
        (
            "\u{feff}Reference,Amount\r\n007,1250.50\r\n李,3\r\n,\r\n",
            2,
        ),
        (
            "\"amount\",\"reference\"\r\n\"1,250.50\",\"007\"\r\n3,李\r\n\r\n",
            2,
        ),
        (
            "name;AMOUNT;reference\n\"Li, Ana\"; 1250.5 ;007\nBo;3.00;李",
            2,
        ),
        ("reference\tamount\n\"007\"\t1250.5000\n李\t3\n\n", 2),
        ("reference,amount\r007,1250.50\r李,3\r", 2),
        (
            "Surname, first name;reference;amount\nLi, Ana;007;1.250,50 €\nBo;李;3,00 €\n",
            2,
        ),
        (
            "sep=;\r\n\r\nOpening balances;\r\nreference;amount\r\n007;1250,50\r\n李;3\r\n",
            5,
        ),
        ("reference,amount\n007,1250.50\n李,3\nTotal,1253.50\n", 2),
        (
            "name,reference,amount\nAna,007,1250.50\nBo,李,3\nGrand total,,1253.50\n",
            2,
        ),
    ] {
        let expected = Ok(vec![
            (first_line_number, "007".into(), 125_050),
            (first_line_number + 1, "李".into(), 300),
        ]);
        assert_eq!(read_contents(contents.as_bytes()), expected, "{contents}");
        let marked = format!("\u{feff}{}", contents.trim_start_matches('\u{feff}'));
        let utf_16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(read_contents(&utf_16), expected, "{contents}");
    }
    let western = read_contents(b"reference;name;amount\nM-1;J\xf6rg;2\n");
    assert_eq!(western, Ok(vec![(2, "M-1".into(), 200)]));
}

#[test]
fn errors_name_their_line_and_cause() {
    for (contents, expected) in [
        (&b"007,12.50\n"[..], "one column named \"reference\""),
        (b"reference,amount,amount\n", "one column named \"amount\""),
        (b"reference,amount\n\n\r\na,x", "line 4: amount="),
        (b"PK\x03\x04", "save it as CSV"),
        (b"\xef\xbb\xbfreference,amount\n\xff,1", "not valid UTF-8"),
        (
            b"reference,amount\na,1,250.00\n",
            "line 2: the row has 3 cells",
        ),
        (
            b"reference;amount\r\na;1.50\r\nb;12,50\r\n",
            "line 3: amount=\"12,50\"",
        ),
        (
            b"reference;amount\na;1.250\n",
            "line 2: amount=\"1.250\" is ambiguous",
        ),
        (
            b"reference,amount\nM\xfcller,1\n",
            "line 2: the file is not UTF-8",
        ),
        (
            b"amount,reference\n1,\"a\nb\"\n",
            "line 2: the reference is invalid",
        ),
        (
            b"reference,amount,name\na,1,\"Ana\nb,2,Bo\n",
            "line 2: a quote is not closed",
        ),
        (
            b"reference,amount\na,1\nb,2\nTotal,4\n",
            "line 4: the totals row says 4.00",
        ),
    ] {
        let error = read_contents(contents).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
