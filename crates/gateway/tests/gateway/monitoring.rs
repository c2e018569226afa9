//! Readiness, the status report and the metrics.

use std::sync::atomic::Ordering;
use std::time::Duration;

use serde_json::{Value, json};
use shardnote_proof::{KEY_DIRECTORY_NAME, get_key_path};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::transaction::Shape;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;
use crate::history::corrupt_store;
use crate::mock_node::Behavior;
use crate::operator_network::OperatorNetwork;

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
    network.set_behavior(ZONE_CHAIN, 4..10, Behavior::WithoutQuorum);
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
        ["shard-1", "zone-0", "degraded", 10]
    ]);
    assert_eq!(json!(healths), expected);
    let summary = report["summary"]["text"].as_str().unwrap();
    assert!(
        summary.starts_with("Members can pay only within their own shard"),
        "{summary}"
    );
    assert_eq!(
        chains[3]["summary"]["text"],
        "Members can pay only within this shard"
    );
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

/// Starts one of several networks with the same genesis, which differ by `payment_count`.
fn start_branch(block_count: usize, payment_count: usize) -> MockNetwork {
    let mut network = MockNetwork::start_with(1, 1, |parameters| parameters.timestamp_ms = 1);
    (0..block_count).for_each(|_| network.save_payments(SHARD, payment_count));
    network.publish_blocks();
    network
}

