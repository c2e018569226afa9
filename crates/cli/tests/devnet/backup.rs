//! The steps of `docs/backup.md` after the loss of every disk.

use std::{fs, path::Path};

use serde_json::{Value, json};
use shardnote_command::{block_on, get_unix_time_ms};

use crate::support::{BackgroundCommand, TestDevnet, assert_error, build_command};

fn find_chain<'a>(rows: &'a Value, chain: &Value) -> &'a Value {
    let mut rows = rows.as_array().unwrap().iter();
    rows.find(|row| row["chain"] == *chain).unwrap()
}

pub fn restore_wallet(test: &TestDevnet, name: &str, options: &str, created: &Value) {
    let mnemonic_file = test.root.path().join("mnemonic");
    fs::write(&mnemonic_file, created["mnemonic"].as_str().unwrap()).unwrap();
    let arguments = format!("wallet --dir {name} restore --network net/network.toml {options}");
    let mut command = build_command(test.root.path(), &arguments);
    let output = command
        .stdin(fs::File::open(mnemonic_file).unwrap())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Keeps only what operators store offline: keys and configurations.
pub fn delete_disks(network_directory: &Path) {
    fs::remove_dir_all(network_directory.join("data")).unwrap();
    fs::remove_dir_all(network_directory.join("parameters")).unwrap();
    fs::remove_file(network_directory.join("network.toml")).unwrap();
    for process in fs::read_dir(network_directory.join("processes")).unwrap() {
        for file in fs::read_dir(process.unwrap().path()).into_iter().flatten() {
            let path = file.unwrap().path();
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("key" | "toml") => {}
                _ if path.is_dir() => fs::remove_dir_all(path).unwrap(),
                _ => fs::remove_file(path).unwrap(),
            }
        }
    }
}

/// A snapshot has the payer's funds, and a later increment the first payment. The second one is settled
/// after the backup has stopped.
#[test]
fn a_network_that_has_lost_every_disk_continues_from_its_backup() {
    let test = TestDevnet::start_with_gateways(4);
    let (root, devnet) = (test.root.path(), test.open());
    let [payer, payee] =
        [("payer", "--shard 0"), ("payee", "--shard 1 --light")].map(|(name, options)| {
            test.run(&format!(
                "wallet --dir {name} create --network net/network.toml {options}"
            ))
        });
    let [payer_address, payee_address] =
        [&payer, &payee].map(|created| created["address"].as_str().unwrap());
    let bystander_address = test.create_wallet("bystander", 1);
    test.run(&format!(
        "devnet fund --dir net --to {payer_address} --amount 100"
    ));
    let backup = "backup --network net/network.toml --to backup";
    test.run(&format!("{backup} --snapshot-interval-seconds 1"));
    let follower = BackgroundCommand::start(&test, &format!("{backup} --follow"));
    let pay = |wallet, amount, id| {
        test.run(&format!(
            "wallet --dir {wallet} send --to {payee_address} --amount {amount} --id {id}"
        ))
    };
    pay("payer", 25, "first");
    assert_eq!(test.fetch_balance("bystander"), "0.00");
    let paid_time_ms = get_unix_time_ms();
    test.wait_for_condition("the backup has the first payment", || {
        let verified = test.run("backup verify --from backup");
        verified["restore_time_ms"].as_u64()
            > Some(paid_time_ms + devnet.epoch().as_millis() as u64)
    });
    drop(follower);
    let verified = test.run("backup verify --from backup");
    pay("payer", 7, "second");
    assert_eq!(test.fetch_balance("payee"), "32.00");
    let audit = "audit --network net/network.toml --state-dir audit";
    let transaction_count = test.run(audit)["transaction_count"].as_u64().unwrap();

    let processes = Vec::from_iter(devnet.list_processes().cloned());
    devnet.kill_processes(&processes).unwrap();
    let restore =
        |name: &str| format!("restore --from backup --config net/processes/{name}/config.toml");
    assert_error(
        root,
        &restore("root-0"),
        "may hold later blocks than the backup",
    );
    delete_disks(&test.directory);
    fs::copy(
        root.join("backup/network.toml"),
        root.join("net/network.toml"),
    )
    .unwrap();
    fs::rename(root.join("backup/parameters"), root.join("net/parameters")).unwrap();
    let (gateways, nodes): (Vec<_>, Vec<_>) =
        (processes.iter()).partition(|process| process.name.starts_with("gateway"));
    for node in &nodes {
        let restored = test.run(&restore(&node.name));
        assert!(
            restored["snapshot_height"].as_u64() > Some(0) && restored["has_full_history"] == true
        );
        devnet.start_process(node).unwrap();
    }

    // Each operator has 4 seats of every chain here, so the proposals pass between two of them.
    let recover = |seats: [char; 4]| {
        let own_nodes = nodes.iter().filter(|node| node.name.ends_with(seats));
        let key_files = String::from_iter(
            own_nodes.map(|node| format!(" net/processes/{}/node.key", node.name)),
        );
        format!(
            "recovery network --network net/network.toml --timeout-epochs 100 --proposals proposals --accept-unknown lost-log,silent --key-file{key_files}"
        )
    };
    test.wait_for_condition("all nodes answer", || {
        nodes.iter().all(|node| node.fetch_page("/health").is_ok())
    });
    let [first, second] = [['0', '1', '2', '3'], ['4', '5', '6', '7']].map(recover);
    assert_eq!(test.run(&first)["unsigned_chains"], json!(["root"]));
    assert_eq!(
        test.run(&second)["unsigned_chains"],
        json!(["zone-0", "shard-0", "shard-1"])
    );
    assert_eq!(test.run(&first)["is_complete"], true);
    assert_eq!(test.run(&second)["is_complete"], true);
    for gateway in gateways {
        devnet.start_process(gateway).unwrap();
    }
    block_on(devnet.wait_until_ready(&processes, get_unix_time_ms())).unwrap();

    let report = test.run(audit);
    assert_eq!(report["transaction_count"], transaction_count - 1);
    let records = report["recovery_records"].as_array().unwrap();
    assert_eq!(records.len(), 4);
    for record in records {
        let point = find_chain(&verified["chains"], &record["chain"]);
        assert_eq!(
            [&record["base_height"], &record["base_timestamp_ms"]],
            [&point["height"], &point["timestamp_ms"]]
        );
        let sources = record["unknown_sources"].as_array().unwrap().iter();
        assert_eq!(
            sources
                .filter(|source| source["cause"] == "lost-log")
                .count(),
            10
        );
    }

    for (name, options, created) in [
        ("payer", "", &payer),
        ("payee", "--shard 1 --light", &payee),
    ] {
        assert_error(root, &format!("wallet --dir {name} balance"), "history");
        restore_wallet(&test, &format!("new-{name}"), options, created);
    }
    assert_eq!(test.fetch_balance("new-payee"), "25.00");
    pay("new-payer", 25, "first");
    pay("new-payer", 7, "second");
    test.run(&format!(
        "wallet --dir new-payee send --to {bystander_address} --amount 30"
    ));
    let balances = ["new-payer", "new-payee", "bystander"].map(|name| test.fetch_balance(name));
    assert_eq!(balances, ["67.98", "1.99", "30.00"]);
    test.run(backup);
    test.run("backup verify --from backup");
}
