//! A short seeded run of `shardnote-bench faults`. It needs `cargo test --workspace`, which also
//! builds the `shardnote` binary.

use std::process::Command;

use serde_json::Value;

#[test]
fn every_kind_of_fault_leaves_the_history_valid() {
    let arguments =
        "faults --json --seed 1 --seconds 75 --epoch-ms 2500 --shards 2 --zones 1 --rate 20";
    let output = Command::new(std::env::var("CARGO_BIN_EXE_shardnote-bench").unwrap())
        .args(arguments.split(' '))
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).expect(&log);
    // Settlement times depend on the load of the machine, so a test does not assert on them.
    let violations = report["violations"].as_array().expect(&log).iter();
    let violations: Vec<_> = violations
        .filter(|violation| !violation.as_str().unwrap().starts_with("settlement_time:"))
        .collect();
    assert!(violations.is_empty(), "{violations:#?}\n{log}");
    let expected_kind_count = if report["unavailable_faults"].is_null() {
        11
    } else {
        9
    };
    let fault_counts = report["fault_counts"].as_object().unwrap();
    assert_eq!(fault_counts.len(), expected_kind_count, "{fault_counts:?}");
    let flows = &report["wallet_flows"];
    for (name, key, min_count) in [
        ("payroll", "payment_count", 20),
        ("shop", "payment_count", 3),
        ("shop", "sweep_count", 1),
        ("light", "payment_count", 3),
        ("light", "kill_count", 1),
    ] {
        assert!(flows[name][key].as_u64() >= Some(min_count), "{flows}");
    }
    assert!(report["outcomes"]["settled"].as_u64() > Some(0), "{report}");
}
