//! The name and the number of each wage's employee.

use super::*;

#[test]
fn reads_the_number_and_the_name_of_each_employee() {
    for (labels, cells, [number_column, name_column], expected) in [
        (
            "Employee no,Name",
            "0041,Ana  Ruiz",
            [None; 2],
            "0041/Ana Ruiz",
        ),
        (
            "First name,Last name,Staff ID",
            "Ana,Ruiz,E-7",
            [None; 2],
            "E-7/Ana Ruiz",
        ),
        ("Employee,Emp #", "Ana,101", [None; 2], "101/Ana"),
        (
            "Payroll number,Forename,Surname",
            "00417,Mara,Quill",
            [None; 2],
            "00417/Mara Quill",
        ),
        ("Staff ref,Payroll code", "S7,JAN27", [None; 2], "S7/"),
        ("Employee", "101", [None; 2], "101/"),
        ("序号,姓名,工号", "1,张三,A12", [None; 2], "A12/张三"),
        // A row's number changes when another row is removed.
        ("No,ID,Name", "1,1,worker1", [None; 2], "/worker1"),
        ("Tunnus,Nimi", "A7,Ana", [None; 2], "/"),
        ("Tunnus,Nimi", "A7,Ana", [Some("A"), Some("Nimi")], "A7/Ana"),
        (
            "Employee,Name",
            "ana,Ana",
            [Some("Employee"), None],
            "ana/Ana",
        ),
    ] {
        let text = expand_addresses(&format!("{labels},Account,Net pay\n{cells},@1,5\n"));
        let options = ReadOptions {
            number_column: number_column.map(String::from),
            name_column: name_column.map(String::from),
            ..ReadOptions::default()
        };
        let row = &read_payroll(text.as_bytes(), &options, |_| Ok(()))
            .unwrap()
            .rows[0];
        assert_eq!(
            format!("{}/{}", row.employee_number, row.employee_name),
            expected
        );
    }
}

#[test]
fn lists_the_unknown_columns_that_tell_employees_apart() {
    for (labels, cells, expected) in [
        (
            "Tunnus,Nimi",
            ["7,Ana", "8,Bo"],
            "A (\"Tunnus\") B (\"Nimi\")",
        ),
        ("Tunnus,Surname", ["7,Li", "8,Li"], "A (\"Tunnus\")"),
        ("Tunnus,Surname", ["7,Li", "8,Ruiz"], ""),
        ("Brut,Tax,Department", ["7.50,1,Bar", "8.50,2,Kitchen"], ""),
    ] {
        let [first, second] = cells;
        let text = format!("{labels},Account,Net pay\n{first},@1,5.00\n{second},@2,6.00\n");
        let contents = expand_addresses(&text).into_bytes();
        let payroll = read_payroll(&contents, &ReadOptions::default(), |_| Ok(())).unwrap();
        assert_eq!(payroll.reading.unread_columns.join(" "), expected, "{text}");
    }
}
