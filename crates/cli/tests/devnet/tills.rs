//! A shop's till through restores and outages, with the real binaries.

use std::process::Command;

use shardnote_devnet::WALLET_PASSPHRASE;

use crate::support::{EXECUTABLE, TestDevnet};

#[test]
fn till_sees_no_wage_and_charges_each_order_once() {
    let devnet = TestDevnet::start();
    let status = Command::new("python3")
        .args([
            "-B",
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/till_client.py"),
            EXECUTABLE,
        ])
        .current_dir(devnet.root.path())
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .status();
    assert!(status.expect("python3 is installed").success());
}
