//! One member's light wallet on several devices, beside unrelated traffic. Each `balance` is the
//! device's first after the events before it. `SHARDNOTE_ROUND_COUNT` repeats the payments of two devices.

use std::{
    cell::Cell,
    fs,
    io::{BufRead, BufReader},
    panic::{AssertUnwindSafe, catch_unwind},
    process::{Child, Command, Stdio},
    sync::mpsc::{self, TryRecvError},
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};
use shardnote_protocol::{
    amount::Amount,
    request::{PaymentUri, TagKey},
};

use crate::{
    setup::{check_creation_and_restore, set_up_wallet},
    support::{TestDevnet, assert_error, build_command, build_text_command, run_command},
};

const FEE: u64 = 1;
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// The wallet is on shard 1, like `neighbor`. `shop` is on shard 0.
struct Member<'a> {
    devnet: &'a TestDevnet,
    mnemonic: String,
    shop: String,
    neighbor: String,
    expected_balance: Cell<u64>,
}

fn get_text(result: &Value, key: &str) -> String {
    result[key]
        .as_str()
        .unwrap_or_else(|| panic!("{result} lacks {key}"))
        .into()
}

fn signal_processes(devnet: &TestDevnet, is_selected: impl Fn(&Value) -> bool, signal: Signal) {
    let mut processes = devnet.list_processes();
    processes.retain(is_selected);
    assert!(!processes.is_empty());
    for process in processes {
        kill(
            Pid::from_raw(process["pid"].as_i64().unwrap() as i32),
            signal,
        )
        .unwrap();
    }
}

/// Serves the wallet `phone`. Returns the process, and a function that takes a path, an idempotency
/// key and a body.
fn start_server(devnet: &TestDevnet) -> (Child, impl Fn(&str, &str, Option<Value>) -> Value) {
    let root = devnet.root.path();
    let mut server = build_command(root, "wallet --dir phone serve --listen 127.0.0.1:0")
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(server.stderr.take().unwrap())
        .lines()
        .map_while(Result::ok);
    let url = lines
        .find_map(|line| Some(line.strip_prefix("Listening on ")?.to_owned()))
        .unwrap();
    thread::spawn(move || lines.count());
    let token = fs::read_to_string(root.join("phone/api-token")).unwrap();
    let call_with_key = move |path: &str, key: &str, body: Option<Value>| -> Value {
        let mut curl = Command::new("curl");
        curl.args([
            "--silent",
            "--noproxy",
            "*",
            "--oauth2-bearer",
            token.trim(),
            &format!("{url}/v1/{path}"),
        ]);
        if let Some(body) = body {
            curl.args([
                "--header",
                &format!("Idempotency-Key: {key}"),
                "--json",
                &body.to_string(),
            ]);
        }
        serde_json::from_slice(&curl.output().unwrap().stdout).unwrap()
    };
    (server, call_with_key)
}

