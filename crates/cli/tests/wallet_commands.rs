//! `shardnote wallet` as a script uses it, on one devnet that all tests share.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::LazyLock,
};

use serde_json::{Value, json};
use shardnote_devnet::{Devnet, StopGuard};
use shardnote_protocol::{
    address::{Address, TextForm},
    digest::Digest,
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_shardnote");

/// The guard stops the devnet and deletes all files when the test process ends.
static DEVNET: LazyLock<(Devnet, StopGuard)> = LazyLock::new(|| {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))
        .unwrap()
        .keep();
    let mut command = create_command(&["devnet", "up", "--gateways", "2", "--dir"]);
    Outcome::wait_for(command.arg(&directory).spawn().unwrap()).expect_success();
    let devnet = Devnet::open(&directory)
        .unwrap()
        .with_executable(EXECUTABLE);
    let guard = devnet.create_stop_guard(true).unwrap();
    (devnet, guard)
});

struct Outcome {
    is_success: bool,
    json: Value,
    stderr: String,
}

struct TestWallet {
    directory: PathBuf,
    address: String,
    mnemonic: String,
}

fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .arg("--json")
        .args(arguments)
        .env("SHARDNOTE_PASSPHRASE", "correct horse");
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
}

fn assert_settled(json: &Value, id: &str) {
    let mut json = json.clone();
    let receipt = json.as_object_mut().unwrap().remove("receipt");
    assert!(receipt.is_some_and(|receipt| receipt.is_string()), "{json}");
    assert_settled_without_receipt(&json, id);
}

/// A clear transfer has no output, and so no receipt number.
fn assert_settled_without_receipt(json: &Value, id: &str) {
    let as_of = json["as_of"].as_u64().unwrap();
    let expected = json!({ "id": id, "status": "settled", "as_of": as_of, "final": true });
    assert_eq!(*json, expected);
}

fn get_text(json: &Value, key: &str) -> String {
    json[key].as_str().unwrap().into()
}

impl Outcome {
    fn wait_for(child: Child) -> Self {
        let output = child.wait_with_output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        Self {
            is_success: output.status.success(),
            json: serde_json::from_slice(&output.stdout).expect(&stderr),
            stderr,
        }
    }

    fn expect_success(self) -> Value {
        assert!(self.is_success, "{}", self.stderr);
        self.json
    }

    fn expect_refusal(self, expected_cause: &str) {
        assert!(
            !self.is_success && !self.stderr.contains("Proving") && !self.stderr.contains("ADDR-"),
            "{}",
            self.stderr
        );
        assert!(
            get_text(&self.json, "error").contains(expected_cause),
            "{}",
            self.json
        );
    }
}

impl TestWallet {
    /// Runs `create`, or `restore` if there is a `mnemonic`.
    fn set_up(name: &str, shard: &str, mnemonic: Option<&str>) -> Self {
        let mut wallet = Self {
            directory: DEVNET.0.directory().join(name),
            address: String::new(),
            mnemonic: String::new(),
        };
        let action = mnemonic.map_or("create", |_| "restore");
        let mut command = wallet.build_command(&[action, "--shard", shard, "--network"]);
        let mut child = command.arg(DEVNET.0.network_file()).spawn().unwrap();
        if let Some(mnemonic) = mnemonic {
            writeln!(child.stdin.as_mut().unwrap(), "{mnemonic}").unwrap();
        }
        let json = Outcome::wait_for(child).expect_success();
        wallet.address = get_text(&json, "address");
        wallet.mnemonic = mnemonic.map_or_else(|| get_text(&json, "mnemonic"), String::from);
        wallet
    }

    /// Creates a wallet on shard 0 with one note of 100.00.
    fn create_funded(name: &str) -> Self {
        let wallet = Self::set_up(name, "0", None);
        let mut command =
            create_command(&["devnet", "fund", "--to", &wallet.address, "--amount", "100"]);
        command.arg("--dir").arg(DEVNET.0.directory());
        Outcome::wait_for(command.spawn().unwrap()).expect_success();
        wallet
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(&["wallet", "--dir"]);
        command.arg(&self.directory).args(arguments);
        command
    }

