//! A damaged or ambiguous file gives the displayed wages, or a refusal that names the cause.

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rust_xlsxwriter::FormatScript;

use super::*;

#[track_caller]
pub(super) fn assert_text_result(
    text: &str,
    amount_column: Option<&str>,
    expected_error: Option<&str>,
) {
    let options = ReadOptions {
        amount_column: amount_column.map(Into::into),
        ..ReadOptions::default()
    };
    let result = read_bytes(expand_addresses(text).as_bytes(), &options);
    println!("{text}");
    assert_result(result, expected_error);
}

fn read_formatted_wage(value: f64, code: &str) -> Result<Vec<(u8, u64)>, String> {
    let format = Format::new().set_num_format(code);
    let edit = |sheet: &mut Worksheet| {
        sheet.write_with_format(1, 1, value, &format).unwrap();
    };
    read_sheet(edit, ["", ""])
}

#[test]
fn refuses_a_row_that_an_unquoted_delimiter_may_have_shifted() {
    for text in [
        "Name,Account,Gross,Tax,Net pay,Note\nx,@1,1,100.00,150.00,950.00,",
        "Name,Account,Gross,Tax,Net pay,Note\nx,@1,1,100.00,150.00,950.00",
        "Account,Name,Hours,Net pay,Note\n@1,Ruiz, Ana,160,1250.00,",
        "Account,Name,Hours,Net pay,Note\n@1,Ruiz, Ana,160,1250.00",
        "Account;Name;Hours;Net pay;Note\n@1;Ruiz; Ana;160;1250.00;",
        "Name,Account,Net pay,Note\nx,@1,1,250.00\ny,@2,980.50",
        "Name,Account,Net pay,Note\nx,@1,980,50",
        "Name,Account,Net pay,Hours\nx,@1,1,250.00\ny,@2,980.50",
        "Name,Account,Net pay,Reference\nx,@1,1,250.00",
        "Account,Days,Gross,Net pay,Note\n@1,20,0,1600,1250\n@2,20,2500,1980,ok",
        "Account,FTE,Net pay,Note\n@1,0,750,1250\n@2,1,1980",
        "Account,Net pay,Note\n@1,1250,500",
    ] {
        assert_text_result(text, None, Some("line 2: the row"));
    }
    assert_text_result("@1,1,250.00\n@2,980.50", Some("B"), Some("line 1: the row"));
}

#[test]
fn reads_rows_whose_cells_fit_their_columns() {
    for text in [
        "Account,Net pay,Hours\n@1,1234.50,160\n@2,987,160",
        "Account,Net pay,Employee ID\n@1,1234.50,101\n@2,987,102",
        "Account,Name,Position,Net pay,Note\n@1,x,Cook,1234.50,2027\n@2,y,Cook,987,2027",
        "Account,Net pay,Memo\n@1,1234.50,x,\n@2,987,y,",
        "Account,Hours,Net pay,Phone\n@1,1,1234.50,\n@2,160,987.00,+4930123",
        "Account,Hours,Net pay,Reference\n@1,1,1234.50,PAY-001\n@2,160,987.00,PAY-002",
        "Account,Hours,Net pay,Period\n@1,1,1234.50,JAN 2027\n@2,160,987.00,JAN 2027",
        "Account,Hours,Net pay,Period,Note\n@1,1,1234.50,,\n\"@2\",\"160\",\"987.00\",\"2027.01\",",
        "Account;Net pay;Note\n@1;1234,50;12\n@2;987;50",
        "Account,Net pay,Note\n@1,1234.50\n@2,987,February",
    ] {
        assert_text_result(text, None, None);
    }
}

#[test]
fn an_unreadable_column_of_money_makes_the_amount_ambiguous() {
    let ambiguous = Some("--amount-column; the candidates are");
    for net in ["1170,-", "1170 eur", "1170*", "#REF!", "1.17E+03"] {
        let text = format!("Konto;Lohn;Überweisung\n@1;1300;{net}");
        assert_text_result(&text, None, ambiguous);
    }
    let read = |code: &str, replacement| {
        let format = Format::new().set_num_format(code);
        let edit = |sheet: &mut Worksheet| {
            sheet.write(0, 2, "Other").unwrap();
            sheet.write_with_format(1, 2, 600, &format).unwrap();
        };
        read_sheet(edit, replacement)
    };
    assert_result(read("0.00", ["<v>600</v>", "<f>X</f>"]), ambiguous);
    assert_result(read("0.0,", ["", ""]), ambiguous);
    assert_result(read("yyyy-mm-dd", ["", ""]), None);
    assert_result(read("0%", ["", ""]), None);
    let text = "to,Amount,Start,Grade,Street\n@1,1234.50,2027-01-09,E4,12 Mill Road\n@2,987,,3rd,";
    assert_text_result(text, None, None);
}

