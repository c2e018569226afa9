//! The commands with which independent operators create a network.

mod fleet;
mod production;

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use shardnote_command::files::read_network;
use shardnote_devnet::reserve_free_ports;
use tempfile::TempDir;

use crate::{
    fixtures::get_fixture_path,
    support::{assert_error, run_command},
};

const ASSEMBLE: &str = "genesis assemble --topology topology.toml --descriptors descriptors";

/// Prepares 30 nodes. `get_seat` returns the operator, host and site of a committee's nth node.
fn prepare_network(get_seat: impl Fn(usize) -> [usize; 3]) -> TempDir {
    let root = TempDir::with_prefix("shardnote genesis ").unwrap();
    let directory = root.path();
    fs::create_dir(directory.join("descriptors")).unwrap();
    for (chain_index, chain) in ["root", "zone-0", "shard-0"].into_iter().enumerate() {
        for index in 0..10 {
            let ([operator, host, site], port) =
                (get_seat(index), 7000 + 2 * (10 * chain_index + index));
            let arguments = format!(
                "genesis init-node --dir {chain}-{index} --chain {chain} --operator operator-{operator} --host host-{host}.example --site site-{site} --peer-port {port} --api-port {}",
                port + 1
            );
            let result = run_command(directory, &arguments, true);
            let copy_path = directory.join(format!("descriptors/{chain}-{index}.descriptor.toml"));
            fs::copy(
                directory.join(result["descriptor"].as_str().unwrap()),
                copy_path,
            )
            .unwrap();
        }
    }
    let account = run_command(directory, "genesis init-account", true)["account"].take();
    let topology = format!(
        "format_version = 1\nname = \"test\"\ntimestamp_ms = 1\nfee = \"0.01\"\ngateways = [\"https://gateway.example\"]\n[[shards]]\nzone = 0\ntreasury = {account}\naccounts = [{{ account = {account}, balance = \"1000.00\" }}]\n"
    );
    fs::write(directory.join("topology.toml"), topology).unwrap();
    root
}

/// Initializes the node in `directory` with a copy of `network_file`, in which no server is on another host.
fn initialize_node(directory: &Path, network_file: &Path) {
    let reservations = reserve_free_ports(1).unwrap();
    let url = format!("http://127.0.0.1:{}", reservations[0].port);
    let mut network = read_network(network_file).unwrap();
    (network.gateways, network.operators) = Default::default();
    (network.nodes.iter_mut()).for_each(|node| node.api_url.clone_from(&url));
    fs::write(directory.join("network.toml"), network.to_toml()).unwrap();
    let result = run_command(directory, "node --config node.toml --initialize", true);
    assert_eq!(result["is_initialized"], true);
}

fn edit_file(path: &Path, old_text: &str, new_text: &str) {
    fs::write(
        path,
        fs::read_to_string(path)
            .unwrap()
            .replace(old_text, new_text),
    )
    .unwrap();
}

#[test]
fn assembles_a_network_in_which_a_node_initializes() {
    let root = prepare_network(|_| [0; 3]);
    let directory = root.path();
    fs::copy(
        get_fixture_path("v1", "node.descriptor.toml"),
        directory.join("descriptors/shard-0-9.descriptor.toml"),
    )
    .unwrap();
    run_command(
        directory,
        "genesis init-operator --key-file east.key --name east --url https://east.example",
        true,
    );
    fs::copy(
        directory.join("east.operator.toml"),
        directory.join("descriptors/east.operator.toml"),
    )
    .unwrap();
    let result = run_command(
        directory,
        &format!("{ASSEMBLE} --test-network --output-dir net"),
        true,
    );
    let network = read_network(&directory.join("net/network.toml")).unwrap();
    assert_eq!(result["network_id"], network.genesis.id().to_string());
    assert_eq!(result["supply"], "1000.00");
    assert!(
        network
            .nodes
            .iter()
            .any(|node| node.peer_address == "node.example:7100")
    );
    initialize_node(
        &directory.join("shard-0-3"),
        &directory.join("net/network.toml"),
    );

    fleet::check_generated_files(directory);
    check_operator_commands(directory);

    let key_path = directory.join("shard-0-3/node.key");
    assert_eq!(
        fs::metadata(&key_path).unwrap().permissions().mode() & 0o077,
        0
    );
    let unit = fs::read_to_string(directory.join("shard-0-3/shardnote-shard-0-3.service")).unwrap();
    assert!(
        unit.contains("shard-0-3/node.toml\" --log-format json"),
        "{unit}"
    );
    let key = fs::read(&key_path).unwrap();
    assert_error(
        directory,
        "genesis init-node --dir shard-0-3 --chain root --operator a --host b",
        "is not empty",
    );
    assert_eq!(fs::read(&key_path).unwrap(), key);
    let init_node = "genesis init-node --chain root --operator a --host b";
    for (options, expected) in [
        ("--dir root@1", "names the systemd unit"),
        ("--dir ../root-1", "a systemd unit cannot hold"),
        ("--dir it's/root-1", "a systemd unit cannot hold"),
        ("--dir other --user 1a", "not a system account name"),
        ("--dir other --user a.b", "not a system account name"),
        ("--dir other --user nobody", "not a system account name"),
    ] {
        assert_error(directory, &format!("{init_node} {options}"), expected);
    }
    let arguments = format!("{init_node} --dir low --api-port 443");
    run_command(directory, &arguments, true);
    let low_unit = fs::read_to_string(directory.join("low/shardnote-low.service")).unwrap();
    let capability = "AmbientCapabilities=CAP_NET_BIND_SERVICE";
    assert!(low_unit.contains(capability) && !unit.contains(capability));

    let assemble_again = format!("{ASSEMBLE} --test-network --output-dir again");
    let descriptor_path = directory.join("descriptors/root-0.descriptor.toml");
    for [signed, edited] in [["host-0", "host-1"], ["site-0", "site-1"]] {
        edit_file(&descriptor_path, signed, edited);
        assert_error(directory, &assemble_again, "signature is invalid");
        edit_file(&descriptor_path, edited, signed);
    }
    fs::remove_file(descriptor_path).unwrap();
    assert_error(directory, &assemble_again, "chain=root has 9 descriptors");
    edit_file(&directory.join("topology.toml"), "fee =", "fees =");
    assert_error(directory, &assemble_again, "unknown field `fees`");
}

