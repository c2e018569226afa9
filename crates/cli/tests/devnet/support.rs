//! Runs the `shardnote` binary and owns the devnets of the tests.

use std::{
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use nix::{sys::signal::kill, unistd::Pid};
use serde_json::Value;
use shardnote_devnet::{Devnet, StopGuard, WALLET_PASSPHRASE};
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_shardnote");

/// A devnet that `shardnote devnet up` started with 2 shards.
pub struct TestDevnet {
    _guard: StopGuard,
    pub directory: PathBuf,
    pub root: TempDir,
    _machine: MutexGuard<'static, ()>,
}

/// A devnet sizes its epoch for the whole machine, so `cargo test` runs one at a time.
/// Nextest gives each test a process, and `.config/nextest.toml` limits those.
pub fn lock_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns `shardnote` with the words of `arguments` and `--json`, to run in `directory`.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    build_text_command(directory, &format!("{arguments} --json"))
}

/// Like [`build_command`], without `--json`.
pub fn build_text_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace());
    command
        .current_dir(directory)
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE);
    command
}

/// Runs a command whose success must equal `expects_success`, and returns its JSON object.
pub fn run_command(directory: &Path, arguments: &str, expects_success: bool) -> Value {
    let output = build_command(directory, arguments).output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert_eq!(
        output.status.success(),
        expects_success,
        "shardnote {arguments}\n{stdout}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    serde_json::from_str(&stdout).unwrap()
}

pub fn assert_error(directory: &Path, arguments: &str, expected: &str) {
    let result = run_command(directory, arguments, false);
    let message = result["error"].as_str().unwrap_or_default();
    assert!(
        message.contains(expected),
        "shardnote {arguments}: {result}"
    );
}

/// Tells whether `pid` names a process that has not exited.
pub fn is_alive(pid: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    kill(pid, None).is_ok() && !status.contains("zombie")
}

/// A command that runs until this value is dropped, and then gets SIGKILL.
pub struct BackgroundCommand(Child);

impl BackgroundCommand {
    pub fn start(test: &TestDevnet, arguments: &str) -> Self {
        let mut command = build_command(test.root.path(), arguments);
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl TestDevnet {
    /// Starts the devnet in `net` within a temporary directory, where all commands run.
    pub fn start() -> Self {
        Self::start_with_gateways(1)
    }

    pub fn start_with_gateways(gateway_count: usize) -> Self {
        Self::start_with_options(&format!("--gateways {gateway_count}"))
    }

    pub fn start_with_options(options: &str) -> Self {
        let machine = lock_machine();
        let root = TempDir::with_prefix("shardnote test ").unwrap();
        run_command(root.path(), &format!("devnet up --dir net {options}"), true);
        Self::adopt(root, machine)
    }

    /// Takes over the devnet in `net` within `root`, and stops it when dropped.
    pub fn adopt(root: TempDir, machine: MutexGuard<'static, ()>) -> Self {
        let directory = root.path().join("net");
        let devnet = Devnet::open(&directory)
            .unwrap()
            .with_executable(EXECUTABLE);
        Self {
            _guard: devnet.create_stop_guard(false).unwrap(),
            directory,
            root,
            _machine: machine,
        }
    }

    pub fn open(&self) -> Devnet {
        Devnet::open(&self.directory)
            .unwrap()
            .with_executable(EXECUTABLE)
    }

    pub fn run(&self, arguments: &str) -> Value {
        run_command(self.root.path(), arguments, true)
    }

    /// Polls `is_met`. The timeout only ends a test that would otherwise hang.
    pub fn wait_for_condition(&self, condition: &str, mut is_met: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120) + self.open().epoch() * 100;
        while !is_met() {
            assert!(Instant::now() < deadline, "timed out until {condition}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Creates the wallet `name` and returns its address.
    pub fn create_wallet(&self, name: &str, shard_index: u8) -> String {
        let created = self.run(&format!(
            "wallet --dir {name} create --network net/network.toml --shard {shard_index}"
        ));
        created["address"].as_str().unwrap().into()
    }

    pub fn fetch_balance(&self, name: &str) -> Value {
        self.run(&format!("wallet --dir {name} balance"))["private"].take()
    }

    /// Returns the rows of `devnet status`.
    pub fn list_processes(&self) -> Vec<Value> {
        let status = self.run("devnet status --dir net");
        status["nodes"].as_array().unwrap().clone()
    }
}
