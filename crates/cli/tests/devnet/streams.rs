//! What a command writes to its standard streams when no person reads them.

use std::{
    fs,
    io::{BufRead, BufReader, Read},
    process::Stdio,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use shardnote_faults::{Field, Shim};

use crate::support::{TestDevnet, build_command};

fn start_devnet() -> TestDevnet {
    TestDevnet::start_with_options("--shards 1 --gateways 1")
}

#[test]
fn create_prints_one_object_whichever_sync_fails() {
    let (devnet, shim) = (start_devnet(), Shim::compile().unwrap());
    let root = devnet.root.path().canonicalize().unwrap();
    let mut late_failure_count = 0;
    for sync_number in 1.. {
        let name = format!("wallet-{sync_number}");
        let environment = shim.create_environment(&name, &root.join(&name)).unwrap();
        shim.set_field(&name, Field::OtherSyncCountdown, sync_number)
            .unwrap();
        let arguments = format!("wallet --dir {name} create --network net/network.toml --shard 0");
        let output = build_command(&root, &arguments)
            .envs(environment)
            .output()
            .unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        late_failure_count +=
            usize::from(!output.status.success() && result["mnemonic"].is_string());
        if shim.read_field(&name, Field::FailedSyncCount).unwrap() == 0 {
            break;
        }
    }
    assert!(late_failure_count > 0);
}

#[test]
fn watch_keeps_payments_out_of_a_log() {
    let devnet = start_devnet();
    let address = devnet.create_wallet("shop", 0);
    // Nothing tells when `watch` has seen a payment, so each attempt makes more of them.
    for payment_count in 2..10 {
        let mut watch = build_command(devnet.root.path(), "wallet --dir shop watch")
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let (mut stderr, mut log) = (BufReader::new(watch.stderr.take().unwrap()), String::new());
        stderr.read_line(&mut log).unwrap();
        for _ in 0..payment_count {
            devnet.run(&format!(
                "devnet fund --dir net --to {address} --amount 12.53"
            ));
        }
        kill(Pid::from_raw(watch.id() as i32), Signal::SIGINT).unwrap();
        stderr.read_to_string(&mut log).unwrap();
        let output = watch.wait_with_output().unwrap();
        assert!(!log.contains("12.53"), "{log}");
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        if result["payment_count"].as_u64().unwrap() > 0 {
            return;
        }
    }
    panic!("watch saw no payment");
}

#[test]
fn only_a_connection_needs_system_certificates() {
    let devnet = start_devnet();
    let root = devnet.root.path();
    let address = devnet.create_wallet("member", 0);
    fs::write(root.join("empty.pem"), "").unwrap();
    fs::create_dir(root.join("empty")).unwrap();
    let url = devnet.open().network().gateways[0].replace("http:", "https:");
    let run_wallet = |arguments: &str| -> Value {
        let output = build_command(
            root,
            &format!("wallet --dir member --gateway {url} {arguments}"),
        )
        .envs([("SSL_CERT_FILE", "empty.pem"), ("SSL_CERT_DIR", "empty")])
        .output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap()
    };
    assert_eq!(run_wallet("address")["address"], address);
    for (arguments, expected) in [
        ("sync", "--ca-certificate"),
        ("sync --ca-certificate empty.pem", "empty.pem"),
    ] {
        let result = run_wallet(arguments);
        assert!(result["error"].to_string().contains(expected), "{result}");
    }
}
