//! Operators' procedures for a committee: replacing a key, and resuming after lost disks.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

use shardnote_node::NodeConfig;
use shardnote_protocol::signature::{PublicKey, SigningKey};

use crate::support::{TestDevnet, assert_error};

const NEW_SEED: [u8; 32] = [7; 32];

fn kill_root_nodes(devnet: &TestDevnet, indexes: &[u8]) {
    let processes = devnet.open();
    let find_process = |index| processes.find_process(&format!("root-{index}")).unwrap();
    (processes.kill_processes(indexes.iter().map(find_process))).unwrap();
}

fn start_root_node(devnet: &TestDevnet, index: u8) {
    let name = format!("root-{index}");
    devnet.run(&format!("devnet start-node --dir net {name}"));
    for _ in 0..600 {
        let is_voting = |row: &serde_json::Value| row["name"] == name && row["state"] == "voting";
        if devnet.list_processes().iter().any(is_voting) {
            return;
        }
        thread::sleep(Duration::from_millis(200));
    }
    panic!("node={name} does not vote");
}

/// Tells whether the node in the devnet's directory `name` has a connection with `key`.
fn is_connected(devnet: &TestDevnet, name: &str, key: &PublicKey) -> bool {
    let mut stream = TcpStream::connect(read_node_config(devnet, name).api_listen_address).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    metrics.contains(&format!("_connected{{peer=\"{key:?}\"}}"))
}

fn read_node_config(devnet: &TestDevnet, name: &str) -> NodeConfig {
    let directory = devnet.root.path().join("net/processes").join(name);
    NodeConfig::load(&directory.join("config.toml")).unwrap()
}

/// Rules SEAT-1 to SEAT-3 and SEAT-7. Every shard, gateway, wallet and audit verifies the root's certificates, and
/// none of them gets the new network file.
#[test]
fn a_replaced_root_key_seals_a_payment_that_everyone_accepts() {
    let devnet = TestDevnet::start();
    let root = devnet.root.path();
    let address = devnet.create_wallet("worker", 1);
    fs::copy(root.join("net/network.toml"), root.join("net/old.toml")).unwrap();
    let member = devnet.open().find_process("root-9").unwrap().member;
    let old_key = member.unwrap().public_key;
    let new_key = SigningKey::from_seed(&NEW_SEED).public_key();
    let files = "--network net/network.toml change.toml";
    let propose = format!("committee propose {files} --old-key {old_key:?} --new-key {new_key:?}");
    assert_error(root, &propose, "the old node is still running");
    kill_root_nodes(&devnet, &[9]);
    devnet.run(&propose);

    let approve =
        |name: &str| format!("committee approve {files} --key-file net/processes/{name}/node.key");
    assert_error(root, &approve("zone-0-0"), "this key has no seat");
    for index in [0, 1, 2, 3, 4, 5, 5] {
        devnet.run(&approve(&format!("root-{index}")));
    }
    let apply = format!("committee apply {files}");
    assert_error(root, &apply, "signer_count=6");
    devnet.run(&approve("root-6"));
    devnet.run(&apply);
    assert_error(root, &apply, "already has a seat");

    for index in 0..9 {
        kill_root_nodes(&devnet, &[index]);
        start_root_node(&devnet, index);
    }
    let node_directory = root.join("net/processes/root-9");
    fs::write(node_directory.join("node.key"), hex::encode(NEW_SEED)).unwrap();
    // No network file has the new address, so every connection of this node is one that it dials.
    let old_address = read_node_config(&devnet, "root-9").peer_listen_address;
    let config_path = node_directory.join("config.toml");
    let config_text = fs::read_to_string(&config_path).unwrap();
    fs::write(
        config_path,
        config_text.replace(&old_address.to_string(), "127.0.0.1:0"),
    )
    .unwrap();
    start_root_node(&devnet, 9);
    let is_followed = (0..600).any(|_| {
        thread::sleep(Duration::from_millis(200));
        is_connected(&devnet, "zone-0-0", &new_key)
    });
    assert!(is_followed, "the zone does not accept the new key");

    // Every quorum now includes the new key.
    kill_root_nodes(&devnet, &[0, 1, 2]);
    devnet.run(&format!("devnet fund --dir net --to {address} --amount 5"));
    assert_eq!(devnet.fetch_balance("worker"), "5.00");
    assert_eq!(devnet.run("audit --network net/old.toml")["ok"], true);
}

/// Rule RESUME-1, with the steps of `docs/operations.md`.
#[test]
fn a_root_that_lost_five_disks_resumes_and_settles_a_payment() {
    let devnet = TestDevnet::start();
    let address = devnet.create_wallet("worker", 1);
    let fund = format!("devnet fund --dir net --to {address} --amount 5");
    devnet.run(&fund);
    kill_root_nodes(&devnet, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
    for index in 0..5 {
        let config = read_node_config(&devnet, &format!("root-{index}"));
        fs::remove_dir_all(config.data_directory).unwrap();
        for path in shardnote_node::list_log_paths(&config.key_file) {
            fs::remove_file(path).unwrap();
        }
        devnet.run(&format!(
            "node --config net/processes/root-{index}/config.toml --allow-resume"
        ));
    }
    for index in 1..10 {
        devnet.run(&format!("devnet start-node --dir net root-{index}"));
    }
    start_root_node(&devnet, 0);
    let key_file = read_node_config(&devnet, "root-0").key_file;
    assert!(!key_file.with_added_extension("resume").exists());
    let is_healthy = (0..600).any(|_| {
        thread::sleep(Duration::from_millis(200));
        let mut nodes = devnet.list_processes().into_iter();
        nodes.all(|row| !row["name"].to_string().contains("root-") || row["state"] == "voting")
    });
    assert!(is_healthy, "a root node does not vote");
    devnet.run(&fund);
    assert_eq!(devnet.fetch_balance("worker"), "10.00");
    assert_eq!(devnet.run("audit --network net/network.toml")["ok"], true);
}
