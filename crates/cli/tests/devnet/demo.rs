//! `shardnote demo`.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use shardnote_devnet::Devnet;

use crate::support::{build_command, is_alive, lock_machine};

const CLEANUP_TIMEOUT: Duration = Duration::from_secs(120);

fn is_empty(directory: &Path) -> bool {
    directory.read_dir().unwrap().next().is_none()
}

#[test]
fn pays_refunds_audits_and_cleans_up() {
    let _machine = lock_machine();
    let root = tempfile::tempdir().unwrap();
    let output = build_command(root.path(), "demo")
        .env("TMPDIR", root.path())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    let payments = result["payments"].as_array().unwrap().iter();
    let statuses: Vec<_> = payments.map(|payment| &payment["status"]).collect();
    assert_eq!(statuses, ["settled", "settled", "settled", "refunded"]);
    assert_eq!(result["transaction_count"], 6);
    assert!(is_empty(root.path()));
}

#[test]
fn cleans_up_when_it_is_interrupted_or_killed() {
    let _machine = lock_machine();
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let root = tempfile::tempdir().unwrap();
        let mut command = build_command(root.path(), "demo");
        command
            .env("TMPDIR", root.path())
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        let mut demo = command.spawn().unwrap();
        let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("are running")));
        let directory = root
            .path()
            .read_dir()
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        let devnet = Devnet::open(&directory).unwrap();
        let pids: Vec<_> = (devnet.list_processes())
            .map(|process| devnet.get_pid(process).unwrap().unwrap())
            .collect();

        kill(Pid::from_raw(demo.id() as i32), signal).unwrap();
        assert!(!demo.wait().unwrap().success());
        let start_time = Instant::now();
        while signal == Signal::SIGKILL
            && !is_empty(root.path())
            && start_time.elapsed() < CLEANUP_TIMEOUT
        {
            thread::sleep(Duration::from_millis(50));
        }
        assert!(is_empty(root.path()), "signal={signal}");
        assert!(!pids.into_iter().any(is_alive), "signal={signal}");
    }
}
