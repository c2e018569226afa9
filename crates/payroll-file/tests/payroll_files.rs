//! Files as clerks save them. `@1`, `@2` and `@3` stand for addresses.

use rust_xlsxwriter::Workbook;
use shardnote_payroll_file::{
    DecimalSeparator, MAX_ROW_COUNT, PayrollFileError, ReadOptions, read_payroll,
};

const EXPECTED: [(u8, u64); 2] = [(1, 123_450), (2, 98_700)];

fn expand_addresses(text: &str) -> String {
    text.replace('@', &format!("sn1{}", "q".repeat(140)))
}

fn read_bytes(contents: &[u8], options: &ReadOptions) -> Result<Vec<(u8, u64)>, PayrollFileError> {
    let parse_payee = |text: &str| {
        text.strip_prefix(&expand_addresses("@"))
            .and_then(|index| index.parse().ok())
            .ok_or("bad address".to_owned())
    };
    let payroll = read_payroll(contents, options, parse_payee)?;
    assert_eq!(
        payroll.total,
        payroll.rows.iter().map(|row| row.amount).sum()
    );
    Ok(payroll
        .rows
        .iter()
        .map(|row| (row.payee, row.amount))
        .collect())
}

fn read_text(text: &str) -> Result<Vec<(u8, u64)>, PayrollFileError> {
    read_bytes(expand_addresses(text).as_bytes(), &ReadOptions::default())
}

#[test]
fn reads_the_same_wages_from_every_layout() {
    for text in [
        "@1,1234.50\n@2,987",
        "address,amount\r\n@1,\"1,234.50\"\r\n@2,987.00\r\n",
        "amount,address\r1234.5,@1\r987,@2\r",
        "\u{feff}sep=;\nName;Lohn;Konto\nMüller, A.;1.234,50 €;@1\nB;987,00 €;@2\nSumme;2.221,50 €;\n",
        "Payroll, January 2027\n\n\nid\tname\twallet\tgross\tNet pay\n7\tA\t@1\t2000\t1 234,50\n\t\t\t\t\n8\tB\t @2 \t1500\t987\n\nApproved by: C\n",
        "工号,姓名,钱包地址,实发金额（元）\n1,张三,@1,\"￥1,234.50\"\n2,李四,@2,９８７\n合计,,,2221.50\n",
        "to,amount\n@1,1'234.500\nSubtotal,1234.50\nto,amount\n@2,987\nSubtotal,987\nTotal,2221.50\n",
        "to,palkka\n@1,1234.50\n@2,987\nYhteensä,2221.50\n",
        "to,amount,note\n@1,1234.50,\"two\nlines\"\n@2,987,\n",
    ] {
        assert_eq!(read_text(text), Ok(EXPECTED.into()), "{text}");
    }
}

#[test]
fn reads_the_encodings_that_excel_writes() {
    let text = expand_addresses(
        "一月份员工工资发放明细表\n工号,姓名,钱包地址,实发金额\n1,张三,@1,1234.50\n2,李四,@2,987\n合计,,,2221.50\n",
    );
    let utf_16 = format!("\u{feff}{}", text.replace(',', "\t"))
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let western = encoding_rs::WINDOWS_1252
        .encode(&expand_addresses(
            "Prénom;Adresse;Montant\nZoé;@1;1\u{a0}234,50 €\nRené;@2;987,00 €\n",
        ))
        .0
        .into_owned();
    for contents in [
        encoding_rs::GBK.encode(&text).0.into_owned(),
        utf_16,
        western,
    ] {
        assert_eq!(
            read_bytes(&contents, &ReadOptions::default()),
            Ok(EXPECTED.into())
        );
    }
}