#[test]
fn refuses_a_quote_that_encloses_the_next_wage() {
    for last_note in ["\"", "x"] {
        let text = format!("to,amount,note\n@1,5,\"\n@2,6,{last_note}\n");
        assert_text_result(&text, None, Some("line 2: the row has an address outside"));
    }
}

#[test]
fn refuses_a_second_table_whatever_its_address_label() {
    let build_text =
        |line| format!("Name;Account;Hours;Net pay\nx;@1;1;1234.50\n{line}\ny;@2;1;987");
    for header in [
        "Name;Wallet;Net pay;Hours",
        "Borrower;Address;Months;Loan balance",
        ";;Net pay;Hours",
        "Year to date;;;Net pay (YTD)",
        ";;;Amount (annual)",
        ";;;# Hours",
        ";;;Bonus %",
        "Name;Account;Hours;Net pay (%)",
    ] {
        let expected = Some("line 4: the row is below a second header, on line 3");
        assert_text_result(&build_text(header), None, expected);
    }
    for line in [
        "Name;Wallet;Hours;Net pay",
        "z;;;on leave",
        "z;none yet;;n/a",
    ] {
        assert_text_result(&build_text(line), None, Some("total required: line 3"));
    }
}

#[test]
fn a_second_address_in_any_row_makes_the_column_ambiguous() {
    let text = "Old account,New account,Net pay\n@1,,1234.50\n@3,@2,987";
    assert_text_result(text, None, Some("name the address column"));
}

#[test]
fn ignores_the_cells_that_a_merged_cell_covers() {
    let edit = |sheet: &mut Worksheet| {
        sheet
            .merge_range(3, 0, 4, 1, "End of report", &Format::new())
            .unwrap();
        sheet.write(4, 0, expand_addresses("@3")).unwrap();
        sheet.write(4, 1, 980.5).unwrap();
    };
    assert_result(read_sheet(edit, ["", ""]), None);
}

#[test]
fn refuses_a_column_name_that_is_a_letter_and_another_label() {
    let text = "Account,Basic,To bank,Year\n,(A),(B),(C)\n@1,1,1234.50,9000\n@2,1,987,7000";
    assert_text_result(text, Some("C"), Some("C (\"To bank\"), D (\"Year\")"));
    assert_text_result(text, Some("To bank"), None);
}

#[test]
fn refuses_a_format_or_a_footnote_that_changes_the_displayed_amount() {
    for code in [
        "0\\.00",
        "0\".\"00",
        "0\\,00",
        "\\-#,##0.00",
        "-0.00",
        "(0.00)",
        "0.00\"k\"",
    ] {
        assert_result(
            read_formatted_wage(1250.0, code),
            Some("cell B2 is formatted"),
        );
    }
    assert_text_result(
        "to;amount\n@1;1250¹",
        None,
        Some("line 2: amount=\"1250¹\""),
    );
    let edit = |sheet: &mut Worksheet| {
        let superscript = Format::new().set_font_script(FormatScript::Superscript);
        let runs = [(&Format::new(), "1250"), (&superscript, "1")];
        sheet.write_rich_string(1, 1, &runs).unwrap();
    };
    assert_result(read_sheet(edit, ["", ""]), Some("line 2: amount=\"1250¹\""));
}

#[test]
fn refuses_a_memo_whose_displayed_text_is_unknown() {
    let options = ReadOptions {
        memo_column: Some("C".into()),
        ..ReadOptions::default()
    };
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["to", "amount", "period"]).unwrap();
    for (row, memo) in [(1, ""), (2, "#N/A"), (3, "#thanks!")] {
        let cells = [&format!("@{row}"), "5", memo].map(expand_addresses);
        sheet.write_row(row, 0, cells).unwrap();
    }
    let format = Format::new().set_num_format("mmm yyyy");
    sheet.write_with_format(1, 2, 46419, &format).unwrap();
    let error = read_bytes(&workbook.save_to_buffer().unwrap(), &options).unwrap_err();
    let lines: Vec<_> = (error.to_string().lines().map(|line| line[..24].to_owned())).collect();
    assert_eq!(
        lines,
        ["line 2: the memo in cell", "line 3: the memo in cell"]
    );
}

