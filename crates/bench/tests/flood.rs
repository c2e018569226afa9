//! A short seeded run of `shardnote-bench flood`.

mod support;

#[test]
fn floods_are_refused_while_honest_payments_settle() {
    let report = support::run_command("flood --seconds 2 --request-count 400 --epoch-ms 2500");
    assert!(report["outcomes"]["settled"].as_u64() > Some(0), "{report}");
    assert_eq!(report["refusals"], serde_json::json!({}));
    let floods = report["floods"].as_array().unwrap();
    assert_eq!(floods.len(), 11);
    for flood in floods
        .iter()
        .filter(|flood| flood["kind"] == "invalid_proofs")
    {
        assert!(flood["outcomes"]["Invalid"].as_u64() > Some(0), "{flood}");
        assert!(flood["connection_count"].as_u64() >= Some(256), "{flood}");
    }
    let exhausted_budget = "limit=invalid_proof_budget,owner=unauthenticated";
    assert!(
        report["node_limit_refusals"][exhausted_budget].as_u64() > Some(0),
        "{report}"
    );
}