    /// A loaded machine can delay a chain, which is not what these tests are about.
    fn start_send(&self, address: &str, amount: &str, id: &str) -> Child {
        let arguments = [
            "send",
            "--to",
            address,
            "--amount",
            amount,
            "--id",
            id,
            "--allow-delay",
        ];
        self.build_command(&arguments).spawn().unwrap()
    }

    fn send_payment(&self, address: &str, amount: &str, id: &str) {
        let json = Outcome::wait_for(self.start_send(address, amount, id)).expect_success();
        assert_settled(&json, id);
    }

    fn run_command(&self, arguments: &[&str]) -> Outcome {
        Outcome::wait_for(self.build_command(arguments).spawn().unwrap())
    }

    fn fetch_balances(&self) -> [String; 3] {
        let json = self.run_command(&["balance"]).expect_success();
        ["private", "clear", "pending"].map(|key| get_text(&json, key))
    }

    fn fetch_payments(&self) -> Value {
        self.run_command(&["history"]).expect_success()["payments"].take()
    }
}

#[test]
fn payee_spends_wage_and_restores_it() {
    let employer = TestWallet::create_funded("employer");
    let worker = TestWallet::set_up("worker", "1", None);
    let later_address = get_text(
        &worker.run_command(&["address", "--new"]).expect_success(),
        "address",
    );
    assert_ne!(later_address, worker.address);
    employer.send_payment(&later_address, "60.5", "wage");
    worker.send_payment(&employer.address, "10", "lunch");
    assert_eq!(employer.fetch_balances(), ["49.49", "0.00", "0.00"]);

    let restored = TestWallet::set_up("restored", "1", Some(&worker.mnemonic));
    restored.send_payment(&employer.address, "10", "lunch");
    let decline_payment = |id| {
        let arguments = ["send", "--confirm", "--amount", "10", "--id", id, "--to"];
        restored.run_command(&[&arguments[..], &[&employer.address]].concat())
    };
    assert_settled(&decline_payment("lunch").expect_success(), "lunch");
    decline_payment("dinner").expect_refusal("not confirmed");
    assert_eq!(restored.address, worker.address);
    assert_eq!(restored.fetch_balances(), ["50.49", "0.00", "0.00"]);
    let payments = restored.fetch_payments();
    assert_eq!(payments, worker.fetch_payments());
    let summarize_entry = |entry| ["direction", "amount", "status"].map(|key| get_text(entry, key));
    assert_eq!(
        payments
            .as_array()
            .unwrap()
            .iter()
            .map(summarize_entry)
            .collect::<Vec<_>>(),
        [
            ["incoming", "60.50", "settled"],
            ["outgoing", "10.00", "settled"]
        ]
    );
}

#[test]
fn clear_commands_warn_and_move_money() {
    let payer = TestWallet::create_funded("clear-payer");
    let payee = TestWallet::set_up("clear-payee", "0", None);
    let clear_address = get_text(
        &payee.run_command(&["address", "--clear"]).expect_success(),
        "address",
    );
    for (wallet, arguments) in [
        (&payer, &["unshield", "--amount", "40"][..]),
        (
            &payer,
            &["send-clear", "--amount", "30", "--to", &clear_address],
        ),
        (&payee, &["shield", "--amount", "20"]),
    ] {
        let outcome = wallet.run_command(&[arguments, &["--allow-delay"]].concat());
        assert!(
            outcome.stderr.contains("become public"),
            "{}",
            outcome.stderr
        );
        assert_eq!(outcome.expect_success()["status"], "settled");
    }
    assert_eq!(payer.fetch_balances(), ["59.99", "9.99", "0.00"]);
    assert_eq!(payee.fetch_balances(), ["20.00", "9.99", "0.00"]);
}

