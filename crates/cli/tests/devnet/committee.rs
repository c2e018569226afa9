//! Operators' procedures for a committee: replacing a key, and resuming after lost disks.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    thread,
    time::Duration,
};

use shardnote_node::NodeConfig;
use shardnote_protocol::signature::{PublicKey, SigningKey};

use crate::support::{TestDevnet, assert_error};

const NEW_SEED: [u8; 32] = [7; 32];

fn kill_nodes(devnet: &TestDevnet, chain: &str, indexes: &[u8]) {
    let processes = devnet.open();
    let find_process = |index| processes.find_process(&format!("{chain}-{index}")).unwrap();
    (processes.kill_processes(indexes.iter().map(find_process))).unwrap();
}

fn kill_root_nodes(devnet: &TestDevnet, indexes: &[u8]) {
    kill_nodes(devnet, "root", indexes);
}

fn start_root_node(devnet: &TestDevnet, index: u8) {
    start_voting_node(devnet, &format!("root-{index}"));
}

fn start_voting_node(devnet: &TestDevnet, name: &str) {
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
    let version = env!("CARGO_PKG_VERSION");
    assert!(metrics.contains(&format!("build_info{{version=\"{version}\"}} 1")));
    metrics.contains(&format!("_connected{{peer=\"{key:?}\"}}"))
}

fn read_node_config(devnet: &TestDevnet, name: &str) -> NodeConfig {
    let directory = devnet.root.path().join("net/processes").join(name);
    NodeConfig::load(&directory.join("config.toml")).unwrap()
}

/// Gives seat 9 of `chain` a key that is then lost, replaces it with a second change, and
/// restarts the committee. Afterwards every quorum includes the new key.
fn replace_key_with_correction(devnet: &TestDevnet, chain: &str, seed: [u8; 32]) {
    let (root, name) = (devnet.root.path(), format!("{chain}-9"));
    let member = devnet.open().find_process(&name).unwrap().member;
    let new_key = SigningKey::from_seed(&seed).public_key();
    kill_nodes(devnet, chain, &[9]);
    let lost_key = SigningKey::from_seed(&seed.map(|byte| !byte)).public_key();
    for (old_key, new_key) in [(member.unwrap().public_key, lost_key), (lost_key, new_key)] {
        let files = "--network net/network.toml change.toml";
        devnet.run(&format!(
            "committee propose {files} --old-key {old_key:?} --new-key {new_key:?}"
        ));
        for index in 0..7 {
            let key_file = format!("net/processes/{chain}-{index}/node.key");
            devnet.run(&format!("committee approve {files} --key-file {key_file}"));
        }
        devnet.run(&format!("committee apply {files}"));
    }
    install_key(&root.join("net/processes").join(&name), seed);
    kill_nodes(devnet, chain, &[0, 1, 2, 3, 4, 5, 6, 7, 8]);
    for index in 0..9 {
        devnet.run(&format!("devnet start-node --dir net {chain}-{index}"));
    }
    start_voting_node(devnet, &name);
    kill_nodes(devnet, chain, &[0, 3, 6]);
}

/// No network file has the new address, so every connection of the node is one that it dials.
fn move_peer_address(devnet: &TestDevnet, name: &str) {
    let old_address = read_node_config(devnet, name).peer_listen_address;
    let path = (devnet.root.path()).join(format!("net/processes/{name}/config.toml"));
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace(&old_address.to_string(), "127.0.0.1:0")).unwrap();
}

fn install_key(node_directory: &Path, seed: [u8; 32]) {
    fs::write(node_directory.join("node.key"), hex::encode(seed)).unwrap();
}

