//! `reserve collect-fees`.

mod collections;

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use shardnote_command::{
    files::{read_network, read_text},
    output::{Report, describe_error, print_progress},
};
use shardnote_protocol::{
    amount::Amount,
    chain::ShardId,
    genesis::Genesis,
    keys::Mnemonic,
    request::{PaymentUri, RequestKind},
    signature::PublicKey,
};
use shardnote_wallet::{
    Operation, Payee, PaymentOptions, Wallet, WalletError, WalletOptions, WalletSetup,
    compute_clear_account,
};
use zeroize::Zeroizing;

use self::collections::Collections;
use super::transfers::settle_payment;
use crate::{
    connection::Connection,
    current_network::{Servers, learn_configurations},
    wallet::secrets::{read_new_passphrase, read_passphrase},
};

/// Each needs memory for a key derivation, a scan and a proof.
const MAX_CONCURRENT_SHARD_COUNT: usize = 4;
/// A silent gateway delays the list of shards by this long.
const CONFIGURATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub(super) struct CollectArguments {
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// A private address or a standing request [default: only report]
    #[arg(long, value_name = "ADDRESS")]
    to: Option<String>,
    /// The treasuries' mnemonics, one on each line; needed until the directory has a wallet for each shard
    #[arg(long = "mnemonics", value_name = "FILE")]
    mnemonic_file: Option<PathBuf>,
}

/// The fields are the keys of its JSON form.
#[derive(Serialize)]
struct FeeRow {
    /// All fees since the genesis.
    earned: Amount,
    /// What has reached the payees of all collections.
    collected: Amount,
    /// The fees of those collections.
    costs: Amount,
    remaining: Amount,
    /// The part of `collected` that has arrived during this command.
    collected_now: Amount,
}

fn get_wallet_directory(directory: &Path, shard: ShardId) -> PathBuf {
    directory.join(format!("shard-{shard}"))
}

fn read_mnemonics(path: &Path, genesis: &Genesis) -> Result<HashMap<PublicKey, Mnemonic>> {
    let text = Zeroizing::new(read_text(path)?);
    let lines = (1..)
        .zip(text.trim_start_matches('\u{feff}').lines())
        .filter(|(_, line)| !line.trim().is_empty());
    let mnemonics = lines.map(|(line_number, line)| {
        let mnemonic =
            Mnemonic::parse(line).with_context(|| format!("line {line_number} of {path:?}"))?;
        let account = compute_clear_account(&mnemonic);
        let is_treasury = |shard| {
            genesis
                .get_shard(shard)
                .is_some_and(|shard| shard.treasury == account)
        };
        ensure!(
            genesis.list_shards().any(is_treasury),
            "line {line_number} of {path:?} is not the mnemonic of a treasury"
        );
        Ok((account, mnemonic))
    });
    mnemonics.collect()
}

/// Waits for the transactions of earlier collections, and returns the result.
async fn read_collections(wallet: &Wallet) -> Result<Collections> {
    for id in Collections::new(&wallet.list_statement().await?).unfinished_ids {
        wallet
            .wait_for_payment(&id.parse()?, &PaymentOptions::default())
            .await?;
    }
    Ok(Collections::new(&wallet.list_statement().await?))
}

/// Pays the shielded fees that no payment has delivered. Less than a fee waits for the next collection.
async fn send_shielded_fees(wallet: &Wallet, payee: &PaymentUri) -> Result<()> {
    read_collections(wallet).await?;
    // The treasury may have spent them. The history is read last, so it has a concurrent run's payment that the balance lacks.
    let balance = wallet.get_balance().await?.private.0;
    let collections = read_collections(wallet).await?;
    let amount =
        (collections.compute_unsent_amount().min(balance)).saturating_sub(wallet.genesis().fee.0);
    if amount == 0 {
        return Ok(());
    }
    let mut output = payee.plan_output(amount);
    output.memo = format!("Fees of shard {}", wallet.shard()).parse()?;
    let payee_text = Payee::Private(output.address.clone()).to_text(wallet.genesis().id(), true);
    settle_payment(
        wallet,
        collections.get_next_send_id(&payee_text, amount),
        Operation::Private(vec![output]),
    )
    .await
}

/// Shields the fees of the clear account: first the amount of each failed shield, and then the remainder.
async fn shield_fees(wallet: &Wallet) -> Result<()> {
    let fee = wallet.genesis().fee.0;
    loop {
        let collections = read_collections(wallet).await?;
        let available_amount =
            (collections.compute_unshielded_amount()).min(wallet.get_balance().await?.clear.0);
        // A collection costs two fees, which the treasury earns again.
        if available_amount <= 2 * fee {
            return Ok(());
        }
        let (id, amount) = collections.plan_next_shield(available_amount - fee);
        settle_payment(wallet, id, Operation::Shield { amount }).await?;
        if amount == available_amount - fee {
            return Ok(());
        }
    }
}

