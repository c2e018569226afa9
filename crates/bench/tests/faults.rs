//! A short seeded run of `shardnote-bench faults`.

mod support;

#[test]
fn every_kind_of_fault_leaves_the_history_valid() {
    let report = support::run_command(
        "faults --seed 1 --seconds 75 --epoch-ms 2500 --shards 2 --zones 1 --rate 20",
    );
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
