//! `shardnote audit --follow` as a process.

use std::{
    io::{Read, Write},
    net::TcpStream,
    process::Stdio,
};

use serde_json::Value;
use shardnote_devnet::reserve_free_ports;

use crate::support::{BackgroundCommand, TestDevnet, assert_error, build_command};

const AUDIT: &str = "audit --network net/network.toml --state-dir audit";

/// Follows the ledger of `test` until `transaction_count` transactions are verified, and kills the audit.
/// A second audit must then resume from its state.
pub fn assert_follower_resumes(test: &TestDevnet, transaction_count: u64) {
    let reservation = reserve_free_ports(1).unwrap().remove(0);
    let address = format!("127.0.0.1:{}", reservation.port);
    let follower = BackgroundCommand::start(test, &format!("{AUDIT} --follow --listen {address}"));
    let status = format!("status --network net/network.toml --audit http://{address}");
    test.wait_for_condition("the audit is current", || {
        let mut command = build_command(test.root.path(), &status);
        let output = command.stderr(Stdio::null()).output().unwrap();
        let audit = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["audits"][0];
        audit["transaction_count"] == transaction_count && audit["problems"] == Value::Array(vec![])
    });
    let (mut stream, mut metrics) = (TcpStream::connect(&address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut metrics).unwrap();
    for sample in [
        &format!("\nshardnote_audit_transactions_total {transaction_count}\n"),
        "\nshardnote_audit_violations 0\n",
        "\nshardnote_audit_lag_seconds{chain=\"shard-1\"} ",
    ] {
        assert!(metrics.contains(sample), "{metrics}");
    }
    assert_error(test.root.path(), AUDIT, "another audit uses");

    drop(follower);
    let audit = test.run(AUDIT);
    assert_eq!(audit["transaction_count"], transaction_count);
    assert_eq!(audit["new_transaction_count"], 0);
}