/// Takes only fees, and leaves any other money of the treasury.
async fn collect_shard(wallet: &Wallet, payee: Option<&PaymentUri>) -> Result<FeeRow> {
    let shard = wallet.shard();
    ensure!(!wallet.sync().await?.is_stale, WalletError::Stale { shard });
    let earlier = Collections::new(&wallet.list_statement().await?);
    if let Some(payee) = payee {
        send_shielded_fees(wallet, payee).await?;
        shield_fees(wallet).await?;
        send_shielded_fees(wallet, payee).await?;
    }
    let totals = Collections::new(&wallet.list_statement().await?);
    Ok(FeeRow {
        earned: Amount(totals.earned),
        collected: Amount(totals.collected),
        costs: Amount(totals.compute_costs()),
        remaining: Amount(
            totals
                .earned
                .saturating_sub(totals.collected + totals.compute_costs()),
        ),
        collected_now: Amount(totals.collected - earlier.collected),
    })
}

impl FeeRow {
    fn sum<'a>(rows: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let sum_field =
            |get_field: fn(&Self) -> Amount| Amount(rows.clone().map(|row| get_field(row).0).sum());
        Self {
            earned: sum_field(|row| row.earned),
            collected: sum_field(|row| row.collected),
            costs: sum_field(|row| row.costs),
            remaining: sum_field(|row| row.remaining),
            collected_now: sum_field(|row| row.collected_now),
        }
    }

    fn format_line(&self, label: &str) -> String {
        let Self {
            earned,
            collected,
            costs,
            remaining,
            collected_now,
        } = self;
        format!(
            "{label:<6}{earned:>16}{collected:>16}{costs:>16}{remaining:>16}{collected_now:>16}\n"
        )
    }
}

impl CollectArguments {
    pub async fn collect_fees(self, directory: &Path, connection: &Connection) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        let servers = Servers::Gateways(connection.list_gateways(&network));
        let client_options = connection.build_options_with_timeout(CONFIGURATION_TIMEOUT)?;
        learn_configurations(&network, servers, &client_options).await?;
        let genesis = network.genesis;
        let payee = (self
            .to
            .as_ref()
            .map(|to| PaymentUri::parse_payee(to, genesis.id())))
        .transpose()?;
        ensure!(
            payee
                .as_ref()
                .is_none_or(|payee| payee.kind != RequestKind::Invoice && payee.amount.is_none()),
            "--to is an invoice or has an amount, but each shard pays its own amount"
        );
        let mnemonics = (self.mnemonic_file.as_ref())
            .map(|path| read_mnemonics(path, &genesis))
            .transpose()?
            .unwrap_or_default();
        let has_wallet = |shard| Wallet::exists(&get_wallet_directory(directory, shard));
        let passphrase = match genesis.list_shards().any(has_wallet) {
            true => read_passphrase()?,
            false if mnemonics.is_empty() => {
                anyhow::bail!("{directory:?} holds no treasury's wallet; pass --mnemonics")
            }
            false => read_new_passphrase()?,
        };
        let options = connection.build_options()?;
        let collect = async |shard| {
            let treasury = genesis
                .get_shard(shard)
                .expect("the genesis lists the shard")
                .treasury;
            let wallet = self
                .open_wallet(
                    directory,
                    shard,
                    mnemonics.get(&treasury),
                    &passphrase,
                    options.clone(),
                )
                .await?;
            ensure!(
                (
                    wallet.genesis().id(),
                    wallet.shard(),
                    wallet.clear_address().account
                ) == (genesis.id(), shard, treasury),
                "the wallet is not this shard's treasury"
            );
            collect_shard(&wallet, payee.as_ref()).await
        };
        let results = stream::iter(genesis.list_shards())
            .map(collect)
            .buffered(MAX_CONCURRENT_SHARD_COUNT);
        let results: Vec<Result<FeeRow>> = results.collect().await;

        let labels = ["earned", "collected", "costs", "remaining", "collected now"];
        let mut text = format!(
            "shard {}\n",
            labels.map(|label| format!("{label:>16}")).concat()
        );
        let mut shards = Vec::new();
        for (shard, result) in genesis.list_shards().zip(&results) {
            let mut json = match result {
                Ok(row) => {
                    text += &row.format_line(&shard.to_string());
                    json!(row)
                }
                Err(error) => {
                    print_progress(&format!("error: shard {shard}: {}", describe_error(error)));
                    text += &format!("{:<6}{:>16}\n", shard.to_string(), "unknown");
                    json!({ "error": describe_error(error) })
                }
            };
            json["shard"] = json!(shard.0);
            shards.push(json);
        }
        let total = FeeRow::sum(results.iter().flatten());
        text += &total.format_line("total");
        Ok(
            Report::new(json!({ "shards": shards, "total": total }), text)
                .with_success(results.iter().all(Result::is_ok)),
        )
    }

    async fn open_wallet(
        &self,
        directory: &Path,
        shard: ShardId,
        mnemonic: Option<&Mnemonic>,
        passphrase: &str,
        options: WalletOptions,
    ) -> Result<Wallet> {
        let setup = WalletSetup::new(
            get_wallet_directory(directory, shard),
            &self.network_file,
            shard,
        );
        if Wallet::exists(&setup.directory) {
            return Ok(Wallet::open(setup.directory, passphrase, options).await?);
        }
        let mnemonic = mnemonic
            .context("the directory lacks this treasury; pass its mnemonic in --mnemonics")?;
        Ok(Wallet::restore(&setup, mnemonic, passphrase, options).await?)
    }
}
