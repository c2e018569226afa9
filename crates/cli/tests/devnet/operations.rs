//! Health reports and limits under faults, as an operator sees them.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use shardnote_api::{ClientOptions, GatewayClient, server::raise_descriptor_limit};
use shardnote_command::files::edit_toml;
use shardnote_devnet::{Devnet, Process, TREASURY_SHARD, WALLET_PASSPHRASE};
use shardnote_faults::{LinkEffect, Proxy};
use shardnote_gateway::GatewayConfig;
use shardnote_protocol::{
    builder::build_clear_transfer,
    chain::ChainId,
    keys::{Mnemonic, SpendingKey},
    signature::SigningKey,
    transaction::Transaction,
};
use tokio::runtime::Runtime;

use crate::support::{TestDevnet, build_command, run_command};

const SHARD: ChainId = ChainId::Shard(TREASURY_SHARD);
const TIMEOUT_EPOCH_COUNT: u32 = 120;

#[track_caller]
fn wait_until(devnet: &Devnet, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + devnet.epoch() * TIMEOUT_EPOCH_COUNT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition does not hold");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// Waits until `path` answers with `status_code` and a body that contains `text`.
#[track_caller]
fn wait_for_page(devnet: &Devnet, process: &Process, path: &str, status_code: u16, text: &str) {
    wait_until(devnet, || {
        (process.fetch_page(path))
            .is_ok_and(|(code, body)| code == status_code && body.contains(text))
    });
}

fn read_log(devnet: &Devnet, process: &Process) -> String {
    fs::read_to_string(process.get_log_path(devnet.directory())).unwrap()
}

fn fetch_status(devnet: &Devnet, options: &str) -> Value {
    let arguments = format!("status --network network.toml {options}");
    let output = build_command(devnet.directory(), &arguments)
        .output()
        .unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["ok"], output.status.success(), "{status}");
    status
}

/// The scenarios share one devnet, and all but the last leave it working.
#[test]
fn limits_hold_and_health_follows_faults() {
    let test_devnet = TestDevnet::start_with_options("--shards 1 --gateways 4");
    let mut devnet = test_devnet.open();
    let runtime = Runtime::new().unwrap();
    runtime.block_on(check_waiting_debits(&devnet));
    check_idle_connections(&test_devnet, &runtime);
    check_too_few_operators(&devnet);

    devnet.stop().unwrap();
    devnet.reserve_ports().unwrap();
    let proxy = Proxy::install(&devnet, false).unwrap();
    runtime.block_on(devnet.start()).unwrap();
    check_isolated_nodes(&devnet, &proxy);
    check_replaced_history(&devnet, &runtime);
}

/// Four accounts submit debits that can never execute, through the gateway of an honest payer.
async fn check_waiting_debits(devnet: &Devnet) {
    let (network, genesis) = (devnet.network(), &devnet.network().genesis);
    let client = GatewayClient::new(
        &network.gateways[0],
        genesis.id(),
        &ClientOptions::default(),
    )
    .unwrap();
    let phrase = fs::read_to_string(devnet.directory().join("treasury/mnemonic")).unwrap();
    let treasury =
        SpendingKey::from_seed(&Mnemonic::parse(&phrase).unwrap().to_seed()).derive_clear_key();
    let accounts = [1, 2, 3, 4].map(|index| SigningKey::from_seed(&[index; 32]));
    let build_debits = async |key: &SigningKey, nonces: std::ops::Range<u64>, amount| {
        let header = client
            .get_checkpoint(TREASURY_SHARD)
            .await
            .unwrap()
            .proof
            .header;
        let anchor = header.anchor_opening().unwrap();
        let build_debit = |nonce| {
            let payee = accounts[nonce as usize % 4].public_key();
            build_clear_transfer(genesis, &anchor, key, nonce, payee, amount).unwrap()
        };
        nonces.map(build_debit).collect::<Vec<_>>()
    };
    let save_debits = async |debits: Vec<Transaction>| {
        assert_eq!(
            client.submit_transactions(&debits).await,
            Ok(vec![Ok(()); debits.len()])
        );
        let (last_debit, timeout) = (debits.last().unwrap(), devnet.epoch() * TIMEOUT_EPOCH_COUNT);
        let (mut height, deadline) = (
            last_debit.effects.anchor_height + 1,
            Instant::now() + timeout,
        );
        loop {
            assert!(Instant::now() < deadline, "the debits are not saved");
            let segment = client
                .get_blocks(SHARD, height, timeout)
                .await
                .unwrap()
                .unwrap();
            height += segment.blocks.len() as u64;
            let mut saved = segment
                .blocks
                .iter()
                .flat_map(|block| block.body.transactions());
            if saved.any(|transaction| **transaction == *last_debit) {
                return;
            }
        }
    };
    save_debits(build_debits(&treasury, 0..4, 2).await).await;
    let mut results = Vec::new();
    for key in &accounts {
        let debits = build_debits(key, 1..1025, 1).await;
        results.extend(client.submit_transactions(&debits).await.unwrap());
    }
    assert!(results.iter().flatten().count() >= 512);
    let has_reached_limit =
        |node| read_log(devnet, node).contains("limit=waiting_debits owner=operator gateway-0");
    assert!(devnet.list_nodes(SHARD).any(has_reached_limit));
    save_debits(build_debits(&treasury, 4..14, 2).await).await;
}

