//! Changes the operators of a running network through signed lists, without editing its network file.

use std::{
    fs,
    process::{Child, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use shardnote_command::files::write_toml;
use shardnote_devnet::reserve_free_ports;
use shardnote_gateway::GatewayConfig;
use shardnote_protocol::chain::ChainId;

use crate::support::{TestDevnet, assert_error, build_command};

const TIMEOUT: Duration = Duration::from_secs(300);

struct GatewayProcess(Child);

impl Drop for GatewayProcess {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn start_machine(devnet: &TestDevnet, port: u16) -> GatewayProcess {
    let (root, name) = (devnet.root.path(), format!("west-{port}"));
    let mut config = GatewayConfig::new(
        root.join("network.toml"),
        root.join(&name),
        ([127, 0, 0, 1], port).into(),
    );
    config.key_file = Some(root.join("west.key"));
    write_toml(&root.join(format!("{name}.toml")), &config).unwrap();
    let mut command = build_command(root, &format!("gateway --config {name}.toml"));
    GatewayProcess(
        command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    )
}

/// Proposes `changes` in `proposal`, has 7 root nodes approve it, and publishes it.
fn publish_changes(devnet: &TestDevnet, proposal: &str, changes: &str) -> Value {
    devnet.run(&format!("operators propose {proposal} {changes}"));
    let publish = format!("operators publish {proposal}");
    for (approval_count, node) in devnet.open().list_nodes(ChainId::Root).take(7).enumerate() {
        assert_error(
            devnet.root.path(),
            &publish,
            &format!("approval_count={approval_count}"),
        );
        devnet.run(&format!(
            "operators approve {proposal} --key-file {}",
            get_key_path(devnet, &node.name, "node.key")
        ));
    }
    devnet.run(&publish)
}

/// Returns a path relative to the directory in which commands run.
fn get_key_path(devnet: &TestDevnet, process_name: &str, file_name: &str) -> String {
    let directory = devnet
        .open()
        .find_process(process_name)
        .unwrap()
        .get_directory("net".as_ref());
    directory.join(file_name).display().to_string()
}

fn wait_for_command(devnet: &TestDevnet, arguments: &str, is_expected: impl Fn(Value) -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let output = build_command(devnet.root.path(), arguments)
            .output()
            .unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(Instant::now() < deadline, "shardnote {arguments}: {result}");
        if output.status.success() && is_expected(result) {
            return;
        }
        thread::sleep(Duration::from_millis(200));
    }
}

/// Replaces 2 of the 5 operators by one with 2 machines, calls `use_wallet`, and restores them. By
/// then the light wallet `phone` has 4 operators only if it and every gateway have the new list.
pub fn replace_operators(devnet: &TestDevnet, use_wallet: impl FnOnce()) {
    let (root, processes) = (devnet.root.path(), devnet.open());
    for name in ["network.toml", "old-network.toml"] {
        fs::copy(processes.network_file(), root.join(name)).unwrap();
    }
    let gateways = Vec::from_iter(
        processes
            .list_processes()
            .filter(|process| process.is_gateway()),
    );
    let (removed_gateways, late_gateway) = ([gateways[0], gateways[1]], gateways[4]);
    let reservations = reserve_free_ports(2).unwrap();
    let ports @ [first_port, second_port] = [0, 1].map(|index| reservations[index].port);
    devnet.run(&format!(
        "genesis init-operator --key-file west.key --name west --url http://127.0.0.1:{first_port} --url http://127.0.0.1:{second_port}"
    ));
    processes.kill_processes([late_gateway]).unwrap();
    let removals = removed_gateways.map(|gateway| format!("--remove {}", gateway.name));
    let changes = format!("--add west.operator.toml {}", removals.join(" "));
    let result = publish_changes(devnet, "first.toml", &changes);
    // All nodes have adopted the list.
    assert_eq!(result["failures"].as_array().unwrap().len(), 3, "{result}");

    let [first_machine, _second_machine] = ports.map(|port| start_machine(devnet, port));
    processes.start_process(late_gateway).unwrap();
    processes.kill_processes(removed_gateways).unwrap();
    let fetch = format!(
        "operators fetch --network old-network.toml --gateway {}",
        late_gateway.api_url()
    );
    wait_for_command(devnet, &fetch, |result| result["sequence"] == 1);
    // The new machines must first build their tables.
    let sync = format!("wallet --dir phone sync --gateway http://127.0.0.1:{second_port}");
    build_command(root, "wallet --dir phone sync")
        .output()
        .unwrap();
    wait_for_command(devnet, &sync, |_| true);
    drop(first_machine);
    use_wallet();

    let additions = removed_gateways.map(|gateway| {
        let (name, key_path) = (
            &gateway.name,
            get_key_path(devnet, &gateway.name, "operator.key"),
        );
        let result = devnet.run(&format!(
            "genesis init-operator --key-file {key_path} --name {name} --url {}",
            gateway.api_url()
        ));
        format!("--add {}", result["descriptor"].as_str().unwrap())
    });
    publish_changes(
        devnet,
        "second.toml",
        &format!("--remove west {}", additions.join(" ")),
    );
    assert_error(
        root,
        "operators publish first.toml --network old-network.toml",
        "another list with sequence=2",
    );
    // Their stored list does not have them.
    devnet.run("operators fetch --network net/network.toml");
    devnet.run("devnet up --dir net");
}