#[test]
fn refuses_with_the_line_and_cause() {
    for (text, expected) in [
        ("to,amount\r\n\r\n\r\n@1,1\r\n@x,2", "line 5: bad address"),
        (
            "to,amount\nsn1qq,5\n@1,1\n@2,2",
            "line 2: the row has no complete address",
        ),
        (
            "A,sn1qq,5\nB,@1,1\nC,@2,2",
            "line 1: the row has no complete address",
        ),
        (
            "name,to,amount\nA,@1,5\nB,,5",
            "line 3: the row has an amount but no complete address",
        ),
        (
            "to,amount\n@1,5\n,5\n@2,5",
            "line 3: the row has an amount but no complete address",
        ),
        ("to,amount\n@1,-5", "line 2: amount=\"-5\" is negative"),
        ("to,amount\n@1,(5.00)", "is negative"),
        ("to,amount\n@1,0.00", "line 2: the amount is empty or 0"),
        ("to,amount\n@1,", "line 2: the amount is empty or 0"),
        (
            "to,amount\n@1,1.23E+3",
            "line 2: amount=\"1.23E+3\" is not a decimal",
        ),
        (
            "to,amount\n@1,1.234\n@2,5",
            "line 2: amount=\"1.234\" is ambiguous",
        ),
        (
            "to,amount\n@1,1.234\n@2,5.50",
            "line 2: amount=\"1.234\" has more than 2 decimal places",
        ),
        (
            "to;amount\n@1;1.50\n@2;1,50",
            "line 3: amount=\"1,50\" does not use the decimal separator",
        ),
        (
            "to,amount\n@1,1,234.50",
            "line 2: the row has more cells than the header",
        ),
        ("to,amount\n@1,$5\n@2,€5", "line 3: the currency"),
        (
            "to,amount\n@1,5\n@2,5\n@1,5",
            "line 4: the row repeats line 2",
        ),
        (
            "to,amount\n@1,5\n@2,5\nTotal,11",
            "it says 11.00 and the rows sum to 10.00",
        ),
        (
            "to,amount,note\n@1,5,\"open\n@2,5,x\n",
            "line 2: the row has an address outside",
        ),
        (
            "to,amount\n@1,5\n,@2,5",
            "line 3: the row has an address outside",
        ),
        (
            "to,amount\n@1,184467440737095516\n@2,1",
            "line 3: the sum of the amounts",
        ),
        (
            "id,to,wage\n1,@1,5",
            "--amount-column; the candidates are A (\"id\"), C (\"wage\")",
        ),
        ("to,amount\n", "no cell with a shardnote address"),
        ("to,name\n@1,A", "no column beside the addresses"),
    ] {
        let message = read_text(text).expect_err(text).to_string();
        assert!(message.contains(expected), "{text:?}: {message}");
    }
}

#[test]
fn options_settle_an_ambiguous_file() {
    let text = expand_addresses("Nr;Alt;Neu;Lohn;Text\n1;@3;@1;1.234;Januar\n2;@3;@2;987;Bonus\n");
    let mut options = ReadOptions {
        address_column: Some("neu".into()),
        amount_column: Some("D".into()),
        memo_column: Some("Text".into()),
        decimal_separator: Some(DecimalSeparator::Comma),
        sheet: None,
    };
    assert_eq!(
        read_bytes(text.as_bytes(), &options),
        Ok(vec![(1, 123_400), (2, 98_700)])
    );
    let payroll = read_payroll(text.as_bytes(), &options, |_| Ok(())).unwrap();
    assert_eq!(
        (payroll.rows[1].memo.to_string(), payroll.amount_column),
        ("Bonus".into(), "D (\"Lohn\")".into())
    );
    options.amount_column = Some("Gehalt".into());
    assert!(matches!(
        read_bytes(text.as_bytes(), &options),
        Err(PayrollFileError::UnknownColumn { .. })
    ));
}

#[test]
fn reads_a_workbook_without_binary_rounding_errors() {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write(0, 0, "Notes").unwrap();
    let add_sheet = |workbook: &mut Workbook, name| {
        let sheet = workbook.add_worksheet().set_name(name).unwrap();
        sheet
            .write(0, 0, "January")
            .unwrap()
            .write_row(2, 1, ["Wallet", "Lohn"])
            .unwrap();
        sheet
            .write_column(3, 1, ["@1", "@2", "Total"].map(expand_addresses))
            .unwrap();
        sheet
            .write_column(3, 2, [1234.5f64.next_up(), 987f64.next_down(), 2221.5])
            .unwrap();
    };
    let read = |workbook: &mut Workbook, sheet: Option<&str>| {
        read_bytes(
            &workbook.save_to_buffer().unwrap(),
            &ReadOptions {
                sheet: sheet.map(Into::into),
                ..ReadOptions::default()
            },
        )
    };
    add_sheet(&mut workbook, "January");
    assert_eq!(read(&mut workbook, None), Ok(EXPECTED.into()));
    add_sheet(&mut workbook, "February");
    assert!(matches!(
        read(&mut workbook, None),
        Err(PayrollFileError::AmbiguousSheet { .. })
    ));
    workbook
        .worksheet_from_name("January")
        .unwrap()
        .set_row_hidden(4)
        .unwrap();
    assert!(
        read(&mut workbook, Some("January"))
            .unwrap_err()
            .to_string()
            .starts_with("line 5: the row is hidden")
    );
    assert_eq!(read(&mut workbook, Some("February")), Ok(EXPECTED.into()));
}

#[test]
fn refuses_other_formats_and_too_many_rows() {
    let read = |contents: &[u8]| read_bytes(contents, &ReadOptions::default()).unwrap_err();
    assert_eq!(read(b"\xd0\xcf\x11\xe0"), PayrollFileError::LegacyWorkbook);
    assert!(matches!(
        read(b"PK\x03\x04"),
        PayrollFileError::InvalidWorkbook { .. }
    ));
    assert_eq!(
        read("x\n".repeat(MAX_ROW_COUNT + 1).as_bytes()),
        PayrollFileError::TooManyCells
    );
}