/// Rules SEAT-1 to SEAT-3, SEAT-7 and SEAT-8. The gateways, the wallet and the audit keep the old
/// network file, and each committee has only the changes up to its own.
#[test]
fn replaced_keys_on_each_tier_settle_a_payment_that_everyone_accepts() {
    let devnet = TestDevnet::start();
    let root = devnet.root.path();
    fs::copy(root.join("net/network.toml"), root.join("net/old.toml")).unwrap();
    let wallet = devnet.run("wallet --dir worker create --network net/old.toml --shard 1");
    let address = wallet["address"].as_str().unwrap();
    let member = devnet.open().find_process("root-9").unwrap().member;
    let old_key = member.unwrap().public_key;
    let new_key = SigningKey::from_seed(&NEW_SEED).public_key();
    let files = "--network net/network.toml change.toml";
    let propose = format!("committee propose {files} --old-key {old_key:?} --new-key {new_key:?}");
    kill_root_nodes(&devnet, &[9]);
    let zone_key = devnet.open().network().genesis.zones[0].members[0];
    let reuse_key = |text: &str| text.replace(&format!("{new_key:?}"), &format!("{zone_key:?}"));
    assert_error(
        root,
        &reuse_key(&propose),
        "already has a seat on chain=zone-0",
    );
    assert_error(
        root,
        &format!("{propose} --peer-address east.example"),
        "is not host:port",
    );
    assert_error(
        root,
        &format!("{propose} --api-url east.example:7101"),
        "api_url is unusable",
    );
    devnet.run(&propose);

    let approve =
        |name: &str| format!("committee approve {files} --key-file net/processes/{name}/node.key");
    assert_error(root, &approve("zone-0-0"), "this key has no seat");
    let proposal = fs::read_to_string(root.join("change.toml")).unwrap();
    for (edited, expected) in [
        (
            proposal.replace("peer_address = \"", "peer_address = \"-"),
            "is not a host name",
        ),
        (reuse_key(&proposal), "already has a seat on chain=zone-0"),
        (
            proposal.replace("member_index = ", "first_view = 1\nmember_index = "),
            "propose the change again",
        ),
    ] {
        fs::write(root.join("change.toml"), edited).unwrap();
        assert_error(root, &approve("root-0"), expected);
    }
    fs::write(root.join("change.toml"), proposal).unwrap();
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
    install_key(&node_directory, NEW_SEED);
    move_peer_address(&devnet, "root-9");
    start_root_node(&devnet, 9);
    let is_followed = (0..600).any(|_| {
        thread::sleep(Duration::from_millis(200));
        is_connected(&devnet, "zone-0-0", &new_key)
    });
    assert!(is_followed, "the zone does not accept the new key");

    // Every quorum now includes the new key.
    kill_root_nodes(&devnet, &[0, 1, 2]);
    replace_key_with_correction(&devnet, "zone-0", [8; 32]);
    replace_key_with_correction(&devnet, "shard-1", [9; 32]);
    devnet.run(&format!("devnet fund --dir net --to {address} --amount 5"));
    assert_eq!(devnet.fetch_balance("worker"), "5.00");
    let shop = devnet.create_wallet("shop", 0);
    devnet.run(&format!(
        "wallet --dir worker send --to {shop} --amount 2 --id rent --allow-delay"
    ));
    let disclosure = devnet.run("wallet --dir worker disclose --id rent")["disclosure"].take();
    let disclosure = disclosure.as_str().unwrap();
    let payment = devnet.run(&format!(
        "verify-disclosure --network net/old.toml {disclosure}"
    ));
    assert_eq!(payment["amount"], "2.00");
    assert_eq!(devnet.run("audit --network net/old.toml")["ok"], true);

    // Rule SEAT-5: the next proposal proves a height of the root's change, and approvers check it.
    let old_key = devnet.open().network().genesis.root.members[0];
    devnet.run(&format!(
        "committee propose {files} --old-key {old_key:?} --new-key {:?}",
        SigningKey::from_seed(&[10; 32]).public_key()
    ));
    devnet.run(&approve("root-3"));
    let proposal = fs::read_to_string(root.join("change.toml")).unwrap();
    let edited = proposal.replace("previous_change_height = ", "previous_change_height = 1 # ");
    fs::write(root.join("change.toml"), edited).unwrap();
    assert_error(
        root,
        &approve("root-4"),
        "does not prove previous_change_height=1",
    );
}

#[test]
fn a_proposal_needs_no_running_node_and_replaces_no_other_file() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    devnet.run("devnet down --dir net");
    let root = devnet.root.path();
    let member = devnet.open().find_process("root-9").unwrap().member;
    let (old_key, new_key) = (
        member.unwrap().public_key,
        SigningKey::from_seed(&NEW_SEED).public_key(),
    );
    let propose = format!(
        "committee propose --network net/network.toml --old-key {old_key:?} --new-key {new_key:?}"
    );
    for _ in 0..2 {
        devnet.run(&format!("{propose} change.toml"));
    }
    let key_file = "net/processes/root-0/node.key";
    devnet.run(&format!(
        "committee approve --network net/network.toml change.toml --key-file {key_file}"
    ));
    for path in ["change.toml", key_file, "net/network.toml"] {
        let contents = fs::read(root.join(path)).unwrap();
        assert_error(root, &format!("{propose} {path}"), "choose another path");
        assert_eq!(fs::read(root.join(path)).unwrap(), contents);
    }
}

