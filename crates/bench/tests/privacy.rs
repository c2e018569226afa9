//! A short seeded run of `shardnote-bench privacy`.

mod support;

#[test]
fn recordings_hold_no_private_value_and_link_no_payment() {
    let report = support::run_command("privacy --quick --epoch-ms 2500");
    assert_eq!(report["searches"].as_array().unwrap().len(), 9, "{report}");
    for search in report["searches"].as_array().unwrap() {
        let has_blocks = ["gateway_to_node_messages", "data_directories"]
            .contains(&search["source"].as_str().unwrap());
        assert!(
            !has_blocks || search["public"].to_string().contains("commitment"),
            "{search}"
        );
    }
    // Paid waits look like unpaid ones, within and across shards, unless they close early.
    let comparisons = report["wait_comparisons"].as_array().unwrap();
    let has_differences = comparisons
        .iter()
        .map(|comparison| comparison["differences"][0].is_string());
    assert_eq!(
        Vec::from_iter(has_differences),
        [false, false, true],
        "{comparisons:?}"
    );
    // The observer of connection times must find the payer where no other member pays.
    let control = report["connection_linkage"]
        .as_array()
        .unwrap()
        .last()
        .unwrap();
    assert!(
        control["success_rates"][0].as_f64() > Some(0.9),
        "{control}"
    );
    let runs = report["linkage"].as_array().unwrap();
    assert!(runs.iter().any(|run| run["is_control"] == true), "{report}");
    for run in runs {
        assert!(
            run["destination"]["burn_count"].as_u64() > Some(30),
            "{run}"
        );
    }
    // The classifier must be able to use timing, where timing does tell something.
    let fast = &runs.last().unwrap()["spender"];
    let get_accuracy = |name: &str| fast[name].as_f64().unwrap();
    assert!(
        get_accuracy("classifier_accuracy") > 10.0 * get_accuracy("uniform_accuracy"),
        "{fast}"
    );
}
