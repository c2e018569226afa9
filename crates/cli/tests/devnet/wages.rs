//! Payments through faults, with the real binaries. `SHARDNOTE_WAGE_COUNT` sets the payroll's size.

use std::{
    env, fs,
    io::{BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};
use shardnote_faults::{Field, Shim};
use shardnote_protocol::{address::TextForm, chain::ShardId};
use shardnote_wallet::ViewOnlyKey;

use crate::support::{TestDevnet, build_command, run_command};

const DEFAULT_WAGE_COUNT: u64 = 32;
const PAYROLL: &str = "payroll wages.csv --id january --memo-column Note --yes --allow-delay";

fn spawn_command(mut command: Command) -> Child {
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Every command that this test starts has a timeout, which ends its stderr.
fn wait_for_line(child: &mut Child, prefix: &str) {
    let mut lines = Vec::new();
    // A larger buffer would consume the lines that a later call waits for.
    for line in BufReader::with_capacity(1, child.stderr.as_mut().unwrap()).lines() {
        let line = line.unwrap();
        if line.starts_with(prefix) {
            return;
        }
        lines.push(line);
    }
    panic!("no line starts with {prefix:?}: {lines:#?}");
}

/// Returns whether the command succeeded, and its JSON.
fn wait_for_result(child: Child) -> (bool, Value) {
    let output = child.wait_with_output().unwrap();
    (
        output.status.success(),
        serde_json::from_slice(&output.stdout).unwrap(),
    )
}

fn kill_command(mut child: Child) {
    child.kill().unwrap();
    assert_eq!(
        child.wait().unwrap().code(),
        None,
        "the command had already ended"
    );
}

impl TestDevnet {
    fn start_wallet(&self, name: &str, arguments: &str) -> Child {
        spawn_command(build_command(
            self.root.path(),
            &format!("wallet --dir {name} {arguments}"),
        ))
    }

    fn run_wallet(&self, name: &str, arguments: &str, expects_success: bool) -> Value {
        run_command(
            self.root.path(),
            &format!("wallet --dir {name} {arguments}"),
            expects_success,
        )
    }

    /// Signals enough nodes of `chain` to break or to restore its quorum.
    fn signal_chain(&self, chain: &str, signal: Signal) {
        let devnet = self.open();
        for node in devnet.list_nodes(chain.parse().unwrap()).take(4) {
            devnet.signal_process(node, signal).unwrap();
        }
    }

    /// Repeats a wallet command until `is_expected` accepts its JSON.
    fn wait_until(&self, name: &str, arguments: &str, is_expected: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + self.open().epoch() * 100;
        loop {
            let (_, json) = wait_for_result(self.start_wallet(name, arguments));
            if is_expected(&json) {
                return;
            }
            assert!(Instant::now() < deadline, "{arguments}: {json}");
            thread::sleep(Duration::from_millis(300));
        }
    }
}

/// Row `index` pays `100 + index` to a fresh address of the wallet `staff-(index % 2)`.
fn list_addresses(devnet: &TestDevnet, count: u64) -> Vec<String> {
    let network_id = *devnet.open().network().genesis.id();
    let keys = [0, 1].map(|shard| {
        devnet.create_wallet(&format!("staff-{shard}"), shard);
        let json = devnet.run_wallet(&format!("staff-{shard}"), "viewing-key", true);
        ViewOnlyKey::from_text(json["viewing_key"].as_str().unwrap(), &network_id).unwrap()
    });
    let addresses = (0..count).map(|index| {
        let key = &keys[index as usize % 2].viewing_key;
        key.derive_address(ShardId(index as u8 % 2), key.derive_diversifier(index + 1))
            .to_text(&network_id)
    });
    addresses.collect()
}

fn write_payroll(devnet: &TestDevnet, addresses: &[String], memo: &str) {
    let rows = addresses
        .iter()
        .zip(100..)
        .map(|(address, amount)| format!("{address},{amount},{memo}\n"));
    let text = format!("Account,Amount,Note\n{}", rows.collect::<String>());
    fs::write(devnet.root.path().join("wages.csv"), text).unwrap();
}

fn check_payroll(devnet: &TestDevnet, wage_count: u64) {
    let created = devnet.run_wallet(
        "laptop",
        "create --network net/network.toml --shard 0",
        true,
    );
    let total: u64 = (100..=100 + wage_count).sum();
    let add_income = |amount| {
        devnet.run(&format!(
            "devnet fund --dir net --to {} --amount {amount}",
            created["address"].as_str().unwrap()
        ))
    };
    add_income(2 * total);
    let addresses = list_addresses(devnet, wage_count + 1);
    write_payroll(devnet, &addresses[..wage_count as usize], "January");

    // Shard 1 stays down for longer than the refund timeout, so half of the wages are refunded.
    devnet.signal_chain("shard-1", Signal::SIGSTOP);
    let refund_time = Instant::now() + devnet.open().epoch() * 14;
    let mut first_run = devnet.start_wallet("laptop", PAYROLL);
    wait_for_line(&mut first_run, "Submitted");
    kill_command(first_run);
    add_income(total + 1);
    devnet.wait_until("laptop", "history", |json| {
        !json["payments"].to_string().contains("pending")
    });
    thread::sleep(refund_time.saturating_duration_since(Instant::now()));

    // The home shard stops. The laptop dies with transactions that are submitted but not saved.
    devnet.signal_chain("shard-0", Signal::SIGSTOP);
    let mut second_run = devnet.start_wallet("laptop", PAYROLL);
    wait_for_line(&mut second_run, "Submitted");
    wait_for_line(&mut second_run, "Waiting for shard-0");
    kill_command(second_run);

    // A restored copy, which cannot know of them, submits its own with one more row.
    let mut restore =
        devnet.start_wallet("desktop", "restore --network net/network.toml --shard 0");
    writeln!(
        restore.stdin.take().unwrap(),
        "{}",
        created["mnemonic"].as_str().unwrap()
    )
    .unwrap();
    assert!(wait_for_result(restore).0);
    write_payroll(devnet, &addresses, "January");
    let mut third_run = devnet.start_wallet("desktop", PAYROLL);
    wait_for_line(&mut third_run, "Submitted");
    devnet.signal_chain("shard-0", Signal::SIGCONT);
    for run in [third_run, devnet.start_wallet("laptop", PAYROLL)] {
        let (is_success, json) = wait_for_result(run);
        assert!(
            !is_success && json["error_code"] == "wages_unpaid",
            "{}",
            json["error"]
        );
    }
    let count_unpaid_wages = |arguments| {
        devnet.run_wallet("laptop", arguments, true)["unpaid_wages"]
            .as_array()
            .unwrap()
            .len()
    };
    for arguments in [
        "sync",
        "balance",
        "payroll wages.csv --id february --dry-run --allow-delay",
    ] {
        assert_eq!(count_unpaid_wages(arguments), addresses.len() / 2);
    }
    let output = devnet.start_wallet("laptop", "sync").wait_with_output();
    let log = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(
        log.contains("refunded wage") && !log.contains("101.00") && !log.contains("january"),
        "{log}"
    );

    // One refunded wage is paid separately, and both copies pay the others at once.
    devnet.signal_chain("shard-1", Signal::SIGCONT);
    add_income(total / 2);
    devnet.wait_until(
        "laptop",
        &format!("send --to {} --amount 101 --id urgent", addresses[1]),
        |json| json["status"] == "settled",
    );
    assert_eq!(
        devnet.run_wallet("desktop", PAYROLL, false)["error_code"],
        "wage_paid_separately"
    );
    let mark = format!("mark-paid --id january --to {}", addresses[1]);
    assert_eq!(devnet.run_wallet("laptop", &mark, true)["amount"], "101.00");
    for run in ["laptop", "desktop"].map(|name| devnet.start_wallet(name, PAYROLL)) {
        let (is_success, json) = wait_for_result(run);
        assert!(is_success, "{}", json["error"]);
    }
    assert_eq!(count_unpaid_wages("balance"), 0);
    let mut amounts = Vec::new();
    for name in ["staff-0", "staff-1"] {
        let history = devnet.run_wallet(name, "history", true);
        amounts.extend(history["payments"].as_array().unwrap().iter().map(|entry| {
            entry["amount"]
                .as_str()
                .unwrap()
                .strip_suffix(".00")
                .unwrap()
                .parse::<u64>()
                .unwrap()
        }));
    }
    amounts.sort_unstable();
    assert_eq!(amounts, Vec::from_iter(100..=100 + wage_count));

    for selector in ["--line 4".into(), format!("--to {}", addresses[2])] {
        let json = devnet.run_wallet(
            "desktop",
            &format!("disclose --id january {selector}"),
            true,
        );
        let verified = devnet.run(&format!(
            "verify-disclosure --network net/network.toml --to {} {}",
            addresses[2],
            json["disclosure"].as_str().unwrap()
        ));
        assert_eq!([&json["amount"], &verified["amount"]], ["102.00"; 2]);
    }
    write_payroll(devnet, &addresses, "February");
    assert_eq!(
        devnet.run_wallet("laptop", PAYROLL, false)["error_code"],
        "paid_wage_missing"
    );
    let exists = |name| devnet.root.path().join(name).exists();
    assert!(!exists("wages.csv.result.csv") && exists("wages.csv.result.previous.csv"));
}

/// A zone outage keeps two payments waiting until a full disk and Ctrl-C end them.
fn check_interruptions(devnet: &TestDevnet) {
    let (root, payee) = (devnet.root.path(), devnet.create_wallet("payee", 1));
    let (shim, wallet_directory) = (
        Shim::compile().unwrap(),
        root.join("laptop").canonicalize().unwrap(),
    );
    devnet.signal_chain("zone-0", Signal::SIGSTOP);
    for (is_disk_full, expected_cause) in [(true, "is full"), (false, "interrupted")] {
        // Without its own memo, the second payment would be refused as a repetition of the first.
        let terms = format!("--to {payee} --amount 7 --memo {is_disk_full}");
        let mut command = build_command(
            root,
            &format!("wallet --dir laptop send {terms} --allow-delay"),
        );
        command.envs(
            shim.create_environment("laptop", &wallet_directory)
                .unwrap(),
        );
        let mut send = spawn_command(command);
        wait_for_line(&mut send, "Saved");
        if is_disk_full {
            shim.set_field("laptop", Field::IsDiskFull, 1).unwrap();
        } else {
            wait_for_line(&mut send, "Waiting for zone-0");
            kill(Pid::from_raw(send.id() as i32), Signal::SIGINT).unwrap();
        }
        let (is_success, json) = wait_for_result(send);
        assert!(
            !is_success
                && json["status"] == "saved"
                && json["error"].to_string().contains(expected_cause),
            "{json}"
        );
        assert_eq!(
            shim.read_field("laptop", Field::FullDiskCount).unwrap() > 0,
            is_disk_full
        );
        let lookup = devnet.run_wallet(
            "laptop",
            &format!("payment --id {}", json["id"].as_str().unwrap()),
            true,
        );
        assert_eq!(lookup["status"], "saved");
    }
    assert_eq!(
        devnet.run_wallet("payee", "balance", true)["lagging_chains"],
        json!(["zone-0"])
    );
    devnet.signal_chain("zone-0", Signal::SIGCONT);
}

#[test]
fn each_wage_is_paid_once_and_interrupted_payments_are_named() {
    let wage_count =
        env::var("SHARDNOTE_WAGE_COUNT").map_or(DEFAULT_WAGE_COUNT, |text| text.parse().unwrap());
    let devnet = TestDevnet::start();
    check_payroll(&devnet, wage_count);
    check_interruptions(&devnet);
}

#[test]
fn mark_paid_selects_the_wage_of_a_line_before_and_after_an_amendment() {
    let devnet = TestDevnet::start();
    let employer = devnet.create_wallet("laptop", 0);
    devnet.run(&format!(
        "devnet fund --dir net --to {employer} --amount 1000"
    ));
    let mut addresses = list_addresses(&devnet, 6);
    write_payroll(&devnet, &addresses[..4], "January");
    devnet.signal_chain("shard-1", Signal::SIGSTOP);
    thread::sleep(devnet.open().epoch() * 14);
    let payroll = devnet.run_wallet("laptop", PAYROLL, false);
    assert_eq!(payroll["error_code"], "wages_unpaid", "{payroll}");

    let mark_line = |line_number: u64, expects_success| {
        let arguments = format!("mark-paid --id january --line {line_number}");
        devnet.run_wallet("laptop", &arguments, expects_success)
    };
    assert_eq!(mark_line(5, true)["amount"], "103.00");
    // A settled wage, and the marked one.
    for line_number in [4, 5] {
        let refusal = mark_line(line_number, false);
        assert_eq!(refusal["error_code"], "no_unpaid_wage");
    }
    let balance = devnet.run_wallet("laptop", "balance", true);
    let wages = balance["unpaid_wages"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(wages.map(|wage| &wage["amount"])),
        ["101.00"]
    );

    // The refunded wage on line 3 gets another address on the same shard.
    addresses[1] = addresses[5].clone();
    write_payroll(&devnet, &addresses[..4], "January");
    let refusal = devnet.run_wallet("laptop", PAYROLL, false);
    assert_eq!(
        json!([refusal["error_code"], refusal["newest_revision"]]),
        json!(["payroll_changed", 1])
    );
    assert_eq!(mark_line(3, false)["error_code"], "unknown_line");
    let command = format!("{PAYROLL} --amend 1");
    let refusal = devnet.run_wallet("laptop", &command, false);
    assert_eq!(refusal["error_code"], "review_required", "{refusal}");
    let plan = devnet.run_wallet("laptop", &format!("{command} --dry-run"), true);
    let command = format!(
        "{command} --approve {}",
        plan["plan_digest"].as_str().unwrap()
    );
    let amendment = devnet.run_wallet("laptop", &command, false);
    assert_eq!(amendment["error_code"], "wages_unpaid", "{amendment}");
    let mark = mark_line(3, true);
    assert_eq!(mark["amount"], "101.00");
    assert!(addresses[5].ends_with(mark["to"].as_str().unwrap().rsplit('.').next().unwrap()));
    let lookup = devnet.run_wallet("laptop", "payment --id january", true);
    assert_eq!(
        json!([lookup["outcome"], lookup["revision"], lookup["total"]]),
        json!(["paid", 2, "406.00"])
    );
    assert_eq!(lookup["plan_digest"], amendment["plan_digest"]);
    assert_eq!(lookup["unpaid_wages"], json!([]));
    devnet.signal_chain("shard-1", Signal::SIGCONT);
}
