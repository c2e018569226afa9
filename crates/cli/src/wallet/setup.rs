//! `create` and `restore`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use shardnote_protocol::{address::TextForm, chain::ShardId};
use shardnote_wallet::{Wallet, WalletError, WalletSetup};

use super::{WalletLocation, account::fetch_balance, secrets};
use crate::output::Report;

#[derive(Args)]
pub(super) struct SetupArguments {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The home shard, on which the wallet spends; a restore needs the same one
    #[arg(long)]
    shard: u8,
    /// Accept a benchmark network, whose load generator can create money
    #[arg(long)]
    allow_benchmark_network: bool,
}

impl SetupArguments {
    pub async fn create_wallet(self, location: &WalletLocation) -> Result<Report> {
        let setup = self.into_setup(location)?;
        let passphrase = secrets::read_new_passphrase()?;
        let (wallet, mnemonic) =
            Wallet::create(&setup, &passphrase, location.build_options()?).await?;
        let (address, phrase) = (format_address(&wallet), mnemonic.to_phrase());
        let text = format!(
            "Address: {address}\n\nMnemonic: {}\n\nWrite down the mnemonic and the shard, {}. They restore the wallet, and they are not shown again.\nAnyone who has the mnemonic can spend the money.",
            *phrase, setup.shard
        );
        let json = json!({ "address": address, "mnemonic": *phrase, "shard": setup.shard });
        Ok(Report::new(json, text))
    }

    pub async fn restore_wallet(self, location: &WalletLocation) -> Result<Report> {
        let setup = self.into_setup(location)?;
        let mnemonic = secrets::read_mnemonic()?;
        let passphrase = secrets::read_new_passphrase()?;
        let wallet =
            Wallet::restore(&setup, &mnemonic, &passphrase, location.build_options()?).await?;
        let (mut json, balance_text) = (fetch_balance(&wallet).await)
            .context("the wallet is restored, but its scan is incomplete; `sync` resumes it")?;
        let address = format_address(&wallet);
        let text = format!("Address: {address}\n\n{balance_text}");
        json["address"] = address.into();
        Ok(Report::new(json, text))
    }

    /// Fails before any prompt if the directory is taken.
    fn into_setup(self, location: &WalletLocation) -> Result<WalletSetup, WalletError> {
        let directory = location.directory.clone();
        if Wallet::exists(&directory) {
            return Err(WalletError::AlreadyExists { directory });
        }
        Ok(WalletSetup {
            allow_benchmark_network: self.allow_benchmark_network,
            ..WalletSetup::new(directory, self.network_file, ShardId(self.shard))
        })
    }
}

fn format_address(wallet: &Wallet) -> String {
    wallet.get_address().to_text(wallet.get_genesis().get_id())
}
