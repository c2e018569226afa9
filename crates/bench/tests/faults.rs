//! A short run of `shardnote-bench faults`.

mod support;

/// No count depends on the speed of the machine: every fault waits for its targets and its effect,
/// and every wallet flow completes at least one round.
#[test]
fn every_kind_of_fault_leaves_the_history_valid() {
    let report = support::run_command(
        "faults --schedule ../faults/schedules/every-kind.toml --seconds 65 --epoch-ms 2500 --shards 2 --zones 1 --rate 20",
    );
    let fault_counts = report["fault_counts"].as_object().unwrap();
    assert_eq!(fault_counts.len(), 19, "{fault_counts:?}");
    let flows = &report["wallet_flows"];
    for (name, key, count_per_round) in [
        ("payroll", "payment_count", 20),
        ("shop", "payment_count", 3),
        ("shop", "sweep_count", 1),
        ("scan", "payment_count", 3),
        ("scan", "restore_count", 1),
        ("light", "payment_count", 3),
        ("light", "restore_count", 1),
    ] {
        assert!(
            flows[name][key].as_u64() >= Some(count_per_round),
            "{flows}"
        );
    }
    assert!(report["health"]["report_count"].as_u64() > Some(0));
    assert!(report["outcomes"]["settled"].as_u64() > Some(0), "{report}");
}
