//! A number that the file shows to be no wage in the ledger's unit is refused.

use super::{ambiguity::assert_text_result, *};

#[track_caller]
fn assert_refusal(text: &str, expected_error: &str) {
    assert_text_result(text, None, Some(expected_error));
}

#[test]
fn refuses_a_header_with_the_symbol_of_another_quantity() {
    for label in ["Net (%)", "Net +/-", "Payable #"] {
        assert_refusal(
            &format!("Account,Transfer,{label}\n@1,1250,78"),
            "--amount-column",
        );
    }
    assert_refusal(
        "Account,Transfer,Net\n,,%\n@1,1250,78",
        "also has the label",
    );
    for label in ["Net pay €", "Netto/€", "net_pay", "Net pay*:"] {
        assert_text_result(&format!("Account,{label}\n@1,1234.50\n@2,987"), None, None);
    }
}

#[test]
fn reads_three_decimals_only_if_another_amount_has_three() {
    for row in ["@2;80.50", "on leave;0.00"] {
        assert_refusal(
            &format!("Account;Net pay\n@1;1.250\n{row}"),
            "line 2: amount=\"1.250\" is ambiguous",
        );
    }
    for (other_amount, expected) in [("0.500", 125), ("0,50", 125_000)] {
        let text = format!("Account;Net pay\n@1;1.250\n@2;{other_amount}");
        assert_eq!(read_text(&text), Ok(vec![(1, expected), (2, 50)]));
    }
}

#[test]
fn refuses_a_row_that_is_repeated_in_capitals() {
    assert_refusal(
        "Name,Account,Net pay\nAna Li,@1,1250\nANA  LI,@1,1250",
        "line 3: the row repeats",
    );
}

#[test]
fn refuses_an_amount_whose_unit_is_no_currency() {
    assert_refusal("Account,Amount\n@1,160 HRS", "line 2: amount=\"160 HRS\"");
}

#[test]
fn refuses_a_column_with_two_currencies() {
    let text = "Account,Amount,Currency\n@1,¥1234.50,CNY\n@2,987,JPY";
    assert_refusal(text, "line 3: the currency");
    assert_text_result(&text.replace("JPY", "cny"), None, None);
}

#[test]
fn a_count_of_hours_is_no_candidate_for_the_amount() {
    assert_text_result(
        "Account,Amount,# Hours\n@1,1234.50,8\n@2,987.00,8",
        None,
        None,
    );
}

#[test]
fn reads_files_that_only_resemble_other_units() {
    for text in [
        "Account,Amount\n@1,1234.50 NIS\n@2,987 NIS",
        "Payroll, site 2000\nAccount,Amount\n@1,1234.50\n@2,987",
    ] {
        assert_text_result(text, None, None);
    }
}
