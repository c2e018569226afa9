//! A gateway whose writes fail for a while.

use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use nix::libc::SIGXFSZ;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use shardnote_api::{ApiError, ClientOptions};
use tokio::signal::unix::{SignalKind, signal};

use crate::harness::*;

const CHILD_VARIABLE: &str = "SHARDNOTE_TEST_FULL_DISK";

/// A file size limit of 0 fails every write of a process, so the test runs in a child.
#[tokio::test]
async fn resumes_after_a_full_disk() {
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "full_disk::resumes_after_a_full_disk"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(text.contains(" 1 passed"), "{text}");
        return;
    }
    let mut network = MockNetwork::start();
    let mut config = network.build_config();
    let address = (TcpListener::bind(config.listen_address)
        .unwrap()
        .local_addr())
    .unwrap();
    config.listen_address = address;
    let client = network.create_client(&format!("http://{address}"), &ClientOptions::default());
    let foreign_client = MockNetwork::start_with(1, 1, |parameters| parameters.timestamp_ms -= 1)
        .create_client(&format!("http://{address}"), &ClientOptions::default());
    let gateway = std::thread::spawn(|| shardnote_gateway::run(config));
    let read_block = async |height| {
        assert!(!gateway.is_finished(), "the gateway has exited");
        client.get_blocks(SHARD_CHAIN, height, Duration::ZERO).await
    };
    network.run_epochs(1);
    wait_until(async || read_block(1).await.ok()?).await;

    // Without a handler, the signal that accompanies a refused write ends the process.
    let _handler = signal(SignalKind::from_raw(SIGXFSZ)).unwrap();
    let (soft_limit, hard_limit) = getrlimit(Resource::RLIMIT_FSIZE).unwrap();
    setrlimit(Resource::RLIMIT_FSIZE, 0, hard_limit).unwrap();
    network.run_epochs(2);
    let height = network.get_height(SHARD_CHAIN);
    wait_until(async || read_block(height).await.err()).await;
    // The first restart also happens on the full disk.
    tokio::time::sleep(Duration::from_secs(3)).await;
    wait_until(async || {
        let health = client.get_health().await.ok()?;
        (health.has_problem("disk_full") || health.has_problem("restarting")).then_some(())
    })
    .await;
    let foreign_result = wait_until(async || match foreign_client.get_health().await {
        Err(ApiError::Unreachable { .. }) => None,
        result => Some(result),
    });
    let foreign_result = foreign_result.await;
    assert!(
        matches!(&foreign_result, Err(error) if error.to_string().contains("another network")),
        "{foreign_result:?}"
    );

    setrlimit(Resource::RLIMIT_FSIZE, soft_limit, hard_limit).unwrap();
    let segment = wait_until(async || read_block(height).await.ok()?).await;
    network.verify_segment(segment, SHARD_CHAIN, height);
    assert!(
        !network
            .directory
            .path()
            .join("data/archive.corrupt")
            .exists()
    );
}