#[test]
fn reads_template_rows_named_subtotals_and_grouping_formats() {
    let text = "Name,Account,Net pay\nx,@1,1234.50\ny,@2,987\n,,0\nTotal,,2221.50";
    assert_text_result(text, None, None);
    for text in [
        "Name,Account,Net pay\nx,@1,1234.50\nKitchen Total,,1234.50\ny,@2,987\nTotal bar,,987",
        "to,amount\n@1,1234.50\n@2,987\nYhteensä,2221.50",
    ] {
        assert_wages_with_total(text, &EXPECTED);
    }
    for code in [
        r"[>=10000000]##\,##\,##\,##0.00;[>=100000]##\,##\,##0.00;##,##0.00",
        r"#\ ##0.00",
        "\"Rs. \"#,##0.00",
        r"_-* #,##0.00\ _€_-;\-* #,##0.00",
    ] {
        assert_result(read_formatted_wage(1234.5, code), None);
    }
}

#[test]
fn reads_a_workbook_whose_main_part_has_another_name() {
    assert_result(read_sheet(|_| {}, ["workbook.xml", "book.xml"]), None);
}

/// Each seed writes a valid file with its columns in a random order, and then damages one row.
#[test]
fn a_damaged_file_gives_the_same_wages_or_a_refusal() {
    let mut refusal_count = 0;
    for seed in 0..3_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut header = vec!["Name", "Account", "Gross", "Hours", "Net pay"];
        header.shuffle(&mut rng);
        let [gross_index, net_index] = ["Gross", "Net pay"]
            .map(|name| header.iter().position(|label| *label == name).unwrap());
        header.swap(gross_index.min(net_index), gross_index);
        header.push("Note");
        let expected: Vec<(u8, u64)> = (1..=rng.random_range(2..5))
            .map(|payee| (payee, rng.random_range(100_000..900_000)))
            .collect();
        let damaged_payee = rng.random_range(1..=expected.len() as u8);
        let omits_note = rng.random();
        let write_file = |damage: Option<u8>| {
            let mut text = header.join(",");
            for &(payee, cents) in &expected {
                let damage = damage.filter(|_| payee == damaged_payee);
                let format_cents = |cents: u64, is_grouped| {
                    let separator = if is_grouped { "," } else { "" };
                    let (thousands, units) = (cents / 100_000, cents / 100 % 1000);
                    format!("{thousands}{separator}{units:03}.{:02}", cents % 100)
                };
                let format_cell = |label: &&str| match (*label, damage) {
                    ("Name", Some(0)) => "Ruiz, Ana".into(),
                    ("Name", _) => format!("Worker {payee}"),
                    ("Account", _) => format!("@{payee}"),
                    ("Gross", _) => format_cents(cents + 9_000, damage == Some(1)),
                    ("Hours", _) => "160".into(),
                    ("Net pay", Some(3)) => format!("{}¹", cents / 100),
                    ("Net pay", _) => format_cents(cents, damage == Some(2)),
                    (_, Some(4)) => "\"".into(),
                    _ => String::new(),
                };
                let mut labels = header.clone();
                if damage == Some(5) {
                    labels.swap(gross_index, net_index);
                    text += &format!("\n{}", labels.join(",").replace("Account", "Wallet"));
                }
                let line = labels.iter().map(format_cell).collect::<Vec<_>>().join(",");
                let trimmed_line = line.strip_suffix(',').filter(|_| omits_note);
                text += &format!("\n{}", trimmed_line.unwrap_or(&line));
            }
            text
        };
        assert_eq!(
            read_text(&write_file(None)),
            Ok(expected.clone()),
            "seed={seed}"
        );
        let text = write_file(Some(rng.random_range(0..6)));
        match read_text(&text) {
            Ok(wages) => assert_eq!(wages, expected, "seed={seed}\n{text}"),
            Err(_) => refusal_count += 1,
        }
    }
    assert!(refusal_count > 1_000, "refusal_count={refusal_count}");
}

