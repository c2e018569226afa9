//! Files as clerks save them. `@1`, `@2` and `@3` stand for addresses.

mod ambiguity;
mod annotations;
mod balances;
mod control;
mod corpus;
mod employees;
mod units;

use std::io::{Cursor, Read, Write};

use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet};
use shardnote_payroll_file::{
    DecimalSeparator, MAX_ROW_COUNT, PayrollFileError, ReadOptions, read_payroll,
};
use shardnote_protocol::amount::Amount;

const EXPECTED: [(u8, u64); 2] = [(1, 123_450), (2, 98_700)];

fn expand_addresses(text: &str) -> String {
    text.replace('@', &format!("sn1{}", "q".repeat(140)))
}

/// Like `payroll --yes`, it fails if the file requires a control total.
fn read_bytes(contents: &[u8], options: &ReadOptions) -> Result<Vec<(u8, u64)>, String> {
    let parse_payee = |text: &str| {
        text.strip_prefix(&expand_addresses("@"))
            .and_then(|index| index.parse().ok())
            .ok_or("bad address".to_owned())
    };
    let payroll =
        read_payroll(contents, options, parse_payee).map_err(|error| error.to_string())?;
    if let Some(doubt) = payroll.reading.doubts.first() {
        return Err(format!("total required: {doubt}"));
    }
    assert_eq!(
        payroll.total,
        payroll.rows.iter().map(|row| row.amount).sum::<u64>()
    );
    Ok(payroll
        .rows
        .iter()
        .map(|row| (row.payee, row.amount))
        .collect())
}

fn read_text(text: &str) -> Result<Vec<(u8, u64)>, String> {
    read_bytes(expand_addresses(text).as_bytes(), &ReadOptions::default())
}

/// Like [`read_text`], with the control total that `wages` have.
fn assert_wages_with_total(text: &str, wages: &[(u8, u64)]) {
    let options = ReadOptions {
        total: Some(Amount(wages.iter().map(|&(_, amount)| amount).sum())),
        ..ReadOptions::default()
    };
    let mut result = read_bytes(expand_addresses(text).as_bytes(), &options);
    result.iter_mut().for_each(|wages| wages.sort());
    assert_eq!(result.as_deref(), Ok(wages), "{text}");
}

#[test]
fn reads_the_same_wages_from_every_layout() {
    for text in [
        "No,Name,Account,Salary\n1041,x,@1,₦1234.50\n1042,y,@2,₦987",
        "Account;Amount\n@1;kr.1234,50\n\u{200e}@2\u{200f};987 kr.",
        "to,amount\n@1,1.23450E+03\n@2,9.87000E+02",
        "address,amount\r\n@1,\"1,234.50\"\r\n@2,987.00\r\n",
        "amount,address\r1234.5,@1\r987,@2\r",
        "\u{feff}sep=;\nName;Lohn;Konto\nMüller, A.;1.234,50 €;@1\nB;987,00 €;@2\nSumme;2.221,50 €;\n",
        "Payroll, January 2027\n\n\nid\tname\twallet\tgross\tNet pay\n7\tA\t@1\t2000\t1 234,50\n\t\t\t\t\n8\tB\t @2 \t1500\t987\n\nApproved by: ____\n",
        "工号,姓名,钱包地址,实发金额（元）\n1,张三,@1,\"￥1,234.50\"\n2,李四,@2,９８７\n合计,,,2221.50\n",
        "to,amount\n@1,1'234.500\nSubtotal,1234.50\nto,amount\n@2,987\nSubtotal,987\nTotal,2221.50\n",
        "to,amount,memo\n@1,1234.50,\"two\nlines\"\n@2,987,\n",
    ] {
        assert_eq!(read_text(text), Ok(EXPECTED.into()), "{text}");
    }
}

