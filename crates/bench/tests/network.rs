//! The directory that `shardnote-bench network generate` writes.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use shardnote_devnet::Manifest;
use shardnote_node::NodeConfig;

fn get_bench_path() -> PathBuf {
    std::env::var("CARGO_BIN_EXE_shardnote-bench")
        .unwrap()
        .into()
}

fn generate_network(directory: &Path) {
    let output = Command::new(get_bench_path())
        .args(["network", "generate", "--shards", "1", "--tls", "--dir"])
        .arg(directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// A node asks the gateways for a newer configuration, and for blocks before it initializes.
#[test]
fn nodes_trust_the_authority_of_their_gateways() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("network");
    generate_network(&directory);
    let expected = directory.join("ca-certificate.pem").canonicalize().ok();
    assert!(expected.is_some());
    let manifest = Manifest::read(&directory).unwrap();
    let nodes = (manifest.processes.iter()).filter(|process| !process.is_gateway());
    let authorities: Vec<_> = nodes
        .map(|node| {
            let config = NodeConfig::load(&node.get_config_path(&directory)).unwrap();
            config.ca_certificate_file?.canonicalize().ok()
        })
        .collect();
    assert_eq!(authorities, vec![expected; 30]);
}

#[test]
fn base_port_without_hosts_is_refused() {
    let root = tempfile::tempdir().unwrap();
    for extra_arguments in [&[][..], &["--gateways", "2"]] {
        let output = Command::new(get_bench_path())
            .args(["network", "generate", "--base-port", "9000", "--dir"])
            .arg(root.path().join("network"))
            .args(extra_arguments)
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains("--base-port"),
            "{output:?}"
        );
    }
}

/// Rule GEN-2. The flag would break the scripts that monitor a benchmark, and these commands move no money.
///
/// Trigger: `status`, `audit` or another operator's command reads a benchmark network.
/// Effect: It needs no flag, against rule GEN-2, and only `audit` warns.
/// Severity: Minor.
#[test]
#[should_panic(expected = "status has accepted a benchmark network")]
fn status_refuses_a_benchmark_network() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("network");
    generate_network(&directory);
    let output = Command::new(get_bench_path().with_file_name("shardnote"))
        .args(["status", "--json", "--network"])
        .arg(directory.join("network.toml"))
        .output()
        .unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(
        report.get("summary").is_none(),
        "status has accepted a benchmark network"
    );
    assert!(report["error"].as_str().unwrap().contains("GEN-2"));
}