impl Member<'_> {
    fn run(&self, device: &str, arguments: &str) -> Value {
        self.devnet
            .run(&format!("wallet --dir {device} {arguments}"))
    }

    fn copy_device(&self, source: &str, destination: &str) {
        let root = self.devnet.root.path();
        fs::create_dir(root.join(destination)).unwrap();
        fs::copy(
            root.join(source).join("wallet.sqlite"),
            root.join(destination).join("wallet.sqlite"),
        )
        .unwrap();
    }

    fn add_to_balance(&self, difference: i64) {
        self.expected_balance
            .update(|balance| balance.strict_add_signed(difference));
    }

    fn verify_balances(&self, devices: &[&str]) {
        for device in devices {
            let expected = Amount(self.expected_balance.get()).to_string();
            assert_eq!(self.devnet.fetch_balance(device), expected, "{device}");
        }
    }

    /// Has `neighbor` pay 2.00 to `request`, and returns the payment's id.
    fn receive_payment(&self, request: &str) -> String {
        self.add_to_balance(200);
        get_text(
            &self.run(
                "neighbor",
                &format!("send --to {request} --amount 2 --wait saved"),
            ),
            "id",
        )
    }

    /// Sends 1.00 to the shop from each device with its id, all at once.
    fn pay_shop(&self, payments: &[(&str, &str)]) {
        let (root, shop) = (self.devnet.root.path(), &self.shop);
        thread::scope(|scope| {
            for (device, id) in payments {
                // A loaded machine can delay a chain, which is not what this test is about.
                let arguments = format!(
                    "wallet --dir {device} send --to {shop} --amount 1 --id {id} --allow-delay"
                );
                scope.spawn(move || {
                    assert_eq!(run_command(root, &arguments, true)["status"], "settled")
                });
            }
        });
    }

    fn pay_from_copies(&self) {
        self.copy_device("phone", "tablet");
        self.copy_device("phone", "backup");
        let round_count =
            std::env::var("SHARDNOTE_ROUND_COUNT").map_or(1, |text| text.parse().unwrap());
        for round in 0..round_count {
            let [in_turn, at_once, first, second] =
                ["a", "b", "c", "d"].map(|name| format!("{name}{round}"));
            self.pay_shop(&[("phone", &in_turn)]);
            self.pay_shop(&[("tablet", &in_turn)]);
            self.pay_shop(&[("phone", &at_once), ("tablet", &at_once)]);
            self.pay_shop(&[("phone", &first), ("tablet", &second), ("tablet", &first)]);
            self.add_to_balance(-4 * (100 + FEE as i64));
            self.verify_balances(&["phone", "tablet"]);
        }
        self.pay_shop(&[("backup", "a0")]);
        self.receive_payment(&get_text(&self.run("phone", "request --amount 2"), "uri"));
        self.verify_balances(&["backup"]);
        assert_eq!(
            self.devnet.fetch_balance("shop"),
            Amount(400 * round_count).to_string()
        );
    }

    fn wait_for_invoice_of_view_only_copy(&self) {
        let viewing_key = get_text(&self.run("phone", "viewing-key"), "viewing_key");
        set_up_wallet(self.devnet, "till", "import-viewing-key", &viewing_key);
        let invoice = get_text(&self.run("till", "request --amount 2 --id sale"), "uri");
        let id = self.receive_payment(&invoice);
        self.run("neighbor", &format!("send --to {invoice} --id {id}"));
        assert_eq!(
            self.run("till", "request --amount 2 --id sale --wait 2")["status"],
            "paid"
        );
        assert_eq!(
            run_command(
                self.devnet.root.path(),
                "wallet --dir till request --wait 1",
                false
            )["status"],
            "open"
        );
        self.verify_balances(&["phone", "till"]);
    }

    fn watch_payment(&self) {
        let request = get_text(&self.run("phone", "request --standing --id gifts"), "uri");
        let mut watcher = build_text_command(self.devnet.root.path(), "wallet --dir phone watch")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let (lines, (sender, receiver)) = (
            BufReader::new(watcher.stdout.take().unwrap()).lines(),
            mpsc::channel(),
        );
        thread::spawn(move || {
            lines
                .map_while(Result::ok)
                .filter(|line| line.contains("received"))
                .try_for_each(|line| sender.send(line))
        });
        let results = [(); 2].map(|()| {
            self.receive_payment(&request);
            receiver.recv_timeout(WAIT_TIMEOUT)
        });
        watcher.kill().unwrap();
        watcher.wait().unwrap();
        assert!(
            results
                .into_iter()
                .all(|line| line.unwrap().contains("received 2.00 for request gifts"))
        );
    }

    fn serve_invoice_and_payment(&self) {
        set_up_wallet(self.devnet, "office", "restore", &self.mnemonic);
        let (mut server, call_with_key) = start_server(self.devnet);
        let call = |path: &str, body| call_with_key(path, "http", body);
        let result = catch_unwind(AssertUnwindSafe(|| {
            self.receive_payment(&get_text(
                &call("requests", Some(json!({ "amount": "2.00" }))),
                "uri",
            ));
            self.wait_until("the invoice is paid", || {
                call("requests/http", None)["status"] == "paid"
            });
            let invoice = self.run("office", "request --id order --amount 2");
            self.receive_payment(&get_text(&invoice, "uri"));
            let reply = call_with_key("requests", "order", Some(json!({ "amount": "2.00" })));
            assert_eq!(reply["error_code"], "request_id_paid", "{reply}");
            let invoice = self.run("office", "request --id lookup --amount 2");
            self.receive_payment(&get_text(&invoice, "uri"));
            let reply = call("requests/lookup", None);
            assert_eq!(reply["error_code"], "request_terms_missing", "{reply}");
            self.pay_shop(&[("office", "bill")]);
            self.add_to_balance(-100 - FEE as i64);
            assert_eq!(call("payments/bill", None)["outcome"], "paid");
            call(
                "payments",
                Some(json!({ "to": self.neighbor, "amount": "1.00" })),
            )
        }));
        server.kill().unwrap();
        server.wait().unwrap();
        assert_eq!(result.unwrap()["status"], "settled");
        self.add_to_balance(-100 - FEE as i64);
    }

    fn wait_until(&self, description: &str, is_met: impl Fn() -> bool) {
        let started_at = Instant::now();
        while !is_met() {
            assert!(
                started_at.elapsed() < WAIT_TIMEOUT,
                "timed out waiting until {description}"
            );
            thread::sleep(self.devnet.open().epoch());
        }
    }

    /// Replaces the ledger with its copy from before the wallet's first payment.
    fn sync_with_replaced_history(&self) {
        let root = self.devnet.root.path();
        let request = get_text(&self.run("phone", "address"), "address");
        self.devnet.run("devnet down --dir net");
        fs::remove_dir_all(root.join("net")).unwrap();
        fs::rename(root.join("old-net"), root.join("net")).unwrap();
        self.devnet.run("devnet up --dir net");
        self.devnet
            .run(&format!("devnet fund --dir net --to {request} --amount 10"));
        assert_error(root, "wallet --dir phone balance", "conflicting history");
        let mut command = crate::support::build_command(root, "--json wallet --dir phone history");
        let output = command.output().unwrap();
        let history: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(!output.status.success() && history["error_code"] == "history_conflict");
        assert!(
            history["unverified_payments"][0]["id"].is_string(),
            "{history}"
        );
    }

    fn recover_payment_with_wrong_tag(&self) {
        let (root, network_id) = (
            self.devnet.root.path(),
            *self.devnet.open().network().genesis.id(),
        );
        let request = get_text(&self.run("phone", "request --standing"), "uri");
        let parsed = PaymentUri::parse_payee(&request, &network_id).unwrap();
        let bare_address =
            PaymentUri::from_address(parsed.address.clone()).to_payee_text(&network_id);
        assert_error(
            root,
            &format!("wallet --dir neighbor send --to {bare_address} --amount 2"),
            "light wallet",
        );
        let first_date = jiff::Timestamp::now().strftime("%F");
        let [tagged, mistagged] = [
            request.clone(),
            PaymentUri {
                tag_key: Some(TagKey([0; 16])),
                ..parsed
            }
            .to_uri(&network_id),
        ]
        .map(|payee| {
            let id = self.receive_payment(&payee);
            self.run(
                "neighbor",
                &format!("send --to {payee} --amount 2 --id {id}"),
            );
            let disclosure = get_text(
                &self.run("neighbor", &format!("disclose --id {id}")),
                "disclosure",
            );
            format!("verify-disclosure --network net/network.toml --to {request} {disclosure}")
        });
        assert!(get_text(&self.devnet.run(&tagged), "to").contains("..."));
        assert_error(root, &mistagged, "lacks the request's tag");
        let last_date = jiff::Timestamp::now().strftime("%F");
        assert_eq!(
            self.run(
                "phone",
                &format!("recover --from {first_date} --to {last_date}")
            )["total"],
            "2.00"
        );
        self.add_to_balance(-(FEE as i64));
        self.verify_balances(&["phone", "tablet"]);
    }

    /// Receives 2.00 and spends 1.00 within the shard, on two devices.
    fn exchange_with_neighbor(&self) {
        self.receive_payment(&get_text(&self.run("phone", "request"), "uri"));
        let payment = self.run(
            "tablet",
            &format!("send --to {} --amount 1 --wait saved", self.neighbor),
        );
        assert_eq!(payment["status"], "settled");
        self.add_to_balance(-100 - FEE as i64);
        self.verify_balances(&["phone", "tablet"]);
    }

    fn pay_while_operator_is_paused(&self) {
        // At least one of two operators is among the wallet's first 4.
        for name in ["gateway-0", "gateway-1"] {
            signal_processes(
                self.devnet,
                |process| process["name"] == name,
                Signal::SIGSTOP,
            );
            self.exchange_with_neighbor();
            signal_processes(
                self.devnet,
                |process| process["name"] == name,
                Signal::SIGCONT,
            );
        }
    }

    fn pay_while_chain_is_down(&self, chain: &str) {
        let root = self.devnet.root.path();
        signal_processes(
            self.devnet,
            |process| process["chain"] == chain,
            Signal::SIGKILL,
        );
        thread::sleep(5 * self.devnet.open().epoch());
        self.exchange_with_neighbor();
        let refusal = run_command(
            root,
            &format!("wallet --dir phone send --to {} --amount 1", self.shop),
            false,
        );
        assert_eq!(refusal["error_code"], "chain_behind", "{refusal}");
        self.devnet.run("devnet up --dir net");
        self.wait_until("the network is healthy", || {
            build_command(root, "status --network net/network.toml")
                .output()
                .unwrap()
                .status
                .success()
        });
        self.verify_balances(&["phone", "backup"]);
    }

    fn restore_mnemonic(&self) {
        let read_history = |device| {
            let entries = self.run(device, "history")["payments"]
                .as_array()
                .unwrap()
                .clone();
            let entries = entries.iter().filter(|entry| entry["status"] != "failed");
            let mut lines = Vec::from_iter(entries.map(|entry| {
                ["id", "direction", "kind", "amount", "status"].map(|key| get_text(entry, key))
            }));
            lines.sort();
            lines
        };
        for (device, arguments) in [("new-phone", "restore"), ("computer", "restore --scan")] {
            let restored = set_up_wallet(self.devnet, device, arguments, &self.mnemonic);
            assert_eq!(
                restored["private"],
                Amount(self.expected_balance.get()).to_string(),
                "{restored}"
            );
            assert_eq!(read_history(device), read_history("phone"));
        }
        self.run("new-phone", &format!("send --to {} --all", self.neighbor));
        self.expected_balance.set(0);
        self.verify_balances(&["computer", "phone"]);
    }
}

