//! Further devices of one member: an old copy of the wallet's directory, and a restored wallet.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Result, ensure};
use shardnote_devnet::Devnet;
use tokio::process::Command;

use super::command::{WalletCommand, retry_until_success};

pub(super) struct Devices<'a> {
    devnet: &'a Devnet,
    /// The wallet names of the original, the copy and the restored wallet.
    pub names: [String; 3],
}

fn remove_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    Ok(())
}

impl<'a> Devices<'a> {
    pub fn new(devnet: &'a Devnet, wallet_name: &str) -> Self {
        let names = ["", "-copy", "-restored"].map(|suffix| format!("{wallet_name}{suffix}"));
        Self { devnet, names }
    }

    /// Replaces the copy. No command may be running on the original.
    pub async fn copy_wallet(&self) -> Result<()> {
        let [source, destination] =
            [0, 1].map(|index| self.devnet.get_wallet_directory(&self.names[index]));
        remove_directory(&destination)?;
        // Closing the database's file in this process would release SQLite's locks on it.
        let status = Command::new("cp")
            .arg("-Rp")
            .args([&source, &destination])
            .status()
            .await?;
        ensure!(
            status.success(),
            "`cp` of source={source:?} ended with {status}"
        );
        Ok(())
    }

    /// Replaces the restored wallet. Returns the last error if that fails long after `end_ms`.
    pub async fn restore_wallet(&self, phrase: &str, end_ms: u64) -> Result<Option<String>> {
        let (devnet, name) = (self.devnet, &self.names[2]);
        let directory = devnet.get_wallet_directory(name);
        let phrase_path = directory.with_extension("mnemonic");
        fs::write(&phrase_path, phrase)?;
        let network_file = devnet.network_file().display().to_string();
        let arguments = [
            "restore",
            "--network",
            &network_file,
            "--allow-benchmark-network",
        ];
        let restore = async || {
            remove_directory(&directory)?;
            let mut command = WalletCommand::new(devnet, name, &arguments, &[]);
            command.set_input(File::open(&phrase_path)?);
            command.run_once().await
        };
        retry_until_success(devnet.epoch(), end_ms, restore).await
    }

    /// Returns a violation if the devices still show different balances long after `end_ms`.
    pub async fn compare_balances(&self, end_ms: u64) -> Result<Option<String>> {
        let find_difference = async || {
            let mut balances = Vec::new();
            for name in &self.names {
                let mut command = WalletCommand::new(self.devnet, name, &["balance"], &[]);
                let output = command.fetch_output().await?;
                match output["private"].as_str() {
                    Some(balance) => balances.push(balance.to_owned()),
                    None => return Ok(Some(format!("{name} shows no balance: {output}"))),
                }
            }
            let is_equal = balances.iter().all(|balance| *balance == balances[0]);
            Ok((!is_equal).then(|| format!("devices={:?} show balances={balances:?}", self.names)))
        };
        retry_until_success(self.devnet.epoch(), end_ms, find_difference).await
    }
}
