//! `create`, `restore`, `import-viewing-key`, `import-till-key` and `backup`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    files::read_network,
    output::{Report, print_progress},
};
use shardnote_protocol::{address::TextForm, chain::ShardId, keys::Mnemonic, till::TillKey};
use shardnote_wallet::{
    DirectoryStorage, ReadMethod, ViewOnlyKey, Wallet, WalletError, WalletSetup,
};

use super::{WalletLocation, account::sync_wallet, messages, results::BalanceResult, secrets};

#[derive(Args)]
pub(super) struct CreateArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// The home shard, on which the wallet spends [default: drawn by the shards' weights]
    #[arg(long)]
    shard: Option<u8>,
    /// Find payments by private queries to 4 operators instead of scanning, as a phone does; only
    /// payments to the wallet's requests are found
    #[arg(long = "light")]
    is_light: bool,
}

#[derive(Args)]
pub(super) struct RestoreArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// The home shard; only a mnemonic of release 0.1.0 or of a genesis account needs it
    #[arg(long)]
    shard: Option<u8>,
    /// Fail unless the mnemonic is a light wallet's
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
    /// Make this copy of a light wallet download all outputs instead of querying 4 operators
    #[arg(long = "scan")]
    reads_by_scanning: bool,
}

#[derive(Args)]
pub(super) struct BackupArguments {
    /// The directory of the copy, which opens with the same passphrase
    #[arg(long = "to", value_name = "DIRECTORY")]
    backup_directory: PathBuf,
}

impl BackupArguments {
    pub fn write_backup(self, location: &WalletLocation) -> Result<Report> {
        DirectoryStorage::open(&location.directory)?.write_backup(&self.backup_directory)?;
        let directory = self.backup_directory.to_string_lossy();
        Ok(Report::new(
            json!({ "directory": directory }),
            format!("Copied the wallet to {directory}."),
        ))
    }
}

impl CreateArguments {
    pub async fn create_wallet(self, location: &WalletLocation) -> Result<Report> {
        check_directory(location)?;
        let shard = ShardId(self.shard.unwrap_or_default());
        let is_light = self.is_light;
        let setup = WalletSetup {
            is_light,
            has_random_shard: self.shard.is_none(),
            ..self.network.into_setup(location, shard)
        };
        let passphrase = secrets::read_new_passphrase()?;
        let show_mnemonic = move |mnemonic: &Mnemonic, address: &str| {
            let phrase = mnemonic.to_phrase();
            let shard = mnemonic.decode_profile().map(|profile| profile.shard);
            let text = format!(
                "Address: {address}\n\nMnemonic: {}\n\nWrite down the mnemonic. It restores the wallet, and it is not shown again.\nAnyone who has the mnemonic can spend the money.",
                *phrase
            );
            Report::new(
                json!({ "address": address, "mnemonic": *phrase, "shard": shard }),
                text,
            )
            .print()
        };
        Wallet::create_and_show(
            &setup,
            &passphrase,
            location.connection.build_options()?,
            show_mnemonic,
        )
        .await?;
        if is_light {
            print_progress(messages::STANDING_REQUEST_WARNING);
        }
        Ok(Report::already_printed())
    }
}

impl RestoreArguments {
    pub async fn restore_wallet(self, location: &WalletLocation) -> Result<Report> {
        check_directory(location)?;
        let mnemonic = secrets::read_mnemonic()?;
        let shard = self
            .shard
            .map(ShardId)
            .or(mnemonic.decode_profile().map(|profile| profile.shard));
        let setup = WalletSetup {
            is_light: self.is_light,
            ..self
                .network
                .into_setup(location, shard.ok_or(WalletError::MissingShard)?)
        };
        let passphrase = secrets::read_new_passphrase()?;
        let wallet = Wallet::restore(
            &setup,
            &mnemonic,
            &passphrase,
            location.connection.build_options()?,
        )
        .await?;
        report_restore(wallet, location).await
    }
}

