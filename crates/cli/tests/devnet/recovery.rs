//! The commands of `docs/recovery.md` on real processes (rules RESTART-1 and RESTART-2).

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use shardnote_devnet::Process;
use shardnote_faults::{Field, Shim};
use shardnote_node::{NodeConfig, list_log_paths};
use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};

use crate::support::{TestDevnet, assert_error, build_command};

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const COMMON: &str = "--network net/network.toml --timeout-epochs 100";

fn list_nodes(test: &TestDevnet, chain: ChainId) -> Vec<Process> {
    test.open().list_nodes(chain).cloned().collect()
}

fn load_config(test: &TestDevnet, node: &Process) -> NodeConfig {
    NodeConfig::load(&node.get_config_path(&test.directory)).unwrap()
}

fn start_processes(test: &TestDevnet, processes: &[Process]) {
    let devnet = test.open();
    for process in processes {
        devnet.start_process(process).unwrap();
    }
}

fn delete_logs(test: &TestDevnet, nodes: &[Process]) {
    let paths = nodes
        .iter()
        .flat_map(|node| list_log_paths(&load_config(test, node).key_file));
    paths.for_each(|path| fs::remove_file(path).unwrap());
}

/// Repeats a command until it succeeds, because the processes that it needs may still be starting.
fn repeat_command(test: &TestDevnet, arguments: &str) -> Value {
    let deadline = Instant::now() + Duration::from_secs(120) + test.open().epoch() * 100;
    loop {
        let output = build_command(test.root.path(), arguments).output().unwrap();
        if output.status.success() {
            return serde_json::from_slice(&output.stdout).unwrap();
        }
        assert!(
            Instant::now() < deadline,
            "shardnote {arguments}: {output:?}"
        );
        thread::sleep(Duration::from_millis(500));
    }
}

fn format_sign_command(node: &Process, causes: &str) -> String {
    let key_file = format!("net/processes/{}/node.key", node.name);
    format!("recovery sign {COMMON} --key-file {key_file} --accept-unknown {causes} proposal.bin")
}

