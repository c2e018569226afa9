//! Runs `shardnote-bench`. This needs `cargo test --workspace`, which also builds `shardnote`.

use std::process::Command;

use serde_json::Value;

/// Returns the report of a command that has no violation. Settlement times depend on the load of
/// the machine, so a test does not assert on them.
pub fn run_command(arguments: &str) -> Value {
    let mut command = Command::new(std::env::var("CARGO_BIN_EXE_shardnote-bench").unwrap());
    let output = command
        .args(arguments.split(' '))
        .arg("--json")
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).expect(&log);
    let violations = report["violations"].as_array().expect(&log).iter();
    let violations: Vec<_> = violations
        .filter(|violation| !violation.as_str().unwrap().starts_with("settlement_time:"))
        .collect();
    assert!(violations.is_empty(), "{violations:#?}\n{log}");
    report
}