impl NetworkArguments {
    pub async fn import_viewing_key(self, location: &WalletLocation) -> Result<Report> {
        check_directory(location)?;
        let key: ViewOnlyKey = self.read_key()?;
        let setup = self.into_setup(location, key.shard);
        let passphrase = secrets::read_new_passphrase()?;
        let options = location.connection.build_options()?;
        report_restore(
            Wallet::restore_view_only(&setup, key, &passphrase, options).await?,
            location,
        )
        .await
    }

    pub async fn import_till_key(self, location: &WalletLocation) -> Result<Report> {
        check_directory(location)?;
        let key: TillKey = self.read_key()?;
        let setup = self.into_setup(location, key.shard);
        let passphrase = secrets::read_new_passphrase()?;
        let till = Wallet::restore_till(
            &setup,
            key,
            &passphrase,
            location.connection.build_options()?,
        )
        .await?;
        let sync = (sync_wallet(&till).await)
            .context("the till is created, but its scan is incomplete; `sync` resumes it")?;
        let mut json = json!(sync);
        json["shard"] = json!(till.shard());
        Ok(Report::new(json, "The till is ready to issue invoices."))
    }

    fn read_key<K: TextForm>(&self) -> Result<K> {
        let network = read_network(&self.network_file)?;
        let parse_key = |text: &str| K::from_text(text, network.genesis.id());
        Ok(parse_key(&secrets::read_secret(K::KIND, |text| {
            parse_key(text).is_ok()
        })?)?)
    }

    fn into_setup(self, location: &WalletLocation, shard: ShardId) -> WalletSetup {
        WalletSetup {
            allow_benchmark_network: self.allow_benchmark_network,
            read_method: if self.reads_by_scanning {
                ReadMethod::Scan
            } else {
                ReadMethod::Query
            },
            ..WalletSetup::new(&location.directory, self.network_file, shard)
        }
    }
}

/// Fails before any prompt if the directory is taken.
fn check_directory(location: &WalletLocation) -> Result<(), WalletError> {
    if Wallet::exists(&location.directory) {
        return Err(WalletError::AlreadyExists {
            directory: location.directory.clone(),
        });
    }
    Ok(())
}

async fn report_restore(wallet: Wallet, location: &WalletLocation) -> Result<Report> {
    let sync = (sync_wallet(&wallet).await)
        .context("the wallet is restored, but its scan is incomplete; `sync` resumes it")?;
    let result = BalanceResult::read(&wallet, sync).await?;
    let (shard, is_unused) = (
        wallet.shard(),
        result.balance == Default::default() && wallet.list_payments().await?.is_empty(),
    );
    for other_shard in list_other_shards(&wallet) {
        if is_unused {
            drop(wallet);
            DirectoryStorage::delete(&location.directory)?;
            return Err(WalletError::WrongShard {
                shard,
                expected_shard: other_shard,
            }
            .into());
        }
        print_progress(&format!(
            "warning: these keys were also paid on shard {other_shard}; restore them into another directory with --shard {other_shard}"
        ));
    }
    if wallet.is_light() {
        print_progress(messages::RESTORED_LIGHT_WALLET_NOTICE);
    }
    let address = wallet
        .read_default_request()
        .await?
        .to_payee_text(wallet.genesis().id());
    let (mut json, text) = (
        json!(result),
        format!("Address: {address}\n\n{}", result.format_text()),
    );
    json["address"] = address.into();
    json["shard"] = json!(shard);
    Ok(Report::new(json, text))
}

/// Returns the other shards on which the wallet's keys have a note or an account of the genesis.
fn list_other_shards(wallet: &Wallet) -> Vec<ShardId> {
    let (genesis, account, note_shards) = (
        wallet.genesis(),
        wallet.clear_address().account,
        wallet.list_other_shards(),
    );
    let shards = (genesis.list_shards())
        .filter_map(|shard| Some((shard, genesis.get_shard(shard)?)))
        .filter(|(shard, parameters)| {
            note_shards.contains(shard)
                || parameters
                    .accounts
                    .iter()
                    .any(|entry| entry.account == account)
        });
    // A treasury receives fees also where it has no opening balance.
    let is_treasury = genesis
        .get_shard(wallet.shard())
        .is_some_and(|home| home.treasury == account);
    shards
        .map(|(shard, _)| shard)
        .filter(|&shard| shard != wallet.shard() && !is_treasury)
        .collect()
}