#[test]
fn refuses_a_memo_that_depends_on_a_guessed_encoding() {
    let read_memo = |amount_label, encoding| {
        let text = expand_addresses(&format!(
            "Name,Account,{amount_label},Note\nx,@1,900.00,工资\n"
        ));
        let options = ReadOptions {
            memo_column: Some("Note".into()),
            encoding,
            ..ReadOptions::default()
        };
        let payroll = read_payroll(&encoding_rs::GBK.encode(&text).0, &options, |_| Ok(()));
        payroll
            .map(|payroll| payroll.rows[0].memo.to_string())
            .map_err(|error| error.to_string())
    };
    assert!(
        read_memo("Net pay", None)
            .unwrap_err()
            .contains("name its encoding with --encoding")
    );
    assert_eq!(
        read_memo("Net pay", Some(encoding_rs::GBK)),
        Ok("工资".into())
    );
    assert_eq!(read_memo("实发工资（人民币）", None), Ok("工资".into()));
}

#[test]
fn refuses_a_split_amount_before_an_unknown_header() {
    let options = ReadOptions {
        amount_column: Some("Net pay".into()),
        ..ReadOptions::default()
    };
    let read_rows = |rows: &str| {
        let text = expand_addresses(&format!("Account,Net pay,Message\n{rows}"));
        read_bytes(text.as_bytes(), &options)
    };
    let message = read_rows("@1,1,950.00\n@2,1,800.00").unwrap_err();
    assert!(message.contains("\"1,950.00\""), "{message}");
    assert_eq!(
        read_rows("@1,1,950.00\n@2,2.50,800.00"),
        Ok(vec![(1, 100), (2, 250)])
    );
}

#[test]
fn refuses_an_amount_header_that_another_row_qualifies() {
    for (text, label) in [
        (
            "Employee,Wallet,Net,YTD\nName,Address,Pay,Net\nx,@1,1250.00,13750.00",
            "YTD",
        ),
        (
            "Employee,Wallet,Net,Tax\nName,Address,Pay,Payable\nx,@1,1250.00,250.00",
            "Tax",
        ),
        (
            ",,Month,,Year,\nName,Account,Gross,Paid,Gross,Net\nx,@1,15.00,12.00,165.00,137.00",
            "Year",
        ),
        (
            "Name,Account,Pay,Net pay\n,,(month),(year)\nx,@1,1250.00,13750.00",
            "(year)",
        ),
        (
            ",,,Year: EUR\nName,Account,Paid,Net\nx,@1,12.00,137.00",
            "Year: EUR",
        ),
        ("Name,Account,Amount\n,,(cents)\nx,@1,125000", "(cents)"),
    ] {
        assert_text_result(text, None, Some(&format!("also has the label {label:?}")));
    }
    let wages = "x,@1,1300.00,65.50,1234.50\ny,@2,1000.00,13.00,987.00";
    for (above, below) in [
        ("Payroll, January 2027", ""),
        ("Period:,January,,,", ""),
        ("Payroll,,,,January\n", ""),
        (",,,Deductions,", ""),
        (",,,,单位：元", ""),
        (",,,,Net pay", ",,EUR,EUR,(EUR)"),
        ("", ",,(A),(B),(C)"),
    ] {
        let text = format!("{above}\nName,Account,Gross,Tax,Net pay\n{below}\n{wages}");
        assert_text_result(&text, None, None);
    }
}

#[test]
fn refuses_a_totals_row_with_an_address() {
    let build_text = |rows| format!("Name,Account,Item,Amount\n{rows}");
    for (rows, line_number) in [
        ("x,@1,Wage,10\nx,@1,Bonus,2\nx,@1,Total,12", 4),
        ("x,@1,Total,12\nx,@1,Wage,10\nx,@1,Bonus,2", 2),
        (
            "x,@1,Wage,10\n,@1,Subtotal,10\ny,@2,Wage,9\n,@2,Subtotal,9",
            5,
        ),
        ("x,@1,,10\ny,@2,,2\nTotal,@3,,12", 4),
        ("x,@1,,10\ny,@2,2 hours total,2\nSous-total,@3,,12.01", 4),
        ("x,@1,,10\ny,@2,,2\nKitchen total,@3,,12", 4),
        (
            "x,@1,,10\nSubtotal,,,10\ny,@2,,2\nz,@3,,3\nSubtotal,@4,,5",
            6,
        ),
    ] {
        let expected = format!("line {line_number}: the row is labelled as a total");
        assert_text_result(&build_text(rows), None, Some(&expected));
    }
    for rows in ["x,@1,Total pay,5\ny,@2,Total pay,5", "x,@1,,5\nSum,@2,,5"] {
        assert_eq!(read_text(&build_text(rows)), Ok(vec![(1, 500), (2, 500)]));
    }
}

