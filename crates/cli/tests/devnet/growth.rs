//! Rules CONFIG-1 to CONFIG-4 and GROW-1 to GROW-2 on real processes.

use std::{
    fs,
    io::Write,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use nix::pty::openpty;
use serde_json::{Value, json};
use shardnote_command::files::{read_toml, write_toml};
use shardnote_devnet::reserve_free_ports;
use shardnote_protocol::{amount::Amount, configuration::ApprovedConfiguration};

use crate::support::{TestDevnet, assert_error, build_command};

/// Ends the payments of [`pay_repeatedly`], also in a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Creates a wallet from the network file of the genesis.
fn create_wallet(devnet: &TestDevnet, name: &str, options: &str) -> Value {
    devnet.run(&format!(
        "wallet --dir {name} create --network net/original.toml {options}"
    ))
}

fn create_request(devnet: &TestDevnet, name: &str) -> String {
    let request = devnet.run(&format!("wallet --dir {name} request --standing"));
    request["uri"].as_str().unwrap().into()
}

fn pay_and_settle(root: &std::path::Path, payer: &str, payee: &str, amount: &str) {
    let arguments = format!("wallet --dir {payer} send --to {payee} --amount {amount}");
    let payment = crate::support::run_command(root, &arguments, true);
    assert_eq!(payment["status"], "settled", "{payment}");
}

/// Pays 0.01 again and again while `work` runs, and returns the total.
fn pay_repeatedly(devnet: &TestDevnet, payer: &str, payee: &str, work: impl FnOnce()) -> Amount {
    let (root, is_stopped) = (devnet.root.path(), AtomicBool::new(false));
    thread::scope(|scope| {
        let payments = scope.spawn(|| {
            let mut count = 0;
            while !is_stopped.load(Ordering::Relaxed) {
                pay_and_settle(root, payer, payee, "0.01 --allow-delay");
                count += 1;
            }
            Amount(count)
        });
        let guard = StopGuard(&is_stopped);
        work();
        drop(guard);
        payments.join().unwrap()
    })
}

/// Rule CONFIG-1: `approve_command` refuses a distant expiry, and on a terminal signs only what it has shown.
fn check_approval_terms(root: &Path, approve_command: &str) {
    let path = root.join("proposal.toml");
    let original: ApprovedConfiguration = read_toml(&path).unwrap();
    let mut distant = original.clone();
    distant.configuration.expires_at_ms += 84 * 86_400_000;
    write_toml(&path, &distant).unwrap();
    assert_error(root, approve_command, "more than 90 days");
    write_toml(&path, &original).unwrap();

    for (answer, approval_count) in [("n\n", 0), ("y\n", 1)] {
        let terminal = openpty(None, None).unwrap();
        let mut keyboard = fs::File::from(terminal.master);
        keyboard.write_all(answer.as_bytes()).unwrap();
        let mut command = build_command(root, approve_command);
        let output = command.stdin(terminal.slave).output().unwrap();
        assert_eq!(output.status.success(), approval_count == 1);
        let proposal: ApprovedConfiguration = read_toml(&path).unwrap();
        assert_eq!(proposal.approvals.len(), approval_count);
        let (text, configuration) = (
            String::from_utf8(output.stderr).unwrap(),
            proposal.configuration,
        );
        let expiry = jiff::Timestamp::from_millisecond(configuration.expires_at_ms as i64).unwrap();
        let mut fields = vec![
            expiry.to_string(),
            configuration.previous_digest.to_string(),
        ];
        for node in configuration.list_nodes() {
            fields.extend([format!("{:?}", node.public_key), node.api_url.clone()]);
        }
        for field in fields {
            assert!(text.contains(&field), "field={field} text={text}");
        }
    }
}

/// Records a configuration that closes shards 0 and 1, and adds shard 3, whose nodes never start.
fn record_pending_shard(devnet: &TestDevnet) {
    let root = devnet.root.path();
    fs::create_dir(root.join("descriptors")).unwrap();
    for (index, reservation) in reserve_free_ports(10).unwrap().iter().enumerate() {
        let (api_port, peer_port) = (reservation.port, reservation.port + 1);
        let node = devnet.run(&format!(
            "genesis init-node --dir node-{index} --operator operator-{index} --chain shard-3 --host 127.0.0.1 --api-port {api_port} --peer-port {peer_port}"
        ));
        let descriptor = root.join(node["descriptor"].as_str().unwrap());
        let name = descriptor.file_name().unwrap();
        fs::copy(&descriptor, root.join("descriptors").join(name)).unwrap();
    }
    let account = devnet.run("genesis init-account")["account"].take();
    fs::copy(root.join("net/original.toml"), root.join("operator.toml")).unwrap();
    let files = "--network operator.toml proposal.toml";
    let propose = format!(
        "config propose {files} --descriptors descriptors --add-shard 0:{} --weight 0=0 --weight 1=0",
        account.as_str().unwrap()
    );
    assert_error(root, &propose, "holds 10 seats of chain=shard-3");
    assert_error(
        root,
        &format!("{propose} --test-network --weight 4=1"),
        "shard-4 does not exist",
    );
    assert_eq!(
        devnet.run(&format!("{propose} --test-network"))["number"],
        2
    );
    let approve = |name| format!("config approve {files} --key-file net/processes/{name}/node.key");
    assert_error(root, &approve("zone-0-0".to_owned()), "no seat");
    check_approval_terms(root, &approve("root-0".to_owned()));
    for index in 0..7 {
        assert_error(root, &format!("config submit {files}"), "of the 7 needed");
        devnet.run(&approve(format!("root-{index}")));
    }
    for _ in 0..2 {
        assert_eq!(devnet.run(&format!("config submit {files}"))["number"], 2);
    }
    let shards = devnet.run("config update --network operator.toml")["shards"].take();
    assert_eq!(shards[3], json!({ "shard": 3, "zone": 0, "weight": 100 }));
}

#[test]
fn wallets_with_the_original_network_file_pay_across_a_growth_with_three_nodes_down() {
    let devnet = TestDevnet::start_with_gateways(4);
    let (root, processes) = (devnet.root.path(), devnet.open());
    fs::copy(
        root.join("net/network.toml"),
        root.join("net/original.toml"),
    )
    .unwrap();
    for (name, options) in [
        ("scan", "--shard 0"),
        ("light", "--shard 1 --light"),
        ("shop", "--shard 1"),
    ] {
        create_wallet(&devnet, name, options);
    }
    for name in ["scan", "light"] {
        let request = create_request(&devnet, name);
        devnet.run(&format!(
            "devnet fund --dir net --to {request} --amount 100"
        ));
    }
    let backup = "backup --network net/original.toml --to backup";
    devnet.run(backup);
    let is_stopped = |process: &&shardnote_devnet::Process| {
        (process.member).is_some_and(|member| member.signer_index % 3 == 1)
    };
    (processes.kill_processes(processes.list_processes().filter(is_stopped))).unwrap();

    let total = pay_repeatedly(&devnet, "scan", &create_request(&devnet, "shop"), || {
        let grown = devnet.run("devnet grow --dir net --shards 3 --zones 2");
        assert_eq!(grown["process_count"], 64);
        record_pending_shard(&devnet);
    });
    assert_eq!(devnet.fetch_balance("shop"), json!(total));

    // Shards 0 and 1 are closed, and shard 3 is pending.
    assert_eq!(create_wallet(&devnet, "new-light", "--light")["shard"], 2);
    create_wallet(&devnet, "new-scan", "--shard 2");
    let creation = "wallet --dir early create --network net/network.toml --shard 3";
    assert_error(root, creation, "shard=3 is pending");
    let [new_light, new_scan, light] =
        ["new-light", "new-scan", "light"].map(|name| create_request(&devnet, name));
    pay_and_settle(root, "scan", &new_light, "5 --allow-delay");
    pay_and_settle(root, "light", &new_scan, "7 --allow-delay");
    pay_and_settle(root, "new-light", &light, "2 --allow-delay");
    pay_and_settle(root, "new-scan", &new_light, "1 --allow-delay");
    for (name, expected) in [
        ("new-light", "3.99"),
        ("new-scan", "5.99"),
        ("light", "94.99"),
    ] {
        assert_eq!(devnet.fetch_balance(name), expected, "wallet={name}");
    }

    // A zone node without its data directory and without the new network file learns both configurations.
    let zone_node = processes.find_process("zone-0-1").unwrap();
    fs::remove_dir_all(zone_node.get_data_directory(&devnet.directory)).unwrap();
    let config_path = zone_node.get_config_path(&devnet.directory);
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, config.replace("network.toml", "original.toml")).unwrap();
    devnet.run("devnet start-node --dir net zone-0-1");
    let is_voting = |row: &Value| row["name"] == "zone-0-1" && row["state"] == "voting";
    devnet.wait_for_condition("the zone node votes", || {
        devnet.list_processes().iter().any(is_voting)
    });
    devnet.wait_for_condition("a pending shard is no problem", || {
        let mut command = crate::support::build_command(root, "status --network net/original.toml");
        command.output().unwrap().status.success()
    });
    let audit = devnet.run("audit --network net/original.toml");
    assert_eq!(audit["chains"].as_array().unwrap().len(), 6, "{audit}");

    // The second run starts from the stored configurations, and writes snapshots of the added chains.
    devnet.run(backup);
    devnet.run(&format!("{backup} --snapshot-interval-seconds 1"));
    let verified = devnet.run("backup verify --from backup");
    assert_eq!(
        verified["chains"].as_array().unwrap().len(),
        6,
        "{verified}"
    );
    assert_eq!(verified["pending_chains"], json!(["shard-3"]));
    fs::copy(
        root.join("backup/network.toml"),
        root.join("node-0/network.toml"),
    )
    .unwrap();
    let restore = "restore --from backup --config node-0/node.toml";
    assert_error(root, &format!("{restore} --increment 0"), "has a later one");
    assert_eq!(devnet.run(restore)["height"], 0);
    assert_error(
        root,
        "backup verify --from backup --network net/original.toml",
        "lacks the configuration",
    );
}
