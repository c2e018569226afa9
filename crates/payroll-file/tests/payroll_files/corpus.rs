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
fn reads_ordinary_files_without_a_total() {
    let expected = [(1, 125_000), (2, 98_050), (3, 70_000)];
    let mut failures = Vec::new();
    for (name, text) in list_files(include_str!("ordinary_files.txt")) {
        let mut result = read_text(text);
        result.iter_mut().for_each(|wages| wages.sort());
        if result.as_deref() != Ok(&expected[..text.matches('@').count()]) {
            failures.push((name, result));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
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
