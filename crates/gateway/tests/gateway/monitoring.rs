//! Readiness, the status report and the metrics.

use serde_json::{Value, json};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Timing;

use crate::harness::*;
use crate::mock_node::Behavior;

async fn get_report(gateway: &RunningGateway) -> Value {
    serde_json::from_str(&gateway.get_page("/status.json").await.1).unwrap()
}

/// Starts a network whose fifth epoch ends just under 5 epochs in the future, so that its last
/// blocks are recent but do not age while the test runs.
fn start_fresh_network() -> MockNetwork {
    MockNetwork::start_with(2, 1, |parameters| {
        parameters.timestamp_ms -= 5000;
        parameters.timing = Timing::from_epoch_ms(10_000);
    })
}

#[tokio::test]
async fn is_ready_only_with_recent_blocks() {
    let mut network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timestamp_ms -= 3_600_000;
        parameters.timing = Timing::from_epoch_ms(10_000);
    });
    let gateway = network.start_gateway().await;
    assert_eq!(gateway.get_page("/health").await.0, 200);
    assert_problem(&gateway, 503, "no_blocks").await;
    // The time of the next blocks, and the chains that make none.
    let now_ms = network.ledger.now_ms + 3_600_000;
    for (time_ms, stalled_chains, status_code, problem) in [
        (network.ledger.now_ms, &[][..], 503, "stalled"),
        (now_ms, &[ChainId::Root], 200, "stalled"),
        (now_ms + 3_600_000, &[], 503, "future_timestamp"),
    ] {
        network.ledger.now_ms = time_ms;
        network.ledger.advance_epoch(stalled_chains);
        network.publish_blocks();
        network.assert_follows_all(&gateway).await;
        assert_problem(&gateway, status_code, problem).await;
    }
}

/// Asserts that both probes answer with `status_code`, and name `problem`.
async fn assert_problem(gateway: &RunningGateway, status_code: u16, problem: &str) {
    for path in ["/serving", "/ready"] {
        let (code, text) = gateway.get_page(path).await;
        assert!(
            code == status_code && text.contains(problem),
            "{code} {text}"
        );
    }
}

#[tokio::test]
async fn reports_health_throughput_latency_and_supply() {
    let mut network = start_fresh_network();
    network.set_behavior(SHARD_CHAIN, 0..3, Behavior::Dead);
    network.set_behavior(ZONE_CHAIN, 0..4, Behavior::Dead);
    network.run_epochs(5);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let report = get_report(&gateway).await;
    let chains = report["chains"].as_array().unwrap();
    let healths: Vec<_> = chains
        .iter()
        .map(|chain| {
            json!([
                chain["chain"],
                chain["parent"],
                chain["health"],
                chain["voting_count"]
            ])
        })
        .collect();
    let expected = json!([
        ["root", null, "healthy", 10],
        ["zone-0", "root", "stalled", 6],
        ["shard-0", "zone-0", "degraded", 7],
        ["shard-1", "zone-0", "healthy", 10]
    ]);
    assert_eq!(json!(healths), expected);
    // After its first block, each shard saves 12 payments in 50 s. Each mint is one epoch after its burn.
    assert!(
        (report["transactions_per_second"].as_f64().unwrap() - 0.48).abs() < 0.001,
        "{report}"
    );
    assert_eq!(
        report["settlement_latency"],
        json!({"p50_ms": 10_000, "p99_ms": 10_000})
    );
    // 10 shields of 1000.00, less 30 fees of 0.01.
    assert_eq!(
        (
            &report["supply"]["is_conserved"],
            &report["supply"]["private_total"]
        ),
        (&json!(true), &json!("9999.70"))
    );
    assert_eq!(
        gateway
            .get_metric("transactions_total{chain=\"shard-1\"}")
            .await,
        Some(15.0)
    );
    assert_eq!(
        gateway.get_metric("voting_nodes{chain=\"shard-0\"}").await,
        Some(7.0)
    );
    assert_eq!(gateway.get_metric("supply_conserved").await, Some(1.0));
}

