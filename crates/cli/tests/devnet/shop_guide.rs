//! Follows `docs/shop.md` with kills and repetitions, and then refunds from two devices and over HTTP.

use std::{fs, process::Stdio};

use serde_json::{Value, json};

use crate::{
    guides::{KILL_SCRIPT, run_guide},
    support::{TestDevnet, build_command, run_command},
};

fn parse_cents(amount: &Value) -> i64 {
    amount.as_str().unwrap().replace('.', "").parse().unwrap()
}

fn fetch_cents(devnet: &TestDevnet, name: &str) -> i64 {
    parse_cents(&devnet.fetch_balance(name))
}

/// Returns the values of `keys` in each element of `rows`.
fn select_columns(rows: &Value, keys: &[&str]) -> Value {
    let rows = rows.as_array().unwrap().iter();
    (rows.map(|row| Value::from_iter(keys.iter().map(|&key| row[key].clone())))).collect()
}

fn assert_error_code(devnet: &TestDevnet, arguments: &str, expected_code: &str) {
    let result = run_command(
        devnet.root.path(),
        &format!("wallet --dir {arguments}"),
        false,
    );
    assert_eq!(result["error_code"], expected_code, "{arguments}: {result}");
}

/// `devnet` has the funded wallet `customer` on shard 0.
pub fn check_shop_guide(devnet: &TestDevnet, supplier: &str) {
    let initial_cents = fetch_cents(devnet, "customer");
    let variables = [
        ("SUPPLIER", supplier),
        ("BASH_ENV", KILL_SCRIPT),
        ("KILLED_COMMANDS", " refund |supplier-week"),
        ("KILL_LINE", "^Submitted"),
    ];
    let read_file = |name| fs::read_to_string(devnet.root.path().join(name)).unwrap();
    let stdout = run_guide(devnet, "shop.md", &variables);
    assert_eq!(read_file("kills.log").matches(" refund ").count(), 2);
    for row in [
        ["order-17", "paid"],
        ["order-18", "cancelled"],
        ["order-19", "paid"],
    ] {
        let has_row = |line: &str| line.split_whitespace().take(2).eq(row);
        assert!(stdout.lines().any(has_row), "{stdout}");
    }
    assert!(stdout.contains("Closing balance: 4.16"), "{stdout}");
    assert!(read_file("sales.csv").contains(",front,order-19,4.20,0.00,Tea"));

    let sales = devnet.run("wallet --dir shop sales")["sales"].take();
    assert_eq!(
        select_columns(&sales, &["till", "request_id", "amount", "returned"]),
        json!([
            [null, "order-17", "12.50", "2.50"],
            ["front", "order-19", "4.20", "0.00"],
            ["front", "counter", "2.00", "2.00"],
        ])
    );
    let receipts = [0, 1, 2].map(|index| sales[index]["receipt"].as_str().unwrap());
    let history = devnet.run("wallet --dir customer history")["payments"].take();
    let history = select_columns(&history, &["amount", "receipt", "return_of"]);
    let entries = history.as_array().unwrap().last_chunk::<5>().unwrap();
    assert_eq!(
        entries[..3]
            .iter()
            .map(|entry| &entry[1])
            .collect::<Vec<_>>(),
        receipts
    );
    assert_eq!([&entries[3][2], &entries[4][2]], [receipts[2], receipts[0]]);
    let [foreign_sale, kept_sale, refunded_sale] =
        receipts.map(|receipt| format!("till sale --receipt {receipt} --confirm"));
    devnet.run(&format!("wallet --dir {kept_sale}"));
    for (arguments, code) in [
        (kept_sale.as_str(), "sale_already_confirmed"),
        (refunded_sale.as_str(), "sale_returned"),
        (foreign_sale.as_str(), "unknown_sale"),
        ("till refund --order order-19", "till_restricted"),
        ("shop sale --order counter --confirm", "sale_returned"),
        ("shop refund --order order-17", "refund_exceeds_sale"),
        ("shop refund --order order-17 --amount 0", "zero_amount"),
        ("shop cancel-request --id order-17", "request_already_paid"),
        ("shop request --id order-18 --amount 3", "request_cancelled"),
        ("shop statement --till back", "unknown_till"),
    ] {
        assert_error_code(devnet, arguments, code);
    }

    let returned_cents = refund_from_two_devices(devnet);
    let statement = devnet.run("wallet --dir shop statement");
    let totals = &statement["totals"];
    assert_eq!(statement["closing_balance"], devnet.fetch_balance("shop"));
    assert_eq!(parse_cents(&totals["returned"]), 450 + returned_cents);
    // The customer has paid 4 fees.
    assert_eq!(
        initial_cents - fetch_cents(devnet, "customer") - 4,
        parse_cents(&totals["sales"]) - parse_cents(&totals["returned"])
    );
    let till_totals = devnet.run("wallet --dir shop statement --till front")["totals"].take();
    assert_eq!(
        till_totals["sales"],
        devnet.run("wallet --dir till statement")["totals"]["sales"]
    );
    assert_eq!(parse_cents(&till_totals["returned"]), 200 + returned_cents);
}

/// Starts two different refunds of one sale, which covers only one. Returns the amount of that one.
fn refund_from_two_devices(devnet: &TestDevnet) -> i64 {
    let invoice = devnet.run("wallet --dir shop request --id order-20 --amount 3");
    devnet.run("wallet --dir shop cancel-request --id order-20");
    let uri = invoice["uri"].as_str().unwrap();
    devnet.run(&format!(
        "wallet --dir customer send --to {uri} --no-return-address"
    ));
    let late_requests = devnet.run("wallet --dir shop requests --status paid_late");
    assert_eq!(
        select_columns(&late_requests["requests"], &["id"]),
        json!([["order-20"]])
    );
    assert_error_code(devnet, "shop refund --order order-20", "no_return_address");

    devnet.run("wallet --dir shop backup --to laptop");
    let processes = [("shop", "2.90"), ("laptop", "3.10")].map(|(name, amount)| {
        let arguments = format!("wallet --dir {name} refund --order order-19 --amount {amount}");
        let mut command = build_command(devnet.root.path(), &arguments);
        command.stdout(Stdio::piped()).spawn().unwrap()
    });
    let mut results = processes.map(|process| {
        serde_json::from_slice::<Value>(&process.wait_with_output().unwrap().stdout).unwrap()
    });
    results.sort_by_key(|result| result["error_code"].is_string());
    assert_eq!(results[0]["status"], "settled", "{results:?}");
    assert_eq!(
        results[1]["error_code"], "refund_exceeds_sale",
        "{results:?}"
    );
    parse_cents(&results[0]["amount"])
}