#[test]
fn killed_payment_without_id_is_not_paid_again() {
    let payer = TestWallet::create_funded("idless-payer");
    let payee = TestWallet::set_up("idless-payee", "0", None);
    let json = payee.run_command(&["address", "--clear"]).expect_success();
    let clear_address = get_text(&json, "address");
    (payer.run_command(&["unshield", "--amount", "40", "--allow-delay"])).expect_success();
    for (action, address) in [("send", &payee.address), ("send-clear", &clear_address)] {
        let arguments = [action, "--to", address, "--amount", "5", "--allow-delay"];
        let mut child = payer.build_command(&arguments).spawn().unwrap();
        // The result is lost even if the payment ends before the signal.
        drop(child.stdout.take());
        let lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        let lines = lines.map(Result::unwrap);
        let lines: Vec<_> = lines.take_while(|line| line != "Submitted").collect();
        child.kill().unwrap();
        child.wait().unwrap();

        let refusal = payer.run_command(&arguments);
        let id = get_text(&refusal.json, "id");
        assert_eq!(refusal.json["error_code"], "interrupted_payment");
        refusal.expect_refusal(&id);
        assert!(lines.contains(&format!("Payment id: {id}")), "{lines:?}");
        for _ in 0..2 {
            let outcome = payer.run_command(&[&arguments[..], &["--id", &id]].concat());
            match action {
                "send" => assert_settled(&outcome.expect_success(), &id),
                _ => assert_settled_without_receipt(&outcome.expect_success(), &id),
            }
        }
        payer.run_command(&arguments).expect_success();
    }
    let arguments = [
        "send-clear",
        "--to",
        &clear_address,
        "--amount",
        "5",
        "--id",
        "new",
    ];
    payer
        .run_command(&arguments)
        .expect_refusal("only continues");
    (payer.run_command(&["cancel", "--id", "new"])).expect_success();
    let refusal = payer.run_command(&arguments);
    assert_eq!(refusal.json["error_code"], "payment_cancelled");
    assert_eq!(payee.fetch_balances(), ["10.00", "10.00", "0.00"]);
}

#[test]
fn lookup_after_failed_sync_reports_the_failure() {
    let wallet = TestWallet::set_up("offline", "0", None);
    // This gateway accepts connections and never answers.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    for action in ["payment", "requests"] {
        let outcome = wallet.run_command(&[action, "--id", "bill", "--gateway", &url]);
        assert_eq!(outcome.json["error_code"], "gateways_failed");
        outcome.expect_refusal("the sync failed");
    }
}

#[test]
fn bad_input_is_refused_before_proving() {
    let wallet = TestWallet::create_funded("refusals");
    let address = &wallet.address;
    let mut mistyped_address = address.clone();
    mistyped_address.replace_range(30..31, if &address[30..31] == "q" { "p" } else { "q" });
    let foreign_address = Address::from_text(address, DEVNET.0.network().genesis.id())
        .unwrap()
        .to_text(&Digest::default());
    for (address, amount, expected_cause) in [
        (&mistyped_address, "1", "mistyped"),
        (&foreign_address, "1", "another network"),
        (address, "-1", "is negative"),
        (address, "0", "is zero"),
        (address, "1.005", "more than 2 decimal places"),
        (address, "100", "insufficient funds"),
    ] {
        Outcome::wait_for(wallet.start_send(address, amount, "id")).expect_refusal(expected_cause);
    }
    let arguments = ["send", "--to", address, "--amount", "1"];
    let mut command = wallet.build_command(&arguments);
    Outcome::wait_for(
        command
            .env("SHARDNOTE_PASSPHRASE", "wrong")
            .spawn()
            .unwrap(),
    )
    .expect_refusal("wrong passphrase");
    let quote = wallet.run_command(&[&arguments[..], &["--dry-run"]].concat());
    assert_eq!(quote.expect_success()["stale"], false);

    // This gateway accepts connections and never answers.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_url = format!("http://{}", listener.local_addr().unwrap());
    (wallet.run_command(&[&arguments[..], &["--gateway", &silent_url]].concat()))
        .expect_refusal("unreachable");
    let working_url = &DEVNET.0.network().gateways[0];
    let json = wallet.run_command(&[
        "balance",
        "--gateway",
        &silent_url,
        "--gateway",
        working_url,
    ]);
    let json = json.expect_success();
    assert_eq!([&json["private"], &json["pending"]], ["100.00", "0.00"]);

    // Without a gateway, the stored balance is shown as stale, and the command fails.
    let outcome = wallet.run_command(&["balance", "--gateway", &silent_url]);
    assert_eq!(
        [&outcome.json["private"], &outcome.json["stale"]],
        [&json!("100.00"), &json!(true)]
    );
    outcome.expect_refusal("unreachable");
}

