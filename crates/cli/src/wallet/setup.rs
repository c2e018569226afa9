//! `create`, `restore` and `import-viewing-key`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use shardnote_command::{files::read_network, output::Report};
use shardnote_protocol::{address::TextForm, chain::ShardId};
use shardnote_wallet::{ViewOnlyKey, Wallet, WalletError, WalletSetup};

use super::{WalletLocation, account::sync_wallet, results::BalanceResult, secrets};

#[derive(Args)]
pub(super) struct SetupArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// The home shard, on which the wallet spends; a restore needs the same one
    #[arg(long)]
    shard: u8,
    /// Find payments by private queries to 4 gateways instead of scanning, as a phone does; only
    /// payments to the wallet's requests are found
    #[arg(long = "light")]
    is_light: bool,
}

#[derive(Args)]
pub(super) struct NetworkArguments {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// Accept a benchmark network, whose load generator can create money
    #[arg(long)]
    allow_benchmark_network: bool,
}

impl SetupArguments {
    fn into_setup(self, location: &WalletLocation) -> Result<WalletSetup> {
        if self.is_light {
            shardnote_command::output::print_progress(
                "warning: this version makes only scan wallets",
            );
        }
        Ok(WalletSetup {
            is_light: self.is_light,
            ..self.network.into_setup(location, ShardId(self.shard))?
        })
    }

    pub async fn create_wallet(self, location: &WalletLocation) -> Result<Report> {
        let setup = self.into_setup(location)?;
        let passphrase = secrets::read_new_passphrase()?;
        let (wallet, mnemonic) =
            Wallet::create(&setup, &passphrase, location.connection.build_options()?).await?;
        let (address, phrase) = (format_address(&wallet).await?, mnemonic.to_phrase());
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
        let wallet = Wallet::restore(
            &setup,
            &mnemonic,
            &passphrase,
            location.connection.build_options()?,
        )
        .await?;
        report_restore(&wallet).await
    }
}

impl NetworkArguments {
    pub async fn import_viewing_key(self, location: &WalletLocation) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        let parse_key = |text: &str| ViewOnlyKey::from_text(text, network.genesis.id());
        let key = parse_key(&secrets::read_secret("viewing key", |text| {
            parse_key(text).is_ok()
        })?)?;
        let setup = self.into_setup(location, key.shard)?;
        let passphrase = secrets::read_new_passphrase()?;
        let options = location.connection.build_options()?;
        report_restore(&Wallet::restore_view_only(&setup, key, &passphrase, options).await?).await
    }

    /// Fails if the directory is taken.
    fn into_setup(
        self,
        location: &WalletLocation,
        shard: ShardId,
    ) -> Result<WalletSetup, WalletError> {
        let directory = location.directory.clone();
        if Wallet::exists(&directory) {
            return Err(WalletError::AlreadyExists { directory });
        }
        Ok(WalletSetup {
            allow_benchmark_network: self.allow_benchmark_network,
            ..WalletSetup::new(directory, self.network_file, shard)
        })
    }
}

async fn report_restore(wallet: &Wallet) -> Result<Report> {
    let sync = (sync_wallet(wallet).await)
        .context("the wallet is restored, but its scan is incomplete; `sync` resumes it")?;
    let balance = BalanceResult::read(wallet, sync).await?;
    let (mut json, balance_text) = (json!(balance), balance.format_text());
    let address = format_address(wallet).await?;
    let text = format!("Address: {address}\n\n{balance_text}");
    json["address"] = address.into();
    Ok(Report::new(json, text))
}

async fn format_address(wallet: &Wallet) -> Result<String> {
    let request = wallet.read_default_request().await?;
    Ok(request.to_payee_text(wallet.genesis().id()))
}
