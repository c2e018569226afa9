//! A file is paid without a control total only if everything in it is known to be harmless.

use super::*;

const HEADER: &str = "Name,Account,Amount";
const WAGES: &str = "x,@1,1234.50\ny,@2,987";

#[track_caller]
fn assert_ordinary(texts: impl IntoIterator<Item = String>) {
    let failures: Vec<_> = (texts.into_iter().map(|text| (read_text(&text), text)))
        .filter(|(result, _)| *result != Ok(EXPECTED.into()))
        .collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Each file must name `line_number` as its first doubt, and be read with its total.
#[track_caller]
fn assert_total_is_required(line_number: u64, texts: impl IntoIterator<Item = String>) {
    let mut failures = Vec::new();
    for text in texts {
        let read = |total| {
            let options = ReadOptions {
                total,
                ..ReadOptions::default()
            };
            read_payroll(expand_addresses(&text).as_bytes(), &options, |_| Ok(()))
        };
        let payroll = read(None).unwrap_or_else(|error| panic!("{text}: {error}"));
        if payroll.reading.doubts.first().map(|doubt| doubt.line) != Some(line_number) {
            failures.push((text.clone(), payroll.reading.doubts));
        }
        assert!(
            read(Some(Amount(payroll.total)))
                .unwrap()
                .reading
                .doubts
                .is_empty()
        );
        let error = read(Some(Amount(payroll.total / 100))).err().unwrap();
        assert!(matches!(
            error,
            PayrollFileError::ControlTotalMismatch { .. }
        ));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn reads_ordinary_titles_and_footers_without_a_total() {
    let titles = [
        "Wages January",
        "Payroll: January 2027\nPay date:,2027-01-31\nCurrency,EUR",
        "Store 104 payroll, week 3",
        "Period,2027-01-01,to,2027-01-31",
        "Generated: 2027-01-31 17:05",
        "All amounts in EUR",
        "Total,,2221.50",
        "Employees: 2,Total: 2221.50",
        "总笔数,总金额\n2,2221.50",
        "2027年1月工资表\n日期：2027年1月31日,单位：元",
        "2027年1月    金额单位：人民币元",
        "=====,=====",
    ];
    assert_ordinary(titles.map(|title| format!("{title}\n{HEADER}\n{WAGES}")));
    let footers = [
        "Total,2221.50",
        "Total: 2221.50\nCount: 2",
        "Prepared by:,Approved by:,Date: 31.01.2027",
        "Prepared by,\nSignature,________\nDate,",
        "制表人：    审核人：    批准：",
        "制表：,,审核：,",
        "合计（大写）：贰仟贰佰贰拾壹元伍角",
        "Amounts in euros\nPage 1 of 1\nEnd of report",
        "-----\n,,0",
    ];
    assert_ordinary(footers.map(|footer| format!("{HEADER}\n{WAGES}\n{footer}")));
    let breaks = ["Page 2", "-----", HEADER, "Wages", "Subtotal,,1234.50"];
    assert_ordinary(breaks.map(|row| format!("Wages\n{HEADER}\nx,@1,1234.50\n{row}\ny,@2,987")));
}

#[test]
fn reads_columns_that_describe_the_worker_without_a_total() {
    let labels = [
        "Department",
        "Job title",
        "Bank name",
        "E-mail",
        "Hire date",
        "Memo",
        "岗位",
        "身份证号",
        "开户行",
    ];
    assert_ordinary(
        labels.map(|label| format!("Name,{label},Account,Amount\nx,a,@1,1234.50\ny,b,@2,987")),
    );
    assert_ordinary([
        "Name,Status,Currency Code,Account,Amount\nx,Approved,USD,@1,1234.50\ny,approved,USD,@2,987".into(),
        "姓名,账号,应发,,扣款,实发工资\n,,基本工资,奖金,社保,\n甲,@1,1300,-,65.50,1234.50\n乙,@2,900,100,13,987".into(),
    ]);
    let rows: String = (1..=8)
        .map(|index| format!("\nworker {index},@{index},5"))
        .collect();
    assert_eq!(
        read_text(&format!("Nimi,Tili,Amount{rows}")).unwrap().len(),
        8
    );
}

#[test]
fn a_unit_or_a_remark_outside_the_table_requires_a_total() {
    let remarks = [
        ",,单位：万元",
        "单位:千元",
        "单位：分",
        "（单位 角）",
        "单位：人民币万元",
        "金额以分为单位",
        "工资表（万元）",
        "Wages (in thousands)",
        "Wages x 1000",
        "Wages ×100",
        "Amounts in euro cents",
        "Amounts in K",
        "Bedragen in duizenden",
        "Unit: cents",
        "Unit,satang",
        "Scale,1000",
        "Yksikkö: sentti",
        "Status: Draft",
        "Lohn (Tsd. EUR)",
        "in TSD",
        "Amounts in $000",
        "KES'000",
        "In 000s",
        "Beträge in TEUR",
        "Deductions",
        "Deductions 2027",
        ",,Deductions",
        "Total deductions,350",
        "Total 1960.50",
        "应发合计：2521.50",
        "Employees: 3",
        "Period: January (amounts in fils)",
        "Utkast payroll January",
        "Palkat tuhansina",
        "Inhoudingen januari",
        "Report: luonnos",
        "Approved by: ei vielä",
        "Wages to date",
        "No payment",
        "草稿公司",
    ];
    assert_total_is_required(1, remarks.map(|text| format!("{text}\n{HEADER}\n{WAGES}")));
    assert_total_is_required(4, remarks.map(|text| format!("{HEADER}\n{WAGES}\n{text}")));
    let footers = [
        "Bo is paid in cash",
        "Note: do not pay line 3",
        "备注：乙已领现金",
        "Summat sentteinä",
    ];
    assert_total_is_required(4, footers.map(|text| format!("{HEADER}\n{WAGES}\n{text}")));
}

#[test]
fn a_row_inside_the_table_that_is_no_wage_requires_a_total() {
    let rows = [
        "Kitchen",
        "Bonus",
        "Deductions",
        "Less deductions:,January",
        "Deductions\nName,Account,Amount",
        "Advances already paid",
        "Deductions,Account,Amount",
        "Deductions,,Amount",
        "Inhoudingen,,EUR",
        "Deductions,,-",
        "Deductions,,0.00",
        "Page 2 - Deductions",
        "Directors (in K),,",
        "12/2026",
        "z,,",
        "z,,on leave",
        "Name,Account,Amount (¥)",
    ];
    let build_text = |row: &str, payee| {
        format!(
            "Name,Account,Amount (¥)\nx,@1,900\n{}\nx,@{payee},50",
            row.replace('¥', "$")
                .replace("Amount", "Amount (¥)")
                .replace(" (¥) ($)", " ($)")
        )
    };
    for payee in [1, 2] {
        assert_total_is_required(3, rows.map(|row| build_text(row, payee)));
    }
    let rows = [
        "Kitchen",
        "After-tax deductions",
        ",Deductions,",
        ",,(cents)",
        ",,(K)",
        ",,x100",
    ];
    assert_total_is_required(2, rows.map(|row| format!("{HEADER}\n{row}\n{WAGES}")));
}

#[test]
fn a_column_that_may_exclude_a_row_requires_a_total() {
    let columns = [
        ["Status", "Submitted", "Withheld"],
        ["Salary Mode", "Bank", "Cash"],
        ["Debit/Credit", "Credit", "Debit"],
        ["Currency Code", "USD", "JPY"],
        ["Currency Code", "840", "392"],
        ["Currency", "", "EUR"],
        ["Tila", "", "peruttu"],
        ["Active", "1", "0"],
        ["Pay?", "yes", "no"],
        ["Note", "", "Cancelled"],
        ["状态", "正常", "停发"],
    ];
    assert_total_is_required(
        3,
        columns.map(|[label, first, second]| {
            format!("Name,Account,{label},Net pay\nx,@1,{first},820\ny,@2,{second},640")
        }),
    );
    let columns = [
        ["Type", "Deduction"],
        ["Unit", "fils"],
        ["Status", "Cancelled"],
        ["Tila", "Luonnos"],
        ["Notes", "Utkast"],
        ["Utkast", ""],
    ];
    assert_total_is_required(
        2,
        columns.map(|[label, value]| {
            format!("Name,Account,{label},Net pay\nx,@1,{value},820\ny,@2,{value},640")
        }),
    );
}

#[test]
fn itemized_rows_of_one_address_require_a_total() {
    let columns = [
        ["Item", "Net salary", "Travel expenses"],
        ["Type", "Salary", "Overtime"],
        ["Description", "Gross", "Tax"],
        ["Note", "Net pay", "Income tax"],
        ["Department", "Kitchen", "Bar"],
    ];
    assert_total_is_required(
        3,
        columns.map(|[label, first, second]| {
            format!("Account,{label},Amount\n@1,{first},1250\n@1,{second},80")
        }),
    );
    let text = "No,Name,Account,Amount,Note\n1,x,@1,9,January\n2,X,@1,1,Overtime";
    assert_eq!(read_text(text), Ok(vec![(1, 900), (1, 100)]));
}

#[test]
fn an_unknown_label_above_one_of_several_sums_requires_a_total() {
    let text = ",,January payroll\nAccount,Gross,Net pay\n@1,1300,1234.50\n@2,1000,987";
    assert_ordinary([text.into()]);
    let labels = ["Year to date", "2027", "Salarissen"];
    assert_total_is_required(
        1,
        labels.map(|label| text.replace("January payroll", label)),
    );
}

#[test]
fn refuses_a_stated_total_that_differs_wherever_it_stands() {
    for (text, line_number) in [
        (format!("Total,,2521.50\n{HEADER}\n{WAGES}"), 1),
        (format!("Total amount: 2521.50\n{HEADER}\n{WAGES}"), 1),
        (format!("总笔数,总金额\n3,2521.50\n{HEADER}\n{WAGES}"), 2),
        (format!("{HEADER}\n{WAGES}\nTotal,2521.50"), 4),
        (format!("{HEADER}\n{WAGES}\n合计：2521.50元"), 4),
    ] {
        let error = read_text(&text).expect_err(&text);
        let expected = "it says 2521.50 and the rows sum to 2221.50";
        assert!(
            error.starts_with(&format!("line {line_number}: ")) && error.ends_with(expected),
            "{text}: {error}"
        );
    }
}

#[test]
fn refuses_two_persons_with_one_address_under_any_header() {
    for labels in ["收款户名,开户行", "Saaja,Pankki"] {
        let error = read_text(&format!(
            "{labels},Account,Amount\nx,Coop,@1,820\ny,Coop,@1,640"
        ))
        .unwrap_err();
        assert!(
            error.starts_with("line 3: the row has the address of line 2"),
            "{error}"
        );
    }
}
