//! Runs `shardnote wallet` commands at the `trace` level, and searches their stderr.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use tokio::process::Command;

use super::search::{Findings, Label, Patterns};

/// The lines that show private values on purpose: the summary that `wallet payroll` asks the user to
/// confirm, and the warning of `wallet request` about a paid invoice.
const SUMMARY_PREFIXES: [&str; 5] = [
    "Payroll ",
    "File: ",
    "Memos: ",
    "To pay: ",
    "Note: this invoice has already received ",
];

pub(crate) struct WalletCommands {
    executable: PathBuf,
    gateway_urls: Vec<String>,
    logs: Vec<String>,
}

impl WalletCommands {
    pub fn new(devnet: &Devnet, gateway_urls: Vec<String>) -> Self {
        Self {
            executable: devnet.executable().to_owned(),
            gateway_urls,
            logs: Vec::new(),
        }
    }

    /// Runs one command of the wallet in `wallet_directory`, records its stderr and returns its stdout.
    pub async fn run_command(
        &mut self,
        wallet_directory: &Path,
        arguments: &[&str],
    ) -> Result<String> {
        let output = Command::new(&self.executable)
            .args(["wallet", "--dir"])
            .arg(wallet_directory)
            .args(arguments)
            .args(self.gateway_urls.iter().flat_map(|url| ["--gateway", url]))
            .env("SHARDNOTE_LOG", "trace")
            .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
            .kill_on_drop(true)
            .output()
            .await?;
        let (command, stderr) = (arguments[0], String::from_utf8(output.stderr)?);
        ensure!(
            output.status.success(),
            "wallet command={command} failed with error={:?}",
            stderr.lines().rfind(|line| line.starts_with("error"))
        );
        ensure!(
            stderr.contains("TRACE"),
            "wallet command={command} logged no trace event"
        );
        let is_summary = |line: &str| {
            SUMMARY_PREFIXES
                .iter()
                .any(|prefix| line.starts_with(prefix))
        };
        self.logs.push(
            stderr
                .split_inclusive('\n')
                .filter(|line| !is_summary(line))
                .collect(),
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Searches the recorded logs for `patterns`, and for the gateways' addresses as a control.
    pub fn search_logs(&self, mut patterns: Patterns) -> Findings {
        for url in &self.gateway_urls {
            let address = url.trim_start_matches("http://");
            patterns.add_bytes(Label::Public("gateway_address"), address.as_bytes());
        }
        (patterns.into_searcher()).search_records("wallet_logs", &self.logs)
    }
}