#[test]
fn refuses_a_second_header_with_another_amount_column() {
    let result = read_text("Account,Amount,Hours\n@1,1234.50,160\nAccount,Hours,Amount\n@2,80,987");
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("line 4: the row is below a second header, on line 3"),
        "{message}"
    );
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
        (
            "to,amount,note\n@1,1,234.50,\n@2,987,",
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
            "to,Amount,Tax,Payable\n@1,10,2,8",
            "--amount-column; the candidates are B (\"Amount\"), C (\"Tax\"), D (\"Payable\")",
        ),
        ("@1,1041\n@2,1042", "--amount-column; the candidates are B"),
        ("to,palkka\n@1,5", "--amount-column"),
        ("to,Salary,Tax\n@1,10,2", "--amount-column"),
        ("to,Net pay,After advance\n@1,10,2", "--amount-column"),
        ("to,Salary (annual)\n@1,12000", "--amount-column"),
        (
            "Employee ID,Name,Account\n1001,x,@1",
            "no column beside the addresses",
        ),
        (
            "Employee ID,Name,Account,Bonus\n1001,x,@1,\n1002,y,@2,",
            "line 3: the amount is empty",
        ),
        ("to,amount\n@1,USD.50", "is not a decimal"),
        (
            "name,to,amount\nx,#N/A,#N/A\ny,@2,5",
            "line 2: the address or the amount is the error",
        ),
        (
            "Name,Account,Amount\nx,@1,900\ny,@1,800",
            "line 3: the row has the address of line 2",
        ),
        (
            "Nimi,Tili,Amount\nx,@1,900\ny,@1,800",
            "line 3: the row has the address of line 2",
        ),
        (
            "to,amount\n@1,900\n@1,900.00",
            "line 3: the row repeats line 2",
        ),
        (
            "to,amount\n@x,1\n@y,1\n@1,1\n@z,1",
            "line 2: bad address\nline 3: bad address\nline 5: bad address",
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
        ..ReadOptions::default()
    };
    assert_eq!(
        read_bytes(text.as_bytes(), &options),
        Ok(vec![(1, 123_400), (2, 98_700)])
    );
    let payroll = read_payroll(text.as_bytes(), &options, |_| Ok(())).unwrap();
    assert_eq!(
        (
            payroll.rows[1].memo.to_string(),
            payroll.reading.amount_column
        ),
        ("Bonus".into(), "D (\"Lohn\")".into())
    );
    options.amount_column = Some("Gehalt".into());
    assert!(matches!(
        read_payroll(text.as_bytes(), &options, |_| Ok(())),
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
    assert_result(read(&mut workbook, None), Some("name the sheet to pay"));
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
    let read = |contents: &[u8]| {
        read_payroll(contents, &ReadOptions::default(), |_| Ok(()))
            .err()
            .unwrap()
    };
    assert_eq!(read(b"\xd0\xcf\x11\xe0"), PayrollFileError::LegacyWorkbook);
    assert!(matches!(
        read(b"PK\x03\x04"),
        PayrollFileError::InvalidWorkbook { .. }
    ));
    assert_eq!(
        read("x\n".repeat(2 * MAX_ROW_COUNT).as_bytes()),
        PayrollFileError::TooManyCells
    );
}

#[test]
fn a_file_without_a_header_is_read_from_the_named_column() {
    let options = ReadOptions {
        amount_column: Some("C".into()),
        ..ReadOptions::default()
    };
    let read = |text| read_bytes(expand_addresses(text).as_bytes(), &options);
    assert_result(read("1,@1,1234.50\n2,@2,987"), None);
    assert_result(read("A,@1,1234.50\nB,@2,987"), Some("total required"));
    assert_result(
        read("A,sn1qq,5\nB,@1,1\nC,@2,2"),
        Some("line 1: the row has no complete address"),
    );
}

#[test]
fn the_row_limit_counts_only_wages() {
    let rows: String = (0..MAX_ROW_COUNT)
        .map(|index| format!("@{index},1\n"))
        .collect();
    let read = |text: String| {
        read_payroll(
            expand_addresses(&text).as_bytes(),
            &ReadOptions::default(),
            |_| Ok(()),
        )
        .map(|payroll| payroll.rows.len())
    };
    assert_eq!(read(format!("to,amount\n{rows}")), Ok(MAX_ROW_COUNT));
    assert_eq!(
        read(format!("to,amount\n{rows}@1,2")),
        Err(PayrollFileError::TooManyCells)
    );
}

#[test]
fn lists_skipped_rows_shared_addresses_the_encoding_and_a_memo() {
    let text = expand_addresses(
        "Wages\nName,Account,Amount,Note\nz,none yet,,\nx,@1,900,pay\nx,@1,80,工资\ny,@1,5,pay\n",
    );
    let options = ReadOptions {
        memo_column: Some("Note".into()),
        encoding: Some(encoding_rs::GBK),
        allows_shared_address: true,
        ..ReadOptions::default()
    };
    let contents = encoding_rs::GBK.encode(&text).0;
    let payroll = read_payroll(&contents, &options, |_| Ok(())).unwrap();
    assert_eq!(
        payroll.reading.to_string().lines().collect::<Vec<_>>(),
        [
            "Amounts: column C (\"Amount\") of a file in GBK",
            "Names:   column A (\"Name\")",
            "Memos:   such as \"工资\"",
            "Skipped: line 1 has no address and no amount: \"Wages\"",
            "Skipped: line 3 has no address and no amount: \"z, none yet\"",
            "Shared:  lines [4, 5, 6] pay the same address",
            "Check:   line 3: the row \"z, none yet\" inside the table is no wage and no subtotal",
        ]
    );
    let options = ReadOptions {
        encoding: Some(encoding_rs::UTF_8),
        ..options
    };
    assert_eq!(
        read_bytes(&contents, &options),
        Err(PayrollFileError::InvalidText { encoding: "UTF-8" }.to_string())
    );
}

/// Reads a sheet with the wages of `EXPECTED`, after `edit` and after replacing text in its parts and their names.
fn read_sheet(
    edit: impl Fn(&mut Worksheet),
    replacement: [&str; 2],
) -> Result<Vec<(u8, u64)>, String> {
    let mut workbook = Workbook::new();
    for amounts in [[1234.5, 987.0], [10_417.0, 10_422.0]] {
        let sheet = workbook.add_worksheet();
        sheet
            .write_column(0, 0, ["Account", "@1", "@2"].map(expand_addresses))
            .unwrap();
        sheet
            .write(0, 1, "Net pay")
            .unwrap()
            .write_column(1, 1, amounts)
            .unwrap();
    }
    workbook.add_worksheet().set_active(true);
    workbook.worksheet_from_index(1).unwrap().set_hidden(true);
    edit(workbook.worksheet_from_index(0).unwrap());
    let mut archive =
        zip::ZipArchive::new(Cursor::new(workbook.save_to_buffer().unwrap())).unwrap();
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..archive.len() {
        let (mut part, mut text) = (archive.by_index(index).unwrap(), String::new());
        part.read_to_string(&mut text).unwrap();
        // As a spreadsheet saves it.
        let text = text.replace(" fullCalcOnLoad=\"1\"", "");
        let name = part
            .name()
            .unwrap()
            .replace("sharedStrings", "SharedStrings");
        let name = name.replace(replacement[0], replacement[1]);
        writer
            .start_file(name, zip::write::SimpleFileOptions::default())
            .unwrap();
        writer
            .write_all(text.replace(replacement[0], replacement[1]).as_bytes())
            .unwrap();
    }
    read_bytes(
        &writer.finish().unwrap().into_inner(),
        &ReadOptions::default(),
    )
}

#[track_caller]
fn assert_result(result: Result<Vec<(u8, u64)>, String>, expected_error: Option<&str>) {
    match expected_error {
        None => assert_eq!(result, Ok(EXPECTED.into())),
        Some(expected) => assert!(
            result
                .as_ref()
                .is_err_and(|message| message.contains(expected)),
            "{expected}: {result:?}"
        ),
    }
}

#[test]
fn pays_only_what_a_cell_displays() {
    let (formatted, rounded) = (
        Some("line 2: cell B2 is formatted"),
        Some("line 2: the amount is displayed rounded, but is 1234.5"),
    );
    let from_code = |code| Format::new().set_num_format(code);
    for (format, expected_error) in [
        (from_code("#,##0.00 [$€-407];[Red]-#,##0"), None),
        (from_code("_(\"USD\"* #,##0.0_)"), None),
        (Format::new().set_num_format_index(4), None),
        (Format::new().set_num_format_index(14), formatted),
        (from_code("d.m"), formatted),
        (from_code("0.00%"), formatted),
        (from_code("#,##0.00,"), formatted),
        (from_code(";;;"), formatted),
        (from_code("#,##0"), rounded),
    ] {
        let edit = |sheet: &mut Worksheet| {
            sheet.write_with_format(1, 1, 1234.5, &format).unwrap();
        };
        assert_result(read_sheet(edit, ["", ""]), expected_error);
    }
}

#[test]
fn never_selects_hidden_content() {
    assert_result(read_sheet(|_| {}, ["", ""]), None);
    assert_result(
        read_sheet(
            |sheet| {
                sheet.set_hidden(true);
            },
            ["", ""],
        ),
        Some("sheets with addresses are hidden"),
    );
    assert_result(
        read_sheet(
            |sheet| {
                sheet.set_column_hidden(1).unwrap();
            },
            ["", ""],
        ),
        Some("column B (\"Net pay\") is hidden"),
    );
}

#[test]
fn refuses_a_wage_whose_formula_is_marked_as_outdated() {
    for (row_index, result, expected_error) in [
        (2, "987", Some("cell B3 is a formula")),
        (3, "2221.5", None),
    ] {
        let edit = |sheet: &mut Worksheet| {
            sheet
                .write(3, 0, "Total")
                .unwrap()
                .write(3, 1, 2221.5)
                .unwrap();
            sheet
                .write(row_index, 1, Formula::new("X").set_result(result))
                .unwrap();
        };
        assert_result(
            read_sheet(edit, ["<calcPr", "<calcPr fullCalcOnLoad=\"1\""]),
            expected_error,
        );
    }
}

#[test]
fn reads_the_results_of_formulas_and_refuses_failed_ones() {
    let edit = |sheet: &mut Worksheet| {
        sheet
            .write(2, 1, Formula::new("X").set_result("987"))
            .unwrap();
    };
    for (cell, expected_error) in [
        ("><f>X</f><v>986.999999999</v>", None),
        (
            "><f>X</f><v>986.995</v>",
            Some("more than 2 decimal places"),
        ),
        (
            " t=\"e\"><f>X</f><v>#N/A</v>",
            Some("line 3: the address or the amount is the error"),
        ),
        (
            "><f>X</f><v/>",
            Some("line 3: the address or the amount is a formula without"),
        ),
    ] {
        assert_result(
            read_sheet(edit, ["><f>X</f><v>987</v>", cell]),
            expected_error,
        );
    }
    assert_result(read_sheet(|_| {}, ["q1</t>", "q1_x000D_</t>"]), None);
}