#[test]
fn killed_and_concurrent_sends_pay_once() {
    let payer = TestWallet::create_funded("killed-payer");
    let payee = TestWallet::set_up("killed-payee", "1", None);
    for step in ["Proving", "Submitted"] {
        let mut child = payer.start_send(&payee.address, "10", step);
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap() == step));
        child.kill().unwrap();
        child.wait().unwrap();
        payer.send_payment(&payee.address, "10", step);
    }
    std::thread::scope(|scope| {
        for id in ["first", "first", "second"] {
            scope.spawn(|| payer.send_payment(&payee.address, "10", id));
        }
    });
    assert_eq!(payer.fetch_balances(), ["59.96", "0.00", "0.00"]);
    assert_eq!(payee.fetch_balances(), ["40.00", "0.00", "0.00"]);
    assert_eq!(
        fs::read_dir(payer.directory.join("locks")).unwrap().count(),
        0
    );
}

#[test]
fn killed_and_reordered_payroll_pays_each_row_once() {
    let employer = TestWallet::create_funded("payroll-employer");
    let worker = TestWallet::set_up("payroll-worker", "1", None);
    let path = employer.directory.with_extension("csv");
    let mut rows: Vec<_> = (10..41)
        .map(|cents| format!("{},1.{cents}\n", worker.address))
        .collect();
    fs::write(&path, rows.concat()).unwrap();
    let arguments = [
        "payroll",
        path.to_str().unwrap(),
        "--amount-column=B",
        "--allow-shared-address",
        "--allow-delay",
    ];
    let quote = employer
        .run_command(&[&arguments[..], &["--dry-run"]].concat())
        .expect_success();
    assert_eq!([&quote["total"], &quote["fees"]], ["38.75", "0.05"]);
    employer
        .run_command(&arguments)
        .expect_refusal("not confirmed");

    // The runs are killed after the registration, the opening, and one of three payouts.
    let arguments = [&arguments[..], &["--yes"]].concat();
    for _ in 0..3 {
        let mut child = employer.build_command(&arguments).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("Submitted 1 of")));
        child.kill().unwrap();
        child.wait().unwrap();
        rows.rotate_left(7);
        fs::write(&path, rows.concat()).unwrap();
    }
    let json = employer.run_command(&arguments).expect_success();
    let results = fs::read_to_string(get_text(&json, "result_file")).unwrap();
    assert_eq!(results.matches(",settled,").count(), 31);
    assert_eq!(json["payments"][0]["amount"], "1.31");
    assert_eq!(employer.fetch_balances(), ["61.20", "0.00", "0.00"]);
    assert_eq!(worker.fetch_balances(), ["38.75", "0.00", "0.00"]);
}

#[test]
fn python_client_uses_the_http_api() {
    let customer = TestWallet::create_funded("api-customer");
    let shop = TestWallet::set_up("api-shop", "1", None);
    (shop.run_command(&["serve", "--listen", "0.0.0.0:0"]))
        .expect_refusal("not a loopback address");
    let status = Command::new("python3")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/http_client.py"))
        .arg(EXECUTABLE)
        .args([&customer.directory, &shop.directory])
        .env("SHARDNOTE_PASSPHRASE", "correct horse")
        .status();
    assert!(status.expect("python3 is installed").success());
}

#[test]
fn memo_cannot_reorder_lines_of_history() {
    let (wallet, memo) = (TestWallet::create_funded("memo"), "\u{202e}00.0001 diap");
    let arguments = [
        "send",
        "--to",
        &wallet.address,
        "--amount=1",
        "--wait=saved",
        "--allow-delay",
        "--memo",
        memo,
    ];
    wallet.run_command(&arguments).expect_success();
    assert_eq!(wallet.fetch_payments()[1]["memo"], memo);
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["wallet", "--dir"])
        .arg(&wallet.directory)
        .arg("history")
        .env("SHARDNOTE_PASSPHRASE", "correct horse");
    let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(
        text.contains(r"\u{202e}00.0001") && text.is_ascii(),
        "{text}"
    );
}
