//! Follows `docs/claims.md` with kills and repetitions, and then balances the books.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::fs::PermissionsExt,
    process::{Child, Stdio},
};

use serde_json::{Value, json};
use shardnote_protocol::amount::Amount;

use crate::{
    guides::run_guide,
    support::{TestDevnet, assert_error, build_command},
};

fn start_redemption(devnet: &TestDevnet, wallet_name: &str, link: &str) -> Child {
    let arguments = format!("wallet --dir {wallet_name} claims redeem");
    let mut command = build_command(devnet.root.path(), &arguments);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    writeln!(child.stdin.take().unwrap(), "{link}").unwrap();
    child
}

fn read_result(child: Child) -> Value {
    serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap()
}

fn parse_amount(amount: &Value) -> u64 {
    amount.as_str().unwrap().parse::<Amount>().unwrap().0
}

#[test]
fn claims_guide_works() {
    let devnet = TestDevnet::start_with_gateways(4);
    let root = devnet.root.path();
    let variables = [
        (
            "BASH_ENV",
            concat!(
                env!("CARGO_MANIFEST_DIR"),
                "/tests/devnet/kill_and_repeat.sh"
            ),
        ),
        ("KILLED_COMMANDS", "claims (fund .*--total|reclaim)"),
        ("KILL_LINE", "Submitted"),
    ];
    run_guide(&devnet, "claims.md", &variables);
    let read_file = |name| fs::read_to_string(root.join(name)).unwrap();
    assert_eq!(read_file("kills.log").lines().count(), 2);
    assert_eq!(devnet.fetch_balance("ana"), "250.00");
    let mode = fs::metadata(root.join("codes.csv"))
        .unwrap()
        .permissions()
        .mode();
    assert_eq!(mode & 0o777, 0o600);
    let (codes, statuses) = (read_file("codes.csv"), read_file("claims.csv"));
    assert!(statuses.contains("M-1004,5.00,reclaimed,") && !statuses.contains("snclaim"));
    let find_link = |reference: &str| {
        let line = codes.lines().find(|line| line.starts_with(reference));
        line.unwrap().rsplit(',').next().unwrap()
    };

    // Two devices race for one code.
    for (name, shard_index) in [("bo", 1), ("thief", 0)] {
        devnet.create_wallet(name, shard_index);
    }
    let redemptions =
        ["bo", "thief"].map(|name| start_redemption(&devnet, name, find_link("M-1002")));
    let mut results = redemptions.map(read_result);
    results.sort_by_key(|result| result["error_code"].is_string());
    assert_eq!(results[0], json!({ "amount": "80.50", "repeated": false }));
    assert_eq!(results[1]["error_code"], "claim_spent", "{}", results[1]);

    let mut killed = start_redemption(&devnet, "bo", find_link("M-1003"));
    let mut lines = BufReader::new(killed.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Submitted")));
    killed.kill().unwrap();
    killed.wait().unwrap();
    let result = read_result(start_redemption(&devnet, "bo", find_link("M-1003")));
    assert_eq!(result["amount"], "19.99", "{result}");
    let result = read_result(start_redemption(&devnet, "bo", find_link("M-1004")));
    assert_eq!(result["error_code"], "claim_spent", "{result}");

    let changed = read_file("balances.csv").replace("5.00", "6.00");
    fs::write(root.join("changed.csv"), changed).unwrap();
    for (options, expected) in [
        ("--total 355.49", "add up to 356.49"),
        ("--dry-run", "lines 2 to 5 are not the rows"),
        ("--total 356.49", "lines 2 to 5 are not the rows"),
    ] {
        let command = format!("wallet --dir issuer claims fund changed.csv {options}");
        assert_error(root, &command, expected);
    }

    for action in ["export", "report"] {
        let command = format!("wallet --dir issuer claims {action} --output");
        assert_error(
            root,
            &format!("{command} balances.csv"),
            "not an earlier output",
        );
        for _ in 0..2 {
            devnet.run(&format!("{command} repeated-{action}.csv"));
        }
    }

    let mut report = Value::Null;
    devnet.wait_for_condition("no redemption is in transit", || {
        report = devnet.run("wallet --dir issuer claims report");
        report["in_transit"]["count"] == 0
    });
    for (status, count, amount) in [
        ("funded", 4, "355.49"),
        ("open", 0, "0.00"),
        ("redeemed", 3, "350.49"),
        ("reclaimed", 1, "5.00"),
    ] {
        assert_eq!(report[status], json!({ "count": count, "amount": amount }));
    }
    let [issuer, ana, bo, thief] =
        ["issuer", "ana", "bo", "thief"].map(|name| parse_amount(&devnet.fetch_balance(name)));
    assert_eq!(
        ana + bo + thief,
        parse_amount(&report["redeemed"]["amount"])
    );
    // One payout has funded the codes.
    let fees = 1 + parse_amount(&report["redemption_fees"]);
    assert_eq!(issuer + ana + bo + thief + fees, 100_000);
}