/// A backup has the first payment. The second one is only on the stopped gateway and on node 9.
#[test]
fn a_signed_record_undoes_only_a_payment_that_unknown_sources_hold() {
    let test = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let created = test.run("wallet --dir payee create --network net/network.toml --shard 0");
    let (payer, payee) = (
        test.create_wallet("payer", 0),
        created["address"].as_str().unwrap(),
    );
    test.create_wallet("bystander", 0);
    test.run(&format!("devnet fund --dir net --to {payer} --amount 100"));
    let (devnet, nodes, zone_nodes) = (
        test.open(),
        list_nodes(&test, SHARD),
        list_nodes(&test, ZONE),
    );
    let copy_data = |node: &Process, name: &str| {
        devnet.kill_processes([node]).unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-a")
            .arg(load_config(&test, node).data_directory)
            .arg(test.root.path().join(name));
        assert!(copy.status().unwrap().success());
    };
    devnet.kill_processes(&zone_nodes).unwrap();
    copy_data(&nodes[0], "old-backup");
    test.run(&format!(
        "wallet --dir payer send --to {payee} --amount 25 --id first"
    ));
    assert_eq!(test.fetch_balance("bystander"), "0.00");
    thread::sleep(devnet.epoch() * 5);
    copy_data(&nodes[1], "backup");
    test.run(&format!(
        "wallet --dir payer send --to {payee} --amount 7 --id second"
    ));
    assert_eq!(test.fetch_balance("payee"), "32.00");

    let gateway = [devnet.find_process("gateway-0").unwrap().clone()];
    devnet
        .kill_processes(nodes[2..].iter().chain(&gateway))
        .unwrap();
    delete_logs(&test, &nodes[..9]);
    for node in &nodes[1..9] {
        fs::remove_dir_all(load_config(&test, node).data_directory).unwrap();
    }
    start_processes(&test, &nodes[..9]);
    start_processes(&test, &zone_nodes);
    let backups = "--backup old-backup --backup backup";
    let proposal = repeat_command(
        &test,
        &format!("recovery propose {COMMON} --chain shard-0 {backups} proposal.bin"),
    );
    let sources = proposal["unknown_sources"].as_array().unwrap();
    for name in ["shard-0-9", "gateway-0"] {
        assert!(
            sources.contains(&json!({ "source": name, "cause": "silent" })),
            "{proposal}"
        );
    }
    let directory = test.root.path();
    assert_error(
        directory,
        &format_sign_command(&nodes[0], "lost-log"),
        "gateway-0 (silent)",
    );
    assert_error(
        directory,
        &format_sign_command(&zone_nodes[0], "lost-log"),
        "no seat in chain=shard-0",
    );
    let apply_command = format!("recovery apply {COMMON} proposal.bin");
    for node in &nodes[..7] {
        assert_error(directory, &apply_command, "have signed this record");
        repeat_command(&test, &format_sign_command(node, "lost-log,silent"));
    }
    test.run(&apply_command);

    start_processes(&test, &nodes[9..]);
    start_processes(&test, &gateway);
    let processes = Vec::from_iter(devnet.list_processes().cloned());
    let now_ms = shardnote_command::get_unix_time_ms();
    shardnote_command::block_on(devnet.wait_until_ready(&processes, now_ms)).unwrap();
    for name in ["shard-0-9", "gateway-0"] {
        assert!(
            test.directory
                .join(format!("data/{name}/abandoned-1/history"))
                .exists()
        );
    }
    let address = test.run("wallet --dir bystander address")["address"].take();
    test.run(&format!(
        "devnet fund --dir net --to {} --amount 3",
        address.as_str().unwrap()
    ));
    assert_eq!(test.fetch_balance("bystander"), "3.00");
    assert_error(directory, "wallet --dir payee balance", "history");
    let audit = test.run("audit --network net/network.toml");
    assert_eq!(audit["recovery_records"], json!([proposal]));

    let mnemonic_file = directory.join("mnemonic");
    fs::write(&mnemonic_file, created["mnemonic"].as_str().unwrap()).unwrap();
    let mut restore = build_command(
        directory,
        "wallet --dir restored restore --network net/network.toml",
    );
    assert!(
        restore
            .stdin(fs::File::open(mnemonic_file).unwrap())
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(test.fetch_balance("restored"), "25.00");
}

/// The disks of 4 nodes fill after the proposal. One gets space before it signs, and 3 only after the record.
#[test]
fn a_recovery_completes_beside_nodes_with_full_disks() {
    let test = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let payee = test.create_wallet("payee", 0);
    let fund_command = format!("devnet fund --dir net --to {payee} --amount 3");
    test.run(&fund_command);
    let (mut devnet, shim) = (test.open(), Shim::compile().unwrap());
    shim.install(&mut devnet).unwrap();
    let nodes = list_nodes(&test, SHARD);
    devnet.kill_processes(&nodes).unwrap();
    delete_logs(&test, &nodes[..4]);
    for node in &nodes {
        devnet.start_process(node).unwrap();
    }
    test.wait_for_condition("all nodes answer", || {
        nodes.iter().all(|node| node.fetch_page("/health").is_ok())
    });
    repeat_command(
        &test,
        &format!("recovery propose {COMMON} --chain shard-0 proposal.bin"),
    );
    let set_disks_full = |nodes: &[Process], is_full: bool| {
        for node in nodes {
            (shim.set_field(&node.name, Field::IsDiskFull, is_full.into())).unwrap();
        }
    };
    let format_command = |node| format_sign_command(node, "lost-log,silent");
    set_disks_full(&nodes[6..], true);
    for node in &nodes[..6] {
        repeat_command(&test, &format_command(node));
    }
    set_disks_full(&nodes[6..7], false);
    repeat_command(&test, &format_command(&nodes[6]));
    repeat_command(&test, &format!("recovery apply {COMMON} proposal.bin"));

    set_disks_full(&nodes[7..], false);
    let now_ms = shardnote_command::get_unix_time_ms();
    shardnote_command::block_on(devnet.wait_until_ready(&nodes, now_ms)).unwrap();
    test.run(&fund_command);
    assert_eq!(test.fetch_balance("payee"), "6.00");
    assert_eq!(test.run("audit --network net/network.toml")["ok"], true);
}
