//! A short run of `shardnote-bench load` with light wallets.

mod support;

#[test]
fn light_wallets_pay_and_see_every_invoice() {
    let report = support::run_command(
        "load --shards 2 --rate 4 --member-rate 2 --wallet-pairs 1 --seconds 5 --proving-delay-ms 100",
    );
    let details = &report["member_path"];
    for (figure, expected_count) in [
        ("payer_ms", 10),
        ("payee_ms", 10),
        ("payee_settled_ms", 10),
        ("process_payee_ms", 1),
        ("process_spend_ms", 1),
    ] {
        let distribution = &details["distributions"][figure];
        assert_eq!(distribution["count"], expected_count, "{details}");
        assert_eq!(distribution["infinite_count"], 0, "{details}");
    }
    assert_eq!(details["checked_process_balance_count"], 2);
    assert!(
        report["wallet_bytes_per_payment"].as_u64() > Some(10_000),
        "{report}"
    );
    assert!(report["gateway_cpu_ms_per_payment"].is_number(), "{report}");
}
