//! `payroll --yes` pays an ordinary file, and a doubtful one only with its total.

use std::fs;

use crate::support::{TestDevnet, run_command};

#[test]
fn a_doubtful_file_is_paid_only_with_its_total() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let [employer, worker] = ["employer", "worker"].map(|name| devnet.create_wallet(name, 0));
    devnet.run(&format!(
        "devnet fund --dir net --to {employer} --amount 5000"
    ));
    let run_payroll = |text: &str, options: &str, expects_success| {
        fs::write(
            devnet.root.path().join("wages.csv"),
            text.replace('@', &worker),
        )
        .unwrap();
        let arguments = format!("wallet --dir employer payroll wages.csv --wait saved {options}");
        run_command(devnet.root.path(), &arguments, expects_success)
    };
    let result = run_payroll(
        "Wages January\nAccount,Amount\n@,1250",
        "--id january --yes",
        true,
    );
    assert_eq!(
        [&result["control"], &result["skipped_rows"][0]["text"]],
        ["none", "Wages January"]
    );

    let departments = "Account,Amount\nKitchen\n@,900";
    for (text, expected_cause) in [
        (
            "Utkast\nAccount,Amount\n@,1250",
            "line 1: the text \"Utkast\" is not understood",
        ),
        (departments, "line 2: the row \"Kitchen\""),
    ] {
        let result = run_payroll(text, "--id february --yes", false);
        assert_eq!(result["error_code"], "total_required", "{result}");
        assert!(
            result["error"].as_str().unwrap().contains(expected_cause),
            "{result}"
        );
        let result = run_payroll(text, "--id february --dry-run", true);
        assert_eq!(result["doubts"].as_array().unwrap().len(), 1);
    }
    let result = run_payroll(departments, "--id february --yes --total 90", false);
    assert!(
        result["error"].as_str().unwrap().contains("sum to 900.00"),
        "{result}"
    );
    assert_eq!(
        run_payroll(departments, "--id february --yes --total 900", true)["control"],
        "total"
    );
    // The revision is confirmed, so its repetition needs no total.
    assert_eq!(
        run_payroll(departments, "--id february --yes", true)["due_count"],
        0
    );
    assert_eq!(devnet.fetch_balance("worker"), "2150.00");
}