async fn wait_for_problem(gateway: &RunningGateway, status_code: u16, problem: &str) {
    wait_until(async || {
        let (code, text) = gateway.get_page("/ready").await;
        (code == status_code && text.contains(problem)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_replaced_history_is_reported_although_only_a_faulty_node_answers_at_first() {
    let old_network = start_branch(3, 1);
    let gateway = old_network.start_gateway().await;
    old_network.assert_follows(&gateway, SHARD_CHAIN).await;
    drop(gateway);
    let mut new_network = start_branch(300, 2);
    new_network.set_chain_behavior(SHARD_CHAIN, Behavior::OnlyHead);
    let old_node = &old_network.nodes[&SHARD_CHAIN][0];
    let replaced_url = new_network.nodes[&SHARD_CHAIN][0].url();
    new_network.edit_network_file(|file| {
        let mut nodes = file.nodes.iter_mut();
        nodes
            .find(|node| node.api_url == replaced_url)
            .unwrap()
            .api_url = old_node.url();
    });
    let data_directory = old_network.build_config().data_directory;
    let gateway =
        (new_network.start_gateway_with(|config| config.data_directory = data_directory)).await;
    wait_until(async || {
        let tips = gateway.client.list_chain_tips().await.unwrap();
        assert_eq!(tips[2].height, 3, "the gateway took the checkpoint");
        let nodes = new_network.nodes[&SHARD_CHAIN].iter();
        let read_count: u64 = nodes
            .map(|node| node.read_count.load(Ordering::Relaxed))
            .sum();
        (read_count >= 60).then_some(())
    })
    .await;
    new_network.set_chain_behavior(SHARD_CHAIN, Behavior::Correct);
    wait_for_problem(&gateway, 503, "archive_conflict").await;
    old_network.assert_follows(&gateway, SHARD_CHAIN).await;
}

#[tokio::test]
async fn a_replaced_history_is_reported_and_leaves_the_archive_unchanged() {
    // The new chain is shorter than the archive, longer, or so long that the gateway takes a checkpoint.
    for block_count in [2, 5, 300] {
        let old_network = start_branch(3, 1);
        let gateway = old_network.start_gateway().await;
        old_network.assert_follows(&gateway, SHARD_CHAIN).await;
        drop(gateway);
        let new_network = start_branch(block_count, 2);
        let data_directory = old_network.build_config().data_directory;
        let gateway =
            (new_network.start_gateway_with(|config| config.data_directory = data_directory)).await;
        wait_for_problem(&gateway, 503, "archive_conflict").await;
        old_network.assert_follows(&gateway, SHARD_CHAIN).await;
        assert_eq!(gateway.client.list_chain_tips().await.unwrap()[2].height, 3);
    }
}

#[tokio::test]
async fn a_replaced_history_is_reported_after_the_loss_of_the_store() {
    for block_count in [2, 305, 600] {
        let old_network = start_branch(300, 1);
        (old_network.assert_follows(&old_network.start_gateway().await, SHARD_CHAIN)).await;
        corrupt_store(&old_network).await;
        let new_network = start_branch(block_count, 2);
        let data_directory = old_network.build_config().data_directory;
        let gateway =
            (new_network.start_gateway_with(|config| config.data_directory = data_directory)).await;
        wait_for_problem(&gateway, 503, "archive_conflict").await;
        old_network.assert_follows(&gateway, SHARD_CHAIN).await;
    }
}

/// Rule RESTART-4. Both restores have the same first view, and the source has the longer branch of the earlier one.
#[tokio::test]
async fn a_source_with_the_branch_of_an_earlier_restore_causes_no_conflict() {
    let [undone, current] = [(1, 8), (1000, 3)].map(|(delay_ms, block_count)| {
        let mut network = start_branch(1, 1);
        network.run_epochs(2);
        let mut record = network.ledger.create_record(SHARD_CHAIN, 1).record;
        record.nonces[0] = delay_ms;
        network.ledger.apply_record(&record).unwrap();
        network.ledger.now_ms += delay_ms;
        (0..block_count).for_each(|_| network.save_payments(SHARD, 1));
        network.publish_blocks();
        network
    });
    (current.assert_follows(&current.start_gateway().await, SHARD_CHAIN)).await;
    let data_directory = current.build_config().data_directory;
    let gateway = undone.start_gateway_with(|config| config.data_directory = data_directory);
    let gateway = gateway.await;
    wait_until(async || {
        let (_, text) = gateway.get_page("/ready").await;
        assert!(!text.contains("archive_conflict"), "{text}");
        let metric = "invalid_responses_total{chain=\"shard-0\"}";
        gateway
            .get_metric(metric)
            .await
            .filter(|count| *count > 0.0)
    })
    .await;
    current.assert_follows(&gateway, SHARD_CHAIN).await;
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
async fn a_chain_with_a_recent_block_is_not_stalled_because_no_node_answers() {
    let mut network = start_fresh_network();
    network.run_epochs(5);
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, Behavior::Dead);
    }
    let report = wait_until(async || {
        let report = get_report(&gateway).await;
        let mut chains = report["chains"].as_array().unwrap().iter();
        chains
            .all(|chain| chain["voting_count"] == 0)
            .then(|| report.clone())
    })
    .await;
    let text = json!([report["problems"], report["chains"]]).to_string();
    assert!(
        text.contains("nodes_unreachable")
            && !text.contains("stalled")
            && !text.contains("degraded"),
        "{text}"
    );
}

#[tokio::test]
async fn a_shard_that_the_root_cites_is_not_stalled_because_the_archive_lacks_its_blocks() {
    let mut network = start_fresh_network();
    network.run_epochs(5);
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Dead);
    let gateway = network.start_gateway().await;
    network.assert_follows(&gateway, ChainId::Root).await;
    let report = get_report(&gateway).await;
    let shard = &report["chains"][2];
    assert_eq!(
        json!([shard["height"], shard["health"]]),
        json!([0, "unreachable"])
    );
}

#[tokio::test]
async fn a_chain_with_a_recent_block_is_not_stalled_because_few_nodes_answer() {
    for answer_count in [1, 6] {
        let mut network = start_fresh_network();
        network.run_epochs(5);
        network.set_behavior(SHARD_CHAIN, answer_count..10, Behavior::Dead);
        let gateway = network.start_gateway().await;
        network.assert_follows_all(&gateway).await;
        let report = wait_until(async || {
            let report = get_report(&gateway).await;
            let mut chains = report["chains"].as_array().unwrap().iter();
            let is_complete = |chain: &Value| {
                let is_shard = chain["chain"] == SHARD_CHAIN.to_string();
                chain["voting_count"] == if is_shard { answer_count } else { 10 }
                    && chain["height"].as_u64() > Some(0)
            };
            chains.all(is_complete).then(|| report.clone())
        })
        .await;
        let text = json!([report["problems"], report["chains"]]).to_string();
        assert!(
            text.contains("nodes_unreachable") && !text.contains("stalled"),
            "{text}"
        );
    }
}

#[tokio::test]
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

/// Returns the level of the network's problem `code` on the status page of `gateway`.
async fn find_severity(gateway: &RunningGateway, code: &str) -> Option<Value> {
    let report = get_report(gateway).await;
    let mut problems = report["problems"].as_array().unwrap().iter();
    Some(problems.find(|problem| problem["code"] == code)?["severity"].clone())
}

#[tokio::test]
async fn reports_operators_that_it_cannot_reach() {
    let mut operators = OperatorNetwork::create(MockNetwork::start()).await;
    operators.start_gateways([0]).await;
    let gateway = operators.entry_gateway();
    wait_until(async || gateway.get_page("/ready").await.1.find("too_few_peers")).await;
    let severity = wait_until(async || find_severity(gateway, "too_few_operators").await).await;
    assert_eq!(severity, "critical");
    operators.start_gateways(1..4).await;
    wait_until(async || {
        operators.network.finalize_current_epoch();
        let gateway = operators.entry_gateway();
        let is_reported = gateway.get_page("/ready").await.1.contains("too_few_peers")
            || find_severity(gateway, "too_few_operators").await.is_some();
        (!is_reported).then_some(())
    })
    .await;
}

#[tokio::test]
async fn reports_tables_that_wait_for_a_block_of_a_stopped_chain() {
    let mut operators = OperatorNetwork::create(MockNetwork::start()).await;
    operators.start_gateways([0]).await;
    for chain in [SHARD_CHAIN, ZONE_CHAIN] {
        operators.network.set_chain_behavior(chain, Behavior::Dead);
    }
    operators.network.run_epochs(1);
    wait_for_problem(operators.entry_gateway(), 503, "tables_behind").await;
}

#[tokio::test]
async fn is_not_ready_without_a_seal_that_a_shard_has_minted() {
    let mut network = start_old_network(3_600_000);
    network.run_epochs(1);
    network.ledger.now_ms += 3_580_000;
    network.ledger.advance_epoch(&[]);
    for chain in network
        .genesis
        .list_chains()
        .filter(|&chain| chain != ChainId::Root)
    {
        network.publish_chain(chain, network.get_height(chain));
    }
    let gateway = network.start_gateway().await;
    wait_for_problem(&gateway, 503, "seal_missing").await;
}

#[tokio::test]
async fn a_gateway_that_has_its_blocks_only_from_another_one_is_not_serving() {
    let mut network = MockNetwork::start();
    let peer = network.start_gateway().await;
    let closed_port = crate::mock_node::reserve_port();
    let url = format!("http://{}", closed_port.local_addr().unwrap());
    network.edit_network_file(|file| {
        (file.nodes.iter_mut()).for_each(|node| node.api_url.clone_from(&url))
    });
    let gateway = network.start_gateway_with_peer(&peer).await;
    wait_until(async || {
        network.finalize_current_epoch();
        let (code, text) = gateway.get_page("/serving").await;
        assert_eq!(code, 503, "{text}");
        text.contains("no_block_stream").then_some(())
    })
    .await;
}

#[tokio::test]
async fn counts_no_node_of_another_chain_or_seat() {
    let mut network = start_fresh_network();
    network.run_epochs(5);
    let get_url = |chain, index: usize| network.nodes[&chain][index].url();
    network.edit_network_file(|file| {
        for (index, url) in [(0, get_url(ZONE_CHAIN, 0)), (1, get_url(SHARD_CHAIN, 2))] {
            let mut nodes = file.nodes.iter_mut();
            let node = nodes.find(|node| node.api_url == get_url(SHARD_CHAIN, index));
            node.unwrap().api_url = url;
        }
    });
    let gateway = network.start_gateway().await;
    network.assert_follows_all(&gateway).await;
    assert_eq!(get_report(&gateway).await["chains"][2]["voting_count"], 8);
}

/// Returns the URL of a proxy of `url`. Once `is_paused`, its connections stay open and carry nothing.
async fn start_pausable_proxy(url: &str, is_paused: watch::Receiver<bool>) -> String {
    let target = url.replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&target).await.unwrap();
            let mut is_paused = is_paused.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_paused.wait_for(|&is_paused| is_paused) => {}
                    _ = copy_bidirectional(&mut client, &mut server) => return,
                }
                std::future::pending().await
            });
        }
    });
    format!("http://{address}")
}

