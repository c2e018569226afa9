//! `devnet up`, `status`, `start-node` and `down`, and `shardnote status`.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;

use crate::support::{TestDevnet, assert_error, is_alive, run_command};

fn get_pid(process: &Value) -> Pid {
    Pid::from_raw(process["pid"].as_i64().unwrap() as i32)
}

#[test]
fn manages_each_process_and_leaves_none_behind() {
    let devnet = TestDevnet::start();
    let root = devnet.root.path();
    let processes = devnet.list_processes();
    let chains = BTreeSet::from_iter(
        processes
            .iter()
            .map(|process| process["chain"].as_str().unwrap()),
    );
    assert_eq!(
        Vec::from_iter(chains),
        ["gateway", "root", "shard-0", "shard-1", "zone-0"]
    );
    assert_eq!(BTreeSet::from_iter(processes.iter().map(get_pid)).len(), 41);
    assert!(
        processes
            .iter()
            .all(|process| process["height"].as_u64() > Some(0))
    );
    // The last node to start counts once its peers have received its vote for a block.
    let mut voting_counts = (0..10).map(|_| {
        std::thread::sleep(devnet.open().epoch());
        devnet.run("status --network net/network.toml --nodes")["chains"][1]["voting_node_count"]
            .clone()
    });
    assert!(voting_counts.any(|count| count == 10));
    assert_error(root, "devnet up --dir net --shards 3", "has --shards 2");
    assert_error(
        root,
        "devnet start-node --dir net shard-9-0",
        "no process with name",
    );

    // A node keeps its key when it loses its data directory.
    let victim = devnet.open().find_process("root-3").unwrap().clone();
    devnet.open().kill_processes([&victim]).unwrap();
    fs::remove_dir_all(Path::new(processes[3]["data_directory"].as_str().unwrap())).unwrap();
    assert_eq!(devnet.list_processes()[3]["pid"], Value::Null);
    let restarted = devnet.run("devnet start-node --dir net root-3");
    assert_eq!(devnet.run("devnet start-node --dir net root-3"), restarted);
    assert_eq!(devnet.list_processes()[3]["pid"], restarted["pid"]);

    kill(get_pid(&processes[5]), Signal::SIGSTOP).unwrap();
    assert_eq!(devnet.run("devnet down --dir net")["stopped_count"], 41);
    assert!(
        !processes
            .iter()
            .chain([&restarted])
            .map(get_pid)
            .any(is_alive)
    );
    assert_eq!(
        run_command(root, "status --network net/network.toml", false)["ok"],
        false
    );

    // An unrelated process now has a pid that the devnet once stored.
    let mut bystander = Command::new("sleep").arg("600").spawn().unwrap();
    let pid_path = victim.get_directory(&devnet.directory).join("pid");
    fs::write(pid_path, bystander.id().to_string()).unwrap();
    let stopped = devnet.run("devnet down --dir net");
    let exit_status = bystander.try_wait().unwrap();
    bystander.kill().unwrap();
    bystander.wait().unwrap();
    assert_eq!(
        (stopped["stopped_count"].as_u64(), exit_status),
        (Some(0), None)
    );
}

#[test]
fn names_the_cause_of_bad_arguments_and_writes_nothing() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("notes.txt"), "format_version = 9").unwrap();
    let rows = [
        (
            "devnet up --dir net --shards 0",
            "shard_count=0 is not between 1 and 128",
        ),
        ("devnet up --dir net --shards 129", "shard_count=129"),
        (
            "devnet up --dir net --zones 3",
            "zone_count=3 is not between 1 and 2",
        ),
        ("devnet up --dir net --gateways 0", "gateway_count=0"),
        ("devnet up --dir net --fee -1", "negative"),
        ("devnet up --dir net --epoch-ms 1", "epoch_ms=1"),
        ("devnet up --dir net --base-port 65500", "base_port=65500"),
        ("devnet up --dir .", "not empty"),
        ("devnet down --dir net", "holds no devnet"),
        ("devnet status", "--dir"),
        ("audit --network missing.toml", "cannot read"),
        ("status --network notes.txt", "format_version=9"),
        ("gateway --config notes.txt", "unknown field"),
    ];
    for (arguments, expected) in rows {
        assert_error(root.path(), arguments, expected);
    }
    assert_eq!(root.path().read_dir().unwrap().count(), 1);
}

#[test]
fn generates_shell_completions() {
    let result = run_command(Path::new("."), "completions bash", true);
    assert!(result["script"].as_str().unwrap().contains("start-node"));
}

#[test]
fn servers_do_not_inherit_the_certificate_authority_of_a_client() {
    let machine = crate::support::lock_machine();
    let root = tempfile::tempdir().unwrap();
    let mut command =
        crate::support::build_command(root.path(), "devnet up --dir net --shards 1 --gateways 1");
    let output = command
        .env("SHARDNOTE_CA_CERTIFICATE", "ca.pem")
        .output()
        .unwrap();
    let _devnet = TestDevnet::adopt(root, machine);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn guard_stops_the_nodes_that_a_growth_has_added() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    devnet.run("devnet grow --dir net --shards 2");
    let grown = devnet.open();
    let pids: Vec<_> = (grown.list_processes())
        .map(|process| grown.get_pid(process).unwrap().unwrap())
        .collect();
    assert!(pids.len() > 40, "{pids:?}");
    drop(devnet);
    assert!(!pids.into_iter().any(is_alive));
}
