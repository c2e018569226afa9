//! What a member with a light wallet sees when a gateway is down or many payments arrive.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
};

use serde_json::{Value, json};

use crate::support::{TestDevnet, assert_error, build_command, run_command};

/// Creates the light wallet `phone` and returns its standing request.
fn create_light_wallet(devnet: &TestDevnet) -> String {
    let created =
        devnet.run("wallet --dir phone create --light --network net/network.toml --shard 1");
    created["address"].as_str().unwrap().into()
}

/// Rule LIGHT-1.
#[test]
fn light_wallet_names_stopped_gateway_and_completes_payment_after_its_return() {
    let devnet = TestDevnet::start_with_gateways(4);
    let (phone, shop) = (
        create_light_wallet(&devnet),
        devnet.create_wallet("shop", 0),
    );
    devnet.run(&format!("devnet fund --dir net --to {phone} --amount 100"));
    let (root, processes) = (devnet.root.path(), devnet.open());
    let send = |id| format!("wallet --dir phone send --to {shop} --amount 5 --id {id}");
    let submission = run_command(root, &format!("{} --timeout 0", send("first")), false);
    assert_eq!(submission["status"], "pending");
    let gateway = processes.find_process("gateway-2").unwrap();
    processes.kill_processes([gateway]).unwrap();

    let run_refused = |arguments: &str| -> Value {
        let result = run_command(root, arguments, false);
        let error = result["error"].as_str().unwrap();
        assert!(
            error.contains("LIGHT-1") && error.contains(&gateway.api_url()),
            "{error}"
        );
        result
    };
    run_refused("wallet --dir phone sync");
    let balance = run_refused("wallet --dir phone balance");
    assert_eq!(
        [&balance["private"], &balance["pending"]],
        ["94.99", "5.00"]
    );
    let history = run_refused("wallet --dir phone history");
    assert_eq!(history["payments"][1]["id"], "first");
    assert_eq!(run_refused(&send("first"))["status"], "pending");
    assert_error(
        root,
        &send("second"),
        "the payment was not submitted: LIGHT-1",
    );

    devnet.run("devnet up --dir net");
    for id in ["first", "second"] {
        assert_eq!(devnet.run(&send(id))["status"], "settled");
    }
    assert_eq!(devnet.fetch_balance("phone"), "89.98");
    assert_eq!(devnet.fetch_balance("shop"), "10.00");
}

/// Rule LIGHT-4: 180 outputs fill more than the 6 note rows of one sync.
#[test]
fn light_wallet_reports_backlog_and_retrieves_it_with_larger_schedule() {
    let devnet = TestDevnet::start_with_gateways(4);
    let (phone, employer) = (
        create_light_wallet(&devnet),
        devnet.create_wallet("employer", 1),
    );
    devnet.run(&format!(
        "devnet fund --dir net --to {employer} --amount 200"
    ));
    let rows: String = (0..180)
        .map(|index| format!("Worker {index};{phone};1\n"))
        .collect();
    let path = devnet.root.path().join("wages.csv");
    fs::write(path, format!("Name;Account;Amount\n{rows}")).unwrap();
    devnet.run("wallet --dir employer payroll wages.csv --yes");

    let first = devnet.run("wallet --dir phone balance");
    assert!(
        first["backlog"] == true && first["private"] != "180.00",
        "{first}"
    );
    assert_eq!(
        devnet.run("wallet --dir phone schedule --scale 20 --lookback 60"),
        json!({ "scale": 20, "lookback_minutes": 60 })
    );
    let second = devnet.run("wallet --dir phone balance");
    assert!(
        second["backlog"] == false && second["private"] == "180.00",
        "{second}"
    );
    assert_error(
        devnet.root.path(),
        "wallet --dir employer schedule",
        "only a light wallet",
    );

    // A scan wallet with 180 notes would start to sweep at once.
    let mut server = build_command(
        devnet.root.path(),
        "wallet --dir phone serve --listen 127.0.0.1:0",
    )
    .stderr(Stdio::piped())
    .spawn()
    .unwrap();
    let mut lines = BufReader::new(server.stderr.take().unwrap()).lines();
    let is_listening = lines.any(|line| line.unwrap().starts_with("Listening"));
    thread::sleep(15 * devnet.open().epoch());
    server.kill().unwrap();
    server.wait().unwrap();
    assert!(is_listening);
    assert_eq!(devnet.fetch_balance("phone"), "180.00");
}