#[test]
fn refuses_a_row_whose_amount_may_be_a_neighbouring_cell() {
    for text in [
        "Account,Salary,Bonus,Net pay,Employee ID\n@1,980.50,980.50,10418\n@2,1200.00,50.00,1250.00,10417",
        "Account,Bonus,Net pay,Hours\n@1,980.50,152\n@2,50.00,1250.00,160",
        "Account,Bonus,Net pay,Hours,Note\n@1,980.50,152,late",
        "Account,Bonus,Net pay,Employee ID\n@1,980.50,10418",
        "Account,Net pay,Hours\n@1,1,250.00\n@2,980.50,40",
        "Account,Net pay,Note\n@1,1,250.-\n@2,980.50,late",
        "Account,Net pay,Note\n@1,1,250/=",
        "Account,Net pay,Note\n@1,1,250.00 (net pay)",
        "Account,Net pay,Note\n@1,1,250.00 yuan\n@2,2,980.50 yuan",
    ] {
        assert_text_result(text, None, Some("line 2: the row"));
    }
    for text in [
        "Account,Bonus,Net pay,Employee ID\n@1,50.00,1234.50\n@2,0,987.00,10417",
        "Account,Bonus,Net pay,Hours,Note\n@1,50.00,1234.50,160\n@2,0,987.00,152,late",
        "Account,Net pay,Hours\n@1,1234.50\n@2,987.00,152",
        "Account,Net pay,Hours\n@1,1234.50,37.50\n@2,987,152.50",
        "Account,Net pay,Note\n@1,1234.50,\n@2,987,160 hours",
    ] {
        assert_text_result(text, None, None);
    }
    for note in ["100% bonus", "123 Main St", "555.123.4567", "138 0013 8000"] {
        let text = format!("Account,Net pay,Memo\n@1,80,{note}");
        assert_eq!(read_text(&text), Ok(vec![(1, 8_000)]));
    }
}

#[test]
fn refuses_a_format_with_a_multiple_of_a_currency() {
    for code in [
        "0.00\"万元\"",
        "0.00 \"k€\"",
        "0.00 \"TEUR\"",
        "\"Tsd. €\" 0.00",
        "0.00 [$kEUR]",
    ] {
        assert_result(
            read_formatted_wage(1.25, code),
            Some("cell B2 is formatted"),
        );
    }
    for code in [
        "0.00 \"KES\"",
        "0.00 \"kr\"",
        "0.00 [$TRY]",
        "[$MX$]0.00",
        "[$€-407] 0.00",
        "0.00 \"yuan\"",
    ] {
        assert_result(read_formatted_wage(1234.5, code), None);
    }
}

#[test]
fn refuses_formats_with_two_currencies() {
    let edit = |sheet: &mut Worksheet| {
        for (row, code) in [(1, "[$€-407] #,##0.00"), (2, "\"¥\"#,##0")] {
            let format = Format::new().set_num_format(code);
            sheet.write_with_format(row, 1, 1250, &format).unwrap();
        }
    };
    assert_result(read_sheet(edit, ["", ""]), Some("line 3: the currency"));
}

#[test]
fn refuses_a_memo_that_is_displayed_with_more_digits() {
    let options = ReadOptions {
        memo_column: Some("C".into()),
        ..ReadOptions::default()
    };
    for (memo, code, is_readable) in [
        (417.0, "000000", false),
        (2027.1, "0.00", false),
        (417.0, "\"INV\"0", false),
        (417.0, "0", true),
    ] {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        sheet.write_row(0, 0, ["to", "amount", "period"]).unwrap();
        sheet
            .write_row(1, 0, ["@1", "5"].map(expand_addresses))
            .unwrap();
        let format = Format::new().set_num_format(code);
        sheet.write_with_format(1, 2, memo, &format).unwrap();
        let result = read_bytes(&workbook.save_to_buffer().unwrap(), &options);
        assert_eq!(result.is_ok(), is_readable, "{code}: {result:?}");
    }
}