fn check_idle_connections(test_devnet: &TestDevnet, runtime: &Runtime) {
    raise_descriptor_limit();
    let devnet = &test_devnet.open();
    let wrapper_path = test_devnet.root.path().join("limited-shardnote");
    let script = format!(
        "#!/bin/sh\nulimit -n 1024 && exec {:?} \"$@\"\n",
        devnet.executable()
    );
    fs::write(&wrapper_path, script).unwrap();
    fs::set_permissions(&wrapper_path, fs::Permissions::from_mode(0o700)).unwrap();
    let limited_devnet = test_devnet.open().with_executable(&wrapper_path);
    check_wallet_server(test_devnet, &wrapper_path);

    for (name, is_limited) in [
        ("shard-0-0", false),
        ("shard-0-1", true),
        ("gateway-1", true),
    ] {
        let process = devnet.find_process(name).unwrap();
        if process.is_gateway() {
            let path = process.get_config_path(devnet.directory());
            edit_toml(&path, |config: &mut GatewayConfig| {
                config.behind_tls_proxy = true
            })
            .unwrap();
        }
        if is_limited {
            devnet.kill_processes([process]).unwrap();
            limited_devnet.start_process(process).unwrap();
        }
        wait_for_page(devnet, process, "/ready", 200, "");
        let connect = |_| TcpStream::connect((&*process.host, process.port)).unwrap();
        let _idle_connections: Vec<_> = (0..1100).map(connect).collect();
        // The first probe must be answered, because the server closes idle connections after 10 s.
        assert_eq!(process.fetch_page("/health").unwrap().0, 200, "{name}");
        let fetch_height = || {
            runtime
                .block_on(devnet.fetch_status(process))
                .unwrap()
                .height()
        };
        let first_height = fetch_height();
        wait_until(devnet, || fetch_height() > first_height + 1);
        wait_for_page(devnet, process, "/ready", 200, "");
        let log = read_log(devnet, process);
        assert!(
            !log.contains("Too many open files") && !log.contains("panicked"),
            "{log}"
        );
        let expected_texts = ["descriptor_limit=1024 ", "limit=max_connections"];
        assert!(
            !is_limited || expected_texts.iter().all(|text| log.contains(text)),
            "{log}"
        );
    }
}

fn check_wallet_server(test_devnet: &TestDevnet, limited_executable: &Path) {
    test_devnet.create_wallet("till", 0);
    let mut server = Command::new(limited_executable)
        .args("wallet --dir till serve --listen 127.0.0.1:0".split(' '))
        .current_dir(test_devnet.root.path())
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(server.stderr.take().unwrap())
        .lines()
        .map_while(Result::ok);
    let port = lines.find_map(|line| {
        line.strip_prefix("Listening on http://127.0.0.1:")?
            .parse()
            .ok()
    });
    let process = Process {
        name: "till".into(),
        host: "127.0.0.1".into(),
        port: port.unwrap(),
        member: None,
        part: None,
        has_tls: false,
    };
    let connect = |_| TcpStream::connect((&*process.host, process.port));
    let idle_connections: Vec<_> = (0..1100).flat_map(connect).collect();
    let page = process.fetch_page("/v1/balance");
    server.kill().unwrap();
    server.wait().unwrap();
    assert_eq!((idle_connections.len(), page.unwrap().0), (1100, 401));
    assert!(lines.any(|line| line.contains("limit=max_connections")));
}

fn check_too_few_operators(devnet: &Devnet) {
    wait_until(devnet, || {
        fetch_status(devnet, "--nodes")["problems"] == json!([])
    });
    let gateway = devnet.find_process("gateway-3").unwrap();
    devnet.kill_processes([gateway]).unwrap();
    wait_until(devnet, || {
        let status = fetch_status(devnet, "");
        status["serving_operator_count"] == 3
            && status["problems"][0]["code"] == "too_few_operators"
    });
    devnet.start_process(gateway).unwrap();
}

