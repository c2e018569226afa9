//! Model-written files in five languages. A line `== NAME` starts a file, and `<EOF>` ends one
//! without a line break.

use super::*;

fn list_files(corpus: &str) -> impl Iterator<Item = (&str, &str)> {
    corpus.split("== ").skip(1).map(|block| {
        let (name, text) = block.split_once('\n').unwrap();
        (name, text.trim_end_matches("<EOF>\n"))
    })
}

#[test]
fn reads_ordinary_files_with_their_total() {
    let expected = [(1, 125_000), (2, 98_050), (3, 70_000)];
    for (_, text) in list_files(include_str!("ordinary_files.txt")) {
        assert_wages_with_total(text, &expected[..text.matches('@').count()]);
    }
}

/// The word is Swedish for a draft, and stands for any that no list holds.
#[test]
fn an_unknown_word_on_any_line_outside_the_table_requires_a_total() {
    let mut checked_count = 0;
    for (name, text) in list_files(include_str!("ordinary_files.txt")) {
        let read = |text: &str| {
            read_payroll(
                expand_addresses(text).as_bytes(),
                &ReadOptions::default(),
                |_| Ok(()),
            )
        };
        let reading = read(text).unwrap().reading;
        let line_numbers =
            (reading.skipped_rows.iter().map(|row| row.line)).chain(reading.totals_line_numbers);
        for line_number in line_numbers {
            let mut lines: Vec<_> = text.lines().map(String::from).collect();
            lines[line_number as usize - 1].insert_str(0, "utkast ");
            let has_doubt = read(&(lines.join("\n") + "\n")).map_or(true, |payroll| {
                (payroll.reading.doubts.iter()).any(|doubt| doubt.line == line_number)
            });
            assert!(has_doubt, "{name}: {}", lines[line_number as usize - 1]);
            checked_count += 1;
        }
    }
    assert!(checked_count > 100, "{checked_count}");
}

#[test]
fn the_name_of_a_sheet_is_a_title() {
    for (name, expected) in [
        ("Tabelle1", None),
        ("January 2027", None),
        ("Utkast", Some("the sheet's name")),
    ] {
        let result = read_sheet(|_| {}, ["name=\"Sheet1\"", &format!("name=\"{name}\"")]);
        assert_result(result, expected);
    }
}

#[test]
fn reads_no_misleading_file_without_a_total() {
    let accepted_names: Vec<_> = list_files(include_str!("misleading_files.txt"))
        .filter(|(_, text)| read_text(text).is_ok())
        .map(|(name, _)| name)
        .collect();
    assert!(accepted_names.is_empty(), "{accepted_names:?}");
}

#[test]
fn a_date_in_some_rows_of_a_workbook_requires_a_total() {
    let edit = |sheet: &mut Worksheet| {
        sheet.write(0, 2, "Paid on").unwrap();
        let format = Format::new().set_num_format("yyyy-mm-dd");
        sheet.write_with_format(2, 2, 46_400, &format).unwrap();
    };
    assert_result(read_sheet(edit, ["", ""]), Some("total required: line 3"));
}