#[test]
fn refuses_a_repeated_row_with_another_row_number() {
    let text = "No,Name,Account,Amount\n1,x,@1,5\n2,x,@1,5";
    assert_text_result(text, None, Some("line 3: the row repeats line 2"));
    assert_eq!(
        read_text(&text.replace("No,", "Month,")),
        Ok(vec![(1, 500); 2])
    );
}

#[test]
fn refuses_a_split_amount_that_fills_the_last_column() {
    for text in [
        "Account,Net pay,Hours\n@1,1,250\n@2,980,40",
        "Account,Net pay,Hours\n@1,12,500\n@2,980,160",
        "Account,Net pay,Hours\n@1,1,250\n@2,1,300",
        "Account,Net pay,Hours\n@1,1,250.50\n@2,980,37.5",
        "Account,Net pay,Employee ID\n@1,150,000\n@2,95000,417",
        "Account,Gross,Net pay,Hours\n@1,1,100,950\n@2,990,870,40",
    ] {
        assert_text_result(text, None, Some("line 2: the row may have one cell"));
    }
}

#[test]
fn reads_a_small_number_before_one_of_three_digits() {
    for (text, expected, needs_total) in [
        (
            "Account,Net pay,Hours\n@1,980,160\n@2,870,152",
            [980, 870],
            false,
        ),
        (
            "Account,Net pay,Employee ID\n@1,80,101\n@2,1250,102",
            [80, 1250],
            false,
        ),
        (
            "Account,Days,Net pay,Hours\n@1,2,180,16\n@2,20,870,152",
            [180, 870],
            true,
        ),
        (
            "Account,Bonus,Net pay,Hours\n@1,0,980,16\n@2,900,1870,152",
            [980, 1870],
            true,
        ),
        (
            "Account,Net pay,Hours\n\"@1\",\"1\",\"250\"\n@2,980,40",
            [1, 980],
            true,
        ),
        (
            "Account;Net pay;Hours\n@1;1;250\n@2;980;40",
            [1, 980],
            false,
        ),
    ] {
        let expected = vec![(1, expected[0] * 100), (2, expected[1] * 100)];
        if needs_total {
            assert_text_result(text, None, Some("is read as two cells"));
        } else {
            assert_eq!(read_text(text), Ok(expected.clone()), "{text}");
        }
        // The option states that `980,16` is not one amount.
        let options = ReadOptions {
            decimal_separator: Some(DecimalSeparator::Point),
            ..ReadOptions::default()
        };
        let contents = expand_addresses(text).into_bytes();
        assert_eq!(
            read_bytes(&contents, &options),
            Ok(expected.clone()),
            "{text}"
        );
        assert_wages_with_total(text, &expected);
    }
}

#[test]
fn refuses_a_worker_without_an_address_whose_wage_is_the_sum_of_the_others() {
    let text = "Name,Account,Amount\nx,@1,1234.50\ny,@2,987\nCy,,2221.50";
    assert_text_result(text, None, Some("line 4: the row has an amount but no"));
    for label in ["", "Gesamtsumme", "2 workers"] {
        assert_text_result(&text.replace("Cy", label), None, None);
    }
}

#[test]
fn only_a_real_currency_leaves_the_meaning_of_a_header() {
    let build_text = |labels| format!("Account,{labels}\n@1,1300,1234.50\n@2,1000,987");
    for labels in [
        "Net pay (Current),Net pay (YTD)",
        "Paid,Net pay (CUM)",
        "Paid,Net pay [AVG]",
        "Net pay (Current),Net pay",
    ] {
        assert_text_result(&build_text(labels), None, Some("--amount-column"));
    }
    assert_text_result(
        &build_text("Paid,Net pay\n,,PTD"),
        None,
        Some("also has the label"),
    );
    for labels in [
        "Gross,Net pay (KES)",
        "Gross,Net pay (RMB)",
        "Gross,Net pay (HK$)",
    ] {
        assert_text_result(&build_text(labels), None, None);
    }
}

#[test]
fn reads_whole_amounts_before_numbers_that_are_no_cents() {
    let options = ReadOptions {
        amount_column: Some("Net pay".into()),
        ..ReadOptions::default()
    };
    for advance in [0, 100] {
        let text = format!("Account,Net pay,Advance\n@1,1250,{advance}\n@2,1980,{advance}");
        let result = read_bytes(expand_addresses(&text).as_bytes(), &options);
        assert_eq!(result, Ok(vec![(1, 125_000), (2, 198_000)]));
    }
}