fn check_isolated_nodes(devnet: &Devnet, proxy: &Proxy) {
    let nodes: Vec<_> = devnet.list_nodes(SHARD).collect();
    let is_isolated = |key| (nodes[..3].iter()).any(|node| node.member.unwrap().public_key == key);
    let is_confirmed = |options: &str| fetch_status(devnet, options)["ok"] == true;
    wait_until(devnet, || is_confirmed("--safe-to-wipe shard-0-3"));
    for node in &nodes {
        wait_for_page(devnet, node, "/ready", 200, "");
    }
    let log_size = read_log(devnet, nodes[0]).len();
    let isolation = proxy.add_fault(LinkEffect::Block, |sender, receiver| {
        is_isolated(sender) || is_isolated(receiver)
    });
    for (node, path) in nodes.iter().zip(["/ready", "/serving", "/ready"]) {
        wait_for_page(devnet, node, path, 503, "no_quorum: only 0 other members");
    }
    wait_until(devnet, || {
        read_log(devnet, nodes[0])[log_size..].contains("not serving")
    });
    wait_for_page(
        devnet,
        nodes[0],
        "/metrics",
        200,
        "shardnote_node_serving 0",
    );
    let gateway = devnet.find_process("gateway-0").unwrap();
    wait_for_page(
        devnet,
        gateway,
        "/metrics",
        200,
        "voting_nodes{chain=\"shard-0\"} 7",
    );
    wait_until(devnet, || {
        let status = fetch_status(devnet, "--nodes");
        let [isolated, voting] = [22, 23].map(|index| &status["nodes"][index]);
        status["chains"][2]["voting_node_count"] == 7
            && voting["version"] == env!("CARGO_PKG_VERSION")
            && status["problems"][0]["code"] == "nodes_not_ready"
            && (isolated["state"] == "isolated" && isolated["is_safe_to_stop"] == true)
            && (voting["state"] == "voting" && voting["is_safe_to_stop"] == false)
    });
    assert!(!is_confirmed(&format!(
        "--safe-to-stop 127.0.0.1:{}",
        nodes[3].port
    )));

    // The warning was right: without a fourth node the shard stops.
    devnet.kill_processes([nodes[3]]).unwrap();
    wait_for_page(devnet, nodes[4], "/serving", 503, "stalled");
    assert!(!is_confirmed("--nodes"));
    drop(isolation);
    devnet.start_process(nodes[3]).unwrap();
    wait_until(devnet, || {
        fetch_status(devnet, "--nodes")["problems"] == json!([])
    });
    wait_until(devnet, || {
        read_log(devnet, nodes[0])[log_size..].contains("a problem has ended code=no_quorum")
    });
}

/// The shard's nodes start again from the genesis, while the gateways keep their archives.
/// No gateway and no zone node answers meanwhile, or the nodes would sign no block (rule START-1).
fn check_replaced_history(devnet: &Devnet, runtime: &Runtime) {
    let [running, stopped] =
        ["gateway-0", "gateway-2"].map(|name| devnet.find_process(name).unwrap());
    let nodes: Vec<_> = devnet.list_nodes(SHARD).collect();
    let fetch_height = || {
        runtime
            .block_on(devnet.fetch_status(nodes[9]))
            .unwrap()
            .height()
    };
    devnet.kill_processes([stopped]).unwrap();
    let old_height = fetch_height();
    let evidence_age_ms = fetch_status(devnet, "")["evidence_age_ms"].as_u64();
    assert!(evidence_age_ms.is_some());
    devnet.kill_processes(nodes.iter().copied()).unwrap();
    // The shard's last block is still recent.
    let status = fetch_status(devnet, "");
    let summary = status["summary"]["text"].as_str().unwrap();
    assert!(
        ["Nobody can pay", "Members of shard 0 cannot pay"]
            .iter()
            .any(|text| summary.starts_with(text)),
        "{status}"
    );
    let initialize_key = |node: &Process| {
        let directory = node.get_directory(devnet.directory());
        let result = run_command(&directory, "node --config config.toml --initialize", true);
        let has_log = fs::exists(directory.join("node.key.0.wal")).unwrap();
        assert_eq!(result["is_initialized"], has_log);
        has_log
    };
    let wipe_data = |node: &Process| {
        fs::remove_dir_all(node.get_data_directory(devnet.directory())).unwrap();
    };
    for node in &nodes {
        for name in ["node.key.0.wal", "node.key.1.wal"] {
            fs::remove_file(node.get_directory(devnet.directory()).join(name)).unwrap();
        }
    }
    // Rule LOG-8: only the other servers show that the chain has blocks.
    wipe_data(nodes[0]);
    assert!(!initialize_key(nodes[0]));
    let other_gateways = ["gateway-1", "gateway-3"].map(|name| devnet.find_process(name).unwrap());
    let zone_nodes = devnet.list_nodes("zone-0".parse().unwrap());
    devnet
        .kill_processes(zone_nodes.chain(other_gateways))
        .unwrap();
    devnet.signal_process(running, Signal::SIGSTOP).unwrap();
    // Now only the data directory shows it.
    assert!(!initialize_key(nodes[1]));
    nodes[1..].iter().for_each(|node| wipe_data(node));
    std::thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(|| assert!(initialize_key(node)));
        }
    });
    for node in &nodes {
        devnet.start_process(node).unwrap();
    }
    for node in &nodes {
        wait_until(devnet, || {
            runtime
                .block_on(devnet.fetch_status(node))
                .is_ok_and(|status| status.height() > 2)
        });
    }
    devnet.signal_process(running, Signal::SIGCONT).unwrap();
    let expected_text = "archive_conflict: the archive contradicts a certified block of shard-0";
    wait_for_page(devnet, running, "/ready", 503, expected_text);
    assert!(fetch_height() < old_height);
    devnet.start_process(stopped).unwrap();
    wait_for_page(devnet, stopped, "/serving", 503, expected_text);
}
