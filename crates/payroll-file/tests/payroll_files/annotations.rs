//! Rows that a clerk has struck through, commented on or commented out.

use rust_xlsxwriter::{ConditionalFormatFormula, Note, Shape};

use super::*;

#[test]
fn a_struck_or_annotated_wage_is_not_paid_silently() {
    let (plain, struck) = (Format::new(), Format::new().set_font_strikethrough());
    let check = |edit: &dyn Fn(&mut Worksheet) -> bool, expected| {
        assert_result(read_sheet(|sheet| assert!(edit(sheet)), ["", ""]), expected);
    };
    check(
        &|sheet| sheet.write_with_format(2, 1, 987, &struck).is_ok(),
        Some("line 3: cell B3 is struck through"),
    );
    check(
        &|sheet| sheet.set_row_format(1, &struck).is_ok(),
        Some("line 2: cell A2 is struck through"),
    );
    check(
        &|sheet| {
            sheet.write_column(0, 2, ["Name", "Ana"]).unwrap();
            (sheet.write_rich_string(2, 2, &[(&plain, "Bo "), (&struck, "Li")])).is_ok()
        },
        Some("total required: line 3: column C (\"Name\") is struck through"),
    );
    check(
        &|sheet| sheet.insert_note(2, 1, &Note::new("Left in May")).is_ok(),
        Some("total required: line 3: a cell has the comment"),
    );
    check(
        &|sheet| (sheet.insert_shape(5, 5, &Shape::textbox().set_text("Utkast"))).is_ok(),
        Some("total required: line 1: a text box has \"Utkast\""),
    );
    check(
        &|sheet| {
            let rule = ConditionalFormatFormula::new().set_rule("=$B2<1000");
            (sheet.add_conditional_format(1, 0, 2, 1, &rule.set_format(&struck))).is_ok()
        },
        Some("total required: line 1: a conditional format"),
    );
}

#[test]
fn a_print_header_is_a_title() {
    for (text, expected) in [
        (
            "&L&\"Arial,Bold\"&12Wages January&R&KFF0000Page &P of &N",
            None,
        ),
        ("&C&A", None),
        (
            "&CUtkast",
            Some("the print header or footer has \"Utkast\""),
        ),
    ] {
        assert_result(
            read_sheet(|sheet| _ = sheet.set_header(text), ["", ""]),
            expected,
        );
        assert_result(
            read_sheet(|sheet| _ = sheet.set_footer(text), ["", ""]),
            expected,
        );
    }
}

#[test]
fn a_row_that_is_commented_out_requires_a_total() {
    let doubt = Some("total required: line 3");
    for (names, expected) in [
        (["Ana", "#Bo"], doubt),
        (["Ana", "// Bo"], doubt),
        (["1041", "# 1042"], doubt),
        (["Ana", "B\u{336}o\u{336}"], doubt),
        (["#1041", "#1042"], None),
        (["Ana", "--"], None),
    ] {
        let [first, second] = names;
        let text = format!("Employee,Account,Net pay\n{first},@1,1234.50\n{second},@2,987\n");
        assert_result(read_text(&text), expected);
    }
}

#[test]
fn cents_that_also_read_as_the_next_cell_require_a_total() {
    for (text, joined) in [
        ("Account,Net pay,Hours\n@1,1234,50\n@2,980,50\n", "1234,50"),
        ("Account,Net pay,Hours\n@1,1234.50,160\n@2,980,5\n", "980,5"),
        (
            "Account,Net pay,Days,Hours\n@1,1234.50,20,160\n@2,980,50,20\n",
            "980,50",
        ),
        ("Account,Gross,Net pay,Hours\n@1,1200,50,1100\n", "1200,50"),
    ] {
        let message = read_text(text).unwrap_err();
        let expected = format!("{joined:?} is read as two cells");
        assert!(message.contains(&expected), "{text}: {message}");
    }
    assert_wages_with_total("Account,Net pay,Hours\n@1,980,50\n", &[(1, 98_000)]);
    for text in [
        "Account,Net pay,Hours\n@1,1234.50,40\n@2,987,160\n",
        "Account;Net pay;Hours\n@1;1234,50;40\n@2;987;40\n",
        "Account,Net pay,Hours,Department\n@1,1234.50,40,Bar\n@2,987,40,Kitchen\n",
    ] {
        assert_result(read_text(text), None);
    }
}

#[test]
fn a_number_in_a_title_is_no_wage() {
    for title in ["Example Ltd,Year,2027", "Example Ltd,Page,1"] {
        let text = format!("{title}\nName,Account,Net pay\nAna,@1,1234.50\nBo,@2,987\n");
        assert_result(read_text(&text), Some("total required: line 1"));
        assert_wages_with_total(&text, &EXPECTED);
    }
}
