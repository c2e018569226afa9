//! Follows `docs/reserve.md`, while each payment is killed once and repeated.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::{Child, Stdio},
};

use serde_json::{Value, json};
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ShardId},
};

use crate::{
    guides::{KILL_SCRIPT, run_guide},
    support::{TestDevnet, assert_error, build_command, run_command},
};

const ISSUE: &str = "reserve --dir books issue --float float --exchange drive-2 --exchange drive-3";

/// A command that gets SIGKILL when it is dropped.
struct RunningCommand(Child);

impl RunningCommand {
    fn start(devnet: &TestDevnet, arguments: &str) -> Self {
        let mut command = build_command(devnet.root.path(), arguments);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        Self(command.spawn().unwrap())
    }

    /// Starts `sign` in the directory `name`, and answers its prompt.
    fn start_officer(devnet: &TestDevnet, name: &str, drive: &str) -> Self {
        let arguments =
            format!("reserve --dir {name} sign --network net/network.toml --exchange {drive}");
        let mut officer = Self::start(devnet, &arguments);
        writeln!(officer.0.stdin.take().unwrap(), "y").unwrap();
        officer
    }

    /// Returns the lines of stderr up to the first that starts with `prefix`.
    fn wait_for_line(&mut self, prefix: &str) -> String {
        let mut text = String::new();
        for line in BufReader::with_capacity(1, self.0.stderr.as_mut().unwrap()).lines() {
            let line = line.unwrap();
            text += &format!("{line}\n");
            if line.starts_with(prefix) {
                return text;
            }
        }
        panic!("no line starts with {prefix:?}: {text}");
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn parse_amount(value: &Value) -> u64 {
    value.as_str().unwrap().parse::<Amount>().unwrap().0
}

#[test]
fn reserve_guide_works_and_one_officer_cannot_move_the_reserve() {
    let devnet = TestDevnet::start();
    let variables = [
        ("BASH_ENV", KILL_SCRIPT),
        ("KILLED_COMMANDS", " (redeem|issue|collect-fees) "),
        ("KILL_LINE", "^Submitted"),
    ];
    let stdout = run_guide(&devnet, "reserve.md", &variables);
    let kills = fs::read_to_string(devnet.root.path().join("kills.log")).unwrap();
    assert_eq!(kills.lines().count(), 3, "{kills}");
    let status = devnet.run("reserve --dir books status");
    let fingerprint = format!("Fingerprint: {}", status["fingerprint"].as_str().unwrap());
    // Officers 2 and 3 finish in the second round.
    assert_eq!(stdout.matches(&fingerprint).count(), 5, "{stdout}");
    assert_eq!(
        json!([status["reserve"], status["next_number"]]),
        json!(["29999.99", 2])
    );

    check_refusals(&devnet);
    check_second_tranche(&devnet);
    check_books(&devnet);
    check_replaced_order(&devnet);
    check_reserved_ids(&devnet);
    check_moved_float(&devnet);
    check_spent_fees(&devnet);
}

fn check_refusals(devnet: &TestDevnet) {
    for (terms, expected) in [
        ("--number 1 --amount 100", "another amount or payee"),
        ("--number 3 --amount 100", "next number, 2"),
        ("--number 2 --amount 30000", "exceed the reserve's balance"),
        ("--number 2 --amount 1234.56", "no round tranche"),
    ] {
        assert_error(devnet.root.path(), &format!("{ISSUE} {terms}"), expected);
    }
    let redemption = "reserve --dir books redeem --float float --id opening --amount 100";
    assert_error(devnet.root.path(), redemption, "part_index=0");
}

/// Officer 2 tries alone, also with a copy of the directory. Then officer 3 joins, and all restart.
fn check_second_tranche(devnet: &TestDevnet) {
    let (root, issue) = (
        devnet.root.path(),
        format!("{ISSUE} --number 2 --amount 5000"),
    );
    fs::create_dir(root.join("backup")).unwrap();
    fs::copy(
        root.join("officer-2/officer.key"),
        root.join("backup/officer.key"),
    )
    .unwrap();
    let mut treasurer = RunningCommand::start(devnet, &format!("{issue} --timeout 100"));
    let mut officers = [("officer-2", "drive-2"), ("backup", "drive-3")]
        .map(|(name, drive)| RunningCommand::start_officer(devnet, name, drive));
    for officer in &mut officers {
        let text = officer.wait_for_line("Approved");
        assert!(text.contains("Number:  2\nAmount:  5000.00"), "{text}");
    }
    treasurer.wait_for_line("Order 2 needs 2 officers, and [2] have");
    drop(treasurer);
    assert_error(
        root,
        &format!("{issue} --timeout 3"),
        "not saved within --timeout",
    );
    assert_eq!(
        devnet.run("reserve --dir books status")["reserve"],
        "29999.99"
    );
    drop(officers);

    let sign =
        "reserve --dir officer-3 sign --network net/network.toml --exchange drive-3 --amount 500";
    assert_error(root, sign, "differs from --amount");
    // The attempt has a commitment of officer 2, whose nonces have ended with the process.
    let mut treasurer = RunningCommand::start(devnet, &format!("{issue} --timeout 100"));
    let mut third_officer = RunningCommand::start_officer(devnet, "officer-3", "drive-3");
    treasurer.wait_for_line("Attempt");
    third_officer.wait_for_line("Signed");
    drop(treasurer);
    let mut second_officer = RunningCommand::start_officer(devnet, "backup", "drive-2");
    let status = devnet.run(&format!("{issue} --timeout 100"));
    assert_eq!(
        json!([status["reserve"], status["next_number"]]),
        json!(["24999.98", 3])
    );
    for officer in [&mut second_officer, &mut third_officer] {
        assert!(officer.0.wait().unwrap().success());
    }
}

/// The treasurer replaces an order that an officer has approved, and later repeats a saved number
/// with another amount. Neither order of the officer is saved, so its command must fail.
fn check_replaced_order(devnet: &TestDevnet) {
    let start_order =
        |amount| RunningCommand::start(devnet, &format!("{ISSUE} --number 3 --amount {amount}"));
    let treasurer = start_order(100);
    let mut officer = RunningCommand::start_officer(devnet, "officer-2", "drive-2");
    officer.wait_for_line("Approved");
    drop(treasurer);
    let treasurer = start_order(200);
    officer.wait_for_line("error: the treasurer has replaced order 3");
    assert!(!officer.0.wait().unwrap().success());

    let mut officer = RunningCommand::start_officer(devnet, "officer-2", "drive-2");
    officer.wait_for_line("Approved");
    drop(treasurer);
    let other_officers = [("backup", "drive-4"), ("officer-3", "drive-5")]
        .map(|(name, drive)| RunningCommand::start_officer(devnet, name, drive));
    devnet.run(
        "reserve --dir books issue --float float --exchange drive-4 --exchange drive-5 --number 3 --amount 300 --timeout 100",
    );
    drop(other_officers);
    let repetition = format!("{ISSUE} --number 3 --amount 200");
    assert_error(devnet.root.path(), &repetition, "another amount or payee");
    officer.wait_for_line("error: the treasurer has replaced order 3");
    assert!(!officer.0.wait().unwrap().success());
}

/// No command of the float can take the id with which a later tranche is shielded.
fn check_reserved_ids(devnet: &TestDevnet) {
    let history = devnet.run("wallet --dir float history");
    let ids = history["payments"].as_array().unwrap().iter();
    let prefix = ids
        .filter_map(|entry| entry["id"].as_str()?.strip_suffix("-1"))
        .find(|prefix| prefix.starts_with("issue-"))
        .unwrap();
    for command in [
        "reserve --dir books redeem --float float",
        "wallet --dir float unshield",
    ] {
        let arguments = format!("{command} --id {prefix}-4 --amount 100");
        assert_error(devnet.root.path(), &arguments, "reserves for its own ids");
    }
}

/// The float moves while an order awaits its officers.
fn check_moved_float(devnet: &TestDevnet) {
    let issue = format!("{ISSUE} --number 4 --amount 100 --timeout 200");
    let mut treasurer = RunningCommand::start(devnet, &issue);
    treasurer.wait_for_line("Order 4 needs");
    devnet.run("wallet --dir float move --to-shard 1");
    let _officers = [("officer-2", "drive-2"), ("officer-3", "drive-3")]
        .map(|(name, drive)| RunningCommand::start_officer(devnet, name, drive));
    assert!(!treasurer.0.wait().unwrap().success());
    assert_eq!(devnet.run("reserve --dir books status")["next_number"], 4);
    assert_error(devnet.root.path(), &issue, "cannot receive a tranche");

    // A move that lacks its fee, as after a theft, is in no block.
    devnet.run("wallet --dir empty create --network net/network.toml --shard 0");
    run_command(
        devnet.root.path(),
        "wallet --dir empty move --to-shard 1",
        false,
    );
    let issue = issue
        .replace("--float float", "--float empty")
        .replace("--timeout 200", "--timeout 3");
    assert_error(devnet.root.path(), &issue, "cannot receive a tranche");
}

/// A collection is killed after its shield, and the treasury then spends those fees.
fn check_spent_fees(devnet: &TestDevnet) {
    let payee = devnet.run("wallet --dir payee create --network net/network.toml --shard 0");
    let to = format!("--to {}", payee["address"].as_str().unwrap());
    let collection = format!("reserve --dir fees collect-fees --network net/network.toml {to}");
    let mut interrupted = RunningCommand::start(devnet, &collection);
    while !(interrupted.wait_for_line("Submitted \"fees-shield")).ends_with("shard 0\n") {}
    drop(interrupted);
    devnet.wait_for_condition("the fees are shielded", || {
        devnet.run("wallet --dir fees/shard-0 balance")["private"] != "0.00"
    });
    devnet.run(&format!("wallet --dir fees/shard-0 send --all {to}"));
    devnet.run(&collection);
}

fn check_books(devnet: &TestDevnet) {
    let status = devnet.run("reserve --dir auditor open --network net/network.toml --shard 0 --key drive/reserve.public");
    let movements = status["movements"].as_array().unwrap().iter();
    let movements: Vec<_> = movements
        .map(|row| json!([row["number"], row["amount"]]))
        .collect();
    assert_eq!(
        json!(movements),
        json!([[null, "50000.00"], [1, "20000.00"], [2, "5000.00"]])
    );
    assert_eq!(
        parse_amount(&status["circulation"]),
        parse_amount(&status["supply"]) - 2_499_998
    );

    // Shard 0 has the devnet's shield and funding, the redemption, two tranches with their shields,
    // and the collection's two transactions. The guide collected the first five fees.
    let fees = devnet.run("reserve --dir fees collect-fees --network net/network.toml");
    let totals = ["earned", "collected", "costs", "remaining", "collected_now"]
        .map(|key| &fees["total"][key]);
    assert_eq!(totals, ["0.09", "0.03", "0.02", "0.04", "0.00"], "{fees}");
    assert_eq!(fees["shards"][1]["earned"], "0.00");
    // 60000.00 - 50000.01 + 19999.99 + 4999.99 + 0.03
    let balance = devnet.run("wallet --dir float balance");
    assert_eq!(
        [&balance["private"], &balance["clear"]],
        ["35000.00", "0.00"]
    );
    let (history, mut sum) = (devnet.run("wallet --dir float history"), 0);
    for entry in history["payments"].as_array().unwrap() {
        let [amount, fee] = ["amount", "fee"].map(|key| parse_amount(&entry[key]) as i64);
        sum += match entry["direction"].as_str().unwrap() {
            "incoming" => amount,
            "outgoing" => -amount - fee,
            _ => -fee,
        };
    }
    assert_eq!(sum, 3_500_000, "{history}");
}

/// Rule CONFIG-3: a network file from before a growth stays valid.
#[test]
fn commands_with_an_older_network_file_include_an_added_shard() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let root = devnet.root.path();
    fs::copy(root.join("net/network.toml"), root.join("old.toml")).unwrap();
    devnet.run("backup --network old.toml --to backup");
    devnet.run("devnet grow --dir net --shards 2");
    let fees = devnet.run(
        "reserve --dir fees collect-fees --network old.toml --mnemonics net/treasury/mnemonic",
    );
    assert_eq!(fees["shards"][1]["earned"], "0.00", "{fees}");

    // Other tests cover the verdict.
    let output = build_command(root, "status --network old.toml --safe-to-stop shard-1-0").output();
    let verdict: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    assert_eq!(verdict.get("error"), None);
    assert_error(
        root,
        "recovery propose --network old.toml --chain shard-1 proposal.bin",
        "needs no recovery",
    );

    let chain = ChainId::Shard(ShardId(1));
    let old_key = hex::encode(
        devnet.open().network().list_endpoints(chain)[0]
            .public_key
            .0,
    );
    let new_node = devnet
        .run("genesis init-node --dir new-node --chain shard-1 --operator east --host 127.0.0.1");
    let new_key = new_node["public_key"].as_str().unwrap();
    devnet.run(&format!(
        "committee propose --network old.toml change.toml --old-key {old_key} --new-key {new_key}"
    ));
    let approved = devnet.run("committee approve --network old.toml change.toml --key-file net/processes/shard-1-1/node.key");
    assert_eq!(approved["approval_count"], 1);

    // The backup's network file is from before the growth, and the first survivor has only the added chain.
    let processes = devnet.open();
    processes
        .kill_processes(processes.list_processes())
        .unwrap();
    let report = devnet.run(
        "backup --network backup/network.toml --to backup --from net/data/shard-1-0 --from net/data/gateway-0",
    );
    assert_eq!(report["chains"][3]["chain"], "shard-1", "{report}");
    assert!(report["chains"][3]["height"].as_u64() > Some(0), "{report}");
    devnet.run("backup verify --from backup");
}