#[tokio::test]
async fn the_first_report_after_a_pause_does_not_use_an_old_answer() {
    const EPOCH_MS: u64 = 300;
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(EPOCH_MS)
    });
    let (is_paused, receiver) = watch::channel(false);
    let url = network.nodes[&SHARD_CHAIN][0].url();
    let proxy_url = start_pausable_proxy(&url, receiver).await;
    network.edit_network_file(|file| {
        let node = file.nodes.iter_mut().find(|node| node.api_url == url);
        node.unwrap().api_url = proxy_url;
    });
    network.run_epochs(1);
    let gateway = network.start_gateway().await;
    let get_state = async || get_report(&gateway).await["chains"][2]["nodes"][0].take();
    wait_until(async || (get_state().await == "voting").then_some(())).await;
    is_paused.send_replace(true);
    // In steps, so that a stall of this process delays an answer in flight by at most one of them.
    for _ in 0..12 {
        tokio::time::sleep(Duration::from_millis(EPOCH_MS)).await;
    }
    assert_eq!(get_state().await, "unreachable");
}

#[tokio::test]
async fn reports_a_proving_key_while_it_is_missing() {
    let network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    let wait_for_warning = async |expected: bool| {
        wait_until(async || {
            let health = gateway.client.get_health().await.ok()?;
            (health.has_problem("no_proving_key") == expected).then_some(())
        })
        .await
    };
    wait_for_warning(true).await;
    let directory = (network.build_config().network_file).with_file_name(KEY_DIRECTORY_NAME);
    let paths = Shape::ALL.map(|shape| get_key_path(&directory, shape));
    std::fs::create_dir_all(&directory).unwrap();
    for path in &paths {
        std::fs::write(path, "a proving key").unwrap();
    }
    wait_for_warning(false).await;
    std::fs::remove_file(&paths[2]).unwrap();
    wait_for_warning(true).await;
}

#[tokio::test]
async fn exports_its_memory_and_that_of_its_caches() {
    let mut network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    network.run_epochs(3);
    network.assert_follows_all(&gateway).await;
    let resident_bytes = gateway.get_metric("resident_bytes").await.unwrap();
    for cache in ["recent_blocks", "store_memtables", "history_frames"] {
        let name = format!("cache_bytes{{cache=\"{cache}\"}}");
        let byte_count = gateway.get_metric(&name).await.unwrap();
        assert!(
            (1.0..resident_bytes).contains(&byte_count),
            "cache={cache} byte_count={byte_count}"
        );
    }
}