#[tokio::test]
async fn reports_batches_in_flight_and_refunds() {
    let mut network = start_fresh_network();
    for _ in 0..12 {
        network.ledger.advance_epoch(&[SHARD_CHAIN]);
    }
    // One batch is decided while shard 0 is past the refund timeout, 2 are certified and 3 only saved.
    for (batch_count, cut_off_chains) in [
        (1, &[SHARD_CHAIN][..]),
        (2, &[ChainId::Root]),
        (3, &[ChainId::Root, ZONE_CHAIN]),
    ] {
        (0..batch_count).for_each(|_| network.save_payments(OTHER_SHARD, 1));
        network.ledger.advance_epoch(cut_off_chains);
    }
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let expected = json!({"awaiting_certification": 3, "awaiting_decision": 2, "awaiting_mint": 1, "decided_total": 1, "refunded_total": 1});
    assert_eq!(get_report(&gateway).await["batches"], expected);
}

#[tokio::test]
async fn a_replaced_history_is_reported_and_leaves_the_archive_unchanged() {
    let start_network = |block_count: usize, payment_count| {
        let mut network = MockNetwork::start_with(1, 1, |parameters| parameters.timestamp_ms = 1);
        (0..block_count).for_each(|_| network.save_payments(SHARD, payment_count));
        network.publish_blocks();
        network
    };
    // The new chain is shorter than the archive, longer, or so long that the gateway takes a checkpoint.
    for block_count in [2, 5, 300] {
        let old_network = start_network(3, 1);
        let gateway = old_network.start_gateway().await;
        old_network.assert_follows(&gateway, SHARD_CHAIN).await;
        drop(gateway);
        let new_network = start_network(block_count, 2);
        let data_directory = old_network.build_config().data_directory;
        let gateway =
            (new_network.start_gateway_with(|config| config.data_directory = data_directory)).await;
        wait_until(async || {
            let (code, text) = gateway.get_page("/ready").await;
            (code == 503 && text.contains("archive_conflict")).then_some(())
        })
        .await;
        old_network.assert_follows(&gateway, SHARD_CHAIN).await;
        assert_eq!(gateway.client.list_chain_tips().await.unwrap()[2].height, 3);
    }
}

/// Starts a network of 10 s epochs whose genesis is `age_ms` in the past.
fn start_old_network(age_ms: u64) -> MockNetwork {
    MockNetwork::start_with(2, 1, |parameters| {
        parameters.timestamp_ms -= age_ms;
        parameters.timing = Timing::from_epoch_ms(10_000);
    })
}

#[tokio::test]
async fn reports_no_latency_of_mints_before_the_window() {
    let mut network = start_old_network(3_600_000);
    network.run_epochs(5);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    assert_eq!(
        get_report(&gateway).await["settlement_latency"],
        Value::Null
    );
}

#[tokio::test]
async fn reports_the_latency_of_a_mint_that_took_longer_than_the_window() {
    let mut network = start_old_network(780_000);
    network.ledger.advance_epoch(&[]);
    network.save_payments(OTHER_SHARD, 1);
    for _ in 0..75 {
        network.ledger.advance_epoch(&[SHARD_CHAIN]);
    }
    network.ledger.advance_epoch(&[]);
    network.publish_blocks();
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let latency = get_report(&gateway).await["settlement_latency"].take();
    assert!(latency["p99_ms"].as_u64() >= Some(750_000), "{latency}");
}

#[tokio::test]
async fn the_window_starts_at_the_first_block_that_the_gateway_has_seen() {
    let mut network = start_fresh_network();
    network.run_epochs(5);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let window_ms = get_report(&gateway).await["window_ms"].take();
    assert!(window_ms.as_u64() < Some(600_000), "window_ms={window_ms}");
}

#[tokio::test]
async fn a_gateway_that_reaches_no_node_states_nothing_about_settlement() {
    let mut network = start_old_network(3_600_000);
    for chain in network.genesis.list_chains() {
        network.set_behavior(chain, 0..10, Behavior::Dead);
    }
    let problems = get_report(&network.start_gateway().await).await["problems"].take();
    let codes: Vec<_> = (problems
        .as_array()
        .unwrap()
        .iter()
        .map(|problem| &problem["code"]))
    .collect();
    assert_eq!(codes, ["nodes_unreachable"]);
}

#[tokio::test]
#[should_panic(expected = "the report omits too_few_operators")]
async fn reports_that_light_wallets_lack_operators() {
    let mut network = start_fresh_network();
    network.run_epochs(5);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    let problems = get_report(&gateway).await["problems"].to_string();
    assert!(
        problems.contains("too_few_operators"),
        "the report omits too_few_operators"
    );
}
