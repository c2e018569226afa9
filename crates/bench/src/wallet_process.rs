//! Runs one command of a real wallet.

use std::{
    fs,
    io::Write,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use shardnote_devnet::WALLET_PASSPHRASE;
use shardnote_load::network::find_shardnote_executable;

/// Runs `shardnote wallet --dir` with `arguments` in `directory`, and returns its JSON object.
pub(crate) fn run_wallet(directory: &Path, arguments: &str, input: &str) -> Result<Value> {
    let log_path = directory.join("wallet.log");
    let mut child = Command::new(find_shardnote_executable()?)
        .args(["--json", "wallet", "--dir"])
        .args(arguments.split(' '))
        .current_dir(directory)
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(fs::File::create(&log_path)?)
        .spawn()?;
    (child.stdin.take().context("stdin is piped")?).write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    ensure!(
        output.status.success(),
        "wallet --dir {arguments} failed: {text}{}",
        fs::read_to_string(log_path)?
    );
    Ok(serde_json::from_str(&text)?)
}