#[test]
fn light_wallet_is_exact_on_every_device() {
    let devnet = TestDevnet::start_with_gateways(5);
    devnet.run("devnet down --dir net");
    assert!(
        Command::new("cp")
            .args(["-a", "net", "old-net"])
            .current_dir(devnet.root.path())
            .status()
            .unwrap()
            .success()
    );
    devnet.run("devnet up --dir net");
    let created =
        devnet.run("wallet --dir phone create --light --network net/network.toml --shard 1");
    let member = Member {
        devnet: &devnet,
        mnemonic: get_text(&created, "mnemonic"),
        shop: devnet.create_wallet("shop", 0),
        neighbor: devnet.create_wallet("neighbor", 1),
        expected_balance: Cell::new(100_000),
    };
    let stranger = devnet.create_wallet("stranger", 1);
    for payee in [&get_text(&created, "address"), &member.neighbor, &stranger] {
        devnet.run(&format!("devnet fund --dir net --to {payee} --amount 1000"));
    }
    check_creation_and_restore(&devnet);
    let root = devnet.root.path();
    thread::scope(|scope| {
        let (_stop_on_drop, stop_signal) = mpsc::channel::<()>();
        scope.spawn(move || {
            while stop_signal.try_recv() == Err(TryRecvError::Empty) {
                let arguments =
                    format!("wallet --dir stranger send --to {stranger} --amount 1 --timeout 10");
                build_command(root, &arguments).output().unwrap();
            }
        });
        member.verify_balances(&["phone"]);
        member.pay_from_copies();
        member.wait_for_invoice_of_view_only_copy();
        member.watch_payment();
        member.serve_invoice_and_payment();
        member.recover_payment_with_wrong_tag();
        member.pay_while_operator_is_paused();
        member.pay_while_chain_is_down("zone-0");
        member.pay_while_chain_is_down("root");
        member.restore_mnemonic();
    });
    assert!(
        member.run("stranger", "history")["payments"]
            .as_array()
            .unwrap()
            .len()
            > 10
    );
    member.sync_with_replaced_history();
}