/// Seat 8 approves the second change with a network file that lacks the first.
#[test]
fn only_current_approvals_of_the_same_addresses_count() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    devnet.run("devnet down --dir net");
    let root = devnet.root.path();
    fs::copy(root.join("net/network.toml"), root.join("stale.toml")).unwrap();
    let files = "--network net/network.toml change.toml";
    for (seat, expected_count) in [(0, 8), (1, 7)] {
        let old_key = devnet.open().network().genesis.root.members[seat];
        let new_key = SigningKey::from_seed(&[seat as u8; 32]).public_key();
        devnet.run(&format!(
            "committee propose {files} --old-key {old_key:?} --new-key {new_key:?} --peer-address east.example:{seat}1"
        ));
        let approve = |index, network_file| {
            devnet.run(&format!(
                "committee approve --network {network_file} change.toml --key-file net/processes/root-{index}/node.key"
            ))
        };
        approve(8, "stale.toml");
        let reports = [2, 3, 4, 5, 6, 7, 9].map(|index| approve(index, "net/network.toml"));
        assert_eq!(reports[6]["approval_count"], expected_count);

        let (path, apply) = (root.join("change.toml"), format!("committee apply {files}"));
        let proposal = fs::read_to_string(&path).unwrap();
        fs::write(&path, proposal.replace("east.example", "west.example")).unwrap();
        assert_error(root, &apply, "the proposal was edited");
        let report = approve(2, "net/network.toml");
        assert_eq!(report["approval_count"], expected_count);
        assert_eq!(report["address_approval_count"], 1);
        let downgraded = proposal.replace("format_version = 3", "format_version = 1");
        fs::write(&path, downgraded.replace("east.example", "west.example")).unwrap();
        assert_error(root, &apply, "format_version=1 is not supported");
        fs::write(&path, &proposal).unwrap();
        assert_error(
            root,
            &format!("{apply} --peer-address west.example:1"),
            "--peer-address",
        );
        fs::write(&path, proposal).unwrap();
        devnet.run(&apply);
    }
}

/// Rule SEAT-5. No node restarts with the changes, so the root goes on with 4 keys that the file replaces.
#[test]
fn four_changes_without_a_restart_invalidate_no_block() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let root = devnet.root.path();
    fs::copy(root.join("net/network.toml"), root.join("changed.toml")).unwrap();
    let files = "--network changed.toml change.toml";
    let mut key_files =
        Vec::from_iter((0..7).map(|seat| format!("net/processes/root-{seat}/node.key")));
    for seat in 0..4 {
        let old_key = devnet.open().network().genesis.root.members[seat];
        let node = devnet.run(&format!(
            "genesis init-node --dir new-{seat} --chain root --operator new --host 127.0.0.1"
        ));
        let new_key = node["public_key"].as_str().unwrap();
        devnet.run(&format!(
            "committee propose {files} --old-key {old_key:?} --new-key {new_key}"
        ));
        for key_file in &key_files {
            devnet.run(&format!("committee approve {files} --key-file {key_file}"));
        }
        devnet.run(&format!("committee apply {files}"));
        key_files[seat] = format!("new-{seat}/node.key");
    }
    kill_root_nodes(&devnet, &[7, 8, 9]);
    let wallet = devnet.run("wallet --dir worker create --network changed.toml --shard 0");
    let address = wallet["address"].as_str().unwrap();
    devnet.run(&format!("devnet fund --dir net --to {address} --amount 5"));
    assert_eq!(devnet.fetch_balance("worker"), "5.00");
    assert_eq!(devnet.run("audit --network changed.toml")["ok"], true);
}

/// Moves the node to another loopback address, which only its own copy of the network file has.
fn move_node(devnet: &TestDevnet, name: &str) {
    let old_address = read_node_config(devnet, name).peer_listen_address;
    let new_address = SocketAddr::from(([127, 0, 0, 2], old_address.port()));
    let replace_address = |path: &Path| {
        let text = fs::read_to_string(path).unwrap();
        let [old, new] = [old_address, new_address].map(|address| format!("\"{address}\""));
        assert!(text.contains(&old), "path={path:?} lacks address={old}");
        text.replace(&old, &new)
    };
    let directory = devnet.root.path().join("net/processes").join(name);
    let network = replace_address(&devnet.root.path().join("net/network.toml"));
    fs::write(directory.join("network.toml"), network).unwrap();
    let config_path = directory.join("config.toml");
    let mut config: NodeConfig = toml::from_str(&replace_address(&config_path)).unwrap();
    config.network_file = "network.toml".into();
    fs::write(config_path, toml::to_string(&config).unwrap()).unwrap();
}

/// Rule SEAT-9. The network file of each of the two has the old address of the other.
#[test]
fn two_moved_nodes_connect_without_a_current_network_file() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    kill_root_nodes(&devnet, &[0, 1]);
    for index in [0, 1] {
        move_node(&devnet, &format!("root-{index}"));
        start_root_node(&devnet, index);
    }
    let key = devnet.open().network().genesis.root.members[1];
    let wait_for_connection = |name| {
        (0..600).any(|_| {
            thread::sleep(Duration::from_millis(200));
            is_connected(&devnet, name, &key)
        })
    };
    assert!(wait_for_connection("root-2"), "root-1 does not dial");
    assert!(
        wait_for_connection("root-0"),
        "the moved nodes are not connected"
    );
}
