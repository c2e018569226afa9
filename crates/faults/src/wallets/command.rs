//! Kills a `shardnote wallet` command at one of its steps, and repeats it until it succeeds.

use std::{fs::File, process::Stdio, time::Duration};

use anyhow::Result;
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde_json::Value;
use shardnote_command::get_unix_time_ms;
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_protocol::{amount::Amount, request::PaymentUri};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::sleep,
};

const MAX_KILL_DELAY_MS: u64 = 50;
/// A command that still fails this long after the last fault is a violation.
const RETRY_TIMEOUT_EPOCH_COUNT: u64 = 30;

/// One command of one wallet, which can run any number of times.
pub(super) struct WalletCommand<'a> {
    devnet: &'a Devnet,
    command: Command,
    /// The starts of the progress lines after which the process may be killed.
    steps: &'static [&'static str],
}

impl<'a> WalletCommand<'a> {
    /// Only a command that pays has `steps`.
    pub fn new(
        devnet: &'a Devnet,
        wallet_name: &str,
        arguments: &[&str],
        steps: &'static [&'static str],
    ) -> Self {
        let mut command = Command::new(devnet.executable());
        command
            .args(["--json", "wallet", "--dir"])
            .arg(devnet.get_wallet_directory(wallet_name))
            .args(arguments)
            .args((!steps.is_empty()).then_some("--allow-delay"))
            .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        Self {
            devnet,
            command,
            steps,
        }
    }

    /// Returns `send` with `amount` as its id, which is unique within a run.
    pub fn from_payment(
        devnet: &'a Devnet,
        wallet_name: &str,
        payee: &PaymentUri,
        amount: u64,
    ) -> Self {
        let payee = payee.to_payee_text(devnet.network().genesis.id());
        let amount = Amount(amount).to_string();
        let arguments = ["send", "--to", &payee, "--amount", &amount, "--id", &amount];
        let steps = &["Proving", "Submitted", "Saved"];
        Self::new(devnet, wallet_name, &arguments, steps)
    }

    /// Makes the next run read `file` as its standard input.
    pub fn set_input(&mut self, file: File) {
        self.command.stdin(file);
    }

    /// Returns the command's JSON output.
    pub async fn fetch_output(&mut self) -> Result<Value> {
        Ok(serde_json::from_slice(&self.command.output().await?.stdout).unwrap_or_default())
    }

    /// Starts the command and kills it shortly after a random step.
    /// Returns a description, or `None` if the process ended before it could be killed.
    pub async fn run_until_killed(&mut self, rng: &mut impl Rng) -> Result<Option<String>> {
        let step = *self.steps.choose(rng).expect("there are steps");
        let delay_ms = rng.random_range(0..=MAX_KILL_DELAY_MS);
        let mut child = self.command.spawn()?;
        let mut lines = BufReader::new(child.stderr.take().expect("stderr is piped")).lines();
        while (lines.next_line().await?).is_some_and(|line| !line.starts_with(step)) {}
        sleep(Duration::from_millis(delay_ms)).await;
        let was_running = child.try_wait()?.is_none();
        child.kill().await?;
        Ok(was_running.then(|| format!("killed delay_ms={delay_ms} after step={step}")))
    }

    /// Returns the command's error, if it has one.
    pub async fn run_once(&mut self) -> Result<Option<String>> {
        let output = self.command.output().await?;
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        Ok((!output.status.success()).then(|| format!("{}: {}", output.status, result["error"])))
    }

    /// Repeats the command after a refund or a refusal. Returns the last error if it still fails
    /// long after `end_ms`, when the last fault ends.
    pub async fn run_until_success(&mut self, end_ms: u64) -> Result<Option<String>> {
        retry_until_success(self.devnet.epoch(), end_ms, async || self.run_once().await).await
    }
}

/// Repeats `attempt` while it returns an error text, like [`WalletCommand::run_until_success`].
pub(super) async fn retry_until_success(
    epoch: Duration,
    end_ms: u64,
    mut attempt: impl AsyncFnMut() -> Result<Option<String>>,
) -> Result<Option<String>> {
    let deadline_ms =
        end_ms.max(get_unix_time_ms()) + RETRY_TIMEOUT_EPOCH_COUNT * epoch.as_millis() as u64;
    loop {
        let is_last_attempt = get_unix_time_ms() > deadline_ms;
        let error = attempt().await?;
        if error.is_none() || is_last_attempt {
            return Ok(error);
        }
        sleep(epoch).await;
    }
}
