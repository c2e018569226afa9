//! Follows `docs/employer.md`, while each payroll is killed once and repeated.

use std::fs;

use serde_json::json;
use shardnote_protocol::amount::Amount;

use crate::{
    guides::{KILL_SCRIPT, run_guide},
    support::{TestDevnet, run_command},
};

/// `ana` and `bo` are the addresses of the wallets `customer` and `bo`.
pub fn check_employer_guide(devnet: &TestDevnet, ana: &str, bo: &str) {
    let read_file = |name| fs::read_to_string(devnet.root.path().join(name)).unwrap();
    let cy = devnet.create_wallet("cy", 1);
    let variables = [
        ("ANA", ana),
        ("BO", bo),
        ("CY", &cy),
        ("BASH_ENV", KILL_SCRIPT),
        ("KILLED_COMMANDS", "employer payroll"),
        ("KILL_LINE", "^Submitted"),
    ];
    let stdout = run_guide(devnet, "employer.md", &variables);
    assert_eq!(read_file("kills.log").lines().count(), 2);
    for expected in [
        ",1041,Ana\r\n",
        "Joiner:  line 3, \"1043\", \"Cy\", 700.00",
        "Leaver:  \"1042\", \"Bo\", 980.50",
        "Memo:    January wage",
    ] {
        assert!(stdout.contains(expected), "{expected}: {stdout}");
    }
    assert!(!stdout.contains("Warning:"), "{stdout}");
    check_edited_file(devnet, ana, bo);

    let balances = ["customer", "bo", "cy", "accountant"].map(|name| devnet.fetch_balance(name));
    assert_eq!(balances, ["2500.00", "980.50", "700.00", "5819.48"]);
    let (books, mut balance, mut wages) = (read_file("books.csv"), 0, Vec::new());
    let rows: Vec<Vec<_>> = books
        .lines()
        .map(|line| line.split(',').collect())
        .collect();
    for row in &rows[1..] {
        let get_cell = |name| row[rows[0].iter().position(|&label| label == name).unwrap()];
        let [amount, fee] =
            ["amount", "fee"].map(|name| get_cell(name).parse::<Amount>().unwrap().0);
        match get_cell("direction") {
            "incoming" => balance += amount,
            _ => {
                balance -= amount + fee;
                wages.push(
                    ["employee_number", "employee_name", "amount"]
                        .map(get_cell)
                        .join(" "),
                );
            }
        }
    }
    wages.sort();
    assert_eq!(Amount(balance).to_string(), "5819.48");
    assert_eq!(
        wages,
        [
            "1041 Ana 1250.00",
            "1041 Ana 1250.00",
            "1042 Bo 980.50",
            "1043 Cy 700.00"
        ]
    );
}

/// After the approval of March, Ana's row gets a hundredth of its amount, or another address.
fn check_edited_file(devnet: &TestDevnet, ana: &str, other_address: &str) {
    let root = devnet.root.path();
    let march = fs::read_to_string(root.join("february.csv")).unwrap();
    let run_payroll = |text: &str, name: &str, options: &str| {
        fs::write(root.join("march.csv"), text).unwrap();
        let arguments = format!("wallet --dir {name} payroll march.csv --id 2027-03 {options}");
        run_command(root, &arguments, name == "accountant")
    };
    let approved = run_payroll(&march, "accountant", "--dry-run");
    let approval = format!("--approve {}", approved["plan_digest"].as_str().unwrap());
    for (text, finding, expected_code) in [
        (
            march.replace("1.250,00", "12,50"),
            "outliers",
            "total_required",
        ),
        (
            march.replace(ana, other_address),
            "changed_addresses",
            "review_required",
        ),
    ] {
        let review = &run_payroll(&text, "accountant", "--dry-run")["review"];
        assert_eq!(
            json!([review["previous_id"], review[finding][0]["employee_name"]]),
            json!(["2027-02", "Ana"])
        );
        assert_eq!(
            run_payroll(&text, "employer", "--yes")["error_code"],
            expected_code
        );
        assert_eq!(
            run_payroll(&text, "employer", &approval)["error_code"],
            "plan_not_approved"
        );
    }
}