/// `net/network.toml` must list only the operator `east`.
fn check_operator_commands(directory: &Path) {
    let read_file = || read_network(&directory.join("net/network.toml")).unwrap();
    let first_network = read_file();
    assert_eq!(
        first_network.gateways,
        ["https://gateway.example", "https://east.example"]
    );
    let (init, add) = (
        "genesis init-operator",
        "genesis add-operator --network net/network.toml",
    );
    // The second round keeps the key, and so replaces the URL.
    for url in ["https://old.example", "https://west.example"] {
        run_command(
            directory,
            &format!("{init} --key-file west.key --name west --url {url}"),
            true,
        );
        let result = run_command(directory, &format!("{add} west.operator.toml"), true);
        assert_eq!(result["operators"], serde_json::json!(["east", "west"]));
        assert_eq!(read_file().gateways[2..], [url]);
    }
    edit_file(
        &directory.join("west.operator.toml"),
        "west.example",
        "other.example",
    );
    assert_error(
        directory,
        &format!("{add} west.operator.toml"),
        "signature is invalid",
    );
    run_command(
        directory,
        &format!("{init} --key-file other.key --name west"),
        true,
    );
    assert_error(
        directory,
        &format!("{add} west.operator.toml"),
        "repeats name=west",
    );
    assert_error(
        directory,
        &format!("{init} --key-file new.key --name a/b"),
        "ASCII letters",
    );
    for (url, expected) in [
        (
            "https://new.example/path",
            "only a scheme, a host and a port",
        ),
        ("new.example:7443", "the scheme must be http or https"),
        ("https://new.example:74430", "the port must be a number"),
    ] {
        let arguments = format!("{init} --key-file new.key --name new --url {url}");
        assert_error(directory, &arguments, expected);
    }
    assert!(!directory.join("new.key").exists());
    let remove = "genesis remove-operator --network net/network.toml west";
    run_command(directory, remove, true);
    assert_error(directory, remove, "no operator has");
    assert_eq!(read_file(), first_network);
}

#[test]
fn refuses_more_than_3_seats_for_one_operator_host_or_site() {
    type GetSeat = fn(usize) -> [usize; 3];
    let rows: [(GetSeat, &str); 4] = [
        (
            |index| [index / 4, index, index],
            "operator=\"operator-0\" holds 4 seats of chain=root",
        ),
        (
            |index| [index, index / 4, index],
            "host=\"host-0.example\" holds 4 seats of chain=root",
        ),
        (
            |index| [index, index, index / 4],
            "site=\"site-0\" holds 4 seats of chain=root",
        ),
        (|index| [index / 3; 3], "missing/ceremony.toml"),
    ];
    for (get_seat, expected) in rows {
        let root = prepare_network(get_seat);
        assert_error(
            root.path(),
            &format!("{ASSEMBLE} --ceremony missing --output-dir net"),
            expected,
        );
        assert_error(
            root.path(),
            &format!("{ASSEMBLE} --output-dir net"),
            "--ceremony",
        );
    }
}