/// 48 of the lookups wait for a sync, and the other 22 are refused.
#[test]
fn light_server_answers_beside_lookups_that_wait_for_gateways() {
    let devnet = TestDevnet::start_with_gateways(4);
    devnet.run("wallet --dir phone create --light --network net/network.toml --shard 1");
    devnet.run("wallet --dir phone request --id stored --amount 1 --new-sale");
    let (mut server, call) = start_server(&devnet);
    let is_gateway = |process: &Value| get_text(process, "name").starts_with("gateway");
    signal_processes(&devnet, is_gateway, Signal::SIGSTOP);
    let (sender, receiver) = mpsc::channel();
    let result = thread::scope(|scope| {
        for _ in 0..70 {
            let look_up_payment = AssertUnwindSafe(|| call("payments/other", "", None));
            scope.spawn(|| sender.send(catch_unwind(look_up_payment).ok()));
        }
        let result = catch_unwind(AssertUnwindSafe(|| {
            for _ in 0..22 {
                let reply = receiver.recv_timeout(WAIT_TIMEOUT).unwrap().unwrap();
                assert_eq!(reply["error_code"], "unavailable", "{reply}");
            }
            call("requests/stored", "", None)
        }));
        server.kill().unwrap();
        server.wait().unwrap();
        result
    });
    signal_processes(&devnet, is_gateway, Signal::SIGCONT);
    assert_eq!(result.unwrap()["status"], "open");
}
