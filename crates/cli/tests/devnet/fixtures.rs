//! Opens the files that `tests/fixtures/generate` stored for each format version.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::Value;
use shardnote_proof::Verifier;
use shardnote_protocol::{
    address::{Address, TextForm},
    block::{Block, Body},
    chain::{ChainId, ShardId},
    genesis::Genesis,
    request::{PaymentUri, RequestKind},
};
use shardnote_store::{
    FjallStore,
    archive::{ArchiveReader, SEGMENT_LIMIT},
};
use tempfile::TempDir;

use crate::support::{TestDevnet, lock_machine};

pub fn get_fixture_path(version: &str, name: &str) -> PathBuf {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    directory.join(version).join(name)
}

fn read_text_fixture(version: &str, name: &str) -> String {
    let text = fs::read_to_string(get_fixture_path(version, name)).unwrap();
    text.trim().to_owned()
}

fn extract_devnet(version: &str) -> TestDevnet {
    let machine = lock_machine();
    let root = TempDir::with_prefix("shardnote fixtures ").unwrap();
    let status = Command::new("tar")
        .args(["--extract", "--xz", "--no-same-owner", "--file"])
        .arg(get_fixture_path(version, "devnet.tar.xz"))
        .current_dir(root.path())
        .status();
    assert!(status.unwrap().success(), "tar and xz must be installed");
    TestDevnet::adopt(root, machine)
}

/// Returns the blocks of `chain` from height 1, after verifying their digests and certificates.
fn read_blocks(store: &FjallStore, genesis: &Genesis, chain: ChainId) -> Vec<Block> {
    let archive = ArchiveReader::new(store, chain);
    let mut blocks = Vec::new();
    loop {
        let height = blocks.len() as u64 + 1;
        let Some(segment) = archive.read_segment(height, SEGMENT_LIMIT).unwrap() else {
            assert!(!blocks.is_empty(), "chain={chain} has no block");
            return blocks;
        };
        let segment = segment.verify(genesis, chain, height).unwrap();
        blocks.extend(segment.into_inner().blocks);
    }
}

/// Checks a node's store of each chain and the gateway's archive, which hold the wire encoding.
fn check_stores(devnet: &TestDevnet) {
    let stored = devnet.open();
    let genesis = &stored.get_network().genesis;
    let archive = FjallStore::open(&devnet.directory.join("data/gateway-0/archive")).unwrap();
    let (mut transactions, mut report_count, mut decision_count) = (Vec::new(), 0, 0);
    for chain in genesis.list_chains() {
        let node = stored.list_nodes(chain).next().unwrap();
        let store_directory = node.get_data_directory(&devnet.directory).join("store");
        let node_blocks = read_blocks(&FjallStore::open(&store_directory).unwrap(), genesis, chain);
        let blocks = read_blocks(&archive, genesis, chain);
        let common_count = blocks.len().min(node_blocks.len());
        assert_eq!(blocks[..common_count], node_blocks[..common_count]);
        for block in blocks {
            match block.body {
                Body::Shard(body) => transactions.extend(body.transactions),
                Body::Zone(reports) => {
                    report_count += (reports.iter())
                        .filter(|report| !report.outputs.is_empty())
                        .count();
                }
                Body::Root(body) => decision_count += body.decisions.len(),
                Body::Pruned(_) => unreachable!("`Segment::verify` refuses a pruned block"),
            }
        }
    }
    assert_eq!(
        (transactions.len(), report_count, decision_count),
        (3, 3, 3)
    );
    let transactions: Vec<_> = transactions.iter().map(AsRef::as_ref).collect();
    let verifier = Verifier::new(genesis).unwrap();
    for result in verifier.verify_transactions(&transactions) {
        result.unwrap();
    }
}

/// Checks the address and the request, and returns the address that the request names.
fn check_text_forms(version: &str, genesis: &Genesis) -> String {
    let network_id = genesis.get_id();
    let text = read_text_fixture(version, "address.txt");
    assert_eq!(
        Address::from_text(&text, network_id).unwrap().shard,
        ShardId(1)
    );
    let text = read_text_fixture(version, "request.txt");
    let request = PaymentUri::parse_payee(&text, network_id).unwrap();
    assert_eq!(
        (request.kind, request.amount),
        (RequestKind::Invoice, Some(1250))
    );
    assert_eq!(request.memo.unwrap().to_string(), "coffee");
    request.address.to_text(network_id)
}

fn check_fixtures(version: &str) {
    let devnet = extract_devnet(version);
    check_stores(&devnet);
    let request_address = check_text_forms(version, &devnet.open().get_network().genesis);

    // Every node starts at once, so one that cannot read its vote journal finds no quorum to
    // rejoin, and the devnet does not become ready.
    devnet.run("devnet up --dir net");
    // The stored wallets know the gateway's earlier port, which `up` may have replaced.
    let gateway_url = devnet.open().get_network().gateways[0].clone();
    let run =
        |arguments: &str| -> Value { devnet.run(&format!("{arguments} --gateway {gateway_url}")) };

    assert_eq!(run("wallet --dir payer balance")["private"], "87.49");
    assert_eq!(run("wallet --dir payee balance")["private"], "12.50");
    let address = read_text_fixture(version, "address.txt");
    assert_eq!(run("wallet --dir payee address")["address"], address);
    let request = run("wallet --dir payee requests --id order-1")["requests"][0].take();
    assert_eq!(request["status"], "paid");
    assert_eq!(request["uri"], read_text_fixture(version, "request.txt"));
    let disclosure = read_text_fixture(version, "disclosure.txt");
    assert_eq!(
        run("wallet --dir payer disclose --id payment-1")["disclosure"],
        disclosure
    );
    let payment = run(&format!(
        "verify-disclosure --network net/network.toml {disclosure}"
    ));
    assert_eq!(
        [&payment["amount"], &payment["memo"], &payment["to"]],
        ["12.50", "coffee", &request_address]
    );
    assert_eq!(
        run("audit --network net/network.toml")["transaction_count"],
        3
    );

    for process in devnet.open().list_processes() {
        for name in ["store.corrupt", "archive.corrupt"] {
            let path = process.get_data_directory(&devnet.directory).join(name);
            assert!(!path.exists(), "path={path:?} was quarantined");
        }
    }
}

#[test]
fn a_network_and_wallets_of_version_1_resume() {
    check_fixtures("v1");
}
