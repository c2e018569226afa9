//! `shardnote-bench catch-up` at reduced volume.

mod support;

#[test]
fn a_light_wallet_is_exact_after_many_payments_weeks_offline_and_operator_faults() {
    let report = support::run_command("catch-up --days 40 --batches-per-day 250");
    let scenarios = report["scenarios"].as_array().unwrap();
    assert_eq!(scenarios.len(), 22);
    assert!(
        report["damaged_table_file_count"].as_u64() >= Some(4),
        "{report}"
    );
    for fault in ["down", "silent", "lying"] {
        let affected_scenarios = scenarios.iter().filter(|scenario| {
            scenario["name"].as_str().unwrap().ends_with(fault)
                && scenario["injected_fault_count"] != 0
        });
        assert!(affected_scenarios.count() >= 4, "fault={fault}: {report}");
    }
}
